//! A simulated cluster, and the calls that advance it.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use varve_client::Client;
use varve_core::ShardStateMachine;
use varve_proto::{
    DataServerId, MetadataServerId, MetadataServerSet, ShardId, ShardSet, ShardStatus,
};

use crate::audit::LogAudit;
use crate::client::ClientMachine;
use crate::config::ClusterConfig;
use crate::data_server::DataServerMachine;
use crate::disk::Disk;
use crate::environment::Environment;
use crate::random::RandomExt;
use crate::scheduler::{Event, Machine};
use crate::server::{ExitCause, ServerMachine};
use crate::time::{Clock, SimulatedTime};

/// Simulated time after which a call that should finish counts as stuck.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// Period at which [`Cluster::wait_until`] evaluates its condition.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Servers and clients that run the production logic on one thread. Its behavior is a function of
/// the configuration and of the calls made. A broken invariant panics.
pub struct Cluster {
    pub(crate) environment: Environment,
    pub(crate) servers: Vec<ServerMachine>,
    pub(crate) clients: Vec<ClientMachine>,
    pub(crate) data_servers: Vec<DataServerMachine>,
}

/// A future that runs on a client's machine.
pub struct Task<T>(Rc<RefCell<Option<T>>>);

impl<T> Task<T> {
    /// Returns whether the future has returned, or was dropped with its client's process.
    pub fn is_finished(&self) -> bool {
        Rc::strong_count(&self.0) == 1
    }

    pub fn take_output(&self) -> Option<T> {
        self.0.take()
    }
}

pub(crate) fn draw_clock(environment: &mut Environment) -> Clock {
    let (random, drift) = (&mut environment.scheduler.random, environment.config.max_drift_ppm);
    let uptime = random.draw_duration(Duration::from_millis(100), Duration::from_secs(1 << 24));
    Clock::new(uptime, random.draw_from(&[-drift, 0, drift]))
}

impl Cluster {
    /// Formats and starts all servers, and returns when they reach each other.
    pub fn start_cluster(config: ClusterConfig) -> Self {
        let mut environment = Environment::new(config.clone());
        let servers = (MetadataServerSet::from_count(config.server_count).iter())
            .map(|id| ServerMachine::new(id, draw_clock(&mut environment), &config))
            .collect();
        let clients = (0..config.get_client_count())
            .map(|index| ClientMachine::new(index, draw_clock(&mut environment), &mut environment))
            .collect();
        let data_servers = (0..config.data_server_count)
            .map(DataServerId)
            .map(|index| {
                DataServerMachine::new(index, draw_clock(&mut environment), &mut environment)
            })
            .collect();
        let mut cluster = Self { environment, servers, clients, data_servers };
        for server in &mut cluster.servers {
            server.start_process(&mut cluster.environment);
        }
        cluster.wait_until_replicated();
        // A shard on an empty disk starts only once its server has heard from the others.
        cluster.run_until(PROGRESS_TIMEOUT, |cluster| {
            cluster.get_all_shards().iter().all(|shard| cluster.get_state_machine(shard).is_some())
        });
        cluster.wait_until_connected(cluster.get_all_shards());
        cluster
    }

    pub fn get_config(&self) -> &ClusterConfig {
        &self.environment.config
    }

    pub fn get_time(&self) -> SimulatedTime {
        self.environment.scheduler.get_time()
    }

    /// Returns a hash of every frame and log batch so far, and of their times.
    pub fn get_digest(&self) -> u64 {
        self.environment.scheduler.get_digest()
    }

    pub fn get_audit(&self) -> &LogAudit {
        &self.environment.audit
    }

    pub fn get_all_servers(&self) -> MetadataServerSet {
        MetadataServerSet::from_count(self.servers.len())
    }

    pub fn get_all_shards(&self) -> ShardSet {
        ShardSet::from_count(self.get_config().get_shard_count())
    }

    /// Returns the server that runs the latest state machine of `shard`.
    pub fn find_leader(&self, shard: ShardId) -> Option<MetadataServerId> {
        if !self.get_config().may_have_replicas() {
            return Some(shard.to_unreplicated_server());
        }
        let find_epoch =
            |machine: &ServerMachine| Some((machine.find_state_machine(shard)?.0, machine.host.id));
        Some(self.servers.iter().filter_map(find_epoch).max()?.1)
    }

    /// Returns `None` while no process runs the shard.
    pub fn get_state_machine(&self, id: ShardId) -> Option<&ShardStateMachine> {
        Some(self.servers[self.find_leader(id)?.to_index()].find_state_machine(id)?.1)
    }

    /// Returns `None` while the server has no process.
    pub fn get_host(&self, id: MetadataServerId) -> Option<&varve_host::Host> {
        self.servers[id.to_index()].get_host()
    }

