//! Results that follow from what the kernel decides without a request.

use anyhow::ensure;

use crate::fixture::MountedCluster;

#[test]
fn concurrent_appends_leave_the_offsets_of_their_records() {
    let script = r#"
from concurrent.futures import ThreadPoolExecutor
def open_log():
    write_file("log", b"")
    return [os.open(f"{root}/log", os.O_WRONLY | os.O_APPEND) for root in (FIRST, SECOND)]
def append_records(descriptor):
    return {os.write(descriptor, b"x") and os.lseek(descriptor, 0, os.SEEK_CUR) for _ in range(50)}
offsets = set().union(*ThreadPoolExecutor().map(append_records, open_log()))
assert read_file("log") == b"x" * 100 and offsets <= set(range(1, 101)), offsets
os.unlink("log")
descriptors, calls = open_log(), []
# Each kernel chooses its offset before the other mount can report an append.
with pause_servers(*(f"mds-{index}" for index in range(4))):
    for descriptor in descriptors:
        calls.append(call := Call(os.write, descriptor, b"x"))
        # A buffered append returns at once, and the exit of its process waits instead.
        wait_until(lambda: b"request_wait_answer" in read_file(f"/proc/{call.process_id}/wchan") or b"zombie" in read_file(f"/proc/{call.process_id}/status"))
assert [call.wait_for_result() for call in calls] == ["ok"] * 2 and read_file("log") == b"xx"
print({os.lseek(descriptor, 0, os.SEEK_CUR) for descriptor in descriptors} == {1, 2})
"#;
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(script);
    varve_cluster::testing::expect_failure("bytes-11", || {
        ensure!(output == "True\n", "two appends left the same offset");
        Ok(())
    });
}

#[test]
fn only_statx_without_synchronization_returns_placeholder_times() {
    let script = r#"
import subprocess
os.mkdir(f"{SECOND}/directory"), os.utime(f"{SECOND}/directory", (1000, 1000))
for mode in ("always", "default"):
    command = ["stat", f"--cached={mode}", "--format=%Y", f"{FIRST}/directory"]
    print(int(subprocess.check_output(command)) == 1000)
"#;
    let Some(mounts) = MountedCluster::start() else { return };
    assert_eq!(mounts.run_race(script), "False\nTrue\n");
}

#[test]
#[ignore = "its bug needs a race"]
fn overlapping_writes_of_several_units_do_not_mix() {
    let script = r#"
WRITE_BYTES = 4 << 20
write_file("file", bytes(WRITE_BYTES))
def is_result_mixed():
    calls = [start_process(write_durably, f"{root}/file", byte * WRITE_BYTES, 0) for root, byte in ((FIRST, b"a"), (SECOND, b"b"))]
    for call in calls:
        join_process(call)
    return read_file("file").count(b"a") not in (0, WRITE_BYTES)
print(any(is_result_mixed() for _ in iterate_for(30)))
"#;
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(script);
    varve_cluster::testing::expect_failure("mixed writes", || {
        ensure!(output == "False\n", "the file has bytes of both writes");
        Ok(())
    });
}
