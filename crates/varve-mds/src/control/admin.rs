//! Answers administration requests.

use std::ops::ControlFlow;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_bytes::ByteBuf;
use varve_core::StoreReader;
use varve_net::{AdminRequest, AdminResponse, Connection};
use varve_proto::codec::{decode_value, encode_value};

use super::Control;
use super::maintenance::MaintenanceState;
use crate::inbox::{Event, Report};
use crate::store::Snapshot;

const PAGE_BYTES: usize = 1 << 20;
pub(super) const STOPPING_MESSAGE: &str = "the server is stopping";

impl Control {
    pub(super) async fn serve_administrator(&self, mut connection: Connection) {
        let (mut snapshot, mut maintenance) = (None, MaintenanceState::default());
        while let Ok(Some(frame)) = connection.read_frame().await {
            let response = match decode_value(frame) {
                Ok(request) => self.answer_request(request, &mut snapshot, &mut maintenance).await,
                Err(error) => Err(error.into()),
            };
            let response =
                response.unwrap_or_else(|error| AdminResponse::Failed(format!("{error:#}")));
            if connection.write_frame(&encode_value(&response)).await.is_err() {
                break;
            }
        }
        self.end_cut(&mut maintenance);
    }

    pub(super) async fn get_report(&self) -> Result<Report> {
        self.inbox.request_reply(Event::GetReport).await.context(STOPPING_MESSAGE)
    }

    async fn answer_request(
        &self,
        request: AdminRequest,
        snapshot: &mut Option<Arc<Snapshot>>,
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
            AdminRequest::OpenSnapshot => {
                self.inbox.request_reply(Event::WriteCheckpoint).await.context(STOPPING_MESSAGE)?;
                let store = self.get_store().context(STOPPING_MESSAGE)?;
                *snapshot = Some(Arc::new(Snapshot::new(store)));
                Ok(AdminResponse::Done)
            }
            AdminRequest::ScanSnapshot { start, end } => {
                let snapshot = snapshot.clone().context("ScanSnapshot requires OpenSnapshot")?;
                tokio::task::spawn_blocking(move || read_page(&snapshot, &start, &end)).await?
            }
        }
    }
}

fn read_page(snapshot: &Snapshot, start: &[u8], end: &[u8]) -> Result<AdminResponse> {
    let (mut pairs, mut next_start, mut byte_count) = (Vec::new(), None, 0);
    snapshot.scan_range(start, end, &mut |key, value| {
        if byte_count >= PAGE_BYTES {
            next_start = Some(key.to_vec());
            return ControlFlow::Break(());
        }
        byte_count += key.len() + value.len();
        pairs.push((ByteBuf::from(key), ByteBuf::from(value)));
        ControlFlow::Continue(())
    })?;
    Ok(AdminResponse::Page { pairs, next_start })
}
