//! The calls of one run, for the byte-level model.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use varve_check::coherence::{FileCall, FileOperation, check_file_history};
use varve_client::{Cause, Error};
use varve_proto::{Errno, InodeId, Timestamp};
use varve_txn::coverage::record_mark;

use crate::config::ClusterConfig;

const SNAPSHOT_NODE: usize = usize::MAX - 1;

/// An open file. A client's machine is a new node after each restart.
#[derive(Debug, Clone, Copy)]
pub(super) struct Handle {
    pub node: usize,
    pub number: u64,
    pub inode: InodeId,
    pub has_timeout: bool,
}

#[derive(Default)]
pub(super) struct History {
    is_tracing: bool,
    /// No node can lose writes or locks, because the others only read.
    has_sole_writer: bool,
    /// By client.
    has_unreachable_timeout: Vec<bool>,
    /// Counts the starts and ends of calls, which orders them exactly.
    time: Cell<u64>,
    calls: RefCell<BTreeMap<InodeId, Vec<FileCall>>>,
    /// By file and by the index of a successful stat.
    modify_times: RefCell<BTreeMap<InodeId, BTreeMap<usize, Timestamp>>>,
    unresponsive_periods: RefCell<Vec<FileCall>>,
    evicted_nodes: RefCell<Vec<usize>>,
    /// Each file with each node that has opened it for writing.
    writable_opens: RefCell<BTreeSet<(InodeId, usize)>>,
    /// By node, the creates that have returned no file. Each may have left it a lease on any file.
    unfinished_create_counts: RefCell<BTreeMap<usize, usize>>,
    /// By `Handle::number`, the syncs that have given `EIO`.
    loss_report_counts: RefCell<BTreeMap<u64, usize>>,
    pub has_filled_disk: Cell<bool>,
    /// A create may give `ENOSPC`, but no call on an open file.
    pub has_filled_shard: Cell<bool>,
    /// A buffered write may have to wait for space.
    pub may_have_lost_grant: Cell<bool>,
    pub byte_limit: Cell<Option<u64>>,
}

/// Lists bytes as runs of zeros and of other values, each with its first value and its length.
fn describe_bytes(bytes: &[u8]) -> String {
    let runs = bytes.chunk_by(|left, right| (*left == 0) == (*right == 0));
    runs.map(|run| format!(" {:02x}+{}", run[0], run.len())).collect()
}

fn describe_operation(operation: &FileOperation) -> String {
    match operation {
        FileOperation::Write { offset, data } => {
            format!("Write at {offset}:{}", describe_bytes(data))
        }
        FileOperation::Append { offset, data } => {
            format!("Append at {offset:?}:{}", describe_bytes(data))
        }
        FileOperation::Read { offset, length, data } => {
            format!("Read {length} at {offset}:{}", describe_bytes(data))
        }
        operation => format!("{operation:?}"),
    }
}

impl History {
    pub(super) fn new(config: &ClusterConfig, client_count: usize, has_sole_writer: bool) -> Self {
        let options = config.client_options[..client_count].iter();
        let has_unreachable_timeout = options.map(|it| it.unreachable_timeout.is_some()).collect();
        Self {
            is_tracing: config.is_tracing,
            has_sole_writer,
            has_unreachable_timeout,
            ..Self::default()
        }
    }

    pub(super) fn advance_time(&self) -> u64 {
        self.time.set(self.time.get() + 1);
        self.time.get()
    }

    fn create_call(&self, node: usize, handle: u64, operation: FileOperation) -> FileCall {
        FileCall {
            node,
            handle,
            start_time: self.advance_time(),
            end_time: u64::MAX,
            operation,
            is_successful: false,
        }
    }

    /// Returns the index of the call among those of its file.
    pub(super) fn start_call(&self, handle: Handle, operation: FileOperation) -> usize {
        let mut calls = self.calls.borrow_mut();
        let calls = calls.entry(handle.inode).or_default();
        if self.is_tracing {
            println!(
                "call {} of {handle:?} starts: {}",
                calls.len(),
                describe_operation(&operation)
            );
        }
        calls.push(self.create_call(handle.node, handle.number, operation));
        calls.len() - 1
    }

