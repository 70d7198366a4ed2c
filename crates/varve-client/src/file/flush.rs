//! Sends buffered writes to the data servers, commits them at the home, and releases leases.
//!
//! One task per file flushes one batch at a time, so a file's writes take effect in order.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use varve_proto::{
    CopyVersions, DataChange, DataState, Errno, MonotonicTime, Sharing, Timestamp, WriteSummary,
};

use super::buffer::{ObjectWrite, WriteBuffer};
use super::open_file::OpenFile;
use super::placement::{fetch_statuses, plan_segment};
use super::state::{ExclusiveLease, LeaseEnd, SharedCommit};
use super::stripe::StripeIo;
use crate::{Cause, Client, Error};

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

/// Flushes batches of `file` until none is due.
pub(super) async fn flush_batches(file: Arc<OpenFile>) {
    while let Some(mut batch) = Batch::take_next(&file) {
        while let Err(error) = batch.flush_writes().await {
            file.state.lock().flush_queue.stalls.record_error(error);
            file.progress.notify_waiters();
            file.service.engine.sleep(RETRY_DELAY).await;
        }
        file.state.lock().flush_queue.finish_writes(batch.last_write);
    }
}

/// The writes up to number `last_write`. Their bytes are in [`ExclusiveLease::get_batch`].
struct Batch<'a> {
    file: &'a OpenFile,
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

impl<'a> Batch<'a> {
    fn take_next(file: &'a OpenFile) -> Option<Self> {
        let mut state = file.state.lock();
        file.progress.notify_waiters();
        let writes = state.start_batch()?;
        Some(Self {
            file,
            last_write: writes.last_write,
            writer: file.client.with_credentials(writes.writer),
            write_time: state.get_lease().and_then(|it| it.get_write_time()).unwrap_or_default(),
            shared_commit: writes.shared_commit,
            copy_versions: CopyVersions::default(),
            layout_change: None,
            may_have_released: false,
        })
    }

    fn get_buffer(&self) -> Option<Arc<WriteBuffer>> {
        self.file.state.lock().get_lease().and_then(ExclusiveLease::get_batch).cloned()
    }

    /// Commits or discards the writes, and makes the releases that are due. An error is transient.
    async fn flush_writes(&mut self) -> Result<(), Error> {
        let file = self.file;
        let keep_transient = |result| match result {
            Err(error) if is_transient(&error) => Err(error),
            result => Ok(result),
        };
        if let Some(commit) = &self.shared_commit {
            // These writes are durable. Without this commit, the end of sharing commits them.
            let _ = keep_transient(self.commit_shared(commit).await)?;
            self.shared_commit = None;
        }
        if let Err(error) = keep_transient(self.commit_exclusive().await)? {
            if self.get_buffer().is_some() {
                file.state.lock().discard_writes(error);
            } else {
                // The home refuses the release. A recall ends the lease, if it still exists.
                file.state.lock().lose_lease();
            }
        }
        let releases_mapping = {
            let state = file.state.lock();
            state.mapping.is_releasing() && state.get_lease().is_none()
        };
        if releases_mapping {
            let change = DataChange::ReleaseMapping { holder: file.service.holder };
            let _ = keep_transient(file.change_data(&file.client, change).await.map(drop))?;
            file.state.lock().mapping.remove_claim();
        }
        Ok(())
    }

    async fn commit_shared(&self, commit: &SharedCommit) -> Result<(), Error> {
        let Self { file, writer, .. } = self;
        let SharedCommit { epoch, writes, append_sequence, raises_epoch } = commit.clone();
        if raises_epoch {
            file.change_data(writer, DataChange::RaiseEpoch).await?;
            file.expire_state();
        }
        let holder = file.service.holder;
        let change = DataChange::CommitShared { holder, epoch, writes, append_sequence };
        file.change_data(writer, change).await?;
        file.state.lock().cache.record_commit(epoch, &commit.writes);
        Ok(())
    }

