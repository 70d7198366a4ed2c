//! What a panic stops.

/// Makes a panic on any thread end the process, which must not continue without that thread.
pub fn abort_on_uncontained_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        print_panic(info);
        std::process::abort();
    }));
}
