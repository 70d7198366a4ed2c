//! Asks the servers where a directory is.

use fuser::INodeNo;
use varve_client::{Client, Error};
use varve_proto::{Credentials, DirectoryHandle, Errno, InodeId, Name, Node};

use super::Relocator;
use crate::dentry_table::DentryState;

/// Owns no inode, because `chown` takes it for "no change".
const UNUSED_USER_ID: u32 = u32::MAX;

/// A directory, and the entry that the kernel has for it.
pub(super) struct CachedEntry {
    pub(super) parent: DirectoryHandle,
    pub(super) name: Name,
    pub(super) directory: DirectoryHandle,
    pub(super) state: DentryState,
}

/// Runs a `read` in `directory` for the mount itself. With root squash, that takes the identity of
/// its owner, or else of a member of its group.
pub(crate) async fn run_with_access<T, F: Future<Output = Result<T, Error>>>(
    client: &Client,
    directory: DirectoryHandle,
    read: impl Fn(Client) -> F,
) -> Result<T, Error> {
    match read(client.clone()).await {
        Err(error) if error == Errno::EACCES => {}
        result => return result,
    }
    let owner = client.get_permissions_of(Node::Directory(directory)).await?;
    let read_as =
        |uid| Box::pin(read(client.with_credentials(Credentials::new(uid, owner.gid, Vec::new()))));
    match read_as(owner.uid).await {
        Err(error) if error == Errno::EACCES => read_as(UNUSED_USER_ID).await,
        result => result,
    }
}

impl Relocator {
    /// Returns `None` for the root, and for a directory that is forgotten or known to be removed.
    pub(super) fn find_entry(&self, number: INodeNo) -> Option<CachedEntry> {
        let inodes = self.inodes.lock();
        let dentry = inodes.dentries.find_dentry(number)?;
        let Node::Directory(directory) = inodes.get_node(number) else { return None };
        let (parent, state) = match (inodes.get_node(dentry.key.parent), dentry.state) {
            (_, DentryState::Removed) => return None,
            (Node::Directory(parent), state) => (parent, state),
            // A move has failed, and the kernel has forgotten its destination. Any guess will do.
            (Node::File(_), _) => (self.client.get_root(), DentryState::Moving),
        };
        Some(CachedEntry { parent, name: dentry.key.name.clone(), directory, state })
    }

    pub(super) fn has_leased_entry(&self, entry: &CachedEntry) -> bool {
        let cached = self.client.find_cached_directory(entry.parent, &entry.name);
        cached.is_some_and(|(directory, _)| directory == entry.directory)
    }

    /// Returns whether the dentry of `number` is known to be right without a query.
    pub(super) fn is_confirmed(&self, number: INodeNo) -> bool {
        let needs_confirmation = self.inodes.lock().dentries.needs_confirmation(number);
        !needs_confirmation && self.find_entry(number).is_none_or(|it| self.has_leased_entry(&it))
    }

    pub(super) async fn has_entry(&self, entry: &CachedEntry) -> Result<bool, Error> {
        self.has_name(entry.parent, &entry.name, entry.directory).await
    }

    async fn has_name(
        &self,
        parent: DirectoryHandle,
        name: &Name,
        directory: DirectoryHandle,
    ) -> Result<bool, Error> {
        let look_up_name =
            |client: Client| async move { client.lookup_at(parent, name.clone()).await };
        match run_with_access(&self.client, parent, look_up_name).await {
            Err(error) if error == Errno::ENOENT => Ok(false),
            result => Ok(result? == Node::Directory(directory)),
        }
    }

    /// Returns the path of `directory`, which the kernel has as `number`, or `None` if it is removed.
    /// A concurrent rename can give `ENOENT`.
    pub(super) async fn find_path(
        &self,
        number: INodeNo,
        mut directory: DirectoryHandle,
    ) -> Result<Option<Vec<Name>>, Error> {
        let mut path = Vec::new();
        let mut visited_inodes = rustc_hash::FxHashSet::default();
        while directory.inode != InodeId::ROOT {
            if !visited_inodes.insert(directory.inode) {
                return Err(Errno::ENOENT.into());
            }
            let primary = self.inodes.lock().dentries.list_numbers(directory.inode).last().copied();
            let cached_number = primary.or(path.is_empty().then_some(number));
            let cached_entry = cached_number.and_then(|number| self.find_entry(number));
            let Some((parent, name)) = self.find_position(directory, cached_entry).await? else {
                return if path.is_empty() { Ok(None) } else { Err(Errno::ENOENT.into()) };
            };
            path.push(name);
            directory = parent;
        }
        path.reverse();
        Ok(Some(path))
    }

    /// Returns the parent and the name of `directory`, or `None` if it is removed.
    async fn find_position(
        &self,
        directory: DirectoryHandle,
        cached_entry: Option<CachedEntry>,
    ) -> Result<Option<(DirectoryHandle, Name)>, Error> {
        if let Some(entry) = cached_entry.as_ref().filter(|entry| self.has_leased_entry(entry)) {
            return Ok(Some((entry.parent, entry.name.clone())));
        }
        // The old parent's servers may be unreachable.
        let parent_inode = match self.client.locate_directory(directory.inode).await {
            Err(error) if error == Errno::ENOENT => return Ok(None),
            Err(error) => match cached_entry {
                Some(entry) if self.has_entry(&entry).await? => {
                    return Ok(Some((entry.parent, entry.name)));
                }
                _ => return Err(error),
            },
            Ok((_, parent_inode)) => parent_inode,
        };
        let parent = match &cached_entry {
            Some(entry) if entry.parent.inode == parent_inode => entry.parent,
            _ => self.client.locate_directory(parent_inode).await?.0,
        };
        if let Some(CachedEntry { name, .. }) = cached_entry
            && self.has_name(parent, &name, directory).await?
        {
            return Ok(Some((parent, name)));
        }
        // Servers do not store a directory's name with it, so a changed name needs a listing.
        let search_listing = |client: Client| async move {
            let mut reader = client.read_directory_of(parent).await?.into_resumable();
            while let Some(entry) = reader.read_entry().await? {
                if entry.node == Node::Directory(directory) {
                    return Ok(Some((parent, entry.name)));
                }
            }
            Err(Errno::ENOENT.into())
        };
        run_with_access(&self.client, parent, search_listing).await
    }
}
