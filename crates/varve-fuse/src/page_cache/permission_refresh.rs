//! Gives the kernel an open file's mode and owner, which it checks against its own copy.
//!
//! Each write makes the kernel discard the replies to running requests, so a file that is written
//! continually would keep old permissions. `fchmod` and `futimens` use the copy without a request.

use std::sync::Arc;
use std::time::Instant;

use tokio::time::timeout;
use varve_client::Error;
use varve_proto::{Errno, Permissions};

use super::OPTIONAL_REFRESH_TIMEOUT;
use super::cached_file::CachedFile;

impl CachedFile {
    /// Returns when the kernel has `permissions` or later ones. After a timeout or an error, the next
    /// call tries again; the servers check the true permissions meanwhile.
    pub(super) async fn refresh_permissions(self: &Arc<Self>, permissions: Permissions) {
        let is_needed = {
            let state = self.state.lock();
            // The kernel applies no other reply during a truncation.
            state.applied_permissions != Some(permissions) && !state.is_truncating
        };
        if is_needed {
            _ = timeout(OPTIONAL_REFRESH_TIMEOUT, Box::pin(self.apply_permissions(permissions)))
                .await;
        }
    }

    /// Notes the result of a read that began at `start_time`.
    pub(super) fn record_permissions(&self, start_time: Instant, permissions: Permissions) {
        let latest = &mut self.state.lock().read_permissions;
        if latest.is_none_or(|(time, _)| time <= start_time) {
            *latest = Some((start_time, permissions));
        }
    }

    /// Returns when the kernel has the owner and group of the latest read. It has had `looked_up`.
    pub(crate) async fn refresh_owner(
        self: &Arc<Self>,
        looked_up: Option<Permissions>,
    ) -> Result<(), Error> {
        let find_unapplied = || {
            let state = self.state.lock();
            let (_, read) = state.read_permissions.filter(|_| !state.is_truncating)?;
            let applied = state.applied_permissions.or(looked_up);
            applied.is_none_or(|it| (it.uid, it.gid) != (read.uid, read.gid)).then_some(read)
        };
        // The timeout lets the paused writes continue.
        while let Some(permissions) = find_unapplied() {
            let application = Box::pin(self.apply_permissions(permissions));
            match timeout(OPTIONAL_REFRESH_TIMEOUT, application).await {
                Ok(Err(error)) if error == Errno::ESTALE => break,
                Ok(result) => return result,
                Err(_) => {}
            }
        }
        Ok(())
    }

    async fn apply_permissions(
        self: &Arc<Self>,
        mut permissions: Permissions,
    ) -> Result<(), Error> {
        let _write_pause = self.write_gate.write().await;
        while self.state.lock().applied_permissions != Some(permissions) {
            let status = self.context.inode_directory.read_status(self.number, false).await?;
            if status.is_none_or(|status| status.permissions == permissions) {
                self.state.lock().applied_permissions = Some(permissions);
            } else {
                self.send_attributes().await?;
                permissions = self.read_attributes().await?.permissions;
            }
        }
        Ok(())
    }
}
