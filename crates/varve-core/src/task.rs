//! Tasks that wait for a lock, a store read, a peer or a timer.
//!
//! A waiting task holds no lock and delays no other. When it resumes it starts again from the
//! current state, so a needless wake-up is harmless.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use varve_namespace::StoreKey;
use varve_proto::{ClientId, DirectoryHandle, InodeId, MonotonicTime, ShardId};
use varve_txn::{LockKey, LockTable, WaiterId};

use crate::coordinator::ChangeTask;
use crate::lease::RestoreTask;
use crate::participant::PrepareTask;
use crate::path_walk::WalkStep;
use crate::permission_fetch::{PermissionFetch, PermissionGrant};
use crate::query::{QueryTask, RemoteStat};
use crate::rank_update::{RankCall, RankUpdateTask};
use crate::stripe_read::StripeTask;
use crate::time_fold::TimeFoldTask;

pub(crate) enum Task {
    Change(Box<ChangeTask>),
    Prepare(Box<PrepareTask>),
    Query(Box<QueryTask>),
    RemoteStat(Box<RemoteStat>),
    PermissionFetch(Box<PermissionFetch>),
    PermissionGrant(Box<PermissionGrant>),
    WalkStep(Box<WalkStep>),
    Restore(Box<RestoreTask>),
    RankUpdate(Box<RankUpdateTask>),
    RankCall(Box<RankCall>),
    Stripe(Box<StripeTask>),
    /// The current round or pause of this directory's `DirectoryRead`.
    DirectoryRead(DirectoryHandle),
    Thaw(InodeId),
    TimeFold(TimeFoldTask),
    /// The timeout of a notice to this holder of an exclusive lease.
    Recall(ClientId),
    /// The timer of the `Query::PublishChange` of this file with this tag.
    Publication(InodeId, u64),
}

#[derive(Default)]
pub(crate) struct Tasks {
    /// Each task with the lock on which it is queued.
    waiting: FxHashMap<WaiterId, (Task, Option<LockKey>)>,
    /// Entries of tasks that have resumed stay until `wake_expired` reaches them.
    timers: BinaryHeap<Reverse<(MonotonicTime, WaiterId)>>,
    loads: FxHashMap<StoreKey, SmallVec<[WaiterId; 2]>>,
    /// The tasks that wait for each shard to be reachable. Some may have resumed.
    failover_waiters: FxHashMap<ShardId, Vec<WaiterId>>,
    pub(crate) woken: VecDeque<WaiterId>,
    pub(crate) quarantine: crate::Quarantine,
    /// IDs are the tags of calls to peers. They start at a random value, so that a response to
    /// an earlier incarnation matches no task.
    last_id: u64,
}

impl Tasks {
    pub(crate) fn start_incarnation(&mut self, incarnation: u64) {
        self.last_id = incarnation >> 16;
    }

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
    pub(crate) fn wake_callers(&mut self, peer: ShardId) {
        let callers = self.waiting.iter().filter(|(_, (task, _))| match task {
            Task::RemoteStat(stat) => stat.owner_shard == peer,
            Task::RankUpdate(update) => update.callee == peer,
            Task::DirectoryRead(directory) => directory.shards.contains(peer),
            _ => false,
        });
        let mut callers: Vec<_> = callers.map(|(&waiter, _)| waiter).collect();
        callers.sort_unstable();
        self.woken.extend(callers);
    }

    pub(crate) fn add_failover_waiter(&mut self, peer: ShardId, waiter: WaiterId) {
        self.failover_waiters.entry(peer).or_default().push(waiter);
    }

    pub(crate) fn wake_failover_waiters(&mut self, peer: ShardId) {
        self.woken.extend(self.failover_waiters.remove(&peer).into_iter().flatten());
    }

    /// Suspends `task` until it is woken or taken, or until `deadline`.
    pub(crate) fn suspend_task(&mut self, task: Task, deadline: MonotonicTime) -> WaiterId {
        let waiter = self.allocate_id();
        self.insert_task(waiter, task, deadline, None)
    }

    /// As `suspend_task`, under the ID that `task` had before, or one from `allocate_id`.
    pub(crate) fn suspend_task_as(
        &mut self,
        waiter: WaiterId,
        task: Task,
        deadline: MonotonicTime,
    ) {
        self.insert_task(waiter, task, deadline, None);
    }

    /// As `suspend_task`, for a task that the caller queues on the lock `key`.
    pub(crate) fn suspend_for_lock(
        &mut self,
        task: Task,
        deadline: MonotonicTime,
        key: LockKey,
    ) -> WaiterId {
        let waiter = self.allocate_id();
        self.insert_task(waiter, task, deadline, Some(key))
    }

    pub(crate) fn allocate_id(&mut self) -> WaiterId {
        self.last_id += 1;
        WaiterId(self.last_id)
    }

    fn insert_task(
        &mut self,
        waiter: WaiterId,
        task: Task,
        deadline: MonotonicTime,
        lock: Option<LockKey>,
    ) -> WaiterId {
        self.waiting.insert(waiter, (task, lock));
        if deadline != MonotonicTime::NEVER {
            self.timers.push(Reverse((deadline, waiter)));
        }
        waiter
    }

    pub(crate) fn get_task(&self, waiter: WaiterId) -> Option<&Task> {
        self.waiting.get(&waiter).map(|(task, _)| task)
    }

    pub(crate) fn get_change_mut(&mut self, waiter: WaiterId) -> Option<&mut ChangeTask> {
        match self.waiting.get_mut(&waiter)? {
            (Task::Change(task), _) => Some(task),
            _ => None,
        }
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

    /// Removes a task, also from the queue of the lock that it waits for.
    pub(crate) fn remove_task(&mut self, waiter: WaiterId, locks: &mut LockTable) -> Option<Task> {
        let (task, lock) = self.waiting.remove(&waiter)?;
        if let Some(key) = lock {
            locks.remove_waiter(key, waiter);
        }
        Some(task)
    }

    pub(crate) fn get_load_count(&self) -> usize {
        self.loads.len()
    }

    /// Adds `waiter` to the store read of `key`. Returns true if the caller must start that read.
    pub(crate) fn register_load(&mut self, key: &StoreKey, waiter: Option<WaiterId>) -> bool {
        let load_count = self.loads.len();
        self.loads.entry(key.clone()).or_default().extend(waiter);
        self.loads.len() > load_count
    }

    /// Returns the waiters of the failed read of `key`.
    pub(crate) fn cancel_load(&mut self, key: &StoreKey) -> SmallVec<[WaiterId; 2]> {
        self.loads.remove(key).unwrap_or_default()
    }

    pub(crate) fn finish_load(&mut self, key: &StoreKey) {
        self.woken.extend(self.loads.remove(key).into_iter().flatten());
    }
}
