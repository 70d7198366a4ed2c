//! The subscriptions that a client has or needs on one shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::sync::{Notify, OwnedSemaphorePermit};
use varve_proto::{FileClaim, InodeId, MonotonicTime};

use super::claim::ClaimState;

/// What the owner shard knows of a subscription.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Status {
    /// Nothing, so it needs no removal.
    #[default]
    Unsent,
    Sent,
    Confirmed,
    /// A query is ending the subscription, and the file has not been opened since.
    Ending,
}

#[derive(Default)]
pub(super) struct Entry {
    pub(super) status: Status,
    /// The sequence of the confirmation since which the owner shard may omit notices of overwrites.
    pub(super) size_only_sequence: Option<u64>,
    /// Counts the calls of `watch_contents`.
    pub(super) watch_count: u64,
    /// Held by the handler of a notice. A new connection may repeat one whose handler is running.
    pub(super) notice_order: Arc<tokio::sync::Mutex<()>>,
    /// By `FileClaim`.
    pub(super) claims: [ClaimState; 2],
    /// Held during each query that changes a claim.
    pub(super) claim_order: Arc<tokio::sync::Mutex<()>>,
    /// Counts the notices.
    pub(super) change_count: u64,
    /// A reply to a request with a lower sequence proves nothing, because a removal has followed it.
    min_sequence: u64,
    reference_count: usize,
    /// Without a reference: when the subscription may end.
    end_time: MonotonicTime,
    /// Held while `end_time` is later than the close.
    retention_permit: Option<OwnedSemaphorePermit>,
}

impl Entry {
    pub(super) fn is_open(&self) -> bool {
        self.reference_count > 0
    }

    /// Precedes each request that may add the subscription.
    pub(super) fn record_request(&mut self, sequence: u64) {
        if self.status == Status::Unsent {
            (self.status, self.min_sequence) = (Status::Sent, sequence);
        }
    }

    /// Follows the success of such a request.
    pub(super) fn record_reply(&mut self, sequence: u64) {
        if self.status == Status::Sent && sequence >= self.min_sequence {
            self.status = Status::Confirmed;
        }
        self.size_only_sequence.take_if(|it| *it < sequence);
    }
}

/// It exists while its shard has a task of `maintain_subscriptions`.
#[derive(Default)]
pub(super) struct ShardEntries {
    pub(super) entries: BTreeMap<InodeId, Entry>,
    /// The entries without a reference, by their `end_time`.
    closed_entries: BTreeSet<(MonotonicTime, InodeId)>,
    /// The shard may have another leader, which may lack a subscription.
    pub(super) is_disconnected: bool,
    /// Wakes the task.
    pub(super) change: Arc<Notify>,
}

impl ShardEntries {
    pub(super) fn add_reference(&mut self, inode: InodeId, now: MonotonicTime) -> &Entry {
        let entry = self.entries.entry(inode).or_default();
        self.closed_entries.remove(&(entry.end_time, inode));
        entry.reference_count += 1;
        // After a pause of this client, the shard may no longer wait for it.
        let is_overdue = entry.retention_permit.take().is_some() && entry.end_time < now;
        if is_overdue || entry.status == Status::Ending {
            entry.status = Status::Sent;
            entry.claims.iter_mut().for_each(|claim| claim.is_granted = false);
        }
        entry
    }

    /// With a `retention`, the subscription outlasts its last reference until that time.
    pub(super) fn remove_reference(
        &mut self,
        inode: InodeId,
        retention: Option<(MonotonicTime, OwnedSemaphorePermit)>,
    ) {
        let entry = self.entries.get_mut(&inode).expect("a reference keeps its entry");
        entry.reference_count -= 1;
        if entry.is_open() {
            return;
        }
        if entry.status == Status::Unsent {
            self.entries.remove(&inode);
        } else if let Some((end_time, permit)) = retention {
            (entry.end_time, entry.retention_permit) = (end_time, Some(permit));
            self.closed_entries.insert((end_time, inode));
        } else {
            self.end_retention(inode);
        }
    }

    /// Notes a notice, which shows that the shard has a subscription. That of a closed file ends soon.
    pub(super) fn record_notice(&mut self, inode: InodeId, sequence: u64) -> &Entry {
        let entry = self.entries.entry(inode).or_default();
        entry.record_request(sequence);
        entry.change_count += 1;
        self.end_retention(inode);
        &self.entries[&inode]
    }

    fn end_retention(&mut self, inode: InodeId) {
        let entry = self.entries.get_mut(&inode).expect("the caller has found the entry");
        if !entry.is_open() {
            entry.retention_permit = None;
            self.closed_entries.remove(&(std::mem::take(&mut entry.end_time), inode));
            self.closed_entries.insert((entry.end_time, inode));
            self.change.notify_one();
        }
    }

    /// Marks the closed files' subscriptions that may end by `time` as ending, and returns them.
    pub(super) fn start_removal(&mut self, time: MonotonicTime, sequence: u64) -> Vec<InodeId> {
        let due_entries = self.closed_entries.iter().take_while(|(end_time, _)| *end_time <= time);
        let inodes = Vec::from_iter(due_entries.map(|(_, inode)| *inode));
        for inode in &inodes {
            self.entries.entry(*inode).and_modify(|entry| {
                (entry.status, entry.min_sequence) = (Status::Ending, sequence)
            });
        }
        inodes
    }

    pub(super) fn finish_removal(&mut self, inodes: &[InodeId]) {
        for &inode in inodes {
            let ended_entries =
                self.entries.extract_if(inode..=inode, |_, it| it.status == Status::Ending);
            for (_, entry) in ended_entries {
                self.closed_entries.remove(&(entry.end_time, inode));
            }
        }
    }

    pub(super) fn list_executed_files(&self) -> Vec<InodeId> {
        let is_executed = |entry: &Entry| entry.claims[FileClaim::Execute as usize].guard_count > 0;
        self.entries
            .iter()
            .filter(|(_, entry)| is_executed(entry))
            .map(|(inode, _)| *inode)
            .collect()
    }

    /// Returns the subscriptions whose status `is_due`, for a request that adds or renews them.
    pub(super) fn start_renewal(
        &mut self,
        sequence: u64,
        is_due: impl Fn(Status) -> bool,
    ) -> Vec<InodeId> {
        let entries = self.entries.iter_mut().filter(|(_, entry)| is_due(entry.status));
        Vec::from_iter(entries.map(|(inode, entry)| {
            entry.record_request(sequence);
            *inode
        }))
    }
}
