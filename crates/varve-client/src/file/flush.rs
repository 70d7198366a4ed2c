//! Buffers writes, sends them to the data servers, and commits the size.
//!
//! One task per file flushes one batch at a time, so a file's writes take effect in order.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::join_all;
use varve_proto::{
    ChangeOutput, DataChange, DataError, DataOutput, DataRequest, DataState, DiskVersion, Errno,
    ObjectRange, ObjectReference, STRIPE_UNIT_BYTES, StripeVersions, Timestamp,
};

use super::buffer::{ObjectWrite, WriteBuffer};
use super::connection::{DataConnection, RequestFailure};
use super::open_file::{OpenFile, State};
use super::pool::{convert_refusal, sleep_until_deadline};
use crate::{Cause, Client, Error};

/// A flush starts at this size.
const MIN_BATCH_BYTES: usize = 8 << 20;
/// Writers wait at this size, until the previous batch is committed.
const MAX_BATCH_BYTES: usize = 64 << 20;
/// Above this total, a client buffers one stripe unit per file. That allowance keeps the files of
/// a dead server from blocking all others.
const MAX_CLIENT_BUFFER_BYTES: usize = 512 << 20;
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns whether background work should try again after `error`.
pub(super) fn is_transient(error: &Error) -> bool {
    match error {
        Error::NotApplied { cause, .. } | Error::OutcomeUnknown { cause, .. } => {
            *cause != Cause::Closed
        }
        // Each of these changes may be repeated under a new request ID.
        Error::Expired { .. } | Error::DataUnavailable { .. } => true,
        Error::Errno(_) | Error::Rejected(_) => false,
    }
}

/// The stripes that hold the current batch durably in `epoch`.
#[derive(Default)]
struct SyncedStripes {
    epoch: u64,
    versions: StripeVersions,
}

impl OpenFile {
    /// Waits until the buffers may take another write.
    pub(super) async fn wait_for_buffer_space(
        self: &Arc<Self>,
        client: &Client,
    ) -> Result<(), Error> {
        let has_space = |state: &mut State| {
            let is_client_full = self.service.buffered_bytes.load(Relaxed)
                >= MAX_CLIENT_BUFFER_BYTES
                && state.get_buffered_bytes() >= STRIPE_UNIT_BYTES as usize;
            let is_full = is_client_full || state.active.get_memory_bytes() >= MAX_BATCH_BYTES;
            if is_full {
                self.request_flush(state);
            }
            !is_full
        };
        self.wait_for_progress(client, has_space).await
    }

    /// Waits until all earlier writes are committed or discarded.
    pub(super) async fn wait_for_flush(self: &Arc<Self>, client: &Client) -> Result<(), Error> {
        let last_write = self.request_flush(&mut self.state.lock());
        self.wait_for_progress(client, |state| state.finished_write >= last_write).await
    }

    async fn wait_for_progress(
        &self,
        client: &Client,
        condition: impl Fn(&mut State) -> bool,
    ) -> Result<(), Error> {
        let stall_count = {
            let mut state = self.state.lock();
            if condition(&mut state) {
                return Ok(());
            }
            state.stalls.count
        };
        let mut timer = pin!(sleep_until_deadline(client.get_data_deadline()));
        loop {
            let progress = self.progress.notified();
            {
                let mut state = self.state.lock();
                if condition(&mut state) {
                    return Ok(());
                }
                // The flush has no timeout, so it stalls when `unreachable_timeout` has passed.
                if client.get_engine().get_config().options.unreachable_timeout.is_some() {
                    state.stalls.check_since(stall_count)?;
                }
            }
            tokio::select! {
                () = progress => {}
                () = &mut timer => return Err(self.describe_timeout(stall_count)),
            }
        }
    }

    /// Names the server that a flush most likely waits for.
    fn describe_timeout(&self, stall_count: u64) -> Error {
        let state = self.state.lock();
        let get_error =
            |stripe: &varve_proto::DataStripe| self.service.pool.get_link_error(stripe.server);
        let error = state.stalls.check_since(stall_count).err();
        error.or_else(|| state.data.layout.stripes.iter().find_map(get_error)).unwrap_or(
            Error::OutcomeUnknown { server: self.inode.get_home(), cause: Cause::Timeout },
        )
    }

