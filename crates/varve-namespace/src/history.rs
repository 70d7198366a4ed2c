//! The earlier versions of entries, inodes and stripes, which snapshots need.
//!
//! The first update of a value in a later epoch copies it to a *row*, unless no snapshot has an epoch
//! in between. The row `h | key | 0 | end epoch` holds the stored value, and so its first epoch. The
//! index key `g | end epoch | key` finds the rows of a range of epochs, for deletion and diff.

mod reader;

use std::io;
use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};
use varve_proto::codec::{append_encoded, decode_value, encode_value};
use varve_proto::{HistorySize, SnapshotEpoch, TransactionId};

pub use self::reader::SnapshotReader;
use crate::key::{HISTORY_INDEX_PREFIX, HISTORY_PREFIX};
use crate::{Namespace, StoreReader, Versioned, WriteBatch, create_decode_error};

/// Starts the `key` of a row that holds a late record. No live key starts with it.
const LATE_RECORD_PREFIX: u8 = 0;

/// The epochs that have a snapshot, or may get one.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Retention {
    /// Those of complete snapshots, in order.
    pub epochs: Vec<SnapshotEpoch>,
    /// Any epoch from this one on may still get a snapshot.
    pub bound: SnapshotEpoch,
}

impl Retention {
    /// Returns the first retained epoch from `epoch` on.
    pub fn find_first_epoch(&self, epoch: SnapshotEpoch) -> SnapshotEpoch {
        let index = self.epochs.partition_point(|it| *it < epoch);
        self.epochs.get(index).copied().unwrap_or(self.bound.max(epoch))
    }

    pub fn includes_any(&self, epochs: Range<SnapshotEpoch>) -> bool {
        self.find_first_epoch(epochs.start) < epochs.end
    }

    pub fn includes_epoch(&self, epoch: SnapshotEpoch) -> bool {
        self.find_first_epoch(epoch) == epoch
    }
}

/// A row as its index describes it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryRow {
    /// The encoded key whose value the row holds.
    #[serde(with = "serde_bytes")]
    pub key: Vec<u8>,
    /// The snapshots that have this value.
    pub epochs: Range<SnapshotEpoch>,
    /// Of the row and its index key.
    pub byte_count: u64,
}

fn encode_row_key(key: &[u8], end: SnapshotEpoch) -> Vec<u8> {
    // No name contains 0, so rows sort as their keys do.
    [&[HISTORY_PREFIX], key, &[0], &end.0.to_be_bytes()].concat()
}

/// The inverse of `encode_row_key`.
fn decode_row_key(row_key: &[u8]) -> Option<(&[u8], SnapshotEpoch)> {
    let (key, end) = row_key.split_last_chunk()?;
    let key = key.strip_prefix(&[HISTORY_PREFIX])?.strip_suffix(&[0])?;
    Some((key, SnapshotEpoch(u32::from_be_bytes(*end))))
}

fn encode_index_key(key: &[u8], end: SnapshotEpoch) -> Vec<u8> {
    [&[HISTORY_INDEX_PREFIX], &end.0.to_be_bytes()[..], key].concat()
}

/// Returns the prefix of the keys of the late records of `snapshot`.
fn encode_late_record_prefix(snapshot: SnapshotEpoch) -> Vec<u8> {
    [&[LATE_RECORD_PREFIX], &snapshot.0.to_be_bytes()[..]].concat()
}

/// The rows that one generation adds, and with `None` those that it removes.
#[derive(Default)]
pub(crate) struct HistoryWrites(Vec<(HistoryRow, Option<Vec<u8>>)>);

impl HistoryWrites {
    pub(crate) fn encode_writes(&self, batch: &mut WriteBatch) {
        let mut writes = Vec::from_iter(&self.0);
        // A replay can add and remove a row in one generation.
        writes.sort_unstable_by_key(|(row, value)| (row.epochs.end, &row.key, value.is_some()));
        writes.dedup_by_key(|(row, _)| (row.epochs.end, &row.key));
        for (HistoryRow { key, epochs, byte_count }, value) in &writes {
            let summary = value.as_ref().map(|_| encode_value(&(epochs.start, byte_count)));
            batch.push_encoded(&encode_index_key(key, epochs.end), summary.as_deref());
        }
        writes.sort_by_key(|(row, _)| &row.key);
        for (row, value) in writes {
            batch.push_encoded(&encode_row_key(&row.key, row.epochs.end), value.as_deref());
        }
    }
}

#[derive(Default)]
pub(crate) struct History {
    /// Updates get this epoch.
    pub(crate) epoch: SnapshotEpoch,
    retention: Retention,
    size: HistorySize,
}

