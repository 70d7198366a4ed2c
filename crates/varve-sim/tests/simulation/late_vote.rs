//! Late votes: participants append a tentative record while its coordinator does.

use std::num::NonZeroUsize;
use std::time::Duration;

use varve_proto::{Change, MetadataServerId, ShardId};
use varve_replica::GroupId;
use varve_sim::{
    Cluster, ClusterConfig, FIRST_LATE_VOTE_SEED, FIRST_ORPHAN_SEED, Fault, PROGRESS_TIMEOUT,
    run_campaign,
};

use crate::support::*;

const COORDINATOR: MetadataServerId = MetadataServerId(2);
const SLOW_DISK_LATENCY: Duration = Duration::from_millis(100);

/// A rename whose participant's server has no copy of the coordinator's shard.
struct Scenario {
    cluster: Cluster,
    rename: Change,
    /// Its coordinator is that of `rename`, and logs only an error.
    failing_change: Change,
    participant: MetadataServerId,
}

impl Scenario {
    /// With one replica, late votes are forced, so that a dead server leaves its shard down.
    fn new(replica_count: usize) -> Self {
        let mut config = ClusterConfig { replica_count, ..ClusterConfig::new(6, 1) };
        if replica_count == 1 {
            config.force_late_votes();
        }
        let mut cluster = Cluster::start_cluster(config);
        let copies = list_copies(&cluster);
        let mut servers = (3..6).chain(0..2).map(MetadataServerId);
        let participant = servers.find(|server| !copies.contains(server)).unwrap();
        let source = cluster.create_directory("/source", &[COORDINATOR.0]);
        let target = cluster.create_directory("/target", &[participant.0]);
        cluster.create_file("/source/first");
        cluster.create_file("/source/file");
        // A coordinator's first record is serial, because it follows the reservation of IDs.
        cluster.time_change(build_rename((source, "first"), (target, "first")));
        cluster.wait_until_settled();
        let rename = build_rename((source, "file"), (target, "file"));
        let failing_change = build_rename((source, "missing"), (source, "missing"));
        Self { cluster, rename, failing_change, participant }
    }

    /// Starts the rename, and runs for half of the coordinator's append.
    fn start_with_slow_coordinator(&mut self) {
        self.cluster.apply_fault(Fault::SetDiskLatency(COORDINATOR, SLOW_DISK_LATENCY));
        self.cluster.spawn_change(self.rename.clone());
        self.cluster.run_for(SLOW_DISK_LATENCY / 2);
    }

    fn run_until_unlocked(&mut self, server: MetadataServerId, timeout: Duration) -> bool {
        self.cluster.run_until(timeout, |cluster| {
            let shard = cluster.get_state_machine(server.to_unreplicated_shard());
            shard.is_some_and(|it| it.is_serving() && it.get_status().undecided_count == 0)
        })
    }

    fn has_participant_prepared(&self) -> bool {
        self.cluster.get_status(self.participant.to_unreplicated_shard()).undecided_count == 1
    }

    fn restart_participant(&mut self) {
        self.cluster.apply_fault(Fault::CutPower(self.participant));
        self.cluster.apply_fault(Fault::StartServer(self.participant));
    }

    fn start_all_servers(&mut self) {
        for server in self.cluster.get_all_servers().iter() {
            self.cluster.apply_fault(Fault::SetDiskLatency(server, MILLISECOND));
            self.cluster.apply_fault(Fault::StartServer(server));
        }
    }

    fn check_renamed(mut self) {
        self.start_all_servers();
        self.cluster.run_for(SECOND);
        self.cluster.wait_until_replicated();
        self.cluster.finish_scenario();
        let paths = Vec::from_iter(self.cluster.read_tree().into_keys());
        assert_eq!(paths, ["/source", "/target", "/target/file", "/target/first"]);
    }
}

fn list_copies(cluster: &Cluster) -> Vec<MetadataServerId> {
    let map = cluster.get_host(COORDINATOR).unwrap().get_replicator().get_map();
    let members = map.get_entry(GroupId(2)).into_iter().flat_map(|entry| &entry.members);
    members.map(|member| member.server).collect()
}

