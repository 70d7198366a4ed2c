//! Recovery as an acceptor. Every answer waits for the log, because it is a promise.

use varve_proto::{ShardId, TransactionId};

use crate::coverage::record_mark;
use crate::engine::Phase;
use crate::{Ballot, Effects, Engine, EngineMessage, EngineRecord, Outcome, SendPolicy};

impl<P> Engine<P> {
    pub(crate) fn handle_query(
        &mut self,
        sender: ShardId,
        id: TransactionId,
        ballot: Ballot,
        is_witness: bool,
        effects: &mut impl Effects,
    ) {
        if self.is_forgotten(id) {
            self.report_forgotten(sender, id, effects);
            return record_mark("covered_query");
        }
        if self.report_abstention(sender, id, effects) {
            return;
        }
        self.resolve_tentative(id, effects);
        if !is_witness && self.is_vote_open(id) {
            record_mark("aborted_on_query");
            self.log_refusal(id, effects);
        }
        self.schedule_tick();
        let reply = self.check_ballot(id, ballot).unwrap_or_else(|| {
            if self.get_promised_ballot(id) < ballot {
                record_mark(if is_witness { "witness_promised" } else { "participant_promised" });
                self.log_record(EngineRecord::Promised { id, ballot }, effects);
                self.defer_to_proposer(id, ballot);
            }
            let transaction = self.get_or_create_transaction(id);
            let accepted = transaction.recovery.as_ref().and_then(|state| state.accepted);
            let is_prepared = matches!(transaction.phase, Phase::Prepared { .. });
            EngineMessage::Promise {
                id,
                ballot,
                accepted,
                is_unacknowledged: transaction.is_created_here,
                is_proven: is_prepared && !transaction.proof.is_missing(),
            }
        });
        effects.send_engine_message(sender.into(), reply, SendPolicy::AfterSync);
    }

    pub(crate) fn handle_accept(
        &mut self,
        sender: ShardId,
        id: TransactionId,
        ballot: Ballot,
        outcome: Outcome,
        effects: &mut impl Effects,
    ) {
        if self.is_forgotten(id) {
            return record_mark("covered_accept");
        }
        if self.report_abstention(sender, id, effects) {
            return;
        }
        self.schedule_tick();
        let reply = self.check_ballot(id, ballot).unwrap_or_else(|| {
            self.log_record(EngineRecord::Accepted { id, ballot, outcome }, effects);
            EngineMessage::Accepted { id, ballot }
        });
        effects.send_engine_message(sender.into(), reply, SendPolicy::AfterSync);
    }

    /// Returns whether this shard abstains.
    fn report_abstention(
        &mut self,
        proposer: ShardId,
        id: TransactionId,
        effects: &mut impl Effects,
    ) -> bool {
        let recovery = self.get_transaction(id).and_then(|it| it.recovery.as_ref());
        let Some(recovery) = recovery.filter(|it| it.is_abstaining) else { return false };
        let message = EngineMessage::Abstained { id, lacks_record: recovery.lacks_record };
        effects.send_engine_message(proposer.into(), message, SendPolicy::AfterSync);
        true
    }

    fn get_promised_ballot(&mut self, id: TransactionId) -> Ballot {
        let recovery =
            self.get_transaction(id).and_then(|transaction| transaction.recovery.as_ref());
        recovery.map_or_else(Ballot::default, |state| state.promised)
    }

    /// Returns the answer to `ballot` if the outcome is known or a higher ballot was promised.
    fn check_ballot(&mut self, id: TransactionId, ballot: Ballot) -> Option<EngineMessage> {
        if let Phase::Decided(outcome) = self.get_transaction(id)?.phase {
            record_mark("outcome_reported");
            return Some(EngineMessage::Outcome { id, outcome });
        }
        let promised = self.get_promised_ballot(id);
        (promised > ballot).then_some(EngineMessage::Rejected { id, promised })
    }
}
