//! One stripe's part in a read of a whole directory. See `gather` for the rounds.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_namespace::{ReadError, StripeSummary, get_inode_lock};
use varve_proto::{
    Attributes, DirectoryEntry, DirectoryHandle, Errno, InodeId, ListingId, MonotonicTime,
    ServerId, Timestamp, TransactionId,
};
use varve_txn::{LockHolder, LockMode, LockSet, Release};

use crate::task::Task;
use crate::{PeerMessage, Server};

/// The holder of a freeze. No transaction has sequence number 0.
const FREEZE_ID: TransactionId = TransactionId { coordinator: ServerId(0), sequence: 0 };

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum StripeOperation {
    /// Returns `Version`.
    Probe,
    /// Waits until no transaction is pending and keeps new ones out, for `timeout` in all.
    /// Returns `Version`.
    Freeze { timeout: Duration },
    /// Ends a freeze. Returns `Contents` if the version is unchanged and nothing is pending.
    Collect { version: u64, listing_count: u32 },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeRequest {
    pub directory: DirectoryHandle,
    pub operation: StripeOperation,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeContents {
    pub summary: StripeSummary,
    /// From the reader's own stripe only.
    pub attributes: Option<Attributes>,
    /// For a listing: the entries of an inline stripe, or the snapshot of another.
    pub entries: Vec<DirectoryEntry>,
    pub listing: Option<ListingId>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StripeResponse {
    Version {
        version: u64,
        /// The age of the oldest pending transaction, and the server that it waits for.
        pending: Option<(Duration, ServerId)>,
        typical_lock_time: Duration,
    },
    Contents(Box<StripeContents>),
    /// The stripe has changed or is locked, because of `server`.
    Busy {
        server: ServerId,
    },
    Failed(Errno),
}

pub(crate) struct StripeTask {
    reader: ServerId,
    tag: u64,
    request: StripeRequest,
    deadline: MonotonicTime,
}

pub(crate) fn get_stripe_locks(directory: InodeId, mode: LockMode) -> LockSet {
    [(get_inode_lock(directory), mode)].into()
}

impl Server {
    pub(crate) fn receive_stripe_request(
        &mut self,
        reader: ServerId,
        tag: u64,
        request: StripeRequest,
    ) {
        let timeout = match request.operation {
            StripeOperation::Probe => self.settings.prepare_timeout,
            StripeOperation::Freeze { timeout } => timeout.min(self.settings.request_timeout),
            StripeOperation::Collect { .. } => Duration::ZERO,
        };
        self.run_stripe_task(StripeTask {
            reader,
            tag,
            request,
            deadline: self.now.monotonic + timeout,
        });
    }

    pub(crate) fn run_stripe_task(&mut self, task: StripeTask) {
        let StripeRequest { directory, operation } = task.request;
        let is_freeze = matches!(operation, StripeOperation::Freeze { .. });
        if operation != StripeOperation::Probe {
            self.thaw_stripe(directory.inode);
        }
        let locks = get_stripe_locks(
            directory.inode,
            if is_freeze { LockMode::Shared } else { LockMode::Read },
        );
        if let Some(conflict) = self.locks.find_conflict(&locks, self.now.monotonic) {
            let deadline = task.deadline;
            if self.now.monotonic >= deadline {
                let server = self.find_stripe_blocker(directory.inode);
                return self.send_stripe_response(&task, StripeResponse::Busy { server });
            }
            return self.wait_for_lock(Task::Stripe(Box::new(task)), &conflict, deadline);
        }
        let version = match self.namespace.get_stripe(&directory) {
            Ok(stripe) => stripe.version,
            Err(ReadError::Errno(errno)) => {
                return self.send_stripe_response(&task, StripeResponse::Failed(errno));
            }
            Err(ReadError::Miss(key)) => {
                return self.wait_for_load(Task::Stripe(Box::new(task)), key);
            }
        };
        let pending_age = self.get_pending_age(directory.inode);
        let response = match operation {
            StripeOperation::Collect { version: expected_version, listing_count }
                if version == expected_version && pending_age.is_none() =>
            {
                StripeResponse::Contents(Box::new(self.collect_stripe(
                    &directory,
                    listing_count,
                    task.reader == self.id,
                )))
            }
            StripeOperation::Collect { .. } => {
                StripeResponse::Busy { server: self.find_stripe_blocker(directory.inode) }
            }
            _ => StripeResponse::Version {
                version,
                pending: pending_age.map(|age| (age, self.find_stripe_blocker(directory.inode))),
                typical_lock_time: self.typical_lock_time,
            },
        };
        if is_freeze {
            let holder = LockHolder {
                id: FREEZE_ID,
                priority: Timestamp(i64::MAX),
                since: self.now.monotonic,
            };
            self.locks.acquire_locks(&locks, holder);
            self.freezes.insert(
                directory.inode,
                self.tasks.suspend_task(Task::Thaw(directory.inode), task.deadline),
            );
        }
        self.send_stripe_response(&task, response);
    }

    /// Returns the age of the oldest prepared transaction on this server's stripe.
    pub(crate) fn get_pending_age(&self, directory: InodeId) -> Option<Duration> {
        let holder = self
            .locks
            .get_first_holder(get_inode_lock(directory))
            .filter(|holder| holder.id != FREEZE_ID)?;
        Some(self.now.monotonic - holder.since)
    }

    /// Returns an unreachable participant of the stripe's oldest transaction, or else this server.
    fn find_stripe_blocker(&mut self, directory: InodeId) -> ServerId {
        let holder = self.locks.get_first_holder(get_inode_lock(directory));
        holder.and_then(|holder| self.find_unreachable_participant(holder.id)).unwrap_or(self.id)
    }

    fn send_stripe_response(&mut self, task: &StripeTask, response: StripeResponse) {
        let release = match response {
            // A version is only ever compared, and one that a crash undid never returns.
            StripeResponse::Version { .. } | StripeResponse::Busy { .. } => Release::Now,
            _ => self.get_read_release(&get_stripe_locks(
                task.request.directory.inode,
                LockMode::Shared,
            )),
        };
        self.outbox.send_to_peers(
            task.reader,
            &PeerMessage::StripeResponse { tag: task.tag, response },
            release,
        );
    }

    /// Reads a stripe that the caller has just found in the cache.
    pub(crate) fn collect_stripe(
        &mut self,
        directory: &DirectoryHandle,
        listing_count: u32,
        has_attributes: bool,
    ) -> StripeContents {
        let stripe = self.namespace.get_stripe(directory).expect("the stripe was just read");
        let attributes = has_attributes.then(|| stripe.get_attributes());
        let mut contents = StripeContents {
            summary: stripe.get_summary(),
            attributes,
            entries: Vec::new(),
            listing: None,
        };
        match &stripe.inline_entries {
            _ if listing_count == 0 => {}
            Some(entries) => contents.entries = entries.clone(),
            None => {
                let (listing, permissions) = (
                    ListingId { directory: *directory, server: self.id, version: stripe.version },
                    stripe.permissions,
                );
                self.open_listing(&listing, permissions, listing_count);
                contents.listing = Some(listing);
            }
        }
        contents
    }

    pub(crate) fn thaw_stripe(&mut self, directory: InodeId) {
        if let Some(timer) = self.freezes.remove(&directory) {
            self.tasks.take_task(timer, |_| true);
            self.locks.release_locks(
                &get_stripe_locks(directory, LockMode::Shared),
                FREEZE_ID,
                &mut self.tasks.woken,
            );
        }
    }
}
