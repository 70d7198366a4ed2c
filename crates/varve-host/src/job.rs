//! Work that a driver does outside its event loop.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_core::{
    Checkpoint, Config, Now, Replay, StartError, StoreReader, StoreRequest, StoreResult,
};
use varve_proto::{LogPosition, ShardId, StoreGeneration};

use crate::{ChunkRead, CopyChunk, CopyId, CopyWrites, Leadership, Shard};

/// The store of one replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreId {
    pub shard: ShardId,
    /// 0 for a store that the format created.
    pub generation: StoreGeneration,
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
    /// Execute `read` on the snapshot of `copy`, and report [`JobResult::CopyRead`]. The first read
    /// takes that snapshot before the next job starts.
    ReadCopy { copy: CopyId, store: StoreId, read: ChunkRead },
    /// Drop the snapshot.
    CloseCopy(CopyId),
    /// Create `store` unless it exists, add `writes` durably, and report [`JobResult::CopyWritten`].
    WriteCopy { store: StoreId, writes: CopyWrites },
    /// Stop all background work on a damaged store, also after a restart.
    QuarantineStore(StoreId),
    /// Never compact a damaged store again. Unlike a quarantined one, it stays in use.
    StopCompaction(StoreId),
    /// Delete the store, if it exists. Jobs that still use it may fail.
    DeleteStore(StoreId),
}

pub enum CheckpointSource {
    /// From a shard that this server leads. If it `is_shipped`, the result includes its table.
    Leader { checkpoint: Checkpoint, is_shipped: bool },
    /// The table of another server's result.
    Table(Bytes),
    /// The checkpoint is the result of `Replay::into_checkpoint`.
    Replay(Box<LogReplay>),
}

pub enum JobResult {
    /// The driver keeps the shard, and runs it until [`Job::StopShard`].
    ShardStarted {
        leadership: Leadership,
        store: StoreId,
    },
    Read(Leadership, StoreResult),
    /// `result` is from `Checkpoint::complete`. The format of `table` is the driver's.
    CheckpointWritten {
        store: StoreId,
        result: Option<StoreResult>,
        table: Option<Bytes>,
    },
    CopyRead {
        copy: CopyId,
        chunk: CopyChunk<LogPosition>,
    },
    CopyWritten(StoreId),
    /// A write changed nothing, because the disk is full. A leader's checkpoint waits instead.
    DiskFull(StoreId),
    /// A read or a compaction met damage. `failed_read` ends that read if the store stays in use.
    DamageFound {
        store: StoreId,
        cause: String,
        failed_read: Option<(Leadership, StoreResult)>,
    },
    /// A job on `store` failed. If the cause `is_damage` of that store, a replica can repair it.
    Failed {
        store: StoreId,
        is_damage: bool,
        cause: String,
    },
}

/// The log of a shard, from the position of its store's checkpoint.
pub struct LogReplay {
    pub config: Config,
    /// Each holds whole records.
    pub batches: Vec<Bytes>,
}

impl LogReplay {
    pub fn count_bytes(&self) -> u64 {
        self.batches.iter().map(|batch| batch.len() as u64).sum()
    }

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
        replay.start_shard(now, incarnation, store).map(Shard::new)
    }
}
