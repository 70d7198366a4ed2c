//! Operations on entries and attributes.

use bytes::Bytes;
use fuser::{FileAttr, FileHandle as HandleNumber, INodeNo, SetAttr};
use varve_client::{Client, Error};
use varve_proto::{
    ACCESS_EXECUTE, AttributeChanges, Attributes, DirectoryHandle, Errno, FileHandle,
    LayoutRequest, Name, NewFile, Node, Permissions, Timestamp,
};

use crate::caller::Caller;
use crate::convert::{convert_attributes, convert_changes};
use crate::inode_table::Position;
use crate::mount::Mount;
use crate::reply::Usage;

/// The execute bits of owner, group and others.
pub(crate) const MODE_EXECUTE_ALL: u16 = 0o111;
/// Metadata bytes per file with room for compaction, from which `statfs` estimates free inodes.
const BYTES_PER_INODE: u64 = 256;

/// A name in a directory, as a request gives it.
pub(crate) struct Location {
    pub(crate) parent: INodeNo,
    pub(crate) name: Result<Name, Errno>,
}

/// For calls on an inode that a path walk found. `ESTALE` makes the kernel repeat the walk, which
/// finds the file that replaced this one.
pub(crate) fn report_stale_inode(error: Error) -> Error {
    if error == Errno::ENOENT { Errno::ESTALE.into() } else { error }
}

/// Returns attributes for an entry reply, without a round trip. The kernel asks again for every
/// `stat`, so only the type counts, and the size of a regular file.
pub(crate) fn create_entry_attributes(node: Node, permissions: Permissions) -> Attributes {
    Attributes {
        node,
        permissions,
        link_count: if node.is_directory() { 2 } else { 1 },
        size: 0,
        device: 0,
        default_stripe_count: 0,
        access_time: Timestamp(0),
        modify_time: Timestamp(0),
        change_time: Timestamp(0),
        contents: Default::default(),
    }
}

/// The real attributes would need every stripe. The caller is named as the owner because the
/// kernel checks `O_NOATIME` against it.
pub(crate) fn create_directory_attributes(directory: Node, caller: Caller) -> Attributes {
    let permissions = Permissions { mode: 0o755, uid: caller.uid, gid: caller.gid };
    create_entry_attributes(directory, permissions)
}

impl Mount {
    pub(crate) fn resolve_location(
        &self,
        location: Location,
    ) -> Result<(DirectoryHandle, Name), Errno> {
        Ok((self.get_directory(location.parent)?, location.name?))
    }

    /// Counts an entry reply. No `await` may follow, or an interrupt would leak the count.
    pub(crate) fn register_entry(&self, position: Position, attributes: &Attributes) -> FileAttr {
        // fuser sends `ino` as the node number.
        let ino = self.inodes.lock().add_lookup(position, attributes.node);
        FileAttr { ino, ..convert_attributes(attributes) }
    }

    /// Reads attributes, with this node's uncommitted writes.
    pub(crate) async fn read_attributes(
        &self,
        client: &Client,
        node: Node,
    ) -> Result<Attributes, Error> {
        let mut attributes = client.get_attributes_of(node).await?;
        client.overlay_attributes(&mut attributes);
        Ok(attributes)
    }

