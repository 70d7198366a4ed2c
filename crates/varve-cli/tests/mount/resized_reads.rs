//! Another mount changes a file's size after the kernel's last request for it.

use crate::fixture::MountedCluster;

/// `sendfile` sends no GETATTR, so it also stands for a `read` whose GETATTR precedes the truncation.
#[test]
fn short_reads_that_end_out_of_order_show_no_padding() {
    let Some(mounts) = MountedCluster::start() else { return };
    let output = mounts.run_python(
        r#"
copy = os.memfd_create("copy")
for size in [5, 4096, 200005, (1 << 20) + 5]:
    with open(f"{SECOND}/{size}", "wb") as file:
        file.write(b"x" * (3 << 20))
    local = os.open(str(size), os.O_RDONLY)
    os.truncate(f"{SECOND}/{size}", size)
    fcntl.flock(local, fcntl.LOCK_SH)
    with pause_servers("data-0", "data-1"):
        # The READ with the last byte waits for a data server, and the one beyond it does not.
        os.posix_fadvise(local, size - 1, 8192, os.POSIX_FADV_WILLNEED)
        assert os.sendfile(copy, local, 2 << 20, 1) == 0
    print(os.sendfile(copy, local, 0, 8 << 20), end=" ")
"#,
    );
    assert_eq!(output, "5 4096 200005 1048581 ");
}
