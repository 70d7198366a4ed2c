//! Finds, punches and fills holes.
//!
//! Both changes are writes of zeros under the exclusive lease, so they need no protocol of their own.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use varve_proto::{
    DataState, FileGeneration, FileHandle, FileKind, MonotonicTime, Node, STRIPE_UNIT_BYTES,
    Sharing,
};

use super::open_file::OpenFile;
use super::protocol::stripe::StripeIo;
use super::state::State;
use crate::{Client, Error};

/// The units that a search first lists on each stripe. Each further request lists four times as many.
const MIN_LISTED_UNIT_COUNT: u32 = 4;
const MAX_LISTED_UNIT_COUNT: u32 = 1024;
const MAX_ZERO_WRITE_BYTES: u64 = 16 << 20;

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

/// A write of zeros, which is made only if the file still has `version`.
#[derive(Clone, Copy)]
pub(super) struct ZeroWrite {
    pub(super) version: ContentVersion,
    pub(super) new_kind: ExtentKind,
}

enum Search {
    /// The extent may continue after the range.
    Found(Range<u64>),
    Absent,
    /// The data state has changed.
    Outdated,
}

/// Returns the result of [`crate::File::find_extent`] for a file of `size` without holes.
pub(crate) fn find_dense_extent(offset: u64, kind: ExtentKind, size: u64) -> Option<u64> {
    (offset < size).then_some(if kind == ExtentKind::Data { offset } else { size })
}

/// `data_extents` are sorted, merged and within `range`.
fn select_extent(
    kind: ExtentKind,
    range: Range<u64>,
    data_extents: &[Range<u64>],
) -> Option<Range<u64>> {
    if kind == ExtentKind::Data {
        return data_extents.first().cloned();
    }
    let starts = [range.start].into_iter().chain(data_extents.iter().map(|extent| extent.end));
    let ends = data_extents.iter().map(|extent| extent.start).chain([range.end]);
    starts.zip(ends).map(|(start, end)| start..end).find(|hole| !hole.is_empty())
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
        if attributes.hole_bytes == 0 {
            return dense_result;
        }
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
            let start = match self
                .search_extent(client, (&data, size), offset..size, kind, deadline)
                .await?
            {
                Search::Found(extent) => Some(extent.start),
                Search::Absent => (kind == ExtentKind::Hole && offset < size).then_some(size),
                Search::Outdated => {
                    self.get_owner_shard(client).check_deadline(deadline)?;
                    continue;
                }
            };
            let is_stable =
                self.refresh_state(client).await?.lease.generation == data.lease.generation;
            return if is_stable { Ok(start) } else { dense_result };
        }
    }

    /// Finds the first extent of `kind` in `range`, in a file with the committed `size`.
    async fn search_extent(
        &self,
        client: &Client,
        (data, size): (&DataState, u64),
        mut range: Range<u64>,
        kind: ExtentKind,
        deadline: MonotonicTime,
    ) -> Result<Search, Error> {
        let io = StripeIo::new(self.get_owner_shard(client), data, deadline);
        let mut unit_count = MIN_LISTED_UNIT_COUNT;
        while !range.is_empty() {
            let (mut extents, mut end) = (Vec::new(), range.end);
            extents.push(0..data.contents.bytes.len() as u64);
            let has_objects = data.uses_objects(size) && range.start < size;
            let list_stripe = |index| {
                let first_unit =
                    data.layout.get_object_size(index, range.start) / STRIPE_UNIT_BYTES;
                io.list_extents(index, first_unit, unit_count)
            };
            let indexes = (0..data.layout.stripes.len()).filter(|_| has_objects);
            for page in try_join_all(Vec::from_iter(indexes.map(list_stripe))).await? {
                let Some((stripe_extents, listed_end)) = page else { return Ok(Search::Outdated) };
                extents.extend(stripe_extents);
                end = end.min(listed_end.max(range.start));
            }
            let extents = merge_extents(extents, range.start..end.min(size));
            if let Some(extent) = select_extent(kind, range.start..end, &extents) {
                return Ok(Search::Found(extent));
            }
            (range.start, unit_count) = (end, MAX_LISTED_UNIT_COUNT.min(4 * unit_count));
        }
        Ok(Search::Absent)
    }

    /// Makes all of `range` an extent of `new_kind`. Only data extends the file.
    pub(super) async fn convert_range(
        self: &Arc<Self>,
        client: &Client,
        mut range: Range<u64>,
        new_kind: ExtentKind,
    ) -> Result<(), Error> {
        let mut deadline = client.compute_deadline();
        while !range.is_empty() {
            self.get_owner_shard(client).check_deadline(deadline)?;
            let _lease = self.acquire_page_lease(client).await?;
            self.wait_for_flush(client).await?;
            let read_state = |state: &State| {
                let is_flushed = state.get_buffered_bytes() == 0;
                is_flushed.then(|| (state.get_data().clone(), ContentVersion::new(state)))
            };
            let Some((data, version)) = self.lock_if_exclusive().and_then(|it| read_state(&it))
            else {
                continue;
            };
            let old_kind =
                if new_kind == ExtentKind::Data { ExtentKind::Hole } else { ExtentKind::Data };
            let file = (&*data, version.size);
            let extent =
                match self.search_extent(client, file, range.clone(), old_kind, deadline).await? {
                    Search::Found(extent) => extent,
                    Search::Absent => return Ok(()),
                    Search::Outdated => {
                        self.refresh_state(client).await?;
                        continue;
                    }
                };
            // Each later write then starts with a whole block.
            let end = extent.end.min((extent.start + 1).next_multiple_of(MAX_ZERO_WRITE_BYTES));
            let (offset, length) = (Some(extent.start), (end - extent.start) as usize);
            let (zeros, write) = (Bytes::from(vec![0; length]), ZeroWrite { version, new_kind });
            if self.request_allowance(client, offset, length).await?
                && self.write_through(client, offset, zeros, Some(write)).await?.is_some()
            {
                (range.start, deadline) = (end, client.compute_deadline());
            }
        }
        Ok(())
    }
}
