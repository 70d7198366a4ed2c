//! What a `DataChange` does for the snapshots of its file: freezing, fencing and cloning.

use std::ops::Range;

use varve_proto::{
    ALL_OFFSETS, Barrier, ChangeOutput, ClientId, CloneMethod, ContentsClone, CopyVersions,
    DataChange, DataState, Errno, FileGeneration, FileHandle, FileKind, InodeId, InodeRole,
    MAX_FILE_BYTES, PendingClone, Sharing, WriterFence,
};
use varve_txn::coverage::record_mark;

use super::PlanResult;
use crate::frozen_contents::{SnapshotFile, create_clone, retain_clone};
use crate::planner::{PlanError, Planner};
use crate::{Action, Inode, ReadError};

/// The next overwrite of a file with this many thawed ranges clones all of it.
const MAX_THAWED_RANGE_COUNT: usize = 8;
/// So does that of a file with this many clones, which bounds the size of its inode.
const MAX_CLONE_COUNT: usize = 256;

/// The inode that a `DataChange` is applied to, and its data state.
type FileParts<'a> = (&'a Inode, &'a mut DataState);

impl Planner<'_> {
    fn view_file<'a>(&'a self, (inode, data): FileParts<'a>) -> SnapshotFile<'a> {
        let (retention, current_epoch) =
            (self.namespace.get_retention(), self.namespace.get_snapshot_epoch());
        SnapshotFile { inode, data, retention, current_epoch }
    }

    /// A transaction creates at most one inode.
    fn get_clone_id(&self) -> InodeId {
        InodeId::new(self.context.id, self.get_shard())
    }

    fn is_unaffected_by_snapshots(&self, data: &DataState) -> bool {
        data.snapshots.frozen.is_none()
            && data.snapshots.epoch >= self.namespace.get_snapshot_epoch()
    }

    /// Precedes `change`. Returns its output if nothing remains to be done for it.
    pub(super) fn preserve_contents(
        &mut self,
        (inode, data): FileParts,
        change: &DataChange,
    ) -> PlanResult<Option<ChangeOutput>> {
        let is_own_change = matches!(
            change,
            DataChange::SealContents { .. }
                | DataChange::BeginClone { .. }
                | DataChange::FinishClone { .. }
        );
        if !is_own_change && self.is_unaffected_by_snapshots(data) {
            return Ok(None);
        }
        check_role(data, change)?;
        if !self.view_file((inode, data)).awaits_holder() {
            self.freeze_contents((inode, data))?;
        }
        match *change {
            DataChange::UndoExtension { size, .. }
                if size >= data.get_frozen_size()
                    && self.view_file((inode, data)).awaits_holder() =>
            {
                // The inode may have had a part of the extension at the cut.
                self.view_file((inode, data)).get_frozen().has_late_writes = true;
                return Ok(None);
            }
            DataChange::Truncate { holder, generation, size, .. }
            | DataChange::UndoExtension { holder, generation, size }
            | DataChange::TruncateUnderLease { holder, generation, size } => {
                return self.prepare_truncation((inode, data), (holder, generation), size);
            }
            DataChange::SealContents { unresponsive_generation } => {
                self.seal_contents((inode, data), unresponsive_generation)?
            }
            DataChange::BeginClone { holder, method, ref offsets } => {
                self.begin_clone((inode, data), holder, method, offsets.clone())?
            }
            DataChange::FinishClone { clone, size, ref versions } => {
                self.finish_clone((inode, data), clone, size, versions)?
            }
            // The fence cuts off the appends that are pending then, so none may also overwrite.
            DataChange::ReserveWrite { start, end, .. }
                if data.find_frozen_units(start..end).is_some()
                    || data.get_unfenced_writes().is_some() =>
            {
                record_mark("reservation_of_frozen_bytes_refused");
                return Ok(Some(ChangeOutput::ContentsFrozen));
            }
            _ => return Ok(None),
        }
        Ok(Some(ChangeOutput::Done))
    }

    /// Follows `change`, which has had `output`.
    pub(super) fn update_frozen_contents(
        &mut self,
        (inode, data): FileParts,
        change: &DataChange,
        output: &mut ChangeOutput,
    ) -> PlanResult<()> {
        if self.is_unaffected_by_snapshots(data) {
            return Ok(());
        }
        if let DataChange::ConfirmEpoch { .. } = change {
            self.trim_linked_clone(data)?;
        }
        let mut file = self.view_file((inode, data));
        if file.find_open_epochs().is_some() {
            file.get_frozen().has_late_writes |=
                matches!(change, DataChange::CommitExclusive { writes: Some(_), .. });
        }
        if !file.awaits_holder() {
            self.freeze_contents((inode, data))?;
        }
        self.view_file((inode, data)).remove_obsolete_state();
        if let ChangeOutput::Leased { generation } = output
            && data.get_frozen_size() > 0
        {
            // The holder then reads the frozen size, and buffers no write that may lack space.
            data.lease.generation = data.lease.generation.get_next();
            *generation = data.lease.generation;
        }
        Ok(())
    }

    /// Like [`Self::replace_inode`], for a change that may give `file` other permissions.
    pub(super) fn replace_inode_attributes(
        &mut self,
        file: FileHandle,
        mut inode: Inode,
    ) -> PlanResult<()> {
        // A server of version 5 would ignore the clone, and so show another snapshot.
        let is_affected = self.context.active_version >= 6
            && inode.get_data().is_some_and(|data| !self.is_unaffected_by_snapshots(data));
        let old = self.namespace.get_inode(file)?;
        if is_affected && (old.permissions, old.get_acls()) != (inode.permissions, inode.get_acls())
        {
            let (id, mut data) = (self.get_clone_id(), get_data_mut(&mut inode).clone());
            if let Some(clone) = self.view_file((&inode, &mut data)).add_late_permissions(id) {
                *get_data_mut(&mut inode) = data;
                self.add_clone(id, clone)?;
            }
        }
        self.replace_inode(file, inode)
    }

    fn freeze_contents(&mut self, file: FileParts) -> PlanResult<()> {
        let id = self.get_clone_id();
        let inline_clone = self.view_file(file).freeze_contents(id);
        inline_clone.map_or(Ok(()), |inode| self.add_clone(id, inode))
    }

    fn add_clone(&mut self, id: InodeId, inode: Inode) -> PlanResult<()> {
        let (shard, reason) = (self.get_shard().into(), inode.get_queue_reason());
        self.add_step(shard, Action::PutInode { id, inode, is_new: true })?;
        self.add_step(shard, Action::SetQueueEntry { id, reason })
    }

    fn seal_contents(
        &mut self,
        (inode, data): FileParts,
        unresponsive_generation: Option<FileGeneration>,
    ) -> PlanResult<()> {
        if self.view_file((inode, data)).awaits_holder() {
            if unresponsive_generation != Some(data.lease.generation) {
                return Err(Errno::EBUSY.into());
            }
            record_mark("snapshot_passed_unresponsive_holder");
            let summarize_frozen_bytes = |data: &DataState| {
                let frozen = data.snapshots.frozen.as_ref();
                frozen.map_or((0, 0), |frozen| (frozen.size, frozen.thawed_ranges.len()))
            };
            let old_summary = summarize_frozen_bytes(data);
            self.freeze_contents((inode, data))?;
            if summarize_frozen_bytes(data) == old_summary {
                return Ok(());
            }
            // The lease stays. Its holder sends its batch again, once it has read the frozen size.
            data.fencing.epoch = data.fencing.epoch.get_next();
            data.may_differ |= data.layout.is_mirrored();
        } else if data.get_writer_fence() != WriterFence::Required {
            return Ok(());
        } else if has_append_before_cut(data) {
            record_mark("snapshot_waited_for_append");
            return Err(Errno::EBUSY.into());
        } else {
            data.raise_barrier(Barrier::KeepsWriteTimes);
        }
        let epoch = data.fencing.epoch;
        self.view_file((inode, data)).get_frozen().fence = WriterFence::Raised(epoch);
        Ok(())
    }

    fn prepare_truncation(
        &mut self,
        (inode, data): FileParts,
        (holder, generation): (ClientId, FileGeneration),
        size: u64,
    ) -> PlanResult<Option<ChangeOutput>> {
        let is_current = generation == data.lease.generation;
        match data.lease.sharing {
            // The holder has flushed its writes, and reads the inode before its next one.
            Sharing::Exclusive(writer) if writer == holder && is_current => {
                self.freeze_contents((inode, data))?
            }
            Sharing::Exclusive(_) => return Err(Errno::ESTALE.into()),
            _ => {}
        }
        if size >= data.get_frozen_size() {
            return Ok(None);
        } else if !is_current {
            return Err(Errno::ESTALE.into());
        } else if self.view_file((inode, data)).find_frozen_epochs().is_none() {
            self.view_file((inode, data)).thaw_contents(ALL_OFFSETS);
            return Ok(None);
        }
        match self.find_pending_clone((inode, data), CloneMethod::Link)? {
            Some((pending, mut clone)) if pending.is_linked && size == 0 => {
                record_mark("linked_clone_adopted");
                // This cuts nothing. The data servers scrub the clone once they have the new epoch.
                get_data_mut(&mut clone).truncate_objects(MAX_FILE_BYTES);
                self.adopt_clone((inode, data), pending, clone)?;
                Ok(None)
            }
            _ => Ok(Some(ChangeOutput::ContentsFrozen)),
        }
    }

    /// Returns the file's pending clone, if it has `method` and can still be finished.
    fn find_pending_clone(
        &mut self,
        (inode, data): FileParts,
        method: CloneMethod,
    ) -> PlanResult<Option<(PendingClone, Inode)>> {
        let digest = data.compute_clone_digest(inode.size, method);
        let Some(pending) = data.get_pending_clone().filter(|it| it.source_digest == digest) else {
            return Ok(None);
        };
        Ok(self.find_clone(pending.inode)?.map(|clone| (pending, clone)))
    }

    /// Returns `None` for a clone that has been reclaimed.
    fn find_clone(&mut self, id: InodeId) -> PlanResult<Option<Inode>> {
        self.add_read(id);
        match self.namespace.get_inode(FileHandle { inode: id, kind: FileKind::Regular }) {
            Ok(clone) if clone.get_data().is_some_and(|data| !data.is_reclaiming) => {
                Ok(Some(clone.clone()))
            }
            Ok(_) | Err(ReadError::Errno(_)) => Ok(None),
            Err(ReadError::Miss(key)) => Err(PlanError::Miss(key)),
        }
    }

    /// Discards the bytes of a linked clone that were appended after its snapshots. That waits until
    /// all objects of the file with `data` have had its truncation to 0, which ends their links.
    fn trim_linked_clone(&mut self, data: &DataState) -> PlanResult<()> {
        let truncation = data.fencing.truncations.first();
        let is_unlinked = data.removed_copies.is_empty()
            && truncation
                .is_some_and(|it| it.size == 0 && it.epoch <= data.fencing.confirmed_epoch);
        let mut clones = data.snapshots.frozen.iter().flat_map(|frozen| &frozen.clones);
        let Some(&ContentsClone { inode: id, .. }) =
            clones.rfind(|it| is_unlinked && it.offsets == ALL_OFFSETS)
        else {
            return Ok(());
        };
        let Some(mut clone) = self.find_clone(id)? else { return Ok(()) };
        let size = get_data_mut(&mut clone).get_frozen_size();
        if size == 0 || size >= clone.size {
            return Ok(());
        }
        record_mark("linked_clone_trimmed");
        clone.size = size;
        get_data_mut(&mut clone).truncate_objects(size);
        self.replace_inode_without_quota(FileHandle { inode: id, kind: clone.kind }, clone)
    }

    fn begin_clone(
        &mut self,
        (inode, data): FileParts,
        holder: ClientId,
        mut method: CloneMethod,
        offsets: Range<u64>,
    ) -> PlanResult<()> {
        let sharing = data.lease.sharing;
        let mut file = self.view_file((inode, data));
        if file.data.get_frozen_size() == 0 {
            return Ok(());
        } else if file.find_frozen_epochs().is_none() {
            file.thaw_contents(ALL_OFFSETS);
            return Ok(());
        } else if sharing.is_shared() && data.get_writer_fence() != WriterFence::Confirmed {
            return Err(Errno::EBUSY.into());
        }
        // Another client's write or a comparison would change the linked files.
        if data.may_differ
            || offsets != ALL_OFFSETS
            || ![Sharing::None, Sharing::Exclusive(holder)].contains(&sharing)
        {
            method = CloneMethod::Copy;
        }
        let Some(offsets) = choose_cloned_offsets(data, offsets) else { return Ok(()) };
        let id = match self.find_pending_clone((inode, data), method)? {
            // Clients that need different units finish each other's clones, so that none starves.
            Some((pending, _)) if pending.offsets != ALL_OFFSETS || offsets == ALL_OFFSETS => {
                pending.inode
            }
            _ => {
                let (id, time) = (self.get_clone_id(), self.context.time);
                let mut clone = DataState { layout: data.layout.clone(), ..DataState::new(time) };
                clone
                    .layout
                    .stripes
                    .iter_mut()
                    .for_each(|it| it.copies.retain(|it| !it.is_joining));
                clone.snapshots.frozen.get_or_insert_default().role = InodeRole::UnfinishedClone;
                self.add_clone(id, create_clone(clone, inode.size, time))?;
                let source_digest = data.compute_clone_digest(inode.size, method);
                self.view_file((inode, data)).get_frozen().pending_clone = Some(PendingClone {
                    inode: id,
                    offsets,
                    method,
                    source_digest,
                    is_linked: false,
                });
                id
            }
        };
        self.namespace.holds.renew_open_leases(holder, &[id]);
        Ok(())
    }

    fn finish_clone(
        &mut self,
        (inode, data): FileParts,
        id: InodeId,
        size: u64,
        versions: &CopyVersions,
    ) -> PlanResult<()> {
        let method =
            data.get_pending_clone().filter(|it| it.inode == id).ok_or(Errno::ESTALE)?.method;
        let (pending, mut clone) =
            self.find_pending_clone((inode, data), method)?.ok_or(Errno::ESTALE)?;
        let size = size.min(MAX_FILE_BYTES);
        if size < data.get_frozen_size().min(pending.offsets.end)
            || size <= pending.offsets.start
            || data.get_unfenced_writes().is_some()
            || self.view_file((inode, data)).find_frozen_epochs().is_none()
        {
            return Err(Errno::ESTALE.into());
        }
        clone.size = size;
        let clone_data = get_data_mut(&mut clone);
        clone_data.commit_versions(versions);
        if method == CloneMethod::Link {
            self.view_file((inode, data)).get_frozen().pending_clone =
                Some(PendingClone { is_linked: true, ..pending });
            return self
                .replace_inode_without_quota(FileHandle { inode: id, kind: clone.kind }, clone);
        }
        record_mark(match pending.offsets {
            ALL_OFFSETS => "copied_clone_adopted",
            _ => "partial_clone_adopted",
        });
        // Appends may have extended the last unit while its copies were cloned.
        clone_data.truncate_objects(size);
        self.adopt_clone((inode, data), pending, clone)
    }

    /// Hands the snapshots of the frozen bytes over to `clone`.
    fn adopt_clone(
        &mut self,
        file: FileParts,
        pending: PendingClone,
        mut clone: Inode,
    ) -> PlanResult<()> {
        let PendingClone { inode: id, offsets, is_linked, .. } = pending;
        let mut file = self.view_file(file);
        let size = if is_linked { file.data.get_frozen_size() } else { clone.size };
        let epochs = file.find_frozen_epochs().expect("the caller has found a snapshot");
        let data = get_data_mut(&mut clone);
        // The list keeps all `epochs`, so that a reader of a deleted snapshot finds no other objects.
        let reading_epochs = file.find_reading_epochs(epochs.clone(), offsets.start..size);
        retain_clone(data, reading_epochs, offsets.start..size);
        file.get_frozen().clones.push(ContentsClone {
            epochs,
            offsets: offsets.clone(),
            inode: id,
        });
        file.thaw_contents(offsets);
        // The repair worker then compares the copies, and checks what its scans have omitted.
        data.may_differ = data.layout.is_mirrored();
        let (layout, settings) = (&data.layout, &self.namespace.data_settings);
        if layout.list_copies().any(|(_, copy)| settings.is_draining(copy.server))
            || settings.copy_count.get_value().is_some_and(|it| it > layout.default_copy_count)
        {
            // This starts another scan.
            self.namespace.min_domain_count = Some(0);
        }
        self.replace_inode_without_quota(FileHandle { inode: id, kind: clone.kind }, clone)
    }
}

