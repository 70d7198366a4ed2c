//! The open files across a restart.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fuser::FileHandle as HandleNumber;
use serde::{Deserialize, Serialize};
use varve_client::handover::{Obstacle, SavedClient, copy_saved_part};
use varve_client::{Error, File};

use super::{OpenFile, OpenFiles};
use crate::lock::ReleaseDelay;
use crate::page_cache::{HandleKind, SavedPageCache};

#[derive(Serialize, Deserialize)]
struct SavedHandle {
    number: HandleNumber,
    kind: HandleKind,
    is_read_only: bool,
    is_direct: bool,
    reported_failure_count: u64,
    keeps_privilege_bits: bool,
    release_delay: ReleaseDelay,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedFiles {
    pub(crate) client: SavedClient,
    pub(crate) page_cache: SavedPageCache,
    /// In the order of the client's files.
    handles: Vec<SavedHandle>,
    next_number: u64,
}

impl OpenFiles {
    /// Calls `use_state` with the state, which cannot change until it returns. No request may run.
    pub(crate) fn save_files<T>(
        &self,
        use_state: impl FnOnce(SavedFiles) -> T,
    ) -> Result<T, Obstacle> {
        let (open_files, next_number) = self.handles.list_handles();
        let files = Vec::from_iter(open_files.iter().map(|(_, open_file)| &*open_file.file));
        let save_handle = |(number, open_file): &(HandleNumber, Arc<OpenFile>)| SavedHandle {
            number: *number,
            kind: open_file.reference.get_handle_kind(),
            is_read_only: open_file.is_read_only,
            is_direct: open_file.is_direct,
            reported_failure_count: open_file.reported_failure_count.load(Relaxed),
            keeps_privilege_bits: open_file.keeps_privilege_bits,
            release_delay: copy_saved_part(&open_file.release_delay),
        };
        self.page_cache.save_cache(open_files.len(), |page_cache| {
            self.client.save_files(&files, |client| {
                let handles = open_files.iter().map(save_handle).collect();
                use_state(SavedFiles { client, page_cache, handles, next_number })
            })
        })?
    }

    pub(crate) fn restore_files(&self, saved: SavedFiles) -> Result<(), Error> {
        let closed_files = saved.client.subscribed_closed_files.clone();
        let files =
            Vec::from_iter(self.client.restore_files(saved.client)?.into_iter().map(Arc::new));
        // These precede the first connection, on which a recall may arrive.
        let subscribe =
            |file: &Arc<File>| self.client.restore_subscription(file.get_handle().inode);
        let subscriptions: Vec<_> = files.iter().map(subscribe).collect::<Result<_, _>>()?;
        let kinds = saved.handles.iter().map(|handle| handle.kind);
        let references = self.page_cache.restore_cache(saved.page_cache, files.iter().zip(kinds));
        for ((handle, file), (reference, subscription)) in
            saved.handles.into_iter().zip(files).zip(references.into_iter().zip(subscriptions))
        {
            let open_file = OpenFile {
                _subscription: subscription,
                file,
                is_read_only: handle.is_read_only,
                is_direct: handle.is_direct,
                reference,
                reported_failure_count: handle.reported_failure_count.into(),
                keeps_privilege_bits: handle.keeps_privilege_bits,
                release_delay: handle.release_delay,
            };
            self.handles.restore_handle(handle.number, open_file);
        }
        self.handles.set_next_number(saved.next_number);
        for inode in closed_files {
            drop(self.client.restore_subscription(inode)?);
        }
        self.client.renew_restored_subscriptions()
    }
}
