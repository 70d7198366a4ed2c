//! chmod, chown and utimens. For a directory, they change every stripe.

use varve_proto::{
    ACCESS_WRITE, AccessControl, AttributeChanges, CapabilitySet, ChangeOutput, Credentials, Errno,
    FileKind, MODE_MASK, MODE_SETGID, MODE_SETUID, Node, Permissions, TimeChange, Timestamp,
};

use super::PlanResult;
use super::change_data::replace_write_times;
use crate::planner::Planner;
use crate::usage::Charge;
use crate::{Action, DirectoryChanges, Growth};

pub(super) const MODE_GROUP_EXECUTE: u16 = 0o010;

impl Planner<'_> {
    pub(super) fn plan_set_attributes(
        &mut self,
        node: &Node,
        changes: &AttributeChanges,
        write_time: Option<Timestamp>,
    ) -> PlanResult {
        self.add_read(node.get_inode());
        self.namespace.check_mutable(node)?;
        let (caller, time) = (self.context.validation.caller, self.context.time);
        let old_control = self.namespace.get_access_control(node)?;
        let old_permissions = old_control.permissions;
        let permissions = compute_permissions(caller, node, old_permissions, changes)?;
        check_time_changes(caller, &old_control, changes)?;
        let [access_time, modify_time] = [changes.access_time, changes.modify_time].map(|change| {
            change.map(|change| {
                if let TimeChange::At(explicit_time) = change { explicit_time } else { time }
            })
        });
        if let Some(count) = changes.default_stripe_count {
            old_permissions.check_owner(caller)?;
            let shard_count = self.context.placement.get_all_shards().len();
            if !node.is_directory() {
                return Err(Errno::ENOTDIR.into());
            } else if count != -1 && !(1..=shard_count as i16).contains(&count) {
                return Err(Errno::EINVAL.into());
            }
        }
        match node {
            Node::File(file) => {
                let mut inode = self.namespace.get_inode(*file)?.clone();
                inode.permissions = permissions;
                inode.times.access = access_time.unwrap_or(inode.times.access);
                inode.times.modify = modify_time.unwrap_or(inode.times.modify);
                inode.raise_change_time(time);
                let output = match inode.extension.as_mut().and_then(|it| it.data.as_mut()) {
                    Some(data) if modify_time.is_some() => {
                        replace_write_times(data, time, write_time)
                    }
                    _ => ChangeOutput::Done,
                };
                self.replace_inode_attributes(*file, inode)?;
                return Ok(output);
            }
            Node::Directory(directory) => {
                let stripe = self.namespace.get_stripe(directory)?;
                let old_stripe_count = stripe.default_stripe_count;
                let get_charge = |it| Charge::from_directory(it, stripe.get_project_id());
                self.growth =
                    Growth::from_charges(get_charge(&old_permissions), get_charge(&permissions));
                let changes = DirectoryChanges {
                    permissions,
                    are_permissions_changed: permissions != old_permissions,
                    default_stripe_count: changes.default_stripe_count.unwrap_or(old_stripe_count),
                    access_time,
                    modify_time,
                };
                self.add_step(
                    directory.shards,
                    Action::SetDirectoryAttributes { directory: directory.inode, changes },
                )?;
            }
        }
        Ok(ChangeOutput::Done)
    }
}

/// Applies Linux's rules for chown and chmod.
fn compute_permissions(
    caller: &Credentials,
    node: &Node,
    old: Permissions,
    changes: &AttributeChanges,
) -> Result<Permissions, Errno> {
    let uid = changes.uid.filter(|uid| *uid != AttributeChanges::UNCHANGED_UID);
    let mut new = Permissions {
        mode: old.mode,
        uid: uid.unwrap_or(old.uid),
        gid: changes.gid.unwrap_or(old.gid),
    };
    let names_owner = uid.is_some() || changes.gid.is_some();
    if names_owner {
        let is_owners_change = caller.uid == old.uid
            && new.uid == old.uid
            && (new.gid == old.gid || caller.is_in_group(new.gid));
        let is_capable =
            |permissions| caller.has_capability_over(CapabilitySet::CHOWN, permissions);
        if !(is_owners_change || is_capable(&old) && is_capable(&new)) {
            return Err(Errno::EPERM);
        }
    }
    if (changes.uid.is_some() || changes.gid.is_some()) && !node.is_directory() {
        let clears_setgid = old.mode & MODE_GROUP_EXECUTE != 0 || !caller.may_set_setgid(&old);
        new.mode &= !(MODE_SETUID | if clears_setgid { MODE_SETGID } else { 0 });
        if !names_owner && new.mode != old.mode {
            old.check_owner(caller)?;
        }
    }
    if let Some(mode) = changes.mode {
        if matches!(node, Node::File(file) if file.kind == FileKind::Symlink) {
            return Err(Errno::EOPNOTSUPP);
        }
        old.check_owner(caller)?;
        new.mode = mode & MODE_MASK & !if caller.may_set_setgid(&new) { 0 } else { MODE_SETGID };
    }
    Ok(new)
}

fn check_time_changes(
    caller: &Credentials,
    control @ AccessControl { permissions, .. }: &AccessControl,
    changes: &AttributeChanges,
) -> Result<(), Errno> {
    match (changes.access_time, changes.modify_time) {
        (None, None) => Ok(()),
        (Some(TimeChange::Now), Some(TimeChange::Now)) => {
            permissions.check_owner(caller).or_else(|_| control.check_access(caller, ACCESS_WRITE))
        }
        _ => permissions.check_owner(caller),
    }
}
