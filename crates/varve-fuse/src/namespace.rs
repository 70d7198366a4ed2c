//! Requests on entries and attributes, and the kernel's references that result from them.

mod acl_cache;
mod acl_reads;
mod attribute_reads;
mod entry_changes;
mod entry_lookup;
mod owner_watch;
mod permission_refresh;
mod rename_checks;
mod replaced_file;
mod root_squash;
mod saved;
mod unchanged_directories;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fuser::{FileAttr, INodeNo, Notifier};
use futures::TryFutureExt;
use parking_lot::Mutex;
use varve_client::{Client, Error};
use varve_proto::{
    AttributeChanges, Attributes, ContentState, DirectoryHandle, Errno, FileHandle, LayoutRequest,
    MonotonicTime, NewFile, Node, Permissions,
};

use self::acl_cache::DirectoryHandleCounts;
pub(crate) use self::acl_reads::create_acl_refusal;
pub(crate) use self::owner_watch::OwnerWatch;
pub(crate) use self::permission_refresh::PendingRefresh;
pub(crate) use self::root_squash::{check_squashed_root, is_squashed_root};
pub(crate) use self::saved::SavedNamespace;
use crate::attributes::{
    ReplyAttributes, create_partial_attributes, create_placeholder, read_directory_permissions,
};
use crate::call_stack::CallClassifier;
use crate::caller::Caller;
use crate::convert::{convert_inode, get_file_type};
use crate::errno::report_stale_inode;
use crate::inode_table::{DentryKey, InodeTable};
use crate::lookup::EntryContents;
use crate::mount_point::MountPoint;
use crate::path_hint::HintReader;
use crate::prefetch::Prefetcher;
use crate::recent_lookup::{RecentInode, RecentLookups, ThreadRecord};
use crate::relocation::Relocator;
use crate::system_call::SystemCall;

/// The entries and inodes that the kernel knows. Each method serves one type of request.
///
/// The kernel checks permissions, so a GETATTR of the parent precedes each lookup, except those of a
/// rename's two operands.
pub struct Namespace {
    client: Client,
    classifier: Arc<dyn CallClassifier>,
    inodes: Arc<Mutex<InodeTable>>,
    recent_lookups: Mutex<RecentLookups>,
    directory_handles: DirectoryHandleCounts,
    pub(crate) prefetcher: Prefetcher,
    hint_reader: HintReader,
    /// Set once the file system is mounted.
    relocator: OnceLock<Arc<Relocator>>,
    notifier: OnceLock<Notifier>,
    protects_dentries: AtomicBool,
}

impl Namespace {
    pub fn new(client: Client, classifier: Arc<dyn CallClassifier>) -> Self {
        let inodes = Arc::new(Mutex::new(InodeTable::new(client.get_root())));
        Self {
            prefetcher: Prefetcher::new(client.clone()),
            hint_reader: HintReader::new(),
            client,
            classifier,
            inodes,
            recent_lookups: Mutex::default(),
            directory_handles: DirectoryHandleCounts::default(),
            relocator: OnceLock::new(),
            notifier: OnceLock::new(),
            protects_dentries: AtomicBool::new(false),
        }
    }

    pub(crate) fn attach_mount(&self, mount_point: MountPoint, notifier: Notifier) {
        self.notifier.get_or_init(|| notifier);
        let relocator = Relocator::new(&self.client, self.inodes.clone(), mount_point);
        tokio::spawn(relocator.clone().follow_revocations());
        self.relocator.get_or_init(|| relocator);
    }

    /// For a kernel that drops a dentry after any error but `ENOMEM` and `EINTR`. That detaches the
    /// mounts and working directories below it, for all processes.
    pub(crate) fn protect_dentries(&self) {
        self.protects_dentries.store(true, Relaxed);
    }

    fn drops_dentries(&self) -> bool {
        self.protects_dentries.load(Relaxed)
    }

    fn with_record<T>(&self, caller: Caller, function: impl FnOnce(&mut ThreadRecord) -> T) -> T {
        function(self.recent_lookups.lock().get_record(caller.thread_id))
    }

    /// Returns the relocator if `caller` is one of its threads.
    fn find_own_walk(&self, caller: Caller) -> Option<&Arc<Relocator>> {
        self.relocator.get().filter(|relocator| relocator.is_own_walk(caller.thread_id))
    }

    pub(crate) fn get_node(&self, number: INodeNo) -> Node {
        self.inodes.lock().get_node(number)
    }

    pub(crate) fn get_directory(&self, number: INodeNo) -> Result<DirectoryHandle, Errno> {
        match self.get_node(number) {
            Node::Directory(directory) => Ok(directory),
            Node::File(_) => Err(Errno::ENOTDIR),
        }
    }

