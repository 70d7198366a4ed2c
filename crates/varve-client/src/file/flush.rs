//! Sends buffered writes to the data servers, commits them at the home, and releases leases.
//!
//! One task per file flushes one batch at a time, so a file's writes take effect in order.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use varve_proto::{
    CopyVersions, DataChange, DataError, DataRequest, DataState, DiskVersion, Errno, MonotonicTime,
    ObjectRange, ObjectReference, STRIPE_UNIT_BYTES, Sharing, Timestamp, WriteSummary,
};

use super::buffer::{ObjectWrite, WriteBuffer};
use super::open_file::{ObjectTarget, OpenFile};
use super::placement::{fetch_statuses, plan_segment};
use super::state::{LeaseEnd, MappingClaim, SharedCommit, State};
use super::write::send_write;
use crate::data_engine::{DataConnection, RequestFailure, convert_data_error};
use crate::{Cause, Client, Error};

/// A flush starts at this size.
const MIN_BATCH_BYTES: usize = 8 << 20;
/// Writers wait at this size, until the previous batch is committed.
const MAX_BATCH_BYTES: usize = 128 << 20;
/// Above this total, a client buffers one stripe unit per file, and only while the file's servers
/// are reachable. The files of a dead server therefore do not block the others.
const SOFT_CLIENT_BUFFER_BYTES: usize = 512 << 20;
/// Above this total, all writers wait.
const MAX_CLIENT_BUFFER_BYTES: usize = 1 << 30;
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

/// The writes up to number `last_write`. Their bytes are in `State::flushing`.
struct Batch {
    last_write: u64,
    writer: Client,
    write_time: Timestamp,
    shared_commit: Option<SharedCommit>,
    /// The stripes that hold their part of the batch durably.
    copy_versions: CopyVersions,
    /// An `AddSegment` whose outcome must be known before any further write.
    layout_change: Option<DataChange>,
    /// An earlier attempt to commit the batch and release the lease may have succeeded.
    may_have_released: bool,
}

impl OpenFile {
    pub(super) fn has_buffer_space(&self, state: &State) -> bool {
        let client_bytes = self.service.buffer_usage.get_bytes();
        if client_bytes < SOFT_CLIENT_BUFFER_BYTES {
            return state.active.get_memory_bytes() < MAX_BATCH_BYTES;
        }
        client_bytes < MAX_CLIENT_BUFFER_BYTES
            && state.get_buffered_bytes() < STRIPE_UNIT_BYTES as usize
            && self.find_unreachable_server(&state.data).is_none()
    }

    /// Returns the error for a server that a flush of the file would wait for.
    fn find_unreachable_server(&self, data: &DataState) -> Option<Error> {
        let server = self.inode.get_home();
        let mut copies = data.layout.list_copies();
        copies.find_map(|(_, copy)| self.service.engine.get_status(copy.server).err()).or_else(
            || {
                let is_unreachable = self.client.get_unreachable_shards().contains(server);
                is_unreachable.then_some(Error::NotApplied { shard: server, cause: Cause::Timeout })
            },
        )
    }

    /// Waits until the buffers may take another write.
    pub(super) async fn wait_for_buffer_space(
        self: &Arc<Self>,
        client: &Client,
    ) -> Result<(), Error> {
        let engine = &self.service.engine;
        let start_time = self.get_time();
        let deadline = client.compute_deadline();
        loop {
            let is_flush_useless = |state: &mut State| {
                let is_useless = self.has_buffer_space(state) || state.get_buffered_bytes() == 0;
                if !is_useless {
                    self.request_flush(state);
                }
                is_useless
            };
            self.wait_for_progress(client, is_flush_useless).await?;
            if self.has_buffer_space(&self.state.lock()) {
                return Ok(());
            }
            // Other files occupy the buffers.
            let error = self.find_unreachable_server(&self.get_data());
            let failure_time = match error {
                Some(Error::DataUnavailable { server, .. }) => engine.get_failure_time(server),
                _ => engine.add_unreachable_timeout(start_time),
            };
            if let Err(timeout) = client.check_file_deadline(self.inode, deadline.min(failure_time))
            {
                return Err(error.unwrap_or(timeout));
            }
            engine.sleep(engine.add_jitter(RETRY_DELAY)).await;
        }
    }

