//! `fallocate`, `SEEK_DATA`, `SEEK_HOLE` and `st_blocks`.

use crate::fixture::{MountedCluster, WriteMode, test_both_write_modes};
use crate::small_disks::run_on_small_disks;

fn prepend_helpers(script: &str) -> String {
    [include_str!("holes.py"), script].concat()
}

test_both_write_modes!(random_calls_match_a_local_file);
fn random_calls_match_a_local_file(write_mode: WriteMode) {
    let Some(mounts) = MountedCluster::start_with_options(&write_mode.extend_options(&[])) else {
        return;
    };
    mounts.run_contents_script(&prepend_helpers("for seed in range(12): compare_calls(seed)"));
    mounts.check_consistency();
}

#[test]
fn sparse_file_has_exact_extents_and_is_copied_with_its_holes() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
import subprocess
extents = [(0, 4096), (MIB - 4096, 3 * MIB), (1 << 30, (1 << 30) + 8192), (1 << 40, (1 << 40) + 4096)]
descriptor = create_file("sparse")
for start, end in extents:
    os.pwrite(descriptor, b"x" * (end - start), start)
os.ftruncate(descriptor, 2 << 40)
assert list_extents(descriptor) == extents, list_extents(descriptor)
assert punch_hole(descriptor, MIB + 1, MIB + 4095) == "ok"
os.close(descriptor)
extents[1:2] = [(MIB - 4096, MIB + 4096), (2 * MIB + 4096, 3 * MIB)]
subprocess.run(["cp", f"{SECOND}/sparse", f"{SECOND}/copy"], check=True)
for path in [f"{SECOND}/sparse", "copy"]:
    descriptor = os.open(path, os.O_RDONLY)
    assert list_extents(descriptor) == extents, (path, list_extents(descriptor))
    assert get_allocated_bytes(descriptor) == sum(end - start for start, end in extents), os.fstat(descriptor)
    assert punch_hole(descriptor, 0, 1) == "EBADF"
    for offset in [-1, 2 << 40]:
        assert get_errno_name(os.lseek, descriptor, offset, os.SEEK_HOLE) == "ENXIO"
descriptor = create_file("empty")
os.ftruncate(descriptor, 1 << 30); os.close(descriptor)
descriptor = os.open("empty", os.O_RDWR)
assert (list_extents(descriptor), get_allocated_bytes(descriptor)) == ([], 0)
assert fallocate(descriptor, 0, MAX_FILE_BYTES, 1) == "EFBIG"
assert fallocate(descriptor, KEEP_SIZE, 0, 1) == "EOPNOTSUPP"
"#;
    mounts.run_contents_script(&prepend_helpers(script));
    mounts.check_consistency();
}

#[test]
fn blocks_include_the_mounts_buffered_writes_into_holes() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
descriptor = create_file("sparse")
os.ftruncate(descriptor, 64 * MIB)
for index in range(1, 9):
    os.pwrite(descriptor, b"x" * 8192, index * MIB)
    assert index * 8192 <= get_allocated_bytes(descriptor) < MIB, (index, os.fstat(descriptor))
"#;
    mounts.run_contents_script(&prepend_helpers(script));
}

#[test]
fn allocation_takes_space_until_it_is_punched() {
    let script = r#"
import glob
def get_used_bytes():
    pattern = f"{os.environ['CLUSTER']}/*/objects/*/{os.fstat(descriptor).st_ino}.*"
    return sum(os.stat(path).st_blocks * 512 for path in glob.glob(pattern))
descriptor, filler = create_file("allocated"), create_file("filler")
assert fallocate(descriptor, 0, 0, 16 * MIB) == "ok" and get_allocated_bytes(descriptor) == 16 * MIB
os.write(filler, b"record")
assert fallocate(filler, 0, 0, 1 << 30) == "ENOSPC"
os.write(os.open("filler", os.O_WRONLY | os.O_APPEND), b"s")
assert read_file(f"{SECOND}/filler") == b"records" and os.lseek(filler, 0, os.SEEK_END) == 7
while (result := get_errno_name(os.write, filler, bytes(MIB))) == "ok":
    pass
assert result == "ENOSPC", result
contents = os.urandom(16 * MIB)
assert os.pwrite(descriptor, contents, 0) == len(contents)
os.fsync(descriptor)
assert get_used_bytes() == 2 * 16 * MIB, get_used_bytes()
assert punch_hole(descriptor, MIB, 14 * MIB) == "ok"
assert get_used_bytes() == 2 * 2 * MIB, get_used_bytes()
assert read_file(f"{SECOND}/allocated") == contents[:MIB] + bytes(14 * MIB) + contents[-MIB:]
"#;
    run_on_small_disks(WriteMode::Buffered, &[], &prepend_helpers(script));
}

