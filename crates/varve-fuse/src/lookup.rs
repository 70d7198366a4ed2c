//! Lookups, which the kernel sends for every component of every path.

use std::time::Instant;

use bytes::Bytes;
use varve_client::{Client, Error};
use varve_proto::{Attributes, DirectoryHandle, Errno, FileKind, Name, Node};

use crate::attributes::{create_placeholder, read_directory_entry};

/// What an entry reply gives the kernel.
pub(crate) struct EntryContents {
    pub(crate) attributes: Attributes,
    /// The target of a symbolic link. Another node can remove the link before the kernel's READLINK.
    pub(crate) link_target: Option<Bytes>,
    /// The inode's servers are unreachable, so only `attributes.node` is true.
    pub(crate) is_placeholder: bool,
    /// The start of the read of `attributes`.
    pub(crate) read_time: Instant,
}

impl EntryContents {
    fn create_placeholder(client: &Client, node: Node) -> Self {
        Self { is_placeholder: true, ..create_placeholder(client, node).into() }
    }
}

impl From<Attributes> for EntryContents {
    fn from(attributes: Attributes) -> Self {
        Self { attributes, link_target: None, is_placeholder: false, read_time: Instant::now() }
    }
}

/// Reads the entry `name` and its inode. `last_known` is the directory that the kernel has there.
pub(crate) async fn read_entry(
    client: Client,
    parent: DirectoryHandle,
    name: &Name,
    last_known: Option<Attributes>,
) -> Result<EntryContents, Error> {
    let (mut removed_node, read_time) = (None, Instant::now());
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
                let result = read_directory_entry(&client, directory, last_known).await;
                result.map(|found| {
                    found.map_or_else(
                        || EntryContents::create_placeholder(&client, node),
                        Into::into,
                    )
                })
            }
            (Node::File(file), Some(attributes)) if file.kind == FileKind::Symlink => {
                let target = client.readlink_of(file).await;
                target.map(|target| EntryContents {
                    link_target: Some(target.into()),
                    ..attributes.into()
                })
            }
            (Node::File(_), Some(mut attributes)) => {
                client.overlay_attributes(&mut attributes);
                Ok(attributes.into())
            }
            (Node::File(_), None) => Ok(EntryContents::create_placeholder(&client, node)),
        };
        match result {
            // The inode was removed after the lookup, and the name may have a new one.
            Err(error) if error == Errno::ENOENT && removed_node != Some(node) => {
                removed_node = Some(node);
            }
            result => return result.map(|contents| EntryContents { read_time, ..contents }),
        }
    }
}
