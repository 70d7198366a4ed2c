//! Snapshots of the namespace: what they hold, their catalog, and cuts under faults.

use varve_client::{Client, DiffPaths, Error, OpenOptions, SnapshotChange, SnapshotChangeKind};
use varve_proto::{
    AttributeChanges, Credentials, Errno, HistorySize, MAX_SNAPSHOT_COUNT, MetadataServerId, Node,
    ShardId, Snapshot, SnapshotName, XattrChange,
};
use varve_sim::{
    Cluster, ClusterConfig, DiskSpace, FIRST_ADMINISTRATION_SEED, FIRST_REPLICATED_SEED, Fault,
    Machine, PROGRESS_TIMEOUT, SNAPSHOT_SEED_OFFSET, Task, run_campaign,
};

use crate::support::*;

pub(crate) fn parse_name(text: &str) -> SnapshotName {
    text.parse().unwrap()
}

pub(crate) fn spawn_snapshot(cluster: &mut Cluster, name: &str) -> Task<Result<Snapshot, Error>> {
    let name = parse_name(name);
    cluster.spawn_task(1, async move |client| client.create_snapshot(&name).await)
}

pub(crate) fn create_snapshot(cluster: &mut Cluster, name: &str) -> Result<Snapshot, Error> {
    let task = spawn_snapshot(cluster, name);
    cluster.finish_task(&task)
}

fn delete_snapshot(cluster: &mut Cluster, name: &str) -> Result<(), Error> {
    let name = parse_name(name);
    cluster.run_task(1, async move |client| client.delete_snapshot(&name).await)
}

fn list_snapshots(cluster: &mut Cluster) -> Vec<(String, bool)> {
    let snapshots = cluster.run_task(1, async |client| client.list_snapshots().await).unwrap();
    Vec::from_iter(snapshots.iter().map(|it| (it.name.to_string(), it.cut.is_some())))
}

fn run_at_snapshot<T: 'static>(
    cluster: &mut Cluster,
    name: &str,
    read: impl AsyncFnOnce(Client) -> T + 'static,
) -> T {
    let name = parse_name(name);
    cluster.run_task(0, async move |client| read(client.open_snapshot(&name).await.unwrap()).await)
}

pub(crate) fn read_snapshot(cluster: &mut Cluster, name: &str) -> Tree {
    run_at_snapshot(cluster, name, read_tree).unwrap()
}

fn count_rows(cluster: &Cluster) -> u64 {
    let shards = cluster.get_all_shards().iter();
    shards.map(|shard| cluster.get_status(shard).snapshot_history.row_count).sum()
}

fn restart_servers(cluster: &mut Cluster) {
    for create_fault in [Fault::CutPower, Fault::StartServer] {
        cluster.get_all_servers().iter().for_each(|id| cluster.apply_fault(create_fault(id)));
    }
    cluster.wait_until_settled();
}

/// Each round replaces a part of the entries of a directory whose stripes outgrow their values.
fn change_tree(cluster: &mut Cluster, round: usize) {
    cluster.run_task(0, async move |client| {
        for index in round * 100..round * 100 + 300 {
            if index >= round * 100 + 200 || round == 0 {
                client.create(format!("/large/{index}"), 0o644).await.unwrap();
            }
        }
        for index in round * 100..round * 100 + 50 {
            client.unlink(format!("/large/{index}")).await.unwrap();
            client
                .rename(format!("/large/{}", index + 50), format!("/small/{}", index % 8))
                .await
                .unwrap();
        }
        client.link("/small/0", format!("/link-{round}")).await.unwrap();
        client.chmod("/small/1", 0o600 + round as u16).await.unwrap();
        client.chmod("/large", 0o750 + round as u16).await.unwrap();
    });
}

