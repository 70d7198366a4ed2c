//! create, mknod and symlink. The inode is made on the shard of its entry.

use varve_proto::{
    ACCESS_EXECUTE, ACCESS_WRITE, CapabilitySet, ChangeOutput, DataEpoch, DataPolicy,
    DirectoryHandle, EntryPosition, Errno, FileHandle, FileKind, InodeId, MODE_MASK, MODE_SETGID,
    Name, NewFile, Node, Permissions, check_symlink_target,
};

use super::PlanResult;
use super::set_acl::ChildKind;
use super::set_attributes::MODE_GROUP_EXECUTE;
use crate::planner::{EntryState, Planner};
use crate::{Action, Growth, Inode, InodeExtension, Times};

impl Planner<'_> {
    pub(super) fn plan_create(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
        file: &NewFile,
        mode: u16,
    ) -> PlanResult {
        let parent_permissions = match file {
            NewFile::Temporary { .. } => self.require_writable(parent)?,
            _ => self.require_absent(parent, name)?,
        };
        self.add_create_steps(parent, name, (EntryState::default(), parent_permissions), file, mode)
    }

    /// Checks what a new entry of `parent` would require. Returns its permissions.
    fn require_writable(&mut self, parent: &DirectoryHandle) -> PlanResult<Permissions> {
        self.add_read(parent.inode);
        let stripe = self.namespace.get_stripe(parent)?;
        stripe.check_mutable()?;
        stripe.check_access(self.context.validation.caller, ACCESS_WRITE | ACCESS_EXECUTE)?;
        self.context.validation.check_space()?;
        Ok(stripe.permissions)
    }

    pub(super) fn add_create_steps(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
        (old_entry, parent_permissions): (EntryState, Permissions),
        file: &NewFile,
        mode: u16,
    ) -> PlanResult {
        let caller = self.context.validation.caller;
        let mut permissions = self.get_new_permissions(&parent_permissions, mode & MODE_MASK);
        if mode & MODE_GROUP_EXECUTE != 0 && !caller.may_set_setgid(&permissions) {
            permissions.mode &= !MODE_SETGID;
        }
        let stripe = self.namespace.get_stripe(parent)?;
        permissions.mode = stripe.restrict_new_mode(permissions.mode, caller.umask);
        let policy = DataPolicy::from_xattrs(&stripe.xattrs);
        let mut fields = stripe.create_child_fields(match file {
            NewFile::Symlink { .. } => ChildKind::Symlink,
            _ => ChildKind::Other,
        });
        if let NewFile::Temporary { is_linkable: true, .. } = file {
            fields.get_or_insert_default().is_linkable = true;
        }
        let time = self.context.time;
        self.namespace.start_epoch.get_or_insert(DataEpoch::from_time(time));
        let snapshot_epoch = self.namespace.get_snapshot_epoch();
        let create_data_extension = || {
            let mut data = file.create_data_state(policy, time)?;
            data.snapshots.epoch = snapshot_epoch;
            Some(Box::new(InodeExtension { data: Some(data), ..Default::default() }))
        };
        let mut extension = match file {
            NewFile::Fifo | NewFile::Socket => None,
            NewFile::Regular => create_data_extension(),
            NewFile::OpenRegular { layout }
            | NewFile::LeasedRegular { layout, .. }
            | NewFile::Temporary { layout, .. } => {
                if !layout.is_valid() {
                    return Err(Errno::EINVAL.into());
                } else if !self.namespace.data_settings.allows_layout(layout) {
                    return Err(Errno::ESTALE.into());
                } else if let NewFile::LeasedRegular { holder, .. }
                | NewFile::Temporary { holder, .. } = file
                {
                    self.namespace.holds.renew_open_leases(*holder, &[]);
                }
                self.namespace
                    .record_domain_count(layout, policy.get_copy_count(layout.default_copy_count));
                create_data_extension()
            }
            NewFile::Symlink { target } => {
                check_symlink_target(target)?;
                permissions.mode = 0o777;
                Some(Box::new(InodeExtension {
                    symlink_target: target.clone(),
                    ..Default::default()
                }))
            }
            NewFile::CharacterDevice { device } | NewFile::BlockDevice { device }
                if caller.has_global_capability(CapabilitySet::MKNOD) =>
            {
                Some(Box::new(InodeExtension { device: *device, ..Default::default() }))
            }
            NewFile::CharacterDevice { .. } | NewFile::BlockDevice { .. } => {
                return Err(Errno::EPERM.into());
            }
        };
        if fields.is_some() {
            extension.get_or_insert_default().reserved = fields;
        }
        let (shard, kind) = (self.get_shard(), file.get_kind());
        let id = InodeId::new(self.context.id, shard);
        let node = Node::File(FileHandle { inode: id, kind });
        let size = extension.as_ref().map_or(0, |extension| extension.symlink_target.len() as u64);
        let (times, positions) =
            (Times::new(time), [EntryPosition::new(parent.inode, name)].into());
        let mut inode =
            Inode { kind, permissions, link_count: 1, size, times, positions, extension };
        self.growth = Growth::from_charges(None, inode.get_charge());
        if let NewFile::Temporary { .. } = file {
            (inode.link_count, inode.positions) = Default::default();
            inode
                .get_data_mut()
                .into_iter()
                .for_each(|it| it.snapshots.unlink_epoch = snapshot_epoch);
        } else {
            self.set_entry(parent, name, old_entry, Some(node))?;
        }
        let reason = inode.get_queue_reason();
        self.add_step(shard.into(), Action::PutInode { id, inode, is_new: true })?;
        if reason.is_some() {
            self.add_step(id.get_owner_shard().into(), Action::SetQueueEntry { id, reason })?;
        }
        let is_opened = kind == FileKind::Regular && *file != NewFile::Regular;
        if is_opened && policy != DataPolicy::default() {
            let file = FileHandle { inode: id, kind };
            return Ok(ChangeOutput::CreatedWithPolicy { file, permissions, time, policy });
        }
        Ok(ChangeOutput::Created { node, permissions, time })
    }

    /// A setgid directory gives its group to what is made in it.
    pub(super) fn get_new_permissions(&self, parent: &Permissions, mode: u16) -> Permissions {
        let caller = self.context.validation.caller;
        Permissions {
            mode,
            uid: caller.uid,
            gid: if parent.mode & MODE_SETGID != 0 { parent.gid } else { caller.gid },
        }
    }
}
