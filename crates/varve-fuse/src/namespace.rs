//! Requests on entries and attributes, and the kernel's references that result from them.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fuser::{FileAttr, INodeNo};
use parking_lot::Mutex;
use varve_client::engine::Clock;
use varve_client::{BootClock, Client, Error};
use varve_proto::{
    ACCESS_EXECUTE, AttributeChanges, Attributes, ContentState, DirectoryHandle, Errno, FileHandle,
    LayoutRequest, MonotonicTime, NewFile, Node, Permissions,
};

use crate::attributes::{
    ReplyAttributes, create_partial_attributes, create_placeholder, find_leased_attributes,
    read_attributes, read_directory_entry, read_directory_permissions,
};
use crate::call_stack::{CallClassifier, KernelCall};
use crate::caller::Caller;
use crate::convert::get_file_type;
use crate::errno::report_stale_inode;
use crate::inode_table::{DentryKey, InodeTable};
use crate::lookup::{EntryContents, RenameShortcut, find_rename_shortcut, read_entry};
use crate::mount_point::MountPoint;
use crate::prefetch::Prefetcher;
use crate::recent_lookup::{FoundEntry, RecentInode, RecentLookups};
use crate::relocation::Relocator;

/// The execute bits of owner, group and others.
const MODE_EXECUTE_ALL: u16 = 0o111;

/// Who checks permissions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PermissionMode {
    /// `default_permissions`. A GETATTR of the parent precedes each lookup, except those of a
    /// rename's two operands.
    KernelAndServers,
    /// For a mount of one user that cannot classify the kernel's calls.
    ServersOnly,
}

/// The entries and inodes that the kernel knows. Each method serves one type of request.
pub struct Namespace {
    client: Client,
    permission_mode: PermissionMode,
    classifier: Arc<dyn CallClassifier>,
    inodes: Arc<Mutex<InodeTable>>,
    recent_lookups: Mutex<RecentLookups>,
    pub(crate) prefetcher: Prefetcher,
    /// Set once the file system is mounted.
    relocator: OnceLock<Arc<Relocator>>,
    protects_dentries: AtomicBool,
}

impl Namespace {
    pub fn new(
        client: Client,
        permission_mode: PermissionMode,
        classifier: Arc<dyn CallClassifier>,
    ) -> Self {
        let inodes = Arc::new(Mutex::new(InodeTable::new(client.get_root())));
        Self {
            prefetcher: Prefetcher::new(client.clone()),
            client,
            permission_mode,
            classifier,
            inodes,
            recent_lookups: Mutex::default(),
            relocator: OnceLock::new(),
            protects_dentries: AtomicBool::new(false),
        }
    }

    pub(crate) fn enable_relocation(&self, mount_point: MountPoint) {
        let relocator = Relocator::new(&self.client, self.inodes.clone(), mount_point);
        tokio::spawn(relocator.clone().follow_revocations());
        self.relocator.get_or_init(|| relocator);
    }

