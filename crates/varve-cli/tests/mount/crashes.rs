//! The mount point after the end of its process.

use varve_cluster::testing::{expect_failure, report_skip, require_root};

use crate::fixture::{MountedCluster, get_kernel_version};
use crate::unresponsive_mounts::start_with_inline_limit;

const PRELUDE: &str = r#"
import select, subprocess
LOCAL = os.environ["LOCAL"]
PATH = f"{LOCAL}/mount"
os.mkdir(PATH), os.chdir(LOCAL)
MOUNT_COMMAND = [VARVE, "--config", os.path.relpath(f"{os.environ['CLUSTER']}/cluster.toml"), "mount", "--log-file", "log"]

def list_mounts() -> list[str]:
    return [line for line in open("/proc/self/mountinfo") if f" {PATH} " in line]

def wait_for_exit(process: int) -> None:
    assert select.select([process], [], [], 30)[0]

def kill_mount() -> None:
    process = os.pidfd_open(find_mount_process("./mount"))
    signal.pidfd_send_signal(process, signal.SIGKILL)
    wait_for_exit(process)

def find_supervisor() -> int:
    return int(read_file(f"/proc/{find_mount_process('./mount')}/stat").rpartition(b")")[2].split()[1])

def is_served() -> bool:
    """The directory below the mount has no marker, and must never be visible."""
    result = get_errno_name(os.stat, f"{PATH}/marker")
    assert result in ("ok", "ENOTCONN", "ECONNABORTED"), result
    return result == "ok"

write_file(f"{SECOND}/marker", b"marker")
"#;

fn run_script(script: &str) {
    run_script_on(require_root().then(MountedCluster::start).flatten(), script);
}

fn run_script_without_inline_data(script: &str) {
    run_script_on(require_root().then(|| start_with_inline_limit(Some(0))).flatten(), script);
}

fn run_script_on(mounts: Option<MountedCluster>, script: &str) -> Option<String> {
    let program = env!("CARGO_BIN_EXE_varve");
    Some(mounts?.run_contents_script(&format!("\nVARVE = {program:?}{PRELUDE}{script}")))
}

#[test]
fn crashed_mount_serves_new_calls_and_fails_old_descriptors() {
    run_script(
        r#"
subprocess.run([*MOUNT_COMMAND, "--noexec", "./mount"], check=True)
supervisor = os.pidfd_open(find_supervisor())
for index in range(2):
    write_file(f"{SECOND}/{index}", b"contents")
    reader, writer = os.open(f"{PATH}/{index}", os.O_RDONLY), os.open(f"{PATH}/new-{index}", os.O_RDWR | os.O_CREAT)
    assert os.pread(reader, 8, 0) == b"contents" and os.write(writer, b"buffered") == 8
    kill_mount()
    while not is_served():
        pass
    calls = [(os.pread, reader, 8, 0), (os.pread, writer, 8, 0), (os.write, writer, b"x"), (os.fsync, writer), (os.close, writer)]
    assert [get_errno_name(*call) for call in calls] == ["ENOTCONN"] * 5
    write_file(f"{PATH}/later-{index}", b"later")
    assert read_file(f"{SECOND}/later-{index}") == b"later" and read_file(f"{PATH}/{index}") == b"contents"
    assert "noexec" in list_mounts()[-1] and "fuseblk.varve" in list_mounts()[-1]
assert read_file("log").count(b"mounting again, because the process has ended with signal: 9") == 2
if tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 5):
    assert len(list_mounts()) == 1
subprocess.run(["umount", "--lazy", PATH], check=True)
wait_for_exit(supervisor)
"#,
    );
}

#[test]
fn first_syncfs_after_a_crash_reports_the_loss_of_buffered_writes() {
    run_script(
        r#"
for launcher, options, expected_result in ([], [], -1), (["setarch", "--uname-2.6"], ["--buffer-writes"], -1), ([], ["--sync"], 0):
    subprocess.run([*launcher, *MOUNT_COMMAND, *options, "./mount"], check=True)
    supervisor = os.pidfd_open(find_supervisor())
    kill_mount()
    wait_until(is_served)
    descriptor = os.open(PATH, os.O_RDONLY)
    assert LIBC.syncfs(descriptor) == expected_result, (launcher, options)
    wait_until(lambda: LIBC.syncfs(descriptor) == 0)
    os.close(descriptor)
    while list_mounts():
        subprocess.run(["umount", "--lazy", "--no-canonicalize", PATH], check=True)
    wait_for_exit(supervisor)
"#,
    );
}

