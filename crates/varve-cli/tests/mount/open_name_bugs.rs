//! Open bugs of names, attributes and locks. Each script prints a result, which should be the expected one.

use varve_cluster::testing::expect_failure;
use varve_proto::MetadataServerId;

use crate::fixture::MountedCluster;
use crate::local_access::permit_access;
use crate::permissions::{start_shared_mounts, start_unreplicated_shared_mounts};
use crate::unprivileged_mounts::run_with_user_mount;

fn check_output(mounts: &MountedCluster, script: &str, expected: &str) -> anyhow::Result<()> {
    let script = format!("VARVE = {:?}\n{script}", env!("CARGO_BIN_EXE_varve"));
    let output = mounts.run_race(&script);
    anyhow::ensure!(output.trim_end() == expected, "expected {expected:?}, got {output:?}");
    Ok(())
}

#[test]
#[ignore = "its bug needs a race"]
fn new_owner_is_refused_on_a_path_descriptor() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
def change_mode_as_new_owner(name):
    os.mkdir(name)
    descriptor = os.open(name, os.O_PATH)
    os.chown(f"{SECOND}/{name}", 1002, 1002)
    return Call(lambda: (become_user(), os.chmod(f"/proc/self/fd/{descriptor}", 0o700))).wait_for_result()
results = {change_mode_as_new_owner(str(index)) for index in range(10)}
assert results <= {"ok", "EPERM"}, results
print(*sorted(results))
"#;
    expect_failure("names-7", || check_output(&mounts, script, "ok"));
}

#[test]
fn getcwd_lags_behind_a_rename() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
os.mkdir("old"), os.chdir("old")
with pause_processes([find_mount_process(FIRST)]):
    os.rename(f"{SECOND}/old", f"{SECOND}/new")
    path = os.readlink("/proc/self/cwd")
wait_until(lambda: os.readlink("/proc/self/cwd") == f"{FIRST}/new")
print(os.path.basename(path))
"#;
    let output = mounts.run_contents_script(script);
    expect_failure("names-8", || {
        anyhow::ensure!(output == "new\n", "the working directory was {output:?}");
        Ok(())
    });
}

#[test]
fn directory_lock_does_not_exclude_another_mount() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
print(*(capture_errno(fcntl.flock, os.open(root, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB) for root in (FIRST, SECOND)))
"#;
    expect_failure("names-9", || check_output(&mounts, script, "ok EAGAIN"));
}

#[test]
fn path_descriptor_of_a_removed_file_is_stale() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
os.mknod(f"{SECOND}/file")
descriptor = os.open("file", os.O_PATH)
os.unlink(f"{SECOND}/file")
os.stat(".")
print(capture_errno(os.fstat, descriptor))
"#;
    expect_failure("names-9", || check_output(&mounts, script, "ok"));
}

#[test]
#[ignore = "its bug needs a race"]
fn link_of_a_file_that_is_replaced_twice_is_stale() {
    let Some(mounts) = start_shared_mounts() else { return };
    let script = r#"
create_replacer = lambda path: lambda: (os.mknod(path), os.rename(path, f"{SECOND}/file"))
with repeat_in_background(*(create_replacer(f"{SECOND}/{index}") for index in range(4))):
    results = (capture_errno(os.link, "file", f"link-{index}") for index in iterate_rounds(30_000, seconds=120))
    result = next((it for it in results if it != "ok"), "ok")
assert result in ("ok", "ESTALE"), result
print(result)
"#;
    expect_failure("names-9", || check_output(&mounts, script, "ok"));
}

#[test]
fn path_walk_of_a_user_mount_needs_no_dead_stripe() {
    let Some(mounts) = start_unreplicated_shared_mounts().map(permit_access) else { return };
    mounts.cluster.run_successfully(["mkdir", "--servers", "2,3", "varve:/striped"]);
    mounts.run_script("stat striped");
    mounts.cluster.kill_server(MetadataServerId(3)).unwrap();
    let script = r#"
walk = Call(os.open, f"{MOUNT}/striped/.", os.O_PATH)
time.sleep(2)
os.kill(walk.process_id, signal.SIGKILL)
print(walk.wait_for_result(), end="")
"#;
    let output = run_with_user_mount(&mounts, script);
    expect_failure("names-15", || {
        anyhow::ensure!(output == "ok", "the path walk ended with {output}");
        Ok(())
    });
}