#[test]
fn late_vote_seeds_pass_and_reach_every_rule() {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(8);
    let refusal_marks =
        ["proof_preceded_append", "reserved_ids_skipped", "unproven_record_refused"];
    let orphan_marks = ["orphan_aborted_by_watermark", "orphan_aborted_on_reply"];
    for (first_seed, seed_count, marks) in [
        (FIRST_LATE_VOTE_SEED, 1000, [&refusal_marks[..], &orphan_marks].concat()),
        (FIRST_ORPHAN_SEED, 100, refusal_marks.to_vec()),
    ] {
        let report = run_campaign(first_seed..first_seed + seed_count, thread_count, 1);
        assert!(report.failures.is_empty(), "{:#?}", report.failures);
        assert_eq!(report.passed_count, seed_count);
        for name in marks {
            assert!(report.marks.contains_key(name), "no seed from {first_seed} reached {name}");
        }
    }
}

#[test]
fn participant_appends_during_the_coordinators_append_and_the_commit_waits_for_both() {
    let mut scenario = Scenario::new(3);
    scenario.start_with_slow_coordinator();
    assert!(scenario.has_participant_prepared());
    assert!(!scenario.run_until_unlocked(COORDINATOR, SLOW_DISK_LATENCY / 2));
    scenario.check_renamed();
}

#[test]
fn appends_are_serial_with_two_copies() {
    let mut scenario = Scenario::new(2);
    scenario.start_with_slow_coordinator();
    assert!(!scenario.has_participant_prepared());
    scenario.check_renamed();
}

#[test]
fn appends_are_serial_while_a_copy_is_missing() {
    let mut scenario = Scenario::new(4);
    let follower = list_copies(&scenario.cluster).into_iter().find(|it| *it != COORDINATOR);
    scenario.cluster.apply_fault(Fault::KillServer(follower.unwrap()));
    scenario.cluster.run_for(SECOND * 4);
    assert_eq!(list_copies(&scenario.cluster).len(), 3);
    scenario.start_with_slow_coordinator();
    assert!(!scenario.has_participant_prepared());
    scenario.check_renamed();
}

#[test]
fn participant_without_a_proof_refuses_when_the_coordinator_dies() {
    let mut scenario = Scenario::new(1);
    scenario.start_with_slow_coordinator();
    assert!(scenario.has_participant_prepared());
    scenario.cluster.apply_fault(Fault::CutPower(COORDINATOR));
    assert!(scenario.run_until_unlocked(scenario.participant, MILLISECOND * 700));
    scenario.check_renamed();
}

/// The only case that late votes block: the participant's disk does not show whether it has voted.
#[test]
fn restarted_participant_keeps_an_orphan_until_its_coordinator_returns() {
    for takes_checkpoint in [false, true] {
        let mut scenario = Scenario::new(1);
        scenario.start_with_slow_coordinator();
        if takes_checkpoint {
            let shard = scenario.participant.to_unreplicated_shard();
            let get_count = |cluster: &Cluster| cluster.get_status(shard).counters.checkpoint_count;
            let initial_count = get_count(&scenario.cluster);
            scenario.cluster.apply_fault(Fault::RequestCheckpoint(scenario.participant));
            let timeout = SLOW_DISK_LATENCY / 2;
            assert!(scenario.cluster.run_until(timeout, |it| get_count(it) > initial_count));
        }
        scenario.cluster.apply_fault(Fault::CutPower(COORDINATOR));
        scenario.restart_participant();
        assert!(!scenario.run_until_unlocked(scenario.participant, SECOND * 10));
        scenario.start_all_servers();
        assert!(scenario.run_until_unlocked(scenario.participant, SECOND));
        scenario.check_renamed();
    }
}

