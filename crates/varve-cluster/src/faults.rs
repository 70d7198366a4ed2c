//! The fault harness for real server processes. `varve chaos`, `varve fault-run`, the audit and the
//! end-to-end tests inject their faults through it.

mod administration;
mod command_pairs;
mod disks;
mod machines;
mod schedule;
mod stalls;

use std::time::Duration;

use rustix::process::Signal;
use varve_net::{Faults, LinkDelay};
use varve_proto::{MetadataServerId, MetadataServerSet};

pub use self::machines::{Machines, cut_disk_power, unmount_disk};
pub use self::schedule::{FaultKind, FaultSchedule, ScheduleOptions};
pub use self::stalls::Stalls;
use crate::LocalCluster;

/// With this environment, servers keep no log for absent replicas and copy stores slowly.
pub const SLOW_COPY_ENVIRONMENT: [(&str, &str); 3] = [
    ("VARVE_RETAINED_LOG_MIB", "0"),
    ("VARVE_ARCHIVED_LOG_MIB", "0"),
    ("VARVE_COPY_KIB_PER_SECOND", "1024"),
];
const HUNG_FSYNC_DELAY: Duration = Duration::from_secs(3600);

/// A fault of one metadata server. Those that the server simulates itself replace each other, and
/// need `--enable-fault-injection`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Kill,
    Pause,
    /// Adds this delay to each fsync.
    SlowDisk(Duration),
    HungDisk,
    FailedFsync,
    FullDisk,
    /// The server is killed, and its disk is formatted.
    LostDisk,
    /// The server is killed, and gets the disk that [`LocalCluster::save_disk`] kept.
    OldDisk,
    Disconnect(MetadataServerSet),
    CutIncoming(MetadataServerSet),
    CutOutgoing(MetadataServerSet),
    /// Cuts the links to these peers in both directions. Clients still reach the server.
    Partition(MetadataServerSet),
    SlowLinks(MetadataServerSet, Duration),
}

impl Fault {
    pub fn inject_into(
        self,
        cluster: &LocalCluster,
        server: MetadataServerId,
    ) -> anyhow::Result<()> {
        let cut_links = |peers| LinkDelay { peers, delay: Duration::MAX };
        let mut faults = Faults::default();
        match self {
            Self::Kill => return cluster.kill_running_servers(server.into()),
            Self::Pause => return cluster.signal_server(server, Signal::STOP),
            Self::LostDisk => return cluster.erase_disk(server),
            Self::OldDisk => return cluster.restore_disk(server),
            Self::FailedFsync => {
                // The server may stop before it answers.
                cluster.set_faults(server, Faults { is_fsync_failing: true, ..faults }).ok();
                return Ok(());
            }
            Self::SlowDisk(delay) => faults.fsync_delay = delay,
            Self::HungDisk => faults.fsync_delay = HUNG_FSYNC_DELAY,
            Self::FullDisk => faults.free_bytes = Some(0),
            Self::Disconnect(peers) => faults.disconnected_peers = peers,
            Self::CutIncoming(peers) => faults.incoming_delay = cut_links(peers),
            Self::CutOutgoing(peers) => faults.outgoing_delay = cut_links(peers),
            Self::Partition(peers) => {
                (faults.incoming_delay, faults.outgoing_delay) =
                    (cut_links(peers), cut_links(peers));
            }
            Self::SlowLinks(peers, delay) => faults.outgoing_delay = LinkDelay { peers, delay },
        }
        cluster.set_faults(server, faults)
    }

    /// Returns whether [`Self::remove_from`] starts a new process.
    pub fn ends_with_restart(self) -> bool {
        use Fault::*;
        matches!(self, Kill | HungDisk | FailedFsync | LostDisk | OldDisk)
    }

    pub fn remove_from(
        self,
        cluster: &LocalCluster,
        server: MetadataServerId,
    ) -> anyhow::Result<()> {
        if self.ends_with_restart() {
            // After a failed fsync, the server still runs if it has had nothing to write.
            cluster.kill_server(server)?;
            cluster.start_server(server)
        } else if self == Self::Pause {
            cluster.signal_server(server, Signal::CONT)
        } else {
            cluster.set_faults(server, Faults::default())
        }
    }
}
