//! The connections to data servers, and the timers and tasks of the file logic, without I/O.
//!
//! A *driver* implements [`DataDriver`], reports each connection's events to the `handle_*`
//! methods, and calls [`DataEngine::handle_tick`] at or after [`DataEngine::get_next_deadline`].
//! Inputs about a connection that has ended are ignored. After
//! [`Client::attach_data_engine`](crate::Client::attach_data_engine), all file calls run on any
//! executor, and the same inputs produce the same requests.

mod copy_error;
mod exchange;
mod link;
mod object_write;
mod space;
mod space_account;
mod staging;
mod stripe;
mod stripe_clone;
mod stripe_copies;
mod timer;
mod unresponsive_period;
mod write_slots;

use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use varve_proto::{ClientId, DataReply, DataRequest, DataServerId, MonotonicTime, Timestamp};

pub use self::copy_error::{CopyError, CopyFailure};
pub use self::exchange::convert_data_error;
use self::link::Link;
pub(crate) use self::object_write::{ObjectWrite, split_into_units};
pub(crate) use self::space::SpaceReservation;
pub use self::stripe::StripeAccess;
pub(crate) use self::stripe_clone::CloneTarget;
use self::timer::{Sleep, Timers};
pub(crate) use self::write_slots::PendingWrite;
use self::write_slots::WriteSlots;
use crate::ClientOptions;
use crate::engine::Disconnection;

/// One connection to a data server, or attempt at one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DataConnectionId {
    pub server: DataServerId,
    pub generation: u64,
}

/// The engine's clocks and outputs. No method may block or call the engine.
pub trait DataDriver: Send + Sync + 'static {
    /// Reads the same clock as the client's [`crate::engine::Engine`].
    fn get_time(&self) -> MonotonicTime;
    fn get_wall_time(&self) -> Timestamp;
    fn get_server_count(&self) -> u16;
    /// Returns the cluster's `data_replica_count`.
    fn get_default_copy_count(&self) -> u8;
    /// Returns the least open lease term of the servers that have replied so far. It never rises.
    fn get_open_lease_term(&self) -> Duration;
    /// Starts an attempt that ends with `handle_connected` or `handle_disconnected`.
    fn connect(&self, connection: DataConnectionId);
    /// Closes the connection. The engine needs no confirmation.
    fn disconnect(&self, connection: DataConnectionId);
    fn send_request(
        &self,
        connection: DataConnectionId,
        tag: u64,
        request: &DataRequest,
        payload: Vec<Bytes>,
    );
    fn spawn_task(&self, task: BoxFuture<'static, ()>);
    /// Reports that [`DataEngine::get_next_deadline`] has become earlier.
    fn request_tick(&self);
}

#[derive(Debug, Clone)]
pub struct DataEngineConfig {
    /// The ID under which the client's [`crate::engine::Engine`] connects. It also seeds the jitter.
    pub holder: ClientId,
    /// The cluster's `inline_file_bytes`.
    pub inline_file_bytes: u64,
    /// A shared write of this size or more sends its payload to all copies at once.
    pub min_staged_bytes: usize,
    /// After this many successive appends, a client keeps its exclusive lease beside readers.
    pub min_append_streak: u32,
    pub options: ClientOptions,
}

pub struct DataEngine {
    config: DataEngineConfig,
    driver: Arc<dyn DataDriver>,
    /// Indexed by server. A server stays connected from the first call that needs it.
    links: Mutex<Vec<Link>>,
    /// Locked after `links`.
    timers: Mutex<Timers>,
    random: Mutex<fastrand::Rng>,
    write_slots: Mutex<WriteSlots>,
    /// Set by [`Self::stop_connections`].
    stop_reason: OnceLock<&'static str>,
}

impl DataEngine {
    pub fn new(config: DataEngineConfig, driver: Arc<dyn DataDriver>) -> Arc<Self> {
        Arc::new(Self {
            random: Mutex::new(fastrand::Rng::with_seed(config.holder.0)),
            config,
            driver,
            links: Mutex::default(),
            timers: Mutex::default(),
            write_slots: Mutex::default(),
            stop_reason: OnceLock::new(),
        })
    }

