//! The operations on a regular file's [`DataState`]. `data_state.rs` describes the protocol.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    AttributeChanges, ClientId, CloneMethod, CopyChange, CopyId, CopyVersions, DataEpoch,
    DataServerId, DataState, FileGeneration, InlineContents, InodeId, LayoutProposal, LockRequest,
    SnapshotEpoch, Timestamp,
};

/// How long a `Query::SetSubscriptions` lasts, in its shard's serving time.
pub const SUBSCRIPTION_TERM: Duration = Duration::from_secs(60);
/// Inodes in one `RenewOpenLeases` or `SetSubscriptions`.
pub const MAX_RENEWAL_INODE_COUNT: usize = 4096;

/// Bytes in one [`DataChange::ReserveStoredAppend`].
pub const MAX_STORED_APPEND_BYTES: usize = 16 << 10;
/// Other clients finish an append once it has been pending for this long.
pub const APPEND_STALL_TIME: Duration = Duration::from_secs(1);

/// What another client needs to write an append in place of its holder.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppendContents {
    /// For the first unit, and for the second if the append reaches it.
    pub write_ids: [crate::WriteId; 2],
    pub bytes: bytes::Bytes,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredAppend {
    pub reservation: crate::PendingAppend,
    /// That of the reservation.
    pub epoch: DataEpoch,
    pub contents: AppendContents,
}

/// What a client needs to read and write a file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileState {
    pub size: u64,
    pub link_count: u32,
    pub modify_time: Timestamp,
    pub change_time: Timestamp,
    pub data: Option<DataState>,
}

/// The effect of any number of writes on their inode.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteSummary {
    /// The file has at least this size.
    pub size: u64,
    /// That of the latest write, on the writer's clock.
    pub time: Timestamp,
    pub copy_versions: CopyVersions,
}

impl WriteSummary {
    pub fn merge_summary(&mut self, other: &Self) {
        self.size = self.size.max(other.size);
        self.time = self.time.max(other.time);
        self.copy_versions.merge_versions(&other.copy_versions);
    }
}

