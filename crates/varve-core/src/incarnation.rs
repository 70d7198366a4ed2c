//! Detection of an old or empty disk, from what peers remember of this server.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use varve_proto::{LogPosition, ServerId};

use crate::FatalError;

/// A point in a server's history that was durable.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogVersion {
    pub incarnation: u64,
    pub position: LogPosition,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Incarnations {
    /// Each incarnation of this server with the position at which it began, oldest first.
    history: Vec<LogVersion>,
    /// The latest logged mark of each peer.
    peer_marks: BTreeMap<ServerId, LogVersion>,
    /// Marks stop here. Peers log the marks that they receive, so counting those records too
    /// would keep an idle cluster writing forever.
    #[serde(skip)]
    pub(crate) last_transaction_end: LogPosition,
}

impl Incarnations {
    pub(crate) fn has_history(&self) -> bool {
        !self.history.is_empty()
    }

    pub(crate) fn begin_incarnation(&mut self, incarnation: u64, position: LogPosition) {
        self.history.push(LogVersion { incarnation, position });
    }

    /// Returns this server's mark, once its current incarnation is durable.
    pub(crate) fn get_own_mark(&self, durable: LogPosition) -> Option<LogVersion> {
        let start = self.history.last().filter(|start| start.position < durable)?;
        Some(LogVersion {
            incarnation: start.incarnation,
            position: durable.min(self.last_transaction_end),
        })
    }

    pub(crate) fn get_peer_mark(&self, peer: ServerId) -> Option<LogVersion> {
        self.peer_marks.get(&peer).copied()
    }

    /// Returns one more than the highest index of a peer that has a logged mark.
    pub(crate) fn get_seen_server_count(&self) -> usize {
        self.peer_marks.last_key_value().map_or(0, |(peer, _)| peer.to_index() + 1)
    }

    pub(crate) fn set_peer_mark(&mut self, peer: ServerId, mark: LogVersion) {
        self.peer_marks.insert(peer, mark);
    }

    /// Checks that this disk holds the state that `peer` has seen.
    pub(crate) fn check_mark(&self, peer: ServerId, mark: LogVersion) -> Result<(), FatalError> {
        let index = self.history.iter().rposition(|start| start.incarnation == mark.incarnation);
        let index =
            index.ok_or(FatalError::UnknownIncarnation { peer, incarnation: mark.incarnation })?;
        match self.history.get(index + 1) {
            Some(next) if next.position < mark.position => {
                Err(FatalError::LogTooShort { peer, seen: mark.position, end: next.position })
            }
            _ => Ok(()),
        }
    }
}