    pub(crate) async fn get_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
    ) -> Result<FileAttr, Error> {
        let client = self.client.with_credentials(caller.get_primary_credentials());
        let attributes = self.read_attributes(&client, self.get_node(number)).await;
        Ok(convert_attributes(&attributes.map_err(report_stale_inode)?))
    }

    /// Applies `change` and returns the attributes that its reply needs. Only their size counts,
    /// so they are read at the same time as the change, which saves a round trip.
    async fn change_file(
        &self,
        client: &Client,
        file: FileHandle,
        change: impl Future<Output = Result<(), Error>>,
    ) -> Result<Attributes, Error> {
        let (attributes, result) =
            futures::join!(self.read_attributes(client, Node::File(file)), change);
        result.map_err(report_stale_inode)?;
        // The change was applied, so no error may say otherwise.
        attributes.map_err(|_| Errno::EIO.into())
    }

    pub(crate) async fn set_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
        handle: Option<HandleNumber>,
        request: SetAttr,
    ) -> Result<FileAttr, Error> {
        let (client, node) = (self.create_client(caller)?, self.get_node(number));
        let changes = convert_changes(&request);
        let change = async {
            // The kernel sends a size with no other change but the time, which truncation sets.
            match (request.size, handle) {
                (Some(size), Some(handle)) => {
                    self.files.get_handle(handle)?.file.truncate(size).await
                }
                (Some(size), None) => client.truncate_file(self.get_file(number)?, size).await,
                (None, _) if changes == AttributeChanges::default() => Ok(()),
                (None, _) => {
                    // A later commit of earlier writes would overwrite the time or the mode.
                    client.sync_file(node.get_inode()).await?;
                    client.set_attributes_of(node, changes).await.map(drop)
                }
            }
        };
        let mut attributes = match node {
            Node::File(file) => self.change_file(&client, file, change).await?,
            Node::Directory(_) => {
                change.await.map_err(report_stale_inode)?;
                create_directory_attributes(node, caller)
            }
        };
        attributes.size = request.size.unwrap_or(attributes.size);
        Ok(convert_attributes(&attributes))
    }

    /// Serves `access`, `chdir` and `opendir`. Returns the client that acts as `caller`.
    pub(crate) async fn check_access(
        &self,
        caller: Caller,
        number: INodeNo,
        access: u16,
    ) -> Result<Client, Error> {
        let (client, node) = (self.create_client(caller)?, self.get_node(number));
        let permissions = client.get_permissions_of(node).await.map_err(report_stale_inode)?;
        let is_executable = node.is_directory() || permissions.mode & MODE_EXECUTE_ALL != 0;
        if access & ACCESS_EXECUTE != 0 && !is_executable {
            return Err(Errno::EACCES.into());
        }
        permissions.check_access(client.get_effective_credentials(), access)?;
        Ok(client)
    }

    pub(crate) async fn read_link(&self, caller: Caller, number: INodeNo) -> Result<Bytes, Error> {
        let client = self.client.with_credentials(caller.get_primary_credentials());
        Ok(client.readlink_of(self.get_file(number)?).await.map_err(report_stale_inode)?.into())
    }

    /// Serves `mknod` and `symlink`.
    pub(crate) async fn create_node(
        &self,
        caller: Caller,
        location: Location,
        file: Result<NewFile, Errno>,
        mode: u16,
    ) -> Result<FileAttr, Error> {
        let (parent_number, file) = (location.parent, file?);
        let (parent, name) = self.resolve_location(location)?;
        let device = match file {
            NewFile::CharacterDevice { device } | NewFile::BlockDevice { device } => device,
            _ => 0,
        };
        let created =
            self.create_client(caller)?.create_at(parent, name.clone(), file, mode).await?;
        let attributes = create_entry_attributes(Node::File(created.handle), created.permissions);
        Ok(self.register_entry((parent_number, name), &Attributes { device, ..attributes }))
    }

    pub(crate) async fn create_directory(
        &self,
        caller: Caller,
        location: Location,
        mode: u16,
    ) -> Result<FileAttr, Error> {
        let (parent_number, client) = (location.parent, self.create_client(caller)?);
        let (parent, name) = self.resolve_location(location)?;
        let created = client.mkdir_at(parent, name.clone(), mode, LayoutRequest::Default).await?;
        let attributes = create_directory_attributes(Node::Directory(created.handle), caller);
        Ok(self.register_entry((parent_number, name), &attributes))
    }

    pub(crate) async fn link_file(
        &self,
        caller: Caller,
        number: INodeNo,
        location: Location,
    ) -> Result<FileAttr, Error> {
        let (parent_number, client) = (location.parent, self.create_client(caller)?);
        let (file, (parent, name)) = (self.get_file(number)?, self.resolve_location(location)?);
        let link = async { client.link_at(file, parent, name.clone()).await.map(drop) };
        let attributes = self.change_file(&client, file, link).await?;
        Ok(self.register_entry((parent_number, name), &attributes))
    }

    pub(crate) async fn unlink_file(
        &self,
        caller: Caller,
        location: Location,
    ) -> Result<(), Error> {
        let (parent, name) = self.resolve_location(location)?;
        self.create_client(caller)?.unlink_at(parent, name).await.map(drop)
    }

    pub(crate) async fn remove_directory(
        &self,
        caller: Caller,
        location: Location,
    ) -> Result<(), Error> {
        let operand = self.resolve_location(location)?;
        self.check_refused_open(caller, &[&operand]).await?;
        let (parent, name) = operand;
        self.create_client(caller)?.rmdir_at(parent, name).await.map(drop)
    }

    pub(crate) async fn rename_entry(
        &self,
        caller: Caller,
        source: Location,
        target: Location,
        no_replace: bool,
    ) -> Result<(), Error> {
        let source_position = (source.parent, source.name.clone()?);
        let target_position = (target.parent, target.name.clone()?);
        let (source, target) = (self.resolve_location(source)?, self.resolve_location(target)?);
        // `mv --backup` first renames its target directory.
        self.check_refused_open(caller, &[&source, &target]).await?;
        self.create_client(caller)?.rename_at(source, target, no_replace).await?;
        self.inodes.lock().move_entry(&source_position, target_position);
        Ok(())
    }

    /// Sums over the servers that answer.
    pub(crate) async fn get_usage(&self) -> Result<Usage, Error> {
        let (metadata, data) = futures::join!(self.client.statfs(), self.client.get_data_space());
        let metadata = metadata?;
        Ok(Usage {
            total_bytes: data.total_bytes,
            free_bytes: data.free_bytes,
            used_inode_count: metadata.file_count + metadata.directory_count,
            free_inode_count: metadata.free_bytes / BYTES_PER_INODE,
        })
    }
}
