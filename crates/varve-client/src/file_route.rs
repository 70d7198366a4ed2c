//! An open file, in this process or in a mount's process.

use std::fmt;

use bytes::Bytes;
use varve_proto::{ContentState, Errno, FileHandle, FileLock, LockClass, LockRequest};

use crate::local::{FileCall, LocalFile};
use crate::{DirectFile, Error};

/// An open regular file. [`DirectFile`] documents each method.
///
/// On a client of a mount, locks give `EOPNOTSUPP`, and an append of over 1 MiB gives `E2BIG`.
pub struct File(pub(crate) FileRoute);

pub(crate) enum FileRoute {
    Direct(DirectFile),
    Local(LocalFile),
}

impl fmt::Debug for File {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("File")
            .field("inode", &self.get_handle().inode)
            .finish_non_exhaustive()
    }
}

impl File {
    fn as_direct(&self) -> Result<&DirectFile, Errno> {
        match &self.0 {
            FileRoute::Direct(file) => Ok(file),
            FileRoute::Local(_) => Err(Errno::EOPNOTSUPP),
        }
    }

    pub fn get_handle(&self) -> FileHandle {
        match &self.0 {
            FileRoute::Direct(file) => file.get_handle(),
            FileRoute::Local(file) => file.get_handle(),
        }
    }

    pub fn get_size(&self) -> u64 {
        match &self.0 {
            FileRoute::Direct(file) => file.get_size(),
            FileRoute::Local(file) => file.get_size(),
        }
    }

    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        match &self.0 {
            FileRoute::Direct(file) => file.read_at(offset, length).await,
            FileRoute::Local(file) => file.read_at(offset, length).await,
        }
    }

    pub async fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), Error> {
        match &self.0 {
            FileRoute::Direct(file) => file.write_at(offset, data).await,
            FileRoute::Local(file) => file.write_at(offset, data).await,
        }
    }

    pub async fn append(&self, data: &[u8]) -> Result<u64, Error> {
        match &self.0 {
            FileRoute::Direct(file) => file.append(data).await,
            FileRoute::Local(file) => {
                Ok(file.run_call(FileCall::Append(Bytes::copy_from_slice(data))).await?.0)
            }
        }
    }

    pub async fn truncate(&self, size: u64) -> Result<(), Error> {
        match &self.0 {
            FileRoute::Direct(file) => file.truncate(size).await,
            FileRoute::Local(file) => file.run_call(FileCall::Truncate(size)).await.map(drop),
        }
    }

    pub async fn sync(&self) -> Result<(), Error> {
        match &self.0 {
            FileRoute::Direct(file) => file.sync().await,
            FileRoute::Local(file) => file.run_call(FileCall::Sync).await.map(drop),
        }
    }

    pub async fn flush(&self) -> Result<(), Error> {
        match &self.0 {
            FileRoute::Direct(file) => file.flush().await,
            FileRoute::Local(file) => file.run_call(FileCall::Flush).await.map(drop),
        }
    }

    pub async fn close(self) -> Result<(), Error> {
        match self.0 {
            FileRoute::Direct(file) => file.close().await,
            FileRoute::Local(file) => file.run_call(FileCall::Close).await.map(drop),
        }
    }

    pub fn try_write_at(&self, offset: u64, data: &[u8]) -> Result<bool, Error> {
        self.as_direct().map_or(Ok(false), |file| file.try_write_at(offset, data))
    }

    pub fn try_append(&self, data: &[u8]) -> Result<Option<u64>, Error> {
        self.as_direct().map_or(Ok(None), |file| file.try_append(data))
    }

    pub fn record_unprivileged_write(&self, writer: &std::sync::Arc<varve_proto::Credentials>) {
        self.as_direct().iter().for_each(|file| file.record_unprivileged_write(writer));
    }

    pub fn get_content_state(&self) -> ContentState {
        self.as_direct().map_or(ContentState::Volatile, DirectFile::get_content_state)
    }

    pub fn has_writer(&self) -> bool {
        self.as_direct().map_or(true, DirectFile::has_writer)
    }

    pub fn has_seen_other_writer(&self) -> bool {
        self.as_direct().map_or(true, DirectFile::has_seen_other_writer)
    }

    pub async fn claim_mapping(&self) -> Result<bool, Error> {
        self.as_direct()?.claim_mapping().await
    }

    pub fn release_descriptor_locks(&self, owner: u64) -> impl Future<Output = Result<(), Error>> {
        let release = self.as_direct().map(|file| file.release_descriptor_locks(owner));
        async { release?.await }
    }

    pub async fn set_lock(&self, request: LockRequest) -> Result<(), Error> {
        self.as_direct()?.set_lock(request).await
    }

    pub async fn wait_for_lock(
        &self,
        request: LockRequest,
        cancel: impl Future<Output = ()> + Send,
    ) -> Result<(), Error> {
        self.as_direct()?.wait_for_lock(request, cancel).await
    }

    pub async fn find_lock_conflict(
        &self,
        request: LockRequest,
    ) -> Result<Option<FileLock>, Error> {
        self.as_direct()?.find_lock_conflict(request).await
    }

    pub async fn release_locks(&self, class: LockClass, owner: u64) -> Result<(), Error> {
        self.as_direct()?.release_locks(class, owner).await
    }
}
