//! What all parts of a host share.

use std::collections::VecDeque;
use std::time::Duration;

use varve_proto::{LeaderHint, MetadataServerId, MonotonicTime, PeerTraffic, ShardId};
use varve_replica::{GroupEntry, StoreCondition};

use crate::frame_queue::FrameQueues;
use crate::shard_logs::{ShardLogs, to_group};
use crate::{Conditions, Endpoint, HostConfig, HostMessage, Job, TransferMessage};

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
    pub(crate) link_delay: Duration,
    pub(crate) logs: ShardLogs,
    pub(crate) queues: FrameQueues,
    pub(crate) jobs: VecDeque<Job>,
    pub(crate) notices: VecDeque<Notice>,
    /// Messages to this server itself, which can be a source of its own copy.
    pub(crate) local_messages: Vec<TransferMessage>,
}

impl Context {
    pub(crate) fn send_message(&mut self, peer: MetadataServerId, message: TransferMessage) {
        if peer == self.config.server {
            self.local_messages.push(message);
        } else {
            HostMessage::Transfer(message).send_to(peer, &mut self.queues);
        }
    }

    /// Returns whether [`Self::send_message`] can reach `server`.
    pub(crate) fn is_connected(&self, server: MetadataServerId) -> bool {
        server == self.config.server
            || self.queues.is_open(Endpoint::Peer(server, PeerTraffic::Bulk))
    }

    pub(crate) fn find_entry(&self, shard: ShardId) -> Option<&GroupEntry> {
        self.logs.replicator.get_map().get_entry(to_group(shard))
    }

    /// Returns whether another server has an in-sync replica of `shard`.
    pub(crate) fn has_other_member(&self, shard: ShardId) -> bool {
        self.iterate_members(shard).any(|member| member != self.config.server)
    }

    /// Returns whether this server is the sole member of some shard.
    pub(crate) fn has_only_copy(&self) -> bool {
        let mut entries = self.logs.replicator.get_map().groups.iter();
        entries.any(|entry| entry.members.len() == 1 && entry.leader == self.config.server)
    }

    pub(crate) fn iterate_members(&self, shard: ShardId) -> impl Iterator<Item = MetadataServerId> {
        self.find_entry(shard).into_iter().flat_map(|entry| &entry.members).map(|it| it.server)
    }

    pub(crate) fn get_condition(&self, server: MetadataServerId, shard: ShardId) -> StoreCondition {
        self.logs.replicator.get_storage_reports().get_condition(server, to_group(shard))
    }

    pub(crate) fn find_leader(&self, shard: ShardId) -> Option<LeaderHint> {
        self.find_entry(shard).map(|entry| LeaderHint { server: entry.leader, epoch: entry.epoch })
    }

    /// Returns whether so little of the reserve is left that writes may fail.
    pub(crate) fn is_disk_exhausted(&self) -> bool {
        let min_bytes = self.config.shard_settings.reserve_bytes / 8;
        self.conditions.disk_space.is_some_and(|(free_bytes, _)| free_bytes < min_bytes)
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        let reserve_bytes = self.config.shard_settings.reserve_bytes;
        self.conditions.disk_space.is_some_and(|(free_bytes, _)| free_bytes < reserve_bytes)
    }
}
