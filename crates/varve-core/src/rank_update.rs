//! Runs a rename's `RankRepair` over the network: the coordinator's side, and each called home's.

use varve_namespace::{
    ParentLink, RankProgress, RankRepair, RankRequest, ReadError, get_inode_lock, get_position_lock,
};
use varve_proto::{Change, Errno, InodeId, MonotonicTime, ServerId};
use varve_txn::{LockMode, LockSet, SendPolicy};

use crate::PeerMessage;
use crate::context::Context;
use crate::coordinator::{ChangeTask, Coordinator};
use crate::query::get_lookup_locks;
use crate::task::Task;
use crate::watch::Watch;

/// A rename that waits while the ranks of its target's ancestors are lowered.
pub(crate) struct RankUpdateTask {
    change: Box<ChangeTask>,
    walk: RankRepair,
    /// On the source entry: a cycle is an error only while that entry names the moved directory.
    watch: Watch,
    pub(crate) callee: ServerId,
}

impl RankUpdateTask {
    /// Starts the update for a rename whose source entry is unlocked and names `moved`.
    pub(crate) fn start_update(
        context: &mut Context,
        coordinator: &mut Coordinator,
        change: Box<ChangeTask>,
        moved: InodeId,
        moved_rank: i64,
    ) {
        let Change::Rename { source_parent, source_name, target_parent, .. } = &change.body.change
        else {
            unreachable!("only a rename moves a directory");
        };
        let watch = context.database.start_watch(get_lookup_locks(source_parent, source_name));
        let (walk, progress) = RankRepair::start(moved, moved_rank, target_parent.inode);
        let task = Self { change, walk, watch, callee: context.id };
        task.advance_update(context, coordinator, progress);
    }

    fn advance_update(
        mut self,
        context: &mut Context,
        coordinator: &mut Coordinator,
        progress: RankProgress,
    ) {
        if let RankProgress::Call(request) = progress {
            let callee = request.get_directory().get_home();
            self.callee = callee;
            if !context.membership.is_reachable(callee) {
                return self.cancel_update(context, coordinator);
            }
            // Each call has its own timeout, so that a deep tree cannot exhaust the request's.
            let deadline = context.now.monotonic + context.settings.request_timeout;
            let tag = context.tasks.suspend_task(Task::RankUpdate(Box::new(self)), deadline).0;
            let message = PeerMessage::RankRequest { tag, request };
            return context.outbox.send_to_peers(callee, &message, SendPolicy::Immediate);
        }
        let Self { mut change, watch, callee, .. } = self;
        let is_source_stable = context.database.end_watch(&watch);
        match progress {
            RankProgress::Cycle if is_source_stable => {
                return coordinator.fail_change(context, &change, Errno::EINVAL);
            }
            RankProgress::Retry { parent_rank: Some(rank) } => {
                change.hints.target_parent_rank = Some(rank)
            }
            _ => {}
        }
        coordinator.replan_change(context, change, callee);
    }

    /// Refuses the rename, because `callee` is unreachable or has not responded in time.
    pub(crate) fn cancel_update(self, context: &mut Context, coordinator: &mut Coordinator) {
        context.database.end_watch(&self.watch);
        coordinator.refuse_change(context, &self.change, self.callee);
    }

    pub(crate) fn handle_response(
        mut self,
        context: &mut Context,
        coordinator: &mut Coordinator,
        position: Option<ParentLink>,
        is_removed: bool,
    ) {
        // Planning again would start the same update, because the target's parent is remote.
        if is_removed && self.walk.is_reading_new_parent() {
            context.database.end_watch(&self.watch);
            return coordinator.fail_change(context, &self.change, Errno::ENOENT);
        }
        let progress = self.walk.handle_position(position);
        self.advance_update(context, coordinator, progress);
    }
}

/// A `RankRequest` on the directory's home.
pub(crate) struct RankCall {
    caller: ServerId,
    tag: u64,
    request: RankRequest,
    deadline: MonotonicTime,
}

impl RankCall {
    pub(crate) fn new(context: &Context, caller: ServerId, tag: u64, request: RankRequest) -> Self {
        let deadline = context.now.monotonic + context.settings.prepare_timeout;
        Self { caller, tag, request, deadline }
    }

    pub(crate) fn run_call(self, context: &mut Context) {
        let directory = self.request.get_directory();
        let action = self.request.to_action();
        let mut locks = LockSet::from([
            (get_inode_lock(directory), LockMode::Read),
            (get_position_lock(directory), LockMode::Read),
        ]);
        if let Some(action) = &action {
            action.add_locks(&mut locks);
        }
        let database = &mut context.database;
        let conflict = database.locks.find_conflict(&locks, context.now.monotonic);
        let mut is_removed = false;
        let position = match (conflict, database.namespace.get_position(directory)) {
            (Some(conflict), _) if context.now.monotonic < self.deadline => {
                let deadline = self.deadline;
                return context.wait_for_lock(Task::RankCall(Box::new(self)), &conflict, deadline);
            }
            (Some(_), _) => None,
            (None, Err(ReadError::Miss(key))) => {
                return context.wait_for_load(Task::RankCall(Box::new(self)), key);
            }
            (None, Err(ReadError::Errno(_))) => {
                is_removed = true;
                None
            }
            (None, Ok(position)) => match (self.request, action) {
                (RankRequest::Lower { parent, .. }, _) if parent != position.parent => None,
                (_, Some(action)) => {
                    let record = database.create_internal_record(action, context.now.wall);
                    database.commit_local(&record, &locks, &mut context.outbox);
                    database.namespace.get_position(directory).ok()
                }
                (_, None) => Some(position),
            },
        };
        // The caller uses the rank as an upper bound, which a crash must not be able to undo.
        let policy = context.get_read_policy(&locks);
        let response = PeerMessage::RankResponse { tag: self.tag, position, is_removed };
        context.outbox.send_to_peers(self.caller, &response, policy);
    }
}
