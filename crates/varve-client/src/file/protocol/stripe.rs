//! All I/O on a file's stripes: the choice of copies, and the reaction to one that fails.
//!
//! Each operation uses one data epoch. If it returns `None`, the caller rereads the inode and
//! repeats it. Otherwise the caller commits the returned summary, in that same epoch.

use bytes::Bytes;
use futures::StreamExt;
use futures::future::select_all;
use futures::stream::FuturesUnordered;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;
use varve_proto::{
    ClientId, CopyId, CopyVersions, DataState, DiskVersion, Errno, MonotonicTime, ObjectRange,
    STRIPE_UNIT_BYTES, Sharing, Timestamp, WriteId, WriteSummary, list_unit_indexes,
};

use super::copies::{replace_failed_copy, revert_unfinished_writes};
use super::owner_shard::{OwnerShard, get_data};
use crate::Error;
use crate::data_engine::{
    CloneTarget, CopyError, CopyFailure, ObjectWrite, SpaceReservation, StripeAccess,
};

/// How often an operation that waits for an unresponsive server rereads the inode.
const RECHECK_PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(crate) struct StripeIo<'a> {
    owner_shard: OwnerShard<'a>,
    data: &'a DataState,
    deadline: MonotonicTime,
}

impl<'a> StripeIo<'a> {
    pub(crate) fn new(
        owner_shard: OwnerShard<'a>,
        data: &'a DataState,
        deadline: MonotonicTime,
    ) -> Self {
        Self { owner_shard, data, deadline }
    }

