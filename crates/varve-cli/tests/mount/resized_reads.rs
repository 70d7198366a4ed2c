//! Another mount changes a file's size after the kernel's last request for it.

use crate::fixture::MountedCluster;

/// A `sendfile` without a GETATTR also stands for a `read` whose GETATTR precedes the truncation.
#[test]
fn short_reads_that_end_out_of_order_show_no_padding() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
from concurrent.futures import ThreadPoolExecutor
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE, SIZE_INDEX = 0x1000, 0x4000, 0x200, 5
def read_cached_size(descriptor):
    status = (ctypes.c_uint64 * 32)()
    assert ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status) == 0
    return status[SIZE_INDEX]
copy, executor = os.memfd_create("copy"), ThreadPoolExecutor()
for size in [5, 4096, 200005, (1 << 20) + 5]:
    with open(f"{SECOND}/{size}", "wb") as file:
        file.write(b"x" * (3 << 20))
    local = os.open(str(size), os.O_RDONLY)
    os.truncate(f"{SECOND}/{size}", size)
    fcntl.flock(local, fcntl.LOCK_SH)
    with pause_servers("data-0", "data-1"):
        # The READ with the last byte waits for a data server, and the one beyond it does not.
        os.posix_fadvise(local, size - 1, 8192, os.POSIX_FADV_WILLNEED)
        # Before Linux 6.5, `sendfile` sends a GETATTR, which waits for the first READ.
        call = executor.submit(os.sendfile, copy, local, 2 << 20, 1)
        wait_until(lambda: read_cached_size(local) < 3 << 20)
    assert call.result() == 0
    print(os.sendfile(copy, local, 0, 8 << 20), end=" ")
"#,
    );
    assert_eq!(output, "5 4096 200005 1048581 ");
}

#[test]
fn write_that_waits_for_the_page_of_a_short_read_keeps_its_bytes() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
import threading
for index, query_size in enumerate([lambda _: None, os.fstat, lambda it: os.pread(it, 1, 0)] * 4):
    with open(f"{SECOND}/{index}", "wb") as file:
        file.write(b"x" * 3000)
    local = os.open(str(index), os.O_RDWR)
    os.truncate(f"{SECOND}/{index}", 100)
    with pause_servers("data-0", "data-1"):
        os.posix_fadvise(local, 0, 4096, os.POSIX_FADV_WILLNEED)
        threads = [threading.Thread(target=os.pwrite, args=(local, b"kept", 200)),
                   threading.Thread(target=query_size, args=(local,))]
        for thread in threads:
            thread.start()
            time.sleep(0.05)
    for thread in threads:
        thread.join()
    os.close(local)
    print(open(f"{SECOND}/{index}", "rb").read()[200:])
"#,
    );
    assert_eq!(output, "b'kept'\n".repeat(12));
}

#[test]
fn seek_returns_the_truncated_size_while_another_descriptor_is_closed() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
from concurrent.futures import ThreadPoolExecutor
executor = ThreadPoolExecutor()
for size in [4096, 5000, 12071]:
    with open(f"{SECOND}/{size}", "wb") as file:
        file.write(b"x" * (1 << 20))
    # The mount's search of the descriptor table finds the lower number first.
    other, local = os.open(str(size), os.O_PATH), os.open(str(size), os.O_RDWR)
    os.truncate(f"{SECOND}/{size}", size)
    fcntl.flock(local, fcntl.LOCK_SH)
    with pause_servers("data-0", "data-1"):
        # The correction of the size selects a descriptor, and then waits for this READ.
        os.posix_fadvise(local, 0, 4096, os.POSIX_FADV_WILLNEED)
        time.sleep(0.05)
        seek = executor.submit(os.lseek, local, 0, os.SEEK_END)
        time.sleep(0.05)
        os.close(other)
        # This makes the kernel discard the reply to the GETATTR of `lseek`.
        status = executor.submit(os.fstat, local)
        time.sleep(0.05)
    print(seek.result(), status.result().st_size)
"#,
    );
    assert_eq!(output, "4096 4096\n5000 5000\n12071 12071\n");
}

#[test]
fn write_that_has_filled_the_last_page_keeps_its_bytes_when_the_size_is_lowered() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
import mmap
from concurrent.futures import ThreadPoolExecutor
executor = ThreadPoolExecutor()
queries = {
    "fstat": lambda: os.fstat(local),
    "stat": lambda: os.stat("stat"),
    "read": lambda: os.pread(local, 1, 1 << 20),
}
for name, query_size in queries.items():
    for path, byte in [(name, b"x"), (f"{name}-source", b"y")]:
        with open(f"{SECOND}/{path}", "wb") as file:
            file.write(byte * (1 << 20))
    source = mmap.mmap(os.open(f"{name}-source", os.O_RDONLY), 4096, prot=mmap.PROT_READ)
    local = os.open(name, os.O_RDWR)
    os.truncate(f"{SECOND}/{name}", 100)
    # With valid pages, `read` does not invalidate the page of the write.
    fcntl.flock(local, fcntl.LOCK_SH)
    with pause_servers("data-0", "data-1"):
        # The kernel fills the first page, and then waits in a page fault on `source`.
        write = executor.submit(os.pwritev, local, [b"y" * 4096, source], 0)
        time.sleep(0.1)
        query = executor.submit(query_size)
        time.sleep(0.1)
    query.result()
    print(name, write.result(), open(f"{SECOND}/{name}", "rb").read().count(b"y"))
"#,
    );
    assert_eq!(output, "fstat 8192 8192\nstat 8192 8192\nread 8192 8192\n");
}
