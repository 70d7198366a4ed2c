//! Mappings, `splice` and sizes, for which the kernel uses its cache without a request.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::fixture::{
    MountedCluster, WRITABLE_MAPPINGS, WriteMode, get_unreplicated_specification,
    test_both_write_modes,
};

#[test]
fn write_back_sends_only_the_stored_bytes_after_any_local_call() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_python(
        r#"
calls = {
    "pwrite": lambda: os.pwrite(local, b"w", 1),
    "page": lambda: os.pwrite(local, b"p" * 4096, 0),
    "extend": lambda: os.ftruncate(local, 9000),
    "shrink": lambda: os.ftruncate(local, 100),
    "link": lambda: os.link(name, name + ".link"),
}
for root in (FIRST, SECOND):
    for call_name, call in calls.items():
        name = f"{call_name}-{root == FIRST}"
        local = os.open(name, os.O_RDWR | os.O_CREAT)
        os.write(local, b"." * 4096)
        writer = os.open(f"{root}/{name}", os.O_WRONLY)
        mapping = mmap.mmap(local, 0)
        mapping[0] = ord("m")
        os.pwrite(writer, b"X", 2)
        os.close(writer)
        call()
        mapping[3] = ord("m")
        writer = os.open(f"{root}/{name}", os.O_WRONLY)
        os.pwrite(writer, b"Y", 4)
        os.fsync(writer)
        mapping.flush()
        print(open(f"{SECOND}/{name}").read(6), end=" ")
"#,
    );
    assert_eq!(output, "mwXmY. pppmYp m.XmY. m.XmY. m.XmY. ".repeat(2));
}

#[test]
fn write_back_keeps_a_time_that_was_set_after_the_store() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let output = mounts.run_python(
        r#"
local = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(local, 6)
mapping = mmap.mmap(local, 0)
os.utime("file", (7, 7))
mapping[:] = b"stored"
os.utime("file", (7, 7))
mapping.close()
os.close(local)
print(os.stat(f"{SECOND}/file").st_mtime, open(f"{SECOND}/file").read())
"#,
    );
    assert_eq!(output, "7.0 stored\n");
}

#[test]
fn lookup_without_an_exact_size_keeps_mapped_pages() {
    if !crate::fixture::require_writable_mappings() {
        return;
    }
    let Some(mounts) = MountedCluster::start_with_object_files(
        get_unreplicated_specification(),
        &[WRITABLE_MAPPINGS],
    ) else {
        return;
    };
    for (shard, path) in [("3", "/staging"), ("2", "/final")] {
        mounts.cluster.run_successfully(["mkdir", "--servers", shard, path]);
    }
    let output = mounts.run_python(
        r#"
import concurrent.futures
for servers in (["data-0", "data-1"], ["mds-3"]):
    name = f"final/{servers[0]}"
    local = os.open("staging/file", os.O_RDWR | os.O_CREAT)
    os.rename("staging/file", name)
    remote = os.open(f"{SECOND}/{name}", os.O_WRONLY)
    for index in range(8):
        os.pwrite((remote, local)[index % 2], b"." * 4096, index * 4096)
    shared, private = (mmap.mmap(local, 0, flags) for flags in (mmap.MAP_SHARED, mmap.MAP_PRIVATE))
    private[-7:] = b"private"
    shared[-7:] = b"shared."
    with pause_servers(*servers):
        lookup = concurrent.futures.ThreadPoolExecutor().submit(os.open, name, os.O_PATH)
        # The lookup waits for the inode's server, but not for the exact size.
        concurrent.futures.wait([lookup], 3 if servers == ["mds-3"] else 60)
        assert lookup.done() or servers == ["mds-3"]
    os.close(lookup.result())
    shared.flush()
    print(private[-7:].decode(), open(f"{SECOND}/{name}").read()[-7:])
"#,
    );
    assert_eq!(output, "private shared.\n".repeat(2));
}

fn stores_outlive_a_write_back_that_times_out(write_mode: WriteMode) {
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
    let output = mounts.run_python(
        r#"
with open(f"{SECOND}/file", "w") as file:
    file.write("......")
local = os.open("file", os.O_RDWR)
mapping = mmap.mmap(local, 0)
mapping[0]
with pause_servers(*(f"mds-{index}" for index in range(4))):
    mapping[:] = b"stored"
    try:
        mapping.flush()
    except OSError as error:
        print(errno.errorcode[error.errno])
wait_until(lambda: os.path.exists("file"))
os.pwrite(local, b"S", 0)
mapping.flush()
print(open(f"{SECOND}/file").read())
"#,
    );
    assert_eq!(output, "EIO\nStored\n");
}
test_both_write_modes!(stores_outlive_a_write_back_that_times_out);

#[test]
fn mappings_and_splice_follow_another_mount() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
pipe_reader, pipe_writer = os.pipe()
def read_without_request(local, mapping):
    return mapping[:2] + os.read(pipe_reader, os.sendfile(pipe_writer, local, 0, 99))
files = []
for flags in (os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND):
    remote = os.open(f"{SECOND}/{flags}", os.O_RDWR | os.O_CREAT)
    os.write(remote, b"old")
    local = os.open(str(flags), flags)
    files.append((remote, local, mmap.mmap(local, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)))
    assert read_without_request(*files[-1][1:]) == b"olold"
for remote, local, mapping in files:
    os.pwrite(remote, b"locked", 0)
    fcntl.flock(local, fcntl.LOCK_SH)
    print(read_without_request(local, mapping).decode())
    os.pwrite(remote, b"refreshed without a call", 0)
