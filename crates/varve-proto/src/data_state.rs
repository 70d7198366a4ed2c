//! What a metadata server keeps about a regular file's data.
//!
//! # The protocol of file contents
//!
//! **Layout.** A file gets its layout at its first open: the client picks among the data servers that
//! are up and have space, from a random first one. A file that was never opened, or has been inline
//! since no data server was usable, has none, and costs nothing here. When one of these servers is
//! nearly full, the writer adds a *segment*: the units beyond the end of the file go to other servers.
//!
//! **Epochs.** Every request carries the inode's *data epoch* and its unconfirmed truncations. A data
//! server applies them durably before it serves that epoch, and refuses older epochs from then on.
//! Raising the epoch therefore fences late writes. It also lets a truncation return without waiting for
//! data servers.
//!
//! A file's epochs start at its creation time, and skip to the present time at their first change after
//! a shard's start. An object whose epoch its inode never had is from a history that a recovery or a
//! restore has discarded. It is cut to the file's size, or counts as lost if that history has made the
//! file shorter.
//!
//! The first overwrite of an exclusive lease starts an epoch, which takes one more commit, and so does
//! write-sharing. Each object records the epoch of its latest overwrite, and the time of the commit
//! that preceded it. If the inode never had one of them, the object gives `EIO` until fsck accepts it.
//! A crash leaves no such epoch, because the inode has each before a client uses it. A write-shared
//! file gets a barrier at its first commit after its shard's start, so that its objects are checked
//! first.
//!
//! **No writer.** A client reads the data servers, and then checks that the inode's *generation* is
//! unchanged. The inode's lease answers that check without a request.
//!
//! **The exclusive lease** comes with a create, a truncation or the first write, and is stored in the
//! inode. Its holder sends a batch of writes, which each data server answers once they are durable, and
//! then commits the size at the inode. The commit at `close` also releases the lease. When another
//! client wants to read or write, the metadata server recalls it. The holder answers at once, and again
//! after its flush. The 1.1 s count only while the server reads its clients. Taking it from an expired
//! holder raises the epoch, and truncates the objects to the committed size. That holder may resume
//! the lease for its buffered writes, until another client has had one or has truncated the file.
//!
//! A holder that only appends may answer a reader's recall with a flush instead, and keep the lease.
//! Its next overwrite starts an epoch, so data servers refuse a read that could mix with it.
//!
//! **Inline contents** are committed whole, with a revision that orders repeated commits. To move them,
//! the lease holder writes them to the data servers with its batch, whose commit removes them from the
//! inode. Until then, readers ignore the objects, and a fence truncates these to 0. A buffered write
//! reserves the data servers' space for that move, so a full shard may refuse it.
//!
//! **Write-sharing** starts when a client wants to write within a second of another's use. The metadata
//! server keeps no list of writers: any client may write in the current epoch. Data servers journal
//! each write and apply it once, however often it is repeated. The writer then commits its size and
//! time at the inode, and so does a reader that sees it first. An append first reserves its range at
//! the inode, which lists it as pending for readers. While a file has appenders, other writes reserve
//! theirs too, and wait for the appends that they overlap.
//!
//! A truncation, a new modification time and the end of sharing each raise the epoch behind a
//! *barrier*: no client uses the file until one has applied the epoch on all its data servers, and has
//! committed their sizes and times at the inode. Any client that meets a barrier completes it, so none
//! depends on the client that raised it. A call or repair that truncations have restarted twice makes
//! the metadata server defer further ones, for up to 2 s at a time. A repair defers the first
//! overwrites of leases too.
//!
//! **Lost disks.** Each commit stores its stripes' *disk versions*: the server's incarnation and
//! journal position. Later requests carry them, and a disk whose history lacks one refuses them. A
//! write is refused by any other incarnation than the inode's, so after a restart, the first writer
//! records the new one and raises the epoch.
//!
//! **Reclaim.** The last unlink puts the inode in a durable queue. A worker in each metadata server
//! reads the queue and waits one open lease term. It then closes each file that no node has renewed,
//! deletes its objects, and removes the inode. The same worker confirms epochs, and ends the sharing of
//! files that nobody uses.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    ClientId, CopyVersions, DATA_BLOCK_BYTES, DataCopy, DataEpoch, DataLayout, DataStripe,
    FileGeneration, InlineContents, InodeId, ObjectReference, QueueReason, RemovedCopy,
    SnapshotState, Timestamp, Truncation, WriteSummary, get_size_after_truncations,
};

/// Truncations that an inode keeps.
pub const MAX_TRUNCATION_COUNT: usize = 16;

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
    /// The file has no links and no open leases, and its objects may be gone.
    pub is_reclaiming: bool,
    /// A write-shared file has no bytes here.
    pub contents: InlineContents,
    pub lease: WriteLease,
    pub fencing: Fencing,
    pub snapshots: SnapshotState,
    /// See [`crate::Attributes::hole_bytes`]. No read depends on it. It is 0 after any uncounted write.
    pub hole_bytes: u64,
}

