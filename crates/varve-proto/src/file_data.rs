//! What a metadata server keeps about a regular file's data, and the operations on it.
//! `docs/data.md` describes the protocol.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    AttributeChanges, ClientId, CopyChange, CopyId, CopyVersions, DataCopy, DataEpoch, DataLayout,
    DataServerId, DataStripe, FileGeneration, InlineContents, InodeId, LayoutProposal, LockRequest,
    ObjectReference, RemovedCopy, Timestamp, Truncation, get_size_after_truncations,
};

/// Truncations that an inode keeps.
pub const MAX_TRUNCATION_COUNT: usize = 16;
/// How long a `Query::SetSubscriptions` lasts, in its shard's serving time.
pub const SUBSCRIPTION_TERM: Duration = Duration::from_secs(60);
/// Inodes in one `RenewOpenLeases` or `SetSubscriptions`.
pub const MAX_RENEWAL_INODE_COUNT: usize = 4096;

/// Which clients may write a file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sharing {
    /// No client. The inode's size and times are exact.
    #[default]
    None,
    /// The holder of the exclusive lease, which buffers its writes.
    Exclusive(ClientId),
    /// Any client, directly on the data servers, whose objects then determine size and times.
    Shared,
    /// Like `Shared`, and clients may reserve appends, which readers must wait for.
    SharedAppend,
    /// No client. The confirmation of the current epoch commits the shared writes, and leads to
    /// `None`.
    Ending,
}

impl Sharing {
    /// Returns whether the data servers may have acknowledged writes that the inode lacks.
    pub fn is_shared(self) -> bool {
        matches!(self, Self::Shared | Self::SharedAppend | Self::Ending)
    }
}

/// Forbids the use of a write-shared file until all its data servers have applied the current
/// epoch. Every request of an earlier epoch therefore precedes every request of this one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Barrier {
    KeepsWriteTimes,
    /// The inode's modification time was set, and replaces the times of the earlier writes.
    ReplacesWriteTimes,
}

/// The data state of a regular file. A file has none until it is first opened.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataState {
    pub layout: DataLayout,
    /// The copies that hold committed bytes.
    pub copy_versions: CopyVersions,
    pub removed_copies: Vec<RemovedCopy>,
    /// A write may have reached only some in-sync copies, so a read must make them equal.
    pub may_differ: bool,
    /// Only format 4 sets it, and nothing reads it.
    pub promoted_copies: Vec<CopyId>,
    /// A data server that has applied an epoch refuses the requests of earlier ones.
    pub epoch: DataEpoch,
    /// Every in-sync copy has durably applied this epoch and its truncations.
    pub confirmed_epoch: DataEpoch,
    /// Confirmed truncations up to this epoch may be missing from `truncations`.
    pub forgotten_epoch: DataEpoch,
    /// In file offsets, with increasing epochs and sizes: a truncation replaces all larger ones.
    pub truncations: Vec<Truncation>,
    /// The end of the last range that an append reserved.
    pub reserved_size: u64,
    /// At most one for each client.
    pub pending_appends: Vec<PendingAppend>,
    /// The file has no links and no open leases, and its objects may be gone.
    pub is_reclaiming: bool,
    pub sharing: Sharing,
    pub barrier: Option<Barrier>,
    /// Raised with each change of `epoch`, `sharing` or `barrier`, except by `ChangeCopies`. It
    /// identifies an exclusive lease and, with `Sharing::None`, the file's contents.
    pub generation: FileGeneration,
    /// Writes up to this time do not change the modification time, which was set later.
    pub time_floor: Option<Timestamp>,
    /// Only formats 1 to 3 set it, and nothing reads it.
    pub mapping_holder: Option<ClientId>,
    /// Counts the calls of [`Self::evict_holder`]. A client that sees it change checks its locks.
    pub eviction_count: u64,
    /// That of the latest exclusive lease that ended without its holder's commit.
    pub aborted_generation: Option<FileGeneration>,
    /// A write-shared file has no bytes here.
    pub contents: InlineContents,
    /// An object of an earlier epoch is from a discarded file that had the same inode number.
    pub first_epoch: DataEpoch,
    /// The epochs above `confirmed_epoch` that [`Self::skip_epochs`] has omitted.
    pub skipped_epochs: Vec<Range<DataEpoch>>,
}

