//! Tells a hung disk from a busy one, so that clients leave only the former.
//!
//! A request's latency cannot do that, because it includes the wait behind other requests. A slow
//! request therefore only starts a *probe*: one small synchronous write. The disk is hung if
//! neither the probe nor any other write completes for [`HUNG_TICK_COUNT`] ticks, or if one read
//! outlasts [`MAX_READ_PROBE_COUNT`] probes.
//!
//! | The server is `stalled` if | For |
//! |---|---|
//! | The probe waits, and the disk completes no other write and is not saturated with reads | 1.8 s |
//! | Probes complete, but one read or one write of up to 256 KiB does not | 5 s; 30 s for a larger write |
//! | Probes complete, but writes wait and the journal commits nothing | 10 s |
//! | The probe waits, however busy the disk is | 60 s |
//!
//! A client also treats a server as stalled while its requests do not arrive there, as after an MTU
//! mismatch.
//!
//! The block device's counters in `/sys/dev/block` show the other I/O. On a file system without them,
//! such as ZFS or Btrfs, only the server's own writes count.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use varve_objects::{STALL_TIMEOUT, StoreSettings};
use varve_proto::DataRequest;

use crate::disk::LocalDisk;

const TICK_PERIOD: Duration = Duration::from_millis(100);
/// The timeout is in ticks, so that a pause of the whole process does not count. The probe starts
/// up to two ticks after the request, which gives 2 s in all.
const HUNG_TICK_COUNT: u32 = 18;
/// Ends the wait for a hung file system on a device that others keep busy: 60 s.
const MAX_PROBE_TICK_COUNT: u32 = 600;
/// A probe and the wait before it take at least two ticks, which gives 5 s on an idle disk.
const MAX_READ_PROBE_COUNT: u32 = 25;

/// The ticks for which a probe has run.
#[derive(Default)]
struct ProbeTimer {
    tick_count: u32,
    last_busy_tick: u32,
}

impl ProbeTimer {
    /// Returns whether the disk is hung.
    fn add_tick(&mut self, is_busy: bool) -> bool {
        self.tick_count += 1;
        if is_busy {
            self.last_busy_tick = self.tick_count;
        }
        self.tick_count >= MAX_PROBE_TICK_COUNT.min(self.last_busy_tick + HUNG_TICK_COUNT)
    }
}

#[derive(Default)]
struct Requests {
    next_sequence: u64,
    running_sequences: BTreeSet<u64>,
    /// For each running read, the probes that it may still outlast as the oldest.
    read_probe_counts: BTreeMap<u64, u32>,
}

#[derive(Default)]
pub(crate) struct DiskWatchdog {
    requests: Arc<Mutex<Requests>>,
    is_hung: watch::Sender<bool>,
    /// When other I/O last completed while a probe was waiting.
    last_busy_time: Mutex<Option<Instant>>,
}

/// A request counts as running until this is dropped.
pub(crate) struct RunningRequest {
    requests: Arc<Mutex<Requests>>,
    sequence: u64,
}

impl RunningRequest {
    /// The request now only waits for the journal.
    pub(crate) fn finish_reads(&self) {
        self.requests.lock().read_probe_counts.remove(&self.sequence);
    }
}

/// Returns the probes that `request` may outlast, if it may read from its object.
fn get_probe_limit(request: &DataRequest) -> Option<u32> {
    match request {
        DataRequest::Read { .. } | DataRequest::ReadUnit { .. } => Some(MAX_READ_PROBE_COUNT),
        DataRequest::Write { header, .. }
        | DataRequest::FencedWrite { header, .. }
        | DataRequest::MirrorWrite { header, .. } => {
            let byte_count: usize = header.ranges.iter().map(|range| range.length as usize).sum();
            // The `fdatasync` of a large write can outlast many probes on a busy disk.
            let is_large = byte_count > StoreSettings::default().max_journaled_write_bytes;
            Some(MAX_READ_PROBE_COUNT * if is_large { 6 } else { 1 })
        }
        _ => None,
    }
}

impl Drop for RunningRequest {
    fn drop(&mut self) {
        let mut requests = self.requests.lock();
        requests.running_sequences.remove(&self.sequence);
        requests.read_probe_counts.remove(&self.sequence);
    }
}

