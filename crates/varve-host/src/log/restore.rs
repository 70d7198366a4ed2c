//! Splits the physical log into the logs of its shards when a server starts.
//!
//! 1. The server syncs all segments and drops their cached pages. What it replays is therefore on the
//!    disk, even after `kill -9` or a failed fsync.
//! 2. It reads each complete batch from the position in `start` on, and keeps each shard's records
//!    after its checkpoint in memory.
//! 3. If it stops below the highest batch start in any intact fragment header, or below the end
//!    position in `start`, durable data is damaged. Otherwise the rest is a torn tail: the server
//!    erases its fragment headers, so that it cannot return.
//!
//! The server applies a shard's records when it begins to lead that shard: at once without replicas,
//! and otherwise at a takeover. That runs beside the shards that it already serves, and other threads
//! fetch the modified keys ahead of it.

use std::collections::BTreeMap;

use bytes::Bytes;
use varve_core::{ShardState, StartError, StoreReader};
use varve_proto::codec::DecodeError;
use varve_proto::{LeaderEpoch, LogPosition, MetadataServerId, ShardId, StoreGeneration};
use varve_replica::{Batch, LogPoint};

use super::gap::LogGap;
use super::{BatchLocation, LogEntry, LogIndex, ReplicaBase, SharedLog};
use crate::{CopyProgress, LostRanges, RetainedTable, StoreId};

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the update log is damaged: {0}")]
    Malformed(#[from] DecodeError),
    #[error("cannot use the cluster map: {0}")]
    UnknownVersion(#[from] varve_proto::UnknownVersion),
    #[error("the update log names {0}, which does not exist")]
    MissingStore(StoreId),
    #[error("the log is damaged at position {}", .0.0)]
    DamagedLog(LogPosition),
    #[error("the log is damaged at position {}, where it may have held records of {store}", .position.0)]
    LogGap { store: StoreId, position: LogPosition },
    #[error("cannot load the checkpoint of {store}: {cause}")]
    Checkpoint { store: StoreId, cause: StartError },
    #[error(
        "the log does not contain position {}, where replay of {store} must start: it holds \
         positions {} to {}", .checkpoint.0, .start.0, .end.0
    )]
    MissingPosition {
        store: StoreId,
        checkpoint: LogPosition,
        start: LogPosition,
        end: LogPosition,
    },
}

/// The log from a `Base` entry on, which may be older than the store's checkpoint.
pub(crate) struct EarlierLog {
    pub(crate) base: LogPoint,
    pub(crate) batches: Vec<Batch>,
}

pub(crate) struct RestoredReplica {
    /// Its position is that of the store's checkpoint.
    pub(crate) base: ReplicaBase,
    pub(crate) has_lost_ranges: bool,
    /// They continue `base`, unless there is an `error` other than `LogGap` and the log is not intact.
    pub(crate) batches: Vec<Batch>,
    pub(crate) earlier_log: EarlierLog,
    /// Why the replica may lack durable records.
    pub(crate) error: Option<RestoreError>,
    /// The `error` is only a failed read of the store. `base` is then that of the log, and the store
    /// may be ahead of it.
    pub(crate) is_log_intact: bool,
}

/// What a start needs to know of a store.
#[derive(Debug, Clone, Copy, Default)]
pub struct StoreSummary {
    pub(crate) position: LogPosition,
    pub(crate) has_lost_ranges: bool,
}

impl StoreSummary {
    pub fn read_from_store(store: &dyn StoreReader) -> Result<Self, StartError> {
        if CopyProgress::read_from_store(store).is_some() {
            return Err(StartError::MissingCheckpoint);
        }
        Ok(Self {
            position: ShardState::read_from_store(store)?.position,
            has_lost_ranges: !LostRanges::read_from_store(store)?.is_empty(),
        })
    }
}

/// Everything that a server's disk holds besides the contents of its stores.
pub struct RestoredLog {
    pub(crate) log: SharedLog,
    pub(crate) replicas: BTreeMap<ShardId, RestoredReplica>,
    pub(crate) states: BTreeMap<u32, Bytes>,
    /// Stores of replicas that were removed or replaced.
    pub(crate) obsolete_stores: Vec<StoreId>,
    pub(crate) copies: CopyRemains,
}

