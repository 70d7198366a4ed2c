//! Wrong results that follow from what the kernel decides without a request. Each test is expected
//! to fail.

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
fn asynchronous_read_on_an_unresponsive_mount_follows_another_mounts_write() {
    let script = r#"
write_file("file", b"")
reader, buffer = os.open("file", os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, PAGE_BYTES)
with pause_processes([find_mount_process(FIRST)]):
    write_durably(f"{SECOND}/file", b"remote", 0)
    print(submit_io(False, reader, get_address(buffer), PAGE_BYTES, 0))
"#;
    check_open_bug("bytes-9", script, "6");
}

#[test]
fn concurrent_appends_leave_the_offsets_of_their_records() {
    let script = r#"
from concurrent.futures import ThreadPoolExecutor
def append_records(root):
    descriptor = os.open(f"{root}/log", os.O_WRONLY | os.O_APPEND)
    return {os.write(descriptor, b"x") and os.lseek(descriptor, 0, os.SEEK_CUR) for _ in range(50)}
def count_distinct_offsets():
    write_file("log", b"")
    offsets = set().union(*ThreadPoolExecutor().map(append_records, (FIRST, SECOND)))
    assert read_file("log") == b"x" * 100 and offsets <= set(range(1, 101)), offsets
    return len(offsets)
print(all(count_distinct_offsets() == 100 for _ in range(100)))
"#;
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(script);
    varve_cluster::testing::expect_failure("bytes-11", || {
        ensure!(output == "True\n", "two appends left the same offset");
        Ok(())
    });
}
