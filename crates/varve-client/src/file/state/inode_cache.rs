//! The latest state of the inode that this client has seen.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use varve_proto::{
    DataEpoch, DataState, FileGeneration, FileIntent, FileState, InlineContents, MonotonicTime,
    Sharing, Timestamp, WriteSummary,
};

/// A client that uses a write-shared file tells its owner shard this often. Safety does not depend on it.
const USAGE_REPORT_PERIOD: Duration = Duration::from_millis(400);

/// Orders a query for the file's state with the calls of `expire_state`. The default precedes all.
#[derive(Clone, Copy, Default)]
pub(crate) struct QueryStart {
    expiration_count: u64,
    first_epoch: Option<DataEpoch>,
    /// What the inode was known to have reached.
    generation: FileGeneration,
    epoch: DataEpoch,
    size: u64,
    layout_revision: u64,
    contents_revision: u64,
}

impl QueryStart {
    /// Returns whether the query's reply lacks changes that preceded it. Only a recovery that
    /// loses data causes that.
    pub(crate) fn is_rolled_back(&self, reply: &FileState) -> bool {
        reply.data.as_ref().is_some_and(|data| {
            data.lease.generation < self.generation
                || self.first_epoch.is_some_and(|epoch| epoch != data.fencing.first_epoch)
                || data.layout.revision < self.layout_revision
                || (data.fencing.epoch, reply.size) < (self.epoch, self.size)
                || (data.is_inline() && data.contents.revision < self.contents_revision)
        })
    }
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct InodeCache {
    data: Arc<DataState>,
    /// A lower bound on the size in `data.fencing.epoch`, without the buffers.
    size: u64,
    /// The next write gets a later time, whatever this client's clock reads.
    latest_time: Timestamp,
    /// `data` is outdated while these differ: the calls of `expire_state`, and those that preceded
    /// the latest answered query.
    expiration_count: u64,
    refreshed_count: u64,
    /// When a read and a write of a write-shared file must next be reported to the owner shard.
    #[serde(skip)]
    read_report_time: MonotonicTime,
    #[serde(skip)]
    write_report_time: MonotonicTime,
}

impl InodeCache {
    pub(crate) fn get_data(&self) -> &Arc<DataState> {
        &self.data
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.size
    }

    /// Makes the next access read the file's state from its owner shard.
    pub(crate) fn expire_state(&mut self) {
        self.expiration_count += 1;
    }

    pub(crate) fn has_ever_expired(&self) -> bool {
        self.expiration_count > 0
    }

    pub(super) fn is_expired(&self) -> bool {
        self.refreshed_count < self.expiration_count
    }

    pub(crate) fn start_query(&self) -> QueryStart {
        QueryStart {
            expiration_count: self.expiration_count,
            first_epoch: Some(self.data.fencing.first_epoch),
            generation: self.data.lease.generation,
            epoch: self.data.fencing.epoch,
            size: self.size,
            layout_revision: self.data.layout.revision,
            contents_revision: self.data.contents.revision,
        }
    }

    pub(super) fn is_usage_report_due(&self, intent: FileIntent, now: MonotonicTime) -> bool {
        now >= if intent.is_write() { self.write_report_time } else { self.read_report_time }
    }

    pub(crate) fn record_usage_report(&mut self, intent: FileIntent, now: MonotonicTime) {
        self.read_report_time = now + USAGE_REPORT_PERIOD;
        if intent.is_write() {
            self.write_report_time = self.read_report_time;
        }
    }

    /// Replies may arrive out of order, but the generation and the epoch only grow, and so do the
    /// size and the versions within an epoch. Within a generation, inline contents advance by
    /// revision, and their move to the data servers is final.
    pub(super) fn merge_file_state(&mut self, file_state: FileState, start: QueryStart) {
        let Some(mut data) = file_state.data else { return };
        self.refreshed_count = self.refreshed_count.max(start.expiration_count);
        self.raise_latest_time(data.get_time_floor(file_state.modify_time, file_state.change_time));
        let known = &self.data;
        if (data.lease.generation, data.fencing.epoch)
            < (known.lease.generation, known.fencing.epoch)
        {
            return;
        }
        if data.lease.generation == known.lease.generation
            && (known.uses_objects(self.size) || known.contents.revision > data.contents.revision)
        {
            data.contents = known.contents.clone();
        }
        if data.fencing.epoch == known.fencing.epoch {
            self.size = self.size.max(file_state.size);
            data.copy_versions.merge_versions(&known.copy_versions);
            data.lease.committed_time = data.lease.committed_time.max(known.lease.committed_time);
        } else {
            self.size = file_state.size;
        }
        if data.layout.is_empty() || data.layout.revision < known.layout.revision {
            data.layout = known.layout.clone();
        }
        data.lease.eviction_count = data.lease.eviction_count.max(known.lease.eviction_count);
        if data != **known {
            self.data = Arc::new(data);
        }
    }

    /// Repeats a transition that the owner shard has made from `generation`, which saves a query.
    pub(crate) fn apply_transition(&mut self, generation: FileGeneration, sharing: Sharing) {
        if self.data.lease.generation == generation {
            Arc::make_mut(&mut self.data).set_sharing(sharing);
        }
    }

    pub(crate) fn get_latest_time(&self) -> Timestamp {
        self.latest_time
    }

    pub(crate) fn raise_latest_time(&mut self, time: Timestamp) {
        self.latest_time = self.latest_time.max(time);
    }

    /// Returns the modification time of a write at `wall_time`.
    pub(crate) fn assign_write_time(&mut self, wall_time: Timestamp) -> Timestamp {
        self.latest_time = wall_time.max(Timestamp(self.latest_time.0.saturating_add(1)));
        self.latest_time
    }

    /// Returns whether the inode is known to have the size and the disk versions of `writes`.
    pub(crate) fn includes_writes(&self, writes: &WriteSummary) -> bool {
        let mut versions = writes.copy_versions.list_versions().iter();
        writes.size <= self.size
            && versions.all(|&(copy, it)| Some(it) <= self.data.copy_versions.get_version(copy))
    }

    /// Records a commit under the lease of `generation`: of `contents`, or else of objects.
    pub(crate) fn record_contents(
        &mut self,
        generation: FileGeneration,
        contents: Option<InlineContents>,
    ) {
        if self.data.lease.generation == generation {
            let known = &mut Arc::make_mut(&mut self.data).contents;
            *known = contents.unwrap_or(InlineContents { bytes: Bytes::new(), ..*known });
        }
    }

    /// Records that the owner shard has committed `writes` in `epoch`.
    pub(crate) fn record_commit(&mut self, epoch: DataEpoch, writes: &WriteSummary) {
        if self.data.fencing.epoch == epoch {
            self.size = self.size.max(writes.size);
            let data = Arc::make_mut(&mut self.data);
            data.copy_versions.merge_versions(&writes.copy_versions);
            data.raise_committed_time(writes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_replies_restore_neither_old_nor_moved_contents() {
        let mut cache = InodeCache::default();
        for (revision, bytes, expected) in
            [(2, "new", "new"), (1, "old", "new"), (2, "", ""), (2, "new", "")]
        {
            let contents = InlineContents { revision, bytes: bytes.into() };
            let state = FileState {
                size: 3,
                link_count: 1,
                modify_time: Timestamp(0),
                change_time: Timestamp(0),
                data: Some(DataState { contents, ..DataState::default() }),
            };
            cache.merge_file_state(state, QueryStart::default());
            assert_eq!(cache.get_data().contents.bytes, expected);
        }
    }
}
