//! A logical process: it issues one operation at a time, and times and checks each one.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;
use tokio::task::spawn_local;
use varve_proto::{Errno, Node, ShardSet};

use super::footprint::EntryTable;
use super::worker::Worker;
use super::{LoadPlan, Workload};
use crate::backend::Backend;
use crate::clock::{MILLISECOND, NEVER, Nanoseconds, read_clock};
use crate::names::derive_key;
use crate::operation::{Answer, Expected, Layout, Operation, OperationKind, Reply, Request};
use crate::recorder::Sample;

/// Wait for an operation on a faulty server before it continues in the background.
const FOREGROUND_TIMEOUT: Nanoseconds = 50 * MILLISECOND;

/// Why an operation returned no reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum PlanError {
    /// The timed window has ended. The operation was not sent.
    Finished,
    /// The operation waits for a faulty server and continues in the background, or it has failed.
    Detached,
    /// The run has failed, and the cause is recorded.
    Failed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    SetUp,
    /// Set-up, of which this many operations remain.
    LeadIn(u32),
    Load,
    Verification,
}

pub(crate) struct Process {
    pub(crate) index: usize,
    pub(crate) random: Rng,
    /// A key for names that no other process or run uses.
    pub(crate) key: u64,
    executor: Executor,
    /// Of the process's own client in `Worker::backends`.
    backend_index: usize,
    stage: Stage,
    is_open_loop: bool,
}

/// The part of a process that a background operation needs.
#[derive(Clone)]
struct Executor {
    worker: Rc<Worker>,
    backend: Rc<Backend>,
}

impl Process {
    pub(super) fn new(index: usize, worker: Rc<Worker>, backend_index: usize) -> Self {
        let backend = worker.backends[backend_index].clone();
        let plan = &worker.shared.plan;
        Self {
            index,
            random: Rng::with_seed(derive_key(plan.seed, index as u64)),
            key: derive_key(plan.run_key, index as u64),
            backend_index,
            stage: Stage::SetUp,
            is_open_loop: plan.schedule.is_some(),
            executor: Executor { worker, backend },
        }
    }

    pub(super) async fn run_workload(mut self, workload: Arc<impl Workload>) {
        let result = workload.run_process(&mut self).await;
        if self.stage != Stage::Verification {
            self.finish_load(result).await.ok();
        }
    }

    pub(crate) fn get_plan(&self) -> &LoadPlan {
        &self.executor.worker.shared.plan
    }

    /// Issues the following operations on the client that comes `offset` after the process's own.
    pub(crate) fn select_client(&mut self, offset: usize) {
        let backends = &self.executor.worker.backends;
        self.executor.backend = backends[(self.backend_index + offset) % backends.len()].clone();
    }

    /// Issues the following operations on `client`.
    pub(crate) fn select_library_client(&mut self, client: varve_client::Client) {
        self.executor.backend = Rc::new(Backend::Library(client, std::time::Duration::ZERO));
    }

    /// Returns whether the load has started, or starts within `operation_count` operations.
    #[inline]
    pub(crate) fn is_load_within(&self, operation_count: u32) -> bool {
        match self.stage {
            Stage::LeadIn(remaining_count) => remaining_count <= operation_count,
            stage => stage == Stage::Load,
        }
    }

    /// Waits for all processes, and returns true in one of them.
    pub(crate) async fn synchronize_processes(&self) -> bool {
        self.executor.worker.shared.barrier.wait().await.is_leader()
    }

    /// Ends set-up, and waits for the start of the load.
    pub(crate) async fn start_load(&mut self) -> Result<(), PlanError> {
        let worker = self.executor.worker.clone();
        worker.shared.ready_process_count.fetch_add(1, Relaxed);
        if self.synchronize_processes().await {
            worker.shared.schedule_stages().map_err(|error| self.fail_run(error))?;
        }
        self.synchronize_processes().await;
        self.stage = Stage::Load;
        worker.timer.wait_until(worker.shared.load_start.load(Relaxed)).await;
        Ok(())
    }

    /// Calls [`Process::start_load`] after `operation_count` further operations, so that the load
    /// does not find all processes at the same step.
    pub(crate) fn start_load_after(&mut self, operation_count: u32) {
        self.stage = Stage::LeadIn(operation_count);
    }

    /// Makes this process a closed loop that starts at `fraction` of the timed window.
    pub(crate) async fn delay_closed_loop(&mut self, fraction: f64) {
        let Worker { shared, timer, .. } = &*self.executor.worker;
        let (start, end) = (shared.timed_start.load(Relaxed), shared.timed_end.load(Relaxed));
        self.is_open_loop = false;
        timer.wait_until(start + (end.saturating_sub(start) as f64 * fraction) as u64).await;
    }

    /// Ends the timed window for all processes.
    pub(crate) fn end_timed_window(&self) {
        self.executor.worker.shared.end_timed_window();
    }

