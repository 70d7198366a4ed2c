//! The physical log that all shards of a server share, with one group commit.
//!
//! Each shard has its own logical positions. The physical log is trimmed below the oldest entry
//! that any shard still needs; `Base` and `State` entries below that point are written again first.
//!
//! A short log that holds back 64 MiB of segments is appended again too, so an idle or leaderless shard
//! cannot make the log grow.
//!
//! Damage to the very last batch cannot be told from a torn write, so the disk then counts as an old
//! copy. An idle server therefore appends an empty `State` entry within 200 ms after its last records.
//! A server with the only copy of a shard does so at once, and counts records as durable only when
//! `start` holds the end of that later batch. Its commits therefore take three fsyncs.

mod entry;
mod gap;
mod restore;

use std::collections::{BTreeMap, VecDeque};

use varve_proto::{LogPosition, ShardId};

pub use self::entry::{LogEntry, ReplicaBase};
pub(crate) use self::restore::{CopyRemains, EarlierLog, RestoredReplica};
pub use self::restore::{LogRestorer, RestoreError, RestoredLog, StoreSummary};

/// A key of `LogEntry::State` that the replicator does not use.
const CONFIRMATION_KEY: u32 = u32::MAX;
/// A log of this length is trimmed after each checkpoint, which may be the last before the load ends.
const LONG_LOG_BYTES: u64 = 256 << 20;

/// The start of a physical batch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchLocation {
    position: LogPosition,
    /// Segment space before it, counted from the start of the last replay. A small batch occupies a
    /// whole block, and a restart reads all of it.
    padded_bytes: u64,
}

impl BatchLocation {
    fn skip_batch(&mut self, byte_count: usize, block_bytes: usize) {
        self.position.0 += byte_count as u64;
        self.padded_bytes += byte_count.next_multiple_of(block_bytes) as u64;
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RetainedKey {
    Base(ShardId),
    State(u32),
}

/// Which entries a replay needs, and where they are.
#[derive(Default)]
pub(crate) struct LogIndex {
    /// For each shard, the logical end position and the location of its `Records` entries.
    records: BTreeMap<ShardId, VecDeque<(LogPosition, BatchLocation)>>,
    /// The latest `Base` and `State` entries, encoded.
    retained: BTreeMap<RetainedKey, (BatchLocation, Vec<u8>)>,
}

impl LogIndex {
    fn add_entry(&mut self, entry: &LogEntry<'_>, location: BatchLocation) {
        let key = match *entry {
            LogEntry::Records { shard, position, records, .. } => {
                let entries = self.records.entry(shard).or_default();
                let mut truncated = None;
                while let Some((_, location)) = entries.pop_back_if(|(end, _)| *end > position) {
                    truncated = Some((position, location));
                }
                // The oldest truncated entry may begin before `position`.
                entries.extend(truncated);
                entries.pop_back_if(|(_, previous)| *previous == location);
                entries.push_back((LogPosition(position.0 + records.len() as u64), location));
                return;
            }
            LogEntry::Base { shard, base } => {
                let entries = self.records.entry(shard).or_default();
                let position = base.map_or(LogPosition(u64::MAX), |base| base.point.position);
                while entries.pop_front_if(|(end, _)| *end <= position).is_some() {}
                RetainedKey::Base(shard)
            }
            LogEntry::State { key, .. } => RetainedKey::State(key),
        };
        let mut bytes = Vec::new();
        entry.append_encoded(&mut bytes);
        self.retained.insert(key, (location, bytes));
    }
}

pub(crate) struct SharedLog {
    index: LogIndex,
    block_bytes: usize,
    /// The entries that the driver has not taken, which form the batch at `next_location`.
    batch: Vec<u8>,
    next_location: BatchLocation,
    /// No replay needs the log below this position once `batch` is durable.
    trim_position: LogPosition,
    /// The value of `next_location` when `trim_position` was computed, or the default if a trim is due.
    trim_location: BatchLocation,
    /// The start of the latest batch with records, until a later batch exists.
    unconfirmed_position: Option<LogPosition>,
    /// The start of the batch that the driver has taken last, if that has records.
    taken_records_position: Option<LogPosition>,
}

impl SharedLog {
    pub(crate) fn append_entry(&mut self, entry: LogEntry<'_>) {
        entry.append_encoded(&mut self.batch);
        self.index.add_entry(&entry, self.next_location);
        let log_bytes = self.next_location.position.0.saturating_sub(self.trim_position.0);
        if matches!(entry, LogEntry::Base { .. }) && log_bytes >= LONG_LOG_BYTES {
            self.trim_location = BatchLocation::default();
        }
        self.unconfirmed_position = match entry {
            LogEntry::Records { .. } => Some(self.next_location.position),
            _ => self.unconfirmed_position.filter(|&it| it == self.next_location.position),
        };
    }

    pub(crate) fn get_unconfirmed_position(&self) -> Option<LogPosition> {
        self.unconfirmed_position
    }

    pub(crate) fn get_taken_records_position(&self) -> Option<LogPosition> {
        self.taken_records_position
    }

    /// Starts a batch whose header shows that the previous one was durable. Damage to the last batch
    /// cannot be told from a torn write.
    pub(crate) fn confirm_last_batch(&mut self) {
        if self.unconfirmed_position.is_some() && !self.has_batch() {
            self.append_entry(LogEntry::State { key: CONFIRMATION_KEY, value: &[] });
        }
    }

    /// Returns the physical position after all appended entries.
    pub(crate) fn get_end_position(&self) -> LogPosition {
        LogPosition(self.next_location.position.0 + self.batch.len() as u64)
    }

    pub(crate) fn has_batch(&self) -> bool {
        !self.batch.is_empty()
    }

    /// Replaces the contents of `batch` with the pending entries, and returns the trim position.
    pub(crate) fn take_batch(&mut self, batch: &mut Vec<u8>) -> LogPosition {
        batch.clear();
        std::mem::swap(&mut self.batch, batch);
        self.taken_records_position =
            self.unconfirmed_position.filter(|&it| it == self.next_location.position);
        self.next_location.skip_batch(batch.len(), self.block_bytes);
        self.trim_position
    }

    /// Returns the segment space that the oldest needed entry of `shard` keeps from being reused.
    pub(crate) fn get_pinned_bytes(&self, shard: ShardId) -> u64 {
        let oldest = self.index.records.get(&shard).and_then(VecDeque::front);
        oldest.map_or(0, |(_, location)| self.next_location.padded_bytes - location.padded_bytes)
    }

    /// States that no replay needs the `Records` entries of `shard` that were appended so far.
    pub(crate) fn forget_records(&mut self, shard: ShardId) {
        self.index.records.remove(&shard);
    }

    /// Returns the segment space used since [`Self::advance_trim_position`], or since the start
    /// after a checkpoint of a long log.
    pub(crate) fn get_bytes_since_trim(&self) -> u64 {
        self.next_location.padded_bytes - self.trim_location.padded_bytes
    }

    /// Advances the trim position to the oldest records that a shard needs.
    pub(crate) fn advance_trim_position(&mut self) {
        let oldest_entries = self.index.records.values().filter_map(VecDeque::front);
        let limit = oldest_entries.map(|&(_, location)| location).min();
        let limit = limit.unwrap_or(self.next_location);
        for (location, bytes) in self.index.retained.values_mut() {
            if *location < limit {
                *location = self.next_location;
                self.batch.extend_from_slice(bytes);
            }
        }
        self.trim_position = limit.position;
        self.trim_location = self.next_location;
    }
}
