//! The record of files' uses, and the removals that require its absence.

mod clocks;
mod directories;
mod random_faults;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use varve_client::{Client, Error, File, OpenOptions};
use varve_cluster::testing::expect_failure;
use varve_proto::limits::DEFAULT_OPEN_LEASE_TERM;
use varve_proto::{
    Change, Errno, FileHandle, FileTotals, MetadataServerId, Node, Query, ShardId, Timestamp,
    UsageGrouping,
};
use varve_sim::{Cluster, ClusterConfig, Fault, Machine};

use crate::file_support::create_config;
use crate::support::*;

const AGE: Duration = Duration::from_secs(100);
const READER: usize = 0;
const PURGER: usize = 1;
const PATH: &str = "/scratch/run/file";
const OWNER_SERVER: MetadataServerId = MetadataServerId(1);

fn write_file(cluster: &mut Cluster, path: &str) -> FileHandle {
    let path = path.to_owned();
    cluster.run_task(READER, async move |client| {
        let file = client.create_and_open(path, 0o666).await.unwrap();
        file.write_at(0, b"input").await.unwrap();
        let handle = file.get_handle();
        file.close().await.unwrap();
        handle
    })
}

/// Returns a cluster in which `PATH` is twice `AGE` old.
fn start_with_old_file() -> (Cluster, FileHandle) {
    start_with_config(create_config(1, 1, 1))
}

fn start_with_config(config: ClusterConfig) -> (Cluster, FileHandle) {
    let mut cluster = Cluster::start_cluster(config);
    cluster.create_directory("/scratch", &[0]);
    cluster.create_directory("/scratch/run", &[OWNER_SERVER.0]);
    let file = write_file(&mut cluster, PATH);
    cluster.run_for(2 * AGE);
    (cluster, file)
}

fn compute_cutoff(cluster: &mut Cluster) -> Timestamp {
    cluster.run_task(PURGER, async |it| it.read_use_clock().await.unwrap().subtract_age(AGE))
}

fn is_selected(cluster: &mut Cluster, node: Node) -> bool {
    let (shard, since) = (node.get_inode().get_owner_shard(), compute_cutoff(cluster));
    cluster
        .run_task(PURGER, async move |it| it.select_unused(shard, vec![node], since).await)
        .unwrap()[0]
}

fn mark_file(cluster: &mut Cluster, file: FileHandle) {
    let shard = file.inode.get_owner_shard();
    cluster.run_task(PURGER, async move |it| it.mark_files(shard, vec![file]).await).unwrap();
}

/// Returns whether the collection `id` completes within `timeout`.
fn try_collect_uses(cluster: &mut Cluster, id: u64, timeout: Duration) -> bool {
    let start_time = cluster.get_time();
    while cluster.get_time() - start_time < timeout {
        if cluster.run_task(PURGER, async move |it| it.poll_use_collection(id).await) == Ok(true) {
            return true;
        }
        cluster.run_for(100 * MILLISECOND);
    }
    false
}

async fn remove_unused(client: Client, path: String, since: Timestamp) -> Result<(), Error> {
    let mut entries = vec![];
    let (mut parent, mut names) =
        (client.get_root(), Vec::from_iter(path[1..].split('/').map(create_name)));
    for name in names.drain(..names.len() - 1) {
        let Node::Directory(child) = client.lookup_at(parent, name.clone()).await? else {
            panic!("{name} is a directory")
        };
        entries.push((std::mem::replace(&mut parent, child), name));
    }
    let change = Change::RemoveFiles { parent, names, path: entries, unused_since: Some(since) };
    client.change(change).await.map(drop)
}

fn remove_file(cluster: &mut Cluster, path: &str) -> Result<(), Error> {
    let (path, since) = (path.to_owned(), compute_cutoff(cluster));
    cluster.run_task(PURGER, async move |client| remove_unused(client, path, since).await)
}

/// It skips the selection, so the result rests on the removing transaction.
fn purge_file(cluster: &mut Cluster, file: FileHandle) -> Result<(), Error> {
    mark_file(cluster, file);
    let id = compute_cutoff(cluster).0.cast_unsigned();
    assert!(try_collect_uses(cluster, id, 2 * DEFAULT_OPEN_LEASE_TERM));
    remove_file(cluster, PATH)
}

fn open_file(cluster: &mut Cluster) -> File {
    cluster.run_task(READER, async |client| client.open(PATH, OpenOptions::READ).await).unwrap()
}

fn close_file(cluster: &mut Cluster, file: File) {
    cluster.run_task(READER, async |_| file.close().await).unwrap();
}

