//! Makes a link that loses only large packets fail completely, so that it counts as a partition.
//!
//! Such a link stalls commits, but carries heartbeats. TCP delivers no heartbeat before the padding
//! that precedes it. Each connection starts with padding, and so stalls too while the fault lasts.

use varve_proto::{MetadataServerId, MetadataServerSet, MonotonicTime, PeerTraffic};

use crate::context::Context;
use crate::{Endpoint, HostMessage};

/// Clients' reports cause one test of the links in this many lease terms.
const TEST_INTERVAL_TERM_COUNT: u32 = 10;

#[derive(Default)]
pub(crate) struct PathProbe {
    /// The peers whose `Control` connection has outlasted another.
    suspect_peers: MetadataServerSet,
    next_test_time: MonotonicTime,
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

    /// Tests both directions of the links to all peers, because a client's requests do not arrive.
    /// Without replicas, no other server could take the shards.
    pub(crate) fn handle_client_report(&mut self, context: &mut Context) {
        if context.now < self.next_test_time || context.logs.replicator.get_map().replica_count < 2
        {
            return;
        }
        let lease_term = context.config.settings.replication.lease_term;
        self.next_test_time = context.now + lease_term * TEST_INTERVAL_TERM_COUNT;
        for server in MetadataServerSet::from_count(context.config.server_count).iter() {
            HostMessage::PaddingRequest.send_to(server, &mut context.queues);
            send_padding(server, PeerTraffic::Commit, context);
        }
    }

    /// If `peer` is suspect, tests the links to all peers, because the fault may be this server's.
    pub(crate) fn handle_heartbeat(&mut self, peer: MetadataServerId, context: &mut Context) {
        if self.suspect_peers.contains(peer) {
            self.suspect_peers = MetadataServerSet::EMPTY;
            for server in MetadataServerSet::from_count(context.config.server_count).iter() {
                send_padding(server, PeerTraffic::Control, context);
            }
        }
    }
}
