//! Mounts on kernels with other function names, limits or rules for `/proc`, as `kernel_filter.c`
//! presents them.

use std::path::PathBuf;
use std::process::Command;

use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse};

use crate::appends::check_atomic_appends;
use crate::fixture::{MountedCluster, start_cluster};

/// The variables of `kernel_filter.c`.
pub(crate) type KernelFilter<'a> = &'a [(&'a str, &'a str)];

pub(crate) const UNKNOWN_SYMBOLS: KernelFilter = &[("HIDDEN_SYMBOLS", "*")];
pub(crate) const UNTRACEABLE_CALLERS: KernelFilter = &[("HIDDEN_FILES", "stack syscall mem")];
/// The functions whose names the mount looks for.
const KERNEL_SYMBOLS: [&str; 14] = [
    "fuse_direct_IO",
    "fuse_permission",
    "fuse_getattr",
    "fuse_lookup",
    "fuse_dentry_revalidate",
    "link_path_walk",
    "path_lookupat",
    "path_openat",
    "lookup_fast",
    "filename_",
    "vfs_statx",
    "chdir",
    "renameat2",
    "sys",
];

/// Returns the command that mounts `cluster` on the scratch directory `name`, which it creates.
fn create_mount_command(cluster: &TestCluster, name: &str, filter: KernelFilter) -> Command {
    let (library, path) = (cluster.get_scratch_path("filter.so"), cluster.get_scratch_path(name));
    if !library.exists() {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/mount/kernel_filter.c");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-O", source, "-o"]).arg(&library);
        CommandOutput::capture(&mut compiler).expect_success();
    }
    std::fs::create_dir(&path).unwrap();
    let mut command = cluster.create_command();
    command.arg("mount").arg(&path).env("LD_PRELOAD", library).envs(filter.iter().copied());
    command
}

/// Returns the mount point.
pub(crate) fn mount_with_filter(
    cluster: &TestCluster,
    name: &str,
    filter: KernelFilter,
    options: &[&str],
) -> PathBuf {
    CommandOutput::capture(create_mount_command(cluster, name, filter).args(options))
        .expect_success();
    cluster.get_scratch_path(name)
}

pub(crate) fn start_with_filter(filter: KernelFilter) -> Option<MountedCluster> {
    let cluster = require_fuse().then(start_cluster)?;
    let [first, second] =
        ["first", "second"].map(|name| mount_with_filter(&cluster, name, filter, &[]));
    Some(MountedCluster { cluster, first, second })
}

/// Calls `check` for each of `KERNEL_SYMBOLS`, with a first mount that does not see that name.
fn check_each_missing_symbol(check: impl Fn(&MountedCluster, &str)) {
    let Some(mut mounts) = MountedCluster::start() else { return };
    for symbol in KERNEL_SYMBOLS {
        mounts.first =
            mount_with_filter(&mounts.cluster, symbol, &[("HIDDEN_SYMBOLS", symbol)], &[]);
        check(&mounts, symbol);
    }
}

#[test]
fn mount_uses_stacks_only_if_it_recognizes_each_kind_of_call() {
    let Some(cluster) = require_fuse().then(start_cluster) else { return };
    for symbol in ["none", "fuse_permission", "link_path_walk", "vfs_statx", "chdir"] {
        let mut command = create_mount_command(&cluster, symbol, &[("HIDDEN_SYMBOLS", symbol)]);
        let output = command.output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{symbol}: {log}");
        assert_eq!(log.contains("/proc/TID/stack"), symbol != "none", "{symbol}: {log}");
    }
}

const ROLLBACK_SCRIPT: &str = r#"
name = os.path.basename(FIRST)
local = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
remote = os.open(f"{SECOND}/{name}", os.O_WRONLY | os.O_APPEND)
buffer = mmap.mmap(-1, PAGE_BYTES)
def fail_writes():
    assert submit_ring_io(True, local, PAGE_BYTES, PAGE_BYTES, 1 << 30) == -errno.EFAULT
    assert submit_ring_io(True, local, get_address(buffer), 1, MAX_FILE_BYTES) in (-errno.EFBIG, -errno.EBUSY)
with repeat_calls(fail_writes):
    for _ in range(100):
        os.write(remote, b"x")
print(len(read_file(name)))
"#;

#[test]
fn failed_io_uring_writes_keep_concurrent_appends_without_any_one_symbol() {
    check_each_missing_symbol(|mounts, symbol| {
        assert_eq!(mounts.run_contents_script(ROLLBACK_SCRIPT), "100\n", "{symbol}");
    });
}

#[test]
fn failed_io_uring_writes_keep_concurrent_appends_without_stacks() {
    for filter in [UNKNOWN_SYMBOLS, UNTRACEABLE_CALLERS] {
        let Some(mounts) = start_with_filter(filter) else { return };
        assert_eq!(mounts.run_contents_script(ROLLBACK_SCRIPT), "100\n", "{filter:?}");
    }
}

#[test]
fn parent_follows_another_mounts_move_without_any_one_symbol() {
    let script = r#"
name = os.path.basename(FIRST)
os.makedirs(f"{name}/old/child"), os.mkdir(f"{name}/new"), os.chdir(f"{name}/old/child")
os.rename(f"{SECOND}/{name}/old/child", f"{SECOND}/{name}/new/child")
write_file("../result", b"")
print(os.listdir(f"{SECOND}/{name}/old"), os.getcwd().removeprefix(f"{FIRST}/{name}"))
"#;
    check_each_missing_symbol(|mounts, symbol| {
        assert_eq!(mounts.run_contents_script(script), "[] /new/child\n", "{symbol}");
    });
}

#[test]
fn untraceable_callers_truncate_and_write_at_earlier_sizes() {
    let Some(mounts) = start_with_filter(UNTRACEABLE_CALLERS) else { return };
    mounts.run_contents_script(
        r#"
local = os.open("file", os.O_RDWR | os.O_CREAT)
remote = os.open(f"{SECOND}/file", os.O_RDWR)
for size in range(50):
    os.pwrite(remote, b"remote", size)
    os.pwrite(local, b"x", size)
    os.ftruncate(remote, size)
    os.pwrite(local, b"local", size)
    os.pwrite(local, b"L", size)
    os.ftruncate(remote, size + 1)
assert read_file("file") == b"L" * 50
os.utime(local, (0, 0))
os.ftruncate(local, 50)
assert os.fstat(remote).st_mtime > 0
"#,
    );
}

#[test]
fn appends_are_atomic_with_a_low_limit_of_pages_per_request() {
    let Some(mounts) = start_with_filter(&[("MAX_PAGES", "8")]) else { return };
    check_atomic_appends(
        &mounts,
        r#"
BUFFER_COUNT, RECORD_COUNT = 100, 40
def append_records(root, byte):
    descriptor = os.open(f"{root}/log", os.O_WRONLY | os.O_APPEND)
    for _ in range(RECORD_COUNT):
        assert os.writev(descriptor, [byte] * BUFFER_COUNT) == BUFFER_COUNT
"#,
    );
}
