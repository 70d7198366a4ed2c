//! The Paxos register that holds the cluster map.
//!
//! Each ballot reads a quorum, applies changes to the value with the highest ballot, and writes the
//! result to a quorum. A ballot without changes is a read, which writes back too.
//!
//! An empty disk proves nothing. A server that knows no chosen map needs the replies of all servers,
//! and otherwise a read needs enough voters with a stored vote to meet every earlier majority. With
//! fewer, it needs all servers too, and the result's entries are *unconfirmed*.
//!
//! The *voters* are 4 to 16 of the servers. Their count is even, so any two majorities share two
//! voters, and one voter's old or empty disk is harmless. A ballot is abandoned after 10 s, and each
//! server rewrites the register 11 s after its start, which repairs lost votes. A voter that is
//! unresponsive for 5 s is replaced through a joint configuration. Without a majority of the voters,
//! nothing fails over, but shards whose members are all up keep serving. One that lacks a member also
//! needs half of the voters. With two members left, its changes need a third server.
//!
//! While entries are unconfirmed, all leaders stop, and a takeover needs all members with their disks.

mod acceptor;
mod proposals;
mod proposer;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use varve_proto::MetadataServerId;

pub(crate) use self::acceptor::Acceptor;
pub(crate) use self::proposals::Proposals;
pub(crate) use self::proposer::Proposer;
use crate::ClusterMap;

/// With the incarnation, ballots are unique although a proposer stores nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ballot {
    round: u64,
    server: MetadataServerId,
    incarnation: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Vote {
    ballot: Ballot,
    map: Arc<ClusterMap>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum RegisterMessage {
    /// Asks for a promise, and with `map` also for a vote.
    Request {
        /// Of the proposer's latest chosen map. A receiver with a later one sends that first,
        /// because it may no longer be a voter.
        map_sequence: u64,
        ballot: Ballot,
        map: Option<Arc<ClusterMap>>,
        /// The proposer has the vote of this ballot. A ballot has only one map.
        known_ballot: Option<Ballot>,
    },
    Response {
        ballot: Ballot,
        response: Response,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Response {
    Promised {
        last_vote: Option<Vote>,
    },
    /// Like `Promised`, with the vote of the request's `known_ballot`.
    PromisedWithKnownVote,
    Accepted,
    Rejected {
        promised: Ballot,
    },
}
