//! Reads a file's bytes in a snapshot, from the live objects or from their clones.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;
use varve_proto::{
    ChangeOutput, CopyVersions, DataChange, DataState, Errno, InodeId, MonotonicTime, ObjectRange,
    SnapshotEpoch, WriteSummary,
};

use super::cloning::find_data;
use super::owner_shard::OwnerShard;
use super::stripe::StripeIo;
use crate::data_engine::split_into_units;
use crate::{Client, Error};

/// The contents of a file that is not inline. They need no lease.
pub(crate) struct SnapshotContents {
    /// Of the live namespace.
    client: Client,
    inode: InodeId,
    snapshot: SnapshotEpoch,
    size: u64,
    /// Those of the file and its clones. Each is valid for as long as its objects accept its epoch.
    states: Mutex<FxHashMap<InodeId, Arc<DataState>>>,
}

impl SnapshotContents {
    pub(crate) fn new(client: Client, inode: InodeId, snapshot: SnapshotEpoch, size: u64) -> Self {
        Self { client, inode, snapshot, size, states: Mutex::default() }
    }

    /// Reads `range`, which lies below the size. Gives `ESTALE` once a deletion has freed its bytes.
    pub(crate) async fn read_range(&self, range: Range<u64>) -> Result<Bytes, Error> {
        let deadline = self.client.compute_deadline();
        let units = split_into_units(range.start, range.end);
        let reads = units.map(|(offset, length)| self.read_unit(offset, length, deadline));
        match &try_join_all(reads).await?[..] {
            [bytes] => Ok(bytes.clone()),
            units => Ok(units.concat().into()),
        }
    }

    async fn read_unit(
        &self,
        offset: u64,
        length: usize,
        deadline: MonotonicTime,
    ) -> Result<Bytes, Error> {
        loop {
            let data = self.read_state(self.inode).await?;
            let source = data.find_snapshot_objects(self.inode, self.snapshot, self.size, offset);
            let owner_shard = OwnerShard::new(&self.client, source.ok_or(Errno::ESTALE)?)?;
            let data = match owner_shard.inode {
                inode if inode == self.inode => data,
                clone => self.read_state(clone).await?,
            };
            match try_read(owner_shard, &data, (offset, length), deadline).await {
                Ok(Some(bytes)) => return Ok(bytes),
                Err(error) if error != Errno::ENOENT => return Err(error),
                _ => self.states.lock().await.retain(|_, state| !Arc::ptr_eq(state, &data)),
            }
            owner_shard.check_deadline(deadline)?;
        }
    }

    async fn read_state(&self, inode: InodeId) -> Result<Arc<DataState>, Error> {
        let mut states = self.states.lock().await;
        if let Some(data) = states.get(&inode) {
            return Ok(data.clone());
        }
        let data = find_data(OwnerShard::new(&self.client, inode)?).await?.ok_or(Errno::ESTALE)?;
        Ok(states.entry(inode).or_insert(data.into()).clone())
    }
}

/// Reads `length` bytes within one unit. Returns `None` if `data` is outdated.
async fn try_read(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    (offset, length): (u64, usize),
    deadline: MonotonicTime,
) -> Result<Option<Bytes>, Error> {
    if data.layout.is_empty() {
        return Ok(Some(vec![0; length].into()));
    }
    let (stripe_index, offset) = data.layout.locate_offset(offset);
    let (io, range) =
        (StripeIo::new(owner_shard, data, deadline), ObjectRange { offset, length: length as u32 });
    // A writer leaves the frozen bytes alone, so only `may_differ` makes copies differ there.
    let Some((bytes, writes)) = io.read_range(stripe_index, range, true).await? else {
        return Ok(None);
    };
    if !commit_versions(owner_shard, data, writes.copy_versions, deadline).await? {
        return Ok(None);
    } else if bytes.len() == length {
        return Ok(Some(bytes));
    }
    let mut contents = bytes.to_vec();
    contents.resize(length, 0);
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
