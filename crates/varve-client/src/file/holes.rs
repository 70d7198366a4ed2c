//! Finds, punches and fills holes.
//!
//! Both changes are writes of zeros under the exclusive lease, so they need no protocol of their own.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use varve_proto::{
    DATA_BLOCK_BYTES, DataChange, DataState, Errno, FileGeneration, FileHandle, FileKind,
    MonotonicTime, Node, STRIPE_UNIT_BYTES, Sharing,
};

use super::PageLease;
use super::open_file::OpenFile;
use super::protocol::owner_shard::OwnerShard;
use super::protocol::stripe::StripeIo;
use super::state::State;
use super::truncate::Rollback;
use crate::{Client, Error};

/// The units that a search first lists on each stripe. Each further request lists four times as many.
const MIN_LISTED_UNIT_COUNT: u32 = 4;
const MAX_LISTED_UNIT_COUNT: u32 = 1024;
/// A multiple of the stripe unit, so that no unit is divided between two batches.
const MAX_ZERO_WRITE_BYTES: u64 = 16 << 20;
/// The delay while a write or truncation of this client is running.
const RETRY_DELAY: Duration = Duration::from_millis(2);

/// What a range of a file is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExtentKind {
    Data,
    /// It reads as zeros, and takes no space.
    Hole,
}

/// Differs after each write or truncation that a lease holder has missed or made.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ContentVersion {
    generation: FileGeneration,
    last_write: u64,
    size: u64,
}

impl ContentVersion {
    pub(super) fn new(state: &State) -> Self {
        Self {
            generation: state.get_data().lease.generation,
            last_write: state.flush_queue.get_last_write(),
            size: state.get_size(),
        }
    }
}

/// One batch of zeros, which is written only if the file still has `version`.
#[derive(Clone, Copy)]
pub(super) struct ZeroWrite<'a> {
    /// The file offsets that get zeros.
    pub(super) extents: &'a [Range<u64>],
    pub(super) version: ContentVersion,
    pub(super) new_kind: ExtentKind,
}

enum Search {
    /// All of them up to `listed_end`, and at least one. The last may continue after that offset.
    Found {
        extents: Vec<Range<u64>>,
        listed_end: u64,
    },
    Absent,
    /// The data state has changed.
    Outdated,
}

/// Returns the result of [`crate::File::find_extent`] for a file of `size` without holes.
pub(crate) fn find_dense_extent(offset: u64, kind: ExtentKind, size: u64) -> Option<u64> {
    (offset < size).then_some(if kind == ExtentKind::Data { offset } else { size })
}

/// `data_extents` are sorted, merged and within `range`.
fn select_extents(
    kind: ExtentKind,
    range: Range<u64>,
    data_extents: Vec<Range<u64>>,
) -> Vec<Range<u64>> {
    if kind == ExtentKind::Data {
        return data_extents;
    }
    let starts = [range.start].into_iter().chain(data_extents.iter().map(|extent| extent.end));
    let ends = data_extents.iter().map(|extent| extent.start).chain([range.end]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|hole| !hole.is_empty()).collect()
}

fn merge_extents(mut extents: Vec<Range<u64>>, limit: Range<u64>) -> Vec<Range<u64>> {
    extents.iter_mut().for_each(|it| *it = it.start.max(limit.start)..it.end.min(limit.end));
    extents.retain(|extent| !extent.is_empty());
    extents.sort_unstable_by_key(|extent| extent.start);
    extents.dedup_by(|next, merged| {
        let is_adjacent = merged.end == next.start;
        if is_adjacent {
            merged.end = next.end;
        }
        is_adjacent
    });
    extents
}

