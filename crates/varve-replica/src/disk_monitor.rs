//! Tracks which of a server's writes are durable, and how long they take.

use std::collections::VecDeque;
use std::time::Duration;

use varve_proto::MonotonicTime;

/// Counts a server's writes from 1. The default precedes all writes, so it is always durable.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WriteNumber(u64);

#[derive(Default)]
pub(crate) struct DiskMonitor {
    durable_count: u64,
    /// Of each write that is not durable yet.
    start_times: VecDeque<MonotonicTime>,
    /// Their minimum ignores isolated slow syncs.
    recent_latencies: [Duration; 3],
    /// Since `take_longest_write_time`.
    longest_sync: Duration,
}

impl DiskMonitor {
    pub(crate) fn start_write(&mut self, now: MonotonicTime) -> WriteNumber {
        self.start_times.push_back(now);
        WriteNumber(self.durable_count + self.start_times.len() as u64)
    }

    pub(crate) fn complete_writes(&mut self, write_count: usize, sync_duration: Duration) {
        assert!(write_count <= self.start_times.len(), "write_count {write_count} is too high");
        self.durable_count += write_count as u64;
        self.start_times.drain(..write_count);
        if write_count > 0 {
            self.recent_latencies.rotate_right(1);
            self.recent_latencies[0] = sync_duration;
            self.longest_sync = self.longest_sync.max(sync_duration);
        }
    }

    pub(crate) fn is_durable(&self, write: WriteNumber) -> bool {
        write.0 <= self.durable_count
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.start_times.is_empty()
    }

    /// Returns the age of the oldest write that is not durable.
    pub(crate) fn get_stall_time(&self, now: MonotonicTime) -> Duration {
        self.start_times.front().map_or(Duration::ZERO, |start_time| now - *start_time)
    }

    /// Returns the duration of the longest sync since the previous call, or of the current one.
    pub(crate) fn take_longest_write_time(&mut self, now: MonotonicTime) -> Duration {
        std::mem::take(&mut self.longest_sync).max(self.get_stall_time(now))
    }

    /// Returns a latency that all recent syncs reached.
    pub(crate) fn get_sustained_latency(&self) -> Duration {
        self.recent_latencies.into_iter().fold(Duration::MAX, Duration::min)
    }

    /// Returns the highest latency of the recent syncs and the current one.
    pub(crate) fn get_peak_latency(&self, now: MonotonicTime) -> Duration {
        self.recent_latencies.into_iter().fold(self.get_stall_time(now), Duration::max)
    }
}
