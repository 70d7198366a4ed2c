//! The worker that keeps the copies of one shard's files complete and equal.
//!
//! Scans find files, and make the change that puts each in the shard's durable queue. Passes over
//! that queue copy the bytes. Every step starts from the current inode, so a worker that is
//! stopped, replaced or outdated at any point does no harm.
//!
//! | Event | Reaction |
//! |---|---|
//! | A read waits 0.75 s while its node receives no file's bytes, or else 30 s | It also goes to the next copy, unless the copies may differ |
//! | Only a writer cannot reach a server | After it has removed that copy twice, the file gets one elsewhere. That server is tried again after 10 s, then after twice as long, or once the file has no writer |
//! | A server is unresponsive for 2 s | Readers use another copy. Writers remove its copies from their files. Other files do not change |
//! | It returns | Its copies rejoin, and receive only the 1 MiB units that differ. It checks the checksums of the others |
//! | It stays away, or its disk stays stalled | A removed copy is rebuilt elsewhere after 1 s per 8 MiB of its size. All its copies are after `data_rebuild_delay_seconds` (600) in the metadata servers' cluster file |
//! | It starts on an empty or old disk | The copies that lack a write are rebuilt. An old disk may also hold objects that were deleted since, which `varve fsck --repair` removes |
//! | A read or the scrub finds a bad block | The block is rewritten from another copy. If none is in sync, a removed copy serves where it has the same bytes; the call waits for that server |
//! | A stripe has two copies in one failure domain, and another domain is up | One of them moves there |
//! | A lower count, a drain or a rebalancing removes a copy | The remaining copies are first read in full. If one has a bad block, the removal waits until it is rewritten, or proves to be bad on all copies |
//! | A removed copy is no longer needed | Its object is deleted only after a remaining copy was read in full without a bad block |
//! | A writer dies, or write-sharing ends | The copies are compared, and made equal |
//!
//! A worker beside each metadata shard does this for the shard's files, so the bytes pass through the
//! metadata servers. Each worker has at most 4 MiB in flight from one data server and 24 MiB in all,
//! and pauses for as long as each transfer took.
//!
//! Whenever a shard starts or a data server starts, fails or stalls, or a client could not reach a
//! failure domain, the worker reads all the shard's inodes, at up to 100,000 per second. That scan
//! changes only the files that need repair.

mod additions;
mod compare;
mod file_repair;
mod plan;
mod queue;
mod rebalance;
mod scan;
mod servers;
mod verify;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use varve_client::internal::{DataService, OwnerShard};
use varve_client::{Client, Error};
use varve_proto::{DataRepairStatus, InodeId};

use self::additions::RecentAdditions;
use self::compare::{Throttle, VerifiedUnits};
use self::queue::QueueCounts;
use self::scan::ScanCounts;
pub(super) use self::servers::ServerView;
use crate::ShardAccess;

/// How often the worker reads the data servers' latest heartbeats.
const POLL_PERIOD: Duration = Duration::from_millis(250);

struct Worker<'a> {
    client: &'a Client,
    service: &'a DataService,
    servers: Mutex<Arc<ServerView>>,
    throttle: Throttle,
    verified_units: VerifiedUnits,
    recent_additions: RecentAdditions,
    counts: Mutex<Counts>,
    /// Ends the pause before the next count of the queue.
    count_requests: Notify,
    /// The files whose bytes a task is copying.
    busy_inodes: Mutex<BTreeSet<InodeId>>,
    /// Since the latest scan began, a file has left the queue with a copy that must still move.
    has_failed_move: AtomicBool,
}

#[derive(Default)]
struct Counts {
    queue: QueueCounts,
    scan: ScanCounts,
    repaired_file_count: u64,
    copied_bytes: u64,
}

/// Repairs, moves and compares the copies of the files of `shard`, forever. The copies on a data
/// server that has been down for `rebuild_delay` are replaced.
pub async fn run_repair_worker(
    client: &Client,
    shard: &impl ShardAccess,
    rebuild_delay: Duration,
) -> Result<Infallible, Error> {
    let service = &**client.get_data_service()?;
    while service.engine.get_driver().get_server_count() == 0 {
        service.engine.sleep(POLL_PERIOD).await;
    }
    // The shard enforces these, so data servers that have lost them must get them back.
    let settings = loop {
        match shard.read_settings().await {
            Ok(settings) => break settings,
            Err(_) => service.engine.sleep(POLL_PERIOD).await,
        }
    };
    let servers = ServerView::new(settings, rebuild_delay).refresh_view(&service.engine).await;
    let worker = Worker {
        client,
        service,
        servers: Mutex::new(Arc::new(servers)),
        throttle: Throttle::default(),
        verified_units: VerifiedUnits::default(),
        recent_additions: RecentAdditions::default(),
        counts: Mutex::default(),
        count_requests: Notify::new(),
        busy_inodes: Mutex::default(),
        has_failed_move: AtomicBool::new(false),
    };
    tokio::select! {
        biased;
        never = worker.watch_servers(shard) => Ok(never),
        never = scan::run_scans(&worker, shard) => Ok(never),
        never = scan::run_damage_repairs(&worker, shard) => Ok(never),
        never = queue::run_counts(&worker, shard) => Ok(never),
        never = queue::run_repairs(&worker, shard) => Ok(never),
    }
}

impl Worker<'_> {
    fn get_owner_shard(&self, inode: InodeId) -> OwnerShard<'_> {
        OwnerShard { client: self.client, engine: &self.service.engine, inode }
    }

    fn get_servers(&self) -> Arc<ServerView> {
        self.servers.lock().clone()
    }

    fn get_status(&self, scan: ScanCounts) -> DataRepairStatus {
        let Counts { queue, repaired_file_count, copied_bytes, .. } = *self.counts.lock();
        let queued_move_count =
            if queue.has_transfers() { queue.moving_file_count } else { scan.queued_move_count };
        DataRepairStatus {
            degraded_file_count: queue.degraded_file_count + scan.degraded_file_count,
            moving_file_count: queued_move_count + scan.moving_file_count,
            repaired_file_count,
            copied_bytes,
            scanned_server_digest: scan.server_digest,
            max_copy_count: scan.max_copy_count,
            snapshot_bytes: queue.snapshot_bytes,
        }
    }

    async fn watch_servers(&self, shard: &impl ShardAccess) -> Infallible {
        loop {
            self.service.engine.sleep(POLL_PERIOD).await;
            let servers = self.get_servers().refresh_view(&self.service.engine).await;
            if servers.settings != self.get_servers().settings {
                shard.publish_settings(servers.settings.clone());
            }
            if servers.has_changed_since(&self.get_servers()) {
                shard.publish_down_servers(servers.list_down_servers());
            }
            *self.servers.lock() = Arc::new(servers);
            self.recent_additions.remove_expired(self.service.engine.get_time());
        }
    }

    async fn pause_after_error(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::NotConnected {
            return self.service.engine.sleep(POLL_PERIOD).await;
        }
        tracing::error!(%error, "the repair worker cannot read its shard");
        self.service.engine.sleep(self.service.get_open_lease_term() / 6).await;
    }

    /// Returns after `timeout`, or once `is_due` holds.
    async fn wait_until(&self, timeout: Duration, is_due: impl Fn() -> bool) {
        let engine = &self.service.engine;
        let start_time = engine.get_time();
        while !is_due() && engine.get_time() - start_time < timeout {
            engine.sleep(POLL_PERIOD).await;
        }
    }
}
