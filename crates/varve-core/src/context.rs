//! The state that the coordinator, the participant and the reads all work on.

use std::collections::VecDeque;
use std::time::Duration;

use varve_namespace::StoreKey;
use varve_proto::{
    ClientId, InodeId, MonotonicTime, ShardCounters, ShardId, Timestamp, TransactionId,
};
use varve_txn::{Conflict, LockMode, LockSet, SendPolicy, Waiter, WaiterId};

use crate::awaited_clients::AwaitedClients;
use crate::database::Database;
use crate::discarded_keys::DiscardedRanges;
use crate::latency::{Latencies, RequestTimer};
use crate::lease::{Leases, RevocationWait};
use crate::membership::Membership;
use crate::outbox::Outbox;
use crate::snapshot::Snapshots;
use crate::subscription::SubscriptionLog;
use crate::task::{Task, Tasks};
use crate::{KeyRead, Settings, StoreRequest, TransactionRecord};

/// The readings of both clocks.
#[derive(Debug, Clone, Copy, Default)]
pub struct Now {
    pub monotonic: MonotonicTime,
    pub wall: Timestamp,
}

/// The argument of every request handler. State that only one part uses belongs to that part.
pub(crate) struct Context {
    pub(crate) id: ShardId,
    /// The format version of what the shard logs and stores.
    pub(crate) active_version: u32,
    pub(crate) settings: Settings,
    pub(crate) now: Now,
    pub(crate) clock_recorder: crate::clock_history::ClockRecorder,
    pub(crate) database: Database,
    pub(crate) discarded_ranges: DiscardedRanges,
    pub(crate) membership: Membership,
    pub(crate) leases: Leases,
    pub(crate) subscription_log: SubscriptionLog,
    pub(crate) snapshots: Snapshots,
    pub(crate) awaited_clients: AwaitedClients,
    pub(crate) tasks: Tasks,
    pub(crate) outbox: Outbox,
    pub(crate) store_requests: VecDeque<StoreRequest>,
    pub(crate) counters: ShardCounters,
    pub(crate) latencies: Latencies,
    pub(crate) quotas: crate::quota::Quotas,
    pub(crate) purges: crate::purge::Purges,
}

impl Context {
    /// Records that a query on `inode` has timed out in its wait for `client`.
    pub(crate) fn record_client_wait(&mut self, inode: InodeId, client: ClientId) {
        self.record_long_client_wait(inode, client, self.settings.lease_term);
    }

    /// Likewise, after queries on `inode` have waited for `duration`.
    pub(crate) fn record_long_client_wait(
        &mut self,
        inode: InodeId,
        client: ClientId,
        duration: std::time::Duration,
    ) {
        let (now, lease_term) = (self.now.monotonic, self.settings.lease_term);
        self.awaited_clients.record_wait((inode, client), duration, now, lease_term);
    }

    /// Returns when the request arrived that times out at `deadline`.
    pub(crate) fn compute_arrival_time(&self, deadline: MonotonicTime) -> MonotonicTime {
        MonotonicTime(deadline.0.saturating_sub(self.settings.request_timeout.as_nanos() as u64))
    }

    pub(crate) fn remove_expired_clients(&mut self) {
        let Self { awaited_clients, leases, database, .. } = self;
        awaited_clients.remove_expired(self.now.monotonic, |client| {
            leases.find_connection(client).is_some()
                || database.namespace.holds.is_holder_alive(client)
        });
    }

    pub(crate) fn set_time(&mut self, now: Now) {
        self.now = now;
        self.database.set_time(now.monotonic);
        let (position, own_shard) = (self.outbox.get_durable_position(), self.id.into());
        let state = varve_namespace::ServingState {
            leader_lease_end: self.leases.get_leader_lease_end(),
            waiting_position: Some(position)
                .filter(|it| *it < self.outbox.get_last_transaction_end()),
            is_isolated: (self.membership.get_reachable() - own_shard).is_empty()
                && self.membership.get_all_shards() != own_shard,
        };
        self.database.namespace.holds.set_time(now.monotonic, state);
        self.outbox.set_time(now.monotonic);
    }

    /// Returns when the result of a read of the keys in `locks` may be sent.
    #[inline]
    pub(crate) fn get_read_policy(&self, locks: &LockSet) -> SendPolicy {
        self.outbox.get_send_policy(self.database.get_read_dependency(locks))
    }

    /// Records the latency of a reply that is sent with `policy`.
    #[inline]
    pub(crate) fn record_reply(
        &mut self,
        timer: RequestTimer,
        participant_count: u8,
        policy: SendPolicy,
    ) {
        let now = self.now.monotonic;
        self.latencies.record_reply(timer, participant_count, policy, now, &self.outbox);
    }

