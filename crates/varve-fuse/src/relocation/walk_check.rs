//! Makes a caller wait before the kernel uses a dentry that may be stale.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use futures::future::join_all;
use varve_client::{Client, Error};
use varve_proto::Errno;

use super::position::CachedEntry;
use super::{MOVE_TIMEOUT, RELOCATION_TIMEOUT, Relocator};
use crate::dentry_table::DentryState;
use crate::system_call::SystemCall;

const FAILED_MOVE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Whether a request belongs to a path walk, whose thread holds no lock that a move needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WalkCertainty {
    Certain,
    /// It is the first request after the end of a system call.
    Likely,
    Unknown,
}

/// A permission check of the directory `number`, which `..` may follow.
#[derive(Clone, Copy)]
pub(crate) struct WalkStep {
    pub(crate) thread_id: u32,
    pub(crate) number: INodeNo,
    pub(crate) follows_lookup: bool,
    /// The thread may be following a symbolic link that contains `..`.
    pub(crate) has_parent_link: bool,
    pub(crate) certainty: WalkCertainty,
}

impl Relocator {
    /// Returns whether a path walk in `number` must call [`Self::prepare_walk`]. The walk has
    /// verified the ancestors if it `follows_lookup`.
    pub(crate) fn needs_preparation(&self, number: INodeNo, follows_lookup: bool) -> bool {
        let has_pending_reply = self
            .inodes
            .lock()
            .dentries
            .find_dentry(number)
            .is_some_and(|it| !it.pending_threads.is_empty());
        has_pending_reply
            || self.walk_gate.try_read().is_err()
            || !self.list_unconfirmed(number, follows_lookup).is_empty()
    }

    fn list_unconfirmed(&self, number: INodeNo, follows_lookup: bool) -> Vec<INodeNo> {
        if follows_lookup {
            let is_right =
                self.find_entry(number).is_none_or(|entry| self.has_leased_parent(&entry));
            return Vec::from_iter((!is_right).then_some(number));
        }
        let mut numbers = self.inodes.lock().dentries.list_path_ancestors(number);
        numbers.retain(|&number| !self.is_confirmed(number));
        numbers
    }

    fn has_leased_parent(&self, entry: &CachedEntry) -> bool {
        entry.state != DentryState::Moving && self.has_leased_entry(entry)
    }

    /// Precedes the next component of a walk.
    pub(crate) async fn prepare_walk(
        self: &Arc<Self>,
        client: &Client,
        step: WalkStep,
    ) -> Result<(), Error> {
        let WalkStep { thread_id, number, follows_lookup, has_parent_link, certainty } = step;
        if certainty != WalkCertainty::Unknown {
            drop(self.walk_gate.read().await);
        }
        self.wait_for_pending_replies(number).await;
        let start_time = Instant::now();
        let start_updates = || {
            let mut numbers = self.list_unconfirmed(number, follows_lookup);
            numbers.retain(|&it| self.is_reachable(it) && !self.has_recent_failure(it));
            join_all(numbers.into_iter().map(|number| self.start_update(number)))
        };
        // A rename may hold the kernel's rename lock, which a move needs. Its lookups check its
        // ancestors, so only `..` needs the move.
        if certainty == WalkCertainty::Unknown
            && !has_parent_link
            && let Some(call) = SystemCall::read_call(thread_id).await
            && call.find_rename_kind().is_some()
            && !call.may_have_parent_component().await
        {
            drop(start_updates());
            return Ok(());
        }
        // The first round may join a task that has read the entry before this call.
        let update_dentries = async {
            for _ in 0..2 {
                start_updates().await;
            }
        };
        // Only `getcwd` needs the ancestors, and only `..` needs the parent.
        _ = tokio::time::timeout(RELOCATION_TIMEOUT, update_dentries).await;
        if self.find_entry(number).is_none_or(|entry| self.has_leased_parent(&entry)) {
            return Ok(());
        }
        if !has_parent_link
            && let Some(call) = SystemCall::read_call(thread_id).await
            && !call.may_have_parent_component().await
        {
            return Ok(());
        }
        self.wait_for_true_parent(client, step, start_time).await
    }

    /// Returns whether a shard that has the entry of `number` is not known to be unreachable.
    fn is_reachable(&self, number: INodeNo) -> bool {
        self.find_entry(number).is_some_and(|entry| {
            let shards = entry.parent.get_entry_shards(&entry.name);
            !(shards - self.client.get_unreachable_shards()).is_empty()
        })
    }

    /// Waits until the kernel's parent of `number` is one that it had after `start_time`.
    async fn wait_for_true_parent(
        self: &Arc<Self>,
        client: &Client,
        WalkStep { number, certainty, .. }: WalkStep,
        start_time: Instant,
    ) -> Result<(), Error> {
        // After `ESTALE`, the kernel releases its locks and repeats the call.
        let move_timeout = match certainty {
            WalkCertainty::Certain => Duration::MAX,
            WalkCertainty::Likely => MOVE_TIMEOUT,
            WalkCertainty::Unknown => RELOCATION_TIMEOUT,
        };
        let timeout = client.get_config().options.unreachable_timeout;
        while !self.is_confirmed_since(number, start_time)
            && !self.has_true_parent(client, number).await?
        {
            let remaining_time =
                move_timeout.checked_sub(start_time.elapsed()).ok_or(Errno::ESTALE)?;
            let update = tokio::time::timeout(remaining_time, self.start_update(number));
            match update.await.map_err(|_| Errno::ESTALE)? {
                Ok(()) => continue,
                // The mount is detached, or cannot read the new path.
                Err(error)
                    if error != Errno::EAGAIN
                        && error != Errno::ENOMEM
                        && !error.is_retryable() =>
                {
                    return Err(Errno::ESTALE.into());
                }
                Err(_) if timeout.is_some_and(|it| start_time.elapsed() >= it) => {
                    return Err(Errno::EAGAIN.into());
                }
                Err(_) => tokio::time::sleep(FAILED_MOVE_RETRY_DELAY).await,
            }
        }
        Ok(())
    }

    /// Asks both the entry's shard and the directory's owner shard, either of which can confirm the parent.
    pub(crate) async fn has_true_parent(
        &self,
        client: &Client,
        number: INodeNo,
    ) -> Result<bool, Error> {
        let Some(entry) = self.find_entry(number) else { return Ok(true) };
        if entry.state == DentryState::Moving {
            return Ok(false);
        }
        let confirm_entry = async {
            loop {
                match self.has_entry(&entry).await {
                    Err(error) if error.is_retryable() => {
                        tokio::time::sleep(FAILED_MOVE_RETRY_DELAY).await
                    }
                    result => return result == Ok(true),
                }
            }
        };
        tokio::select! {
            biased;
            true = confirm_entry => Ok(true),
            result = client.locate_directory(entry.directory.inode) => match result {
                // As on a local file system, a removed directory keeps its parent.
                Err(error) if error == Errno::ENOENT => Ok(true),
                result => Ok(result?.1 == entry.parent.inode),
            },
        }
    }

    /// Precedes a walk that the kernel repeats because the dentry of `number` was stale.
    pub(crate) async fn wait_for_move(self: &Arc<Self>, number: INodeNo) {
        _ = tokio::time::timeout(MOVE_TIMEOUT, self.start_update(number)).await;
    }
}
