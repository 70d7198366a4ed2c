//! The attributes in replies.
//!
//! All callers share the kernel's inode, and each reply overwrites its mode, owner and group. So
//! every reply carries their true values. A directory's counts and times need all its stripes, and
//! are exact only in the reply to a `stat`.

use std::ops::Deref;
use std::time::{Duration, SystemTime};

use fuser::{FileAttr, FileType, INodeNo};
use varve_client::{Client, Error};
use varve_proto::{
    Attributes, ContentState, DirectoryHandle, LayoutKind, Node, Permissions, Query, QueryOutput,
};

use crate::convert::{convert_attributes, convert_system_time};

/// How long an entry reply waits for a directory's permissions. The caller holds the parent's lock,
/// so a longer wait would delay calls that need only healthy servers.
const ENTRY_PERMISSIONS_TIMEOUT: Duration = Duration::from_secs(1);

/// The attributes for a reply, before `PageCache::prepare_reply`.
#[derive(Debug, Clone, Copy)]
pub struct ReplyAttributes {
    pub(crate) attributes: FileAttr,
    /// False if the size may lack writes that returned before the request.
    pub(crate) is_exact: bool,
}

/// Returns the attributes of an empty inode that belongs to the mount's process.
pub(crate) fn create_internal_attributes(number: INodeNo, kind: FileType, mode: u16) -> FileAttr {
    FileAttr {
        ino: number,
        size: 0,
        blocks: 0,
        atime: SystemTime::UNIX_EPOCH,
        mtime: SystemTime::UNIX_EPOCH,
        ctime: SystemTime::UNIX_EPOCH,
        crtime: SystemTime::UNIX_EPOCH,
        kind,
        perm: mode,
        nlink: if kind == FileType::Directory { 2 } else { 1 },
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
        rdev: 0,
        blksize: 0,
        flags: 0,
    }
}

impl ReplyAttributes {
    /// fuser sends `ino` as the node number of an entry.
    pub(crate) fn with_number(self, ino: INodeNo) -> Self {
        Self { attributes: FileAttr { ino, ..self.attributes }, ..self }
    }
}

impl From<Attributes> for ReplyAttributes {
    fn from(attributes: Attributes) -> Self {
        let is_exact = attributes.contents != ContentState::Provisional;
        Self { attributes: convert_attributes(&attributes), is_exact }
    }
}

impl Deref for ReplyAttributes {
    type Target = FileAttr;

    fn deref(&self) -> &FileAttr {
        &self.attributes
    }
}

/// Reads exact attributes, with this node's uncommitted writes.
pub(crate) async fn read_attributes(client: &Client, node: Node) -> Result<Attributes, Error> {
    let mut attributes = client.get_attributes_of(node).await?;
    client.overlay_attributes(&mut attributes);
    Ok(attributes)
}

/// Returns the exact attributes of `directory` if leases have them.
pub(crate) fn find_leased_attributes(
    client: &Client,
    directory: DirectoryHandle,
) -> Option<Attributes> {
    if directory.get_layout_kind() == LayoutKind::Striped {
        return client.peek_cached_attributes(directory);
    }
    match client.query_cache(&Query::GetAttributes { node: Node::Directory(directory) })? {
        Ok(QueryOutput::Attributes(attributes)) => Some(attributes),
        _ => None,
    }
}

/// Reads the permissions of `directory` from one stripe. The rest is from `last_known`.
pub(crate) async fn read_directory_permissions(
    client: &Client,
    directory: DirectoryHandle,
    last_known: Option<Attributes>,
) -> Result<Attributes, Error> {
    let node = Node::Directory(directory);
    let permissions = client.get_permissions_of(node).await?;
    Ok(match last_known {
        Some(attributes) => {
            Attributes { permissions, contents: ContentState::Provisional, ..attributes }
        }
        None => create_partial_attributes(node, permissions),
    })
}

/// Like [`read_directory_permissions`], for a request that succeeds without the directory's servers.
/// Returns `None` if they are unreachable. The kernel asks again before each permission check.
pub(crate) async fn read_directory_entry(
    client: &Client,
    directory: DirectoryHandle,
    last_known: Option<Attributes>,
) -> Result<Option<Attributes>, Error> {
    if let Some(attributes) = find_leased_attributes(client, directory) {
        return Ok(Some(attributes));
    }
    let unreachable_shards = client.get_unreachable_shards();
    if directory.shards.iter().any(|shard| !unreachable_shards.contains(shard)) {
        let client = client.with_timeout(ENTRY_PERMISSIONS_TIMEOUT);
        match read_directory_permissions(&client, directory, last_known).await {
            Err(error) if error.is_retryable() => {}
            result => return result.map(Some),
        }
    }
    Ok(None)
}

/// Returns attributes for an inode that cannot be read. They grant no access. The caller is the
/// owner, or the kernel's sticky-directory and hard link rules would give `EPERM` for an outage;
/// the servers apply those rules too.
pub(crate) fn create_placeholder(client: &Client, node: Node) -> Attributes {
    let credentials = client.get_credentials();
    create_partial_attributes(
        node,
        Permissions { mode: 0, uid: credentials.uid, gid: credentials.gid },
    )
}

/// Only `AT_STATX_DONT_SYNC` shows the other fields. To tree walkers, a link count of 1 means
/// "unknown", and the current time makes no purge select the inode.
pub(crate) fn create_partial_attributes(node: Node, permissions: Permissions) -> Attributes {
    let time = convert_system_time(SystemTime::now());
    Attributes {
        node,
        permissions,
        hole_bytes: 0,
        has_acl: false,
        link_count: 1,
        size: 0,
        device: 0,
        default_stripe_count: 0,
        access_time: time,
        modify_time: time,
        change_time: time,
        contents: ContentState::Provisional,
    }
}
