//! `varve cluster start`, `stop` and `restart`.

use std::fs;
use std::net::TcpListener;
use std::process::{Command, Stdio};

use varve_cluster::testing::{CommandOutput, TestCluster, require_fuse, wait_until};
use varve_cluster::{ClusterSpecification, Signal};
use varve_proto::MetadataServerId;

use crate::support::PROGRAM;

fn reserve_cluster() -> TestCluster {
    let specification = ClusterSpecification {
        metadata_server_count: 3,
        data_server_count: 1,
        ..Default::default()
    };
    TestCluster::reserve(PROGRAM, specification)
}

fn create_cluster_command(cluster: &TestCluster, verb: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["cluster", verb, "--dir"]).arg(cluster.get_directory());
    command
}

fn create_start_command(cluster: &TestCluster) -> Command {
    let mut command = create_cluster_command(cluster, "start");
    command.args(["--metadata-servers", "3", "--data-servers", "1", "--base-port"]);
    command.arg(cluster.get_base_port().to_string());
    command
}

fn run_start(cluster: &TestCluster) -> CommandOutput {
    CommandOutput::capture(&mut create_start_command(cluster))
}

fn run_stop(cluster: &TestCluster) -> CommandOutput {
    CommandOutput::capture(&mut create_cluster_command(cluster, "stop"))
}

fn list_pids(cluster: &TestCluster) -> Vec<Option<u32>> {
    cluster.list_servers().unwrap().into_iter().map(|server| cluster.get_pid(server)).collect()
}

#[test]
fn start_creates_the_documented_files_and_starts_only_stopped_servers() {
    let cluster = reserve_cluster();
    run_start(&cluster).expect_success();
    for name in ["cluster.toml", "mds-0", "mds-2.pid", "mds-2.log", "data-0", "data-0.pid"] {
        assert!(cluster.get_directory().join(name).exists(), "{name}");
    }
    cluster.run_successfully(["mkdir", "/kept"]);
    assert!(cluster.run_successfully(["layout", "/kept"]).contains("servers: 0,1,2\n"));

    let first_pids = list_pids(&cluster);
    // No wait for the exit, as in a script.
    cluster.signal_server(MetadataServerId(1), Signal::KILL).unwrap();
    CommandOutput::capture(&mut create_cluster_command(&cluster, "start")).expect_success();
    let second_pids = list_pids(&cluster);
    for (index, (first, second)) in first_pids.iter().zip(&second_pids).enumerate() {
        assert!(second.is_some());
        assert_eq!(first != second, index == 1, "server {index}");
    }

    cluster.signal_server(MetadataServerId(2), Signal::STOP).unwrap();
    run_stop(&cluster).expect_success();
    for pid in second_pids.into_iter().flatten() {
        let command_line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        assert!(command_line.is_empty(), "process {pid} still runs");
    }
    run_stop(&cluster).expect_success();
    run_start(&cluster).expect_success();
    assert_eq!(cluster.run_successfully(["ls", "/"]), "kept\n");
}

#[test]
fn start_mounts_once_and_stop_unmounts() {
    if !require_fuse() {
        return;
    }
    let cluster = reserve_cluster();
    let mount_point = cluster.get_scratch_path("mount point");
    for _ in 0..2 {
        CommandOutput::capture(create_start_command(&cluster).arg("--mount").arg(&mount_point))
            .expect_success();
    }
    assert_eq!(cluster.list_mount_points().unwrap(), [mount_point.canonicalize().unwrap()]);
    fs::write(mount_point.join("file"), "contents").unwrap();
    assert_eq!(cluster.run_successfully(["cat", "/file"]), "contents");

    run_stop(&cluster).expect_success();
    assert_eq!(mount_point.read_dir().unwrap().count(), 0);
}

#[test]
fn concurrent_starts_create_one_cluster() {
    let cluster = reserve_cluster();
    let spawn_start = || create_start_command(&cluster).stderr(Stdio::piped()).spawn().unwrap();
    for child in [spawn_start(), spawn_start(), spawn_start()] {
        CommandOutput::from(child.wait_with_output().unwrap()).expect_success();
    }
    assert!(list_pids(&cluster).iter().all(Option::is_some));
}

#[test]
fn a_reused_pid_is_neither_signalled_nor_taken_for_a_server() {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    let mut other_process = Command::new("sleep").arg("600").spawn().unwrap();
    for verb in ["start", "stop"] {
        cluster.kill_server(MetadataServerId(0)).unwrap();
        cluster.kill_server(MetadataServerId(1)).unwrap();
        fs::write(cluster.get_pid_path(MetadataServerId(0)), other_process.id().to_string())
            .unwrap();
        fs::write(cluster.get_pid_path(MetadataServerId(1)), "-1").unwrap();
        CommandOutput::capture(&mut create_cluster_command(&cluster, verb)).expect_success();
        assert!(list_pids(&cluster).iter().all(|pid| pid.is_some() == (verb == "start")));
    }
    assert_eq!(other_process.try_wait().unwrap(), None);
    other_process.kill().unwrap();
    other_process.wait().unwrap();
}