/// A range that an append has reserved and may not have written yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PendingAppend {
    pub holder: ClientId,
    pub sequence: u64,
    pub start: u64,
}

impl DataState {
    /// Returns the state of an empty file without a layout, whose epochs start at `time`.
    pub fn new(time: Timestamp) -> Self {
        let epoch = DataEpoch::from_time(time);
        Self { epoch, first_epoch: epoch, ..Self::default() }
    }

    /// Returns whether the inode holds the file's contents.
    pub fn is_inline(&self) -> bool {
        !self.contents.bytes.is_empty()
    }

    /// Returns whether a file of the committed `size` has its contents on data servers. It then
    /// keeps them there until it is truncated to 0.
    pub fn uses_objects(&self, size: u64) -> bool {
        size > 0 && !self.is_inline()
    }

    /// Returns the file offset up to which a new segment must keep the units of a file of `size`.
    pub fn get_object_end(&self, size: u64) -> u64 {
        if self.is_inline() { 0 } else { size }
    }

    /// Returns a hash that changes with each committed write or truncation of a file of `size`.
    pub fn compute_content_digest(&self, size: u64) -> u64 {
        let content = (size, self.contents.revision, &self.copy_versions, self.truncations.last());
        xxhash_rust::xxh3::xxh3_64(&crate::codec::encode_value(&content))
    }

    /// Returns the most urgent background work that the file needs while it has links.
    pub fn get_queue_reason(&self) -> Option<QueueReason> {
        let stripes = &self.layout.stripes;
        let copy_count = usize::from(self.layout.get_copy_count());
        let lacks_copy = |stripe: &DataStripe| stripe.list_in_sync_copies().count() < copy_count;
        if stripes.iter().any(lacks_copy) {
            Some(QueueReason::MissingCopy)
        } else if stripes.iter().any(|stripe| stripe.copies.len() > copy_count) {
            Some(QueueReason::ExtraCopy)
        } else if self.sharing.is_shared() {
            Some(QueueReason::WriteShared)
        } else if self.may_differ {
            Some(QueueReason::Comparison)
        } else if self.get_unconfirmed_truncations().next().is_some() {
            Some(QueueReason::Truncation)
        } else {
            (!self.removed_copies.is_empty()).then_some(QueueReason::RemovedCopy)
        }
    }

    /// Returns the reference of the object of `copy`, which belongs to stripe `stripe_index`.
    pub fn locate_copy(
        &self,
        inode: InodeId,
        stripe_index: usize,
        copy: &DataCopy,
    ) -> ObjectReference {
        let convert_truncation = |truncation: &Truncation| Truncation {
            size: self.layout.get_object_size(stripe_index, truncation.size),
            ..*truncation
        };
        ObjectReference {
            id: copy.get_id().to_object_id(inode),
            incarnation: Some(copy.incarnation),
            is_joining: copy.is_joining,
            epoch: self.epoch,
            truncations: self.get_unconfirmed_truncations().map(convert_truncation).collect(),
            confirmed_epoch: if copy.is_joining { DataEpoch(0) } else { self.confirmed_epoch },
            version: self.copy_versions.get_version(copy.get_id()),
            foreign_epochs: std::iter::once(DataEpoch(0)..self.first_epoch)
                .chain(self.skipped_epochs.iter().cloned())
                .collect(),
        }
    }

    /// Raises the disk versions of the listed copies to those in `versions`.
    pub fn commit_versions(&mut self, versions: &CopyVersions) {
        for &(copy, version) in versions.list_versions() {
            if self.layout.find_copy(copy).is_some() {
                self.copy_versions.raise_version(copy, version);
            }
        }
    }

    /// Returns the truncations that a data server may not have applied yet.
    pub fn get_unconfirmed_truncations(&self) -> impl Iterator<Item = &Truncation> {
        self.truncations.iter().filter(|truncation| truncation.epoch > self.confirmed_epoch)
    }

