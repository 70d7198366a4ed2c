//! Renewals that travel between a client and their source server through another server.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use varve_proto::{MetadataServerId, RelayRequest, RelayedRenewal};

use super::socket::ClientSocket;
use crate::context::Context;
use crate::led_shards::LedShards;
use crate::{HostMessage, SocketId};

/// A server that has been unresponsive for longer gets no request, so that none accumulate for it.
const MAX_SOURCE_UNRESPONSIVE_TIME: Duration = Duration::from_millis(500);

/// `relay_socket` and `source_socket` are the client's connections to the two servers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum RelayMessage {
    Request { relay_socket: u64, source_socket: u64, send_nanoseconds: u64 },
    Response { relay_socket: u64, renewal: RelayedRenewal },
}

pub(super) fn forward_request(socket: SocketId, request: RelayRequest, context: &mut Context) {
    let RelayRequest { send_nanoseconds, sources } = request;
    for (source, source_socket) in sources.into_iter().take(context.config.server_count) {
        if source.to_index() < context.config.server_count
            && context.logs.replicator.get_unresponsive_time(source) < MAX_SOURCE_UNRESPONSIVE_TIME
        {
            let request =
                RelayMessage::Request { relay_socket: socket.0, source_socket, send_nanoseconds };
            HostMessage::Relay(request).send_to(source, &mut context.queues);
        }
    }
}

pub(super) fn handle_message(
    peer: MetadataServerId,
    message: RelayMessage,
    sockets: &mut FxHashMap<SocketId, ClientSocket>,
    shards: &LedShards,
    context: &mut Context,
) {
    match message {
        // After a restart, `source_socket` may be another client's, whose attachments the requesting
        // client ignores. The response uses the request's connection, so `relay_socket` is current.
        RelayMessage::Request { relay_socket, source_socket, send_nanoseconds } => {
            let Some(client) = sockets.get(&SocketId(source_socket)) else { return };
            let timers = client.renew_timers(context.now, shards, context.now);
            let timers = timers.filter_map(|(shard, timer)| Some((shard, timer?))).collect();
            let renewal = RelayedRenewal { send_nanoseconds, timers };
            HostMessage::Relay(RelayMessage::Response { relay_socket, renewal })
                .send_to(peer, &mut context.queues);
        }
        RelayMessage::Response { relay_socket, renewal } => {
            if let Some(client) = sockets.get_mut(&SocketId(relay_socket)) {
                varve_txn::coverage::record_mark("renewal_relayed_by_host");
                client.relayed_renewals.retain(|(source, _)| *source != peer);
                client.relayed_renewals.push((peer, renewal));
            }
        }
    }
}