wait_until(lambda: all(read_without_request(*it[1:]) == b"rerefreshed without a call" for it in files))
for remote, _, _ in files:
    os.ftruncate(remote, 3)
wait_until(lambda: all(read_without_request(*it[1:]) == b"reref" for it in files))
"#,
    );
    assert_eq!(output, "lolocked\n".repeat(3));
}

#[test]
fn copy_includes_the_writes_before_the_open_of_its_destination() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
remote = os.open(f"{SECOND}/source", os.O_WRONLY | os.O_CREAT)
source = os.open("source", os.O_RDONLY)
for text in (b"first", b"and second"):
    os.pwrite(remote, text, 0)
    destination = os.open("copy", os.O_WRONLY | os.O_CREAT)
    os.copy_file_range(source, destination, 99, 0, 0)
    print(open(f"{SECOND}/copy").read())
"#,
    );
    assert_eq!(output, "first\nand second\n");
}

/// Another mount extends the file, and then this one extends it further during a `stat` or a read.
#[test]
fn size_during_a_local_extension_includes_earlier_writes() {
    const FINAL_SIZE: u64 = 999;
    let Some(mounts) = MountedCluster::start() else { return };
    for call in ["truncate", "ftruncate", "pwrite"] {
        let (path, other_path) = mounts.get_paths(call);
        let remote = File::create(other_path).unwrap();
        let local = (call != "truncate")
            .then(|| File::options().read(call == "pwrite").write(true).open(&path).unwrap());
        let c_path = std::ffi::CString::new(path.to_str().unwrap()).unwrap();
        let (written_size, barrier) = (AtomicU64::new(0), std::sync::Barrier::new(2));
        let sizes = (1..=FINAL_SIZE).step_by(2);
        let read_size = || match &local {
            Some(file) if call == "pwrite" => file.read_at(&mut [0; 4096], 0).unwrap() as u64,
            _ => path.metadata().unwrap().len(),
        };
        let is_size_old = |_: &u64| {
            barrier.wait();
            written_size.load(SeqCst) > read_size()
        };
        std::thread::scope(|scope| {
            let observer = scope.spawn(|| sizes.clone().filter(is_size_old).count());
            for size in sizes.clone() {
                remote.write_all_at(b"w", size - 1).unwrap();
                written_size.store(size, SeqCst);
                barrier.wait();
                match &local {
                    Some(file) if call == "pwrite" => file.write_all_at(b"l", size).unwrap(),
                    Some(file) => file.set_len(size + 1).unwrap(),
                    // SAFETY: `c_path` ends with NUL and outlives the call.
                    None => unsafe {
                        assert_eq!(libc::truncate(c_path.as_ptr(), size as i64 + 1), 0)
                    },
                }
            }
            assert_eq!(observer.join().unwrap(), 0, "{call}");
        });
    }
}

#[test]
fn read_only_mapping_follows_another_mounts_msync() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    mounts.run_contents_script(
        r#"
write_file("file", b"0")
reader = mmap.mmap(os.open("file", os.O_RDONLY), 1, prot=mmap.PROT_READ)
writer = mmap.mmap(os.open(f"{SECOND}/file", os.O_RDWR), 1)
for value in range(20):
    writer[0] = value
    assert reader[0] in (value - 1, value, ord("0"))
    writer.flush()
    assert reader[0] == value
"#,
    );
}

#[test]
fn copies_of_a_file_that_another_mount_rewrites_have_no_zeros() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_contents_script(
        r#"
def copy_file():
    with open("file", "rb") as source, open(os.memfd_create("copy"), "rb") as copy:
        os.sendfile(copy.fileno(), source.fileno(), 0, 1 << 20)
        assert 0 not in os.pread(copy.fileno(), 1 << 20, 0)
write_file("file", b"")
with repeat_calls(*[copy_file] * 3):
    for index in iterate_for(5):
        write_file(f"{SECOND}/file", b"x" * (1 + index * 777 % 9000))
"#,
    );
}

#[test]
fn concurrent_lockers_get_the_pages_that_were_written_while_their_mount_was_unresponsive() {
    let Some(mounts) = crate::unresponsive_mounts::start_with_short_open_lease_term() else {
        return;
    };
    mounts.run_contents_script(
        r#"
from concurrent.futures import ThreadPoolExecutor
BYTE_COUNT = 16 << 20
write_file("file", bytes(BYTE_COUNT))
descriptors, process_id = [os.open("file", os.O_RDONLY) for _ in range(4)], find_mount_process(FIRST)
mapping = mmap.mmap(descriptors[0], 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)
def load_under_lock(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    return mapping[-1]
for value in (1, 2, 3):
    mapping[::PAGE_BYTES]
    with pause_processes([process_id]):
        write_durably(f"{SECOND}/file", bytes([value]), BYTE_COUNT - 1)
    assert list(ThreadPoolExecutor().map(load_under_lock, descriptors)) == [value] * 4
"#,
    );
}

#[test]
fn read_through_the_socket_follows_a_store_on_the_same_mount() {
    let Some(mounts) = MountedCluster::start_for_mappings() else { return };
    let file = std::fs::File::create_new(mounts.first.join("file")).unwrap();
    file.set_len(6).unwrap();
    let mapping = crate::raw_io::SharedMapping::new(&file, 6);
    mapping.store_bytes(0, b"stored");
    crate::local_access::run_with_client(&mounts.first, async |client| {
        let file = client.open("/file", varve_client::OpenOptions::READ).await.unwrap();
        assert_eq!(file.read_at(0, 6).await.unwrap(), b"stored"[..]);
    });
}
