//! Admission: which changes a coordinator starts, and where the others wait.
//!
//! A change is *running* from its append to its commit point. The shard limits its running changes,
//! so that overload forms a queue here, where a change holds no lock and starts no timer. Changes
//! that wait for a slow participant count against that participant's own limit instead, so they
//! cannot keep other changes out. `journal/admission.md` has the measurements.
//!
//! | A change waits for | It counts against |
//! |---|---|
//! | Votes or the log | The shard's limit |
//! | The vote of a participant that takes over three fifths of that, while most are not | That participant's limit: a quarter of the shard's, or of the clients in its queue |
//! | A lock, a revocation or the store | No limit |
//! | An unreachable participant | No limit. With replicas, it waits up to 2 s for the failover. Then it is refused as retryable |

mod limit;

use std::collections::VecDeque;
use std::time::Duration;

use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{LogPosition, MonotonicTime, Refusal, ShardId, ShardSet};
use varve_txn::coverage::record_mark;

use self::limit::AdaptiveLimit;
use crate::ConnectionId;
use crate::context::Context;
use crate::coordinator::ChangeTask;
use crate::fair_queue::FairQueue;

/// Period of the check for slow participants.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Every coordinator has a limit for a slow participant, so each is this much lower than its own.
const PARTICIPANT_LIMIT_DIVISOR: usize = 4;
/// A client that floods the queue raises the limit only as much as this many changes do.
const MAX_COUNTED_CHANGES_PER_CLIENT: usize = 16;
/// The count of votes over which a participant's latency is averaged.
const VOTE_WINDOW: u32 = 8;

/// Bounds on the work of one shard. They affect speed, never correctness.
#[derive(Debug, Clone)]
pub struct AdmissionSettings {
    /// The limit on running changes at a start.
    pub initial_limit: usize,
    pub min_limit: usize,
    /// The limit shrinks when the median commit latency exceeds this and twice its unloaded value.
    pub target_latency: Duration,
    /// Memory of the queued changes, and of the queued queries, beyond which some are refused.
    pub queue_bytes: usize,
    /// Changes that one iteration starts at most, and likewise queries. Each class thus has its
    /// share, and neither delays peers and confirmations for long.
    pub iteration_request_count: usize,
}

impl Default for AdmissionSettings {
    fn default() -> Self {
        Self {
            initial_limit: 256,
            min_limit: 64,
            target_latency: Duration::from_millis(250),
            queue_bytes: 64 << 20,
            iteration_request_count: 2048,
        }
    }
}

#[derive(Default)]
struct Participant {
    /// Running changes that lack its vote.
    awaited_vote_count: usize,
    /// When it last voted, or began to owe a vote.
    progress_time: MonotonicTime,
    mean_vote_latency: Duration,
    queue: FairQueue<Box<ChangeTask>>,
}

impl Participant {
    fn is_full(&self, shard_limit: &AdaptiveLimit) -> bool {
        let limit = shard_limit.get_value().div_ceil(PARTICIPANT_LIMIT_DIVISOR);
        self.awaited_vote_count
            >= limit.max(self.queue.get_client_count() / PARTICIPANT_LIMIT_DIVISOR)
    }

    fn get_unresponsive_time(&self, now: MonotonicTime) -> Duration {
        if self.awaited_vote_count == 0 { Duration::ZERO } else { now - self.progress_time }
    }
}

/// What becomes of a change that leaves its queue.
pub(crate) enum Verdict {
    Start,
    /// This participant has not answered for too long.
    Refuse(ShardId),
}

pub(crate) struct Admission {
    settings: AdmissionSettings,
    limit: AdaptiveLimit,
    /// Running changes that lack a vote.
    transaction_count: usize,
    /// The end position and the start time of each other running change.
    local_commits: VecDeque<(LogPosition, MonotonicTime)>,
    queue: FairQueue<Box<ChangeTask>>,
    /// By shard index.
    participants: Vec<Participant>,
    /// The participants whose limits apply: those that are slow, are down or have a queue.
    limited_peers: ShardSet,
    next_check: MonotonicTime,
    /// What is left of `iteration_request_count`.
    start_budget: usize,
}

impl Admission {
    pub(crate) fn new(settings: AdmissionSettings) -> Self {
        let AdmissionSettings { initial_limit, min_limit, target_latency, .. } = settings;
        Self {
            limit: AdaptiveLimit::new(initial_limit, min_limit, target_latency),
            transaction_count: 0,
            local_commits: VecDeque::new(),
            queue: FairQueue::default(),
            participants: (0..MAX_SHARD_COUNT).map(|_| Participant::default()).collect(),
            limited_peers: ShardSet::EMPTY,
            next_check: MonotonicTime::default(),
            start_budget: settings.iteration_request_count,
            settings,
        }
    }

