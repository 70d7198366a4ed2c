//! The shards that this server does not lead for a time, because they have failed on it.
//!
//! The cause may be in the shard's log or in a request, and then repeats on every leader. So a
//! failure marks no copy: it only passes the shard on, less and less often.
//!
//! With replicas, a panic in a shard, an inapplicable record or a conflicting outcome stops only that
//! shard's state machine, and marks no copy. The server logs `has failed`, and does not lead the shard
//! for 2 s, which doubles to 16 s if the failure repeats. The other replicas try meanwhile.
//! A request that keeps panicking is [refused](varve_core::Quarantine).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use varve_proto::{LeaderEpoch, MonotonicTime, ShardId};
use varve_replica::GroupId;

use crate::backoff::Backoff;
use crate::context::Context;
use crate::shard_logs::to_group;

/// A failed leader without a successor ships its log for this long before it stops. After a restart
/// of all members, no other can take over without that log.
const LOG_SHIPPING_TIME: Duration = Duration::from_millis(300);
const MIN_SUSPENSION: Duration = Duration::from_secs(2);
const MAX_SUSPENSION: Duration = Duration::from_secs(16);

#[derive(Default)]
struct Suspension {
    backoff: Backoff,
    /// When the replicator stops leading the shard.
    stop_time: Option<MonotonicTime>,
    /// The epoch in which the log proved to be old. Leading again cannot succeed before a recovery.
    outdated_epoch: Option<LeaderEpoch>,
}

#[derive(Default)]
pub(crate) struct Suspensions(BTreeMap<ShardId, Suspension>);

impl Suspensions {
    /// Returns for how long `shard`, whose state machine the caller has stopped, is suspended.
    pub(crate) fn suspend_shard(&mut self, shard: ShardId, context: &mut Context) -> Duration {
        context.logs.replicator.resign_leadership(to_group(shard));
        let suspension = self.0.entry(shard).or_default();
        suspension.stop_time = Some(context.now + LOG_SHIPPING_TIME);
        suspension.backoff.record_failure(context.now, MIN_SUSPENSION, MAX_SUSPENSION)
    }

    pub(crate) fn mark_outdated(&mut self, shard: ShardId, context: &Context) {
        self.0.entry(shard).or_default().outdated_epoch =
            context.find_entry(shard).map(|it| it.epoch);
    }

    pub(crate) fn list_outdated_groups(&self, context: &Context) -> BTreeSet<GroupId> {
        let outdated = self.0.iter().filter(|&(&shard, suspension)| {
            suspension.outdated_epoch >= context.find_entry(shard).map(|it| it.recovery_epoch)
        });
        outdated.map(|(&shard, _)| to_group(shard)).collect()
    }

    /// A new store may remove the cause of the failure.
    pub(crate) fn end_suspension(&mut self, shard: ShardId, now: MonotonicTime) {
        if let Some(Suspension { backoff, outdated_epoch, .. }) = self.0.get_mut(&shard) {
            *outdated_epoch = None;
            backoff.retry_time = backoff.retry_time.min(now);
        }
    }

    pub(crate) fn stop_failed_leaders(&mut self, context: &mut Context) {
        for (&shard, suspension) in &mut self.0 {
            if suspension.stop_time.take_if(|time| context.now >= *time).is_some() {
                context.logs.replicator.stop_leading(to_group(shard));
            }
        }
    }

    pub(crate) fn list_groups(&self, now: MonotonicTime) -> BTreeSet<GroupId> {
        let is_active = |it: &Suspension| it.stop_time.is_some() || now < it.backoff.retry_time;
        self.0.iter().filter(|(_, it)| is_active(it)).map(|(&shard, _)| to_group(shard)).collect()
    }
}
