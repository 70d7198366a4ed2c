//! A transaction on a participant other than its coordinator, from the record to the vote.

use varve_namespace::{Action, PreconditionFailure, StoreKey, ValidationContext};
use varve_proto::{Errno, MonotonicTime, ServerId};
use varve_txn::coverage::record_mark;
use varve_txn::{Conflict, LockMode, LockSet, Release};

use crate::message::AbortReason;
use crate::task::Task;
use crate::{PeerMessage, ProtocolError, Server, TransactionRecord};

/// Above the steps of any operation.
const MAX_STEP_COUNT: usize = 32;

pub(crate) struct PrepareTask {
    record: TransactionRecord,
    arrival_time: MonotonicTime,
}

/// Why a record cannot be prepared now.
enum PrepareError {
    Lock(Conflict, MonotonicTime),
    Load(StoreKey),
    Refusal(AbortReason),
}

impl Server {
    /// `bytes` is the encoding of `record`, as a log record.
    #[inline]
    pub(crate) fn receive_prepare(
        &mut self,
        peer: ServerId,
        record: TransactionRecord,
        bytes: &[u8],
    ) -> Result<(), ProtocolError> {
        let header = record.header;
        if header.id.coordinator != peer
            || !header.get_voters().contains(self.id)
            || !header.participants.contains(peer)
        {
            return Err(ProtocolError::Invalid(
                "a transaction record does not name its sender and its receiver",
            ));
        }
        if record.steps.len() > MAX_STEP_COUNT
            || record.iterate_steps(self.id).any(|(_, step)| step.action.is_local())
        {
            return Err(ProtocolError::Invalid("a transaction record has steps of no operation"));
        }
        self.attempt_prepare(PrepareTask { record, arrival_time: self.now.monotonic }, Some(bytes));
        Ok(())
    }

    pub(crate) fn resume_prepare(&mut self, task: PrepareTask) {
        self.attempt_prepare(task, None);
    }

    #[inline]
    fn attempt_prepare(&mut self, task: PrepareTask, bytes: Option<&[u8]>) {
        let id = task.record.header.id;
        if !self.engine.is_vote_open(id) {
            return record_mark("late_prepare_ignored");
        }
        let locks = task.record.collect_locks(self.id);
        match self.check_record(&task, &locks) {
            Ok(()) => {
                match bytes {
                    Some(bytes) => self.outbox.append_encoded_record(bytes),
                    None => self
                        .outbox
                        .append_record(&crate::LogRecord::Transaction(task.record.clone())),
                }
                self.counters.prepare_count += 1;
                self.hold_prepared(task.record, locks, None);
            }
            Err(PrepareError::Lock(conflict, deadline)) => {
                self.wait_for_lock(Task::Prepare(Box::new(task)), &conflict, deadline)
            }
            Err(PrepareError::Load(key)) => self.wait_for_load(Task::Prepare(Box::new(task)), key),
            Err(PrepareError::Refusal(cause)) => {
                self.engine.log_refusal(id, &mut self.outbox);
                self.outbox.send_to_peers(
                    id.coordinator,
                    &PeerMessage::Refusal { sequence: id.sequence, cause },
                    Release::Durable,
                );
            }
        }
    }

    #[inline]
    fn check_record(&mut self, task: &PrepareTask, locks: &LockSet) -> Result<(), PrepareError> {
        // A coordinator that went down while its record waited cannot release the locks.
        let coordinator = task.record.header.id.coordinator;
        if !self.membership.reachable.contains(coordinator) {
            record_mark("refused_for_dead_coordinator");
            return Err(PrepareError::Refusal(AbortReason::Busy { server: self.id }));
        }
        if let Some(conflict) = self.locks.find_conflict(locks, self.now.monotonic) {
            let deadline = self.get_lock_deadline(task, &conflict);
            let Some(server) = self.find_blocking_server(&conflict, deadline) else {
                return Err(PrepareError::Lock(conflict, deadline));
            };
            record_mark("refused_for_lock");
            return Err(PrepareError::Refusal(AbortReason::Busy { server }));
        }
        if self.is_checkpoint_behind(4) {
            record_mark("refused_for_overload");
            return Err(PrepareError::Refusal(AbortReason::Busy { server: self.id }));
        }
        let context = ValidationContext {
            caller: &task.record.caller,
            is_full: self.membership.is_full(self.id),
        };
        for (step_index, step) in task.record.iterate_steps(self.id) {
            if let Some(failure) =
                self.namespace.validate_step(step, context).map_err(PrepareError::Load)?
            {
                return Err(PrepareError::Refusal(AbortReason::PreconditionFailure {
                    step_index,
                    failure,
                }));
            }
        }
        // Replay applies what is prepared, so a record that cannot be applied would stop every start.
        if let Some(step_index) = find_interfering_step(&task.record, self.id) {
            let failure = PreconditionFailure::Errno(Errno::EIO);
            return Err(PrepareError::Refusal(AbortReason::PreconditionFailure {
                step_index,
                failure,
            }));
        }
        if self
            .leases
            .revoke_for_record(&task.record, self.id, self.now.monotonic, &mut self.outbox)
            .is_some()
        {
            record_mark("refused_for_revocation");
            return Err(PrepareError::Refusal(AbortReason::Revoking));
        }
        Ok(())
    }

    /// Wait-die. The transaction holds locks on other servers, so only the older of two may wait
    /// long. The younger still waits briefly: most often the holder is already committed, and its
    /// outcome is on the way.
    fn get_lock_deadline(&self, task: &PrepareTask, conflict: &Conflict) -> MonotonicTime {
        let is_directory_closed =
            conflict.held_mode == LockMode::Shared || conflict.reserved_until.is_some();
        let timeout = if is_directory_closed && has_two_entries_in_one_directory(&task.record) {
            // Whoever closed this stripe waits for the other one, which this transaction holds.
            return task.arrival_time;
        } else if is_directory_closed
            || self.locks.is_older_than_holders(conflict.key, task.record.get_priority())
        {
            self.settings.prepare_timeout
        } else {
            self.get_drain_timeout() / 4
        };
        task.arrival_time + timeout
    }
}

/// Returns a step of `server` whose precondition an earlier step may invalidate.
#[inline]
fn find_interfering_step(record: &TransactionRecord, server: ServerId) -> Option<usize> {
    record.iterate_steps(server).skip(1).find_map(|(index, step)| {
        let mut earlier = record.iterate_steps(server).take_while(|&(other, _)| other < index);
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
