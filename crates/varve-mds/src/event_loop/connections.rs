//! Moves frames between the established sockets and the host.
//!
//! Memory per connection is bounded: no frame is taken for a blocked socket, and a client is not
//! read while its output is blocked or while it has a frame that the host has not taken.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::Duration;

use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use slab::Slab;
use tokio::sync::oneshot;
use varve_host::{Endpoint, Host};
use varve_net::Faults;
use varve_proto::{MetadataServerId, MonotonicTime, PeerTraffic};

use super::TlsSocket;
use super::connection::{Connection, take_frames};
use super::delay_queue::DelayQueue;
use super::io_threads::{CLIENT_READ_BYTES, IoThreads, SocketRead, SocketWrite};

/// Bytes read per peer and iteration. Input left in a socket would delay the acknowledgements and
/// lease renewals behind it; the peers' windows bound the work.
const PEER_READ_BYTES: usize = 4 << 20;
/// Clients served per iteration. It bounds how long an overloaded server leaves its peers waiting.
const MAX_CLIENT_READ_COUNT: usize = 512;

/// The queues hold keys of `slots`. A key may be stale, which at worst costs a needless check.
pub(super) struct Connections {
    registry: Registry,
    io_threads: IoThreads,
    slots: Slab<Connection>,
    keys: FxHashMap<Endpoint, usize>,
    peer_count: usize,
    client_count: usize,
    peer_input_queue: VecDeque<usize>,
    client_input_queue: VecDeque<usize>,
    output_queue: Vec<usize>,
    endpoints: Vec<Endpoint>,
    /// Peer connections that have, or had, an injected delay.
    delayed_keys: Vec<usize>,
    faults: Faults,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
    system_call_count: u32,
}

impl Connections {
    pub(super) fn new(registry: Registry, io_threads: IoThreads) -> Self {
        Self {
            registry,
            io_threads,
            slots: Slab::new(),
            keys: FxHashMap::default(),
            peer_count: 0,
            client_count: 0,
            peer_input_queue: VecDeque::new(),
            client_input_queue: VecDeque::new(),
            output_queue: Vec::new(),
            endpoints: Vec::new(),
            delayed_keys: Vec::new(),
            faults: Faults::default(),
            read_buffer: vec![0; PEER_READ_BYTES],
            write_buffer: Vec::new(),
            system_call_count: 0,
        }
    }

    pub(super) fn add_client(&mut self, host: &mut Host, socket: Box<TlsSocket>) {
        let connection = host
            .connect_client(socket.get_peer_role() == varve_net::Role::Server, socket.is_remote());
        self.add_connection(host, Endpoint::Client(connection), socket, None);
    }

    pub(super) fn add_peer(
        &mut self,
        host: &mut Host,
        (peer, traffic): (MetadataServerId, PeerTraffic),
        socket: Box<TlsSocket>,
        lifetime: oneshot::Sender<()>,
    ) {
        if !self.faults.disconnected_peers.contains(peer) {
            let endpoint = Endpoint::Peer(peer, traffic);
            self.close_peer(host, endpoint, "a new connection replaces it");
            host.connect_peer(peer, traffic);
            self.add_connection(host, endpoint, socket, Some(lifetime));
            self.apply_link_delays();
        }
    }

    fn add_connection(
        &mut self,
        host: &mut Host,
        endpoint: Endpoint,
        socket: Box<TlsSocket>,
        lifetime: Option<oneshot::Sender<()>>,
    ) {
        let key = self.slots.insert(Connection::new(endpoint, socket, lifetime));
        self.keys.insert(endpoint, key);
        self.peer_count += usize::from(is_commit_connection(endpoint));
        self.client_count += usize::from(matches!(endpoint, Endpoint::Client(_)));
        self.queue_input(key);
        let stream = &mut self.slots[key].get_socket().stream;
        let interests = Interest::READABLE | Interest::WRITABLE;
        if let Err(error) = self.registry.register(stream, Token(key), interests) {
            self.close_connection(host, key, &error);
        }
    }

    fn close_peer(&mut self, host: &mut Host, endpoint: Endpoint, cause: &str) {
        if let Some(&key) = self.keys.get(&endpoint) {
            self.close_connection(host, key, &io::Error::other(cause));
        }
    }

    fn close_connection(&mut self, host: &mut Host, key: usize, cause: &io::Error) {
        let Connection { endpoint, socket, .. } = self.slots.remove(key);
        self.keys.remove(&endpoint);
        self.peer_count -= usize::from(is_commit_connection(endpoint));
        self.client_count -= usize::from(matches!(endpoint, Endpoint::Client(_)));
        match endpoint {
            Endpoint::Peer(peer, traffic) => {
                tracing::warn!(%peer, ?traffic, %cause, "peer connection closed");
                self.peer_input_queue.retain(|&queued| queued != key);
            }
            Endpoint::Client(_) => {
                if cause.kind() == ErrorKind::InvalidData {
                    let address = socket.and_then(|socket| socket.stream.peer_addr().ok());
                    let address = address.map(tracing::field::display);
                    tracing::warn!(address, %cause, "client connection closed");
                }
                self.client_input_queue.retain(|&queued| queued != key);
            }
        }
        host.disconnect_endpoint(endpoint);
    }

