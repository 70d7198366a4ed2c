//! The leased entries, inodes and stripes of one client.
//!
//! A lease is usable while the timer of the shard that granted it runs. It ends with a revocation,
//! with the connection to that shard, with its eviction, and when this client sends a change that
//! affects it.

mod lost;
mod pin;
mod policy;
mod reader;
mod shard;
mod shortcuts;
mod value;

use std::time::Duration;

use indexmap::IndexMap;
use indexmap::map::Entry;
use rustc_hash::FxBuildHasher;
use varve_proto::{
    Attachment, Change, DirectoryEntry, DirectoryHandle, Grant, GrantId, InodeId, LeaseGeneration,
    LeaseKey, LeaseRequest, LeaseScope, LeaseTarget, LeaseUpdate, LinkSource, ListingId,
    MonotonicTime, Name, Node, Query, RenameMode, Revocation, ShardId, ShardSet, TimerRenewal,
};

use self::lost::LostLeases;
pub use self::pin::PermissionPin;
pub(crate) use self::pin::PinId;
use self::pin::Pins;
pub(crate) use self::policy::GrantOrigin;
use self::policy::RequestPolicy;
pub(crate) use self::reader::CacheReader;
pub use self::reader::InodeLease;
use self::shard::ShardLease;
use self::shortcuts::Shortcuts;
use self::value::Value;

/// One stripe's entries take at most this fraction of the capacity.
const STRIPE_CAPACITY_DIVISOR: usize = 4;

/// Receives a directory, and the hash of a name or `None` for all names of one stripe. It runs
/// under the client's mutex, so it must not call the client or own a handle to it.
pub type EntryRevocationListener = Box<dyn Fn(InodeId, Option<u64>) + Send + Sync>;

struct Lease {
    value: Value,
    /// The shard's number for the grant.
    sequence: u64,
    /// See [`InodeLease::generation`].
    generation: LeaseGeneration,
    origin: GrantOrigin,
    /// A request has released the grant. `value` is kept only as the base of that request's grant.
    is_suspended: bool,
    is_for_path_walks: bool,
    /// The lease was granted or used since the CLOCK hand last passed it.
    is_referenced: bool,
    /// When it was last granted or used.
    use_time: MonotonicTime,
}

pub(crate) struct Cache {
    /// The hasher has no random state, so eviction is deterministic.
    leases: IndexMap<(ShardId, LeaseKey), Lease, FxBuildHasher>,
    /// Indexed by shard. `leases` has keys only of the shards that are `Some`.
    shards: Vec<Option<Box<ShardLease>>>,
    lost_leases: LostLeases,
    pins: Pins,
    shortcuts: Shortcuts,
    policy: RequestPolicy,
    lease_term: Duration,
    capacity: usize,
    total_weight: usize,
    clock_hand: usize,
    last_generation: LeaseGeneration,
    listener: Option<EntryRevocationListener>,
}

fn notify_listener(listener: &Option<EntryRevocationListener>, key: LeaseKey) {
    match (listener, key) {
        (Some(listener), LeaseKey::Entry { directory, name_hash }) => {
            listener(directory, Some(name_hash))
        }
        (Some(listener), LeaseKey::Stripe(directory)) => listener(directory, None),
        _ => {}
    }
}

#[inline]
fn list_written_entries(change: &Change) -> impl Iterator<Item = (&DirectoryHandle, &Name)> {
    let only_reads_source = matches!(change, Change::Link { source: LinkSource::Entry(..), .. });
    change.list_entries().skip(only_reads_source.into())
}

impl Cache {
    pub(crate) fn new(capacity: usize, lease_term: Duration) -> Self {
        Self {
            leases: IndexMap::default(),
            shards: Vec::new(),
            lost_leases: LostLeases::default(),
            pins: Pins::default(),
            shortcuts: Shortcuts::new(),
            policy: RequestPolicy::new(capacity),
            lease_term,
            capacity,
            total_weight: 0,
            clock_hand: 0,
            last_generation: LeaseGeneration(0),
            listener: None,
        }
    }

    pub(crate) fn set_listener(&mut self, listener: EntryRevocationListener) {
        self.listener = Some(listener);
    }

    /// Drops all leases, and accepts none from now on.
    pub(crate) fn disable_caching(&mut self) {
        *self = Self::new(0, self.lease_term);
    }

    #[inline]
    pub(crate) fn is_enabled(&self) -> bool {
        self.capacity > 0
    }

    pub(crate) fn attach_shard(&mut self, shard: ShardId, attachment: Attachment) {
        self.detach_shard(shard);
        if self.is_enabled() {
            self.shards.resize_with(self.shards.len().max(shard.to_index() + 1), || None);
            self.shards[shard.to_index()] = Some(Box::new(ShardLease::new(attachment)));
        }
    }

