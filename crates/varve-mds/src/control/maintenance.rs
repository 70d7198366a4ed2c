//! Serves `varve fsck` and `varve replace-disk`. They are rare, so they poll the state machine.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use varve_check::fsck::{MaintenanceRequest, MaintenanceResponse, Scanner};
use varve_core::{ClusterSnapshotState, RepairStatus, Server};
use varve_namespace::Action;

use super::Control;
use super::admin::STOPPING_MESSAGE;
use crate::inbox::Event;
use crate::store::Snapshot;

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Covers a lease term and a recovery. A repair that is still blocked then counts as refused.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
/// Repairs in one iteration of the event loop.
const REPAIR_BATCH_LENGTH: usize = 512;

/// The state of one administration connection.
#[derive(Default)]
pub(super) struct MaintenanceState {
    snapshot_id: Option<u64>,
    scan: Option<(Snapshot, Scanner)>,
}

impl Control {
    async fn call_server<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Server) -> T + Send + 'static,
    ) -> Result<T> {
        let create_event = |reply: tokio::sync::oneshot::Sender<T>| {
            Event::Call(Box::new(move |server| drop(reply.send(call(server)))))
        };
        self.inbox.request_reply(create_event).await.context(STOPPING_MESSAGE)
    }

    async fn wait_until(
        &self,
        condition: impl Fn(&mut Server) -> bool + Copy + Send + 'static,
    ) -> Result<()> {
        while !self.call_server(condition).await? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn flush_log(&self) -> Result<()> {
        let position = self.call_server(Server::request_log_flush).await?;
        self.wait_until(move |server| server.is_log_durable(position)).await
    }

    pub(super) fn end_cluster_snapshot(&self, state: &mut MaintenanceState) {
        if let Some(id) = state.snapshot_id.take() {
            self.inbox
                .push_event(Event::Call(Box::new(move |server| server.end_cluster_snapshot(id))));
        }
    }

    pub(super) async fn answer_maintenance(
        &self,
        request: MaintenanceRequest,
        state: &mut MaintenanceState,
    ) -> Result<MaintenanceResponse> {
        self.wait_until(|server| server.is_serving()).await?;
        let is_done = match request {
            MaintenanceRequest::BeginSnapshot { id } => {
                self.end_cluster_snapshot(state);
                *state = MaintenanceState { snapshot_id: Some(id), scan: None };
                self.call_server(move |server| server.begin_cluster_snapshot(id)).await?;
                self.wait_until(move |server| {
                    server.get_cluster_snapshot_state(id) != ClusterSnapshotState::Waiting
                })
                .await?;
                self.call_server(move |server| {
                    server.get_cluster_snapshot_state(id) == ClusterSnapshotState::Ready
                })
                .await?
            }
            MaintenanceRequest::TakeSnapshot => self.take_cluster_snapshot(state).await?,
            MaintenanceRequest::CancelSnapshot => {
                self.end_cluster_snapshot(state);
                true
            }
            MaintenanceRequest::Scan(request) => {
                let (snapshot, mut scanner) =
                    state.scan.take().context("Scan requires TakeSnapshot")?;
                let run_request =
                    move || (scanner.handle_request(&snapshot, request), (snapshot, scanner));
                let (response, scan) = tokio::task::spawn_blocking(run_request).await?;
                state.scan = Some(scan);
                return Ok(MaintenanceResponse::Scan(response?));
            }
            MaintenanceRequest::Repair(actions) => {
                return Ok(MaintenanceResponse::Repaired(self.apply_repairs(actions).await?));
            }
            MaintenanceRequest::GetLostPeerStatus { peer } => {
                let status =
                    self.call_server(move |server| server.get_lost_peer_status(peer)).await?;
                // The outcomes that the status reflects must survive a crash.
                self.flush_log().await?;
                return Ok(MaintenanceResponse::LostPeer(status));
            }
            MaintenanceRequest::FencePeer { peer, replacement } => {
                let is_fenced =
                    self.call_server(move |it| it.fence_peer(peer, replacement)).await?;
                ensure!(is_fenced, "metadata server {peer} is connected");
                tracing::warn!(%peer, "the peer's disk is declared lost");
                self.flush_log().await.map(|()| true)?
            }
            MaintenanceRequest::SettleWithoutPeer { peer } => self
                .call_server(move |server| server.settle_without_peer(peer))
                .await
                .map(|()| true)?,
            MaintenanceRequest::ForgetPeerTransactions { peer, replacement } => {
                self.call_server(move |it| it.forget_peer_transactions(peer, replacement)).await?;
                self.flush_log().await.map(|()| true)?
            }
        };
        Ok(if is_done { MaintenanceResponse::Done } else { MaintenanceResponse::SnapshotAbandoned })
    }

    /// Returns false if the cut was abandoned.
    async fn take_cluster_snapshot(&self, state: &mut MaintenanceState) -> Result<bool> {
        let Some(id) = state.snapshot_id else { bail!("TakeSnapshot requires BeginSnapshot") };
        self.call_server(move |server| server.take_cluster_snapshot(id)).await?;
        self.wait_until(move |server| {
            server.get_cluster_snapshot_state(id) != ClusterSnapshotState::Writing
        })
        .await?;
        let snapshot = Snapshot::new(self.get_store().context(STOPPING_MESSAGE)?);
        // Asked after the snapshot, so that no later checkpoint can be in it.
        let is_written = self
            .call_server(move |it| {
                it.get_cluster_snapshot_state(id) == ClusterSnapshotState::Written
            })
            .await?;
        self.end_cluster_snapshot(state);
        state.scan = is_written.then(|| (snapshot.without_caching(), Scanner::new(self.server)));
        Ok(is_written)
    }

    /// Returns, for each action, whether it was applied.
    async fn apply_repairs(&self, actions: Vec<Action>) -> Result<Vec<bool>> {
        let (actions, deadline) = (Arc::new(actions), Instant::now() + REPAIR_TIMEOUT);
        let mut statuses = vec![RepairStatus::Pending; actions.len()];
        loop {
            let pending: Vec<_> =
                (0..actions.len()).filter(|it| statuses[*it] == RepairStatus::Pending).collect();
            if pending.is_empty() || Instant::now() >= deadline {
                break;
            }
            for indexes in pending.chunks(REPAIR_BATCH_LENGTH) {
                let (actions, indexes) = (actions.clone(), indexes.to_vec());
                let attempt_repairs = move |server: &mut Server| {
                    Vec::from_iter(
                        indexes.into_iter().map(|it| (it, server.attempt_repair(&actions[it]))),
                    )
                };
                for (index, status) in self.call_server(attempt_repairs).await? {
                    statuses[index] = status;
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.flush_log().await?;
        Ok(statuses.into_iter().map(|status| status == RepairStatus::Applied).collect())
    }
}