    /// Returns the offset from which bytes written in `epoch` have been truncated (`u64::MAX` if
    /// none have), or `None` if that is forgotten.
    pub fn get_surviving_size(&self, epoch: DataEpoch) -> Option<u64> {
        (epoch >= self.forgotten_epoch)
            .then(|| get_size_after_truncations(&self.truncations, epoch).unwrap_or(u64::MAX))
    }

    pub fn set_sharing(&mut self, sharing: Sharing) {
        self.sharing = sharing;
        self.may_differ |= sharing.is_shared() && self.layout.is_mirrored();
        self.generation = self.generation.get_next();
    }

    pub fn raise_epoch(&mut self) {
        self.epoch = self.epoch.get_next();
        self.generation = self.generation.get_next();
        if self.layout.is_empty() {
            self.confirmed_epoch = self.epoch;
        }
    }

    /// Starts an epoch behind `barrier`.
    pub fn raise_barrier(&mut self, barrier: Barrier) {
        assert!(self.sharing.is_shared(), "a barrier requires a write-shared file");
        self.raise_epoch();
        self.barrier = self.barrier.max(Some(barrier));
    }

    /// Starts an epoch in which the objects' bytes from file offset `size` on are discarded.
    pub fn truncate_objects(&mut self, size: u64) {
        self.raise_epoch();
        self.record_truncation(size);
    }

    /// Replaces the epochs after `published_epoch` by one of at least `min_epoch`, which truncates
    /// the objects to `size`.
    ///
    /// A recovery or a restored disk may have discarded changes of the inode that its objects still
    /// have. Their epochs must not be used again, and their bytes must not appear in a hole.
    pub fn skip_epochs(
        &mut self,
        published_epoch: DataEpoch,
        min_epoch: DataEpoch,
        size: Option<u64>,
    ) {
        self.epoch = self.epoch.advance_to(min_epoch);
        if self.layout.is_empty() {
            self.confirmed_epoch = self.epoch;
        }
        self.skipped_epochs.retain(|epochs| epochs.end > self.confirmed_epoch);
        self.skipped_epochs.push(DataEpoch(published_epoch.0 + 1)..self.epoch);
        match (self.truncations.last_mut().filter(|it| it.epoch > published_epoch), size) {
            (Some(truncation), _) => truncation.epoch = self.epoch,
            (None, Some(size)) => self.record_truncation(size),
            (None, None) => {}
        }
    }

    /// Makes the current epoch, which must be new, discard the bytes from file offset `size` on.
    fn record_truncation(&mut self, size: u64) {
        // The objects of an inline file may hold the bytes of an unfinished move.
        let size = if self.is_inline() { 0 } else { size };
        self.truncations.retain(|truncation| truncation.size < size);
        self.pending_appends.retain(|append| append.start < size);
        // A truncation beyond the start of a pending append is later, so its writer must learn of it.
        while self.truncations.len() >= MAX_TRUNCATION_COUNT
            && self.truncations[0].epoch <= self.confirmed_epoch
            && self.pending_appends.iter().all(|append| append.start >= self.truncations[0].size)
        {
            self.forgotten_epoch = self.truncations.remove(0).epoch;
        }
        self.truncations.push(Truncation { epoch: self.epoch, size });
        self.reserved_size = self.reserved_size.min(size);
        for (stripe_index, copy) in self.layout.list_copies() {
            if self.layout.get_object_size(stripe_index, size) == 0 {
                self.copy_versions.remove_version(copy.get_id());
            }
        }
    }

    /// Ends the exclusive lease, and fences the writes that its holder has not committed. Those
    /// beyond `committed_size` are discarded.
    pub fn abort_lease(&mut self, committed_size: u64) {
        self.aborted_generation = Some(self.generation);
        self.may_differ |= self.layout.is_mirrored();
        self.truncate_objects(committed_size);
        self.set_sharing(Sharing::None);
    }

