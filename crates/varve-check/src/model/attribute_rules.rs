//! Changes to one inode: chmod, chown, utimens, the default stripe count and extended attributes.

use std::sync::Arc;

use varve_proto::limits::{MAX_NAME_BYTES, MAX_XATTR_TOTAL_BYTES, MAX_XATTR_VALUE_BYTES};
use varve_proto::{
    AttributeChanges, Credentials, Errno, Node, PROJECT_XATTR, TimeChange, Timestamp, XattrChange,
    is_acl_xattr, is_field_xattr,
};

use super::state::{Contents, Inode, WRITE, is_member_or_root};
use super::{ErrnoSet, Model, Update};

impl Model {
    pub(super) fn plan_attributes(
        &self,
        caller: &Credentials,
        node: &Node,
        changes: &AttributeChanges,
    ) -> Result<Vec<Update>, ErrnoSet> {
        let mut errnos = ErrnoSet::default();
        if let Some(count) = changes.default_stripe_count {
            let is_valid = count == -1 || (1..=self.shard_count as i16).contains(&count);
            errnos.insert_if(!is_valid, Errno::EINVAL);
            errnos.insert_if(!node.is_directory(), Errno::ENOTDIR);
        }
        let (key, old) = errnos.require_present(self.find_inode(node.get_inode())).ok_or(errnos)?;
        check_attribute_changes(caller, old, changes, &mut errnos);
        errnos.insert_if(old.is_immutable, Errno::EPERM);
        errnos.into_result()?;

        let mut inode = old.clone();
        let permissions = &mut inode.permissions;
        if (changes.uid.is_some() || changes.gid.is_some()) && !old.is_directory() {
            let is_group_executable = permissions.mode & 0o010 != 0;
            let keeps_setgid = !is_group_executable && is_member_or_root(caller, permissions.gid);
            permissions.mode &= if keeps_setgid { !0o4000 } else { !0o6000 };
        }
        permissions.uid = changes.uid.unwrap_or(permissions.uid);
        permissions.gid = changes.gid.unwrap_or(permissions.gid);
        if let Some(mode) = changes.mode {
            let keeps_setgid = is_member_or_root(caller, permissions.gid);
            permissions.mode = mode & if keeps_setgid { 0o7777 } else { 0o5777 };
            inode.copy_mode_to_acl();
        }
        apply_time_change(&mut inode.access_time, changes.access_time);
        apply_time_change(&mut inode.modify_time, changes.modify_time);
        if let Contents::Directory { default_stripe_count, .. } = &mut inode.contents {
            *default_stripe_count = changes.default_stripe_count.unwrap_or(*default_stripe_count);
        }
        Ok(vec![Update::set_inode(key, inode)])
    }

    fn plan_field(
        &self,
        caller: &Credentials,
        node: &Node,
        name: &[u8],
        change: &XattrChange,
        value: Option<&Vec<u8>>,
    ) -> Result<Vec<Update>, ErrnoSet> {
        let mut errnos = ErrnoSet::default();
        let number =
            value.map_or(Some(0), |it| String::from_utf8_lossy(it).trim().parse::<u32>().ok());
        let number = number.filter(|number| name == PROJECT_XATTR || *number <= 1);
        errnos.insert_if(number.is_none(), Errno::EINVAL);
        errnos.insert_if(caller.uid != 0, Errno::EPERM);
        errnos.insert_if(matches!(change, XattrChange::Create(_)), Errno::EEXIST);
        let (key, inode) =
            errnos.require_present(self.find_inode(node.get_inode())).ok_or(errnos)?;
        let changes_project = name == PROJECT_XATTR && number != Some(inode.project_id);
        errnos.insert_if(inode.is_immutable && changes_project, Errno::EPERM);
        errnos.into_result()?;
        let (mut inode, number) = (inode.clone(), number.unwrap_or_default());
        match name {
            PROJECT_XATTR => inode.project_id = number,
            _ => inode.is_immutable = number == 1,
        }
        Ok(vec![Update::set_inode(key, inode)])
    }