    /// For a kernel that drops a dentry after any error but `ENOMEM` and `EINTR`. That detaches the
    /// mounts and working directories below it, for all processes.
    pub(crate) fn protect_dentries(&self) {
        self.protects_dentries.store(true, Relaxed);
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
    /// `number` up, returns a time after which that inode had a link.
    pub(crate) fn end_lookups(&self, caller: Caller, number: INodeNo) -> Option<MonotonicTime> {
        let recent = self.recent_lookups.lock().take_inode(caller.thread_id)?;
        (recent.attributes.node.get_inode().0 == number.0).then_some(recent.link_time)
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
        let entry =
            self.recent_lookups.lock().get_adjacent_entries(caller.thread_id).last().cloned();
        let entry = entry.filter(|entry| entry.node == node);
        self.end_lookups(caller, number);
        loop {
            match (read(node).await, &entry) {
                (Err(error), Some(entry)) if error == Errno::ENOENT => {
                    let client = caller.create_client(&self.client)?;
                    let replacement = client.lookup_at(entry.parent, entry.name.clone()).await?;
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
    fn register_entry(&self, key: DentryKey, contents: EntryContents) -> ReplyAttributes {
        let attributes = ReplyAttributes::from(contents.attributes);
        attributes.with_number(self.inodes.lock().add_lookup(key, contents))
    }

    /// Replaces the `reply` to a lookup of a regular file with one that has a new node number.
    pub(crate) fn register_alias(&self, key: DentryKey, reply: ReplyAttributes) -> ReplyAttributes {
        let permissions = Permissions { mode: reply.perm, uid: reply.uid, gid: reply.gid };
        let attributes = create_partial_attributes(self.get_node(reply.ino), permissions);
        reply.with_number(self.inodes.lock().add_alias(key, attributes.into()))
    }

    /// Counts the reply to a CREATE that started at `link_time`.
    pub(crate) fn register_creation(
        &self,
        caller: Caller,
        key: DentryKey,
        attributes: Attributes,
        link_time: MonotonicTime,
    ) -> ReplyAttributes {
        let awaits_creation_check = self.permission_mode == PermissionMode::KernelAndServers;
        let inode = RecentInode { attributes, link_time, awaits_creation_check };
        self.recent_lookups.lock().record_inode(caller.thread_id, inode);
        self.register_entry(key, attributes.into())
    }

    pub async fn look_up_entry(
        &self,
        caller: Caller,
        key: DentryKey,
    ) -> Result<ReplyAttributes, Error> {
        if let Some((ino, attributes)) = self.inodes.lock().answer_move(caller.thread_id, &key) {
            return Ok(ReplyAttributes::from(attributes).with_number(ino));
        }
        let link_time = BootClock.get_time();
        let parent = self.get_directory(key.parent)?;
        self.prefetcher.record_lookup(caller, parent.inode, &key.name);
        let contents = self.read_entry_as(caller, parent, &key).await?;
        let attributes = contents.attributes;
        if !attributes.node.is_directory() {
            self.prefetcher.record_file_lookup();
        }
        let entry = FoundEntry { parent, name: key.name.clone(), node: attributes.node };
        let shortcut = find_rename_shortcut(
            self.recent_lookups.lock().get_adjacent_entries(caller.thread_id),
            &entry,
        );
        // With an absent target or an alias, the kernel sends RENAME, and the servers decide.
        match (shortcut, self.permission_mode) {
            // The lookups may belong to an exchange or to two system calls, so the name must exist.
            (Some(RenameShortcut::SameInode), _) => {
                let ino = self.inodes.lock().add_alias(key, contents);
                return Ok(ReplyAttributes::from(attributes).with_number(ino));
            }
            (Some(RenameShortcut::TypeMismatch { source }), PermissionMode::KernelAndServers)
                if self.has_rename_source_moved(caller, &source, &entry).await? =>
            {
                return Err(Errno::ENOENT.into());
            }
            _ => {}
        }
        let inode = RecentInode { attributes, link_time, awaits_creation_check: false };
        self.recent_lookups.lock().record_lookup(caller.thread_id, entry, inode);
        Ok(self.register_entry(key, contents))
    }

    async fn read_entry_as(
        &self,
        caller: Caller,
        parent: DirectoryHandle,
        key: &DentryKey,
    ) -> Result<EntryContents, Error> {
        let cached = self.inodes.lock().find_directory(key);
        let last_known = cached.map(|(_, attributes)| attributes);
        let result = self
            .run_checked_read(caller, |client| read_entry(client, parent, &key.name, last_known))
            .await;
        if let Some((number, attributes)) = cached
            && let Some(relocator) = self.relocator.get()
        {
            let has_left = match &result {
                Ok(contents) => contents.attributes.node != attributes.node,
                Err(error) => *error == Errno::ENOENT,
            };
            if has_left {
                relocator.reattach_directory(number).await;
            }
        }
        let is_unexpected = |error: &Error| match error {
            Error::Errno(Errno::EACCES) => self.permission_mode == PermissionMode::KernelAndServers,
            Error::Errno(errno) => [Errno::EAGAIN, Errno::EIO, Errno::EINVAL].contains(errno),
            _ => true,
        };
        match result {
            Err(error)
                if cached.is_some()
                    && self.protects_dentries.load(Relaxed)
                    && is_unexpected(&error) =>
            {
                Err(Errno(libc::ENOMEM as u8).into())
            }
            result => result,
        }
    }

    /// Runs a read that the kernel has permitted in `KernelAndServers` mode. Most such reads succeed
    /// without the caller's groups and capabilities, which cost a read of `/proc`.
    pub(crate) async fn run_checked_read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        caller: Caller,
        read: impl Fn(Client) -> F,
    ) -> Result<T, Error> {
        if self.permission_mode == PermissionMode::KernelAndServers {
            match read(caller.create_primary_client(&self.client)).await {
                Err(error) if error == Errno::EACCES => {}
                result => return result,
            }
        }
        Box::pin(read(caller.create_client(&self.client)?)).await
    }

    async fn has_rename_source_moved(
        &self,
        caller: Caller,
        source: &FoundEntry,
        target: &FoundEntry,
    ) -> Result<bool, Error> {
        if source.parent == target.parent && source.name == target.name {
            // A failed revalidation in any system call causes the same two lookups.
            return Ok(self.classifier.wait_for_call(caller.thread_id).await == KernelCall::Rename);
        }
        let client = caller.create_client(&self.client)?;
        match client.lookup_at(source.parent, source.name.clone()).await {
            Err(Error::Errno(_)) => Ok(true),
            result => Ok(result? != source.node),
        }
    }

    /// Serves `stat` and the kernel's permission checks.
    pub async fn get_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
    ) -> Result<ReplyAttributes, Error> {
        let node = self.get_node(number);
        let follows_lookup = self
            .recent_lookups
            .lock()
            .get_adjacent_entries(caller.thread_id)
            .last()
            .is_some_and(|entry| entry.node == node);
        let recent = self.take_recent_inode(caller, node);
        let client = caller.create_primary_client(&self.client);
        let result = match (node, recent) {
            // The file exists, so an error from this request would misreport the `open` call.
            (_, Some(RecentInode { attributes, awaits_creation_check: true, .. })) => {
                Ok(Attributes { contents: ContentState::Provisional, ..attributes })
            }
            (Node::Directory(directory), _) => {
                self.read_directory_attributes(&client, caller, number, directory, follows_lookup)
                    .await
            }
            (Node::File(_), _) => read_attributes(&client, node).await,
        };
        let attributes = match result {
            Err(error) if error == Errno::ENOENT => {
                self.get_removed_attributes(caller, number, recent, follows_lookup).await?
            }
            result => result?,
        };
        self.inodes.lock().update_attributes(number, attributes);
        // The kernel does not know of root squash. A refusal of the next lookup could cost its dentry.
        if caller.uid == 0
            && node.is_directory()
            && attributes
                .permissions
                .check_access(&client.get_effective_credentials(), ACCESS_EXECUTE)
                .is_err()
            && self.classifier.wait_for_call(caller.thread_id).await
                == KernelCall::WalkPermissionCheck
        {
            return Err(Errno::EACCES.into());
        }
        Ok(attributes.into())
    }

    /// Ends the caller's adjacent lookups. Its record of `node` stays for the OPEN that may follow.
    fn take_recent_inode(&self, caller: Caller, node: Node) -> Option<RecentInode> {
        let mut recent_lookups = self.recent_lookups.lock();
        let recent = recent_lookups.take_inode(caller.thread_id);
        let recent = recent.filter(|recent| recent.attributes.node == node)?;
        recent_lookups
            .record_inode(caller.thread_id, RecentInode { awaits_creation_check: false, ..recent });
        Some(recent)
    }

    async fn read_directory_attributes(
        &self,
        client: &Client,
        caller: Caller,
        number: INodeNo,
        directory: DirectoryHandle,
        follows_lookup: bool,
    ) -> Result<Attributes, Error> {
        let relocator = self
            .relocator
            .get()
            .filter(|relocator| !follows_lookup && relocator.needs_check(number));
        if relocator.is_none()
            && let Some(attributes) = find_leased_attributes(client, directory)
        {
            return Ok(attributes);
        }
        let call = self.classifier.wait_for_call(caller.thread_id).await;
        // A walk starts or continues here without a lookup, and its next component may be `..`.
        if let Some(relocator) = relocator
            && call == KernelCall::WalkPermissionCheck
        {
            relocator.update_dentry(number).await;
        }
        if call.is_permission_check() {
            self.prefetcher.record_permission_check(caller, directory);
            let last_known = self.inodes.lock().find_attributes(number);
            read_directory_permissions(client, directory, last_known).await
        } else {
            client.get_attributes_of(Node::Directory(directory)).await
        }
    }

    /// Returns the last known attributes of an inode that no longer exists. The kernel repeats a
    /// path walk only once after `ESTALE`, which a name that is replaced continually would outlast.
    async fn get_removed_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
        recent: Option<RecentInode>,
        follows_lookup: bool,
    ) -> Result<Attributes, Errno> {
        let attributes = match recent {
            // The `stat` takes effect at its lookup.
            Some(recent)
                if follows_lookup
                    && self.classifier.wait_for_call(caller.thread_id).await
                        == KernelCall::PathStat =>
            {
                return Ok(recent.attributes);
            }
            Some(recent) => recent.attributes,
            None => self.inodes.lock().find_attributes(number).ok_or(Errno::ESTALE)?,
        };
        Ok(Attributes { link_count: 0, ..attributes })
    }

    /// Serves `chmod`, `chown` and `utimensat`.
    pub(crate) async fn set_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
        changes: AttributeChanges,
    ) -> Result<ReplyAttributes, Error> {
        let client = caller.create_client(&self.client)?;
        let node = self.get_node(number);
        if changes != AttributeChanges::default() {
            client.set_attributes_of(node, changes).await.map_err(report_stale_inode)?;
        }
        Ok(self.read_changed_attributes(caller, number).await?)
    }

    /// Returns the attributes for the reply to a SETATTR that was applied. No error says otherwise.
    pub(crate) async fn read_changed_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
    ) -> Result<ReplyAttributes, Errno> {
        let client = caller.create_primary_client(&self.client);
        let node = self.get_node(number);
        let last_known = self.inodes.lock().find_attributes(number);
        let result = match node {
            Node::Directory(directory) => {
                read_directory_entry(&client, directory, last_known).await
            }
            Node::File(_) => read_attributes(&client, node).await,
        };
        let attributes = match result {
            Ok(attributes) => attributes,
            Err(error) if error == Errno::ENOENT => create_placeholder(&client, node),
            Err(_) => return Err(Errno::EIO),
        };
        self.inodes.lock().update_attributes(number, attributes);
        Ok(attributes.into())
    }

