//! The READs that fill pages. The kernel has those locked until the reply, and pads a short one with zeros.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use varve_proto::{ContentState, Errno};

use super::calls::{Call, Waiter};
use super::pages::Version;
use super::refresh::LOCK_DELAY;
use super::{InodeState, Milliseconds, Outcome, Sequence};

/// A call waits this long for a stale fetch, per repetition of it, so that slow fetches end too.
const REPETITION_DELAY: Milliseconds = 50;
/// A READ that may be part of a deadlock fails after this. The kernel repeats a read-ahead.
const DEADLOCK_TIMEOUT: Milliseconds = 3000;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Fetched {
    /// The end of its bytes, if they are fewer than it has requested.
    short_end: Option<u64>,
    /// The file's size, if it has the exclusive lease.
    leased_size: Option<u64>,
    sequence: Sequence,
    time: Milliseconds,
}

#[derive(Debug, Serialize, Deserialize)]
struct Read {
    id: Sequence,
    range: Range<u64>,
    /// It is a read-ahead, whose failure no program sees.
    has_several_pages: bool,
    /// `None` until it may fetch its bytes.
    version: Option<Version>,
    fetched: Option<Fetched>,
    repetition_count: u64,
}

/// The test of whether a write's caller waits for a READ, which in turn waits for that write to be applied.
///
/// No page exists and no READ is answered during it. A caller that is blocked then either drops the pages
/// of the next answered READ before it raises the size, or stays blocked until the mount has dropped them.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Inspection {
    Preparing,
    Running(Sequence),
    /// One READ may be answered.
    Blocked,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Reads {
    reads: Vec<Read>,
    inspection: Option<Inspection>,
    inspection_end_time: Milliseconds,
    /// When a fetch was last seen waiting for a server.
    server_wait_time: Milliseconds,
}

impl Reads {
    pub(super) fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    /// That includes a READ that waits for the lease.
    pub(super) fn has_running_fetch(&self) -> bool {
        self.reads.iter().any(|read| read.fetched.is_none())
    }

    pub(super) fn is_inspecting(&self) -> bool {
        self.inspection.is_some()
    }

    pub(super) fn remove_read(&mut self, id: Sequence) {
        self.reads.retain(|read| read.id != id);
    }

    pub(super) fn reset_fetches(&mut self) {
        self.reads.iter_mut().for_each(|read| (read.version, read.fetched) = (None, None));
    }

    pub(super) fn forget_contents(&mut self) {
        let versions = self.reads.iter_mut().filter_map(|read| read.version.as_mut());
        versions.for_each(|version| version.contents = ContentState::Volatile);
    }

    pub(super) fn has_stale_fetch(&self, waiter: &Waiter) -> bool {
        self.reads.iter().any(|read| read.version.is_some_and(|it| it.is_stale_for(waiter)))
    }
}

impl InodeState {
    /// `range` consists of whole pages.
    pub(in crate::page_cache) fn begin_read(
        &mut self,
        range: Range<u64>,
        has_several_pages: bool,
    ) -> Sequence {
        let id = self.allocate_sequence();
        self.lease.is_mapped = self.needs_lease();
        self.pages.remove_pages(&range, self.timer.now);
        self.reads.reads.push(Read {
            id,
            range,
            has_several_pages,
            version: None,
            fetched: None,
            repetition_count: 0,
        });
        id
    }

    fn find_read(&mut self, id: Sequence) -> Option<&mut Read> {
        // After another `Outcome::Fetch`, the caller's earlier fetch is void.
        let is_void = self.outcomes.iter().any(|(other_id, _)| *other_id == id);
        self.reads.reads.iter_mut().find(|read| read.id == id && read.version.is_some() && !is_void)
    }

    /// Follows `Outcome::Fetch`, with the `contents` that the client has seen last.
    pub(in crate::page_cache) fn begin_fetch(&mut self, id: Sequence, contents: ContentState) {
        let (sequence, is_changing) = (self.allocate_sequence(), self.lock.is_changing_contents());
        let is_excluded = self.waiters.iter().any(|it| matches!(it.call, Call::Exclusion { .. }));
        let contents = if is_changing || is_excluded { ContentState::Volatile } else { contents };
        if let Some(read) = self.find_read(id) {
            read.version = Some(Version { sequence, contents });
        }
    }

    /// Notes that a fetch is waiting for a server, so that what waits for its READ is in no deadlock.
    pub(in crate::page_cache) fn record_server_wait(&mut self) {
        self.reads.server_wait_time = self.timer.now;
    }

