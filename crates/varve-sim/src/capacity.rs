//! Links and CPUs of limited capacity, for the metadata servers' machines.
//!
//! The costs are those of the test machines in `journal/client-overload.md`.

use std::time::Duration;

use crate::scheduler::Machine;
use crate::time::SimulatedTime;

/// A link carries 40,000 packets or 125 MB per second in each direction.
const LINK_TIME_PER_PACKET: Duration = Duration::from_micros(25);
const LINK_TIME_PER_BYTE: Duration = Duration::from_nanos(8);
/// Includes the bare TCP acknowledgement that three of four packets of a client's connection cause.
const LINK_TIME_PER_CLIENT_PACKET: Duration = Duration::from_micros(44);
const CPU_TIME_PER_PACKET: Duration = Duration::from_micros(4);
/// Stands for all work that a server's input causes.
const CPU_TIME_PER_RECEIVED_BYTE: Duration = Duration::from_nanos(16);

/// What one server has sent and received, multiplied by the scale.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Work {
    pub(crate) packet_count: u32,
    received_bytes: u32,
}

impl Work {
    pub(crate) fn get_cpu_time(self) -> Duration {
        CPU_TIME_PER_PACKET * self.packet_count + CPU_TIME_PER_RECEIVED_BYTE * self.received_bytes
    }
}

#[derive(Clone, Copy, Default)]
struct Interface {
    /// When the outgoing and the incoming queue are empty. They lose no packet.
    idle_times: [SimulatedTime; 2],
    /// The link takes this many times longer than usual, minus one.
    extra_time_factor: u32,
    /// Of the current iteration.
    work: Work,
}

/// One frame between two machines.
#[derive(Clone, Copy)]
pub(crate) struct Transmission {
    pub(crate) machines: [Machine; 2],
    pub(crate) byte_count: usize,
    /// Otherwise the frame shares the packet of the previous one.
    pub(crate) starts_packet: bool,
}

impl Transmission {
    fn is_between_servers(self) -> bool {
        matches!(self.machines, [Machine::Server(_), Machine::Server(_)])
    }
}

pub(crate) struct Capacity {
    /// Each simulated client stands for this many. It multiplies all costs except those of packets
    /// between servers, whose count follows from the pacing and not from the load.
    pub(crate) scale: u32,
    /// By server.
    interfaces: Vec<Interface>,
    pub(crate) peer_bytes: u64,
}

impl Capacity {
    pub(crate) fn new(server_count: usize, scale: u32) -> Self {
        Self { scale, interfaces: vec![Interface::default(); server_count], peer_bytes: 0 }
    }

    fn count_packets(&self, transmission: Transmission) -> u32 {
        let weight = if transmission.is_between_servers() { 1 } else { self.scale };
        weight * u32::from(transmission.starts_packet)
    }

    /// Returns how long the frame waits for the sender's CPU and for the links.
    pub(crate) fn send_frame(
        &mut self,
        transmission: Transmission,
        now: SimulatedTime,
    ) -> Duration {
        let packet_count = self.count_packets(transmission);
        let mut time_per_packet = LINK_TIME_PER_CLIENT_PACKET;
        if transmission.is_between_servers() {
            time_per_packet = LINK_TIME_PER_PACKET;
            self.peer_bytes += transmission.byte_count as u64;
        }
        let link_time = time_per_packet * packet_count
            + LINK_TIME_PER_BYTE * transmission.byte_count as u32 * self.scale;
        let mut delay = Duration::ZERO;
        for (direction, machine) in transmission.machines.into_iter().enumerate() {
            let Machine::Server(server) = machine else { continue };
            let Interface { idle_times, extra_time_factor, work } =
                &mut self.interfaces[server.to_index()];
            idle_times[direction] =
                idle_times[direction].max(now) + link_time * (1 + *extra_time_factor);
            delay += idle_times[direction] - now;
            if direction == 0 {
                work.packet_count += packet_count;
                delay += work.get_cpu_time();
            }
        }
        delay
    }

    pub(crate) fn receive_frame(&mut self, transmission: Transmission) {
        if let Machine::Server(server) = transmission.machines[1] {
            let packet_count = self.count_packets(transmission);
            let work = &mut self.interfaces[server.to_index()].work;
            work.packet_count += packet_count;
            work.received_bytes += transmission.byte_count as u32 * self.scale;
        }
    }

    /// Divides the capacity of a server's link by `divisor`.
    pub(crate) fn slow_link(&mut self, server_index: usize, divisor: u32) {
        self.interfaces[server_index].extra_time_factor = divisor - 1;
    }

    pub(crate) fn take_work(&mut self, server_index: usize) -> Work {
        std::mem::take(&mut self.interfaces[server_index].work)
    }

    /// Returns the delay that the server's own link adds to a round trip.
    pub(crate) fn get_link_delay(&self, server_index: usize, now: SimulatedTime) -> Duration {
        self.interfaces[server_index].idle_times.iter().map(|&time| time.max(now) - now).sum()
    }
}
