//! Queues of the changes that replace one entry, on their coordinator.
//!
//! Each replacement outdates the plans of all others: their guess of a remote entry, and the inode
//! whose leases they revoke. So once a change has had to wait, only the *head* of its target's queue
//! plans. A queue affects only the order of attempts, and each attempt still checks everything.
//!
//! The head passes the entry's new value to the next, so each replacement takes about one commit. Every
//! 32nd must learn the value from a refusal, which lets other shards take over.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use varve_namespace::{Action, Step, get_entry_lock};
use varve_proto::{Change, RequestId};
use varve_txn::coverage::record_mark;
use varve_txn::{LockKey, WaiterId};

use crate::coordinator::ChangeTask;
use crate::task::{Task, Tasks};

/// A head passes the entry's new value to the next, so the guesses of other shards are always
/// outdated. One head in this many must learn it from a refusal instead, as they do.
const HANDOFF_PERIOD: u32 = 32;

struct TargetQueue {
    head: RequestId,
    /// Those whose deadline has passed stay until they are first.
    waiters: VecDeque<WaiterId>,
    commit_count: u32,
}

#[derive(Default)]
pub(crate) struct TargetQueues {
    queues: FxHashMap<LockKey, TargetQueue>,
    targets_by_head: FxHashMap<RequestId, LockKey>,
}

fn get_target(change: &Change) -> Option<LockKey> {
    match change {
        Change::Rename { target_parent: parent, target_name: name, .. }
        | Change::Link { parent, name, replaces_file: true, .. } => {
            Some(get_entry_lock(parent.inode, name))
        }
        _ => None,
    }
}

impl TargetQueues {
    /// Makes `task` the head of a new queue, unless its target has one.
    pub(crate) fn claim_target(&mut self, task: &ChangeTask) {
        let Some(target) = get_target(&task.body.change) else { return };
        self.queues.entry(target).or_insert_with(|| {
            self.targets_by_head.insert(task.id, target);
            TargetQueue { head: task.id, waiters: VecDeque::new(), commit_count: 0 }
        });
    }

    pub(crate) fn is_head(&self, id: RequestId) -> bool {
        self.targets_by_head.contains_key(&id)
    }

    /// Returns the target of `task`, if another change is the head of its queue.
    #[inline]
    pub(crate) fn find_claimed_target(&self, task: &ChangeTask) -> Option<LockKey> {
        if self.queues.is_empty() {
            return None;
        }
        let target = get_target(&task.body.change)?;
        (self.queues.get(&target)?.head != task.id).then_some(target)
    }

    /// Suspends `task` until it is the head of the claimed `target`, or until its deadline.
    pub(crate) fn enqueue_change(
        &mut self,
        target: LockKey,
        task: Box<ChangeTask>,
        tasks: &mut Tasks,
    ) {
        record_mark("waited_for_target");
        let (queue, deadline) =
            (self.queues.get_mut(&target).expect("it is claimed"), task.deadline);
        queue.waiters.push_back(tasks.suspend_task(Task::Change(task), deadline));
    }

    /// If `id` is a head, wakes the next. `committed_steps` is empty unless `id` has just committed.
    #[inline]
    pub(crate) fn release_target(
        &mut self,
        id: RequestId,
        committed_steps: &[Step],
        tasks: &mut Tasks,
    ) {
        if !self.queues.is_empty()
            && let Some(target) = self.targets_by_head.remove(&id)
        {
            self.advance_queue(target, committed_steps, tasks);
        }
    }

    fn advance_queue(&mut self, target: LockKey, committed_steps: &[Step], tasks: &mut Tasks) {
        let queue = self.queues.get_mut(&target).expect("a head has a queue");
        let new_node = committed_steps.iter().find_map(|step| match &step.action {
            Action::SetEntry { directory, name, new, .. } => {
                (get_entry_lock(directory.inode, name) == target).then_some(*new)
            }
            _ => None,
        });
        queue.commit_count = (queue.commit_count + u32::from(new_node.is_some())) % HANDOFF_PERIOD;
        while let Some(waiter) = queue.waiters.pop_front() {
            let Some(task) = tasks.get_change_mut(waiter) else { continue };
            if let Some(node) = new_node.filter(|_| queue.commit_count > 0) {
                task.hints.set_target(node);
            }
            queue.head = task.id;
            self.targets_by_head.insert(task.id, target);
            return tasks.woken.push_back(waiter);
        }
        self.queues.remove(&target);
    }
}
