//! Updates of actions. They cannot fail, and depend only on the record and the stored state.

mod applicability;

use std::sync::Arc;

use varve_proto::{
    DirectoryEntry, DirectoryHandle, FileHandle, InodeId, Name, Node, QueueReason, Timestamp,
    TransactionId,
};

pub use self::applicability::ApplyError;
use crate::action::mix_bits;
use crate::cache::{EntryKey, InodeKey, QueueKey, StripeKey};
use crate::{
    Action, Inode, MAX_INLINE_ENTRY_COUNT, Namespace, NewDirectory, ParentLink, ReservedFields,
    StoreKey, Stripe, Xattrs,
};

impl Inode {
    #[inline]
    pub fn change_link_count(&mut self, difference: i32, time: Timestamp) {
        self.link_count = self.link_count.strict_add_signed(difference);
        // Concurrent changes of a link count commit in any order.
        self.times.change = self.times.change.max(time);
    }

    /// The change is visible even if the clock of `time` is slow.
    #[inline]
    pub fn raise_change_time(&mut self, time: Timestamp) {
        self.times.change = self.times.change.add_nanoseconds(1).max(time);
    }
}

impl Stripe {
    pub fn from_template(directory: &NewDirectory, time: Timestamp) -> Self {
        Self::new(directory.handle, directory.permissions, time)
    }

    /// Records a change that stat or readdir can see. These effects commute.
    #[inline]
    pub(crate) fn record_change(&mut self, id: TransactionId, time: Timestamp) {
        self.advance_version(id, time);
        self.last_use.iter_mut().for_each(|it| it.record_change(id, time));
        advance_time(&self.handle, &mut self.times.change, &mut self.time_offsets.change, time);
    }

    #[inline]
    pub(crate) fn advance_version(&mut self, id: TransactionId, time: Timestamp) {
        // The ID of a record that a crash has lost is used again, but not with the same time.
        let hash = mix_bits(mix_bits(InodeId::new(id, id.coordinator).0) ^ time.0 as u64);
        self.version = self.version.wrapping_add(hash);
    }

    /// Updates everything but the entries for a change of one entry from `old` to `new`.
    #[inline]
    pub(crate) fn record_entry_change(
        &mut self,
        old: Option<Node>,
        new: Option<Node>,
        id: TransactionId,
        time: Timestamp,
    ) {
        self.record_change(id, time);
        let count_directories =
            |node: Option<Node>| u32::from(node.is_some_and(|node| node.is_directory()));
        self.entry_count = self
            .entry_count
            .saturating_add(new.is_some().into())
            .saturating_sub(old.is_some().into());
        self.subdirectory_count = self
            .subdirectory_count
            .saturating_add(count_directories(new))
            .saturating_sub(count_directories(old));
        advance_time(&self.handle, &mut self.times.modify, &mut self.time_offsets.modify, time);
        if std::mem::take(&mut self.is_modify_time_explicit) {
            self.times.modify = time;
        }
    }
}

/// Changes a time of `directory`, even if a change with a later time than `time` has committed first.
#[inline]
fn advance_time(
    directory: &DirectoryHandle,
    stored_time: &mut Timestamp,
    offset: &mut u32,
    time: Timestamp,
) {
    if directory.shards.len() == 1 {
        *stored_time = stored_time.add_nanoseconds(1);
    } else {
        *offset = offset.saturating_add(1);
    }
    *stored_time = time.max(*stored_time);
}

