//! Direct acknowledgements: records and votes travel while their log batch is being replicated.
//!
//! The leader sends such an *early frame* with a [`Stamp`]. Each replica that the stamp names
//! reports its fsync to the receiving server, which holds the frame until all have reported or the
//! leader announces that the batch is durable. No shard sees a message before its batch is durable.
//!
//! Only a leader that has followers and records no watermarks does so. With late votes, the record's
//! proof travels this way instead of the record. A cross-server change thus takes five network hops and
//! one fsync in sequence: the request, the record, the participant's batch, its followers' reports, and
//! the reply.
//!
//! | Step | Rule |
//! |---|---|
//! | Stamp | Under its lease, the leader adds its epoch, the batch's end position, and the version of the set of replicas that it waits for, itself and joining ones included. It sends each such set once per connection |
//! | Report | After its fsync, each of those sends its epoch, incarnation and position to the receiving server. One message covers all shards |
//! | Announce | The leader also announces that the batch is durable, with its next frame to that server or after 10 ms |
//! | Deliver | After the announcement, or once all have reported the position with the stamped epoch and incarnation |
//! | Order | A shard's early frames keep their order. Its other frames overtake them only if they were sent before the announcement |
//! | Drop | Held frames end with the link between the two shards: at a change of either leader, or with the connection |

mod held_frames;
mod reporter;
mod sender;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use varve_proto::{LeaderEpoch, LogPosition, MetadataServerSet, ShardId};
use varve_replica::{Member, SyncReport};

pub(crate) use self::held_frames::HeldFrames;
pub(crate) use self::reporter::SyncReporter;
pub(crate) use self::sender::{EarlySender, choose_send_mode, send_early_frame};

/// The log of the leader of `shard` in `epoch`, up to `position`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPrefix {
    pub shard: ShardId,
    pub epoch: LeaderEpoch,
    pub position: LogPosition,
}

/// The condition for the delivery of an early frame: `prefix` is durable.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Stamp {
    pub(crate) prefix: LogPrefix,
    /// Of the [`AwaitedSet`] that the leader had after appending `prefix`. A follower that it awaits
    /// later becomes a member only with the whole log up to then.
    set_version: u64,
}

/// The replicas whose reports prove that a batch is durable: a leader, and each follower that it awaits.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AwaitedSet {
    epoch: LeaderEpoch,
    /// The leader raises it with each change.
    version: u64,
    /// Empty if only an announcement counts.
    members: SmallVec<[Member; 4]>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum DirectAckMessage {
    /// From a leader to a follower: report to `receivers` once `prefix` is synced.
    ReportRequest {
        prefix: LogPrefix,
        receivers: MetadataServerSet,
    },
    Reports(SmallVec<[(ShardId, SyncReport); 4]>),
    /// From a leader. It precedes each frame that the shard sends after it has learned this.
    Durable(LogPrefix),
    /// From a leader. On each connection, it precedes the first stamp that names the set.
    AwaitedSet(ShardId, AwaitedSet),
}
