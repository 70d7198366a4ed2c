//! Changes to a regular file's size, layout, epoch and locks, and its reclamation.

use varve_proto::{
    ChangeOutput, ClientId, Credentials, DataChange, DataLayout, DataState, Errno, FileHandle,
    FileKind, FileState, InodeId, LockRequest, MAX_FILE_BYTES, MAX_TRUNCATION_COUNT, MODE_SETGID,
    MODE_SETUID, PendingAppend, Timestamp, Truncation,
};

use super::PlanResult;
use super::set_attributes::MODE_GROUP_EXECUTE;
use crate::planner::Planner;
use crate::{Action, Inode, Namespace, OpenFileLeases, ReadError};

impl Inode {
    /// A lease on the inode carries this, so it depends on nothing else.
    pub(crate) fn get_file_state(&self) -> FileState {
        FileState {
            size: self.size,
            link_count: self.link_count,
            modify_time: self.times.modify,
            change_time: self.times.change,
            data: self.get_data().cloned(),
        }
    }
}

impl Namespace {
    /// Answers `Query::GetFileState`.
    pub fn get_file_state(
        &mut self,
        caller: &Credentials,
        id: InodeId,
        access: u16,
    ) -> Result<FileState, ReadError> {
        let inode = self.get_inode(FileHandle { inode: id, kind: FileKind::Regular })?;
        inode.permissions.check_access(caller, access)?;
        let mut state = inode.get_file_state();
        if let Some(data) = &mut state.data {
            data.locks.retain(|lock| self.holds.is_holder_alive(lock.holder));
            self.holds.remove_expired_appends(id, &mut data.pending_appends);
        }
        Ok(state)
    }
}

impl Planner<'_> {
    pub(super) fn plan_change_data(&mut self, id: InodeId, change: &DataChange) -> PlanResult {
        self.add_read(id);
        let server = self.get_server().into();
        let file = FileHandle { inode: id, kind: FileKind::Regular };
        let mut inode = self.namespace.get_inode(file)?.clone();
        let old_reason = inode.get_queue_reason();
        let extension = inode.extension.get_or_insert_default();
        let mut data = match (extension.data.take(), change) {
            (Some(data), DataChange::FinishReclaim) if data.is_reclaiming => {
                self.add_step(server, Action::RemoveInode { id })?;
                return Ok(ChangeOutput::Done);
            }
            (Some(data), _) if data.is_reclaiming => return Err(Errno::ENOENT.into()),
            (Some(data), _) => data,
            (None, DataChange::Initialize { .. }) => DataState::default(),
            (None, _) => return Err(Errno::EBADF.into()),
        };
        let output = self.apply_data_change(id, &mut inode, &mut data, change)?;
        inode.extension.get_or_insert_default().data = Some(data);
        let reason = inode.get_queue_reason();
        self.add_step(server, Action::PutInode { id, inode, is_new: false })?;
        if reason != old_reason {
            self.add_step(server, Action::SetQueueEntry { id, reason })?;
        }
        Ok(output)
    }

    fn apply_data_change(
        &mut self,
        id: InodeId,
        inode: &mut Inode,
        data: &mut DataState,
        change: &DataChange,
    ) -> Result<ChangeOutput, Errno> {
        let (caller, time) = (self.context.validation.caller, self.context.time);
        let holds = &mut self.namespace.holds;
        holds.remove_expired_appends(id, &mut data.pending_appends);
        match *change {
            DataChange::Initialize { ref layout } => set_layout(data, layout)?,
            DataChange::CommitSize { epoch, .. } | DataChange::ReserveAppend { epoch, .. }
                if epoch != data.epoch =>
            {
                return Err(Errno::ESTALE);
            }
            DataChange::CommitSize { size, ref written_stripes, holder, append_end, .. } => {
                data.written_stripes.merge_versions(written_stripes);
                for append in data.pending_appends.iter_mut().filter(|it| it.holder == holder) {
                    append.start = append.start.max(append_end);
                }
                data.pending_appends.retain(|append| append.start < append.end);
                set_size(inode, inode.size.max(size), caller, time)?;
                let readable_size = data.get_readable_size(holder, inode.size);
                return Ok(ChangeOutput::Committed { size: inode.size, readable_size, time });
            }
            DataChange::ReserveAppend { minimum_offset, length, holder, .. } => {
                let offset = inode.size.max(data.reserved_size).max(minimum_offset);
                data.reserved_size = check_size(offset.saturating_add(length))?;
                let end = data.reserved_size;
                match data.pending_appends.iter_mut().find(|append| append.holder == holder) {
                    Some(append) => append.end = end,
                    None => data.pending_appends.push(PendingAppend { holder, start: offset, end }),
                }
                holds.renew_appends(id, holder);
                let readable_size = data.get_readable_size(holder, inode.size);
                return Ok(ChangeOutput::Reserved { offset, readable_size });
            }
            DataChange::Truncate { size } => {
                // An extension truncations too: a crashed writer may have left bytes past the size.
                push_truncation(data, size.min(inode.size.max(data.reserved_size)))?;
                set_size(inode, size, caller, time)?;
            }
            DataChange::ConfirmTruncations { epoch } => {
                data.confirmed_epoch = data.confirmed_epoch.max(epoch.min(data.epoch));
            }
            DataChange::SetLock { holder, ref request } => set_lock(data, holds, holder, request)?,
            DataChange::BeginReclaim if inode.link_count == 0 && !holds.is_file_held(id) => {
                data.is_reclaiming = true;
            }
            DataChange::BeginReclaim | DataChange::FinishReclaim => return Err(Errno::EBUSY),
        }
        Ok(ChangeOutput::Done)
    }
}

