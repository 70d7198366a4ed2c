//! Pages that may become dirty exist only under the exclusive lease.

use varve_cluster::testing::require_root;

use crate::fixture::{MountedCluster, WRITABLE_MAPPINGS, WriteMode, test_both_write_modes};
use crate::other_kernels::mount_with_filter;
use crate::small_disks::run_on_small_disks;

fn stores_survive_the_refused_write_back_of_another_page(write_mode: WriteMode) {
    if !crate::fixture::require_writable_mappings() {
        return;
    }
    let output = run_on_small_disks(
        write_mode,
        &[WRITABLE_MAPPINGS],
        r#"
write_file("file", b"." * (1 << 20))
os.truncate("file", 8 << 20)
filler = os.open("filler", os.O_WRONLY | os.O_CREAT)
while get_errno_name(os.write, filler, b"." * (1 << 20)) == "ok":
    pass
mapping = mmap.mmap(os.open("file", os.O_RDWR), 0)
mapping[0] = ord("m")
mapping[4 << 20:] = b"m" * (4 << 20)
get_errno_name(mapping.flush, 4 << 20, 4 << 20)
get_errno_name(mapping.flush)
os.ftruncate(filler, 0)
print(os.pread(os.open(f"{SECOND}/file", os.O_RDONLY), 1, 0))
"#,
    );
    let Some(output) = output else { return };
    assert_eq!(output, "b'm'\n");
}
test_both_write_modes!(stores_survive_the_refused_write_back_of_another_page);

/// The refusal of a write ends the exclusive lease.
fn stores_survive_a_write_that_finds_the_disk_full(write_mode: WriteMode) {
    if !crate::fixture::require_writable_mappings() {
        return;
    }
    let output = run_on_small_disks(
        write_mode,
        &[WRITABLE_MAPPINGS],
        r#"
block = b"." * (1 << 20)
descriptor = os.open("file", os.O_RDWR | os.O_CREAT | os.O_APPEND)
os.write(descriptor, block)
mapping, result = mmap.mmap(descriptor, PAGE_BYTES), "ok"
while result == "ok":
    mapping[0] = value = (mapping[0] + 1) % 256
    result = get_errno_name(os.write, descriptor, block)
mapping.flush()
print(result, os.pread(os.open(f"{SECOND}/file", os.O_RDONLY), 1, 0)[0] == value)
"#,
    );
    let Some(output) = output else { return };
    assert_eq!(output, "ENOSPC True\n");
}
test_both_write_modes!(stores_survive_a_write_that_finds_the_disk_full);

#[test]
fn stat_beside_a_growing_mapping_changes_no_byte() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
with repeat_calls(lambda: os.stat("file"), lambda: os.stat("file")):
    for index in iterate_for(4):
        os.ftruncate(descriptor, (index + 1) * PAGE_BYTES)
        with mmap.mmap(descriptor, PAGE_BYTES, offset=index * PAGE_BYTES) as mapping:
            mapping[:] = b"x" * PAGE_BYTES
            mapping.flush()
os.close(descriptor)
assert read_file(f"{SECOND}/file") == b"x" * (index + 1) * PAGE_BYTES

# Unlike `mmap.mmap`, this keeps no descriptor.
LIBC.mmap.restype, FILE_BYTES, MS_SYNC = ctypes.c_void_p, 1 << 20, 4
for index in iterate_for(4):
    descriptor = os.open(str(index), os.O_RDWR | os.O_CREAT)
    with repeat_calls(lambda: os.stat(str(index))):
        os.ftruncate(descriptor, FILE_BYTES)
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = ctypes.c_void_p(LIBC.mmap(None, FILE_BYTES, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))
        os.close(descriptor)
        ctypes.memset(address, ord("x"), FILE_BYTES)
        assert LIBC.msync(address, FILE_BYTES, MS_SYNC) == 0
    assert LIBC.munmap(address, FILE_BYTES) == 0
    assert 0 not in read_file(f"{SECOND}/{index}"), index
"#,
    );
}

