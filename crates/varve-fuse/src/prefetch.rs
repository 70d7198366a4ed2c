//! Requests leases in the background, ahead of the programs that walk directories.

mod listing;
mod promotion;
mod tree;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use varve_client::Client;
use varve_proto::{DirectoryEntry, DirectoryHandle, InodeId, LayoutKind, Name, Node};

use self::listing::{ListingPrefetcher, prefetch_attributes};
use self::promotion::LeasePromotion;
use self::tree::{TreePrefetcher, prefetch_directories};
use crate::caller::Caller;

/// No caller waits for a prefetch, so nothing else bounds how many a dead server accumulates.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Prefetcher {
    client: Client,
    listings: Arc<Mutex<ListingPrefetcher>>,
    tree: Mutex<TreePrefetcher>,
    promotion: Mutex<LeasePromotion>,
}

impl Prefetcher {
    pub(crate) fn new(client: Client) -> Self {
        Self {
            client,
            listings: Arc::default(),
            tree: Mutex::default(),
            promotion: Mutex::default(),
        }
    }

    fn create_client(&self, caller: Caller) -> Client {
        caller.create_primary_client(&self.client).with_timeout(PREFETCH_TIMEOUT)
    }

    /// Notes the `entries` in a READDIR reply for `directory`, which `opener` has opened.
    pub(crate) fn record_listing<'a>(
        &self,
        opener: &Client,
        (parent, directory): (InodeId, InodeId),
        is_start: bool,
        entries: impl Iterator<Item = &'a DirectoryEntry> + Clone,
    ) {
        let hashed_entries = entries.clone().map(|entry| (entry.name.get_hash(), entry.node));
        self.listings.lock().record_entries(directory, is_start, hashed_entries);
        let mut tree = self.tree.lock();
        let batch = tree.record_listing((parent, directory), is_start, entries.map(|it| it.node));
        if !batch.is_empty() {
            let client = opener.with_timeout(PREFETCH_TIMEOUT);
            tokio::spawn(prefetch_directories(client, batch, tree.needs_files()));
        }
    }

    /// Precedes the lookup of `name` in `parent`.
    pub(crate) fn record_lookup(&self, caller: Caller, parent: InodeId, name: &Name) {
        let mut nodes = self.listings.lock().record_lookup(parent, name.get_hash());
        // A warm walk then wakes no other thread.
        nodes.retain(|&node| self.client.find_cached_permissions(node).is_none());
        if !nodes.is_empty() {
            let (client, listings) = (self.create_client(caller), self.listings.clone());
            tokio::spawn(async move {
                if !prefetch_attributes(&client, nodes).await {
                    listings.lock().remove_listing(parent);
                }
            });
        }
    }

    /// Follows a lookup that has found anything but a directory.
    pub(crate) fn record_file_lookup(&self) {
        self.tree.lock().record_file_lookup();
    }

    /// Notes a permission check of `directory` that needed the caller's stack.
    pub(crate) fn record_permission_check(&self, caller: Caller, directory: DirectoryHandle) {
        let is_striped = directory.get_layout_kind() == LayoutKind::Striped;
        if self.promotion.lock().record_check(directory.inode, is_striped, Instant::now()) {
            let client = self.create_client(caller);
            tokio::spawn(async move {
                client.attach_stripes(directory);
                if is_striped {
                    client.prefetch_stripe_leases(directory);
                } else {
                    let _ = client.get_attributes_of(Node::Directory(directory)).await;
                }
            });
        }
    }
}
