//! Runs a range of seeds on several threads.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{self, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once};
use std::time::Duration;

use varve_txn::coverage::take_marks;

use crate::run::{RunReport, run_seed};

/// Each seed that is a multiple of this runs twice, and must produce the same digest.
const DETERMINISM_CHECK_PERIOD: u64 = 32;

thread_local! {
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
    static PANIC_TEXT: RefCell<String> = const { RefCell::new(String::new()) };
}

/// The sum of many runs.
#[derive(Debug, Default)]
pub struct CampaignReport {
    pub passed_count: u64,
    /// The cause for each seed that failed.
    pub failures: BTreeMap<u64, String>,
    pub operation_count: u64,
    pub transaction_count: u64,
    pub simulated_time: Duration,
    /// For each coverage mark, the count of seeds that reached it.
    pub marks: BTreeMap<&'static str, u64>,
}

impl CampaignReport {
    fn add_result(&mut self, seed: u64, result: Result<RunReport, String>) {
        for name in take_marks().into_keys() {
            *self.marks.entry(name).or_default() += 1;
        }
        match result {
            Ok(run) => {
                self.passed_count += 1;
                self.operation_count += run.operation_count as u64;
                self.transaction_count += run.transaction_count as u64;
                self.simulated_time += run.simulated_time;
            }
            Err(cause) => drop(self.failures.insert(seed, cause)),
        }
    }
}

/// Makes a panic in a run name its seed, also in a build that aborts on panic.
fn install_panic_hook() {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| match CURRENT_SEED.get() {
        Some(seed) if cfg!(panic = "abort") => eprintln!("seed {seed} failed: {info}"),
        Some(_) => PANIC_TEXT.set(info.to_string()),
        None => previous_hook(info),
    }));
}

fn check_seed(seed: u64) -> Result<RunReport, String> {
    CURRENT_SEED.set(Some(seed));
    let result = catch_unwind(|| {
        let report = run_seed(seed, false);
        if seed.is_multiple_of(DETERMINISM_CHECK_PERIOD) {
            assert_eq!(report, run_seed(seed, false), "two runs of one seed differ");
        }
        report
    });
    CURRENT_SEED.set(None);
    result.map_err(|_| PANIC_TEXT.take())
}

/// Runs `seeds` in increasing order, and starts no more after `max_failure_count` failures. Every
/// seed below the lowest failed one has then passed.
pub fn run_campaign(
    seeds: Range<u64>,
    thread_count: usize,
    max_failure_count: usize,
) -> CampaignReport {
    static HOOK: Once = Once::new();
    HOOK.call_once(install_panic_hook);
    let (next_seed, report) = (AtomicU64::new(seeds.start), Mutex::new(CampaignReport::default()));
    let run_seeds = || {
        loop {
            let seed = next_seed.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                return;
            }
            let result = check_seed(seed);
            let mut report = report.lock().expect("no holder panics");
            report.add_result(seed, result);
            if report.failures.len() >= max_failure_count {
                return;
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_seeds))));
    report.into_inner().expect("no holder panics")
}
