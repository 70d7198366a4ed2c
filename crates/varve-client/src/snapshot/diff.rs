//! Compares two snapshots. Shards name the changed stripes and inodes, and this finds their paths.

mod subtree;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use varve_proto::{
    ChangedEntry, DiffPage, DiffRequest, DiffTask, DirectoryHandle, EntryPosition, Errno, InodeId,
    ModifiedNode, Name, Node, Query, QueryOutput, ShardId, ShardSet, SnapshotCut,
};

use crate::{Client, Error};

/// Requests in progress.
const CONCURRENCY: usize = 128;
/// Files whose names one scan looks for. Each of its requests lists them.
const MAX_SCANNED_FILE_COUNT: usize = 1 << 19;

/// Whether a comparison names a modified file whose inode lacks the positions of its entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiffPaths {
    /// The shards scan their entries until all are found.
    All,
    /// Such a file has no path, and the time depends only on the changed directories and inodes.
    WithoutScan,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SnapshotChange {
    pub kind: SnapshotChangeKind,
    pub node: Node,
    /// In the earlier snapshot, for `Removed` and `Renamed`, and see [`Client::diff_subtree`].
    pub old_path: Option<Vec<u8>>,
    /// In the later snapshot. `None` for `Removed`, and see [`DiffPaths::WithoutScan`].
    pub new_path: Option<Vec<u8>>,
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

/// The paths of directories in one snapshot.
struct DirectoryPaths<'a> {
    client: &'a Client,
    budget: &'a Budget,
    locations: BTreeMap<InodeId, Location>,
}

impl DirectoryPaths<'_> {
    /// Finds the locations of `directories` and of their ancestors, one level at a time.
    async fn locate_directories(
        &mut self,
        mut directories: BTreeSet<InodeId>,
    ) -> Result<(), Error> {
        let client = self.client;
        loop {
            directories.retain(|it| *it != InodeId::ROOT && !self.locations.contains_key(it));
            if directories.is_empty() {
                return Ok(());
            }
            let locations =
                run_concurrently(directories.iter().map(|it| client.locate_directory(*it)));
            let parents =
                BTreeSet::from_iter(locations.await?.into_iter().map(|(_, parent)| parent));
            let listings =
                parents.iter().map(|parent| list_subdirectories(client, *parent, &directories));
            self.locations.extend(run_concurrently(listings).await?.into_iter().flatten());
            if !directories.iter().all(|it| self.locations.contains_key(it)) {
                return Err(Errno::EIO.into());
            }
            directories = parents;
        }
    }

    fn build_path(&self, (directory, name): &Location) -> Result<Vec<u8>, Errno> {
        let ancestors =
            std::iter::successors(self.locations.get(directory), |it| self.locations.get(&it.0));
        // Only damage makes a cycle.
        let names = ancestors.take(self.locations.len()).map(|(_, name)| name);
        let names = Vec::from_iter([name].into_iter().chain(names));
        let parts = Vec::from_iter(names.iter().rev().flat_map(|name| [b"/", name.as_bytes()]));
        self.budget.reserve_bytes(parts.iter().map(|part| part.len()).sum())?;
        Ok(parts.concat())
    }
}

async fn list_subdirectories(
    client: &Client,
    parent: InodeId,
    directories: &BTreeSet<InodeId>,
) -> Result<Vec<(InodeId, Location)>, Error> {
    let mut reader = client.read_directory_of(client.locate_directory(parent).await?.0).await?;
    let mut locations = Vec::new();
    while let Some(entry) = reader.read_entry().await? {
        if directories.contains(&entry.node.get_inode()) {
            locations.push((entry.node.get_inode(), (parent, entry.name)));
        }
    }
    Ok(locations)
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
}

