//! Stores to mappings whose write-back has timed out.
//!
//! The kernel writes pages back when it chooses, and marks them clean even after an error. So the
//! mount accepts them, and sends them before any other use of the file's contents.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use varve_client::{Error, File};

/// Changed ranges of one write-back that are written concurrently.
const MAX_CONCURRENT_CHANGE_COUNT: usize = 64;
/// One per byte, over all files. Without them, a write-back fails, and the next sync reports that.
static PERMITS: Semaphore = Semaphore::const_new(256 << 20);

/// Written-back pages, and the ranges of `data` that a mapping has changed.
pub(crate) struct PageChanges {
    pub(crate) file: Arc<File>,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) ranges: Vec<Range<usize>>,
}

impl PageChanges {
    pub(crate) async fn write_ranges(&self, ranges: &[Range<usize>]) -> Result<(), Error> {
        let write_range = |index: usize| {
            let range = ranges[index].clone();
            self.file.write_at(self.offset + range.start as u64, &self.data[range])
        };
        let indexes = futures::stream::iter(0..ranges.len()).map(Ok);
        indexes.try_for_each_concurrent(MAX_CONCURRENT_CHANGE_COUNT, write_range).await
    }
}

/// One file's deferred write-backs, oldest first.
#[derive(Default)]
pub(crate) struct DeferredStores {
    queue: Mutex<VecDeque<(Arc<PageChanges>, SemaphorePermit<'static>)>>,
    write_order: tokio::sync::Mutex<()>,
}

impl DeferredStores {
    pub(crate) fn is_empty(&self) -> bool {
        self.queue.lock().is_empty()
    }

    /// Returns false if there is no memory for `changes`.
    pub(crate) fn try_defer(&self, changes: PageChanges) -> bool {
        let byte_count = changes.data.len() + size_of_val(&changes.ranges[..]);
        let permit = PERMITS.try_acquire_many(byte_count as u32);
        permit.map(|permit| self.queue.lock().push_back((changes.into(), permit))).is_ok()
    }

    /// After an error, the remaining stores stay deferred.
    pub(crate) async fn write_stores(&self) -> Result<(), Error> {
        if self.is_empty() {
            return Ok(());
        }
        let _order = self.write_order.lock().await;
        let get_oldest = || self.queue.lock().front().map(|(changes, _)| changes.clone());
        while let Some(changes) = get_oldest() {
            Box::pin(changes.write_ranges(&changes.ranges)).await?;
            self.queue.lock().pop_front();
        }
        Ok(())
    }

    /// Like [`Self::write_stores`], for a caller that reports a final error. That discards the stores.
    pub(crate) async fn write_or_discard_stores(&self) -> Result<(), Error> {
        let result = self.write_stores().await;
        if result.as_ref().is_err_and(|error| !error.is_retryable()) {
            let _order = self.write_order.lock().await;
            self.queue.lock().clear();
        }
        result
    }
}
