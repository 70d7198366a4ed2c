//! Finds a file that is open with `O_RDWR` in any process. FUSE reports only the thread that opened
//! it, which may have exited, or closed its descriptor after a `fork`, `mmap` or `SCM_RIGHTS` transfer.

use std::fs::DirEntry;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;

use super::kernel_size::CallerDescriptor;

/// Bound on the wait for a search, which then continues in the background.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// Minimum interval between a failed search and the next search.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The mode of a link in `/proc` shows the access mode of its open file.
const READ_WRITE_MODE: u32 = libc::S_IRUSR | libc::S_IWUSR;

#[derive(Default)]
struct SearchResult {
    link_path: Option<PathBuf>,
    failure_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct WriterSearch(Arc<tokio::sync::Mutex<SearchResult>>);

impl WriterSearch {
    /// Tries the result of the previous search first.
    pub(super) async fn find_descriptor(
        &self,
        device: (u32, u32),
        number: INodeNo,
    ) -> Option<CallerDescriptor> {
        let open_link =
            move |path: PathBuf| Some((CallerDescriptor::open_link(device, number, &path)?, path));
        let search = async {
            let mut result = self.0.clone().lock_owned().await;
            if result.failure_time.is_some_and(|time| time.elapsed() < RETRY_INTERVAL) {
                return None;
            }
            let task = tokio::task::spawn_blocking(move || {
                let mut paths = result.link_path.take().into_iter().chain(list_read_write_links());
                let (descriptor, link_path) = paths.find_map(open_link).unzip();
                let failure_time = descriptor.is_none().then(Instant::now);
                *result = SearchResult { link_path, failure_time };
                descriptor
            });
            task.await.ok()?
        };
        tokio::time::timeout(SEARCH_TIMEOUT, search).await.ok()?
    }
}

/// Lists the links to files opened with `O_RDWR`: all descriptors, and then all mappings.
fn list_read_write_links() -> impl Iterator<Item = PathBuf> {
    let descriptors = list_process_paths().filter_map(|process_path| {
        // After the main thread has exited, only the other threads show the descriptor table.
        list_entries(&process_path.join("task")).find_map(|thread| {
            let mut links = list_entries(&thread.path().join("fd")).peekable();
            links.peek().is_some().then_some(links)
        })
    });
    let mappings = list_process_paths().flat_map(|path| list_entries(&path.join("map_files")));
    descriptors.flatten().chain(mappings).filter_map(|link| {
        (link.metadata().ok()?.mode() & READ_WRITE_MODE == READ_WRITE_MODE).then(|| link.path())
    })
}

fn list_process_paths() -> impl Iterator<Item = PathBuf> {
    list_entries(Path::new("/proc"))
        .filter(|entry| entry.file_name().as_encoded_bytes().iter().all(u8::is_ascii_digit))
        .map(|entry| entry.path())
}

/// Returns no entry if the process has exited, or if the mount may not inspect it.
fn list_entries(directory: &Path) -> impl Iterator<Item = DirEntry> + use<> {
    std::fs::read_dir(directory).into_iter().flatten().map_while(Result::ok)
}
