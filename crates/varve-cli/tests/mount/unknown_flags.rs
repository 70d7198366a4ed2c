//! Writes whose system call does not show their flags. They are refused where that matters.

use crate::fixture::MountedCluster;
use crate::other_kernels::{UNKNOWN_SYMBOLS, UNTRACEABLE_CALLERS, start_with_filter};

/// Follows the definition of `append_record(descriptor, record)`, which returns a count or a negated
/// errno. Both mounts append, and repeat the calls that are refused.
pub(crate) const CONCURRENT_APPEND_SCRIPT: &str = r#"
def list_records(name):
    return [b"%s%03d\n" % (name, index) for index in range(100)]
def append_records(root, name):
    descriptor = os.open(f"{root}/log", os.O_WRONLY | os.O_DIRECT)
    for record in list_records(name):
        while (result := append_record(descriptor, record)) != len(record):
            assert result == -errno.EBUSY, result
write_file("log", b"")
for call in [start_process(append_records, FIRST, b"A"), start_process(append_records, SECOND, b"B")]:
    join_process(call)
records = read_file("log").splitlines(keepends=True)
assert sorted(records) == list_records(b"A") + list_records(b"B"), len(records)
"#;

const RING_WRITE_FUNCTION: &str = r#"
def write_with_ring(descriptor, data, offset, flags=0):
    buffer = ctypes.create_string_buffer(data)
    return submit_ring_io(True, descriptor, ctypes.addressof(buffer), len(data), offset, flags)
"#;

fn run_ring_script(script: &str) {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(&[RING_WRITE_FUNCTION, script].concat());
}

#[test]
fn io_uring_appends_keep_another_mounts_appends() {
    let function = "append_record = lambda descriptor, record: write_with_ring(descriptor, record, 0, os.RWF_APPEND)";
    run_ring_script(&[function, CONCURRENT_APPEND_SCRIPT].concat());
}

/// The thread that has submitted the append makes it at the return of `other_call`.
const LINKED_APPEND_FUNCTION: &str = r#"
def append_after_call(descriptor, record, other_call, address=None):
    OPCODE_TIMEOUT, OPCODE_WRITE, HARD_LINK, parameters = 11, 23, 8, (ctypes.c_uint32 * 30)()
    ring = LIBC.syscall(425, 2, parameters)
    tail_offset, array_offset, completion_tail_offset, completions_offset = (parameters[index] for index in (11, 16, 21, 25))
    buffer, delay = ctypes.create_string_buffer(record), (ctypes.c_int64 * 2)(0, 1000000)
    with mmap.mmap(ring, PAGE_BYTES) as queues, mmap.mmap(ring, 128, offset=0x10000000) as entries:
        struct.pack_into("BBHiQQI", entries, 0, OPCODE_TIMEOUT, HARD_LINK, 0, -1, 0, ctypes.addressof(delay), 1)
        struct.pack_into("BBHiQQII", entries, 64, OPCODE_WRITE, 0, 0, descriptor, 0, address or ctypes.addressof(buffer), len(record), os.RWF_APPEND)
        struct.pack_into("II", queues, array_offset, 0, 1), struct.pack_into("I", queues, tail_offset, 2)
        assert LIBC.syscall(426, ring, 2, 0, 0, None, ctypes.c_long(0)) == 2
        while struct.unpack_from("I", queues, completion_tail_offset)[0] < 2:
            other_call()
        result = struct.unpack_from("Qi", queues, completions_offset + 16)[1]
    os.close(ring)
    return result
"#;

/// Runs `script` on mounts that recognize the kernel's function names, and on mounts that do not.
fn run_linked_script(script: &str) {
    for filter in [&[], UNKNOWN_SYMBOLS] {
        let Some(mounts) = start_with_filter(filter) else { return };
        mounts.run_contents_script(&[LINKED_APPEND_FUNCTION, script].concat());
    }
}

#[test]
fn linked_io_uring_appends_keep_another_mounts_appends() {
    let function = r#"
output, filler = os.open("/dev/urandom", os.O_WRONLY), bytes(1 << 20)
append_record = lambda descriptor, record: append_after_call(descriptor, record, lambda: os.write(output, filler))
"#;
    run_linked_script(&[function, CONCURRENT_APPEND_SCRIPT].concat());
}

