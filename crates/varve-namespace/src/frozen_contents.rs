//! Which bytes of a file its snapshots use, and for how long its inode must stay for them.

use std::io;
use std::ops::Range;

use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{
    ALL_OFFSETS, ContentsClone, DataState, FileKind, FrozenContents, InlineContents, InodeId,
    InodeRole, LateState, MODE_SETGID, MODE_SETUID, PERMISSION_OFFSETS, Permissions, QueueReason,
    Sharing, SnapshotEpoch, Timestamp, UnfencedWrites, WriterFence,
};
use varve_txn::coverage::record_mark;

use crate::{Inode, InodeExtension, Retention, Times};

/// A file's inode and its data state, which the inode lacks meanwhile.
pub(crate) struct SnapshotFile<'a> {
    pub inode: &'a Inode,
    pub data: &'a mut DataState,
    pub retention: &'a Retention,
    pub current_epoch: SnapshotEpoch,
}

impl SnapshotFile<'_> {
    pub(crate) fn get_frozen(&mut self) -> &mut FrozenContents {
        self.data.snapshots.frozen.get_or_insert_default()
    }

    /// Omits the snapshots that follow the file's removal.
    fn limit_epochs(&self, epochs: Range<SnapshotEpoch>) -> Range<SnapshotEpoch> {
        match self.inode.link_count {
            0 => epochs.start..epochs.end.min(self.data.snapshots.unlink_epoch),
            _ => epochs,
        }
    }

    /// Returns the epochs of the snapshots that use the frozen bytes, if there are any.
    pub(crate) fn find_frozen_epochs(&self) -> Option<Range<SnapshotEpoch>> {
        let frozen = self.data.snapshots.frozen.as_ref().filter(|frozen| frozen.size > 0)?;
        let epochs = self.limit_epochs(frozen.first_epoch..self.data.snapshots.epoch);
        self.retention.includes_any(epochs.clone()).then_some(epochs)
    }

    /// Returns the epochs of the snapshots whose contents are not frozen yet, if there are any.
    pub(crate) fn find_open_epochs(&self) -> Option<Range<SnapshotEpoch>> {
        let epochs = self.limit_epochs(self.data.snapshots.epoch..self.current_epoch);
        self.retention.includes_any(epochs.clone()).then_some(epochs)
    }

    /// Returns whether a snapshot waits for the writes that the lease's holder may have buffered.
    pub(crate) fn awaits_holder(&self) -> bool {
        matches!(self.data.lease.sharing, Sharing::Exclusive(_))
            && self.find_open_epochs().is_some()
    }

    /// Gives the present contents to all snapshots so far. Returns an inode to create as `new_id`.
    pub(crate) fn freeze_contents(&mut self, new_id: InodeId) -> Option<Inode> {
        let (epochs, &Inode { size, times, .. }) = (self.find_open_epochs(), self.inode);
        self.data.snapshots.epoch = self.data.snapshots.epoch.max(self.current_epoch);
        let has_late_writes = std::mem::take(&mut self.get_frozen().has_late_writes);
        let epochs = epochs?;
        let has_thawed_ranges = !std::mem::take(&mut self.get_frozen().thawed_ranges).is_empty();
        if has_thawed_ranges {
            // It may have earlier bytes of those ranges.
            self.get_frozen().pending_clone = None;
        }
        if has_thawed_ranges || self.data.uses_objects(size) && size > self.data.get_frozen_size() {
            record_mark("contents_frozen");
            let is_shared = self.data.lease.sharing.is_shared();
            let reserved_end = size.max(self.data.lease.reserved_size);
            let frozen = self.get_frozen();
            if std::mem::replace(&mut frozen.size, size) == 0 {
                frozen.first_epoch = epochs.start;
            }
            if is_shared {
                frozen.fence = WriterFence::Required;
                let first_epoch = frozen.unfenced_writes.map_or(epochs.start, |it| it.first_epoch);
                frozen.unfenced_writes = Some(UnfencedWrites { first_epoch, reserved_end });
            }
        }
        if !has_late_writes {
            return None;
        }
        record_mark("late_writes_joined_snapshot");
        let inline_clone = self.data.is_inline().then(|| {
            create_inline_clone(self.data.contents.clone(), epochs.clone(), size, times.change)
        });
        self.add_late_state(epochs, size, inline_clone.is_some().then_some(new_id));
        inline_clone
    }

    /// Returns the epochs of the snapshots that may still get writes, if there are any.
    fn find_unsealed_epochs(&self) -> Option<Range<SnapshotEpoch>> {
        let first_epoch = match self.data.get_unfenced_writes() {
            Some(writes) => writes.first_epoch,
            None if self.data.lease.sharing != Sharing::None => self.data.snapshots.epoch,
            None => return None,
        };
        let epochs = self.limit_epochs(first_epoch..self.current_epoch);
        self.retention.includes_any(epochs.clone()).then_some(epochs)
    }

    /// Gives the file's new permissions to the snapshots that may get the writes which follow them.
    /// Returns an inode to create as `new_id`.
    pub(crate) fn add_late_permissions(&mut self, new_id: InodeId) -> Option<Inode> {
        let epochs = self.find_unsealed_epochs()?;
        record_mark("late_permissions_joined_snapshot");
        let bytes = encode_value(&(self.inode.permissions, self.inode.get_acls()));
        let contents = InlineContents { revision: 1, bytes: bytes.into() };
        let (size, time) = (contents.bytes.len() as u64, self.inode.times.change);
        let clones = &mut self.get_frozen().clones;
        clones.retain(|clone| clone.offsets != PERMISSION_OFFSETS || clone.epochs != epochs);
        let offsets = PERMISSION_OFFSETS;
        clones.push(ContentsClone { epochs: epochs.clone(), offsets, inode: new_id });
        Some(create_inline_clone(contents, epochs, size, time))
    }

    /// Replaces any earlier state of `epochs`.
    fn add_late_state(
        &mut self,
        epochs: Range<SnapshotEpoch>,
        size: u64,
        inline_clone: Option<InodeId>,
    ) {
        let (modify_time, mode) = (self.inode.times.modify, self.inode.permissions.mode);
        let states = &mut self.get_frozen().late_states;
        states.retain(|state| state.epochs.start < epochs.start);
        states.push(LateState { epochs, size, modify_time, mode, inline_clone });
    }

    /// Ends a fence that has taken effect. Its barrier has committed the size of each write that the
    /// objects have, and no later write has started.
    fn confirm_fence(&mut self) {
        match self.data.get_writer_fence() {
            WriterFence::Required if self.data.lease.sharing.is_shared() => return,
            WriterFence::Raised(epoch) if epoch > self.data.fencing.confirmed_epoch => return,
            _ => self.get_frozen().fence = WriterFence::Confirmed,
        }
        let Some(writes) = self.get_frozen().unfenced_writes.take() else { return };
        // These appends follow the cut, and write their ranges without a check of the frozen size.
        let starts = self.data.lease.pending_appends.iter().map(|append| append.start);
        let size = starts.fold(self.inode.size, u64::min);
        self.get_frozen().size = size;
        let epochs = self.limit_epochs(writes.first_epoch..self.data.snapshots.epoch);
        self.add_late_state(epochs, size, None);
    }

    /// Returns those of `epochs` whose snapshots can read from a new clone of `offsets`. The others find
    /// all those bytes in earlier clones.
    pub(crate) fn find_reading_epochs(
        &mut self,
        epochs: Range<SnapshotEpoch>,
        offsets: Range<u64>,
    ) -> Range<SnapshotEpoch> {
        let clones = &self.get_frozen().clones;
        let find_first_reader = |offset| {
            let earlier_clones = clones.iter().filter(|clone| clone.offsets.contains(&offset));
            earlier_clones.map(|clone| clone.epochs.end).fold(epochs.start, SnapshotEpoch::max)
        };
        let ends = clones.iter().map(|clone| clone.offsets.end).filter(|end| offsets.contains(end));
        let first_readers = ends.chain([offsets.start]).map(find_first_reader);
        first_readers.fold(epochs.end.get_previous(), SnapshotEpoch::min)..epochs.end
    }

    /// Ends the fence of a removed file if no snapshot needs that fence. Its data servers may be down, and
    /// all later snapshots would wait for them.
    fn cancel_unused_fence(&mut self) {
        // Cuts are serial, so each snapshot before the unfenced writes is sealed or dropped.
        let frozen = self.get_frozen();
        let first_epoch = frozen.unfenced_writes.map_or(frozen.first_epoch, |it| it.first_epoch);
        if !self.retention.includes_any(self.limit_epochs(first_epoch..self.current_epoch)) {
            let frozen = self.get_frozen();
            (frozen.fence, frozen.unfenced_writes) = (WriterFence::Confirmed, None);
        }
    }

    /// Permits changes of the units at `offsets`. Readers of a snapshot learn that from the new epoch.
    pub(crate) fn thaw_contents(&mut self, offsets: Range<u64>) {
        if offsets == ALL_OFFSETS {
            self.clear_frozen_size();
        } else {
            self.get_frozen().thawed_ranges.push(offsets);
            self.get_frozen().pending_clone = None;
        }
        self.data.fencing.epoch = self.data.fencing.epoch.get_next();
    }

    fn clear_frozen_size(&mut self) {
        let frozen = self.get_frozen();
        (frozen.size, frozen.first_epoch, frozen.pending_clone, frozen.unfenced_writes) =
            Default::default();
        frozen.thawed_ranges.clear();
    }

    /// Forgets what only deleted snapshots have used, and a fence that has taken effect.
    pub(crate) fn remove_obsolete_state(&mut self) {
        self.confirm_fence();
        if self.inode.link_count == 0 && !self.inode.is_linkable() {
            self.cancel_unused_fence();
        }
        let (retention, sharing) = (self.retention, self.data.lease.sharing);
        // Without a writer, the next overwrite raises the epoch anyway.
        if sharing == Sharing::None && self.find_frozen_epochs().is_none() {
            self.clear_frozen_size();
        }
        let frozen = self.get_frozen();
        frozen.late_states.retain(|state| retention.includes_any(state.epochs.clone()));
        frozen.clones.retain(|clone| retention.includes_any(clone.epochs.clone()));
        if frozen.size > 0 {
            // A reader of version 5 would otherwise take the objects for those of a removed clone.
            frozen.first_epoch = retention.find_first_epoch(frozen.first_epoch);
        }
        self.data.snapshots.frozen.take_if(|frozen| **frozen == FrozenContents::default());
    }

    /// Reduces a file that has neither links nor open leases to what its snapshots use. Returns false
    /// if they use nothing.
    pub(crate) fn retain_file(&mut self, id: InodeId) -> bool {
        let is_retained = self.data.is_retained();
        let old_size = if is_retained { self.data.get_frozen_size() } else { self.inode.size };
        if self.data.get_unfenced_writes().is_some() {
            return true;
        } else if self.find_open_epochs().is_some() {
            if self.data.get_unsealed_epoch().is_some() {
                return true;
            }
            let inline_clone = self.freeze_contents(id);
            assert!(inline_clone.is_none(), "file {id} is sealed, but has late writes");
        }
        self.remove_obsolete_state();
        // The inode is also where readers find the clones and the late states.
        let frozen = self.data.snapshots.frozen.iter();
        let listed_epochs = frozen.flat_map(|frozen| {
            let late_epochs = frozen.late_states.iter().map(|state| state.epochs.clone());
            late_epochs.chain(frozen.clones.iter().map(|clone| clone.epochs.clone()))
        });
        let listed_epochs = listed_epochs.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let frozen_epochs = self.find_frozen_epochs();
        let Some(epochs) = frozen_epochs.clone().or(listed_epochs) else { return false };
        if frozen_epochs.is_none() {
            self.clear_frozen_size();
            self.data.contents = InlineContents::default();
        }
        let size = self.data.get_frozen_size();
        let has_unused_bytes = size < old_size && !self.data.copy_versions.is_empty();
        match self.data.lease.sharing {
            Sharing::Exclusive(_) => self.data.abort_lease(size),
            Sharing::None if has_unused_bytes => self.data.truncate_objects(size),
            _ => {}
        }
        record_mark("unlinked_file_retained");
        self.get_frozen().role = InodeRole::Retained(epochs);
        true
    }
}

