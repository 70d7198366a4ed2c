//! Aborts the connection to the kernel when the mount's process ends.
//!
//! The kernel does that when `/dev/fuse` is closed. But a thread that invalidates pages has it open
//! while it waits uninterruptibly for a READ or a write-back, which a killed process never serves.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rustix::fs::{Mode, OFlags};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags};

const CONNECTIONS_PATH: &str = "/sys/fs/fuse/connections";

/// A shell that waits for the end of a pipe, which only the process's main descriptor table has.
pub(crate) struct ExitWatchdog(Child);

impl Drop for ExitWatchdog {
    fn drop(&mut self) {
        // This closes the pipe first.
        _ = self.0.wait();
    }
}

/// Opens the control file of the connection whose file system has the minor device number `minor`.
fn open_abort_file(minor: u32) -> io::Result<OwnedFd> {
    let flags = OFlags::WRONLY | OFlags::CLOEXEC;
    let name = format!("{minor}/abort");
    if let Ok(file) = rustix::fs::open(format!("{CONNECTIONS_PATH}/{name}"), flags, Mode::empty()) {
        return Ok(file);
    }
    // This instance of the control file system is attached to no path.
    let context = rustix::mount::fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
    rustix::mount::fsconfig_create(&context)?;
    let root =
        rustix::mount::fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    Ok(rustix::fs::openat(root, name, flags, Mode::empty())?)
}

impl ExitWatchdog {
    /// `device` is the device number of the mounted file system.
    pub(crate) fn start((_, minor): (u32, u32)) -> io::Result<Self> {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", "trap '' HUP INT TERM; read line; echo 1", "varve-exit-watchdog"]);
        command.stdin(Stdio::piped()).stdout(open_abort_file(minor)?).stderr(Stdio::null());
        Ok(Self(command.env_clear().current_dir("/").process_group(0).spawn()?))
    }
}
