//! Finds the files that have a copy on a lost, old, damaged or draining disk.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use varve_client::Error;
use varve_client::internal::list_object_ids;
use varve_proto::{
    CopyId, DataCopy, DataEpoch, DataServerId, DataState, DiskVersion, FileState, InodeId,
    InodeRole, ObjectId, ObjectSummary, QueueReason, Sharing,
};

use super::file_repair::{FileRepair, Scope, find_attainable_count, find_new_default_count};
use super::rebalance::rebalance_files;
use super::servers::{Condition, ServerView};
use super::{POLL_PERIOD, ShardAccess, Worker};
use crate::{CopyChecker, ObjectClient, Readability};

const PAGE_INODE_COUNT: usize = 1024;
/// Reading a page takes about 1 ms, so this bounds the share of a core.
const PAGE_PAUSE: Duration = Duration::from_millis(10);
const CONCURRENT_FILE_COUNT: usize = 32;
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

/// The files that the latest scan has found, and could not put in the queue.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct ScanCounts {
    pub(super) degraded_file_count: u64,
    pub(super) moving_file_count: u64,
    /// Files that it left to the queue with a copy on a draining server. A file also leaves the queue
    /// if its move fails, so only another scan shows that these have moved.
    pub(super) queued_move_count: u64,
    pub(super) server_digest: u32,
    pub(super) max_copy_count: Option<(u8, InodeId)>,
}

impl ScanCounts {
    fn is_settled(&self) -> bool {
        self.degraded_file_count + self.moving_file_count + self.queued_move_count == 0
    }
}

/// Calls `visit_page` with all files of the shard that have a data state.
pub(super) async fn visit_files(
    worker: &Worker<'_>,
    shard: &impl ShardAccess,
    mut visit_page: impl AsyncFnMut(Vec<(InodeId, FileState)>),
) -> io::Result<()> {
    shard.write_checkpoint().await?;
    let mut start = InodeId(0);
    loop {
        let page = shard.scan_files(start, PAGE_INODE_COUNT)?;
        visit_page(page.files).await;
        let Some(next_inode) = page.next_inode else { return Ok(()) };
        start = next_inode;
        worker.service.engine.sleep(PAGE_PAUSE).await;
    }
}

/// Scans all inodes at the start, and after each change of a data server or of the settings.
pub(super) async fn run_scans(worker: &Worker<'_>, shard: &impl ShardAccess) -> Infallible {
    let (mut retry_delay, mut is_repetition) = (MIN_RETRY_DELAY, false);
    loop {
        let servers = worker.get_servers();
        worker.has_failed_move.store(false, Relaxed);
        let repaired_file_count = worker.counts.lock().repaired_file_count;
        // The scan finds the layouts from before these settings, and the shard refuses later ones.
        shard.publish_settings(servers.settings.clone());
        shard.publish_down_servers(servers.list_down_servers());
        let mut scan = Scan { worker, counts: ScanCounts::default(), is_complete: true };
        let mut result =
            visit_files(worker, shard, async |files| scan.check_page(files).await).await;
        if result.is_ok() && servers.settings.is_rebalancing.get_value() {
            result = rebalance_files(worker, shard).await;
        }
        if let Err(error) = result {
            worker.pause_after_error(&error).await;
            scan.is_complete = false;
        }
        let Scan { mut counts, is_complete, .. } = scan;
        if is_complete {
            counts.server_digest = servers.compute_digest();
        }
        worker.counts.lock().scan = counts;
        worker.count_requests.notify_one();

        // A client that had not learned of the change may have created files during the scan.
        let may_miss_files = !is_repetition
            && (servers.settings.get_version() > 0
                || servers.list_conditions().any(|it| it != Condition::Up));
        let delay = if !is_complete || !counts.is_settled() {
            retry_delay
        } else if may_miss_files {
            worker.service.get_open_lease_term()
        } else {
            Duration::MAX
        };
        let has_changed = || {
            let current = worker.get_servers();
            current.has_changed_since(&servers)
                || (!counts.is_settled() && current.has_gained_space_since(&servers))
        };
        let has_misplaced_file = tokio::select! {
            biased;
            () = worker.wait_until(delay, has_changed) => false,
            () = wait_for_transfers(worker, repaired_file_count), if !counts.is_settled() => false,
            () = wait_for_misplaced_file(worker, shard, counts.is_settled()) => true,
        };
        if has_misplaced_file {
            // The counts omit that file until the next scan has ended.
            worker.counts.lock().scan.server_digest = 0;
            worker.count_requests.notify_one();
        }
        is_repetition = !has_changed() && !has_misplaced_file;
        retry_delay =
            if is_repetition { MAX_RETRY_DELAY.min(2 * retry_delay) } else { MIN_RETRY_DELAY };
    }
}

