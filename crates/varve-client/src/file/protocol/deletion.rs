//! Deletes the objects of files that no longer exist.

use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use varve_proto::{CopyId, DataRequest, DataServerId, DataState, InodeId, MonotonicTime};

use crate::data_engine::DataEngine;

/// Returns the copies and the removed copies of a file.
pub fn list_object_ids(data: &DataState) -> Vec<CopyId> {
    let removed_ids = data.removed_copies.iter().map(|removed| removed.id);
    data.layout.list_copies().map(|(_, copy)| copy.get_id()).chain(removed_ids).collect()
}

/// Deletes the objects of `files`, and returns the inodes that have none left.
pub async fn delete_objects(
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
        // The link would keep a request to a hung disk, so each batch would add one.
        if engine.get_status(server).is_ok_and(|status| status.is_stalled) {
            return Some(server);
        }
        tokio::select! {
            biased;
            reply = engine.send_request(server, deadline, &request) => {
                (!matches!(reply, Ok(Ok(_)))).then_some(server)
            }
            () = engine.wait_until_unresponsive(server) => Some(server),
        }
    };
    let failures = join_all(objects_by_server.into_iter().map(find_failure)).await;
    let failed_servers: FxHashSet<_> = failures.into_iter().flatten().collect();
    let is_deleted =
        |copies: &[CopyId]| !copies.iter().any(|it| failed_servers.contains(&it.server));
    files.iter().filter(|(_, copies)| is_deleted(copies)).map(|(inode, _)| *inode).collect()
}
