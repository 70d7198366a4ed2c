//! The state that all of a client's [`super::File`]s of one inode share.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use varve_proto::{
    Attributes, DataError, DataState, Errno, FileLock, FileState, InodeId, LockClass,
    MonotonicTime, ObjectReference, Timestamp, Truncation,
};

use super::buffer::WriteBuffer;
use super::connection::{DataConnection, RequestFailure};
use super::pool::Deadline;
use super::read::ReadAheadUnits;
use super::service::DataService;
use crate::{Client, Error};

/// An error, and how many have occurred, so that each caller can tell a new one.
#[derive(Default)]
pub(super) struct ErrorSequence {
    pub(super) count: u64,
    latest: Option<Error>,
}

impl ErrorSequence {
    pub(super) fn record_error(&mut self, error: Error) {
        (self.count, self.latest) = (self.count + 1, Some(error));
    }

    pub(super) fn check_since(&self, count: u64) -> Result<(), Error> {
        self.latest.clone().filter(|_| self.count > count).map_or(Ok(()), Err)
    }
}

pub(super) struct State {
    /// The committed size in `data.epoch`, as last seen.
    pub(super) committed_size: u64,
    /// The highest [`DataState::get_readable_size`] seen in `data.epoch`.
    pub(super) readable_size: u64,
    /// Has no locks and no pending appends.
    pub(super) data: Arc<DataState>,
    /// `data` includes all changes that were committed before this time.
    pub(super) query_time: MonotonicTime,
    pub(super) modify_time: Timestamp,
    pub(super) change_time: Timestamp,

    /// Takes new writes.
    pub(super) active: WriteBuffer,
    /// Older writes, kept until their size is committed.
    pub(super) flushing: Option<Arc<WriteBuffer>>,
    /// Writes are numbered from 1. These are the latest, the latest that should be flushed, and
    /// the latest that is committed or discarded.
    pub(super) last_write: u64,
    pub(super) requested_write: u64,
    pub(super) finished_write: u64,
    pub(super) last_write_time: Timestamp,
    /// When `active` received its first write.
    pub(super) dirty_time: MonotonicTime,
    /// Commits under this identity, which decides whether setuid is cleared.
    pub(super) writer: Client,
    pub(super) is_flush_running: bool,
    /// Errors that discarded writes.
    pub(super) losses: ErrorSequence,
    /// Errors after which the flush tries again.
    pub(super) stalls: ErrorSequence,

    pub(super) read_ahead: ReadAheadUnits,

    pub(super) open_lease_expiry: MonotonicTime,
    /// The hold lapsed, and the file was reclaimed or its locks were taken.
    pub(super) is_stale: bool,
    /// The locks that this client certainly holds.
    pub(super) granted_locks: Vec<FileLock>,
    /// The owners that may hold locks, with the number of the `File` that each used last.
    pub(super) lock_owners: FxHashMap<(LockClass, u64), u64>,
}

pub(super) struct OpenFile {
    pub(super) inode: InodeId,
    pub(super) service: Arc<DataService>,
    /// For background work. It has no timeout.
    pub(super) client: Client,
    pub(super) state: Mutex<State>,
    /// Signalled when a flush takes a batch, ends or stalls.
    pub(super) progress: Notify,
    /// Orders this client's lock requests.
    pub(super) lock_order: tokio::sync::Mutex<()>,
    /// Appends are buffered in the order of their offsets, so a commit covers all below its last.
    pub(super) append_order: tokio::sync::Mutex<()>,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.service.forget_file(self.inode);
    }
}

impl State {
    pub(super) fn new(client: Client, open_lease_expiry: MonotonicTime) -> Self {
        Self {
            committed_size: 0,
            readable_size: 0,
            data: Arc::default(),
            query_time: MonotonicTime::default(),
            modify_time: Timestamp::default(),
            change_time: Timestamp::default(),
            active: WriteBuffer::default(),
            flushing: None,
            last_write: 0,
            requested_write: 0,
            finished_write: 0,
            last_write_time: Timestamp::default(),
            dirty_time: MonotonicTime::default(),
            writer: client,
            is_flush_running: false,
            losses: ErrorSequence::default(),
            stalls: ErrorSequence::default(),
            read_ahead: ReadAheadUnits::default(),
            open_lease_expiry,
            is_stale: false,
            granted_locks: Vec::new(),
            lock_owners: FxHashMap::default(),
        }
    }

