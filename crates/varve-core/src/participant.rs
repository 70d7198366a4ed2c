//! A transaction on a participant other than its coordinator, from the record to the vote.

use rustc_hash::FxHashMap;
use varve_namespace::{Action, PreconditionFailure, StoreKey, ValidationContext};
use varve_proto::{Errno, MonotonicTime, ShardId, TransactionId};
use varve_txn::coverage::record_mark;
use varve_txn::{Conflict, LockMode, LockSet, SendPolicy};

use crate::checkpoint::Checkpointer;
use crate::context::Context;
use crate::lease::{EncodedLeaseUpdate, GrantBuilder, RevocationWait};
use crate::message::{AbortReason, ForwardedLeaseRequest};
use crate::quarantine::{begin_request, end_request};
use crate::snapshot::accept_record_epoch;
use crate::task::Task;
use crate::{PeerMessage, ProtocolError, TransactionRecord};

/// Above the step count of every operation.
const MAX_STEP_COUNT: usize = 5 * varve_proto::limits::MAX_REMOVED_FILE_COUNT;
/// Prepares are refused when the changes that await a checkpoint reach this multiple of the limit.
const OVERLOAD_BACKLOG_FACTOR: u64 = 4;

/// A received transaction record on which this shard has not voted.
pub(crate) struct PrepareTask {
    pub(crate) record: TransactionRecord,
    is_tentative: bool,
    arrival_time: MonotonicTime,
    lease: Option<ForwardedLeaseRequest>,
}

/// Each peer's latest lease request, until the record that follows it arrives.
#[derive(Default)]
pub(crate) struct ForwardedLeaseRequests(FxHashMap<ShardId, ForwardedLeaseRequest>);

impl ForwardedLeaseRequests {
    #[inline]
    pub(crate) fn receive_request(
        &mut self,
        context: &mut Context,
        peer: ShardId,
        lease: ForwardedLeaseRequest,
    ) {
        context.leases.release_grants(&lease.request.released_grants);
        self.0.insert(peer, lease);
    }

    #[inline]
    pub(crate) fn take_request(&mut self, id: TransactionId) -> Option<ForwardedLeaseRequest> {
        self.0.remove(&id.coordinator).filter(|lease| lease.sequence == id.sequence)
    }
}

/// Why a record cannot be prepared now.
enum PrepareError {
    Lock(Conflict, MonotonicTime),
    /// The first missing key, and those of later steps.
    Load(StoreKey, Vec<StoreKey>),
    Revocation(RevocationWait),
    Abort(AbortReason),
}

impl PrepareTask {
    /// Fails if `record` is not one that `peer` could have planned for this shard.
    #[inline]
    pub(crate) fn new(
        context: &Context,
        peer: ShardId,
        record: TransactionRecord,
        is_tentative: bool,
        lease: Option<ForwardedLeaseRequest>,
    ) -> Result<Self, ProtocolError> {
        let header = record.header;
        if header.id.coordinator != peer
            || !header.get_voters().contains(context.id)
            || !header.participants.contains(peer)
        {
            let participants = header.participants;
            return Err(ProtocolError::MisroutedRecord { id: header.id, peer, participants });
        }
        if record.steps.len() > MAX_STEP_COUNT {
            return Err(ProtocolError::LimitExceeded {
                name: "the step count of a transaction",
                value: record.steps.len(),
                limit: MAX_STEP_COUNT,
            });
        }
        if let Some((step_index, _)) =
            record.iterate_steps(context.id).find(|(_, step)| step.action.is_local())
        {
            return Err(ProtocolError::CoordinatorOnlyStep { id: header.id, step_index });
        }
        Ok(Self { record, is_tentative, arrival_time: context.now.monotonic, lease })
    }

    /// Votes, or suspends the task. `encoded_record` is the record's message.
    #[inline]
    pub(crate) fn attempt_prepare(
        self,
        context: &mut Context,
        checkpointer: &Checkpointer,
        encoded_record: Option<&[u8]>,
    ) {
        let id = self.record.header.id;
        if !context.database.engine.is_vote_open(id) {
            context.database.engine.report_known_outcome(id, &mut context.outbox);
            return record_mark("late_prepare_ignored");
        }
        let TransactionRecord { caller, request, .. } = &self.record;
        if !begin_request(context, caller, || request.as_ref().map(|request| request.digest)) {
            return self.fail_record(context);
        }
        self.vote_on_record(context, checkpointer, encoded_record);
        end_request(context);
    }

