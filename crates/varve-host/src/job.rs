//! Work that a driver does outside its event loop.

use std::fmt;

use bytes::Bytes;
use varve_core::{
    Checkpoint, Config, Now, Replay, StartError, StoreReader, StoreRequest, StoreResult,
};
use varve_proto::ServerId;

use crate::{Leadership, Shard};

/// The store of one replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StoreId {
    pub shard: ServerId,
    /// 0 for a store that the format created.
    pub generation: u64,
}

impl fmt::Display for StoreId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the store of shard {}", self.shard)
    }
}

pub enum Job {
    /// Replay the log, call [`LogReplay::start_shard`], and report [`JobResult::ShardStarted`].
    StartShard { leadership: Leadership, store: StoreId, replay: Box<LogReplay> },
    /// Drop the running shard and its snapshots.
    StopShard(Leadership),
    /// Any request but a checkpoint. Its result, if it has one, is a [`JobResult::Read`].
    Request { leadership: Leadership, store: StoreId, request: StoreRequest },
    /// Apply the writes atomically and durably, and report [`JobResult::CheckpointWritten`].
    WriteCheckpoint { store: StoreId, source: CheckpointSource },
}

pub enum CheckpointSource {
    /// From a shard that this server leads.
    Leader { checkpoint: Checkpoint },
}

pub enum JobResult {
    /// The driver keeps the shard, and runs it until [`Job::StopShard`].
    ShardStarted(Leadership),
    Read(Leadership, StoreResult),
    /// `result` is from `Checkpoint::complete`.
    CheckpointWritten {
        store: StoreId,
        result: Option<StoreResult>,
    },
}

/// The log of a shard, from the position of its store's checkpoint.
pub struct LogReplay {
    pub config: Config,
    /// Each holds whole records.
    pub batches: Vec<Bytes>,
}

impl LogReplay {
    /// Replays on this thread alone. A driver may instead use [`Replay`] itself, to prefetch keys.
    pub fn apply_batches(&self, store: &dyn StoreReader) -> Result<Replay, StartError> {
        let mut replay = Replay::load_checkpoint(self.config.clone(), store)?;
        for batch in &self.batches {
            replay.apply_records(batch, store)?;
        }
        Ok(replay)
    }

    /// `incarnation` is a random number.
    pub fn start_shard(
        replay: Replay,
        now: Now,
        incarnation: u64,
        store: &dyn StoreReader,
    ) -> Result<Shard, StartError> {
        replay.start_server(now, incarnation, store).map(Shard::new)
    }
}
