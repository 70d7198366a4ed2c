//! Random faults.
//!
//! Faults follow log writes rather than the clock, so that most of them hit a transaction or a
//! recovery in progress. Each run enables its own subset of the kinds: a fault that is always
//! present hides the states that only its absence reaches.

use std::time::Duration;

use fastrand::Rng;
use varve_proto::{MetadataServerId, MetadataServerSet};

use crate::cluster::Cluster;
use crate::disk::DiskSpace;
use crate::fault::Fault;
use crate::random::RandomExt;
use crate::scheduler::{Machine, Stragglers};
use crate::server::ExitCause;
use crate::time::SimulatedTime;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum FaultKind {
    Kill,
    PowerLoss,
    InterruptedStart,
    /// Of several servers, up to all.
    SharedPowerLoss,
    Pause,
    SlowDisk,
    FullDisk,
    FailedSync,
    Checkpoint,
    WallClockJump,
    SlowLink,
    BlockedLink,
    /// One or both directions between a random set of machines and the others.
    Partition,
    BrokenConnection,
    ClientPause,
    ClientDeath,
    /// A server has a slow disk and reaches only some others. Then it fails, and so do some of those.
    LostAppend,
}

const FAULT_KINDS: [FaultKind; 16] = {
    use FaultKind::*;
    [
        Kill,
        PowerLoss,
        InterruptedStart,
        SharedPowerLoss,
        Pause,
        SlowDisk,
        FullDisk,
        FailedSync,
        Checkpoint,
        WallClockJump,
        SlowLink,
        BlockedLink,
        Partition,
        BrokenConnection,
        ClientPause,
        ClientDeath,
    ]
};

#[derive(Debug)]
pub(crate) struct Injector {
    random: Rng,
    kinds: Vec<FaultKind>,
    /// The greatest count of log writes between two faults.
    max_gap: u64,
    max_duration: Duration,
    stragglers: Option<Stragglers>,
    remaining_count: u32,
    /// The count of further faults that follow an acceptance, and so interrupt a ballot.
    recovery_fault_count: u32,
    /// The count of log writes at which the next fault is drawn.
    trigger_count: u64,
    /// Faults and repairs that are not applied yet, each with its time and whether it is a repair.
    pending: Vec<(SimulatedTime, Fault, bool)>,
    next_time: SimulatedTime,
}

impl Injector {
    pub(crate) fn new(mut random: Rng, cluster: &mut Cluster) -> Self {
        let period = random.draw_from(&[1, 2, 4, 8]);
        let kinds: Vec<_> =
            FAULT_KINDS.into_iter().filter(|_| random.draw_one_in(period)).collect();
        let max_gap = random.draw_log_uniform(8, 128);
        let config = cluster.get_config();
        let round_trip = (config.disk_latency + config.network_latency) * 4;
        let stragglers = (!random.draw_one_in(3)).then(|| Stragglers {
            period: random.draw_from(&[4, 16, 64]),
            max_delay: random.draw_from(&[
                round_trip * 4,
                config.settings.engine.decision_timeout.min(round_trip * 32) * 2,
            ]),
        });
        cluster.environment.scheduler.stragglers = stragglers;
        Self {
            stragglers,
            remaining_count: if kinds.is_empty() {
                0
            } else {
                random.draw_log_uniform(2, 31) as u32
            },
            recovery_fault_count: if kinds.is_empty() { 0 } else { random.draw_from(&[0, 4, 16]) },
            kinds,
            max_gap,
            max_duration: Duration::from_millis(random.draw_from(&[20, 300, 3000])),
            trigger_count: cluster.environment.last_log_write.0 + random.u64(..64),
            pending: Vec::new(),
            next_time: SimulatedTime::NEVER,
            random,
        }
    }

    /// Makes at least half of the faults a [`FaultKind::LostAppend`].
    pub(crate) fn favor_lost_appends(&mut self) {
        self.kinds.resize((self.kinds.len() * 2).max(1), FaultKind::LostAppend);
        self.remaining_count = self.remaining_count.max(8);
    }

    pub(crate) fn can_fill_disks(&self) -> bool {
        self.kinds.contains(&FaultKind::FullDisk)
    }

    /// Returns whether some server may have restarted, or counted a live peer as down.
    pub(crate) fn has_disturbed_servers(&self) -> bool {
        use FaultKind::*;
        let is_harmless = |kind: &FaultKind| {
            matches!(
                kind,
                SlowDisk | FullDisk | Checkpoint | WallClockJump | ClientPause | ClientDeath
            )
        };
        self.stragglers.is_some() || !self.kinds.iter().all(is_harmless)
    }

    pub(crate) fn get_next_time(&self) -> SimulatedTime {
        self.next_time
    }

