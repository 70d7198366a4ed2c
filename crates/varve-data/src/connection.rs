//! Serves one client connection: reads requests, runs them on blocking threads, writes replies.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::io::AsyncRead;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use varve_net::{
    BulkFrame, ListFollower, Role, TlsStream, get_file_reserve, get_peer_role, read_bulk_frame,
    write_bulk_frames,
};
use varve_objects::Store;
use varve_proto::{
    DataOutput, DataReply, DataRequest, DataServerStatus, HEARTBEAT_TAG, MAX_DATA_PAYLOAD_BYTES,
    STRIPE_UNIT_BYTES,
};

use crate::disk::LocalDisk;
use crate::settings::SettingsFile;
use crate::watchdog::DiskWatchdog;

/// Bound on the requests and unsent replies of one connection.
const CONNECTION_BUFFER_BYTES: usize = 16 << 20;
/// Bound on the payloads of all running writes. Replies do not count, so a client that stops
/// reading cannot exhaust it.
const WRITE_BUFFER_BYTES: usize = 512 << 20;
/// What a request counts as at least, which bounds the threads that one connection occupies.
const MIN_REQUEST_BYTES: usize = 64 << 10;
/// The files that one request may have open at a time.
const REQUEST_DESCRIPTOR_COUNT: u64 = 3;
const MAX_UNSENT_STATUS_COUNT: usize = 64;
const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
/// Clients send a request at least every 20 s, so an unresponsive one is gone.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A server that reaches no metadata server for this long ends the connection, so that its client uses
/// another copy.
const ACCESS_LIST_TIMEOUT: Duration = Duration::from_secs(3);

/// Each reply holds a permit until it is written, which bounds the queue.
type ReplySender = mpsc::UnboundedSender<BulkFrame<OwnedSemaphorePermit>>;

/// What all connections share.
pub(crate) struct Service {
    pub store: Store<LocalDisk>,
    pub watchdog: DiskWatchdog,
    pub(crate) settings: SettingsFile,
    start_time: Instant,
    write_buffers: Arc<Semaphore>,
    /// Bounds the running requests, so that the objects that they open leave half of the descriptors
    /// that connections cannot take to the journal and the index.
    request_slots: Arc<Semaphore>,
}

impl Service {
    pub(crate) fn new(store: Store<LocalDisk>, settings: SettingsFile) -> Self {
        let write_buffers = Arc::new(Semaphore::new(WRITE_BUFFER_BYTES));
        let slot_count = (get_file_reserve() / REQUEST_DESCRIPTOR_COUNT).min(u32::MAX.into());
        Self {
            request_slots: Arc::new(Semaphore::new(slot_count as usize)),
            store,
            watchdog: DiskWatchdog::default(),
            settings,
            start_time: Instant::now(),
            write_buffers,
        }
    }

    pub(crate) fn get_status(&self) -> DataServerStatus {
        self.complete_status(self.store.get_status(self.start_time.elapsed()))
    }

    /// Adds what the store does not know to its `status`.
    fn complete_status(&self, mut status: DataServerStatus) -> DataServerStatus {
        status.is_stalled = self.watchdog.is_disk_stalled(status.is_stalled);
        self.settings.complete_status(status)
    }

    pub(crate) async fn serve_connection(
        self: Arc<Self>,
        stream: &mut TlsStream,
        follower: &ListFollower<Self>,
    ) -> io::Result<()> {
        let role = get_peer_role(stream.get_ref().1);
        let (reader, writer) = tokio::io::split(stream);
        // Servers are never evicted, so their repairs do not depend on the access list.
        let reader = RequestReader { reader, follower: (role == Role::Client).then_some(follower) };
        let (replies, reply_receiver) = mpsc::unbounded_channel();
        let status_slots = Arc::new(Semaphore::new(MAX_UNSENT_STATUS_COUNT));
        tokio::select! {
            result = self.clone().read_requests(reader, role, &status_slots, &replies) => result,
            result = write_bulk_frames(writer, reply_receiver) => result,
            result = self.send_heartbeats(&status_slots, &replies) => result,
        }
    }

    /// Lets the client tell a slow disk from a dead server. A hung disk is reported at once.
    async fn send_heartbeats(
        &self,
        slots: &Arc<Semaphore>,
        replies: &ReplySender,
    ) -> io::Result<()> {
        let mut disk_changes = self.watchdog.subscribe_to_changes();
        loop {
            let _ = tokio::time::timeout(HEARTBEAT_PERIOD, disk_changes.changed()).await;
            self.send_status(HEARTBEAT_TAG, slots, replies).await?;
        }
    }

    async fn send_status(
        &self,
        tag: u64,
        slots: &Arc<Semaphore>,
        replies: &ReplySender,
    ) -> io::Result<()> {
        let slot = tokio::time::timeout(IDLE_TIMEOUT, acquire_permits(slots, 1)).await?;
        let reply: DataReply = Ok(DataOutput::Status(self.get_status()));
        let _ = replies.send(BulkFrame::new(tag, &reply, Vec::new(), slot));
        Ok(())
    }

