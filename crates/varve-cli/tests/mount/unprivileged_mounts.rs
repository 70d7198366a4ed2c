//! Mounts that cannot inspect their callers: those of ordinary users, and those in containers.

use crate::fixture::MountedCluster;
use crate::local_access::start_accessible_mounts;

/// Runs a Python `script` as an ordinary user, who has mounted the cluster on `MOUNT`.
pub(crate) fn run_with_user_mount(mounts: &MountedCluster, script: &str) -> String {
    let program = env!("CARGO_BIN_EXE_varve");
    mounts.run_race(&format!("VARVE = {program:?}\n{}{script}", include_str!("user_mount.py")))
}

fn run_in_user_mount(mounts: &MountedCluster, script: &str) -> String {
    mounts.run_script("chmod 777 .");
    run_with_user_mount(mounts, &format!("os.chdir(MOUNT){script}"))
}

#[test]
fn kernel_checks_permissions_on_a_user_mount() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
create_file("file", b"contents"), os.link("file", "link"), os.mkfifo("fifo", 0)
print(open(f"{SECOND}/link").read(), capture_errno(os.open, "fifo", os.O_RDWR))
"#;
    assert_eq!(run_in_user_mount(&mounts, script), "contents EACCES\n");
}

#[test]
fn parent_follows_a_move_on_a_user_mount() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
os.mkdir("old"), os.mkdir("new")
for index, is_traceable in enumerate([True, False] * 5):
    set_traceable(is_traceable)
    os.mkdir(f"{MOUNT}/old/{index}"), os.chdir(f"{MOUNT}/old/{index}")
    os.rename(f"{SECOND}/old/{index}", f"{SECOND}/new/{index}")
    create_file(f"../result-{index}")
print(os.listdir(f"{SECOND}/old"))
"#;
    assert_eq!(run_in_user_mount(&mounts, script), "[]\n");
}

#[test]
fn rename_uses_the_true_ancestors_on_a_user_mount() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
set_traceable(False)
os.makedirs("x/y/z")
inner = os.open("x/y/z", os.O_RDONLY)
os.rename(f"{SECOND}/x/y", f"{SECOND}/y")
print(capture_errno(os.rename, "x", "x", dst_dir_fd=inner))
"#;
    assert_eq!(run_in_user_mount(&mounts, script), "ok\n");
}

#[test]
fn open_file_descriptions_of_an_untraceable_caller_get_no_edeadlk() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
set_traceable(False)
descriptors = [os.open("file", os.O_RDWR | os.O_CREAT) for _ in range(2)]
def set_lock(index, offset, lock_type=fcntl.F_WRLCK):
    return capture_errno(fcntl.fcntl, descriptors[index], fcntl.F_OFD_SETLKW, struct.pack("hhqqq", lock_type, 0, offset, 1, 0))
def release_locks():
    # This exceeds the delay of the search for a deadlock.
    time.sleep(4)
    return set_lock(0, 0, fcntl.F_UNLCK), set_lock(1, 1, fcntl.F_UNLCK)
set_lock(0, 0), set_lock(1, 1)
print(*run_concurrently(lambda: set_lock(0, 1), lambda: set_lock(1, 0), release_locks)[:2])
"#;
    assert_eq!(run_in_user_mount(&mounts, script), "ok ok\n");
}

#[test]
fn caller_outside_the_pid_namespace_is_refused() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
import subprocess
MOUNT = os.environ["LOCAL"]
command = ["--pid", "--kill-child", VARVE, "mount", "--foreground", "--config", f"{os.environ['CLUSTER']}/cluster.toml", MOUNT]
mount = subprocess.Popen(["unshare", "--mount-proc", *command], cwd="/")
try:
    wait_until(lambda: MOUNT in open(f"/proc/{mount.pid}/mountinfo").read())
    print(capture_errno(os.mkdir, f"/proc/{mount.pid}/root{MOUNT}/new"))
finally:
    mount.kill()
print("/proc" in subprocess.run(["unshare", *command], capture_output=True, text=True, timeout=60).stderr)
"#;
    let script = format!("VARVE = {:?}{script}", env!("CARGO_BIN_EXE_varve"));
    assert_eq!(mounts.run_race(&script), "EACCES\nTrue\n");
}

fn run_contents_script(mounts: &MountedCluster, script: &str) -> String {
    run_in_user_mount(mounts, &["\n", include_str!("contents.py"), script].concat())
}

