//! The change of an inode's project ID. For a directory, it changes every stripe.

use varve_proto::{CapabilitySet, ChangeOutput, Errno, Node, XattrChange};

use super::PlanResult;
use crate::planner::Planner;
use crate::{Action, Namespace, ReadError, ReservedFields};

impl Namespace {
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
fn parse_project_id(change: &XattrChange) -> Result<u32, Errno> {
    match change {
        XattrChange::Set(value) | XattrChange::Replace(value) => {
            str::from_utf8(value).ok().and_then(|it| it.trim().parse().ok()).ok_or(Errno::EINVAL)
        }
        XattrChange::Create(_) => Err(Errno::EEXIST),
        XattrChange::Remove => Ok(0),
    }
}

impl Planner<'_> {
    /// No limit refuses it, so that an administrator can label a tree that is too large.
    pub(super) fn plan_set_project(&mut self, node: &Node, change: &XattrChange) -> PlanResult {
        self.add_read(node.get_inode());
        let mut fields = self.namespace.get_reserved_fields(node)?;
        if !self.context.validation.caller.has_global_capability(CapabilitySet::SYS_ADMIN) {
            return Err(Errno::EPERM.into());
        }
        let project_id = parse_project_id(change)?;
        if std::mem::replace(&mut fields.project_id, project_id) == project_id {
            return Ok(ChangeOutput::Done);
        }
        match node {
            Node::File(file) => {
                let mut inode = self.namespace.get_inode(*file)?.clone();
                inode.extension.get_or_insert_default().reserved = fields.into_stored();
                inode.raise_change_time(self.context.time);
                self.replace_inode(*file, inode)?;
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
