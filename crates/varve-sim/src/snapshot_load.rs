//! Takes, reads and deletes snapshots beside a run's workload and faults, and checks them.
//!
//! The history shows that each read of a snapshot was true at an instant of its creation, and fsck
//! that it has whole transactions. A *chain* of files on different shards, each created after the
//! one before, shows that all shards have the same instant: a snapshot must hold a prefix of it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use varve_check::history::Recorder;
use varve_check::workload::Namespace;
use varve_client::{Client, DiffPaths, Error, SnapshotChange, SnapshotChangeKind};
use varve_core::{StoreKey, StoreReader};
use varve_proto::{
    Attributes, Credentials, Errno, HistorySize, InodeId, Name, Node, Query, QueryOutput, Snapshot,
    SnapshotName,
};
use varve_txn::coverage::record_mark;

use crate::cluster::{Cluster, PROGRESS_TIMEOUT, Task};
use crate::fault::Fault;
use crate::random::RandomExt;

/// Added to the first seed of a kind of run without file contents, it gives such runs with snapshots.
pub const SNAPSHOT_SEED_OFFSET: u64 = 125_000_000_000;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The files that one task adds to the chain.
const CHAIN_STEP_COUNT: usize = 8;
/// The nodes of one snapshot whose reads enter the history. All of those are concurrent.
const RECORDED_QUERY_COUNT: usize = 6;

type Tree = BTreeMap<String, Attributes>;

struct RequestedSnapshot {
    min_chain_length: usize,
    /// From the first complete read.
    tree: Option<Tree>,
    is_confirmed: bool,
    may_be_deleted: bool,
}

#[derive(Default)]
struct State {
    chain_length: usize,
    /// Each has its index as its name.
    snapshots: Vec<RequestedSnapshot>,
    /// The inodes that some disk cannot read. Only a `stat` of one of them may give `EIO`.
    damaged_inodes: Vec<InodeId>,
}

pub(crate) struct SnapshotLoad {
    random: Rng,
    recorder: Recorder,
    /// The chain uses the probe's directories.
    directory_count: usize,
    state: Rc<RefCell<State>>,
    chain_task: Option<Task<()>>,
    tasks: Vec<Task<()>>,
}

fn create_name(index: usize) -> SnapshotName {
    index.to_string().parse().expect("a number is a valid name")
}

/// Returns `None` if a damaged inode has given `EIO`.
async fn read_tree(client: &Client, state: &RefCell<State>) -> Result<Option<Tree>, Error> {
    let (mut tree, mut unread) = (Tree::new(), vec![(String::new(), client.get_root())]);
    while let Some((parent_path, directory)) = unread.pop() {
        for entry in client.read_directory_of(directory).await?.collect_entries().await? {
            let path = format!("{parent_path}/{}", entry.name);
            let is_damaged = state.borrow().damaged_inodes.contains(&entry.node.get_inode());
            match client.stat_at(directory, entry.name).await {
                Err(Error::Errno(Errno::EIO)) if is_damaged => {
                    record_mark("snapshot_read_met_damage");
                    return Ok(None);
                }
                result => tree.insert(path.clone(), result?),
            };
            if let Node::Directory(child) = entry.node {
                unread.push((path, child));
            }
        }
    }
    Ok(Some(tree))
}

fn has_damaged_copy(cluster: &Cluster, inode: InodeId) -> bool {
    let key = StoreKey::Inode(inode).encode();
    cluster.get_all_servers().iter().map(|server| cluster.get_disk(server)).any(|disk| {
        let ids = disk.list_stores().into_iter().filter(|id| id.shard == inode.get_owner_shard());
        ids.filter_map(|id| disk.find_store(id)).any(|store| store.get_value(&key).is_err())
    })
}

