//! One stripe's part in a read of a whole directory. See `directory_read` for the rounds.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use varve_namespace::{ReadError, get_inode_lock};
use varve_proto::{
    Acl, ClientId, DirectoryEntry, DirectoryHandle, Errno, InodeId, LeaseScope, ListingId,
    MonotonicTime, ShardId, StripeHeader, Timestamp, TransactionId,
};
use varve_txn::{LockHolder, LockMode, LockSet, SendPolicy, WaiterId};

use crate::PeerMessage;
use crate::context::Context;
use crate::lease::GrantBuilder;
use crate::listing::Listings;
use crate::task::Task;

/// The holder of a freeze. No transaction has sequence number 0.
const FREEZE_ID: TransactionId = TransactionId { coordinator: ShardId(0), sequence: 0 };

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
    pub header: StripeHeader,
    /// For a listing: the entries of an inline stripe, or the snapshot of another.
    pub entries: Vec<DirectoryEntry>,
    pub listing: Option<ListingId>,
    pub acl: Option<Acl>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StripeResponse {
    Version {
        version: u64,
        /// The age of the oldest pending transaction, and the shard that it waits for.
        pending: Option<(Duration, ShardId)>,
        typical_lock_time: Duration,
    },
    Contents(Box<StripeContents>),
    /// The stripe has changed or is locked, because of `shard`.
    Busy {
        shard: ShardId,
    },
    Failed(Errno),
}

pub(crate) struct StripeTask {
    reader: ShardId,
    tag: u64,
    request: StripeRequest,
    deadline: MonotonicTime,
}

pub(crate) fn get_stripe_locks(directory: InodeId, mode: LockMode) -> LockSet {
    [(get_inode_lock(directory), mode)].into()
}

#[derive(Default)]
pub(crate) struct StripeReads {
    /// The frozen stripes, each with the timer that thaws it.
    freezes: FxHashMap<InodeId, WaiterId>,
}

impl StripeReads {
    pub(crate) fn get_frozen_count(&self) -> usize {
        self.freezes.len()
    }

    pub(crate) fn receive_stripe_request(
        &mut self,
        context: &mut Context,
        listings: &mut Listings,
        reader: ShardId,
        tag: u64,
        request: StripeRequest,
    ) {
        let timeout = match request.operation {
            StripeOperation::Probe => context.settings.prepare_timeout,
            StripeOperation::Freeze { timeout } => {
                timeout.min(context.settings.request_timeout * 5)
            }
            StripeOperation::Collect { .. } => Duration::ZERO,
        };
        self.run_stripe_task(
            context,
            listings,
            StripeTask { reader, tag, request, deadline: context.now.monotonic + timeout },
        );
    }

    pub(crate) fn run_stripe_task(
        &mut self,
        context: &mut Context,
        listings: &mut Listings,
        task: StripeTask,
    ) {
        let StripeRequest { directory, operation } = task.request;
        let is_freeze = matches!(operation, StripeOperation::Freeze { .. });
        if operation != StripeOperation::Probe {
            self.thaw_stripe(context, directory.inode);
        }
        let locks = get_stripe_locks(
            directory.inode,
            if is_freeze { LockMode::Shared } else { LockMode::Read },
        );
        if let Some(conflict) = context.database.locks.find_conflict(&locks, context.now.monotonic)
        {
            let deadline = task.deadline;
            if context.now.monotonic >= deadline {
                let shard = find_stripe_blocker(context, directory.inode);
                return send_stripe_response(context, &task, StripeResponse::Busy { shard });
            }
            if is_freeze && conflict.held_mode == LockMode::Commute {
                // The usual reservation ends early if the holders are slow, and those can overlap.
                context.database.locks.reserve_key(conflict.key, deadline);
            }
            return context.wait_for_lock(Task::Stripe(Box::new(task)), &conflict, deadline);
        }
        let version = match context.database.namespace.get_stripe(&directory) {
            Ok(stripe) => stripe.version,
            Err(ReadError::Errno(errno)) => {
                return send_stripe_response(context, &task, StripeResponse::Failed(errno));
            }
            Err(ReadError::Miss(key)) => {
                return context.wait_for_load(Task::Stripe(Box::new(task)), key);
            }
        };
        let pending_age = get_pending_age(context, directory.inode);
        let response = match operation {
            StripeOperation::Collect { version: expected_version, listing_count }
                if version == expected_version && pending_age.is_none() =>
            {
                StripeResponse::Contents(Box::new(collect_stripe(
                    context,
                    listings,
                    &directory,
                    listing_count,
                )))
            }
            StripeOperation::Collect { .. } => {
                StripeResponse::Busy { shard: find_stripe_blocker(context, directory.inode) }
            }
            _ => StripeResponse::Version {
                version,
                pending: pending_age
                    .map(|age| (age, find_stripe_blocker(context, directory.inode))),
                typical_lock_time: context.database.get_median_lock_time(),
            },
        };
        if is_freeze {
            let holder = LockHolder {
                id: FREEZE_ID,
                priority: Timestamp(i64::MAX),
                since: context.now.monotonic,
            };
            context.database.locks.acquire_locks(&locks, holder);
            self.freezes.insert(
                directory.inode,
                context.tasks.suspend_task(Task::Thaw(directory.inode), task.deadline),
            );
        }
        send_stripe_response(context, &task, response);
    }

