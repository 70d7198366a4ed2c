//! The exclusive lease, for pages that may become dirty, for long appends and for truncations.
//!
//! The kernel writes back whole pages, and does not report a store. So no other client may use the
//! file between such a page's READ and its invalidation, and no other kernel may have pages of it.

use serde::{Deserialize, Serialize};
use varve_proto::Errno;

use super::calls::{Call, Purpose};
use super::{Action, InodeState, Milliseconds, Sequence};

const MIN_TIME_SLICE: Milliseconds = 2;
const MAX_TIME_SLICE_DOUBLING_COUNT: u32 = 9;
/// A subscriber may need a READ, and so this lease, before it can confirm its publication.
const PUBLICATION_TIMEOUT: Milliseconds = 1000;
/// Between two requests of an append, its caller may fault on a file whose lease waits for this one.
const MAX_REQUEST_INTERVAL: Milliseconds = 4000;
/// A mount that cannot reach itself may never see the end of a call that is repeated continually.
const UNREACHABLE_LEASE_DURATION: Milliseconds = 1000;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Publication {
    Missing,
    Running,
    Finished,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct HeldLease {
    sequence: Sequence,
    time_slice_end: Milliseconds,
    /// When another client has asked for the file.
    recall: Option<(Sequence, Milliseconds)>,
    /// Another client may have changed the file.
    is_lost: bool,
    /// No further page is filled under it.
    is_ending: bool,
    publication: Publication,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Lease {
    held: Option<HeldLease>,
    is_acquiring: bool,
    /// Until then, the client that has recalled the previous lease may take the file.
    acquisition_time: Milliseconds,
    lease_count: u32,
    pub(super) is_mapped: bool,
    /// When this node has last written to a file that may be mapped.
    pub(super) change_sequence: Sequence,
    /// An acquisition has failed during the latest request under the file's lock.
    pub(super) has_failed: bool,
}

impl Lease {
    pub(super) fn find_valid(&self) -> Option<Sequence> {
        self.held.filter(|lease| !lease.is_lost).map(|lease| lease.sequence)
    }

    pub(super) fn find_usable(&self) -> Option<Sequence> {
        self.find_valid().filter(|_| !self.is_ending())
    }

    pub(super) fn is_ending(&self) -> bool {
        self.held.is_some_and(|lease| lease.is_ending || lease.is_lost)
    }

    pub(super) fn is_published(&self) -> bool {
        !self.is_ending() && self.held.is_some_and(|it| it.publication == Publication::Finished)
    }

    /// How long this node and then others may use a contended file. Most time slices are short, and every
    /// 2^n-th is 2^n times as long, so that slow calls finish too.
    fn get_time_slice(&self) -> Milliseconds {
        MIN_TIME_SLICE << self.lease_count.trailing_zeros().min(MAX_TIME_SLICE_DOUBLING_COUNT)
    }
}

impl InodeState {
    /// Returns the ID of the new lease.
    pub(in crate::page_cache) fn record_lease(&mut self, result: Result<(), Errno>) -> Sequence {
        let sequence = self.allocate_sequence();
        self.lease.is_acquiring = false;
        if let Err(errno) = result {
            self.lease.has_failed = true;
            self.fail_calls(errno, |waiter| waiter.call == Call::Lease);
            if self.needs_lease() {
                self.fail_reads(errno);
                if std::mem::take(&mut self.refresh.needs_lease) {
                    self.fail_unsized_calls(errno, |it| !matches!(it, Purpose::Truncation(_)));
                }
            }
            self.lease.acquisition_time = self.timer.now + self.lease.get_time_slice();
            return sequence;
        }
        self.lease.lease_count = self.lease.lease_count.wrapping_add(1);
        self.lease.held = Some(HeldLease {
            sequence,
            time_slice_end: self.timer.now + self.lease.get_time_slice(),
            recall: None,
            is_lost: false,
            is_ending: false,
            publication: Publication::Missing,
        });
        sequence
    }

    /// Returns the result of `record_lease` for the lease that is held.
    pub(in crate::page_cache) fn find_lease_id(&self) -> Option<Sequence> {
        self.lease.held.map(|held| held.sequence)
    }

    pub(in crate::page_cache) fn record_recall(&mut self, id: Sequence) {
        let recall = (self.allocate_sequence(), self.timer.now);
        if let Some(lease) = self.lease.held.as_mut().filter(|lease| lease.sequence == id) {
            lease.recall.get_or_insert(recall);
        }
    }

    pub(in crate::page_cache) fn record_lost_lease(&mut self) {
        self.lease.held.iter_mut().for_each(|lease| lease.is_lost = true);
    }

    pub(in crate::page_cache) fn record_publication(
        &mut self,
        id: Sequence,
        result: Result<(), Errno>,
    ) {
        let time_slice_end = self.timer.now + self.lease.get_time_slice();
        let Some(lease) = self.lease.held.as_mut().filter(|lease| lease.sequence == id) else {
            return;
        };
        lease.time_slice_end = time_slice_end;
        lease.publication =
            if result.is_ok() { Publication::Finished } else { Publication::Missing };
        if let Err(errno) = result {
            self.fail_reads(errno);
        }
    }

    /// Returns whether another client waits for the lease.
    pub(in crate::page_cache) fn is_lease_recalled(&self) -> bool {
        self.lease.held.is_some_and(|lease| lease.recall.is_some())
    }

    pub(super) fn try_pin_lease(&mut self) -> bool {
        let is_excluded = self
            .waiters
            .iter()
            .any(|waiter| matches!(waiter.call, Call::Exclusion { is_outside_kernel: true, .. }));
        // A lease that was acquired for this request serves it even if it is recalled.
        let is_available = |sequence| {
            !is_excluded && (!self.is_lease_recalled() || sequence > self.lock.request_sequence)
        };
        self.lock.keeps_lease = self.lease.find_valid().is_some() && self.lock.keeps_lease
            || self.lease.find_usable().is_some_and(is_available);
        self.lock.keeps_lease
    }

    /// Returns the lease's ID. One that is ending serves too: no page is written back during a truncation.
    pub(super) fn pin_lease_for_truncation(&mut self) -> Option<Sequence> {
        let sequence = self.lease.find_valid()?;
        self.lock.keeps_lease = true;
        self.lease.held.iter_mut().for_each(|lease| lease.is_ending = false);
        Some(sequence)
    }

    pub(super) fn advance_lease(&mut self) -> bool {
        let has_reads = self.needs_lease() && !self.reads.is_empty();
        let Some(lease) = self.lease.held else {
            let is_needed = has_reads
                || self.refresh.needs_lease
                || self.waiters.iter().any(|waiter| waiter.call == Call::Lease);
            if is_needed
                && !self.lease.is_acquiring
                && self.timer.has_elapsed(self.lease.acquisition_time, 0)
            {
                self.lease.is_acquiring = true;
                self.actions.push(Action::AcquireLease);
            }
            return false;
        };
        if self.lease.is_ending() {
            if self.needs_lease() && !self.pages.is_empty() {
                return false;
            }
            if lease.recall.is_some() {
                self.lease.acquisition_time = self.timer.now + self.lease.get_time_slice();
            }
            (self.lease.held, self.lock.keeps_lease) = (None, false);
            // The call of an append may have ended long ago.
            self.lock.needs_wait |= lease.is_lost;
            if self.needs_lease() {
                self.reads.reset_fetches();
            }
            self.actions.push(Action::ReleaseLease);
            return true;
        }
        if has_reads && lease.publication == Publication::Missing {
            let time_slice_end = self.timer.now + PUBLICATION_TIMEOUT;
            self.lease.held =
                Some(HeldLease { publication: Publication::Running, time_slice_end, ..lease });
            self.actions.push(Action::PublishLease { id: lease.sequence });
            return true;
        }
        let is_ending = !self.is_lease_pinned(lease)
            && match self.is_mapped() {
                true => {
                    let is_resizing = self.size.operation.is_some()
                        || self.size.has_running_lowering()
                        || (self.refresh.is_fetching()
                            && lease.sequence > self.refresh.applied_sequence);
                    lease.recall.is_some()
                        && !is_resizing
                        && self.timer.has_elapsed(lease.time_slice_end, 0)
                }
                false => !(self.refresh.needs_lease && self.refresh.is_fetching()),
            };
        self.lease.held = Some(HeldLease { is_ending, ..lease });
        is_ending
    }

    /// If another client waits for a pinned `lease`, seeks proof that the pinning call has ended.
    fn is_lease_pinned(&mut self, lease: HeldLease) -> bool {
        if !self.lock.keeps_lease {
            return false;
        }
        let is_append =
            self.size.get_zeroing_start() == u64::MAX || self.size.has_running_lowering();
        let Some((recall_sequence, recall_time)) = lease.recall else { return true };
        // A wait for the lock proves nothing if another call has taken it since.
        self.lock.needs_wait = true;
        self.lock.needs_hold |=
            self.lock.request_sequence > recall_sequence && !self.lock.has_failed_hold;
        let (start_time, duration) = match self.lock.has_failed_hold {
            true => (recall_time, UNREACHABLE_LEASE_DURATION),
            false => (recall_time.max(self.lock.reply_time), MAX_REQUEST_INTERVAL),
        };
        self.lock.keeps_lease =
            self.lock.has_request() || !is_append || !self.timer.has_elapsed(start_time, duration);
        self.lock.keeps_lease
    }
}