/// Returns an inode that no entry leads to, and that nobody but root may read.
pub(crate) fn create_clone(data: DataState, size: u64, time: Timestamp) -> Inode {
    Inode {
        kind: FileKind::Regular,
        permissions: Permissions { mode: 0, uid: 0, gid: 0 },
        link_count: 0,
        size,
        times: Times::new(time),
        positions: Default::default(),
        extension: Some(Box::new(InodeExtension { data: Some(data), ..Default::default() })),
    }
}

fn create_inline_clone(
    contents: InlineContents,
    epochs: Range<SnapshotEpoch>,
    size: u64,
    time: Timestamp,
) -> Inode {
    let mut data = DataState { contents, ..DataState::new(time) };
    retain_clone(&mut data, epochs, 0..size);
    create_clone(data, size, time)
}

/// Makes the bytes at `offsets` of the clone with `data` those of the snapshots of `epochs`.
pub(crate) fn retain_clone(
    data: &mut DataState,
    epochs: Range<SnapshotEpoch>,
    offsets: Range<u64>,
) {
    (data.snapshots.epoch, data.snapshots.unlink_epoch) = (epochs.end, epochs.end);
    let frozen = FrozenContents {
        size: offsets.end,
        thawed_ranges: Vec::from_iter((offsets.start > 0).then_some(0..offsets.start)),
        first_epoch: epochs.start,
        role: InodeRole::Retained(epochs),
        ..Default::default()
    };
    data.snapshots.frozen = Some(frozen.into());
}

