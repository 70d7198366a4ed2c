//! Appends whose flags or length the kernel does not report.

use crate::fixture::MountedCluster;

#[test]
fn flags_of_one_write_decide_whether_it_appends() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
RWF_NOAPPEND = 0x20
descriptors = [os.open(f"{root}/log", os.O_WRONLY | os.O_CREAT) for root in (FIRST, SECOND)]
for index in range(4):
    os.pwritev(descriptors[index % 2], [b"%d" % index], 0, os.RWF_APPEND)
write_file("header", b"old body")
# The flag is from Linux 6.9.
if get_errno_name(os.pwritev, os.open("header", os.O_WRONLY | os.O_APPEND), [b"new"], 0, RWF_NOAPPEND) == "ENOTSUP":
    write_durably("header", b"new", 0)
print(read_file("log"), read_file("header"))
"#,
    );
    assert_eq!(output, "b'0123' b'new body'\n");
}

#[test]
fn appends_of_1_mib_from_unaligned_buffers_do_not_interleave() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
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
"#,
    );
    assert_eq!(output, "0\n");
}

#[test]
fn concurrent_appends_by_flag_and_from_many_buffers_are_atomic() {
    let Some(mounts) = MountedCluster::start() else { return };
    check_atomic_appends(
        &mounts,
        r#"
BUFFER_COUNT, RECORD_COUNT = 1000, 40
def append_records(root, byte):
    descriptor = os.open(f"{root}/log", os.O_WRONLY)
    for index in range(RECORD_COUNT):
        os.pwritev(descriptor, [byte] * BUFFER_COUNT if index % 2 else [byte * BUFFER_COUNT], 0, os.RWF_APPEND)
        time.sleep(0.002)
"#,
    );
}

/// `definitions` has `append_records(root, byte)`, which appends `RECORD_COUNT` records of `BUFFER_COUNT` bytes.
pub(crate) fn check_atomic_appends(mounts: &MountedCluster, definitions: &str) {
    let script = r#"
write_file("log", b"")
for call in [start_process(append_records, FIRST, b"A"), start_process(append_records, SECOND, b"B")]:
    join_process(call)
data = read_file("log")
records = sorted(data[offset:][:BUFFER_COUNT] for offset in range(0, len(data), BUFFER_COUNT))
assert records == [b"A" * BUFFER_COUNT] * RECORD_COUNT + [b"B" * BUFFER_COUNT] * RECORD_COUNT
"#;
    mounts.run_contents_script(&[definitions, script].concat());
}

#[test]
fn concurrent_asynchronous_appends_by_flag_keep_all_records() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
def append_records(root):
    descriptor, buffer = os.open(f"{root}/log", os.O_WRONLY), mmap.mmap(-1, 1)
    for _ in range(40):
        assert submit_io(True, descriptor, get_address(buffer), 1, 0, os.RWF_APPEND) == 1
write_file("log", b"")
remote = os.open(f"{SECOND}/log", os.O_WRONLY | os.O_APPEND)
count = __import__("multiprocessing").Value("i", 0)
def append_remotely():
    count.value += os.write(remote, b"x")
with repeat_calls(append_remotely):
    append_records(FIRST)
assert len(read_file("log")) == 40 + count.value
"#,
    );
}

#[test]
fn appends_from_mappings_of_each_others_file_end() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
BYTE_COUNT = 2 << 20
barrier = __import__("multiprocessing").Barrier(2)
def append_file(root, source, target):
    mapping = mmap.mmap(os.open(f"{root}/{source}", os.O_RDONLY), BYTE_COUNT, mmap.MAP_PRIVATE, mmap.PROT_READ)
    mapping.madvise(mmap.MADV_RANDOM)
    descriptor = os.open(f"{root}/{target}", os.O_WRONLY | os.O_APPEND)
    barrier.wait()
    assert os.writev(descriptor, [bytes(BYTE_COUNT), mapping]) >= 1 << 20
for name in "ab":
    write_file(name, bytes(BYTE_COUNT))
calls = [Call(append_file, FIRST, "a", "b"), Call(append_file, SECOND, "b", "a")]
assert [call.wait_for_result() for call in calls] == ["ok"] * 2
"#,
    );
}
