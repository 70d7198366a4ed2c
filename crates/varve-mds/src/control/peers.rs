//! Keeps one connection to each peer for each [`PeerTraffic`].
//!
//! Only the server with the higher index dials, so two connections never compete. While the other
//! one has no connection, it sends a *connection request*: a handshake that it closes at once,
//! upon which the first dials without waiting for its retry timer.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{sleep, timeout};
use varve_net::{
    ConnectError, Connection, HANDSHAKE_TIMEOUT, Hello, NetworkPath, Purpose, ServerIdentity,
    set_connection_timeout,
};
use varve_proto::{MetadataServerId, MetadataServerSet, PeerTraffic};

use super::Control;
use crate::event_loop::TlsSocket;
use crate::inbox::Event;

/// A peer that acknowledges no packet for this many lease terms is disconnected. Otherwise TCP's
/// exponential backoff would prolong a partition after it has healed.
const TIMEOUT_TERM_COUNT: u32 = 3;
const TCP_CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const DIAL_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// A request that arrives this soon after a connection was established crossed that connection.
const REQUEST_OVERLAP: Duration = Duration::from_millis(400);

#[derive(Default)]
struct ConnectionState {
    /// Signalled by a connection request from a peer with a lower index.
    request: Notify,
    /// Count of open connections from a peer with a higher index.
    connection_count: watch::Sender<usize>,
}

#[derive(Default)]
pub(super) struct PeerLink {
    connections: [ConnectionState; PeerTraffic::ALL.len()],
    /// When the first TCP connection to the peer was attempted.
    first_attempt_time: OnceLock<Instant>,
    /// Whether there has been a TCP connection in either direction.
    has_answered: AtomicBool,
    path: watch::Sender<NetworkPath>,
}

impl PeerLink {
    fn is_absent(&self, timeout: Duration) -> bool {
        self.first_attempt_time.get().is_some_and(|time| time.elapsed() >= timeout)
            && !self.has_answered.load(Relaxed)
    }
}

impl Control {
    /// Starts one task for each peer, including those that are added later.
    pub(super) async fn start_peer_tasks(self: Arc<Self>) {
        let mut config = self.servers.watch_config();
        let mut started_count = 0;
        loop {
            let latest = config.borrow_and_update().clone();
            let server_count = latest.metadata_servers.len();
            let domains = latest.metadata_servers.iter().map(|entry| entry.failure_domain.clone());
            self.inbox.push_event(Event::Servers { failure_domains: domains.collect() });
            let remote_servers = latest.list_remote_servers(self.server);
            self.inbox.push_event(Event::CallHost(Box::new(move |host| {
                host.set_remote_servers(remote_servers)
            })));
            for peer in (started_count..server_count).map(|index| MetadataServerId(index as u8)) {
                for traffic in PeerTraffic::ALL {
                    if peer < self.server {
                        tokio::spawn(self.clone().maintain_connection(peer, traffic));
                    } else if peer > self.server {
                        tokio::spawn(self.clone().request_connections(peer, traffic));
                    }
                }
            }
            started_count = server_count;
            config.changed().await.expect("the table outlives this task");
        }
    }

    /// Returns the peers that have never answered, although attempts began `timeout` ago.
    pub(super) fn list_absent_peers(&self, timeout: Duration) -> MetadataServerSet {
        let is_absent = |peer: &MetadataServerId| self.links[peer.to_index()].is_absent(timeout);
        MetadataServerSet::from_count(self.links.len()).iter().filter(is_absent).collect()
    }

    pub(super) async fn accept_peer(
        &self,
        peer: MetadataServerId,
        traffic: PeerTraffic,
        connection: Connection,
    ) -> Result<()> {
        let link = &self.links[peer.to_index()];
        link.has_answered.store(true, Relaxed);
        let state = &link.connections[traffic as usize];
        if peer < self.server {
            state.request.notify_one();
        } else {
            let lifetime = self.transfer_connection(peer, traffic, connection)?;
            state.connection_count.send_modify(|count| *count += 1);
            let _ = lifetime.await;
            state.connection_count.send_modify(|count| *count -= 1);
        }
        Ok(())
    }

    pub(super) fn get_peer_path(&self, peer: MetadataServerId) -> &watch::Sender<NetworkPath> {
        &self.links[peer.to_index()].path
    }

    fn get_peer_timeout(&self) -> Duration {
        self.servers.get_file_config().get_lease_term() * TIMEOUT_TERM_COUNT
    }

