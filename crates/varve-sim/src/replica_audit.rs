//! Checks that all replicas of a shard have one log and one sequence of checkpoints.

use std::collections::BTreeMap;

use varve_core::{Config, Replay, ShardState, StartError, compute_state_digest};
use varve_host::{Host, LogPrefix, LogReplay};
use varve_proto::{LeaderEpoch, LogPosition, ShardId, ShardSet};
use varve_replica::GroupId;
use varve_txn::coverage::record_mark;

use crate::disk::MemoryStore;

#[derive(Default)]
pub(crate) struct ReplicaAudit {
    /// Each shard's log, as far as some server has counted it as durable.
    logs: BTreeMap<ShardId, Vec<u8>>,
    /// The latest epoch in each of those logs.
    epochs: BTreeMap<ShardId, LeaderEpoch>,
    /// The end of each epoch's records in those logs.
    epoch_ends: BTreeMap<(ShardId, LeaderEpoch), LogPosition>,
    /// The batches beyond those logs that some disk has synced, by epoch and start.
    synced_batches: BTreeMap<ShardId, BTreeMap<(LeaderEpoch, usize), Vec<u8>>>,
    /// The digest of each checkpoint that some replica has written.
    digests: BTreeMap<(ShardId, LogPosition), u64>,
    /// The base from which replay must reproduce the next checkpoint.
    latest_checkpoints: BTreeMap<ShardId, (LogPosition, MemoryStore)>,
    /// The shards that have had only one member.
    pub(crate) single_copy_shards: ShardSet,
}

impl ReplicaAudit {
    /// Returns the records of `shard` that `host` is the first to count as durable.
    pub(crate) fn take_new_records(&mut self, shard: ShardId, host: &Host) -> &[u8] {
        let group = GroupId(shard.0.into());
        if host
            .get_replicator()
            .get_map()
            .get_entry(group)
            .is_some_and(|entry| entry.members.len() == 1)
        {
            self.single_copy_shards.insert(shard);
        }
        let log = self.logs.entry(shard).or_default();
        let start = log.len();
        let end = host.get_durable_position(shard);
        if end.0 > start as u64 {
            if let Some(point) =
                host.get_replicator().get_log_point(group, LogPosition(start as u64))
                && let Some(&epoch) = self.epochs.get(&shard)
            {
                assert_eq!(
                    point.epoch, epoch,
                    "a leader of shard {shard} replaced durable records"
                );
            }
            let batches = host.get_batches(shard, LogPosition(start as u64));
            for batch in batches.iter().take_while(|batch| batch.position < end) {
                log.extend_from_slice(&batch.bytes);
                self.epochs.insert(shard, batch.epoch);
                self.epoch_ends.insert((shard, batch.epoch), end.min(batch.get_end().position));
            }
            log.truncate(end.0 as usize);
        }
        &log[start..]
    }

    /// Notes that one disk has `records`, which follow `start`.
    pub(crate) fn record_synced_batch(&mut self, start: LogPrefix, records: &[u8]) {
        let durable_bytes = self.logs.get(&start.shard).map_or(0, Vec::len);
        let batches = self.synced_batches.entry(start.shard).or_default();
        batches.entry((start.epoch, start.position.0 as usize)).or_insert_with(|| records.to_vec());
        batches.retain(|(_, start), records| start + records.len() > durable_bytes);
    }

    /// Returns the records that the receiver of an early frame for `prefix` is the first to count
    /// as durable.
    pub(crate) fn take_delivered_records(&mut self, prefix: LogPrefix) -> &[u8] {
        let LogPrefix { shard, epoch, position } = prefix;
        let epoch_end = self.epoch_ends.entry((shard, epoch)).or_default();
        if position <= *epoch_end {
            return &[];
        }
        assert_eq!(self.epochs[&shard], epoch, "a frame was delivered for the lost {prefix:?}");
        *epoch_end = position;
        let log = self.logs.entry(shard).or_default();
        let start = log.len();
        while log.len() < position.0 as usize {
            let Some(records) = self.synced_batches[&shard].get(&(epoch, log.len())) else {
                panic!("a frame was delivered for {prefix:?}, which is on no disk");
            };
            log.extend_from_slice(records);
        }
        &log[start..]
    }

    /// The leader of `epoch`, unless it has been deposed, must replay every durable record.
    pub(crate) fn check_replay(&self, epoch: LeaderEpoch, store: &MemoryStore, replay: &LogReplay) {
        let shard = replay.config.shard;
        let Some(log) = self.logs.get(&shard).filter(|_| self.epochs.get(&shard) < Some(&epoch))
        else {
            return;
        };
        let Ok(state) = ShardState::read_from_store(store) else { return };
        assert!(
            replay.batches.concat().starts_with(&log[state.position.0 as usize..]),
            "the leader of shard {shard} in epoch {epoch} lacks durable records"
        );
    }

    pub(crate) fn check_checkpoint(&mut self, shard: ShardId, store: &MemoryStore) {
        let store = &store.without_damage();
        let position = ShardState::read_from_store(store).expect("it has a checkpoint").position;
        let digest = compute_state_digest(store).expect("the store is readable");
        let expected = *self.digests.entry((shard, position)).or_insert(digest);
        assert_eq!(digest, expected, "two replicas of shard {shard} differ at {position:?}");

        let (base_position, base) =
            self.latest_checkpoints.entry(shard).or_insert_with(|| (position, store.clone()));
        let range = base_position.0 as usize..position.0 as usize;
        if let Some(records) = self.logs.get(&shard).and_then(|log| log.get(range))
            && !records.is_empty()
        {
            record_mark("live_state_compared_with_replay");
            let replayed = compute_replayed_digest(shard, base, records).expect("the log is valid");
            assert_eq!(digest, replayed, "replay of shard {shard} differs at {position:?}");
            self.latest_checkpoints.insert(shard, (position, store.clone()));
        }
    }
}

fn compute_replayed_digest(
    shard: ShardId,
    base: &MemoryStore,
    records: &[u8],
) -> Result<u64, StartError> {
    let config = Config { shard, shard_count: 1, settings: Default::default() };
    let mut replay = Replay::load_checkpoint(config, base)?;
    replay.apply_records(records, base)?;
    let mut store = base.clone();
    store.apply_writes(&replay.into_checkpoint(base)?.encode_writes());
    compute_state_digest(&store)
}
