//! A non-blocking TLS socket that carries frames.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use varve_net::{
    Connection, DelayedAck, FrameDecoder, Registration, Role, TlsStream, get_peer_role,
};

pub(crate) struct TlsSocket {
    /// Declared first, so that it is dropped before `stream`.
    _registration: Option<Registration>,
    pub(super) stream: TcpStream,
    tls: rustls::Connection,
    pub(super) decoder: FrameDecoder,
    delayed_ack: DelayedAck,
}

impl TlsSocket {
    /// Takes an established connection out of tokio.
    pub(crate) fn from_connection(connection: Connection) -> io::Result<Box<Self>> {
        let (stream, mut tls): (_, rustls::Connection) = match connection.stream {
            TlsStream::Client(stream) => {
                let (stream, tls) = stream.into_inner();
                (stream, tls.into())
            }
            TlsStream::Server(stream) => {
                let (stream, tls) = stream.into_inner();
                (stream, tls.into())
            }
        };
        // The event loop bounds the output: it takes no frame for a socket that is blocked.
        tls.set_buffer_limit(None);
        let stream = TcpStream::from_std(stream.into_std()?);
        let mut socket = Box::new(Self {
            _registration: connection.registration,
            stream,
            tls,
            decoder: connection.decoder,
            delayed_ack: DelayedAck::default(),
        });
        socket.decrypt_records()?;
        Ok(socket)
    }

    pub(super) fn get_peer_role(&self) -> Role {
        get_peer_role(&self.tls)
    }

    /// Returns whether the other end is on another machine.
    pub(super) fn is_remote(&self) -> bool {
        let addresses = self.stream.peer_addr().ok().zip(self.stream.local_addr().ok());
        addresses.is_none_or(|(peer, own)| {
            peer.ip() != own.ip() && !peer.ip().to_canonical().is_loopback()
        })
    }

    /// Returns the kernel's smoothed round trip time, or zero if it reports none.
    pub(super) fn read_round_trip(&self) -> Duration {
        let info = varve_net::read_tcp_info(self.stream.as_raw_fd());
        Duration::from_micros(info.tcpi_rtt.into())
    }

    /// Makes one `read` call, through `scratch`. Returns the count of bytes that it yielded, which
    /// is 0 if the socket is empty. The end of the stream is an error.
    pub(super) fn read_once(&mut self, scratch: &mut [u8]) -> io::Result<usize> {
        let byte_count = match self.stream.read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            result => result?,
        };
        let mut ciphertext = &scratch[..byte_count];
        // `read_tls` returns 0 after the other end's close notification.
        while !ciphertext.is_empty() && self.tls.read_tls(&mut ciphertext)? > 0 {
            self.decrypt_records()?;
        }
        Ok(byte_count)
    }

    fn decrypt_records(&mut self) -> io::Result<()> {
        let state = self.tls.process_new_packets();
        let state = state.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        let mut remaining_bytes = state.plaintext_bytes_to_read();
        let mut reader = self.tls.reader();
        while remaining_bytes > 0 {
            let chunk = reader.fill_buf()?;
            let chunk_bytes = chunk.len();
            self.decoder.push_bytes(chunk);
            reader.consume(chunk_bytes);
            remaining_bytes -= chunk_bytes;
        }
        Ok(())
    }

    /// Encrypts `frames` and queues them for [`Self::flush_output`].
    pub(super) fn queue_output(&mut self, frames: &[u8]) -> io::Result<()> {
        self.delayed_ack.prepare_write(&self.stream, Instant::now())?;
        self.tls.writer().write_all(frames)
    }

    /// Returns whether the kernel took all queued output.
    pub(super) fn flush_output(&mut self) -> io::Result<bool> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
        }
        Ok(true)
    }
}
