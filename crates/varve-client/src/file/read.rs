//! Reads in each access mode.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use varve_proto::{DataState, FileIntent, MonotonicTime, ObjectRange, STRIPE_UNIT_BYTES, Sharing};

use super::buffer::split_into_units;
use super::open_file::OpenFile;
use super::read_ahead::{UnitRead, collect_units};
use super::state::{AccessMode, State};
use super::stripe::StripeIo;
use crate::{Client, Error};

/// After this many repetitions, a read that writers keep interrupting is returned unvalidated. It
/// includes all earlier writes, and may include parts of the concurrent ones.
const MAX_VALIDATION_FAILURE_COUNT: u32 = 8;
const MIN_APPEND_POLL_DELAY: Duration = Duration::from_millis(1);
const MAX_APPEND_POLL_DELAY: Duration = Duration::from_millis(50);

/// What a read uses of the file's state, at one instant.
struct ReadPlan {
    data: Arc<DataState>,
    /// The requested range, up to the known size.
    range: Range<u64>,
    /// With their offsets. What leaves the buffers later is on the data servers by then.
    buffered_parts: Vec<(u64, Bytes)>,
}

impl ReadPlan {
    fn new(state: &State, range: &Range<u64>) -> Self {
        let range = limit_range(range, state.get_size());
        let parts = state.get_buffers().flat_map(|it| it.find_extents(range.start, range.end));
        Self { data: state.get_data().clone(), buffered_parts: parts.collect(), range }
    }
}

fn limit_range(range: &Range<u64>, size: u64) -> Range<u64> {
    range.start..size.clamp(range.start, range.end)
}

impl OpenFile {
    /// Reads `range`, up to the end of the file.
    pub(super) async fn read_range(
        self: &Arc<Self>,
        client: &Client,
        range: Range<u64>,
        window_bytes: u64,
    ) -> Result<Bytes, Error> {
        let deadline = client.compute_deadline();
        let mut validation_failure_count = 0;
        loop {
            let plan_read = |mode, state: &mut State| {
                let plan = ReadPlan::new(state, &range);
                let units = (matches!(mode, AccessMode::ReadOnly | AccessMode::Exclusive)
                    && window_bytes > 0)
                    .then(|| self.start_read_ahead(client, state, &plan.range, window_bytes));
                (mode, plan, units.flatten())
            };
            let (mode, plan, units) =
                self.gain_access(client, FileIntent::Read, deadline, plan_read).await?;
            let data = plan.data.clone();
            let result = match mode {
                AccessMode::Shared => {
                    Box::pin(self.read_shared(client, plan, &range, deadline)).await
                }
                _ => self.read_cached(client, plan, units, deadline).await,
            };
            if mode == AccessMode::ReadOnly
                && validation_failure_count < MAX_VALIDATION_FAILURE_COUNT
                && self.refresh_state(client).await?.generation != data.generation
            {
                validation_failure_count += 1;
            } else if let Some(bytes) = result? {
                // A reclaimed object reads as a hole, so the open lease must outlast the read.
                self.ensure_open_lease(client).await?;
                return Ok(bytes);
            } else {
                self.refresh_epoch(client, data.epoch).await?;
            }
            self.get_home(client).check_deadline(deadline)?;
        }
    }

    /// Starts reading the window's units. Returns those of `range`, if memory allows.
    fn start_read_ahead(
        self: &Arc<Self>,
        client: &Client,
        state: &mut State,
        range: &Range<u64>,
        window_bytes: u64,
    ) -> Option<Vec<UnitRead>> {
        let mut units = std::mem::take(&mut state.read_ahead);
        let start_read = |offset| {
            let plan = ReadPlan::new(state, &(offset..offset + STRIPE_UNIT_BYTES));
            let file = self.clone();
            let client = client.clone();
            let read_unit = async move {
                file.fetch_range(&client, plan, client.compute_deadline()).await.ok()?
            };
            let (task, handle) = read_unit.remote_handle();
            self.service.engine.spawn_task(task);
            handle
        };
        let window_end = state.get_size().min(range.end + window_bytes);
        let permits = &self.service.read_ahead_units;
        let reads = units.advance_window(range, window_end, self.get_time(), permits, start_read);
        state.read_ahead = units;
        reads
    }

