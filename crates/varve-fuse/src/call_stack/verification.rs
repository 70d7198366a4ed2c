//! Checks that this kernel's stacks have the function names from which calls are classified.
//!
//! A function can be renamed or inlined, and its absence would then pass for another kind of call. So
//! all stacks count as unreadable until the mount has made each kind itself, and has recognized it.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::fs::{Access, Mode, OFlags};

use super::KernelCall::{self, PathStat, PermissionCheck, WalkPermissionCheck};
use super::{MAX_READ_COUNT, RETRY_DELAY, classify_stack, read_unverified_stack};
use crate::own_thread::run_on_own_thread;

static IS_VERIFIED: AtomicBool = AtomicBool::new(false);
static PROBE: Mutex<Option<Probe>> = Mutex::new(None);

struct Probe {
    thread_id: u32,
    /// That of its first GETATTR.
    call: Option<KernelCall>,
}

/// Takes over the result from before a restart.
pub(crate) fn set_verified(is_verified: bool) {
    IS_VERIFIED.store(is_verified, Relaxed);
}

pub(crate) fn is_verified() -> bool {
    IS_VERIFIED.load(Relaxed)
}

/// Makes each kind of call on `mount_point`, and enables the reading of stacks if all are classified
/// correctly. Returns whether they are.
pub(crate) fn verify_symbols(mount_point: &Path) -> bool {
    let inner_path = mount_point.join(".");
    let probes: [(_, &(dyn Fn() + Sync)); 6] = [
        (PermissionCheck, &|| _ = rustix::fs::access(mount_point, Access::EXEC_OK)),
        (PathStat, &|| _ = rustix::fs::stat(mount_point)),
        (WalkPermissionCheck, &|| _ = rustix::fs::stat(&inner_path)),
        (WalkPermissionCheck, &|| _ = rustix::fs::open(&inner_path, OFlags::WRONLY, Mode::empty())),
        // This walks to a parent, and fails.
        (WalkPermissionCheck, &|| _ = rustix::fs::unlink(&inner_path)),
        (WalkPermissionCheck, &|| visit_directory(mount_point)),
    ];
    let is_verified = probes.into_iter().all(|(call, probe)| run_probe(probe) == Some(call));
    IS_VERIFIED.store(is_verified, Relaxed);
    is_verified
}

fn visit_directory(path: &Path) {
    // SAFETY: this only gives the thread a working directory of its own.
    if unsafe { libc::unshare(libc::CLONE_FS) } == 0 {
        _ = rustix::process::chdir(path).and_then(|()| rustix::process::chdir("/"));
    }
}

fn run_probe(system_call: &(dyn Fn() + Sync)) -> Option<KernelCall> {
    let run_call = |thread_id| {
        *PROBE.lock() = Some(Probe { thread_id, call: None });
        system_call();
        PROBE.lock().take()?.call
    };
    run_on_own_thread(run_call).ok()?
}

/// Call this for each GETATTR. A lease could answer the probe's without any classification.
pub(crate) fn observe_request(thread_id: u32) {
    if !is_verified()
        && let Some(probe @ Probe { call: None, .. }) = PROBE.lock().as_mut()
        && probe.thread_id == thread_id
    {
        let call = (0..MAX_READ_COUNT).find_map(|_| {
            std::thread::sleep(RETRY_DELAY);
            read_unverified_stack(thread_id, classify_stack).unwrap_or(Some(KernelCall::Hidden))
        });
        probe.call = Some(call.unwrap_or(KernelCall::Hidden));
    }
}
