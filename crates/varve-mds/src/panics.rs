//! A panic in a shard's state machine stops that shard, one in a job on a store fails that job, and
//! one in a worker restarts that worker. Any other ends the process.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Poll;
use std::time::Duration;

use varve_host::Host;
use varve_proto::ShardSet;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Makes a panic outside a shard, a job or a worker end the process, which must not continue without that thread.
pub fn abort_on_uncontained_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        print_panic(info);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

fn catch_panic<T>(call: impl FnOnce() -> T) -> Result<T, String> {
    let was_contained = IS_CONTAINED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(call));
    IS_CONTAINED.set(was_contained);
    result.map_err(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        message.or(payload.downcast_ref().copied()).unwrap_or_default().to_owned()
    })
}

/// Returns the message if `run_shard` panics. The caller must then discard all that it has changed.
pub(crate) fn contain_panic<T>(run_shard: impl FnOnce() -> T) -> Result<T, String> {
    catch_panic(run_shard).map_err(|message| format!("its state machine panicked: {message}"))
}

/// Returns the message if `run_job` panics. A job shares only its store, whose writes are atomic.
pub(crate) fn contain_job_panic<T>(run_job: impl FnOnce() -> T) -> Result<T, String> {
    catch_panic(run_job).map_err(|message| format!("a job on a store panicked: {message}"))
}

/// Runs the future from `start_worker`, and a new one `delay` after each panic. A worker changes a
/// shard only by requests, and would panic on the same state beside the next leader, so the shard
/// keeps serving.
pub async fn restart_after_panics<F: Future>(
    name: &str,
    delay: Duration,
    mut start_worker: impl FnMut() -> F,
) -> F::Output {
    loop {
        let mut worker = Box::pin(start_worker());
        let result = poll_fn(|context| match catch_panic(|| worker.as_mut().poll(context)) {
            Ok(poll) => poll.map(Ok),
            Err(message) => Poll::Ready(Err(message)),
        });
        match result.await {
            Ok(output) => return output,
            Err(cause) => {
                tracing::error!(cause, ?delay, "the {name} worker panicked, and will restart")
            }
        }
        drop(worker);
        tokio::time::sleep(delay).await;
    }
}

/// Carries out `Faults::panicking_shards`.
pub(crate) fn inject_panics(host: &mut Host, shards: ShardSet) {
    for leadership in
        Vec::from_iter(host.iterate_leaderships().filter(|it| shards.contains(it.shard)))
    {
        host.call_server(leadership, Box::new(|_| panic!("injected fault")));
    }
}
