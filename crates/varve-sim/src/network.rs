//! TCP-like connections between machines.
//!
//! A connection delivers a prefix of what was sent, in order. A blocked link delays packets and
//! loses none; only closing a connection loses them.

use std::collections::VecDeque;
use std::time::Duration;

use varve_proto::{MetadataServerId, PeerTraffic};

use crate::capacity::{Capacity, Transmission};
use crate::config::ClusterConfig;
use crate::random::RandomExt;
use crate::scheduler::{Event, Machine, Scheduler};
use crate::time::SimulatedTime;

/// As on the real connections between metadata servers.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// One end of a connection. Never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct SocketId(usize);

impl SocketId {
    fn get_remote(self) -> Self {
        Self(self.0 ^ 1)
    }
}

#[derive(Debug)]
pub(crate) enum Packet {
    Connect,
    Accept,
    Frame(Vec<u8>),
    Close,
}

struct Socket {
    machine: Machine,
    is_open: bool,
    /// `Some` between two metadata servers.
    traffic: Option<PeerTraffic>,
    /// The faults of the direct link do not apply.
    is_tunneled: bool,
    has_sent_frame: bool,
    /// Packets for this socket, with their arrival times, which never decrease.
    inbound: VecDeque<(SimulatedTime, Packet)>,
    /// The send time of the last frame for this socket, and when it last took one. Frames of one
    /// instant share a packet and a system call.
    send_time: SimulatedTime,
    receive_time: SimulatedTime,
}

/// The state of one direction between two machines.
#[derive(Clone, Copy, Default)]
struct Link {
    is_blocked: bool,
    added_latency: Duration,
    max_frame_bytes: Option<usize>,
}

pub(crate) struct Network {
    server_count: usize,
    client_count: usize,
    machine_count: usize,
    pub(crate) latency: Duration,
    /// `None` while links and CPUs are unlimited.
    pub(crate) capacity: Option<Capacity>,
    links: Vec<Link>,
    sockets: Vec<Socket>,
    /// The open sockets of each machine.
    open_sockets: Vec<Vec<SocketId>>,
}

impl Network {
    pub(crate) fn new(config: &ClusterConfig) -> Self {
        let server_count = config.server_count + config.spare_server_count;
        let client_count = config.get_client_count();
        let machine_count = server_count + client_count + usize::from(config.data_server_count);
        Self {
            server_count,
            client_count,
            machine_count,
            latency: config.network_latency,
            capacity: None,
            links: vec![Link::default(); machine_count * machine_count],
            sockets: Vec::new(),
            open_sockets: vec![Vec::new(); machine_count],
        }
    }

    fn get_machine_index(&self, machine: Machine) -> usize {
        match machine {
            Machine::Server(server) => server.to_index(),
            Machine::Client(index) => self.server_count + index,
            Machine::DataServer(index) => self.server_count + self.client_count + index.to_index(),
        }
    }

    fn get_link_index(&self, source: Machine, destination: Machine) -> usize {
        self.get_machine_index(source) * self.machine_count + self.get_machine_index(destination)
    }

    fn get_inbound_link(&self, socket: SocketId) -> Link {
        if self.sockets[socket.0].is_tunneled {
            return Link::default();
        }
        self.links[self.get_link_index(self.get_remote_machine(socket), self.get_machine(socket))]
    }

    /// Returns whether both servers run, and can exchange all packets.
    pub(crate) fn is_link_intact(&self, first: MetadataServerId, second: MetadataServerId) -> bool {
        [[first, second], [second, first]].into_iter().all(|servers| {
            let [source, destination] = servers.map(Machine::Server);
            let link = self.links[self.get_link_index(source, destination)];
            let mut sockets = self.get_open_sockets(source).iter();
            !link.is_blocked
                && link.max_frame_bytes.is_none()
                && sockets.any(|socket| self.sockets[socket.0].has_sent_frame)
        })
    }

    pub(crate) fn get_machine(&self, socket: SocketId) -> Machine {
        self.sockets[socket.0].machine
    }

    pub(crate) fn get_remote_machine(&self, socket: SocketId) -> Machine {
        self.get_machine(socket.get_remote())
    }

    pub(crate) fn get_open_sockets(&self, machine: Machine) -> &[SocketId] {
        &self.open_sockets[self.get_machine_index(machine)]
    }

