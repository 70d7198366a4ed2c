//! Aborts the connection to the kernel when the mount's process ends.
//!
//! The kernel does that when `/dev/fuse` is closed. But a thread that invalidates pages has it open
//! while it waits uninterruptibly for a READ or a write-back, which a killed process never serves.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Sender, channel};

use rustix::fs::{Mode, OFlags};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags};

use crate::own_thread::move_to_own_thread;

const CONNECTIONS_PATH: &str = "/sys/fs/fuse/connections";

/// A shell that waits for the end of a pipe. Only one idle thread has that pipe, so a kill closes it
/// whatever the other threads wait for.
pub(crate) struct ExitWatchdog {
    shell: Child,
    end_sender: Sender<()>,
}

impl Drop for ExitWatchdog {
    fn drop(&mut self) {
        _ = self.end_sender.send(());
        _ = self.shell.wait();
    }
}

/// Opens the control file of the connection whose file system has the given device number.
pub(crate) fn open_abort_file((major, minor): (u32, u32)) -> io::Result<OwnedFd> {
    let flags = OFlags::WRONLY | OFlags::CLOEXEC;
    // The directory has the kernel's own encoding of that number.
    let name = format!("{}/abort", major << 20 | minor);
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
    pub(crate) fn start(device: (u32, u32)) -> io::Result<Self> {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", "trap '' HUP INT TERM; read line; echo 1", "varve-exit-watchdog"]);
        command.stdin(Stdio::piped()).stdout(open_abort_file(device)?).stderr(Stdio::null());
        let mut shell = command.env_clear().current_dir("/").process_group(0).spawn()?;
        let (end_sender, end_receiver) = channel();
        let pipe = shell.stdin.take().expect("stdin is piped");
        move_to_own_thread(pipe.into(), move |_pipe| end_receiver.recv())?;
        Ok(Self { shell, end_sender })
    }

    /// Ends the shell, and leaves the connection intact.
    pub(crate) fn cancel_abort(mut self) {
        _ = self.shell.kill().and_then(|()| self.shell.wait());
    }
}
