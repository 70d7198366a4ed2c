//! Calls for which the kernel uses its cached size of a file.

use crate::fixture::MountedCluster;

#[test]
fn mapping_reaches_the_size_that_stat_gave_for_a_growing_file() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
def read_last_byte(name):
    with open(name, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[-1] == ord("x")
os.nice(10)
for name, root in [("local", FIRST), ("remote", SECOND)]:
    write_file(name, b"x")
    appender = os.open(f"{root}/{name}", os.O_WRONLY | os.O_APPEND)
    with repeat_calls(*[lambda: read_last_byte(name)] * 3):
        for _ in iterate_for(3):
            os.write(appender, b"x" * 3000)
            time.sleep(0.0005)
"#,
    );
}

#[test]
fn append_under_a_lock_gives_the_offset_of_its_record() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
descriptors = [os.open(f"{root}/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for root in (FIRST, SECOND)]
for descriptor in descriptors * 2:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"record\n")
    print(os.lseek(descriptor, 0, os.SEEK_CUR), end=" ")
    fcntl.flock(descriptor, fcntl.LOCK_UN)
"#,
    );
    assert_eq!(output, "7 14 21 28 ");
}

#[test]
fn asynchronous_reads_and_locks_from_the_end_follow_another_mount() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
buffer = mmap.mmap(-1, PAGE_BYTES)
remote, local = (os.open(f"{root}/locked", os.O_WRONLY | os.O_CREAT) for root in (SECOND, FIRST))
os.write(remote, b"x" * 1000)
fcntl.lockf(remote, fcntl.LOCK_EX, 100, 0, os.SEEK_END)
def has_conflict():
    request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_END, 0, 100, 0)
    return struct.unpack("hhqqi4x", fcntl.fcntl(local, fcntl.F_GETLK, request))[0] == fcntl.F_WRLCK
wait_until(has_conflict)

write_file("file", b"")
reader = os.open("file", os.O_RDONLY | os.O_DIRECT)
write_durably(f"{SECOND}/file", b"x" * PAGE_BYTES, 0)
wait_until(lambda: submit_io(False, reader, get_address(buffer), PAGE_BYTES, 0) == PAGE_BYTES)
"#,
    );
}

#[test]
fn sendfile_ends_at_the_size_after_another_mounts_truncation() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
write_file(f"{SECOND}/file", b"x" * (3 << 20))
local = os.open("file", os.O_RDWR)
os.truncate(f"{SECOND}/file", (1 << 20) + 5)
print(os.sendfile(os.memfd_create("copy"), local, 0, 8 << 20))
"#,
    );
    assert_eq!(output, "1048581\n");
}

#[test]
fn size_follows_another_mount_after_the_mount_is_detached() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
MNT_DETACH = 2
local, remote = (os.open(f"{root}/log", os.O_RDWR | os.O_APPEND | os.O_CREAT) for root in (FIRST, SECOND))
assert LIBC.umount2(FIRST.encode(), MNT_DETACH) == 0
os.write(remote, b"remote")
fcntl.flock(local, fcntl.LOCK_EX)
os.write(local, b"local")
print(os.lseek(local, 0, os.SEEK_CUR))
os.write(remote, b"remote")
wait_until(lambda: os.sendfile(os.memfd_create("copy"), local, 0, 99) == 17)
"#,
    );
    assert_eq!(output, "11\n");
}

/// Each write makes the kernel discard the reply to the mount's `statx`.
#[test]
fn locks_succeed_beside_continuous_writes_after_another_mounts_changes() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
appender, local = (os.open("log", os.O_WRONLY | os.O_CREAT | flags) for flags in (os.O_APPEND, 0))
with repeat_calls(*[lambda: os.write(appender, b"x")] * 2):
    for index in iterate_for(5):
        if index % 1000 == 0:
            os.truncate(f"{SECOND}/log", 0)
        fcntl.flock(local, fcntl.LOCK_EX)
        fcntl.flock(local, fcntl.LOCK_SH)
"#,
    );
}

#[test]
fn asynchronous_read_follows_another_mounts_write_at_once() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
write_file("file", b"")
reader, buffer = os.open("file", os.O_RDWR), mmap.mmap(-1, PAGE_BYTES)
write_durably(f"{SECOND}/file", b"remote", 0)
print(submit_io(False, reader, get_address(buffer), PAGE_BYTES, 0))
"#,
    );
    assert_eq!(output, "6\n");
}

