//! One client's requests to the owner shard of one file, which it need not have open.

use varve_proto::{
    Change, ChangeOutput, DataChange, DataState, Errno, FileHold, FileIntent, FileLock, FileState,
    FileUse, InodeId, LockQuery, MonotonicTime, Query, QueryOutput, Sharing,
};

use super::service::DataService;
use crate::data_engine::DataEngine;
use crate::{Cause, Client, Error};

#[derive(Clone, Copy)]
pub struct OwnerShard<'a> {
    /// Supplies the credentials and the timeout.
    pub client: &'a Client,
    pub service: &'a DataService,
    pub inode: InodeId,
}

impl<'a> OwnerShard<'a> {
    pub fn new(client: &'a Client, inode: InodeId) -> Result<Self, Error> {
        Ok(Self { client, service: client.get_data_service()?, inode })
    }

    pub fn get_engine(self) -> &'a DataEngine {
        &self.service.engine
    }

    /// Returns whether another client has the exclusive lease in `data`.
    pub(super) fn has_foreign_lease(self, data: &DataState) -> bool {
        matches!(data.lease.sharing, Sharing::Exclusive(holder) if holder != self.service.holder)
    }

    pub async fn get_state(self) -> Result<FileState, Error> {
        self.client.get_file_state(self.inode, 0).await
    }

    pub async fn change_data(self, change: DataChange) -> Result<ChangeOutput, Error> {
        self.change_data_until(change, self.client.compute_deadline()).await
    }

    pub(super) async fn change_data_until(
        self,
        change: DataChange,
        deadline: MonotonicTime,
    ) -> Result<ChangeOutput, Error> {
        let change = Change::Data { inode: self.inode, change };
        Ok(self.client.change_until(change, deadline).await?.output)
    }

    pub(super) async fn query_use(
        self,
        intent: FileIntent,
        awaits_unresponsive_holder: bool,
        deadline: MonotonicTime,
    ) -> Result<FileUse, Error> {
        let query = Query::UseFile {
            inode: self.inode,
            holder: self.service.holder,
            intent,
            awaits_unresponsive_holder,
        };
        match self.client.query_until(query, deadline).await? {
            QueryOutput::FileUse(file_use) => Ok(*file_use),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    pub(super) async fn hold_file(self, hold: FileHold) -> Result<(), Error> {
        let query = Query::HoldFile { inode: self.inode, holder: self.service.holder, hold };
        self.client.query(query).await.map(drop)
    }

    pub(super) async fn query_locks(self, query: LockQuery) -> Result<QueryOutput, Error> {
        self.client.query(Query::FileLocks { inode: self.inode, query: Box::new(query) }).await
    }

    /// Sends a `query` that returns `QueryOutput::Lock`.
    pub(super) async fn find_lock(self, query: LockQuery) -> Result<Option<FileLock>, Error> {
        match self.query_locks(query).await? {
            QueryOutput::Lock(lock) => Ok(lock),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Ends a retry loop at `deadline`.
    pub(super) fn check_deadline(self, deadline: MonotonicTime) -> Result<(), Error> {
        if self.get_engine().get_time() < deadline {
            return Ok(());
        }
        Err(self.client.get_engine().create_error(self.inode.get_owner_shard(), Cause::FileInUse))
    }
}

/// Gives `ENOENT` for a file that is being reclaimed.
pub fn get_data(state: &FileState) -> Result<&DataState, Errno> {
    state.data.as_ref().filter(|data| !data.is_reclaiming).ok_or(Errno::ENOENT)
}
