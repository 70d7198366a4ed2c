//! The affinity and the scheduling policy of a session thread that shares its caller's core.
//!
//! Affinity alone does not keep the two together, because the scheduler wakes the caller on an idle
//! core while the reader still runs. It counts a core that runs only `SCHED_IDLE` threads as idle.

use std::io;
use std::sync::{LazyLock, mpsc};

use procfs::process::Process;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

/// A thread that gets the main thread's affinity and the normal policy back when this is dropped.
pub(super) struct PinnedThread {
    pub(super) thread_id: Pid,
    /// `None` before the first `move_to_core`.
    core_index: Option<usize>,
}

impl PinnedThread {
    pub(super) fn from_current_thread() -> Self {
        Self { thread_id: get_own_thread_id(), core_index: None }
    }

    /// Fails if `core_index` is outside the main thread's affinity, which an operator may have set.
    pub(super) fn move_to_core(&mut self, core_index: usize) -> io::Result<()> {
        if self.core_index == Some(core_index) {
            return Ok(());
        }
        if core_index >= CpuSet::MAX_CPU || !sched_getaffinity(Some(getpid()))?.is_set(core_index) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        self.core_index = Some(core_index);
        let mut cores = CpuSet::new();
        cores.set(core_index);
        sched_setaffinity(Some(self.thread_id), &cores)?;
        set_policy(self.thread_id, libc::SCHED_IDLE)
    }
}

impl Drop for PinnedThread {
    fn drop(&mut self) {
        if self.core_index.is_some() {
            reset_scheduling(self.thread_id);
        }
    }
}

pub(super) fn get_own_thread_id() -> Pid {
    thread_local!(static THREAD_ID: Pid = gettid());
    THREAD_ID.with(|thread_id| *thread_id)
}

/// Returns whether the process has the normal policy, and may return to it from `SCHED_IDLE`, which
/// needs `CAP_SYS_NICE`.
pub(super) fn can_pin_threads() -> bool {
    static IS_PERMITTED: LazyLock<bool> = LazyLock::new(|| {
        // The probe is on a sleeping thread, because a busy machine would starve a running one.
        let (id_sender, id_receiver) = mpsc::channel();
        let (_exit_sender, exit_receiver) = mpsc::channel::<()>();
        _ = std::thread::Builder::new().spawn(move || {
            _ = id_sender.send(gettid());
            _ = exit_receiver.recv();
        });
        let policies = [libc::SCHED_IDLE, libc::SCHED_OTHER];
        let switch_policies =
            |id| policies.into_iter().all(|policy| set_policy(id, policy).is_ok());
        get_policy(getpid()) == libc::SCHED_OTHER && id_receiver.recv().is_ok_and(switch_policies)
    });
    *IS_PERMITTED
}

/// Call this at the start of each thread that a session thread may have created.
pub(crate) fn reset_inherited_scheduling() {
    if can_pin_threads() {
        reset_scheduling(gettid());
    }
}

pub(super) fn reset_scheduling(thread_id: Pid) {
    let result = set_policy(thread_id, libc::SCHED_OTHER).and_then(|()| {
        Ok(sched_setaffinity(Some(thread_id), &sched_getaffinity(Some(getpid()))?)?)
    });
    // A session thread exits at the end of the mount.
    if let Err(error) = result
        && error.raw_os_error() != Some(libc::ESRCH)
    {
        tracing::warn!(?thread_id, %error, "cannot reset a thread's policy and affinity");
    }
}

/// Returns the core on which `thread_id` last ran. It blocks while that thread is in an `execve`.
pub(super) fn read_core_index(thread_id: u32) -> Option<usize> {
    let thread_id = thread_id.cast_signed();
    let thread = Process::new(thread_id).ok()?.task_from_tid(thread_id).ok()?;
    thread.stat().ok()?.processor?.try_into().ok()
}

fn get_policy(thread_id: Pid) -> i32 {
    // SAFETY: the call takes no pointer.
    unsafe { libc::sched_getscheduler(thread_id.as_raw_pid()) }
}

fn set_policy(thread_id: Pid, policy: i32) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: `parameters` outlives the call, which only reads it.
    match unsafe { libc::sched_setscheduler(thread_id.as_raw_pid(), policy, &parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_scheduling() -> (i32, u32) {
        (get_policy(gettid()), sched_getaffinity(None).unwrap().count())
    }

    #[test]
    fn pinning_is_reversible_exactly_if_the_probe_says_so() {
        let check_pinning = || {
            let initial_scheduling = get_scheduling();
            let is_reversible = can_pin_threads();
            let core_index = rustix::thread::sched_getcpu();
            let mut thread = PinnedThread::from_current_thread();
            thread.move_to_core(CpuSet::MAX_CPU).unwrap_err();
            assert_eq!(get_scheduling(), initial_scheduling);
            thread.move_to_core(core_index).unwrap();
            assert_eq!(get_scheduling(), (libc::SCHED_IDLE, 1));
            assert_eq!(read_core_index(gettid().as_raw_pid().cast_unsigned()), Some(core_index));
            let child = std::thread::spawn(|| {
                reset_inherited_scheduling();
                get_scheduling()
            });
            drop(thread);
            for scheduling in [child.join().unwrap(), get_scheduling()] {
                assert_eq!(scheduling == initial_scheduling, is_reversible, "{scheduling:?}");
            }
        };
        std::thread::spawn(check_pinning).join().unwrap();
    }
}
