//! The choice of servers for a new directory.

use std::time::Duration;

use varve_namespace::{Placement, PlanError};
use varve_proto::limits::MAX_AUTOMATIC_STRIPE_COUNT;
use varve_proto::{Errno, MonotonicTime, ServerId, ServerSet};
use varve_txn::Topology;

use crate::membership::Membership;

/// Request rates below this count as equal.
const IDLE_REQUEST_RATE: u64 = 10_000;
/// Added to a server's window usage, so that one waiting transaction decides no placement.
const IDLE_WINDOW_USAGE: u64 = 2;

pub(crate) struct Placer<'a> {
    pub(crate) server: ServerId,
    pub(crate) membership: &'a Membership,
    pub(crate) topology: &'a Topology,
    /// By server index: this coordinator's transactions that wait for that server.
    pub(crate) window_usage: &'a [u32],
    pub(crate) now: MonotonicTime,
    pub(crate) peer_timeout: Duration,
    pub(crate) random: &'a mut fastrand::Rng,
}

impl Placer<'_> {
    /// Higher is better. Window usage shows a slow or hot server, which a request rate does not. It
    /// applies only to stripes, because it would draw single directories to their coordinator.
    fn get_score(&self, server: ServerId, is_striped: bool) -> u64 {
        let usage = self.membership.get_usage(server);
        let window_usage = if is_striped { self.window_usage[server.to_index()] } else { 0 };
        usage.free_bytes / usage.request_rate.saturating_add(IDLE_REQUEST_RATE) * IDLE_WINDOW_USAGE
            / (u64::from(window_usage) + IDLE_WINDOW_USAGE)
    }

    /// A directory with a stripe on a slow server makes its whole job wait. If many servers are slow,
    /// the cause is load or a shared disk, and avoiding them would only overload the others. A
    /// silent peer counts as slow well before it counts as down, so that fewer jobs wait for it.
    fn exclude_slow_servers(&self, candidates: ServerSet, stripe_count: i16) -> ServerSet {
        let is_slow = |&server: &ServerId| {
            self.membership.get_usage(server).is_slow
                || server != self.server
                    && self.now - self.membership.get_last_frame_time(server)
                        >= self.peer_timeout / 2
        };
        let slow_servers: ServerSet = candidates.iter().filter(is_slow).collect();
        let remaining = candidates - slow_servers;
        let is_exception = slow_servers.len() <= candidates.len() / 4;
        if is_exception && remaining.len() as i16 >= stripe_count { remaining } else { candidates }
    }

    /// Keeps one of `candidates` on each host, unless that leaves fewer than `stripe_count`.
    fn pick_one_shard_per_host(&mut self, candidates: ServerSet, stripe_count: i16) -> ServerSet {
        let mut remaining = candidates;
        let mut picked = ServerSet::EMPTY;
        while let Some(first) = remaining.get_first() {
            let shards = remaining & self.topology.get_colocated(first);
            remaining = remaining - shards;
            if shards.contains(self.server) {
                picked.insert(self.server);
            } else if shards.len() == 1 {
                picked.insert(first);
            } else {
                picked.insert(self.pick_random_server(shards));
            }
        }
        if picked.len() as i16 >= stripe_count { picked } else { candidates }
    }

    fn pick_random_server(&mut self, servers: ServerSet) -> ServerId {
        servers
            .iter()
            .nth(self.random.usize(..servers.len()))
            .expect("the index is below the count")
    }

    /// Returns `preferred`, or another of `candidates` that is clearly better. Comparing with one
    /// random server, rather than taking the best, keeps coordinators from all choosing the same.
    fn pick_server(
        &mut self,
        preferred: ServerId,
        candidates: ServerSet,
        is_striped: bool,
    ) -> ServerId {
        let other = self.pick_random_server(candidates);
        let get_score = |server| self.get_score(server, is_striped);
        if get_score(other) / 3 > get_score(preferred) / 2 { other } else { preferred }
    }
}

impl Placement for Placer<'_> {
    #[inline]
    fn get_all_servers(&self) -> ServerSet {
        self.membership.get_all_servers()
    }

    fn get_closed_servers(&self) -> ServerSet {
        let is_closed = |&server: &ServerId| self.membership.get_usage(server).is_closed;
        self.membership.get_all_servers().iter().filter(is_closed).collect()
    }

    fn choose_servers(&mut self, stripe_count: i16) -> Result<ServerSet, PlanError> {
        let open_servers = self.membership.get_all_servers() - self.get_closed_servers();
        let reachable = self.membership.get_reachable() & open_servers;
        let mut candidates: ServerSet =
            reachable.iter().filter(|&server| !self.membership.is_full(server)).collect();
        candidates = self.exclude_slow_servers(candidates, stripe_count);
        candidates = self.pick_one_shard_per_host(candidates, stripe_count);
        let count = usize::try_from(stripe_count)
            .unwrap_or(candidates.len().clamp(1, MAX_AUTOMATIC_STRIPE_COUNT));
        if count > candidates.len() {
            let unreachable = (open_servers - reachable)
                .get_first()
                .filter(|_| !self.membership.is_full(self.server));
            return Err(unreachable.map_or(Errno::ENOSPC.into(), PlanError::Unavailable));
        } else if count == candidates.len() {
            return Ok(candidates);
        }
        let mut servers = ServerSet::EMPTY;
        // The coordinator takes part in any case. It gets no preference for a single directory: the
        // name's hash has chosen it, so equal names in different parents would share one server.
        if count > 1 && candidates.contains(self.server) {
            servers.insert(self.server);
        }
        while servers.len() < count {
            candidates = candidates - servers;
            let server = self.pick_random_server(candidates);
            servers.insert(self.pick_server(server, candidates, count > 1));
        }
        Ok(servers)
    }
}