    /// Drops the leases of a connection that has ended, because it may have lost revocations.
    pub(crate) fn detach_shard(&mut self, shard: ShardId) {
        self.pins.unconfirmed_revocations.remove(&shard);
        if self.shards.get_mut(shard.to_index()).and_then(Option::take).is_some() {
            self.shortcuts = Shortcuts::new();
            let leases =
                self.leases.extract_if(.., |&(granting_shard, _), _| granting_shard == shard);
            let leases = leases.map(|((_, key), lease)| (key, lease));
            let leases = leases.inspect(|&(key, _)| notify_listener(&self.listener, key));
            self.lost_leases.record_leases(shard, leases);
            self.total_weight = self.leases.values().map(|lease| lease.value.get_weight()).sum();
        }
    }

    /// Returns, once, the keys to request again after the previous channel to `shard` has ended.
    #[inline]
    pub(crate) fn take_lost_leases(
        &mut self,
        shard: ShardId,
        now: MonotonicTime,
    ) -> Option<Vec<LeaseTarget>> {
        self.lost_leases.take_targets(shard, now)
    }

    #[inline]
    pub(crate) fn is_attached(&self, shard: ShardId) -> bool {
        self.shards.get(shard.to_index()).is_some_and(Option::is_some)
    }

    #[inline]
    fn find_shard(&mut self, shard: ShardId) -> Option<&mut ShardLease> {
        self.shards.get_mut(shard.to_index())?.as_deref_mut()
    }

    /// `send_time` is that of the request that `renewal` answers. A hit in the last `margin` of the
    /// timer requests the next renewal.
    #[inline]
    pub(crate) fn renew_timer(
        &mut self,
        shard: ShardId,
        renewal: TimerRenewal,
        send_time: MonotonicTime,
        margin: Duration,
    ) {
        if let Some(shard) = self.find_shard(shard) {
            shard.renew_timer(renewal, send_time);
            shard.renewal_margin = margin;
        }
    }

    pub(crate) fn insert_grants(
        &mut self,
        update: LeaseUpdate,
        origin: GrantOrigin,
        now: MonotonicTime,
    ) {
        let Some(shard) = self.find_shard(update.shard) else { return };
        if shard.attachment != update.attachment {
            return;
        }
        let is_in_order = shard.has_applied_revocations(update.last_revocation);
        let mut grants = update.grants;
        grants.retain(|grant| !shard.is_grant_void(grant.get_key(), update.sequence));
        for grant in grants {
            self.insert_grant(update.shard, update.sequence, grant, origin, is_in_order, now);
        }
        self.evict_leases();
    }

    /// With `is_in_order`, no revocation from before the grant is still in flight.
    #[inline]
    fn insert_grant(
        &mut self,
        shard: ShardId,
        sequence: u64,
        grant: Grant,
        origin: GrantOrigin,
        is_in_order: bool,
        now: MonotonicTime,
    ) {
        self.last_generation = self.last_generation.get_next();
        self.shortcuts.record_change(grant.get_key());
        let is_for_path_walks = grant.is_for_path_walks();
        let lease = match self.leases.entry((shard, grant.get_key())) {
            Entry::Occupied(entry) if entry.get().sequence >= sequence => return,
            Entry::Occupied(entry) => {
                let lease = entry.into_mut();
                let is_same_file = matches!((&lease.value, &grant), (Value::File(old), Grant::File(new)) if old == new);
                if !is_same_file || lease.is_suspended || !is_in_order {
                    lease.generation = self.last_generation;
                }
                self.total_weight -= lease.value.get_weight();
                lease.value = Value::from_grant(grant, Some(&mut lease.value));
                lease.sequence = sequence;
                lease.origin = origin;
                lease.is_for_path_walks = is_for_path_walks;
                lease.is_suspended = false;
                lease.is_referenced = true;
                lease.use_time = now;
                lease
            }
            Entry::Vacant(entry) => entry.insert(Lease {
                value: Value::from_grant(grant, None),
                sequence,
                generation: self.last_generation,
                origin,
                is_suspended: false,
                is_for_path_walks,
                is_referenced: false,
                use_time: now,
            }),
        };
        self.total_weight += lease.value.get_weight();
    }

