//! Tasks that wait for a lock, a store read, a peer or a timer.
//!
//! A waiting task holds no lock and delays no other. When it resumes it starts again from the
//! current state, so a needless wake-up is harmless.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use varve_namespace::StoreKey;
use varve_proto::{InodeId, MonotonicTime, ServerId, TransactionId};
use varve_txn::{Conflict, LockKey, LockMode, WaiterId};

use crate::coordinator::ChangeTask;
use crate::participant::PrepareTask;
use crate::query::{QueryTask, RemoteStat};
use crate::rank_repair::{RankCall, RepairTask};
use crate::stripe_read::StripeTask;
use crate::{KeyRead, Server, StoreRequest};

pub(crate) enum Task {
    Change(Box<ChangeTask>),
    Prepare(Box<PrepareTask>),
    Query(Box<QueryTask>),
    RemoteStat(Box<RemoteStat>),
    Repair(Box<RepairTask>),
    RankCall(Box<RankCall>),
    Stripe(Box<StripeTask>),
    /// The current round or pause of this directory's `Gather`.
    Gather(InodeId),
    Thaw(InodeId),
}

#[derive(Default)]
pub(crate) struct Tasks {
    /// Each task with the lock on which it is queued.
    waiting: FxHashMap<WaiterId, (Task, Option<LockKey>)>,
    /// Entries of tasks that have resumed stay until their time.
    timers: BinaryHeap<Reverse<(MonotonicTime, WaiterId)>>,
    pub(crate) loads: FxHashMap<StoreKey, SmallVec<[WaiterId; 2]>>,
    pub(crate) woken: VecDeque<WaiterId>,
    /// IDs are the tags of calls to peers. They start at a random value, so that a response to
    /// an earlier incarnation matches no task.
    pub(crate) last_id: u64,
}

impl Tasks {
    pub(crate) fn get_count(&self) -> usize {
        self.waiting.len()
    }

    pub(crate) fn get_next_deadline(&self) -> MonotonicTime {
        self.timers.peek().map_or(MonotonicTime::NEVER, |Reverse((deadline, _))| *deadline)
    }

    pub(crate) fn wake_expired(&mut self, now: MonotonicTime) {
        // Finished tasks' entries are dropped early, so that they cause no ticks.
        while let Some(&Reverse((deadline, waiter))) = self.timers.peek() {
            if self.waiting.contains_key(&waiter) {
                if deadline > now {
                    break;
                }
                self.woken.push_back(waiter);
            }
            self.timers.pop();
        }
    }

    /// Wakes the tasks that wait for a response from `peer`, which has become unreachable.
    pub(crate) fn wake_callers(&mut self, peer: ServerId) {
        let callers = self.waiting.iter().filter(|(_, (task, _))| match task {
            Task::RemoteStat(stat) => stat.home == peer,
            Task::Repair(repair) => repair.callee == peer,
            _ => false,
        });
        let mut callers: Vec<_> = callers.map(|(&waiter, _)| waiter).collect();
        callers.sort_unstable();
        self.woken.extend(callers);
    }

    /// Suspends `task` until it is woken or taken, or until `deadline`.
    pub(crate) fn suspend_task(&mut self, task: Task, deadline: MonotonicTime) -> WaiterId {
        self.insert_task(task, deadline, None)
    }

    fn insert_task(
        &mut self,
        task: Task,
        deadline: MonotonicTime,
        lock: Option<LockKey>,
    ) -> WaiterId {
        self.last_id += 1;
        let waiter = WaiterId(self.last_id);
        self.waiting.insert(waiter, (task, lock));
        if deadline != MonotonicTime::NEVER {
            self.timers.push(Reverse((deadline, waiter)));
        }
        waiter
    }

    pub(crate) fn get_task(&self, waiter: WaiterId) -> Option<&Task> {
        self.waiting.get(&waiter).map(|(task, _)| task)
    }

    /// Removes a task that is not queued on a lock, if `is_expected` accepts it.
    pub(crate) fn take_task(
        &mut self,
        waiter: WaiterId,
        is_expected: impl FnOnce(&Task) -> bool,
    ) -> Option<Task> {
        self.get_task(waiter)
            .is_some_and(is_expected)
            .then(|| self.waiting.remove(&waiter))?
            .map(|(task, _)| task)
    }
}

