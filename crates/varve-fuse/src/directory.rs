//! Reading directories.
//!
//! The offset after an entry is its name's hash plus a constant. It stays valid when other entries
//! change. A listing is read completely before its first reply, so no failover can interrupt it.

mod saved;
mod snapshot;
mod spool_quota;

use std::collections::VecDeque;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{FileHandle as HandleNumber, FileType, FopenFlags, INodeNo};
use varve_client::{Client, Error, ListingSpool};
use varve_proto::{
    ACCESS_READ, Capabilities, CapabilitySet, DirectoryEntry, DirectoryHandle, Errno, IdRange,
    Node, Permissions, UserNamespace,
};

pub(crate) use self::saved::SavedDirectories;
use self::snapshot::{SPOOL_DIRECTORY, Snapshot, SnapshotTable};
use crate::convert::{convert_inode, get_file_type};
use crate::handle_table::HandleTable;
use crate::namespace::OwnerWatch;
use crate::reply::Opened;

/// The offset after `.`.
pub(crate) const DOT_OFFSET: u64 = 1;
/// The offset after `..`, at which the names start.
pub(crate) const NAMES_OFFSET: u64 = 2;
/// Bytes of a `fuse_dirent` without its name.
const ENTRY_HEADER_BYTES: usize = 24;

#[derive(Clone)]
pub(crate) struct ListedEntry {
    pub(crate) number: INodeNo,
    pub(crate) next_offset: u64,
    pub(crate) file_type: FileType,
    /// `None` for `.` and `..`.
    pub(crate) entry: Option<DirectoryEntry>,
}

impl ListedEntry {
    pub(crate) fn get_name(&self) -> &OsStr {
        OsStr::from_bytes(match &self.entry {
            Some(entry) => entry.name.as_bytes(),
            None if self.next_offset == DOT_OFFSET => b".",
            None => b"..",
        })
    }

    fn get_size(&self) -> usize {
        (ENTRY_HEADER_BYTES + self.get_name().len()).next_multiple_of(8)
    }
}

struct OpenDirectory {
    /// Acts as the process that opened the directory.
    client: Client,
    directory: DirectoryHandle,
    owner_watch: Option<OwnerWatch>,
    snapshot: Option<Arc<Snapshot>>,
    /// The entries of one batch that follow `window`.
    unread_entries: VecDeque<DirectoryEntry>,
    next_batch_index: usize,
    /// The entries from `start_offset` to `end_offset`. The kernel drops those of a reply that do
    /// not fit in the caller's buffer, and asks for them again.
    window: VecDeque<ListedEntry>,
    start_offset: u64,
    end_offset: u64,
}

impl OpenDirectory {
    fn new(client: Client, directory: DirectoryHandle, owner_watch: Option<OwnerWatch>) -> Self {
        Self {
            client,
            directory,
            owner_watch,
            snapshot: None,
            unread_entries: VecDeque::new(),
            next_batch_index: 0,
            window: VecDeque::new(),
            start_offset: 0,
            end_offset: 0,
        }
    }

    /// Moves the window's start to `offset`. Offset 0 takes a new snapshot.
    async fn seek_to_offset(
        &mut self,
        snapshots: &SnapshotTable,
        offset: u64,
        parent: INodeNo,
    ) -> Result<(), Error> {
        let is_in_window = (self.start_offset..=self.end_offset).contains(&offset);
        let needs_snapshot = offset == 0 || self.snapshot.is_none();
        if needs_snapshot {
            // The old snapshot must not count against the quota of its replacement.
            self.snapshot = None;
            self.snapshot = Some(Box::pin(self.take_snapshot(snapshots)).await?);
        }
        if needs_snapshot || !is_in_window {
            let hash = offset.saturating_sub(NAMES_OFFSET);
            self.load_batch(self.get_spool().find_batch(hash))?;
            self.unread_entries.retain(|entry| entry.name.get_hash() >= hash);
            let own_number = convert_inode(self.directory.inode);
            let dots = [(own_number, DOT_OFFSET), (parent, NAMES_OFFSET)];
            self.window = VecDeque::from(dots.map(|(number, next_offset)| ListedEntry {
                number,
                next_offset,
                file_type: FileType::Directory,
                entry: None,
            }));
            self.end_offset = offset.max(NAMES_OFFSET);
        }
        self.window.drain(..self.window.partition_point(|entry| entry.next_offset <= offset));
        self.start_offset = offset;
        Ok(())
    }

