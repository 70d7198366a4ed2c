//! `varve recover`: unresponsive members, and rejected, damaged or old copies.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use varve_cluster::testing::{TestCluster, expect_failure, wait_until};
use varve_cluster::{ClusterSpecification, LocalCluster, Redundancy, Signal};
use varve_net::{AdminRequest, FRAME_HEADER_BYTES, Faults, ServerKind};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{MetadataServerId, MetadataServerSet, ShardId};
use varve_replica::{GroupEntry, ReplicationRequest};

use crate::damaged_stores::{assert_files_exist, create_files, find_table, flip_bit, is_healthy};
use crate::support::tls_proxy::TlsProxy;
use crate::support::*;

#[test]
fn unresponsive_member_needs_a_confirmation_and_its_rejected_copy_stays_usable() {
    let cluster = start_cluster(6);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    cluster.run_successfully(["touch", "/directory/kept"]);
    wait_until_healthy(&cluster);
    let [lost, unresponsive, outdated] = get_first_targets(&cluster);
    cluster.kill_server(outdated).unwrap();
    cluster.run_successfully(["touch", "/directory/rejected"]);
    cluster.signal_server(unresponsive, Signal::STOP).unwrap();
    cluster.kill_server(lost).unwrap();
    cluster.start_server(outdated).unwrap();

    let option = format!("--confirm-stopped {unresponsive}\n");
    cluster
        .run_command(["recover", "--accept-data-loss"])
        .expect_failure(1, &["Reconnect or restart them", &option]);
    cluster.run_successfully(
        ["recover", "--accept-data-loss"].into_iter().chain(option.split_whitespace()),
    );
    cluster.signal_server(unresponsive, Signal::CONT).unwrap();
    assert_eq!(cluster.run_successfully(["ls", "/directory"]), "kept\n");

    let epoch = fetch_redundancy(&cluster).map.groups[0].recovery_epoch;
    let directory = cluster.get_server_directory(unresponsive);
    let saved = directory.join(format!("rejected/shard-0-epoch-{epoch}"));
    wait_until("the rejected copy is saved", || saved.exists());
    let records = cluster.run_successfully(["log".as_ref(), "dump".as_ref(), saved.as_os_str()]);
    assert!(records.contains("rejected"), "{records}");
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "all have rejoined and vote", |redundancy| {
        let map = &redundancy.map;
        redundancy.is_settled() && map.voters.len() == 6 && map.next_voters.is_none()
    });

    // A server can start on the saved directory, and then offers it for a recovery.
    let mut servers = get_first_targets(&cluster).to_vec();
    servers.extend((!servers.contains(&unresponsive)).then_some(unresponsive));
    let servers = Vec::from_iter(servers.into_iter().map(Into::into));
    cluster.kill_servers(&servers).unwrap();
    let moved = cluster.get_directory().join("saved");
    std::fs::rename(saved, &moved).unwrap();
    servers.iter().for_each(|&server| cluster.erase_disk(server).unwrap());
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(moved, directory).unwrap();
    cluster.start_servers(&servers).unwrap();
    let report = cluster.run_command(["recover"]).stdout;
    // If placement has moved the shard off that server, four of the six voters have lost their maps.
    let state = if servers.len() == 4 { "possibly outdated" } else { "not in sync" };
    assert!(
        report.contains(&format!("server {unresponsive}: {state}, epoch {}", epoch.0 - 1)),
        "{report}"
    );
}

fn start_settled_cluster(metadata_server_count: usize) -> TestCluster {
    let specification =
        ClusterSpecification { metadata_server_count, replica_count: 3, ..Default::default() };
    let cluster = start_specified_cluster(specification);
    wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled);
    cluster
}

/// Repeats `recover --accept-data-loss` with `options` until its stderr has `expected_text`.
#[track_caller]
fn run_recovery_until(cluster: &TestCluster, options: &[&str], expected_text: &str) {
    wait_until(&format!("`recover` reports {expected_text:?}"), || {
        let output = cluster.run_command([&["recover", "--accept-data-loss"], options].concat());
        println!("{output:?}");
        output.stderr.contains(expected_text)
    });
}

/// After a power loss, the only running member of shard 0 has a bad block that it has not read.
fn start_cluster_with_damaged_survivor() -> TestCluster {
    let cluster = start_settled_cluster(6);
    let members @ [first, second, survivor] = get_first_targets(&cluster);
    create_files(&cluster, &members);
    let all_servers = cluster.list_metadata_servers().unwrap();
    cluster.kill_running_servers(all_servers).unwrap();
    flip_bit(&find_table(&cluster, survivor).unwrap(), |size| size / 4);
    cluster.start_metadata_servers(all_servers - first.into() - second.into()).unwrap();
    cluster
}

