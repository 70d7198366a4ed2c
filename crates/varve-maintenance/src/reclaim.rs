//! The work that a shard queues: deleting objects, confirming epochs, and ending the
//! write-sharing of idle files.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use varve_client::data_engine::DataEngine;
use varve_client::internal::{
    HolderWait, OwnerShard, confirm_epoch, delete_objects, fetch_settings, list_object_ids,
    stat_file,
};
use varve_client::{Client, Error};
use varve_proto::{CopyId, DataSettings, DataState, HoldClock, InodeId, QueueReason, ReclaimStep};

use crate::ShardAccess;

/// Queue entries that one pass holds in memory.
const MAX_PASS_ENTRY_COUNT: usize = 4 << 20;
/// Files that the shard handles in one call.
const BATCH_FILE_COUNT: usize = 256;
/// The usual time between the starts of two batches. A pass that would then last over half an open
/// lease term uses less, so that it keeps up with any rate of unlinks.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// How often a step is tried on a file that is locked, leased or not in memory.
const ATTEMPT_COUNT: u32 = 4;
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(5);

/// Works through the queue of `shard`, forever.
///
/// Each pass waits one open lease term between reading an entry and acting on it. That is what
/// protects a file that was opened just before its last unlink. A file whose work fails stays in
/// the queue for the next pass.
pub async fn run_reclaim_worker(
    client: &Client,
    shard: &impl ShardAccess,
) -> Result<Infallible, Error> {
    let service = client.get_data_service()?;
    let engine = &service.engine;
    let mut cursor = None;
    let mut remaining_files = Vec::new();
    let mut settings = DataSettings::default();
    loop {
        let mut entries = shard.scan_queue(cursor, MAX_PASS_ENTRY_COUNT).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the reclaim queue");
            Vec::new()
        });
        // Entries that wait for a dead server must not hide the ones after them.
        cursor = entries.get(MAX_PASS_ENTRY_COUNT - 1).map(|(inode, _)| *inode);
        tokio::select! {
            biased;
            () = wait_for_open_lease_term(engine, shard) => {}
            never = repeat_deletions(client, engine, std::mem::take(&mut remaining_files)) => match never {},
        }
        settings = fetch_settings(engine, &settings).await;
        let is_retained = shard.read_retention().await;
        entries.retain(|(_, reason)| match *reason {
            QueueReason::Retained { first_epoch, end_epoch, .. } => {
                is_retained.as_ref().is_ok_and(|is_retained| !is_retained(first_epoch..end_epoch))
            }
            reason => reason != QueueReason::RemovedCopy,
        });
        let batch_count = entries.len().div_ceil(BATCH_FILE_COUNT).max(1) as u32;
        let interval = BATCH_INTERVAL.min(service.get_open_lease_term() / 2 / batch_count);
        for entries in entries.chunks(BATCH_FILE_COUNT) {
            let select_inodes = |is_unlinked: bool| {
                let selected = entries.iter().filter(move |it| it.1.is_unlinked() == is_unlinked);
                Vec::from_iter(selected.map(|(inode, _)| *inode))
            };
            let owner_shards = select_inodes(false).into_iter().map(|inode| OwnerShard {
                client,
                engine: &service.engine,
                inode,
            });
            let may_be_linkable = |(_, reason): &&(InodeId, QueueReason)| {
                matches!(reason, QueueReason::Linkable | QueueReason::MissingCopy)
            };
            let linkable_inodes = entries.iter().filter(may_be_linkable).map(|it| it.0).collect();
            let (mut files, retained_inodes, ..) = futures::join!(
                reclaim_files(client, engine, shard, &settings, select_inodes(true)),
                join_all(Vec::from_iter(owner_shards.map(settle_writes))),
                apply_step(engine, shard, ReclaimStep::Abandon, linkable_inodes),
                engine.sleep(interval),
            );
            // Their snapshots may be gone, and the stored queue shows their new reason only later.
            let retained_inodes = retained_inodes.into_iter().flatten().collect();
            files.extend(reclaim_files(client, engine, shard, &settings, retained_inodes).await);
            remaining_files
                .extend(files.into_iter().take(BATCH_FILE_COUNT - remaining_files.len()));
        }
    }
}

/// Returns once clients have been able to renew at `shard` for one open lease term.
async fn wait_for_open_lease_term(engine: &DataEngine, shard: &impl ShardAccess) {
    let (mut waited_time, mut last_serving_time) = (Duration::ZERO, None);
    loop {
        let mut delay = Duration::ZERO;
        if let Ok(HoldClock { serving_time, term }) =
            shard.read_hold_clock(engine.get_config().holder).await
        {
            // A restart resets the serving time.
            let last_time = last_serving_time.replace(serving_time).unwrap_or(serving_time);
            waited_time += serving_time.saturating_sub(last_time);
            if waited_time >= term {
                return;
            }
            delay = term - waited_time;
        }
        engine.sleep(delay.max(BATCH_INTERVAL)).await;
    }
}

/// Repeats the deletion of the objects of closed `files`, which needs no shard. A data server that
/// has crashed during a deletion counts that object as damaged until then.
async fn repeat_deletions(
    client: &Client,
    engine: &DataEngine,
    mut files: Vec<(InodeId, Vec<CopyId>)>,
) -> Infallible {
    loop {
        engine.sleep(engine.get_driver().get_open_lease_term() / 2).await;
        let deleted_inodes = delete_objects(engine, &files, client.compute_deadline()).await;
        files.retain(|(inode, _)| !deleted_inodes.contains(inode));
    }
}

/// Returns the inode if only snapshots use it.
async fn settle_writes(owner_shard: OwnerShard<'_>) -> Option<InodeId> {
    let data = owner_shard.get_state().await.ok()?.data?;
    if data.lease.sharing.is_shared() {
        // A stat ends the sharing if the writes have stopped.
        stat_file(owner_shard, HolderWait::Skip).await.ok()?;
    } else if data.get_unconfirmed_truncations().next().is_some() {
        confirm_epoch(owner_shard, &data, owner_shard.client.compute_deadline()).await.ok()?;
    }
    data.is_retained().then_some(owner_shard.inode)
}

/// Returns the closed files that still have objects.
async fn reclaim_files(
    client: &Client,
    engine: &DataEngine,
    shard: &impl ShardAccess,
    settings: &DataSettings,
    inodes: Vec<InodeId>,
) -> Vec<(InodeId, Vec<CopyId>)> {
    let mut files = Vec::new();
    for (inode, data) in apply_step(engine, shard, ReclaimStep::Begin, inodes).await {
        let mut copies = list_object_ids(&data);
        copies.retain(|copy| !settings.is_removed(copy.server));
        files.push((inode, copies));
    }
    let deleted_inodes = delete_objects(engine, &files, client.compute_deadline()).await;
    files.retain(|(inode, _)| !deleted_inodes.contains(inode));
    apply_step(engine, shard, ReclaimStep::Finish, deleted_inodes).await;
    files
}

/// Returns the closed files.
async fn apply_step(
    engine: &DataEngine,
    shard: &impl ShardAccess,
    step: ReclaimStep,
    mut inodes: Vec<InodeId>,
) -> Vec<(InodeId, DataState)> {
    let mut closed_files = Vec::new();
    for attempt_index in 0..ATTEMPT_COUNT {
        if inodes.is_empty() {
            break;
        }
        engine.sleep(ATTEMPT_INTERVAL * attempt_index).await;
        let Ok(batch) = shard.reclaim_files(step, inodes).await else { break };
        closed_files.extend(batch.closed_files);
        inodes = batch.pending_inodes;
    }
    closed_files
}
