//! `flock` and `fcntl` locks.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use varve_proto::{DataChange, Errno, FileLock, LockClass, LockRequest};

use super::File;
use super::flush::{RETRY_DELAY, is_transient};
use super::open_file::OpenFile;
use crate::{Client, Error};

const MIN_POLL_DELAY: Duration = Duration::from_millis(1);
const MAX_POLL_DELAY: Duration = Duration::from_millis(50);

fn create_release(class: LockClass, owner: u64) -> LockRequest {
    LockRequest { class, owner, pid: 0, start: 0, end: u64::MAX, mode: None }
}

impl File {
    /// Locks, converts or unlocks. A conflict gives `EAGAIN`. It first syncs this client's writes,
    /// and a new lock makes reads see all that was synced before.
    pub async fn set_lock(&self, request: LockRequest) -> Result<(), Error> {
        let _order = self.shared.lock_order.lock().await;
        self.shared.change_lock(&self.client, self.number, request).await
    }

    /// Waits for the lock. If `cancel` completes first, fails with `EINTR` and holds no new lock.
    /// Waiters poll, so they are served in no particular order, and deadlocks are not detected.
    pub async fn wait_for_lock(
        &self,
        request: LockRequest,
        cancel: impl Future<Output = ()> + Send,
    ) -> Result<(), Error> {
        let mut cancel = pin!(cancel);
        loop {
            tokio::select! {
                result = self.wait_until_available(request) => result?,
                () = &mut cancel => return Err(Errno::EINTR.into()),
            }
            match self.set_lock(request).await {
                Err(error) if error == Errno::EAGAIN => {}
                result => return result,
            }
        }
    }

    async fn wait_until_available(&self, request: LockRequest) -> Result<(), Error> {
        let mut delay = MIN_POLL_DELAY;
        while request.mode.is_some() && self.find_lock_conflict(request).await?.is_some() {
            if request.class == LockClass::Flock {
                // As in Linux. Otherwise two conversions to exclusive would wait for each other.
                self.release_locks(request.class, request.owner).await?;
            }
            let engine = &self.shared.service.engine;
            engine.sleep(engine.add_jitter(delay)).await;
            delay = (2 * delay).min(MAX_POLL_DELAY);
        }
        Ok(())
    }

    /// Returns a lock that prevents `request`, like `F_GETLK`.
    pub async fn find_lock_conflict(
        &self,
        request: LockRequest,
    ) -> Result<Option<FileLock>, Error> {
        let holder = self.shared.service.holder;
        let locks = self.shared.refresh_state(&self.client).await?.locks;
        Ok(locks.into_iter().find(|lock| lock.is_conflicting(holder, &request)))
    }

    /// Releases all locks of `owner`. Sends nothing if it has none.
    pub async fn release_locks(&self, class: LockClass, owner: u64) -> Result<(), Error> {
        if !self.shared.state.lock().lock_owners.contains_key(&(class, owner)) {
            return Ok(());
        }
        self.set_lock(create_release(class, owner)).await
    }
}

impl OpenFile {
    /// Returns false if the home has taken this client's locks, which it does all at once.
    pub(super) async fn verify_locks(&self, client: &Client) -> Result<bool, Error> {
        if self.state.lock().granted_locks.is_empty() {
            return Ok(true);
        }
        let locks = self.refresh_state(client).await?.locks;
        Ok(locks.iter().any(|lock| lock.holder == self.service.holder)
            || self.state.lock().granted_locks.is_empty())
    }

    /// The caller holds `lock_order`.
    async fn change_lock(
        self: &Arc<Self>,
        client: &Client,
        file_number: u64,
        request: LockRequest,
    ) -> Result<(), Error> {
        let (holder, key) = (self.service.holder, (request.class, request.owner));
        if request.mode.is_none() && !self.state.lock().lock_owners.contains_key(&key) {
            return Ok(());
        }
        self.wait_for_flush(client).await?;
        let record_result = || {
            let mut state = self.state.lock();
            // Locks that a later one conflicts with are lost, which revalidation reports.
            if let Ok(locks) = request.apply_to_locks(holder, &state.granted_locks) {
                state.granted_locks = locks;
            }
        };
        if request.mode.is_some() {
            self.ensure_open_lease(client).await?;
            // Before sending: after an unknown outcome, the close must still release the lock.
            self.state.lock().lock_owners.insert(key, file_number);
        } else {
            record_result();
        }
        self.change_data(client, DataChange::SetLock { holder, request }).await?;
        if request.mode.is_some() {
            record_result();
            self.expire_state();
        } else if request.start == 0 && request.end >= i64::MAX as u64 {
            self.state.lock().lock_owners.remove(&key);
        }
        Ok(())
    }

    /// Returns an owner whose locks end when `File` number `file_number` is closed.
    pub(super) fn find_lock_owner(&self, file_number: u64) -> Option<(LockClass, u64)> {
        let state = self.state.lock();
        state.lock_owners.iter().find(|(_, number)| **number == file_number).map(|(key, _)| *key)
    }

    pub(super) async fn release_file_locks(
        self: &Arc<Self>,
        client: &Client,
        file_number: u64,
    ) -> Result<(), Error> {
        let _order = self.lock_order.lock().await;
        while let Some((class, owner)) = self.find_lock_owner(file_number) {
            self.change_lock(client, file_number, create_release(class, owner)).await?;
        }
        Ok(())
    }

    /// A lock that is never released would last as long as this client, so this does not give up.
    pub(super) async fn release_file_locks_persistently(self: Arc<Self>, file_number: u64) {
        while self
            .release_file_locks(&self.client, file_number)
            .await
            .is_err_and(|e| is_transient(&e))
        {
            self.service.engine.sleep(RETRY_DELAY).await;
        }
    }
}
