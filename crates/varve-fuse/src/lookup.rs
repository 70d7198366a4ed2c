//! Lookups, which the kernel sends for every component of every path.

use fuser::FileAttr;
use varve_client::engine::Clock;
use varve_client::{BootClock, Client, Error};
use varve_proto::{
    ACCESS_READ, ACCESS_WRITE, Attributes, DirectoryHandle, Errno, FileHandle, FileKind, Name,
    Node, Permissions,
};

use crate::caller::Caller;
use crate::mount::Mount;
use crate::namespace::{
    Location, MODE_EXECUTE_ALL, create_directory_attributes, create_entry_attributes,
};
use crate::recent_lookup::RecentLookup;
use crate::system_call::{SystemCall, read_system_call};

/// The kernel opens a FIFO or connects to a socket without a request and without a check, so the
/// lookup has to refuse. Device files cannot be opened at all, because the mount is `nodev`.
async fn check_special_file_access(
    client: &Client,
    caller: Caller,
    attributes: &Attributes,
) -> Result<(), Errno> {
    let Node::File(FileHandle { kind: FileKind::Fifo | FileKind::Socket, .. }) = attributes.node
    else {
        return Ok(());
    };
    let (permissions, credentials) = (attributes.permissions, client.get_effective_credentials());
    if permissions.check_access(credentials, ACCESS_READ | ACCESS_WRITE).is_ok() {
        return Ok(());
    }
    match read_system_call(caller.thread_id).await {
        SystemCall::Rename | SystemCall::Metadata => Ok(()),
        SystemCall::Access(access) => permissions.check_access(credentials, access),
        // The owner could change the mode anyway.
        SystemCall::Unknown => permissions.check_owner(credentials).map_err(|_| Errno::EACCES),
    }
}

impl Mount {
    pub(crate) async fn look_up_entry(
        &self,
        (caller, previous_lookup): (Caller, Option<RecentLookup>),
        location: Location,
    ) -> Result<FileAttr, Error> {
        let (parent_number, start_time) = (location.parent, BootClock.get_time());
        let (parent, name) = self.resolve_location(location)?;
        let attributes = self.find_entry(caller, parent, &name).await?;
        let lookup = RecentLookup { parent, name, inode: attributes.node.get_inode(), start_time };
        if let Some(previous) = previous_lookup
            && self.is_rename_overtaken(caller, &previous, &lookup, &attributes).await?
        {
            // Kept, because the kernel repeats a lookup that failed to revalidate a cached name.
            self.recent_lookups.lock().insert_lookup(caller.thread_id, previous);
            return Err(Errno::ESTALE.into());
        }
        self.recent_lookups.lock().insert_lookup(caller.thread_id, lookup);
        Ok(self.register_entry(parent_number, &attributes))
    }

    async fn find_entry(
        &self,
        caller: Caller,
        parent: DirectoryHandle,
        name: &Name,
    ) -> Result<Attributes, Error> {
        // Most path components end here, without a read of the caller's groups.
        if let Some((directory, permissions)) = self.client.find_cached_directory(parent, name)
            && permissions.mode & MODE_EXECUTE_ALL == MODE_EXECUTE_ALL
        {
            return Ok(create_directory_attributes(Node::Directory(directory), caller));
        }
        let client = self.create_client(caller)?;
        let mut attributes = match client.lookup_with_attributes_at(parent, name.clone()).await {
            Ok((_, Some(attributes))) => attributes,
            Ok((directory, None)) => create_directory_attributes(directory, caller),
            // A file whose inode is on a dead server can still be renamed.
            Err(error @ Error::NotApplied { server, .. })
                if !parent.get_entry_servers(name).contains(server) =>
            {
                match client.lookup_at(parent, name.clone()).await? {
                    node @ Node::File(FileHandle { kind: FileKind::Regular, .. }) => {
                        create_entry_attributes(node, Permissions { mode: 0, uid: 0, gid: 0 })
                    }
                    _ => return Err(error),
                }
            }
            Err(error) => return Err(error),
        };
        check_special_file_access(&client, caller, &attributes).await?;
        client.overlay_attributes(&mut attributes);
        Ok(attributes)
    }

    /// The kernel looks up a rename's source and then its target, and reports success without a
    /// request if both are one inode. That is wrong if another node made the same rename between
    /// the two lookups: both renames would succeed.
    async fn is_rename_overtaken(
        &self,
        caller: Caller,
        source: &RecentLookup,
        target: &RecentLookup,
        attributes: &Attributes,
    ) -> Result<bool, Error> {
        let is_same_entry = source.parent == target.parent && source.name == target.name;
        if source.inode != target.inode || is_same_entry {
            return Ok(false);
        }
        let system_call = read_system_call(caller.thread_id).await;
        if !matches!(system_call, SystemCall::Rename | SystemCall::Unknown) {
            return Ok(false);
        } else if attributes.node.is_directory() || attributes.link_count == 1 {
            return Ok(true);
        }
        match self.create_client(caller)?.lookup_at(source.parent, source.name.clone()).await {
            Err(Error::Errno(_)) => Ok(true),
            result => Ok(result? != attributes.node),
        }
    }
}
