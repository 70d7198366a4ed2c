//! Reads whose buffer is a writable shared mapping of a file on a mount.

use anyhow::ensure;
use varve_cluster::testing::expect_failure;

use crate::fixture::MountedCluster;

/// Returns a script that maps a file again during a read from the mount `source_root`, and prints
/// whether the first mapping has the bytes.
fn create_remapping_script(source_root: &str) -> String {
    r#"
from concurrent.futures import ThreadPoolExecutor
write_file(f"{SECOND}/input", b"i" * (1 << 20))
source, target = os.open(f"{SOURCE_ROOT}/input", os.O_RDONLY), os.open("output", os.O_RDWR | os.O_CREAT)
os.ftruncate(target, PAGE_BYTES)
mapping = mmap.mmap(target, 0)
mapping[0] = 0
with pause_servers("data-0", "data-1"):
    read = ThreadPoolExecutor().submit(os.preadv, source, [mapping], 0)
    wait_for_kernel_function("request_wait_answer")
    is_mapped = mmap.mmap(-1, 1)
    second_mapping = Call(lambda: (mmap.mmap(target, 0), is_mapped.write_byte(1)))
    wait_until(lambda: is_mapped[0])
assert read.result() == PAGE_BYTES and second_mapping.wait_for_result() == "ok"
print(set(mapping[:]) == set(b"i"))
"#
    .replace("SOURCE_ROOT", source_root)
}

#[test]
fn read_into_a_mapping_survives_another_mapping_of_that_file() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(&create_remapping_script("FIRST"));
    assert_eq!(output, "True\n");
}

#[test]
fn read_from_another_file_system_into_a_mapping_survives_another_mapping() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(&create_remapping_script("SECOND"));
    expect_failure("bytes-6", || {
        ensure!(output == "True\n", "the mapping lacks the bytes that were read");
        Ok(())
    });
}

#[test]
fn reads_into_a_mapping_survive_truncations_and_another_mounts_reads() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
BYTE_COUNT = (1 << 20) + 5000
data = os.urandom(BYTE_COUNT + 256)
write_file("input", data)
source, target = os.open("input", os.O_RDONLY), os.open("output", os.O_RDWR | os.O_CREAT)
os.ftruncate(target, BYTE_COUNT + 200)
mapping = mmap.mmap(target, 0)
buffer, address = memoryview(mapping)[100:-100], get_address(mapping) + 100
reads = [
    lambda offset: os.preadv(source, [buffer[:5000], buffer[5000:]], offset),
    lambda offset: os.readv(source, [buffer[:1], buffer[1:]]),
    lambda offset: LIBC.read(source, ctypes.c_void_p(address), BYTE_COUNT),
    lambda offset: LIBC.pread(source, ctypes.c_void_p(address), BYTE_COUNT, offset),
    lambda offset: submit_io(False, source, address, BYTE_COUNT, offset),
]
def drop_pages():
    os.ftruncate(target, BYTE_COUNT + 200 + time.monotonic_ns() % 99)
    mmap.mmap(target, PAGE_BYTES).close()
    with open(f"{SECOND}/output", "rb", buffering=0) as file:
        file.read(1)
    time.sleep(0.02)
with repeat_calls(drop_pages):
    for offset, read in enumerate(reads * 3):
        os.lseek(source, offset, os.SEEK_SET)
        assert read(offset) == BYTE_COUNT
        assert mapping[:] == bytes(100) + data[offset:][:BYTE_COUNT] + bytes(100), offset
"#,
    );
}

#[test]
fn read_fills_a_mapping_that_is_not_readable() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
write_file("input", b"input")
write_file("output", bytes(5))
mapping = mmap.mmap(os.open("output", os.O_RDWR), 0, prot=mmap.PROT_WRITE)
os.readv(os.open("input", os.O_RDONLY), [mapping])
print(read_file(f"{SECOND}/output"))
"#,
    );
    assert_eq!(output, "b'input'\n");
}

#[test]
fn io_uring_read_is_refused_while_its_process_has_a_writable_mapping() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
import shutil, subprocess
write_file("input", b"input"), write_file("output", bytes(5)), shutil.copy("/bin/true", "program")
source, target = os.open("input", os.O_RDONLY), os.open("output", os.O_RDWR)
read_only_mapping, mapping = mmap.mmap(target, 0, prot=mmap.PROT_READ), mmap.mmap(target, 0)
print(submit_ring_io(False, source, get_address(mapping), 5, 0) == -errno.EOPNOTSUPP)
subprocess.run("./program", check=True)
mapping.close()
buffer = bytearray(read_only_mapping[:])
print(submit_ring_io(False, source, get_address(buffer), 5, 0), buffer.decode())
"#,
    );
    assert_eq!(output, "True\n5 input\n");
}