    pub(crate) fn start_iteration(&mut self, context: &Context) {
        self.start_budget = self.settings.iteration_request_count;
        if context.now.monotonic >= self.next_check {
            self.next_check = context.now.monotonic + CHECK_INTERVAL;
            self.update_limited_peers(context);
            let max_count = self.queue.get_client_count() * MAX_COUNTED_CHANGES_PER_CLIENT;
            self.limit.set_waiting_count(self.queue.len().min(max_count));
        }
    }

    fn update_limited_peers(&mut self, context: &Context) {
        // Below the target, so that a participant is exempt before it shrinks the shard's limit.
        let slow_latency = self.limit.get_target_latency() * 3 / 5;
        let reachable = context.membership.get_reachable();
        let is_slow = |peer: &ShardId| {
            let participant = &self.participants[peer.to_index()];
            let unresponsive_period = participant.get_unresponsive_time(context.now.monotonic);
            unresponsive_period.max(participant.mean_vote_latency) > slow_latency
        };
        let mut slow_peers: ShardSet = reachable.iter().filter(is_slow).collect();
        // The cause is then this shard, or the load on all.
        if slow_peers.len() * 2 > reachable.len() || context.outbox.get_log_latency() > slow_latency
        {
            slow_peers = ShardSet::EMPTY;
        }
        let is_awaited = |peer: &ShardId| self.participants[peer.to_index()].awaited_vote_count > 0;
        let unreachable = context.membership.get_all_shards() - reachable;
        slow_peers = slow_peers | unreachable.iter().filter(is_awaited).collect();
        let has_queue = |peer: &ShardId| !self.participants[peer.to_index()].queue.is_empty();
        self.limited_peers = slow_peers | self.limited_peers.iter().filter(has_queue).collect();
    }

    fn iterate_limited(&self) -> impl Iterator<Item = &Participant> {
        self.limited_peers.iter().map(|peer| &self.participants[peer.to_index()])
    }

    /// Returns the count of running changes that the shard's limit applies to.
    #[inline]
    fn get_usage(&self) -> usize {
        let exempt_count = self.iterate_limited().map(|peer| peer.awaited_vote_count).sum();
        self.transaction_count.saturating_sub(exempt_count) + self.local_commits.len()
    }

    #[inline]
    fn has_capacity(&self) -> bool {
        self.start_budget > 0 && self.get_usage() < self.get_limit()
    }

    /// Returns whether a new change starts without queueing.
    #[inline]
    pub(crate) fn try_admit(&mut self) -> bool {
        let is_admitted = self.queue.is_empty() && self.has_capacity();
        self.start_budget -= usize::from(is_admitted);
        is_admitted
    }

    /// Returns whether a change that has waited for a lock, a revocation or the store continues
    /// without queueing again. It has priority, but many such changes may resume together.
    pub(crate) fn may_resume(&self) -> bool {
        self.get_usage() < self.get_limit() * 2
    }

    /// Checks the queue for `peer` or, without one, the shard's own queue.
    pub(crate) fn check_capacity(
        &self,
        peer: Option<ShardId>,
        connection: ConnectionId,
        now: MonotonicTime,
    ) -> Result<(), Refusal> {
        let queue = peer.map_or(&self.queue, |peer| &self.participants[peer.to_index()].queue);
        queue.check_capacity(connection, self.settings.queue_bytes, now)
    }

    pub(crate) fn enqueue_new(&mut self, task: Box<ChangeTask>, now: MonotonicTime) {
        record_mark("change_queued");
        let ChangeTask { connection, byte_count, .. } = *task;
        self.queue.push_back(connection, task, byte_count, now);
    }

    pub(crate) fn enqueue_resumed(&mut self, mut task: Box<ChangeTask>, now: MonotonicTime) {
        let ChangeTask { connection, byte_count, .. } = *task;
        task.queue_time = now;
        self.queue.push_front(connection, task, byte_count, now);
    }

    /// Returns one of `voters` for which `task` must wait.
    #[inline]
    pub(crate) fn find_full_participant(
        &self,
        task: &ChangeTask,
        voters: ShardSet,
    ) -> Option<ShardId> {
        (voters & self.limited_peers).iter().find(|peer| {
            let participant = &self.participants[peer.to_index()];
            match task.awaited_participant {
                Some(awaited) => awaited == *peer && participant.is_full(&self.limit),
                None => participant.is_full(&self.limit) || !participant.queue.is_empty(),
            }
        })
    }

    pub(crate) fn enqueue_for_participant(
        &mut self,
        peer: ShardId,
        mut task: Box<ChangeTask>,
        now: MonotonicTime,
    ) {
        record_mark("change_queued_for_participant");
        self.limited_peers.insert(peer);
        let ChangeTask { connection, byte_count, .. } = *task;
        task.queue_time = now;
        let queue = &mut self.participants[peer.to_index()].queue;
        match task.awaited_participant.replace(peer) {
            Some(_) => queue.push_front(connection, task, byte_count, now),
            None => queue.push_back(connection, task, byte_count, now),
        }
    }

