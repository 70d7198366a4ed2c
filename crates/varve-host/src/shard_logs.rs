//! The logical log of each shard on this server, above the physical log that they share.
//!
//! In a cluster that has never had more than one replica, the replicator is inactive, and a log is
//! durable once it is on this server's disk. Such a server needs no peer to start.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use varve_proto::{LeaderEpoch, LogPosition, MonotonicTime, ShardId};
use varve_replica::{Batch, GroupId, LogPoint, Replicator};

use crate::log::{EarlierLog, SharedLog};
use crate::shard::LeaderLease;
use crate::{Leadership, LogEntry, ReplicaBase};

/// Rewriting logs to release old segments adds at most this fraction to the bytes written.
const REWRITE_COST_DIVISOR: u64 = 8;

pub(crate) fn to_group(shard: ShardId) -> GroupId {
    GroupId(shard.0.into())
}

pub(crate) fn to_shard(group: GroupId) -> ShardId {
    ShardId(group.0.try_into().expect("each group is a shard"))
}

struct UnreplicatedLog {
    /// They cover the log from the store's checkpoint on.
    batches: VecDeque<Batch>,
    end: LogPosition,
    synced_position: LogPosition,
    /// The physical and the logical end of each batch that is not durable.
    unsynced: VecDeque<(LogPosition, LogPosition)>,
}

pub(crate) struct ShardLogs {
    pub(crate) replicator: Replicator,
    pub(crate) physical: SharedLog,
    /// The logs that the replicator does not manage.
    unreplicated: BTreeMap<ShardId, UnreplicatedLog>,
    /// Logs whose stores cannot be loaded. They stay on disk, in case those files are restored.
    pub(crate) orphaned: BTreeMap<ShardId, Vec<Batch>>,
    /// For the shards whose log stays on disk below their checkpoints, the position from which it does.
    extended_starts: BTreeMap<ShardId, LogPosition>,
    /// Such logs that the start has read, until [`Self::start_replication`].
    pub(crate) earlier_logs: BTreeMap<ShardId, EarlierLog>,
    /// The physical end of each write of the replicator that is not durable.
    unsynced_writes: VecDeque<LogPosition>,
    /// The next batch must hold everything that a start needs.
    pub(crate) is_rewrite_due: bool,
}

impl ShardLogs {
    pub(crate) fn new(replicator: Replicator, physical: SharedLog) -> Self {
        Self {
            replicator,
            physical,
            unreplicated: BTreeMap::new(),
            orphaned: BTreeMap::new(),
            extended_starts: BTreeMap::new(),
            earlier_logs: BTreeMap::new(),
            unsynced_writes: VecDeque::new(),
            is_rewrite_due: false,
        }
    }

    /// Adds a durable log, which is unreplicated until [`Self::start_replication`].
    pub(crate) fn restore_log(&mut self, shard: ShardId, base: LogPosition, batches: Vec<Batch>) {
        let end = batches.last().map_or(base, |batch| batch.get_end().position);
        let log = UnreplicatedLog {
            batches: batches.into(),
            end,
            synced_position: end,
            unsynced: VecDeque::new(),
        };
        self.unreplicated.insert(shard, log);
    }

    /// Returns the shards whose logs await [`Self::start_replication`].
    pub(crate) fn list_unreplicated(&self) -> Vec<ShardId> {
        self.unreplicated.keys().copied().filter(|_| self.replicator.is_active()).collect()
    }

    /// Passes the log of `shard` to the replicator, unless some of it is not durable yet.
    pub(crate) fn start_replication(&mut self, shard: ShardId, base: LogPoint) {
        if self.unreplicated[&shard].unsynced.is_empty() {
            let batches = self.get_batches(shard, base.position);
            self.unreplicated.remove(&shard);
            self.replicator.restore_replica(to_group(shard), base, batches);
            if let Some(EarlierLog { base, batches }) = self.earlier_logs.remove(&shard) {
                self.replicator.prepend_batches(to_group(shard), base, batches);
            }
        }
    }

