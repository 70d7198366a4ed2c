//! One user's share of the mount's memory, and of the shards' slots and snapshots.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use varve_client::proxy::{MAX_CALL_COUNT, ProxyCall};
use varve_client::{Client, ClientOptions, Connector, Error, Request};
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{Change, Credentials, Query, RequestId, ShardId};

const MAX_CONNECTION_COUNT: usize = 512;
const MAX_FILE_COUNT: usize = 1 << 16;
/// Bytes of reads and writes in progress. A call counts as at least `MIN_FILE_CALL_BYTES`.
const MAX_TRANSFER_BYTES: usize = 256 << 20;
const MIN_FILE_CALL_BYTES: usize = 16 << 10;
/// A call whose reply can exceed `SMALL_CALL_BYTES` counts as this many.
const LARGE_REPLY_WEIGHT: u32 = 32;
/// A call counts once for each this many bytes of its request.
const SMALL_CALL_BYTES: usize = 2048;
/// Replies that processes have not read, as while they are stopped. Further ones count as calls.
const MAX_UNREAD_BYTES: usize = 256 << 20;
const REPLY_OVERHEAD_BYTES: usize = 128;
/// Further snapshots are released at once, and their readers take new ones.
const MAX_SNAPSHOT_COUNT: usize = 1024;
/// Unacknowledged saved requests in one `SESSION_DURATION`.
const MAX_SAVED_REQUEST_COUNT: usize = 1 << 16;
/// A session in use never expires, and keeps each unacknowledged result. So it is used this long.
const SESSION_DURATION: Duration = Duration::from_secs(600);

pub(crate) struct UserLimits {
    pub(crate) connection_permits: Arc<Semaphore>,
    pub(crate) snapshot_permits: Semaphore,
    pub(crate) file_permits: Semaphore,
    transfer_permits: Semaphore,
    unread_permits: Semaphore,
    /// Indexed by shard.
    call_permits: [Semaphore; MAX_SHARD_COUNT],
    sessions: Mutex<Option<Arc<RequestSessions>>>,
}

/// The sessions in which a user's saved requests get their IDs.
struct RequestSessions {
    client: Client,
    start_time: Instant,
    permits: Arc<Semaphore>,
    requests: Mutex<FxHashMap<(ShardId, RequestId), OwnedSemaphorePermit>>,
}

impl Default for UserLimits {
    fn default() -> Self {
        Self {
            connection_permits: Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)),
            snapshot_permits: Semaphore::new(MAX_SNAPSHOT_COUNT),
            file_permits: Semaphore::new(MAX_FILE_COUNT),
            transfer_permits: Semaphore::new(MAX_TRANSFER_BYTES),
            unread_permits: Semaphore::new(MAX_UNREAD_BYTES),
            call_permits: std::array::from_fn(|_| Semaphore::new(MAX_CALL_COUNT)),
            sessions: Mutex::default(),
        }
    }
}

impl UserLimits {
    pub(crate) fn has_connection(&self) -> bool {
        self.connection_permits.available_permits() < MAX_CONNECTION_COUNT
    }

    /// Returns `None` if the user has too many calls in progress on the shard of `call`.
    pub(crate) fn admit_call(
        &self,
        call: &ProxyCall,
        request_bytes: usize,
    ) -> Option<SemaphorePermit<'_>> {
        use Query::{GetXattr, ListXattrs, OpenListing, ReadListing};
        if let ProxyCall::File { call, .. } = call {
            let byte_count = call.get_byte_count().max(MIN_FILE_CALL_BYTES);
            return self.transfer_permits.try_acquire_many(byte_count as u32).ok();
        }
        let has_large_reply = matches!(
            call,
            ProxyCall::Query(
                GetXattr { .. } | ListXattrs { .. } | OpenListing { .. } | ReadListing { .. }
            )
        );
        let request_weight = request_bytes.div_ceil(SMALL_CALL_BYTES) as u32;
        let weight = request_weight.max(if has_large_reply { LARGE_REPLY_WEIGHT } else { 1 });
        self.call_permits.get(call.get_shard().to_index())?.try_acquire_many(weight).ok()
    }

    /// Returns the permit that a finished call holds until its reply of `reply_bytes` is sent.
    pub(crate) fn exchange_call_permit<'a>(
        &'a self,
        call_permit: SemaphorePermit<'a>,
        reply_bytes: usize,
    ) -> SemaphorePermit<'a> {
        let byte_count = u32::try_from(reply_bytes + REPLY_OVERHEAD_BYTES).unwrap_or(u32::MAX);
        self.unread_permits.try_acquire_many(byte_count).unwrap_or(call_permit)
    }

    pub(crate) async fn prepare_request(
        &self,
        connector: &Connector,
        credentials: Credentials,
        timeout: Option<Duration>,
        change: Change,
    ) -> Result<Request, Error> {
        let sessions = self.select_sessions(connector);
        let permit = sessions.permits.clone().try_acquire_owned().map_err(|_| {
            Error::Rejected(
                format!("this user has {MAX_SAVED_REQUEST_COUNT} unacknowledged saved requests")
                    .into(),
            )
        })?;
        let client = sessions.client.with_credentials(credentials).with_timeout(timeout);
        let request = client.prepare_request(change).await?;
        sessions.requests.lock().insert((request.change.get_coordinator(), request.id), permit);
        Ok(request)
    }

    pub(crate) async fn acknowledge_request(
        &self,
        connector: &Connector,
        timeout: Option<Duration>,
        request: &Request,
    ) -> Result<(), Error> {
        let sessions = self.select_sessions(connector);
        sessions.client.with_timeout(timeout).acknowledge_request(request).await?;
        sessions.requests.lock().remove(&(request.change.get_coordinator(), request.id));
        Ok(())
    }

    fn select_sessions(&self, connector: &Connector) -> Arc<RequestSessions> {
        let create_sessions = || {
            Arc::new(RequestSessions {
                client: connector
                    .create_client(ClientOptions { cache_capacity: 0, ..Default::default() }),
                start_time: Instant::now(),
                permits: Arc::new(Semaphore::new(MAX_SAVED_REQUEST_COUNT)),
                requests: Mutex::default(),
            })
        };
        self.sessions.lock().get_or_insert_with(create_sessions).clone()
    }

    /// Stops using sessions that are older than `SESSION_DURATION`. Returns whether any remain.
    pub(crate) fn retire_sessions(&self) -> bool {
        let mut sessions = self.sessions.lock();
        sessions.take_if(|sessions| sessions.start_time.elapsed() >= SESSION_DURATION);
        sessions.is_some()
    }
}
