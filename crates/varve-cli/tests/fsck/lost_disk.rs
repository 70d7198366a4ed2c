//! A server's disk is removed, replaced, and the namespace repaired.

use std::path::PathBuf;
use std::time::Duration;

use varve_client::{Error, PathChange};
use varve_cluster::testing::{CommandOutput, TestCluster, wait_until};
use varve_net::{AdminRequest, AdminResponse, Faults};
use varve_proto::*;

use crate::fixture::*;
use crate::load::Load;

/// Kills the server, and returns where its directory was moved to.
pub(crate) fn remove_disk(cluster: &TestCluster, index: u8) -> PathBuf {
    cluster.kill_server(MetadataServerId(index)).unwrap();
    let old_directory = cluster.get_scratch_path(format!("old-{index}"));
    std::fs::rename(cluster.get_server_directory(MetadataServerId(index)), &old_directory).unwrap();
    old_directory
}

fn run_replace_disk(cluster: &TestCluster, index: u8, options: &[&str]) -> CommandOutput {
    let directory = cluster.get_server_directory(MetadataServerId(index));
    let arguments =
        ["replace-disk", "--server", &index.to_string(), "--dir", directory.to_str().unwrap()];
    cluster.run_command(arguments.iter().chain(options))
}

/// The survivors may need a moment to notice that the old process has ended.
pub(crate) fn replace_disk(cluster: &TestCluster, index: u8, options: &[&str]) {
    wait_until("the disk is replaced", || {
        let output = run_replace_disk(cluster, index, options);
        assert!(output.exit_code == Some(0) || output.stderr.contains("is running"), "{output:#?}");
        output.exit_code == Some(0)
    });
    cluster.start_server(MetadataServerId(index)).unwrap();
}

#[tokio::test]
async fn repair_keeps_what_survived_and_lists_what_was_lost() {
    for index in 0..3 {
        let Fixture { cluster, tree } = Fixture::start().await;
        remove_disk(&cluster, index);
        replace_disk(&cluster, index, &[]);
        let dry_run = run_fsck(&cluster, &["--repair", "--dry-run"]);
        let report = run_fsck(&cluster, &["--repair"]);
        assert_eq!(report["clean"], true, "{report:#}");
        for key in ["lost_names", "incomplete_directories", "recovered"] {
            assert_eq!(dry_run["repair"][key], report["repair"][key]);
        }

        let new_tree = read_tree(&create_client(&cluster)).await;
        for (path, node) in &tree {
            let servers = match node {
                Node::Directory(directory) => directory.shards,
                Node::File(file) => file.inode.get_owner_shard().into(),
            };
            let is_present = new_tree.values().any(|other| other == node);
            assert_eq!(is_present, servers != ShardId(index).into(), "server {index}: {path}");
        }
        let expected_names = match index {
            0 => vec!["/one/a/b".into(), "/top".into()],
            1 => vec![format!("/one/#{}/b/c", tree["/one/a"].get_inode()), "/one".into()],
            _ => vec!["/one/a".into(), "/one/link".into(), "/two".into()],
        };
        let lost_names = list_strings(&report["repair"]["lost_names"]);
        assert_eq!(lost_names.len(), expected_names.len(), "{lost_names:?}");
        assert!(
            expected_names.iter().all(|name: &String| lost_names.contains(&name.as_str())),
            "{lost_names:?}"
        );
    }
}

