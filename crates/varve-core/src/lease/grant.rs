//! Which keys a read or a change grants.
//!
//! A key is granted only while no prepared transaction can change it, apart from the client's own.
//! Every later transaction revokes it first.

use std::time::Duration;

use varve_namespace::{Action, Inode, ReadError, Stripe, get_entry_lock, get_inode_lock};
use varve_proto::{
    ClientId, Credentials, DataState, DirectoryHandle, FileHandle, FileKind, Grant, GrantId,
    InodeId, LeaseKey, LeaseScope, LeaseTarget, LeaseUpdate, Name, Node, Query, ShardId,
    ShardMessage, Sharing,
};
use varve_txn::coverage::record_mark;
use varve_txn::{LockKey, LockMode, LockSet, SendPolicy};

use super::{EncodedLeaseUpdate, HolderIndex};
use crate::context::Context;
use crate::{ConnectionId, PeerMessage, TransactionRecord};

/// Collects the grants of one `LeaseUpdate`. A key that is not in the namespace's cache is skipped.
pub(crate) struct GrantBuilder<'a> {
    context: &'a mut Context,
    connection: ConnectionId,
    holder: HolderIndex,
    client: ClientId,
    scope: LeaseScope,
    /// The client opens or reads the granted file.
    includes_contents: bool,
    grants: Vec<Grant>,
    /// The keys whose state `grants` show.
    read_locks: LockSet,
}

/// A file with a writer is granted only to the holder of its exclusive lease, which adds its own
/// writes to the attributes. That client keeps the data state itself.
///
/// The state of an inline file has its contents, so only a grant that `includes_contents` has it.
fn create_file_grant(
    id: InodeId,
    inode: &Inode,
    client: ClientId,
    includes_contents: bool,
) -> Option<Grant> {
    if inode.is_leasable() {
        let is_inline = inode.get_data().is_some_and(DataState::is_inline);
        return Some(inode.create_grant(id, includes_contents || !is_inline));
    }
    let is_writer =
        inode.link_count > 0 && inode.get_data()?.lease.sharing == Sharing::Exclusive(client);
    is_writer.then(|| inode.create_grant(id, false))
}

impl<'a> GrantBuilder<'a> {
    /// Returns `None` if no revocation could be sent on `connection`.
    #[inline]
    pub(crate) fn new(
        context: &'a mut Context,
        connection: ConnectionId,
        scope: LeaseScope,
    ) -> Option<Self> {
        let holder = context.leases.find_holder(connection)?;
        let client = context.leases.holders.get_holder(holder)?.client;
        let read_locks = LockSet::default();
        Some(Self {
            context,
            connection,
            holder,
            client,
            scope,
            includes_contents: false,
            grants: Vec::new(),
            read_locks,
        })
    }

    /// Like `new`, for a request that another shard has received.
    #[inline]
    pub(crate) fn for_client(
        context: &'a mut Context,
        client: ClientId,
        scope: LeaseScope,
    ) -> Option<Self> {
        let connection = context.leases.find_connection(client)?;
        Self::new(context, connection, scope)
    }

    /// Adds this shard's keys that answer `query`.
    pub(crate) fn add_query(&mut self, query: &Query) {
        match query {
            Query::Lookup { parent, name, stats_file: false, .. } => {
                self.add_current_entry(parent, name);
            }
            Query::Lookup { parent, name, .. } | Query::Stat { parent, name } => {
                match self.add_current_entry(parent, name) {
                    Some(Node::File(file)) if file.inode.get_owner_shard() == self.context.id => {
                        self.add_current_file(file)
                    }
                    // A mount asks for the permissions next.
                    Some(Node::Directory(child)) if child.shards.contains(self.context.id) => {
                        self.add_directory(&child)
                    }
                    _ => {}
                }
            }
            Query::GetPermissions { node }
            | Query::CheckAccess { node, .. }
            | Query::GetXattr { node, .. }
            | Query::ListXattrs { node } => match node {
                Node::File(file) => self.add_current_file(*file),
                Node::Directory(directory) => self.add_directory(directory),
            },
            Query::GetAttributes { node: Node::File(file) } | Query::ReadLink { file } => {
                self.add_current_file(*file)
            }
            Query::GetFileState { inode, .. } => {
                self.includes_contents = true;
                self.add_current_file(FileHandle { inode: *inode, kind: FileKind::Regular })
            }
            Query::GetAttributes { node: Node::Directory(directory) }
            | Query::OpenListing { directory } => self.add_current_stripe(directory),
            _ => {}
        }
    }

