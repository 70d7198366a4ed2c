//! All I/O on a file's stripes. Each operation uses one data epoch, and returns `None` if that is
//! old: the caller then rereads the inode and repeats the operation.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::join_all;
use varve_proto::{
    DataEpoch, DataError, DataOutput, DataRequest, DataServerId, DataState, DiskVersion, InodeId,
    MonotonicTime, ObjectRange, ObjectReference, ObjectStatus, Timestamp, WriteId, WriteSummary,
};

use super::buffer::ObjectWrite;
use super::home::{FileHome, get_data};
use super::open_file::OpenFile;
use crate::data_engine::{DataConnection, RequestFailure, convert_data_error};
use crate::{Client, Error};

#[derive(Clone, Copy)]
pub(super) struct StripeIo<'a> {
    home: FileHome<'a>,
    data: &'a DataState,
    deadline: MonotonicTime,
    /// Set if `data` is from this file's cache, and so may be older than a data server's start.
    file: Option<&'a OpenFile>,
}

impl<'a> StripeIo<'a> {
    /// `data` was just read from the home.
    pub(super) fn new(home: FileHome<'a>, data: &'a DataState, deadline: MonotonicTime) -> Self {
        Self { home, data, deadline, file: None }
    }

    pub(super) fn from_open_file(
        file: &'a OpenFile,
        client: &'a Client,
        data: &'a DataState,
        deadline: MonotonicTime,
    ) -> Self {
        Self { home: file.get_home(client), data, deadline, file: Some(file) }
    }

    /// Reads `range`, which lies in one unit. The result is short if the object ends inside it.
    pub(super) async fn read_range(
        self,
        stripe_index: usize,
        range: ObjectRange,
    ) -> Result<Option<Bytes>, Error> {
        let read_object = |connection: DataConnection<'a>, object| async move {
            let request = DataRequest::Read { object, range };
            let (_, bytes) = connection.send_request(&request, Vec::new()).await?;
            Ok(bytes.slice(..bytes.len().min(range.length as usize)))
        };
        self.run_exchange(stripe_index, false, read_object).await
    }

    /// Makes the non-empty `writes` of an exclusive lease durable, and returns their version.
    pub(super) async fn write_buffered(
        self,
        stripe_index: usize,
        writes: &[ObjectWrite],
    ) -> Result<Option<DiskVersion>, Error> {
        let exchange = |connection, object| write_object(connection, object, writes);
        self.run_exchange(stripe_index, false, exchange).await
    }

    /// Makes `write`, which lies in one unit, durable. It is applied once for each `id`.
    pub(super) async fn write_shared(
        self,
        stripe_index: usize,
        write: &ObjectWrite,
        id: WriteId,
        time: Timestamp,
    ) -> Result<Option<WriteSummary>, Error> {
        let exchange = |connection, object| send_write(connection, object, write, Some((id, time)));
        let status = self.run_exchange(stripe_index, true, exchange).await?;
        Ok(status.map(|status| self.summarize_object(stripe_index, status)))
    }

    /// Applies the epoch and its truncations on all data servers, and returns the writes that their
    /// objects hold.
    pub(super) async fn apply_epoch(self) -> Result<Option<WriteSummary>, Error> {
        let Self { home, data, deadline, .. } = self;
        let fetch_status = |stripe_index| async move {
            let (server, object) = locate_object(home.inode, data, stripe_index);
            let request = DataRequest::Read { object, range: ObjectRange { offset: 0, length: 0 } };
            match home.get_engine().send_request(server, deadline, &request).await? {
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
                let epoch = get_data(&home.get_state().await?)?.epoch;
                let is_later = epoch > data.epoch;
                return if is_later {
                    Ok(None)
                } else {
                    Err(create_epoch_error(home.inode, epoch))
                };
            };
            writes.merge_summary(&self.summarize_object(stripe_index, status));
        }
        Ok(Some(writes))
    }

    /// Returns the writes that the object on `stripe_index` holds.
    fn summarize_object(self, stripe_index: usize, status: ObjectStatus) -> WriteSummary {
        let size = self.data.layout.get_file_size(stripe_index, status.size);
        let mut writes = WriteSummary { size, time: status.modify_time, ..Default::default() };
        if let Some(version) = status.version.filter(|_| status.size > 0) {
            writes.copy_versions.raise_version(
                self.data.layout.stripes[stripe_index].get_primary().get_id(),
                version,
            );
        }
        writes
    }

    /// Runs `exchange` with the object of `stripe_index`, again on each new connection. With
    /// `is_deduplicated`, it is repeated even in an old epoch, to learn whether it was applied.
    ///
    /// A server that started after the last query of the inode may have an old copy of its disk.
    /// It can tell that only from the inode's current version, so that is reread first.
    async fn run_exchange<T, Exchange>(
        self,
        stripe_index: usize,
        is_deduplicated: bool,
        exchange: impl Fn(DataConnection<'a>, ObjectReference) -> Exchange,
    ) -> Result<Option<T>, Error>
    where
        Exchange: Future<Output = Result<T, RequestFailure>>,
    {
        let Self { home, data, deadline, file } = self;
        let file = file.expect("reads and writes require an open file");
        let exchange = &exchange;
        let is_sent = &AtomicBool::new(false);
        let refresh_and_exchange = |connection: DataConnection<'a>| async move {
            let state_age = file.get_time() - file.state.lock().cache.get_query_time();
            if state_age > connection.min_uptime
                && let Err(error) = Box::pin(file.refresh_state(home.client)).await
            {
                return Ok(Err(error));
            }
            let current = file.get_data();
            let data = if current.epoch == data.epoch {
                &current
            } else if is_deduplicated && is_sent.load(Relaxed) {
                data
            } else {
                let error = DataError::StaleEpoch { current: current.epoch };
                return Err(RequestFailure::Refused(error));
            };
            is_sent.store(true, Relaxed);
            exchange(connection, locate_object(home.inode, data, stripe_index).1).await.map(Ok)
        };
        let server = data.layout.stripes[stripe_index].get_primary().server;
        match home.get_engine().run_exchange(server, deadline, refresh_and_exchange).await? {
            Ok(output) => output.map(Some),
            Err(DataError::StaleEpoch { .. }) => Ok(None),
            Err(error) => {
                if error == DataError::MissingObject {
                    // Gives `ESTALE` if the object was reclaimed, which is no damage.
                    Box::pin(file.refresh_state(home.client)).await?;
                }
                Err(convert_data_error(server, error))
            }
        }
    }
}

