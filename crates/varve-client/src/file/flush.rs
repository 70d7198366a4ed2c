//! Sends buffered writes to the data servers, commits them at the owner shard, and releases leases.
//!
//! One task per file flushes one batch at a time, so a file's writes take effect in order.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use varve_proto::{
    ChangeOutput, CloneMethod, CopyVersions, DataChange, DataEpoch, DataState, Errno,
    FileGeneration, InlineContents, MonotonicTime, Query, Sharing, Timestamp, WriteSummary,
};

use super::open_file::OpenFile;
use super::protocol::placement::{fetch_statuses, plan_segment};
use super::protocol::retry::{RETRY_DELAY, is_transient};
use super::protocol::stripe::StripeIo;
use super::state::buffer::{ObjectWrite, WriteBuffer};
use super::state::{Abandonment, ExclusiveLease, LeaseEnd, SharedCommit};
use crate::{Client, Error};

/// After a refusal such as `ENOSPC`, each attempt sends the whole batch again.
const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Flushes batches of `file` until none is due.
pub(super) async fn flush_batches(file: Arc<OpenFile>) {
    while let Some(mut batch) = Batch::take_next(&file).await {
        loop {
            file.state.lock().flush_queue.start_attempt();
            let Err(error) = batch.flush_writes().await else { break };
            let delay = if is_transient(&error) { RETRY_DELAY } else { REFUSAL_RETRY_DELAY };
            let lacks_space = error == Errno::ENOSPC;
            file.state.lock().flush_queue.record_stall(error, file.get_time());
            file.progress.notify_waiters();
            let retry_time = file.get_time() + delay;
            if lacks_space {
                Box::pin(report_lasting_refusal(&file, retry_time)).await;
            }
            file.service.engine.sleep_until(retry_time).await;
        }
        file.state.lock().flush_queue.finish_writes(batch.last_write);
    }
}

/// Ends other clients' waits for a flush that has been refused for the open lease term. A report after
/// `deadline` could fail calls that have started after the return of the space.
async fn report_lasting_refusal(file: &OpenFile, deadline: MonotonicTime) {
    let start_time = file.state.lock().flush_queue.get_refusal_start_time();
    if start_time.is_some_and(|time| file.get_time() - time >= file.service.get_open_lease_term())
        && file.client.get_active_version() >= 6
    {
        let query = Query::ReportRefusedFlush { inode: file.inode, holder: file.service.holder };
        // The next attempt repeats it.
        let _ = file.client.query_until(query, deadline).await;
    }
}

/// The writes up to number `last_write`. Their bytes are in [`ExclusiveLease::get_batch`].
struct Batch<'a> {
    file: &'a Arc<OpenFile>,
    last_write: u64,
    writer: Client,
    write_time: Timestamp,
    shared_commit: Option<SharedCommit>,
    abandonment: Abandonment,
    /// The buffer is one write without reserved space, whose caller is waiting.
    is_write_through: bool,
    /// The disks of all copies of a stripe have failed the write, or have lost the object.
    has_failed_stripe: bool,
    /// The whole file after these writes, while they are to be committed inline.
    contents: Option<InlineContents>,
    epoch: DataEpoch,
    /// The versions of the stripes that have received their part of the batch in `epoch`.
    copy_versions: CopyVersions,
    /// An `AddSegment` whose outcome must be known before any further write.
    layout_change: Option<DataChange>,
    /// An earlier attempt to commit the batch and release the lease may have succeeded.
    may_have_released: bool,
}

impl<'a> Batch<'a> {
    async fn take_next(file: &'a Arc<OpenFile>) -> Option<Self> {
        let _order = match file.batch_order.try_write() {
            Ok(order) => order,
            Err(_) => {
                // A read that holds the lock may be waiting for the previous batch.
                file.progress.notify_waiters();
                file.batch_order.write().await
            }
        };
        let mut state = file.state.lock();
        file.progress.notify_waiters();
        let writes = state.start_batch()?;
        Some(Self {
            file,
            last_write: writes.last_write,
            writer: file.client.with_credentials(writes.writer),
            write_time: state.get_lease().and_then(|it| it.get_write_time()).unwrap_or_default(),
            shared_commit: writes.shared_commit,
            abandonment: writes.abandonment,
            is_write_through: state.get_lease().is_some_and(ExclusiveLease::is_writing_through),
            epoch: state.get_data().fencing.epoch,
            copy_versions: CopyVersions::default(),
            layout_change: None,
            has_failed_stripe: false,
            contents: state.plan_inline_commit(file.service.get_inline_limit()),
            may_have_released: false,
        })
    }

