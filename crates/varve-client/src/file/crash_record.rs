//! Lets the successor of a crashed mount report which files have lost buffered writes.

use varve_proto::{ClientId, InodeId};

use super::open_file::OpenFile;
use super::state::State;
pub use super::state::UnsyncedMark;
use crate::{Client, Error};

/// A list of files that outlasts the client's process.
pub trait CrashRecord: Sync {
    /// Lists `inode` until the result is dropped. Returns `None` after a failure.
    fn mark_unsynced(&'static self, inode: InodeId) -> Option<UnsyncedMark>;

    /// Returns whether a kernel may have dirty pages under a [`crate::PageLease`].
    fn has_writable_mappings(&self) -> bool;

    /// Returns whether a crashed process has listed `inode`, and `forget_loss` has not followed.
    fn has_loss(&self, inode: InodeId) -> bool;

    fn forget_loss(&self, inode: InodeId);

    /// States that the list has all files to which `holder` has buffered writes.
    fn add_holder(&self, holder: ClientId);

    /// Returns whether a predecessor has called `add_holder` with `holder`.
    fn has_holder(&self, holder: ClientId) -> bool;
}

impl Client {
    /// Precedes the first open.
    #[doc(hidden)]
    pub fn set_crash_record(&self, record: &'static dyn CrashRecord) -> Result<(), Error> {
        self.get_data_service()?
            .crash_record
            .get_or_init(|| record)
            .add_holder(self.get_client_id());
        Ok(())
    }
}

impl OpenFile {
    /// Precedes a write that returns before its commit. If this returns false, none may.
    pub(super) fn try_mark_unsynced(&self, state: &mut State) -> bool {
        let Some(record) = self.service.crash_record.get() else { return true };
        if state.unsynced_mark.is_none() {
            state.unsynced_mark = record.mark_unsynced(self.inode);
        }
        state.unsynced_mark.is_some()
    }

    /// Like [`Self::try_mark_unsynced`], for the stores under a [`crate::PageLease`].
    pub(super) fn try_mark_pages(&self, state: &mut State) -> bool {
        !self.has_writable_mappings() || self.try_mark_unsynced(state)
    }

    /// Follows a restart, whose table still has the slot that this needs.
    pub(super) fn restore_mark(&self) {
        let state = &mut *self.state.lock();
        if !self.has_nothing_to_lose(state) {
            self.try_mark_unsynced(state);
        }
    }

    fn has_nothing_to_lose(&self, state: &State) -> bool {
        state.get_buffered_bytes() == 0
            && !(state.page_hold.is_some() && self.has_writable_mappings())
            && !state.losses.has_unreported_discard()
    }

    fn has_writable_mappings(&self) -> bool {
        self.service.crash_record.get().is_some_and(|record| record.has_writable_mappings())
    }

    /// Removes the mark unless the file has buffered writes, dirty pages or an unreported loss.
    pub(super) fn try_remove_mark(&self, state: &mut State) {
        if self.has_nothing_to_lose(state) {
            state.unsynced_mark = None;
        }
    }

    /// Follows a sync, which reports such a loss, or a truncation to size 0.
    pub(super) fn forget_crash_loss(&self) {
        self.service.crash_record.get().inspect(|record| record.forget_loss(self.inode));
    }
}
