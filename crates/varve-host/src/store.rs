//! The store of one replica, and its checkpoints.
//!
//! A follower ingests the table file of its leader's checkpoint if its store is at that table's
//! base. Otherwise, as after a change of leader, it replays its own log up to the same position, so
//! that the next table fits again.
//!
//! | Case | The follower |
//! |---|---|
//! | Its store is at the base of the leader's next checkpoint | Fetches that table file and ingests it. The leader keeps its last three in memory |
//! | It is not, as after a change of leader, or the file is gone | Replays its own log up to the same position, so that the next file fits |
//! | No leader has announced a checkpoint for 96 MiB of durable records | Replays those |
//! | It is 256 MiB of records behind | Accepts no further log, and so leaves the in-sync set, until it has written a checkpoint |
//!
//! A table that another server may fetch is built in memory, through `/proc/self/fd`, so damage on the
//! leader's disk does not reach it.

mod health;
mod table_repair;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_core::{Checkpoint, Config};
use varve_proto::{LogPosition, MetadataServerId, MonotonicTime, ShardId};
use varve_replica::{LogPoint, StoreCondition};
use varve_txn::coverage::record_mark;

use self::health::StoreHealth;
use self::table_repair::TableRepair;
pub use self::table_repair::{ChunkLocation, TableFileJob};
use crate::context::Context;
use crate::copy::CopyDemands;
use crate::gaps::SkippedGaps;
use crate::{
    CheckpointSource, Job, Leadership, LogReplay, ReplicaBase, RetainedTable, StoreId,
    StoreSummary, TransferMessage, WriteFailure,
};

/// A follower checkpoints by itself once its log holds this many of a leader's largest intervals.
const BACKLOG_FACTOR: u64 = 2;
/// A follower may lag by this many checkpoints and still get their tables.
const TABLE_COUNT: usize = 3;
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const DAMAGE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A follower whose disk has no space for a checkpoint accepts this much further log. More would
/// use up the log's segments, which votes and the cluster map need too.
const FULL_DISK_LOG_BYTES: u64 = 1 << 20;

/// Names the table file that turns the checkpoint at `base` into the one at `end`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableId {
    base: LogPoint,
    end: LogPoint,
}

/// A checkpoint that a leader has announced.
struct RemoteTable {
    source: MetadataServerId,
    id: TableId,
    download: Download,
}

enum Download {
    NotStarted,
    Running(Vec<u8>),
    Complete(Bytes),
    Failed,
}

/// The job that uses the store. A replay needs a store that does not change.
#[derive(Clone, Copy)]
enum Activity {
    Starting,
    /// `owner` is the shard that made the checkpoint, if this server led it.
    Checkpointing {
        end: LogPoint,
        owner: Option<Leadership>,
        retained: Option<RetainedTable>,
        is_partial: bool,
    },
}

pub(crate) struct Store {
    shard: ShardId,
    base: ReplicaBase,
    activity: Option<Activity>,
    /// A takeover that waits for `activity`.
    pending_start: Option<Leadership>,
    /// The takeover whose replay has failed last.
    failed_start: Option<Leadership>,
    /// A replay has failed, so the next one may skip the keys that no replica can supply.
    is_partial_replay_due: bool,
    /// The latest tables that this server has made as the leader, oldest first.
    own_tables: VecDeque<(TableId, Bytes)>,
    /// Oldest first. Only the first is downloaded.
    remote_tables: VecDeque<RemoteTable>,
    /// A follower starts no checkpoint before this time.
    retry_time: MonotonicTime,
    /// The durable position when the next checkpoint first failed for lack of space.
    full_position: Option<LogPosition>,
    pub(crate) health: StoreHealth,
    pub(crate) table_repair: TableRepair,
}

impl Store {
    pub(crate) fn new(shard: ShardId, base: ReplicaBase, has_lost_ranges: bool) -> Self {
        Self {
            shard,
            base,
            activity: None,
            pending_start: None,
            failed_start: None,
            is_partial_replay_due: false,
            own_tables: VecDeque::new(),
            remote_tables: VecDeque::new(),
            retry_time: MonotonicTime::default(),
            full_position: None,
            health: StoreHealth { has_lost_ranges, ..StoreHealth::default() },
            table_repair: TableRepair::default(),
        }
    }

