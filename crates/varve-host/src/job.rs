//! Work that a driver does outside its event loop.

use std::ops::Range;
use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_core::{
    Checkpoint, Config, Now, PlaceholderReader, Replay, StartError, StoreReader, StoreRequest,
    StoreResult, WriteBatch,
};
use varve_proto::codec::encode_value;
use varve_proto::{LogPosition, MetadataServerId, ShardId, StoreGeneration};
use varve_replica::{Batch, LogPoint, SegmentId};

use crate::gaps::{GapSkippingReader, LOST_RANGES_KEY, LostRanges, SkippedGaps, is_damage};
use crate::{
    ChunkLocation, ChunkRead, CopyId, CopyWrites, KeyChunk, Leadership, RejectedCopy, ScrubRead,
    Shard, StoreSummary, TableFileJob,
};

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

/// The table of a checkpoint, which the driver keeps on disk for a copy until it is deleted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RetainedTable {
    pub store: StoreId,
    pub base: LogPoint,
    pub end: LogPoint,
}

pub enum Job {
    /// Replay the log, call [`LogReplay::start_shard`], and report [`JobResult::ShardStarted`] or
    /// [`JobResult::from_start_error`].
    StartShard { leadership: Leadership, store: StoreId, replay: Box<LogReplay> },
    /// Drop the running shard and its snapshots.
    StopShard(Leadership),
    /// Any request but a checkpoint. Its result, if it has one, is a [`JobResult::Read`] or
    /// [`JobResult::from_read_error`].
    Request { leadership: Leadership, store: StoreId, request: StoreRequest },
    /// Apply the writes atomically and durably, keep their table if it is `retained`, and report
    /// [`JobResult::Written`].
    WriteCheckpoint { store: StoreId, source: CheckpointSource, retained: Option<RetainedTable> },
    /// Take a snapshot of `store` before the next job starts.
    OpenCopy { copy: CopyId, store: StoreId },
    /// Execute `read` on the snapshot of `copy`, and report [`JobResult::CopyRead`].
    ReadCopy { copy: CopyId, store: StoreId, read: ChunkRead },
    /// Drop the snapshot.
    CloseCopy(CopyId),
    /// Report [`JobResult::TableRead`].
    ReadTable { copy: CopyId, table: RetainedTable },
    /// Delete a table that no copy needs.
    DeleteTable(RetainedTable),
    /// Create `store` unless it exists, add `writes` durably, and report [`JobResult::Written`].
    WriteCopy { store: StoreId, writes: CopyWrites },
    /// The same for the one key [`COPY_PROGRESS_KEY`](crate::COPY_PROGRESS_KEY), which `None` deletes.
    WriteCopyProgress { store: StoreId, value: Option<Vec<u8>> },
    /// Execute `read`, and report [`JobResult::Scrubbed`].
    Scrub { store: StoreId, read: ScrubRead },
    /// Report [`JobResult::StoreMeasured`].
    MeasureStore(StoreId),
    /// Free the space of deleted keys, and report [`JobResult::Compacted`].
    CompactStore(StoreId),
    /// Do not compact a damaged store, because each attempt would fail.
    StopCompaction(StoreId),
    /// Delete the store, if it exists. A driver may wait for the jobs that still use it, or fail them.
    DeleteStore(StoreId),
    /// Save the copy durably, unless that has been done, and report [`JobResult::RejectedCopySaved`].
    SaveRejectedCopy(RejectedCopy),
    /// A driver whose stores have no table files may ignore it.
    TableFile(StoreId, TableFileJob),
    /// These jobs take effect in their order.
    Archive(SegmentId, ArchiveJob),
}

/// Work on a segment of the log that only absent replicas need. A restart deletes all segments.
pub enum ArchiveJob {
    /// It has no result. After a failure, the segment is unreadable.
    Write(Vec<Batch>),
    /// Report [`JobResult::SegmentRead`].
    Read,
    Delete,
}

