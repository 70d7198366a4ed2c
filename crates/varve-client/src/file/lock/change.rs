//! Sends lock changes to the file's owner shard.
//!
//! A lock that its client has forgotten would last as long as that client. So each change runs in a
//! task of its own, without a timeout, and the changes of one owner run in the order of their calls.

use std::pin::pin;
use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::try_join_all;
use tokio::sync::oneshot;
use varve_proto::{DataChange, Errno, LockOwner, LockQuery, LockRequest};

use super::shared_flock::{get_group_owner, is_shared_flock};
use crate::file::open_file::OpenFile;
use crate::file::protocol::retry::{RETRY_DELAY, is_transient};
use crate::{Cause, Client, Error};

type ResultSender = oneshot::Sender<Result<(), Error>>;

/// A change that has started.
pub(super) struct LockChange<'a> {
    file: &'a OpenFile,
    /// `None` if there was nothing to change.
    receiver: Option<oneshot::Receiver<Result<(), Error>>>,
}

impl LockChange<'_> {
    /// Waits for at most the timeout of `client`, or its `unreachable_timeout`.
    pub(super) async fn wait_for_result(self, client: &Client) -> Result<(), Error> {
        let Some(mut receiver) = self.receiver else { return Ok(()) };
        let engine = &self.file.service.engine;
        let stall_count = self.file.lock_owners.lock().stalls.get_count();
        let mut timer = pin!(engine.sleep_until(client.compute_deadline()));
        let cause = loop {
            let progress = self.file.progress.notified();
            // An unlock stalls when `unreachable_timeout` has passed.
            if engine.get_config().options.unreachable_timeout.is_some() {
                self.file.lock_owners.lock().stalls.check_since(stall_count)?;
            }
            tokio::select! {
                biased;
                result = &mut receiver => match result {
                    Ok(result) => return result,
                    Err(_) => break Cause::Closed,
                },
                () = progress => {}
                () = &mut timer => break Cause::Timeout,
            }
        };
        Err(self.file.create_error(cause).into_outcome_unknown())
    }
}

