//! Writes and appends to a write-shared file. Each is durable and committed when it returns.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use tokio::sync::{MutexGuard, oneshot};
use varve_proto::{
    APPEND_STALL_TIME, AppendContents, ChangeOutput, CloneMethod, DataChange, DataCopy, DataEpoch,
    DataState, Errno, FileHold, FileIntent, MAX_STORED_APPEND_BYTES, MonotonicTime, ObjectRange,
    Sharing, WriteId, WriteSummary, WriterFence,
};

use super::lock::AbandonmentGuard;
use super::open_file::{LeasePurpose, OpenFile};
use super::protocol::cloning::seal_contents;
use super::protocol::sharing::complete_barrier;
use super::protocol::starvation::StarvationGuard;
use super::protocol::stripe::StripeIo;
use super::state::{Abandonment, AccessMode, SharedCommit};
use crate::data_engine::{ObjectWrite, PendingWrite, split_into_units};
use crate::{Cause, Client, Error};

/// The pause of a write whose range an append has not written yet.
const RESERVATION_RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(20);
/// The pause of a write that waits for space, because its refusal would leave a hole.
const SPACE_RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(100);

/// The owner shard counts a client as a writer for 1 s after its report.
const WRITE_REPORT_PERIOD: std::time::Duration = std::time::Duration::from_millis(250);

/// One call's write, over all its attempts.
pub(super) struct SharedWrite<'a> {
    file: &'a Arc<OpenFile>,
    client: &'a Client,
    deadline: MonotonicTime,
    bytes: Bytes,
    /// The leading bytes that the latest attempt has written on all copies.
    written_bytes: usize,
    /// By position among the write's units. Every attempt uses the same IDs.
    unit_writes: Vec<PendingWrite<'a>>,
    /// What the flush must do if the call fails or is cancelled now.
    abandonment: Abandonment,
    is_append: bool,
    /// The sequence and the epoch of the latest `ReserveWrite` that has succeeded.
    reservation: Option<(u64, DataEpoch)>,
    /// From this time on, another client may finish the append.
    stall_time: MonotonicTime,
    /// The write has reserved a range beyond the end of the file.
    extends_file: bool,
    /// The write is counted in `OpenFile::repeated_write_count`.
    is_repeated: bool,
    starvation_guard: StarvationGuard,
}

impl Drop for SharedWrite<'_> {
    fn drop(&mut self) {
        self.file.repeated_write_count.fetch_sub(self.is_repeated.into(), Relaxed);
        if self.abandonment != Abandonment::default() {
            let mut state = self.file.state.lock();
            let now = self.file.get_time();
            state.flush_queue.abandon_write(self.abandonment, &self.client.credentials, now);
            self.file.request_flush(&mut state);
        }
    }
}

impl<'a> SharedWrite<'a> {
    fn new(file: &'a Arc<OpenFile>, client: &'a Client, bytes: Bytes) -> Self {
        Self {
            file,
            client,
            deadline: client.compute_deadline(),
            bytes,
            written_bytes: 0,
            unit_writes: Vec::new(),
            abandonment: Abandonment::default(),
            is_append: false,
            reservation: None,
            stall_time: MonotonicTime::NEVER,
            extends_file: false,
            is_repeated: false,
            starvation_guard: StarvationGuard::default(),
        }
    }

    pub(super) async fn write_at(
        file: &'a Arc<OpenFile>,
        client: &'a Client,
        data: Arc<DataState>,
        offset: u64,
        bytes: &[u8],
        prefix_bytes: &mut usize,
    ) -> Result<(), Error> {
        let abandonment_guard = AbandonmentGuard(file);
        // This guard outlives `write`, so that the next append sees its abandonment.
        let mut order = None;
        let mut write = Self::new(file, client, Bytes::copy_from_slice(bytes));
        let result = write.write_range(data, offset, &mut order).await;
        let result = write.resolve_refusal(result, offset).await;
        *prefix_bytes = write.written_bytes;
        result.map(|()| abandonment_guard.dismiss_guard())
    }