#[test]
fn write_back_keeps_another_mounts_write_to_a_page_that_was_cached_before_the_open() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
write_file(f"{SECOND}/file", b"." * 8)
reader = mmap.mmap(os.open("file", os.O_RDONLY), 8, prot=mmap.PROT_READ)
assert reader[:] == read_file("file")
mapping = mmap.mmap(os.open("file", os.O_RDWR), 8)
mapping[:4] = b"AAAA"
write_durably(f"{SECOND}/file", b"BBBB", 4)
mapping.flush()
print(read_file(f"{SECOND}/file").decode(), reader[:].decode())
"#,
    );
    assert_eq!(output, "AAAABBBB AAAABBBB\n");
}

#[test]
fn store_of_an_earlier_value_replaces_another_mounts_write() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
write_file(f"{SECOND}/file", b"0000")
mapping = mmap.mmap(os.open("file", os.O_RDWR), 4)
assert mapping[:] == b"0000"
write_durably(f"{SECOND}/file", b"0999", 0)
mapping[:] = b"1000"
mapping.flush()
print(read_file(f"{SECOND}/file").decode())
"#,
    );
    assert_eq!(output, "1000\n");
}

#[test]
fn another_mounts_truncation_removes_earlier_stores() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
write_file(f"{SECOND}/file", b"." * 65536)
with open("file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    mapping[:3] = mapping[60000:60003] = b"old"
    write_file(f"{SECOND}/file", b"new contents")
print(read_file(f"{SECOND}/file")[:20])
"#,
    );
    assert_eq!(output, "b'new contents'\n");
}

/// More truncations than may be unconfirmed, so that the metadata server refuses some at first.
#[test]
fn stores_survive_local_truncations_beside_another_mounts_reads() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 100)
mapping = mmap.mmap(descriptor, 100)
for offsets, observers in [(range(50), []), (range(50, 100), [lambda: read_file(f"{SECOND}/file")])]:
    with repeat_calls(*observers):
        for offset in offsets:
            mapping[offset] = ord("m")
            os.ftruncate(descriptor, 101 + offset)
mapping.flush()
assert read_file(f"{SECOND}/file") == b"m" * 100 + bytes(100)
"#,
    );
}

#[test]
fn appends_to_a_mapped_last_page_keep_their_bytes() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
for name, root in [("local", FIRST), ("remote", SECOND)]:
    write_file(name, b"." * 8)
    mapping = mmap.mmap(os.open(name, os.O_RDWR), 8)
    def update_header():
        mapping[0] = ord("A") + (mapping[0] + 1) % 26
        time.sleep(0.0001)
    appender = os.open(f"{root}/{name}", os.O_WRONLY | os.O_APPEND)
    with repeat_calls(update_header, lambda: read_file(name), lambda: os.stat(name), lambda: os.chmod(name, 0o644)):
        for index in iterate_for(4):
            os.write(appender, b"x")
    mapping.flush()
    assert read_file(f"{SECOND}/{name}")[8:] == b"x" * (index + 1), name
"#,
    );
}

#[test]
fn read_into_a_mapping_survives_stat_unlock_chmod_and_utime() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
from concurrent.futures import ThreadPoolExecutor
write_file(f"{SECOND}/input", b"i" * (1 << 20))
source, target = os.open("input", os.O_RDONLY | os.O_DIRECT), os.open("output", os.O_RDWR | os.O_CREAT)
# An inline file needs no data server.
os.write(target, bytes(2 * PAGE_BYTES))
mapping = mmap.mmap(target, 0)
mapping[0] = 0
with pause_servers("data-0", "data-1"):
    read = ThreadPoolExecutor().submit(os.preadv, source, [memoryview(mapping)[:PAGE_BYTES]], 0)
    time.sleep(0.5)
    # The write-back changes the file's time.
    mapping[PAGE_BYTES] = 1
    calls = Call(lambda: (mapping.flush(), os.stat("output"), fcntl.lockf(target, fcntl.LOCK_UN), os.chmod("output", 0o600), os.utime("output")))
    time.sleep(0.5)
assert read.result() == PAGE_BYTES and calls.wait_for_result() == "ok"
mapping.flush()
assert read_file(f"{SECOND}/output")[:PAGE_BYTES] == b"i" * PAGE_BYTES
"#,
    );
}

