//! `syncfs` confirms only durable writes, however it reaches the mount, and no loop device leaks.
//!
//! No test here calls `sync`, which would wait for the paused mounts of other tests.

use anyhow::ensure;
use varve_cluster::testing::{expect_failure, require_root};

use crate::fixture::{WRITABLE_MAPPINGS, get_kernel_version, require_writable_mappings};

/// Under this command, a mount takes any kernel for one that sends no SYNCFS.
const BARRIER_LAUNCHER: &str = "setarch --uname-2.6";
const LAUNCHERS: [&str; 2] = ["", BARRIER_LAUNCHER];

/// Returns no option where a mount under `launcher` must buffer its writes by default.
fn get_buffering_option(launcher: &str) -> &'static str {
    if launcher.is_empty() && get_kernel_version() >= [6, 18] { "" } else { "--buffer-writes" }
}

/// Runs `script` in a third mount that `launcher` starts, and asserts that its loop device is freed.
fn run_on_mount(launcher: &str, options: &str, script: &str) -> Option<String> {
    // Reads of a killed mount's files wait for the open lease term.
    let mounts =
        require_root().then(|| crate::unresponsive_mounts::start_with_inline_limit(Some(0)))??;
    let program = env!("CARGO_BIN_EXE_varve");
    Some(mounts.run_contents_script(&format!(
        "{}\nwith use_mount({program:?}, {launcher:?}, {options:?}) as mount:\n{}",
        include_str!("durable_writes.py"),
        script.replace('\n', "\n    "),
    )))
}

#[test]
fn syncfs_makes_writes_durable() {
    let script = r#"
large_data = os.urandom(3 << 20)
cases = [(flags, data) for flags in (os.O_WRONLY, os.O_RDWR | os.O_APPEND) for data in (large_data, b"results")]
for index, (flags, data) in enumerate(cases):
    descriptor = os.open(str(index), flags | os.O_CREAT)
    assert os.write(descriptor, data) == len(data)
    assert call_syncfs(descriptor) == "ok" and os.write(descriptor, b"end") == 3
assert call_syncfs(descriptor) == "ok"
mount.kill()
assert all(read_file(f"{SECOND}/{index}") == data + b"end" for index, (_, data) in enumerate(cases))
print(mount.file_system_type)
"#;
    let without_fuseblk = "setpriv --bounding-set -sys_chroot";
    for (launcher, options, expected_output) in [
        ("", "", "fuseblk.varve\n"),
        (BARRIER_LAUNCHER, "", "fuseblk.varve\n"),
        (BARRIER_LAUNCHER, "--buffer-writes", "fuseblk.varve\n"),
        ("", "--sync", "fuseblk.varve\n"),
        (without_fuseblk, "--buffer-writes", "fuse.varve\n"),
    ] {
        let Some(output) = run_on_mount(launcher, options, script) else { return };
        assert_eq!(output, expected_output, "{launcher:?} {options:?}");
    }
}

