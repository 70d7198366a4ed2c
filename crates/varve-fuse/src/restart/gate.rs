//! Stops all work of the mount that concerns the kernel.
//!
//! A session thread waits here *after* a request. So once all of them wait, every request is either running
//! or still in the kernel's queue, where the next program finds it.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::{Condvar, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::sync::watch;
use varve_client::handover::Obstacle;

use super::lock_waits::LockWait;
use crate::reader_pool::SESSION_THREAD_COUNT;

/// Changes under the lock of `WAITERS`.
static IS_CLOSED: AtomicBool = AtomicBool::new(false);
static CLOSURE_SIGNAL: LazyLock<watch::Sender<bool>> = LazyLock::new(Default::default);
static WAITERS: Mutex<Waiters> = Mutex::new(Waiters { thread_count: 0, locks: BTreeMap::new() });
static THREAD_SIGNAL: Condvar = Condvar::new();
static ACTIVITY_COUNT: AtomicUsize = AtomicUsize::new(0);
static OWN_CALLS: RwLock<()> = RwLock::new(());

struct Waiters {
    thread_count: usize,
    /// By the kernel's ID. Each has an `Activity`.
    locks: BTreeMap<u64, LockWait>,
}

/// A request or notice that continues on the runtime, until this is dropped.
pub(crate) struct Activity(());

impl Activity {
    pub(crate) fn begin() -> Self {
        ACTIVITY_COUNT.fetch_add(1, SeqCst);
        Self(())
    }

    /// For work that no session thread starts.
    pub(crate) async fn begin_when_open() -> Self {
        loop {
            let activity = Self::begin();
            if !IS_CLOSED.load(SeqCst) {
                return activity;
            }
            drop(activity);
            wait_for_gate(false).await;
        }
    }
}

impl Drop for Activity {
    fn drop(&mut self) {
        ACTIVITY_COUNT.fetch_sub(1, SeqCst);
    }
}

/// Precedes a system call of the mount on its own file system, which `execve` might wait for forever.
pub(crate) fn begin_own_call() -> RwLockReadGuard<'static, ()> {
    OWN_CALLS.read()
}

/// A session thread calls this after each request.
#[inline]
pub(crate) fn pass_gate() {
    if IS_CLOSED.load(Relaxed) {
        let mut waiters = WAITERS.lock();
        waiters.thread_count += 1;
        THREAD_SIGNAL.wait_while(&mut waiters, |_| IS_CLOSED.load(SeqCst));
        waiters.thread_count -= 1;
    }
}

pub(crate) async fn wait_for_gate(is_closed: bool) {
    _ = CLOSURE_SIGNAL.subscribe().wait_for(|it| *it == is_closed).await;
}

/// Makes `wait` part of the saved state, until the gate opens.
pub(super) async fn suspend_lock_wait(wait: LockWait) {
    WAITERS.lock().locks.insert(wait.request_id, wait);
    loop {
        wait_for_gate(false).await;
        let mut waiters = WAITERS.lock();
        if !IS_CLOSED.load(SeqCst) {
            waiters.locks.remove(&wait.request_id);
            return;
        }
    }
}

fn set_gate(is_closed: bool) {
    let _waiters = WAITERS.lock();
    IS_CLOSED.store(is_closed, SeqCst);
    CLOSURE_SIGNAL.send_replace(is_closed);
    THREAD_SIGNAL.notify_all();
}

/// Opens the gate when it is dropped.
pub(super) struct Pause(());

pub(super) fn close_gate() -> Pause {
    set_gate(true);
    Pause(())
}

impl Drop for Pause {
    fn drop(&mut self) {
        set_gate(false);
    }
}

/// No request, notice or own call runs or starts while this exists.
pub(super) struct IdleState {
    waiters: MutexGuard<'static, Waiters>,
    _own_calls: RwLockWriteGuard<'static, ()>,
}

impl IdleState {
    pub(super) fn list_lock_waits(&self) -> Vec<LockWait> {
        self.waiters.locks.values().copied().collect()
    }
}

/// The gate must be closed.
pub(super) fn lock_if_idle() -> Result<IdleState, Obstacle> {
    let waiters = WAITERS.lock();
    if waiters.thread_count < SESSION_THREAD_COUNT {
        return Err("the command has stopped polling");
    } else if ACTIVITY_COUNT.load(SeqCst) > waiters.locks.len() {
        return Err("a call waits for a server or another node");
    }
    let own_calls = OWN_CALLS.try_write().ok_or("the mount waits for the kernel")?;
    Ok(IdleState { waiters, _own_calls: own_calls })
}
