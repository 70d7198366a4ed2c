//! `varve mount --restart`: the mount's process executes the installed binary, which continues on the
//! same connection to the kernel. See journal/mount-restart.md.
//!
//! The process closes the [`gate`], lets its running requests end, flushes, and saves its state. It holds the
//! locks of that state until `execve` has ended all threads. If anything is still busy, it serves on and tries again.
//! If the new binary ends during its start, a [`standby`] continues the mount.

pub(crate) mod connection;
pub(crate) mod control;
pub(crate) mod gate;
pub(crate) mod lock_waits;
pub(crate) mod saved_mount;
pub(crate) mod standby;

use std::fs::File;
use std::io::{Read, Seek};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use varve_client::handover::Obstacle;
use varve_proto::Node;

use self::saved_mount::{STATE_VARIABLE, SavedMount, create_memory_file};
use self::standby::Standby;
use crate::background::{create_command, create_program_command, get_program_path};
use crate::command::TRANSITION_TIMEOUT;
use crate::exit_watchdog::ExitWatchdog;
use crate::file_system::FileSystem;
use crate::mount_point::MountPoint;
use crate::snapshots::SnapshotTrees;

/// What `varve check-mount-state` prints after its success.
pub(crate) const CHECK_OUTPUT: &str = "the state is usable\n";
/// Follows it if the binary releases a standby, which 0.3.0 does not.
pub(crate) const STANDBY_OUTPUT: &str = "a standby is supported\n";
/// An attempt may wait for a request that its own pause holds back, so the first ones are short. But a parked
/// session thread takes 100 ms to reach the gate.
const MIN_PAUSE_TIMEOUT: Duration = Duration::from_millis(125);
const MAX_PAUSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause's timeout doubles after this many attempts.
const ATTEMPTS_PER_TIMEOUT: u32 = 4;
/// After a failed attempt, the mount serves for this multiple of its timeout.
const SERVING_FACTOR: u32 = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The parts of a running mount that a restart needs.
pub(crate) struct Restarter {
    pub(crate) file_system: &'static FileSystem,
    pub(crate) trees: &'static SnapshotTrees,
    pub(crate) has_catalog: bool,
    pub(crate) mount_point: MountPoint,
    /// The mount's `/dev/fuse`.
    pub(crate) device: OwnedFd,
    pub(crate) runtime: Handle,
    pub(crate) exit_watchdog: Mutex<Option<ExitWatchdog>>,
}