    async fn write_range(
        &mut self,
        mut data: Arc<DataState>,
        offset: u64,
        order: &mut Option<MutexGuard<'a, ()>>,
    ) -> Result<(), Error> {
        let length = self.bytes.len();
        loop {
            if data.lease.sharing == Sharing::SharedAppend && order.is_none() {
                *order = Some(self.file.lock_appends(self.deadline).await?);
                data = match self.file.gain_write_access(self.client, self.deadline).await? {
                    (AccessMode::Shared, data) => data,
                    _ => self.regain_sharing().await?,
                };
            }
            if self.keeps_reservation(&data, offset) {
                if self.try_write(&data, offset).await? {
                    return Ok(());
                }
            } else if let Some(units) =
                data.find_frozen_units(offset..offset + self.bytes.len() as u64)
            {
                self.clone_contents(&data, units).await?;
            } else if data.lease.sharing == Sharing::SharedAppend
                && data.get_unfenced_writes().is_some()
            {
                self.wait_for_fence(&data).await?;
            } else if self.file.request_allowance(self.client, Some(offset), length).await?
                && self.reserve_range(&data, offset).await?
                && self.try_write(&data, offset).await?
            {
                return Ok(());
            }
            data = self.regain_sharing().await?;
        }
    }

    /// Returns whether the write at `start` may be repeated under its earlier reservation. Appends may
    /// follow that, so readers and snapshots would find zeros if the write gave it up.
    fn keeps_reservation(&self, data: &DataState, start: u64) -> bool {
        let Some((sequence, epoch)) = self.reservation else { return false };
        // The fence waits for the reservations from before its cut, and the snapshot gets their writes.
        let may_write = data.get_writer_fence() == WriterFence::Required
            || data.find_frozen_units(start..start + self.bytes.len() as u64).is_none();
        may_write
            && self.is_pending(data, sequence)
            && data.get_surviving_size(epoch) == Some(u64::MAX)
    }

    fn is_pending(&self, data: &DataState, sequence: u64) -> bool {
        let reservation = (self.file.service.holder, sequence);
        data.lease.pending_appends.iter().any(|it| (it.holder, it.sequence) == reservation)
    }

    /// Clones the frozen `units`. It waits for space if an earlier attempt may have been applied.
    async fn clone_contents(&mut self, data: &DataState, units: Range<u64>) -> Result<(), Error> {
        self.release_reservation(data).await?;
        match self.file.clone_contents(self.client, CloneMethod::Copy, units, self.deadline).await {
            Err(error) if error == Errno::ENOSPC && !self.unit_writes.is_empty() => {
                self.file.service.engine.sleep(SPACE_RETRY_DELAY).await;
                self.file.get_owner_shard(self.client).check_deadline(self.deadline)
            }
            result => result,
        }
    }

    /// Works on the fence of a snapshot, until which the owner shard reserves only appends.
    async fn wait_for_fence(&mut self, data: &DataState) -> Result<(), Error> {
        self.release_reservation(data).await?;
        let owner_shard = self.file.get_owner_shard(self.client);
        Box::pin(seal_contents(owner_shard, self.deadline)).await?;
        owner_shard.check_deadline(self.deadline)
    }

    /// Keeps appends out of the write's range. Returns false if that must be repeated.
    async fn reserve_range(&mut self, data: &DataState, start: u64) -> Result<bool, Error> {
        if data.lease.sharing != Sharing::SharedAppend {
            return Ok(true);
        }
        let service = &self.file.service;
        let (sequence, end) = (service.allocate_sequence(), start + self.bytes.len() as u64);
        self.abandonment.append_sequence = sequence;
        self.extends_file |= end > self.file.state.lock().cache.get_size();
        let change = DataChange::ReserveWrite {
            holder: service.holder,
            epoch: data.fencing.epoch,
            sequence,
            start,
            end,
            may_be_applied: !self.unit_writes.is_empty(),
        };
        match self.file.change_data(self.client, change).await {
            Ok(ChangeOutput::ContentsFrozen) => {}
            Ok(_) => {
                self.reservation = Some((sequence, data.fencing.epoch));
                return Ok(true);
            }
            Err(error) if error == Errno::EBUSY => {
                service.engine.sleep(RESERVATION_RETRY_DELAY).await
            }
            Err(error) if error == Errno::ESTALE => {}
            Err(error) => return Err(error),
        }
        self.file.get_owner_shard(self.client).check_deadline(self.deadline).map(|()| false)
    }

