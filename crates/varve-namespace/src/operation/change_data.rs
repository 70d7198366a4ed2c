//! Changes to a regular file's sharing, size, layout and epoch, and its reclamation.

use std::ops::Range;

use varve_proto::{
    Barrier, ChangeOutput, ClientId, Credentials, DataChange, DataCopy, DataEpoch, DataLayout,
    DataState, Errno, FileGeneration, FileHandle, FileHold, FileIntent, FileKind, FileState,
    FileUse, InodeId, LayoutProposal, MAX_FILE_BYTES, MAX_STORED_APPEND_BYTES,
    MAX_TRUNCATION_COUNT, MODE_SETGID, MODE_SETUID, Node, PendingAppend, QueryOutput, QueueReason,
    Sharing, StoredAppend, Timestamp, WriteSummary,
};
use varve_txn::coverage::record_mark;

use super::PlanResult;
use super::change_copies::{change_copies, finish_repair, forget_copies, set_copy_count};
use super::commit_contents::commit_contents;
use super::set_attributes::MODE_GROUP_EXECUTE;
use crate::file_usage::FileUsage;
use crate::planner::Planner;
use crate::truncation_deferral::TruncationDeferrals;
use crate::{Action, Inode, Namespace, OpenFileLeases, ReadError};

impl Inode {
    pub(crate) fn get_file_state(&self) -> FileState {
        FileState {
            size: self.size,
            link_count: self.link_count,
            modify_time: self.times.modify,
            change_time: self.times.change,
            data: self.get_data().cloned(),
        }
    }
}

impl Namespace {
    /// Answers `Query::GetFileState`.
    pub fn get_file_state(
        &mut self,
        caller: &Credentials,
        id: InodeId,
        access: u16,
    ) -> Result<FileState, ReadError> {
        let inode = self.get_inode(FileHandle { inode: id, kind: FileKind::Regular })?;
        if access & varve_proto::ACCESS_WRITE != 0 {
            inode.check_mutable()?;
        }
        let (access, claim_result) = varve_proto::split_file_access(access, inode.permissions.mode);
        inode.check_access(caller, access)?;
        claim_result?;
        let mut state = inode.get_file_state();
        if let Some(data) = &mut state.data {
            self.holds.remove_expired_appends(id, &mut data.lease.pending_appends);
        }
        Ok(state)
    }

    /// Answers `Query::HoldFile`.
    pub fn hold_file(
        &mut self,
        id: InodeId,
        holder: ClientId,
        hold: FileHold,
    ) -> Result<QueryOutput, ReadError> {
        match hold {
            FileHold::RenewAppend { server } => {
                let is_renewed = self.down_data_servers.contains(&server)
                    && self.holds.try_extend_append(id, holder);
                is_renewed.then_some(QueryOutput::Done).ok_or(Errno::ESTALE.into())
            }
            FileHold::ListStalledAppends => {
                let state = self.get_file_state(&Credentials::default(), id, 0)?;
                let reservations = state.data.ok_or(Errno::EBADF)?.lease.pending_appends;
                let now = self.holds.get_time();
                let appends =
                    self.holds.stored_appends.list_stalled_appends(id, &reservations, now);
                Ok(QueryOutput::StalledAppends(appends))
            }
            FileHold::DeferTruncations { duration, is_truncation } => {
                let now = self.holds.get_time();
                self.truncation_deferrals.defer_truncations(
                    (id, holder),
                    is_truncation,
                    duration,
                    now,
                );
                Ok(QueryOutput::Done)
            }
            // The shard answers it from its subscriptions.
            FileHold::Claim(..) => Err(Errno::EINVAL.into()),
        }
    }

    /// Tells the repair worker if stripes of `copy_count` copies from `proposal` share a domain,
    /// or may use a draining server.
    pub(super) fn record_domain_count(&mut self, proposal: &LayoutProposal, copy_count: u8) {
        let domains = proposal.servers.iter().map(|server| server.domain_index);
        let is_first =
            |(index, domain): &(usize, u8)| !domains.clone().take(*index).any(|it| it == *domain);
        let count = match proposal.servers.iter().any(|server| server.is_draining) {
            true => 0,
            false => domains.clone().enumerate().filter(is_first).count(),
        };
        if count < proposal.servers.len().min(copy_count.into()) {
            self.min_domain_count = Some(self.min_domain_count.map_or(count, |it| it.min(count)));
        }
    }

