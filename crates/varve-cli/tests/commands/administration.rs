//! Root squash, rolling restarts, and setup on many machines.

use std::fs;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use varve_client::{Client, Connector};
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::{CommandOutput, TestCluster, wait_until};
use varve_net::Role;
use varve_proto::{AttributeChanges, Credentials, Errno, LayoutRequest, MetadataServerId};

use crate::support::{
    BackgroundCommand, ClimateLoad, PROGRAM, block_on, create_root_command, read_status, run_lines,
    sort_lines,
};

#[test]
fn servers_squash_root_whatever_the_clients_cluster_file_says() {
    let specification =
        ClusterSpecification { metadata_server_count: 3, root_squash: true, ..Default::default() };
    let cluster = TestCluster::create(PROGRAM, specification);
    cluster.start_all().unwrap();
    let mut config = cluster.load_config().unwrap();
    config.root_squash = false;
    block_on(async {
        let connect_as_root = |role| -> Client {
            let connector = Connector::with_role(config.clone(), role).unwrap();
            connector.create_client(Default::default()).with_credentials(Credentials::default())
        };
        let (root, administrator) = (connect_as_root(Role::Client), connect_as_root(Role::Server));
        let user = root.with_credentials(Credentials::new(1000, 1000, Vec::new()));
        user.mkdir("/private", 0o700, LayoutRequest::Default).await.unwrap();
        user.create("/public", 0o644).await.unwrap();

        assert_eq!(root.create("/private/f", 0o644).await.unwrap_err(), Errno::EACCES);
        assert_eq!(root.read_directory("/private").await.unwrap_err(), Errno::EACCES);
        assert_eq!(root.chmod("/public", 0o777).await.unwrap_err(), Errno::EPERM);
        assert_eq!(root.unlink("/public").await.unwrap_err(), Errno::EPERM);
        let permissions = root.create("/by-root", 0o644).await.unwrap().permissions;
        assert_eq!((permissions.uid, permissions.gid), (65534, 65534));
        let changes = AttributeChanges { uid: Some(0), ..Default::default() };
        assert_eq!(root.set_attributes("/by-root", changes).await.unwrap_err(), Errno::EPERM);

        assert_eq!(administrator.create("/private/f", 0o644).await.unwrap().permissions.uid, 0);
        futures::join!(root.close(), administrator.close());
    });

    let run_as_root = |line: &str| CommandOutput::capture(&mut create_root_command(&cluster, line));
    run_as_root("chown -R 7:8 /private").expect_failure(1, &["'/private'", "EPERM"]);
    run_as_root("chown -R 7:8 /private --admin").expect_success();
    assert_eq!(run_as_root("stat -c %u:%g /private/f --admin").expect_success(), "7:8\n");

    // A refusal ends the removal of its own subtree only.
    run_as_root("mkdir -p /tree/a/locked /tree/b").expect_success();
    run_as_root("touch /tree/a/locked/f /tree/a/f /tree/b/f").expect_success();
    run_as_root("chmod 500 /tree/a/locked").expect_success();
    run_as_root("rm -r /tree").expect_failure(1, &["'/tree/a/locked/f'", "EACCES"]);
    let expected_paths = ["/tree", "/tree/a", "/tree/a/locked", "/tree/a/locked/f"];
    assert_eq!(sort_lines(&run_as_root("find /tree").expect_success()), expected_paths);
}

#[test]
fn a_rolling_restart_under_load_gives_no_client_an_error() {
    let cluster = TestCluster::start(PROGRAM, 4, 2);
    let contents: Vec<_> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let local_path = cluster.get_scratch_path("contents");
    fs::write(&local_path, &contents).unwrap();
    let servers = cluster.list_servers().unwrap();
    let list_pids = || servers.iter().map(|&server| cluster.get_pid(server).unwrap());
    let initial_pids: Vec<_> = list_pids().collect();

    let mut load = ClimateLoad::start(&cluster);
    load.wait_for_progress();
    std::thread::scope(|scope| {
        let line = format!("cluster restart --dir {}", cluster.get_directory().display());
        let restart = scope.spawn({
            let cluster = &cluster;
            move || run_lines(cluster, &[&line])
        });
        // Unlike the load generator, these commands have the default timeout and repeat nothing.
        while !restart.is_finished() {
            let copy_line = format!("cp {} varve:/run/output", local_path.display());
            run_lines(
                &cluster,
                &["mkdir /run", &copy_line, "mv /run/output /output", "rmdir varve:/run"],
            );
            let output = cluster.create_command().args(["cat", "/output"]).output().unwrap();
            assert!(output.stdout == contents, "{}", String::from_utf8_lossy(&output.stderr));
            load.wait_for_progress();
        }
    });
    load.check_report();
    assert!(list_pids().all(|pid| !initial_pids.contains(&pid)));
    run_lines(&cluster, &["fsck"]);
}

#[test]
fn sigterm_stops_a_loaded_server_with_status_0() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    cluster.stop_server(MetadataServerId(2)).unwrap();
    let line = format!(
        "mds --server 2 --dir {}",
        cluster.get_server_directory(MetadataServerId(2)).display()
    );
    let mut server = BackgroundCommand::spawn_line(&cluster, &line);
    wait_until("the server is up", || read_status(&cluster)["servers"][2]["state"] == "up");
    let mut load = ClimateLoad::start(&cluster);
    load.wait_for_progress();

    kill_process(Pid::from_child(server.get_child()), Signal::TERM).unwrap();
    server.wait_for_output().expect_success();
    cluster.start_server(MetadataServerId(2)).unwrap();
    load.check_report();
}

#[test]
fn the_setup_recipe_works_in_network_namespaces() {
    let cluster = TestCluster::reserve(PROGRAM, Default::default());
    // All hosts, addresses and processes end with the script's namespaces.
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]);
    command.args(["bash", "-c", include_str!("many_machines.sh"), "bash", PROGRAM]);
    let output = CommandOutput::capture(command.current_dir(cluster.get_directory()));
    assert!(output.expect_success().ends_with("All checks passed.\n"));
}
