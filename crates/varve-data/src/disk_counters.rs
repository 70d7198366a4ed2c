//! Counters of a disk's completed I/O. Those of its block device include other programs and the
//! kernel's write-back.

use std::time::Duration;

use rustix::fs::{Dev, major, minor};

/// Reads delay a write for long only if they occupy the device for this fraction of the time.
const SATURATED_UTILIZATION: f64 = 0.9;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct DiskCounters {
    /// The syncs and direct writes of objects by this server.
    object_write_count: u64,
    read_sector_count: u64,
    /// Written and discarded sectors.
    changed_sector_count: u64,
    active_time: Duration,
}

impl DiskCounters {
    /// The counters of `device` are zero if it is not a block device, as with ZFS.
    pub(crate) fn read_for_device(device: Dev, object_write_count: u64) -> Self {
        let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
        Self::parse_line(&std::fs::read_to_string(path).unwrap_or_default(), object_write_count)
    }

    /// The kernel's `Documentation/block/stat.rst` lists the fields of `line`.
    fn parse_line(line: &str, object_write_count: u64) -> Self {
        let parse_field =
            |index| line.split_whitespace().nth(index).and_then(|it| it.parse().ok()).unwrap_or(0);
        Self {
            object_write_count,
            read_sector_count: parse_field(2),
            changed_sector_count: parse_field(6) + parse_field(13),
            active_time: Duration::from_millis(parse_field(9)),
        }
    }

    /// Returns whether the disk has completed a write, or was saturated with reads, in the
    /// `interval` since `previous`. Other reads do not count: a frozen file system serves them too.
    pub(crate) fn is_busy_since(self, previous: Self, interval: Duration) -> bool {
        let is_saturated =
            self.active_time >= previous.active_time + interval.mul_f64(SATURATED_UTILIZATION);
        self.object_write_count > previous.object_write_count
            || self.changed_sector_count > previous.changed_sector_count
            || (is_saturated && self.read_sector_count > previous.read_sector_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_completed_writes_and_saturating_reads_make_a_device_busy() {
        let previous =
            DiskCounters::parse_line("  5 0 40 9  7 0 56 9  1 1000 18  0 0 0 0  2 1\n", 0);
        for (description, line, expected) in [
            ("a write", "5 0 40 9 8 0 64 9 1 1001 18 0 0 0 0 2 1", true),
            ("a discard", "5 0 40 9 7 0 56 9 1 1001 18 1 0 8 1 2 1", true),
            ("saturating reads", "9 0 72 99 7 0 56 9 1 1100 18 0 0 0 0 2 1", true),
            ("occasional reads", "9 0 72 12 7 0 56 9 0 1004 18 0 0 0 0 2 1", false),
            ("no completion", "5 0 40 9 7 0 56 9 4 1100 18 0 0 0 0 2 1", false),
        ] {
            let current = DiskCounters::parse_line(line, 0);
            let is_busy = current.is_busy_since(previous, Duration::from_millis(100));
            assert_eq!(is_busy, expected, "{description}");
        }
    }

    #[test]
    fn object_writes_make_a_disk_without_a_block_device_busy() {
        let [previous, current] = [3, 4].map(|count| DiskCounters::read_for_device(0, count));
        assert!(current.is_busy_since(previous, Duration::from_millis(100)));
        assert!(!current.is_busy_since(current, Duration::from_millis(100)));
    }
}
