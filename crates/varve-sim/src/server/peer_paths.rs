//! A model of the tunnels between metadata servers.
//!
//! A tunnel's packets take the time of a direct link. It ends at the first check after the failure of
//! its relay or of one of its two links.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::{MetadataServerId, MetadataServerSet};
use varve_replica::Replicator;

use crate::environment::Environment;
use crate::time::SimulatedTime;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The timeout of the direct path's test.
const TEST_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct PeerPaths {
    /// By peer.
    relays: BTreeMap<MetadataServerId, MetadataServerId>,
    /// By peer: the relay that is being tested, and the end of that test.
    tests: BTreeMap<MetadataServerId, (MetadataServerId, SimulatedTime)>,
    check_time: SimulatedTime,
}

impl PeerPaths {
    pub(super) fn is_tunneled(&self, peer: MetadataServerId) -> bool {
        self.relays.contains_key(&peer)
    }

    /// Returns the peers of `server` whose path has changed.
    pub(super) fn update_paths(
        &mut self,
        server: MetadataServerId,
        replicator: &Replicator,
        environment: &mut Environment,
    ) -> MetadataServerSet {
        let Environment { scheduler, network, .. } = environment;
        let (now, mut changed_peers) = (scheduler.get_time(), MetadataServerSet::EMPTY);
        if now < self.check_time {
            return changed_peers;
        }
        self.check_time = now + CHECK_INTERVAL;
        for peer in (0..server.0).map(MetadataServerId) {
            let mut relay = self.relays.remove(&peer);
            let previous_relay = relay;
            match self.tests.remove(&peer) {
                Some((tested_relay, end_time)) if now >= end_time => relay = Some(tested_relay),
                Some(test) => _ = self.tests.insert(peer, test),
                None => {
                    let relays = Vec::from_iter(replicator.list_relays(peer).iter());
                    if !relays.is_empty() {
                        let relay = relays[scheduler.random.u8(..relays.len() as u8) as usize];
                        self.tests.insert(peer, (relay, now + TEST_DURATION));
                    }
                }
            }
            relay = relay.filter(|&relay| {
                !network.is_link_intact(server, peer)
                    && network.is_link_intact(server, relay)
                    && network.is_link_intact(relay, peer)
            });
            self.relays.extend(relay.map(|relay| (peer, relay)));
            if relay != previous_relay {
                varve_txn::coverage::record_mark("peer_path_changed");
                changed_peers.insert(peer);
            }
        }
        changed_peers
    }
}
