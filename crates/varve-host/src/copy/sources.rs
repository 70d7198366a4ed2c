//! The servers from which a receiver reads one copy, and the choice among them.

use std::ops::Range;

use bytes::Bytes;
use varve_proto::{LogPosition, MetadataServerId, MonotonicTime};
use varve_replica::{LogPoint, ServerState};
use varve_txn::coverage::record_mark;

use super::{CopyRequest, KEEPALIVE_INTERVAL, RESPONSE_TIMEOUT};
use crate::context::Context;
use crate::{StoreId, TransferMessage};

#[derive(Clone, Copy, PartialEq, Eq)]
enum SourceState {
    /// With the time of the request.
    Opening(MonotonicTime),
    Open,
    Closed,
}

struct Source {
    server: MetadataServerId,
    state: SourceState,
    is_member: bool,
    /// It has answered that it has no store at the copy's point.
    has_refused: bool,
    /// The latest range that it could not read.
    gap: Option<Range<Bytes>>,
    /// That range is not a bad block.
    is_gap_lost_range: bool,
}

pub(super) enum Selection {
    Source(MetadataServerId),
    /// A source that may have the key has not opened its snapshot yet.
    Pending,
    /// No source can read the keys up to this one.
    LostUntil(Bytes),
}

pub(super) struct Sources {
    target: StoreId,
    /// The primary source is first.
    sources: Vec<Source>,
    /// The search for a source starts at this index.
    preferred_index: usize,
    /// See `CopyRequest::Open`.
    resumed_points: Vec<LogPoint>,
    keepalive_time: MonotonicTime,
}

impl Sources {
    pub(super) fn open_primary(
        target: StoreId,
        server: MetadataServerId,
        min_position: LogPosition,
        resumed_points: Vec<LogPoint>,
        context: &mut Context,
    ) -> Self {
        let mut sources = Self {
            target,
            sources: Vec::new(),
            preferred_index: 0,
            resumed_points,
            keepalive_time: context.now,
        };
        sources.open_source(server, None, min_position, context);
        sources
    }

    fn open_source(
        &mut self,
        server: MetadataServerId,
        point: Option<LogPoint>,
        min_position: LogPosition,
        context: &mut Context,
    ) {
        let state = match context.is_connected(server) {
            true => SourceState::Opening(context.now),
            false => SourceState::Closed,
        };
        let is_member = context.iterate_members(self.target.shard).any(|member| member == server);
        self.sources.push(Source {
            server,
            state,
            is_member,
            has_refused: false,
            gap: None,
            is_gap_lost_range: false,
        });
        let resumed_points = self.resumed_points.clone();
        self.send_request(
            server,
            CopyRequest::Open { point, min_position, resumed_points },
            context,
        );
    }

    pub(super) fn send_request(
        &self,
        server: MetadataServerId,
        request: CopyRequest,
        context: &mut Context,
    ) {
        context.send_message(server, TransferMessage::CopyRequest { target: self.target, request });
    }

    pub(super) fn get_primary(&self) -> MetadataServerId {
        self.sources[0].server
    }

    pub(super) fn is_closed(&self, server: MetadataServerId) -> bool {
        !self.sources.iter().any(|it| it.server == server && it.state != SourceState::Closed)
    }

    /// Returns whether every member has a snapshot for this copy.
    pub(super) fn has_all_members(&self) -> bool {
        self.sources.iter().all(|source| source.state == SourceState::Open || !source.is_member)
    }

    /// Returns whether, in addition, no other server may have a replica that could catch up.
    pub(super) fn has_all_replicas(&self) -> bool {
        self.has_all_members()
            && self.sources.iter().all(|it| it.state == SourceState::Open || it.has_refused)
    }

    pub(super) fn handle_closed(&mut self, server: MetadataServerId) {
        if let Some(source) = self.find_source(server) {
            source.has_refused = source.state != SourceState::Open;
            source.state = SourceState::Closed;
        }
    }

