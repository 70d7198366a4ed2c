//! No client uses a lease after a change to it was acknowledged, and leases save requests.

use varve_client::{Client, ClientOptions, Error};
use varve_proto::limits::LEASE_TERM;
use varve_proto::{
    AttributeChanges, DirectoryHandle, Errno, LayoutRequest, MetadataServerId, MonotonicTime, Node,
    Query, ShardCounters, ShardId, TimeChange, Timestamp, XattrChange,
};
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

fn is_absence_cached(cluster: &mut Cluster, parent: DirectoryHandle) -> bool {
    cluster.run_task(HOLDER, async move |client| {
        matches!(client.find_cached_entry(parent, &create_name("old")), Some((None, _)))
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
    cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
    cluster.apply_fault(Fault::StartServer(MetadataServerId(2)));
    assert!(cluster.time_change(build_create(parent, create_name("file"))) < MILLISECOND * 100);
    cluster.run_change(build_rename((parent, "old"), (parent, "new"))).unwrap();
    assert!(!is_cached(&mut cluster, parent));
}

#[test]
fn restarted_server_waits_for_a_holder_of_file_leases_until_it_reconnects() {
    for (is_partitioned, has_checkpoint) in [(false, false), (true, false), (true, true)] {
        let mut cluster = start_cluster(3);
        let parent = cluster.create_directory("/parent", &[2]);
        look_up(&mut cluster, parent).unwrap_err();
        cluster.run_for(MILLISECOND * 10);
        assert!(is_absence_cached(&mut cluster, parent));
        if has_checkpoint {
            cluster.write_checkpoint(ShardId(2));
        }
        cluster.set_blocked(get_machine(2), Machine::Client(HOLDER), is_partitioned);
        cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
        cluster.apply_fault(Fault::StartServer(MetadataServerId(2)));
        cluster.spawn_task(HOLDER, async |client| client.get_server_status(ShardId(2)).await);
        let latency = cluster.time_change(build_create(parent, create_name("old")));
        assert!(!is_absence_cached(&mut cluster, parent));
        let limit = if is_partitioned { LEASE_TERM * 5 / 4 } else { MILLISECOND * 100 };
        assert!(latency < limit, "{latency:?}");
    }
}

#[test]
fn read_does_not_wait_for_the_registration_that_its_grant_needs() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[2]);
    cluster.wait_until_settled();
    cluster.apply_fault(Fault::SetDiskLatency(MetadataServerId(2), MILLISECOND * 100));
    look_up(&mut cluster, parent).unwrap_err();
    assert!(!is_absence_cached(&mut cluster, parent));
    cluster.run_for(MILLISECOND * 500);
    assert!(is_absence_cached(&mut cluster, parent));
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
    cluster.apply_fault(Fault::SetDiskLatency(MetadataServerId(2), MILLISECOND * 50));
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
fn changes_request_no_file_leases_while_those_stay_unused() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[2]);
    let create_files = |cluster: &mut Cluster, prefix: &'static str, stat_count| {
        cluster.run_task(HOLDER, async move |client| {
            for index in 0..3000 {
                let name = create_name(&format!("{prefix}{index}"));
                client.change(build_create(parent, name.clone())).await.unwrap();
                for _ in 0..stat_count {
                    client.stat_at(parent, name.clone()).await.unwrap();
                }
            }
        });
        cluster.get_status(ShardId(2))
    };
    let status = create_files(&mut cluster, "unread", 0);
    assert!((2000..2300).contains(&status.leased_key_count), "{}", status.leased_key_count);
    let status = create_files(&mut cluster, "read", 1);
    assert!(status.counters.query_count < 300, "{}", status.counters.query_count);
}

#[test]
fn scan_beyond_the_cache_capacity_stops_asking_for_leases_for_a_while() {
    let mut config = ClusterConfig::new(3, 1);
    config.client_options[HOLDER].cache_capacity = 2048;
    let mut cluster = Cluster::start_cluster(config);
    let parent = cluster.create_directory("/parent", &[2]);
    for round in 0..2 {
        let granted_count = cluster.run_task(HOLDER, async move |client| {
            let mut granted_count = 0;
            for index in 0..4000 {
                let name = create_name(&format!("{round}-{index}"));
                client.lookup_at(parent, name.clone()).await.unwrap_err();
                granted_count += u32::from(client.find_cached_entry(parent, &name).is_some());
            }
            granted_count
        });
        assert!((1000..1100).contains(&granted_count), "round {round}: {granted_count}");
        cluster.run_for(SECOND * 120);
    }
}

