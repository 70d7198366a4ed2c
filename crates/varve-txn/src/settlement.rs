//! Forgetting. A transaction is settled when its outcome is durable on every participant.
//!
//! The coordinator announces that to the participants. A witness holds state only after a recovery,
//! which the coordinator may not know of, so it asks.
//!
//! An announcement has ranges of settled sequence numbers, with exceptions for overdue ones. A shard
//! logs it before it forgets, and ignores messages about transactions that it covers. Checkpoints carry
//! the unsettled transactions, so a dead peer pins no log segment.

use std::collections::{BTreeSet, VecDeque};

use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{MonotonicTime, ShardId, ShardSet};

use crate::coverage::record_mark;
use crate::engine::Phase;
use crate::{Effects, Engine, EngineMessage, EngineRecord, SendPolicy, SettledRange};

/// An announcement with more recipients or exceptions is followed by a longer pause, in proportion.
const PEERS_PER_TICK: usize = 16;
const EXCEPTIONS_PER_TICK: usize = 16;

/// The settled sequence numbers of one coordinator. The set only grows.
#[derive(Default)]
pub(crate) struct Watermark {
    end: u64,
    exceptions: BTreeSet<u64>,
}

impl Watermark {
    pub(crate) fn get_end(&self) -> u64 {
        self.end
    }

    #[inline]
    pub(crate) fn covers(&self, sequence: u64) -> bool {
        sequence < self.end && !self.exceptions.contains(&sequence)
    }

    /// Only a rollback shrinks the set.
    pub(crate) fn add_exception(&mut self, sequence: u64) {
        if sequence < self.end {
            self.exceptions.insert(sequence);
        }
    }

    /// `announcement.start` must not exceed `self.end`.
    fn merge(&mut self, announcement: &SettledRange) {
        let SettledRange { start, end, exceptions } = announcement;
        let is_settled = |sequence: &u64| exceptions.binary_search(sequence).is_err();
        self.exceptions.extract_if(start..end, is_settled).for_each(drop);
        self.exceptions
            .extend(exceptions.iter().filter(|sequence| (self.end..*end).contains(sequence)));
        self.end = self.end.max(*end);
    }

    pub(crate) fn to_announcement(&self) -> Option<SettledRange> {
        let exceptions = self.exceptions.iter().copied().collect();
        (self.end > 0).then_some(SettledRange { start: 0, end: self.end, exceptions })
    }
}

/// What the coordinator has settled and not yet announced.
pub(crate) struct SettlementPublisher {
    /// The lowest and the highest such sequence number.
    range: Option<(u64, u64)>,
    /// The next sequence number at recent ticks. It tells which transactions are overdue.
    history: VecDeque<(MonotonicTime, u64)>,
    overdue_end: u64,
    next_announcement_time: MonotonicTime,
    /// By shard index.
    peers: Vec<PeerSettlement>,
    /// The earliest time of this shard's next `SettlementRequest`.
    next_request_time: MonotonicTime,
}

#[derive(Clone, Copy, Default)]
struct PeerSettlement {
    /// Above the sequence number of every transaction in which the peer took part.
    participation_end: u64,
    /// The lowest `SettledRange::start` of the announcements that the peer was not sent.
    unsent_start: Option<u64>,
}

impl Default for SettlementPublisher {
    fn default() -> Self {
        Self {
            range: None,
            history: VecDeque::new(),
            overdue_end: 0,
            next_announcement_time: MonotonicTime::default(),
            peers: vec![PeerSettlement::default(); MAX_SHARD_COUNT],
            next_request_time: MonotonicTime::default(),
        }
    }
}

impl SettlementPublisher {
    #[inline]
    pub(crate) fn mark_participants(&mut self, peers: ShardSet, sequence: u64) {
        for peer in peers.iter() {
            let end = &mut self.peers[peer.to_index()].participation_end;
            *end = sequence.saturating_add(1).max(*end);
        }
    }

