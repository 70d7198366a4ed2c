//! Gives changed entries their paths.

use std::collections::{BTreeMap, BTreeSet};

use varve_proto::{Errno, InodeId, Node};

use super::sorter::Sorter;
use super::{
    Budget, Comparison, Links, Location, SnapshotChange, SnapshotChangeKind, run_concurrently,
};
use crate::{Client, Error};

/// Directories of one snapshot whose locations are kept from one batch to the next.
const MAX_CACHED_LOCATION_COUNT: usize = 1 << 18;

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

pub(super) struct ChangeList<'a> {
    old_paths: DirectoryPaths<'a>,
    new_paths: DirectoryPaths<'a>,
    pub changes: Sorter<SnapshotChange>,
}

impl SnapshotChange {
    fn get_order(&self) -> (Option<&Vec<u8>>, SnapshotChangeKind, Node) {
        (self.new_path.as_ref().or(self.old_path.as_ref()), self.kind, self.node)
    }
}

impl<'a> ChangeList<'a> {
    pub(super) fn new(comparison: &'a Comparison) -> Self {
        let [old_paths, new_paths] =
            [&comparison.old_client, &comparison.new_client].map(|client| DirectoryPaths {
                client,
                budget: &comparison.budget,
                locations: BTreeMap::new(),
            });
        let changes = Sorter::new(comparison.sort_bytes, |left: &SnapshotChange, right| {
            left.get_order().cmp(&right.get_order())
        });
        Self { old_paths, new_paths, changes }
    }

    pub(super) async fn add_changes(
        &mut self,
        links: &BTreeMap<Node, Links>,
        modified_nodes: BTreeMap<Node, Vec<Location>>,
    ) -> Result<(), Error> {
        let Self { old_paths, new_paths, changes } = self;
        for paths in [&mut *old_paths, &mut *new_paths] {
            if paths.locations.len() > MAX_CACHED_LOCATION_COUNT {
                paths.locations.clear();
            }
        }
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

        let mut add_change = |change: SnapshotChange| {
            let heap_bytes = change.old_path.iter().chain(&change.new_path).map(Vec::len).sum();
            changes.push_value(change, heap_bytes)
        };
        for (node, Links { removed, added, has_unknown_origin }) in links {
            let [removed, added] =
                [(removed, &*old_paths), (added, &*new_paths)].map(|(locations, paths)| {
                    locations.iter().map(|it| paths.build_path(it)).collect::<Result<_, _>>()
                });
            list_link_changes(*node, [removed?, added?], *has_unknown_origin)
                .for_each(&mut add_change);
        }
        for (node, locations) in modified_nodes {
            let paths = locations.iter().map(|it| new_paths.build_path(it).map(Some));
            let mut paths = paths.collect::<Result<Vec<_>, _>>()?;
            if paths.is_empty() {
                let path =
                    new_paths.locations.get(&node.get_inode()).map(|it| new_paths.build_path(it));
                paths.push(path.transpose()?.or_else(|| node.is_directory().then(|| b"/".into())));
            }
            for new_path in paths {
                add_change(SnapshotChange {
                    kind: SnapshotChangeKind::Modified,
                    node,
                    old_path: None,
                    new_path,
                });
            }
        }
        Ok(())
    }
}
