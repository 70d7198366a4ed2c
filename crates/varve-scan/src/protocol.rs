//! Messages between the driver of a check and the scanner on each shard.

use serde::{Deserialize, Serialize};
use varve_core::{Evidence, LostPeerStatus, Replacement, RootCopy, TransactionRecord};
use varve_namespace::Action;
use varve_proto::{
    DirectoryHandle, FilePage, InodeId, Name, ShardId, ShardSet, Snapshot, SnapshotEpoch,
    TransactionId,
};

use crate::fact::{Fact, StoredEntry, StoredStripe};
use crate::fault::Fault;
use crate::gaps::KeyRange;

/// Items in one request, and facts or faults in one response. It keeps messages within a frame.
pub const MAX_BATCH_LENGTH: usize = 16_384;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanRequest {
    /// Answered by `Checkpoint`.
    ReadCheckpoint,
    /// Makes later requests see these prepared transactions as applied. Answered by `Done`.
    ApplyTransactions(Vec<TransactionId>),
    /// Starts a pass that computes digests and local faults or, with `selected_buckets`, returns
    /// the facts in those buckets. Answered by `Done`.
    StartPass {
        bucket_count: u32,
        selected_buckets: Option<Vec<u32>>,
    },
    /// Answered by `Step`.
    ContinuePass,
    /// Answered by `Stripes`, without the absent ones.
    ReadStripes(Vec<InodeId>),
    /// Finds the entries of sorted (parent, child) pairs. Answered by `Entries`.
    FindEntries(Vec<(InodeId, InodeId)>),
    /// Reads a page of inodes, from this one. Answered by `Files`.
    ReadFiles(InodeId),
    /// Reads the root with a page of its entries, which is empty at the end. Answered by `Root`.
    ReadRoot {
        after: Option<Name>,
    },
    Snapshots(SnapshotScanRequest),
    /// From format 6: makes later passes compare the stripes' data policies. Answered by `Done`.
    ComparePolicies,
    /// From format 6: makes later requests see unreadable keys as absent. Answered by `Done`.
    SkipGaps,
    /// After `SkipGaps`: lists the ranges that scans have skipped. Answered by `Gaps`.
    ListGaps,
    /// After `SkipGaps`: reads each key by itself. Later scans see the readable ones. Answered by `Probed`.
    ProbeKeys(Vec<Vec<u8>>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanResponse {
    Done,
    Checkpoint {
        inode_count: u64,
        prepared: Vec<TransactionId>,
        committed: Vec<TransactionId>,
    },
    Step(PassStep),
    Stripes(Vec<StoredStripe>),
    Entries(Vec<StoredEntry>),
    Files(FilePage),
    Root(Option<Box<RootCopy>>),
    Catalog {
        snapshots: Vec<Snapshot>,
        sealed_epochs: Vec<SnapshotEpoch>,
    },
    History(HistoryDigests),
    Gaps(Vec<KeyRange>),
    /// With `has_new_keys`, earlier scans have missed a readable key.
    Probed {
        unreadable_keys: Vec<Vec<u8>>,
        has_new_keys: bool,
    },
}

/// Concerns the snapshots of the file system. Unless stated, the response is `Done`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotScanRequest {
    /// Answered by `Catalog`.
    ReadCatalog,
    StartPass {
        root: DirectoryHandle,
        snapshots: Vec<SnapshotEpoch>,
    },
    /// The last step is answered by `History`.
    ContinuePass,
    /// Makes the other scan requests read this snapshot, or the live namespace again.
    Select(Option<SnapshotEpoch>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryDigests {
    /// One for each snapshot of the pass.
    pub digests: Vec<u64>,
    /// Each row has its index key, and each index key its row.
    pub is_index_complete: bool,
    /// Some of the files that have lost their clone, each with a snapshot that needs it.
    pub missing_contents: Vec<(SnapshotEpoch, InodeId)>,
}

/// Counts of what a scan has read. The root and its entries count once.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanCounts {
    pub file_count: u64,
    pub directory_count: u64,
    pub entry_count: u64,
}

/// The claim of `child` that the rank of `parent` is at most `bound`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RankBound {
    pub parent: InodeId,
    pub bound: i64,
    pub child: InodeId,
}

/// The results for one range of keys.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassStep {
    pub counts: ScanCounts,
    pub faults: Vec<Fault>,
    pub facts: Vec<Fact>,
    /// The lowest bound for each parent.
    pub rank_bounds: Vec<RankBound>,
    /// Set in the last step; empty unless the pass computes digests.
    pub digests: Option<Vec<u64>>,
}

/// The contents of `AdminRequest::Maintenance`. Unless stated, the response is `Done`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MaintenanceRequest {
    /// Answered once the shard is ready for the cut `id`, or by `SnapshotAbandoned`.
    BeginSnapshot {
        id: u64,
    },
    /// Answered once this connection has a snapshot of the cut, or by `SnapshotAbandoned`.
    TakeSnapshot,
    CancelSnapshot,
    /// Answered by `Scan`.
    Scan(ScanRequest),
    /// Answered by `Repaired`, once the repairs are durable. Answered by `SnapshotAbandoned`, possibly
    /// after some of them, if another connection has sent this request since `BeginSnapshot`.
    Repair(Vec<Action>),
    /// Answered by `LostPeer`.
    GetLostPeerStatus {
        peer: ShardId,
    },
    FencePeer {
        peer: ShardId,
        replacement: Replacement,
    },
    SettleWithoutPeer {
        peer: ShardId,
    },
    ForgetPeerTransactions {
        peer: ShardId,
        replacement: Replacement,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MaintenanceResponse {
    Done,
    SnapshotAbandoned,
    Scan(ScanResponse),
    /// For each action, whether it was applied.
    Repaired(Vec<bool>),
    LostPeer(LostPeerStatus),
}

/// Transaction records in one message of an inspection. It keeps messages within a frame.
pub const MAX_INSPECTED_COUNT: usize = 1024;

/// The contents of `AdminRequest::InspectReplica`. It changes nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum InspectionRequest {
    /// Lists a page of the transactions without an outcome, by ID. Answered by `InDoubt`.
    ListInDoubt { after: Option<TransactionId> },
    /// Answered by `Evidence`, with one element for each record.
    FindEvidence(Vec<TransactionRecord>),
    /// Lists the shards that have ever served beside this one. Answered by `Peers`.
    ListPeers,
    /// From format 6: searches the replica's store, if the server has one. Answered by `HasReadableKey`.
    FindReadableKey(Vec<KeyRange>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum InspectionResponse {
    InDoubt(Vec<TransactionRecord>),
    Evidence(Vec<Evidence>),
    Peers(ShardSet),
    HasReadableKey(bool),
}
