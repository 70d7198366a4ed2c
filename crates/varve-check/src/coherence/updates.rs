//! When each write, append, truncation and punch may take effect, and when it may be lost.

use std::ops::Range;

use super::locks::Eviction;
use super::{CoherenceViolation, FileCall, FileOperation, find_unresponsive_period_start};

pub(super) struct Update<'a> {
    pub(super) call_index: usize,
    pub(super) call: &'a FileCall,
    /// The update cannot take effect after this time.
    pub(super) end_time: u64,
    /// From this time on, calls need not see the update.
    pub(super) loss_time: Option<u64>,
    /// Calls that start after this time must see the update in spite of `loss_time`.
    pub(super) confirmation_time: Option<u64>,
}

/// Returns the updates that may have taken effect, ordered by start time.
pub(super) fn collect_updates<'a>(
    calls: &'a [FileCall],
    evictions: &[Eviction],
) -> Result<Vec<Update<'a>>, CoherenceViolation> {
    let mut updates = Vec::new();
    for (call_index, call) in calls.iter().enumerate() {
        let confirmation_time = match call.operation {
            FileOperation::Write { .. } | FileOperation::Append { .. } => {
                find_confirmation_time(calls, call)
            }
            FileOperation::Truncate { .. } | FileOperation::Punch { .. } => {
                call.is_successful.then_some(call.end_time)
            }
            _ => continue,
        };
        let earlier_eviction = evictions.iter().find(|eviction| {
            calls[eviction.lock_index].has_same_handle(call) && eviction.time < call.start_time
        });
        if let Some(Eviction { lock_index, time }) = earlier_eviction {
            if confirmation_time.is_some() {
                let cause = format!("confirmed, but call {lock_index} lost its lock by {time}");
                return Err(CoherenceViolation::new(call_index, call, cause));
            }
            continue;
        }
        let return_time = if call.is_successful { call.end_time } else { u64::MAX };
        let end_time = evictions
            .iter()
            .filter(|eviction| calls[eviction.lock_index].has_same_handle(call))
            .fold(return_time, |time, eviction| time.min(eviction.time));
        let loss_time = match confirmation_time {
            Some(time) => find_unresponsive_period_start(calls, call.node, call.start_time)
                .filter(|&unresponsive_period_start| unresponsive_period_start <= time),
            None => find_loss_time(calls, call),
        };
        updates.push(Update { call_index, call, end_time, loss_time, confirmation_time });
    }
    updates.sort_by_key(|update| update.call.start_time);
    Ok(updates)
}

/// A loss is reported once, so a sync confirms the `write` of an unresponsive node only if no sync failed
/// in between.
fn find_confirmation_time(calls: &[FileCall], write: &FileCall) -> Option<u64> {
    let syncs = calls
        .iter()
        .filter(|call| call.operation == FileOperation::Sync && call.has_same_handle(write));
    let confirmations =
        syncs.clone().filter(|sync| sync.is_successful && sync.start_time > write.end_time);
    let time = confirmations.map(|sync| sync.end_time).min()?;
    let mut failures = syncs.filter(|sync| !sync.is_successful);
    let has_failure =
        failures.any(|sync| sync.end_time >= write.start_time && sync.start_time <= time);
    let may_be_lost = has_failure && is_unresponsive_after(calls, write);
    (write.is_successful && !may_be_lost).then_some(time)
}

fn is_unresponsive_after(calls: &[FileCall], change: &FileCall) -> bool {
    find_unresponsive_period_start(calls, change.node, change.start_time).is_some()
}

fn find_loss_time(calls: &[FileCall], change: &FileCall) -> Option<u64> {
    let is_error_reported = calls.iter().any(|call| {
        call.has_same_handle(change)
            && !call.is_successful
            && call.end_time >= change.start_time
            && !matches!(
                call.operation,
                FileOperation::UnresponsivePeriod | FileOperation::LockConflict(_)
            )
    });
    if is_error_reported && (!change.is_successful || is_unresponsive_after(calls, change)) {
        return Some(change.start_time);
    }
    find_unresponsive_period_start(calls, change.node, change.start_time)
}

/// Concurrent appends all observe a valid size, so the registers alone would let them overlap.
pub(super) fn check_appends_are_disjoint(updates: &[Update]) -> Result<(), CoherenceViolation> {
    let mut appends: Vec<(&Update, Range<u64>)> = Vec::new();
    let is_permanent =
        |update: &&Update| update.loss_time.is_none() || update.confirmation_time.is_some();
    for update in updates.iter().filter(is_permanent) {
        let FileOperation::Append { offset: Some(offset), data } = &update.call.operation else {
            continue;
        };
        let range = *offset..offset + data.len() as u64;
        for (earlier, earlier_range) in &appends {
            let is_truncation_between = |other: &Update| {
                matches!(other.call.operation, FileOperation::Truncate { .. })
                    && other.end_time >= earlier.call.start_time
                    && other.call.start_time <= update.end_time.max(earlier.end_time)
            };
            if range.start.max(earlier_range.start) < range.end.min(earlier_range.end)
                && !updates.iter().any(is_truncation_between)
            {
                let cause = format!("append at {range:?} overlaps call {}", earlier.call_index);
                return Err(CoherenceViolation::new(update.call_index, update.call, cause));
            }
        }
        appends.push((update, range));
    }
    Ok(())
}
