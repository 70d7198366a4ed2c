//! Mounts while servers are dead.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};

use varve_cluster::Signal;
use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse, wait_until};
use varve_net::ServerAddress;
use varve_proto::MetadataServerId;

use crate::fixture::{
    DATA_SERVER_COUNT, MountedCluster, WriteMode, generate_bytes, get_errno, list_names,
    test_both_write_modes,
};

const FAULTY_SERVER: MetadataServerId = MetadataServerId(3);

/// Makes `faulty` on the server that fails, and `source` and `target` on two others.
fn create_directories(mounts: &MountedCluster) {
    for (server, path) in [("3", "/faulty"), ("1", "/source"), ("2", "/target")] {
        mounts.cluster.run_successfully(["mkdir", "--servers", server, path]);
    }
    // Not through the mount, whose leases would answer for the faulty server for one more second.
    mounts.cluster.run_successfully(["touch", "/faulty/file", "/faulty/moved", "/source/file"]);
    mounts.cluster.run_successfully(["mv", "/faulty/moved", "/source/moved"]);
}

/// Starts `command`, and returns when it waits for the mount's reply.
fn start_blocked_process(command: &mut Command) -> Child {
    let process = command.spawn().unwrap();
    let mut observation_count = 0;
    wait_until("the process is blocked", || {
        let function = fs::read_to_string(format!("/proc/{}/wchan", process.id())).unwrap();
        observation_count = if function == "0" { 0 } else { observation_count + 1 };
        observation_count == 10
    });
    process
}

fn check_isolation(signal: Signal) {
    let Some(mounts) = MountedCluster::start_unreplicated(&["--timeout", "3"]) else { return };
    create_directories(&mounts);
    mounts.cluster.signal_server(FAULTY_SERVER, signal).unwrap();
    let get_path = |name| mounts.first.join(name);
    std::thread::scope(|scope| {
        // This call holds the kernel's rename mutex until the deadline.
        let blocked_rename = scope.spawn(|| fs::rename(get_path("faulty/file"), get_path("file")));
        while !blocked_rename.is_finished() {
            fs::rename(get_path("source/file"), get_path("target/file")).unwrap();
            fs::rename(get_path("target/file"), get_path("source/file")).unwrap();
        }
        assert_eq!(get_errno(blocked_rename.join().unwrap()), libc::EAGAIN);
    });
    assert_eq!(get_errno(File::create(get_path("faulty/new"))), libc::EAGAIN);
    // The inode of this file stayed on the faulty server, and a rename changes its ctime.
    assert_eq!(get_errno(fs::metadata(get_path("source/moved"))), libc::EAGAIN);
    let rename_moved_file = || fs::rename(get_path("source/moved"), get_path("target/moved"));
    assert_eq!(get_errno(rename_moved_file()), libc::EAGAIN);
    assert_eq!(list_names(&get_path("source")), ["file", "moved"]);
    mounts.run_script("mkdir new-job; ln source/file target/link; echo data > target/link; df .");

    if signal == Signal::STOP {
        mounts.cluster.signal_server(FAULTY_SERVER, Signal::CONT).unwrap();
    }
    mounts.cluster.start_all().unwrap();
    wait_until("the mount reconnects", || get_path("faulty/file").exists());
    assert_eq!(list_names(&get_path("faulty")), ["file"]);
    assert_eq!(list_names(&get_path("target")), ["link"]);
    rename_moved_file().unwrap();
    mounts.check_consistency();
}

#[test]
fn rename_between_two_links_of_an_unreachable_inode_succeeds() {
    let Some(mounts) = MountedCluster::start_unreplicated(&["--timeout", "3"]) else { return };
    create_directories(&mounts);
    mounts.run_script("ln source/moved source/link");
    mounts.cluster.kill_server(FAULTY_SERVER).unwrap();
    fs::rename(mounts.first.join("source/moved"), mounts.first.join("source/link")).unwrap();
    assert_eq!(list_names(&mounts.first.join("source")), ["file", "link", "moved"]);
}

#[test]
fn suspending_a_waiting_process_does_not_fail_its_call() {
    let Some(mounts) = MountedCluster::start_unreplicated(&[]) else { return };
    create_directories(&mounts);
    mounts.cluster.signal_server(FAULTY_SERVER, Signal::STOP).unwrap();
    let mut process =
        start_blocked_process(Command::new("mkdir").arg(mounts.first.join("faulty/new")));
    let pid = rustix::process::Pid::from_child(&process);
    rustix::process::kill_process(pid, Signal::STOP).unwrap();
    // Longer than a handled signal lets a call continue.
    std::thread::sleep(std::time::Duration::from_secs(4));
    rustix::process::kill_process(pid, Signal::CONT).unwrap();
    mounts.cluster.signal_server(FAULTY_SERVER, Signal::CONT).unwrap();
    assert!(process.wait().unwrap().success());
}

