//! `varve mount` and its end.

use std::fs;

use rustix::process::{Pid, Signal};
use varve_cluster::testing::wait_until;

use crate::fixture::MountedCluster;

#[test]
fn bad_arguments_are_named_and_mount_nothing() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (cluster, path) = (&mounts.cluster, mounts.cluster.get_scratch_path("absent"));
    let path_text = path.to_str().unwrap();
    cluster.run_command(["mount", path_text]).expect_failure(1, &[path_text, "No such file"]);
    cluster.run_command(["mount", "--timeout", "0", path_text]).expect_failure(2, &["never"]);
    fs::write(&path, "").unwrap();
    cluster.run_command(["mount", path_text]).expect_failure(1, &["not a directory"]);

    cluster.stop_all().unwrap();
    let output = cluster.run_command(["mount", "--timeout", "1", mounts.first.to_str().unwrap()]);
    output.expect_failure(75, &["unreachable"]);
    assert!(cluster.list_mount_points().unwrap().is_empty());
}

#[test]
fn a_foreground_mount_ends_with_sigterm_or_cluster_stop() {
    let Some(mounts) = MountedCluster::start() else { return };
    let (cluster, path) = (&mounts.cluster, mounts.cluster.get_scratch_path("a mount, third"));
    fs::create_dir(&path).unwrap();
    let start_mount = || {
        let process = cluster.create_command().args(["mount", "--foreground"]).arg(&path).spawn();
        wait_until("it is mounted", || cluster.list_mount_points().unwrap().contains(&path));
        fs::write(path.join("file"), "contents").unwrap();
        process.unwrap()
    };
    let mut process = start_mount();
    rustix::process::kill_process(Pid::from_child(&process), Signal::TERM).unwrap();
    assert!(process.wait().unwrap().success());
    assert!(!path.join("file").exists());

    let mut process = start_mount();
    cluster.run_successfully([
        "cluster",
        "stop",
        "--dir",
        cluster.get_directory().to_str().unwrap(),
    ]);
    assert!(process.wait().unwrap().success());
    assert!(cluster.list_mount_points().unwrap().is_empty());
}

#[test]
fn sigterm_to_a_detached_mount_keeps_its_successor() {
    let Some(mounts) = MountedCluster::start() else { return };
    mounts.run_script(&format!(
        r#"touch marker; cd "$LOCAL"; mkdir mount; export VARVE_CONFIG={config:?}
        prlimit --nofile=64: {program} mount --foreground mount 2> log &
        until test -e mount/marker; do kill -0 $!; sleep 0.02; done
        awk '/open files/ {{ exit $4 != $5 }}' /proc/$!/limits
        exec 3< mount/marker; umount -l mount; {program} mount mount 3<&-
        kill -TERM $!; timeout 60 sh -c 'until grep -q "not unmounting" log; do sleep 0.02; done'
        exec 3<&-; wait $!; test -e mount/marker"#,
        config = mounts.cluster.get_config_path(),
        program = env!("CARGO_BIN_EXE_varve"),
    ));
}

/// A mount in a user namespace cannot read kernel stacks.
#[test]
fn mount_without_stack_hints_gives_exact_answers() {
    let Some(mounts) = MountedCluster::start() else { return };
    for (uid, expected_output) in [(0, "1\n1\n2 0\n"), (1002, "1\n1\n2 1002\n")] {
        let output = mounts.run_script(&format!(
            r#"install -d -o {uid} -g {uid} {uid}; cd "$LOCAL"; mkdir {uid}
            unshare --mount --map-user {uid} --map-group {uid} --keep-caps sh -ec '
            {program} mount --config {config:?} {uid} 2> {uid}.stderr
            unmount_path() {{ python3 -c "import ctypes; ctypes.CDLL(None).umount2(b\"$LOCAL/{uid}\", 2)"; }}
            trap unmount_path EXIT
            grep "$LOCAL/{uid}" /proc/mounts | grep -c default_permissions || :
            grep -c "every stripe" {uid}.stderr || :
            cd {uid}/{uid}; echo data > a; ln a b
            python3 -c "import os; os.rename(\"a\", \"b\")"; cmp a b; test ! -x a; stat -c "%s %u" .
            ' "#,
            config = mounts.cluster.get_config_path(),
            program = env!("CARGO_BIN_EXE_varve"),
        ));
        assert_eq!(output, expected_output);
    }
}

#[test]
fn unmounted_file_system_keeps_buffered_writes_beyond_its_timeout() {
    let Some(mounts) = MountedCluster::start_without_inline_files(&["--timeout", "3"]) else {
        return;
    };
    mounts.run_contents_script(
        r#"
MNT_DETACH = 2
descriptor = os.open("file", os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"old")
os.fsync(descriptor)
os.chdir("/")
with pause_servers("data-0", "data-1"):
    # A write without granted space times out, and is kept too.
    get_errno_name(os.pwrite, descriptor, b" new", 3)
    assert get_errno_name(os.close, descriptor) == "EIO"
    assert LIBC.umount2(FIRST.encode(), MNT_DETACH) == 0
    time.sleep(3)
wait_until(lambda: get_errno_name(read_file, f"{SECOND}/file") == "ok" and read_file(f"{SECOND}/file") == b"old new")
"#,
    );
}