/// A change to a regular file, at its owner shard. The permission check was that of the open. A reclaimed
/// file gives `ENOENT`. A state that differs from the one that the sender assumed gives `ESTALE`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DataChange {
    /// Creates the data state if there is none, and sets its layout if that is empty.
    Initialize { layout: LayoutProposal },
    /// Moves the units beyond the end of the file to the servers of `segment`, if the layout still
    /// has `revision`. The file of `generation` has no writer, or the sender is its writer. See
    /// [`crate::DataLayout::add_segment`]. Gives `ENOSPC` if there are too many segments.
    AddSegment {
        generation: FileGeneration,
        revision: u64,
        segment: LayoutProposal,
        written_end: u64,
    },
    /// Makes a file of `generation` writable. Returns `Leased` with an exclusive lease, or `Done`
    /// with `requires_sharing` or if another client has just used the file. It is then write-shared.
    /// An inline file gives `LeasedForMove` in place of `Done`.
    AcquireLease {
        holder: ClientId,
        generation: FileGeneration,
        /// As in `Truncate`. The sender reads the inode before it uses a lease of a later generation.
        content_digest: u64,
        is_append: bool,
        requires_sharing: bool,
    },
    /// Commits durable writes under the exclusive lease of `generation`. If there are writes and
    /// their `epoch` is old, it changes nothing and returns `StaleEpoch`.
    ///
    /// With `contents`, the writes are on no data server, and the file becomes or stays inline, or
    /// the result is `ContentsRefused`. Without, the writes include all bytes of an inline file.
    CommitExclusive {
        holder: ClientId,
        generation: FileGeneration,
        epoch: DataEpoch,
        writes: Option<WriteSummary>,
        blocks: crate::WrittenBlocks,
        contents: Option<Box<InlineContents>>,
        releases_lease: bool,
        /// The owner shard first subscribes `holder` to the file, as `Query::SetSubscriptions` does.
        subscription_sequence: Option<u64>,
    },
    /// See [`DataState::abort_lease`].
    AbortLease { holder: ClientId, generation: FileGeneration },
    /// Commits writes that all copies have, and ends the pending append of `holder` if its sequence
    /// is at most `append_sequence`. If there are writes and their `epoch` is old, it changes nothing
    /// and returns `StaleEpoch`.
    CommitShared {
        holder: ClientId,
        epoch: DataEpoch,
        writes: WriteSummary,
        append_sequence: u64,
        /// The sender has made `writes`, and not only read them. They advance the modification time.
        is_from_writer: bool,
    },
    /// Evicts the expired holder of the exclusive lease, or starts `Sharing::Ending`.
    EndWriting { generation: FileGeneration },
    /// Sets the size of a file that still has `generation`, and no shared write after
    /// `max_write_time`, so that a delayed request erases nothing. With `acquires_lease`, it may
    /// return `Leased`. Gives `EBUSY` if `MAX_TRUNCATION_COUNT` truncations are unconfirmed or
    /// follow a pending append, and `EAGAIN` during a [`FileHold::DeferTruncations`].
    Truncate {
        holder: ClientId,
        generation: FileGeneration,
        eviction_count: u64,
        /// Stands in for `generation` in a file without a writer, where a new time also raises that.
        content_digest: u64,
        max_write_time: Timestamp,
        size: u64,
        acquires_lease: bool,
    },
    /// Fences shared writes whose outcome is unknown.
    RaiseEpoch,
    /// States that all data servers of the layout have applied `epoch`, and hold `writes`.
    ConfirmEpoch { epoch: DataEpoch, writes: WriteSummary },
    /// Reserves `length` bytes at the end of a write-shared file, and returns `AppendReserved`.
    /// This ends the earlier append of `holder`. With `Sharing::Shared`, it only starts `SharedAppend`.
    /// Gives `EBUSY` while a `ReserveWrite` with `may_be_applied` leaves the end undecided.
    ReserveAppend { holder: ClientId, epoch: DataEpoch, sequence: u64, length: u64 },
    /// Orders a write of the range `start..end` with the appends of `Sharing::SharedAppend`. Gives
    /// `EBUSY` while an earlier one may overlap it. Later ones follow it, and the part beyond the size
    /// is pending like an append. This ends the earlier append of `holder`.
    ///
    /// With `may_be_applied`, a truncation may have erased an earlier attempt, so that the write does
    /// not extend the file. Later appends then wait for its commit.
    ReserveWrite {
        holder: ClientId,
        epoch: DataEpoch,
        sequence: u64,
        start: u64,
        end: u64,
        may_be_applied: bool,
    },
    /// Gives `EAGAIN` on a conflict with a lock whose holder's open lease is valid, or `EBUSY` if
    /// all such locks have a `LockQuery::BeginClose`. An unlock ignores `eviction_count`.
    SetLock { holder: ClientId, eviction_count: u64, request: LockRequest },
    /// Applies all `changes` and raises the epoch, if that is still `epoch`. The generation stays.
    ChangeCopies { epoch: DataEpoch, changes: Vec<CopyChange> },
    /// States that in `epoch`, which must be current, each copy came to cover its primary, with at
    /// most `versions`. Makes joining copies in sync, and clears `may_differ` unless the file is
    /// write-shared.
    FinishRepair { epoch: DataEpoch, versions: CopyVersions },
    /// States that the objects of removed `copies` were deleted in `epoch`, which must be current.
    ForgetCopies { epoch: DataEpoch, copies: Vec<CopyId> },
    /// Sets the file's own copy count, which requires its owner, or with `is_default` the cluster's,
    /// which requires root.
    SetCopyCount { copy_count: u8, is_default: bool },
    /// Like `Change::SetAttributes` with a modification time, which also replaces the times of the
    /// sender's buffered writes, up to `write_time`. Returns `TimeReplaced` if the file has an
    /// exclusive lease.
    SetAttributes { changes: Box<AttributeChanges>, write_time: Timestamp },
    /// Like `RaiseEpoch`, behind a barrier, which commits what a failed write has left.
    RaiseBarrier,
    /// Like `AcquireLease`, but returns `Leased` even if other clients are using the file, and keeps
    /// the setuid and setgid bits.
    AcquirePageLease { holder: ClientId, generation: FileGeneration },
    /// Like `Truncate` by the holder of the exclusive lease of `generation`, but returns `Leased`
    /// even if other clients are using the file.
    TruncateUnderLease { holder: ClientId, generation: FileGeneration, size: u64 },
    /// Discards the bytes that the objects have beyond the size of a file that still has
    /// `generation` and no writer. Requires root.
    TrimObjects { generation: FileGeneration },
    /// States that an object has `epoch`, which the inode has not reached. The inode skips it, so
    /// that changed objects count as lost until the file is truncated to 0. Requires root.
    InvalidateObjects { epoch: DataEpoch },
    /// Precedes the first write under the exclusive lease of `generation` that leaves a hole beyond
    /// the size. It may start an epoch: see [`DataState::skip_epochs`]. The generation stays.
    PrepareHole { holder: ClientId, generation: FileGeneration },
    /// Like `PrepareHole`, for the first write below the size. It always starts an epoch, by which the
    /// objects recognize that write if the inode later returns to an earlier state. Gives `EAGAIN` if
    /// the file's copies are being repaired during a [`FileHold::DeferTruncations`].
    PrepareOverwrite { holder: ClientId, generation: FileGeneration },
    /// Gives up the range before `end` that a refused write has reserved, and raises a barrier. If a
    /// later range would then follow a hole, it renews the reservation instead, and gives `EBUSY`.
    CancelReservation { holder: ClientId, sequence: u64, end: u64, is_append: bool },
    /// Fixes the contents that the latest snapshot gets, and raises the file's [`crate::WriterFence`].
    /// Gives `EBUSY` while an append from before the cut is pending, or while an exclusive lease
    /// from before the cut lasts, unless that has `unresponsive_generation`.
    SealContents { unresponsive_generation: Option<FileGeneration> },
    /// Gives the file a [`crate::PendingClone`], whose open lease `holder` then has. If no snapshot
    /// needs one, it clears the frozen size instead. Gives `EBUSY` until a write-shared file is sealed.
    /// The clone may be of other bytes than `offsets`, which the sender is about to change.
    BeginClone { holder: ClientId, method: CloneMethod, offsets: Range<u64> },
    /// States that the pending `clone` has its bytes below `size`, at `versions`. For a copy,
    /// this thaws them and raises the epoch.
    FinishClone { clone: InodeId, size: u64, versions: CopyVersions },
    /// From version 6 on. Like [`ReclaimStep::Abandon`], sent by the file's creator after its last close.
    AbandonTemporaryFile,
    /// From version 6 on. Like `AbortLease`, by a holder that has discarded writes which had returned.
    DiscardWrites { holder: ClientId, generation: FileGeneration },
    /// From version 6 on. Returns `WriteLoss` and marks that as reported, or `Done` if no lease has been
    /// lost since the file was last truncated to 0.
    ReportWriteLoss,
    /// From version 6 on. Like `ReserveAppend`. The owner shard keeps `contents` in memory while the
    /// append is pending, so that other clients can finish it.
    ReserveStoredAppend {
        holder: ClientId,
        epoch: DataEpoch,
        sequence: u64,
        contents: Box<AppendContents>,
    },
    /// From version 6 on. Sets the count of holes of a file that still has `generation` and no writer.
    /// Requires root.
    RecordHoles { generation: FileGeneration, hole_bytes: u64 },
    /// From version 6 on. Like `TruncateUnderLease`, of bytes whose call has not returned and is refused.
    /// The snapshots that wait for the lease's end do not get them.
    UndoExtension { holder: ClientId, generation: FileGeneration, size: u64 },
    /// From version 6 on. Gives `holder` a new exclusive lease if its expired one of `generation` was taken,
    /// and no client has had a lease or truncated the file since. The release withdraws the `WriteLoss`.
    /// A repetition returns `Done` in place of `Leased`.
    ResumeLease { holder: ClientId, generation: FileGeneration },
    /// From version 6 on. Clears the setuid and setgid bits that a write by the caller would clear.
    ClearSetIdBits,
}

