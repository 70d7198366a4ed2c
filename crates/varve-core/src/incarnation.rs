//! Detection of an old or empty disk, from what peers remember of this shard.
//!
//! This check protects a shard that has one copy; replicas compare their logs instead. A shard logs a
//! random incarnation at each start. Peers log the latest durable (incarnation, position) that they
//! have seen, and present it on every new link. An unknown incarnation, or a position past that
//! incarnation's end, stops the shard. A starting shard waits 250 ms for unresponsive peers before it
//! serves. It skips a peer that accepted no connection during a log replay of at least that length. A
//! serving shard acts only on the memory of a peer that serves too, so a wrong disk stops no other
//! shard. A shard that was replaced or rolled back ignores the memory of a peer whose sequence numbers
//! for it predate that.
//!
//! Each record and vote follows its sender's position, which the receiver logs first. So a disk that
//! lacks a change on which another shard depends never passes.
//!
//! A server whose log files were copied, restored, or changed with `chown` or `chmod` has no such
//! timeout: its shard serves only after every other shard has checked it. Unless the original had
//! stopped cleanly, it then exits. To use such a directory because you know that it is current, or to
//! start a moved one while a peer is down, delete its `log-fingerprint` file.
//!
//! Two windows remain. An old snapshot of a whole volume, or the original directory after a run on its
//! copy, is not detected while no peer that saw a later state is reachable; the shard then stops as
//! soon as one connects. And it passes if no peer has logged the changes that it lacks. Those involve
//! no other shard, and are from the last 100 ms before the server crashes, the last 1.1 s before all
//! its peers crash, or a time when all its peers are down. A copy of a stopped server's files passes
//! only if the original has met no peer since. A clean stop leaves no such gap: the shard and its
//! reachable peers log each other's final positions, for which it waits at most 1 s.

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
