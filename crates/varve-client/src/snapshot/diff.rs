//! Compares two snapshots. Shards name the changed stripes and inodes, and this finds their paths.
//!
//! Their records are sorted by node, so that one batch has all records of a node. The changes of all
//! batches are then sorted by path.

mod paths;
mod sorter;
mod subtree;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use varve_proto::{
    ChangedEntry, DiffPage, DiffRequest, DiffTask, DirectoryHandle, EntryPosition, EntryPositions,
    Errno, InodeId, ModifiedNode, Name, Node, Query, QueryOutput, ShardId, ShardSet, SnapshotCut,
};

use self::paths::ChangeList;
use self::sorter::Sorter;
use crate::{Client, Error};

/// Requests in progress.
const CONCURRENCY: usize = 128;
/// Files whose names one scan looks for. Each of its requests lists them.
const MAX_SCANNED_FILE_COUNT: usize = 1 << 18;
/// Nodes that get their paths together.
const MAX_BATCH_NODE_COUNT: usize = 1 << 16;

/// Whether a comparison names a modified file whose inode lacks the positions of its entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiffPaths {
    /// The shards scan their entries until all are found.
    All,
    /// Such a file has no path, and the time depends only on the changed directories and inodes.
    WithoutScan,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SnapshotChangeKind {
    Removed,
    Added,
    Renamed,
    /// The contents, the modification time, the owner, the mode, the layout or an extended attribute.
    /// The time of a directory with other changes among its entries counts only if it was set explicitly.
    Modified,
}

/// One difference between two snapshots. What is below a renamed directory is listed only if it has
/// changed itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotChange {
    pub kind: SnapshotChangeKind,
    pub node: Node,
    /// In the earlier snapshot, for `Removed` and `Renamed`, and see [`Client::diff_subtree`].
    pub old_path: Option<Vec<u8>>,
    /// In the later snapshot. `None` for `Removed`, and see [`DiffPaths::WithoutScan`].
    pub new_path: Option<Vec<u8>>,
}

#[derive(Debug, thiserror::Error)]
pub enum DiffError {
    #[error(transparent)]
    Client(#[from] Error),
    #[error("cannot use a temporary file in {:?}", std::env::temp_dir())]
    TemporaryFile(#[from] io::Error),
}

/// The directory and the name of an entry.
type Location = (InodeId, Name);

/// The entries that a node has lost and gained.
#[derive(Default)]
struct Links {
    removed: Vec<Location>,
    added: Vec<Location>,
    /// It is a directory of the earlier snapshot, whose entry there was not compared.
    has_unknown_origin: bool,
}

/// What has happened to a node.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Record {
    Removed(Location),
    Added(Location),
    /// See [`Links::has_unknown_origin`].
    UnknownOrigin,
    Modified {
        name_count: u32,
        positions: EntryPositions,
    },
}

/// Directories come first, because their records give the paths of their entries.
fn compare_records(left: &(Node, Record), right: &(Node, Record)) -> std::cmp::Ordering {
    right.0.is_directory().cmp(&left.0.is_directory()).then_with(|| left.cmp(right))
}

/// All records of some nodes.
#[derive(Default)]
struct Batch {
    links: BTreeMap<Node, Links>,
    modified_nodes: Vec<ModifiedNode>,
}

impl Batch {
    fn add_record(&mut self, node: Node, record: Record) {
        match record {
            Record::Removed(location) => self.links.entry(node).or_default().removed.push(location),
            Record::Added(location) => {
                let added = &mut self.links.entry(node).or_default().added;
                // Two rounds may list the stripes that the earlier snapshot has without a name.
                if added.last() != Some(&location) {
                    added.push(location);
                }
            }
            Record::UnknownOrigin => self.links.entry(node).or_default().has_unknown_origin = true,
            Record::Modified { name_count, positions } => {
                self.modified_nodes.push(ModifiedNode { node, name_count, positions })
            }
        }
    }
}

/// What the changed entries show about directories.
#[derive(Default)]
struct DirectoryChanges {
    /// Those with a changed stripe, but no changed entry so far.
    unexplained: FxHashSet<InodeId>,
    removed: FxHashSet<InodeId>,
    added: FxHashSet<InodeId>,
    /// Those of `added` that the present round has found.
    newly_added: Vec<DirectoryHandle>,
}

/// Bounds the memory of a comparison.
struct Budget(AtomicUsize);

impl Budget {
    /// What a changed entry, stripe or inode takes, without its paths.
    const CHANGE_BYTES: usize = 1 << 10;

