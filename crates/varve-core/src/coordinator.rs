//! A change on its coordinator, from the request to the reply.

use std::time::Duration;

use smallvec::SmallVec;
use varve_namespace::{
    Action, Plan, PlanContext, PlanError, PreconditionFailure, RemoteStateHints, Step, StoreKey,
    ValidationContext, plan_change,
};
use varve_proto::{
    Change, ChangeBody, ChangeOutput, ChangeReply, Errno, LeaseRequest, LeaseScope, MonotonicTime,
    Refusal, RequestId, ShardId, ShardMessage, ShardSet, Timestamp, TransactionId,
};
use varve_txn::coverage::record_mark;
use varve_txn::{Conflict, Decision, Header, LockSet, Outcome, PrefetchStage, SendPolicy, SlabMap};

use crate::admission::{Admission, Verdict};
use crate::context::Context;
use crate::database::Prepared;
use crate::latency::RequestTimer;
use crate::lease::{EncodedLeaseUpdate, GrantBuilder};
use crate::message::{AbortReason, ForwardedLeaseRequest};
use crate::placement::Placer;
use crate::quarantine::{begin_request, end_request};
use crate::quota::{QuotaVerdict, add_initial_allowance, admit_change, wait_for_round};
use crate::rank_update::RankUpdateTask;
use crate::session::Sessions;
use crate::snapshot::{find_hold_deadline, wait_for_release};
use crate::target_queue::TargetQueues;
use crate::task::Task;
use crate::{AdmissionSettings, ConnectionId, PeerMessage, RequestRecord, TransactionRecord};

/// Bound on `RunningRequest::reply_targets`. Beyond it, the oldest target is dropped.
const MAX_REPLY_TARGET_COUNT: usize = 1024;
const FIRST_BACKOFF: Duration = Duration::from_micros(250);
const MAX_BACKOFF: Duration = Duration::from_millis(50);

pub(crate) struct ChangeTask {
    pub(crate) id: RequestId,
    digest: u64,
    pub(crate) body: ChangeBody,
    pub(crate) hints: RemoteStateHints,
    pub(crate) first_time: Timestamp,
    /// The client whose turns it uses, and its memory, in the queues of `Admission`.
    pub(crate) connection: ConnectionId,
    pub(crate) byte_count: usize,
    /// When it last entered such a queue.
    pub(crate) queue_time: MonotonicTime,
    /// The participant in whose queue it has waited. No other's limit applies to it then, or a change
    /// with many participants would starve.
    pub(crate) awaited_participant: Option<ShardId>,
    /// The participants of the current attempt that have not voted.
    missing_voters: ShardSet,
    pub(crate) deadline: MonotonicTime,
    pub(crate) retry_count: u32,
    /// The participant that aborted the last attempt, and its reason.
    abort_vote: Option<(ShardId, AbortReason)>,
    /// What the participants of the current attempt have granted.
    lease_updates: Vec<EncodedLeaseUpdate>,
}

impl ChangeTask {
    #[inline]
    fn new(context: &Context, request: ChangeRequest) -> Box<Self> {
        let ChangeRequest { connection, id, digest, body, byte_count, .. } = request;
        let now = context.now.monotonic;
        Box::new(Self {
            id,
            digest,
            body,
            hints: RemoteStateHints::default(),
            first_time: context.now.wall,
            connection,
            byte_count,
            queue_time: now,
            awaited_participant: None,
            missing_voters: ShardSet::EMPTY,
            deadline: now + context.settings.request_timeout,
            retry_count: 0,
            abort_vote: None,
            lease_updates: Vec::new(),
        })
    }

    #[inline]
    fn create_record(
        &self,
        time: Timestamp,
        header: Header,
        steps: Vec<Step>,
        result: Result<ChangeOutput, Errno>,
    ) -> TransactionRecord {
        TransactionRecord {
            header,
            time,
            age: time.0.wrapping_sub(self.first_time.0),
            request: Some(RequestRecord { id: self.id, digest: self.digest, result }),
            caller: self.body.credentials.clone(),
            steps,
        }
    }
}

