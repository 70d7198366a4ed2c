//! The choice of a write's mode, and the writes under the exclusive lease.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::MutexGuard;
use varve_proto::{DataState, FileIntent, MonotonicTime};

use super::check_range;
use super::open_file::{LeasePurpose, OpenFile};
use super::shared_write::SharedWrite;
use super::starvation::StarvationGuard;
use super::state::{AccessMode, State};
use crate::{Client, Error};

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
        state.order_set_id_clearing(client);
        if !state.try_reserve_space(&self.service.engine, offset..offset + data.len() as u64) {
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
    ) -> Result<Option<u64>, Error> {
        self.wait_for_buffer_space(client).await?;
        let start = offset.unwrap_or_else(|| self.state.lock().get_size());
        check_range(start, bytes.len())?;

        self.service.engine.wait_for_grants(data, start..start + bytes.len() as u64).await;
        // Waits for a truncation or recall, during which nothing is buffered.
        drop(self.lease_order.read().await);
        if let Some(offset) = self.try_buffer_write(client, offset, bytes)? {
            return Ok(Some(offset));
        } else if self.state.lock().get_buffered_bytes() > 0 {
            // The commit returns the reservations of these bytes.
            return self
                .wait_for_batch(client)
                .await
                .map(|()| None)
                .map_err(Error::into_not_applied);
        }
        self.write_through(client, offset, Bytes::copy_from_slice(bytes)).await
    }

    /// Returns `None` without the exclusive lease, or if other writes are buffered.
    async fn write_through(
        self: &Arc<Self>,
        client: &Client,
        offset: Option<u64>,
        data: Bytes,
    ) -> Result<Option<u64>, Error> {
        let (offset, number, error) = {
            let Ok(_order) = self.lease_order.try_read() else { return Ok(None) };
            let Some(mut state) = self.lock_if_exclusive() else { return Ok(None) };
            let offset = offset.unwrap_or_else(|| state.get_size());
            check_range(offset, data.len())?;
            let Some(error) = state.get_lease_mut().and_then(|it| it.start_write_through()) else {
                return Ok(None);
            };
            self.buffer_write(&mut state, client, offset, data);
            (offset, self.request_flush(&mut state), error)
        };
        self.wait_for_write(client, number).await.map_err(Error::into_outcome_unknown)?;
        error.get().cloned().map_or(Ok(Some(offset)), Err)
    }

    /// Writes `bytes` at `offset`, or at the end of the file, and returns that offset. An append
    /// that is refused sets `prefix_bytes` to the count of its bytes that stay in the file.
    pub(super) async fn write_data(
        self: &Arc<Self>,
        client: &Client,
        offset: Option<u64>,
        bytes: &[u8],
        prefix_bytes: &mut usize,
    ) -> Result<u64, Error> {
        let deadline = client.compute_deadline();
        let mut starvation_guard = StarvationGuard::default();
        loop {
            let (mode, data) = self.gain_write_access(client, deadline).await?;
            starvation_guard.record_attempt(self.get_owner_shard(client), &data).await;
            let written_offset = match (mode, offset) {
                (AccessMode::ReadOnly, _) if self.requires_layout(&data, offset, bytes.len()) => {
                    self.assign_layout(client).await?;
                    None
                }
                (AccessMode::ReadOnly, _) => {
                    let purpose = offset.map_or(LeasePurpose::Append, |_| LeasePurpose::Write);
                    self.acquire_lease(client, &data, purpose).await?;
                    None
                }
                (AccessMode::Exclusive, _) => {
                    self.write_exclusive(client, &data, offset, bytes).await?
                }
                (AccessMode::Shared, Some(offset)) => {
                    let write = SharedWrite::write_at(self, client, data, offset, bytes);
                    Box::pin(write).await.map_err(Error::into_outcome_unknown)?;
                    Some(offset)
                }
                (AccessMode::Shared, None) => {
                    let append = SharedWrite::append(self, client, bytes, prefix_bytes);
                    Box::pin(append).await.map_err(Error::into_outcome_unknown)?
                }
                (AccessMode::UnresponsiveHolder, _) => {
                    unreachable!("a writer waits for an unresponsive holder")
                }
            };
            match written_offset {
                Some(offset) => return Ok(offset),
                None => self.get_owner_shard(client).check_deadline(deadline)?,
            }
        }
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