/// Each thread appends at the return of its `pwrite` to the same file, which follows `prepare_call()`.
const APPEND_BESIDE_WRITE_SCRIPT: &str = r#"
def append_records(root, name):
    appender, writer = (os.open(f"{root}/log", os.O_WRONLY | flags) for flags in (os.O_DIRECT, 0))
    for _ in range(50):
        while (result := append_after_call(appender, name, lambda: (prepare_call(), os.pwrite(writer, b".", 0)))) != 1:
            assert result == -errno.EBUSY, result
write_file("log", b".")
for call in [start_process(append_records, FIRST, b"A"), start_process(append_records, SECOND, b"B")]:
    join_process(call)
assert bytes(sorted(data := read_file("log"))) == b"." + b"A" * 50 + b"B" * 50, data
"#;

#[test]
fn linked_io_uring_append_does_not_get_the_flags_of_a_write_to_its_file() {
    run_linked_script(&["prepare_call = lambda: None", APPEND_BESIDE_WRITE_SCRIPT].concat());
}

/// Only the mappings keep the ring alive.
#[test]
fn linked_append_of_a_closed_ring_does_not_get_the_flags_of_a_write_to_its_file() {
    let function = r#"
null = os.open(os.devnull, os.O_RDONLY)
def prepare_call():
    for descriptor in range(null, null + 8):
        with contextlib.suppress(FileNotFoundError):
            if "io_uring" in os.readlink(f"/proc/self/fd/{descriptor}"):
                os.dup2(null, descriptor)
"#;
    run_linked_script(&[function, APPEND_BESIDE_WRITE_SCRIPT].concat());
}

