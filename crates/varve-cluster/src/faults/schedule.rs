//! Random rounds of overlapping faults. Each round ends with all servers running.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use fastrand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use varve_net::{AdminRequest, ServerAddress};
use varve_proto::{MetadataServerId, MetadataServerSet};

use super::administration::{self, Administration};
use super::command_pairs::CommandPair;
use super::{Fault, Machines, Stalls};
use crate::LocalCluster;

const MAX_FAULTS_PER_ROUND: usize = 3;
/// Spans the lease term and the timeouts after which servers treat a peer as unresponsive.
const FAULT_MILLISECONDS: Range<u64> = 20..2500;
const HEALTHY_MILLISECONDS: Range<u64> = 0..800;
/// One round in this many kills all servers at once.
const TOTAL_CRASH_PERIOD: u32 = 12;
/// With three replicas, one round in this many has a disk fault and no other.
const DISK_FAULT_PERIOD: u32 = 3;
/// The duration and the period of a slow server's stalls.
const STALL_MILLISECONDS: [(u64, u64); 4] = [(30, 100), (30, 100), (10, 50), (100, 1000)];
/// Some servers are slow for too short a time to lose their shards, and some for long enough.
const SLOW_SERVER_SECONDS: Range<u64> = 3..40;
/// With slow servers, the time before each round in which their shards can move undisturbed.
const SLOW_ROUND_MILLISECONDS: Range<u64> = 0..8000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    /// Killed, and killed again as soon as it has restarted.
    KillDuringRecovery,
    KillAll,
    Pause,
    SlowDisk,
    FailedFsync,
    Disconnect,
    CutIncoming,
    CutOutgoing,
    SlowLinks,
    LostDisk,
    OldDisk,
    HungDisk,
    FullDisk,
    BadBlocks,
    /// A lost disk, with faults on the other servers during its copies. They outlast the retained
    /// log if the servers have [`super::SLOW_COPY_ENVIRONMENT`].
    SlowCopy,
    Grow,
    SetReplicas,
    Drain,
    Recover,
    /// Two commands at once, with a fault of a data server and paused clients. Needs four data
    /// servers and two copies of file contents.
    CommandPair,
    PowerLoss,
    Partition,
    PartialPartition,
    PauseClient,
    Stalls,
}

const SINGLE_SERVER_FAULTS: [FaultKind; 11] = {
    use FaultKind::*;
    [
        Kill,
        Kill,
        Kill,
        KillDuringRecovery,
        Pause,
        SlowDisk,
        FailedFsync,
        Disconnect,
        CutIncoming,
        CutOutgoing,
        SlowLinks,
    ]
};

/// What a schedule may do, beyond the faults of processes, disks and links.
#[derive(Default)]
pub struct ScheduleOptions<'a> {
    /// Each round is one of these kinds, in shuffled order, with the usual faults beside or after
    /// it. The kinds are those from `FullDisk` to `CommandPair` except `Grow`, and need three
    /// replicas.
    pub administration: Vec<FaultKind>,
    /// The counts of metadata servers and of replicas to which the first rounds grow the cluster.
    pub growth_target: Option<(usize, usize)>,
    /// With these, the usual faults are those of whole machines, on the machines of these servers.
    pub machines: Option<(&'a Machines, MetadataServerSet)>,
    /// Client processes that the faults of machines include pauses of.
    pub client_pids: Vec<Pid>,
    /// One or two servers stall repeatedly beside all other faults. Others take over that role.
    pub has_slow_servers: bool,
    /// Set from before a pair of commands starts until both have ended.
    pub are_clients_paused: Arc<AtomicBool>,
}

/// Appends each fault to `faults.log` in the cluster's directory.
pub struct FaultSchedule<'a> {
    cluster: &'a LocalCluster,
    options: ScheduleOptions<'a>,
    random: Rng,
    /// The administration that has not had its turn yet.
    pending_kinds: Vec<FaultKind>,
    /// The server whose disk was replaced, until the cluster has repaired that.
    unrepaired_server: Option<MetadataServerId>,
    stalls: Vec<Stalls>,
    stall_end_time: Instant,
    pub fault_counts: BTreeMap<FaultKind, u64>,
    /// Transactions without an outcome in the logs of restarted servers.
    pub in_doubt_count: u64,
}