    /// Returns whether a frame that `source` has sent is still on its way to `destination`.
    pub(crate) fn has_frames_in_flight(&self, source: Machine, destination: Machine) -> bool {
        let sockets = self.get_open_sockets(destination).iter();
        let sockets = sockets.filter(|socket| self.get_remote_machine(**socket) == source);
        let mut packets = sockets.flat_map(|socket| &self.sockets[socket.0].inbound);
        packets.any(|(_, packet)| matches!(packet, Packet::Frame(_)))
    }

    /// Starts a connection. The returned socket receives `Accept` or `Close`.
    pub(crate) fn connect(
        &mut self,
        source: Machine,
        destination: Machine,
        scheduler: &mut Scheduler,
    ) -> SocketId {
        let socket = SocketId(self.sockets.len());
        for machine in [source, destination] {
            let machine_index = self.get_machine_index(machine);
            self.open_sockets[machine_index].push(SocketId(self.sockets.len()));
            self.sockets.push(Socket {
                machine,
                is_open: true,
                traffic: None,
                is_tunneled: false,
                has_sent_frame: false,
                inbound: VecDeque::new(),
                send_time: SimulatedTime::NEVER,
                receive_time: SimulatedTime::NEVER,
            });
        }
        self.send_packet(socket, Packet::Connect, scheduler);
        socket
    }

    /// As [`Self::connect`], between two metadata servers.
    pub(crate) fn connect_peer(
        &mut self,
        source: MetadataServerId,
        destination: MetadataServerId,
        traffic: PeerTraffic,
        is_tunneled: bool,
        scheduler: &mut Scheduler,
    ) -> SocketId {
        let socket = self.connect(Machine::Server(source), Machine::Server(destination), scheduler);
        for end in [socket, socket.get_remote()] {
            self.sockets[end.0].traffic = Some(traffic);
            self.sockets[end.0].is_tunneled = is_tunneled;
        }
        socket
    }

    pub(crate) fn get_peer_traffic(&self, socket: SocketId) -> PeerTraffic {
        self.sockets[socket.0].traffic.expect("the socket connects two metadata servers")
    }

    pub(crate) fn send_packet(
        &mut self,
        from: SocketId,
        packet: Packet,
        scheduler: &mut Scheduler,
    ) {
        let (socket, now) = (from.get_remote(), scheduler.get_time());
        let machines = [from, socket].map(|end| self.get_machine(end));
        if let Packet::Frame(frame) = &packet
            && self
                .get_inbound_link(socket)
                .max_frame_bytes
                .is_some_and(|limit| frame.len() > limit)
        {
            // Later packets wait behind the `Close`.
            for end in [from, socket] {
                self.enqueue_packet(end, Packet::Close, STALL_TIMEOUT, scheduler);
            }
            return;
        }
        self.sockets[from.0].has_sent_frame |= matches!(packet, Packet::Frame(_));
        let mut delay = Duration::ZERO;
        if let (Some(capacity), Packet::Frame(frame)) = (&mut self.capacity, &packet) {
            let receiver = &mut self.sockets[socket.0];
            let starts_packet = std::mem::replace(&mut receiver.send_time, now) != now;
            delay = capacity
                .send_frame(Transmission { machines, byte_count: frame.len(), starts_packet }, now);
            if let Some(&(arrival_time, _)) = receiver.inbound.back().filter(|_| !starts_packet) {
                return receiver.inbound.push_back((arrival_time, packet));
            }
        }
        self.enqueue_packet(socket, packet, delay, scheduler);
    }

    fn enqueue_packet(
        &mut self,
        socket: SocketId,
        packet: Packet,
        delay: Duration,
        scheduler: &mut Scheduler,
    ) {
        let latency = self.latency + self.get_inbound_link(socket).added_latency;
        let receiver = &mut self.sockets[socket.0];
        if receiver.is_open {
            let earliest_time = receiver.inbound.back().map_or(SimulatedTime(0), |entry| entry.0);
            let latency = scheduler.draw_latency(latency);
            let arrival_time = earliest_time.max(scheduler.get_time() + latency + delay);
            receiver.inbound.push_back((arrival_time, packet));
            scheduler.schedule_at(arrival_time, Event::Readable(socket));
        }
    }

    /// Returns the next packet that has arrived at `socket`.
    pub(crate) fn peek_packet(&self, socket: SocketId, now: SimulatedTime) -> Option<&Packet> {
        let (arrival_time, packet) = self.sockets[socket.0].inbound.front()?;
        (*arrival_time <= now && !self.get_inbound_link(socket).is_blocked).then_some(packet)
    }

