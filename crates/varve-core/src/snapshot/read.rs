//! Queries at a snapshot. They run on a store thread, and take no lock and no lease.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_namespace::{
    LoadedValue, Namespace, ReadError, SnapshotReader, StoreKey, StoreReader, StripeSnapshot,
    Versioned, Writes,
};
use varve_proto::codec::decode_value;
use varve_proto::{
    ACCESS_READ, ContentState, Credentials, Errno, Node, Query, QueryOutput, ShardId,
    SnapshotEpoch, SnapshotStripe,
};
use varve_txn::SendPolicy;
use varve_txn::coverage::record_mark;

use super::SnapshotView;
use crate::context::Context;
use crate::listing::Listings;
use crate::message::ReadFailure;
use crate::query::{QueryTask, convert_inode_errno, read_inode};
use crate::store::StoreQuery;
use crate::task::Task;

/// How often a query checks whether the store has its snapshot.
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CACHED_SNAPSHOT_COUNT: usize = 16;

/// Filled by the first read.
type LateWrites = Arc<OnceLock<Arc<Writes>>>;

#[derive(Default)]
pub(super) struct LateWriteCache(FxHashMap<SnapshotEpoch, LateWrites>);

impl LateWriteCache {
    fn get_writes(&mut self, snapshot: SnapshotEpoch) -> LateWrites {
        if self.0.len() == MAX_CACHED_SNAPSHOT_COUNT && !self.0.contains_key(&snapshot) {
            self.0.clear();
        }
        self.0.entry(snapshot).or_default().clone()
    }
}

/// Returns whether the store has this shard's part of `snapshot`, or else will have it soon.
fn is_stored(context: &Context, snapshot: SnapshotEpoch) -> Result<bool, Errno> {
    match context.snapshots.sealed_epochs.get(&snapshot) {
        Some(position) => Ok(*position <= context.snapshots.stored_position),
        None if !context.database.namespace.get_retention().includes_epoch(snapshot) => {
            Err(Errno::ESTALE)
        }
        // A snapshot is complete only once all shards have durably sealed it.
        None => Err(Errno::EIO),
    }
}

fn decode_query(shard: ShardId, encoded_query: &[u8]) -> Result<Query, Errno> {
    let query: Query = decode_value(encoded_query).map_err(|_| Errno::EINVAL)?;
    let shards = match query {
        Query::OpenListing { directory }
        | Query::GetAttributes { node: Node::Directory(directory) } => directory.shards,
        _ => query.get_shards(),
    };
    if shards.contains(shard) { Ok(query) } else { Err(Errno::EINVAL) }
}

/// `task` has a `Query::AtSnapshot`.
pub(crate) fn start_snapshot_read(context: &mut Context, listings: &mut Listings, task: QueryTask) {
    let Query::AtSnapshot { snapshot, ref query, .. } = task.query else {
        unreachable!("the caller has matched the query")
    };
    let now = context.now.monotonic;
    let failure = match (decode_query(context.id, query), is_stored(context, snapshot)) {
        (Err(errno), _) | (_, Err(errno)) => ReadFailure::Errno(errno),
        (_, Ok(false)) if now >= task.deadline => ReadFailure::Unavailable(context.id),
        (_, Ok(false)) => {
            record_mark("snapshot_read_waited_for_checkpoint");
            context.tasks.suspend_task(Task::Query(Box::new(task)), now + CHECKPOINT_POLL_INTERVAL);
            return;
        }
        (Ok(query), Ok(true)) => {
            let read = SnapshotRead {
                shard: context.id,
                snapshot,
                late_writes: context.snapshots.late_writes.get_writes(snapshot),
                caller: task.caller,
                query,
                page_entry_count: context.settings.page_entry_count,
            };
            return listings.start_query(context, task.origin, StoreQuery::Snapshot(read));
        }
    };
    task.origin.send_response(context, Err(failure), SendPolicy::Immediate);
}

