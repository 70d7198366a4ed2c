//! Writes and appends: buffered under the exclusive lease, or written through to the data servers.

use std::sync::Arc;

use bytes::Bytes;
use varve_proto::{
    ChangeOutput, DataChange, DataState, Errno, FileIntent, MonotonicTime, ObjectRange, Sharing,
};

use super::buffer::{ObjectWrite, split_into_units};
use super::check_range;
use super::open_file::OpenFile;
use super::state::{AccessMode, SharedCommit};
use super::stripe::StripeIo;
use crate::{Cause, Client, Error};

/// Hands the effects of a shared write to the flush, also if the write fails or is cancelled.
struct SharedWrite<'a> {
    file: &'a Arc<OpenFile>,
    client: &'a Client,
    commit: SharedCommit,
}

impl Drop for SharedWrite<'_> {
    fn drop(&mut self) {
        let commit = std::mem::take(&mut self.commit);
        // Readers wait for a pending append.
        let is_urgent = commit.append_sequence > 0 || commit.raises_epoch;
        let mut state = self.file.state.lock();
        state.cache.raise_size(commit.epoch, commit.writes.size);
        state.cache.raise_latest_time(commit.writes.time);
        state.flush_queue.add_shared_write(commit, &self.client.credentials, self.file.get_time());
        if is_urgent {
            self.file.request_flush(&mut state);
        }
    }
}

