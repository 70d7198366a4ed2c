//! Calls by handle, like the `*at` and `f*` system calls.

use std::borrow::Cow;

use varve_proto::{
    ACCESS_EXECUTE, AccessControl, AttributeChanges, Attributes, Change, ClientMessage,
    Credentials, DirectoryHandle, Errno, FileHandle, InodeId, LayoutRequest, LeaseTarget,
    LinkSource, MonotonicTime, Name, NewFile, Node, Permissions, Query, QueryOutput, RenameMode,
    XattrChange,
};

use crate::file::{change_attributes, try_complete_attributes};
use crate::{Changed, Client, Created, Error, InodeLease};

#[inline]
pub(crate) fn extract_attributes(output: QueryOutput) -> Result<Attributes, Error> {
    match output {
        QueryOutput::Attributes(attributes) => Ok(attributes),
        output => Err(Error::from_unexpected_reply(output)),
    }
}

pub(crate) fn extract_permissions(output: QueryOutput) -> Result<Permissions, Error> {
    match output {
        QueryOutput::Permissions(permissions) => Ok(permissions),
        output => Err(Error::from_unexpected_reply(output)),
    }
}

pub(crate) fn extract_bytes(output: QueryOutput) -> Result<Vec<u8>, Error> {
    match output {
        QueryOutput::Bytes(bytes) => Ok(bytes),
        output => Err(Error::from_unexpected_reply(output)),
    }
}

pub(crate) fn extract_xattr_names(output: QueryOutput) -> Result<Vec<Vec<u8>>, Error> {
    let bytes = extract_bytes(output)?;
    Ok(bytes.split(|&byte| byte == 0).filter(|name| !name.is_empty()).map(<[u8]>::to_vec).collect())
}

impl Client {
    /// Returns what `name` names in `parent`.
    pub async fn lookup_at(&self, parent: DirectoryHandle, name: Name) -> Result<Node, Error> {
        self.fetch_entry(parent, name, self.compute_deadline()).await
    }

    /// Like [`Self::lookup_at`], but also returns the attributes of anything but a directory, in
    /// the same round trip. They may be provisional, as those of [`Self::try_get_attributes_of`].
    pub async fn lookup_with_attributes_at(
        &self,
        parent: DirectoryHandle,
        name: Name,
    ) -> Result<(Node, Option<Attributes>), Error> {
        match self
            .query(Query::Lookup { parent, name, requests_lease: true, stats_file: true })
            .await?
        {
            QueryOutput::Entry { node, .. } => Ok((node, None)),
            output => {
                let attributes = try_complete_attributes(self, extract_attributes(output)?).await;
                Ok((attributes.node, Some(attributes)))
            }
        }
    }

    /// Returns the directory `name` and the permissions of `parent`, if the cache holds them under
    /// a valid lease. Checks no permission.
    pub fn find_cached_directory(
        &self,
        parent: DirectoryHandle,
        name: &Name,
    ) -> Option<(DirectoryHandle, AccessControl)> {
        match self.find_cached_entry(parent, name)? {
            (Some(Node::Directory(directory)), control) => Some((directory, control)),
            _ => None,
        }
    }

    /// Returns what `name` names, if anything, and the permissions of `parent`, if valid leases
    /// cover both. Checks no permission.
    pub fn find_cached_entry(
        &self,
        parent: DirectoryHandle,
        name: &Name,
    ) -> Option<(Option<Node>, AccessControl)> {
        self.get_engine().read_cache(|cache| cache.find_entry(&parent, name.as_bytes()))
    }

    /// Returns whether a lookup of `name` needs more than a renewal, and could carry a path hint.
    #[doc(hidden)]
    pub fn may_use_path_hint(&self, parent: DirectoryHandle, name: &Name) -> bool {
        !self.get_engine().read_cache(|cache| cache.has_entry_lease(&parent, name))
            && self.get_active_version() >= 6
    }