    /// Gives `E2BIG` once the sum of all calls exceeds the budget.
    fn reserve_bytes(&self, byte_count: usize) -> Result<(), Errno> {
        let subtract = |remaining_bytes: usize| remaining_bytes.checked_sub(byte_count);
        let result = self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract);
        result.map(drop).map_err(|_| Errno::E2BIG)
    }
}

async fn run_concurrently<T, F: Future<Output = Result<T, Error>>>(
    futures: impl IntoIterator<Item = F>,
) -> Result<Vec<T>, Error> {
    stream::iter(futures).buffer_unordered(CONCURRENCY).try_collect().await
}

async fn find_parent(client: &Client, directory: InodeId) -> Result<Option<InodeId>, Error> {
    match client.locate_directory(directory).await {
        Err(error) if error == Errno::ENOENT => Ok(None),
        result => Ok(Some(result?.1)),
    }
}

struct Comparison {
    old: SnapshotCut,
    old_client: Client,
    new_client: Client,
    shards: ShardSet,
    /// Some changed stripes are not compared.
    is_partial: bool,
    budget: Budget,
    /// The memory of each sort.
    sort_bytes: usize,
    records: Mutex<Sorter<(Node, Record)>>,
}

impl Comparison {
    /// With `max_bytes`, the comparison is partial.
    fn new(
        client: &Client,
        old: SnapshotCut,
        new: SnapshotCut,
        max_bytes: Option<usize>,
        sort_bytes: usize,
    ) -> Result<Self, Error> {
        if old.epoch > new.epoch {
            return Err(Errno::EINVAL.into());
        }
        Ok(Self {
            old,
            old_client: client.at_snapshot(old.epoch)?,
            new_client: client.at_snapshot(new.epoch)?,
            shards: ShardSet::from_count(new.shard_count),
            is_partial: max_bytes.is_some(),
            budget: Budget(max_bytes.unwrap_or(usize::MAX).into()),
            sort_bytes,
            records: Mutex::new(Sorter::new(sort_bytes, compare_records)),
        })
    }

    /// Returns the parent of `directory` in the earlier snapshot, if that has it.
    async fn find_old_parent(&self, directory: InodeId) -> Result<Option<InodeId>, Error> {
        match directory.get_owner_shard().to_index() < self.old.shard_count {
            true => find_parent(&self.old_client, directory).await,
            false => Ok(None),
        }
    }

    async fn read_page(
        &self,
        shard: ShardId,
        task: DiffTask,
        cursor: Vec<u8>,
    ) -> Result<DiffPage, Error> {
        self.read_page_since(Some(self.old), shard, task, cursor).await
    }

