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
fn io_uring_read_into_a_mapping_survives_another_mapping_of_that_file() {
    if !crate::fixture::require_shared_mappings() {
        return;
    }
    let read = "lambda: submit_ring_io(False, source, get_address(mapping), PAGE_BYTES, 0)";
    check_open_bug("bytes-6", &crate::mapped_buffers::create_remapping_script(read), "True");
}

#[test]
fn asynchronous_read_on_a_silent_mount_follows_another_mounts_write() {
    let script = r#"
write_file("file", b"")
reader, buffer = os.open("file", os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, PAGE_BYTES)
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
write_file("log", b"")
print(len(set().union(*ThreadPoolExecutor().map(append_records, (FIRST, SECOND)))))
"#;
    check_open_bug("bytes-11", script, "100");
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
