//! The part of a log that has left the memory, but that an absent replica still lacks.
//!
//! The driver keeps it in files, which need not be durable: without them, that replica is copied.
//!
//! While a replica is absent, each member writes the log that leaves its memory to files of 4 MiB, from
//! which a leader serves that replica when it returns. The shards that lack a replica share 16 GiB on
//! each server. For 12 of them, that is 12 minutes of 1.8 MB/s, which each of 64 shards logs at 180,000
//! cross-server operations per second.
//!
//! The files take at most half of the free space beyond twice the reserve, and the oldest are deleted
//! first. They have checksums, but are not synced, and a restart deletes them. A replica that needs a
//! deleted or damaged one is copied.

use std::collections::VecDeque;

use varve_proto::LogPosition;

use crate::environment::Environment;
use crate::{Batch, Effect, GroupId, LogPoint};

/// Names a segment of the archive. It is unique until the server restarts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId {
    pub group: GroupId,
    pub number: u64,
}

/// Batches of one epoch.
struct Segment {
    id: SegmentId,
    /// The point before the first batch.
    start: LogPoint,
    end: LogPoint,
    /// Only the last segment has them, until it is complete and the driver gets them.
    batches: Vec<Batch>,
}

/// Where the batch at some position is.
pub(crate) enum BatchLocation<'a> {
    Memory(&'a [Batch]),
    Disk(SegmentId),
}

#[derive(Default)]
pub(crate) struct LogArchive {
    /// Contiguous up to the base of the log in memory.
    segments: VecDeque<Segment>,
}

impl LogArchive {
    pub(crate) fn count_bytes(&self) -> u64 {
        let ends = self.segments.front().zip(self.segments.back());
        ends.map_or(0, |(first, last)| last.end.position.0 - first.start.position.0)
    }

    /// Appends `batch`, which follows the point `start`.
    pub(crate) fn push_batch(
        &mut self,
        group: GroupId,
        start: LogPoint,
        batch: Batch,
        environment: &mut Environment,
    ) {
        let max_bytes = environment.settings.archive_segment_bytes;
        if let Some(last) = self.segments.back_mut() {
            if last.end.epoch == batch.epoch
                && last.end.position.0 - last.start.position.0 < max_bytes
            {
                last.end = batch.get_end();
                return last.batches.push(batch);
            }
            let batches = std::mem::take(&mut last.batches);
            environment.effects.push_back(Effect::WriteSegment { id: last.id, batches });
        }
        environment.segment_count += 1;
        let id = SegmentId { group, number: environment.segment_count };
        self.segments.push_back(Segment { id, start, end: batch.get_end(), batches: vec![batch] });
    }

    /// Deletes the oldest segments until at most `max_bytes` remain.
    pub(crate) fn limit_bytes(&mut self, max_bytes: u64, environment: &mut Environment) {
        while self.count_bytes() > max_bytes {
            self.delete_first_segment(environment);
        }
    }

    /// Deletes the unreadable segment `id`, and the earlier ones that depend on it.
    pub(crate) fn delete_through_segment(&mut self, id: SegmentId, environment: &mut Environment) {
        while self.segments.front().is_some_and(|first| first.id <= id) {
            self.delete_first_segment(environment);
        }
    }

    fn delete_first_segment(&mut self, environment: &mut Environment) {
        let written_segment = self.segments.pop_front().filter(|first| first.batches.is_empty());
        environment.effects.extend(written_segment.map(|first| Effect::DeleteSegment(first.id)));
    }

    fn find_segment(&self, position: LogPosition) -> Option<&Segment> {
        let index = self.segments.partition_point(|segment| segment.end.position <= position);
        self.segments.get(index).filter(|segment| segment.start.position <= position)
    }

    /// Returns whether the archive has the byte after `point`, and so the whole log from there on.
    pub(crate) fn continues_point(&self, point: LogPoint) -> bool {
        self.find_segment(point.position).is_some_and(|Segment { start, end, .. }| {
            point.epoch == if point.position == start.position { start.epoch } else { end.epoch }
        })
    }

    pub(crate) fn locate_batch(&self, position: LogPosition) -> Option<BatchLocation<'_>> {
        self.find_segment(position).map(|segment| match &segment.batches[..] {
            [] => BatchLocation::Disk(segment.id),
            batches => BatchLocation::Memory(batches),
        })
    }

    /// Returns the last point that the archive continues in another log's epoch, which ends at `end`.
    pub(crate) fn find_common_point(&self, end: LogPoint) -> Option<LogPoint> {
        let points = self.segments.iter().flat_map(|segment| [segment.start, segment.end]);
        let own_end = points.filter(|point| point.epoch == end.epoch).max()?;
        Some(end.min(own_end)).filter(|point| self.continues_point(*point))
    }
}
