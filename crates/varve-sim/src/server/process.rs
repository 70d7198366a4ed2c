//! The simulated runtime around the production host, shards and log.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

use fastrand::Rng;
use varve_core::ShardStateMachine;
use varve_host::{
    HostConfig, Job, JobResult, Leadership, LogRestorer, Shard, ShardInput, ShardOutput,
    StoreSummary,
};
use varve_log::{LogError, LogStart, LogWriter, SimulatedStorage};
use varve_proto::codec::encode_value;
use varve_proto::{
    LeaderEpoch, LogPosition, MetadataServerId, MonotonicTime, PeerTraffic, ShardId,
};
use xxhash_rust::xxh3::xxh3_64;

use super::connections::Connections;
use super::jobs::{Completion, JobRunner, PendingJob};
use super::{ExitCause, Host};
use crate::disk::{BLOCK_BYTES, DiskSpace};
use crate::environment::Environment;
use crate::network::SocketId;
use crate::random::RandomExt;
use crate::scheduler::trace;
use crate::time::SimulatedTime;

const DISK_BYTES: u64 = 1 << 40;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) enum ServerEvent {
    Tick,
    /// Starts an iteration of a server with a limited CPU.
    RunIteration,
    /// The end of a pacing delay.
    SendOutput,
    ConnectPeer(MetadataServerId, PeerTraffic),
    /// With the duration of the write.
    LogWritten(Duration),
    /// A job takes effect.
    ExecuteJob(Box<PendingJob>),
    /// Its result reaches the host.
    CompleteJob(Box<Completion>),
    UpdateDiskSpace,
    RequestCheckpoint,
    FailShard(ShardId),
    SetOutlier(bool),
}

/// A shard's output may wait for the end of a pacing delay, as if it ran on another thread.
struct RunningShard {
    shard: Box<Shard>,
    output: ShardOutput,
}

pub(super) struct Process {
    pub(super) server: varve_host::Host,
    shards: BTreeMap<Leadership, RunningShard>,
    shard_input: ShardInput,
    connections: Connections,
    jobs: JobRunner,
    log: LogWriter<SimulatedStorage>,
    log_start: LogStart<SimulatedStorage>,
    log_batch: Vec<u8>,
    confirms_only_copy: bool,
    /// `Some` while `log_batch` is being written.
    trim_position: Option<LogPosition>,
    tick_time: SimulatedTime,
    is_output_scheduled: bool,
}

impl Process {
    pub(super) fn start_process(
        host: &mut Host,
        environment: &mut Environment,
    ) -> Result<Self, Box<dyn Error>> {
        let config = HostConfig {
            server: host.id,
            incarnation: xxh3_64(&encode_value(&(
                environment.config.seed,
                host.id,
                host.generation,
            ))),
            server_count: environment.config.server_count,
            first_leaders: (0..environment.config.get_shard_count())
                .map(|index| environment.config.get_first_leader(index))
                .collect(),
            replica_count: environment.config.replica_count,
            settings: environment.config.host_settings.clone(),
            shard_settings: environment.config.settings.clone(),
        };
        let disk = &host.disk;
        let log_start = LogStart::open(disk.log.clone())?;
        let start = log_start.get_position();
        let mut restorer = LogRestorer::new(config.server, start, BLOCK_BYTES as usize)
            .with_replica_count(config.replica_count);
        let log =
            LogWriter::open_with_gaps(disk.log.clone(), log_start.get_durable_range(), |batch| {
                restorer.add_batch(batch.position, batch.records).map_err(Box::<dyn Error>::from)
            })?;
        let end = log.get_position();
        trace!(environment.scheduler, "server {} read its log from {start:?} to {end:?}", host.id);
        let mut restored = restorer.match_stores(disk.list_stores(), |store| {
            let store = disk.find_store(store).expect("the store was listed");
            StoreSummary::read_from_store(store)
        });
        restored.restore_copies(disk.retained_tables.keys().copied().collect(), |store| {
            varve_host::CopyProgress::read_from_store(disk.find_store(store)?)
        });
        let mut process = Self {
            server: varve_host::Host::new(
                config,
                restored,
                host.read_clocks(environment).monotonic,
            )?,
            shards: BTreeMap::new(),
            shard_input: ShardInput::default(),
            connections: Connections::start_connections(host, environment),
            jobs: JobRunner::default(),
            log,
            log_start,
            log_batch: Vec::new(),
            confirms_only_copy: false,
            trim_position: None,
            tick_time: SimulatedTime::NEVER,
            is_output_scheduled: false,
        };
        let servers = varve_proto::MetadataServerSet::from_count(environment.config.server_count);
        process.server.set_remote_servers(servers - host.id.into());
        process.server.merge_access_list(&host.disk.access_list);
        process.update_disk_space(host);
        // As in the real runtime, the start includes the replay of the shards that need no takeover.
        while let Some(job) = process.server.pop_job() {
            if let Some(job) = process.jobs.prepare_job(job, host) {
                let completion = process.jobs.execute_job(job, host, environment);
                process.complete_job(completion);
            }
        }
        if let Some(error) = process.server.get_fatal_error() {
            return Err(error.clone().into());
        }
        Ok(process)
    }

