//! Open files or directories, by the number that the kernel knows them under.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fuser::FileHandle as HandleNumber;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_proto::Errno;

pub(crate) struct HandleTable<T> {
    handles: Mutex<FxHashMap<u64, Arc<T>>>,
    next_number: AtomicU64,
}

impl<T> HandleTable<T> {
    pub(crate) fn new() -> Self {
        Self { handles: Mutex::default(), next_number: AtomicU64::new(1) }
    }

    pub(crate) fn insert_handle(&self, handle: T) -> HandleNumber {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        self.handles.lock().insert(number, Arc::new(handle));
        HandleNumber(number)
    }

    pub(crate) fn get_handle(&self, number: HandleNumber) -> Result<Arc<T>, Errno> {
        self.handles.lock().get(&number.0).cloned().ok_or(Errno::EBADF)
    }

    pub(crate) fn remove_handle(&self, number: HandleNumber) -> Option<Arc<T>> {
        self.handles.lock().remove(&number.0)
    }

    /// Also returns the next number.
    pub(crate) fn list_handles(&self) -> (Vec<(HandleNumber, Arc<T>)>, u64) {
        let handles = self.handles.lock();
        let handles =
            handles.iter().map(|(number, handle)| (HandleNumber(*number), handle.clone()));
        (handles.collect(), self.next_number.load(Ordering::Relaxed))
    }

    pub(crate) fn restore_handle(&self, number: HandleNumber, handle: T) {
        self.handles.lock().insert(number.0, Arc::new(handle));
    }

    pub(crate) fn set_next_number(&self, number: u64) {
        self.next_number.store(number, Ordering::Relaxed);
    }

    pub(crate) fn list_numbers(&self) -> Vec<HandleNumber> {
        self.handles.lock().keys().copied().map(HandleNumber).collect()
    }
}
