//! Copies of stores that take many seconds: their order, their sources and their interruption.

use std::time::Duration;

use varve_host::StoreId;
use varve_proto::{MetadataServerId, ShardId};
use varve_sim::{Cluster, ClusterConfig, Disk, Fault, Stalls};
use varve_txn::coverage::take_marks;

use crate::support::{SECOND, Script};

const SHARD: ShardId = ShardId(0);
const FILE_COUNT: usize = 1000;
const COPY_BYTES_PER_SECOND: u64 = 4000;

/// Each of `filled_shards` gets a directory with `FILE_COUNT` files.
fn start_filled_cluster(config: ClusterConfig, filled_shards: &[u8]) -> Cluster {
    let mut config = ClusterConfig { replica_count: 3, ..config };
    config.settings.checkpoint_interval = SECOND;
    config.host_settings.copy_bytes_per_second = COPY_BYTES_PER_SECOND;
    config.host_settings.copy_write_bytes = 2000;
    let mut cluster = Cluster::start_cluster(config);
    cluster.wait_until_replicated();
    for &shard in filled_shards {
        cluster.create_directory(&format!("/{shard}"), &[shard]);
        for index in 0..FILE_COUNT {
            cluster.create_file(&format!("/{shard}/{index}"));
        }
    }
    cluster.run_for(3 * SECOND);
    cluster
}

fn get_targets(cluster: &Cluster) -> [MetadataServerId; 3] {
    cluster.get_map().groups[SHARD.to_index()].targets.clone().try_into().unwrap()
}

fn erase_disks(cluster: &mut Cluster, servers: &[MetadataServerId]) {
    for &server in servers {
        cluster.apply_fault(Fault::KillServer(server));
        let disk = Disk::format_disk(server, cluster.get_config(), Default::default());
        cluster.replace_disk(server, disk);
    }
    cluster.run_for(2 * SECOND);
    servers.iter().for_each(|&server| cluster.apply_fault(Fault::StartServer(server)));
}

/// Returns the store of `SHARD` on `server`, if that is from a copy.
fn find_copy(cluster: &Cluster, server: MetadataServerId) -> Option<StoreId> {
    let mut stores = cluster.get_host(server).unwrap().iterate_stores().map(|(store, _)| store);
    stores.find(|store| store.shard == SHARD && store.generation.0 != 0)
}

fn count_members(cluster: &Cluster) -> usize {
    cluster.get_map().groups[SHARD.to_index()].members.len()
}

/// Returns the time in which one source reads the store of `SHARD`.
fn compute_read_time(cluster: &Cluster) -> Duration {
    let leader = cluster.find_leader(SHARD).unwrap();
    let mut stores = cluster.get_host(leader).unwrap().iterate_stores();
    let (store, _) = stores.find(|(store, _)| store.shard == SHARD).unwrap();
    let byte_count = cluster.get_disk(leader).find_store(store).unwrap().count_bytes();
    Duration::from_secs_f64(byte_count as f64 / COPY_BYTES_PER_SECOND as f64)
}

#[test]
fn copy_reads_from_both_members() {
    let mut cluster = start_filled_cluster(ClusterConfig::new(4, 1), &[0]);
    let ([.., receiver], read_time) = (get_targets(&cluster), compute_read_time(&cluster));
    erase_disks(&mut cluster, &[receiver]);
    assert!(!cluster.run_until(read_time.mul_f64(0.4), |it| count_members(it) == 3));
    assert!(cluster.run_until(read_time.mul_f64(0.3), |it| count_members(it) == 3));
}

