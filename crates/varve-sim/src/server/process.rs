//! The simulated runtime around the production state machine and log.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

use fastrand::Rng;
use varve_core::{Config, Replay, Server, SnapshotId, StoreReader, StoreRequest, StoreResult};
use varve_log::{LogError, LogWriter, SimulatedStorage};
use varve_proto::{LogPosition, ServerId};

use super::connections::Connections;
use super::{ExitCause, Host};
use crate::disk::{DiskSpace, MemoryStore};
use crate::environment::Environment;
use crate::network::SocketId;
use crate::random::RandomExt;
use crate::scheduler::trace;
use crate::time::SimulatedTime;

const DISK_BYTES: u64 = 1 << 40;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) enum ServerEvent {
    Tick,
    /// The end of a pacing delay.
    SendOutput,
    ConnectPeer(ServerId),
    LogWritten,
    /// A store request takes effect.
    ExecuteRead(StoreRequest, MemoryStore),
    ExecuteRequest(StoreRequest),
    /// Its result reaches the state machine, with the position if it was a checkpoint.
    CompleteRequest(StoreResult, Option<LogPosition>),
    UpdateDiskSpace,
    RequestCheckpoint,
}

pub(super) struct Process {
    pub(super) server: Server,
    connections: Connections,
    log: LogWriter<SimulatedStorage>,
    /// The batch that is being written, or an empty buffer.
    log_batch: Vec<u8>,
    is_writing_log: bool,
    snapshots: BTreeMap<SnapshotId, MemoryStore>,
    tick_time: SimulatedTime,
    is_output_scheduled: bool,
}

impl Process {
    pub(super) fn start_process(
        config: Config,
        host: &Host,
        environment: &mut Environment,
    ) -> Result<Self, ExitCause> {
        let (server, log) = Self::replay_log(config, host, environment)
            .map_err(|error| ExitCause::StartFailed(error.to_string()))?;
        let mut process = Self {
            server,
            connections: Connections::start_connections(host, environment),
            log,
            log_batch: Vec::new(),
            is_writing_log: false,
            snapshots: BTreeMap::new(),
            tick_time: SimulatedTime::NEVER,
            is_output_scheduled: false,
        };
        process.update_disk_space(host);
        Ok(process)
    }

    fn replay_log(
        config: Config,
        host: &Host,
        environment: &mut Environment,
    ) -> Result<(Server, LogWriter<SimulatedStorage>), Box<dyn Error>> {
        let store = &host.disk.store;
        let mut replay = Replay::load_checkpoint(config, store)?;
        let start = replay.get_position();
        let log = LogWriter::open(host.disk.log.clone(), start, |records| {
            environment.observe_durable_records(host.id, records);
            replay.apply_records(records, store).map_err(Box::<dyn Error>::from)
        })?;
        trace!(
            environment.scheduler,
            "server {} replayed {start:?} to {:?}",
            host.id,
            log.get_position()
        );
        environment.audit.observe_start(host.id);
        let incarnation = environment.scheduler.random.u64(..);
        Ok((replay.start_server(host.read_clocks(environment), incarnation, store)?, log))
    }

    pub(super) fn get_log_bytes(&self) -> u64 {
        self.log.get_allocated_bytes()
    }

    /// Performs some of the file operations of the log write in progress.
    pub(super) fn interrupt_log_write(mut self, host: &Host, random: &mut Rng) {
        if self.is_writing_log {
            let operation_count = random.draw_from(&[0, 1, 1, 1, 2, 3, 4, 5, 7, 1000]);
            host.disk.log.set_operation_budget(Some(operation_count));
            let _ = self.log.append_batch(&self.log_batch);
            host.disk.log.set_operation_budget(None);
        }
    }

    fn update_disk_space(&mut self, host: &Host) {
        let free_bytes = if host.disk_space == DiskSpace::Ample { DISK_BYTES / 2 } else { 0 };
        self.server.set_disk_space(free_bytes, DISK_BYTES);
    }

    pub(super) fn read_socket(
        &mut self,
        socket: SocketId,
        host: &Host,
        environment: &mut Environment,
    ) {
        self.connections.read_socket(socket, &mut self.server, host, environment);
    }

    pub(super) fn handle_event(
        &mut self,
        event: ServerEvent,
        host: &mut Host,
        environment: &mut Environment,
    ) -> Result<(), ExitCause> {
        match event {
            // `finish_iteration` runs the tick if it is due.
            ServerEvent::Tick if environment.scheduler.get_time() >= self.tick_time => {
                self.tick_time = SimulatedTime::NEVER;
            }
            ServerEvent::Tick => {}
            ServerEvent::SendOutput => {
                self.is_output_scheduled = false;
                self.send_output(host, environment);
            }
            ServerEvent::ConnectPeer(peer) => {
                self.connections.connect_peer(peer, host, environment)
            }
            ServerEvent::LogWritten => self.finish_log_write(host, environment)?,
            ServerEvent::ExecuteRead(request, snapshot) => {
                execute_request(request, Some(&snapshot), host, environment);
            }
            ServerEvent::ExecuteRequest(request) => {
                execute_request(request, None, host, environment)
            }
            ServerEvent::CompleteRequest(result, checkpoint_position) => {
                if let Some(position) = checkpoint_position {
                    self.log.release_segments(position);
                }
                self.server.handle_store_result(result);
            }
            ServerEvent::UpdateDiskSpace => self.update_disk_space(host),
            ServerEvent::RequestCheckpoint => self.server.request_checkpoint(),
        }
        Ok(())
    }

