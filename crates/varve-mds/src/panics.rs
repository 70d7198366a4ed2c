//! A panic in a shard's state machine stops that shard. Any other ends the process.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use varve_host::Host;
use varve_proto::ShardSet;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Makes a panic outside a shard end the process, which must not continue without that thread.
pub fn abort_on_uncontained_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        print_panic(info);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// Returns the message if `run_shard` panics. The caller must then discard all that it has changed.
pub(crate) fn contain_panic<T>(run_shard: impl FnOnce() -> T) -> Result<T, String> {
    IS_CONTAINED.set(true);
    let result = catch_unwind(AssertUnwindSafe(run_shard));
    IS_CONTAINED.set(false);
    result.map_err(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or(payload.downcast_ref().copied()).unwrap_or_default();
        format!("its state machine panicked: {message}")
    })
}

/// Carries out `Faults::panicking_shards`.
pub(crate) fn inject_panics(host: &mut Host, shards: ShardSet) {
    for leadership in
        Vec::from_iter(host.iterate_leaderships().filter(|it| shards.contains(it.shard)))
    {
        host.call_server(leadership, Box::new(|_| panic!("injected fault")));
    }
}