/// Who may write a file, and what those writers have reserved.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteLease {
    pub sharing: Sharing,
    /// Raised with each change of `epoch`, `sharing` or `barrier`, except by `ChangeCopies`. It
    /// identifies an exclusive lease and, with `Sharing::None`, the file's contents.
    pub generation: FileGeneration,
    /// That of the latest exclusive lease that ended without its holder's commit.
    pub aborted_generation: Option<FileGeneration>,
    /// Counts the calls of [`DataState::evict_holder`]. A client that sees it change checks its locks.
    pub eviction_count: u64,
    /// Writes up to this time do not change the modification time, which was set later.
    pub time_floor: Option<Timestamp>,
    /// The latest time of a committed write to the objects. It only grows, so an object that was
    /// overwritten with a later one shows that commits of this inode were discarded.
    pub committed_time: Timestamp,
    /// The end of the last range that an append reserved.
    pub reserved_size: u64,
    /// At most one for each client.
    pub pending_appends: Vec<PendingAppend>,
}

/// The epochs by which data servers refuse outdated requests, and apply truncations.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fencing {
    /// A data server that has applied an epoch refuses the requests of earlier ones.
    pub epoch: DataEpoch,
    /// An object of an earlier epoch is from a discarded file that had the same inode number.
    pub first_epoch: DataEpoch,
    /// Every in-sync copy has durably applied this epoch and its truncations.
    pub confirmed_epoch: DataEpoch,
    /// Confirmed truncations up to this epoch may be missing from `truncations`.
    pub forgotten_epoch: DataEpoch,
    /// The epochs above `confirmed_epoch` that [`DataState::skip_epochs`] has omitted.
    pub skipped_epochs: Vec<Range<DataEpoch>>,
    /// In file offsets, with increasing epochs and sizes: a truncation replaces all larger ones.
    pub truncations: Vec<Truncation>,
    pub barrier: Option<Barrier>,
}