/// Three sources would take a third of the read time.
#[test]
fn substitute_does_not_read_from_the_evacuated_server() {
    let mut config = ClusterConfig::new(6, 1);
    config.host_settings.replication.min_probed_request_rate = 0;
    let mut cluster = start_filled_cluster(config, &[0]);
    let ([slow_server, ..], read_time) = (get_targets(&cluster), compute_read_time(&cluster));
    cluster.apply_fault(Fault::SetStalls(slow_server, Some(Stalls::from_millis(30, 100))));
    assert!(cluster.run_until(15 * SECOND, |it| it.get_map().groups[0].targets.len() == 4));
    assert_ne!(cluster.get_map().groups[0].leader, slow_server);
    assert!(!cluster.run_until(read_time.mul_f64(0.45), |it| count_members(it) == 4));
    assert!(cluster.run_until(read_time.mul_f64(0.25), |it| count_members(it) == 4));
}

#[test]
fn shard_with_one_copy_precedes_the_copies_that_have_started_before() {
    let config = ClusterConfig { shards_per_server: 4, ..ClusterConfig::new(6, 1) };
    let mut cluster = start_filled_cluster(config, &Vec::from_iter(0..24));
    let ([_, first, second], read_time) = (get_targets(&cluster), compute_read_time(&cluster));
    erase_disks(&mut cluster, &[first]);
    cluster.run_for(SECOND);
    erase_disks(&mut cluster, &[second]);
    let count_single_copies = |cluster: &Cluster, server: Option<MetadataServerId>| {
        let map = cluster.get_map();
        let entries = map.groups.iter().filter(|entry| entry.members.len() == 1);
        entries.filter(|entry| server.is_none_or(|server| entry.has_member(server))).count()
    };
    let servers = cluster.get_all_servers();
    let max_count = servers.iter().map(|it| count_single_copies(&cluster, Some(it))).max().unwrap();
    assert!(max_count > 0);
    let timeout = read_time.mul_f64(1.3 * max_count as f64);
    assert!(cluster.run_until(timeout, |it| count_single_copies(it, None) == 0), "{timeout:?}");
}

/// The simulator compares the digest of the new store with the other replicas'.
#[test]
fn interrupted_copy_resumes_while_its_keys_change() {
    let seeds = std::env::var("VARVE_COPY_SEEDS").unwrap_or("0..24".into());
    let (first_seed, end_seed) = seeds.split_once("..").expect("the format is FIRST..END");
    let mut has_receiver_finished = std::collections::BTreeMap::<_, bool>::new();
    for seed in first_seed.parse::<u64>().unwrap()..end_seed.parse().unwrap() {
        let mut cluster = start_filled_cluster(ClusterConfig::new(4, seed), &[0]);
        let ([leader, follower, receiver], read_time) =
            (get_targets(&cluster), compute_read_time(&cluster));
        let restarted_servers = match seed % 4 {
            0 => vec![receiver],
            1 => vec![leader],
            2 => vec![leader, follower],
            _ => cluster.get_all_servers().iter().collect(),
        };
        erase_disks(&mut cluster, &[receiver]);
        take_marks();
        let mut random = fastrand::Rng::with_seed(seed);
        let mut names = Vec::from_iter(0..FILE_COUNT);
        let mut restart_count = 0;
        // The receiver may be too unstable to join, and a substitute may finish before it.
        let receivers = cluster.get_all_servers() - [leader, follower].into_iter().collect();
        while receivers.iter().all(|server| find_copy(&cluster, server).is_none()) {
            // No run between two restarts is long enough for a whole copy.
            for _ in 0..random.usize(5..=10) {
                let name = random.choice(&mut names).unwrap();
                let [old, new] = [*name, *name + FILE_COUNT].map(|it| format!("/0/{it}"));
                *name += FILE_COUNT;
                cluster.run_task(0, async move |client| client.unlink(old).await).unwrap();
                cluster.create_file(&new);
                cluster.run_for(read_time / 80);
            }
            restarted_servers.iter().for_each(|&it| cluster.apply_fault(Fault::CutPower(it)));
            cluster.run_for(SECOND * random.u32(..3));
            restarted_servers.iter().for_each(|&it| cluster.apply_fault(Fault::StartServer(it)));
            restart_count += 1;
            assert!(restart_count < 15, "seed {seed}: the copy does not finish");
        }
        assert!(take_marks().contains_key("copy_resumed"), "seed {seed}");
        *has_receiver_finished.entry(seed % 4).or_default() |=
            find_copy(&cluster, receiver).is_some();
        cluster.run_for(60 * SECOND);
        cluster.wait_until_replicated();
        cluster.check_stores();
        for server in cluster.get_all_servers().iter() {
            let disk = cluster.get_disk(server);
            assert!(disk.retained_tables.is_empty(), "seed {seed}: server {server}");
            assert_eq!(disk.list_stores().len(), 3, "seed {seed}: server {server}");
        }
    }
    // A substitute's copy does not show that the restarted receiver resumes its own.
    assert!(has_receiver_finished.values().all(|&it| it), "by fault: {has_receiver_finished:?}");
}