    /// Adds a page of `listing` to the lease of its stripe, if that has the same version.
    pub(crate) fn add_page(&mut self, listing: &ListingId, page: &[DirectoryEntry]) {
        let key = (listing.shard, LeaseKey::Stripe(listing.directory.inode));
        if let Some(Lease { value: Value::Stripe(stripe), .. }) = self.leases.get_mut(&key)
            && stripe.header.version == listing.version
            && stripe.header.attributes.size <= (self.capacity / STRIPE_CAPACITY_DIVISOR) as u64
        {
            self.total_weight -= stripe.entries.len();
            stripe.entries.extend(page.iter().map(|entry| (entry.name.clone(), entry.node)));
            self.total_weight += stripe.entries.len();
            self.evict_leases();
        }
    }

    pub(crate) fn apply_revocation(&mut self, shard: ShardId, revocation: &Revocation) {
        if revocation.needs_confirmation {
            self.pins.unconfirmed_revocations.insert(shard, revocation.sequence);
        }
        match self.find_shard(shard) {
            Some(lease) if lease.attachment.incarnation == revocation.incarnation => {
                lease.last_revocation = revocation.sequence;
            }
            _ => return,
        }
        for &key in &revocation.keys {
            self.pins.record_revocation(shard, key);
            let Some(lease) = self.end_grants(shard, key, revocation.sequence) else { continue };
            notify_listener(&self.listener, key);
            if revocation.needs_confirmation && !lease.is_for_path_walks {
                self.policy.record_revocation(lease.origin);
            }
        }
    }

    /// Ends the grants of `key` up to `last_sequence`, also those in flight.
    fn end_grants(&mut self, shard: ShardId, key: LeaseKey, last_sequence: u64) -> Option<Lease> {
        self.shortcuts.record_change(key);
        self.find_shard(shard)?.void_grants(key, last_sequence);
        match self.leases.entry((shard, key)) {
            Entry::Occupied(entry) if entry.get().sequence <= last_sequence => {
                self.total_weight -= entry.get().value.get_weight();
                Some(entry.swap_remove())
            }
            _ => None,
        }
    }

    #[inline]
    fn evict_leases(&mut self) {
        while self.total_weight > self.capacity {
            // A removal moves the newest lease under the hand, which this step then skips.
            self.clock_hand = (self.clock_hand + 1) % self.leases.len();
            let (&(shard, key), lease) =
                self.leases.get_index_mut(self.clock_hand).expect("the hand is below the length");
            if std::mem::take(&mut lease.is_referenced) {
                continue;
            }
            let sequence = lease.sequence;
            self.end_grants(shard, key, sequence);
            if self.pins.find_pin(shard, key).is_some() {
                continue;
            }
            let lease = self.find_shard(shard).expect("the shard of a lease is attached");
            lease.queue_release(GrantId {
                shard,
                incarnation: lease.attachment.incarnation,
                sequence,
                key,
            });
        }
    }

    /// Returns the lease request for `query`, which is sent to `shard`.
    #[inline]
    pub(crate) fn create_query_request(
        &mut self,
        shard: ShardId,
        query: &Query,
        now: MonotonicTime,
    ) -> Option<LeaseRequest> {
        if !self.is_enabled() {
            return None;
        }
        let mut choose_scope = |key| self.policy.choose_query_scope(key, now);
        let scope = match query {
            Query::Lookup { requests_lease: false, .. } => return None,
            // The lease also saves reads of the file's contents, which the policy does not see.
            Query::GetFileState { .. } => LeaseScope::All,
            Query::Lookup { parent, name, .. } | Query::Stat { parent, name } => {
                choose_scope(LeaseKey::from_entry(parent.inode, name))
            }
            Query::GetAttributes { node }
            | Query::GetPermissions { node }
            | Query::CheckAccess { node, .. }
            | Query::GetXattr { node, .. }
            | Query::ListXattrs { node } => choose_scope(LeaseKey::Inode(node.get_inode())),
            Query::ReadLink { file } => choose_scope(LeaseKey::Inode(file.inode)),
            Query::OpenListing { directory } => choose_scope(LeaseKey::Stripe(directory.inode)),
            // Nothing is granted, but the reply renews the timer.
            _ => LeaseScope::Directories,
        };
        Some(LeaseRequest { scope, released_grants: self.take_releases(shard) })
    }

    /// Returns the lease request for `change`, which is sent to `shard`, and releases `own_grants`.
    #[inline]
    pub(crate) fn create_change_request(
        &mut self,
        shard: ShardId,
        change: &Change,
        own_grants: &[GrantId],
    ) -> Option<LeaseRequest> {
        if !self.is_enabled() {
            return None;
        }
        let mut released_grants = self.take_releases(shard);
        released_grants.extend_from_slice(own_grants);
        let keys = list_written_entries(change)
            .map(|(parent, name)| LeaseKey::from_entry(parent.inode, name));
        Some(LeaseRequest { scope: self.policy.choose_change_scope(keys), released_grants })
    }

