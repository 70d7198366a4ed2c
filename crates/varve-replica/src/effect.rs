//! What a replicator asks of its driver.

use bytes::Bytes;
use varve_proto::{LeaderEpoch, MetadataServerId};

use crate::{Batch, GroupId, LogPoint, Message, SegmentId};

/// The driver carries out effects in order, and pops all of them after each call.
#[derive(Debug, Clone)]
pub enum Effect {
    /// A connection delivers messages in order, and loses some only when it ends.
    Send {
        peer: MetadataServerId,
        message: Message,
    },
    /// Writes become durable in order, and are reported with `handle_writes_durable`.
    Write(Write),
    /// The driver replays the group's store and log, and then appends a start record.
    StartLeading {
        group: GroupId,
        epoch: LeaderEpoch,
    },
    /// The driver discards the group's state machine.
    StopLeading {
        group: GroupId,
    },
    /// `StopLeading` will probably follow in about 1 s. A checkpoint shortens the next replay.
    PrepareHandover {
        group: GroupId,
    },
    /// The driver fetches the store of `source` at a checkpoint. It then either replaces the
    /// group's store and log atomically and calls `install_copy`, or calls `abort_copy`.
    FetchCopy {
        group: GroupId,
        source: MetadataServerId,
    },
    /// The copy is no longer needed. The driver still ends it with one of those two calls.
    CancelCopy {
        group: GroupId,
    },
    /// The driver creates an empty store, and ends this like a copy with the default [`LogPoint`].
    CreateStore {
        group: GroupId,
    },
    /// The driver saves the group's store and log outside the replica, and calls
    /// `finish_rejected_copy`. A restart may repeat this for the same `recovery_epoch`.
    SaveRejectedCopy {
        group: GroupId,
        recovery_epoch: LeaderEpoch,
    },
    /// The driver keeps `batches` outside its memory, until it restarts at most. It reports no result.
    WriteSegment {
        id: SegmentId,
        batches: Vec<Batch>,
    },
    /// The driver calls `handle_segment`.
    ReadSegment(SegmentId),
    DeleteSegment(SegmentId),
    /// A line for the server's messages. A warning reports a failure or a loss of redundancy.
    LogEvent {
        is_warning: bool,
        text: String,
    },
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Write {
    /// Replaces the group's log from `batch.position` on.
    Append { group: GroupId, batch: Batch },
    /// Empties the group's log, which continues at `base`.
    Reset { group: GroupId, base: LogPoint },
    /// Deletes the group's log and store.
    Drop { group: GroupId },
    /// The latest `bytes` of each `key` are passed to `Replicator::new` at the next start.
    State { key: u32, bytes: Bytes },
}

/// The keys of [`Write::State`].
#[derive(Debug, Clone, Copy)]
pub(crate) enum StateKey {
    Acceptor,
    Map,
    /// Written only to measure the disk's latency.
    Probe,
    Replica(GroupId),
    Watermark(GroupId),
    Removal(GroupId),
}

impl StateKey {
    const FIRST_REPLICA_KEY: u32 = 1 << 16;
    const FIRST_WATERMARK_KEY: u32 = 3 << 16;
    const FIRST_REMOVAL_KEY: u32 = 4 << 16;

    pub(crate) fn to_number(self) -> u32 {
        match self {
            // `migration` reads the keys 0, 1, 3 and 4.
            Self::Probe => 2,
            Self::Acceptor => 5,
            Self::Map => 6,
            Self::Replica(group) => Self::FIRST_REPLICA_KEY + u32::from(group.0),
            Self::Watermark(group) => Self::FIRST_WATERMARK_KEY + u32::from(group.0),
            Self::Removal(group) => Self::FIRST_REMOVAL_KEY + u32::from(group.0),
        }
    }

    /// Returns `None` unless the key belongs to a group.
    pub(crate) fn parse_group_key(number: u32) -> Option<Self> {
        let group = GroupId(number as u16);
        [Self::Replica(group), Self::Watermark(group), Self::Removal(group)]
            .into_iter()
            .find(|it| it.to_number() == number)
    }
}