/// The whole blocks that the writes of one commit touch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WrittenBlocks {
    /// Those within the old size, each of which may have been a hole. Negative for those that a punch has freed.
    pub overwritten_bytes: i64,
    pub appended_bytes: u64,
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
        let fencing = Fencing { epoch, first_epoch: epoch, ..Fencing::default() };
        Self { fencing, ..Self::default() }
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

    /// Follows a change from `old_size` to `size` that has written `blocks`. A truncation is taken to
    /// remove only holes.
    pub fn count_holes(&mut self, old_size: u64, size: u64, blocks: WrittenBlocks) {
        let [old_end, end] = [old_size, size].map(|size| size.next_multiple_of(DATA_BLOCK_BYTES));
        let kept_bytes = self.hole_bytes.saturating_sub(old_end.saturating_sub(end));
        let new_bytes = end.saturating_sub(old_end).saturating_sub(blocks.appended_bytes);
        self.hole_bytes = end.min(
            kept_bytes.saturating_sub_signed(blocks.overwritten_bytes).saturating_add(new_bytes),
        );
    }

    /// Archivers do not read a file without blocks, so one that may have been written keeps one.
    #[inline]
    pub fn get_reported_hole_bytes(&self, size: u64) -> u64 {
        if self.hole_bytes == 0 {
            return 0;
        }
        let is_unwritten = self.lease.sharing == Sharing::None
            && !self.is_inline()
            && self.copy_versions.is_empty();
        let min_bytes = if is_unwritten { 0 } else { DATA_BLOCK_BYTES };
        self.hole_bytes.min(size.next_multiple_of(DATA_BLOCK_BYTES).saturating_sub(min_bytes))
    }

    /// Returns a hash that changes with each committed write or truncation of a file of `size`.
    pub fn compute_content_digest(&self, size: u64) -> u64 {
        let content =
            (size, self.contents.revision, &self.copy_versions, self.fencing.truncations.last());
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
        } else if self.lease.sharing.is_shared() {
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
            epoch: self.fencing.epoch,
            truncations: self.get_unconfirmed_truncations().map(convert_truncation).collect(),
            confirmed_epoch: if copy.is_joining {
                DataEpoch(0)
            } else {
                self.fencing.confirmed_epoch
            },
            version: self.copy_versions.get_version(copy.get_id()),
            committed_time: self.lease.committed_time,
            is_leased: matches!(self.lease.sharing, Sharing::Exclusive(_)),
            foreign_epochs: std::iter::once(DataEpoch(0)..self.fencing.first_epoch)
                .chain(self.fencing.skipped_epochs.iter().cloned())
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

    /// Records the commit of `writes` in [`WriteLease::committed_time`].
    pub fn raise_committed_time(&mut self, writes: &WriteSummary) {
        if !writes.copy_versions.is_empty() {
            self.lease.committed_time = self.lease.committed_time.max(writes.time);
        }
    }

    /// Returns the truncations that a data server may not have applied yet.
    pub fn get_unconfirmed_truncations(&self) -> impl Iterator<Item = &Truncation> {
        self.fencing
            .truncations
            .iter()
            .filter(|truncation| truncation.epoch > self.fencing.confirmed_epoch)
    }

    /// Returns the offset from which bytes written in `epoch` have been truncated (`u64::MAX` if
    /// none have), or `None` if that is forgotten.
    pub fn get_surviving_size(&self, epoch: DataEpoch) -> Option<u64> {
        (epoch >= self.fencing.forgotten_epoch).then(|| {
            get_size_after_truncations(&self.fencing.truncations, epoch).unwrap_or(u64::MAX)
        })
    }

    pub fn set_sharing(&mut self, sharing: Sharing) {
        self.lease.sharing = sharing;
        if sharing.is_shared() {
            self.hole_bytes = 0;
        }
        self.may_differ |= sharing.is_shared() && self.layout.is_mirrored();
        self.lease.generation = self.lease.generation.get_next();
    }

    pub fn raise_epoch(&mut self) {
        self.fencing.epoch = self.fencing.epoch.get_next();
        self.lease.generation = self.lease.generation.get_next();
        if self.layout.is_empty() {
            self.fencing.confirmed_epoch = self.fencing.epoch;
        }
    }

    /// Starts an epoch behind `barrier`.
    pub fn raise_barrier(&mut self, barrier: Barrier) {
        assert!(self.lease.sharing.is_shared(), "a barrier requires a write-shared file");
        self.raise_epoch();
        self.fencing.barrier = self.fencing.barrier.max(Some(barrier));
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
        self.fencing.epoch = self.fencing.epoch.advance_to(min_epoch);
        if self.layout.is_empty() {
            self.fencing.confirmed_epoch = self.fencing.epoch;
        }
        self.fencing.skipped_epochs.retain(|epochs| epochs.end > self.fencing.confirmed_epoch);
        self.fencing.skipped_epochs.push(DataEpoch(published_epoch.0 + 1)..self.fencing.epoch);
        match (self.fencing.truncations.last_mut().filter(|it| it.epoch > published_epoch), size) {
            (Some(truncation), _) => truncation.epoch = self.fencing.epoch,
            (None, Some(size)) => self.record_truncation(size),
            (None, None) => {}
        }
    }

    /// Makes the current epoch, which must be new, discard the bytes from file offset `size` on.
    fn record_truncation(&mut self, size: u64) {
        // The objects of an inline file may hold the bytes of an unfinished move.
        let size = if self.is_inline() { 0 } else { size };
        self.fencing.truncations.retain(|truncation| truncation.size < size);
        self.lease.pending_appends.retain(|append| append.start < size);
        // A truncation beyond the start of a pending append is later, so its writer must learn of it.
        while self.fencing.truncations.len() >= MAX_TRUNCATION_COUNT
            && self.fencing.truncations[0].epoch <= self.fencing.confirmed_epoch
            && self
                .lease
                .pending_appends
                .iter()
                .all(|append| append.start >= self.fencing.truncations[0].size)
        {
            self.fencing.forgotten_epoch = self.fencing.truncations.remove(0).epoch;
        }
        self.fencing.truncations.push(Truncation { epoch: self.fencing.epoch, size });
        self.lease.reserved_size = self.lease.reserved_size.min(size);
        for (stripe_index, copy) in self.layout.list_copies() {
            if self.layout.get_object_size(stripe_index, size) == 0 {
                self.copy_versions.remove_version(copy.get_id());
            }
        }
    }

    /// Ends the exclusive lease, and fences the writes that its holder has not committed. Those
    /// beyond `committed_size` are discarded.
    pub fn abort_lease(&mut self, committed_size: u64) {
        self.hole_bytes = 0;
        self.lease.aborted_generation = Some(self.lease.generation);
        self.may_differ |= self.layout.is_mirrored();
        self.truncate_objects(committed_size);
        self.set_sharing(Sharing::None);
    }

    /// See [`crate::DataChange::InvalidateObjects`].
    pub fn invalidate_objects(&mut self, object_epoch: DataEpoch, committed_size: u64) {
        /// The other objects may be further ahead.
        const EPOCH_GAP: u64 = 1 << 32;
        let minimum = DataEpoch(object_epoch.0.saturating_add(EPOCH_GAP).min(u64::MAX / 2));
        self.fencing.epoch = self.fencing.epoch.advance_to(minimum);
        match self.lease.sharing {
            Sharing::Exclusive(_) => self.abort_lease(committed_size),
            _ => self.truncate_objects(committed_size),
        }
    }

    /// Fences `holder`, whose open lease has expired, and takes its exclusive lease.
    pub fn evict_holder(&mut self, holder: ClientId, committed_size: u64) {
        self.lease.eviction_count += 1;
        match self.lease.sharing {
            // Fails the holder's `AcquireLease`.
            Sharing::None => self.lease.generation = self.lease.generation.get_next(),
            Sharing::Exclusive(writer) if writer == holder => self.abort_lease(committed_size),
            Sharing::Exclusive(_) => {}
            Sharing::Shared | Sharing::SharedAppend | Sharing::Ending => self.raise_epoch(),
        }
    }

    /// Returns the time that a write must exceed to change the inode's `modify_time`.
    pub fn get_time_floor(&self, modify_time: Timestamp, change_time: Timestamp) -> Timestamp {
        self.lease.time_floor.unwrap_or(modify_time.min(change_time))
    }
}
