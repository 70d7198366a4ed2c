//! Messages and log records of the commit protocol.

use serde::{Deserialize, Serialize};
use varve_proto::{ShardId, ShardSet, TransactionId};

/// The part of a transaction record that the protocol reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub id: TransactionId,
    /// Includes the coordinator.
    pub participants: ShardSet,
    /// The third acceptor of a transaction with two participants.
    pub witness: Option<ShardId>,
}

impl Header {
    /// Returns the shards that recovery queries.
    pub fn get_queried_shards(&self) -> ShardSet {
        self.witness.map_or(self.participants, |witness| self.participants | witness.into())
    }

    /// Returns the participants other than the coordinator.
    pub fn get_voters(&self) -> ShardSet {
        self.participants - self.id.coordinator.into()
    }

    /// With two participants and no witness, the coordinator is the only acceptor.
    pub(crate) fn is_quorum(&self, shards: ShardSet) -> bool {
        let acceptors = self.get_queried_shards();
        if acceptors.len() == 2 {
            shards.contains(self.id.coordinator)
        } else {
            (shards & acceptors).len() * 2 > acceptors.len()
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Commit,
    Abort,
}

/// A Paxos ballot. The incarnation keeps a restarted proposer from reusing one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    pub shard: ShardId,
    pub incarnation: u64,
}

/// States that a coordinator's transactions in `start..end` are settled, except `exceptions`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettledRange {
    pub start: u64,
    pub end: u64,
    /// Sorted.
    pub exceptions: Vec<u64>,
}

impl SettledRange {
    pub(crate) fn covers(&self, sequence: u64) -> bool {
        (self.start..self.end).contains(&sequence)
            && self.exceptions.binary_search(&sequence).is_err()
    }
}

/// A protocol message. A bare `sequence` belongs to the receiver, which is the coordinator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EngineMessage {
    /// The *prepared* vote.
    Prepared {
        sequence: u64,
    },
    Outcome {
        id: TransactionId,
        outcome: Outcome,
    },
    /// The sender's log durably holds the outcome.
    OutcomeLogged {
        sequence: u64,
    },
    Settled(SettledRange),
    Query {
        id: TransactionId,
        ballot: Ballot,
        is_witness: bool,
    },
    Promise {
        id: TransactionId,
        ballot: Ballot,
        accepted: Option<(Ballot, Outcome)>,
        /// The sender is the coordinator, and knows that it never reported a commit.
        is_unacknowledged: bool,
        /// The sender is the coordinator, or knows that the coordinator's append is durable.
        is_proven: bool,
    },
    Accept {
        id: TransactionId,
        ballot: Ballot,
        outcome: Outcome,
    },
    Accepted {
        id: TransactionId,
        ballot: Ballot,
    },
    /// The sender has promised the higher ballot `promised`.
    Rejected {
        id: TransactionId,
        promised: Ballot,
    },
    /// From a witness that holds Paxos state. Answered by `Settled`, if the witness lacks any.
    SettlementRequest,
    /// The *proof*: the sender's append of its own tentative record is durable.
    RecordDurable {
        sequence: u64,
    },
    /// One part of a late vote: the sender's append of the tentative record is durable.
    Appended {
        sequence: u64,
    },
    /// The other part: the sender has the proof, and will not refuse the record.
    Proven {
        sequence: u64,
    },
    /// Answers a query: the transaction is settled, or its coordinator has lost the record.
    Forgotten {
        id: TransactionId,
    },
    /// From a shard to itself, once its `EngineRecord::Reserved` is durable.
    ReservationDurable {
        end: u64,
    },
    /// Answers `Query` and `Accept` after [`EngineRecord::Abstained`]. From format 6.
    Abstained {
        id: TransactionId,
        lacks_record: bool,
    },
}

impl EngineMessage {
    /// Returns a query for the outcome of `id`, with a ballot that preempts none.
    pub(crate) fn create_poll(id: TransactionId) -> Self {
        Self::Query { id, ballot: Ballot::default(), is_witness: false }
    }

    /// Returns a vote on no transaction, which shows only that its sender is running.
    pub(crate) fn create_keepalive() -> Self {
        Self::Appended { sequence: 0 }
    }
}

/// A log record of the protocol, other than the transaction record itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EngineRecord {
    /// Without an earlier transaction record, an abort is a refusal.
    Outcome {
        id: TransactionId,
        outcome: Outcome,
    },
    Promised {
        id: TransactionId,
        ballot: Ballot,
    },
    Accepted {
        id: TransactionId,
        ballot: Ballot,
        outcome: Outcome,
    },
    Settled {
        coordinator: ShardId,
        announcement: SettledRange,
    },
    /// In checkpoints only: a decided transaction, and the peers that have not confirmed it.
    Decided {
        id: TransactionId,
        outcome: Outcome,
        unconfirmed: ShardSet,
    },
    /// The lowest sequence number that this shard has not used.
    NextSequence(u64),
    /// This shard may ship records with sequence numbers below `end` before they are durable.
    Reserved {
        end: u64,
    },
    /// The record of `id` does not prove that its coordinator has it. In a log, this precedes it.
    Tentative {
        id: TransactionId,
    },
    /// Cancels `Tentative`.
    Proven {
        id: TransactionId,
    },
    /// A rollback may have lost this acceptor's votes and promises, so the others decide without it.
    /// The transaction is unsettled, whatever an earlier record says. From format 6.
    Abstained {
        id: TransactionId,
        /// It is a participant, and could not apply a commit.
        lacks_record: bool,
    },
}

/// When a message may leave the shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SendPolicy {
    /// The message depends on nothing that a crash could undo.
    Immediate,
    /// When all records appended so far are durable.
    AfterSync,
    /// As `AfterSync`, but the message does not make a log flush due.
    AfterLazySync,
    /// As `AfterSync`, but the message may wait on the receiver's server instead of this one. It may
    /// then overtake earlier messages of the two policies above.
    DeliverAfterSync,
}

/// The engine's outputs.
pub trait Effects {
    fn append_engine_record(&mut self, record: EngineRecord);

    /// `shards` may include this shard. Delivery is not guaranteed.
    fn send_engine_message(&mut self, shards: ShardSet, message: EngineMessage, policy: SendPolicy);
}