    /// Reads from `units` if they succeed. Returns `None` if the plan's epoch is old.
    async fn read_cached(
        &self,
        client: &Client,
        plan: ReadPlan,
        units: Option<Vec<UnitRead>>,
        deadline: MonotonicTime,
    ) -> Result<Option<Bytes>, Error> {
        if let Some(units) = units {
            let collect = collect_units(units, &plan.range);
            if let Some(Some(bytes)) = self.service.engine.run_until(deadline, collect).await {
                return Ok(Some(bytes));
            }
            self.state.lock().read_ahead.remove_range(plan.range.clone());
        }
        self.fetch_range(client, plan, deadline).await
    }

    /// Reads `range` of a write-shared file. Returns `None` if the plan's epoch is old.
    ///
    /// The size is determined before the bytes are read. In the other order, a write that extends
    /// the file in between would read as zeros.
    async fn read_shared(
        &self,
        client: &Client,
        mut plan: ReadPlan,
        range: &Range<u64>,
        deadline: MonotonicTime,
    ) -> Result<Option<Bytes>, Error> {
        if plan.range.end < range.end {
            let io = StripeIo::from_open_file(self, client, &plan.data, deadline);
            let Some(writes) = io.apply_epoch().await? else {
                return Ok(None);
            };
            self.state.lock().cache.raise_size(plan.data.epoch, writes.size);
            plan.range = limit_range(range, writes.size.max(plan.range.end));
        }
        if plan.data.sharing == Sharing::SharedAppend && !plan.range.is_empty() {
            self.wait_for_appends(client, &plan, deadline).await?;
        }
        self.fetch_range(client, plan, deadline).await
    }

    /// Waits until the appends that start before the end of `plan` are written or have expired, or
    /// until its epoch is old.
    async fn wait_for_appends(
        &self,
        client: &Client,
        plan: &ReadPlan,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let mut delay = MIN_APPEND_POLL_DELAY;
        loop {
            let data = self.refresh_state(client).await?;
            if data.epoch > plan.data.epoch
                || data.pending_appends.iter().all(|append| append.start >= plan.range.end)
            {
                return Ok(());
            }
            self.get_home(client).check_deadline(deadline)?;
            self.service.engine.sleep(delay).await;
            delay = (2 * delay).min(MAX_APPEND_POLL_DELAY);
        }
    }

    /// Returns `None` if the plan's epoch is old.
    async fn fetch_range(
        &self,
        client: &Client,
        plan: ReadPlan,
        deadline: MonotonicTime,
    ) -> Result<Option<Bytes>, Error> {
        let ReadPlan { data, range: Range { start, end }, buffered_parts } = plan;
        let is_buffered = buffered_parts.iter().any(|(_, part)| part.len() as u64 == end - start);
        let mut reads = Vec::new();
        if !is_buffered && !data.layout.is_empty() {
            for (offset, length) in split_into_units(start, end) {
                reads.push(self.fetch_unit(client, &data, offset, length, deadline));
            }
        }
        let parts: Option<Vec<_>> = try_join_all(reads).await?.into_iter().collect();
        Ok(parts.map(|mut parts| {
            parts.extend(buffered_parts);
            assemble_parts(start, end, parts)
        }))
    }

    /// Returns `offset` with the stored bytes there, or `None` if `data.epoch` is old.
    async fn fetch_unit(
        &self,
        client: &Client,
        data: &DataState,
        offset: u64,
        length: usize,
        deadline: MonotonicTime,
    ) -> Result<Option<(u64, Bytes)>, Error> {
        let (stripe_index, object_offset) = data.layout.locate_offset(offset);
        let range = ObjectRange { offset: object_offset, length: length as u32 };
        let io = StripeIo::from_open_file(self, client, data, deadline);
        Ok(io.read_range(stripe_index, range).await?.map(|bytes| (offset, bytes)))
    }
}

/// Returns `start..end` with later parts over earlier ones, and zeros where there is none.
fn assemble_parts(start: u64, end: u64, parts: Vec<(u64, Bytes)>) -> Bytes {
    let length = (end - start) as usize;
    if let Some((_, part)) = parts.last().filter(|(_, part)| part.len() == length) {
        return part.clone();
    }
    let mut bytes = vec![0; length];
    for (offset, part) in parts {
        bytes[(offset - start) as usize..][..part.len()].copy_from_slice(&part);
    }
    bytes.into()
}
