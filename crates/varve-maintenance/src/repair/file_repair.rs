//! The steps that give one file its required copies.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use varve_client::Error;
use varve_client::data_engine::{CopyError, CopyFailure};
use varve_client::internal::{
    OwnerShard, StarvationGuard, confirm_copy, delete_objects, get_data, list_incarnation_changes,
    list_object_ids, recount_holes,
};
use varve_proto::{
    CopyChange, CopyId, CopyVersions, DataChange, DataError, DataServerId, DataServerStatus,
    DataState, Errno, InodeId, InodeRole, QueueReason, RemovedCopy, Sharing,
};

use super::Worker;
use super::compare::synchronize_stripe;
use super::plan::{Findings, Planner};
use super::scan::is_misplaced;
use super::servers::ServerView;
use super::verify::verify_copy;
use crate::ObjectClient;

/// A file whose epoch keeps changing is left for the next pass after this many steps.
const MAX_STEP_COUNT: usize = 12;
/// The same for the steps that truncations have interrupted. Each of these makes progress.
const MAX_INTERRUPTED_STEP_COUNT: usize = 256;
/// With the count of concurrent files, it bounds the rate of requests to the shard.
const FILE_PAUSE: Duration = Duration::from_millis(25);

/// How much of the work on a file to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    /// Change the list of copies, which queues the file, and move no bytes.
    Reconfigure,
    Synchronize,
    /// Like `Synchronize`, and search all stripes for bad blocks.
    RestoreBlocks,
}

pub(super) struct FileRepair<'a> {
    worker: &'a Worker<'a>,
    owner_shard: OwnerShard<'a>,
    scope: Scope,
    /// See [`Planner::moved_copies`].
    pub(super) moved_copies: Vec<CopyId>,
    /// The copies that have failed a transfer.
    failed_copies: Vec<CopyId>,
    /// The copies that this repair has made the primary.
    promoted_copies: Vec<CopyId>,
    /// The objects that the latest step may have created.
    used_copies: Vec<CopyId>,
    /// The copies that this repair has read in full, without a remaining bad block.
    intact_copies: Vec<CopyId>,
    starvation_guard: StarvationGuard,
    interrupted_step_count: usize,
}

impl<'a> FileRepair<'a> {
    pub(super) fn new(worker: &'a Worker<'a>, inode: InodeId, scope: Scope) -> Self {
        let owner_shard = worker.get_owner_shard(inode);
        Self {
            worker,
            owner_shard,
            scope,
            moved_copies: Vec::new(),
            failed_copies: Vec::new(),
            promoted_copies: Vec::new(),
            used_copies: Vec::new(),
            intact_copies: Vec::new(),
            starvation_guard: StarvationGuard::for_repair(),
            interrupted_step_count: 0,
        }
    }

    /// Returns the state in which nothing more can be done, or `None` after a failure. A reclaimed
    /// file has an empty state.
    pub(super) async fn run_steps(mut self) -> Option<DataState> {
        let (worker, inode) = (self.worker, self.owner_shard.inode);
        // Two tasks would send the same units twice.
        let is_exclusive = self.scope != Scope::Reconfigure;
        if is_exclusive && !worker.busy_inodes.lock().insert(inode) {
            return None;
        }
        let data = self.repeat_steps().await;
        if is_exclusive {
            worker.busy_inodes.lock().remove(&inode);
            if data.is_some() {
                worker.verified_units.remove_file(inode);
            }
            if self.may_be_misplaced(data.clone()).await {
                worker.has_failed_move.store(true, Relaxed);
            }
        }
        worker.service.engine.sleep(FILE_PAUSE).await;
        data
    }

    /// Even a repair that has failed, and so has no `result`, may have ended the file's queue entry.
    async fn may_be_misplaced(&self, result: Option<DataState>) -> bool {
        let data = match result {
            Some(data) => Ok(Some(data)),
            None => self.owner_shard.get_state().await.map(|state| state.data),
        };
        let needs_scan = |data: DataState| {
            data.get_queue_reason() != Some(QueueReason::MissingCopy)
                && is_misplaced(&data, &self.worker.get_servers())
        };
        data.map_or(true, |data| data.is_some_and(needs_scan))
    }

