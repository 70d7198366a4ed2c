//! Ends the changes of killed or timed-out callers before an unlock, which they must not follow.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;

use super::MIN_POLL_DELAY;
use crate::engine::{AbandonedChange, CallRequest};
use crate::file::open_file::OpenFile;
use crate::file::protocol::retry::is_transient;
use crate::file::service::DataService;
use crate::{Client, Error};

/// The time that a mount gets to abandon the call of a killed process. It is also the delay of a close's
/// unlock while another process's change waits for a dead server.
const RUNNING_CHANGE_TIMEOUT: Duration = Duration::from_millis(250);

/// By sequence, the files of the writes and truncations that have not succeeded while the client had locks.
#[derive(Default)]
pub(in crate::file) struct AbandonedWrites(Mutex<BTreeMap<u64, Weak<OpenFile>>>);

/// Adds its file to [`AbandonedWrites`] when it is dropped, unless it is dismissed.
pub(in crate::file) struct AbandonmentGuard<'a>(pub(in crate::file) &'a Arc<OpenFile>);

impl AbandonmentGuard<'_> {
    pub(in crate::file) fn dismiss_guard(self) {
        std::mem::forget(self);
    }
}

impl Drop for AbandonmentGuard<'_> {
    fn drop(&mut self) {
        let (service, file) = (&self.0.service, Arc::downgrade(self.0));
        if !service.held_locks.is_empty() {
            let mut files = service.abandoned_writes.0.lock();
            files.retain(|_, other| other.strong_count() > 0 && !other.ptr_eq(&file));
            files.insert(service.allocate_sequence(), file);
        }
    }
}

fn keep_transient_error<T>(result: Result<T, Error>) -> Result<(), Error> {
    result.err().filter(is_transient).map_or(Ok(()), Err)
}

impl DataService {
    /// Returns once the currently running changes are answered or abandoned, or after `RUNNING_CHANGE_TIMEOUT`.
    ///
    /// If a job is killed, the exit of the lock's holder can precede the interrupt of its child's call.
    pub(super) async fn wait_for_running_changes(&self, client: &Client) {
        let mut changes = client.get_engine().list_running_changes();
        let deadline = self.engine.get_time() + RUNNING_CHANGE_TIMEOUT;
        let mut poll_delay = MIN_POLL_DELAY;
        while !changes.is_empty() && self.engine.get_time() < deadline {
            self.engine.sleep_until(deadline.min(self.engine.get_time() + poll_delay)).await;
            changes = &changes & &client.get_engine().list_running_changes();
            poll_delay *= 2;
        }
    }

    /// Returns once each change that was abandoned under a lock has been applied, or never will be.
    pub(in crate::file) async fn resolve_abandoned_changes(
        &self,
        client: &Client,
    ) -> Result<(), Error> {
        let files = self.abandoned_writes.0.lock().clone();
        for (sequence, file) in files {
            if let Some(file) = file.upgrade() {
                keep_transient_error(Box::pin(file.wait_for_abandoned_writes(client)).await)?;
            }
            self.abandoned_writes.0.lock().remove(&sequence);
        }
        let changes = client.get_engine().list_abandoned_changes();
        try_join_all(changes.into_iter().map(|it| cancel_change(client, it))).await.map(drop)
    }
}

impl OpenFile {
    async fn wait_for_abandoned_writes(self: &Arc<Self>, client: &Client) -> Result<(), Error> {
        // A shared append, and a truncation under a page lease, continue in a task.
        let deadline = client.compute_deadline();
        drop(self.lock_appends(deadline).await?);
        if self.service.engine.run_until(deadline, self.lease_order.read()).await.is_none() {
            return Err(self.describe_timeout(&self.state.lock()));
        }
        self.wait_for_flush(client).await?;
        // The flush has raised the epoch. A data server refuses a delayed write once it knows that.
        let data = self.refresh_state(client).await?;
        if data.lease.sharing.is_shared() {
            self.run_barrier(client).await?;
        }
        Ok(())
    }
}

/// The acknowledgement makes the coordinator refuse the change. Its answer to a duplicate then follows
/// a transaction that had already started.
async fn cancel_change(client: &Client, abandoned: AbandonedChange) -> Result<(), Error> {
    let AbandonedChange { id, change, credentials } = abandoned;
    let (shard, deadline) = (change.get_coordinator(), client.compute_deadline());
    let client = client.with_credentials(credentials);
    for request in [CallRequest::Acknowledge { shard, id }, CallRequest::Submit { change, id }] {
        match client.run_call(request, deadline, Ok).await {
            Err(Error::Expired { .. }) => {}
            result => keep_transient_error(result)?,
        }
    }
    client.get_engine().forget_abandoned_change(shard, id);
    Ok(())
}
