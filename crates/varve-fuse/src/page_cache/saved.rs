//! What the mount knows of the kernel's sizes and pages, across a restart.
//!
//! Each open file keeps its state machine. Closed files are forgotten, so their next open drops their pages.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use serde::{Deserialize, Serialize};
use varve_client::File;
use varve_client::handover::{LOCK_TIMEOUT, Obstacle, copy_saved_part};
use varve_proto::InodeId;

use super::cached_file::{CachedFile, FileState};
use super::inode_state::{ClosedState, HandleKind};
use super::{FileReference, PageCache};
use crate::convert::convert_inode;
use crate::restart::saved_mount::{SavedAttributes, SavedTime};

const BUSY_FILE: Obstacle = "a file's size or pages are being refreshed";

#[derive(Serialize, Deserialize)]
struct SavedFile {
    number: INodeNo,
    state: FileState,
    attributes: Option<SavedAttributes>,
    modify_time: Option<SavedTime>,
    has_lease: bool,
    sent_write_sequence: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedPageCache {
    /// The time of the state machines.
    elapsed_time: Duration,
    directory_name: String,
    request_page_count: u32,
    files: Vec<SavedFile>,
    /// The closed files with a change whose reply a thread may not have applied.
    pending_changes: Vec<(INodeNo, u32)>,
}

impl FileReference {
    pub(crate) fn get_handle_kind(&self) -> HandleKind {
        self.handle.as_ref().expect("the reference is that of a handle").0
    }
}

impl PageCache {
    /// Calls `use_state` with the state, which cannot change until it returns.
    pub(crate) fn save_cache<T>(
        &self,
        handle_count: usize,
        use_state: impl FnOnce(SavedPageCache) -> T,
    ) -> Result<T, Obstacle> {
        let mut table = self.table.try_lock_for(LOCK_TIMEOUT).ok_or(BUSY_FILE)?;
        let numbers = Vec::from_iter(table.open_files.keys().copied());
        numbers.into_iter().for_each(|number| table.try_close_file(number));
        if table.open_files.values().map(|(_, count)| count).sum::<usize>() != handle_count {
            return Err(BUSY_FILE);
        }
        let (mut guards, mut files) = (Vec::new(), Vec::new());
        for (file, reference_count) in table.open_files.values() {
            let state = file.state.try_lock_for(LOCK_TIMEOUT).ok_or(BUSY_FILE)?;
            // Each running action and call has a clone of the file.
            if Arc::strong_count(file) != reference_count + 1
                || state
                    .lease
                    .as_ref()
                    .is_some_and(|(it, own_file)| !it.is_valid() || own_file.is_some())
            {
                return Err(BUSY_FILE);
            }
            files.push(SavedFile {
                number: file.number,
                state: copy_saved_part(&state),
                attributes: state.attributes.map(Into::into),
                modify_time: state.modify_time.map(Into::into),
                has_lease: state.lease.is_some(),
                sent_write_sequence: file.sent_write_sequence.load(Relaxed),
            });
            guards.push(state);
        }
        let changes = table.closed_files.list_changes().into_iter();
        Ok(use_state(SavedPageCache {
            elapsed_time: self.context.start_time.elapsed(),
            directory_name: self.context.inode_directory.name.clone(),
            request_page_count: self.context.request_limit.get_page_count() as u32,
            files,
            pending_changes: changes.map(|(number, change)| (number, change.thread_id)).collect(),
        }))
    }

    /// Precedes any other use of the cache.
    pub(crate) fn restore_context(self: &mut Arc<Self>, saved: &SavedPageCache) {
        let context = Arc::get_mut(self).and_then(|cache| Arc::get_mut(&mut cache.context));
        let context = context.expect("the cache is new");
        context.start_time = Instant::now() - saved.elapsed_time;
        context.inode_directory.name.clone_from(&saved.directory_name);
        context.request_limit.record_probe(saved.request_page_count);
    }

    /// Returns a reference for each of `handles`, which the state machines have counted already.
    pub(crate) fn restore_cache<'a>(
        self: &Arc<Self>,
        saved: SavedPageCache,
        handles: impl Iterator<Item = (&'a Arc<File>, HandleKind)>,
    ) -> Vec<FileReference> {
        let mut table = self.table.lock();
        for (number, thread_id) in saved.pending_changes {
            table.closed_files.record_change(number, thread_id);
        }
        for SavedFile {
            number,
            mut state,
            attributes,
            modify_time,
            has_lease,
            sent_write_sequence,
        } in saved.files
        {
            (state.attributes, state.modify_time) =
                (attributes.map(Into::into), modify_time.map(Into::into));
            let lease =
                has_lease.then(|| self.context.client.restore_page_lease(InodeId(number.0)));
            state.lease = lease.flatten().map(|lease| (Arc::new(lease), None));
            let file = CachedFile::new(number, self.context.clone(), ClosedState::default());
            *file.state.lock() = state;
            file.sent_write_sequence.store(sent_write_sequence, Relaxed);
            table.open_files.insert(number, (Arc::new(file), 0));
        }
        drop(table);
        let restore_reference = |(file, kind): (&Arc<File>, HandleKind)| {
            let mut reference = self.add_reference(convert_inode(file.get_handle().inode));
            let weak_file = Arc::downgrade(file);
            reference
                .file
                .state
                .lock()
                .writable_files
                .extend(kind.is_writable.then(|| weak_file.clone()));
            reference.handle = Some((kind, weak_file));
            reference
        };
        let references = handles.map(restore_reference).collect();
        for file in self.list_open_files() {
            // This also starts the file's timer.
            let lease = file.update(|state| state.lease.clone().zip(state.inode.find_lease_id()));
            lease.inspect(|((lease, _), id)| file.watch_recall(lease.wait_for_recall(), *id));
        }
        references
    }
}