    pub(crate) fn get_id(&self) -> StoreId {
        StoreId { shard: self.shard, generation: self.base.generation }
    }

    /// Returns the position of the latest durable checkpoint.
    pub(crate) fn get_point(&self) -> LogPoint {
        self.base.point
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.activity.is_none()
    }

    pub(crate) fn get_checkpoint(&self) -> (StoreId, LogPosition) {
        (self.get_id(), self.base.point.position)
    }

    /// Returns whether the replica must write a checkpoint before it accepts further log.
    pub(crate) fn is_stalled(&self, context: &Context) -> bool {
        let memory_limit = self.base.point.position.0 + context.config.settings.backlog_bytes;
        let disk_limit = self.full_position.map_or(u64::MAX, |it| it.0 + FULL_DISK_LOG_BYTES);
        !self.health.is_unusable
            && context.logs.get_durable_position(self.shard).0 >= memory_limit.min(disk_limit)
    }

    /// An absent target may have the keys that this store lacks, and supplies them once it has caught up.
    pub(crate) fn update_log_extension(&self, context: &mut Context) {
        let is_needed = self.health.damage_time.is_some()
            && self.health.has_known_position()
            && !context.is_disk_full()
            && context.find_entry(self.shard).is_some_and(|entry| {
                entry.has_member(context.config.server)
                    && !entry.targets.iter().all(|&target| entry.has_member(target))
            })
            && (context.iterate_members(self.shard))
                .all(|member| context.get_condition(member, self.shard) != StoreCondition::Intact);
        // The log is written again whenever it holds back `pinned_log_bytes` of segments.
        let max_bytes = if is_needed { context.config.settings.pinned_log_bytes / 8 } else { 0 };
        context.logs.update_log_extension(self.shard, self.base, max_bytes);
    }

    /// Sets or cancels the takeover for which [`Self::start_next_job`] replays the log.
    pub(crate) fn set_pending_start(&mut self, leadership: Option<Leadership>) {
        self.pending_start = leadership;
        self.is_partial_replay_due = false;
        self.remote_tables.clear();
        // A forced recovery may start a store that was found unusable.
        self.health.is_unusable &= leadership.is_none();
    }

    /// Adopts the `summary` of a store that has become readable again.
    pub(crate) fn verify_position(&mut self, summary: StoreSummary) {
        if self.health.is_position_unverified && summary.position == self.base.point.position {
            self.health.is_position_unverified = false;
            self.health.has_lost_ranges = summary.has_lost_ranges;
        }
    }

    pub(crate) fn finish_start(&mut self) {
        self.activity = None;
    }

    /// Repeats the failed replay of `leadership` once, after a partial checkpoint. Returns whether it
    /// does. The other members first get one turn, because they may be able to read the keys.
    pub(crate) fn retry_start(&mut self, leadership: Leadership, context: &Context) -> bool {
        let previous = self.failed_start.replace(leadership);
        self.is_partial_replay_due = previous != Some(leadership)
            && (previous.is_some() || !context.has_other_member(self.shard))
            && self.health.has_known_position()
            && self.lacks_intact_copy(context)
            && context.logs.get_end(self.shard) > Some(self.base.point.position);
        self.pending_start = self.is_partial_replay_due.then_some(leadership);
        self.is_partial_replay_due
    }

    /// The table of a partial checkpoint has this store's lost ranges, and so must reach no copy.
    pub(crate) fn is_writing_partial_checkpoint(&self) -> bool {
        matches!(self.activity, Some(Activity::Checkpointing { is_partial: true, .. }))
    }

