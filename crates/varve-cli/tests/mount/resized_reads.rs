//! Another mount changes a file's size after the kernel's last request for it.

use crate::fixture::MountedCluster;

/// A `sendfile` without a GETATTR also stands for a `read` whose GETATTR precedes the truncation.
#[test]
fn short_reads_that_end_out_of_order_show_no_padding() {
    let Some(mounts) = MountedCluster::start_without_inline_files(&["--timeout", "120"]) else {
        return;
    };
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
    let Some(mounts) = MountedCluster::start_without_inline_files(&["--timeout", "120"]) else {
        return;
    };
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
    let Some(mounts) = MountedCluster::start_without_inline_files(&["--timeout", "120"]) else {
        return;
    };
    let output = mounts.run_python(
        r#"
from concurrent.futures import ThreadPoolExecutor
executor = ThreadPoolExecutor()
for size in [4096, 5000, 12071]:
    with open(f"{SECOND}/{size}", "wb") as file:
        file.write(b"x" * (1 << 20))
    other, local = os.open(str(size), os.O_PATH), os.open(str(size), os.O_RDWR)
    os.truncate(f"{SECOND}/{size}", size)
    fcntl.flock(local, fcntl.LOCK_SH)
    with pause_servers("data-0", "data-1"):
        # The correction of the size waits for this READ.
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
    let Some(mounts) = MountedCluster::start_without_inline_files(&["--timeout", "120"]) else {
        return;
    };
    let output = mounts.run_python(
        r#"
import mmap, socket, subprocess, sys
from concurrent.futures import ThreadPoolExecutor
executor = ThreadPoolExecutor()
def open_directly():
    return os.open(name, os.O_RDWR)
def open_in_thread():
    with ThreadPoolExecutor(1) as opener:
        return opener.submit(open_directly).result()
def open_in_process():
    sender, receiver = socket.socketpair()
    program = f"import os, socket; socket.send_fds(socket.socket(fileno=0), [b'x'], [os.open({name!r}, os.O_RDWR)])"
    subprocess.run([sys.executable, "-c", program], stdin=sender, check=True)
    return socket.recv_fds(receiver, 1, 1)[1][0]
def open_before_other_process():
    descriptor = open_directly()
    os.close(open_in_process())
    return descriptor
# This process has no descriptor of any test file.
program = "import os, sys\nfor line in sys.stdin: print(os.stat(line.strip()).st_size, flush=True)"
observer = subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
def stat_in_observer():
    print(name, file=observer.stdin, flush=True)
    assert int(observer.stdout.readline()) in (100, 4096, 8192)
cases = {
    "fstat": (open_directly, lambda: os.fstat(local)),
    "stat": (open_directly, lambda: os.stat("stat")),
    "read": (open_directly, lambda: os.pread(local, 1, 1 << 20)),
    "thread_exit": (open_in_thread, stat_in_observer),
    "process_exit": (open_in_process, stat_in_observer),
    "last_opener_close": (open_before_other_process, stat_in_observer),
}
for name, (open_file, query_size) in cases.items():
    for path, byte in [(name, b"x"), (f"{name}-source", b"y")]:
        with open(f"{SECOND}/{path}", "wb") as file:
            file.write(byte * (1 << 20))
    source = mmap.mmap(os.open(f"{name}-source", os.O_RDONLY), 4096, prot=mmap.PROT_READ)
    local = open_file()
    os.truncate(f"{SECOND}/{name}", 100)
    # With valid pages, `read` does not invalidate the page of the write.
    fcntl.flock(local, fcntl.LOCK_SH)
    with pause_servers("data-0", "data-1"):
        # The kernel fills the first page, and then waits in a page fault on `source`.
        write = executor.submit(os.pwritev, local, [b"y" * 4096, source], 0)
        wait_for_kernel_function("filemap_fault")
        query = executor.submit(query_size)
        time.sleep(0.1)
    query.result()
    print(name, write.result(), open(f"{SECOND}/{name}", "rb").read().count(b"y"))
observer.communicate()
"#,
    );
    let names = ["fstat", "stat", "read", "thread_exit", "process_exit", "last_opener_close"];
    assert_eq!(output, names.map(|name| format!("{name} 8192 8192\n")).concat());
}

/// No process has a descriptor of the file: one is in a socket's queue.
#[test]
fn stat_lowers_the_cached_size_of_a_file_without_a_descriptor() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
import mmap, socket
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE, SIZE_INDEX = 0x1000, 0x4000, 0x200, 5
libc, (sender, receiver) = ctypes.CDLL(None), socket.socketpair()
for name in ["queued", "mapped"]:
    with open(f"{SECOND}/{name}", "wb") as file:
        file.write(b"x" * 3000)
    local = os.open(name, os.O_RDONLY if name == "mapped" else os.O_RDWR)
    if name == "mapped":
        assert libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, local, ctypes.c_long(0)) != -1
    socket.send_fds(sender, [b"x"], [local])
    os.close(local)
    os.truncate(f"{SECOND}/{name}", 100)
    def has_expected_cached_size():
        assert os.stat(name).st_size == 100
        local, status = socket.recv_fds(receiver, 1, 1)[1][0], (ctypes.c_uint64 * 32)()
        assert libc.statx(local, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status) == 0
        socket.send_fds(sender, [b"x"], [local])
        os.close(local)
        return status[SIZE_INDEX] == 100
    wait_until(has_expected_cached_size)
    print(os.lseek(socket.recv_fds(receiver, 1, 1)[1][0], 0, os.SEEK_END))
"#,
    );
    assert_eq!(output, "100\n100\n");
}

#[test]
fn fault_waits_for_an_outage_while_another_mount_shrinks_and_extends_the_file() {
    let Some(mounts) = MountedCluster::start_without_inline_files(&[]) else { return };
    mounts.run_contents_script(
        r#"
write_file("file", b"x" * 3000)
mapping = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
# The kernel would hide the failure of a read-ahead.
mapping.madvise(mmap.MADV_RANDOM)
writer = os.open(f"{SECOND}/file", os.O_WRONLY)
with pause_servers("data-0", "data-1"):
    fault = Call(lambda: mapping[0])
    wait_for_kernel_function("filemap_fault", fault.process_id)
    os.ftruncate(writer, 100)
    write = Call(os.pwrite, writer, b"y" * 100, 100)
    # This exceeds `DEADLOCK_TIMEOUT`.
    time.sleep(7)
assert (results := [fault.wait_for_result(), write.wait_for_result()]) == ["ok", "ok"], results
assert mapping[:200] == b"x" * 100 + b"y" * 100
"#,
    );
}
