//! Keeps the buffered writes of a client that has lost a lock from taking effect under its next holder.
//!
//! A lock may protect any file. Other clients read past a file's buffered writes only after its open lease
//! has lapsed, and reads do not fence those writes. So the flush verifies all locks after such a lapse.

use std::future::pending;
use std::sync::Arc;

use futures::future::join_all;
use varve_proto::{Errno, LockOwner, LockRequest};

use super::LockOwners;
use crate::Error;
use crate::file::open_file::OpenFile;
use crate::file::service::DataService;

impl DataService {
    fn list_locked_files(&self) -> Vec<Arc<OpenFile>> {
        let mut files = self.list_files();
        files.retain(|file| file.state.lock().has_locks);
        files
    }

    /// Returns false if any file with locks is stale. `State::lock_loss_count` then includes that file.
    pub(in crate::file) async fn verify_all_locks(&self) -> Result<bool, Error> {
        let files = self.list_locked_files();
        let results = join_all(files.iter().map(|file| file.ensure_open_lease(&file.client))).await;
        let has_all_locks = results.iter().all(Result::is_ok);
        let error = results.into_iter().filter_map(Result::err).find(|it| *it != Errno::ESTALE);
        error.map_or(Ok(has_all_locks), Err)
    }
}

impl OpenFile {
    /// See [`LockOwners::record_change`]. `owners` are those of this file.
    pub(super) fn record_lock_change(
        &self,
        owners: &mut LockOwners,
        owner: LockOwner,
        request: &LockRequest,
    ) {
        owners.record_change(owner, request);
        self.state.lock().has_locks = owners.has_any_lock();
    }

    /// Makes the file stale if both its open lease has lapsed and a lock was lost during its buffered writes.
    pub(in crate::file) async fn discard_late_writes(&self) -> Result<(), Error> {
        let replace_flag = |value| {
            let mut state = self.state.lock();
            let lease = state.get_lease_mut();
            lease.is_some_and(|it| std::mem::replace(&mut it.requires_lock_check, value))
        };
        while replace_flag(false) {
            Box::pin(self.service.verify_all_locks())
                .await
                .inspect_err(|_| _ = replace_flag(true))?;
            if self.state.lock().has_lost_lock_since_write() {
                self.mark_stale();
            }
        }
        Ok(())
    }

    /// Returns once the open lease has lapsed during a batch, if the client has or has lost a lock by then.
    pub(in crate::file) async fn wait_for_lapse_under_lock(&self) {
        loop {
            let (expiry, requires_check) = {
                let state = self.state.lock();
                let lease = state.get_lease().filter(|it| it.get_batch().is_some());
                (state.open_lease.get_expiry(), lease.map(|it| it.requires_lock_check))
            };
            match requires_check {
                None => return pending().await,
                Some(false) if self.get_time() < expiry => {
                    self.service.engine.sleep_until(expiry).await
                }
                Some(_) => break,
            }
        }
        if self.service.list_locked_files().is_empty()
            && !self.state.lock().has_lost_lock_since_write()
        {
            pending().await
        }
    }
}
