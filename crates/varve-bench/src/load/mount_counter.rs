//! Counts the cross-server operations of a run on mounts.
//!
//! A system call does not report its participants, so one thread reads the mounts' own counters.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::SharedState;
use super::worker::CrossServerFraction;
use crate::clock::{Nanoseconds, read_clock};
use crate::measurements::{INTERVAL, get_or_extend};

pub(super) struct MountCounter {
    /// Operations that have completed since the last reading.
    pub(super) operation_count: AtomicU64,
    /// The bits of an `f64`.
    cross_server_fraction: AtomicU64,
}

impl MountCounter {
    pub(super) fn new() -> Self {
        let fraction = CrossServerFraction::INITIAL.value;
        Self { operation_count: 0.into(), cross_server_fraction: fraction.to_bits().into() }
    }

    pub(super) fn get_cross_server_fraction(&self) -> f64 {
        f64::from_bits(self.cross_server_fraction.load(Relaxed))
    }

    /// Reads the counters at the end of each interval, until the timed window ends.
    pub(super) async fn count_operations(&self, shared: &SharedState) -> anyhow::Result<()> {
        let mut fraction = CrossServerFraction::INITIAL;
        let mut last_count = shared.plan.target.read_cross_server_count()?;
        loop {
            let (start_time, timed_end) = (read_clock(), shared.timed_end.load(Relaxed));
            if start_time >= timed_end {
                return Ok(());
            }
            let end_time = find_interval_end(start_time, shared.timed_start.load(Relaxed));
            tokio::time::sleep(Duration::from_nanos(end_time.min(timed_end) - start_time)).await;
            let count = shared.plan.target.read_cross_server_count()?;
            let increase = count.saturating_sub(std::mem::replace(&mut last_count, count));
            let operation_count = self.operation_count.swap(0, Relaxed);
            if start_time >= shared.load_start.load(Relaxed) {
                fraction = fraction.add_operations(operation_count, increase);
                self.cross_server_fraction.store(fraction.value.to_bits(), Relaxed);
            }
            if let Some(index) = shared.get_interval_index(start_time) {
                let mut measurements = shared.measurements.lock();
                measurements.counts.cross_server.count += increase;
                get_or_extend(&mut measurements.timeline, index).cross_server_count += increase;
            }
        }
    }
}

/// Returns the first time after `now` that differs from `timed_start` by whole intervals.
fn find_interval_end(now: Nanoseconds, timed_start: Nanoseconds) -> Nanoseconds {
    now + INTERVAL - (now + INTERVAL - timed_start % INTERVAL) % INTERVAL
}
