//! Makes a link that loses only large packets fail completely, so that it counts as a partition.
//!
//! Such a link stalls commits, but carries heartbeats. TCP delivers no heartbeat before the padding
//! that precedes it. Each connection starts with padding, and so stalls too while the fault lasts.

use varve_proto::{MetadataServerId, MetadataServerSet, PeerTraffic};

use crate::context::Context;
use crate::{Endpoint, HostMessage};

#[derive(Default)]
pub(crate) struct PathProbe {
    /// The peers whose `Control` connection has outlasted another.
    suspect_peers: MetadataServerSet,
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