#[test]
fn snapshots_keep_their_trees_through_changes_restarts_and_deletions_of_others() {
    let mut config = ClusterConfig::new(4, 1);
    config.settings.page_entry_count = 20;
    let mut cluster = Cluster::start_cluster(config);
    cluster.create_directory("/large", &[1, 2]);
    cluster.create_directory("/small", &[3]);
    let mut trees = Vec::new();
    for round in 0..5 {
        trees.push((round.to_string(), cluster.read_tree()));
        create_snapshot(&mut cluster, &round.to_string()).unwrap();
        change_tree(&mut cluster, round);
    }
    for deleted_index in [2, 0, 2, 1, 0] {
        restart_servers(&mut cluster);
        for (name, tree) in &trees {
            assert_eq!(read_snapshot(&mut cluster, name), *tree, "snapshot {name}");
        }
        let row_count = count_rows(&cluster);
        delete_snapshot(&mut cluster, &trees.remove(deleted_index).0).unwrap();
        cluster.run_for(SECOND * 20);
        assert!(count_rows(&cluster) < row_count);
    }
    for shard in cluster.get_all_shards().iter() {
        assert_eq!(cluster.get_status(shard).snapshot_history, HistorySize::default());
    }
    change_tree(&mut cluster, 5);
    assert_eq!(count_rows(&cluster), 0);
    cluster.finish_scenario();
}

#[test]
fn snapshot_has_the_attributes_contents_and_permissions_of_its_time() {
    let config =
        ClusterConfig { data_server_count: 1, inline_file_bytes: 4096, ..ClusterConfig::new(3, 1) };
    let mut cluster = Cluster::start_cluster(config);
    let directory = cluster.create_directory("/open", &[1, 2]);
    cluster.create_directory("/closed", &[2]);
    let expected_attributes = cluster.run_task(0, async |client| {
        let file = client.create_and_open("/open/file", 0o644).await.unwrap();
        file.write_at(0, b"before").await.unwrap();
        let node = Node::File(file.get_handle());
        file.close().await.unwrap();
        client.change_xattr_of(node, b"user.a", XattrChange::Set(b"1".into())).await.unwrap();
        client.symlink("open/file", "/link").await.unwrap();
        client.create("/closed/file", 0o644).await.unwrap();
        client.chmod("/closed", 0o700).await.unwrap();
        [client.stat("/link").await.unwrap(), client.stat("/open").await.unwrap()]
    });
    create_snapshot(&mut cluster, "a").unwrap();
    cluster.run_task(0, async move |client| {
        let file = client.open("/link", OpenOptions::WRITE).await.unwrap();
        file.write_at(0, b"afterwards").await.unwrap();
        let node = Node::File(file.get_handle());
        file.close().await.unwrap();
        client.change_xattr_of(node, b"user.a", XattrChange::Remove).await.unwrap();
        client.unlink("/link").await.unwrap();
        let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
        client.set_attributes_of(Node::Directory(directory), changes).await.unwrap();
        client.chmod("/closed", 0o755).await.unwrap();
    });
    run_at_snapshot(&mut cluster, "a", async move |root| {
        let client = root.with_credentials(Credentials::new(1000, 1000, Vec::new()));
        let attributes = [client.stat("/link").await.unwrap(), client.stat("/open").await.unwrap()];
        assert_eq!(attributes, expected_attributes);
        assert_eq!(client.get_xattr_of(attributes[0].node, b"user.a").await.unwrap(), b"1");
        let file = client.open("/link", OpenOptions::READ).await.unwrap();
        assert_eq!(file.read_at(1, 100).await.unwrap(), &b"efore"[..]);
        assert_eq!(client.stat("/closed/file").await, Err(Errno::EACCES.into()));
        assert_eq!(client.read_directory("/closed").await.unwrap_err(), Errno::EACCES);
        assert_eq!(root.unlink("/link").await, Err(Errno::EROFS.into()));
        assert_eq!(root.open("/link", OpenOptions::WRITE).await.unwrap_err(), Errno::EROFS);
    });
    cluster.finish_scenario();
}

