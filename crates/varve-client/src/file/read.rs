//! Parallel reads and read-ahead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{RemoteHandle, Shared, try_join_all};
use tokio::sync::OwnedSemaphorePermit;
use varve_proto::{
    DataError, DataRequest, DataState, MonotonicTime, ObjectRange, STRIPE_UNIT_BYTES,
};

use super::buffer::split_into_units;
use super::connection::DataConnection;
use super::lock::{MAX_POLL_DELAY, MIN_POLL_DELAY};
use super::open_file::OpenFile;
use super::pool::{Deadline, convert_refusal, sleep_until_deadline};
use crate::{Cause, Client, Error};

/// Read-ahead starts after this many sequential bytes, and reaches as far as the sequence is long.
const MIN_SEQUENCE_BYTES: u64 = 256 << 10;
const MAX_READ_AHEAD_BYTES: u64 = 32 << 20;
const MAX_UNIT_IDLE_TIME: Duration = Duration::from_secs(5);

/// Recognizes sequential reads of one `File`.
#[derive(Default)]
pub(super) struct ReadPattern {
    next_offset: u64,
    sequence_bytes: u64,
}

impl ReadPattern {
    /// Records a read, and returns how many bytes to read ahead of it.
    pub(super) fn record_read(&mut self, offset: u64, length: u64) -> u64 {
        // The kernel sends a sequential reader's requests concurrently, so some overtake others.
        let is_sequential = offset.abs_diff(self.next_offset) <= 4 * length;
        if !is_sequential {
            *self = Self::default();
        }
        let window_bytes = self.sequence_bytes.min(MAX_READ_AHEAD_BYTES);
        self.next_offset = self.next_offset.max(offset + length);
        self.sequence_bytes += length;
        if window_bytes >= MIN_SEQUENCE_BYTES { window_bytes } else { 0 }
    }
}

/// The bytes of a stripe unit, with the writes that were buffered when the read began.
type UnitRead = Shared<RemoteHandle<Result<Bytes, Error>>>;

struct Unit {
    read: UnitRead,
    last_use_time: MonotonicTime,
    _permit: OwnedSemaphorePermit,
}

/// The stripe units that were read ahead, by index.
#[derive(Default)]
pub(super) struct ReadAheadUnits(BTreeMap<u64, Unit>);

impl ReadAheadUnits {
    pub(super) fn clear(&mut self) {
        self.0.clear();
    }

    /// Removes the units that overlap `start..end`.
    pub(super) fn remove_range(&mut self, start: u64, end: u64) {
        let indexes = start / STRIPE_UNIT_BYTES..end.div_ceil(STRIPE_UNIT_BYTES);
        self.0.extract_if(indexes, |_, _| true).for_each(drop);
    }

    pub(super) fn remove_idle_units(&mut self, now: MonotonicTime) {
        self.0.retain(|_, unit| now - unit.last_use_time < MAX_UNIT_IDLE_TIME);
    }
}

impl OpenFile {
    /// Reads `start..end`, which the file's known size may cut short.
    pub(super) async fn read_range(
        self: &Arc<Self>,
        client: &Client,
        start: u64,
        end: u64,
        window_bytes: u64,
    ) -> Result<Bytes, Error> {
        let deadline = client.get_data_deadline();
        self.ensure_open_lease(client).await?;
        // A unit extends past `end`, where it could wait for an append that this read does not need.
        if window_bytes > 0
            && !self.state.lock().has_foreign_append(end.next_multiple_of(STRIPE_UNIT_BYTES))
            && let Some(reads) = self.start_read_ahead(client, start, end, window_bytes)
        {
            let bytes = tokio::select! {
                biased;
                bytes = collect_units(reads, start, end) => bytes,
                () = sleep_until_deadline(deadline) => None,
            };
            if let Some(bytes) = bytes {
                return Ok(bytes);
            }
            self.state.lock().read_ahead.remove_range(start, end);
        }
        self.fetch_range(client, start, end, deadline).await
    }

    /// Starts reading the window's units. Returns those of `start..end`, if memory allows.
    fn start_read_ahead(
        self: &Arc<Self>,
        client: &Client,
        start: u64,
        end: u64,
        window_bytes: u64,
    ) -> Option<Vec<UnitRead>> {
        let now = client.get_engine().get_time();
        let mut state = self.state.lock();
        let window_end = state.get_size().min(end + window_bytes);
        let first_index = start / STRIPE_UNIT_BYTES;
        let units = &mut state.read_ahead.0;
        // The previous unit stays for requests that were overtaken.
        let passed_count = 2 + (end - start) / STRIPE_UNIT_BYTES * 2;
        let passed_end = first_index.saturating_sub(1);
        units
            .extract_if(passed_end.saturating_sub(passed_count)..passed_end, |_, _| true)
            .for_each(drop);
        for index in first_index..window_end.div_ceil(STRIPE_UNIT_BYTES) {
            if let Some(unit) = units.get_mut(&index) {
                unit.last_use_time = now;
                continue;
            }
            let Ok(permit) = self.service.read_ahead_units.clone().try_acquire_owned() else {
                break;
            };
            let (file, client, offset) = (self.clone(), client.clone(), index * STRIPE_UNIT_BYTES);
            let (task, read) = async move {
                let deadline = client.get_data_deadline();
                file.fetch_range(&client, offset, offset + STRIPE_UNIT_BYTES, deadline).await
            }
            .remote_handle();
            self.service.pool.runtime.spawn(task);
            units.insert(index, Unit { read: read.shared(), last_use_time: now, _permit: permit });
        }
        let indexes = first_index..end.div_ceil(STRIPE_UNIT_BYTES);
        indexes.map(|index| Some(units.get(&index)?.read.clone())).collect()
    }