impl Server {
    pub(crate) fn resume_task(&mut self, waiter: WaiterId) {
        let Some((task, lock)) = self.tasks.waiting.remove(&waiter) else { return };
        if let Some(key) = lock {
            self.locks.remove_waiter(key, waiter);
        }
        match task {
            Task::Change(task) => self.resume_change(task),
            Task::Prepare(task) => self.resume_prepare(*task),
            Task::Query(task) => self.run_query(*task),
            Task::RemoteStat(task) => self.finish_remote_stat(*task, None),
            Task::Repair(task) => self.abandon_repair(*task),
            Task::RankCall(task) => self.run_rank_call(*task),
            Task::Stripe(task) => self.run_stripe_task(*task),
            Task::Gather(directory) => self.handle_gather_timer(directory),
            Task::Thaw(directory) => self.thaw_stripe(directory),
        }
    }

    /// Returns how long a transaction that is not stuck holds its locks at most.
    pub(crate) fn get_drain_timeout(&self) -> Duration {
        self.settings.freeze_timeout.max(self.typical_lock_time * 4)
    }

    /// Suspends `task` until the lock of `conflict` may be free, or until `deadline`.
    pub(crate) fn wait_for_lock(
        &mut self,
        task: Task,
        conflict: &Conflict,
        deadline: MonotonicTime,
    ) {
        self.counters.lock_wait_count += 1;
        let mut wake_time = deadline.min(conflict.reserved_until.unwrap_or(deadline));
        let mut reserved_until = MonotonicTime::default();
        if conflict.held_mode == LockMode::Commute && conflict.requested_mode > LockMode::Commute {
            // Commuting holders may overlap forever, so new ones are kept out, but only while the
            // oldest is recent: nobody is ever queued behind a stuck transaction.
            reserved_until = deadline.min(conflict.first_holder.since + self.get_drain_timeout());
            wake_time = wake_time.min(self.now.monotonic + self.get_drain_timeout() / 2);
        }
        let waiter = self.tasks.insert_task(task, wake_time, Some(conflict.key));
        self.locks.add_waiter(conflict.key, waiter, reserved_until);
    }

    /// Returns the blocking server if a task should stop waiting for `conflict`: at `deadline`, or
    /// as soon as recovery has failed to free the key from a transaction with an unreachable server.
    pub(crate) fn find_blocking_server(
        &mut self,
        conflict: &Conflict,
        deadline: MonotonicTime,
    ) -> Option<ServerId> {
        let is_late = self.now.monotonic >= deadline;
        let holder = conflict.first_holder;
        let is_holder_blocked = conflict.reserved_until.is_none()
            && self.now.monotonic - holder.since > self.settings.request_timeout;
        if !is_late && !is_holder_blocked {
            return None;
        }
        self.find_unreachable_participant(holder.id).or(is_late.then_some(self.id))
    }

    /// Returns `None` also if transaction `id` is not prepared here.
    pub(crate) fn find_unreachable_participant(&mut self, id: TransactionId) -> Option<ServerId> {
        let participants = self.engine.get_prepared(id)?.record.header.participants;
        (participants - self.membership.reachable).get_first()
    }

    /// Suspends `task` until `key` has been read from the store.
    pub(crate) fn wait_for_load(&mut self, task: Task, key: StoreKey) {
        let waiter = self.tasks.suspend_task(task, MonotonicTime::NEVER);
        self.start_load(key).push(waiter);
    }

    /// Reads `key` from the store unless that is in progress, and returns the read's waiters.
    pub(crate) fn start_load(&mut self, key: StoreKey) -> &mut SmallVec<[WaiterId; 2]> {
        self.tasks.loads.entry(key.clone()).or_insert_with(|| {
            self.counters.store_read_count += 1;
            self.store_requests.push_back(StoreRequest::Read(KeyRead::new(
                key,
                self.namespace.get_generation_number(),
            )));
            SmallVec::new()
        })
    }
}