    #[inline]
    fn vote_on_record(
        self,
        context: &mut Context,
        checkpointer: &Checkpointer,
        encoded_record: Option<&[u8]>,
    ) {
        let id = self.record.header.id;
        let mut locks = LockSet::default();
        for (_, step) in self.record.iterate_steps(context.id) {
            context.database.namespace.add_locks(&step.action, &mut locks);
        }
        match self.check_record(context, checkpointer, &locks) {
            Ok(()) => {
                if self.is_tentative {
                    context.database.engine.mark_tentative(id, &mut context.outbox);
                }
                match encoded_record {
                    Some(bytes) => context.outbox.append_received_transaction(bytes),
                    None => context.outbox.append_transaction(&self.record),
                }
                context.counters.prepare_count += 1;
                self.send_grants(context);
                context.database.add_prepared(self.record, locks, None, &mut context.outbox);
            }
            Err(PrepareError::Lock(conflict, deadline)) => {
                context.wait_for_lock(Task::Prepare(Box::new(self)), &conflict, deadline)
            }
            Err(PrepareError::Load(key, further_keys)) => {
                context.wait_for_loads(Task::Prepare(Box::new(self)), key, further_keys)
            }
            Err(PrepareError::Revocation(wait)) => {
                context.wait_for_revocation(Task::Prepare(Box::new(self)), &wait)
            }
            Err(PrepareError::Abort(cause)) => self.refuse_record(context, cause),
        }
    }

    /// Makes the record's change give `EIO`.
    #[cold]
    pub(crate) fn fail_record(&self, context: &mut Context) {
        let step_index = self.record.iterate_steps(context.id).next().map_or(0, |(index, _)| index);
        let failure = PreconditionFailure::Errno(Errno::EIO);
        self.refuse_record(context, AbortReason::PreconditionFailure { step_index, failure });
    }

    fn refuse_record(&self, context: &mut Context, cause: AbortReason) {
        let id = self.record.header.id;
        context.database.engine.log_refusal(id, &mut context.outbox);
        let vote = PeerMessage::Refusal { sequence: id.sequence, cause };
        context.outbox.send_to_peers(id.coordinator, &vote, SendPolicy::DeliverAfterSync);
    }

    /// Call it after the record is appended and before it is locked, so that the vote follows.
    #[inline]
    fn send_grants(&self, context: &mut Context) {
        let Some(ForwardedLeaseRequest { sequence, client, request }) = &self.lease else { return };
        let Some(mut builder) = GrantBuilder::for_client(context, *client, request.scope) else {
            return;
        };
        builder.add_record(&self.record, &request.released_grants);
        if let Some(update) = builder.take_update() {
            let update = EncodedLeaseUpdate::new(&update);
            let message = PeerMessage::LeaseUpdate { sequence: *sequence, update };
            let coordinator = self.record.header.id.coordinator;
            context.outbox.send_to_peers(coordinator, &message, SendPolicy::DeliverAfterSync);
        }
    }