    /// Empties the log of `shard`, which continues at `base`.
    pub(crate) fn install_copy(&mut self, shard: ShardId, base: LogPoint) {
        self.unreplicated.remove(&shard);
        self.replicator.install_copy(to_group(shard), base);
    }

    pub(crate) fn append_records(&mut self, leadership: Leadership, records: &[u8]) {
        let Leadership { shard, epoch } = leadership;
        let bytes = Bytes::copy_from_slice(records);
        let Some(log) = self.unreplicated.get_mut(&shard) else {
            return self.replicator.append_batch(to_group(shard), epoch, bytes);
        };
        self.physical.append_entry(LogEntry::Records { shard, epoch, position: log.end, records });
        log.batches.push_back(Batch { epoch, position: log.end, bytes });
        log.end.0 += records.len() as u64;
        log.unsynced.push_back((self.physical.get_end_position(), log.end));
    }

    pub(crate) fn write_batch(&mut self, shard: ShardId, batch: &Batch) {
        let Batch { epoch, position, ref bytes } = *batch;
        self.physical.append_entry(LogEntry::Records { shard, epoch, position, records: bytes });
    }

    /// Ends the entries that carry out one write of the replicator.
    pub(crate) fn finish_write(&mut self) {
        self.unsynced_writes.push_back(self.physical.get_end_position());
    }

    pub(crate) fn handle_log_durable(&mut self, position: LogPosition, sync_duration: Duration) {
        for log in self.unreplicated.values_mut() {
            while let Some((_, end)) = log.unsynced.pop_front_if(|(end, _)| *end <= position) {
                log.synced_position = end;
            }
        }
        let write_count = self.unsynced_writes.partition_point(|&end| end <= position);
        if write_count > 0 {
            self.unsynced_writes.drain(..write_count);
            self.replicator.handle_writes_durable(write_count, sync_duration);
        }
    }

    pub(crate) fn get_durable_position(&self, shard: ShardId) -> LogPosition {
        match self.unreplicated.get(&shard) {
            Some(log) => log.synced_position,
            None => self.replicator.get_durable_position(to_group(shard)),
        }
    }

    pub(crate) fn get_lease(&self, shard: ShardId) -> LeaderLease {
        if self.unreplicated.contains_key(&shard) {
            return LeaderLease {
                output_end: MonotonicTime::NEVER,
                grant_end: MonotonicTime::NEVER,
            };
        }
        LeaderLease {
            output_end: self.replicator.get_lease_deadline(to_group(shard)),
            grant_end: self.replicator.get_grant_deadline(to_group(shard)),
        }
    }

    /// Returns `None` if this server has no log of `shard`.
    pub(crate) fn get_end(&self, shard: ShardId) -> Option<LogPosition> {
        match self.unreplicated.get(&shard) {
            Some(log) => Some(log.end),
            None => self.replicator.get_log_end(to_group(shard)).map(|end| end.position),
        }
    }

    /// Returns `position` with its epoch, if the log in memory contains it.
    pub(crate) fn find_point(&self, shard: ShardId, position: LogPosition) -> Option<LogPoint> {
        match self.unreplicated.get(&shard) {
            Some(_) => Some(LogPoint { epoch: LeaderEpoch(0), position }),
            None => self.replicator.get_log_point(to_group(shard), position),
        }
    }

    /// Returns the log from `start` on, which must not be below the store's checkpoint.
    pub(crate) fn get_batches(&self, shard: ShardId, start: LogPosition) -> Vec<Batch> {
        let Some(log) = self.unreplicated.get(&shard) else {
            return self.replicator.get_batches(to_group(shard), start);
        };
        log.batches.iter().map(|batch| batch.slice_from(start)).collect()
    }

