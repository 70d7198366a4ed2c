//! A progress bar on stderr. It draws nothing unless stderr is a terminal.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::report::{compute_ratio, format_rate};

const STEP_COUNT: f64 = 1000.0;
const BATCH_SIZE: u64 = 128;
const RATE_WINDOW: Duration = Duration::from_secs(1);

/// Completed operations of all threads. The alignment keeps it off the cache lines that they read
/// for every operation.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct ProgressCounter(AtomicU64);

impl ProgressCounter {
    pub(crate) fn get_count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// One thread's operations that the [`ProgressCounter`] does not include yet.
#[derive(Default)]
pub(crate) struct ProgressBatch(Cell<u64>);

impl ProgressBatch {
    #[inline]
    pub(crate) fn count_operation(&self, counter: &ProgressCounter) {
        self.0.update(|count| (count + 1) % BATCH_SIZE);
        if self.0.get() == 0 {
            counter.0.fetch_add(BATCH_SIZE, Relaxed);
        }
    }
}

pub(crate) struct Progress {
    bar: ProgressBar,
    /// Operation counts of the last `RATE_WINDOW`.
    samples: VecDeque<(Instant, u64)>,
}

impl Progress {
    pub(crate) fn new() -> Self {
        let style = ProgressStyle::with_template("{prefix:9} [{bar:30}] {elapsed:>3} {msg}")
            .expect("the template is valid")
            .progress_chars("=> ");
        let bar = ProgressBar::new(STEP_COUNT as u64).with_finish(ProgressFinish::AndClear);
        Self { bar: bar.with_style(style), samples: VecDeque::new() }
    }

    pub(crate) fn clear_bar(&self) {
        self.bar.finish_and_clear();
    }

    /// Shows `fraction` (0 to 1) of `stage`, and the rate at which `operation_count` grows.
    pub(crate) fn show_stage(&mut self, stage: &'static str, fraction: f64, operation_count: u64) {
        let now = Instant::now();
        self.samples.retain(|(time, _)| now - *time <= RATE_WINDOW);
        self.samples.push_back((now, operation_count));
        let (first_time, first_count) = self.samples[0];
        let rate = compute_ratio(operation_count - first_count, (now - first_time).as_secs_f64());
        self.bar.set_prefix(stage);
        self.bar.set_message(format!("{} operations/s", format_rate(rate)));
        self.bar.set_position((fraction * STEP_COUNT) as u64);
    }
}
