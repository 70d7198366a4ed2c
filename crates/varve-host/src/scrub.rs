//! Reads all stores in turn, so that damage is found while the other copies are intact.
//!
//! Every read verifies its block's checksum. A *scrub* also reads all stores, those of followers too,
//! at 4 MiB/s. It begins 30 s after a start, and pauses for 20 times the duration of each pass, between
//! 30 s and a day. A failed compaction starts it at once. `varve status` then reports the server as
//! `damaged`, and its log names the file.

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use varve_core::StoreReader;
use varve_proto::MonotonicTime;

use crate::context::Context;
use crate::{Job, StoreId};

/// The pause after a pass is this multiple of its duration, within the bounds.
const PAUSE_FACTOR: u32 = 20;
const MAX_PAUSE: Duration = Duration::from_secs(24 * 3600);
/// The share of a second that one read covers.
const READS_PER_SECOND: u32 = 10;

/// One step of a scrub.
pub struct ScrubRead {
    start_key: Bytes,
    max_bytes: u64,
    /// The driver must read the files, even if it has their blocks in memory.
    pub bypasses_cache: bool,
}

impl ScrubRead {
    pub fn is_first(&self) -> bool {
        self.start_key.is_empty()
    }

    /// Returns the key at which the scrub continues, unless it has reached the end. `raw_store`
    /// must not check its lost ranges.
    pub fn execute(&self, raw_store: &dyn StoreReader) -> io::Result<Option<Bytes>> {
        let (mut byte_count, mut next_key) = (0, None);
        raw_store.scan_range(&self.start_key, &[u8::MAX], &mut |key, value| {
            if byte_count >= self.max_bytes {
                next_key = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            byte_count += (key.len() + value.len()) as u64;
            ControlFlow::Continue(())
        })?;
        Ok(next_key)
    }
}

/// A read of a whole store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Verification {
    pub(crate) store: StoreId,
    pub(crate) cause: VerificationCause,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum VerificationCause {
    /// With the version of the `GroupEntry::pending_verification`.
    Entry(u64),
    /// With the ID of the `ReplicationRequest::VerifyStore`.
    Request(u64),
}

pub(crate) struct Scrubber {
    /// With its next key. It suspends the pass, and runs at the rate of a copy.
    verification: Option<(Verification, Bytes)>,
    next_verification_time: MonotonicTime,
    /// The verifications that were due when the update log was last written again.
    rewritten_verifications: Vec<Verification>,
    /// The stores that the current pass has not finished, each with its next key.
    queue: VecDeque<(StoreId, Bytes)>,
    pass_start_time: MonotonicTime,
    next_read_time: MonotonicTime,
    is_reading: bool,
    /// A compaction has failed, so the pass runs at the rate of a copy.
    is_urgent: bool,
}

impl Scrubber {
    pub(crate) fn new(first_pass_time: MonotonicTime) -> Self {
        Self {
            verification: None,
            next_verification_time: MonotonicTime::default(),
            rewritten_verifications: Vec::new(),
            queue: VecDeque::new(),
            pass_start_time: first_pass_time,
            next_read_time: first_pass_time,
            is_reading: false,
            is_urgent: false,
        }
    }

    /// Searches `stores`, in this order, for the damage that may have failed a compaction.
    pub(crate) fn start_urgent_pass(&mut self, stores: Vec<StoreId>, now: MonotonicTime) {
        if !self.is_urgent && !self.is_reading {
            self.queue = stores.into_iter().map(|store| (store, Bytes::new())).collect();
            self.is_urgent = true;
            self.pass_start_time = now;
            self.next_read_time = now;
        }
    }

    /// `stores` are those without known damage.
    pub(crate) fn start_due_read(
        &mut self,
        stores: impl Iterator<Item = StoreId> + Clone,
        due_verifications: &[Verification],
        context: &mut Context,
    ) {
        if self.is_reading {
            return;
        }
        self.verification = (self.verification.take())
            .filter(|(verification, _)| due_verifications.contains(verification))
            .or_else(|| Some((*due_verifications.first()?, Bytes::new())));
        self.rewritten_verifications.retain(|it| due_verifications.contains(it));
        if let Some((verification @ Verification { store, .. }, start_key)) =
            self.verification.clone()
        {
            if context.now >= self.next_verification_time {
                // The log's old batches may be damaged too. Once it is written again, no start reads
                // them. That delays all commits, so it is done once for all due verifications.
                if !self.rewritten_verifications.contains(&verification) {
                    self.rewritten_verifications = due_verifications.to_vec();
                    context.logs.is_rewrite_due = true;
                }
                let rate = context.config.settings.copy_bytes_per_second;
                self.next_verification_time = self.start_read(store, start_key, rate, context);
            }
            return;
        }
        if context.now < self.next_read_time {
            return;
        }
        if self.queue.is_empty() {
            self.queue = stores.clone().map(|store| (store, Bytes::new())).collect();
            self.pass_start_time = context.now;
        }
        self.queue.retain(|(queued, _)| stores.clone().any(|store| store == *queued));
        let Some((store, start_key)) = self.queue.front().cloned() else {
            return self.finish_pass(context);
        };
        let settings = &context.config.settings;
        let rate = match self.is_urgent {
            true => settings.copy_bytes_per_second,
            false => settings.scrub_bytes_per_second,
        };
        self.next_read_time = self.start_read(store, start_key, rate, context);
    }

    /// Returns when the next read is due at `rate` bytes per second.
    fn start_read(
        &mut self,
        store: StoreId,
        start_key: Bytes,
        rate: u64,
        context: &mut Context,
    ) -> MonotonicTime {
        let read = ScrubRead {
            start_key,
            max_bytes: rate.div_ceil(READS_PER_SECOND.into()),
            bypasses_cache: self.verification.is_some(),
        };
        self.is_reading = true;
        context.jobs.push_back(Job::Scrub { store, read });
        context.now + Duration::from_secs(1) / READS_PER_SECOND
    }

    /// `next_key` is `None` at the end of the store, and after an error. Returns the verification
    /// that this read has ended.
    pub(crate) fn finish_read(
        &mut self,
        next_key: Option<Bytes>,
        context: &Context,
    ) -> Option<Verification> {
        self.is_reading = false;
        if let Some((verification, _)) = self.verification.take() {
            self.verification = next_key.map(|key| (verification, key));
            return self.verification.is_none().then_some(verification);
        }
        let (store, _) = self.queue.pop_front().expect("the queue outlasts a read");
        match next_key {
            Some(key) => self.queue.push_front((store, key)),
            None if self.queue.is_empty() => self.finish_pass(context),
            None => {}
        }
        None
    }

    fn finish_pass(&mut self, context: &Context) {
        let pause = ((context.now - self.pass_start_time) * PAUSE_FACTOR).min(MAX_PAUSE);
        self.next_read_time = context.now + pause.max(context.config.settings.min_scrub_pause);
        self.is_urgent = false;
    }
}
