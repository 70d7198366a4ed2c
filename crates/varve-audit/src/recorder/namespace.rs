//! Groups of callers contend on a few names. Each round has new directories, which bounds the search.

use std::future::poll_fn;
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::ensure;
use rustix::thread::{UnshareFlags, unshare_unsafe};
use varve_client::proto::{Acl, AclEntry, DirectoryHandle, LayoutRequest, Node};
use varve_client::{Client, Request};

use super::endpoint::Endpoint;
use super::library_calls::{HandleTable, create_name};
use super::system_calls::MountCaller;
use super::{RETRY_DELAY, Recorder, Workload, run_in_parallel, select_item, sleep_randomly};
use crate::record::{
    Attempt, Call, History, INITIAL_MODE, Interval, Location, NamespaceHistory, Operation, Reply,
};

const CALLS_PER_CALLER: usize = 50;
/// A caller leaves the round after this many calls without a final result.
const MAX_FAILURE_COUNT: usize = 2;
const NAMES: [char; 3] = ['a', 'b', 'c'];
/// Calls use the most recently seen inodes, most of which still exist.
const RECENT_INODE_COUNT: usize = 5;
/// Leaves the outcome of a change unknown even without a fault.
const SHORT_TIMEOUT: Duration = Duration::from_millis(1);
const VERIFIER_THREAD_COUNT: usize = 8;
/// In `select_call`, this choice and most later ones are reads.
const FIRST_READ_CHOICE: u8 = 12;

/// An operation, with its request if that is to be submitted again after the load.
type RecordedOperation = (Operation, Option<Request>);

struct Round<'a> {
    recorder: &'a Recorder<'a>,
    roots: Vec<(u64, String)>,
    handles: HandleTable,
    directory_percent: u8,
    /// Changes are rare, so that servers keep granting the leases that each change must revoke.
    is_read_mostly: bool,
}

pub(super) fn prepare_workload<'a>(recorder: &'a Recorder) -> anyhow::Result<Workload<'a>> {
    let (path, parent) = recorder.make_directory("namespace")?;
    let run_group = move |_| {
        let mut batches: Vec<_> = (0..VERIFIER_THREAD_COUNT).map(|_| Vec::new()).collect();
        while let Some(round) = Round::create_roots(recorder, &path, parent) {
            let results = run_in_parallel(&recorder.endpoints, |endpoint| match endpoint {
                Endpoint::Library(client, _) => round.run_library_caller(client),
                Endpoint::Mount(mount) => round.run_mount_caller(mount),
            });
            batches[fastrand::usize(..VERIFIER_THREAD_COUNT)].push((round, results.concat()));
        }
        run_in_parallel(batches, |batch| {
            let read_back = |(round, operations)| Round::read_back(round, operations);
            batch.into_iter().map(read_back).collect::<Vec<_>>()
        })
    };
    Ok(Box::new(move || {
        let results = run_in_parallel(0..recorder.options.groups, run_group);
        results.into_iter().flatten().flatten().collect()
    }))
}

fn count_failures<'a>(operations: impl IntoIterator<Item = &'a Operation>) -> usize {
    let has_failed = |it: &&Operation| !it.attempts.iter().any(|attempt| attempt.reply.is_final());
    operations.into_iter().filter(has_failed).count()
}

impl<'a> Round<'a> {
    /// Returns `None` once the load has ended.
    fn create_roots(recorder: &'a Recorder, path: &str, parent: DirectoryHandle) -> Option<Self> {
        let (mut roots, handles) = (Vec::new(), HandleTable::default());
        let stripe_counts = [*select_item(&[1, 2]), *select_item(&[1, -1])];
        while let Some(&stripe_count) = stripe_counts.get(roots.len()) {
            if !recorder.is_loading() {
                return None;
            }
            let (name, layout) = (recorder.allocate_id(), LayoutRequest::StripeCount(stripe_count));
            let client = select_item(&recorder.clients).with_timeout(10 * RETRY_DELAY);
            let mkdir = client.mkdir_at(parent, create_name(name), INITIAL_MODE, layout);
            if let Ok(created) = recorder.runtime.block_on(mkdir) {
                let inode = handles.add_node(Node::Directory(created.handle)).inode;
                roots.push((inode, format!("{path}/{name}")));
            }
        }
        Some(Self {
            recorder,
            roots,
            handles,
            directory_percent: *select_item(&[0, 40, 90]),
            is_read_mostly: fastrand::u8(..4) == 0,
        })
    }