    /// Ends a checkpoint that has changed nothing. Returns the shard that made it, if this server led that.
    pub(crate) fn postpone_checkpoint(
        &mut self,
        failure: &WriteFailure,
        context: &Context,
    ) -> Option<Leadership> {
        match failure {
            WriteFailure::DiskFull => {
                self.retry_time = context.now + FULL_DISK_RETRY_INTERVAL;
                self.full_position.get_or_insert(context.logs.get_durable_position(self.shard));
            }
            WriteFailure::TableRefused(_) => {
                if let Some(table) = self.remote_tables.front_mut() {
                    table.download = Download::Failed;
                }
            }
            WriteFailure::Replay(_) | WriteFailure::Panic(_) | WriteFailure::Fatal(_) => {
                self.retry_time = context.now + DAMAGE_RETRY_INTERVAL;
            }
        }
        self.is_partial_replay_due =
            matches!(failure, WriteFailure::Replay(_)) && self.pending_start.is_none();
        match self.activity.take()? {
            Activity::Checkpointing { owner, .. } => owner,
            Activity::Starting => None,
        }
    }

    pub(crate) fn write_leader_checkpoint(
        &mut self,
        owner: Leadership,
        checkpoint: Checkpoint,
        demands: CopyDemands,
        context: &mut Context,
    ) {
        let position = checkpoint.get_position();
        let is_shipped =
            context.config.settings.ships_tables && context.has_other_member(self.shard);
        let source = CheckpointSource::Leader { checkpoint, is_shipped };
        self.write_checkpoint(position, Some(owner), source, demands, context);
    }

    fn write_checkpoint(
        &mut self,
        position: LogPosition,
        owner: Option<Leadership>,
        source: CheckpointSource,
        demands: CopyDemands,
        context: &mut Context,
    ) {
        let store = self.get_id();
        assert!(self.is_idle(), "{store} has two jobs");
        let durable = context.logs.get_durable_position(self.shard);
        assert!(position <= durable, "{store} would reach {position:?}, beyond {durable:?}");
        let end = context.logs.find_point(self.shard, position).expect("the log covers the store");
        // A checkpoint at the previous position changes nothing, and must not replace that one's table.
        let is_partial = matches!(source, CheckpointSource::PartialReplay(_));
        let is_retained =
            demands.retains_tables && position > self.base.point.position && !is_partial;
        let retained = is_retained.then_some(RetainedTable { store, base: self.base.point, end });
        self.activity = Some(Activity::Checkpointing { end, owner, retained, is_partial });
        context.jobs.push_back(Job::WriteCheckpoint { store, source, retained });
    }

    /// Returns the shard that made the checkpoint, if this server led it, and its retained table.
    pub(crate) fn finish_checkpoint(
        &mut self,
        table: Option<Bytes>,
        demands: CopyDemands,
        context: &mut Context,
    ) -> (Option<Leadership>, Option<RetainedTable>) {
        let Some(Activity::Checkpointing { end, owner, retained, is_partial }) =
            self.activity.take()
        else {
            panic!("{} has no checkpoint in progress", self.get_id());
        };
        let id = TableId { base: std::mem::replace(&mut self.base.point, end), end };
        self.full_position = None;
        self.is_partial_replay_due = false;
        self.health.has_lost_ranges |= is_partial;
        context.logs.trim_log(self.shard, self.base, demands.pinned_position);
        match table {
            Some(table) => push_table(&mut self.own_tables, (id, table)),
            None => self.own_tables.clear(),
        }
        let entry = context.find_entry(self.shard).filter(|_| owner.is_some());
        let servers = entry.into_iter().flat_map(|entry| entry.iterate_servers());
        for peer in Vec::from_iter(servers.filter(|&server| server != context.config.server)) {
            context.send_message(peer, TransferMessage::TableWritten { shard: self.shard, id });
        }
        (owner, retained)
    }