/// Reads snapshot `index`, and panics if it is wrong. Returns `None` after a temporary failure.
async fn check_snapshot(client: &Client, state: &RefCell<State>, index: usize) -> Option<Tree> {
    let was_confirmed = state.borrow().snapshots[index].is_confirmed;
    let name = create_name(index);
    let result = async { read_tree(&client.open_snapshot(&name).await?, state).await }.await;
    let snapshot = &mut state.borrow_mut().snapshots[index];
    let tree = match result {
        Ok(tree) => tree?,
        Err(Error::Errno(Errno::ENOENT | Errno::EBUSY)) if !was_confirmed => return None,
        Err(Error::Errno(Errno::ENOENT | Errno::ESTALE)) if snapshot.may_be_deleted => return None,
        Err(error) if error.is_retryable() => return None,
        Err(error) => panic!("cannot read snapshot {index}: {error}"),
    };
    let parse_link = |path: &String| path.split_once("/chain-")?.1.parse().ok();
    let links = BTreeSet::<usize>::from_iter(tree.keys().filter_map(parse_link));
    assert!(
        links.iter().copied().eq(0..links.len().max(snapshot.min_chain_length)),
        "snapshot {index} has the chain {links:?}, of which {} files preceded it",
        snapshot.min_chain_length
    );
    assert!(
        *snapshot.tree.get_or_insert_with(|| tree.clone()) == tree,
        "snapshot {index} has changed"
    );
    record_mark("snapshot_checked");
    Some(tree)
}

/// Returns the reads with which [`read_tree`] has reached `path` from its top directory, in order.
fn list_path_reads(tree: &Tree, path: &str) -> Vec<(Query, QueryOutput)> {
    let (parent_path, name) = path.rsplit_once('/').expect("the path is absolute");
    let Some(Node::Directory(parent)) = tree.get(parent_path).map(|it| it.node) else {
        return Vec::new();
    };
    let query = Query::Stat { parent, name: Name::new(name).expect("it was listed") };
    let mut reads = list_path_reads(tree, parent_path);
    reads.push((query, QueryOutput::Attributes(tree[path])));
    reads
}

/// Returns each entry of `tree` as its directory, name and node, with its path.
fn list_entries(tree: &Tree) -> BTreeMap<(Option<Node>, &str, Node), &str> {
    let entries = tree.iter().map(|(path, attributes)| {
        let (parent, name) = path.rsplit_once('/').expect("the path is absolute");
        ((tree.get(parent).map(|it| it.node), name, attributes.node), path.as_str())
    });
    entries.collect()
}

/// Panics unless `changes` are the differences between `old` and `new`.
fn check_diff(old: &Tree, new: &Tree, changes: &[SnapshotChange]) {
    let (old_entries, new_entries) = (list_entries(old), list_entries(new));
    let (mut removed, mut added, mut modified) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for SnapshotChange { kind, old_path, new_path, .. } in changes {
        let new_paths =
            if *kind == SnapshotChangeKind::Modified { &mut modified } else { &mut added };
        for (path, paths) in [(old_path, &mut removed), (new_path, new_paths)] {
            let is_new = path.iter().all(|path| paths.insert(path.escape_ascii().to_string()));
            assert!(is_new, "the diff repeats a path: {changes:?}");
        }
    }
    for (actual, entries, others) in
        [(removed, &old_entries, &new_entries), (added, &new_entries, &old_entries)]
    {
        let expected =
            entries.iter().filter(|it| !others.contains_key(it.0)).map(|it| it.1.to_string());
        assert_eq!(actual, expected.collect(), "the diff has other entries");
    }
    let old_nodes = BTreeMap::from_iter(old.values().map(|it| (it.node, it.permissions)));
    for (path, attributes) in new {
        let is_changed = old_nodes.get(&attributes.node).map(|it| *it != attributes.permissions);
        // The trees lack extended attributes, which are modifications too.
        let is_listed = modified.contains(path);
        assert!(
            is_changed.map_or(!is_listed, |it| is_listed || !it),
            "the diff is wrong about {path}"
        );
    }
}