#[test]
fn syncfs_makes_stores_to_a_mapping_durable() {
    if !require_writable_mappings() {
        return;
    }
    let script = r#"
write_file("file", b"initial")
descriptor = os.open("file", os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
for data in b"earlier", b"results":
    mapping[:] = data
    assert call_syncfs(descriptor) == "ok"
mount.kill()
print(read_file(f"{SECOND}/file"))
"#;
    for launcher in LAUNCHERS {
        let Some(output) = run_on_mount(launcher, WRITABLE_MAPPINGS, script) else { return };
        assert_eq!(output, "b'results'\n", "{launcher:?}");
    }
}

#[test]
fn no_concurrent_syncfs_succeeds_while_the_flush_fails() {
    let script = r#"
descriptor = open_buffering_file("file")
with ThreadPoolExecutor() as pool, pause_servers("data-0", "data-1"):
    os.pwrite(descriptor, b"new", 0)
    calls = [pool.submit(call_syncfs, os.open("file", os.O_RDONLY)) for _ in range(3)]
    time.sleep(12)
    assert not any(call.done() and call.result() == "ok" for call in calls)
    # Neither the device nor the namespace waits behind that flush.
    subprocess.run(["losetup", mount.device_path], check=True, timeout=10, stdout=subprocess.DEVNULL)
    subprocess.run(["blkid", "--probe", mount.device_path], timeout=10)
    os.mkdir("directory")
wait_until(lambda: call_syncfs(descriptor) == "ok")
mount.kill()
print(read_file(f"{SECOND}/file"))
"#;
    for launcher in LAUNCHERS {
        let options = format!("{} --timeout 3", get_buffering_option(launcher));
        let Some(output) = run_on_mount(launcher, &options, script) else { return };
        assert_eq!(output, "b'new'\n", "{launcher:?}");
    }
}

#[test]
fn kill_during_a_flush_fails_the_waiting_syncfs() {
    let script = r#"
descriptor = open_buffering_file("file")
with ThreadPoolExecutor() as pool, pause_servers("data-0", "data-1"):
    os.pwrite(descriptor, b"new", 0)
    call = pool.submit(call_syncfs, descriptor)
    wait_for_syncfs_calls(1), time.sleep(1)
    assert not call.done()
    mount.kill()
    assert call.result(30) != "ok"
"#;
    for launcher in LAUNCHERS {
        run_on_mount(launcher, get_buffering_option(launcher), script);
    }
}

#[test]
fn kill_during_a_flush_fails_all_waiting_syncfs_calls() {
    let script = r#"
descriptor = open_buffering_file("file")
with ThreadPoolExecutor(8) as pool, pause_servers("data-0", "data-1"):
    os.pwrite(descriptor, b"new", 0)
    calls = [pool.submit(call_syncfs, descriptor) for _ in range(8)]
    wait_for_syncfs_calls(len(calls)), time.sleep(3)
    mount.kill()
    print(any(call.result(30) == "ok" for call in calls))
"#;
    let Some(output) = run_on_mount(BARRIER_LAUNCHER, "--buffer-writes", script) else { return };
    expect_failure("bytes-12", || {
        ensure!(output == "False\n", "a syncfs has confirmed a write that the kill discarded");
        Ok(())
    });
}

#[test]
fn syncfs_after_a_kill_confirms_no_lost_write() {
    let script = r#"
descriptor = open_buffering_file("file")
descriptors = [os.open(".", os.O_RDONLY) for _ in range(16)]
with ThreadPoolExecutor(9) as pool, pause_servers("data-0", "data-1"):
    write = pool.submit(os.pwrite, descriptor, b"new", 0)
    # A buffered write returns at once, and a durable one cannot return.
    has_returned = bool(wait([write], 3).done)
    calls = [pool.submit(call_syncfs, other) for other in descriptors[:8]]
    wait(calls, 3)
    mount.kill()
    results = [call.result(30) for call in calls] + [call_syncfs(other) for other in descriptors[8:]]
    assert not (has_returned and "ok" in results), results
"#;
    for launcher in LAUNCHERS {
        run_on_mount(launcher, "", script);
    }
}

/// The kernel unmounts the namespace during the exit of the mount's process.
#[test]
fn mount_that_is_killed_with_its_namespaces_exits() {
    let script = r#"
os.kill(mount.process_id, signal.SIGSTOP)
subprocess.run(["losetup", mount.device_path], check=True, timeout=10, stdout=subprocess.DEVNULL)
# The watchdog is in the namespace too, and must not be its last process.
for child_id in list_children(mount.process_id):
    os.kill(child_id, signal.SIGKILL)
time.sleep(1)
mount.kill()
"#;
    for launcher in LAUNCHERS {
        run_on_mount(&format!("unshare --mount {launcher}"), "", script);
    }
}

/// These tests need `scripts/run-on-kernel` to cover the `LossReporter` of Linux 6.6 to 6.14.
const BUFFERING_KERNEL_SCRIPT: &str = r#"
if (6, 15) <= tuple(map(int, os.uname().release.split(".")[:2])) < (6, 18):
    os._exit(0)
descriptor = open_buffering_file("file")
descriptors = [os.open(".", os.O_RDONLY) for _ in range(16)]
def buffer_write(stack):
    """Returns with the data servers paused. The first writes after an idle time may be durable."""
    for _ in range(10):
        os.pwrite(descriptor, b"old", 0), time.sleep(0.1)
    stack.enter_context(pause_servers("data-0", "data-1"))
    assert ThreadPoolExecutor().submit(os.pwrite, descriptor, b"new", 0).result(30) == 3
"#;

#[test]
fn default_mount_buffers_writes_and_fails_each_syncfs_after_a_kill() {
    let script = r#"
with ThreadPoolExecutor(8) as pool, contextlib.ExitStack() as stack:
    buffer_write(stack)
    calls = [pool.submit(call_syncfs, other) for other in descriptors[:8]]
    assert not wait(calls, 3).done
    mount.kill()
    results = [call.result(30) for call in calls] + [call_syncfs(other) for other in descriptors[8:]]
    assert "ok" not in results, results
"#;
    run_on_mount("", "", &[BUFFERING_KERNEL_SCRIPT, script].concat());
}

#[test]
fn default_mount_fails_each_syncfs_after_it_has_discarded_writes() {
    let script = r#"
with contextlib.ExitStack() as mount_pause:
    with contextlib.ExitStack() as stack:
        buffer_write(stack)
        mount_pause.enter_context(pause_processes([mount.process_id]))
    # This takes the lease after the open lease term.
    assert get_errno_name(write_durably, f"{SECOND}/file", b"other", 0) == "EIO"
results = list(map(call_syncfs, descriptors))
assert "ok" not in results, results
"#;
    run_on_mount("", "", &[BUFFERING_KERNEL_SCRIPT, script].concat());
}
