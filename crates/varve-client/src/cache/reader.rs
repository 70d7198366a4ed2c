//! Answering queries from the leases that are valid at one instant.

use smallvec::SmallVec;
use varve_proto::{
    ACCESS_EXECUTE, ACCESS_READ, AccessControl, Acls, Attributes, Credentials, DirectoryEntry,
    DirectoryHandle, Errno, FileKind, InodeId, LeaseGeneration, LeaseKey, LeaseScope, LeasedFile,
    Listing, MonotonicTime, Name, Node, Permissions, Query, QueryOutput, ShardId, ShardSet,
    StripeHeader, Xattrs, hash_name, merge_stripes,
};

use super::value::{CachedStripe, Value};
use super::{Cache, GrantOrigin};

/// A valid lease on a file's inode.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct InodeLease {
    pub attributes: Attributes,
    /// If two leases of one client have the same value, the inode has not changed between them.
    pub generation: LeaseGeneration,
}

/// Why the cache has no output for a query.
enum ReadError {
    Miss,
    Errno(Errno),
}

impl From<Errno> for ReadError {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

fn get_file_acls(file: &LeasedFile) -> &Acls {
    file.extension.as_ref().and_then(|it| it.acls.as_deref()).unwrap_or(Acls::EMPTY)
}

fn get_file_control(file: &LeasedFile) -> AccessControl {
    AccessControl {
        permissions: file.attributes.permissions,
        acl: get_file_acls(file).access.clone(),
    }
}

/// The cache at the instant `now`.
pub(crate) struct CacheReader<'a> {
    cache: &'a mut Cache,
    now: MonotonicTime,
    /// Shards whose timer should be renewed by a request of its own.
    pub(crate) renewal_shards: ShardSet,
    /// Shards whose timer should be renewed if that needs no request of its own.
    pub(crate) expiring_shards: ShardSet,
    /// Shards with a lease that was needed, but whose timer has run out.
    lapsed_shards: ShardSet,
    /// The leases of `lapsed_shards` are used too.
    ignores_timers: bool,
    /// Of the last lease that was used and that path walks do not need.
    origin: Option<GrantOrigin>,
    pub(crate) hit_count: u64,
}

impl<'a> CacheReader<'a> {
    #[inline]
    pub(crate) fn new(cache: &'a mut Cache, now: MonotonicTime) -> Self {
        Self {
            cache,
            now,
            renewal_shards: ShardSet::EMPTY,
            expiring_shards: ShardSet::EMPTY,
            lapsed_shards: ShardSet::EMPTY,
            ignores_timers: false,
            origin: None,
            hit_count: 0,
        }
    }

    #[inline]
    pub(crate) fn get_time(&self) -> MonotonicTime {
        self.now
    }

    #[inline]
    fn find_value(&mut self, shard: ShardId, key: LeaseKey) -> Option<&Value> {
        let lease = self.cache.leases.get_mut(&(shard, key)).filter(|lease| !lease.is_suspended)?;
        let timer = self.cache.shards[shard.to_index()].as_ref()?;
        if self.now >= timer.expiry {
            self.lapsed_shards.insert(shard);
            if !self.ignores_timers {
                return None;
            }
        } else if self.now + self.cache.lease_term / 2 > timer.expiry {
            self.expiring_shards.insert(shard);
            if self.now + timer.renewal_margin > timer.expiry {
                self.renewal_shards.insert(shard);
            }
        }
        lease.is_referenced = true;
        lease.use_time = self.now;
        if !lease.is_for_path_walks {
            self.origin = Some(lease.origin);
        }
        self.hit_count += 1;
        Some(&lease.value)
    }