impl History {
    /// Keeps `old`, which the current epoch replaces, if a snapshot has it. Returns the row's bytes.
    #[cold]
    pub(crate) fn add_row<T: Serialize>(
        &mut self,
        encode_key: impl FnOnce() -> Vec<u8>,
        old: Versioned<&T>,
        writes: &mut HistoryWrites,
    ) -> usize {
        let epochs = old.epoch..self.epoch;
        if !self.retention.includes_any(epochs.clone()) {
            return 0;
        }
        let (key, value) = (encode_key(), encode_value(&old));
        let byte_count = 2 * (key.len() + size_of::<u64>()) + value.len();
        self.size.row_count += 1;
        self.size.byte_count += byte_count as u64;
        writes.0.push((HistoryRow { key, epochs, byte_count: byte_count as u64 }, Some(value)));
        byte_count
    }

    pub(crate) fn remove_row(&mut self, row: HistoryRow, writes: &mut HistoryWrites) {
        self.size.row_count = self.size.row_count.saturating_sub(1);
        self.size.byte_count = self.size.byte_count.saturating_sub(row.byte_count);
        writes.0.push((row, None));
    }
}

impl Namespace {
    /// Returns the epoch that updates get.
    #[inline]
    pub fn get_snapshot_epoch(&self) -> SnapshotEpoch {
        self.cache.history.epoch
    }

    pub fn raise_snapshot_epoch(&mut self, epoch: SnapshotEpoch) {
        self.cache.history.epoch = epoch.max(self.cache.history.epoch);
    }

    pub fn get_retention(&self) -> &Retention {
        &self.cache.history.retention
    }

    pub fn set_retention(&mut self, retention: Retention) {
        self.cache.history.retention = retention;
    }

    /// Returns whether one of `epochs` has a snapshot, or may get one.
    pub fn is_retained(&self, epochs: Range<SnapshotEpoch>) -> bool {
        self.get_retention().includes_any(epochs)
    }

    pub fn get_history_size(&self) -> HistorySize {
        self.cache.history.size
    }

    pub fn set_history_size(&mut self, size: HistorySize) {
        self.cache.history.size = size;
    }

    /// Makes `record`, which commits now, part of the snapshot of the previous epoch. Earlier epochs
    /// get no snapshot, because the transaction has kept this shard from sealing them.
    pub fn add_late_record(&mut self, id: TransactionId, record: &impl Serialize) {
        let epoch = self.get_snapshot_epoch().get_previous();
        let encode_key = || {
            let mut key = encode_late_record_prefix(epoch);
            append_encoded(&id, &mut key);
            key
        };
        self.cache.add_history_row(encode_key, Versioned { value: record, epoch });
    }

    /// Each of `rows` must exist.
    pub fn remove_history_rows(&mut self, rows: Vec<HistoryRow>) {
        rows.into_iter().for_each(|row| self.cache.remove_history_row(row));
    }
}

/// A key of `StoreKey::get_history_range`.
pub enum HistoryKey<'a> {
    /// Holds the value that `key` had before the epoch `end`.
    Row {
        key: &'a [u8],
        end: SnapshotEpoch,
    },
    Index {
        key: &'a [u8],
        end: SnapshotEpoch,
    },
}

impl<'a> HistoryKey<'a> {
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let Some(index_key) = bytes.strip_prefix(&[HISTORY_INDEX_PREFIX]) else {
            return decode_row_key(bytes).map(|(key, end)| Self::Row { key, end });
        };
        let (end, key) = index_key.split_first_chunk()?;
        Some(Self::Index { key, end: SnapshotEpoch(u32::from_be_bytes(*end)) })
    }
}

/// Visits the rows from the end epoch and key `start` through the end epoch `last_end`, in that order.
pub fn scan_history_index(
    store: &dyn StoreReader,
    start: (SnapshotEpoch, &[u8]),
    last_end: SnapshotEpoch,
    mut visit: impl FnMut(HistoryRow) -> ControlFlow<()>,
) -> io::Result<()> {
    let decode_row = |index_key: &[u8], summary: &[u8]| {
        let HistoryKey::Index { key, end } = HistoryKey::decode(index_key)? else { return None };
        let (start, byte_count) = decode_value(summary).ok()?;
        Some(HistoryRow { key: key.into(), epochs: start..end, byte_count })
    };
    let (start, end) = (encode_index_key(start.1, start.0), encode_index_key(&[u8::MAX], last_end));
    scan_fallibly(store, &start, &end, |key, summary| {
        let row = decode_row(key, summary);
        row.map(&mut visit)
            .ok_or_else(|| create_decode_error(key, "not an index key of the history"))
    })
}

/// Like `StoreReader::scan_range`, but ends at the first error of `visit`.
pub fn scan_fallibly(
    store: &dyn StoreReader,
    start: &[u8],
    end: &[u8],
    mut visit: impl FnMut(&[u8], &[u8]) -> io::Result<ControlFlow<()>>,
) -> io::Result<()> {
    let mut result = Ok(());
    store.scan_range(start, end, &mut |key, value| {
        visit(key, value).unwrap_or_else(|error| {
            result = Err(error);
            ControlFlow::Break(())
        })
    })?;
    result
}
