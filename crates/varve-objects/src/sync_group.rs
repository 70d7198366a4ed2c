//! Makes concurrent writes to one object call `fsync` together, so that they share device flushes
//! and one journal commit.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;
use varve_proto::ObjectId;

/// Bounds the wait under a continuous stream of writes.
const MAX_WAITER_COUNT: usize = 4;

#[derive(Default)]
struct Group {
    running_count: usize,
    waiter_count: usize,
    release_signal: Arc<Condvar>,
}

#[derive(Default)]
pub(crate) struct SyncGroups(Mutex<FxHashMap<ObjectId, Group>>);

impl SyncGroups {
    /// Runs `write`, then waits for the other running writes to `id`.
    pub(crate) fn run_write<T>(&self, id: ObjectId, write: impl FnOnce() -> T) -> T {
        self.0.lock().entry(id).or_default().running_count += 1;
        let result = write();
        let mut groups = self.0.lock();
        let group = groups.get_mut(&id).expect("a running write has a group");
        group.running_count -= 1;
        group.waiter_count += 1;
        let release_signal = group.release_signal.clone();
        if group.running_count > 0 && group.waiter_count < MAX_WAITER_COUNT {
            release_signal.wait(&mut groups);
            return result;
        }
        group.waiter_count = 0;
        if group.running_count == 0 {
            groups.remove(&id);
        }
        release_signal.notify_all();
        result
    }
}