#[test]
fn allocation_respects_a_quota_and_a_snapshot_keeps_punched_bytes() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script("mkdir project; head -c 3M /dev/urandom | tee file > $LOCAL/file");
    mounts.cluster.run_successfully(["project", "set", "7", "/project"]);
    mounts.cluster.run_successfully(["quota", "set", "--project", "7", "--bytes", "8M"]);
    mounts.cluster.run_successfully(["snapshot", "create", "first"]);
    let script = r#"
assert fallocate(create_file("project/file"), 0, 0, 1 << 30) == "EDQUOT"
assert punch_hole(os.open("file", os.O_WRONLY), 0, 1 << 30) == "ok"
assert read_file(f"{SECOND}/file") == bytes(3 * MIB)
assert read_file(".snapshots/first/file") == read_file(f"{LOCAL}/file")
assert list_extents(os.open(".snapshots/first/file", os.O_RDONLY)) == [(0, 3 * MIB)]
"#;
    mounts.run_contents_script(&prepend_helpers(script));
    mounts.check_consistency();
}

#[test]
fn refused_allocation_changes_nothing() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.cluster.run_successfully(["quota", "set", "--user", "0", "--bytes", "40M"]);
    let script = r#"
write_file("file", b"record")
old_status, descriptor = os.stat("file"), create_file("file")
assert fallocate(descriptor, 0, 0, 41 * MIB) == "EDQUOT"
status = os.stat(f"{SECOND}/file")
assert (status.st_size, status.st_mtime_ns) == (6, old_status.st_mtime_ns), status
assert fallocate(create_file("other"), 0, 0, 40 * MIB - 6) == "ok"
"#;
    mounts.run_contents_script(&prepend_helpers(script));
}

test_both_write_modes!(allocation_succeeds_while_another_node_uses_the_file);
fn allocation_succeeds_while_another_node_uses_the_file(write_mode: WriteMode) {
    let Some(mounts) = MountedCluster::start_with_options(&write_mode.extend_options(&[])) else {
        return;
    };
    let script = r#"
for flags in [os.O_RDONLY, os.O_RDWR]:
    write_file(name := f"file-{flags}", b"record")
    other = os.open(f"{SECOND}/{name}", flags)
    mapping = mmap.mmap(other, 0, prot=mmap.PROT_READ, flags=mmap.MAP_PRIVATE)
    assert mapping[:] == b"record"
    expected = bytearray(b"record".ljust(3 * MIB, b"\0"))
    if flags == os.O_RDWR:
        os.pwrite(other, b"x" * 5000, MIB)
        expected[MIB : MIB + 5000] = b"x" * 5000
    assert fallocate(os.open(name, os.O_WRONLY | os.O_APPEND), 0, 0, 3 * MIB) == "ok"
    assert os.lseek(other, 0, os.SEEK_END) == get_allocated_bytes(other) == 3 * MIB
    assert os.pread(other, 4 * MIB, 0) == expected
"#;
    mounts.run_contents_script(&prepend_helpers(script));
    mounts.check_consistency();
}

#[test]
fn allocation_waits_through_a_metadata_outage() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
import glob
OUTAGE_SECONDS = 12
write_file("file", b"")
descriptor = os.open("file", os.O_WRONLY)
names = [os.path.basename(path).removesuffix(".pid") for path in glob.glob(f"{os.environ['CLUSTER']}/mds-*.pid")]
def allocate_range():
    assert (result := fallocate(descriptor, 0, 0, MIB)) == "ok", result
with pause_servers(*names):
    call = start_process(allocate_range)
    time.sleep(OUTAGE_SECONDS)
