//! File data: reads and writes go directly to the data servers, in parallel.

mod buffer;
mod connection;
mod flush;
mod hold;
mod lock;
mod objects;
mod open;
mod open_file;
mod pool;
mod read;
mod reclaim;
mod service;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use varve_proto::{
    ChangeOutput, DataChange, Errno, FileHandle, FileKind, MAX_FILE_BYTES, STRIPE_UNIT_BYTES,
};

pub use self::open::{DataSpace, OpenOptions};
use self::open_file::OpenFile;
use self::read::ReadPattern;
pub(crate) use self::service::DataService;
use crate::{Client, Error};

/// A longer write is buffered in parts, so that the buffers stay bounded.
const MAX_WRITE_PART_BYTES: usize = 4 << 20;

/// An open regular file. A client's `File`s of one inode share their buffers and size.
///
/// Writes are durable once [`File::sync`] or [`File::close`] has succeeded. Dropping a `File`
/// flushes its writes and releases its locks in the background, without reporting errors;
/// [`Client::close`] waits for that flush.
pub struct File {
    client: Client,
    shared: Arc<OpenFile>,
    options: OpenOptions,
    /// Unique within the client.
    number: u64,
    /// The losses of buffered writes that this `File` has reported, or that preceded its open.
    reported_loss_count: AtomicU64,
    read_pattern: Mutex<ReadPattern>,
}

impl fmt::Debug for File {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("File").field("inode", &self.shared.inode).finish_non_exhaustive()
    }
}

impl Drop for File {
    fn drop(&mut self) {
        let shared = &self.shared;
        {
            let mut state = shared.state.lock();
            state.read_ahead.clear();
            if self.options.write {
                shared.request_flush(&mut state);
            }
        }
        if shared.find_lock_owner(self.number).is_some() {
            let release = shared.clone().release_file_locks_persistently(self.number);
            shared.service.pool.runtime.spawn(release);
        }
    }
}

impl File {
    fn new(client: Client, shared: Arc<OpenFile>, options: OpenOptions) -> Self {
        let number = shared.service.next_file_number.fetch_add(1, Relaxed);
        let reported_loss_count = AtomicU64::new(shared.state.lock().losses.count);
        Self {
            client,
            shared,
            options,
            number,
            reported_loss_count,
            read_pattern: Mutex::default(),
        }
    }

    pub fn get_handle(&self) -> FileHandle {
        FileHandle { inode: self.shared.inode, kind: FileKind::Regular }
    }

    /// Returns the size as last seen, with this client's uncommitted writes.
    pub fn get_size(&self) -> u64 {
        self.shared.state.lock().get_size()
    }