/// Returns once no transfer is queued, and over `repaired_file_count` have succeeded. Moves that all
/// fail are thus repeated only after the retry delay.
async fn wait_for_transfers(worker: &Worker<'_>, repaired_file_count: u64) {
    let has_finished = || {
        let counts = worker.counts.lock();
        !counts.queue.has_transfers() && counts.repaired_file_count > repaired_file_count
    };
    worker.service.engine.sleep(POLL_PERIOD).await;
    worker.wait_until(Duration::MAX, has_finished).await;
}

/// Returns once a file has become [misplaced](is_misplaced). Unless `is_first`, the status reports a
/// problem already, so only a file that can move counts.
async fn wait_for_misplaced_file(worker: &Worker<'_>, shard: &impl ShardAccess, is_first: bool) {
    loop {
        worker.service.engine.sleep(POLL_PERIOD).await;
        let servers = worker.get_servers();
        let targets = servers.list_up_servers().filter(|(_, it)| is_first || !it.is_full());
        let domain_count = servers.count_domains(targets.map(|(server, _)| server));
        let is_too_low = |count| count < domain_count && (is_first || domain_count > 1);
        if shard.take_min_domain_count().await.is_ok_and(|count| count.is_some_and(is_too_low))
            || (is_first && worker.has_failed_move.load(Relaxed))
        {
            return;
        }
    }
}

struct Scan<'a> {
    worker: &'a Worker<'a>,
    counts: ScanCounts,
    /// No request has failed.
    is_complete: bool,
}

/// What an inode requires of one of its objects.
#[derive(Clone, Copy)]
struct ExpectedObject {
    id: ObjectId,
    version: Option<DiskVersion>,
    /// No disk version reflects that the object has applied it.
    confirmed_epoch: Option<DataEpoch>,
}

impl Scan<'_> {
    async fn check_page(&mut self, files: Vec<(InodeId, FileState)>) {
        let Self { worker, .. } = *self;
        let servers = &*worker.get_servers();
        let files = files.into_iter().filter_map(|(inode, state)| Some((inode, state.data?)));
        // A clone is queued when it is finished.
        let is_checked = |data: &DataState| {
            !data.is_reclaiming && *data.get_role() != InodeRole::UnfinishedClone
        };
        let files = Vec::from_iter(files.filter(|(_, data)| is_checked(data)));
        let inspections = list_expected_objects(&files, servers).into_iter();
        let inspections =
            inspections.map(|(server, objects)| find_outdated_files(worker, server, objects));
        let mut outdated_inodes = BTreeSet::new();
        for result in join_all(inspections).await {
            self.is_complete &= result.is_ok();
            outdated_inodes.extend(result.unwrap_or_default());
        }
        let mut affected_inodes = Vec::new();
        for (inode, data) in files {
            if data.layout.policy.copy_count > 0 && !data.layout.is_empty() && !data.is_retained() {
                let copy_count = Some((data.layout.policy.copy_count, inode));
                self.counts.max_copy_count = self.counts.max_copy_count.max(copy_count);
            }
            if outdated_inodes.contains(&inode) || needs_change(&data, servers) {
                affected_inodes.push(inode);
            } else {
                self.count_file(&data, servers);
            }
        }
        let reconfigure_file =
            |inode| FileRepair::new(worker, inode, Scope::Reconfigure).run_steps();
        let results = futures::stream::iter(affected_inodes).map(reconfigure_file);
        let mut results = results.buffer_unordered(CONCURRENT_FILE_COUNT);
        while let Some(result) = results.next().await {
            match result {
                Some(data) => self.count_file(&data, servers),
                None => self.is_complete = false,
            }
        }
    }

    fn count_file(&mut self, data: &DataState, servers: &ServerView) {
        let is_moving = uses_draining_server(data, servers);
        match data.get_queue_reason() {
            Some(QueueReason::MissingCopy) => {
                return self.counts.queued_move_count += u64::from(is_moving);
            }
            _ if lacks_domain(data, servers) => return self.counts.degraded_file_count += 1,
            Some(QueueReason::ExtraCopy) => {
                return self.counts.queued_move_count += u64::from(is_moving);
            }
            _ => {}
        }
        let versions = data.copy_versions.list_versions();
        let is_degraded = (data.layout.is_mirrored()
            && versions.iter().any(|(copy, _)| servers.get_status(copy.server).is_none()))
            || data.layout.list_copies().any(|(_, copy)| servers.is_removed(copy.server));
        self.counts.degraded_file_count += u64::from(is_degraded);
        self.counts.moving_file_count += u64::from(is_moving && !is_degraded);
    }
}

