//! Lets the kernel cache directories for a short time. journal/mount-kernel-caching.md compares the
//! modes, and describes the races that keep both off by default.

mod timeout_table;

use std::sync::Arc;
use std::time::Duration;

use fuser::{FileAttr, FileType};
use parking_lot::Mutex;
use varve_client::Client;
use varve_proto::{DirectoryHandle, InodeId, LeaseKey, Name, Node};

use self::timeout_table::{CACHE_TIMEOUT, CachedEntry, TimeoutTable};
use crate::attributes::find_leased_attributes;
use crate::convert::convert_attributes;

/// With `KernelCacheMode::Timeout`, a lease must last this much longer for a reply to be cached.
const LEASE_MARGIN: Duration = Duration::from_millis(100);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(4);

/// What the kernel may use without a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum KernelCacheMode {
    /// Nothing: every call is exact
    None,
    // Makes a deep `stat` 1.5 times faster. It is off because the kernel can fail a rename whose cached
    // source another node has just removed with `ENOTDIR`. Turn it on for deep paths on busy nodes.
    /// The entries of directories, which the mount checks before each use
    Guarded,
    // Makes a deep `stat` 3 times faster. It is off because a timeout can outlast its
    // lease. Turn it on where no program depends on another node's directory changes at once.
    /// Also their attributes; other nodes' changes wait until the kernel's timeout has passed
    Timeout,
}

pub(crate) struct KernelCache {
    client: Client,
    pub(crate) mode: KernelCacheMode,
    table: Mutex<TimeoutTable>,
}

impl KernelCache {
    /// Returns `None` for `KernelCacheMode::None`.
    pub(crate) fn start(client: Client, mode: KernelCacheMode) -> Option<Arc<Self>> {
        let cache = (mode != KernelCacheMode::None)
            .then(|| Arc::new(Self { client, mode, table: Mutex::default() }))?;
        if mode == KernelCacheMode::Timeout {
            cache.clone().defer_confirmations();
        }
        Some(cache)
    }

    /// Confirms each revocation once the kernel's timeouts in its directories have passed.
    fn defer_confirmations(self: Arc<Self>) {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        self.client.set_confirmation_handler(Box::new(move |it| _ = sender.send(it)));
        // A confirmation also covers earlier revocations, so they stay in order.
        tokio::spawn(async move {
            while let Some(confirmation) = receiver.recv().await {
                for &key in &confirmation.keys {
                    let (LeaseKey::Entry { directory: inode, .. }
                    | LeaseKey::Inode(inode)
                    | LeaseKey::Stripe(inode)) = key;
                    self.wait_for_expiry(inode, None).await;
                }
                self.client.confirm_revocation(&confirmation);
            }
        });
    }

    /// Call this for each LOOKUP and GETATTR: its thread has applied all earlier replies.
    pub(crate) fn record_request(&self, thread_id: u32) {
        self.table.lock().confirm_replies(thread_id);
    }

    /// Returns the timeout for a reply to `thread_id` in which `name` in `parent` is `node`.
    pub(crate) fn grant_entry(
        &self,
        thread_id: u32,
        parent: DirectoryHandle,
        name: Name,
        node: Node,
    ) -> Duration {
        let entry = CachedEntry { name, node };
        let is_leased = || self.has_lease_margin(parent) && self.is_entry_leased(parent, &entry);
        match node.is_directory() {
            true => self.grant_timeout(thread_id, parent.inode, Some(entry.clone()), is_leased),
            false => Duration::ZERO,
        }
    }

    /// Returns the timeout for a reply to `thread_id` with the `attributes` of `directory`.
    pub(crate) fn grant_attributes(
        &self,
        thread_id: u32,
        directory: DirectoryHandle,
        attributes: &FileAttr,
    ) -> Duration {
        assert_eq!(attributes.kind, FileType::Directory);
        let is_leased = || {
            self.has_lease_margin(directory)
                && find_leased_attributes(&self.client, directory)
                    .is_some_and(|leased| convert_attributes(&leased) == *attributes)
        };
        match self.mode {
            KernelCacheMode::Timeout => {
                self.grant_timeout(thread_id, directory.inode, None, is_leased)
            }
            _ => Duration::ZERO,
        }
    }

    fn grant_timeout(
        &self,
        thread_id: u32,
        directory: InodeId,
        entry: Option<CachedEntry>,
        is_leased: impl FnOnce() -> bool,
    ) -> Duration {
        // The lock makes the record visible to every check that follows the end of the lease.
        let mut table = self.table.lock();
        let is_granted =
            thread_id != 0 && is_leased() && table.try_insert_record(directory, entry, thread_id);
        if is_granted { CACHE_TIMEOUT } else { Duration::ZERO }
    }

    fn has_lease_margin(&self, directory: DirectoryHandle) -> bool {
        self.mode != KernelCacheMode::Timeout
            || !self.client.has_expiring_leases(directory.shards, LEASE_MARGIN)
    }

    fn is_entry_leased(&self, parent: DirectoryHandle, entry: &CachedEntry) -> bool {
        let leased = self.client.find_cached_entry(parent, &entry.name);
        leased.is_some_and(|(node, _)| node == Some(entry.node))
    }

    /// Precedes the reply to a GETATTR of `parent`, which precedes each use of an entry in it. Returns
    /// when each entry that the kernel may have there has been current since the call, or has expired.
    pub(crate) async fn guard_entries(&self, parent: DirectoryHandle) {
        let mut entries = self.table.lock().list_entries(parent.inode);
        entries.retain(|entry| !self.is_entry_leased(parent, entry));
        for entry in &entries {
            let is_current = Box::pin(async {
                self.client.lookup_at(parent, entry.name.clone()).await == Ok(entry.node)
            });
            tokio::select! {
                true = is_current => {}
                () = self.wait_for_expiry(parent.inode, Some(entry)) => {}
            }
        }
    }

    /// Waits for the timeouts that have been granted so far for `entry`, or for all of `directory`.
    async fn wait_for_expiry(&self, directory: InodeId, entry: Option<&CachedEntry>) {
        let last_sequence = self.table.lock().get_last_sequence();
        while self.table.lock().has_running_timeout(directory, entry, last_sequence) {
            tokio::time::sleep(EXPIRY_POLL_INTERVAL).await;
        }
    }

    /// Precedes the reply to a change by `thread_id`, after which the kernel drops the dentry of each
    /// source in `moves`, or moves it to the target together with its timeout.
    pub(crate) fn record_moves(&self, thread_id: u32, moves: &[EntryMove<'_>]) {
        self.table.lock().move_entries(thread_id, moves);
    }
}

/// A source and its optional target, each as a directory and a name.
pub(crate) type EntryMove<'a> = ((InodeId, &'a Name), Option<(InodeId, &'a Name)>);
