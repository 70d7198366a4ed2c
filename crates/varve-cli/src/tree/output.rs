//! Writes the output of a walk on its own thread, so that no worker blocks in a system call.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use parking_lot::Mutex;

use crate::text::{StdoutClosed, write_stdout};

/// Bounds memory while the reader of stdout is slow.
const MAX_QUEUED_CHUNK_COUNT: usize = 512;
const MAX_CHUNK_BYTES: usize = 32 << 10;
/// The largest pipe that Linux grants to every user by default.
const PIPE_BYTES: usize = 1 << 20;
const MERGED_WRITE_BYTES: usize = PIPE_BYTES / 4;

/// Batches of whole lines, which reach stdout in the order in which they were queued.
pub(super) struct OutputQueue(Mutex<SyncSender<Vec<u8>>>);

impl OutputQueue {
    /// The thread ends when the queue is dropped and empty, or with the first error of a write.
    pub(super) fn start_writer() -> (Self, JoinHandle<anyhow::Result<()>>) {
        // This fails if stdout is not a pipe, and then no buffer needs to grow.
        let _ = rustix::pipe::fcntl_setpipe_size(std::io::stdout(), PIPE_BYTES);
        let (sender, receiver) = sync_channel::<Vec<u8>>(MAX_QUEUED_CHUNK_COUNT);
        let writer = std::thread::spawn(move || {
            let mut buffer = Vec::new();
            while let Ok(lines) = receiver.recv() {
                buffer.extend(lines);
                while buffer.len() < MERGED_WRITE_BYTES
                    && let Ok(lines) = receiver.try_recv()
                {
                    buffer.extend(lines);
                }
                write_stdout(&buffer)?;
                buffer.clear();
            }
            Ok(())
        });
        (Self(Mutex::new(sender)), writer)
    }

    /// Fails if the writer has ended. Its thread returns the cause.
    pub(super) fn push_lines(&self, lines: Vec<u8>) -> Result<(), StdoutClosed> {
        // The lock keeps the chunks of one batch together.
        let sender = self.0.lock();
        lines
            .chunks(MAX_CHUNK_BYTES)
            .try_for_each(|chunk| sender.send(chunk.into()))
            .map_err(|_| StdoutClosed)
    }
}
