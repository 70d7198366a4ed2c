//! setxattr and removexattr.

use varve_proto::{ACCESS_WRITE, ChangeOutput, Node, XattrChange, check_xattr_access};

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
        let permissions = self.namespace.get_permissions(node)?;
        check_xattr_access(self.context.validation.caller, node, &permissions, name, ACCESS_WRITE)?;
        let mut xattrs = self.namespace.get_xattrs(node)?.clone();
        xattrs.apply_change(name, change)?;
        if *change != XattrChange::Remove {
            self.context.validation.check_space()?;
        }
        let action = match node {
            Node::File(file) => {
                let mut inode = self.namespace.get_inode(*file)?.clone();
                inode.extension.get_or_insert_default().xattrs = xattrs;
                inode.times.change = self.context.time;
                Action::PutInode { id: file.inode, inode, is_new: false }
            }
            Node::Directory(directory) => {
                Action::SetDirectoryXattrs { directory: directory.inode, xattrs }
            }
        };
        self.add_step(node.get_home_shards(), action)?;
        Ok(ChangeOutput::Done)
    }
}
