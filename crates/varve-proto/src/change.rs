//! Operations that change the namespace.

use serde::{Deserialize, Serialize};

use crate::{
    AttributeChanges, ClientId, DataChange, DataLayout, DataPolicy, DataState, DirectoryHandle,
    Errno, FileGeneration, FileHandle, FileKind, InodeId, LayoutProposal, Name, Node, PathEntry,
    Permissions, Preconditions, ShardId, ShardSet, Sharing, Timestamp, WriteLease,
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
    /// Like `LeasedRegular`, without a link: the name only selects the owner shard. With `is_linkable`,
    /// it can get one for as long as a client keeps it open.
    Temporary {
        layout: LayoutProposal,
        holder: ClientId,
        is_linkable: bool,
    },
}

impl NewFile {
    /// Returns the data state that the file starts with in a directory that has `policy`.
    pub fn create_data_state(&self, policy: DataPolicy, time: Timestamp) -> Option<DataState> {
        match *self {
            Self::OpenRegular { ref layout } => {
                Some(DataState { layout: DataLayout::new(layout, policy), ..DataState::new(time) })
            }
            Self::LeasedRegular { ref layout, holder }
            | Self::Temporary { ref layout, holder, .. } => Some(DataState {
                layout: DataLayout::new(layout, policy),
                lease: WriteLease { sharing: Sharing::Exclusive(holder), ..WriteLease::default() },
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
            Self::Regular
            | Self::OpenRegular { .. }
            | Self::LeasedRegular { .. }
            | Self::Temporary { .. } => FileKind::Regular,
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

/// An atomic change. The shard applies the caller's umask, or a default ACL, to a new inode's mode.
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
    /// With `replaces_file`, the link replaces anything but a directory that has its name.
    Link {
        source: LinkSource,
        parent: DirectoryHandle,
        name: Name,
        replaces_file: bool,
        /// They apply to a [`LinkSource::Entry`], and otherwise to the entry `name`.
        preconditions: Option<Box<Preconditions>>,
    },
    /// rmdir with `is_directory`, and otherwise unlink.
    Remove {
        parent: DirectoryHandle,
        name: Name,
        is_directory: bool,
        preconditions: Option<Box<Preconditions>>,
    },
    /// Also raises the change time of each inode that it moves.
    Rename {
        source_parent: DirectoryHandle,
        source_name: Name,
        target_parent: DirectoryHandle,
        target_name: Name,
        mode: RenameMode,
        /// They apply to the source entry.
        preconditions: Option<Box<Preconditions>>,
    },
    SetAttributes {
        node: Node,
        changes: AttributeChanges,
    },
    /// Names start with `user.` (regular files and directories), or `trusted.` or `security.`
    /// (set by root only), or are those of [`crate::is_acl_xattr`]. Others give `EOPNOTSUPP`.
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
    /// Unlinks all of `names` or none, and requires `path` as [`Preconditions::path`] does. Gives
    /// `EINVAL` unless there are from 1 to [`crate::limits::MAX_REMOVED_FILE_COUNT`] names, on one
    /// shard, of distinct files.
    RemoveFiles {
        parent: DirectoryHandle,
        names: Vec<Name>,
        path: Vec<PathEntry>,
        /// Gives `ESTALE` unless [`crate::PurgeQuery::SelectUnused`] would select each file and each
        /// directory of its path, and `EBUSY` unless [`crate::PurgeQuery::MarkFiles`] would allow the removal.
        /// Since version 6, a single name may then be that of an empty directory, which gives `ESTALE` unless
        /// [`crate::PurgeQuery::SelectUnchanged`] would select it.
        unused_since: Option<Timestamp>,
    },
    /// From version 6 on. Applies `update` to `node`, or gives `ENOENT` unless the entries of `path`
    /// lead to `node`. An update that stores nothing requires no path.
    UpdateInode {
        node: Node,
        update: InodeUpdate,
        path: Vec<PathEntry>,
    },
}

/// What [`Change::UpdateInode`] changes.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum InodeUpdate {
    /// As [`Change::SetAttributes`].
    Attributes(Box<AttributeChanges>),
    /// As [`Change::ChangeXattr`].
    Xattr(#[serde(with = "serde_bytes")] Vec<u8>, Box<XattrChange>),
}

/// What [`Change::Link`] links to.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LinkSource {
    File(FileHandle),
    /// The file that this entry names, if the entry's shard is the file's owner shard. For any
    /// other source, the link changes nothing and returns [`ChangeOutput::SourceFound`].
    Entry(DirectoryHandle, Name),
    /// A new symbolic link with these contents.
    Symlink(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// What [`Change::Rename`] does with an existing target.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    /// `RENAME_NOREPLACE`: it gives `EEXIST`.
    NoReplace,
    /// `RENAME_EXCHANGE`: the target must exist, and gets the source's name.
    Exchange,
    /// Gives `ESTALE` unless the rename removes this directory.
    ReplaceDirectory(InodeId),
}

impl RenameMode {
    pub fn from_no_replace(no_replace: bool) -> Self {
        if no_replace { Self::NoReplace } else { Self::Replace }
    }
}

impl Change {
    pub fn create_link(source: LinkSource, parent: DirectoryHandle, name: Name) -> Self {
        Self::Link { source, parent, name, replaces_file: false, preconditions: None }
    }

    pub fn create_unlink(parent: DirectoryHandle, name: Name) -> Self {
        Self::Remove { parent, name, is_directory: false, preconditions: None }
    }

    pub fn create_rmdir(parent: DirectoryHandle, name: Name) -> Self {
        Self::Remove { parent, name, is_directory: true, preconditions: None }
    }

    /// Returns an rmdir if `preconditions` expect a directory, and otherwise an unlink.
    pub fn create_removal(
        parent: DirectoryHandle,
        name: Name,
        preconditions: Preconditions,
    ) -> Self {
        let is_directory = preconditions.node.is_some_and(|node| node.is_directory());
        Self::Remove { parent, name, is_directory, preconditions: Some(preconditions.into()) }
    }

    pub fn create_rename(
        (source_parent, source_name): PathEntry,
        (target_parent, target_name): PathEntry,
        mode: RenameMode,
    ) -> Self {
        let preconditions = None;
        Self::Rename { source_parent, source_name, target_parent, target_name, mode, preconditions }
    }

    /// Makes a `SetAttributes` or a `ChangeXattr` require `path`. Returns any other change as it is.
    pub fn require_inode_path(self, path: &[PathEntry]) -> Self {
        let (node, update) = match self {
            Self::SetAttributes { node, changes } => {
                (node, InodeUpdate::Attributes(changes.into()))
            }
            Self::ChangeXattr { node, name, change } => {
                (node, InodeUpdate::Xattr(name, change.into()))
            }
            change => return change,
        };
        Self::UpdateInode { node, update, path: path.into() }
    }

    /// Returns the operands of a chmod, chown or utimens, with or without an expected path.
    #[inline]
    pub fn get_attribute_changes(&self) -> Option<(Node, AttributeChanges)> {
        match self {
            Self::SetAttributes { node, changes } => Some((*node, *changes)),
            Self::UpdateInode { node, update: InodeUpdate::Attributes(changes), .. } => {
                Some((*node, **changes))
            }
            _ => None,
        }
    }

    /// Returns the operands of a change of an extended attribute, with or without an expected path.
    #[inline]
    pub fn get_xattr_change(&self) -> Option<(&[u8], &XattrChange)> {
        match self {
            Self::ChangeXattr { name, change, .. } => Some((name, change)),
            Self::UpdateInode { update: InodeUpdate::Xattr(name, change), .. } => {
                Some((name, change))
            }
            _ => None,
        }
    }

    /// Returns the entries that the change names: its source, if it has one, and its target.
    #[inline]
    pub fn list_entries(&self) -> impl Iterator<Item = (&DirectoryHandle, &Name)> {
        let entries = match self {
            Self::Rename {
                source_parent,
                source_name,
                target_parent: parent,
                target_name: name,
                ..
            }
            | Self::Link {
                source: LinkSource::Entry(source_parent, source_name),
                parent,
                name,
                ..
            } => [Some((source_parent, source_name)), Some((parent, name))],
            Self::Create { parent, name, .. }
            | Self::Mkdir { parent, name, .. }
            | Self::Link { parent, name, .. }
            | Self::Remove { parent, name, .. } => [Some((parent, name)), None],
            Self::RemoveFiles { .. }
            | Self::SetAttributes { .. }
            | Self::ChangeXattr { .. }
            | Self::UpdateInode { .. }
            | Self::Data { .. } => [None, None],
        };
        let batch = match self {
            Self::RemoveFiles { parent, names, .. } => Some(std::iter::repeat(parent).zip(names)),
            _ => None,
        };
        entries.into_iter().flatten().chain(batch.into_iter().flatten())
    }

    /// They apply to the first of [`Self::list_entries`].
    #[inline]
    pub fn get_preconditions(&self) -> Option<&Preconditions> {
        match self {
            Self::Link { preconditions, .. }
            | Self::Remove { preconditions, .. }
            | Self::Rename { preconditions, .. } => preconditions.as_deref(),
            _ => None,
        }
    }

    /// Returns the path that the change requires, which is empty for most.
    pub fn get_expected_path(&self) -> &[PathEntry] {
        match self {
            Self::RemoveFiles { path, .. } | Self::UpdateInode { path, .. } => path,
            _ => self.get_preconditions().map_or(&[], |preconditions| &preconditions.path),
        }
    }

    /// Returns the coordinator. It depends on the request alone, so a retry reaches the same one.
    #[inline]
    pub fn get_coordinator(&self) -> ShardId {
        match self {
            Self::Link { source: LinkSource::Entry(parent, name), .. }
            | Self::Link { parent, name, .. }
            | Self::Create { parent, name, .. }
            | Self::Mkdir { parent, name, .. }
            | Self::Remove { parent, name, .. }
            | Self::Rename { source_parent: parent, source_name: name, .. } => {
                parent.get_entry_shard(name)
            }
            Self::SetAttributes { node, .. }
            | Self::ChangeXattr { node, .. }
            | Self::UpdateInode { node, .. } => node.get_inode().get_owner_shard(),
            Self::Data { inode, .. } => inode.get_owner_shard(),
            Self::RemoveFiles { parent, names, .. } => names
                .first()
                .map_or(parent.inode.get_owner_shard(), |name| parent.get_entry_shard(name)),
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
    /// From a `LinkSource::Entry` that made no link: the source is a directory, or has another owner shard.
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
    /// A truncation was refused, because snapshots use bytes beyond its size. The sender keeps its
    /// exclusive lease, clones the objects, and repeats it.
    ContentsFrozen,
    /// Like `CreatedWithPolicy`. The lease's holder may write [`crate::INITIAL_ALLOWANCE_BYTES`] without
    /// a `QuotaQuery::ReserveSize`.
    CreatedWithAllowance {
        file: FileHandle,
        permissions: Permissions,
        time: Timestamp,
        policy: DataPolicy,
    },
    /// From `DataChange::ReportWriteLoss`: the latest loss, and whether an earlier request has had it.
    WriteLoss {
        lease: crate::LostLease,
        is_reported: bool,
    },
}

/// The final result of a change. It is stored, and a retry receives it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeReply {
    pub result: Result<ChangeOutput, Errno>,
    /// Servers that took part in the committed transaction. A stored reply counts their shards.
    pub participant_count: u8,
}
