//! Reads a file's bytes in a snapshot, from the live objects or from their clones.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;
use varve_proto::{
    ChangeOutput, CopyVersions, DataChange, DataState, Errno, InodeId, MonotonicTime, ObjectRange,
    STRIPE_UNIT_BYTES, SnapshotEpoch, WriteSummary,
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
    /// Reads `snapshot`.
    snapshot_client: Client,
    inode: InodeId,
    snapshot: SnapshotEpoch,
    size: u64,
    /// Those of the file and its clones. Each is valid for as long as its objects accept its epoch.
    states: Mutex<FxHashMap<InodeId, Arc<DataState>>>,
}

impl SnapshotContents {
    pub(crate) fn new(
        client: Client,
        inode: InodeId,
        (snapshot_client, snapshot): (Client, SnapshotEpoch),
        size: u64,
    ) -> Self {
        Self { client, snapshot_client, inode, snapshot, size, states: Mutex::default() }
    }

    /// Reads `range`, which lies below the size. It may give `ESTALE` once the snapshot is deleted.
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
            let (owner_shard, data, _) = self.find_objects(offset).await?;
            let result = try_read(owner_shard, &data, (offset, length), deadline).await;
            if let Some(bytes) = self.check_result(&data, result).await? {
                return Ok(bytes);
            }
            owner_shard.check_deadline(deadline)?;
        }
    }

    /// Returns the first offset from `offset` on that may not be in a hole, or else at least the size.
    pub(crate) async fn skip_holes(&self, mut offset: u64) -> Result<u64, Error> {
        let mut deadline = self.client.compute_deadline();
        while offset < self.size {
            let (owner_shard, data, end) = self.find_objects(offset).await?;
            let result = try_find_hole_end(owner_shard, &data, offset, deadline).await;
            match self.check_result(&data, result).await? {
                Some(hole_end) if hole_end <= offset => break,
                Some(hole_end) => {
                    (offset, deadline) = (hole_end.min(end), self.client.compute_deadline())
                }
                None => owner_shard.check_deadline(deadline)?,
            }
        }
        Ok(offset)
    }

    /// Returns the inode whose objects have the bytes from `offset` on, its state, and an offset up
    /// to which they have them.
    async fn find_objects(
        &self,
        offset: u64,
    ) -> Result<(OwnerShard<'_>, Arc<DataState>, u64), Error> {
        let data = self.read_state(self.inode).await?;
        let source = data.find_snapshot_objects(self.inode, self.snapshot, self.size, offset);
        let source = source.ok_or(Errno::ESTALE)?;
        let end = data.list_clone_boundaries(self.snapshot).filter(|it| *it > offset).min();
        let data = if source == self.inode { data } else { self.read_state(source).await? };
        Ok((OwnerShard::new(&self.client, source)?, data, end.unwrap_or(u64::MAX)))
    }

    /// Returns `None`, and forgets `data`, if `result` shows that it is outdated.
    async fn check_result<T>(
        &self,
        data: &Arc<DataState>,
        result: Result<Option<T>, Error>,
    ) -> Result<Option<T>, Error> {
        let output =
            result.or_else(|error| if error == Errno::ENOENT { Ok(None) } else { Err(error) })?;
        if output.is_none() {
            self.states.lock().await.retain(|_, state| !Arc::ptr_eq(state, data));
        }
        Ok(output)
    }

    async fn read_state(&self, inode: InodeId) -> Result<Arc<DataState>, Error> {
        let mut states = self.states.lock().await;
        if let Some(data) = states.get(&inode) {
            return Ok(data.clone());
        }
        let data = find_data(OwnerShard::new(&self.client, inode)?).await?.ok_or(Errno::ESTALE)?;
        if inode == self.inode && self.snapshot < data.snapshots.epoch {
            // `data` locates only the bytes of snapshots that its shard still had. This query goes to
            // that shard, and gives `ESTALE` once it has deleted the snapshot.
            self.snapshot_client.get_file_state(inode, 0).await?;
        }
        Ok(states.entry(inode).or_insert(data.into()).clone())
    }
}

/// Returns an offset below which the objects have no bytes from `offset` on, or `None` if `data` is
/// outdated.
async fn try_find_hole_end(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    offset: u64,
    deadline: MonotonicTime,
) -> Result<Option<u64>, Error> {
    let io = StripeIo::new(owner_shard, data, deadline);
    let searches = (0..data.layout.stripes.len()).map(|index| {
        io.find_first_unit(index, data.layout.get_object_size(index, offset) / STRIPE_UNIT_BYTES)
    });
    let offsets: Option<Vec<_>> =
        try_join_all(Vec::from_iter(searches)).await?.into_iter().collect();
    Ok(offsets.map(|offsets| offsets.into_iter().min().unwrap_or(u64::MAX)))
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
