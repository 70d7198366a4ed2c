//! The copies for which this server is a source.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use varve_proto::{LogPosition, MonotonicTime, ShardId};
use varve_replica::LogPoint;
use varve_txn::coverage::record_mark;

use super::chunk::Continuation;
use super::retention::TableRetention;
use super::{ChunkRead, CopyId, CopyRequest, CopyResponse, KeyChunk, RECEIVER_TIMEOUT};
use crate::context::Context;
use crate::store::Store;
use crate::{Job, RetainedTable, StoreId, TransferMessage};

/// Unacknowledged chunks of one stream.
const WINDOW_CHUNK_COUNT: usize = 4;
/// The log stays pinned for this long after a copy, in which the receiver starts to fetch it.
const LOG_PIN_TERM: Duration = Duration::from_secs(10);
/// A source saves up its rate for this long, while its receivers read from other sources.
const MAX_BURST_TIME: Duration = Duration::from_millis(250);
/// A stream that has waited this long for other copies is paused.
const MAX_STREAM_WAIT: Duration = Duration::from_millis(200);

/// What the outgoing copies of a shard require of its checkpoints.
#[derive(Clone, Copy, Default)]
pub(crate) struct CopyDemands {
    pub(crate) retains_tables: bool,
    /// A follower's next checkpoint ends here, so that a snapshot can be opened.
    pub(crate) stop_position: Option<LogPosition>,
    /// The log stays in memory from here on.
    pub(crate) pinned_position: Option<LogPosition>,
}

#[derive(Default)]
enum Stream {
    #[default]
    Idle,
    /// `next_key` is `None` while a chunk is being read.
    Keys { next_key: Option<Bytes>, lost_end: Option<Bytes> },
    /// The unsent bytes.
    Table(Bytes),
}

struct OutgoingCopy {
    store: StoreId,
    is_primary: bool,
    has_snapshot: bool,
    /// The checkpoint that the receiver has once it has written all that it has requested.
    point: LogPoint,
    /// The receiver needs the tables up to here, and the log from here on.
    pinned_position: Option<LogPosition>,
    snapshot_position: LogPosition,
    stream: Stream,
    unacknowledged_count: usize,
    /// Of the shard.
    member_count: usize,
    open_time: MonotonicTime,
    request_time: MonotonicTime,
    /// When the stream last sent a chunk, or started.
    chunk_time: MonotonicTime,
}

/// A `CopyRequest::Open` that waits until the store is idle at a point that satisfies it.
struct PendingOpen {
    point: Option<LogPoint>,
    min_position: LogPosition,
    resumed_points: Vec<LogPoint>,
    request_time: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct CopySender {
    pending_opens: BTreeMap<CopyId, PendingOpen>,
    copies: BTreeMap<CopyId, OutgoingCopy>,
    retention: TableRetention,
    /// The pins of copies that have ended, with their expiry.
    expiring_pins: Vec<(ShardId, LogPosition, MonotonicTime)>,
    /// Limits the rate of all copies together.
    next_read_time: MonotonicTime,
}

impl CopySender {
    pub(crate) fn get_demands(&self, shard: ShardId) -> CopyDemands {
        let opens = self.pending_opens.iter().filter(|(id, _)| id.target.shard == shard);
        let copies = self.copies.values().filter(|copy| copy.store.shard == shard);
        let old_pins = self.expiring_pins.iter().filter(|pin| pin.0 == shard).map(|pin| pin.1);
        CopyDemands {
            retains_tables: copies.clone().next().is_some()
                || self.retention.iterate_reserved_stores().any(|store| store.shard == shard),
            stop_position: opens.map(|(_, open)| open.min_position).min(),
            pinned_position: copies.filter_map(|copy| copy.pinned_position).chain(old_pins).min(),
        }
    }

    pub(crate) fn add_retained_table(&mut self, table: RetainedTable) {
        self.retention.add_table(table);
    }

