//! Reads of all stripes of a directory at one instant, on the directory's owner shard.
//!
//! One round gets each stripe's version, and the next collects each stripe if it still has that
//! version and no pending transaction. Then all stripes held their contents between the rounds.
//! That alone makes a read correct. On a busy directory the first round also freezes the stripes,
//! so that the second succeeds; a freeze that lapses early costs only another attempt.
//!
//! A freeze lasts at most 20 ms or four times the usual commit time. Waiting readers share one, and
//! writers then get twelve times its duration, so that readers cannot starve them.
//!
//! That is too short for a *slow* stripe, which answers slowly or has an old pending transaction. The
//! readers first wait for that to end. Then the slow stripes are frozen for as long as they need, and
//! the others only afterwards, so that a slow stripe delays no writer of another. If that fails too,
//! the next attempt treats all stripes as slow.

use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{
    ACCESS_READ, AccessControl, DirectoryHandle, Errno, InodeId, Listing, MonotonicTime, Query,
    QueryOutput, ShardId, ShardSet, merge_stripes,
};
use varve_txn::coverage::record_mark;
use varve_txn::{LockMode, SendPolicy, SlowPeers, WaiterId};

use crate::PeerMessage;
use crate::context::Context;
use crate::listing::Listings;
use crate::message::ReadFailure;
use crate::query::QueryTask;
use crate::stripe_read::{
    StripeContents, StripeOperation, StripeRequest, StripeResponse, collect_stripe,
    get_pending_age, get_stripe_locks,
};
use crate::task::Task;

/// After a freeze, writers get this many times its duration before the next one.
const WRITER_TIME_FACTOR: u32 = 12;
/// After this many failed freezes, all stripes are treated as slow although no probe shows that.
const MAX_SHORT_FREEZE_COUNT: u32 = 2;
/// Slow stripes are frozen once a reader has waited for `request_timeout` divided by this.
const SLOW_FREEZE_DIVISOR: u32 = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    Probe,
    FreezeSlowStripes,
    Freeze,
    Collect { is_frozen: bool },
    Pause,
}

/// What the last probe has found.
#[derive(Default)]
struct FreezePlan {
    /// How long a stripe that is not slow may be frozen.
    timeout: Duration,
    slow_shards: ShardSet,
    /// The longest of the doubled round trips and the pending transactions' ages.
    max_delay: Duration,
    /// A pending transaction waits for an unreachable shard, so no freeze can succeed.
    is_blocked: bool,
}

/// The rounds that the concurrent readers of one directory share.
struct DirectoryRead {
    directory: DirectoryHandle,
    shards: ShardSet,
    phase: Phase,
    round_start: MonotonicTime,
    awaited: ShardSet,
    /// The responses of this round, with their senders and round-trip times.
    responses: Vec<(ShardId, Duration, StripeResponse)>,
    /// The readers that this `Collect` round serves. They arrived before it began.
    served_readers: Vec<QueryTask>,
    waiting_readers: Vec<QueryTask>,
    plan: FreezePlan,
    /// The responses of this attempt's `FreezeSlowStripes` round.
    slow_responses: Vec<(ShardId, Duration, StripeResponse)>,
    /// It is set for one attempt at a time, whose readers stay beyond their deadlines.
    treats_all_as_slow: bool,
    freeze_duration: Duration,
    failure_count: u32,
    blocker: ShardId,
}

impl QueryTask {
    fn is_listing(&self) -> bool {
        matches!(self.query, Query::OpenListing { .. })
    }

    pub(crate) fn check_directory_access(&self, control: &AccessControl) -> Result<(), Errno> {
        control.check_access(&self.caller, if self.is_listing() { ACCESS_READ } else { 0 })
    }
}

fn count_listings(readers: &[QueryTask]) -> u32 {
    readers.iter().filter(|reader| reader.is_listing()).count() as u32
}

fn find_median(durations: impl Iterator<Item = Duration>) -> Duration {
    let mut durations: Vec<_> = durations.collect();
    let index = (durations.len() - 1) / 2;
    *durations.select_nth_unstable(index).1
}