fn sum_counters(cluster: &Cluster, get_count: fn(&ShardCounters) -> u64) -> u64 {
    cluster.get_all_shards().iter().map(|id| get_count(&cluster.get_status(id).counters)).sum()
}

/// Returns how many queries and revocations the servers count while the holder runs `task`.
fn count_messages(cluster: &mut Cluster, task: impl AsyncFnOnce(Client) + 'static) -> [u64; 2] {
    let read_counts = |cluster: &Cluster| {
        [
            sum_counters(cluster, |counters| counters.query_count),
            sum_counters(cluster, |counters| counters.revocation_count),
        ]
    };
    let before = read_counts(cluster);
    cluster.run_task(HOLDER, task);
    let after = read_counts(cluster);
    [after[0] - before[0], after[1] - before[1]]
}

#[test]
fn job_reads_its_own_results_without_a_query_or_a_revocation() {
    let mut cluster = start_cluster(4);
    cluster.run_task(HOLDER, async |client| {
        client.get_cluster_status().await;
        for path in ["/scratch", "/archive", "/index"] {
            client.mkdir(path, 0o755, LayoutRequest::StripeCount(4)).await.unwrap();
        }
    });
    let counts = count_messages(&mut cluster, async |client| {
        let get_link_count =
            async |path: &str| client.stat(path).await.map(|found| found.link_count);
        client.mkdir("/scratch/run", 0o755, LayoutRequest::StripeCount(1)).await.unwrap();
        for index in 0..50 {
            let [temporary, result] =
                ["tmp", "nc"].map(|suffix| format!("/scratch/run/{index}.{suffix}"));
            client.create(&temporary, 0o644).await.unwrap();
            client.rename(&temporary, &result).await.unwrap();
            assert_eq!(get_link_count(&temporary).await, Err(Errno::ENOENT.into()));
            client.link(&result, format!("/index/{index}")).await.unwrap();
            assert_eq!(get_link_count(&format!("/index/{index}")).await, Ok(2));
        }
        client.rename("/scratch/run", "/archive/run").await.unwrap();
        assert_eq!(get_link_count("/scratch/run/0.nc").await, Err(Errno::ENOENT.into()));
        let reader = client.read_directory("/archive/run").await.unwrap();
        assert_eq!(reader.collect_entries().await.unwrap().len(), 50);
        for index in 0..50 {
            client.unlink(format!("/index/{index}")).await.unwrap();
            assert_eq!(get_link_count(&format!("/archive/run/{index}.nc")).await, Ok(1));
            client.unlink(format!("/archive/run/{index}.nc")).await.unwrap();
        }
        client.rmdir("/archive/run").await.unwrap();
    });
    assert_eq!(counts, [0, 0]);
}

#[test]
fn unchanged_tree_is_read_again_with_only_the_queries_that_renew_timers() {
    let mut cluster = start_cluster(4);
    cluster.create_directory("/tree", &[0, 1, 2, 3]);
    cluster.create_directory("/tree/large", &[3]);
    for index in 0..100 {
        cluster.create_file(&format!("/tree/{}{index}", if index < 20 { "" } else { "large/" }));
    }
    // Only a server that the client is connected to grants its stripe.
    cluster.run_task(HOLDER, async |client| client.get_cluster_status().await);
    let read_tree = async |client: Client| {
        for (directory, entry_count) in [("/tree", 21), ("/tree/large", 80)] {
            let reader = client.read_directory(directory).await.unwrap();
            let entries = reader.collect_entries().await.unwrap();
            assert_eq!(entries.len(), entry_count);
            for entry in entries {
                let path = format!("{directory}/{}", entry.name);
                assert_eq!(client.stat(&path).await.unwrap().node, entry.node);
                assert_eq!(client.get_xattr(&path, "user.a").await, Err(Errno::ENODATA.into()));
                assert_eq!(client.stat(path + ".absent").await, Err(Errno::ENOENT.into()));
            }
        }
    };
    assert!(count_messages(&mut cluster, read_tree)[0] > 100);
    assert_eq!(count_messages(&mut cluster, read_tree), [0, 0]);
    cluster.run_for(SECOND * 120);
    let [query_count, _] = count_messages(&mut cluster, read_tree);
    assert!((1..=10).contains(&query_count), "{query_count}");
}

