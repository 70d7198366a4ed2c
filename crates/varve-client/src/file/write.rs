//! The choice of a write's mode, and the writes under the exclusive lease.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::MutexGuard;
use varve_proto::{DataState, FileIntent, MonotonicTime, STRIPE_UNIT_BYTES};

use super::check_range;
use super::holes::{ContentVersion, ExtentKind, ZeroWrite};
use super::open_file::{LeasePurpose, OpenFile};
use super::protocol::sharing::end_writing;
use super::protocol::starvation::StarvationGuard;
use super::shared_write::SharedWrite;
use super::state::{AccessMode, ExclusiveLease, State};
use crate::{Client, Error};

/// A server that has reported less free space may be full before its next report.
const LOW_FREE_BYTES: u64 = 4 << 30;
const SHARING_END_RETRY_DELAY: Duration = Duration::from_millis(2);

/// When a write under the exclusive lease is committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommitTime {
    /// After the call, if the write has reserved space.
    Deferred,
    /// Before the call returns. The write is a batch of its own, which a refusal discards.
    Immediate,
}

impl OpenFile {
    /// Buffers `data` at `offset`, or at the end of the file, and returns that offset. Returns
    /// `None` without the exclusive lease, buffer memory, or granted space on every copy.
    pub(super) fn try_buffer_write(
        self: &Arc<Self>,
        client: &Client,
        offset: Option<u64>,
        data: &[u8],
    ) -> Result<Option<u64>, Error> {
        if data.is_empty() {
            return Ok(Some(offset.unwrap_or_else(|| self.state.lock().get_size())));
        }
        let Ok(_order) = self.lease_order.try_read() else { return Ok(None) };
        let lock_if_writable = || self.lock_if_exclusive().filter(|it| self.has_buffer_space(it));
        // The copy is made outside the mutex, and only if it is likely to be used.
        if lock_if_writable().is_none() {
            return Ok(None);
        }
        let data = Bytes::copy_from_slice(data);
        let Some(mut state) = lock_if_writable() else { return Ok(None) };
        let offset = offset.unwrap_or_else(|| state.get_size());
        check_range(offset, data.len())?;
        if !self.has_allowance(&state, offset + data.len() as u64) {
            return Ok(None);
        }
        state.order_set_id_clearing(client);
        if !self.try_mark_unsynced(&mut state)
            || !state.try_reserve_space(&self.service.engine, offset..offset + data.len() as u64)
        {
            self.try_remove_mark(&mut state);
            return Ok(None);
        }
        self.buffer_write(&mut state, client, offset, data);
        self.flush_full_batch(&mut state);
        Ok(Some(offset))
    }

