//! Shares the time between a reader at the end of a file and another node that keeps appending to it.
//!
//! That node's writes wait while a READ fetches the last page, and `tail -f` reads again at once for as long
//! as the file grows. So such a reader waits for a pause of the writes, or for its next time slice.

use std::time::{Duration, Instant};

use super::cached_file::CachedFile;

/// A writer that causes no notice for this long has paused.
const MAX_NOTICE_INTERVAL: Duration = Duration::from_millis(3);
/// The same after `MIN_STREAM_NOTICE_COUNT` notices without a READ, which show that the writer does not wait
/// for this reader. It exceeds the stall that a READ causes, which would otherwise admit the next one.
const MAX_STREAM_NOTICE_INTERVAL: Duration = Duration::from_millis(30);
const MIN_STREAM_NOTICE_COUNT: u32 = 8;
const MAX_READ_DELAY: Duration = Duration::from_millis(100);
/// A reader that is further from the end is catching up, and does not wait.
const MAX_DISTANCE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct ReadPacing {
    has_running_notice: bool,
    /// The notices since the latest READ or pause.
    notice_count: u32,
    is_streaming: bool,
    /// From then on, the writer has paused.
    pause_time: Option<Instant>,
    /// That of the latest READ, if it began near the end of the file.
    last_page_time: Option<Instant>,
}

impl ReadPacing {
    pub(super) fn begin_notice(&mut self) {
        if self.has_paused() {
            (self.notice_count, self.is_streaming) = (0, false);
        }
        self.has_running_notice = true;
        self.notice_count = self.notice_count.saturating_add(1);
        self.is_streaming |= self.notice_count >= MIN_STREAM_NOTICE_COUNT;
    }

    pub(super) fn end_notice(&mut self) {
        self.has_running_notice = false;
        let interval =
            if self.is_streaming { MAX_STREAM_NOTICE_INTERVAL } else { MAX_NOTICE_INTERVAL };
        self.pause_time = Some(Instant::now() + interval);
    }

    pub(super) fn record_read(&mut self, requested_bytes: usize, fetched_bytes: usize) {
        let is_near_end = fetched_bytes < requested_bytes.min(MAX_DISTANCE_BYTES);
        self.last_page_time = is_near_end.then(Instant::now);
        self.notice_count = 0;
    }

    fn has_paused(&self) -> bool {
        !self.has_running_notice && self.pause_time.is_none_or(|time| time <= Instant::now())
    }

    fn delays_read(&self) -> bool {
        self.last_page_time.is_some_and(|time| time.elapsed() < MAX_READ_DELAY)
            && !self.has_paused()
    }
}

impl CachedFile {
    /// Precedes a read through the kernel's pages.
    pub(super) async fn wait_for_read_time_slice(&self) {
        while self.state.lock().read_pacing.delays_read() {
            tokio::time::sleep(MAX_NOTICE_INTERVAL / 2).await;
        }
    }
}