    #[inline]
    fn check_record(
        &self,
        context: &mut Context,
        checkpointer: &Checkpointer,
        locks: &LockSet,
    ) -> Result<(), PrepareError> {
        // An unreachable coordinator sends no outcome, so the keys would stay locked until recovery.
        if !context.membership.is_reachable(self.record.header.id.coordinator) {
            record_mark("refused_for_dead_coordinator");
            return Err(PrepareError::Abort(AbortReason::Busy { shard: context.id }));
        }
        // If a later refusal is lost, the next incarnation may commit the record. Leases that were
        // granted after the refusal must have ended by then.
        if self.is_tentative && !context.leases.registry.is_disabled() {
            return Err(PrepareError::Abort(AbortReason::Busy { shard: context.id }));
        }
        if !accept_record_epoch(context, &self.record) {
            return Err(PrepareError::Abort(AbortReason::Busy { shard: context.id }));
        }
        if let Some(conflict) = context.database.locks.find_conflict(locks, context.now.monotonic) {
            let deadline = self.get_lock_deadline(context, &conflict);
            let Some(shard) = context.find_blocking_shard(&conflict, deadline) else {
                return Err(PrepareError::Lock(conflict, deadline));
            };
            record_mark("refused_for_lock");
            return Err(PrepareError::Abort(AbortReason::Busy { shard }));
        }
        if checkpointer.is_behind(context, OVERLOAD_BACKLOG_FACTOR) {
            record_mark("refused_for_overload");
            return Err(PrepareError::Abort(AbortReason::Busy { shard: context.id }));
        }
        self.validate_steps(context)?;
        let Some(mut wait) = context.revoke_leases(&self.record) else { return Ok(()) };
        // The transaction holds locks on other shards, so it waits only for a responsive client.
        match wait.send_time.map(|send_time| send_time + context.get_drain_timeout()) {
            Some(deadline) if context.now.monotonic < deadline => {
                wait.deadline = wait.deadline.min(deadline);
                Err(PrepareError::Revocation(wait))
            }
            _ => {
                record_mark("refused_for_revocation");
                Err(PrepareError::Abort(AbortReason::Revoking))
            }
        }
    }

    #[inline]
    fn validate_steps(&self, context: &mut Context) -> Result<(), PrepareError> {
        let create_error = |step_index, failure| {
            PrepareError::Abort(AbortReason::PreconditionFailure { step_index, failure })
        };
        let validation = ValidationContext {
            caller: &self.record.caller,
            is_full: context.membership.is_full(context.id),
            is_repair: false,
        };
        let namespace = &mut context.database.namespace;
        let mut steps = self.record.iterate_steps(context.id);
        while let Some((step_index, step)) = steps.next() {
            let failure = namespace.validate_step(step, validation).map_err(|key| {
                let errors =
                    steps.by_ref().map(|(_, step)| namespace.validate_step(step, validation).err());
                PrepareError::Load(key, errors.flatten().collect())
            })?;
            if let Some(failure) = failure {
                return Err(create_error(step_index, failure));
            }
        }
        // Each step was validated alone, but a commit applies them in sequence.
        match find_interfering_step(&self.record, context.id) {
            Some(index) => Err(create_error(index, PreconditionFailure::Errno(Errno::EIO))),
            None => Ok(()),
        }
    }

    /// Applies wait-die: the transaction holds locks on other shards, so it waits long only if it
    /// is older than the holders. A younger one waits briefly, because the holder's outcome is
    /// usually in transit.
    fn get_lock_deadline(&self, context: &Context, conflict: &Conflict) -> MonotonicTime {
        let is_frozen_or_reserved =
            conflict.held_mode == LockMode::Shared || conflict.reserved_until.is_some();
        if is_frozen_or_reserved && has_two_entries_in_one_directory(&self.record) {
            // The task that blocks this stripe waits for the other one, which this transaction holds.
            return self.arrival_time;
        }
        let priority = self.record.get_priority();
        if is_frozen_or_reserved
            || context.database.locks.is_older_than_holders(conflict.key, priority)
        {
            self.arrival_time + context.settings.prepare_timeout
        } else {
            self.arrival_time + context.get_drain_timeout() / 4
        }
    }
}

/// Returns a step of `shard` whose precondition an earlier step may invalidate.
#[inline]
fn find_interfering_step(record: &TransactionRecord, shard: ShardId) -> Option<usize> {
    record.iterate_steps(shard).skip(1).find_map(|(index, step)| {
        let mut earlier = record.iterate_steps(shard).take_while(|&(other, _)| other < index);
        earlier.any(|(_, other)| other.action.interferes_with(&step.action)).then_some(index)
    })
}

fn has_two_entries_in_one_directory(record: &TransactionRecord) -> bool {
    let mut directories = record.steps.iter().filter_map(|step| match &step.action {
        Action::SetEntry { directory, .. } => Some(directory.inode),
        _ => None,
    });
    directories.next().is_some_and(|first| directories.any(|directory| directory == first))
}