    #[inline]
    pub(crate) fn mark_settled(&mut self, sequence: u64) {
        let (lowest, highest) = self.range.unwrap_or((sequence, sequence));
        self.range = Some((lowest.min(sequence), highest.max(sequence)));
    }

    pub(crate) fn has_work(&self) -> bool {
        self.range.is_some()
    }
}

impl<P> Engine<P> {
    /// Announces what was settled since the last tick. The watermark stops at the first recent
    /// unsettled transaction and passes overdue ones, so a dead peer holds nothing else back.
    pub(crate) fn announce_settled(&mut self, effects: &mut impl Effects) {
        let announcer = &mut self.announcer;
        announcer.history.push_back((self.now, self.next_sequence));
        let overdue_age = self.timeout.get_value() / 2;
        let is_overdue = |(time, _): &mut (MonotonicTime, u64)| self.now - *time >= overdue_age;
        while let Some((_, sequence)) = announcer.history.pop_front_if(is_overdue) {
            announcer.overdue_end = sequence;
        }
        let Some((lowest, highest)) =
            announcer.range.filter(|_| self.now >= announcer.next_announcement_time)
        else {
            return;
        };
        let table = &self.tables[self.shard.to_index()];
        let start = lowest.min(table.watermark.end);
        let unsettled = table.transactions.iter().map(|(&sequence, _)| sequence);
        let recent_start = announcer.overdue_end.max(table.watermark.end);
        let first_recent = unsettled.clone().filter(|&sequence| sequence >= recent_start).min();
        let end = first_recent.unwrap_or(self.next_sequence);
        if end <= lowest {
            return;
        }
        announcer.range = (highest >= end).then_some((end, highest));
        let mut exceptions: Vec<u64> =
            unsettled.filter(|sequence| (start..end).contains(sequence)).collect();
        exceptions.sort_unstable();
        if !exceptions.is_empty() {
            record_mark("watermark_with_exceptions");
        }
        // Neither a backlog nor more shards may raise the rate of this work.
        let tick_count = self.reachable.len().div_ceil(PEERS_PER_TICK)
            * (1 + exceptions.len() / EXCEPTIONS_PER_TICK);
        let pause = self.settings.tick_interval * (tick_count as u32 - 1);
        announcer.next_announcement_time = self.now + pause.min(self.settings.decision_timeout);
        let announcement = SettledRange { start, end, exceptions };
        self.log_record(EngineRecord::Settled { coordinator: self.shard, announcement }, effects);
        for peer in &mut self.announcer.peers {
            peer.unsent_start = Some(peer.unsent_start.unwrap_or(start).min(start));
        }
        for peer in (self.reachable - self.shard.into()).iter() {
            if self.announcer.peers[peer.to_index()].participation_end > start {
                self.send_unsent_range(peer, effects);
            }
        }
    }

    pub(crate) fn send_unsent_range(&mut self, peer: ShardId, effects: &mut impl Effects) {
        let Some(start) = self.announcer.peers[peer.to_index()].unsent_start.take() else { return };
        let watermark = &self.tables[self.shard.to_index()].watermark;
        let exceptions = watermark.exceptions.range(start..).copied().collect();
        let message =
            EngineMessage::Settled(SettledRange { start, end: watermark.end, exceptions });
        effects.send_engine_message(peer.into(), message, SendPolicy::AfterLazySync);
    }

    /// Asks the coordinators of the transactions for which this shard has only Paxos state.
    pub(crate) fn request_settlements(&mut self, effects: &mut impl Effects) {
        if self.now < self.announcer.next_request_time {
            return;
        }
        self.announcer.next_request_time = self.now + self.settings.decision_timeout / 2;
        let has_paxos_state = |coordinator: &ShardId| {
            let mut transactions = self.tables[coordinator.to_index()].transactions.iter();
            transactions.any(|(_, transaction)| matches!(transaction.phase, Phase::Unprepared))
        };
        let coordinators = self.reachable.iter().filter(has_paxos_state).collect();
        effects.send_engine_message(
            coordinators,
            EngineMessage::SettlementRequest,
            SendPolicy::Immediate,
        );
    }