    /// Records that the store of `shard` durably holds the log below `base`. The log from
    /// `pinned_position` on stays in memory.
    pub(crate) fn trim_log(
        &mut self,
        shard: ShardId,
        base: ReplicaBase,
        pinned_position: Option<LogPosition>,
    ) {
        let position = base.point.position;
        match self.unreplicated.get_mut(&shard) {
            Some(log) => log.batches.retain(|batch| batch.get_end().position > position),
            None => self
                .replicator
                .trim_log(to_group(shard), pinned_position.map_or(position, |it| it.min(position))),
        }
        if !self.extended_starts.contains_key(&shard) {
            self.physical.append_entry(LogEntry::Base { shard, base: Some(base) });
        }
        self.physical.advance_trim_position();
    }

    /// While the log in memory starts at most `max_bytes` below the `checkpoint` of `shard`, keeps all
    /// of it on disk, so that an absent replica can catch up even after a restart of this server.
    pub(crate) fn update_log_extension(
        &mut self,
        shard: ShardId,
        checkpoint: ReplicaBase,
        max_bytes: u64,
    ) {
        let start = self.replicator.get_log_base(to_group(shard)).filter(|start| {
            (1..=max_bytes).contains(&checkpoint.point.position.0.saturating_sub(start.position.0))
        });
        let previous = self.extended_starts.remove(&shard);
        self.extended_starts.extend(start.map(|start| (shard, start.position)));
        if let (None, Some(start)) = (previous, start) {
            self.rewrite_log(shard, start.position);
        }
        if previous != start.map(|start| start.position) {
            let base = ReplicaBase { point: start.unwrap_or(checkpoint.point), ..checkpoint };
            self.physical.append_entry(LogEntry::Base { shard, base: Some(base) });
        }
    }

    /// Forgets the logs that belong to the present store of `shard`, which is being removed.
    pub(crate) fn release_store_logs(&mut self, shard: ShardId) {
        self.orphaned.remove(&shard);
        self.extended_starts.remove(&shard);
    }

    fn rewrite_log(&mut self, shard: ShardId, start: LogPosition) {
        self.physical.forget_records(shard);
        let orphaned = self.orphaned.get(&shard).cloned();
        for batch in orphaned.unwrap_or_else(|| self.get_batches(shard, start)) {
            self.write_batch(shard, &batch);
        }
    }

    fn count_log_bytes(&self, shard: ShardId, start: LogPosition) -> u64 {
        let last_orphan = self.orphaned.get(&shard).and_then(|batches| batches.last());
        let end = last_orphan.map(|batch| batch.get_end().position).or(self.get_end(shard));
        end.unwrap_or_default().0.saturating_sub(start.0)
    }

    /// Writes each short log again that keeps `pinned_bytes` of segments from being reused. Unlike
    /// a checkpoint, that is possible for a shard without a leader too. `bases` holds the position
    /// of each store's checkpoint. If `is_disk_exhausted`, this may double the bytes written.
    pub(crate) fn release_segments(
        &mut self,
        bases: &[(ShardId, LogPosition)],
        pinned_bytes: u64,
        is_disk_exhausted: bool,
    ) {
        let is_forced = std::mem::take(&mut self.is_rewrite_due);
        let total_bytes: u64 =
            bases.iter().map(|&(shard, start)| self.count_log_bytes(shard, start)).sum();
        for &(shard, start) in bases {
            let cost = match is_disk_exhausted {
                true => 2 * total_bytes,
                false => {
                    self.count_log_bytes(shard, start) * bases.len() as u64 * REWRITE_COST_DIVISOR
                }
            };
            if is_forced || self.physical.get_pinned_bytes(shard) >= pinned_bytes.max(cost) {
                let extended_start = self.replicator.get_log_base(to_group(shard));
                let extended_start =
                    extended_start.filter(|_| self.extended_starts.contains_key(&shard));
                self.rewrite_log(shard, extended_start.map_or(start, |it| it.position));
            }
        }
        self.physical.advance_trim_position();
    }
}
