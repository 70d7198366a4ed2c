//! The protocol engine: routing, sessions, retries, timeouts, leases and the cache, without I/O.
//!
//! Given the same calls, clock readings and seed, the engine produces the same frames. A *driver*
//! owns the connections and the timer:
//!
//! 1. It calls [`Engine::pop_event`] until that returns `None`, and [`Engine::handle_tick`] at or
//!    after [`Engine::get_next_deadline`]. The waker from [`Engine::set_driver_waker`] is woken
//!    when there is a new event or an earlier deadline.
//! 2. For each [`DriverEvent::Connect`], it reports [`Engine::handle_connected`], and at any time
//!    [`Engine::handle_disconnected`].
//! 3. It passes received frames to [`Engine::handle_frame`], and sends the frames from
//!    [`Engine::take_frame`], in order.
//!
//! Inputs about a connection that has ended are ignored.

mod call;
mod channel;
mod connection;
mod dispatcher;
mod driver;
mod latency;
mod leader_search;
mod link;
mod links;
mod pacing;
mod pending_call;
mod receive;
mod relay;
mod renewal;
mod retry;
mod router;
mod session;
mod watchdog;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{
    ClientId, ClientMessage, DirectoryHandle, MetadataServerId, MonotonicTime, Notice, Permissions,
    ShardId, ShardSet,
};

pub(crate) use self::call::{CallRequest, CallResponse};
use self::dispatcher::Dispatcher;
pub(crate) use self::dispatcher::lock_fence::{AbandonedChange, is_content_change};
pub(crate) use self::pending_call::PendingCall;
pub use self::receive::ProtocolError;
use crate::cache::{CacheReader, PinId};
use crate::{Cause, ClientOptions, EntryRevocationListener, Error};

/// The engine's only source of time. It must keep running while the process is suspended.
pub trait Clock: Send + Sync + 'static {
    fn get_time(&self) -> MonotonicTime;
}

impl<F: Fn() -> MonotonicTime + Send + Sync + 'static> Clock for F {
    fn get_time(&self) -> MonotonicTime {
        self()
    }
}

/// The facts about a cluster that the engine needs.
#[derive(Debug, Clone)]
pub struct EngineConfig {
    /// Recorded in each [`crate::Request`], so that no other cluster receives it.
    pub cluster_id: u64,
    /// The count of metadata servers at the cluster's creation, which fixes the root's handle.
    pub initial_server_count: usize,
    pub server_count: usize,
    pub shard_count: usize,
    /// The server on which each of the `MAX_SHARD_COUNT` possible shards is formatted.
    pub first_leaders: Arc<[MetadataServerId]>,
    /// If false, the engine learns it from the first leader that a server names.
    pub is_replicated: bool,
    pub root_squash: bool,
    /// The cluster's active version is at least this. Servers report a later one.
    pub min_active_version: u32,
    /// Whether a mount has its kernel apply access control lists.
    pub has_kernel_acls: bool,
    /// The cluster's lease term. The timers that detect a failure are proportional to it.
    pub lease_term: std::time::Duration,
    /// The client's ID, which must be unique in the cluster. It also seeds all random choices.
    pub seed: u64,
    /// Identifies this process in `varve status`, while calls on other nodes wait for it.
    pub client_name: Arc<str>,
    pub options: ClientOptions,
}

impl EngineConfig {
    /// Returns the configuration for a cluster of `server_count` servers, each with one unreplicated
    /// shard, and with default options.
    pub fn new(server_count: usize, seed: u64) -> Self {
        Self {
            cluster_id: 0,
            initial_server_count: server_count,
            server_count,
            shard_count: server_count,
            first_leaders: (0..MAX_SHARD_COUNT)
                .map(|index| MetadataServerId((index % server_count) as u8))
                .collect(),
            is_replicated: false,
            root_squash: false,
            min_active_version: varve_proto::MIN_ACTIVE_VERSION,
            has_kernel_acls: true,
            lease_term: varve_proto::limits::LEASE_TERM,
            seed,
            client_name: Arc::default(),
            options: ClientOptions::default(),
        }
    }

    pub fn get_client_id(&self) -> ClientId {
        ClientId(self.seed)
    }
}

/// One connection to a server, or attempt at one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    pub server: MetadataServerId,
    /// Unique among the connections of one engine.
    pub number: u64,
}

/// What the driver has to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DriverEvent {
    /// Open a connection. The engine applies the timeout and the backoff.
    Connect(ConnectionId),
    /// Close the connection, or cancel the attempt. The engine needs no confirmation.
    Disconnect(ConnectionId),
    /// The cluster has grown to this server. Learn the new addresses while known servers still run.
    FindAddress(MetadataServerId),
    /// The client is closed, and no event follows.
    Stop,
}

/// Why a connection or an attempt ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Disconnection {
    /// The engine connects again, with backoff.
    Failed(Arc<str>),
    /// The configuration is wrong, so the calls that wait for this shard fail.
    Rejected(Arc<str>),
}

