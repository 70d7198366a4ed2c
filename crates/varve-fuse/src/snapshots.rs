//! The read-only trees of snapshots: `/.snapshots` in a mount, and the mount of one snapshot.
//!
//! Nothing in them changes, so the kernel keeps their entries and pages, and they need none of the
//! mount's leases. Only the name of a snapshot is looked up in each path walk.

mod adapter;
mod node_table;
mod router;
mod saved;

use std::ffi::OsStr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::{
    FileAttr, FileHandle as HandleNumber, FileType, FopenFlags, INodeNo, OpenAccMode, OpenFlags,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_client::{Client, Error, File};
use varve_proto::{
    ACCESS_WRITE, Attributes, DirectoryEntry, DirectoryHandle, Errno, Name, Node,
    SNAPSHOT_DIRECTORY_NAME, SnapshotEpoch, SnapshotName,
};

pub(crate) use self::adapter::SnapshotAdapter;
use self::node_table::{CATALOG_NUMBER, NodeTable, SnapshotNode, compute_number};
pub(crate) use self::router::Router;
pub(crate) use self::saved::SavedNode;
use crate::attributes::create_internal_attributes;
use crate::call_stack::{CallClassifier, KernelCall, StackClassifier};
use crate::caller::Caller;
use crate::convert::{convert_attributes, convert_name};
use crate::directory::{DOT_OFFSET, ListedEntry, NAMES_OFFSET, OpenDirectories};
use crate::file::convert_open_flags;
use crate::handle_table::HandleTable;
use crate::namespace::{check_squashed_root, create_acl_refusal, is_squashed_root};
use crate::reply::Opened;
use crate::system_call::SystemCall;

/// Bounds the time for which a process inside a deleted snapshot still sees its entries.
const CACHE_TIMEOUT: Duration = Duration::from_secs(60);

/// One snapshot, for as long as the kernel has one of its inodes.
struct View {
    epoch: SnapshotEpoch,
    client: Client,
    directories: OpenDirectories,
}

pub(crate) struct SnapshotTrees {
    /// Of the live namespace.
    client: Client,
    views: Mutex<FxHashMap<SnapshotEpoch, Weak<View>>>,
    nodes: NodeTable,
    files: HandleTable<File>,
    /// The listing of each open handle of the catalog.
    catalog_listings: HandleTable<Vec<ListedEntry>>,
}

impl SnapshotTrees {
    pub(crate) fn new(client: Client) -> Self {
        Self {
            client,
            views: Mutex::default(),
            nodes: NodeTable::default(),
            files: HandleTable::new(),
            catalog_listings: HandleTable::new(),
        }
    }

    /// Makes the root of the mount that of the snapshot `name`.
    pub(crate) async fn select_root(&self, name: &SnapshotName) -> Result<(), Error> {
        let epoch = self.client.find_snapshot(name).await?.cut.ok_or(Errno::EBUSY)?.epoch;
        self.nodes.insert_root(self.read_root(epoch, INodeNo::ROOT).await?);
        Ok(())
    }

    /// Returns whether the live root has an entry that the catalog would hide.
    pub(crate) async fn is_catalog_name_taken(client: &Client) -> Result<bool, Error> {
        match client.lookup_at(client.get_root(), Name::new(SNAPSHOT_DIRECTORY_NAME)?).await {
            Err(Error::Errno(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// The kernel caches the result for all users, so it must not have a list that the kernel ignores.
    fn convert_attributes(&self, attributes: &Attributes) -> Result<FileAttr, Error> {
        match attributes.has_acl && !self.client.get_config().has_kernel_acls {
            true => Err(create_acl_refusal()),
            false => Ok(convert_attributes(attributes)),
        }
    }

    fn get_view(&self, epoch: SnapshotEpoch) -> Result<Arc<View>, Error> {
        let mut views = self.views.lock();
        views.retain(|_, view| view.strong_count() > 0);
        let view = match views.get(&epoch).and_then(Weak::upgrade) {
            Some(view) => view,
            None => {
                let client = self.client.at_snapshot(epoch)?;
                Arc::new(View { epoch, client, directories: OpenDirectories::new() })
            }
        };
        views.insert(epoch, Arc::downgrade(&view));
        Ok(view)
    }

    async fn read_root(
        &self,
        epoch: SnapshotEpoch,
        parent: INodeNo,
    ) -> Result<SnapshotNode, Error> {
        let view = self.get_view(epoch)?;
        let node = Node::Directory(view.client.get_root());
        let attributes = match self.nodes.get_node(compute_number(epoch, node.get_inode())) {
            Ok(known) if (known.view.epoch, known.node) == (epoch, node) => known.attributes,
            _ => self.convert_attributes(&view.client.get_attributes_of(node).await?)?,
        };
        Ok(SnapshotNode { view, node, parent, attributes })
    }

    /// Returns the entry's attributes, and for how long the kernel may keep the entry.
    async fn look_up_entry(
        &self,
        caller: Caller,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<(FileAttr, Duration), Error> {
        if parent == CATALOG_NUMBER {
            let name = name.to_str().and_then(|name| name.parse().ok()).ok_or(Errno::ENOENT)?;
            let epoch = self.client.find_snapshot(&name).await?.cut.ok_or(Errno::ENOENT)?.epoch;
            return Ok((
                self.nodes.add_lookup(self.read_root(epoch, parent).await?),
                Duration::ZERO,
            ));
        }
        let (view, directory) = self.get_directory(parent)?;
        let client = caller.create_client(&view.client)?;
        let attributes = client.stat_at(directory, convert_name(name)?).await?;
        let (node, attributes) = (attributes.node, self.convert_attributes(&attributes)?);
        // The kernel does not know of root squash, so the servers must check each walk.
        let timeout = if client.has_root_squash() { Duration::ZERO } else { CACHE_TIMEOUT };
        Ok((self.nodes.add_lookup(SnapshotNode { view, node, parent, attributes }), timeout))
    }

    fn get_attributes(&self, number: INodeNo) -> Result<FileAttr, Errno> {
        if number != CATALOG_NUMBER {
            return Ok(self.nodes.get_node(number)?.attributes);
        }
        // To tree walkers, a link count of 1 means "unknown".
        Ok(FileAttr { nlink: 1, ..create_internal_attributes(number, FileType::Directory, 0o555) })
    }

    /// Gives `EROFS` if `caller` waits for the attributes of `number` to answer `access` with `W_OK`.
    /// The kernel decides that by itself, and takes only whole mounts for read-only.
    async fn refuse_write_access(&self, caller: Caller, number: INodeNo) -> Result<(), Errno> {
        let call = SystemCall::read_call(caller.thread_id).await;
        let needs_write = |it: &SystemCall| it.find_access_mode().unwrap_or(0) & ACCESS_WRITE != 0;
        let Some(call) = call.filter(needs_write) else { return Ok(()) };
        let is_refused = match self.get_attributes(number)?.kind {
            FileType::RegularFile | FileType::Symlink => true,
            // It may be any component of the path.
            FileType::Directory => {
                let classifier: &dyn CallClassifier = &StackClassifier;
                match classifier.wait_for_call(caller.thread_id).await {
                    KernelCall::Hidden => call.find_path_target([number; 2]).await.is_some(),
                    kernel_call => kernel_call == KernelCall::PermissionCheck,
                }
            }
            _ => false,
        };
        if is_refused { Err(Errno::EROFS) } else { Ok(()) }
    }

    /// Applies [`check_squashed_root`] to a GETATTR of `number`.
    async fn refuse_squashed_root(&self, caller: Caller, number: INodeNo) -> Result<(), Error> {
        if number == CATALOG_NUMBER || !is_squashed_root(&self.client, caller) {
            return Ok(());
        }
        let SnapshotNode { view, node, .. } = self.nodes.get_node(number)?;
        let client = caller.create_primary_client(&view.client);
        let attributes = client.get_attributes_of(node).await?;
        check_squashed_root(&StackClassifier, &client, caller, ([number; 2], &attributes)).await
    }

    fn get_directory(&self, number: INodeNo) -> Result<(Arc<View>, DirectoryHandle), Errno> {
        match self.nodes.get_node(number)? {
            SnapshotNode { view, node: Node::Directory(directory), .. } => Ok((view, directory)),
            _ => Err(Errno::ENOTDIR),
        }
    }

    async fn read_link(&self, caller: Caller, number: INodeNo) -> Result<Vec<u8>, Error> {
        let SnapshotNode { view, node: Node::File(file), .. } = self.nodes.get_node(number)? else {
            return Err(Errno::EINVAL.into());
        };
        caller.create_primary_client(&view.client).readlink_of(file).await
    }

    async fn open_file(
        &self,
        caller: Caller,
        number: INodeNo,
        flags: OpenFlags,
    ) -> Result<Opened, Error> {
        let SnapshotNode { view, node: Node::File(file), .. } = self.nodes.get_node(number)? else {
            return Err(Errno::EISDIR.into());
        };
        if flags.acc_mode() != OpenAccMode::O_RDONLY {
            return Err(Errno::EROFS.into());
        }
        let client = caller.create_client(&view.client)?;
        let handle =
            self.files.insert_handle(client.open_file(file, convert_open_flags(flags)).await?);
        Ok(Opened { handle, flags: FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH })
    }

    async fn open_directory(&self, caller: Caller, number: INodeNo) -> Result<Opened, Error> {
        if number == CATALOG_NUMBER {
            let handle = self.catalog_listings.insert_handle(self.list_catalog().await?);
            return Ok(Opened { handle, flags: FopenFlags::empty() });
        }
        let (view, directory) = self.get_directory(number)?;
        let (client, no_watch) = (caller.create_client(&view.client)?, async { Ok(None) });
        view.directories.open_directory(client, caller.call_label, directory, no_watch).await
    }

    async fn list_catalog(&self) -> Result<Vec<ListedEntry>, Error> {
        let root = Node::Directory(self.client.get_root());
        let mut entries = vec![(CATALOG_NUMBER, None), (INodeNo::ROOT, None)];
        for snapshot in self.client.list_snapshots().await? {
            let entry = DirectoryEntry { name: Name::new(snapshot.name.as_str())?, node: root };
            entries.extend(
                snapshot.cut.map(|cut| (compute_number(cut.epoch, root.get_inode()), Some(entry))),
            );
        }
        let create_entry = |(next_offset, (number, entry))| ListedEntry {
            number,
            next_offset,
            file_type: FileType::Directory,
            entry,
        };
        Ok((DOT_OFFSET..).zip(entries).map(create_entry).collect())
    }

    async fn read_directory(
        &self,
        (number, handle): (INodeNo, HandleNumber),
        offset: u64,
        buffer_size: usize,
    ) -> Result<Vec<ListedEntry>, Error> {
        if number == CATALOG_NUMBER {
            let entries = self.catalog_listings.get_handle(handle)?;
            return Ok(entries.iter().filter(|it| it.next_offset > offset).cloned().collect());
        }
        let SnapshotNode { view, parent, .. } = self.nodes.get_node(number)?;
        let mut entries =
            view.directories.read_directory(handle, parent, offset, buffer_size).await?;
        for listed in &mut entries {
            listed.number = match &listed.entry {
                Some(entry) => compute_number(view.epoch, entry.node.get_inode()),
                None if listed.next_offset == NAMES_OFFSET => parent,
                None => number,
            };
        }
        Ok(entries)
    }

    fn release_directory(&self, number: INodeNo, handle: HandleNumber) {
        match self.nodes.get_node(number) {
            Ok(node) => node.view.directories.release_directory(handle),
            Err(_) if number == CATALOG_NUMBER => drop(self.catalog_listings.remove_handle(handle)),
            Err(_) => {}
        }
    }
}
