//! `varve mount --restart`.

use varve_cluster::testing::{report_skip, require_root};

use crate::fixture::{MountedCluster, get_kernel_version, require_writable_mappings};
use crate::local_access::{permit_access, start_accessible_mounts};
use crate::unprivileged_mounts::run_with_user_mount;

fn run_script(script: &str) {
    if get_kernel_version() < [6, 18] {
        return report_skip("the restart of root's mount needs Linux 6.18");
    }
    let Some(mounts) = require_root().then(MountedCluster::start).flatten() else { return };
    let (program, prelude) = (env!("CARGO_BIN_EXE_varve"), include_str!("restarts.py"));
    let mounts = permit_access(mounts);
    mounts.run_contents_script(&format!("\nVARVE = {program:?}\n{prelude}{script}"));
    mounts.check_consistency();
}

#[test]
fn new_binary_serves_the_old_descriptors() {
    run_script(
        r#"
mount_cluster()
large_data = os.urandom(3 << 20)
write_file(f"{SECOND}/cached", large_data), os.utime(f"{SECOND}/cached", (-10**8, -10**8))
reader = os.open("cached", os.O_RDONLY)
mapping = mmap.mmap(reader, 0, prot=mmap.PROT_READ)
writer, appender, unlinked = (os.open(name, os.O_RDWR | os.O_CREAT | flags) for name, flags in [("written", 0), ("log", os.O_APPEND), ("unlinked", 0)])
temporary = os.open(".", os.O_RDWR | os.O_TMPFILE)
os.unlink("unlinked"), os.chmod("written", 0), os.symlink("cached", "link"), os.makedirs("old/inner"), os.chdir("old/inner")
for index in range(3):
    assert mapping[:] == large_data == os.pread(reader, 4 << 20, 0)
    for descriptor in writer, appender, unlinked, temporary:
        os.write(descriptor, b"%d" % index * 100_000)
    install_program(), restart_mount()
    assert os.stat(f"/proc/{find_mount_process(PATH)}/exe").st_ino == os.stat(PROGRAM).st_ino
    expected_data = b"".join(b"%d" % it * 100_000 for it in range(index + 1))
    assert all(os.pread(it, 1 << 20, 0) == expected_data for it in (writer, appender, unlinked, temporary))
    # The last restart follows no read of the other node, so it hands the leases over.
    if index == 0:
        assert read_file(f"{SECOND}/written") == expected_data
    large_data = os.urandom(100) + large_data[100:]
    write_durably(f"{SECOND}/cached", large_data[:100], 0)
    assert mapping[:100] == large_data[:100]
assert read_file(f"{SECOND}/written") == read_file(f"{SECOND}/log") == expected_data
with open(f"{SECOND}/log", "ab") as file:
    file.write(b"other")
os.write(appender, b"own"), os.fsync(appender)
assert read_file(f"{SECOND}/log") == expected_data + b"otherown"
os.rename(f"{SECOND}/old", f"{SECOND}/new")
wait_until(lambda: get_errno_name(os.getcwd) == "ok" and os.getcwd() == f"{PATH}/new/inner")
assert os.readlink("../../link") == "cached"
assert read_file(f"{LOCAL}/log").count(b" restarted ") == 3
"#,
    );
}

#[test]
fn restart_follows_a_redirected_symbolic_link() {
    run_script(
        r#"
old_path, new_path = (shutil.copy(VARVE, f"{LOCAL}/{name}") for name in ("old", "new"))
os.symlink(old_path, PROGRAM), os.mkdir(PATH)
subprocess.run(["./installed", "mount", "--config", CONFIG, PATH], check=True, cwd=LOCAL)
os.unlink(PROGRAM), os.symlink(new_path, PROGRAM)
restart_mount()
assert os.readlink(f"/proc/{find_mount_process(PATH)}/exe") == new_path
"#,
    );
}

/// Such a subscription lasts for as long as the file had been unchanged. Its writer would wait for 70 s.
#[test]
fn writer_does_not_wait_for_the_subscription_of_a_closed_file() {
    run_script(
        r#"
mount_cluster()
write_file(f"{SECOND}/file", b"old")
time.sleep(6)
assert read_file("file") == b"old"
time.sleep(0.3)
restart_mount()
subprocess.run(["sh", "-c", f"printf new >>{SECOND}/file"], check=True, timeout=45)
assert read_file("file") == b"oldnew"
"#,
    );
}

