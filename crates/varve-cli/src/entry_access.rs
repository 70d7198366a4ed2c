//! Reads the inodes of a listing as a lookup of their names would.

use varve_client::{Client, Error};
use varve_proto::{Attributes, DirectoryHandle, Errno, Name, Node, Permissions};

const ALL_SEARCH_BITS: u16 = 0o111;

/// A listing needs only read permission, and its handles would bypass the search permission.
pub(crate) async fn is_searchable(
    client: &Client,
    directory: DirectoryHandle,
    permissions: Permissions,
) -> Result<bool, Error> {
    if permissions.mode & ALL_SEARCH_BITS == ALL_SEARCH_BITS {
        return Ok(true);
    }
    // Any name will do. A server decides, because only it is sure to know of root squash.
    match client.lookup_at(directory, Name::new("probe")?).await {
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
