//! One name in the cluster that is to become a copy.

use anyhow::Context;
use varve_client::{Client, Error};
use varve_proto::{
    AttributeChanges, Attributes, DirectoryHandle, Errno, LayoutRequest, Name, Node, Permissions,
};

use crate::client::find_client_error;

/// Starts the name of a file that is being written, and will then replace an outdated copy.
pub(super) const TEMPORARY_PREFIX: &str = ".varve-import-";

pub(super) struct Target {
    pub parent: DirectoryHandle,
    pub name: Name,
    /// What the name leads to, if it exists.
    pub old_node: Option<Node>,
}

impl Target {
    pub(super) async fn read_old_attributes(
        &self,
        client: &Client,
    ) -> Result<Option<Attributes>, Error> {
        match self.old_node {
            Some(node) => client.get_attributes_of(node).await.map(Some),
            None => Ok(None),
        }
    }

    /// Returns a directory that its owner may write, and in which other users have no more access
    /// than `permissions` gives them.
    pub(super) async fn ensure_directory(
        &self,
        client: &Client,
        permissions: Permissions,
    ) -> Result<DirectoryHandle, Error> {
        let Some(node @ Node::Directory(directory)) = self.old_node else {
            if self.old_node.is_some() {
                client.unlink_at(self.parent, self.name.clone()).await?;
            }
            let name = self.name.clone();
            return Ok(client
                .mkdir_at(self.parent, name, 0o700, LayoutRequest::Default)
                .await?
                .handle);
        };
        let old = client.get_permissions_of(node).await?;
        let allowed_bits = if old.gid == permissions.gid { permissions.mode } else { 0 };
        let mode = old.mode & (allowed_bits | !0o077) | 0o700;
        if mode != old.mode {
            let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
            client.set_attributes_of(node, changes).await?;
        }
        Ok(directory)
    }

    /// Gives the name to the file that `create_file` makes in the parent, under the name that it
    /// is passed. An old file stays until then, and a failure leaves no partial file.
    pub(super) async fn replace_file<T, F: Future<Output = anyhow::Result<T>>>(
        &self,
        client: &Client,
        create_file: impl FnOnce(Name) -> F,
    ) -> anyhow::Result<T> {
        let mut name = self.name.clone();
        if self.old_node.is_some() {
            name = Name::new(format!("{TEMPORARY_PREFIX}{:016x}", name.get_hash()).as_bytes())?;
            self.remove_file(client, &name).await?;
        }
        let result = create_file(name.clone()).await;
        match result.as_ref().map_err(find_client_error) {
            Ok(_) if self.old_node.is_some() => {
                client
                    .rename_at((self.parent, name), (self.parent, self.name.clone()), false)
                    .await?;
            }
            // After `EEXIST`, the file is another process's.
            Ok(_) | Err(Some(Error::Errno(Errno::EEXIST | Errno::EACCES))) => {}
            Err(Some(error)) if error.is_retryable() => {}
            Err(_) => {
                self.remove_file(client, &name).await.context("cannot remove a partial copy")?
            }
        }
        result
    }

    async fn remove_file(&self, client: &Client, name: &Name) -> Result<(), Error> {
        match client.unlink_at(self.parent, name.clone()).await {
            Err(Error::Errno(Errno::ENOENT)) => Ok(()),
            result => result.map(drop),
        }
    }
}