    /// Returns a participant whose queue can advance.
    fn find_due_participant(&self, context: &Context) -> Option<(ShardId, Verdict)> {
        let now = context.now.monotonic;
        self.limited_peers.iter().find_map(|peer| {
            let participant = &self.participants[peer.to_index()];
            if participant.queue.is_empty() {
                None
            } else if !context.membership.is_reachable(peer) {
                let is_overdue = now >= context.membership.get_failover_deadline(peer);
                is_overdue.then_some((peer, Verdict::Refuse(peer)))
            } else if participant.get_unresponsive_time(now) >= context.settings.request_timeout {
                Some((peer, Verdict::Refuse(peer)))
            } else {
                (!participant.is_full(&self.limit)).then_some((peer, Verdict::Start))
            }
        })
    }

    /// Returns the next change whose wait is over. The wait does not count toward its deadline.
    pub(crate) fn pop_change(&mut self, context: &Context) -> Option<(Box<ChangeTask>, Verdict)> {
        let now = context.now.monotonic;
        let (queue, verdict) = match self.find_due_participant(context) {
            _ if self.start_budget == 0 => return None,
            Some((peer, verdict)) => (&mut self.participants[peer.to_index()].queue, verdict),
            None if self.has_capacity() => (&mut self.queue, Verdict::Start),
            None => return None,
        };
        let mut task = queue.pop_front(now)?;
        self.start_budget -= 1;
        task.deadline = task.deadline + (now - task.queue_time);
        Some((task, verdict))
    }

    /// Returns when an iteration may find work for [`Self::pop_change`] without further input.
    pub(crate) fn get_next_deadline(&self, context: &Context) -> MonotonicTime {
        if !self.queue.is_empty() && self.get_usage() < self.get_limit()
            || self.find_due_participant(context).is_some()
        {
            MonotonicTime::default()
        } else if self.get_queued_count() > 0 {
            self.next_check
        } else {
            MonotonicTime::NEVER
        }
    }

    /// Reports a change without other participants, whose record ends at `position`.
    #[inline]
    pub(crate) fn add_local_commit(&mut self, position: LogPosition, now: MonotonicTime) {
        self.local_commits.push_back((position, now));
        self.limit.record_usage(self.get_usage());
    }

    pub(crate) fn handle_log_durable(&mut self, durable: LogPosition, now: MonotonicTime) {
        while let Some((_, start_time)) =
            self.local_commits.pop_front_if(|(position, _)| *position <= durable)
        {
            self.limit.record_completion(start_time, now);
        }
    }

    #[inline]
    pub(crate) fn add_transaction(&mut self, voters: ShardSet, now: MonotonicTime) {
        self.transaction_count += 1;
        for peer in voters.iter() {
            let participant = &mut self.participants[peer.to_index()];
            if participant.awaited_vote_count == 0 {
                participant.progress_time = now;
            }
            participant.awaited_vote_count += 1;
        }
        self.limit.record_usage(self.get_usage());
    }

    /// Removes `peer` from `missing_voters`, a subset of the transaction's `voters`.
    #[inline]
    pub(crate) fn record_vote(
        &mut self,
        peer: ShardId,
        voters: ShardSet,
        missing_voters: &mut ShardSet,
        start_time: MonotonicTime,
        now: MonotonicTime,
    ) {
        if !missing_voters.contains(peer) {
            return;
        }
        missing_voters.remove(peer);
        let participant = &mut self.participants[peer.to_index()];
        participant.awaited_vote_count -= 1;
        participant.progress_time = now;
        participant.mean_vote_latency =
            (participant.mean_vote_latency * (VOTE_WINDOW - 1) + (now - start_time)) / VOTE_WINDOW;
        if missing_voters.is_empty() {
            self.transaction_count -= 1;
            if (voters & self.limited_peers).is_empty() {
                self.limit.record_completion(start_time, now);
            }
        }
    }

    /// Reports the outcome of a transaction, which may come without the votes of `missing_voters`.
    #[inline]
    pub(crate) fn record_outcome(&mut self, missing_voters: ShardSet) {
        self.transaction_count -= usize::from(!missing_voters.is_empty());
        for peer in missing_voters.iter() {
            self.participants[peer.to_index()].awaited_vote_count -= 1;
        }
    }

    #[inline]
    pub(crate) fn get_limit(&self) -> usize {
        self.limit.get_value()
    }

    pub(crate) fn get_commit_latency(&self) -> Duration {
        self.limit.get_median_latency()
    }

    pub(crate) fn get_queued_count(&self) -> usize {
        self.queue.len() + self.iterate_limited().map(|peer| peer.queue.len()).sum::<usize>()
    }

    /// Returns how long the only change of a client may wait before it starts.
    pub(crate) fn get_queue_delay(&self, now: MonotonicTime) -> Duration {
        let delays = self.iterate_limited().map(|peer| peer.queue.get_delay(now));
        delays.fold(self.queue.get_delay(now), Duration::max)
    }
}