    pub(super) fn flush_full_batch(self: &Arc<Self>, state: &mut State) {
        if state.active.get_memory_bytes() >= MIN_BATCH_BYTES {
            self.request_flush(state);
        }
    }

    /// Waits until all earlier writes are committed or discarded.
    pub(super) async fn wait_for_flush(self: &Arc<Self>, client: &Client) -> Result<(), Error> {
        let last_write = self.request_flush(&mut self.state.lock());
        self.wait_for_write(client, last_write).await
    }

    /// Waits until write `number`, whose flush was requested, is committed or discarded.
    pub(super) async fn wait_for_write(&self, client: &Client, number: u64) -> Result<(), Error> {
        self.wait_for_progress(client, |state| state.finished_write >= number || state.is_stale)
            .await
    }

    /// Waits until a lease or mapping claim that is ending has ended.
    pub(super) async fn wait_for_release(self: &Arc<Self>, client: &Client) -> Result<(), Error> {
        let is_released = |state: &mut State| {
            if state.is_release_pending() {
                self.request_flush(state);
            }
            !state.is_release_pending()
        };
        self.wait_for_progress(client, is_released).await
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
        let engine = &self.service.engine;
        let mut timer = pin!(engine.sleep_until(client.compute_deadline()));
        loop {
            let progress = self.progress.notified();
            {
                let mut state = self.state.lock();
                if condition(&mut state) {
                    return Ok(());
                }
                // The flush has no timeout, so it stalls when `unreachable_timeout` has passed.
                if engine.get_config().options.unreachable_timeout.is_some() {
                    state.stalls.check_since(stall_count)?;
                }
            }
            tokio::select! {
                biased;
                () = progress => {}
                () = &mut timer => return Err(self.describe_timeout(stall_count)),
            }
        }
    }

    /// Names the server that a flush most likely waits for.
    fn describe_timeout(&self, stall_count: u64) -> Error {
        let state = self.state.lock();
        let stall = state.stalls.check_since(stall_count).err();
        let timeout = Error::OutcomeUnknown { shard: self.inode.get_home(), cause: Cause::Timeout };
        stall.or_else(|| self.find_unreachable_server(&state.data)).unwrap_or(timeout)
    }

    /// Starts flushing all writes so far, and returns the number of the last.
    pub(super) fn request_flush(self: &Arc<Self>, state: &mut State) -> u64 {
        state.requested_write = state.last_write;
        if is_flush_due(state) && !state.is_flush_running {
            state.is_flush_running = true;
            self.service.engine.spawn_task(self.clone().flush_batches());
        }
        state.last_write
    }

    async fn flush_batches(self: Arc<Self>) {
        while let Some(mut batch) = self.take_batch() {
            while let Err(error) = self.flush_batch(&mut batch).await {
                self.state.lock().stalls.record_error(error);
                self.progress.notify_waiters();
                self.service.engine.sleep(RETRY_DELAY).await;
            }
            self.state.lock().finished_write = batch.last_write;
        }
    }

    fn take_batch(&self) -> Option<Batch> {
        let mut state = self.state.lock();
        assert!(state.flushing.is_none(), "the previous batch of {} is unfinished", self.inode);
        self.progress.notify_waiters();
        state.is_flush_running = is_flush_due(&state);
        if !state.is_flush_running {
            return None;
        } else if state.active.get_memory_bytes() > 0 {
            state.flushing = Some(Arc::new(std::mem::take(&mut state.active)));
        }
        state.requested_write = state.last_write;
        Some(Batch {
            last_write: state.last_write,
            writer: self.client.with_credentials(state.writer.take().unwrap_or_default()),
            write_time: state.lease.as_ref().and_then(|lease| lease.write_time).unwrap_or_default(),
            shared_commit: state.shared_commit.take(),
            copy_versions: CopyVersions::default(),
            layout_change: None,
            may_have_released: false,
        })
    }

