//! Reads of this shard's part of the namespace. None of them looks at locks.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use varve_proto::{
    ACCESS_EXECUTE, Credentials, DataRepairStatus, DataServerId, DataSettings, DirectoryHandle,
    Errno, FileHandle, InodeId, Name, Node, Permissions, QueueReason, ShardId,
};

use crate::cache::{Cache, EntryKey, InodeKey, StripeKey};
use crate::file_locks::{FileLockTable, LockWaits};
use crate::file_usage::FileUsage;
use crate::file_writers::FileWriters;
use crate::name_filter::NameFilters;
use crate::time_fold::TimeFolds;
use crate::truncation_deferral::TruncationDeferrals;
use crate::{
    Action, CacheLimits, Generation, Inode, LoadedValue, OpenFileLeases, ParentLink, StoreKey,
    StoreReader, Stripe, StripeSnapshot, Xattrs,
};

/// Why a read has no value.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ReadError {
    Errno(Errno),
    /// The key is not cached. Load it and read again.
    Miss(StoreKey),
}

impl From<Errno> for ReadError {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

impl From<StoreKey> for ReadError {
    fn from(key: StoreKey) -> Self {
        Self::Miss(key)
    }
}

/// Inodes whose owner shard is this shard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeCounts {
    pub file_count: u64,
    pub directory_count: u64,
}

pub struct Namespace {
    pub(crate) shard: ShardId,
    pub(crate) cache: Cache,
    pub(crate) name_filters: NameFilters,
    pub usage: crate::UsageTable,
    pub(crate) counts: InodeCounts,
    /// Read by planning only, so replay does not depend on it.
    pub holds: OpenFileLeases,
    /// The repair worker's latest report, plus the files that have lost a copy since.
    pub data_repair: DataRepairStatus,
    /// The latest that a repair worker has logged. Layouts that contradict them are refused.
    pub data_settings: DataSettings,
    /// From the time of the first data change since the shard started. A file with an earlier epoch
    /// may have had changes that this start has discarded.
    pub(crate) start_epoch: Option<varve_proto::DataEpoch>,
    pub(crate) file_usage: FileUsage,
    pub(crate) file_locks: FileLockTable,
    pub(crate) truncation_deferrals: TruncationDeferrals,
    /// The fewest failure domains of a new stripe that has two copies in one of them, or 0 if
    /// one has a copy on a draining server. The repair worker resets it.
    pub min_domain_count: Option<usize>,
    pub file_writers: FileWriters,
    /// Those that the repair worker cannot use.
    pub down_data_servers: Vec<DataServerId>,
    pub(crate) lock_waits: LockWaits,
    pub time_folds: TimeFolds,
    pub purge_marks: crate::PurgeMarks,
    /// See [`Self::get_recording_start`].
    pub recording_start: Option<varve_proto::Timestamp>,
}

impl Namespace {
    pub fn new(shard: ShardId, counts: InodeCounts) -> Self {
        Self {
            shard,
            cache: Cache::default(),
            name_filters: NameFilters::default(),
            usage: Default::default(),
            counts,
            holds: OpenFileLeases::default(),
            data_repair: DataRepairStatus::default(),
            start_epoch: None,
            data_settings: DataSettings::default(),
            file_usage: FileUsage::default(),
            file_locks: FileLockTable::default(),
            truncation_deferrals: TruncationDeferrals::default(),
            min_domain_count: None,
            file_writers: FileWriters::default(),
            down_data_servers: Vec::new(),
            lock_waits: LockWaits::default(),
            time_folds: TimeFolds::default(),
            purge_marks: Default::default(),
            recording_start: None,
        }
    }

    /// Returns the changes of the queue of background work that the store may lack, oldest first.
    pub fn list_queue_changes(&self) -> Vec<(InodeId, Option<QueueReason>)> {
        self.cache.copy_unwritten_queue_entries()
    }

    pub fn get_counts(&self) -> InodeCounts {
        self.counts
    }

    /// Fails with `ESTALE` if `directory` is not the handle that the stripe was created with.
    #[inline]
    pub fn get_stripe(&mut self, directory: &DirectoryHandle) -> Result<&Stripe, ReadError> {
        let stripe = self.cache.get_value(StripeKey(directory.inode))?.ok_or(Errno::ENOENT)?;
        if stripe.handle == *directory { Ok(stripe) } else { Err(Errno::ESTALE.into()) }
    }

    #[inline]
    pub fn get_inode(&mut self, file: FileHandle) -> Result<&Inode, ReadError> {
        let inode = self.get_inode_by_id(file.inode)?;
        if inode.kind == file.kind { Ok(inode) } else { Err(Errno::ESTALE.into()) }
    }

    #[inline]
    pub fn get_inode_by_id(&mut self, id: InodeId) -> Result<&Inode, ReadError> {
        Ok(self.cache.get_value(InodeKey(id))?.ok_or(Errno::ENOENT)?)
    }

    /// Returns the handle of a directory whose owner shard is this shard.
    pub fn get_handle(&mut self, directory: InodeId) -> Result<DirectoryHandle, ReadError> {
        Ok(self.cache.get_value(StripeKey(directory))?.ok_or(Errno::ENOENT)?.handle)
    }

    pub fn get_position(&mut self, directory: InodeId) -> Result<ParentLink, ReadError> {
        let stripe = self.cache.get_value(StripeKey(directory))?;
        Ok(stripe.and_then(|stripe| stripe.position).ok_or(Errno::ENOENT)?)
    }

