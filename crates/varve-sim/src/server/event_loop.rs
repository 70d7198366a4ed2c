//! The event loop of a server with a limited CPU. Input waits for the next iteration, which the
//! previous one's CPU time and the production pacer delay.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use varve_host::Pacer;
use varve_proto::MonotonicTime;

use super::process::Process;
use super::{ExitCause, Host, ServerEvent};
use crate::environment::Environment;
use crate::network::SocketId;
use crate::scheduler::Machine;
use crate::time::SimulatedTime;

/// These two equal the values of the real event loop.
const MAX_CLIENT_READ_COUNT: u32 = 512;
const ROUND_TRIP_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct EventLoop {
    events: Vec<ServerEvent>,
    peer_sockets: Vec<SocketId>,
    client_sockets: VecDeque<SocketId>,
    /// The sockets in both queues.
    queued_sockets: BTreeSet<SocketId>,
    pacer: Pacer,
    round_trip_sample_time: SimulatedTime,
    next_start_time: SimulatedTime,
    is_scheduled: bool,
}

impl EventLoop {
    pub(super) fn queue_event(
        &mut self,
        event: ServerEvent,
        host: &Host,
        environment: &mut Environment,
    ) {
        self.events.push(event);
        self.schedule_iteration(host, environment);
    }

    pub(super) fn queue_socket(
        &mut self,
        socket: SocketId,
        host: &Host,
        environment: &mut Environment,
    ) {
        match environment.network.get_remote_machine(socket) {
            _ if !self.queued_sockets.insert(socket) => {}
            Machine::Client(_) => self.client_sockets.push_back(socket),
            _ => self.peer_sockets.push(socket),
        }
        self.schedule_iteration(host, environment);
    }

    fn schedule_iteration(&mut self, host: &Host, environment: &mut Environment) {
        if !std::mem::replace(&mut self.is_scheduled, true) {
            let now = environment.scheduler.get_time();
            host.schedule_event(
                self.next_start_time.max(now) - now,
                ServerEvent::RunIteration,
                environment,
            );
        }
    }

    pub(super) fn run_iteration(
        &mut self,
        process: &mut Process,
        host: &mut Host,
        environment: &mut Environment,
    ) -> Result<(), ExitCause> {
        self.is_scheduled = false;
        let start_time = host.read_clocks(environment).monotonic;
        process.set_time(start_time);
        process.server.hold_commit_packets(self.pacer.holds_commit_packets(start_time));
        let scale = environment.network.capacity.as_ref().expect("capacity is limited").scale;
        let client_count =
            self.client_sockets.len().min(MAX_CLIENT_READ_COUNT.div_ceil(scale) as usize);
        for socket in self.peer_sockets.drain(..).chain(self.client_sockets.drain(..client_count)) {
            self.queued_sockets.remove(&socket);
            process.read_socket(socket, host, environment);
        }
        for event in self.events.drain(..) {
            process.handle_event(event, host, environment)?;
        }
        process.finish_iteration(host, environment)?;
        self.pace_next_iteration(start_time, process, host, environment);
        if !self.client_sockets.is_empty() {
            self.schedule_iteration(host, environment);
        }
        Ok(())
    }

    fn pace_next_iteration(
        &mut self,
        start_time: MonotonicTime,
        process: &mut Process,
        host: &Host,
        environment: &mut Environment,
    ) {
        let Environment { config, scheduler, network, .. } = environment;
        let (now, index) = (scheduler.get_time(), host.id.to_index());
        let capacity = network.capacity.as_mut().expect("capacity is limited");
        let sample_age = now - self.round_trip_sample_time;
        if sample_age >= ROUND_TRIP_SAMPLE_INTERVAL {
            self.round_trip_sample_time = now;
            let round_trip = config.network_latency * 3 + capacity.get_link_delay(index, now);
            self.pacer.set_round_trip(round_trip, sample_age);
            process.server.set_link_delay(self.pacer.get_link_delay());
        }
        let work = capacity.take_work(index);
        let busy_time = work.get_cpu_time();
        process.server.record_iteration_cpu_time(busy_time);
        let interval = self.pacer.end_iteration(
            start_time,
            busy_time,
            work.packet_count,
            config.server_count - 1,
        );
        self.next_start_time = now + interval.max(busy_time);
    }
}
