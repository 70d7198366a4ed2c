//! The checks that only the kernel makes, for a root user whom the servers treat as `nobody`.

use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{TestCluster, require_fuse, require_root};

use crate::fixture::MountedCluster;
use crate::other_kernels::{UNKNOWN_SYMBOLS, mount_with_filter};

/// Runs `script` in a directory whose entries belong to user 1002, and are named by type and mode.
fn run_as_squashed_root(script: &str) -> Option<String> {
    run_on_mounts(|cluster| MountedCluster::mount_cluster(cluster, &[]), script)
}

fn run_on_mounts(
    mount: impl FnOnce(TestCluster) -> MountedCluster,
    script: &str,
) -> Option<String> {
    if !require_fuse() || !require_root() {
        return None;
    }
    let specification = ClusterSpecification {
        metadata_server_count: 2,
        data_server_count: 1,
        root_squash: true,
        ..Default::default()
    };
    let cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), specification);
    cluster.start_all().unwrap();
    cluster.run_successfully(["mkdir", "--admin", "varve:/home"]);
    cluster.run_successfully(["chown", "--admin", "1002:1002", "varve:/home"]);
    let setup = r#"
import socket, subprocess
os.chdir("home"), os.umask(0), os.seteuid(1002)
for mode in (0o600, 0o644, 0o666, 0o711, 0o755, 0o777):
    os.mknod(f"file-{mode:o}", mode), os.mkdir(f"directory-{mode:o}", mode), os.mkfifo(f"fifo-{mode:o}", mode)
os.mknod("directory-711/file", 0o666)
os.seteuid(0)
"#;
    Some(mount(cluster).run_race(&[setup, script].concat()))
}

#[test]
fn access_reports_what_the_servers_permit() {
    let script = r#"
def list_access(path, **options):
    return "".join(name for name, mode in zip("frwx", (os.F_OK, os.R_OK, os.W_OK, os.X_OK)) if os.access(path, mode, **options))
paths = "file-600 file-644 file-666 file-711 directory-600 directory-711 directory-755 directory-777 directory-711/file".split()
for options in ({}, {"effective_ids": True}, {"dir_fd": os.open(".", os.O_PATH)}):
    print(*(list_access(path, **options) for path in paths))
print({capture_errno(os.stat, path) for path in paths})
"#;
    let Some(output) = run_as_squashed_root(script) else { return };
    assert_eq!(output, "f fr frw fx f fx frx frwx frw\n".repeat(3) + "{'ok'}\n");
}

#[test]
fn fifos_sockets_and_watches_need_the_permissions_of_nobody() {
    let script = r#"
print(*(capture_errno(os.open, f"fifo-{mode}", flags | os.O_NONBLOCK)
        for mode, flags in [(600, os.O_RDONLY), (644, os.O_RDONLY), (644, os.O_RDWR), (666, os.O_RDWR), (600, os.O_PATH)]))
print(*(LIBC.inotify_add_watch(LIBC.inotify_init(), name, 2) > 0 for name in (b"file-600", b"file-644", b"directory-711", b"directory-755")))
for mode in (0o755, 0o777):
    os.seteuid(1002)
    server = socket.create_server(f"socket-{mode}", family=socket.AF_UNIX)
    os.chmod(f"socket-{mode}", mode), os.seteuid(0)
    print(capture_errno(socket.socket(socket.AF_UNIX).connect, f"socket-{mode}"))
"#;
    let Some(output) = run_as_squashed_root(script) else { return };
    assert_eq!(output, "EACCES ok EACCES ok ok\nFalse True False True\nEACCES\nok\n");
}

#[test]
fn overlay_reports_a_readable_lower_file_as_writable() {
    let script = r#"
os.chdir(os.environ["LOCAL"])
commands = f"""mount -t tmpfs none .; cd "$PWD"; mkdir upper work merged
    mount -t overlay none -o lowerdir={FIRST}/home,upperdir=upper,workdir=work merged
    /usr/bin/test -w merged/file-644; echo data > merged/file-644; cat merged/file-644"""
subprocess.run(["unshare", "--mount", "sh", "-ec", commands], check=True)
"#;
    let Some(output) = run_as_squashed_root(script) else { return };
    assert_eq!(output, "data\n");
}