#[test]
fn copy_with_an_unread_bad_block_is_not_recovered_without_consent() {
    let cluster = start_cluster_with_damaged_survivor();
    let output = cluster.run_command(["recover", "--accept-data-loss"]);
    assert_ne!(output.exit_code, Some(0), "{output:?}");
    run_recovery_until(&cluster, &[], "--accept-damage 0\n");
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "the copy is repaired", is_healthy);
    assert_files_exist(&cluster);
}

#[test]
fn accepted_damage_is_announced_and_repaired_when_an_intact_copy_returns() {
    let cluster = start_cluster_with_damaged_survivor();
    run_recovery_until(&cluster, &[], "--accept-damage 0\n");
    let report =
        cluster.run_successfully(["recover", "--accept-data-loss", "--accept-damage", "0"]);
    assert!(report.contains("give EIO, and `varve fsck` cannot run"), "{report}");
    cluster.run_command(["ls", "/files"]).expect_failure(1, &["EIO"]);
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "the copy is repaired", is_healthy);
    assert_files_exist(&cluster);
}

#[test]
fn shard_without_a_running_copy_is_not_fenced() {
    let cluster = start_settled_cluster(8);
    let groups = fetch_redundancy(&cluster).map.groups.clone();
    let sets =
        Vec::from_iter(groups.iter().map(|it| MetadataServerSet::from_iter(it.targets.clone())));
    let pairs =
        sets.iter().flat_map(|&first| sets.iter().map(move |&second| (first, second - first)));
    let (absent, outdated) = pairs.into_iter().find(|(_, rest)| rest.len() == 1).unwrap();
    let outdated = outdated.get_first().unwrap();
    cluster.kill_server(outdated).unwrap();
    wait_for_redundancy(&cluster, "the server has left its sets", |redundancy| {
        redundancy.is_serving() && redundancy.map.groups.iter().all(|it| !it.has_member(outdated))
    });
    // Together, so that no member takes over alone or gets a substitute.
    let all_servers = cluster.list_metadata_servers().unwrap();
    cluster.kill_running_servers(all_servers - outdated.into()).unwrap();
    cluster.start_metadata_servers(all_servers - absent).unwrap();
    run_recovery_until(&cluster, &[], "--restart-empty");
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "all shards serve", Redundancy::is_serving);
    cluster.run_successfully(["mkdir", "--stripe-count=-1", "/directory"]);
}

#[test]
fn old_copy_with_followers_on_new_disks_is_recovered() {
    let cluster = start_settled_cluster(6);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    let [first, second, survivor] = get_first_targets(&cluster);
    cluster.save_disk(survivor).unwrap();
    cluster.start_server(survivor).unwrap();
    // The other shards remember the incarnation that begins with this takeover.
    cluster.stop_server(first).unwrap();
    cluster.run_successfully(["mkdir", "--stripe-count=-1", "/directory/later"]);
    cluster.start_server(first).unwrap();
    wait_for_redundancy(&cluster, "all have rejoined", Redundancy::has_all_copies);
    cluster.kill_running_servers([first, second, survivor].into_iter().collect()).unwrap();
    cluster.restore_disk(survivor).unwrap();
    [first, second].into_iter().for_each(|server| cluster.erase_disk(server).unwrap());
    cluster.start_servers(&[first, second, survivor].map(Into::into)).unwrap();
    wait_until("`recover` knows that the copy of shard 0 lacks changes", || {
        let report = cluster.run_command(["recover"]).stdout;
        report.lines().any(|it| it.starts_with("Shard 0 ") && it.contains("not an intact member"))
    });
    wait_until("a recovery has restarted all shards", || {
        println!("{:?}", cluster.run_command(["recover", "--accept-data-loss"]));
        let redundancy = fetch_redundancy(&cluster);
        redundancy.map.groups[0].recovery_epoch.0 > 0 && redundancy.is_serving()
    });
    cluster.run_successfully(["touch", "/directory/file"]);
}

