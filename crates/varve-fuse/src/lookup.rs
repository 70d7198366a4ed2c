//! Lookups, which the kernel sends for every component of every path.

use fuser::FileAttr;
use varve_client::engine::Clock;
use varve_client::{BootClock, Client, Error};
use varve_proto::{
    ACCESS_READ, ACCESS_WRITE, Attributes, DirectoryHandle, Errno, FileHandle, FileKind, Node,
    Permissions,
};

use crate::caller::Caller;
use crate::inode_table::Position;
use crate::mount::Mount;
use crate::namespace::{
    Location, MODE_EXECUTE_ALL, create_directory_attributes, create_entry_attributes,
};
use crate::recent_lookup::{RecentLookup, ThreadLookups};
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
        SystemCall::Rename(_) | SystemCall::Metadata | SystemCall::OpenDirectoryPath => Ok(()),
        SystemCall::Watch(_) if permissions.check_access(credentials, ACCESS_READ).is_ok() => {
            Ok(())
        }
        SystemCall::Access(access) => permissions.check_access(credentials, access),
        // The owner could change the mode anyway.
        SystemCall::OpenPath | SystemCall::Watch(_) | SystemCall::Unknown => {
            permissions.check_owner(credentials).map_err(|_| Errno::EACCES)
        }
    }
}

impl Mount {
    pub(crate) async fn look_up_entry(
        &self,
        (caller, previous_lookups): (Caller, Option<ThreadLookups>),
        location: Location,
    ) -> Result<FileAttr, Error> {
        let (parent_number, start_time) = (location.parent, BootClock.get_time());
        let (parent, name) = self.resolve_location(location)?;
        let position = (parent_number, name.clone());
        let mut result = self.find_entry(caller, parent, &position).await;
        let found = result.as_ref().ok();
        let node = found.map(|attributes| attributes.node);
        let link_count = found.filter(|it| !it.node.is_directory()).map_or(1, |it| it.link_count);
        let lookup = RecentLookup { parent, parent_number, name, node, link_count, start_time };
        let mut lookups = ThreadLookups::add_lookup(previous_lookups, lookup);
        if let Err(error) = self.check_rename_source(caller, &lookups).await {
            lookups.record_refusal();
            result = Err(error);
        }
        self.recent_lookups.lock().insert_lookups(caller.thread_id, lookups);
        Ok(self.register_entry(position, &result?))
    }

    async fn find_entry(
        &self,
        caller: Caller,
        parent: DirectoryHandle,
        position: &Position,
    ) -> Result<Attributes, Error> {
        let (_, name) = position;
        // Most path components end here, without a read of the caller's groups.
        if let Some((directory, permissions)) = self.client.find_cached_directory(parent, name)
            && permissions.mode & MODE_EXECUTE_ALL == MODE_EXECUTE_ALL
        {
            let attributes = create_directory_attributes(Node::Directory(directory), caller);
            self.check_watch_access((caller, None), position, &attributes).await?;
            return Ok(attributes);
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
                        let permissions = Permissions { mode: 0, uid: 0, gid: 0 };
                        // A count of 1 would tell `rename_race` that the file has no other name.
                        Attributes { link_count: 2, ..create_entry_attributes(node, permissions) }
                    }
                    _ => return Err(error),
                }
            }
            Err(error) => return Err(error),
        };
        check_special_file_access(&client, caller, &attributes).await?;
        let credentials = client.get_effective_credentials();
        self.check_watch_access((caller, Some(credentials)), position, &attributes).await?;
        client.overlay_attributes(&mut attributes);
        Ok(attributes)
    }
}
