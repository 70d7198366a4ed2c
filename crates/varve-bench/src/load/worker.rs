//! One generator thread: its clients, its processes and its measurements.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::{JoinSet, spawn_local};
use varve_net::CpuClaim;

use super::{Process, SharedState, Workload};
use crate::backend::{Backend, Target};
use crate::clock::{Nanoseconds, SECOND, Timer, read_clock};
use crate::measurements::{Interval, OfferedOperations, get_or_extend};
use crate::progress::ProgressBatch;
use crate::recorder::{IntervalRecorder, Recorder, Sample};

/// Operations over which the cross-server fraction is averaged. The window grows from the first
/// value to the second, so the initial guess is soon forgotten.
const FRACTION_WINDOW_SIZES: (f64, f64) = (16.0, 1024.0);
/// The window spans at least this many operations of each process. Processes reserve their times one
/// operation ahead, and cached reads complete before changes. A shorter average turns both delays into
/// bursts of changes. See `journal/load-generator.md`.
const FRACTION_WINDOW_SIZE_PER_PROCESS: f64 = 128.0;
/// Bounds the rate of all operations when few or none are cross-server.
const MIN_CROSS_SERVER_FRACTION: f64 = 0.001;
/// Wait for background operations after the load, since a faulty server may stay down.
const BACKGROUND_TIMEOUT: Nanoseconds = 30 * SECOND;

pub(super) struct Worker {
    pub(super) shared: Arc<SharedState>,
    /// The clients that this thread can use: its own library clients, or all mounts.
    pub(super) backends: Vec<Rc<Backend>>,
    pub(super) timer: Timer,
    pub(super) recorder: RefCell<Recorder>,
    /// Operations of a fault run that run as separate tasks.
    pub(super) background_task_count: Cell<u64>,
    interval_recorder: RefCell<IntervalRecorder>,
    /// The operations of a fault run, by the interval in which they were due.
    offered: RefCell<Vec<OfferedOperations>>,
    pub(super) progress_batch: ProgressBatch,
    /// Nanoseconds from the start of the load to the next operation that no process has taken, if
    /// the rate were constant.
    schedule_offset: Arc<Mutex<f64>>,
    /// Nanoseconds between that schedule's operations of the kind that the rate counts.
    counted_operation_gap: f64,
    cross_server_fraction: Cell<CrossServerFraction>,
}

/// A moving average of the share of operations that are cross-server.
#[derive(Clone, Copy)]
pub(super) struct CrossServerFraction {
    pub(super) value: f64,
    window_size: f64,
    max_window_size: f64,
}

impl CrossServerFraction {
    pub(super) const INITIAL: Self = Self {
        value: 0.5,
        window_size: FRACTION_WINDOW_SIZES.0,
        max_window_size: FRACTION_WINDOW_SIZES.1,
    };

    fn from_process_count(process_count: usize) -> Self {
        let size = FRACTION_WINDOW_SIZE_PER_PROCESS * process_count as f64;
        Self { max_window_size: size.max(FRACTION_WINDOW_SIZES.1), ..Self::INITIAL }
    }

    #[inline]
    pub(super) fn add_operations(self, operation_count: u64, cross_server_count: u64) -> Self {
        let count = operation_count as f64;
        let window_size = (self.window_size + count).min(self.max_window_size.max(count));
        Self {
            value: self.value + (cross_server_count as f64 - count * self.value) / window_size,
            window_size,
            ..self
        }
    }
}

