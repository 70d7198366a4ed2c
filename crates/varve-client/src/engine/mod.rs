//! The protocol engine: sessions, retries, timeouts, leases and the cache, without I/O.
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

mod cache;
mod call;
mod congestion;
mod connection;
mod pacing;
mod receive;
mod session;
mod timers;
mod transmit;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use slab::Slab;
use smallvec::SmallVec;
use varve_proto::limits::MAX_SERVER_COUNT;
use varve_proto::{ClientMessage, DirectoryHandle, InodeId, MonotonicTime, ServerId, ServerSet};

use self::cache::Cache;
use self::call::Call;
pub(crate) use self::call::{Answer, PendingCall, Work};
use self::connection::Server;
pub use self::receive::ProtocolError;
use crate::ClientOptions;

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
    pub initial_server_count: usize,
    pub server_count: usize,
    pub root_squash: bool,
    /// Seeds the jitter and the choice of the root's replica.
    pub seed: u64,
    pub options: ClientOptions,
}

impl EngineConfig {
    /// Returns the configuration for a cluster of `server_count` servers, with default options.
    pub fn new(server_count: usize, seed: u64) -> Self {
        Self {
            cluster_id: 0,
            initial_server_count: server_count,
            server_count,
            root_squash: false,
            seed,
            options: ClientOptions::default(),
        }
    }
}

/// One connection, or attempt at one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    pub server: ServerId,
    pub generation: u64,
}

/// What the driver has to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DriverEvent {
    /// Open a connection. The engine applies the timeout and the backoff.
    Connect(ConnectionId),
    /// Close the connection, or cancel the attempt. The engine needs no confirmation.
    Disconnect(ConnectionId),
    /// The client is closed, and no event follows.
    Stop,
}

/// Why a connection or an attempt ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Disconnection {
    /// The engine connects again, with backoff.
    Failed(Arc<str>),
    /// The configuration is wrong, so the calls that wait for this server fail.
    Rejected(Arc<str>),
}

/// Counts since the engine was created.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ClientCounters {
    /// Path components that the cache resolved.
    pub cache_hit_count: u64,
    /// Transmissions of changes and queries, including repeated ones.
    pub sent_request_count: u64,
    pub sent_frame_count: u64,
    pub received_frame_count: u64,
    pub refusal_count: u64,
    pub revocation_count: u64,
    pub connect_attempt_count: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    Closing { deadline: MonotonicTime },
    Closed,
}

struct State {
    config: EngineConfig,
    phase: Phase,
    /// Indexed by server. It grows when a handle names a server that was added later.
    servers: Vec<Server>,
    calls: Slab<Call>,
    cache: Cache,
    /// (Directory, name hash, call index) of each call that requests a lease.
    lease_calls: BTreeSet<(InodeId, u64, usize)>,
    /// (Time, call index). An element counts only if the call's `retry_time` equals its time.
    retry_timers: BinaryHeap<Reverse<(MonotonicTime, usize)>>,
    /// A lower bound on the deadlines of all calls, so that no call needs a timer.
    next_call_deadline: MonotonicTime,
    /// A lower bound on the time of all timed work.
    next_deadline: MonotonicTime,
    /// Servers that have been unreachable for `unreachable_timeout`.
    failed_servers: ServerSet,
    /// The replica of the root that answered last.
    preferred_replica: ServerId,
    events: VecDeque<DriverEvent>,
    driver_waker: Waker,
    close_wakers: Vec<Waker>,
    /// Woken once the mutex is released.
    due_wakers: SmallVec<[Waker; 2]>,
    random: fastrand::Rng,
    body_buffer: Vec<u8>,
    counters: ClientCounters,
}

/// The state that all handles of one [`crate::Client`] share with its driver.
pub struct Engine {
    config: EngineConfig,
    root: DirectoryHandle,
    clock: Box<dyn Clock>,
    state: Mutex<State>,
}

impl Engine {
    pub fn new(config: EngineConfig, clock: impl Clock) -> Arc<Self> {
        let root = DirectoryHandle::create_root(config.initial_server_count);
        let mut random = fastrand::Rng::with_seed(config.seed);
        let state = State {
            config: config.clone(),
            phase: Phase::Running,
            servers: Vec::new(),
            calls: Slab::new(),
            cache: Cache::new(config.options.cache_capacity),
            lease_calls: BTreeSet::new(),
            retry_timers: BinaryHeap::new(),
            next_call_deadline: MonotonicTime::NEVER,
            next_deadline: MonotonicTime::NEVER,
            failed_servers: ServerSet::EMPTY,
            preferred_replica: ServerId(random.u8(..root.servers.len().max(1) as u8)),
            events: VecDeque::new(),
            driver_waker: Waker::noop().clone(),
            close_wakers: Vec::new(),
            due_wakers: SmallVec::new(),
            random,
            body_buffer: Vec::new(),
            counters: ClientCounters::default(),
        };
        Arc::new(Self { config, root, clock: Box::new(clock), state: Mutex::new(state) })
    }

