//! The identity of the process behind a kernel request.

use std::io::Read;

use procfs::FromBufRead;
use procfs::process::Status;
use rustix::thread::CapabilitySet;
use varve_client::{Client, Error};
use varve_proto::limits::MAX_GROUP_COUNT;
use varve_proto::{Credentials, Errno};

use crate::job_id::get_job_id;

/// Holds `/proc/TID/status` in one read, unless the thread has hundreds of groups.
const STATUS_BUFFER_BYTES: usize = 4096;
/// Each of these lets a thread read any file and search any directory.
const READ_CAPABILITIES: CapabilitySet =
    CapabilitySet::DAC_READ_SEARCH.union(CapabilitySet::DAC_OVERRIDE);

/// What the kernel says about a caller. Supplementary groups are not part of it.
#[derive(Debug, Clone, Copy)]
pub struct Caller {
    pub uid: u32,
    pub gid: u32,
    /// The calling thread, or 0 if it is outside the mount's PID namespace.
    pub thread_id: u32,
}

impl From<&fuser::Request> for Caller {
    fn from(request: &fuser::Request) -> Self {
        // The kernel omits the IDs on ID-mapped mounts only, which Varve does not enable.
        let uid = request.uid().unwrap_or(u32::MAX);
        Self { uid, gid: request.gid().unwrap_or(u32::MAX), thread_id: request.pid() }
    }
}

impl Caller {
    /// Returns a handle of `client` without supplementary groups, for requests that check none.
    pub(crate) fn create_primary_client(self, client: &Client) -> Client {
        client.with_credentials(self.create_credentials(Vec::new()))
    }

    /// Returns a handle of `client` that acts as this caller. The groups are never cached, because
    /// nothing reports a `setgroups` call. The thread waits for its reply, so its ID is not reused.
    pub(crate) fn create_client(self, client: &Client) -> Result<Client, Errno> {
        Ok(client.with_credentials(self.create_credentials(self.read_groups()?)))
    }

    /// Runs `read` as this caller. Servers know no capabilities, so after `EACCES` it runs as root
    /// if the caller has one of `READ_CAPABILITIES`.
    pub(crate) async fn run_read<T, F: Future<Output = Result<T, Error>>>(
        self,
        client: &Client,
        read: impl Fn(Client) -> F,
    ) -> Result<T, Error> {
        match read(self.create_client(client)?).await {
            Err(error) if error == Errno::EACCES && self.has_read_capability() => {
                read(Self { uid: 0, ..self }.create_primary_client(client)).await
            }
            result => result,
        }
    }

    fn create_credentials(self, groups: Vec<u32>) -> Credentials {
        let job_id = get_job_id(self.thread_id);
        Credentials { job_id, ..Credentials::new(self.uid, self.gid, groups) }
    }

    fn read_groups(self) -> Result<Vec<u32>, Errno> {
        if self.uid == 0 || self.thread_id == 0 {
            return Ok(Vec::new());
        }
        let status = self.read_status().map_err(|error| {
            tracing::warn!(self.thread_id, %error, "cannot read the caller's groups");
            // A lack of descriptors or memory is temporary, and `EACCES` would look permanent.
            Errno::EAGAIN
        })?;
        let group_count = status.groups.len();
        if group_count > MAX_GROUP_COUNT {
            tracing::warn!(self.uid, group_count, MAX_GROUP_COUNT, "too many supplementary groups");
            return Err(Errno::EINVAL);
        }
        Ok(status.groups)
    }

    /// Capabilities in another user namespace do not count, because any user can create one.
    fn has_read_capability(self) -> bool {
        let namespace = std::fs::read_link(format!("/proc/{}/ns/user", self.thread_id)).ok();
        namespace.is_some()
            && namespace == std::fs::read_link("/proc/self/ns/user").ok()
            && self.read_status().is_ok_and(|status| status.capeff & READ_CAPABILITIES.bits() != 0)
    }

    /// Returns whether a signal is terminating the caller, which the kernel records as a pending
    /// `SIGKILL` on each of its threads.
    pub(crate) fn has_fatal_signal(self) -> bool {
        self.read_status().is_ok_and(|status| status.sigpnd & (1 << (libc::SIGKILL - 1)) != 0)
    }

    /// Returns whether a signal handler waits for the call to end, or `/proc` does not tell. The
    /// kernel also interrupts a call to stop, freeze or trace the caller, which must not fail it.
    pub(crate) fn has_handled_signal(self) -> bool {
        self.read_status().ok().is_none_or(|status| {
            (status.sigpnd | status.shdpnd) & status.sigcgt & !status.sigblk != 0
        })
    }

    fn read_status(self) -> procfs::ProcResult<Status> {
        let mut bytes = Vec::with_capacity(STATUS_BUFFER_BYTES);
        std::fs::File::open(format!("/proc/{}/status", self.thread_id))?.read_to_end(&mut bytes)?;
        // `procfs` requires UTF-8, and a thread's name can be any bytes.
        Status::from_buf_read(String::from_utf8_lossy(&bytes).as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_do_not_depend_on_the_thread_name() {
        let thread_id = rustix::thread::gettid().as_raw_pid().cast_unsigned();
        let groups = rustix::process::getgroups().unwrap();
        let expected_groups: Vec<_> = groups.iter().map(|group| group.as_raw()).collect();
        for name in [c"\xff\nGroups:\t77", c""] {
            rustix::thread::set_name(name).unwrap();
            let caller = Caller { uid: 1000, gid: 1000, thread_id };
            assert_eq!(caller.read_groups().as_ref(), Ok(&expected_groups));
        }
    }

    #[test]
    fn unreadable_groups_give_a_temporary_error() {
        let caller = Caller { uid: 1000, gid: 1000, thread_id: u32::MAX };
        assert_eq!(caller.read_groups(), Err(Errno::EAGAIN));
    }
}
