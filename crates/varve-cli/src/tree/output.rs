//! Writes the output of a walk on its own thread, so that no worker blocks in a system call.

use std::sync::mpsc::{Sender, channel};
use std::thread::JoinHandle;

use tokio::sync::watch;

use crate::text::{StdoutClosed, write_stdout};

/// Bounds memory while the reader of stdout is slow.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// The largest pipe that Linux grants to every user by default.
const PIPE_BYTES: usize = 1 << 20;
const MERGED_WRITE_BYTES: usize = PIPE_BYTES / 4;

/// Batches of whole lines, which reach stdout in the order in which they were queued.
pub(super) struct OutputQueue {
    sender: Sender<Vec<u8>>,
    queued_bytes: watch::Sender<usize>,
    /// Closes when the writer ends.
    writer_state: watch::Sender<()>,
}

impl OutputQueue {
    /// The thread ends when the queue is dropped and empty, or with the first error of a write.
    pub(super) fn start_writer() -> (Self, JoinHandle<anyhow::Result<()>>) {
        // This fails if stdout is not a pipe, and then no buffer needs to grow.
        let _ = rustix::pipe::fcntl_setpipe_size(std::io::stdout(), PIPE_BYTES);
        let (sender, receiver) = channel::<Vec<u8>>();
        let (queued_bytes, (writer_state, writer_guard)) =
            (watch::Sender::new(0), watch::channel(()));
        let queue = Self { sender, queued_bytes: queued_bytes.clone(), writer_state };
        let writer = std::thread::spawn(move || {
            let _guard = writer_guard;
            let mut buffer = Vec::new();
            while let Ok(lines) = receiver.recv() {
                buffer.extend(lines);
                while buffer.len() < MERGED_WRITE_BYTES
                    && let Ok(lines) = receiver.try_recv()
                {
                    buffer.extend(lines);
                }
                write_stdout(&buffer)?;
                queued_bytes.send_modify(|count| *count -= buffer.len());
                buffer.clear();
            }
            Ok(())
        });
        (queue, writer)
    }

    /// Waits while the queue is full. Blocking the thread instead would let its other calls time out.
    pub(super) async fn wait_for_capacity(&self) {
        let mut queued_bytes = self.queued_bytes.subscribe();
        tokio::select! {
            biased;
            _ = queued_bytes.wait_for(|&count| count < MAX_QUEUED_BYTES) => {}
            () = self.writer_state.closed() => {}
        }
    }

    /// Fails if the writer has ended. Its thread returns the cause.
    pub(super) fn push_lines(&self, lines: Vec<u8>) -> Result<(), StdoutClosed> {
        if lines.is_empty() && !self.writer_state.is_closed() {
            return Ok(());
        }
        self.queued_bytes.send_if_modified(|count| {
            *count += lines.len();
            false
        });
        self.sender.send(lines).map_err(|_| StdoutClosed)
    }
}
