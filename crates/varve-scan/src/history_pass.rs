//! One pass over a shard's live keys and history that checks all snapshots at once.
//!
//! Each version of a key adds its digest to the snapshots that have it. The digests of a consistent
//! snapshot sum to zero over all shards, so only another one needs a check of its own.

use std::io;
use std::ops::{ControlFlow, Range};

use varve_core::SnapshotView;
use varve_namespace::{HistoryKey, Inode, StoreKey, StoreReader, Stripe, Versioned};
use varve_proto::{DirectoryHandle, FileHandle, InodeId, Name, Node, ShardId, SnapshotEpoch};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::clone_check::find_snapshots_without_contents;
use crate::pass::{MAX_STEP_KEY_COUNT, summarize_stripe};
use crate::{Fact, HistoryDigests, StoredEntry};

const LIVE_END: SnapshotEpoch = SnapshotEpoch(u32::MAX);
/// Bounds [`HistoryDigests::missing_contents`].
const MAX_MISSING_CONTENTS_COUNT: usize = 1000;

pub(crate) struct HistoryPass {
    shard: ShardId,
    root: DirectoryHandle,
    snapshots: Vec<SnapshotEpoch>,
    /// For each snapshot, its digest minus that of the previous one. The last element is unused.
    differences: Vec<u64>,
    /// Rows add to it, and their index keys subtract.
    index_digest: u64,
    missing_contents: Vec<(SnapshotEpoch, InodeId)>,
    /// The remaining ranges of keys.
    ranges: Vec<(Vec<u8>, Vec<u8>)>,
    buffer: Vec<u8>,
}

/// Returns what one entry of `directory` adds, and its stripe's counts subtract.
fn hash_counts(directory: InodeId, entry_count: u64, subdirectory_count: u64) -> u64 {
    let hash = |seed| xxh3_64_with_seed(&directory.0.to_le_bytes(), seed);
    hash(0).wrapping_mul(entry_count).wrapping_add(hash(1).wrapping_mul(subdirectory_count))
}

impl HistoryPass {
    /// `snapshots` are sorted, and the store has sealed them.
    pub(crate) fn new(
        shard: ShardId,
        root: DirectoryHandle,
        snapshots: Vec<SnapshotEpoch>,
    ) -> Self {
        let ranges =
            StoreKey::list_namespace_ranges().into_iter().chain([StoreKey::get_history_range()]);
        let differences = vec![0; snapshots.len() + 1];
        Self {
            shard,
            root,
            snapshots,
            differences,
            index_digest: 0,
            missing_contents: Vec::new(),
            ranges: ranges.collect(),
            buffer: Vec::new(),
        }
    }

    /// Returns the result in the last step.
    pub(crate) fn run_step(
        &mut self,
        store: &dyn StoreReader,
    ) -> io::Result<Option<HistoryDigests>> {
        let Some((start, end)) = self.ranges.pop() else {
            return self.finish_pass(store).map(Some);
        };
        let (mut key_count, mut file_rows) = (0, Vec::new());
        store.scan_range(&start, &end, &mut |key, value| {
            if key_count == MAX_STEP_KEY_COUNT {
                self.ranges.push((key.to_vec(), end.clone()));
                return ControlFlow::Break(());
            }
            key_count += 1;
            let hash_row = |key, end: SnapshotEpoch| xxh3_64_with_seed(key, end.0.into());
            match HistoryKey::decode(key) {
                Some(HistoryKey::Row { key, end }) => {
                    self.index_digest = self.index_digest.wrapping_add(hash_row(key, end));
                    self.add_version(key, value, end);
                    if let Some(StoreKey::Inode(id)) = StoreKey::decode(key)
                        && let Ok(row) = Versioned::<Inode>::decode(value)
                        && row.value.get_data().is_some()
                        && row.value.link_count > 0
                    {
                        file_rows.push((id, row.value, row.epoch..end));
                    }
                }
                Some(HistoryKey::Index { key, end }) => {
                    self.index_digest = self.index_digest.wrapping_sub(hash_row(key, end));
                }
                None => self.add_version(key, value, LIVE_END),
            }
            ControlFlow::Continue(())
        })?;
        // In a snapshot that has the live version of an inode, the file has its own objects.
        for (id, version, epochs) in file_rows {
            if self.missing_contents.len() < MAX_MISSING_CONTENTS_COUNT {
                let snapshots = &self.snapshots[self.find_indexes(epochs)];
                let snapshots = find_snapshots_without_contents(
                    (self.shard, store),
                    (id, &version),
                    snapshots,
                )?;
                self.missing_contents.extend(snapshots.into_iter().map(|snapshot| (snapshot, id)));
            }
        }
        Ok(None)
    }