/// Returns whether an open of `file` would need no request.
fn lease_file(cluster: &mut Cluster, file: FileHandle) -> bool {
    // Without access bits, the query is no use.
    let query = Query::GetFileState { inode: file.inode, access: 0 };
    // A client's first grant waits for the log, and only the next reply starts its timer.
    for query in [query.clone(), query.clone()] {
        cluster.run_task(READER, async |client| client.query(query).await).unwrap();
        cluster.run_for(50 * MILLISECOND);
    }
    cluster.run_task(READER, async move |client| client.query_cache(&query).is_some())
}

fn open_from_cache(cluster: &mut Cluster, file: FileHandle) {
    assert!(lease_file(cluster, file));
    let file = open_file(cluster);
    close_file(cluster, file);
}

fn restart_owner(cluster: &mut Cluster) {
    cluster.apply_fault(Fault::CutPower(OWNER_SERVER));
    cluster.apply_fault(Fault::StartServer(OWNER_SERVER));
}

#[test]
fn removal_needs_a_mark_and_a_later_collection() {
    let (mut cluster, file) = start_with_old_file();
    assert!(is_selected(&mut cluster, Node::File(file)));
    assert!(try_collect_uses(&mut cluster, 1, SECOND));
    assert_eq!(remove_file(&mut cluster, PATH), Err(Errno::EBUSY.into()));
    mark_file(&mut cluster, file);
    assert!(!lease_file(&mut cluster, file));
    assert_eq!(remove_file(&mut cluster, PATH), Err(Errno::EBUSY.into()));
    assert!(try_collect_uses(&mut cluster, 2, SECOND));
    restart_owner(&mut cluster);
    assert_eq!(remove_file(&mut cluster, PATH), Err(Errno::EBUSY.into()));
    assert_eq!(purge_file(&mut cluster, file), Ok(()));
    assert!(!cluster.read_tree().contains_key(PATH));
    cluster.finish_scenario();
}

#[test]
fn unreported_open_from_the_cache_spares_the_file_for_the_age() {
    let (mut cluster, file) = start_with_old_file();
    open_from_cache(&mut cluster, file);
    assert!(is_selected(&mut cluster, Node::File(file)), "the open is already reported");
    assert_eq!(purge_file(&mut cluster, file), Err(Errno::ESTALE.into()));
    cluster.run_for(AGE - SECOND);
    assert_eq!(purge_file(&mut cluster, file), Err(Errno::ESTALE.into()));
    cluster.run_for(AGE / 5);
    assert_eq!(purge_file(&mut cluster, file), Ok(()));
}

#[test]
fn collection_waits_for_a_node_that_is_paused_or_cut_off() {
    for (is_cut_off, is_owner_restarted) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, file) = start_with_old_file();
        open_from_cache(&mut cluster, file);
        let (reader, server) = (Machine::Client(READER), Machine::Server(OWNER_SERVER));
        if is_cut_off {
            cluster.set_blocked(reader, server, true);
            cluster.apply_fault(Fault::BreakConnections(reader, server));
        } else {
            cluster.apply_fault(Fault::PauseClient(READER));
        }
        if is_owner_restarted {
            restart_owner(&mut cluster);
        }
        mark_file(&mut cluster, file);
        assert!(!try_collect_uses(&mut cluster, 1, DEFAULT_OPEN_LEASE_TERM - 5 * SECOND));
        cluster.set_blocked(reader, server, false);
        cluster.apply_fault(Fault::ResumeClient(READER));
        assert!(try_collect_uses(&mut cluster, 1, DEFAULT_OPEN_LEASE_TERM));
        assert_eq!(remove_file(&mut cluster, PATH), Err(Errno::ESTALE.into()));
    }
}

#[test]
fn dead_node_delays_a_collection_by_one_term() {
    let (mut cluster, file) = start_with_old_file();
    assert!(lease_file(&mut cluster, file));
    cluster.apply_fault(Fault::PauseClient(READER));
    assert_eq!(purge_file(&mut cluster, file), Ok(()));
}

#[test]
fn open_after_the_collection_spares_the_file() {
    let (mut cluster, file) = start_with_old_file();
    assert!(lease_file(&mut cluster, file));
    mark_file(&mut cluster, file);
    assert!(try_collect_uses(&mut cluster, 1, SECOND));
    let _file = open_file(&mut cluster);
    cluster.apply_fault(Fault::PauseClient(READER));
    assert_eq!(remove_file(&mut cluster, PATH), Err(Errno::ESTALE.into()));
}

#[test]
fn open_whose_lookup_precedes_the_removal_fails() {
    let (mut cluster, file) = start_with_old_file();
    let link_time =
        cluster.run_task(READER, async |it| it.with_timeout(Duration::ZERO).compute_deadline());
    assert_eq!(purge_file(&mut cluster, file), Ok(()));
    let result = cluster.run_task(READER, async move |client| {
        client.open_linked_file(file, OpenOptions::READ, Some(link_time)).await.map(drop)
    });
    assert_eq!(result, Err(Errno::ENOENT.into()));
}

