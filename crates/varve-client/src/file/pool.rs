//! A client's connections to all data servers: reconnection, retries and placement.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, join_all};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::Instant;
use varve_net::{ConnectError, Connection, Purpose, ServerAddress, TlsStream};
use varve_proto::{ClientId, DataError, DataLayout, DataRequest, DataServerStatus, Errno};

use super::connection::{DataConnection, RequestFailure};
use crate::{ClientOptions, Connector, Error};

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// Bound on the wait for a silent server when all are asked.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Bound on the wait for a connected server's current status. A slower one is reported as it was.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);
/// Age at which the list of data servers is read again, so that new files use added servers.
const SERVER_LIST_LIFETIME: Duration = Duration::from_secs(10);

/// When a call gives up. `None` is never.
pub(super) type Deadline = Option<Instant>;

pub(super) async fn sleep_until_deadline(deadline: Deadline) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}

#[derive(Clone)]
enum Link {
    /// The first attempt, which began at this time, has not ended.
    Connecting(Instant),
    Up(Arc<DataConnection>),
    Down {
        since: Instant,
        reason: Arc<str>,
        is_misconfigured: bool,
    },
}

struct Server {
    link: watch::Receiver<Link>,
    /// Dropping it ends the connection.
    _task: RemoteHandle<()>,
}

pub(super) struct DataPool {
    pub(super) connector: Connector,
    pub(super) runtime: Handle,
    pub(super) holder: ClientId,
    options: ClientOptions,
    /// Indexed by server. A server is connected from the first call that needs it.
    servers: Mutex<Vec<Option<Server>>>,
    random: Mutex<fastrand::Rng>,
}

impl DataPool {
    pub(super) fn new(connector: Connector, options: ClientOptions, holder: ClientId) -> Self {
        let random = Mutex::new(fastrand::Rng::with_seed(holder.0));
        let (runtime, servers) = (Handle::current(), Mutex::default());
        Self { connector, runtime, holder, options, servers, random }
    }

    pub(super) fn get_server_count(&self) -> u16 {
        self.connector.get_server_table().get_config().data_servers.len() as u16
    }

    pub(super) fn add_jitter(&self, delay: Duration) -> Duration {
        delay.mul_f32(0.5 + self.random.lock().f32())
    }

    fn get_link(&self, server: u16) -> watch::Receiver<Link> {
        let (mut servers, index) = (self.servers.lock(), usize::from(server));
        if servers.len() <= index {
            servers.resize_with(index + 1, || None);
        }
        let start_server = || {
            let (sender, link) = watch::channel(Link::Connecting(Instant::now()));
            let keeper = LinkKeeper {
                connector: self.connector.clone(),
                holder: self.holder,
                server,
                // Heartbeats come each second, also from a server whose disk is slow.
                silence_timeout: self.options.silence_timeout + Duration::from_secs(2),
                link: sender,
            };
            let (task, handle) = keeper.maintain_link().remote_handle();
            self.connector.data_runtime.as_ref().unwrap_or(&self.runtime).spawn(task);
            Server { link, _task: handle }
        };
        servers[index].get_or_insert_with(start_server).link.clone()
    }

    /// Returns why `server` is not connected, if it is not.
    pub(super) fn get_link_error(&self, server: u16) -> Option<Error> {
        convert_link(server, &self.get_link(server).borrow()).err()
    }