    /// Takes the `result` of the load stage, and waits until all processes have left that stage.
    pub(crate) async fn finish_load(
        &mut self,
        result: Result<(), PlanError>,
    ) -> Result<(), PlanError> {
        self.stage = Stage::Verification;
        if result == Err(PlanError::Failed) {
            return result;
        }
        let shared = &self.executor.worker.shared;
        if self.synchronize_processes().await && shared.timed_end.load(Relaxed) == NEVER {
            shared.end_timed_window();
        }
        Ok(())
    }

    pub(crate) fn fail_run(&self, error: anyhow::Error) -> PlanError {
        self.executor.fail_run(error)
    }

    #[cold]
    fn handle_failed_call(&self, error: anyhow::Error) -> PlanError {
        if self.stage != Stage::Load || !self.get_plan().continues_after_failed_call {
            return self.fail_run(error);
        }
        self.executor.worker.shared.record_failed_call(error);
        PlanError::Detached
    }

    pub(crate) fn count_job(&self) {
        let worker = &self.executor.worker;
        let is_timed = worker.shared.get_interval_index(read_clock()).is_some();
        worker.recorder.borrow_mut().counts.job_count += u64::from(is_timed);
    }

    /// Makes a directory that other processes or runs may have made. `default_stripe_count` is
    /// the count that [`Layout::ParentDefault`] will name in it.
    pub(crate) async fn make_shared_directory(
        &mut self,
        path: &[u8],
        layout: Layout,
        default_stripe_count: i16,
    ) -> Result<(), PlanError> {
        let reply =
            self.issue(Operation::Mkdir(path, layout), Expected::SuccessOr(Errno::EEXIST)).await?;
        if reply.node.is_none() && self.executor.worker.shared.entries.is_some() {
            self.issue(Operation::Stat(path), Expected::Directory { inode: None }).await?;
        }
        if default_stripe_count != 1 {
            let result = self.executor.backend.set_default_stripe_count(path, default_stripe_count);
            result.map_err(|error| self.fail_run(error))?;
        }
        Ok(())
    }

    /// Executes `request` when it is due. An expected errno gives an empty reply, and an answer
    /// other than `expected` fails the run.
    #[inline]
    pub(crate) fn issue<'a>(
        &'a mut self,
        request: Request<'a>,
        expected: Expected,
    ) -> impl Future<Output = Result<Reply, PlanError>> {
        self.issue_as(request.get_kind(), request, expected)
    }

    /// As [`Process::issue`], but reports the operation under `kind`.
    pub(crate) async fn issue_as(
        &mut self,
        kind: OperationKind,
        request: Request<'_>,
        expected: Expected,
    ) -> Result<Reply, PlanError> {
        match &mut self.stage {
            Stage::LeadIn(0) => Box::pin(self.start_load()).await?,
            Stage::LeadIn(remaining_count) => *remaining_count -= 1,
            _ => {}
        }
        let scheduled_time =
            if self.stage == Stage::Load { Some(self.wait_for_schedule().await?) } else { None };
        let Executor { worker, backend } = &self.executor;
        let timing = scheduled_time.map(|scheduled_time| Timing {
            kind,
            scheduled_time,
            send_time: read_clock(),
        });
        if let Some((entries, timing)) = worker.shared.entries.as_ref().zip(timing) {
            return Box::pin(self.issue_in_fault_run(entries, request, expected, timing)).await;
        }
        let answer = backend
            .execute_request(request)
            .await
            .map_err(|error| self.handle_failed_call(error))?;
        let reply = self.executor.check_answer(request, expected, answer)?;
        if let Some(timing) = timing {
            worker.update_cross_server_fraction(reply.participant_count >= 2);
            self.executor.record_reply(timing, &reply, false);
        }
        Ok(reply)
    }

    /// Waits until the next operation is due, and returns the time from which its latency counts.
    #[inline]
    async fn wait_for_schedule(&mut self) -> Result<Nanoseconds, PlanError> {
        let worker = &*self.executor.worker;
        let get_end = || worker.shared.timed_end.load(Relaxed);
        if !self.is_open_loop {
            return Some(read_clock()).filter(|now| *now < get_end()).ok_or(PlanError::Finished);
        }
        while let scheduled_time = worker.take_scheduled_time()
            && scheduled_time < get_end()
        {
            worker.timer.wait_until(scheduled_time).await;
            if read_clock() < get_end() {
                return Ok(scheduled_time);
            }
            if worker.shared.get_interval_index(scheduled_time).is_some() {
                worker.recorder.borrow_mut().counts.unsent_count += 1;
            }
            if worker.shared.entries.is_some() {
                // Its servers are unknown. Counting it as isolated, with the time that it has
                // waited, cannot hide a stall.
                worker.update_offered(scheduled_time, |offered| {
                    offered.count += 1;
                    offered.isolated_count += 1;
                    offered
                        .isolated_latencies
                        .record_latency(get_end().saturating_sub(scheduled_time));
                });
            }
        }
        Err(PlanError::Finished)
    }

    /// Waits for an operation that needs a faulty server only for `FOREGROUND_TIMEOUT`.
    async fn issue_in_fault_run(
        &self,
        entries: &EntryTable,
        request: Request<'_>,
        expected: Expected,
        timing: Timing,
    ) -> Result<Reply, PlanError> {
        let Executor { worker, backend } = &self.executor;
        let faulty_servers = self.get_plan().faulty_servers;
        let avoids_faulty_servers = |servers: ShardSet| (servers & faulty_servers).is_empty();
        let is_isolated = avoids_faulty_servers(entries.predict_shards(request));
        worker.update_offered(timing.scheduled_time, |offered| offered.count += 1);
        if is_isolated {
            // A mkdir waits even if the file system selects a faulty server. Starting another job
            // instead would turn every operation of the process into a mkdir.
            let result = backend.execute_request(request).await;
            let answer = result.map_err(|error| self.fail_run(error))?;
            let reply = self.executor.check_answer(request, expected, answer)?;
            let is_isolated = !matches!(reply.node, Some(Node::Directory(new)) if !avoids_faulty_servers(new.shards));
            if is_isolated {
                worker.update_offered(timing.scheduled_time, |offered| offered.isolated_count += 1);
            } else {
                // A mkdir that was due during the fault may have been sent after it.
                worker.update_offered(timing.send_time, |offered| offered.misplaced_count += 1);
            }
            worker.update_cross_server_fraction(reply.participant_count >= 2);
            self.executor.record_reply(timing, &reply, is_isolated);
            return Ok(reply);
        }
        worker.background_task_count.update(|count| count + 1);
        let operation = request.map_paths(|path| path.to_vec());
        let executor = self.executor.clone();
        let task = spawn_local(executor.execute_detachable(operation, expected, timing));
        let detach_operation = async {
            let mut deadline = read_clock() + FOREGROUND_TIMEOUT;
            loop {
                worker.timer.wait_until(worker.timer.round_up(deadline)).await;
                if worker.shared.is_detaching.load(Relaxed) {
                    break;
                }
                deadline += FOREGROUND_TIMEOUT;
            }
            worker.recorder.borrow_mut().counts.background_count += 1;
        };
        let result = tokio::select! {
            biased;
            result = task => result.unwrap_or(Err(PlanError::Failed)),
            () = detach_operation => Err(PlanError::Detached),
        };
        worker.update_cross_server_fraction(
            result.map_or(timing.kind.is_change(), |reply| reply.participant_count >= 2),
        );
        result
    }
}