    /// Serves `access`, `chdir` and `opendir`, unless the kernel has made the check.
    pub(crate) async fn check_access(
        &self,
        caller: Caller,
        number: INodeNo,
        access: u16,
    ) -> Result<(), Error> {
        if self.permission_mode == PermissionMode::KernelAndServers {
            return Ok(());
        }
        let client = caller.create_client(&self.client)?;
        let node = self.get_node(number);
        let permissions = client.get_permissions_of(node).await.map_err(report_stale_inode)?;
        let is_executable = node.is_directory() || permissions.mode & MODE_EXECUTE_ALL != 0;
        if access & ACCESS_EXECUTE != 0 && !is_executable {
            return Err(Errno::EACCES.into());
        }
        Ok(permissions.check_access(&client.get_effective_credentials(), access)?)
    }

    pub async fn read_link(&self, caller: Caller, number: INodeNo) -> Result<Bytes, Error> {
        if let Some(target) = self.inodes.lock().find_link_target(number) {
            return Ok(target);
        }
        let client = caller.create_primary_client(&self.client);
        Ok(client.readlink_of(self.get_file(number)?).await.map_err(report_stale_inode)?.into())
    }

    /// Serves `mknod` and `symlink`.
    pub(crate) async fn create_node(
        &self,
        caller: Caller,
        key: DentryKey,
        file: NewFile,
        mode: u16,
    ) -> Result<FileAttr, Error> {
        let client = caller.create_client(&self.client)?;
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
        mode: u16,
    ) -> Result<FileAttr, Error> {
        let client = caller.create_client(&self.client)?;
        let parent = self.get_directory(key.parent)?;
        let created =
            client.mkdir_at(parent, key.name.clone(), mode, LayoutRequest::Default).await?;
        let attributes =
            create_partial_attributes(Node::Directory(created.handle), created.permissions);
        Ok(*self.register_entry(key, attributes.into()))
    }