    /// An alias would have a page cache of its own, so `ESTALE` makes the kernel repeat its lookup.
    pub(crate) fn get_file(&self, number: INodeNo) -> Result<FileHandle, Errno> {
        match self.get_node(number) {
            Node::File(file) if file.inode.0 == number.0 => Ok(file),
            Node::File(_) => Err(Errno::ESTALE),
            Node::Directory(_) => Err(Errno::EISDIR),
        }
    }

    /// Returns the inode number for the `..` entry of a listing.
    pub(crate) fn get_parent(&self, number: INodeNo) -> INodeNo {
        self.inodes.lock().get_parent(number)
    }

    pub(crate) fn forget_lookups(&self, number: INodeNo, lookup_count: u64) {
        self.inodes.lock().forget_lookups(number, lookup_count);
    }

    /// Notes a request of `caller` other than LOOKUP and GETATTR. If the caller has just looked
    /// `number` up, returns the result.
    pub(crate) fn end_lookups(&self, caller: Caller, number: INodeNo) -> Option<RecentInode> {
        let recent = self.with_record(caller, |record| {
            record.end_adjacency();
            std::mem::take(&mut record.walk).inode
        })?;
        (recent.attributes.node.get_inode().0 == number.0).then_some(recent)
    }

    /// Runs `read` on the inode `number`. If the caller has just found it under a name, and another
    /// node has replaced it since, `read` runs on the replacement.
    pub(crate) async fn read_by_name<T, F: Future<Output = Result<T, Error>>>(
        &self,
        caller: Caller,
        number: INodeNo,
        read: impl Fn(Node) -> F,
    ) -> Result<T, Error> {
        let mut node = self.get_node(number);
        let entry = self.with_record(caller, |record| record.find_adjacent_entry(node).cloned());
        self.end_lookups(caller, number);
        loop {
            match (read(node).await, &entry) {
                (Err(error), Some(entry)) if error == Errno::ENOENT => {
                    let client = caller.create_client(&self.client)?;
                    let replacement =
                        client.lookup_at(entry.parent, entry.key.name.clone()).await?;
                    // The kernel may have to follow a link, or to check another type differently.
                    if replacement == node || get_file_type(&replacement) != get_file_type(&node) {
                        return Err(Errno::ESTALE.into());
                    }
                    node = replacement;
                }
                (result, _) => return result.map_err(report_stale_inode),
            }
        }
    }

    /// Counts an entry reply. No `await` may follow, or an interrupt would leak the count.
    fn register_entry(&self, key: DentryKey, mut contents: EntryContents) -> ReplyAttributes {
        let number = self.inodes.lock().add_lookup(key, &mut contents);
        ReplyAttributes::from(contents.attributes).with_number(number)
    }

    /// Replaces the `reply` to a lookup of a regular file with one that has a new node number.
    pub(crate) fn register_alias(&self, key: DentryKey, reply: ReplyAttributes) -> ReplyAttributes {
        let permissions = Permissions { mode: reply.perm, uid: reply.uid, gid: reply.gid };
        let attributes = create_partial_attributes(self.get_node(reply.ino), permissions);
        reply.with_number(self.inodes.lock().add_alias(key, &mut attributes.into()))
    }

    /// Counts the reply to a CREATE or TMPFILE that started at `link_time`.
    pub(crate) fn register_creation(
        &self,
        caller: Caller,
        attributes: Attributes,
        link_time: MonotonicTime,
    ) -> ReplyAttributes {
        let inode = RecentInode { attributes, link_time, awaits_creation_check: true };
        self.with_record(caller, |record| record.walk.inode = Some(inode));
        let number = convert_inode(attributes.node.get_inode());
        self.inodes.lock().count_lookup(number, &mut attributes.into());
        attributes.into()
    }