    fn open_stripe(self, stripe_index: usize) -> StripeAccess<'a> {
        let Self { owner_shard, data, deadline } = self;
        StripeAccess::new(owner_shard.engine, owner_shard.inode, data, stripe_index, deadline)
    }

    /// Runs `operation`, or returns `None` once it waits for a server although the stripe has gained
    /// an in-sync copy. A server that is down cannot report that by refusing the epoch.
    async fn run_operation<T>(
        self,
        stripe_index: usize,
        operation: impl Future<Output = T>,
    ) -> Option<T> {
        let known_stripe = &self.data.layout.stripes[stripe_index];
        let has_new_copy = |data: DataState| {
            let mut copies = data.layout.stripes[stripe_index].list_in_sync_copies();
            copies.any(|copy| known_stripe.list_in_sync_copies().all(|it| it.server != copy.server))
        };
        let wait_for_new_copy = async {
            loop {
                self.owner_shard.engine.sleep(RECHECK_PERIOD).await;
                // A server that is merely slow causes no query.
                let engine = self.owner_shard.engine;
                select_all(Vec::from_iter(
                    known_stripe
                        .list_in_sync_copies()
                        .map(|copy| Box::pin(engine.wait_until_unresponsive(copy.server))),
                ))
                .await;
                if Box::pin(self.owner_shard.get_state())
                    .await
                    .is_ok_and(|it| it.data.is_some_and(has_new_copy))
                {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            output = operation => Some(output),
            () = wait_for_new_copy => None,
        }
    }

    /// Reads `range`, which lies in one unit. The bytes are short if the unit ends inside it.
    /// With `knows_writes`, the caller's buffers have every write to `range` that only some copies have.
    pub(crate) async fn read_range(
        self,
        stripe_index: usize,
        range: ObjectRange,
        knows_writes: bool,
    ) -> Result<Option<(Bytes, WriteSummary)>, Error> {
        let stripe = self.open_stripe(stripe_index);
        let has_other_writer = self.data.lease.sharing != Sharing::None && !knows_writes;
        // What a read has returned must survive the loss of any copy, and of the write's client.
        let read = async {
            match self.data.may_differ || has_other_writer {
                true => Box::pin(stripe.read_mirrored(range)).await,
                false => stripe.read_any_copy(range).await,
            }
        };
        let Some(result) = self.run_operation(stripe_index, read).await else { return Ok(None) };
        let bytes = self.handle_read_result(result, range).await?;
        Ok(bytes.map(|bytes| (bytes, stripe.get_summary())))
    }

    /// Returns the file offsets of a stripe's data in up to `unit_count` units, and the offset below which
    /// it has no other data from the unit `first_unit_index` of its object on.
    pub(crate) async fn list_extents(
        self,
        stripe_index: usize,
        first_unit_index: u64,
        unit_count: u32,
    ) -> Result<Option<(Vec<Range<u64>>, u64)>, Error> {
        let stripe = self.open_stripe(stripe_index);
        let list = stripe.list_extents(first_unit_index, unit_count);
        let Some(result) = self.run_operation(stripe_index, list).await else { return Ok(None) };
        let Some((mut ranges, end_index)) = self.handle_result(result).await? else {
            return Ok(None);
        };
        let layout = &self.data.layout;
        ranges.retain(|it| layout.is_unit_reachable(stripe_index, it.offset / STRIPE_UNIT_BYTES));
        let convert_range = |range: ObjectRange| {
            let end = layout.get_file_size(stripe_index, range.get_end());
            end - u64::from(range.length)..end
        };
        let end = end_index.checked_mul(STRIPE_UNIT_BYTES);
        let end = end.map_or(u64::MAX, |size| layout.get_file_size(stripe_index, size));
        Ok(Some((ranges.into_iter().map(convert_range).collect(), end)))
    }

    /// Returns a file offset below which no in-sync copy of a stripe has data from the unit
    /// `first_unit_index` of its object on.
    pub(crate) async fn find_first_unit(
        self,
        stripe_index: usize,
        mut first_unit_index: u64,
    ) -> Result<Option<u64>, Error> {
        let (stripe, layout) = (self.open_stripe(stripe_index), &self.data.layout);
        loop {
            let search = stripe.find_first_unit(first_unit_index, self.data.may_differ);
            let Some(result) = self.run_operation(stripe_index, search).await else {
                return Ok(None);
            };
            match self.handle_result(result).await? {
                result @ (None | Some(u64::MAX)) => return Ok(result),
                Some(index) if layout.is_unit_reachable(stripe_index, index) => {
                    let end = layout.get_file_size(stripe_index, index * STRIPE_UNIT_BYTES + 1);
                    return Ok(Some(end - 1));
                }
                Some(index) => first_unit_index = index + 1,
            }
        }
    }

    /// Makes the non-empty `writes` of an exclusive lease durable.
    pub(crate) async fn write_buffered(
        self,
        stripe_index: usize,
        writes: &[ObjectWrite],
        reservation: &SpaceReservation,
    ) -> Result<Option<WriteSummary>, Error> {
        let stripe = self.open_stripe(stripe_index);
        let write = stripe.write_batch(writes, reservation);
        let Some(result) = self.run_operation(stripe_index, write).await else { return Ok(None) };
        self.handle_write_result(&stripe, result, writes, false).await
    }

    /// Makes `write`, which lies in one unit, durable. It is applied once for each `id`.
    pub(crate) async fn write_shared(
        self,
        stripe_index: usize,
        write: &ObjectWrite,
        id: WriteId,
        time: Timestamp,
    ) -> Result<Option<WriteSummary>, Error> {
        let stripe = self.open_stripe(stripe_index);
        let operation = stripe.write_shared(write, id, time);
        let Some(result) = self.run_operation(stripe_index, operation).await else {
            return Ok(None);
        };
        let is_applied = !stripe.get_summary().copy_versions.is_empty();
        self.handle_write_result(&stripe, result, std::slice::from_ref(write), is_applied).await
    }

    /// Returns the shared writes that the primary has in the unit of the file offset `offset`.
    pub(crate) async fn list_write_ids(
        self,
        offset: u64,
    ) -> Result<Option<Vec<(ClientId, WriteId)>>, Error> {
        let (stripe_index, object_offset) = self.data.layout.locate_offset(offset);
        let stripe = self.open_stripe(stripe_index);
        let read = stripe.list_write_ids(object_offset / STRIPE_UNIT_BYTES);
        let Some(result) = self.run_operation(stripe_index, read).await else { return Ok(None) };
        self.handle_result(result).await
    }

    /// Clones a stripe for `target`, and returns the versions of that inode's copies.
    pub(crate) async fn clone_stripe(
        self,
        stripe_index: usize,
        target: CloneTarget<'_>,
    ) -> Result<Option<CopyVersions>, Error> {
        let stripe = self.open_stripe(stripe_index);
        let clone = stripe.clone_copies(target);
        let Some(result) = self.run_operation(stripe_index, clone).await else { return Ok(None) };
        let is_lost = matches!(result, Err(CopyError { failure: CopyFailure::Lost(_), .. }));
        match self.handle_result(result).await {
            // A lost stripe must not prevent a truncation. No disk has this version, so it stays lost.
            Err(Error::Rejected(_)) if is_lost => {
                let version = DiskVersion { position: u64::MAX, incarnation: 0 };
                let mut versions = CopyVersions::default();
                let copies = &self.data.layout.stripes[stripe_index].copies;
                copies.iter().for_each(|copy| versions.raise_version(copy.get_id(), version));
                Ok(Some(versions))
            }
            result => result,
        }
    }

    /// Applies the epoch and its truncations on all copies, and returns the writes that they hold.
    pub(crate) async fn apply_epoch(self) -> Result<Option<WriteSummary>, Error> {
        let stripe_indexes = 0..self.data.layout.stripes.len();
        let mut results =
            FuturesUnordered::from_iter(stripe_indexes.map(|it| self.apply_epoch_to_stripe(it)));
        let mut writes = WriteSummary::default();
        while let Some(result) = results.next().await {
            let Some(stripe_writes) = result? else { return Ok(None) };
            writes.merge_summary(&stripe_writes);
        }
        Ok(Some(writes))
    }

    async fn apply_epoch_to_stripe(
        self,
        stripe_index: usize,
    ) -> Result<Option<WriteSummary>, Error> {
        let stripe = self.open_stripe(stripe_index);
        let mut range = ObjectRange { offset: 0, length: 0 };
        let read = stripe.read_mirrored(range);
        let Some(mut result) = self.run_operation(stripe_index, read).await else {
            return Ok(None);
        };
        let is_applied = result.is_ok();
        let object_size = self.data.layout.get_object_size(stripe_index, stripe.get_summary().size);
        if is_applied
            && object_size > 0
            && self.data.may_differ
            && self.data.lease.sharing.is_shared()
        {
            // The size may be from an unfinished write, whose bytes must not be lost once it is
            // committed.
            range = ObjectRange { offset: object_size - 1, length: 1 };
            result = stripe.read_mirrored(range).await;
        }
        let is_lost = matches!(result, Err(CopyError { failure: CopyFailure::Lost(_), .. }));
        match self.handle_read_result(result, range).await {
            // A lost stripe accepts no write, and the inode has the size of those that returned.
            Err(Error::Rejected(_)) if is_applied || is_lost => Ok(Some(WriteSummary::default())),
            result => Ok(result?.map(|_| stripe.get_summary())),
        }
    }

    /// Returns the copy that has failed `result` for a lack of space, if it is one of several and in sync.
    fn find_full_copy<T>(self, result: &Result<T, CopyError>) -> Option<(usize, CopyId)> {
        let Err(CopyError { copy: id, failure: CopyFailure::NoSpace }) = *result else {
            return None;
        };
        let (stripe_index, copy) = self.data.layout.find_copy(id)?;
        let is_mirrored = self.data.layout.stripes[stripe_index].copies.len() > 1;
        (is_mirrored && !copy.is_joining).then_some((stripe_index, id))
    }

    async fn revert_writes(self, full_copy: CopyId, ranges: &[ObjectRange]) -> Result<bool, Error> {
        let Self { owner_shard, data, deadline } = self;
        match Box::pin(revert_unfinished_writes(owner_shard, data, full_copy, ranges, deadline))
            .await
        {
            // The caller learns from the inode that the file was reclaimed.
            Err(error) if error == Errno::ENOENT => Ok(false),
            result => result.map_err(Error::into_not_applied),
        }
    }

    /// Like [`Self::handle_result`]. Also reverts the unfinished writes in `range` for which a copy
    /// has no space.
    async fn handle_read_result<T>(
        self,
        result: Result<T, CopyError>,
        range: ObjectRange,
    ) -> Result<Option<T>, Error> {
        match self.find_full_copy(&result) {
            Some((_, copy)) => self.revert_writes(copy, &[range]).await.map(|_| None),
            None => self.handle_result(result).await,
        }
    }

    /// Like [`Self::handle_result`]. Before it gives `ENOSPC`, it reverts those of `writes` that only
    /// some copies have. With `is_applied`, a copy has taken the write, and applies it only once.
    async fn handle_write_result(
        self,
        stripe: &StripeAccess<'_>,
        result: Result<(), CopyError>,
        writes: &[ObjectWrite],
        is_applied: bool,
    ) -> Result<Option<WriteSummary>, Error> {
        let Some((stripe_index, full_copy)) = self.find_full_copy(&result) else {
            return Ok(self.handle_result(result).await?.map(|()| stripe.get_summary()));
        };
        let unit_indexes =
            BTreeSet::from_iter(writes.iter().flat_map(|write| list_unit_indexes(&write.ranges)));
        let comparison = Box::pin(stripe.list_differing_units(unit_indexes.into_iter())).await;
        let Some(unit_indexes) = self.handle_result(comparison).await? else { return Ok(None) };
        let create_range = |index| ObjectRange { offset: index * STRIPE_UNIT_BYTES, length: 1 };
        let ranges = Vec::from_iter(unit_indexes.into_iter().map(create_range));
        if !ranges.is_empty() && !self.revert_writes(full_copy, &ranges).await? {
            return Ok(None);
        }
        // A reader may have sent the primary's unit to the full copy meanwhile. A repetition shows that.
        let is_primary = self.data.layout.stripes[stripe_index].get_primary().get_id() == full_copy;
        if is_applied && !is_primary { Ok(None) } else { Err(Errno::ENOSPC.into()) }
    }

    /// After a failure, records a copy's new incarnation or removes it, if that lets the operation
    /// succeed.
    async fn handle_result<T>(self, result: Result<T, CopyError>) -> Result<Option<T>, Error> {
        match result {
            Ok(output) => Ok(Some(output)),
            Err(error) => Box::pin(self.handle_failure(error)).await.map(|()| None),
        }
    }

    async fn handle_failure(self, error: CopyError) -> Result<(), Error> {
        let Self { owner_shard, data, deadline } = self;
        let is_unreachable =
            matches!(&error.failure, CopyFailure::Failed(cause) if cause.is_retryable());
        if is_unreachable && owner_shard.check_deadline(deadline).is_err() {
            return Err(error.into_error());
        }
        // Another client may have handled the failure, or the file may have been reclaimed.
        let is_newer = |current: &DataState| {
            current.fencing.epoch > data.fencing.epoch
                || current.layout.revision > data.layout.revision
                || (error.failure == CopyFailure::StaleEpoch
                    && current.lease.committed_time > data.lease.committed_time)
        };
        let is_outdated =
            owner_shard.get_state().await.and_then(|state| Ok(is_newer(get_data(&state)?)));
        if is_outdated == Err(Errno::ENOENT.into()) || is_outdated? {
            return Ok(());
        } else if is_unreachable {
            return Err(error.into_error());
        }
        match error.failure {
            CopyFailure::StaleEpoch => {
                let (epoch, inode) = (data.fencing.epoch, owner_shard.inode);
                let message = format!("data epoch {epoch} of inode {inode} was refused as old");
                Err(Error::Rejected(message.into()))
            }
            _ => match replace_failed_copy(owner_shard, data, error, deadline).await {
                Err(error) if error != Errno::ENOENT => Err(error.into_not_applied()),
                _ => Ok(()),
            },
        }
    }
}
