//! The kernel checks permissions against its own inode, which must have the current ones.

use crate::fixture::MountedCluster;
use crate::permissions::{start_shared_mounts, start_unreplicated_shared_mounts};

/// `overtake_checks` repeats lookups of `path` under its parent's lock, which cannot wait for its shard.
const OUTAGE_HELPERS: &str = r#"
def repeat_mkdir(path):
    while True:
        capture_errno(os.mkdir, path)

@contextlib.contextmanager
def overtake_checks(path):
    with contextlib.ExitStack() as stack:
        for _ in range(4):
            stack.enter_context(run_in_background(repeat_mkdir, path))
        yield

def start_user_call(function, *arguments, **options):
    return Call(lambda: (become_user(), function(*arguments, **options)))
"#;

/// Runs `script` with `run_count` directories `/project/runN` on shard 3, each with a file `input`.
fn run_outage_script(mounts: &MountedCluster, run_count: usize, script: &str) -> String {
    mounts.cluster.run_successfully(["mkdir", "--servers", "2", "varve:/project"]);
    for index in 0..run_count {
        let path = format!("varve:/project/run{index}");
        mounts.cluster.run_successfully(["mkdir", "--servers", "3", &path]);
    }
    mounts.run_script(
        r#"cd "$SECOND"; for run in project/*; do touch $run/input; done; chmod -R a+rX project"#,
    );
    let program = format!("VARVE = {:?}\n", env!("CARGO_BIN_EXE_varve"));
    mounts.run_race(&[include_str!("paused_mounts.py"), &program, OUTAGE_HELPERS, script].concat())
}

#[test]
fn checks_that_are_queued_at_the_end_of_an_outage_use_no_placeholder() {
    let Some(mounts) = start_unreplicated_shared_mounts() else { return };
    let script = r#"
import concurrent.futures.thread
def open_input_in_threads(descriptor, start_reader):
    def open_input(index):
        if index > 0:
            os.read(start_reader, 1)
        os.close(os.open("input", os.O_RDONLY, dir_fd=descriptor))
    run_concurrently(*(lambda index=index: open_input(index) for index in range(400)))

results = set()
with start_observer(VARVE) as (root, mount_id, _):
    for index in range(4):
        path, (start_reader, start_writer) = f"{root}/project/run{index}", os.pipe()
        os.stat(f"{root}/project")
        with contextlib.ExitStack() as stack:
            with pause_servers("mds-3"):
                descriptor = os.open(path, os.O_PATH)
                stack.callback(os.close, descriptor)
                call = start_user_call(open_input_in_threads, descriptor, start_reader)
                stack.enter_context(overtake_checks(path))
                time.sleep(0.5)
                with pause_process(mount_id):
                    os.write(start_writer, bytes(400))
                    time.sleep(0.3)
                time.sleep(0.001 * 2**index)
            results.add(call.wait_for_result())
print(results)
"#;
    assert_eq!(run_outage_script(&mounts, 4, script), "{'ok'}\n");
}

/// The kernel cannot repeat `fchdir`, and the mount has no other way to refuse it.
#[test]
fn check_that_waits_for_an_outage_uses_the_mode_that_another_mount_has_set() {
    let Some(mounts) = start_unreplicated_shared_mounts() else { return };
    let script = r#"
for index, (old_mode, new_mode) in enumerate([(0o700, 0o755), (0o755, 0o700)]):
    path = f"project/run{index}"
    os.chmod(f"{SECOND}/{path}", old_mode)
    descriptor = os.open(path, os.O_PATH)
    os.chmod(f"{SECOND}/{path}", new_mode)
    with contextlib.ExitStack() as stack:
        with pause_servers("mds-3"):
            call = start_user_call(os.fchdir, descriptor)
            stack.enter_context(overtake_checks(path))
            time.sleep(2)
        print(call.wait_for_result())
"#;
    assert_eq!(run_outage_script(&mounts, 2, script), "ok\nEACCES\n");
}

#[test]
fn check_that_waits_for_an_outage_is_repeated_on_a_mount_that_cannot_reach_itself() {
    let Some(mounts) = start_unreplicated_shared_mounts() else { return };
    let script = r#"
os.chmod(f"{SECOND}/project/run0", 0o700)
descriptor = os.open("project/run0", os.O_PATH)
os.chmod(f"{SECOND}/project/run0", 0o755)
subprocess.run(["mount", "-t", "tmpfs", "none", FIRST], check=True)
with contextlib.ExitStack() as stack:
    stack.callback(subprocess.run, ["umount", FIRST], check=True)
    with pause_servers("mds-3"):
        calls = [start_user_call(os.open, "input", os.O_RDONLY, dir_fd=descriptor) for _ in range(8)]
        stack.enter_context(overtake_checks("project/run0"))
        time.sleep(2)
    print({call.wait_for_result() for call in calls})
"#;
    assert_eq!(run_outage_script(&mounts, 1, script), "{'ok'}\n");
}

#[test]
fn check_that_starts_after_a_chmod_on_another_mount_uses_the_new_mode() {
    race_checks_with_chmod("pass");
}

#[test]
fn check_on_a_covered_mount_uses_the_new_mode() {
    race_checks_with_chmod(
        r#"subprocess.run(["mount", "-t", "tmpfs", "none", FIRST], check=True)
import atexit; atexit.register(subprocess.run, ["umount", FIRST], check=True)"#,
    );
}

/// A reply with the old mode may reach the kernel's inode after the next check has sent its request.
/// The Python statement `setup` precedes the checks.
fn race_checks_with_chmod(setup: &str) {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
os.mkdir("directory")
descriptor = os.open("directory", os.O_PATH)
SETUP
first_cpu, *other_cpus = os.sched_getaffinity(0)
def repeat_stat():
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        os.fstat(descriptor)
def change_mode(mode):
    os.sched_setaffinity(0, other_cpus or [first_cpu])
    os.chmod(f"{SECOND}/directory", mode)
def check_modes():
    os.setresuid(1002, 0, 0)
    for index in iterate_rounds(300):
        time.sleep(0.002)
        change = Call(change_mode, 0o755 if index % 2 else 0o700)
        # This keeps the other processes on this CPU from applying their replies until `access` sleeps.
        while os.waitpid(change.process_id, os.WNOHANG) == (0, 0):
            pass
        if os.access(".", os.X_OK, dir_fd=descriptor) != bool(index % 2):
            raise OSError(errno.EIO, "the old mode applied")
with contextlib.ExitStack() as stack:
    os.sched_setaffinity(0, [first_cpu])
    for _ in range(4):
        stack.enter_context(run_in_background(repeat_stat))
    print(Call(check_modes).wait_for_result())
"#;
    let script = script.replace("SETUP", setup);
    assert_eq!(mounts.run_race(&[include_str!("paused_mounts.py"), &script].concat()), "ok\n");
}
