//! The load generator: logical processes on threads, and the stages of a run.
//!
//! A run has four stages: set-up, warm-up, the timed window and verification. Barriers separate
//! set-up and verification from the load, and the clock separates warm-up from the timed window.

mod footprint;
mod mount_counter;
mod process;
mod schedule;
mod worker;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::ensure;
use parking_lot::Mutex;
use tokio::sync::Barrier;
use varve_proto::ShardSet;

use self::footprint::EntryTable;
use self::mount_counter::MountCounter;
pub(crate) use self::process::{PlanError, Process};
pub(crate) use self::schedule::{Phase, Schedule};
use crate::backend::Target;
use crate::clock::{MILLISECOND, NEVER, Nanoseconds, read_clock, to_nanoseconds, to_seconds};
use crate::measurements::{INTERVAL, Interval, Measurements, get_or_extend};
use crate::names::{generate_random_key, generate_seed};
use crate::progress::{Progress, ProgressCounter};
use crate::threads::{Cancellation, ThreadGroup, choose_thread_count, reserve_descriptors};

/// Lets every process leave the barrier before the first operation is due.
const START_DELAY: Nanoseconds = 200 * MILLISECOND;

/// What the processes of a run do.
pub(crate) trait Workload: Send + Sync + 'static {
    /// Runs the set-up and the load of one process. `PlanError::Finished` is a normal end.
    async fn run_process(&self, process: &mut Process) -> Result<(), PlanError>;

    /// Returns the completed fraction of a workload that has no duration.
    fn get_progress(&self) -> f64 {
        0.0
    }
}

/// The parameters of a run that do not depend on the workload.
#[derive(Clone)]
pub(crate) struct LoadPlan {
    pub(crate) workload_name: String,
    pub(crate) target: Target,
    pub(crate) process_count: usize,
    /// The processes that share `schedule`.
    pub(crate) paced_process_count: usize,
    pub(crate) client_count: usize,
    pub(crate) thread_count: usize,
    pub(crate) warm_up: Duration,
    /// `None` times the load until every process has finished.
    pub(crate) duration: Option<Duration>,
    pub(crate) start_time: Option<SystemTime>,
    /// `None` for a closed loop.
    pub(crate) schedule: Option<Schedule>,
    /// Whether a call without an answer ends only its job. The workload must handle
    /// [`PlanError::Detached`].
    pub(crate) continues_after_failed_call: bool,
    /// Whether `schedule` counts cross-server operations only.
    pub(crate) is_rate_cross_server: bool,
    /// Non-empty in a fault run.
    pub(crate) faulty_servers: ShardSet,
    /// Determines the choices of the processes.
    pub(crate) seed: u64,
    /// Determines names. It is new in every run.
    pub(crate) run_key: u64,
}

impl LoadPlan {
    pub(crate) fn get_mean_rate(&self) -> Option<f64> {
        self.schedule.as_ref().map(|schedule| schedule.mean_rate)
    }

    pub(crate) fn get_phases(&self) -> &[Phase] {
        self.schedule.as_ref().map_or(&[], |schedule| &schedule.phases)
    }

    /// Returns an open loop that lasts until [`LoadRun::end_timed_window`].
    pub(crate) fn create_open_ended(
        workload_name: &str,
        target: Target,
        (process_count, client_count): (usize, usize),
        rate: f64,
    ) -> Self {
        let client_count = client_count.min(process_count);
        Self {
            workload_name: workload_name.to_owned(),
            process_count,
            paced_process_count: process_count,
            client_count,
            thread_count: choose_thread_count(None, client_count.div_ceil(8)),
            warm_up: Duration::ZERO,
            duration: None,
            start_time: None,
            schedule: Some(Schedule::from_rate(rate)),
            continues_after_failed_call: false,
            is_rate_cross_server: target.get_server_count() > 1,
            faulty_servers: ShardSet::EMPTY,
            seed: generate_seed(),
            run_key: generate_random_key(),
            target,
        }
    }
}

/// State that all threads share.
struct SharedState {
    plan: LoadPlan,
    barrier: Barrier,
    cancellation: Arc<Cancellation>,
    load_start: AtomicU64,
    timed_start: AtomicU64,
    /// Only decreases.
    timed_end: AtomicU64,
    ready_process_count: AtomicUsize,
    progress_counter: ProgressCounter,
    /// Present in a fault run.
    entries: Option<EntryTable>,
    /// Whether operations on the faulty servers may continue in the background.
    is_detaching: AtomicBool,
    /// Present on mounts of Varve.
    mount_counter: Option<MountCounter>,
    /// On mounts, where each process is a thread, all threads share one schedule.
    mount_schedule_offset: Arc<Mutex<f64>>,
    first_call_error: Mutex<Option<anyhow::Error>>,
    measurements: Mutex<Measurements>,
}

