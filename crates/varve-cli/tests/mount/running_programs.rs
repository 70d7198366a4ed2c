//! `ETXTBSY` across nodes.

use std::process::{Child, Command, Stdio};

use varve_client::{Client, OpenOptions};
use varve_cluster::testing::{TestCluster, expect_failure, require_fuse, wait_until};
use varve_proto::Errno;

use crate::fixture::{MountedCluster, get_default_specification};
use crate::local_access::run_with_client;
use crate::unresponsive_mounts::start_with_short_open_lease_term;

const VARVE: &str = env!("CARGO_BIN_EXE_varve");

/// Creates the program `cat`, which runs until its standard input is closed.
pub(crate) const PROGRAM_SCRIPT: &str = r#"
import shutil, subprocess
CAT_BYTES = read_file(shutil.which("cat"))
write_file(f"{SECOND}/cat", CAT_BYTES), os.chmod(f"{SECOND}/cat", 0o755)
def start_program(root):
    return subprocess.Popen([f"{root}/cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
def open_program(root, flags=os.O_WRONLY):
    os.close(os.open(f"{root}/cat", flags))
"#;

fn run_script(mounts: Option<MountedCluster>, script: &str) {
    let script = format!("\nVARVE = {VARVE:?}\n{PROGRAM_SCRIPT}{script}");
    mounts.inspect(|mounts| _ = mounts.run_contents_script(&script));
}

#[test]
fn another_mount_changes_a_program_only_after_its_exit() {
    let script = r#"
with start_program(FIRST) as process:
    calls = [Call(open_program, SECOND, flags) for flags in (os.O_WRONLY, os.O_RDWR, os.O_RDONLY | os.O_TRUNC)]
    calls += [Call(os.truncate, f"{SECOND}/cat", 1), Call(open_program, FIRST)]
    assert [call.wait_for_result() for call in calls] == ["ETXTBSY"] * 5
    assert read_file(f"{SECOND}/cat") == CAT_BYTES and start_program(SECOND).communicate(b"b")[0] == b"b"
    assert process.communicate(b"a")[0] == b"a"
# An open descriptor keeps each subscription, and with it the claims that nothing uses.
readers = [os.open(f"{root}/cat", os.O_RDONLY) for root in (FIRST, SECOND)]
for writer, runner in [(SECOND, FIRST), (FIRST, SECOND), (FIRST, FIRST)] * 3:
    write_file(f"{writer}/cat", CAT_BYTES)
    assert start_program(runner).communicate(b"c")[0] == b"c"
"#;
    run_script(MountedCluster::start(), script);
}

#[test]
fn program_starts_only_after_another_mount_has_closed_it() {
    let script = r#"
start_program(FIRST).communicate()
with open(f"{SECOND}/cat", "r+b"):
    assert get_errno_name(start_program, FIRST) == "ETXTBSY"
    open_program(FIRST)
assert start_program(FIRST).communicate(b"a")[0] == b"a"
"#;
    run_script(MountedCluster::start(), script);
}

#[test]
fn another_mount_changes_a_running_script() {
    let script = r#"
write_file("cat", b'#!/bin/sh\necho started\nexec cat\n')
with start_program(FIRST) as process:
    assert process.stdout.readline() == b"started\n"
    open_program(SECOND)
"#;
    run_script(MountedCluster::start(), script);
}

/// The mount is paused, so only the log can tell the new leaders.
#[test]
fn running_program_stays_protected_across_a_restart_of_the_servers() {
    let script = r#"
with start_program(FIRST):
    with pause_processes([find_mount_process(FIRST)]):
        subprocess.run([VARVE, "cluster", "restart", "--dir", os.environ["CLUSTER"]], check=True, cwd="/")
        call = Call(open_program, SECOND)
        status_command = [VARVE, "status", "--config", f"{os.environ['CLUSTER']}/cluster.toml"]
        wait_until(lambda: b"is unresponsive" in subprocess.check_output(status_command, cwd="/"))
    assert call.wait_for_result() == "ETXTBSY"
open_program(SECOND)
"#;
    run_script(MountedCluster::start(), script);
}

#[test]
fn program_of_an_unresponsive_mount_is_protected_for_the_open_lease_term() {
    let script = r#"
with start_program(FIRST):
    with pause_processes([find_mount_process(FIRST)]):
        assert Call(open_program, SECOND).wait_for_result() == "ok"
    wait_until(lambda: get_errno_name(open_program, SECOND) == "ETXTBSY")
"#;
    run_script(start_with_short_open_lease_term(), script);
}

fn start_program(mounts: &MountedCluster) -> Child {
    mounts.run_script("cp /bin/cat cat");
    Command::new(mounts.first.join("cat")).stdin(Stdio::piped()).spawn().unwrap()
}

/// A library stores no claim, so its opens cannot make the shard refuse that of the program.
#[test]
fn program_is_protected_only_after_the_upgrade_is_finalized() {
    if !require_fuse() {
        return;
    }
    let cluster = TestCluster::create(VARVE, get_default_specification());
    cluster.keep_previous_format();
    cluster.start_all().unwrap();
    let mounts = MountedCluster::mount_cluster(cluster, &[]);
    let mut process = start_program(&mounts);
    mounts.run_script(r#": >> "$SECOND/cat""#);
    mounts.cluster.run_successfully(["upgrade", "finalize"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let client = Client::from_cluster_file(mounts.cluster.get_config_path()).unwrap();
    wait_until("the mount has renewed its claim", || {
        let result = runtime.block_on(client.open("/cat", OpenOptions::WRITE));
        result.is_err_and(|error| error == Errno::ETXTBSY)
    });
    assert!(process.wait().unwrap().success());
    mounts.run_script(r#": >> "$SECOND/cat""#);
}

#[test]
fn libraries_cannot_write_a_running_program() {
    let Some(mounts) = MountedCluster::start() else { return };
    let mut process = start_program(&mounts);
    let check_refusal = async |client: Client| {
        let result = client.open("/cat", OpenOptions::WRITE).await;
        assert_eq!(result.err(), Some(Errno::ETXTBSY.into()));
    };
    run_with_client(&mounts.first, check_refusal);
    run_with_client(&mounts.second, check_refusal);
    let copy_arguments = ["cp", "/bin/true", "varve:/cat"];
    mounts.cluster.run_command(copy_arguments).expect_failure(1, &["ETXTBSY"]);
    assert!(process.wait().unwrap().success());
    mounts.cluster.run_successfully(copy_arguments);
}

#[test]
fn running_program_stays_protected_without_its_execute_bits() {
    let Some(mounts) = MountedCluster::start() else { return };
    let script = r#"
with start_program(FIRST):
    os.chmod("cat", 0o644)
    print(get_errno_name(open_program, SECOND))
"#;
    let output = mounts.run_contents_script(&[PROGRAM_SCRIPT, script].concat());
    expect_failure("no ETXTBSY after chmod", || {
        anyhow::ensure!(output == "ETXTBSY\n", "the open gave {output}");
        Ok(())
    });
}
