//! Leases the listings and inodes of subdirectories ahead of a recursive walk.
//!
//! `ls -R` visits subdirectories in sorted order and `find` in listing order, so the window grows
//! faster than the walk advances, until it covers all siblings.

use std::collections::VecDeque;

use futures::{StreamExt, stream};
use varve_client::{Client, Error};
use varve_proto::{DirectoryHandle, InodeId, LayoutKind, Node};

use super::listing::{MAX_ENTRY_COUNT, MAX_LISTING_COUNT, prefetch_attributes};

/// Siblings, and children, that each listing of a walk requests.
const BATCH_SIZE: usize = 16;
/// Children of a requested directory that are requested with it. The walk enters the first at once.
const NESTED_BATCH_SIZE: usize = 2;
/// Entries of a requested directory whose inodes are leased. `ListingPrefetcher` continues from there.
const INITIAL_ENTRY_COUNT: usize = 64;
/// A walk that has listed this many directories without a lookup of a file needs no file's inode.
const MAX_LISTINGS_WITHOUT_FILE_LOOKUP: usize = 16;

struct ListedDirectory {
    inode: InodeId,
    unrequested_children: VecDeque<DirectoryHandle>,
}

impl ListedDirectory {
    fn take_batch(&mut self) -> impl Iterator<Item = DirectoryHandle> {
        self.unrequested_children.drain(..BATCH_SIZE.min(self.unrequested_children.len()))
    }
}

#[derive(Default)]
pub(super) struct TreePrefetcher {
    /// The least recently used first.
    directories: VecDeque<ListedDirectory>,
    /// Listings after which `needs_files` becomes false.
    remaining_listing_count: usize,
}

/// Reading a striped directory delays its changes, and the walk may not enter it.
fn find_single_directory(node: &Node) -> Option<DirectoryHandle> {
    let Node::Directory(directory) = *node else { return None };
    (directory.get_layout_kind() != LayoutKind::Striped).then_some(directory)
}

impl TreePrefetcher {
    /// Records the `nodes` in a READDIR reply for `inode`. Returns the directories to request now,
    /// which are none unless `parent` was listed too.
    pub(super) fn record_listing(
        &mut self,
        (parent, inode): (InodeId, InodeId),
        is_start: bool,
        nodes: impl Iterator<Item = Node>,
    ) -> Vec<DirectoryHandle> {
        let mut directory = self
            .remove_directory(inode)
            .filter(|_| !is_start)
            .unwrap_or(ListedDirectory { inode, unrequested_children: VecDeque::new() });
        let children = &mut directory.unrequested_children;
        let free_count = MAX_ENTRY_COUNT - children.len();
        children.extend(nodes.filter_map(|node| find_single_directory(&node)).take(free_count));
        let mut batch = Vec::new();
        if is_start && let Some(mut parent) = self.remove_directory(parent) {
            self.remaining_listing_count = self.remaining_listing_count.saturating_sub(1);
            batch.extend(directory.take_batch().chain(parent.take_batch()));
            self.directories.push_back(parent);
        }
        if self.directories.len() == MAX_LISTING_COUNT {
            self.directories.pop_front();
        }
        self.directories.push_back(directory);
        batch
    }

    pub(super) fn record_file_lookup(&mut self) {
        self.remaining_listing_count = MAX_LISTINGS_WITHOUT_FILE_LOOKUP;
    }

    pub(super) fn needs_files(&self) -> bool {
        self.remaining_listing_count > 0
    }

    fn remove_directory(&mut self, inode: InodeId) -> Option<ListedDirectory> {
        let index = self.directories.iter().rposition(|directory| directory.inode == inode)?;
        self.directories.remove(index)
    }
}

/// Leases `directories` and their first subdirectories, and with `needs_files` the files in them.
pub(super) async fn prefetch_directories(
    client: Client,
    directories: Vec<DirectoryHandle>,
    needs_files: bool,
) {
    let client = &client;
    let prefetch_subtree = |directory| async move {
        let Ok(nodes) = prefetch_directory(client, directory, needs_files).await else { return };
        let children = nodes.iter().filter_map(find_single_directory).take(NESTED_BATCH_SIZE);
        for child in Vec::from_iter(children) {
            _ = prefetch_directory(client, child, needs_files).await;
        }
    };
    stream::iter(directories).for_each_concurrent(BATCH_SIZE, prefetch_subtree).await;
}

/// Returns the nodes of the first entries of `directory` whose inodes were requested.
async fn prefetch_directory(
    client: &Client,
    directory: DirectoryHandle,
    needs_files: bool,
) -> Result<Vec<Node>, Error> {
    let mut reader = client.read_directory_of(directory).await?;
    let mut nodes = Vec::new();
    while nodes.len() < INITIAL_ENTRY_COUNT
        && let Some(entry) = reader.read_entry().await?
    {
        nodes.push(entry.node);
    }
    drop(reader);
    nodes.retain(|node| needs_files || node.is_directory());
    prefetch_attributes(client, nodes.clone()).await;
    Ok(nodes)
}

#[cfg(test)]
mod tests {
    use varve_proto::ShardId;

    use super::*;

    const FIRST_INODE: u64 = 1 << 20;

    /// Lists the directory `index`, whose children are `100 * index` and the next ones.
    fn list_directory(prefetcher: &mut TreePrefetcher, index: u64, child_count: u64) -> Vec<u64> {
        let get_inode = |index| InodeId(FIRST_INODE + index);
        let children = (0..child_count).map(|offset| {
            let inode = get_inode(100 * index + offset);
            Node::Directory(DirectoryHandle {
                inode,
                shards: ShardId(0).into(),
                ..DirectoryHandle::create_root(1)
            })
        });
        let batch =
            prefetcher.record_listing((get_inode(index / 100), get_inode(index)), true, children);
        batch.iter().map(|directory| directory.inode.0 - FIRST_INODE).collect()
    }

    #[test]
    fn only_a_recursive_walk_requests_directories_and_each_once() {
        let mut prefetcher = TreePrefetcher::default();
        assert!(list_directory(&mut prefetcher, 1, 99).is_empty());
        let first_batch = list_directory(&mut prefetcher, 198, 2);
        assert_eq!(first_batch, Vec::from_iter((19_800..19_802).chain(100..116)));
        let later_batches = (100..198).flat_map(|index| list_directory(&mut prefetcher, index, 0));
        assert_eq!(Vec::from_iter(later_batches), Vec::from_iter(116..199));
        assert_eq!(prefetcher.directories.len(), MAX_LISTING_COUNT);
    }
}
