//! The faults that a simulated cluster supports, and their repairs. Each is idempotent.

use std::time::Duration;

use varve_proto::{DataServerId, MetadataServerId};

use crate::cluster::Cluster;
use crate::data_server::DataFault;
use crate::disk::DiskSpace;
use crate::scheduler::{Machine, trace};
use crate::server::{ServerEvent, Stalls};

/// The longest time until one end of a broken connection notices.
const MAX_RESET_DELAY: Duration = Duration::from_millis(300);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// `kill -9`: the page cache survives.
    KillServer(MetadataServerId),
    /// Unsynced writes are lost or torn, and peers notice late.
    CutPower(MetadataServerId),
    StartServer(MetadataServerId),
    /// A server that is down starts to repair its log, and loses power before it has finished.
    InterruptStart(MetadataServerId),
    PauseServer(MetadataServerId),
    ResumeServer(MetadataServerId),
    SetStalls(MetadataServerId, Option<Stalls>),
    /// Makes the process count as much slower than its peers, although it is not.
    SetOutlier(MetadataServerId, bool),
    SetDiskLatency(MetadataServerId, Duration),
    SetDiskSpace(MetadataServerId, DiskSpace),
    /// Sets whether the next fsync of the log fails, and loses the pages that it was to write.
    SetSyncFailing(MetadataServerId, bool),
    RequestCheckpoint(MetadataServerId),
    /// The state machine of the shard panics, if the server runs it.
    FailShard(MetadataServerId, varve_proto::ShardId),
    ShiftWallClock {
        server: MetadataServerId,
        nanoseconds: i64,
    },
    /// Affects one direction only.
    SetLinkBlocked {
        source: Machine,
        destination: Machine,
        is_blocked: bool,
    },
    /// A longer frame stalls its connection, until a timeout closes that.
    SetMaxFrameBytes {
        source: Machine,
        destination: Machine,
        byte_count: Option<usize>,
    },
    SetAddedLatency {
        source: Machine,
        destination: Machine,
        latency: Duration,
    },
    /// Loses a suffix of the frames in flight, in each direction.
    BreakConnections(Machine, Machine),
    DataServer(DataServerId, DataFault),
    PauseClient(usize),
    ResumeClient(usize),
    /// The process dies with its calls and leases, and a new one starts.
    RestartClient(usize),
}

impl Cluster {
    pub fn apply_fault(&mut self, fault: Fault) {
        let Self { environment, servers, clients, data_servers } = self;
        trace!(environment.scheduler, "fault: {fault:?}");
        let (scheduler, network) = (&mut environment.scheduler, &mut environment.network);
        match fault {
            Fault::KillServer(id) => servers[id.to_index()].kill_process(false, environment),
            Fault::CutPower(id) => servers[id.to_index()].kill_process(true, environment),
            Fault::StartServer(id) => servers[id.to_index()].start_process(environment),
            Fault::InterruptStart(id) => servers[id.to_index()].interrupt_start(environment),
            Fault::PauseServer(id) => servers[id.to_index()].pause_process(),
            Fault::ResumeServer(id) => servers[id.to_index()].resume_process(environment),
            Fault::SetStalls(id, stalls) => servers[id.to_index()].set_stalls(stalls, environment),
            Fault::SetDiskLatency(id, latency) => {
                servers[id.to_index()].host.disk_latency = latency
            }
            Fault::SetDiskSpace(id, disk_space) => {
                let machine = &mut servers[id.to_index()];
                machine.host.disk_space = disk_space;
                machine.host.disk.log.set_full(disk_space == DiskSpace::Exhausted);
                machine.handle_event(ServerEvent::UpdateDiskSpace, environment);
            }
            Fault::SetSyncFailing(id, is_failing) => {
                servers[id.to_index()].host.is_next_sync_failing = is_failing;
            }
            Fault::FailShard(id, shard) => {
                servers[id.to_index()].handle_event(ServerEvent::FailShard(shard), environment);
            }
            Fault::SetOutlier(id, is_outlier) => {
                servers[id.to_index()]
                    .handle_event(ServerEvent::SetOutlier(is_outlier), environment);
            }
            Fault::RequestCheckpoint(id) => {
                servers[id.to_index()].handle_event(ServerEvent::RequestCheckpoint, environment);
            }
            Fault::ShiftWallClock { server, nanoseconds } => {
                servers[server.to_index()].host.clock.shift_wall_time(nanoseconds);
            }
            Fault::SetLinkBlocked { source, destination, is_blocked } => {
                network.set_link_blocked(source, destination, is_blocked, scheduler);
            }
            Fault::SetMaxFrameBytes { source, destination, byte_count } => {
                network.set_max_frame_bytes(source, destination, byte_count);
            }
            Fault::SetAddedLatency { source, destination, latency } => {
                network.set_added_latency(source, destination, latency);
            }
            Fault::BreakConnections(first, second) => {
                for socket in network.get_open_sockets(first).to_vec() {
                    if network.get_remote_machine(socket) == second {
                        network.break_connection(socket, MAX_RESET_DELAY, scheduler);
                    }
                }
            }
            Fault::DataServer(index, fault) => {
                data_servers[index.to_index()].apply_fault(fault, environment)
            }
            Fault::PauseClient(index) => clients[index].is_paused = true,
            Fault::ResumeClient(index) => clients[index].resume_process(environment),
            Fault::RestartClient(index) => clients[index].restart_process(environment),
        }
    }
}