    /// Calls `update` in an iteration of the server's event loop, unless it is down or paused.
    pub fn update_state_machine<T>(
        &mut self,
        id: ShardId,
        update: impl FnOnce(&mut ShardStateMachine) -> T,
    ) -> Option<T> {
        let leader = self.find_leader(id)?;
        self.servers[leader.to_index()].update_state_machine(id, update, &mut self.environment)
    }

    /// The server must be running.
    pub fn get_status(&self, id: ShardId) -> ShardStatus {
        match self.get_state_machine(id) {
            Some(server) => server.get_status(),
            None => panic!(
                "server {id} is not running: {:?}",
                self.get_exit_cause(id.to_unreplicated_server())
            ),
        }
    }

    pub fn get_exit_cause(&self, id: MetadataServerId) -> Option<&ExitCause> {
        self.servers[id.to_index()].exit_cause.as_ref()
    }

    /// Returns the bytes of a running server's log segments.
    pub fn get_log_bytes(&self, id: MetadataServerId) -> Option<u64> {
        self.servers[id.to_index()].get_log_bytes()
    }

    pub fn get_disk(&self, id: MetadataServerId) -> &Disk {
        &self.servers[id.to_index()].host.disk
    }

    pub fn get_data_disk(&self, id: varve_proto::DataServerId) -> &varve_objects::SimulatedDisk {
        &self.data_servers[id.to_index()].disk
    }

    /// Returns the previous disk. The server must have no process.
    pub fn replace_disk(&mut self, id: MetadataServerId, disk: Disk) -> Disk {
        assert!(self.get_host(id).is_none(), "server {id} is running");
        std::mem::replace(&mut self.servers[id.to_index()].host.disk, disk)
    }

    /// Runs the future that `create_future` makes from client `index`.
    pub fn spawn_task<T: 'static>(
        &mut self,
        index: usize,
        create_future: impl AsyncFnOnce(Client) -> T + 'static,
    ) -> Task<T> {
        let (machine, output) = (&mut self.clients[index], Rc::new(RefCell::new(None)));
        let (client, task) = (machine.get_client().clone(), Task(output.clone()));
        let future = async move { drop(output.replace(Some(create_future(client).await))) };
        machine.spawn_task(future, &mut self.environment);
        task
    }

    /// Advances until `task` has returned, which it must within a simulated hour.
    pub fn finish_task<T>(&mut self, task: &Task<T>) -> T {
        self.run_until(Duration::from_secs(3600), |_| task.is_finished());
        task.take_output().expect("the task did not return")
    }

    pub fn run_task<T: 'static>(
        &mut self,
        index: usize,
        create_future: impl AsyncFnOnce(Client) -> T + 'static,
    ) -> T {
        let task = self.spawn_task(index, create_future);
        self.finish_task(&task)
    }

    /// Handles the next event, unless it is after `deadline`. Returns whether there was one.
    pub fn run_event(&mut self, deadline: SimulatedTime) -> bool {
        let Self { environment, servers, clients, data_servers } = self;
        let Some(event) = environment.scheduler.pop_event(deadline) else { return false };
        match event {
            Event::Readable(socket) => match environment.network.get_machine(socket) {
                Machine::Server(id) => servers[id.to_index()].read_socket(socket, environment),
                Machine::Client(index) => clients[index].read_socket(socket, environment),
                Machine::DataServer(index) => {
                    data_servers[index.to_index()].read_socket(socket, environment)
                }
            },
            Event::Server { server, generation, event } => {
                let machine = &mut servers[server.to_index()];
                if machine.host.generation == generation {
                    machine.handle_event(event, environment);
                }
            }
            Event::DataServer { server, generation, event } => {
                data_servers[server.to_index()].handle_event(generation, *event, environment);
            }
            Event::ToggleStall { server, generation, is_start } => {
                servers[server.to_index()].toggle_stall(generation, is_start, environment)
            }
            Event::WakeClient(index) => clients[index].run_process(environment),
        }
        true
    }

    /// Advances until `is_done`, which is evaluated after every event. Returns false on timeout.
    pub fn run_until(&mut self, timeout: Duration, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.get_time() + timeout;
        while !is_done(self) {
            if !self.run_event(deadline) {
                return false;
            }
        }
        true
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Advances until `check` succeeds, and panics with its error after `timeout`.
    pub fn wait_until(&mut self, timeout: Duration, check: impl Fn(&Self) -> Result<(), String>) {
        let deadline = self.get_time() + timeout;
        while let Err(cause) = check(self) {
            assert!(self.get_time() < deadline, "after {timeout:?}, {cause}");
            self.run_for(POLL_INTERVAL.min(deadline - self.get_time()));
        }
    }
}
