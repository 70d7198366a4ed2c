//! Sets a file's size.

use std::sync::Arc;
use std::time::Duration;

use varve_proto::{
    ChangeOutput, CloneMethod, DATA_BLOCK_BYTES, DataChange, DataCopy, Errno, FileGeneration,
    FileIntent, MonotonicTime, STRIPE_UNIT_BYTES, Sharing, Timestamp,
};

use super::attributes::stat_file;
use super::check_range;
use super::lock::AbandonmentGuard;
use super::open_file::OpenFile;
use super::protocol::holder_probe::HolderWait;
use super::protocol::owner_shard::OwnerShard;
use super::protocol::placement::is_connected;
use super::protocol::sharing::{complete_barrier, confirm_epoch};
use super::protocol::starvation::StarvationGuard;
use super::state::{Abandonment, State};
use crate::{Client, Error};

/// The delay after the owner shard has deferred a truncation.
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// Any write or change of the lease invalidates a linked clone. After this many, the objects are copied.
const MAX_LINK_ATTEMPT_COUNT: u32 = 4;
const LINK_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Undoes an extension from `old_size` to `size`, under the page lease that has made it.
#[derive(Clone, Copy)]
pub(super) struct Rollback {
    pub(super) old_size: u64,
    pub(super) size: u64,
    /// The number of the extension's last write.
    pub(super) last_write: u64,
}

impl Rollback {
    /// Returns whether no client has changed the file since the extension.
    fn is_applicable(self, state: &State) -> bool {
        state.is_page_hold_valid()
            && (state.flush_queue.get_last_write(), state.get_size())
                == (self.last_write, self.size)
    }
}

/// Orders this client's later writes behind a truncation of unknown outcome.
struct TruncationFence<'a> {
    file: &'a Arc<OpenFile>,
    client: &'a Client,
    /// Otherwise the next write acquires a lease, which makes the owner shard refuse a delayed request.
    raises_epoch: bool,
}

impl Drop for TruncationFence<'_> {
    fn drop(&mut self) {
        let Self { file, client, raises_epoch } = *self;
        let mut state = file.state.lock();
        state.cache.expire_state();
        if raises_epoch {
            let abandonment = Abandonment { raises_epoch, append_sequence: 0 };
            state.flush_queue.abandon_write(abandonment, &client.credentials, file.get_time());
            file.request_flush(&mut state);
        }
    }
}

/// Clears `PageHold::is_truncating` when it is dropped.
struct LeaseReplacement<'a>(&'a OpenFile);

impl Drop for LeaseReplacement<'_> {
    fn drop(&mut self) {
        self.0.state.lock().page_hold.iter_mut().for_each(|hold| hold.is_truncating = false);
    }
}

impl OpenFile {
    /// Gives [`Error::NotApplied`] or an errno only if the size is unchanged.
    pub(super) async fn truncate_file(
        self: &Arc<Self>,
        client: &Client,
        size: u64,
    ) -> Result<(), Error> {
        let abandonment_guard = AbandonmentGuard(self);
        let truncation = Box::pin(self.set_size(client, size, None));
        // The loss of a lock makes only the files stale that are open for writing.
        let is_open_for_writing = self.state.lock().has_writable_file();
        let result = match is_open_for_writing {
            true => truncation.await,
            false => self.run_under_locks(client, truncation).await,
        };
        result.map(|()| abandonment_guard.dismiss_guard())
    }

    /// Applies `rollback`, unless the file has changed since its extension.
    pub(super) async fn restore_size(
        self: &Arc<Self>,
        client: &Client,
        rollback: Rollback,
    ) -> Result<(), Error> {
        self.set_size(client, rollback.old_size, Some(rollback)).await
    }

