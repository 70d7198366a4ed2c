//! Calls on directories whose entries the kernel has cached, beside changes of those entries.

use varve_cluster::testing::require_root;

use crate::fixture::{MountedCluster, get_kernel_version};
use crate::other_kernels::start_with_filter;

/// A directory that another mount has created gets timeouts from its third walk on.
const HELPERS: &str = r#"
def cache_entries(directory):
    for _ in range(6):
        os.path.exists(f"{directory}/absent")
def create_directory(path):
    os.makedirs(f"{SECOND}/{path}")
    cache_entries(path)
def walk_forever(path):
    while True:
        os.path.exists(path)
"#;

/// Their timeouts of 150 ms outlast another mount's change also on a loaded machine.
fn start_mounts() -> Option<MountedCluster> {
    require_root().then(|| start_with_filter(&[("TICK_MS", "300")]))?
}

fn run_script(mounts: &MountedCluster, script: &str) -> String {
    let program = format!("VARVE = {:?}\n", env!("CARGO_BIN_EXE_varve"));
    mounts.run_race(&[include_str!("paused_mounts.py"), &program, HELPERS, script].concat())
}

#[test]
fn repeated_stat_looks_up_only_its_last_component() {
    let Some(mounts) = start_mounts().filter(|_| get_kernel_version() >= [6, 2]) else {
        return;
    };
    let script = r#"
os.makedirs("a/b/c/d/e"), create_file("a/b/c/d/e/file")
with start_observer(VARVE) as (root, mount_id, _):
    count_writes = lambda: int(open(f"/proc/{mount_id}/io").read().split("syscw:")[1].split()[0])
    def count_replies():
        start_count = count_writes()
        os.stat(f"{root}/a/b/c/d/e/file")
        return count_writes() - start_count
    wait_until(lambda: min(count_replies() for _ in range(100)) <= 8)
"#;
    run_script(&mounts, script);
}

#[test]
fn call_after_another_mounts_change_does_not_use_the_cached_entry() {
    let Some(mounts) = start_mounts() else { return };
    let script = r#"
for index in iterate_rounds(100):
    create_directory(f"{index}/old/child")
    os.rename(f"{SECOND}/{index}/old", f"{SECOND}/{index}/new")
    assert capture_errno(os.open, f"{index}/old", os.O_PATH) == "ENOENT"
    cache_entries(f"{index}/new/child")
    os.rmdir(f"{SECOND}/{index}/new/child")
    assert capture_errno(os.open, f"{index}/new/child", os.O_PATH) == "ENOENT"
    cache_entries(f"{index}/new")
    os.chown(f"{SECOND}/{index}/new", 1002, 1002)
    os.seteuid(1002), os.chmod(f"{index}/new", 0o755), os.seteuid(0)
"#;
    run_script(&mounts, script);
}

#[test]
fn entry_that_this_mount_has_moved_follows_another_mounts_change() {
    let Some(mounts) = start_mounts() else { return };
    let script = r#"
for index in iterate_rounds(100):
    create_directory(f"{index}/target"), create_directory(f"{index}/source/old")
    os.rename(f"{index}/source/old", f"{index}/target/moved")
    os.rename(f"{SECOND}/{index}/target/moved", f"{SECOND}/{index}/target/new")
    assert {capture_errno(os.open, f"{index}/{path}", os.O_PATH) for path in ("target/moved", "source/old")} == {"ENOENT"}
"#;
    run_script(&mounts, script);
}

/// The kernel starts the timeout of such a reply after the change has returned.
#[test]
fn reply_that_its_caller_applies_late_caches_no_old_entry() {
    let Some(mounts) = start_mounts() else { return };
    let script = r#"
os.makedirs(f"{SECOND}/top/0")
first_cpu, *other_cpus = os.sched_getaffinity(0)
def walk_with_low_priority(path):
    os.sched_setaffinity(0, [first_cpu]), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    walk_forever(path)
def spin_forever():
    os.sched_setaffinity(0, [first_cpu])
    while True:
        pass
os.sched_setaffinity(0, other_cpus or [first_cpu])
for index in iterate_rounds(60):
    create_directory(f"top/old-{index}")
    with contextlib.ExitStack() as stack:
        for _ in range(4):
            stack.enter_context(run_in_background(walk_with_low_priority, f"top/old-{index}/absent"))
        cache_entries(f"top/old-{index}")
        time.sleep(0.02)
        with run_in_background(spin_forever):
            time.sleep(0.03)
            os.rename(f"{SECOND}/top/old-{index}", f"{SECOND}/top/new-{index}")
        assert {capture_errno(os.open, f"top/old-{index}", os.O_PATH) for _ in range(100)} == {"ENOENT"}
"#;
    run_script(&mounts, script);
}

#[test]
fn mount_that_is_stopped_at_any_instant_uses_no_old_entry() {
    let Some(mounts) = start_mounts() else { return };
    let script = r#"
with start_observer(VARVE) as (root, mount_id, _):
    for index in iterate_rounds(10, seconds=10):
        os.makedirs(f"top/old-{index}/child")
        path = f"{root}/top/old-{index}/child"
        with run_in_background(walk_forever, f"{path}/absent"):
            cache_entries(path)
            time.sleep(0.02 + index / 1000)
            with pause_processes([mount_id]):
                os.rename(f"top/old-{index}", f"top/new-{index}")
            assert {capture_errno(os.open, path, os.O_PATH) for _ in range(20)} == {"ENOENT"}
"#;
    run_script(&mounts, script);
}