/// Makes the non-empty `writes` durable, and returns the version of the last.
async fn write_object(
    connection: DataConnection<'_>,
    object: ObjectReference,
    writes: &[ObjectWrite],
) -> Result<DiskVersion, RequestFailure> {
    if let Some(range) = find_contiguous_range(writes).filter(|_| writes.len() > 1) {
        let request = DataRequest::Allocate { object: object.clone(), range };
        connection.send_request(&request, Vec::new()).await?;
    }
    let sends = writes.iter().map(|write| send_write(connection, object.clone(), write, None));
    let results = join_all(sends.collect::<Vec<_>>()).await;
    if results.contains(&Err(RequestFailure::Disconnected)) {
        return Err(RequestFailure::Disconnected);
    }
    let statuses = results.into_iter().collect::<Result<Vec<_>, _>>()?;
    let version = statuses.iter().filter_map(|status| status.version).max();
    version.ok_or(RequestFailure::Refused(DataError::MissingObject))
}

/// Returns the range that `writes` cover, if they leave no gap in it.
fn find_contiguous_range(writes: &[ObjectWrite]) -> Option<ObjectRange> {
    let mut ranges = writes.iter().flat_map(|write| &write.ranges);
    let first = *ranges.next()?;
    ranges.try_fold(first, |total, next| {
        let length = total.length.checked_add(next.length)?;
        (total.offset + u64::from(total.length) == next.offset)
            .then_some(ObjectRange { length, ..total })
    })
}

/// Makes `write` durable. A shared write has an ID and a modification time.
async fn send_write(
    connection: DataConnection<'_>,
    object: ObjectReference,
    write: &ObjectWrite,
    id_and_time: Option<(WriteId, Timestamp)>,
) -> Result<ObjectStatus, RequestFailure> {
    let checksum = connection.engine.compute_checksum(&write.payload).await;
    let header =
        varve_proto::WriteHeader { ranges: write.ranges.clone(), checksum, uses_grant: false };
    let request = DataRequest::Write { object, header, shared: id_and_time };
    match connection.send_request(&request, write.payload.clone()).await? {
        (DataOutput::Written { status, .. }, _) => Ok(status),
        (output, _) => Err(RequestFailure::from_unexpected_output(&output)),
    }
}

/// Returns the error for an object whose epoch exceeds that of its inode.
pub(super) fn create_epoch_error(inode: InodeId, epoch: DataEpoch) -> Error {
    Error::Rejected(format!("data epoch {epoch} of inode {inode} was refused as old").into())
}

/// Returns the server and the reference of the object on `stripe_index`.
pub(super) fn locate_object(
    inode: InodeId,
    data: &DataState,
    stripe_index: usize,
) -> (DataServerId, ObjectReference) {
    let primary = data.layout.stripes[stripe_index].get_primary();
    (
        primary.server,
        ObjectReference { incarnation: None, ..data.locate_copy(inode, stripe_index, primary) },
    )
}
