//! Changes that add, remove or move entries.

use varve_proto::limits::MAX_PATH_BYTES;
use varve_proto::{
    Credentials, DirectoryHandle, Errno, FileKind, InodeId, LayoutRequest, Name, NewFile,
    Permissions, ShardSet,
};

use super::state::{Contents, Inode, READ, SEARCH, WRITE, is_member_or_root};
use super::{ErrnoSet, Model, Update};

pub(super) type Plan = Result<Vec<Update>, ErrnoSet>;
pub(super) type Location<'a> = (&'a DirectoryHandle, &'a Name);

/// A name in an existing directory, and the inode that it names, if any.
struct Slot<'a> {
    directory_key: InodeId,
    directory: &'a Inode,
    name: &'a Name,
    child: Option<(InodeId, &'a Inode)>,
}

impl Slot<'_> {
    fn set_child(&self, child: Option<InodeId>, updates: &mut Vec<Update>) {
        updates.push(Update::Entry(self.directory_key, self.name.clone(), child));
        if self.directory.modify_time.is_some() {
            let directory = Inode { modify_time: None, ..self.directory.clone() };
            updates.push(Update::set_inode(self.directory_key, directory));
        }
    }

    fn check_write_access(&self, caller: &Credentials, errnos: &mut ErrnoSet) {
        errnos.insert_if(!self.directory.permits(caller, WRITE | SEARCH), Errno::EACCES);
        errnos.insert_if(self.directory.is_immutable, Errno::EPERM);
        if let Some((_, child)) = self.child {
            let is_sticky = self.directory.permissions.mode & 0o1000 != 0;
            let is_exempt =
                child.is_controlled_by(caller) || self.directory.is_controlled_by(caller);
            errnos.insert_if((is_sticky && !is_exempt) || child.is_immutable, Errno::EPERM);
        }
    }

    fn is_setgid(&self) -> bool {
        self.directory.permissions.mode & 0o2000 != 0
    }

    fn get_child_gid(&self, caller: &Credentials) -> u32 {
        if self.is_setgid() { self.directory.permissions.gid } else { caller.gid }
    }

    fn create_inode(&self, contents: Contents, permissions: Permissions, umask: u16) -> Inode {
        let project_id = self.directory.project_id;
        let mut inode = Inode { project_id, ..Inode::new(contents, permissions) };
        if !inode.is_symlink() {
            inode.inherit_acl(self.directory, umask);
        }
        inode
    }

    fn plan_insertion(&self, key: InodeId, inode: Inode) -> Vec<Update> {
        let mut updates = vec![Update::set_inode(key, inode)];
        self.set_child(Some(key), &mut updates);
        updates.extend(self.child.map(|(key, replaced)| plan_link_removal(key, replaced)));
        updates
    }
}

/// Returns whether `fs.protected_hardlinks` forbids `caller` to link to `inode`.
fn is_link_protected(caller: &Credentials, inode: &Inode) -> bool {
    let is_regular = matches!(&inode.contents, Contents::File { file, .. } if file.get_kind() == FileKind::Regular);
    let mode = inode.permissions.mode;
    let sets_id = mode & 0o4000 != 0 || mode & 0o2010 == 0o2010;
    !inode.is_controlled_by(caller)
        && (!is_regular || sets_id || !inode.permits(caller, READ | WRITE))
}

/// Returns whether `inode` has no link, and can get none.
fn is_deleted(inode: &Inode) -> bool {
    matches!(
        inode.contents,
        Contents::File { link_count: 0, file: NewFile::Temporary { is_linkable: false, .. } }
    )
}

fn plan_link_removal(key: InodeId, inode: &Inode) -> Update {
    let mut inode = inode.clone();
    match &mut inode.contents {
        // A temporary file has a data state, so it stays until a reclaim worker runs.
        Contents::File { link_count, file: NewFile::Temporary { .. } }
        | Contents::File { link_count: link_count @ 2.., .. } => *link_count -= 1,
        _ => return Update::Inode(key, None),
    }
    Update::set_inode(key, inode)
}

