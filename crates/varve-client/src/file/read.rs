//! Reads in each access mode.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use tokio::sync::RwLockReadGuard;
use varve_proto::limits::add_open_lease_margins;
use varve_proto::{
    Credentials, DataCopy, DataState, Errno, FileIntent, MonotonicTime, ObjectRange,
    STRIPE_UNIT_BYTES, Sharing, WriteSummary,
};

use super::open_file::OpenFile;
use super::protocol::holder_probe::HolderWait;
use super::protocol::sharing::query_file_use;
use super::protocol::starvation::StarvationGuard;
use super::protocol::stripe::StripeIo;
use super::state::buffer::split_into_units;
use super::state::read_ahead::{UnitRead, collect_units};
use super::state::{AccessMode, RunningRead, State};
use crate::{Client, Error};

const MIN_APPEND_POLL_DELAY: Duration = Duration::from_millis(1);
const MAX_APPEND_POLL_DELAY: Duration = Duration::from_millis(50);

/// What a read uses of the file's state, at one instant.
struct ReadPlan {
    data: Arc<DataState>,
    /// The requested range, up to the known size.
    range: Range<u64>,
    committed_size: u64,
    /// With their offsets. What leaves the buffers later is on the data servers by then.
    buffered_parts: Vec<(u64, Bytes)>,
    /// The holder of the exclusive lease of `data` is this client, or changes no committed byte.
    knows_writes: bool,
}

impl ReadPlan {
    fn new(state: &State, range: &Range<u64>) -> Self {
        let range = limit_range(range, state.get_visible_size());
        let parts =
            state.get_visible_buffers().flat_map(|it| it.find_extents(range.start, range.end));
        let data = state.get_data().clone();
        let knows_writes =
            state.get_lease().is_some_and(|it| it.get_generation() == data.lease.generation);
        let committed_size = state.cache.get_size();
        Self { data, buffered_parts: parts.collect(), range, committed_size, knows_writes }
    }
}

/// What the client already has of a read's bytes.
#[derive(Default)]
struct ReadSource {
    cached_parts: Option<Vec<(u64, Bytes)>>,
    units: Option<Vec<UnitRead>>,
    /// Present if the result belongs in the block cache.
    cache_change_count: Option<u64>,
}

/// One attempt of a read.
struct ReadAttempt<'a> {
    mode: AccessMode,
    plan: ReadPlan,
    source: ReadSource,
    /// Present under the exclusive lease, unless `batch_guard` is.
    running_read: Option<Arc<RunningRead>>,
    /// Keeps the writes that follow `plan` from the data servers.
    batch_guard: Option<RwLockReadGuard<'a, ()>>,
}

fn limit_range(range: &Range<u64>, size: u64) -> Range<u64> {
    range.start..size.clamp(range.start, range.end)
}

