//! The links to all shards, and the choice among shards that can each answer a call.

use varve_proto::{ShardId, ShardSet};

use super::link::Link;
use crate::{Cause, ClientOptions};

pub(super) struct Links {
    /// Indexed by shard. It grows when a handle names a shard that was added later.
    links: Vec<Link>,
    options: ClientOptions,
    /// The shard that last answered a call which had a choice.
    preferred_shard: ShardId,
}

impl Links {
    pub(super) fn new(options: ClientOptions, preferred_shard: ShardId) -> Self {
        Self { links: Vec::new(), options, preferred_shard }
    }

    #[inline]
    pub(super) fn get_options(&self) -> &ClientOptions {
        &self.options
    }

    /// Returns the shards that have a link.
    pub(super) fn get_shards(&self) -> ShardSet {
        ShardSet::from_count(self.links.len())
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Link> {
        self.links.iter()
    }

    #[inline]
    pub(super) fn get_or_create_link(&mut self, shard: ShardId) -> &mut Link {
        while self.links.len() <= shard.to_index() {
            self.links.push(Link::new(ShardId(self.links.len() as u8), self.options.clone()));
        }
        &mut self.links[shard.to_index()]
    }

    pub(super) fn is_suspect(&self, shard: ShardId) -> bool {
        self.links.get(shard.to_index()).is_some_and(Link::is_suspect)
    }

    pub(super) fn get_suspect_shards(&self) -> ShardSet {
        self.get_shards().iter().filter(|&shard| self.is_suspect(shard)).collect()
    }

    /// Returns whether `shard` has been unreachable for `unreachable_timeout`.
    #[inline]
    pub(super) fn has_failed(&self, shard: ShardId) -> bool {
        self.links.get(shard.to_index()).is_some_and(Link::has_failed)
    }

    #[inline]
    pub(super) fn have_all_failed(&self, shards: ShardSet) -> bool {
        shards.iter().all(|shard| self.has_failed(shard))
    }

    pub(super) fn get_connection_failure(&self, shard: ShardId) -> Option<Cause> {
        self.links.get(shard.to_index())?.get_connection_failure()
    }

    pub(super) fn set_preferred_shard(&mut self, shard: ShardId) {
        self.preferred_shard = shard;
    }

    /// Returns one of `candidates`, and a responsive one if there is any.
    pub(super) fn choose_shard(
        &self,
        candidates: ShardSet,
        random: &mut fastrand::Rng,
    ) -> Option<ShardId> {
        let responsive = candidates - self.get_suspect_shards();
        if responsive.is_empty() {
            candidates.get_first()
        } else if responsive.contains(self.preferred_shard) {
            Some(self.preferred_shard)
        } else {
            responsive.iter().nth(random.usize(..responsive.len()))
        }
    }
}
