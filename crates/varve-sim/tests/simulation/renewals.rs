//! Renewals of lease timers that the shard itself does not send.

use std::time::Duration;

use varve_proto::{DirectoryHandle, Errno, Name};
use varve_sim::{Cluster, ClusterConfig, Machine};

use crate::support::*;

const HOLDER: usize = 1;
const STEP: Duration = Duration::from_millis(100);

fn is_absence_cached(cluster: &mut Cluster, parent: DirectoryHandle) -> bool {
    cluster.run_task(HOLDER, async move |client| {
        client.find_cached_entry(parent, &create_name("new")).is_some()
    })
}

/// Returns a directory on shard 2 in which the holder has cached an absence, and one on `busy_shard`.
/// Server 2 leads shards 2 and 6.
fn start_with_lease(busy_shard: u8) -> (Cluster, DirectoryHandle, DirectoryHandle) {
    let config =
        ClusterConfig { shards_per_server: 2, replica_count: 3, ..ClusterConfig::new(4, 1) };
    let mut cluster = Cluster::start_cluster(config);
    let leased = cluster.create_directory("/leased", &[2]);
    let busy = cluster.create_directory("/busy", &[busy_shard]);
    let result = cluster
        .run_task(HOLDER, async move |client| client.lookup_at(leased, create_name("new")).await);
    assert_eq!(result, Err(Errno::ENOENT.into()));
    cluster.run_for(STEP);
    (cluster, leased, busy)
}

/// Lets the holder create a file in `busy`, and returns whether its lease in `leased` is then valid.
fn run_step(
    cluster: &mut Cluster,
    leased: DirectoryHandle,
    busy: DirectoryHandle,
    index: usize,
) -> bool {
    let change = build_create(busy, Name::new(index.to_string()).unwrap());
    cluster.run_task(HOLDER, async move |client| client.change(change).await).unwrap();
    cluster.run_for(STEP);
    is_absence_cached(cluster, leased)
}

#[test]
fn changes_on_another_shard_or_server_renew_a_timer_without_a_probe() {
    for busy_shard in [6, 1] {
        let (mut cluster, leased, busy) = start_with_lease(busy_shard);
        assert!((0..50).all(|index| run_step(&mut cluster, leased, busy, index)));
        let counters = cluster.run_task(HOLDER, async |client| client.get_counters());
        assert_eq!((counters.sent_request_count, counters.probe_count), (51, 0));
    }
}

#[test]
fn relayed_renewals_do_not_prolong_a_lease_whose_revocation_is_cut_off() {
    let (mut cluster, leased, busy) = start_with_lease(1);
    cluster.set_blocked(get_machine(2), Machine::Client(HOLDER), true);
    assert!((0..20).all(|index| run_step(&mut cluster, leased, busy, index)));
    let change = build_create(leased, create_name("new"));
    let task = cluster.spawn_task(0, async move |client| client.change(change).await);
    for index in 20..35 {
        let is_cached = run_step(&mut cluster, leased, busy, index);
        assert!(!(is_cached && task.is_finished()), "step {index}");
    }
    task.take_output().unwrap().unwrap();
}
