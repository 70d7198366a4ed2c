//! `flock` and `fcntl` locks.

mod abandonment;
mod change;
mod close_hint;
mod deadlock;
mod loss;
mod owners;
mod shared_flock;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use varve_proto::{
    Errno, FileLock, LOCK_HINT_TERM, LockClass, LockMode, LockOwner, LockQuery, LockRequest,
    MonotonicTime,
};

pub(super) use self::abandonment::{AbandonedWrites, AbandonmentGuard};
use self::change::LockChange;
use self::deadlock::DeadlockDetector;
pub(super) use self::loss::{HeldLocks, convert_loss_error};
pub(super) use self::owners::LockOwners;
use super::open_file::OpenFile;
use crate::{Client, Error};

const MIN_POLL_DELAY: Duration = Duration::from_millis(1);
const MAX_POLL_DELAY: Duration = Duration::from_millis(500);
/// The delay between polls is the time waited so far, divided by this. The more waiters a lock has,
/// the longer they wait, and so the less often each one polls.
const POLL_DELAY_DIVISOR: u32 = 8;

/// The lock calls of one [`crate::File`], which documents them.
#[derive(Clone, Copy)]
pub(crate) struct FileLocks<'a> {
    pub(super) client: &'a Client,
    pub(super) shared: &'a Arc<OpenFile>,
    /// Identifies the `File` within its client.
    pub(super) number: u64,
}

impl<'a> FileLocks<'a> {
    fn start_unlock(self, request: LockRequest) -> LockChange<'a> {
        self.shared.start_unlock(request, true)
    }

    pub(crate) async fn set_lock(self, request: LockRequest) -> Result<(), Error> {
        loop {
            match self.try_set_lock(request).await {
                Err(error) if error == Errno::EBUSY => {}
                result => return result,
            }
            if self.find_lock_conflict(request).await?.is_some() {
                return Err(Errno::EAGAIN.into());
            }
        }
    }

    /// Gives `EBUSY` if the holders of all conflicting locks are closing their descriptors, or are about to expire.
    async fn try_set_lock(self, request: LockRequest) -> Result<(), Error> {
        if request.start > request.end {
            return Err(Errno::EINVAL.into());
        } else if request.mode.is_none() {
            return self.start_unlock(request).wait_for_result(self.client).await;
        }
        let owner = request.get_owner(self.shared.service.holder);
        if request.mode == Some(LockMode::Shared) && self.shared.lock_owners.lock().has_owner(owner)
        {
            // A downgrade admits readers, as an unlock does.
            self.shared.flush_node_writes(self.client).await?;
        }
        self.shared.wait_for_flush(self.client).await?;
        self.shared.start_lock(request, self.number).wait_for_result(self.client).await
    }

    pub(crate) async fn wait_for_lock(
        self,
        request: LockRequest,
        cancel: impl Future<Output = ()> + Send,
        detects_deadlock: bool,
    ) -> Result<(), Error> {
        let mut detector = detects_deadlock.then(|| DeadlockDetector::new(self, request));
        let result = self.poll_for_lock(request, cancel, detector.as_mut()).await;
        if let Some(detector) = detector {
            detector.end_wait().await;
        }
        result
    }

    async fn poll_for_lock(
        self,
        request: LockRequest,
        cancel: impl Future<Output = ()>,
        mut detector: Option<&mut DeadlockDetector<'_>>,
    ) -> Result<(), Error> {
        let mut cancel = pin!(cancel);
        let start_time = self.shared.get_time();
        loop {
            match self.try_set_lock(request).await {
                Err(error) if error == Errno::EAGAIN || error == Errno::EBUSY => {}
                result => return result,
            }
            if request.class == LockClass::Flock {
                // As in Linux. Otherwise two conversions to exclusive would wait for each other.
                self.release_locks(request.class, request.owner).await?;
            }
            // A refused `set_lock` is logged, and a query is not.
            loop {
                let find_conflict = async {
                    self.sleep_before_poll(start_time).await;
                    match self.query_conflict(request, false).await {
                        Err(error) if error == Errno::EBUSY => Ok(true),
                        result => result.map(|conflict| conflict.is_some()),
                    }
                };
                let has_conflict = tokio::select! {
                    biased;
                    () = &mut cancel => return Err(Errno::EINTR.into()),
                    result = find_conflict => result?,
                };
                if !has_conflict {
                    break;
                }
                if let Some(detector) = &mut detector {
                    detector.check_for_deadlock().await?;
                }
            }
        }
    }

    async fn sleep_before_poll(self, start_time: MonotonicTime) {
        let engine = &self.shared.service.engine;
        let delay = (engine.get_time() - start_time) / POLL_DELAY_DIVISOR;
        engine.sleep(engine.add_jitter(delay.clamp(MIN_POLL_DELAY, MAX_POLL_DELAY))).await;
    }

    pub(crate) async fn find_lock_conflict(
        self,
        request: LockRequest,
    ) -> Result<Option<FileLock>, Error> {
        let start_time = self.shared.get_time();
        let mut deadline = self.client.compute_deadline();
        if let Some(timeout) = self.client.get_config().options.unreachable_timeout {
            deadline = deadline.min(start_time + timeout);
        }
        loop {
            // By then, every `BeginClose` that preceded this call has expired or was renewed.
            let ignores_closes = self.shared.get_time() - start_time >= LOCK_HINT_TERM;
            match self.query_conflict(request, ignores_closes).await {
                Err(error) if error == Errno::EBUSY => {}
                result => return result,
            }
            if ignores_closes {
                self.shared.get_owner_shard(self.client).check_deadline(deadline)?;
            }
            self.sleep_before_poll(start_time).await;
        }
    }

    async fn query_conflict(
        self,
        mut request: LockRequest,
        ignores_closes: bool,
    ) -> Result<Option<FileLock>, Error> {
        let holder = self.shared.service.holder;
        {
            let owners = self.shared.lock_owners.lock();
            if owners.flock_group.members.len() == 1 {
                request.owner = owners.get_remote_owner(request.get_owner(holder)).number;
            }
        }
        let query = LockQuery::FindConflict { holder, request, ignores_closes };
        self.shared.get_owner_shard(self.client).find_lock(query).await
    }

    pub(crate) async fn release_locks(self, class: LockClass, owner: u64) -> Result<(), Error> {
        let owner = LockOwner { holder: self.shared.service.holder, class, number: owner };
        self.set_lock(LockRequest::create_release(owner)).await
    }

    pub(crate) fn release_descriptor_locks(
        self,
        owner: u64,
        close_end: impl Future<Output = ()> + Send + 'static,
    ) -> impl Future<Output = Result<(), Error>> {
        let owner = LockOwner {
            holder: self.shared.service.holder,
            class: LockClass::Range,
            number: owner,
        };
        let unlock = self.shared.start_descriptor_release(owner);
        async move {
            self.announce_close(close_end).await?;
            unlock.wait_for_result(self.client).await
        }
    }

    /// Starts to release the locks that were taken through this `File`. That continues if the
    /// returned future is dropped.
    pub(super) fn release_file_locks(self) -> impl Future<Output = Result<(), Error>> {
        let owners = self.shared.lock_owners.lock().close_file(self.number);
        let start_release = |owner| self.shared.start_file_release(owner, self.number);
        let releases: Vec<_> = owners.into_iter().map(start_release).collect();
        async move {
            try_join_all(releases.into_iter().map(|release| release.wait_for_result(self.client)))
                .await?;
            Ok(())
        }
    }
}