#[test]
fn read_write_opener_can_map_beside_another_mounts_writer() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
writer = os.open(f"{SECOND}/file", os.O_WRONLY | os.O_CREAT)
os.write(writer, b"written")
print(mmap.mmap(os.open("file", os.O_RDWR), 0)[:])
"#,
    );
    assert_eq!(output, "b'written'\n");
}

/// Each mount stores to its own byte, and waits for the other's, without any system call.
#[test]
fn mappings_on_two_mounts_are_one_shared_memory() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
write_file("file", bytes(2))
def alternate_stores(root, index):
    mapping = mmap.mmap(os.open(f"{root}/file", os.O_RDWR), 0)
    for value in range(1, 41):
        deadline = time.monotonic() + 60
        while mapping[1 - index] < value - 1 + index:
            assert time.monotonic() < deadline
        mapping[index] = value
    mapping.flush()
for call in [start_process(alternate_stores, FIRST, 0), start_process(alternate_stores, SECOND, 1)]:
    join_process(call)
print(list(read_file("file")))
"#,
    );
    assert_eq!(output, "[40, 40]\n");
}

#[test]
fn sqlite_keeps_all_commits_of_two_mounts() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
import sqlite3
def connect(root, mode):
    connection = sqlite3.connect(f"{root}/{mode}.db", timeout=120, isolation_level=None)
    assert connection.execute(f"pragma journal_mode = {mode}").fetchone() == (mode,)
    return connection
def insert_rows(root, mode):
    connection = connect(root, mode)
    for _ in range(40):
        connection.execute("insert into log values (?)", (root,))
    connection.close()
for mode in ("wal", "delete"):
    with contextlib.closing(connect(FIRST, mode)) as connection:
        connection.execute("create table log (root)")
    for call in [start_process(insert_rows, root, mode) for root in (FIRST, SECOND)]:
        join_process(call)
    with contextlib.closing(connect(SECOND, mode)) as connection:
        print(*connection.execute("select count(*) from log"), *connection.execute("pragma integrity_check"))
"#,
    );
    assert_eq!(output, "(80,) ('ok',)\n".repeat(2));
}

/// Every second byte changes, in a file that another mount keeps writing.
#[test]
fn write_back_of_scattered_stores_finishes_beside_another_mounts_writes() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
FILE_BYTES = 2 << 20
write_file("file", bytes(FILE_BYTES + 1))
def store_bytes():
    with open("file", "r+b") as file, mmap.mmap(file.fileno(), FILE_BYTES) as mapping:
        mapping[:] = b"m\0" * (FILE_BYTES // 2)
        write_durably(f"{SECOND}/file", b"w", FILE_BYTES)
        mapping.flush()
with repeat_calls(lambda: (write_durably(f"{SECOND}/file", b"w", FILE_BYTES), time.sleep(0.05))):
    assert Call(store_bytes).wait_for_result() == "ok"
assert read_file(f"{SECOND}/file")[:FILE_BYTES] == b"m\0" * (FILE_BYTES // 2)
"#,
    );
}

/// The invalidation waits for a page whose READ waits for a paused server.
#[test]
fn mount_that_is_killed_during_an_invalidation_exits() {
    if !crate::fixture::require_writable_mappings() {
        return;
    }
    let Some(mounts) =
        MountedCluster::start_without_inline_files(&["--timeout", "120", WRITABLE_MAPPINGS])
    else {
        return;
    };
    let output = mounts.run_contents_script(
        r#"
import select
write_file(f"{SECOND}/file", b"x" * PAGE_BYTES)
descriptor, process = os.open("file", os.O_RDONLY), os.pidfd_open(find_mount_process(FIRST))
mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
with pause_servers("data-0", "data-1"):
    fault = Call(lambda: mapping[0])
    wait_for_kernel_function("filemap_fault", fault.process_id)
    os.utime(f"{SECOND}/file")
    lock = Call(fcntl.flock, descriptor, fcntl.LOCK_SH)
    time.sleep(1.5)
    signal.pidfd_send_signal(process, signal.SIGKILL)
    has_exited = bool(select.select([process], [], [], 30)[0])
    MNT_FORCE, MNT_DETACH = 1, 2
    LIBC.umount2(FIRST.encode(), MNT_FORCE | MNT_DETACH)
fault.wait_for_result(), lock.wait_for_result()
print(has_exited, flush=True)
os._exit(0)
"#,
    );
    assert_eq!(output, "True\n");
}