/// The data servers would take a write with an earlier program's ID for a duplicate.
#[test]
fn writes_to_a_shared_file_are_applied_after_each_restart() {
    run_script(
        r#"
mount_cluster()
write_file("file", bytes(1 << 20))
own, other = os.open("file", os.O_RDWR), os.open(f"{SECOND}/file", os.O_RDWR)
for restart_index in range(3):
    for index in range(20):
        data = b"%04d%04d" % (restart_index, index)
        os.pwrite(other, data, 500_000), os.pwrite(own, data, 0)
        assert os.pread(other, 8, 0) == data == os.pread(own, 8, 500_000)
    restart_mount()
"#,
    );
}

#[test]
fn locks_last_until_their_release() {
    run_script(
        r#"
mount_cluster()
exclusive, ranges, *sharers = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ["exclusive", "ranges", "shared", "shared", "shared"])
fcntl.flock(exclusive, fcntl.LOCK_EX), set_range_lock(ranges, 0), set_range_lock(ranges, 1, command=fcntl.F_SETLK)
for descriptor in sharers:
    fcntl.flock(descriptor, fcntl.LOCK_SH)
restart_mount(), restart_mount()
assert is_locked("exclusive") and is_locked("shared") and [is_locked("ranges", it) for it in range(3)] == [True, True, False]
assert get_errno_name(fcntl.flock, os.open("exclusive", os.O_RDONLY), fcntl.LOCK_SH | fcntl.LOCK_NB) == "EAGAIN"
os.close(os.open("ranges", os.O_RDONLY))
assert [is_locked("ranges", it) for it in range(2)] == [True, False]
fcntl.flock(exclusive, fcntl.LOCK_UN), os.close(ranges), os.close(sharers[0]), os.close(sharers[1])
assert not is_locked("exclusive") and not is_locked("ranges", 0) and is_locked("shared")
os.close(sharers[2])
assert not is_locked("shared")
"#,
    );
}

#[test]
fn waits_for_a_lock_continue_and_end_at_signals() {
    run_script(
        r#"
mount_cluster()
holder = os.open(f"{SECOND}/file", os.O_RDWR | os.O_CREAT)
fcntl.flock(holder, fcntl.LOCK_EX)

def wait_for_lock() -> None:
    os.close(holder), signal.signal(signal.SIGUSR1, lambda *_: None)
    if LIBC.flock(os.open("file", os.O_RDONLY), fcntl.LOCK_EX) != 0:
        raise OSError(ctypes.get_errno(), "flock")

calls = [Call(wait_for_lock) for _ in range(7)]
for call in calls:
    wait_for_kernel_function("fuse_setlk", call.process_id)
restart_mount(), restart_mount()
os.kill(calls[0].process_id, signal.SIGUSR1), os.kill(calls[1].process_id, signal.SIGKILL)
assert [call.wait_for_result() for call in calls[:2]] == ["EINTR", "SIGKILL"]
assert not any(os.waitid(os.P_PID, call.process_id, os.WEXITED | os.WNOHANG | os.WNOWAIT) for call in calls[2:])
os.close(holder)
assert [call.wait_for_result() for call in calls[2:]] == ["ok"] * 5
assert not is_locked("file")
"#,
    );
}

#[test]
fn listing_continues_in_its_snapshot() {
    run_script(
        r#"
mount_cluster()
names = [f"{index:0200}" for index in range(700)]
os.mkdir("directory"), write_file("file", b"")
for name in names:
    os.link("file", f"directory/{name}")
listing = os.scandir("directory")
listed_names = [next(listing).name]
os.rename(f"{SECOND}/directory", f"{SECOND}/moved")
for name in names[:100]:
    os.rename(f"{SECOND}/moved/{name}", f"{SECOND}/moved/new-{name}")
restart_mount()
assert sorted(listed_names + [entry.name for entry in listing]) == names
"#,
    );
}

#[test]
fn stores_to_a_mapping_survive() {
    if require_writable_mappings() {
        run_script(
            r#"
mount_cluster("--writable-mappings")
write_file("file", bytes(2 * PAGE_BYTES))
mapping = mmap.mmap(os.open("file", os.O_RDWR), 0)
for data in b"first", b"other":
    mapping[:5] = data
    restart_mount()
    mapping[5:10] = data
    assert read_file(f"{SECOND}/file")[:10] == data * 2
    write_durably(f"{SECOND}/file", data, PAGE_BYTES)
    assert mapping[PAGE_BYTES:PAGE_BYTES + 5] == data
"#,
        );
    }
}

