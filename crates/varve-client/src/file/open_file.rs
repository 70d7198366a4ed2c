//! What all of a client's [`super::File`]s of one inode share, and how they gain access to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use varve_proto::{
    ChangeOutput, CloneMethod, DataChange, DataEpoch, DataState, Errno, FileGeneration, FileIntent,
    FileState, InodeId, MonotonicTime, Sharing, WriteSummary,
};

use super::lock::LockOwners;
use super::protocol::cloning::clone_contents;
use super::protocol::owner_shard::OwnerShard;
use super::protocol::sharing::{complete_barrier, use_file};
use super::service::DataService;
use super::state::{AccessMode, QueryStart, State};
use crate::engine::is_content_change;
use crate::{Client, Error};

/// The delay before a layout is chosen again after the owner shard has refused one.
const SETTINGS_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LeasePurpose {
    Write,
    Append,
    /// Write-sharing is no substitute for the exclusive lease.
    Pages,
}

/// Another client's exclusive lease, in spite of which one read may proceed.
#[derive(Clone, Copy)]
struct ForeignLease {
    generation: FileGeneration,
    /// In this epoch, the holder only appends. `None` if it is unresponsive.
    append_epoch: Option<DataEpoch>,
}

impl ForeignLease {
    fn find_access_mode(self, data: &DataState) -> Option<AccessMode> {
        match self.append_epoch {
            _ if self.generation != data.lease.generation => None,
            Some(epoch) => (epoch == data.fencing.epoch).then_some(AccessMode::BesideAppender),
            None => Some(AccessMode::UnresponsiveHolder),
        }
    }
}

pub(super) struct OpenFile {
    pub(super) inode: InodeId,
    pub(super) service: Arc<DataService>,
    /// For background work. It has no timeout.
    pub(super) client: Client,
    pub(super) state: Mutex<State>,
    /// Signalled when a flush takes a batch, ends or stalls.
    pub(super) progress: Notify,
    /// Held exclusively during a request that may grant the exclusive lease, so that a recall
    /// cannot overtake the grant. Held shared while a write is buffered.
    pub(super) lease_order: tokio::sync::RwLock<()>,
    /// Locked for reading by appends that need the exclusive lease. A recall waits for them, because
    /// it would otherwise take each new lease during the queries that precede their write.
    pub(super) exclusive_appends: tokio::sync::RwLock<()>,
    /// Held exclusively while the flush starts a batch, and shared by the reads that are repeated
    /// because of an overlapping write.
    pub(super) batch_order: tokio::sync::RwLock<()>,
    /// Locked before `state`.
    pub(super) lock_owners: Mutex<LockOwners>,
    /// A client has one pending append at a time.
    pub(super) append_order: tokio::sync::Mutex<()>,
    /// The shared writes that are being repeated. The file must be write-shared for them.
    pub(super) repeated_write_count: AtomicUsize,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.service.forget_file(self.inode);
        if self.state.get_mut().is_linkable {
            self.abandon_temporary_file();
        }
    }
}

impl OpenFile {
    pub(super) fn get_time(&self) -> MonotonicTime {
        self.service.engine.get_time()
    }

    pub(super) fn get_owner_shard<'a>(&'a self, client: &'a Client) -> OwnerShard<'a> {
        OwnerShard { client, engine: &self.service.engine, inode: self.inode }
    }

    pub(super) fn get_data(&self) -> Arc<DataState> {
        self.state.lock().get_data().clone()
    }

    /// Makes the next access read the file's state from its owner shard.
    pub(super) fn expire_state(&self) {
        self.state.lock().cache.expire_state();
    }

    pub(super) fn requires_sharing(&self) -> bool {
        self.repeated_write_count.load(Relaxed) > 0
    }

    pub(super) fn start_query(&self) -> QueryStart {
        self.state.lock().cache.start_query()
    }

    /// Rereads the file's state, and returns the reply's data state. It recalls no lease.
    pub(super) async fn refresh_state(&self, client: &Client) -> Result<DataState, Error> {
        let start = self.start_query();
        self.merge_reply(self.get_owner_shard(client).get_state().await, start)
    }