/// Receives each notice of a shard, and `None` when a connection that may have lost one has ended.
/// It runs under the engine's mutex, so it must not call the engine or own a handle to the client.
pub type NoticeHandler = Arc<dyn Fn(ShardId, Option<Notice>) + Send + Sync>;

/// Counts since the engine was created.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ClientCounters {
    /// Uses of a lease.
    pub cache_hit_count: u64,
    /// Transmissions of changes and queries, including repeated ones.
    pub sent_request_count: u64,
    /// Renewal requests that accompany no other request.
    pub probe_count: u64,
    pub sent_frame_count: u64,
    pub received_frame_count: u64,
    /// Successful changes with participants on two or more servers.
    pub cross_server_change_count: u64,
    pub refusal_count: u64,
    pub revocation_count: u64,
    pub connect_attempt_count: u64,
}

/// The state that all handles of one [`crate::Client`] share with its driver.
pub struct Engine {
    config: EngineConfig,
    root: DirectoryHandle,
    clock: Box<dyn Clock>,
    shard_count: AtomicUsize,
    /// A copy of the dispatcher's field.
    root_squash: AtomicBool,
    /// Likewise.
    active_version: AtomicU32,
    dispatcher: Mutex<Dispatcher>,
}

impl Engine {
    pub fn new(config: EngineConfig, clock: impl Clock) -> Arc<Self> {
        let root = DirectoryHandle::create_root(config.initial_server_count);
        Arc::new(Self {
            root,
            clock: Box::new(clock),
            shard_count: config.shard_count.into(),
            root_squash: config.root_squash.into(),
            active_version: config.min_active_version.into(),
            dispatcher: Mutex::new(Dispatcher::new(&config, &root)),
            config,
        })
    }

    pub fn set_driver_waker(&self, waker: Waker) {
        self.dispatcher.lock().router.driver.set_waker(waker);
    }

    pub fn set_notice_handler(&self, handler: NoticeHandler) {
        self.dispatcher.lock().notice_handler = handler;
    }

    pub fn pop_event(&self) -> Option<DriverEvent> {
        self.dispatcher.lock().router.driver.pop_event()
    }