    /// Passes `connection` to the event loop. The result completes when the connection ends.
    fn transfer_connection(
        &self,
        peer: MetadataServerId,
        traffic: PeerTraffic,
        connection: Connection,
    ) -> io::Result<oneshot::Receiver<()>> {
        set_connection_timeout(connection.stream.get_ref().0, self.get_peer_timeout())?;
        let socket = TlsSocket::from_connection(connection)?;
        let (lifetime, receiver) = oneshot::channel();
        self.inbox.push_event(Event::PeerConnected { peer, traffic, socket, lifetime });
        Ok(receiver)
    }

    async fn maintain_connection(self: Arc<Self>, peer: MetadataServerId, traffic: PeerTraffic) {
        let request = &self.links[peer.to_index()].connections[traffic as usize].request;
        let mut last_cause = String::new();
        loop {
            let retry_timer = sleep(DIAL_INTERVAL);
            let mut paths = self.get_peer_path(peer).subscribe();
            let socket = tokio::select! {
                socket = self.connect_socket(peer) => socket,
                // The peer is up now, but the pending SYN may have been lost.
                () = request.notified() => self.connect_socket(peer).await,
            };
            let connection = tokio::select! {
                connection = self.perform_handshake(peer, traffic, socket) => connection,
                _ = paths.changed() => continue,
            };
            match connection
                .and_then(|connection| Ok(self.transfer_connection(peer, traffic, connection)?))
            {
                Ok(lifetime) => {
                    last_cause.clear();
                    let connect_time = Instant::now();
                    // A later request means that the peer lost the connection without closing it.
                    let wait_for_request = async {
                        while connect_time.elapsed() < REQUEST_OVERLAP {
                            request.notified().await;
                        }
                    };
                    tokio::select! {
                        _ = lifetime => {}
                        () = wait_for_request => {}
                        _ = paths.changed() => {}
                    }
                }
                Err(error) => report_failure(peer, &error, &mut last_cause),
            }
            tokio::select! { () = retry_timer => {}, () = request.notified() => {} }
        }
    }

    async fn request_connections(self: Arc<Self>, peer: MetadataServerId, traffic: PeerTraffic) {
        let mut connection_count =
            self.links[peer.to_index()].connections[traffic as usize].connection_count.subscribe();
        let mut last_cause = String::new();
        loop {
            let send_request = async {
                self.perform_handshake(peer, traffic, self.connect_socket(peer).await).await
            };
            tokio::select! {
                biased;
                _ = connection_count.wait_for(|&count| count > 0) => last_cause.clear(),
                result = send_request => if let Err(error) = result {
                    report_failure(peer, &error, &mut last_cause);
                },
            }
            drop(connection_count.wait_for(|&count| count == 0).await);
            sleep(REQUEST_INTERVAL).await;
        }
    }

    async fn connect_socket(&self, peer: MetadataServerId) -> io::Result<TcpStream> {
        // A lost peer may have been replaced at another address.
        let servers = self.servers.clone();
        tokio::spawn(async move { servers.reload_addresses().await });
        let link = &self.links[peer.to_index()];
        link.first_attempt_time.get_or_init(Instant::now);
        let path = *link.path.borrow();
        let attempt = self.servers.connect_socket(peer.into(), path);
        let socket = timeout(TCP_CONNECT_TIMEOUT, attempt).await??;
        link.has_answered.store(true, Relaxed);
        set_connection_timeout(&socket, self.get_peer_timeout())?;
        Ok(socket)
    }

    async fn perform_handshake(
        &self,
        peer: MetadataServerId,
        traffic: PeerTraffic,
        socket: io::Result<TcpStream>,
    ) -> Result<Connection, ConnectError> {
        let expected = ServerIdentity::new(self.servers.get_file_config(), peer);
        let hello = Hello { expected, purpose: Purpose::Peer(self.server, traffic) };
        let handshake =
            Connection::start_connection(socket?, self.servers.get_credentials(), hello);
        let mut connection =
            timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)??;
        let protocol = (connection.wire_version, hello.purpose);
        self.access.admit_connection(&mut connection, protocol, None)?;
        Ok(connection)
    }
}

/// Logs a configuration error once. A peer that is merely down shows in the status and metrics.
fn report_failure(peer: MetadataServerId, error: &ConnectError, last_cause: &mut String) {
    let cause = error.to_string();
    if error.is_misconfiguration() && cause != *last_cause {
        tracing::error!(%peer, %cause, "cannot connect to peer");
        *last_cause = cause;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_is_absent_only_after_a_whole_timeout_without_an_answer() {
        let link = PeerLink::default();
        assert!(!link.is_absent(Duration::ZERO));
        link.first_attempt_time.get_or_init(Instant::now);
        assert!(link.is_absent(Duration::ZERO));
        assert!(!link.is_absent(Duration::MAX));
        link.has_answered.store(true, Relaxed);
        assert!(!link.is_absent(Duration::ZERO));
    }
}
