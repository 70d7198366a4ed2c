//! Changes that Linux lacks: those with conditions, and a link that replaces a file.

use varve_proto::{
    AttributeFilter, Change, Credentials, DirectoryHandle, Errno, InodeId, InodeUpdate, LinkSource,
    Name, NewFile, Node, PathEntry, Preconditions,
};

use super::entry_rules::{Location, Plan};
use super::{ErrnoSet, Model};

/// Makes `errno` one of the possible errors of `plan`, unless `is_met`.
fn add_condition(plan: Plan, is_met: bool, errno: Errno) -> Plan {
    if is_met {
        return plan;
    }
    let mut errnos = plan.err().unwrap_or_default();
    errnos.insert_if(true, errno);
    Err(errnos)
}

impl Model {
    fn has_child(&self, (parent, name): Location<'_>, child: InodeId) -> bool {
        let found = self.find_child(self.get_key(parent.inode), name);
        found.is_some_and(|(key, _)| key == self.get_key(child))
    }

    fn has_path(&self, path: &[PathEntry], mut directory: InodeId) -> bool {
        path.iter().rev().all(|(parent, name)| {
            self.has_child((parent, name), std::mem::replace(&mut directory, parent.inode))
        })
    }

    /// The model lacks the times that shards choose, so it supports no bounds on times.
    fn matches_filter(&self, (parent, name): Location<'_>, filter: &AttributeFilter) -> bool {
        let times = [filter.modified_after, filter.modified_before, filter.changed_before];
        assert_eq!(times, [None; 3], "the model cannot judge a filter on times");
        self.find_child(self.get_key(parent.inode), name).is_some_and(|child @ (_, inode)| {
            let (_, size, ..) = self.compute_counts(child);
            !inode.is_directory()
                && filter.uid.is_none_or(|uid| uid == inode.permissions.uid)
                && filter.gid.is_none_or(|gid| gid == inode.permissions.gid)
                && (filter.min_size.unwrap_or(0)..=filter.max_size.unwrap_or(u64::MAX))
                    .contains(&size)
        })
    }

    /// Makes `plan`, the plan of `change` without its preconditions, fail unless they hold.
    pub(super) fn add_preconditions(&self, plan: Plan, change: &Change) -> Plan {
        let (Some(Preconditions { node, path, filter }), Some(location)) =
            (change.get_preconditions(), change.list_entries().next())
        else {
            return plan;
        };
        let is_in_place = node.is_none_or(|node| self.has_child(location, node.get_inode()))
            && self.has_path(path, location.0.inode);
        let is_match = filter.as_ref().is_none_or(|filter| self.matches_filter(location, filter));
        add_condition(add_condition(plan, is_in_place, Errno::ENOENT), is_match, Errno::ESTALE)
    }

    pub(super) fn plan_update(
        &self,
        caller: &Credentials,
        node: &Node,
        update: &InodeUpdate,
        path: &[PathEntry],
    ) -> Plan {
        let plan = match update {
            InodeUpdate::Attributes(changes) => self.plan_attributes(caller, node, changes),
            InodeUpdate::Xattr(name, change) => self.plan_xattr(caller, node, name, change),
        };
        add_condition(plan, self.has_path(path, node.get_inode()), Errno::ENOENT)
    }

    /// `names` is a valid count of names on one shard.
    pub(super) fn plan_file_removals(
        &self,
        caller: &Credentials,
        parent: &DirectoryHandle,
        names: &[Name],
        path: &[PathEntry],
    ) -> Plan {
        let (mut updates, mut errnos, mut keys) = (Vec::new(), ErrnoSet::default(), Vec::new());
        for name in names {
            match self.plan_removal(caller, (parent, name), false) {
                Ok(mut name_updates) => updates.append(&mut name_updates),
                Err(name_errnos) => {
                    name_errnos.iter().for_each(|errno| errnos.insert_if(true, errno))
                }
            }
            if let Some((key, _)) = self.find_child(self.get_key(parent.inode), name) {
                errnos.insert_if(keys.contains(&key), Errno::EINVAL);
                keys.push(key);
            }
        }
        errnos.insert_if(!self.has_path(path, parent.inode), Errno::ENOENT);
        errnos.into_result().map(|()| updates)
    }

    pub(super) fn plan_directory_replacement(
        &self,
        caller: &Credentials,
        source: Location<'_>,
        target: Location<'_>,
        expected_target: InodeId,
    ) -> Plan {
        let is_met =
            self.has_child(target, expected_target) && !self.has_child(source, expected_target);
        add_condition(self.plan_rename(caller, source, target, false), is_met, Errno::ESTALE)
    }

    pub(super) fn plan_link(
        &self,
        caller: &Credentials,
        source: &LinkSource,
        location: Location<'_>,
        replaces_file: bool,
        new_inode: InodeId,
    ) -> Plan {
        let source = match source {
            LinkSource::File(file) => self.find_inode(file.inode),
            // As in Linux, an error of the source's lookup hides those of the target.
            LinkSource::Entry(parent, name) => Some(self.look_up_child(caller, parent, name)?),
            LinkSource::Symlink(target) => {
                let file = NewFile::Symlink { target: target.clone() };
                return self.plan_create(caller, location, &file, 0o777, new_inode, replaces_file);
            }
        };
        if replaces_file && source.is_some_and(|(key, _)| self.has_child(location, key)) {
            self.look_up_child(caller, location.0, location.1)?;
            return Ok(Vec::new());
        }
        self.plan_link_insertion(caller, source, location, replaces_file)
    }
}