#[test]
fn catalog_refuses_invalid_requests_and_a_deleted_snapshot_is_stale() {
    let mut cluster = start_cluster(2);
    for index in 0..MAX_SNAPSHOT_COUNT {
        create_snapshot(&mut cluster, &index.to_string()).unwrap();
    }
    assert_eq!(create_snapshot(&mut cluster, "more"), Err(Errno::EMLINK.into()));
    assert_eq!(create_snapshot(&mut cluster, "7"), Err(Errno::EEXIST.into()));
    assert_eq!(delete_snapshot(&mut cluster, "more"), Err(Errno::ENOENT.into()));
    let epoch = cluster.run_task(0, async |root| {
        let (user, name) = (root.with_credentials(Credentials::NOBODY), parse_name("7"));
        assert_eq!(user.delete_snapshot(&name).await, Err(Errno::EPERM.into()));
        assert_eq!(user.create_snapshot(&name).await, Err(Errno::EPERM.into()));
        user.find_snapshot(&name).await.unwrap().cut.unwrap().epoch
    });
    delete_snapshot(&mut cluster, "7").unwrap();
    cluster.run_for(SECOND);
    let result =
        cluster.run_task(0, async move |client| client.at_snapshot(epoch)?.stat("/").await);
    assert_eq!(result, Err(Errno::ESTALE.into()));

    cluster.apply_fault(Fault::SetDiskSpace(MetadataServerId(1), DiskSpace::BelowReserve));
    cluster.run_for(SECOND * 3);
    assert_eq!(create_snapshot(&mut cluster, "more"), Err(Errno::ENOSPC.into()));
    delete_snapshot(&mut cluster, "8").unwrap();
    assert_eq!(list_snapshots(&mut cluster).len(), MAX_SNAPSHOT_COUNT - 2);
}

#[test]
fn snapshot_is_created_directly_after_a_full_disk_has_regained_space() {
    let mut cluster = start_cluster(3);
    cluster.apply_fault(Fault::SetDiskSpace(MetadataServerId(1), DiskSpace::BelowReserve));
    cluster.run_for(SECOND * 3);
    assert_eq!(create_snapshot(&mut cluster, "a"), Err(Errno::ENOSPC.into()));
    cluster.apply_fault(Fault::SetDiskSpace(MetadataServerId(1), DiskSpace::Ample));
    create_snapshot(&mut cluster, "a").unwrap();
}

#[test]
fn repeated_request_does_not_create_a_deleted_snapshot_again() {
    for has_checkpoint in [false, true] {
        let mut cluster = start_cluster(3);
        let server = MetadataServerId(0);
        let set_replies_blocked = |cluster: &mut Cluster, is_blocked| {
            let (source, destination) = (Machine::Server(server), Machine::Client(1));
            cluster.apply_fault(Fault::SetLinkBlocked { source, destination, is_blocked });
        };
        let count_snapshots = |cluster: &mut Cluster| {
            cluster.run_task(0, async |client| client.list_snapshots().await.unwrap().len())
        };
        cluster.run_task(1, async |client| client.list_snapshots().await.unwrap());
        set_replies_blocked(&mut cluster, true);
        let task = spawn_snapshot(&mut cluster, "a");
        cluster.run_for(MILLISECOND * 100);
        cluster.run_task(0, async |client| client.delete_snapshot(&parse_name("a")).await.unwrap());
        if has_checkpoint {
            cluster.apply_fault(Fault::RequestCheckpoint(server));
            cluster.run_for(MILLISECOND * 100);
        }
        cluster.apply_fault(Fault::CutPower(server));
        cluster.apply_fault(Fault::StartServer(server));
        set_replies_blocked(&mut cluster, false);
        assert_eq!(cluster.finish_task(&task), Err(Errno::ENOENT.into()));
        assert_eq!(count_snapshots(&mut cluster), 0);
    }
}

