//! Random faults for the file workload. They start just after a call, and may outlast the open lease term.

use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use varve_proto::{DataServerId, MetadataServerId, Space};

use super::history::History;
use super::outages::Outages;
use crate::cluster::Cluster;
use crate::data_server::DataFault;
use crate::event_queue::EventQueue;
use crate::fault::Fault;
use crate::random::RandomExt;
use crate::scheduler::Machine;
use crate::time::SimulatedTime;

/// How long a node still counts as unresponsive after a repair: it may have to notice and reconnect.
const RECONNECT_TIME: Duration = Duration::from_secs(3);
/// The same after a pause, which ends no connection.
const RESUME_TIME: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy)]
enum FaultKind {
    DataServerCrash,
    DataServerCrashInsideOperation,
    DataServerCrashAfterRepairRequest,
    FullDataDisk,
    ExhaustedDataDisk,
    NearlyFullDataDisk,
    SlowDataDisk,
    BlockedDataLink,
    BrokenDataConnection,
    MetadataServerKill,
    MetadataServerPowerLoss,
    MetadataServerPause,
    BrokenMetadataConnection,
    /// The client still reaches the data servers.
    BlockedMetadataLinks,
    ClientPartition,
    ClientPause,
    ClientDeath,
    /// The client dies at the end of a `BlockedDataLink`, so its writes reach only some copies.
    ClientDeathDuringWrite,
    /// What the client sends is delayed, and it dies meanwhile.
    ClientDeathWithDelayedPackets,
    /// The same without the death. Its calls may time out or be cancelled meanwhile.
    DelayedPackets,
}

const FAULT_KINDS: &[FaultKind] = {
    use FaultKind::*;
    &[
        DataServerCrash,
        DataServerCrashInsideOperation,
        DataServerCrashAfterRepairRequest,
        FullDataDisk,
        ExhaustedDataDisk,
        NearlyFullDataDisk,
        SlowDataDisk,
        BlockedDataLink,
        BrokenDataConnection,
        MetadataServerKill,
        MetadataServerPowerLoss,
        MetadataServerPause,
        BrokenMetadataConnection,
        BlockedMetadataLinks,
        ClientPartition,
        ClientPause,
        ClientDeath,
        ClientDeathDuringWrite,
    ]
};

impl FaultKind {
    /// Returns whether the fault takes granted space, or can delay a renewal for an open lease term.
    fn may_void_grants(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            FullDataDisk
                | DataServerCrash
                | DataServerCrashInsideOperation
                | DataServerCrashAfterRepairRequest
                | ClientDeathDuringWrite
                | SlowDataDisk
                | BlockedDataLink
                | ClientPartition
                | ClientPause
                | ClientDeathWithDelayedPackets
                | DelayedPackets
        )
    }
}

enum Action {
    Apply(Fault),
    /// A fault makes this client unresponsive.
    StartOutage(usize),
    /// One such fault of this client has ended.
    EndOutage(usize),
    /// An outage may have lasted for the open lease term.
    CheckOutages,
    ReleaseVictim,
    /// An administrator evicts the present process of this client, and restarts it after the duration.
    Evict(usize, Duration),
}

pub(super) struct FileInjector {
    random: Rng,
    kinds: Vec<FaultKind>,
    /// One call in this many is followed by a fault.
    period: u32,
    actions: EventQueue<Action>,
    history: Rc<History>,
    /// The node of each client that has callers.
    pub nodes: Vec<usize>,
    /// If set, no other data server has a fault.
    pub victim: Option<DataServerId>,
    outages: Outages,
    /// An eviction accompanies half of the faults.
    pub evicts_clients: bool,
}

impl FileInjector {
    pub(super) fn new(mut random: Rng, client_count: usize, history: Rc<History>) -> Self {
        let kind_period = random.draw_from(&[1, 2, 4, 8]);
        Self {
            kinds: FAULT_KINDS
                .iter()
                .copied()
                .filter(|_| random.draw_one_in(kind_period))
                .collect(),
            period: random.draw_from(&[8, 24, 64]),
            actions: EventQueue::new(),
            nodes: (0..client_count).collect(),
            victim: None,
            evicts_clients: false,
            outages: Outages::new(client_count),
            history,
            random,
        }
    }

