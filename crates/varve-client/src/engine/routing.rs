//! The links to all shards, and the choice among shards that can each answer a call.

use varve_proto::{ServerId, ServerSet};

use super::ConnectionId;
use super::link::Link;
use crate::{Cause, ClientOptions};

pub(super) struct Links {
    /// Indexed by shard. It grows when a handle names a shard that was added later.
    links: Vec<Link>,
    options: ClientOptions,
    /// The server that last answered a call which had a choice.
    preferred_server: ServerId,
}

impl Links {
    pub(super) fn new(options: ClientOptions, preferred_server: ServerId) -> Self {
        Self { links: Vec::new(), options, preferred_server }
    }

    #[inline]
    pub(super) fn get_options(&self) -> &ClientOptions {
        &self.options
    }

    /// Returns the shards that have a link.
    pub(super) fn get_servers(&self) -> ServerSet {
        ServerSet::from_count(self.links.len())
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Link> {
        self.links.iter()
    }

    #[inline]
    pub(super) fn get_or_create_link(&mut self, server: ServerId) -> &mut Link {
        while self.links.len() <= server.to_index() {
            self.links.push(Link::new(ServerId(self.links.len() as u8), self.options.clone()));
        }
        &mut self.links[server.to_index()]
    }

    /// Returns `None` for a connection that has ended.
    #[inline]
    pub(super) fn find_open_link(&mut self, connection: ConnectionId) -> Option<&mut Link> {
        let link = self.links.get_mut(connection.server.to_index());
        link.filter(|link| link.get_connection_id() == connection && link.is_open())
    }

    pub(super) fn is_suspect(&self, server: ServerId) -> bool {
        self.links.get(server.to_index()).is_some_and(Link::is_suspect)
    }

    pub(super) fn get_suspect_servers(&self) -> ServerSet {
        self.get_servers().iter().filter(|&server| self.is_suspect(server)).collect()
    }

    /// Returns whether `server` has been unreachable for `unreachable_timeout`.
    #[inline]
    pub(super) fn has_failed(&self, server: ServerId) -> bool {
        self.links.get(server.to_index()).is_some_and(Link::has_failed)
    }

    #[inline]
    pub(super) fn have_all_failed(&self, servers: ServerSet) -> bool {
        servers.iter().all(|server| self.has_failed(server))
    }

    pub(super) fn get_connection_failure(&self, server: ServerId) -> Option<Cause> {
        self.links.get(server.to_index())?.get_connection_failure()
    }

    pub(super) fn set_preferred_server(&mut self, server: ServerId) {
        self.preferred_server = server;
    }

    /// Returns one of `candidates`, and a responsive one if there is any.
    pub(super) fn choose_server(
        &self,
        candidates: ServerSet,
        random: &mut fastrand::Rng,
    ) -> Option<ServerId> {
        let responsive = candidates - self.get_suspect_servers();
        if responsive.is_empty() {
            candidates.get_first()
        } else if responsive.contains(self.preferred_server) {
            Some(self.preferred_server)
        } else {
            responsive.iter().nth(random.usize(..responsive.len()))
        }
    }
}
