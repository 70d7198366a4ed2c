//! Recovery as a proposer: compare the participants' logs, and fix the result with Paxos.
//!
//! A restarted shard loads its checkpoint, replays its log, locks the keys of the transactions without
//! an outcome, and serves every other key. The same procedure settles a transaction when a participant
//! is down or has a new leader, or when the transaction is older than both 1 s and ten times the recent
//! commit latency. That age is five times as high while its peers answer other transactions, or are slow voters. Any
//! participant may run it; after a coordinator's death they take turns, and ask the first for the
//! outcome. A shard starts or repeats it with at most about 8,192 messages per 40 ms, the most overdue
//! transactions first, so that recovery cannot overload a cluster that is already behind.
//!
//! The *acceptors* are the participants. With two participants, the record names a third shard as
//! *witness*, which hears nothing unless recovery runs. If no third shard is reachable, the coordinator
//! is the only acceptor.
//!
//! 1. The proposer queries the acceptors with a ballot. A known outcome ends the procedure. A
//!    participant without the record logs a refusal, which also ends it. The others log a promise. A
//!    coordinator that promises no longer commits on votes, and reports *unacknowledged* if it has not
//!    restarted since it created the transaction.
//! 2. With promises from a majority, the proposer chooses the accepted value with the highest ballot;
//!    else *commit* if all participants other than the coordinator are prepared, and a promise shows
//!    that the coordinator's append is durable; else *abort* if the coordinator reported
//!    *unacknowledged*. Otherwise it keeps asking.
//! 3. The value is the outcome once a majority has logged it as accepted in one ballot (single-decree
//!    Paxos).
//!
//! | Failure | Result |
//! |---|---|
//! | A participant dies | The other acceptors abort what was unacknowledged |
//! | The coordinator dies | The others commit what all of them hold with a proof, and abort the rest |
//! | A shard restarts while another is dead | All settles, except perhaps transactions that involve both. A tentative record waits for its coordinator if all other participants have restarted without logging a proof |
//! | Two acceptors of one transaction fail together | That transaction's keys may stay locked until one returns |
//! | An acceptor restarts from an incomplete copy | It abstains, and all other acceptors together are a quorum. They abort if it lacks the record and none has accepted a value |

use std::time::Duration;

use varve_proto::{ShardId, ShardSet, TransactionId};

use crate::coverage::record_mark;
use crate::engine::{Phase, Recovery};
use crate::{Ballot, Effects, Engine, EngineMessage, Header, Outcome, SendPolicy};

/// What the acceptors report in [`EngineMessage::Promise`].
#[derive(Default)]
pub(crate) struct Promise {
    pub(crate) accepted: Option<(Ballot, Outcome)>,
    pub(crate) is_unacknowledged: bool,
    pub(crate) is_proven: bool,
}

impl Promise {
    fn merge(&mut self, other: Self) {
        self.is_unacknowledged |= other.is_unacknowledged;
        self.is_proven |= other.is_proven;
        if other.accepted.map(|(ballot, _)| ballot) > self.accepted.map(|(ballot, _)| ballot) {
            self.accepted = other.accepted;
        }
    }
}

/// One ballot of this shard. It is volatile.
pub(crate) struct Proposer {
    ballot: Ballot,
    /// Who has promised or, once `proposal` is set, accepted.
    responders: ShardSet,
    /// All promises so far, merged.
    promise: Promise,
    proposal: Option<Outcome>,
}

impl Proposer {
    pub(crate) fn get_responders(&self) -> ShardSet {
        self.responders
    }

    /// Returns whether every acceptor has responded whose disk is not `lost`.
    fn has_all_survivors(&self, header: &Header, lost: ShardSet) -> bool {
        self.responders.contains_all(header.get_queried_shards() - lost)
    }

    fn has_quorum(&self, header: &Header, lost: ShardSet) -> bool {
        header.is_quorum(self.responders) || self.has_all_survivors(header, lost)
    }