    /// Starts the replay for a takeover or, if this server `is_following`, a due checkpoint.
    pub(crate) fn start_next_job(
        &mut self,
        is_following: bool,
        demands: CopyDemands,
        context: &mut Context,
    ) {
        if self.health.damage_time.is_some() {
            self.table_repair.start_due_check(self.get_id(), context);
        }
        if !self.is_idle() {
            return;
        }
        if self.pending_start.is_some() && self.is_partial_replay_due {
            let end = context.logs.get_durable_position(self.shard);
            // After a takeover, the other members confirm the log first.
            if Some(end) == context.logs.get_end(self.shard) {
                self.replay_log(end, u64::MAX, demands, context);
            }
        } else if let Some(leadership) = self.pending_start.take() {
            self.activity = Some(Activity::Starting);
            let replay = self.create_replay(LogPosition(u64::MAX), u64::MAX, context);
            context.jobs.push_back(Job::StartShard { leadership, store: self.get_id(), replay });
        } else if is_following && self.health.has_known_position() && context.now >= self.retry_time
        {
            self.start_follower_checkpoint(demands, context);
        }
    }

    fn start_follower_checkpoint(&mut self, demands: CopyDemands, context: &mut Context) {
        let shard = self.shard;
        let base = self.base.point;
        let durable = context.logs.get_durable_position(shard);
        let backlog_limit =
            context.config.shard_settings.checkpoint_log_bytes.saturating_mul(BACKLOG_FACTOR);
        self.remote_tables.retain(|table| table.id.end.position > base.position);
        if let Some(RemoteTable { source, id, download: download @ Download::NotStarted }) =
            self.remote_tables.front_mut()
            && id.base == base
        {
            *download = Download::Running(Vec::new());
            context
                .send_message(*source, TransferMessage::TableRequest { shard, id: *id, offset: 0 });
        }
        let stop_position = demands.stop_position.filter(|&it| base.position < it && it <= durable);
        let limit = stop_position.unwrap_or(durable);
        let end = match self.remote_tables.front() {
            Some(RemoteTable { id, download, .. }) if id.end.position <= limit => {
                let fits = id.base == base
                    && context.logs.find_point(shard, id.end.position) == Some(id.end);
                match download {
                    Download::Running(_) => return,
                    Download::Complete(bytes) if fits => {
                        record_mark("follower_ingested_table");
                        let source = CheckpointSource::Table(bytes.clone());
                        return self.write_checkpoint(
                            id.end.position,
                            None,
                            source,
                            demands,
                            context,
                        );
                    }
                    _ => id.end.position,
                }
            }
            _ if durable.0.saturating_sub(base.position.0) >= backlog_limit => limit,
            _ if stop_position.is_some() || self.is_stalled(context) => limit,
            _ => return,
        };
        record_mark("follower_replayed_log");
        self.replay_log(end, backlog_limit, demands, context);
    }

    /// Writes a checkpoint of the result of [`Self::create_replay`].
    fn replay_log(
        &mut self,
        end: LogPosition,
        max_bytes: u64,
        demands: CopyDemands,
        context: &mut Context,
    ) {
        let mut replay = self.create_replay(end, max_bytes, context);
        let position = LogPosition(self.base.point.position.0 + replay.count_bytes());
        let source = if self.is_partial_replay_due && self.lacks_intact_copy(context) {
            record_mark("partial_checkpoint");
            context.notices.push_back(crate::Notice::Error(format!(
                "{} skips the keys that its log needs and that no replica can read",
                self.get_id()
            )));
            replay.skipped_gaps = SkippedGaps::All;
            CheckpointSource::PartialReplay(replay)
        } else {
            CheckpointSource::Replay(replay)
        };
        self.write_checkpoint(position, None, source, demands, context);
    }

    /// Returns the whole log, for a replay whose result is not stored.
    pub(crate) fn create_inspection(&self, context: &Context) -> Box<LogReplay> {
        let mut replay = self.create_replay(LogPosition(u64::MAX), u64::MAX, context);
        replay.skipped_gaps = SkippedGaps::All;
        replay
    }