#[test]
fn only_copy_that_lacks_the_last_change_before_a_clean_stop_is_refused() {
    let (cluster, server) = (TestCluster::start(PROGRAM, 2, 0), MetadataServerId(1));
    cluster.run_successfully(["mkdir", "--servers", "1", "/directory"]);
    let directory = cluster.get_server_directory(server);
    cluster.signal_server(server, Signal::STOP).unwrap();
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg("-aT")
            .args([&directory, &directory.with_extension("saved")])
            .status()
            .unwrap()
            .success()
    );
    cluster.signal_server(server, Signal::CONT).unwrap();
    cluster.run_successfully(["touch", "/directory/file"]);
    cluster.stop_all().unwrap();
    cluster.restore_disk(server).unwrap();
    cluster.start_server(MetadataServerId(0)).unwrap();
    cluster.launch_server(server.into()).unwrap();
    cluster.run_command(["stat", "--timeout", "3", "/directory/file"]).expect_failure(75, &[]);
    wait_until("the old disk is refused", || cluster.get_pid(server).is_none());
}

#[test]
fn old_disk_does_not_stop_a_server_that_was_replaced_since() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    let [old, _, replaced] = [0, 1, 2].map(MetadataServerId);
    cluster.run_successfully(["mkdir", "--stripe-count=-1", "/directory"]);
    cluster.save_disk(old).unwrap();
    cluster.start_server(old).unwrap();
    cluster.kill_server(replaced).unwrap();
    let directory = cluster.get_server_directory(replaced);
    std::fs::remove_dir_all(&directory).unwrap();
    wait_until("the disk is replaced", || {
        let arguments = ["replace-disk", "--server", "2", "--dir", directory.to_str().unwrap()];
        cluster.run_command(arguments).exit_code == Some(0)
    });
    cluster.start_server(replaced).unwrap();
    cluster.run_successfully(["mkdir", "--stripe-count=-1", "/later"]);
    cluster.kill_running_servers(cluster.list_metadata_servers().unwrap()).unwrap();
    cluster.restore_volume_snapshot(old).unwrap();
    cluster.start_server(old).unwrap();
    cluster.start_server(replaced).unwrap();
    wait_until("a server has exited", || {
        [old, replaced].iter().any(|&it| cluster.get_pid(it).is_none())
    });
    assert!(cluster.get_pid(replaced).is_some());
}

#[test]
fn disk_and_cluster_file_from_before_the_replicas_serve_no_client_that_knows_of_them() {
    let specification =
        ClusterSpecification { metadata_server_count: 4, replica_count: 1, ..Default::default() };
    let (cluster, server) = (start_specified_cluster(specification), MetadataServerId(0));
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    let old_config = std::fs::read(cluster.get_config_path()).unwrap();
    cluster.save_disk(server).unwrap();
    cluster.start_server(server).unwrap();
    cluster.run_successfully(["set-replicas", "3"]);
    cluster.run_successfully(["touch", "/directory/file"]);
    let config = std::fs::read(cluster.get_config_path()).unwrap();
    cluster.kill_running_servers(cluster.list_metadata_servers().unwrap()).unwrap();
    cluster.restore_volume_snapshot(server).unwrap();
    std::fs::write(cluster.get_config_path(), old_config).unwrap();
    cluster.start_server(server).unwrap();
    std::fs::write(cluster.get_config_path(), config).unwrap();
    cluster.run_command(["ls", "--timeout", "2", "/directory"]).expect_failure(75, &[]);
    cluster.start_all().unwrap();
    assert_eq!(cluster.run_successfully(["ls", "/directory"]), "file\n");
}

#[test]
fn outdated_sole_survivor_does_not_take_over_by_itself() {
    let cluster = start_settled_cluster(4);
    let (survivor, all_servers) = (MetadataServerId(0), cluster.list_metadata_servers().unwrap());
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    let create_file = |path| {
        cluster.run_successfully(["touch", path]);
        let status = cluster.run_command(["stat", "--json", path]).expect_json();
        status["inode"].as_u64().unwrap()
    };
    create_file("/directory/kept");
    cluster.kill_server(survivor).unwrap();
    let lost_inode = create_file("/directory/lost");
    cluster.kill_running_servers(all_servers - survivor.into()).unwrap();
    (all_servers - survivor.into()).iter().for_each(|it| cluster.erase_disk(it).unwrap());
    cluster.start_metadata_servers(all_servers).unwrap();
    wait_until("`recover` reports that changes may be lost", || {
        let report = cluster.run_command(["recover"]).stdout;
        assert!(fetch_redundancy(&cluster).list_shards().iter().all(|it| it.leader.is_none()));
        report.lines().any(|it| it.starts_with("Shard 0 ") && it.contains("Most voters have lost"))
    });

    run_recovery_until(&cluster, &["--restart-empty", "0,1,2,3"], "Recovered");
    cluster.run_command(["fsck", "--repair"]);
    cluster.run_successfully(["fsck"]);
    assert!(create_file("/directory/new") > lost_inode);
    assert_eq!(cluster.run_successfully(["ls", "/directory"]), "kept\nnew\n");
    cluster.run_successfully(["mkdir", "--stripe-count=-1", "/striped"]);
}

