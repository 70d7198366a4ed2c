//! A process of the old binary that continues the mount if the new one ends during its start.
//!
//! It has the saved state and the connection to the kernel, and waits on a socket. The new program releases
//! it before its first contact with a server or the kernel, which outdates that state.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Pid, WaitOptions, waitpid};
use serde::{Deserialize, Serialize};

use super::saved_mount::adopt_descriptor;
use crate::background::{STANDBY_VARIABLE, get_program_path};

/// The mount's calls wait meanwhile.
const START_TIMEOUT: Duration = Duration::from_secs(10);

/// Dropping it kills the process, whose state is outdated once this program serves again.
pub(super) struct Standby {
    process: Child,
    /// It survives `execve`.
    socket: OwnedFd,
}

/// What the new program needs of a [`Standby`], which is its child.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SavedStandby {
    socket: RawFd,
    process_id: i32,
}

impl Drop for Standby {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Standby {
    /// Returns once the process of `command` has read the cluster file and the credentials.
    pub(super) fn start_process(mut command: Command) -> anyhow::Result<Self> {
        let (mut socket, standby_end) = UnixStream::pair()?;
        socket.set_read_timeout(Some(START_TIMEOUT))?;
        command.env(STANDBY_VARIABLE, get_program_path()?).stdin(OwnedFd::from(standby_end));
        let mut standby = Self { socket: socket.try_clone()?.into(), process: command.spawn()? };
        drop(command);
        socket.read_exact(&mut [0]).context("see the mount's log")?;
        standby.socket = rustix::io::dup(socket)?;
        Ok(standby)
    }

    pub(super) fn save_standby(&self) -> SavedStandby {
        SavedStandby { socket: self.socket.as_raw_fd(), process_id: self.process.id() as i32 }
    }
}

impl SavedStandby {
    /// Ends the standby.
    pub(crate) fn release_standby(self) -> io::Result<()> {
        // A standby that has been killed needs no release.
        _ = UnixStream::from(adopt_descriptor(self.socket)?).write_all(&[0]);
        _ = waitpid(Pid::from_raw(self.process_id), WaitOptions::empty());
        Ok(())
    }
}

pub(crate) fn is_standby() -> bool {
    std::env::var_os(STANDBY_VARIABLE).is_some()
}

/// Reports readiness. Returns true if the new program has ended, and false at its release.
pub(crate) fn wait_for_failure() -> io::Result<bool> {
    // Linux has named this process after `/proc/self/exe`.
    rustix::thread::set_name(c"varve")?;
    rustix::io::write(io::stdin(), &[0])?;
    Ok(io::stdin().read(&mut [0])? == 0)
}