    /// Returns the attributes of `directory`, if valid leases cover all its stripes. It renews none of
    /// their timers, so that a path walk need not keep all servers busy.
    pub fn peek_cached_attributes(&self, directory: DirectoryHandle) -> Option<Attributes> {
        self.get_engine().read_cache(|cache| cache.peek_attributes(&directory))
    }

    /// Opens a channel to each shard of `directory` that has none. Only then does a read of its
    /// attributes bring the leases of all stripes.
    pub fn attach_stripes(&self, directory: DirectoryHandle) {
        let engine = self.get_engine();
        for shard in directory.shards.iter().filter(|&shard| !engine.is_attached(shard)) {
            engine.watch_shard(shard, engine.get_config().lease_term);
        }
    }

    /// Requests the missing stripe leases of `directory` from the attached shards, and renews the
    /// timers of the others. Unlike a read of its attributes, this freezes no stripe.
    pub fn prefetch_stripe_leases(&self, directory: DirectoryHandle) {
        let engine = self.get_engine();
        let targets = vec![LeaseTarget::Stripe(directory.inode)];
        let message = ClientMessage::RestoreLeases { targets };
        for shard in engine.read_cache(|cache| cache.plan_stripe_prefetch(&directory)).iter() {
            engine.send_message(shard, &message);
        }
    }

    /// Returns the owner and mode of `node`, if a valid lease covers them.
    pub fn find_cached_permissions(&self, node: Node) -> Option<Permissions> {
        self.get_engine().read_cache(|cache| cache.find_permissions(node))
    }

    /// Returns the lease on a file's inode, if it is valid now.
    pub fn find_inode_lease(&self, inode: InodeId) -> Option<InodeLease> {
        self.get_engine().read_cache(|cache| cache.find_inode_lease(inode))
    }

    /// Reads an entry and its inode at one instant.
    pub async fn stat_at(&self, parent: DirectoryHandle, name: Name) -> Result<Attributes, Error> {
        let deadline = self.compute_deadline();
        loop {
            let query = Query::Stat { parent, name: name.clone() };
            let first = extract_attributes(self.query_until(query, deadline).await?)?;
            if let Some(attributes) = self.complete_stat(parent, &name, first, deadline).await? {
                return Ok(attributes);
            }
        }
    }

    /// Completes `first`, the result of a `Query::Stat`. That can read the inode again, so it returns
    /// `None` if `name` has been replaced meanwhile, and `ENOENT` if it has been removed.
    pub(crate) async fn complete_stat(
        &self,
        parent: DirectoryHandle,
        name: &Name,
        mut first: Attributes,
        deadline: MonotonicTime,
    ) -> Result<Option<Attributes>, Error> {
        self.overlay_attributes(&mut first);
        let attributes = self.complete_attributes(first).await?;
        let get_status = |it: &Attributes| (it.link_count, it.permissions, it.change_time);
        let has_name = get_status(&attributes) == get_status(&first)
            || self.fetch_entry(parent, name.clone(), deadline).await? == first.node;
        Ok(has_name.then_some(attributes))
    }

    /// For a directory, reads all stripes at one instant.
    pub async fn get_attributes_of(&self, node: Node) -> Result<Attributes, Error> {
        let output = self.query(Query::GetAttributes { node }).await?;
        self.complete_attributes(extract_attributes(output)?).await
    }

    /// Reads owner and mode, from any one stripe of a directory.
    pub async fn get_permissions_of(&self, node: Node) -> Result<Permissions, Error> {
        extract_permissions(self.query(Query::GetPermissions { node }).await?)
    }

    /// Gives `EACCES` unless this handle has every `ACCESS_*` bit of `access` on `node`.
    pub async fn check_access_of(&self, node: Node, access: u16) -> Result<(), Error> {
        self.query(Query::CheckAccess { node, access }).await.map(drop)
    }

    pub async fn readlink_of(&self, file: FileHandle) -> Result<Vec<u8>, Error> {
        extract_bytes(self.query(Query::ReadLink { file }).await?)
    }

