//! Random rounds of overlapping faults.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use serde::Serialize;
use varve_cluster::Signal;
use varve_net::{Faults, LinkDelay};
use varve_proto::{MetadataServerId, MetadataServerSet};

use crate::testbed::Testbed;

const MAX_FAULTS_PER_ROUND: usize = 3;
/// Spans the lease term and the timeouts after which servers treat a peer as silent.
const FAULT_MILLISECONDS: Range<u64> = 20..2500;
const HEALTHY_MILLISECONDS: Range<u64> = 0..800;
/// One round in this many kills all servers at once.
const TOTAL_CRASH_PERIOD: u32 = 12;
/// With three replicas, one round in this many has a disk fault and no other.
const DISK_FAULT_PERIOD: u32 = 3;
const HUNG_FSYNC_DELAY: Duration = Duration::from_secs(3600);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum FaultKind {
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
}

const SINGLE_SERVER_FAULTS: [FaultKind; 11] = [
    FaultKind::Kill,
    FaultKind::Kill,
    FaultKind::Kill,
    FaultKind::KillDuringRecovery,
    FaultKind::Pause,
    FaultKind::SlowDisk,
    FaultKind::FailedFsync,
    FaultKind::Disconnect,
    FaultKind::CutIncoming,
    FaultKind::CutOutgoing,
    FaultKind::SlowLinks,
];

pub(super) struct FaultInjector<'a> {
    testbed: &'a Testbed,
    random: Rng,
    /// The server whose disk was replaced, until the cluster has repaired that.
    unrepaired_server: Option<MetadataServerId>,
    pub(super) fault_counts: BTreeMap<FaultKind, u64>,
    /// Transactions without an outcome in the logs of restarted servers.
    pub(super) in_doubt_count: u64,
}

impl<'a> FaultInjector<'a> {
    pub(super) fn new(testbed: &'a Testbed, seed: u64) -> Self {
        let random = Rng::with_seed(seed);
        Self {
            testbed,
            random,
            unrepaired_server: None,
            fault_counts: BTreeMap::new(),
            in_doubt_count: 0,
        }
    }

    /// Injects faults into distinct servers, and heals them in another order.
    pub(super) fn run_round(&mut self) -> anyhow::Result<()> {
        let all_servers = self.testbed.get_servers();
        self.sleep_randomly(HEALTHY_MILLISECONDS);
        self.testbed.check_running(all_servers)?;
        let has_three_replicas = self.testbed.connector.get_cluster_config().replica_count >= 3;
        if has_three_replicas && self.random.u32(..DISK_FAULT_PERIOD) == 0 {
            return self.run_disk_round();
        }
        if self.random.u32(..TOTAL_CRASH_PERIOD) == 0 {
            *self.fault_counts.entry(FaultKind::KillAll).or_default() += 1;
            self.testbed.kill_servers(all_servers)?;
            return self.restart_servers(all_servers);
        }
        let mut servers: Vec<MetadataServerId> = all_servers.iter().collect();
        // Each restart would begin its repair again.
        servers.retain(|server| self.unrepaired_server != Some(*server));
        self.random.shuffle(&mut servers);
        servers.truncate(self.random.usize(1..=MAX_FAULTS_PER_ROUND));
        let mut faults = Vec::new();
        for server in servers {
            let kind = SINGLE_SERVER_FAULTS[self.random.usize(..SINGLE_SERVER_FAULTS.len())];
            *self.fault_counts.entry(kind).or_default() += 1;
            self.inject_fault(server, kind)?;
            faults.push((server, kind));
            self.sleep_randomly(0..100);
        }
        self.sleep_randomly(FAULT_MILLISECONDS);
        self.random.shuffle(&mut faults);
        for (server, kind) in faults {
            self.heal_fault(server, kind)?;
            self.sleep_randomly(0..200);
        }
        Ok(())
    }

