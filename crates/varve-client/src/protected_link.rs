//! Linux's `fs.protected_symlinks`, for the symbolic links that a path walk follows.

use varve_proto::{DirectoryHandle, Errno, FileHandle, MODE_STICKY, Node, Permissions};

use crate::{Client, Error};

/// Sticky, and writable by all.
const SHARED_DIRECTORY_BITS: u16 = MODE_STICKY | 0o002;

impl Client {
    /// Returns a handle that acts as Linux does with `fs.protected_symlinks` set to `is_enabled`.
    /// If it is set, a path gives `EACCES` if its last component is a third user's symbolic link in
    /// a sticky directory that all may write.
    #[must_use]
    pub fn with_protected_symlinks(&self, is_enabled: bool) -> Self {
        Self { protects_symlinks: is_enabled, ..self.clone() }
    }

    /// Gives `EACCES` unless this handle may follow `link`, an entry of `parent` that is the last
    /// component of a path. Gives `ENOENT` if the link has been removed.
    pub async fn check_trailing_link(
        &self,
        parent: DirectoryHandle,
        link: FileHandle,
    ) -> Result<(), Error> {
        if !self.protects_symlinks {
            return Ok(());
        }
        let link_uid = self.get_permissions_of(Node::File(link)).await?.uid;
        let parent = self.get_permissions_of(Node::Directory(parent)).await?;
        Ok(self.check_link_owner(parent, link_uid)?)
    }

    /// Like [`Self::check_trailing_link`], for a link of `link_uid` on any file system.
    pub fn check_link_owner(&self, parent: Permissions, link_uid: u32) -> Result<(), Errno> {
        let is_trusted = [parent.uid, self.credentials.uid].contains(&link_uid);
        let is_shared = parent.mode & SHARED_DIRECTORY_BITS == SHARED_DIRECTORY_BITS;
        if self.protects_symlinks && is_shared && !is_trusted { Err(Errno::EACCES) } else { Ok(()) }
    }
}
