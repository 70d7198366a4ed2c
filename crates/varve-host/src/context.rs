//! What all parts of a host share.

use std::collections::VecDeque;

use varve_proto::{HostId, LeaderHint, MonotonicTime, ServerId};
use varve_replica::GroupEntry;

use crate::frame_queue::FrameQueues;
use crate::shard_logs::{ShardLogs, to_group};
use crate::{Conditions, HostConfig, HostMessage, Job, TransferMessage};

/// An event that an operator may want to know of, as a line for the server's messages.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Notice {
    Info(String),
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
    pub(crate) fn send_message(&mut self, peer: HostId, message: TransferMessage) {
        HostMessage::Transfer(message).send_to(peer, &mut self.queues);
    }

    pub(crate) fn find_entry(&self, shard: ServerId) -> Option<&GroupEntry> {
        self.logs.replicator.get_map().get_entry(to_group(shard))
    }

    /// Returns whether another server has an in-sync replica of `shard`.
    pub(crate) fn has_other_member(&self, shard: ServerId) -> bool {
        let mut members = self.find_entry(shard).into_iter().flat_map(|entry| &entry.members);
        members.any(|member| member.host != self.config.host)
    }

    pub(crate) fn find_leader(&self, shard: ServerId) -> Option<LeaderHint> {
        self.find_entry(shard).map(|entry| LeaderHint { host: entry.leader, epoch: entry.epoch })
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        let reserve_bytes = self.config.shard_settings.reserve_bytes;
        self.conditions.disk_space.is_some_and(|(free_bytes, _)| free_bytes < reserve_bytes)
    }
}