    /// Returns [`MonotonicTime::NEVER`] until the first file call.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        self.timers.lock().get_next_deadline()
    }

    /// Does not call [`DataDriver::request_tick`], so the driver reads the next deadline afterwards.
    pub fn handle_tick(&self) {
        let now = self.get_time();
        let wakers = self.timers.lock().take_expired(now);
        wakers.into_iter().for_each(Waker::wake);
        for link in self.links.lock().iter_mut() {
            link.handle_tick(&*self.driver, now);
            self.timers.lock().lower_next_deadline(link.get_next_deadline());
        }
    }

    /// Reports a completed hello exchange.
    pub fn handle_connected(&self, connection: DataConnectionId) {
        self.update_connection(connection, |link| {
            link.handle_connected(&*self.driver, self.config.holder);
        });
    }

    pub fn handle_disconnected(&self, connection: DataConnectionId, cause: Disconnection) {
        self.update_connection(connection, |link| link.end_connection(cause, self.get_time()));
    }

    /// Ends all connections, as if they had failed for `reason`. Requests continue on new ones.
    pub fn end_connections(&self, reason: &str) {
        for link in self.links.lock().iter_mut().filter(|link| link.is_current(link.id)) {
            self.driver.disconnect(link.id);
            link.end_connection(Disconnection::Failed(reason.into()), self.get_time());
            self.schedule_tick(link.get_next_deadline());
        }
    }

    /// Ends all connections, and starts no other. Requests then fail with the first call's `reason`.
    pub fn stop_connections(&self, reason: &'static str) {
        let reason = self.stop_reason.get_or_init(|| reason);
        self.links.lock().iter_mut().for_each(|link| link.stop_connection(&*self.driver, reason));
    }

    /// Reports that a part of a long reply has arrived. Heartbeats wait behind that reply.
    pub fn handle_progress(&self, connection: DataConnectionId) {
        self.update_connection(connection, |link| link.handle_progress(self.get_time()));
    }

    pub fn handle_reply(
        &self,
        connection: DataConnectionId,
        tag: u64,
        reply: DataReply,
        payload: Bytes,
    ) {
        self.update_connection(connection, |link| {
            link.handle_reply(&*self.driver, tag, reply, payload);
        });
    }

    fn update_connection(&self, connection: DataConnectionId, update: impl FnOnce(&mut Link)) {
        self.update_link(connection.server, |link| {
            if link.is_current(connection) {
                update(link);
            }
        });
    }

    /// Also starts the first connection to `server`.
    fn update_link<T>(&self, server: DataServerId, update: impl FnOnce(&mut Link) -> T) -> T {
        let mut links = self.links.lock();
        for index in links.len() as u16..=server.0 {
            let link = links.push_mut(Link::new(DataServerId(index), &self.config));
            if let Some(reason) = self.stop_reason.get() {
                link.stop_connection(&*self.driver, reason);
            }
        }
        let link = &mut links[server.to_index()];
        link.start_if_idle(&*self.driver);
        let result = update(link);
        self.schedule_tick(link.get_next_deadline());
        result
    }

    fn schedule_tick(&self, deadline: MonotonicTime) {
        if self.timers.lock().lower_next_deadline(deadline) {
            self.driver.request_tick();
        }
    }

    pub fn get_config(&self) -> &DataEngineConfig {
        &self.config
    }

    pub fn get_driver(&self) -> &Arc<dyn DataDriver> {
        &self.driver
    }

    pub fn get_time(&self) -> MonotonicTime {
        self.driver.get_time()
    }

    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.driver.spawn_task(Box::pin(task));
    }

    pub fn generate_random(&self) -> u64 {
        self.random.lock().u64(..)
    }

    pub(crate) fn add_jitter(&self, delay: Duration) -> Duration {
        delay.mul_f32(0.5 + self.random.lock().f32())
    }

    pub fn sleep(&self, duration: Duration) -> Sleep<'_> {
        self.sleep_until(self.get_time() + duration)
    }

    pub(crate) fn sleep_until(&self, deadline: MonotonicTime) -> Sleep<'_> {
        Sleep::new(self, deadline)
    }

    /// Returns the output of `future`, or `None` at `deadline`.
    pub async fn run_until<T>(
        &self,
        deadline: MonotonicTime,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.sleep_until(deadline) => None,
        }
    }
}
