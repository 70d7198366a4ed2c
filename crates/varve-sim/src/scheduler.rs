//! What all simulated components share: time, events, randomness and the trace.

use std::fmt;
use std::time::Duration;

use fastrand::Rng;
use varve_proto::{DataServerId, MetadataServerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::data_server::DataServerEvent;
use crate::event_queue::EventQueue;
use crate::network::SocketId;
use crate::random::RandomExt;
use crate::server::ServerEvent;
use crate::time::SimulatedTime;

/// A host with one process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Machine {
    Server(MetadataServerId),
    Client(usize),
    DataServer(DataServerId),
}

impl fmt::Display for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(server) => write!(formatter, "server {server}"),
            Self::Client(index) => write!(formatter, "client {index}"),
            Self::DataServer(index) => write!(formatter, "data server {index}"),
        }
    }
}

pub(crate) enum Event {
    Readable(SocketId),
    /// Dropped unless the server's process still has this `generation`.
    Server {
        server: MetadataServerId,
        generation: u64,
        event: ServerEvent,
    },
    DataServer {
        server: DataServerId,
        generation: u64,
        event: Box<DataServerEvent>,
    },
    WakeClient(usize),
    ToggleStall {
        server: MetadataServerId,
        generation: u64,
        is_start: bool,
    },
}

/// A heavy tail on the latency of packets and disk operations, which lets any overtake any other.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Stragglers {
    /// One operation in this many is delayed.
    pub(crate) period: u32,
    pub(crate) max_delay: Duration,
}

pub(crate) struct Scheduler {
    pub(crate) stragglers: Option<Stragglers>,
    pub(crate) random: Rng,
    pub(crate) is_tracing: bool,
    queue: EventQueue<Event>,
    digest: u64,
}

/// Prints one line of the trace. The arguments are evaluated only while tracing.
macro_rules! trace {
    ($scheduler:expr, $($arguments:tt)*) => {
        if $scheduler.is_tracing {
            println!("{} {}", $scheduler.get_time(), format_args!($($arguments)*));
        }
    };
}
pub(crate) use trace;

impl Scheduler {
    pub(crate) fn new(seed: u64, is_tracing: bool) -> Self {
        Self {
            stragglers: None,
            random: Rng::with_seed(seed),
            is_tracing,
            queue: EventQueue::new(),
            digest: 0,
        }
    }

    pub(crate) fn get_time(&self) -> SimulatedTime {
        self.queue.get_time()
    }

    /// Returns the duration of a transmission or a disk operation that takes at least `minimum`.
    pub(crate) fn draw_latency(&mut self, minimum: Duration) -> Duration {
        let random = &mut self.random;
        let delay = match self.stragglers {
            Some(Stragglers { period, max_delay }) if random.draw_one_in(period) => {
                random.draw_duration(max_delay / 8, max_delay)
            }
            _ => Duration::ZERO,
        };
        random.add_jitter(minimum) + delay
    }

    pub(crate) fn schedule_at(&mut self, time: SimulatedTime, event: Event) {
        self.queue.push_event(time, event);
    }

    pub(crate) fn schedule_after(&mut self, delay: Duration, event: Event) {
        self.schedule_at(self.get_time() + delay, event);
    }

    pub(crate) fn pop_event(&mut self, deadline: SimulatedTime) -> Option<Event> {
        self.queue.pop_event(deadline)
    }

    /// Adds a frame or a log batch, and its time, to the digest.
    pub(crate) fn update_digest(&mut self, bytes: &[u8]) {
        self.digest = xxh3_64_with_seed(bytes, self.digest ^ self.get_time().0);
    }

    /// Two runs of one seed must end with the same digest.
    pub(crate) fn get_digest(&self) -> u64 {
        self.digest
    }
}
