//! Messages between replicators.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_proto::{LeaderEpoch, LogPosition, PeerTraffic};

use crate::connectivity::LinkReport;
use crate::evacuation::EvacuationReport;
use crate::health::{HealthReport, LatencyMessage};
use crate::log::LogSummary;
use crate::map::MapChange;
use crate::register::RegisterMessage;
use crate::takeover::LogReport;
use crate::watermark::Watermark;
use crate::{ClusterMap, GroupId, LogPoint};

/// A message between two servers. The driver only encodes and delivers it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Message(pub(crate) Body);

impl Message {
    /// Returns the connection that carries it. Only messages on the same connection keep their order.
    pub fn get_traffic(&self) -> PeerTraffic {
        match self.0 {
            Body::FromLeader { .. }
            | Body::FromFollower { .. }
            | Body::Latency(LatencyMessage::Probe { .. } | LatencyMessage::ProbeResponse { .. })
            | Body::WatermarkRequest { .. }
            | Body::WatermarkResponse { .. } => PeerTraffic::Commit,
            _ => PeerTraffic::Control,
        }
    }
}

/// States that a replica's `incarnation` has synced the log of the leader of `epoch` through
/// `position`, and knew of no later epoch. It is an acknowledgement that any server can count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncReport {
    pub incarnation: u64,
    pub epoch: LeaderEpoch,
    pub position: LogPosition,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Body {
    Heartbeat {
        map_sequence: u64,
        report: HealthReport,
        links: LinkReport,
    },
    /// A chosen value of the register.
    Map(Arc<ClusterMap>),
    /// All changes that the sender currently proposes, for the map proposer's next ballot.
    Propose(Vec<MapChange>),
    Register(RegisterMessage),
    FromLeader {
        group: GroupId,
        epoch: LeaderEpoch,
        message: LeaderMessage,
    },
    FromFollower {
        group: GroupId,
        epoch: LeaderEpoch,
        incarnation: u64,
        message: FollowerMessage,
    },
    /// From the leader of a group with too few members to a voter. `send_time` is on its clock.
    LeaseRequest {
        group: GroupId,
        epoch: LeaderEpoch,
        send_time: u64,
    },
    /// The voter knows of no forced recovery after `epoch`.
    LeaseGrant {
        group: GroupId,
        epoch: LeaderEpoch,
        send_time: u64,
    },
    /// From a restarted member that has read `version` of the group's entry.
    CompareRequest {
        group: GroupId,
        version: u64,
    },
    CompareResponse {
        group: GroupId,
        version: u64,
        incarnation: u64,
        report: LogReport,
    },
    /// From a leader, or with `is_sealed` from a restarted member.
    WatermarkRequest {
        group: GroupId,
        watermark: Watermark,
    },
    WatermarkResponse {
        group: GroupId,
        watermark: Watermark,
    },
    /// Since version 6. A heartbeat that does not follow one ends the sender's evacuation.
    Evacuation(EvacuationReport),
    /// Since version 6.
    Latency(LatencyMessage),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum LeaderMessage {
    /// Answered by `Summary`, unless the follower is fetching a copy, or has yet to save the replica
    /// that the recovery in `recovery_epoch` has rejected.
    Probe {
        recovery_epoch: LeaderEpoch,
    },
    Append(Append),
    /// The log that `incarnation` reported in `summary` cannot be continued from the leader's.
    FetchCopy {
        incarnation: u64,
        summary: Option<LogSummary>,
    },
    /// The leader has stopped for good. All leases up to its epoch end within `remaining_time`.
    Handover {
        remaining_time: Duration,
    },
}

/// Answered by `Acknowledge` or `Reject`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Append {
    pub(crate) previous: LogPoint,
    /// The bytes after `previous`, with the epoch that wrote them. A heartbeat has none.
    pub(crate) batch: Option<(LeaderEpoch, Bytes)>,
    pub(crate) durable_position: LogPosition,
    /// Nanoseconds on the leader's clock.
    pub(crate) send_time: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum FollowerMessage {
    /// `None` if the follower has no usable store.
    Summary(Option<LogSummary>),
    /// The follower has synced the leader's log through `position`, and has received the `Append`
    /// with `send_time`.
    Acknowledge { position: LogPosition, send_time: u64 },
    /// The follower's log lacks the `previous` point of an `Append`.
    Reject,
}