    /// Runs a read that the kernel has permitted. Most such reads succeed
    /// without the caller's groups and capabilities, which cost a read of `/proc`.
    pub(crate) async fn run_checked_read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        caller: Caller,
        read: impl Fn(Client) -> F,
    ) -> Result<T, Error> {
        match read(caller.create_primary_client(&self.client)).await {
            Err(error) if error == Errno::EACCES => {}
            result => return result,
        }
        Box::pin(read(caller.create_client(&self.client)?)).await
    }

    /// Serves `chmod`, `chown` and `utimensat`.
    pub(crate) async fn set_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
        mut changes: AttributeChanges,
    ) -> Result<ReplyAttributes, Error> {
        let client = caller.create_client(&self.client)?;
        let node = self.get_node(number);
        // The kernel sends no change for `chown(-1, -1)`, and also before a write that clears set-ID bits.
        if changes == AttributeChanges::default()
            && client.get_active_version() >= 6
            && SystemCall::read_call(caller.thread_id).await.is_some_and(|it| it.is_owner_change())
        {
            changes.uid = Some(AttributeChanges::UNCHANGED_UID);
        }
        if changes != AttributeChanges::default() {
            let change = || client.set_attributes_of(node, changes).map_ok(drop);
            self.change_found_inode(caller, &client, node, change).await?;
        }
        Ok(self.read_changed_attributes(caller, number).await?.into())
    }

    /// Returns the attributes for the reply to a SETATTR or LINK that was applied. No error says otherwise.
    /// The caller holds kernel locks, so they stay provisional if the file's writer is unresponsive.
    pub(crate) async fn read_changed_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
    ) -> Result<Attributes, Errno> {
        let client = caller.create_primary_client(&self.client);
        let node = self.get_node(number);
        let last_known = self.inodes.lock().find_attributes(number);
        let read = || async {
            match node {
                Node::Directory(directory) => {
                    read_directory_permissions(&client, directory, last_known).await
                }
                Node::File(_) => client.try_get_attributes_of(node).await,
            }
        };
        match self.read_and_record(number, read).await {
            Ok(attributes) => Ok(attributes),
            Err(error) if error == Errno::ENOENT => {
                // Permission checks that are running on the removed inode may use these.
                let looked_up = self.with_record(caller, |record| record.find_attributes(node));
                let attributes =
                    looked_up.or(last_known).unwrap_or_else(|| create_placeholder(&client, node));
                Ok(Attributes { link_count: 0, contents: ContentState::Provisional, ..attributes })
            }
            Err(_) => Err(Errno::EIO),
        }
    }

    pub async fn read_link(&self, caller: Caller, number: INodeNo) -> Result<Bytes, Error> {
        // A walk may continue with the target.
        self.with_record(caller, ThreadRecord::end_adjacency);
        let cached_target = self.inodes.lock().find_link_target(number);
        let target = match cached_target {
            Some(target) => target,
            None => {
                let client = caller.create_primary_client(&self.client);
                client.readlink_of(self.get_file(number)?).await.map_err(report_stale_inode)?.into()
            }
        };
        if target.windows(2).any(|pair| pair == b"..") {
            self.with_record(caller, |record| record.walk.has_parent_link = true);
        }
        Ok(target)
    }

    /// Serves `mknod` and `symlink`.
    pub(crate) async fn create_node(
        &self,
        caller: Caller,
        key: DentryKey,
        file: NewFile,
        (mode, umask): (u16, u16),
    ) -> Result<FileAttr, Error> {
        let client = caller.create_client(&self.client)?.with_umask(umask);
        let parent = self.get_directory(key.parent)?;
        let created = client.create_at(parent, key.name.clone(), file.clone(), mode).await?;
        let mut contents = EntryContents::from(create_partial_attributes(
            Node::File(created.handle),
            created.permissions,
        ));
        match file {
            NewFile::CharacterDevice { device } | NewFile::BlockDevice { device } => {
                contents.attributes.device = device;
            }
            NewFile::Symlink { target } => {
                contents.attributes.size = target.len() as u64;
                contents.link_target = Some(target.into());
            }
            _ => {}
        }
        Ok(*self.register_entry(key, contents))
    }

    pub(crate) async fn create_directory(
        &self,
        caller: Caller,
        key: DentryKey,
        (mode, umask): (u16, u16),
    ) -> Result<FileAttr, Error> {
        let client = caller.create_client(&self.client)?.with_umask(umask);
        let parent = self.get_directory(key.parent)?;
        let created =
            client.mkdir_at(parent, key.name.clone(), mode, LayoutRequest::Default).await?;
        let attributes =
            create_partial_attributes(Node::Directory(created.handle), created.permissions);
        let reply = self.register_entry(key, attributes.into());
        self.record_leased_acl(reply.ino);
        Ok(*reply)
    }

    pub(crate) async fn link_file(
        &self,
        caller: Caller,
        number: INodeNo,
        key: DentryKey,
    ) -> Result<ReplyAttributes, Error> {
        let client = caller.create_client(&self.client)?;
        let Node::File(file) = self.get_node(number) else { return Err(Errno::EPERM.into()) };
        let parent = self.get_directory(key.parent)?;
        if let Err(error) = client.link_at(file, parent, key.name.clone()).await {
            // `ENOENT` is about the file, unless `parent` was removed.
            let has_parent = error == Errno::ENOENT
                && client.get_permissions_of(Node::Directory(parent)).await.is_ok();
            return Err(if has_parent { report_stale_inode(error) } else { error });
        }
        // The kernel always applies this reply, so it must not be older than the link.
        let attributes = self.read_changed_attributes(caller, number).await?;
        if file.inode.0 == number.0 {
            return Ok(self.register_entry(key, attributes.into()));
        }
        // The kernel has locked only the alias, so this reply must not reach the file's own inode.
        let alias = self.inodes.lock().add_alias(key, &mut attributes.into());
        Ok(ReplyAttributes::from(attributes).with_number(alias))
    }
}
