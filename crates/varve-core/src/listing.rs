//! Snapshots of large stripes, which clients page through.
//!
//! A stripe of more than 32 entries is listed in pages from a snapshot. A shard drops a snapshot after
//! 60 s without use or when it has too many, and loses it at a restart. The listing then resumes if the
//! stripe is unchanged, and otherwise fails with `ESTALE`.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use varve_namespace::{ReadError, StripeSnapshot};
use varve_proto::{
    ACCESS_READ, AccessControl, Errno, InodeId, ListingCursor, ListingId, MonotonicTime,
};
use varve_txn::coverage::record_mark;

use crate::context::Context;
use crate::query::{Origin, QueryTask};
use crate::store::{Scan, StoreQuery};
use crate::{PageRead, SnapshotId, StoreRequest};

/// What a page that is being read counts toward the unsent bytes of its connection.
pub(crate) const PAGE_RESERVATION_BYTES: usize = 64 << 10;
/// Entries that all snapshots together may hold in memory.
const MAX_OVERLAY_COUNT: usize = 2 << 20;
/// Evicted snapshots that a shard can still order before its open ones.
const MAX_EVICTION_COUNT: usize = 16 << 10;

struct OpenListing {
    snapshot: SnapshotId,
    stripe: Arc<StripeSnapshot>,
    control: AccessControl,
    reader_count: u32,
    last_use: MonotonicTime,
    /// Set by the first page read: a client learns of a version only once it is durable.
    is_durable: bool,
}

/// Readers of the same version of a stripe share one snapshot.
#[derive(Default)]
pub(crate) struct Listings {
    open: FxHashMap<(InodeId, u64), OpenListing>,
    /// The latest evictions, from the oldest.
    evictions: VecDeque<((InodeId, u64), SnapshotId)>,
    overlay_count: usize,
    last_snapshot: u64,
}

fn get_key(listing: &ListingId) -> (InodeId, u64) {
    (listing.directory.inode, listing.version)
}

/// Also reserves the space of the reply.
fn create_query_scan(context: &mut Context, origin: Origin, query: StoreQuery) -> Scan {
    let Origin::Client { connection, tag, timer, .. } = origin else {
        unreachable!("a peer asks only for attributes")
    };
    context.outbox.reserve_client_bytes(connection, PAGE_RESERVATION_BYTES);
    Scan::Query { connection, tag, timer, query }
}

impl Listings {
    fn open_snapshot(&mut self, context: &mut Context) -> SnapshotId {
        self.last_snapshot += 1;
        let snapshot = SnapshotId(self.last_snapshot);
        context.store_requests.push_back(StoreRequest::OpenSnapshot(snapshot));
        snapshot
    }

    /// Runs `scan` on the store as it is now.
    pub(crate) fn start_scan(&mut self, context: &mut Context, scan: Scan) {
        let snapshot = self.open_snapshot(context);
        let read = PageRead { snapshot, scan: Box::new(scan) };
        context.store_requests.push_back(StoreRequest::ReadPage(read));
        context.store_requests.push_back(StoreRequest::CloseSnapshot(snapshot));
    }

    pub(crate) fn start_query(&mut self, context: &mut Context, origin: Origin, query: StoreQuery) {
        let scan = create_query_scan(context, origin, query);
        self.start_scan(context, scan);
    }

    /// Opens the current version of a stripe for `reader_count` more readers.
    pub(crate) fn open_listing(
        &mut self,
        context: &mut Context,
        listing: &ListingId,
        control: AccessControl,
        reader_count: u32,
    ) {
        if let Some(open) = self.open.get_mut(&get_key(listing)) {
            open.reader_count = open.reader_count.saturating_add(reader_count);
            open.last_use = context.now.monotonic;
            return;
        }
        while self.open.len() >= context.settings.listing_count
            || self.overlay_count > MAX_OVERLAY_COUNT
        {
            let Some((&key, open)) =
                self.open.iter().min_by_key(|(_, open)| (open.last_use, open.snapshot))
            else {
                break;
            };
            record_mark("listing_evicted");
            if self.evictions.len() == MAX_EVICTION_COUNT {
                self.evictions.pop_front();
            }
            self.evictions.push_back((key, open.snapshot));
            self.remove_listing(context, key);
        }
        let snapshot = self.open_snapshot(context);
        let stripe =
            Arc::new(context.database.namespace.create_stripe_snapshot(listing.directory.inode));
        self.overlay_count += stripe.get_overlay_count();
        let open = OpenListing {
            snapshot,
            stripe,
            control,
            reader_count,
            last_use: context.now.monotonic,
            is_durable: false,
        };
        self.open.insert(get_key(listing), open);
    }