    async fn set_size(
        self: &Arc<Self>,
        client: &Client,
        size: u64,
        rollback: Option<Rollback>,
    ) -> Result<(), Error> {
        check_range(size, 0)?;
        let deadline = client.compute_deadline();
        let owner_shard = self.get_owner_shard(client);
        let old_size = self.state.lock().get_size();
        if size < old_size && !size.is_multiple_of(DATA_BLOCK_BYTES) {
            self.restore_last_block(client, size).await.map_err(Error::into_not_applied)?;
        }
        let start_time = self.get_time();
        let mut write_tolerance = Duration::ZERO;
        let mut starvation_guard = StarvationGuard::for_truncation();
        let mut link_attempts = 0..if size == 0 { MAX_LINK_ATTEMPT_COUNT } else { 0 };
        let mut has_awaited_link = false;
        let output = loop {
            match self.attempt_truncation(client, size, rollback, write_tolerance).await {
                Ok(ChangeOutput::ContentsFrozen) => {
                    let method =
                        link_attempts.next().map_or(CloneMethod::Copy, |_| CloneMethod::Link);
                    match self
                        .clone_contents(client, method, varve_proto::ALL_OFFSETS, deadline)
                        .await
                    {
                        Err(error) if error == Errno::ENOSPC && size == 0 && !has_awaited_link => {
                            Box::pin(self.wait_until_linkable(client, deadline)).await?;
                            (has_awaited_link, link_attempts) = (true, 0..MAX_LINK_ATTEMPT_COUNT);
                        }
                        result => result?,
                    }
                }
                // The state is outdated, or another client has the exclusive lease.
                Err(error) if error == Errno::ESTALE => {
                    // Continuous shared writes would refuse every attempt without a tolerance.
                    write_tolerance = 2 * (self.get_time() - start_time);
                    starvation_guard.record_attempt(owner_shard, &self.get_data()).await;
                    self.gain_access(client, FileIntent::Write, deadline, |_, _| ()).await?;
                }
                Err(error) if error == Errno::EBUSY => {
                    let data = self.refresh_state(client).await?;
                    if data.fencing.confirmed_epoch == data.fencing.epoch {
                        self.service.engine.sleep(RETRY_DELAY).await;
                    } else {
                        let result = confirm_epoch(owner_shard, &data, deadline).await;
                        result.map_err(Error::into_not_applied)?;
                    }
                }
                Err(error) if error == Errno::EAGAIN => {
                    starvation_guard.claim_deferral(owner_shard).await;
                    self.service.engine.sleep(RETRY_DELAY).await
                }
                result => break result?,
            }
            owner_shard.check_deadline(deadline)?;
        };
        if size == 0 && rollback.is_none() {
            self.state.lock().losses.dismiss_crash_loss();
            self.forget_crash_loss();
        }
        if output == ChangeOutput::BarrierRaised {
            complete_barrier(owner_shard).await?;
        }
        // The truncation has succeeded. If this fails, the next access repeats it.
        let Ok(data) = self.refresh_state(client).await else { return Ok(()) };
        if old_size.saturating_sub(size) >= STRIPE_UNIT_BYTES
            && data.fencing.confirmed_epoch < data.fencing.epoch
        {
            // Frees the space sooner than the reclaim worker, which repeats this if it fails.
            let (service, inode) = (self.service.clone(), self.inode);
            let client = client.with_timeout(self.service.get_open_lease_term() / 3);
            self.service.engine.spawn_task(async move {
                let owner_shard = OwnerShard { client: &client, engine: &service.engine, inode };
                let _ = confirm_epoch(owner_shard, &data, client.compute_deadline()).await;
            });
        }
        Ok(())
    }

