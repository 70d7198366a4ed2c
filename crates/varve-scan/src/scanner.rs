//! The part of a check that runs on each shard.

use std::io;
use std::ops::ControlFlow;

use varve_core::{CheckpointSummary, RootCopy};
use varve_namespace::{
    Overlay, StoreKey, StoreReader, UsageSums, Writes, decode_stored_value, scan_files,
};
use varve_proto::{InodeId, Name, Node, ShardId};

use crate::fact::StoredEntry;
use crate::gaps::{GapReader, Gaps};
use crate::pass::{Pass, read_stripe, summarize_stripe};
use crate::protocol::{MAX_BATCH_LENGTH, ScanRequest, ScanResponse};
use crate::snapshot_scanner::SnapshotScanner;

/// Inodes that one request reads. Their states must fit in a frame.
const PAGE_INODE_COUNT: usize = 1024;

/// The state of one check on one shard.
pub struct Scanner {
    shard: ShardId,
    /// The effects of committed transactions that the snapshot holds as prepared.
    writes: Writes,
    pass: Option<Pass>,
    snapshots: SnapshotScanner,
    compares_policies: bool,
    /// `Some` after `ScanRequest::SkipGaps`.
    gaps: Option<Gaps>,
}

impl Scanner {
    pub fn new(shard: ShardId) -> Self {
        let (writes, snapshots) = Default::default();
        Self { shard, writes, pass: None, snapshots, compares_policies: false, gaps: None }
    }

    /// `snapshot` must be the same in all calls. A call may read from disk for a while.
    pub fn handle_request(
        &mut self,
        snapshot: &dyn StoreReader,
        request: ScanRequest,
    ) -> io::Result<ScanResponse> {
        let reader = self.gaps.as_ref().map(|gaps| GapReader { store: snapshot, gaps });
        let (raw_snapshot, snapshot) = (snapshot, reader.as_ref().map_or(snapshot, |it| it));
        let live = Overlay { base: snapshot, writes: &self.writes };
        let view = self.snapshots.get_selected_view(snapshot);
        let store = view.as_ref().map_or(&live as &dyn StoreReader, |view| view);
        Ok(match request {
            ScanRequest::Snapshots(request) => {
                self.snapshots.handle_request(self.shard, snapshot, request)?
            }
            ScanRequest::ComparePolicies => {
                self.compares_policies = true;
                ScanResponse::Done
            }
            ScanRequest::SkipGaps => {
                self.gaps = Some(Gaps::new());
                ScanResponse::Done
            }
            ScanRequest::ListGaps => {
                ScanResponse::Gaps(self.gaps.iter().flat_map(Gaps::list_ranges).collect())
            }
            ScanRequest::ProbeKeys(keys) => {
                self.gaps.get_or_insert_with(Gaps::new).probe_keys(raw_snapshot, keys)
            }
            ScanRequest::ReadCheckpoint => {
                let summary =
                    CheckpointSummary::read_from_store(snapshot).map_err(io::Error::other)?;
                ScanResponse::Checkpoint {
                    inode_count: summary.counts.file_count + summary.counts.directory_count,
                    prepared: summary.prepared.iter().map(|record| record.header.id).collect(),
                    committed: summary.committed,
                }
            }
            ScanRequest::ApplyTransactions(mut ids) => {
                ids.sort_unstable();
                let summary =
                    CheckpointSummary::read_from_store(snapshot).map_err(io::Error::other)?;
                let batch = summary.compute_writes(self.shard, &ids, snapshot)?;
                self.writes = batch.to_map();
                ScanResponse::Done
            }
            ScanRequest::StartPass { bucket_count, selected_buckets } => {
                let mut pass = Pass::new(self.shard, bucket_count, selected_buckets.as_deref());
                pass.compares_policies = self.compares_policies;
                if selected_buckets.is_none() {
                    pass.usage = self.start_recount(snapshot)?;
                }
                self.pass = Some(pass);
                ScanResponse::Done
            }
            ScanRequest::ContinuePass => {
                let pass = self.pass.as_mut().ok_or_else(|| {
                    io::Error::new(io::ErrorKind::InvalidInput, "no pass was started")
                })?;
                pass.gaps = self.gaps.as_ref().map(Gaps::list_ranges);
                ScanResponse::Step(pass.run_step(store)?)
            }
            ScanRequest::ReadFiles(start) => {
                ScanResponse::Files(scan_files(store, start, PAGE_INODE_COUNT)?)
            }
            ScanRequest::ReadRoot { after } => {
                ScanResponse::Root(read_root_page(store, after)?.map(Box::new))
            }
            ScanRequest::ReadStripes(directories) => {
                let mut stripes = Vec::new();
                for directory in directories {
                    let stripe = read_stripe(store, directory)?;
                    stripes.extend(stripe.map(|stripe| summarize_stripe(self.shard, stripe)));
                }
                ScanResponse::Stripes(stripes)
            }
            ScanRequest::FindEntries(pairs) => {
                let mut entries = Vec::new();
                for pairs in pairs.chunk_by(|left, right| left.0 == right.0) {
                    self.find_entries(store, pairs, &mut entries)?;
                }
                ScanResponse::Entries(entries)
            }
        })
    }

