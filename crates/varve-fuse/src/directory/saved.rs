//! The open directories across a restart. A listing continues in its snapshot.

use std::sync::Arc;

use fuser::FileHandle as HandleNumber;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use varve_client::Client;
use varve_client::handover::Obstacle;
use varve_proto::{Credentials, DirectoryEntry, DirectoryHandle, Errno};

use super::{OpenDirectories, OpenDirectory};
use crate::namespace::Namespace;

#[derive(Serialize, Deserialize)]
struct SavedDirectory {
    number: HandleNumber,
    directory: DirectoryHandle,
    credentials: Credentials,
    call_label: u32,
    has_owner_watch: bool,
    snapshot_index: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedDirectories {
    directories: Vec<SavedDirectory>,
    /// Each with the user whose quota it counts against, and its batches.
    snapshots: Vec<(u32, Vec<Vec<DirectoryEntry>>)>,
    next_number: u64,
}

impl OpenDirectories {
    pub(crate) fn has_handle(&self) -> bool {
        !self.handles.list_numbers().is_empty()
    }

    /// No request may run.
    pub(crate) fn save_directories(&self) -> Result<SavedDirectories, Obstacle> {
        let (handles, next_number) = self.handles.list_handles();
        let (mut directories, mut snapshots) = (Vec::new(), Vec::new());
        let mut snapshot_indexes = FxHashMap::default();
        for (number, handle) in &handles {
            let directory = handle.0.try_lock().map_err(|_| "a directory is being read")?;
            let credentials = directory.client.get_credentials().clone();
            if let Some(snapshot) = &directory.snapshot
                && *snapshot_indexes.entry(Arc::as_ptr(snapshot)).or_insert(snapshots.len())
                    == snapshots.len()
            {
                let batches = (0..).map_while(|index| snapshot.spool.read_batch(index).transpose());
                let batches =
                    batches.collect::<Result<_, _>>().map_err(|_| "a listing is unreadable")?;
                snapshots.push((credentials.uid, batches));
            }
            directories.push(SavedDirectory {
                number: *number,
                directory: directory.directory,
                credentials,
                call_label: handle.2,
                has_owner_watch: directory.owner_watch.is_some(),
                snapshot_index: directory
                    .snapshot
                    .as_ref()
                    .map(|it| snapshot_indexes[&Arc::as_ptr(it)]),
            });
        }
        Ok(SavedDirectories { directories, snapshots, next_number })
    }

    pub(crate) fn restore_directories(
        &self,
        saved: SavedDirectories,
        client: &Client,
        namespace: &'static Namespace,
    ) -> Result<(), Errno> {
        let restore_snapshot = |(uid, batches)| self.snapshots.restore_snapshot(uid, batches);
        let snapshots: Vec<_> =
            saved.snapshots.into_iter().map(restore_snapshot).collect::<Result<_, _>>()?;
        for saved in saved.directories {
            let client =
                client.with_credentials(saved.credentials).with_call_label(saved.call_label);
            let owner_watch =
                saved.has_owner_watch.then(|| namespace.restore_watch(saved.directory));
            let mut directory = OpenDirectory::new(client.clone(), saved.directory, owner_watch);
            directory.snapshot = saved.snapshot_index.map(|index| snapshots[index].clone());
            self.handles.restore_handle(saved.number, (directory.into(), client, saved.call_label));
        }
        self.handles.set_next_number(saved.next_number);
        Ok(())
    }
}
