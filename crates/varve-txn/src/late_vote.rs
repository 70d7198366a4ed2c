//! Late votes: a coordinator ships a *tentative* record while it appends it, so all appends overlap.
//!
//! A participant appends such a record at once, and its vote has two parts: `Appended`, once its own
//! append is durable, and `Proven`, once it knows that the coordinator's is. If the coordinator loses
//! the record, the participants' copies are *orphans*, which never commit.
//!
//! It does so while its shard has all its copies in sync, and at least three.
//!
//! | Step | Rule |
//! |---|---|
//! | Reserve | Only a durably reserved sequence number is shipped as tentative. A restart skips the rest of the reservation, and announces it as settled |
//! | Append | A participant checks, locks and appends at once, and marks the record as tentative in its log |
//! | Prove | It receives the *proof*, a message of the coordinator, once that shard's append is durable |
//! | Vote | The vote has two parts: that the participant's append is durable, and that it has the proof. The coordinator needs both |
//! | Refuse | A participant that has no proof and has not restarted logs a refusal when recovery starts, or when it is queried. After a restart it may have voted, so it promises instead. One that has the proof logs it before a promise |
//! | Abort an orphan | A shard that has forgotten a transaction says so when it is queried, and so does a coordinator without the record. A participant without a proof aborts on that answer, or on an announcement that covers the transaction |

use varve_proto::{ShardId, TransactionId};

use crate::coverage::record_mark;
use crate::engine::Phase;
use crate::{
    Effects, Engine, EngineMessage, EngineRecord, Header, Outcome, SendPolicy, SettledRange,
};

/// A participant's evidence that the coordinator's append of a record is durable.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Proof {
    /// The log has the proof, or the record was never tentative here.
    #[default]
    Logged,
    Received,
    /// This incarnation has appended the record and has not voted, so it may still refuse.
    Awaited,
    /// An earlier incarnation has appended the record, and may have voted.
    Unknown,
    /// This incarnation has aborted the record without a proof. That outcome is void if it is never
    /// durable: a successor may then commit the transaction.
    Abandoned,
}

impl Proof {
    pub(crate) fn is_missing(self) -> bool {
        matches!(self, Self::Awaited | Self::Unknown)
    }
}

pub(crate) enum VotePart {
    Appended,
    Proven,
}

/// The sequence numbers that a restart skips, because participants may hold orphans with them.
#[derive(Default)]
pub(crate) struct Reservation {
    pub(crate) logged_end: u64,
    pub(crate) durable_end: u64,
}

impl<P> Engine<P> {
    /// Returns whether this coordinator may ship its next record as tentative. It extends the
    /// reservation when half of it is used.
    #[inline]
    pub fn reserve_next_id(&mut self, effects: &mut impl Effects) -> bool {
        let count = self.settings.reserved_id_count;
        if self.next_sequence + count / 2 >= self.reservation.logged_end {
            let end = self.next_sequence + count;
            self.log_record(EngineRecord::Reserved { end }, effects);
            let message = EngineMessage::ReservationDurable { end };
            effects.send_engine_message(self.shard.into(), message, SendPolicy::AfterSync);
        }
        self.next_sequence < self.reservation.durable_end
    }

    /// The shard must not serve before the record that this appends is durable.
    pub(crate) fn skip_reserved_ids(&mut self, effects: &mut impl Effects) {
        if self.reservation.logged_end > self.next_sequence {
            record_mark("reserved_ids_skipped");
            self.log_record(EngineRecord::NextSequence(self.reservation.logged_end), effects);
        }
    }

    /// Sends the proof for a tentative record that this coordinator has just appended and shipped.
    #[inline]
    pub fn send_proof(&mut self, header: &Header, effects: &mut impl Effects) {
        let message = EngineMessage::RecordDurable { sequence: header.id.sequence };
        effects.send_engine_message(header.get_voters(), message, SendPolicy::DeliverAfterSync);
    }

