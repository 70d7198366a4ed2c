//! The repair of a follower's store whose checkpoint differs from the leader's.

use std::time::Duration;

use varve_cluster::testing::expect_failure;
use varve_core::StoreKey;
use varve_host::StoreId;
use varve_proto::{Errno, InodeId, LogPosition, MetadataServerId, ShardId};
use varve_sim::{Cluster, ClusterConfig, Fault};

use crate::support::{SECOND, Script, create_name, get_machine};

const SHARD: ShardId = ShardId(0);
const CHECKPOINT_LOG_BYTES: u64 = 2000;

fn get_checkpoint(cluster: &Cluster, server: MetadataServerId) -> (StoreId, LogPosition) {
    cluster.get_host(server).unwrap().iterate_stores().find(|(id, _)| id.shard == SHARD).unwrap()
}

/// Creates files until the log of `SHARD` on `leader` reaches `end_position`.
fn extend_log(cluster: &mut Cluster, leader: MetadataServerId, end_position: u64) {
    loop {
        let position = cluster.get_host(leader).unwrap().get_durable_position(SHARD).0;
        if position >= end_position {
            return;
        }
        cluster.run_task(0, async move |client| {
            client.create(format!("/directory/{position}"), 0o644).await.unwrap();
        });
    }
}

/// Returns the leader, a follower with a later checkpoint, and the inode of a file, `return_time` after
/// the follower has returned.
fn start_with_follower_ahead(
    replica_count: usize,
    return_time: Duration,
) -> (Cluster, [MetadataServerId; 2], InodeId) {
    let mut config = ClusterConfig { replica_count, ..ClusterConfig::new(4, 1) };
    config.settings.checkpoint_interval = 3600 * SECOND;
    config.settings.checkpoint_log_bytes = CHECKPOINT_LOG_BYTES;
    config.host_settings.min_scrub_pause = SECOND / 10;
    // Without shipped tables, the leader does not repeat its checkpoint announcements.
    config.host_settings.ships_tables = false;
    let mut cluster = Cluster::start_cluster(config);
    cluster.wait_until_replicated();
    cluster.create_directory("/directory", &[SHARD.0]);
    let inode = cluster.run_task(0, async |client| {
        client.create("/directory/file", 0o644).await.unwrap().handle.inode
    });
    let entry = cluster.get_map().groups[SHARD.to_index()].clone();
    let leader = entry.leader;
    let follower = entry.iterate_servers().find(|&server| server != leader).unwrap();

    // The follower returns to a backlog of two intervals, so it writes its own checkpoint.
    let base_position = get_checkpoint(&cluster, follower).1.0;
    cluster.apply_fault(Fault::KillServer(follower));
    extend_log(&mut cluster, leader, base_position + CHECKPOINT_LOG_BYTES * 3 / 2);
    cluster.apply_fault(Fault::RequestCheckpoint(leader));
    extend_log(&mut cluster, leader, base_position + CHECKPOINT_LOG_BYTES * 2);
    cluster.apply_fault(Fault::StartServer(follower));
    cluster.run_for(return_time);
    assert!(get_checkpoint(&cluster, follower).1 > get_checkpoint(&cluster, leader).1);
    (cluster, [leader, follower], inode)
}

#[test]
fn follower_ahead_of_idle_leader_is_repaired_by_first_copy() {
    for replica_count in [2, 3] {
        let (mut cluster, [_, follower], inode) =
            start_with_follower_ahead(replica_count, 3 * SECOND);
        let [start, end] = [0, 1].map(|it| StoreKey::Inode(InodeId(inode.0 + it)).encode());
        cluster.add_bad_block(follower, SHARD, start..end);
        cluster.run_for(3 * SECOND);
        let (store, _) = get_checkpoint(&cluster, follower);
        let is_intact = cluster.get_disk(follower).find_store(store).unwrap().is_intact();
        assert!(is_intact, "{store} is not repaired with replica_count {replica_count}");
    }
}

#[test]
fn damaged_member_with_the_longest_log_is_repaired_from_a_later_checkpoint_after_a_power_loss() {
    let (mut cluster, [leader, follower], _) = start_with_follower_ahead(2, SECOND);
    cluster.set_blocked(get_machine(leader.0), get_machine(follower.0), true);
    cluster.spawn_task(0, async |client| drop(client.create("/directory/last", 0o644).await));
    cluster.run_for(SECOND / 10);
    cluster.add_bad_block(leader, SHARD, StoreKey::ShardState.encode()..vec![b'z' + 1]);
    [leader, follower].into_iter().for_each(|it| cluster.apply_fault(Fault::CutPower(it)));
    cluster.set_blocked(get_machine(leader.0), get_machine(follower.0), false);
    [leader, follower].into_iter().for_each(|it| cluster.apply_fault(Fault::StartServer(it)));
    cluster.wait_until_replicated();
    cluster.run_task(0, async |client| client.stat("/directory/file").await).unwrap();
}

#[test]
fn key_that_only_an_outdated_replica_can_read_is_repaired() {
    read_key_of_outdated_replica(varve_replica::Settings::default().retained_bytes).unwrap();
}

#[test]
fn key_that_only_a_replica_beyond_the_retained_log_can_read_is_repaired() {
    expect_failure("shards-9", || Ok(read_key_of_outdated_replica(0)?));
}

