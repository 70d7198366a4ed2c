//! Serves `varve fsck` and `varve replace-disk`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use varve_core::{ClusterSnapshotState, RepairStatus, ScanId, ShardStateMachine};
use varve_host::JobResult;
use varve_namespace::Action;
use varve_scan::{MaintenanceRequest, MaintenanceResponse, Scanner};

use super::shard::{POLL_INTERVAL, ShardHandle};
use crate::panics::contain_job_panic;
use crate::store::Snapshot;

/// Covers a lease term and a recovery. A repair that is still blocked then counts as refused.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
/// Repairs in one iteration of the shard.
const REPAIR_BATCH_LENGTH: usize = 512;

/// The state of one administration connection, which works on one shard.
pub(super) struct Maintenance {
    shard: ShardHandle,
    snapshot_id: Option<u64>,
    scan: Option<(Snapshot, Scanner)>,
    scan_id: Option<ScanId>,
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        self.end_cluster_snapshot();
    }
}

impl Maintenance {
    pub(super) fn new(shard: ShardHandle) -> Self {
        Self { shard, snapshot_id: None, scan: None, scan_id: None }
    }

    fn end_cluster_snapshot(&mut self) {
        if let Some(id) = self.snapshot_id.take() {
            self.shard.submit_call(move |shard| shard.end_cluster_snapshot(id));
        }
    }

    pub(super) async fn answer_request(
        &mut self,
        request: MaintenanceRequest,
    ) -> Result<MaintenanceResponse> {
        // A snapshot stays valid after this server has stopped leading the shard.
        if !matches!(request, MaintenanceRequest::Scan(_)) {
            self.shard.wait_until(|shard| shard.is_serving()).await?;
        }
        let is_done = match request {
            MaintenanceRequest::BeginSnapshot { id } => {
                self.end_cluster_snapshot();
                self.snapshot_id = Some(id);
                self.scan = None;
                self.scan_id = Some(self.shard.call_server(ShardStateMachine::begin_scan).await?);
                self.shard.call_server(move |shard| shard.begin_cluster_snapshot(id)).await?;
                self.shard
                    .wait_until(move |shard| {
                        shard.get_cluster_snapshot_state(id) != ClusterSnapshotState::Waiting
                    })
                    .await?;
                self.shard
                    .call_server(move |shard| {
                        shard.get_cluster_snapshot_state(id) == ClusterSnapshotState::Ready
                    })
                    .await?
            }
            MaintenanceRequest::TakeSnapshot => self.take_cluster_snapshot().await?,
            MaintenanceRequest::CancelSnapshot => {
                self.end_cluster_snapshot();
                true
            }
            MaintenanceRequest::Scan(request) => {
                let (snapshot, mut scanner) =
                    self.scan.take().context("Scan requires TakeSnapshot")?;
                let run_request =
                    move || (scanner.handle_request(&snapshot, request), (snapshot, scanner));
                let result = tokio::task::spawn_blocking(|| contain_job_panic(run_request)).await?;
                let (response, scan) = result.map_err(anyhow::Error::msg)?;
                self.scan = Some(scan);
                // The shard then moves to an intact copy, on which fsck starts again.
                if let Err(error) = &response
                    && let Some(result) = JobResult::from_scan_error(self.shard.led.store.id, error)
                {
                    self.shard.inbox.push_event(result.into());
                }
                return Ok(MaintenanceResponse::Scan(response?));
            }
            MaintenanceRequest::Repair(actions) => return self.apply_repairs(actions).await,
            MaintenanceRequest::GetLostPeerStatus { peer } => {
                let status =
                    self.shard.call_server(move |shard| shard.get_lost_peer_status(peer)).await?;
                // The outcomes that the status reflects must survive a crash.
                self.shard.flush_log().await?;
                return Ok(MaintenanceResponse::LostPeer(status));
            }
            MaintenanceRequest::FencePeer { peer, replacement } => {
                let is_fenced =
                    self.shard.call_server(move |it| it.fence_peer(peer, replacement)).await?;
                ensure!(is_fenced, "shard {peer} is connected");
                tracing::warn!(%peer, "the peer's disk is declared lost");
                self.shard.flush_log().await.map(|()| true)?
            }
            MaintenanceRequest::SettleWithoutPeer { peer } => self
                .shard
                .call_server(move |shard| shard.settle_without_peer(peer))
                .await
                .map(|()| true)?,
            MaintenanceRequest::ForgetPeerTransactions { peer, replacement } => {
                self.shard
                    .call_server(move |it| it.forget_peer_transactions(peer, replacement))
                    .await?;
                self.shard.flush_log().await.map(|()| true)?
            }
        };
        Ok(if is_done { MaintenanceResponse::Done } else { MaintenanceResponse::SnapshotAbandoned })
    }

    /// Returns false if the snapshot was abandoned.
    async fn take_cluster_snapshot(&mut self) -> Result<bool> {
        let Some(id) = self.snapshot_id else { bail!("TakeSnapshot requires BeginSnapshot") };
        self.shard.call_server(move |shard| shard.take_cluster_snapshot(id)).await?;
        self.shard
            .wait_until(move |shard| {
                shard.get_cluster_snapshot_state(id) != ClusterSnapshotState::Writing
            })
            .await?;
        let snapshot = Snapshot::new(self.shard.led.store.clone());
        // Asked after the snapshot, so that no later checkpoint can be in it.
        let is_written = self
            .shard
            .call_server(move |it| {
                it.get_cluster_snapshot_state(id) == ClusterSnapshotState::Written
            })
            .await?;
        self.end_cluster_snapshot();
        self.scan = is_written
            .then(|| (snapshot.without_caching(), Scanner::new(self.shard.led.leadership.shard)));
        Ok(is_written)
    }

    async fn apply_repairs(&self, actions: Vec<Action>) -> Result<MaintenanceResponse> {
        let scan_id = self.scan_id.context("Repair requires BeginSnapshot")?;
        let (actions, deadline) = (Arc::new(actions), Instant::now() + REPAIR_TIMEOUT);
        let mut statuses = vec![RepairStatus::Pending; actions.len()];
        let mut pending = Vec::from_iter(0..actions.len());
        loop {
            // An empty batch fences the other scans.
            let empty_batch = pending.is_empty().then_some(&[][..]);
            for indexes in pending.chunks(REPAIR_BATCH_LENGTH).chain(empty_batch) {
                let (actions, batch) = (actions.clone(), indexes.to_vec());
                let attempt_repairs = move |shard: &mut ShardStateMachine| {
                    shard.attempt_repairs(scan_id, batch.iter().map(|it| &actions[*it]))
                };
                let Some(results) = self.shard.call_server(attempt_repairs).await? else {
                    return Ok(MaintenanceResponse::SnapshotAbandoned);
                };
                indexes.iter().zip(results).for_each(|(index, status)| statuses[*index] = status);
            }
            pending.retain(|index| statuses[*index] == RepairStatus::Pending);
            if pending.is_empty() || Instant::now() >= deadline {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.shard.flush_log().await?;
        let flags = statuses.into_iter().map(|status| status == RepairStatus::Applied);
        Ok(MaintenanceResponse::Repaired(flags.collect()))
    }
}
