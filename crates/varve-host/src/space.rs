//! Free space: what a shard may use, and the compaction that returns the space of removed files.
//!
//! A shard refuses growth with `ENOSPC` while any server with an in-sync copy has less than the reserve
//! of 512 MiB on either of its volumes. Removals, reads and failovers use the reserve. A full server
//! gets no new copy, and compacts its stores, which frees the space of removed files.
//!
//! If something else fills a volume completely, the log continues in its existing segments, and
//! checkpoints wait for space. The server hands its shards over. As a follower, it accepts 1 MiB of
//! further log for each shard, and then leaves the in-sync set. A leader without a successor continues
//! until its segments are used up, and then its changes and votes wait. The server resumes by itself
//! when space is freed. It can also restart on a full volume, for which it keeps 4 MiB in
//! `store/reserved-space`. It restores what a restart uses of this file as soon as space is free.
//!
//! On a full ZFS volume, where overwriting a segment needs space, the server exits instead. It loses
//! nothing, and serves again after a restart with free space.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::{LogPosition, MonotonicTime, ShardId};

use crate::context::Context;
use crate::shard_logs::to_group;
use crate::{Job, StoreId};

const MIN_COMPACTION_PAUSE: Duration = Duration::from_secs(2);
/// The pause after a compaction is at least this multiple of its duration.
const COMPACTION_PAUSE_FACTOR: u32 = 4;

/// Returns the free and total bytes of the fullest disk that each change of `shard` must reach.
///
/// A replica that has left the set because it is full counts too, until another server replaces it.
/// Otherwise the shard would grow again with a copy less.
pub(crate) fn measure_shard_space(shard: ShardId, context: &Context) -> Option<(u64, u64)> {
    let reports = context.logs.replicator.get_storage_reports();
    let targets = context.find_entry(shard).into_iter().flat_map(|entry| &entry.targets);
    let stalled_targets = targets.copied().filter(|&it| reports.is_stalled(it, to_group(shard)));
    let servers = context.iterate_members(shard).chain(stalled_targets);
    let spaces = servers.filter_map(|server| reports.find_report(server)?.disk_space);
    spaces.chain(context.conditions.disk_space).min()
}

/// Lets the archived log take half of the space beyond twice the reserve, so that it shrinks well
/// before the disk counts as full.
pub(crate) fn limit_archived_log(context: &mut Context) {
    let (free_bytes, _) = context.conditions.disk_space.unwrap_or_default();
    let spare_bytes = (free_bytes.saturating_add(context.logs.replicator.count_archived_bytes()))
        .saturating_sub(context.config.shard_settings.reserve_bytes.saturating_mul(2));
    let max_bytes = context.config.settings.archived_bytes.min(spare_bytes / 2);
    let max_bytes = if context.is_disk_full() { 0 } else { max_bytes };
    context.logs.replicator.set_max_archived_bytes(max_bytes);
}

/// Compacts the stores while the disk is below its reserve. Removals write too few bytes to start
/// a compaction of the tables that hold the removed keys, so the disk would stay full.
#[derive(Default)]
pub(crate) struct SpaceReclaimer {
    /// For each shard, the start of its latest compaction and the checkpoint that this covered.
    compactions: BTreeMap<ShardId, (MonotonicTime, LogPosition)>,
    /// Of the compaction in progress.
    start_time: Option<MonotonicTime>,
    next_time: MonotonicTime,
}

impl SpaceReclaimer {
    /// `stores` are those without known damage, with the positions of their checkpoints.
    pub(crate) fn start_due_compaction(
        &mut self,
        stores: impl Iterator<Item = (StoreId, LogPosition)>,
        context: &mut Context,
    ) {
        let has_room = context.is_disk_full() && !context.is_disk_exhausted();
        if !has_room || self.start_time.is_some() || context.now < self.next_time {
            return;
        }
        let find_compaction = |store: StoreId| self.compactions.get(&store.shard).copied();
        let changed_stores = stores.filter(|&(store, position)| {
            find_compaction(store).is_none_or(|(_, compacted)| compacted != position)
        });
        if let Some((store, position)) = changed_stores.min_by_key(|it| find_compaction(it.0)) {
            self.compactions.insert(store.shard, (context.now, position));
            self.start_time = Some(context.now);
            context.jobs.push_back(Job::CompactStore(store));
        }
    }

    pub(crate) fn finish_compaction(&mut self, now: MonotonicTime) {
        let duration = now - self.start_time.take().expect("a compaction is in progress");
        self.next_time = now + MIN_COMPACTION_PAUSE.max(duration * COMPACTION_PAUSE_FACTOR);
    }
}
