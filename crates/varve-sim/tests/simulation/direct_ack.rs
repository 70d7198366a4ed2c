//! Direct acknowledgements: when a participant receives a record that its coordinator sent early.

use std::time::Duration;

use varve_proto::{Change, MetadataServerId, ShardId};
use varve_replica::{GroupEntry, GroupId, Member, Replicator};
use varve_sim::{Cluster, ClusterConfig, Fault, Machine, PROGRESS_TIMEOUT};

use crate::support::*;

const COORDINATOR: ShardId = ShardId(2);
const GROUP: GroupId = GroupId(2);
const LEADER: MetadataServerId = MetadataServerId(2);

/// A rename that `COORDINATOR` coordinates. The participant's server has no copy of that shard.
struct Scenario {
    cluster: Cluster,
    rename: Change,
    participant: ShardId,
    receiver: MetadataServerId,
    followers: Vec<Member>,
    initial_prepare_count: u64,
}

fn get_replicator(cluster: &Cluster) -> &Replicator {
    cluster.get_host(LEADER).unwrap().get_replicator()
}

fn get_entry(cluster: &Cluster) -> &GroupEntry {
    get_replicator(cluster).get_map().get_entry(GROUP).unwrap()
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let config = ClusterConfig { replica_count: 3, ..ClusterConfig::new(6, seed) };
        let mut cluster = Cluster::start_cluster(config);
        let entry = get_entry(&cluster).clone();
        assert_eq!((entry.leader, entry.members.len()), (LEADER, 3));
        let receiver = cluster.get_all_servers().iter().find(|it| !entry.has_member(*it)).unwrap();
        let participant = receiver.to_unreplicated_shard();
        let source = cluster.create_directory("/source", &[COORDINATOR.0]);
        let target = cluster.create_directory("/target", &[participant.0]);
        cluster.create_file("/source/file");
        cluster.wait_until_settled();
        Self {
            rename: build_rename((source, "file"), (target, "file")),
            participant,
            receiver,
            followers: entry.members.iter().copied().filter(|it| it.server != LEADER).collect(),
            initial_prepare_count: cluster.get_status(participant).counters.prepare_count,
            cluster,
        }
    }

    /// Returns whether the participant prepares a record within `timeout`.
    fn run_until_prepared(&mut self, timeout: Duration) -> bool {
        self.cluster.run_until(timeout, |cluster| {
            cluster.get_status(self.participant).counters.prepare_count > self.initial_prepare_count
        })
    }

    fn set_blocked(&mut self, link: [MetadataServerId; 2], is_blocked: bool) {
        self.cluster.set_blocked(Machine::Server(link[0]), Machine::Server(link[1]), is_blocked);
    }

    /// Makes each change of the map take over 300 ms, without slowing a replica of `COORDINATOR`.
    fn slow_map_changes(&mut self) {
        for server in self.cluster.get_all_servers().iter() {
            if server != LEADER && self.followers.iter().all(|it| it.server != server) {
                self.cluster.apply_fault(Fault::SetDiskLatency(server, MILLISECOND * 150));
            }
        }
    }

    fn check_renamed(mut self) {
        for server in self.cluster.get_all_servers().iter() {
            self.cluster.apply_fault(Fault::SetDiskLatency(server, MILLISECOND));
            self.cluster.apply_fault(Fault::StartServer(server));
        }
        self.cluster.run_for(SECOND);
        self.cluster.wait_until_replicated();
        self.cluster.finish_scenario();
        let paths = Vec::from_iter(self.cluster.read_tree().into_keys());
        assert_eq!(paths, ["/source", "/target", "/target/file"]);
    }
}

#[test]
fn record_does_not_wait_for_acknowledgements_to_its_leader() {
    let mut scenario = Scenario::new(1);
    scenario.set_blocked([scenario.followers[0].server, LEADER], true);
    scenario.cluster.spawn_change(scenario.rename.clone());
    assert!(scenario.run_until_prepared(MILLISECOND * 5));
}

#[test]
fn vote_does_not_wait_for_acknowledgements_to_its_leader() {
    let mut scenario = Scenario::new(1);
    let entry =
        &get_replicator(&scenario.cluster).get_map().groups[scenario.participant.to_index()];
    let mut servers = entry.members.iter().map(|member| member.server);
    let follower = servers.find(|server| ![LEADER, scenario.receiver].contains(server)).unwrap();
    scenario.set_blocked([follower, scenario.receiver], true);
    assert!(scenario.cluster.time_change(scenario.rename.clone()) < MILLISECOND * 30);
}