    /// Replaces a disk only while no other is unrepaired, which is what the cluster tolerates.
    fn run_disk_round(&mut self) -> anyhow::Result<()> {
        self.testbed.cluster.start_all()?;
        let is_repaired = self.testbed.cluster.fetch_redundancy()?.is_some_and(|redundancy| {
            redundancy.has_all_copies()
                && self.unrepaired_server.is_none_or(|server| {
                    let status = redundancy.statuses[server.to_index()].as_ref();
                    status.is_ok_and(|status| status.is_voter_repaired)
                })
        });
        let mut kind = FaultKind::HungDisk;
        if is_repaired {
            self.unrepaired_server = None;
            kind = [FaultKind::LostDisk, FaultKind::OldDisk][self.random.usize(..2)];
        }
        let mut servers: Vec<_> = self.testbed.get_servers().iter().collect();
        servers.retain(|server| self.unrepaired_server != Some(*server));
        let server = servers[self.random.usize(..servers.len())];
        *self.fault_counts.entry(kind).or_default() += 1;
        self.inject_fault(server, kind)?;
        self.sleep_randomly(FAULT_MILLISECONDS);
        self.heal_fault(server, kind)
    }

    fn replace_disk(&mut self, server: MetadataServerId, kind: FaultKind) -> anyhow::Result<()> {
        self.testbed.kill_servers(server.into())?;
        self.unrepaired_server = Some(server);
        let cluster = &self.testbed.cluster;
        if kind == FaultKind::LostDisk {
            return cluster.erase_disk(server);
        }
        cluster.save_disk(server)?;
        cluster.start_all()?;
        self.sleep_randomly(FAULT_MILLISECONDS);
        // After a crash of all servers, only the comparison of logs can reveal the old disk.
        let killed_servers =
            if self.random.bool() { self.testbed.get_servers() } else { server.into() };
        self.testbed.kill_servers(killed_servers)?;
        cluster.restore_disk(server)
    }

    fn inject_fault(&mut self, server: MetadataServerId, kind: FaultKind) -> anyhow::Result<()> {
        let all_peers = self.testbed.get_servers() - server.into();
        let has_all_peers = self.random.bool();
        let peers = all_peers.iter().filter(|_| has_all_peers || self.random.bool()).collect();
        let delay = Duration::from_millis(self.random.u64(5..400));
        let mut faults = Faults::default();
        match kind {
            FaultKind::Kill | FaultKind::KillDuringRecovery | FaultKind::KillAll => {
                return self.testbed.kill_servers(server.into());
            }
            FaultKind::Pause => return self.testbed.cluster.signal_server(server, Signal::STOP),
            FaultKind::FailedFsync => {
                // The server may stop before it answers.
                faults.is_fsync_failing = true;
                self.testbed.set_faults(server, faults).ok();
                return Ok(());
            }
            FaultKind::LostDisk | FaultKind::OldDisk => return self.replace_disk(server, kind),
            FaultKind::HungDisk => faults.fsync_delay = HUNG_FSYNC_DELAY,
            FaultKind::SlowDisk => faults.fsync_delay = delay,
            FaultKind::Disconnect => faults.disconnected_peers = peers,
            FaultKind::CutIncoming => {
                faults.incoming_delay = LinkDelay { peers, delay: Duration::MAX }
            }
            FaultKind::CutOutgoing => {
                faults.outgoing_delay = LinkDelay { peers, delay: Duration::MAX }
            }
            FaultKind::SlowLinks => faults.outgoing_delay = LinkDelay { peers, delay },
        }
        self.testbed.set_faults(server, faults)
    }

    fn heal_fault(&mut self, server: MetadataServerId, kind: FaultKind) -> anyhow::Result<()> {
        match kind {
            FaultKind::Kill | FaultKind::KillAll => self.restart_servers(server.into()),
            FaultKind::KillDuringRecovery => {
                self.restart_servers(server.into())?;
                self.testbed.kill_servers(server.into())?;
                self.restart_servers(server.into())
            }
            FaultKind::LostDisk | FaultKind::OldDisk => self.testbed.cluster.start_all(),
            FaultKind::FailedFsync | FaultKind::HungDisk => {
                // It still runs if it has had nothing to write.
                self.testbed.cluster.kill_server(server)?;
                self.restart_servers(server.into())
            }
            FaultKind::Pause => self.testbed.cluster.signal_server(server, Signal::CONT),
            _ => self.testbed.set_faults(server, Faults::default()),
        }
    }

    fn restart_servers(&mut self, servers: MetadataServerSet) -> anyhow::Result<()> {
        self.testbed.start_servers(servers)?;
        self.in_doubt_count +=
            self.testbed.sum_statuses(servers, |status| status.counters.in_doubt_at_start_count)?;
        Ok(())
    }

    fn sleep_randomly(&mut self, milliseconds: Range<u64>) {
        std::thread::sleep(Duration::from_millis(self.random.u64(milliseconds)));
    }
}
