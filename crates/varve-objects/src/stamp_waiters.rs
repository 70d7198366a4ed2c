//! Lets a mirrored write wait for the one before it, which another client sends.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use parking_lot::Mutex;
use varve_proto::UnitStamp;

use crate::write_ids::UnitId;

/// Each waiter occupies a thread, and the awaited writes need threads too.
const MAX_WAITER_COUNT: usize = 256;

/// By the awaited stamp, which has one successor. Dropping a sender ends its wait.
#[derive(Default)]
pub(crate) struct StampWaiters(Mutex<BTreeMap<(UnitId, UnitStamp), mpsc::Sender<()>>>);

pub(crate) struct StampWaiter<'a> {
    waiters: &'a StampWaiters,
    key: (UnitId, UnitStamp),
    receiver: mpsc::Receiver<()>,
}

impl StampWaiters {
    /// `unit` must be locked, so that no change precedes the registration.
    pub(crate) fn add_waiter(&self, unit: UnitId, stamp: UnitStamp) -> StampWaiter<'_> {
        let (sender, receiver) = mpsc::channel();
        let mut senders = self.0.lock();
        if senders.len() < MAX_WAITER_COUNT {
            senders.insert((unit, stamp), sender);
        }
        StampWaiter { waiters: self, key: (unit, stamp), receiver }
    }

    /// Reports that `unit` has reached `stamp`.
    pub(crate) fn wake_waiters(&self, unit: UnitId, stamp: UnitStamp) {
        let keys = (unit, UnitStamp::default())..=(unit, stamp);
        self.0.lock().extract_if(keys, |_, _| true).for_each(drop);
    }
}

impl StampWaiter<'_> {
    pub(crate) fn wait_for_stamp(self, timeout: Duration) {
        if self.receiver.recv_timeout(timeout) == Err(mpsc::RecvTimeoutError::Timeout) {
            self.waiters.0.lock().remove(&self.key);
        }
    }
}