    /// `end` is that of the fetched bytes.
    pub(in crate::page_cache) fn end_fetch(
        &mut self,
        id: Sequence,
        end: u64,
        leased_size: Option<u64>,
    ) {
        let (sequence, time) = (self.allocate_sequence(), self.timer.now);
        if let Some(read) = self.find_read(id) {
            let short_end = (end < read.range.end).then_some(end);
            read.fetched = Some(Fetched { short_end, leased_size, sequence, time });
        }
    }

    /// Returns the offset from which the pages of `read` may get zeros. Those of a leased READ stand for the
    /// file's end wherever they are, because a write-back uses the kernel's size.
    fn get_padding_start(&self, read: &Read, fetched: Fetched) -> u64 {
        let zeroing_start = self.size.get_zeroing_start();
        let zeroing_start = zeroing_start.min(self.refresh.planned_lowering.unwrap_or(u64::MAX));
        let end = fetched.leased_size.or(fetched.short_end).unwrap_or(u64::MAX);
        if zeroing_start < read.range.end { end.min(zeroing_start) } else { end }
    }

    /// Returns whether `read` has its bytes, and waits for another size in the kernel.
    fn is_unsized(&self, read: &Read) -> bool {
        read.fetched.is_some_and(|fetched| {
            Some(self.size.min) < fetched.leased_size
                || self.size.get_upper_bound() > self.get_padding_start(read, fetched)
        })
    }

    /// Considers the READs that have got their bytes after `sequence`.
    pub(super) fn has_unsized_read(&self, sequence: Sequence) -> bool {
        let is_later = |read: &&Read| read.fetched.is_some_and(|it| it.sequence > sequence);
        self.reads.reads.iter().filter(is_later).any(|read| self.is_unsized(read))
    }

    pub(super) fn fail_reads(&mut self, errno: Errno) {
        for read in std::mem::take(&mut self.reads.reads) {
            self.set_outcome(read.id, Outcome::Fail(errno));
        }
    }

    pub(super) fn fail_unsized_reads(&mut self, errno: Errno) {
        while let Some(index) = self.reads.reads.iter().position(|read| self.is_unsized(read)) {
            let id = self.reads.reads.remove(index).id;
            self.set_outcome(id, Outcome::Fail(errno));
        }
    }

    /// Notes that the file had `size` after `sequence`.
    pub(super) fn repeat_outdated_reads(&mut self, size: u64, sequence: Sequence) {
        for read in &mut self.reads.reads {
            let is_outdated = |it: Fetched| {
                let has_other_size = it.leased_size.is_some_and(|leased_size| leased_size != size);
                it.sequence < sequence
                    && (has_other_size || it.short_end.is_some_and(|end| end < size))
            };
            if read.fetched.is_some_and(is_outdated) {
                (read.version, read.fetched) = (None, None);
            }
        }
    }

    fn has_exclusion(&self) -> bool {
        // One that waits for a lowering must not delay the READs for which that waits.
        let is_active =
            |it: &Waiter| it.ready_sequence.is_some() || !self.size.has_running_lowering();
        self.waiters
            .iter()
            .any(|waiter| matches!(waiter.call, Call::Exclusion { .. }) && is_active(waiter))
    }

    fn can_answer(&self, read: &Read, fetched: Fetched) -> bool {
        let is_permitted = !self.needs_lease()
            || (self.lease.is_published()
                && !self.has_exclusion()
                && !self.pages.is_invalidating()
                && Some(self.size.min) >= fetched.leased_size
                && read.version.is_some_and(|version| {
                    !self.waiters.iter().any(|it| version.is_stale_for(it))
                }));
        is_permitted
            && match self.reads.inspection {
                Some(Inspection::Blocked) => self.is_delayed_by_write(read),
                Some(_) => false,
                None => {
                    self.get_planned_size() <= self.get_padding_start(read, fetched)
                        && !self.pages.has_padding_below(self.size.get_upper_bound())
                }
            }
    }

    /// Returns whether only the pending write would show the padding of `read`.
    fn is_delayed_by_write(&self, read: &Read) -> bool {
        let is_sized = |fetched: Fetched| {
            Some(self.size.min) >= fetched.leased_size
                && self.size.max <= self.get_padding_start(read, fetched)
        };
        self.size.operation.is_none() && self.is_unsized(read) && read.fetched.is_some_and(is_sized)
    }