/// Returns the oldest pending transaction's age and the blocking shard, if there is one.
fn get_pending(response: &StripeResponse) -> Option<(Duration, ShardId)> {
    match response {
        StripeResponse::Version { pending, .. } => *pending,
        _ => None,
    }
}

impl DirectoryRead {
    /// Returns the shards that the current round asks.
    fn list_round_shards(&self) -> ShardSet {
        match self.phase {
            Phase::FreezeSlowStripes => self.plan.slow_shards,
            Phase::Freeze => self.shards - self.plan.slow_shards,
            _ => self.shards,
        }
    }

    /// Sets `plan` from the probe's responses. It uses medians, so that one slow shard never
    /// lengthens the freeze of the others.
    fn plan_freeze(&mut self, minimum: Duration) {
        let lock_time = find_median(self.responses.iter().map(|(_, _, response)| match response {
            StripeResponse::Version { typical_lock_time, .. } => *typical_lock_time,
            _ => Duration::ZERO,
        }));
        // The first response is this shard's own, whose round-trip time is zero.
        let remote_round_trips = self.responses.iter().skip(usize::from(self.responses.len() > 1));
        let timeout = minimum.max(
            lock_time
                .max(find_median(remote_round_trips.map(|response| response.1)))
                .saturating_mul(4),
        );
        self.plan = FreezePlan { timeout, ..FreezePlan::default() };
        for (shard, round_trip, response) in &self.responses {
            let (age, blocker) = get_pending(response).unwrap_or((Duration::ZERO, *shard));
            let delay = age.max(*round_trip * 2);
            if delay > timeout {
                self.plan.slow_shards.insert(*shard);
                self.plan.is_blocked |= blocker != *shard;
            }
            if delay > timeout.max(self.plan.max_delay) {
                self.blocker = blocker;
            }
            self.plan.max_delay = self.plan.max_delay.max(delay);
        }
        if self.treats_all_as_slow {
            self.plan.slow_shards = self.shards;
        }
    }
}

/// The reads in progress, at most one for each directory.
#[derive(Default)]
pub(crate) struct DirectoryReads {
    reads: FxHashMap<InodeId, DirectoryRead>,
    slow_peers: SlowPeers,
}

impl DirectoryReads {
    pub(crate) fn get_count(&self) -> usize {
        self.reads.len()
    }

    /// Answers a stat or a listing of `directory`, whose local stripe was just read.
    pub(crate) fn read_directory(
        &mut self,
        context: &mut Context,
        listings: &mut Listings,
        reader: QueryTask,
        directory: &DirectoryHandle,
    ) {
        let shards =
            if directory.inode == InodeId::ROOT { context.id.into() } else { directory.shards };
        if shards.len() == 1 && get_pending_age(context, directory.inode).is_none() {
            let contents =
                collect_stripe(context, listings, directory, u32::from(reader.is_listing()));
            let policy =
                context.get_read_policy(&get_stripe_locks(directory.inode, LockMode::Shared));
            return send_directory_replies(context, vec![reader], vec![contents], policy);
        }
        if let Some(read) = self.reads.get_mut(&directory.inode) {
            return read.waiting_readers.push(reader);
        }
        self.start_probe(
            context,
            DirectoryRead {
                directory: *directory,
                shards,
                phase: Phase::Probe,
                round_start: context.now.monotonic,
                awaited: ShardSet::EMPTY,
                responses: Vec::with_capacity(shards.len()),
                served_readers: Vec::new(),
                waiting_readers: vec![reader],
                plan: FreezePlan::default(),
                slow_responses: Vec::new(),
                treats_all_as_slow: false,
                freeze_duration: Duration::ZERO,
                failure_count: 0,
                blocker: context.id,
            },
        );
    }

