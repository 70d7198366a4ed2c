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
    ACCESS_READ, CapabilitySet, ContentState, Credentials, Errno, Node, Query, QueryOutput,
    ShardId, SnapshotEpoch, SnapshotStripe,
};
use varve_txn::SendPolicy;
use varve_txn::coverage::record_mark;

use super::SnapshotView;
use super::diff::Comparison;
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

/// A snapshot that the store holds.
struct StoredSnapshot {
    epoch: SnapshotEpoch,
    late_writes: LateWrites,
}

impl StoredSnapshot {
    /// Gives `EAGAIN` until a checkpoint has this shard's part of the snapshot `epoch`.
    fn find_snapshot(context: &mut Context, epoch: SnapshotEpoch) -> Result<Self, Errno> {
        match context.snapshots.sealed_epochs.get(&epoch) {
            Some(position) if *position > context.snapshots.stored_position => Err(Errno::EAGAIN),
            Some(_) => {
                Ok(Self { epoch, late_writes: context.snapshots.late_writes.get_writes(epoch) })
            }
            None if !context.database.namespace.get_retention().includes_epoch(epoch) => {
                Err(Errno::ESTALE)
            }
            // A snapshot is complete only once all shards have durably sealed it.
            None => Err(Errno::EIO),
        }
    }

    fn open_view<'a>(
        &self,
        shard: ShardId,
        store: &'a dyn StoreReader,
    ) -> io::Result<SnapshotView<'a>> {
        if let Some(late_writes) = self.late_writes.get().cloned() {
            return Ok(SnapshotView {
                reader: SnapshotReader { store, snapshot: self.epoch },
                late_writes,
            });
        }
        let view = SnapshotView::open_view(shard, store, self.epoch)?;
        _ = self.late_writes.set(view.late_writes.clone());
        Ok(view)
    }
}

/// `task` has a `Query::AtSnapshot`.
pub(crate) fn start_snapshot_read(context: &mut Context, listings: &mut Listings, task: QueryTask) {
    let now = context.now.monotonic;
    let failure = match SnapshotRead::new(context, &task) {
        Ok(read) => return listings.start_query(context, task.origin, StoreQuery::Snapshot(read)),
        Err(Errno::EAGAIN) if now >= task.deadline => ReadFailure::Unavailable(context.id),
        Err(Errno::EAGAIN) => {
            record_mark("snapshot_read_waited_for_checkpoint");
            context.tasks.suspend_task(Task::Query(Box::new(task)), now + CHECKPOINT_POLL_INTERVAL);
            return;
        }
        Err(errno) => ReadFailure::Errno(errno),
    };
    task.origin.send_response(context, Err(failure), SendPolicy::Immediate);
}

pub(crate) struct SnapshotRead {
    shard: ShardId,
    snapshot: StoredSnapshot,
    /// The earlier snapshot of a `Query::Diff`.
    old_snapshot: Option<StoredSnapshot>,
    caller: Credentials,
    query: Query,
    page_entry_count: usize,
}

impl SnapshotRead {
    fn new(context: &mut Context, task: &QueryTask) -> Result<Self, Errno> {
        let Query::AtSnapshot { snapshot, query, .. } = &task.query else {
            unreachable!("the caller has matched the query")
        };
        let query: Query = decode_value(query).map_err(|_| Errno::EINVAL)?;
        let (shards, old_epoch) = match &query {
            Query::OpenListing { directory }
            | Query::GetAttributes { node: Node::Directory(directory) } => (directory.shards, None),
            Query::Diff(_) if !task.caller.has_global_capability(CapabilitySet::SYS_ADMIN) => {
                return Err(Errno::EPERM);
            }
            Query::Diff(request) => (query.get_shards(), request.old),
            _ => (query.get_shards(), None),
        };
        if !shards.contains(context.id) {
            return Err(Errno::EINVAL);
        }
        Ok(Self {
            shard: context.id,
            snapshot: StoredSnapshot::find_snapshot(context, *snapshot)?,
            old_snapshot: old_epoch
                .map(|it| StoredSnapshot::find_snapshot(context, it))
                .transpose()?,
            caller: task.caller.clone(),
            query,
            page_entry_count: context.settings.page_entry_count,
        })
    }

    pub(crate) fn execute(
        &self,
        store: &dyn StoreReader,
    ) -> io::Result<Result<QueryOutput, Errno>> {
        let view = self.snapshot.open_view(self.shard, store)?;
        if let Query::Diff(request) = &self.query {
            let old =
                self.old_snapshot.as_ref().map(|it| it.open_view(self.shard, store)).transpose()?;
            let page = Comparison { shard: self.shard, old, new: view }.read_page(request)?;
            return Ok(Ok(QueryOutput::DiffPage(page.into())));
        }
        let mut namespace = Namespace::new(self.shard, Default::default());
        let mut output = loop {
            match self.evaluate_query(&mut namespace) {
                Ok(output) => break output,
                Err(ReadError::Errno(errno)) => return Ok(Err(errno)),
                Err(ReadError::Miss(StoreKey::Inode(id))) => {
                    let inode = view.read_inode(id)?;
                    let inode = inode.map(|value| Versioned { value, epoch: self.snapshot.epoch });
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
                stripe.check_access(caller, ACCESS_READ)?;
                let (header, entries) = (stripe.get_header(), stripe.inline_entries.clone());
                QueryOutput::SnapshotStripe(Box::new(SnapshotStripe {
                    shard: self.shard,
                    header,
                    entries,
                }))
            }
            Query::ReadListing { listing, .. } => {
                let stripe = namespace.get_stripe(&listing.directory)?;
                stripe.check_access(caller, ACCESS_READ)?;
                if stripe.inline_entries.is_some() {
                    return Err(Errno::ESTALE.into());
                }
                QueryOutput::Page { entries: Vec::new(), is_last: true }
            }
            _ => read_inode(namespace, caller, query)?,
        })
    }
}