    pub(super) fn merge_reply(
        &self,
        reply: Result<FileState, Error>,
        start: QueryStart,
    ) -> Result<DataState, Error> {
        let file_state = reply.map_err(|error| self.convert_error(error))?;
        let data = file_state.data.clone().filter(|data| !data.is_reclaiming);
        let data = data.ok_or_else(|| self.mark_reclaimed())?;
        if start.is_rolled_back(&file_state) || data.is_retained() {
            return Err(self.mark_stale());
        }
        self.state.lock().merge_file_state(file_state, start);
        Ok(data)
    }

    /// Waits until no other client buffers writes, and calls `use_state` on a state that permits
    /// `intent` in the given mode. A write in `AccessMode::ReadOnly` must acquire a lease.
    pub(super) async fn gain_access<T>(
        self: &Arc<Self>,
        client: &Client,
        intent: FileIntent,
        deadline: MonotonicTime,
        use_state: impl FnOnce(AccessMode, &mut State) -> T,
    ) -> Result<T, Error> {
        let mut foreign_lease = None::<ForeignLease>;
        loop {
            {
                let mut state = self.state.lock();
                let mode = state.get_access_mode(intent, self.get_time());
                let mode = mode.or_else(|| foreign_lease?.find_access_mode(state.get_data()));
                if let Some(mode) = mode {
                    return Ok(use_state(mode, &mut state));
                }
            }
            self.get_owner_shard(client).check_deadline(deadline)?;
            foreign_lease = Box::pin(self.request_access(client, intent, deadline)).await?;
        }
    }

    /// Returns another client's lease, if the file may be read in spite of that.
    async fn request_access(
        self: &Arc<Self>,
        client: &Client,
        intent: FileIntent,
        deadline: MonotonicTime,
    ) -> Result<Option<ForeignLease>, Error> {
        if !self.state.lock().has_open_lease(self.get_time()) {
            self.ensure_open_lease(client).await?;
            return Ok(None);
        } else if self.state.lock().is_lease_ending() {
            let result = self.wait_for_release(client).await;
            if result.is_err() && self.state.lock().may_read_refused_writes(intent) {
                // `get_access_mode` needs a state that has not expired.
                self.refresh_state(client).await?;
                return Ok(None);
            }
            return result.map(|()| None).map_err(Error::into_not_applied);
        }
        let start = self.start_query();
        let keeps_appending = intent.is_write() && self.keeps_appending(&self.state.lock());
        let intent = if keeps_appending { FileIntent::KeepAppending } else { intent };
        let reply =
            use_file(self.get_owner_shard(client), intent, self.requires_sharing(), deadline).await;
        let has_appender = reply.as_ref().is_ok_and(|reply| reply.has_appender);
        let data = self.merge_reply(reply.map(|reply| reply.state), start)?;
        if data.lease.sharing.is_shared() {
            self.state.lock().cache.record_usage_report(intent, self.get_time());
        }
        let append_epoch = has_appender.then_some(data.fencing.epoch);
        let lease = ForeignLease { generation: data.lease.generation, append_epoch };
        Ok(self.get_owner_shard(client).has_foreign_lease(&data).then_some(lease))
    }

    pub(super) fn keeps_appending(&self, state: &State) -> bool {
        state.append_streak.get_length(self.get_time())
            >= self.service.engine.get_config().min_append_streak
    }

    /// Waits until an unresponsive client's exclusive lease has ended. It leaves that of a running client,
    /// since a file that is opened for writing may only be read.
    pub(super) async fn wait_for_unresponsive_holder(
        self: &Arc<Self>,
        client: &Client,
    ) -> Result<(), Error> {
        let deadline = client.compute_deadline();
        if self
            .get_owner_shard(client)
            .query_use(FileIntent::Stat, false, deadline)
            .await?
            .is_holder_unresponsive
        {
            self.gain_access(client, FileIntent::Write, deadline, |_, _| ()).await?;
        }
        Ok(())
    }

