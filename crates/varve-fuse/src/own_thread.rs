//! Threads on which the mount makes system calls on its own file system.
//!
//! The kernel waits uninterruptibly for a request that the mount has read. If the process is killed,
//! that wait ends only when `/dev/fuse` is closed, so the waiting thread must not keep it open.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::RawFd;

use parking_lot::Mutex;

static THREAD_IDS: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());

/// Runs `call` with its thread's ID, and blocks until it returns. The thread has a descriptor table
/// of its own, so `call` must neither capture nor return a descriptor.
pub(crate) fn run_on_own_thread<T: Send>(call: impl FnOnce(u32) -> T + Send) -> io::Result<T> {
    run_with_descriptor(None, call)
}

/// Like [`run_on_own_thread`], but the thread's table also has `descriptor`.
pub(crate) fn run_with_descriptor<T: Send>(
    descriptor: Option<RawFd>,
    call: impl FnOnce(u32) -> T + Send,
) -> io::Result<T> {
    let run_call = || {
        let last_kept = descriptor.map_or(2, RawFd::cast_unsigned);
        let ranges = [(last_kept + 1, u32::MAX), (3, last_kept.saturating_sub(1))];
        for (first, last) in ranges.into_iter().filter(|(first, last)| first <= last) {
            let flags = libc::CLOSE_RANGE_UNSHARE;
            // SAFETY: this closes descriptors only in the thread's own copy of the table.
            if unsafe { libc::syscall(libc::SYS_close_range, first, last, flags) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
        let thread_id = rustix::thread::gettid().as_raw_pid().cast_unsigned();
        THREAD_IDS.lock().insert(thread_id);
        let output = call(thread_id);
        THREAD_IDS.lock().remove(&thread_id);
        Ok(output)
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, run_call)?;
        thread.join().expect("`call` does not panic")
    })
}

pub(crate) fn is_own_thread(thread_id: u32) -> bool {
    THREAD_IDS.lock().contains(&thread_id)
}