    /// Answers `Query::UseFile`, without notifying the holder of an exclusive lease.
    pub fn use_file(
        &mut self,
        id: InodeId,
        client: ClientId,
        intent: FileIntent,
    ) -> Result<FileUse, ReadError> {
        let state = self.get_file_state(&Credentials::default(), id, 0)?;
        let data = state.data.as_ref().ok_or(Errno::EBADF)?;
        let now = self.holds.get_time();
        let is_foreign =
            data.lease.sharing != Sharing::None && data.lease.sharing != Sharing::Exclusive(client);
        // The recall for a snapshot must not make the file write-shared.
        let is_sealed = data.get_unsealed_epoch().is_none_or(|it| it >= self.get_snapshot_epoch());
        if is_foreign && intent != FileIntent::Stat && (is_sealed || intent == FileIntent::Write) {
            self.file_usage.record_use(id, client, intent, now);
        }
        let can_end_writing = match data.lease.sharing {
            Sharing::None | Sharing::Ending => false,
            Sharing::Exclusive(_) if intent == FileIntent::Stat => false,
            // Reading a paused job's output must not end the job. An evicted one has ended, and the
            // new epoch fences it on a data server that has missed the eviction.
            Sharing::Exclusive(holder) if !intent.is_write() && !self.holds.is_evicted(holder) => {
                false
            }
            Sharing::Exclusive(holder) => is_foreign && !self.holds.is_holder_alive(holder),
            _ if data.lease.pending_appends.iter().any(|append| append.holder != client) => false,
            _ if intent.is_write() => !self.file_usage.is_contended(id, client, now),
            _ => !self.file_usage.has_writer(id, now),
        };
        let is_holder_unresponsive = data.fencing.barrier.is_none()
            && self.holds.stored_appends.try_offer_appends(
                (id, client),
                &data.lease.pending_appends,
                now,
            );
        Ok(FileUse {
            state,
            can_end_writing,
            is_holder_unresponsive,
            is_holder_expired: false,
            report: None,
        })
    }
}