/// `source` and the file `target` never exist together.
#[test]
fn rename_of_a_cached_source_gives_no_false_enotdir() {
    let Some(mounts) = start_mounts() else { return };
    let script = r#"
results = set()
with start_observer(VARVE) as (root, mount_id, _):
    for index in iterate_rounds(5):
        os.makedirs(f"{SECOND}/from-{index}/source"), os.mkdir(f"{SECOND}/to-{index}"), os.mknod(f"{SECOND}/to-{index}/file")
        # This path stops the rename between its check of the source and its lookup of the target.
        target = f"{root}/{os.path.relpath(FIRST, root)}/to-{index}/target"
        with pause_process(mount_id):
            call = Call(lambda: (cache_entries(f"from-{index}/source"), os.rename(f"from-{index}/source", target)))
            wait_for_kernel_function("renameat2", call.process_id)
            os.rename(f"{SECOND}/from-{index}/source", f"{SECOND}/from-{index}/gone")
            os.rename(f"{SECOND}/to-{index}/file", f"{SECOND}/to-{index}/target")
        results.add(call.wait_for_result())
assert results == {"ENOENT"}, results
"#;
    run_script(&mounts, script);
}

#[test]
fn kernel_refuses_and_applies_renames_of_a_cached_source_as_usual() {
    let Some(mounts) = start_mounts() else { return };
    let script = r#"
results = set()
for index in iterate_rounds(30):
    create_directory(f"{index}/source/child"), create_file(f"{index}/file")
    def call_with_cached_source(function, source, target):
        cache_entries(f"{index}/source/child")
        return capture_errno(function, f"{index}/{source}", f"{index}/{target}")
    calls = [(os.rename, "source", "file"), (os.rename, "source", "source/child/new"), (os.rename, "source/child", "source"),
             (os.rename, "source", "source"), (exchange_names, "source", "file")]
    descriptor = os.open(f"{index}/source/child", os.O_PATH)
    results.add(" ".join(call_with_cached_source(*call) for call in calls))
    assert os.readlink(f"/proc/self/fd/{descriptor}") == f"{FIRST}/{index}/file/child"
print(*results)
"#;
    assert_eq!(run_script(&mounts, script), "ENOTDIR EINVAL ENOTEMPTY ok ok\n");
}

#[test]
fn cached_directory_that_escapes_its_removal_stays_usable() {
    let Some(mounts) = start_mounts() else { return };
    let script = r#"
for index in iterate_rounds(200):
    os.makedirs(f"{SECOND}/{index}/full/result"), os.mkdir(f"{SECOND}/{index}/empty")
    job = os.open(f"{index}/full", os.O_RDONLY)
    cache_entries(f"{index}/full")
    results = run_concurrently(
        lambda: capture_errno(exchange_names, f"{SECOND}/{index}/full", f"{SECOND}/{index}/empty"),
        lambda: time.sleep(index % 8 / 5000) or capture_errno(os.rmdir, f"{index}/full"),
        lambda: cache_entries(f"{index}/full"))
    assert results[:2] in (["ok", "ok"], ["ok", "ENOTEMPTY"]), results
    assert os.listdir(job) == os.listdir(f"{index}/empty") == ["result"]
    os.close(job)
"#;
    run_script(&mounts, script);
}

#[test]
fn stat_of_a_cached_directory_beside_its_removal_has_links_or_gives_enoent() {
    let Some(mounts) = start_mounts() else { return };
    let script = r#"
def read_until_removal(path):
    with contextlib.suppress(FileNotFoundError):
        while True:
            os.path.exists(f"{path}/absent")
            assert os.stat(path).st_nlink == 2
for index in iterate_rounds(200):
    create_directory(f"top/{index}")
    run_concurrently(lambda: os.rmdir(f"{SECOND}/top/{index}"), *[lambda: read_until_removal(f"top/{index}")] * 3)
"#;
    run_script(&mounts, script);
}

/// A walk that enters another file system sends no request after its lookup of the mount point.
#[test]
fn thread_that_has_left_through_a_mount_point_delays_no_walk_forever() {
    let Some(mounts) = start_mounts() else { return };
    let script = r#"
os.makedirs(f"{SECOND}/top/old")
reader, writer = os.pipe()
def enter_mount_and_spin():
    assert LIBC.unshare(0x20000) == 0
    subprocess.run("mount --make-rprivate / && mount -t tmpfs none top/old", shell=True, check=True)
    cache_entries("top/old")
    os.write(writer, b"x")
    while True:
        pass
with run_in_background(enter_mount_and_spin):
    os.read(reader, 1)
    os.rename(f"{SECOND}/top/old", f"{SECOND}/top/new")
    print(Call(os.open, "top/old", os.O_PATH).wait_for_result())
"#;
    assert_eq!(run_script(&mounts, script), "ENOENT\n");
}
