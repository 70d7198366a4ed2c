//! How the command starts a restart and learns its result: by reading extended attributes, which works
//! on a read-only mount and holds no lock. Its polls also bring idle session threads to the gate.
//!
//! A command of one version talks to mounts of others, so the names and the text must not change.

use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::bail;
use parking_lot::Mutex;
use rustix::io::Errno as SystemErrno;
use varve_proto::Errno;

use super::Restarter;
use super::standby::is_standby;
use crate::caller::Caller;

const START_XATTR_NAME: &str = "system.varve.restart";
const STATUS_XATTR_NAME: &str = "system.varve.restart_status";
/// Any other status is the cause of a failure.
const RUNNING: &str = "running";
const FINISHED: &str = "finished";
pub(crate) const STANDBY_CAUSE: &str = "the new binary has ended during its start";
const MAX_STATUS_CHARACTER_COUNT: usize = 4096;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

static RESTARTER: OnceLock<&'static Restarter> = OnceLock::new();
/// That of the latest restart.
static STATUS: Mutex<String> = Mutex::new(String::new());

pub(crate) fn enable_restarts(restarter: &'static Restarter) {
    *STATUS.lock() = if is_standby() { STANDBY_CAUSE } else { FINISHED }.into();
    RESTARTER.get_or_init(|| restarter);
}

/// Returns `None` unless `name` is one of the two attributes.
pub(crate) fn answer_xattr(caller: Caller, name: &[u8]) -> Option<Result<Vec<u8>, Errno>> {
    let is_start = name == START_XATTR_NAME.as_bytes();
    (is_start || name == STATUS_XATTR_NAME.as_bytes()).then(|| {
        if caller.uid != rustix::process::geteuid().as_raw()
            || caller.shares_namespace("user") == Some(false)
        {
            return Err(Errno::EPERM);
        }
        // A program that is still starting finishes the restart, or is as new as one.
        let Some(restarter) = RESTARTER.get() else { return Ok(RUNNING.into()) };
        let mut status = STATUS.lock();
        if is_start && *status != RUNNING {
            let run_restart = move || {
                let Err(error) = restarter.restart_process();
                tracing::warn!("cannot restart: {error:#}");
                *STATUS.lock() =
                    format!("{error:#}").chars().take(MAX_STATUS_CHARACTER_COUNT).collect();
            };
            std::thread::Builder::new().spawn(run_restart).map_err(|_| Errno::EAGAIN)?;
            *status = RUNNING.into();
        }
        Ok(status.clone().into())
    })
}

/// Restarts the mount at `path`, and returns when the new program serves.
pub(crate) fn request_restart(path: &Path) -> anyhow::Result<()> {
    let (mut name, mut buffer) = (START_XATTR_NAME, vec![0; 4 * MAX_STATUS_CHARACTER_COUNT]);
    loop {
        let status = match rustix::fs::getxattr(path, name, &mut buffer[..]) {
            Ok(byte_count) => String::from_utf8_lossy(&buffer[..byte_count]),
            Err(SystemErrno::OPNOTSUPP | SystemErrno::NODATA) => {
                bail!("it is not a Varve mount, or that of a snapshot or of version 0.2")
            }
            Err(SystemErrno::PERM) => bail!("only the user who has mounted it can"),
            Err(errno) => return Err(std::io::Error::from(errno).into()),
        };
        match &*status {
            RUNNING => std::thread::sleep(POLL_INTERVAL),
            FINISHED => return Ok(()),
            cause => bail!("{cause}; the old process continues"),
        }
        name = STATUS_XATTR_NAME;
    }
}
