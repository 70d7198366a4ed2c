//! Orders a client's changes after a pause behind the end of its silence.
//!
//! Other clients read a silent holder's file without its buffered writes. Once they see a later
//! change of that holder on any shard, such as a marker file, they expect those writes too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::join_all;
use varve_proto::{MonotonicTime, Query};

use super::service::DataService;
use super::state::MAX_TICK_INTERVAL;

/// Has the latest time up to which every pause has been reported, or 0 before the first tick.
#[derive(Default)]
pub(crate) struct PauseDetector(AtomicU64);

impl PauseDetector {
    #[inline]
    pub(crate) fn has_unreported_pause(&self, get_time: impl FnOnce() -> MonotonicTime) -> bool {
        let tick_time = self.0.load(Relaxed);
        tick_time != 0 && get_time() - MonotonicTime(tick_time) > MAX_TICK_INTERVAL
    }

    pub(super) fn record_tick(&self, time: MonotonicTime) {
        self.0.fetch_max(time.0, Relaxed);
    }
}

/// Contacts the homes of the files that have buffered writes. An unreachable home delays that by
/// `MAX_TICK_INTERVAL`, once per pause, and keeps this client as silent.
pub(crate) async fn report_pause(service: Arc<DataService>) {
    let deadline = service.engine.get_time() + MAX_TICK_INTERVAL;
    let files = service.list_files().into_iter();
    let dirty_files = files.filter(|file| file.state.lock().get_buffered_bytes() > 0);
    let homes =
        BTreeMap::from_iter(dirty_files.map(|file| (file.inode.get_home(), file.client.clone())));
    let renewals = homes.iter().map(|(&shard, client)| {
        let query = Query::RenewOpenLeases { shard, holder: service.holder, inodes: Vec::new() };
        client.query_until(query, deadline)
    });
    join_all(Vec::from_iter(renewals)).await;
    // A time beyond `deadline` may follow another pause.
    service.pause_detector.record_tick(service.engine.get_time().min(deadline));
}
