//! The work that a shard queues: deleting objects, confirming epochs, and ending the
//! write-sharing of idle files.

use std::io;

use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use varve_proto::{
    DataChange, DataLayout, DataRequest, DataServerId, DataState, InodeId, MonotonicTime,
    QueueReason,
};

use super::attributes::stat_file;
use super::home::FileHome;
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
    loop {
        let entries = scan_queue(cursor, MAX_PASS_ENTRY_COUNT).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the reclaim queue");
            Vec::new()
        });
        // Entries that wait for a dead server must not hide the ones after them.
        cursor = entries.get(MAX_PASS_ENTRY_COUNT - 1).map(|(inode, _)| *inode);
        service.engine.sleep(service.hold_term + service.hold_term / 10).await;
        for entries in entries.chunks(BATCH_FILE_COUNT) {
            process_entries(client, entries).await?;
        }
    }
}

/// A file whose work fails stays in the queue for the next pass.
async fn process_entries(client: &Client, entries: &[(InodeId, QueueReason)]) -> Result<(), Error> {
    let service = client.get_data_service()?;
    let get_home = |inode| FileHome { client, service, inode };
    let begin_work = |&(inode, reason): &(InodeId, QueueReason)| async move {
        let home = get_home(inode);
        let data = home.get_state().await.ok()?.data?;
        match reason {
            QueueReason::Truncation => {
                confirm_epoch(home, &data, client.compute_deadline()).await.ok().and(None)
            }
            // A stat ends the sharing if the writes have stopped.
            QueueReason::WriteShared => stat_file(home).await.ok().and(None),
            QueueReason::Unlinked => Some((inode, begin_reclaim(home, data).await?)),
            _ => None,
        }
    };
    let files = join_all(entries.iter().map(begin_work).collect::<Vec<_>>()).await;
    let files: Vec<_> = files.into_iter().flatten().collect();
    let engine = &service.engine;
    let deleted_inodes = delete_objects(engine, &files, client.compute_deadline()).await;
    let finish_work = |inode| get_home(inode).change_data(DataChange::FinishReclaim);
    join_all(deleted_inodes.into_iter().map(finish_work).collect::<Vec<_>>()).await;
    Ok(())
}

/// Returns the final layout once no client can use the file.
async fn begin_reclaim(home: FileHome<'_>, data: DataState) -> Option<DataLayout> {
    if !data.is_reclaiming {
        home.change_data(DataChange::BeginReclaim).await.ok()?;
        if data.layout.is_empty() {
            return Some(home.get_state().await.ok()?.data?.layout);
        }
    }
    Some(data.layout)
}

/// Deletes the objects of `files`, and returns the inodes that have none left.
pub(super) async fn delete_objects(
    engine: &DataEngine,
    files: &[(InodeId, DataLayout)],
    deadline: MonotonicTime,
) -> Vec<InodeId> {
    let mut objects_by_server = FxHashMap::<DataServerId, Vec<_>>::default();
    for (inode, layout) in files {
        for (_, copy) in layout.list_copies() {
            objects_by_server
                .entry(copy.server)
                .or_default()
                .push(copy.get_id().to_object_id(*inode));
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
    let is_deleted = |layout: &DataLayout| {
        !layout.list_copies().any(|(_, copy)| failed_servers.contains(&copy.server))
    };
    files.iter().filter(|(_, layout)| is_deleted(layout)).map(|(inode, _)| *inode).collect()
}