    /// Returns the result of `find` for any of `shards`. The one that last had `key` is tried first.
    #[inline]
    fn search_shards<T>(
        &mut self,
        shards: ShardSet,
        key: LeaseKey,
        find: impl Fn(&mut Self, ShardId) -> Option<T>,
    ) -> Option<T> {
        if shards.len() == 1 {
            return find(self, shards.get_first()?);
        }
        let hint = shards & ShardSet::from(*self.cache.shortcuts.get_shard_hint(key));
        let mut candidates = hint.iter().chain((shards - hint).iter());
        let (shard, output) = candidates.find_map(|shard| Some((shard, find(self, shard)?)))?;
        *self.cache.shortcuts.get_shard_hint(key) = shard;
        Some(output)
    }

    fn find_stripe(&mut self, shard: ShardId, directory: InodeId) -> Option<&CachedStripe> {
        match self.find_value(shard, LeaseKey::Stripe(directory))? {
            Value::Stripe(stripe) => Some(stripe),
            _ => None,
        }
    }

    fn find_file(&mut self, inode: InodeId) -> Option<&LeasedFile> {
        match self.find_value(inode.get_owner_shard(), LeaseKey::Inode(inode))? {
            Value::File(file) => Some(file),
            _ => None,
        }
    }

    /// A handle of the wrong kind is a miss, which the shard answers with `ESTALE`.
    fn find_file_of(&mut self, node: Node) -> Option<&LeasedFile> {
        self.find_file(node.get_inode()).filter(|file| file.attributes.node == node)
    }

    pub(crate) fn find_inode_lease(&mut self, inode: InodeId) -> Option<InodeLease> {
        let attributes = self.find_file(inode)?.attributes;
        let generation =
            self.cache.leases[&(inode.get_owner_shard(), LeaseKey::Inode(inode))].generation;
        Some(InodeLease { attributes, generation })
    }

    /// Returns what `name` names, if anything, and the permissions of `parent`.
    #[inline]
    pub(crate) fn find_entry(
        &mut self,
        parent: &DirectoryHandle,
        name: &[u8],
    ) -> Option<(Option<Node>, AccessControl)> {
        let directory = parent.inode;
        let name_hash = hash_name(name);
        let key = LeaseKey::Entry { directory, name_hash };
        self.search_shards(parent.get_hash_shards(name_hash), key, |reader, shard| {
            if let Some(Value::Entry { name: leased_name, node }) = reader.find_value(shard, key)
                && leased_name.as_bytes() == name
            {
                return Some((*node, reader.find_directory_control(shard, directory)?));
            }
            let stripe = reader.find_stripe(shard, directory)?;
            let node = stripe.entries.get(&Name::new(name).ok()?).copied();
            let attributes = &stripe.header.attributes;
            if node.is_none() && !stripe.has_all_entries() {
                None
            } else if attributes.has_acl {
                Some((node, reader.find_directory_control(shard, directory)?))
            } else {
                Some((node, AccessControl { permissions: attributes.permissions, acl: None }))
            }
        })
    }

    /// Returns whether `find_entry` succeeds once all timers run. It counts no hit.
    #[inline]
    pub(crate) fn has_entry_lease(&mut self, parent: &DirectoryHandle, name: &Name) -> bool {
        let mut reader =
            CacheReader { ignores_timers: true, ..CacheReader::new(self.cache, self.now) };
        reader.find_entry(parent, name.as_bytes()).is_some()
    }

    /// The lease of a stripe says only whether the directory has an access control list.
    #[inline]
    fn find_directory_control(
        &mut self,
        shard: ShardId,
        directory: InodeId,
    ) -> Option<AccessControl> {
        if let Some(Value::Directory { permissions, acls, .. }) =
            self.find_value(shard, LeaseKey::Inode(directory))
        {
            let acl = acls.as_ref().and_then(|acls| acls.access.clone());
            return Some(AccessControl { permissions: *permissions, acl });
        }
        let attributes = &self.find_stripe(shard, directory)?.header.attributes;
        (!attributes.has_acl)
            .then_some(AccessControl { permissions: attributes.permissions, acl: None })
    }

    fn find_access_control(&mut self, node: Node) -> Option<AccessControl> {
        let Node::Directory(directory) = node else {
            return Some(get_file_control(self.find_file_of(node)?));
        };
        self.search_shards(directory.shards, LeaseKey::Inode(directory.inode), |reader, shard| {
            reader.find_directory_control(shard, directory.inode)
        })
    }

