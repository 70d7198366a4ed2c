//! Delayed TCP acknowledgements on sparse connections.
//!
//! Linux acknowledges each message on such a connection in a packet of its own. In its delayed
//! mode, a message in the other direction may carry that. It leaves the mode when a delay expires.

use std::io;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

/// Below the kernel's shortest delay of 40 ms. Each write carries the pending acknowledgement, so
/// no delay expires between two writes within this time.
const MIN_WRITE_GAP: Duration = Duration::from_millis(30);

/// Keeps one socket in the delayed mode.
#[derive(Debug, Default)]
pub struct DelayedAck {
    last_write_time: Option<Instant>,
}

impl DelayedAck {
    /// Call it before each write to `socket`.
    #[inline]
    pub fn prepare_write(&mut self, socket: impl AsFd, now: Instant) -> io::Result<()> {
        if self.last_write_time.replace(now).is_none_or(|time| now - time >= MIN_WRITE_GAP) {
            rustix::net::sockopt::set_tcp_quickack(socket, false)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use rustix::net::sockopt::{set_tcp_quickack, tcp_quickack};

    use super::*;

    #[test]
    fn mode_is_set_only_after_a_gap_between_writes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut delayed_ack, start_time) = (DelayedAck::default(), Instant::now());
        let were_set = [0, 20, 40, 80].map(|milliseconds| {
            set_tcp_quickack(&socket, true).unwrap();
            let now = start_time + Duration::from_millis(milliseconds);
            delayed_ack.prepare_write(&socket, now).unwrap();
            !tcp_quickack(&socket).unwrap()
        });
        assert_eq!(were_set, [true, false, false, true]);
    }
}
