//! `read` and `write`, which use neither the kernel's pages nor its size.

use crate::fixture::{MountedCluster, WriteMode, test_both_write_modes};

#[test]
fn read_follows_the_same_threads_write_beside_readers_and_stat() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
write_file("counter", bytes(8))
with repeat_calls(lambda: read_file("counter"), lambda: read_file("counter"), lambda: os.stat("counter")):
    descriptor = os.open("counter", os.O_RDWR)
    for index in iterate_for(6):
        os.pwrite(descriptor, struct.pack("Q", index), 0)
        assert os.pread(descriptor, 8, 0) == struct.pack("Q", index), index
"#,
    );
}

#[test]
fn write_beside_stat_keeps_its_last_byte_after_another_mounts_extension() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
local = os.open("file", os.O_RDWR | os.O_CREAT)
remote = os.open(f"{SECOND}/file", os.O_WRONLY)
with repeat_calls(lambda: os.fstat(local)):
    for index in iterate_for(4):
        os.ftruncate(remote, (index + 1) * PAGE_BYTES)
        os.pwrite(local, b"x" * PAGE_BYTES, index * PAGE_BYTES)
assert read_file(f"{SECOND}/file") == b"x" * (index + 1) * PAGE_BYTES
"#,
    );
}

/// The write holds the inode's lock for seconds without a request, in a page fault on its buffer.
fn slow_write_after_another_mounts_truncation_stores_no_zeros(write_mode: WriteMode) {
    let Some(mounts) = MountedCluster::start_without_inline_files(
        &write_mode.extend_options(&["--timeout", "120"]),
    ) else {
        return;
    };
    let output = mounts.run_contents_script(
        r#"
from concurrent.futures import ThreadPoolExecutor
executor = ThreadPoolExecutor()
write_file(f"{SECOND}/file", b"x" * (1 << 20))
write_file(f"{SECOND}/source", b"y" * (1 << 20))
source = mmap.mmap(os.open("source", os.O_RDONLY), PAGE_BYTES, prot=mmap.PROT_READ)
local = os.open("file", os.O_RDWR)
os.truncate(f"{SECOND}/file", 100)
fcntl.flock(local, fcntl.LOCK_SH)
with pause_servers("data-0", "data-1"):
    write = executor.submit(os.pwritev, local, [b"y" * PAGE_BYTES, source], 0)
    wait_for_kernel_function("filemap_fault")
    read = executor.submit(os.pread, local, 1, 1 << 20)
    time.sleep(2)
print(read.result(), write.result() // PAGE_BYTES, read_file(f"{SECOND}/file").count(b"y") / PAGE_BYTES)
"#,
    );
    assert_eq!(output, "b'' 2 2.0\n");
}
test_both_write_modes!(slow_write_after_another_mounts_truncation_stores_no_zeros);

#[test]
fn readers_of_a_growing_log_get_no_zeros_beside_chmod() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
appender = os.open(f"{SECOND}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
reader, offset = os.open("log", os.O_RDONLY), 0
def follow_log():
    global offset
    data = os.pread(reader, 1 << 16, offset)
    assert 0 not in data, offset
    offset += len(data)
with repeat_calls(*[follow_log] * 3, lambda: os.chmod("log", 0o644)):
    for _ in iterate_for(5):
        os.write(appender, b"x" * 30)
"#,
    );
}

#[test]
fn bytes_of_a_refused_write_are_not_readable() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, MAX_FILE_BYTES)
offset = MAX_FILE_BYTES - PAGE_BYTES
mapping = mmap.mmap(descriptor, PAGE_BYTES, offset=offset)
print(get_errno_name(os.pwrite, descriptor, b"x" * 2 * PAGE_BYTES, offset))
print(mapping[:].count(b"x"), os.pread(descriptor, PAGE_BYTES, offset).count(b"x"))
"#,
    );
    assert_eq!(output, "EFBIG\n0 0\n");
}

#[test]
fn failed_asynchronous_write_keeps_another_mounts_bytes() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
buffer = mmap.mmap(-1, PAGE_BYTES)
for flags in (os.O_WRONLY | os.O_DIRECT, os.O_RDWR):
    local = os.open(str(flags), flags | os.O_CREAT)
    os.pwrite(local, buffer, 0)
    write_durably(f"{SECOND}/{flags}", b"remote", PAGE_BYTES)
    assert submit_io(True, local, get_address(buffer), PAGE_BYTES, MAX_FILE_BYTES) == -errno.EFBIG
    print(read_file(f"{SECOND}/{flags}")[PAGE_BYTES:])
    # A program's own truncation after a failed write is applied.
    print(get_errno_name(os.pwrite, local, buffer, MAX_FILE_BYTES))
    os.ftruncate(local, 1)
    print(os.stat(f"{SECOND}/{flags}").st_size)
    get_errno_name(os.pwrite, local, buffer, MAX_FILE_BYTES)
    write_durably(str(flags), b"local", 1)
    os.ftruncate(local, 1)
"#,
    );
    assert_eq!(output, "b'remote'\nEFBIG\n1\n".repeat(2));
}

#[test]
fn appends_after_f_setfl_and_unaligned_overwrites_are_atomic_between_mounts() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
RECORD_BYTES, RECORD_COUNT = 3000, 60
def append_records(root, byte):
    descriptor = os.open(f"{root}/log", os.O_RDWR)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    for _ in range(RECORD_COUNT):
        os.write(descriptor, byte * RECORD_BYTES)
write_file("log", b"")
for call in [start_process(append_records, FIRST, b"A"), start_process(append_records, SECOND, b"B")]:
    join_process(call)
data = read_file("log")
records = sorted(data[offset:][:RECORD_BYTES] for offset in range(0, len(data), RECORD_BYTES))
assert records == [b"A" * RECORD_BYTES] * RECORD_COUNT + [b"B" * RECORD_BYTES] * RECORD_COUNT

from concurrent.futures import ThreadPoolExecutor
descriptors, executor = [os.open(f"{root}/log", os.O_RDWR) for root in (FIRST, SECOND)], ThreadPoolExecutor()
for _ in iterate_for(2):
    list(executor.map(lambda descriptor, byte: os.pwrite(descriptor, byte * 20000, 100), descriptors, (b"C", b"D")))
    assert len(set(read_file("log")[100:20100])) == 1
"#,
    );
}

#[test]
fn asynchronous_write_from_a_bad_address_keeps_another_mounts_bytes() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
local = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
write_durably(f"{SECOND}/file", b"remote", 0)
assert submit_io(True, local, PAGE_BYTES, PAGE_BYTES, PAGE_BYTES) == -errno.EFAULT
print(read_file(f"{SECOND}/file"))
"#,
    );
    assert_eq!(output, "b'remote'\n");
}

#[test]
fn asynchronous_writes_from_a_bad_address_keep_concurrent_appends() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
local = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
remote = os.open(f"{SECOND}/file", os.O_WRONLY | os.O_APPEND)
def fail_writes():
    for submit in (submit_io, submit_ring_io):
        assert submit(True, local, PAGE_BYTES, PAGE_BYTES, 1 << 30) == -errno.EFAULT
with repeat_calls(fail_writes):
    for index in iterate_for(3):
        os.write(remote, b"x")
assert read_file("file") == b"x" * (index + 1)
"#,
    );
}
