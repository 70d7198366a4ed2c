//! One name in the cluster that is to become a copy.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use varve_client::{Client, Error, Symlinks};
use varve_proto::{
    ACCESS_ACL_XATTR, AttributeChanges, Attributes, Change, DirectoryHandle, Errno, FileHandle,
    FileKind, LayoutRequest, LinkSource, Name, Node, Permissions, Preconditions,
};

use super::is_within;
use super::remover::grant_owner_access;
use super::source::Source;
use crate::client::find_client_error;
use crate::operand::OperandResolver;
use crate::tree::{Directory, RemovalOutcome};

/// Starts the name of a file that is being written, and will then get the name of its source.
pub(super) const TEMPORARY_PREFIX: &str = ".varve-import-";

/// Creates a directory of mode 700, even below a default ACL whose owner entry permits less.
pub(super) async fn create_private_directory(
    client: &Client,
    parent: DirectoryHandle,
    name: Name,
    layout: LayoutRequest,
) -> Result<DirectoryHandle, Error> {
    let create_directory = |layout| client.mkdir_at(parent, name.clone(), 0o700, layout);
    let created = match (create_directory(layout).await, layout) {
        // Fewer shards take new directories than the source had.
        (Err(Error::Errno(Errno::ENOSPC | Errno::EINVAL)), LayoutRequest::StripeCount(2..)) => {
            create_directory(LayoutRequest::StripeCount(-1)).await?
        }
        (result, _) => result?,
    };
    if created.permissions.mode & 0o700 != 0o700 {
        grant_owner_access(client, Node::Directory(created.handle)).await?;
    }
    Ok(created.handle)
}

pub(super) struct Target {
    pub parent: Arc<Directory>,
    pub name: Name,
    /// What the name leads to, if it exists.
    pub old_node: Option<Node>,
    /// False if the parent has no default access control list.
    pub may_inherit_acl: bool,
    /// This command has made the parent, which no other user can search until its entries are complete.
    pub is_parent_private: bool,
}

pub(super) async fn find_xattr(
    client: &Client,
    node: Node,
    name: &[u8],
) -> Result<Option<Vec<u8>>, Error> {
    match client.get_xattr_of(node, name).await {
        // The next change reports a removed inode.
        Err(Error::Errno(Errno::ENODATA | Errno::ENOENT)) => Ok(None),
        result => result.map(Some),
    }
}

/// Is the same in each run, so that a run replaces what an interrupted one has left. It depends on
/// `parent`, so that it differs from such names in a source.
pub(super) fn create_temporary_name(parent: DirectoryHandle, name: &Name) -> Result<Name, Errno> {
    Name::new(format!("{TEMPORARY_PREFIX}{:016x}", name.get_hash() ^ parent.inode.0).as_bytes())
}

impl Target {
    /// Looks the name up again, because a listing can be hours old.
    pub(super) async fn refresh_old_node(&mut self, client: &Client) -> Result<(), Error> {
        self.old_node = match client.lookup_at(self.parent.handle, self.name.clone()).await {
            Err(Error::Errno(Errno::ENOENT)) => None,
            result => Some(result?),
        };
        Ok(())
    }

