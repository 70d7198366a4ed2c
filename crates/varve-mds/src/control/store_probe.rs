//! Detects that the stores' volume hangs, if the update log's writes go to another one.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crate::inbox::{Event, Inbox};

pub(crate) const PROBE_FILE_NAME: &str = "write-probe";
/// In lease terms. It is above the log's limit, because a probe may queue behind a compaction.
const TIMEOUT_FACTOR: u32 = 2;

/// `volumes` are the directories of the stores and of the log.
pub(super) async fn probe_store_volume(
    volumes: [PathBuf; 2],
    lease_term: Duration,
    inbox: Arc<Inbox>,
) {
    let [store_device, log_device] = volumes.each_ref().map(|it| Some(it.metadata().ok()?.dev()));
    if store_device == log_device {
        return;
    }
    let report_state = |is_hung| {
        inbox.push_event(Event::CallHost(Box::new(move |host| {
            host.update_replicator(|replicator| replicator.set_store_hung(is_hung))
        })));
    };
    loop {
        tokio::time::sleep(lease_term / 2).await;
        let path = volumes[0].join(PROBE_FILE_NAME);
        let mut probe = tokio::task::spawn_blocking(move || write_probe(&path));
        // Errors are left to the stores' own writes, which tell a full disk from a failed one.
        if tokio::time::timeout(lease_term * TIMEOUT_FACTOR, &mut probe).await.is_err() {
            tracing::error!("a write to {:?} hangs", volumes[0]);
            report_state(true);
            let _ = probe.await;
            report_state(false);
        }
    }
}

fn write_probe(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(&[1], 0)?;
    file.sync_data()
}