/// Returns the units to clone before a change of `offsets`, or `None` if they are thawed.
fn choose_cloned_offsets(data: &DataState, offsets: Range<u64>) -> Option<Range<u64>> {
    if offsets == ALL_OFFSETS {
        return Some(ALL_OFFSETS);
    }
    let (units, frozen) = (data.find_frozen_units(offsets)?, data.snapshots.frozen.as_ref()?);
    let is_partial = units.end - units.start <= frozen.size / 2
        && frozen.thawed_ranges.len() < MAX_THAWED_RANGE_COUNT
        && frozen.clones.len() < MAX_CLONE_COUNT;
    Some(if is_partial { units } else { ALL_OFFSETS })
}

/// Returns whether a pending append was reserved before the cut. One that starts at the reserved size
/// or later is the repetition of an earlier write.
fn has_append_before_cut(data: &DataState) -> bool {
    let end = data.get_unfenced_writes().map_or(0, |writes| writes.reserved_end);
    let mut starts = data.lease.pending_appends.iter().map(|append| append.start);
    starts.any(|start| start < end || start >= data.lease.reserved_size)
}

fn get_data_mut(inode: &mut Inode) -> &mut DataState {
    inode.get_data_mut().expect("the inode is a clone, or has had a writer")
}

/// Refuses changes of a clone whose layout is still that of its source, and of retained contents.
fn check_role(data: &DataState, change: &DataChange) -> Result<(), Errno> {
    use DataChange::*;
    match (data.get_role(), change) {
        (InodeRole::UnfinishedClone, _) => Err(Errno::EBUSY),
        (
            InodeRole::Retained(_),
            AcquireLease { .. }
            | AcquirePageLease { .. }
            | ResumeLease { .. }
            | Truncate { .. }
            | ReserveAppend { .. }
            | ReserveWrite { .. }
            | BeginClone { .. },
        ) => Err(Errno::ESTALE),
        _ => Ok(()),
    }
}
