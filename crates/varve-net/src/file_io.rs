//! Writing and rereading of the small files that configure a process.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::get_parent_directory;

const READ_INTERVAL: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_millis(250);

/// Replaces the file at `path` atomically and durably. It keeps its owner and mode, and a symbolic link
/// keeps its target. A new file gets `new_mode`.
pub(crate) fn replace_file(path: &Path, contents: &[u8], new_mode: u32) -> io::Result<()> {
    let path = path.canonicalize().unwrap_or_else(|_| path.into());
    let directory = get_parent_directory(&path)?;
    let mut file = tempfile::NamedTempFile::new_in(&directory)?;
    file.write_all(contents)?;
    let previous = path.metadata().ok();
    if let Some(previous) = &previous {
        // Only root may give a file away. Any other user becomes its owner.
        match fchown(&file, Some(previous.uid()), Some(previous.gid())) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            result => result?,
        }
    }
    let mode = previous.map_or(new_mode, |previous| previous.mode());
    file.as_file().set_permissions(PermissionsExt::from_mode(mode))?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}

/// The time of a file's last read. It is locked during a read, so a file system that hangs occupies
/// one thread.
#[derive(Debug)]
pub(crate) struct ReadLimiter(Arc<Mutex<Instant>>);

impl ReadLimiter {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    /// Runs `read_file` on a blocking thread, unless one is running or has ended within a second.
    pub(crate) async fn run_if_due(&self, read_file: impl FnOnce() + Send + 'static) {
        let read_time = self.0.clone().try_lock_owned().ok();
        let Some(mut read_time) = read_time.filter(|it| it.elapsed() >= READ_INTERVAL) else {
            return;
        };
        let task = tokio::task::spawn_blocking(move || {
            read_file();
            *read_time = Instant::now();
        });
        // A slower read serves the next caller.
        let _ = timeout(READ_TIMEOUT, task).await;
    }
}