    async fn repeat_steps(&mut self) -> Option<DataState> {
        for step_index in 0..MAX_STEP_COUNT + MAX_INTERRUPTED_STEP_COUNT {
            if step_index >= MAX_STEP_COUNT + self.interrupted_step_count {
                break;
            }
            match self.run_step().await {
                Ok(None) | Err(Error::Errno(Errno::ESTALE)) => {}
                Ok(data) => return data,
                Err(Error::Errno(Errno::ENOENT)) => {
                    // A request that followed the reclamation has created its object again.
                    let files = [(self.owner_shard.inode, std::mem::take(&mut self.used_copies))];
                    delete_objects(
                        self.owner_shard.engine,
                        &files,
                        self.owner_shard.client.compute_deadline(),
                    )
                    .await;
                    return Some(DataState::default());
                }
                Err(error) => {
                    tracing::debug!(inode = %self.owner_shard.inode, %error, "a repair is postponed");
                    break;
                }
            }
        }
        None
    }

    /// Returns the file's state if there is no further step.
    async fn run_step(&mut self) -> Result<Option<DataState>, Error> {
        // Read before the inode, so that a deletion never has a newer incarnation than its epoch.
        let servers = &*self.worker.get_servers();
        let state = self.owner_shard.get_state().await?;
        let data = get_data(&state)?;
        // A rewrite of its blocks could change the file to whose objects it is linked.
        if *data.get_role() == InodeRole::UnfinishedClone {
            return Err(Errno::EBUSY.into());
        }
        self.used_copies = list_object_ids(data);
        if self.starvation_guard.record_attempt(self.owner_shard, data).await {
            self.interrupted_step_count += 1;
        }
        // A file without links is not queued for a move, but may stay open for long.
        if state.is_temporary() && self.scope == Scope::Reconfigure {
            self.scope = Scope::Synchronize;
        }
        if let Some(copy_count) = find_new_default_count(data, servers) {
            self.owner_shard
                .change_data(DataChange::SetCopyCount { copy_count, is_default: true })
                .await?;
            return Ok(None);
        }
        if let Some(copy_count) = find_attainable_count(data, servers) {
            tracing::warn!(inode = %self.owner_shard.inode, copy_count, "too few data servers: lowering a file's count of copies");
            self.owner_shard
                .change_data(DataChange::SetCopyCount { copy_count, is_default: false })
                .await?;
            return Ok(None);
        }
        // The examination waits for a server that has just failed, and a plan needs a current view.
        let is_outdated = || self.worker.get_servers().has_changed_since(servers);
        let findings = &tokio::select! {
            biased;
            findings = self.examine_copies(data, servers) => findings?,
            () = self.worker.wait_until(Duration::MAX, is_outdated) => return Ok(None),
        };
        if is_outdated() {
            return Ok(None);
        }
        let moved_copies = &self.moved_copies;
        let planner = Planner { data, file_size: state.size, servers, findings, moved_copies };
        let random = &mut fastrand::Rng::with_seed(self.owner_shard.engine.generate_random());
        let mut changes = planner.plan_changes(random);
        let extra_copies = match self.scope {
            Scope::Reconfigure => Vec::new(),
            Scope::Synchronize | Scope::RestoreBlocks => planner.list_extra_copies(),
        };
        let stripe_indexes = self.list_compared_stripes(data);
        // The object of a stripe that lacks a copy may yet rejoin.
        let is_obsolete = |copy: &&RemovedCopy| {
            servers.get_status(copy.id.server).is_some()
                && !servers.is_removed(copy.id.server)
                && planner.count_confirmed_copies(copy.stripe_index.into())
                    >= data.layout.get_copy_count().into()
        };
        let obsolete_copies = data.removed_copies.iter().filter(is_obsolete);
        let obsolete_copies =
            Vec::from_iter(obsolete_copies.map(|it| (it.stripe_index.into(), it.id)));
        // A writer could otherwise commit a disk version that a restarted server has lost.
        let has_writer = data.lease.sharing != Sharing::None && data.layout.is_mirrored();
        let verifies_copies = !extra_copies.is_empty()
            || (self.scope != Scope::Reconfigure && !obsolete_copies.is_empty());
        if has_writer || verifies_copies || !changes.is_empty() || stripe_indexes.is_some() {
            changes.extend(list_incarnation_changes(self.owner_shard, data));
        }
        if !changes.is_empty() {
            self.change_copies(data, changes).await?;
        } else if !extra_copies.is_empty() {
            self.verify_remaining_copies(data, findings, &extra_copies).await?;
            let removals = extra_copies.into_iter().map(|(_, id)| CopyChange::Remove(id));
            self.change_copies(data, removals.collect()).await?;
        } else if let Some(stripe_indexes) = stripe_indexes {
            self.synchronize_copies(data, stripe_indexes, state.size).await?;
        } else if self.scope == Scope::Reconfigure {
            return Ok(Some(data.clone()));
        } else {
            self.verify_remaining_copies(data, findings, &obsolete_copies).await?;
            if !self.delete_copies(data, servers, &obsolete_copies).await? {
                return Ok(Some(data.clone()));
            }
        }
        Ok(None)
    }