    /// Returns `None` while the shard is still counting its inodes from an earlier format.
    fn start_recount(&self, snapshot: &dyn StoreReader) -> io::Result<Option<(u64, UsageSums)>> {
        let usage = CheckpointSummary::read_from_store(snapshot).map_err(io::Error::other)?.usage;
        let mut sums = usage.start_recount();
        // The pass reads these writes, which the counters lack.
        for (key, value) in &self.writes {
            let stored_value = snapshot.get_value(key)?;
            sums.replace_value(self.shard, key, value.as_deref(), stored_value.as_deref());
        }
        Ok((usage.revision > 0).then_some((usage.revision, sums)))
    }

    /// All `pairs` have the same parent.
    fn find_entries(
        &self,
        store: &dyn StoreReader,
        pairs: &[(InodeId, InodeId)],
        entries: &mut Vec<StoredEntry>,
    ) -> io::Result<()> {
        let parent = pairs[0].0;
        let Some(stripe) = read_stripe(store, parent)? else { return Ok(()) };
        let mut visit_entry = |name: Name, node: Node| {
            if pairs.binary_search(&(parent, node.get_inode())).is_ok() {
                entries.push(StoredEntry {
                    shard: self.shard,
                    directory: stripe.handle,
                    name,
                    node,
                });
            }
        };
        if let Some(inline_entries) = stripe.inline_entries {
            inline_entries.into_iter().for_each(|entry| visit_entry(entry.name, entry.node));
            return Ok(());
        }
        let (start, end) = StoreKey::get_entry_range(parent);
        store.scan_range(&start, &end, &mut |key, value| {
            if let (Some(StoreKey::Entry(_, name)), Ok(node)) =
                (StoreKey::decode(key), decode_stored_value(value))
            {
                visit_entry(name, node);
            }
            ControlFlow::Continue(())
        })
    }
}

fn read_root_page(store: &dyn StoreReader, after: Option<Name>) -> io::Result<Option<RootCopy>> {
    let Some(stripe) = read_stripe(store, InodeId::ROOT)? else { return Ok(None) };
    Ok(Some(RootCopy { stripe, entries: read_entry_page(store, InodeId::ROOT, after)? }))
}

/// The namespace check reports keys and values that cannot be decoded.
fn read_entry_page(
    store: &dyn StoreReader,
    directory: InodeId,
    after: Option<Name>,
) -> io::Result<Vec<(Name, Node)>> {
    let (first_key, end) = StoreKey::get_entry_range(directory);
    let start = after.clone().map_or(first_key, |name| StoreKey::Entry(directory, name).encode());
    let mut entries = Vec::new();
    store.scan_range(&start, &end, &mut |key, value| {
        if let (Some(StoreKey::Entry(_, name)), Ok(node)) =
            (StoreKey::decode(key), decode_stored_value(value))
            && after.as_ref() != Some(&name)
        {
            entries.push((name, node));
        }
        if entries.len() < MAX_BATCH_LENGTH {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    })?;
    Ok(entries)
}