    /// Revokes the leases that `record` invalidates. Returns `None` once none is left.
    #[inline]
    pub(crate) fn revoke_leases(&mut self, record: &TransactionRecord) -> Option<RevocationWait> {
        self.leases.revoke_for_record(record, self.now.monotonic, &mut self.outbox)
    }

    /// Suspends `task` until the revocation of `wait` may be complete.
    pub(crate) fn wait_for_revocation(&mut self, task: Task, wait: &RevocationWait) {
        let waiter = self.tasks.suspend_task(task, wait.deadline);
        self.leases.add_waiter(wait, waiter);
    }

    /// Returns an upper estimate of how long a transaction without faults holds its locks.
    pub(crate) fn get_drain_timeout(&self) -> Duration {
        self.settings.freeze_timeout.max(self.database.get_median_lock_time() * 4)
    }

    /// Suspends `task` until the key of `conflict` may be unlocked, or until `deadline`.
    pub(crate) fn wait_for_lock(
        &mut self,
        task: Task,
        conflict: &Conflict,
        deadline: MonotonicTime,
    ) {
        self.counters.lock_wait_count += 1;
        let mut wake_time = deadline.min(conflict.reserved_until.unwrap_or(deadline));
        let mut reserved_until = MonotonicTime::default();
        let may_starve = match conflict.held_mode {
            LockMode::Commute => conflict.requested_mode > LockMode::Commute,
            LockMode::Escrow { .. } => conflict.reserved_until.is_none(),
            _ => false,
        };
        if may_starve {
            // These holders can overlap indefinitely, so new ones are excluded. The reservation
            // ends at the first holder's drain timeout, so that a stuck holder blocks no others.
            reserved_until = deadline.min(conflict.first_holder.since + self.get_drain_timeout());
            wake_time = wake_time.min(self.now.monotonic + self.get_drain_timeout() / 2);
        }
        // A read does not keep the key, and a prepare applies wait-die to each holder.
        let (priority, is_queued) = match &task {
            Task::Change(task) => (task.first_time, true),
            Task::Prepare(task) => (task.record.get_priority(), false),
            _ => (Timestamp(i64::MIN), false),
        };
        let id = self.tasks.suspend_for_lock(task, wake_time, conflict.key);
        let waiter = Waiter { id, priority, is_queued };
        self.database.locks.add_waiter(conflict.key, waiter, reserved_until);
    }

    /// Returns the shard to report if a task must stop waiting for `conflict`: at `deadline`, or
    /// once a transaction with an unreachable participant has held the key for `request_timeout`.
    pub(crate) fn find_blocking_shard(
        &mut self,
        conflict: &Conflict,
        deadline: MonotonicTime,
    ) -> Option<ShardId> {
        let is_timed_out = self.now.monotonic >= deadline;
        let holder = conflict.first_holder;
        let is_holder_blocked = conflict.reserved_until.is_none()
            && self.now.monotonic - holder.since > self.settings.request_timeout;
        if !is_timed_out && !is_holder_blocked {
            return None;
        }
        self.find_unreachable_participant(holder.id).or(is_timed_out.then_some(self.id))
    }

    /// Returns `None` also if transaction `id` is not prepared on this shard.
    pub(crate) fn find_unreachable_participant(&mut self, id: TransactionId) -> Option<ShardId> {
        let participants = self.database.engine.get_prepared(id)?.record.header.participants;
        (participants - self.membership.get_reachable()).get_first()
    }

    /// Suspends `task` until `key` has been read from the store.
    pub(crate) fn wait_for_load(&mut self, task: Task, key: StoreKey) {
        let waiter = self.tasks.suspend_task(task, MonotonicTime::NEVER);
        self.start_load(key, Some(waiter));
    }

    /// Reads `first_key` and `further_keys` together, and suspends `task` until the last has arrived.
    pub(crate) fn wait_for_loads(
        &mut self,
        task: Task,
        first_key: StoreKey,
        further_keys: Vec<StoreKey>,
    ) {
        let mut last_key = first_key;
        for key in further_keys {
            self.start_load(std::mem::replace(&mut last_key, key), None);
        }
        self.wait_for_load(task, last_key);
    }

    /// Reads `key` from the store, unless that is in progress. The completion wakes `waiter`.
    pub(crate) fn start_load(&mut self, key: StoreKey, waiter: Option<WaiterId>) {
        if self.tasks.register_load(&key, waiter) {
            self.counters.store_read_count += 1;
            let read = KeyRead::new(key, self.database.namespace.get_generation_number());
            self.store_requests.push_back(StoreRequest::Read(read));
        }
    }
}