#[tokio::test]
async fn inode_and_session_numbers_are_not_reused_after_repeated_replacements() {
    let cluster = start_cluster(3);
    let mut highest_numbers = (InodeId(0), SessionId(0));
    let mut old_requests = Vec::new();
    for round in 0..3 {
        let (client, path) = (create_client(&cluster), format!("/{round}/file"));
        client.mkdir(format!("/{round}"), 0o755, select_servers(&[2])).await.unwrap();
        let create =
            PathChange::Create { path: path.as_bytes(), file: NewFile::Regular, mode: 0o644 };
        let request =
            client.prepare_request(client.resolve_change(create).await.unwrap()).await.unwrap();
        client.submit_request(&request).await.unwrap();
        let inode = client.stat(&path).await.unwrap().node.get_inode();
        assert!(inode > highest_numbers.0 && request.id.session > highest_numbers.1);
        highest_numbers = (inode, request.id.session);
        for old_request in &old_requests {
            assert!(matches!(client.submit_request(old_request).await, Err(Error::Expired { .. })));
        }
        old_requests.push(request);
        std::fs::remove_dir_all(remove_disk(&cluster, 2)).unwrap();
        replace_disk(&cluster, 2, &[]);
        assert_eq!(run_fsck(&cluster, &["--repair"])["clean"], true);
    }
}

#[tokio::test]
async fn old_disk_is_refused_after_the_replacement() {
    let Fixture { cluster, .. } = Fixture::start().await;
    let old_directory = remove_disk(&cluster, 2);
    replace_disk(&cluster, 2, &[]);
    cluster.stop_all().unwrap();
    let directory = cluster.get_server_directory(MetadataServerId(2));
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(old_directory, directory).unwrap();
    for index in 0..2 {
        cluster.start_server(MetadataServerId(index)).unwrap();
    }
    // On a slow machine, the server may serve for a moment before it hears from a peer.
    _ = cluster.start_server(MetadataServerId(2));
    wait_until("the old disk is refused", || {
        std::fs::read_to_string(cluster.get_log_path(MetadataServerId(2)))
            .unwrap()
            .contains("an old copy")
    });
}

#[tokio::test]
async fn mistaken_replacement_changes_nothing() {
    let Fixture { cluster, tree } = Fixture::start().await;
    let new_directory = cluster.get_scratch_path("new");
    let replace_server = |index| {
        cluster.run_command([
            "replace-disk",
            "--server",
            index,
            "--dir",
            new_directory.to_str().unwrap(),
        ])
    };
    replace_server("2").expect_failure(1, &["metadata server 2 is running"]);
    replace_server("9").expect_failure(1, &["lists metadata servers 0 to 2"]);
    cluster.kill_server(MetadataServerId(2)).unwrap();
    run_replace_disk(&cluster, 2, &[]).expect_failure(1, &["is not empty"]);
    cluster.kill_server(MetadataServerId(1)).unwrap();
    replace_server("2").expect_failure(75, &["metadata server 1 is unreachable"]);
    cluster.start_all().unwrap();
    assert_eq!(read_tree(&create_client(&cluster)).await, tree);
}

#[tokio::test]
async fn both_root_replicas_are_lost_together() {
    let Fixture { cluster, tree } = Fixture::start().await;
    remove_disk(&cluster, 0);
    remove_disk(&cluster, 1);
    replace_disk(&cluster, 0, &["--also-lost", "1"]);
    replace_disk(&cluster, 1, &[]);
    let report = run_fsck(&cluster, &["--repair"]);
    assert_eq!(report["clean"], true, "{report:#}");
    assert!(list_strings(&report["repair"]["incomplete_directories"]).contains(&"/"));
    let path = format!("/lost+found/#{}/file", tree["/two"].get_inode());
    assert_eq!(read_tree(&create_client(&cluster)).await[&path], tree["/two/file"]);
}

