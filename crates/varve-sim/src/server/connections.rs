//! A server process's sockets. Of each pair of servers, the one with the higher index connects.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_host::{Endpoint, Host as Server};
use varve_proto::{MetadataServerId, PeerTraffic};

use super::peer_paths::PeerPaths;
use super::{Host, ServerEvent};
use crate::environment::Environment;
use crate::network::{Packet, SocketId};
use crate::random::RandomExt;
use crate::scheduler::{Machine, trace};

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(2);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default)]
struct Peer {
    socket: Option<SocketId>,
    /// The state machine knows of `socket`.
    is_connected: bool,
    failure_count: u32,
}

pub(super) struct Connections {
    peers: Vec<[Peer; PeerTraffic::ALL.len()]>,
    clients: BTreeMap<SocketId, varve_host::SocketId>,
    client_sockets: BTreeMap<varve_host::SocketId, SocketId>,
    ready_endpoints: Vec<Endpoint>,
    paths: PeerPaths,
}

impl Connections {
    pub(super) fn start_connections(host: &Host, environment: &mut Environment) -> Self {
        let mut connections = Self {
            peers: vec![
                Default::default();
                environment.config.server_count + environment.config.spare_server_count
            ],
            clients: BTreeMap::new(),
            client_sockets: BTreeMap::new(),
            ready_endpoints: Vec::new(),
            paths: PeerPaths::default(),
        };
        for index in 0..environment.config.server_count {
            for traffic in PeerTraffic::ALL {
                connections.connect_peer(MetadataServerId(index as u8), traffic, host, environment);
            }
        }
        connections
    }

    pub(super) fn connect_peer(
        &mut self,
        peer: MetadataServerId,
        traffic: PeerTraffic,
        host: &Host,
        environment: &mut Environment,
    ) {
        let Environment { scheduler, network, .. } = environment;
        let state = &mut self.peers[peer.to_index()][traffic as usize];
        if peer < host.id && state.socket.is_none() {
            let is_tunneled = self.paths.is_tunneled(peer);
            state.socket =
                Some(network.connect_peer(host.id, peer, traffic, is_tunneled, scheduler));
        }
    }

    /// Replaces the connections whose path has changed.
    pub(super) fn update_paths(
        &mut self,
        server: &mut Server,
        host: &Host,
        environment: &mut Environment,
    ) {
        for peer in self.paths.update_paths(host.id, server.get_replicator(), environment).iter() {
            for traffic in PeerTraffic::ALL {
                self.disconnect_peer(peer, traffic, server, host, environment);
            }
        }
    }

    pub(super) fn read_socket(
        &mut self,
        socket: SocketId,
        server: &mut Server,
        host: &Host,
        environment: &mut Environment,
    ) {
        let now = environment.scheduler.get_time();
        let remote = environment.network.get_remote_machine(socket);
        while let Some(packet) = environment.network.receive_packet(socket, now) {
            environment.trace_packet(remote, Machine::Server(host.id), &packet);
            match remote {
                Machine::Server(peer) => {
                    self.handle_peer_packet(peer, socket, packet, server, host, environment)
                }
                Machine::DataServer(_) => unreachable!("a data server does not connect"),
                Machine::Client(_) => {
                    self.handle_client_packet(socket, packet, server, environment)
                }
            }
        }
    }

    fn handle_peer_packet(
        &mut self,
        peer: MetadataServerId,
        socket: SocketId,
        packet: Packet,
        server: &mut Server,
        host: &Host,
        environment: &mut Environment,
    ) {
        let traffic = environment.network.get_peer_traffic(socket);
        match packet {
            Packet::Connect | Packet::Accept => {
                if matches!(packet, Packet::Connect) {
                    self.disconnect_peer(peer, traffic, server, host, environment);
                    environment.network.send_packet(
                        socket,
                        Packet::Accept,
                        &mut environment.scheduler,
                    );
                }
                self.peers[peer.to_index()][traffic as usize] =
                    Peer { socket: Some(socket), is_connected: true, failure_count: 0 };
                server.connect_peer(peer, traffic);
            }
            Packet::Frame(frame) => {
                if let Err(error) = server.handle_frame(Endpoint::Peer(peer, traffic), &frame) {
                    panic!("server {} rejected a frame of server {peer}: {error}", host.id);
                }
            }
            Packet::Close
                if self.peers[peer.to_index()][traffic as usize].socket == Some(socket) =>
            {
                self.disconnect_peer(peer, traffic, server, host, environment);
            }
            Packet::Close => environment.network.close_socket(socket, &mut environment.scheduler),
        }
    }

