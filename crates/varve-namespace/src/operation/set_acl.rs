//! The change of an access control list, and its inheritance. For a directory, it changes every stripe.

use varve_proto::{
    ACCESS_ACL_XATTR, Acl, Acls, ChangeOutput, Errno, MODE_SETGID, Node, XattrChange,
    check_acl_support,
};

use super::PlanResult;
use crate::planner::Planner;
use crate::{Action, ReservedFields, Stripe};

const PERMISSION_BITS: u16 = 0o777;

impl Planner<'_> {
    /// As in Linux, `Create` and `Replace` act like `Set`, and an absent list can be removed.
    pub(super) fn plan_set_acl(
        &mut self,
        node: &Node,
        name: &[u8],
        change: &XattrChange,
    ) -> PlanResult {
        use XattrChange::{Create, Remove, Replace, Set};
        let acl = match change {
            Set(value) | Create(value) | Replace(value) => Acl::from_xattr(value)?,
            Remove => None,
        };
        self.add_read(node.get_inode());
        self.namespace.check_mutable(node)?;
        check_acl_support(node)?;
        if name != ACCESS_ACL_XATTR && !node.is_directory() {
            return acl.map_or(Ok(ChangeOutput::Done), |_| Err(Errno::EACCES.into()));
        }
        let caller = self.context.validation.caller;
        let permissions = self.namespace.get_permissions(node)?;
        permissions.check_owner(caller)?;
        let (mut fields, mut mode) = (self.namespace.get_reserved_fields(node)?, permissions.mode);
        let old_byte_count = fields.acls.get_byte_count();
        if name == ACCESS_ACL_XATTR {
            fields.acls.set_access_acl(acl.as_ref());
            if let Some(acl) = acl {
                let cleared_bits =
                    if caller.may_set_setgid(&permissions) { 0 } else { MODE_SETGID };
                mode = mode & !(PERMISSION_BITS | cleared_bits) | acl.get_mode();
            }
        } else {
            fields.acls.default = acl;
        }
        if fields.acls.get_byte_count() > old_byte_count {
            self.context.validation.check_space()?;
        }
        match node {
            Node::File(file) => {
                let mut inode = self.namespace.get_inode(*file)?.clone();
                inode.permissions.mode = mode;
                inode.extension.get_or_insert_default().reserved = fields.into_stored();
                inode.raise_change_time(self.context.time);
                self.replace_inode_attributes(*file, inode)?;
            }
            Node::Directory(directory) => {
                let (inode, fields) = (directory.inode, fields.into());
                let action = Action::SetDirectoryAcls { directory: inode, mode, fields };
                self.add_step(directory.shards, action)?;
            }
        }
        Ok(ChangeOutput::Done)
    }
}

impl Stripe {
    /// Returns the mode of an inode that is created here with `mode`. A default list replaces `umask`.
    #[inline]
    pub(super) fn restrict_new_mode(&self, mode: u16, umask: u16) -> u16 {
        let allowed_bits = self.get_acls().default.as_ref().map_or(!umask, Acl::get_mode);
        mode & (allowed_bits | !PERMISSION_BITS)
    }

    /// Returns the fields of an inode that is created here.
    #[inline]
    pub(super) fn create_child_fields(&self, kind: ChildKind) -> Option<Box<ReservedFields>> {
        let fields = self.reserved.as_deref()?;
        let default = fields.acls.default.as_ref().filter(|_| kind != ChildKind::Symlink);
        let mut acls = Acls::default();
        acls.set_access_acl(default);
        acls.default = default.filter(|_| kind == ChildKind::Directory).cloned();
        ReservedFields { project_id: fields.project_id, acls, ..Default::default() }.into_stored()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ChildKind {
    Directory,
    Symlink,
    Other,
}