/// Returns whether a copy must move off a draining server, or to another failure domain.
pub(super) fn is_misplaced(data: &DataState, servers: &ServerView) -> bool {
    uses_draining_server(data, servers) || lacks_domain(data, servers)
}

fn uses_draining_server(data: &DataState, servers: &ServerView) -> bool {
    data.layout.list_copies().any(|(_, copy)| servers.settings.is_draining(copy.server))
}

fn lacks_domain(data: &DataState, servers: &ServerView) -> bool {
    data.layout.stripes.iter().any(|stripe| {
        let copies = stripe.list_in_sync_copies();
        servers.lacks_domain(copies.map(|copy| copy.server), data.layout.get_copy_count())
    })
}

fn needs_change(data: &DataState, servers: &ServerView) -> bool {
    let has_writer = data.lease.sharing != Sharing::None && data.layout.is_mirrored();
    let is_affected = |(_, copy): (usize, &DataCopy)| match servers.get_condition(copy.server) {
        Condition::Draining => true,
        Condition::Failed => data.layout.is_mirrored(),
        Condition::Down => false,
        Condition::Up => {
            has_writer
                && servers
                    .get_status(copy.server)
                    .is_some_and(|it| it.incarnation != copy.incarnation)
        }
    };
    find_new_default_count(data, servers).is_some()
        || find_attainable_count(data, servers).is_some()
        || data.layout.list_copies().any(is_affected)
        || lacks_domain(data, servers)
}

fn list_expected_objects(
    files: &[(InodeId, DataState)],
    servers: &ServerView,
) -> BTreeMap<DataServerId, Vec<ExpectedObject>> {
    let mut objects = BTreeMap::<_, Vec<_>>::new();
    for &(inode, ref data) in files {
        let confirmed_epoch =
            Some(data.fencing.confirmed_epoch).filter(|epoch| *epoch > DataEpoch(0));
        for (_, copy) in data.layout.list_copies().filter(|(_, copy)| !copy.is_joining) {
            let version = data.copy_versions.get_version(copy.get_id());
            if (version.is_some() || confirmed_epoch.is_some())
                && servers.get_status(copy.server).is_some()
            {
                let id = ObjectId { inode, index: copy.object_index };
                let object = ExpectedObject { id, version, confirmed_epoch };
                objects.entry(copy.server).or_default().push(object);
            }
        }
    }
    objects
}

/// Returns the inodes of those `objects` of which `server` may have lost a change.
///
/// A disk that has a version has all earlier ones of that incarnation, unless its journal was
/// damaged. A reboot thus costs one inspected object per page and incarnation.
async fn find_outdated_files(
    worker: &Worker<'_>,
    server: DataServerId,
    objects: Vec<ExpectedObject>,
) -> Result<Vec<InodeId>, Error> {
    let mut sample = objects.clone();
    sample.sort_by_key(|object| object.version.map(|it| (it.incarnation, !it.position)));
    let get_incarnation = |object: &ExpectedObject| object.version.map(|it| it.incarnation);
    sample.dedup_by(|it, later| {
        it.confirmed_epoch.is_none() && get_incarnation(it) == get_incarnation(later)
    });
    let has_lost_records =
        worker.get_servers().get_status(server).is_some_and(|it| it.has_lost_records);
    if !has_lost_records && inspect_objects(worker, server, &sample).await?.is_empty() {
        return Ok(Vec::new());
    }
    inspect_objects(worker, server, &objects).await
}