    /// Tries to make the file of `data` writable. The caller checks the state again.
    pub(super) async fn acquire_lease(
        self: &Arc<Self>,
        client: &Client,
        data: &DataState,
        purpose: LeasePurpose,
    ) -> Result<(), Error> {
        // The layout of a write-shared file is fixed, so this is the last chance to change it.
        let size = self.state.lock().cache.get_size();
        if let Some(change) =
            super::protocol::placement::plan_segment(&self.service.engine, data, size, 0).await
        {
            return self.change_layout(client, change).await;
        }
        let order = self.lease_order.write().await;
        let holder = self.service.holder;
        let (generation, content_digest) = {
            let state = self.state.lock();
            match state.get_access_mode(FileIntent::Write, self.get_time()) {
                Some(AccessMode::ReadOnly) => {
                    let data = state.get_data();
                    (data.lease.generation, data.compute_content_digest(state.get_size()))
                }
                _ => return Ok(()),
            }
        };
        let change = match purpose {
            LeasePurpose::Pages => DataChange::AcquirePageLease { holder, generation },
            _ => DataChange::AcquireLease {
                holder,
                generation,
                content_digest,
                is_append: purpose == LeasePurpose::Append,
                requires_sharing: self.requires_sharing(),
            },
        };
        let lock_granted_state = |granted_generation| {
            let mut state = self.state.lock();
            if granted_generation == generation.get_next() {
                state.cache.apply_transition(generation, Sharing::Exclusive(holder));
            } else {
                state.cache.expire_state();
            }
            state
        };
        let mut result = self.change_data(client, change).await;
        if let Ok(ChangeOutput::LeasedForMove { generation }) = result
            && !self.requires_sharing()
            && !self.can_move_contents(data).await
        {
            // Write-sharing would only be faster, and an inline file needs no data server.
            result = Ok(ChangeOutput::Leased { generation });
        }
        match result {
            Ok(ChangeOutput::Leased { generation }) => {
                let mut state = lock_granted_state(generation);
                state.accept_lease(generation);
                if purpose == LeasePurpose::Pages
                    || client.get_effective_credentials().keeps_privilege_bits()
                {
                    state.record_set_id_bits();
                }
            }
            Ok(ChangeOutput::LeasedForMove { generation }) => {
                let (caller, usage) = (&client.credentials, &self.service.buffer_usage);
                let now = self.get_time();
                let error = lock_granted_state(generation)
                    .accept_lease_for_move(generation, caller, now, usage);
                drop(order);
                self.wait_for_release(client).await.map_err(Error::into_not_applied)?;
                if let Some(error) = error.and_then(|cell| cell.get().cloned()) {
                    return Err(error.into_not_applied());
                }
            }
            Err(error) if error != Errno::ESTALE => return Err(error.into_not_applied()),
            _ => self.expire_state(),
        }
        Ok(())
    }

    /// Returns whether all data servers of the inline file `data` are connected and have space for it.
    async fn can_move_contents(&self, data: &DataState) -> bool {
        let engine = &self.service.engine;
        super::protocol::placement::is_connected(engine, &data.layout).await
            && engine.wait_for_grants(data, 0..data.contents.bytes.len() as u64).await
    }

    pub(super) async fn assign_layout(&self, client: &Client) -> Result<(), Error> {
        let (engine, deadline) = (&self.service.engine, client.compute_deadline());
        loop {
            let layout = super::protocol::placement::wait_for_layout(engine, deadline).await?;
            let server = layout.servers[0].server;
            self.change_layout(client, DataChange::Initialize { layout }).await?;
            if !self.get_data().layout.is_empty() {
                return Ok(());
            } else if engine.get_time() >= deadline {
                return Err(Error::DataUnavailable { server, cause: crate::Cause::Timeout });
            }
            // The owner shard has refused `layout`, because it knows other settings.
            engine.sleep(SETTINGS_POLL_INTERVAL).await;
            super::protocol::placement::fetch_statuses(engine).await;
        }
    }