fn stores_survive_a_truncation_that_times_out(write_mode: WriteMode) {
    if !crate::fixture::require_writable_mappings() {
        return;
    }
    let Some(mounts) = MountedCluster::start_with_options(&write_mode.extend_options(&[
        "--timeout",
        "3",
        WRITABLE_MAPPINGS,
    ])) else {
        return;
    };
    let output = mounts.run_contents_script(
        r#"
write_file("file", b"old")
descriptor = os.open("file", os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
mapping[:] = b"new"
with pause_servers(*(f"mds-{index}" for index in range(4))):
    print(get_errno_name(os.ftruncate, descriptor, 100))
wait_until(lambda: get_errno_name(mapping.flush) == "ok" and all(map(os.path.exists, ["file", f"{SECOND}/file"])))
print(mapping[:], read_file(f"{SECOND}/file")[:3])
"#,
    );
    assert_eq!(output, "EIO\nb'new' b'new'\n");
}
test_both_write_modes!(stores_survive_a_truncation_that_times_out);

#[test]
fn only_a_store_clears_the_setuid_bit() {
    let Some(mounts) = MountedCluster::start_for_mappings().filter(|_| require_root()) else {
        return;
    };
    let output = mounts.run_contents_script(
        r#"
write_file("file", b"old")
os.chmod("file", 0o4777)
os.setuid(1000)
mapping = mmap.mmap(os.open("file", os.O_RDWR), 0)
print(mapping[:], oct(os.stat("file").st_mode))
mapping[:] = b"new"
mapping.flush()
print(read_file("file"), oct(os.stat("file").st_mode))
"#,
    );
    assert_eq!(output, "b'old' 0o104777\nb'new' 0o100777\n");
}

/// Before it raises its size, Linux 7.3 waits for the READ of the page that has the old one.
#[test]
fn faults_and_copies_in_the_last_page_do_not_stop_a_local_appender() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
write_file("log", b"x")
appender, reader = os.open("log", os.O_RDWR | os.O_APPEND), os.open("log", os.O_RDWR)
def load_last_byte():
    with mmap.mmap(reader, 0) as mapping:
        assert mapping[-1] == ord("x")
def append_records():
    for _ in iterate_for(3):
        os.write(appender, b"x" * 100)
        time.sleep(0.001)
null = os.open(os.devnull, os.O_WRONLY)
with repeat_calls(load_last_byte, lambda: os.sendfile(null, reader, 0, 1 << 20)):
    assert Call(append_records).wait_for_result() == "ok"
"#,
    );
}

#[test]
fn stores_survive_extending_truncations_on_two_mounts_beside_chmod() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
import multiprocessing
SLOT_BYTES = 200
LIBC.mmap.restype = ctypes.c_void_p
slot_count = multiprocessing.Value("i", 0)
def fill_slots(root):
    descriptor = os.open(f"{root}/file", os.O_RDWR)
    address = LIBC.mmap(None, 1 << 28, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    for _ in iterate_for(6):
        with slot_count:
            slot_count.value = index = slot_count.value + 1
            os.ftruncate(descriptor, index * SLOT_BYTES)
        time.sleep(index % 5 / 1000)
        ctypes.memset(address + (index - 1) * SLOT_BYTES, ord("x"), SLOT_BYTES)
    os.fsync(descriptor)
write_file("file", b"")
with repeat_calls(lambda: (os.nice(19), os.chmod("file", 0o644), time.sleep(0.01))):
    for call in [start_process(fill_slots, root) for root in (FIRST, SECOND) * 3]:
        join_process(call)
assert read_file("file") == b"x" * SLOT_BYTES * slot_count.value
"#,
    );
}

#[test]
fn detached_mount_keeps_another_mounts_append_to_a_mapped_page() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
MNT_DETACH = 2
assert LIBC.umount2(FIRST.encode(), MNT_DETACH) == 0
descriptor = os.open("log", os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"0")
mapping = mmap.mmap(descriptor, 1)
mapping[:] = b"1"
write_durably(f"{SECOND}/log", b" remote", 1)
for value in b"23":
    mapping[0] = value
    mapping.flush()
    os.fstat(descriptor)
