//! `varve recover` from a copy that counts as incomplete: its transactions in doubt, and interruptions.

use std::collections::BTreeMap;

use fastrand::Rng;
use varve_core::{
    Replacement, Replay, Rollback, RollbackDecision, RollbackOutcomes, StoreReader,
    TransactionRecord,
};
use varve_proto::{Change, DirectoryHandle, MetadataServerId, ShardId, ShardSet};
use varve_replica::{GroupId, ReplicationRequest};
use varve_sim::{Cluster, ClusterConfig, Disk, Fault, PROGRESS_TIMEOUT, Task};

use crate::lost_disk::{flush_logs, list_findings, start_callers, start_workload};
use crate::support::*;

/// Returns `None` while the store has a checkpoint of which the server has not learned.
fn replay_replica(cluster: &Cluster, shard: ShardId) -> Option<(Replay, &dyn StoreReader)> {
    let server = shard.to_unreplicated_server();
    let (store, log) = cluster.get_host(server).unwrap().read_replica_log(shard).unwrap();
    let store = cluster.get_disk(server).find_store(store).unwrap();
    Some((log.apply_batches(store).ok()?, store))
}

fn prepare_inspection(cluster: &mut Cluster, survivors: ShardSet) {
    flush_logs(cluster, survivors);
    let can_replay = |it: &Cluster| survivors.iter().all(|id| replay_replica(it, id).is_some());
    assert!(cluster.run_until(PROGRESS_TIMEOUT, can_replay), "a survivor's log does not replay");
}

fn choose_first_sequence(cluster: &Cluster, lost: ShardId) -> u64 {
    let survivors = (cluster.get_all_shards() - lost.into()).iter();
    let statuses =
        survivors.map(|it| cluster.get_state_machine(it).unwrap().get_lost_peer_status(lost));
    statuses.map(|status| status.sequence_bound).max().unwrap() + Replacement::SEQUENCE_GAP
}

/// Restarts the stopped shard `lost` from `disk`. The survivors get no request, except a fence if
/// `is_fenced`. Returns the counts of the copy's transactions in doubt that commit and that abort.
fn roll_back(cluster: &mut Cluster, lost: ShardId, disk: Disk, is_fenced: bool) -> [usize; 2] {
    let survivors = cluster.get_all_shards() - lost.into();
    let is_decided = |cluster: &Cluster| {
        survivors.iter().all(|id| {
            let status = cluster.get_state_machine(id).unwrap().get_lost_peer_status(lost);
            !status.is_connected && status.undecided_count == 0
        })
    };
    cluster.run_for(5 * SECOND);
    assert!(cluster.run_until(PROGRESS_TIMEOUT, is_decided), "the survivors cannot decide");
    // An interrupted command has fenced some of them with another incarnation.
    for id in survivors.iter().filter(|_| is_fenced).skip(1) {
        let replacement = Replacement { incarnation: 6, first_sequence: 0 };
        assert!(cluster.update_state_machine(id, |it| it.fence_peer(lost, replacement)).unwrap());
    }
    prepare_inspection(cluster, survivors);
    let replacement =
        Replacement { incarnation: 7, first_sequence: choose_first_sequence(cluster, lost) };
    cluster.replace_disk(lost.to_unreplicated_server(), disk);
    cluster.apply_fault(Fault::StartServer(lost.to_unreplicated_server()));

    let decisions = decide_in_doubt(cluster, lost.into());
    let outcomes = RollbackOutcomes::select_for_shard(lost, &decisions);
    let commit_count = outcomes.committed_ids.len();
    let rollback = Rollback { replacement, fenced_shards: lost.into(), outcomes };
    assert_eq!(Rollback::decode(&rollback.encode()).unwrap(), rollback);
    cluster.update_state_machine(lost, |shard| shard.log_rollback(rollback));
    [commit_count, decisions.len() - commit_count]
}

