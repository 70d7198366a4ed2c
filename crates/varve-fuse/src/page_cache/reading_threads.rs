//! The threads that may be reading a file's pages.
//!
//! A read finds a page, and then reads the size. It takes no lock, and does not sleep in between. So the size
//! may rise above the padding of a dropped page only after each such thread has slept or has run.

use futures::future::join_all;
use rustc_hash::FxHashSet;

use super::MappingMode;
use super::cached_file::CachedFile;
use crate::thread_state::ThreadState;

/// Threads that have exited are removed at this count, and then at twice the count that has remained.
const MIN_CLEANUP_COUNT: usize = 1024;

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(super) struct ReadingThreads {
    thread_ids: FxHashSet<u32>,
    remaining_count: usize,
}

impl CachedFile {
    /// Notes that `thread_id` opens the file for reads from its pages, begins such a read, or sends a READ.
    /// Its later `sendfile` and `splice` calls may send no request.
    pub(crate) fn add_reading_thread(&self, thread_id: u32) {
        if self.context.mapping_mode == MappingMode::ReadOnly {
            let threads = &mut self.state.lock().reading_threads;
            if threads.thread_ids.insert(thread_id)
                && threads.thread_ids.len() >= MIN_CLEANUP_COUNT.max(2 * threads.remaining_count)
            {
                threads.thread_ids.retain(|id| !ThreadState::has_exited(*id));
                threads.remaining_count = threads.thread_ids.len();
            }
        }
    }

    /// Performs `Action::WaitForReaders`.
    pub(super) async fn wait_for_readers(&self) {
        let thread_ids = self.state.lock().reading_threads.thread_ids.clone();
        join_all(thread_ids.into_iter().map(ThreadState::wait_for_progress)).await;
    }
}