    pub(crate) fn thaw_stripe(&mut self, context: &mut Context, directory: InodeId) {
        if let Some(timer) = self.freezes.remove(&directory) {
            context.tasks.take_task(timer, |_| true);
            context.database.locks.release_locks(
                &get_stripe_locks(directory, LockMode::Shared),
                FREEZE_ID,
                &mut context.tasks.woken,
            );
        }
    }
}

/// Returns the age of the oldest prepared transaction on this shard's stripe.
pub(crate) fn get_pending_age(context: &Context, directory: InodeId) -> Option<Duration> {
    let holder = context
        .database
        .locks
        .get_first_holder(get_inode_lock(directory))
        .filter(|holder| holder.id != FREEZE_ID)?;
    Some(context.now.monotonic - holder.since)
}

/// Returns an unreachable participant of the stripe's oldest transaction, or else this shard.
fn find_stripe_blocker(context: &mut Context, directory: InodeId) -> ShardId {
    let holder = context.database.locks.get_first_holder(get_inode_lock(directory));
    holder.and_then(|holder| context.find_unreachable_participant(holder.id)).unwrap_or(context.id)
}

pub(crate) fn send_stripe_response(
    context: &mut Context,
    task: &StripeTask,
    response: StripeResponse,
) {
    let policy = match response {
        // The reader only compares versions, and a version that a crash undoes never recurs.
        StripeResponse::Version { .. } | StripeResponse::Busy { .. } => SendPolicy::Immediate,
        _ => context
            .get_read_policy(&get_stripe_locks(task.request.directory.inode, LockMode::Shared)),
    };
    context.outbox.send_to_peers(
        task.reader,
        &PeerMessage::StripeResponse { tag: task.tag, response },
        policy,
    );
}

/// Reads a stripe that the caller has just found in the cache.
pub(crate) fn collect_stripe(
    context: &mut Context,
    listings: &mut Listings,
    directory: &DirectoryHandle,
    listing_count: u32,
) -> StripeContents {
    let stripe =
        context.database.namespace.get_stripe(directory).expect("the stripe was just read");

    let acl = stripe.get_acls().access.clone();
    let mut contents =
        StripeContents { header: stripe.get_header(), entries: Vec::new(), listing: None, acl };
    match &stripe.inline_entries {
        _ if listing_count == 0 => {}
        Some(entries) => contents.entries = entries.clone(),
        None => {
            let listing =
                ListingId { directory: *directory, shard: context.id, version: stripe.version };
            let control = stripe.get_access_control();
            listings.open_listing(context, &listing, control, listing_count);
            contents.listing = Some(listing);
        }
    }
    contents
}

/// Handles `PeerMessage::GrantStripe`.
pub(crate) fn grant_stripe(
    context: &mut Context,
    directory: &DirectoryHandle,
    clients: &[ClientId],
) {
    for &client in clients {
        if let Some(mut builder) = GrantBuilder::for_client(context, client, LeaseScope::All) {
            builder.add_current_stripe(directory);
            builder.send_without_reply();
        }
    }
}