    /// Omits the faults after which usage may exceed a limit: shards that stay down, and nodes that return
    /// after the term.
    pub(super) fn remove_quota_exceptions(&mut self) {
        use FaultKind::*;
        self.kinds.retain(|kind| {
            !matches!(
                kind,
                MetadataServerKill
                    | MetadataServerPowerLoss
                    | MetadataServerPause
                    | BlockedMetadataLinks
                    | ClientPartition
                    | ClientPause
            )
        });
    }

    /// Makes at least half of the faults restart a metadata server.
    pub(super) fn add_metadata_server_restarts(&mut self) {
        let kinds = [FaultKind::MetadataServerKill, FaultKind::MetadataServerPowerLoss];
        self.kinds.extend(kinds.repeat(self.kinds.len() / 2 + 1));
    }

    /// Makes at least half of the faults delay packets.
    pub(super) fn add_delayed_writes(&mut self) {
        let kinds = [FaultKind::ClientDeathWithDelayedPackets, FaultKind::DelayedPackets];
        self.kinds.extend(kinds.repeat(self.kinds.len() / 2 + 1));
    }

    /// Returns whether a write may have been delayed past the reclamation of its file.
    pub(super) fn may_leave_orphans(&self) -> bool {
        use FaultKind::*;
        self.kinds.iter().any(|kind| {
            matches!(
                kind,
                SlowDataDisk
                    | BlockedDataLink
                    | ClientPartition
                    | ClientDeathDuringWrite
                    | ClientDeathWithDelayedPackets
                    | DelayedPackets
            )
        })
    }

    /// Advances `cluster` by `duration`, and applies the faults and repairs that fall into it.
    pub(super) fn run_cluster(&mut self, cluster: &mut Cluster, duration: Duration) {
        let deadline = cluster.get_time() + duration;
        while let Some(action) = self.actions.pop_event(deadline) {
            cluster.run_for(self.actions.get_time() - cluster.get_time());
            match action {
                Action::Apply(fault) => {
                    if let Fault::RestartClient(client) = fault {
                        self.outages.record_death(client, self.nodes[client], cluster.get_time());
                        self.history.record_death(self.nodes[client]);
                        self.nodes[client] += self.nodes.len();
                        self.schedule_outage_check(cluster);
                    }
                    cluster.apply_fault(fault);
                }
                Action::Evict(client, duration) => self.evict_client(cluster, client, duration),
                Action::ReleaseVictim => self.victim = None,
                Action::StartOutage(client) => {
                    self.outages.record_fault(client, cluster.get_time());
                    self.schedule_outage_check(cluster);
                }
                Action::EndOutage(client) => self.outages.record_repair(client, &self.history),
                Action::CheckOutages => {
                    let (now, term) =
                        (cluster.get_time(), cluster.get_config().settings.open_lease_term);
                    self.outages.record_expiries(&self.nodes, now, term, &self.history);
                }
            }
        }
        cluster.run_for(deadline - cluster.get_time());
    }

    /// Only one metadata server gets the eviction from the administrator, and each data server learns of it late.
    fn evict_client(&mut self, cluster: &mut Cluster, client: usize, duration: Duration) {
        let (id, now) = (cluster.get_client_id(client), cluster.get_time());
        let server = MetadataServerId(self.random.u8(..cluster.get_config().server_count as u8));
        if !cluster.evict_client(server, id) {
            return;
        }
        self.history.record_eviction(self.nodes[client]);
        for data_server in (0..cluster.get_config().data_server_count).map(DataServerId) {
            let delay = self.random.draw_duration(Duration::from_micros(10), duration);
            self.schedule_fault(
                now + delay,
                Fault::DataServer(data_server, DataFault::EvictClient(id)),
            );
        }
        self.schedule_fault(now + duration, Fault::RestartClient(client));
    }

    fn schedule_outage_check(&mut self, cluster: &Cluster) {
        let time = cluster.get_time() + cluster.get_config().settings.open_lease_term;
        self.actions.push_event(time, Action::CheckOutages);
    }

    pub(super) fn schedule_fault(&mut self, time: SimulatedTime, fault: Fault) {
        self.actions.push_event(time, Action::Apply(fault));
    }

