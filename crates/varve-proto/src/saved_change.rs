//! The form of a [`Change`] that outlives a version: saved requests hold it, and their signatures
//! and the digests in stored replies cover it. Use the module with `#[serde(with)]`.
//!
//! It is independent of the wire format, and never changes for a change that a released version
//! could express. So the earliest variant that fits represents a change, and new ones are appended.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

use crate::codec::append_encoded;
use crate::{
    AttributeChanges, Change, Credentials, DataChange, DirectoryHandle, FileHandle, InodeId,
    InodeUpdate, LayoutRequest, LinkSource, Name, NewFile, Node, PathEntry, Preconditions,
    RenameMode, XattrChange,
};

/// The names and the order of the variants and fields are part of the format.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Change")]
#[rustfmt::skip]
enum SavedChange<'a> {
    Create { parent: DirectoryHandle, name: Cow<'a, Name>, file: Cow<'a, NewFile>, mode: u16 },
    Mkdir { parent: DirectoryHandle, name: Cow<'a, Name>, mode: u16, layout: LayoutRequest },
    Link { file: FileHandle, parent: DirectoryHandle, name: Cow<'a, Name> },
    Unlink { parent: DirectoryHandle, name: Cow<'a, Name> },
    Rmdir { parent: DirectoryHandle, name: Cow<'a, Name> },
    Rename {
        source_parent: DirectoryHandle, source_name: Cow<'a, Name>,
        target_parent: DirectoryHandle, target_name: Cow<'a, Name>,
        no_replace: bool,
    },
    SetAttributes { node: Node, changes: AttributeChanges },
    ChangeXattr { node: Node, name: Cow<'a, Bytes>, change: Cow<'a, XattrChange> },
    Data { inode: InodeId, change: Cow<'a, DataChange> },
    LinkEntry {
        source_parent: DirectoryHandle, source_name: Cow<'a, Name>,
        target_parent: DirectoryHandle, target_name: Cow<'a, Name>,
    },
    Exchange {
        source_parent: DirectoryHandle, source_name: Cow<'a, Name>,
        target_parent: DirectoryHandle, target_name: Cow<'a, Name>,
    },
    RemoveEntry {
        parent: DirectoryHandle, name: Cow<'a, Name>,
        expected_node: Option<Node>, expected_path: Cow<'a, [PathEntry]>,
    },
    ReplaceWithLink {
        parent: DirectoryHandle, name: Cow<'a, Name>,
        link: NewLink<'a>, expected_path: Cow<'a, [PathEntry]>,
    },
    ReplaceDirectory {
        source_parent: DirectoryHandle, source_name: Cow<'a, Name>,
        target_parent: DirectoryHandle, target_name: Cow<'a, Name>,
        expected_target: InodeId,
    },
    RenameEntry {
        source_parent: DirectoryHandle, source_name: Cow<'a, Name>,
        target_parent: DirectoryHandle, target_name: Cow<'a, Name>,
        conditions: RenameConditions<'a>,
    },
    Format5Link {
        source: Cow<'a, LinkSource>, parent: DirectoryHandle, name: Cow<'a, Name>,
        replaces_file: bool, preconditions: SavedPreconditions<'a>,
    },
    Format5Remove {
        parent: DirectoryHandle, name: Cow<'a, Name>,
        is_directory: bool, preconditions: SavedPreconditions<'a>,
    },
    Format5Rename {
        source_parent: DirectoryHandle, source_name: Cow<'a, Name>,
        target_parent: DirectoryHandle, target_name: Cow<'a, Name>,
        mode: RenameMode, preconditions: SavedPreconditions<'a>,
    },
    RemoveFiles {
        parent: DirectoryHandle, names: Cow<'a, [Name]>, path: Cow<'a, [PathEntry]>,
        unused_since: Option<crate::Timestamp>,
    },
    UpdateInode { node: Node, update: Cow<'a, InodeUpdate>, path: Cow<'a, [PathEntry]> },
}

type SavedPreconditions<'a> = Cow<'a, Option<Box<Preconditions>>>;

#[derive(Serialize, Deserialize)]
enum NewLink<'a> {
    Hard(FileHandle),
    Symbolic(Cow<'a, Bytes>),
}

#[derive(Serialize, Deserialize)]
struct RenameConditions<'a> {
    expected_node: Node,
    expected_path: Cow<'a, [PathEntry]>,
}

impl<'a> SavedChange<'a> {
    #[inline]
    fn from_change(change: &'a Change) -> Self {
        use Cow::Borrowed;
        match *change {
            Change::Create { parent, ref name, ref file, mode } => {
                Self::Create { parent, name: Borrowed(name), file: Borrowed(file), mode }
            }
            Change::Mkdir { parent, ref name, mode, layout } => {
                Self::Mkdir { parent, name: Borrowed(name), mode, layout }
            }
            Change::Link { ref source, parent, ref name, replaces_file, ref preconditions } => {
                Self::from_link(source, parent, Borrowed(name), replaces_file, preconditions)
            }
            Change::Remove { parent, ref name, is_directory, ref preconditions } => {
                Self::from_removal(parent, Borrowed(name), is_directory, preconditions)
            }
            Change::Rename {
                source_parent,
                ref source_name,
                target_parent,
                ref target_name,
                mode,
                ref preconditions,
            } => Self::from_rename(
                (source_parent, Borrowed(source_name)),
                (target_parent, Borrowed(target_name)),
                mode,
                preconditions,
            ),
            Change::RemoveFiles { parent, ref names, ref path, unused_since } => {
                Self::RemoveFiles {
                    parent,
                    names: Borrowed(names),
                    path: Borrowed(path),
                    unused_since,
                }
            }
            Change::SetAttributes { node, changes } => Self::SetAttributes { node, changes },
            Change::ChangeXattr { node, ref name, ref change } => Self::ChangeXattr {
                node,
                name: Borrowed(Bytes::new(name)),
                change: Borrowed(change),
            },
            Change::UpdateInode { node, ref update, ref path } => {
                Self::UpdateInode { node, update: Borrowed(update), path: Borrowed(path) }
            }
            Change::Data { inode, ref change } => Self::Data { inode, change: Borrowed(change) },
        }
    }

    fn from_link(
        source: &'a LinkSource,
        parent: DirectoryHandle,
        name: Cow<'a, Name>,
        replaces_file: bool,
        preconditions: &'a Option<Box<Preconditions>>,
    ) -> Self {
        match (source, replaces_file, preconditions.as_deref()) {
            (&LinkSource::File(file), false, None) => Self::Link { file, parent, name },
            (LinkSource::Entry(source_parent, source_name), false, None) => Self::LinkEntry {
                source_parent: *source_parent,
                source_name: Cow::Borrowed(source_name),
                target_parent: parent,
                target_name: name,
            },
            (
                &LinkSource::File(file),
                true,
                Some(Preconditions { node: None, path, filter: None }),
            ) => Self::ReplaceWithLink {
                parent,
                name,
                link: NewLink::Hard(file),
                expected_path: path.into(),
            },
            (
                LinkSource::Symlink(target),
                true,
                Some(Preconditions { node: None, path, filter: None }),
            ) => {
                let link = NewLink::Symbolic(Cow::Borrowed(Bytes::new(target)));
                Self::ReplaceWithLink { parent, name, link, expected_path: path.into() }
            }
            _ => {
                let (source, preconditions) = (Cow::Borrowed(source), Cow::Borrowed(preconditions));
                Self::Format5Link { source, parent, name, replaces_file, preconditions }
            }
        }
    }

    fn from_removal(
        parent: DirectoryHandle,
        name: Cow<'a, Name>,
        is_directory: bool,
        preconditions: &'a Option<Box<Preconditions>>,
    ) -> Self {
        match preconditions.as_deref() {
            None if is_directory => Self::Rmdir { parent, name },
            None => Self::Unlink { parent, name },
            Some(Preconditions { node, path, filter: None })
                if is_directory == node.is_some_and(|node| node.is_directory()) =>
            {
                Self::RemoveEntry { parent, name, expected_node: *node, expected_path: path.into() }
            }
            Some(_) => {
                let preconditions = Cow::Borrowed(preconditions);
                Self::Format5Remove { parent, name, is_directory, preconditions }
            }
        }
    }

    fn from_rename(
        (source_parent, source_name): (DirectoryHandle, Cow<'a, Name>),
        (target_parent, target_name): (DirectoryHandle, Cow<'a, Name>),
        mode: RenameMode,
        preconditions: &'a Option<Box<Preconditions>>,
    ) -> Self {
        match (mode, preconditions.as_deref()) {
            (RenameMode::Replace | RenameMode::NoReplace, None) => {
                let no_replace = mode == RenameMode::NoReplace;
                Self::Rename { source_parent, source_name, target_parent, target_name, no_replace }
            }
            (RenameMode::Exchange, None) => {
                Self::Exchange { source_parent, source_name, target_parent, target_name }
            }
            (RenameMode::ReplaceDirectory(expected_target), None) => Self::ReplaceDirectory {
                source_parent,
                source_name,
                target_parent,
                target_name,
                expected_target,
            },
            (
                RenameMode::NoReplace,
                Some(Preconditions { node: Some(node), path, filter: None }),
            ) => {
                let conditions =
                    RenameConditions { expected_node: *node, expected_path: path.into() };
                Self::RenameEntry {
                    source_parent,
                    source_name,
                    target_parent,
                    target_name,
                    conditions,
                }
            }
            (_, Some(_)) => Self::Format5Rename {
                source_parent,
                source_name,
                target_parent,
                target_name,
                mode,
                preconditions: Cow::Borrowed(preconditions),
            },
        }
    }

    /// Distinct values give distinct changes, so [`Self::from_change`] restores the same bytes.
    fn into_change(self) -> Change {
        let create_rename = |(source_parent, source_name): (_, Cow<'_, Name>),
                             (target_parent, target_name): (_, Cow<'_, Name>),
                             mode,
                             preconditions| {
            let (source_name, target_name) = (source_name.into_owned(), target_name.into_owned());
            Change::Rename {
                source_parent,
                source_name,
                target_parent,
                target_name,
                mode,
                preconditions,
            }
        };
        match self {
            Self::Create { parent, name, file, mode } => {
                Change::Create { parent, name: name.into_owned(), file: file.into_owned(), mode }
            }
            Self::Mkdir { parent, name, mode, layout } => {
                Change::Mkdir { parent, name: name.into_owned(), mode, layout }
            }
            Self::SetAttributes { node, changes } => Change::SetAttributes { node, changes },
            Self::ChangeXattr { node, name, change } => {
                Change::ChangeXattr { node, name: name.to_vec(), change: change.into_owned() }
            }
            Self::UpdateInode { node, update, path } => {
                Change::UpdateInode { node, update: update.into_owned(), path: path.into() }
            }
            Self::Data { inode, change } => Change::Data { inode, change: change.into_owned() },
            Self::Link { file, parent, name } => {
                Change::create_link(LinkSource::File(file), parent, name.into_owned())
            }
            Self::LinkEntry { source_parent, source_name, target_parent, target_name } => {
                let source = LinkSource::Entry(source_parent, source_name.into_owned());
                Change::create_link(source, target_parent, target_name.into_owned())
            }
            Self::ReplaceWithLink { parent, name, link, expected_path } => Change::Link {
                source: match link {
                    NewLink::Hard(file) => LinkSource::File(file),
                    NewLink::Symbolic(target) => LinkSource::Symlink(target.to_vec()),
                },
                parent,
                name: name.into_owned(),
                replaces_file: true,
                preconditions: Some(Preconditions::new(None, expected_path.into()).into()),
            },
            Self::Format5Link { source, parent, name, replaces_file, preconditions } => {
                Change::Link {
                    source: source.into_owned(),
                    parent,
                    name: name.into_owned(),
                    replaces_file,
                    preconditions: preconditions.into_owned(),
                }
            }
            Self::Unlink { parent, name } => Change::create_unlink(parent, name.into_owned()),
            Self::RemoveFiles { parent, names, path, unused_since } => {
                Change::RemoveFiles { parent, names: names.into(), path: path.into(), unused_since }
            }
            Self::Rmdir { parent, name } => Change::create_rmdir(parent, name.into_owned()),
            Self::RemoveEntry { parent, name, expected_node, expected_path } => {
                let preconditions = Preconditions::new(expected_node, expected_path.into());
                Change::create_removal(parent, name.into_owned(), preconditions)
            }
            Self::Format5Remove { parent, name, is_directory, preconditions } => {
                let (name, preconditions) = (name.into_owned(), preconditions.into_owned());
                Change::Remove { parent, name, is_directory, preconditions }
            }
            Self::Rename { source_parent, source_name, target_parent, target_name, no_replace } => {
                let mode = RenameMode::from_no_replace(no_replace);
                create_rename(
                    (source_parent, source_name),
                    (target_parent, target_name),
                    mode,
                    None,
                )
            }
            Self::Exchange { source_parent, source_name, target_parent, target_name } => {
                let mode = RenameMode::Exchange;
                create_rename(
                    (source_parent, source_name),
                    (target_parent, target_name),
                    mode,
                    None,
                )
            }
            Self::ReplaceDirectory {
                source_parent,
                source_name,
                target_parent,
                target_name,
                expected_target,
            } => {
                let mode = RenameMode::ReplaceDirectory(expected_target);
                create_rename(
                    (source_parent, source_name),
                    (target_parent, target_name),
                    mode,
                    None,
                )
            }
            Self::RenameEntry {
                source_parent,
                source_name,
                target_parent,
                target_name,
                conditions,
            } => {
                let RenameConditions { expected_node, expected_path } = conditions;
                let preconditions = Preconditions::new(Some(expected_node), expected_path.into());
                let (source, target) = ((source_parent, source_name), (target_parent, target_name));
                create_rename(source, target, RenameMode::NoReplace, Some(preconditions.into()))
            }
            Self::Format5Rename {
                source_parent,
                source_name,
                target_parent,
                target_name,
                mode,
                preconditions,
            } => {
                let (source, target) = ((source_parent, source_name), (target_parent, target_name));
                create_rename(source, target, mode, preconditions.into_owned())
            }
        }
    }
}

pub fn serialize<S: Serializer>(change: &Change, serializer: S) -> Result<S::Ok, S::Error> {
    SavedChange::from_change(change).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Change, D::Error> {
    SavedChange::deserialize(deserializer).map(SavedChange::into_change)
}

/// Returns the hash by which a shard tells a retry from another request with the same ID.
/// `buffer` is scratch space.
#[inline]
pub fn compute_digest(credentials: &Credentials, change: &Change, buffer: &mut Vec<u8>) -> u64 {
    buffer.clear();
    append_encoded(&(credentials, SavedChange::from_change(change)), buffer);
    xxhash_rust::xxh3::xxh3_64(buffer)
}