    pub async fn get_xattr_of(&self, node: Node, name: &[u8]) -> Result<Vec<u8>, Error> {
        extract_bytes(self.query(Query::GetXattr { node, name: name.into() }).await?)
    }

    /// Returns the names of the extended attributes, sorted.
    pub async fn list_xattrs_of(&self, node: Node) -> Result<Vec<Vec<u8>>, Error> {
        extract_xattr_names(self.query(Query::ListXattrs { node }).await?)
    }

    /// Creates a file of any type, exclusively. Only [`Self::with_umask`] sets a umask.
    pub async fn create_at(
        &self,
        parent: DirectoryHandle,
        name: Name,
        file: NewFile,
        mode: u16,
    ) -> Result<Created<FileHandle>, Error> {
        self.change(Change::Create { parent, name, file, mode }).await?.into_file()
    }

    pub async fn mkdir_at(
        &self,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        layout: LayoutRequest,
    ) -> Result<Created<DirectoryHandle>, Error> {
        self.change(Change::Mkdir { parent, name, mode, layout }).await?.into_directory()
    }

    pub async fn link_at(
        &self,
        file: FileHandle,
        parent: DirectoryHandle,
        name: Name,
    ) -> Result<Changed, Error> {
        self.change(Change::create_link(LinkSource::File(file), parent, name)).await
    }

    pub async fn unlink_at(&self, parent: DirectoryHandle, name: Name) -> Result<Changed, Error> {
        self.change(Change::create_unlink(parent, name)).await
    }

    pub async fn rmdir_at(&self, parent: DirectoryHandle, name: Name) -> Result<Changed, Error> {
        self.change(Change::create_rmdir(parent, name)).await
    }

    /// With `no_replace`, an existing target gives `EEXIST`.
    pub async fn rename_at(
        &self,
        source: (DirectoryHandle, Name),
        target: (DirectoryHandle, Name),
        no_replace: bool,
    ) -> Result<Changed, Error> {
        self.change(Change::create_rename(source, target, RenameMode::from_no_replace(no_replace)))
            .await
    }

    /// Atomically swaps what two existing entries name.
    pub async fn exchange_at(
        &self,
        source: (DirectoryHandle, Name),
        target: (DirectoryHandle, Name),
    ) -> Result<Changed, Error> {
        self.change(Change::create_rename(source, target, RenameMode::Exchange)).await
    }

    pub async fn set_attributes_of(
        &self,
        node: Node,
        changes: AttributeChanges,
    ) -> Result<Changed, Error> {
        change_attributes(self, node, changes, self.compute_deadline()).await
    }

    pub async fn change_xattr_of(
        &self,
        node: Node,
        name: &[u8],
        change: XattrChange,
    ) -> Result<Changed, Error> {
        self.change(Change::ChangeXattr { node, name: name.into(), change }).await
    }

    #[inline]
    pub(crate) fn fetch_entry(
        &self,
        parent: DirectoryHandle,
        name: Name,
        deadline: MonotonicTime,
    ) -> impl Future<Output = Result<Node, Error>> {
        let query = Query::Lookup { parent, name, requests_lease: true, stats_file: false };
        let lookup = self.query_until(query, deadline);
        async move {
            match lookup.await? {
                QueryOutput::Entry { node, .. } => Ok(node),
                output => Err(Error::from_unexpected_reply(output)),
            }
        }
    }

    /// Returns whether root squash is known to apply to this client.
    #[inline]
    pub fn has_root_squash(&self) -> bool {
        self.get_engine().has_root_squash()
    }

    /// Returns the identity that servers check permissions against.
    #[inline]
    pub fn get_effective_credentials(&self) -> Cow<'_, Credentials> {
        let squashed_credentials =
            self.has_root_squash().then(|| self.credentials.squash_root()).flatten();
        squashed_credentials.map_or(Cow::Borrowed(&self.credentials), Cow::Owned)
    }

    #[inline]
    pub fn check_search_permission(&self, directory: &AccessControl) -> Result<(), Errno> {
        directory.check_access(&self.get_effective_credentials(), ACCESS_EXECUTE)
    }
}
