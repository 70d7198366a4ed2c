//! The messages with which reachable peers take part in transactions and reads.

use varve_proto::{Credentials, Query, ShardId, TransactionId};
use varve_txn::{EngineMessage, WaiterId};

use super::executor::Executor;
use crate::context::Context;
use crate::coordinator::{handle_lease_update, handle_refusal};
use crate::lease::EncodedLeaseUpdate;
use crate::participant::{ForwardedLeaseRequests, PrepareTask};
use crate::permission_fetch::{PermissionGrant, handle_permission_response};
use crate::query::{Origin, Reads, relay_attributes_grant};
use crate::query_queue::ClientQuery;
use crate::rank_update::RankCall;
use crate::snapshot::handle_snapshot_message;
use crate::stripe_read::grant_stripe;
use crate::task::Task;
use crate::{PeerMessage, ProtocolError};

#[derive(Default)]
pub(super) struct PeerInput {
    lease_requests: ForwardedLeaseRequests,
    pub(super) is_withholding_outcomes: bool,
}

impl PeerInput {
    #[inline]
    pub(super) fn handle_message(
        &mut self,
        context: &mut Context,
        executor: &mut Executor,
        peer: ShardId,
        message: PeerMessage,
        encoded_message: &[u8],
    ) -> Result<(), ProtocolError> {
        let is_tentative = matches!(message, PeerMessage::TentativePrepare(_));
        match message {
            PeerMessage::Handshake(_)
            | PeerMessage::SnapshotMarker { .. }
            | PeerMessage::StopNotice(_)
            | PeerMessage::DurableVersion(_)
            | PeerMessage::StopConfirmation { .. } => {
                unreachable!("`ShardStateMachine::handle_peer_message` handles these")
            }
            PeerMessage::Engine(_) | PeerMessage::Refusal { .. }
                if self.is_withholding_outcomes => {}
            PeerMessage::Prepare(record) | PeerMessage::TentativePrepare(record) => {
                let lease = self.lease_requests.take_request(record.header.id);
                let task = PrepareTask::new(context, peer, record, is_tentative, lease)?;
                task.attempt_prepare(context, &executor.checkpointer, Some(encoded_message));
            }
            PeerMessage::Engine(message) => {
                match message {
                    EngineMessage::Prepared { sequence } | EngineMessage::Appended { sequence } => {
                        executor.coordinator.record_vote(context, peer, sequence);
                    }
                    // A lost vote is not resent, and the outcome may wait for other servers. An
                    // answer in recovery therefore also frees the admission limit of `peer`.
                    EngineMessage::Promise { id, .. } | EngineMessage::Rejected { id, .. }
                        if id.coordinator == context.id =>
                    {
                        executor.coordinator.record_vote(context, peer, id.sequence);
                    }
                    _ => {}
                }
                context.database.engine.handle_message(peer, message, &mut context.outbox);
            }
            PeerMessage::Refusal { sequence, cause } => {
                executor.coordinator.record_vote(context, peer, sequence);
                let id = TransactionId { coordinator: context.id, sequence };
                handle_refusal(context, peer, id, cause);
            }
            PeerMessage::LeaseRequest(lease) => {
                self.lease_requests.receive_request(context, peer, lease)
            }
            PeerMessage::LeaseUpdate { sequence, update } => {
                let id = TransactionId { coordinator: context.id, sequence };
                handle_lease_update(context, id, update);
            }
            PeerMessage::PermissionRequest { tag, directory, client } => {
                PermissionGrant { peer, tag, directory, client }.send_grant(context)
            }
            PeerMessage::PermissionResponse { tag, update } => {
                let update = update.as_ref().map(EncodedLeaseUpdate::new);
                let timeout = &mut executor.reads.fetch_timeout;
                handle_permission_response(context, timeout, WaiterId(tag), Some(1), update)
            }
            PeerMessage::WalkRequest(step) => step.run_step(context),
            PeerMessage::WalkResponse { tag, step_count, update } => {
                let timeout = &mut executor.reads.fetch_timeout;
                handle_permission_response(context, timeout, WaiterId(tag), step_count, update)
            }
            PeerMessage::GrantStripe { directory, clients } => {
                grant_stripe(context, &directory, &clients)
            }
            PeerMessage::AttributesRequest { tag, node, lease_client } => {
                let origin = Origin::Peer { shard: peer, tag, lease_client };
                let (caller, query) = (Credentials::default(), Query::GetAttributes { node });
                executor
                    .reads
                    .start_query(context, ClientQuery { origin, caller, query, walk_plan: None });
            }
            PeerMessage::AttributesGrant { tag, update } => {
                relay_attributes_grant(context, WaiterId(tag), &update)
            }
            PeerMessage::AttributesResponse { tag, result } => {
                executor.reads.handle_attributes_response(context, peer, WaiterId(tag), result)
            }
            PeerMessage::StripeRequest { tag, request } => {
                let Reads { stripes, listings, .. } = &mut executor.reads;
                stripes.receive_stripe_request(context, listings, peer, tag, request);
            }
            PeerMessage::StripeResponse { tag, response } => executor
                .reads
                .directories
                .handle_stripe_response(context, peer, WaiterId(tag), response),
            PeerMessage::Snapshot(message) => handle_snapshot_message(context, peer, message),
            PeerMessage::Quota(message) => crate::quota::handle_message(context, peer, message),
            PeerMessage::Thaw { directory } => {
                executor.reads.stripes.thaw_stripe(context, directory)
            }
            PeerMessage::CloseListing { listing, reader_count } => {
                executor.reads.listings.close_listing(context, &listing, reader_count)
            }
            PeerMessage::RankRequest { tag, request } => {
                RankCall::new(context, peer, tag, request).run_call(context)
            }
            PeerMessage::RankResponse { tag, response } => {
                let is_expected = |task: &Task| matches!(task, Task::RankUpdate(_));
                if let Some(Task::RankUpdate(task)) =
                    context.tasks.take_task(WaiterId(tag), is_expected)
                {
                    task.handle_response(context, &mut executor.coordinator, response);
                } else {
                    context.membership.record_late_response(peer, context.now.monotonic);
                }
            }
        }
        Ok(())
    }
}