/// Returns the frozen size without the thawed ranges.
fn count_frozen_bytes(data: &DataState) -> u64 {
    let size = data.get_frozen_size();
    let ranges = data.snapshots.frozen.iter().flat_map(|frozen| &frozen.thawed_ranges);
    size.saturating_sub(ranges.map(|range| range.end.min(size) - range.start).sum())
}

/// Returns the queue reason of a file that only snapshots use, and that lacks no copy.
pub(crate) fn find_retained_reason(data: &DataState) -> Option<QueueReason> {
    let InodeRole::Retained(epochs) = data.get_role() else { return None };
    match data.get_queue_reason() {
        _ if data.is_reclaiming => None,
        None | Some(QueueReason::Comparison | QueueReason::RemovedCopy) => {
            Some(QueueReason::Retained {
                first_epoch: epochs.start,
                end_epoch: epochs.end,
                byte_count: count_frozen_bytes(data),
                may_differ: data.may_differ,
                has_removed_copy: !data.removed_copies.is_empty(),
            })
        }
        reason => reason,
    }
}

impl Inode {
    /// Adds to this version of the inode `id`, from the cut of `snapshot`, the writes that were buffered
    /// then, and the permissions under which they were made. `read_inode` reads a later version of an inode.
    pub fn add_late_writes(
        &mut self,
        id: InodeId,
        snapshot: SnapshotEpoch,
        read_inode: impl Fn(InodeId) -> io::Result<Option<Self>>,
    ) -> io::Result<()> {
        let Some(InodeExtension { data: Some(data), reserved, .. }) = self.extension.as_deref_mut()
        else {
            return Ok(());
        };
        if data.get_unsealed_epoch().is_none() {
            return Ok(());
        }
        let read_data = |id| io::Result::Ok(read_inode(id)?.and_then(|it| it.extension?.data));
        let frozen = read_data(id)?.and_then(|data| data.snapshots.frozen).unwrap_or_default();
        let read_contents = |clone| {
            let error = || io::Error::other(format!("the clone {clone} of inode {id} is missing"));
            read_data(clone)?.map(|data| data.contents).ok_or_else(error)
        };
        let mut clones = frozen.clones.iter().filter(|clone| clone.epochs.contains(&snapshot));
        if let Some(clone) = clones.rfind(|clone| clone.offsets == PERMISSION_OFFSETS) {
            let mut fields = *reserved.take().unwrap_or_default();
            (self.permissions, fields.acls) =
                decode_value(&read_contents(clone.inode)?.bytes).map_err(io::Error::other)?;
            *reserved = fields.into_stored();
        }
        let Some(state) = frozen.late_states.iter().find(|it| it.epochs.contains(&snapshot)) else {
            return Ok(());
        };
        data.contents = state.inline_clone.map(read_contents).transpose()?.unwrap_or_default();
        (self.size, self.times.modify) = (state.size, state.modify_time);
        self.times.change = self.times.change.max(state.modify_time);
        self.permissions.mode &= state.mode | !(MODE_SETUID | MODE_SETGID);
        Ok(())
    }
}
