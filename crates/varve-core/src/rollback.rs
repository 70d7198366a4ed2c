//! The outcomes of the transactions that are in doubt in a copy which lacks durable records.
//!
//! Such a copy may have lost its votes and promises, so it cannot take part in their recovery. Before it
//! restarts, `varve recover` asks the other participants, whether they serve or are copies themselves.
//!
//! | The first of these that holds | Outcome |
//! |---|---|
//! | A serving shard has the record without an outcome | The copy abstains after its restart, and the other acceptors then decide |
//! | A serving shard, or else a copy, has the outcome | That one. It always does if the copy is complete and a participant serves |
//! | A participant has forgotten the outcome, and has a result that only this operation produces | Commit |
//! | A participant has never seen the transaction, has no copy, or lacks one of its results | Abort |
//! | All have the record without an outcome | Commit, which a client may have been told |
//! | The other participants' keys agree with the transaction | Commit, unless that could remove a file's last link in a copy |
//! | Otherwise | Abort |

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use varve_namespace::{Action, Effect, StoreReader};
use varve_proto::codec::{DecodeError, append_encoded, decode_next, decode_value, encode_value};
use varve_proto::{ShardId, ShardSet, TransactionId};
use varve_txn::{Header, Outcome, TransactionState};

use crate::{Replacement, Replay, TransactionRecord};

/// The arguments of [`crate::ShardStateMachine::log_rollback`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Rollback {
    pub replacement: Replacement,
    /// The shards that restart from incomplete copies or empty. Their other copies are refused.
    pub fenced_shards: ShardSet,
    /// Before format 6, it is empty.
    pub outcomes: RollbackOutcomes,
}

/// The copy's transactions without an outcome that are in neither collection abort.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollbackOutcomes {
    pub committed_ids: BTreeSet<TransactionId>,
    /// Those that a serving shard has prepared and not decided.
    pub undecided_headers: Vec<Header>,
}

impl RollbackOutcomes {
    /// Omits the transactions of which `shard` is no acceptor.
    pub fn select_for_shard(
        shard: ShardId,
        decisions: &[(TransactionRecord, RollbackDecision)],
    ) -> Self {
        let mut outcomes = Self::default();
        for (TransactionRecord { header, .. }, decision) in decisions {
            if decision.is_undecided && header.get_queried_shards().contains(shard) {
                outcomes.undecided_headers.push(*header);
            } else if decision.is_committed && header.participants.contains(shard) {
                outcomes.committed_ids.insert(header.id);
            }
        }
        outcomes
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RollbackDecision {
    /// A serving shard has the record without an outcome, so `is_committed` is only a prediction.
    pub is_undecided: bool,
    pub is_committed: bool,
}

impl Rollback {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode_value(&(self.replacement, self.fenced_shards));
        if self.outcomes != RollbackOutcomes::default() {
            append_encoded(&self.outcomes, &mut bytes);
        }
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let (replacement, fenced_shards) = decode_next(&mut bytes)?;
        let outcomes = if bytes.is_empty() { Default::default() } else { decode_value(bytes)? };
        Ok(Self { replacement, fenced_shards, outcomes })
    }
}

/// What one participant knows of a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    Unseen,
    Prepared,
    Decided(Outcome),
    Forgotten(Effect),
}

impl Replay {
    /// Returns the transactions without an outcome, in the order of their IDs.
    pub fn list_in_doubt(&self) -> Vec<TransactionRecord> {
        let prepared = self.context.database.engine.iterate_prepared();
        let mut records = Vec::from_iter(prepared.map(|prepared| prepared.record.clone()));
        records.sort_by_key(|record| record.header.id);
        records
    }

    /// Returns the shards that have served beside this one.
    pub fn list_seen_peers(&self) -> ShardSet {
        let incarnations = self.context.membership.get_incarnations();
        let shards = ShardSet::from_count(incarnations.get_seen_shard_count());
        shards.iter().filter(|peer| incarnations.get_peer_version(*peer).is_some()).collect()
    }

    /// An unreadable key shows nothing.
    pub fn find_evidence(
        &mut self,
        record: &TransactionRecord,
        store: &dyn StoreReader,
    ) -> Evidence {
        let (shard, database) = (self.context.id, &mut self.context.database);
        let find_effect = |action| loop {
            match database.namespace.find_effect(action, record.time) {
                Ok(effect) => return effect,
                Err(key) if database.namespace.load_key(&key, store).is_ok() => {}
                Err(_) => return Effect::Unknown,
            }
        };
        match database.engine.get_state(record.header.id) {
            TransactionState::Unseen => Evidence::Unseen,
            TransactionState::Prepared => Evidence::Prepared,
            TransactionState::Decided(outcome) => Evidence::Decided(outcome),
            TransactionState::Forgotten => {
                let effects = record.iterate_updates(shard).map(find_effect);
                Evidence::Forgotten(effects.max().unwrap_or(Effect::Unknown))
            }
        }
    }
}

impl TransactionRecord {
    /// `evidence` is from each participant that serves or has a copy, and `down_shards` do not serve.
    pub fn decide_rollback(
        &self,
        evidence: &[(ShardId, Evidence)],
        down_shards: ShardSet,
    ) -> RollbackDecision {
        let is_undecided = |&(shard, evidence): &(ShardId, Evidence)| {
            evidence == Evidence::Prepared && !down_shards.contains(shard)
        };
        RollbackDecision {
            is_undecided: evidence.iter().any(is_undecided),
            is_committed: self.is_committed(evidence, down_shards),
        }
    }

    fn is_committed(&self, evidence: &[(ShardId, Evidence)], down_shards: ShardSet) -> bool {
        let outcomes = evidence.iter().filter_map(|(shard, evidence)| match evidence {
            Evidence::Decided(outcome) => {
                Some((!down_shards.contains(*shard), *outcome == Outcome::Commit))
            }
            _ => None,
        });
        if let Some((_, is_committed)) = outcomes.max() {
            return is_committed;
        }
        let effects = evidence.iter().filter_map(|(_, evidence)| match evidence {
            Evidence::Unseen => Some(Effect::Absent),
            Evidence::Forgotten(effect) => Some(*effect),
            Evidence::Prepared | Evidence::Decided(_) => None,
        });
        let drops_link = |shard| {
            self.iterate_updates(shard).any(|action| matches!(action, Action::DropLink { .. }))
        };
        match effects.max() {
            Some(Effect::Present) => true,
            _ if evidence.len() < self.header.participants.len() => false,
            None => true,
            Some(Effect::Plausible) => !down_shards.iter().any(drops_link),
            Some(Effect::Unknown | Effect::Absent) => false,
        }
    }
}
