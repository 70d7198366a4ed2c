//! A disk is lost under load and replaced, with the steps of `varve replace-disk`.

use std::rc::Rc;

use fastrand::Rng;
use varve_check::history::Recorder;
use varve_check::workload::{GeneratorOptions, Workload, read_initial_state};
use varve_client::Client;
use varve_core::{Replacement, Rollback, StoreReader, create_replacement_writes};
use varve_fsck::{Fault as Damage, Finding, check_stores};
use varve_proto::{DirectoryHandle, MetadataServerId, Node, ShardId, ShardSet};
use varve_sim::{Cluster, ClusterConfig, Disk, Fault, MemoryStore, PROGRESS_TIMEOUT, Task};

use crate::support::*;

pub(crate) fn start_callers(
    cluster: &mut Cluster,
    workload: &Rc<Workload<Client>>,
) -> Vec<Task<()>> {
    let start_caller = |_| {
        let workload = workload.clone();
        cluster.spawn_task(0, async move |client| {
            for _ in 0..25 {
                workload.run_operation(&client.with_timeout(200 * MILLISECOND)).await;
            }
        })
    };
    (0..8).map(start_caller).collect()
}

pub(crate) fn flush_logs(cluster: &mut Cluster, servers: ShardSet) {
    for id in servers.iter() {
        let position = cluster.update_state_machine(id, |shard| shard.request_log_flush()).unwrap();
        let is_durable =
            |cluster: &Cluster| cluster.get_state_machine(id).unwrap().is_log_durable(position);
        assert!(cluster.run_until(PROGRESS_TIMEOUT, is_durable));
    }
}

/// Returns the new identity, and whether recovery was blocked on the lost server.
fn retire_disk(cluster: &mut Cluster, lost: ShardId) -> (Replacement, bool) {
    let survivors = cluster.get_all_shards() - lost.into();
    let list_statuses = |cluster: &Cluster| {
        Vec::from_iter(
            survivors
                .iter()
                .map(|id| cluster.get_state_machine(id).unwrap().get_lost_peer_status(lost)),
        )
    };
    let is_decided =
        |cluster: &Cluster| list_statuses(cluster).iter().all(|it| it.undecided_count == 0);
    cluster.wait_until_connected(survivors);
    assert!(
        cluster
            .run_until(PROGRESS_TIMEOUT, |it| list_statuses(it).iter().all(|it| !it.is_connected))
    );
    let was_blocked = !cluster.run_until(3 * SECOND, is_decided);

    let mut replacement = Replacement { incarnation: 7, first_sequence: 0 };
    for id in survivors.iter() {
        assert_eq!(
            cluster.update_state_machine(id, |it| it.fence_peer(lost, replacement)),
            Some(true)
        );
    }
    flush_logs(cluster, survivors);
    for id in survivors.iter() {
        cluster.update_state_machine(id, |shard| shard.settle_without_peer(lost));
    }
    assert!(cluster.run_until(PROGRESS_TIMEOUT, is_decided), "the survivors cannot decide");
    let bounds = list_statuses(cluster).into_iter().map(|status| status.sequence_bound);
    replacement.first_sequence = bounds.max().unwrap() + (1 << 42);
    for id in survivors.iter() {
        cluster.update_state_machine(id, |shard| shard.forget_peer_transactions(lost, replacement));
    }
    flush_logs(cluster, survivors);
    (replacement, was_blocked)
}

/// Returns whether recovery was blocked on the lost server.
pub(crate) fn replace_disk(cluster: &mut Cluster, lost: MetadataServerId) -> bool {
    let (replacement, was_blocked) = retire_disk(cluster, lost.to_unreplicated_shard());
    let mut store = MemoryStore::default();
    store.apply_writes(&create_replacement_writes(lost.to_unreplicated_shard(), replacement, None));
    let empty_disk = Disk::format_disk(lost, cluster.get_config(), Default::default());
    cluster.replace_disk(lost, Disk { store, ..empty_disk });
    cluster.apply_fault(Fault::StartServer(lost));
    was_blocked
}

/// Any other damage would show that the survivors disagree about a transaction.
fn is_explained_by_loss(damage: &Damage, lost: ShardId) -> bool {
    match damage {
        Damage::MissingStripe { shard: server, .. } => *server == lost,
        Damage::RootCopiesDiffer { entry } => entry.shard == lost,
        Damage::DanglingEntry { entry } => match entry.node {
            Node::File(file) => file.inode.get_owner_shard() == lost,
            Node::Directory(directory) => directory.shards == lost.into(),
        },
        Damage::WrongLinkCount { link_count, entry_count, .. } => link_count > entry_count,
        Damage::OrphanFile { .. } | Damage::OrphanDirectory { .. } => true,
        _ => false,
    }
}

