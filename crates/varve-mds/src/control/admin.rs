//! Answers administration requests.

use anyhow::{Context, Result, ensure};
use varve_core::{Rollback, ShardStateMachine};
use varve_host::Host;
use varve_net::{AdminRequest, AdminResponse, Connection, prepare_restarts};
use varve_proto::ShardId;
use varve_proto::codec::{decode_value, encode_value};

use super::Control;
use super::maintenance::Maintenance;
use super::shard::{POLL_INTERVAL, ShardHandle, Unavailable};
use crate::inbox::Event;
use crate::report::Report;

impl Control {
    pub(super) async fn serve_administrator(&self, mut connection: Connection) {
        let mut maintenance = None;
        while let Ok(Some(frame)) = connection.read_frame().await {
            let response = match decode_value(frame) {
                Ok(request) => self.answer_request(request, &mut maintenance).await,
                Err(error) => Err(error.into()),
            };
            // The end of the connection tells the administrator that the error is temporary.
            if response.as_ref().is_err_and(|error| error.is::<Unavailable>()) {
                break;
            }
            let response =
                response.unwrap_or_else(|error| AdminResponse::Failed(format!("{error:#}")));
            if connection.write_frame(&encode_value(&response)).await.is_err() {
                break;
            }
        }
    }

    pub(super) async fn call_host<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Host) -> T + Send + 'static,
    ) -> Result<T> {
        let reply = self.inbox.request_reply(|reply| {
            Event::CallHost(Box::new(move |host| {
                let _ = reply.send(call(host));
            }))
        });
        reply.await.context(Unavailable::Stopping)
    }

    /// Returns the running shards, and the report that lacks them.
    pub(super) async fn list_shards(&self) -> Result<(Vec<ShardHandle>, Report)> {
        let reply = self.inbox.request_reply(Event::GetReport).await;
        let (shards, report) = reply.context(Unavailable::Stopping)?;
        let create_handle = |led| ShardHandle { inbox: self.inbox.clone(), led };
        Ok((shards.into_iter().map(create_handle).collect(), report))
    }

    /// Waits while `shard` starts or has no lease. Returns `None` unless this server leads it.
    async fn find_shard(&self, shard: ShardId) -> Result<Option<ShardHandle>> {
        loop {
            let (shards, report) = self.list_shards().await?;
            let handle = shards.into_iter().find(|handle| handle.led.leadership.shard == shard);
            let is_waiting = report.redundancy.waiting_shards.contains(shard);
            if !is_waiting && (handle.is_some() || report.is_serving) {
                return Ok(handle);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) async fn get_report(&self) -> Result<Report> {
        self.collect_report(Report::add_shard).await
    }

    pub(super) async fn collect_report(
        &self,
        add_shard: fn(&mut Report, &ShardStateMachine),
    ) -> Result<Report> {
        'attempt: loop {
            let (shards, mut report) = self.list_shards().await?;
            for shard in shards {
                let sum = shard.call_server(move |server| {
                    add_shard(&mut report, server);
                    report
                });
                let Ok(sum) = sum.await else { continue 'attempt };
                report = sum;
            }
            return Ok(report);
        }
    }

    async fn start_maintenance(&self, shard: ShardId) -> Result<Maintenance> {
        let handle = self.find_shard(shard).await?;
        Ok(Maintenance::new(handle.with_context(|| format!("another server leads shard {shard}"))?))
    }

    async fn answer_request(
        &self,
        request: AdminRequest,
        maintenance: &mut Option<Maintenance>,
    ) -> Result<AdminResponse> {
        match request {
            AdminRequest::GetStatus => {
                let Report { status, is_serving, .. } = self.get_report().await?;
                Ok(AdminResponse::Status { status: Box::new(status), is_serving })
            }
            AdminRequest::SetFaults(faults) => {
                ensure!(
                    self.is_fault_injection_enabled,
                    "metadata server {} was not started with --enable-fault-injection",
                    self.server
                );
                tracing::warn!(?faults, "injecting faults");
                let reply = self.inbox.request_reply(|reply| Event::SetFaults(faults, reply));
                reply.await.context(Unavailable::Stopping)?;
                Ok(AdminResponse::Done)
            }
            AdminRequest::SetClosed(is_closed) => {
                tokio::task::block_in_place(|| {
                    let marker = self.closure_marker.lock();
                    marker.write_value(is_closed)?;
                    self.inbox.push_event(Event::SetClosed(is_closed));
                    anyhow::Ok(())
                })?;
                tracing::info!(is_closed, "changed whether the server takes new directories");
                // Events are handled in order, so the report follows the change.
                self.get_report().await?;
                Ok(AdminResponse::Done)
            }
            AdminRequest::Maintenance(bytes) => {
                let maintenance = match maintenance {
                    Some(maintenance) => maintenance,
                    None => maintenance
                        .insert(self.start_maintenance(self.server.to_unreplicated_shard()).await?),
                };
                let response = maintenance.answer_request(decode_value(&bytes)?).await?;
                Ok(AdminResponse::Maintenance(encode_value(&response).into()))
            }
            AdminRequest::SelectShard(shard) => {
                *maintenance = Some(self.start_maintenance(shard).await?);
                Ok(AdminResponse::Done)
            }
            AdminRequest::Replication(request) => {
                let call = move |host: &mut Host| {
                    host.update_replicator(|it| it.handle_admin_request(&request))
                };
                let response = self.call_host(call).await?.map_err(anyhow::Error::msg)?;
                Ok(AdminResponse::Replication(response.into()))
            }
            AdminRequest::PrepareRollback(shard, rollback) => {
                let rollback = Rollback::decode(&rollback)?;
                self.call_host(move |host| host.prepare_rollback(shard, rollback)).await?;
                Ok(AdminResponse::Done)
            }
            AdminRequest::RestartShards(restarts) => {
                let (config, credentials) =
                    (self.servers.get_config(), self.servers.get_credentials());
                match prepare_restarts(&config, credentials, &restarts).await {
                    Ok(restart) => Ok(restart.await.map(|()| AdminResponse::Done)?),
                    Err(error) => Ok(AdminResponse::RestartsNotStarted(error.to_string())),
                }
            }
            AdminRequest::InspectReplica(shard, request) => {
                let response = self.inspect_replica(shard, decode_value(&request)?).await?;
                Ok(AdminResponse::Maintenance(encode_value(&response).into()))
            }
            AdminRequest::WriteCheckpoint => {
                for shard in self.list_shards().await?.0 {
                    shard.write_checkpoint().await?;
                }
                Ok(AdminResponse::Done)
            }
        }
    }
}