pub enum CheckpointSource {
    /// From a shard that this server leads. If it `is_shipped`, the result includes its table.
    Leader { checkpoint: Checkpoint, is_shipped: bool },
    /// The table of another server's result.
    Table(Bytes),
    /// The checkpoint is the result of `Replay::into_checkpoint`.
    Replay(Box<LogReplay>),
    /// The writes are from [`LogReplay::create_partial_checkpoint`]. They change the store's lost ranges.
    PartialReplay(Box<LogReplay>),
}

pub enum JobResult {
    /// The driver keeps the shard, and runs it until [`Job::StopShard`].
    ShardStarted {
        leadership: Leadership,
        store: StoreId,
    },
    StartFailed {
        leadership: Leadership,
        store: StoreId,
        is_damage: bool,
        cause: String,
    },
    /// An iteration of the shard has panicked. The driver has dropped its output, and runs no other.
    ShardFailed {
        leadership: Leadership,
        cause: String,
    },
    Read(Leadership, StoreResult),
    /// `result` fails the calls that need the keys. `damage` is the cause, unless it is known.
    ReadFailed {
        leadership: Leadership,
        store: StoreId,
        result: StoreResult,
        damage: Option<String>,
    },
    /// `result` is from `Checkpoint::complete`. The format of `table` is the driver's.
    Written {
        store: StoreId,
        result: Option<StoreResult>,
        table: Option<Bytes>,
    },
    /// The write has changed nothing.
    WriteFailed {
        store: StoreId,
        failure: WriteFailure,
    },
    CopyRead {
        copy: CopyId,
        store: StoreId,
        chunk: KeyChunk,
    },
    /// `contents` is `None` after an error.
    TableRead {
        copy: CopyId,
        table: RetainedTable,
        contents: Option<Bytes>,
    },
    /// With `None` after an error.
    SegmentRead(SegmentId, Option<Vec<Batch>>),
    Scrubbed {
        store: StoreId,
        result: Result<Option<Bytes>, String>,
    },
    /// The checkpoint's state is readable after a check or a restoration of the store's tables.
    SummaryRead(StoreId, StoreSummary),
    TableFilesChecked {
        store: StoreId,
        damaged_file_ids: Vec<Bytes>,
    },
    /// `chunk` is as in `TransferMessage::TableChunk`.
    TableFileRead {
        peer: MetadataServerId,
        shard: ShardId,
        location: ChunkLocation,
        chunk: Option<(Bytes, bool)>,
    },
    /// A scan for fsck has failed.
    ScanFailed {
        store: StoreId,
        cause: String,
    },
    /// With the bytes of its files.
    StoreMeasured(StoreId, u64),
    Compacted,
    /// With the location of the saved copy, or the cause of the failure.
    RejectedCopySaved(ShardId, Result<String, String>),
    /// A compaction of one of the `suspects` has failed, most probably of the first.
    CompactionFailed {
        suspects: Vec<StoreId>,
    },
}

impl JobResult {
    pub fn from_start_error(leadership: Leadership, store: StoreId, error: &StartError) -> Self {
        let is_damage = matches!(error, StartError::Store(error) if is_damage(error));
        let cause = format!("cannot replay the update log on {store}: {error}");
        Self::StartFailed { leadership, store, is_damage, cause }
    }

    /// Returns `None` unless `error` shows damage.
    pub fn from_scan_error(store: StoreId, error: &io::Error) -> Option<Self> {
        (error.kind() != io::ErrorKind::InvalidInput && is_damage(error))
            .then(|| Self::ScanFailed { store, cause: error.to_string() })
    }

    /// `result` is from the request's `create_failure`.
    pub fn from_read_error(
        leadership: Leadership,
        store: StoreId,
        result: StoreResult,
        error: &io::Error,
    ) -> Self {
        let damage = is_damage(error).then(|| error.to_string());
        Self::ReadFailed { leadership, store, result, damage }
    }
}

