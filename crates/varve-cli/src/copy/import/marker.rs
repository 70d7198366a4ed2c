//! Marks a target that an unfinished command has made as the copy of its source.
//!
//! Without the marker, the repeated command would find a directory there, and copy into it. So a
//! marker counts only on the directory that it was made with, and if no other user can have set it.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::ensure;
use varve_client::{Client, Error};
use varve_proto::{
    AttributeChanges, CapabilitySet, DirectoryHandle, Errno, LayoutRequest, Name, Node, XattrChange,
};

use super::target::{create_private_directory, create_temporary_name};
use crate::copy::local_file::{ADMINISTRATOR_MARKER_XATTR, USER_MARKER_XATTR};
use crate::text::print_diagnostic;

const MARKER_NAMES: [&[u8]; 2] = [ADMINISTRATOR_MARKER_XATTR, USER_MARKER_XATTR];
const OWNER_WRITE_BIT: u16 = 0o200;
const GROUP_AND_OTHER_WRITE_BITS: u16 = 0o022;

fn is_administrator(client: &Client) -> bool {
    client.get_effective_credentials().has_global_capability(CapabilitySet::SYS_ADMIN)
}

/// Root gives the copy to the source's owner, who can set any `user.` attribute.
fn get_xattr_name(client: &Client) -> &'static [u8] {
    if is_administrator(client) { ADMINISTRATOR_MARKER_XATTR } else { USER_MARKER_XATTR }
}

/// Returns the marker of a command with `--delete` if `has_delete`.
fn encode_value(
    directory: DirectoryHandle,
    source: &Path,
    has_delete: bool,
) -> std::io::Result<Vec<u8>> {
    let prefix = format!("{}:{}:", directory.inode, u8::from(has_delete));
    let source: std::path::PathBuf = std::path::absolute(source)?.components().collect();
    Ok([prefix.as_bytes(), source.as_os_str().as_bytes()].concat())
}

/// Creates the directory `name`, which has the marker from the instant at which it has that name.
pub(super) async fn create_marked_directory(
    client: &Client,
    (parent, name): (DirectoryHandle, Name),
    source: &Path,
    has_delete: bool,
    layout: LayoutRequest,
) -> anyhow::Result<DirectoryHandle> {
    let temporary_name = create_temporary_name(parent, &name)?;
    match client.rmdir_at(parent, temporary_name.clone()).await {
        Err(Error::Errno(Errno::ENOENT)) => {}
        result => drop(result?),
    }
    let directory =
        create_private_directory(client, parent, temporary_name.clone(), layout).await?;
    let change = XattrChange::Set(encode_value(directory, source, has_delete)?);
    let mark_and_rename = async {
        client.change_xattr_of(Node::Directory(directory), get_xattr_name(client), change).await?;
        client.rename_at((parent, temporary_name.clone()), (parent, name), true).await
    };
    let result = mark_and_rename.await;
    if matches!(result, Err(Error::Errno(_))) {
        client.rmdir_at(parent, temporary_name).await?;
    }
    Ok(result.map(|_| directory)?)
}

/// Returns whether `directory` is the unfinished copy of `source`. Fails if the marker is another
/// user's, or if `has_delete` and the marker does not prove that the names may be removed.
pub(super) async fn is_unfinished_copy(
    client: &Client,
    directory: DirectoryHandle,
    source: &Path,
    has_delete: bool,
) -> anyhow::Result<bool> {
    let node = Node::Directory(directory);
    for name in MARKER_NAMES {
        let value = match client.get_xattr_of(node, name).await {
            Err(Error::Errno(_)) => continue,
            result => result?,
        };
        let had_delete = value == encode_value(directory, source, true)?;
        if !had_delete && value != encode_value(directory, source, false)? {
            continue;
        }
        let permissions = client.get_permissions_of(node).await?;
        let is_owner = permissions.uid == client.get_effective_credentials().uid;
        let is_own = name == get_xattr_name(client) && (is_owner || is_administrator(client));
        let is_protected =
            is_administrator(client) || permissions.mode & GROUP_AND_OTHER_WRITE_BITS == 0;
        ensure!(
            is_own && (!has_delete || had_delete && is_protected),
            "the target seems to be an unfinished copy of {source:?}, by another user or command; add -T and name the copy itself"
        );
        return Ok(true);
    }
    Ok(false)
}

/// Removes the marker of `directory`, if it has one.
pub(super) async fn remove_marker(
    client: &Client,
    directory: DirectoryHandle,
) -> Result<(), Error> {
    let node = Node::Directory(directory);
    let names = client.list_xattrs_of(node).await?;
    let Some(name) = names.iter().find(|name| MARKER_NAMES.contains(&name.as_slice())) else {
        return Ok(());
    };
    let set_mode = async |mode| {
        client
            .set_attributes_of(node, AttributeChanges { mode: Some(mode), ..Default::default() })
            .await
    };
    // Even the owner needs write permission to change `user.` attributes.
    let mode = client.get_permissions_of(node).await?.mode;
    if is_administrator(client) || mode & OWNER_WRITE_BIT != 0 {
        if let Err(error) = client.change_xattr_of(node, name, XattrChange::Remove).await {
            // The copy is complete, and a retry without the marker would make a second one.
            print_diagnostic(format_args!("varve: cannot mark the copy as finished: {error}"));
        }
        return Ok(());
    }
    set_mode(mode | OWNER_WRITE_BIT).await?;
    let result = client.change_xattr_of(node, name, XattrChange::Remove).await;
    set_mode(mode).await.and(result).map(drop)
}