    pub(super) async fn change_copies(
        &self,
        data: &DataState,
        changes: Vec<CopyChange>,
    ) -> Result<(), Error> {
        tracing::debug!(inode = %self.owner_shard.inode, ?changes, "changing a file's copies");
        // A copy that joins again, or whose server has restarted, is verified again.
        self.worker.verified_units.remove_file(self.owner_shard.inode);
        let change =
            DataChange::ChangeCopies { epoch: data.fencing.epoch, changes: changes.clone() };
        self.owner_shard.change_data(change).await?;
        let now = self.owner_shard.engine.get_time();
        self.worker.recent_additions.record_changes(self.owner_shard.inode, data, &changes, now);
        Ok(())
    }

    async fn examine_copies(
        &self,
        data: &DataState,
        servers: &ServerView,
    ) -> Result<Findings, Error> {
        let Self { owner_shard, .. } = *self;
        let deadline = owner_shard.client.compute_deadline();
        let is_examined = |id: CopyId| {
            servers.get_status(id.server).is_some() && !self.failed_copies.contains(&id)
        };
        let copies =
            Vec::from_iter(data.layout.list_copies().filter(|it| is_examined(it.1.get_id())));
        let confirmations =
            copies.iter().map(|copy| confirm_copy(owner_shard, data, *copy, deadline));
        let find_object = |id: CopyId| async move {
            let objects = vec![(id.to_object_id(owner_shard.inode), None)];
            let objects =
                ObjectClient::new(owner_shard.client).inspect_objects(id.server, objects).await;
            objects.ok()?.iter().any(|object| object.size > 0).then_some(id)
        };
        let removed_ids = data.removed_copies.iter().map(|it| it.id).filter(|id| is_examined(*id));
        let (replies, reusable_copies) =
            futures::join!(join_all(confirmations), join_all(removed_ids.map(find_object)));
        let mut findings = Findings {
            confirmed_copies: Vec::new(),
            failed_copies: self.failed_copies.clone(),
            reusable_copies: reusable_copies.into_iter().flatten().collect(),
            excluded_servers: self.failed_copies.iter().map(|id| id.server).collect(),
        };
        let now = owner_shard.engine.get_time();
        let is_delayed = |server: &_| {
            let is_recent = |status: &DataServerStatus| {
                self.worker.recent_additions.is_delayed(
                    owner_shard.inode,
                    (*server, status.incarnation),
                    now,
                )
            };
            data.lease.sharing != Sharing::None
                && servers.get_status(*server).is_some_and(is_recent)
        };
        let removed_servers = data.removed_copies.iter().map(|copy| copy.id.server);
        // The inode forgets a removed copy once its object is deleted.
        let unused_servers = (servers.list_statuses().map(|(server, _)| server))
            .filter(|server| data.layout.list_copies().all(|(_, copy)| copy.server != *server));
        findings.excluded_servers.extend(removed_servers.chain(unused_servers).filter(is_delayed));
        for ((_, copy), reply) in copies.into_iter().zip(replies) {
            match reply? {
                Ok(()) => findings.confirmed_copies.push(copy.get_id()),
                Err(DataError::StaleEpoch { .. }) => return Err(Errno::ESTALE.into()),
                // The copy is intact, but cannot apply the epoch yet.
                Err(DataError::NoSpace) if !copy.is_joining => {}
                Err(_) => findings.failed_copies.push(copy.get_id()),
            }
        }
        Ok(findings)
    }