/// A leader's checkpoint can only fail as `Panic` or `Fatal`: it waits for space, and reads nothing.
#[derive(Debug, thiserror::Error)]
pub enum WriteFailure {
    #[error("the disk is full")]
    DiskFull,
    /// Another server's table is damaged, or the store is where the table must be fitted in.
    #[error("{0}")]
    TableRefused(String),
    /// A follower cannot replay its log on its store.
    #[error("{0}")]
    Replay(String),
    /// The write may have taken effect. The store's position then shows that, and it counts as damaged.
    #[error("{0}")]
    Panic(String),
    /// The disk cannot be written, so the server must stop.
    #[error("{0}")]
    Fatal(String),
}

/// The log of a shard, from the position of its store's checkpoint.
pub struct LogReplay {
    pub config: Config,
    /// The position of the first batch, at which the store's checkpoint must be.
    pub(crate) start: LogPosition,
    /// Each holds whole records.
    pub batches: Vec<Bytes>,
    /// Unreadable sessions and file locks count as expired. Set only if no copy can read them,
    /// because the shard would otherwise never start.
    pub(crate) skipped_gaps: SkippedGaps,
}

impl LogReplay {
    pub fn count_bytes(&self) -> u64 {
        self.batches.iter().map(|batch| batch.len() as u64).sum()
    }

    /// Returns the state before the first batch.
    pub fn load_checkpoint(&self, store: &dyn StoreReader) -> Result<Replay, StartError> {
        self.load_with_gaps(store).map(|(replay, _)| replay)
    }

    /// Also returns the ranges that it has skipped.
    fn load_with_gaps(
        &self,
        store: &dyn StoreReader,
    ) -> Result<(Replay, Vec<Range<Bytes>>), StartError> {
        let (skipped_gaps, skipped_ranges) = (self.skipped_gaps, Default::default());
        let reader = GapSkippingReader { store, skipped_gaps, skipped_ranges };
        let mut replay = Replay::load_checkpoint(self.config.clone(), &reader)?;
        if replay.get_position() != self.start {
            let (position, start) = (replay.get_position().0, self.start.0);
            let text = format!("its checkpoint is at position {position}, expected {start}");
            return Err(io::Error::other(text).into());
        }
        let gaps = reader.skipped_ranges.into_inner();
        for keys in &gaps {
            replay.discard_keys(keys.start.to_vec()..keys.end.to_vec());
        }
        Ok((replay, gaps))
    }

    /// Returns the writes of a checkpoint in which the corrupt keys that the log needs are lost ranges.
    pub fn create_partial_checkpoint(
        &self,
        store: &dyn StoreReader,
    ) -> Result<WriteBatch, StartError> {
        let reader = PlaceholderReader::new(store, self.config.shard);
        let (mut replay, gaps) = self.load_with_gaps(&reader)?;
        self.batches.iter().try_for_each(|batch| replay.apply_records(batch, &reader))?;
        let mut writes = replay.into_checkpoint(&reader)?.encode_writes().to_map();
        let mut lost_ranges = LostRanges::read_from_store(store)?;
        let ranges = reader.remove_placeholders(&mut writes).into_iter();
        let ranges = ranges.map(|keys| keys.start.into()..keys.end.into());
        // A follower cannot log the sessions that it has skipped, so its store never shows them again.
        ranges.chain(gaps).for_each(|keys| lost_ranges.add_range(keys));
        if !lost_ranges.is_empty() {
            writes.insert(LOST_RANGES_KEY.into(), Some(encode_value(&lost_ranges)));
        }
        Ok(WriteBatch::from_map(&writes))
    }

    /// Replays on this thread alone. A driver may instead use [`Replay`] itself, to prefetch keys.
    pub fn apply_batches(&self, store: &dyn StoreReader) -> Result<Replay, StartError> {
        let mut replay = self.load_checkpoint(store)?;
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
