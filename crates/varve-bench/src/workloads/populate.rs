//! `populate`: fills the namespace with files, in directories of realistic sizes.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::anyhow;

use super::population::{Leaf, POPULATION_PARENT, Population};
use crate::load::{PlanError, Process, Workload};
use crate::names::PathBuffer;
use crate::operation::{Expected, Layout, Operation};

/// Bounds on the files that a process claims at once. Each claim repeats up to three mkdirs.
const CLAIM_SIZES: Range<u64> = 64..1024;
/// Directories with at least this many files are striped.
const MIN_STRIPED_FILE_COUNT: u64 = 8192;
/// Files that each process reads back after the load.
const SAMPLE_COUNT: usize = 4;

pub(crate) struct Populate {
    population: Population,
    next_file_index: AtomicU64,
    created_count: AtomicU64,
}

impl Populate {
    pub(crate) fn new(population: Population) -> Self {
        Self { population, next_file_index: AtomicU64::new(0), created_count: AtomicU64::new(0) }
    }

    async fn make_root(&self, process: &mut Process, root: &PathBuffer) -> Result<(), PlanError> {
        process.make_shared_directory(POPULATION_PARENT.as_bytes(), Layout::STRIPED, 1).await?;
        let final_root = self.population.get_root();
        if process.issue(Operation::Stat(final_root), Expected::Any).await?.is_directory {
            let path = final_root.escape_ascii();
            return Err(process.fail_run(anyhow!("{path} exists: pass another --seed")));
        }
        process.issue(Operation::Mkdir(root, Layout::STRIPED), Expected::Success).await.map(drop)
    }

    async fn create_claimed_files(
        &self,
        process: &mut Process,
        root: &PathBuffer,
        mut files: Range<u64>,
    ) -> Result<(), PlanError> {
        let (mut known_keys, mut path) = (Vec::new(), PathBuffer::default());
        while !files.is_empty() {
            let leaf = self.population.find_leaf(files.start);
            let directory = make_leaf(process, root, &leaf, &known_keys).await?;
            let end = leaf.files.end.min(files.end);
            for file_index in files.start..end {
                path.set_child(&directory, self.population.get_file_key(file_index));
                process.issue(Operation::Create(&path), Expected::Success).await?;
            }
            (files.start, known_keys) = (end, leaf.keys);
        }
        Ok(())
    }
}

/// Makes `leaf` and those of its ancestors that are not in `known_keys`, and returns its path.
async fn make_leaf(
    process: &mut Process,
    root: &PathBuffer,
    leaf: &Leaf,
    known_keys: &[u64],
) -> Result<PathBuffer, PlanError> {
    let mut path = root.clone();
    for (level, key) in leaf.keys.iter().enumerate() {
        path.push_name(*key);
        if known_keys.get(level) == Some(key) {
            continue;
        }
        let is_large = leaf.files.end - leaf.files.start >= MIN_STRIPED_FILE_COUNT;
        // All processes work below the same first-level directory at any time.
        let is_striped = level == 0 || (is_large && level + 1 == leaf.keys.len());
        let layout = if is_striped { Layout::STRIPED } else { Layout::ParentDefault(1) };
        process
            .issue(Operation::Mkdir(&path, layout), Expected::SuccessOr(varve_proto::Errno::EEXIST))
            .await?;
    }
    Ok(path)
}

impl Workload for Populate {
    async fn run_process(&self, process: &mut Process) -> Result<(), PlanError> {
        // The tree gets its final name when it is complete, so readers never see a partial one.
        let plan = process.get_plan();
        let root = PathBuffer::new(&format!("{POPULATION_PARENT}/partial-{:x}", plan.run_key));
        let file_count = self.population.file_count;
        let claim_size =
            (file_count / plan.process_count as u64 / 16).clamp(CLAIM_SIZES.start, CLAIM_SIZES.end);
        if process.index == 0 {
            self.make_root(process, &root).await?;
        }

        process.start_load().await?;
        while let start = self.next_file_index.fetch_add(claim_size, Relaxed)
            && start < file_count
        {
            let end = (start + claim_size).min(file_count);
            self.create_claimed_files(process, &root, start..end).await?;
            self.created_count.fetch_add(end - start, Relaxed);
        }
        process.finish_load(Ok(())).await?;

        if process.index == 0 && self.created_count.load(Relaxed) == file_count {
            let request = Operation::Rename(&root[..], self.population.get_root());
            process.issue(request, Expected::Success).await?;
        }
        process.synchronize_processes().await;
        let mut path = PathBuffer::default();
        for _ in 0..SAMPLE_COUNT {
            self.population.choose_file(&mut process.random, &mut path);
            let expected = Expected::File { inode: None, link_count: 1 };
            process.issue(Operation::Stat(&path), expected).await?;
        }
        Ok(())
    }

    fn get_progress(&self) -> f64 {
        self.created_count.load(Relaxed) as f64 / self.population.file_count as f64
    }
}
