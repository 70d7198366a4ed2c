//! Leases the inodes of a directory ahead of a program that looks its names up in listing order, as
//! `ls -l`, `find`, `du` and `rm -r` do. The last three use inode order in a large directory.

use std::collections::VecDeque;

use futures::future::join_all;
use varve_client::Client;
use varve_proto::{InodeId, LayoutKind, Node, Query};

/// Covers the directories in progress of several tree walks.
pub(super) const MAX_LISTING_COUNT: usize = 64;
/// The entries of one listing that await their lookup.
pub(super) const MAX_ENTRY_COUNT: usize = 1 << 14;
/// One listing may have this many instead. GNU `fts` sorts up to 100,000 entries, and reads a few more.
const MAX_LARGE_ENTRY_COUNT: usize = 110_000;
/// It sorts no fewer than this.
const MIN_SORTED_COUNT: usize = 10_000;
/// The entries that it has read ahead belong to its next batch, and are skipped.
const MAX_SORTED_SKIPPED_COUNT: usize = 64;
/// This many lookups after a READDIR may be checked against the inode order, which scans all entries.
const ORDER_CHECK_COUNT: usize = 4;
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
    last_hash: Option<u64>,
    remaining_check_count: usize,
    has_inode_order: bool,
}

impl Listing {
    /// Returns the index of `name_hash`, if its lookup continues a sequence.
    fn find_next_entry(&mut self, name_hash: u64) -> Option<usize> {
        let count = if self.has_inode_order { MAX_SORTED_SKIPPED_COUNT } else { MAX_SKIPPED_COUNT };
        let index = self.entries.iter().take(count).position(|&(hash, _)| hash == name_hash);
        if index.is_some() || self.entries.len() < MIN_SORTED_COUNT {
            return index;
        }
        self.remaining_check_count = self.remaining_check_count.checked_sub(1)?;
        let inode = self.entries.iter().find(|it| it.0 == name_hash)?.1.get_inode();
        let rank = self.entries.iter().filter(|it| it.1.get_inode() < inode).count();
        (rank < MAX_SORTED_SKIPPED_COUNT).then(|| {
            self.entries.make_contiguous().sort_unstable_by_key(|it| it.1.get_inode());
            (self.has_inode_order, self.requested_count) = (true, 0);
            rank
        })
    }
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
                last_hash: None,
                remaining_check_count: 0,
                has_inode_order: false,
            });
            self.listings.len() - 1
        });
        let is_large = |it: &Listing| it.entries.capacity() > 2 * MAX_ENTRY_COUNT;
        let may_grow = !self.listings.iter().any(|it| it.directory != directory && is_large(it));
        let max_count = if may_grow { MAX_LARGE_ENTRY_COUNT } else { MAX_ENTRY_COUNT };
        let Listing { entries: queue, last_hash, remaining_check_count, .. } =
            &mut self.listings[index];
        let free_count = max_count.saturating_sub(queue.len());
        let new_entries =
            entries.filter(|&(name_hash, _)| Some(name_hash) > *last_hash).take(free_count);
        let old_length = queue.len();
        queue.extend(new_entries);
        if queue.len() > old_length {
            (*last_hash, *remaining_check_count) = (queue.back().map(|it| it.0), ORDER_CHECK_COUNT);
        }
    }

    /// Records a lookup, and returns the inodes to request now.
    pub(super) fn record_lookup(&mut self, directory: InodeId, name_hash: u64) -> Vec<Node> {
        let Some(index) = self.find_listing(directory) else { return Vec::new() };
        let listing = &mut self.listings[index];
        let Some(skipped_count) = listing.find_next_entry(name_hash) else { return Vec::new() };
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

    #[test]
    fn lookups_in_the_inode_order_of_a_large_listing_are_requested_ahead() {
        const ENTRY_COUNT: u64 = 50_000;
        let create_node = |hash| {
            Node::File(FileHandle { inode: InodeId(ENTRY_COUNT - hash), kind: FileKind::Regular })
        };
        let mut prefetcher = ListingPrefetcher::default();
        prefetcher.record_entries(
            InodeId::ROOT,
            true,
            (0..ENTRY_COUNT).map(|hash| (hash, create_node(hash))),
        );
        assert_eq!(prefetcher.record_lookup(InodeId::ROOT, ENTRY_COUNT / 2), []);
        let nodes =
            (0..ENTRY_COUNT).rev().flat_map(|hash| prefetcher.record_lookup(InodeId::ROOT, hash));
        assert!(nodes.eq((0..ENTRY_COUNT - 1).rev().map(create_node)));
    }
}
