//! Detects that no other machine reaches this server.
//!
//! The requests of clients on its own machine then do not show that other nodes could renew their holds.

use varve_proto::{MetadataServerSet, MonotonicTime};

use crate::context::Context;

/// A frame from a client on another machine counts for this many lease terms.
const CONTACT_TERM_COUNT: u32 = 5;

#[derive(Default)]
pub(crate) struct RemoteContact {
    /// The metadata servers on other machines.
    pub(crate) servers: MetadataServerSet,
    client_frame_time: MonotonicTime,
}

impl RemoteContact {
    #[inline]
    pub(crate) fn record_client_frame(&mut self, now: MonotonicTime) {
        self.client_frame_time = now;
    }

    /// A machine that has all metadata servers is never cut off: a node that misses it is unresponsive.
    #[inline]
    pub(crate) fn is_cut_off(&self, context: &Context) -> bool {
        let settings = &context.config.settings.replication;
        let is_unresponsive =
            |server| context.logs.replicator.get_unresponsive_time(server) >= settings.lease_term;
        context.now - self.client_frame_time >= settings.lease_term * CONTACT_TERM_COUNT
            && !self.servers.is_empty()
            && self.servers.iter().all(is_unresponsive)
    }
}