impl Namespace {
    /// Applies an action of the committed transaction `id`. Its modified key must be cached.
    #[inline]
    pub fn apply_action(&mut self, action: &Action, id: TransactionId, time: Timestamp) {
        self.purge_marks.record_time(time);
        match action {
            Action::SetEntry { old, new, .. } if old == new => {}
            Action::SetEntry { directory, name, old, new, .. } => {
                self.set_entry(directory.inode, name, *old, *new, id, time)
            }
            Action::PutInode { id, inode, is_new } => {
                let old_inode =
                    (!is_new).then(|| self.cache.get_value(InodeKey(*id)).ok()?).flatten();
                self.usage.replace_file(*id, old_inode.and_then(Inode::get_charge), Some(inode));
                self.counts.file_count += u64::from(*is_new && inode.link_count > 0);
                if let data @ Some(_) = inode.get_data() {
                    self.file_writers.update_file(*id, data);
                }
                self.cache.put_value(InodeKey(*id), Some(inode.clone()), !is_new);
            }
            Action::AddLink { file } => self.add_link(*file, time),
            Action::DropLink { file } => self.drop_link(*file, time),
            Action::CreateDirectory(directory) => {
                self.create_stripe(directory, Xattrs::default(), None, time)
            }
            Action::CreateDirectoryWithPolicy(directory, policy) => {
                self.create_stripe(directory, policy.to_xattrs(), None, time)
            }
            Action::CreateDirectoryWithFields(directory, policy, fields) => {
                self.create_stripe(directory, policy.to_xattrs(), Some(fields.clone()), time)
            }
            Action::SetDirectoryFields { directory, fields } => {
                self.change_owners(*directory, id, time, |stripe| {
                    stripe.reserved = fields.clone().into_stored()
                })
            }
            Action::SetDirectoryAcls { directory, mode, fields } => {
                let stripe = self.change_stripe(*directory, id, time);
                (stripe.permissions.mode, stripe.reserved) = (*mode, fields.clone().into_stored());
            }
            Action::CorrectUsage(correction) => self.usage.apply_correction(correction),
            Action::RemoveDirectory { directory } => {
                self.counts.directory_count -=
                    u64::from(directory.inode.get_owner_shard() == self.shard);
                let stripe = self.cache.get_value(StripeKey(directory.inode)).ok().flatten();
                self.usage
                    .counters
                    .replace_charge(stripe.and_then(|it| it.get_charge(self.shard)), None);
                self.cache.put_value(StripeKey(directory.inode), None, true);
            }
            Action::MoveDirectory { directory, parent, parent_rank_bound } => {
                let position = self.get_position_mut(directory.inode);
                position.parent = *parent;
                position.parent_rank_bound = *parent_rank_bound;
                position.move_count += 1;
            }
            Action::LowerRank { directory, parent_rank, target_rank, .. } => {
                let position = self.get_position_mut(*directory);
                position.parent_rank_bound = position.parent_rank_bound.min(*parent_rank);
                position.rank = position
                    .rank
                    .min(position.parent_rank_bound.saturating_add(1).max(*target_rank));
            }
            Action::SetDirectoryAttributes { directory, changes } => {
                self.change_owners(*directory, id, time, |stripe| {
                    stripe.permissions = changes.permissions;
                    stripe.default_stripe_count = changes.default_stripe_count;
                    stripe.times.access = changes.access_time.unwrap_or(stripe.times.access);
                    if let Some(modify_time) = changes.modify_time {
                        (stripe.times.modify, stripe.time_offsets.modify) = (modify_time, 0);
                        stripe.is_modify_time_explicit = true;
                    }
                })
            }
            Action::SetDirectoryXattrs { directory, xattrs } => {
                self.change_stripe(*directory, id, time).xattrs = xattrs.clone();
            }
            Action::RaiseChangeTime { inode, is_directory } => {
                match self.has_inode(*inode, *is_directory).expect("the modified key is cached") {
                    true if *is_directory => {
                        let stripe = self.change_stripe(*inode, id, time);
                        stripe.move_time = stripe.move_time.max(time);
                    }
                    true => self.cache.get_value_mut(InodeKey(*inode)).raise_change_time(time),
                    false => {}
                }
            }
            Action::RecordUse { id, time } => self.record_use(*id, *time),
            Action::RequireUnused { file, .. } => self.record_purged_link(file.inode, time),
            Action::RecordPurge { directory } => self.record_purge(*directory, id),
            Action::RequireOwner { .. }
            | Action::RequireUnchanged { .. }
            | Action::RequireUnmoved { .. }
            | Action::RequireEpoch(_)
            | Action::RequirePath { .. }
            | Action::RequireAttributes { .. } => {}
            Action::FoldTimeOffsets { directory, offsets, is_source } => {
                let stripe = Arc::make_mut(self.cache.get_value_mut(StripeKey(*directory)));
                stripe.fold_time_offsets(*offsets, *is_source);
                stripe.advance_version(id, time);
            }
            Action::Repair(repair) => self.apply_repair(repair, id, time),
            // An entry that may exist counts as present, which costs at most a needless deletion.
            Action::SetQueueEntry { id, reason } => {
                self.data_repair.degraded_file_count +=
                    u64::from(reason.is_some_and(QueueReason::is_degraded));
                self.cache.put_value(QueueKey(*id), *reason, true)
            }
            Action::ChangeFileLocks { id, change } => self.apply_lock_change(*id, change),
            Action::RemoveInode { id } => {
                self.usage.replace_file(*id, None, None);
                self.remove_file_locks(*id, |_| true);
                self.file_writers.update_file(*id, None);
                self.cache.put_value(InodeKey(*id), None, true);
                self.cache.put_value(QueueKey(*id), None, true);
            }
        }
    }

    /// Fails with the key to load first.
    #[inline]
    pub(crate) fn has_inode(&mut self, id: InodeId, is_directory: bool) -> Result<bool, StoreKey> {
        Ok(match is_directory {
            true => self.cache.get_value(StripeKey(id))?.is_some(),
            false => self.cache.get_value(InodeKey(id))?.is_some(),
        })
    }

