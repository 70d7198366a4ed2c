//! One established connection, and the transfer of its frames to and from the host.

use std::io::{self, ErrorKind};

use tokio::sync::oneshot;
use varve_host::{Endpoint, Host};
use varve_net::{Faults, append_frame_with};
use varve_proto::MonotonicTime;

use super::TlsSocket;
use super::delay_queue::DelayQueue;

/// Once this many bytes are encoded for a socket, they are written before more are taken.
const WRITE_BYTES: usize = 256 << 10;

pub(super) struct Connection {
    /// `None` while an I/O thread has it. The connection is then in no input queue, so nothing
    /// reads or closes it.
    pub(super) socket: Option<Box<TlsSocket>>,
    pub(super) endpoint: Endpoint,
    /// The kernel may hold input. Events are edge-triggered, so only a read clears this.
    pub(super) is_readable: bool,
    /// A short read does not prove that no end of stream follows.
    pub(super) is_hung_up: bool,
    pub(super) is_input_queued: bool,
    pub(super) is_output_blocked: bool,
    /// Frames wait for the socket to return from an I/O thread.
    pub(super) has_deferred_output: bool,
    /// Why the connection is closed once its socket has returned.
    pub(super) deferred_error: Option<io::Error>,
    pub(super) incoming_frames: DelayQueue,
    pub(super) outgoing_frames: DelayQueue,
    _lifetime: Option<oneshot::Sender<()>>,
}

impl Connection {
    pub(super) fn new(
        endpoint: Endpoint,
        socket: Box<TlsSocket>,
        lifetime: Option<oneshot::Sender<()>>,
    ) -> Self {
        Self {
            socket: Some(socket),
            endpoint,
            is_readable: true,
            is_hung_up: false,
            is_input_queued: false,
            is_output_blocked: false,
            has_deferred_output: false,
            deferred_error: None,
            incoming_frames: DelayQueue::default(),
            outgoing_frames: DelayQueue::default(),
            _lifetime: lifetime,
        }
    }

    pub(super) fn get_socket(&mut self) -> &mut TlsSocket {
        self.socket.as_mut().expect("no I/O thread has the socket")
    }

    pub(super) fn apply_faults(&mut self, faults: &Faults) {
        self.incoming_frames.set_delay(faults.incoming_delay, self.endpoint);
        self.outgoing_frames.set_delay(faults.outgoing_delay, self.endpoint);
    }

    pub(super) fn has_frame(&self) -> bool {
        self.socket.as_ref().is_some_and(|socket| socket.decoder.has_frame() != Ok(false))
    }

    pub(super) fn is_peer(&self) -> bool {
        matches!(self.endpoint, Endpoint::Peer(..))
    }

    /// Hands the complete frames to the host.
    pub(super) fn pass_frames(&mut self, host: &mut Host, now: MonotonicTime) -> io::Result<()> {
        let convert_error = |error| io::Error::new(ErrorKind::InvalidData, error);
        let Self { socket: Some(socket), incoming_frames, .. } = self else { return Ok(()) };
        match self.endpoint {
            Endpoint::Client(_) => {
                while let Some(frame) = socket.decoder.pop_frame()? {
                    host.handle_frame(self.endpoint, frame).map_err(convert_error)?;
                }
            }
            Endpoint::Peer(..) => {
                while let Some(frame) = socket.decoder.pop_frame()? {
                    if incoming_frames.is_active() {
                        incoming_frames.push_frame(now, frame);
                    } else {
                        host.handle_frame(self.endpoint, frame).map_err(convert_error)?;
                    }
                }
                while let Some(frame) = incoming_frames.pop_due_frame(now) {
                    host.handle_frame(self.endpoint, &frame).map_err(convert_error)?;
                }
            }
        }
        Ok(())
    }

    /// Sends the ready frames through `buffer` until the socket blocks. Returns the count of writes.
    pub(super) fn write_frames(
        &mut self,
        host: &mut Host,
        buffer: &mut Vec<u8>,
        now: MonotonicTime,
    ) -> io::Result<u32> {
        let (mut has_more_frames, mut write_count) = (true, 0);
        self.is_output_blocked = !self.get_socket().flush_output()?;
        while has_more_frames && !self.is_output_blocked {
            has_more_frames = take_frames(host, self.endpoint, buffer);
            if self.outgoing_frames.is_active() && !buffer.is_empty() {
                self.outgoing_frames.push_frame(now, buffer);
            } else if !buffer.is_empty() {
                self.get_socket().queue_output(buffer)?;
                write_count += 1;
            }
            self.is_output_blocked = !self.get_socket().flush_output()?;
        }
        while let Some(frames) = self.outgoing_frames.pop_due_frame(now) {
            self.get_socket().queue_output(&frames)?;
            self.is_output_blocked = !self.get_socket().flush_output()?;
        }
        Ok(write_count)
    }
}

/// Replaces the contents of `frames` with one write for `endpoint`. Returns whether more may be
/// ready.
pub(super) fn take_frames(host: &mut Host, endpoint: Endpoint, frames: &mut Vec<u8>) -> bool {
    let mut has_more_frames = true;
    frames.clear();
    while has_more_frames && frames.len() < WRITE_BYTES {
        append_frame_with(frames, |payload| {
            has_more_frames = host.take_frame(endpoint, payload);
        });
    }
    has_more_frames
}