#[test]
fn snapshot_is_pending_while_a_shard_is_down_and_delays_no_other() {
    let mut cluster = start_cluster(4);
    let directory = cluster.create_directory("/a", &[1, 2]);
    cluster.apply_fault(Fault::KillServer(MetadataServerId(3)));
    cluster.wait_until_down(collect_servers(&[3]));
    let task = spawn_snapshot(&mut cluster, "a");
    for index in 0..100 {
        let duration = cluster.time_change(build_mkdir(directory, &index.to_string(), &[0, 1, 2]));
        assert!(duration < MILLISECOND * 10, "{duration:?}");
    }
    let error = cluster.finish_task(&task).unwrap_err();
    assert!(matches!(error, Error::OutcomeUnknown { shard: ShardId(3), .. }), "{error}");
    cluster.apply_fault(Fault::CutPower(MetadataServerId(0)));
    cluster.apply_fault(Fault::StartServer(MetadataServerId(0)));
    assert_eq!(list_snapshots(&mut cluster), [("a".into(), false)]);

    cluster.finish_scenario();
    cluster.run_for(SECOND);
    assert_eq!(list_snapshots(&mut cluster), [("a".into(), true)]);
    assert_eq!(read_snapshot(&mut cluster, "a"), cluster.read_tree());
}

#[test]
fn cut_that_waits_for_a_paused_shard_delays_a_change_by_less_than_100_ms() {
    let mut cluster = start_cluster(4);
    let directory = cluster.create_directory("/a", &[1, 2]);
    cluster.apply_fault(Fault::PauseServer(MetadataServerId(3)));
    let (task, end_time) = (spawn_snapshot(&mut cluster, "a"), cluster.get_time() + SECOND * 5);
    let mut durations = Vec::new();
    while cluster.get_time() < end_time {
        let change = build_mkdir(directory, &durations.len().to_string(), &[1, 2]);
        durations.push(cluster.time_change(change));
    }
    let longest = *durations.iter().max().unwrap();
    assert!((MILLISECOND * 50..MILLISECOND * 100).contains(&longest), "{longest:?}");
    cluster.apply_fault(Fault::ResumeServer(MetadataServerId(3)));
    assert!(cluster.run_until(PROGRESS_TIMEOUT, |_| task.is_finished()));
    task.take_output().unwrap().unwrap();
    assert_eq!(read_snapshot(&mut cluster, "a"), cluster.read_tree());
    cluster.finish_scenario();
}

#[test]
fn shards_keep_working_together_when_the_driver_dies_after_one_marker() {
    for early_server in [2, 3] {
        let mut cluster = start_cluster(5);
        let directory = cluster.create_directory("/a", &[2]);
        cluster.set_blocked(get_machine(0), get_machine(5 - early_server), true);
        spawn_snapshot(&mut cluster, "a");
        cluster.run_for(MILLISECOND * 20);
        cluster.apply_fault(Fault::KillServer(MetadataServerId(0)));
        // `wait_until_down` would also wait for the marker on the blocked link.
        assert!(cluster.run_until(PROGRESS_TIMEOUT, |cluster| {
            (1..5).all(|index| cluster.get_status(ShardId(index)).unreachable_peers == [ShardId(0)])
        }));
        let duration = cluster.time_change(build_mkdir(directory, "b", &[2, 3]));
        assert!(duration < MILLISECOND * 100, "{duration:?}");
        cluster.set_blocked(get_machine(0), get_machine(5 - early_server), false);
        cluster.finish_scenario();
    }
}

