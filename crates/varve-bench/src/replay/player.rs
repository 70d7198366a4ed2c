//! Runs the programs of a trace, and checks and times their operations.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::barrier::{Arrival, Barrier};
use super::trace::{Step, Trace};
use crate::backend::{Backend, Target};
use crate::clock::{NEVER, Nanoseconds, read_clock};
use crate::measurements::{Counts, INTERVAL, Measurements, get_or_extend};
use crate::progress::{Progress, ProgressBatch, ProgressCounter};
use crate::recorder::{IntervalRecorder, Recorder, Sample};
use crate::threads::{Cancellation, ThreadGroup, reserve_descriptors};

const UNTIMED_PHASE_NAME: &[u8] = b"setup";

/// From the start of a phase's first operation to the end of its last.
#[derive(Debug, Clone, Copy)]
pub(super) struct Window {
    pub(super) start: Nanoseconds,
    pub(super) end: Nanoseconds,
}

impl Default for Window {
    fn default() -> Self {
        Self { start: NEVER, end: 0 }
    }
}

impl Window {
    #[inline]
    fn extend_to(&mut self, other: Self) {
        *self = Self { start: self.start.min(other.start), end: self.end.max(other.end) };
    }
}

/// The timeline and the wrong answers, and the counts of each phase by its index.
pub(super) type Results = (Measurements, Vec<(Counts, Window)>);

struct SharedState {
    trace: Arc<Trace>,
    target: Target,
    client_count: usize,
    thread_count: usize,
    start_time: Nanoseconds,
    barriers: Vec<Mutex<Barrier<oneshot::Sender<()>>>>,
    cancellation: Arc<Cancellation>,
    progress_counter: ProgressCounter,
    measurements: Mutex<Measurements>,
    phases: Mutex<Vec<(Counts, Window)>>,
}

/// The state of one thread.
struct Player {
    shared: Arc<SharedState>,
    phases: RefCell<Vec<(Recorder, Window)>>,
    interval_recorder: RefCell<IntervalRecorder>,
    progress_batch: ProgressBatch,
}

pub(super) fn play_trace(
    trace: Arc<Trace>,
    target: Target,
    client_count: usize,
    thread_count: usize,
) -> anyhow::Result<Results> {
    reserve_descriptors(client_count * target.get_server_count(), thread_count)?;
    let shared = Arc::new(SharedState {
        barriers: (0..trace.barrier_count).map(|_| Mutex::new(Barrier::new())).collect(),
        trace,
        target,
        client_count,
        thread_count,
        start_time: read_clock(),
        cancellation: Arc::default(),
        progress_counter: ProgressCounter::default(),
        measurements: Mutex::default(),
        phases: Mutex::default(),
    });
    let thread_state = shared.clone();
    let run_thread = async move |index| run_player(thread_state.clone(), index).await;
    let mut threads = ThreadGroup::spawn_threads(thread_count, &shared.cancellation, run_thread)?;
    let mut progress = Progress::new();
    threads.join_threads(|| {
        let count = shared.progress_counter.get_count();
        progress.show_stage("replaying", count as f64 / shared.trace.operation_count as f64, count);
    })?;
    let measurements = std::mem::take(&mut *shared.measurements.lock());
    Ok((measurements, std::mem::take(&mut *shared.phases.lock())))
}

async fn run_player(shared: Arc<SharedState>, thread_index: usize) -> anyhow::Result<()> {
    let player = Rc::new(Player {
        shared: shared.clone(),
        phases: RefCell::default(),
        interval_recorder: RefCell::default(),
        progress_batch: ProgressBatch::default(),
    });
    let mut backends = Vec::new();
    let mut processes = JoinSet::new();
    for client_index in (thread_index..shared.client_count).step_by(shared.thread_count) {
        let backend = Rc::new(shared.target.create_backend(client_index)?);
        for index in (client_index..shared.trace.programs.len()).step_by(shared.client_count) {
            let (player, backend) = (player.clone(), backend.clone());
            processes.spawn_local(async move {
                if let Err(error) = player.run_program(index, &backend).await {
                    player.shared.cancellation.cancel_with_error(error);
                }
            });
        }
        backends.push(backend);
    }
    shared.cancellation.run_until_cancelled(processes.join_all()).await;
    player.interval_recorder.borrow_mut().publish_interval(&shared.measurements);
    for (index, (recorder, window)) in player.phases.take().into_iter().enumerate() {
        let mut phases = shared.phases.lock();
        let phase = get_or_extend(&mut phases, index);
        phase.0.merge_from(&recorder.into_counts());
        phase.1.extend_to(window);
    }
    futures::future::join_all(backends.iter().map(|backend| backend.close_sessions())).await;
    Ok(())
}

impl Player {
    async fn run_program(&self, process_index: usize, backend: &Backend) -> anyhow::Result<()> {
        let trace = &*self.shared.trace;
        let (mut timed_phase, mut path_bytes) = (Some(0), Vec::new());
        for (line_number, step) in trace.programs[process_index].iterate_steps() {
            let (operation, expected) = match step {
                Step::Execute(operation, expected) => (operation, expected),
                Step::Wait(arrival) => {
                    self.wait_at_barrier(arrival).await;
                    continue;
                }
                Step::EnterPhase(index) => {
                    let is_timed = trace.phase_names.get_string(index) != UNTIMED_PHASE_NAME;
                    timed_phase = is_timed.then_some(index as usize);
                    continue;
                }
            };
            path_bytes.clear();
            let ranges = operation.map_paths(|path| {
                let offset = path_bytes.len();
                trace.write_path(*path, &mut path_bytes);
                offset..path_bytes.len()
            });
            let request = ranges.map_paths(|range| &path_bytes[range.clone()]);
            let start = read_clock();
            let result = backend.execute_request(request).await;
            let answer = result.with_context(|| format!("line {line_number}"))?;
            if !expected.is_satisfied_by(&answer) {
                let text =
                    format!("line {line_number}: {}", expected.describe_mismatch(request, &answer));
                self.shared.measurements.lock().mismatches.add_mismatch(text);
            }
            self.progress_batch.count_operation(&self.shared.progress_counter);
            if let Some(phase_index) = timed_phase {
                let end = read_clock();
                let participant_count = answer.map_or(0, |reply| reply.participant_count);
                let sample = Sample {
                    kind: request.get_kind(),
                    latency: end - start,
                    call_duration: end - start,
                    participant_count,
                };
                self.record_sample(phase_index, sample, Window { start, end });
            }
        }
        Ok(())
    }

    async fn wait_at_barrier(&self, arrival: Arrival) {
        let (sender, receiver) = oneshot::channel();
        let barrier = &self.shared.barriers[arrival.barrier_index as usize];
        let released_waiters = barrier.lock().add_arrival(arrival.required_count, sender);
        // Dropping a sender completes its receiver.
        drop(released_waiters);
        receiver.await.ok();
    }

    #[inline]
    fn record_sample(&self, phase_index: usize, sample: Sample, window: Window) {
        let mut phases = self.phases.borrow_mut();
        let phase = get_or_extend(&mut phases, phase_index);
        phase.0.record_sample(sample, true);
        phase.1.extend_to(window);
        let index = ((window.end - self.shared.start_time) / INTERVAL) as usize;
        let mut recorder = self.interval_recorder.borrow_mut();
        recorder.record_sample(index, sample, false, &self.shared.measurements);
    }
}