impl<'a> FaultSchedule<'a> {
    pub fn new(cluster: &'a LocalCluster, options: ScheduleOptions<'a>, seed: u64) -> Self {
        Self {
            cluster,
            options,
            random: Rng::with_seed(seed),
            pending_kinds: Vec::new(),
            unrepaired_server: None,
            stalls: Vec::new(),
            stall_end_time: Instant::now(),
            fault_counts: BTreeMap::new(),
            in_doubt_count: 0,
        }
    }

    /// After a round with administration, every shard must serve and regain all its copies.
    pub fn run_round(&mut self) -> anyhow::Result<()> {
        if self.options.has_slow_servers {
            self.rotate_stalls()?;
            self.sleep_randomly(SLOW_ROUND_MILLISECONDS);
        }
        let config = self.cluster.load_config()?;
        let server_count = config.metadata_servers.len();
        match self.options.growth_target {
            Some((target_count, _)) if server_count < target_count => {
                let server_count = self.random.usize(server_count + 1..=target_count);
                self.record_fault(FaultKind::Grow, server_count)?;
                self.cluster.grow_cluster(server_count, config.data_servers.len())?;
                self.run_usual_faults()?;
            }
            Some((_, replica_count)) if config.replica_count < replica_count => {
                self.run_beside_faults(Administration::SetReplicas(replica_count))?;
            }
            _ if self.options.administration.is_empty() => return self.run_usual_round(),
            _ => {
                if self.pending_kinds.is_empty() {
                    self.pending_kinds = self.options.administration.clone();
                    self.random.shuffle(&mut self.pending_kinds);
                    self.run_usual_round()?;
                    self.wait_for_copies(self.unrepaired_server)?;
                    self.unrepaired_server = None;
                }
                let kind = self.pending_kinds.pop().expect("the list was just filled");
                self.run_administration(kind, config.replica_count)?;
            }
        }
        administration::check_progress(self.cluster)?;
        let unrepaired_server = self.unrepaired_server.take();
        self.wait_for_copies(unrepaired_server)
    }

    fn rotate_stalls(&mut self) -> anyhow::Result<()> {
        if Instant::now() < self.stall_end_time {
            return Ok(());
        }
        self.stalls.clear();
        self.stall_end_time =
            Instant::now() + Duration::from_secs(self.random.u64(SLOW_SERVER_SECONDS));
        let mut servers = self.shuffle_servers()?;
        servers.retain(|&it| self.options.machines.is_none_or(|(_, faulty)| faulty.contains(it)));
        for server in servers.into_iter().take(self.random.usize(1..=2)) {
            let pattern = STALL_MILLISECONDS[self.random.usize(..STALL_MILLISECONDS.len())];
            let [duration, period] = [pattern.0, pattern.1].map(Duration::from_millis);
            self.record_fault(FaultKind::Stalls, (server.0, duration, period))?;
            self.stalls.push(Stalls::start_stalls(self.cluster, server, duration, period));
        }
        Ok(())
    }

    /// Waits until every shard has all its copies.
    pub fn wait_for_copies(
        &self,
        unrepaired_server: Option<MetadataServerId>,
    ) -> anyhow::Result<()> {
        administration::wait_for_copies(
            self.cluster,
            self.options.has_slow_servers,
            unrepaired_server,
        )
    }

    /// Returns whether each kind of administration has had a round.
    pub fn has_run_all_kinds(&self) -> bool {
        self.options.administration.iter().all(|kind| self.fault_counts.contains_key(kind))
    }

    pub fn record_fault(
        &mut self,
        kind: FaultKind,
        subject: impl std::fmt::Debug,
    ) -> anyhow::Result<()> {
        *self.fault_counts.entry(kind).or_default() += 1;
        let path = self.cluster.get_directory().join("faults.log");
        let mut log = std::fs::File::options().create(true).append(true).open(path)?;
        Ok(writeln!(
            log,
            "{} {kind:?} {subject:?}",
            humantime::format_rfc3339_millis(SystemTime::now())
        )?)
    }