#[test]
fn record_waits_for_the_fsync_of_each_replica() {
    for index in 0..3 {
        let mut scenario = Scenario::new(1);
        let server = scenario.followers.get(index).map_or(LEADER, |member| member.server);
        scenario.cluster.apply_fault(Fault::SetDiskLatency(server, MILLISECOND * 40));
        scenario.cluster.spawn_change(scenario.rename.clone());
        assert!(!scenario.run_until_prepared(MILLISECOND * 40), "server {server} has not synced");
        scenario.check_renamed();
    }
}

#[test]
fn announcement_replaces_a_lost_report() {
    let mut scenario = Scenario::new(1);
    scenario.set_blocked([scenario.followers[0].server, scenario.receiver], true);
    scenario.cluster.spawn_change(scenario.rename.clone());
    assert!(scenario.run_until_prepared(MILLISECOND * 20));
}

#[test]
fn restarted_follower_does_not_report_for_its_earlier_incarnation() {
    let mut scenario = Scenario::new(1);
    let follower = scenario.followers[0];
    scenario.slow_map_changes();
    scenario.cluster.apply_fault(Fault::KillServer(follower.server));
    scenario.cluster.apply_fault(Fault::StartServer(follower.server));
    scenario.cluster.run_for(MILLISECOND * 150);
    assert!(get_entry(&scenario.cluster).members.contains(&follower));
    scenario.cluster.spawn_change(scenario.rename.clone());
    assert!(scenario.run_until_prepared(PROGRESS_TIMEOUT));
    assert!(!get_entry(&scenario.cluster).members.contains(&follower));
    scenario.check_renamed();
}

#[test]
fn record_waits_for_a_joining_follower() {
    let mut scenario = Scenario::new(1);
    let joiner = scenario.followers[0].server;
    scenario.cluster.apply_fault(Fault::KillServer(joiner));
    scenario.cluster.run_for(SECOND * 4);
    scenario.slow_map_changes();
    scenario.cluster.apply_fault(Fault::StartServer(joiner));
    assert!(scenario.cluster.run_until(PROGRESS_TIMEOUT, |cluster| {
        let mut awaited = get_replicator(cluster).iterate_awaited(GROUP, get_entry(cluster).epoch);
        awaited.any(|member| member.server == joiner)
    }));
    scenario.set_blocked([LEADER, joiner], true);
    scenario.cluster.spawn_change(scenario.rename.clone());
    assert!(!scenario.run_until_prepared(MILLISECOND * 100));
    assert!(!get_entry(&scenario.cluster).has_member(joiner));
    scenario.set_blocked([LEADER, joiner], false);
    assert!(scenario.run_until_prepared(MILLISECOND * 100));
    scenario.check_renamed();
}

#[test]
fn held_record_is_not_delivered_on_a_later_link() {
    let mut scenario = Scenario::new(1);
    let follower_link = [LEADER, scenario.followers[0].server];
    scenario.set_blocked(follower_link, true);
    let task = scenario.cluster.spawn_change(scenario.rename.clone());
    scenario.cluster.run_for(MILLISECOND * 5);
    let [leader, receiver] = [LEADER, scenario.receiver].map(Machine::Server);
    scenario.cluster.apply_fault(Fault::BreakConnections(leader, receiver));
    scenario.cluster.run_for(MILLISECOND * 330);
    scenario.set_blocked(follower_link, false);
    scenario.cluster.finish_task(&task).unwrap();
    let transactions = scenario.cluster.get_audit().iterate_transactions();
    let renames = transactions.filter(|it| it.record.header.id.coordinator == COORDINATOR);
    let were_prepared = renames.map(|it| it.prepared.contains(scenario.participant));
    assert_eq!(Vec::from_iter(were_prepared), [false, true]);
    scenario.check_renamed();
}

/// The record reaches the participant's server and each subset of the followers.
#[test]
fn leader_fails_after_each_event_of_a_rename() {
    for blocked_mask in 0..4 {
        for event_count in 0..20 {
            let mut scenario = Scenario::new(event_count as u64);
            let blocked = (0..2).filter(|index| blocked_mask >> index & 1 == 1);
            let links = Vec::from_iter(blocked.map(|it| [LEADER, scenario.followers[it].server]));
            links.iter().for_each(|&link| scenario.set_blocked(link, true));
            let task = scenario.cluster.spawn_change(scenario.rename.clone());
            scenario.cluster.run_events(event_count, || false);
            scenario.cluster.apply_fault(Fault::CutPower(LEADER));
            scenario.cluster.finish_task(&task).unwrap();
            links.iter().for_each(|&link| scenario.set_blocked(link, false));
            scenario.check_renamed();
        }
    }
}
