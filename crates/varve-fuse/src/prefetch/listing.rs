//! Leases the inodes of a directory ahead of a program that looks its names up in listing order, as
//! `ls -l`, `find`, `du` and `rm -r` do.

use std::collections::VecDeque;

use futures::future::join_all;
use varve_client::Client;
use varve_proto::{InodeId, LayoutKind, Node, Query};

/// Covers the directories in progress of several tree walks.
pub(super) const MAX_LISTING_COUNT: usize = 64;
/// The entries of one listing that await their lookup.
pub(super) const MAX_ENTRY_COUNT: usize = 1 << 14;
const MIN_WINDOW_SIZE: usize = 32;
const MAX_WINDOW_SIZE: usize = 256;
/// A lookup counts as sequential if it skips fewer entries than this.
const MAX_SKIPPED_COUNT: usize = 2;

struct Listing {
    directory: InodeId,
    /// Name hash and inode of the entries after the latest lookup.
    entries: VecDeque<(u64, Node)>,
    /// The count of `entries`, from the front, that were requested.
    requested_count: usize,
    window_size: usize,
}

#[derive(Default)]
pub(super) struct ListingPrefetcher {
    /// The oldest first.
    listings: VecDeque<Listing>,
}

impl ListingPrefetcher {
    /// Records the entries of a READDIR reply. Consecutive replies may overlap.
    pub(super) fn record_entries(
        &mut self,
        directory: InodeId,
        is_start: bool,
        entries: impl Iterator<Item = (u64, Node)>,
    ) {
        if is_start {
            self.remove_listing(directory);
        }
        let mut entries = entries.peekable();
        if entries.peek().is_none() {
            return;
        }
        let index = self.find_listing(directory).unwrap_or_else(|| {
            if self.listings.len() == MAX_LISTING_COUNT {
                self.listings.pop_front();
            }
            self.listings.push_back(Listing {
                directory,
                entries: VecDeque::new(),
                requested_count: 0,
                window_size: MIN_WINDOW_SIZE,
            });
            self.listings.len() - 1
        });
        let queue = &mut self.listings[index].entries;
        let last_hash = queue.back().map(|&(name_hash, _)| name_hash);
        let free_count = MAX_ENTRY_COUNT - queue.len();
        queue
            .extend(entries.filter(|&(name_hash, _)| Some(name_hash) > last_hash).take(free_count));
    }

    /// Records a lookup, and returns the inodes to request now.
    pub(super) fn record_lookup(&mut self, directory: InodeId, name_hash: u64) -> Vec<Node> {
        let Some(index) = self.find_listing(directory) else { return Vec::new() };
        let listing = &mut self.listings[index];
        let mut next_entries = listing.entries.iter().take(MAX_SKIPPED_COUNT);
        let Some(skipped_count) = next_entries.position(|&(hash, _)| hash == name_hash) else {
            return Vec::new();
        };
        listing.entries.drain(..=skipped_count);
        listing.requested_count = listing.requested_count.saturating_sub(skipped_count + 1);
        if listing.entries.is_empty() {
            self.listings.remove(index);
            return Vec::new();
        } else if listing.requested_count > listing.window_size / 2 {
            return Vec::new();
        }
        let range = listing.requested_count..listing.window_size.min(listing.entries.len());
        listing.requested_count = range.end;
        listing.window_size = MAX_WINDOW_SIZE.min(listing.window_size * 2);
        listing.entries.range(range).map(|&(_, node)| node).collect()
    }

    pub(super) fn remove_listing(&mut self, directory: InodeId) {
        self.listings.retain(|listing| listing.directory != directory);
    }

    fn find_listing(&self, directory: InodeId) -> Option<usize> {
        self.listings.iter().rposition(|listing| listing.directory == directory)
    }
}

/// Requests the attributes of `nodes`. Returns false if that was wasted, because none was leased.
pub(super) async fn prefetch_attributes(client: &Client, mut nodes: Vec<Node>) -> bool {
    // Reading a striped directory delays its changes, and the program may not need it.
    nodes.retain(|node| !matches!(node, Node::Directory(directory) if directory.get_layout_kind() == LayoutKind::Striped));
    let attribute_queries = nodes.iter().map(|&node| Query::GetAttributes { node });
    // `ls -l` reads extended attributes, which have a lease of their own in a directory.
    let directories = nodes.iter().filter(|node| node.is_directory());
    let queries = attribute_queries.chain(directories.map(|&node| Query::ListXattrs { node }));
    join_all(Vec::from_iter(queries.map(|query| client.query(query)))).await;
    nodes.is_empty() || nodes.iter().any(|&node| client.find_cached_permissions(node).is_some())
}

#[cfg(test)]
mod tests {
    use varve_proto::{FileHandle, FileKind};

    use super::*;

    fn create_prefetcher() -> ListingPrefetcher {
        let create_entry =
            |hash| (hash, Node::File(FileHandle { inode: InodeId(hash), kind: FileKind::Regular }));
        let mut prefetcher = ListingPrefetcher::default();
        prefetcher.record_entries(InodeId::ROOT, true, (0..600).map(create_entry));
        prefetcher.record_entries(InodeId::ROOT, false, (590..1000).map(create_entry));
        prefetcher
    }

    #[test]
    fn sequential_lookups_request_each_later_inode_once_and_in_advance() {
        let mut prefetcher = create_prefetcher();
        let mut requested_inodes = Vec::new();
        // Programs look a name up once for each call on it.
        for hash in (0..1000).flat_map(|hash| [hash; 2]) {
            for node in prefetcher.record_lookup(InodeId::ROOT, hash) {
                assert!((hash + 1..=hash + MAX_WINDOW_SIZE as u64).contains(&node.get_inode().0));
                requested_inodes.push(node.get_inode().0);
            }
        }
        assert_eq!(requested_inodes, Vec::from_iter(1..1000));
        assert!(prefetcher.listings.is_empty());
    }

    #[test]
    fn scattered_lookups_request_nothing() {
        let mut prefetcher = create_prefetcher();
        for hash in [700, 20, 21, 999] {
            assert_eq!(prefetcher.record_lookup(InodeId::ROOT, hash), []);
        }
    }
}