    fn run_administration(&mut self, kind: FaultKind, replica_count: usize) -> anyhow::Result<()> {
        let (cluster, servers) = (self.cluster, self.shuffle_servers()?);
        let server = servers[0];
        match kind {
            FaultKind::SetReplicas => {
                let other_count = self.random.usize(1..replica_count);
                self.run_beside_faults(Administration::SetReplicas(other_count))?;
                self.run_beside_faults(Administration::SetReplicas(replica_count))
            }
            FaultKind::Drain => {
                self.run_beside_faults(Administration::Drain(server))?;
                self.run_beside_faults(Administration::CancelDrain(server))
            }
            FaultKind::Recover => {
                self.record_fault(kind, ())?;
                administration::recover_after_power_loss(cluster, &mut self.random)?;
                self.run_usual_faults()
            }
            FaultKind::CommandPair => self.run_command_pair(),
            FaultKind::FullDisk => {
                let servers = &servers[..self.random.usize(1..=servers.len())];
                self.record_fault(kind, servers)?;
                servers.iter().try_for_each(|&it| Fault::FullDisk.inject_into(cluster, it))?;
                self.run_usual_faults()?;
                cluster.start_servers(&cluster.list_servers()?)?;
                servers.iter().try_for_each(|&it| Fault::FullDisk.remove_from(cluster, it))
            }
            FaultKind::BadBlocks => {
                // Damage can stay unread, so it is always on the same servers: one copy is intact.
                let servers = MetadataServerSet::from_count(replica_count - 1);
                self.record_fault(kind, servers)?;
                cluster.send_admin_request(servers, &AdminRequest::WriteCheckpoint)?;
                for server in servers.iter() {
                    cluster.damage_tables(server, self.random.u64(..))?;
                }
                self.restart_servers(servers)?;
                self.run_usual_faults()
            }
            FaultKind::SlowCopy => {
                self.record_fault(kind, server)?;
                Fault::LostDisk.inject_into(cluster, server)?;
                Fault::LostDisk.remove_from(cluster, server)?;
                self.unrepaired_server = Some(server);
                self.run_usual_faults()
            }
            _ => anyhow::bail!("{kind:?} is not a kind of administration"),
        }
    }

    /// The faults may make the command fail. Repeating it afterwards must succeed.
    fn run_beside_faults(&mut self, administration: Administration) -> anyhow::Result<()> {
        self.record_fault(administration.get_kind(), administration)?;
        let mut command = administration.start_command(self.cluster)?;
        let result = self.run_usual_faults();
        command.kill().and_then(|()| command.wait())?;
        result.and_then(|()| administration.run_command(self.cluster))
    }

    /// As in [`Self::run_beside_faults`], only the repetition after the faults must succeed.
    fn run_command_pair(&mut self) -> anyhow::Result<()> {
        let (cluster, kind) = (self.cluster, FaultKind::CommandPair);
        let includes_repair = self.fault_counts.get(&kind).is_none_or(|count| count % 2 == 0);
        let pair = CommandPair::choose_commands(cluster, includes_repair, &mut self.random)?;
        let data_server_count = cluster.load_config()?.data_servers.len() as u16;
        let data_server = ServerAddress::from_data_index(self.random.u16(..data_server_count));
        let has_faults = self.random.bool();
        self.sleep_randomly(FAULT_MILLISECONDS);
        self.record_fault(kind, (&pair, has_faults.then_some(data_server)))?;
        self.options.are_clients_paused.store(true, Ordering::Relaxed);
        if has_faults {
            let commands = pair.start_commands(cluster)?;
            self.sleep_randomly(HEALTHY_MILLISECONDS);
            let result = cluster.kill_server(data_server).and_then(|()| self.run_usual_faults());
            for mut command in commands {
                command.kill().and_then(|()| command.wait())?;
            }
            result.and_then(|()| cluster.start_all())?;
        }
        pair.run_commands(cluster)?;
        self.options.are_clients_paused.store(false, Ordering::Relaxed);
        self.sleep_randomly(FAULT_MILLISECONDS);
        pair.undo_commands(cluster)
    }