/// What interrupted copies have left on their receiver and their sources.
pub(crate) struct CopyRemains {
    pub(crate) stores: Vec<(StoreId, Option<CopyProgress>)>,
    pub(crate) tables: Vec<RetainedTable>,
}

impl RestoredLog {
    /// Lets interrupted copies resume. `tables` are all that the disk retains.
    pub fn restore_copies(
        &mut self,
        tables: Vec<RetainedTable>,
        read_progress: impl Fn(StoreId) -> Option<CopyProgress>,
    ) {
        self.copies.tables = tables;
        for (store, progress) in &mut self.copies.stores {
            *progress = read_progress(*store);
        }
    }
}

/// Reads the batches of the physical log in order.
pub struct LogRestorer {
    default_shard: ShardId,
    start: LogPosition,
    log: SharedLog,
    bases: BTreeMap<ShardId, Option<ReplicaBase>>,
    batches: BTreeMap<ShardId, Vec<Batch>>,
    states: BTreeMap<u32, Bytes>,
    gap: Option<LogGap>,
    has_replicas: bool,
}

impl LogRestorer {
    /// `start` is the physical position of the first batch, and `block_bytes` the log's block size.
    pub fn new(server: MetadataServerId, start: LogPosition, block_bytes: usize) -> Self {
        let log = SharedLog {
            index: LogIndex::default(),
            block_bytes,
            batch: Vec::new(),
            next_location: BatchLocation { position: start, padded_bytes: 0 },
            trim_position: start,
            trim_location: BatchLocation::default(),
            unconfirmed_position: None,
            taken_records_position: None,
        };
        Self {
            default_shard: server.to_unreplicated_shard(),
            start,
            log,
            bases: BTreeMap::new(),
            batches: BTreeMap::new(),
            states: BTreeMap::new(),
            gap: None,
            has_replicas: false,
        }
    }

    /// Accepts gaps in the log if other servers can replace the replicas that they affect.
    pub fn with_replica_count(self, replica_count: usize) -> Self {
        Self { has_replicas: replica_count > 1, ..self }
    }

    /// A `position` above the end of the previous batch shows that damaged batches were skipped.
    pub fn add_batch(&mut self, position: LogPosition, batch: &[u8]) -> Result<(), RestoreError> {
        let expected_position = std::mem::replace(&mut self.log.next_location.position, position);
        if position != expected_position {
            if !self.has_replicas {
                return Err(RestoreError::DamagedLog(expected_position));
            }
            self.gap = Some(LogGap::new(expected_position, self.gap.take()));
        }
        let location = self.log.next_location;
        for entry in LogEntry::decode_batch(self.default_shard, location.position, batch)? {
            self.log.index.add_entry(&entry, location);
            match entry {
                LogEntry::Records { shard, epoch, position, records } => {
                    let bytes = Bytes::copy_from_slice(records);
                    let batch = Batch { epoch, position, bytes };
                    let batches = self.batches.entry(shard).or_default();
                    if let Some(gap) = &mut self.gap {
                        let previous_end = batches.last().map(Batch::get_end);
                        gap.record_entry(
                            shard,
                            position,
                            previous_end == Some(LogPoint { epoch, position }),
                        );
                    }
                    replace_suffix(batches, batch);
                }
                LogEntry::Base { shard, base } => {
                    self.bases.insert(shard, base);
                    if base.is_none() {
                        self.batches.remove(&shard);
                    }
                }
                LogEntry::State { key, value } => {
                    self.states.insert(key, Bytes::copy_from_slice(value));
                }
            }
        }
        self.log.next_location.skip_batch(batch.len(), self.log.block_bytes);
        Ok(())
    }

