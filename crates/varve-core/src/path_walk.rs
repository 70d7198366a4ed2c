//! Follows the [`PathHint`] of a lookup from shard to shard, and collects the grants that the client's
//! next reads need.
//!
//! Each step grants the keys of one read, sends that grant to the lookup's shard, and passes the rest of
//! the hint to the shard of the next read. The lookup's shard relays all grants with its reply.
//!
//! No step produces a result. The client answers its next reads from these leases, or sends them, so a
//! walk is right if each grant is right by itself. That is so on any route: a grant is recorded where
//! its key is, is numbered with that shard's revocations, names the client's attachment to that
//! incarnation, and has a term that starts at the request's send time and ends within the leader lease.
//!
//! A step waits for no lock and no peer. The walk ends at a name that is absent, is no directory or
//! cannot be granted, in a directory that the caller may not search, and before a shard that is
//! unreachable or to which the client is not attached.

use serde::{Deserialize, Serialize};
use varve_namespace::ReadError;
use varve_proto::{
    ClientId, Credentials, LastRead, LayoutKind, LeaseScope, MAX_HINT_NAME_COUNT, Node, PathHint,
    Query, ShardId, ShardSet,
};
use varve_txn::SendPolicy;
use varve_txn::coverage::record_mark;

use crate::context::Context;
use crate::lease::{EncodedLeaseUpdate, GrantBuilder};
use crate::task::Task;
use crate::{PeerMessage, ProtocolError};

/// The reads that remain of a walk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WalkPlan {
    pub(crate) hint: PathHint,
    pub(crate) scope: LeaseScope,
    /// The shards to which the client is attached, and that answer it.
    shards: ShardSet,
}

impl WalkPlan {
    pub(crate) fn new(
        hint: PathHint,
        scope: LeaseScope,
        shards: ShardSet,
    ) -> Result<Self, ProtocolError> {
        let (value, limit) = (hint.names.len(), MAX_HINT_NAME_COUNT);
        if value > limit {
            let name = "the name count of a path hint";
            return Err(ProtocolError::LimitExceeded { name, value, limit });
        }
        Ok(Self { hint, scope, shards })
    }

    /// Returns the client's next read once it has reached `node`, unless no grant can save it.
    fn find_query(&self, node: Node) -> Option<Query> {
        let grants_attributes = self.scope == LeaseScope::All;
        match (node, &self.hint.names[..], self.hint.last_read) {
            (Node::File(_), [], LastRead::Entry) => None,
            (Node::File(_), ..) => grants_attributes.then_some(Query::GetAttributes { node }),
            (_, [_], LastRead::Attributes) if !grants_attributes => None,
            (Node::Directory(parent), [name, ..], _) => Some(Query::Lookup {
                parent,
                name: name.clone(),
                requests_lease: true,
                stats_file: false,
            }),
            (_, [], LastRead::Entry) => None,
            (_, [], LastRead::Permissions) => Some(Query::GetPermissions { node }),
            (Node::Directory(directory), [], LastRead::Attributes | LastRead::AllAttributes) => {
                (directory.get_layout_kind() == LayoutKind::Single)
                    .then_some(Query::GetAttributes { node })
            }
        }
    }

    /// Returns the shard of the step at `node`, if there is one.
    pub(crate) fn find_shard(&self, context: &Context, node: Node) -> Option<ShardId> {
        let shards =
            self.find_query(node)?.get_shards() & self.shards & context.membership.get_reachable();
        if shards.contains(context.id) { Some(context.id) } else { shards.get_first() }
    }
}

/// Asks for the grants of the read that `plan` has at `node`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalkStep {
    /// The shard that has the lookup, which waits under `tag`.
    pub(crate) origin: ShardId,
    pub(crate) tag: u64,
    /// 1 for the first step.
    pub(crate) number: u8,
    pub(crate) client: ClientId,
    /// With root squash applied.
    pub(crate) caller: Credentials,
    pub(crate) node: Node,
    pub(crate) plan: WalkPlan,
}

impl WalkStep {
    pub(crate) fn run_step(mut self: Box<Self>, context: &mut Context) {
        let query = self.plan.find_query(self.node);
        let namespace = &mut context.database.namespace;
        let result = match (&query, self.node) {
            (Some(Query::Lookup { parent, name, .. }), _) => {
                namespace.find_entry(&self.caller, parent, name).map(|(child, _)| child)
            }
            (_, Node::Directory(directory)) => namespace.get_stripe(&directory).map(|_| None),
            (_, Node::File(file)) => namespace.get_inode(file).map(|_| None),
        };
        if let Err(ReadError::Miss(key)) = result {
            return context.wait_for_load(Task::WalkStep(self), key);
        }
        let (mut child, mut grant) = (None, None);
        if let Some(query) = query
            && let Some(mut builder) =
                GrantBuilder::for_client(context, self.client, self.plan.scope)
        {
            if let Ok(found) = result {
                builder.add_query(&query);
                child = found.filter(|_| builder.has_lookup_grants(&query));
            }
            if let Query::Lookup { parent, .. } = query {
                if self.plan.hint.last_read == LastRead::AllAttributes
                    && parent.get_layout_kind() == LayoutKind::Single
                {
                    builder.add_current_stripe(&parent);
                }
                // A mount checks these before it looks the name up.
                builder.add_query(&Query::GetPermissions { node: self.node });
            }
            let (update, policy) = builder.into_update();
            grant = Some((EncodedLeaseUpdate::new(&update), policy));
        }
        let (update, policy) = grant.unzip();
        let (origin, tag, number) = (self.origin, self.tag, self.number);
        let next_shard = child.and_then(|child| {
            self.plan.hint.names.remove(0);
            (self.node, self.number) = (child, number + 1);
            self.plan.find_shard(context, child)
        });
        let step_count = next_shard.is_none().then_some(number);
        let response = PeerMessage::WalkResponse { tag, step_count, update };
        context.outbox.send_to_peers(origin, &response, policy.unwrap_or(SendPolicy::Immediate));
        if let Some(shard) = next_shard {
            record_mark("walk_forwarded");
            let request = PeerMessage::WalkRequest(self);
            context.outbox.send_to_peers(shard, &request, SendPolicy::Immediate);
        }
    }
}