    fn disconnect_peer(
        &mut self,
        peer: MetadataServerId,
        traffic: PeerTraffic,
        server: &mut Server,
        host: &Host,
        environment: &mut Environment,
    ) {
        let state = &mut self.peers[peer.to_index()][traffic as usize];
        let Some(socket) = state.socket.take() else { return };
        environment.network.close_socket(socket, &mut environment.scheduler);
        if std::mem::take(&mut state.is_connected) {
            trace!(environment.scheduler, "server {} disconnects server {peer}", host.id);
            let endpoint = Endpoint::Peer(peer, traffic);
            self.ready_endpoints.retain(|&ready| ready != endpoint);
            server.disconnect_endpoint(endpoint);
        }
        if peer < host.id {
            let delay =
                MAX_RECONNECT_DELAY.min(MIN_RECONNECT_DELAY * (1 << state.failure_count.min(8)));
            state.failure_count += 1;
            let delay = environment.scheduler.random.add_jitter(delay / 2);
            host.schedule_event(delay, ServerEvent::ConnectPeer(peer, traffic), environment);
        }
    }

    fn handle_client_packet(
        &mut self,
        socket: SocketId,
        packet: Packet,
        server: &mut Server,
        environment: &mut Environment,
    ) {
        let Environment { scheduler, network, config, .. } = environment;
        match packet {
            Packet::Connect => {
                let machines = (network.get_remote_machine(socket), network.get_machine(socket));
                let is_remote = config.colocated_client.is_none_or(|(index, server)| {
                    machines != (Machine::Client(index), Machine::Server(server))
                });
                let connection = server.connect_client(false, is_remote);
                self.clients.insert(socket, connection);
                self.client_sockets.insert(connection, socket);
                network.send_packet(socket, Packet::Accept, scheduler);
            }
            Packet::Accept => unreachable!("a server does not connect to clients"),
            Packet::Frame(frame) => {
                if let Err(error) =
                    server.handle_frame(Endpoint::Client(self.clients[&socket]), &frame)
                {
                    panic!("a server rejected a frame of a correct client: {error}");
                }
            }
            Packet::Close => {
                network.close_socket(socket, scheduler);
                if let Some(connection) = self.clients.remove(&socket) {
                    self.client_sockets.remove(&connection);
                    server.disconnect_endpoint(Endpoint::Client(connection));
                }
            }
        }
    }

    /// Returns whether any endpoint has a frame.
    pub(super) fn collect_endpoints(&mut self, server: &mut Server) -> bool {
        server.take_ready_endpoints(&mut self.ready_endpoints);
        !self.ready_endpoints.is_empty()
    }

    pub(super) fn send_frames(&mut self, server: &mut Server, environment: &mut Environment) {
        self.collect_endpoints(server);
        for endpoint in self.ready_endpoints.drain(..) {
            let socket = match endpoint {
                Endpoint::Peer(peer, traffic) => {
                    Some(self.peers[peer.to_index()][traffic as usize])
                        .filter(|peer| peer.is_connected)
                        .and_then(|peer| peer.socket)
                }
                Endpoint::Client(connection) => self.client_sockets.get(&connection).copied(),
            };
            let Some(socket) = socket else { continue };
            let mut frame = Vec::new();
            while server.take_frame(endpoint, &mut frame) {
                environment.send_frame(socket, std::mem::take(&mut frame));
            }
        }
    }
}