pub(crate) struct SnapshotRead {
    shard: ShardId,
    snapshot: SnapshotEpoch,
    late_writes: LateWrites,
    caller: Credentials,
    query: Query,
    page_entry_count: usize,
}

impl SnapshotRead {
    pub(crate) fn execute(
        &self,
        store: &dyn StoreReader,
    ) -> io::Result<Result<QueryOutput, Errno>> {
        let reader = SnapshotReader { store, snapshot: self.snapshot };
        let late_writes = match self.late_writes.get() {
            Some(writes) => writes,
            None => {
                let writes = SnapshotView::compute_late_writes(self.shard, reader)?;
                self.late_writes.get_or_init(|| writes)
            }
        };
        let view = SnapshotView { reader, late_writes: late_writes.clone() };
        let mut namespace = Namespace::new(self.shard, Default::default());
        let mut output = loop {
            match self.evaluate_query(&mut namespace) {
                Ok(output) => break output,
                Err(ReadError::Errno(errno)) => return Ok(Err(errno)),
                Err(ReadError::Miss(StoreKey::Inode(id))) => {
                    let inode = view.read_inode(id)?;
                    let inode = inode.map(|value| Versioned { value, epoch: self.snapshot });
                    namespace.insert_loaded(LoadedValue::Inode(id, inode), 0);
                }
                Err(ReadError::Miss(key)) => namespace.load_key(&key, &view)?,
            }
        };
        match (&self.query, &mut output) {
            (
                Query::ReadListing { listing, cursor, .. },
                QueryOutput::Page { entries, is_last },
            ) => {
                let stripe = StripeSnapshot::from_store(listing.directory.inode);
                (*entries, *is_last) = stripe.read_page(&view, cursor, self.page_entry_count)?;
            }
            // A file that had a writer has none in the snapshot.
            (_, QueryOutput::Attributes(attributes))
                if attributes.contents == ContentState::Provisional =>
            {
                attributes.contents = ContentState::default();
            }
            _ => {}
        }
        Ok(Ok(output))
    }

    /// Returns an empty page for `Query::ReadListing`, if the caller may read it.
    fn evaluate_query(&self, namespace: &mut Namespace) -> Result<QueryOutput, ReadError> {
        let Self { caller, query, .. } = self;
        Ok(match query {
            Query::Lookup { parent, name, .. } | Query::Stat { parent, name } => {
                let node = namespace.find_entry(caller, parent, name)?.0.ok_or(Errno::ENOENT)?;
                let is_local_file =
                    !node.is_directory() && node.get_owner_shards().contains(self.shard);
                if !is_local_file || matches!(query, Query::Lookup { stats_file: false, .. }) {
                    return Ok(QueryOutput::Entry { node, lease: None });
                }
                match read_inode(namespace, caller, &Query::GetAttributes { node }) {
                    Err(ReadError::Errno(errno)) => Err(convert_inode_errno(errno).into()),
                    result => result,
                }?
            }
            Query::GetAttributes { node: Node::Directory(directory) } => {
                let header = namespace.get_stripe(directory)?.get_header();
                QueryOutput::SnapshotStripe(Box::new(SnapshotStripe {
                    shard: self.shard,
                    header,
                    entries: None,
                }))
            }
            Query::OpenListing { directory } => {
                let stripe = namespace.get_stripe(directory)?;
                stripe.permissions.check_access(caller, ACCESS_READ)?;
                let (header, entries) = (stripe.get_header(), stripe.inline_entries.clone());
                QueryOutput::SnapshotStripe(Box::new(SnapshotStripe {
                    shard: self.shard,
                    header,
                    entries,
                }))
            }
            Query::ReadListing { listing, .. } => {
                let stripe = namespace.get_stripe(&listing.directory)?;
                stripe.permissions.check_access(caller, ACCESS_READ)?;
                if stripe.inline_entries.is_some() {
                    return Err(Errno::ESTALE.into());
                }
                QueryOutput::Page { entries: Vec::new(), is_last: true }
            }
            _ => read_inode(namespace, caller, query)?,
        })
    }
}
