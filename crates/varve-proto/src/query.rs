//! Operations that read the namespace.

use serde::{Deserialize, Serialize};

use crate::{
    Activity, Attributes, CATALOG_SHARD, CatalogRequest, ClientId, DirectoryEntry, DirectoryHandle,
    FileHandle, FileHold, FileIntent, FileLock, FileState, FileUse, InodeId, LockQuery, LockWait,
    Name, Node, Permissions, ShardId, ShardSet, ShardStatus, Snapshot, SnapshotEpoch,
    SnapshotStripe, WriteReport, is_acl_xattr,
};

/// A snapshot of one large stripe, held by its shard while clients page through it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListingId {
    pub directory: DirectoryHandle,
    pub shard: ShardId,
    /// The stripe's version. If the shard lost the snapshot and the stripe still has this
    /// version, it takes a new one; otherwise `ReadListing` gives `ESTALE`.
    pub version: u64,
}

/// Where a page starts. Entries are in the order of `Name`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListingCursor {
    /// At the first name whose hash is this value or more.
    AtHash(u64),
    After(Name),
}

/// A linearizable read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Reads one entry and touches no other shard. Returns `Entry`.
    ///
    /// With `stats_file`, an entry that names no directory is answered like `Stat` instead. A mount
    /// needs a file's attributes at each lookup, and must not wait for a directory's stripes.
    ///
    /// Without `requests_lease`, the client neither reads nor fills its cache.
    Lookup {
        parent: DirectoryHandle,
        name: Name,
        requests_lease: bool,
        stats_file: bool,
    },
    /// Reads an entry and its inode at one instant. Returns `Attributes`.
    Stat {
        parent: DirectoryHandle,
        name: Name,
    },
    /// For a directory, reads all stripes at one instant. Returns `Attributes`.
    GetAttributes {
        node: Node,
    },
    /// Reads owner and mode from a file's owner shard, or from any stripe of a directory. Returns `Permissions`.
    GetPermissions {
        node: Node,
    },
    /// Returns `Bytes`.
    ReadLink {
        file: FileHandle,
    },
    /// Returns `Bytes`.
    GetXattr {
        node: Node,
        #[serde(with = "serde_bytes")]
        name: Vec<u8>,
    },
    /// Returns `Bytes`: each name followed by NUL, sorted.
    ListXattrs {
        node: Node,
    },
    /// Takes a snapshot of all stripes at one instant. Requires read permission. Returns `Listing`.
    OpenListing {
        directory: DirectoryHandle,
    },
    /// Returns `Page`. The permission check is that of `OpenListing`, at the snapshot's instant.
    /// With `allows_newer`, a newer snapshot of the stripe may replace one that the shard has lost.
    ReadListing {
        listing: ListingId,
        cursor: ListingCursor,
        allows_newer: bool,
    },
    /// Returns `Status`.
    GetStatus {
        shard: ShardId,
    },
    /// Requires the `ACCESS_*` bits of `access`. Returns `FileState`.
    GetFileState {
        inode: InodeId,
        access: u16,
    },
    /// Extends `holder`'s locks on `shard`, and the holds on `inodes`, by one term. Returns
    /// `Done`, which proves nothing about a hold that had lapsed.
    RenewOpenLeases {
        shard: ShardId,
        holder: ClientId,
        inodes: Vec<InodeId>,
    },
    /// Returns `Activity`.
    GetActivity {
        shard: ShardId,
    },
    /// Returns `Location`.
    LocateDirectory {
        inode: InodeId,
    },
    /// Announces that `holder` uses a file that may have a writer. Returns `FileUse`. If the file
    /// has an exclusive lease, the owner shard first sends a `Notice`, and waits briefly for the report.
    UseFile {
        inode: InodeId,
        holder: ClientId,
        intent: FileIntent,
        /// The brief wait also applies to a holder that is known to be unresponsive, until its open
        /// lease has expired. That limits the rate of the sender's queries.
        awaits_unresponsive_holder: bool,
    },
    /// Answers the `Notice` with `tag`. Returns `Done`.
    ReportWrites {
        shard: ShardId,
        holder: ClientId,
        tag: u64,
        report: Option<WriteReport>,
    },
    /// Makes `shard` ask `holder` about `inode`. Returns `HolderProbed`, or gives `ESTALE` if
    /// `holder` is unresponsive or not connected.
    ProbeHolder {
        inode: InodeId,
        shard: ShardId,
        holder: ClientId,
    },
    FileLocks {
        inode: InodeId,
        query: Box<LockQuery>,
    },
    /// Returns `Bytes`: for each shard, the index of the server that leads it while all are up. Any of
    /// `shards` answers.
    GetPreferredLeaders {
        shards: ShardSet,
    },
    /// Returns `Done`.
    HoldFile {
        inode: InodeId,
        holder: ClientId,
        hold: FileHold,
    },
    /// Subscribes `holder` to the changes of `inodes` for `SUBSCRIPTION_TERM` plus an open lease
    /// term, or ends those of its subscriptions that have a lower `sequence`. Returns `Done`.
    SetSubscriptions {
        shard: ShardId,
        holder: ClientId,
        sequence: u64,
        inodes: Vec<InodeId>,
        is_subscribed: bool,
    },
    /// Sends `Notice::FileChanged` to the file's subscribers other than `holder`. Returns `Published`
    /// once each has confirmed it or has been unresponsive for the open lease term, or else
    /// `PublicationPending` after about one lease term.
    PublishChange {
        inode: InodeId,
        holder: ClientId,
        /// Covers the published writes and truncations. Other changes have none.
        min_size: Option<crate::MinSize>,
        /// That of `PublicationPending`, to continue its wait without a new notice.
        pending_tag: Option<u64>,
    },
    /// Answers the `Notice::FileChanged` with `tag`. Returns `Done`.
    ConfirmChange {
        inode: InodeId,
        holder: ClientId,
        tag: u64,
        /// The subscriber has no pages. Until its `SetSubscriptions` with a higher sequence, it needs
        /// no notice of the writes within the notice's `min_size`.
        size_only_sequence: Option<u64>,
    },
    Catalog(CatalogRequest),
    /// Runs the encoded `query` in a complete snapshot, on one of `shards`. It reads that shard alone:
    /// a directory's attributes or listing give `SnapshotStripe`, and a stat gives `Entry` unless the
    /// shard holds the file's inode. Gives `ESTALE` once the snapshot is deleted, and `EIO` if the
    /// shard has lost its part with a disk.
    AtSnapshot {
        snapshot: SnapshotEpoch,
        shards: ShardSet,
        /// A nested value could exhaust the decoder's stack.
        #[serde(with = "serde_bytes")]
        query: Vec<u8>,
    },
    /// Only within `AtSnapshot`. Returns `DiffPage`.
    Diff(Box<crate::DiffRequest>),
    Quota {
        shard: ShardId,
        query: Box<crate::QuotaQuery>,
    },
    /// Returns `Done` if the caller has the `ACCESS_*` bits of `access`. Any stripe of a directory answers.
    CheckAccess {
        node: Node,
        access: u16,
    },
    Purge {
        shard: ShardId,
        query: Box<crate::PurgeQuery>,
    },
    /// Records that `holder` had each inode open this many milliseconds ago. Returns `Done` once
    /// that is durable. With `tag`, it completes the answer to that `Notice::ReportUses`.
    ReportUses {
        shard: ShardId,
        holder: ClientId,
        uses: Vec<(InodeId, u32)>,
        tag: Option<u64>,
    },
    /// Returns `UsagePage`.
    ScanUsage {
        shard: ShardId,
        request: Box<crate::UsageScanRequest>,
    },
    /// From version 6 on. Full disks have just refused a flush of `inode`, as they have for the open lease
    /// term. The queries that recall the lease of `holder` give `ENOSPC`. Returns `Done`.
    ReportRefusedFlush {
        inode: InodeId,
        holder: ClientId,
    },
}

