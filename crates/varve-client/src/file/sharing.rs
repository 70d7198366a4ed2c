//! The steps that any client takes on a file that has writers, whether or not it has the file open:
//! recalls, barriers, the end of write-sharing, and stat.

use std::time::Duration;

use futures::future::join_all;
use varve_proto::{
    AttributeChanges, Attributes, Change, ChangeOutput, ContentState, DataChange, DataError,
    DataOutput, DataRequest, DataState, Errno, FileIntent, FileState, FileUse, InodeId,
    MonotonicTime, Node, ObjectRange, ObjectStatus, Query, QueryOutput, Sharing, Timestamp,
    WriteSummary,
};

use super::open_file::{create_epoch_error, locate_object};
use super::state::AccessMode;
use crate::data_engine::convert_data_error;
use crate::{Cause, Changed, Client, Error};

/// Bound on the wait of a lookup for uncommitted writes. It exceeds the wait for a silent holder.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Returns a current state in which the file has no barrier and no other client's exclusive
    /// lease.
    pub(super) async fn use_file(
        &self,
        inode: InodeId,
        intent: FileIntent,
        deadline: MonotonicTime,
    ) -> Result<FileState, Error> {
        let holder = self.get_data_service()?.holder;
        loop {
            let state = self.query_file_use(inode, intent, deadline).await?.state;
            if !matches!(get_data(&state)?.sharing, Sharing::Exclusive(it) if it != holder) {
                return Ok(state);
            }
            self.check_file_deadline(inode, deadline)?;
        }
    }

    /// Sends `Query::UseFile` until the file has no barrier, and does the work that the replies name.
    async fn query_file_use(
        &self,
        inode: InodeId,
        intent: FileIntent,
        deadline: MonotonicTime,
    ) -> Result<FileUse, Error> {
        let holder = self.get_data_service()?.holder;
        let mut may_end_writing = true;
        loop {
            let query = Query::UseFile { inode, holder, intent };
            let file_use = match self.query_until(query, deadline).await? {
                QueryOutput::FileUse(file_use) => *file_use,
                output => return Err(Error::from_unexpected_reply(output)),
            };
            let data = get_data(&file_use.state)?;
            let result = if data.barrier.is_some() {
                self.confirm_epoch(inode, data, deadline).await
            } else if file_use.can_end_writing && may_end_writing {
                may_end_writing = !data.sharing.is_shared();
                self.end_writing(inode, data).await
            } else {
                return Ok(file_use);
            };
            result.map_err(Error::into_not_applied)?;
            self.check_file_deadline(inode, deadline)?;
        }
    }

    async fn end_writing(&self, inode: InodeId, data: &DataState) -> Result<(), Error> {
        let engine = &self.get_data_service()?.engine;
        // The barrier would make the file's other stripes wait for a server that is down.
        if data.sharing.is_shared() && !super::placement::is_connected(engine, &data.layout).await {
            return Ok(());
        }
        let change = DataChange::EndWriting { generation: data.generation };
        match self.change_file_data(inode, change).await {
            Err(error) if error != Errno::ESTALE => Err(error),
            _ => Ok(()),
        }
    }

    /// Applies `data.epoch` on all data servers and records that, unless there is a later epoch.
    pub(super) async fn confirm_epoch(
        &self,
        inode: InodeId,
        data: &DataState,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        if let Some(writes) = self.summarize_objects(inode, data, deadline).await? {
            let change = DataChange::ConfirmEpoch { epoch: data.epoch, writes };
            self.change_until(Change::Data { inode, change }, deadline).await?;
        }
        Ok(())
    }

    /// Completes the barrier of a change that was applied. An error leaves its outcome unknown.
    pub(super) async fn complete_barrier(&self, inode: InodeId) -> Result<(), Error> {
        match self.query_file_use(inode, FileIntent::Stat, self.compute_deadline()).await {
            Ok(_) | Err(Error::Errno(Errno::ENOENT)) => Ok(()),
            Err(error @ Error::DataUnavailable { .. }) => Err(error),
            Err(Error::NotApplied { shard: server, cause }) => {
                Err(Error::OutcomeUnknown { shard: server, cause })
            }
            Err(error) => {
                let cause = Cause::Unreachable(error.to_string().into());
                Err(Error::OutcomeUnknown { shard: inode.get_home(), cause })
            }
        }
    }

    /// Applies `data.epoch` on all data servers, and returns the writes that their objects hold, or
    /// `None` if the file has a later epoch.
    pub(super) async fn summarize_objects(
        &self,
        inode: InodeId,
        data: &DataState,
        deadline: MonotonicTime,
    ) -> Result<Option<WriteSummary>, Error> {
        let engine = &self.get_data_service()?.engine;
        let fetch_status = |stripe_index| async move {
            let (server, object) = locate_object(inode, data, stripe_index);
            let request = DataRequest::Read { object, range: ObjectRange { offset: 0, length: 0 } };
            match engine.send_request(server, deadline, &request).await? {
                Ok((DataOutput::Data { status, .. }, _)) => Ok(Some(status)),
                Ok((output, _)) => Err(Error::from_unexpected_reply(output)),
                Err(DataError::StaleEpoch { .. }) => Ok(None),
                // Such an object accepts no write, and the inode has the size of the synced ones.
                Err(error) if error.is_data_loss() => Ok(Some(ObjectStatus::default())),
                Err(error) => Err(convert_data_error(server, error)),
            }
        };
        let statuses = join_all((0..data.layout.stripes.len()).map(fetch_status)).await;
        let mut writes = WriteSummary::default();
        for (stripe_index, status) in statuses.into_iter().enumerate() {
            let Some(status) = status? else {
                let epoch = get_data(&self.get_file_state(inode, 0).await?)?.epoch;
                let is_later = epoch > data.epoch;
                return if is_later { Ok(None) } else { Err(create_epoch_error(inode, epoch)) };
            };
            add_object_status(&mut writes, data, stripe_index, status);
        }
        Ok(Some(writes))
    }

    /// Returns the file's state with the size and the times of all writes that have returned.
    pub(super) async fn stat_file(&self, inode: InodeId) -> Result<FileState, Error> {
        let deadline = self.compute_deadline();
        loop {
            let FileUse { mut state, report, .. } =
                self.query_file_use(inode, FileIntent::Stat, deadline).await?;
            let data = get_data(&state)?;
            match (data.sharing, report) {
                (Sharing::None, _) => {}
                (Sharing::Exclusive(_), Some(report)) if report.generation == data.generation => {
                    add_writes(&mut state, report.size, report.time);
                }
                // The holder is silent, or has committed its writes since `state` was read.
                (Sharing::Exclusive(_), _) => state = self.get_file_state(inode, 0).await?,
                _ => match self.summarize_objects(inode, data, deadline).await? {
                    Some(writes) => add_writes(&mut state, writes.size, writes.time),
                    None => continue,
                },
            }
            return Ok(state);
        }
    }

    /// Adds the uncommitted writes of all clients to `attributes` that are
    /// [`ContentState::Provisional`]. Every stat call does this; [`Self::query`] does not.
    #[inline]
    pub async fn complete_attributes(&self, attributes: Attributes) -> Result<Attributes, Error> {
        if attributes.contents != ContentState::Provisional || self.get_data_service().is_err() {
            return Ok(attributes);
        }
        Box::pin(self.fetch_uncommitted_writes(attributes)).await
    }

    /// Like [`Self::complete_attributes`], but leaves them provisional after a failure, so that a
    /// name can be renamed or removed while a data server is down.
    #[inline]
    pub(crate) async fn try_complete_attributes(&self, attributes: Attributes) -> Attributes {
        if attributes.contents != ContentState::Provisional {
            return attributes;
        }
        let timeout = self.get_timeout().map_or(LOOKUP_TIMEOUT, |it| it.min(LOOKUP_TIMEOUT));
        self.with_timeout(timeout).complete_attributes(attributes).await.unwrap_or(attributes)
    }

    async fn fetch_uncommitted_writes(
        &self,
        mut attributes: Attributes,
    ) -> Result<Attributes, Error> {
        self.overlay_attributes(&mut attributes);
        if attributes.contents != ContentState::Provisional {
            return Ok(attributes);
        }
        let state = match self.stat_file(attributes.node.get_inode()).await {
            // The file has been removed and reclaimed since `attributes` were read.
            Err(error) if error == Errno::ENOENT => return Ok(attributes),
            result => result?,
        };
        let data = get_data(&state)?;
        let own_lease = Sharing::Exclusive(self.get_data_service()?.holder);
        let contents = if data.sharing == Sharing::None || data.sharing == own_lease {
            ContentState::Stable(data.generation)
        } else {
            ContentState::Volatile
        };
        let FileState { size, modify_time, change_time, .. } = state;
        Ok(Attributes { size, modify_time, change_time, contents, ..attributes })
    }

    /// Does what [`Self::complete_attributes`] does, if that needs no request because this client
    /// is the file's only writer.
    pub fn overlay_attributes(&self, attributes: &mut Attributes) {
        if attributes.contents != ContentState::Provisional {
            return;
        }
        let Ok(service) = self.get_data_service() else { return };
        let Some(file) = service.find_file(attributes.node.get_inode()) else { return };
        let state = file.state.lock();
        let mode = state.get_access_mode(service.holder, FileIntent::Stat, file.get_time());
        let (Some(AccessMode::Exclusive), Some(report)) = (mode, state.get_write_report()) else {
            return;
        };
        if report.time > attributes.change_time {
            attributes.modify_time = report.time;
            attributes.change_time = report.time;
        } else if report.time != Timestamp::default() && report.time != attributes.modify_time {
            // Only the home knows whether the later change has set the modification time.
            return;
        }
        attributes.size = report.size;
        attributes.contents = ContentState::Stable(report.generation);
    }

    /// Applies `changes` to `node`, in order with the writes to it.
    pub(crate) async fn change_attributes(
        &self,
        node: Node,
        changes: AttributeChanges,
        deadline: MonotonicTime,
    ) -> Result<Changed, Error> {
        let inode = node.get_inode();
        let file = self.get_data_service().ok().and_then(|service| service.find_file(inode));
        if let Some(file) = &file
            && (changes.mode.is_some() || changes.modify_time.is_some())
        {
            // A later commit could clear the new setuid bit or replace the new time.
            Box::pin(file.wait_for_flush(self)).await.map_err(Error::into_not_applied)?;
        }
        let result = self.change_until(Change::SetAttributes { node, changes }, deadline).await;
        if let Some(file) = file.filter(|_| changes.modify_time.is_some()) {
            // The next write needs the new `DataState::time_floor`.
            file.expire_state();
        }
        let mut changed = result?;
        if changed.output == ChangeOutput::BarrierRaised {
            Box::pin(self.complete_barrier(inode)).await?;
            changed.output = ChangeOutput::Done;
        }
        Ok(changed)
    }

    /// Ends a retry loop on the file `inode` at `deadline`.
    pub(super) fn check_file_deadline(
        &self,
        inode: InodeId,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        if self.get_engine().get_time() < deadline {
            return Ok(());
        }
        Err(Error::NotApplied { shard: inode.get_home(), cause: Cause::FileInUse })
    }
}

/// Gives `ENOENT` for a file that is being reclaimed.
fn get_data(state: &FileState) -> Result<&DataState, Errno> {
    state.data.as_ref().filter(|data| !data.is_reclaiming).ok_or(Errno::ENOENT)
}

/// Makes the change to `state` that the commit of the writes will make.
fn add_writes(state: &mut FileState, size: u64, time: Timestamp) {
    state.size = state.size.max(size);
    let get_floor = |data: &DataState| data.get_time_floor(state.modify_time, state.change_time);
    if state.data.as_ref().is_some_and(|data| time > get_floor(data)) {
        state.modify_time = time;
        state.change_time = state.change_time.max(time);
    }
}

/// Adds the writes that the object on `stripe_index` holds to `writes`.
pub(super) fn add_object_status(
    writes: &mut WriteSummary,
    data: &DataState,
    stripe_index: usize,
    status: ObjectStatus,
) {
    writes.size = writes.size.max(data.layout.get_file_size(stripe_index, status.size));
    writes.time = writes.time.max(status.modify_time);
    if let Some(version) = status.version.filter(|_| status.size > 0) {
        writes
            .copy_versions
            .raise_version(data.layout.stripes[stripe_index].get_primary().get_id(), version);
    }
}
