//! Runs a rename's `RankRepair` over the network: the coordinator's side, and each called owner shard's.

use varve_namespace::{
    Action, RankProgress, RankRepair, RankRequest, RankResponse, ReadError, get_inode_lock,
    get_position_lock,
};
use varve_proto::{Change, Credentials, Errno, InodeId, MonotonicTime, ShardId};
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
    is_target_moved: bool,
    /// On the source entry: a cycle is an error only while that entry names the moved directory.
    watch: Watch,
    pub(crate) callee: ShardId,
}

impl RankUpdateTask {
    /// Starts the update for a change that moves `moved` to `parent`. Its source entry is unlocked,
    /// and names `moved` unless that is the target of an exchange.
    pub(crate) fn start_update(
        context: &mut Context,
        coordinator: &mut Coordinator,
        change: Box<ChangeTask>,
        moved: InodeId,
        parent: InodeId,
        moved_rank: i64,
    ) {
        let Change::Rename { source_parent, source_name, target_parent, target_name, .. } =
            &change.body.change
        else {
            unreachable!("only a rename moves a directory");
        };
        let watch = context.database.start_watch(get_lookup_locks(source_parent, source_name));
        let is_target_moved = parent == source_parent.inode;
        let target_entry = is_target_moved.then(|| (*target_parent, target_name.clone()));
        let (walk, progress) = RankRepair::start(moved, moved_rank, parent, target_entry);
        let task = Self { change, walk, is_target_moved, watch, callee: context.id };
        task.advance_update(context, coordinator, progress);
    }

    fn advance_update(
        mut self,
        context: &mut Context,
        coordinator: &mut Coordinator,
        progress: RankProgress,
    ) {
        if let RankProgress::Call(request) = progress {
            let callee = request.get_shard();
            self.callee = callee;
            if !context.membership.is_reachable(callee) {
                return self.cancel_update(context, coordinator);
            }
            // Each call has its own timeout, so that a deep tree cannot exhaust the request's.
            let (timeout, now) = (context.settings.request_timeout, context.now.monotonic);
            let deadline = context.membership.compute_call_deadline(callee, timeout, now);
            let tag = context.tasks.suspend_task(Task::RankUpdate(Box::new(self)), deadline).0;
            let message = PeerMessage::RankRequest { tag, request };
            return context.outbox.send_to_peers(callee, &message, SendPolicy::Immediate);
        }
        let Self { mut change, watch, callee, is_target_moved, .. } = self;
        let is_source_stable = context.database.end_watch(&watch);
        match progress {
            RankProgress::Cycle if is_source_stable => {
                return coordinator.fail_change(context, &change, Errno::EINVAL);
            }
            RankProgress::ParentRemoved => {
                return coordinator.fail_change(context, &change, Errno::ENOENT);
            }
            RankProgress::Retry { parent_rank: Some(rank) } if is_target_moved => {
                change.hints.source_parent_rank = Some(rank)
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
        response: RankResponse,
    ) {
        let progress = self.walk.handle_response(response);
        self.advance_update(context, coordinator, progress);
    }
}

/// A `RankRequest` on the shard that answers it.
pub(crate) struct RankCall {
    caller: ShardId,
    tag: u64,
    request: RankRequest,
    deadline: MonotonicTime,
}

impl RankCall {
    pub(crate) fn new(context: &Context, caller: ShardId, tag: u64, request: RankRequest) -> Self {
        let deadline = context.now.monotonic + context.settings.prepare_timeout;
        Self { caller, tag, request, deadline }
    }

    pub(crate) fn run_call(self, context: &mut Context) {
        let locks = self.collect_locks();
        let now = context.now.monotonic;
        let response = match context.database.locks.find_conflict(&locks, now) {
            Some(conflict) if now < self.deadline => {
                let deadline = self.deadline;
                return context.wait_for_lock(Task::RankCall(Box::new(self)), &conflict, deadline);
            }
            Some(_) => RankResponse::Retry,
            None => match self.execute_request(context, &locks) {
                Ok(response) => response,
                Err(ReadError::Errno(_)) => RankResponse::Removed,
                Err(ReadError::Miss(key)) => {
                    return context.wait_for_load(Task::RankCall(Box::new(self)), key);
                }
            },
        };
        // The caller uses a rank as an upper bound, which a crash must not be able to undo.
        let policy = context.get_read_policy(&locks);
        let message = PeerMessage::RankResponse { tag: self.tag, response };
        context.outbox.send_to_peers(self.caller, &message, policy);
    }

    fn collect_locks(&self) -> LockSet {
        let (directory, stripe_mode, position_mode) = match &self.request {
            RankRequest::Read { directory } => (*directory, LockMode::Read, LockMode::Read),
            RankRequest::Lower { directory, .. } => {
                (*directory, LockMode::Commute, LockMode::Exclusive)
            }
            RankRequest::CheckEntry { parent, name, .. } => return get_lookup_locks(parent, name),
        };
        [(get_inode_lock(directory), stripe_mode), (get_position_lock(directory), position_mode)]
            .into()
    }

    fn execute_request(
        &self,
        context: &mut Context,
        locks: &LockSet,
    ) -> Result<RankResponse, ReadError> {
        let database = &mut context.database;
        match self.request {
            RankRequest::Read { directory } => {
                database.namespace.get_position(directory).map(RankResponse::Position)
            }
            RankRequest::Lower { directory, parent, parent_rank, target_rank } => {
                if database.namespace.get_position(directory)?.parent != parent {
                    return Ok(RankResponse::Retry);
                }
                let action = Action::LowerRank { directory, parent, parent_rank, target_rank };
                let record = database.create_internal_record(action, context.now.wall);
                database.commit_local(&record, locks, &mut context.outbox);
                database.namespace.get_position(directory).map(RankResponse::Position)
            }
            RankRequest::CheckEntry { ref parent, ref name, directory } => {
                let (node, _) =
                    database.namespace.find_entry(&Credentials::default(), parent, name)?;
                let is_confirmed = node.is_some_and(|node| node.get_inode() == directory);
                Ok(if is_confirmed { RankResponse::EntryConfirmed } else { RankResponse::Retry })
            }
        }
    }
}