/// Server 0 of 3 returns to an earlier copy of its directory with `restore_disk`.
/// Only server 1 has seen its later state, and is down. Fails if server 0 answers from the copy
/// within `timeout`.
fn start_only_copy_on_an_old_disk(
    restore_disk: fn(&LocalCluster, MetadataServerId) -> anyhow::Result<()>,
    timeout: &str,
) -> anyhow::Result<TestCluster> {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    let [server, informed, uninformed] = [0, 1, 2].map(MetadataServerId);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    // Otherwise the copy may have the mkdir in doubt, and answer nothing for that reason.
    wait_until("no transaction is unsettled", || {
        let status = cluster.run_command(["status", "--json"]).expect_json();
        status["servers"].as_array().unwrap().iter().all(|it| it["unsettled_count"] == 0)
    });
    cluster.kill_server(uninformed).unwrap();
    cluster.save_disk(server).unwrap();
    cluster.start_server(server).unwrap();
    cluster.run_successfully(["touch", "/directory/file"]);
    cluster.run_successfully(["mkdir", "--servers", "0,1", "/directory/striped"]);
    cluster.kill_server(informed).unwrap();
    restore_disk(&cluster, server).unwrap();
    cluster.start_server(uninformed).unwrap();
    cluster.launch_server(server.into()).unwrap();
    let output = cluster.run_command(["stat", "--timeout", timeout, "/directory/file"]);
    anyhow::ensure!(output.exit_code == Some(75), "{}", output.stderr);
    Ok(cluster)
}

#[test]
fn only_copy_on_an_old_disk_does_not_serve_while_its_peers_are_down() {
    let cluster = start_only_copy_on_an_old_disk(LocalCluster::restore_disk, "3").unwrap();
    cluster.start_server(MetadataServerId(1)).unwrap();
    wait_until("the old disk is refused", || cluster.get_pid(MetadataServerId(0)).is_none());
}

#[test]
fn only_copy_on_a_snapshot_of_its_volume_does_not_serve_while_its_peers_are_down() {
    expect_failure("shards-21", || {
        start_only_copy_on_an_old_disk(LocalCluster::restore_volume_snapshot, "60").map(drop)
    });
}

#[test]
fn moved_directory_needs_all_peers_only_at_its_first_start() {
    let (cluster, server) = (TestCluster::start(PROGRAM, 2, 0), MetadataServerId(0));
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    let path = cluster.get_server_directory(server).join("log-fingerprint");
    cluster.stop_server(server).unwrap();
    let old_fingerprint = std::fs::read(&path).unwrap();
    cluster.save_disk(server).and_then(|()| cluster.restore_disk(server)).unwrap();
    cluster.start_server(server).unwrap();
    wait_until("the copy is confirmed", || std::fs::read(&path).unwrap() != old_fingerprint);
    cluster.kill_running_servers(cluster.list_metadata_servers().unwrap()).unwrap();
    cluster.start_server(server).unwrap();
    cluster.run_successfully(["touch", "/directory/file"]);
}

#[test]
fn only_copy_from_a_server_that_had_not_stopped_needs_the_operators_confirmation() {
    let (cluster, server) = (TestCluster::start(PROGRAM, 2, 0), MetadataServerId(0));
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    cluster.save_disk(server).and_then(|()| cluster.restore_disk(server)).unwrap();
    for _ in 0..2 {
        let error = format!("{:#}", cluster.start_server(server).unwrap_err());
        assert!(error.contains("delete its file `log-fingerprint`"), "{error}");
    }
    std::fs::remove_file(cluster.get_server_directory(server).join("log-fingerprint")).unwrap();
    cluster.start_server(server).unwrap();
    cluster.run_successfully(["touch", "/directory/file"]);
}

