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
fn asynchronous_write_from_a_bad_address_keeps_another_mounts_bytes() {
    let script = r#"
local = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
write_durably(f"{SECOND}/file", b"remote", 0)
assert submit_io(True, local, PAGE_BYTES, PAGE_BYTES, PAGE_BYTES) == -errno.EFAULT
print(read_file(f"{SECOND}/file"))
"#;
    check_open_bug("bytes-3", script, "b'remote'");
}

#[test]
fn read_into_a_mapping_survives_another_mapping_of_that_file() {
    let script = r#"
from concurrent.futures import ThreadPoolExecutor
write_file(f"{SECOND}/input", b"i" * (1 << 20))
source, target = os.open("input", os.O_RDONLY), os.open("output", os.O_RDWR | os.O_CREAT)
os.ftruncate(target, PAGE_BYTES)
mapping = mmap.mmap(target, 0)
mapping[0] = 0
with pause_servers("data-0", "data-1"):
    read = ThreadPoolExecutor().submit(os.preadv, source, [mapping], 0)
    time.sleep(0.3)
    second_mapping = Call(mmap.mmap, target, 0)
    time.sleep(0.3)
assert read.result() == PAGE_BYTES and second_mapping.wait_for_result() == "ok"
print(set(mapping[:]) == set(b"i"))
"#;
    check_open_bug("bytes-6", script, "True");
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
fn flags_of_one_write_decide_whether_it_appends() {
    let script = r#"
RWF_NOAPPEND = 0x20
descriptors = [os.open(f"{root}/log", os.O_WRONLY | os.O_CREAT) for root in (FIRST, SECOND)]
for index in range(4):
    os.pwritev(descriptors[index % 2], [b"%d" % index], 0, os.RWF_APPEND)
write_file("header", b"old body")
get_errno_name(os.pwritev, os.open("header", os.O_WRONLY | os.O_APPEND), [b"new"], 0, RWF_NOAPPEND)
print(read_file("log"), read_file("header"))
"#;
    check_open_bug("bytes-12", script, "b'0123' b'new body'");
}

#[test]
fn appends_of_1_mib_from_unaligned_buffers_do_not_interleave() {
    let script = r#"
RECORD_BYTES = 1 << 20
def append_records(root, byte):
    descriptor, buffer = os.open(f"{root}/log", os.O_WRONLY | os.O_APPEND), mmap.mmap(-1, RECORD_BYTES + 16)
    buffer.write(byte * len(buffer))
    for _ in range(30):
        os.write(descriptor, memoryview(buffer)[16:])
write_file("log", b"")
for call in [start_process(append_records, FIRST, b"A"), start_process(append_records, SECOND, b"B")]:
    join_process(call)
data = read_file("log")
print(sum(len(set(data[offset:][:RECORD_BYTES])) > 1 for offset in range(0, len(data), RECORD_BYTES)))
"#;
    check_open_bug("bytes-12", script, "0");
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
