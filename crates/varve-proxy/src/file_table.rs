//! The files that the mount has open for one connection.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use varve_client::proxy::{FileCall, ProxyOutput};
use varve_client::{Client, Error, File};
use varve_proto::{Attributes, Errno, InodeId};

use crate::{PageAction, WriteGuard, WriteListener};

const MAX_WRITTEN_INODE_COUNT: usize = 4096;

pub(crate) struct FileTable<'a> {
    /// The user's share of open files.
    permits: &'a Semaphore,
    write_listener: &'a WriteListener,
    /// The peer chooses the keys, so the hasher must resist collisions.
    files: Mutex<HashMap<u64, (Arc<File>, SemaphorePermit<'a>)>>,
    /// Once it is full, any file may have been written.
    written_inodes: Mutex<HashSet<InodeId>>,
}

impl<'a> FileTable<'a> {
    pub(crate) fn new(permits: &'a Semaphore, write_listener: &'a WriteListener) -> Self {
        Self { permits, write_listener, files: Mutex::default(), written_inodes: Mutex::default() }
    }

    /// Also covers the files that the connection has dropped.
    pub(crate) async fn sync_written_files(&self, client: &Client) -> Result<(), Error> {
        let inodes = self.written_inodes.lock().clone();
        if inodes.len() == MAX_WRITTEN_INODE_COUNT {
            return client.sync_all_files().await;
        }
        join_all(inodes.into_iter().map(|inode| client.sync_file(inode)))
            .await
            .into_iter()
            .collect()
    }

    /// Precedes a call that has to follow this node's stores to mappings of `inode`.
    pub(crate) async fn write_back_pages(&self, inode: InodeId) -> Result<(), Error> {
        (self.write_listener)(inode, PageAction::WriteBack).await?.await
    }

    /// Precedes a call on `inode`, which changes the contents if `is_write`.
    pub(crate) async fn begin_write(
        &self,
        client: &Client,
        inode: InodeId,
        is_write: bool,
    ) -> Result<WriteGuard, Error> {
        if !is_write {
            return Ok(Box::pin(std::future::ready(Ok(()))));
        }
        let guard = (self.write_listener)(inode, PageAction::Invalidate).await?;
        let mut written_inodes = self.written_inodes.lock();
        if written_inodes.len() < MAX_WRITTEN_INODE_COUNT {
            written_inodes.insert(inode);
        }
        let client = client.clone();
        Ok(Box::pin(
            guard.map_err(move |error| client.convert_late_error(inode.get_owner_shard(), error)),
        ))
    }

    /// Runs `open` if the user may have another file, and stores its result as `number`.
    pub(crate) async fn insert_file(
        &self,
        number: u64,
        open: impl Future<Output = Result<(File, Option<Attributes>), Error>>,
    ) -> Result<ProxyOutput, Error> {
        let permit = self.permits.try_acquire().map_err(|_| Errno(libc::EMFILE as u8))?;
        let (file, attributes) = open.await?;
        let output =
            ProxyOutput::Opened { handle: file.get_handle(), size: file.get_size(), attributes };
        self.files.lock().insert(number, (Arc::new(file), permit));
        Ok(output)
    }

    pub(crate) fn remove_file(&self, number: u64) {
        self.files.lock().remove(&number);
    }

    pub(crate) async fn run_call(
        &self,
        client: &Client,
        number: u64,
        call: FileCall,
    ) -> Result<ProxyOutput, Error> {
        let file = self.files.lock().get(&number).ok_or(Errno::EBADF)?.0.clone();
        let is_write =
            matches!(call, FileCall::Write { .. } | FileCall::Append(_) | FileCall::Truncate(_));
        if matches!(call, FileCall::Read { .. } | FileCall::Sync) {
            self.write_back_pages(file.get_handle().inode).await?;
        }
        let write_guard = self.begin_write(client, file.get_handle().inode, is_write).await?;
        let mut append_offset = 0;
        let mut read_data = Bytes::new();
        match call {
            FileCall::Read { offset, length } => read_data = file.read_at(offset, length).await?,
            FileCall::Write { offset, data } => file.write_at(offset, &data).await?,
            FileCall::Append(data) => append_offset = file.append(&data).await?,
            FileCall::Truncate(size) => file.truncate(size).await?,
            FileCall::Sync => file.sync().await?,
            FileCall::Flush => file.flush().await?,
            FileCall::Close => {
                self.remove_file(number);
                match Arc::try_unwrap(file) {
                    Ok(file) => file.close().await?,
                    // A cancelled call has not been dropped yet.
                    Err(file) => file.flush().await?,
                }
                return Ok(ProxyOutput::File { size: 0, offset: 0, data: read_data });
            }
        }
        write_guard.await?;
        Ok(ProxyOutput::File { size: file.get_size(), offset: append_offset, data: read_data })
    }
}
