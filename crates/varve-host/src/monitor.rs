//! Extends the replicator's failure detection from servers to shards.
//!
//! Each heartbeat of a server is followed by the progress of the shards that it leads. From that and
//! from missing heartbeats of servers, the host tells its own shards which others are reachable.
//!
//! Two servers have three connections: one for heartbeats and the cluster map, one for commits, and one
//! for tables and copies. A server's event loop sends the heartbeats. They report the duration of its
//! log's syncs, and for each shard that it leads, its log position and whether it makes progress. From
//! these, each server tells its shards which others are reachable.
//!
//! These times, and those after which clients probe or resend, are proportional to the cluster file's
//! `lease_term_milliseconds`:
//!
//! | Time | Default |
//! |---|---|
//! | Between heartbeats | 100 ms |
//! | Unresponsive time after which a server gets no new directories | 250 ms |
//! | Unresponsive time after which a server is down; a write after which a disk is hung | 500 ms |
//! | Without an iteration, after which a shard is stuck | 600 ms |
//! | Lag after which a leader gives up one of several followers | 800 ms |
//! | A client's lease, and a leader's. Others wait 10% longer | 1 s |
//! | Unresponsive time after which a leader gives up its last follower | 1.2 s |
//! | Without TCP acknowledgements, after which a peer's connection is closed | 3 s |

use serde::{Deserialize, Serialize};
use varve_core::{Reachability, ShardReport};
use varve_proto::{LeaderEpoch, MetadataServerId, MonotonicTime, ShardId};
use varve_replica::ServerLoad;

use crate::context::Context;
use crate::led_shards::LedShards;
use crate::peer_router::PeerRouter;
use crate::shard::Input;
use crate::shard_logs::to_group;
use crate::{HostMessage, Leadership};

/// A shard that has run no iteration for this many heartbeats counts as down. Heartbeats are
/// counted instead of time, so that a pause of the whole server blames no shard.
const STUCK_HEARTBEAT_COUNT: u32 = 6;
/// After this many, it is handed to another server.
const RESIGNATION_HEARTBEAT_COUNT: u32 = 11;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ShardProgress {
    shard: ShardId,
    epoch: LeaderEpoch,
    /// `None` until it serves.
    report: Option<ShardReport>,
    is_stuck: bool,
    /// Its leader lease ended some time ago, so it sends nothing.
    has_lost_lease: bool,
}

#[derive(Default)]
pub(crate) struct ShardMonitor {
    /// The replicator's values at the last check.
    heartbeat_time: MonotonicTime,
    next_tick_time: MonotonicTime,
    /// The last check was so late that it left the reachability as it was.
    was_late: bool,
    /// Since the last check.
    pub(crate) load: ServerLoad,
}

impl ShardMonitor {
    /// Does nothing unless the replicator has had a tick since the last call.
    pub(crate) fn check_shards(
        &mut self,
        peers: &PeerRouter,
        shards: &mut LedShards,
        context: &mut Context,
    ) {
        let replicator = &context.logs.replicator;
        if self.next_tick_time == replicator.get_next_deadline() {
            return;
        }
        let failure_timeout = context.config.settings.replication.failure_timeout;
        let has_resumed = !self.was_late
            && self.next_tick_time != MonotonicTime::default()
            && context.now - self.next_tick_time >= failure_timeout / 2;
        (self.next_tick_time, self.was_late) = (replicator.get_next_deadline(), has_resumed);
        let reports = shards.0.values().filter_map(|led| led.report);
        self.load.request_rate = reports.map(|report| report.get_request_rate()).sum();
        context.logs.replicator.record_load(std::mem::take(&mut self.load));
        let replicator = &context.logs.replicator;
        if self.heartbeat_time != replicator.get_heartbeat_time() {
            self.heartbeat_time = replicator.get_heartbeat_time();
            send_progress(shards, context);
        }
        // After a pause of this server, the heartbeats of its peers may still be unread.
        if has_resumed {
            return;
        }
        let reachability = compute_reachability(peers, context);
        for (_, led) in shards.iterate_running() {
            // A shard forgets that a peer is unresponsive when a frame arrives from it.
            if led.reachability != reachability || !reachability.unresponsive.is_empty() {
                led.reachability = reachability;
                led.input.push_message(Input::SetReachability(Box::new(reachability)));
            }
        }
    }
}

fn send_progress(shards: &mut LedShards, context: &mut Context) {
    let failure_timeout = context.config.settings.replication.failure_timeout;
    let mut progress = Vec::new();
    for (&shard, led) in &mut shards.0 {
        led.missed_heartbeat_count =
            led.missed_heartbeat_count.saturating_add(led.is_running.into());
        if led.missed_heartbeat_count >= RESIGNATION_HEARTBEAT_COUNT {
            context.logs.replicator.resign_leadership(to_group(shard));
        }
        let lease_end = context.logs.get_lease(shard).output_end;
        progress.push(ShardProgress {
            shard,
            epoch: led.epoch,
            report: led.report.filter(|_| led.is_serving),
            is_stuck: led.missed_heartbeat_count >= STUCK_HEARTBEAT_COUNT,
            has_lost_lease: led.is_serving && context.now - lease_end >= failure_timeout,
        });
    }
    progress.iter().for_each(|progress| deliver_report(progress, shards));
    let message = HostMessage::Progress(progress);
    for index in 0..context.config.server_count {
        message.send_to(MetadataServerId(index as u8), &mut context.queues);
    }
}

pub(crate) fn handle_progress(
    sender: MetadataServerId,
    progress: &ShardProgress,
    peers: &mut PeerRouter,
    shards: &mut LedShards,
    context: &mut Context,
) {
    let ShardProgress { shard, epoch, is_stuck, has_lost_lease, .. } = *progress;
    if !is_stuck {
        context.logs.replicator.record_leader_progress(sender, to_group(shard), epoch);
    }
    if peers.set_stalled(Leadership { shard, epoch }, sender, is_stuck || has_lost_lease) {
        deliver_report(progress, shards);
    }
}

fn deliver_report(progress: &ShardProgress, shards: &mut LedShards) {
    let Some(report) = progress.report else { return };
    for (_, led) in shards.iterate_running().filter(|(shard, _)| *shard != progress.shard) {
        led.input.push_message(Input::PeerReport(progress.shard, report));
    }
}

/// A shard without a route needs no entry, because its links have ended.
fn compute_reachability(peers: &PeerRouter, context: &Context) -> Reachability {
    let replicator = &context.logs.replicator;
    let failure_timeout = context.config.settings.replication.failure_timeout;
    let has_replicas = replicator.get_map().replica_count > 1;
    let mut reachability = Reachability { has_replicas, ..Reachability::default() };
    for (shard, server, is_stalled) in peers.iterate_routes() {
        let unresponsive_period = replicator.get_unresponsive_time(server);
        if is_stalled || unresponsive_period >= failure_timeout {
            reachability.unresponsive.insert(shard);
        } else if unresponsive_period >= failure_timeout / 2 {
            reachability.suspect.insert(shard);
        }
    }
    reachability
}
