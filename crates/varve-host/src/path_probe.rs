//! Makes a link that loses only large packets fail completely, so that it counts as a partition.
//!
//! Such a link stalls commits, but carries heartbeats. TCP delivers no heartbeat before the padding
//! that precedes it. Each connection starts with padding, and so stalls too while the fault lasts.
//!
//! A server tests all its links at once when a connection stalls or ends although its peer runs, and
//! when clients cannot reach it. If it lost them one at a time, it would remove healthy followers.

use varve_proto::{MetadataServerId, MetadataServerSet, MonotonicTime, PeerTraffic};

use crate::context::Context;
use crate::{Endpoint, HostMessage};

/// Clients' reports cause one test of the links in this many lease terms.
const TEST_INTERVAL_TERM_COUNT: u32 = 10;
/// The same for stalled connections.
const STALL_TEST_INTERVAL_TERM_COUNT: u32 = 2;

#[derive(Default)]
pub(crate) struct PathProbe {
    /// The peers whose `Control` connection has outlasted another.
    suspect_peers: MetadataServerSet,
    next_test_time: MonotonicTime,
    next_stall_test_time: MonotonicTime,
}

/// Small frames on either connection count as contact, so both must stall for a failover.
pub(crate) fn test_outbound_link(peer: MetadataServerId, context: &mut Context) {
    send_padding(peer, PeerTraffic::Control, context);
    if context.logs.replicator.get_map().replica_count > 1 {
        send_padding(peer, PeerTraffic::Commit, context);
    }
}

/// Tests both directions of the links to all peers.
fn test_all_links(context: &mut Context) {
    for server in MetadataServerSet::from_count(context.config.server_count).iter() {
        HostMessage::PaddingRequest.send_to(server, &mut context.queues);
        test_outbound_link(server, context);
    }
}

/// Without replicas, no other server could take the shards.
fn start_due_test(next_test_time: &mut MonotonicTime, term_count: u32, context: &mut Context) {
    if context.now >= *next_test_time && context.logs.replicator.get_map().replica_count > 1 {
        *next_test_time = context.now + context.config.settings.replication.lease_term * term_count;
        test_all_links(context);
    }
}

pub(crate) fn send_padding(peer: MetadataServerId, traffic: PeerTraffic, context: &mut Context) {
    let padding = vec![0; context.config.settings.path_probe_bytes];
    HostMessage::Padding(&padding).send_on(Endpoint::Peer(peer, traffic), &mut context.queues);
}

impl PathProbe {
    pub(crate) fn handle_disconnection(&mut self, peer: MetadataServerId, context: &Context) {
        if !context.queues.is_open(Endpoint::Peer(peer, PeerTraffic::Control)) {
            self.suspect_peers.remove(peer);
        } else {
            self.suspect_peers.insert(peer);
        }
    }

    /// Tests the links to all peers, because a client's requests do not arrive.
    pub(crate) fn handle_client_report(&mut self, context: &mut Context) {
        start_due_test(&mut self.next_test_time, TEST_INTERVAL_TERM_COUNT, context);
    }

    /// Tests the links to all peers before this server removes a follower. If the fault is its own,
    /// it could otherwise remove the only member that can take over.
    pub(crate) fn handle_stalled_connection(&mut self, context: &mut Context) {
        start_due_test(&mut self.next_stall_test_time, STALL_TEST_INTERVAL_TERM_COUNT, context);
    }

    /// If `peer` is suspect, tests the links to all peers, because the fault may be this server's.
    pub(crate) fn handle_heartbeat(&mut self, peer: MetadataServerId, context: &mut Context) {
        if self.suspect_peers.contains(peer) {
            self.suspect_peers = MetadataServerSet::EMPTY;
            test_all_links(context);
        }
    }
}
