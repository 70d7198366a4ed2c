//! Refuses the requests that make a shard panic. Their senders would repeat them on each new leader.
//!
//! A first panic may have another cause than the running request, and starts the quarantine. While
//! that lasts, the shard notes each request's digest before it runs. The request of a further panic then
//! gives `EIO`. A change has the same digest on its coordinator and on its other participants.

use std::time::Duration;

use varve_proto::codec::encode_value;
use varve_proto::{Credentials, MonotonicTime, Query};

use crate::context::Context;

/// How long a quarantine lasts after the shard's latest panic.
pub const QUARANTINE_TERM: Duration = Duration::from_secs(3600);
/// Beyond it, the oldest digest is dropped.
const MAX_REFUSED_REQUEST_COUNT: usize = 256;

#[derive(Debug, Clone, Default)]
pub struct Quarantine {
    end_time: MonotonicTime,
    refused_digests: Vec<u64>,
    running_digest: Option<u64>,
}

impl Quarantine {
    /// `digest` is the [`Self::get_running_digest`] of the state machine that has panicked.
    pub fn record_panic(&mut self, digest: Option<u64>, now: MonotonicTime) {
        if now >= self.end_time {
            self.refused_digests.clear();
        } else if self.refused_digests.len() == MAX_REFUSED_REQUEST_COUNT {
            self.refused_digests.remove(0);
        }
        self.refused_digests.extend(digest);
        self.end_time = now + QUARANTINE_TERM;
    }

    /// Returns `None` between requests, and outside a quarantine.
    pub fn get_running_digest(&self) -> Option<u64> {
        self.running_digest
    }
}

/// Returns whether the request may run. [`end_request`] then follows it.
#[inline]
pub(crate) fn begin_request(
    context: &mut Context,
    caller: &Credentials,
    compute_digest: impl FnOnce() -> Option<u64>,
) -> bool {
    let quarantine = &mut context.tasks.quarantine;
    if context.now.monotonic < quarantine.end_time {
        let digest = compute_digest();
        if digest.is_some_and(|digest| quarantine.refused_digests.contains(&digest)) {
            return false;
        }
        quarantine.running_digest = digest;
    }
    assert!(context.settings.panicking_job_id != Some(caller.job_id), "injected fault");
    true
}

#[inline]
pub(crate) fn begin_query(context: &mut Context, caller: &Credentials, query: &Query) -> bool {
    begin_request(context, caller, || {
        Some(xxhash_rust::xxh3::xxh3_64(&encode_value(&(caller, query))))
    })
}

#[inline]
pub(crate) fn end_request(context: &mut Context) {
    context.tasks.quarantine.running_digest = None;
}