/// A client's change, after its checks and root squash.
pub(crate) struct ChangeRequest {
    pub(crate) connection: ConnectionId,
    pub(crate) tag: u64,
    pub(crate) id: RequestId,
    pub(crate) digest: u64,
    pub(crate) body: ChangeBody,
    pub(crate) lease: Option<LeaseRequest>,
    pub(crate) byte_count: usize,
}

/// A request that has no reply yet.
struct RunningRequest {
    /// A duplicate arrived after the ID expired. It gets `Expired` only once the attempt has ended,
    /// because that reply guarantees that the request has no later effect.
    is_expired: bool,
    /// `None` once a duplicate has arrived: a renewal may be older than that.
    lease: Option<LeaseRequest>,
    digest: u64,
    /// The connection and tag of the request and of each duplicate.
    reply_targets: SmallVec<[(ConnectionId, u64); 1]>,
    /// `None` if the request arrived before a restart.
    timer: Option<RequestTimer>,
    /// The arguments of such a request, from a duplicate. It runs if the restored attempt aborts.
    retry_task: Option<Box<ChangeTask>>,
}

/// Executes each request at most once: its ID is in `running_requests` until `sessions` has its reply.
pub(crate) struct Coordinator {
    pub(crate) sessions: Sessions,
    pub(crate) admission: Admission,
    running_requests: SlabMap<RequestId, RunningRequest>,
    target_queues: TargetQueues,
    /// See [`Self::fence_connections`].
    last_fenced_connection: ConnectionId,
    /// For placement and backoff.
    random: fastrand::Rng,
}

type ChangeResult = Result<ChangeReply, Refusal>;

fn create_response(tag: u64, result: ChangeResult) -> ShardMessage {
    match result {
        Ok(reply) => ShardMessage::Changed { tag, reply },
        Err(refusal) => ShardMessage::Refused { tag, refusal },
    }
}

