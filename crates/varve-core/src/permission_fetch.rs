//! A mount follows each lookup of a directory with a read of its permissions. The entry's shard
//! saves that request: it gets the grant from one of the stripes, in a frame that peers share.

use std::time::Duration;

use varve_namespace::ReadError;
use varve_proto::{
    ClientId, DirectoryHandle, LeaseScope, LeaseUpdate, Node, Query, QueryOutput, ShardId,
    ShardMessage,
};
use varve_txn::coverage::record_mark;
use varve_txn::{SendPolicy, WaiterId};

use crate::PeerMessage;
use crate::context::Context;
use crate::lease::GrantBuilder;
use crate::query::{Origin, QueryTask};
use crate::task::Task;

/// The lookup does not depend on the stripe's shard, so it then goes on without the grant.
const FETCH_TIMEOUT: Duration = Duration::from_millis(20);

/// A lookup that has found `directory`, and waits for the grant of its inode.
pub(crate) struct PermissionFetch {
    pub(crate) task: QueryTask,
    pub(crate) directory: DirectoryHandle,
    /// That of the entry's read.
    pub(crate) policy: SendPolicy,
}

impl PermissionFetch {
    /// Answers the lookup, at once if no peer has to grant anything.
    pub(crate) fn start_fetch(self, context: &mut Context) {
        let Some((peer, client)) = self.find_peer_and_client(context) else {
            return self.answer_lookup(context);
        };
        let directory = self.directory;
        let deadline = context.now.monotonic + FETCH_TIMEOUT;
        let tag = context.tasks.suspend_task(Task::PermissionFetch(Box::new(self)), deadline).0;
        let request = PeerMessage::PermissionRequest { tag, directory, client };
        context.outbox.send_to_peers(peer, &request, SendPolicy::Immediate);
    }

    fn find_peer_and_client(&self, context: &Context) -> Option<(ShardId, ClientId)> {
        let Query::Lookup { stats_file: true, .. } = self.task.query else { return None };
        let Origin::Client { connection, lease_scope: Some(_), .. } = self.task.origin else {
            return None;
        };
        let stripes = self.directory.shards & context.membership.get_reachable();
        let peer = stripes.get_first().filter(|_| !stripes.contains(context.id))?;
        Some((peer, context.leases.find_client(connection)?))
    }

    pub(crate) fn answer_lookup(self, context: &mut Context) {
        let output = QueryOutput::Entry { node: Node::Directory(self.directory), lease: None };
        self.task.send_result(context, Ok(output), self.policy);
    }
}

/// `PeerMessage::PermissionRequest` from `peer`, on the shard of a stripe.
pub(crate) struct PermissionGrant {
    pub(crate) peer: ShardId,
    pub(crate) tag: u64,
    pub(crate) directory: DirectoryHandle,
    pub(crate) client: ClientId,
}

impl PermissionGrant {
    pub(crate) fn send_grant(self, context: &mut Context) {
        let Self { peer, tag, directory, client } = self;
        if let Err(ReadError::Miss(key)) = context.database.namespace.get_stripe(&directory) {
            return context.wait_for_load(Task::PermissionGrant(Box::new(self)), key);
        }
        let builder = GrantBuilder::for_client(context, client, LeaseScope::Directories);
        let grant = builder.map(|mut builder| {
            builder.add_query(&Query::GetPermissions { node: Node::Directory(directory) });
            builder.into_update()
        });
        let (update, policy) = grant.unzip();
        let response = PeerMessage::PermissionResponse { tag, update };
        context.outbox.send_to_peers(peer, &response, policy.unwrap_or(SendPolicy::Immediate));
    }
}

pub(crate) fn handle_permission_response(
    context: &mut Context,
    waiter: WaiterId,
    update: Option<LeaseUpdate>,
) {
    let task = context.tasks.take_task(waiter, |task| matches!(task, Task::PermissionFetch(_)));
    let Some(Task::PermissionFetch(fetch)) = task else { return };
    if let (Origin::Client { connection, tag, .. }, Some(update)) = (fetch.task.origin, update) {
        record_mark("permissions_relayed");
        let message = ShardMessage::Leased { tag: Some(tag), update };
        context.outbox.send_to_client(connection, &message, SendPolicy::Immediate);
    }
    fetch.answer_lookup(context);
}
