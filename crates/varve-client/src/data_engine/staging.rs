//! Sends a shared write's payload to the other copies before the primary has stamped it, so that
//! all transfers overlap.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use varve_proto::{DataRequest, DataServerId};

use super::{DataConnectionId, DataEngine};

/// A server that lacks memory drops staged payloads, and each is then sent twice. This pause keeps
/// that from adding to an overload.
const SUSPENSION_DURATION: Duration = Duration::from_secs(10);

/// A payload that a server holds in memory. Dropping it unused discards it there.
pub(super) struct StagedPayload<'a> {
    engine: &'a DataEngine,
    connection: DataConnectionId,
    tag: u64,
    is_used: AtomicBool,
}

impl DataEngine {
    /// Returns `None` if `payload` must be sent with its request.
    pub(super) fn stage_payload(
        &self,
        server: DataServerId,
        payload: &[Bytes],
    ) -> Option<StagedPayload<'_>> {
        if payload.iter().map(Bytes::len).sum::<usize>() < self.config.min_staged_bytes {
            return None;
        }
        let (connection, tag) = self.update_link(server, |link| {
            let is_usable =
                link.get_status().is_ok() && self.get_time() >= link.staging_resume_time;
            is_usable.then(|| (link.id, link.allocate_tag()))
        })?;
        self.driver.send_request(connection, tag, &DataRequest::StagePayload, payload.into());
        Some(StagedPayload { engine: self, connection, tag, is_used: AtomicBool::new(false) })
    }

    pub(super) fn suspend_staging(&self, server: DataServerId) {
        let resume_time = self.get_time() + SUSPENSION_DURATION;
        self.update_link(server, |link| link.staging_resume_time = resume_time);
    }
}

impl StagedPayload<'_> {
    /// Returns the `payload_tag` for a request that the caller sends at once.
    pub(super) fn take_tag(&self) -> u64 {
        self.is_used.store(true, Relaxed);
        self.tag
    }
}

impl Drop for StagedPayload<'_> {
    fn drop(&mut self) {
        let Self { engine, connection, tag, .. } = *self;
        if !*self.is_used.get_mut() {
            engine.update_connection(connection, |_| {
                engine.driver.send_request(connection, tag, &DataRequest::StagePayload, Vec::new());
            });
        }
    }
}