#[test]
fn old_process_continues_if_the_new_binary_cannot() {
    run_script(
        r#"
mount_cluster()
descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
fcntl.flock(descriptor, fcntl.LOCK_EX)

def expect_refusal(expected_text: str) -> None:
    result = try_restart()
    assert result.returncode == 1 and expected_text in result.stderr and "the old process continues" in result.stderr, result
    assert os.write(descriptor, b"x") == 1 and is_locked("file")

for source in "/bin/true", "/bin/false":
    install_program(source), expect_refusal("cannot take over")
os.chmod(PROGRAM, 0o644), expect_refusal("Permission denied")
os.unlink(PROGRAM), expect_refusal("No such file")
install_program(), os.rename(CONFIG, f"{CONFIG}.moved")
try:
    expect_refusal("cluster.toml")
finally:
    os.rename(f"{CONFIG}.moved", CONFIG)
restart_mount()
assert read_file(f"{SECOND}/file") == b"xxxxx"

def restart_as_other_user() -> None:
    os.setuid(1000)
    os.getxattr(".", "system.varve.restart")

assert Call(restart_as_other_user).wait_for_result() == "EPERM"
for arguments, expected_status, expected_text in ([LOCAL], 1, "not a Varve mount"), (["/absent"], 1, "No such file"), (["--sync", PATH], 2, "--sync"):
    result = subprocess.run([*RESTART_COMMAND[:3], *arguments], capture_output=True, text=True)
    assert result.returncode == expected_status and expected_text in result.stderr, result
"#,
    );
}

#[test]
fn restart_waits_for_running_calls_and_open_snapshots() {
    run_script(
        r#"
os.environ["VARVE_LOG"] = "info,varve_fuse::restart=debug"
mount_cluster()
os.mkdir("directory"), write_file("directory/file", b"old")
subprocess.run([VARVE, "snapshot", "create", "--config", CONFIG, "first"], check=True)
os.chdir(".snapshots/first/directory")
descriptor = os.open("file", os.O_RDONLY)
restart = subprocess.Popen(RESTART_COMMAND, cwd="/")
wait_until(lambda: b".snapshots is open" in read_file(f"{LOCAL}/log"))
with pause_servers(*(f"mds-{index}" for index in range(4))):
    call = Call(os.mkdir, f"{PATH}/new")
    wait_until(lambda: b"a call waits for a server" in read_file(f"{LOCAL}/log"))
    assert restart.poll() is None
assert call.wait_for_result() == "ok" and os.read(descriptor, 9) == b"old"
os.close(descriptor)
assert restart.wait() == 0 and read_file("file") == b"old" and os.listdir("..") == ["directory"]
"#,
    );
}

#[test]
fn restarted_mount_recovers_and_unmounts() {
    run_script(
        r#"
mount_cluster()
restart_mount()
descriptor = os.open(".", os.O_PATH)
os.chdir("/"), os.kill(find_mount_process(PATH), signal.SIGKILL)
wait_until(lambda: get_errno_name(os.fstat, descriptor) == "ENOTCONN" and get_errno_name(os.stat, PATH) == "ok")
descriptor = os.open(f"{PATH}/file", os.O_WRONLY | os.O_CREAT)
restart_mount(), os.close(descriptor)
process = os.pidfd_open(find_mount_process(PATH))
signal.pidfd_send_signal(process, signal.SIGTERM)
assert select.select([process], [], [], 30)[0] and not os.path.ismount(PATH)
"#,
    );
}

#[test]
fn evicted_mount_refuses() {
    run_script(
        r#"
mount_cluster()
write_file("file", b"contents")
os.environ["VARVE_CONFIG"] = CONFIG
subprocess.run([VARVE, "evict", f"{os.uname().nodename}:{find_mount_process(PATH)}"], check=True, cwd="/")
wait_until(lambda: get_errno_name(os.stat, ".") != "ok")
result = try_restart()
assert result.returncode == 1 and "it is evicted" in result.stderr, result
"#,
    );
}

#[test]
fn mount_with_a_sync_barrier_refuses() {
    run_script(
        r#"
mount_cluster(launcher=("setarch", "--uname-2.6"))
result = try_restart()
assert result.returncode == 1 and "needs Linux 6.18" in result.stderr, result
write_file("file", b"contents")
"#,
    );
}

#[test]
fn ordinary_user_restarts_their_mount() {
    let Some(mounts) = start_accessible_mounts() else { return };
    mounts.run_script("chmod 777 .");
    let script = r#"
descriptor = os.open(f"{MOUNT}/file", os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"before ")
subprocess.run([f"{LOCAL}/varve", "mount", "--restart", MOUNT], check=True)
os.write(descriptor, b"after")
print(open(f"{SECOND}/file").read())
"#;
    assert_eq!(run_with_user_mount(&mounts, script), "before after\n");
}

