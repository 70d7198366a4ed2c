//! The kernel's inodes and dentries across a restart.

use serde::{Deserialize, Serialize};
use varve_client::handover::copy_saved_part;

use super::Namespace;
use crate::inode_table::InodeTable;
use crate::recent_lookup::RecentLookups;

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedNamespace {
    inodes: InodeTable,
    /// A restart may fall between two requests of one system call.
    recent_lookups: RecentLookups,
}

impl Namespace {
    /// No request or own call may run. Background work then changes nothing that the kernel has.
    pub(crate) fn save_namespace(&self) -> SavedNamespace {
        let inodes = copy_saved_part(&*self.inodes.lock());
        SavedNamespace { inodes, recent_lookups: copy_saved_part(&*self.recent_lookups.lock()) }
    }

    pub(crate) fn restore_namespace(&self, saved: SavedNamespace) {
        *self.inodes.lock() = saved.inodes;
        *self.recent_lookups.lock() = saved.recent_lookups;
    }

    /// The leases of the working directories have ended without a revocation.
    pub(crate) fn check_restored_directories(&self) {
        self.relocator.get().inspect(|relocator| relocator.revocation_signal.notify_one());
    }
}