    /// Matches the logs with `stores`, all that exist.
    pub fn match_stores(
        mut self,
        stores: Vec<StoreId>,
        mut read_summary: impl FnMut(StoreId) -> Result<StoreSummary, StartError>,
    ) -> RestoredLog {
        let mut summaries =
            BTreeMap::from_iter(stores.into_iter().map(|it| (it, read_summary(it))));
        let mut unlisted_shards = Vec::new();
        // A new or migrated disk has no `Base` entry yet. Its logs begin where the physical one does.
        // After a gap, the entry of any store may be lost. That store is unusable, but is not deleted.
        let is_unlisted = |(store, summary): &(&StoreId, &Result<_, _>)| {
            store.generation == StoreGeneration(0) || (self.gap.is_some() && summary.is_ok())
        };
        for (store, _) in summaries.iter().filter(is_unlisted) {
            self.bases.entry(store.shard).or_insert_with(|| {
                unlisted_shards.push(store.shard);
                let point = LogPoint { epoch: LeaderEpoch(0), position: self.start };
                let base = Some(ReplicaBase { generation: store.generation, point });
                if self.gap.is_none() {
                    self.log.append_entry(LogEntry::Base { shard: store.shard, base });
                }
                base
            });
        }
        let mut replicas = BTreeMap::new();
        for (shard, base) in self.bases {
            let Some(mut base) = base else { continue };
            let store = StoreId { shard, generation: base.generation };
            let summary = summaries
                .remove(&store)
                .ok_or(RestoreError::MissingStore(store))
                .and_then(|it| it.map_err(|cause| RestoreError::Checkpoint { store, cause }));
            let has_lost_ranges = summary.as_ref().is_ok_and(|summary| summary.has_lost_ranges);
            let mut batches = self.batches.remove(&shard).unwrap_or_default();
            let logged_base = base;
            // A gap may have held the entries that replaced some of these.
            let earlier_batches = if self.gap.is_none() { batches.clone() } else { Vec::new() };
            let earlier_log = EarlierLog { base: base.point, batches: earlier_batches };
            let result = summary
                .and_then(|it| skip_prefix(store, &mut base.point, &mut batches, it.position));
            let gap = self.gap.as_ref().filter(|gap| {
                unlisted_shards.contains(&shard) || !gap.is_log_intact(shard, base.point.position)
            });
            let is_log_intact =
                matches!(result, Err(RestoreError::Checkpoint { cause: StartError::Store(_), .. }))
                    && gap.is_none()
                    && !unlisted_shards.contains(&shard)
                    && skip_prefix(
                        store,
                        &mut base.point,
                        &mut batches,
                        logged_base.point.position,
                    )
                    .is_ok();
            let error = result
                .err()
                .or(gap.map(|gap| RestoreError::LogGap { store, position: gap.position }));
            // A crash has preceded the checkpoint's `Base` entry. Without that entry, the next start
            // would need the records below the checkpoint, which a trim may release from now on.
            if error.is_none() && base != logged_base {
                self.log.append_entry(LogEntry::Base { shard, base: Some(base) });
            }
            replicas.insert(
                shard,
                RestoredReplica {
                    base,
                    has_lost_ranges,
                    batches,
                    earlier_log,
                    error,
                    is_log_intact,
                },
            );
        }
        let (partial_copies, obsolete_stores): (Vec<_>, _) = summaries
            .keys()
            .partition(|store| matches!(summaries[store], Err(StartError::MissingCheckpoint)));
        RestoredLog {
            log: self.log,
            replicas,
            states: self.states,
            obsolete_stores,
            copies: CopyRemains {
                stores: partial_copies.into_iter().map(|store| (store, None)).collect(),
                tables: Vec::new(),
            },
        }
    }
}

fn replace_suffix(batches: &mut Vec<Batch>, batch: Batch) {
    while batches.pop_if(|last| last.position >= batch.position).is_some() {}
    match batches.last_mut() {
        Some(last) if last.get_end().position < batch.position => batches.clear(),
        Some(last) => last.bytes.truncate((batch.position.0 - last.position.0) as usize),
        None => {}
    }
    if !batch.bytes.is_empty() {
        batches.push(batch);
    }
}