    /// Returns a recently seen inode of the given type, other than a root.
    fn select_inode(&self, is_directory: bool) -> Option<u64> {
        let targets = self.handles.list_targets().into_iter().rev().filter(|target| {
            target.is_directory == is_directory && self.roots.iter().all(|it| it.0 != target.inode)
        });
        fastrand::choice(targets.take(RECENT_INODE_COUNT).collect::<Vec<_>>()).map(|it| it.inode)
    }

    /// `open_directories` are those of a mount's caller, which cannot use other inodes.
    fn select_location(&self, open_directories: Option<&[u64]>) -> Location {
        let nested = match open_directories {
            Some(inodes) => fastrand::choice(inodes.iter().rev().take(RECENT_INODE_COUNT)).copied(),
            None => self.select_inode(true),
        };
        let directory = nested.filter(|_| fastrand::bool()).unwrap_or(select_item(&self.roots).0);
        Location { directory, name: *select_item(&NAMES) }
    }

    fn select_call(&self, open_directories: Option<&[u64]>) -> Call {
        let is_system_call = open_directories.is_some();
        let location = self.select_location(open_directories);
        let is_directory = fastrand::u8(..100) < self.directory_percent;
        // A mount links by inode only.
        let choice_count = if is_system_call { 20 } else { 23 };
        let first_choice =
            if self.is_read_mostly && fastrand::u8(..6) > 0 { FIRST_READ_CHOICE } else { 0 };
        match (fastrand::u8(first_choice..choice_count), self.select_inode(is_directory)) {
            (0..3, _) if is_directory => Call::Mkdir(location),
            (0..3, _) => Call::Create(location),
            (3..5, _) if is_directory => Call::Rmdir(location),
            (3..5, _) => Call::Unlink(location),
            (5..7, Some(inode)) if !is_directory => Call::Link { inode, location },
            (5..11, _) => {
                let target = self.select_location(open_directories);
                Call::Rename { source: location, target, no_replace: fastrand::u8(..4) == 0 }
            }
            (11, Some(inode)) => Call::Chmod { inode, mode: INITIAL_MODE | fastrand::u16(..0o100) },
            (FIRST_READ_CHOICE, Some(inode)) => Call::GetAttributes(inode),
            (13..15, _) => Call::List(location.directory),
            (15..17, _) if !is_system_call => Call::Stat(location),
            (15..18, _)
                if is_system_call && self.roots.iter().all(|it| it.0 != location.directory) =>
            {
                Call::FindParent(location.directory)
            }
            (15..17, _) => Call::GetAttributes(location.directory),
            (20.., _) if !is_directory => {
                Call::LinkEntry { source: location, target: self.select_location(open_directories) }
            }
            _ => Call::Lookup(location),
        }
    }

    /// Notes `operation` if its first attempt, which must have had no short timeout, has failed.
    fn record_failure(&self, operation: &Operation) {
        if !operation.attempts[0].reply.is_final() {
            self.recorder.record_failure(operation);
        }
    }

    fn sleep_between_calls(&self, max_milliseconds: u64) {
        sleep_randomly(max_milliseconds * if self.is_read_mostly { 8 } else { 1 });
    }

    fn run_mount_caller(&self, mount: &Path) -> Vec<RecordedOperation> {
        // SAFETY: `FS` leaves the descriptor table shared.
        unsafe { unshare_unsafe(UnshareFlags::FS) }
            .expect("a thread can have its own working directory");
        let result = MountCaller::open_directories(self.recorder, mount, &self.roots);
        let Ok(mut caller) = result.inspect_err(|error| self.recorder.record_failure(error)) else {
            return Vec::new();
        };
        for _ in 0..CALLS_PER_CALLER {
            let directories = caller.list_nested_directories();
            let directories = Some(directories.as_slice());
            caller.perform_call(self.select_call(directories), self.select_location(directories));
            if count_failures(&caller.operations) >= MAX_FAILURE_COUNT {
                break;
            }
            self.sleep_between_calls(2);
        }
        caller.operations.iter().for_each(|operation| self.record_failure(operation));
        caller.operations.into_iter().map(|operation| (operation, None)).collect()
    }