    /// Starts an attempt for the readers that can still be served, or ends `read`.
    fn start_probe(&mut self, context: &mut Context, mut read: DirectoryRead) {
        let unreachable = (read.shards - context.membership.get_reachable()).get_first();
        let now = context.now.monotonic;
        let deadline = unreachable
            .map_or(MonotonicTime::NEVER, |peer| context.membership.get_failover_deadline(peer));
        // Their next request would start again with the attempt that has just failed.
        let keeps_readers = read.treats_all_as_slow && unreachable.is_none();
        let is_expired =
            |reader: &mut QueryTask| !keeps_readers && reader.deadline.min(deadline) <= now;
        for reader in read.waiting_readers.extract_if(.., is_expired) {
            let failure = ReadFailure::Unavailable(unreachable.unwrap_or(read.blocker));
            reader.origin.send_response(context, Err(failure), SendPolicy::Immediate);
        }
        if read.waiting_readers.is_empty() {
            return;
        }
        (read.slow_responses, read.freeze_duration) = Default::default();
        if let Some(peer) = unreachable {
            let tag = self.begin_round(context, read, Phase::Pause, deadline - now);
            context.tasks.add_failover_waiter(peer, WaiterId(tag));
        } else {
            self.start_uniform_round(context, read, Phase::Probe, StripeOperation::Probe);
        }
    }

    /// Returns the tag of the round, whose timer fires after `timeout`.
    fn begin_round(
        &mut self,
        context: &mut Context,
        mut read: DirectoryRead,
        phase: Phase,
        timeout: Duration,
    ) -> u64 {
        let directory = read.directory;
        read.phase = phase;
        read.round_start = context.now.monotonic;
        read.awaited = read.list_round_shards();
        read.responses.clear();
        self.reads.insert(directory.inode, read);
        context
            .tasks
            .suspend_task(Task::DirectoryRead(directory), context.now.monotonic + timeout)
            .0
    }

    fn get_round_timeout(&self, context: &Context, read: &DirectoryRead) -> Duration {
        let timeout = context.settings.request_timeout / 2;
        self.slow_peers.extend_timeout(timeout, read.shards, context.now.monotonic)
    }

    fn start_uniform_round(
        &mut self,
        context: &mut Context,
        read: DirectoryRead,
        phase: Phase,
        operation: StripeOperation,
    ) {
        let request = StripeRequest { directory: read.directory, operation };
        let mut timeout = self.get_round_timeout(context, &read);
        if let StripeOperation::Freeze { timeout: freeze_timeout } = operation {
            timeout = timeout.max(freeze_timeout.min(timeout * 2));
        }
        let tag = self.begin_round(context, read, phase, timeout);
        context.outbox.send_to_peers(
            self.reads[&request.directory.inode].awaited,
            &PeerMessage::StripeRequest { tag, request },
            SendPolicy::Immediate,
        );
    }

    fn start_collect(&mut self, context: &mut Context, mut read: DirectoryRead) {
        let (directory, mut responses) = (read.directory, std::mem::take(&mut read.responses));
        responses.append(&mut read.slow_responses);
        read.served_readers = std::mem::take(&mut read.waiting_readers);
        let listing_count = count_listings(&read.served_readers);
        let clients: Vec<_> = read
            .served_readers
            .iter()
            .filter_map(|reader| reader.origin.find_lease_client(context))
            .collect();
        let peers = read.shards - context.id.into();
        let phase = Phase::Collect { is_frozen: read.phase != Phase::Probe };
        let timeout = self.get_round_timeout(context, &read) * 2;
        let tag = self.begin_round(context, read, phase, timeout);
        for (shard, _, response) in responses {
            let StripeResponse::Version { version, .. } = response else {
                unreachable!("every stripe sent its version")
            };
            let request = StripeRequest {
                directory,
                operation: StripeOperation::Collect { version, listing_count },
            };
            context.outbox.send_to_peers(
                shard,
                &PeerMessage::StripeRequest { tag, request },
                SendPolicy::Immediate,
            );
        }
        if !clients.is_empty() {
            let message = PeerMessage::GrantStripe { directory, clients };
            context.outbox.send_to_peers(peers, &message, SendPolicy::Immediate);
        }
    }