/// With two servers, the coordinator is the only acceptor, so the participant cannot decide alone.
#[tokio::test]
async fn acknowledged_transaction_of_a_lost_coordinator_is_committed() {
    let cluster = start_cluster(2);
    let client = create_client(&cluster);
    let set_withholding = |is_withholding_outcomes| {
        AdminRequest::SetFaults(Faults { is_withholding_outcomes, ..Faults::default() })
    };
    send_admin_request(&cluster, 1, set_withholding(true)).await;
    let created = client.mkdir("/kept", 0o755, select_servers(&[1])).await.unwrap();
    remove_disk(&cluster, 0);
    loop {
        let response = send_admin_request(&cluster, 1, AdminRequest::GetStatus).await;
        let AdminResponse::Status { status, .. } = response else { panic!("{response:?}") };
        assert_eq!(status.undecided_count, 1);
        if status.unreachable_peers == [ShardId(0)] {
            break;
        }
    }
    send_admin_request(&cluster, 1, set_withholding(false)).await;

    replace_disk(&cluster, 0, &[]);
    let report = run_fsck(&cluster, &["--repair"]);
    assert_eq!(
        (&report["clean"], &report["repair"]["lost_names"]),
        (&true.into(), &serde_json::json!([]))
    );
    assert_eq!(client.stat("/kept").await.unwrap().node, Node::Directory(created.handle));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_is_lost_replaced_and_repaired_under_load() {
    let cluster = start_cluster(4);
    let client = create_client(&cluster);
    let load = Load::start(&client.with_timeout(Duration::from_secs(10))).await;
    delay_peer_input(&cluster, 1).await;
    for index in [3, 0, 2] {
        wait_until("the load runs", || run_fsck(&cluster, &[])["half_applied_count"] != 0);
        remove_disk(&cluster, index);
        replace_disk(&cluster, index, &[]);
        let report = run_fsck(&cluster, &["--repair"]);
        assert_eq!(report["clean"], true, "{report:#}");
    }
    drop(load);
    wait_until("all transactions are settled", || {
        let status = cluster.run_command(["status", "--json"]).expect_json();
        status["servers"].as_array().unwrap().iter().all(|it| it["unsettled_count"] == 0)
    });
    assert_eq!(list_faults(&run_fsck(&cluster, &[])), [""; 0]);
}

#[tokio::test]
async fn replaced_root_server_finds_every_root_entry_before_the_repair() {
    // Inline entries, entries with keys of their own, and more than one page of those.
    for (index, entry_count) in [(0, 5), (1, 100), (0, 17_000)] {
        let cluster = start_cluster(3);
        let client = create_client(&cluster);
        let paths = Vec::from_iter((0..entry_count).map(|entry| format!("/{entry}")));
        let mkdirs = paths.iter().map(|path| client.mkdir(path, 0o755, select_servers(&[2])));
        let created = futures::future::try_join_all(mkdirs).await.unwrap();
        remove_disk(&cluster, index);
        replace_disk(&cluster, index, &[]);
        assert_eq!(list_faults(&run_fsck(&cluster, &[])), [""; 0]);

        cluster.kill_server(MetadataServerId(1 - index)).unwrap();
        let client = create_client(&cluster);
        let found = futures::future::try_join_all(paths.iter().map(|path| client.stat(path)));
        let nodes = found.await.unwrap().into_iter().map(|attributes| attributes.node);
        assert!(nodes.eq(created.iter().map(|created| Node::Directory(created.handle))));
    }
}

#[test]
fn disk_of_a_server_that_is_cut_off_from_its_peers_is_not_replaced() {
    let specification =
        varve_cluster::ClusterSpecification { metadata_server_count: 3, ..Default::default() };
    let mut cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), specification);
    cluster.metadata_server_arguments.push("--enable-fault-injection".into());
    cluster.start_all().unwrap();
    let (server, directory) = (MetadataServerId(2), cluster.get_scratch_path("new"));
    let disconnected_peers = cluster.list_metadata_servers().unwrap();
    cluster.set_faults(server, Faults { disconnected_peers, ..Faults::default() }).unwrap();
    let replace_disk = |options: &[&str]| {
        let arguments = ["replace-disk", "--server", "2", "--dir", directory.to_str().unwrap()];
        cluster.run_command(arguments.iter().chain(options))
    };
    let confirmation = ["--confirm-stopped", "2"];
    replace_disk(&[]).expect_failure(1, &["is running"]);
    cluster.signal_server(server, varve_cluster::Signal::STOP).unwrap();
    replace_disk(&[]).expect_failure(1, &[&confirmation.join(" ")]);
    wait_until("the disk is replaced", || replace_disk(&confirmation).exit_code == Some(0));
}