impl DiskWatchdog {
    pub(crate) fn register_request(&self, request: &DataRequest) -> RunningRequest {
        let mut requests = self.requests.lock();
        let sequence = requests.next_sequence;
        requests.next_sequence += 1;
        requests.running_sequences.insert(sequence);
        requests.read_probe_counts.extend(get_probe_limit(request).map(|limit| (sequence, limit)));
        RunningRequest { requests: self.requests.clone(), sequence }
    }

    /// Returns whether the disk is hung, or `is_journal_stalled` although the disk is not busy.
    pub(crate) fn is_disk_stalled(&self, is_journal_stalled: bool) -> bool {
        let is_busy = || self.last_busy_time.lock().is_some_and(|it| it.elapsed() < STALL_TIMEOUT);
        *self.is_hung.borrow() || (is_journal_stalled && !is_busy())
    }

    /// The receiver sees the start and the end of each hang.
    pub(crate) fn subscribe_to_changes(&self) -> watch::Receiver<bool> {
        self.is_hung.subscribe()
    }

    /// Never returns.
    pub(crate) fn monitor_disk(&self, disk: &LocalDisk) {
        // The first probe needs no request. It allocates the block that later ones overwrite.
        loop {
            thread::scope(|scope| self.wait_for_probe(disk, &scope.spawn(|| disk.write_probe())));
            if !*self.is_hung.borrow() {
                self.wait_for_slow_request();
            }
        }
    }

    /// Returns once a request has run for a whole tick.
    fn wait_for_slow_request(&self) {
        loop {
            let next_sequence = self.requests.lock().next_sequence;
            thread::sleep(TICK_PERIOD);
            if self.requests.lock().running_sequences.first().is_some_and(|it| *it < next_sequence)
            {
                return;
            }
        }
    }

    /// A probe that fails also shows that the disk answers.
    fn wait_for_probe(&self, disk: &LocalDisk, probe: &ScopedJoinHandle<io::Result<()>>) {
        let mut previous = disk.read_counters();
        let mut timer = ProbeTimer::default();
        loop {
            thread::sleep(TICK_PERIOD);
            if probe.is_finished() {
                return self.set_hung(self.count_completed_probe());
            }
            let current = disk.read_counters();
            let is_busy = current.is_busy_since(previous, TICK_PERIOD);
            previous = current;
            if is_busy {
                *self.last_busy_time.lock() = Some(Instant::now());
            }
            if timer.add_tick(is_busy) {
                self.set_hung(true);
            }
        }
    }

    /// Returns whether the oldest running read has reached its limit.
    fn count_completed_probe(&self) -> bool {
        self.requests.lock().read_probe_counts.values_mut().next().is_some_and(|count| {
            *count = count.saturating_sub(1);
            *count == 0
        })
    }

    fn set_hung(&self, is_hung: bool) {
        if self.is_hung.send_if_modified(|value| std::mem::replace(value, is_hung) != is_hung) {
            match is_hung {
                true => tracing::error!("the disk has stopped completing requests"),
                false => tracing::info!("the disk completes requests again"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time from the start of a probe that never ends until the disk counts as hung.
    fn measure_detection_time(is_busy_at_tick: impl Fn(u32) -> bool) -> Duration {
        let mut timer = ProbeTimer::default();
        TICK_PERIOD * (1..).find(|tick| timer.add_tick(is_busy_at_tick(*tick))).unwrap()
    }

    #[test]
    fn stalled_journal_counts_only_if_the_disk_was_not_busy() {
        let watchdog = DiskWatchdog::default();
        assert!(!watchdog.is_disk_stalled(false));
        assert!(watchdog.is_disk_stalled(true));
        *watchdog.last_busy_time.lock() = Some(Instant::now());
        assert!(!watchdog.is_disk_stalled(true));
        watchdog.set_hung(true);
        assert!(watchdog.is_disk_stalled(false));
    }

    #[test]
    fn timeout_counts_from_the_last_completed_io() {
        assert_eq!(measure_detection_time(|_| false), Duration::from_millis(1800));
        assert_eq!(measure_detection_time(|tick| tick <= 50), Duration::from_millis(6800));
    }

    #[test]
    fn disk_with_one_completion_in_1800_ms_may_delay_a_probe_for_a_minute() {
        assert_eq!(measure_detection_time(|tick| tick % 18 == 0), Duration::from_secs(60));
    }
}