/// An exclusive lease whose buffered writes, if it had any, are not durable.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostLease {
    /// `None` if this also stands for an earlier loss that nobody has reported.
    pub holder: Option<ClientId>,
    pub generation: FileGeneration,
    /// See [`DataState::compute_content_digest`]. A holder that returns may commit and expire again.
    pub content_digest: u64,
}

impl LostLease {
    /// Returns the exclusive lease of a file of `size`, if it has one.
    pub fn from_state(data: &DataState, size: u64) -> Option<Self> {
        let crate::Sharing::Exclusive(holder) = data.lease.sharing else { return None };
        let content_digest = data.compute_content_digest(size);
        Some(Self { holder: Some(holder), generation: data.lease.generation, content_digest })
    }
}

/// What a client is about to do with a file that has a writer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileIntent {
    Stat,
    Read,
    Write,
    /// Like `Read`, of bytes below `end`. A holder that only appends may keep its lease.
    ReadBelow {
        end: u64,
    },
    /// Like `Write`, by a client that keeps appending. It needs write-sharing only beside other writers.
    KeepAppending,
}

impl FileIntent {
    pub fn is_write(self) -> bool {
        matches!(self, Self::Write | Self::KeepAppending)
    }
}

/// What a running call asks the file's owner shard to wait for. The owner shard stores only a claim durably.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileHold {
    /// Extends the sender's pending append, which waits for `server`, by one open lease term. Gives
    /// `ESTALE` if it has expired, or if only the sender cannot reach that server.
    RenewAppend { server: DataServerId },
    /// Asks the owner shard to refuse truncations for `duration`, because they keep restarting a call.
    /// With `is_truncation`, that call is the sender's own truncation, which is then accepted.
    DeferTruncations { duration: Duration, is_truncation: bool },
    /// From version 6 on. Holds nothing, and returns `StalledAppends`.
    ListStalledAppends,
    /// From version 6 on.
    Claim(crate::FileClaim, crate::ClaimAction),
}