    pub fn set_driver_waker(&self, waker: Waker) {
        self.state.lock().driver_waker = waker;
    }

    pub fn pop_event(&self) -> Option<DriverEvent> {
        self.state.lock().events.pop_front()
    }

    /// Returns [`MonotonicTime::NEVER`] while the client is idle.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        self.state.lock().next_deadline
    }

    pub fn handle_tick(&self) {
        self.update_state(|state| state.handle_tick(self.get_time()));
    }

    /// Reports that the server's machine has accepted the connection. The engine then no longer
    /// cancels the attempt, so the driver must end it if that machine fails. This call is optional.
    pub fn handle_accepted(&self, connection: ConnectionId) {
        self.update_state(|state| state.handle_accepted(connection));
    }

    /// Reports a completed hello exchange. `send_waker` is woken when there is a frame to take:
    /// once, and again only after [`Self::take_frame`] has drained the connection.
    pub fn handle_connected(&self, connection: ConnectionId, send_waker: Waker) {
        self.update_state(|state| state.handle_connected(connection, send_waker, self.get_time()));
    }

    pub fn handle_disconnected(&self, connection: ConnectionId, cause: Disconnection) {
        self.update_state(|state| {
            if state.get_link(connection) == connection::Link::Connected {
                // A reset usually means a restart, which the old process's load must not delay.
                state.get_server_mut(connection.server).congestion = Default::default();
            }
            if state.is_current_connection(connection) {
                state.end_connection(connection.server, cause, self.get_time());
            }
        });
    }

    /// Handles one frame's payload. After an error, the engine has ended the connection.
    pub fn handle_frame(
        &self,
        connection: ConnectionId,
        frame: &[u8],
    ) -> Result<(), ProtocolError> {
        self.update_state(|state| state.handle_frame(connection, frame, self.get_time()))
    }

    /// Appends one frame's payload to `output`, or returns false if there is nothing to send. Its
    /// requests count as sent from now on.
    pub fn take_frame(&self, connection: ConnectionId, output: &mut Vec<u8>) -> bool {
        self.update_state(|state| {
            state.has_output(connection)
                && state.take_frame(connection.server, output, self.get_time())
        })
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

    pub(crate) fn get_server_count(&self) -> usize {
        self.state.lock().config.server_count
    }

    /// Records that the cluster has at least `server_count` metadata servers.
    pub(crate) fn raise_server_count(&self, server_count: usize) {
        let known_count = &mut self.state.lock().config.server_count;
        *known_count = server_count.max(*known_count).min(MAX_SERVER_COUNT);
    }

    pub(crate) fn get_counters(&self) -> ClientCounters {
        self.state.lock().counters
    }

    pub(crate) fn get_unreachable_servers(&self) -> ServerSet {
        let state = self.state.lock();
        state.servers.iter().filter(|server| server.is_suspect).map(|server| server.id).collect()
    }

    /// Sends a message that has no reply. It is lost if the connection fails.
    pub(crate) fn send_message(&self, server: ServerId, message: &ClientMessage<'_>) {
        self.update_state(|state| {
            if state.phase == Phase::Running && !ServerSet::from(server).is_empty() {
                state.queue_message(server, message, self.get_time());
            }
        });
    }

    pub(crate) fn start_close(&self) {
        self.update_state(|state| state.start_close(self.get_time()));
    }

    pub(crate) fn poll_closed(&self, waker: &Waker) -> Poll<()> {
        let mut state = self.state.lock();
        if state.phase == Phase::Closed {
            return Poll::Ready(());
        }
        if !state.close_wakers.iter().any(|known| known.will_wake(waker)) {
            state.close_wakers.push(waker.clone());
        }
        Poll::Pending
    }

    #[inline]
    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state);
        if !state.due_wakers.is_empty() {
            let wakers = std::mem::take(&mut state.due_wakers);
            drop(state);
            wakers.into_iter().for_each(Waker::wake);
        }
        result
    }
}

impl State {
    fn push_event(&mut self, event: DriverEvent) {
        self.events.push_back(event);
        self.due_wakers.push(self.driver_waker.clone());
    }
}
