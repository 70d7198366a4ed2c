//! Reads a file of a snapshot with read-ahead. Its bytes never change, so no unit becomes invalid.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use varve_proto::{InodeId, STRIPE_UNIT_BYTES, SnapshotEpoch};

use super::protocol::snapshot_read::SnapshotContents;
use super::service::DataService;
use super::state::read_ahead::{ReadAheadUnits, ReadPattern, collect_units};
use crate::data_engine::DataEngine;
use crate::{Client, Error};

const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct SnapshotReader {
    /// Of the live namespace.
    client: Client,
    service: Arc<DataService>,
    contents: Arc<SnapshotContents>,
    size: u64,
    pattern: Mutex<ReadPattern>,
    /// Created by the first sequential read.
    units: Mutex<Option<Arc<Mutex<ReadAheadUnits>>>>,
}

impl SnapshotReader {
    /// `snapshot` has a client that reads it.
    pub(crate) fn new(
        client: Client,
        inode: InodeId,
        snapshot: (Client, SnapshotEpoch),
        size: u64,
    ) -> Result<Self, Error> {
        let contents = SnapshotContents::new(client.clone(), inode, snapshot, size).into();
        let (service, (pattern, units)) = (client.get_data_service()?.clone(), Default::default());
        Ok(Self { client, service, contents, size, pattern, units })
    }

    /// Reads `range`, which is not empty, and lies below the size.
    pub(crate) async fn read_range(&self, range: Range<u64>) -> Result<Bytes, Error> {
        let (engine, size) = (&self.service.engine, self.size);
        let window_bytes = self.pattern.lock().record_read(range.start, range.end - range.start);
        let start_read = |offset: u64| {
            let (contents, end) = (self.contents.clone(), size.min(offset + STRIPE_UNIT_BYTES));
            let (task, handle) =
                async move { contents.read_range(offset..end).await.ok() }.remote_handle();
            engine.spawn_task(task);
            handle
        };
        let reads = (window_bytes > 0).then(|| {
            let (end, permits) =
                (size.min(range.end + window_bytes), &self.service.read_ahead_units);
            self.get_units().lock().advance_window(
                &range,
                end,
                engine.get_time(),
                permits,
                start_read,
            )
        });
        if let Some(reads) = reads.flatten() {
            let deadline = self.client.compute_deadline();
            if let Some(Some(bytes)) =
                engine.run_until(deadline, collect_units(reads, &range)).await
            {
                return Ok(bytes);
            }
            self.get_units().lock().remove_range(range.clone());
        }
        self.contents.read_range(range).await
    }

    /// See [`SnapshotContents::skip_holes`].
    pub(crate) async fn skip_holes(&self, offset: u64) -> Result<u64, Error> {
        self.contents.skip_holes(offset).await
    }

    fn get_units(&self) -> Arc<Mutex<ReadAheadUnits>> {
        let create_units = || {
            let (units, engine) = (Arc::default(), &self.service.engine);
            engine.spawn_task(remove_idle_units(engine.clone(), Arc::downgrade(&units)));
            units
        };
        self.units.lock().get_or_insert_with(create_units).clone()
    }
}

/// Returns the memory of an idle reader to the client's other files, until the reader is dropped.
async fn remove_idle_units(engine: Arc<DataEngine>, units: Weak<Mutex<ReadAheadUnits>>) {
    loop {
        engine.sleep(IDLE_CHECK_INTERVAL).await;
        let Some(units) = units.upgrade() else { return };
        units.lock().remove_idle_units(engine.get_time());
    }
}
