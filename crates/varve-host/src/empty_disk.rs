//! Delays the shard of a newly formatted server in a cluster without replicas.
//!
//! An empty disk does not prove that the shard is new. The shard starts once all other servers have
//! empty disks too, or once another shard runs, which then refuses it if it remembers an earlier disk.

use varve_core::LogRecord;
use varve_proto::codec::decode_next;
use varve_proto::{LogPosition, MetadataServerId, MetadataServerSet, ShardSet};

use crate::log::RestoredReplica;

#[derive(Default)]
pub(crate) struct EmptyDisk {
    pub(crate) waiting_shards: ShardSet,
    empty_peers: MetadataServerSet,
    has_running_peer: bool,
}

impl EmptyDisk {
    pub(crate) fn record_empty_peer(&mut self, peer: MetadataServerId) {
        self.empty_peers.insert(peer);
    }

    pub(crate) fn record_running_peer(&mut self) {
        self.has_running_peer = true;
    }

    /// Returns the shards that may start now.
    pub(crate) fn take_confirmed_shards(&mut self, server_count: usize) -> ShardSet {
        let is_confirmed = self.has_running_peer || self.empty_peers.len() + 1 >= server_count;
        if is_confirmed { std::mem::take(&mut self.waiting_shards) } else { ShardSet::EMPTY }
    }
}

/// Returns whether the replica has never served. A start that a peer refused does not count.
pub(crate) fn is_empty(replica: &RestoredReplica) -> bool {
    let has_only_starts = |mut records: &[u8]| {
        std::iter::from_fn(|| (!records.is_empty()).then(|| decode_next(&mut records))).all(
            |record| matches!(record, Ok(LogRecord::Started { .. } | LogRecord::ClockHistory(_))),
        )
    };
    replica.base.point.position == LogPosition(0)
        && replica.batches.iter().all(|batch| has_only_starts(&batch.bytes))
}
