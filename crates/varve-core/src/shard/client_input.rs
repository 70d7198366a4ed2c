//! Clients' messages: their checks, and whether a request starts or waits.

use varve_proto::codec::{DecodeError, decode_next, decode_value};
use varve_proto::{
    ChangeBody, ClientMessage, Credentials, LeaseRequest, LeaseScope, MAX_RENEWAL_INODE_COUNT,
    MetadataServerId, Query, QueryOutput, ShardMessage,
};
use varve_txn::SendPolicy;

use super::executor::Executor;
use crate::activity::ActivitySampler;
use crate::caller::CallerPolicy;
use crate::congestion::CongestionPause;
use crate::context::Context;
use crate::coordinator::ChangeRequest;
use crate::fair_queue::REQUEST_OVERHEAD_BYTES;
use crate::latency::RequestTimer;
use crate::lease::RestoreTask;
use crate::path_walk::WalkPlan;
use crate::query::Origin;
use crate::query_queue::{ClientQuery, QueryQueue};
use crate::session::check_request_id;
use crate::{ConnectionId, ProtocolError, Settings};

/// Bytes of log that may await fsync before the shard starts no new change.
const MAX_UNSYNCED_BYTES: u64 = 32 << 20;
/// It also stops when the changes that await a checkpoint reach this multiple of their limit.
const CHANGE_BACKLOG_FACTOR: u64 = 2;
/// At this multiple it starts no query either, because the keys that queries load take memory too.
const QUERY_BACKLOG_FACTOR: u64 = 6;

/// A `Query::GetStatus`, which only the whole state machine can answer.
pub(super) struct StatusRequest(pub(super) Origin);

pub(super) struct ClientRequest<'a> {
    pub(super) message: ClientMessage<'a>,
    /// Present exactly for a `ClientMessage::Change`.
    pub(super) change_body: Option<ChangeBody>,
}

impl<'a> ClientRequest<'a> {
    #[inline]
    pub(super) fn decode_next(frame: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let message = decode_next(frame)?;
        let change_body = match message {
            ClientMessage::Change { body, .. } => Some(decode_value(body)?),
            _ => None,
        };
        Ok(Self { message, change_body })
    }
}

pub(super) struct ClientInput {
    pub(super) queries: QueryQueue,
    pub(super) congestion_pause: CongestionPause,
    pub(super) callers: CallerPolicy,
    pub(super) activity: ActivitySampler,
    pub(super) preferred_leaders: Vec<MetadataServerId>,
}

impl ClientInput {
    pub(super) fn new(settings: &Settings) -> Self {
        Self {
            queries: QueryQueue::default(),
            congestion_pause: CongestionPause::new(settings.lease_term),
            callers: CallerPolicy::new(settings.root_squash),
            activity: ActivitySampler::new(),
            preferred_leaders: Vec::new(),
        }
    }

    #[inline]
    pub(super) fn handle_message(
        &mut self,
        context: &mut Context,
        executor: &mut Executor,
        connection: ConnectionId,
        ClientRequest { message, change_body }: ClientRequest<'_>,
    ) -> Result<Option<StatusRequest>, ProtocolError> {
        context.counters.client_request_count += 1;
        context.database.namespace.holds.record_contact(|| context.leases.find_client(connection));
        match message {
            ClientMessage::Change { tag, id, digest, body: encoded_body, lease } => {
                executor.reads.recalls.record_change(context, connection);
                let request = ChangeRequest {
                    connection,
                    tag,
                    id,
                    digest,
                    body: change_body.expect("`ClientRequest::decode_next` decodes the body"),
                    lease,
                    byte_count: REQUEST_OVERHEAD_BYTES + encoded_body.len(),
                };
                self.receive_change(context, executor, request)?
            }
            ClientMessage::Query { tag, credentials, query, lease } => {
                release_grants(context, lease.as_ref());
                let scope = lease.map(|lease| lease.scope);
                let (request, lease) =
                    ((credentials.into_owned(), query.into_owned()), (scope, None));
                return self.receive_query(context, executor, (connection, tag), request, lease);
            }
            ClientMessage::HintedQuery {
                tag,
                credentials,
                query,
                lease,
                hint,
                attached_shards,
            } => {
                release_grants(context, Some(&lease));
                let plan = WalkPlan::new(hint.into_owned(), lease.scope, attached_shards)?;
                let (request, lease) = (
                    (credentials.into_owned(), query.into_owned()),
                    (Some(lease.scope), Some(Box::new(plan))),
                );
                return self.receive_query(context, executor, (connection, tag), request, lease);
            }
            ClientMessage::OpenSession { tag } => {
                let session = executor.coordinator.sessions.open_session(context);
                let reply = ShardMessage::SessionOpened { tag, session };
                context.outbox.send_to_client(connection, &reply, SendPolicy::AfterSync);
            }
            ClientMessage::CloseSession { session } => {
                executor.coordinator.sessions.close_session(session, &mut context.outbox)
            }
            ClientMessage::Acknowledge { tag, id } => {
                executor.coordinator.sessions.acknowledge_request(id, &mut context.outbox)?;
                let reply = ShardMessage::Acknowledged { tag };
                context.outbox.send_to_client(connection, &reply, SendPolicy::AfterSync);
            }
            ClientMessage::Attach { client, generation, previous, name } => {
                if context.database.namespace.holds.is_evicted(client) {
                    return Err(ProtocolError::Evicted);
                }
                context.awaited_clients.record_name(client, name);
                if let Some(previous) = previous {
                    context.leases.release_attachment(previous, &mut context.tasks.woken);
                }
                if self.callers.is_squashing_root(connection) {
                    let message = ShardMessage::RootSquashed;
                    context.outbox.send_to_client(connection, &message, SendPolicy::Immediate);
                }
                crate::quota::announce_byte_limits(context, connection);
                context.leases.attach_client(
                    connection,
                    client,
                    generation,
                    &mut context.outbox,
                )?;
                crate::purge::request_report(context, connection)
            }
            ClientMessage::RestoreLeases { targets } => {
                let task = RestoreTask::new(context, connection, targets)?;
                if self.is_starting_queries(context, executor) {
                    task.send_grants(context);
                }
            }
            ClientMessage::ConfirmRevocation { sequence } => {
                context.leases.confirm_revocation(connection, sequence, &mut context.tasks.woken)
            }
            ClientMessage::ReleaseLeases => {
                if let Some(client) = context.leases.find_client(connection) {
                    context.database.namespace.holds.record_close(client);
                    crate::purge::record_close(context, client);
                }
                context.leases.release_all(connection, &mut context.tasks.woken);
                let reply = ShardMessage::LeasesReleased;
                context.outbox.send_to_client(connection, &reply, SendPolicy::Immediate);
            }
            ClientMessage::CloseListing { listing } => {
                executor.reads.listings.close_listing(context, &listing, 1)
            }
        }
        Ok(None)
    }