impl OpenFile {
    /// Reads `range`, up to the end of the file. Without `window_bytes`, it uses no cached bytes.
    pub(super) async fn read_range(
        self: &Arc<Self>,
        client: &Client,
        range: Range<u64>,
        window_bytes: Option<u64>,
    ) -> Result<Bytes, Error> {
        let start_time = self.get_time();
        let deadline = client.compute_deadline_from(start_time);
        let mut starvation_guard = StarvationGuard::default();
        // The owner shard has sent the file's state since `start_time`.
        let mut is_state_current = false;
        let mut was_overwritten = false;
        loop {
            let plan_read = |mode, state: &mut State| {
                let mut plan = ReadPlan::new(state, &range);
                plan.knows_writes |= mode == AccessMode::BesideAppender;
                let source = self.choose_source(client, (mode, state), &plan, window_bytes);
                let running_read =
                    (mode == AccessMode::Exclusive).then(|| state.start_read(&range));
                ReadAttempt { mode, plan, source, running_read, batch_guard: None }
            };
            let attempt = match was_overwritten {
                true => Box::pin(self.plan_between_batches(client, &range, plan_read)).await?,
                false => None,
            };
            let intent = FileIntent::ReadBelow { end: range.end };
            let ReadAttempt { mode, plan, source, running_read, batch_guard } = match attempt {
                Some(attempt) => attempt,
                None => self.gain_access(client, intent, deadline, plan_read).await?,
            };
            let is_overwritten = || running_read.as_ref().is_some_and(|it| it.is_overwritten());
            if mode == AccessMode::Exclusive {
                self.confirm_exclusive_lease(client, start_time).await?;
            }
            let cache_change_count = source.cache_change_count;
            let data = plan.data.clone();
            starvation_guard.record_attempt(self.get_owner_shard(client), &data).await;
            let result = match mode {
                AccessMode::Shared => {
                    Box::pin(self.read_shared(client, plan, &range, deadline)).await
                }
                _ if is_overwritten() => Ok(None),
                _ => self.read_cached(client, plan, source, deadline).await,
            };
            drop(batch_guard);
            // A later change of committed bytes starts an epoch, so the data servers return those of
            // `data` or refuse the read. It remains to check that `data` was current during the call.
            let is_outdated = mode == AccessMode::ReadOnly
                && (!std::mem::replace(&mut is_state_current, true) || result.is_err())
                && self.refresh_state(client).await?.lease.generation != data.lease.generation;
            if is_overwritten() {
                was_overwritten = true;
            } else if !is_outdated {
                if let Some(bytes) = result? {
                    // A reclaimed object reads as a hole, so the open lease must outlast the read.
                    self.ensure_open_lease(client).await?;
                    if let Some(change_count) = cache_change_count {
                        // `bytes` may be part of a larger buffer.
                        let copy = Bytes::copy_from_slice(&bytes);
                        self.state.lock().blocks.insert_bytes(range.start, copy, change_count);
                    }
                    return Ok(bytes);
                }
                self.expire_state();
            }
            self.get_owner_shard(client).check_deadline(deadline)?;
        }
    }