    /// Returns whether the local symbolic link `path` with `contents` leads to the old node, or into it.
    pub(super) async fn is_reached_by_link(
        &self,
        client: &Client,
        resolver: &OperandResolver,
        path: &Path,
        contents: &[u8],
    ) -> anyhow::Result<bool> {
        if matches!(self.old_node, Some(Node::File(file)) if file.kind == FileKind::Symlink) {
            return Ok(false);
        }
        let own_path = self.parent.create_path().join_name(self.name.as_bytes());
        if !path.exists() {
            // This machine may lack the mount that the link leads into.
            return Ok(contents.starts_with(b"/") && contents.ends_with(&own_path.0));
        }
        let own_path = own_path.into();
        for linked_path in resolver.list_mounted_paths(client, path).await? {
            if Some(linked_path.resolve_node(client, Symlinks::NoFollow).await?) == self.old_node
                || is_within(client, &linked_path, &own_path).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Leaves the name alone if it has been given to another inode. Gives `ESTALE` if the parent has
    /// left the target tree.
    pub(super) async fn remove_old_node(&self, client: &Client) -> Result<(), Error> {
        let Some(node) = self.old_node else { return Ok(()) };
        let outcome = self.parent.apply_removal(client, &self.name, node, Some(node), None).await?;
        if outcome == RemovalOutcome::PathChanged { Err(Errno::ESTALE.into()) } else { Ok(()) }
    }

    /// Returns a change that gives the name to `file`. One that replaces the old node gives `ENOENT`
    /// once the parent has left the target tree.
    pub(super) fn create_link(&self, file: FileHandle) -> Change {
        if self.old_node.is_none() {
            return Change::create_link(
                LinkSource::File(file),
                self.parent.handle,
                self.name.clone(),
            );
        }
        Change::Link {
            source: LinkSource::File(file),
            parent: self.parent.handle,
            name: self.name.clone(),
            replaces_file: true,
            preconditions: Some(Preconditions::new(None, self.parent.list_path_entries()).into()),
        }
    }

    /// Returns a handle whose changes of the old node's attributes give `ENOENT` once that has left
    /// the target tree.
    pub(super) fn require_old_node(&self, client: &Client) -> Client {
        self.parent.require_entry(client, &self.name)
    }

    pub(super) async fn read_old_attributes(
        &self,
        client: &Client,
    ) -> Result<Option<Attributes>, Error> {
        match self.old_node {
            Some(node) => client.get_attributes_of(node).await.map(Some),
            None => Ok(None),
        }
    }

    /// Returns a directory that the caller may write, and in which other users have no more access
    /// than `source` gives them.
    pub(super) async fn ensure_directory(
        &self,
        client: &Client,
        source: &Source,
    ) -> Result<DirectoryHandle, Error> {
        let Some(node @ Node::Directory(directory)) = self.old_node else {
            self.remove_old_node(client).await?;
            let (parent, name) = (self.parent.handle, self.name.clone());
            return create_private_directory(client, parent, name, source.get_layout()).await;
        };
        let old = client.get_permissions_of(node).await?;
        let permissions = match find_xattr(client, node, ACCESS_ACL_XATTR).await? {
            old_acl if old_acl.as_ref() == source.find_access_acl() => source.permissions,
            None => source.get_permissions_without_acl(),
            Some(_) => Permissions { mode: 0, ..source.permissions },
        };
        let allowed_bits = if old.gid == permissions.gid { permissions.mode } else { 0 };
        let owner_bits = if client.get_effective_credentials().is_root() { 0 } else { 0o700 };
        let mode = old.mode & (allowed_bits | !0o077) | owner_bits;
        if mode != old.mode {
            let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
            self.require_old_node(client).set_attributes_of(node, changes).await?;
        }
        Ok(directory)
    }

    /// Gives the name to the file that `create_file` makes in the parent, under the name that it
    /// is passed, and records in `created_file`. An old file stays until then, no other user
    /// finds an unfinished file under the name, and a failure leaves no partial file.
    pub(super) async fn replace_file<T, F: Future<Output = anyhow::Result<(FileHandle, T)>>>(
        &self,
        client: &Client,
        created_file: &OnceLock<FileHandle>,
        create_file: impl FnOnce(Name) -> F,
    ) -> anyhow::Result<(FileHandle, T)> {
        let (parent, mut name) = (self.parent.handle, self.name.clone());
        let has_temporary_name = self.old_node.is_some() || !self.is_parent_private;
        if has_temporary_name {
            name = create_temporary_name(parent, &name)?;
            self.remove_own_name(client, &name, None).await?;
        }
        let create_and_link = async {
            let (file, output) = create_file(name.clone()).await?;
            if has_temporary_name {
                // By handle, because another run may have put its own file under the temporary name.
                client.change(self.create_link(file)).await?;
                self.remove_own_name(client, &name, Some(Node::File(file))).await?;
            }
            anyhow::Ok((file, output))
        };
        let result = create_and_link.await;
        if let (Err(error), Some(&file)) = (&result, created_file.get())
            && !find_client_error(error).is_some_and(Error::is_retryable)
        {
            let removal = self.remove_own_name(client, &name, Some(Node::File(file)));
            removal.await.context("cannot remove a partial copy")?;
        }
        result
    }

    /// Removes a temporary name or a partial copy, even if the parent has left the target tree.
    async fn remove_own_name(
        &self,
        client: &Client,
        name: &Name,
        expected_node: Option<Node>,
    ) -> Result<(), Error> {
        let (parent, name) = (self.parent.handle, name.clone());
        let removal =
            Change::create_removal(parent, name, Preconditions::new(expected_node, Vec::new()));
        match client.change(removal).await {
            Err(Error::Errno(Errno::ENOENT)) => Ok(()),
            result => result.map(drop),
        }
    }
}
