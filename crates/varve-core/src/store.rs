//! Work on the store, which the driver does on other threads.

use std::io;
use std::sync::Arc;

use varve_namespace::{
    FilterScan, LoadedValue, NameFilter, StoreKey, StoreReader, StripeSnapshot, UnusedSelection,
    scan_usage,
};
use varve_proto::codec::encode_value;
use varve_proto::{Errno, ListingCursor, PurgeOutput, QueryOutput, ShardMessage, UsageScanRequest};

use crate::latency::RequestTimer;
use crate::snapshot::{CleanupBatch, CleanupScan, SnapshotRead};
use crate::{Checkpoint, ConnectionId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SnapshotId(pub u64);

pub enum StoreRequest {
    Read(KeyRead),
    /// At most one is outstanding.
    Checkpoint(Checkpoint),
    /// The driver takes the snapshot before it handles the next request.
    OpenSnapshot(SnapshotId),
    /// The snapshot may be closed while this is in progress.
    ReadPage(PageRead),
    CloseSnapshot(SnapshotId),
    /// Memory that takes long to free.
    Release(Box<dyn Send>),
}

/// A completed [`StoreRequest`], for [`crate::ShardStateMachine::handle_store_result`].
pub struct StoreResult(pub(crate) Completion);

pub(crate) enum Completion {
    Read {
        key: Box<StoreKey>,
        generation_number: u64,
        value: LoadedValue,
    },
    Page {
        connection: ConnectionId,
        timer: RequestTimer,
        message: Vec<u8>,
    },
    /// `None` if the stripe is damaged.
    NameFilter(Option<NameFilter>),
    /// `None` if the history is damaged.
    Cleanup(Option<CleanupBatch>),
    Checkpoint,
    DamagedKey(StoreKey),
    DamagedPage {
        connection: ConnectionId,
        tag: u64,
    },
    /// `None` if the store is damaged.
    Usage(Option<crate::quota::UsageScan>),
}

/// A read of one key from the store's current state.
#[derive(Debug)]
pub struct KeyRead {
    key: StoreKey,
    encoded_key: Vec<u8>,
    generation_number: u64,
}

impl KeyRead {
    pub(crate) fn new(key: StoreKey, generation_number: u64) -> Self {
        Self { encoded_key: key.encode(), key, generation_number }
    }

    pub fn get_key(&self) -> &[u8] {
        &self.encoded_key
    }

    /// Returns the result that fails the requests which need the key.
    pub fn create_failure(&self) -> StoreResult {
        StoreResult(Completion::DamagedKey(self.key.clone()))
    }

    /// Fails if `value` is damaged.
    pub fn complete(&self, value: Option<&[u8]>) -> io::Result<StoreResult> {
        let value = LoadedValue::decode(&self.key, value)?;
        let (key, generation_number) = (Box::new(self.key.clone()), self.generation_number);
        Ok(StoreResult(Completion::Read { key, generation_number, value }))
    }
}

/// A read of several keys from a snapshot of the store.
pub struct PageRead {
    pub(crate) snapshot: SnapshotId,
    pub(crate) scan: Box<Scan>,
}

pub(crate) enum Scan {
    Query { connection: ConnectionId, tag: u64, timer: RequestTimer, query: StoreQuery },
    NameFilter(FilterScan),
    Cleanup(CleanupScan),
    Usage(crate::quota::UsageScan),
}

/// A client's query that a store thread answers.
pub(crate) enum StoreQuery {
    Page { stripe: Arc<StripeSnapshot>, cursor: ListingCursor, entry_count: usize },
    Snapshot(SnapshotRead),
    Unused(UnusedSelection),
    Usage(Box<UsageScanRequest>),
}

impl PageRead {
    pub fn get_snapshot(&self) -> SnapshotId {
        self.snapshot
    }

    /// Returns whether it is a step of a scan for which no job waits.
    pub fn is_background_work(&self) -> bool {
        matches!(
            *self.scan,
            Scan::Query { query: StoreQuery::Unused(_) | StoreQuery::Usage(_), .. }
        )
    }

    /// Returns whether it reads a snapshot of the file system. Its time then depends on the changes since.
    pub fn reads_history(&self) -> bool {
        matches!(*self.scan, Scan::Query { query: StoreQuery::Snapshot(_), .. })
    }

    /// Returns whether the scan reads each block once. It may then read a later state than its snapshot.
    pub fn is_sequential(&self) -> bool {
        matches!(*self.scan, Scan::Query { query: StoreQuery::Usage(_), .. })
    }

    /// Returns the result that fails the read.
    pub fn create_failure(&self) -> StoreResult {
        StoreResult(match *self.scan {
            Scan::Query { connection, tag, .. } => Completion::DamagedPage { connection, tag },
            Scan::NameFilter(_) => Completion::NameFilter(None),
            Scan::Usage(_) => Completion::Usage(None),
            Scan::Cleanup(_) => Completion::Cleanup(None),
        })
    }

    pub fn execute(self, snapshot: &dyn StoreReader) -> io::Result<StoreResult> {
        Ok(StoreResult(match *self.scan {
            Scan::Query { connection, tag, timer, query } => {
                let message = ShardMessage::Answered { tag, result: query.execute(snapshot)? };
                Completion::Page { connection, timer, message: encode_value(&message) }
            }
            Scan::NameFilter(scan) => Completion::NameFilter(Some(scan.build_filter(snapshot)?)),
            Scan::Usage(scan) => Completion::Usage(Some(scan.run_step(snapshot)?)),
            Scan::Cleanup(scan) => Completion::Cleanup(Some(scan.find_rows(snapshot)?)),
        }))
    }
}

impl StoreQuery {
    fn execute(self, snapshot: &dyn StoreReader) -> io::Result<Result<QueryOutput, Errno>> {
        match self {
            Self::Page { stripe, cursor, entry_count } => {
                let (entries, is_last) = stripe.read_page(snapshot, &cursor, entry_count)?;
                Ok(Ok(QueryOutput::Page { entries, is_last }))
            }
            Self::Snapshot(read) => read.execute(snapshot),
            Self::Unused(selection) => {
                let flags = selection.finish_selection(snapshot)?;
                Ok(Ok(QueryOutput::Purge(PurgeOutput::Selection(flags).into())))
            }
            Self::Usage(request) => {
                Ok(Ok(QueryOutput::UsagePage(scan_usage(snapshot, &request)?.into())))
            }
        }
    }
}