impl SnapshotLoad {
    pub(crate) fn new(random: Rng, recorder: Recorder, directory_count: usize) -> Self {
        Self {
            random,
            recorder,
            directory_count,
            state: Rc::default(),
            chain_task: None,
            tasks: Vec::new(),
        }
    }

    /// Lets a `stat` of each of `inodes` fail with `EIO`, if it starts before that inode's repair.
    pub(crate) fn allow_damage(&mut self, inodes: &[InodeId]) {
        self.state.borrow_mut().damaged_inodes = inodes.to_vec();
    }

    /// Sometimes starts a call. The caller has just started an operation of the workload.
    pub(crate) fn advance_load(&mut self, cluster: &mut Cluster) {
        self.tasks.retain(|task| !task.is_finished());
        self.state.borrow_mut().damaged_inodes.retain(|inode| has_damaged_copy(cluster, *inode));
        let snapshot_count = self.state.borrow().snapshots.len();
        match self.random.u32(..40) {
            _ if self.tasks.len() >= 3 => {}
            0 | 1 => {
                self.extend_chain(cluster);
                self.create_snapshot(cluster);
            }
            2 if snapshot_count > 0 => {
                let (index, state) = (self.random.usize(..snapshot_count), self.state.clone());
                let is_deletion = self.random.bool();
                state.borrow_mut().snapshots[index].may_be_deleted |= is_deletion;
                let task = self.spawn_task(cluster, async move |client| match is_deletion {
                    true => drop(client.delete_snapshot(&create_name(index)).await),
                    false => drop(check_snapshot(&client, &state, index).await),
                });
                self.tasks.push(task);
            }
            _ => {}
        }
    }

    fn spawn_task(
        &mut self,
        cluster: &mut Cluster,
        run: impl AsyncFnOnce(Client) + 'static,
    ) -> Task<()> {
        let index = self.random.usize(..cluster.get_config().get_client_count());
        cluster.spawn_task(index, async move |client| run(client.with_timeout(CALL_TIMEOUT)).await)
    }

    fn extend_chain(&mut self, cluster: &mut Cluster) {
        if self.chain_task.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let (state, directory_count) = (self.state.clone(), self.directory_count);
        self.chain_task = Some(self.spawn_task(cluster, async move |client| {
            for _ in 0..CHAIN_STEP_COUNT {
                let index = state.borrow().chain_length;
                let path = format!("/probe-{}/chain-{index}", index % directory_count);
                match client.create(path, 0o644).await {
                    Ok(_) | Err(Error::Errno(Errno::EEXIST)) => {
                        state.borrow_mut().chain_length += 1
                    }
                    Err(_) => return,
                }
            }
        }));
    }

    fn create_snapshot(&mut self, cluster: &mut Cluster) {
        let (state, recorder, mut random) =
            (self.state.clone(), self.recorder.clone(), self.random.fork());
        let (index, min_chain_length) =
            (state.borrow().snapshots.len(), state.borrow().chain_length);
        let snapshot = RequestedSnapshot {
            min_chain_length,
            tree: None,
            is_confirmed: false,
            may_be_deleted: false,
        };
        state.borrow_mut().snapshots.push(snapshot);
        let task = self.spawn_task(cluster, async move |client| {
            let start_time = recorder.start_query();
            let Ok(snapshot) = client.create_snapshot(&create_name(index)).await else { return };
            let end_time = recorder.start_query();
            state.borrow_mut().snapshots[index].is_confirmed = true;
            let Some(tree) = check_snapshot(&client, &state, index).await else { return };
            let reader = client.at_snapshot(snapshot.cut.expect("it is complete").epoch);
            let (reader, caller) =
                (reader.expect("the client is in this process"), Credentials::default());
            let paths = Vec::from_iter(tree.keys().filter(|path| path.starts_with("/base")));
            for _ in 0..RECORDED_QUERY_COUNT {
                let path = random.draw_from(&paths);
                // The model learns the handle of a node whose creation had no reply only from its entry.
                for (query, output) in list_path_reads(&tree, path) {
                    recorder.add_query(start_time..end_time, &caller, query, Ok(output));
                }
                let query = match tree[path].node {
                    Node::Directory(directory) => Query::OpenListing { directory },
                    node => Query::GetAttributes { node },
                };
                if let Some(result @ Ok(_)) = reader.run_query(&caller, &query).await {
                    recorder.add_query(start_time..end_time, &caller, query, result);
                }
            }
        });
        self.tasks.push(task);
    }

