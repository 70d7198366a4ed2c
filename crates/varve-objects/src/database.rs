//! Keeps the journal, the index and the object files consistent across crashes.
//!
//! An operation that changes readable bytes of a file is *deferred* until its record is durable.
//! Any other may precede its record, because the index hides it.

use std::collections::VecDeque;
use std::io;

use anyhow::Context;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use varve_proto::{ClientId, DiskVersion, InodeId, WriteId};

use crate::checksum::{Checksum, ChecksumPage, PAGE_BLOCK_COUNT, PAGE_BYTES};
use crate::disk::{Disk, hash_inode};
use crate::failure::Stopped;
use crate::incarnations::Incarnations;
use crate::index::Index;
use crate::journal::{CommitError, Journal, visit_records};
use crate::range_lock::RangeLocks;
use crate::record::{FileOperation, IndexUpdate, ObjectState, ObjectUpdate, Record};
use crate::sync_group::SyncGroups;

const OBJECT_MUTEX_COUNT: usize = 4096;

type Callback = Box<dyn FnOnce() + Send>;

/// An atomic change to one object, apart from its [`ObjectState`].
#[derive(Default)]
pub(crate) struct Change {
    /// Sorted by block index.
    pub checksums: Vec<(u64, Checksum)>,
    pub applied_operations: Vec<FileOperation>,
    pub deferred_operations: Vec<FileOperation>,
    /// From [`Database::sync_object`].
    pub synced_position: u64,
    pub write_id: Option<(ClientId, WriteId)>,
}

#[derive(Default)]
struct Waiters {
    callbacks: Vec<Callback>,
    has_committer: bool,
}

pub(crate) struct Database<D: Disk> {
    pub disk: D,
    pub index: Index,
    pub journal: Journal<D::JournalStorage>,
    pub incarnations: Incarnations,
    pub range_locks: RangeLocks,
    pub sync_groups: SyncGroups,
    /// Held to change an object's rows, and to apply its deferred operations.
    object_mutexes: Vec<Mutex<()>>,
    /// With the end positions of their records. Records are appended under this lock, so that its
    /// holder sees the same ones here, in the journal and in the index.
    deferred_operations: Mutex<FxHashMap<InodeId, VecDeque<(u64, FileOperation)>>>,
    waiters: Mutex<Waiters>,
    checkpoint_mutex: Mutex<()>,
}

impl<D: Disk> Database<D> {
    /// Replays the records after the checkpoint, and starts an incarnation.
    pub(crate) fn recover_disk(disk: D, checkpoint_bytes: u64) -> anyhow::Result<Self> {
        let (index, start) = Index::open_checkpoint(&disk)?;
        let storage = disk.get_journal_storage();
        let journal = Journal::open_storage(storage.clone(), start, checkpoint_bytes)?;
        let mut obsolete_positions = FxHashMap::<InodeId, u64>::default();
        visit_records(&storage, start, |record, position| {
            let Record::ChangeObject { update, operations, synced_position } = record;
            let obsolete_position = obsolete_positions.entry(update.inode).or_default();
            *obsolete_position = match operations[..] {
                // The earlier writes would need space that other objects may have taken since.
                [FileOperation::Remove | FileOperation::Shrink { length: 0 }] => position - 1,
                _ => synced_position.max(*obsolete_position),
            };
            Ok(())
        })?;
        visit_records(&storage, start, |record, position| {
            let Record::ChangeObject { update, operations, .. } = record;
            if position > obsolete_positions[&update.inode] {
                operations
                    .iter()
                    .try_for_each(|operation| operation.apply_to_disk(&disk, update.inode))?;
            }
            index.add_update(position, update);
            Ok(())
        })?;
        let starts = disk
            .append_incarnation(journal.get_end_position())
            .context("cannot record the incarnation")?;
        Ok(Self {
            disk,
            index,
            journal,
            incarnations: Incarnations::from_starts(&starts),
            range_locks: RangeLocks::default(),
            sync_groups: SyncGroups::default(),
            object_mutexes: (0..OBJECT_MUTEX_COUNT).map(|_| Mutex::default()).collect(),
            deferred_operations: Mutex::default(),
            waiters: Mutex::default(),
            checkpoint_mutex: Mutex::default(),
        })
    }