    fn run_usual_round(&mut self) -> anyhow::Result<()> {
        if let Some((machines, faulty_servers)) = self.options.machines {
            return self.run_machine_fault(machines, faulty_servers);
        }
        self.sleep_randomly(HEALTHY_MILLISECONDS);
        self.cluster.check_running(self.cluster.list_metadata_servers()?)?;
        if self.cluster.load_config()?.replica_count >= 3
            && self.random.u32(..DISK_FAULT_PERIOD) == 0
        {
            return self.run_disk_fault();
        }
        self.run_usual_faults()
    }

    /// Injects faults that lose no disk into distinct servers, and removes them in another order.
    fn run_usual_faults(&mut self) -> anyhow::Result<()> {
        if let Some((machines, faulty_servers)) = self.options.machines {
            return self.run_machine_fault(machines, faulty_servers);
        }
        if self.random.u32(..TOTAL_CRASH_PERIOD) == 0 {
            let servers = self.cluster.list_metadata_servers()?;
            self.record_fault(FaultKind::KillAll, servers)?;
            self.cluster.kill_running_servers(servers)?;
            return self.restart_servers(servers);
        }
        let mut servers = self.shuffle_servers()?;
        servers.truncate(self.random.usize(1..=MAX_FAULTS_PER_ROUND));
        let mut faults = Vec::new();
        for server in servers {
            let kind = SINGLE_SERVER_FAULTS[self.random.usize(..SINGLE_SERVER_FAULTS.len())];
            faults.push((server, kind, self.inject_fault(server, kind)?));
            self.sleep_randomly(0..100);
        }
        self.sleep_randomly(FAULT_MILLISECONDS);
        self.random.shuffle(&mut faults);
        for (server, kind, fault) in faults {
            self.remove_fault(server, fault)?;
            if kind == FaultKind::KillDuringRecovery {
                fault.inject_into(self.cluster, server)?;
                self.remove_fault(server, fault)?;
            }
            self.sleep_randomly(0..200);
        }
        Ok(())
    }

    /// Replaces a disk only while no other is unrepaired, which is what the cluster tolerates.
    fn run_disk_fault(&mut self) -> anyhow::Result<()> {
        self.cluster.start_all()?;
        let mut kind = FaultKind::HungDisk;
        if administration::has_all_copies(self.cluster, self.unrepaired_server)? {
            self.unrepaired_server = None;
            kind = [FaultKind::LostDisk, FaultKind::OldDisk][self.random.usize(..2)];
        }
        let servers = self.list_eligible_servers()?;
        let server = servers[self.random.usize(..servers.len())];
        let fault = self.inject_fault(server, kind)?;
        self.sleep_randomly(FAULT_MILLISECONDS);
        if fault == Fault::HungDisk {
            self.remove_fault(server, fault)
        } else {
            self.cluster.start_all()
        }
    }

    fn run_machine_fault(
        &mut self,
        machines: &Machines,
        faulty_servers: MetadataServerSet,
    ) -> anyhow::Result<()> {
        use FaultKind::*;
        let kinds = [Kill, PowerLoss, PowerLoss, Pause, Partition, PartialPartition, PauseClient];
        let client_pid = self.random.choice(&self.options.client_pids).copied();
        let kind = kinds[self.random.usize(..kinds.len() - usize::from(client_pid.is_none()))];
        let victim_count = [1, 1, 2, 3, 6][self.random.usize(..5)];
        let victims = self.random.choose_multiple(faulty_servers.iter(), victim_count);
        self.record_fault(kind, &victims)?;
        let signal_client = |signal| client_pid.map_or(Ok(()), |pid| kill_process(pid, signal));
        match kind {
            Kill => machines.kill_servers(&victims)?,
            PowerLoss => machines.cut_power(&victims)?,
            Pause => machines.send_signal(&victims, Signal::STOP)?,
            PauseClient => signal_client(Signal::STOP)?,
            _ => {
                for (victim, peer) in victims
                    .iter()
                    .flat_map(|it| (0..=machines.get_count()).map(|peer| (it.0, peer)))
                {
                    for (source, destination) in [(victim, peer), (peer, victim)] {
                        if kind == Partition || self.random.u8(..3) == 0 {
                            machines.drop_packets(source, destination)?;
                        }
                    }
                }
            }
        }
        self.sleep_around_timeouts();
        match kind {
            Kill | PowerLoss => machines.start_servers(&victims)?,
            Pause => machines.send_signal(&victims, Signal::CONT)?,
            PauseClient => signal_client(Signal::CONT)?,
            _ => machines.repair_network()?,
        }
        self.sleep_around_timeouts();
        Ok(())
    }

