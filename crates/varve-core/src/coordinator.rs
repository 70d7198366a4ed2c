//! A change on its coordinator, from the request to the reply.

use std::time::Duration;

use smallvec::SmallVec;
use varve_namespace::{
    Action, Plan, PlanContext, PlanError, PreconditionFailure, RemoteStateHints, Step,
    ValidationContext, plan_change,
};
use varve_proto::codec::decode_value;
use varve_proto::{
    ChangeBody, ChangeOutput, ChangeReply, Errno, MonotonicTime, Node, Permissions, Refusal,
    RequestId, ServerId, ServerMessage, ServerSet, Timestamp, TransactionId,
};
use varve_txn::coverage::record_mark;
use varve_txn::{Header, LockSet, Outcome, Release};

use crate::decision::Prepared;
use crate::latency::RequestTimer;
use crate::message::AbortReason;
use crate::placement::Placer;
use crate::session::check_request_id;
use crate::task::Task;
use crate::{ConnectionId, ProtocolError, RequestRecord, Server, TransactionRecord};

/// Copies of one request that wait for its answer. Older ones are forgotten beyond this count.
const MAX_COPY_COUNT: usize = 1024;
const FIRST_BACKOFF: Duration = Duration::from_micros(250);
const MAX_BACKOFF: Duration = Duration::from_millis(50);

pub(crate) struct ChangeTask {
    id: RequestId,
    digest: u64,
    pub(crate) body: ChangeBody,
    pub(crate) facts: RemoteStateHints,
    first_time: Timestamp,
    pub(crate) deadline: MonotonicTime,
    pub(crate) retry_count: u32,
    /// The refusal that aborted the last attempt, and its sender.
    refusal: Option<(ServerId, AbortReason)>,
}

/// A request that has no answer yet.
pub(crate) struct RunningRequest {
    /// A copy arrived after the ID expired. It gets `Expired`, but only once the attempt has ended,
    /// because that answer promises that nothing takes effect later.
    pub(crate) is_expired: bool,
    /// The request has one copy, which came as `ChangeWithLease`.
    pub(crate) requests_lease: bool,
    pub(crate) digest: u64,
    /// The connection and tag of each copy.
    pub(crate) copies: SmallVec<[(ConnectionId, u64); 1]>,
    /// `None` if the request arrived before a restart.
    pub(crate) timer: Option<RequestTimer>,
}

type Answer = Result<ChangeReply, Refusal>;

fn create_response(tag: u64, answer: Answer) -> ServerMessage {
    match answer {
        Ok(reply) => ServerMessage::Changed { tag, reply },
        Err(refusal) => ServerMessage::Refused { tag, refusal },
    }
}

impl Server {
    pub(crate) fn receive_change(
        &mut self,
        connection: ConnectionId,
        tag: u64,
        id: RequestId,
        bytes: &[u8],
        requests_lease: bool,
    ) -> Result<(), ProtocolError> {
        let mut body: ChangeBody = decode_value(bytes)?;
        check_request_id(id)?;
        self.activity.count_change(&body.credentials, &body.change);
        self.admit_caller(connection, &mut body.credentials)?;
        if body.change.get_coordinator() != self.id {
            return Err(ProtocolError::WrongServer(self.id));
        }
        if let Some((directory, name)) = body.change.get_released_entry() {
            self.leases.release_entry(connection, directory.inode, name.get_hash());
        }
        let digest = RequestRecord::compute_digest(bytes);
        let answer = match self.running_requests.get_mut(&id) {
            Some(running) if running.digest == digest => {
                record_mark("duplicate_joined_running_request");
                running
                    .copies
                    .retain(|(connection, _)| self.outbox.is_client_connected(*connection));
                if running.copies.len() == MAX_COPY_COUNT {
                    running.copies.remove(0);
                }
                running.copies.push((connection, tag));
                running.requests_lease = false;
                running.is_expired = self.sessions.find_answer(id, digest, self.now.monotonic)
                    == Some(Err(Refusal::Expired));
                return Ok(());
            }
            Some(_) => Some(Err(Refusal::ArgumentMismatch)),
            None => self.sessions.find_answer(id, digest, self.now.monotonic),
        };
        if let Some(answer) = answer {
            record_mark(if answer.is_ok() {
                "duplicate_got_stored_reply"
            } else {
                "request_id_refused"
            });
            self.outbox.send_to_client(connection, &create_response(tag, answer), Release::Durable);
            return Ok(());
        }
        let timer = Some(RequestTimer::from_change(&body.change, self.now.monotonic));
        self.running_requests.insert(
            id,
            RunningRequest {
                is_expired: false,
                requests_lease,
                digest,
                copies: [(connection, tag)].into(),
                timer,
            },
        );
        let (first_time, deadline) =
            (self.now.wall, self.now.monotonic + self.settings.request_timeout);
        let facts = RemoteStateHints::default();
        self.attempt_change(Box::new(ChangeTask {
            id,
            digest,
            body,
            facts,
            first_time,
            deadline,
            retry_count: 0,
            refusal: None,
        }));
        Ok(())
    }

