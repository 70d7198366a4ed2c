//! This test replaces the panic hook, so it has a program of its own.

use std::time::Duration;

use varve_mds::{abort_on_uncontained_panic, restart_after_panics};

#[tokio::test]
async fn worker_restarts_after_a_panic_instead_of_ending_the_process() {
    abort_on_uncontained_panic();
    let mut start_count = 0;
    let start_worker = || {
        start_count += 1;
        async move {
            tokio::task::yield_now().await;
            assert!(start_count > 2, "injected fault");
            start_count
        }
    };
    assert_eq!(restart_after_panics("test", Duration::ZERO, start_worker).await, 3);
}