fn read_key_of_outdated_replica(retained_bytes: u64) -> Result<(), varve_client::Error> {
    let mut config = ClusterConfig { replica_count: 2, ..ClusterConfig::new(4, 1) };
    config.host_settings.replication.retained_bytes = retained_bytes;
    let mut cluster = Cluster::start_cluster(config);
    cluster.wait_until_replicated();
    cluster.create_directory("/directory", &[SHARD.0]);
    let inode = cluster.run_task(0, async |client| {
        client.create("/directory/file", 0o644).await.unwrap().handle.inode
    });
    cluster.run_for(10 * SECOND);
    let entry = cluster.get_map().groups[SHARD.to_index()].clone();
    let leader = entry.leader;
    let follower = entry.iterate_servers().find(|&server| server != leader).unwrap();

    // No substitute gets the key, and the restart drops the log that the follower has missed.
    cluster.apply_fault(Fault::KillServer(follower));
    let [start, end] = [0, 1].map(|it| StoreKey::Inode(InodeId(inode.0 + it)).encode());
    cluster.add_bad_block(leader, SHARD, start..end);
    cluster.run_for(3 * SECOND);
    cluster.run_task(0, async |client| drop(client.create("/directory/later", 0o644).await));
    cluster.run_for(10 * SECOND);
    cluster.apply_fault(Fault::KillServer(leader));
    [leader, follower].into_iter().for_each(|it| cluster.apply_fault(Fault::StartServer(it)));
    cluster.apply_fault(Fault::RestartClient(0));
    cluster.run_for(30 * SECOND);
    cluster.run_task(0, async |client| client.stat("/directory/file").await.map(drop))
}

/// Returns a cluster that has restarted with `create_key` of `/directory` and its first file in a bad
/// block of each replica, and with a log that changes both.
fn restart_with_corrupt_key(
    replica_count: usize,
    create_key: fn(InodeId, InodeId) -> StoreKey,
) -> Cluster {
    let mut config = ClusterConfig { replica_count, ..ClusterConfig::new(4, 1) };
    config.settings.checkpoint_interval = 3600 * SECOND;
    let mut cluster = Cluster::start_cluster(config);
    let directory = cluster.create_directory("/directory", &[SHARD.0]);
    cluster.create_directory("/other", &[SHARD.0]);
    let files = Vec::from_iter((0..40).map(|it| cluster.create_file(&format!("/directory/{it}"))));
    cluster
        .run_task(0, async |client| client.create_snapshot(&"old".parse().unwrap()).await)
        .unwrap();
    cluster.run_for(SECOND);
    let entry = cluster.get_map().groups[SHARD.to_index()].clone();
    cluster.apply_fault(Fault::RequestCheckpoint(entry.leader));
    cluster.run_for(SECOND);
    cluster.run_task(0, async |client| {
        client.rename("/directory/0", "/other/moved").await.unwrap();
        client.create("/directory/late", 0o644).await.unwrap();
        client.create("/other/late", 0o644).await.unwrap();
    });
    cluster.run_for(SECOND);
    let key = create_key(directory.inode, files[0].inode).encode();
    for server in entry.iterate_servers() {
        cluster.add_bad_block(server, SHARD, key.clone()..[&key[..], &[0]].concat());
    }
    let servers = cluster.get_all_servers();
    servers.iter().for_each(|server| cluster.apply_fault(Fault::KillServer(server)));
    servers.iter().for_each(|server| cluster.apply_fault(Fault::StartServer(server)));
    cluster.apply_fault(Fault::RestartClient(0));
    cluster.run_for(30 * SECOND);
    cluster
}

/// Checks which of some paths give `EIO`, and that the others exist, also after changes of the leader.
fn check_unreadable_paths(create_key: fn(InodeId, InodeId) -> StoreKey, expected_paths: &[&str]) {
    for replica_count in [1, 3] {
        let mut cluster = restart_with_corrupt_key(replica_count, create_key);
        for round in 0..3 {
            let unreadable_paths = cluster.run_task(0, async move |client| {
                client.create(format!("/other/{round}"), 0o644).await.unwrap();
                let snapshot = client.open_snapshot(&"old".parse().unwrap()).await.unwrap();
                assert_eq!(snapshot.stat("/directory/0").await.unwrap_err(), Errno::EIO);
                let mut paths = Vec::new();
                for path in ["/directory/1", "/directory/late", "/other/late", "/other/moved"] {
                    if let Err(error) = client.stat(path).await {
                        assert_eq!(error, Errno::EIO);
                        paths.push(path);
                    }
                }
                paths
            });
            assert_eq!(unreadable_paths, expected_paths);
            let leader = cluster.find_leader(SHARD).unwrap();
            cluster.apply_fault(Fault::KillServer(leader));
            cluster.run_for(3 * SECOND);
            cluster.apply_fault(Fault::StartServer(leader));
            cluster.run_for(30 * SECOND);
        }
    }
}

#[test]
fn inode_that_the_log_needs_and_no_replica_can_read_costs_only_its_file() {
    check_unreadable_paths(|_, file| StoreKey::Inode(file), &["/other/moved"]);
}

#[test]
fn stripe_that_the_log_needs_and_no_replica_can_read_costs_only_its_directory() {
    check_unreadable_paths(
        |directory, _| StoreKey::Stripe(directory),
        &["/directory/1", "/directory/late"],
    );
}

#[test]
fn entry_that_the_log_removes_and_no_replica_can_read_costs_only_its_old_version() {
    check_unreadable_paths(|directory, _| StoreKey::Entry(directory, create_name("0")), &[]);
}
