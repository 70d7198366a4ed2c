//! A server process's sockets. Of each pair of servers, the one with the higher index connects.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_core::{ConnectionId, Destination, Server};
use varve_proto::ServerId;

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
    peers: Vec<Peer>,
    clients: BTreeMap<SocketId, ConnectionId>,
    client_sockets: BTreeMap<ConnectionId, SocketId>,
    ready_destinations: Vec<Destination>,
    /// A client's frame was left in its socket.
    has_unread_frames: bool,
}

impl Connections {
    pub(super) fn start_connections(host: &Host, environment: &mut Environment) -> Self {
        let mut connections = Self {
            peers: vec![Peer::default(); environment.config.server_count],
            clients: BTreeMap::new(),
            client_sockets: BTreeMap::new(),
            ready_destinations: Vec::new(),
            has_unread_frames: false,
        };
        for index in 0..environment.config.server_count {
            connections.connect_peer(ServerId(index as u8), host, environment);
        }
        connections
    }

    pub(super) fn connect_peer(
        &mut self,
        peer: ServerId,
        host: &Host,
        environment: &mut Environment,
    ) {
        let Environment { scheduler, network, .. } = environment;
        let state = &mut self.peers[peer.to_index()];
        if peer < host.id && state.socket.is_none() {
            state.socket =
                Some(network.connect(Machine::Server(host.id), Machine::Server(peer), scheduler));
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
        while let Some(packet) = environment.network.peek_packet(socket, now) {
            if matches!((remote, packet), (Machine::Client(_), Packet::Frame(_)))
                && !server.is_accepting_client_frames()
            {
                self.has_unread_frames = true;
                return;
            }
            let packet = environment.network.receive_packet(socket, now).expect("it has arrived");
            environment.trace_packet(remote, Machine::Server(host.id), &packet);
            match remote {
                Machine::Server(peer) => {
                    self.handle_peer_packet(peer, socket, packet, server, host, environment)
                }
                Machine::Client(_) => {
                    self.handle_client_packet(socket, packet, server, environment)
                }
            }
        }
    }

    fn handle_peer_packet(
        &mut self,
        peer: ServerId,
        socket: SocketId,
        packet: Packet,
        server: &mut Server,
        host: &Host,
        environment: &mut Environment,
    ) {
        match packet {
            Packet::Connect | Packet::Accept => {
                if matches!(packet, Packet::Connect) {
                    self.disconnect_peer(peer, server, host, environment);
                    environment.network.send_packet(
                        socket,
                        Packet::Accept,
                        &mut environment.scheduler,
                    );
                }
                self.peers[peer.to_index()] =
                    Peer { socket: Some(socket), is_connected: true, failure_count: 0 };
                server.connect_peer(peer);
            }
            Packet::Frame(frame) => {
                if let Err(error) = server.handle_peer_frame(peer, &frame) {
                    panic!("server {} rejected a frame of server {peer}: {error}", host.id);
                }
            }
            Packet::Close if self.peers[peer.to_index()].socket == Some(socket) => {
                self.disconnect_peer(peer, server, host, environment);
            }
            Packet::Close => environment.network.close_socket(socket, &mut environment.scheduler),
        }
    }

    fn disconnect_peer(
        &mut self,
        peer: ServerId,
        server: &mut Server,
        host: &Host,
        environment: &mut Environment,
    ) {
        let state = &mut self.peers[peer.to_index()];
        let Some(socket) = state.socket.take() else { return };
        environment.network.close_socket(socket, &mut environment.scheduler);
        if std::mem::take(&mut state.is_connected) {
            trace!(environment.scheduler, "server {} disconnects server {peer}", host.id);
            self.ready_destinations.retain(|destination| *destination != Destination::Peer(peer));
            server.disconnect_peer(peer);
        }
        if peer < host.id {
            let delay =
                MAX_RECONNECT_DELAY.min(MIN_RECONNECT_DELAY * (1 << state.failure_count.min(8)));
            state.failure_count += 1;
            let delay = environment.scheduler.random.add_jitter(delay / 2);
            host.schedule_event(delay, ServerEvent::ConnectPeer(peer), environment);
        }
    }

    fn handle_client_packet(
        &mut self,
        socket: SocketId,
        packet: Packet,
        server: &mut Server,
        environment: &mut Environment,
    ) {
        let Environment { scheduler, network, .. } = environment;
        match packet {
            Packet::Connect => {
                let connection = server.connect_client();
                self.clients.insert(socket, connection);
                self.client_sockets.insert(connection, socket);
                network.send_packet(socket, Packet::Accept, scheduler);
            }
            Packet::Accept => unreachable!("a server does not connect to clients"),
            Packet::Frame(frame) => {
                if let Err(error) = server.handle_client_frame(self.clients[&socket], &frame) {
                    panic!("a server rejected a frame of a correct client: {error}");
                }
            }
            Packet::Close => {
                network.close_socket(socket, scheduler);
                if let Some(connection) = self.clients.remove(&socket) {
                    self.client_sockets.remove(&connection);
                    server.disconnect_client(connection);
                }
            }
        }
    }

    /// Reads the client sockets again once the state machine accepts their frames.
    pub(super) fn resume_clients(
        &mut self,
        server: &Server,
        host: &Host,
        environment: &mut Environment,
    ) {
        if self.has_unread_frames && server.is_accepting_client_frames() {
            self.has_unread_frames = false;
            environment
                .network
                .schedule_reads(Machine::Server(host.id), &mut environment.scheduler);
        }
    }

    /// Returns whether any destination has a frame.
    pub(super) fn collect_destinations(&mut self, server: &mut Server) -> bool {
        let mut destinations = Vec::new();
        server.take_ready_destinations(&mut destinations);
        self.ready_destinations.append(&mut destinations);
        !self.ready_destinations.is_empty()
    }

    pub(super) fn send_frames(&mut self, server: &mut Server, environment: &mut Environment) {
        self.collect_destinations(server);
        for destination in self.ready_destinations.drain(..) {
            let socket = match destination {
                Destination::Peer(peer) => Some(self.peers[peer.to_index()])
                    .filter(|peer| peer.is_connected)
                    .and_then(|peer| peer.socket),
                Destination::Client(connection) => self.client_sockets.get(&connection).copied(),
            };
            let Some(socket) = socket else { continue };
            let mut frame = Vec::new();
            while server.take_frame(destination, &mut frame) {
                environment.send_frame(socket, std::mem::take(&mut frame));
            }
        }
    }
}
