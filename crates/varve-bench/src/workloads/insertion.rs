//! One-operation workloads that add entries: `striped-mkdir`, `link`, `create`, `create-shared`
//! and `stat-storm`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::{create_files, get_shared_key, make_run_directory, verify_entry_count};
use crate::load::{PlanError, Process, Workload};
use crate::names::{PathBuffer, derive_key};
use crate::operation::{Expected, Layout, Operation};

/// Files of each process that `link` makes links to.
const LINKED_FILE_COUNT: u64 = 16;
/// Results of each process that are read back after the load.
const SAMPLE_COUNT: usize = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum InsertionKind {
    StripedMkdir,
    Link,
    Create,
    CreateShared,
}

pub(crate) struct Insertion {
    kind: InsertionKind,
    /// The last processes only stat the shared directory, in the second half of the window.
    storm_process_count: usize,
    shared_entry_count: AtomicU64,
}

/// What one process has inserted.
#[derive(Default)]
struct Inserted {
    count: u64,
    /// A uniform sample of (index, inode).
    samples: Vec<(u64, Option<u64>)>,
}

impl Insertion {
    pub(crate) fn new(kind: InsertionKind, storm_process_count: usize) -> Self {
        Self { kind, storm_process_count, shared_entry_count: AtomicU64::new(0) }
    }

    fn is_shared(&self) -> bool {
        matches!(self.kind, InsertionKind::Link | InsertionKind::CreateShared)
    }

    async fn insert_entries(
        &self,
        process: &mut Process,
        directory: &PathBuffer,
        sources: &[(PathBuffer, u64)],
        inserted: &mut Inserted,
    ) -> Result<(), PlanError> {
        let mut path = PathBuffer::default();
        loop {
            let index = inserted.count;
            path.set_child(directory, derive_key(process.key, index));
            let source = sources.get((index % LINKED_FILE_COUNT) as usize);
            let request = match (self.kind, source) {
                (InsertionKind::StripedMkdir, _) => {
                    Operation::Mkdir(&path[..], Layout::ParentDefault(-1))
                }
                (_, Some((source, _))) => Operation::Link(&source[..], &path[..]),
                (_, None) => Operation::Create(&path[..]),
            };
            match process.issue(request, Expected::Success).await {
                Ok(reply) => {
                    let sample = (index, source.map(|(_, inode)| *inode).or(reply.get_inode()));
                    if inserted.samples.len() < SAMPLE_COUNT {
                        inserted.samples.push(sample);
                    } else if let Some(slot) =
                        inserted.samples.get_mut(process.random.usize(..=index as usize))
                    {
                        *slot = sample;
                    }
                }
                Err(PlanError::Detached) => {}
                Err(interruption) => return Err(interruption),
            }
            inserted.count += 1;
        }
    }

    async fn verify_samples(
        &self,
        process: &mut Process,
        directory: &PathBuffer,
        inserted: &Inserted,
    ) -> Result<(), PlanError> {
        for &(index, inode) in &inserted.samples {
            let expected = match self.kind {
                InsertionKind::StripedMkdir => Expected::Directory { inode },
                InsertionKind::Link => {
                    let count =
                        (inserted.count - index % LINKED_FILE_COUNT).div_ceil(LINKED_FILE_COUNT);
                    Expected::File { inode, link_count: 1 + count as u32 }
                }
                _ => Expected::File { inode, link_count: 1 },
            };
            let path = directory.join_name(derive_key(process.key, index));
            process.issue(Operation::Stat(&path), expected).await?;
        }
        Ok(())
    }
}

impl Workload for Insertion {
    async fn run_process(&self, process: &mut Process) -> Result<(), PlanError> {
        let run_directory = make_run_directory(process).await?;
        let shared_directory = run_directory.join_name(get_shared_key(process.get_plan()));
        if self.is_shared() && process.index == 0 {
            process.make_shared_directory(&shared_directory, Layout::STRIPED, 1).await?;
        }
        let private_directory = run_directory.join_name(process.key);
        if self.kind != InsertionKind::CreateShared {
            let default_count = if self.kind == InsertionKind::StripedMkdir { -1 } else { 1 };
            let layout = Layout::ParentDefault(1);
            process.make_shared_directory(&private_directory, layout, default_count).await?;
        }
        let mut sources = Vec::new();
        if self.kind == InsertionKind::Link {
            let add_source = |path: &PathBuffer, inode| sources.push((path.clone(), inode));
            let key = process.key;
            create_files(process, &private_directory, key, LINKED_FILE_COUNT, add_source).await?;
        }
        let directory = if self.is_shared() { &shared_directory } else { &private_directory };

        process.start_load().await?;
        let mut inserted = Inserted::default();
        let result = if process.index + self.storm_process_count < process.get_plan().process_count
        {
            self.insert_entries(process, directory, &sources, &mut inserted).await
        } else {
            stat_growing_directory(process, directory).await
        };
        self.shared_entry_count.fetch_add(inserted.count, Relaxed);
        process.finish_load(result).await?;

        let plan = process.get_plan();
        let is_only_generator = plan.start_time.is_none();
        if !plan.faulty_servers.is_empty() {
            // Operations may still be in the background, and their servers may be down.
            return Ok(());
        }
        self.verify_samples(process, directory, &inserted).await?;
        if !self.is_shared() {
            verify_entry_count(process, directory, inserted.count).await?;
        } else if process.index == 0 && is_only_generator {
            verify_entry_count(process, directory, self.shared_entry_count.load(Relaxed)).await?;
        }
        Ok(())
    }
}

async fn stat_growing_directory(
    process: &mut Process,
    directory: &PathBuffer,
) -> Result<(), PlanError> {
    process.delay_closed_loop(0.5).await;
    let mut size = 0;
    loop {
        size = process.issue(Operation::Stat(directory), Expected::MinimumSize(size)).await?.size;
    }
}
