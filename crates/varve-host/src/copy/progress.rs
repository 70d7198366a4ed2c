//! What an incomplete copy records in its new store, so that it can resume.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_core::StoreReader;
use varve_proto::codec::decode_value;
use varve_replica::LogPoint;

/// A store with this key is incomplete, even if it has a checkpoint's state. It is below every key of
/// the shard, and has tables of its own, so that the copy's other tables do not overlap.
pub const COPY_PROGRESS_KEY: &[u8] = &[0];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyProgress {
    /// Ascending checkpoints. Each key is as in one of them, so the tables from the first through the
    /// last make the store consistent. A table omits the keys that lived only within its interval, so
    /// each point must be a boundary of those tables. Empty if the copy cannot resume.
    pub(super) points: Vec<LogPoint>,
    /// The keys from this one on may be missing. `None` once all are written.
    pub(super) next_key: Option<Bytes>,
}

impl CopyProgress {
    pub(crate) fn is_resumable(&self) -> bool {
        !self.points.is_empty()
    }

    /// Returns `None` unless `store` has a readable progress.
    pub fn read_from_store(store: &dyn StoreReader) -> Option<Self> {
        decode_value(&store.get_value(COPY_PROGRESS_KEY).ok()??).ok()
    }
}
