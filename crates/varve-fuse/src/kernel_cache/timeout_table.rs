//! The timeouts that may still run in the kernel.
//!
//! The kernel starts a timeout when the caller next runs, so a record's end is unknown until that
//! thread sends another request, or its stack shows that it has left the lookup.

use std::time::Duration;

use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use varve_proto::{InodeId, Name, Node};

use super::EntryMove;
use crate::call_stack::is_in_function;

pub(super) const CACHE_TIMEOUT: Duration = Duration::from_millis(20);
/// `CACHE_TIMEOUT` and two timer ticks of at most 10 ms.
const RECORD_DURATION: Duration = Duration::from_millis(40);
/// The time between reads of a silent thread's stack. One that is on a CPU by then, and so has no
/// readable stack, is taken to have applied its reply.
const STACK_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Bound on the leases that one GETATTR checks.
const MAX_RECORDS_PER_DIRECTORY: usize = 32;
const MAX_DIRECTORY_COUNT: usize = 1024;

#[derive(Clone, PartialEq, Eq)]
pub(super) struct CachedEntry {
    pub(super) name: Name,
    pub(super) node: Node,
}

/// A type of reply that changes what the kernel has cached.
struct ReplyType {
    /// A thread has applied the reply once it is in none of these kernel functions.
    functions: &'static [&'static str],
    /// How long the record lasts after that.
    duration: Duration,
}

const CACHED_REPLY: ReplyType = ReplyType {
    functions: &["fuse_lookup", "fuse_dentry_revalidate", "fuse_do_getattr"],
    duration: RECORD_DURATION,
};
const REMOVAL_REPLY: ReplyType =
    ReplyType { functions: &["vfs_rename", "vfs_rmdir"], duration: Duration::ZERO };

#[derive(Clone)]
struct Record {
    /// `None` for the directory's own attributes.
    entry: Option<CachedEntry>,
    sequence: u64,
    /// The thread that may not have applied its reply.
    pending: Option<(u32, &'static ReplyType)>,
    /// The end of the record, or with `pending` the time of the next check.
    deadline: Duration,
}

impl Record {
    fn confirm_reply(&mut self, now: Duration) {
        if let Some((_, reply_type)) = self.pending.take() {
            self.deadline = now + reply_type.duration;
        }
    }

    /// Returns whether the record has not ended. `is_awaited` reads a pending thread's stack early.
    fn update_deadline(&mut self, now: Duration, is_awaited: bool) -> bool {
        let is_due = now >= self.deadline;
        if let Some((thread_id, reply_type)) = self.pending.filter(|_| is_due || is_awaited) {
            match is_in_function(thread_id, reply_type.functions) {
                Some(true) => self.deadline = now + STACK_CHECK_INTERVAL,
                None if !is_due => {}
                Some(false) | None => self.confirm_reply(now),
            }
        }
        now < self.deadline
    }
}

/// This clock advances with the kernel's tick counter, also if that lags.
fn read_coarse_time() -> Duration {
    clock_gettime(ClockId::MonotonicCoarse).try_into().expect("the time is not negative")
}

#[derive(Default)]
pub(super) struct TimeoutTable {
    records: FxHashMap<InodeId, Vec<Record>>,
    /// By thread ID, the directories in which that thread may have pending records.
    pending_directories: FxHashMap<u32, Vec<InodeId>>,
    last_sequence: u64,
    next_purge_time: Duration,
}

impl TimeoutTable {
    pub(super) fn get_last_sequence(&self) -> u64 {
        self.last_sequence
    }

    /// Records a timeout in a reply to `thread_id`. Returns false if the table is full.
    pub(super) fn try_insert_record(
        &mut self,
        directory: InodeId,
        entry: Option<CachedEntry>,
        thread_id: u32,
    ) -> bool {
        let now = read_coarse_time();
        if now >= self.next_purge_time {
            self.purge_records(now);
        }
        if self.records.len() >= MAX_DIRECTORY_COUNT {
            return false;
        }
        let records = self.records.entry(directory).or_default();
        if records.len() >= MAX_RECORDS_PER_DIRECTORY {
            return false;
        }
        self.last_sequence += 1;
        records.push(Record {
            entry,
            sequence: self.last_sequence,
            pending: Some((thread_id, &CACHED_REPLY)),
            deadline: now + STACK_CHECK_INTERVAL,
        });
        self.pending_directories.entry(thread_id).or_default().push(directory);
        true
    }

    fn purge_records(&mut self, now: Duration) {
        self.next_purge_time = now + RECORD_DURATION;
        self.pending_directories.clear();
        self.records.retain(|&directory, records| {
            records.retain_mut(|record| record.update_deadline(now, false));
            for (thread_id, _) in records.iter().filter_map(|record| record.pending) {
                self.pending_directories.entry(thread_id).or_default().push(directory);
            }
            !records.is_empty()
        });
    }

    /// Notes that `thread_id` has applied all its replies.
    pub(super) fn confirm_replies(&mut self, thread_id: u32) {
        for directory in self.pending_directories.remove(&thread_id).unwrap_or_default() {
            for record in self.records.get_mut(&directory).into_iter().flatten() {
                if record.pending.is_some_and(|(pending_id, _)| pending_id == thread_id) {
                    record.confirm_reply(read_coarse_time());
                }
            }
        }
    }

    /// Returns the entries in `directory` that the kernel may use without a lookup.
    pub(super) fn list_entries(&mut self, directory: InodeId) -> Vec<CachedEntry> {
        let Some(records) = self.records.get_mut(&directory) else { return Vec::new() };
        let now = read_coarse_time();
        records.retain_mut(|record| record.update_deadline(now, false));
        records.iter().filter_map(|record| record.entry.clone()).collect()
    }

    /// Returns whether a record up to `last_sequence` remains in `directory`, for `entry` if set.
    pub(super) fn has_running_timeout(
        &mut self,
        directory: InodeId,
        entry: Option<&CachedEntry>,
        last_sequence: u64,
    ) -> bool {
        let Some(records) = self.records.get_mut(&directory) else { return false };
        let is_awaited = |record: &Record| {
            record.sequence <= last_sequence && (entry.is_none() || record.entry.as_ref() == entry)
        };
        let now = read_coarse_time();
        records.retain_mut(|record| record.update_deadline(now, is_awaited(record)));
        records.iter().any(is_awaited)
    }

    /// See `KernelCache::record_moves`.
    pub(super) fn move_entries(&mut self, thread_id: u32, moves: &[EntryMove<'_>]) {
        let mut moved_records = Vec::new();
        for &((directory, name), target) in moves {
            for record in self.records.get_mut(&directory).into_iter().flatten() {
                let Some(entry) = record.entry.as_ref().filter(|it| it.name == *name) else {
                    continue;
                };
                if let Some((target_directory, target_name)) = target {
                    let entry = Some(CachedEntry { name: target_name.clone(), node: entry.node });
                    moved_records.push((target_directory, Record { entry, ..record.clone() }));
                }
                // Other threads can use the old name until this one has applied its reply.
                record.pending = Some((thread_id, &REMOVAL_REPLY));
                record.deadline = read_coarse_time() + STACK_CHECK_INTERVAL;
                self.pending_directories.entry(thread_id).or_default().push(directory);
            }
        }
        for (directory, record) in moved_records {
            self.records.entry(directory).or_default().push(record);
        }
    }
}