    /// Closes the connections whose frames a shard has rejected.
    pub(super) fn close_rejected(&mut self, host: &mut Host) {
        while let Some((endpoint, error)) = host.pop_protocol_error() {
            let Some(&key) = self.keys.get(&endpoint) else { continue };
            let error = io::Error::new(ErrorKind::InvalidData, error);
            match &mut self.slots[key] {
                Connection { socket: None, deferred_error, .. } => *deferred_error = Some(error),
                _ => self.close_connection(host, key, &error),
            }
        }
    }

    pub(super) fn set_faults(&mut self, host: &mut Host, faults: Faults) {
        self.faults = faults;
        for peer in faults.disconnected_peers.iter() {
            for traffic in PeerTraffic::ALL {
                self.close_peer(host, Endpoint::Peer(peer, traffic), "injected fault");
            }
        }
        self.apply_link_delays();
    }

    fn apply_link_delays(&mut self) {
        self.delayed_keys.clear();
        for (key, connection) in &mut self.slots {
            connection.apply_faults(&self.faults);
            if connection.incoming_frames.is_active() || connection.outgoing_frames.is_active() {
                self.delayed_keys.push(key);
            }
        }
    }

    pub(super) fn get_client_count(&self) -> usize {
        self.client_count
    }

    pub(super) fn get_peer_count(&self) -> usize {
        self.peer_count
    }

