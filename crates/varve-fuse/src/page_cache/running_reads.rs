//! The READs that fill a file's pages. The kernel has their pages locked until the reply.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use tokio::sync::watch;
use varve_client::Error;

use super::cached_file::DropGuard;
use super::page_table::align_to_pages;
use super::range_set::RangeSet;

#[derive(Default)]
struct ReadTable {
    /// By ID, each READ's pages and how often a pause has made it repeat.
    reads: BTreeMap<u64, (Range<u64>, u32)>,
    last_id: u64,
}

#[derive(Default)]
pub(super) struct RunningReads {
    table: Mutex<ReadTable>,
    /// Counts the starts and ends of pauses, so it is odd during one.
    pause_event_count: watch::Sender<u64>,
}

pub(super) struct RunningRead<'a> {
    reads: &'a RunningReads,
    id: u64,
}

impl RunningReads {
    pub(super) fn begin_read(&self, range: Range<u64>) -> RunningRead<'_> {
        let table = &mut *self.table.lock();
        table.last_id += 1;
        table.reads.insert(table.last_id, (align_to_pages(range), 0));
        RunningRead { reads: self, id: table.last_id }
    }

    /// Makes each READ start again. None ends until the result is dropped. Pauses must not overlap.
    pub(super) fn pause_reads(&self) -> impl Drop {
        let count_event = || self.pause_event_count.send_modify(|count| *count += 1);
        count_event();
        DropGuard(count_event)
    }

    /// Returns the parts of `range` whose pages no known READ has locked.
    pub(super) fn list_unlocked_ranges(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let mut ranges = RangeSet::default();
        ranges.insert_range(range.clone());
        for (locked_range, _) in self.table.lock().reads.values() {
            ranges.take_range(locked_range.clone());
        }
        ranges.take_range(range)
    }

    /// Returns `None` if no READ is running.
    pub(super) fn find_max_repeat_count(&self) -> Option<u32> {
        self.table.lock().reads.values().map(|(_, repeat_count)| *repeat_count).max()
    }
}

impl RunningRead<'_> {
    /// Returns the reply that `attempt` has produced, or `None` if a pause has started since. That pause
    /// cancels `attempt` at once, so that a READ which waits for a lease has current bytes when it gets it.
    pub(super) async fn run_attempt<T>(
        &self,
        attempt: impl Future<Output = Result<Option<T>, Error>>,
    ) -> Result<Option<T>, Error> {
        let mut counts = self.reads.pause_event_count.subscribe();
        let next_pause_count = (*counts.borrow() + 1) | 1;
        let reply = tokio::select! {
            biased;
            result = attempt => result?,
            _ = counts.wait_for(|count| *count >= next_pause_count) => None,
        };
        // A later pause must not take these pages for locked ones.
        let reads = &mut self.reads.table.lock().reads;
        if *counts.borrow() >= next_pause_count {
            reads.entry(self.id).and_modify(|(_, repeat_count)| *repeat_count += 1);
            return Ok(None);
        }
        Ok(reply.inspect(|_| _ = reads.remove(&self.id)))
    }

    /// An attempt must call this before it produces its reply.
    pub(super) async fn wait_for_pause_end(&self) {
        _ = self.reads.pause_event_count.subscribe().wait_for(|it| it.is_multiple_of(2)).await;
    }
}

impl Drop for RunningRead<'_> {
    fn drop(&mut self) {
        self.reads.table.lock().reads.remove(&self.id);
    }
}