    /// Returns [`MonotonicTime::NEVER`] while the client is idle.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        self.dispatcher.lock().router.driver.get_next_deadline()
    }

    pub fn handle_tick(&self) {
        self.update_state(|state| state.handle_tick(self.get_time()));
    }

    /// Reports that the server's machine has accepted the connection. The engine then no longer
    /// cancels the attempt, so the driver must end it if that machine fails. This call is optional.
    pub fn handle_accepted(&self, connection: ConnectionId) {
        self.update_state(|state| state.router.handle_accepted(connection));
    }

    /// Reports a completed hello exchange. `send_waker` is woken when there is a frame to take:
    /// once, and again only after [`Self::take_frame`] has drained the connection.
    pub fn handle_connected(&self, connection: ConnectionId, send_waker: Waker) {
        self.update_state(|state| {
            state.router.handle_connected(connection, send_waker, self.get_time())
        });
    }

    pub fn handle_disconnected(&self, connection: ConnectionId, cause: Disconnection) {
        self.update_state(|state| {
            let now = self.get_time();
            state.router.handle_disconnected(connection, &cause, now);
            state.handle_channel_events(now);
        });
    }

    /// Ends all connections, as if they had failed for `reason`. Calls continue on new ones.
    pub fn end_connections(&self, reason: &str) {
        self.update_state(|state| {
            let now = self.get_time();
            state.router.abort_connections(reason, now);
            state.handle_channel_events(now);
        });
    }

    /// Reports that a server has refused a connection because this client is evicted.
    pub fn handle_eviction(&self) {
        self.update_state(|state| state.handle_eviction(self.get_time()));
    }

    /// Handles one frame's payload. After an error, the engine has ended the connection.
    pub fn handle_frame(
        &self,
        connection: ConnectionId,
        frame: &[u8],
    ) -> Result<(), ProtocolError> {
        self.update_state(|state| {
            let result = receive::handle_frame(state, connection, frame, self.get_time());
            self.root_squash.store(state.root_squash, Ordering::Relaxed);
            self.active_version.store(state.active_version, Ordering::Relaxed);
            result
        })
    }

    /// See [`crate::Client::get_active_version`].
    #[inline]
    pub fn get_active_version(&self) -> u32 {
        self.active_version.load(Ordering::Relaxed)
    }

    /// Returns whether the cluster file, or a shard that has granted leases, states root squash.
    #[inline]
    pub(crate) fn has_root_squash(&self) -> bool {
        self.root_squash.load(Ordering::Relaxed)
    }

    /// Appends one frame's payload to `output`, or returns false if there is nothing to send. Its
    /// requests count as sent from now on.
    pub fn take_frame(&self, connection: ConnectionId, output: &mut Vec<u8>) -> bool {
        self.update_state(|state| state.take_frame(connection, output, || self.get_time()))
    }

    #[inline]
    pub fn get_time(&self) -> MonotonicTime {
        self.clock.get_time()
    }

    pub fn get_config(&self) -> &EngineConfig {
        &self.config
    }

    #[inline]
    pub(crate) fn get_root(&self) -> DirectoryHandle {
        self.root
    }

    pub(crate) fn get_shard_count(&self) -> usize {
        self.shard_count.load(Ordering::Relaxed)
    }

    /// Records that the cluster has at least `shard_count` shards.
    pub(crate) fn raise_shard_count(&self, shard_count: usize) {
        self.shard_count.fetch_max(shard_count.min(MAX_SHARD_COUNT), Ordering::Relaxed);
    }

    /// Records that the cluster has at least `server_count` metadata servers.
    pub fn raise_server_count(&self, server_count: usize) {
        self.dispatcher.lock().router.raise_server_count(server_count);
    }

    /// Returns the server that this client takes for the leader of `shard`.
    pub fn get_leader(&self, shard: ShardId) -> MetadataServerId {
        self.dispatcher.lock().router.get_leader(shard)
    }

    /// Returns false if this client needs no connection to `server`, as after a failover.
    pub(crate) fn is_leader(&self, server: MetadataServerId) -> bool {
        self.dispatcher.lock().router.is_leader(server)
    }

    /// Returns the [`Error::NotApplied`] of a call that `shard` has blocked.
    pub(crate) fn create_error(&self, shard: ShardId, cause: Cause) -> Error {
        Error::NotApplied { server: self.get_leader(shard), shard, cause }
    }

    pub(crate) fn fail_blocked_calls(&self, label: u32, failed_shards: ShardSet) {
        self.update_state(|state| state.fail_blocked_calls(label, failed_shards, self.get_time()));
    }

    /// Makes sure that the client notices a new leader of `shard`. It sends nothing if any reply of
    /// the server confirms the shard within `max_age` of the last confirmation.
    pub(crate) fn watch_shard(&self, shard: ShardId, max_age: Duration) {
        self.update_state(|state| {
            if !state.is_closing() {
                let (link, now) = (state.links.get_or_create_link(shard), self.get_time());
                link.watch_shard(max_age, now + 2 * max_age, now, &mut state.router);
            }
        });
    }

    pub(crate) fn is_attached(&self, shard: ShardId) -> bool {
        self.dispatcher.lock().cache.is_attached(shard)
    }

    pub(crate) fn get_counters(&self) -> ClientCounters {
        self.dispatcher.lock().get_counters()
    }

    pub(crate) fn get_unreachable_shards(&self) -> ShardSet {
        self.dispatcher.lock().links.get_suspect_shards()
    }

    pub(crate) fn get_confirmed_shards(&self, max_age: Duration) -> ShardSet {
        let (links, now) = (&self.dispatcher.lock().links, self.get_time());
        let shards = links.get_shards().iter().zip(links.iter());
        shards
            .filter(|(_, link)| now < link.get_confirmation_time() + max_age)
            .map(|it| it.0)
            .collect()
    }

    /// Sends a message that has no reply. It is lost if the connection fails.
    pub(crate) fn send_message(&self, shard: ShardId, message: &ClientMessage<'_>) {
        self.update_state(|state| state.send_message(shard, message, self.get_time()));
    }

    /// The clock is read under the mutex, so no reading precedes the leases that it validates.
    #[inline]
    pub(crate) fn read_cache<T>(&self, read: impl FnOnce(&mut CacheReader<'_>) -> T) -> T {
        self.update_state(|state| state.read_cache(read, self.get_time()))
    }

    pub(crate) fn add_pin(
        &self,
        directory: &DirectoryHandle,
    ) -> Option<(PinId, oneshot::Receiver<()>, Permissions)> {
        self.dispatcher.lock().cache.add_pin(directory, self.get_time())
    }

    pub(crate) fn remove_pin(&self, id: PinId) {
        self.update_state(|state| {
            state.cache.remove_pin(id);
            state.confirm_revocations(id.0, || self.get_time());
        });
    }

    pub(crate) fn set_entry_revocation_listener(&self, listener: EntryRevocationListener) {
        self.dispatcher.lock().cache.set_listener(listener);
    }

    pub(crate) fn start_close(&self) {
        self.update_state(|state| state.start_close(self.get_time()));
    }

    pub(crate) fn poll_closed(&self, waker: &Waker) -> Poll<()> {
        self.dispatcher.lock().router.driver.poll_stopped(waker)
    }

    /// Wakes tasks only after it has released the mutex.
    #[inline]
    fn update_state<T>(&self, update: impl FnOnce(&mut Dispatcher) -> T) -> T {
        let mut dispatcher = self.dispatcher.lock();
        let result = update(&mut dispatcher);
        if let Some(wakers) = dispatcher.router.driver.take_due_wakers() {
            drop(dispatcher);
            wakers.into_iter().for_each(Waker::wake);
        }
        result
    }
}