    /// Without `old`, all entries count as added.
    async fn read_page_since(
        &self,
        old: Option<SnapshotCut>,
        shard: ShardId,
        task: DiffTask,
        cursor: Vec<u8>,
    ) -> Result<DiffPage, Error> {
        let old = old.filter(|cut| shard.to_index() < cut.shard_count).map(|cut| cut.epoch);
        match self
            .new_client
            .query(Query::Diff(DiffRequest { shard, old, task, cursor }.into()))
            .await?
        {
            QueryOutput::DiffPage(page) => Ok(*page),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    async fn visit_pages(
        &self,
        old: Option<SnapshotCut>,
        (shard, task): (ShardId, DiffTask),
        visit_page: impl Fn(DiffPage),
    ) -> Result<(), Error> {
        let mut next_cursor = Some(Vec::new());
        while let Some(cursor) = next_cursor {
            let mut page = self.read_page_since(old, shard, task.clone(), cursor).await?;
            self.budget.reserve_bytes(page.entries.len() * Budget::CHANGE_BYTES)?;
            next_cursor = page.next_cursor.take();
            visit_page(page);
        }
        Ok(())
    }

    fn record_modified_nodes(&self, nodes: Vec<ModifiedNode>) {
        let mut records = self.records.lock();
        for ModifiedNode { node, name_count, positions } in nodes {
            let heap_bytes = size_of_val(&positions[..]);
            records.push_value((node, Record::Modified { name_count, positions }), heap_bytes);
        }
    }

    fn record_entries(&self, entries: Vec<ChangedEntry>, directories: &mut DirectoryChanges) {
        let mut records = self.records.lock();
        for ChangedEntry { directory, name, old, new } in entries {
            directories.unexplained.remove(&directory);
            let heap_bytes = name.as_bytes().len();
            if let Some(node) = old {
                directories.removed.extend(node.is_directory().then_some(node.get_inode()));
                records.push_value((node, Record::Removed((directory, name.clone()))), heap_bytes);
            }
            let Some(node) = new else { continue };
            if let Node::Directory(handle) = node
                && directories.added.insert(handle.inode)
            {
                directories.newly_added.push(handle);
            }
            records.push_value((node, Record::Added((directory, name))), heap_bytes);
        }
    }

    /// Compares `stripes`, and then all directories that the later snapshot has added. Returns the
    /// directories of `stripes` that both snapshots have with the same entries.
    async fn compare_stripes(
        &self,
        mut stripes: Vec<(ShardId, InodeId)>,
    ) -> Result<BTreeSet<InodeId>, Error> {
        let unexplained = stripes.iter().map(|(_, directory)| *directory).collect();
        let directories = Mutex::new(DirectoryChanges { unexplained, ..Default::default() });
        let record_page =
            |page: DiffPage| self.record_entries(page.entries, &mut directories.lock());
        let mut old_cut = Some(self.old);
        while !stripes.is_empty() {
            let tasks = stripes.iter().map(|&(shard, it)| {
                self.visit_pages(old_cut, (shard, DiffTask::CompareStripe(it)), &record_page)
            });
            run_concurrently(tasks).await?;
            // The first round has found all removed entries, and so all directories that have moved.
            let mut added_directories = std::mem::take(&mut directories.lock().newly_added);
            added_directories.retain(|it| !directories.lock().removed.contains(&it.inode));
            if self.is_partial {
                let is_old = async |it: DirectoryHandle| {
                    Ok((it, self.find_old_parent(it.inode).await?.is_some()))
                };
                let searches = Vec::from_iter(added_directories.drain(..).map(&is_old));
                for (directory, is_old) in run_concurrently(searches).await? {
                    match is_old {
                        true => self
                            .records
                            .lock()
                            .push_value((Node::Directory(directory), Record::UnknownOrigin), 0),
                        false => added_directories.push(directory),
                    }
                }
            }
            let list_stripes =
                |it: DirectoryHandle| it.shards.iter().map(move |shard| (shard, it.inode));
            stripes = added_directories.into_iter().flat_map(list_stripes).collect();
            // After a lossy recovery, the earlier snapshot may have their stripes without a name.
            old_cut = None;
        }
        let DirectoryChanges { unexplained, removed, added, .. } = directories.into_inner();
        Ok(unexplained
            .into_iter()
            .filter(|it| added.contains(it) || !removed.contains(it))
            .collect())
    }

    /// Returns those of `directories` that have another modification time.
    async fn find_touched_directories(
        &self,
        directories: BTreeSet<InodeId>,
    ) -> Result<Vec<ModifiedNode>, Error> {
        let compare_times = async |inode| {
            let directory = self.new_client.locate_directory(inode).await?.0;
            let node = Node::Directory(directory);
            let (old, new) = futures::try_join!(
                self.old_client.get_attributes_of(node),
                self.new_client.get_attributes_of(node)
            )?;
            Ok((old.modify_time != new.modify_time)
                .then(|| ModifiedNode::from_directory(directory)))
        };
        let nodes = run_concurrently(directories.into_iter().map(&compare_times)).await?;
        Ok(nodes.into_iter().flatten().collect())
    }

    /// Returns the entries that name the sorted `files`, which have the given counts of names.
    async fn find_entries(&self, files: &[(Node, u32)]) -> Result<Vec<ChangedEntry>, Error> {
        let expected_count: usize = files.iter().map(|(_, count)| *count as usize).sum();
        let files = Vec::from_iter(files.iter().map(|(node, _)| node.get_inode()));
        let scans = self.shards.iter().flat_map(|shard| [(shard, false), (shard, true)]);
        let mut pages = stream::select_all(scans.map(|(shard, is_in_large_stripes)| {
            let files = &files;
            Box::pin(stream::try_unfold(Some(Vec::new()), move |cursor| async move {
                let Some(cursor) = cursor else { return Ok::<_, Error>(None) };
                let task = DiffTask::FindEntries { files: files.clone(), is_in_large_stripes };
                let page = self.read_page(shard, task, cursor).await?;
                Ok(Some((page.entries, page.next_cursor)))
            }))
        }));
        let mut entries = Vec::new();
        while entries.len() < expected_count {
            // Fewer entries than links are damage.
            entries.extend(pages.try_next().await?.ok_or(Errno::EIO)?);
        }
        Ok(entries)
    }

    /// Returns the entries at `position`. A repair may have removed its directory.
    async fn read_entries(&self, position: EntryPosition) -> Result<Vec<ChangedEntry>, Error> {
        let directory = match self.new_client.locate_directory(position.directory).await {
            Err(error) if error == Errno::ENOENT => return Ok(Vec::new()),
            result => result?.0,
        };
        let shard = directory.get_hash_shards(position.name_hash).get_first().ok_or(Errno::EIO)?;
        Ok(self.read_page(shard, DiffTask::ReadEntries(position), Vec::new()).await?.entries)
    }

    /// Returns the entries of `modified` that the later snapshot has added, or if possible all.
    async fn locate_node(
        &self,
        modified: &ModifiedNode,
        links: Option<&Links>,
    ) -> Result<Vec<Location>, Error> {
        let mut locations = BTreeSet::from_iter(links.iter().flat_map(|it| it.added.clone()));
        if locations.len() < modified.name_count as usize {
            for &position in &modified.positions {
                let entries = self.read_entries(position).await?.into_iter();
                let entries = entries.filter(|entry| entry.new == Some(modified.node));
                locations.extend(entries.map(|entry| (entry.directory, entry.name)));
            }
        }
        Ok(locations.into_iter().collect())
    }

    /// Returns the known entries of each of the modified `nodes`. Those that need a scan are added to
    /// `unnamed_files` instead, with their counts of names.
    async fn locate_nodes(
        &self,
        nodes: Vec<ModifiedNode>,
        links: &BTreeMap<Node, Links>,
        paths: DiffPaths,
        unnamed_files: &mut Vec<(Node, u32)>,
    ) -> Result<BTreeMap<Node, Vec<Location>>, Error> {
        let locate_node = async |modified: ModifiedNode| {
            let known = self.locate_node(&modified, links.get(&modified.node)).await?;
            let extra_name_count = (modified.name_count as usize).saturating_sub(1);
            self.budget.reserve_bytes(extra_name_count * Budget::CHANGE_BYTES)?;
            Ok((modified.node, modified.name_count, known))
        };
        let mut locations = BTreeMap::new();
        for (node, name_count, known) in
            run_concurrently(nodes.into_iter().map(&locate_node)).await?
        {
            if paths == DiffPaths::All && !node.is_directory() && known.len() < name_count as usize
            {
                unnamed_files.push((node, name_count));
            } else {
                locations.insert(node, known);
            }
        }
        Ok(locations)
    }

    /// Returns the entries of `files`, which have the given counts of names.
    async fn scan_for_files(
        &self,
        mut files: Vec<(Node, u32)>,
    ) -> Result<BTreeMap<Node, Vec<Location>>, Error> {
        files.sort_unstable();
        let mut locations = BTreeMap::from_iter(files.iter().map(|(node, _)| (*node, Vec::new())));
        for entry in self.find_entries(&files).await? {
            let node = entry.new.ok_or(Errno::EIO)?;
            locations.entry(node).or_default().push((entry.directory, entry.name));
        }
        Ok(locations)
    }

    /// Returns the changes of the entries of `stripes`, and those of the recorded nodes, sorted by path.
    async fn list_changes(
        &self,
        stripes: Vec<(ShardId, InodeId)>,
        paths: DiffPaths,
    ) -> Result<impl Iterator<Item = io::Result<SnapshotChange>> + use<>, DiffError> {
        let directories = self.compare_stripes(stripes).await?;
        self.record_modified_nodes(self.find_touched_directories(directories).await?);
        let mut records = self.records.lock().take_sorted()?.peekable();
        let batch_node_count =
            (self.sort_bytes / Budget::CHANGE_BYTES).clamp(1, MAX_BATCH_NODE_COUNT);
        let (mut list, mut unnamed_files) = (ChangeList::new(self), Vec::new());
        while records.peek().is_some() {
            let mut batch = Batch::default();
            for _ in 0..batch_node_count {
                let Some((node, record)) = records.next().transpose()? else { break };
                batch.add_record(node, record);
                while let Some(next) =
                    records.next_if(|it| it.as_ref().is_ok_and(|it| it.0 == node))
                {
                    batch.add_record(node, next?.1);
                }
            }
            let Batch { links, modified_nodes } = batch;
            let locations =
                self.locate_nodes(modified_nodes, &links, paths, &mut unnamed_files).await?;
            list.add_changes(&links, locations).await?;
            if unnamed_files.len() >= MAX_SCANNED_FILE_COUNT || records.peek().is_none() {
                let locations = self.scan_for_files(std::mem::take(&mut unnamed_files)).await?;
                list.add_changes(&BTreeMap::new(), locations).await?;
            }
        }
        Ok(list.changes.take_sorted()?)
    }
}

/// Requires a comparison whose sorts have no limit, and so use no file.
fn collect_changes(
    result: Result<impl Iterator<Item = io::Result<SnapshotChange>>, DiffError>,
) -> Result<Vec<SnapshotChange>, Error> {
    match result.and_then(|changes| Ok(changes.collect::<io::Result<_>>()?)) {
        Ok(changes) => Ok(changes),
        Err(DiffError::Client(error)) => Err(error),
        Err(DiffError::TemporaryFile(_)) => Err(Errno::EIO.into()),
    }
}

impl Client {
    /// Returns what has changed from the snapshot `old` to `new`, sorted by path. Requires root, and
    /// the client credentials. Gives `EINVAL` if `old` is the later one.
    pub async fn diff_snapshots(
        &self,
        old: SnapshotCut,
        new: SnapshotCut,
        paths: DiffPaths,
    ) -> Result<Vec<SnapshotChange>, Error> {
        collect_changes(self.iterate_snapshot_changes((old, new), paths, usize::MAX).await)
    }

    /// Like [`Self::diff_snapshots`], in memory that grows only with the count of changed directories.
    /// Changes beyond `sort_bytes` go to temporary files, with blocking calls.
    pub async fn iterate_snapshot_changes(
        &self,
        (old, new): (SnapshotCut, SnapshotCut),
        paths: DiffPaths,
        sort_bytes: usize,
    ) -> Result<impl Iterator<Item = io::Result<SnapshotChange>> + use<>, DiffError> {
        let comparison = &Comparison::new(self, old, new, None, sort_bytes)?;
        let stripes = Mutex::new(Vec::new());
        let read_shard = |shard| {
            let stripes = &stripes;
            comparison.visit_pages(Some(old), (shard, DiffTask::ListChanges), move |page| {
                stripes.lock().extend(page.changed_directories.into_iter().map(|it| (shard, it)));
                comparison.record_modified_nodes(page.modified_nodes);
            })
        };
        run_concurrently(comparison.shards.iter().map(read_shard)).await?;
        comparison.list_changes(stripes.into_inner(), paths).await
    }
}
