//! The event loop's input from other threads.

use std::io;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use varve_core::{LatencyHistogram, StoreResult};
use varve_net::Faults;
use varve_proto::{LogPosition, ServerId, ServerStatus};

use crate::event_loop::{SocketWrite, TlsSocket};

pub(crate) enum Event {
    /// `buffer` is the written batch, returned for reuse.
    LogDurable {
        position: LogPosition,
        buffer: Vec<u8>,
    },
    StoreResults(Vec<StoreResult>),
    CheckpointWritten {
        position: LogPosition,
        result: StoreResult,
    },
    SocketsWritten(Vec<SocketWrite>),
    ClientConnected(Box<TlsSocket>),
    /// The event loop drops `lifetime` when the connection ends.
    PeerConnected {
        peer: ServerId,
        socket: Box<TlsSocket>,
        lifetime: oneshot::Sender<()>,
    },
    DiskSpace {
        free_bytes: u64,
        total_bytes: u64,
    },
    /// The count of metadata servers whose addresses are known.
    ServerCount(usize),
    SetClosed(bool),
    GetReport(oneshot::Sender<Report>),
    SetFaults(Faults, oneshot::Sender<()>),
    /// Answered once the store holds every change that preceded this event.
    WriteCheckpoint(oneshot::Sender<()>),
    /// Runs on the event loop, so it must be short.
    Call(Box<dyn FnOnce(&mut varve_core::Server) + Send>),
    Failed(anyhow::Error),
    Stop,
}

/// The event loop's state, for administrators and metrics.
#[derive(Debug)]
pub(crate) struct Report {
    pub status: ServerStatus,
    pub is_serving: bool,
    pub client_connection_count: usize,
    pub latencies: Vec<LatencyHistogram>,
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
