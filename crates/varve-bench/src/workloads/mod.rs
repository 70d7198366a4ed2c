//! The workloads of `varve bench`.

mod climate;
mod insertion;
mod populate;
mod population;
mod projects;
mod reading;
mod removal;
mod set_up_client;

use anyhow::ensure;

pub(crate) use self::climate::{Climate, JobStart, SHARED_JOB_CLIENT_COUNT};
pub(crate) use self::insertion::{Insertion, InsertionKind};
pub(crate) use self::populate::Populate;
pub(crate) use self::population::{Population, find_populations};
pub(crate) use self::projects::list_project_directories;
pub(crate) use self::reading::{Readdir, Stat};
pub(crate) use self::removal::{Removal, RemovalKind};
pub(crate) use self::set_up_client::SetUpClient;
use crate::load::{LoadPlan, PlanError, Process};
use crate::names::{PathBuffer, derive_key};
use crate::operation::{Expected, Layout, Operation};

pub(crate) const STAT_STORM_NAME: &str = "stat-storm";
/// The parent of everything that the one-operation workloads make.
const BENCH_DIRECTORY: &str = "/bench";

/// Returns a key that generators with the same start time share, and no other run.
fn get_shared_key(plan: &LoadPlan) -> u64 {
    let start = plan.start_time.and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    start.map_or(plan.run_key, |start| derive_key(start.as_nanos() as u64, 0))
}

/// Makes the striped directory of this run. All processes call it.
async fn make_run_directory(process: &mut Process) -> Result<PathBuffer, PlanError> {
    let parent = PathBuffer::new(BENCH_DIRECTORY);
    let path = parent.join_name(get_shared_key(process.get_plan()));
    if process.index == 0 {
        process.make_shared_directory(&parent, Layout::STRIPED, 1).await?;
        process.make_shared_directory(&path, Layout::STRIPED, 1).await?;
    }
    process.synchronize_processes().await;
    Ok(path)
}

/// Creates the files with the keys `0..file_count` derived from `key`, and passes each path and
/// inode to `visit_file`.
async fn create_files(
    process: &mut Process,
    directory: &PathBuffer,
    key: u64,
    file_count: u64,
    mut visit_file: impl FnMut(&PathBuffer, u64),
) -> Result<(), PlanError> {
    let mut path = PathBuffer::default();
    for index in 0..file_count {
        path.set_child(directory, derive_key(key, index));
        let reply = process.issue(Operation::Create(&path), Expected::Success).await?;
        visit_file(&path, reply.inode);
    }
    Ok(())
}

/// Checks that `directory` has exactly `entry_count` entries.
async fn verify_entry_count(
    process: &mut Process,
    directory: &PathBuffer,
    entry_count: u64,
) -> Result<(), PlanError> {
    // Varve reports the count as the size, which avoids a listing of millions of entries.
    let (request, expected) = if process.get_plan().target.is_mounted() {
        (Operation::Readdir(&directory[..]), Expected::EntryCount(entry_count))
    } else {
        (Operation::Stat(&directory[..]), Expected::Size(entry_count))
    };
    process.issue(request, expected).await.map(drop)
}

/// Divides `--files` among the processes, or returns `default_count` for each.
pub(crate) fn get_files_per_process(
    file_count: Option<u64>,
    process_count: usize,
    default_count: u64,
) -> anyhow::Result<u64> {
    let count = file_count.map_or(default_count, |count| count.div_ceil(process_count as u64));
    ensure!(
        count <= u32::MAX.into(),
        "--files gives each process {count} files; the limit is 2^32"
    );
    Ok(count)
}