    fn inject_fault(&mut self, server: MetadataServerId, kind: FaultKind) -> anyhow::Result<Fault> {
        let all_servers = self.cluster.list_metadata_servers()?;
        let has_all_peers = self.random.bool();
        let peers = (all_servers - server.into())
            .iter()
            .filter(|_| has_all_peers || self.random.bool())
            .collect();
        let delay = Duration::from_millis(self.random.u64(5..400));
        let fault = match kind {
            FaultKind::Kill | FaultKind::KillDuringRecovery => Fault::Kill,
            FaultKind::Pause => Fault::Pause,
            FaultKind::FailedFsync => Fault::FailedFsync,
            FaultKind::LostDisk => Fault::LostDisk,
            FaultKind::OldDisk => Fault::OldDisk,
            FaultKind::HungDisk => Fault::HungDisk,
            FaultKind::SlowDisk => Fault::SlowDisk(delay),
            FaultKind::Disconnect => Fault::Disconnect(peers),
            FaultKind::CutIncoming => Fault::CutIncoming(peers),
            FaultKind::CutOutgoing => Fault::CutOutgoing(peers),
            FaultKind::SlowLinks => Fault::SlowLinks(peers, delay),
            _ => unreachable!("{kind:?} is not a fault of one server"),
        };
        self.record_fault(kind, (server.0, fault))?;
        self.cluster.check_running(server.into())?;
        if matches!(fault, Fault::LostDisk | Fault::OldDisk) {
            self.unrepaired_server = Some(server);
        }
        if fault == Fault::OldDisk {
            self.cluster.save_disk(server)?;
            self.cluster.start_all()?;
            self.sleep_randomly(FAULT_MILLISECONDS);
            // After a crash of all servers, only the comparison of logs can reveal the old disk.
            let killed_servers = if self.random.bool() { all_servers } else { server.into() };
            self.cluster.kill_running_servers(killed_servers)?;
        }
        fault.inject_into(self.cluster, server).map(|()| fault)
    }

    fn remove_fault(&mut self, server: MetadataServerId, fault: Fault) -> anyhow::Result<()> {
        fault.remove_from(self.cluster, server)?;
        if fault.ends_with_restart() { self.count_in_doubt(server.into()) } else { Ok(()) }
    }

    fn restart_servers(&mut self, servers: MetadataServerSet) -> anyhow::Result<()> {
        self.cluster.start_metadata_servers(servers)?;
        self.count_in_doubt(servers)
    }

    fn count_in_doubt(&mut self, servers: MetadataServerSet) -> anyhow::Result<()> {
        let statuses = self.cluster.fetch_statuses(servers)?;
        self.in_doubt_count +=
            statuses.iter().map(|it| it.counters.in_doubt_at_start_count).sum::<u64>();
        Ok(())
    }

    /// Leaves out an unrepaired server, because each restart would begin its repair again.
    fn list_eligible_servers(&self) -> anyhow::Result<Vec<MetadataServerId>> {
        let servers = self.cluster.list_metadata_servers()?.iter();
        Ok(servers.filter(|&server| self.unrepaired_server != Some(server)).collect())
    }

    fn shuffle_servers(&mut self) -> anyhow::Result<Vec<MetadataServerId>> {
        let mut servers = self.list_eligible_servers()?;
        self.random.shuffle(&mut servers);
        Ok(servers)
    }

    /// Sleeps mostly for less than the clients' timeouts, and sometimes for more.
    fn sleep_around_timeouts(&mut self) {
        let limit = if self.random.u8(..3) == 0 { 5000 } else { 1200 };
        self.sleep_randomly(0..limit);
    }

    fn sleep_randomly(&mut self, milliseconds: Range<u64>) {
        std::thread::sleep(Duration::from_millis(self.random.u64(milliseconds)));
    }
}
