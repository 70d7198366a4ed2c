//! Drives a rename's `RankRepair` over the network, and answers its calls.

use varve_namespace::{
    ParentLink, RankProgress, RankRepair, RankRequest, ReadError, Step, get_inode_lock,
    get_position_lock,
};
use varve_proto::{Change, Credentials, Errno, InodeId, MonotonicTime, ServerId};
use varve_txn::{LockMode, LockSet, Release, WaiterId};

use crate::coordinator::ChangeTask;
use crate::query::get_lookup_locks;
use crate::task::Task;
use crate::watch::Watch;
use crate::{PeerMessage, Server, TransactionRecord};

pub(crate) struct RepairTask {
    change: Box<ChangeTask>,
    repair: RankRepair,
    /// On the source entry: a cycle is an error only while that entry names the moved directory.
    watch: Watch,
    pub(crate) callee: ServerId,
}

/// A `RankRequest` on the directory's home.
pub(crate) struct RankCall {
    caller: ServerId,
    tag: u64,
    request: RankRequest,
    deadline: MonotonicTime,
}

impl Server {
    /// Starts the repair for a rename whose source entry is unlocked and names `moved`.
    pub(crate) fn start_repair(
        &mut self,
        change: Box<ChangeTask>,
        moved: InodeId,
        moved_rank: i64,
    ) {
        let Change::Rename { source_parent, source_name, target_parent, .. } = &change.body.change
        else {
            unreachable!("only a rename moves a directory");
        };
        let watch = self.watches.start_watch(get_lookup_locks(source_parent, source_name));
        let (repair, progress) = RankRepair::start(moved, moved_rank, target_parent.inode);
        self.advance_repair(RepairTask { change, repair, watch, callee: self.id }, progress);
    }

    fn advance_repair(&mut self, mut task: RepairTask, progress: RankProgress) {
        if let RankProgress::Call(request) = progress {
            let callee = request.get_directory().get_home();
            task.callee = callee;
            if !self.membership.reachable.contains(callee) {
                return self.abandon_repair(task);
            }
            // Each call has its own timeout, so that a deep tree cannot exhaust the request's.
            let deadline = self.now.monotonic + self.settings.request_timeout;
            let tag = self.tasks.suspend_task(Task::Repair(Box::new(task)), deadline).0;
            return self.outbox.send_to_peers(
                callee,
                &PeerMessage::RankRequest { tag, request },
                Release::Now,
            );
        }
        let RepairTask { mut change, watch, callee, .. } = task;
        let is_source_stable = self.end_watch(&watch);
        match progress {
            RankProgress::Cycle if is_source_stable => {
                return self.fail_change(&change, Errno::EINVAL);
            }
            RankProgress::Retry { parent_rank: Some(rank) } => {
                change.facts.target_parent_rank = Some(rank)
            }
            _ => {}
        }
        self.replan_change(change, callee);
    }

    pub(crate) fn abandon_repair(&mut self, task: RepairTask) {
        self.end_watch(&task.watch);
        self.refuse_change(&task.change, task.callee);
    }

    pub(crate) fn handle_rank_response(
        &mut self,
        waiter: WaiterId,
        position: Option<ParentLink>,
        is_removed: bool,
    ) {
        if let Some(Task::Repair(mut task)) =
            self.tasks.take_task(waiter, |task| matches!(task, Task::Repair(_)))
        {
            // The rename would otherwise be planned again, and stop here again.
            if is_removed && task.repair.is_reading_new_parent() {
                self.end_watch(&task.watch);
                return self.fail_change(&task.change, Errno::ENOENT);
            }
            let progress = task.repair.handle_position(position);
            self.advance_repair(*task, progress);
        }
    }

    pub(crate) fn receive_rank_request(
        &mut self,
        caller: ServerId,
        tag: u64,
        request: RankRequest,
    ) {
        self.run_rank_call(RankCall {
            caller,
            tag,
            request,
            deadline: self.now.monotonic + self.settings.prepare_timeout,
        });
    }

    pub(crate) fn run_rank_call(&mut self, call: RankCall) {
        let (directory, action) = (call.request.get_directory(), call.request.to_action());
        let mut locks = LockSet::from([
            (get_inode_lock(directory), LockMode::Read),
            (get_position_lock(directory), LockMode::Read),
        ]);
        action.iter().for_each(|action| action.add_locks(&mut locks));
        let mut is_removed = false;
        let position = match (
            self.locks.find_conflict(&locks, self.now.monotonic),
            self.namespace.get_position(directory),
        ) {
            (Some(conflict), _) if self.now.monotonic < call.deadline => {
                let deadline = call.deadline;
                return self.wait_for_lock(Task::RankCall(Box::new(call)), &conflict, deadline);
            }
            (None, Err(ReadError::Miss(key))) => {
                return self.wait_for_load(Task::RankCall(Box::new(call)), key);
            }
            (None, Err(ReadError::Errno(_))) => {
                is_removed = true;
                None
            }
            (None, Ok(position)) => match (call.request, action) {
                (RankRequest::Lower { parent, .. }, _) if parent != position.parent => None,
                (_, Some(action)) => {
                    let steps =
                        vec![Step { servers: self.id.into(), action, expected_errno: None }];
                    let (header, caller) = (self.create_local_header(), Credentials::default());
                    self.commit_local(
                        &TransactionRecord {
                            header,
                            time: self.now.wall,
                            age: 0,
                            request: None,
                            caller,
                            steps,
                        },
                        &locks,
                    );
                    self.namespace.get_position(directory).ok()
                }
                (_, None) => Some(position),
            },
            _ => None,
        };
        // Only a durable rank is an upper bound for ever.
        let release = self.get_read_release(&locks);
        self.outbox.send_to_peers(
            call.caller,
            &PeerMessage::RankResponse { tag: call.tag, position, is_removed },
            release,
        );
    }
}