impl OpenFile {
    /// Starts the lock `request` through the `File` with `file_number`.
    pub(super) fn start_lock(
        self: &Arc<Self>,
        request: LockRequest,
        file_number: u64,
    ) -> LockChange<'_> {
        let (sender, receiver) = oneshot::channel();
        let owner = request.get_owner(self.service.holder);
        self.spawn_request(owner, self.clone().run_lock(request, file_number, sender));
        LockChange { file: self, receiver: Some(receiver) }
    }

    /// The unlock follows the earlier writes to this file, and with `syncs_node` those to any file.
    pub(super) fn start_unlock(
        self: &Arc<Self>,
        request: LockRequest,
        syncs_node: bool,
    ) -> LockChange<'_> {
        self.start_conditional_unlock(request, syncs_node, false, None)
    }

    /// Releases the locks of `owner` for the close of one of its descriptors.
    pub(super) fn start_descriptor_release(self: &Arc<Self>, owner: LockOwner) -> LockChange<'_> {
        self.start_conditional_unlock(LockRequest::create_release(owner), true, true, None)
    }

    /// Releases the locks of `owner` for the close of the `File` with `file_number`. If it has locked
    /// through another `File` since, it keeps the locks that it has taken through other `File`s.
    pub(super) fn start_file_release(
        self: &Arc<Self>,
        owner: LockOwner,
        file_number: u64,
    ) -> LockChange<'_> {
        let request = LockRequest::create_release(owner);
        self.start_conditional_unlock(request, true, true, Some(file_number))
    }

    fn start_conditional_unlock(
        self: &Arc<Self>,
        request: LockRequest,
        syncs_node: bool,
        is_close: bool,
        expected_file_number: Option<u64>,
    ) -> LockChange<'_> {
        let owner = request.get_owner(self.service.holder);
        if !self.lock_owners.lock().has_owner(owner) {
            return LockChange { file: self, receiver: None };
        }
        let (sender, receiver) = oneshot::channel();
        let file = self.clone();
        self.spawn_request(owner, async move {
            if is_close {
                file.service.wait_for_running_changes(&file.client).await;
            }
            // A lock file protects other files, whose next user must find them written.
            while syncs_node && let Err(error) = file.flush_node_writes(&file.client).await {
                file.delay_unlock(error).await;
            }
            let file_number = file.lock_owners.lock().get_file_number(owner);
            let unlocks = match (file_number, expected_file_number) {
                (None, _) => Vec::new(),
                (Some(number), Some(expected_number)) if number != expected_number => {
                    file.lock_owners.lock().take_file_unlocks(owner, expected_number)
                }
                _ => vec![request],
            };
            let mut result = Ok(());
            for unlock in unlocks {
                result = result.and(file.send_unlock(unlock).await);
            }
            let _ = sender.send(result);
        });
        LockChange { file: self, receiver: Some(receiver) }
    }

    /// Releases the locks of all owners, within the timeout of `client`.
    pub(in crate::file) async fn release_all_locks(
        self: &Arc<Self>,
        client: &Client,
    ) -> Result<(), Error> {
        let requests =
            self.lock_owners.lock().list_owners().into_iter().map(LockRequest::create_release);
        try_join_all(
            requests.map(|request| self.start_unlock(request, false).wait_for_result(client)),
        )
        .await?;
        Ok(())
    }

    /// Runs `request` after the requests of `owner` that were spawned before it.
    fn spawn_request(
        self: &Arc<Self>,
        owner: LockOwner,
        request: impl Future<Output = ()> + Send + 'static,
    ) {
        let (completion_sender, completion) = oneshot::channel();
        let predecessor = self.lock_owners.lock().begin_request(owner, completion);
        let file = self.clone();
        self.service.engine.spawn_task(async move {
            if let Some(predecessor) = predecessor {
                let _ = predecessor.await;
            }
            request.await;
            file.lock_owners.lock().end_request(owner);
            let _ = completion_sender.send(());
        });
    }

    async fn run_lock(
        self: Arc<Self>,
        request: LockRequest,
        file_number: u64,
        sender: ResultSender,
    ) {
        let owner = request.get_owner(self.service.holder);
        let is_first_lock = self.lock_owners.lock().get_file_number(owner).is_none();
        {
            // While the caller waits, its `File` is open, so its close will find the owner.
            let mut owners = self.lock_owners.lock();
            if sender.is_closed() {
                return;
            }
            owners.set_file_number(owner, Some(file_number));
        }
        let joins_group = is_first_lock
            && is_shared_flock(&request)
            && owner != get_group_owner(owner.holder)
            && self.lock_owners.lock().has_shared_flock();
        let result = if joins_group {
            self.join_flock_group(request).await
        } else {
            self.leave_flock_group(request).and_then(|()| self.send_lock(request)).await
        };
        let is_granted = result.is_ok();
        let is_refused = matches!(result, Err(Error::Errno(_)));
        if is_first_lock && is_refused {
            self.lock_owners.lock().set_file_number(owner, None);
        }
        let is_grant_delivered = sender.send(result).is_ok() && is_granted;
        if is_first_lock && !is_refused && !is_grant_delivered {
            let _ = self.send_unlock(LockRequest::create_release(owner)).await;
        }
    }

    pub(super) async fn send_lock(self: &Arc<Self>, request: LockRequest) -> Result<(), Error> {
        let holder = self.service.holder;
        self.lock_owners.lock().replace_remote_flag(request.get_owner(holder), true);
        loop {
            self.ensure_open_lease(&self.client).await?;
            let eviction_count = self.state.lock().open_lease.get_verified_eviction_count();
            let change = DataChange::SetLock { holder, eviction_count, request };
            match self.get_owner_shard(&self.client).change_data(change).await {
                Ok(_) => return self.record_grant(request, eviction_count).await,
                Err(error) if error == Errno::ESTALE => self.refresh_state(&self.client).await?,
                Err(error) => return Err(self.convert_error(error)),
            };
        }
    }

    /// Records `request`, which the owner shard granted when the file had `eviction_count` evictions.
    async fn record_grant(
        self: &Arc<Self>,
        request: LockRequest,
        mut eviction_count: u64,
    ) -> Result<(), Error> {
        let owner = request.get_owner(self.service.holder);
        // An eviction has fenced the previous holder only for writes in the new epoch.
        self.expire_state();
        loop {
            {
                // `verify_locks` has missed this grant for the evictions that are already known.
                let mut owners = self.lock_owners.lock();
                let known_count = self.get_data().lease.eviction_count;
                if known_count == eviction_count {
                    self.record_lock_change(&mut owners, owner, &request);
                    return Ok(());
                }
                eviction_count = known_count;
            }
            if !self.has_locks_at_owner_shard(&self.client, owner).await? {
                return Err(self.mark_stale());
            }
        }
    }

    /// Flushes and unlocks, and repeats both after a transient error.
    async fn send_unlock(self: &Arc<Self>, request: LockRequest) -> Result<(), Error> {
        let holder = self.service.holder;
        let owner = request.get_owner(holder);
        // The append of a killed process may still be running.
        drop(self.append_order.lock().await);
        while let Err(error) = self.wait_for_flush(&self.client).await
            && is_transient(&error)
        {
            self.delay_unlock(error).await;
        }
        // Once the lock is forgotten, no call could report that it had been taken.
        let confirm_locks = || async {
            match self.ensure_open_lease(&self.client).await {
                Err(error) if error == Errno::ESTALE => {
                    self.check_for_lock_loss(&self.client).await
                }
                result => result,
            }
        };
        while let Err(error) = confirm_locks().await
            && is_transient(&error)
        {
            self.delay_unlock(error).await;
        }
        let group_result = self.leave_flock_group(request).await;
        if self.lock_owners.lock().flock_group.members.contains_key(&owner) {
            return group_result;
        }
        self.record_lock_change(&mut self.lock_owners.lock(), owner, &request);
        // With the last granted range, this also releases those of requests with unknown outcomes.
        let is_last_unlock = !self.lock_owners.lock().has_granted_locks(owner);
        let request = if is_last_unlock { LockRequest::create_release(owner) } else { request };
        let change = DataChange::SetLock { holder, eviction_count: 0, request };
        let may_be_at_owner_shard =
            self.lock_owners.lock().replace_remote_flag(owner, !is_last_unlock);
        while may_be_at_owner_shard
            && !self.is_owner_reopened(owner)
            && let Err(error) = self.change_data(&self.client, change.clone()).await
        {
            if !is_transient(&error) {
                return Err(error);
            }
            self.delay_unlock(error).await;
        }
        if is_last_unlock {
            self.lock_owners.lock().set_file_number(owner, None);
        }
        group_result
    }

    async fn delay_unlock(&self, error: Error) {
        self.lock_owners.lock().stalls.record_error(error.into_outcome_unknown());
        self.progress.notify_waiters();
        self.service.engine.sleep(RETRY_DELAY).await;
    }

    /// Returns whether this file is stale, and `owner` has locked it again through a new open.
    fn is_owner_reopened(self: &Arc<Self>, owner: LockOwner) -> bool {
        let current = self.service.find_file(self.inode);
        current.is_some_and(|file| {
            !Arc::ptr_eq(&file, self) && file.lock_owners.lock().has_owner(owner)
        })
    }

    /// Returns false if the owner shard has taken this client's locks, which it does all at once.
    pub(in crate::file) async fn verify_locks(&self, client: &Client) -> Result<bool, Error> {
        loop {
            let Some((owner, version)) = self.lock_owners.lock().find_grant() else {
                return Ok(true);
            };
            if self.has_locks_at_owner_shard(client, owner).await? {
                return Ok(true);
            } else if self.lock_owners.lock().get_version(owner) == Some(version) {
                return Ok(false);
            }
        }
    }

    async fn has_locks_at_owner_shard(
        &self,
        client: &Client,
        owner: LockOwner,
    ) -> Result<bool, Error> {
        Ok(self.get_owner_shard(client).find_lock(LockQuery::FindLock { owner }).await?.is_some())
    }
}
