//! The normal path: prepare, vote, outcome, confirmation.
//!
//! The *coordinator* of a change follows from the request alone: it is the shard of the entry (the
//! source entry, if the request names two), or the inode's owner shard. A *transaction record* holds
//! the transaction ID, the participants, the request ID with its reply, and every participant's steps.
//! A step is a precondition and an update, with the set of shards that perform it, so a mkdir with 16
//! stripes has two steps. Every participant appends the whole record to its own log.
//!
//! 1. The coordinator checks and locks its own keys, and appends the record. It guesses remote state
//!    ("the target name is absent") and states the guess as a precondition.
//! 2. It ships the record, which a participant receives once the append is durable, or at once with
//!    `late_vote`. One frame carries everything that is queued for a peer.
//! 3. A participant checks and locks its keys and appends the record (*prepared*), or appends a
//!    refusal. The coordinator receives its vote once that append is durable.
//! 4. With a *prepared* vote from all, the transaction is committed. The coordinator applies it and
//!    replies. It writes nothing before the reply. The outcome follows in the next frame to each peer.
//!
//! A change on one shard is a single append. Each shard appends the outcome before it applies and
//! unlocks, and replay applies a transaction at its outcome record.

use varve_proto::{MonotonicTime, ShardId, ShardSet, TransactionId};

use crate::coverage::record_mark;
use crate::engine::{Phase, Recovery, Transaction};
use crate::late_vote::Proof;
use crate::{
    Ballot, Decision, Effects, Engine, EngineMessage, EngineRecord, Header, Outcome, SendPolicy,
};

impl<P> Engine<P> {
    /// Returns the ID that this shard's next transaction takes.
    #[inline]
    pub fn get_next_id(&self) -> TransactionId {
        TransactionId { coordinator: self.shard, sequence: self.next_sequence }
    }

    /// Marks `id` as used by a logged record of this shard.
    #[inline]
    pub fn consume_id(&mut self, id: TransactionId) {
        self.next_sequence = self.next_sequence.max(id.sequence.saturating_add(1));
    }

    /// Returns the header of the next transaction, or a participant that is down or whose window
    /// is full.
    #[inline]
    pub fn create_header(&self, participants: ShardSet) -> Result<Header, ShardId> {
        let id = self.get_next_id();
        let window_share = self.settings.total_window_size / self.reachable.len() as u32;
        let window_size = self.settings.window_size.min(window_share);
        for peer in (participants - self.shard.into()).iter() {
            if !self.reachable.contains(peer) || self.window_usage[peer.to_index()] >= window_size {
                return Err(peer);
            }
        }
        let mut witness = None;
        if participants.len() == 2 {
            witness = self.choose_witness(id, participants);
        }
        Ok(Header { id, participants, witness })
    }

    /// Prefers a shard that does not fail together with a participant.
    #[inline]
    fn choose_witness(&self, id: TransactionId, participants: ShardSet) -> Option<ShardId> {
        let mut candidates = self.reachable;
        for participant in participants.iter() {
            candidates = candidates - self.topology.get_colocated(participant);
        }
        if candidates.is_empty() {
            candidates = self.reachable - participants;
        }
        candidates.iter().nth(id.sequence as usize % candidates.len().max(1))
    }

    /// Enters a transaction whose record is in the log. Replay calls this directly.
    pub fn restore_prepared(&mut self, header: Header, payload: P) {
        self.insert_prepared(header, payload, false);
    }

    /// Enters a transaction whose record the caller has just appended. A participant votes; on the
    /// coordinator, the caller ships the record.
    #[inline]
    pub fn add_prepared(&mut self, header: Header, payload: P, effects: &mut impl Effects) {
        let proof = self.insert_prepared(header, payload, true);
        self.schedule_tick();
        let TransactionId { coordinator, sequence } = header.id;
        if coordinator != self.shard {
            let vote = match proof.is_missing() {
                true => EngineMessage::Appended { sequence },
                false => EngineMessage::Prepared { sequence },
            };
            effects.send_engine_message(coordinator.into(), vote, SendPolicy::DeliverAfterSync);
        }
    }