impl Planner<'_> {
    pub(super) fn plan_change_data(&mut self, id: InodeId, change: &DataChange) -> PlanResult {
        self.add_read(id);
        let file = FileHandle { inode: id, kind: FileKind::Regular };
        if let DataChange::SetLock { holder, eviction_count, request } = *change {
            return self.plan_set_lock(file, holder, eviction_count, request);
        } else if let DataChange::ReserveStoredAppend { holder, epoch, sequence, ref contents } =
            *change
        {
            if contents.bytes.len() > MAX_STORED_APPEND_BYTES {
                return Err(Errno::EINVAL.into());
            }
            let length = contents.bytes.len() as u64;
            let change = DataChange::ReserveAppend { holder, epoch, sequence, length };
            let output = self.plan_change_data(id, &change)?;
            if let ChangeOutput::AppendReserved { offset: start } = output {
                let reservation = PendingAppend { holder, sequence, start };
                let append = StoredAppend { reservation, epoch, contents: (**contents).clone() };
                self.namespace.holds.store_append(id, append);
            }
            return Ok(output);
        } else if let DataChange::ReportWriteLoss = change {
            return self.plan_loss_report(file);
        } else if let DataChange::SetAttributes { ref changes, write_time } = *change {
            return self.plan_set_attributes(&Node::File(file), changes, Some(write_time));
        } else if let DataChange::Initialize { layout }
        | DataChange::AddSegment { segment: layout, .. } = change
            && layout.is_valid()
            && !self.namespace.data_settings.allows_layout(layout)
        {
            return Err(Errno::ESTALE.into());
        }
        let inode = self.namespace.get_inode(file).cloned();
        if matches!(inode, Err(ReadError::Errno(Errno::ENOENT))) {
            // Only the loss of its key leaves such a file there.
            self.namespace.file_writers.update_file(id, None);
        }
        let mut inode = inode?;
        self.check_data_mutability(&inode, change)?;
        let extension = inode.extension.get_or_insert_default();
        let mut data = match (extension.data.take(), change) {
            (Some(data), _) if data.is_reclaiming => return Err(Errno::ENOENT.into()),
            (Some(data), _) => data,
            (None, DataChange::Initialize { .. } | DataChange::SetCopyCount { .. }) => {
                DataState::new(self.context.time)
            }
            (None, _) => return Err(Errno::EBADF.into()),
        };
        let (old_epoch, was_shared) = (data.fencing.epoch, data.lease.sharing.is_shared());
        let old_size = inode.size;
        let time_epoch = DataEpoch::from_time(self.context.time);
        let start_epoch = *self.namespace.start_epoch.get_or_insert(time_epoch);
        self.namespace.holds.remove_expired_appends(id, &mut data.lease.pending_appends);
        let output = self.preserve_contents((&inode, &mut data), change)?;
        // A barrier would make the file's other stripes wait for a server that is down.
        let is_up = |(_, copy): (usize, &DataCopy)| {
            !self.namespace.down_data_servers.contains(&copy.server)
        };
        let mut update = FileUpdate {
            needs_start_barrier: was_shared
                && old_epoch < start_epoch
                && data.layout.list_copies().all(is_up),
            id,
            inode: &mut inode,
            data: &mut data,
            caller: self.context.validation.caller,
            time: self.context.time,
            is_full: self.context.validation.is_full,
            open_leases: &mut self.namespace.holds,
            usage: &mut self.namespace.file_usage,
            deferrals: &mut self.namespace.truncation_deferrals,
        };
        let mut output = output.map_or_else(|| update.apply_change(change), Ok)?;
        if !was_shared && !data.lease.sharing.is_shared() {
            let blocks = match (change, output) {
                (&DataChange::CommitExclusive { blocks, .. }, ChangeOutput::Done) => blocks,
                _ => Default::default(),
            };
            data.count_holes(old_size, inode.size, blocks);
        }
        self.update_frozen_contents((&inode, &mut data), change, &mut output)?;
        if let DataChange::ResumeLease { .. } = change {
            inode.record_resumption(data.lease.generation);
        }
        if (old_epoch < start_epoch || matches!(change, DataChange::InvalidateObjects { .. }))
            && (data.fencing.epoch > old_epoch
                || (data.lease.sharing.is_shared() && !was_shared)
                || matches!(change, DataChange::PrepareHole { .. }))
        {
            // Shared writes may have extended the objects, and await their commit.
            let size = (!was_shared).then_some(inode.size);
            data.skip_epochs(old_epoch, time_epoch.max(start_epoch), size);
        }
        if let DataChange::Initialize { layout } | DataChange::AddSegment { segment: layout, .. } =
            change
        {
            self.namespace.record_domain_count(layout, data.layout.get_copy_count());
        }
        assert!(
            data.fencing.barrier.is_none() || data.lease.sharing.is_shared(),
            "{id} has a stray barrier"
        );
        assert!(
            !data.is_inline() || !data.lease.sharing.is_shared(),
            "{id} is inline and write-shared"
        );
        inode.extension.get_or_insert_default().data = Some(data);
        match change {
            // These writes have their allowance, and may have returned or been read.
            DataChange::CommitExclusive { .. }
            | DataChange::CommitShared { .. }
            | DataChange::ConfirmEpoch { .. } => self.replace_inode_without_quota(file, inode)?,
            DataChange::ClearSetIdBits => self.replace_inode_attributes(file, inode)?,
            _ => self.replace_inode(file, inode)?,
        }
        Ok(output)
    }

    /// Adds the steps that store the existing `file` as `inode`, and that update its queue entry.
    /// The quotas must admit whatever that adds to a usage.
    pub(super) fn replace_inode(&mut self, file: FileHandle, inode: Inode) -> PlanResult<()> {
        self.growth = self.namespace.plan_growth(file.inode, &inode)?.or(self.growth);
        self.replace_inode_without_quota(file, inode)
    }

    /// Like [`Self::replace_inode`], for a change that no limit may refuse.
    pub(super) fn replace_inode_without_quota(
        &mut self,
        file: FileHandle,
        mut inode: Inode,
    ) -> PlanResult<()> {
        let shard = self.get_shard().into();
        let id = file.inode;
        let old_inode = self.namespace.get_inode(file)?;
        if self.context.active_version >= 6 {
            inode.record_write_loss(old_inode);
        }
        let old_reason = old_inode.get_queue_reason();
        let reason = inode.get_queue_reason();
        self.add_step(shard, Action::PutInode { id, inode, is_new: false })?;
        if reason != old_reason {
            self.add_step(shard, Action::SetQueueEntry { id, reason })?;
        }
        Ok(())
    }
}

/// A copy of a file's inode and data state, while a `DataChange` is applied to it.
struct FileUpdate<'a> {
    id: InodeId,
    inode: &'a mut Inode,
    data: &'a mut DataState,
    caller: &'a Credentials,
    time: Timestamp,
    is_full: bool,
    /// The file has been write-shared in one epoch since before the shard's start.
    needs_start_barrier: bool,
    open_leases: &'a mut OpenFileLeases,
    usage: &'a mut FileUsage,
    deferrals: &'a mut TruncationDeferrals,
}