print(read_file(f"{SECOND}/log"))
"#,
    );
    assert_eq!(output, "b'3 remote'\n");
}

/// The truncating mount keeps the lease of its dirty page, which the other needs to lower its size.
#[test]
fn append_offset_follows_the_truncation_of_a_file_that_both_mounts_map() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
write_file("file", bytes(300))
descriptor, appender = os.open("file", os.O_RDWR), os.open(f"{SECOND}/file", os.O_WRONLY | os.O_APPEND)
local, remote = mmap.mmap(descriptor, 0), mmap.mmap(os.open(f"{SECOND}/file", os.O_RDWR), 0)
for loaders in [], [lambda: (remote[0], time.sleep(0.001))]:
    with repeat_calls(*loaders):
        for value in range(10):
            os.ftruncate(descriptor, 300)
            local[0] = remote[1] + value
            os.ftruncate(descriptor, 100)
            os.write(appender, b"x" * 10)
            assert (offset := os.lseek(appender, 0, os.SEEK_CUR)) == 110, (offset, value, loaders)
            assert remote[:110] == bytes([value]) + bytes(99) + b"x" * 10
"#,
    );
}

#[test]
fn lock_from_the_end_follows_the_truncation_of_a_file_that_both_mounts_map() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
write_file("file", bytes(300))
descriptor, locker = os.open("file", os.O_RDWR), os.open(f"{SECOND}/file", os.O_RDWR)
local, remote = mmap.mmap(descriptor, 0), mmap.mmap(locker, 0)
for start, length, expected_range in (0, 10, (100, 10)), (-5, 0, (95, 0)), (-5, -20, (75, 20)), (-150, 1, None):
    os.ftruncate(descriptor, 300)
    local[0] = remote[1]
    os.ftruncate(descriptor, 100)
    result = get_errno_name(fcntl.lockf, locker, fcntl.LOCK_EX, length, start, os.SEEK_END)
    assert result == ("ok" if expected_range else "EINVAL"), (start, result)
    request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    lock_type, _, *actual_range, _ = struct.unpack("hhqqi4x", fcntl.fcntl(descriptor, fcntl.F_GETLK, request))
    assert (None if lock_type == fcntl.F_UNLCK else tuple(actual_range)) == expected_range, (start, actual_range)
    fcntl.lockf(locker, fcntl.LOCK_UN)
"#,
    );
}

#[test]
fn read_ahead_ends_although_its_file_is_opened_for_stores_meanwhile() {
    if !crate::fixture::require_writable_mappings() {
        return;
    }
    let Some(mounts) = MountedCluster::start_without_inline_files(&[WRITABLE_MAPPINGS]) else {
        return;
    };
    mounts.run_contents_script(
        r#"
write_file(f"{SECOND}/file", b"x" * 100)
mapping = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
with pause_servers("data-0", "data-1"):
    fault = Call(lambda: mapping[0])
    wait_for_kernel_function("filemap_fault", fault.process_id)
    # The mount receives its requests in order, so it has the READ before this OPEN.
    writer = os.open("file", os.O_RDWR)
assert fault.wait_for_result() == "ok" and Call(os.pwrite, writer, b"y", 0).wait_for_result() == "ok"
assert mapping[:2] == b"yx"
"#,
    );
}

#[test]
fn stores_survive_invalidations_that_leave_their_pages() {
    if !crate::fixture::require_writable_mappings() {
        return;
    }
    let Some(mut mounts) = MountedCluster::start() else { return };
    let filter = &[("IGNORED_INVALIDATION_COUNT", "2")];
    mounts.first = mount_with_filter(&mounts.cluster, "filtered", filter, &[WRITABLE_MAPPINGS]);
    mounts.run_contents_script(
        r#"
write_file("file", bytes(3))
descriptor = os.open("file", os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
for value in range(1, 11):
    mapping[0] = value
    write_durably(f"{SECOND}/file", bytes([value]), 1)
    mapping[2] = value
    assert (contents := read_file(f"{SECOND}/file")) == bytes([value] * 3), (contents, value)
    mapping[0] = 0
    os.pwrite(descriptor, b"\0\0", 1)
    mapping.flush()
    assert (contents := read_file(f"{SECOND}/file")) == bytes(3), (contents, value)
"#,
    );
}