    pub(super) fn schedule_victim_release(&mut self, time: SimulatedTime) {
        self.actions.push_event(time, Action::ReleaseVictim);
    }

    /// Returns once every fault has ended.
    pub(super) fn finish_faults(&mut self, cluster: &mut Cluster) {
        self.run_cluster(
            cluster,
            get_max_duration(cluster) + RECONNECT_TIME + Duration::from_secs(1),
        );
        for server in &cluster.data_servers {
            server.disk.clear_crash();
        }
    }

    /// Call after `client` has started a call.
    pub(super) fn draw_fault(&mut self, cluster: &Cluster, client: usize) {
        if self.kinds.is_empty() || !self.random.draw_one_in(self.period) {
            return;
        }
        let config = cluster.get_config();
        let max_delay = (config.disk_latency + config.network_latency) * 12;
        let start = cluster.get_time() + self.random.draw_duration(max_delay / 64, max_delay);
        let min_duration = if self.random.draw_one_in(3) {
            config.settings.open_lease_term
        } else {
            Duration::from_millis(5)
        };
        let duration = self.random.draw_duration(min_duration, get_max_duration(cluster));
        let kind = self.random.draw_from(&self.kinds);
        if self.evicts_clients && self.random.bool() {
            let delay = duration.mul_f64(self.random.f64().powi(3));
            let remaining_time = (get_max_duration(cluster) - delay).mul_f64(self.random.f64());
            let action = Action::Evict(client, remaining_time.max(Duration::from_millis(1)));
            self.actions.push_event(start + delay, action);
        }
        if let FaultKind::FullDataDisk | FaultKind::ExhaustedDataDisk = kind {
            self.history.has_filled_disk.set(true);
        }
        // With several copies, the worker may replace those that have the reservations.
        if kind.may_void_grants() || config.data_replica_count > 1 {
            self.history.may_have_lost_grant.set(true);
        }
        for (fault, repair) in self.create_faults(kind, cluster, client, duration) {
            if let FaultKind::ExhaustedDataDisk = kind {
                // Other clients keep taking the space that the grants return.
                for seconds in 1..duration.as_secs() {
                    self.schedule_fault(start + Duration::from_secs(seconds), fault);
                }
            }
            self.actions.push_event(start, Action::Apply(fault));
            if let Some(repair) = repair {
                self.actions.push_event(start + duration, Action::Apply(repair));
            }
        }
        if let FaultKind::ClientDeathWithDelayedPackets = kind {
            self.schedule_fault(start + duration.min(max_delay), Fault::RestartClient(client));
        }
        let unresponsive_clients = match kind {
            FaultKind::MetadataServerPowerLoss | FaultKind::MetadataServerPause => {
                0..self.nodes.len()
            }
            FaultKind::BlockedMetadataLinks
            | FaultKind::ClientPartition
            | FaultKind::ClientDeathWithDelayedPackets
            | FaultKind::DelayedPackets
            | FaultKind::ClientPause => client..client + 1,
            _ => 0..0,
        };
        let reconnect_time = match kind {
            FaultKind::ClientPause => RESUME_TIME,
            _ => RECONNECT_TIME,
        };
        for client in unresponsive_clients {
            self.actions.push_event(start, Action::StartOutage(client));
            self.actions.push_event(start + duration + reconnect_time, Action::EndOutage(client));
        }
    }

