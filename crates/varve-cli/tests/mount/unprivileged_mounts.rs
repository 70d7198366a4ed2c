//! Mounts that cannot inspect their callers: those of ordinary users, and those in containers.

use varve_cluster::testing::expect_failure;

use crate::fixture::MountedCluster;
use crate::local_access::start_accessible_mounts;
use crate::permissions::start_unreplicated_shared_mounts;

/// Runs a Python `script` as an ordinary user, who has mounted the cluster on `MOUNT`.
pub(crate) fn run_with_user_mount(mounts: &MountedCluster, script: &str) -> String {
    run_as_root_and_user(mounts, "", script)
}

/// Like [`run_with_user_mount`], after the same process has run `root_script` as root.
pub(crate) fn run_as_root_and_user(
    mounts: &MountedCluster,
    root_script: &str,
    script: &str,
) -> String {
    let (program, setup) = (env!("CARGO_BIN_EXE_varve"), include_str!("user_mount.py"));
    mounts.run_race(&format!("VARVE = {program:?}\n{root_script}{setup}{script}"))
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

#[test]
fn working_directory_follows_a_move_below_directories_that_the_user_cannot_search() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script(
        "install -d -m 777 archive/private/year run; touch archive/private/year/marker
         chmod 750 archive; chmod 700 archive/private",
    );
    let archive_call = r#"
def move_directory():
    wait_until(lambda: os.path.exists(f"{SECOND}/run/started"))
    os.rename(f"{SECOND}/run", f"{SECOND}/archive/private/year/run"), os.mkdir(f"{SECOND}/run")
move = Call(move_directory)
"#;
    let script = r#"
os.chdir(f"{MOUNT}/run"), create_file("started")
assert move.wait_for_result() == "ok"
print(capture_errno(os.stat, "../marker"))
wait_for_working_directory(f"{MOUNT}/archive/private/year/run")
print(capture_errno(os.chdir, f"{MOUNT}/archive"), os.stat(f"{MOUNT}/archive").st_uid)
"#;
    assert_eq!(run_as_root_and_user(&mounts, archive_call, script), "ok\nEACCES 0\n");
}

/// `split_directory(use_path)` returns whether a directory that another node has moved gets a second
/// holder of its lock, if `use_path` is the first call on its new path.
const SPLIT_DIRECTORY: &str = r#"
permit_tracing()
indexes = itertools.count()
def split_directory(use_path, target="archive"):
    index = next(indexes)
    os.makedirs(f"{index}/scratch/run"), os.mkdir(f"{index}/archive")
    fcntl.flock(os.open(f"{index}/scratch/run", os.O_RDONLY), fcntl.LOCK_EX)
    path = f"{index}/{target}/moved"
    os.rename(f"{SECOND}/{index}/scratch/run", f"{SECOND}/{path}")
    use_path(path)
    return capture_errno(fcntl.flock, os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB) != "EAGAIN"
"#;

#[test]
fn moved_directory_keeps_its_lock_on_a_user_mount() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
calls = [os.stat, os.listdir, lambda path: os.mkdir(f"{path}/output"), lambda path: capture_errno(os.mkdir, path)]
print({split_directory(call, target) for call in calls for target in ("scratch", "archive")})
"#;
    assert_eq!(run_in_user_mount(&mounts, &[SPLIT_DIRECTORY, script].concat()), "{False}\n");
}

/// A listing holds the lock of `source` during a page fault on a paused mount. A rename waits for that
/// lock while it holds the rename lock, without which the kernel cannot move a dentry.
#[test]
fn creation_at_the_path_of_a_moved_directory_gives_eexist_during_a_rename() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
os.mkdir(PAUSED_MOUNT := f"{LOCAL}/paused")
subprocess.run([f"{LOCAL}/varve", "mount", "--config", f"{CLUSTER}/cluster.toml", PAUSED_MOUNT], check=True)
atexit.register(subprocess.run, ["fusermount3", "-u", "-z", PAUSED_MOUNT], check=True)
permit_tracing(), write_file(f"{SECOND}/buffer", bytes(4096))
calls = [os.mkdir, lambda path: os.mkdir(f"{path}/"), os.mkfifo, lambda path: os.symlink("buffer", path), lambda path: os.link("buffer", path)]
os.mkdir("source"), os.mkdir("target"), os.mkdir("archive"), create_file("source/file")
for index in range(len(calls)):
    os.makedirs(f"scratch/{index}"), os.rename(f"{SECOND}/scratch/{index}", f"{SECOND}/archive/{index}")