    /// Checks all snapshots of a healthy cluster. Pending ones must complete.
    pub(crate) fn check_snapshots(&mut self, cluster: &mut Cluster) {
        let is_idle =
            |_: &Cluster| self.tasks.iter().chain(&self.chain_task).all(Task::is_finished);
        assert!(
            cluster.run_until(PROGRESS_TIMEOUT * 10, is_idle),
            "a call on a snapshot has not ended"
        );
        let (state, last_index) = (self.state.clone(), self.state.borrow().snapshots.len());
        state.borrow_mut().damaged_inodes.clear();
        cluster.apply_fault(Fault::RestartClient(0));
        cluster.run_task(0, async move |client| {
            // Snapshots complete in the order of their requests.
            client.create_snapshot(&create_name(last_index)).await.expect("the cluster is healthy");
            let listed = client.list_snapshots().await.expect("the cluster is healthy");
            for index in 0..last_index {
                let is_listed =
                    listed.iter().any(|it| it.name == create_name(index) && it.cut.is_some());
                let is_read = check_snapshot(&client, &state, index).await.is_some();
                let snapshot = &state.borrow().snapshots[index];
                let must_exist = (is_listed || snapshot.is_confirmed) && !snapshot.may_be_deleted;
                assert!(
                    is_read || !must_exist,
                    "snapshot {index} is unreadable in a healthy cluster"
                );
            }
            let find_tree = |snapshot: &Snapshot| {
                let index: usize = snapshot.name.as_str().parse().ok()?;
                let requested = state.borrow();
                let requested = requested.snapshots.get(index).filter(|it| !it.may_be_deleted)?;
                Some((snapshot.cut?, requested.tree.clone()?))
            };
            let trees = Vec::from_iter(listed.iter().filter_map(find_tree));
            for (old, new) in
                trees.iter().zip(trees.iter().skip(1)).chain(trees.first().zip(trees.last()))
            {
                let changes = client.diff_snapshots(old.0, new.0, DiffPaths::All).await;
                check_diff(&old.1, &new.1, &changes.expect("the cluster is healthy"));
                record_mark("snapshot_diff_checked");
            }
        });
        cluster.wait_until_settled();
    }

    /// Deletes all snapshots, after which no shard may keep a row.
    pub(crate) fn delete_snapshots(self, cluster: &mut Cluster) {
        cluster.run_task(0, async |client| {
            for snapshot in client.list_snapshots().await.expect("the cluster is healthy") {
                client.delete_snapshot(&snapshot.name).await.expect("the cluster is healthy");
            }
        });
        cluster.wait_until(PROGRESS_TIMEOUT, |cluster| {
            cluster.get_all_shards().iter().try_for_each(|shard| {
                match cluster.get_state_machine(shard).map(|it| it.get_status().snapshot_history) {
                    Some(size) if size == HistorySize::default() => Ok(()),
                    size => Err(format!("shard {shard} has {size:?} without a snapshot")),
                }
            })
        });
        cluster.wait_until_settled();
        cluster.check_stores();
        let (start, end) = StoreKey::get_history_range();
        for shard in cluster.get_all_shards().iter() {
            let mut fail = |key: &[u8], _: &[u8]| -> ControlFlow<()> {
                panic!("shard {shard} has \"{}\" without a snapshot", key.escape_ascii())
            };
            cluster
                .copy_leader_store(shard)
                .scan_range(&start, &end, &mut fail)
                .expect("it is readable");
        }
    }
}