    pub(crate) async fn link_file(
        &self,
        caller: Caller,
        number: INodeNo,
        key: DentryKey,
    ) -> Result<ReplyAttributes, Error> {
        let client = caller.create_client(&self.client)?;
        let file = self.get_file(number)?;
        let parent = self.get_directory(key.parent)?;
        // The read starts first, so that a lease can answer it before the change suspends that lease.
        let (attributes, result) = futures::join!(
            client.get_attributes_of(Node::File(file)),
            client.link_at(file, parent, key.name.clone())
        );
        if let Err(error) = result {
            // `ENOENT` is about the file, unless `parent` was removed.
            let has_parent = error == Errno::ENOENT
                && client.get_permissions_of(Node::Directory(parent)).await.is_ok();
            return Err(if has_parent { report_stale_inode(error) } else { error });
        }
        let mut attributes = match attributes {
            Ok(attributes) => attributes,
            Err(error) if error == Errno::ENOENT => create_placeholder(&client, Node::File(file)),
            // The link exists, so no error may say otherwise.
            Err(_) => return Err(Errno::EIO.into()),
        };
        client.overlay_attributes(&mut attributes);
        Ok(self.register_entry(key, attributes.into()))
    }

    pub(crate) async fn unlink_file(&self, caller: Caller, key: DentryKey) -> Result<(), Error> {
        let client = caller.create_client(&self.client)?;
        client.unlink_at(self.get_directory(key.parent)?, key.name).await?;
        Ok(())
    }