/// Leaves shard 0 with one running copy, which lacks `/directory/later`. Returns its other servers.
/// `prepare_loss` gets them while they run, and returns the servers that restart with their failure.
fn lose_quorum_of_first_shard(
    cluster: &TestCluster,
    prepare_loss: impl FnOnce(MetadataServerSet) -> MetadataServerSet,
) -> MetadataServerSet {
    let [outdated, first, second] = get_first_targets(cluster);
    cluster.kill_server(outdated).unwrap();
    wait_for_redundancy(cluster, "the server has left its sets", |redundancy| {
        redundancy.is_serving() && redundancy.map.groups.iter().all(|it| !it.has_member(outdated))
    });
    cluster.run_successfully(["touch", "/directory/later"]);
    let members = MetadataServerSet::from_iter([first, second]);
    let restarted_servers = prepare_loss(members);
    cluster.kill_running_servers(members | restarted_servers).unwrap();
    cluster.start_metadata_servers(restarted_servers | outdated.into()).unwrap();
    members
}

/// Leaves the shards as after a `recover` that has sent the survivors its requests and was then killed, and
/// starts all servers with intact disks. `needs_fence` stands for the restart of another lost shard.
fn interrupt_recovery(needs_fence: bool) -> TestCluster {
    let cluster = start_settled_cluster(6);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    wait_until("no transaction is unsettled", || {
        let status = cluster.run_command(["status", "--json"]).expect_json();
        status["servers"].as_array().unwrap().iter().all(|it| it["unsettled_count"] == 0)
    });
    let members = lose_quorum_of_first_shard(&cluster, |_| MetadataServerSet::EMPTY);
    abandon_recovery(&cluster, members, needs_fence);
    cluster
}

fn abandon_recovery(cluster: &TestCluster, members: MetadataServerSet, needs_fence: bool) {
    let report = cluster.run_command(["recover"]).stdout;
    let numbers = report.lines().filter_map(|it| it.strip_prefix("Shard ")?.split(' ').next());
    let lost_shards = numbers.map(|it| ShardId(it.parse().unwrap())).collect();
    let (config, timeout) = (cluster.load_config().unwrap(), std::time::Duration::from_secs(120));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        varve_fsck::settle_without_shards(&config, lost_shards, timeout).await.unwrap();
        if needs_fence {
            varve_fsck::retire_disk(&config, ShardId(0), lost_shards, timeout).await.unwrap();
        }
    });
    members.iter().for_each(|server| cluster.launch_server(server.into()).unwrap());
}

/// Only shard 0 can tell whether the returned directory gets the entry `new`, and its running copy lacks that
/// transaction.
fn lose_quorum_during_a_transaction() -> (TestCluster, MetadataServerSet, String) {
    let cluster = start_settled_cluster(8);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    for shard in 0..8 {
        cluster.run_successfully([
            "mkdir",
            "--servers",
            &shard.to_string(),
            &format!("/on-{shard}"),
        ]);
    }
    let mut parent = String::new();
    let members = lose_quorum_of_first_shard(&cluster, |members| {
        let redundancy = fetch_redundancy(&cluster);
        let all_servers = cluster.list_metadata_servers().unwrap();
        let servers = MetadataServerSet::from_iter(
            all_servers.iter().filter(|server| cluster.get_pid(*server).is_some()),
        );
        let survives = |it: &GroupEntry| {
            (servers - members).iter().filter(|id| it.has_member(*id)).count() >= 2
        };
        let shard = redundancy.map.groups.iter().rposition(survives).unwrap();
        parent = format!("/on-{shard}");
        for server in servers.iter() {
            let faults = Faults { is_withholding_outcomes: true, ..Faults::default() };
            cluster.set_faults(server, faults).unwrap();
        }
        let arguments = ["mkdir", "--servers", "0", "--timeout", "2", &format!("{parent}/new")];
        cluster.run_command(arguments).expect_failure(75, &[]);
        servers - members
    });
    (cluster, members, parent)
}

#[test]
fn interrupted_recovery_leaves_an_undecided_transaction_to_the_intact_copies() {
    let (cluster, members, parent) = lose_quorum_during_a_transaction();
    abandon_recovery(&cluster, members, false);
    assert_eq!(cluster.run_successfully(["ls", "--timeout", "120", "/directory"]), "later\n");
    cluster.run_successfully(["mkdir", "-p", "--timeout", "120", &format!("{parent}/new/inner")]);
}