    /// Answers every copy of the running request `id`.
    #[inline]
    pub(crate) fn answer_request(&mut self, id: RequestId, answer: Answer, release: Release) {
        self.send_change_answer(id, answer, release, None);
    }

    /// Answers the request of `record`, if any. Call in the step that applies `record`.
    #[inline]
    pub(crate) fn answer_commit(&mut self, record: &TransactionRecord, release: Release) {
        if let Some((request, reply)) = record.get_reply() {
            self.send_change_answer(request.id, Ok(reply), release, Some(record));
        }
    }

    #[inline]
    fn send_change_answer(
        &mut self,
        id: RequestId,
        answer: Answer,
        release: Release,
        applied_record: Option<&TransactionRecord>,
    ) {
        if let Ok(reply) = answer {
            self.counters.change_count += 1;
            self.counters.cross_server_change_count +=
                u64::from(reply.result.is_ok() && reply.participant_count > 1);
        }
        let Some(running) = self.running_requests.remove(&id) else { return };
        if let Some(timer) = running.timer {
            self.record_reply(timer, answer.map_or(1, |reply| reply.participant_count), release);
        }
        let (answer, release) = match running.is_expired {
            true => (Err(Refusal::Expired), Release::Durable),
            false => (answer, release),
        };
        for (connection, tag) in running.copies {
            let response = if running.requests_lease
                && let (Ok(reply), Some(record)) = (answer, applied_record)
                && let Some(parent_permissions) = self.grant_new_entry(connection, record)
            {
                ServerMessage::ChangedWithLease { tag, reply, parent_permissions }
            } else {
                create_response(tag, answer)
            };
            self.outbox.send_to_client(connection, &response, release);
        }
    }

    /// Grants the entry that `record` has made, if it is a mkdir. Returns the parent's permissions.
    ///
    /// Nothing has run since `record` was applied, so no other transaction holds the entry or the
    /// parent's permissions. A stored reply has no such guarantee, and never carries a grant.
    fn grant_new_entry(
        &mut self,
        connection: ConnectionId,
        record: &TransactionRecord,
    ) -> Option<Permissions> {
        let mut updates = record.iterate_updates(self.id);
        let Some(Action::SetEntry {
            directory,
            name,
            old: None,
            new: Some(Node::Directory(_)),
            ..
        }) = updates.next()
        else {
            return None;
        };
        let permissions = self.namespace.get_stripe(directory).ok()?.permissions;
        let is_granted = self.leases.grant_entry(
            connection,
            directory.inode,
            name.get_hash(),
            self.now.monotonic,
        );
        is_granted.then_some(permissions).inspect(|_| record_mark("granted_with_mkdir"))
    }

    pub(crate) fn refuse_change(&mut self, task: &ChangeTask, server: ServerId) {
        self.answer_request(task.id, Err(Refusal::Unavailable { server }), Release::Now);
    }

    pub(crate) fn resume_change(&mut self, task: Box<ChangeTask>) {
        // The request may have been acknowledged, or its session closed, during the wait.
        match self.sessions.find_answer(task.id, task.digest, self.now.monotonic) {
            Some(answer) => self.answer_request(task.id, answer, Release::Durable),
            None => self.attempt_change(task),
        }
    }

    fn attempt_change(&mut self, task: Box<ChangeTask>) {
        let context = PlanContext {
            id: self.engine.get_next_id(),
            time: self.now.wall,
            validation: ValidationContext {
                caller: &task.body.credentials,
                is_full: self.membership.is_full(self.id),
            },
            facts: &task.facts,
            placement: &mut Placer {
                server: self.id,
                membership: &self.membership,
                window_usage: self.engine.get_window_usage(),
                now: self.now.monotonic,
                peer_timeout: self.settings.peer_timeout,
                random: &mut self.random,
            },
        };
        let Plan { result, steps, locks } =
            plan_change(&mut self.namespace, context, &task.body.change);
        if let Some(conflict) = self.locks.find_conflict(&locks, self.now.monotonic) {
            let deadline = task.deadline;
            return match self.find_blocking_server(&conflict, deadline) {
                Some(server) => self.refuse_change(&task, server),
                None => self.wait_for_lock(Task::Change(task), &conflict, deadline),
            };
        }
        let result = match result {
            Ok(output) => Ok(output),
            Err(PlanError::Errno(errno)) => Err(errno),
            Err(PlanError::Miss(key)) => return self.wait_for_load(Task::Change(task), key),
            Err(PlanError::Unavailable(server)) => return self.refuse_change(&task, server),
            Err(PlanError::RankTooLow { moved, rank }) => {
                return self.start_repair(task, moved, rank);
            }
        };
        let participants =
            steps.iter().fold(ServerSet::from(self.id), |servers, step| servers | step.servers);
        let header = match self.engine.create_header(participants) {
            Ok(header) => header,
            // A refusal would discard what earlier attempts learned, and they occupy the window too.
            Err(server) if task.retry_count > 0 => return self.retry_change(task, server),
            Err(server) => return self.refuse_change(&task, server),
        };
        let record = self.create_record(&task, header, steps, result);
        if let Some(wait) =
            self.leases.revoke_for_record(&record, self.id, self.now.monotonic, &mut self.outbox)
        {
            if self.now.monotonic >= task.deadline {
                return self.refuse_change(&task, self.id);
            }
            let waiter = self.tasks.suspend_task(Task::Change(task), wait.deadline);
            return self.leases.add_waiter(&wait, waiter);
        }
        if record.is_local() {
            self.commit_local(&record, &locks);
        } else {
            self.outbox.append_transaction(&record);
            self.hold_prepared(record, locks, Some(task));
        }
    }