    pub(super) fn plan_xattr(
        &self,
        caller: &Credentials,
        node: &Node,
        name: &[u8],
        change: &XattrChange,
    ) -> Result<Vec<Update>, ErrnoSet> {
        let value = match change {
            XattrChange::Set(value) | XattrChange::Create(value) | XattrChange::Replace(value) => {
                Some(value)
            }
            XattrChange::Remove => None,
        };
        if is_field_xattr(name) {
            return self.plan_field(caller, node, name, change, value);
        } else if is_acl_xattr(name) {
            return self.plan_acl(caller, node, name, value.map_or(&[], Vec::as_slice));
        }
        let mut errnos = ErrnoSet::default();
        let is_too_large = value.is_some_and(|value| value.len() > MAX_XATTR_VALUE_BYTES);
        errnos.insert_if(is_too_large, Errno::E2BIG);
        let inode = self.find_inode(node.get_inode());
        check_xattr_access(caller, node, inode.map(|(_, inode)| inode), name, WRITE, &mut errnos);
        let (key, inode) = inode.ok_or(errnos)?;
        errnos.insert_if(inode.is_immutable, Errno::EPERM);
        let exists = inode.xattrs.contains_key(name);
        let requires_existing = matches!(change, XattrChange::Replace(_) | XattrChange::Remove);
        errnos.insert_if(exists && matches!(change, XattrChange::Create(_)), Errno::EEXIST);
        errnos.insert_if(!exists && requires_existing, Errno::ENODATA);

        let mut inode = inode.clone();
        let xattrs = Arc::make_mut(&mut inode.xattrs);
        match value {
            Some(value) => xattrs.insert(name.to_vec(), value.clone()),
            None => xattrs.remove(name),
        };
        let counted_xattrs = xattrs.iter().filter(|(name, _)| !is_acl_xattr(name));
        let total_bytes: usize = counted_xattrs.map(|(name, value)| name.len() + value.len()).sum();
        errnos.insert_if(total_bytes > MAX_XATTR_TOTAL_BYTES, Errno::ENOSPC);
        errnos.into_result().map(|()| vec![Update::set_inode(key, inode)])
    }
}

fn check_attribute_changes(
    caller: &Credentials,
    inode: &Inode,
    changes: &AttributeChanges,
    errnos: &mut ErrnoSet,
) {
    errnos.insert_if(inode.is_symlink() && changes.mode.is_some(), Errno::EOPNOTSUPP);

    let times = [changes.access_time, changes.modify_time];
    let is_touch = times == [Some(TimeChange::Now); 2];
    let requires_owner = changes.mode.is_some()
        || changes.uid.is_some()
        || changes.gid.is_some()
        || changes.default_stripe_count.is_some()
        || (!is_touch && times != [None; 2]);
    if !inode.is_controlled_by(caller) {
        errnos.insert_if(requires_owner, Errno::EPERM);
        errnos.insert_if(is_touch && !inode.permits(caller, WRITE), Errno::EACCES);
    }
    let changes_owner = changes.uid.is_some_and(|uid| uid != inode.permissions.uid);
    errnos.insert_if(changes_owner && caller.uid != 0, Errno::EPERM);
    if let Some(gid) = changes.gid.filter(|gid| *gid != inode.permissions.gid) {
        errnos.insert_if(!is_member_or_root(caller, gid), Errno::EPERM);
    }
}

fn apply_time_change(time: &mut Option<Timestamp>, change: Option<TimeChange>) {
    match change {
        Some(TimeChange::At(value)) => *time = Some(value),
        Some(TimeChange::Now) => *time = None,
        None => {}
    }
}

/// Inserts the errnos for reading or writing the attribute `name`, whether or not it exists.
pub(super) fn check_xattr_access(
    caller: &Credentials,
    node: &Node,
    inode: Option<&Inode>,
    name: &[u8],
    access: u16,
    errnos: &mut ErrnoSet,
) {
    const PREFIXES: [&[u8]; 3] = [b"user.", b"trusted.", b"security."];
    let [is_user, is_trusted, is_security] = PREFIXES.map(|prefix| name.starts_with(prefix));
    errnos.insert_if(name.is_empty() || name.len() > MAX_NAME_BYTES, Errno::ERANGE);
    errnos.insert_if(PREFIXES.contains(&name) || name.contains(&0), Errno::EINVAL);
    errnos.insert_if(!is_user && !is_trusted && !is_security, Errno::EOPNOTSUPP);

    let denial = if access == WRITE { Errno::EPERM } else { Errno::ENODATA };
    errnos.insert_if(caller.uid != 0 && (is_trusted || is_security && access == WRITE), denial);
    let is_special =
        matches!(node, Node::File(file) if file.kind != varve_proto::FileKind::Regular);
    errnos.insert_if(is_user && is_special, denial);

    let Some(inode) = errnos.require_present(inode) else { return };
    errnos.insert_if(!is_trusted && !is_security && !inode.permits(caller, access), Errno::EACCES);
    let is_sticky_directory = inode.is_directory() && inode.permissions.mode & 0o1000 != 0;
    let is_restricted = is_user && access == WRITE && is_sticky_directory;
    errnos.insert_if(is_restricted && !inode.is_controlled_by(caller), Errno::EPERM);
}