    fn start_freeze(&mut self, context: &mut Context, mut read: DirectoryRead) {
        if read.plan.slow_shards.is_empty() {
            return self.start_short_freeze(context, read);
        }
        let deadline = read.waiting_readers.iter().map(|reader| reader.deadline).min();
        let wait_time = deadline
            .map_or(Duration::ZERO, |it| context.now.monotonic - context.compute_arrival_time(it));
        if read.plan.is_blocked
            || wait_time < context.settings.request_timeout / SLOW_FREEZE_DIVISOR
        {
            record_mark("freeze_avoided_for_slow_stripe");
            read.treats_all_as_slow = false;
            self.begin_round(context, read, Phase::Pause, context.settings.freeze_timeout);
            return;
        }
        record_mark("slow_stripes_frozen");
        // The freeze ends with the attempt. This timeout applies only after a further fault.
        let timeout = wait_time.max(read.plan.max_delay * 4).max(read.plan.timeout * 2);
        let timeout = timeout.min(self.get_round_timeout(context, &read) * 2);
        let operation = StripeOperation::Freeze { timeout };
        self.start_uniform_round(context, read, Phase::FreezeSlowStripes, operation);
    }

    fn start_short_freeze(&mut self, context: &mut Context, read: DirectoryRead) {
        record_mark("stripes_frozen");
        let timeout = read.plan.timeout;
        self.start_uniform_round(context, read, Phase::Freeze, StripeOperation::Freeze { timeout });
    }

    pub(crate) fn handle_stripe_response(
        &mut self,
        context: &mut Context,
        sender: ShardId,
        round: WaiterId,
        response: StripeResponse,
    ) {
        let (now, timeout) = (context.now.monotonic, context.settings.request_timeout / 2);
        let Some(&Task::DirectoryRead(directory)) = context.tasks.get_task(round) else {
            return self.slow_peers.record_late_response(sender, timeout, now);
        };
        let read =
            self.reads.get_mut(&directory.inode).expect("the directory of a round has a read");
        if !read.awaited.contains(sender) || read.phase == Phase::Pause {
            return;
        }
        if read.phase == Phase::Probe {
            self.slow_peers.record_response(sender, now - read.round_start, timeout, now);
        }
        read.awaited.remove(sender);
        read.responses.push((sender, now - read.round_start, response));
        if read.awaited.is_empty() {
            context.tasks.take_task(round, |_| true);
            self.end_round(context, directory);
        }
    }

    /// Ends the current round or pause, whether all responses have come or not.
    pub(crate) fn end_round(&mut self, context: &mut Context, directory: DirectoryHandle) {
        let mut read =
            self.reads.remove(&directory.inode).expect("the directory of a round has a read");
        let is_collect = matches!(read.phase, Phase::Collect { .. });
        let is_expected = |response: &StripeResponse| match response {
            StripeResponse::Version { .. } => !is_collect,
            StripeResponse::Contents(_) => is_collect,
            _ => false,
        };
        let failed = read.responses.iter().find(|(_, _, response)| !is_expected(response)).map(
            |(sender, _, response)| match response {
                StripeResponse::Busy { shard } => *shard,
                _ => *sender,
            },
        );
        if matches!(read.phase, Phase::FreezeSlowStripes | Phase::Freeze) {
            read.freeze_duration += context.now.monotonic - read.round_start;
        }
        match (read.phase, read.awaited.get_first().or(failed)) {
            (Phase::Pause, _) => self.start_probe(context, read),
            (_, Some(shard)) => self.handle_failed_round(context, read, shard),
            (Phase::Probe, None) => {
                read.plan_freeze(context.settings.freeze_timeout);
                if read.responses.iter().any(|(_, _, response)| get_pending(response).is_some()) {
                    self.start_freeze(context, read)
                } else {
                    self.start_collect(context, read)
                }
            }
            (Phase::FreezeSlowStripes, None) if read.plan.slow_shards != read.shards => {
                read.slow_responses = std::mem::take(&mut read.responses);
                self.start_short_freeze(context, read)
            }
            (Phase::FreezeSlowStripes | Phase::Freeze, None) => self.start_collect(context, read),
            (Phase::Collect { is_frozen }, None) => {
                let contents =
                    read.responses.drain(..).filter_map(|(_, _, response)| match response {
                        StripeResponse::Contents(contents) => Some(*contents),
                        _ => None,
                    });
                send_directory_replies(
                    context,
                    std::mem::take(&mut read.served_readers),
                    contents.collect(),
                    SendPolicy::Immediate,
                );
                (read.failure_count, read.treats_all_as_slow) = (0, false);
                if is_frozen {
                    self.pause_for_writers(context, read)
                } else {
                    self.start_probe(context, read)
                }
            }
        }
    }

