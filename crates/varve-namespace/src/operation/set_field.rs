//! The change of an inode's project ID or immutability. For a directory, it changes every stripe.

use varve_proto::{
    CapabilitySet, ChangeOutput, DataChange, DataState, DataStripe, Errno, Node, PROJECT_XATTR,
    Sharing, XattrChange,
};

use super::PlanResult;
use crate::planner::Planner;
use crate::{Action, Inode, Namespace, ReadError, ReservedFields, Stripe};

impl ReservedFields {
    /// Returns the value of `name`, for which `is_field_xattr` holds.
    pub fn get_number(&self, name: &[u8]) -> u32 {
        if name == PROJECT_XATTR { self.project_id } else { self.is_immutable.into() }
    }

    fn set_number(&mut self, name: &[u8], number: u32) -> Result<(), Errno> {
        match (name, number) {
            (PROJECT_XATTR, _) => self.project_id = number,
            (_, 0 | 1) => self.is_immutable = number == 1,
            _ => return Err(Errno::EINVAL),
        }
        Ok(())
    }
}

#[inline]
fn check_mutable(fields: Option<&ReservedFields>) -> Result<(), Errno> {
    if fields.is_some_and(|it| it.is_immutable) { Err(Errno::EPERM) } else { Ok(()) }
}

impl Inode {
    #[inline]
    pub(crate) fn check_mutable(&self) -> Result<(), Errno> {
        check_mutable(self.extension.as_ref().and_then(|it| it.reserved.as_deref()))
    }
}

impl Stripe {
    #[inline]
    pub(crate) fn check_mutable(&self) -> Result<(), Errno> {
        check_mutable(self.reserved.as_deref())
    }
}

impl Namespace {
    pub(crate) fn check_mutable(&mut self, node: &Node) -> Result<(), ReadError> {
        Ok(match node {
            Node::File(file) => self.get_inode(*file)?.check_mutable(),
            Node::Directory(directory) => self.get_stripe(directory)?.check_mutable(),
        }?)
    }

    pub fn get_reserved_fields(&mut self, node: &Node) -> Result<ReservedFields, ReadError> {
        let fields = match node {
            Node::File(file) => {
                self.get_inode(*file)?.extension.as_ref().and_then(|it| it.reserved.as_deref())
            }
            Node::Directory(directory) => self.get_stripe(directory)?.reserved.as_deref(),
        };
        Ok(fields.cloned().unwrap_or_default())
    }
}

/// The attribute always exists, and its removal sets 0.
fn parse_number(change: &XattrChange) -> Result<u32, Errno> {
    match change {
        XattrChange::Set(value) | XattrChange::Replace(value) => {
            str::from_utf8(value).ok().and_then(|it| it.trim().parse().ok()).ok_or(Errno::EINVAL)
        }
        XattrChange::Create(_) => Err(Errno::EEXIST),
        XattrChange::Remove => Ok(0),
    }
}

impl Planner<'_> {
    /// Gives `EPERM` if `inode` is immutable and `change` starts a write or sets its count of copies. Writes
    /// need a lease, which no immutable file has.
    pub(super) fn check_data_mutability(
        &self,
        inode: &Inode,
        change: &DataChange,
    ) -> Result<(), Errno> {
        match *change {
            DataChange::SetCopyCount { copy_count, is_default: false }
                if !inode.get_data().is_some_and(|it| self.is_count_correction(it, copy_count)) =>
            {
                inode.check_mutable()
            }
            DataChange::AcquireLease { .. }
            | DataChange::AcquirePageLease { .. }
            | DataChange::ResumeLease { .. }
            | DataChange::ClearSetIdBits
            | DataChange::Truncate { .. } => inode.check_mutable(),
            _ => Ok(()),
        }
    }

    /// Returns whether `copy_count` may be from the repair worker, which lowers a count that the cluster
    /// cannot reach. That removes no copy, unless only snapshots have the file.
    fn is_count_correction(&self, data: &DataState, copy_count: u8) -> bool {
        let keeps_copies = |stripe: &DataStripe| {
            let servers = stripe.list_in_sync_copies().map(|copy| copy.server);
            servers.filter(|it| !self.namespace.data_settings.is_removed(*it)).count()
                <= copy_count.into()
        };
        self.context.validation.caller.is_root()
            && (1..data.layout.policy.copy_count).contains(&copy_count)
            && (data.is_retained() || data.layout.stripes.iter().all(keeps_copies))
    }

    /// No limit refuses it, so that an administrator can label a tree that is too large.
    pub(super) fn plan_set_field(
        &mut self,
        node: &Node,
        name: &[u8],
        change: &XattrChange,
    ) -> PlanResult {
        self.add_read(node.get_inode());
        let mut fields = self.namespace.get_reserved_fields(node)?;
        let (caller, is_project) = (self.context.validation.caller, name == PROJECT_XATTR);
        let capability =
            if is_project { CapabilitySet::SYS_ADMIN } else { CapabilitySet::LINUX_IMMUTABLE };
        if !caller.has_global_capability(capability) {
            return Err(Errno::EPERM.into());
        } else if !is_project {
            self.namespace.get_permissions(node)?.check_owner(caller)?;
        }
        let number = parse_number(change)?;
        if fields.get_number(name) == number {
            return Ok(ChangeOutput::Done);
        } else if is_project {
            check_mutable(Some(&fields))?;
        }
        fields.set_number(name, number)?;
        match node {
            Node::File(file) => {
                let mut inode = self.namespace.get_inode(*file)?.clone();
                // A writer's commits are never refused, so it could continue to change the file.
                if fields.is_immutable
                    && inode.get_data().is_some_and(|it| it.lease.sharing != Sharing::None)
                {
                    return Err(Errno::EBUSY.into());
                }
                inode.extension.get_or_insert_default().reserved = fields.into_stored();
                inode.raise_change_time(self.context.time);
                self.replace_inode_without_quota(*file, inode)?;
            }
            Node::Directory(directory) => {
                let action = Action::SetDirectoryFields {
                    directory: directory.inode,
                    fields: fields.into(),
                };
                self.add_step(directory.shards, action)?;
            }
        }
        Ok(ChangeOutput::Done)
    }
}
