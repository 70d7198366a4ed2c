//! The `SLURM_JOB_ID` of callers, for `varve top` and the metrics.
//!
//! Reading a process's environment takes locks that the process can hold while it waits for the
//! mount, as in a page fault or an exec. A request therefore never waits for it: it uses the last
//! known value, and a background thread refreshes that. A thread's first request has no job ID.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Instant;

use procfs::process::Process;

use crate::metrics::record_job_name;

const SLOT_COUNT: usize = 4096;

#[derive(Default)]
struct Slot {
    /// The thread ID in the high half, its job ID in the low half.
    value: AtomicU64,
    /// The second in which the last refresh was requested, and the thread that it was for.
    refresh: AtomicU64,
    /// Requests of that thread.
    request_count: AtomicU64,
}

struct JobTable {
    /// Indexed by thread ID, modulo the count.
    slots: Vec<Slot>,
    start_time: Instant,
    refresh_sender: SyncSender<u32>,
}

static JOB_TABLE: LazyLock<JobTable> = LazyLock::new(|| {
    let (refresh_sender, receiver) = sync_channel(SLOT_COUNT);
    // Without the thread, requests merely have no job ID.
    let _ = std::thread::Builder::new().name("job-ids".into()).spawn(move || {
        for thread_id in receiver {
            let value = join_halves(thread_id, read_job_id(thread_id).unwrap_or(0));
            JOB_TABLE.get_slot(thread_id).value.store(value, Ordering::Relaxed);
        }
    });
    let slots = (0..SLOT_COUNT).map(|_| Slot::default()).collect();
    JobTable { slots, start_time: Instant::now(), refresh_sender }
});

impl JobTable {
    fn get_slot(&self, thread_id: u32) -> &Slot {
        &self.slots[thread_id as usize % SLOT_COUNT]
    }
}

fn join_halves(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

/// Returns the job of `thread_id` as of at most a second ago, or 0.
pub(crate) fn get_job_id(thread_id: u32) -> u32 {
    let slot = JOB_TABLE.get_slot(thread_id);
    let refresh = join_halves(JOB_TABLE.start_time.elapsed().as_secs() as u32, thread_id);
    let previous_refresh = slot.refresh.swap(refresh, Ordering::Relaxed);
    if previous_refresh as u32 != thread_id {
        slot.request_count.store(0, Ordering::Relaxed);
    }
    // A new process is read more often, because an exec soon replaces its environment.
    let request_count = slot.request_count.fetch_add(1, Ordering::Relaxed);
    if previous_refresh != refresh || request_count.is_power_of_two() {
        let _ = JOB_TABLE.refresh_sender.try_send(thread_id);
    }
    let value = slot.value.load(Ordering::Relaxed);
    if value >> 32 == u64::from(thread_id) { value as u32 } else { 0 }
}

fn read_job_id(thread_id: u32) -> Option<u32> {
    let environment = Process::new(thread_id.cast_signed()).ok()?.environ().ok()?;
    let job_id = environment.get(OsStr::new("SLURM_JOB_ID"))?.to_str()?.parse().ok()?;
    if let Some(name) = environment.get(OsStr::new("SLURM_JOB_NAME")) {
        record_job_name(job_id, name.as_bytes());
    }
    Some(job_id)
}
