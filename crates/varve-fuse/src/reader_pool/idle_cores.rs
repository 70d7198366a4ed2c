//! Whether the machine has an idle core. Without one, wake-ups are cheap and polling delays others.

use std::num::NonZero;
use std::time::{Duration, Instant};

use procfs::{Current, LoadAverage};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct IdleCoreMonitor {
    core_count: usize,
    next_sample_time: Instant,
    has_idle_core: bool,
}

impl Default for IdleCoreMonitor {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self { core_count, next_sample_time: Instant::now(), has_idle_core: false }
    }
}

impl IdleCoreMonitor {
    /// Returns whether fewer threads than cores were runnable, at most `SAMPLE_INTERVAL` ago.
    pub(super) fn has_idle_core(&mut self) -> bool {
        let now = Instant::now();
        if now >= self.next_sample_time {
            self.next_sample_time = now + SAMPLE_INTERVAL;
            self.has_idle_core =
                LoadAverage::current().is_ok_and(|load| (load.cur as usize) < self.core_count);
        }
        self.has_idle_core
    }
}
