//! A caller applies the reply to its call long after the mount has sent it.

use varve_cluster::testing::require_root;

use crate::other_kernels::start_with_filter;

const SCRIPT: &str = r#"
@contextlib.contextmanager
def throttle_process(process_id):
    """Keeps a process that waits for a reply from running for up to 4 s, even within the kernel."""
    SCHED_DEADLINE, RUNTIME_NANOSECONDS, PERIOD_NANOSECONDS = 6, 1024, 4_000_000_000
    attributes = struct.pack("IIQiIQQQ", 48, SCHED_DEADLINE, 0, 0, 0, RUNTIME_NANOSECONDS, PERIOD_NANOSECONDS, PERIOD_NANOSECONDS)
    if LIBC.syscall({"x86_64": 314, "aarch64": 274}[os.uname().machine], process_id, attributes, 0) != 0:
        print(f"SKIPPED: throttling, because sched_setattr gave errno {ctypes.get_errno()}", file=__import__("sys").stderr)
    # The wake-up uses up its runtime.
    os.kill(process_id, signal.SIGUSR1)
    try:
        yield
    finally:
        os.sched_setscheduler(process_id, os.SCHED_OTHER, os.sched_param(0))
def check_late_reply(name, change, is_visible):
    write_file(name, b"old")
    local, remote = os.open(name, os.O_RDWR | os.O_DIRECT), os.open(f"{SECOND}/{name}", os.O_WRONLY | os.O_APPEND)
    with contextlib.ExitStack() as throttling:
        with pause_servers(*(f"mds-{index}" for index in range(4))):
            caller = start_process(change, local)
            wait_for_kernel_function("fuse_do_setattr", caller.process_id)
            throttling.enter_context(throttle_process(caller.process_id))
        wait_until(lambda: is_visible(os.fstat(remote)))
        time.sleep(0.1)
        append = start_process(os.write, remote, b"new")
        time.sleep(1.5)
    join_process(caller), join_process(append)
    # The kernel gives no bytes for this read if its size is 3 or less.
    buffer = mmap.mmap(-1, PAGE_BYTES)
    print(buffer[:submit_io(False, local, get_address(buffer), PAGE_BYTES, 3)].decode())
signal.signal(signal.SIGUSR1, lambda *_: None)
"#;

#[test]
fn late_reply_to_a_change_keeps_the_size_of_another_mounts_append() {
    let filter = [("HIDDEN_FILES", "stack schedstat")];
    let Some(mounts) = start_with_filter(&filter).filter(|_| require_root()) else { return };
    let calls = r#"
check_late_reply("mode", lambda it: os.fchmod(it, 0o600), lambda status: status.st_mode == 0o100600)
check_late_reply("size", lambda it: os.ftruncate(it, 1), lambda status: status.st_size == 1)
"#;
    assert_eq!(mounts.run_contents_script(&[SCRIPT, calls].concat()), "new\nw\n");
}