    /// Call it directly before appending a record that arrived as tentative.
    #[inline]
    pub fn mark_tentative(&mut self, id: TransactionId, effects: &mut impl Effects) {
        let transaction = self.get_or_create_transaction(id);
        // The proof can arrive while the record waits for a lock.
        if transaction.proof == Proof::Received {
            transaction.proof = Proof::Logged;
        } else {
            transaction.proof = Proof::Awaited;
            effects.append_engine_record(EngineRecord::Tentative { id });
        }
    }

    #[inline]
    pub(crate) fn handle_proof(&mut self, id: TransactionId, effects: &mut impl Effects) {
        if self.is_forgotten(id) {
            return;
        }
        let transaction = self.get_or_create_transaction(id);
        match transaction.phase {
            Phase::Unprepared => {
                record_mark("proof_preceded_append");
                transaction.proof = Proof::Received;
            }
            Phase::Prepared { .. } if transaction.proof.is_missing() => {
                transaction.proof = Proof::Received;
                let message = EngineMessage::Proven { sequence: id.sequence };
                effects.send_engine_message(id.coordinator.into(), message, SendPolicy::Immediate);
            }
            // The coordinator may have been unreachable at the refusal.
            Phase::Decided(_) if transaction.proof == Proof::Abandoned => {
                self.report_known_outcome(id, effects)
            }
            _ => {}
        }
    }

    #[inline]
    pub(crate) fn handle_vote_part(
        &mut self,
        sender: ShardId,
        sequence: u64,
        part: VotePart,
        effects: &mut impl Effects,
    ) {
        let id = TransactionId { coordinator: self.shard, sequence };
        let Some(transaction) = self.get_transaction(id) else { return };
        transaction.vote_parts[part as usize].insert(sender);
        if transaction.vote_parts.iter().all(|peers| peers.contains(sender)) {
            self.handle_vote(sender, sequence, effects);
        }
    }

    /// Runs before this shard takes part in the recovery of `id`. It refuses a record on which it
    /// has not voted, and logs a proof that it has received, so that a restart does not lose it.
    pub(crate) fn resolve_tentative(&mut self, id: TransactionId, effects: &mut impl Effects) {
        let Some(transaction) = self.get_transaction(id) else { return };
        match (&transaction.phase, transaction.proof) {
            (Phase::Prepared { .. }, Proof::Awaited) => {
                record_mark("unproven_record_refused");
                self.abort_unproven(id, effects);
            }
            (Phase::Prepared { .. }, Proof::Received) => {
                self.log_record(EngineRecord::Proven { id }, effects)
            }
            _ => {}
        }
    }

    /// Answers a query about a transaction that this shard has forgotten. A deposed coordinator
    /// never answers for its successor's: their numbers are above those in its durable log.
    pub(crate) fn report_forgotten(
        &mut self,
        proposer: ShardId,
        id: TransactionId,
        effects: &mut impl Effects,
    ) {
        if id.coordinator != self.shard || id.sequence < self.next_sequence {
            let message = EngineMessage::Forgotten { id };
            effects.send_engine_message(proposer.into(), message, SendPolicy::AfterSync);
        }
    }

    /// A transaction that lacks an outcome here is not settled, so its coordinator has lost it.
    pub(crate) fn handle_forgotten(&mut self, id: TransactionId, effects: &mut impl Effects) {
        if self.abort_unproven(id, effects) {
            record_mark("orphan_aborted_on_reply");
        }
    }

    /// Like [`Self::handle_forgotten`], for each transaction that `announcement` covers.
    pub(crate) fn abort_covered_orphans(
        &mut self,
        coordinator: ShardId,
        announcement: &SettledRange,
        effects: &mut impl Effects,
    ) {
        let transactions = self.tables[coordinator.to_index()].transactions.iter();
        let orphans = transactions.filter(|&(&sequence, transaction)| {
            transaction.proof.is_missing() && announcement.covers(sequence)
        });
        for sequence in Vec::from_iter(orphans.map(|(&sequence, _)| sequence)) {
            if self.abort_unproven(TransactionId { coordinator, sequence }, effects) {
                record_mark("orphan_aborted_by_watermark");
            }
        }
    }