    pub(super) fn read_median_round_trip(&self) -> Duration {
        let peers = self.keys.iter().filter(|(endpoint, _)| is_commit_connection(**endpoint));
        let sockets = peers.filter_map(|(_, &key)| self.slots[key].socket.as_deref());
        let mut round_trips = Vec::from_iter(sockets.map(TlsSocket::read_round_trip));
        round_trips.sort_unstable();
        round_trips.get(round_trips.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Returns the count of socket reads and writes since the last call.
    pub(super) fn take_system_call_count(&mut self) -> u32 {
        std::mem::take(&mut self.system_call_count)
    }

    /// Returns when there is work to do without a further socket event.
    pub(super) fn get_next_deadline(&self, is_accepting_clients: bool) -> MonotonicTime {
        if !self.peer_input_queue.is_empty()
            || is_accepting_clients && !self.client_input_queue.is_empty()
        {
            return MonotonicTime(0);
        }
        let delayed = self.delayed_keys.iter().filter_map(|&key| self.slots.get(key));
        let queues = delayed.flat_map(|slot| [&slot.incoming_frames, &slot.outgoing_frames]);
        queues.map(DelayQueue::get_next_deadline).min().unwrap_or(MonotonicTime::NEVER)
    }

    pub(super) fn handle_socket_event(&mut self, event: &mio::event::Event) {
        let key = event.token().0;
        let Some(connection) = self.slots.get_mut(key) else { return };
        connection.is_hung_up |= event.is_read_closed() || event.is_error();
        connection.is_readable |= event.is_readable() || connection.is_hung_up;
        if connection.is_output_blocked && (event.is_writable() || connection.is_hung_up) {
            self.output_queue.push(key);
        }
        self.queue_input(key);
    }

    /// Queues the connection if it has input that may be processed.
    fn queue_input(&mut self, key: usize) {
        let Some(connection) = self.slots.get_mut(key) else { return };
        if connection.is_input_queued
            || connection.socket.is_none()
            || !(connection.is_readable || connection.has_frame())
        {
            return;
        }
        // Peers are always read: two servers that both wait for output would deadlock.
        if connection.is_peer() {
            self.peer_input_queue.push_back(key);
        } else if connection.is_output_blocked {
            return;
        } else {
            self.client_input_queue.push_back(key);
        }
        connection.is_input_queued = true;
    }

    /// Reads each queued socket once.
    pub(super) fn read_sockets(&mut self, host: &mut Host, is_accepting_clients: bool) {
        let client_count = if is_accepting_clients {
            self.client_input_queue.len().min(MAX_CLIENT_READ_COUNT)
        } else {
            0
        };
        let mut start_read = |&key: &usize| {
            let connection = &mut self.slots[key];
            let is_due = connection.is_readable && !connection.has_frame();
            Some(SocketRead { key, socket: connection.socket.take_if(|_| is_due)?, result: Ok(0) })
        };
        let mut reads = Vec::from_iter(
            self.client_input_queue.range(..client_count).filter_map(&mut start_read),
        );
        self.io_threads.read_sockets(&mut reads, &mut self.read_buffer);
        for mut read in self.peer_input_queue.iter().filter_map(start_read) {
            read.result = read.socket.read_once(&mut self.read_buffer);
            reads.push(read);
        }
        self.system_call_count += reads.len() as u32;
        for SocketRead { key, socket, result } in reads {
            let connection = &mut self.slots[key];
            connection.socket = Some(socket);
            let limit = if connection.is_peer() { PEER_READ_BYTES } else { CLIENT_READ_BYTES };
            match result {
                Ok(byte_count) => {
                    connection.is_readable =
                        byte_count == limit || byte_count > 0 && connection.is_hung_up;
                }
                Err(error) => self.close_connection(host, key, &error),
            }
        }
    }

    pub(super) fn deliver_peer_frames(&mut self, host: &mut Host, now: MonotonicTime) {
        for _ in 0..self.peer_input_queue.len() {
            let Some(key) = self.peer_input_queue.pop_front() else { break };
            self.slots[key].is_input_queued = false;
            self.deliver_frames(host, key, now);
        }
        for index in 0..self.delayed_keys.len() {
            let key = self.delayed_keys[index];
            if self.slots.get(key).is_some_and(Connection::is_peer) {
                self.deliver_frames(host, key, now);
                self.output_queue.push(key);
            }
        }
    }

    /// Serves clients in turn, so that backpressure delays all of them equally.
    pub(super) fn deliver_client_frames(&mut self, host: &mut Host, now: MonotonicTime) {
        for _ in 0..self.client_input_queue.len().min(MAX_CLIENT_READ_COUNT) {
            let Some(key) = self.client_input_queue.pop_front() else { break };
            self.slots[key].is_input_queued = false;
            self.deliver_frames(host, key, now);
        }
    }

    fn deliver_frames(&mut self, host: &mut Host, key: usize, now: MonotonicTime) {
        match self.slots[key].pass_frames(host, now) {
            Ok(()) => self.queue_input(key),
            Err(error) => self.close_connection(host, key, &error),
        }
    }

    /// Sends all frames that the host has ready, peers first.
    pub(super) fn write_sockets(&mut self, host: &mut Host, now: MonotonicTime) {
        loop {
            host.take_ready_endpoints(&mut self.endpoints);
            self.endpoints.sort_by_key(|endpoint| match *endpoint {
                Endpoint::Peer(_, traffic) => traffic as usize,
                Endpoint::Client(_) => usize::MAX,
            });
            let peer_count =
                self.endpoints.partition_point(|ready| matches!(ready, Endpoint::Peer(..)));
            let ready_keys = self.endpoints.drain(..).filter_map(|ready| self.keys.get(&ready));
            // A blocked socket is queued when it becomes writable.
            self.output_queue.extend(ready_keys.filter(|&&key| !self.slots[key].is_output_blocked));
            if self.output_queue.is_empty() {
                return;
            }
            let client_count = self.output_queue.len().saturating_sub(peer_count);
            let batch_size = self.io_threads.choose_batch_size(client_count);
            for index in 0..self.output_queue.len() {
                let key = self.output_queue[index];
                match self.write_socket(host, key, batch_size, now) {
                    Ok(()) => self.queue_input(key),
                    // Closing a connection can make other endpoints ready.
                    Err(error) => self.close_connection(host, key, &error),
                }
            }
            self.output_queue.clear();
            self.io_threads.submit_batch();
        }
    }

    /// Takes a client's socket back from an I/O thread.
    pub(super) fn finish_write(&mut self, host: &mut Host, write: SocketWrite) {
        let SocketWrite { key, socket, result, .. } = write;
        let connection = &mut self.slots[key];
        connection.socket = Some(socket);
        match connection.deferred_error.take().map_or(result, Err) {
            Ok(is_flushed) => connection.is_output_blocked = !is_flushed,
            Err(error) => return self.close_connection(host, key, &error),
        }
        // A blocked socket may have become writable before it was returned.
        if std::mem::take(&mut connection.has_deferred_output) || connection.is_output_blocked {
            self.output_queue.push(key);
        }
        if connection.is_readable {
            self.queue_input(key);
        }
    }

    /// With a `batch_size`, an I/O thread takes the write if the connection has no other work.
    fn write_socket(
        &mut self,
        host: &mut Host,
        key: usize,
        batch_size: Option<usize>,
        now: MonotonicTime,
    ) -> io::Result<()> {
        let Some(connection) = self.slots.get_mut(key) else { return Ok(()) };
        let frames = &mut self.write_buffer;
        if connection.socket.is_none() {
            connection.has_deferred_output = true;
        } else if let Some(batch_size) = batch_size
            && !(connection.is_peer() || connection.is_input_queued || connection.is_output_blocked)
        {
            connection.has_deferred_output = take_frames(host, connection.endpoint, frames);
            if let Some(socket) = connection.socket.take_if(|_| !frames.is_empty()) {
                self.system_call_count += 1;
                self.io_threads.add_write((key, socket), frames, batch_size);
            }
        } else {
            self.system_call_count += connection.write_frames(host, frames, now)?;
        }
        Ok(())
    }
}

fn is_commit_connection(endpoint: Endpoint) -> bool {
    matches!(endpoint, Endpoint::Peer(_, PeerTraffic::Commit))
}