/// A paused mount blocks the walk of the target, so the move follows the walk of the source. A wait for
/// the dentry's move under the rename lock would add its whole timeout of 1 s to each of the renames.
#[test]
fn rename_in_a_moved_directory_does_not_wait_for_its_own_lock() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
os.mkdir(PAUSED_MOUNT := f"{LOCAL}/paused")
subprocess.run([f"{LOCAL}/varve", "mount", "--config", f"{CLUSTER}/cluster.toml", PAUSED_MOUNT], check=True)
atexit.register(subprocess.run, ["fusermount3", "-u", "-z", PAUSED_MOUNT], check=True)
os.mkdir("new"), os.mkdir("target"), os.symlink(f"{MOUNT}/target", "link")
def permit_tracing() -> None:
    """Yama may hide a caller from all but its ancestors. Without Yama, this call fails."""
    PR_SET_PTRACER, PR_SET_PTRACER_ANY = 0x59616D61, ctypes.c_ulong(-1)
    LIBC.prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY)
def measure_rename(index: int) -> float:
    os.makedirs(f"old/{index}"), create_file(f"old/{index}/file")
    descriptor = os.open(f"old/{index}", os.O_PATH)
    with pause_processes([find_mount_process(PAUSED_MOUNT)]):
        call = Call(lambda: (permit_tracing(), os.rename("file", f"{PAUSED_MOUNT}/link/{index}", src_dir_fd=descriptor)))
        wait_until(lambda: read_file(f"/proc/{call.process_id}/wchan") == b"request_wait_answer")
        os.rename(f"{SECOND}/old/{index}", f"{SECOND}/new/{index}")
        start_time = time.monotonic()
    assert call.wait_for_result() == "ok"
    return time.monotonic() - start_time
durations = [measure_rename(index) for index in range(5)]
assert min(durations) < 1, durations
print(*sorted(os.listdir(f"{SECOND}/target")))
"#;
    assert_eq!(run_contents_script(&mounts, script), "0 1 2 3 4\n");
}

/// `syncfs` would confirm their stores without a request.
#[test]
fn writable_mappings_are_refused_on_a_mount_that_syncfs_does_not_reach() {
    let mounts = crate::fixture::require_writable_mappings().then(start_accessible_mounts);
    let Some(mounts) = mounts.flatten() else { return };
    let script = r#"
os.mkdir(MOUNT := f"{LOCAL}/writable")
command = [f"{LOCAL}/varve", "mount", "--config", f"{CLUSTER}/cluster.toml", "--writable-mappings", MOUNT]
result = subprocess.run(command, capture_output=True, text=True)
print(result.returncode, "`syncfs` reaches" in result.stderr, os.path.ismount(MOUNT))
"#;
    assert_eq!(run_contents_script(&mounts, script), "1 True False\n");
}

#[test]
fn failed_asynchronous_write_of_an_untraceable_caller_keeps_concurrent_appends() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
set_traceable(False)
descriptor = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
appender = os.open(f"{SECOND}/log", os.O_WRONLY | os.O_APPEND)
def write_from_bad_address():
    assert submit_ring_io(True, descriptor, PAGE_BYTES, PAGE_BYTES, 1 << 30) == -errno.EFAULT
with repeat_calls(write_from_bad_address):
    for _ in range(50):
        os.write(appender, b"x")
print(len(read_file("log")))
descriptor = os.open("local", os.O_WRONLY | os.O_CREAT)
for size in (200, 300, 200):
    os.ftruncate(descriptor, size)
print(len(read_file("local")))
"#;
    assert_eq!(run_contents_script(&mounts, script), "50\n200\n");
}

#[test]
fn only_writable_mappings_need_linux_6_16_and_the_right_to_trace() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
import subprocess
MOUNT = os.environ["LOCAL"]
write_file("file", b"data")
command = [VARVE, "mount", "--config", f"{os.environ['CLUSTER']}/cluster.toml", MOUNT]
untracing_command = ["setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace", *command]
def mount_for_writable_mappings(command):
    return subprocess.run([*command, "--writable-mappings"], capture_output=True, text=True).stderr
print("CAP_SYS_PTRACE" in mount_for_writable_mappings(untracing_command))
subprocess.run(untracing_command, check=True)
with open(f"{MOUNT}/file") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
    print(mapping[:].decode())
subprocess.run(["umount", MOUNT], check=True)
print("Linux 6.16" in mount_for_writable_mappings(command))
"#;
    let script = format!("VARVE = {:?}{script}", env!("CARGO_BIN_EXE_varve"));
    let is_refused = if crate::fixture::get_kernel_version() >= [6, 16] { "False" } else { "True" };
    assert_eq!(mounts.run_contents_script(&script), format!("True\ndata\n{is_refused}\n"));
}