#[test]
fn overlay_needs_to_read_the_lower_file() {
    let script = r#"
os.chdir(os.environ["LOCAL"])
commands = f"""mount -t tmpfs none .; cd "$PWD"; mkdir upper work merged
    mount -t overlay none -o lowerdir={FIRST}/home,upperdir=upper,workdir=work merged
    for option in -r -w; do /usr/bin/test $option merged/file-600 || echo refused; done"""
subprocess.run(["unshare", "--mount", "sh", "-ec", commands], check=True)
"#;
    let Some(output) = run_as_squashed_root(script) else { return };
    assert_eq!(output, "refused\nrefused\n");
}

/// The flags of `openat2` are as unknown as those of `io_uring`.
#[test]
fn open_of_a_fifo_with_unknown_flags_needs_all_permissions() {
    let script = r#"
def open_fifo(name, flags):
    if LIBC.syscall(437, AT_FDCWD, name, (ctypes.c_uint64 * 3)(flags), ctypes.c_size_t(24)) < 0:
        raise OSError(ctypes.get_errno(), "openat2")
print(*(capture_errno(open_fifo, *arguments) for arguments in [(b"fifo-600", os.O_RDWR), (b"fifo-666", os.O_RDWR), (b"fifo-600", os.O_PATH)]))
print(capture_errno(os.stat, "fifo-600"))
"#;
    let Some(output) = run_as_squashed_root(script) else { return };
    assert_eq!(output, "EACCES ok ok\nok\n");
}

#[test]
fn permissions_are_checked_before_the_type() {
    let script = r#"
os.seteuid(1002), os.mknod("socket-600", 0o140600), os.seteuid(0)
print(capture_errno(os.open, "socket-600", os.O_RDONLY), os.access("directory-600/.", os.F_OK), os.access("directory-711/.", os.F_OK))
print(*(capture_errno(socket.socket(socket.AF_UNIX).connect, name) for name in ("file-644", "directory-755", "file-666")))
"#;
    let Some(output) = run_as_squashed_root(script) else { return };
    assert_eq!(output, "EACCES False True\nEACCES EACCES ECONNREFUSED\n");
}

#[test]
fn access_to_a_directory_is_checked_without_kernel_stacks() {
    let mount = |cluster| {
        let [first, second] =
            ["first", "second"].map(|name| mount_with_filter(&cluster, name, UNKNOWN_SYMBOLS, &[]));
        MountedCluster { cluster, first, second }
    };
    let script = r#"
os.seteuid(1002), os.symlink("directory-755", "link"), os.seteuid(0)
print(*(os.access(path, os.W_OK) for path in ("directory-755", f"{FIRST}/home/link", "directory-755/../directory-777", "directory-711/file")))
print(os.access("directory-755", os.W_OK, dir_fd=os.open(".", os.O_PATH)), os.access("link", os.W_OK, follow_symlinks=False))
print(*(os.access(path, os.F_OK) for path in ("directory-600", "directory-600/.")))
print(*(LIBC.inotify_add_watch(LIBC.inotify_init(), name, 2) > 0 for name in (b"directory-711", b"directory-755")))
subprocess.run([VARVE, "snapshot", "create", "--admin", "--config", f"{os.environ['CLUSTER']}/cluster.toml", "daily"], check=True, stdout=subprocess.DEVNULL)
print(*(os.access(f"{FIRST}/.snapshots/daily/home/{name}", mode) for name, mode in [("directory-777", os.W_OK), ("directory-711", os.R_OK), ("fifo-666", os.W_OK)]))
"#;
    let script = format!("VARVE = {:?}{script}", env!("CARGO_BIN_EXE_varve"));
    let Some(output) = run_on_mounts(mount, &script) else { return };
    let expected = "False False True True\nFalse True\nTrue False\nFalse True\nFalse False True\n";
    assert_eq!(output, expected);
}

