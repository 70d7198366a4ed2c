//! A client's machine: the production client engine, its connections and its callers' tasks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Waker;
use std::time::Duration;

use futures::executor::LocalPool;
use futures::task::LocalSpawnExt;
use varve_client::Client;
use varve_client::engine::{ConnectionId, Disconnection, DriverEvent, Engine, EngineConfig};
use varve_proto::MonotonicTime;
use varve_proto::limits::MAX_SHARD_COUNT;

use crate::data_client::DataClient;
use crate::environment::Environment;
use crate::network::{Packet, SocketId};
use crate::random::RandomExt;
use crate::scheduler::{Event, Machine};
use crate::time::{Clock, SimulatedTime};

pub(crate) struct ClientMachine {
    index: usize,
    clock: Clock,
    /// The reading of `clock` that the engine sees.
    monotonic_time: Arc<AtomicU64>,
    engine: Arc<Engine>,
    client: Client,
    /// Absent in a cluster without data servers.
    data_client: Option<DataClient>,
    tasks: LocalPool,
    sockets: BTreeMap<SocketId, ConnectionId>,
    tick_time: SimulatedTime,
    pub(crate) is_paused: bool,
}

impl ClientMachine {
    pub(crate) fn new(index: usize, clock: Clock, environment: &mut Environment) -> Self {
        let monotonic_time = Arc::new(AtomicU64::new(0));
        let seed = environment.scheduler.random.u64(..);
        let config = EngineConfig {
            options: environment.config.client_options[index].clone(),
            shard_count: environment.config.get_shard_count(),
            first_leaders: (0..MAX_SHARD_COUNT)
                .map(|it| environment.config.get_first_leader(it))
                .collect(),
            min_active_version: environment.config.active_version,
            is_replicated: environment.config.replica_count > 1,
            lease_term: environment.config.settings.lease_term,
            initial_server_count: environment.config.get_initial_server_count(),
            ..EngineConfig::new(environment.config.server_count, seed)
        };
        let shared_time = monotonic_time.clone();
        let engine =
            Engine::new(config, move || MonotonicTime(shared_time.load(Ordering::Relaxed)));
        let client = Client::from_engine(engine.clone());
        let data_client = (environment.config.data_server_count > 0).then(|| {
            DataClient::attach_to_client(
                &client,
                index,
                &environment.config,
                clock,
                monotonic_time.clone(),
            )
        });
        Self {
            index,
            clock,
            monotonic_time,
            client,
            data_client,
            engine,
            tasks: LocalPool::new(),
            sockets: BTreeMap::new(),
            tick_time: SimulatedTime::NEVER,
            is_paused: false,
        }
    }

    pub(crate) fn get_client(&self) -> &Client {
        &self.client
    }

    /// Replaces the process with a new one. Its tasks are dropped, and it sends nothing more.
    pub(crate) fn restart_process(&mut self, environment: &mut Environment) {
        let Environment { scheduler, network, .. } = environment;
        let max_delay = Duration::from_secs(4);
        for socket in network.get_open_sockets(Machine::Client(self.index)).to_vec() {
            let delay = scheduler.random.draw_duration(Duration::from_micros(50), max_delay);
            network.abort_socket(socket, delay, scheduler);
        }
        *self = Self::new(self.index, self.clock, environment);
    }

    pub(crate) fn spawn_task(
        &mut self,
        task: impl Future<Output = ()> + 'static,
        environment: &mut Environment,
    ) {
        self.tasks.spawner().spawn_local(task).expect("the pool is alive");
        environment.scheduler.schedule_after(Duration::ZERO, Event::WakeClient(self.index));
    }

    pub(crate) fn resume_process(&mut self, environment: &mut Environment) {
        let Environment { scheduler, network, .. } = environment;
        self.is_paused = false;
        network.schedule_reads(Machine::Client(self.index), scheduler);
        let delay = scheduler.random.add_jitter(Duration::from_micros(4));
        scheduler.schedule_after(delay, Event::WakeClient(self.index));
    }

    pub(crate) fn update_clock(&self, environment: &Environment) {
        let time = self.clock.get_monotonic_time(environment.scheduler.get_time());
        self.monotonic_time.store(time.0, Ordering::Relaxed);
    }

