//! What a metadata server keeps about a regular file's data, and the operations on it.

use serde::{Deserialize, Serialize};

use crate::{
    ClientId, DataLayout, FileLock, InodeId, LockRequest, StripeVersions, Timestamp, Truncation,
    get_size_after_truncations,
};

/// Truncations that an inode keeps.
pub const MAX_TRUNCATION_COUNT: usize = 16;
/// Inodes in one `RenewOpenLeases`.
pub const MAX_RENEWAL_INODE_COUNT: usize = 4096;

/// The data state of a regular file. A file has none until it is first opened.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataState {
    pub layout: DataLayout,
    /// The stripes whose object a committed write has created.
    pub written_stripes: StripeVersions,
    /// Incremented by each truncation.
    pub epoch: u64,
    /// Every data server of the layout has durably applied the truncations up to this epoch.
    pub confirmed_epoch: u64,
    /// Confirmed truncations up to this epoch may be missing from `truncations`.
    pub forgotten_epoch: u64,
    /// In file offsets, with increasing epochs and sizes: a cut replaces all larger ones.
    pub truncations: Vec<Truncation>,
    /// The end of the last range that an append reserved.
    pub reserved_size: u64,
    /// At most one for each client.
    pub pending_appends: Vec<PendingAppend>,
    pub locks: Vec<FileLock>,
    /// The file has no links and no holds, and its objects may be gone.
    pub is_reclaiming: bool,
}

/// A range that contains all of one client's reserved and uncommitted appends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PendingAppend {
    pub holder: ClientId,
    pub start: u64,
    pub end: u64,
}

impl DataState {
    /// Returns the offset below which no client but `reader` has an append in flight. Such an
    /// append would read as zeros. Within an epoch, an earlier result stays valid.
    pub fn get_readable_size(&self, reader: ClientId, file_size: u64) -> u64 {
        let foreign_appends = self.pending_appends.iter().filter(|append| append.holder != reader);
        foreign_appends.map(|append| append.start).fold(file_size.max(self.reserved_size), u64::min)
    }

    /// Returns the truncations that a data server may not have applied yet.
    pub fn get_unconfirmed_truncations(&self) -> impl Iterator<Item = &Truncation> {
        self.truncations.iter().filter(|cut| cut.epoch > self.confirmed_epoch)
    }

    /// Returns the offset from which bytes written in `epoch` have been cut (`u64::MAX` if none
    /// have), or `None` if that is forgotten.
    pub fn get_surviving_size(&self, epoch: u64) -> Option<u64> {
        (epoch >= self.forgotten_epoch)
            .then(|| get_size_after_truncations(&self.truncations, epoch).unwrap_or(u64::MAX))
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

/// A change to a regular file, at its home. The permission check was that of
/// the open. A reclaimed file gives `ENOENT`, and an old `epoch` gives `ESTALE`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DataChange {
    /// Creates the data state if there is none, and sets its layout if that is empty.
    Initialize { layout: DataLayout },
    /// Raises the size to at least `size`, adds `written_stripes`, and sets the modification time.
    /// The appends of `holder` below `append_end` are no longer pending.
    CommitSize {
        epoch: u64,
        size: u64,
        written_stripes: StripeVersions,
        holder: ClientId,
        append_end: u64,
    },
    /// Starts a new epoch. Gives `EBUSY` if `MAX_TRUNCATION_COUNT` truncations are unconfirmed.
    Truncate { size: u64 },
    /// States that all data servers of the layout have applied the truncations up to `epoch`.
    ConfirmTruncations { epoch: u64 },
    /// Reserves `length` bytes at the end of the file, and at or after `minimum_offset`.
    ReserveAppend { epoch: u64, minimum_offset: u64, length: u64, holder: ClientId },
    /// Gives `EAGAIN` on a conflict with a lock whose holder still holds the file.
    SetLock { holder: ClientId, request: LockRequest },
    /// Closes a file without links to all holders, so that its objects may be deleted. Gives
    /// `EBUSY` while a renewal holds it. The sender has waited one term since the last unlink.
    BeginReclaim,
    /// Removes the inode of a file whose objects are deleted.
    FinishReclaim,
}

/// Why a file is in its home server's queue of background work.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueueReason {
    /// It has no links, so its objects are to be deleted.
    Unlinked,
    /// It has unconfirmed truncations.
    Truncation,
}

/// From a file's home to one client. It is lost if the client is not connected.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The client commits its writes, releases its exclusive lease of `generation`, and then sends
    /// `Query::ReportWrites` with `tag`.
    RecallLease { inode: InodeId, generation: u64, tag: u64 },
    /// The client sends `Query::ReportWrites` with `tag` at once.
    RequestReport { inode: InodeId, tag: u64 },
}