    /// Writes and commits the buffer, and ends the lease if that is due.
    async fn commit_exclusive(&mut self) -> Result<(), Error> {
        let file = self.file;
        let writes = self.write_buffer().await?;
        let holder = file.service.holder;
        let (change, generation, epoch) = {
            let state = file.state.lock();
            let Some(lease) = state.get_lease() else { return Ok(()) };
            let generation = lease.get_generation();
            let releases_lease = lease.get_end().is_some() && lease.get_active_bytes() == 0;
            let releases_mapping = state.mapping.is_releasing();
            let change = if lease.get_end() == Some(LeaseEnd::Abort) {
                DataChange::AbortLease { holder, generation }
            } else if writes.is_some() || releases_lease || releases_mapping {
                DataChange::CommitExclusive {
                    holder,
                    generation,
                    epoch: state.get_data().epoch,
                    writes,
                    releases_lease,
                    releases_mapping,
                }
            } else {
                return Ok(());
            };
            (change, generation, state.get_data().epoch)
        };
        let is_release = matches!(change, DataChange::CommitExclusive { releases_lease: true, .. });
        let is_repetition = std::mem::replace(&mut self.may_have_released, is_release);
        if let Err(error) = file.change_data(&self.writer, change.clone()).await {
            if error != Errno::ESTALE {
                return Err(error);
            }
            // Only a release or an eviction ends a lease, and an eviction is recorded.
            let data = file.refresh_state(&self.writer).await?;
            if !is_repetition || data.aborted_generation >= Some(generation) {
                file.state.lock().lose_lease();
                return Ok(());
            }
        }
        let mut state = file.state.lock();
        let DataChange::CommitExclusive { writes, releases_mapping, .. } = change else {
            state.remove_lease();
            state.cache.expire_state();
            return Ok(());
        };
        state.cache.record_commit(epoch, &writes.unwrap_or_default());
        state.finish_batch();
        if releases_mapping {
            state.mapping.remove_claim();
        }
        if is_release {
            state.remove_lease();
            state.cache.apply_transition(generation, Sharing::None);
        }
        Ok(())
    }

    /// Makes the buffer durable on the data servers. Returns `None` if there is no buffer.
    async fn write_buffer(&mut self) -> Result<Option<WriteSummary>, Error> {
        let file = self.file;
        if self.get_buffer().is_none() {
            return Ok(None);
        }
        file.ensure_open_lease(&self.writer).await?;
        if file.get_data().layout.is_empty() {
            file.assign_layout(&self.writer).await?;
        }
        loop {
            if let Some(change) = self.layout_change.clone() {
                file.change_layout(&self.writer, change).await?;
                self.layout_change = None;
                self.copy_versions = CopyVersions::default();
            }
            let (buffer, data, committed_size) = {
                let mut state = file.state.lock();
                let Some(lease) = state.get_lease() else { return Ok(None) };
                let Some(buffer) = lease.get_batch().cloned() else { return Ok(None) };
                let data = state.get_data().clone();
                // The writes must not carry the epoch of a later generation, which admits them.
                if lease.get_generation() != data.generation && !self.may_have_released {
                    state.mark_stale();
                    return Ok(None);
                }
                (buffer, data, state.cache.get_size())
            };
            let size = buffer.get_end_offset();
            if self.may_have_released || self.place_buffer(&buffer, &data, committed_size).await? {
                let copy_versions = self.copy_versions.clone();
                return Ok(Some(WriteSummary { size, time: self.write_time, copy_versions }));
            }
        }
    }

    /// Writes `buffer`, or returns false after planning a layout change that avoids full servers.
    async fn place_buffer(
        &mut self,
        buffer: &WriteBuffer,
        data: &DataState,
        committed_size: u64,
    ) -> Result<bool, Error> {
        let engine = &self.file.service.engine;
        let end = buffer.get_end_offset();
        let mut result = Ok(true);
        self.layout_change = plan_segment(engine, data, committed_size, end).await;
        if self.layout_change.is_none() {
            result = self.write_stripes(buffer, data).await;
        }
        if result == Err(Errno::ENOSPC.into()) {
            fetch_statuses(engine).await;
            self.layout_change = plan_segment(engine, data, committed_size, end).await;
        }
        if self.layout_change.is_some() {
            return Ok(false);
        }
        if result? { Ok(true) } else { Err(self.file.mark_stale()) }
    }

    /// Writes the stripes that earlier attempts have not. Returns false if `data.epoch` is old.
    async fn write_stripes(
        &mut self,
        buffer: &WriteBuffer,
        data: &DataState,
    ) -> Result<bool, Error> {
        let io = StripeIo::from_open_file(self.file, &self.writer, data, MonotonicTime::NEVER);
        let stripes = buffer.plan_writes(&data.layout).into_iter().enumerate();
        let stripes = stripes.filter(|(index, writes)| {
            !writes.is_empty()
                && self
                    .copy_versions
                    .get_version(data.layout.stripes[*index].get_primary().get_id())
                    .is_none()
        });
        let write_stripe = |(index, writes): (usize, Vec<ObjectWrite>)| async move {
            (index, io.write_buffered(index, &writes).await)
        };
        // No write is left running, or it could overwrite a later one.
        let results = join_all(stripes.map(write_stripe).collect::<Vec<_>>()).await;
        let mut outcome = Ok(true);
        for (index, result) in results {
            match result {
                Ok(Some(version)) => self
                    .copy_versions
                    .raise_version(data.layout.stripes[index].get_primary().get_id(), version),
                Ok(None) => outcome = outcome.map(|_| false),
                Err(error) if is_transient(&error) => outcome = outcome.and(Err(error)),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}
