//! Queries.

use varve_proto::{
    Attributes, Credentials, DirectoryHandle, Errno, InodeId, Listing, Name, NewFile, Node,
    Permissions, Query, QueryOutput,
};

use super::attribute_rules::check_xattr_access;
use super::state::{Contents, Inode, READ, SEARCH};
use super::{ErrnoSet, Judgement, Model, Update};

/// The part of the state that a successful query returns.
enum Answer<'a> {
    Entry { child: (InodeId, &'a Inode), parent_permissions: Permissions },
    Attributes((InodeId, &'a Inode)),
    Permissions(Permissions),
    Bytes(Vec<u8>),
    Done,
    Listing((InodeId, &'a Inode)),
}

impl Model {
    /// The updates of a query assign handles to inodes whose creation has an unknown outcome.
    pub(crate) fn judge_query(
        &self,
        caller: &Credentials,
        query: &Query,
        result: &Result<QueryOutput, Errno>,
    ) -> Judgement<'_> {
        let mut updates = Vec::new();
        match (self.answer_query(caller, query), result) {
            (Err(errnos), Err(errno)) if errnos.contains(*errno) => Ok(updates),
            (Err(errnos), _) => Err(Box::new(move || errnos.to_string())),
            (Ok(answer), Ok(output)) if self.match_output(&answer, output, &mut updates) => {
                Ok(updates)
            }
            (Ok(answer), _) => Err(Box::new(move || self.describe_answer(&answer))),
        }
    }

    /// A link that returns its source is a lookup. It must not return a file that it could link.
    pub(super) fn judge_found_source(
        &self,
        caller: &Credentials,
        parent: &DirectoryHandle,
        name: &Name,
        node: &Node,
    ) -> Judgement<'static> {
        if !node.is_directory()
            && node.get_inode().get_owner_shard() == parent.get_entry_shard(name)
        {
            return Err(Box::new(|| "a link or an errno for a file on its entry's shard".into()));
        }
        let mut updates = Vec::new();
        match self.look_up_child(caller, parent, name) {
            Ok(child) if self.match_node(child, node, &mut updates) => Ok(updates),
            Ok((key, _)) => Err(Box::new(move || format!("the source inode {key}"))),
            Err(errno) => Err(Box::new(move || ErrnoSet::from(errno).to_string())),
        }
    }

    fn answer_query(&self, caller: &Credentials, query: &Query) -> Result<Answer<'_>, ErrnoSet> {
        let find_inode = |number| self.find_inode(number).ok_or(Errno::ENOENT);
        Ok(match query {
            Query::Lookup { parent, name, .. } => Answer::Entry {
                child: self.look_up_child(caller, parent, name)?,
                parent_permissions: find_inode(parent.inode)?.1.permissions,
            },
            Query::Stat { parent, name } => {
                Answer::Attributes(self.look_up_child(caller, parent, name)?)
            }
            Query::GetAttributes { node } => Answer::Attributes(find_inode(node.get_inode())?),
            Query::GetPermissions { node } => {
                Answer::Permissions(find_inode(node.get_inode())?.1.permissions)
            }
            Query::ReadLink { file } => {
                let mut errnos = ErrnoSet::default();
                errnos.insert_if(file.kind != varve_proto::FileKind::Symlink, Errno::EINVAL);
                match errnos.require_present(self.find_inode(file.inode)).map(|it| &it.1.contents) {
                    Some(Contents::File { file: NewFile::Symlink { target }, .. }) => {
                        Answer::Bytes(target.clone())
                    }
                    _ => return Err(errnos),
                }
            }
            Query::GetXattr { node, name } if varve_proto::is_field_xattr(name) => {
                let (_, inode) = find_inode(node.get_inode())?;
                let is_project = name == varve_proto::PROJECT_XATTR;
                let number = if is_project { inode.project_id } else { inode.is_immutable.into() };
                Answer::Bytes(number.to_string().into())
            }
            Query::GetXattr { node, name } if varve_proto::is_acl_xattr(name) => {
                let (_, inode) = find_inode(node.get_inode())?;
                let errno = if inode.is_symlink() { Errno::EOPNOTSUPP } else { Errno::ENODATA };
                Answer::Bytes(inode.xattrs.get(name).ok_or(errno)?.clone())
            }
            Query::CheckAccess { node, access } => {
                let is_permitted = find_inode(node.get_inode())?.1.permits(caller, *access);
                is_permitted.then_some(Answer::Done).ok_or(Errno::EACCES)?
            }
            Query::GetXattr { node, name } => {
                let mut errnos = ErrnoSet::default();
                let inode = self.find_inode(node.get_inode()).map(|(_, inode)| inode);
                check_xattr_access(caller, node, inode, name, READ, &mut errnos);
                errnos.into_result()?;
                let value = inode.and_then(|inode| inode.xattrs.get(name));
                Answer::Bytes(value.ok_or(Errno::ENODATA)?.clone())
            }
            Query::ListXattrs { node } => {
                let names = find_inode(node.get_inode())?.1.xattrs.keys();
                let names = names.filter(|name| caller.uid == 0 || !name.starts_with(b"trusted."));
                Answer::Bytes(names.flat_map(|name| name.iter().copied().chain([0])).collect())
            }
            Query::OpenListing { directory } => match find_inode(directory.inode)? {
                (_, inode) if !inode.permits(caller, READ) => return Err(Errno::EACCES.into()),
                directory => Answer::Listing(directory),
            },
            // These do not read the namespace, so no result matches.
            _ => return Err(ErrnoSet::default()),
        })
    }

    pub(super) fn look_up_child(
        &self,
        caller: &Credentials,
        parent: &DirectoryHandle,
        name: &Name,
    ) -> Result<(InodeId, &Inode), Errno> {
        let (key, directory) = self.find_inode(parent.inode).ok_or(Errno::ENOENT)?;
        if !directory.permits(caller, SEARCH) {
            return Err(Errno::EACCES);
        }
        self.find_child(key, name).ok_or(Errno::ENOENT)
    }

    fn match_output(
        &self,
        answer: &Answer<'_>,
        output: &QueryOutput,
        updates: &mut Vec<Update>,
    ) -> bool {
        match (answer, output) {
            (Answer::Entry { child, parent_permissions }, QueryOutput::Entry { node, lease }) => {
                lease.is_none_or(|permissions| permissions == *parent_permissions)
                    && self.match_node(*child, node, updates)
            }
            (Answer::Attributes(inode), QueryOutput::Attributes(attributes)) => {
                self.match_attributes(*inode, attributes, updates)
            }
            (Answer::Permissions(expected), QueryOutput::Permissions(actual)) => expected == actual,
            (Answer::Bytes(expected), QueryOutput::Bytes(actual)) => expected == actual,
            (Answer::Done, QueryOutput::Done) => true,
            (Answer::Listing(directory), QueryOutput::Listing(listing)) => {
                self.match_listing(*directory, listing, updates)
            }
            _ => false,
        }
    }

    fn match_node(
        &self,
        (key, inode): (InodeId, &Inode),
        node: &Node,
        updates: &mut Vec<Update>,
    ) -> bool {
        if let Some(known_node) = &inode.node {
            return known_node == node;
        }
        // One listing can show an inode under several names, but handles must stay one-to-one.
        let is_conflicting = updates.iter().any(|update| {
            matches!(update, Update::Key(number, Some(other_key))
                if (*number == node.get_inode()) != (*other_key == key))
        });
        updates.push(Update::set_inode(key, Inode { node: Some(*node), ..inode.clone() }));
        updates.push(Update::Key(node.get_inode(), Some(key)));
        !is_conflicting && self.can_assign_node(inode, node)
    }

    /// Returns the link count, size, device number and default stripe count.
    pub(super) fn compute_counts(&self, (key, inode): (InodeId, &Inode)) -> (u32, u64, u32, i16) {
        match &inode.contents {
            Contents::Directory { default_stripe_count, .. } => {
                let children = self.list_children(key);
                let subdirectory_count = children.filter(|child| child.2.is_directory()).count();
                let entry_count = self.get_entry_count(key) as u64;
                (2 + subdirectory_count as u32, entry_count, 0, *default_stripe_count)
            }
            Contents::File { file, link_count } => match file {
                NewFile::Symlink { target } => (*link_count, target.len() as u64, 0, 0),
                NewFile::CharacterDevice { device } | NewFile::BlockDevice { device } => {
                    (*link_count, 0, *device, 0)
                }
                NewFile::Regular
                | NewFile::OpenRegular { .. }
                | NewFile::LeasedRegular { .. }
                | NewFile::Temporary { .. }
                | NewFile::Fifo
                | NewFile::Socket => (*link_count, 0, 0, 0),
            },
        }
    }

    fn match_attributes(
        &self,
        (key, inode): (InodeId, &Inode),
        actual: &Attributes,
        updates: &mut Vec<Update>,
    ) -> bool {
        let counts = (actual.link_count, actual.size, actual.device, actual.default_stripe_count);
        actual.permissions == inode.permissions
            && actual.has_acl == inode.xattrs.contains_key(varve_proto::ACCESS_ACL_XATTR)
            && inode.access_time.is_none_or(|time| time == actual.access_time)
            && inode.modify_time.is_none_or(|time| time == actual.modify_time)
            && counts == self.compute_counts((key, inode))
            && self.match_node((key, inode), &actual.node, updates)
    }

    fn match_listing(
        &self,
        directory: (InodeId, &Inode),
        listing: &Listing,
        updates: &mut Vec<Update>,
    ) -> bool {
        listing.entries.len() == self.get_entry_count(directory.0)
            && self.match_attributes(directory, &listing.attributes, updates)
            && self.list_children(directory.0).zip(&listing.entries).all(
                |((name, key, child), entry)| {
                    *name == entry.name && self.match_node((key, child), &entry.node, updates)
                },
            )
    }

    fn describe_answer(&self, answer: &Answer<'_>) -> String {
        let describe_number = |inode: &Inode| match inode.node {
            Some(node) => node.get_inode().to_string(),
            None => "new".into(),
        };
        let describe_inode = |(key, inode): (InodeId, &Inode)| {
            let Permissions { mode, uid, gid } = inode.permissions;
            let (link_count, size, device, default_stripe_count) =
                self.compute_counts((key, inode));
            format!(
                "inode {} mode {mode:o} owner {uid}:{gid} links {link_count} size {size} device \
                 {device} default stripe count {default_stripe_count} atime {:?} mtime {:?}",
                describe_number(inode),
                inode.access_time.map(|time| time.0),
                inode.modify_time.map(|time| time.0),
            )
        };
        match answer {
            Answer::Entry { child, .. } => format!("inode {}", describe_number(child.1)),
            Answer::Attributes(inode) => describe_inode(*inode),
            Answer::Permissions(permissions) => format!("{permissions:?}"),
            Answer::Done => "success".into(),
            Answer::Bytes(bytes) => format!("\"{}\"", bytes.escape_ascii()),
            Answer::Listing(directory) => {
                let entries: Vec<_> = (self.list_children(directory.0))
                    .map(|(name, _, child)| format!("{name}={}", describe_number(child)))
                    .collect();
                format!("{} [{}]", describe_inode(*directory), entries.join(" "))
            }
        }
    }
}