    /// Returns a current state in which the file is write-shared. Under an exclusive lease, the
    /// write would lose its IDs, and could be applied a second time over a later write.
    async fn regain_sharing(&mut self) -> Result<Arc<DataState>, Error> {
        loop {
            match self.reread_state().await? {
                (AccessMode::Shared, data) => return Ok(data),
                (AccessMode::Exclusive, _) => self.file.state.lock().release_lease(),
                (_, data) => {
                    self.file.acquire_lease(self.client, &data, LeasePurpose::Write).await?
                }
            }
        }
    }

    async fn reread_state(&mut self) -> Result<(AccessMode, Arc<DataState>), Error> {
        if !std::mem::replace(&mut self.is_repeated, true) {
            self.file.repeated_write_count.fetch_add(1, Relaxed);
        }
        self.file.expire_state();
        self.wait_for_space(|| self.file.gain_write_access(self.client, self.deadline)).await
    }

    /// Repeats a `step` that gives `ENOSPC` for another client's writes, if an earlier attempt of this
    /// write may have been applied.
    async fn wait_for_space<T, F: Future<Output = Result<T, Error>>>(
        &self,
        step: impl Fn() -> F,
    ) -> Result<T, Error> {
        loop {
            match step().await {
                Err(error) if error == Errno::ENOSPC && !self.unit_writes.is_empty() => {
                    self.file.service.engine.sleep(SPACE_RETRY_DELAY).await;
                    self.file.get_owner_shard(self.client).check_deadline(self.deadline)?;
                }
                result => return result,
            }
        }
    }

    /// If the file has become immutable, the end of its write-sharing has fenced the earlier attempts at
    /// `start`, and has committed those that had arrived. So has the barrier that has ended their
    /// allowance. The write has then succeeded if all its units have its IDs.
    async fn resolve_refusal(
        &mut self,
        result: Result<(), Error>,
        start: u64,
    ) -> Result<(), Error> {
        match result {
            _ if self.unit_writes.is_empty() => return result,
            Err(Error::Errno(Errno::EPERM)) => self.abandonment = Abandonment::default(),
            Err(Error::Errno(Errno::EDQUOT)) => self.abandonment.raises_epoch = false,
            _ => return result,
        }
        let units = split_into_units(start, start + self.bytes.len() as u64);
        for (position, (offset, _)) in units.enumerate() {
            self.written_bytes = (offset - start) as usize;
            let Some(PendingWrite { id, .. }) = self.unit_writes.get(position) else {
                return result;
            };
            if !Box::pin(self.has_unit_write(offset, *id)).await? {
                return result;
            }
        }
        Ok(())
    }

    /// Returns whether the unit of `offset` contains the fenced write `id`.
    async fn has_unit_write(&self, offset: u64, id: WriteId) -> Result<bool, Error> {
        let owner_shard = self.file.get_owner_shard(self.client);
        loop {
            // A read makes the copies of its unit equal, so the answer survives the loss of the primary.
            self.wait_for_space(|| self.file.read_range(self.client, offset..offset + 1, None))
                .await?;
            let data = self.file.refresh_state(self.client).await?;
            let io = StripeIo::new(owner_shard, &data, self.deadline);
            if let Some(ids) = io.list_write_ids(offset).await? {
                return Ok(ids.contains(&(self.file.service.holder, id)));
            }
            self.file.expire_state();
            owner_shard.check_deadline(self.deadline)?;
        }
    }