    /// Returns faults that start together, each with its repair if it needs one.
    fn create_faults(
        &mut self,
        kind: FaultKind,
        cluster: &Cluster,
        client: usize,
        duration: Duration,
    ) -> Vec<(Fault, Option<Fault>)> {
        let config = cluster.get_config();
        let random = &mut self.random;
        let server = MetadataServerId(random.u8(..config.server_count as u8));
        let data_server = DataServerId(random.u16(..config.data_server_count));
        let data_server = self.victim.unwrap_or(data_server);
        let create_data_fault = |fault| Fault::DataServer(data_server, fault);
        let metadata_servers = cluster.get_all_servers().iter().map(Machine::Server);
        let data_servers = (0..config.data_server_count)
            .map(DataServerId)
            .filter(|server| self.victim.is_none_or(|victim| victim == *server))
            .map(Machine::DataServer);
        let servers = cluster.get_all_servers().iter().map(Machine::Server).chain(data_servers);
        let (fault, repair) = match kind {
            FaultKind::DataServerCrash => (
                create_data_fault(DataFault::Crash {
                    loses_power: random.bool(),
                    downtime: duration,
                }),
                None,
            ),
            FaultKind::DataServerCrashInsideOperation => {
                (create_data_fault(DataFault::CrashAfterOperations(random.u64(..12))), None)
            }
            FaultKind::DataServerCrashAfterRepairRequest => {
                let set_crash =
                    |is_set| create_data_fault(DataFault::SetCrashAfterRepairRequest(is_set));
                (set_crash(true), Some(set_crash(false)))
            }
            FaultKind::FullDataDisk => (
                create_data_fault(DataFault::SetFull(true)),
                Some(create_data_fault(DataFault::SetFull(false))),
            ),
            FaultKind::ExhaustedDataDisk => {
                let free = Space {
                    bytes: random.draw_from(&[0, 20_000, 1 << 20]),
                    object_count: random.draw_from(&[0, 2, 1000]),
                };
                let set_free_space = |free| create_data_fault(DataFault::SetFreeSpace(free));
                (set_free_space(Some(free)), Some(set_free_space(None)))
            }
            FaultKind::NearlyFullDataDisk => (
                create_data_fault(DataFault::SetNearlyFull(true)),
                Some(create_data_fault(DataFault::SetNearlyFull(false))),
            ),
            FaultKind::SlowDataDisk => {
                let set_latency = |latency| create_data_fault(DataFault::SetDiskLatency(latency));
                (set_latency(duration / 2), Some(set_latency(config.disk_latency)))
            }
            FaultKind::BlockedDataLink => {
                return block_links(client, [Machine::DataServer(data_server)], random);
            }
            FaultKind::ClientDeathDuringWrite => {
                let mut faults = block_links(client, [Machine::DataServer(data_server)], random);
                faults.insert(0, (faults[0].0, Some(Fault::RestartClient(client))));
                return faults;
            }
            FaultKind::BrokenDataConnection => (
                Fault::BreakConnections(Machine::Client(client), Machine::DataServer(data_server)),
                None,
            ),
            FaultKind::MetadataServerKill => {
                (Fault::KillServer(server), Some(Fault::StartServer(server)))
            }
            FaultKind::MetadataServerPowerLoss => {
                (Fault::CutPower(server), Some(Fault::StartServer(server)))
            }
            FaultKind::MetadataServerPause => {
                (Fault::PauseServer(server), Some(Fault::ResumeServer(server)))
            }
            FaultKind::BrokenMetadataConnection => {
                (Fault::BreakConnections(Machine::Client(client), Machine::Server(server)), None)
            }
            FaultKind::BlockedMetadataLinks => {
                return block_links(client, metadata_servers, random);
            }
            FaultKind::ClientPartition => return block_links(client, servers, random),
            FaultKind::ClientDeathWithDelayedPackets | FaultKind::DelayedPackets => {
                let block_link = |it| crate::injector::block_link(Machine::Client(client), it);
                return servers.map(block_link).collect();
            }
            FaultKind::ClientPause => {
                (Fault::PauseClient(client), Some(Fault::ResumeClient(client)))
            }
            FaultKind::ClientDeath => (Fault::RestartClient(client), None),
        };
        vec![(fault, repair)]
    }
}

fn get_max_duration(cluster: &Cluster) -> Duration {
    cluster.get_config().settings.open_lease_term * 3
}

/// Blocks one or both directions between `client` and each of `servers`.
fn block_links(
    client: usize,
    servers: impl IntoIterator<Item = Machine>,
    random: &mut Rng,
) -> Vec<(Fault, Option<Fault>)> {
    let directions = random.draw_from::<&[usize]>(&[&[0], &[1], &[0, 1]]);
    let mut faults = Vec::new();
    for server in servers {
        let ends = [Machine::Client(client), server];
        faults.extend(
            directions
                .iter()
                .map(|&source| crate::injector::block_link(ends[source], ends[1 - source])),
        );
    }
    faults
}