impl Query {
    /// Returns whether a timer on the shard waits for this query.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self,
            Self::ReportWrites { .. }
                | Self::RenewOpenLeases { .. }
                | Self::SetSubscriptions { .. }
                | Self::ConfirmChange { .. }
        )
    }

    /// Returns whether the query makes a change that users see, as opposed to one of leases or marks.
    pub fn is_change(&self) -> bool {
        match self {
            Self::Quota { query, .. } => matches!(**query, crate::QuotaQuery::SetLimits { .. }),
            Self::Catalog(request) => {
                !matches!(request, CatalogRequest::List | CatalogRequest::Await { .. })
            }
            _ => false,
        }
    }

    /// Returns the shards that can answer. Any one of them is sufficient.
    pub fn get_shards(&self) -> ShardSet {
        match self {
            Self::Lookup { parent, name, .. } | Self::Stat { parent, name } => {
                parent.get_entry_shards(name)
            }
            Self::GetPermissions { node: Node::Directory(directory) }
            | Self::CheckAccess { node: Node::Directory(directory), .. } => directory.shards,
            Self::GetXattr { node: Node::Directory(directory), name } if is_acl_xattr(name) => {
                directory.shards
            }
            Self::GetAttributes { node }
            | Self::GetPermissions { node }
            | Self::CheckAccess { node, .. }
            | Self::GetXattr { node, .. }
            | Self::ListXattrs { node } => node.get_owner_shards(),
            Self::ReadLink { file } => file.inode.get_owner_shard().into(),
            Self::OpenListing { directory } => Node::Directory(*directory).get_owner_shards(),
            Self::ReadListing { listing, .. } => listing.shard.into(),
            Self::GetFileState { inode, .. }
            | Self::UseFile { inode, .. }
            | Self::FileLocks { inode, .. }
            | Self::HoldFile { inode, .. }
            | Self::PublishChange { inode, .. }
            | Self::ConfirmChange { inode, .. }
            | Self::ReportRefusedFlush { inode, .. }
            | Self::LocateDirectory { inode } => inode.get_owner_shard().into(),
            Self::GetPreferredLeaders { shards } | Self::AtSnapshot { shards, .. } => *shards,
            Self::Diff(request) => request.shard.into(),
            Self::Catalog(_) => CATALOG_SHARD.into(),
            Self::GetStatus { shard }
            | Self::Quota { shard, .. }
            | Self::Purge { shard, .. }
            | Self::ReportUses { shard, .. }
            | Self::ScanUsage { shard, .. }
            | Self::GetActivity { shard }
            | Self::ProbeHolder { shard, .. }
            | Self::ReportWrites { shard, .. }
            | Self::SetSubscriptions { shard, .. }
            | Self::RenewOpenLeases { shard, .. } => (*shard).into(),
        }
    }
}

