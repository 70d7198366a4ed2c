//! Threads on which the mount makes system calls on its own file system.
//!
//! The kernel waits uninterruptibly for a request that the mount has read. If the process is killed,
//! that wait ends only when `/dev/fuse` is closed, so the waiting thread must not keep it open.

mod call_permit;
mod pool;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Barrier, OnceLock};
use std::thread::JoinHandle;

use parking_lot::Mutex;

pub(crate) use self::call_permit::CallPermit;
pub(crate) use self::pool::OwnThreadPool;
use crate::restart::gate::begin_own_call;

static THREAD_IDS: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());

static MOUNT_NAMESPACE: OnceLock<File> = OnceLock::new();

/// Keeps the mount namespace alive until `/dev/fuse` has been closed. The last process of a namespace
/// unmounts it before it closes its files, and the unmount of `fuseblk` would wait for that process.
pub(crate) fn hold_mount_namespace() -> io::Result<()> {
    let namespace = File::open("/proc/self/ns/mnt")?;
    MOUNT_NAMESPACE.get_or_init(|| namespace);
    Ok(())
}

/// Gives this thread a descriptor table with only the standard streams, the mount namespace and
/// `descriptors`.
fn unshare_descriptors(descriptors: &[RawFd]) -> io::Result<()> {
    let namespace = MOUNT_NAMESPACE.get().map(AsRawFd::as_raw_fd);
    let kept = descriptors.iter().copied().chain(namespace).chain([libc::STDERR_FILENO]);
    let kept = BTreeSet::from_iter(kept.map(RawFd::cast_unsigned));
    let ends = kept.iter().skip(1).map(|next| next - 1).chain([u32::MAX]);
    let ranges = Vec::from_iter(kept.iter().map(|number| number + 1).zip(ends));
    // The last range comes first, so that the kernel copies none of its descriptors.
    for (first, last) in ranges.into_iter().rev().filter(|(first, last)| first <= last) {
        let flags = libc::CLOSE_RANGE_UNSHARE;
        // SAFETY: this closes descriptors only in the thread's own copy of the table.
        if unsafe { libc::syscall(libc::SYS_close_range, first, last, flags) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// For a thread with its own table, which may outlast the process's replacement of these streams. A
/// reader of their pipes would wait for that thread.
fn discard_standard_streams() -> io::Result<()> {
    let null_device = File::options().write(true).open("/dev/null")?;
    rustix::stdio::dup2_stdout(&null_device)?;
    Ok(rustix::stdio::dup2_stderr(null_device)?)
}

/// Starts `call` on a thread whose table is the only one that has `descriptor`. It has no standard
/// streams.
pub(crate) fn move_to_own_thread<T: Send + 'static>(
    descriptor: OwnedFd,
    call: impl FnOnce(OwnedFd) -> T + Send + 'static,
) -> io::Result<JoinHandle<io::Result<T>>> {
    let (number, rendezvous) = (descriptor.as_raw_fd(), Arc::new(Barrier::new(2)));
    let thread_rendezvous = rendezvous.clone();
    let thread = std::thread::Builder::new().spawn(move || {
        let result = unshare_descriptors(&[number]);
        // The caller closes its descriptor between these two.
        thread_rendezvous.wait();
        thread_rendezvous.wait();
        result?;
        discard_standard_streams()?;
        // SAFETY: this thread's table has a copy of the descriptor, which nothing else owns.
        Ok(call(unsafe { OwnedFd::from_raw_fd(number) }))
    })?;
    rendezvous.wait();
    drop(descriptor);
    rendezvous.wait();
    Ok(thread)
}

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
    let _own_call = begin_own_call();
    let run_call = || {
        unshare_descriptors(descriptor.as_slice())?;
        let thread_id = get_thread_id();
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

/// Returns whether this process's `thread_id` sleeps in the system call `number`.
pub(crate) fn is_blocked_in(thread_id: u32, number: i64) -> bool {
    let text = std::fs::read_to_string(format!("/proc/self/task/{thread_id}/syscall"));
    text.is_ok_and(|text| text.split(' ').next().and_then(|it| it.parse().ok()) == Some(number))
}

pub(crate) fn get_thread_id() -> u32 {
    rustix::thread::gettid().as_raw_pid().cast_unsigned()
}

pub(crate) fn is_own_thread(thread_id: u32) -> bool {
    THREAD_IDS.lock().contains(&thread_id)
}