    /// Commits or discards `batch`, and makes the releases that are due. An error is transient.
    async fn flush_batch(&self, batch: &mut Batch) -> Result<(), Error> {
        let keep_transient = |result| match result {
            Err(error) if is_transient(&error) => Err(error),
            result => Ok(result),
        };
        if let Some(commit) = &batch.shared_commit {
            // These writes are durable. Without this commit, the end of sharing commits them.
            let _ = keep_transient(self.commit_shared(&batch.writer, commit).await)?;
            batch.shared_commit = None;
        }
        if let Err(error) = keep_transient(self.commit_exclusive(batch).await)? {
            let mut state = self.state.lock();
            if state.flushing.is_some() {
                state.discard_writes(error);
            } else {
                // The home refuses the release. A recall ends the lease, if it still exists.
                state.lose_lease();
            }
        }
        if self.state.lock().mapping == MappingClaim::Releasing && !self.has_lease() {
            let change = DataChange::ReleaseMapping { holder: self.service.holder };
            let _ = keep_transient(self.change_data(&self.client, change).await.map(|_| ()))?;
            self.state.lock().mapping = MappingClaim::Absent;
        }
        Ok(())
    }

    fn has_lease(&self) -> bool {
        self.state.lock().lease.is_some()
    }

    async fn commit_shared(&self, writer: &Client, commit: &SharedCommit) -> Result<(), Error> {
        let SharedCommit { epoch, writes, append_sequence, raises_epoch } = commit.clone();
        if raises_epoch {
            self.change_data(writer, DataChange::RaiseEpoch).await?;
            self.expire_state();
        }
        let holder = self.service.holder;
        let change = DataChange::CommitShared { holder, epoch, writes, append_sequence };
        self.change_data(writer, change).await?;
        self.state.lock().record_commit(epoch, &commit.writes);
        Ok(())
    }

    /// Writes and commits `State::flushing`, and ends the lease if that is due.
    async fn commit_exclusive(&self, batch: &mut Batch) -> Result<(), Error> {
        let writes = self.write_buffer(batch).await?;
        let holder = self.service.holder;
        let (change, generation, epoch) = {
            let state = self.state.lock();
            let Some(lease) = &state.lease else { return Ok(()) };
            let generation = lease.generation;
            let releases_lease = lease.end.is_some() && state.active.get_memory_bytes() == 0;
            let releases_mapping = state.mapping == MappingClaim::Releasing;
            let change = if lease.end == Some(LeaseEnd::Abort) {
                DataChange::AbortLease { holder, generation }
            } else if writes.is_some() || releases_lease || releases_mapping {
                DataChange::CommitExclusive {
                    holder,
                    generation,
                    epoch: state.data.epoch,
                    writes,
                    releases_lease,
                    releases_mapping,
                }
            } else {
                return Ok(());
            };
            (change, generation, state.data.epoch)
        };
        let is_release = matches!(change, DataChange::CommitExclusive { releases_lease: true, .. });
        let is_repetition = std::mem::replace(&mut batch.may_have_released, is_release);
        if let Err(error) = self.change_data(&batch.writer, change.clone()).await {
            if error != Errno::ESTALE {
                return Err(error);
            }
            // Only a release or an eviction ends a lease, and an eviction is recorded.
            let data = self.refresh_state(&batch.writer).await?;
            if !is_repetition || data.aborted_generation >= Some(generation) {
                self.state.lock().lose_lease();
                return Ok(());
            }
        }
        let mut state = self.state.lock();
        let DataChange::CommitExclusive { writes, releases_mapping, .. } = change else {
            state.lease = None;
            state.expiration_count += 1;
            return Ok(());
        };
        state.record_commit(epoch, &writes.unwrap_or_default());
        state.flushing = None;
        if releases_mapping {
            state.mapping = MappingClaim::Absent;
        }
        if is_release {
            state.lease = None;
            state.apply_transition(generation, Sharing::None);
        }
        Ok(())
    }

    /// Makes `State::flushing` durable on the data servers. Returns `None` if there is no buffer.
    async fn write_buffer(&self, batch: &mut Batch) -> Result<Option<WriteSummary>, Error> {
        if self.state.lock().flushing.is_none() {
            return Ok(None);
        }
        self.ensure_open_lease(&batch.writer).await?;
        if self.get_data().layout.is_empty() {
            self.assign_layout(&batch.writer).await?;
        }
        loop {
            if let Some(change) = batch.layout_change.clone() {
                self.change_layout(&batch.writer, change).await?;
                batch.layout_change = None;
                batch.copy_versions = CopyVersions::default();
            }
            let (buffer, data, committed_size) = {
                let mut state = self.state.lock();
                let Some(buffer) = state.flushing.clone() else { return Ok(None) };
                let lease = state.lease.as_ref().expect("buffers require the lease");
                // The writes must not carry the epoch of a later generation, which admits them.
                if lease.generation != state.data.generation && !batch.may_have_released {
                    state.mark_stale();
                    return Ok(None);
                }
                (buffer, state.data.clone(), state.stored_size)
            };
            let size = buffer.get_end_offset();
            if !batch.may_have_released
                && !self.place_buffer(batch, &buffer, &data, committed_size).await?
            {
                continue;
            }
            let copy_versions = batch.copy_versions.clone();
            return Ok(Some(WriteSummary { size, time: batch.write_time, copy_versions }));
        }
    }