    /// Returns `None` if the file needs no comparison.
    fn list_compared_stripes(&self, data: &DataState) -> Option<Vec<usize>> {
        let stripes = &data.layout.stripes;
        let is_joining = |index: &usize| stripes[*index].copies.iter().any(|copy| copy.is_joining);
        let joining_indexes = Vec::from_iter((0..stripes.len()).filter(is_joining));
        let can_clear_flag = data.may_differ && !data.lease.sharing.is_shared();
        match self.scope {
            Scope::Reconfigure => None,
            Scope::Synchronize if joining_indexes.is_empty() && !can_clear_flag => None,
            Scope::Synchronize if !data.may_differ => Some(joining_indexes),
            Scope::Synchronize | Scope::RestoreBlocks => Some(Vec::from_iter(0..stripes.len())),
        }
    }

    async fn synchronize_copies(
        &mut self,
        data: &DataState,
        stripe_indexes: Vec<usize>,
        size: u64,
    ) -> Result<(), Error> {
        let synchronize =
            |index| synchronize_stripe(self.worker, self.owner_shard.inode, data, index);
        let mut versions = CopyVersions::default();
        match try_join_all(stripe_indexes.into_iter().map(synchronize)).await {
            Ok(results) => results.iter().for_each(|result| versions.merge_versions(result)),
            Err(CopyError { copy, failure: CopyFailure::NoSpace })
                if data.layout.find_copy(copy).is_some_and(|(_, copy)| !copy.is_joining) =>
            {
                return self.promote_full_copy(data, copy).await;
            }
            Err(error) => return self.handle_failure(error),
        }
        self.scope = Scope::Synchronize;
        let is_joining = data.layout.list_copies().any(|(_, copy)| copy.is_joining);
        if is_joining || data.may_differ {
            self.owner_shard
                .change_data(DataChange::FinishRepair { epoch: data.fencing.epoch, versions })
                .await?;
        }
        self.worker.counts.lock().repaired_file_count += u64::from(is_joining);
        if data.may_differ
            && let Err(error) = recount_holes(self.owner_shard, data, size).await
        {
            tracing::debug!(inode = %self.owner_shard.inode, %error, "holes stay uncounted");
        }
        Ok(())
    }

    /// Makes the next comparison revert the unfinished writes for which the in-sync `copy` has no
    /// space. Two full copies that each lack a block of the other wait for space.
    async fn promote_full_copy(&mut self, data: &DataState, copy: CopyId) -> Result<(), Error> {
        let is_primary = data.layout.stripes.iter().any(|it| it.get_primary().get_id() == copy);
        if is_primary || self.promoted_copies.contains(&copy) {
            return Err(Errno::ENOSPC.into());
        }
        self.change_copies(data, vec![CopyChange::Promote(copy)]).await?;
        self.promoted_copies.push(copy);
        Ok(())
    }

    /// Verifies the other confirmed copies in the stripes of `extra_copies`. Gives `ESTALE` if the
    /// step must be planned again.
    async fn verify_remaining_copies(
        &mut self,
        data: &DataState,
        findings: &Findings,
        extra_copies: &[(usize, CopyId)],
    ) -> Result<(), Error> {
        let mut indexes = BTreeSet::new();
        for &(stripe_index, extra_id) in extra_copies {
            for (copy_index, copy) in data.layout.stripes[stripe_index].copies.iter().enumerate() {
                let id = copy.get_id();
                let is_known =
                    self.intact_copies.contains(&id) && data.layout.find_copy(extra_id).is_none();
                if id != extra_id && !is_known && findings.confirmed_copies.contains(&id) {
                    indexes.insert((stripe_index, copy_index));
                }
            }
        }
        let Self { worker, owner_shard, .. } = *self;
        let verify = |indexes @ (stripe_index, copy_index): (usize, usize)| async move {
            let id = data.layout.stripes[stripe_index].copies[copy_index].get_id();
            Ok::<_, CopyError>(verify_copy(worker, owner_shard, data, indexes).await?.then_some(id))
        };
        let error = match try_join_all(indexes.into_iter().map(verify)).await {
            Ok(ids) => {
                self.intact_copies.extend(ids.into_iter().flatten());
                return Ok(());
            }
            Err(error) => error,
        };
        match error.failure {
            // The removal of this copy would leave one that is not verified either.
            CopyFailure::NoSpace | CopyFailure::Failed(_) => Err(error.into_error()),
            _ => self.handle_failure(error).and(Err(Errno::ESTALE.into())),
        }
    }

