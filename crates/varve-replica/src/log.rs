//! The part of a replica's log that is in memory: at least everything after its checkpoint.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_proto::{LeaderEpoch, LogPosition, MonotonicTime};

use crate::GroupId;
use crate::archive::LogArchive;
use crate::disk_monitor::{DiskMonitor, WriteNumber};
use crate::environment::Environment;

/// More batches than a follower that keeps up has yet to acknowledge.
const RECENT_BATCH_COUNT: usize = 8;

/// A position, and the epoch that wrote the byte before it. Each epoch has one writer, so two logs
/// that contain the same point are equal up to it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPoint {
    pub epoch: LeaderEpoch,
    pub position: LogPosition,
}

/// Bytes that the leader of `epoch` appended at `position`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub epoch: LeaderEpoch,
    pub position: LogPosition,
    pub bytes: Bytes,
}

impl Batch {
    pub fn get_end(&self) -> LogPoint {
        let position = LogPosition(self.position.0 + self.bytes.len() as u64);
        LogPoint { epoch: self.epoch, position }
    }

    /// Returns the part at and after `start`, which may be empty.
    pub fn slice_from(&self, start: LogPosition) -> Self {
        let position = start.clamp(self.position, self.get_end().position);
        let bytes = self.bytes.slice((position.0 - self.position.0) as usize..);
        Self { epoch: self.epoch, position, bytes }
    }
}

/// What a leader needs to find the last point that a follower's log shares with its own.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    /// The follower's store may contain the log up to here, so it cannot truncate below.
    pub(crate) durable: LogPoint,
    /// The last point of each epoch from `durable` on, newest first.
    epoch_ends: Vec<LogPoint>,
}

/// How much of its log below its checkpoint a replica keeps for absent ones.
#[derive(Clone, Copy, Default)]
pub(crate) struct Retention {
    pub(crate) memory_bytes: u64,
    pub(crate) archive_bytes: u64,
}

pub(crate) struct ReplicaLog {
    pub(crate) archive: LogArchive,
    base: LogPoint,
    /// Contiguous from `base`, none empty, with epochs that never decrease.
    batches: VecDeque<Batch>,
    /// End of this replica's latest checkpoint.
    checkpoint_position: LogPosition,
    /// An earlier `checkpoint_position`, below which batches may be freed.
    freeable_position: LogPosition,
    /// The next `freeable_position`, and the time at which it applies.
    next_freeable: Option<(LogPosition, MonotonicTime)>,
    /// The log is known to be on all members up to here.
    durable_position: LogPosition,
    /// The log is on this server's disk up to here.
    synced_position: LogPosition,
    /// The value of `synced_position` after each pending write.
    pending_writes: VecDeque<(WriteNumber, LogPosition)>,
}

impl ReplicaLog {
    /// `batches` are on the disk. Their bytes below `base` are ignored.
    pub(crate) fn new(base: LogPoint, batches: Vec<Batch>) -> Self {
        let mut log = Self {
            archive: LogArchive::default(),
            base,
            batches: VecDeque::new(),
            checkpoint_position: base.position,
            freeable_position: base.position,
            next_freeable: None,
            durable_position: base.position,
            synced_position: base.position,
            pending_writes: VecDeque::new(),
        };
        for batch in batches.iter().map(|batch| batch.slice_from(base.position)) {
            if !batch.bytes.is_empty() {
                log.push_batch(batch);
            }
        }
        log.synced_position = log.get_end().position;
        log
    }

    /// Adds the part of `batches` between `base` and the log's base, unless some of it is missing.
    pub(crate) fn prepend_batches(&mut self, base: LogPoint, batches: Vec<Batch>) {
        let mut earlier = Self::new(base, Vec::new());
        for mut batch in batches.iter().map(|batch| batch.slice_from(base.position)) {
            batch.bytes.truncate(self.base.position.0.saturating_sub(batch.position.0) as usize);
            let end = earlier.get_end();
            if !batch.bytes.is_empty() && batch.position == end.position && batch.epoch >= end.epoch
            {
                earlier.push_batch(batch);
            }
        }
        if earlier.get_end() == self.base {
            earlier.batches.append(&mut self.batches);
            (self.base, self.batches) = (base, earlier.batches);
        }
    }

    pub(crate) fn get_base(&self) -> LogPoint {
        self.base
    }

    pub(crate) fn get_end(&self) -> LogPoint {
        self.batches.back().map_or(self.base, Batch::get_end)
    }

    pub(crate) fn get_durable_position(&self) -> LogPosition {
        self.durable_position
    }

    pub(crate) fn get_synced_position(&self) -> LogPosition {
        self.synced_position
    }

    /// Like `partition_point`, but it searches from the end, where nearly every result is. A binary
    /// search of the whole log would miss the CPU's cache at each step.
    #[inline]
    fn count_first_batches(&self, is_counted: impl Fn(&Batch) -> bool) -> usize {
        let mut recent_batches = self.batches.iter().rev().take(RECENT_BATCH_COUNT);
        match recent_batches.position(&is_counted) {
            Some(later_count) => self.batches.len() - later_count,
            None => self.batches.partition_point(is_counted),
        }
    }

    pub(crate) fn get_point(&self, position: LogPosition) -> Option<LogPoint> {
        if position <= self.base.position {
            return (position == self.base.position).then_some(self.base);
        }
        let index = self.count_first_batches(|batch| batch.get_end().position < position);
        self.batches.get(index).map(|batch| LogPoint { epoch: batch.epoch, position })
    }

    pub(crate) fn contains_point(&self, point: LogPoint) -> bool {
        self.get_point(point.position) == Some(point)
    }