#[derive(Clone, Copy)]
struct Timing {
    /// The row of the report.
    kind: OperationKind,
    scheduled_time: Nanoseconds,
    send_time: Nanoseconds,
}

impl Executor {
    fn fail_run(&self, error: anyhow::Error) -> PlanError {
        self.worker.shared.cancellation.cancel_with_error(error);
        self.worker.shared.end_timed_window();
        PlanError::Failed
    }

    #[inline]
    fn check_answer(
        &self,
        request: Request<'_>,
        expected: Expected,
        answer: Answer,
    ) -> Result<Reply, PlanError> {
        let shared = &self.worker.shared;
        if !expected.is_satisfied_by(&answer) {
            shared.report_mismatch(expected.describe_mismatch(request, &answer));
            return Err(PlanError::Failed);
        }
        if let (Some(entries), Ok(reply)) = (&shared.entries, &answer) {
            entries.apply_reply(request, reply);
        }
        self.worker.progress_batch.count_operation(&shared.progress_counter);
        Ok(answer.unwrap_or_default())
    }

    #[inline]
    fn record_reply(&self, timing: Timing, reply: &Reply, is_isolated: bool) {
        let now = read_clock();
        let latency = now.saturating_sub(timing.scheduled_time);
        let sample = Sample {
            kind: timing.kind,
            latency,
            call_duration: now - timing.send_time,
            participant_count: reply.participant_count,
        };
        self.worker.record_completion(now, sample, is_isolated);
    }

    async fn execute_detachable(
        self,
        operation: Operation<Vec<u8>>,
        expected: Expected,
        timing: Timing,
    ) -> Result<Reply, PlanError> {
        let request = operation.map_paths(Vec::as_slice);
        let result = self.backend.execute_request(request).await;
        self.worker.background_task_count.update(|count| count - 1);
        let Ok(answer) = result else {
            self.worker.recorder.borrow_mut().counts.unanswered_count += 1;
            return Err(PlanError::Detached);
        };
        let reply = self.check_answer(request, expected, answer)?;
        self.record_reply(timing, &reply, false);
        Ok(reply)
    }
}
