//! `varve clients`, `evict` and `credentials` on mounts.

use crate::fixture::MountedCluster;

#[track_caller]
fn run_script(script: &str) {
    let Some(mounts) = MountedCluster::start() else { return };
    let program = env!("CARGO_BIN_EXE_varve");
    mounts.run_contents_script(&format!(
        "PROGRAM = {program:?}\n{}{script}",
        include_str!("evictions.py")
    ));
    mounts.check_consistency();
}

#[test]
fn paused_mount_is_listed_with_its_waiters_and_loses_its_lock_and_lease() {
    run_script(
        r#"
victim, first_name = Victim(), find_client(find_mount_process(FIRST))["name"]
waiter = start_process(replace_contents)
wait_until(lambda: find_client(victim.mount_process)["waiters"])
client = find_client(victim.mount_process)
assert client["name"] == f"{os.uname().nodename}:{victim.mount_process}", client
assert client["version"] == run_varve("--version").split()[1], client
assert client["locks"]["count"] == client["leases"]["count"] == 1 and client["open_files"]["count"] == 2, client
assert client["name"] in run_varve("clients")
run_varve("evict", client["name"])
assert waiter.wait_for_result() == "ok"
assert find_client(victim.mount_process) is None
victim.check_failures()
check_contents()
subprocess.check_call(["umount", SECOND])
run_varve("mount", SECOND)
assert read_file(f"{SECOND}/input") == b"new"
"#,
    );
}

#[test]
fn eviction_reaches_servers_that_were_down_and_outlasts_a_restart_of_all() {
    run_script(
        r#"
victim = Victim()
kill_servers("mds-1", "data-0")
run_varve("evict", find_client(victim.mount_process)["name"])
kill_servers("mds-0", "mds-2", "mds-3", "data-1")
start_servers()
for name in ["mds-1", "data-0"]:
    wait_until(lambda: os.path.exists(f"{CLUSTER}/{name}/access-list"))
victim.check_failures()
assert read_file("file")[5:] == CONTENTS[5:]
assert start_process(replace_contents).wait_for_result() == "ok"
check_contents()
"#,
    );
}

#[test]
fn killed_mount_keeps_its_name_through_a_failover_until_it_is_evicted() {
    run_script(
        r#"
victim = Victim()
name = find_client(victim.mount_process)["name"]
os.kill(victim.mount_process, signal.SIGKILL)
os.kill(victim.call.process_id, signal.SIGKILL)
kill_servers("mds-3")
wait_until(lambda: (client := find_client(victim.mount_process)) and client["locks"]["count"] and not client["is_connected"])
run_varve("evict", name)
assert start_process(replace_contents).wait_for_result() == "ok"
check_contents()
start_servers()
"#,
    );
}

#[test]
fn rotation_fails_no_call_and_keeps_locks_and_all_copies() {
    run_script(
        r#"
progress = mmap.mmap(-1, 3)
def write_files(index, mount):
    lock = os.open(f"{mount}/lock-{index}", os.O_RDWR | os.O_CREAT)
    fcntl.flock(lock, fcntl.LOCK_EX)
    for number in range(1 << 30):
        os.mkdir(f"{mount}/{index}-{number}")
        write_file(f"{mount}/{index}-{number}/new", CONTENTS)
        os.rename(f"{mount}/{index}-{number}/new", f"{mount}/last-{index}")
        assert read_file(f"{mount}/last-{index}") == CONTENTS
        os.pwrite(lock, b"x", number)
        progress[index] = 1
        if progress[2]:
            return os.fsync(lock)
def wait_for_progress():
    progress[:2] = bytes(2)
    wait_until(lambda: all(progress[:2]))
writers = [start_process(write_files, *arguments) for arguments in enumerate([FIRST, SECOND])]
for arguments in [[], ["--finish"]]:
    wait_for_progress()
    run_varve("credentials", "rotate", *arguments)
wait_for_progress()
assert get_errno_name(fcntl.flock, os.open("lock-1", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
progress[2] = 1
assert [writer.wait_for_result() for writer in writers] == ["ok", "ok"]
wait_until(lambda: json.loads(run_varve("status", "--json"))["healthy"], lambda: run_varve("status"))
"#,
    );
}

#[test]
fn paused_data_servers_do_not_apply_the_write_that_waits_in_their_sockets() {
    run_script(
        r#"
write_file("file", CONTENTS)
status = json.loads(run_varve("status", "--json"))
ports = {int(server["address"].rpartition(":")[2]) for server in status["data_servers"]}
def has_unread_write():
    sockets = [line.split() for line in read_file("/proc/net/tcp").splitlines()[1:]]
    return any(int(fields[1][-4:], 16) in ports and int(fields[4][-8:], 16) > 4096 for fields in sockets)
step = mmap.mmap(-1, 1)
def overwrite_file():
    descriptor = os.open(f"{SECOND}/file", os.O_WRONLY)
    os.pwrite(descriptor, CONTENTS, 0)
    os.fsync(descriptor)
    step[0] = 1
    wait_until(lambda: step[0] == 2)
    os.pwrite(descriptor, b"stale" * 2000, 0)
    os.fsync(descriptor)
name = find_client(find_mount_process(SECOND))["name"]
writer = Call(overwrite_file)
wait_until(lambda: step[0])
with pause_servers("data-0", "data-1"):
    step[0] = 2
    wait_until(has_unread_write)
    run_varve("evict", name)
    assert writer.wait_for_result() in ("EIO", "ESTALE")
for server in ["data-0", "data-1"]:
    wait_until(lambda: os.path.exists(f"{CLUSTER}/{server}/access-list"))
assert read_file("file") == CONTENTS
"#,
    );
}