async fn inspect_objects(
    worker: &Worker<'_>,
    server: DataServerId,
    objects: &[ExpectedObject],
) -> Result<Vec<InodeId>, Error> {
    let request = objects.iter().map(|object| (object.id, object.version)).collect();
    let summaries = ObjectClient::new(worker.client).inspect_objects(server, request).await?;
    let summaries = BTreeMap::from_iter(summaries.into_iter().map(|summary| (summary.id, summary)));
    let is_outdated = |object: &&ExpectedObject| match summaries.get(&object.id) {
        Some(summary) => summary.size > 0 && Some(summary.epoch) < object.confirmed_epoch,
        None => object.version.is_some(),
    };
    Ok(objects.iter().filter(is_outdated).map(|object| object.id.inode).collect())
}

/// Repairs the objects that reads and scrubs have found damaged, whenever their count changes.
pub(super) async fn run_damage_repairs(
    worker: &Worker<'_>,
    shard: &impl ShardAccess,
) -> Infallible {
    let list_damage = || {
        let servers = worker.get_servers();
        Vec::from_iter(
            servers
                .list_statuses()
                .map(|(server, it)| ((server, it.incarnation), it.damaged_object_count)),
        )
    };
    let mut delay = MIN_RETRY_DELAY;
    loop {
        let damage = list_damage();
        for &(server, _) in damage.iter().filter(|(_, count)| *count > 0) {
            if let Err(error) = repair_damaged_objects(worker, shard, server).await {
                tracing::debug!(server = %server.0, %error, "cannot list the damaged objects");
            }
        }
        worker.service.engine.sleep(MIN_RETRY_DELAY).await;
        worker.wait_until(delay, || list_damage() != damage).await;
        let is_stuck = list_damage() == damage;
        delay = if is_stuck { MAX_RETRY_DELAY.min(2 * delay) } else { MIN_RETRY_DELAY };
    }
}

async fn repair_damaged_objects(
    worker: &Worker<'_>,
    shard: &impl ShardAccess,
    (server, incarnation): (DataServerId, u32),
) -> Result<(), Error> {
    let client = ObjectClient::new(worker.client);
    let repair_object = async |object: ObjectSummary| {
        let repair = FileRepair::new(worker, object.id.inode, Scope::RestoreBlocks);
        let Some(data) = repair.run_steps().await else { return };
        // A client with an outdated inode has addressed a copy that is no longer listed.
        let copy = CopyId { server, object_index: object.id.index };
        if !data.layout.is_empty() && !list_object_ids(&data).contains(&copy) {
            let servers = worker.get_servers();
            let down_servers = data.layout.list_copies().map(|(_, copy)| copy.server);
            let down_servers =
                &down_servers.filter(|it| servers.get_status(*it).is_none()).collect();
            let checker =
                CopyChecker { client: worker.client, down_servers, compares_bytes: false };
            if object.size > 0
                && checker.check_readability(object.id.inode, &data).await
                    != Ok(Readability::Readable)
            {
                return;
            }
            // The next pass repeats a deletion that fails.
            let _ = client.delete_copy((server, incarnation), object.id, data.fencing.epoch).await;
        } else if data == DataState::default() {
            // An old disk has brought back an object of a reclaimed file.
            let _ = client.delete_objects(server, vec![object.id]).await;
        }
    };
    let mut after = None;
    loop {
        let mut objects = client.list_damaged_objects(server, after).await?;
        let Some(last) = objects.last() else { return Ok(()) };
        after = Some(last.id);
        objects.retain(|object| object.id.inode.get_owner_shard() == shard.get_id());
        futures::stream::iter(objects)
            .for_each_concurrent(CONCURRENT_FILE_COUNT, &repair_object)
            .await;
    }
}
