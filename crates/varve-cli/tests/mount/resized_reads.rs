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