    fn choose_outcome(
        &self,
        header: &Header,
        lost: ShardSet,
        lacks_record: bool,
    ) -> Option<Outcome> {
        if !self.has_quorum(header, lost) {
            None
        } else if let Some((_, outcome)) = self.promise.accepted {
            record_mark("chose_accepted_value");
            Some(outcome)
        } else if lacks_record && self.has_all_survivors(header, lost) {
            record_mark("chose_abort_for_abstainer");
            Some(Outcome::Abort)
        } else if self.responders.contains_all(header.get_voters()) && self.promise.is_proven {
            // A participant promises only if it is prepared, and will not refuse.
            record_mark("chose_commit");
            Some(Outcome::Commit)
        } else if self.promise.is_unacknowledged {
            record_mark("chose_abort");
            Some(Outcome::Abort)
        } else if self.has_all_survivors(header, lost) {
            // Every survivor is prepared, and a client may have been told of a commit.
            record_mark("chose_commit_without_lost_disk");
            Some(Outcome::Commit)
        } else {
            record_mark("quorum_without_choice");
            None
        }
    }
}

impl<P> Engine<P> {
    fn get_or_create_recovery(&mut self, id: TransactionId) -> Option<(Header, &mut Recovery)> {
        let transaction = self.get_transaction(id)?;
        let Phase::Prepared { header, .. } = transaction.phase else { return None };
        Some((header, transaction.recovery.get_or_insert_default()))
    }

    fn get_proposer(&mut self, id: TransactionId, ballot: Ballot) -> Option<&mut Proposer> {
        let (_, recovery) = self.get_or_create_recovery(id)?;
        recovery.proposer.as_mut().filter(|proposer| proposer.ballot == ballot)
    }

    /// Sets the next attempt after a randomized delay that doubles up to `limit`.
    fn schedule_attempt(&mut self, id: TransactionId, limit: Duration) {
        let Some((_, recovery)) = self.get_or_create_recovery(id) else { return };
        let doubling_count = recovery.attempt_count.min(10);
        let delay = (self.settings.retry_interval * (1 << doubling_count)).min(limit);
        let deadline = self.now + delay.mul_f32(0.5 + self.random.f32());
        self.get_or_create_transaction(id).deadline = deadline;
    }

    /// During a deferral, asks for the outcome with a ballot that preempts none, because the
    /// proposer may have finished while it could not reach this shard. Returns whether it did.
    fn poll_while_deferring(&mut self, id: TransactionId, effects: &mut impl Effects) -> bool {
        let now = self.now;
        let Some((header, recovery)) = self.get_or_create_recovery(id) else { return false };
        let deferral_end = recovery.deferral_end;
        if now < deferral_end {
            effects.send_engine_message(
                header.participants & self.reachable,
                EngineMessage::create_poll(id),
                SendPolicy::AfterSync,
            );
            self.get_or_create_transaction(id).deadline =
                deferral_end.min(now + self.settings.decision_timeout);
        }
        now < deferral_end
    }

    /// Starts a ballot, or repeats the messages of the current one.
    pub(crate) fn continue_recovery(&mut self, id: TransactionId, effects: &mut impl Effects) {
        self.resolve_tentative(id, effects);
        if self.poll_while_deferring(id, effects) {
            return;
        }
        self.schedule_attempt(id, self.settings.decision_timeout);
        let (shard, incarnation, reachable) = (self.shard, self.incarnation, self.reachable);
        let Some((header, recovery)) = self.get_or_create_recovery(id) else { return };
        recovery.attempt_count += 1;
        let proposer = recovery.proposer.get_or_insert_with(|| {
            record_mark(if id.coordinator == shard {
                "coordinator_ballot"
            } else {
                "participant_ballot"
            });
            recovery.highest_round =
                recovery.highest_round.max(recovery.promised.round).saturating_add(1);
            Proposer {
                ballot: Ballot { round: recovery.highest_round, shard, incarnation },
                responders: ShardSet::EMPTY,
                promise: Promise::default(),
                proposal: None,
            }
        });
        // Shards that have answered are asked again, because they may know the outcome by now.
        let (ballot, shards) = (proposer.ballot, header.get_queried_shards() & reachable);
        if let Some(outcome) = proposer.proposal {
            let message = EngineMessage::Accept { id, ballot, outcome };
            effects.send_engine_message(shards, message, SendPolicy::AfterSync);
        }
        // Also after a proposal: a participant without the record ends recovery with no quorum.
        for (shards, is_witness) in
            [(shards & header.participants, false), (shards - header.participants, true)]
        {
            effects.send_engine_message(
                shards,
                EngineMessage::Query { id, ballot, is_witness },
                SendPolicy::AfterSync,
            );
        }
    }

