//! The driver of a client's data engine: its connections to data servers, its timers and its tasks.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use futures::executor::LocalSpawner;
use futures::future::BoxFuture;
use futures::task::LocalSpawnExt;
use varve_client::Client;
use varve_client::data_engine::{DataConnectionId, DataDriver, DataEngine, DataEngineConfig};
use varve_client::engine::Disconnection;
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{DataRequest, MonotonicTime, Timestamp};

use crate::config::ClusterConfig;
use crate::environment::Environment;
use crate::network::{Packet, SocketId};
use crate::scheduler::Machine;
use crate::time::{Clock, SimulatedTime};

enum Output {
    Connect(DataConnectionId),
    Disconnect(DataConnectionId),
    Send(DataConnectionId, Vec<u8>),
    Spawn(BoxFuture<'static, ()>),
}

struct Driver {
    monotonic_time: Arc<AtomicU64>,
    /// The wall time at monotonic time 0.
    boot_time: Timestamp,
    server_count: u16,
    default_copy_count: u8,
    open_lease_term: Duration,
    outputs: mpsc::Sender<Output>,
}

impl Driver {
    fn push_output(&self, output: Output) {
        // A dead process has no output.
        let _ = self.outputs.send(output);
    }
}

impl DataDriver for Driver {
    fn get_time(&self) -> MonotonicTime {
        MonotonicTime(self.monotonic_time.load(Ordering::Relaxed))
    }

    fn get_wall_time(&self) -> Timestamp {
        Timestamp(self.boot_time.0 + self.get_time().0 as i64)
    }

    fn get_server_count(&self) -> u16 {
        self.server_count
    }

    fn get_default_copy_count(&self) -> u8 {
        self.default_copy_count
    }

    fn get_open_lease_term(&self) -> Duration {
        self.open_lease_term
    }

    fn connect(&self, connection: DataConnectionId) {
        self.push_output(Output::Connect(connection));
    }

    fn disconnect(&self, connection: DataConnectionId) {
        self.push_output(Output::Disconnect(connection));
    }

    fn send_request(
        &self,
        connection: DataConnectionId,
        tag: u64,
        request: &DataRequest,
        payload: Vec<Bytes>,
    ) {
        self.push_output(Output::Send(
            connection,
            encode_value(&(tag, request, Bytes::from(payload.concat()))),
        ));
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.push_output(Output::Spawn(task));
    }

    /// The machine reads the deadline after each run of its process.
    fn request_tick(&self) {}
}

pub(crate) struct DataClient {
    machine: Machine,
    pub(crate) engine: Arc<DataEngine>,
    outputs: mpsc::Receiver<Output>,
    sockets: BTreeMap<DataConnectionId, SocketId>,
}

impl DataClient {
    pub(crate) fn attach_to_client(
        client: &Client,
        index: usize,
        config: &ClusterConfig,
        clock: Clock,
        monotonic_time: Arc<AtomicU64>,
    ) -> Self {
        let (sender, outputs) = mpsc::channel();
        let start = SimulatedTime(0);
        let boot_time =
            Timestamp(clock.get_wall_time(start).0 - clock.get_monotonic_time(start).0 as i64);
        let driver = Driver {
            monotonic_time,
            boot_time,
            server_count: config.data_server_count,
            default_copy_count: config.data_replica_count,
            open_lease_term: config.settings.open_lease_term,
            outputs: sender,
        };
        let config = DataEngineConfig {
            holder: client.get_client_id(),
            inline_file_bytes: config.inline_file_bytes,
            // Most simulated writes are small. The clients cover both ways to send a payload.
            min_staged_bytes: if index.is_multiple_of(2) { 1 } else { usize::MAX },
            min_append_streak: config.min_append_streak,
            options: config.client_options[index].clone(),
        };
        let engine = DataEngine::new(config, Arc::new(driver));
        client.attach_data_engine(engine.clone());
        Self { machine: Machine::Client(index), engine, outputs, sockets: BTreeMap::new() }
    }

    pub(crate) fn read_socket(&mut self, socket: SocketId, environment: &mut Environment) {
        let Some((&connection, _)) = self.sockets.iter().find(|(_, own)| **own == socket) else {
            return;
        };
        let now = environment.scheduler.get_time();
        while let Some(packet) = environment.network.receive_packet(socket, now) {
            environment.trace_packet(Machine::DataServer(connection.server), self.machine, &packet);
            match packet {
                Packet::Connect => unreachable!("a data server does not connect"),
                Packet::Accept => self.engine.handle_connected(connection),
                Packet::Frame(frame) => {
                    let (tag, reply, payload) =
                        decode_value(&frame).expect("the encoding is valid");
                    self.engine.handle_reply(connection, tag, reply, payload);
                }
                Packet::Close => {
                    self.close_connection(connection, environment);
                    self.engine.handle_disconnected(
                        connection,
                        Disconnection::Failed("connection reset".into()),
                    );
                }
            }
        }
    }

    fn close_connection(&mut self, connection: DataConnectionId, environment: &mut Environment) {
        if let Some(socket) = self.sockets.remove(&connection) {
            environment.network.close_socket(socket, &mut environment.scheduler);
        }
    }

    /// Returns whether the engine had any output.
    pub(crate) fn handle_outputs(
        &mut self,
        spawner: &LocalSpawner,
        environment: &mut Environment,
    ) -> bool {
        let mut has_output = false;
        while let Ok(output) = self.outputs.try_recv() {
            has_output = true;
            match output {
                Output::Connect(connection)
                    if connection.server.0 >= environment.config.data_server_count =>
                {
                    let cause = Disconnection::Failed("the cluster has no such server".into());
                    self.engine.handle_disconnected(connection, cause);
                }
                Output::Connect(connection) => {
                    let server = Machine::DataServer(connection.server);
                    let socket = environment.network.connect(
                        self.machine,
                        server,
                        &mut environment.scheduler,
                    );
                    self.sockets.insert(connection, socket);
                }
                Output::Disconnect(connection) => self.close_connection(connection, environment),
                Output::Send(connection, frame) => {
                    if let Some(&socket) = self.sockets.get(&connection) {
                        environment.send_frame(socket, frame);
                    }
                }
                Output::Spawn(task) => spawner.spawn_local(task).expect("the pool is alive"),
            }
        }
        has_output
    }
}
