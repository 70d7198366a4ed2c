//! Operations that change the namespace.

use serde::{Deserialize, Serialize};

use crate::{
    AttributeChanges, ClientId, DataChange, DataLayout, DataPolicy, DataState, DirectoryHandle,
    Errno, FileGeneration, FileHandle, FileKind, InodeId, LayoutProposal, Name, Node, Permissions,
    ShardId, ShardSet, Sharing, Timestamp,
};

/// The layout of a new directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LayoutRequest {
    /// The parent's default stripe count.
    Default,
    /// 1 for a single directory, -1 for the reachable shards (at most 16), or an exact count.
    StripeCount(i16),
    /// Exactly these shards.
    Servers(ShardSet),
}

/// The type and the fixed contents of a new file.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NewFile {
    Regular,
    Symlink {
        #[serde(with = "serde_bytes")]
        target: Vec<u8>,
    },
    Fifo,
    Socket,
    CharacterDevice {
        device: u32,
    },
    BlockDevice {
        device: u32,
    },
    /// A regular file that has a data state from the start, because its creator opens it.
    OpenRegular {
        layout: LayoutProposal,
    },
    /// Like `OpenRegular`, with an exclusive lease of generation 0 for `holder`.
    LeasedRegular {
        layout: LayoutProposal,
        holder: ClientId,
    },
}

impl NewFile {
    /// Returns the data state that the file starts with in a directory that has `policy`.
    pub fn create_data_state(&self, policy: DataPolicy, time: Timestamp) -> Option<DataState> {
        match *self {
            Self::OpenRegular { ref layout } => {
                Some(DataState { layout: DataLayout::new(layout, policy), ..DataState::new(time) })
            }
            Self::LeasedRegular { ref layout, holder } => Some(DataState {
                layout: DataLayout::new(layout, policy),
                sharing: Sharing::Exclusive(holder),
                ..DataState::new(time)
            }),
            Self::Regular if policy != DataPolicy::default() => {
                Self::OpenRegular { layout: LayoutProposal::default() }
                    .create_data_state(policy, time)
            }
            _ => None,
        }
    }

    pub fn get_kind(&self) -> FileKind {
        match self {
            Self::Regular | Self::OpenRegular { .. } | Self::LeasedRegular { .. } => {
                FileKind::Regular
            }
            Self::Symlink { .. } => FileKind::Symlink,
            Self::Fifo => FileKind::Fifo,
            Self::Socket => FileKind::Socket,
            Self::CharacterDevice { .. } => FileKind::CharacterDevice,
            Self::BlockDevice { .. } => FileKind::BlockDevice,
        }
    }
}

/// What to do with one extended attribute.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum XattrChange {
    Set(#[serde(with = "serde_bytes")] Vec<u8>),
    /// `XATTR_CREATE`: fails with `EEXIST` if the attribute exists.
    Create(#[serde(with = "serde_bytes")] Vec<u8>),
    /// `XATTR_REPLACE`: fails with `ENODATA` if it does not.
    Replace(#[serde(with = "serde_bytes")] Vec<u8>),
    Remove,
}

/// An atomic change. Modes are final: the client has applied its umask.
///
/// A removed directory or a file without links and holds gives `ENOENT` wherever its handle is used.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// Exclusive create, mknod and symlink.
    Create {
        parent: DirectoryHandle,
        name: Name,
        file: NewFile,
        mode: u16,
    },
    Mkdir {
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        layout: LayoutRequest,
    },
    Link {
        file: FileHandle,
        parent: DirectoryHandle,
        name: Name,
    },
    Unlink {
        parent: DirectoryHandle,
        name: Name,
    },
    Rmdir {
        parent: DirectoryHandle,
        name: Name,
    },
    Rename {
        source_parent: DirectoryHandle,
        source_name: Name,
        target_parent: DirectoryHandle,
        target_name: Name,
        no_replace: bool,
    },
    SetAttributes {
        node: Node,
        changes: AttributeChanges,
    },
    /// Names start with `user.` (regular files and directories), or `trusted.` or `security.`
    /// (set by root only). Other prefixes give `EOPNOTSUPP`.
    ChangeXattr {
        node: Node,
        #[serde(with = "serde_bytes")]
        name: Vec<u8>,
        change: XattrChange,
    },
    Data {
        inode: InodeId,
        change: DataChange,
    },
    /// A `Link` to the file that the source entry names, if that entry's shard is the file's owner shard.
    /// For any other source, it changes nothing and returns [`ChangeOutput::SourceFound`].
    LinkEntry {
        source_parent: DirectoryHandle,
        source_name: Name,
        target_parent: DirectoryHandle,
        target_name: Name,
    },
    /// Swaps what two existing entries name, as `RENAME_EXCHANGE` does.
    Exchange {
        source_parent: DirectoryHandle,
        source_name: Name,
        target_parent: DirectoryHandle,
        target_name: Name,
    },
    /// An `Unlink` or `Rmdir` that gives `ENOENT` unless its conditions hold.
    RemoveEntry {
        parent: DirectoryHandle,
        name: Name,
        /// What the entry must name. `None` accepts any file, as `Unlink` does.
        expected_node: Option<Node>,
        /// The entries that must lead to `parent`.
        expected_path: Vec<PathEntry>,
    },
    /// Makes a link, and replaces a file that has its name.
    ReplaceWithLink {
        parent: DirectoryHandle,
        name: Name,
        link: NewLink,
        /// The entries that must lead to `parent`. Otherwise the result is `ENOENT`.
        expected_path: Vec<PathEntry>,
    },
    /// A `Rename` that gives `ESTALE` unless it would remove the directory `expected_target`.
    ReplaceDirectory {
        source_parent: DirectoryHandle,
        source_name: Name,
        target_parent: DirectoryHandle,
        target_name: Name,
        expected_target: InodeId,
    },
    /// A `Rename` with `no_replace` that gives `ENOENT` unless its conditions hold.
    RenameEntry {
        source_parent: DirectoryHandle,
        source_name: Name,
        target_parent: DirectoryHandle,
        target_name: Name,
        conditions: Box<RenameConditions>,
    },
}

/// One component of a path: a directory, and the name there of the next component's directory.
pub type PathEntry = (DirectoryHandle, Name);

/// What [`Change::RenameEntry`] requires.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RenameConditions {
    /// What the source entry must name.
    pub expected_node: Node,
    /// The entries that must lead to the source's parent.
    pub expected_path: Vec<PathEntry>,
}

