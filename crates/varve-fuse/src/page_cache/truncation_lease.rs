//! Keeps other nodes from shrinking a file until a truncation on this node has returned.
//!
//! After its reply, a truncation waits for the running READs, and its kernel accepts no other size. A
//! READ that another truncation has made short waits for such a size, or its padding would show.

use std::sync::Arc;

use tokio::time::timeout;
use varve_client::File;

use super::OPTIONAL_REFRESH_TIMEOUT;
use super::cached_file::CachedFile;

impl CachedFile {
    /// Takes the exclusive lease of `file`, if that has been read through unleased pages. The next
    /// request under the file's lock releases it.
    pub(crate) async fn keep_lease_for_truncation(self: &Arc<Self>, file: &File) {
        if let state = self.state.lock()
            && (state.lease_state.is_some() || !state.pages.has_had_read())
        {
            return;
        }
        // The lock's previous holder has ended, and a recalled lease cannot be taken twice.
        self.state.lock().append.end_call();
        // The lease's holder may be waiting for this truncation.
        let Ok(Ok(lease)) = timeout(OPTIONAL_REFRESH_TIMEOUT, file.acquire_page_lease()).await
        else {
            return;
        };
        let lease = Arc::new(lease);
        let (cached_file, weak_lease) = (self.clone(), Arc::downgrade(&lease));
        self.state.lock().truncation_lease = Some(lease);
        tokio::spawn(async move {
            cached_file.probe_file_lock().await;
            // A detached mount sends itself no request.
            cached_file.state.lock().truncation_lease.take_if(|_| weak_lease.strong_count() > 0);
        });
    }
}