    fn get_buffer(&self) -> Option<Arc<WriteBuffer>> {
        self.file.state.lock().get_lease().and_then(ExclusiveLease::get_batch).cloned()
    }

    /// Commits or discards the writes, and makes the releases that are due. An error keeps them.
    async fn flush_writes(&mut self) -> Result<(), Error> {
        let file = self.file;
        let keep_transient = |result| match result {
            Err(error) if is_transient(&error) => Err(error),
            result => Ok(result),
        };
        if let Some(commit) = &self.shared_commit
            && let Err(error) = keep_transient(self.commit_shared(commit).await)?
        {
            commit.result.get_or_init(|| Err(error));
        }
        self.shared_commit = None;
        // After a refusal, the reservation expires, and the end of sharing raises the epoch.
        let _ = keep_transient(self.fence_abandoned_writes().await)?;
        self.abandonment = Abandonment::default();
        if let Err(error) = keep_transient(self.commit_exclusive().await)? {
            if error.is_eviction() {
                // The task that handles the eviction may run later.
                file.mark_stale();
            }
            // A retryable error that is not transient means that the client is closed.
            let may_succeed = !self.has_failed_stripe && !error.is_retryable();
            if may_succeed && !self.is_write_through && self.get_buffer().is_some() {
                // These writes have returned, so they wait for space or a repair. Later ones fail.
                self.require_write_through();
                return Err(error);
            } else if self.get_buffer().is_some() {
                Box::pin(file.discard_batch(error, self.is_write_through)).await;
            } else {
                // The owner shard refuses the release. A recall ends the lease, if it still exists.
                file.state.lock().lose_lease();
            }
        }
        Ok(())
    }

    fn require_write_through(&self) {
        self.file.state.lock().get_lease_mut().map(ExclusiveLease::require_write_through);
    }

    async fn commit_shared(&self, commit: &SharedCommit) -> Result<(), Error> {
        let SharedCommit { epoch, writes, append_sequence, result } = commit;
        if self.file.commit_shared(&self.writer, *epoch, writes, *append_sequence, true).await? {
            result.get_or_init(|| Ok(()));
        }
        Ok(())
    }

    async fn fence_abandoned_writes(&self) -> Result<(), Error> {
        let Self { file, writer, .. } = self;
        let Abandonment { raises_epoch, append_sequence } = self.abandonment;
        if raises_epoch {
            file.change_data(writer, DataChange::RaiseEpoch).await?;
            file.expire_state();
        }
        if append_sequence > 0 {
            file.commit_shared(writer, self.epoch, &WriteSummary::default(), append_sequence, true)
                .await?;
        }
        Ok(())
    }

    /// Writes and commits the buffer, and ends the lease if that is due.
    async fn commit_exclusive(&mut self) -> Result<(), Error> {
        let file = self.file;
        loop {
            if self.get_buffer().is_some() {
                file.ensure_open_lease(&self.writer).await?;
            }
            if self.try_commit_exclusive().await? {
                return Ok(());
            }
            file.refresh_state(&self.writer).await?;
        }
    }

