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
    mounts.run_contents_script(
        r#"
BUFFER_COUNT, RECORD_COUNT = 1000, 40
def append_records(root, byte):
    descriptor = os.open(f"{root}/log", os.O_WRONLY)
    for index in range(RECORD_COUNT):
        os.pwritev(descriptor, [byte] * BUFFER_COUNT if index % 2 else [byte * BUFFER_COUNT], 0, os.RWF_APPEND)
        time.sleep(0.002)
write_file("log", b"")
for call in [start_process(append_records, FIRST, b"A"), start_process(append_records, SECOND, b"B")]:
    join_process(call)
data = read_file("log")
records = sorted(data[offset:][:BUFFER_COUNT] for offset in range(0, len(data), BUFFER_COUNT))
assert records == [b"A" * BUFFER_COUNT] * RECORD_COUNT + [b"B" * BUFFER_COUNT] * RECORD_COUNT
"#,
    );
}