#[test]
fn no_call_fails_under_load() {
    run_script(
        r#"
mount_cluster()
is_stopping = mmap.mmap(-1, 1)
write_file("counter", b"%08d" % 0)

def increment_counter(mount: str) -> None:
    """Appends each value to a log that both nodes share."""
    counter, log = os.open(f"{mount}/counter", os.O_RDWR), os.open(f"{mount}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    while not is_stopping[0]:
        fcntl.flock(counter, fcntl.LOCK_EX)
        value = int(os.pread(counter, 8, 0))
        assert os.pwrite(counter, b"%08d" % (value + 1), 0) == 8 and os.write(log, b"%08d" % value) == 8
        fcntl.flock(counter, fcntl.LOCK_UN)
        time.sleep(0.01)

def write_stream(name: str) -> None:
    block = os.urandom(2 << 20)
    while not is_stopping[0]:
        with open(name, "ab", buffering=0) as file:
            assert all(file.write(block) == len(block) for _ in range(4))
        assert read_file(f"{SECOND}/{name}") == block * 4
        os.unlink(name)

def run_climate() -> None:
    while not is_stopping[0]:
        options = ["--mount", PATH, "--mount", SECOND, "--processes", "8", "--file-size", "5000", "--warm-up", "0", "--duration", "2"]
        subprocess.run([VARVE, "bench", "climate", *options], check=True, stdout=subprocess.DEVNULL)

jobs = [start_process(increment_counter, mount) for mount in (PATH, PATH, SECOND)]
jobs += [start_process(write_stream, "stream"), start_process(run_climate)]
try:
    wait_until(lambda: os.path.exists("log") and os.path.getsize("log") > 80)
    for _ in range(3):
        restart_mount()
        size = os.path.getsize("log")
        wait_until(lambda: os.path.getsize("log") > size + 40)
finally:
    is_stopping[0] = 1
for job in jobs:
    join_process(job)
assert read_file(f"{SECOND}/log") == b"".join(b"%08d" % value for value in range(int(read_file("counter"))))
"#,
    );
}

#[test]
fn restart_keeps_the_claims_in_use_and_releases_the_others() {
    let script = r#"
mount_cluster()
reader = os.open("cat", os.O_RDONLY)
with start_program(PATH):
    restart_mount()
    assert get_errno_name(open_program, SECOND) == "ETXTBSY"
restart_mount()
open_program(SECOND)
with open("cat", "r+b"):
    restart_mount()
    assert get_errno_name(start_program, SECOND) == "ETXTBSY"
start_program(SECOND).communicate()
"#;
    run_script(&[crate::running_programs::PROGRAM_SCRIPT, script].concat());
}

/// Each program passes the check, and then fails as the mount.
#[test]
fn old_binary_continues_if_the_new_one_ends_during_its_start() {
    run_script(
        r#"
mount_cluster()
descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
fcntl.flock(descriptor, fcntl.LOCK_EX)

def expect_old_binary(action: str) -> None:
    write_file(f"{LOCAL}/wrapper", f'#!/bin/sh\n[ "$1" != mount ] || {action}\nexec {VARVE} "$@"\n'.encode())
    os.chmod(f"{LOCAL}/wrapper", 0o755), install_program(f"{LOCAL}/wrapper")
    assert os.write(descriptor, b"a") == 1
    result = try_restart()
    assert result.returncode == 1 and "has ended during its start" in result.stderr, result
    assert os.write(descriptor, b"b") == 1 and is_locked("file")

expect_old_binary("exit 1"), expect_old_binary("kill -KILL $$")
try:
    expect_old_binary(f"mv {CONFIG} {CONFIG}.moved")
finally:
    os.rename(f"{CONFIG}.moved", CONFIG)
assert read_file(f"{SECOND}/file") == b"ababab"
install_program(), restart_mount()
assert os.stat(f"/proc/{find_mount_process(PATH)}/exe").st_ino == os.stat(PROGRAM).st_ino
assert os.write(descriptor, b"c") == 1 and read_file(f"{SECOND}/file") == b"abababc"

# The supervisor still replaces the mount after a crash.
os.chdir("/"), os.kill(find_mount_process(PATH), signal.SIGKILL)
wait_until(lambda: get_errno_name(os.fstat, descriptor) == "ENOTCONN" and get_errno_name(os.stat, PATH) == "ok")
"#,
    );
}
