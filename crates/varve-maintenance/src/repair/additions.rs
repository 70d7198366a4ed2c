//! Keeps the worker from adding a copy that the file's writer, which cannot reach its server,
//! removes again. Each such change restarts the writer's flush.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use varve_proto::{CopyChange, DataServerId, DataState, InodeId, MonotonicTime, Sharing};

/// The time before the second addition on one server. It doubles with each further one.
const MIN_DELAY: Duration = Duration::from_secs(10);
const MAX_DELAY: Duration = Duration::from_secs(600);

struct Addition {
    incarnation: u32,
    time: MonotonicTime,
    delay: Duration,
}

/// The recent additions of copies to files that had a writer.
#[derive(Default)]
pub(super) struct RecentAdditions(Mutex<BTreeMap<(InodeId, DataServerId), Addition>>);

impl RecentAdditions {
    /// Records `changes` to the state `data` of `inode`.
    pub(super) fn record_changes(
        &self,
        inode: InodeId,
        data: &DataState,
        changes: &[CopyChange],
        now: MonotonicTime,
    ) {
        let mut additions = self.0.lock();
        for change in changes.iter().filter(|_| data.lease.sharing != Sharing::None) {
            let CopyChange::Add { server, incarnation, .. } = *change else { continue };
            let delay = match additions.get(&(inode, server)) {
                Some(known) if known.incarnation != incarnation => MIN_DELAY,
                Some(known) if now < known.time + known.delay => continue,
                Some(known) => MAX_DELAY.min(2 * known.delay),
                None => MIN_DELAY,
            };
            additions.insert((inode, server), Addition { incarnation, time: now, delay });
        }
    }

    /// Returns whether the copy on `server`, which has `incarnation`, must not be added again yet.
    pub(super) fn is_delayed(
        &self,
        inode: InodeId,
        (server, incarnation): (DataServerId, u32),
        now: MonotonicTime,
    ) -> bool {
        let additions = self.0.lock();
        additions
            .get(&(inode, server))
            .is_some_and(|it| it.incarnation == incarnation && now < it.time + it.delay)
    }

    pub(super) fn remove_expired(&self, now: MonotonicTime) {
        self.0.lock().retain(|_, addition| now < addition.time + addition.delay + MAX_DELAY);
    }
}
