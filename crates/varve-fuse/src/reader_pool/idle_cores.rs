//! Whether the mount's own CPUs have idle time. Without it, wake-ups are cheap and polling delays others.

use std::time::{Duration, Instant};

use procfs::{CpuTime, CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity};

/// The kernel reports idle time in units of 10 ms.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const MIN_IDLE_PERCENT: u64 = 20;

/// Sums over the mount's CPUs.
#[derive(Clone, Copy, Default)]
struct TickCounts {
    idle: u64,
    total: u64,
}

impl TickCounts {
    /// `cpu_times` has the online CPUs, which are assumed to be numbered without a gap.
    fn from_times(cpu_times: &[CpuTime], cpus: &CpuSet) -> Self {
        let own_times = cpu_times.iter().take(CpuSet::MAX_CPU).enumerate();
        own_times.filter(|(index, _)| cpus.is_set(*index)).fold(
            Self::default(),
            |sum, (_, time)| {
                let idle = time.idle + time.iowait.unwrap_or(0);
                let busy = time.user + time.nice + time.system + time.softirq.unwrap_or(0);
                Self { idle: sum.idle + idle, total: sum.total + idle + busy }
            },
        )
    }

    /// Returns `None` for a single CPU, on which nothing can run beside the caller.
    fn read_counts() -> Option<Self> {
        let cpus = sched_getaffinity(None).ok().filter(|cpus| cpus.count() > 1)?;
        Some(Self::from_times(&KernelStats::current().ok()?.cpu_time, &cpus))
    }

    fn has_idle_time_since(self, earlier: Self) -> bool {
        100 * self.idle.saturating_sub(earlier.idle)
            > MIN_IDLE_PERCENT * self.total.saturating_sub(earlier.total)
    }
}

pub(super) struct IdleCoreMonitor {
    counts: TickCounts,
    next_sample_time: Instant,
    has_idle_core: bool,
}

impl Default for IdleCoreMonitor {
    fn default() -> Self {
        Self {
            counts: TickCounts::default(),
            next_sample_time: Instant::now(),
            has_idle_core: false,
        }
    }
}

impl IdleCoreMonitor {
    /// Returns whether the CPUs had idle time between the last two samples.
    pub(super) fn has_idle_core(&mut self) -> bool {
        let now = Instant::now();
        if now >= self.next_sample_time {
            self.next_sample_time = now + SAMPLE_INTERVAL;
            let counts = TickCounts::read_counts().unwrap_or_default();
            self.has_idle_core = counts.has_idle_time_since(self.counts);
            self.counts = counts;
        }
        self.has_idle_core
    }
}

#[cfg(test)]
mod tests {
    use procfs::{FromReadSI, current_system_info};

    use super::*;

    #[test]
    fn counts_of_this_machine_are_readable() {
        let has_several_cpus = sched_getaffinity(None).unwrap().count() > 1;
        assert_eq!(
            TickCounts::read_counts().is_some_and(|it| it.total > it.idle),
            has_several_cpus
        );
    }

    #[test]
    fn only_the_own_cpus_count() {
        let text = "cpu 200 0 0 200\ncpu0 100 0 0 0\ncpu1 100 0 0 0\ncpu2 0 0 0 100\ncpu3 0 0 0 100\n\
                    ctxt 1\nbtime 1\nprocesses 1\n";
        let times =
            KernelStats::from_read(text.as_bytes(), current_system_info()).unwrap().cpu_time;
        let has_idle_time = |indexes: [usize; 2]| {
            let mut cpus = CpuSet::new();
            indexes.into_iter().for_each(|index| cpus.set(index));
            TickCounts::from_times(&times, &cpus).has_idle_time_since(TickCounts::default())
        };
        assert_eq!([[0, 1], [1, 2], [2, 3]].map(has_idle_time), [false, true, true]);
    }
}