    #[inline]
    fn insert_prepared(&mut self, header: Header, payload: P, is_live: bool) -> Proof {
        let is_coordinator = header.id.coordinator == self.shard;
        let now = self.now;
        if is_coordinator {
            self.consume_id(header.id);
            self.occupy_windows(header.get_voters());
            self.announcer.mark_participants(header.get_voters(), header.id.sequence);
        }
        let transaction = self.get_or_create_transaction(header.id);
        assert!(
            matches!(transaction.phase, Phase::Unprepared),
            "transaction {} is already prepared or decided",
            header.id
        );
        transaction.phase = Phase::Prepared { header, payload };
        if is_coordinator {
            transaction.awaited = header.get_voters();
        }
        if is_live {
            (transaction.is_created_here, transaction.prepare_time) = (is_coordinator, now);
            (transaction.wait_start, transaction.deadline) = (now, MonotonicTime::NEVER);
        }
        transaction.proof
    }

    /// Returns, by shard index, the count of this coordinator's transactions that wait for a peer.
    pub fn get_window_usage(&self) -> &[u32] {
        &self.window_usage
    }

    pub(crate) fn occupy_windows(&mut self, peers: ShardSet) {
        peers.iter().for_each(|peer| self.window_usage[peer.to_index()] += 1);
    }

    /// Returns whether this participant has yet to vote on `id`.
    #[inline]
    pub fn is_vote_open(&mut self, id: TransactionId) -> bool {
        match self.get_transaction(id) {
            Some(transaction) => matches!(transaction.phase, Phase::Unprepared),
            None => !self.is_forgotten(id),
        }
    }

    /// Answers a record whose vote is closed. Its coordinator may have been unreachable when recovery
    /// decided it, and would otherwise wait for a vote that never comes.
    pub fn report_known_outcome(&mut self, id: TransactionId, effects: &mut impl Effects) {
        if let Some(Transaction { phase: Phase::Decided(outcome), .. }) = self.get_transaction(id) {
            let message = EngineMessage::Outcome { id, outcome: *outcome };
            effects.send_engine_message(id.coordinator.into(), message, SendPolicy::AfterSync);
        }
    }

    /// Logs a refusal. The caller reports it with [`SendPolicy::DeliverAfterSync`].
    pub fn log_refusal(&mut self, id: TransactionId, effects: &mut impl Effects) {
        self.log_record(EngineRecord::Outcome { id, outcome: Outcome::Abort }, effects);
    }

    /// Notes that `peer` has prepared `id`, and returns the transaction if it is undecided. The
    /// peer's window slot is free until the outcome, so that a slow shard fills no other's window.
    #[inline]
    pub(crate) fn mark_prepared(
        &mut self,
        peer: ShardId,
        id: TransactionId,
    ) -> Option<&Transaction<P>> {
        let transactions = &mut self.tables.get_mut(id.coordinator.to_index())?.transactions;
        let transaction = transactions.get_mut(&id.sequence)?;
        let Phase::Prepared { .. } = transaction.phase else { return None };
        if transaction.awaited.contains(peer) {
            transaction.awaited.remove(peer);
            self.window_usage[peer.to_index()] -= 1;
        }
        Some(transaction)
    }

    pub(crate) fn handle_vote(
        &mut self,
        sender: ShardId,
        sequence: u64,
        effects: &mut impl Effects,
    ) {
        let id = TransactionId { coordinator: self.shard, sequence };
        if let Some(&mut Transaction { is_created_here: true, prepare_time, .. }) =
            self.get_transaction(id)
        {
            let timeout = self.settings.decision_timeout;
            self.slow_voters.record_response(sender, self.now - prepare_time, timeout, self.now);
        }
        let Some(transaction) = self.mark_prepared(sender, id) else { return };
        // A vote also shows that this shard's own append is durable.
        if !transaction.awaited.is_empty() {
            return;
        }
        let has_promised =
            |state: &Recovery| state.promised != Ballot::default() || state.is_abstaining;
        if transaction.recovery.as_deref().is_some_and(has_promised) {
            record_mark("votes_complete_after_promise");
            return;
        }
        self.learn_outcome(id, Outcome::Commit, effects);
    }

    /// Logs an outcome that no crash can undo. The coordinator passes it on to the participants.
    pub fn learn_outcome(
        &mut self,
        id: TransactionId,
        outcome: Outcome,
        effects: &mut impl Effects,
    ) {
        let Some(unconfirmed) = self.set_outcome(id, outcome) else { return };
        effects.append_engine_record(EngineRecord::Outcome { id, outcome });
        if !unconfirmed.is_empty() {
            let message = EngineMessage::Outcome { id, outcome };
            effects.send_engine_message(
                unconfirmed & self.reachable,
                message,
                SendPolicy::Immediate,
            );
        }
    }

