//! The commands that operate a replicated cluster.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use serde_json::json;
use varve_client::Client;
use varve_cluster::testing::{TestCluster, wait_until};
use varve_cluster::{ClusterSpecification, Redundancy};
use varve_net::{FRAME_HEADER_BYTES, ServerKind};
use varve_proto::{MetadataServerId, WIRE_VERSIONS};

use crate::support::tls_proxy::TlsProxy;
use crate::support::*;

#[test]
fn invalid_replication_options_are_refused() {
    let specification = ClusterSpecification { metadata_server_count: 4, ..Default::default() };
    let cluster = TestCluster::reserve(PROGRAM, specification);
    for (options, exit_code, expected_text) in [
        ("--metadata-servers 3 --replicas 3", 1, "needs 4 metadata servers"),
        ("--replicas 5", 1, "needs 5 metadata servers"),
        ("--replicas 0", 2, "--replicas"),
        ("--replicas 1 --shards 8", 1, "initial_shard_count is 8"),
        ("--replicas 3 --shards 2", 1, "initial_shard_count is 2"),
    ] {
        let line = format!("start --base-port {} {options}", cluster.get_base_port());
        run_cluster_command(&cluster, &line).expect_failure(exit_code, &[expected_text]);
    }
    assert_eq!(cluster.get_directory().read_dir().unwrap().count(), 0);
}

#[test]
fn status_names_each_shard_that_lacks_a_copy() {
    let cluster = start_cluster(4);
    wait_until_healthy(&cluster);
    assert!(cluster.run_successfully(["status"]).contains("4 of 4 metadata shards have all 3"));
    cluster.kill_server(MetadataServerId(0)).unwrap();
    wait_for_redundancy(&cluster, "all shards serve", Redundancy::is_serving);
    let status = read_status(&cluster);
    assert_eq!(status["healthy"], false);
    assert_eq!(status["servers"][0]["state"], "down");
    assert_eq!(status["shards"][0]["in_sync"], json!([1, 2]));
    let problems = status["problems"].as_array().unwrap();
    assert!(problems.contains(&json!("shard 0 has 2 of 3 copies")), "{problems:?}");

    let directory = cluster.get_scratch_path("disk");
    let arguments = ["replace-disk", "--server", "0", "--dir", directory.to_str().unwrap()];
    cluster.run_command(arguments).expect_failure(1, &["varve format"]);
}

#[test]
fn rolling_restart_fails_no_call() {
    let cluster = start_cluster(4);
    let load = Load::start_jobs(&cluster);
    run_cluster_command(&cluster, "restart").expect_success();
    load.verify_jobs(&cluster);
}

#[test]
fn stopped_cluster_starts_again() {
    let cluster = start_cluster(4);
    let load = Load::start_jobs(&cluster);
    for command in ["stop", "start"] {
        run_cluster_command(&cluster, command).expect_success();
    }
    load.verify_jobs(&cluster);
}

#[test]
fn added_server_takes_its_share_and_allows_a_removal() {
    let cluster = start_cluster(4);
    let load = Load::start_jobs(&cluster);
    cluster.run_command(["drain-server", "0"]).expect_failure(1, &["needs 4 active"]);
    cluster.run_command(["drain-server", "9"]).expect_failure(1, &["no metadata server 9"]);
    run_cluster_command(&cluster, "grow --metadata-servers 5").expect_success();
    wait_for_redundancy(&cluster, "the added server holds three copies", |redundancy| {
        redundancy.map.groups.iter().filter(|entry| entry.has_member(MetadataServerId(4))).count()
            == 3
    });

    cluster.run_successfully(["remove-server", "0"]);
    cluster.kill_server(MetadataServerId(0)).unwrap();
    std::fs::remove_dir_all(cluster.get_server_directory(MetadataServerId(0))).unwrap();
    wait_until_healthy(&cluster);
    assert_eq!(read_status(&cluster)["servers"][0]["state"], "removed");
    cluster.run_command(["set-replicas", "1"]).expect_failure(1, &["needs 5 active"]);
    run_cluster_command(&cluster, "start").expect_success();
    load.verify_jobs(&cluster);
}

#[test]
fn command_whose_cluster_file_predates_the_return_of_a_removed_server_sees_its_copies() {
    let cluster = start_cluster(5);
    let mut config = cluster.load_config().unwrap();
    let mut save_config = |is_removed| {
        config.metadata_servers[4].is_removed = is_removed;
        config.save_file(&cluster.get_config_path()).unwrap();
    };
    save_config(true);
    wait_for_redundancy(&cluster, "all copies are reported", varve_cluster::Redundancy::is_settled);
    save_config(false);
}

#[test]
fn replica_count_of_a_running_cluster_changes() {
    let cluster = TestCluster::start(PROGRAM, 4, 0);
    let load = Load::start_jobs(&cluster);
    cluster.run_successfully(["set-replicas", "3"]);
    assert_eq!(cluster.load_config().unwrap().replica_count, 3);
    // The clients have read the cluster file before the change.
    cluster.erase_disk(MetadataServerId(1)).unwrap();
    load.wait_for_progress();
    cluster.start_all().unwrap();

    cluster.run_successfully(["set-replicas", "1"]);
    let shards = fetch_redundancy(&cluster).list_shards();
    assert!(shards.iter().all(|shard| shard.in_sync.len() == 1), "{shards:?}");
    cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap();
    cluster.start_all().unwrap();
    load.verify_jobs(&cluster);
}

