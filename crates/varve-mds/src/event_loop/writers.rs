//! Threads that encrypt and send replies.
//!
//! With thousands of clients each reply has its own packet, and sending it costs more than its
//! request. A socket moves to a thread together with its frames and returns through the inbox, so
//! it has one owner at any time and its frames stay in order.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use flume::{Sender, unbounded};
use varve_net::CpuClaim;

use super::TlsSocket;
use crate::inbox::{Event, Inbox};
use crate::system::{ThreadGroup, request_short_time_slice};

/// Fewer writes take less time than the wake-up of a thread.
const MIN_BATCH_SIZE: usize = 8;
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

/// Dropping it completes the submitted writes and ends the threads.
pub(crate) struct Writers {
    batch: Batch,
    sender: Sender<Batch>,
    thread_count: usize,
    _threads: ThreadGroup,
}

impl Writers {
    pub(crate) fn start(
        core_count: usize,
        is_pinned: bool,
        inbox: &Arc<Inbox>,
    ) -> io::Result<Self> {
        let thread_count = MAX_THREAD_COUNT.min(core_count.saturating_sub(RESERVED_CORE_COUNT) / 2);
        let mut threads = ThreadGroup::default();
        let (sender, receiver) = unbounded();
        for _ in 0..thread_count {
            let (receiver, inbox) = (receiver.clone(), inbox.clone());
            threads.spawn_thread("write", move || {
                let _claim = is_pinned.then(CpuClaim::pin_current_thread);
                request_short_time_slice();
                for Batch { frames, mut writes } in receiver {
                    for SocketWrite { socket, frames: range, result, .. } in &mut writes {
                        let queued = socket.queue_output(&frames[range.clone()]);
                        *result = queued.and_then(|()| socket.flush_output());
                    }
                    inbox.push_event(Event::SocketsWritten(writes));
                }
            })?;
        }
        Ok(Self { batch: Batch::default(), sender, thread_count, _threads: threads })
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
            self.sender.send(batch).expect("the threads outlive the sender");
        }
    }
}