#[test]
fn open_directory_stays_readable_under_root_squash() {
    let script = r#"
descriptor = os.open("directory-755", os.O_RDONLY)
os.seteuid(1002), os.mknod("directory-755/file"), os.chmod("directory-755", 0o300), os.seteuid(0)
print(os.listdir(descriptor), capture_errno(os.listdir, "directory-755"))
"#;
    let Some(output) = run_as_squashed_root(script) else { return };
    assert_eq!(output, "['file'] EACCES\n");
}

#[test]
fn administrator_sets_and_clears_the_immutable_flag() {
    let script = r#"
def run_chattr(*arguments):
    exit_code = subprocess.run([PROGRAM, "chattr", *arguments], stderr=subprocess.DEVNULL).returncode
    os.seteuid(1002)
    print(exit_code, *(capture_errno(os.chmod, path, 0o711) for path in ("directory-711", "directory-711/file")))
    os.seteuid(0)
run_chattr("+i", "directory-711")
run_chattr("--admin", "-R", "+i", ".")
run_chattr("--admin", "-i", "absent", "directory-711")
run_chattr("-R", "--admin", "-i", ".")
"#;
    let script = format!("PROGRAM = {:?}{script}", env!("CARGO_BIN_EXE_varve"));
    let Some(output) = run_as_squashed_root(&script) else { return };
    assert_eq!(output, "1 ok ok\n0 EPERM EPERM\n1 ok EPERM\n0 ok ok\n");
}

#[test]
fn administrator_stops_at_a_mount_that_was_moved_into_a_private_directory() {
    let script = r#"
os.seteuid(1002), os.mkdir("private", 0o700), os.mkdir("private/old", 0o700)
os.makedirs("project/output"), os.mknod("project/output/result"), os.seteuid(0)
commands = """mount -t tmpfs none project/output
    $0 mv --admin varve:/home/project varve:/home/private/old/moved; ! $0 rm -r --admin private"""
subprocess.run(["unshare", "--mount", "sh", "-ec", commands, PROGRAM], check=True, stderr=subprocess.DEVNULL)
os.seteuid(1002)
print(os.listdir(f"{SECOND}/home/private/old/moved/output"))
"#;
    let script = format!("PROGRAM = {:?}{script}", env!("CARGO_BIN_EXE_varve"));
    let Some(output) = run_as_squashed_root(&script) else { return };
    assert_eq!(output, "['result']\n");
}

#[test]
fn access_in_a_snapshot_reports_what_the_servers_permit() {
    let script = r#"
subprocess.run([VARVE, "snapshot", "create", "--admin", "--config", f"{os.environ['CLUSTER']}/cluster.toml", "daily"], check=True, stdout=subprocess.DEVNULL)
os.chdir(f"{FIRST}/.snapshots/daily/home")
paths = "file-600 file-644 directory-600 directory-711 directory-755 directory-711/file".split()
print(*(os.access(path, os.R_OK) for path in paths), {capture_errno(os.stat, path) for path in paths})
"#;
    let script = format!("VARVE = {:?}{script}", env!("CARGO_BIN_EXE_varve"));
    let Some(output) = run_as_squashed_root(&script) else { return };
    assert_eq!(output, "False True False False True True {'ok'}\n");
}

#[test]
fn administrator_changes_private_directories_beside_a_nested_mount() {
    let script = r#"
os.seteuid(1002), os.mkdir("directory-711/run"), os.seteuid(0)
commands = "mount -t tmpfs none directory-755; $0 chmod -R --admin 700 directory-711; $0 rm -r --admin directory-711"
subprocess.run(["unshare", "--mount", "sh", "-ec", commands, PROGRAM], check=True)
print(os.path.exists("directory-711"))
"#;
    let script = format!("PROGRAM = {:?}{script}", env!("CARGO_BIN_EXE_varve"));
    let Some(output) = run_as_squashed_root(&script) else { return };
    assert_eq!(output.trim(), "False");
}
