//! Threads on which the mount makes system calls on its own file system.
//!
//! The kernel waits uninterruptibly for a request that the mount has read. If the process is killed,
//! that wait ends only when `/dev/fuse` is closed, so the waiting thread must not keep it open.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Barrier, OnceLock, mpsc};
use std::thread::JoinHandle;

use parking_lot::Mutex;

const MAX_IDLE_THREAD_COUNT: usize = 8;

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
/// `descriptor`.
fn unshare_descriptors(descriptor: Option<RawFd>) -> io::Result<()> {
    let namespace = MOUNT_NAMESPACE.get().map(AsRawFd::as_raw_fd);
    let mut kept = [descriptor, namespace].map(|it| it.map_or(2, RawFd::cast_unsigned));
    kept.sort_unstable();
    let ranges = [(kept[1] + 1, u32::MAX), (kept[0] + 1, kept[1] - 1), (3, kept[0] - 1)];
    for (first, last) in ranges.into_iter().filter(|(first, last)| first <= last) {
        let flags = libc::CLOSE_RANGE_UNSHARE;
        // SAFETY: this closes descriptors only in the thread's own copy of the table.
        if unsafe { libc::syscall(libc::SYS_close_range, first, last, flags) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Starts `call` on a thread whose table is the only one that has `descriptor`. It has no standard
/// streams, which the process may replace while the thread runs.
pub(crate) fn move_to_own_thread<T: Send + 'static>(
    descriptor: OwnedFd,
    call: impl FnOnce(OwnedFd) -> T + Send + 'static,
) -> io::Result<JoinHandle<io::Result<T>>> {
    let (number, rendezvous) = (descriptor.as_raw_fd(), Arc::new(Barrier::new(2)));
    let thread_rendezvous = rendezvous.clone();
    let thread = std::thread::Builder::new().spawn(move || {
        let result = unshare_descriptors(Some(number));
        // The caller closes its descriptor between these two.
        thread_rendezvous.wait();
        thread_rendezvous.wait();
        result?;
        let null_device = File::options().write(true).open("/dev/null")?;
        rustix::stdio::dup2_stdout(&null_device)?;
        rustix::stdio::dup2_stderr(null_device)?;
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
    let run_call = || {
        unshare_descriptors(descriptor)?;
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

type PoolCall = Box<dyn FnOnce(u32, &dyn Fn()) + Send>;

/// Reuses threads whose descriptor tables have only one descriptor. Each call starts at once.
pub(crate) struct OwnThreadPool {
    descriptor: RawFd,
    idle_threads: Arc<Mutex<Vec<mpsc::Sender<PoolCall>>>>,
}

impl OwnThreadPool {
    pub(crate) fn new(descriptor: RawFd) -> Self {
        Self { descriptor, idle_threads: Arc::default() }
    }

    /// Returns the ID of the thread from the start of `call` on, and its result. That is missing if no thread
    /// can be started. `call` must wake no task: the runtime's descriptors are not in its table.
    pub(crate) fn start_call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> (Arc<OnceLock<u32>>, mpsc::Receiver<T>) {
        let ((sender, receiver), thread_id) = (mpsc::channel(), Arc::<OnceLock<u32>>::default());
        let shared_thread_id = thread_id.clone();
        let call: PoolCall = Box::new(move |thread_id, become_idle| {
            shared_thread_id.get_or_init(|| thread_id);
            let output = call();
            become_idle();
            _ = sender.send(output);
        });
        let idle_thread = self.idle_threads.lock().pop();
        match idle_thread {
            Some(thread) => _ = thread.send(call),
            None => self.start_thread(call),
        }
        (thread_id, receiver)
    }

    fn start_thread(&self, first_call: PoolCall) {
        let (descriptor, idle_threads) = (self.descriptor, self.idle_threads.clone());
        _ = std::thread::Builder::new().spawn(move || {
            let thread_id = get_thread_id();
            let mut next_call = unshare_descriptors(Some(descriptor)).is_ok().then_some(first_call);
            while let Some(call) = next_call {
                let (sender, receiver) = mpsc::channel();
                call(thread_id, &|| {
                    let mut idle_threads = idle_threads.lock();
                    if idle_threads.len() < MAX_IDLE_THREAD_COUNT {
                        idle_threads.push(sender.clone());
                    }
                });
                drop(sender);
                next_call = receiver.recv().ok();
            }
        });
    }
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
