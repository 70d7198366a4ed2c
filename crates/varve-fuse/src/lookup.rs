//! Lookups, which the kernel sends for every component of every path.

use bytes::Bytes;
use varve_client::{Client, Error};
use varve_proto::{Attributes, DirectoryHandle, Errno, FileKind, Name, Node};

use crate::attributes::{create_placeholder, read_directory_entry};
use crate::recent_lookup::FoundEntry;

/// What an entry reply gives the kernel.
pub(crate) struct EntryContents {
    pub(crate) attributes: Attributes,
    /// The target of a symbolic link. Another node can remove the link before the kernel's READLINK.
    pub(crate) link_target: Option<Bytes>,
}

impl From<Attributes> for EntryContents {
    fn from(attributes: Attributes) -> Self {
        Self { attributes, link_target: None }
    }
}

/// Reads the entry `name` and its inode. `last_known` is the directory that the kernel has there.
pub(crate) async fn read_entry(
    client: Client,
    parent: DirectoryHandle,
    name: &Name,
    last_known: Option<Attributes>,
) -> Result<EntryContents, Error> {
    let mut removed_node = None;
    loop {
        let (node, attributes) = match client.lookup_with_attributes_at(parent, name.clone()).await
        {
            // A file whose inode is on a dead server can still be renamed.
            Err(Error::NotApplied { shard, .. })
                if !parent.get_entry_shards(name).contains(shard) =>
            {
                (client.lookup_at(parent, name.clone()).await?, None)
            }
            result => result?,
        };
        let result = match (node, attributes) {
            (Node::Directory(directory), _) => {
                let last_known = last_known.filter(|attributes| attributes.node == node);
                read_directory_entry(&client, directory, last_known).await.map(Into::into)
            }
            (Node::File(file), Some(attributes)) if file.kind == FileKind::Symlink => {
                let target = client.readlink_of(file).await;
                target.map(|target| EntryContents { attributes, link_target: Some(target.into()) })
            }
            (Node::File(_), Some(mut attributes)) => {
                client.overlay_attributes(&mut attributes);
                Ok(attributes.into())
            }
            (Node::File(_), None) => Ok(create_placeholder(&client, node).into()),
        };
        match result {
            // The inode was removed after the lookup, and the name may have a new one.
            Err(error) if error == Errno::ENOENT && removed_node != Some(node) => {
                removed_node = Some(node);
            }
            result => return result,
        }
    }
}

/// How the kernel would end a rename without a request, after its lookups of source and target.
/// Either result is wrong if another node has moved the source between the two lookups.
pub(crate) enum RenameShortcut {
    /// Success, because both are one inode.
    SameInode,
    /// `EISDIR` or `ENOTDIR`, because only one of them is a directory.
    TypeMismatch { source: FoundEntry },
}

/// Returns the shortcut that applies if `target` and one of `adjacent_entries` are a rename's
/// operands.
pub(crate) fn find_rename_shortcut(
    adjacent_entries: &[FoundEntry],
    target: &FoundEntry,
) -> Option<RenameShortcut> {
    let has_other_name =
        |entry: &FoundEntry| entry.parent != target.parent || entry.name != target.name;
    if adjacent_entries.iter().any(|entry| entry.node == target.node && has_other_name(entry)) {
        return Some(RenameShortcut::SameInode);
    }
    let source = adjacent_entries.iter().rfind(|entry| {
        entry.node.is_directory() != target.node.is_directory()
            && entry.node != Node::Directory(target.parent)
    })?;
    Some(RenameShortcut::TypeMismatch { source: source.clone() })
}