    /// A clone needs space while the file is write-shared, or while its copies may differ, as they do
    /// after a refused write. This waits until the workers have ended both, for a part of the time left.
    async fn wait_until_linkable(
        &self,
        client: &Client,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let now = self.get_time();
        let end_time = now + self.service.get_open_lease_term().min(deadline - now) / 2;
        while self.get_time() < end_time {
            let data = self.refresh_state(client).await.map_err(Error::into_not_applied)?;
            if data.lease.sharing.is_shared() {
                // A stat ends the sharing if the writes have stopped.
                let result = stat_file(self.get_owner_shard(client), HolderWait::Skip).await;
                result.map_err(Error::into_not_applied)?;
            } else if !data.may_differ {
                break;
            }
            self.service.engine.sleep(LINK_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Reads the block that a truncation to `size` divides, if its stripe lacks a copy. That rewrites
    /// a bad block, whose checksum the truncation would discard, from the copy that misses it.
    async fn restore_last_block(self: &Arc<Self>, client: &Client, size: u64) -> Result<(), Error> {
        let (data, engine) = (self.get_data(), &self.service.engine);
        if data.layout.is_empty() || data.is_inline() {
            return Ok(());
        }
        let (stripe_index, _) = data.layout.locate_offset(size - 1);
        let copies = &data.layout.stripes[stripe_index].copies;
        let is_down = |copy: &DataCopy| copies.len() > 1 && engine.has_failed(copy.server);
        let lacks_copy = copies.iter().any(|copy| copy.is_joining || is_down(copy))
            || data
                .removed_copies
                .iter()
                .any(|copy| usize::from(copy.stripe_index) == stripe_index);
        if lacks_copy && is_connected(engine, &data.layout).await {
            // A block that no copy has must not prevent the truncation.
            if let Err(error) = Box::pin(self.read_range(client, size - 1..size, None)).await
                && error.is_retryable()
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// With a page lease, the attempt outlasts a timeout and its caller, because dirty pages need the
    /// exclusive lease that it returns.
    async fn attempt_truncation(
        self: &Arc<Self>,
        client: &Client,
        size: u64,
        rollback: Option<Rollback>,
        write_tolerance: Duration,
    ) -> Result<ChangeOutput, Error> {
        if !self.state.lock().is_page_hold_valid() {
            return self.send_truncation(client, size, rollback, write_tolerance, |_| {}).await;
        }
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let (file, client) = (self.clone(), client.clone());
        self.service.engine.spawn_task(async move {
            let report_timeout = |error| _ = sender.send(Err(error));
            _ = sender.send(
                file.send_truncation(&client, size, rollback, write_tolerance, report_timeout)
                    .await,
            );
        });
        receiver.recv().await.unwrap_or(Err(Errno::EIO.into()))
    }

    /// Repeats `change`, a truncation under the lease of `generation`, until its outcome is known.
    async fn repeat_leased_truncation(
        &self,
        client: &Client,
        change: DataChange,
        generation: FileGeneration,
    ) -> Result<ChangeOutput, Error> {
        loop {
            self.service.engine.sleep(super::protocol::retry::RETRY_DELAY).await;
            let mut result = self.change_data(client, change.clone()).await;
            if result.as_ref().is_err_and(|error| *error == Errno::ESTALE) {
                // While `lease_order` is held, only this truncation gives the client a later lease.
                self.expire_state();
                result = self.refresh_state(client).await.and_then(|data| {
                    let is_applied = data.lease.sharing == Sharing::Exclusive(self.service.holder)
                        && data.lease.generation > generation;
                    let output = ChangeOutput::Leased { generation: data.lease.generation };
                    if is_applied { Ok(output) } else { Err(Errno::ESTALE.into()) }
                });
            }
            if !result.as_ref().is_err_and(Error::is_retryable) {
                return result;
            }
        }
    }

    /// The owner shard refuses it after a shared write that is `write_tolerance` later than the known ones.
    async fn send_truncation(
        self: &Arc<Self>,
        client: &Client,
        size: u64,
        rollback: Option<Rollback>,
        write_tolerance: Duration,
        report_timeout: impl FnOnce(Error),
    ) -> Result<ChangeOutput, Error> {
        let _order = self.lease_order.write().await;
        self.wait_for_flush(client).await.map_err(Error::into_not_applied)?;
        let (change, lease_generation, is_shared) = loop {
            self.wait_for_release(client).await.map_err(Error::into_not_applied)?;
            self.ensure_open_lease(client).await?;
            let mut state = self.state.lock();
            if state.is_lease_ending() {
                continue;
            } else if rollback.is_some_and(|it| !it.is_applicable(&state)) {
                return Ok(ChangeOutput::Done);
            }
            let (holder, generation) = (self.service.holder, state.get_data().lease.generation);
            if state.get_lease().is_none()
                && state.get_data().lease.sharing == Sharing::Exclusive(holder)
            {
                // The owner shard may have refused an abort, whose writes are on only some copies.
                break (DataChange::AbortLease { holder, generation }, None, false);
            }
            // The truncation ends the lease.
            let is_held_for_pages = state.is_page_hold_valid();
            let lease_generation = state.remove_lease();
            if let Some(hold) = state.page_hold.as_mut().filter(|_| is_held_for_pages) {
                hold.is_truncating = true;
                let generation = hold.generation;
                let change = match rollback.is_some() && client.get_active_version() >= 6 {
                    true => DataChange::UndoExtension { holder, generation, size },
                    false => DataChange::TruncateUnderLease { holder, generation, size },
                };
                break (change, lease_generation, false);
            }
            let latest_time = state.cache.get_latest_time();
            let change = DataChange::Truncate {
                holder,
                generation: lease_generation.unwrap_or(generation),
                content_digest: state.get_data().compute_content_digest(state.get_size()),
                max_write_time: Timestamp(
                    latest_time.0.saturating_add(write_tolerance.as_nanos() as i64),
                ),
                eviction_count: state.open_lease.get_verified_eviction_count(),
                size,
                acquires_lease: state.has_writable_file(),
            };
            break (change, lease_generation, state.get_data().lease.sharing.is_shared());
        };
        let is_abort = matches!(change, DataChange::AbortLease { .. });
        let _replacement = LeaseReplacement(self);
        let mut fence = TruncationFence { file: self, client, raises_epoch: is_shared };
        let mut result = self.change_data(client, change.clone()).await;
        if let DataChange::TruncateUnderLease { generation, .. }
        | DataChange::UndoExtension { generation, .. } = change
            && let Err(error) = &result
            && error.is_retryable()
        {
            report_timeout(error.clone().into_outcome_unknown());
            result = Box::pin(self.repeat_leased_truncation(client, change, generation)).await;
        }
        fence.raises_epoch &= !matches!(result, Ok(_) | Err(Error::Errno(_)));
        drop(fence);
        if is_abort {
            result.map_err(Error::into_not_applied)?;
            return Err(Errno::ESTALE.into());
        }
        let lease_generation = match result {
            Ok(ChangeOutput::Leased { generation }) => Some(generation),
            // These refusals follow the check of the lease, and leave it.
            Ok(ChangeOutput::ContentsFrozen)
            | Err(Error::Errno(Errno::EAGAIN | Errno::EBUSY | Errno::EDQUOT | Errno::ENOSPC)) => {
                lease_generation
            }
            _ => None,
        };
        if let Some(generation) = lease_generation {
            let mut state = self.state.lock();
            state.accept_lease(generation);
            if let Some(hold) = state.page_hold.as_mut().filter(|hold| hold.is_truncating) {
                hold.generation = generation;
            }
            if client.get_effective_credentials().keeps_privilege_bits() {
                state.record_set_id_bits();
            }
            self.request_flush(&mut state);
        }
        result
    }
}