    /// The open has checked the read permission, which the opener may have lost since.
    async fn take_snapshot(&self, snapshots: &SnapshotTable) -> Result<Arc<Snapshot>, Error> {
        match snapshots.take_snapshot(&self.client, self.directory).await {
            Err(error) if error == Errno::EACCES => {}
            result => return result,
        }
        // Root squash would remove a capability that also applies to user 0.
        let Permissions { uid, gid, .. } =
            self.client.get_permissions_of(Node::Directory(self.directory)).await?;
        let [users, groups] = [uid, gid].map(|first| vec![IdRange { first, count: 1 }]);
        let namespace = Some(UserNamespace { users, groups });
        let capabilities = Capabilities { set: CapabilitySet::DAC_READ_SEARCH, namespace };
        let credentials = self.client.get_effective_credentials().into_owned();
        let client = self.client.with_credentials(credentials.with_capabilities(capabilities));
        snapshots.take_snapshot(&client, self.directory).await
    }

    fn get_spool(&self) -> &ListingSpool {
        &self.snapshot.as_ref().expect("seek_to_offset took a snapshot").spool
    }

    fn load_batch(&mut self, index: usize) -> Result<(), Errno> {
        let entries = self.get_spool().read_batch(index).map_err(|error| {
            tracing::warn!(%error, "cannot read a listing from {SPOOL_DIRECTORY}");
            Errno::EIO
        })?;
        self.unread_entries = entries.unwrap_or_default().into();
        self.next_batch_index = index + 1;
        Ok(())
    }

    fn read_entry(&mut self) -> Result<Option<DirectoryEntry>, Errno> {
        if self.unread_entries.is_empty() {
            self.load_batch(self.next_batch_index)?;
        }
        Ok(self.unread_entries.pop_front())
    }

    fn fill_window(&mut self, buffer_size: usize) -> Result<(), Errno> {
        let mut window_size: usize = self.window.iter().map(ListedEntry::get_size).sum();
        while window_size < buffer_size
            && let Some(entry) = self.read_entry()?
        {
            // Names with equal hashes get consecutive offsets, so that a reply may end between them.
            self.end_offset = self.end_offset.max(entry.name.get_hash() + NAMES_OFFSET) + 1;
            let entry = ListedEntry {
                number: convert_inode(entry.node.get_inode()),
                next_offset: self.end_offset,
                file_type: get_file_type(&entry.node),
                entry: Some(entry),
            };
            window_size += entry.get_size();
            self.window.push_back(entry);
        }
        Ok(())
    }
}

/// The open directories of a mount.
pub(crate) struct OpenDirectories {
    /// Each with a clone of its client, and that client's call label.
    handles: HandleTable<(tokio::sync::Mutex<OpenDirectory>, Client, u32)>,
    snapshots: SnapshotTable,
}

impl OpenDirectories {
    pub(crate) fn new() -> Self {
        Self { handles: HandleTable::new(), snapshots: SnapshotTable::default() }
    }

    /// Opens `directory` as `client`, which needs read permission.
    pub(crate) async fn open_directory(
        &self,
        client: Client,
        call_label: u32,
        directory: DirectoryHandle,
        watch_owner: impl Future<Output = Result<Option<OwnerWatch>, Error>>,
    ) -> Result<Opened, Error> {
        match client.check_access_of(Node::Directory(directory), ACCESS_READ).await {
            // As on a local file system, a removed directory opens, and reading it gives `ENOENT`.
            Err(error) if error == Errno::ENOENT => {}
            result => result?,
        }
        let directory = OpenDirectory::new(client.clone(), directory, watch_owner.await?);
        let handle = self.handles.insert_handle((directory.into(), client, call_label));
        Ok(Opened { handle, flags: FopenFlags::empty() })
    }

    pub(crate) fn get_call_label(&self, handle: HandleNumber) -> u32 {
        self.handles.get_handle(handle).map_or(0, |directory| directory.2)
    }

    /// Returns the client that acts as the opener of `handle`.
    pub(crate) fn get_client(&self, handle: HandleNumber) -> Result<Client, Error> {
        Ok(self.handles.get_handle(handle)?.1.clone())
    }

    /// Returns the entries at `offset`: enough to fill `buffer_size` bytes, or all.
    pub(crate) async fn read_directory(
        &self,
        handle: HandleNumber,
        parent: INodeNo,
        offset: u64,
        buffer_size: usize,
    ) -> Result<Vec<ListedEntry>, Error> {
        let directory = self.handles.get_handle(handle)?;
        let mut directory = directory.0.lock().await;
        directory.seek_to_offset(&self.snapshots, offset, parent).await?;
        directory.fill_window(buffer_size)?;
        Ok(directory.window.iter().cloned().collect())
    }

    pub(crate) fn release_directory(&self, handle: HandleNumber) {
        self.handles.remove_handle(handle);
    }
}