/// A directory's contents at one instant: `entries` plus the contents of each of `listings`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub attributes: Attributes,
    /// The entries of all small stripes, in the order of `Name`.
    pub entries: Vec<DirectoryEntry>,
    /// One snapshot for each large stripe. Release each with `ClientMessage::CloseListing`.
    pub listings: Vec<ListingId>,
}

/// What a successful query returns.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryOutput {
    /// If the entry is from the client's cache, `lease` holds the parent's permissions.
    Entry {
        node: Node,
        lease: Option<Permissions>,
    },
    Attributes(Attributes),
    Permissions(Permissions),
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
    Listing(Box<Listing>),
    Page {
        entries: Vec<DirectoryEntry>,
        is_last: bool,
    },
    Status(Box<ShardStatus>),
    FileState(Box<FileState>),
    Done,
    Activity(Box<Activity>),
    Location {
        directory: DirectoryHandle,
        parent: InodeId,
    },
    FileUse(Box<FileUse>),
    Lock(Option<FileLock>),
    LockWaits(Vec<LockWait>),
    Published {
        has_subscribers: bool,
    },
    PublicationPending {
        tag: u64,
    },
    HolderProbed {
        may_have_buffered_writes: bool,
    },
    Snapshots(Vec<Snapshot>),
    SnapshotStripe(Box<SnapshotStripe>),
    DiffPage(Box<crate::DiffPage>),
    Quotas(Vec<(crate::QuotaId, crate::Quota)>),
    AllowedSize(u64),
    Purge(Box<crate::PurgeOutput>),
    UsagePage(Box<crate::UsagePage>),
    /// The first appends that have been pending for [`crate::APPEND_STALL_TIME`].
    StalledAppends(Vec<crate::StoredAppend>),
}
