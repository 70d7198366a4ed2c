//! Detects the writes of this client that overlap its running reads under the exclusive lease.
//!
//! Such a read combines the size and the buffers of its start with bytes that it fetches later. It is
//! torn if a later write reaches the data servers first.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

pub(crate) struct RunningRead {
    /// The bytes that the read takes from the data servers.
    range: Range<u64>,
    is_overwritten: AtomicBool,
}

impl RunningRead {
    /// Returns whether the data servers may have bytes of `range` that the read's plan lacks.
    pub(crate) fn is_overwritten(&self) -> bool {
        self.is_overwritten.load(Relaxed)
    }
}

#[derive(Default)]
pub(super) struct RunningReads(Vec<Weak<RunningRead>>);

impl RunningReads {
    /// Tracks `range` until the result is dropped.
    pub(super) fn add_read(&mut self, range: Range<u64>, is_overwritten: bool) -> Arc<RunningRead> {
        let read = Arc::new(RunningRead { range, is_overwritten: is_overwritten.into() });
        self.0.retain(|read| read.strong_count() > 0);
        self.0.push(Arc::downgrade(&read));
        read
    }

    pub(super) fn record_write(&self, range: &Range<u64>) {
        for read in self.0.iter().filter_map(Weak::upgrade) {
            if read.range.start.max(range.start) < read.range.end.min(range.end) {
                read.is_overwritten.store(true, Relaxed);
            }
        }
    }
}
