//! Reads the inodes of a listing as a lookup of their names would.

use varve_client::{Client, Error};
use varve_proto::{ACCESS_EXECUTE, Attributes, DirectoryHandle, Errno, Node};

const ALL_SEARCH_BITS: u16 = 0o111;

/// A listing needs only read permission, and its handles would bypass the search permission.
pub(crate) async fn is_searchable(
    client: &Client,
    directory: DirectoryHandle,
    attributes: &Attributes,
) -> Result<bool, Error> {
    if attributes.permissions.mode & ALL_SEARCH_BITS == ALL_SEARCH_BITS && !attributes.has_acl {
        return Ok(true);
    }
    match client.check_access_of(Node::Directory(directory), ACCESS_EXECUTE).await {
        Ok(_) | Err(Error::Errno(Errno::ENOENT)) => Ok(true),
        Err(Error::Errno(Errno::EACCES)) => Ok(false),
        Err(error) => Err(error),
    }
}

/// Returns the attributes of `node`, or with `stat_name` those of the file that has replaced it.
pub(crate) async fn read_listed_attributes<F: Future<Output = Result<Attributes, Error>>>(
    client: &Client,
    node: Node,
    stat_name: impl FnOnce() -> F,
) -> Result<Attributes, Error> {
    match client.get_attributes_of(node).await {
        Ok(Attributes { link_count: 0, .. }) | Err(Error::Errno(Errno::ENOENT)) => {
            Box::pin(stat_name()).await
        }
        result => result,
    }
}
