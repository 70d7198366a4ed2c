//! Servers that are slow, but have not failed.

use varve_sim::{SLOW_SERVER_SEEDS, run_campaign};

#[test]
fn seeds_with_slow_servers_pass() {
    let report = run_campaign(SLOW_SERVER_SEEDS.start..SLOW_SERVER_SEEDS.start + 40, 2, 1);
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    assert_eq!(report.passed_count, 40);
}