#[test]
fn fsync_of_a_new_descriptor_reports_the_writes_that_a_crash_has_lost() {
    run_script_without_inline_data(
        r#"
subprocess.run([*MOUNT_COMMAND, "./mount"], check=True)
lost_names = ["reported", "rewritten", "unopened"]
descriptors = {name: open_buffering_file(f"{PATH}/{name}") for name in [*lost_names, "synced"]}

def sync_new_descriptor(name: str) -> str:
    with open(f"{PATH}/{name}", "rb") as file:
        return get_errno_name(os.fsync, file.fileno())

for descriptor in descriptors.values():
    os.write(descriptor, b"synced"), os.fsync(descriptor)
with pause_servers("data-0", "data-1"):
    for name in lost_names:
        os.write(descriptors[name], b"lost")
    kill_mount()
wait_until(is_served)
# The list survives a second crash and a restart.
kill_mount(), wait_until(is_served)
if tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 18):
    subprocess.run([VARVE, "mount", "--restart", PATH], check=True)

reader, writer = os.open(f"{PATH}/reported", os.O_RDONLY), os.open(f"{PATH}/reported", os.O_WRONLY)
assert os.pread(reader, 100, 0) == b"synced" and os.write(writer, b"S") == 1
results = [get_errno_name(os.fsync, descriptor) for descriptor in (reader, writer, reader, writer)]
assert results == ["EIO", "EIO", "ok", "ok"], results
os.close(reader), os.close(writer)
with open(f"{PATH}/rewritten", "wb", buffering=0) as file:
    file.write(b"new"), os.fsync(file.fileno())
assert [sync_new_descriptor(name) for name in ("reported", "rewritten", "synced", "marker")] == ["ok"] * 4
read_file(f"{PATH}/unopened")
assert [sync_new_descriptor("unopened") for _ in range(2)] == ["EIO", "ok"]
kill_mount(), wait_until(is_served)
assert [sync_new_descriptor(name) for name in descriptors] == ["ok"] * 4
"#,
    );
}