    fn find_source(&mut self, server: MetadataServerId) -> Option<&mut Source> {
        self.sources.iter_mut().find(|it| it.server == server && it.state != SourceState::Closed)
    }

    /// The primary source's snapshot determines the point of all others.
    pub(super) fn handle_opened(
        &mut self,
        server: MetadataServerId,
        point: LogPoint,
        context: &mut Context,
    ) {
        let Some(source) = self.find_source(server) else { return };
        source.state = SourceState::Open;
        if self.sources.len() == 1 {
            let states = context.logs.replicator.get_map().servers.clone();
            for (other, state) in (0..).map(MetadataServerId).zip(states) {
                if other != server && state != ServerState::Removed {
                    self.open_source(other, Some(point), point.position, context);
                }
            }
        }
    }

    pub(super) fn record_gap(
        &mut self,
        server: MetadataServerId,
        keys: Range<Bytes>,
        is_lost_range: bool,
    ) {
        if let Some(source) = self.find_source(server) {
            (source.gap, source.is_gap_lost_range) = (Some(keys), is_lost_range);
        }
    }

    pub(super) fn has_lost_range_at(&self, key: &Bytes) -> bool {
        let mut gaps = self.sources.iter().filter(|it| it.is_gap_lost_range).flat_map(|it| &it.gap);
        gaps.any(|gap| gap.start == *key)
    }

    /// Prefers the source after `server` from now on.
    pub(super) fn record_pause(&mut self, server: MetadataServerId) {
        self.preferred_index =
            self.sources.iter().position(|source| source.server == server).map_or(0, |it| it + 1);
    }

    /// Returns a source that has not failed at `key`. Evacuated servers come last.
    pub(super) fn select_source(&self, key: &Bytes, context: &Context) -> Selection {
        let mut gap_ends = Vec::new();
        let mut is_pending = false;
        let (earlier_sources, later_sources) = self.sources.split_at(self.preferred_index);
        let mut sources = Vec::from_iter(later_sources.iter().chain(earlier_sources));
        sources.sort_by_key(|source| context.logs.replicator.is_evacuated(source.server));
        for source in sources {
            match (source.state, &source.gap) {
                (SourceState::Open, Some(gap)) if gap.start == *key => gap_ends.push(&gap.end),
                (SourceState::Open, _) => {
                    if !gap_ends.is_empty() {
                        record_mark("copy_merged_sources");
                    }
                    return Selection::Source(source.server);
                }
                (SourceState::Opening(_), _) => is_pending = true,
                (SourceState::Closed, _) => {}
            }
        }
        let end = gap_ends.into_iter().min().filter(|_| !is_pending);
        end.cloned().map_or(Selection::Pending, Selection::LostUntil)
    }

    pub(super) fn close_sources(
        &mut self,
        is_selected: impl Fn(MetadataServerId) -> bool,
        context: &mut Context,
    ) {
        for index in 0..self.sources.len() {
            let Source { server, state, .. } = self.sources[index];
            if state != SourceState::Closed && is_selected(server) {
                self.sources[index].state = SourceState::Closed;
                self.send_request(server, CopyRequest::Close, context);
            }
        }
    }

    /// Sends keepalives, and gives up the sources that do not open their snapshots.
    pub(super) fn run_timers(&mut self, context: &mut Context) {
        let is_keepalive_due = context.now - self.keepalive_time >= KEEPALIVE_INTERVAL;
        if is_keepalive_due {
            self.keepalive_time = context.now;
        }
        for index in 0..self.sources.len() {
            let Source { server, state, .. } = self.sources[index];
            match state {
                SourceState::Opening(time) if context.now - time >= RESPONSE_TIMEOUT => {
                    self.close_sources(|other| other == server, context);
                }
                SourceState::Open if is_keepalive_due => {
                    self.send_request(server, CopyRequest::Keepalive, context);
                }
                _ => {}
            }
        }
    }
}