join_process(call)
assert read_file(f"{SECOND}/file") == bytes(MIB)
"#;
    mounts.run_contents_script(&prepend_helpers(script));
}

/// Each allocation waits for a kernel that accepts no attributes during its own allocation.
#[test]
fn allocations_of_two_nodes_end_beside_truncations_and_changes_of_the_owner() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
descriptors = [create_file(f"{mount}/file") for mount in [FIRST, SECOND]]
def change_file(descriptor):
    for index in range(30):
        assert fallocate(descriptor, 0, 0, 100_000) == "ok"
        os.ftruncate(descriptor, 50_000)
        assert fallocate(descriptor, 0, 0, 70_000) == "ok"
        os.fchown(descriptor, index, index)
for call in [start_process(change_file, descriptor) for descriptor in descriptors * 2]:
    join_process(call)
assert [os.lseek(descriptor, 0, os.SEEK_END) for descriptor in descriptors] == [70_000] * 2
"#;
    mounts.run_contents_script(&prepend_helpers(script));
    mounts.check_consistency();
}

#[test]
fn unaligned_punch_keeps_the_write_of_a_node_that_has_seen_it() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
descriptor, other = create_file("file"), create_file(f"{SECOND}/file")
def write_after_punch():
    while os.pread(other, 1, 100) != b"\0":
        pass
    os.pwrite(other, b"later", 100)
for index in range(100):
    os.pwrite(descriptor, b"x" * 40_000, 0)
    call = start_process(write_after_punch)
    assert punch_hole(descriptor, 100, 30_000) == "ok"
    join_process(call)
    assert os.pread(descriptor, 6, 100) == b"later\0", index
"#;
    mounts.run_contents_script(&prepend_helpers(script));
}

#[test]
fn concurrent_calls_lose_no_write_of_another_node() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
write_file("file", b"")
def allocate_file(mount):
    descriptor = os.open(f"{mount}/file", os.O_RDWR)
    os.posix_fallocate(descriptor, 0, 9000)
    os.close(descriptor)
def punch_own_range(mount, offset):
    descriptor = os.open(f"{mount}/file", os.O_RDWR)
    assert punch_hole(descriptor, offset, 5000) == "ok" and os.pread(descriptor, 5000, offset) == bytes(5000)
    os.pwrite(descriptor, contents := os.urandom(5000), offset)
    for reader in [descriptor, other := os.open(f"{FIRST}/file", os.O_RDONLY)]:
        assert os.pread(reader, 5000, offset) == contents
        assert os.lseek(reader, offset, os.SEEK_DATA) == offset
    os.close(descriptor); os.close(other)
for call in [start_process(allocate_file, mount) for mount in [FIRST, SECOND]]:
    join_process(call)
os.truncate("file", MIB)
with repeat_calls(lambda: punch_own_range(FIRST, 100), lambda: punch_own_range(SECOND, 5100)):
    time.sleep(5)
"#;
    mounts.run_contents_script(&prepend_helpers(script));
    mounts.check_consistency();
}

#[test]
fn allocation_may_end_between_two_mapped_pages() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let script = r#"
os.write(descriptor := create_file("file"), contents := os.urandom(8 * PAGE_BYTES))
mapping = mmap.mmap(descriptor, 0)
assert mapping[:] == contents
assert fallocate(descriptor, 0, 0, 4 * PAGE_BYTES) == "ok" and mapping[:] == contents
"#;
    mounts.run_contents_script(&prepend_helpers(script));
}

#[test]
fn allocation_on_a_full_disk_keeps_the_modification_time() {
    let script = r#"
descriptor = create_file("file")
os.utime(descriptor, (1000, 1000))
assert fallocate(descriptor, 0, 0, 1 << 30) == "ENOSPC"
print(os.stat("file").st_mtime == 1000)
"#;
    let output = run_on_small_disks(WriteMode::Buffered, &[], &prepend_helpers(script));
    let Some(output) = output else { return };
    varve_cluster::testing::expect_failure("time of a refused allocation", || {
        anyhow::ensure!(output == "True\n", "the modification time has changed");
        Ok(())
    });
}