/// What [`Change::ReplaceWithLink`] makes.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NewLink {
    Hard(FileHandle),
    /// With the link's contents.
    Symbolic(#[serde(with = "serde_bytes")] Vec<u8>),
}

impl Change {
    /// Returns the path that the change requires, which is empty for most.
    pub fn get_expected_path(&self) -> &[PathEntry] {
        match self {
            Self::RemoveEntry { expected_path, .. }
            | Self::ReplaceWithLink { expected_path, .. } => expected_path,
            Self::RenameEntry { conditions, .. } => &conditions.expected_path,
            _ => &[],
        }
    }

    /// Returns the coordinator. It depends on the request alone, so a retry reaches the same one.
    pub fn get_coordinator(&self) -> ShardId {
        match self {
            Self::Create { parent, name, .. }
            | Self::Mkdir { parent, name, .. }
            | Self::Link { parent, name, .. }
            | Self::Unlink { parent, name }
            | Self::Rmdir { parent, name }
            | Self::RemoveEntry { parent, name, .. }
            | Self::ReplaceWithLink { parent, name, .. }
            | Self::Rename { source_parent: parent, source_name: name, .. }
            | Self::ReplaceDirectory { source_parent: parent, source_name: name, .. }
            | Self::RenameEntry { source_parent: parent, source_name: name, .. }
            | Self::Exchange { source_parent: parent, source_name: name, .. }
            | Self::LinkEntry { source_parent: parent, source_name: name, .. } => {
                parent.get_entry_shard(name)
            }
            Self::SetAttributes { node, .. } | Self::ChangeXattr { node, .. } => {
                node.get_inode().get_owner_shard()
            }
            Self::Data { inode, .. } => inode.get_owner_shard(),
        }
    }
}

/// What a successful change returns.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeOutput {
    Done,
    /// From `Create` and `Mkdir`. All three timestamps of the new inode equal `time`.
    Created {
        node: Node,
        permissions: Permissions,
        time: Timestamp,
    },
    /// Only in stored replies of disk format 1.
    Committed {
        size: u64,
        readable_size: u64,
        time: Timestamp,
    },
    /// Only in stored replies of disk format 1.
    Reserved {
        offset: u64,
        readable_size: u64,
    },
    /// From a `LinkEntry` that made no link: the source is a directory, or has another owner shard.
    SourceFound {
        node: Node,
    },
    /// The sender has the file's exclusive lease.
    Leased {
        generation: FileGeneration,
    },
    /// From `ReserveAppend`.
    AppendReserved {
        offset: u64,
    },
    /// The file is write-shared, and the change takes effect with its [`crate::Barrier`].
    BarrierRaised,
    /// A commit was refused, because its writes may have missed a copy. The sender repeats them.
    StaleEpoch,
    /// Like `Created`, for a file that is opened in a directory with a `policy`.
    CreatedWithPolicy {
        file: FileHandle,
        permissions: Permissions,
        time: Timestamp,
        policy: DataPolicy,
    },
    /// From `DataChange::SetAttributes`, with the new `DataState::time_floor`.
    TimeReplaced {
        time_floor: Timestamp,
    },
    /// Like `Leased`, for an inline file that is to become write-shared. The sender moves its
    /// contents to the data servers, releases the lease and asks again.
    LeasedForMove {
        generation: FileGeneration,
    },
    /// The shard has no space for a commit's contents, and has raised the epoch. The sender writes
    /// them to the data servers.
    ContentsRefused,
}

/// The final result of a change. It is stored, and a retry receives it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeReply {
    pub result: Result<ChangeOutput, Errno>,
    /// Servers that took part in the committed transaction. A stored reply counts their shards.
    pub participant_count: u8,
}