    pub(crate) fn handle_promise(
        &mut self,
        sender: ShardId,
        id: TransactionId,
        ballot: Ballot,
        promise: Promise,
        effects: &mut impl Effects,
    ) {
        // A restarted coordinator receives no votes. A participant's promise says the same.
        self.mark_prepared(sender, id);
        let Some(proposer) = self.get_proposer(id, ballot) else { return };
        if proposer.proposal.is_some() {
            return;
        }
        proposer.responders.insert(sender);
        proposer.promise.merge(promise);
        self.advance_ballot(id, effects);
    }

    /// Proposes a value, or ends the recovery, if the answers so far suffice.
    fn advance_ballot(&mut self, id: TransactionId, effects: &mut impl Effects) {
        let (reachable, lost) = (self.reachable, self.lost);
        let Some((header, recovery)) = self.get_or_create_recovery(id) else { return };
        let (lost, lacks_record) = (lost | recovery.abstainers, recovery.lacks_record);
        let Some(proposer) = &mut recovery.proposer else { return };
        if let Some(outcome) = proposer.proposal {
            if proposer.has_quorum(&header, lost) {
                record_mark("ballot_succeeded");
                self.finish_recovery(id, outcome, effects);
            }
            return;
        }
        let Some(outcome) = proposer.choose_outcome(&header, lost, lacks_record) else { return };
        let ballot = proposer.ballot;
        proposer.proposal = Some(outcome);
        proposer.responders = ShardSet::EMPTY;
        let message = EngineMessage::Accept { id, ballot, outcome };
        effects.send_engine_message(
            header.get_queried_shards() & reachable,
            message,
            SendPolicy::Immediate,
        );
    }

    pub(crate) fn handle_accepted(
        &mut self,
        sender: ShardId,
        id: TransactionId,
        ballot: Ballot,
        effects: &mut impl Effects,
    ) {
        if let Some(proposer) = self.get_proposer(id, ballot).filter(|it| it.proposal.is_some()) {
            proposer.responders.insert(sender);
            self.advance_ballot(id, effects);
        }
    }

    pub(crate) fn handle_abstention(
        &mut self,
        sender: ShardId,
        id: TransactionId,
        lacks_record: bool,
        effects: &mut impl Effects,
    ) {
        let Some((_, recovery)) = self.get_or_create_recovery(id) else { return };
        record_mark("acceptor_abstained");
        recovery.abstainers.insert(sender);
        recovery.lacks_record |= lacks_record;
        self.advance_ballot(id, effects);
    }

    pub(crate) fn is_proposing(&mut self, id: TransactionId) -> bool {
        let recovery =
            self.get_transaction(id).and_then(|transaction| transaction.recovery.as_ref());
        recovery.is_some_and(|recovery| recovery.proposer.is_some())
    }

    /// Logs the outcome, and tells the other participants, which have deferred to this proposer.
    pub(crate) fn finish_recovery(
        &mut self,
        id: TransactionId,
        outcome: Outcome,
        effects: &mut impl Effects,
    ) {
        let Some((header, _)) = self.get_or_create_recovery(id) else { return };
        self.learn_outcome(id, outcome, effects);
        // A coordinator has just done so.
        if id.coordinator != self.shard {
            let peers = (header.participants & self.reachable) - self.shard.into();
            effects.send_engine_message(
                peers,
                EngineMessage::Outcome { id, outcome },
                SendPolicy::Immediate,
            );
        }
    }