    /// Returns the buffers, oldest first.
    pub(super) fn get_buffers(&self) -> impl Iterator<Item = &WriteBuffer> {
        self.flushing.as_deref().into_iter().chain([&self.active])
    }

    pub(super) fn get_buffered_bytes(&self) -> usize {
        self.get_buffers().map(WriteBuffer::get_memory_bytes).sum()
    }

    fn get_buffered_end(&self) -> u64 {
        self.get_buffers().map(WriteBuffer::get_end_offset).max().unwrap_or(0)
    }

    pub(super) fn get_size(&self) -> u64 {
        self.committed_size.max(self.get_buffered_end())
    }

    /// Returns whether another client's append below `end` may still be in flight.
    pub(super) fn has_foreign_append(&self, end: u64) -> bool {
        let append_ends = self.get_buffers().map(WriteBuffer::get_append_end);
        self.readable_size < end.min(append_ends.fold(self.committed_size, u64::max))
    }

    pub(super) fn raise_readable_size(&mut self, epoch: u64, readable_size: u64) {
        if self.data.epoch == epoch {
            self.readable_size = self.readable_size.max(readable_size);
        }
    }
}

impl OpenFile {
    /// Merges the home's reply to a request sent at `send_time`. Replies may arrive out of order,
    /// but the epoch only grows, and so does the size within an epoch.
    pub(super) fn merge_state(&self, file_state: FileState, send_time: MonotonicTime) {
        let Some(mut data) = file_state.data else { return };
        let readable_size = data.get_readable_size(self.service.pool.holder, file_state.size);
        (data.locks, data.pending_appends) = Default::default();
        let mut state = self.state.lock();
        state.query_time = state.query_time.max(send_time);
        let known = state.data.clone();
        if data.epoch < known.epoch {
            return;
        } else if data.epoch > known.epoch {
            (state.committed_size, state.readable_size) = (0, 0);
            state.read_ahead.clear();
            match data.get_surviving_size(known.epoch) {
                Some(size) => {
                    state.active.truncate_appends(size);
                    state
                        .flushing
                        .iter_mut()
                        .for_each(|old| Arc::make_mut(old).truncate_appends(size));
                }
                None if state.get_buffers().any(WriteBuffer::has_appends) => {
                    self.discard_writes(&mut state, Errno::ESTALE.into());
                }
                None => {}
            }
        }
        data.written_stripes.merge_versions(&known.written_stripes);
        state.readable_size = state.readable_size.max(readable_size);
        state.committed_size = state.committed_size.max(file_state.size);
        if file_state.change_time >= state.change_time {
            (state.modify_time, state.change_time) =
                (file_state.modify_time, file_state.change_time);
        }
        if known.layout.is_empty() || !data.layout.is_empty() {
            state.data = Arc::new(data);
        }
    }

    /// Rereads size and data state, and returns the file's locks.
    pub(super) async fn refresh_state(&self, client: &Client) -> Result<Vec<FileLock>, Error> {
        let send_time = client.get_engine().get_time();
        match client.get_file_state(self.inode, 0).await {
            Ok(file_state) => match &file_state.data {
                Some(data) if !data.is_reclaiming => {
                    let locks = data.locks.clone();
                    self.merge_state(file_state, send_time);
                    Ok(locks)
                }
                _ => Err(self.mark_reclaimed()),
            },
            Err(error) => Err(self.convert_error(error)),
        }
    }

    /// Refreshes the state after a server refused `epoch`.
    pub(super) async fn refresh_epoch(&self, client: &Client, epoch: u64) -> Result<(), Error> {
        if self.state.lock().data.epoch == epoch {
            self.refresh_state(client).await?;
        }
        if self.state.lock().data.epoch > epoch {
            return Ok(());
        }
        let message = format!("data epoch {epoch} of inode {} was refused as old", self.inode);
        Err(Error::Rejected(message.into()))
    }

