//! The part of a file's state that a client's successor needs.

use serde::{Deserialize, Serialize};
use varve_proto::{ClientId, DataState};

use super::block_cache::FileBlocks;
use super::{ExclusiveLease, InodeCache, LossLog, OpenLease, PageHold, State};
use crate::handover::copy_saved_part;

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedState {
    cache: InodeCache,
    open_lease: OpenLease,
    page_hold: Option<PageHold>,
    losses: LossLog,
    lease: Option<ExclusiveLease>,
    writer_count: usize,
    has_seen_other_writer: bool,
}

impl State {
    /// Returns `None` while a write or a change of the lease is unfinished.
    pub(in crate::file) fn save_state(&self) -> Option<SavedState> {
        let is_idle = self.flush_queue.is_idle()
            && self.get_buffered_bytes() == 0
            && self
                .lease
                .as_ref()
                .is_none_or(|it| it.get_end().is_none() && !it.is_writing_through())
            && self.page_hold.is_none_or(|it| it.lease_count == 1 && !it.is_truncating);
        is_idle.then(|| SavedState {
            cache: copy_saved_part(&self.cache),
            open_lease: copy_saved_part(&self.open_lease),
            page_hold: self.page_hold,
            losses: copy_saved_part(&self.losses),
            lease: copy_saved_part(&self.lease),
            writer_count: self.writer_count,
            has_seen_other_writer: self.has_seen_other_writer,
        })
    }

    pub(in crate::file) fn restore_state(
        holder: ClientId,
        saved: SavedState,
        open_blocks: impl FnOnce((&DataState, u64)) -> FileBlocks,
    ) -> Self {
        let mut state = Self::from_cache(holder, saved.cache, saved.open_lease, open_blocks);
        (state.page_hold, state.losses, state.lease) = (saved.page_hold, saved.losses, saved.lease);
        state.writer_count = saved.writer_count;
        state.has_seen_other_writer = saved.has_seen_other_writer;
        state
    }
}