#[test]
fn directory_that_two_clients_change_and_list_is_rarely_revoked() {
    let mut cluster = start_cluster(3);
    cluster.create_directory("/shared", &[2]);
    for index in 0..200 {
        cluster.run_task(index % 2, async move |client| {
            client.create(format!("/shared/{index}"), 0o644).await.unwrap();
            assert_eq!(client.stat("/shared").await.unwrap().size, index as u64 + 1);
        });
    }
    assert_eq!(sum_counters(&cluster, |counters| counters.revocation_count), 1);
}

#[test]
fn permissions_are_read_from_any_live_stripe() {
    for dead_servers in [[2, 3], [3, 4], [2, 4]] {
        let mut cluster = start_cluster(5);
        let node = Node::Directory(cluster.create_directory("/striped", &[2, 3, 4]));
        cluster.wait_until_settled();
        cluster.apply_fault(Fault::KillServer(MetadataServerId(dead_servers[0])));
        cluster.apply_fault(Fault::PauseServer(MetadataServerId(dead_servers[1])));
        let start_time = cluster.get_time();
        cluster.run_task(HOLDER, async move |client| {
            assert_eq!(client.get_permissions_of(node).await.unwrap().mode, 0o755);
            assert_eq!(client.find_cached_permissions(node).unwrap().mode, 0o755);
        });
        assert!(cluster.get_time() - start_time < MILLISECOND * 150);
    }
}

#[test]
fn lease_ends_with_the_leaders_lease() {
    let (mut cluster, parent) = start_with_lease(1);
    cluster.update_state_machine(ShardId(2), |shard| shard.set_leader_lease(MonotonicTime(0)));
    cluster.run_for(LEASE_TERM * 2);
    look_up(&mut cluster, parent).unwrap();
    assert!(!is_cached(&mut cluster, parent));
}

#[test]
fn new_connection_ends_the_wait_for_the_leases_of_the_previous_one() {
    let (mut cluster, parent) = start_with_lease(1);
    cluster.apply_fault(Fault::BreakConnections(get_machine(2), Machine::Client(HOLDER)));
    let lookup = async move |client: Client| client.lookup_at(parent, create_name("absent")).await;
    assert_eq!(cluster.run_task(HOLDER, lookup), Err(Errno::ENOENT.into()));
    assert!(cluster.time_change(build_rename((parent, "old"), (parent, "new"))) < MILLISECOND * 5);
}

#[test]
fn evicted_key_is_not_changed_while_a_partitioned_holder_uses_it() {
    let mut config = ClusterConfig::new(3, 1);
    config.settings.grant_count = 16;
    let mut cluster = Cluster::start_cluster(config);
    let parent = cluster.create_directory("/parent", &[2]);
    let other = cluster.create_directory("/other", &[2]);
    cluster.create_directory("/parent/old", &[2]);
    let fill_table = |cluster: &mut Cluster, round| {
        cluster.run_task(0, async move |client| {
            for index in 0..200 {
                client
                    .lookup_at(other, create_name(&format!("{round}-{index}")))
                    .await
                    .unwrap_err();
            }
        });
    };
    look_up(&mut cluster, parent).unwrap();
    cluster.set_blocked(get_machine(2), Machine::Client(HOLDER), true);
    fill_table(&mut cluster, 0);
    assert!(is_cached(&mut cluster, parent));
    cluster.run_change(build_rename((parent, "old"), (parent, "new"))).unwrap();
    assert!(!is_cached(&mut cluster, parent));

    for round in 1..10 {
        cluster.run_for(LEASE_TERM * 2);
        fill_table(&mut cluster, round);
    }
    let key_count = cluster.get_status(ShardId(2)).leased_key_count;
    assert!(key_count <= 16 + 200 + 10, "{key_count}");
}