    /// Returns the indexes of the snapshots of `epochs`.
    fn find_indexes(&self, epochs: Range<SnapshotEpoch>) -> Range<usize> {
        let find_index = |epoch| self.snapshots.partition_point(|it| *it < epoch);
        find_index(epochs.start)..find_index(epochs.end.max(epochs.start))
    }

    fn finish_pass(&mut self, store: &dyn StoreReader) -> io::Result<HistoryDigests> {
        for snapshot in self.snapshots.clone() {
            let view = SnapshotView::open_view(self.shard, store, snapshot)?;
            for (key, new) in view.late_writes.iter() {
                let [old, new] = [&view.reader.get_value(key)?, new]
                    .map(|value| value.as_ref().map_or(0, |it| self.hash_version(key, it).value));
                self.add_digest(snapshot..snapshot.get_next(), new.wrapping_sub(old));
            }
        }
        let sums = self.differences[..self.snapshots.len()].iter().scan(0u64, |sum, difference| {
            *sum = sum.wrapping_add(*difference);
            Some(*sum)
        });
        Ok(HistoryDigests {
            digests: sums.collect(),
            is_index_complete: self.index_digest == 0,
            missing_contents: std::mem::take(&mut self.missing_contents),
        })
    }

    fn add_version(&mut self, key: &[u8], value: &[u8], end: SnapshotEpoch) {
        let Versioned { value: digest, epoch } = self.hash_version(key, value);
        self.add_digest(epoch..end, digest);
    }

    fn add_digest(&mut self, epochs: Range<SnapshotEpoch>, digest: u64) {
        let Range { start, end } = self.find_indexes(epochs);
        self.differences[start] = self.differences[start].wrapping_add(digest);
        self.differences[end] = self.differences[end].wrapping_sub(digest);
    }

    /// A value that cannot be decoded gives a digest that nothing cancels.
    fn hash_version(&mut self, key: &[u8], bytes: &[u8]) -> Versioned<u64> {
        let result = match StoreKey::decode(key) {
            Some(StoreKey::Entry(inode, name)) => {
                Versioned::decode(bytes).map(|Versioned { value, epoch }| {
                    // Only the root's entries depend on the rest of the handle.
                    (epoch, self.hash_entry(DirectoryHandle { inode, ..self.root }, name, value))
                })
            }
            Some(StoreKey::Inode(inode)) => {
                Versioned::decode(bytes).map(|Versioned { value, epoch }| {
                    let Inode { kind, link_count, .. } = value;
                    let fact = Fact::File { file: FileHandle { inode, kind }, link_count };
                    (epoch, fact.compute_digest(&mut self.buffer))
                })
            }
            Some(StoreKey::Stripe(_)) => {
                Versioned::decode(bytes).map(|it| (it.epoch, self.hash_stripe(it.value)))
            }
            _ => Ok((SnapshotEpoch(0), 0)),
        };
        let (epoch, value) = result.unwrap_or_else(|_| (SnapshotEpoch(0), xxh3_64(key)));
        Versioned { value, epoch }
    }

    fn hash_entry(&mut self, directory: DirectoryHandle, name: Name, node: Node) -> u64 {
        let fact = Fact::Entry(StoredEntry { shard: self.shard, directory, name, node });
        let counts = hash_counts(directory.inode, 1, node.is_directory().into());
        fact.compute_digest(&mut self.buffer).wrapping_add(counts)
    }

    fn hash_stripe(&mut self, mut stripe: Stripe) -> u64 {
        let directory = stripe.handle;
        let counts =
            hash_counts(directory.inode, stripe.entry_count, stripe.subdirectory_count.into());
        let entries = stripe.inline_entries.take().into_iter().flatten();
        let digests = entries.map(|entry| self.hash_entry(directory, entry.name, entry.node));
        let digest = digests.fold(counts.wrapping_neg(), u64::wrapping_add);
        // No entry names the root.
        if directory.inode == InodeId::ROOT {
            return digest;
        }
        let fact = Fact::Stripe(summarize_stripe(self.shard, stripe));
        digest.wrapping_add(fact.compute_digest(&mut self.buffer))
    }
}
