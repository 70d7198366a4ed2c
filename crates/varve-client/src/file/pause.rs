//! Orders a client's changes after a pause behind the end of its unresponsive period.
//!
//! Other clients read an unresponsive holder's file without its buffered writes. Once they see a later
//! change of that holder on any shard, such as a marker file, they expect those writes too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use varve_proto::{MonotonicTime, Query};

use super::service::DataService;

pub(crate) struct PauseDetector {
    /// The latest time up to which every pause has been reported, or 0 before the first tick.
    tick_time: AtomicU64,
    lease_term: Duration,
}

impl PauseDetector {
    pub(super) fn new(lease_term: Duration) -> Self {
        Self { tick_time: AtomicU64::new(0), lease_term }
    }

    #[inline]
    pub(crate) fn has_unreported_pause(&self, get_time: impl FnOnce() -> MonotonicTime) -> bool {
        let tick_time = self.tick_time.load(Relaxed);
        tick_time != 0 && get_time() - MonotonicTime(tick_time) > self.lease_term
    }

    pub(super) fn record_tick(&self, time: MonotonicTime) {
        self.tick_time.fetch_max(time.0, Relaxed);
    }
}

/// Contacts the owner shards of the files that have buffered writes. An unreachable owner shard delays that by
/// one lease term, once per pause, and keeps this client as unresponsive.
pub(crate) async fn report_pause(service: Arc<DataService>) {
    let deadline = service.engine.get_time() + service.lease_term;
    let files = service.list_files().into_iter();
    let dirty_files = files.filter(|file| file.state.lock().get_buffered_bytes() > 0);
    let owner_shards = BTreeMap::from_iter(
        dirty_files.map(|file| (file.inode.get_owner_shard(), file.client.clone())),
    );
    let renewals = owner_shards.iter().map(|(&shard, client)| {
        let query = Query::RenewOpenLeases { shard, holder: service.holder, inodes: Vec::new() };
        client.query_until(query, deadline)
    });
    join_all(Vec::from_iter(renewals)).await;
    // A time beyond `deadline` may follow another pause.
    service.pause_detector.record_tick(service.engine.get_time().min(deadline));
}