pub(super) fn set_layout(data: &mut DataState, layout: &DataLayout) -> Result<(), Errno> {
    if !layout.is_valid() {
        return Err(Errno::EINVAL);
    }
    if data.layout.is_empty() {
        data.layout = layout.clone();
    }
    Ok(())
}

fn check_size(size: u64) -> Result<u64, Errno> {
    if size <= MAX_FILE_BYTES { Ok(size) } else { Err(Errno::EFBIG) }
}

/// As in Linux, a change of contents by anyone but root clears setuid and setgid.
fn set_size(
    inode: &mut Inode,
    size: u64,
    caller: &Credentials,
    time: Timestamp,
) -> Result<(), Errno> {
    inode.size = check_size(size)?;
    (inode.times.modify, inode.times.change) = (time, time);
    let permissions = &mut inode.permissions;
    if !caller.is_root() {
        let clears_setgid =
            permissions.mode & MODE_GROUP_EXECUTE != 0 || !caller.is_in_group(permissions.gid);
        permissions.mode &= !(MODE_SETUID | if clears_setgid { MODE_SETGID } else { 0 });
    }
    Ok(())
}

fn push_truncation(data: &mut DataState, size: u64) -> Result<(), Errno> {
    data.truncations.retain(|cut| cut.size < size);
    if data.truncations.len() >= MAX_TRUNCATION_COUNT {
        if data.truncations[0].epoch > data.confirmed_epoch {
            return Err(Errno::EBUSY);
        }
        data.forgotten_epoch = data.truncations.remove(0).epoch;
    }
    data.epoch += 1;
    data.truncations.push(Truncation { epoch: data.epoch, size });
    data.reserved_size = data.reserved_size.min(size);
    data.pending_appends.iter_mut().for_each(|append| append.end = append.end.min(size));
    data.pending_appends.retain(|append| append.start < append.end);
    if data.layout.is_empty() {
        data.confirmed_epoch = data.epoch;
    }
    Ok(())
}

fn set_lock(
    data: &mut DataState,
    holds: &mut OpenFileLeases,
    holder: ClientId,
    request: &LockRequest,
) -> Result<(), Errno> {
    holds.renew_open_leases(holder, &[]);
    data.locks.retain(|lock| holds.is_holder_alive(lock.holder));
    data.locks = request.apply_to_locks(holder, &data.locks)?;
    Ok(())
}