    /// Adopts a table from before the restart, unless a crash has prevented its checkpoint.
    pub(crate) fn restore_table(
        &mut self,
        table: RetainedTable,
        store: Option<&Store>,
        context: &mut Context,
    ) {
        if store.is_some_and(|it| it.get_id() == table.store && table.end <= it.get_point()) {
            self.retention.add_table(table);
            self.retention.add_reservation(None, table.store, LogPoint::default(), context.now);
        } else {
            context.jobs.push_back(Job::DeleteTable(table));
        }
    }

    pub(crate) fn handle_request(
        &mut self,
        id: CopyId,
        request: CopyRequest,
        store: Option<&Store>,
        context: &mut Context,
    ) {
        match request {
            CopyRequest::Open { point, min_position, resumed_points } => {
                let open =
                    PendingOpen { point, min_position, resumed_points, request_time: context.now };
                self.pending_opens.insert(id, open);
                return;
            }
            CopyRequest::Close => self.close_copies(|other| other == id, context),
            _ => {}
        }
        let (Some(copy), Some(store)) = (self.copies.get_mut(&id), store) else { return };
        copy.request_time = context.now;
        match request {
            CopyRequest::ReadKeys { start_key, lost_end } if copy.has_snapshot => {
                copy.stream = Stream::Keys { next_key: Some(start_key), lost_end };
                copy.unacknowledged_count = 0;
                copy.chunk_time = context.now;
            }
            CopyRequest::ReadTable if copy.is_primary => {
                copy.close_snapshot(id, context);
                if copy.pin_log(store.get_point().position, context) <= copy.point.position {
                    return send_response(id, CopyResponse::UpToDate, context);
                }
                record_mark("copy_outlasted_log");
                let Some(table) = self.retention.find_next_table(copy.store, copy.point) else {
                    // It was unreadable for another copy.
                    return self.close_copies(|other| other == id, context);
                };
                copy.point = table.end;
                context.jobs.push_back(Job::ReadTable { copy: id, table });
            }
            CopyRequest::Acknowledge => {
                copy.unacknowledged_count = copy.unacknowledged_count.saturating_sub(1);
            }
            _ => {}
        }
    }

    pub(crate) fn handle_chunk(&mut self, id: CopyId, mut chunk: KeyChunk, context: &mut Context) {
        let Some(copy) = self.copies.get_mut(&id) else { return };
        copy.chunk_time = context.now;
        copy.unacknowledged_count += 1;
        let has_better_source = copy.member_count > 1 && context.now < self.next_read_time;
        match (&mut copy.stream, &chunk.continuation) {
            (Stream::Keys { lost_end: None, .. }, Continuation::NextKey(key))
                if has_better_source =>
            {
                chunk.continuation = Continuation::Pause(key.clone());
                copy.stream = Stream::Idle;
            }
            (Stream::Keys { next_key, .. }, Continuation::NextKey(key)) => {
                *next_key = Some(key.clone());
            }
            (stream, _) => *stream = Stream::Idle,
        }
        let chunk_bytes = context.config.settings.chunk_bytes;
        while chunk.pairs.len() > 2 * chunk_bytes {
            let fragment = chunk.pairs.split_to(chunk_bytes);
            send_response(id, CopyResponse::KeyFragment(fragment), context);
        }
        send_response(id, CopyResponse::Keys(chunk), context);
    }

    /// `contents` is `None` if `table` could not be read.
    pub(crate) fn handle_table(
        &mut self,
        id: CopyId,
        table: RetainedTable,
        contents: Option<Bytes>,
        context: &mut Context,
    ) {
        match (self.copies.get_mut(&id), contents) {
            (Some(copy), Some(contents)) => {
                copy.stream = Stream::Table(contents);
                copy.unacknowledged_count = 0;
            }
            (Some(_), None) => {
                self.retention.delete_table(table, context);
                self.close_copies(|other| other == id, context);
            }
            (None, _) => {}
        }
    }

