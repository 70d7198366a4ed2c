//! The subscribers' claims to execute or to write a file.

use std::collections::BTreeSet;

use varve_proto::{ClaimAction, ClientId, Errno, FileClaim, InodeId, QueryOutput};

use super::{PublicationKind, Subscriptions};
use crate::context::Context;
use crate::query::Origin;
use crate::recall::is_holder_alive;

fn list_conflicting_holders(
    context: &Context,
    (inode, holder): (InodeId, ClientId),
    claim: FileClaim,
) -> impl Iterator<Item = ClientId> {
    let holders = context.subscription_log.list_claim_holders(inode, claim.get_conflicting_claim());
    holders.filter(move |other| *other != holder && is_holder_alive(context, *other))
}

fn check_conflicts(
    context: &Context,
    key: (InodeId, ClientId),
    claim: FileClaim,
) -> Result<(), Errno> {
    list_conflicting_holders(context, key, claim).next().map_or(Ok(()), |_| Err(Errno::ETXTBSY))
}

impl Subscriptions {
    /// Runs `FileHold::Claim`. Returns `None` if a publication answers it.
    pub(crate) fn run_claim_action(
        &mut self,
        context: &mut Context,
        origin: Origin,
        key @ (inode, holder): (InodeId, ClientId),
        claim: FileClaim,
        action: ClaimAction,
    ) -> Result<Option<QueryOutput>, Errno> {
        match action {
            ClaimAction::Test => check_conflicts(context, key, claim)?,
            // The client has learned of the version before this shard. Its next renewal stores the claim.
            ClaimAction::Acquire { .. } if context.active_version < 6 => {}
            ClaimAction::Acquire { sequence } => {
                self.add_subscriptions(context, holder, sequence, &[inode]);
                // A holder that has been unresponsive for the term may find both kinds stored.
                if self.accept_claim_sequence(key, sequence)
                    && !context.subscription_log.has_claim(key, claim)
                {
                    check_conflicts(context, key, claim)?;
                    context.subscription_log.append_claim(&mut context.outbox, key, claim, true);
                }
            }
            ClaimAction::Release { sequence } => {
                if self.accept_claim_sequence(key, sequence)
                    && context.subscription_log.has_claim(key, claim)
                {
                    context.subscription_log.append_claim(&mut context.outbox, key, claim, false);
                }
            }
            ClaimAction::Recall { pending_tag } => {
                let kind = PublicationKind::Recall(claim);
                if !self.continue_publication(context, origin, key, kind, pending_tag) {
                    self.recall_claims(context, origin, key, claim);
                }
                return Ok(None);
            }
        }
        Ok(Some(QueryOutput::Done))
    }

    /// Returns false if the query of `sequence` is outdated, or has no subscription.
    fn accept_claim_sequence(&mut self, key: (InodeId, ClientId), sequence: u64) -> bool {
        let subscriber = self.subscribers.get_mut(&key).filter(|it| it.claim_sequence <= sequence);
        subscriber.map(|subscriber| subscriber.claim_sequence = sequence).is_some()
    }

    fn recall_claims(
        &mut self,
        context: &mut Context,
        origin: Origin,
        key @ (inode, _): (InodeId, ClientId),
        claim: FileClaim,
    ) {
        let tag = context.tasks.allocate_id().0;
        let holders = BTreeSet::from_iter(list_conflicting_holders(context, key, claim));
        for &holder in &holders {
            if let Some(subscriber) = self.subscribers.get_mut(&(inode, holder)) {
                subscriber.require_confirmation(context, tag, None);
                subscriber.send_due_notice(context, (inode, holder));
            }
        }
        self.start_publication(context, origin, key, PublicationKind::Recall(claim), tag, holders);
    }
}