    /// Returns the append's offset, or `None` if the file's state has changed and nothing was
    /// reserved.
    ///
    /// A range that is given up stays a hole in the file. So the append has a task of its own, which
    /// outlasts a caller that is killed or times out, by up to one open lease term.
    pub(super) async fn append(
        file: &'a Arc<OpenFile>,
        client: &'a Client,
        bytes: &[u8],
        prefix_bytes: &mut usize,
    ) -> Result<Option<u64>, Error> {
        let (engine, (mut sender, receiver)) = (&file.service.engine, oneshot::channel());
        let abandonment_guard = AbandonmentGuard(file);
        let (own_file, own_client) = (file.clone(), client.with_timeout(None));
        let bytes = Bytes::copy_from_slice(bytes);
        engine.spawn_task(async move {
            let (file, client, mut prefix_bytes) = (&own_file, &own_client, 0);
            let prepare = async {
                let order = file.append_order.lock().await;
                (order, file.gain_write_access(client, MonotonicTime::NEVER).await)
            };
            // `order` outlives the write, so that the next append sees its abandonment.
            let (order, access) = tokio::select! {
                biased;
                () = sender.closed() => return,
                output = prepare => output,
            };
            let append = async {
                let (AccessMode::Shared, data) = access? else { return Ok(None) };
                let write = SharedWrite::new(file, client, bytes);
                write.reserve_and_append(data, &mut prefix_bytes).await
            };
            let give_up = async {
                sender.closed().await;
                file.service.engine.sleep(file.service.get_open_lease_term()).await
            };
            let result = tokio::select! {
                biased;
                result = append => result,
                () = give_up => return,
            };
            drop(order);
            drop(own_file);
            let _ = sender.send((result, prefix_bytes));
        });
        let result;
        (result, *prefix_bytes) = match engine.run_until(client.compute_deadline(), receiver).await
        {
            Some(Ok(output)) => output,
            Some(Err(_)) => return Err(file.create_error(Cause::Closed)),
            None => return Err(file.describe_timeout(&file.state.lock())),
        };
        result.inspect(|_| abandonment_guard.dismiss_guard())
    }

    async fn reserve_and_append(
        mut self,
        data: Arc<DataState>,
        prefix_bytes: &mut usize,
    ) -> Result<Option<u64>, Error> {
        let Self { file, client, .. } = self;
        let sequence = file.service.allocate_sequence();
        (self.is_append, self.extends_file) = (true, true);
        self.abandonment.append_sequence = sequence;
        let (holder, length) = (file.service.holder, self.bytes.len() as u64);
        let epoch = data.fencing.epoch;
        let change =
            if self.bytes.len() <= MAX_STORED_APPEND_BYTES && client.get_active_version() >= 6 {
                self.unit_writes.extend([(); 2].map(|()| file.service.engine.start_write()));
                // The half allows for the clock of the owner shard.
                self.stall_time = file.get_time() + APPEND_STALL_TIME / 2;
                let write_ids = [0, 1].map(|index| self.unit_writes[index].id);
                let contents = Box::new(AppendContents { write_ids, bytes: self.bytes.clone() });
                DataChange::ReserveStoredAppend { holder, epoch, sequence, contents }
            } else {
                DataChange::ReserveAppend { holder, epoch, sequence, length }
            };
        let expiry = AtomicU64::new((file.get_time() + file.service.get_open_lease_term()).0);
        match file.change_data(client, change).await {
            Ok(ChangeOutput::AppendReserved { offset }) => {
                let result = tokio::select! {
                    biased;
                    result = self.write_reserved_range(data, offset, &expiry) => result,
                    never = renew_append(file, &expiry) => match never {},
                };
                if result == Err(Errno::ENOSPC.into()) && self.is_finished_by_other(offset).await? {
                    return Ok(Some(offset));
                }
                let result = self.resolve_refusal(result, offset).await;
                *prefix_bytes = self.written_bytes;
                result.map(|()| Some(offset))
            }
            Err(error) if error != Errno::ESTALE && error != Errno::EBUSY => Err(error),
            result => {
                self.abandonment = Abandonment::default();
                if result == Err(Errno::EBUSY.into()) {
                    file.service.engine.sleep(RESERVATION_RETRY_DELAY).await;
                }
                file.expire_state();
                Ok(None)
            }
        }
    }

    /// Writes an append that was reserved at `offset` in the state `data`, until `expiry`.
    async fn write_reserved_range(
        &mut self,
        mut data: Arc<DataState>,
        offset: u64,
        expiry: &AtomicU64,
    ) -> Result<(), Error> {
        let (epoch, generation) = (data.fencing.epoch, data.lease.generation);
        // The append is ordered at its reservation, so later truncations apply to it.
        loop {
            // The owner shard forgets a later truncation only after the append has ceased to be pending.
            let size = data.get_surviving_size(epoch).unwrap_or(0);
            self.bytes.truncate(size.saturating_sub(offset) as usize);
            // Within one generation, the owner shard gives even an expired range to no other append.
            let is_reserved = data.lease.generation == generation
                || self.is_pending(&data, self.abandonment.append_sequence);
            // After the expiry, the truncation may be the fence of an aborted lease instead.
            let expiry = MonotonicTime(expiry.load(Relaxed));
            if !is_reserved && (!self.bytes.is_empty() || self.file.get_time() >= expiry) {
                break;
            } else if self.bytes.is_empty() || self.try_write(&data, offset).await? {
                return Ok(());
            }
            data = self.reread_state().await?.1;
        }
        if self.is_finished_by_other(offset).await? {
            return Ok(());
        }
        // The reservation has expired, so the range stays a hole. The file remains usable.
        Err(self.file.create_error(Cause::Timeout))
    }