    fn finish_log_write(
        &mut self,
        host: &mut Host,
        environment: &mut Environment,
    ) -> Result<(), ExitCause> {
        if host.disk_space != DiskSpace::Exhausted && std::mem::take(&mut host.is_next_sync_failing)
        {
            host.disk.log.fail_next_sync();
        }
        let result = self.log.append_batch(&self.log_batch);
        if let Err(LogError::Full) = result {
            host.schedule_event(FULL_DISK_RETRY_INTERVAL, ServerEvent::LogWritten, environment);
            return Ok(());
        }
        self.is_writing_log = false;
        let position = result.map_err(|error| ExitCause::LogFailed(error.to_string()))?;
        trace!(environment.scheduler, "server {} log is durable at {}", host.id, position.0);
        environment.observe_durable_records(host.id, &self.log_batch);
        self.server.handle_log_durable(position);
        Ok(())
    }

    /// Runs due timers, and starts the output that the iteration's input caused.
    pub(super) fn finish_iteration(
        &mut self,
        host: &Host,
        environment: &mut Environment,
    ) -> Result<(), ExitCause> {
        if self.server.get_next_deadline() <= host.read_clocks(environment).monotonic {
            self.server.handle_tick();
        }
        if let Some(error) = self.server.get_fatal_error() {
            return Err(ExitCause::Refused(error.to_string()));
        }
        self.submit_store_requests(host, environment);
        let pacing_delay = environment.config.pacing_delay;
        if pacing_delay.is_zero() {
            self.send_output(host, environment);
        } else if !self.is_output_scheduled
            && (self.is_log_batch_ready() | self.connections.collect_destinations(&mut self.server))
        {
            self.is_output_scheduled = true;
            let delay = environment.scheduler.random.add_jitter(pacing_delay);
            host.schedule_event(delay, ServerEvent::SendOutput, environment);
        }
        self.connections.resume_clients(&self.server, host, environment);
        self.schedule_tick(host, environment);
        Ok(())
    }

    fn schedule_tick(&mut self, host: &Host, environment: &mut Environment) {
        // A real timer is late, so a deadline that is always due cannot stop simulated time.
        const TIMER_SLACK: Duration = Duration::from_micros(20);
        let now = environment.scheduler.get_time();
        let deadline = host.clock.convert_deadline(self.server.get_next_deadline());
        let tick_time = deadline.max(now) + TIMER_SLACK;
        if tick_time < self.tick_time {
            self.tick_time = tick_time;
            host.schedule_event(tick_time - now, ServerEvent::Tick, environment);
        }
    }

    fn is_log_batch_ready(&self) -> bool {
        !self.is_writing_log && self.server.is_log_flush_due()
    }

    fn send_output(&mut self, host: &Host, environment: &mut Environment) {
        self.connections.send_frames(&mut self.server, environment);
        if self.is_log_batch_ready() {
            self.is_writing_log = true;
            self.log_batch.clear();
            self.server.take_log_batch(&mut self.log_batch);
            environment.observe_log_write(host.id, &self.log_batch);
            host.schedule_disk_event(ServerEvent::LogWritten, environment);
        }
        self.submit_store_requests(host, environment);
    }

    fn submit_store_requests(&mut self, host: &Host, environment: &mut Environment) {
        while let Some(request) = self.server.pop_store_request() {
            let event = match request {
                StoreRequest::OpenSnapshot(id) => {
                    self.snapshots.insert(id, host.disk.store.clone());
                    continue;
                }
                StoreRequest::CloseSnapshot(id) => {
                    self.snapshots.remove(&id).expect("only an open snapshot is closed");
                    continue;
                }
                StoreRequest::Release(_) => continue,
                StoreRequest::ReadPage(ref page) => {
                    let snapshot = self.snapshots[&page.get_snapshot()].clone();
                    ServerEvent::ExecuteRead(request, snapshot)
                }
                StoreRequest::Read(_) | StoreRequest::Checkpoint(_) => {
                    ServerEvent::ExecuteRequest(request)
                }
            };
            host.schedule_event(draw_store_latency(host, environment), event, environment);
        }
    }
}

/// The range is wide, so that reads and checkpoints overtake each other.
fn draw_store_latency(host: &Host, environment: &mut Environment) -> Duration {
    let scheduler = &mut environment.scheduler;
    let latency = scheduler.random.draw_duration(host.disk_latency / 16, host.disk_latency * 2);
    scheduler.draw_latency(latency)
}

fn execute_request(
    request: StoreRequest,
    snapshot: Option<&MemoryStore>,
    host: &mut Host,
    environment: &mut Environment,
) {
    let store = snapshot.unwrap_or(&host.disk.store);
    let (result, checkpoint_position) = match request {
        StoreRequest::Read(read) => {
            let value = store.get_value(read.get_key());
            (value.and_then(|value| read.complete(value.as_deref())), None)
        }
        StoreRequest::ReadPage(page) => (page.execute(store), None),
        StoreRequest::Checkpoint(checkpoint) => {
            let position = checkpoint.get_position();
            trace!(
                environment.scheduler,
                "server {} writes a checkpoint at {}", host.id, position.0
            );
            host.disk.store.apply_writes(&checkpoint.encode_writes());
            (Ok(checkpoint.complete()), Some(position))
        }
        _ => unreachable!("other requests are handled at submission"),
    };
    let result = result.expect("the store holds only what checkpoints wrote");
    let event = ServerEvent::CompleteRequest(result, checkpoint_position);
    host.schedule_event(draw_store_latency(host, environment), event, environment);
}
