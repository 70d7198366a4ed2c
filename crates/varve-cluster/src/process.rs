//! Identifies a server's process from its pid file.

use std::ffi::OsString;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid,
};

/// Bound on the time that the kernel needs to free a process's memory, locks and sockets.
pub(crate) const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

/// A handle that refers to one process even if its pid is reused.
pub(crate) struct ServerProcess {
    pub pid: Pid,
    pidfd: OwnedFd,
}

impl ServerProcess {
    /// Returns the process in `pid_path`, if it lives and its arguments start with `arguments`.
    /// Waits for a process that is exiting, because it still holds its directory and its ports.
    pub(crate) fn find(pid_path: &Path, arguments: &[OsString]) -> Option<Self> {
        let raw_pid = std::fs::read_to_string(pid_path).ok()?.trim().parse::<i32>().ok()?;
        let pid = Pid::from_raw(raw_pid.max(0))?;
        let process = Self { pid, pidfd: pidfd_open(pid, PidfdFlags::empty()).ok()? };
        let command_line = std::fs::read(format!("/proc/{raw_pid}/cmdline")).ok()?;
        let actual_arguments = command_line.split(|&byte| byte == 0).skip(1).take(arguments.len());
        if actual_arguments.eq(arguments.iter().map(|argument| argument.as_bytes())) {
            return Some(process);
        }
        if is_exiting(raw_pid) {
            process.wait_for_exit(EXIT_TIMEOUT);
        }
        None
    }

    /// Succeeds also if the process has exited.
    pub(crate) fn send_signal(&self, signal: Signal) -> std::io::Result<()> {
        match pidfd_send_signal(&self.pidfd, signal) {
            Err(Errno::SRCH) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Returns whether all threads of the process exited within `timeout`.
    pub(crate) fn wait_for_exit(&self, timeout: Duration) -> bool {
        let timeout = Timespec::try_from(timeout).ok();
        let mut descriptors = [PollFd::new(&self.pidfd, PollFlags::IN)];
        let has_exited = retry_on_intr(|| poll(&mut descriptors, timeout.as_ref())) == Ok(1);
        // Reaps the process. This fails unless it is a child of the caller.
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
        let _ = waitid(WaitId::PidFd(self.pidfd.as_fd()), options);
        has_exited
    }
}

fn is_exiting(raw_pid: i32) -> bool {
    // The flags are the seventh field after the parenthesized program name.
    let flags = std::fs::read_to_string(format!("/proc/{raw_pid}/stat"))
        .ok()
        .and_then(|stat| stat.rsplit_once(')')?.1.split_whitespace().nth(6)?.parse::<u32>().ok());
    flags.is_some_and(|flags| flags & libc::PF_EXITING as u32 != 0)
}