    /// Returns whether `query` is a lookup, and the client could answer it from the added keys.
    pub(crate) fn has_lookup_grants(&self, query: &Query) -> bool {
        let Query::Lookup { parent, name, .. } = query else { return false };
        self.contains_key(LeaseKey::from_entry(parent.inode, name))
            && self.contains_key(LeaseKey::Inode(parent.inode))
    }

    pub(super) fn add_target(&mut self, target: &LeaseTarget) -> Result<(), ReadError> {
        let mut get_handle = |inode| self.context.database.namespace.get_handle(inode);
        match *target {
            LeaseTarget::Entry { directory, ref name } => {
                let parent = get_handle(directory)?;
                self.add_current_entry(&parent, name);
            }
            LeaseTarget::File(file) => self.add_current_file(file),
            LeaseTarget::Directory(inode) => {
                let directory = get_handle(inode)?;
                self.add_directory(&directory);
            }
            LeaseTarget::Stripe(inode) => {
                let directory = get_handle(inode)?;
                self.add_current_stripe(&directory);
            }
        }
        Ok(())
    }

    pub(crate) fn add_current_stripe(&mut self, directory: &DirectoryHandle) {
        if self.admit_stripe(directory.inode)
            && let Ok(stripe) = self.context.database.namespace.get_stripe(directory)
        {
            self.grants.push(stripe.create_grant());
            // The client checks the uses of the stripe against the list.
            if stripe.get_acls().access.is_some() {
                self.add_directory(directory);
            }
        }
    }

    /// Adds the keys that `record` writes, with their values after its commit. Call it while the
    /// record is neither applied nor holds its locks. A stripe is granted only to its previous
    /// holder, which names it in `released_grants`.
    pub(crate) fn add_record(&mut self, record: &TransactionRecord, released_grants: &[GrantId]) {
        let shard = self.context.id;
        let was_held =
            |key| released_grants.iter().any(|grant| grant.shard == shard && grant.key == key);
        for action in record.iterate_updates(shard) {
            match action {
                Action::SetEntry { directory, name, old, new, .. } if old != new => {
                    if !self.context.leases.contention.admit_change_grant(directory.inode) {
                        self.scope = LeaseScope::Directories;
                    }
                    let key = LeaseKey::Stripe(directory.inode);
                    if was_held(key) {
                        self.add_changed_stripe(directory, record);
                    }
                    if !self.contains_key(key) {
                        self.add_entry(directory, name, *new);
                    }
                }
                Action::PutInode { id, inode, .. } => self.add_file(*id, inode),
                Action::AddLink { file } => self
                    .add_changed_file(file.inode, |inode| inode.change_link_count(1, record.time)),
                Action::DropLink { file } => self
                    .add_changed_file(file.inode, |inode| inode.change_link_count(-1, record.time)),
                Action::RaiseChangeTime { inode: id, is_directory: false }
                    if was_held(LeaseKey::Inode(*id)) =>
                {
                    self.add_changed_file(*id, |inode| inode.raise_change_time(record.time))
                }
                Action::RaiseChangeTime { inode, is_directory: true }
                    if was_held(LeaseKey::Stripe(*inode)) =>
                {
                    if let Ok(directory) = self.context.database.namespace.get_handle(*inode) {
                        self.add_changed_stripe(&directory, record)
                    }
                }
                Action::CreateDirectory(directory)
                | Action::CreateDirectoryWithPolicy(directory, _)
                | Action::CreateDirectoryWithFields(directory, ..)
                    if self.admit_stripe(directory.handle.inode) =>
                {
                    let mut stripe = Stripe::from_template(directory, record.time);
                    if let Action::CreateDirectoryWithFields(.., fields) = action {
                        stripe.reserved = Some(fields.clone());
                    }
                    self.grants.push(stripe.create_grant());
                    self.add_new_directory(&stripe);
                }
                _ => {}
            }
        }
    }