#[test]
fn witness_reports_an_orphan_as_forgotten_while_its_coordinator_is_dead() {
    let mut scenario = Scenario::new(1);
    // An earlier write keeps the record off the disk, where it could survive the power loss.
    scenario.cluster.apply_fault(Fault::SetDiskLatency(COORDINATOR, SLOW_DISK_LATENCY));
    scenario.cluster.spawn_change(scenario.failing_change.clone());
    scenario.cluster.run_for(MILLISECOND * 5);
    scenario.start_with_slow_coordinator();
    assert!(scenario.has_participant_prepared());
    scenario.cluster.apply_fault(Fault::CutPower(COORDINATOR));
    scenario.cluster.apply_fault(Fault::CutPower(scenario.participant));
    scenario.cluster.apply_fault(Fault::SetDiskLatency(COORDINATOR, MILLISECOND));
    scenario.cluster.apply_fault(Fault::StartServer(COORDINATOR));
    scenario.cluster.run_for(SECOND * 3);
    scenario.cluster.apply_fault(Fault::KillServer(COORDINATOR));
    scenario.cluster.apply_fault(Fault::StartServer(scenario.participant));
    assert!(scenario.run_until_unlocked(scenario.participant, SECOND * 2));
    scenario.check_renamed();
}

#[test]
fn shard_whose_restart_keeps_leases_refuses_tentative_records() {
    let mut cluster = start_cluster(4);
    let source = cluster.create_directory("/source", &[2]);
    let target = cluster.create_directory("/target", &[3]);
    cluster.create_file("/source/first");
    cluster.create_file("/source/file");
    cluster.update_state_machine(ShardId(2), |shard| shard.set_shipping_tentative(true));
    cluster.time_change(build_rename((source, "first"), (target, "first")));
    let task = cluster.spawn_change(build_rename((source, "file"), (target, "file")));
    cluster.run_for(MILLISECOND * 200);
    assert!(!task.is_finished());
    cluster.update_state_machine(ShardId(2), |shard| shard.set_shipping_tentative(false));
    cluster.finish_task(&task).unwrap();
    cluster.finish_scenario();
}

#[test]
fn acknowledged_change_survives_a_participant_that_has_lost_its_proof() {
    let mut scenario = Scenario::new(1);
    let task = scenario.cluster.spawn_change(scenario.rename.clone());
    let coordinator = ShardId(COORDINATOR.0);
    assert!(
        scenario.cluster.run_until(SECOND, |it| it.get_status(coordinator).undecided_count > 0)
    );
    assert!(scenario.run_until_unlocked(COORDINATOR, SECOND));
    scenario.restart_participant();
    scenario.cluster.finish_task(&task).unwrap();
    scenario.cluster.apply_fault(Fault::CutPower(COORDINATOR));
    scenario.cluster.run_for(SECOND * 5);
    scenario.check_renamed();
}

#[test]
fn coordinator_recovers_at_once_when_a_participant_dies_between_the_parts_of_its_vote() {
    let mut scenario = Scenario::new(1);
    scenario.start_with_slow_coordinator();
    scenario.cluster.apply_fault(Fault::SetDiskLatency(COORDINATOR, MILLISECOND));
    scenario.cluster.apply_fault(Fault::KillServer(scenario.participant));
    assert!(scenario.run_until_unlocked(COORDINATOR, MILLISECOND * 500));
    scenario.check_renamed();
}

#[test]
fn coordinator_learns_of_a_refusal_from_the_time_when_it_was_unreachable() {
    let mut scenario = Scenario::new(1);
    scenario.start_with_slow_coordinator();
    let [coordinator, participant] = [COORDINATOR.0, scenario.participant.0].map(get_machine);
    scenario.cluster.set_blocked(coordinator, participant, true);
    assert!(scenario.run_until_unlocked(scenario.participant, PROGRESS_TIMEOUT));
    scenario.cluster.apply_fault(Fault::SetDiskLatency(COORDINATOR, MILLISECOND));
    scenario.cluster.set_blocked(coordinator, participant, false);
    assert!(scenario.run_until_unlocked(COORDINATOR, MILLISECOND * 200));
    scenario.check_renamed();
}