    /// Returns true only if `point` is certainly not in this log or the checkpoint below it.
    pub(crate) fn lacks_point(&self, point: LogPoint) -> bool {
        point.position >= self.base.position && !self.contains_point(point)
    }

    pub(crate) fn iterate_batches(&self, start: LogPosition) -> impl Iterator<Item = Batch> {
        assert!(start >= self.base.position, "start {start:?} is below the base {:?}", self.base);
        let index = self.count_first_batches(|batch| batch.get_end().position <= start);
        self.batches.range(index..).map(move |batch| batch.slice_from(start))
    }

    /// Returns the last point that `epoch` or an earlier one wrote, or else the base.
    fn find_last_point(&self, epoch: LeaderEpoch) -> LogPoint {
        let batch_count = self.count_first_batches(|batch| batch.epoch <= epoch);
        batch_count.checked_sub(1).map_or(self.base, |index| self.batches[index].get_end())
    }

    /// Returns true only if the log began before the cluster had a map.
    pub(crate) fn has_unreplicated_records(&self) -> bool {
        let last = self.find_last_point(LeaderEpoch(0));
        last.epoch == LeaderEpoch(0) && last.position > LogPosition(0)
    }

    pub(crate) fn create_summary(&self) -> LogSummary {
        let durable = self.get_point(self.durable_position).expect("durable bytes stay in the log");
        let epoch_ends = std::iter::successors(Some(self.get_end()), |end| {
            (end.epoch > durable.epoch).then(|| self.find_last_point(LeaderEpoch(end.epoch.0 - 1)))
        });
        LogSummary { durable, epoch_ends: epoch_ends.collect() }
    }

    /// Returns the point from which this log or its archive can continue the one that `summary` describes.
    pub(crate) fn find_common_point(&self, summary: &LogSummary) -> Option<LogPoint> {
        self.find_common_position(summary).and_then(|position| self.get_point(position)).or_else(
            || {
                let point =
                    summary.epoch_ends.iter().find_map(|end| self.archive.find_common_point(*end));
                point.filter(|point| point.position >= summary.durable.position)
            },
        )
    }

    fn find_common_position(&self, summary: &LogSummary) -> Option<LogPosition> {
        summary.epoch_ends.iter().find_map(|&LogPoint { epoch, position }| {
            let position = position.min(self.find_last_point(epoch).position);
            let is_common = self.contains_point(LogPoint { epoch, position });
            (is_common && position >= summary.durable.position).then_some(position)
        })
    }

    /// Returns the part of `batch` that the log lacks. The log must contain the point before it.
    pub(crate) fn find_missing_part(&self, batch: Batch) -> Option<Batch> {
        let last = self.find_last_point(batch.epoch);
        let part = if last.epoch == batch.epoch { batch.slice_from(last.position) } else { batch };
        (!part.bytes.is_empty()).then_some(part)
    }

    /// Replaces the log from `batch.position` on. `write` is the write that stores the batch.
    pub(crate) fn append_batch(&mut self, batch: Batch, write: WriteNumber) {
        if batch.position < self.get_end().position {
            self.truncate_log(batch.position);
        }
        self.pending_writes.push_back((write, batch.get_end().position));
        self.push_batch(batch);
    }

    fn push_batch(&mut self, batch: Batch) {
        let end = self.get_end();
        assert!(
            batch.position == end.position && batch.epoch >= end.epoch,
            "a batch of epoch {} at {:?} does not continue the log at {end:?}",
            batch.epoch,
            batch.position
        );
        self.batches.push_back(batch);
    }

    fn truncate_log(&mut self, end: LogPosition) {
        assert!(end >= self.durable_position, "truncation at {end:?} would remove durable bytes");
        self.batches.truncate(self.batches.partition_point(|batch| batch.position < end));
        if let Some(last) = self.batches.back_mut() {
            last.bytes.truncate((end.0 - last.position.0) as usize);
        }
        self.synced_position = self.synced_position.min(end);
        for (_, position) in &mut self.pending_writes {
            *position = end.min(*position);
        }
    }

    /// Returns whether any pending write has become durable.
    pub(crate) fn update_synced_position(&mut self, disk: &DiskMonitor) -> bool {
        let write_count = self.pending_writes.partition_point(|(write, _)| disk.is_durable(*write));
        if let Some((_, position)) = self.pending_writes.drain(..write_count).next_back() {
            self.synced_position = position;
        }
        write_count > 0
    }

    pub(crate) fn raise_durable_position(&mut self, position: LogPosition) {
        self.durable_position = self.durable_position.max(position);
    }

    pub(crate) fn set_checkpoint_position(&mut self, position: LogPosition) {
        assert!(position <= self.durable_position, "checkpoint at {position:?} is not durable");
        self.checkpoint_position = position;
    }

    /// Archives or frees the batches that end more than `retention.memory_bytes` below the checkpoint.
    pub(crate) fn free_batches(
        &mut self,
        group: GroupId,
        retention: Retention,
        environment: &mut Environment,
    ) {
        // A checkpoint can arrive before the map from which this replica learns of an absent one.
        let Environment { now, ref settings, .. } = *environment;
        if let Some((position, _)) = self.next_freeable.take_if(|(_, time)| now >= *time) {
            self.freeable_position = position;
        }
        if self.freeable_position < self.checkpoint_position {
            let time = now + settings.failure_timeout / 2;
            self.next_freeable.get_or_insert((self.checkpoint_position, time));
        }
        let limit = LogPosition(self.freeable_position.0.saturating_sub(retention.memory_bytes));
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.get_end().position <= limit)
        {
            let start = std::mem::replace(&mut self.base, batch.get_end());
            if retention.archive_bytes > 0 {
                self.archive.push_batch(group, start, batch, environment);
            }
        }
        self.archive.limit_bytes(retention.archive_bytes, environment);
    }
}