    #[inline]
    fn take_releases(&mut self, shard: ShardId) -> Vec<GrantId> {
        self.find_shard(shard).map(ShardLease::take_releases).unwrap_or_default()
    }

    /// Suspends the leases that `change` is expected to affect, and adds them to `grants`. A wrong
    /// expectation costs only time, because shards revoke what a request does not release.
    pub(crate) fn suspend_affected_leases(&mut self, change: &Change, grants: &mut Vec<GrantId>) {
        for (parent, name) in list_written_entries(change) {
            let shards = parent.get_entry_shards(name);
            self.suspend_key(shards, LeaseKey::from_entry(parent.inode, name), grants);
            self.suspend_key(shards, LeaseKey::Stripe(parent.inode), grants);
        }
        let changed_node = match change {
            Change::Create { .. } | Change::Mkdir { .. } => None,
            Change::Link { source: LinkSource::File(file), .. } => Some(Node::File(*file)),
            Change::Link { source: LinkSource::Entry(parent, name), .. }
            | Change::Link { parent, name, .. }
            | Change::Remove { parent, name, .. } => self.guess_node(parent, name),
            Change::Rename {
                source_parent, source_name, target_parent, target_name, mode, ..
            } => {
                let source = self.guess_node(source_parent, source_name);
                let mut target = self.guess_node(target_parent, target_name);
                let exchanged = target.take_if(|_| *mode == RenameMode::Exchange);
                // Only the change time of a moved inode changes, which its owner shard holds.
                for node in source.into_iter().chain(exchanged) {
                    let key = match node {
                        Node::File(file) => LeaseKey::Inode(file.inode),
                        Node::Directory(directory) => LeaseKey::Stripe(directory.inode),
                    };
                    self.suspend_key(node.get_owner_shards(), key, grants);
                }
                target
            }
            Change::RemoveFiles { parent, names, .. } => {
                for name in names {
                    self.suspend_node(self.guess_node(parent, name), grants);
                }
                None
            }
            Change::SetAttributes { node, .. }
            | Change::ChangeXattr { node, .. }
            | Change::UpdateInode { node, .. } => Some(*node),
            Change::Data { inode, .. } => {
                self.suspend_key(inode.get_owner_shard().into(), LeaseKey::Inode(*inode), grants);
                None
            }
        };
        self.suspend_node(changed_node, grants);
    }

    #[inline]
    fn suspend_node(&mut self, node: Option<Node>, grants: &mut Vec<GrantId>) {
        match node {
            Some(Node::Directory(directory)) => {
                self.suspend_key(directory.shards, LeaseKey::Inode(directory.inode), grants);
                self.suspend_key(directory.shards, LeaseKey::Stripe(directory.inode), grants);
            }
            Some(file) => {
                self.suspend_key(file.get_owner_shards(), LeaseKey::Inode(file.get_inode()), grants)
            }
            None => {}
        }
    }

    /// Drops those of `grants` that the reply to their request has not replaced.
    #[inline]
    pub(crate) fn remove_suspended_leases(&mut self, grants: &[GrantId]) {
        for grant in grants {
            let shard = self.find_shard(grant.shard);
            if shard.is_some_and(|shard| shard.attachment.incarnation == grant.incarnation) {
                self.end_grants(grant.shard, grant.key, grant.sequence);
            }
        }
    }

    /// Returns what `name` named when it was last granted.
    fn guess_node(&self, parent: &DirectoryHandle, name: &Name) -> Option<Node> {
        let keys = [LeaseKey::from_entry(parent.inode, name), LeaseKey::Stripe(parent.inode)];
        parent.get_entry_shards(name).iter().find_map(|shard| {
            keys.iter().find_map(|&key| match &self.leases.get(&(shard, key))?.value {
                Value::Entry { node, .. } => *node,
                Value::Stripe(stripe) => stripe.entries.get(name).copied(),
                _ => None,
            })
        })
    }

    #[inline]
    fn suspend_key(&mut self, shards: ShardSet, key: LeaseKey, grants: &mut Vec<GrantId>) {
        self.shortcuts.record_change(key);
        for shard in shards.iter() {
            self.lost_leases.remove_key(shard, key);
            let Some(lease) = self.leases.get_mut(&(shard, key)) else { continue };
            if self.pins.find_pin(shard, key).is_some() {
                continue;
            }
            lease.is_suspended = true;
            let sequence = lease.sequence;
            let lease = self.find_shard(shard).expect("the shard of a lease is attached");
            let grant = GrantId { shard, incarnation: lease.attachment.incarnation, sequence, key };
            if !grants.contains(&grant) {
                grants.push(grant);
            }
        }
    }
}