/// Kills the mount, its shell and `OTHER_PROCESS_IDS`, while a notification waits for a READ.
const KILL_DURING_NOTIFICATION: &str = r#"
write_file(f"{SECOND}/file", b"x" * 100)
writer, process_id = os.open(f"{SECOND}/file", os.O_WRONLY), find_mount_process("./mount")
shell_ids = [int(text) for name in os.listdir(f"/proc/{process_id}/task") for text in read_file(f"/proc/{process_id}/task/{name}/children").split()]
process, mapping = os.pidfd_open(process_id), mmap.mmap(os.open(f"{PATH}/file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
with pause_servers("data-0", "data-1"):
    fault = Call(lambda: mapping[0])
    wait_for_kernel_function("filemap_fault", fault.process_id)
    truncation = Call(os.ftruncate, writer, 101)
    wait_for_kernel_function("fuse_dev_do_write", process_id)
    for other_id in [*shell_ids, *OTHER_PROCESS_IDS]:
        os.kill(other_id, signal.SIGKILL)
    os.kill(process_id, signal.SIGKILL)
    print(len(shell_ids), bool(select.select([process], [], [], EXIT_TIMEOUT)[0]), flush=True)
    MNT_FORCE, MNT_DETACH = 1, 2
    LIBC.umount2(PATH.encode(), MNT_FORCE | MNT_DETACH)
    wait_for_exit(process)
fault.wait_for_result(), truncation.wait_for_result()
os._exit(0)
"#;

fn kill_during_notification(settings: &str) -> Option<String> {
    let mounts = require_root().then(|| start_with_inline_limit(Some(0))).flatten();
    let mount = "subprocess.run([*MOUNT_COMMAND, './mount'], check=True)";
    run_script_on(mounts, &format!("{mount}\n{settings}{KILL_DURING_NOTIFICATION}"))
}

#[test]
fn mount_that_is_killed_with_its_shell_exits() {
    let output = kill_during_notification("OTHER_PROCESS_IDS, EXIT_TIMEOUT = [], 30");
    output.inspect(|output| assert_eq!(output, "1 True\n"));
}

#[test]
fn mount_that_is_killed_with_its_shell_and_its_supervisor_exits() {
    let settings = "OTHER_PROCESS_IDS, EXIT_TIMEOUT = [find_supervisor()], 3";
    let Some(output) = kill_during_notification(settings) else { return };
    expect_failure("bytes-13", || {
        anyhow::ensure!(output == "1 True\n", "the process needed `umount -f` to exit");
        Ok(())
    });
}

#[test]
fn mount_is_replaced_and_reports_lost_writes_while_run_is_full() {
    run_script_without_inline_data(
        r#"
CLONE_NEWNS = 0x20000
assert LIBC.unshare(CLONE_NEWNS) == 0
subprocess.run("mount --make-rprivate / && mount -t tmpfs -o size=1m tmpfs /run", shell=True, check=True)
subprocess.run([*MOUNT_COMMAND, "./mount"], check=True)
try:
    descriptors = {name: open_buffering_file(f"{PATH}/{name}") for name in ("lost", "synced")}
    os.mkdir("bound"), subprocess.run(["mount", "--bind", PATH, "bound"], check=True)
    assert get_errno_name(write_file, "/run/filler", bytes(2 << 20)) == "ENOSPC"
    with pause_servers("data-0", "data-1"):
        os.write(descriptors["lost"], b"lost")
        kill_mount()
    wait_until(is_served)
    kill_mount(), wait_until(is_served)
    # Two processes must not share one table.
    result = subprocess.run([*MOUNT_COMMAND, "./bound"], capture_output=True, text=True)
    assert result.returncode == 1 and "No space left" in result.stderr, result
    for name, expected_result in ("lost", "EIO"), ("synced", "ok"), ("lost", "ok"):
        with open(f"{PATH}/{name}", "rb") as file:
            assert get_errno_name(os.fsync, file.fileno()) == expected_result, name
finally:
    subprocess.run(["umount", "--lazy", PATH, "bound"])
"#,
    );
}

#[test]
fn only_one_of_two_concurrent_replacements_mounts() {
    run_script(
        r#"
process = subprocess.Popen([*MOUNT_COMMAND[:4], "--foreground", "./mount"])
wait_until(lambda: os.path.exists(f"{PATH}/marker"))
process.kill(), process.wait()
with pause_servers(*(f"mds-{index}" for index in range(4))):
    commands = [subprocess.Popen([*MOUNT_COMMAND[:5], name, "./mount"]) for name in ("log-0", "log-1")]
    # Each opens its log after it has found the disconnected mount.
    wait_until(lambda: os.path.exists("log-0") and os.path.exists("log-1"))
assert sorted(command.wait() for command in commands) == [0, 1] and is_served()
"#,
    );
}

#[test]
fn mount_point_with_a_trailing_slash_is_replaced() {
    run_script(
        r#"
subprocess.run([*MOUNT_COMMAND, "./mount/"], check=True)
process = os.pidfd_open(find_mount_process("./mount/"))
signal.pidfd_send_signal(process, signal.SIGKILL)
wait_for_exit(process), wait_until(is_served)
"#,
    );
}

#[test]
fn mount_that_contains_another_is_not_replaced() {
    run_script(
        r#"
subprocess.run([*MOUNT_COMMAND, "./mount"], check=True)
os.mkdir(f"{PATH}/inner"), subprocess.run(["mount", "-t", "tmpfs", "none", f"{PATH}/inner"], check=True)
supervisor = os.pidfd_open(find_supervisor())
kill_mount(), wait_for_exit(supervisor)
result = subprocess.run([*MOUNT_COMMAND, "./mount"], capture_output=True)
assert b"contains other mounts" in read_file("log") and b"contains other mounts" in result.stderr
assert result.returncode == 1 and not is_served()
"#,
    );
}

#[test]
fn read_only_and_snapshot_mounts_are_replaced_with_their_types() {
    run_script(
        r#"
subprocess.run([VARVE, "snapshot", "create", *MOUNT_COMMAND[1:3], "first"], check=True)
for options in ["--ro"], ["--snapshot", "first"]:
    subprocess.run([*MOUNT_COMMAND, *options, "./mount"], check=True)
    supervisor, old_fields = os.pidfd_open(find_supervisor()), list_mounts()[-1].split()
    kill_mount()
    wait_until(is_served)
    assert list_mounts()[-1].split()[-3:] == old_fields[-3:] and list_mounts()[-1].split()[5] == old_fields[5], list_mounts()
    assert get_errno_name(os.mkdir, f"{PATH}/new") == "EROFS" and read_file(f"{PATH}/marker") == b"marker"
    while list_mounts():
        subprocess.run(["umount", "--lazy", "--no-canonicalize", PATH], check=True)
    wait_for_exit(supervisor)
"#,
    );
}

#[test]
fn unmount_after_a_crash_ends_the_replacement() {
    run_script(
        r#"
subprocess.run([*MOUNT_COMMAND, "./mount"], check=True)
supervisor = os.pidfd_open(find_supervisor())
with pause_servers(*(f"mds-{index}" for index in range(4))):
    kill_mount()
    wait_until(lambda: b"mounting again" in read_file("log"))
    assert not is_served() and LIBC.umount2(PATH.encode(), 2) == 0
wait_for_exit(supervisor)
assert not list_mounts()
"#,
    );
}

#[test]
fn mount_command_replaces_a_crashed_foreground_mount() {
    run_script(
        r#"
process = subprocess.Popen([*MOUNT_COMMAND[:4], "--foreground", "./mount"])
wait_until(lambda: os.path.exists(f"{PATH}/marker"))
process.kill(), process.wait()
assert not is_served()
subprocess.run([*MOUNT_COMMAND, "./mount"], check=True)
assert is_served()
"#,
    );
}

#[test]
fn mount_and_its_supervisor_are_exempt_from_the_oom_killer() {
    run_script(
        r#"
is_permitted = subprocess.run(["sh", "-c", "echo -1000 > /proc/self/oom_score_adj"]).returncode == 0
subprocess.run([*MOUNT_COMMAND, "./mount"], check=True)
scores = [read_file(f"/proc/{process_id}/oom_score_adj") for process_id in (find_mount_process("./mount"), find_supervisor())]
wait_until(lambda: scores == [b"-1000\n"] * 2 if is_permitted else b"OOM killer" in read_file("log"))
"#,
    );
}

#[test]
fn replacement_reaches_only_the_namespaces_that_have_an_exact_copy() {
    run_script(
        r#"
CLONE_NEWNS = 0x20000
assert LIBC.unshare(CLONE_NEWNS) == 0
subprocess.run('mount --make-rprivate / && mount --bind --make-shared "$LOCAL" "$LOCAL"', shell=True, check=True)
os.chdir(LOCAL), os.mkdir("empty"), os.mkdir(f"{SECOND}/archive")
subprocess.run([*MOUNT_COMMAND, "./mount"], check=True)

def start_service(propagation: str, setup: str) -> subprocess.Popen[str]:
    script = f'{setup} && while read name; do touch "$0/archive/$name" 2>&1 && echo created; done'
    command = ["unshare", "--mount", "--propagation", propagation, "sh", "-c", script, PATH]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

def create_in_services(name: str) -> list[bool]:
    for service in services:
        service.stdin.write(f"{name}-{service.pid}\n")
    return [service.stdout.readline() == "created\n" for service in services]

services = [
    start_service("slave", "true"),
    start_service("slave", 'mount -i -o remount,bind,ro "$0"'),
    start_service("shared", 'mount -i -o remount,bind,ro "$0"'),
    start_service("slave", 'mount --bind -o ro "$0" "$0"'),
    start_service("slave", 'mount --bind -o ro "$0/archive" "$0/archive"'),
    start_service("slave", 'umount --lazy "$0" && mount --bind -o ro empty "$0"'),
]
try:
    for index in range(3):
        assert create_in_services(str(index)) == [True] + [False] * 5, index
        kill_mount(), wait_until(is_served)
    assert len(list_mounts()) == 1 or tuple(map(int, os.uname().release.split(".")[:2])) < (6, 5)
finally:
    for service in services:
        service.communicate()
    subprocess.run(["umount", "--lazy", PATH])
"#,
    );
}

#[test]
fn replacement_neither_covers_nor_waits_for_unrelated_mounts() {
    run_script(
        r#"
subprocess.run([*MOUNT_COMMAND, "./mount"], check=True)
os.mkdir(f"{SECOND}/inner"), os.mkdir(f"{SECOND}/bound")
setup = f'mount --bind "$0/inner" {SECOND}/bound && umount --lazy "$0" && mount -t tmpfs none "$0" && echo && read line'
command = ["unshare", "--mount", "--propagation", "private", "sh", "-c", setup, PATH]
with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as container:
    assert container.stdout.readline() == b"\n"
    with pause_processes([find_mount_process(SECOND)]):
        kill_mount(), wait_until(is_served)
    assert read_file(f"/proc/{container.pid}/mountinfo").count(f" {PATH} ".encode()) == 1
"#,
    );
}

#[test]
fn mount_is_replaced_after_the_removal_of_a_directory_in_its_programs_path() {
    run_script(
        r#"
os.mkdir("setup")
subprocess.run([f"setup/../{os.path.relpath(VARVE)}", *MOUNT_COMMAND[1:], "./mount"], check=True)
os.rmdir("setup")
kill_mount(), wait_until(is_served)
"#,
    );
}

#[test]
fn replacement_keeps_the_flags_of_a_remount() {
    run_script(
        r#"
subprocess.run([*MOUNT_COMMAND, "./mount"], check=True)
subprocess.run(["mount", "-i", "-o", "remount,bind,ro,noexec", PATH], check=True)
kill_mount(), wait_until(is_served)
assert get_errno_name(os.mkdir, f"{PATH}/new") == "EROFS" and "noexec" in list_mounts()[-1]
"#,
    );
}

#[test]
fn snapshot_mount_is_replaced_while_the_kernel_caches_its_root() {
    run_script(
        r#"
subprocess.run([VARVE, "snapshot", "create", *MOUNT_COMMAND[1:3], "first"], check=True)
subprocess.run([*MOUNT_COMMAND, "--snapshot", "first", "./mount"], check=True)
os.stat(PATH), kill_mount()
wait_until(lambda: get_errno_name(read_file, f"{PATH}/marker") == "ok")
"#,
    );
}

#[test]
fn replacement_serves_before_its_metrics_address_is_free() {
    run_script(
        r#"
import socket
with socket.create_server(("127.0.0.1", 0)) as listener:
    address = listener.getsockname()
subprocess.run([*MOUNT_COMMAND, "--metrics-address", "%s:%d" % address, "./mount"], check=True)
with pause_processes([find_supervisor()]):
    kill_mount()
    listener = socket.create_server(address)
wait_until(is_served)
listener.close()
wait_until(lambda: socket.socket().connect_ex(address) == 0)
"#,
    );
}

#[test]
fn signal_after_an_unmount_leaves_the_next_file_system_with_that_device() {
    if get_kernel_version() < [6, 18] {
        return report_skip("before Linux 6.18, a mount's process keeps its loop device");
    }
    run_script_without_inline_data(
        r#"
subprocess.run([*MOUNT_COMMAND, "./mount"], check=True)
process_id, device_path = find_mount_process("./mount"), f"/dev/loop{os.minor(os.stat(PATH).st_dev)}"
process, device = os.pidfd_open(process_id), os.open(device_path, os.O_RDONLY)
(ready_reader, ready_writer), (start_reader, start_writer) = os.pipe(), os.pipe()
if (writer_id := os.fork()) == 0:
    descriptor = open_buffering_file(f"{PATH}/output")
    os.write(ready_writer, b"1"), os.read(start_reader, 1), os.write(descriptor, b"buffered")
    os.write(ready_writer, b"1"), signal.pause()
os.read(ready_reader, 1)
# The mount's process stays for the buffered write.
with pause_servers("data-0", "data-1"):
    os.write(start_writer, b"1"), os.read(ready_reader, 1)
    os.kill(writer_id, signal.SIGKILL), os.waitpid(writer_id, 0)
    wait_until(lambda: LIBC.umount2(PATH.encode(), 0) == 0)
    connection, MS_RDONLY, MNT_DETACH = os.open("/dev/fuse", os.O_RDWR), 1, 2
    options = f"fd={connection},rootmode=40000,user_id=0,group_id=0".encode()
    wait_until(lambda: LIBC.mount(device_path.encode(), PATH.encode(), b"fuseblk", MS_RDONLY, options) == 0)
    os.close(connection)
    signal.pidfd_send_signal(process, signal.SIGTERM)
    wait_until(lambda: b"not unmounting" in read_file("log") or not list_mounts())
    assert LIBC.umount2(PATH.encode(), MNT_DETACH) == 0, "the signal has unmounted the next file system"
wait_for_exit(process)
assert read_file(f"{SECOND}/output") == b"buffered"
"#,
    );
}