    #[inline]
    fn is_update_due(&self) -> bool {
        !self.grants.is_empty()
            || self.context.leases.is_renewal_due(self.holder, self.context.now.monotonic)
    }

    /// Also returns when the update may be sent.
    #[inline]
    fn create_update(&mut self, term: Duration) -> (LeaseUpdate, SendPolicy) {
        let Context { leases, outbox, now, .. } = self.context;
        leases.evict_keys(now.monotonic, outbox);
        let grants = std::mem::take(&mut self.grants);
        match leases.create_update(self.holder, grants, term, now.monotonic, outbox) {
            (update, SendPolicy::Immediate) => {
                (update, self.context.get_read_policy(&self.read_locks))
            }
            delayed => delayed,
        }
    }

    /// Returns the grants with a renewal, and when they may be sent.
    pub(crate) fn into_update(mut self) -> (LeaseUpdate, SendPolicy) {
        self.create_update(self.context.settings.lease_term)
    }

    /// Returns the grants with a renewal, or a renewal alone if one is due. The caller sends it
    /// only when the log is durable.
    #[inline]
    pub(crate) fn take_update(&mut self) -> Option<LeaseUpdate> {
        self.is_update_due().then(|| self.create_update(self.context.settings.lease_term).0)
    }

    /// Like `take_update`, but sends the update. The caller then sends the reply to `tag` with
    /// `reply_policy`. An update that has to wait longer than that follows it, without a tag.
    #[inline]
    pub(crate) fn send_with_reply(mut self, tag: u64, reply_policy: SendPolicy) {
        if self.is_update_due() {
            let (update, mut policy) = self.create_update(self.context.settings.lease_term);
            if reply_policy != SendPolicy::Immediate {
                policy = reply_policy;
            }
            let message =
                ShardMessage::Leased { tag: (policy == reply_policy).then_some(tag), update };
            self.context.outbox.send_to_client(self.connection, &message, policy);
        }
    }

    /// Like `send_with_reply`, but returns the policy that keeps the reply behind the update. The
    /// client's next change could not release a grant that is still in flight.
    #[inline]
    pub(crate) fn send_before_reply(mut self, tag: u64) -> SendPolicy {
        if !self.is_update_due() {
            return SendPolicy::Immediate;
        }
        let (update, policy) = self.create_update(self.context.settings.lease_term);
        let message = ShardMessage::Leased { tag: Some(tag), update };
        self.context.outbox.send_to_client(self.connection, &message, policy);
        policy
    }

    /// Sends the grants through `peer`, whose reply to the client carries them. The caller then sends
    /// the response to `tag` with `reply_policy`. An update that has to wait longer goes directly.
    pub(crate) fn send_through_peer(mut self, peer: ShardId, tag: u64, reply_policy: SendPolicy) {
        if self.grants.is_empty() {
            return;
        }
        let (update, policy) = self.create_update(self.context.settings.lease_term);
        if policy == SendPolicy::Immediate {
            record_mark("attributes_grant_relayed");
            let message =
                PeerMessage::AttributesGrant { tag, update: EncodedLeaseUpdate::new(&update) };
            self.context.outbox.send_to_peers(peer, &message, reply_policy);
        } else {
            let message = ShardMessage::Leased { tag: None, update };
            self.context.outbox.send_to_client(self.connection, &message, policy);
        }
    }

    /// Sends grants that accompany no reply of this shard. They cost a packet, so they are left
    /// out while a congested link has shortened the leader lease.
    pub(crate) fn send_without_reply(mut self) {
        let Context { leases, now, settings, .. } = &self.context;
        let max_term = leases.get_leader_lease_end() - now.monotonic;
        if !self.grants.is_empty() && max_term >= settings.lease_term * 3 / 5 {
            let (update, policy) = self.create_update(Duration::ZERO);
            let message = ShardMessage::Leased { tag: None, update };
            self.context.outbox.send_to_client(self.connection, &message, policy);
        }
    }

    fn contains_key(&self, key: LeaseKey) -> bool {
        self.grants.iter().any(|grant| grant.get_key() == key)
    }