pub(super) async fn run_worker<W: Workload>(
    shared: &Arc<SharedState>,
    workload: &Arc<W>,
    thread_index: usize,
) -> anyhow::Result<()> {
    let plan = &shared.plan;
    let _claim = matches!(plan.target, Target::Cluster { .. }).then(CpuClaim::pin_current_thread);
    // A system call blocks its thread, so on a mount each process is its own client and thread.
    let backend_count = plan.client_count.max(plan.thread_count);
    let is_local = |index: &usize| index % backend_count % plan.thread_count == thread_index;
    let local_count = (0..plan.paced_process_count).filter(is_local).count().max(1);
    let cluster_gap = plan.get_mean_rate().map_or(0.0, |rate| SECOND as f64 / rate);
    let own_clients = (thread_index..backend_count).step_by(plan.thread_count);
    let other_mount_count = if plan.target.is_mounted() { plan.client_count - 1 } else { 0 };
    let usable_clients = own_clients.clone().chain((thread_index + 1..).take(other_mount_count));
    // Schedules of one process each would drift into phase, and cause bursts.
    let (schedule_offset, schedule_process_count) = match plan.target.is_mounted() {
        true => (shared.mount_schedule_offset.clone(), plan.paced_process_count),
        false => (Arc::new(Mutex::new(cluster_gap * thread_index as f64)), local_count),
    };
    let worker = Rc::new(Worker {
        backends: usable_clients
            .map(|index| plan.target.create_backend(index).map(Rc::new))
            .collect::<anyhow::Result<_>>()?,
        schedule_offset,
        counted_operation_gap: cluster_gap * plan.paced_process_count as f64
            / schedule_process_count as f64,
        shared: shared.clone(),
        timer: Timer::new(thread_index, plan.thread_count)?,
        recorder: RefCell::default(),
        background_task_count: Cell::new(0),
        interval_recorder: RefCell::default(),
        offered: RefCell::default(),
        progress_batch: ProgressBatch::default(),
        cross_server_fraction: Cell::new(match shared.entries {
            // A fault changes the mix of operations at once, and only a short window follows that.
            Some(_) => CrossServerFraction::INITIAL,
            None => CrossServerFraction::from_process_count(local_count),
        }),
    });
    let timer_owner = worker.clone();
    spawn_local(async move { timer_owner.timer.dispatch_wakeups().await });

    let mut processes = JoinSet::new();
    for (backend_index, client_index) in own_clients.enumerate() {
        for process_index in (client_index..plan.process_count).step_by(backend_count) {
            let process = Process::new(process_index, worker.clone(), backend_index);
            processes.spawn_local(process.run_workload(workload.clone()));
        }
    }
    let completion = async {
        processes.join_all().await;
        worker.wait_for_background_tasks().await;
    };
    shared.cancellation.run_until_cancelled(completion).await;
    worker.publish_measurements();
    futures::future::join_all(worker.backends.iter().map(|backend| backend.close_sessions())).await;
    Ok(())
}

impl Worker {
    /// Returns the next time of this thread's open-loop schedule. Processes take these times in the
    /// order in which they become idle; if none is idle, the times fall into the past.
    ///
    /// Whether an operation is cross-server is known only from its reply, so the gap follows a
    /// moving average of that fraction. The sum of the average differs from the count of
    /// cross-server operations by at most the window's size, which makes the offered rate exact.
    #[inline]
    pub(super) fn take_scheduled_time(&self) -> Nanoseconds {
        let SharedState { plan, mount_counter, load_start, .. } = &*self.shared;
        let schedule = plan.schedule.as_ref().expect("the loop is open");
        let fraction = match mount_counter {
            _ if !plan.is_rate_cross_server => 1.0,
            Some(counter) => counter.get_cross_server_fraction(),
            None => self.cross_server_fraction.get().value,
        };
        let gap = self.counted_operation_gap * fraction.max(MIN_CROSS_SERVER_FRACTION);
        let (load_start, warm_up) = (load_start.load(Relaxed), plan.warm_up.as_nanos() as f64);
        let mut next_offset = self.schedule_offset.lock();
        let mut offset = *next_offset;
        if !schedule.phases.is_empty() {
            let now = read_clock().saturating_sub(load_start) as f64;
            let dropped_count =
                ((schedule.compute_drop_limit(now, warm_up) - offset) / gap).ceil().max(0.0);
            self.recorder.borrow_mut().counts.unsent_count += dropped_count as u64;
            offset += dropped_count * gap;
        }
        *next_offset = offset + gap;
        self.timer.round_up(load_start + schedule.compute_due_time(offset, warm_up) as u64)
    }

