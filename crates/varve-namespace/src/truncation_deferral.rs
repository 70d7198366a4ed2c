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
    /// The client whose truncation the others are deferred for.
    exempt_client: Option<ClientId>,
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
    pub(crate) fn defer_truncations(
        &mut self,
        inode: InodeId,
        exempt_client: Option<ClientId>,
        duration: Duration,
        now: MonotonicTime,
    ) {
        if now >= self.next_purge {
            self.next_purge = now + MAX_DURATION;
            self.files.retain(|_, deferral| !deferral.is_over(now));
        }
        let end_time = now + duration.min(MAX_DURATION);
        match self.files.get_mut(&inode).filter(|deferral| !deferral.is_over(now)) {
            None => drop(
                self.files.insert(inode, Deferral { start_time: now, end_time, exempt_client }),
            ),
            Some(deferral)
                if now < deferral.end_time && exempt_client == deferral.exempt_client =>
            {
                let max_time = deferral.start_time + MAX_DURATION;
                deferral.end_time = end_time.clamp(deferral.end_time, max_time);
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
        if deferral.exempt_client == Some(client) {
            deferral.end_time = deferral.end_time.min(now);
        }
        now >= deferral.end_time
    }
}