    async fn read_requests(
        self: Arc<Self>,
        mut reader: RequestReader<'_, impl AsyncRead + Unpin>,
        role: Role,
        status_slots: &Arc<Semaphore>,
        replies: &ReplySender,
    ) -> io::Result<()> {
        let (tag, DataRequest::Attach { holder, generation }, _) = reader.read_request().await?
        else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "expected an Attach request"));
        };
        let service = self.clone();
        let attach_client = move || Arc::new(service.store.attach_client(holder, generation));
        let session = tokio::task::spawn_blocking(attach_client).await?;
        self.send_status(tag, status_slots, replies).await?;

        let buffers = Arc::new(Semaphore::new(CONNECTION_BUFFER_BYTES));
        loop {
            let (tag, request, payload) = reader.read_request().await?;
            let Some(payload) = session.resolve_payload(tag, &request, payload) else { continue };
            let byte_count = match request {
                // It must not queue behind requests that wait for the disk.
                DataRequest::GetStatus => {
                    self.send_status(tag, status_slots, replies).await?;
                    continue;
                }
                DataRequest::ExchangeSettings(ref settings) => {
                    let reply = tokio::task::block_in_place(|| {
                        self.settings.exchange_settings(settings, role)
                    });
                    let slot = tokio::time::timeout(IDLE_TIMEOUT, acquire_permits(status_slots, 1))
                        .await?;
                    let _ = replies.send(BulkFrame::new(tag, &reply, Vec::new(), slot));
                    continue;
                }
                DataRequest::Read { range, .. } => range.length as usize,
                DataRequest::ReadUnit { .. }
                | DataRequest::ReadStaleUnit { .. }
                | DataRequest::Clone { .. }
                | DataRequest::VerifyUnit { .. } => STRIPE_UNIT_BYTES as usize,
                DataRequest::List { .. } | DataRequest::Inspect { .. } => MAX_DATA_PAYLOAD_BYTES,
                _ => payload.len(),
            };
            let buffer = acquire_permits(&buffers, byte_count.max(MIN_REQUEST_BYTES));
            let buffer = tokio::time::timeout(IDLE_TIMEOUT, buffer).await?;
            let write_buffer = acquire_permits(&self.write_buffers, payload.len()).await;
            let request_slot = acquire_permits(&self.request_slots, 1).await;
            let running_request = self.watchdog.register_request(&request);
            let service = self.clone();
            let session = session.clone();
            let replies = replies.clone();
            tokio::task::spawn_blocking(move || {
                let _request_slot = request_slot;
                let uptime = service.start_time.elapsed();
                // The permit of the final reply, which follows it, bounds the queue for both.
                let send_output = |tag, output| {
                    let permit = buffer.semaphore().clone().try_acquire_many_owned(0);
                    let permit = permit.expect("the semaphore is never closed");
                    let _ = replies.send(BulkFrame::new(
                        tag,
                        &DataReply::Ok(output),
                        Vec::new(),
                        permit,
                    ));
                };
                let response = service.store.execute_request(
                    &session,
                    &request,
                    &payload,
                    uptime,
                    &send_output,
                );
                drop(payload);
                running_request.finish_reads();
                let Some(mut response) = response else { return };
                if let Ok(DataOutput::Status(status)) = &mut response.reply {
                    *status = service.complete_status(*status);
                }
                let frame = BulkFrame::new(tag, &response.reply, vec![response.payload], buffer);
                service.store.call_when_durable(response.position, move || {
                    // Until now, the journal's batch held a copy of the payload.
                    drop(write_buffer);
                    drop(running_request);
                    let _ = replies.send(frame);
                });
            });
        }
    }
}

struct RequestReader<'a, R> {
    reader: R,
    follower: Option<&'a ListFollower<Service>>,
}

impl<R: AsyncRead + Unpin> RequestReader<'_, R> {
    /// Returns the next request, once the server knows whether its client is evicted.
    async fn read_request(&mut self) -> io::Result<(u64, DataRequest, Bytes)> {
        let request =
            tokio::time::timeout(IDLE_TIMEOUT, read_bulk_frame(&mut self.reader)).await??;
        if let Some(follower) = self.follower.filter(|follower| !follower.is_current()) {
            tokio::time::timeout(ACCESS_LIST_TIMEOUT, follower.wait_until_current()).await?;
        }
        Ok(request)
    }
}

async fn acquire_permits(semaphore: &Arc<Semaphore>, count: usize) -> OwnedSemaphorePermit {
    let count = count.min(MAX_DATA_PAYLOAD_BYTES) as u32;
    semaphore.clone().acquire_many_owned(count).await.expect("the semaphore is never closed")
}
