//! Threads that send replies and receive requests, with their encryption.
//!
//! With thousands of clients each message has its own packet, which costs more than its request. A
//! socket moves to a thread and back, so it has one owner at any time and its frames stay in order.
//! A write returns through the inbox. Reads return within the iteration, so they add no latency.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use flume::{Receiver, Sender, unbounded};
use varve_net::CpuClaim;

use super::TlsSocket;
use crate::inbox::{Event, Inbox};
use crate::system::{ThreadGroup, request_short_time_slice};

/// Fewer writes take less time than the wake-up of a thread.
const MIN_BATCH_SIZE: usize = 8;
/// The same for reads, which are cheaper.
const MIN_READ_BATCH_SIZE: usize = 24;
/// Bytes read per client and iteration. They bound how long one sender can delay the others.
pub(super) const CLIENT_READ_BYTES: usize = 64 << 10;
/// Cores for the event loop, the log and compaction. Half of the others get a thread.
const RESERVED_CORE_COUNT: usize = 2;
/// Beyond it, the event loop is the limit.
const MAX_THREAD_COUNT: usize = 3;

pub(crate) struct SocketWrite {
    pub(super) key: usize,
    pub(super) socket: Box<TlsSocket>,
    frames: Range<usize>,
    /// Whether the kernel took all output.
    pub(super) result: io::Result<bool>,
}

#[derive(Default)]
struct Batch {
    frames: Vec<u8>,
    writes: Vec<SocketWrite>,
}

pub(super) struct SocketRead {
    pub(super) key: usize,
    pub(super) socket: Box<TlsSocket>,
    /// From [`TlsSocket::read_once`].
    pub(super) result: io::Result<usize>,
}

enum Task {
    Write(Batch),
    /// Takes batches of reads until none is left.
    Read,
}

/// Dropping it completes the submitted writes and ends the threads.
pub(crate) struct IoThreads {
    batch: Batch,
    sender: Sender<Task>,
    /// The event loop takes these too, so it never waits for a thread that is busy or not running.
    reads: (Sender<Vec<SocketRead>>, Receiver<Vec<SocketRead>>),
    finished_reads: Receiver<Vec<SocketRead>>,
    thread_count: usize,
    _threads: ThreadGroup,
}

impl IoThreads {
    pub(crate) fn start(
        core_count: usize,
        is_pinned: bool,
        inbox: &Arc<Inbox>,
    ) -> io::Result<Self> {
        let thread_count = MAX_THREAD_COUNT.min(core_count.saturating_sub(RESERVED_CORE_COUNT) / 2);
        let mut threads = ThreadGroup::default();
        let (sender, receiver) = unbounded();
        let reads = unbounded::<Vec<SocketRead>>();
        let (finished_sender, finished_reads) = unbounded();
        for _ in 0..thread_count {
            let receiver = receiver.clone();
            let inbox = inbox.clone();
            let reads = reads.1.clone();
            let finished_sender = finished_sender.clone();
            threads.spawn_thread("socket", move || {
                let _claim = is_pinned.then(CpuClaim::pin_current_thread);
                request_short_time_slice();
                let mut buffer = vec![0; CLIENT_READ_BYTES];
                for task in receiver {
                    for mut batch in reads.try_iter() {
                        read_sockets(&mut batch, &mut buffer);
                        let _ = finished_sender.send(batch);
                    }
                    let Task::Write(Batch { frames, mut writes }) = task else { continue };
                    for SocketWrite { socket, frames: range, result, .. } in &mut writes {
                        let queued = socket.queue_output(&frames[range.clone()]);
                        *result = queued.and_then(|()| socket.flush_output());
                    }
                    inbox.push_event(Event::SocketsWritten(writes));
                }
            })?;
        }
        Ok(Self {
            batch: Batch::default(),
            sender,
            reads,
            finished_reads,
            thread_count,
            _threads: threads,
        })
    }

    /// Performs all `reads`, with the help of the idle threads if there are many.
    pub(super) fn read_sockets(&self, reads: &mut Vec<SocketRead>, buffer: &mut [u8]) {
        let mut batch_count = 0;
        while self.thread_count > 0 && reads.len() >= 2 * MIN_READ_BATCH_SIZE {
            let batch = reads.split_off(reads.len() - MIN_READ_BATCH_SIZE);
            self.reads.0.send(batch).expect("the receiver exists");
            batch_count += 1;
        }
        for _ in 0..self.thread_count.min(batch_count) {
            self.sender.send(Task::Read).expect("the threads outlive the sender");
        }
        read_sockets(reads, buffer);
        for _ in 0..batch_count {
            reads.append(&mut match self.reads.1.try_recv() {
                Ok(mut batch) => {
                    read_sockets(&mut batch, buffer);
                    batch
                }
                Err(_) => self.finished_reads.recv().expect("a thread has the batch"),
            });
        }
    }

    /// Returns how many of `write_count` writes go to one thread, if they are worth submitting.
    pub(super) fn choose_batch_size(&self, write_count: usize) -> Option<usize> {
        let batch_count = self.thread_count.min(write_count / MIN_BATCH_SIZE);
        (batch_count > 0).then(|| write_count.div_ceil(batch_count))
    }

    /// Adds a write of `frames` to the current batch, which is submitted at `batch_size` writes.
    pub(super) fn add_write(
        &mut self,
        (key, socket): (usize, Box<TlsSocket>),
        frames: &[u8],
        batch_size: usize,
    ) {
        let start = self.batch.frames.len();
        self.batch.frames.extend_from_slice(frames);
        let frames = start..self.batch.frames.len();
        self.batch.writes.push(SocketWrite { key, socket, frames, result: Ok(false) });
        if self.batch.writes.len() >= batch_size {
            self.submit_batch();
        }
    }

    pub(super) fn submit_batch(&mut self) {
        if !self.batch.writes.is_empty() {
            let batch = std::mem::take(&mut self.batch);
            self.sender.send(Task::Write(batch)).expect("the threads outlive the sender");
        }
    }
}

fn read_sockets(reads: &mut [SocketRead], buffer: &mut [u8]) {
    for read in reads {
        read.result = read.socket.read_once(&mut buffer[..CLIENT_READ_BYTES]);
    }
}
