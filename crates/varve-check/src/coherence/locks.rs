//! Checks that conflicting locks exclude each other, and that each `EAGAIN` had a cause.

use std::collections::BTreeSet;

use varve_proto::{LockMode, LockRequest};

use super::{
    CoherenceViolation, FileCall, FileOperation, find_unresponsive_period_start,
    split_into_segments,
};

/// The lock of call `lock_index` was taken from its unresponsive node at or before `time`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Eviction {
    pub(super) lock_index: usize,
    pub(super) time: u64,
}

#[derive(Clone, Copy)]
struct LockCall<'a> {
    index: usize,
    call: &'a FileCall,
    request: LockRequest,
}

impl LockCall<'_> {
    fn is_refused(&self) -> bool {
        matches!(self.call.operation, FileOperation::LockConflict(_))
    }

    fn covers_offset(&self, offset: u64) -> bool {
        (self.request.start..=self.request.end).contains(&offset)
    }

    fn has_same_owner(&self, other: &Self) -> bool {
        self.call.node == other.call.node
            && self.request.class == other.request.class
            && self.request.owner == other.request.owner
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        self.request.class == other.request.class
            && !self.has_same_owner(other)
            && [self, other].iter().any(|lock| lock.request.mode == Some(LockMode::Exclusive))
    }
}

/// How long one request's lock covered one offset.
struct LockInterval<'a> {
    lock: LockCall<'a>,
    /// The start of the owner's next request.
    earliest_end: u64,
    /// The end of the owner's next successful request.
    latest_end: u64,
}

impl<'a> LockInterval<'a> {
    fn new(lock: LockCall<'a>, requests: &[LockCall<'a>]) -> Self {
        let mut interval = Self { lock, earliest_end: u64::MAX, latest_end: u64::MAX };
        for next in requests.iter().filter(|next| next.has_same_owner(&lock)) {
            if next.index != lock.index && next.call.end_time >= lock.call.start_time {
                interval.earliest_end = interval.earliest_end.min(next.call.start_time);
            }
            let is_applied = next.call.is_successful && !next.is_refused();
            if is_applied && next.call.start_time >= lock.call.end_time && next.index != lock.index
            {
                interval.latest_end = interval.latest_end.min(next.call.end_time);
            }
        }
        interval
    }

    fn certainly_overlaps(&self, other: &Self) -> bool {
        self.lock.call.is_successful
            && other.lock.call.is_successful
            && self.lock.call.end_time.max(other.lock.call.end_time)
                < self.earliest_end.min(other.earliest_end)
    }

    fn possibly_overlaps(&self, call: &FileCall) -> bool {
        self.lock.call.start_time <= call.end_time && call.start_time <= self.latest_end
    }
}

/// Returns the eviction of `holder` by `successor`, if the unresponsive period of its node allows one.
fn find_eviction(calls: &[FileCall], holder: LockCall, successor: LockCall) -> Option<Eviction> {
    let unresponsive_period_start =
        find_unresponsive_period_start(calls, holder.call.node, holder.call.start_time)?;
    let time = successor.call.end_time;
    (unresponsive_period_start.max(holder.call.start_time) <= time)
        .then_some(Eviction { lock_index: holder.index, time })
}

/// Checks `intervals`, which all cover `offset`.
fn check_exclusion(
    calls: &[FileCall],
    offset: u64,
    intervals: &[LockInterval],
    evictions: &mut BTreeSet<Eviction>,
) -> Result<(), CoherenceViolation> {
    for (index, interval) in intervals.iter().enumerate() {
        let lock = interval.lock;
        for other in &intervals[..index] {
            if !lock.conflicts_with(&other.lock) || !interval.certainly_overlaps(other) {
                continue;
            }
            match (find_eviction(calls, lock, other.lock), find_eviction(calls, other.lock, lock)) {
                (None, None) => {
                    let cause = format!("call {} also locks offset {offset}", other.lock.index);
                    return Err(CoherenceViolation::new(lock.index, lock.call, cause));
                }
                // The history does not tell which of two unresponsive nodes lost its lock.
                (Some(_), Some(_)) => {}
                (first, second) => evictions.extend(first.or(second)),
            }
        }
    }
    Ok(())
}

/// Returns the locks that were certainly taken from unresponsive nodes.
pub(super) fn check_locks(calls: &[FileCall]) -> Result<Vec<Eviction>, CoherenceViolation> {
    let mut all_requests = Vec::new();
    for (index, call) in calls.iter().enumerate() {
        if let FileOperation::SetLock(request) | FileOperation::LockConflict(request) =
            call.operation
        {
            all_requests.push(LockCall { index, call, request });
        }
    }
    let mut unexplained: Vec<_> = all_requests.iter().filter(|lock| lock.is_refused()).collect();
    let mut evictions = BTreeSet::new();
    let boundaries = all_requests
        .iter()
        .flat_map(|lock| [lock.request.start, lock.request.end.saturating_add(1)]);
    for segment in split_into_segments(boundaries) {
        let offset = segment.start;
        let requests: Vec<_> =
            all_requests.iter().copied().filter(|lock| lock.covers_offset(offset)).collect();
        let locks =
            requests.iter().filter(|lock| lock.request.mode.is_some() && !lock.is_refused());
        let intervals: Vec<_> = locks.map(|&lock| LockInterval::new(lock, &requests)).collect();
        check_exclusion(calls, offset, &intervals, &mut evictions)?;
        unexplained.retain(|refused| {
            let is_cause = |interval: &LockInterval| {
                interval.lock.conflicts_with(refused) && interval.possibly_overlaps(refused.call)
            };
            !(refused.covers_offset(offset) && intervals.iter().any(is_cause))
        });
    }
    if let Some(refused) = unexplained.first() {
        let cause = format!("no lock conflicts with the refused {:?}", refused.request);
        return Err(CoherenceViolation::new(refused.index, refused.call, cause));
    }
    Ok(evictions.into_iter().collect())
}