#[test]
fn shard_that_lost_two_copies_in_a_power_loss_needs_explicit_recovery() {
    let cluster = start_cluster(6);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    cluster.run_successfully(["touch", "/directory/file"]);
    assert!(cluster.run_successfully(["recover"]).contains("nothing to recover"));
    let [first, second, survivor] = get_first_targets(&cluster);
    let mut servers = cluster.list_servers().unwrap();
    cluster.kill_servers(&servers).unwrap();
    servers.retain(|server| ![first.into(), second.into()].contains(server));
    cluster.start_servers(&servers).unwrap();

    let output = cluster.run_command(["recover"]);
    output.expect_failure(1, &["start or reconnect those whose disks", "--accept-data-loss"]);
    assert!(output.stdout.contains(&format!("longest log is on server {survivor}")), "{output:?}");
    assert!(cluster.run_successfully(["status"]).contains("shard 0 has no leader"));
    cluster.run_successfully(["recover", "--accept-data-loss"]);
    assert_eq!(cluster.run_successfully(["ls", "/directory"]), "file\n");
    cluster.run_successfully(["fsck"]);
}

#[test]
fn shard_recovers_from_a_copy_that_lacks_changes_and_reuses_no_inode_number() {
    let cluster = start_cluster(6);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    cluster.run_successfully(["touch", "/directory/kept"]);
    let [first, second, survivor] = get_first_targets(&cluster);
    // The copy ends amid transactions, which the others then settle and forget.
    let load = Load::start_jobs(&cluster);
    cluster.kill_server(survivor).unwrap();
    load.verify_jobs(&cluster);
    let create_file = |path| {
        cluster.run_successfully(["touch", path]);
        cluster.run_command(["stat", "--json", path]).expect_json()["inode"].as_u64().unwrap()
    };
    let lost_inode = create_file("/directory/lost");
    let lost_servers = [first.into(), second.into()];
    cluster.kill_servers(&lost_servers).unwrap();
    lost_servers.iter().for_each(|&server| cluster.erase_disk(server).unwrap());
    cluster.start_servers(&[first, second, survivor].map(Into::into)).unwrap();

    let output = cluster.run_successfully(["recover", "--accept-data-loss"]);
    assert!(output.contains("The changes that it lacks are lost"), "{output}");
    assert_eq!(cluster.run_successfully(["ls", "/directory"]), "kept\n");
    assert!(create_file("/directory/new") > lost_inode);
    cluster.run_command(["fsck", "--repair"]);
    cluster.run_successfully(["fsck"]);
    cluster.run_successfully(["rm", "-r", "/scratch", "/archive"]);
    wait_until_healthy(&cluster);
}

/// A rotation of the credentials also ends all of a command's connections.
#[test]
fn data_command_waits_for_its_connections() {
    let cluster = TestCluster::start(PROGRAM, 1, 2);
    let is_cut = Arc::new(AtomicBool::new(true));
    let filter_state = is_cut.clone();
    let proxy = TlsProxy::start(&cluster, ServerKind::Data, move |_| !filter_state.load(Relaxed));
    let arguments = ["set-data-replicas", "2", "--config", proxy.get_config_path(), "--timeout"];
    let output = cluster.run_command(arguments.into_iter().chain(["1"]));
    output.expect_failure(1, &["0 of 2 data servers have confirmed"]);

    let mut command = cluster.create_command();
    let mut process = command.args(arguments).arg("120").stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    let line = lines.next().unwrap().unwrap();
    is_cut.store(false, Relaxed);
    assert!(process.wait().unwrap().success(), "{line}");
}

/// As one that was removed during `upgrade finalize`, and is then readmitted.
#[test]
fn data_server_of_the_previous_release_is_down_after_finalize() {
    let specification = ClusterSpecification {
        metadata_server_count: 1,
        data_server_count: 1,
        ..Default::default()
    };
    let cluster = TestCluster::create(PROGRAM, specification);
    cluster.keep_previous_format();
    cluster.start_all().unwrap();
    let proxy = TlsProxy::start(&cluster, ServerKind::Data, |chunk| {
        let versions = [WIRE_VERSIONS.max, WIRE_VERSIONS.min].map(u32::to_le_bytes);
        if chunk.is_reply
            && let Some(payload) = chunk.bytes.get_mut(FRAME_HEADER_BYTES..)
            && payload.starts_with(versions.as_flattened())
        {
            payload[..4].copy_from_slice(&versions[1]);
        }
        true
    });
    // The repair worker must use the proxy too.
    std::fs::copy(proxy.get_config_path(), cluster.get_config_path()).unwrap();
    cluster.stop_server(MetadataServerId(0)).unwrap();
    cluster.start_server(MetadataServerId(0)).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let client = Client::from_cluster_file(proxy.get_config_path()).unwrap();
    let is_up = || {
        runtime.block_on(client.get_cluster_status());
        runtime.block_on(client.get_data_server_statuses())[0].is_ok()
    };
    let check_status =
        || cluster.run_command(["status", "--check", "--config", proxy.get_config_path()]);
    wait_until("the server is up", is_up);
    wait_until("the cluster is healthy", || check_status().exit_code == Some(0));

    cluster.run_successfully(["upgrade", "finalize"]);
    wait_until("the running client has closed its connection", || !is_up());
    wait_until("`status` names the cause", || {
        let output = check_status();
        assert_eq!(output.exit_code, Some(1), "{output:?}");
        output.stdout.contains("supports only format 5, but format 6 is active")
    });
    wait_until("the worker agrees", || read_status(&cluster)["unscanned_shard_count"] == 0);
}