#[test]
fn file_is_in_use_until_its_close() {
    for options in [OpenOptions::READ, OpenOptions::WRITE] {
        let (mut cluster, handle) = start_with_old_file();
        let file = cluster.run_task(READER, async move |it| it.open(PATH, options).await).unwrap();
        cluster.run_for(2 * AGE);
        assert_eq!(purge_file(&mut cluster, handle), Err(Errno::ESTALE.into()));
        cluster.run_for(2 * AGE);
        close_file(&mut cluster, file);
        cluster.run_for(AGE - SECOND);
        assert_eq!(purge_file(&mut cluster, handle), Err(Errno::ESTALE.into()));
    }
}

#[test]
fn file_is_in_use_until_its_node_crashes() {
    for is_owner_restarted in [false, true] {
        let (mut cluster, handle) = start_with_old_file();
        let _file = open_file(&mut cluster);
        cluster.run_for(2 * AGE);
        cluster.apply_fault(Fault::RestartClient(READER));
        if is_owner_restarted {
            restart_owner(&mut cluster);
        }
        cluster.run_for(AGE - SECOND);
        assert!(!is_selected(&mut cluster, Node::File(handle)));
        cluster.run_for(AGE);
        assert_eq!(purge_file(&mut cluster, handle), Ok(()));
    }
}

#[test]
fn open_from_the_cache_just_before_a_crash_spares_the_file() {
    let (mut cluster, file) = start_with_old_file();
    open_from_cache(&mut cluster, file);
    cluster.apply_fault(Fault::RestartClient(READER));
    let result = purge_file(&mut cluster, file);
    expect_failure("purge-1", || {
        anyhow::ensure!(result == Err(Errno::ESTALE.into()), "the purge has returned {result:?}");
        Ok(())
    });
}

#[test]
fn reported_use_is_durable_and_changes_no_lease_attribute_or_snapshot() {
    let (mut cluster, file) = start_with_old_file();
    let name = "before".parse().unwrap();
    cluster.run_task(PURGER, async move |client| client.create_snapshot(&name).await).unwrap();
    let read_state = |cluster: &mut Cluster| {
        let attributes = cluster.run_task(PURGER, async |it| it.stat(PATH).await).unwrap();
        let revocation_count =
            cluster.run_task(PURGER, async |it| it.get_counters().revocation_count);
        (attributes, revocation_count, cluster.get_status(ShardId(OWNER_SERVER.0)).snapshot_history)
    };
    let state = read_state(&mut cluster);
    open_from_cache(&mut cluster, file);
    cluster.run_for(2 * SECOND);
    assert_eq!(read_state(&mut cluster), state);
    cluster.apply_fault(Fault::RestartClient(READER));
    for _ in 0..2 {
        restart_owner(&mut cluster);
        assert!(!is_selected(&mut cluster, Node::File(file)));
        cluster.write_checkpoint(ShardId(OWNER_SERVER.0));
    }
    cluster.finish_scenario();
}

#[test]
fn rename_of_the_file_or_of_an_ancestor_spares_it() {
    for path in [PATH, "/scratch/run", "/scratch"] {
        let (mut cluster, file) = start_with_old_file();
        let node = cluster.run_task(READER, async move |client| {
            client.rename(path, "/moved").await.unwrap();
            client.rename("/moved", path).await.unwrap();
            client.lstat(path).await.unwrap().node
        });
        assert!(!is_selected(&mut cluster, node));
        assert_eq!(purge_file(&mut cluster, file), Err(Errno::ESTALE.into()), "{path}");
        cluster.run_for(AGE + SECOND);
        // A change of a directory's entries is no move.
        cluster.create_file("/scratch/new");
        cluster.create_file("/scratch/run/new");
        assert!(is_selected(&mut cluster, node));
        assert_eq!(purge_file(&mut cluster, file), Ok(()), "{path}");
    }
}

#[test]
fn purge_of_one_link_does_not_spare_the_others_but_a_new_link_does() {
    let (mut cluster, file) = start_with_old_file();
    let add_link = |cluster: &mut Cluster, path: &'static str| {
        cluster.run_task(READER, async move |it| it.link("/scratch/third", path).await).unwrap();
    };
    cluster.run_task(READER, async |it| it.link(PATH, "/scratch/third").await).unwrap();
    add_link(&mut cluster, "/scratch/second");
    cluster.run_for(2 * AGE);
    assert_eq!(purge_file(&mut cluster, file), Ok(()));
    assert_eq!(remove_file(&mut cluster, "/scratch/second"), Ok(()));
    add_link(&mut cluster, PATH);
    assert_eq!(remove_file(&mut cluster, "/scratch/third"), Err(Errno::ESTALE.into()));
    cluster.finish_scenario();
}

