//! Checks the concurrent history of one file, which starts empty, against a byte-level model.
//!
//! Each offset has two registers: its byte, and whether it lies below the size. A call must observe
//! in each register an update that is concurrent with the call, or one that no later update had
//! replaced before the call started. Calls are not atomic across offsets.
//!
//! There are two exceptions. A change that failed may be applied at any later time, or never, but the
//! bytes of a failed write replace no change that started after its end. A write that no sync confirmed
//! may be missed or lost once its node has been unresponsive for the open lease term, and for no other reason.
//! Neither may be applied after another node has taken a lock from its node.

mod locks;
mod registers;
mod updates;

use std::ops::Range;

use varve_proto::LockRequest;

/// One call. Times come from one clock, in any unit; calls with equal times are concurrent.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FileCall {
    pub node: usize,
    /// Identifies an open file within `node`. Each open has a new number.
    pub handle: u64,
    pub start_time: u64,
    /// `u64::MAX` if the call never returned. A write may instead end with the death of its node.
    pub end_time: u64,
    pub operation: FileOperation,
    /// False if the call returned an error or never returned.
    pub is_successful: bool,
}

/// The arguments and the result of a call.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FileOperation {
    Write {
        offset: u64,
        data: Vec<u8>,
    },
    /// Without `offset`, the append explains each byte value of `data` at any offset, and any size.
    Append {
        offset: Option<u64>,
        data: Vec<u8>,
    },
    Truncate {
        size: u64,
    },
    /// Zeroes `range`, and keeps the size. It is durable when it returns.
    Punch {
        range: Range<u64>,
    },
    Read {
        offset: u64,
        length: u64,
        data: Vec<u8>,
    },
    GetSize {
        size: u64,
    },
    /// An fsync or a close. Record the unlocks of a close as `SetLock` calls with the same times.
    Sync,
    /// The owner is local to the node.
    SetLock(LockRequest),
    /// A lock request that returned `EAGAIN`.
    LockConflict(LockRequest),
    /// Not a call: at the start of this interval, the node had been paused, cut off or dead for the whole
    /// open lease term. It stayed so until the end. For an evicted node it starts at the eviction, and never ends.
    UnresponsivePeriod,
}

/// What a successful check covered.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CoherenceReport {
    /// Comparisons of a call's result with a range of registers.
    pub observation_count: usize,
    /// The comparisons in which the model allowed exactly one update.
    pub exact_observation_count: usize,
    /// Pairs of conflicting locks of which one was taken from an unresponsive node.
    pub eviction_count: usize,
}

/// A result that the model does not allow.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("call {call_index} violates file coherence: {description}")]
pub struct CoherenceViolation {
    pub call_index: usize,
    pub description: String,
}

/// Checks `calls`, which may be in any order. The time is quadratic in their count.
pub fn check_file_history(calls: &[FileCall]) -> Result<CoherenceReport, CoherenceViolation> {
    let evictions = locks::check_locks(calls)?;
    let updates = updates::collect_updates(calls, &evictions)?;
    updates::check_appends_are_disjoint(&updates)?;
    let report = registers::check_observations(calls, &updates)?;
    Ok(CoherenceReport { eviction_count: evictions.len(), ..report })
}

impl FileCall {
    fn has_same_handle(&self, other: &Self) -> bool {
        self.node == other.node && self.handle == other.handle
    }
}

impl CoherenceViolation {
    fn new(call_index: usize, call: &FileCall, cause: String) -> Self {
        let FileCall { node, start_time, end_time, .. } = call;
        let description = format!("node {node}, time {start_time}..{end_time}: {cause}");
        Self { call_index, description }
    }
}

/// Returns the earliest start of an unresponsive period of `node` that ends at or after `time`.
fn find_unresponsive_period_start(calls: &[FileCall], node: usize, time: u64) -> Option<u64> {
    let unresponsive_periods =
        calls.iter().filter(|call| call.operation == FileOperation::UnresponsivePeriod);
    let unresponsive_periods = unresponsive_periods.filter(|unresponsive_period| {
        unresponsive_period.node == node && unresponsive_period.end_time >= time
    });
    unresponsive_periods.map(|unresponsive_period| unresponsive_period.start_time).min()
}

/// Splits all offsets into consecutive ranges at `boundaries`.
fn split_into_segments(boundaries: impl Iterator<Item = u64>) -> Vec<Range<u64>> {
    let mut boundaries: Vec<u64> = boundaries.chain([0, u64::MAX]).collect();
    boundaries.sort_unstable();
    boundaries.dedup();
    boundaries.windows(2).map(|pair| pair[0]..pair[1]).collect()
}
