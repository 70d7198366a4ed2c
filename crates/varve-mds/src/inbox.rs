//! The event loop's input from other threads.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use varve_host::{Host, JobResult, Leadership, ServerCall, Shard};
use varve_net::Faults;
use varve_proto::{LogPosition, MetadataServerId, PeerTraffic};

use crate::event_loop::{SocketWrite, TlsSocket};
use crate::report::Report;
use crate::store::Store;

pub(crate) enum Event {
    /// `buffer` is the written batch, returned for reuse.
    LogDurable {
        position: LogPosition,
        sync_duration: Duration,
        buffer: Vec<u8>,
    },
    JobResults(Vec<JobResult>),
    /// The arguments of [`Host::handle_panic`].
    ShardPanicked {
        leadership: Leadership,
        cause: String,
        request_digest: Option<u64>,
    },
    /// `task` is dropped when the shard stops.
    ShardStarted {
        led: LedShard,
        shard: Box<Shard>,
        task: Option<Box<dyn Send>>,
    },
    /// A shard's thread has finished an iteration.
    ShardReturned,
    SocketsWritten(Vec<SocketWrite>),
    ClientConnected(Box<TlsSocket>),
    /// The event loop drops `lifetime` when the connection ends.
    PeerConnected {
        peer: MetadataServerId,
        traffic: PeerTraffic,
        socket: Box<TlsSocket>,
        lifetime: oneshot::Sender<()>,
    },
    DiskSpace {
        free_bytes: u64,
        total_bytes: u64,
    },
    /// The count of servers whose addresses are known, and the first leader of each shard.
    Servers {
        failure_domains: Vec<Option<String>>,
    },
    /// Runs on the event loop, so it must be short.
    CallHost(Box<dyn FnOnce(&mut Host) + Send>),
    SetClosed(bool),
    /// The reply holds the running shards, and a report to which they are yet to be added.
    GetReport(oneshot::Sender<(Vec<LedShard>, Report)>),
    SetFaults(Faults, oneshot::Sender<()>),
    Call(Leadership, ServerCall),
    Failed(anyhow::Error),
    Stop,
}

/// A shard that runs on this server.
#[derive(Clone)]
pub(crate) struct LedShard {
    pub leadership: Leadership,
    pub store: Arc<Store>,
}

impl From<JobResult> for Event {
    fn from(result: JobResult) -> Self {
        Self::JobResults(vec![result])
    }
}

#[derive(Default)]
struct Queue {
    events: Vec<Event>,
    is_receiver_waiting: bool,
    is_closed: bool,
}

/// A queue that makes a system call only if the event loop is blocked in `poll`.
pub(crate) struct Inbox {
    queue: Mutex<Queue>,
    waker: mio::Waker,
}

impl Inbox {
    pub(crate) const TOKEN: mio::Token = mio::Token(usize::MAX);

    pub(crate) fn new(poll: &mio::Poll) -> io::Result<Self> {
        Ok(Self { queue: Mutex::default(), waker: mio::Waker::new(poll.registry(), Self::TOKEN)? })
    }

    pub(crate) fn push_event(&self, event: Event) {
        let mut queue = self.queue.lock();
        if queue.is_closed {
            return;
        }
        queue.events.push(event);
        let is_receiver_waiting = std::mem::take(&mut queue.is_receiver_waiting);
        drop(queue);
        if is_receiver_waiting {
            self.waker.wake().expect("an eventfd accepts writes");
        }
    }

    /// Returns the reply to the event from `create_event`, or `None` if the server has stopped.
    pub(crate) async fn request_reply<T>(
        &self,
        create_event: impl FnOnce(oneshot::Sender<T>) -> Event,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.push_event(create_event(sender));
        receiver.await.ok()
    }

    /// Returns whether the queue is empty. If so, the next event interrupts `poll`.
    pub(crate) fn prepare_wait(&self) -> bool {
        let mut queue = self.queue.lock();
        queue.is_receiver_waiting = queue.events.is_empty();
        queue.is_receiver_waiting
    }

    pub(crate) fn has_durable_batch(&self) -> bool {
        self.queue.lock().events.iter().any(|event| matches!(event, Event::LogDurable { .. }))
    }

    /// Swaps the queued events into the empty `events`.
    pub(crate) fn take_events(&self, events: &mut Vec<Event>) {
        let mut queue = self.queue.lock();
        queue.is_receiver_waiting = false;
        std::mem::swap(&mut queue.events, events);
    }

    /// Drops all queued and future events.
    pub(crate) fn close_queue(&self) {
        *self.queue.lock() = Queue { is_closed: true, ..Queue::default() };
    }
}