    /// Runs `exchange` on a connection to `server`, and again from its start on each new
    /// connection, until it ends or the deadline passes.
    pub(super) async fn run_exchange<T, Exchange>(
        &self,
        server: u16,
        deadline: Deadline,
        exchange: impl Fn(Arc<DataConnection>) -> Exchange,
    ) -> Result<Result<T, DataError>, Error>
    where
        Exchange: Future<Output = Result<T, RequestFailure>>,
    {
        let mut link = self.get_link(server);
        let retry_exchange = async {
            loop {
                let mut failure_time = None;
                let current = link.borrow_and_update().clone();
                match current {
                    Link::Connecting(_) => {}
                    Link::Up(connection) => match exchange(connection).await {
                        Ok(output) => return Some(Ok(output)),
                        Err(RequestFailure::Refused(refusal)) => return Some(Err(refusal)),
                        Err(RequestFailure::Disconnected) => {}
                    },
                    Link::Down { is_misconfigured: true, .. } => return None,
                    Link::Down { since, .. } => {
                        failure_time = self.options.unreachable_timeout.map(|limit| since + limit);
                    }
                }
                tokio::select! {
                    biased;
                    result = link.changed() => result.ok()?,
                    () = sleep_until_deadline(failure_time) => return None,
                }
            }
        };
        let result = tokio::select! {
            biased;
            result = retry_exchange => result,
            () = sleep_until_deadline(deadline) => None,
        };
        result.ok_or_else(|| self.get_link_error(server).unwrap_or_else(|| create_timeout(server)))
    }

    /// Sends one request without a payload.
    pub(super) async fn send_request(
        &self,
        server: u16,
        deadline: Deadline,
        request: &DataRequest,
    ) -> Result<Result<(varve_proto::DataOutput, bytes::Bytes), DataError>, Error> {
        let send = |connection: Arc<DataConnection>| async move {
            connection.send_request(request, Vec::new()).await
        };
        self.run_exchange(server, deadline, send).await
    }

    /// Returns each server's latest status. Waits only for first connection attempts.
    pub(super) async fn get_statuses(&self) -> Vec<Result<DataServerStatus, Error>> {
        let get_status = |server| async move {
            let mut link = self.get_link(server);
            let current = link.borrow_and_update().clone();
            if let Link::Connecting(start) = current {
                let _ = tokio::time::timeout_at(start + PROBE_TIMEOUT, link.changed()).await;
            }
            convert_link(server, &link.borrow())
        };
        self.connector.get_server_table().start_refresh(SERVER_LIST_LIFETIME);
        join_all((0..self.get_server_count()).map(get_status)).await
    }

    /// As [`Self::get_statuses`], but asks the connected servers first: a heartbeat may be a second
    /// old, and a disk can fill up or be emptied in less.
    pub(super) async fn fetch_statuses(&self) -> Vec<Result<DataServerStatus, Error>> {
        self.refresh_statuses(REFRESH_TIMEOUT).await;
        self.get_statuses().await
    }

    /// Asks the connected servers for their status. Returns one that exceeded `timeout`, if any.
    async fn refresh_statuses(&self, timeout: Duration) -> Option<u16> {
        let refresh_status = |server| async move {
            let Link::Up(connection) = self.get_link(server).borrow().clone() else { return None };
            let reply = connection.send_request(&DataRequest::GetStatus, Vec::new());
            tokio::time::timeout(timeout, reply).await.is_err().then_some(server)
        };
        join_all((0..self.get_server_count()).map(refresh_status))
            .await
            .into_iter()
            .flatten()
            .next()
    }

    /// Chooses among the connected servers that have space, from a random first one. Gives `ENOSPC`
    /// only from current statuses.
    pub(super) async fn choose_layout(&self) -> Result<DataLayout, Error> {
        if let Ok(layout) = self.select_stripes(self.get_statuses().await) {
            return Ok(layout);
        }
        let silent_server = self.refresh_statuses(PROBE_TIMEOUT).await;
        let result = self.select_stripes(self.get_statuses().await);
        result.map_err(|error| silent_server.map_or(error, create_timeout))
    }

    fn select_stripes(
        &self,
        statuses: Vec<Result<DataServerStatus, Error>>,
    ) -> Result<DataLayout, Error> {
        let mut servers = Vec::new();
        let mut error = Errno::ENOSPC.into();
        for (server, status) in (0..).zip(statuses) {
            match status {
                Ok(status) => servers.push((server, status)),
                Err(cause) => error = cause,
            }
        }
        let layout = DataLayout::select_stripes(&servers, self.random.lock().u64(..));
        if layout.is_empty() { Err(error) } else { Ok(layout) }
    }
}

