//! Reports the free space of a server's volumes to its event loop.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use varve_log::server_directory::count_free_bytes;

use crate::inbox::{Event, Inbox};

pub(crate) const DISK_SPACE_INTERVAL: Duration = Duration::from_millis(250);

/// Reports the volume with the least free space.
pub(crate) fn measure_disk_space(volumes: &[PathBuf; 2]) -> Result<Event> {
    let measure_volume = |path| {
        let volume =
            rustix::fs::statvfs(path).with_context(|| format!("cannot statvfs {path:?}"))?;
        anyhow::Ok((count_free_bytes(&volume), volume.f_blocks * volume.f_frsize))
    };
    let (free_bytes, total_bytes) = measure_volume(&volumes[0])?.min(measure_volume(&volumes[1])?);
    Ok(Event::DiskSpace { free_bytes, total_bytes })
}

pub(crate) async fn poll_disk_space(volumes: [PathBuf; 2], inbox: Arc<Inbox>) {
    loop {
        tokio::time::sleep(DISK_SPACE_INTERVAL).await;
        inbox.push_event(measure_disk_space(&volumes).unwrap_or_else(Event::Failed));
    }
}
