//! Runs the passes of a check and combines the shards' results.

use std::collections::BTreeSet;
use std::io;

use anyhow::Result;
use varve_proto::{DirectoryHandle, InodeId, ShardSet};
use varve_scan::{Fault, PassStep, RankBound, ScanCounts, ScanRequest, ScanResponse};

use crate::analysis::{analyze_inode, analyze_root};
use crate::ancestry::Ancestry;
use crate::gaps::Gaps;
use crate::shards::Shards;
use crate::shards::{ScanConnection, create_response_error};
use crate::spool::Spool;

const INODES_PER_BUCKET: u64 = 64;
/// A shard's digests then take 8 MiB.
const MAX_BUCKET_COUNT: u64 = 1 << 20;

/// A fault, and the path that it is at.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Finding {
    pub fault: Fault,
    /// A part that no entry names is `#INODE`.
    pub path: Option<Vec<u8>>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FsckReport {
    pub counts: ScanCounts,
    /// Transactions that the snapshots held as applied on some shards and prepared on others.
    pub half_applied_count: usize,
    /// Includes the faults that `findings` leaves out.
    pub fault_count: u64,
    pub findings: Vec<Finding>,
    /// The complete snapshots of the file system that were checked.
    pub snapshot_count: usize,
}

/// Entries and inodes that the current pass has read, and an estimate of their total.
#[derive(Debug, Clone, Copy)]
pub struct Progress {
    pub is_detail_pass: bool,
    pub item_count: u64,
    pub total_item_count: u64,
}

struct Driver<'a, C> {
    shards: Shards<'a, C>,
    report_progress: &'a mut dyn FnMut(Progress),
    total_item_count: u64,
    bucket_count: u32,
    max_fault_count: usize,
    faults: Vec<Fault>,
    violations: Vec<RankBound>,
    omitted_fault_count: u64,
}

/// Checks the snapshots behind `connections`, which must form a consistent cut and are in the
/// order of shards. Lists about `max_fault_count` faults at most, and counts the others.
pub(crate) async fn check_namespace(
    connections: &mut [impl ScanConnection],
    root: DirectoryHandle,
    max_fault_count: usize,
    report_progress: &mut dyn FnMut(Progress),
) -> Result<FsckReport> {
    let mut shards = Shards(connections);
    let (inode_count, half_applied_count) = complete_transactions(&mut shards).await?;
    let mut driver = Driver {
        shards,
        report_progress,
        total_item_count: inode_count * 2,
        bucket_count: (inode_count / INODES_PER_BUCKET).clamp(1, MAX_BUCKET_COUNT) as u32,
        max_fault_count,
        faults: Vec::new(),
        violations: Vec::new(),
        omitted_fault_count: 0,
    };
    let (counts, gaps) = loop {
        let counts = driver.find_faults(root).await?;
        if let Some(gaps) = Gaps::probe_keys(&mut driver.shards, &driver.faults).await? {
            break (counts, gaps);
        }
        (driver.faults, driver.violations, driver.omitted_fault_count) = Default::default();
    };

    let Driver { mut shards, mut faults, violations, omitted_fault_count, .. } = driver;
    let ancestry = Ancestry::read_ancestors(&mut shards, &faults, &violations).await?;
    faults.extend(ancestry.explain_violations(&faults, &violations));
    let faults = gaps.replace_faults(faults);
    let create_finding = |fault: Fault| Finding {
        path: fault.get_location().map(|(inode, name)| ancestry.build_path(inode, name)),
        fault,
    };
    let fault_count = faults.len() as u64 + omitted_fault_count;
    let findings = faults.into_iter().map(create_finding).collect();
    Ok(FsckReport { counts, half_applied_count, fault_count, findings, snapshot_count: 0 })
}

/// Makes each scanner apply its prepared transactions that any snapshot shows as committed.
/// Returns the counts of inodes and of those transactions.
async fn complete_transactions(
    shards: &mut Shards<'_, impl ScanConnection>,
) -> Result<(u64, usize)> {
    let (mut total_inode_count, mut all_prepared, mut all_committed) =
        (0, Vec::new(), BTreeSet::new());
    for (_, response) in shards.send_requests(|_| [ScanRequest::ReadCheckpoint]).await? {
        let ScanResponse::Checkpoint { inode_count, prepared, committed } = response else {
            return Err(create_response_error());
        };
        total_inode_count += inode_count;
        all_prepared.push(prepared);
        all_committed.extend(committed);
    }
    all_prepared.iter_mut().for_each(|ids| ids.retain(|id| all_committed.contains(id)));
    shards
        .send_requests(|shard| {
            [ScanRequest::ApplyTransactions(all_prepared[shard.to_index()].clone())]
        })
        .await?;
    Ok((total_inode_count, all_prepared.iter().flatten().collect::<BTreeSet<_>>().len()))
}