    /// Returns false if the epoch has changed since the buffer was written.
    async fn try_commit_exclusive(&mut self) -> Result<bool, Error> {
        let file = self.file;
        let writes = self.write_buffer().await?;
        let holder = file.service.holder;
        let (change, generation, old_size) = {
            let mut state = file.state.lock();
            state.get_lease_mut().into_iter().for_each(|it| it.is_committing |= writes.is_some());
            let Some(lease) = state.get_lease() else { return Ok(true) };
            let generation = lease.get_generation();
            let releases_lease = lease.get_end().is_some() && lease.get_active_bytes() == 0;
            let change = if lease.get_end() == Some(LeaseEnd::Abort) {
                lease.create_abort(holder, file.client.get_active_version())
            } else if writes.is_some() || releases_lease {
                DataChange::CommitExclusive {
                    holder,
                    generation,
                    epoch: self.epoch,
                    blocks: writes
                        .as_ref()
                        .and(lease.get_batch())
                        .map(|it| it.count_blocks(state.get_data(), state.cache.get_size()))
                        .unwrap_or_default(),
                    contents: writes.as_ref().and(self.contents.clone()).map(Box::new),
                    writes,
                    releases_lease,
                    subscription_sequence: releases_lease
                        .then(|| file.service.start_subscription(file.inode))
                        .flatten(),
                }
            } else {
                return Ok(true);
            };
            (change, generation, state.cache.get_size())
        };
        let is_release = matches!(change, DataChange::CommitExclusive { releases_lease: true, .. });
        let is_repetition = std::mem::replace(&mut self.may_have_released, is_release);
        let result = file.change_data(&self.writer, change.clone()).await;
        if let Ok(output @ (ChangeOutput::StaleEpoch | ChangeOutput::ContentsRefused)) = result {
            self.contents.take_if(|_| output == ChangeOutput::ContentsRefused);
            self.may_have_released = false;
            return Ok(false);
        } else if let Err(error) = result {
            if error != Errno::ESTALE {
                return Err(error);
            }
            // Only a release or an eviction ends a lease, and an eviction is recorded.
            let data = file.refresh_state(&self.writer).await?;
            if !is_repetition || data.lease.aborted_generation >= Some(generation) {
                self.resume_lease(generation).await?;
                return Ok(file.state.lock().get_lease().is_none());
            }
        }
        let mut state = file.state.lock();
        let DataChange::CommitExclusive { writes, .. } = change else {
            state.remove_lease();
            state.cache.expire_state();
            return Ok(true);
        };
        if writes.is_some() {
            state.cache.record_contents(generation, self.contents.take());
        }
        state.cache.record_commit(self.epoch, &writes.unwrap_or_default());
        state.finish_batch(old_size);
        self.file.try_remove_mark(&mut state);
        if is_release {
            state.remove_lease();
            state.cache.apply_transition(generation, Sharing::None);
        }
        Ok(true)
    }

    async fn resume_lease(&mut self, generation: FileGeneration) -> Result<(), Error> {
        self.may_have_released = false;
        Box::pin(self.file.resume_lease(&self.writer, generation)).await
    }

    /// Makes the buffer durable on the data servers, unless it is committed inline. Returns `None`
    /// if there is no buffer.
    async fn write_buffer(&mut self) -> Result<Option<WriteSummary>, Error> {
        let file = self.file;
        if self.get_buffer().is_none() {
            return Ok(None);
        }
        if self.contents.is_none() && file.get_data().layout.is_empty() {
            file.assign_layout(&self.writer).await?;
        }
        loop {
            if let Some(change) = self.layout_change.clone() {
                file.change_layout(&self.writer, change).await?;
                self.layout_change = None;
                self.copy_versions = CopyVersions::default();
            }
            let (buffer, generation, data, committed_size) = {
                let state = file.state.lock();
                let Some(lease) = state.get_lease() else { return Ok(None) };
                let Some(buffer) = lease.get_batch().cloned() else { return Ok(None) };
                (buffer, lease.get_generation(), state.get_data().clone(), state.cache.get_size())
            };
            // The writes must not carry the epoch of a later generation, which admits them.
            if generation != data.lease.generation && !self.may_have_released {
                self.resume_lease(generation).await?;
                continue;
            }
            if self.contents.is_none() && self.prepare_epoch(&buffer, &data, committed_size).await?
            {
                continue;
            }
            let size = buffer.get_end_offset();
            if self.contents.is_some() {
                self.epoch = data.fencing.epoch;
            }
            if self.contents.is_some()
                || self.may_have_released
                || self.place_buffer(&buffer, &data, committed_size).await?
            {
                let copy_versions = self.copy_versions.clone();
                return Ok(Some(WriteSummary { size, time: self.write_time, copy_versions }));
            }
        }
    }

