//! A metadata server's machine: its disk and clock, and the life cycle of its process.

mod connections;
mod event_loop;
mod jobs;
mod peer_paths;
mod process;
mod stalls;

use std::time::Duration;

use varve_core::ShardStateMachine;
use varve_log::{LogError, LogStart, LogWriter, Storage};
use varve_proto::{LeaderEpoch, MetadataServerId, ShardId};

use self::event_loop::EventLoop;
use self::process::Process;
pub(crate) use self::process::ServerEvent;
use self::stalls::StallState;
pub use self::stalls::Stalls;
use crate::config::ClusterConfig;
use crate::disk::{Disk, DiskSpace};
use crate::environment::Environment;
use crate::network::{Packet, SocketId};
use crate::random::RandomExt;
use crate::scheduler::{Event, Machine, trace};
use crate::time::Clock;

/// The longest time until the other end of a connection notices a power loss.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(4);

/// What outlasts a process.
pub(crate) struct Host {
    pub(crate) id: MetadataServerId,
    pub(crate) clock: Clock,
    pub(crate) disk: Disk,
    pub(crate) disk_latency: Duration,
    pub(crate) disk_space: DiskSpace,
    pub(crate) is_next_sync_failing: bool,
    /// Count of processes started.
    pub(crate) generation: u64,
}

pub(crate) struct ServerMachine {
    pub(crate) host: Host,
    /// Why the last process stopped by itself or did not start.
    pub(crate) exit_cause: Option<ExitCause>,
    process: Option<Process>,
    /// Used only while capacity is limited.
    event_loop: EventLoop,
    /// `Some` while the process is paused: the events that wait for it.
    deferred_events: Option<Vec<ServerEvent>>,
    stall_state: StallState,
}

/// Why a server's process ended without being killed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ExitCause {
    /// The log or the store could not be replayed.
    StartFailed(String),
    LogFailed(String),
    /// The server found that its disk is old, empty or foreign.
    Refused(String),
}

impl ServerMachine {
    pub(crate) fn new(id: MetadataServerId, clock: Clock, config: &ClusterConfig) -> Self {
        let disk = Disk::format_disk(id, config, clock.get_wall_time(Default::default()));
        let disk_latency = config.disk_latency;
        let host = Host {
            id,
            clock,
            disk,
            disk_latency,
            disk_space: DiskSpace::Ample,
            is_next_sync_failing: false,
            generation: 0,
        };
        Self {
            host,
            exit_cause: None,
            process: None,
            event_loop: EventLoop::default(),
            deferred_events: None,
            stall_state: StallState::default(),
        }
    }

    pub(crate) fn get_state_machine(&self) -> Option<&ShardStateMachine> {
        Some(self.find_state_machine(self.host.id.to_unreplicated_shard())?.1)
    }

    /// Returns the epoch and the state machine of `shard`, if this machine runs it.
    pub(crate) fn find_state_machine(
        &self,
        shard: ShardId,
    ) -> Option<(LeaderEpoch, &ShardStateMachine)> {
        self.process.as_ref()?.find_state_machine(shard)
    }

    pub(crate) fn get_host(&self) -> Option<&varve_host::Host> {
        self.process.as_ref().map(Process::get_host)
    }

    pub(crate) fn get_log_bytes(&self) -> Option<u64> {
        self.process.as_ref().map(Process::get_log_bytes)
    }

    pub(crate) fn start_process(&mut self, environment: &mut Environment) {
        if self.process.is_some() {
            return;
        }
        self.host.generation += 1;
        self.exit_cause = None;
        match Process::start_process(&mut self.host, environment) {
            Ok(process) => {
                self.process = Some(process);
                self.run_process(environment, |_, _, _| Ok(()));
            }
            Err(error) => self.exit_process(ExitCause::StartFailed(error.to_string()), environment),
        }
    }

    pub(crate) fn interrupt_start(&mut self, environment: &mut Environment) {
        if self.process.is_none() {
            let log = &self.host.disk.log;
            let file_count = log.list_files().expect("listing cannot fail").len() as u64;
            // Each file is synced first, and the repair of a torn tail follows.
            log.set_operation_budget(Some(environment.scheduler.random.u64(..file_count + 4)));
            let _ = LogStart::open(log.clone()).and_then(|start| {
                LogWriter::open(log.clone(), start.get_position(), |_| Ok::<_, LogError>(()))
            });
            self.kill_process(true, environment);
        }
    }

    /// Ends the process. Its last log write may have reached the page cache or the disk in part.
    pub(crate) fn kill_process(&mut self, is_power_lost: bool, environment: &mut Environment) {
        let Environment { scheduler, network, .. } = environment;
        self.deferred_events = None;
        self.stall_state.is_stalled = false;
        self.event_loop = EventLoop::default();
        if let Some(process) = self.process.take() {
            process.interrupt_log_write(&self.host, &mut scheduler.random);
        }
        if is_power_lost {
            self.host.disk.log.cut_power(scheduler.random.u64(..));
        }
        let max_delay = if is_power_lost { KEEPALIVE_TIMEOUT } else { Duration::from_micros(200) };
        for socket in network.get_open_sockets(Machine::Server(self.host.id)).to_vec() {
            let delay = scheduler.random.draw_duration(max_delay / 1000, max_delay);
            network.abort_socket(socket, delay, scheduler);
        }
    }