#[test]
fn recovery_aborts_an_undecided_transaction_that_its_copy_lacks() {
    let (cluster, _, parent) = lose_quorum_during_a_transaction();
    run_recovery_until(&cluster, &[], "Recovered");
    assert_eq!(cluster.run_successfully(["ls", "--timeout", "120", &parent]), "");
    cluster.run_successfully(["mkdir", "--timeout", "120", &format!("{parent}/new")]);
}

#[test]
fn recovery_that_ends_before_its_change_of_the_map_refuses_no_intact_copy() {
    let cluster = interrupt_recovery(false);
    assert_eq!(cluster.run_successfully(["ls", "--timeout", "120", "/directory"]), "later\n");
}

/// Also returns the stopped servers.
fn lose_quorum_of_several_shards() -> (TestCluster, MetadataServerSet) {
    let cluster = start_specified_cluster(ClusterSpecification {
        metadata_server_count: 6,
        replica_count: 3,
        shard_count: Some(18),
        ..Default::default()
    });
    wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    let stopped_servers = lose_quorum_of_first_shard(&cluster, |_| MetadataServerSet::EMPTY);
    (cluster, stopped_servers)
}

fn assert_several_shards_recovered(cluster: &TestCluster) {
    wait_for_redundancy(cluster, "all shards serve", Redundancy::is_serving);
    let groups = fetch_redundancy(cluster).map.groups;
    assert!(groups.iter().filter(|entry| entry.recovery_epoch.0 > 0).count() >= 2);
    assert_eq!(cluster.run_successfully(["ls", "--timeout", "120", "/directory"]), "");
}

/// The command loses all its connections directly after its first request that restarts a shard.
#[test]
fn recovery_of_several_shards_finishes_without_its_command() {
    let (cluster, _) = lose_quorum_of_several_shards();

    let is_restarted = Arc::new(AtomicBool::new(false));
    let is_cut = is_restarted.clone();
    let proxy = TlsProxy::start(&cluster, ServerKind::Metadata, move |chunk| {
        let is_restart = match chunk.bytes.get(FRAME_HEADER_BYTES..).map(decode_value) {
            Some(Ok(AdminRequest::RestartShards(_))) => true,
            Some(Ok(AdminRequest::Replication(request))) => {
                matches!(decode_value(&request), Ok(ReplicationRequest::ForceRecovery { .. }))
            }
            _ => false,
        };
        !is_cut.fetch_or(is_restart && !chunk.is_reply, Relaxed)
    });
    let options = ["recover", "--accept-data-loss", "--config", proxy.get_config_path()];
    wait_until("the command has restarted a shard", || {
        let output = cluster.run_command(options);
        println!("{output:?}");
        assert_ne!(output.exit_code, Some(0));
        is_restarted.load(Relaxed)
    });
    assert_several_shards_recovered(&cluster);
}

/// The server that gets the restarts cannot connect to the last source, because the proxy substitutes a stopped
/// server for it. The command reaches all sources.
#[test]
fn recovery_succeeds_if_one_source_cannot_reach_another() {
    let (cluster, stopped_servers) = lose_quorum_of_several_shards();
    let proxy = TlsProxy::start(&cluster, ServerKind::Metadata, move |chunk| {
        if !chunk.is_reply
            && let Some(body) = chunk.bytes.get_mut(FRAME_HEADER_BYTES..)
            && let Ok(AdminRequest::RestartShards(mut restarts)) = decode_value(body)
        {
            restarts.last_mut().unwrap().server = stopped_servers.iter().next().unwrap();
            body.copy_from_slice(&encode_value(&AdminRequest::RestartShards(restarts)));
        }
        true
    });
    let options = ["recover", "--accept-data-loss", "--config", proxy.get_config_path()];
    wait_until("the command has restarted the shards", || {
        let output = cluster.run_command(options);
        println!("{output:?}");
        output.stdout.contains("This command restarts them")
    });
    assert_several_shards_recovered(&cluster);
}

#[test]
fn intact_copies_serve_after_a_recovery_that_ends_after_its_fence() {
    expect_failure("operator-5", || {
        let cluster = interrupt_recovery(true);
        let output = cluster.run_command(["ls", "--timeout", "10", "/directory"]);
        wait_until("all copies have responded", || {
            let report = cluster.run_command(["recover"]).stdout;
            report.matches("old copy, epoch").count() >= 3
        });
        run_recovery_until(&cluster, &[], "Recovered");
        assert_eq!(cluster.run_successfully(["ls", "--timeout", "120", "/directory"]), "later\n");
        anyhow::ensure!(output.exit_code == Some(0), "{}", output.stderr);
        Ok(())
    });
}