/// The reply to `Query::UseFile`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileUse {
    /// As it was before the holder of an exclusive lease was notified.
    pub state: FileState,
    /// The holder of the exclusive lease has expired, or the file need not be write-shared any
    /// longer. The client sends `DataChange::EndWriting`.
    pub can_end_writing: bool,
    /// The holder has not answered a notice in time. In a write-shared file, the holder of a
    /// [`StoredAppend`] has not finished it in time, and this client is asked to.
    pub is_holder_unresponsive: bool,
    /// It has also sent nothing for the open lease term, so the client may read the committed bytes.
    pub is_holder_expired: bool,
    /// The holder's answer, if it gave one in time and still had the lease.
    pub report: Option<WriteReport>,
}

/// The size and the time of the last write under the exclusive lease of `generation`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteReport {
    pub generation: FileGeneration,
    pub size: u64,
    pub time: Timestamp,
    /// That includes the pages that its kernel may have dirtied.
    pub has_buffered_writes: bool,
}

/// Why a file is in its owner shard's queue of background work.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueueReason {
    /// It has no links, so its objects are to be deleted.
    Unlinked,
    /// A truncation is unconfirmed.
    Truncation,
    /// It is write-shared, which ends when the writes have stopped.
    WriteShared,
    /// A stripe has too few in-sync copies.
    MissingCopy,
    /// A stripe has too many copies, as during a move.
    ExtraCopy,
    /// It has `DataState::may_differ`.
    Comparison,
    /// The object of a removed copy is to be deleted.
    RemovedCopy,
    /// Both `Unlinked` and `MissingCopy`. Such a file may stay open for long.
    UnlinkedMissingCopy,
    /// It is to be reclaimed once no snapshot has an epoch in `first_epoch..end_epoch`. The flags add
    /// `Comparison` and `RemovedCopy`, which a dead server can delay for long.
    Retained {
        first_epoch: SnapshotEpoch,
        end_epoch: SnapshotEpoch,
        byte_count: u64,
        may_differ: bool,
        has_removed_copy: bool,
    },
    /// It has never had a link, and may get one.
    Linkable,
}

impl QueueReason {
    pub fn is_unlinked(self) -> bool {
        matches!(self, Self::Unlinked | Self::UnlinkedMissingCopy | Self::Retained { .. })
    }

    pub fn is_degraded(self) -> bool {
        matches!(self, Self::MissingCopy | Self::UnlinkedMissingCopy)
    }
}

/// From a file's owner shard to one client. It is lost if the client is not connected.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The client commits its writes, releases its exclusive lease of `generation`, and then sends
    /// `Query::ReportWrites` with `tag`. With a `read_end`, it may instead keep the lease and send a
    /// report, once the bytes below that offset are committed and cannot change in the present epoch.
    RecallLease { inode: InodeId, generation: FileGeneration, tag: u64, read_end: Option<u64> },
    /// The client sends `Query::ReportWrites` with `tag` at once.
    /// With `may_have_subscribers`, the holder's next write sends `Query::PublishChange`.
    RequestReport { inode: InodeId, tag: u64, may_have_subscribers: bool },
    /// The shard sends no `RequestReport` until the next contact, so any file may get a subscriber.
    DeclaredUnresponsive,
    /// The subscriber refreshes its kernel's size and pages, and sends `Query::ConfirmChange`.
    /// With `min_size`, only writes have changed the file since the previous notice.
    FileChanged { inode: InodeId, tag: u64, min_size: Option<MinSize> },
    /// A byte limit exists, so the client extends a file only after a `QuotaQuery::ReserveSize`.
    ByteLimits,
    /// The client sends its open files and unreported uses in `Query::ReportUses`, the last with `tag`.
    ReportUses { tag: u64 },
    /// An administrator has evicted the client. It is the last message of the channel.
    Evicted,
}

/// A size that a file has reached. Only a later epoch can lower it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MinSize {
    pub epoch: DataEpoch,
    pub size: u64,
}

/// What a shard's worker does to a file that has had no link for one open lease term.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReclaimStep {
    /// Unless the file is held, closes it to all clients, so that its objects may be deleted. A file
    /// without objects is removed at once.
    Begin,
    /// Removes the inode of a file whose objects are deleted.
    Finish,
    /// Unless the file is held, ends its right to get a first link. `Begin` cannot do that: the file may
    /// have been linked, opened and unlinked since its entry was read.
    Abandon,
}

/// The result of one [`ReclaimStep`] on several files.
#[derive(Debug, Default)]
pub struct ReclaimBatch {
    /// The files for which the step must be repeated shortly.
    pub pending_inodes: Vec<InodeId>,
    /// The closed files, whose objects remain.
    pub closed_files: Vec<(InodeId, DataState)>,
}