impl Model {
    fn find_slot<'a>(
        &'a self,
        caller: &Credentials,
        (parent, name): Location<'a>,
        errnos: &mut ErrnoSet,
    ) -> Option<Slot<'a>> {
        let (directory_key, directory) = errnos.require_present(self.find_inode(parent.inode))?;
        errnos.insert_if(!directory.permits(caller, SEARCH), Errno::EACCES);
        Some(Slot { directory_key, directory, name, child: self.find_child(directory_key, name) })
    }

    /// With `replaces_file`, a name of anything but a directory counts as free.
    fn find_free_slot<'a>(
        &'a self,
        caller: &Credentials,
        location: Location<'a>,
        replaces_file: bool,
        mut errnos: ErrnoSet,
    ) -> Result<Slot<'a>, ErrnoSet> {
        let slot = self.find_slot(caller, location, &mut errnos).ok_or(errnos)?;
        match slot.child {
            Some(child) if replaces_file => {
                slot.check_write_access(caller, &mut errnos);
                self.check_removable_type(child, false, &mut errnos);
            }
            // `mkdir -p` relies on EEXIST in a directory without write permission.
            Some(_) => errnos.insert_if(true, Errno::EEXIST),
            None => slot.check_write_access(caller, &mut errnos),
        }
        errnos.into_result().map(|()| slot)
    }

    fn check_removable_type(
        &self,
        (key, inode): (InodeId, &Inode),
        expects_directory: bool,
        errnos: &mut ErrnoSet,
    ) {
        errnos.insert_if(expects_directory && !inode.is_directory(), Errno::ENOTDIR);
        errnos.insert_if(!expects_directory && inode.is_directory(), Errno::EISDIR);
        errnos.insert_if(expects_directory && self.get_entry_count(key) > 0, Errno::ENOTEMPTY);
    }

    pub(super) fn plan_create(
        &self,
        caller: &Credentials,
        location: Location<'_>,
        file: &NewFile,
        mode: u16,
        new_inode: InodeId,
        replaces_file: bool,
    ) -> Plan {
        let mut errnos = ErrnoSet::default();
        let mut mode = mode & 0o7777;
        match file {
            NewFile::Symlink { target } => {
                errnos.insert_if(target.is_empty(), Errno::ENOENT);
                errnos.insert_if(target.len() > MAX_PATH_BYTES, Errno::ENAMETOOLONG);
                errnos.insert_if(target.contains(&0), Errno::EINVAL);
                mode = 0o777;
            }
            NewFile::CharacterDevice { .. } | NewFile::BlockDevice { .. } => {
                errnos.insert_if(caller.uid != 0, Errno::EPERM);
            }
            NewFile::Regular
            | NewFile::Temporary { .. }
            | NewFile::OpenRegular { .. }
            | NewFile::LeasedRegular { .. }
            | NewFile::Fifo
            | NewFile::Socket => {}
        }
        let is_temporary = matches!(file, NewFile::Temporary { .. });
        let slot = if is_temporary {
            // The name only selects the owner shard.
            let slot = self.find_slot(caller, location, &mut errnos).ok_or(errnos)?;
            let slot = Slot { child: None, ..slot };
            slot.check_write_access(caller, &mut errnos);
            errnos.into_result().map(|()| slot)?
        } else {
            self.find_free_slot(caller, location, replaces_file, errnos)?
        };
        let gid = slot.get_child_gid(caller);
        if mode & 0o010 != 0 && !is_member_or_root(caller, gid) {
            mode &= !0o2000;
        }
        let contents = Contents::File { file: file.clone(), link_count: u32::from(!is_temporary) };
        let inode =
            slot.create_inode(contents, Permissions { mode, uid: caller.uid, gid }, caller.umask);
        if is_temporary {
            return Ok(vec![Update::set_inode(new_inode, inode)]);
        }
        Ok(slot.plan_insertion(new_inode, inode))
    }

    pub(super) fn plan_mkdir(
        &self,
        caller: &Credentials,
        location: Location<'_>,
        layout: LayoutRequest,
        mode: u16,
        new_inode: InodeId,
    ) -> Plan {
        let parent_contents = self.find_inode(location.0.inode).map(|(_, inode)| &inode.contents);
        let layout = match (layout, parent_contents) {
            (LayoutRequest::Default, Some(Contents::Directory { default_stripe_count, .. })) => {
                // Unlike an explicit count, a default is limited to the cluster's size.
                LayoutRequest::StripeCount((*default_stripe_count).min(self.shard_count as i16))
            }
            _ => layout,
        };
        let is_layout_valid = match layout {
            LayoutRequest::Default | LayoutRequest::StripeCount(-1) => true,
            LayoutRequest::StripeCount(count) => count > 0 && count as usize <= self.shard_count,
            LayoutRequest::Servers(shards) => {
                !shards.is_empty() && ShardSet::from_count(self.shard_count).contains_all(shards)
            }
        };
        let mut errnos = ErrnoSet::default();
        errnos.insert_if(!is_layout_valid, Errno::EINVAL);
        let slot = self.find_free_slot(caller, location, false, errnos)?;
        let mode = mode & 0o1777 | if slot.is_setgid() { 0o2000 } else { 0 };
        let permissions = Permissions { mode, uid: caller.uid, gid: slot.get_child_gid(caller) };
        let contents =
            Contents::Directory { parent: slot.directory_key, layout, default_stripe_count: 1 };
        Ok(slot.plan_insertion(new_inode, slot.create_inode(contents, permissions, caller.umask)))
    }

    pub(super) fn plan_link_insertion(
        &self,
        caller: &Credentials,
        source: Option<(InodeId, &Inode)>,
        location: Location<'_>,
        replaces_file: bool,
    ) -> Plan {
        let mut errnos = ErrnoSet::default();
        errnos.insert_if(source.is_none_or(|(_, inode)| is_deleted(inode)), Errno::ENOENT);
        let is_protected =
            source.is_some_and(|(_, inode)| inode.is_immutable || is_link_protected(caller, inode));
        errnos.insert_if(is_protected, Errno::EPERM);
        let slot = self.find_free_slot(caller, location, replaces_file, errnos)?;
        let (key, inode) = source.ok_or(errnos)?;
        let mut inode = inode.clone();
        match &mut inode.contents {
            Contents::File { link_count, file } => {
                *link_count += 1;
                if let NewFile::Temporary { is_linkable, .. } = file {
                    *is_linkable = false;
                }
            }
            Contents::Directory { .. } => return Err(Errno::EPERM.into()),
        }
        Ok(slot.plan_insertion(key, inode))
    }

    pub(super) fn plan_removal(
        &self,
        caller: &Credentials,
        location: Location<'_>,
        expects_directory: bool,
    ) -> Plan {
        let mut errnos = ErrnoSet::default();
        let slot = self.find_slot(caller, location, &mut errnos).ok_or(errnos)?;
        // `rm -f` relies on ENOENT in a directory without write permission.
        let (key, inode) = errnos.require_present(slot.child).ok_or(errnos)?;
        slot.check_write_access(caller, &mut errnos);
        self.check_removable_type((key, inode), expects_directory, &mut errnos);
        errnos.into_result()?;
        let mut updates = vec![plan_link_removal(key, inode)];
        slot.set_child(None, &mut updates);
        Ok(updates)
    }

    pub(super) fn plan_rename(
        &self,
        caller: &Credentials,
        source: Location<'_>,
        target: Location<'_>,
        no_replace: bool,
    ) -> Plan {
        let mut errnos = ErrnoSet::default();
        let source = self.find_slot(caller, source, &mut errnos);
        let target = self.find_slot(caller, target, &mut errnos);
        let moved = errnos.require_present(source.as_ref().and_then(|slot| slot.child));
        let (Some(source), Some((moved_key, moved))) = (source, moved) else { return Err(errnos) };
        let Some(target) = target else {
            source.check_write_access(caller, &mut errnos);
            return Err(errnos);
        };
        errnos.insert_if(no_replace && target.child.is_some(), Errno::EEXIST);
        if target.child.is_some_and(|(key, _)| key == moved_key) {
            return errnos.into_result().map(|()| Vec::new());
        }
        source.check_write_access(caller, &mut errnos);
        target.check_write_access(caller, &mut errnos);
        let changes_parent = moved.is_directory() && source.directory_key != target.directory_key;
        if changes_parent {
            // The entry `..` changes, which requires write permission on the directory itself.
            errnos.insert_if(!moved.permits(caller, WRITE), Errno::EACCES);
            let is_cycle = self.list_ancestors(target.directory_key).any(|key| key == moved_key);
            errnos.insert_if(is_cycle, Errno::EINVAL);
        }
        if let Some((key, replaced)) = target.child {
            self.check_removable_type((key, replaced), moved.is_directory(), &mut errnos);
            let is_ancestor = self.list_ancestors(source.directory_key).any(|other| other == key);
            errnos.insert_if(is_ancestor, Errno::ENOTEMPTY);
        }
        errnos.into_result()?;

        let mut updates = Vec::new();
        source.set_child(None, &mut updates);
        target.set_child(Some(moved_key), &mut updates);
        updates.extend(target.child.map(|(key, replaced)| plan_link_removal(key, replaced)));
        let mut moved = moved.clone();
        if changes_parent && let Contents::Directory { parent, .. } = &mut moved.contents {
            *parent = target.directory_key;
            updates.push(Update::set_inode(moved_key, moved));
        }
        Ok(updates)
    }

    pub(super) fn plan_exchange(
        &self,
        caller: &Credentials,
        source: Location<'_>,
        target: Location<'_>,
    ) -> Plan {
        let mut errnos = ErrnoSet::default();
        let slots = [source, target].map(|location| self.find_slot(caller, location, &mut errnos));
        let [Some(first), Some(second)] = &slots else { return Err(errnos) };
        if let (Some((first_key, _)), Some((second_key, _))) = (first.child, second.child)
            && first_key == second_key
        {
            return errnos.into_result().map(|()| Vec::new());
        }
        let mut updates = Vec::new();
        for (origin, destination) in [(first, second), (second, first)] {
            let Some((key, moved)) = errnos.require_present(origin.child) else { continue };
            origin.check_write_access(caller, &mut errnos);
            destination.set_child(Some(key), &mut updates);
            let mut moved = moved.clone();
            if origin.directory_key != destination.directory_key
                && let Contents::Directory { parent, .. } = &mut moved.contents
            {
                *parent = destination.directory_key;
                errnos.insert_if(!moved.permits(caller, WRITE), Errno::EACCES);
                let mut ancestors = self.list_ancestors(destination.directory_key);
                errnos.insert_if(ancestors.any(|ancestor| ancestor == key), Errno::EINVAL);
                updates.push(Update::set_inode(key, moved));
            }
        }
        errnos.into_result().map(|()| updates)
    }
}