    fn pause_for_writers(&mut self, context: &mut Context, read: DirectoryRead) {
        let duration = read.freeze_duration * (WRITER_TIME_FACTOR << read.failure_count.min(4));
        self.begin_round(
            context,
            read,
            Phase::Pause,
            duration.min(context.settings.request_timeout / 2),
        );
    }

    fn handle_failed_round(
        &mut self,
        context: &mut Context,
        mut read: DirectoryRead,
        shard: ShardId,
    ) {
        read.blocker = shard;
        let reader_count = count_listings(&read.served_readers);
        read.waiting_readers.append(&mut read.served_readers);
        for (shard, _, response) in &read.responses {
            match response {
                StripeResponse::Contents(contents) if let Some(listing) = contents.listing => {
                    context.outbox.send_to_peers(
                        *shard,
                        &PeerMessage::CloseListing { listing, reader_count },
                        SendPolicy::Immediate,
                    );
                }
                // Removal is permanent, so it holds for readers that arrived later, too.
                StripeResponse::Failed(errno) => {
                    for reader in read.waiting_readers.drain(..) {
                        reader.origin.send_response(
                            context,
                            Err(ReadFailure::Errno(*errno)),
                            SendPolicy::Immediate,
                        );
                    }
                }
                _ => {}
            }
        }
        if matches!(read.phase, Phase::FreezeSlowStripes | Phase::Freeze) {
            context.outbox.send_to_peers(
                read.shards,
                &PeerMessage::Thaw { directory: read.directory.inode },
                SendPolicy::Immediate,
            );
        }
        match read.phase {
            _ if read.waiting_readers.is_empty() => {}
            Phase::Collect { is_frozen: false } if read.awaited.is_empty() => {
                self.start_freeze(context, read)
            }
            Phase::FreezeSlowStripes | Phase::Freeze | Phase::Collect { is_frozen: true } => {
                record_mark("freeze_failed");
                read.failure_count += 1;
                let has_slow_stripe = !read.plan.slow_shards.is_empty();
                read.treats_all_as_slow = !read.treats_all_as_slow
                    && read.awaited.is_empty()
                    && (has_slow_stripe || read.failure_count >= MAX_SHORT_FREEZE_COUNT);
                self.pause_for_writers(context, read);
            }
            _ => {
                read.treats_all_as_slow = false;
                self.begin_round(context, read, Phase::Pause, context.settings.freeze_timeout);
            }
        }
    }
}

fn send_directory_replies(
    context: &mut Context,
    mut readers: Vec<QueryTask>,
    stripes: Vec<StripeContents>,
    policy: SendPolicy,
) {
    let headers: Vec<_> = stripes.iter().map(|stripe| stripe.header).collect();
    let attributes = merge_stripes(&headers);
    let control =
        AccessControl { permissions: attributes.permissions, acl: stripes[0].acl.clone() };
    let listings = stripes.iter().filter_map(|stripe| stripe.listing).collect();
    let mut entries: Vec<_> = stripes.into_iter().flat_map(|stripe| stripe.entries).collect();
    entries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
    let mut listing = Some(Box::new(Listing { attributes, entries, listings }));
    while let Some(reader) = readers.pop() {
        let reader_listing = if readers.is_empty() {
            listing.take()
        } else {
            listing.clone().filter(|_| reader.is_listing())
        };
        let output = match reader_listing {
            Some(listing) if reader.is_listing() => QueryOutput::Listing(listing),
            _ => QueryOutput::Attributes(attributes),
        };
        let result = reader.check_directory_access(&control).map(|()| output);
        reader.send_result(context, result.map_err(ReadFailure::Errno), policy);
    }
}