    fn run_library_caller(&self, client: &Client) -> Vec<RecordedOperation> {
        let mut operations: Vec<RecordedOperation> = Vec::new();
        while operations.len() < CALLS_PER_CALLER
            && count_failures(operations.iter().map(|it| &it.0)) < MAX_FAILURE_COUNT
        {
            let call = self.select_call(None);
            let choice = fastrand::u8(..100);
            let operation = match choice {
                0 => (self.perform_call(&client.with_timeout(SHORT_TIMEOUT), call), None),
                1..20 if let Some(request) = self.prepare_request(client, call) => {
                    self.perform_request(call, request)
                }
                _ => (self.perform_call(client, call), None),
            };
            if choice != 0 {
                self.record_failure(&operation.0);
            }
            operations.push(operation);
            self.sleep_between_calls(4);
        }
        operations
    }

    fn perform_call(&self, client: &Client, call: Call) -> Operation {
        let mut future = pin!(self.handles.perform_call(client, call));
        let mut poll_count = 0;
        let counted_future = poll_fn(|context| {
            poll_count += 1;
            future.as_mut().poll(context)
        });
        let (interval, reply) =
            self.recorder.time_call(|| self.recorder.runtime.block_on(counted_future));
        if poll_count == 1 && reply.is_final() {
            self.recorder.cached_read_count.fetch_add(1, Relaxed);
        }
        let attempts = vec![Attempt { interval, reply }];
        Operation { is_system_call: false, call, attempts, acknowledgement: None }
    }

    fn prepare_request(&self, client: &Client, call: Call) -> Option<Request> {
        let change = self.handles.create_change(call, client.get_shard_count())?;
        self.recorder.runtime.block_on(client.prepare_request(change)).ok()
    }

    fn submit_request(&self, client: &Client, request: &Request) -> Attempt {
        let submit = || self.recorder.runtime.block_on(client.submit_request(request));
        let (interval, result) = self.recorder.time_call(submit);
        Attempt { interval, reply: self.handles.convert_change_result(result) }
    }

    /// Submits `request` from two clients at once, and then from a third.
    fn perform_request(&self, call: Call, request: Request) -> RecordedOperation {
        let Recorder { clients, runtime, .. } = self.recorder;
        let callers =
            [select_item(clients).clone(), select_item(clients).with_timeout(SHORT_TIMEOUT)];
        let mut attempts = run_in_parallel(callers, |it| self.submit_request(&it, &request));
        let mut acknowledgement = None;
        if attempts[0].reply.is_final() && fastrand::bool() {
            let acknowledge =
                || runtime.block_on(select_item(clients).acknowledge_request(&request));
            let (interval, result) = self.recorder.time_call(acknowledge);
            let end = if result.is_ok() { interval.end } else { u64::MAX };
            acknowledgement = Some(Interval { end, ..interval });
        }
        attempts.push(self.submit_request(select_item(clients), &request));
        (Operation { is_system_call: false, call, attempts, acknowledgement }, Some(request))
    }

    /// Submits every request again, then reads every directory and every inode that was ever seen.
    fn read_back(self, recorded: Vec<RecordedOperation>) -> anyhow::Result<History> {
        let verifier = &self.recorder.verifier;
        let mut operations = Vec::new();
        for (mut operation, request) in recorded {
            operation.attempts.extend(request.map(|it| self.submit_request(verifier, &it)));
            operations.push(operation);
        }
        let mut read_inodes = Vec::new();
        while let Some(target) =
            self.handles.list_targets().into_iter().find(|it| !read_inodes.contains(&it.inode))
        {
            read_inodes.push(target.inode);
            let listing = target.is_directory.then_some(Call::List(target.inode));
            for call in listing.into_iter().chain([Call::GetAttributes(target.inode)]) {
                let operation = self.perform_call(verifier, call);
                ensure!(
                    operation.attempts[0].reply != Reply::NotApplied,
                    "{call:?} in {:?} gets no answer after the load",
                    self.roots
                );
                operations.push(operation);
            }
        }
        let root_inodes = self.roots.iter().map(|(inode, _)| *inode).collect();
        let sole_names = std::mem::take(&mut *self.handles.sole_names.lock());
        Ok(History::Namespace(NamespaceHistory { root_inodes, operations, sole_names }))
    }
}

/// For half of the changes of a mode, returns the attribute of an access control list with `mode`.
pub(super) fn choose_acl(mode: u16) -> Option<Vec<u8>> {
    use varve_client::proto::AclTag::{Mask, Other, Owner, OwningGroup, User};
    let entries = [Owner, User(1), OwningGroup, Mask, Other].map(|tag| AclEntry { tag, access: 0 });
    let acl = Acl::new(&entries).expect("the entries are in order");
    fastrand::bool().then(|| acl.with_mode(mode).to_xattr())
}