impl OpenFile {
    /// Buffers `data` at `offset`, or at the end of the file, and returns that offset. Returns
    /// `None` without the exclusive lease or without buffer space.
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
        let now = self.get_time();
        let lock_if_writable = || {
            let state = self.state.lock();
            let mode = state.get_access_mode(FileIntent::Write, now);
            (mode == Some(AccessMode::Exclusive) && self.has_buffer_space(&state)).then_some(state)
        };
        // The copy is made outside the mutex, and only if it is likely to be used.
        if lock_if_writable().is_none() {
            return Ok(None);
        }
        let data = Bytes::copy_from_slice(data);
        let Some(mut state) = lock_if_writable() else { return Ok(None) };
        let offset = offset.unwrap_or_else(|| state.get_size());
        check_range(offset, data.len())?;
        let times = (now, self.service.engine.get_driver().get_wall_time());
        state.buffer_write((offset, data), &client.credentials, times, &self.service.buffer_usage);
        self.flush_full_batch(&mut state);
        Ok(Some(offset))
    }

    /// Writes `bytes` at `offset`, or at the end of the file, and returns that offset.
    pub(super) async fn write_data(
        self: &Arc<Self>,
        client: &Client,
        offset: Option<u64>,
        bytes: &[u8],
    ) -> Result<u64, Error> {
        let deadline = client.compute_deadline();
        let mut has_sent_data = false;
        let mut retry_write = async || loop {
            let (mode, data) = self.gain_write_access(client, deadline).await?;
            has_sent_data |= mode == AccessMode::Shared;
            let written_offset = match (mode, offset) {
                (AccessMode::ReadOnly, _) => {
                    self.acquire_lease(client, &data, offset.is_none()).await?;
                    None
                }
                (AccessMode::Exclusive, _) => {
                    self.wait_for_buffer_space(client).await?;
                    // Waits for a truncation or recall, during which nothing is buffered.
                    drop(self.lease_order.read().await);
                    self.try_buffer_write(client, offset, bytes)?
                }
                (AccessMode::Shared, Some(offset)) => {
                    self.write_shared(client, &data, offset, bytes).await?.then_some(offset)
                }
                (AccessMode::SilentHolder, _) => unreachable!("a writer waits for a silent holder"),
                (AccessMode::Shared, None) => self.append_shared(client, bytes).await?,
            };
            match written_offset {
                Some(offset) => return Ok(offset),
                None => self.get_home(client).check_deadline(deadline)?,
            }
        };
        retry_write().await.map_err(|error| match error {
            error @ Error::NotApplied { .. } if has_sent_data => error.into_outcome_unknown(),
            error => error,
        })
    }

    async fn gain_write_access(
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

    /// Returns false if `data.epoch` is old. The caller then repeats the whole write.
    async fn write_shared(
        self: &Arc<Self>,
        client: &Client,
        data: &DataState,
        offset: u64,
        bytes: &[u8],
    ) -> Result<bool, Error> {
        let is_written = self.write_through(client, data, offset, bytes).await?;
        if is_written && data.sharing == Sharing::SharedAppend {
            // The home assigns the offsets of appends, so it must know the size.
            self.wait_for_flush(client).await?;
        }
        Ok(is_written)
    }

    /// Returns `None` if the file's state has changed, and nothing was reserved.
    async fn append_shared(
        self: &Arc<Self>,
        client: &Client,
        bytes: &[u8],
    ) -> Result<Option<u64>, Error> {
        let _order = self.append_order.lock().await;
        let deadline = client.compute_deadline();
        let (AccessMode::Shared, mut data) = self.gain_write_access(client, deadline).await? else {
            return Ok(None);
        };
        let epoch = data.epoch;
        let sequence = self.service.allocate_sequence();
        let commit = SharedCommit { append_sequence: sequence, ..SharedCommit::default() };
        let _reservation = SharedWrite { file: self, client, commit };
        let holder = self.service.holder;
        let change =
            DataChange::ReserveAppend { holder, epoch, sequence, length: bytes.len() as u64 };
        let expiry = self.get_time() + self.service.hold_term;
        let offset = match self.change_data(client, change).await {
            Ok(ChangeOutput::AppendReserved { offset }) => offset,
            Err(error) if error != Errno::ESTALE => return Err(error),
            _ => {
                self.expire_state();
                return Ok(None);
            }
        };
        // The append is ordered at its reservation, so later truncations apply to it.
        while let Some(size) = data.get_surviving_size(epoch) {
            let length = size.saturating_sub(offset).min(bytes.len() as u64) as usize;
            let mut reservations = data.pending_appends.iter();
            let is_reserved = data.epoch == epoch
                || reservations.any(|it| it.holder == holder && it.sequence == sequence);
            // After the expiry, the truncation may be the fence of an aborted lease instead.
            if !is_reserved && (length > 0 || self.get_time() >= expiry) {
                break;
            } else if length == 0
                || self.write_through(client, &data, offset, &bytes[..length]).await?
            {
                return Ok(Some(offset));
            }
            data = self.gain_write_access(client, deadline).await?.1;
        }
        // The reservation has expired, so the range stays a hole. The file remains usable.
        Err(self
            .client
            .get_engine()
            .create_error(self.inode.get_home(), Cause::Timeout)
            .into_outcome_unknown())
    }

    /// Makes `bytes` durable on the data servers. Returns false if `data.epoch` is old.
    async fn write_through(
        self: &Arc<Self>,
        client: &Client,
        data: &DataState,
        start: u64,
        bytes: &[u8],
    ) -> Result<bool, Error> {
        let engine = &self.service.engine;
        let io = StripeIo::from_open_file(self, client, data, client.compute_deadline());
        let time = self.state.lock().cache.assign_write_time(engine.get_driver().get_wall_time());
        let commit = SharedCommit { epoch: data.epoch, ..SharedCommit::default() };
        let mut effects = SharedWrite { file: self, client, commit };
        let mut has_new_object = false;
        // In file order, so that a reader at the end of the file never sees a gap.
        for (offset, length) in split_into_units(start, start + bytes.len() as u64) {
            let (stripe_index, object_offset) = data.layout.locate_offset(offset);
            let range = ObjectRange { offset: object_offset, length: length as u32 };
            let payload = Bytes::copy_from_slice(&bytes[(offset - start) as usize..][..length]);
            let write = ObjectWrite::from_range(range, payload);
            let pending_write = engine.start_write();
            effects.commit.raises_epoch = true;
            let result = io.write_shared(stripe_index, &write, pending_write.id, time).await;
            effects.commit.raises_epoch = result.as_ref().is_err_and(Error::is_retryable);
            let Some(writes) = result? else {
                return self.refresh_epoch(client, data.epoch).await.map(|()| false);
            };
            effects.commit.writes.merge_summary(&writes);
            has_new_object |= data
                .copy_versions
                .get_version(data.layout.stripes[stripe_index].get_primary().get_id())
                .is_none();
        }
        drop(effects);
        if has_new_object {
            // Without a version in the inode, a lost object would read as a hole.
            self.wait_for_flush(client).await?;
        }
        Ok(true)
    }
}
