//! Counts the inodes from before format 5, while the shard serves.
//!
//! A snapshot of the store has the inodes and the counters of one checkpoint. Their difference stays
//! the same while later changes update both, so it is added whenever the scan ends.

use std::io;
use std::ops::ControlFlow;

use varve_namespace::{Action, StoreKey, StoreReader, UsageRecord, UsageSums};
use varve_proto::{InodeId, ShardId};
use varve_txn::coverage::record_mark;

use crate::context::Context;
use crate::maintenance::attempt_repair;
use crate::store::Scan;
use crate::{CheckpointSummary, PageRead, SnapshotId, StoreRequest};

/// Listings number their snapshots from 1.
const SNAPSHOT: SnapshotId = SnapshotId(u64::MAX);
/// A step then takes a few tens of milliseconds of a store thread.
const STEP_KEY_COUNT: usize = 1 << 16;

#[derive(Default, PartialEq, Eq)]
pub(super) enum RecountState {
    #[default]
    Idle,
    Running,
    /// If the scan has failed, the next sweep allows another.
    Ended,
}

impl RecountState {
    pub(super) fn allow_retry(&mut self) {
        if *self == Self::Ended {
            *self = Self::Idle;
        }
    }
}

pub(crate) struct UsageScan {
    shard: ShardId,
    /// The remaining ranges of keys, last first.
    ranges: Vec<[Vec<u8>; 2]>,
    /// `None` before the first step.
    differences: Option<UsageSums>,
}

impl UsageScan {
    pub(crate) fn run_step(mut self, snapshot: &dyn StoreReader) -> io::Result<Self> {
        let mut differences = match self.differences.take() {
            Some(differences) => differences,
            None => CheckpointSummary::read_from_store(snapshot)
                .map_err(io::Error::other)?
                .usage
                .start_recount(),
        };
        let [start, end] = self.ranges.pop().expect("a finished scan has no step");
        let mut key_count = 0;
        snapshot.scan_range(&start, &end, &mut |key, value| {
            key_count += 1;
            if key_count > STEP_KEY_COUNT {
                self.ranges.push([key.into(), end.clone()]);
                return ControlFlow::Break(());
            }
            differences.replace_value(self.shard, key, None, Some(value));
            ControlFlow::Continue(())
        })?;
        Ok(Self { differences: Some(differences), ..self })
    }
}

fn request_step(context: &mut Context, scan: UsageScan) {
    let read = PageRead { snapshot: SNAPSHOT, scan: Box::new(Scan::Usage(scan)) };
    context.store_requests.push_back(StoreRequest::ReadPage(read));
}

pub(super) fn advance_recount(context: &mut Context) {
    if context.database.namespace.usage.is_complete()
        || context.quotas.recount != RecountState::Idle
    {
        return;
    }
    context.quotas.recount = RecountState::Running;
    context.store_requests.push_back(StoreRequest::OpenSnapshot(SNAPSHOT));
    let create_range = |create_key: fn(InodeId) -> StoreKey| {
        [0, u64::MAX].map(|it| create_key(InodeId(it)).encode())
    };
    let ranges = vec![create_range(StoreKey::Stripe), create_range(StoreKey::Inode)];
    request_step(context, UsageScan { shard: context.id, ranges, differences: None });
}

/// `scan` is `None` if the step has met damage.
pub(crate) fn handle_scan_step(context: &mut Context, scan: Option<UsageScan>) {
    match scan {
        Some(scan) if !scan.ranges.is_empty() => return request_step(context, scan),
        Some(UsageScan { differences, .. }) => {
            record_mark("usage_recounted");
            let entries = differences.unwrap_or_default().list_sorted_entries();
            let action = Action::CorrectUsage(UsageRecord { revision: 0, entries }.into());
            attempt_repair(context, &action);
        }
        None => {}
    }
    context.quotas.recount = RecountState::Ended;
    context.store_requests.push_back(StoreRequest::CloseSnapshot(SNAPSHOT));
}