    pub(crate) fn close_listing(
        &mut self,
        context: &mut Context,
        listing: &ListingId,
        reader_count: u32,
    ) {
        let Some(open) = self.open.get_mut(&get_key(listing)) else { return };
        open.reader_count = open.reader_count.saturating_sub(reader_count);
        if open.reader_count == 0 {
            self.remove_listing(context, get_key(listing));
        }
    }

    fn remove_listing(&mut self, context: &mut Context, key: (InodeId, u64)) {
        let Some(open) = self.open.remove(&key) else { return };
        self.overlay_count -= open.stripe.get_overlay_count();
        context.store_requests.push_back(StoreRequest::CloseSnapshot(open.snapshot));
        if open.stripe.get_overlay_count() > context.settings.page_entry_count {
            context.store_requests.push_back(StoreRequest::Release(Box::new(open.stripe)));
        }
    }

    pub(crate) fn expire_listings(&mut self, context: &mut Context) {
        let idle = self.open.iter().filter(|(_, open)| {
            context.now.monotonic - open.last_use > context.settings.listing_timeout
        });
        let mut keys: Vec<_> = idle.map(|(&key, _)| key).collect();
        keys.sort_unstable();
        keys.into_iter().for_each(|key| self.remove_listing(context, key));
    }

    /// Returns the key of the newest durable snapshot that was opened after the evicted `listing`.
    /// Readers that lost their snapshots share it; if each took a new one, they would evict each other.
    /// A version is a sum of hashes, so only the snapshots' IDs have an order.
    fn find_replacement(&self, listing: &ListingId) -> Option<(InodeId, u64)> {
        let candidates = (self.open.iter())
            .filter(|((inode, _), open)| *inode == listing.directory.inode && open.is_durable);
        let (&key, newest) = candidates.max_by_key(|(_, open)| open.snapshot)?;
        let (_, evicted) = self.evictions.iter().rfind(|(key, _)| *key == get_key(listing))?;
        (newest.snapshot > *evicted).then_some(key)
    }

    /// Hands a page read to a store thread. The snapshot's version is durable, so the answer need
    /// not wait for the log.
    pub(crate) fn start_page_read(
        &mut self,
        context: &mut Context,
        task: &QueryTask,
        listing: &ListingId,
        cursor: &ListingCursor,
        allows_newer: bool,
    ) -> Result<(), ReadError> {
        let mut key = get_key(listing);
        if allows_newer && !self.open.contains_key(&key) {
            key = self.find_replacement(listing).unwrap_or(key);
        }
        if !self.open.contains_key(&key) {
            let control = match context.database.namespace.get_stripe(&listing.directory) {
                Ok(stripe)
                    if stripe.version == listing.version && stripe.inline_entries.is_none() =>
                {
                    stripe.get_access_control()
                }
                Err(ReadError::Miss(key)) => return Err(ReadError::Miss(key)),
                _ => return Err(Errno::ESTALE.into()),
            };
            record_mark("listing_reopened");
            self.open_listing(context, listing, control, 1);
        }
        let open = self.open.get_mut(&key).expect("the listing is open");
        open.is_durable = true;
        open.control.check_access(&task.caller, ACCESS_READ)?;
        open.last_use = context.now.monotonic;
        let query = StoreQuery::Page {
            stripe: open.stripe.clone(),
            cursor: cursor.clone(),
            entry_count: context.settings.page_entry_count,
        };
        let scan = Box::new(create_query_scan(context, task.origin, query));
        let read = PageRead { snapshot: open.snapshot, scan };
        context.store_requests.push_back(StoreRequest::ReadPage(read));
        Ok(())
    }
}
