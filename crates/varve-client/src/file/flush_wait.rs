//! The callers' side of the flush: starting it, and waiting for commits, releases and buffer space.

use std::pin::pin;
use std::sync::Arc;

use futures::future::join_all;
use varve_proto::{DataState, DataStripe, MonotonicTime, STRIPE_UNIT_BYTES};

use super::flush::flush_batches;
use super::open_file::OpenFile;
use super::protocol::retry::{RETRY_DELAY, is_transient};
use super::state::{ExclusiveLease, State};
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

fn get_active_bytes(state: &State) -> usize {
    state.get_lease().map_or(0, ExclusiveLease::get_active_bytes)
}

impl OpenFile {
    pub(super) fn has_buffer_space(&self, state: &State) -> bool {
        let client_bytes = self.service.buffer_usage.get_bytes();
        if client_bytes < SOFT_CLIENT_BUFFER_BYTES {
            return get_active_bytes(state) < MAX_BATCH_BYTES;
        }
        client_bytes < MAX_CLIENT_BUFFER_BYTES
            && state.get_buffered_bytes() < STRIPE_UNIT_BYTES as usize
            && self.find_unreachable_server(state.get_data()).is_none()
    }

    /// Returns the error for a server that a flush of the file would wait for.
    pub(super) fn find_unreachable_server(&self, data: &DataState) -> Option<Error> {
        let shard = self.inode.get_owner_shard();
        let find_outage = |stripe: &DataStripe| {
            let mut copies = stripe.list_in_sync_copies();
            copies
                .try_fold(None, |_, it| self.service.engine.get_status(it.server).err().map(Some))?
        };
        data.layout.stripes.iter().find_map(find_outage).or_else(|| {
            let is_unreachable = self.client.get_unreachable_shards().contains(shard);
            is_unreachable.then(|| self.create_error(Cause::Timeout))
        })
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
            if let Err(timeout) =
                self.get_owner_shard(client).check_deadline(deadline.min(failure_time))
            {
                return Err(error.unwrap_or(timeout));
            }
            engine.sleep(engine.add_jitter(RETRY_DELAY)).await;
        }
    }

    pub(super) fn flush_full_batch(self: &Arc<Self>, state: &mut State) {
        if get_active_bytes(state) >= MIN_BATCH_BYTES {
            self.request_flush(state);
        }
    }

    /// Waits until all earlier writes are committed or discarded.
    pub(super) async fn wait_for_flush(self: &Arc<Self>, client: &Client) -> Result<(), Error> {
        let last_write = self.request_flush(&mut self.state.lock());
        self.wait_for_write(client, last_write).await
    }

    /// Requests a flush, and waits until its oldest batch is committed or discarded.
    pub(super) async fn wait_for_batch(self: &Arc<Self>, client: &Client) -> Result<(), Error> {
        let number = {
            let mut state = self.state.lock();
            self.request_flush(&mut state).min(state.flush_queue.get_finished_write() + 1)
        };
        self.wait_for_write(client, number).await
    }

    /// Waits until write `number`, whose flush was requested, is committed or discarded.
    pub(super) async fn wait_for_write(&self, client: &Client, number: u64) -> Result<(), Error> {
        self.wait_for_progress(client, |state| {
            state.flush_queue.get_finished_write() >= number || state.open_lease.is_stale()
        })
        .await
    }

    /// Waits until a lease that is ending has ended.
    pub(super) async fn wait_for_release(self: &Arc<Self>, client: &Client) -> Result<(), Error> {
        let is_released = |state: &mut State| {
            if state.is_lease_ending() {
                self.request_flush(state);
            }
            !state.is_lease_ending()
        };
        self.wait_for_progress(client, is_released).await
    }

    async fn wait_for_progress(
        &self,
        client: &Client,
        condition: impl Fn(&mut State) -> bool,
    ) -> Result<(), Error> {
        let (stall_count, earlier_attempt) = {
            let mut state = self.state.lock();
            if condition(&mut state) {
                return Ok(());
            }
            (state.flush_queue.stalls.get_count(), state.flush_queue.get_last_attempt())
        };
        // A refusal such as `ENOSPC` may have ended before this call, unless its attempt began later.
        let find_stall = |state: &State| {
            let is_later_attempt = state.flush_queue.get_stalled_attempt() > earlier_attempt;
            let stall = state.flush_queue.stalls.check_since(stall_count).err();
            stall.filter(|error| is_later_attempt || is_transient(error))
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
                let has_timeout = engine.get_config().options.unreachable_timeout.is_some();
                match find_stall(&state) {
                    Some(error) if has_timeout || !is_transient(&error) => return Err(error),
                    _ => {}
                }
            }
            tokio::select! {
                biased;
                () = progress => {}
                () = &mut timer => {
                    let state = self.state.lock();
                    return Err(find_stall(&state).unwrap_or_else(|| self.describe_timeout(&state)));
                }
            }
        }
    }

    /// Waits until this client has no running append to the write-shared file, and starts none until
    /// the result is dropped.
    pub(super) async fn lock_appends(
        &self,
        deadline: MonotonicTime,
    ) -> Result<tokio::sync::MutexGuard<'_, ()>, Error> {
        let guard = self.service.engine.run_until(deadline, self.append_order.lock()).await;
        guard.ok_or_else(|| self.describe_timeout(&self.state.lock()))
    }

    /// Waits until the client's buffered writes to all other files are committed or discarded, and its
    /// abandoned changes have ended.
    /// A refusal such as `ENOSPC` ends the wait for its file, and is left to that file's next sync.
    pub(super) async fn flush_node_writes(&self, client: &Client) -> Result<(), Error> {
        self.service.resolve_abandoned_changes(client).await?;
        if self.service.buffer_usage.get_bytes() == 0 {
            return Ok(());
        }
        let mut files = self.service.list_files();
        files.retain(|file| file.inode != self.inode && file.state.lock().get_buffered_bytes() > 0);
        let results = join_all(files.iter().map(|file| file.wait_for_flush(client))).await;
        results.into_iter().find(|it| it.as_ref().is_err_and(is_transient)).unwrap_or(Ok(()))
    }

    /// Returns an error that names the file's owner shard.
    pub(super) fn create_error(&self, cause: Cause) -> Error {
        self.client.get_engine().create_error(self.inode.get_owner_shard(), cause)
    }

    /// Names the server that a flush most likely waits for.
    pub(super) fn describe_timeout(&self, state: &State) -> Error {
        let timeout = self.create_error(Cause::Timeout).into_outcome_unknown();
        self.find_unreachable_server(state.get_data()).unwrap_or(timeout)
    }

    /// Starts flushing all writes so far, and returns the number of the last.
    pub(super) fn request_flush(self: &Arc<Self>, state: &mut State) -> u64 {
        let last_write = state.flush_queue.request_writes();
        if state.is_flush_due() && state.flush_queue.start_task() {
            self.service.engine.spawn_task(flush_batches(self.clone()));
        }
        last_write
    }
}