/// Advances the logged `base` to `checkpoint`, and removes the records before it.
fn skip_prefix(
    store: StoreId,
    base: &mut LogPoint,
    batches: &mut Vec<Batch>,
    checkpoint: LogPosition,
) -> Result<(), RestoreError> {
    batches.retain(|batch| batch.get_end().position > base.position);
    let start = batches.first().map_or(base.position, |first| first.position.max(base.position));
    let end = batches.last().map_or(base.position, |last| last.get_end().position);
    if !(start..=end).contains(&checkpoint) {
        return Err(RestoreError::MissingPosition { store, checkpoint, start, end });
    }
    if let Some(last) = batches.iter().rfind(|batch| batch.position < checkpoint) {
        base.epoch = last.epoch;
    }
    base.position = checkpoint;
    batches.retain(|batch| batch.get_end().position > checkpoint);
    if let Some(first) = batches.first_mut() {
        *first = first.slice_from(checkpoint);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: ShardId = ShardId(3);
    const FORMATTED: StoreId = StoreId { shard: SHARD, generation: StoreGeneration(0) };
    const COPIED: StoreId = StoreId { shard: SHARD, generation: StoreGeneration(9) };

    fn create_records(epoch: LeaderEpoch, position: u64, text: &str) -> LogEntry<'_> {
        LogEntry::Records {
            shard: SHARD,
            epoch,
            position: LogPosition(position),
            records: text.as_bytes(),
        }
    }

    fn create_base(store: StoreId, epoch: LeaderEpoch, position: u64) -> LogEntry<'static> {
        let point = LogPoint { epoch, position: LogPosition(position) };
        LogEntry::Base {
            shard: SHARD,
            base: Some(ReplicaBase { generation: store.generation, point }),
        }
    }

    fn read_entries(entries: &[LogEntry<'_>]) -> LogRestorer {
        let mut restorer = LogRestorer::new(MetadataServerId(SHARD.0), LogPosition(0), 64);
        for entry in entries {
            let mut batch = Vec::new();
            entry.append_encoded(&mut batch);
            restorer.add_batch(restorer.log.get_end_position(), &batch).unwrap();
        }
        restorer
    }

    /// Returns the epoch at `checkpoint`, the records after it, and the obsolete stores.
    fn restore_replica(
        restorer: LogRestorer,
        checkpoint: u64,
    ) -> Result<(LeaderEpoch, String, Vec<StoreId>), RestoreError> {
        let mut log = restorer.match_stores(vec![FORMATTED, COPIED], |_| {
            Ok(StoreSummary { position: LogPosition(checkpoint), has_lost_ranges: false })
        });
        let replica = log.replicas.remove(&SHARD).unwrap();
        replica.error.map_or(Ok(()), Err)?;
        let bytes = replica.batches.into_iter().flat_map(|batch| batch.bytes).collect();
        Ok((replica.base.point.epoch, String::from_utf8(bytes).unwrap(), log.obsolete_stores))
    }

    #[test]
    fn later_records_replace_the_suffix_and_the_checkpoint_may_split_a_batch() {
        let entries = [
            create_records(LeaderEpoch(1), 0, "abcd"),
            create_records(LeaderEpoch(1), 4, "ef"),
            create_records(LeaderEpoch(2), 3, "XY"),
        ];
        for (checkpoint, epoch, text) in [(0, 0, "abcXY"), (2, 1, "cXY"), (3, 1, "XY"), (5, 2, "")]
        {
            let restored = restore_replica(read_entries(&entries), checkpoint).unwrap();
            assert_eq!(restored, (LeaderEpoch(epoch), text.into(), vec![COPIED]));
        }
    }

    #[test]
    fn checkpoint_of_a_long_log_makes_a_trim_due() {
        let mut log = LogRestorer::new(MetadataServerId(SHARD.0), LogPosition(0), 64).log;
        for (appended_bytes, expected_bytes) in [(1 << 20, 0), (255 << 20, 256 << 20)] {
            log.append_entry(create_records(LeaderEpoch(1), 0, "ab"));
            log.next_location.skip_batch(appended_bytes, 64);
            log.advance_trim_position();
            log.append_entry(create_base(FORMATTED, LeaderEpoch(1), 0));
            assert_eq!(log.get_bytes_since_trim(), expected_bytes);
        }
    }

    #[test]
    fn checkpoint_without_a_base_entry_gets_one_before_its_records_are_trimmed() {
        let entries =
            [create_base(FORMATTED, LeaderEpoch(1), 2), create_records(LeaderEpoch(2), 2, "cd")];
        let summary = || StoreSummary { position: LogPosition(4), has_lost_ranges: false };
        let mut log = read_entries(&entries).match_stores(vec![FORMATTED], |_| Ok(summary())).log;
        log.forget_records(SHARD);
        log.advance_trim_position();
        let mut batch = Vec::new();
        let start = log.take_batch(&mut batch);

        let mut restorer = LogRestorer::new(MetadataServerId(SHARD.0), start, 64);
        restorer.add_batch(start, &batch).unwrap();
        assert_eq!(
            restore_replica(restorer, 4).unwrap(),
            (LeaderEpoch(2), "".into(), vec![COPIED])
        );
    }

    #[test]
    fn installed_copy_voids_the_old_store_and_its_records() {
        let entries = [
            create_records(LeaderEpoch(1), 0, "abcdef"),
            create_records(LeaderEpoch(2), 4, ""),
            create_base(COPIED, LeaderEpoch(2), 4),
        ];
        assert_eq!(
            restore_replica(read_entries(&entries), 4).unwrap(),
            (LeaderEpoch(2), "".into(), vec![FORMATTED])
        );
    }

    #[test]
    fn store_that_is_older_or_newer_than_the_log_is_refused() {
        let entries =
            [create_base(FORMATTED, LeaderEpoch(1), 4), create_records(LeaderEpoch(1), 4, "ef")];
        for checkpoint in [3, 7] {
            let result = restore_replica(read_entries(&entries), checkpoint);
            assert!(matches!(result, Err(RestoreError::MissingPosition { .. })), "{result:?}");
        }
    }

    #[test]
    fn replica_survives_a_gap_only_if_later_entries_prove_that_it_lost_no_record() {
        let restore_after_gap = |later_entries: &[LogEntry<'_>], checkpoint| {
            let mut restorer = read_entries(&[
                create_base(FORMATTED, LeaderEpoch(0), 0),
                create_records(LeaderEpoch(1), 0, "abcd"),
            ])
            .with_replica_count(3);
            let mut batch = Vec::new();
            later_entries.iter().for_each(|entry| entry.append_encoded(&mut batch));
            restorer.add_batch(LogPosition(1000), &batch).unwrap();
            restore_replica(restorer, checkpoint).ok().map(|(_, text, _)| text)
        };
        assert_eq!(
            restore_after_gap(&[create_records(LeaderEpoch(1), 4, "ef")], 2).unwrap(),
            "cdef"
        );
        let checkpoint_entries =
            [create_records(LeaderEpoch(1), 6, "gh"), create_base(FORMATTED, LeaderEpoch(1), 7)];
        assert_eq!(restore_after_gap(&checkpoint_entries, 7).unwrap(), "h");
        assert_eq!(restore_after_gap(&[], 2), None, "the gap may hold the end of the log");
        assert_eq!(restore_after_gap(&[create_records(LeaderEpoch(1), 6, "gh")], 2), None);
        assert_eq!(
            restore_after_gap(&[create_records(LeaderEpoch(2), 4, "ef")], 2),
            None,
            "the gap may have replaced `cd`"
        );
    }

    #[test]
    fn bare_records_of_disk_version_1_are_continued_by_entries() {
        let mut restorer = LogRestorer::new(MetadataServerId(SHARD.0), LogPosition(100), 64);
        restorer.add_batch(LogPosition(100), b"old").unwrap();
        let mut batch = Vec::new();
        create_records(LeaderEpoch(0), 103, "new").append_encoded(&mut batch);
        restorer.add_batch(restorer.log.get_end_position(), &batch).unwrap();
        assert_eq!(
            restore_replica(restorer, 100).unwrap(),
            (LeaderEpoch(0), "oldnew".into(), vec![COPIED])
        );
    }

    #[test]
    fn only_a_batch_with_records_gets_a_batch_that_confirms_it() {
        let mut log = read_entries(&[]).log;
        log.append_entry(create_records(LeaderEpoch(1), 0, "ab"));
        log.append_entry(create_base(FORMATTED, LeaderEpoch(0), 0));
        for is_confirmed in [true, false] {
            log.take_batch(&mut Vec::new());
            log.confirm_last_batch();
            assert_eq!(log.has_batch(), is_confirmed);
        }
    }
}