    /// Runs `exchange` with the object of `data` on `stripe_index`, again on each new connection.
    ///
    /// A server that started after the last query of the inode may have an old copy of its disk.
    /// It can tell that only from the inode's current version and epoch, so they are reread first.
    pub(super) async fn run_object_exchange<T, Exchange>(
        &self,
        client: &Client,
        data: &DataState,
        stripe_index: usize,
        deadline: Deadline,
        exchange: impl Fn(Arc<DataConnection>, ObjectReference) -> Exchange,
    ) -> Result<Result<T, DataError>, Error>
    where
        Exchange: Future<Output = Result<T, RequestFailure>>,
    {
        let exchange = &exchange;
        let refresh_and_exchange = |connection: Arc<DataConnection>| async move {
            let state_age = client.get_engine().get_time() - self.state.lock().query_time;
            if state_age > connection.get_min_uptime()
                && let Err(error) = self.refresh_state(client).await
            {
                return Ok(Err(error));
            }
            let current = self.state.lock().data.clone();
            if current.epoch != data.epoch {
                let refusal = DataError::StaleEpoch { current: current.epoch };
                return Err(RequestFailure::Refused(refusal));
            }
            exchange(connection, locate_object(self.inode, &current, stripe_index).1).await.map(Ok)
        };
        let server = data.layout.stripes[stripe_index].server;
        match self.service.pool.run_exchange(server, deadline, refresh_and_exchange).await? {
            Ok(output) => output.map(Ok),
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    /// At the inode's home, `ENOENT` means that the open file was reclaimed.
    pub(super) fn convert_error(&self, error: Error) -> Error {
        if error == Errno::ENOENT { self.mark_reclaimed() } else { error }
    }

    fn mark_reclaimed(&self) -> Error {
        // A request that was delayed past the deletion has created its object again.
        let (service, inode) = (self.service.clone(), self.inode);
        let layout = self.state.lock().data.layout.clone();
        let deadline = Some(tokio::time::Instant::now() + service.hold_term);
        self.service.pool.runtime.spawn(async move {
            service.pool.delete_objects(&[(inode, layout)], deadline).await;
        });
        self.mark_stale()
    }

    pub(super) fn mark_stale(&self) -> Error {
        let mut state = self.state.lock();
        state.is_stale = true;
        state.read_ahead.clear();
        self.discard_writes(&mut state, Errno::ESTALE.into());
        Errno::ESTALE.into()
    }

    /// Discards all buffered writes, and reports `error` to each `File` at its next call.
    pub(super) fn discard_writes(&self, state: &mut State, error: Error) {
        if state.finished_write == state.last_write {
            return;
        }
        tracing::warn!(inode = self.inode.0, %error, "discarding writes that were not synced");
        self.service.buffered_bytes.fetch_sub(state.get_buffered_bytes(), Relaxed);
        (state.active, state.flushing) = Default::default();
        state.finished_write = state.last_write;
        state.read_ahead.clear();
        state.losses.record_error(error);
        self.progress.notify_waiters();
    }

    pub(super) fn overlay_attributes(&self, attributes: &mut Attributes) {
        let state = self.state.lock();
        if attributes.change_time < state.change_time {
            // A commit overtook the reply.
            attributes.size = state.committed_size;
            (attributes.modify_time, attributes.change_time) =
                (state.modify_time, state.change_time);
        }
        if state.finished_write < state.last_write {
            attributes.size = attributes.size.max(state.get_buffered_end());
            attributes.modify_time = state.last_write_time;
            attributes.change_time = attributes.change_time.max(state.last_write_time);
        }
    }
}

/// Returns the server and the reference of the object on `stripe_index`.
pub(super) fn locate_object(
    inode: InodeId,
    data: &DataState,
    stripe_index: usize,
) -> (u16, ObjectReference) {
    let stripe = data.layout.stripes[stripe_index];
    let convert_truncation = |cut: &Truncation| Truncation {
        size: data.layout.get_object_size(stripe_index, cut.size),
        ..*cut
    };
    let truncations = data.get_unconfirmed_truncations().map(convert_truncation).collect();
    let DataState { epoch, confirmed_epoch, .. } = *data;
    let version = data.written_stripes.get_version(stripe_index);
    (
        stripe.server,
        ObjectReference { disk: stripe.disk, inode, epoch, truncations, confirmed_epoch, version },
    )
}
