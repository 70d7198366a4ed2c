//! Finds another [`NetworkPath`] to a server that runs, while this client's connections to it fail.
//!
//! Other nodes would otherwise wait for this client's leases and locks without a bound. A path is
//! adopted only after it has passed a test that the direct one has failed, and is left when the
//! direct one passes again. A client whose connections work makes no test.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use varve_net::{NetworkPath, Role, ServerAddress, ServerKind, ServerTable};
use varve_proto::MetadataServerId;

use crate::engine::Engine;

/// The first test follows an attempt by at least this, so that a failover needs none.
const MIN_CHECK_DELAY: Duration = Duration::from_secs(2);
const MAX_CHECK_DELAY: Duration = Duration::from_secs(8);
const TEST_TIMEOUT: Duration = Duration::from_secs(2);
/// If two established connections end within this time, their large packets may be lost.
const REPEATED_FAILURE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct ServerState {
    path: watch::Sender<NetworkPath>,
    /// An attempt can end after its successor has started.
    connection_count: usize,
    attempt_count: usize,
    last_attempt_end: Option<Instant>,
    last_disconnection: Option<Instant>,
    is_stalling: bool,
    task: Option<AbortOnDropHandle<Option<()>>>,
}

pub(crate) struct PathMonitor {
    servers: Arc<ServerTable>,
    engine: Weak<Engine>,
    states: Mutex<BTreeMap<ServerAddress, ServerState>>,
}

/// One connection, from the start of its attempt until it is dropped.
pub(crate) struct PathUse {
    monitor: Arc<PathMonitor>,
    server: ServerAddress,
    pub(crate) path: NetworkPath,
    is_connected: bool,
}

impl PathMonitor {
    pub(crate) fn new(servers: Arc<ServerTable>, engine: &Arc<Engine>) -> Arc<Self> {
        Arc::new(Self { servers, engine: Arc::downgrade(engine), states: Mutex::default() })
    }

    fn update_state<T>(
        &self,
        server: ServerAddress,
        update: impl FnOnce(&mut ServerState) -> T,
    ) -> T {
        update(self.states.lock().entry(server).or_default())
    }

    fn start_task(self: &Arc<Self>, server: ServerAddress, state: &mut ServerState) {
        state.task.get_or_insert_with(|| {
            AbortOnDropHandle::new(tokio::spawn(monitor_server(Arc::downgrade(self), server)))
        });
    }

    /// Also returns a future that ends with a reason once the connection is to be replaced.
    pub(crate) fn start_attempt(
        self: &Arc<Self>,
        server: ServerAddress,
    ) -> (PathUse, impl Future<Output = io::Error> + use<>) {
        let mut paths = self.update_state(server, |state| {
            state.attempt_count += 1;
            self.start_task(server, state);
            state.path.subscribe()
        });
        let path = *paths.borrow_and_update();
        let path_change = async move {
            let _ = paths.changed().await;
            io::Error::other("the path to the server has changed")
        };
        (PathUse { monitor: self.clone(), server, path, is_connected: false }, path_change)
    }

    /// Returns `None` and ends the task of `server` unless a test is due. Otherwise returns the relay to
    /// test, if a tunnel is permitted.
    fn plan_test(
        &self,
        server: ServerAddress,
        test_index: u64,
    ) -> Option<Option<MetadataServerId>> {
        let is_metadata_server = server.kind == ServerKind::Metadata;
        let is_needed = self.engine.upgrade().is_some_and(|engine| {
            engine.get_active_version() >= 6
                && (!is_metadata_server || engine.is_leader(MetadataServerId(server.index as u8)))
        });
        // The contents of thousands of nodes would saturate the relays' links.
        let may_tunnel =
            is_metadata_server || self.servers.get_credentials().get_role() == Role::Server;
        let path_in_use = self.update_state(server, |state| {
            let (path, is_connected) = (*state.path.borrow(), state.connection_count > 0);
            let is_in_use = state.attempt_count > 0
                || state.last_attempt_end.is_some_and(|time| time.elapsed() < MIN_CHECK_DELAY);
            let is_suspect = std::mem::take(&mut state.is_stalling)
                || path != NetworkPath::Direct
                || (may_tunnel && !is_connected);
            if !(is_needed && is_in_use && is_suspect) {
                state.set_path(server, NetworkPath::Direct);
                state.task = None;
                return None;
            }
            Some(is_connected.then_some(path))
        })?;
        Some(match path_in_use {
            Some(NetworkPath::Tunnel(relay)) => Some(relay),
            _ => {
                let engine = self.engine.upgrade()?;
                let relays = (self.servers.list_metadata_servers())
                    .filter(|&relay| may_tunnel && relay != server)
                    .map(|relay| MetadataServerId(relay.index as u8));
                choose_relay(relays, test_index, |relay| engine.is_leader(relay))
            }
        })
    }
}

