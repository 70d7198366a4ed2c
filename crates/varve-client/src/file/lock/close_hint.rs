//! Makes conflicting requests wait while a `close` may be about to release a `File`'s locks.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use varve_proto::{LOCK_HINT_TERM, LockOwner, LockQuery};

use super::FileLocks;
use crate::Error;
use crate::file::open_file::OpenFile;

/// Must be well below `LOCK_HINT_TERM`.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A descriptor was not the last one of its `File` if that is still open after this many polls. One
/// timer would also expire during a pause of this process, in which the last close is not read.
const LAST_CLOSE_POLL_COUNT: usize = 5;

impl FileLocks<'_> {
    /// See [`crate::File::release_descriptor_locks`] for `close_end`. After an error, a conflicting
    /// request may fail until the release.
    pub(super) async fn announce_close(
        self,
        close_end: impl Future<Output = ()> + Send + 'static,
    ) -> Result<(), Error> {
        let owners = self.shared.lock_owners.lock().list_file_owners(self.number);
        if owners.is_empty() {
            return Ok(());
        }
        let close_end = close_end.shared();
        let announce_owner = |owner| {
            let remote_owner = self.shared.lock_owners.lock().get_remote_owner(owner);
            let sequence = self.shared.service.allocate_sequence();
            self.shared.lock_owners.lock().begin_close(remote_owner, sequence);
            let task = self.shared.clone().maintain_hint(owner, remote_owner, close_end.clone());
            self.shared.service.engine.spawn_task(task);
            let query = LockQuery::BeginClose { owner: remote_owner, sequence };
            self.shared.get_owner_shard(self.client).query_locks(query)
        };
        let results = join_all(owners.into_iter().map(announce_owner)).await;
        results.into_iter().try_for_each(|result| result.map(drop))
    }
}

impl OpenFile {
    /// Ignores errors: the shard keeps the previous hint until it hears from this client again.
    async fn send_hint(&self, query: LockQuery) {
        let client = self.client.with_timeout(LOCK_HINT_TERM);
        let _ = self.get_owner_shard(&client).query_locks(query).await;
    }

    async fn maintain_hint(
        self: Arc<Self>,
        owner: LockOwner,
        remote_owner: LockOwner,
        close_end: impl Future<Output = ()>,
    ) {
        let mut release = pin!(close_end.then(|()| self.wait_for_last_close(owner)));
        loop {
            tokio::select! {
                biased;
                () = &mut release => break,
                () = self.service.engine.sleep(RENEWAL_INTERVAL) => {}
            }
            let sequence = self.lock_owners.lock().get_close_sequence(remote_owner);
            self.send_hint(LockQuery::BeginClose { owner: remote_owner, sequence }).await;
        }
        let sequence = self.lock_owners.lock().end_close(remote_owner);
        if let Some(sequence) = sequence {
            self.send_hint(LockQuery::CancelClose { owner: remote_owner, sequence }).await;
        }
    }

    /// Waits until the release of the locks of `owner` has ended, or until its `File` has proved to stay open.
    async fn wait_for_last_close(&self, owner: LockOwner) {
        for poll_count in 0.. {
            {
                let owners = self.lock_owners.lock();
                let has_ended = match owners.has_open_file(owner) {
                    true => poll_count >= LAST_CLOSE_POLL_COUNT,
                    false => !owners.has_running_request(owner),
                };
                if has_ended {
                    return;
                }
            }
            self.service.engine.sleep(RELEASE_POLL_INTERVAL).await;
        }
    }
}