pub(crate) fn start_workload(server_count: u8, seed: u64) -> (Cluster, Rc<Workload<Client>>) {
    // The audit would count an outcome that only the lost disk held.
    let config =
        ClusterConfig { is_auditing: false, ..ClusterConfig::new(server_count.into(), seed) };
    let mut cluster = Cluster::start_cluster(config);
    let workload = Rc::new(cluster.run_task(0, async move |client| {
        let recorder = Recorder::new(read_initial_state(&client).await.unwrap(), || 0);
        let options =
            GeneratorOptions { large_name_count: 0, users: Vec::new(), ..Default::default() };
        Workload::create_directories(&client, recorder, None, options, seed).await.unwrap()
    }));
    (cluster, workload)
}

fn run_scenario(seed: u64) -> bool {
    let mut random = Rng::with_seed(seed);
    let server_count = random.u8(2..=5);
    let (mut cluster, workload) = start_workload(server_count, seed);
    let mut tasks = start_callers(&mut cluster, &workload);
    cluster.run_events(random.usize(100..2000), || false);

    let [lost, restarted] = [(); 2].map(|()| ShardId(random.u8(..server_count)));
    cluster.apply_fault(Fault::KillServer(lost.to_unreplicated_server()));
    if restarted != lost {
        cluster.apply_fault(Fault::CutPower(restarted.to_unreplicated_server()));
        cluster.apply_fault(Fault::StartServer(restarted.to_unreplicated_server()));
    }
    let was_blocked = replace_disk(&mut cluster, lost.to_unreplicated_server());
    tasks.extend(start_callers(&mut cluster, &workload));
    assert!(cluster.run_until(PROGRESS_TIMEOUT, |_| tasks.iter().all(Task::is_finished)));
    cluster.wait_until_settled();

    for finding in list_findings(&mut cluster) {
        assert!(is_explained_by_loss(&finding.fault, lost), "seed {seed}: {finding:?}");
    }
    was_blocked
}

pub(crate) fn list_findings(cluster: &mut Cluster) -> Vec<Finding> {
    let servers = cluster.get_all_shards();
    for id in servers.iter().chain(servers.iter()) {
        cluster.write_checkpoint(id);
    }
    let stores = Vec::from_iter(
        servers
            .iter()
            .map(|id| &cluster.get_disk(id.to_unreplicated_server()).store as &dyn StoreReader),
    );
    check_stores(&stores, DirectoryHandle::create_root(servers.len())).unwrap().findings
}

#[test]
fn survivors_agree_and_settle_after_a_disk_is_replaced() {
    let blocked_count = (0..500).filter(|seed| run_scenario(*seed)).count();
    assert!(blocked_count >= 20, "only {blocked_count} runs needed the lost server's answer");
}

/// A forced recovery takes these steps. A second outcome of any transaction would stop a server.
#[test]
fn shard_that_is_rolled_back_to_an_old_copy_settles_with_its_peers() {
    for seed in 0..300 {
        let mut random = Rng::with_seed(seed);
        let (mut cluster, workload) = start_workload(4, seed);
        let lost = ShardId(random.u8(..4));
        let mut tasks = start_callers(&mut cluster, &workload);
        cluster.run_events(random.usize(100..1500), || false);
        let copy = cluster.get_disk(lost.to_unreplicated_server()).copy_disk();
        cluster.run_events(1 << random.usize(..12), || false);
        cluster.apply_fault(Fault::KillServer(lost.to_unreplicated_server()));
        let (replacement, _) = retire_disk(&mut cluster, lost);
        cluster.replace_disk(lost.to_unreplicated_server(), copy);
        cluster.apply_fault(Fault::StartServer(lost.to_unreplicated_server()));
        let rollback =
            Rollback { replacement, fenced_shards: lost.into(), outcomes: Default::default() };
        cluster.update_state_machine(lost, |shard| shard.log_rollback(rollback));

        tasks.extend(start_callers(&mut cluster, &workload));
        assert!(cluster.run_until(PROGRESS_TIMEOUT, |_| tasks.iter().all(Task::is_finished)));
        cluster.wait_until_settled();
        // The rollback's records replay.
        cluster.apply_fault(Fault::CutPower(lost.to_unreplicated_server()));
        cluster.apply_fault(Fault::StartServer(lost.to_unreplicated_server()));
        cluster.wait_until_settled();
    }
    assert!(varve_txn::coverage::take_marks()["prepared_transaction_rolled_back"] >= 50);
}