    #[inline]
    pub(super) fn update_cross_server_fraction(&self, is_cross_server: bool) {
        match &self.shared.mount_counter {
            Some(counter) => _ = counter.operation_count.fetch_add(1, Relaxed),
            None => {
                self.cross_server_fraction.update(|it| it.add_operations(1, is_cross_server.into()))
            }
        }
    }

    #[inline]
    pub(super) fn record_completion(&self, now: Nanoseconds, sample: Sample, is_isolated: bool) {
        if now < self.shared.timed_start.load(Relaxed) {
            return;
        }
        if is_isolated {
            self.update_offered(now - sample.latency, |offered| {
                offered.isolated_latencies.record_latency(sample.latency);
            });
        }
        let index = self.shared.get_interval_index(now);
        self.recorder.borrow_mut().record_sample(sample, index.is_some());
        if let Some(index) = index {
            let mut recorder = self.interval_recorder.borrow_mut();
            recorder.record_sample(index, sample, is_isolated, &self.shared.measurements);
        }
    }

    /// Updates the operations that were due at `time`.
    pub(super) fn update_offered(
        &self,
        time: Nanoseconds,
        update: impl FnOnce(&mut OfferedOperations),
    ) {
        if let Some(index) = self.shared.get_interval_index(time) {
            update(get_or_extend(&mut self.offered.borrow_mut(), index));
        }
    }

    async fn wait_for_background_tasks(&self) {
        let deadline = read_clock() + BACKGROUND_TIMEOUT;
        while self.background_task_count.get() > 0 && read_clock() < deadline {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        self.recorder.borrow_mut().counts.unanswered_count += self.background_task_count.get();
    }

    fn publish_measurements(&self) {
        self.interval_recorder.borrow_mut().publish_interval(&self.shared.measurements);
        let mut measurements = self.shared.measurements.lock();
        measurements.counts.merge_from(&self.recorder.take().into_counts());
        for (index, offered) in self.offered.take().into_iter().enumerate() {
            let interval = Interval { offered, ..Interval::default() };
            get_or_extend(&mut measurements.timeline, index).merge_from(&interval);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use super::*;
    use crate::clock::MILLISECOND;

    /// Each process repeats one cross-server change of 15 ms and nine reads that take no time.
    #[test]
    fn many_processes_with_cached_reads_send_changes_evenly() {
        const PROCESS_COUNT: usize = 3000;
        const INTERVAL: Nanoseconds = 100 * MILLISECOND;
        const CHANGES_PER_INTERVAL: u32 = 1000;
        let mut fraction = CrossServerFraction::from_process_count(PROCESS_COUNT);
        let mut schedule_time = 0.0;
        let mut take_time = |fraction: CrossServerFraction| {
            schedule_time += fraction.value * INTERVAL as f64 / f64::from(CHANGES_PER_INTERVAL);
            schedule_time as Nanoseconds
        };
        let mut completions = BinaryHeap::from_iter(
            (0..PROCESS_COUNT).map(|index| Reverse((take_time(fraction), index % 10))),
        );
        let mut change_counts = [0; 60];
        while let Some(Reverse((now, step))) = completions.pop()
            && let Some(change_count) = change_counts.get_mut((now / INTERVAL) as usize)
        {
            *change_count += u32::from(step == 0);
            fraction = fraction.add_operations(1, (step == 0).into());
            let next_step = (step + 1) % 10;
            let latency = if next_step == 0 { 15 * MILLISECOND } else { 0 };
            completions.push(Reverse((take_time(fraction).max(now) + latency, next_step)));
        }
        let is_even = |count: &u32| count.abs_diff(CHANGES_PER_INTERVAL) < CHANGES_PER_INTERVAL / 5;
        assert!(change_counts[20..].iter().all(is_even), "changes per interval: {change_counts:?}");
    }
}