    /// Reads `length` bytes, or fewer at the end of the file.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        if !self.options.read && !self.options.execute {
            return Err(Errno::EBADF.into());
        }
        let start = offset.min(MAX_FILE_BYTES);
        let end = offset.saturating_add(length as u64).min(MAX_FILE_BYTES);
        let window_bytes = self.read_pattern.lock().record_read(start, end - start);
        let read_below = |size: u64| {
            self.shared.read_range(&self.client, start, end.min(size).max(start), window_bytes)
        };
        let size = self.get_size();
        if end <= size {
            return read_below(size).await;
        }
        // Another client may have extended the file. Usually none has, so the read starts at once.
        let (bytes, _) =
            tokio::try_join!(read_below(size), self.shared.refresh_state(&self.client))?;
        match self.get_size() {
            new_size if new_size == size => Ok(bytes),
            new_size => read_below(new_size).await,
        }
    }

    /// Buffers `data`, and waits only while the buffers are full.
    pub async fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), Error> {
        self.check_writable()?;
        if offset.saturating_add(data.len() as u64) > MAX_FILE_BYTES {
            return Err(Errno::EFBIG.into());
        }
        let offsets = (offset..).step_by(MAX_WRITE_PART_BYTES);
        for (part, offset) in data.chunks(MAX_WRITE_PART_BYTES).zip(offsets) {
            self.shared.wait_for_buffer_space(&self.client).await?;
            self.shared.buffer_write(&self.client, offset, Bytes::copy_from_slice(part), None)?;
        }
        Ok(())
    }

    /// Writes `data` at the end of the file, and returns its offset. Appends from all clients get
    /// disjoint ranges, and their readers wait until the ranges are written.
    pub async fn append(&self, data: &[u8]) -> Result<u64, Error> {
        self.check_writable()?;
        if data.is_empty() {
            return Ok(self.get_size());
        }
        self.shared.wait_for_buffer_space(&self.client).await?;
        // In a task, because a caller that went away after the reservation would leave a hole.
        let append =
            append_data(self.shared.clone(), self.client.clone(), Bytes::copy_from_slice(data));
        let result = self.shared.service.pool.runtime.spawn(append).await;
        result.map_err(|error| Error::Rejected(error.to_string().into()))?
    }

    /// Sets the size, after this client's earlier writes.
    pub async fn truncate(&self, size: u64) -> Result<(), Error> {
        if !self.options.write {
            return Err(Errno::EINVAL.into());
        }
        self.set_size(size).await
    }

    /// Makes this client's earlier writes to the file durable, and visible to later opens.
    ///
    /// After a retryable error the writes stay buffered. Any other error means that they were
    /// discarded; it is reported once, and writes fail until then.
    pub async fn sync(&self) -> Result<(), Error> {
        self.shared.wait_for_flush(&self.client).await?;
        let mut state = self.shared.state.lock();
        state.read_ahead.clear();
        let reported_count = self.reported_loss_count.swap(state.losses.count, Relaxed);
        if self.options.write { state.losses.check_since(reported_count) } else { Ok(()) }
    }

    /// Syncs, and releases the locks that were taken through this `File`.
    pub async fn close(self) -> Result<(), Error> {
        self.sync().await?;
        self.shared.release_file_locks(&self.client, self.number).await
    }

    fn check_writable(&self) -> Result<(), Error> {
        if !self.options.write {
            return Err(Errno::EBADF.into());
        }
        self.shared.state.lock().losses.check_since(self.reported_loss_count.load(Relaxed))
    }

    async fn set_size(&self, size: u64) -> Result<(), Error> {
        let (shared, client) = (&self.shared, &self.client);
        shared.wait_for_flush(client).await?;
        shared.ensure_open_lease(client).await?;
        let old_size = self.get_size();
        let get_data = || shared.state.lock().data.clone();
        while let Err(error) = shared.change_data(client, DataChange::Truncate { size }).await {
            if error != Errno::EBUSY {
                return Err(error);
            }
            shared.refresh_state(client).await?;
            client.confirm_truncations(shared.inode, &get_data()).await?;
        }
        shared.refresh_state(client).await?;
        if old_size.saturating_sub(size) >= STRIPE_UNIT_BYTES {
            // Frees the space sooner than the reclaim worker, which repeats this if it fails.
            let (file, data) = (shared.clone(), get_data());
            let client = client.with_timeout(shared.service.hold_term / 3);
            let confirm = async move { client.confirm_truncations(file.inode, &data).await };
            shared.service.pool.runtime.spawn(confirm);
        }
        Ok(())
    }
}

async fn append_data(file: Arc<OpenFile>, client: Client, data: Bytes) -> Result<u64, Error> {
    file.ensure_open_lease(&client).await?;
    let _order = file.append_order.lock().await;
    let (holder, length) = (file.service.pool.holder, data.len() as u64);
    loop {
        let (epoch, minimum_offset) = {
            let state = file.state.lock();
            (state.data.epoch, state.get_size())
        };
        let change = DataChange::ReserveAppend { epoch, minimum_offset, length, holder };
        match file.change_data(&client, change).await {
            Ok(ChangeOutput::Reserved { offset, readable_size }) => {
                file.state.lock().raise_readable_size(epoch, readable_size);
                return file.buffer_write(&client, offset, data, Some(epoch)).map(|()| offset);
            }
            Ok(output) => return Err(Error::from_unexpected_reply(output)),
            Err(error) if error == Errno::ESTALE => file.refresh_epoch(&client, epoch).await?,
            Err(error) => return Err(error),
        }
    }
}