/// A checkpoint frees the log at the next tick, which may follow the end of the copy.
#[test]
fn log_continues_a_copy_that_ends_just_after_a_checkpoint() {
    let start_copy = || {
        let mut config = ClusterConfig { replica_count: 3, ..ClusterConfig::new(4, 1) };
        config.settings.checkpoint_interval = 3600 * SECOND;
        config.host_settings.replication.retained_bytes = 0;
        config.host_settings.archived_bytes = 0;
        // A round trip then includes a tick.
        config.network_latency = Duration::from_millis(40);
        config.host_settings.copy_bytes_per_second = COPY_BYTES_PER_SECOND;
        let mut cluster = Cluster::start_cluster(config);
        cluster.create_directory("/0", &[SHARD.0]);
        for index in 0..100 {
            cluster.create_file(&format!("/0/{index}"));
        }
        let [leader, _, receiver] = get_targets(&cluster);
        cluster.apply_fault(Fault::RequestCheckpoint(leader));
        cluster.run_for(15 * SECOND);
        cluster.create_file("/0/last");
        erase_disks(&mut cluster, &[receiver]);
        (cluster, leader, receiver)
    };
    let (mut cluster, _, receiver) = start_copy();
    let start_time = cluster.get_time();
    assert!(cluster.run_until(60 * SECOND, |it| find_copy(it, receiver).is_some()));
    let copy_time = cluster.get_time() - start_time;
    for lead_milliseconds in (0..150).step_by(5) {
        let (mut cluster, leader, receiver) = start_copy();
        cluster.run_for(copy_time - Duration::from_millis(lead_milliseconds));
        cluster.apply_fault(Fault::RequestCheckpoint(leader));
        assert!(cluster.run_until(60 * SECOND, |it| find_copy(it, receiver).is_some()));
        let first_copy = find_copy(&cluster, receiver);
        cluster.run_for(10 * SECOND);
        assert_eq!(find_copy(&cluster, receiver), first_copy, "{lead_milliseconds} ms");
    }
}

#[test]
fn tables_continue_a_copy_that_outlasts_the_log_in_memory() {
    for seed in 0..4 {
        let mut config = ClusterConfig::new(4, seed);
        config.host_settings.backlog_bytes = 8000;
        let mut cluster = start_filled_cluster(config, &[0]);
        let ([_, _, receiver], read_time) = (get_targets(&cluster), compute_read_time(&cluster));
        erase_disks(&mut cluster, &[receiver]);
        take_marks();
        for index in FILE_COUNT..FILE_COUNT + 300 {
            cluster.create_file(&format!("/0/{index}"));
            cluster.run_for(read_time / 1200);
        }
        cluster.run_for(read_time + 60 * SECOND);
        cluster.wait_until_replicated();
        let marks = take_marks();
        assert!(marks.contains_key("copy_outlasted_log"), "seed {seed}: {marks:?}");
        assert!(find_copy(&cluster, receiver).is_some(), "seed {seed}");
        cluster.check_stores();
    }
}