impl FileUpdate<'_> {
    fn apply_change(&mut self, change: &DataChange) -> Result<ChangeOutput, Errno> {
        match *change {
            DataChange::Initialize { ref layout } if !layout.is_valid() => {
                return Err(Errno::EINVAL);
            }
            DataChange::Initialize { ref layout } => {
                if self.data.layout.is_empty() {
                    let DataLayout { policy, revision, .. } = self.data.layout;
                    self.data.layout = DataLayout { revision, ..DataLayout::new(layout, policy) };
                }
            }
            DataChange::AddSegment { generation, revision, ref segment, written_end } => {
                if generation != self.data.lease.generation || revision != self.data.layout.revision
                {
                    return Err(Errno::ESTALE);
                }
                self.add_segment(segment, written_end)?;
            }
            DataChange::AcquireLease {
                holder,
                mut generation,
                content_digest,
                is_append,
                requires_sharing,
            } => {
                if self.data.lease.time_floor.is_some() && self.has_contents(content_digest) {
                    generation = self.data.lease.generation;
                }
                return self.acquire_lease(holder, generation, is_append, requires_sharing);
            }
            DataChange::CommitExclusive {
                holder,
                generation,
                epoch,
                ref writes,
                ref contents,
                releases_lease,
                ..
            } => {
                self.check_lease(holder, generation)?;
                if let Some(writes) = writes {
                    if epoch != self.data.fencing.epoch {
                        return Ok(ChangeOutput::StaleEpoch);
                    }
                    let (contents, size) = (contents.as_deref(), self.inode.size);
                    if !commit_contents(self.data, contents, size, writes.size, self.is_full)? {
                        return Ok(ChangeOutput::ContentsRefused);
                    }
                    self.commit_writes(writes)?;
                    self.data.raise_committed_time(writes);
                    self.clear_privilege_bits();
                }
                if releases_lease {
                    self.data.set_sharing(Sharing::None);
                }
            }
            DataChange::AbortLease { holder, generation } => {
                self.check_lease(holder, generation)?;
                self.data.abort_lease(self.inode.size);
            }
            DataChange::DiscardWrites { holder, generation } => {
                self.check_lease(holder, generation)?;
                self.data.evict_holder(holder, self.inode.size);
            }
            DataChange::ResumeLease { holder, generation } => {
                if !self.inode.can_resume_lease(self.data, generation) {
                    return Err(Errno::ESTALE);
                }
                if self.data.lease.sharing != Sharing::None {
                    // This is a repetition, or a delayed copy.
                    self.check_lease(holder, self.data.lease.generation)?;
                    return Ok(ChangeOutput::Done);
                }
                record_mark("lease_resumed");
                return Ok(self.grant_lease(holder));
            }
            DataChange::CommitShared {
                holder,
                epoch,
                ref writes,
                append_sequence,
                is_from_writer,
            } => {
                if *writes != WriteSummary::default() && epoch != self.data.fencing.epoch {
                    return Ok(ChangeOutput::StaleEpoch);
                } else if !writes.copy_versions.is_empty() && self.needs_start_barrier {
                    // This commit would hide the objects' evidence of discarded ones.
                    self.data.raise_barrier(Barrier::KeepsWriteTimes);
                    return Ok(ChangeOutput::StaleEpoch);
                }
                self.data.raise_committed_time(writes);
                self.open_leases.stored_appends.remove_append(self.id, holder, append_sequence);
                let appends = &mut self.data.lease.pending_appends;
                appends
                    .retain(|append| append.holder != holder || append.sequence > append_sequence);
                // The writer's clock may be behind that of an earlier write to another stripe.
                let time_floor = self.get_time_floor();
                if is_from_writer
                    && writes.size > 0
                    && writes.time <= time_floor
                    && self.data.lease.sharing.is_shared()
                    && self.data.lease.time_floor.is_none()
                {
                    self.set_write_time(Timestamp(time_floor.0.saturating_add(1)));
                }
                self.commit_shared(writes)?;
            }
            DataChange::EndWriting { generation } => self.end_writing(generation)?,
            DataChange::Truncate {
                holder,
                generation,
                eviction_count,
                content_digest,
                max_write_time,
                size,
                acquires_lease,
            } => {
                let is_unchanged =
                    generation == self.data.lease.generation || self.has_contents(content_digest);
                if !is_unchanged
                    || eviction_count != self.data.lease.eviction_count
                    || (self.data.lease.sharing.is_shared()
                        && self.get_time_floor() > max_write_time)
                {
                    return Err(Errno::ESTALE);
                } else if let Sharing::Exclusive(_) = self.data.lease.sharing {
                    self.check_lease(holder, generation)?;
                }
                if !self.deferrals.admit_truncation(self.id, holder, self.open_leases.get_time()) {
                    return Err(Errno::EAGAIN);
                }
                return self.truncate_file(size, acquires_lease.then_some(holder));
            }
            DataChange::AcquirePageLease { holder, generation } => {
                self.prepare_lease(holder, generation)?;
                return Ok(self.grant_lease(holder));
            }
            DataChange::TruncateUnderLease { holder, generation, size }
            | DataChange::UndoExtension { holder, generation, size } => {
                self.check_lease(holder, generation)?;
                if !self.deferrals.admit_truncation(self.id, holder, self.open_leases.get_time()) {
                    return Err(Errno::EAGAIN);
                }
                self.truncate_file(size, None)?;
                return Ok(self.grant_lease(holder));
            }
            DataChange::PrepareHole { holder, generation } => {
                self.check_lease(holder, generation)?
            }
            DataChange::PrepareOverwrite { holder, generation } => {
                self.check_lease(holder, generation)?;
                let needs_repair =
                    self.data.get_queue_reason().is_some_and(|it| it != QueueReason::Truncation);
                let now = self.open_leases.get_time();
                if needs_repair && !self.deferrals.admit_truncation(self.id, holder, now) {
                    return Err(Errno::EAGAIN);
                }
                self.data.fencing.epoch = self.data.fencing.epoch.get_next();
            }
            DataChange::RaiseEpoch => {
                // The end of sharing has raised it otherwise.
                if self.data.lease.sharing.is_shared() {
                    self.data.raise_epoch();
                }
            }
            DataChange::RaiseBarrier => {
                if self.data.lease.sharing.is_shared() {
                    self.data.raise_barrier(Barrier::KeepsWriteTimes);
                }
            }
            DataChange::ConfirmEpoch { epoch, ref writes } => self.confirm_epoch(epoch, writes)?,
            DataChange::ReserveAppend { holder, epoch, sequence, length } => {
                return self.reserve_append(holder, epoch, sequence, length);
            }
            DataChange::ReserveWrite { holder, epoch, sequence, start, end, may_be_applied } => {
                self.reserve_write(holder, epoch, sequence, start..end, may_be_applied)?
            }
            DataChange::CancelReservation { holder, sequence, end, is_append } => {
                self.cancel_reservation(holder, sequence, end, is_append)?
            }
            DataChange::SetLock { .. }
            | DataChange::ReportWriteLoss
            | DataChange::ReserveStoredAppend { .. }
            | DataChange::SetAttributes { .. }
            | DataChange::SealContents { .. }
            | DataChange::BeginClone { .. }
            | DataChange::FinishClone { .. } => {
                unreachable!("{change:?} has its own planner")
            }
            DataChange::ChangeCopies { epoch, ref changes } => {
                change_copies(self.data, epoch, changes)?
            }
            DataChange::FinishRepair { epoch, ref versions } => {
                finish_repair(self.data, epoch, versions)?
            }
            DataChange::ForgetCopies { epoch, ref copies } => {
                forget_copies(self.data, epoch, copies)?
            }
            DataChange::SetCopyCount { is_default: true, .. }
            | DataChange::TrimObjects { .. }
            | DataChange::InvalidateObjects { .. }
            | DataChange::RecordHoles { .. }
                if !self.caller.is_root() =>
            {
                return Err(Errno::EPERM);
            }
            DataChange::ClearSetIdBits => {
                let old_mode = self.inode.permissions.mode;
                self.clear_privilege_bits();
                if self.inode.permissions.mode != old_mode {
                    self.inode.raise_change_time(self.time);
                }
            }
            DataChange::AbandonTemporaryFile => self.inode.clear_linkable_flag(),
            DataChange::TrimObjects { generation } => {
                self.check_no_writer(generation)?;
                self.data.truncate_objects(self.inode.size);
            }
            DataChange::RecordHoles { generation, hole_bytes } => {
                self.check_no_writer(generation)?;
                self.data.hole_bytes = hole_bytes.min(self.inode.size);
            }
            DataChange::InvalidateObjects { epoch } => {
                if epoch <= self.data.fencing.epoch {
                    return Err(Errno::ESTALE);
                }
                self.data.invalidate_objects(epoch, self.inode.size);
            }
            DataChange::SetCopyCount { copy_count, is_default } => {
                self.inode.permissions.check_owner(self.caller)?;
                set_copy_count(self.data, copy_count, is_default)?;
            }
        }
        Ok(ChangeOutput::Done)
    }

    /// Returns whether the file has no writer, and the contents of `content_digest`.
    fn has_contents(&self, content_digest: u64) -> bool {
        self.data.lease.sharing == Sharing::None
            && content_digest == self.data.compute_content_digest(self.inode.size)
    }

    fn check_no_writer(&self, generation: FileGeneration) -> Result<(), Errno> {
        let lease = &self.data.lease;
        let is_current = lease.sharing == Sharing::None && lease.generation == generation;
        if is_current { Ok(()) } else { Err(Errno::ESTALE) }
    }

    fn check_lease(&self, holder: ClientId, generation: FileGeneration) -> Result<(), Errno> {
        let is_current = self.data.lease.sharing == Sharing::Exclusive(holder)
            && self.data.lease.generation == generation;
        if is_current { Ok(()) } else { Err(Errno::ESTALE) }
    }

    fn add_segment(&mut self, segment: &LayoutProposal, written_end: u64) -> Result<(), Errno> {
        let object_end = self.data.get_object_end(self.inode.size);
        let written_end = check_size(written_end)?.max(self.inode.size);
        let DataState {
            layout, lease: varve_proto::WriteLease { sharing, generation, .. }, ..
        } = self.data;
        if sharing.is_shared() || layout.is_empty() || segment.is_empty() || !segment.is_valid() {
            return Err(Errno::EINVAL);
        } else if !layout.add_segment(segment, object_end, written_end) {
            return Err(Errno::ENOSPC);
        }
        // Fails an `AcquireLease` whose sender has the old layout.
        if *sharing == Sharing::None {
            *generation = generation.get_next();
        }
        Ok(())
    }

    fn is_contended(&self, holder: ClientId) -> bool {
        self.usage.is_contended(self.id, holder, self.open_leases.get_time())
    }

    fn grant_lease(&mut self, holder: ClientId) -> ChangeOutput {
        self.open_leases.renew_open_leases(holder, &[]);
        self.data.set_sharing(Sharing::Exclusive(holder));
        ChangeOutput::Leased { generation: self.data.lease.generation }
    }

    /// Checks that the file of `generation` has no writer but `holder`, whose old lease it aborts.
    fn prepare_lease(&mut self, holder: ClientId, generation: FileGeneration) -> Result<(), Errno> {
        if self.check_lease(holder, generation).is_ok() {
            self.data.abort_lease(self.inode.size);
        } else if self.data.lease.sharing != Sharing::None
            || self.data.lease.generation != generation
        {
            return Err(Errno::ESTALE);
        }
        Ok(())
    }

    fn acquire_lease(
        &mut self,
        holder: ClientId,
        generation: FileGeneration,
        is_append: bool,
        requires_sharing: bool,
    ) -> Result<ChangeOutput, Errno> {
        self.prepare_lease(holder, generation)?;
        self.clear_privilege_bits();
        if !(requires_sharing || self.is_contended(holder)) || self.data.layout.is_empty() {
            return Ok(self.grant_lease(holder));
        } else if self.data.is_inline() {
            record_mark("inline_file_contended");
            self.grant_lease(holder);
            return Ok(ChangeOutput::LeasedForMove { generation: self.data.lease.generation });
        }
        self.usage.record_use(self.id, holder, FileIntent::Write, self.open_leases.get_time());
        self.data.lease.reserved_size = 0;
        if self.inode.size > 0 {
            // Shared writes send no `PrepareOverwrite`.
            self.data.fencing.epoch = self.data.fencing.epoch.get_next();
        }
        self.data.set_sharing(if is_append { Sharing::SharedAppend } else { Sharing::Shared });
        Ok(ChangeOutput::Done)
    }

    fn commit_writes(&mut self, writes: &WriteSummary) -> Result<(), Errno> {
        self.inode.size = self.inode.size.max(check_size(writes.size)?);
        self.data.commit_versions(&writes.copy_versions);
        if writes.time > self.get_time_floor() {
            self.set_write_time(writes.time);
        }
        Ok(())
    }

    fn set_write_time(&mut self, time: Timestamp) {
        self.data.lease.time_floor = None;
        self.inode.times.modify = time;
        self.inode.times.change = self.inode.times.change.max(time);
    }

    fn get_time_floor(&self) -> Timestamp {
        self.data.get_time_floor(self.inode.times.modify, self.inode.times.change)
    }

    fn commit_shared(&mut self, writes: &WriteSummary) -> Result<(), Errno> {
        if self.data.lease.sharing.is_shared() {
            if writes.size > 0 {
                self.clear_privilege_bits();
            }
            return self.commit_writes(writes);
        }
        // A reader that has made the copies equal commits their versions without write-sharing.
        self.data.commit_versions(&writes.copy_versions);
        Ok(())
    }

    fn end_writing(&mut self, generation: FileGeneration) -> Result<(), Errno> {
        match self.data.lease.sharing {
            _ if generation != self.data.lease.generation => return Err(Errno::ESTALE),
            Sharing::Exclusive(holder) if !self.open_leases.is_holder_alive(holder) => {
                self.data.evict_holder(holder, self.inode.size);
            }
            Sharing::Shared | Sharing::SharedAppend
                if self.data.lease.pending_appends.is_empty() =>
            {
                self.data.set_sharing(Sharing::Ending);
                self.data.raise_barrier(Barrier::KeepsWriteTimes);
            }
            _ => return Err(Errno::ESTALE),
        }
        Ok(())
    }

    fn truncate_file(
        &mut self,
        size: u64,
        writer: Option<ClientId>,
    ) -> Result<ChangeOutput, Errno> {
        let old_size = std::mem::replace(&mut self.inode.size, check_size(size)?);
        self.inode.times.modify = self.time;
        self.inode.raise_change_time(self.time);
        self.data.lease.time_floor = None;
        self.clear_privilege_bits();
        let is_shared = self.data.lease.sharing.is_shared();
        self.data.fencing.epoch.0 += u64::from(size < old_size);
        // A failed exclusive writer may have left bytes beyond `old_size`, which must not appear.
        self.data.truncate_objects(if is_shared { size } else { size.min(old_size) });
        self.data.contents.bytes.truncate(size as usize);
        if let Some(extension) = self.inode.extension.as_mut().filter(|_| size == 0) {
            extension.write_loss = None;
        }
        if self.data.fencing.truncations.len() > MAX_TRUNCATION_COUNT {
            return Err(Errno::EBUSY);
        } else if is_shared {
            self.data.fencing.barrier = Some(Barrier::ReplacesWriteTimes);
            return Ok(ChangeOutput::BarrierRaised);
        }
        self.data.set_sharing(Sharing::None);
        match writer {
            Some(holder) if !self.is_contended(holder) => Ok(self.grant_lease(holder)),
            _ => Ok(ChangeOutput::Done),
        }
    }

    fn confirm_epoch(&mut self, epoch: DataEpoch, writes: &WriteSummary) -> Result<(), Errno> {
        if epoch > self.data.fencing.epoch {
            return Err(Errno::EINVAL);
        } else if epoch <= self.data.fencing.confirmed_epoch {
            return Ok(());
        }
        if self.data.lease.sharing.is_shared() {
            // `writes` may include bytes that a later epoch has truncated.
            if epoch < self.data.fencing.epoch {
                return Ok(());
            }
            if self.data.fencing.barrier == Some(Barrier::ReplacesWriteTimes) {
                self.data.lease.time_floor = Some(self.get_time_floor().max(writes.time));
            }
            self.commit_writes(writes)?;
            if self.data.fencing.barrier.take().is_some() {
                // No earlier write can still arrive, so the ranges of failed appends are free.
                if self.data.lease.pending_appends.is_empty() {
                    self.data.lease.reserved_size = 0;
                }
                let is_ending = self.data.lease.sharing == Sharing::Ending;
                self.data.set_sharing(if is_ending {
                    Sharing::None
                } else {
                    self.data.lease.sharing
                });
            }
        }
        self.data.fencing.confirmed_epoch = epoch;
        self.data.fencing.skipped_epochs.retain(|epochs| epochs.end > epoch);
        Ok(())
    }

    fn reserve_append(
        &mut self,
        holder: ClientId,
        epoch: DataEpoch,
        sequence: u64,
        length: u64,
    ) -> Result<ChangeOutput, Errno> {
        self.check_reservation(holder, epoch, sequence)?;
        let data = &mut *self.data;
        if data.lease.sharing == Sharing::Shared {
            // The barrier commits the size, and makes all clients learn of the appends.
            data.set_sharing(Sharing::SharedAppend);
            data.raise_barrier(Barrier::KeepsWriteTimes);
            return Ok(ChangeOutput::BarrierRaised);
        } else if data.lease.sharing != Sharing::SharedAppend {
            return Err(Errno::ESTALE);
        } else if has_undecided_end(data, holder) {
            return Err(Errno::EBUSY);
        }
        let start = self.inode.size.max(data.lease.reserved_size);
        data.lease.reserved_size = check_size(start.saturating_add(length))?;
        data.lease.pending_appends.retain(|append| append.holder != holder);
        data.lease.pending_appends.push(PendingAppend { holder, sequence, start });
        self.open_leases.renew_appends(self.id, holder);
        Ok(ChangeOutput::AppendReserved { offset: start })
    }

    fn check_reservation(
        &self,
        holder: ClientId,
        epoch: DataEpoch,
        sequence: u64,
    ) -> Result<(), Errno> {
        let data = &*self.data;
        let is_delayed_copy = data
            .lease
            .pending_appends
            .iter()
            .any(|it| it.holder == holder && it.sequence >= sequence);
        let is_stale =
            epoch != data.fencing.epoch || data.fencing.barrier.is_some() || is_delayed_copy;
        if is_stale { Err(Errno::ESTALE) } else { Ok(()) }
    }

    fn reserve_write(
        &mut self,
        holder: ClientId,
        epoch: DataEpoch,
        sequence: u64,
        range: Range<u64>,
        may_be_applied: bool,
    ) -> Result<(), Errno> {
        self.check_reservation(holder, epoch, sequence)?;
        let data = &mut *self.data;
        if data.lease.sharing != Sharing::SharedAppend {
            return Err(Errno::ESTALE);
        }
        data.lease.pending_appends.retain(|append| append.holder != holder);
        if (range.start < data.lease.reserved_size
            && data.lease.pending_appends.iter().any(|it| it.start < range.end))
            || (range.end > self.inode.size.max(data.lease.reserved_size)
                && has_undecided_end(data, holder))
        {
            return Err(Errno::EBUSY);
        } else if range.end > self.inode.size {
            let mut start = range.start.max(self.inode.size);
            if may_be_applied && check_size(range.end)? > data.lease.reserved_size {
                start = start.max(data.lease.reserved_size);
            } else {
                data.lease.reserved_size = data.lease.reserved_size.max(check_size(range.end)?);
            }
            data.lease.pending_appends.push(PendingAppend { holder, sequence, start });
            self.open_leases.renew_appends(self.id, holder);
        }
        Ok(())
    }

    fn cancel_reservation(
        &mut self,
        holder: ClientId,
        sequence: u64,
        end: u64,
        is_append: bool,
    ) -> Result<(), Errno> {
        let lease = &mut self.data.lease;
        let is_own = |it: &&PendingAppend| (it.holder, it.sequence) == (holder, sequence);
        // Only an append starts at the previous end. Otherwise the barrier must free the range,
        // which it does if nothing is pending.
        let start =
            lease.pending_appends.iter().find(is_own).filter(|_| is_append).map(|it| it.start);
        let mut other_appends = lease.pending_appends.iter().filter(|it| !is_own(it));
        if self.inode.size.max(lease.reserved_size) > end
            || other_appends.any(|it| it.start >= start.unwrap_or(0))
        {
            record_mark("refused_write_precedes_a_later_range");
            self.open_leases.try_extend_append(self.id, holder);
            return Err(Errno::EBUSY);
        }
        lease.pending_appends.retain(|it| !is_own(&it));
        lease.reserved_size = lease.reserved_size.min(start.unwrap_or(u64::MAX));
        if lease.sharing.is_shared() {
            self.data.raise_barrier(Barrier::KeepsWriteTimes);
        }
        Ok(())
    }

    /// As in Linux, a change of contents without `CAP_FSETID` clears setuid and setgid.
    fn clear_privilege_bits(&mut self) {
        let permissions = &mut self.inode.permissions;
        if !self.caller.keeps_privilege_bits() {
            let clears_setgid = permissions.mode & MODE_GROUP_EXECUTE != 0
                || !self.caller.is_in_group(permissions.gid);
            permissions.mode &= !(MODE_SETUID | if clears_setgid { MODE_SETGID } else { 0 });
        }
    }
}