    /// Returns when the rate permits a read that is waiting.
    pub(crate) fn get_next_deadline(&self) -> MonotonicTime {
        self.select_next_copy().map_or(MonotonicTime::NEVER, |_| self.next_read_time)
    }

    /// The shard with the fewest members comes first, and then the oldest copy: of two copies that
    /// share the rate, each would take twice as long. A stream that cannot be paused precedes all.
    fn select_next_copy(&self) -> Option<CopyId> {
        let ranks = self.copies.iter().filter_map(|(&id, copy)| match &copy.stream {
            Stream::Keys { next_key, lost_end } if copy.has_window_space() => Some((
                lost_end.is_none(),
                copy.member_count,
                next_key.is_none(),
                copy.open_time,
                id,
            )),
            _ => None,
        });
        ranks.min().and_then(|(_, _, is_reading, _, id)| (!is_reading).then_some(id))
    }

    /// Opens snapshots, starts reads, sends tables, and frees what no copy needs any more.
    pub(crate) fn advance_copies(
        &mut self,
        stores: &BTreeMap<ShardId, Store>,
        context: &mut Context,
    ) {
        let now = context.now;
        self.open_snapshots(stores, context);
        let abandoned =
            self.copies.iter().find(|(_, it)| now - it.request_time >= RECEIVER_TIMEOUT);
        if let Some((&id, _)) = abandoned {
            self.close_copies(|other| other == id, context);
        }
        for copy in self.copies.values_mut() {
            copy.member_count = context.iterate_members(copy.store.shard).count();
        }
        self.start_read(context);
        for (&id, copy) in &mut self.copies {
            copy.pause_waiting_stream(id, context);
            copy.send_table_chunks(id, context);
        }
        self.expiring_pins.retain(|&(_, _, expiry)| now < expiry);
        // The other sources keep their tables only in case the primary one fails.
        let is_disk_full = context.is_disk_full();
        let copies = self.copies.values().filter(|copy| copy.is_primary || !is_disk_full);
        self.retention.delete_unused_tables(copies.map(|copy| (copy.store, copy.point)), context);
    }

    fn open_snapshots(&mut self, stores: &BTreeMap<ShardId, Store>, context: &mut Context) {
        self.pending_opens.retain(|&id, open| {
            let PendingOpen {
                point: requested_point,
                min_position,
                ref resumed_points,
                request_time,
            } = *open;
            let store = stores.get(&id.target.shard).filter(|store| {
                store.health.has_known_position()
                    && requested_point.is_none_or(|it| it.position >= store.get_point().position)
                    && context.now - request_time < RECEIVER_TIMEOUT
            });
            let Some(store) = store else {
                send_response(id, CopyResponse::Closed, context);
                return false;
            };
            let point = store.get_point();
            if !store.is_idle()
                || point.position < min_position
                || requested_point.is_some_and(|requested| requested != point)
            {
                return true;
            }
            let is_primary = requested_point.is_none();
            let can_resume = self.retention.connects_points(store.get_id(), resumed_points, point);
            if is_primary && !resumed_points.is_empty() && !can_resume {
                send_response(id, CopyResponse::CannotResume, context);
                return false;
            }
            self.retention.cancel_reservation(id.receiver, store.get_id());
            let copy = OutgoingCopy {
                store: store.get_id(),
                is_primary,
                has_snapshot: true,
                point: if can_resume { resumed_points[0] } else { point },
                pinned_position: None,
                snapshot_position: point.position,
                stream: Stream::Idle,
                unacknowledged_count: 0,
                member_count: 0,
                open_time: context.now,
                request_time: context.now,
                chunk_time: context.now,
            };
            context.jobs.push_back(Job::OpenCopy { copy: id, store: copy.store });
            self.copies.insert(id, copy);
            send_response(id, CopyResponse::Opened(point), context);
            false
        });
    }