    fn handle_failure(&mut self, error: CopyError) -> Result<(), Error> {
        match error.failure {
            CopyFailure::StaleEpoch | CopyFailure::Restarted(_) => {}
            CopyFailure::Unresponsive(error) => return Err(error),
            CopyFailure::Failed(error) if error.is_retryable() => return Err(error),
            CopyFailure::Lost(_) | CopyFailure::NoSpace | CopyFailure::Failed(_) => {
                tracing::warn!(inode = %self.owner_shard.inode, ?error, "a copy has failed during a repair");
                self.failed_copies.push(error.copy);
            }
        }
        Ok(())
    }

    /// Deletes the objects of those `obsolete_copies` whose stripes have an intact copy, and forgets
    /// the copies on removed servers. Returns whether there were any.
    async fn delete_copies(
        &self,
        data: &DataState,
        servers: &ServerView,
        obsolete_copies: &[(usize, CopyId)],
    ) -> Result<bool, Error> {
        let Self { owner_shard, .. } = *self;
        let delete_copy = |&RemovedCopy { stripe_index, id }| async move {
            let server = id.server;
            let stripe_index = usize::from(stripe_index);
            let mut copies = data.layout.stripes[stripe_index].list_in_sync_copies();
            if servers.is_removed(server) {
                return Some(id);
            } else if !obsolete_copies.contains(&(stripe_index, id))
                || !copies.any(|copy| self.intact_copies.contains(&copy.get_id()))
            {
                return None;
            }
            let incarnation = servers.get_status(server)?.incarnation;
            let objects = ObjectClient::new(owner_shard.client);
            objects
                .delete_copy(
                    (server, incarnation),
                    id.to_object_id(owner_shard.inode),
                    data.fencing.epoch,
                )
                .await
                .ok()
                .and(Some(id))
        };
        let results = join_all(data.removed_copies.iter().map(delete_copy)).await;
        let copies = Vec::from_iter(results.into_iter().flatten());
        if copies.is_empty() {
            return Ok(false);
        }
        owner_shard
            .change_data(DataChange::ForgetCopies { epoch: data.fencing.epoch, copies })
            .await?;
        Ok(true)
    }
}

/// Returns the cluster's copy count if the file follows it and has another.
pub(super) fn find_new_default_count(data: &DataState, servers: &ServerView) -> Option<u8> {
    let layout = &data.layout;
    let follows_default = layout.policy.copy_count == 0 && !layout.is_empty();
    servers
        .settings
        .copy_count
        .get_value()
        .filter(|count| follows_default && *count != layout.default_copy_count)
}

/// Returns a lower count for a file whose own count exceeds the cluster's data servers. Draining servers
/// do not count for the contents of snapshots, whose count no user can lower.
pub(super) fn find_attainable_count(data: &DataState, servers: &ServerView) -> Option<u8> {
    let is_available = |server: &DataServerId| match data.is_retained() {
        true => !servers.settings.is_draining(*server),
        false => !servers.is_removed(*server),
    };
    if data.layout.policy.copy_count < 2 {
        return None;
    }
    // The worker may not know all servers yet.
    let copy_servers = data.layout.list_copies().map(|(_, copy)| copy.server);
    let count =
        BTreeSet::from_iter(servers.list_servers().chain(copy_servers).filter(is_available)).len();
    let is_known = servers.list_servers().next().is_some() && !data.layout.is_empty();
    (is_known && (1..data.layout.policy.copy_count.into()).contains(&count)).then_some(count as u8)
}