#[test]
fn append_offset_and_lock_range_follow_another_mounts_write_at_once() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
local, remote = (os.open(f"{root}/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for root in (FIRST, SECOND))
os.write(remote, b"remote")
os.write(local, b"local")
print(os.lseek(local, 0, os.SEEK_CUR), end=" ")
os.write(remote, b"remote")
fcntl.lockf(local, fcntl.LOCK_EX, 1, 0, os.SEEK_END)
print(get_errno_name(fcntl.lockf, remote, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 17))
"#,
    );
    assert_eq!(output, "11 EAGAIN\n");
}

#[test]
fn kernel_pages_and_size_follow_each_unsynced_change_of_another_mount() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
remote = os.open(f"{SECOND}/file", os.O_WRONLY | os.O_CREAT)
os.write(remote, b"0")
reader, buffer = os.open("file", os.O_RDWR), mmap.mmap(-1, PAGE_BYTES)
copy = os.open("copy", os.O_WRONLY | os.O_CREAT)
mapping = mmap.mmap(reader, 1, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)
reads = [
    lambda: submit_io(False, reader, get_address(buffer), PAGE_BYTES, size - 1),
    lambda: submit_ring_io(False, reader, get_address(buffer), PAGE_BYTES, size - 1),
    lambda: os.sendfile(copy, reader, size - 1, PAGE_BYTES),
    lambda: os.copy_file_range(reader, copy, PAGE_BYTES, size - 1),
]
for size, read in enumerate(reads * 10, 2):
    if size % 3:
        os.pwrite(remote, b"x", size - 1)
    else:
        os.ftruncate(remote, size)
    assert read() == 1, size
    assert mapping[0] != size
    os.pwrite(remote, bytes([size]), 0)
    assert mapping[0] == size
"#,
    );
}

#[test]
fn asynchronous_read_follows_another_mounts_write_beside_chmod_and_stat() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
remote = os.open(f"{SECOND}/file", os.O_WRONLY | os.O_CREAT)
reader, buffer = os.open("file", os.O_RDWR), mmap.mmap(-1, PAGE_BYTES)
with repeat_calls(lambda: os.fchmod(reader, 0o644), lambda: os.stat("file")):
    for offset in iterate_for(4):
        os.write(remote, b"x")
        assert submit_ring_io(False, reader, get_address(buffer), PAGE_BYTES, offset) == 1, offset
"#,
    );
}

#[test]
fn one_thread_truncates_a_file_through_both_mounts() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
descriptors = [os.open(f"{root}/file", os.O_WRONLY | os.O_CREAT) for root in (FIRST, SECOND)]
def truncate_file():
    for size, descriptor in enumerate(descriptors * 2, 1):
        os.ftruncate(descriptor, size)
assert Call(truncate_file).wait_for_result() == "ok"
"#,
    );
}

#[test]
fn detached_mount_copies_files_that_no_other_mount_has_shortened() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
MNT_DETACH = 2
assert LIBC.umount2(FIRST.encode(), MNT_DETACH) == 0
descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
def check_copy(contents):
    copy = os.memfd_create("copy")
    os.sendfile(copy, descriptor, 0, PAGE_BYTES)
    assert os.pread(copy, PAGE_BYTES, 0) == read_file("file") == contents
write_durably(f"{SECOND}/file", b"remote", 0), check_copy(b"remote")
os.pwrite(descriptor, b" local", 6), check_copy(b"remote local")
join_process(start_process(os.ftruncate, descriptor, 2)), join_process(start_process(read_file, "file"))
check_copy(b"re")
"#,
    );
}

#[test]
fn copies_on_a_detached_mount_have_no_zeros() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
MNT_DETACH, has_zeros = 2, mmap.mmap(-1, 1)
assert LIBC.umount2(FIRST.encode(), MNT_DETACH) == 0
def copy_file():
    with open("file", "rb") as source, open(os.memfd_create("copy"), "rb") as copy:
        os.sendfile(copy.fileno(), source.fileno(), 0, 1 << 20)
        has_zeros[0] |= 0 in os.pread(copy.fileno(), 1 << 20, 0)
write_file("file", b"")
with repeat_calls(*[lambda: get_errno_name(copy_file)] * 3):
    for index in iterate_for(3):
        write_file(f"{SECOND}/file", b"x" * (1 + index * 777 % 9000))
for contents in (b"long" * 2000, b"short"):
    write_file(f"{SECOND}/file", contents)
    assert read_file("file") == contents
print(has_zeros[0])
"#,
    );
    assert_eq!(output, "0\n");
}