/// Shard 2 enters the epoch at once, and shard 3 much later.
#[test]
fn snapshot_with_a_marker_file_has_the_earlier_output() {
    for restarts_early_shard in [false, true] {
        let mut config = ClusterConfig::new(4, 1);
        // The driver then waits for shard 3 for longer than the restart takes.
        config.settings.request_timeout = SECOND * 10;
        let mut cluster = Cluster::start_cluster(config);
        let directories =
            [2, 3].map(|index| cluster.create_directory(&format!("/{index}"), &[index]));
        cluster.set_blocked(get_machine(0), get_machine(3), true);
        let task = spawn_snapshot(&mut cluster, "a");
        cluster.run_for(MILLISECOND * 20);
        if restarts_early_shard {
            cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
            cluster.apply_fault(Fault::StartServer(MetadataServerId(2)));
        }
        for (directory, name) in directories.into_iter().zip(["output", "marker"]) {
            cluster.run_change(build_create(directory, create_name(name))).unwrap();
        }
        cluster.set_blocked(get_machine(0), get_machine(3), false);
        cluster.finish_task(&task).unwrap();
        let tree = read_snapshot(&mut cluster, "a");
        assert!(tree.contains_key("/2/output") || !tree.contains_key("/3/marker"), "{tree:?}");
        cluster.finish_scenario();
    }
}

#[test]
fn complete_snapshot_survives_the_power_loss_of_a_slow_disk() {
    let (mut cluster, server) = (start_cluster(3), MetadataServerId(2));
    cluster.create_directory("/a", &[2]);
    cluster.create_file("/a/file");
    cluster.apply_fault(Fault::SetDiskLatency(server, MILLISECOND * 300));
    create_snapshot(&mut cluster, "a").unwrap();
    restart_servers(&mut cluster);
    assert_eq!(read_snapshot(&mut cluster, "a"), cluster.read_tree());
}

#[test]
fn snapshot_seeds_pass_and_reach_every_branch_of_the_cut() {
    let thread_count = std::thread::available_parallelism().map_or(1, std::num::NonZeroUsize::get);
    let mut marks = std::collections::BTreeSet::new();
    for (first_seed, count) in
        [(0, 300), (FIRST_REPLICATED_SEED, 80), (FIRST_ADMINISTRATION_SEED, 20)]
    {
        let start = first_seed + SNAPSHOT_SEED_OFFSET;
        let report = run_campaign(start..start + count, thread_count.min(8), 1);
        assert!(report.failures.is_empty(), "{:#?}", report.failures);
        assert_eq!(report.passed_count, count);
        marks.extend(report.marks.into_keys());
    }
    for name in [
        "history_rows_removed",
        "late_record_kept",
        "refused_for_ended_epoch",
        "seal_waited_for_transaction",
        "snapshot_checked",
        "snapshot_cut_repeated",
        "snapshot_diff_checked",
        "snapshot_hold_expired",
        "snapshot_read_waited_for_checkpoint",
        "snapshot_waited_for_shard",
    ] {
        assert!(marks.contains(name), "no seed reached {name}");
    }
}

#[test]
fn diff_of_directories_that_need_several_pages_lists_each_change_once() {
    let mut cluster = start_cluster(2);
    cluster.create_directory("/large", &[1]);
    let change_files = |cluster: &mut Cluster, indexes: Vec<usize>, is_removal: bool| {
        cluster.run_task(0, async move |client| {
            let change_file = async |index| match is_removal {
                true => client.unlink(format!("/large/{index}")).await.map(drop),
                false => client.create(format!("/large/{index}"), 0o644).await.map(drop),
            };
            futures::future::try_join_all(indexes.into_iter().map(change_file)).await.unwrap();
        })
    };
    change_files(&mut cluster, (0..10_000).collect(), false);
    let old = create_snapshot(&mut cluster, "old").unwrap().cut.unwrap();
    change_files(&mut cluster, (0..10_000).step_by(2).collect(), true);
    change_files(&mut cluster, (10_000..16_000).collect(), false);
    cluster.run_task(0, async |client| client.chmod("/large/1", 0o600).await.unwrap());
    let new = create_snapshot(&mut cluster, "new").unwrap().cut.unwrap();
    let changes = cluster
        .run_task(0, async move |client| client.diff_snapshots(old, new, DiffPaths::All).await);
    let sorted_changes = cluster.run_task(0, async move |client| {
        let changes = client.iterate_snapshot_changes((old, new), DiffPaths::All, 1 << 16).await;
        Vec::from_iter(changes.unwrap().map(Result::unwrap))
    });
    assert!(changes.as_ref() == Ok(&sorted_changes), "the temporary files change the result");
    let describe = |it: SnapshotChange| {
        (it.kind, String::from_utf8(it.new_path.or(it.old_path).unwrap()).unwrap())
    };
    let mut actual = Vec::from_iter(changes.unwrap().into_iter().map(describe));
    let removed = (0..10_000).step_by(2).map(|index| (SnapshotChangeKind::Removed, index));
    let added = (10_000..16_000).map(|index| (SnapshotChangeKind::Added, index));
    let expected = removed.chain(added).chain([(SnapshotChangeKind::Modified, 1)]);
    let mut expected =
        Vec::from_iter(expected.map(|(kind, index)| (kind, format!("/large/{index}"))));
    actual.sort();
    expected.sort();
    assert!(actual == expected, "{} changes, expected {}", actual.len(), expected.len());
}

