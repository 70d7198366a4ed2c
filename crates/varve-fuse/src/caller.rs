//! The identity of the process behind a kernel request.

use std::fs::File;
use std::io::Read;

use varve_proto::limits::MAX_GROUP_COUNT;
use varve_proto::{Credentials, Errno};

use crate::job_id::get_job_id;

/// Holds `/proc/PID/status` in one read, unless the process has hundreds of groups.
const STATUS_BUFFER_BYTES: usize = 4096;

/// What the kernel says about a caller. Supplementary groups are not part of it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Caller {
    pub(crate) uid: u32,
    pub(crate) gid: u32,
    /// The calling thread, or 0 if it is outside the mount's PID namespace.
    pub(crate) thread_id: u32,
}

impl From<&fuser::Request> for Caller {
    fn from(request: &fuser::Request) -> Self {
        // The kernel omits the IDs on ID-mapped mounts only, which Varve does not enable.
        let uid = request.uid().unwrap_or(u32::MAX);
        Self { uid, gid: request.gid().unwrap_or(u32::MAX), thread_id: request.pid() }
    }
}

impl Caller {
    /// Returns the credentials without supplementary groups, for requests that check no group.
    pub(crate) fn get_primary_credentials(self) -> Credentials {
        let job_id = get_job_id(self.thread_id);
        Credentials { job_id, ..Credentials::new(self.uid, self.gid, Vec::new()) }
    }

    /// Reads the supplementary groups from `/proc`. They are never cached, because nothing
    /// reports a `setgroups` call. The thread is blocked in its request, so its ID is not reused.
    pub(crate) fn read_credentials(self) -> Result<Credentials, Errno> {
        let mut credentials = self.get_primary_credentials();
        if credentials.is_root() || self.thread_id == 0 {
            return Ok(credentials);
        }
        let groups = read_status_field(self.thread_id, "Groups").ok_or(Errno::EACCES)?;
        credentials.groups = groups.split_whitespace().filter_map(|gid| gid.parse().ok()).collect();
        if credentials.groups.len() > MAX_GROUP_COUNT {
            let group_count = credentials.groups.len();
            tracing::warn!(self.uid, group_count, MAX_GROUP_COUNT, "too many supplementary groups");
            return Err(Errno::EINVAL);
        }
        Ok(credentials)
    }

    /// Returns whether a signal is terminating the caller, which the kernel records as a pending
    /// `SIGKILL` on each of its threads.
    pub(crate) fn has_fatal_signal(self) -> bool {
        self.read_signal_mask("SigPnd").is_some_and(|mask| mask & (1 << (libc::SIGKILL - 1)) != 0)
    }

    /// Returns whether a signal handler waits for the call to end, or `/proc` does not tell. The
    /// kernel also interrupts a call to stop, freeze or trace the caller, which must not fail it.
    pub(crate) fn has_handled_signal(self) -> bool {
        let masks = ["SigPnd", "ShdPnd", "SigCgt", "SigBlk"].map(|it| self.read_signal_mask(it));
        let [Some(pending), Some(shared_pending), Some(caught), Some(blocked)] = masks else {
            return true;
        };
        (pending | shared_pending) & caught & !blocked != 0
    }

    /// Returns the thread's start time in clock ticks, which is field 22 of `/proc/PID/stat`.
    pub(crate) fn read_start_time(self) -> Option<u64> {
        let stat = std::fs::read(format!("/proc/{}/stat", self.thread_id)).ok()?;
        // Field 2 is the thread's name in parentheses, and can contain any byte.
        let fields = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
        fields.split_whitespace().nth(22 - 3)?.parse().ok()
    }

    fn read_signal_mask(self, field: &str) -> Option<u128> {
        u128::from_str_radix(&read_status_field(self.thread_id, field)?, 16).ok()
    }
}

fn read_status_field(thread_id: u32, field: &str) -> Option<String> {
    let mut file = File::open(format!("/proc/{thread_id}/status")).ok()?;
    let mut status = Vec::new();
    let mut buffer = [0; STATUS_BUFFER_BYTES];
    loop {
        let byte_count = file.read(&mut buffer).ok().filter(|&byte_count| byte_count > 0)?;
        status.extend_from_slice(&buffer[..byte_count]);
        if let Some(value) = find_field(&status, field) {
            return Some(value.to_owned());
        }
    }
}

/// Finds a complete `field: value` line. A process chooses its own name, so that line need not be
/// UTF-8; the kernel escapes newlines in it.
fn find_field<'a>(status: &'a [u8], field: &str) -> Option<&'a str> {
    let value = status.split_inclusive(|&byte| byte == b'\n').find_map(|line| {
        line.strip_prefix(field.as_bytes())?.strip_prefix(b":")?.strip_suffix(b"\n")
    })?;
    Some(str::from_utf8(value).ok()?.trim())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_field_ignores_the_process_name_and_incomplete_lines() {
        let status = b"Name:\t\xffGroups:\t0\nGroups:\t4 27 \nSigPnd:\t00";
        assert_eq!(find_field(status, "Groups"), Some("4 27"));
        assert_eq!(find_field(status, "SigPnd"), None);
    }

    #[test]
    fn read_credentials_refuses_a_thread_that_does_not_exist() {
        let caller = Caller { uid: 1000, gid: 1000, thread_id: u32::MAX };
        assert_eq!(caller.read_credentials(), Err(Errno::EACCES));
    }
}