impl SharedState {
    /// Fixes the times of the stages. Called once, when all processes are ready.
    fn schedule_stages(&self) -> anyhow::Result<()> {
        let (now, wall_time) = (read_clock(), SystemTime::now());
        let ready_time = wall_time + Duration::from_nanos(START_DELAY) + self.plan.warm_up;
        let start_time = self.plan.start_time.unwrap_or(ready_time);
        ensure!(
            start_time >= ready_time,
            "set-up and warm-up would end {:.1} seconds after the time given with --start-at",
            ready_time.duration_since(start_time)?.as_secs_f64()
        );
        let timed_start = now + to_nanoseconds(start_time.duration_since(wall_time)?);
        let mut measurements = self.measurements.lock();
        measurements.set_up_end_unix_seconds = wall_time.duration_since(UNIX_EPOCH)?.as_secs_f64();
        measurements.start_unix_seconds = start_time.duration_since(UNIX_EPOCH)?.as_secs_f64();
        self.load_start.store(timed_start - to_nanoseconds(self.plan.warm_up), Relaxed);
        self.timed_start.store(timed_start, Relaxed);
        if let Some(duration) = self.plan.duration {
            self.timed_end.fetch_min(timed_start + to_nanoseconds(duration), Relaxed);
        }
        Ok(())
    }

    fn get_elapsed_seconds(&self) -> f64 {
        to_seconds(read_clock()) - to_seconds(self.timed_start.load(Relaxed))
    }

    fn end_timed_window(&self) {
        self.timed_end.fetch_min(read_clock(), Relaxed);
    }

    /// Returns the index of the interval of `time`, if that is in the timed window.
    #[inline]
    fn get_interval_index(&self, time: Nanoseconds) -> Option<usize> {
        let elapsed = time.checked_sub(self.timed_start.load(Relaxed))?;
        (time < self.timed_end.load(Relaxed)).then_some((elapsed / INTERVAL) as usize)
    }

    fn record_failed_call(&self, error: anyhow::Error) {
        self.first_call_error.lock().get_or_insert(error);
        let mut measurements = self.measurements.lock();
        measurements.counts.failed_count += 1;
        if let Some(index) = self.get_interval_index(read_clock()) {
            get_or_extend(&mut measurements.timeline, index).failed_count += 1;
        }
    }

    fn report_mismatch(&self, description: String) {
        self.measurements.lock().mismatches.add_mismatch(description);
        self.end_timed_window();
        self.cancellation.cancel_threads();
    }
}

/// A run in progress. Dropping it stops the load.
pub(crate) struct LoadRun {
    shared: Arc<SharedState>,
    threads: ThreadGroup,
    get_workload_progress: Box<dyn Fn() -> f64>,
    progress: Progress,
}

impl LoadRun {
    pub(crate) fn start_run(plan: LoadPlan, workload: impl Workload) -> anyhow::Result<Self> {
        let server_count = plan.target.get_server_count();
        reserve_descriptors(plan.client_count * server_count, plan.thread_count)?;
        let has_mount_counters = plan.target.has_mount_counters();
        let measurements = Measurements {
            workload: plan.workload_name.clone(),
            run_keys: vec![format!("{:x}", plan.run_key)],
            process_count: plan.process_count,
            client_count: plan.client_count,
            offered_rate: plan.get_mean_rate(),
            phases: plan.get_phases().to_vec(),
            has_mount_counters,
            is_mounted: plan.target.is_mounted(),
            faulty_servers: plan.faulty_servers.iter().map(|server| server.0).collect(),
            ..Measurements::default()
        };
        let shared = Arc::new(SharedState {
            barrier: Barrier::new(plan.process_count),
            cancellation: Arc::default(),
            load_start: AtomicU64::new(NEVER),
            timed_start: AtomicU64::new(NEVER),
            timed_end: AtomicU64::new(NEVER),
            ready_process_count: AtomicUsize::new(0),
            progress_counter: ProgressCounter::default(),
            entries: (!plan.faulty_servers.is_empty()).then(EntryTable::default),
            is_detaching: AtomicBool::new(true),
            mount_counter: has_mount_counters.then(MountCounter::new),
            mount_schedule_offset: Arc::default(),
            first_call_error: Mutex::default(),
            measurements: Mutex::new(measurements),
            plan,
        });
        let workload = Arc::new(workload);
        let inputs = (shared.clone(), workload.clone());
        let threads = ThreadGroup::spawn_threads(
            shared.plan.thread_count + usize::from(has_mount_counters),
            &shared.cancellation,
            async move |index| {
                let (shared, workload) = &inputs;
                match &shared.mount_counter {
                    Some(counter) if index == shared.plan.thread_count => {
                        let counting = counter.count_operations(shared);
                        shared.cancellation.run_until_cancelled(counting).await.unwrap_or(Ok(()))
                    }
                    _ => worker::run_worker(shared, workload, index).await,
                }
            },
        )?;
        let get_workload_progress = Box::new(move || workload.get_progress());
        Ok(Self { shared, threads, get_workload_progress, progress: Progress::new() })
    }