    /// Sends everything announced so far, for peers that may have missed a part.
    pub(crate) fn send_watermark(&self, peers: ShardSet, effects: &mut impl Effects) {
        if let Some(announcement) = self.tables[self.shard.to_index()].watermark.to_announcement() {
            effects.send_engine_message(
                peers,
                EngineMessage::Settled(announcement),
                SendPolicy::AfterLazySync,
            );
        }
    }

    pub(crate) fn handle_announcement(
        &mut self,
        coordinator: ShardId,
        announcement: SettledRange,
        effects: &mut impl Effects,
    ) {
        // After a gap, the whole watermark follows: its sender has seen this shard come up.
        let is_contiguous = announcement.start <= self.tables[coordinator.to_index()].watermark.end;
        if is_contiguous && announcement.start < announcement.end {
            self.abort_covered_orphans(coordinator, &announcement, effects);
            self.log_record(EngineRecord::Settled { coordinator, announcement }, effects);
        }
    }

    pub(crate) fn forget_settled(&mut self, coordinator: ShardId, announcement: &SettledRange) {
        let table = &mut self.tables[coordinator.to_index()];
        table.watermark.merge(announcement);
        let settled = table.transactions.iter().filter(|&(&sequence, transaction)| {
            table.watermark.covers(sequence) && !matches!(transaction.phase, Phase::Prepared { .. })
        });
        for sequence in Vec::from_iter(settled.map(|(&sequence, _)| sequence)) {
            let transaction = table.transactions.remove(&sequence).expect("it was just listed");
            // Confirmations are not logged, so replay finds them missing.
            transaction.awaited.iter().for_each(|peer| self.window_usage[peer.to_index()] -= 1);
        }
        // Each tick scans the table, so it must not keep the size of an earlier burst.
        table.transactions.shrink_if_sparse();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn older_announcement_never_uncovers_a_sequence_number() {
        let mut watermark = Watermark::default();
        watermark.merge(&SettledRange { start: 0, end: 10, exceptions: vec![3, 7] });
        watermark.merge(&SettledRange { start: 0, end: 6, exceptions: vec![2, 5] });
        watermark.merge(&SettledRange { start: 10, end: 13, exceptions: vec![11] });
        let uncovered: Vec<u64> = (0..15).filter(|&sequence| !watermark.covers(sequence)).collect();
        assert_eq!(uncovered, [7, 11, 13, 14]);
    }

    /// Each `Settled` message with its recipients.
    struct Announcements(Vec<(ShardSet, SettledRange)>);

    impl Effects for Announcements {
        fn append_engine_record(&mut self, _: EngineRecord) {}

        fn send_engine_message(&mut self, shards: ShardSet, message: EngineMessage, _: SendPolicy) {
            if let EngineMessage::Settled(range) = message {
                self.0.push((shards, range));
            }
        }
    }

    #[test]
    fn only_participants_and_requesters_are_told_and_without_a_gap() {
        let mut engine = Engine::new(ShardId(0), Default::default());
        engine.reachable = ShardSet::from_count(5);
        let mut sent = Announcements(Vec::new());
        for peer in [1, 2, 1].map(ShardId) {
            let header = engine.create_header([ShardId(0), peer].into_iter().collect()).unwrap();
            engine.add_prepared(header, (), &mut sent);
            engine.handle_vote(peer, header.id.sequence, &mut sent);
            engine.handle_confirmation(peer, header.id.sequence);
            engine.announce_settled(&mut sent);
        }
        for _ in 0..2 {
            engine.handle_message(ShardId(3), EngineMessage::SettlementRequest, &mut sent);
        }
        let expected = [(1, 0, 2), (2, 0, 3), (1, 2, 4), (3, 0, 4)].map(|(peer, start, end)| {
            (ShardId(peer).into(), SettledRange { start, end, exceptions: Vec::new() })
        });
        assert_eq!(sent.0, expected);
    }
}
