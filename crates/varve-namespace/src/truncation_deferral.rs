//! Gives the calls that truncations keep restarting the time to finish. Safety does not depend on it.

use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{ClientId, InodeId, MonotonicTime};

/// Bound on the time for which a file's truncations are refused without interruption.
const MAX_DURATION: Duration = Duration::from_secs(2);
/// After a deferral, truncations are accepted for its duration divided by this.
const PAUSE_DIVISOR: u32 = 4;

struct Deferral {
    start_time: MonotonicTime,
    end_time: MonotonicTime,
    /// The first to ask for it.
    client: ClientId,
    /// The next truncation of `client` is accepted.
    is_truncation: bool,
}

#[derive(Default)]
pub(crate) struct TruncationDeferrals {
    files: FxHashMap<InodeId, Deferral>,
    next_purge: MonotonicTime,
}

impl Deferral {
    fn is_over(&self, now: MonotonicTime) -> bool {
        now >= self.end_time + (self.end_time - self.start_time) / PAUSE_DIVISOR
    }
}

impl TruncationDeferrals {
    /// Answers `FileHold::DeferTruncations` from `client`.
    pub(crate) fn defer_truncations(
        &mut self,
        (inode, client): (InodeId, ClientId),
        is_truncation: bool,
        duration: Duration,
        now: MonotonicTime,
    ) {
        if now >= self.next_purge {
            self.next_purge = now + MAX_DURATION;
            self.files.retain(|_, deferral| !deferral.is_over(now));
        }
        let end_time = now + duration.min(MAX_DURATION);
        match self.files.get_mut(&inode).filter(|deferral| !deferral.is_over(now)) {
            None => {
                let deferral = Deferral { start_time: now, end_time, client, is_truncation };
                self.files.insert(inode, deferral);
            }
            Some(deferral)
                if now < deferral.end_time && (!is_truncation || client == deferral.client) =>
            {
                let max_time = deferral.start_time + MAX_DURATION;
                deferral.end_time = end_time.clamp(deferral.end_time, max_time);
                deferral.is_truncation |= is_truncation;
            }
            Some(_) => {}
        }
    }

    /// Returns whether `client` may truncate `inode`. That ends a deferral in its favor.
    pub(crate) fn admit_truncation(
        &mut self,
        inode: InodeId,
        client: ClientId,
        now: MonotonicTime,
    ) -> bool {
        let Some(deferral) = self.files.get_mut(&inode) else { return true };
        if deferral.is_truncation && deferral.client == client {
            deferral.end_time = deferral.end_time.min(now);
        }
        now >= deferral.end_time
    }
}