    /// A successful `result` is the call's operation with its output.
    pub(super) fn end_call(
        &self,
        handle: Handle,
        index: usize,
        result: Result<FileOperation, Error>,
    ) {
        if self.is_tracing {
            println!(
                "call {index} of {handle:?} ends: {:?}",
                result.as_ref().map(describe_operation)
            );
        }
        let mut calls = self.calls.borrow_mut();
        let call = &mut calls.get_mut(&handle.inode).expect("the call has started")[index];
        call.end_time = self.advance_time();
        call.is_successful = result.is_ok();
        match result {
            Ok(operation) => call.operation = operation,
            // The reservation of an append expires after one open lease term.
            Err(Error::OutcomeUnknown { .. })
                if matches!(call.operation, FileOperation::Append { .. }) => {}
            Err(error) if error == Errno::ENOSPC && call.operation == FileOperation::Sync => {
                let is_expected = self.has_filled_disk.get() && self.may_have_lost_grant.get();
                assert!(is_expected, "a write of {handle:?} has returned without its space");
            }
            Err(error) if error == Errno::EIO && call.operation == FileOperation::Sync => {
                self.check_loss_report(handle)
            }
            Err(error) if error == Errno::EDQUOT && self.byte_limit.get().is_some() => {
                use FileOperation::{Append, Truncate, Write};
                let is_growth =
                    matches!(call.operation, Write { .. } | Append { .. } | Truncate { .. });
                assert!(is_growth, "{:?} of {handle:?} gave {error}", call.operation);
                record_mark("write_got_edquot");
                // The refused call must have changed nothing, like a failed stat.
                call.operation = FileOperation::GetSize { size: 0 };
            }
            Err(error) => self.check_error(handle.node, handle.has_timeout, &error),
        }
    }

    pub(super) async fn record_create<T>(
        &self,
        node: usize,
        create: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        *self.unfinished_create_counts.borrow_mut().entry(node).or_default() += 1;
        let result = create.await;
        if matches!(result, Ok(_) | Err(Error::Errno(Errno::EEXIST))) {
            *self.unfinished_create_counts.borrow_mut().entry(node).or_default() -= 1;
        }
        result
    }

    pub(super) fn record_writable_open(&self, handle: Handle) {
        self.writable_opens.borrow_mut().insert((handle.inode, handle.node));
    }

    /// Panics unless an expired writer of its file explains that `handle` reports a loss. A change of the
    /// file's copies can cause a second report.
    fn check_loss_report(&self, handle: Handle) {
        let (periods, opens) = (self.unresponsive_periods.borrow(), self.writable_opens.borrow());
        let create_counts = self.unfinished_create_counts.borrow();
        let is_writer =
            |node| opens.contains(&(handle.inode, node)) || create_counts.get(&node) > Some(&0);
        let expiry_count = periods.iter().filter(|period| is_writer(period.node)).count();
        let mut report_counts = self.loss_report_counts.borrow_mut();
        let count = report_counts.entry(handle.number).or_default();
        *count += 1;
        assert!(
            *count <= 2 * expiry_count,
            "{handle:?} reports loss {count}, but its file's writers have expired {expiry_count} times"
        );
        record_mark("sync_reported_foreign_loss");
    }

    /// Adds the `results` that a snapshot has of `inode`, as calls that lasted for all of `period`.
    pub(super) fn add_snapshot_reads(
        &self,
        inode: InodeId,
        period: Range<u64>,
        results: &[FileOperation],
    ) {
        let mut calls = self.calls.borrow_mut();
        let calls = calls.entry(inode).or_default();
        for operation in results {
            if self.is_tracing {
                let description = describe_operation(operation);
                println!("call {} of inode {inode} in {period:?}: {description}", calls.len());
            }
            calls.push(FileCall {
                node: SNAPSHOT_NODE,
                handle: period.start,
                start_time: period.start,
                end_time: period.end,
                operation: operation.clone(),
                is_successful: true,
            });
        }
    }

    pub(super) fn record_modify_time(&self, inode: InodeId, index: usize, time: Timestamp) {
        self.modify_times.borrow_mut().entry(inode).or_default().insert(index, time);
    }