    /// Returns the access control lists and the mode of `node`.
    fn find_acls(&mut self, node: Node) -> Option<(Acls, u16)> {
        let Node::Directory(directory) = node else {
            let file = self.find_file_of(node)?;
            return Some((get_file_acls(file).clone(), file.attributes.permissions.mode));
        };
        let key = LeaseKey::Inode(directory.inode);
        self.search_shards(directory.shards, key, |reader, shard| {
            match reader.find_value(shard, key)? {
                Value::Directory { permissions, acls, .. } => {
                    Some((acls.as_deref().cloned().unwrap_or_default(), permissions.mode))
                }
                _ => None,
            }
        })
    }

    #[inline]
    fn find_directory_permissions(
        &mut self,
        shard: ShardId,
        directory: InodeId,
    ) -> Option<Permissions> {
        match self.find_value(shard, LeaseKey::Inode(directory)) {
            Some(Value::Directory { permissions, .. }) => Some(*permissions),
            _ => Some(self.find_stripe(shard, directory)?.header.attributes.permissions),
        }
    }

    pub(crate) fn find_permissions(&mut self, node: Node) -> Option<Permissions> {
        let Node::Directory(directory) = node else {
            return Some(self.find_file_of(node)?.attributes.permissions);
        };
        self.search_shards(directory.shards, LeaseKey::Inode(directory.inode), |reader, shard| {
            reader.find_directory_permissions(shard, directory.inode)
        })
    }

    /// Passes each stripe of `directory` to `visit`, and returns the directory's attributes.
    fn read_stripes(
        &mut self,
        directory: &DirectoryHandle,
        mut visit: impl FnMut(&CachedStripe) -> Option<()>,
    ) -> Option<Attributes> {
        let mut shards = directory.shards;
        if directory.inode == InodeId::ROOT {
            shards =
                self.search_shards(shards, LeaseKey::Stripe(InodeId::ROOT), |reader, shard| {
                    reader.find_stripe(shard, InodeId::ROOT).map(|_| shard.into())
                })?;
        }
        // Every stripe is checked first, so that all lapsed timers are renewed together.
        let headers: SmallVec<[StripeHeader; 1]> = shards
            .iter()
            .filter_map(|shard| Some(self.find_stripe(shard, directory.inode)?.header))
            .collect();
        if headers.len() < shards.len()
            || headers.first()?.attributes.node != Node::Directory(*directory)
        {
            return None;
        }
        for shard in shards.iter() {
            visit(self.find_stripe(shard, directory.inode)?)?;
        }
        Some(merge_stripes(&headers))
    }

    pub(crate) fn peek_attributes(&mut self, directory: &DirectoryHandle) -> Option<Attributes> {
        let node = Node::Directory(*directory);
        if let Some(attributes) = self.cache.shortcuts.find_attributes(directory.inode, self.now) {
            return (attributes.node == node).then_some(attributes);
        }
        let find_header = |shard| Some(self.find_stripe(shard, directory.inode)?.header);
        let headers: Option<SmallVec<[StripeHeader; 16]>> =
            directory.shards.iter().map(find_header).collect();
        (self.renewal_shards, self.expiring_shards) = (ShardSet::EMPTY, ShardSet::EMPTY);
        let attributes = merge_stripes(&headers.filter(|it| it[0].attributes.node == node)?);
        let get_expiry =
            |shard: ShardId| Some(self.cache.shards[shard.to_index()].as_ref()?.expiry);
        let expiry = directory.shards.iter().map(get_expiry).min()??;
        self.cache.shortcuts.insert_attributes(attributes, expiry);
        Some(attributes)
    }