    /// Returns the log from the checkpoint to `end`, or to the first batch end after `max_bytes`.
    fn create_replay(&self, end: LogPosition, max_bytes: u64, context: &Context) -> Box<LogReplay> {
        let start = self.base.point.position;
        let batches = (context.logs.get_batches(self.shard, start).into_iter())
            .take_while(|batch| batch.position < end && batch.position.0 - start.0 < max_bytes)
            .map(|mut batch| {
                batch.bytes.truncate((end.0 - batch.position.0) as usize);
                batch.bytes
            });
        let mut settings = context.config.shard_settings.clone();
        if context.logs.replicator.is_active() {
            // The previous leader may renew leases on open files for this long after the start.
            settings.previous_open_lease_term =
                settings.previous_open_lease_term.max(settings.open_lease_term)
                    + context.config.settings.replication.get_lease_wait();
        }
        let config =
            Config { shard: self.shard, shard_count: context.conditions.shard_count, settings };
        let skipped_gaps = match self.activity {
            _ if !self.lacks_intact_copy(context) => SkippedGaps::None,
            Some(Activity::Starting) => SkippedGaps::All,
            // A follower cannot log what it skips, and the leader's next table would hide the loss.
            _ => SkippedGaps::LostRanges,
        };
        Box::new(LogReplay { config, start, batches: batches.collect(), skipped_gaps })
    }

    /// Returns whether no other copy can supply the keys that this store cannot read.
    fn lacks_intact_copy(&self, context: &Context) -> bool {
        let (shard, server) = (self.shard, context.config.server);
        let mut servers = context.find_entry(shard).into_iter().flat_map(|it| it.iterate_servers());
        if self.health.is_beyond_repair || self.health.has_lost_ranges {
            servers.all(|other| {
                other == server || context.get_condition(other, shard) != StoreCondition::Intact
            })
        } else {
            servers.all(|other| other == server)
        }
    }

    pub(crate) fn handle_table_written(&mut self, source: MetadataServerId, id: TableId) {
        // An earlier leader may never answer, and a new connection repeats announcements.
        self.remote_tables.retain(|table| table.source == source && table.id.base < id.base);
        push_table(
            &mut self.remote_tables,
            RemoteTable { source, id, download: Download::NotStarted },
        );
    }

    /// Returns up to `max_bytes` of a table from `offset` on, and whether they are its last.
    pub(crate) fn read_table(
        &self,
        id: TableId,
        offset: usize,
        max_bytes: usize,
    ) -> Option<(Bytes, bool)> {
        let (_, table) = self.own_tables.iter().find(|(own, _)| *own == id)?;
        let byte_count = table.len().checked_sub(offset)?.min(max_bytes);
        Some((table.slice(offset..offset + byte_count), offset + byte_count == table.len()))
    }

    /// `chunk` is from the source's [`Self::read_table`].
    pub(crate) fn handle_table_chunk(
        &mut self,
        source: MetadataServerId,
        id: TableId,
        offset: usize,
        chunk: Option<(Bytes, bool)>,
        context: &mut Context,
    ) {
        let table = self.remote_tables.front_mut().filter(|it| it.source == source && it.id == id);
        let Some(RemoteTable { download, .. }) = table else { return };
        let Download::Running(bytes) = download else { return };
        let Some((chunk, is_last)) = chunk.filter(|_| offset == bytes.len()) else {
            *download = Download::Failed;
            return;
        };
        bytes.extend_from_slice(&chunk);
        if is_last {
            *download = Download::Complete(std::mem::take(bytes).into());
        } else {
            let request =
                TransferMessage::TableRequest { shard: self.shard, id, offset: bytes.len() };
            context.send_message(source, request);
        }
    }

    /// Repeats the announcements that `peer` may have missed: a damaged follower needs each table.
    pub(crate) fn announce_tables(&self, peer: MetadataServerId, context: &mut Context) {
        let entry = context.find_entry(self.shard);
        if entry.is_some_and(|it| it.leader == context.config.server && it.involves_server(peer)) {
            for &(id, _) in &self.own_tables {
                context.send_message(peer, TransferMessage::TableWritten { shard: self.shard, id });
            }
        }
    }

    pub(crate) fn handle_disconnection(&mut self, peer: MetadataServerId) {
        self.table_repair.handle_disconnection(peer);
        for table in self.remote_tables.iter_mut().filter(|table| table.source == peer) {
            table.download = Download::Failed;
        }
    }
}

fn push_table<T>(tables: &mut VecDeque<T>, table: T) {
    if tables.len() == TABLE_COUNT {
        tables.pop_front();
    }
    tables.push_back(table);
}
