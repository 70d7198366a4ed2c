//! Serves one client connection: reads requests, runs them on blocking threads, writes replies.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::AsyncRead;
use tokio::sync::{OwnedSemaphorePermit, RwLock, Semaphore, mpsc};
use varve_net::{BulkFrame, TlsStream, read_bulk_frame, write_bulk_frames};
use varve_proto::{
    ClientId, DataOutput, DataReply, DataRequest, HEARTBEAT_TAG, MAX_DATA_PAYLOAD_BYTES,
};

use crate::store::{Store, UnsyncedFiles};

/// Bound on the requests and unsent replies of one connection.
const CONNECTION_BUFFER_BYTES: usize = 16 << 20;
/// Bound on the payloads of all running writes. Replies do not count, so a client that stops
/// reading cannot exhaust it.
const WRITE_BUFFER_BYTES: usize = 512 << 20;
/// What a request counts as at least, which bounds the threads that one connection occupies.
const MIN_REQUEST_BYTES: usize = 64 << 10;
const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
/// Clients send a request at least every 20 s, so a silent one is gone.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// The generation of a client's newest connection. Running requests hold it shared, so a write
/// from a broken connection cannot overwrite what the client sends on the next one.
type Fence = RwLock<u64>;
type ReplySender = mpsc::UnboundedSender<BulkFrame<Option<OwnedSemaphorePermit>>>;

/// What all connections share.
pub(crate) struct Service {
    pub store: Store,
    fences: Mutex<FxHashMap<ClientId, Weak<Fence>>>,
    write_buffers: Arc<Semaphore>,
}

impl Service {
    pub(crate) fn new(store: Store) -> Self {
        let write_buffers = Arc::new(Semaphore::new(WRITE_BUFFER_BYTES));
        Self { store, fences: Mutex::default(), write_buffers }
    }

    pub(crate) async fn serve_connection(self: Arc<Self>, stream: TlsStream) -> io::Result<()> {
        let (reader, writer) = tokio::io::split(stream);
        let (replies, reply_receiver) = mpsc::unbounded_channel();
        tokio::select! {
            result = self.clone().read_requests(reader, replies.clone()) => result,
            result = write_bulk_frames(writer, reply_receiver) => result,
            never = self.send_heartbeats(&replies) => never,
        }
    }

    fn get_fence(&self, holder: ClientId) -> Arc<Fence> {
        let mut fences = self.fences.lock();
        fences.get(&holder).and_then(Weak::upgrade).unwrap_or_else(|| {
            fences.retain(|_, fence| fence.strong_count() > 0);
            let fence = Arc::default();
            fences.insert(holder, Arc::downgrade(&fence));
            fence
        })
    }

    /// Lets the client tell a slow disk from a dead server.
    async fn send_heartbeats(&self, replies: &ReplySender) -> io::Result<()> {
        loop {
            tokio::time::sleep(HEARTBEAT_PERIOD).await;
            self.send_status(HEARTBEAT_TAG, replies);
        }
    }

    fn send_status(&self, tag: u64, replies: &ReplySender) {
        let reply: DataReply = Ok(DataOutput::Status(self.store.get_status()));
        let _ = replies.send(BulkFrame::new(tag, &reply, Vec::new(), None));
    }

    async fn read_requests(
        self: Arc<Self>,
        mut reader: impl AsyncRead + Unpin,
        replies: ReplySender,
    ) -> io::Result<()> {
        let (tag, DataRequest::Attach { holder, generation }, _) =
            read_request(&mut reader).await?
        else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "expected an Attach request"));
        };
        let fence = self.get_fence(holder);
        let mut newest_generation = fence.write().await;
        *newest_generation = generation.max(*newest_generation);
        drop(newest_generation);
        self.send_status(tag, &replies);

        let buffers = Arc::new(Semaphore::new(CONNECTION_BUFFER_BYTES));
        let unsynced_files = Arc::new(UnsyncedFiles::default());
        loop {
            let (tag, request, payload) = read_request(&mut reader).await?;
            let byte_count = match request {
                DataRequest::GetStatus => {
                    self.send_status(tag, &replies);
                    continue;
                }
                DataRequest::Read { range, .. } => range.length as usize,
                DataRequest::List { .. } => MAX_DATA_PAYLOAD_BYTES,
                _ => payload.len(),
            };
            let buffer = acquire_bytes(&buffers, byte_count.max(MIN_REQUEST_BYTES));
            let buffer = tokio::time::timeout(IDLE_TIMEOUT, buffer).await?;
            let write_buffer = acquire_bytes(&self.write_buffers, payload.len()).await;
            let newest_generation = fence.clone().read_owned().await;
            if *newest_generation != generation {
                return Ok(());
            }
            let (service, files, replies) = (self.clone(), unsynced_files.clone(), replies.clone());
            tokio::task::spawn_blocking(move || {
                let result = service.store.execute_request(&request, &payload, &files);
                drop((newest_generation, write_buffer, payload));
                let Some((reply, payload)) = result else { return };
                let frame = BulkFrame::new(tag, &reply, vec![payload.into()], Some(buffer));
                let send_reply = move || drop(replies.send(frame));
                match Store::is_commit_required(&request) {
                    true => service.store.call_when_durable(send_reply),
                    false => send_reply(),
                }
            });
        }
    }
}

async fn read_request(
    reader: &mut (impl AsyncRead + Unpin),
) -> io::Result<(u64, DataRequest, Bytes)> {
    tokio::time::timeout(IDLE_TIMEOUT, read_bulk_frame(reader)).await?
}

async fn acquire_bytes(semaphore: &Arc<Semaphore>, byte_count: usize) -> OwnedSemaphorePermit {
    let permit_count = byte_count.min(MAX_DATA_PAYLOAD_BYTES) as u32;
    semaphore.clone().acquire_many_owned(permit_count).await.expect("the semaphore is never closed")
}