    pub(super) fn advance_reads(&mut self) -> bool {
        if self.reads.is_empty() {
            self.reads.inspection = None;
            return false;
        }
        let has_changed = (0..self.reads.reads.len()).any(|index| self.advance_read(index));
        has_changed || self.advance_inspection()
    }

    fn advance_read(&mut self, index: usize) -> bool {
        let read = &self.reads.reads[index];
        let (id, repetition_count) = (read.id, read.repetition_count);
        let is_cut =
            |(lowest, highest): (u64, u64)| read.range.start < highest && lowest < read.range.end;
        // The blocked caller would drop only the pages of its write. The kernel repeats them one by one.
        let is_divided = self.reads.inspection == Some(Inspection::Blocked)
            && read.has_several_pages
            && self.is_delayed_by_write(read);
        if is_divided || self.size.unverified_lowering.is_some_and(is_cut) {
            self.reads.reads.remove(index);
            self.end_inspection();
            self.set_outcome(id, Outcome::Fail(Errno::EIO));
            return true;
        } else if let (Some(version), Some(fetched)) = (read.version, read.fetched)
            && self.can_answer(read, fetched)
        {
            let padding_start = self.get_padding_start(read, fetched);
            let range = self.reads.reads.remove(index).range;
            self.pages.insert_pages(range, version, padding_start);
            self.end_inspection();
            self.set_outcome(id, Outcome::Proceed);
            return true;
        }
        let (version, fetched) = (read.version, read.fetched);
        let is_waiting_for_caller = self.size.pending.is_some() || self.size.has_running_lowering();
        let wait_time = match fetched {
            Some(fetched) => Some(fetched.time).filter(|_| is_waiting_for_caller),
            None => self.refresh.find_blocked_raise(self.size.get_zeroing_start()),
        };
        let earliest_time = if read.has_several_pages { 0 } else { self.reads.server_wait_time };
        let wait_time = wait_time.map(|time| time.max(earliest_time));
        if wait_time.is_some_and(|time| self.timer.has_elapsed(time, DEADLOCK_TIMEOUT)) {
            self.reads.reads.remove(index);
            self.set_outcome(id, Outcome::Fail(Errno::EINTR));
            return true;
        }
        let is_due = match version {
            None => {
                !self.needs_lease() || (self.lease.find_usable().is_some() && !self.has_exclusion())
            }
            Some(version) => {
                let is_cheap = fetched.is_some() || self.needs_lease();
                let delay = if is_cheap { 0 } else { repetition_count * REPETITION_DELAY };
                let mut waiters = self.waiters.iter().filter(|waiter| version.is_stale_for(waiter));
                waiters.any(|waiter| self.timer.has_elapsed(waiter.start_time, delay))
            }
        };
        if is_due {
            // `begin_fetch` replaces it.
            let new_version = Version { sequence: u64::MAX, contents: ContentState::Volatile };
            let read = &mut self.reads.reads[index];
            read.repetition_count += u64::from(version.is_some());
            (read.version, read.fetched) = (Some(new_version), None);
            self.set_outcome(id, Outcome::Fetch);
        }
        is_due
    }

    fn end_inspection(&mut self) {
        if self.reads.inspection.take().is_some() {
            self.reads.inspection_end_time = self.timer.now;
        }
    }

    fn advance_inspection(&mut self) -> bool {
        let reads = self.reads.reads.iter().filter(|read| self.is_delayed_by_write(read));
        let fetch_time = reads.filter_map(|read| Some(read.fetched?.time)).min();
        let (Some(fetch_time), Some(write)) = (fetch_time, self.size.find_pending_write()) else {
            let was_inspecting = self.reads.is_inspecting();
            self.end_inspection();
            return was_inspecting;
        };
        let start_time = fetch_time.max(self.reads.inspection_end_time);
        if self.reads.inspection.is_none() && self.timer.has_elapsed(start_time, LOCK_DELAY) {
            self.reads.inspection = Some(Inspection::Preparing);
        }
        if self.reads.inspection == Some(Inspection::Preparing) && self.pages.is_empty() {
            self.size.reset_polls();
            let id = self.poll_status(Some((write.thread_id, write.sequence)));
            self.reads.inspection = Some(id.map_or(Inspection::Preparing, Inspection::Running));
        }
        false
    }

    pub(super) fn finish_inspection(&mut self, id: Sequence, has_writer_progressed: bool) {
        if self.reads.inspection == Some(Inspection::Running(id)) {
            self.end_inspection();
            self.reads.inspection = has_writer_progressed.then_some(Inspection::Blocked);
        }
    }
}
