//! A default mount serves `O_RDONLY` descriptors from the kernel's pages, and maps only those.

use crate::fixture::MountedCluster;

#[test]
fn only_read_only_descriptors_have_shared_mappings() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
write_file("file", b"data")
writer = os.open(f"{SECOND}/file", os.O_WRONLY)
os.write(writer, b"D")
for flags in (os.O_RDONLY, os.O_RDONLY | os.O_DIRECT, os.O_RDWR):
    descriptor = os.open("file", flags)
    print(*(get_errno_name(mmap.mmap, descriptor, 0, kind, protection)
            for kind in (mmap.MAP_SHARED, mmap.MAP_PRIVATE)
            for protection in (mmap.PROT_READ, mmap.PROT_READ | mmap.PROT_WRITE)))
LIBC.mmap.restype = ctypes.c_void_p
address = LIBC.mmap(None, 4, mmap.PROT_READ, mmap.MAP_SHARED, os.open("file", os.O_RDONLY), ctypes.c_long(0))
result = LIBC.mprotect(ctypes.c_void_p(address), 4, mmap.PROT_WRITE)
print(ctypes.string_at(address, 4).decode(), result, errno.errorcode[ctypes.get_errno()])
"#,
    );
    assert_eq!(output, "ok EACCES ok ok\nok EACCES ok ok\nENODEV ENODEV ok ok\nData -1 EACCES\n");
}

#[test]
fn mount_names_the_option_for_writable_mappings_once() {
    let Some(mounts) = MountedCluster::start() else { return };
    let [root, log_path] = ["third", "log"].map(|name| mounts.cluster.get_scratch_path(name));
    std::fs::create_dir(&root).unwrap();
    let [root_text, log_text] = [&root, &log_path].map(|path| path.to_str().unwrap());
    mounts.cluster.run_successfully(["mount", "--log-file", log_text, root_text]);
    for name in ["first", "second"] {
        std::fs::File::create_new(root.join(name)).unwrap();
    }
    let log = std::fs::read_to_string(log_path).unwrap();
    assert_eq!(log.matches("--writable-mappings").count(), 1, "{log}");
}

#[test]
fn reads_and_mappings_follow_changes_that_keep_the_size_and_time() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
for byte_count in (100, 3 << 20):
    write_file("file", bytes(byte_count))
    reader = os.open("file", os.O_RDONLY)
    mapping = mmap.mmap(reader, 0, prot=mmap.PROT_READ)
    for value, root in enumerate([FIRST, SECOND, SECOND, FIRST, FIRST] * 4, 1):
        writer = os.open(f"{root}/file", os.O_WRONLY)
        if value % 3 == 0:
            os.ftruncate(writer, 0)
        os.pwrite(writer, bytes([value]), byte_count - 1)
        os.utime(writer, (7, 7))
        if value % 2:
            assert mapping[-1] == value, (value, root)
        assert os.pread(reader, 1, byte_count - 1) == bytes([value]), (value, root)
        os.close(writer)
"#,
    );
}

#[test]
fn unchanged_file_is_read_again_without_its_data_servers() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
data = os.urandom(4 << 20)
write_file("file", data)
reader = os.open("file", os.O_RDONLY)
def check_contents():
    assert os.pread(reader, len(data) + 1, 0) == data
# The end of the writer's lease drops the pages once.
time.sleep(3)
check_contents()
with pause_servers("data-0", "data-1"):
    assert start_process(check_contents).wait_for_result() == "ok"
"#,
    );
}

#[test]
fn sqlite_works_without_shared_memory_and_refuses_to_need_it() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_contents_script(
        r#"
import sqlite3
for index, pragmas in enumerate((["mmap_size=1000000"], ["locking_mode=EXCLUSIVE", "journal_mode=WAL"], ["journal_mode=WAL"])):
    database = sqlite3.connect(f"{index}.db")
    try:
        database.executescript("".join(f"PRAGMA {it};" for it in pragmas) + "CREATE TABLE t(v); INSERT INTO t VALUES (7);")
        print(*database.execute("SELECT v FROM t").fetchone())
    except sqlite3.OperationalError as error:
        print(error)
"#,
    );
    assert_eq!(output, "7\n7\ndisk I/O error\n");
}

/// A truncation waits for the READs of its node, which another node's truncation makes short.
#[test]
fn reads_end_beside_truncations_on_both_mounts() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
import random
write_file("file", b"")
def create_calls(root):
    reader, writer = os.open(f"{root}/file", os.O_RDONLY), os.open(f"{root}/file", os.O_WRONLY)
    read = lambda: os.pread(reader, 20000, 0)
    return read, read, lambda: os.ftruncate(writer, random.randrange(20000))
with repeat_calls(*create_calls(FIRST), *create_calls(SECOND)):
    time.sleep(6)
"#,
    );
}

/// These truncations keep no lease, so the mount has to end their deadlock with a READ.
#[test]
fn reads_end_beside_truncations_by_path() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
import random
write_file("file", b"")
def create_calls(root):
    path = f"{root}/file"
    reader = os.open(path, os.O_RDONLY)
    read = lambda: os.pread(reader, 20000, 0)
    return read, read, lambda: os.truncate(path, random.randrange(20000))
with repeat_calls(*create_calls(FIRST), *create_calls(SECOND)):
    time.sleep(6)
"#,
    );
}

#[test]
fn read_only_mapping_follows_another_mounts_store_at_once() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_contents_script(
        r#"
write_file("file", bytes(1 << 16))
writer = mmap.mmap(os.open("file", os.O_RDWR), 0)
reader = mmap.mmap(os.open(f"{SECOND}/file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
for value in range(200):
    writer[0] = value
    if reader[0] != value:
        print("stale")
        break
"#,
    );
    assert_eq!(output, "");
}

#[test]
fn pages_of_an_unchanged_file_last_between_opens() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
def has_first_page():
    with open("file", "rb") as file:
        address, flags = LIBC.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0)), ctypes.c_char()
    assert LIBC.mincore(ctypes.c_void_p(address), 1, ctypes.byref(flags)) == LIBC.munmap(ctypes.c_void_p(address), 1) == 0
    return flags.value[0] & 1
def keeps_pages(data):
    assert read_file("file") == data
    time.sleep(0.1)
    return has_first_page()
LIBC.mmap.restype = ctypes.c_void_p
write_file("file", b"")
for value, root in enumerate([FIRST, SECOND] * 2):
    data = bytes([value]) * 20000
    write_durably(f"{root}/file", data, 0)
    os.utime("file", (7, 7))
    wait_until(lambda: keeps_pages(data))
"#,
    );
}