    pub(crate) fn read_socket(&mut self, socket: SocketId, environment: &mut Environment) {
        if self.is_paused {
            return;
        }
        self.update_clock(environment);
        let Some(&connection) = self.sockets.get(&socket) else {
            if let Some(data_client) = &mut self.data_client {
                data_client.read_socket(socket, environment);
                self.run_process(environment);
            }
            return;
        };
        let now = environment.scheduler.get_time();
        while let Some(packet) = environment.network.receive_packet(socket, now) {
            environment.trace_packet(
                Machine::Server(connection.server),
                Machine::Client(self.index),
                &packet,
            );
            match packet {
                Packet::Connect => unreachable!("a server does not connect to clients"),
                Packet::Accept => self.engine.handle_connected(connection, Waker::noop().clone()),
                Packet::Frame(frame) => {
                    if let Err(error) = self.engine.handle_frame(connection, &frame) {
                        panic!("client {} rejected a frame of {connection:?}: {error}", self.index);
                    }
                }
                Packet::Close => self.close_connection(socket, environment),
            }
        }
        self.run_process(environment);
    }

    fn close_connection(&mut self, socket: SocketId, environment: &mut Environment) {
        let connection = self.sockets.remove(&socket).expect("the socket is open");
        environment.network.close_socket(socket, &mut environment.scheduler);
        self.engine
            .handle_disconnected(connection, Disconnection::Failed("connection reset".into()));
    }

    /// Runs timers and tasks, and sends what they produce.
    pub(crate) fn run_process(&mut self, environment: &mut Environment) {
        if self.is_paused {
            return;
        }
        self.update_clock(environment);
        self.engine.handle_tick();
        self.data_client.iter().for_each(|data_client| data_client.engine.handle_tick());
        loop {
            self.tasks.run_until_stalled();
            self.handle_driver_events(environment);
            // Building a frame can finish a call.
            if !self.send_frames(environment) {
                self.tasks.run_until_stalled();
                self.handle_driver_events(environment);
                if !self.send_frames(environment) {
                    break;
                }
            }
        }
        let now = environment.scheduler.get_time();
        let data_deadlines =
            self.data_client.iter().map(|data_client| data_client.engine.get_next_deadline());
        let deadline = self
            .clock
            .convert_deadline(data_deadlines.fold(self.engine.get_next_deadline(), Ord::min));
        let tick_time = deadline.max(now) + Duration::from_micros(20);
        if tick_time < self.tick_time || self.tick_time <= now {
            self.tick_time = tick_time;
            if tick_time != SimulatedTime::NEVER {
                environment.scheduler.schedule_at(tick_time, Event::WakeClient(self.index));
            }
        }
    }

    fn handle_driver_events(&mut self, environment: &mut Environment) {
        let Environment { scheduler, network, config, .. } = environment;
        while let Some(event) = self.engine.pop_event() {
            match event {
                // A client expects an added shard on an added server, which may not exist.
                DriverEvent::Connect(connection)
                    if connection.server.to_index() >= config.server_count =>
                {
                    let cause = Disconnection::Failed("the server has no address".into());
                    self.engine.handle_disconnected(connection, cause);
                }
                DriverEvent::Connect(connection) => {
                    let destination = Machine::Server(connection.server);
                    let socket =
                        network.connect(Machine::Client(self.index), destination, scheduler);
                    self.sockets.insert(socket, connection);
                }
                DriverEvent::Disconnect(connection) => {
                    for (socket, _) in self.sockets.extract_if(.., |_, known| *known == connection)
                    {
                        network.close_socket(socket, scheduler);
                    }
                }
                DriverEvent::FindAddress(_) | DriverEvent::Stop => {}
            }
        }
    }

    /// Returns whether there was a frame, or any output of the data engine.
    fn send_frames(&mut self, environment: &mut Environment) -> bool {
        let mut has_sent = self.data_client.as_mut().is_some_and(|data_client| {
            data_client.handle_outputs(&self.tasks.spawner(), environment)
        });
        for (&socket, &connection) in &self.sockets {
            let mut frame = Vec::new();
            while self.engine.take_frame(connection, &mut frame) {
                environment.send_frame(socket, std::mem::take(&mut frame));
                has_sent = true;
            }
        }
        has_sent
    }
}