    #[inline]
    fn receive_change(
        &mut self,
        context: &mut Context,
        executor: &mut Executor,
        mut request: ChangeRequest,
    ) -> Result<(), ProtocolError> {
        release_grants(context, request.lease.as_ref());
        check_request_id(request.id)?;
        let body = &mut request.body;
        self.activity.count_change(&body.credentials, &body.change);
        self.callers.admit_caller(request.connection, &mut body.credentials)?;
        if body.change.get_coordinator() != context.id {
            return Err(ProtocolError::WrongShard(context.id));
        }
        executor.reads.subscriptions.prepare_change(context, &body.change);
        let is_paused = !self.is_starting_changes(context, executor);
        executor.coordinator.receive_change(context, request, is_paused);
        Ok(())
    }

    #[inline]
    fn receive_query(
        &mut self,
        context: &mut Context,
        executor: &mut Executor,
        (connection, tag): (ConnectionId, u64),
        (mut caller, query): (Credentials, Query),
        (lease_scope, walk_plan): (Option<LeaseScope>, Option<Box<WalkPlan>>),
    ) -> Result<Option<StatusRequest>, ProtocolError> {
        self.activity.count_query(&caller, &query);
        self.callers.admit_caller(connection, &mut caller)?;
        if !query.get_shards().contains(context.id) {
            return Err(ProtocolError::WrongShard(context.id));
        }
        if let Query::RenewOpenLeases { inodes, .. } | Query::SetSubscriptions { inodes, .. } =
            &query
            && inodes.len() > MAX_RENEWAL_INODE_COUNT
        {
            return Err(ProtocolError::LimitExceeded {
                name: "the inode count of a renewal",
                value: inodes.len(),
                limit: MAX_RENEWAL_INODE_COUNT,
            });
        }
        context.counters.query_count += 1;
        let now = context.now.monotonic;
        let origin = Origin::Client {
            connection,
            tag,
            timer: RequestTimer::from_query(&query, now),
            lease_scope,
        };
        let output = match query {
            Query::GetStatus { .. } => return Ok(Some(StatusRequest(origin))),
            Query::GetPreferredLeaders { .. } => {
                QueryOutput::Bytes(self.preferred_leaders.iter().map(|server| server.0).collect())
            }
            Query::GetActivity { .. } => {
                QueryOutput::Activity(Box::new(self.activity.get_activity(now)))
            }
            _ => {
                let (query, is_paused) = (
                    ClientQuery { origin, caller, query, walk_plan },
                    !self.is_starting_queries(context, executor),
                );
                if let Some(query) = self.queries.admit_query(context, query, is_paused) {
                    executor.start_query(context, query);
                }
                return Ok(None);
            }
        };
        origin.send_response(context, Ok(output), SendPolicy::Immediate);
        Ok(None)
    }

    #[inline]
    pub(super) fn is_starting_queries(&self, context: &Context, executor: &Executor) -> bool {
        context.membership.is_serving()
            && !self.congestion_pause.is_active(context.now.monotonic)
            && !executor.checkpointer.is_behind(context, QUERY_BACKLOG_FACTOR)
    }

    #[inline]
    pub(super) fn is_starting_changes(&self, context: &Context, executor: &Executor) -> bool {
        let outbox = &context.outbox;
        let unsynced_bytes = outbox.get_end_position().0 - outbox.get_durable_position().0;
        context.membership.is_serving()
            && !self.congestion_pause.is_active(context.now.monotonic)
            && unsynced_bytes < MAX_UNSYNCED_BYTES
            && !executor.checkpointer.is_behind(context, CHANGE_BACKLOG_FACTOR)
    }
}

#[inline]
fn release_grants(context: &mut Context, lease: Option<&LeaseRequest>) {
    context.leases.release_grants(lease.map_or(&[], |lease| &lease.released_grants));
}