    async fn fetch_range(
        &self,
        client: &Client,
        start: u64,
        end: u64,
        deadline: Deadline,
    ) -> Result<Bytes, Error> {
        // Fixed now: under continuous appends, the newest bytes always have one in flight.
        let end = end.min(self.state.lock().get_size());
        if end <= start {
            return Ok(Bytes::new());
        }
        loop {
            self.wait_for_foreign_appends(client, end, deadline).await?;
            // The buffers are captured first: what leaves them later is on the servers by then.
            let (data, end, buffered_parts) = {
                let state = self.state.lock();
                if state.has_foreign_append(end) {
                    continue;
                }
                let end = end.min(state.get_size()).max(start);
                let parts = state.get_buffers().flat_map(|buffer| buffer.find_extents(start, end));
                (state.data.clone(), end, parts.collect::<Vec<_>>())
            };
            let is_buffered =
                buffered_parts.iter().any(|(_, part)| part.len() as u64 == end - start);
            let units =
                split_into_units(start, end).filter(|_| !is_buffered && !data.layout.is_empty());
            let reads = units
                .map(|(offset, length)| self.fetch_unit(client, &data, offset, length, deadline));
            let parts = try_join_all(reads.collect::<Vec<_>>()).await?;
            let Some(mut parts) = parts.into_iter().collect::<Option<Vec<_>>>() else {
                self.refresh_epoch(client, data.epoch).await?;
                continue;
            };
            // A reclaimed object reads as a hole, so the hold must have outlasted the read.
            self.ensure_open_lease(client).await?;
            parts.extend(buffered_parts);
            return Ok(assemble_parts(start, end, parts));
        }
    }

    /// Waits until other clients' appends below `end` are committed or have expired.
    async fn wait_for_foreign_appends(
        &self,
        client: &Client,
        end: u64,
        deadline: Deadline,
    ) -> Result<(), Error> {
        let mut delay = Duration::ZERO;
        while self.state.lock().has_foreign_append(end) {
            tokio::select! {
                biased;
                () = sleep_until_deadline(deadline) => {
                    let server = self.inode.get_home();
                    return Err(Error::NotApplied { server, cause: Cause::Timeout });
                }
                () = tokio::time::sleep(delay) => {}
            }
            self.refresh_state(client).await?;
            delay = (2 * delay).clamp(MIN_POLL_DELAY, MAX_POLL_DELAY);
        }
        Ok(())
    }

    /// Returns `offset` with the stored bytes there, or `None` if `data.epoch` is old.
    async fn fetch_unit(
        &self,
        client: &Client,
        data: &DataState,
        offset: u64,
        length: usize,
        deadline: Deadline,
    ) -> Result<Option<(u64, Bytes)>, Error> {
        let (stripe_index, object_offset) = data.layout.locate_offset(offset);
        let server = data.layout.stripes[stripe_index].server;
        let range = ObjectRange { offset: object_offset, length: length as u32 };
        let read_object = |connection: Arc<DataConnection>, object| async move {
            connection.send_request(&DataRequest::Read { object, range }, Vec::new()).await
        };
        match self.run_object_exchange(client, data, stripe_index, deadline, read_object).await? {
            Ok((_, bytes)) => Ok(Some((offset, bytes.slice(..length.min(bytes.len()))))),
            Err(DataError::StaleEpoch { .. }) => Ok(None),
            Err(refusal) => Err(convert_refusal(server, refusal)),
        }
    }
}

/// Returns `start..end` from its units, unless one has failed or is too short.
async fn collect_units(reads: Vec<UnitRead>, start: u64, end: u64) -> Option<Bytes> {
    let mut parts = Vec::with_capacity(reads.len());
    for (read, (offset, length)) in reads.into_iter().zip(split_into_units(start, end)) {
        let unit = read.await.ok()?;
        parts.push(
            unit.slice_ref(unit.get((offset % STRIPE_UNIT_BYTES) as usize..)?.get(..length)?),
        );
    }
    Some(if parts.len() == 1 { parts.pop()? } else { parts.concat().into() })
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