impl Comparison {
    /// With `max_bytes`, the comparison is partial.
    fn new(
        client: &Client,
        old: SnapshotCut,
        new: SnapshotCut,
        max_bytes: Option<usize>,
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

    async fn read_all_pages(
        &self,
        old: Option<SnapshotCut>,
        shard: ShardId,
        task: DiffTask,
    ) -> Result<(ShardId, DiffPage), Error> {
        let mut result = DiffPage { next_cursor: Some(Vec::new()), ..DiffPage::default() };
        while let Some(cursor) = result.next_cursor {
            let page = self.read_page_since(old, shard, task.clone(), cursor).await?;
            self.budget.reserve_bytes(page.entries.len() * Budget::CHANGE_BYTES)?;
            result.changed_directories.extend(page.changed_directories);
            result.modified_nodes.extend(page.modified_nodes);
            result.entries.extend(page.entries);
            result.next_cursor = page.next_cursor;
        }
        Ok((shard, result))
    }

    /// Compares `stripes`, and then all directories that the later snapshot has added.
    async fn compare_stripes(
        &self,
        mut stripes: Vec<(ShardId, InodeId)>,
    ) -> Result<BTreeMap<Node, Links>, Error> {
        let (mut links, mut old_cut) = (BTreeMap::<Node, Links>::new(), Some(self.old));
        while !stripes.is_empty() {
            let tasks = stripes.iter().map(|&(shard, it)| {
                self.read_all_pages(old_cut, shard, DiffTask::CompareStripe(it))
            });
            let mut added_directories = Vec::<DirectoryHandle>::new();
            for (_, page) in run_concurrently(tasks).await? {
                for ChangedEntry { directory, name, old, new } in page.entries {
                    if let Some(node) = old {
                        links.entry(node).or_default().removed.push((directory, name.clone()));
                    }
                    let Some(node) = new else { continue };
                    let added = &mut links.entry(node).or_default().added;
                    if let (Node::Directory(directory), true) = (node, added.is_empty()) {
                        added_directories.push(directory);
                    }
                    added.push((directory, name));
                }
            }
            // The first round has found all removed entries, and so all directories that have moved.
            added_directories.retain(|it| links[&Node::Directory(*it)].removed.is_empty());
            if self.is_partial {
                let is_old = async |it: DirectoryHandle| {
                    Ok((it, self.find_old_parent(it.inode).await?.is_some()))
                };
                let searches = Vec::from_iter(added_directories.drain(..).map(&is_old));
                for (directory, is_old) in run_concurrently(searches).await? {
                    links.entry(Node::Directory(directory)).or_default().has_unknown_origin =
                        is_old;
                    added_directories.extend((!is_old).then_some(directory));
                }
            }
            let list_stripes =
                |it: DirectoryHandle| it.shards.iter().map(move |shard| (shard, it.inode));
            stripes = added_directories.into_iter().flat_map(list_stripes).collect();
            // After a lossy recovery, the earlier snapshot may have their stripes without a name.
            old_cut = None;
        }
        // The first round may have listed entries of such stripes too.
        for Links { added, .. } in links.values_mut() {
            added.sort_unstable();
            added.dedup();
        }
        Ok(links)
    }

    /// Returns those of the changed `directories` that have the same entries, but another modification time.
    async fn find_touched_directories(
        &self,
        mut directories: BTreeSet<InodeId>,
        links: &BTreeMap<Node, Links>,
    ) -> Result<Vec<ModifiedNode>, Error> {
        for (node, Links { removed, added, .. }) in links {
            removed.iter().chain(added).for_each(|(parent, _)| _ = directories.remove(parent));
            if added.is_empty() {
                directories.remove(&node.get_inode());
            }
        }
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

    /// Returns the known entries of each of the modified `nodes`.
    async fn locate_nodes(
        &self,
        nodes: Vec<ModifiedNode>,
        links: &BTreeMap<Node, Links>,
        paths: DiffPaths,
    ) -> Result<BTreeMap<Node, Vec<Location>>, Error> {
        let locate_node = async |modified: ModifiedNode| {
            let known = self.locate_node(&modified, links.get(&modified.node)).await?;
            let extra_name_count = (modified.name_count as usize).saturating_sub(1);
            self.budget.reserve_bytes(extra_name_count * Budget::CHANGE_BYTES)?;
            Ok((modified.node, modified.name_count, known))
        };
        let (mut locations, mut unnamed_files) = (BTreeMap::new(), Vec::new());
        for (node, name_count, mut known) in
            run_concurrently(nodes.into_iter().map(&locate_node)).await?
        {
            if paths == DiffPaths::All && !node.is_directory() && known.len() < name_count as usize
            {
                known.clear();
                unnamed_files.push((node, name_count));
            }
            locations.insert(node, known);
        }
        unnamed_files.sort_unstable();
        for files in unnamed_files.chunks(MAX_SCANNED_FILE_COUNT) {
            for entry in self.find_entries(files).await? {
                let node = entry.new.ok_or(Errno::EIO)?;
                locations.entry(node).or_default().push((entry.directory, entry.name));
            }
        }
        Ok(locations)
    }
}

/// Pairs the removed and the added entries of `node`, in the order of their paths.
fn list_link_changes(
    node: Node,
    mut paths: [Vec<Vec<u8>>; 2],
    has_unknown_origin: bool,
) -> impl Iterator<Item = SnapshotChange> {
    paths.iter_mut().for_each(|paths| paths.sort_unstable());
    let [mut old_paths, mut new_paths] = paths.map(Vec::into_iter);
    std::iter::from_fn(move || {
        let (old_path, new_path) = (old_paths.next(), new_paths.next());
        let kind = match (&old_path, &new_path) {
            (None, None) => return None,
            (Some(_), None) => SnapshotChangeKind::Removed,
            (None, Some(_)) if !has_unknown_origin => SnapshotChangeKind::Added,
            (_, Some(_)) => SnapshotChangeKind::Renamed,
        };
        Some(SnapshotChange { kind, node, old_path, new_path })
    })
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
        let comparison = Comparison::new(self, old, new, None)?;
        let (mut stripes, mut modified_nodes) = (Vec::new(), Vec::new());
        let tasks = comparison
            .shards
            .iter()
            .map(|it| comparison.read_all_pages(Some(old), it, DiffTask::ListChanges));
        for (shard, page) in run_concurrently(tasks).await? {
            stripes
                .extend(page.changed_directories.into_iter().map(|directory| (shard, directory)));
            modified_nodes.extend(page.modified_nodes);
        }
        comparison.list_changes(stripes, modified_nodes, paths).await
    }
}

impl Comparison {
    /// Returns the changes of the entries of `stripes`, and those of `modified_nodes`, sorted by path.
    async fn list_changes(
        &self,
        stripes: Vec<(ShardId, InodeId)>,
        mut modified_nodes: Vec<ModifiedNode>,
        paths: DiffPaths,
    ) -> Result<Vec<SnapshotChange>, Error> {
        let directories = stripes.iter().map(|(_, directory)| *directory).collect();
        let links = self.compare_stripes(stripes).await?;
        modified_nodes.extend(self.find_touched_directories(directories, &links).await?);
        let modified_nodes = self.locate_nodes(modified_nodes, &links, paths).await?;

        let [mut old_paths, mut new_paths] = [&self.old_client, &self.new_client].map(|client| {
            DirectoryPaths { client, budget: &self.budget, locations: BTreeMap::new() }
        });
        for (node, links) in links.iter().filter(|(node, _)| node.is_directory()) {
            old_paths
                .locations
                .extend(links.removed.iter().map(|it| (node.get_inode(), it.clone())));
            new_paths.locations.extend(links.added.iter().map(|it| (node.get_inode(), it.clone())));
        }
        let old_parents = links.values().flat_map(|links| &links.removed).map(|it| it.0);
        let new_locations = links.values().map(|links| &links.added).chain(modified_nodes.values());
        let modified_directories =
            modified_nodes.keys().filter(|it| it.is_directory()).map(Node::get_inode);
        let new_parents = new_locations.flatten().map(|it| it.0).chain(modified_directories);
        futures::try_join!(
            old_paths.locate_directories(old_parents.collect()),
            new_paths.locate_directories(new_parents.collect()),
        )?;

        let mut changes = Vec::new();
        for (node, Links { removed, added, has_unknown_origin }) in &links {
            let [removed, added] =
                [(removed, &old_paths), (added, &new_paths)].map(|(locations, paths)| {
                    locations.iter().map(|it| paths.build_path(it)).collect::<Result<_, _>>()
                });
            changes.extend(list_link_changes(*node, [removed?, added?], *has_unknown_origin));
        }
        for (node, locations) in modified_nodes {
            let paths = locations.iter().map(|it| new_paths.build_path(it).map(Some));
            let mut paths = paths.collect::<Result<Vec<_>, _>>()?;
            if paths.is_empty() {
                let path =
                    new_paths.locations.get(&node.get_inode()).map(|it| new_paths.build_path(it));
                paths.push(path.transpose()?.or_else(|| node.is_directory().then(|| b"/".into())));
            }
            let (kind, old_path) = (SnapshotChangeKind::Modified, None);
            changes.extend(paths.into_iter().map(|new_path| SnapshotChange {
                kind,
                node,
                old_path: old_path.clone(),
                new_path,
            }));
        }
        changes.sort_by(|left, right| left.get_order().cmp(&right.get_order()));
        Ok(changes)
    }
}

impl SnapshotChange {
    fn get_order(&self) -> (Option<&Vec<u8>>, SnapshotChangeKind) {
        (self.new_path.as_ref().or(self.old_path.as_ref()), self.kind)
    }
}