    fn exit_process(&mut self, cause: ExitCause, environment: &mut Environment) {
        trace!(environment.scheduler, "server {} exits: {cause:?}", self.host.id);
        self.kill_process(false, environment);
        self.exit_cause = Some(cause);
        environment.exited_servers.insert(self.host.id);
    }

    pub(crate) fn pause_process(&mut self) {
        self.stall_state.is_stalled = false;
        if self.process.is_some() {
            self.deferred_events.get_or_insert_default();
        }
    }

    /// The process sees its overdue timers and its sockets in a random order.
    pub(crate) fn resume_process(&mut self, environment: &mut Environment) {
        let Environment { scheduler, network, .. } = environment;
        self.stall_state.is_stalled = false;
        let Some(events) = self.deferred_events.take() else { return };
        let (server, generation) = (self.host.id, self.host.generation);
        for event in events {
            let delay = scheduler.random.add_jitter(Duration::from_micros(5));
            scheduler.schedule_after(delay, Event::Server { server, generation, event });
        }
        network.schedule_reads(Machine::Server(server), scheduler);
    }

    pub(crate) fn handle_event(&mut self, event: ServerEvent, environment: &mut Environment) {
        match &mut self.deferred_events {
            Some(events) => events.push(event),
            None if matches!(event, ServerEvent::RunIteration) => {
                self.run_queued_iteration(environment)
            }
            None if environment.network.capacity.is_some() && self.process.is_some() => {
                self.event_loop.queue_event(event, &self.host, environment)
            }
            None => self.run_process(environment, |process, host, environment| {
                process.handle_event(event, host, environment)
            }),
        }
    }

    pub(crate) fn update_state_machine<T>(
        &mut self,
        shard: ShardId,
        update: impl FnOnce(&mut ShardStateMachine) -> T,
        environment: &mut Environment,
    ) -> Option<T> {
        let mut output = None;
        if self.deferred_events.is_none() {
            self.run_process(environment, |process, host, environment| {
                output = process.update_state_machine(shard, host.read_clocks(environment), update);
                Ok(())
            });
        }
        output
    }

    /// Calls `update` in an iteration of the event loop, unless the process is down or paused.
    pub(crate) fn update_host<T>(
        &mut self,
        update: impl FnOnce(&mut varve_host::Host) -> T,
        environment: &mut Environment,
    ) -> Option<T> {
        let mut output = None;
        if self.deferred_events.is_none() {
            self.run_process(environment, |process, _, _| {
                output = Some(update(process.get_host_mut()));
                Ok(())
            });
        }
        output
    }

    pub(crate) fn read_socket(&mut self, socket: SocketId, environment: &mut Environment) {
        let Environment { scheduler, network, .. } = environment;
        if self.process.is_none() {
            if let Some(Packet::Connect | Packet::Close) =
                network.receive_packet(socket, scheduler.get_time())
            {
                network.close_socket(socket, scheduler);
            }
        } else if network.capacity.is_some() {
            self.event_loop.queue_socket(socket, &self.host, environment);
        } else if self.deferred_events.is_none() {
            self.run_process(environment, |process, host, environment| {
                process.read_socket(socket, host, environment);
                Ok(())
            });
        }
    }

    fn run_queued_iteration(&mut self, environment: &mut Environment) {
        if let Some(process) = &mut self.process
            && let Err(cause) = self.event_loop.run_iteration(process, &mut self.host, environment)
        {
            self.exit_process(cause, environment);
        }
    }

    /// Runs one iteration of the process's event loop, with `handle_input` as its input.
    fn run_process(
        &mut self,
        environment: &mut Environment,
        handle_input: impl FnOnce(&mut Process, &mut Host, &mut Environment) -> Result<(), ExitCause>,
    ) {
        let Some(process) = &mut self.process else { return };
        process.set_time(self.host.read_clocks(environment).monotonic);
        let result = handle_input(process, &mut self.host, environment)
            .and_then(|()| process.finish_iteration(&mut self.host, environment));
        if let Err(cause) = result {
            self.exit_process(cause, environment);
        }
    }
}

impl Host {
    fn read_clocks(&self, environment: &Environment) -> varve_core::Now {
        let now = environment.scheduler.get_time();
        varve_core::Now {
            monotonic: self.clock.get_monotonic_time(now),
            wall: self.clock.get_wall_time(now),
        }
    }

    fn schedule_event(&self, delay: Duration, event: ServerEvent, environment: &mut Environment) {
        let event = Event::Server { server: self.id, generation: self.generation, event };
        environment.scheduler.schedule_after(delay, event);
    }

    /// The range is wide, so that reads and checkpoints overtake each other.
    fn schedule_store_event(&self, event: ServerEvent, environment: &mut Environment) {
        let scheduler = &mut environment.scheduler;
        let latency = scheduler.random.draw_duration(self.disk_latency / 16, self.disk_latency * 2);
        let delay = scheduler.draw_latency(latency);
        self.schedule_event(delay, event, environment);
    }

    fn schedule_log_write(&self, environment: &mut Environment) {
        let delay = environment.scheduler.draw_latency(self.disk_latency);
        self.schedule_event(delay, ServerEvent::LogWritten(delay), environment);
    }
}