    /// Returns whether `key` may be granted. Transactions that change it conflict with `lock`.
    #[inline]
    fn admit_key(&mut self, key: LeaseKey, lock: LockKey, mode: LockMode) -> bool {
        let Context { leases, database, now, .. } = &self.context;
        let is_admitted = !self.contains_key(key)
            && !leases.contention.is_key_contended(key, now.monotonic)
            && database.locks.find_conflict(&[(lock, mode)].into(), now.monotonic).is_none();
        if is_admitted {
            self.read_locks.insert(lock, mode);
        }
        is_admitted
    }

    fn admit_stripe(&mut self, directory: InodeId) -> bool {
        let lock = get_inode_lock(directory);
        self.scope == LeaseScope::All
            && self.admit_key(LeaseKey::Stripe(directory), lock, LockMode::Shared)
    }

    fn admit_file(&mut self, id: InodeId) -> bool {
        self.scope == LeaseScope::All
            && !self.context.database.namespace.purge_marks.is_marked(id)
            && self.admit_key(LeaseKey::Inode(id), get_inode_lock(id), LockMode::Shared)
    }

    fn add_current_entry(&mut self, parent: &DirectoryHandle, name: &Name) -> Option<Node> {
        // The client checks each caller's search permission itself.
        let root = Credentials::default();
        let (node, _) = self.context.database.namespace.find_entry(&root, parent, name).ok()?;
        self.add_entry(parent, name, node);
        node
    }

    /// Also adds the permissions of `parent`, which a lookup needs.
    fn add_entry(&mut self, parent: &DirectoryHandle, name: &Name, node: Option<Node>) {
        let directory = parent.inode;
        let key = LeaseKey::from_entry(directory, name);
        if (self.scope == LeaseScope::All || node.is_some_and(|node| node.is_directory()))
            && self.admit_key(key, get_entry_lock(directory, name), LockMode::Read)
        {
            self.grants.push(Grant::Entry { directory, name: name.clone(), node });
            self.add_directory(parent);
        }
    }

    fn add_directory(&mut self, directory: &DirectoryHandle) {
        let inode = directory.inode;
        if self.admit_key(LeaseKey::Inode(inode), get_inode_lock(inode), LockMode::Read)
            && let Ok(stripe) = self.context.database.namespace.get_stripe(directory)
        {
            self.grants.push(stripe.create_inode_grant(self.context.id));
        }
    }

    /// A mount pins this lease when it opens the directory. `stripe` lacks the extended attributes.
    fn add_new_directory(&mut self, stripe: &Stripe) {
        let (inode, shard) = (stripe.handle.inode, self.context.id);
        if inode.get_owner_shard() == shard
            && self.admit_key(LeaseKey::Inode(inode), get_inode_lock(inode), LockMode::Read)
            && let Grant::Directory { permissions, acls, .. } = stripe.create_inode_grant(shard)
        {
            self.grants.push(Grant::Directory { inode, permissions, xattrs: None, acls });
        }
    }

    fn add_changed_stripe(&mut self, directory: &DirectoryHandle, record: &TransactionRecord) {
        if self.admit_stripe(directory.inode)
            && let Ok(stripe) = self.context.database.namespace.get_stripe(directory)
        {
            record_mark("stripe_granted_with_change");
            let actions = record.iterate_updates(self.context.id);
            self.grants.push(stripe.predict_grant(actions, record.header.id, record.time));
        }
    }

    fn add_current_file(&mut self, file: FileHandle) {
        if self.admit_file(file.inode)
            && let Ok(inode) = self.context.database.namespace.get_inode(file)
        {
            self.grants.extend(create_file_grant(
                file.inode,
                inode,
                self.client,
                self.includes_contents,
            ));
        }
    }

    fn add_file(&mut self, id: InodeId, inode: &Inode) {
        if self.admit_file(id) {
            self.grants.extend(create_file_grant(id, inode, self.client, self.includes_contents));
        }
    }

    fn add_changed_file(&mut self, id: InodeId, change_inode: impl FnOnce(&mut Inode)) {
        if self.scope == LeaseScope::All
            && let Ok(inode) = self.context.database.namespace.get_inode_by_id(id)
        {
            let mut inode = inode.clone();
            change_inode(&mut inode);
            self.add_file(id, &inode);
        }
    }
}