    pub(super) fn lock_if_exclusive(&self) -> Option<MutexGuard<'_, State>> {
        let state = self.state.lock();
        let mode = state.get_access_mode(FileIntent::Write, self.get_time());
        (mode == Some(AccessMode::Exclusive)).then_some(state)
    }

    fn buffer_write(&self, state: &mut State, client: &Client, offset: u64, data: Bytes) {
        let times = (self.get_time(), self.service.engine.get_driver().get_wall_time());
        state.buffer_write((offset, data), &client.credentials, times, &self.service.buffer_usage);
    }

    /// Like [`Self::try_buffer_write`], but waits for memory and grants. Without a grant, it writes
    /// through, so that this call and no later one gives `ENOSPC`.
    pub(super) async fn write_exclusive(
        self: &Arc<Self>,
        client: &Client,
        data: &DataState,
        offset: Option<u64>,
        bytes: &[u8],
        commit_time: CommitTime,
    ) -> Result<Option<u64>, Error> {
        self.wait_for_buffer_space(client).await?;
        let start = offset.unwrap_or_else(|| self.state.lock().get_size());
        check_range(start, bytes.len())?;

        self.service.engine.wait_for_grants(data, start..start + bytes.len() as u64).await;
        // Waits for a truncation or recall, during which nothing is buffered.
        drop(self.lease_order.read().await);
        if commit_time == CommitTime::Immediate {
            // Concurrent writes must not refill the buffers.
            self.state.lock().get_lease_mut().map(ExclusiveLease::require_write_through);
        } else if let Some(offset) = self.try_buffer_write(client, offset, bytes)? {
            return Ok(Some(offset));
        }
        if self.state.lock().get_buffered_bytes() > 0 {
            // The commit returns the reservations of these bytes.
            return self
                .wait_for_batch(client)
                .await
                .map(|()| None)
                .map_err(Error::into_not_applied);
        }
        self.write_through(client, offset, Bytes::copy_from_slice(bytes), None).await
    }

    /// Returns `None` without the exclusive lease, or if other writes are buffered. With `zero_write`,
    /// it writes only those parts of `data` that are in its extents.
    pub(super) async fn write_through(
        self: &Arc<Self>,
        client: &Client,
        offset: Option<u64>,
        data: Bytes,
        zero_write: Option<ZeroWrite<'_>>,
    ) -> Result<Option<u64>, Error> {
        let (offset, number, error) = {
            let Ok(_order) = self.lease_order.try_read() else { return Ok(None) };
            let Some(mut state) = self.lock_if_exclusive() else { return Ok(None) };
            let offset = offset.unwrap_or_else(|| state.get_size());
            check_range(offset, data.len())?;
            if !self.has_allowance(&state, offset + data.len() as u64) {
                return Ok(None);
            }
            if zero_write.is_some_and(|it| it.version != ContentVersion::new(&state)) {
                return Ok(None);
            }
            let Some(lease) = state.get_lease_mut() else { return Ok(None) };
            let Some(error) = lease.start_write_through() else { return Ok(None) };
            if zero_write.is_some_and(|it| it.new_kind == ExtentKind::Hole) {
                lease.mark_punch();
            }
            let whole_range = offset..offset + data.len() as u64;
            for extent in zero_write.map_or(std::slice::from_ref(&whole_range), |it| it.extents) {
                let indexes = (extent.start - offset) as usize..(extent.end - offset) as usize;
                self.buffer_write(&mut state, client, extent.start, data.slice(indexes));
            }
            (offset, self.request_flush(&mut state), error)
        };
        self.wait_for_write(client, number).await.map_err(Error::into_outcome_unknown)?;
        error.get().cloned().map_or(Ok(Some(offset)), Err)
    }

    /// Writes `bytes` at `offset`, or at the end of the file, and returns that offset. A call
    /// that is refused sets `prefix_bytes` to the count of its bytes that stay in the file.
    pub(super) async fn write_data(
        self: &Arc<Self>,
        client: &Client,
        offset: Option<u64>,
        bytes: &[u8],
        commit_time: CommitTime,
        prefix_bytes: &mut usize,
    ) -> Result<u64, Error> {
        let deadline = client.compute_deadline();
        let mut starvation_guard = StarvationGuard::default();
        // A shared append must wait for space if another node has reserved the next range.
        let mut may_be_refused = false;
        // An allowance ends with its lease, so a recall could overtake each request for one.
        let mut has_requested_allowance = false;
        let mut recall_guard = None;
        loop {
            let (mode, data) = self.gain_write_access(client, deadline).await?;
            starvation_guard.record_attempt(self.get_owner_shard(client), &data).await;
            if mode == AccessMode::Shared {
                let mut state = self.state.lock();
                let is_append = offset.is_none_or(|offset| offset >= state.get_size());
                state.append_streak.record_write(is_append, self.get_time());
            }
            let written_offset = match (mode, offset) {
                (AccessMode::ReadOnly, _) if self.requires_layout(&data, offset, bytes.len()) => {
                    self.assign_layout(client).await?;
                    None
                }
                (AccessMode::ReadOnly, _) => {
                    let purpose = match offset {
                        Some(_) => LeasePurpose::Write,
                        None if may_be_refused => LeasePurpose::Pages,
                        None => LeasePurpose::Append,
                    };
                    let delays_recall = purpose == LeasePurpose::Pages || has_requested_allowance;
                    if delays_recall && recall_guard.is_none() {
                        recall_guard = Some(self.exclusive_appends.read().await);
                    }
                    self.acquire_lease(client, &data, purpose).await?;
                    None
                }
                // A shared append's reservation includes this check.
                (AccessMode::Exclusive, _) | (AccessMode::Shared, Some(_))
                    if !self.request_allowance(client, offset, bytes.len()).await? =>
                {
                    has_requested_allowance = true;
                    None
                }
                (AccessMode::Exclusive, _) => {
                    self.write_exclusive(client, &data, offset, bytes, commit_time).await?
                }
                (AccessMode::Shared, Some(offset)) => {
                    let write =
                        SharedWrite::write_at(self, client, data, offset, bytes, prefix_bytes);
                    Box::pin(write).await.map_err(Error::into_outcome_unknown)?;
                    Some(offset)
                }
                (AccessMode::Shared, None) if self.lacks_append_space(&data, bytes.len()).await => {
                    if std::mem::replace(&mut may_be_refused, true) {
                        self.service.engine.sleep(SHARING_END_RETRY_DELAY).await;
                    }
                    let result = end_writing(self.get_owner_shard(client), &data).await;
                    self.expire_state();
                    result.map(|()| None).map_err(Error::into_not_applied)?
                }
                (AccessMode::Shared, None) => {
                    let append = SharedWrite::append(self, client, bytes, prefix_bytes);
                    Box::pin(append).await.map_err(Error::into_outcome_unknown)?
                }
                (AccessMode::UnresponsiveHolder | AccessMode::BesideAppender, _) => {
                    unreachable!("a writer waits for the end of another client's lease")
                }
            };
            match written_offset {
                Some(offset) => return Ok(offset),
                None => self.get_owner_shard(client).check_deadline(deadline)?,
            }
        }
    }

    /// Returns whether a nearly full server grants no space for an append of `length` bytes, on any
    /// stripe that it may reach, and write-sharing could be ended instead.
    async fn lacks_append_space(&self, data: &DataState, length: usize) -> bool {
        let engine = &self.service.engine;
        let statuses = data.layout.list_copies().map(|(_, copy)| engine.get_status(copy.server));
        let is_nearly_full = statuses
            .map(|status| status.ok().map(|it| it.free_bytes < LOW_FREE_BYTES + length as u64))
            .try_fold(false, |is_any_full, is_full| Some(is_any_full | is_full?));
        if is_nearly_full != Some(true) || self.requires_sharing() {
            return false;
        }
        let size = self.state.lock().get_size();
        for stripe_index in 0..data.layout.stripes.len() as u64 {
            let start = size + stripe_index * STRIPE_UNIT_BYTES;
            if !Box::pin(engine.wait_for_grants(data, start..start + length as u64)).await {
                return true;
            }
        }
        false
    }

    /// Returns whether `data` has no layout, and the file would not be inline after the write.
    fn requires_layout(&self, data: &DataState, offset: Option<u64>, length: usize) -> bool {
        let size = self.state.lock().get_size();
        let end = size.max(offset.unwrap_or(size).saturating_add(length as u64));
        data.layout.is_empty() && (data.uses_objects(size) || end > self.service.get_inline_limit())
    }

    pub(super) async fn gain_write_access(
        self: &Arc<Self>,
        client: &Client,
        deadline: MonotonicTime,
    ) -> Result<(AccessMode, Arc<DataState>), Error> {
        // An abandoned write is fenced first, or it could overwrite this one.
        let abandoned_write = self.state.lock().flush_queue.get_abandoned_write();
        self.wait_for_write(client, abandoned_write).await?;
        self.gain_access(client, FileIntent::Write, deadline, |mode, state| {
            (mode, state.get_data().clone())
        })
        .await
    }
}
