//! Detection of an old or empty disk, from what peers remember of this shard.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use varve_proto::{LogPosition, ShardId};

use crate::FatalError;

/// A point in a shard's history that was durable.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogVersion {
    pub incarnation: u64,
    pub position: LogPosition,
}

/// The state of a server at the time when its directory was copied.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopySource {
    /// After a clean stop. Any later change belongs to another incarnation, which peers log at once.
    StoppedServer,
    /// Running or crashed. The original may have later changes of which no peer has learned.
    RunningServer,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Incarnations {
    /// Each incarnation of this shard with the position at which it began, oldest first.
    history: Vec<LogVersion>,
    /// The latest logged version of each peer.
    peer_versions: BTreeMap<ShardId, LogVersion>,
}

impl Incarnations {
    pub(crate) fn has_history(&self) -> bool {
        !self.history.is_empty()
    }

    pub(crate) fn begin_incarnation(&mut self, incarnation: u64, position: LogPosition) {
        self.history.push(LogVersion { incarnation, position });
    }

    /// Returns the version to send in heartbeats, once the current incarnation is durable. Its
    /// position is at most `last_transaction_end`: peers log each version that they receive, so a
    /// position that counted those records would keep an idle cluster writing.
    pub(crate) fn get_own_version(
        &self,
        durable: LogPosition,
        last_transaction_end: LogPosition,
    ) -> Option<LogVersion> {
        let start = self.history.last().filter(|start| start.position < durable)?;
        Some(LogVersion {
            incarnation: start.incarnation,
            position: durable.min(last_transaction_end),
        })
    }

    pub(crate) fn get_peer_version(&self, peer: ShardId) -> Option<LogVersion> {
        self.peer_versions.get(&peer).copied()
    }

    /// Returns one more than the highest index of a peer that has a logged version.
    pub(crate) fn get_seen_shard_count(&self) -> usize {
        self.peer_versions.last_key_value().map_or(0, |(peer, _)| peer.to_index() + 1)
    }

    pub(crate) fn set_peer_version(&mut self, peer: ShardId, version: LogVersion) {
        self.peer_versions.insert(peer, version);
    }

    /// Checks that this disk holds the state that `peer` has seen.
    pub(crate) fn check_version(
        &self,
        peer: ShardId,
        version: LogVersion,
    ) -> Result<(), FatalError> {
        let index = self.history.iter().rposition(|start| start.incarnation == version.incarnation);
        let index = index
            .ok_or(FatalError::UnknownIncarnation { peer, incarnation: version.incarnation })?;
        match self.history.get(index + 1) {
            Some(next) if next.position < version.position => {
                Err(FatalError::LogTooShort { peer, seen: version.position, end: next.position })
            }
            _ => Ok(()),
        }
    }
}
