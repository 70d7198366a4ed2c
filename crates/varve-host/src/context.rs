//! What all parts of a host share.

use std::collections::VecDeque;

use varve_proto::{LeaderHint, MetadataServerId, MonotonicTime, ShardId};
use varve_replica::GroupEntry;

use crate::frame_queue::FrameQueues;
use crate::shard_logs::{ShardLogs, to_group};
use crate::{Conditions, HostConfig, HostMessage, Job, TransferMessage};

/// An event that an operator may want to know of, as a line for the server's messages.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Notice {
    Info(String),
    Warning(String),
    Error(String),
}

pub(crate) struct Context {
    pub(crate) config: HostConfig,
    pub(crate) conditions: Conditions,
    pub(crate) now: MonotonicTime,
    pub(crate) logs: ShardLogs,
    pub(crate) queues: FrameQueues,
    pub(crate) jobs: VecDeque<Job>,
    pub(crate) notices: VecDeque<Notice>,
}

impl Context {
    pub(crate) fn send_message(&mut self, peer: MetadataServerId, message: TransferMessage) {
        HostMessage::Transfer(message).send_to(peer, &mut self.queues);
    }

    pub(crate) fn find_entry(&self, shard: ShardId) -> Option<&GroupEntry> {
        self.logs.replicator.get_map().get_entry(to_group(shard))
    }

    /// Returns whether another server has an in-sync replica of `shard`.
    pub(crate) fn has_other_member(&self, shard: ShardId) -> bool {
        let mut members = self.find_entry(shard).into_iter().flat_map(|entry| &entry.members);
        members.any(|member| member.server != self.config.server)
    }

    pub(crate) fn find_leader(&self, shard: ShardId) -> Option<LeaderHint> {
        self.find_entry(shard).map(|entry| LeaderHint { server: entry.leader, epoch: entry.epoch })
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        let reserve_bytes = self.config.shard_settings.reserve_bytes;
        self.conditions.disk_space.is_some_and(|(free_bytes, _)| free_bytes < reserve_bytes)
    }
}