    /// Returns the attached shards from which to request a stripe lease of `directory`, and adds the
    /// shards of its leases with lapsed timers to `renewal_shards`.
    pub(crate) fn plan_stripe_prefetch(&mut self, directory: &DirectoryHandle) -> ShardSet {
        let mut reader =
            CacheReader { ignores_timers: true, ..CacheReader::new(self.cache, self.now) };
        let is_missing = |&shard: &ShardId| {
            reader.cache.is_attached(shard) && reader.find_stripe(shard, directory.inode).is_none()
        };
        let missing_shards: ShardSet = directory.shards.iter().filter(is_missing).collect();
        self.renewal_shards = reader.renewal_shards | reader.lapsed_shards;
        let key = LeaseKey::Inode(directory.inode);
        let is_useful = !missing_shards.is_empty()
            && self.cache.policy.choose_query_scope(key, self.now) == LeaseScope::All;
        if is_useful { missing_shards } else { ShardSet::EMPTY }
    }

    fn read_attributes(&mut self, node: Node) -> Result<QueryOutput, ReadError> {
        let attributes = match node {
            Node::File(_) => self.find_file_of(node).map(|file| file.attributes),
            Node::Directory(directory) => self.read_stripes(&directory, |_| Some(())),
        };
        attributes.map(QueryOutput::Attributes).ok_or(ReadError::Miss)
    }

    fn find_listing(&mut self, directory: &DirectoryHandle) -> Option<Listing> {
        let mut entries = Vec::new();
        let attributes = self.read_stripes(directory, |stripe| {
            let copies = stripe.has_all_entries().then_some(&stripe.entries)?.iter();
            entries.extend(copies.map(|(name, &node)| DirectoryEntry { name: name.clone(), node }));
            Some(())
        })?;
        entries.sort_by(|left, right| left.name.cmp(&right.name));
        Some(Listing { attributes, entries, listings: Vec::new() })
    }

    fn find_xattrs(&mut self, node: Node) -> Option<Xattrs> {
        if let Node::File(_) = node {
            return match &self.find_file_of(node)?.extension {
                Some(extension) => extension.xattrs.clone(),
                None => Some(Xattrs::default()),
            };
        }
        node.get_owner_shards().iter().find_map(|shard| {
            match self.find_value(shard, LeaseKey::Inode(node.get_inode()))? {
                Value::Directory { xattrs, .. } => xattrs.clone(),
                _ => None,
            }
        })
    }

    #[inline]
    fn look_up_entry(
        &mut self,
        caller: &Credentials,
        parent: &DirectoryHandle,
        name: &Name,
    ) -> Result<(Node, Permissions), ReadError> {
        let (node, control) = self.find_entry(parent, name.as_bytes()).ok_or(ReadError::Miss)?;
        control.check_access(caller, ACCESS_EXECUTE)?;
        Ok((node.ok_or(Errno::ENOENT)?, control.permissions))
    }

    /// Returns what a shard would answer, or `None` if the leases do not determine it.
    #[inline]
    pub(crate) fn answer_query(
        &mut self,
        caller: &Credentials,
        query: &Query,
    ) -> Option<Result<QueryOutput, Errno>> {
        let result = match self.evaluate_query(caller, query) {
            Ok(output) => Ok(output),
            Err(ReadError::Errno(errno)) => Err(errno),
            Err(ReadError::Miss) => {
                // The reply to `query` renews the timer of the shard that answers it.
                let other_shards = self.lapsed_shards - query.get_shards();
                self.renewal_shards = self.renewal_shards | other_shards;
                return None;
            }
        };
        if let Some(origin) = self.origin {
            self.cache.policy.record_hit(origin);
        }
        Some(result)
    }

    /// Like [`Self::answer_query`], but also uses leases whose timer has run out, and returns their
    /// shards. The result is valid only if there are none.
    #[inline]
    pub(crate) fn answer_without_timers(
        mut self,
        caller: &Credentials,
        query: &Query,
    ) -> Option<(Result<QueryOutput, Errno>, ShardSet)> {
        self.ignores_timers = true;
        let result = match self.evaluate_query(caller, query) {
            Ok(output) => Ok(output),
            Err(ReadError::Errno(errno)) => Err(errno),
            Err(ReadError::Miss) => return None,
        };
        if let Some(origin) = self.origin.filter(|_| self.lapsed_shards.is_empty()) {
            self.cache.policy.record_hit(origin);
        }
        Some((result, self.lapsed_shards))
    }