/// Acts like `varve_fsck::decide_in_doubt`. All servers run.
fn decide_in_doubt(
    cluster: &Cluster,
    lost: ShardSet,
) -> Vec<(TransactionRecord, RollbackDecision)> {
    let shards = cluster.get_all_shards().iter();
    let records =
        shards.flat_map(|shard| replay_replica(cluster, shard).unwrap().0.list_in_doubt());
    let records = records.filter(|it| !(it.header.get_queried_shards() & lost).is_empty());
    let records = BTreeMap::from_iter(records.map(|record| (record.header.id, record)));
    let decide_record = |record: TransactionRecord| {
        let find_evidence = |shard| {
            let (mut replay, store) = replay_replica(cluster, shard).unwrap();
            (shard, replay.find_evidence(&record, store))
        };
        let evidence = Vec::from_iter(record.header.participants.iter().map(find_evidence));
        let decision = record.decide_rollback(&evidence, lost);
        (record, decision)
    };
    records.into_values().map(decide_record).collect()
}

/// Runs a recovery of the stopped shards of `copies`, which ends after `restart_count` of them. Returns the
/// participants of each transaction in doubt.
fn run_recovery(
    cluster: &mut Cluster,
    copies: &[(ShardId, &Disk)],
    restart_count: usize,
    random: &mut Rng,
) -> Vec<ShardSet> {
    let lost = ShardSet::from_iter(copies.iter().map(|(shard, _)| *shard));
    let start_copy = |cluster: &mut Cluster, &(shard, disk): &(ShardId, &Disk)| {
        cluster.replace_disk(shard.to_unreplicated_server(), disk.copy_disk());
        cluster.apply_fault(Fault::StartServer(shard.to_unreplicated_server()));
    };
    cluster.run_for(5 * SECOND);
    prepare_inspection(cluster, cluster.get_all_shards() - lost);
    copies.iter().for_each(|copy| start_copy(cluster, copy));
    let decisions = decide_in_doubt(cluster, lost);
    let incarnation = random.u64(..);
    let first_sequence = lost.iter().map(|it| choose_first_sequence(cluster, it)).max().unwrap();
    lost.iter().for_each(|it| cluster.apply_fault(Fault::CutPower(it.to_unreplicated_server())));
    for copy @ &(shard, _) in &copies[..restart_count] {
        start_copy(cluster, copy);
        let rollback = Rollback {
            replacement: Replacement { incarnation, first_sequence },
            fenced_shards: lost,
            outcomes: RollbackOutcomes::select_for_shard(shard, &decisions),
        };
        assert_eq!(Rollback::decode(&rollback.encode()).unwrap(), rollback);
        cluster.update_state_machine(shard, |it| it.log_rollback(rollback));
        flush_logs(cluster, shard.into());
        cluster.run_events(1 << random.usize(..10), || false);
        // The abstentions replay, from the log or from a checkpoint.
        if random.bool() {
            if random.bool() {
                cluster.write_checkpoint(shard);
            }
            cluster.apply_fault(Fault::CutPower(shard.to_unreplicated_server()));
            cluster.apply_fault(Fault::StartServer(shard.to_unreplicated_server()));
        }
    }
    decisions.iter().map(|(record, _)| record.header.participants).collect()
}