    /// Buffers `data`. `append_epoch` is that of the reservation, if it is an append.
    pub(super) fn buffer_write(
        self: &Arc<Self>,
        client: &Client,
        offset: u64,
        mut data: Bytes,
        append_epoch: Option<u64>,
    ) -> Result<(), Error> {
        let mut state = self.state.lock();
        if state.is_stale {
            return Err(Errno::ESTALE.into());
        }
        if let Some(epoch) = append_epoch {
            let size = state.data.get_surviving_size(epoch).ok_or(Errno::ESTALE)?;
            data.truncate(size.saturating_sub(offset).min(data.len() as u64) as usize);
        }
        if data.is_empty() {
            return Ok(());
        }
        let is_first = state.active.get_memory_bytes() == 0;
        if is_first {
            state.dirty_time = client.get_engine().get_time();
        }
        let is_root = |client: &Client| client.get_credentials().is_root();
        if is_first || (is_root(&state.writer) && !is_root(client)) {
            state.writer = client.with_timeout(None);
        }
        state.read_ahead.remove_range(offset, offset + data.len() as u64);
        let memory_bytes = state.active.insert_data(offset, data, append_epoch.is_some());
        self.service.buffered_bytes.fetch_add(memory_bytes, Relaxed);
        state.last_write += 1;
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        state.last_write_time = Timestamp(wall_time.as_nanos() as i64);
        // Until an append is committed, readers of later appends from other nodes wait for it.
        if append_epoch.is_some() || state.active.get_memory_bytes() >= MIN_BATCH_BYTES {
            self.request_flush(&mut state);
        }
        Ok(())
    }

    /// Starts flushing all writes so far, and returns the number of the last.
    pub(super) fn request_flush(self: &Arc<Self>, state: &mut State) -> u64 {
        state.requested_write = state.last_write;
        if state.finished_write < state.last_write && !state.is_flush_running {
            state.is_flush_running = true;
            self.service.pool.runtime.spawn(self.clone().flush_batches());
        }
        state.last_write
    }