    fn lock_object(&self, inode: InodeId) -> MutexGuard<'_, ()> {
        self.object_mutexes[usize::from(hash_inode(inode)) % OBJECT_MUTEX_COUNT].lock()
    }

    /// Appends a record, and returns the new state. `update_state` gets the latest state and the
    /// record's version, and returns `None` to remove the object.
    pub(crate) fn append_change(
        &self,
        inode: InodeId,
        change: Change,
        update_state: impl FnOnce(ObjectState, DiskVersion) -> Option<ObjectState>,
    ) -> io::Result<Option<ObjectState>> {
        let _guard = self.lock_object(inode);
        let old_state = self.index.read_state(&self.disk, inode)?.unwrap_or_default();
        let old_page_count = old_state.get_end_offset().div_ceil(PAGE_BYTES);
        let mut object = ObjectUpdate::default();
        for checksums in change
            .checksums
            .chunk_by(|left, right| left.0 / PAGE_BLOCK_COUNT == right.0 / PAGE_BLOCK_COUNT)
        {
            let page_index = checksums[0].0 / PAGE_BLOCK_COUNT;
            let mut page = ChecksumPage::default();
            if page_index < old_page_count {
                page = self.index.read_page(&self.disk, inode, page_index)?;
            }
            page.set_checksums(checksums);
            assert!(object.pages.insert(page_index, page).is_none(), "checksums must be sorted");
        }

        let mut deferred_operations = self.deferred_operations.lock();
        // A journal that contains the first byte of a record contains all of it.
        let position = self.journal.get_end_position() + 1;
        let state = update_state(
            old_state,
            DiskVersion { position, incarnation: self.incarnations.current },
        );
        let page_count = state.map_or(0, |state| state.get_end_offset().div_ceil(PAGE_BYTES));
        object.state = state;
        object.first_removed_page = (page_count < old_page_count).then_some(page_count);
        let was_damaged = old_state.damage.is_some();
        let record = Record::ChangeObject {
            update: IndexUpdate { inode, object, was_damaged, write_id: change.write_id },
            operations: [&change.applied_operations[..], &change.deferred_operations].concat(),
            synced_position: change.synced_position,
        };
        let position = self.journal.append_record(&record);
        let Record::ChangeObject { update, .. } = record;
        self.index.add_update(position, update);
        for operation in change.deferred_operations {
            deferred_operations.entry(inode).or_default().push_back((position, operation));
        }
        Ok(state)
    }

    /// Returns the operations that the file of `inode` may lack, in order.
    pub(crate) fn get_deferred_operations(&self, inode: InodeId) -> VecDeque<(u64, FileOperation)> {
        self.deferred_operations.lock().get(&inode).cloned().unwrap_or_default()
    }

    /// Commits and applies all deferred operations of `inode`.
    pub(crate) fn flush_deferred_operations(&self, inode: InodeId) -> Result<(), Stopped> {
        let Some((position, _)) = self.get_deferred_operations(inode).pop_back() else {
            return Ok(());
        };
        self.commit_records(position)?;
        self.apply_object_operations(inode, position)
    }

    fn apply_object_operations(
        &self,
        inode: InodeId,
        durable_position: u64,
    ) -> Result<(), Stopped> {
        let _guard = self.lock_object(inode);
        let mut operations = self.get_deferred_operations(inode);
        operations.retain(|(position, _)| *position <= durable_position);
        for (_, operation) in &operations {
            operation.apply_to_disk(&self.disk, inode).map_err(|error| {
                self.journal.stop_on_failure(format!(
                    "cannot apply a journal record to object {inode}: {error}"
                ))
            })?;
        }
        let mut queues = self.deferred_operations.lock();
        if let Some(queue) = queues.get_mut(&inode) {
            queue.drain(..operations.len());
            if queue.is_empty() {
                queues.remove(&inode);
            }
        }
        Ok(())
    }

    /// Applies the deferred operations of all objects up to `durable_position`.
    pub(crate) fn apply_operations(&self, durable_position: u64) -> Result<(), Stopped> {
        let inodes: Vec<_> = self.deferred_operations.lock().keys().copied().collect();
        inodes
            .into_iter()
            .try_for_each(|inode| self.apply_object_operations(inode, durable_position))
    }

    /// Makes `file` durable. Returns the position up to which it has all operations on `inode`.
    pub(crate) fn sync_object(
        &self,
        inode: InodeId,
        file: &D::File,
        is_name_durable: bool,
    ) -> Result<u64, Stopped> {
        let queues = self.deferred_operations.lock();
        let position = match queues.get(&inode) {
            Some(queue) => queue[0].0 - 1,
            None => self.journal.get_end_position(),
        };
        drop(queues);
        let mut result = self.disk.sync_object(file);
        if !is_name_durable {
            result = result.and_then(|()| self.disk.sync_object_name(inode));
        }
        result.map_err(|error| {
            self.journal.stop_on_failure(format!("fsync of object {inode} failed: {error}"))
        })?;
        Ok(position)
    }

    /// Returns once the journal is durable up to `position`.
    pub(crate) fn commit_records(&self, position: u64) -> Result<(), Stopped> {
        loop {
            let checkpoint_position = self.journal.get_checkpoint_position();
            match self.journal.commit_records(position) {
                Ok(()) => return Ok(()),
                Err(CommitError::Stopped) => return Err(Stopped),
                Err(CommitError::CheckpointRequired) => {
                    self.advance_checkpoint(checkpoint_position)?
                }
            }
        }
    }

    /// Calls `callback` once all records so far are durable, and never after a failure. One thread
    /// commits for all callers; the others return at once.
    pub(crate) fn call_when_durable(&self, callback: Callback) {
        let mut waiters = self.waiters.lock();
        waiters.callbacks.push(callback);
        if std::mem::replace(&mut waiters.has_committer, true) {
            return;
        }
        while !waiters.callbacks.is_empty() {
            let callbacks = std::mem::take(&mut waiters.callbacks);
            // `run_checkpoints` reports a failure.
            let _ = MutexGuard::unlocked(&mut waiters, || {
                let position = self.journal.get_end_position();
                self.commit_records(position)?;
                callbacks.into_iter().for_each(|callback| callback());
                self.apply_operations(position)
            });
        }
        waiters.has_committer = false;
    }

    /// Makes one attempt to move the checkpoint past `old_position`, and pauses if there is no
    /// space for that or nothing to release.
    pub(crate) fn advance_checkpoint(&self, old_position: u64) -> Result<(), Stopped> {
        let _guard = self.checkpoint_mutex.lock();
        if self.journal.get_checkpoint_position() > old_position {
            return Ok(());
        }
        let stop_server =
            |error| self.journal.stop_on_failure(format!("cannot write a checkpoint: {error}"));
        let prefix = self.journal.get_durable_prefix()?;
        if prefix.position == old_position {
            return self.disk.wait_for_space().map_err(stop_server);
        }
        self.apply_operations(prefix.position)?;
        self.disk.sync_all_objects().map_err(stop_server)?;
        match self.index.write_checkpoint(&self.disk, prefix.position) {
            Ok(()) => self.journal.release_prefix(prefix),
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.disk.wait_for_space().map_err(stop_server)?;
            }
            Err(error) => return Err(stop_server(error)),
        }
        Ok(())
    }
}