pub(super) fn create_timeout(server: u16) -> Error {
    Error::DataUnavailable { server, cause: crate::Cause::Timeout }
}

/// Returns the error for a refusal that a retry cannot cure.
pub(super) fn convert_refusal(server: u16, refusal: DataError) -> Error {
    match refusal {
        DataError::NoSpace => Errno::ENOSPC.into(),
        refusal => Error::Rejected(format!("data server {server}: {refusal}").into()),
    }
}

fn convert_link(server: u16, link: &Link) -> Result<DataServerStatus, Error> {
    match link {
        Link::Connecting(_) => Err(create_timeout(server)),
        Link::Up(connection) => Ok(connection.get_status()),
        Link::Down { reason, is_misconfigured: true, .. } => {
            Err(Error::Rejected(format!("data server {server}: {reason}").into()))
        }
        Link::Down { reason, .. } => {
            Err(Error::DataUnavailable { server, cause: crate::Cause::Unreachable(reason.clone()) })
        }
    }
}

/// The task that keeps one server connected.
struct LinkKeeper {
    connector: Connector,
    holder: ClientId,
    server: u16,
    silence_timeout: Duration,
    link: watch::Sender<Link>,
}

impl LinkKeeper {
    async fn maintain_link(self) {
        let (mut since, mut delay) = (Instant::now(), MIN_RECONNECT_DELAY);
        for generation in 1.. {
            let error = match self.connect_server(since).await {
                Ok(connection) => self.run_connection(connection.stream, generation).await,
                Err(error) => error,
            };
            if matches!(*self.link.borrow(), Link::Up(_)) {
                (since, delay) = (Instant::now(), MIN_RECONNECT_DELAY);
            }
            self.report_link_down(since, &error);
            tokio::time::sleep(delay).await;
            delay = (2 * delay).min(MAX_RECONNECT_DELAY);
        }
    }

    fn report_link_down(&self, since: Instant, error: &ConnectError) {
        let config = self.connector.get_server_table().get_config();
        let entry = config.get_server(ServerAddress::from_data_index(self.server));
        let address = entry.map_or("unknown address", |entry| &entry.address);
        let reason = format!("{address}: {error}").into();
        tracing::debug!(server = self.server, %reason, "data connection is down");
        let is_misconfigured = error.is_misconfiguration();
        self.link.send_replace(Link::Down { since, reason, is_misconfigured });
    }

    /// After `silence_timeout`, calls see the link as down from `since`, but the handshake
    /// continues: a new one would add to the load that delays it.
    async fn connect_server(&self, since: Instant) -> Result<Connection, ConnectError> {
        let (table, timeout) = (self.connector.get_server_table(), self.silence_timeout);
        let server = ServerAddress::from_data_index(self.server);
        let mut handshake = pin!(table.connect_server(server, Purpose::Data, timeout));
        if let Ok(result) = tokio::time::timeout(timeout, &mut handshake).await {
            return result;
        }
        self.report_link_down(since, &io::Error::from(io::ErrorKind::TimedOut).into());
        handshake.await
    }

    async fn run_connection(&self, stream: TlsStream, generation: u64) -> ConnectError {
        let (connection, transfer_frames) = DataConnection::new(stream, self.silence_timeout);
        let attach_connection = async {
            let request = DataRequest::Attach { holder: self.holder, generation };
            if connection.send_request(&request, Vec::new()).await.is_ok() {
                self.link.send_replace(Link::Up(connection.clone()));
            }
            std::future::pending().await
        };
        let error = tokio::select! {
            error = transfer_frames => error,
            error = attach_connection => error,
        };
        connection.close_connection();
        ConnectError::Io(error)
    }
}