#[test]
fn diff_in_batches_of_one_node_pairs_renames_and_finds_all_paths() {
    let mut cluster = start_cluster(2);
    cluster.run_task(0, async |client| {
        for path in ["/a", "/a/b", "/a/b/c", "/gone", "/gone/empty"] {
            client.mkdir(path, 0o755, varve_proto::LayoutRequest::Default).await.unwrap();
        }
        for path in ["/a/b/c/moved", "/a/b/linked", "/gone/file"] {
            client.create(path, 0o644).await.unwrap();
        }
        client.link("/a/b/linked", "/second").await.unwrap();
    });
    let old = create_snapshot(&mut cluster, "old").unwrap().cut.unwrap();
    cluster.run_task(0, async |client| {
        client.mkdir("/new", 0o755, varve_proto::LayoutRequest::Default).await.unwrap();
        client.rename("/a/b", "/new/b").await.unwrap();
        client.rename("/new/b/c/moved", "/a/moved").await.unwrap();
        client.chmod("/second", 0o600).await.unwrap();
        client.unlink("/gone/file").await.unwrap();
        client.rmdir("/gone/empty").await.unwrap();
    });
    let new = create_snapshot(&mut cluster, "new").unwrap().cut.unwrap();
    let lines = cluster.run_task(0, async move |client| {
        let changes = client.iterate_snapshot_changes((old, new), DiffPaths::All, 1).await.unwrap();
        Vec::from_iter(changes.map(Result::unwrap).map(|it| {
            let paths = Vec::from_iter(it.old_path.into_iter().chain(it.new_path));
            format!("{:?} {}", it.kind, paths.join(&b' ').escape_ascii())
        }))
    });
    let expected_lines = [
        "Renamed /a/b/c/moved /a/moved",
        "Removed /gone/empty",
        "Removed /gone/file",
        "Added /new",
        "Renamed /a/b /new/b",
        "Modified /new/b/linked",
        "Modified /second",
    ];
    assert_eq!(lines, expected_lines);
}

#[test]
fn listing_of_a_snapshot_continues_after_a_pause_beyond_the_timeout() {
    let mut cluster = start_cluster(2);
    cluster.create_directory("/large", &[1]);
    cluster.run_task(0, async |client| {
        let creations = (0..3000).map(|index| client.create(format!("/large/{index}"), 0o644));
        futures::future::try_join_all(creations).await.unwrap();
    });
    create_snapshot(&mut cluster, "first").unwrap();
    let mut reader = run_at_snapshot(&mut cluster, "first", async |client| {
        let mut reader = client.with_timeout(SECOND).read_directory("/large").await.unwrap();
        reader.read_entry().await.unwrap();
        reader
    });
    cluster.run_for(5 * SECOND);
    let entry_count = cluster.run_task(0, async move |_| {
        let mut entry_count = 1;
        while reader.read_entry().await.unwrap().is_some() {
            entry_count += 1;
        }
        entry_count
    });
    assert_eq!(entry_count, 3000);
}
