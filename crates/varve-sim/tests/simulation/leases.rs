//! No client uses a cached entry after a change to it was acknowledged.

use varve_client::Error;
use varve_proto::limits::LEASE_TERM;
use varve_proto::{DirectoryHandle, Errno, Node, ServerId};
use varve_sim::{Cluster, ClusterConfig, Fault, Machine};

use crate::support::*;

const HOLDER: usize = 1;

fn look_up(cluster: &mut Cluster, parent: DirectoryHandle) -> Result<Node, Error> {
    cluster.run_task(HOLDER, async move |client| client.lookup_at(parent, create_name("old")).await)
}

fn is_cached(cluster: &mut Cluster, parent: DirectoryHandle) -> bool {
    cluster.run_task(HOLDER, async move |client| {
        client.find_cached_directory(parent, &create_name("old")).is_some()
    })
}

/// Returns a directory on server 2 whose entry `old` the holder has cached.
fn start_with_lease(seed: u64) -> (Cluster, DirectoryHandle) {
    let mut cluster = Cluster::start_cluster(ClusterConfig {
        max_drift_ppm: 24_000,
        ..ClusterConfig::new(3, seed)
    });
    let parent = cluster.create_directory("/parent", &[2]);
    cluster.create_directory("/parent/old", &[2]);
    look_up(&mut cluster, parent).unwrap();
    assert!(is_cached(&mut cluster, parent));
    (cluster, parent)
}

#[test]
fn responsive_holder_delays_a_rename_by_one_round_trip() {
    let (mut cluster, parent) = start_with_lease(1);
    assert!(cluster.time_change(build_rename((parent, "old"), (parent, "new"))) < MILLISECOND * 5);
    assert_eq!(look_up(&mut cluster, parent), Err(Errno::ENOENT.into()));
}

#[test]
fn lease_of_a_partitioned_holder_ends_before_the_rename_despite_clock_drift() {
    // The seeds cover all combinations of slow and fast clocks.
    for seed in 0..40 {
        let (mut cluster, parent) = start_with_lease(seed);
        cluster.set_blocked(get_machine(2), Machine::Client(HOLDER), true);
        let latency = cluster.time_change(build_rename((parent, "old"), (parent, "new")));
        assert!(!is_cached(&mut cluster, parent), "seed {seed}");
        assert!(latency < LEASE_TERM * 5 / 4, "seed {seed}: {latency:?}");
    }
}

#[test]
fn restarted_server_waits_for_the_leases_of_its_previous_process() {
    let (mut cluster, parent) = start_with_lease(1);
    cluster.set_blocked(get_machine(2), Machine::Client(HOLDER), true);
    cluster.apply_fault(Fault::KillServer(ServerId(2)));
    cluster.apply_fault(Fault::StartServer(ServerId(2)));
    assert!(cluster.time_change(build_create(parent, create_name("file"))) < MILLISECOND * 100);
    cluster.run_change(build_rename((parent, "old"), (parent, "new"))).unwrap();
    assert!(!is_cached(&mut cluster, parent));
}

#[test]
fn paused_holder_does_not_revive_an_entry_with_a_late_renewal() {
    let (mut cluster, parent) = start_with_lease(1);
    cluster.run_for(LEASE_TERM * 4 / 5);
    // This use requests a renewal, whose reply arrives only after the rename.
    assert!(is_cached(&mut cluster, parent));
    cluster.apply_fault(Fault::PauseClient(HOLDER));
    cluster.run_change(build_rename((parent, "old"), (parent, "new"))).unwrap();
    let lookup = cluster
        .spawn_task(HOLDER, async move |client| client.lookup_at(parent, create_name("old")).await);
    cluster.apply_fault(Fault::ResumeClient(HOLDER));
    assert_eq!(cluster.finish_task(&lookup), Err(Errno::ENOENT.into()));
}

#[test]
fn grant_that_a_revocation_overtakes_is_not_cached() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[2]);
    cluster.create_directory("/parent/first", &[2]);
    look_up(&mut cluster, parent).unwrap_err();
    // The grant waits for the first rename's fsync, and the revocation for nothing.
    cluster.apply_fault(Fault::SetDiskLatency(ServerId(2), MILLISECOND * 50));
    cluster.spawn_change(build_rename((parent, "first"), (parent, "old")));
    cluster.run_for(MILLISECOND);
    let lookup = cluster
        .spawn_task(HOLDER, async move |client| client.lookup_at(parent, create_name("old")).await);
    cluster.run_for(MILLISECOND);
    cluster.run_change(build_rename((parent, "old"), (parent, "new"))).unwrap();
    cluster.finish_task(&lookup).unwrap();
    assert!(!is_cached(&mut cluster, parent));
}

#[test]
fn rename_over_a_directory_revokes_both_cached_entries_in_every_placement() {
    let mut cluster = start_cluster(4);
    for placement in 0..=u8::MAX {
        let paths = ["source", "source/old", "target", "target/new"]
            .map(|path| format!("/{placement}-{path}"));
        let [source, moved, target, _] = [0, 1, 2, 3]
            .map(|index| cluster.create_directory(&paths[index], &[placement >> (2 * index) & 3]));
        let resolve_paths = |cluster: &mut varve_sim::Cluster| {
            [&paths[1], &paths[3]].map(String::clone).map(|path| {
                cluster.run_task(1, async move |client| client.resolve_directory(path).await)
            })
        };
        assert!(resolve_paths(&mut cluster).iter().all(Result::is_ok));
        cluster.run_change(build_rename((source, "old"), (target, "new"))).unwrap();
        assert_eq!(resolve_paths(&mut cluster), [Err(Errno::ENOENT.into()), Ok(moved)]);
    }
    cluster.finish_scenario();
}

#[test]
fn mkdir_caches_its_entry_until_another_client_renames_it() {
    for servers in [&[2][..], &[0, 1]] {
        let mut cluster = start_cluster(3);
        let parent = cluster.create_directory("/parent", &[2]);
        let mkdir = build_mkdir(parent, "old", servers);
        cluster.run_task(HOLDER, async move |client| client.change(mkdir).await).unwrap();
        assert!(is_cached(&mut cluster, parent));
        cluster.run_change(build_rename((parent, "old"), (parent, "new"))).unwrap();
        assert!(!is_cached(&mut cluster, parent));
    }
}

#[test]
fn stored_reply_of_a_mkdir_carries_no_grant() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[2]);
    let mkdir = build_mkdir(parent, "old", &[2]);
    let request = cluster.run_task(0, async move |client| {
        let request = client.prepare_request(mkdir).await.unwrap();
        client.submit_request(&request).await.unwrap();
        request
    });
    cluster.run_change(build_rename((parent, "old"), (parent, "new"))).unwrap();
    cluster.run_task(HOLDER, async move |client| client.submit_request(&request).await).unwrap();
    assert!(!is_cached(&mut cluster, parent));
}

#[test]
fn mkdir_requests_no_lease_while_new_directories_stay_unused() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[2]);
    cluster.run_task(HOLDER, async move |client| {
        let is_cached = |name| client.find_cached_directory(parent, &create_name(name)).is_some();
        for index in 0..300 {
            client.change(build_mkdir(parent, &index.to_string(), &[2])).await.unwrap();
        }
        assert!(!is_cached("299") && is_cached("0"));
        client.change(build_mkdir(parent, "next", &[2])).await.unwrap();
        assert!(is_cached("next"));
    });
}