    #[inline]
    fn create_record(
        &self,
        task: &ChangeTask,
        header: Header,
        steps: Vec<Step>,
        result: Result<ChangeOutput, Errno>,
    ) -> TransactionRecord {
        TransactionRecord {
            header,
            time: self.now.wall,
            age: self.now.wall.0.wrapping_sub(task.first_time.0),
            request: Some(RequestRecord { id: task.id, digest: task.digest, result }),
            caller: task.body.credentials.clone(),
            steps,
        }
    }

    /// Ends a change with `errno`, which is logged like a success so that a retry gets it too.
    pub(crate) fn fail_change(&mut self, task: &ChangeTask, errno: Errno) {
        let record = self.create_record(task, self.create_local_header(), Vec::new(), Err(errno));
        self.commit_local(&record, &LockSet::default());
    }

    pub(crate) fn create_local_header(&self) -> Header {
        Header { id: self.engine.get_next_id(), participants: self.id.into(), witness: None }
    }

    pub(crate) fn handle_refusal(&mut self, peer: ServerId, id: TransactionId, cause: AbortReason) {
        let Some(prepared) = self.engine.get_prepared(id) else { return };
        if let Some(task) = &mut prepared.task {
            task.refusal = Some((peer, cause));
        }
        self.engine.learn_outcome(id, Outcome::Abort, &mut self.outbox);
    }

    /// Continues a change whose transaction was aborted. No other task has run since its unlock.
    pub(crate) fn handle_abort(&mut self, prepared: Prepared) {
        let Prepared { record, task, .. } = prepared;
        let blocker =
            (record.header.participants - self.membership.reachable).get_first().unwrap_or(self.id);
        let Some(mut task) = task else {
            // The arguments were lost in a restart. The client sends them again.
            if let Some(request) = &record.request {
                self.answer_request(
                    request.id,
                    Err(Refusal::Unavailable { server: blocker }),
                    Release::Now,
                );
            }
            return;
        };
        let (peer, step_index, failure) = match task.refusal.take() {
            Some((peer, AbortReason::PreconditionFailure { step_index, failure }))
                if step_index < record.steps.len() =>
            {
                (peer, step_index, failure)
            }
            Some((_, AbortReason::Busy { server })) => return self.retry_change(task, server),
            Some((peer, _)) => return self.retry_change(task, peer),
            None => return self.retry_change(task, blocker),
        };
        if let Some(errno) = task.facts.record_precondition_failure(
            &record.steps,
            step_index,
            peer,
            self.id,
            failure,
        ) {
            return self.fail_change(&task, errno);
        }
        record_mark("replanned_after_precondition_failure");
        match (failure, &record.steps[step_index].action) {
            (PreconditionFailure::RankTooLow { rank }, Action::MoveDirectory { directory, .. }) => {
                self.start_repair(task, directory.inode, rank)
            }
            _ => self.replan_change(task, peer),
        }
    }

    /// Plans again at once, unless facts keep changing.
    pub(crate) fn replan_change(&mut self, mut task: Box<ChangeTask>, blocker: ServerId) {
        if task.retry_count >= 3 {
            return self.retry_change(task, blocker);
        }
        task.retry_count += 1;
        self.resume_change(task);
    }

    /// Plans again after a randomized exponential backoff, or reports `blocker` at the deadline.
    fn retry_change(&mut self, mut task: Box<ChangeTask>, blocker: ServerId) {
        if self.now.monotonic >= task.deadline || !self.membership.reachable.contains(blocker) {
            return self.refuse_change(&task, blocker);
        }
        let backoff = (FIRST_BACKOFF * (1 << task.retry_count.min(10))).min(MAX_BACKOFF);
        task.retry_count += 1;
        self.tasks.suspend_task(
            Task::Change(task),
            self.now.monotonic + backoff.mul_f32(0.5 + self.random.f32()),
        );
    }
}
