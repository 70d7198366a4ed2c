//! The channels of a shard that this server has stopped leading.
//!
//! Their `Close` waits until the map names the successor. Without that hint, each client would open
//! the channel again and probe other servers, while the handover needs this server's link.

use std::collections::BTreeMap;

use varve_proto::{LeaderHint, MonotonicTime, ShardId};

use crate::SocketId;
use crate::context::Context;

pub(super) struct PendingRedirect {
    /// The map's hint at the stop, if that still named this server.
    outdated_hint: Option<LeaderHint>,
    deadline: MonotonicTime,
    /// The number of each socket's channel.
    pub(super) channels: BTreeMap<SocketId, u32>,
}

impl PendingRedirect {
    pub(super) fn new(shard: ShardId, context: &Context) -> Self {
        let expects_successor = |hint: &LeaderHint| {
            hint.server == context.config.server && context.has_other_member(shard)
        };
        Self {
            outdated_hint: context.find_leader(shard).filter(expects_successor),
            deadline: context.now + context.config.shard_settings.lease_term / 4,
            channels: BTreeMap::new(),
        }
    }

    pub(super) fn is_due(&self, shard: ShardId, context: &Context) -> bool {
        context.now >= self.deadline
            || self.outdated_hint.is_none()
            || self.outdated_hint != context.find_leader(shard)
    }
}