    /// Works towards a change of the frozen bytes at `offsets`, or with [`CloneMethod::Link`] a
    /// truncation to 0. The caller then checks the state again.
    pub(super) async fn clone_contents(
        &self,
        client: &Client,
        method: CloneMethod,
        offsets: std::ops::Range<u64>,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        match clone_contents(self.get_owner_shard(client), method, offsets, deadline).await {
            // The state shows why the file is stale.
            Err(error) if error != Errno::ESTALE && error != Errno::ENOENT => Err(error),
            _ => self.refresh_state(client).await.map(drop),
        }
    }

    /// Applies `change`, unless the layout has changed since, and reads the resulting layout.
    pub(super) async fn change_layout(
        &self,
        client: &Client,
        change: DataChange,
    ) -> Result<(), Error> {
        if let Err(error) = self.change_data(client, change).await
            && error != Errno::ESTALE
        {
            return Err(error.into_not_applied());
        }
        self.refresh_state(client).await?;
        Ok(())
    }

    /// Sends `DataChange::CommitShared`. Returns false if `epoch` is old.
    pub(super) async fn commit_shared(
        &self,
        client: &Client,
        epoch: DataEpoch,
        writes: &WriteSummary,
        append_sequence: u64,
        is_from_writer: bool,
    ) -> Result<bool, Error> {
        let holder = self.service.holder;
        let change = DataChange::CommitShared {
            holder,
            epoch,
            writes: writes.clone(),
            append_sequence,
            is_from_writer,
        };
        if self.change_data(client, change).await? == ChangeOutput::StaleEpoch {
            return Ok(false);
        }
        self.state.lock().cache.record_commit(epoch, writes);
        Ok(true)
    }

    pub(super) async fn change_data(
        &self,
        client: &Client,
        change: DataChange,
    ) -> Result<ChangeOutput, Error> {
        use DataChange::{
            AbortLease, AcquirePageLease, CommitExclusive, DiscardWrites, Truncate,
            TruncateUnderLease,
        };
        let subscription_sequence = match change {
            CommitExclusive { subscription_sequence, .. } => subscription_sequence,
            // These end the lease for which a subscription may have been deferred.
            AbortLease { .. }
            | DiscardWrites { .. }
            | Truncate { .. }
            | TruncateUnderLease { .. }
            | DataChange::UndoExtension { .. }
            | DataChange::ResumeLease { .. }
            | AcquirePageLease { .. } => {
                let result = self.service.complete_subscription(client, self.inode).await;
                result.map(|()| None).map_err(Error::into_not_applied)?
            }
            _ => None,
        };
        if is_content_change(&change) && self.state.lock().open_lease.is_stale() {
            return Err(Errno::ESTALE.into());
        }
        let send_time = self.get_time();
        let result = self.get_owner_shard(client).change_data(change).await;
        let output = result.map_err(|error| self.convert_error(error))?;
        self.state.lock().open_lease.record_contact(send_time);
        subscription_sequence.inspect(|it| self.service.finish_subscription(self.inode, *it));
        Ok(output)
    }

    /// Fences the running shared writes, and commits those that have arrived.
    pub(super) async fn run_barrier(&self, client: &Client) -> Result<(), Error> {
        self.change_data(client, DataChange::RaiseBarrier).await?;
        self.expire_state();
        complete_barrier(self.get_owner_shard(client)).await
    }

    /// At the inode's owner shard, `ENOENT` means that the open file was reclaimed.
    pub(super) fn convert_error(&self, error: Error) -> Error {
        if error == Errno::ENOENT { self.mark_reclaimed() } else { error }
    }

    fn mark_reclaimed(&self) -> Error {
        // A request that was delayed past the deletion has created its object again.
        let engine = self.service.engine.clone();
        let files = [(self.inode, super::protocol::deletion::list_object_ids(&self.get_data()))];
        let deadline = self.get_time() + self.service.get_open_lease_term();
        self.service.engine.spawn_task(async move {
            super::protocol::deletion::delete_objects(&engine, &files, deadline).await;
        });
        self.mark_stale()
    }

    pub(super) fn mark_stale(&self) -> Error {
        self.state.lock().mark_stale();
        self.progress.notify_waiters();
        Errno::ESTALE.into()
    }
}