    /// Reads a chunk, if the rate permits.
    fn start_read(&mut self, context: &mut Context) {
        if context.now >= self.next_read_time
            && let Some(id) = self.select_next_copy()
            && let Some(copy) = self.copies.get_mut(&id)
            && let Stream::Keys { next_key, lost_end } = &mut copy.stream
            && let Some(start_key) = next_key.take()
        {
            let settings = &context.config.settings;
            // At a low rate, whole chunks would be further apart than the receivers wait.
            let max_bytes =
                settings.chunk_bytes.min(settings.copy_bytes_per_second.div_ceil(8) as usize);
            let interval =
                Duration::from_secs_f64(max_bytes as f64 / settings.copy_bytes_per_second as f64);
            let excess_time = (context.now - self.next_read_time).saturating_sub(MAX_BURST_TIME);
            self.next_read_time = self.next_read_time + excess_time + interval;
            let read = ChunkRead { start_key, lost_end: lost_end.clone(), max_bytes };
            context.jobs.push_back(Job::ReadCopy { copy: id, store: copy.store, read });
        }
    }

    pub(crate) fn close_copies(
        &mut self,
        is_selected: impl Fn(CopyId) -> bool,
        context: &mut Context,
    ) {
        for (id, _) in self.pending_opens.extract_if(.., |&id, _| is_selected(id)) {
            send_response(id, CopyResponse::Closed, context);
        }
        for (id, mut copy) in self.copies.extract_if(.., |&id, _| is_selected(id)) {
            copy.close_snapshot(id, context);
            self.retention.add_reservation(Some(id.receiver), copy.store, copy.point, context.now);
            let (shard, expiry) = (copy.store.shard, context.now + LOG_PIN_TERM);
            self.expiring_pins.extend(copy.pinned_position.map(|it| (shard, it, expiry)));
            send_response(id, CopyResponse::Closed, context);
        }
    }
}

impl OutgoingCopy {
    fn has_window_space(&self) -> bool {
        self.unacknowledged_count < WINDOW_CHUNK_COUNT
    }

    /// Lets the receiver try another source, and keeps it from giving up this one.
    fn pause_waiting_stream(&mut self, id: CopyId, context: &mut Context) {
        if context.now - self.chunk_time >= MAX_STREAM_WAIT
            && self.has_window_space()
            && let Stream::Keys { next_key: Some(key), lost_end: None } = &self.stream
        {
            let continuation = Continuation::Pause(key.clone());
            self.stream = Stream::Idle;
            let chunk = KeyChunk { pairs: Bytes::new(), continuation };
            send_response(id, CopyResponse::Keys(chunk), context);
        }
    }

    fn close_snapshot(&mut self, id: CopyId, context: &mut Context) {
        if std::mem::take(&mut self.has_snapshot) {
            context.jobs.push_back(Job::CloseCopy(id));
        }
    }

    /// Returns the position that the receiver must reach. It stays fixed while the log after it
    /// fits in memory, so that the receiver does not chase each new checkpoint.
    fn pin_log(&mut self, checkpoint: LogPosition, context: &Context) -> LogPosition {
        let position =
            self.pinned_position.unwrap_or(self.snapshot_position).max(self.point.position);
        let is_in_memory = checkpoint.0 - position.0 <= context.config.settings.backlog_bytes / 2
            && context.logs.find_point(self.store.shard, position).is_some();
        *self.pinned_position.insert(if is_in_memory { position } else { checkpoint })
    }

    fn send_table_chunks(&mut self, id: CopyId, context: &mut Context) {
        while self.has_window_space()
            && let Stream::Table(unsent) = &mut self.stream
        {
            let bytes = unsent.split_to(unsent.len().min(context.config.settings.chunk_bytes));
            let end = unsent.is_empty().then_some(self.point);
            if end.is_some() {
                self.stream = Stream::Idle;
            }
            self.unacknowledged_count += 1;
            send_response(id, CopyResponse::TableChunk { bytes, end }, context);
        }
    }
}

fn send_response(id: CopyId, response: CopyResponse, context: &mut Context) {
    context
        .send_message(id.receiver, TransferMessage::CopyResponse { target: id.target, response });
}
