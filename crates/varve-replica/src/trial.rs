//! Trials of a commit that does not wait for a slow follower. They change no takeover rule, so they
//! lose acknowledged changes, and serve only to measure. See `journal/commit-quorums.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use varve_proto::{LogPosition, MetadataServerId, MonotonicTime};

use crate::disk_monitor::WriteNumber;
use crate::environment::Environment;
use crate::log::ReplicaLog;
use crate::message::Body;
use crate::{GroupEntry, GroupId, Write};

const FIRST_TAIL_KEY: u32 = 9 << 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CommitRule {
    AllMembers,
    AllButOneFollower,
    /// While one follower is late by this much, a majority of the voters replaces it.
    TailOnVoters(Duration),
}

/// From `VARVE_COMMIT_RULE`: `all-but-one`, or the milliseconds of `TailOnVoters`.
pub static COMMIT_RULE: LazyLock<CommitRule> =
    LazyLock::new(|| match std::env::var("VARVE_COMMIT_RULE").as_deref() {
        Err(_) | Ok("all") => CommitRule::AllMembers,
        Ok("all-but-one") => CommitRule::AllButOneFollower,
        Ok(text) => CommitRule::TailOnVoters(Duration::from_millis(text.parse().unwrap())),
    });

#[derive(Default)]
pub(crate) struct TailSender {
    /// A position that only one follower lacks, and since when.
    lag: Option<(LogPosition, MonotonicTime)>,
    /// `Some` while a follower is late.
    pub(crate) sent_position: Option<LogPosition>,
    pub(crate) stored_positions: BTreeMap<MetadataServerId, LogPosition>,
}

impl TailSender {
    /// `positions` are those of all members, and of all but one. Returns the durable position.
    pub(crate) fn send_tail(
        &mut self,
        group: GroupId,
        [common, partial]: [LogPosition; 2],
        delay: Duration,
        log: &ReplicaLog,
        environment: &mut Environment,
    ) -> LogPosition {
        let (map, now) = (environment.map.clone(), environment.now);
        let entry: &GroupEntry = &map.groups[usize::from(group.0)];
        self.lag.take_if(|(position, _)| common >= *position);
        if partial > common {
            self.lag.get_or_insert((partial, now));
        }
        if self.lag.is_none_or(|(_, start_time)| now - start_time < delay) {
            self.sent_position = None;
            return common;
        }
        let start = self.sent_position.unwrap_or(common).max(log.get_base().position);
        let position = log.get_end().position;
        self.sent_position = Some(position);
        if start < position {
            let bytes = Bytes::from_iter(log.iterate_batches(start).flat_map(|batch| batch.bytes));
            for &voter in map.voters.iter().filter(|voter| !entry.has_member(**voter)) {
                let bytes = bytes.clone();
                environment.send_message(voter, Body::TailRequest { group, position, bytes });
            }
        }
        let mut positions = Vec::from_iter(self.stored_positions.values().copied());
        positions.sort_unstable_by(|first, second| second.cmp(first));
        let required_count = map.voters.len() / 2 + 1 - (entry.members.len() - 1);
        positions.get(required_count - 1).map_or(common, |it| partial.min(*it).max(common))
    }
}

#[derive(Default)]
pub(crate) struct TailRecorder {
    responses: VecDeque<(WriteNumber, MetadataServerId, Body)>,
}

impl TailRecorder {
    pub(crate) fn handle_request(
        &mut self,
        leader: MetadataServerId,
        group: GroupId,
        position: LogPosition,
        bytes: Bytes,
        environment: &mut Environment,
    ) {
        let key = FIRST_TAIL_KEY + u32::from(group.0);
        let write = environment.start_write(Write::State { key, bytes });
        self.responses.push_back((write, leader, Body::TailResponse { group, position }));
    }

    pub(crate) fn send_durable_responses(&mut self, environment: &mut Environment) {
        while let Some((_, leader, response)) =
            self.responses.pop_front_if(|(write, ..)| environment.disk.is_durable(*write))
        {
            environment.send_message(leader, response);
        }
    }
}
