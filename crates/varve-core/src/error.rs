//! Errors that end a connection, a start or the shard.

use varve_proto::codec::DecodeError;
use varve_proto::{LogPosition, ShardId, ShardSet, TransactionId};

/// A frame that breaks the protocol. The driver closes its connection; nothing stored is affected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("a request for another shard reached shard {0}")]
    WrongShard(ShardId),
    #[error("{name} is {value}, above the limit of {limit}")]
    LimitExceeded { name: &'static str, value: usize, limit: usize },
    #[error("transaction {id} came from shard {peer}, but its participants are {participants:?}")]
    MisroutedRecord { id: TransactionId, peer: ShardId, participants: ShardSet },
    #[error("step {step_index} of transaction {id} has an action that only a coordinator performs")]
    CoordinatorOnlyStep { id: TransactionId, step_index: usize },
    #[error("invalid message: {0}")]
    Invalid(&'static str),
    #[error("the client is evicted")]
    Evicted,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the store has no checkpoint: it is empty or was never formatted")]
    MissingCheckpoint,
    #[error("cannot use the store: {0}")]
    UnknownVersion(#[from] varve_proto::UnknownVersion),
    #[error("the checkpoint or the update log is damaged: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the checkpoint or the update log is damaged: at position {}, transaction {id} {cause}", .position.0)]
    InapplicableRecord { position: LogPosition, id: TransactionId, cause: String },
    #[error("cannot read the store: {0}")]
    Store(#[from] std::io::Error),
}

/// Evidence that a disk has lost acknowledged changes. The shard must stop.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FatalError {
    #[error(
        "this disk is empty, foreign or an old copy: metadata server {peer} has seen incarnation \
         {incarnation:#x} of this shard, which the disk does not record"
    )]
    UnknownIncarnation { peer: ShardId, incarnation: u64 },
    #[error(
        "this disk is an old copy: metadata server {peer} has seen log position {}, but that \
         incarnation ends at position {} on the disk", .seen.0, .end.0
    )]
    LogTooShort { peer: ShardId, seen: LogPosition, end: LogPosition },
    #[error(
        "this directory was copied from a server that had not stopped cleanly, so it may lack \
         acknowledged changes. If it is current, delete its file `log-fingerprint` and restart"
    )]
    UnprovenCopy,
    #[error(
        "metadata server {peer} reports another outcome of transaction {id} than this shard has \
         logged: one of the two disks is damaged or an old copy"
    )]
    ConflictingOutcome { peer: ShardId, id: TransactionId },
}