    /// Call after each event, and at [`Self::get_next_time`].
    pub(crate) fn inject_faults(&mut self, cluster: &mut Cluster) {
        let now = cluster.get_time();
        for id in take_exited_servers(cluster).iter() {
            let time = now + self.draw_fault_duration();
            self.schedule_fault(time, Fault::StartServer(id), true);
        }
        let (write_count, writer) = cluster.environment.last_log_write;
        let acceptor = cluster.environment.audit.last_acceptor.take();
        if let Some(acceptor) =
            acceptor.filter(|_| self.recovery_fault_count > 0 && self.random.bool())
        {
            self.recovery_fault_count -= 1;
            if self.random.bool() {
                cluster.apply_fault(Fault::RequestCheckpoint(acceptor));
            }
            self.schedule_random_fault(cluster, acceptor);
        } else if write_count >= self.trigger_count && self.remaining_count > 0 {
            self.remaining_count -= 1;
            self.trigger_count = write_count + self.random.draw_log_uniform(1, self.max_gap);
            self.schedule_random_fault(cluster, writer);
        }
        if now >= self.next_time {
            for (_, fault, _) in self.pending.extract_if(.., |(time, ..)| *time <= now) {
                cluster.apply_fault(fault);
            }
            self.next_time =
                self.pending.iter().map(|(time, ..)| *time).min().unwrap_or(SimulatedTime::NEVER);
        }
    }

    /// Repairs every fault now, but leaves `dead_servers` down.
    pub(crate) fn repair_faults(&mut self, cluster: &mut Cluster, dead_servers: MetadataServerSet) {
        cluster.environment.scheduler.stragglers = None;
        take_exited_servers(cluster);
        for (_, fault, is_repair) in self.pending.drain(..) {
            if is_repair && !matches!(fault, Fault::StartServer(_)) {
                cluster.apply_fault(fault);
            }
        }
        take_exited_servers(cluster);
        for id in (cluster.get_all_servers() - dead_servers).iter() {
            cluster.apply_fault(Fault::StartServer(id));
        }
    }

    /// The fault starts within a few round trips, and most often affects `target`.
    fn schedule_random_fault(&mut self, cluster: &Cluster, target: MetadataServerId) {
        let config = cluster.get_config();
        let max_delay = (config.disk_latency + config.network_latency) * 4;
        let start = cluster.get_time() + self.random.draw_duration(max_delay / 32, max_delay);
        let end = start + self.draw_fault_duration();
        let faults = self.draw_faults(cluster, target);
        // The slow disk and the blocked links of a `LostAppend` precede its failures.
        let mut delay = Duration::ZERO;
        let mut is_append_delayed = false;
        for (fault, repair) in faults {
            if matches!(fault, Fault::SetLinkBlocked { .. } | Fault::SetDiskLatency(..)) {
                is_append_delayed = true;
            } else if std::mem::take(&mut is_append_delayed) {
                delay = self.random.draw_duration(max_delay, max_delay * 8);
            }
            let (start, end) = (start + delay, end + delay);
            self.schedule_fault(start, fault, false);
            if let Some(repair) = repair {
                // Repairs are staggered, so that links and servers return in any order.
                let time = end + self.random.draw_duration(Duration::ZERO, end - start);
                self.schedule_fault(time, repair, true);
            }
        }
    }

    fn schedule_fault(&mut self, time: SimulatedTime, fault: Fault, is_repair: bool) {
        self.pending.push((time, fault, is_repair));
        self.next_time = self.next_time.min(time);
    }

    fn draw_fault_duration(&mut self) -> Duration {
        self.random.draw_duration(self.max_duration / 100, self.max_duration)
    }

