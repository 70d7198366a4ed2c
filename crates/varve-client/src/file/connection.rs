//! One connection to a data server.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::AsyncRead;
use tokio::sync::{mpsc, oneshot};
use varve_net::{BulkFrame, TlsStream, read_bulk_frame, write_bulk_frames};
use varve_proto::{DataError, DataOutput, DataReply, DataRequest, DataServerStatus, HEARTBEAT_TAG};

/// Shows the server that an idle client is alive.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(20);

/// Why a request has no output.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum RequestFailure {
    /// The connection ended, so the server may have lost its unsynced writes.
    Disconnected,
    Refused(DataError),
}

#[derive(Default)]
struct Requests {
    last_tag: u64,
    reply_senders: FxHashMap<u64, oneshot::Sender<(DataReply, Bytes)>>,
    is_closed: bool,
}

pub(super) struct DataConnection {
    frames: mpsc::UnboundedSender<BulkFrame>,
    requests: Mutex<Requests>,
    status: Mutex<DataServerStatus>,
    /// When the first status arrived, and the server's uptime in it.
    first_uptime: OnceLock<(Instant, Duration)>,
}

impl DataConnection {
    /// Returns the connection, and the future that moves its frames until it fails.
    pub(super) fn new(
        stream: TlsStream,
        silence_timeout: Duration,
    ) -> (Arc<Self>, impl Future<Output = io::Error>) {
        let (frames, frame_receiver) = mpsc::unbounded_channel();
        let connection = Arc::new(Self {
            frames,
            requests: Mutex::default(),
            status: Mutex::default(),
            first_uptime: OnceLock::new(),
        });
        let own = connection.clone();
        let transfer_frames = async move {
            let (reader, writer) = tokio::io::split(stream);
            let result = tokio::select! {
                result = write_bulk_frames(writer, frame_receiver) => result,
                result = own.read_replies(reader, silence_timeout) => result,
                () = own.send_keepalives() => Ok(()),
            };
            result.err().unwrap_or_else(|| io::ErrorKind::BrokenPipe.into())
        };
        (connection, transfer_frames)
    }

    /// Returns the latest status that the server has sent. Heartbeats keep it recent.
    pub(super) fn get_status(&self) -> DataServerStatus {
        *self.status.lock()
    }

    /// Returns a lower bound on the time since the server started, with a margin for its clock rate.
    pub(super) fn get_min_uptime(&self) -> Duration {
        let extend_uptime =
            |(time, uptime): &(Instant, Duration)| *uptime / 10 * 9 + time.elapsed();
        self.first_uptime.get().map_or(Duration::ZERO, extend_uptime)
    }

    /// Fails all present and later requests.
    pub(super) fn close_connection(&self) {
        *self.requests.lock() = Requests { is_closed: true, ..Requests::default() };
    }

    pub(super) async fn send_request(
        &self,
        request: &DataRequest,
        payload: Vec<Bytes>,
    ) -> Result<(DataOutput, Bytes), RequestFailure> {
        let (sender, receiver) = oneshot::channel();
        let tag = {
            let mut requests = self.requests.lock();
            if requests.is_closed {
                return Err(RequestFailure::Disconnected);
            }
            requests.last_tag += 1;
            let tag = requests.last_tag;
            requests.reply_senders.insert(tag, sender);
            tag
        };
        // If this fails, the connection is about to be closed, which drops `sender`.
        let _ = self.frames.send(BulkFrame::new(tag, request, payload, ()));
        let (reply, payload) = receiver.await.map_err(|_| RequestFailure::Disconnected)?;
        if let Ok(DataOutput::Data { checksum, .. }) = reply
            && checksum != varve_proto::compute_payload_checksum(&[&payload])
        {
            let message = format!("the received bytes do not match their checksum {checksum:08x}");
            return Err(RequestFailure::Refused(DataError::Failed(message)));
        }
        Ok((reply.map_err(RequestFailure::Refused)?, payload))
    }

    async fn send_keepalives(&self) {
        loop {
            tokio::time::sleep(KEEPALIVE_PERIOD).await;
            let frame = BulkFrame::new(HEARTBEAT_TAG, &DataRequest::GetStatus, Vec::new(), ());
            let _ = self.frames.send(frame);
        }
    }

    async fn read_replies(
        &self,
        mut reader: impl AsyncRead + Unpin,
        silence_timeout: Duration,
    ) -> io::Result<()> {
        loop {
            let frame = tokio::time::timeout(silence_timeout, read_bulk_frame(&mut reader)).await;
            let (tag, reply, payload) = frame.map_err(|_| {
                io::Error::new(io::ErrorKind::TimedOut, format!("silent for {silence_timeout:?}"))
            })??;
            if let Ok(DataOutput::Status(status)) = reply {
                *self.status.lock() = status;
                let uptime = Duration::from_millis(status.uptime_milliseconds);
                self.first_uptime.get_or_init(|| (Instant::now(), uptime));
            }
            if let Some(sender) = self.requests.lock().reply_senders.remove(&tag) {
                let _ = sender.send((reply, payload));
            }
        }
    }
}