    /// Writes `buffer`, or returns false after planning a layout change that avoids full servers.
    async fn place_buffer(
        &self,
        batch: &mut Batch,
        buffer: &WriteBuffer,
        data: &DataState,
        committed_size: u64,
    ) -> Result<bool, Error> {
        let engine = &self.service.engine;
        let end = buffer.get_end_offset();
        let mut result = Ok(true);
        batch.layout_change = plan_segment(engine, data, committed_size, end).await;
        if batch.layout_change.is_none() {
            result = self.write_stripes(batch, buffer, data).await;
        }
        if result == Err(Errno::ENOSPC.into()) {
            fetch_statuses(engine).await;
            batch.layout_change = plan_segment(engine, data, committed_size, end).await;
        }
        if batch.layout_change.is_some() {
            return Ok(false);
        }
        if result? { Ok(true) } else { Err(self.mark_stale()) }
    }

    /// Writes the stripes that earlier attempts have not. Returns false if `data.epoch` is old.
    async fn write_stripes(
        &self,
        batch: &mut Batch,
        buffer: &WriteBuffer,
        data: &DataState,
    ) -> Result<bool, Error> {
        let Batch { writer, copy_versions, .. } = batch;
        let writer = &*writer;
        let stripes = buffer.plan_writes(&data.layout).into_iter().enumerate();
        let stripes = stripes.filter(|(index, writes)| {
            !writes.is_empty()
                && copy_versions
                    .get_version(data.layout.stripes[*index].get_primary().get_id())
                    .is_none()
        });
        let write_stripe = |(index, writes): (usize, Vec<ObjectWrite>)| async move {
            let exchange = |connection, object| write_object(connection, object, &writes);
            let target = ObjectTarget { data, stripe_index: index, is_deduplicated: false };
            (index, self.run_object_exchange(writer, target, MonotonicTime::NEVER, exchange).await)
        };
        // No write is left running, or it could overwrite a later one.
        let results = join_all(stripes.map(write_stripe).collect::<Vec<_>>()).await;
        let mut outcome = Ok(true);
        for (index, result) in results {
            let copy = data.layout.stripes[index].get_primary().get_id();
            match result {
                Ok(Ok(version)) => copy_versions.raise_version(copy, version),
                Ok(Err(DataError::StaleEpoch { .. })) => outcome = outcome.map(|_| false),
                Ok(Err(error)) => outcome = Err(convert_data_error(copy.server, error)),
                Err(error) => outcome = outcome.and(Err(error)),
            }
        }
        outcome
    }
}

fn is_flush_due(state: &State) -> bool {
    state.finished_write < state.requested_write || state.is_release_pending()
}

/// Makes the non-empty `writes` durable, and returns the version of the last.
async fn write_object(
    connection: DataConnection<'_>,
    object: ObjectReference,
    writes: &[ObjectWrite],
) -> Result<DiskVersion, RequestFailure> {
    if let Some(range) = find_contiguous_range(writes).filter(|_| writes.len() > 1) {
        let request = DataRequest::Allocate { object: object.clone(), range };
        connection.send_request(&request, Vec::new()).await?;
    }
    let sends = writes.iter().map(|write| send_write(connection, object.clone(), write, None));
    let results = join_all(sends.collect::<Vec<_>>()).await;
    if results.contains(&Err(RequestFailure::Disconnected)) {
        return Err(RequestFailure::Disconnected);
    }
    let statuses = results.into_iter().collect::<Result<Vec<_>, _>>()?;
    let version = statuses.iter().filter_map(|status| status.version).max();
    version.ok_or(RequestFailure::Refused(DataError::MissingObject))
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