/// Two shards fail under load, with transactions that the others cannot decide. The second has an old copy
/// at first, and its intact one after the interruption.
#[test]
fn recovery_that_is_interrupted_at_any_step_leaves_every_transaction_whole() {
    for seed in 0..600 {
        let mut random = Rng::with_seed(seed);
        let shard_count = random.u8(3..=5);
        let (mut cluster, workload) = start_workload(shard_count, seed);
        let mut shards = Vec::from_iter((0..shard_count).map(ShardId));
        random.shuffle(&mut shards);
        let (first, second) = (shards[0], shards[1]);
        let copy_disk =
            |it: &Cluster, id: ShardId| it.get_disk(id.to_unreplicated_server()).copy_disk();
        let tasks = start_callers(&mut cluster, &workload);
        cluster.run_events(random.usize(100..1500), || false);
        let old_disk = copy_disk(&cluster, second);
        cluster.run_events(1 << random.usize(..9), || false);
        let failed_count = random.usize(2..=shards.len());
        let servers =
            Vec::from_iter(shards[..failed_count].iter().map(|it| it.to_unreplicated_server()));
        servers.iter().for_each(|server| cluster.apply_fault(Fault::CutPower(*server)));
        servers[2..].iter().for_each(|server| cluster.apply_fault(Fault::StartServer(*server)));
        let [first_disk, second_disk] = [first, second].map(|it| copy_disk(&cluster, it));

        let restart_count = seed as usize % 3;
        let copies = [(first, &first_disk), (second, &old_disk)];
        let in_doubt = run_recovery(&mut cluster, &copies, restart_count, &mut random);
        let has_used_old_copy = match restart_count {
            0 => {
                for (server, disk) in servers.iter().zip([first_disk, second_disk]) {
                    cluster.replace_disk(*server, disk);
                    cluster.apply_fault(Fault::StartServer(*server));
                }
                false
            }
            1 => {
                run_recovery(&mut cluster, &[(second, &second_disk)], 1, &mut random);
                in_doubt.iter().any(|it| it.contains(first) && it.contains(second))
            }
            _ => true,
        };
        let is_finished = |_: &Cluster| tasks.iter().all(Task::is_finished);
        assert!(cluster.run_until(PROGRESS_TIMEOUT, is_finished), "seed {seed}");
        cluster.wait_until_settled();
        assert!(has_used_old_copy || list_findings(&mut cluster).is_empty(), "seed {seed}");
    }
    let marks = varve_txn::coverage::take_marks();
    for name in
        ["acceptor_abstained", "chose_abort_for_abstainer", "chose_commit_without_lost_disk"]
    {
        assert!(marks.get(name).is_some_and(|count| *count >= 10), "{name}: {marks:?}");
    }
}

#[test]
fn rollback_of_an_intact_copy_leaves_every_transaction_whole() {
    let mut counts = [0; 2];
    for seed in 0..300 {
        let mut random = Rng::with_seed(seed);
        let (mut cluster, workload) = start_workload(4, seed);
        let lost = ShardId(random.u8(..4));
        let server = lost.to_unreplicated_server();
        let mut tasks = start_callers(&mut cluster, &workload);
        cluster.run_events(random.usize(100..1500), || false);
        cluster.apply_fault(Fault::CutPower(server));
        // A repeated command rolls the shard back again, at any stage of its first start.
        for _ in 0..random.usize(1..=2) {
            let disk = cluster.get_disk(server).copy_disk();
            let [commit_count, abort_count] = roll_back(&mut cluster, lost, disk, random.bool());
            counts = [counts[0] + commit_count, counts[1] + abort_count];
            tasks.extend(start_callers(&mut cluster, &workload));
            cluster.run_events(1 << random.usize(..11), || false);
            cluster.apply_fault(Fault::CutPower(server));
        }
        let disk = cluster.get_disk(server).copy_disk();
        roll_back(&mut cluster, lost, disk, false);
        assert!(cluster.run_until(PROGRESS_TIMEOUT, |_| tasks.iter().all(Task::is_finished)));
        cluster.wait_until_settled();
        assert_eq!(list_findings(&mut cluster), [], "seed {seed}");
    }
    assert!(counts.iter().all(|count| *count >= 20), "{counts:?}");
}

/// `/a` and `/c` are on shard 2, and `/b` on shard 3.
fn create_tree() -> (Cluster, [DirectoryHandle; 3]) {
    let mut cluster =
        Cluster::start_cluster(ClusterConfig { is_auditing: false, ..ClusterConfig::new(4, 1) });
    let directories = [("/a", 2), ("/b", 3), ("/c", 2)]
        .map(|(path, shard)| cluster.create_directory(path, &[shard]));
    cluster.create_directory("/a/striped", &[2, 3]);
    cluster.create_directory("/a/full", &[3]);
    for path in ["/a/file", "/b/file", "/a/full/file"] {
        cluster.create_file(path);
    }
    cluster.wait_until_settled();
    (cluster, directories)
}

