//! Spares a path walk the search of all shards of the root and of striped directories.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use varve_proto::{Attributes, InodeId, LeaseKey, MonotonicTime, ShardId};

const HINT_COUNT: usize = 256;

pub(super) struct Shortcuts {
    /// By key hash, the shard on which a key that several shards can grant was last found.
    shard_hints: [ShardId; HINT_COUNT],
    /// The attributes of directories whose stripes are all leased, and the earliest end of those timers.
    merged_attributes: FxHashMap<InodeId, (Attributes, MonotonicTime)>,
}

impl Shortcuts {
    pub(super) fn new() -> Self {
        Self { shard_hints: [ShardId(0); HINT_COUNT], merged_attributes: FxHashMap::default() }
    }

    /// The result may be that of another key.
    #[inline]
    pub(super) fn get_shard_hint(&mut self, key: LeaseKey) -> &mut ShardId {
        &mut self.shard_hints[FxBuildHasher.hash_one(key) as usize % HINT_COUNT]
    }

    pub(super) fn find_attributes(&self, inode: InodeId, now: MonotonicTime) -> Option<Attributes> {
        let &(attributes, expiry) = self.merged_attributes.get(&inode)?;
        (now < expiry).then_some(attributes)
    }

    pub(super) fn insert_attributes(&mut self, attributes: Attributes, expiry: MonotonicTime) {
        self.merged_attributes.insert(attributes.node.get_inode(), (attributes, expiry));
    }

    /// Call this whenever the lease of `key` ends, is suspended or gets another value.
    #[inline]
    pub(super) fn record_change(&mut self, key: LeaseKey) {
        if let LeaseKey::Stripe(inode) = key {
            self.merged_attributes.remove(&inode);
        }
    }
}