#[test]
fn generation_of_an_inode_lease_survives_a_lapse_but_no_change() {
    let mut cluster = start_cluster(3);
    let file = cluster.create_file("/file");
    let get_generation = |cluster: &mut Cluster| {
        // The first read registers the client.
        for _ in 0..2 {
            cluster
                .run_task(HOLDER, async move |client| {
                    client.get_attributes_of(Node::File(file)).await
                })
                .unwrap();
            cluster.run_for(MILLISECOND * 10);
        }
        cluster.run_task(HOLDER, async move |client| {
            client.find_inode_lease(file.inode).unwrap().generation
        })
    };
    let generation = get_generation(&mut cluster);
    cluster.run_for(SECOND * 5);
    assert_eq!(get_generation(&mut cluster), generation);
    cluster.run_task(0, async |client| client.chmod("/file", 0o644).await).unwrap();
    cluster.run_for(SECOND * 5);
    assert_ne!(get_generation(&mut cluster), generation);
}

/// The model of the random runs knows no change times, which participants predict for their grants.
#[test]
fn cached_attributes_equal_the_servers_after_every_change() {
    let mut config = ClusterConfig::new(4, 1);
    config.client_options.push(ClientOptions { cache_capacity: 0, ..ClientOptions::default() });
    let mut cluster = Cluster::start_cluster(config);
    cluster.apply_fault(Fault::ShiftWallClock {
        server: MetadataServerId(2),
        nanoseconds: -50_000_000,
    });
    cluster.create_directory("/a", &[1, 2, 3]);
    cluster.create_directory("/b", &[2]);
    const PATHS: [&str; 10] =
        ["/", "/a", "/b", "/0", "/a/1", "/a/2", "/a/3", "/a/4", "/b/5", "/b/6"];
    let mut random = fastrand::Rng::with_seed(1);
    let mut success_count = 0;
    for step in 0..600 {
        let [path, target] = [(); 2].map(|()| PATHS[random.usize(3..PATHS.len())]);
        let any_path = PATHS[random.usize(..PATHS.len())];
        let kind = random.u8(..8);
        let result = cluster.run_task(step / 100 % 2, async move |client| match kind {
            0 => client.create(path, 0o644).await.is_ok(),
            1 => client.mkdir(path, 0o755, LayoutRequest::StripeCount(2)).await.is_ok(),
            2 => client.link(path, target).await.is_ok(),
            3 => client.rename(path, target).await.is_ok(),
            4 => client.unlink(path).await.is_ok(),
            5 => client.rmdir(path).await.is_ok(),
            6 => client
                .change_xattr(any_path, "user.a", XattrChange::Set(vec![step as u8]))
                .await
                .is_ok(),
            _ => {
                let modify_time = Some(TimeChange::At(Timestamp(step as i64)));
                let changes = AttributeChanges { modify_time, ..AttributeChanges::default() };
                client.set_attributes(any_path, changes).await.is_ok()
            }
        });
        success_count += u32::from(result);
        let [cached, uncached] = [step / 100 % 2, 2].map(|index| {
            cluster.run_task(index, async |client| {
                let mut results = Vec::new();
                for path in PATHS {
                    results.push((client.stat(path).await, client.get_xattr(path, "user.a").await));
                }
                results
            })
        });
        assert_eq!(cached, uncached, "step {step}");
    }
    assert!(success_count > 250, "{success_count}");
    let hit_count = cluster.run_task(0, async |client| client.get_counters().cache_hit_count);
    assert!(hit_count > 10_000, "{hit_count}");
}

#[test]
fn renewal_that_a_coordinator_relays_does_not_overtake_a_revocation() {
    let (mut cluster, parent) = start_with_lease(1);
    let other = cluster.create_directory("/other", &[1]);
    cluster.set_blocked(get_machine(2), Machine::Client(HOLDER), true);
    cluster.run_change(build_rename((parent, "old"), (parent, "new"))).unwrap();
    let mkdir = build_mkdir(other, "new", &[2]);
    cluster.run_task(HOLDER, async move |client| client.change(mkdir).await).unwrap();
    assert!(!is_cached(&mut cluster, parent));
}

