//! Locks, atomic commit and recovery. This crate knows nothing of files and performs no I/O.
//!
//! Every participant logs the whole transaction. It is committed once all of them have, unless
//! recovery chose to abort it first. The modules `commit`, `late_vote`, `proposer` and
//! `settlement` state the rules.

mod acceptor;
mod commit;
pub mod coverage;
mod engine;
mod late_vote;
mod lock;
mod message;
mod proposer;
mod settlement;
mod slab_map;
mod slow_peers;
mod timeout;
mod topology;

pub use engine::{Decision, Engine, EngineSettings, EngineStatus, TransactionState};
pub use lock::{Conflict, LockHolder, LockKey, LockMode, LockSet, LockTable, Waiter, WaiterId};
pub use message::{
    Ballot, Effects, EngineMessage, EngineRecord, Header, Outcome, SendPolicy, SettledRange,
};
pub use slab_map::{PrefetchStage, SlabMap, prefetch_value};
pub use slow_peers::SlowPeers;
pub use topology::Topology;
