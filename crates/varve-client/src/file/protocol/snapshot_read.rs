//! Reads a file's bytes in a snapshot, from the live objects or from their clone.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use varve_proto::{
    ChangeOutput, CopyVersions, DataChange, DataState, Errno, InodeId, MonotonicTime, ObjectRange,
    SnapshotEpoch, WriteSummary,
};

use super::cloning::find_data;
use super::owner_shard::OwnerShard;
use super::stripe::StripeIo;
use crate::data_engine::split_into_units;
use crate::{Client, Error};

/// An inode whose objects have the snapshot's bytes for as long as they accept the epoch of its state.
type Source = Arc<(InodeId, DataState)>;

/// The contents of a file that is not inline. They need no lease.
pub(crate) struct SnapshotContents {
    /// Of the live namespace.
    client: Client,
    inode: InodeId,
    snapshot: SnapshotEpoch,
    size: u64,
    source: Mutex<Option<Source>>,
}

impl SnapshotContents {
    pub(crate) fn new(client: Client, inode: InodeId, snapshot: SnapshotEpoch, size: u64) -> Self {
        Self { client, inode, snapshot, size, source: Mutex::default() }
    }

    /// Reads `range`, which lies below the size. Gives `ESTALE` once a deletion has freed its bytes.
    pub(crate) async fn read_range(&self, range: Range<u64>) -> Result<Bytes, Error> {
        let deadline = self.client.compute_deadline();
        loop {
            let source = self.source.lock().clone();
            let source = match source {
                Some(source) => source,
                None => self.find_source().await?,
            };
            let owner_shard = OwnerShard::new(&self.client, source.0)?;
            match try_read(owner_shard, &source.1, range.clone(), deadline).await {
                Ok(Some(bytes)) => return Ok(bytes),
                Err(error) if error != Errno::ENOENT => return Err(error),
                _ => *self.source.lock() = None,
            }
            owner_shard.check_deadline(deadline)?;
        }
    }

    async fn find_source(&self) -> Result<Source, Error> {
        let read_data = async |inode| {
            Ok::<_, Error>(
                find_data(OwnerShard::new(&self.client, inode)?).await?.ok_or(Errno::ESTALE)?,
            )
        };
        let data = read_data(self.inode).await?;
        let source = match data.find_snapshot_objects(self.inode, self.snapshot, self.size) {
            None => return Err(Errno::ESTALE.into()),
            Some(inode) if inode == self.inode => (inode, data),
            Some(clone) => (clone, read_data(clone).await?),
        };
        Ok(self.source.lock().insert(source.into()).clone())
    }
}

/// Returns `None` if `data` is outdated.
async fn try_read(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    range: Range<u64>,
    deadline: MonotonicTime,
) -> Result<Option<Bytes>, Error> {
    let length = (range.end - range.start) as usize;
    if data.layout.is_empty() {
        return Ok(Some(vec![0; length].into()));
    }
    let io = StripeIo::new(owner_shard, data, deadline);
    let read_unit = async |(offset, length): (u64, usize)| {
        let (stripe_index, offset) = data.layout.locate_offset(offset);
        // A writer leaves the frozen bytes alone, so only `may_differ` makes copies differ there.
        let result =
            io.read_range(stripe_index, ObjectRange { offset, length: length as u32 }, true);
        Ok::<_, Error>(result.await?.map(|(bytes, writes)| (bytes, length, writes)))
    };
    let units = try_join_all(split_into_units(range.start, range.end).map(&read_unit)).await?;
    let Some(units) = units.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
    let mut copy_versions = CopyVersions::default();
    units.iter().for_each(|(.., writes)| copy_versions.merge_versions(&writes.copy_versions));
    if !commit_versions(owner_shard, data, copy_versions, deadline).await? {
        return Ok(None);
    } else if let [(bytes, ..)] = &units[..]
        && bytes.len() == length
    {
        return Ok(Some(bytes.clone()));
    }
    let mut contents = Vec::with_capacity(length);
    for (bytes, length, _) in units {
        contents.extend_from_slice(&bytes);
        contents.resize(contents.len() + length - bytes.len(), 0);
    }
    Ok(Some(contents.into()))
}

/// Commits what a read has made equal on all copies, which an old disk could otherwise contradict.
/// Returns false if the epoch of `data` is old.
async fn commit_versions(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    copy_versions: CopyVersions,
    deadline: MonotonicTime,
) -> Result<bool, Error> {
    let mut versions = copy_versions.list_versions().iter();
    if versions.all(|&(copy, version)| Some(version) <= data.copy_versions.get_version(copy)) {
        return Ok(true);
    }
    let change = DataChange::CommitShared {
        holder: owner_shard.get_holder(),
        epoch: data.fencing.epoch,
        writes: WriteSummary { copy_versions, ..WriteSummary::default() },
        append_sequence: 0,
        is_from_writer: false,
    };
    let output = owner_shard.change_data_until(change, deadline).await;
    Ok(output.map_err(Error::into_not_applied)? != ChangeOutput::StaleEpoch)
}
