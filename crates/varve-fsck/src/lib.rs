//! Checks, and repairs, the namespace over all shards.
//!
//! [`check_stores`] checks stores in this process. [`Cluster`] does so through the shards, under
//! load, and [`repair_cluster`] and [`retire_disk`] restore a damaged cluster.
//!
//! # Method
//!
//! **One instant.** The servers write checkpoints that form a consistent cut: each sends a marker to
//! its peers when it starts its checkpoint, and starts its own on receiving one. No operation waits. A
//! transaction that any checkpoint has applied is applied or prepared in all others, and the scan
//! applies the prepared copies in memory (`half_applied_count`). fsck thus sees a state that is exactly
//! consistent unless there is damage. It reads store snapshots, which keep replaced files on disk until
//! it ends.
//!
//! **Changes of leader.** A scan continues on its snapshot after a handover. If a server fails or a
//! copy proves damaged, fsck connects to the new leaders and repeats its current step. If the shard
//! stays on that copy, the step is repeated without the unreadable keys.
//!
//! **Digests.** Each server scans its own snapshot on one thread. Every entry adds a 64-bit hash to the
//! bucket of its inode, and every inode subtracts it once per link; stripes and root copies do the same
//! for what they must agree on. Only the sums, at most 8 MiB per server, go to `varve fsck`. If all are
//! zero, one pass is enough. Otherwise a second pass sends the entries and inodes of the other buckets,
//! which `varve fsck` groups by inode, in `$TMPDIR` once they exceed 64 MiB.
//!
//! **Reachability.** For each directory with subdirectories, fsck reads its rank and compares it with
//! their bounds. If every directory has one entry and ranks increase down every path, everything is
//! reachable from the root.

mod analysis;
mod ancestry;
mod cluster;
mod data;
mod driver;
mod file_paths;
mod gaps;
mod outcomes;
mod repair;
mod replacement;
mod shards;
mod snapshots;
mod spool;

use anyhow::Result;
use varve_namespace::StoreReader;
use varve_proto::{DirectoryHandle, ShardId};
use varve_scan::{ScanRequest, ScanResponse, Scanner};

pub use cluster::Cluster;
pub use data::{DataCheckOptions, DataCounts, ObjectAction, ObjectActionKind};

pub use driver::{Finding, FsckReport, Progress};
pub use outcomes::{decide_in_doubt, list_seen_shards};
pub use repair::{RepairReport, RepairSummary, repair_cluster};
pub use replacement::{retire_disk, settle_without_shards};
use shards::ScanConnection;
pub use varve_scan::{Fault, ScanCounts, SharedAttributes, StoredEntry};

struct LocalScanner<'a>(Scanner, &'a dyn StoreReader);

impl ScanConnection for LocalScanner<'_> {
    async fn send_request(&mut self, request: ScanRequest) -> Result<ScanResponse> {
        Ok(self.0.handle_request(self.1, request)?)
    }
}

/// Checks the stores of all shards, in their order. The stores' checkpoints must form a
/// consistent cut: see `ShardStateMachine::begin_cluster_snapshot`. Checkpoints that start at one instant do.
pub fn check_stores(stores: &[&dyn StoreReader], root: DirectoryHandle) -> Result<FsckReport> {
    let create_scanner = |(index, store)| LocalScanner(Scanner::new(ShardId(index as u8)), store);
    let mut scanners: Vec<_> = stores.iter().copied().enumerate().map(create_scanner).collect();
    let mut ignore_progress = |_| {};
    let check = async {
        shards::Shards(&mut scanners).send_requests(|_| [ScanRequest::ComparePolicies]).await?;
        let mut report =
            driver::check_namespace(&mut scanners, root, usize::MAX, &mut ignore_progress).await?;
        snapshots::check_snapshots(&mut scanners, root, &mut report).await.map(|()| report)
    };
    // Not `block_on`, which cannot be nested in the caller's executor.
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    let mut check = std::pin::pin!(check);
    loop {
        if let std::task::Poll::Ready(result) = check.as_mut().poll(&mut context) {
            return result;
        }
    }
}