/// Returns whether a client other than `holder` has a pending write that may or may not extend the
/// file. Only such a write starts at or beyond the reserved size.
fn has_undecided_end(data: &DataState, holder: ClientId) -> bool {
    data.lease
        .pending_appends
        .iter()
        .any(|it| it.holder != holder && it.start >= data.lease.reserved_size)
}

fn check_size(size: u64) -> Result<u64, Errno> {
    if size <= MAX_FILE_BYTES { Ok(size) } else { Err(Errno::EFBIG) }
}

/// Orders a modification time that is set at `time` after the file's uncommitted writes.
/// `write_time` is that of the sender's latest buffered write, whose clock may be ahead.
pub(super) fn replace_write_times(
    data: &mut DataState,
    time: Timestamp,
    write_time: Option<Timestamp>,
) -> ChangeOutput {
    // The writes below the previous floor may still be buffered.
    let previous_floor =
        data.lease.time_floor.filter(|_| matches!(data.lease.sharing, Sharing::Exclusive(_)));
    let time_floor = [write_time, previous_floor].into_iter().flatten().fold(time, Timestamp::max);
    data.lease.time_floor = Some(time_floor);
    match data.lease.sharing {
        // Fails an `AcquireLease` whose sender does not know `time_floor`.
        Sharing::None => data.lease.generation = data.lease.generation.get_next(),
        Sharing::Exclusive(_) if write_time.is_some() => {
            return ChangeOutput::TimeReplaced { time_floor };
        }
        Sharing::Exclusive(_) => {}
        Sharing::Shared | Sharing::SharedAppend | Sharing::Ending => {
            data.raise_barrier(Barrier::ReplacesWriteTimes);
            return ChangeOutput::BarrierRaised;
        }
    }
    ChangeOutput::Done
}
