//! Answers administration requests.

use anyhow::{Context, Result, ensure};
use varve_net::{AdminRequest, AdminResponse, Connection};
use varve_proto::codec::{decode_value, encode_value};

use super::Control;
use super::maintenance::MaintenanceState;
use crate::inbox::{Event, Report};

pub(super) const STOPPING_MESSAGE: &str = "the server is stopping";

impl Control {
    pub(super) async fn serve_administrator(&self, mut connection: Connection) {
        let mut maintenance = MaintenanceState::default();
        while let Ok(Some(frame)) = connection.read_frame().await {
            let response = match decode_value(frame) {
                Ok(request) => self.answer_request(request, &mut maintenance).await,
                Err(error) => Err(error.into()),
            };
            let response =
                response.unwrap_or_else(|error| AdminResponse::Failed(format!("{error:#}")));
            if connection.write_frame(&encode_value(&response)).await.is_err() {
                break;
            }
        }
        self.end_cluster_snapshot(&mut maintenance);
    }

    pub(super) async fn get_report(&self) -> Result<Report> {
        self.inbox.request_reply(Event::GetReport).await.context(STOPPING_MESSAGE)
    }

    async fn answer_request(
        &self,
        request: AdminRequest,
        maintenance: &mut MaintenanceState,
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
                reply.await.context(STOPPING_MESSAGE)?;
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
                let response = self.answer_maintenance(decode_value(&bytes)?, maintenance).await?;
                Ok(AdminResponse::Maintenance(encode_value(&response).into()))
            }
            AdminRequest::WriteCheckpoint => {
                self.inbox.request_reply(Event::WriteCheckpoint).await.context(STOPPING_MESSAGE)?;
                Ok(AdminResponse::Done)
            }
        }
    }
}
