//! Detects that the stores' volume hangs while the update log's writes succeed: the log is on another
//! volume, or only reads hang.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};

pub(crate) const PROBE_FILE_NAME: &str = "write-probe";
/// A small file of RocksDB that always exists.
const READ_PROBE_FILE_NAME: &str = "CURRENT";
/// In lease terms. It is above the log's limit, because a probe may queue behind a compaction.
const TIMEOUT_FACTOR: u32 = 2;

/// Counts the jobs on the stores that have not ended. Their duration proves no hang, because it
/// depends on the load.
#[derive(Clone, Default)]
pub(crate) struct PendingJobs(Arc<AtomicUsize>);

impl PendingJobs {
    pub(crate) fn start_job(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    pub(crate) fn finish_job(&self) {
        self.0.fetch_sub(1, Relaxed);
    }

    fn has_job(&self) -> bool {
        self.0.load(Relaxed) > 0
    }
}

/// `volumes` are the directories of the stores and of the log. `report_state` gets whether the first
/// hangs.
pub(super) async fn probe_store_volume(
    volumes: [PathBuf; 2],
    lease_term: Duration,
    pending_jobs: PendingJobs,
    report_state: impl Fn(bool),
) {
    let [store_device, log_device] = volumes.each_ref().map(|it| Some(it.metadata().ok()?.dev()));
    loop {
        tokio::time::sleep(lease_term / 2).await;
        let run_probe = if store_device != log_device {
            |directory: &Path| probe_write(directory).and(probe_read(directory))
        } else if pending_jobs.has_job() {
            probe_read
        } else {
            continue;
        };
        let directory = volumes[0].clone();
        let mut probe = tokio::task::spawn_blocking(move || run_probe(&directory));
        // Errors are left to the stores' own jobs, which tell a full disk from a failed one.
        if tokio::time::timeout(lease_term * TIMEOUT_FACTOR, &mut probe).await.is_err() {
            tracing::error!("the volume of {:?} hangs", volumes[0]);
            report_state(true);
            let _ = probe.await;
            report_state(false);
        }
    }
}

fn probe_write(directory: &Path) -> io::Result<()> {
    let path = directory.join(PROBE_FILE_NAME);
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(&[1], 0)?;
    file.sync_data()
}

fn probe_read(directory: &Path) -> io::Result<()> {
    let file = File::open(directory.join(READ_PROBE_FILE_NAME))?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    file.read_exact_at(&mut [0], 0)
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, Mode, mkfifoat};

    use super::*;

    #[tokio::test]
    async fn read_that_hangs_beside_a_pending_job_is_reported_until_it_ends() {
        let directory = tempfile::tempdir().unwrap();
        // Opening a FIFO blocks until it has a writer.
        let path = directory.path().join(READ_PROBE_FILE_NAME);
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        let pending_jobs = PendingJobs::default();
        pending_jobs.start_job();
        let (sender, mut states) = tokio::sync::mpsc::unbounded_channel();
        let report_state = move |is_hung| sender.send(is_hung).unwrap();
        let volumes = [(); 2].map(|()| directory.path().to_owned());
        let lease_term = Duration::from_millis(10);
        tokio::spawn(probe_store_volume(volumes, lease_term, pending_jobs, report_state));
        let mut receive_state =
            async || tokio::time::timeout(Duration::from_secs(60), states.recv()).await;
        assert_eq!(receive_state().await, Ok(Some(true)));
        let _writer = File::options().read(true).write(true).open(path).unwrap();
        assert_eq!(receive_state().await, Ok(Some(false)));
    }
}