#[test]
fn rollback_at_the_return_of_another_files_truncation_keeps_another_mounts_write() {
    run_linked_script(
        r#"
FILE_COUNT, barrier = 50, __import__("multiprocessing").Barrier(2, timeout=60)
truncate_local_file = lambda: os.close(os.open(f"{os.environ['LOCAL']}/file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC))
def fail_appends(descriptor):
    for _ in range(5):
        assert append_after_call(descriptor, b"A", truncate_local_file, address=PAGE_BYTES) == -errno.EFAULT
def write_byte(descriptor):
    time.sleep(0.001), os.write(descriptor, b"B")
def use_files(root, use_file):
    for index in range(FILE_COUNT):
        descriptor = os.open(f"{root}/{index}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        barrier.wait(), use_file(descriptor), os.close(descriptor)
for call in [start_process(use_files, FIRST, fail_appends), start_process(use_files, SECOND, write_byte)]:
    join_process(call)
contents = [read_file(str(index)) for index in range(FILE_COUNT)]
assert contents == [b"B"] * FILE_COUNT, contents
"#,
    );
}

#[test]
fn appends_by_flag_of_untraceable_callers_keep_another_mounts_appends() {
    let Some(mounts) = start_with_filter(UNTRACEABLE_CALLERS) else { return };
    let function = r#"
def append_record(descriptor, record):
    try:
        return os.pwritev(descriptor, [record], 0, os.RWF_APPEND)
    except OSError as error:
        return -error.errno
"#;
    mounts.run_contents_script(&[function, CONCURRENT_APPEND_SCRIPT].concat());
}

#[test]
fn long_io_uring_appends_keep_another_mounts_appends() {
    run_ring_script(
        r#"
byte_counts = __import__("multiprocessing").Array("q", 2)
def append_records(index, root):
    descriptor = os.open(f"{root}/log", os.O_WRONLY)
    while byte_counts[index] < 20 << 20:
        result = write_with_ring(descriptor, b"%d" % index * 2500000, 0, os.RWF_APPEND)
        assert result > 0 or result == -errno.EBUSY, result
        byte_counts[index] += max(result, 0)
write_file("log", b"")
for call in [start_process(append_records, *arguments) for arguments in enumerate((FIRST, SECOND))]:
    join_process(call)
assert [read_file("log").count(byte) for byte in (b"0", b"1")] == list(byte_counts)
"#,
    );
}

#[test]
fn io_uring_writes_are_not_refused_without_a_concurrent_writer() {
    run_ring_script(
        r#"
descriptors, contents = [os.open(f"{root}/file", os.O_WRONLY | os.O_CREAT) for root in (FIRST, SECOND)], bytearray()
def write_bytes(node, length, offset, flags=0):
    data = os.urandom(length)
    assert write_with_ring(descriptors[node], data, 0 if flags else offset, flags) == length, (length, offset)
    contents[offset:offset + length] = data
for index, length in enumerate([1, 300, 5000, 3 << 20] * 5 + [100] * 100):
    node, size = index % 2, len(contents)
    write_bytes(node, length, size)
    write_bytes(node, length, size + length, os.RWF_APPEND)
    write_bytes(1 - node, 1, size)
    write_bytes(1 - node, length, len(contents), os.RWF_APPEND)
    write_bytes(1 - node, length, len(contents) - length)
assert read_file("file") == contents
"#,
    );
}

/// Replies with an earlier size reach the kernel after the write that has replaced it.
#[test]
fn io_uring_writes_are_not_refused_beside_readers() {
    run_ring_script(
        r#"
local, remote = [os.open(f"{root}/file", os.O_WRONLY | os.O_CREAT) for root in (FIRST, SECOND)]
calls = [lambda: os.stat("file"), lambda: read_file("file")]
with repeat_calls(*calls, *calls, lambda: read_file(f"{SECOND}/file")):
    for index in range(400):
        assert write_with_ring(local if index < 200 else remote, b"y" * 10, index * 10) == 10, index
        assert write_with_ring(local, b"x", index * 10) == 1, index
assert read_file("file") == b"xyyyyyyyyy" * 400
"#,
    );
}

#[test]
fn io_uring_writes_with_o_append_are_never_refused_between_mounts() {
    let function = r#"
def append_record(descriptor, record):
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    assert write_with_ring(descriptor, record, 0) == len(record)
    return len(record)
"#;
    run_ring_script(&[function, CONCURRENT_APPEND_SCRIPT].concat());
}

#[test]
fn append_is_not_refused_as_the_rest_of_an_earlier_io_uring_write() {
    run_ring_script(
        r#"
def append_records(root):
    appender, writer = (os.open(f"{root}/log", os.O_WRONLY | flags) for flags in (os.O_APPEND, os.O_DIRECT))
    for index in range(400):
        assert write_with_ring(writer, b"x" * 300, 0, os.RWF_APPEND) in (300, -errno.EBUSY)
        for _ in range(index % 3):
            assert submit_ring_io(True, writer, PAGE_BYTES, 300, 0, os.RWF_APPEND) == -errno.EFAULT
        assert os.write(appender, b"y") == 1
write_file("log", b"")
for call in [start_process(append_records, root) for root in (FIRST, SECOND)]:
    join_process(call)
assert read_file("log").count(b"y") == 800
"#,
    );
}

#[test]
fn io_uring_write_with_rwf_noappend_is_refused() {
    run_ring_script(
        r#"
RWF_NOAPPEND = 0x20
write_file("file", b"old body")
assert write_with_ring(os.open("file", os.O_WRONLY | os.O_APPEND), b"new", 0, RWF_NOAPPEND) == -errno.EOPNOTSUPP
assert read_file("file") == b"old body"
"#,
    );
}

/// The mount does not know the kernel's size at these opens.
#[test]
fn first_io_uring_write_after_a_change_and_an_open_is_at_its_offset() {
    run_ring_script(
        r#"
RWF_NOAPPEND = 0x20
changes = [lambda name: os.truncate(name, 20), lambda name: os.chmod(f"{SECOND}/{name}", 0o600),
           lambda name: os.truncate(f"{SECOND}/{name}", 20)]
for index in range(18):
    write_file(f"{SECOND}/{index}", b"0123456789"), os.stat(str(index))
    changes[index % 3](str(index))
    is_append = index % 2
    descriptor = os.open(str(index), os.O_WRONLY | os.O_APPEND * is_append)
    result = write_with_ring(descriptor, b"ab", 3, RWF_NOAPPEND * is_append)
    expected = (-errno.EOPNOTSUPP, b"0123456789") if is_append else (2, b"012ab56789")
    assert (result, read_file(str(index)).rstrip(b"\0")) == expected, (index, result)
"#,
    );
}

#[test]
fn sendfile_to_a_direct_descriptor_is_not_refused_beside_another_mounts_appends() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
write_file("file", b"")
source = os.memfd_create("source")
os.write(source, b"x")
descriptor, appender = os.open("file", os.O_WRONLY | os.O_DIRECT), os.open(f"{SECOND}/file", os.O_WRONLY | os.O_APPEND)
with repeat_calls(lambda: os.write(appender, b"y")):
    for _ in range(200):
        os.lseek(descriptor, 0, os.SEEK_END)
        assert os.sendfile(descriptor, source, 0, 1) == 1
"#,
    );
}