    /// Aborts `id` if it is prepared and has no proof, and returns whether it was.
    fn abort_unproven(&mut self, id: TransactionId, effects: &mut impl Effects) -> bool {
        let transaction = self.get_transaction(id).filter(|it| it.proof.is_missing());
        let Some(transaction) = transaction else { return false };
        let Phase::Prepared { header, .. } = transaction.phase else { return false };
        transaction.proof = Proof::Abandoned;
        self.log_refusal(id, effects);
        let peers = (header.participants & self.reachable) - self.shard.into();
        let message = EngineMessage::Outcome { id, outcome: Outcome::Abort };
        effects.send_engine_message(peers, message, SendPolicy::AfterSync);
        true
    }
}

/// A deposed leader's log never becomes durable again, so these tests deliver no held message.
#[cfg(test)]
mod tests {
    use varve_proto::ShardSet;

    use super::*;
    use crate::{Ballot, EngineSettings};

    const ID: TransactionId = TransactionId { coordinator: ShardId(0), sequence: 7 };

    #[derive(Default)]
    struct Outputs {
        records: Vec<EngineRecord>,
        messages: Vec<(EngineMessage, SendPolicy)>,
    }

    impl Effects for Outputs {
        fn append_engine_record(&mut self, record: EngineRecord) {
            self.records.push(record);
        }

        fn send_engine_message(&mut self, _: ShardSet, message: EngineMessage, policy: SendPolicy) {
            self.messages.push((message, policy));
        }
    }

    fn send_query(engine: &mut Engine<()>) -> Outputs {
        let ballot = Ballot { round: 1, shard: ShardId(2), incarnation: 1 };
        let mut outputs = Outputs::default();
        engine.handle_query(ShardId(2), ID, ballot, false, &mut outputs);
        outputs
    }

    fn create_participant() -> Engine<()> {
        let mut engine = Engine::new(ShardId(1), EngineSettings::default());
        engine.mark_tentative(ID, &mut Outputs::default());
        let header = Header { id: ID, participants: ShardSet::from_count(3), witness: None };
        engine.add_prepared(header, (), &mut Outputs::default());
        engine
    }

    #[test]
    fn coordinator_reports_as_forgotten_only_numbers_that_its_durable_log_has_passed() {
        let mut engine = Engine::new(ID.coordinator, EngineSettings::default());
        engine.apply_record(&EngineRecord::NextSequence(ID.sequence));
        assert_eq!(send_query(&mut engine).messages, []);
        engine.consume_id(ID);
        let outputs = send_query(&mut engine);
        assert_eq!(outputs.records, []);
        assert_eq!(
            outputs.messages,
            [(EngineMessage::Forgotten { id: ID }, SendPolicy::AfterSync)]
        );
    }

    #[test]
    fn refusal_of_a_deposed_leader_has_no_effect() {
        let mut engine = create_participant();
        let mut outputs = send_query(&mut engine);
        assert_eq!(outputs.records, [EngineRecord::Outcome { id: ID, outcome: Outcome::Abort }]);
        engine.handle_proof(ID, &mut outputs);
        assert!(outputs.messages.iter().all(|(_, policy)| *policy == SendPolicy::AfterSync));
        engine.handle_outcome(ID.coordinator, ID, Outcome::Commit, &mut outputs);
        assert_eq!(engine.get_conflicting_outcome(), None);
    }

    #[test]
    fn proof_is_logged_before_a_promise() {
        let mut engine = create_participant();
        engine.handle_proof(ID, &mut Outputs::default());
        let outputs = send_query(&mut engine);
        assert_eq!(outputs.records[0], EngineRecord::Proven { id: ID });
        assert!(matches!(outputs.messages[0].0, EngineMessage::Promise { is_proven: true, .. }));
    }
}
