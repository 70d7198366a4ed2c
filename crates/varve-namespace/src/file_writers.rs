//! The files for whose writers a snapshot has to wait. Updates derive them, and checkpoints store them.

use rustc_hash::FxHashMap;
use varve_proto::{DataState, InodeId, SnapshotEpoch};

#[derive(Default)]
pub struct FileWriters {
    /// See [`DataState::get_unsealed_epoch`].
    epochs: FxHashMap<InodeId, SnapshotEpoch>,
    /// A lower bound on `epochs`, which saves their scan.
    min_epoch: SnapshotEpoch,
}

impl FileWriters {
    /// `data` is `None` for a file that no longer exists.
    #[inline]
    pub(crate) fn update_file(&mut self, id: InodeId, data: Option<&DataState>) {
        match data.and_then(DataState::get_unsealed_epoch) {
            Some(epoch) => self.insert_file(id, epoch),
            None => _ = self.epochs.remove(&id),
        }
    }

    pub fn insert_file(&mut self, id: InodeId, epoch: SnapshotEpoch) {
        self.epochs.insert(id, epoch);
        self.min_epoch = self.min_epoch.min(epoch);
    }

    /// Returns the arguments of the calls of [`Self::insert_file`] that restore this state.
    pub fn export_files(&self) -> Vec<(InodeId, SnapshotEpoch)> {
        let mut files = Vec::from_iter(self.epochs.iter().map(|(id, epoch)| (*id, *epoch)));
        files.sort_unstable();
        files
    }

    /// Returns whether a snapshot of an epoch before `end_epoch` has to wait.
    pub fn has_unsealed_file(&mut self, end_epoch: SnapshotEpoch) -> bool {
        if self.min_epoch < end_epoch && self.epochs.values().all(|epoch| *epoch >= end_epoch) {
            self.min_epoch = end_epoch;
        }
        self.min_epoch < end_epoch
    }

    /// Returns the files for which it has to wait.
    pub fn list_unsealed_files(&mut self, end_epoch: SnapshotEpoch) -> Vec<InodeId> {
        if !self.has_unsealed_file(end_epoch) {
            return Vec::new();
        }
        let files = self.export_files().into_iter();
        files.filter(|(_, epoch)| *epoch < end_epoch).map(|(id, _)| id).collect()
    }
}