#[test]
fn copy_gets_the_outcome_that_its_peers_have_forgotten() {
    let (_, [a, b, c]) = create_tree();
    let remove_directory = |name| Change::Remove {
        parent: a,
        name: create_name(name),
        is_directory: true,
        preconditions: None,
    };
    let changes = [
        build_mkdir(a, "new", &[3]),
        build_mkdir(a, "new", &[2, 3]),
        build_rename((a, "file"), (b, "new")),
        build_rename((a, "striped"), (b, "new")),
        build_rename((a, "full"), (c, "new")),
        build_entry_link((a, "file"), (b, "new")),
        build_entry_link((a, "file"), (b, "file")),
        remove_directory("striped"),
        remove_directory("full"),
    ];
    for (change, lost) in changes.iter().flat_map(|it| [2, 3].map(|shard| (it, ShardId(shard)))) {
        let (server, mut in_doubt_count) = (lost.to_unreplicated_server(), 0);
        // The copy is from the first moment at which its log has the record.
        for event_count in 1..200 {
            let (mut cluster, _) = create_tree();
            let task = cluster.spawn_change(change.clone());
            cluster.run_events(event_count, || false);
            if cluster.get_status(lost).undecided_count == 0 {
                continue;
            }
            let copy = cluster.get_disk(server).copy_disk();
            _ = cluster.finish_task(&task);
            cluster.wait_until_settled();
            let expected_tree = cluster.read_tree();
            cluster.apply_fault(Fault::CutPower(server));
            in_doubt_count = roll_back(&mut cluster, lost, copy, false).iter().sum();
            if in_doubt_count > 0 {
                cluster.wait_until_settled();
                assert_eq!(list_findings(&mut cluster), [], "{change:?} on {lost}");
                let tree = cluster.run_task(1, read_tree).unwrap();
                assert_eq!(tree, expected_tree, "{change:?} on {lost}");
                break;
            }
        }
        let is_refused_here = lost == ShardId(3) && [&changes[6], &changes[8]].contains(&change);
        assert!(in_doubt_count > 0 || is_refused_here, "{change:?} was never in doubt on {lost}");
    }
}

#[test]
fn shard_whose_server_restarts_during_a_rollback_serves_only_with_one() {
    let (shard, group, mut awaiting_count) = (ShardId(0), GroupId(0), 0);
    for delay in (0..40).map(|index| MILLISECOND * index / 4) {
        let config =
            ClusterConfig { replica_count: 3, is_auditing: false, ..ClusterConfig::new(6, 1) };
        let mut cluster = Cluster::start_cluster(config);
        cluster.wait_until_replicated();
        cluster.create_directory("/directory", &[0]);
        cluster.wait_until_settled();
        let members = cluster.get_map().groups[0].targets.clone();
        let source: MetadataServerId = members[0];
        members.iter().for_each(|server| cluster.apply_fault(Fault::CutPower(*server)));
        let force_recovery = |cluster: &mut Cluster| {
            let replacement = Replacement { incarnation: 7, first_sequence: 0 };
            let (fenced_shards, outcomes) = (ShardSet::from(shard), Default::default());
            cluster.prepare_rollback(
                source,
                shard,
                Rollback { replacement, fenced_shards, outcomes },
            );
            let version = cluster.get_map().groups[0].version;
            let request = ReplicationRequest::ForceRecovery { group, version, starts_empty: false };
            cluster.submit_request(source, request)
        };
        cluster.apply_fault(Fault::StartServer(source));
        cluster.run_for(8 * SECOND);
        force_recovery(&mut cluster).unwrap();
        cluster.run_for(delay);
        cluster.apply_fault(Fault::CutPower(source));
        cluster.apply_fault(Fault::StartServer(source));
        cluster.run_for(8 * SECOND);

        let is_serving =
            |it: &Cluster| it.get_state_machine(shard).is_some_and(|it| it.is_serving());
        if !is_serving(&cluster) {
            awaiting_count += usize::from(cluster.get_map().groups[0].recovery_epoch.0 > 0);
            while force_recovery(&mut cluster).is_err() {
                cluster.run_for(SECOND);
            }
            assert!(cluster.run_until(PROGRESS_TIMEOUT, is_serving), "{delay:?}");
        }
        let inode = cluster.create_file("/directory/file").inode;
        assert!(inode.0 >= Replacement::SEQUENCE_GAP, "{inode} after {delay:?}");
    }
    assert!(awaiting_count > 0, "no restart followed the change of the map");
}
