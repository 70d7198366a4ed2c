//! What a change of leader costs a client.

use varve_client::engine::ClientCounters;
use varve_proto::{Change, DirectoryHandle, Errno, MetadataServerId, Node};
use varve_sim::{Cluster, ClusterConfig, Fault};

use crate::support::*;

const HOLDER: usize = 1;
const LEADER: MetadataServerId = MetadataServerId(2);
const NAMES: [&str; 4] = ["first", "kept", "removed_before", "removed_after"];

fn get_counters(cluster: &mut Cluster) -> ClientCounters {
    cluster.run_task(HOLDER, async |client| client.get_counters())
}

fn look_up_name(cluster: &mut Cluster, parent: DirectoryHandle, name: &str) -> Option<Node> {
    let name = create_name(name);
    let result = cluster.run_task(HOLDER, async move |client| client.lookup_at(parent, name).await);
    result.inspect_err(|error| assert_eq!(*error, Errno::ENOENT)).ok()
}

/// Returns a directory on the shard of `LEADER`, whose entries the holder has cached.
fn start_with_leases() -> (Cluster, DirectoryHandle) {
    let mut cluster =
        Cluster::start_cluster(ClusterConfig { replica_count: 3, ..ClusterConfig::new(4, 1) });
    cluster.wait_until_replicated();
    let parent = cluster.create_directory("/parent", &[2]);
    for name in NAMES {
        let file = cluster.create_file(&format!("/parent/{name}"));
        assert_eq!(look_up_name(&mut cluster, parent, name), Some(Node::File(file)));
    }
    (cluster, parent)
}

#[test]
fn one_request_restores_the_cache_with_current_and_revocable_values() {
    let (mut cluster, parent) = start_with_leases();
    let build_unlink = |name| Change::create_unlink(parent, create_name(name));
    let kept_node = look_up_name(&mut cluster, parent, "kept");
    cluster.apply_fault(Fault::KillServer(LEADER));
    cluster.run_change(build_unlink("removed_before")).unwrap();
    assert!(look_up_name(&mut cluster, parent, "first").is_some());
    assert_eq!(look_up_name(&mut cluster, parent, "absent"), None);
    cluster.run_for(MILLISECOND * 100);

    let request_count = get_counters(&mut cluster).sent_request_count;
    assert_eq!(look_up_name(&mut cluster, parent, "kept"), kept_node);
    assert_eq!(look_up_name(&mut cluster, parent, "removed_before"), None);
    assert!(look_up_name(&mut cluster, parent, "removed_after").is_some());
    assert_eq!(get_counters(&mut cluster).sent_request_count, request_count);

    cluster.run_change(build_unlink("removed_after")).unwrap();
    assert_eq!(look_up_name(&mut cluster, parent, "removed_after"), None);
}

#[test]
fn handover_redirects_a_busy_client_without_a_probe() {
    let (mut cluster, parent) = start_with_leases();
    let probe_count = get_counters(&mut cluster).probe_count;
    cluster.begin_shutdown(LEADER);
    for index in 0..200 {
        let change = build_create(parent, create_name(&index.to_string()));
        let start_time = cluster.get_time();
        cluster.run_task(HOLDER, async move |client| client.change(change).await).unwrap();
        let duration = cluster.get_time() - start_time;
        assert!(duration < MILLISECOND * 300, "create {index} took {duration:?}");
        cluster.run_for(MILLISECOND * 10);
    }
    assert!(cluster.get_host(LEADER).unwrap().get_replicator().is_ready_to_stop());
    assert_eq!(get_counters(&mut cluster).probe_count, probe_count);
}

/// The first heartbeat after the pause can omit the peers whose frames the server has yet to read.
#[test]
fn pause_below_the_failure_timeout_changes_no_leader() {
    for delay in (0..100).step_by(5) {
        let mut cluster = Cluster::start_cluster(ClusterConfig {
            replica_count: 3,
            ..ClusterConfig::new(4, delay.into())
        });
        cluster.wait_until_replicated();
        cluster.run_for(SECOND + MILLISECOND * delay);
        cluster.apply_fault(Fault::PauseServer(LEADER));
        cluster.run_for(MILLISECOND * 390);
        cluster.apply_fault(Fault::ResumeServer(LEADER));
        cluster.run_for(SECOND);
        let leader = cluster.find_leader(LEADER.to_unreplicated_shard());
        assert_eq!(leader, Some(LEADER), "after a delay of {delay} ms");
    }
}
