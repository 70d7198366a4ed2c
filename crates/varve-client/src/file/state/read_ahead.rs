//! Detects sequential readers, and keeps the stripe units that were read ahead of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use varve_proto::{MonotonicTime, STRIPE_UNIT_BYTES};

use super::buffer::split_into_units;

/// Read-ahead starts after this many sequential bytes, and reaches as far as the sequence is long.
const MIN_SEQUENCE_BYTES: u64 = 256 << 10;
const MAX_READ_AHEAD_BYTES: u64 = 32 << 20;
const MAX_UNIT_IDLE_TIME: Duration = Duration::from_secs(5);

/// Recognizes sequential reads of one `File`.
#[derive(Default)]
pub(crate) struct ReadPattern {
    next_offset: u64,
    sequence_bytes: u64,
}

impl ReadPattern {
    /// Records a read, and returns how many bytes to read ahead of it.
    pub(crate) fn record_read(&mut self, offset: u64, length: u64) -> u64 {
        // The kernel sends a sequential reader's requests concurrently, so some overtake others.
        let is_sequential = offset.abs_diff(self.next_offset) <= 4 * length;
        if !is_sequential {
            *self = Self::default();
        }
        let window_bytes = self.sequence_bytes.min(MAX_READ_AHEAD_BYTES);
        self.next_offset = self.next_offset.max(offset + length);
        self.sequence_bytes = self.sequence_bytes.saturating_add(length);
        if window_bytes >= MIN_SEQUENCE_BYTES { window_bytes } else { 0 }
    }
}

/// The bytes of a stripe unit with the writes that were buffered when its read began, or `None` if
/// that read failed.
pub(crate) type UnitRead = Shared<RemoteHandle<Option<Bytes>>>;

struct Unit {
    read: UnitRead,
    last_use_time: MonotonicTime,
    _permit: OwnedSemaphorePermit,
}

/// The stripe units of one generation of a file that were read ahead, by index.
#[derive(Default)]
pub(crate) struct ReadAheadUnits(BTreeMap<u64, Unit>);

fn get_unit_indexes(range: &Range<u64>) -> Range<u64> {
    range.start / STRIPE_UNIT_BYTES..range.end.div_ceil(STRIPE_UNIT_BYTES)
}

impl ReadAheadUnits {
    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }

    /// Removes the units that overlap `range`.
    pub(crate) fn remove_range(&mut self, range: Range<u64>) {
        self.0.extract_if(get_unit_indexes(&range), |_, _| true).for_each(drop);
    }

    pub(crate) fn remove_idle_units(&mut self, now: MonotonicTime) {
        self.0.retain(|_, unit| now - unit.last_use_time < MAX_UNIT_IDLE_TIME);
    }

    /// Calls `start_read` with the offset of each missing unit from `range` up to `window_end`,
    /// while there are `permits`. Returns the units of `range`, if all are present.
    pub(crate) fn advance_window(
        &mut self,
        range: &Range<u64>,
        window_end: u64,
        now: MonotonicTime,
        permits: &Arc<Semaphore>,
        start_read: impl Fn(u64) -> RemoteHandle<Option<Bytes>>,
    ) -> Option<Vec<UnitRead>> {
        let window = get_unit_indexes(&(range.start..window_end));
        // The previous unit stays for requests that were overtaken.
        let passed_count = 2 + (range.end - range.start) / STRIPE_UNIT_BYTES * 2;
        let passed_end = window.start.saturating_sub(1);
        let passed_indexes = passed_end.saturating_sub(passed_count)..passed_end;
        self.0.extract_if(passed_indexes, |_, _| true).for_each(drop);
        for index in window {
            if let Some(unit) = self.0.get_mut(&index) {
                unit.last_use_time = now;
                continue;
            }
            let Ok(permit) = permits.clone().try_acquire_owned() else { break };
            let read = start_read(index * STRIPE_UNIT_BYTES).shared();
            self.0.insert(index, Unit { read, last_use_time: now, _permit: permit });
        }
        get_unit_indexes(range).map(|index| Some(self.0.get(&index)?.read.clone())).collect()
    }
}

/// Returns `range` from its units, unless one has failed or is too short.
pub(crate) async fn collect_units(reads: Vec<UnitRead>, range: &Range<u64>) -> Option<Bytes> {
    let mut parts = Vec::with_capacity(reads.len());
    for (read, (offset, length)) in reads.into_iter().zip(split_into_units(range.start, range.end))
    {
        let unit = read.await?;
        let part = unit.get((offset % STRIPE_UNIT_BYTES) as usize..)?.get(..length)?;
        parts.push(unit.slice_ref(part));
    }
    Some(if parts.len() == 1 { parts.pop()? } else { parts.concat().into() })
}