    /// Returns faults that start together, each with its repair if it needs one.
    fn draw_faults(
        &mut self,
        cluster: &Cluster,
        target: MetadataServerId,
    ) -> Vec<(Fault, Option<Fault>)> {
        let (config, random) = (cluster.get_config(), &mut self.random);
        let machines: Vec<_> = (cluster.get_all_servers().iter().map(Machine::Server))
            .chain((0..config.get_client_count()).map(Machine::Client))
            .collect();
        let id = if random.bool() {
            target
        } else {
            MetadataServerId(random.u8(..config.server_count as u8))
        };
        let client = random.u32(..config.get_client_count() as u32) as usize;
        let mut ends = [Machine::Server(id), random.draw_from(&machines)];
        ends.rotate_left(random.draw_from(&[0, 1]));
        let [source, destination] = ends;
        let slow_latency =
            random.draw_duration(Duration::from_millis(2), Duration::from_millis(400));
        let (fault, repair) = match random.draw_from(&self.kinds) {
            FaultKind::Kill => (Fault::KillServer(id), Some(Fault::StartServer(id))),
            FaultKind::PowerLoss => (Fault::CutPower(id), Some(Fault::StartServer(id))),
            FaultKind::InterruptedStart => {
                let crash = random.draw_from(&[Fault::KillServer(id), Fault::CutPower(id)]);
                return vec![
                    (crash, None),
                    (Fault::InterruptStart(id), Some(Fault::StartServer(id))),
                ];
            }
            FaultKind::SharedPowerLoss => {
                let period = random.draw_from(&[1, 2, 3]);
                let servers =
                    cluster.get_all_servers().iter().filter(|_| random.draw_one_in(period));
                return servers
                    .map(|id| (Fault::CutPower(id), Some(Fault::StartServer(id))))
                    .collect();
            }
            FaultKind::Pause => (Fault::PauseServer(id), Some(Fault::ResumeServer(id))),
            FaultKind::SlowDisk => (
                Fault::SetDiskLatency(id, slow_latency),
                Some(Fault::SetDiskLatency(id, config.disk_latency)),
            ),
            FaultKind::FullDisk => {
                let disk_space = random.draw_from(&[DiskSpace::BelowReserve, DiskSpace::Exhausted]);
                (
                    Fault::SetDiskSpace(id, disk_space),
                    Some(Fault::SetDiskSpace(id, DiskSpace::Ample)),
                )
            }
            FaultKind::FailedSync => {
                (Fault::SetSyncFailing(id, true), Some(Fault::SetSyncFailing(id, false)))
            }
            FaultKind::Checkpoint => (Fault::RequestCheckpoint(id), None),
            FaultKind::WallClockJump => {
                let nanoseconds =
                    random.draw_log_uniform(1 << 20, 1 << 55) as i64 * random.draw_from(&[-1, 1]);
                (Fault::ShiftWallClock { server: id, nanoseconds }, None)
            }
            FaultKind::SlowLink => {
                let set_latency = |latency| Fault::SetAddedLatency { source, destination, latency };
                (set_latency(slow_latency), Some(set_latency(Duration::ZERO)))
            }
            FaultKind::BlockedLink => block_link(source, destination),
            FaultKind::Partition => return draw_partition(&machines, random),
            FaultKind::LostAppend => {
                return draw_lost_append(id, cluster, random);
            }
            FaultKind::BrokenConnection => (Fault::BreakConnections(source, destination), None),
            FaultKind::ClientPause => {
                (Fault::PauseClient(client), Some(Fault::ResumeClient(client)))
            }
            FaultKind::ClientDeath => (Fault::RestartClient(client), None),
        };
        vec![(fault, repair)]
    }
}

/// A failed fsync is the only legitimate reason for a server on its own disk to stop.
fn take_exited_servers(cluster: &mut Cluster) -> MetadataServerSet {
    let servers = std::mem::take(&mut cluster.environment.exited_servers);
    for id in servers.iter() {
        match cluster.get_exit_cause(id) {
            Some(ExitCause::LogFailed(cause)) if cause.contains("simulated fsync failure") => {}
            cause => panic!("server {id} stopped: {cause:?}"),
        }
    }
    servers
}

pub(crate) fn block_link(source: Machine, destination: Machine) -> (Fault, Option<Fault>) {
    let set_blocked = |is_blocked| Fault::SetLinkBlocked { source, destination, is_blocked };
    (set_blocked(true), Some(set_blocked(false)))
}

fn draw_lost_append(
    id: MetadataServerId,
    cluster: &Cluster,
    random: &mut Rng,
) -> Vec<(Fault, Option<Fault>)> {
    let config = cluster.get_config();
    let (blocked, reached): (Vec<_>, Vec<_>) = (cluster.get_all_servers() - id.into())
        .iter()
        .partition(|_| config.replica_count > 1 && !random.draw_one_in(3));
    let block_server = |other| block_link(Machine::Server(id), Machine::Server(other));
    let mut faults = Vec::from_iter(blocked.into_iter().map(block_server));
    let set_latency = |latency| Fault::SetDiskLatency(id, latency);
    faults.push((set_latency(config.disk_latency * 100), Some(set_latency(config.disk_latency))));
    let others = Vec::from_iter(reached.into_iter().filter(|_| !random.draw_one_in(3)));
    for id in [id].into_iter().chain(others) {
        faults.push(match random.draw_one_in(4) {
            true => (Fault::PauseServer(id), Some(Fault::ResumeServer(id))),
            false => (Fault::CutPower(id), Some(Fault::StartServer(id))),
        });
    }
    faults
}

fn draw_partition(machines: &[Machine], random: &mut Rng) -> Vec<(Fault, Option<Fault>)> {
    let (inside, outside): (Vec<Machine>, Vec<Machine>) =
        machines.iter().partition(|_| random.draw_one_in(3));
    let directions = random.draw_from::<&[bool]>(&[&[true], &[false], &[true, false]]);
    let mut faults = Vec::new();
    for &first in &inside {
        for &second in &outside {
            faults.extend(directions.iter().map(|&is_outbound| match is_outbound {
                true => block_link(first, second),
                false => block_link(second, first),
            }));
        }
    }
    faults
}