    pub(super) fn get_host(&self) -> &varve_host::Host {
        &self.server
    }

    pub(super) fn get_host_mut(&mut self) -> &mut varve_host::Host {
        &mut self.server
    }

    /// Returns the epoch and the state machine of `shard`, if this process runs it.
    pub(super) fn find_state_machine(
        &self,
        shard: ShardId,
    ) -> Option<(LeaderEpoch, &ShardStateMachine)> {
        let running = self.shards.iter().rfind(|(leadership, _)| leadership.shard == shard);
        running.map(|(leadership, running)| (leadership.epoch, running.shard.get_state_machine()))
    }

    /// Calls `update` in an iteration of `shard`, if this process runs it.
    pub(super) fn update_state_machine<T>(
        &mut self,
        shard: ShardId,
        now: varve_core::Now,
        update: impl FnOnce(&mut ShardStateMachine) -> T,
    ) -> Option<T> {
        let (&leadership, running) =
            self.shards.iter_mut().rfind(|(leadership, _)| leadership.shard == shard)?;
        let server = running.shard.get_state_machine_mut();
        server.set_time(now);
        // Input causes the iteration that takes the output of `update`.
        self.server.call_server(leadership, Box::new(|_| ()));
        Some(update(server))
    }

    pub(super) fn set_time(&mut self, now: MonotonicTime) {
        self.server.set_time(now);
    }

    pub(super) fn get_log_bytes(&self) -> u64 {
        self.log.get_allocated_bytes()
    }

    /// Performs some of the file operations of the log write in progress.
    pub(super) fn interrupt_log_write(mut self, host: &Host, random: &mut Rng) {
        if let Some(trim_position) = self.trim_position {
            let operation_count = random.draw_from(&[0, 1, 1, 1, 2, 3, 4, 5, 7, 1000]);
            host.disk.log.set_operation_budget(Some(operation_count));
            let _ = self.write_log_batch(trim_position);
            host.disk.log.set_operation_budget(None);
        }
    }