    pub(crate) fn receive_packet(
        &mut self,
        socket: SocketId,
        now: SimulatedTime,
    ) -> Option<Packet> {
        self.peek_packet(socket, now)?;
        let machines = [socket.get_remote(), socket].map(|end| self.get_machine(end));
        let receiver = &mut self.sockets[socket.0];
        let (_, packet) = receiver.inbound.pop_front()?;
        if let (Some(capacity), Packet::Frame(frame)) = (&mut self.capacity, &packet) {
            let starts_packet = std::mem::replace(&mut receiver.receive_time, now) != now;
            capacity.receive_frame(Transmission {
                machines,
                byte_count: frame.len(),
                starts_packet,
            });
        }
        Some(packet)
    }

    /// Closes `socket`. The other end receives all that was sent, and then `Close`.
    pub(crate) fn close_socket(&mut self, socket: SocketId, scheduler: &mut Scheduler) {
        if self.release_socket(socket) {
            self.send_packet(socket, Packet::Close, scheduler);
        }
    }

    /// Closes `socket` as a crash does: the other end receives a prefix of what was sent, and
    /// notices after `notice_delay`.
    pub(crate) fn abort_socket(
        &mut self,
        socket: SocketId,
        notice_delay: Duration,
        scheduler: &mut Scheduler,
    ) {
        if self.release_socket(socket) {
            self.reset_direction(socket.get_remote(), notice_delay, scheduler);
        }
    }

    /// Breaks the connection of `socket` in the network. Each end notices at its own time.
    pub(crate) fn break_connection(
        &mut self,
        socket: SocketId,
        max_notice_delay: Duration,
        scheduler: &mut Scheduler,
    ) {
        for end in [socket, socket.get_remote()] {
            let delay = scheduler.random.draw_duration(Duration::from_micros(1), max_notice_delay);
            self.reset_direction(end, delay, scheduler);
        }
    }

    fn reset_direction(&mut self, socket: SocketId, delay: Duration, scheduler: &mut Scheduler) {
        let inbound = &mut self.sockets[socket.0].inbound;
        inbound.truncate(scheduler.random.u32(..=inbound.len() as u32) as usize);
        self.enqueue_packet(socket, Packet::Close, delay, scheduler);
    }

    /// Returns whether `socket` was open.
    fn release_socket(&mut self, socket: SocketId) -> bool {
        let machine_index = self.get_machine_index(self.get_machine(socket));
        self.open_sockets[machine_index].retain(|open_socket| *open_socket != socket);
        let state = &mut self.sockets[socket.0];
        state.inbound = VecDeque::new();
        std::mem::replace(&mut state.is_open, false)
    }

    pub(crate) fn set_link_blocked(
        &mut self,
        source: Machine,
        destination: Machine,
        is_blocked: bool,
        scheduler: &mut Scheduler,
    ) {
        let link_index = self.get_link_index(source, destination);
        let was_blocked = std::mem::replace(&mut self.links[link_index].is_blocked, is_blocked);
        if was_blocked && !is_blocked {
            for &socket in self.get_open_sockets(destination) {
                if self.get_remote_machine(socket) == source {
                    let delay = scheduler.random.add_jitter(self.latency);
                    scheduler.schedule_after(delay, Event::Readable(socket));
                }
            }
        }
    }

    pub(crate) fn set_max_frame_bytes(
        &mut self,
        source: Machine,
        destination: Machine,
        byte_count: Option<usize>,
    ) {
        let link_index = self.get_link_index(source, destination);
        self.links[link_index].max_frame_bytes = byte_count;
    }

    pub(crate) fn set_added_latency(
        &mut self,
        source: Machine,
        destination: Machine,
        latency: Duration,
    ) {
        let link_index = self.get_link_index(source, destination);
        self.links[link_index].added_latency = latency;
    }

    /// Reports each socket of `machine` that holds packets, after the machine stopped reading.
    pub(crate) fn schedule_reads(&self, machine: Machine, scheduler: &mut Scheduler) {
        for &socket in self.get_open_sockets(machine) {
            if self.peek_packet(socket, scheduler.get_time()).is_some() {
                let delay = scheduler.random.add_jitter(Duration::from_micros(5));
                scheduler.schedule_after(delay, Event::Readable(socket));
            }
        }
    }
}
