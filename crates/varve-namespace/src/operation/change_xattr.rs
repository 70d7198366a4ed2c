//! setxattr and removexattr.

use varve_proto::{
    ACCESS_WRITE, COPY_COUNT_XATTR, ChangeOutput, DataPolicy, Errno, Node, STRIPE_COUNT_XATTR,
    XattrChange, check_xattr_access,
};

use super::PlanResult;
use crate::Action;
use crate::planner::Planner;

impl Planner<'_> {
    pub(super) fn plan_change_xattr(
        &mut self,
        node: &Node,
        name: &[u8],
        change: &XattrChange,
    ) -> PlanResult {
        self.add_read(node.get_inode());
        self.namespace.check_mutable(node)?;
        let control = self.namespace.get_access_control(node)?;
        check_xattr_access(self.context.validation.caller, node, &control, name, ACCESS_WRITE)?;
        let is_policy = [COPY_COUNT_XATTR, STRIPE_COUNT_XATTR].contains(&name);
        if is_policy {
            control.permissions.check_owner(self.context.validation.caller)?;
            check_policy_change(node, name, change)?;
        }
        let mut xattrs = self.namespace.get_xattrs(node)?.clone();
        xattrs.apply_change(name, change)?;
        if *change != XattrChange::Remove {
            self.context.validation.check_space()?;
        }
        let action = match node {
            Node::File(file) => {
                let mut inode = self.namespace.get_inode(*file)?.clone();
                inode.extension.get_or_insert_default().xattrs = xattrs;
                inode.raise_change_time(self.context.time);
                Action::PutInode { id: file.inode, inode, is_new: false }
            }
            Node::Directory(directory) => {
                // Each stripe creates files, so each has the policy.
                let other_shards = directory.shards - node.get_owner_shards();
                if is_policy && !other_shards.is_empty() {
                    let xattrs = DataPolicy::from_xattrs(&xattrs).to_xattrs();
                    let action = Action::SetDirectoryXattrs { directory: directory.inode, xattrs };
                    self.add_step(other_shards, action)?;
                }
                Action::SetDirectoryXattrs { directory: directory.inode, xattrs }
            }
        };
        self.add_step(node.get_owner_shards(), action)?;
        Ok(ChangeOutput::Done)
    }
}

fn check_policy_change(node: &Node, name: &[u8], change: &XattrChange) -> Result<(), Errno> {
    use XattrChange::{Create, Remove, Replace, Set};
    match change {
        Remove => Ok(()),
        _ if !node.is_directory() => Err(Errno::ENOTDIR),
        Set(value) | Create(value) | Replace(value) => {
            DataPolicy::parse_count(name, value).map(drop)
        }
    }
}