    pub(crate) fn handle_rejection(
        &mut self,
        sender: ShardId,
        id: TransactionId,
        promised: Ballot,
    ) {
        let (shard, now) = (self.shard, self.now);
        let Some((_, recovery)) = self.get_or_create_recovery(id) else { return };
        let has_promised = recovery.promised != Ballot::default();
        if recovery.proposer.as_ref().is_some_and(|proposer| proposer.ballot < promised) {
            record_mark("ballot_rejected");
            self.defer_to_proposer(id, promised);
        } else if promised.shard == shard && promised > recovery.promised {
            // The others defer to a ballot that this shard sent before a restart, but never logged.
            recovery.highest_round = recovery.highest_round.max(promised.round);
            recovery.deferral_end = now;
        }
        // A coordinator that defers gets only rejections, and an undecidable transaction must not
        // fill a live peer's window. `mark_prepared` only frees the window slot: `handle_vote`
        // does not commit once `promised` is set.
        if has_promised {
            self.mark_prepared(sender, id);
        }
    }

    /// Gives another shard's higher `ballot` time to finish. The delay must be able to exceed the
    /// duration of a ballot on slow disks, or two proposers would preempt each other forever.
    pub(crate) fn defer_to_proposer(&mut self, id: TransactionId, ballot: Ballot) {
        let is_own_ballot = ballot.shard == self.shard;
        let Some((_, recovery)) = self.get_or_create_recovery(id) else { return };
        recovery.highest_round = recovery.highest_round.max(ballot.round);
        recovery.proposer.take_if(|proposer| proposer.ballot < ballot);
        // The others defer to this shard if it has, or had before a restart, the highest ballot.
        if is_own_ballot || recovery.proposer.is_some() {
            return;
        }
        let factor = recovery.highest_round.clamp(1, 16) as u32;
        recovery.attempt_count += 1;
        self.schedule_attempt(id, self.settings.decision_timeout * factor / 2);
        let poll_time = self.now + self.settings.decision_timeout;
        let transaction = self.get_or_create_transaction(id);
        transaction.recovery.get_or_insert_default().deferral_end = transaction.deadline;
        transaction.deadline = transaction.deadline.min(poll_time);
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::MonotonicTime;

    use super::*;
    use crate::{EngineRecord, EngineSettings};

    const ID: TransactionId = TransactionId { coordinator: ShardId(0), sequence: 1 };

    /// The ballot of the last query that was sent.
    struct LastQuery(Ballot);

    impl Effects for LastQuery {
        fn append_engine_record(&mut self, _: EngineRecord) {}

        fn send_engine_message(&mut self, _: ShardSet, message: EngineMessage, _: SendPolicy) {
            if let EngineMessage::Query { ballot, .. } = message {
                self.0 = ballot;
            }
        }
    }

    fn create_ballot(round: u64, shard: u8, incarnation: u64) -> Ballot {
        Ballot { round, shard: ShardId(shard), incarnation }
    }

    fn find_query_at(engine: &mut Engine<()>, seconds: u64) -> Ballot {
        let mut query = LastQuery(Ballot::default());
        engine.set_time(MonotonicTime::default() + Duration::from_secs(seconds));
        engine.handle_tick(&mut query);
        query.0
    }

    /// Returns shard 2 at 60 s, in round 21 after a long duel. Its own query is yet to reach it.
    fn start_late_ballot() -> Engine<()> {
        let mut engine = Engine::new(ShardId(2), EngineSettings::default());
        engine.start_incarnation(5, &mut LastQuery(Ballot::default()));
        let header = Header { id: ID, participants: ShardSet::from_count(3), witness: None };
        engine.restore_prepared(header, ());
        for round in 1..=20 {
            let effects = &mut LastQuery(Ballot::default());
            engine.handle_query(ShardId(1), ID, create_ballot(round, 1, 1), false, effects);
        }
        assert_eq!(find_query_at(&mut engine, 60), create_ballot(21, 2, 5));
        engine
    }

    /// The sequence number in each query, once per recipient.
    struct Queries(Vec<u64>);

    impl Effects for Queries {
        fn append_engine_record(&mut self, _: EngineRecord) {}

        fn send_engine_message(&mut self, shards: ShardSet, message: EngineMessage, _: SendPolicy) {
            if let EngineMessage::Query { id, .. } = message {
                self.0.extend(shards.iter().map(|_| id.sequence));
            }
        }
    }

    /// No query is answered, so every transaction is overdue again at every tick.
    #[test]
    fn backlog_is_recovered_at_a_bounded_rate_and_round_robin() {
        let settings = EngineSettings { recovery_message_count: 30, ..EngineSettings::default() };
        let mut engine = Engine::new(ShardId(2), settings);
        engine.reachable = ShardSet::from_count(3);
        for sequence in 0..100 {
            let id = TransactionId { sequence, ..ID };
            engine
                .restore_prepared(Header { id, participants: engine.reachable, witness: None }, ());
        }
        let mut queries = Queries(Vec::new());
        for tick_count in 1..=10 {
            engine.set_time(MonotonicTime::default() + Duration::from_secs(10 * tick_count));
            engine.handle_tick(&mut queries);
            engine.handle_peer_down(ShardId(1), &mut queries);
            engine.handle_peer_up(ShardId(1), &mut queries);
            assert_eq!(queries.0.len() as u64, 30 * tick_count);
        }
        queries.0.dedup();
        assert_eq!(queries.0, Vec::from_iter(0..100));
    }

    #[test]
    fn rejection_frees_the_window_slot_of_a_coordinator_that_has_promised() {
        let mut engine = Engine::new(ShardId(0), EngineSettings::default());
        let header = Header { id: ID, participants: ShardSet::from_count(3), witness: None };
        engine.restore_prepared(header, ());
        let (ballot, effects) = (create_ballot(1, 1, 1), &mut LastQuery(Ballot::default()));
        engine.handle_rejection(ShardId(1), ID, ballot);
        assert_eq!(engine.get_window_usage()[1..3], [1, 1]);

        engine.handle_query(ShardId(1), ID, ballot, false, effects);
        engine.handle_rejection(ShardId(1), ID, ballot);
        assert_eq!(engine.get_window_usage()[1..3], [0, 1]);
        engine.handle_vote(ShardId(2), ID.sequence, effects);
        assert!(engine.pop_decision().is_none());
    }

    #[test]
    fn proposer_does_not_defer_to_a_lower_ballot() {
        let mut engine = start_late_ballot();
        let effects = &mut LastQuery(Ballot::default());
        engine.handle_query(ShardId(1), ID, create_ballot(21, 1, 1), false, effects);
        assert_eq!(find_query_at(&mut engine, 62), create_ballot(21, 2, 5));
    }

    #[test]
    fn deferral_ends_when_a_peer_reports_a_higher_ballot_of_an_earlier_incarnation() {
        let mut engine = start_late_ballot();
        let effects = &mut LastQuery(Ballot::default());
        engine.handle_query(ShardId(1), ID, create_ballot(22, 1, 1), false, effects);
        assert_eq!(find_query_at(&mut engine, 61), Ballot::default());
        engine.handle_rejection(ShardId(1), ID, create_ballot(23, 2, 4));
        assert_eq!(find_query_at(&mut engine, 62), create_ballot(24, 2, 5));
    }

    #[test]
    fn proposer_does_not_defer_to_its_earlier_incarnation() {
        let mut engine = start_late_ballot();
        engine.handle_rejection(ShardId(1), ID, create_ballot(22, 2, 4));
        assert_eq!(find_query_at(&mut engine, 62), create_ballot(23, 2, 5));
    }
}
