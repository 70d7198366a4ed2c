//! Restores the damaged table files of one store from equal files on other replicas.
//!
//! A checkpoint's table spans all keys, so one of its blocks hides a wide range, which may overlap a
//! gap of every other copy. A copy by key range then fails, although no data is lost. Replicas ingest
//! the same file for a checkpoint, and the next attempt of the copy succeeds once it is restored.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_proto::MetadataServerId;

use crate::backoff::Backoff;
use crate::context::Context;
use crate::{Job, StoreId, TransferMessage};

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);

/// The start of one chunk of a table file.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChunkLocation {
    /// Chosen by the driver. Intact files with equal IDs have equal contents, on all servers.
    pub file_id: Bytes,
    pub offset: usize,
}

pub enum TableFileJob {
    /// Verify the tables of checkpoints, and report `JobResult::TableFilesChecked`.
    Check,
    /// Report `JobResult::TableFileRead`.
    Read { peer: MetadataServerId, location: ChunkLocation, max_bytes: usize },
    /// Overwrite the file that has the ID of these contents, if they are intact.
    Restore(Bytes),
}

#[derive(Default)]
pub(crate) struct TableRepair {
    checks: Backoff,
    is_checking: bool,
    /// By source and file ID. Each has one unanswered request.
    downloads: BTreeMap<(MetadataServerId, Bytes), Vec<u8>>,
}

impl TableRepair {
    pub(super) fn start_due_check(&mut self, store: StoreId, context: &mut Context) {
        let is_due = !self.is_checking && context.now >= self.checks.retry_time;
        if is_due && !context.is_disk_full() && !list_sources(store, context).is_empty() {
            self.is_checking = true;
            context.jobs.push_back(Job::TableFile(store, TableFileJob::Check));
        }
    }

    /// Requests each of the `damaged_file_ids` from all sources, because any of them may be damaged.
    pub(crate) fn finish_check(
        &mut self,
        store: StoreId,
        damaged_file_ids: &[Bytes],
        context: &mut Context,
    ) {
        self.is_checking = false;
        self.checks.record_failure(context.now, MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
        for source in list_sources(store, context) {
            for file_id in damaged_file_ids {
                if let Entry::Vacant(entry) = self.downloads.entry((source, file_id.clone())) {
                    entry.insert(Vec::new());
                    let location = ChunkLocation { file_id: file_id.clone(), offset: 0 };
                    request_chunk(store, source, location, context);
                }
            }
        }
    }

    pub(crate) fn handle_chunk(
        &mut self,
        store: StoreId,
        source: MetadataServerId,
        ChunkLocation { file_id, offset }: ChunkLocation,
        chunk: Option<(Bytes, bool)>,
        context: &mut Context,
    ) {
        let key = (source, file_id.clone());
        let contents = self.downloads.remove(&key).filter(|contents| contents.len() == offset);
        let Some((mut contents, (bytes, is_last))) = contents.zip(chunk) else { return };
        contents.extend_from_slice(&bytes);
        if is_last {
            context.jobs.push_back(Job::TableFile(store, TableFileJob::Restore(contents.into())));
        } else {
            request_chunk(
                store,
                source,
                ChunkLocation { file_id, offset: contents.len() },
                context,
            );
            self.downloads.insert(key, contents);
        }
    }

    pub(super) fn handle_disconnection(&mut self, peer: MetadataServerId) {
        self.downloads.retain(|(source, _), _| *source != peer);
        // A server that returns may have the file.
        self.checks = Backoff::default();
    }
}

fn list_sources(store: StoreId, context: &Context) -> Vec<MetadataServerId> {
    let servers = context.find_entry(store.shard).into_iter().flat_map(|it| it.iterate_servers());
    servers.filter(|&it| it != context.config.server && context.is_connected(it)).collect()
}

fn request_chunk(
    store: StoreId,
    source: MetadataServerId,
    location: ChunkLocation,
    context: &mut Context,
) {
    context
        .send_message(source, TransferMessage::TableFileRequest { shard: store.shard, location });
}