    pub(crate) fn get_plan(&self) -> &LoadPlan {
        &self.shared.plan
    }

    /// Returns the error of the first failed call after which the run has continued.
    pub(crate) fn take_call_error(&self) -> Option<anyhow::Error> {
        self.shared.first_call_error.lock().take()
    }

    /// Returns the seconds since the start of the timed window; negative before it.
    pub(crate) fn get_elapsed_seconds(&self) -> f64 {
        self.shared.get_elapsed_seconds()
    }

    /// Waits until `elapsed_seconds` into the timed window. Returns false if the load has ended.
    pub(crate) fn wait_until(&mut self, elapsed_seconds: f64) -> bool {
        loop {
            show_progress(&self.shared, &mut self.progress, (self.get_workload_progress)());
            let remaining_seconds = elapsed_seconds - self.get_elapsed_seconds();
            if self.threads.is_finished() || remaining_seconds <= 0.0 {
                return !self.threads.is_finished();
            }
            std::thread::sleep(Duration::from_secs_f64(remaining_seconds.min(0.05)));
        }
    }

    /// Waits until the timed window or the load has ended.
    pub(crate) fn wait_for_timed_end(&mut self) {
        while read_clock() < self.shared.timed_end.load(Relaxed)
            && self.wait_until(self.get_elapsed_seconds() + 0.005)
        {}
    }

    /// Without faults, a slow reply is no reason to abandon a job.
    pub(crate) fn set_detaching(&self, is_detaching: bool) {
        self.shared.is_detaching.store(is_detaching, Relaxed);
    }

    /// Sets the length that the progress bar assumes for a run without a duration.
    pub(crate) fn set_expected_duration(&mut self, seconds: f64) {
        let shared = self.shared.clone();
        self.get_workload_progress = Box::new(move || shared.get_elapsed_seconds() / seconds);
    }

    pub(crate) fn end_timed_window(&self) {
        self.shared.end_timed_window();
    }

    /// Waits for the end of the run. Wrong answers are part of the result; other failures are not.
    pub(crate) fn collect_measurements(&mut self) -> anyhow::Result<Measurements> {
        let Self { shared, threads, get_workload_progress, progress } = self;
        let result =
            threads.join_threads(|| show_progress(shared, progress, get_workload_progress()));
        progress.clear_bar();
        let mut measurements = std::mem::take(&mut *shared.measurements.lock());
        if measurements.mismatches.count == 0 {
            result?;
        }
        let duration =
            shared.timed_end.load(Relaxed).saturating_sub(shared.timed_start.load(Relaxed));
        measurements.duration_seconds = to_seconds(duration);
        measurements.timeline.resize_with(duration.div_ceil(INTERVAL) as usize, Interval::default);
        Ok(measurements)
    }
}

fn show_progress(shared: &SharedState, progress: &mut Progress, workload_fraction: f64) {
    let now = read_clock();
    let [load_start, timed_start, timed_end] =
        [&shared.load_start, &shared.timed_start, &shared.timed_end].map(|time| time.load(Relaxed));
    let get_fraction = |start: u64, end: u64| (now - start) as f64 / (end - start) as f64;
    let (stage, fraction) = if now < load_start {
        let ready_count = shared.ready_process_count.load(Relaxed);
        ("set-up", ready_count as f64 / shared.plan.process_count as f64)
    } else if now < timed_start {
        ("warm-up", get_fraction(load_start, timed_start))
    } else if timed_end == NEVER {
        ("running", workload_fraction)
    } else if now < timed_end {
        ("running", get_fraction(timed_start, timed_end))
    } else {
        ("verifying", 1.0)
    };
    progress.show_stage(stage, fraction, shared.progress_counter.get_count());
}
