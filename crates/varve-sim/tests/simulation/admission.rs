//! Queues, limits and failure timeouts, in scripted cases.

use std::time::Duration;

use varve_client::Error;
use varve_core::Settings;
use varve_host::HostSettings;
use varve_proto::{DirectoryHandle, MetadataServerId, ShardId};
use varve_sim::{Cluster, ClusterConfig, Fault, Task};

use crate::support::*;

/// Client 1 makes `count` directories on `shard`.
fn spawn_mkdirs(
    cluster: &mut Cluster,
    parent: DirectoryHandle,
    shard: u8,
    count: usize,
) -> Vec<Task<Result<(), Error>>> {
    let spawn_mkdir = |index| {
        let change = build_mkdir(parent, &format!("d{index}"), &[shard]);
        cluster.spawn_task(1, async move |client| client.change(change).await.map(drop))
    };
    (0..count).map(spawn_mkdir).collect()
}

fn finish_tasks(cluster: &mut Cluster, tasks: &[Task<Result<(), Error>>]) {
    tasks.iter().for_each(|task| cluster.finish_task(task).unwrap());
}

#[test]
fn change_overtakes_the_queue_of_another_client() {
    let config = ClusterConfig { disk_latency: MILLISECOND * 20, ..ClusterConfig::new(3, 1) };
    let mut cluster = Cluster::start_cluster(config);
    let parent = cluster.create_directory("/parent", &[0]);
    cluster.create_file("/parent/first");
    let tasks = spawn_mkdirs(&mut cluster, parent, 1, 10_000);
    let count_queued = |cluster: &Cluster| cluster.get_status(ShardId(0)).queued_request_count;
    assert!(cluster.run_until(SECOND, |cluster| count_queued(cluster) > 8000));
    cluster.run_change(build_mkdir(parent, "other", &[1])).unwrap();
    assert!(count_queued(&cluster) > 5000, "{} changes are queued", count_queued(&cluster));
    finish_tasks(&mut cluster, &tasks);
    assert_eq!(cluster.get_status(ShardId(0)).counters.recovery_count, 0);
}

#[test]
fn changes_for_a_slow_participant_keep_no_others_out() {
    let mut cluster = start_cluster(4);
    let parent = cluster.create_directory("/parent", &[0]);
    cluster.create_file("/parent/first");
    let (source, destination, latency) = (get_machine(1), get_machine(0), MILLISECOND * 350);
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency });
    let tasks = spawn_mkdirs(&mut cluster, parent, 1, 2000);
    for index in 0..10 {
        cluster.run_for(MILLISECOND * 200);
        let duration = cluster.time_change(build_mkdir(parent, &format!("other{index}"), &[2]));
        assert!(duration < MILLISECOND * 10, "mkdir {index} took {duration:?}");
        let status = cluster.get_status(ShardId(0));
        assert!(status.queued_request_count > 500, "after mkdir {index}: {status:?}");
    }
    finish_tasks(&mut cluster, &tasks);
    assert_eq!(cluster.get_status(ShardId(0)).counters.recovery_count, 0);
}

#[test]
fn changes_wait_for_a_failover_that_is_proportional_to_the_lease_term() {
    const MKDIR_COUNT: usize = 200;
    for lease_term in [500, 1000, 4000].map(Duration::from_millis) {
        let mut config = ClusterConfig { replica_count: 3, ..ClusterConfig::new(4, 1) };
        config.settings = Settings::from_lease_term(lease_term);
        config.host_settings = HostSettings::from_lease_term(lease_term);
        let mut cluster = Cluster::start_cluster(config);
        cluster.wait_until_replicated();
        let parent = cluster.create_directory("/parent", &[0]);
        let count_requests =
            |cluster: &Cluster| cluster.get_status(ShardId(0)).counters.client_request_count;
        let (start_time, start_count) = (cluster.get_time(), count_requests(&cluster));
        cluster.apply_fault(Fault::PauseServer(MetadataServerId(1)));
        let tasks = spawn_mkdirs(&mut cluster, parent, 1, MKDIR_COUNT);
        finish_tasks(&mut cluster, &tasks);
        let duration = cluster.get_time() - start_time;
        assert!(
            (lease_term..lease_term * 3 / 2).contains(&duration),
            "{duration:?} with {lease_term:?}"
        );
        let request_count = (count_requests(&cluster) - start_count) as usize;
        assert!(request_count < MKDIR_COUNT + 40, "{request_count} requests with {lease_term:?}");
    }
}

#[test]
fn lost_votes_of_undecidable_transactions_do_not_block_a_live_participant() {
    let mut cluster = start_cluster(4);
    let parent = cluster.create_directory("/parent", &[2]);
    cluster.create_file("/parent/first");
    for server in [0, 1, 3] {
        cluster.set_blocked(get_machine(server), get_machine(2), true);
    }
    let spawn_mkdir =
        |index| cluster.spawn_change(build_mkdir(parent, &format!("d{index}"), &[0, 1, 2, 3]));
    let _tasks: Vec<_> = (0..200).map(spawn_mkdir).collect();
    cluster.run_for(MILLISECOND * 50);
    for server in [0, 1, 3] {
        cluster.apply_fault(Fault::CutPower(MetadataServerId(server)));
    }
    cluster.run_for(SECOND * 5);
    cluster.set_blocked(get_machine(3), get_machine(2), false);
    cluster.apply_fault(Fault::StartServer(MetadataServerId(3)));
    cluster.run_for(SECOND * 5);

    assert_eq!(cluster.get_status(ShardId(2)).in_doubt_count, 200);
    cluster.run_change(build_mkdir(parent, "other", &[3])).unwrap();
}

#[test]
fn slow_syncs_move_a_shard_and_long_iterations_do_not() {
    let config = ClusterConfig {
        replica_count: 3,
        disk_latency: MILLISECOND * 5,
        ..ClusterConfig::new(4, 1)
    };
    let mut cluster = Cluster::start_cluster(config);
    cluster.wait_until_replicated();
    let (server, shard) = (MetadataServerId(1), ShardId(1));
    let parent = cluster.create_directory("/parent", &[1]);
    let mut run_iterations = |prefix: &str, disk_latency| {
        cluster.apply_fault(Fault::SetDiskLatency(server, disk_latency));
        for index in 0..20 {
            cluster.spawn_change(build_mkdir(parent, &format!("{prefix}{index}"), &[1]));
            // The server sees the end of each sync only after this pause.
            cluster.apply_fault(Fault::PauseServer(server));
            cluster.run_for(MILLISECOND * 150);
            cluster.apply_fault(Fault::ResumeServer(server));
            cluster.run_for(MILLISECOND);
        }
        cluster.find_leader(shard).expect("the shard has a leader")
    };
    assert_eq!(run_iterations("fast", MILLISECOND * 5), server);
    assert_ne!(run_iterations("slow", MILLISECOND * 250), server);
}