/// Finds the first extents of `kind` in `range`, in a file with the committed `size`. Its first
/// request lists `unit_count` units.
async fn search_extent(
    owner_shard: OwnerShard<'_>,
    (data, size): (&DataState, u64),
    mut range: Range<u64>,
    kind: ExtentKind,
    deadline: MonotonicTime,
    mut unit_count: u32,
) -> Result<Search, Error> {
    let io = StripeIo::new(owner_shard, data, deadline);
    while !range.is_empty() {
        let (mut extents, mut end) = (Vec::new(), range.end);
        extents.push(0..data.contents.bytes.len() as u64);
        let has_objects = data.uses_objects(size) && range.start < size;
        let list_stripe = |index| {
            let first_unit = data.layout.get_object_size(index, range.start) / STRIPE_UNIT_BYTES;
            io.list_extents(index, first_unit, unit_count)
        };
        let has_bytes = |index: &usize| {
            let get_object_size = |offset| data.layout.get_object_size(*index, offset);
            has_objects && get_object_size(range.start) < get_object_size(size)
        };
        let indexes = (0..data.layout.stripes.len()).filter(has_bytes);
        for page in try_join_all(Vec::from_iter(indexes.map(list_stripe))).await? {
            let Some((stripe_extents, listed_end)) = page else { return Ok(Search::Outdated) };
            extents.extend(stripe_extents);
            end = end.min(listed_end.max(range.start));
        }
        let extents = merge_extents(extents, range.start..end.min(size));
        let extents = select_extents(kind, range.start..end, extents);
        if !extents.is_empty() {
            return Ok(Search::Found { extents, listed_end: end });
        }
        (range.start, unit_count) = (end, MAX_LISTED_UNIT_COUNT.min(4 * unit_count));
    }
    Ok(Search::Absent)
}

/// Gives the inode the count of holes in `data`, a file of `size`, if uncounted writes have erased it.
/// Gives `ESTALE` if the file has changed.
pub async fn recount_holes(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    size: u64,
) -> Result<(), Error> {
    if data.hole_bytes > 0
        || data.lease.sharing != Sharing::None
        || !data.uses_objects(size)
        || data.is_retained()
        || owner_shard.client.get_active_version() < 6
    {
        return Ok(());
    }
    let (mut range, mut hole_bytes) = (0..size - size % DATA_BLOCK_BYTES, 0);
    loop {
        let (kind, deadline) = (ExtentKind::Hole, owner_shard.client.compute_deadline());
        let search = search_extent(
            owner_shard,
            (data, size),
            range.clone(),
            kind,
            deadline,
            MAX_LISTED_UNIT_COUNT,
        );
        match search.await? {
            Search::Found { extents, listed_end } => {
                hole_bytes += extents.iter().map(|it| it.end - it.start).sum::<u64>();
                range.start = listed_end;
            }
            Search::Absent if hole_bytes == 0 => return Ok(()),
            Search::Absent => break,
            Search::Outdated => return Err(Errno::ESTALE.into()),
        }
    }
    let change = DataChange::RecordHoles { generation: data.lease.generation, hole_bytes };
    owner_shard.change_data(change).await.map(drop)
}

impl OpenFile {
    /// See [`crate::File::find_extent`].
    pub(super) async fn find_extent(
        self: &Arc<Self>,
        client: &Client,
        offset: u64,
        kind: ExtentKind,
    ) -> Result<Option<u64>, Error> {
        self.wait_for_flush(client).await?;
        let node = Node::File(FileHandle { inode: self.inode, kind: FileKind::Regular });
        let attributes = client.get_attributes_of(node).await?;
        let dense_result = Ok(find_dense_extent(offset, kind, attributes.size));
        let deadline = client.compute_deadline();
        loop {
            self.refresh_state(client).await?;
            let (data, size) = {
                let state = self.state.lock();
                (state.get_data().clone(), state.cache.get_size())
            };
            // The objects lack another client's buffered writes.
            if ![Sharing::None, Sharing::Exclusive(self.service.holder)]
                .contains(&data.lease.sharing)
            {
                return dense_result;
            }
            let owner_shard = self.get_owner_shard(client);
            let search = search_extent(
                owner_shard,
                (&data, size),
                offset..size,
                kind,
                deadline,
                MIN_LISTED_UNIT_COUNT,
            );
            let start = match search.await? {
                Search::Found { extents, .. } => Some(extents[0].start),
                Search::Absent => (kind == ExtentKind::Hole && offset < size).then_some(size),
                Search::Outdated => {
                    self.get_owner_shard(client).check_deadline(deadline)?;
                    continue;
                }
            };
            // A new modification time raises the generation too.
            let later_data = self.refresh_state(client).await?;
            let later_size = self.state.lock().cache.get_size();
            let is_stable = later_data.lease.generation == data.lease.generation
                || (later_data.lease.sharing == Sharing::None
                    && later_data.compute_content_digest(later_size)
                        == data.compute_content_digest(size));
            return if is_stable { Ok(start) } else { dense_result };
        }
    }

