//! Splits the physical log into the logs of its shards when a server starts.

use std::collections::BTreeMap;

use bytes::Bytes;
use varve_core::StartError;
use varve_proto::codec::DecodeError;
use varve_proto::{LeaderEpoch, LogPosition, MetadataServerId, ShardId, StoreGeneration};
use varve_replica::{Batch, LogPoint};

use super::{BatchLocation, LogEntry, LogIndex, ReplicaBase, SharedLog};
use crate::StoreId;

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the update log is damaged: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the update log names {0}, which does not exist")]
    MissingStore(StoreId),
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

pub(crate) struct RestoredReplica {
    /// Its position is that of the store's checkpoint.
    pub(crate) base: ReplicaBase,
    /// Contiguous from `base`, unless the replica is unusable.
    pub(crate) batches: Result<Vec<Batch>, RestoreError>,
}

/// Everything that a server's disk holds besides the contents of its stores.
pub struct RestoredLog {
    pub(crate) log: SharedLog,
    pub(crate) replicas: BTreeMap<ShardId, RestoredReplica>,
    pub(crate) states: BTreeMap<u32, Bytes>,
    /// Stores of replicas that were removed or replaced, and of incomplete copies.
    pub(crate) obsolete_stores: Vec<StoreId>,
}

/// Reads the batches of the physical log in order.
pub struct LogRestorer {
    home: ShardId,
    start: LogPosition,
    log: SharedLog,
    bases: BTreeMap<ShardId, Option<ReplicaBase>>,
    batches: BTreeMap<ShardId, Vec<Batch>>,
    states: BTreeMap<u32, Bytes>,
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
        };
        Self {
            home: server.to_unreplicated_shard(),
            start,
            log,
            bases: BTreeMap::new(),
            batches: BTreeMap::new(),
            states: BTreeMap::new(),
        }
    }

    pub fn add_batch(&mut self, batch: &[u8]) -> Result<(), RestoreError> {
        let location = self.log.next_location;
        for entry in LogEntry::decode_batch(self.home, location.position, batch)? {
            self.log.index.add_entry(&entry, location);
            match entry {
                LogEntry::Records { shard, epoch, position, records } => {
                    let bytes = Bytes::copy_from_slice(records);
                    let batch = Batch { epoch, position, bytes };
                    replace_suffix(self.batches.entry(shard).or_default(), batch);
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

    /// Matches the logs with `stores`, all that exist. `read_position` returns the position of a
    /// store's checkpoint.
    pub fn match_stores(
        mut self,
        stores: Vec<StoreId>,
        mut read_position: impl FnMut(StoreId) -> Result<LogPosition, StartError>,
    ) -> RestoredLog {
        // A new or migrated disk has no `Base` entry yet. Its logs begin where the physical one does.
        for store in stores.iter().filter(|store| store.generation == StoreGeneration(0)) {
            self.bases.entry(store.shard).or_insert_with(|| {
                let base = Some(ReplicaBase {
                    generation: StoreGeneration(0),
                    point: LogPoint { epoch: LeaderEpoch(0), position: self.start },
                });
                self.log.append_entry(LogEntry::Base { shard: store.shard, base });
                base
            });
        }
        let mut restored = RestoredLog {
            log: self.log,
            replicas: BTreeMap::new(),
            states: self.states,
            obsolete_stores: stores,
        };
        for (shard, base) in self.bases {
            let Some(mut base) = base else { continue };
            let store = StoreId { shard, generation: base.generation };
            let checkpoint = if restored.obsolete_stores.contains(&store) {
                read_position(store).map_err(|cause| RestoreError::Checkpoint { store, cause })
            } else {
                Err(RestoreError::MissingStore(store))
            };
            restored.obsolete_stores.retain(|&other| other != store);
            let batches = self.batches.remove(&shard).unwrap_or_default();
            let batches = checkpoint
                .and_then(|checkpoint| skip_prefix(store, &mut base.point, batches, checkpoint));
            restored.replicas.insert(shard, RestoredReplica { base, batches });
        }
        restored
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

/// Advances the logged `base` to `checkpoint`, and returns the records from there on.
fn skip_prefix(
    store: StoreId,
    base: &mut LogPoint,
    mut batches: Vec<Batch>,
    checkpoint: LogPosition,
) -> Result<Vec<Batch>, RestoreError> {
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
    Ok(batches)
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
            restorer.add_batch(&batch).unwrap();
        }
        restorer
    }

    /// Returns the epoch at `checkpoint`, the records after it, and the obsolete stores.
    fn restore_replica(
        restorer: LogRestorer,
        checkpoint: u64,
    ) -> Result<(LeaderEpoch, String, Vec<StoreId>), RestoreError> {
        let mut log =
            restorer.match_stores(vec![FORMATTED, COPIED], |_| Ok(LogPosition(checkpoint)));
        let replica = log.replicas.remove(&SHARD).unwrap();
        let bytes = replica.batches?.into_iter().flat_map(|batch| batch.bytes).collect();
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
    fn bare_records_of_disk_version_1_are_continued_by_entries() {
        let mut restorer = LogRestorer::new(MetadataServerId(SHARD.0), LogPosition(100), 64);
        restorer.add_batch(b"old").unwrap();
        let mut batch = Vec::new();
        create_records(LeaderEpoch(0), 103, "new").append_encoded(&mut batch);
        restorer.add_batch(&batch).unwrap();
        assert_eq!(
            restore_replica(restorer, 100).unwrap(),
            (LeaderEpoch(0), "oldnew".into(), vec![COPIED])
        );
    }
}
