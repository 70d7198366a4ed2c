//! Removes the rows that no snapshot needs any more, in logged batches.

use std::io;
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use varve_namespace::{HistoryRow, Retention, StoreReader, scan_history_index};
use varve_proto::{LogPosition, MonotonicTime, SnapshotEpoch};
use varve_txn::coverage::record_mark;

use super::{SnapshotRecord, log_record};
use crate::context::Context;
use crate::listing::Listings;
use crate::store::Scan;

/// Index keys that one scan reads. With `SCAN_INTERVAL`, a shard removes up to 200,000 rows per second.
const SCAN_ROW_COUNT: usize = 1024;
const SCAN_INTERVAL: Duration = Duration::from_millis(5);
/// The delay after a scan has met damage.
const RETRY_DELAY: Duration = Duration::from_secs(60);

type EndEpochs = Option<RangeInclusive<SnapshotEpoch>>;
/// The end epoch and the key of a row.
type Cursor = (SnapshotEpoch, Vec<u8>);

/// One scan of the rows of `Cleanup::end_epochs`, which meets each row once.
struct Pass {
    /// The store then has all rows of the pass, and all removals of earlier passes.
    start_position: LogPosition,
    /// `None` while a scan is running.
    cursor: Option<Cursor>,
    last_end: SnapshotEpoch,
    /// What has been added to `Cleanup::end_epochs` since the pass began.
    added_epochs: EndEpochs,
}

#[derive(Default)]
pub(super) struct Cleanup {
    /// The only logged field: see `SnapshotRecord::Cleanup`.
    pub(super) end_epochs: EndEpochs,
    pass: Option<Pass>,
    pub(super) scan_time: Option<MonotonicTime>,
}

fn extend_range(range: &mut EndEpochs, added: RangeInclusive<SnapshotEpoch>) {
    let old = range.take().unwrap_or(added.clone());
    *range = Some(*old.start().min(added.start())..=*old.end().max(added.end()));
}

impl Cleanup {
    pub(super) fn get_required_position(&self) -> Option<LogPosition> {
        Some(self.pass.as_ref()?.start_position)
    }

    /// A row that only dropped epochs need ends after one of them, and at most at the next retained one.
    pub(super) fn add_dropped_epochs(&mut self, old: &Retention, new: &Retention) {
        let new_count = new.epochs.iter().filter(|epoch| **epoch >= old.bound).count();
        let has_failed_cut = new.bound.0.saturating_sub(old.bound.0) as usize > new_count;
        let failed_cuts = has_failed_cut.then(|| old.bound.get_next()..=new.bound);
        let deleted_epochs = old.epochs.iter().filter(|epoch| !new.includes_epoch(**epoch));
        let deletions = deleted_epochs.map(|it| it.get_next()..=new.find_first_epoch(*it));
        for end_epochs in deletions.chain(failed_cuts) {
            if let Some(pass) = &mut self.pass {
                extend_range(&mut pass.added_epochs, end_epochs.clone());
            }
            extend_range(&mut self.end_epochs, end_epochs);
        }
    }
}

pub(super) fn advance_cleanup(context: &mut Context, listings: &mut Listings, has_backlog: bool) {
    let (now, cleanup) = (context.now.monotonic, &mut context.snapshots.cleanup);
    let Some(end_epochs) = cleanup.end_epochs.clone() else { return };
    if cleanup.scan_time.is_some_and(|time| now < time) {
        return;
    }
    cleanup.scan_time = None;
    let pass = cleanup.pass.get_or_insert_with(|| Pass {
        start_position: context.outbox.get_end_position(),
        cursor: Some((*end_epochs.start(), Vec::new())),
        last_end: *end_epochs.end(),
        added_epochs: None,
    });
    if has_backlog || context.snapshots.stored_position < pass.start_position {
        return;
    }
    if let Some(cursor) = pass.cursor.take() {
        let retention = context.database.namespace.get_retention().clone();
        let scan = CleanupScan { cursor, last_end: pass.last_end, retention };
        listings.start_scan(context, Scan::Cleanup(scan));
    }
}

/// Finds removable rows, on another thread.
pub(crate) struct CleanupScan {
    cursor: Cursor,
    last_end: SnapshotEpoch,
    /// An epoch that it lacks is never retained again.
    retention: Retention,
}

pub(crate) struct CleanupBatch {
    rows: Vec<HistoryRow>,
    next_cursor: Option<Cursor>,
}

impl CleanupScan {
    pub(crate) fn find_rows(&self, store: &dyn StoreReader) -> io::Result<CleanupBatch> {
        let (mut batch, mut row_count) = (CleanupBatch { rows: Vec::new(), next_cursor: None }, 0);
        scan_history_index(store, (self.cursor.0, &self.cursor.1), self.last_end, |row| {
            if row_count == SCAN_ROW_COUNT {
                batch.next_cursor = Some((row.epochs.end, row.key));
                return ControlFlow::Break(());
            }
            row_count += 1;
            if !self.retention.includes_any(row.epochs.clone()) {
                batch.rows.push(row);
            }
            ControlFlow::Continue(())
        })?;
        Ok(batch)
    }
}

/// `batch` is `None` if the scan has failed.
pub(crate) fn finish_cleanup_scan(context: &mut Context, batch: Option<CleanupBatch>) {
    let (now, cleanup) = (context.now.monotonic, &mut context.snapshots.cleanup);
    let pass = cleanup.pass.take().expect("a scan belongs to a pass");
    let Some(CleanupBatch { rows, next_cursor }) = batch else {
        cleanup.scan_time = Some(now + RETRY_DELAY);
        return;
    };
    if !rows.is_empty() {
        record_mark("history_rows_removed");
        log_record(context, SnapshotRecord::RowsRemoved(rows));
    }
    if next_cursor.is_none() {
        return log_record(context, SnapshotRecord::Cleanup(pass.added_epochs));
    }
    context.snapshots.cleanup.pass = Some(Pass { cursor: next_cursor, ..pass });
    context.snapshots.cleanup.scan_time = Some(now + SCAN_INTERVAL);
}
