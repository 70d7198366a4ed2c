//! One client's requests to the owner shard of one file, which it need not have open.

use std::time::Duration;

use varve_proto::{
    Change, ChangeOutput, ClientId, DataChange, DataState, Errno, FileHold, FileIntent, FileLock,
    FileState, FileUse, InodeId, LockQuery, MonotonicTime, Query, QueryOutput, Sharing,
};

use crate::data_engine::DataEngine;
use crate::{Cause, Client, Error};

#[derive(Clone, Copy)]
pub struct OwnerShard<'a> {
    /// Supplies the credentials and the timeout.
    pub client: &'a Client,
    pub engine: &'a DataEngine,
    pub inode: InodeId,
}

impl<'a> OwnerShard<'a> {
    pub fn new(client: &'a Client, inode: InodeId) -> Result<Self, Error> {
        Ok(Self { client, engine: &client.get_data_service()?.engine, inode })
    }

    pub(crate) fn get_holder(self) -> ClientId {
        self.engine.get_config().holder
    }

    pub(crate) fn get_lease_term(self) -> Duration {
        self.client.get_config().lease_term
    }

    /// Returns whether another client has the exclusive lease in `data`.
    pub(crate) fn has_foreign_lease(self, data: &DataState) -> bool {
        matches!(data.lease.sharing, Sharing::Exclusive(holder) if holder != self.get_holder())
    }

    pub async fn get_state(self) -> Result<FileState, Error> {
        self.client.get_file_state(self.inode, 0).await
    }

    pub async fn change_data(self, change: DataChange) -> Result<ChangeOutput, Error> {
        self.change_data_until(change, self.client.compute_deadline()).await
    }

    pub(crate) async fn change_data_until(
        self,
        change: DataChange,
        deadline: MonotonicTime,
    ) -> Result<ChangeOutput, Error> {
        let change = Change::Data { inode: self.inode, change };
        Ok(self.client.change_until(change, deadline).await?.output)
    }

    pub(crate) async fn query_use(
        self,
        intent: FileIntent,
        awaits_unresponsive_holder: bool,
        deadline: MonotonicTime,
    ) -> Result<FileUse, Error> {
        let query = Query::UseFile {
            inode: self.inode,
            holder: self.get_holder(),
            intent,
            awaits_unresponsive_holder,
        };
        match self.client.query_until(query, deadline).await? {
            QueryOutput::FileUse(file_use) => Ok(*file_use),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    pub(crate) async fn hold_file(self, hold: FileHold) -> Result<(), Error> {
        let query = Query::HoldFile { inode: self.inode, holder: self.get_holder(), hold };
        self.client.query(query).await.map(drop)
    }

    pub(crate) async fn query_locks(self, query: LockQuery) -> Result<QueryOutput, Error> {
        self.client.query(Query::FileLocks { inode: self.inode, query: Box::new(query) }).await
    }

    /// Sends a `query` that returns `QueryOutput::Lock`.
    pub(crate) async fn find_lock(self, query: LockQuery) -> Result<Option<FileLock>, Error> {
        match self.query_locks(query).await? {
            QueryOutput::Lock(lock) => Ok(lock),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Ends a retry loop at `deadline`.
    pub(crate) fn check_deadline(self, deadline: MonotonicTime) -> Result<(), Error> {
        if self.engine.get_time() < deadline {
            return Ok(());
        }
        Err(self.client.get_engine().create_error(self.inode.get_owner_shard(), Cause::FileInUse))
    }
}

/// Gives `ENOENT` for a file that is being reclaimed.
pub fn get_data(state: &FileState) -> Result<&DataState, Errno> {
    state.data.as_ref().filter(|data| !data.is_reclaiming).ok_or(Errno::ENOENT)
}