    /// Returns whether another client has written and committed the append at `start`, whose own
    /// attempts have ended.
    async fn is_finished_by_other(&mut self, start: u64) -> Result<bool, Error> {
        if self.file.get_time() < self.stall_time || self.bytes.is_empty() {
            return Ok(false);
        }
        self.file.refresh_state(self.client).await?;
        let size = self.file.state.lock().cache.get_size();
        let units = split_into_units(start, start + self.bytes.len() as u64);
        for (index, (offset, length)) in units.enumerate() {
            self.written_bytes = (offset - start) as usize;
            let id = self.unit_writes[index].id;
            if size < offset + length as u64 || !Box::pin(self.has_unit_write(offset, id)).await? {
                return Ok(false);
            }
        }
        self.abandonment = Abandonment::default();
        Ok(true)
    }

    /// Writes and commits the bytes in `data.fencing.epoch`. Returns false if that must be repeated.
    async fn try_write(&mut self, data: &DataState, start: u64) -> Result<bool, Error> {
        self.starvation_guard.record_attempt(self.file.get_owner_shard(self.client), data).await;
        let mut commit = SharedCommit { epoch: data.fencing.epoch, ..SharedCommit::default() };
        self.abandonment.raises_epoch = true;
        loop {
            let (file, client, is_repeated) = (self.file, self.client, self.is_repeated);
            let write = self.write_units(data, start, &mut commit.writes);
            let result = tokio::select! {
                biased;
                result = file.run_under_locks(client, write) => result,
                never = report_write(file), if is_repeated => match never {},
            };
            match result {
                Ok(true) => break,
                Err(error) if error == Errno::ENOSPC && self.extends_file => {
                    if self.try_cancel_extension(start).await? {
                        return Err(error);
                    }
                    self.file.get_owner_shard(self.client).check_deadline(self.deadline)?;
                    self.file.service.engine.sleep(SPACE_RETRY_DELAY).await;
                }
                Err(error) if !error.is_retryable() => {
                    // The units before the refused one are written. Only an earlier attempt can
                    // have written others, or have left a request running. Only a barrier returns
                    // the allowance.
                    if self.is_repeated
                        || self.file.has_unused_allowance()
                        || !self.commit_writes(commit).await?
                    {
                        self.file.run_barrier(self.client).await?;
                    }
                    self.abandonment.raises_epoch = false;
                    self.cancel_reservation(data).await?;
                    return Err(error);
                }
                result => return result,
            }
        }
        commit.append_sequence = self.abandonment.append_sequence;
        let is_committed = self.commit_writes(commit).await?;
        if is_committed {
            self.abandonment = Abandonment::default();
        }
        Ok(is_committed)
    }

    /// Gives up the range from `start` behind a barrier, which commits the units that are written.
    /// Returns false if another write has reserved a later range, so that a hole would remain.
    async fn try_cancel_extension(&mut self, start: u64) -> Result<bool, Error> {
        let change = DataChange::CancelReservation {
            holder: self.file.service.holder,
            sequence: self.abandonment.append_sequence,
            end: start + self.bytes.len() as u64,
            is_append: self.is_append,
        };
        match self.file.change_data(self.client, change).await {
            Err(error) if error == Errno::EBUSY => return Ok(false),
            result => result?,
        };
        self.file.expire_state();
        complete_barrier(self.file.get_owner_shard(self.client)).await?;
        self.abandonment = Abandonment::default();
        Ok(true)
    }

    /// Gives up the unwritten part of the reserved range, which the next append would otherwise leave
    /// as a hole. A barrier without pending appends frees all ranges beyond the size.
    async fn cancel_reservation(&mut self, data: &DataState) -> Result<(), Error> {
        if self.release_reservation(data).await? {
            self.file.run_barrier(self.client).await
        } else {
            Ok(())
        }
    }