    /// Returns the peers that must confirm the outcome, or `None` if it was known.
    #[inline]
    pub(crate) fn set_outcome(&mut self, id: TransactionId, outcome: Outcome) -> Option<ShardSet> {
        let (shard, now) = (self.shard, self.now);
        let transaction = self.get_or_create_transaction(id);
        if let Phase::Decided(known_outcome) = transaction.phase {
            if known_outcome != outcome && transaction.proof != Proof::Abandoned {
                self.conflicting_outcome = Some(id);
            }
            return None;
        }
        if transaction.proof != Proof::Abandoned {
            transaction.proof = Proof::Logged;
        }
        let is_normal_commit = transaction.recovery.take().is_none() && outcome == Outcome::Commit;
        let latency = (is_normal_commit && transaction.wait_start <= now)
            .then(|| now - transaction.wait_start);
        let phase = std::mem::replace(&mut transaction.phase, Phase::Decided(outcome));
        let Phase::Prepared { header, payload } = phase else { return Some(ShardSet::EMPTY) };
        let mut unconfirmed = ShardSet::EMPTY;
        if id.coordinator == shard {
            unconfirmed = header.get_voters();
            (transaction.wait_start, transaction.deadline) = (now, MonotonicTime::NEVER);
            let without_vote = std::mem::replace(&mut transaction.awaited, unconfirmed);
            self.occupy_windows(unconfirmed - without_vote);
        }
        if let Some(latency) = latency {
            self.timeout.record_commit(latency);
        }
        self.decisions.push_back(Decision { outcome, payload });
        Some(unconfirmed)
    }

    pub(crate) fn handle_outcome(
        &mut self,
        sender: ShardId,
        id: TransactionId,
        outcome: Outcome,
        effects: &mut impl Effects,
    ) {
        if self.is_forgotten(id) {
            record_mark("covered_outcome");
        } else if sender != id.coordinator && self.is_proposing(id) {
            self.finish_recovery(id, outcome, effects);
        } else {
            self.learn_outcome(id, outcome, effects);
        }
        if sender == id.coordinator && sender != self.shard {
            let message = EngineMessage::OutcomeLogged { sequence: id.sequence };
            effects.send_engine_message(sender.into(), message, SendPolicy::AfterLazySync);
        }
    }

    pub(crate) fn handle_confirmation(&mut self, sender: ShardId, sequence: u64) {
        let transactions = &mut self.tables[self.shard.to_index()].transactions;
        let Some(transaction) = transactions.get_mut(&sequence) else { return };
        if !matches!(transaction.phase, Phase::Decided(_)) || !transaction.awaited.contains(sender)
        {
            return;
        }
        transaction.awaited.remove(sender);
        self.window_usage[sender.to_index()] -= 1;
        if transaction.awaited.is_empty() {
            // Peers forget only after an announcement, which waits for this shard's own outcome
            // record to be durable.
            transactions.remove(&sequence);
            self.announcer.mark_settled(sequence);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EngineSettings, Topology};
    use varve_proto::MetadataServerId;

    #[test]
    fn window_is_an_equal_share_of_the_total() {
        let count_admitted = |shard_count| {
            let mut engine = Engine::new(ShardId(0), EngineSettings::default());
            engine.reachable = ShardSet::from_count(shard_count);
            while let Ok(header) = engine.create_header(ShardSet::from_count(2)) {
                engine.restore_prepared(header, ());
            }
            engine.get_window_usage()[1]
        };
        assert_eq!([2, 16, 64].map(count_admitted), [16_384, 4096, 1024]);
    }

    #[test]
    fn witness_is_on_a_third_server_if_one_is_reachable() {
        let mut engine = Engine::new(ShardId(0), EngineSettings::default());
        engine.set_topology(Topology::from_leaders(&[0, 1, 0, 1, 2, 2].map(MetadataServerId)));
        for (reachable_count, expected) in [(6, [4, 5]), (4, [2, 3])] {
            engine.reachable = ShardSet::from_count(reachable_count);
            let witnesses = (0..8).map(|_| {
                let header = engine.create_header(ShardSet::from_count(2)).unwrap();
                engine.restore_prepared(header, ());
                header.witness.unwrap()
            });
            assert_eq!(
                witnesses.collect::<ShardSet>(),
                expected.into_iter().map(ShardId).collect()
            );
        }
    }
}