impl Coordinator {
    pub(crate) fn new(sessions: Sessions, settings: AdmissionSettings, seed: u64) -> Self {
        Self {
            sessions,
            admission: Admission::new(settings),
            running_requests: SlabMap::default(),
            target_queues: TargetQueues::default(),
            last_fenced_connection: ConnectionId(0),
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Refuses the waiting changes of each connection up to `last_connection`, once that has ended.
    /// They include those of evicted clients. Other clients send theirs again.
    pub(crate) fn fence_connections(&mut self, last_connection: ConnectionId) {
        self.last_fenced_connection = last_connection;
    }

    #[inline]
    pub(crate) fn prefetch_request(&self, id: RequestId, stage: PrefetchStage) {
        self.running_requests.prefetch_key(&id, stage);
        self.sessions.prefetch_slot(id, stage);
    }

    pub(crate) fn get_running_count(&self) -> usize {
        self.running_requests.len()
    }

    /// Makes retries of `request`, whose transaction is in doubt after a restart, wait for it.
    pub(crate) fn restore_running_request(&mut self, request: &RequestRecord) {
        let running = RunningRequest {
            is_expired: false,
            lease: None,
            digest: request.digest,
            reply_targets: SmallVec::new(),
            timer: None,
            retry_task: None,
        };
        self.running_requests.insert_new(request.id, running);
    }

    /// With `is_paused`, a new change is queued whatever the limit.
    #[inline]
    pub(crate) fn receive_change(
        &mut self,
        context: &mut Context,
        mut request: ChangeRequest,
        is_paused: bool,
    ) {
        let ChangeRequest { connection, tag, id, digest, .. } = request;
        let result = match self.running_requests.get_mut(&id) {
            Some(running) if running.digest == digest => {
                record_mark("duplicate_joined_running_request");
                running
                    .reply_targets
                    .retain(|(connection, _)| context.outbox.is_client_connected(*connection));
                if running.reply_targets.len() == MAX_REPLY_TARGET_COUNT {
                    running.reply_targets.remove(0);
                }
                running.reply_targets.push((connection, tag));
                running.lease = None;
                running.is_expired = self.sessions.find_result(id, digest, context.now.monotonic)
                    == Some(Err(Refusal::Expired));
                if running.timer.is_none() {
                    running.retry_task = Some(ChangeTask::new(context, request));
                }
                return;
            }
            Some(_) => Some(Err(Refusal::ArgumentMismatch)),
            None => self.sessions.find_result(id, digest, context.now.monotonic),
        };
        if let Some(result) = result {
            record_mark(if result.is_ok() {
                "duplicate_got_stored_reply"
            } else {
                "request_id_refused"
            });
            context.outbox.send_to_client(
                connection,
                &create_response(tag, result),
                SendPolicy::AfterSync,
            );
            return;
        }
        let timer = Some(RequestTimer::from_change(&request.body.change, context.now.monotonic));
        self.running_requests.insert_new(
            id,
            RunningRequest {
                is_expired: false,
                lease: request.lease.take(),
                digest,
                reply_targets: [(connection, tag)].into(),
                timer,
                retry_task: None,
            },
        );
        let task = ChangeTask::new(context, request);
        if !is_paused && self.admission.try_admit() {
            self.attempt_change(context, task);
        } else if self.check_queue(context, &task, None) {
            self.admission.enqueue_new(task, context.now.monotonic);
        }
    }

    /// Grants the keys that `record` writes on this shard. Returns them with the reply target.
    #[inline]
    fn collect_grants<'a>(
        &self,
        context: &'a mut Context,
        record: &TransactionRecord,
    ) -> Option<(GrantBuilder<'a>, ConnectionId, u64)> {
        let running = self.running_requests.get(&record.request.as_ref()?.id)?;
        let lease = running.lease.as_ref()?;
        let (connection, tag) = running.reply_targets[0];
        let mut builder = GrantBuilder::new(context, connection, lease.scope)?;
        builder.add_record(record, &lease.released_grants);
        Some((builder, connection, tag))
    }

    #[inline]
    fn commit_local(&mut self, context: &mut Context, record: &TransactionRecord, locks: &LockSet) {
        let grants =
            self.collect_grants(context, record).and_then(|(mut builder, connection, tag)| {
                Some((
                    connection,
                    ShardMessage::Leased { tag: Some(tag), update: builder.take_update()? },
                ))
            });
        context.database.commit_local(record, locks, &mut context.outbox);
        self.admission.add_local_commit(context.outbox.get_end_position(), context.now.monotonic);
        if let Some((connection, message)) = grants {
            context.outbox.send_to_client(connection, &message, SendPolicy::AfterSync);
        }
        self.complete_commit(context, record, SendPolicy::AfterSync);
    }

    /// Applies a commit, or plans again after an abort. The transaction has just been unlocked.
    #[inline]
    pub(crate) fn handle_decision(
        &mut self,
        context: &mut Context,
        decision: Decision<Box<Prepared>>,
    ) {
        let Decision { outcome, payload: mut prepared } = decision;
        if let Some(task) = &prepared.task {
            self.admission.record_outcome(task.missing_voters);
        }
        if outcome == Outcome::Abort {
            return self.handle_abort(context, *prepared);
        }
        // The commit point has passed: the record is durable on every participant.
        let mut policy = SendPolicy::Immediate;
        if let Some((builder, connection, tag)) = self.collect_grants(context, &prepared.record) {
            policy = builder.send_before_reply(tag);
            for update in prepared.task.iter_mut().flat_map(|task| task.lease_updates.drain(..)) {
                record_mark("lease_update_relayed");
                context.outbox.write_to_client(
                    connection,
                    |output| update.append_message(tag, output),
                    policy,
                );
            }
        }
        context.database.apply_commit(&prepared);
        self.complete_commit(context, &prepared.record, policy);
    }

    /// Stores and sends the reply of `record`. No other task has run since `record` was applied.
    #[inline]
    fn complete_commit(
        &mut self,
        context: &mut Context,
        record: &TransactionRecord,
        policy: SendPolicy,
    ) {
        if let Some((request, reply)) = record.get_reply() {
            self.sessions.store_reply(request.id, Some((request.digest, reply)));
            self.target_queues.release_target(request.id, &record.steps, &mut context.tasks);
            let topology = context.database.engine.get_topology();
            let participant_count = topology.count_servers(record.header.participants);
            self.complete_request(
                context,
                request.id,
                Ok(ChangeReply { participant_count, ..reply }),
                policy,
            );
        }
    }

    /// Sends `result` to every reply target of the running request `id`.
    #[inline]
    fn complete_request(
        &mut self,
        context: &mut Context,
        id: RequestId,
        result: ChangeResult,
        policy: SendPolicy,
    ) {
        if let Ok(reply) = result {
            context.counters.change_count += 1;
            context.counters.cross_server_change_count +=
                u64::from(reply.result.is_ok() && reply.participant_count > 1);
        }
        self.target_queues.release_target(id, &[], &mut context.tasks);
        let Some(running) = self.running_requests.remove(&id) else { return };
        if let Some(timer) = running.timer {
            context.record_reply(timer, result.map_or(1, |reply| reply.participant_count), policy);
        }
        let (result, policy) = if running.is_expired {
            (Err(Refusal::Expired), SendPolicy::AfterSync)
        } else {
            (result, policy)
        };
        for (connection, tag) in running.reply_targets {
            let response = create_response(tag, result);
            context.outbox.send_to_client(connection, &response, policy);
        }
    }

    pub(crate) fn refuse_change(
        &mut self,
        context: &mut Context,
        task: &ChangeTask,
        shard: ShardId,
    ) {
        self.complete_request(
            context,
            task.id,
            Err(Refusal::Unavailable { shard }),
            SendPolicy::Immediate,
        );
    }

    /// Notes that `peer` has voted on transaction `sequence`, before the engine handles the vote.
    #[inline]
    pub(crate) fn record_vote(&mut self, context: &mut Context, peer: ShardId, sequence: u64) {
        let id = TransactionId { coordinator: context.id, sequence };
        if let Some(prepared) = context.database.engine.get_prepared(id)
            && let Some(task) = &mut prepared.task
        {
            let (voters, now) = (prepared.record.header.get_voters(), context.now.monotonic);
            self.admission.record_vote(peer, voters, &mut task.missing_voters, prepared.since, now);
        }
    }

    /// Starts or refuses one queued change whose wait is over. Returns whether there was one.
    pub(crate) fn run_queued_change(&mut self, context: &mut Context) -> bool {
        match self.admission.pop_change(context) {
            Some((task, Verdict::Start)) => self.continue_change(context, task),
            Some((task, Verdict::Refuse(peer))) => self.refuse_change(context, &task, peer),
            None => return false,
        }
        true
    }

    /// Refuses `task` if no successor of the unreachable `peer` is expected.
    fn wait_for_failover(&mut self, context: &mut Context, task: Box<ChangeTask>, peer: ShardId) {
        if context.now.monotonic < context.membership.get_failover_deadline(peer) {
            self.wait_for_participant(context, task, peer);
        } else {
            self.refuse_change(context, &task, peer);
        }
    }

    fn wait_for_participant(
        &mut self,
        context: &mut Context,
        task: Box<ChangeTask>,
        peer: ShardId,
    ) {
        self.target_queues.release_target(task.id, &[], &mut context.tasks);
        if self.check_queue(context, &task, Some(peer)) {
            self.admission.enqueue_for_participant(peer, task, context.now.monotonic);
        }
    }

    /// Returns whether the queue for `peer`, or the shard's own, takes `task`. If not, refuses it.
    fn check_queue(
        &mut self,
        context: &mut Context,
        task: &ChangeTask,
        peer: Option<ShardId>,
    ) -> bool {
        let result = self.admission.check_capacity(peer, task.connection, context.now.monotonic);
        if let Err(refusal) = result {
            record_mark("refused_for_full_queue");
            context.counters.queue_refusal_count += 1;
            self.complete_request(context, task.id, Err(refusal), SendPolicy::Immediate);
        }
        result.is_ok()
    }

    fn wait_for_lock(&mut self, context: &mut Context, task: Box<ChangeTask>, conflict: &Conflict) {
        let mut wake_time = task.deadline;
        if let Some(shard) = context.find_blocking_shard(conflict, task.deadline) {
            return self.refuse_change(context, &task, shard);
        } else if self.target_queues.is_head(task.id) {
            // The changes behind it may not need this key, so they do not wait for a stuck holder.
            match conflict.first_holder.since + context.get_drain_timeout() {
                time if context.now.monotonic < time => wake_time = wake_time.min(time),
                _ => self.target_queues.release_target(task.id, &[], &mut context.tasks),
            }
        }
        context.wait_for_lock(Task::Change(task), conflict, wake_time);
    }

    pub(crate) fn resume_change(&mut self, context: &mut Context, task: Box<ChangeTask>) {
        if self.admission.may_resume() {
            self.continue_change(context, task);
        } else {
            self.admission.enqueue_resumed(task, context.now.monotonic);
        }
    }

    fn continue_change(&mut self, context: &mut Context, task: Box<ChangeTask>) {
        // The request may have been acknowledged, or its session closed, during the wait.
        match self.sessions.find_result(task.id, task.digest, context.now.monotonic) {
            Some(result) => self.complete_request(context, task.id, result, SendPolicy::AfterSync),
            None => self.attempt_change(context, task),
        }
    }

    #[inline]
    fn attempt_change(&mut self, context: &mut Context, task: Box<ChangeTask>) {
        if !begin_request(context, &task.body.credentials, || Some(task.digest)) {
            return self.fail_change(context, &task, Errno::EIO);
        }
        self.run_attempt(context, task);
        end_request(context);
    }

    fn run_attempt(&mut self, context: &mut Context, mut task: Box<ChangeTask>) {
        if task.connection.0 <= self.last_fenced_connection.0
            && !context.outbox.is_client_connected(task.connection)
        {
            record_mark("change_of_fenced_connection_refused");
            return self.refuse_change(context, &task, context.id);
        } else if let Some(deadline) = find_hold_deadline(context) {
            return wait_for_release(context, Task::Change(task), deadline);
        }
        if let Some(target) = self.target_queues.find_claimed_target(&task) {
            if context.now.monotonic >= task.deadline {
                return self.refuse_change(context, &task, context.id);
            }
            return self.target_queues.enqueue_change(target, task, &mut context.tasks);
        }
        let plan_context = PlanContext {
            id: context.database.engine.get_next_id(),
            time: context.now.wall,
            active_version: context.active_version,
            validation: ValidationContext {
                caller: &task.body.credentials,
                is_full: context.membership.is_full(context.id),
                is_repair: false,
            },
            hints: &task.hints,
            placement: &mut Placer {
                shard: context.id,
                membership: &context.membership,
                topology: context.database.engine.get_topology(),
                window_usage: context.database.engine.get_window_usage(),
                random: &mut self.random,
            },
        };
        let Plan { growth, result, steps, locks } =
            plan_change(&mut context.database.namespace, plan_context, &task.body.change);
        if let Some(conflict) = context.database.locks.find_conflict(&locks, context.now.monotonic)
        {
            return self.wait_for_lock(context, task, &conflict);
        }
        let mut result = match result {
            Ok(output) => Ok(output),
            Err(PlanError::Errno(errno)) => Err(errno),
            Err(PlanError::Miss(key)) => {
                let further_keys = list_missing_batch_keys(context, &task.body.change);
                return context.wait_for_loads(Task::Change(task), key, further_keys);
            }
            Err(PlanError::Unavailable(shard)) => {
                return self.wait_for_failover(context, task, shard);
            }
            Err(PlanError::RankTooLow { moved, parent, rank }) => {
                self.target_queues.release_target(task.id, &[], &mut context.tasks);
                return RankUpdateTask::start_update(context, self, task, moved, parent, rank);
            }
        };
        let participants =
            steps.iter().fold(ShardSet::from(context.id), |shards, step| shards | step.shards);
        let header = match context.database.engine.create_header(participants) {
            Ok(header) => header,
            Err(shard) if !context.membership.is_reachable(shard) => {
                return self.wait_for_failover(context, task, shard);
            }
            // A refusal would discard what earlier attempts learned, and they occupy the window too.
            Err(shard) if task.retry_count > 0 => {
                record_mark("replan_waited_for_window");
                return self.retry_change(context, task, shard);
            }
            Err(shard) => return self.refuse_change(context, &task, shard),
        };
        if let Some(peer) = self.admission.find_full_participant(&task, header.get_voters()) {
            return self.wait_for_participant(context, task, peer);
        }
        let output = result.as_mut().ok().filter(|_| participants.len() == 1);
        let allowed_file =
            output.and_then(|it| add_initial_allowance(context, &task.body.change, growth, it));
        let mut record = task.create_record(context.now.wall, header, steps, result);
        if let Some(wait) = context.revoke_leases(&record) {
            if context.now.monotonic >= task.deadline {
                return self.refuse_change(context, &task, context.id);
            }
            self.target_queues.claim_target(&task);
            return context.wait_for_revocation(Task::Change(task), &wait);
        }
        match growth.map(|it| admit_change(context, &it, record.is_local(), task.deadline)) {
            None | Some(QuotaVerdict::Admit) => {}
            Some(QuotaVerdict::Refuse) => return self.fail_change(context, &task, Errno::EDQUOT),
            Some(QuotaVerdict::Wait) if context.now.monotonic >= task.deadline => {
                return self.refuse_change(context, &task, context.id);
            }
            Some(QuotaVerdict::Wait) => {
                let deadline = task.deadline;
                return wait_for_round(context, Task::Change(task), deadline);
            }
        }
        if record.is_local() {
            self.commit_local(context, &record, &locks);
            if let Some(inode) = allowed_file {
                context
                    .database
                    .namespace
                    .reserve_size(inode, varve_proto::INITIAL_ALLOWANCE_BYTES);
            }
        } else {
            record.set_epoch(context.database.namespace.get_snapshot_epoch());
            task.missing_voters = header.get_voters();
            self.admission.add_transaction(task.missing_voters, context.now.monotonic);
            self.ship_transaction(context, task.id, &record);
            context.database.add_prepared(record, locks, Some(task), &mut context.outbox);
        }
    }

    /// Appends and ships `record`, with each participant's part of the lease request.
    #[inline]
    fn ship_transaction(&self, context: &mut Context, id: RequestId, record: &TransactionRecord) {
        let lease = self.running_requests.get(&id).and_then(|running| {
            Some((running.lease.as_ref()?, context.leases.find_client(running.reply_targets[0].0)?))
        });
        let messages = record.header.get_voters().iter().filter_map(|peer| {
            let (LeaseRequest { scope, released_grants }, client) = lease?;
            let peer_grants = released_grants.iter().filter(|grant| grant.shard == peer);
            let request =
                LeaseRequest { scope: *scope, released_grants: peer_grants.copied().collect() };
            let sets_entry = || {
                record.iterate_updates(peer).any(|action| matches!(action, Action::SetEntry { .. }))
            };
            if *scope == LeaseScope::Directories
                && request.released_grants.is_empty()
                && !sets_entry()
            {
                return None;
            }
            let sequence = record.header.id.sequence;
            Some((
                peer,
                PeerMessage::LeaseRequest(ForwardedLeaseRequest { sequence, client, request }),
            ))
        });
        let (engine, outbox) = (&mut context.database.engine, &mut context.outbox);
        let is_tentative = outbox.is_shipping_tentative && engine.reserve_next_id(outbox);
        outbox.ship_transaction(record, is_tentative, messages);
        if is_tentative {
            engine.send_proof(&record.header, outbox);
        }
    }

    /// Ends a change with `errno`, which is logged like a success so that a retry gets it too.
    pub(crate) fn fail_change(&mut self, context: &mut Context, task: &ChangeTask, errno: Errno) {
        let header = context.database.create_local_header();
        let record = task.create_record(context.now.wall, header, Vec::new(), Err(errno));
        self.commit_local(context, &record, &LockSet::default());
    }

    /// Continues a change whose transaction was aborted. No other task has run since its unlock.
    fn handle_abort(&mut self, context: &mut Context, prepared: Prepared) {
        context.counters.abort_count += 1;
        let Prepared { record, task, .. } = prepared;
        let blocker = (record.header.participants - context.membership.get_reachable())
            .get_first()
            .unwrap_or(context.id);
        let take_retry_task = || {
            let running = self.running_requests.get_mut(&record.request.as_ref()?.id)?;
            running.retry_task.take().inspect(|_| record_mark("duplicate_replaced_aborted_attempt"))
        };
        let Some(mut task) = task.or_else(take_retry_task) else {
            // The arguments were lost in a restart. The client sends them again.
            if let Some(request) = &record.request {
                self.complete_request(
                    context,
                    request.id,
                    Err(Refusal::Unavailable { shard: blocker }),
                    SendPolicy::Immediate,
                );
            }
            return;
        };
        task.lease_updates.clear();
        let (peer, step_index, failure) = match task.abort_vote.take() {
            Some((peer, AbortReason::PreconditionFailure { step_index, failure }))
                if step_index < record.steps.len() =>
            {
                (peer, step_index, failure)
            }
            Some((_, AbortReason::Busy { shard })) => {
                self.target_queues.claim_target(&task);
                return self.retry_change(context, task, shard);
            }
            Some((peer, _)) => return self.retry_change(context, task, peer),
            None => return self.retry_change(context, task, blocker),
        };
        if let Some(errno) = task.hints.record_precondition_failure(
            &record.steps,
            step_index,
            peer,
            context.id,
            failure,
        ) {
            return self.fail_change(context, &task, errno);
        }
        record_mark("replanned_after_precondition_failure");
        match (failure, &record.steps[step_index].action) {
            (
                PreconditionFailure::RankTooLow { rank },
                Action::MoveDirectory { directory, parent, .. },
            ) => {
                self.target_queues.release_target(task.id, &[], &mut context.tasks);
                RankUpdateTask::start_update(context, self, task, directory.inode, *parent, rank)
            }
            // A backoff would outdate the new hint, and other shards would keep the entry.
            (PreconditionFailure::EntryDiffers { .. }, _)
                if context.now.monotonic < task.deadline =>
            {
                task.retry_count = 1;
                self.target_queues.claim_target(&task);
                self.resume_change(context, task)
            }
            _ => self.replan_change(context, task, peer),
        }
    }

    /// Plans again with new hints: at once for the first three retries, and then after a backoff.
    pub(crate) fn replan_change(
        &mut self,
        context: &mut Context,
        mut task: Box<ChangeTask>,
        blocker: ShardId,
    ) {
        if task.retry_count >= 3 {
            return self.retry_change(context, task, blocker);
        }
        task.retry_count += 1;
        self.resume_change(context, task);
    }

    /// Plans again after a randomized exponential backoff, or reports `blocker` at the deadline.
    fn retry_change(&mut self, context: &mut Context, mut task: Box<ChangeTask>, blocker: ShardId) {
        if !context.membership.is_reachable(blocker) {
            return self.wait_for_failover(context, task, blocker);
        } else if context.now.monotonic >= task.deadline {
            return self.refuse_change(context, &task, blocker);
        }
        let backoff = (FIRST_BACKOFF * (1 << task.retry_count.min(10))).min(MAX_BACKOFF);
        task.retry_count += 1;
        if backoff == MAX_BACKOFF {
            self.target_queues.release_target(task.id, &[], &mut context.tasks);
        }
        context.tasks.suspend_task(
            Task::Change(task),
            context.now.monotonic + backoff.mul_f32(0.5 + self.random.f32()),
        );
    }
}

/// A plan stops at its first missing key, so a batch would read its keys one after another.
fn list_missing_batch_keys(context: &mut Context, change: &Change) -> Vec<StoreKey> {
    let Change::RemoveFiles { parent, names, .. } = change else { return Vec::new() };
    let (namespace, shard) = (&mut context.database.namespace, context.id);
    names
        .iter()
        .filter_map(|name| namespace.find_missing_removal_key(shard, parent, name))
        .collect()
}

/// Keeps a participant's `update` until the outcome of transaction `id`.
#[inline]
pub(crate) fn handle_lease_update(
    context: &mut Context,
    id: TransactionId,
    update: EncodedLeaseUpdate,
) {
    let prepared = context.database.engine.get_prepared(id);
    if let Some(task) = prepared.and_then(|prepared| prepared.task.as_mut()) {
        task.lease_updates.push(update);
    }
}

/// Aborts transaction `id`, on which `peer` has voted to abort.
pub(crate) fn handle_refusal(
    context: &mut Context,
    peer: ShardId,
    id: TransactionId,
    cause: AbortReason,
) {
    let Some(prepared) = context.database.engine.get_prepared(id) else { return };
    if let Some(task) = &mut prepared.task {
        task.abort_vote = Some((peer, cause));
    }
    context.database.engine.learn_outcome(id, Outcome::Abort, &mut context.outbox);
}