    /// Tells the owner shard of the lease's first overwrite or hole, which may start an epoch, and
    /// clones the frozen bytes that `buffer` changes. Returns false if nothing was to be done.
    async fn prepare_epoch(
        &self,
        buffer: &WriteBuffer,
        data: &DataState,
        committed_size: u64,
    ) -> Result<bool, Error> {
        let file = self.file;
        if let Some(units) = buffer.find_frozen_units(data).filter(|_| !self.may_have_released) {
            file.clone_contents(&self.writer, CloneMethod::Copy, units, MonotonicTime::NEVER)
                .await?;
            return Ok(true);
        }
        let (holder, generation) = (file.service.holder, data.lease.generation);
        let permissions =
            file.state.lock().get_lease().map(|it| (it.permits_overwrites, it.permits_holes));
        let (permits_overwrites, permits_holes) = permissions.unwrap_or((true, true));
        let is_overwrite = buffer.starts_below(data.get_object_end(committed_size));
        let change = if is_overwrite && !permits_overwrites {
            DataChange::PrepareOverwrite { holder, generation }
        } else if !permits_holes && buffer.has_hole_beyond(committed_size) {
            DataChange::PrepareHole { holder, generation }
        } else {
            return Ok(false);
        };
        match file.change_layout(&self.writer, change).await {
            Err(error) if error == Errno::EAGAIN => {
                file.service.engine.sleep(RETRY_DELAY).await;
                return Ok(true);
            }
            result => result?,
        }
        if let Some(lease) = file.state.lock().get_lease_mut() {
            lease.permits_overwrites |= is_overwrite;
            lease.permits_holes = true;
        }
        Ok(true)
    }

    /// Writes `buffer`. Returns false if that must be repeated: in a newer state, or after a layout
    /// change that avoids full servers.
    async fn place_buffer(
        &mut self,
        buffer: &WriteBuffer,
        data: &DataState,
        committed_size: u64,
    ) -> Result<bool, Error> {
        let (file, engine) = (self.file, &self.file.service.engine);
        let end = buffer.get_end_offset();
        if let Some(change) = plan_segment(engine, data, committed_size, end).await {
            if self.is_write_through {
                self.layout_change = Some(change);
                return Ok(false);
            }
            // The buffered bytes have their space in this layout, so the next write changes it.
            self.require_write_through();
        }
        let write = self.write_stripes(buffer, data, committed_size);
        let result = match file.run_under_locks(&file.client, write).await {
            // The file is stale, so the next attempt ends the lease.
            Err(error) if error == Errno::ESTALE => return Ok(false),
            result => result,
        };
        if result == Ok(false) {
            self.file.refresh_state(&self.writer).await?;
        } else if result == Err(Errno::ENOSPC.into()) {
            fetch_statuses(engine).await;
            self.layout_change = plan_segment(engine, data, committed_size, end).await;
        }
        if self.layout_change.is_some() { Ok(false) } else { result }
    }

    /// Writes the stripes that no attempt in `data.fencing.epoch` has. Returns false if some remain.
    async fn write_stripes(
        &mut self,
        buffer: &WriteBuffer,
        data: &DataState,
        committed_size: u64,
    ) -> Result<bool, Error> {
        if std::mem::replace(&mut self.epoch, data.fencing.epoch) != data.fencing.epoch {
            self.copy_versions = CopyVersions::default();
        }
        let io = StripeIo::new(self.file.get_owner_shard(&self.writer), data, MonotonicTime::NEVER);
        let stripes = buffer.plan_writes(data, committed_size).into_iter().enumerate();
        let stripes = stripes.filter(|(index, writes)| {
            let primary = data.layout.stripes[*index].get_primary().get_id();
            !writes.is_empty() && self.copy_versions.get_version(primary).is_none()
        });
        let write_stripe = |(index, writes): (usize, Vec<ObjectWrite>)| async move {
            io.write_buffered(index, &writes, &buffer.reservation).await
        };
        // No write is left running, or it could overwrite a later one.
        let results = join_all(stripes.map(write_stripe).collect::<Vec<_>>()).await;
        let mut outcome = Ok(true);
        for result in results {
            match result {
                Ok(Some(writes)) => self.copy_versions.merge_versions(&writes.copy_versions),
                Ok(None) => outcome = outcome.map(|_| false),
                Err(error) if is_transient(&error) => outcome = outcome.and(Err(error)),
                Err(error) => {
                    let engine = &self.file.service.engine;
                    let mut statuses =
                        data.layout.list_copies().map(|(_, it)| engine.get_status(it.server));
                    let is_connection_error =
                        statuses.any(|status| status.as_ref().err() == Some(&error));
                    self.has_failed_stripe |=
                        matches!(error, Error::Rejected(_)) && !is_connection_error;
                    outcome = Err(error);
                }
            }
        }
        outcome
    }
}