fn read_program_version() -> anyhow::Result<(u64, i64, i64)> {
    let path = get_program_path()?;
    let metadata = path.metadata().with_context(|| format!("cannot start {path:?}"))?;
    Ok((metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
}

/// Lets the installed binary read `state` and reach the cluster, as another process and client. Returns whether
/// it supports a standby.
fn check_program(state: File) -> anyhow::Result<bool> {
    let (path, mut output) = (get_program_path()?, create_memory_file()?);
    let mut command = create_command("check-mount-state")?;
    command.stdin(state).stdout(output.try_clone()?).stderr(output.try_clone()?);
    let mut process = command.spawn().with_context(|| format!("cannot start {path:?}"))?;
    let deadline = Instant::now() + 2 * TRANSITION_TIMEOUT;
    while process.try_wait()?.is_none() && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
    }
    let status = process.kill().and_then(|()| process.wait())?;
    let mut bytes = Vec::new();
    output.rewind().and_then(|()| output.read_to_end(&mut bytes))?;
    let text = String::from_utf8_lossy(&bytes);
    ensure!(
        status.success() && text.contains(CHECK_OUTPUT),
        "{path:?} cannot take over ({status}): {}",
        text.trim_end()
    );
    Ok(text.contains(STANDBY_OUTPUT))
}

/// Returns a command that continues from `state`, and a descriptor that it inherits.
fn create_successor(program_path: &Path, state: &SavedMount) -> anyhow::Result<(Command, OwnedFd)> {
    let state = rustix::io::dup(state.write_to_memory()?)?;
    let mut command = create_program_command(program_path, "mount")?;
    command.env(STATE_VARIABLE, state.as_raw_fd().to_string());
    command.stdin(Stdio::inherit()).stdout(Stdio::inherit());
    Ok((command, state))
}

fn start_standby(state: &SavedMount) -> anyhow::Result<Standby> {
    // This path leads to the running binary even after its replacement.
    let (command, _state) = create_successor(Path::new("/proc/self/exe"), state)?;
    Standby::start_process(command).context("cannot start a second process of the old binary")
}

impl Restarter {
    /// Returns only after a failure, which has changed nothing.
    fn restart_process(&self) -> anyhow::Result<std::convert::Infallible> {
        ensure!(
            !self.file_system.files.durability.has_barrier(),
            "a mount of type fuseblk needs Linux 6.18 for that"
        );
        let client = self.file_system.client.with_timeout(MAX_PAUSE_TIMEOUT);
        let result =
            self.runtime.block_on(client.get_permissions_of(Node::Directory(client.get_root())));
        ensure!(
            !result.is_err_and(|error| error.is_eviction()),
            "it is evicted, which only a new mount ends"
        );
        let version = read_program_version()?;
        let needs_standby = check_program(self.pause_mount(|state| state.write_to_memory())?)?;
        self.pause_mount(|state| {
            ensure!(read_program_version()? == version, "the binary has changed meanwhile");
            self.execute_program(state, needs_standby)
        })
    }

    fn execute_program(
        &self,
        mut state: SavedMount,
        needs_standby: bool,
    ) -> anyhow::Result<std::convert::Infallible> {
        let inode_directory = &self.file_system.files.page_cache.context.inode_directory;
        // These duplicates survive `execve`. The close of a cloned mount might wait for this process.
        let device = rustix::io::dup(&self.device)?;
        let cloned_mount = inode_directory.get_cloned_mount().map(rustix::io::dup).transpose()?;
        state.device = device.as_raw_fd();
        state.cloned_mount = cloned_mount.as_ref().map(AsRawFd::as_raw_fd);
        let standby = needs_standby.then(|| start_standby(&state)).transpose()?;
        state.standby = standby.as_ref().map(Standby::save_standby);
        let (mut command, _state) = create_successor(get_program_path()?, &state)?;
        let mut exit_watchdog = self.exit_watchdog.lock();
        if let Some(watchdog) = exit_watchdog.take() {
            watchdog.cancel_abort();
        }
        let error = command.exec();
        *exit_watchdog = ExitWatchdog::start(self.mount_point.device).ok();
        // SAFETY: ignoring a signal runs no code. `exec` has restored its default action.
        unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
        Err(error).context("cannot execute the binary")
    }

    /// Calls `use_state` at an instant at which nothing runs.
    fn pause_mount<T>(
        &self,
        mut use_state: impl FnMut(SavedMount) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (start_time, mut timeout) = (Instant::now(), MIN_PAUSE_TIMEOUT);
        for attempt_count in 1.. {
            ensure!(self.mount_point.is_attached(), "it is detached or covered");
            self.flush_writes(MAX_PAUSE_TIMEOUT);
            let (pause, deadline) = (gate::close_gate(), Instant::now() + timeout);
            let obstacle = loop {
                match self.save_mount(&mut use_state) {
                    Ok(result) => return result,
                    Err(obstacle) if Instant::now() >= deadline => break obstacle,
                    Err(_) => std::thread::sleep(POLL_INTERVAL),
                }
                self.flush_writes(POLL_INTERVAL);
            };
            drop(pause);
            tracing::debug!(attempt_count, "cannot restart yet: {obstacle}");
            if start_time.elapsed() >= TRANSITION_TIMEOUT {
                bail!("it was not idle within {TRANSITION_TIMEOUT:?}: {obstacle}");
            }
            std::thread::sleep(timeout * SERVING_FACTOR);
            if attempt_count % ATTEMPTS_PER_TIMEOUT == 0 {
                timeout = MAX_PAUSE_TIMEOUT.min(timeout * 2);
            }
        }
        unreachable!("the attempts end at a deadline")
    }

    /// The flush continues after `timeout`.
    fn flush_writes(&self, timeout: Duration) {
        let flush =
            async { tokio::time::timeout(timeout, self.file_system.client.sync_all_files()).await };
        _ = self.runtime.block_on(flush);
    }

    fn save_mount<T>(&self, use_state: impl FnOnce(SavedMount) -> T) -> Result<T, Obstacle> {
        let FileSystem { proxy_server, namespace, directories, files, .. } = self.file_system;
        let idle_state = gate::lock_if_idle()?;
        if proxy_server.has_connection() {
            return Err("a command or the library is connected to the mount");
        }
        let snapshots = self.trees.save_nodes()?;
        files.save_files(|files| {
            Ok(use_state(SavedMount {
                device: -1,
                mount_path: self.mount_point.path.as_os_str().as_encoded_bytes().into(),
                device_number: self.mount_point.device,
                cloned_mount: None,
                standby: None,
                negotiation: connection::get_negotiation(),
                has_catalog: self.has_catalog,
                has_verified_symbols: crate::call_stack::is_verified(),
                receives_sync: self.file_system.files.durability.receives_sync(),
                lock_waits: idle_state.list_lock_waits(),
                namespace: namespace.save_namespace(),
                directories: directories.save_directories()?,
                snapshots,
                files,
            }))
        })?
    }
}
