//! The parent of root's background mount, which mounts again after a crash.
//!
//! The new process gets a new connection and file system from the kernel. So it never sees a descriptor
//! whose buffered writes or locks the crash has lost: those give `ENOTCONN`.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, PidfdFlags, WaitOptions, getpid, pidfd_open, set_child_subreaper, wait,
};

use crate::background::{
    create_command, detach_process, open_log, start_process, try_start_process,
};
use crate::crashed_mount::CrashedMount;
use crate::exit_watchdog::open_abort_file;
use crate::mount_point::{MountPoint, is_disconnected_mount};

/// Has the canonical mount point, for a process that may mount only over a disconnected mount.
const REPLACEMENT_VARIABLE: &str = "VARVE_MOUNT_REPLACEMENT";
const LOCK_PATH: &str = "/run/varve-mount.lock";
/// Bounds the rate of starts, while each fails or crashes.
const MIN_START_INTERVAL: Duration = Duration::from_secs(1);
const EXIT_POLL_INTERVAL: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub(crate) fn find_replaced_path() -> Option<PathBuf> {
    std::env::var_os(REPLACEMENT_VARIABLE).map(PathBuf::from)
}

/// Excludes other replacements on this node until the result is dropped. Two at once would detach each other.
pub(crate) fn lock_replacements() -> anyhow::Result<File> {
    let file = File::options().append(true).create(true).mode(0o600).open(LOCK_PATH);
    let file = file.and_then(|file| file.lock().map(|()| file));
    file.with_context(|| format!("cannot lock {LOCK_PATH}"))
}

/// Exempts this process and its children from the OOM killer. That needs `CAP_SYS_RESOURCE`.
pub(crate) fn disable_oom_kill() -> std::io::Result<()> {
    std::fs::write("/proc/self/oom_score_adj", "-1000")
}

/// Runs `varve mount` with this process's options, until `mount_point` has been unmounted.
pub(crate) fn supervise_mount(mount_point: &Path, log_path: Option<&Path>) -> anyhow::Result<()> {
    // The mount's process reports a failure.
    _ = disable_oom_kill();
    set_child_subreaper(Some(getpid()))?;
    let mut process = start_process(&mut create_command("mount")?)?;
    let mut mount_point = MountPoint::new(&mount_point.canonicalize()?)?;
    detach_process(&open_log(log_path)?)?;
    let mut earliest_start_time = Instant::now();
    loop {
        let status = wait_for_exit(&mut process, mount_point.device)?;
        // After a failed restart, one of the adopted processes continues the mount.
        while retry_on_intr(|| wait(WaitOptions::empty())).is_ok() {}
        if !mount_point.is_attached() {
            return Ok(());
        }
        let path = &mount_point.path;
        CrashedMount::find_replaceable(path)?;
        tracing::error!(?path, "mounting again, because the process has ended with {status}");
        let mut command = create_command("mount")?;
        command.env(REPLACEMENT_VARIABLE, path);
        match start_replacement(&mut command, path, &mut earliest_start_time) {
            Some(replacement) => (process, mount_point) = (replacement, MountPoint::new(path)?),
            None => return Ok(()),
        }
    }
}

/// Also aborts the connection of `device` if `process` is killed together with its `ExitWatchdog`.
fn wait_for_exit(process: &mut Child, device: (u32, u32)) -> std::io::Result<ExitStatus> {
    let process_id = Pid::from_child(process);
    // An `execve` also ends the main thread, but with the exit code 0.
    let has_crashed = || {
        let status =
            procfs::process::Process::new(process_id.as_raw_pid()).and_then(|it| it.stat());
        status.is_ok_and(|it| it.state == 'Z' && it.num_threads > 1 && it.exit_code > Some(0))
    };
    // This is opened first, because the next mount may get the same `device`.
    if let Ok(abort_file) = open_abort_file(device)
        && let Ok(descriptor) = pidfd_open(process_id, PidfdFlags::empty())
    {
        let mut events = [PollFd::new(&descriptor, PollFlags::IN)];
        while poll(&mut events, Some(&EXIT_POLL_INTERVAL)) != Ok(1) {
            if has_crashed() {
                _ = rustix::io::write(&abort_file, b"1");
            }
        }
    }
    process.wait()
}

/// Repeats `command` until it has mounted. Returns `None` once `path` has no disconnected mount.
fn start_replacement(
    command: &mut Command,
    path: &Path,
    earliest_start_time: &mut Instant,
) -> Option<Child> {
    loop {
        std::thread::sleep(earliest_start_time.saturating_duration_since(Instant::now()));
        *earliest_start_time = Instant::now() + MIN_START_INTERVAL;
        if !is_disconnected_mount(path) {
            return None;
        }
        match try_start_process(command) {
            Ok((process, true)) => return Some(process),
            // It has logged its error.
            Ok((mut process, false)) => _ = process.wait(),
            Err(error) => tracing::error!("{error:#}"),
        }
    }
}