    /// Makes all of `range` an extent of `new_kind`. Only data extends the file, and a refusal restores its size.
    pub(super) async fn convert_range(
        self: &Arc<Self>,
        client: &Client,
        range: Range<u64>,
        new_kind: ExtentKind,
    ) -> Result<(), Error> {
        let handle = FileHandle { inode: self.inode, kind: FileKind::Regular };
        client.clear_set_id_bits(handle).await.map_err(|error| self.convert_error(error))?;
        let mut conversion = Conversion {
            file: self,
            client,
            range,
            new_kind,
            deadline: client.compute_deadline(),
            lease: None,
            rollback: None,
        };
        let result = conversion.write_batches().await;
        if let (Err(Error::Errno(_)), Some(rollback)) = (&result, conversion.rollback)
            && rollback.old_size < rollback.size
            && let Err(error) = self.restore_size(client, rollback).await
        {
            tracing::warn!(inode = %self.inode, %error, "cannot undo a refused allocation");
        }
        result
    }
}

/// One punch or allocation.
struct Conversion<'a> {
    file: &'a Arc<OpenFile>,
    client: &'a Client,
    /// The offsets that remain.
    range: Range<u64>,
    new_kind: ExtentKind,
    deadline: MonotonicTime,
    /// An allocation keeps it to its end, because its quota and its rollback last only as long.
    lease: Option<PageLease>,
    rollback: Option<Rollback>,
}

impl Conversion<'_> {
    async fn write_batches(&mut self) -> Result<(), Error> {
        let (file, client) = (self.file, self.client);
        while !self.range.is_empty() {
            file.get_owner_shard(client).check_deadline(self.deadline)?;
            self.lease.take_if(|lease| self.new_kind == ExtentKind::Hole || !lease.is_valid());
            if self.lease.is_none() {
                self.rollback = None;
                self.lease = Some(file.acquire_page_lease(client).await?);
            } else {
                file.gain_write_access(client, self.deadline).await?;
            }
            file.wait_for_flush(client).await?;
            let read_state = |state: &State| {
                let is_flushed = state.get_buffered_bytes() == 0 && state.is_page_hold_valid();
                is_flushed.then(|| (state.get_data().clone(), ContentVersion::new(state)))
            };
            let Some((data, version)) = file.lock_if_exclusive().and_then(|it| read_state(&it))
            else {
                file.service.engine.sleep(RETRY_DELAY).await;
                continue;
            };
            if self.new_kind == ExtentKind::Hole
                || file.request_allowance(client, Some(self.range.end - 1), 1).await?
            {
                self.write_batch(&data, version).await?;
            }
        }
        Ok(())
    }

    /// Converts the next units that need it, unless the file no longer has `version`.
    async fn write_batch(
        &mut self,
        data: &DataState,
        version: ContentVersion,
    ) -> Result<(), Error> {
        let Self { file, client, new_kind, deadline, .. } = *self;
        let ContentVersion { last_write, size, .. } = version;
        let old_kind =
            if new_kind == ExtentKind::Data { ExtentKind::Hole } else { ExtentKind::Data };
        let search = search_extent(
            file.get_owner_shard(client),
            (data, size),
            self.range.clone(),
            old_kind,
            deadline,
            MIN_LISTED_UNIT_COUNT,
        );
        let (extents, listed_end) = match search.await? {
            Search::Found { extents, listed_end } => (extents, listed_end),
            Search::Absent => {
                self.range.start = self.range.end;
                return Ok(());
            }
            Search::Outdated => return file.refresh_state(client).await.map(drop),
        };
        let start = extents[0].start;
        let batch_end = listed_end.min((start + 1).next_multiple_of(MAX_ZERO_WRITE_BYTES));
        let extents = merge_extents(extents, start..batch_end);
        let end = extents[extents.len() - 1].end;
        let zeros = Bytes::from(vec![0; (end - start) as usize]);
        let write = ZeroWrite { extents: &extents, version, new_kind };
        let result = file.write_through(client, Some(start), zeros, Some(write)).await;
        if result == Ok(None) {
            return Ok(());
        }
        // The size stays after another write or truncation of this client.
        let previous = self.rollback.filter(|it| (it.last_write, it.size) == (last_write, size));
        self.rollback = Some(Rollback {
            old_size: previous.map_or(size, |it| it.old_size),
            size: if result.is_ok() { size.max(end) } else { size },
            last_write: last_write + extents.len() as u64,
        });
        (self.range.start, self.deadline) = (batch_end, client.compute_deadline());
        result.map(drop)
    }
}
