//! The frames between two servers. Each holds one message.

use serde::{Deserialize, Serialize};
use varve_proto::codec::append_encoded;
use varve_proto::{HostId, ServerId};

use crate::Endpoint;
use crate::frame_queue::FrameQueues;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostMessage<'a> {
    /// `PeerMessage`s for the leader of `destination` in `epoch`.
    ShardFrame {
        source: ServerId,
        destination: ServerId,
        epoch: u64,
        #[serde(with = "serde_bytes")]
        frame: &'a [u8],
    },
    /// The sender runs the state machine of `shard`.
    ShardStarted {
        shard: ServerId,
        epoch: u64,
    },
    ShardStopped {
        shard: ServerId,
    },
}

impl HostMessage<'_> {
    #[inline]
    pub(crate) fn send_to(&self, host: HostId, queues: &mut FrameQueues) {
        queues.push_frame(Endpoint::Peer(host), |output| append_encoded(self, output));
    }
}