    pub(crate) async fn remove_directory(
        &self,
        caller: Caller,
        key: DentryKey,
    ) -> Result<(), Error> {
        let client = caller.create_client(&self.client)?;
        client.rmdir_at(self.get_directory(key.parent)?, key.name).await?;
        Ok(())
    }

    pub async fn rename_entry(
        &self,
        caller: Caller,
        source: DentryKey,
        target: DentryKey,
        no_replace: bool,
    ) -> Result<(), Error> {
        let source_entry = (self.get_directory(source.parent)?, source.name.clone());
        let target_entry = (self.get_directory(target.parent)?, target.name.clone());
        caller
            .create_client(&self.client)?
            .rename_at(source_entry, target_entry, no_replace)
            .await?;
        self.inodes.lock().move_entry(&source, target);
        Ok(())
    }

    pub(crate) async fn exchange_entries(
        &self,
        caller: Caller,
        source: DentryKey,
        target: DentryKey,
    ) -> Result<(), Error> {
        let source_entry = (self.get_directory(source.parent)?, source.name.clone());
        let target_entry = (self.get_directory(target.parent)?, target.name.clone());
        caller.create_client(&self.client)?.exchange_at(source_entry, target_entry).await?;
        self.inodes.lock().exchange_entries(source, target);
        Ok(())
    }
}