    fn get_position_mut(&mut self, directory: InodeId) -> &mut ParentLink {
        let stripe = Arc::make_mut(self.cache.get_value_mut(StripeKey(directory)));
        stripe.position.as_mut().expect("the owner shard's stripe has a position")
    }

    /// Returns a stripe for a change that stat or readdir can see.
    #[inline]
    pub(crate) fn change_stripe(
        &mut self,
        directory: InodeId,
        id: TransactionId,
        time: Timestamp,
    ) -> &mut Stripe {
        let stripe = Arc::make_mut(self.cache.get_value_mut(StripeKey(directory)));
        stripe.record_change(id, time);
        self.time_folds.check_stripe(stripe);
        stripe
    }

    /// Like `change_stripe`, for a `change` that may replace the user, the group or the project.
    fn change_owners(
        &mut self,
        directory: InodeId,
        id: TransactionId,
        time: Timestamp,
        change: impl FnOnce(&mut Stripe),
    ) {
        let shard = self.shard;
        let stripe = self.change_stripe(directory, id, time);
        let old_charge = stripe.get_charge(shard);
        change(stripe);
        let new_charge = stripe.get_charge(shard);
        self.usage.counters.replace_charge(old_charge, new_charge);
    }

    fn set_entry(
        &mut self,
        directory: InodeId,
        name: &Name,
        old: Option<Node>,
        new: Option<Node>,
        id: TransactionId,
        time: Timestamp,
    ) {
        let stripe = Arc::make_mut(self.cache.get_value_mut(StripeKey(directory)));
        stripe.record_entry_change(old, new, id, time);
        self.time_folds.check_stripe(stripe);
        let Some(entries) = &mut stripe.inline_entries else {
            if stripe.entry_count == 0 {
                stripe.inline_entries = Some(Vec::new());
                self.name_filters.remove_filter(directory);
            } else if old.is_none() {
                self.name_filters.insert_name(directory, name);
            }
            return self.cache.put_value(EntryKey(directory, name), new, old.is_some());
        };
        match (entries.binary_search_by(|entry| entry.name.cmp(name)), new) {
            (Ok(index), Some(node)) => entries[index].node = node,
            (Ok(index), None) => {
                entries.remove(index);
            }
            (Err(index), Some(node)) => {
                entries.insert(index, DirectoryEntry { name: name.clone(), node })
            }
            (Err(_), None) => {
                panic!("transaction {id} removes {name:?}, which directory {directory} lacks")
            }
        }
        if entries.len() > MAX_INLINE_ENTRY_COUNT {
            self.name_filters.add_empty_filter(directory);
            for entry in stripe.inline_entries.take().into_iter().flatten() {
                self.name_filters.insert_name(directory, &entry.name);
                self.cache.put_value(EntryKey(directory, &entry.name), Some(entry.node), false);
            }
        }
    }

    #[inline]
    fn add_link(&mut self, file: FileHandle, time: Timestamp) {
        let inode = self.cache.get_value_mut(InodeKey(file.inode));
        inode.change_link_count(1, time);
        if inode.link_count == 1 {
            inode.clear_linkable_flag();
            let reason = inode.get_queue_reason();
            self.counts.file_count += 1;
            self.cache.put_value(QueueKey(file.inode), reason, true);
        }
    }

    fn drop_link(&mut self, file: FileHandle, time: Timestamp) {
        let epoch = self.get_snapshot_epoch();
        let inode = self.cache.get_value_mut(InodeKey(file.inode));
        let old_charge = inode.get_charge();
        inode.change_link_count(-1, time);
        if inode.link_count == 0 {
            self.usage.replace_file(file.inode, old_charge, Some(inode));
            inode.get_data_mut().into_iter().for_each(|data| data.snapshots.unlink_epoch = epoch);
            self.counts.file_count -= 1;
            match inode.get_queue_reason() {
                None => self.cache.put_value(InodeKey(file.inode), None, true),
                reason => self.cache.put_value(QueueKey(file.inode), reason, true),
            }
        }
    }

    fn create_stripe(
        &mut self,
        directory: &NewDirectory,
        xattrs: Xattrs,
        reserved: Option<Box<ReservedFields>>,
        time: Timestamp,
    ) {
        let NewDirectory { handle, parent, parent_rank_bound, .. } = *directory;
        let mut stripe = Stripe { xattrs, reserved, ..Stripe::from_template(directory, time) };
        self.usage.counters.add_stripe(&stripe, self.shard);
        if handle.inode.get_owner_shard() == self.shard {
            self.counts.directory_count += 1;
            stripe.position = Some(ParentLink {
                parent,
                rank: handle.initial_rank,
                parent_rank_bound,
                move_count: 0,
            });
        }
        self.cache.put_value(StripeKey(handle.inode), Some(Arc::new(stripe)), false);
    }
}