#[test]
fn a_dead_server_fails_only_its_own_calls() {
    check_isolation(Signal::KILL);
}

#[test]
fn a_paused_server_fails_only_its_own_calls() {
    check_isolation(Signal::STOP);
}

fn a_waiting_call_can_be_killed_or_completes_after_the_restart(write_mode: WriteMode) {
    let Some(mounts) =
        MountedCluster::start_unreplicated(&write_mode.extend_options(&["--timeout", "never"]))
    else {
        return;
    };
    create_directories(&mounts);
    mounts.cluster.kill_server(FAULTY_SERVER).unwrap();
    let [mut killed_process, mut waiting_process] = [&mounts.first, &mounts.second]
        .map(|mount| start_blocked_process(Command::new("mkdir").arg(mount.join("faulty/new"))));
    killed_process.kill().unwrap();
    assert_eq!(killed_process.wait().unwrap().signal(), Some(libc::SIGKILL));
    // bash handles SIGALRM itself, so the call returns to it.
    let output = mounts.run_script(
        "trap 'echo alarm; exit 0' ALRM; (sleep 1; kill -ALRM $$) & test -e faulty/file || sleep 1",
    );
    assert_eq!(output, "alarm\n");

    mounts.cluster.start_all().unwrap();
    assert!(waiting_process.wait().unwrap().success());
    assert_eq!(list_names(&mounts.first.join("faulty")), ["file", "new"]);
}
test_both_write_modes!(a_waiting_call_can_be_killed_or_completes_after_the_restart);

#[test]
fn system_calls_are_linearizable_under_random_faults() {
    if !require_fuse() {
        return;
    }
    let cluster = TestCluster::reserve(env!("CARGO_BIN_EXE_varve"), Default::default());
    let mut command = Command::new(env!("CARGO_BIN_EXE_varve"));
    command.args("chaos --mounts 3 --duration 15 --groups 1 --rate 200 --json".split(' '));
    command.arg("--dir").arg(cluster.get_directory());
    command.arg("--base-port").arg(cluster.get_base_port().to_string());
    let report = CommandOutput::capture(&mut command).expect_json();
    assert!(report["mount_operation_count"].as_u64().unwrap() > 50, "{report}");
}

fn a_dead_data_server_gives_an_error_and_never_zeros(write_mode: WriteMode) {
    let Some(mounts) =
        MountedCluster::start_unreplicated(&write_mode.extend_options(&["--timeout", "3"]))
    else {
        return;
    };
    let (path, other_path) = mounts.get_paths("file");
    let expected_bytes = generate_bytes(4, 32 << 20);
    fs::write(&path, &expected_bytes).unwrap();
    mounts.cluster.kill_server(ServerAddress::from_data_index(0)).unwrap();
    assert!([libc::EAGAIN, libc::EIO].contains(&get_errno(fs::read(&other_path).map(drop))));
    mounts.cluster.start_all().unwrap();
    wait_until("the mount reconnects", || {
        fs::read(&other_path).inspect(|bytes| assert!(*bytes == expected_bytes)).is_ok()
    });
}
test_both_write_modes!(a_dead_data_server_gives_an_error_and_never_zeros);

fn an_open_file_is_written_across_restarts_of_every_server(write_mode: WriteMode) {
    let Some(mounts) = MountedCluster::start_with_options(&write_mode.extend_options(&[])) else {
        return;
    };
    let other_path = mounts.second.join("file");
    let metadata_servers = (0..4).map(|index| MetadataServerId(index).into());
    let data_servers = (0..DATA_SERVER_COUNT as u16).map(ServerAddress::from_data_index);
    let servers: Vec<ServerAddress> = metadata_servers.chain(data_servers).collect();
    let expected_bytes = generate_bytes(5, servers.len() * 3_000_001);
    // Another process writes: this one could not start a server while it has unsynced writes,
    // because each new process closes the inherited descriptor, which syncs.
    let mut command = mounts.create_script("exec dd of=file bs=1M conv=fsync status=none");
    let mut writer = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    for (&server, bytes) in servers.iter().zip(expected_bytes.chunks(3_000_001)) {
        writer.stdin.as_mut().unwrap().write_all(bytes).unwrap();
        mounts.cluster.kill_server(server).unwrap();
        mounts.cluster.start_all().unwrap();
    }
    assert!(writer.wait().unwrap().success());
    assert!(fs::read(&other_path).unwrap() == expected_bytes);
}
test_both_write_modes!(an_open_file_is_written_across_restarts_of_every_server);
