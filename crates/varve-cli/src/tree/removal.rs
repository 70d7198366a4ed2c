//! Sends the removals of a walk so that few can follow the move of an ancestor.
//!
//! A server can check only the parent of a removal's directory. So each removal follows a check of
//! the other ancestors, few are in progress at a time, and a directory's first one goes alone.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore};
use varve_client::{Client, Error};
use varve_proto::{Errno, Name, Node};

use super::Directory;
use crate::client::defer_interruption;

const MAX_PENDING_REMOVAL_COUNT: usize = 1024;
/// How long the others wait for a directory's first removal, which may need a stopped server.
const FIRST_REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);

static REMOVAL_PERMITS: Semaphore = Semaphore::const_new(MAX_PENDING_REMOVAL_COUNT);

/// The state of the removals in one directory.
pub(super) struct RemovalGate {
    has_first_started: AtomicBool,
    /// Has no permits, and closes when the first removal ends.
    first_removal: Semaphore,
    started_check_count: AtomicU64,
    /// The number and the result of the latest check of the location.
    last_check: Mutex<(u64, Result<(), Error>)>,
}

impl Default for RemovalGate {
    fn default() -> Self {
        Self {
            has_first_started: false.into(),
            first_removal: Semaphore::new(0),
            started_check_count: 0.into(),
            last_check: Mutex::new((0, Ok(()))),
        }
    }
}

impl Directory {
    /// Gives `ENOENT` if `name` does not name `expected_node`, this directory has left the tree, or
    /// the walk has ended.
    pub(super) async fn remove_entry(
        &self,
        client: &Client,
        name: Name,
        expected_node: Option<Node>,
    ) -> Result<(), Error> {
        let RemovalGate { has_first_started, first_removal, .. } = &self.removal_gate;
        let is_first = !has_first_started.swap(true, Ordering::Relaxed);
        if !is_first && !first_removal.is_closed() {
            _ = tokio::time::timeout(FIRST_REMOVAL_TIMEOUT, first_removal.acquire()).await;
        }
        let _permit = REMOVAL_PERMITS.acquire().await;
        let send_removal = async {
            if self.tree.is_stopped.load(Ordering::Relaxed) {
                return Err(Errno::ENOENT.into());
            }
            self.share_location_check(client).await?;
            let _guard = defer_interruption().await;
            client.change(self.create_removal(name, expected_node)).await.map(drop)
        };
        let result = send_removal.await;
        if matches!(&result, Err(error) if !matches!(error, Error::Errno(_))) {
            self.tree.is_stopped.store(true, Ordering::Relaxed);
        }
        first_removal.close();
        result
    }

    /// Returns the result of a check that starts after this call. Concurrent calls share one.
    async fn share_location_check(&self, client: &Client) -> Result<(), Error> {
        let RemovalGate { started_check_count, last_check, .. } = &self.removal_gate;
        let earlier_count = started_check_count.load(Ordering::SeqCst);
        let mut last_check = last_check.lock().await;
        if last_check.0 <= earlier_count
            && !matches!(&last_check.1, Err(error) if error.is_retryable())
        {
            let number = started_check_count.fetch_add(1, Ordering::SeqCst) + 1;
            *last_check = (number, Box::pin(self.check_location(client)).await);
        }
        last_check.1.clone()
    }
}
