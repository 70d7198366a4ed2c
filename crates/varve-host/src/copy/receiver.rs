//! One copy that this server receives.

use bytes::Bytes;
use varve_proto::codec::encode_value;
use varve_proto::{LeaderEpoch, LogPosition, MetadataServerId, MonotonicTime};
use varve_replica::{LogPoint, StoreCondition};
use varve_txn::coverage::record_mark;

use super::chunk::Continuation;
use super::sources::{Selection, Sources};
use super::{CopyProgress, CopyRequest, CopyResponse, CopyWrites, KeyChunk, RESPONSE_TIMEOUT};
use crate::context::Context;
use crate::gaps::{LOST_RANGES_KEY, LostRanges};
use crate::{CheckpointSource, Job, StoreId};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CopyPurpose {
    /// The replicator awaits the copy, which replaces the log too. It lacks what no replica can
    /// read and, unless it `requires_all_replicas`, what only an absent one might.
    NewReplica { requires_all_replicas: bool },
    /// The copy replaces only the damaged store of a replica, which stays a member meanwhile.
    Repair,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum CopyState {
    ReadingKeys,
    ReadingTables,
    DeletingProgress,
    /// Since this time, the new store can be installed.
    Complete(MonotonicTime),
    /// No source could read some keys. With `has_all_members`, another attempt would not either.
    Unreadable {
        has_all_members: bool,
    },
    /// With the cause.
    Aborted(String),
}

/// The responses that a source owes.
struct Stream {
    source: MetadataServerId,
    /// See `CopyRequest::ReadKeys`.
    lost_end: Option<Bytes>,
    /// The concatenated `CopyResponse::KeyFragment`s of the next chunk.
    fragments: Vec<u8>,
    /// Chunks are acknowledged only while the write buffer has room.
    unacknowledged_count: usize,
    activity_time: MonotonicTime,
}

pub(crate) struct IncomingCopy {
    /// See `CopyId::target`.
    pub(crate) target: StoreId,
    pub(crate) store: StoreId,
    pub(crate) purpose: CopyPurpose,
    state: CopyState,
    sources: Sources,
    stream: Option<Stream>,
    /// The points of the [`CopyProgress`] once the current write has ended. A consistent store has one.
    points: Vec<LogPoint>,
    /// The `next_key` of that progress.
    unwritten_key: Option<Bytes>,
    /// What the new store has once the current write has ended. A small copy and a repair have none.
    stored_progress: Option<CopyProgress>,
    next_key: Bytes,
    lost_ranges: LostRanges,
    writes: CopyWrites,
    table: Vec<u8>,
    /// The point of `table`, once that is complete.
    table_end: Option<LogPoint>,
    is_writing: bool,
}

impl IncomingCopy {
    /// `partial_copy` is the store and the progress of an interrupted attempt.
    pub(crate) fn start_copy(
        target: StoreId,
        purpose: CopyPurpose,
        primary_source: MetadataServerId,
        min_position: LogPosition,
        partial_copy: Option<(StoreId, CopyProgress)>,
        context: &mut Context,
    ) -> Self {
        let (store, stored_progress) = partial_copy.unzip();
        let CopyProgress { points, next_key } = (stored_progress.clone())
            .unwrap_or(CopyProgress { points: Vec::new(), next_key: Some(Bytes::new()) });
        Self {
            target,
            store: store.unwrap_or(target),
            purpose,
            state: CopyState::ReadingKeys,
            sources: Sources::open_primary(
                target,
                primary_source,
                min_position,
                points.clone(),
                context,
            ),
            stream: None,
            points,
            next_key: next_key.clone().unwrap_or_default(),
            unwritten_key: next_key,
            stored_progress,
            lost_ranges: LostRanges::default(),
            writes: CopyWrites::default(),
            table: Vec::new(),
            table_end: None,
            is_writing: false,
        }
    }

    pub(crate) fn get_state(&self) -> &CopyState {
        &self.state
    }

    /// While this holds, the new store may be neither installed nor deleted.
    pub(crate) fn is_writing(&self) -> bool {
        self.is_writing
    }

    /// The copy must be complete.
    pub(crate) fn get_point(&self) -> LogPoint {
        let [point] = self.points[..] else { panic!("{} mixes {:?}", self.store, self.points) };
        point
    }

    pub(crate) fn has_lost_ranges(&self) -> bool {
        !self.lost_ranges.is_empty()
    }

    /// Returns from where a later attempt can continue this one, which has failed.
    pub(crate) fn take_progress(&mut self) -> Option<CopyProgress> {
        let is_aborted = matches!(self.state, CopyState::Aborted(_));
        self.stored_progress.take().filter(|_| is_aborted)
    }

    /// Ends the attempt, and gives up what it has written.
    pub(crate) fn abort_copy(&mut self, cause: impl Into<String>) {
        self.stored_progress = None;
        self.interrupt_copy(cause);
    }

    /// Ends the attempt, which a later one may resume.
    pub(crate) fn interrupt_copy(&mut self, cause: impl Into<String>) {
        if !matches!(self.state, CopyState::Unreadable { .. } | CopyState::Aborted(_)) {
            self.state = CopyState::Aborted(cause.into());
        }
    }

    pub(crate) fn close_sources(
        &mut self,
        is_selected: impl Fn(MetadataServerId) -> bool,
        context: &mut Context,
    ) {
        self.stream.take_if(|stream| is_selected(stream.source));
        self.sources.close_sources(is_selected, context);
    }

    pub(crate) fn finish_write(&mut self) {
        assert!(std::mem::take(&mut self.is_writing), "{} is not being written", self.target);
    }

    pub(crate) fn handle_response(
        &mut self,
        source: MetadataServerId,
        response: CopyResponse,
        context: &mut Context,
    ) {
        let stream = self.stream.as_mut().filter(|stream| stream.source == source);
        match (response, stream, &self.state) {
            (CopyResponse::Closed, ..) => {
                self.stream.take_if(|stream| stream.source == source);
                self.sources.handle_closed(source);
            }
            (CopyResponse::Opened(point), _, CopyState::ReadingKeys) => {
                self.sources.handle_opened(source, point, context);
                if self.unwritten_key.is_none() {
                    self.finish_keys(context);
                } else if !self.points.contains(&point) {
                    self.points.push(point);
                }
            }
            (CopyResponse::CannotResume, ..) => {
                record_mark("copy_not_resumable");
                self.abort_copy(format!(
                    "server {source} lacks the changes since its interruption"
                ));
            }
            (CopyResponse::KeyFragment(bytes), Some(stream), CopyState::ReadingKeys) => {
                stream.fragments.extend_from_slice(&bytes);
                stream.activity_time = context.now;
            }
            (CopyResponse::Keys(chunk), Some(stream), CopyState::ReadingKeys) => {
                let KeyChunk { mut pairs, continuation } = chunk;
                if !stream.fragments.is_empty() {
                    record_mark("copy_chunk_fragmented");
                    stream.fragments.extend_from_slice(&pairs);
                    pairs = std::mem::take(&mut stream.fragments).into();
                }
                self.writes.push_pairs(pairs);
                match (continuation, stream.lost_end.clone()) {
                    (Continuation::NextKey(key), _) => {
                        self.next_key = key;
                        stream.unacknowledged_count += 1;
                        return;
                    }
                    (Continuation::Pause(key), _) => {
                        self.next_key = key;
                        self.sources.record_pause(source);
                    }
                    (_, Some(lost_end)) => self.next_key = lost_end,
                    (Continuation::Gap { keys, damage }, None) => {
                        self.next_key = keys.start.clone();
                        self.sources.record_gap(source, keys, damage.is_none());
                    }
                    (Continuation::End, None) => self.finish_keys(context),
                }
                self.stream = None;
            }
            (CopyResponse::TableChunk { bytes, end }, Some(stream), CopyState::ReadingTables) => {
                self.table.extend_from_slice(&bytes);
                stream.unacknowledged_count += 1;
                if let Some(end) = end {
                    self.stream = None;
                    self.table_end = Some(end);
                    if let Err(index) = self.points.binary_search(&end) {
                        self.points.insert(index, end);
                    }
                }
            }
            (CopyResponse::UpToDate, Some(_), CopyState::ReadingTables) => {
                self.stream = None;
                self.state = CopyState::DeletingProgress;
            }
            _ => {}
        }
    }

    fn finish_keys(&mut self, context: &mut Context) {
        if self.has_lost_ranges() {
            self.writes.push_pair(LOST_RANGES_KEY, &encode_value(&self.lost_ranges));
        }
        let primary = self.sources.get_primary();
        self.close_sources(|source| source != primary, context);
        self.state = CopyState::ReadingTables;
    }

    /// Starts the due requests and writes.
    pub(crate) fn advance_copy(&mut self, context: &mut Context) {
        if self.state == CopyState::DeletingProgress && !self.is_writing {
            match self.stored_progress {
                Some(_) => self.write_progress(None, context),
                None => self.state = CopyState::Complete(context.now),
            }
        }
        if !matches!(self.state, CopyState::ReadingKeys | CopyState::ReadingTables) {
            return;
        }
        if context.is_disk_full() {
            return self.abort_copy("the free space is below the reserve");
        }
        if !self.is_writing {
            self.start_due_write(context);
        }
        self.sources.run_timers(context);
        let has_buffer_space =
            self.writes.get_byte_count() < context.config.settings.copy_write_bytes;
        self.advance_stream(has_buffer_space, context);
        let primary = self.sources.get_primary();
        if self.sources.is_closed(primary) {
            return self
                .interrupt_copy(format!("server {primary} has ended it or does not respond"));
        }
        match self.state {
            _ if self.stream.is_some() || !has_buffer_space => {}
            CopyState::ReadingKeys => self.request_keys(context),
            _ if self.is_writing => {}
            _ => self.start_stream(primary, CopyRequest::ReadTable, context),
        }
    }

    /// The progress names each point before the store gets any key of it.
    fn start_due_write(&mut self, context: &mut Context) {
        let is_reading_keys = self.state == CopyState::ReadingKeys;
        let min_bytes = if is_reading_keys { context.config.settings.copy_write_bytes } else { 1 };
        let has_due_keys = self.writes.get_byte_count() >= min_bytes;
        let is_large = has_due_keys && is_reading_keys && self.purpose != CopyPurpose::Repair;
        let progress = (is_large || self.stored_progress.is_some()).then(|| self.create_progress());
        let store = self.store;
        if progress != self.stored_progress {
            self.write_progress(progress, context);
        } else if has_due_keys {
            self.unwritten_key = is_reading_keys.then(|| self.next_key.clone());
            let writes = std::mem::take(&mut self.writes);
            self.start_write(Job::WriteCopy { store, writes }, context);
        } else if let Some(end) = self.table_end.take() {
            self.points.retain(|point| *point >= end);
            let source = CheckpointSource::Table(std::mem::take(&mut self.table).into());
            self.start_write(Job::WriteCheckpoint { store, source, retained: None }, context);
        }
    }

    fn create_progress(&self) -> CopyProgress {
        // Epoch 0 has no unique writer, so its points identify no history.
        let is_resumable = !self.has_lost_ranges() && self.points[0].epoch > LeaderEpoch(0);
        let points = if is_resumable { self.points.clone() } else { Vec::new() };
        CopyProgress { points, next_key: self.unwritten_key.clone() }
    }

    fn write_progress(&mut self, progress: Option<CopyProgress>, context: &mut Context) {
        let value = progress.as_ref().map(encode_value);
        self.stored_progress = progress;
        self.start_write(Job::WriteCopyProgress { store: self.store, value }, context);
    }

    fn start_write(&mut self, job: Job, context: &mut Context) {
        self.is_writing = true;
        context.jobs.push_back(job);
    }

    fn advance_stream(&mut self, has_buffer_space: bool, context: &mut Context) {
        let Some(stream) = &mut self.stream else { return };
        let source = stream.source;
        while stream.unacknowledged_count > 0 && has_buffer_space {
            stream.unacknowledged_count -= 1;
            stream.activity_time = context.now;
            self.sources.send_request(source, CopyRequest::Acknowledge, context);
        }
        if stream.unacknowledged_count == 0
            && context.now - stream.activity_time >= RESPONSE_TIMEOUT
        {
            self.close_sources(|other| other == source, context);
        }
    }

    fn request_keys(&mut self, context: &mut Context) {
        let start_key = self.next_key.clone();
        let primary = self.sources.get_primary();
        let (source, lost_end) = match self.sources.select_source(&start_key, context) {
            Selection::Pending => return,
            Selection::Source(source) => (source, None),
            // A store without the shard's last key has no checkpoint.
            Selection::LostUntil(end) if end != LOST_RANGES_KEY && self.accepts_loss(context) => {
                record_mark("copy_has_lost_range");
                self.lost_ranges.add_range(start_key.clone()..end.clone());
                (primary, Some(end))
            }
            Selection::LostUntil(_) => {
                let has_all_members = self.sources.has_all_members();
                self.state = CopyState::Unreadable { has_all_members };
                return;
            }
        };
        self.start_stream(source, CopyRequest::ReadKeys { start_key, lost_end }, context);
    }

    /// A damaged store answers more reads than an incomplete copy of it, so a repair accepts a loss
    /// only of keys that some replica has lost. Otherwise one lost range would prevent all later repairs.
    fn accepts_loss(&self, context: &Context) -> bool {
        let shard = self.target.shard;
        let is_incomplete =
            |member| context.get_condition(member, shard) == StoreCondition::Incomplete;
        let is_accepted = match self.purpose {
            CopyPurpose::NewReplica { .. } => context.iterate_members(shard).any(is_incomplete),
            CopyPurpose::Repair => self.sources.has_lost_range_at(&self.next_key),
        };
        if self.sources.has_all_members() && is_accepted {
            return true;
        }
        match self.purpose {
            CopyPurpose::NewReplica { requires_all_replicas } => {
                self.sources.has_all_replicas() || !requires_all_replicas
            }
            CopyPurpose::Repair => false,
        }
    }

    fn start_stream(
        &mut self,
        source: MetadataServerId,
        request: CopyRequest,
        context: &mut Context,
    ) {
        let lost_end = match &request {
            CopyRequest::ReadKeys { lost_end, .. } => lost_end.clone(),
            _ => None,
        };
        let activity_time = context.now;
        self.stream = Some(Stream {
            source,
            lost_end,
            fragments: Vec::new(),
            unacknowledged_count: 0,
            activity_time,
        });
        self.sources.send_request(source, request, context);
    }
}
