//! Wrong results that follow from what the kernel decides without a request. Each test is expected
//! to fail. Most pass if the mount's periodic refresh of the size comes just before their last call.

use anyhow::ensure;
use varve_cluster::testing::expect_intermittent_failure;

use crate::fixture::MountedCluster;

fn check_open_bug(bug_id: &str, script: &str, expected_output: &str) {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(script);
    expect_intermittent_failure(bug_id, || {
        ensure!(output.trim() == expected_output, "expected {expected_output}, got {output}");
        Ok(())
    });
}

#[test]
fn asynchronous_read_follows_another_mounts_write_at_once() {
    let script = r#"
write_file("file", b"")
reader, buffer = os.open("file", os.O_RDONLY), mmap.mmap(-1, PAGE_BYTES)
write_durably(f"{SECOND}/file", b"remote", 0)
print(submit_io(False, reader, get_address(buffer), PAGE_BYTES, 0))
"#;
    check_open_bug("bytes-9", script, "6");
}

#[test]
fn append_offset_and_lock_range_follow_another_mounts_write_at_once() {
    let script = r#"
local, remote = (os.open(f"{root}/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for root in (FIRST, SECOND))
os.write(remote, b"remote")
os.write(local, b"local")
print(os.lseek(local, 0, os.SEEK_CUR), end=" ")
os.write(remote, b"remote")
fcntl.lockf(local, fcntl.LOCK_EX, 1, 0, os.SEEK_END)
print(get_errno_name(fcntl.lockf, remote, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 17))
"#;
    check_open_bug("bytes-11", script, "11 EAGAIN");
}

#[test]
fn syncfs_makes_writes_durable() {
    let script = r#"
descriptor, process_id = os.open("file", os.O_WRONLY | os.O_CREAT), find_mount_process(FIRST)
os.write(descriptor, b"results")
assert LIBC.syncfs(descriptor) == 0
os.kill(process_id, signal.SIGKILL)
print(read_file(f"{SECOND}/file"))
"#;
    check_open_bug("bytes-12", script, "b'results'");
}
