//! One-operation workloads that consume entries made during set-up: `rename-tree` and `unlink`.

use std::ops::Range;
use std::time::Instant;

use varve_proto::ShardId;

use super::{get_shared_key, make_run_directory, verify_entry_count};
use crate::load::{LoadPlan, PlanError, Process, Workload};
use crate::names::{PathBuffer, derive_key};
use crate::operation::{Expected, Layout, Operation, OperationKind};

/// Operations of each process in the trial that estimates how many entries the load consumes.
const TRIAL_COUNT: u64 = 32;
/// Entries made, relative to that estimate.
const ESTIMATE_MARGIN: f64 = 1.5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum RemovalKind {
    RenameTree,
    Unlink,
}

/// The timed window ends early when the first process has consumed all of its entries.
pub(crate) struct Removal {
    pub(crate) kind: RemovalKind,
    /// `None` estimates it.
    pub(crate) entries_per_process: Option<u64>,
}

/// One process's directory, and the shared target of `rename-tree`.
struct Directories {
    source: PathBuffer,
    target: PathBuffer,
}

impl Removal {
    async fn make_directories(&self, process: &mut Process) -> Result<Directories, PlanError> {
        let run_directory = make_run_directory(process).await?;
        let shared_key = get_shared_key(process.get_plan());
        let target = run_directory.join_name(shared_key);
        let source = run_directory.join_name(process.key);
        let mut source_layout = Layout::ParentDefault(1);
        if self.kind == RemovalKind::RenameTree {
            let server_count = process.get_plan().target.get_server_count().max(1);
            let target_index = shared_key as usize % server_count;
            let offset = 1 + process.index % (server_count - 1).max(1);
            source_layout = Layout::Server(ShardId(((target_index + offset) % server_count) as u8));
            if process.index == 0 {
                let layout = Layout::Server(ShardId(target_index as u8));
                process.make_shared_directory(&target, layout, 1).await?;
            }
            process.synchronize_processes().await;
        }
        process.issue(Operation::Mkdir(&source, source_layout), Expected::Success).await?;
        Ok(Directories { source, target })
    }

    /// Returns the inode of the first entry, if the backend reports it.
    async fn make_entries(
        &self,
        process: &mut Process,
        directory: &PathBuffer,
        indexes: Range<u64>,
    ) -> Result<Option<u64>, PlanError> {
        let (mut path, mut first_inode) = (PathBuffer::default(), None);
        for index in indexes {
            path.set_child(directory, derive_key(process.key, index));
            let request = match self.kind {
                RemovalKind::RenameTree => Operation::Mkdir(&path[..], Layout::ParentDefault(1)),
                RemovalKind::Unlink => Operation::Create(&path[..]),
            };
            first_inode =
                first_inode.or(process.issue(request, Expected::Success).await?.get_inode());
        }
        Ok(first_inode)
    }

    /// Advances `indexes` past the entries that it consumes.
    async fn consume_entries(
        &self,
        process: &mut Process,
        directories: &Directories,
        indexes: &mut Range<u64>,
    ) -> Result<(), PlanError> {
        let [mut source, mut target] = [(); 2].map(|()| PathBuffer::default());
        while !indexes.is_empty() {
            let key = derive_key(process.key, indexes.start);
            source.set_child(&directories.source, key);
            let (kind, request) = match self.kind {
                RemovalKind::RenameTree => {
                    target.set_child(&directories.target, key);
                    (OperationKind::RenameDirectory, Operation::Rename(&source[..], &target[..]))
                }
                RemovalKind::Unlink => (OperationKind::Unlink, Operation::Unlink(&source[..])),
            };
            process.issue_as(kind, request, Expected::Success).await?;
            indexes.start += 1;
        }
        Ok(())
    }

    async fn estimate_entry_count(
        &self,
        process: &mut Process,
        directories: &Directories,
    ) -> Result<u64, PlanError> {
        let LoadPlan { process_count, warm_up, duration, .. } = *process.get_plan();
        let process_rate = match process.get_plan().get_mean_rate() {
            Some(rate) => rate / process_count as f64,
            None => {
                let mut indexes = u64::MAX - TRIAL_COUNT..u64::MAX;
                self.make_entries(process, &directories.source, indexes.clone()).await?;
                process.synchronize_processes().await;
                let start_time = Instant::now();
                self.consume_entries(process, directories, &mut indexes).await?;
                let elapsed = start_time.elapsed();
                process.synchronize_processes().await;
                TRIAL_COUNT as f64 / elapsed.as_secs_f64()
            }
        };
        let seconds = (warm_up + duration.unwrap_or_default()).as_secs_f64();
        Ok((process_rate * seconds * ESTIMATE_MARGIN) as u64 + 2)
    }
}

impl Workload for Removal {
    async fn run_process(&self, process: &mut Process) -> Result<(), PlanError> {
        let directories = self.make_directories(process).await?;
        let mut indexes = match self.entries_per_process {
            Some(entry_count) => 0..entry_count,
            None => 0..self.estimate_entry_count(process, &directories).await?,
        };
        let inode = self.make_entries(process, &directories.source, indexes.clone()).await?;

        process.start_load().await?;
        let result = self.consume_entries(process, &directories, &mut indexes).await;
        if result.is_ok() {
            process.end_timed_window();
        }
        process.finish_load(result).await?;

        verify_entry_count(process, &directories.source, indexes.end - indexes.start).await?;
        if indexes.start > 0 {
            let key = derive_key(process.key, 0);
            let [source, target] =
                [&directories.source, &directories.target].map(|parent| parent.join_name(key));
            process.issue(Operation::Stat(&source), Expected::ABSENT).await?;
            if self.kind == RemovalKind::RenameTree {
                process.issue(Operation::Stat(&target), Expected::Directory { inode }).await?;
            }
        }
        Ok(())
    }
}
