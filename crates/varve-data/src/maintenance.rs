//! The background threads: the scrub of objects, and the care of the index and the journal.

use std::thread::sleep;
use std::time::{Duration, Instant};

use varve_objects::{Scrubber, Store};

use crate::disk::LocalDisk;

/// The scrub starts a pass with the server, and then at this interval unless one is running.
const SCRUB_INTERVAL: Duration = Duration::from_secs(7 * 24 * 3600);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// What a step counts as at least, so that the rate also limits the seeks for small objects.
const MIN_SCRUB_STEP_BYTES: u64 = 32 << 10;
/// Bounds how long a change depends on the journal, which is stored only once.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
const REBUILD_RETRY_DELAY: Duration = Duration::from_secs(600);

pub(crate) fn run_scrub(store: &Store<LocalDisk>, bytes_per_second: u64) {
    let mut scrubber = Scrubber::new(fastrand::u16(..));
    let mut next_pass_time = Instant::now();
    loop {
        if Instant::now() >= next_pass_time {
            scrubber.start_pass();
            next_pass_time += SCRUB_INTERVAL;
        }
        match scrubber.run_step(store) {
            None => sleep(POLL_INTERVAL),
            Some(_) if store.is_scrub_requested() => {}
            Some(byte_count) => {
                let seconds = byte_count.max(MIN_SCRUB_STEP_BYTES) as f64 / bytes_per_second as f64;
                sleep(Duration::from_secs_f64(seconds));
            }
        }
    }
}

/// Writes periodic checkpoints, verifies both copies of the index, and rebuilds a damaged one.
pub(crate) fn maintain_index(store: &Store<LocalDisk>) {
    let disk = store.get_disk();
    let mut verification_key = None;
    let mut verification_time = Instant::now();
    let mut rebuild_time = Instant::now();
    let mut checkpoint_time = Instant::now() + CHECKPOINT_INTERVAL;
    loop {
        let now = Instant::now();
        if now >= checkpoint_time {
            store.write_checkpoint();
            checkpoint_time = now + CHECKPOINT_INTERVAL;
        }
        if now >= rebuild_time {
            match disk.advance_index_rebuild() {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => {
                    tracing::error!(%error, "cannot rebuild a copy of the index");
                    rebuild_time = now + REBUILD_RETRY_DELAY;
                }
            }
        }
        if now >= verification_time {
            verification_key.get_or_insert_with(Vec::new);
            verification_time += SCRUB_INTERVAL;
        }
        verification_key = verification_key.and_then(|key| disk.verify_index_rows(&key));
        sleep(POLL_INTERVAL);
    }
}