#[test]
fn relayed_grant_from_before_a_reconnection_is_void() {
    let (mut cluster, _) = start_with_lease(1);
    let other = cluster.create_directory("/other", &[1]);
    // Opens the session on server 1.
    let create = build_create(other, create_name("file"));
    cluster.run_task(HOLDER, async move |client| client.change(create).await).unwrap();
    cluster.set_blocked(get_machine(1), Machine::Client(HOLDER), true);
    let mkdir = build_mkdir(other, "new", &[2]);
    let mkdir = cluster.spawn_task(HOLDER, async move |client| client.change(mkdir).await);
    cluster.run_for(MILLISECOND * 10);

    cluster.apply_fault(Fault::BreakConnections(get_machine(2), Machine::Client(HOLDER)));
    cluster.run_task(HOLDER, async |client| client.get_server_status(ShardId(2)).await).unwrap();
    let created = cluster.run_task(0, async |client| client.resolve_directory("/other/new").await);
    cluster.create_file("/other/new/old");
    cluster.set_blocked(get_machine(1), Machine::Client(HOLDER), false);
    cluster.finish_task(&mkdir).unwrap();
    assert!(!is_absence_cached(&mut cluster, created.unwrap()));
}

#[test]
fn page_of_an_earlier_snapshot_does_not_enter_the_cached_stripe() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[2]);
    for index in 0..40 {
        cluster.create_file(&format!("/parent/{index}"));
    }
    cluster.create_file("/parent/old");
    let reader =
        cluster.run_task(HOLDER, async move |client| client.read_directory_of(parent).await);
    cluster.run_change(build_rename((parent, "old"), (parent, "new"))).unwrap();
    cluster.run_for(SECOND);
    cluster.run_task(HOLDER, async move |client| {
        let query = Query::GetAttributes { node: Node::Directory(parent) };
        client.query(query.clone()).await.unwrap();
        assert!(client.query_cache(&query).is_some());
        let entries = reader.unwrap().collect_entries().await.unwrap();
        assert!(entries.iter().any(|entry| entry.name == create_name("old")));
    });
    assert_eq!(look_up(&mut cluster, parent), Err(Errno::ENOENT.into()));
}

#[test]
fn lookup_of_a_mount_grants_the_directorys_permissions_unless_its_server_is_unresponsive() {
    for is_paused in [false, true] {
        let mut cluster = start_cluster(4);
        let parent = cluster.create_directory("/parent", &[2]);
        let child = Node::Directory(cluster.create_directory("/parent/child", &[3]));
        cluster.run_task(HOLDER, async |client| client.get_cluster_status().await);
        cluster.run_for(LEASE_TERM * 2);
        if is_paused {
            cluster.apply_fault(Fault::PauseServer(MetadataServerId(3)));
        }
        let start_time = cluster.get_time();
        let mode = cluster.run_task(HOLDER, async move |client| {
            let result = client.lookup_with_attributes_at(parent, create_name("child")).await;
            assert_eq!(result, Ok((child, None)));
            client.find_cached_permissions(child).map(|permissions| permissions.mode)
        });
        assert_eq!(mode, (!is_paused).then_some(0o755));
        assert!(cluster.get_time() - start_time < MILLISECOND * 25);
    }
}

#[test]
fn creator_of_a_directory_pins_its_permissions_without_a_request() {
    let mut cluster = start_cluster(3);
    let directory = cluster.run_task(HOLDER, async |client| {
        client.get_cluster_status().await;
        let created = client.mkdir("/new", 0o750, LayoutRequest::StripeCount(-1)).await.unwrap();
        let request_count = client.get_counters().sent_request_count;
        let pin = client.pin_permissions(created.handle).await.unwrap();
        assert_eq!(pin.map(|pin| pin.permissions), Some(created.permissions));
        assert_eq!(client.get_counters().sent_request_count, request_count);
        created.handle
    });
    cluster.run_task(0, async |client| client.chmod("/new", 0o700).await).unwrap();
    let pin = cluster.run_task(HOLDER, async move |client| client.pin_permissions(directory).await);
    assert!(pin.unwrap().is_none_or(|pin| pin.permissions.mode == 0o700));
}
