//! Changes that Linux lacks: those with conditions, and a link that replaces a file.

use varve_proto::{
    Credentials, Errno, InodeId, NewFile, NewLink, Node, PathEntry, RenameConditions,
};

use super::Model;
use super::entry_rules::{Location, Plan};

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

    pub(super) fn plan_conditional_removal(
        &self,
        caller: &Credentials,
        location: Location<'_>,
        expected_node: Option<Node>,
        expected_path: &[PathEntry],
    ) -> Plan {
        let is_met = expected_node.is_none_or(|node| self.has_child(location, node.get_inode()))
            && self.has_path(expected_path, location.0.inode);
        let expects_directory = expected_node.is_some_and(|node| node.is_directory());
        add_condition(self.plan_removal(caller, location, expects_directory), is_met, Errno::ENOENT)
    }

    pub(super) fn plan_conditional_rename(
        &self,
        caller: &Credentials,
        source: Location<'_>,
        target: Location<'_>,
        conditions: &RenameConditions,
    ) -> Plan {
        let is_met = self.has_child(source, conditions.expected_node.get_inode())
            && self.has_path(&conditions.expected_path, source.0.inode);
        add_condition(self.plan_rename(caller, source, target, true), is_met, Errno::ENOENT)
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

    pub(super) fn plan_replacing_link(
        &self,
        caller: &Credentials,
        location: Location<'_>,
        link: &NewLink,
        expected_path: &[PathEntry],
        new_inode: InodeId,
    ) -> Plan {
        let plan = match link {
            NewLink::Hard(file) if self.has_child(location, file.inode) => self
                .look_up_child(caller, location.0, location.1)
                .map(|_| Vec::new())
                .map_err(Into::into),
            NewLink::Hard(file) => self.plan_link(caller, file, location, true),
            NewLink::Symbolic(target) => {
                let file = NewFile::Symlink { target: target.clone() };
                self.plan_create(caller, location, &file, 0o777, new_inode, true)
            }
        };
        add_condition(plan, self.has_path(expected_path, location.0.inode), Errno::ENOENT)
    }
}