    fn update_disk_space(&mut self, host: &Host) {
        let free_bytes = match host.disk_space {
            DiskSpace::Ample => DISK_BYTES / 2,
            DiskSpace::BelowReserve => varve_core::Settings::default().reserve_bytes / 2,
            DiskSpace::Exhausted => 0,
        };
        self.server.update_conditions(|it| it.disk_space = Some((free_bytes, DISK_BYTES)));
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
                self.connections.update_paths(&mut self.server, host, environment);
            }
            ServerEvent::Tick | ServerEvent::RunIteration => {}
            ServerEvent::SendOutput => {
                self.is_output_scheduled = false;
                self.send_output(host, environment)?;
            }
            ServerEvent::ConnectPeer(peer, traffic) => {
                self.connections.connect_peer(peer, traffic, host, environment)
            }
            ServerEvent::LogWritten(duration) => {
                self.finish_log_write(duration, host, environment)?
            }
            ServerEvent::ExecuteJob(job) => {
                let completion = self.jobs.execute_job(*job, host, environment);
                host.schedule_store_event(ServerEvent::CompleteJob(completion.into()), environment);
            }
            ServerEvent::CompleteJob(completion) => self.complete_job(*completion),
            ServerEvent::UpdateDiskSpace => self.update_disk_space(host),
            ServerEvent::FailShard(shard) => {
                for &leadership in self.shards.keys().filter(|it| it.shard == shard) {
                    let cause = "simulated panic".into();
                    self.server.handle_job_result(JobResult::ShardFailed { leadership, cause });
                }
            }
            ServerEvent::SetOutlier(is_outlier) => {
                self.server.update_replicator(|it| it.set_simulated_outlier(is_outlier))
            }
            ServerEvent::RequestCheckpoint => {
                for &leadership in self.shards.keys() {
                    self.server
                        .call_server(leadership, Box::new(ShardStateMachine::request_checkpoint));
                }
            }
        }
        Ok(())
    }

    fn complete_job(&mut self, completion: Completion) {
        let result = match completion {
            Completion::Started(leadership, store, shard) => {
                self.shards.insert(leadership, RunningShard { shard, output: Default::default() });
                JobResult::ShardStarted { leadership, store }
            }
            Completion::Other(result) => result,
        };
        self.server.handle_job_result(result);
    }

    fn write_log_batch(&mut self, trim_position: LogPosition) -> Result<LogPosition, LogError> {
        let position = self.log.append_batch(&self.log_batch)?;
        if self.confirms_only_copy {
            self.log_start.record_end(&self.log)?;
        }
        self.log_start.trim_prefix(&mut self.log, trim_position)?;
        Ok(position)
    }

    fn finish_log_write(
        &mut self,
        duration: Duration,
        host: &mut Host,
        environment: &mut Environment,
    ) -> Result<(), ExitCause> {
        if host.disk_space != DiskSpace::Exhausted && std::mem::take(&mut host.is_next_sync_failing)
        {
            host.disk.log.fail_next_sync();
        }
        let result = self.write_log_batch(self.trim_position.expect("a batch is being written"));
        if let Err(LogError::Full) = result {
            let event = ServerEvent::LogWritten(duration);
            host.schedule_event(FULL_DISK_RETRY_INTERVAL, event, environment);
            return Ok(());
        }
        self.trim_position = None;
        let position = result.map_err(|error| ExitCause::LogFailed(error.to_string()))?;
        trace!(environment.scheduler, "server {} log is durable at {}", host.id, position.0);
        environment.observe_durable_batch(&self.log_batch);
        self.server.handle_log_durable(position, duration);
        Ok(())
    }

    /// Runs due timers and shards, and starts the output that the iteration's input caused.
    pub(super) fn finish_iteration(
        &mut self,
        host: &mut Host,
        environment: &mut Environment,
    ) -> Result<(), ExitCause> {
        let pacing_delay = environment.config.pacing_delay;
        self.run_shards(host, environment);
        if pacing_delay.is_zero() {
            self.send_output(host, environment)?;
            // One shard's output may be another's input.
            while self.run_shards(host, environment) {
                self.send_output(host, environment)?;
            }
        } else if !self.is_output_scheduled && self.has_output() {
            self.is_output_scheduled = true;
            let delay = environment.scheduler.random.add_jitter(pacing_delay);
            host.schedule_event(delay, ServerEvent::SendOutput, environment);
        }
        if let Some(list) = self.server.take_changed_access_list() {
            host.disk.access_list.clone_from(list);
        }
        self.submit_jobs(host, environment);
        self.schedule_tick(host, environment);
        Ok(())
    }

    /// Runs the shards that have input or a due deadline. Returns whether any had input.
    fn run_shards(&mut self, host: &Host, environment: &mut Environment) -> bool {
        let now = host.read_clocks(environment);
        self.server.start_due_work();
        environment.observe_replicas(host.id, &self.server);
        let mut has_any_input = false;
        for (&leadership, RunningShard { shard, output }) in &mut self.shards {
            let has_input = self.server.take_shard_input(leadership, &mut self.shard_input);
            if has_input || shard.get_next_deadline() <= now.monotonic {
                shard.run_iteration(now, &mut self.shard_input, output, |_| Vec::new());
            }
            has_any_input |= has_input;
        }
        has_any_input
    }

    fn has_output(&mut self) -> bool {
        self.connections.collect_endpoints(&mut self.server)
            || self.is_log_batch_ready()
            || self.shards.values().any(|running| !running.output.is_empty())
    }

    fn schedule_tick(&mut self, host: &Host, environment: &mut Environment) {
        // A real timer is late, so a deadline that is always due cannot stop simulated time.
        const TIMER_SLACK: Duration = Duration::from_micros(20);
        let now = environment.scheduler.get_time();
        let deadlines = self.shards.values().map(|running| running.shard.get_next_deadline());
        let deadline = host
            .clock
            .convert_deadline(deadlines.fold(self.server.get_next_deadline(), MonotonicTime::min));
        let tick_time = deadline.max(now) + TIMER_SLACK;
        if tick_time < self.tick_time {
            self.tick_time = tick_time;
            host.schedule_event(tick_time - now, ServerEvent::Tick, environment);
        }
    }

    fn is_log_batch_ready(&self) -> bool {
        self.trim_position.is_none() && self.server.has_log_batch()
    }

    fn send_output(&mut self, host: &Host, environment: &mut Environment) -> Result<(), ExitCause> {
        for (&leadership, running) in &mut self.shards {
            self.server.handle_shard_output(leadership, &mut running.output);
        }
        if let Some(error) = self.server.get_fatal_error() {
            return Err(ExitCause::Refused(error.to_string()));
        }
        if let Some((sender, error)) = self.server.pop_protocol_error() {
            panic!("server {} rejected a frame of {sender:?}: {error}", host.id);
        }
        while let Some(notice) = self.server.pop_notice() {
            trace!(environment.scheduler, "server {}: {notice:?}", host.id);
        }
        self.connections.send_frames(&mut self.server, environment);
        if self.is_log_batch_ready() {
            self.confirms_only_copy = self.server.confirms_only_copy();
            self.trim_position = Some(self.server.take_log_batch(&mut self.log_batch));
            environment.observe_log_write(host.id, &self.log_batch);
            host.schedule_log_write(environment);
        }
        Ok(())
    }

    fn submit_jobs(&mut self, host: &mut Host, environment: &mut Environment) {
        while let Some(job) = self.server.pop_job() {
            if let Job::StopShard(leadership) = job {
                self.shards.remove(&leadership).expect("only a running shard is stopped");
            }
            if let Some(job) = self.jobs.prepare_job(job, host) {
                host.schedule_store_event(ServerEvent::ExecuteJob(job.into()), environment);
            }
        }
    }
}