    fn evaluate_query(
        &mut self,
        caller: &Credentials,
        query: &Query,
    ) -> Result<QueryOutput, ReadError> {
        use ReadError::Miss;
        Ok(match query {
            Query::Lookup { parent, name, requests_lease: true, stats_file } => {
                let (node, permissions) = self.look_up_entry(caller, parent, name)?;
                if *stats_file && !node.is_directory() {
                    return self.read_attributes(node);
                }
                QueryOutput::Entry { node, lease: Some(permissions) }
            }
            Query::Stat { parent, name } => {
                let (node, _) = self.look_up_entry(caller, parent, name)?;
                self.read_attributes(node)?
            }
            Query::GetAttributes { node } => self.read_attributes(*node)?,
            Query::GetPermissions { node } => {
                QueryOutput::Permissions(self.find_permissions(*node).ok_or(Miss)?)
            }
            Query::ReadLink { file } if file.kind == FileKind::Symlink => {
                let file = self.find_file_of(Node::File(*file)).ok_or(Miss)?;
                QueryOutput::Bytes(file.extension.as_ref().ok_or(Miss)?.symlink_target.clone())
            }
            Query::GetXattr { name, .. } if varve_proto::is_field_xattr(name) => return Err(Miss),
            Query::GetXattr { node, name } if varve_proto::is_acl_xattr(name) => {
                let (acls, mode) = match self.find_acls(*node) {
                    Some(found) => found,
                    // A mount asks this in each permission check, often with only a stripe's lease.
                    None if name == varve_proto::ACCESS_ACL_XATTR => {
                        self.find_access_control(*node).ok_or(Miss)?;
                        return Err(Errno::ENODATA.into());
                    }
                    None => return Err(Miss),
                };
                QueryOutput::Bytes(acls.get_xattr(node, mode, name)?)
            }
            Query::GetXattr { node, name } => {
                let xattrs = self.find_xattrs(*node).ok_or(Miss)?;
                let control = self.find_access_control(*node).ok_or(Miss)?;
                QueryOutput::Bytes(xattrs.get_value(caller, node, &control, name)?.to_vec())
            }
            Query::ListXattrs { node } => {
                let (acls, _) = self.find_acls(*node).ok_or(Miss)?;
                QueryOutput::Bytes(self.find_xattrs(*node).ok_or(Miss)?.list_names(caller, &acls))
            }
            Query::CheckAccess { node, access } => {
                self.find_access_control(*node).ok_or(Miss)?.check_access(caller, *access)?;
                QueryOutput::Done
            }
            Query::OpenListing { directory } => {
                let listing = self.find_listing(directory).ok_or(Miss)?;
                let Attributes { node, permissions, has_acl, .. } = listing.attributes;
                let acl =
                    if has_acl { self.find_access_control(node).ok_or(Miss)?.acl } else { None };
                permissions.check_access(acl.as_ref(), caller, ACCESS_READ)?;
                QueryOutput::Listing(Box::new(listing))
            }
            Query::GetFileState { inode, access } => {
                let file = self.find_file(*inode).ok_or(Miss)?;
                let extension = file.extension.as_ref().ok_or(Miss)?;
                let state = extension.state.as_ref().ok_or(Miss)?;
                if extension.is_immutable && access & varve_proto::ACCESS_WRITE != 0 {
                    return Err(Errno::EPERM.into());
                }
                let control = get_file_control(file);
                let (access, claim_result) =
                    varve_proto::split_file_access(*access, control.permissions.mode);
                control.check_access(caller, access)?;
                claim_result?;
                QueryOutput::FileState(Box::new(state.clone()))
            }
            _ => return Err(Miss),
        })
    }
}