#[test]
fn scan_counts_each_file_once_by_its_last_use() {
    let (mut cluster, _) = start_with_old_file();
    let file = write_file(&mut cluster, "/scratch/new");
    let groups = cluster.run_task(PURGER, async move |client| {
        client.link("/scratch/new", "/scratch/run/link").await.unwrap();
        client.set_project_of(Node::File(file), 7).await.unwrap();
        let clock = client.read_use_clock().await.unwrap();
        let grouping = UsageGrouping { by_project: true, ..Default::default() };
        client.scan_usage(grouping, &[AGE, 3 * AGE].map(|it| clock.subtract_age(it)), drop).await
    });
    let rows =
        groups.unwrap().into_iter().map(|(it, totals)| (it.project_id, it.age_index, totals));
    let totals = FileTotals { file_count: 1, bytes: 5 };
    assert_eq!(Vec::from_iter(rows), [(Some(0), 1, totals), (Some(7), 0, totals)]);
}

/// Returns the count of the files that were opened before the purge ended, and of those removed.
fn run_random_purge(seed: u64) -> (usize, usize) {
    const FILE_COUNT: usize = 60;
    let mut random = fastrand::Rng::with_seed(seed);
    let config =
        ClusterConfig { replica_count: 3, data_server_count: 1, ..ClusterConfig::new(4, seed) };
    let mut cluster = Cluster::start_cluster(config);
    cluster.create_directory("/scratch", &[0, 1, 2, 3]);
    let get_path = |index: usize| format!("/scratch/{index}");
    let files = Vec::from_iter((0..FILE_COUNT).map(|it| write_file(&mut cluster, &get_path(it))));
    cluster.run_for(2 * AGE);
    let since = compute_cutoff(&mut cluster);
    let (opened, removed) =
        (Rc::new(RefCell::new(BTreeSet::new())), Rc::new(RefCell::new(BTreeSet::new())));
    let pending_count = Rc::new(Cell::new(0));
    let (mut collection_id, mut fault_count) = (0, 0);
    while opened.borrow().len() + removed.borrow().len() < FILE_COUNT {
        let index = random.usize(..FILE_COUNT);
        let (file, path) = (files[index], get_path(index));
        let (opened, removed, count) = (opened.clone(), removed.clone(), pending_count.clone());
        let (shard, server) = (file.inode.get_owner_shard(), MetadataServerId(random.u8(..4)));
        match random.u32(..200) {
            0..4 => {
                count.set(count.get() + 1);
                cluster.spawn_task(READER, async move |client| {
                    let client = client.with_timeout(None);
                    // The query leases the file, so the open needs no request.
                    if client.get_file_state(file.inode, 0).await.is_ok()
                        && client.open_file(file, OpenOptions::READ).await.is_ok()
                    {
                        opened.borrow_mut().insert(index);
                    }
                    count.set(count.get() - 1);
                });
            }
            4..60 => {
                _ = cluster
                    .spawn_task(PURGER, async move |it| it.mark_files(shard, vec![file]).await)
            }
            60..120 => {
                count.set(count.get() + 1);
                cluster.spawn_task(PURGER, async move |client| {
                    if remove_unused(client.with_timeout(None), path, since).await.is_ok() {
                        removed.borrow_mut().insert(index);
                    }
                    count.set(count.get() - 1);
                });
            }
            120..140 => {
                collection_id +=
                    u64::from(try_collect_uses(&mut cluster, collection_id, MILLISECOND))
            }
            140 if fault_count < 3 => {
                fault_count += 1;
                let faults = match random.u32(..3) {
                    0 => [Fault::CutPower(server), Fault::StartServer(server)],
                    1 => [Fault::PauseClient(READER), Fault::ResumeClient(READER)],
                    _ => [(); 2].map(|()| {
                        Fault::BreakConnections(Machine::Client(READER), Machine::Server(server))
                    }),
                };
                for fault in faults {
                    cluster.apply_fault(fault);
                    for _ in 0..2 {
                        collection_id +=
                            u64::from(try_collect_uses(&mut cluster, collection_id, SECOND));
                    }
                }
            }
            _ => cluster.run_for(random.u32(..20) * MILLISECOND),
        }
    }
    assert!(cluster.run_until(DEFAULT_OPEN_LEASE_TERM, |_| pending_count.get() == 0));
    let (opened, removed) = (opened.take(), removed.take());
    assert!(opened.is_disjoint(&removed), "seed {seed}: {:?}", &opened & &removed);
    assert_eq!(cluster.read_tree().len(), 1 + opened.len());
    cluster.finish_scenario();
    (opened.len(), removed.len())
}

#[test]
fn no_opened_file_is_removed_under_random_faults() {
    let counts = Vec::from_iter((0..5).map(run_random_purge));
    assert!(counts.iter().all(|&(opened, removed)| opened > 0 && removed > 0), "{counts:?}");
}