    /// Panics unless a fault of this run explains `error`.
    pub(super) fn check_error(&self, node: usize, has_timeout: bool, error: &Error) {
        // A stat of a reclaimed file gives `ENOENT`.
        let is_stale = *error == Errno::ESTALE || *error == Errno::ENOENT;
        let is_eviction = error.is_eviction()
            || matches!(error, Error::Rejected(text) if text.contains("evicted"));
        if self.evicted_nodes.borrow().contains(&node) && (is_stale || is_eviction) {
            return record_mark("evicted_node_got_error");
        }
        if is_stale
            && self
                .unresponsive_periods
                .borrow()
                .iter()
                .any(|unresponsive_period| unresponsive_period.node == node)
        {
            assert!(!self.has_sole_writer, "node {node} got {error}, but no other node writes");
            record_mark("unresponsive_node_got_estale");
        } else if *error == Errno::ENOSPC && self.has_filled_disk.get() {
            record_mark("write_got_enospc");
        } else {
            assert!(error.is_retryable(), "node {node} got an error without a cause: {error}");
            let is_cancelled = matches!(error, Error::OutcomeUnknown { cause: Cause::Closed, .. });
            let client = node % self.has_unreachable_timeout.len();
            assert!(
                is_cancelled || has_timeout || self.has_unreachable_timeout[client],
                "a call of node {node} without a timeout did not wait: {error}"
            );
        }
    }

    /// Ends the writes of `node`, which can send no further request.
    pub(super) fn record_death(&self, node: usize) {
        let time = self.advance_time();
        for call in self.calls.borrow_mut().values_mut().flatten() {
            use FileOperation::{Append, Write};
            if call.node == node && matches!(call.operation, Write { .. } | Append { .. }) {
                call.end_time = call.end_time.min(time);
            }
        }
    }

    /// From now on `node` may lose its locks and unsynced writes. What its calls return must stay right.
    pub(super) fn record_eviction(&self, node: usize) {
        self.evicted_nodes.borrow_mut().push(node);
        self.start_unresponsive_period(node);
    }

    /// Returns the index for [`Self::end_unresponsive_period`].
    pub(super) fn start_unresponsive_period(&self, node: usize) -> usize {
        let mut unresponsive_periods = self.unresponsive_periods.borrow_mut();
        unresponsive_periods.push(self.create_call(node, 0, FileOperation::UnresponsivePeriod));
        unresponsive_periods.len() - 1
    }

    pub(super) fn end_unresponsive_period(&self, index: usize) {
        self.unresponsive_periods.borrow_mut()[index].end_time = self.advance_time();
    }

    /// Panics on a violation. Returns the count of calls.
    pub(super) fn check_calls(&self) -> usize {
        let mut call_count = 0;
        for (inode, mut calls) in self.calls.take() {
            call_count += calls.len();
            calls.extend_from_slice(&self.unresponsive_periods.borrow());
            let report =
                check_file_history(&calls).unwrap_or_else(|error| panic!("inode {inode}: {error}"));
            let modify_times = self.modify_times.borrow_mut().remove(&inode).unwrap_or_default();

            check_modify_times(inode, &calls, &Vec::from_iter(modify_times));
            if report.eviction_count > 0 {
                record_mark("lock_taken_from_unresponsive_node");
            }
        }
        call_count
    }
}

/// The time must differ between two stats that surround a change, and only then. That holds until
/// the first failure or unresponsive period.
fn check_modify_times(inode: InodeId, calls: &[FileCall], stats: &[(usize, Timestamp)]) {
    use FileOperation::{Append, Punch, Truncate, Write};
    let failures = calls.iter().filter(|call| !call.is_successful);
    let failure_time = failures.map(|call| call.start_time).min().unwrap_or(u64::MAX);
    let changes: Vec<_> = calls
        .iter()
        .filter(|call| matches!(call.operation, Write { .. } | Append { .. } | Truncate { .. }))
        .collect();
    // A punch of a range without data changes nothing.
    let punches = calls.iter().filter(|call| matches!(call.operation, Punch { .. }));
    for &[(first_index, first_time), (second_index, second_time)] in stats.array_windows() {
        let first = &calls[first_index];
        let second = &calls[second_index];
        let end_time = first.end_time.max(second.end_time);
        let is_valid =
            if first_time == second_time {
                !changes.iter().any(|change| {
                    first.end_time < change.start_time && change.end_time < second.start_time
                })
            } else {
                changes.iter().copied().chain(punches.clone()).any(|change| {
                    first.start_time < change.end_time && change.start_time < end_time
                })
            };
        assert!(
            is_valid || failure_time < end_time,
            "inode {inode}: stat {first_index} returned {first_time:?}, and stat {second_index} {second_time:?}"
        );
    }
}
