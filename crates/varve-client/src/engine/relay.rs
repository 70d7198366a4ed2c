//! Requests for renewals that other servers relay.
//!
//! A client uses the leases of all servers, but may have no request for one of them during a term,
//! or only queued ones. It then asks for that server's renewal together with a change that goes to
//! another server. The answer arrives before the change commits, and so accompanies its reply.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::codec::append_encoded;
use varve_proto::{
    ChannelHeader, MetadataServerId, MonotonicTime, RelayRequest, SectionKind, ShardId, ShardSet,
};

use super::router::Router;

/// Returns after how long a request is repeated through another server.
fn get_retry_interval(router: &Router) -> Duration {
    router.lease_term * 3 / 20
}

#[derive(Default)]
struct Source {
    socket: u64,
    next_request_time: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Relays {
    /// The shards whose leases were used in the second half of their term.
    pub(super) expiring_shards: ShardSet,
    sources: BTreeMap<MetadataServerId, Source>,
    /// The server for which a change has just been encoded.
    relay_server: Option<MetadataServerId>,
}

impl Relays {
    #[inline]
    pub(super) fn set_socket(&mut self, server: MetadataServerId, socket: u64) {
        self.sources.entry(server).or_default().socket = socket;
    }

    #[inline]
    pub(super) fn record_change(&mut self, shard: ShardId, router: &Router, now: MonotonicTime) {
        if !self.expiring_shards.is_empty()
            && router.get_latency(shard, now).get_queue_delay() < get_retry_interval(router)
        {
            self.relay_server = Some(router.get_leader(shard));
        }
    }

    /// Appends a section if one is due for `server`, and returns whether it did.
    #[inline]
    pub(super) fn take_request(
        &mut self,
        server: MetadataServerId,
        router: &Router,
        output: &mut Vec<u8>,
        get_time: impl Fn() -> MonotonicTime,
    ) -> bool {
        if self.relay_server.take_if(|relay_server| *relay_server == server).is_none() {
            return false;
        }
        let now = get_time();
        let mut sources = Vec::new();
        for shard in std::mem::take(&mut self.expiring_shards).iter() {
            let leader = router.get_leader(shard);
            if leader != server
                && let Some(source) = self.sources.get_mut(&leader)
                && now >= source.next_request_time
            {
                source.next_request_time = now + get_retry_interval(router);
                sources.push((leader, source.socket));
            }
        }
        if sources.is_empty() {
            return false;
        }
        ChannelHeader::from_kind(SectionKind::Relay).append_encoded(output);
        append_encoded(&RelayRequest { send_nanoseconds: now.0, sources }, output);
        true
    }
}