    async fn flush_batches(self: Arc<Self>) {
        while let Some((last_write, writer)) = self.take_batch() {
            let mut synced_stripes = SyncedStripes::default();
            while self.state.lock().finished_write < last_write {
                match self.flush_batch(&writer, last_write, &mut synced_stripes).await {
                    Ok(()) => {}
                    Err(error) if is_transient(&error) => {
                        self.state.lock().stalls.record_error(error);
                        self.progress.notify_waiters();
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                    Err(error) => self.discard_writes(&mut self.state.lock(), error),
                }
            }
        }
    }

    fn take_batch(&self) -> Option<(u64, Client)> {
        let mut state = self.state.lock();
        state.is_flush_running = state.finished_write < state.requested_write;
        let batch = state.is_flush_running.then(|| {
            state.flushing = Some(Arc::new(std::mem::take(&mut state.active)));
            (state.last_write, state.writer.clone())
        });
        self.progress.notify_waiters();
        batch
    }

    /// Makes one attempt at the batch that ends with `last_write`. It returns `Ok` without
    /// finishing the batch if it has only learned a layout or a newer epoch.
    async fn flush_batch(
        &self,
        writer: &Client,
        last_write: u64,
        synced_stripes: &mut SyncedStripes,
    ) -> Result<(), Error> {
        self.ensure_open_lease(writer).await?;
        let (Some(batch), data) = ({
            let state = self.state.lock();
            (state.flushing.clone(), state.data.clone())
        }) else {
            return Ok(());
        };
        if data.layout.is_empty() {
            let layout = self.service.pool.choose_layout().await?;
            self.change_data(writer, DataChange::Initialize { layout }).await?;
            return self.refresh_state(writer).await.map(drop);
        }
        let epoch = data.epoch;
        if !self.write_stripes(writer, &batch, &data, synced_stripes).await? {
            return self.refresh_epoch(writer, epoch).await;
        }
        let change = DataChange::CommitSize {
            epoch,
            size: batch.get_end_offset(),
            written_stripes: synced_stripes.versions.clone(),
            holder: self.service.pool.holder,
            append_end: batch.get_append_end(),
        };
        let (size, readable_size, time) = match self.change_data(writer, change).await {
            Ok(ChangeOutput::Committed { size, readable_size, time }) => {
                (size, readable_size, time)
            }
            Ok(output) => return Err(Error::from_unexpected_reply(output)),
            Err(error) if error == Errno::ESTALE => return self.refresh_epoch(writer, epoch).await,
            Err(error) => return Err(error),
        };
        let mut state = self.state.lock();
        if state.data.epoch == epoch {
            state.committed_size = state.committed_size.max(size);
        }
        state.raise_readable_size(epoch, readable_size);
        Arc::make_mut(&mut state.data).written_stripes.merge_versions(&synced_stripes.versions);
        if time > state.change_time {
            (state.modify_time, state.change_time) = (time, time);
        }
        if let Some(batch) = state.flushing.take() {
            self.service.buffered_bytes.fetch_sub(batch.get_memory_bytes(), Relaxed);
            state.finished_write = last_write;
        }
        Ok(())
    }

    /// Makes `batch` durable on its data servers. Returns false if `data.epoch` is old.
    async fn write_stripes(
        &self,
        writer: &Client,
        batch: &WriteBuffer,
        data: &DataState,
        synced_stripes: &mut SyncedStripes,
    ) -> Result<bool, Error> {
        if synced_stripes.epoch != data.epoch {
            *synced_stripes = SyncedStripes { epoch: data.epoch, ..Default::default() };
        }
        let stripes = batch.plan_writes(&data.layout).into_iter().enumerate();
        let stripes = stripes.filter(|(index, writes)| {
            !writes.is_empty() && synced_stripes.versions.get_version(*index).is_none()
        });
        let write_stripe = |(index, writes): (usize, Vec<ObjectWrite>)| async move {
            let exchange = |connection, object| write_object(connection, object, &writes);
            (index, self.run_object_exchange(writer, data, index, None, exchange).await)
        };
        // No write is left running, or it could overwrite a later one.
        let results = join_all(stripes.map(write_stripe).collect::<Vec<_>>()).await;
        let mut outcome = Ok(true);
        for (index, result) in results {
            let server = data.layout.stripes[index].server;
            match result {
                Ok(Ok(version)) => synced_stripes.versions.raise_version(index, version),
                Ok(Err(DataError::StaleEpoch { .. })) => outcome = outcome.map(|_| false),
                Ok(Err(refusal)) => outcome = Err(convert_refusal(server, refusal)),
                Err(error) => outcome = outcome.and(Err(error)),
            }
        }
        outcome
    }

    pub(super) async fn change_data(
        &self,
        client: &Client,
        change: DataChange,
    ) -> Result<ChangeOutput, Error> {
        client.change_file_data(self.inode, change).await.map_err(|error| self.convert_error(error))
    }
}

/// Makes the non-empty `writes` durable, and returns the version of the last.
async fn write_object(
    connection: Arc<DataConnection>,
    object: ObjectReference,
    writes: &[ObjectWrite],
) -> Result<DiskVersion, RequestFailure> {
    let send_write = |ObjectWrite { ranges, payload, .. }| {
        let checksum = varve_proto::compute_payload_checksum(&payload);
        let time = Timestamp::default();
        let request =
            DataRequest::Write { object: object.clone(), ranges, checksum, time, id: None };
        let connection = &connection;
        async move { convert_write_output(connection.send_request(&request, payload).await?.0) }
    };
    if let Some(range) = find_contiguous_range(writes).filter(|_| writes.len() > 1) {
        let request = DataRequest::Allocate { object: object.clone(), range };
        connection.send_request(&request, Vec::new()).await?;
    }
    let results = join_all(writes.iter().cloned().map(send_write).collect::<Vec<_>>()).await;
    if results.contains(&Err(RequestFailure::Disconnected)) {
        return Err(RequestFailure::Disconnected);
    }
    let versions = results.into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok(versions.into_iter().max().expect("there is a write"))
}

fn convert_write_output(output: DataOutput) -> Result<DiskVersion, RequestFailure> {
    match output {
        DataOutput::Written(varve_proto::ObjectStatus { version: Some(version), .. }) => {
            Ok(version)
        }
        output => Err(RequestFailure::Refused(DataError::Failed(format!(
            "expected Written, received {output:?}"
        )))),
    }
}

/// Returns the range that `writes` cover, if they leave no gap in it.
fn find_contiguous_range(writes: &[ObjectWrite]) -> Option<ObjectRange> {
    let mut ranges = writes.iter().flat_map(|write| &write.ranges);
    let first = *ranges.next()?;
    ranges.try_fold(first, |total, next| {
        let length = total.length.checked_add(next.length)?;
        (total.offset + u64::from(total.length) == next.offset)
            .then_some(ObjectRange { length, ..total })
    })
}