    /// Ends the pending reservation, for which readers and snapshots wait. Returns false without one.
    async fn release_reservation(&mut self, data: &DataState) -> Result<bool, Error> {
        let sequence = self.abandonment.append_sequence;
        if sequence > 0 {
            let writes = WriteSummary::default();
            self.file
                .commit_shared(self.client, data.fencing.epoch, &writes, sequence, true)
                .await?;
            (self.abandonment.append_sequence, self.reservation) = (0, None);
        }
        Ok(sequence > 0)
    }

    /// Adds each unit that all copies have to `writes`. Returns false if that must be repeated.
    async fn write_units(
        &mut self,
        data: &DataState,
        start: u64,
        writes: &mut WriteSummary,
    ) -> Result<bool, Error> {
        let engine = &self.file.service.engine;
        let io = StripeIo::new(self.file.get_owner_shard(self.client), data, self.deadline);
        let wall_time = engine.get_driver().get_wall_time();
        let time = self.file.state.lock().cache.assign_write_time(wall_time);
        // In file order, so that a reader at the end of the file never sees a gap.
        let units = split_into_units(start, start + self.bytes.len() as u64);
        for (position, (offset, length)) in units.enumerate() {
            self.written_bytes = (offset - start) as usize;
            if position == self.unit_writes.len() {
                self.unit_writes.push(engine.start_write());
            }
            let (stripe_index, object_offset) = data.layout.locate_offset(offset);
            let range = ObjectRange { offset: object_offset, length: length as u32 };
            let payload = self.bytes.slice((offset - start) as usize..).slice(..length);
            let mut write = ObjectWrite::from_range(range, payload);
            write.is_overwrite =
                !self.is_append && offset < self.file.state.lock().cache.get_size();
            write.is_fenced = self.client.get_active_version() >= 6;
            let id = self.unit_writes[position].id;
            match io.write_shared(stripe_index, &write, id, time).await? {
                Some(unit_writes) => writes.merge_summary(&unit_writes),
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Commits together with the client's concurrent writes. Returns false if the epoch is old.
    async fn commit_writes(&self, commit: SharedCommit) -> Result<bool, Error> {
        let (result, number) = {
            let mut state = self.file.state.lock();
            state.cache.raise_latest_time(commit.writes.time);
            let now = self.file.get_time();
            let result = state.flush_queue.add_shared_write(commit, &self.client.credentials, now);
            (result, self.file.request_flush(&mut state))
        };
        self.file.wait_for_write(self.client, number).await?;
        Ok(result.get().cloned().transpose()?.is_some())
    }
}

/// Keeps `file` write-shared during a slow write, which the end of sharing would restart each time.
async fn report_write(file: &OpenFile) -> Infallible {
    let owner_shard = file.get_owner_shard(&file.client);
    loop {
        file.service.engine.sleep(WRITE_REPORT_PERIOD).await;
        let _ =
            Box::pin(owner_shard.query_use(FileIntent::Write, false, MonotonicTime::NEVER)).await;
    }
}

/// Renews this client's pending append to `file` while a stripe has no usable server, and raises
/// `expiry` with each renewal.
async fn renew_append(file: &OpenFile, expiry: &AtomicU64) -> Infallible {
    loop {
        let term = file.service.get_open_lease_term();
        file.service.engine.sleep(term / 6).await;
        let is_down = |copy: &DataCopy| {
            !file.service.engine.get_status(copy.server).is_ok_and(|status| !status.is_stalled)
        };
        let data = file.get_data();
        let mut stripes = data.layout.stripes.iter();
        let Some(stripe) = stripes.find(|it| it.list_in_sync_copies().all(is_down)) else {
            continue;
        };
        let hold = FileHold::RenewAppend { server: stripe.get_primary().server };
        let send_time = file.get_time();
        let result = file.get_owner_shard(&file.client).hold_file(hold).await;
        // A restarted owner shard also renews a reservation that had expired.
        if result.is_ok() && file.get_time().0 < expiry.load(Relaxed) {
            expiry.store((send_time + term).0, Relaxed);
        }
    }
}
