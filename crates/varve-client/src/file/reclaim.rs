//! The work that a shard queues: deleting objects, confirming epochs, and ending the
//! write-sharing of idle files.

use std::io;

use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use varve_proto::{
    CopyId, DataChange, DataRequest, DataServerId, DataSettings, DataState, InodeId, MonotonicTime,
    QueueReason,
};

use super::attributes::stat_file;
use super::home::FileHome;
use super::repair::fetch_settings;
use super::sharing::confirm_epoch;
use crate::data_engine::DataEngine;
use crate::{Client, Error};

/// Queue entries that one pass holds in memory.
const MAX_PASS_ENTRY_COUNT: usize = 4 << 20;
/// Files whose requests are in flight together.
const BATCH_FILE_COUNT: usize = 512;

/// Works through one shard's queue, forever. `scan_queue` returns up to the given
/// count of entries after the given inode, in inode order.
///
/// Each pass waits one hold term between reading an entry and acting on it. That is what
/// protects a file that was opened just before its last unlink.
pub async fn run_reclaim_worker(
    client: &Client,
    scan_queue: impl Fn(Option<InodeId>, usize) -> io::Result<Vec<(InodeId, QueueReason)>>,
) -> Result<std::convert::Infallible, Error> {
    let service = client.get_data_service()?;
    let mut cursor = None;
    let mut settings = DataSettings::default();
    loop {
        let mut entries = scan_queue(cursor, MAX_PASS_ENTRY_COUNT).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the reclaim queue");
            Vec::new()
        });
        // Entries that wait for a dead server must not hide the ones after them.
        cursor = entries.get(MAX_PASS_ENTRY_COUNT - 1).map(|(inode, _)| *inode);
        service.engine.sleep(service.hold_term + service.hold_term / 10).await;
        settings = fetch_settings(&service.engine, &settings).await;
        entries.retain(|(_, reason)| *reason != QueueReason::RemovedCopy);
        for entries in entries.chunks(BATCH_FILE_COUNT) {
            process_entries(client, &settings, entries).await?;
        }
    }
}

/// A file whose work fails stays in the queue for the next pass.
async fn process_entries(
    client: &Client,
    settings: &DataSettings,
    entries: &[(InodeId, QueueReason)],
) -> Result<(), Error> {
    let service = client.get_data_service()?;
    let get_home = |inode| FileHome { client, service, inode };
    let begin_work = |&(inode, reason): &(InodeId, QueueReason)| async move {
        let home = get_home(inode);
        let data = home.get_state().await.ok()?.data?;
        if reason == QueueReason::Unlinked {
            return Some((inode, begin_reclaim(home, data).await?));
        } else if data.sharing.is_shared() {
            // A stat ends the sharing if the writes have stopped.
            stat_file(home).await.ok()?;
        } else if data.get_unconfirmed_truncations().next().is_some() {
            confirm_epoch(home, &data, client.compute_deadline()).await.ok()?;
        }
        None
    };
    let files = join_all(entries.iter().map(begin_work).collect::<Vec<_>>()).await;
    let mut files: Vec<_> = files.into_iter().flatten().collect();
    let engine = &service.engine;
    for (_, copies) in &mut files {
        copies.retain(|copy| !settings.removed_servers.contains(&copy.server));
    }
    let deleted_inodes = delete_objects(engine, &files, client.compute_deadline()).await;
    let finish_work = |inode| get_home(inode).change_data(DataChange::FinishReclaim);
    join_all(deleted_inodes.into_iter().map(finish_work).collect::<Vec<_>>()).await;
    Ok(())
}

/// Returns the file's objects once no client can use them or add to them.
async fn begin_reclaim(home: FileHome<'_>, data: DataState) -> Option<Vec<CopyId>> {
    if !data.is_reclaiming {
        home.change_data(DataChange::BeginReclaim { revision: data.layout.revision }).await.ok()?;
        if data.layout.is_empty() {
            return Some(list_object_ids(&home.get_state().await.ok()?.data?));
        }
    }
    Some(list_object_ids(&data))
}

/// Returns the copies and the removed copies of a file.
pub(super) fn list_object_ids(data: &DataState) -> Vec<CopyId> {
    let removed_ids = data.removed_copies.iter().map(|removed| removed.id);
    data.layout.list_copies().map(|(_, copy)| copy.get_id()).chain(removed_ids).collect()
}

/// Deletes the objects of `files`, and returns the inodes that have none left.
pub(super) async fn delete_objects(
    engine: &DataEngine,
    files: &[(InodeId, Vec<CopyId>)],
    deadline: MonotonicTime,
) -> Vec<InodeId> {
    let mut objects_by_server = FxHashMap::<DataServerId, Vec<_>>::default();
    for (inode, copies) in files {
        for copy in copies {
            objects_by_server.entry(copy.server).or_default().push(copy.to_object_id(*inode));
        }
    }
    let find_failure = |(server, objects)| async move {
        let request = DataRequest::Delete { objects };
        match engine.send_request(server, deadline, &request).await {
            Ok(Ok(_)) => None,
            _ => Some(server),
        }
    };
    let failures = join_all(objects_by_server.into_iter().map(find_failure)).await;
    let failed_servers: FxHashSet<_> = failures.into_iter().flatten().collect();
    let is_deleted =
        |copies: &[CopyId]| !copies.iter().any(|it| failed_servers.contains(&it.server));
    files.iter().filter(|(_, copies)| is_deleted(copies)).map(|(inode, _)| *inode).collect()
}