    /// See [`DataChange::InvalidateObjects`].
    pub fn invalidate_objects(&mut self, object_epoch: DataEpoch, committed_size: u64) {
        /// The other objects may be further ahead.
        const EPOCH_GAP: u64 = 1 << 32;
        let minimum = DataEpoch(object_epoch.0.saturating_add(EPOCH_GAP).min(u64::MAX / 2));
        self.epoch = self.epoch.advance_to(minimum);
        match self.sharing {
            Sharing::Exclusive(_) => self.abort_lease(committed_size),
            _ => self.truncate_objects(committed_size),
        }
    }

    /// Fences `holder`, whose open lease has expired, and takes its exclusive lease.
    pub fn evict_holder(&mut self, holder: ClientId, committed_size: u64) {
        self.eviction_count += 1;
        match self.sharing {
            // Fails the holder's `AcquireLease`.
            Sharing::None => self.generation = self.generation.get_next(),
            Sharing::Exclusive(writer) if writer == holder => self.abort_lease(committed_size),
            Sharing::Exclusive(_) => {}
            Sharing::Shared | Sharing::SharedAppend | Sharing::Ending => self.raise_epoch(),
        }
    }

    /// Returns the time that a write must exceed to change the inode's `modify_time`.
    pub fn get_time_floor(&self, modify_time: Timestamp, change_time: Timestamp) -> Timestamp {
        self.time_floor.unwrap_or(modify_time.min(change_time))
    }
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
    /// [`DataLayout::add_segment`]. Gives `ENOSPC` if there are too many segments.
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
        contents: Option<Box<InlineContents>>,
        releases_lease: bool,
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
}

/// What a client is about to do with a file that has a writer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileIntent {
    Stat,
    Read,
    Write,
}

/// What a running call asks the file's owner shard to wait for. The owner shard does not store it durably.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileHold {
    /// Extends the sender's pending append, which waits for `server`, by one open lease term. Gives
    /// `ESTALE` if it has expired, or if only the sender cannot reach that server.
    RenewAppend { server: DataServerId },
    /// Asks the owner shard to refuse truncations for `duration`, because they keep restarting a call.
    /// With `is_truncation`, that call is the sender's own truncation, which is then accepted.
    DeferTruncations { duration: Duration, is_truncation: bool },
}

/// The reply to `Query::UseFile`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileUse {
    /// As it was before the holder of an exclusive lease was notified.
    pub state: FileState,
    /// The holder of the exclusive lease has expired, or the file need not be write-shared any
    /// longer. The client sends `DataChange::EndWriting`.
    pub can_end_writing: bool,
    /// The holder has not answered a notice in time.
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
}

impl QueueReason {
    pub fn is_unlinked(self) -> bool {
        matches!(self, Self::Unlinked | Self::UnlinkedMissingCopy)
    }

    pub fn is_degraded(self) -> bool {
        matches!(self, Self::MissingCopy | Self::UnlinkedMissingCopy)
    }
}

/// From a file's owner shard to one client. It is lost if the client is not connected.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The client commits its writes, releases its exclusive lease of `generation`, and then sends
    /// `Query::ReportWrites` with `tag`.
    RecallLease { inode: InodeId, generation: FileGeneration, tag: u64 },
    /// The client sends `Query::ReportWrites` with `tag` at once.
    /// With `may_have_subscribers`, the holder's next write sends `Query::PublishChange`.
    RequestReport { inode: InodeId, tag: u64, may_have_subscribers: bool },
    /// The shard sends no `RequestReport` until the next contact, so any file may get a subscriber.
    DeclaredUnresponsive,
    /// The subscriber refreshes its kernel's size and pages, and sends `Query::ConfirmChange`.
    FileChanged { inode: InodeId, tag: u64 },
}

/// What a shard's worker does to a file that has had no link for one open lease term.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReclaimStep {
    /// Unless the file is held, closes it to all clients, so that its objects may be deleted. A file
    /// without objects is removed at once.
    Begin,
    /// Removes the inode of a file whose objects are deleted.
    Finish,
}

/// The result of one [`ReclaimStep`] on several files.
#[derive(Debug, Default)]
pub struct ReclaimBatch {
    /// The files for which the step must be repeated shortly.
    pub pending_inodes: Vec<InodeId>,
    /// The closed files, whose objects remain.
    pub closed_files: Vec<(InodeId, DataState)>,
}