/// Prefers a leader, because removed and dead servers lead no shard. Each third test takes the first
/// of `relays` instead, since the client may reach no leader, or know only former ones.
fn choose_relay(
    relays: impl Iterator<Item = MetadataServerId>,
    test_index: u64,
    is_leader: impl Fn(MetadataServerId) -> bool,
) -> Option<MetadataServerId> {
    relays.min_by_key(|&relay| test_index % 3 != 2 && !is_leader(relay))
}

impl ServerState {
    fn set_path(&mut self, server: ServerAddress, path: NetworkPath) {
        if self.path.send_if_modified(|current| std::mem::replace(current, path) != path) {
            match path {
                NetworkPath::Direct => tracing::info!("connecting to {server} {path} again"),
                _ => tracing::warn!("this client reaches {server} {path}"),
            }
        }
    }
}

impl PathUse {
    pub(crate) fn record_connection(&mut self) {
        self.is_connected = true;
        self.monitor.update_state(self.server, |state| state.connection_count += 1);
    }

    /// Reports that the connection's packets are lost, although it stays open.
    pub(crate) fn record_stall(&self) {
        self.monitor.update_state(self.server, |state| {
            state.is_stalling = true;
            self.monitor.start_task(self.server, state);
        });
    }
}

impl Drop for PathUse {
    fn drop(&mut self) {
        let now = Instant::now();
        self.monitor.update_state(self.server, |state| {
            state.attempt_count -= 1;
            state.last_attempt_end = Some(now);
            if self.is_connected {
                state.connection_count -= 1;
                let previous_time = state.last_disconnection.replace(now);
                state.is_stalling |=
                    previous_time.is_some_and(|time| now - time < REPEATED_FAILURE_INTERVAL);
            }
        });
    }
}

async fn monitor_server(monitor: Weak<PathMonitor>, server: ServerAddress) -> Option<()> {
    let mut delay = MIN_CHECK_DELAY;
    for test_index in 0.. {
        // The random part spreads the handshakes of thousands of clients.
        sleep(delay.mul_f64(1.0 + fastrand::f64() / 2.0)).await;
        delay = (2 * delay).min(MAX_CHECK_DELAY);
        let relay = monitor.upgrade()?.plan_test(server, test_index)?;
        let servers = monitor.upgrade()?.servers.clone();
        let path = Box::pin(servers.find_path(server, relay, TEST_TIMEOUT)).await;
        monitor.upgrade()?.update_state(server, |state| {
            // A path that works stays, even if its test has timed out.
            if path.is_some() || state.connection_count == 0 {
                state.set_path(server, path.unwrap_or_default());
            }
        });
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaders_are_tested_first_and_other_relays_later() {
        let choose_index = |test_index, leader_index| {
            let is_leader = |relay: MetadataServerId| relay.0 == leader_index;
            choose_relay((0..4).map(MetadataServerId), test_index, is_leader).unwrap().0
        };
        assert_eq!([0, 1, 2, 3].map(|test_index| choose_index(test_index, 3)), [3, 3, 0, 3]);
        assert_eq!(choose_index(0, 9), 0);
    }
}
