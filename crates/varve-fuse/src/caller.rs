//! The identity of the process behind a kernel request.

use std::io::Read;
use std::path::PathBuf;
use std::sync::{LazyLock, Once};

use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
use procfs::FromBufRead;
use procfs::process::{Process, StatFlags, Status};
use rustix::process::Pid;
use varve_client::Client;
use varve_proto::limits::MAX_GROUP_COUNT;
use varve_proto::{Capabilities, CapabilitySet, Credentials, Errno, IdRange, UserNamespace};

use crate::job_id::get_job_id;
use crate::thread_files::ThreadFile;

/// Holds `/proc/TID/status` in one read, unless the thread has hundreds of groups.
const STATUS_BUFFER_BYTES: usize = 4096;
/// The signals whose default action does not end the process.
const NONFATAL_SIGNALS: [i32; 8] =
    [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum PendingSignal {
    Fatal,
    /// A handler waits for the call to end.
    Handled,
    /// `/proc` does not show the caller.
    Unknown,
}

/// What the kernel says about a caller. Supplementary groups and capabilities are not part of it.
#[derive(Debug, Clone, Copy)]
pub struct Caller {
    pub uid: u32,
    pub gid: u32,
    /// The calling thread, or 0 if it is outside the mount's PID namespace.
    pub thread_id: u32,
    /// Identifies the request in the client's calls.
    pub call_label: u32,
}

impl From<&fuser::Request> for Caller {
    fn from(request: &fuser::Request) -> Self {
        // The kernel omits the IDs on ID-mapped mounts only, which Varve does not enable.
        let uid = request.uid().unwrap_or(u32::MAX);
        // The kernel's IDs are even, and 0 is no label.
        let call_label = request.request_id().0 as u32 | 1;
        Self { uid, gid: request.gid().unwrap_or(u32::MAX), thread_id: request.pid(), call_label }
    }
}

/// Fails if the thread IDs in requests would name other threads in `/proc`.
pub(crate) fn verify_procfs() -> anyhow::Result<()> {
    let status = Process::myself().and_then(|process| process.status());
    anyhow::ensure!(
        status.is_ok_and(|status| status.nspid.is_none_or(|process_ids| process_ids.len() == 1)),
        "/proc must be mounted, and belong to this process's PID namespace"
    );
    Ok(())
}

fn read_namespace(process: impl std::fmt::Display, kind: &str) -> Option<PathBuf> {
    std::fs::read_link(format!("/proc/{process}/ns/{kind}")).ok()
}

impl Caller {
    /// Returns a handle of `client` without supplementary groups and with the default capabilities,
    /// for requests that check neither or that the kernel has permitted.
    pub(crate) fn create_primary_client(self, client: &Client) -> Client {
        self.bind_client(client, self.create_credentials(Vec::new()))
    }

    /// Like [`Self::create_primary_client`], for a request whose need of `set` the kernel has checked.
    pub(crate) fn create_capable_client(self, client: &Client, set: CapabilitySet) -> Client {
        let capabilities = Capabilities { set, namespace: None };
        self.bind_client(
            client,
            self.create_credentials(Vec::new()).with_capabilities(capabilities),
        )
    }

    /// Returns a handle of `client` that acts as this caller.
    pub(crate) fn create_client(self, client: &Client) -> Result<Client, Errno> {
        Ok(self.bind_client(client, self.read_credentials()?))
    }

    fn bind_client(self, client: &Client, credentials: Credentials) -> Client {
        client.with_credentials(credentials).with_call_label(self.call_label)
    }

    /// The result is never cached, because nothing reports a `setgroups` or `capset` call. The thread
    /// waits for its reply, so its ID is not reused.
    pub(crate) fn read_credentials(self) -> Result<Credentials, Errno> {
        let credentials = self.read_primary_credentials()?;
        if credentials.is_root() && credentials.capabilities.is_none() {
            return Ok(credentials);
        }
        Ok(Credentials { groups: self.read_groups()?, ..credentials })
    }

    /// Like [`Self::read_credentials`], without supplementary groups.
    pub(crate) fn read_primary_credentials(self) -> Result<Credentials, Errno> {
        self.check_pid_namespace()?;
        let credentials = self.create_credentials(Vec::new());
        let capabilities = self.read_capabilities().map_err(|error| self.report_error(error))?;
        // An overlay uses its lower layers as its mounter, on the thread of any user.
        let is_overridden = self.uid == 0
            && !capabilities.set.is_all()
            && self.read_status().is_ok_and(|status| status.fuid != 0);
        Ok(if is_overridden { credentials } else { credentials.with_capabilities(capabilities) })
    }

    fn create_credentials(self, groups: Vec<u32>) -> Credentials {
        let job_id = get_job_id(self.thread_id);
        Credentials { job_id, ..Credentials::new(self.uid, self.gid, groups) }
    }

    /// A lack of descriptors or memory is temporary, and `EACCES` would look permanent.
    fn report_error(self, error: impl std::fmt::Display) -> Errno {
        tracing::warn!(self.thread_id, %error, "cannot read the caller's credentials");
        Errno::EAGAIN
    }

    fn read_groups(self) -> Result<Vec<u32>, Errno> {
        let report_error = |error| self.report_error(error);
        let mut buffer = [0; STATUS_BUFFER_BYTES];
        let byte_count =
            ThreadFile::Status.read_start(self.thread_id, &mut buffer).map_err(report_error)?;
        let groups = match parse_groups(&buffer[..byte_count]) {
            None => {
                parse_groups(read_status_text(self.thread_id).map_err(report_error)?.as_bytes())
            }
            groups => groups,
        };
        let groups =
            groups.ok_or_else(|| self.report_error("the status has no valid `Groups` line"))?;
        let group_count = groups.len();
        if group_count > MAX_GROUP_COUNT {
            tracing::warn!(self.uid, group_count, MAX_GROUP_COUNT, "too many supplementary groups");
            return Err(Errno::EINVAL);
        }
        Ok(groups)
    }

    fn read_capabilities(self) -> std::io::Result<Capabilities> {
        let sets = rustix::thread::capabilities(Pid::from_raw(self.thread_id.cast_signed()))?;
        let set = CapabilitySet::from_bits_truncate(sets.effective.bits() as u32);
        if set.is_empty() || self.shares_user_namespace() {
            return Ok(Capabilities { set, namespace: None });
        }
        let (users, groups) = (self.read_id_map("uid_map")?, self.read_id_map("gid_map")?);
        Ok(Capabilities { set, namespace: Some(UserNamespace { users, groups }) })
    }

    /// A process with several threads cannot change its user namespace.
    fn shares_user_namespace(self) -> bool {
        static OWN_NAMESPACE: LazyLock<Option<PathBuf>> =
            LazyLock::new(|| read_namespace("self", "user"));
        OWN_NAMESPACE.is_some() && read_namespace(self.thread_id, "user") == *OWN_NAMESPACE
    }

    /// Each line has the first ID in the caller's namespace, the first in the reader's, and a count.
    fn read_id_map(self, file_name: &str) -> std::io::Result<Vec<IdRange>> {
        let parse_line = |line: &str| {
            let mut numbers = line.split_whitespace().skip(1).map(|text| text.parse().ok());
            Some(IdRange { first: numbers.next()??, count: numbers.next()?? })
        };
        let text = std::fs::read_to_string(format!("/proc/{}/{file_name}", self.thread_id))?;
        Ok(text.lines().filter_map(parse_line).collect())
    }

    /// Refuses a caller that is neither in the mount's PID namespace nor in one below it. Its groups
    /// are unknown, and so is which of its requests belong to one system call.
    pub(crate) fn check_pid_namespace(self) -> Result<(), Errno> {
        static WARNING: Once = Once::new();
        if self.thread_id != 0 {
            return Ok(());
        }
        WARNING.call_once(|| tracing::warn!("refusing callers outside the mount's PID namespace"));
        Err(Errno::EACCES)
    }

    /// `process_id` is 0 for a process that is not visible.
    pub(crate) fn is_in_process(self, process_id: i32) -> bool {
        process_id.cast_unsigned() == self.thread_id
            || std::fs::metadata(format!("/proc/{process_id}/task/{}", self.thread_id)).is_ok()
    }

    /// Returns the ID of the caller's process, and then those of its ancestors.
    pub(crate) fn iterate_process_ids(self) -> impl Iterator<Item = u32> {
        let read_parent = move |status: &Status| {
            Self { thread_id: status.ppid.cast_unsigned(), ..self }.read_status().ok()
        };
        std::iter::successors(self.read_status().ok(), read_parent)
            .map(|it| it.tgid.cast_unsigned())
    }

    /// Returns whether the caller is in the mount's namespace of the type `kind`, or `None` if the
    /// mount may not inspect the caller.
    pub(crate) fn shares_namespace(self, kind: &str) -> Option<bool> {
        Some(read_namespace(self.thread_id, kind)? == read_namespace("self", kind)?)
    }

    /// The kernel also interrupts a call to stop, freeze or trace the caller, which gives `None`.
    pub(crate) fn find_pending_signal(self) -> Option<PendingSignal> {
        let Ok(status) = self.read_status() else { return Some(PendingSignal::Unknown) };
        let pending_mask = (status.sigpnd | status.shdpnd) & !status.sigblk & !status.sigign;
        let nonfatal_mask: u64 = NONFATAL_SIGNALS.iter().map(|signal| 1 << (signal - 1)).sum();
        if pending_mask & !status.sigcgt & !nonfatal_mask != 0 {
            return Some(PendingSignal::Fatal);
        }
        (pending_mask & status.sigcgt != 0).then_some(PendingSignal::Handled)
    }

    /// Returns whether a signal has ended the caller's main thread. It blocks during an `execve`.
    pub(crate) fn is_killed(self) -> bool {
        let status = self.read_status().and_then(|status| Process::new(status.tgid)?.stat());
        status.is_ok_and(|status| status.flags & StatFlags::PF_SIGNALED.bits() != 0)
    }

    fn read_status(self) -> procfs::ProcResult<Status> {
        Status::from_buf_read(read_status_text(self.thread_id)?.as_bytes())
    }
}

/// Returns `None` unless `status` has its whole `Groups` line. Parsing all fields would take longer than
/// reading them.
fn parse_groups(status: &[u8]) -> Option<Vec<u32>> {
    const PREFIX: &[u8] = b"\nGroups:";
    let rest = &status[memchr::memmem::find(status, PREFIX)? + PREFIX.len()..];
    let line = str::from_utf8(&rest[..memchr::memchr(b'\n', rest)?]).ok()?;
    line.split_whitespace().map(|text| text.parse().ok()).collect()
}

pub(crate) fn read_status_text(thread_id: u32) -> std::io::Result<String> {
    let mut bytes = Vec::with_capacity(STATUS_BUFFER_BYTES);
    std::fs::File::open(format!("/proc/{thread_id}/status"))?.read_to_end(&mut bytes)?;
    // A thread's name can be any bytes.
    Ok(String::from_utf8_lossy(&bytes).into_owned())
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
            let caller = Caller { uid: 1000, gid: 1000, thread_id, call_label: 0 };
            assert_eq!(caller.read_groups().as_ref(), Ok(&expected_groups));
        }
    }

    #[test]
    fn truncated_groups_line_is_not_parsed() {
        assert_eq!(parse_groups(b"Name:\tcat\nGroups:\t10 200 \nNStgid"), Some(vec![10, 200]));
        assert_eq!(parse_groups(b"Name:\tcat\nGroups:\t10 20"), None);
    }

    #[test]
    fn unreadable_groups_give_a_temporary_error() {
        let caller = Caller { uid: 1000, gid: 1000, thread_id: u32::MAX, call_label: 0 };
        assert_eq!(caller.read_groups(), Err(Errno::EAGAIN));
    }
}