    /// Returns an attempt of `plan_read` until whose end no batch starts, so that no write can
    /// invalidate it. Returns `None` without the exclusive lease, whose release needs a batch.
    async fn plan_between_batches<'a>(
        &'a self,
        client: &Client,
        range: &Range<u64>,
        plan_read: impl FnOnce(AccessMode, &mut State) -> ReadAttempt<'a>,
    ) -> Result<Option<ReadAttempt<'a>>, Error> {
        let batch_guard = Some(self.batch_order.read().await);
        loop {
            let running_write = {
                let Some(mut state) = self.lock_if_exclusive() else { return Ok(None) };
                let has_batch = state.get_lease().is_some_and(|it| it.get_batch().is_some());
                if !has_batch || !state.has_undecided_bytes(range) {
                    let attempt = plan_read(AccessMode::Exclusive, &mut state);
                    return Ok(Some(ReadAttempt { running_read: None, batch_guard, ..attempt }));
                }
                state.flush_queue.get_finished_write() + 1
            };
            self.wait_for_write(client, running_write).await.map_err(Error::into_not_applied)?;
        }
    }

    fn choose_source(
        self: &Arc<Self>,
        client: &Client,
        (mode, state): (AccessMode, &mut State),
        ReadPlan { data, range, .. }: &ReadPlan,
        window_bytes: Option<u64>,
    ) -> ReadSource {
        let mut source = ReadSource::default();
        let (AccessMode::ReadOnly | AccessMode::Exclusive, Some(window_bytes)) =
            (mode, window_bytes)
        else {
            return source;
        };
        let is_cacheable = !range.is_empty()
            && data.uses_objects(state.cache.get_size())
            && (mode == AccessMode::Exclusive || data.lease.sharing == Sharing::None);
        source.cached_parts = is_cacheable.then(|| state.blocks.find_parts(range)).flatten();
        if source.cached_parts.is_some() {
            return source;
        }
        // A sequential reader of a large file would displace everything, and have no hit itself.
        let byte_count = if window_bytes > 0 { state.get_size() } else { range.end - range.start };
        source.cache_change_count = (is_cacheable && state.blocks.admits_bytes(byte_count))
            .then(|| state.blocks.get_change_count());
        if window_bytes > 0 {
            source.units = self.start_read_ahead(client, state, range, window_bytes);
        }
        source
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
        let window_end = state.get_visible_size().min(range.end + window_bytes);
        let permits = &self.service.read_ahead_units;
        let reads = units.advance_window(range, window_end, self.get_time(), permits, start_read);
        state.read_ahead = units;
        reads
    }

    /// Reads from `source` if it can. Returns `None` if it must be repeated.
    async fn read_cached(
        &self,
        client: &Client,
        plan: ReadPlan,
        source: ReadSource,
        deadline: MonotonicTime,
    ) -> Result<Option<Bytes>, Error> {
        if let Some(parts) = source.cached_parts {
            return Ok(Some(assemble_parts(plan.range.start, plan.range.end, parts)));
        } else if let Some(units) = source.units {
            let collect = collect_units(units, &plan.range);
            if let Some(Some(bytes)) = self.service.engine.run_until(deadline, collect).await {
                return Ok(Some(bytes));
            }
            self.state.lock().read_ahead.remove_range(plan.range.clone());
        }
        self.fetch_range(client, plan, deadline).await
    }

    /// Reads `range` of a write-shared file. Returns `None` if it must be repeated.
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
            self.refresh_state(client).await?;
            let state = self.state.lock();
            if state.get_data().lease.generation != plan.data.lease.generation {
                return Ok(None);
            }
            plan = ReadPlan::new(&state, range);
        }
        let mut known_end = plan.range.end;
        if plan.range.is_empty() {
            return Ok(Some(Bytes::new()));
        }
        let has_appends = plan.data.lease.sharing == Sharing::SharedAppend;
        // A write that overlaps the end of the file is returned whole or not at all.
        plan.range.end = range.end.min(known_end.next_multiple_of(STRIPE_UNIT_BYTES));
        let mut earlier_bytes = None::<Bytes>;
        loop {
            if has_appends {
                self.wait_for_appends(client, &plan.data, known_end, deadline).await?;
            }
            let Some((mut parts, size)) = self.fetch_units(client, &plan, deadline).await? else {
                return Ok(None);
            };
            let end = size.clamp(known_end, plan.range.end);
            parts.iter_mut().for_each(|(offset, part)| part.truncate((end - *offset) as usize));
            let bytes = assemble_parts(range.start, end, parts);
            if !has_appends || end == known_end {
                return Ok(Some(bytes));
            }
            // Beyond `known_end`, a pending append may be missing. It then changes the next result.
            if let Some(earlier_bytes) = earlier_bytes.filter(|it| bytes.starts_with(it)) {
                return Ok(Some(earlier_bytes));
            }
            earlier_bytes = Some(bytes);
            known_end = end;
        }
    }

    /// Waits until the appends that start before `end` are written or have expired, or until
    /// `read_data.epoch` is old.
    async fn wait_for_appends(
        &self,
        client: &Client,
        read_data: &DataState,
        end: u64,
        deadline: MonotonicTime,
    ) -> Result<(), Error> {
        let mut delay = MIN_APPEND_POLL_DELAY;
        loop {
            let data = self.refresh_state(client).await?;
            if data.fencing.epoch > read_data.fencing.epoch
                || data.lease.pending_appends.iter().all(|append| append.start >= end)
            {
                return Ok(());
            }
            let owner_shard = self.get_owner_shard(client);
            owner_shard.check_deadline(deadline)?;
            if delay == MAX_APPEND_POLL_DELAY {
                self.check_append_wait(&data)?;
                // The reply may ask this client to finish the appends.
                let (intent, wait) = (FileIntent::Stat, HolderWait::Skip);
                let reply = query_file_use(owner_shard, intent, true, wait, deadline).await;
                reply.map_err(|error| self.convert_error(error))?;
            }
            self.service.engine.sleep(delay).await;
            delay = (2 * delay).min(MAX_APPEND_POLL_DELAY);
        }
    }

    /// Gives `ENOSPC` if the first pending append of `data` has outlasted a dead client's, and lacks space.
    /// Its client keeps renewing it, because later appends have returned.
    fn check_append_wait(&self, data: &DataState) -> Result<(), Error> {
        let appends = data.lease.pending_appends.iter();
        let Some(&append) = appends.min_by_key(|append| append.start) else { return Ok(()) };
        let start_time = {
            let awaited_append = &mut self.state.lock().awaited_append;
            awaited_append.take_if(|(earlier_append, _)| *earlier_append != append);
            awaited_append.get_or_insert((append, self.get_time())).1
        };
        let is_full = |(_, copy): (usize, &DataCopy)| {
            let status = self.service.engine.get_status(copy.server);
            status.is_ok_and(|status| {
                status.free_bytes < STRIPE_UNIT_BYTES
                    || (status.total_inode_count > 0 && status.free_inode_count == 0)
            })
        };
        let term = add_open_lease_margins(self.service.get_open_lease_term());
        let has_failed = self.get_time() - start_time >= term
            && data.layout.list_copies().any(is_full)
            && self.find_unreachable_server(data).is_none();
        if has_failed { Err(Errno::ENOSPC.into()) } else { Ok(()) }
    }

    /// Returns `None` if it must be repeated.
    async fn fetch_range(
        &self,
        client: &Client,
        plan: ReadPlan,
        deadline: MonotonicTime,
    ) -> Result<Option<Bytes>, Error> {
        let Range { start, end } = plan.range;
        let mut parts = Vec::new();
        let is_buffered =
            plan.buffered_parts.iter().any(|(_, part)| part.len() as u64 == end - start);
        if plan.data.is_inline() {
            let bytes = &plan.data.contents.bytes;
            let limit_offset = |offset: u64| bytes.len().min(offset as usize);
            parts.push((start, bytes.slice(limit_offset(start)..limit_offset(end))));
        } else if !is_buffered && !plan.data.layout.is_empty() {
            let Some((stored_parts, _)) = self.fetch_units(client, &plan, deadline).await? else {
                return Ok(None);
            };
            parts = stored_parts;
            // What the objects have beyond the committed size is buffered, or was discarded.
            for (offset, part) in &mut parts {
                part.truncate(plan.committed_size.saturating_sub(*offset) as usize);
            }
        }
        parts.extend(plan.buffered_parts);
        Ok(Some(assemble_parts(start, end, parts)))
    }

    /// Returns the stored bytes of the plan's range with their offsets, and the size that they imply
    /// for a write-shared file. Returns `None` if the read must be repeated.
    async fn fetch_units(
        &self,
        client: &Client,
        plan: &ReadPlan,
        deadline: MonotonicTime,
    ) -> Result<Option<(Vec<(u64, Bytes)>, u64)>, Error> {
        let data = &*plan.data;
        let io = StripeIo::new(self.get_owner_shard(client), data, deadline);
        let read_unit = |(offset, length): (u64, usize)| {
            let (stripe_index, offset) = data.layout.locate_offset(offset);
            let range = ObjectRange { offset, length: length as u32 };
            io.read_range(stripe_index, range, plan.knows_writes)
        };
        let list_units = || split_into_units(plan.range.start, plan.range.end);
        let results = try_join_all(Vec::from_iter(list_units().map(read_unit))).await?;
        let mut parts = Vec::with_capacity(results.len());
        let mut writes = WriteSummary::default();
        for ((offset, _), result) in list_units().zip(results) {
            let Some((bytes, unit_writes)) = result else { return Ok(None) };
            parts.push((offset, bytes));
            writes.merge_summary(&unit_writes);
        }
        if !data.lease.sharing.is_shared() {
            writes.size = 0;
        }
        let is_committed = (writes.size == 0 && writes.copy_versions.is_empty())
            || Box::pin(self.commit_read_writes(client, data, &writes)).await?;
        Ok(is_committed.then_some((parts, writes.size)))
    }

    /// Commits the `writes` that a read has seen, unless their writer has. An old disk or a later
    /// stat could otherwise contradict the read. Returns false if `data.fencing.epoch` is old.
    async fn commit_read_writes(
        &self,
        client: &Client,
        data: &DataState,
        writes: &WriteSummary,
    ) -> Result<bool, Error> {
        let is_committed = || {
            let state = self.state.lock();
            state.get_data().fencing.epoch == data.fencing.epoch
                && state.cache.includes_writes(writes)
        };
        if !is_committed() {
            self.refresh_state(client).await?;
        }
        if is_committed() {
            return Ok(true);
        }
        // With the reader's credentials, the commit would clear setuid.
        let client = client.with_credentials(Credentials::default());
        self.commit_shared(&client, data.fencing.epoch, writes, 0, false)
            .await
            .map_err(Error::into_not_applied)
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