#[test]
fn an_emptied_server_is_reported_and_never_reformatted() {
    let cluster = reserve_cluster();
    run_start(&cluster).expect_success();
    run_stop(&cluster).expect_success();
    let server_directory = cluster.get_server_directory(MetadataServerId(2));
    fs::remove_dir_all(&server_directory).unwrap();
    run_start(&cluster).expect_failure(1, &["metadata server 2", "mds-2", "not formatted"]);
    assert!(!server_directory.exists());
    assert!(cluster.get_pid(MetadataServerId(0)).is_some());
}

#[test]
fn a_lost_cluster_file_is_reported_and_the_servers_can_still_be_stopped() {
    let cluster = reserve_cluster();
    run_start(&cluster).expect_success();
    cluster.run_successfully(["mkdir", "/kept"]);
    let backup_path = cluster.get_scratch_path("backup.toml");
    fs::rename(cluster.get_config_path(), &backup_path).unwrap();
    run_stop(&cluster).expect_success();
    assert_eq!(cluster.get_pid(MetadataServerId(0)), None);
    run_start(&cluster).expect_failure(1, &["cluster.toml does not"]);

    fs::rename(&backup_path, cluster.get_config_path()).unwrap();
    run_start(&cluster).expect_success();
    assert_eq!(cluster.run_successfully(["ls", "/"]), "kept\n");
}

#[test]
fn an_interrupted_creation_is_repeated() {
    let mut cluster = reserve_cluster();
    // `false` stands for a format that fails, for example on a full disk.
    let program = std::mem::replace(&mut cluster.program, "false".into());
    let specification = ClusterSpecification {
        metadata_server_count: 2,
        base_port: Some(cluster.get_base_port()),
        ..Default::default()
    };
    assert!(cluster.create_files(specification).is_err());
    fs::create_dir_all(cluster.get_server_directory(MetadataServerId(0)).join("log")).unwrap();
    cluster.program = program;
    run_start(&cluster).expect_success();
    assert_eq!(list_pids(&cluster).len(), 4);
}

#[test]
fn an_occupied_port_is_named() {
    let cluster = reserve_cluster();
    let port = cluster.get_base_port() + 1;
    let listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
    run_start(&cluster).expect_failure(1, &[&port.to_string(), "in use"]);
    assert_eq!(cluster.get_directory().read_dir().unwrap().count(), 0);

    drop(listener);
    wait_until("the port is free", || run_start(&cluster).exit_code == Some(0));
    run_stop(&cluster).expect_success();
    let _listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
    run_start(&cluster).expect_failure(1, &["metadata server 1", &port.to_string(), "in use"]);
}

#[test]
fn two_clusters_without_a_base_port_run_side_by_side() {
    let clusters = [reserve_cluster(), reserve_cluster()];
    let outputs = clusters.each_ref().map(|cluster| {
        let mut command = create_cluster_command(cluster, "start");
        CommandOutput::capture(command.args(["--metadata-servers", "1", "--data-servers", "0"]))
    });
    assert!(outputs[1].stderr.contains("default ports from 7400 are in use"), "{outputs:?}");
    clusters[0].run_successfully(["mkdir", "/first"]);
    assert_eq!(clusters[1].run_successfully(["ls", "/"]), "");
}

#[test]
fn options_that_contradict_the_cluster_are_refused() {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    let run_with_options = |options: [&str; 2]| {
        CommandOutput::capture(create_cluster_command(&cluster, "start").args(options))
    };
    run_with_options(["--metadata-servers", "1"]).expect_failure(1, &["the cluster has 2"]);
    run_with_options(["--metadata-servers", "0"]).expect_failure(2, &["1..=128"]);
    run_with_options(["--metadata-servers", "129"]).expect_failure(2, &["1..=128"]);
}

#[test]
fn a_second_server_on_one_directory_is_refused() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    cluster.run_successfully(["mkdir", "/kept"]);
    let directory = cluster.get_server_directory(MetadataServerId(0));
    let directory = directory.to_str().unwrap();
    cluster
        .run_command(["mds", "--server", "0", "--dir", directory])
        .expect_failure(1, &[directory, "in use by another server"]);
    cluster
        .run_command(["format", "--server", "0", "--dir", directory])
        .expect_failure(1, &[directory, "not empty"]);
    assert_eq!(cluster.run_successfully(["ls", "/"]), "kept\n");
}