impl<C: ScanConnection> Driver<'_, C> {
    async fn find_faults(&mut self, root: DirectoryHandle) -> Result<ScanCounts> {
        let select_root =
            |shard| Vec::from_iter(root.shards.contains(shard).then_some(InodeId::ROOT));
        analyze_root(root, &self.shards.read_stripes(select_root).await?, &mut self.faults);
        let (counts, differing_buckets) = self.run_digest_pass().await?;
        if !differing_buckets.is_empty() {
            self.run_detail_pass(differing_buckets).await?;
        }
        Ok(counts)
    }

    fn limit_faults(&mut self) {
        let excess_count = self.faults.len().saturating_sub(self.max_fault_count)
            + self.violations.len().saturating_sub(self.max_fault_count);
        self.omitted_fault_count += excess_count as u64;
        self.faults.truncate(self.max_fault_count);
        self.violations.truncate(self.max_fault_count);
    }

    /// Advances all shards one step at a time, and gives each step to `visit_step`.
    async fn run_pass(
        &mut self,
        selected_buckets: Option<Vec<u32>>,
        mut visit_step: impl FnMut(&PassStep) -> io::Result<()>,
    ) -> Result<ScanCounts> {
        let is_detail_pass = selected_buckets.is_some();
        let request = ScanRequest::StartPass { bucket_count: self.bucket_count, selected_buckets };
        self.shards.send_requests(|_| [request.clone()]).await?;
        let mut running = ShardSet::from_count(self.shards.0.len());
        let mut counts = ScanCounts::default();
        while !running.is_empty() {
            let create_request =
                |shard| running.contains(shard).then_some(ScanRequest::ContinuePass);
            let mut rank_bounds = Vec::new();
            for (shard, response) in self.shards.send_requests(create_request).await? {
                let ScanResponse::Step(step) = response else {
                    return Err(create_response_error());
                };
                visit_step(&step)?;
                if step.digests.is_some() {
                    running.remove(shard);
                }
                counts.file_count += step.counts.file_count;
                counts.directory_count += step.counts.directory_count;
                counts.entry_count += step.counts.entry_count;
                self.faults.extend(step.faults);
                rank_bounds.extend(step.rank_bounds);
            }
            self.check_rank_bounds(rank_bounds).await?;
            self.limit_faults();
            let item_count = counts.file_count + counts.directory_count + counts.entry_count;
            let total_item_count = self.total_item_count.max(item_count);
            (self.report_progress)(Progress { is_detail_pass, item_count, total_item_count });
        }
        Ok(counts)
    }

    /// An inequality has no additive digest, so the parents' ranks are read, in key order.
    async fn check_rank_bounds(&mut self, mut bounds: Vec<RankBound>) -> Result<()> {
        bounds.sort_unstable();
        bounds.dedup_by_key(|bound| bound.parent);
        let parents: Vec<_> = bounds.iter().map(|bound| bound.parent).collect();
        let positions = self.shards.read_positions(&parents).await?;
        // A parent without a position shows in the digests.
        bounds.retain(|it| {
            positions.get(&it.parent).is_some_and(|(_, parent)| parent.rank > it.bound)
        });
        self.violations.extend(bounds);
        Ok(())
    }

    /// Returns the buckets whose sum is not zero.
    async fn run_digest_pass(&mut self) -> Result<(ScanCounts, Vec<u32>)> {
        let mut sums = vec![0u64; self.bucket_count as usize];
        let add_digests = |step: &PassStep| {
            for (sum, digest) in sums.iter_mut().zip(step.digests.iter().flatten()) {
                *sum = sum.wrapping_add(*digest);
            }
            Ok(())
        };
        let counts = self.run_pass(None, add_digests).await?;
        Ok((counts, (0..self.bucket_count).filter(|bucket| sums[*bucket as usize] != 0).collect()))
    }

    async fn run_detail_pass(&mut self, buckets: Vec<u32>) -> Result<()> {
        let facts_per_bucket = self.total_item_count / u64::from(self.bucket_count);
        let mut spool = Spool::new(facts_per_bucket * buckets.len() as u64);
        let spool_facts =
            |step: &PassStep| step.facts.iter().try_for_each(|fact| spool.add_fact(fact));
        self.run_pass(Some(buckets), spool_facts).await?;
        spool.visit_inodes(|facts| {
            analyze_inode(facts, &mut self.faults);
            self.limit_faults();
        })?;
        Ok(())
    }
}