buffer = mmap.mmap(os.open(f"{PAUSED_MOUNT}/buffer", os.O_RDONLY), 4096, mmap.MAP_PRIVATE)
source = os.open("source", os.O_RDONLY)
with pause_processes([find_mount_process(PAUSED_MOUNT)]):
    listing = Call(lambda: LIBC.getdents64(source, ctypes.byref(ctypes.c_char.from_buffer(buffer)), ctypes.c_size_t(4096)))
    wait_until(lambda: any(name in read_file(f"/proc/{listing.process_id}/wchan") for name in (b"folio_wait", b"on_page", b"lock_page")), lambda: read_file(f"/proc/{listing.process_id}/wchan"))
    rename = Call(os.rename, "source/file", "target/file")
    wait_until(lambda: b"State:\tD" in read_file(f"/proc/{rename.process_id}/status"))
    print({capture_errno(call, f"archive/{index}") for index, call in enumerate(calls)})
print(listing.wait_for_result(), rename.wait_for_result())
buffer.close()
"#;
    assert_eq!(run_contents_script(&mounts, script), "{'EEXIST'}\nok ok\n");
}

#[test]
fn working_directory_survives_a_lookup_of_its_new_path_on_a_user_mount() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
permit_tracing(), os.mkdir("archive")
for index in range(5):
    os.chdir(MOUNT), os.mkdir("run")
    job, path = os.open("run", os.O_PATH), f"{MOUNT}/archive/{index}"
    os.rename(f"{SECOND}/run", f"{SECOND}/archive/{index}")
    os.stat(path)
    other = subprocess.Popen(["cat"], cwd=path, stdin=subprocess.PIPE)
    os.fchdir(job), os.stat("..")
    other.communicate()
    wait_for_working_directory(path)
"#;
    run_in_user_mount(&mounts, script);
}

#[test]
fn untraceable_caller_splits_a_moved_directory() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = "set_traceable(False), print(split_directory(os.stat))";
    let output = run_in_user_mount(&mounts, &[SPLIT_DIRECTORY, script].concat());
    expect_failure("names-25", || {
        anyhow::ensure!(output == "False\n", "two descriptors hold the directory's lock");
        Ok(())
    });
}

#[test]
fn append_on_a_detached_user_mount_has_its_offset_after_a_truncation() {
    let Some(mounts) = start_accessible_mounts() else { return };
    let script = r#"
write_file("log", b"x" * 20_000)
log = os.open("log", os.O_WRONLY | os.O_APPEND)
atexit.unregister(subprocess.run)
subprocess.run(["fusermount3", "-u", "-z", MOUNT], check=True)
os.truncate(f"{SECOND}/log", 100), os.write(log, b"y" * 10)
print(os.lseek(log, 0, os.SEEK_CUR)), os.close(log)
assert read_file(f"{SECOND}/log") == b"x" * 100 + b"y" * 10
"#;
    let output = run_contents_script(&mounts, script);
    expect_failure("bytes-58", || {
        anyhow::ensure!(output == "110\n", "the offset is {output}");
        Ok(())
    });
}

#[test]
fn truncation_needs_no_shard_of_the_root_beside_a_reader() {
    let Some(mounts) = start_unreplicated_shared_mounts() else { return };
    mounts.cluster.run_successfully(["mkdir", "--servers", "2", "varve:/run"]);
    let script = r#"
write_file("run/log", b"x" * 6000)
writer, reader = os.open("run/log", os.O_RDWR), os.open(f"{SECOND}/run/log", os.O_RDONLY)
os.fsync(writer), os.read(reader, 9000)
with pause_servers("mds-0", "mds-1"):
    # The leases on the root expire.
    time.sleep(4)
    truncation = Call(os.ftruncate, writer, 100)
    time.sleep(3)
    print(os.waitid(os.P_PID, truncation.process_id, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None)
assert truncation.wait_for_result() == "ok"
"#;
    let output = mounts.run_contents_script(script);
    expect_failure("bytes-59", || {
        anyhow::ensure!(output == "True\n", "`ftruncate` waits for the root's shards");
        Ok(())
    });
}
