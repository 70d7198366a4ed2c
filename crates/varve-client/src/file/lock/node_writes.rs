//! Orders an unlock after the client's buffered writes to all other files, which the lock may protect.
//!
//! An unlock waits for their commit. If that cannot follow soon, it sends `DataChange::RequireWrites`
//! instead, so that only the users of those files wait.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_all};
use varve_proto::{DataChange, Errno};

use crate::file::open_file::OpenFile;
use crate::file::protocol::retry::{RETRY_DELAY, is_transient};
use crate::{Client, Error};

/// Bound on an unlock's wait for a commit of only other users' writes.
const OTHER_USER_TIMEOUT: Duration = Duration::from_secs(2);

impl OpenFile {
    /// Waits until the earlier writes to all other files are committed, discarded or required. `uid` is the
    /// user that has opened this file.
    pub(super) async fn flush_node_writes(&self, client: &Client, uid: u32) -> Result<(), Error> {
        if self.service.buffer_usage.get_bytes() == 0 {
            return Ok(());
        }
        let mut files = self.service.list_files();
        files.retain(|file| {
            file.inode != self.inode
                && file.state.lock().get_visible_buffers().any(|it| it.get_memory_bytes() > 0)
        });
        let results = join_all(files.iter().map(|file| file.flush_for_unlock(client, uid))).await;
        results.into_iter().collect()
    }

    async fn flush_for_unlock(self: &Arc<Self>, client: &Client, uid: u32) -> Result<(), Error> {
        let (last_write, is_own) = {
            let mut state = self.state.lock();
            (self.request_flush(&mut state), state.flush_queue.has_unfinished_write_by(uid))
        };
        let stall = async {
            let outage = self.wait_for_data_outage();
            match is_own {
                true if client.get_active_version() < 6 => pending().await,
                true => outage.await,
                false => {
                    _ = self
                        .service
                        .engine
                        .run_until(self.get_time() + OTHER_USER_TIMEOUT, outage)
                        .await
                }
            }
        };
        tokio::select! {
            biased;
            result = self.wait_for_write(client, last_write) => match result {
                Err(error) if !is_own || !is_transient(&error) => {}
                result => return result,
            },
            () = stall => {}
        }
        self.require_writes(client, last_write, is_own).await
    }

    /// Returns once the flush may need a stripe of which all copies are unresponsive.
    async fn wait_for_data_outage(&self) {
        let engine = &self.service.engine;
        let (data, is_inline) = {
            let state = self.state.lock();
            let data = state.get_data().clone();
            let is_inline = state.get_size() <= self.service.get_inline_limit()
                && !data.uses_objects(state.cache.get_size());
            (data, is_inline)
        };
        if is_inline || data.layout.is_empty() {
            return pending().await;
        }
        // Most flushes end before this.
        engine.sleep(RETRY_DELAY).await;
        let outages = data.layout.stripes.iter().map(|stripe| {
            let copies = stripe.list_in_sync_copies();
            Box::pin(join_all(copies.map(|copy| engine.wait_until_unresponsive(copy.server))))
        });
        select_all(Vec::from_iter(outages)).await;
    }

    /// Makes other clients wait for the writes up to `last_write`, or fail without them. Unless the
    /// unlock's user has made one (`is_own`), this does not wait for an unreachable owner shard.
    async fn require_writes(
        &self,
        client: &Client,
        last_write: u64,
        is_own: bool,
    ) -> Result<(), Error> {
        let is_shard_unreachable =
            || client.get_unreachable_shards().contains(self.inode.get_owner_shard());
        while client.get_active_version() >= 6 && (is_own || !is_shard_unreachable()) {
            let generation = {
                let mut state = self.state.lock();
                let is_finished = state.flush_queue.get_finished_write() >= last_write;
                let Some(lease) = state.get_lease_mut().filter(|_| !is_finished) else { break };
                lease.required_write = lease.required_write.max(Some(last_write));
                lease.get_generation()
            };
            let change = DataChange::RequireWrites { holder: self.service.holder, generation };
            let sender = if is_own { client } else { &client.with_timeout(OTHER_USER_TIMEOUT) };
            match self.change_data(sender, change).await {
                // The lease has ended, so the flush finishes or resumes it.
                Err(error) if error == Errno::ESTALE => {
                    self.service.engine.sleep(RETRY_DELAY).await
                }
                Err(error) if is_own && is_transient(&error) => return Err(error),
                _ => break,
            }
        }
        Ok(())
    }
}