    pub fn get_permissions(&mut self, node: &Node) -> Result<Permissions, ReadError> {
        match node {
            Node::File(file) => Ok(self.get_inode(*file)?.permissions),
            Node::Directory(directory) => Ok(self.get_stripe(directory)?.permissions),
        }
    }

    pub fn get_xattrs(&mut self, node: &Node) -> Result<&Xattrs, ReadError> {
        match node {
            Node::File(file) => Ok(self
                .get_inode(*file)?
                .extension
                .as_ref()
                .map_or(Xattrs::EMPTY, |extension| &extension.xattrs)),
            Node::Directory(directory) => Ok(&self.get_stripe(directory)?.xattrs),
        }
    }

    /// Checks search permission, and returns the entry with the permissions of `parent`.
    #[inline]
    pub fn find_entry(
        &mut self,
        caller: &Credentials,
        parent: &DirectoryHandle,
        name: &Name,
    ) -> Result<(Option<Node>, Permissions), ReadError> {
        self.find_checked_entry(parent, name, |it| it.check_access(caller, ACCESS_EXECUTE))
    }

    #[inline]
    pub(crate) fn find_checked_entry(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
        check_permissions: impl FnOnce(&Stripe) -> Result<(), Errno>,
    ) -> Result<(Option<Node>, Permissions), ReadError> {
        let stripe = self.get_stripe(parent)?;
        let permissions = stripe.permissions;
        check_permissions(stripe)?;
        let node = match &stripe.inline_entries {
            Some(entries) => entries
                .binary_search_by(|entry| entry.name.cmp(name))
                .ok()
                .map(|index| entries[index].node),
            None => match self.cache.get_value(EntryKey(parent.inode, name)) {
                Err(_) if self.name_filters.is_absent(parent.inode, name) => None,
                result => result?.copied(),
            },
        };
        Ok((node, permissions))
    }

    /// Returns the next key to load before the removal of `name` on `shard` can be planned.
    pub fn find_missing_removal_key(
        &mut self,
        shard: ShardId,
        parent: &DirectoryHandle,
        name: &Name,
    ) -> Option<StoreKey> {
        let error = match self.find_checked_entry(parent, name, |_| Ok(())) {
            Ok((Some(Node::File(file)), _)) if file.inode.get_owner_shard() == shard => {
                self.get_inode(file).err()
            }
            result => result.err(),
        };
        match error? {
            ReadError::Miss(key) => Some(key),
            ReadError::Errno(_) => None,
        }
    }

    /// Captures a stripe that is not inline. The caller takes a store snapshot in the same step.
    pub fn create_stripe_snapshot(&mut self, directory: InodeId) -> StripeSnapshot {
        StripeSnapshot::new(directory, self.cache.copy_unwritten_entries(directory))
    }

    /// Moves the old value of each inode, stripe and entry that `action` replaces or removes into
    /// the active generation, or returns the next key to load.
    pub fn pin_modified_key(&mut self, action: &Action) -> Result<(), StoreKey> {
        let has_entry_keys = match action.get_modified_key() {
            Some(StoreKey::Inode(inode)) => return self.cache.get_value(InodeKey(inode)).map(drop),
            Some(StoreKey::Stripe(inode)) => self
                .cache
                .get_value(StripeKey(inode))?
                .is_some_and(|it| it.inline_entries.is_none()),
            _ => return Ok(()),
        };
        let (directory, name) = match action {
            Action::SetEntry { directory, name, old: Some(old), new, .. }
                if has_entry_keys && Some(*old) != *new =>
            {
                (directory.inode, name)
            }
            _ => return Ok(()),
        };
        self.cache.get_value(EntryKey(directory, name)).map(drop)
    }

    /// Returns the number to pass to `insert_loaded` for a read that starts now.
    pub fn get_generation_number(&self) -> u64 {
        self.cache.get_generation_number()
    }

    /// Caches the result of a store read, unless it may be out of date.
    pub fn insert_loaded(&mut self, loaded: LoadedValue, generation_number: u64) {
        self.cache.insert_loaded(loaded, generation_number);
    }

    /// Reads `key` from `store`, which must not change meanwhile, and caches its value.
    pub fn load_key(&mut self, key: &StoreKey, store: &dyn StoreReader) -> std::io::Result<()> {
        let value = LoadedValue::decode(key, store.get_value(&key.encode())?.as_deref())?;
        self.insert_loaded(value, self.get_generation_number());
        Ok(())
    }

    /// Like [`Self::pin_modified_key`], but reads the missing keys from `store`.
    pub fn load_modified_key(
        &mut self,
        action: &Action,
        store: &dyn StoreReader,
    ) -> std::io::Result<()> {
        while let Err(key) = self.pin_modified_key(action) {
            self.load_key(&key, store)?;
        }
        Ok(())
    }

    /// Returns the estimated memory of the active generation.
    pub fn get_active_bytes(&self) -> usize {
        self.cache.get_active_bytes()
    }

    /// Starts a checkpoint. Returns the generation to write and those that were evicted.
    pub fn freeze_generation(
        &mut self,
        limits: CacheLimits,
    ) -> (Arc<Generation>, Vec<Arc<Generation>>) {
        self.cache.freeze_generation(limits)
    }

    /// Ends a checkpoint.
    pub fn mark_generation_written(&mut self) {
        self.cache.mark_generation_written();
    }
}
