//! One-operation workloads that read what other clients made: `stat` and `readdir`.

use std::sync::OnceLock;

use super::{create_files, make_run_directory};
use crate::load::{LoadPlan, PlanError, Process, Workload};
use crate::names::{PathBuffer, derive_key};
use crate::operation::{Expected, Layout, ListingDigest, Operation};

/// What each process publishes at the end of its set-up.
struct Published<T>(Vec<OnceLock<T>>);

impl<T> Published<T> {
    fn new(process_count: usize) -> Self {
        Self((0..process_count).map(|_| OnceLock::new()).collect())
    }

    fn publish_value(&self, process: &Process, value: T) {
        self.0[process.index].get_or_init(|| value);
    }

    /// Returns the index and the value of a random process, on another client if there is one.
    #[inline]
    fn choose_remote_value(&self, process: &mut Process) -> (usize, &T) {
        let LoadPlan { process_count, client_count, .. } = *process.get_plan();
        loop {
            let index = process.random.usize(..process_count);
            if client_count == 1 || !index.abs_diff(process.index).is_multiple_of(client_count) {
                return (index, self.0[index].get().expect("set-up ended before the load"));
            }
        }
    }
}

pub(crate) struct Stat {
    files_per_process: u64,
    inodes: Published<Vec<u64>>,
}

impl Stat {
    pub(crate) fn new(process_count: usize, files_per_process: u64) -> Self {
        Self { files_per_process, inodes: Published::new(process_count) }
    }
}

impl Workload for Stat {
    async fn run_process(&self, process: &mut Process) -> Result<(), PlanError> {
        let run_directory = make_run_directory(process).await?;
        let LoadPlan { run_key, client_count, .. } = *process.get_plan();
        // The processes of a client share a striped directory, named by the first one's key.
        let get_directory_key = |index: usize| derive_key(run_key, (index % client_count) as u64);
        let directory = run_directory.join_name(get_directory_key(process.index));
        if process.index < client_count {
            process.issue(Operation::Mkdir(&directory, Layout::STRIPED), Expected::Success).await?;
        }
        process.synchronize_processes().await;
        let (key, mut inodes) = (process.key, Vec::new());
        create_files(process, &directory, key, self.files_per_process, |_, inode| {
            inodes.push(inode)
        })
        .await?;
        self.inodes.publish_value(process, inodes);

        process.start_load().await?;
        let mut path = PathBuffer::default();
        loop {
            let (owner_index, inodes) = self.inodes.choose_remote_value(process);
            let file_index = process.random.usize(..inodes.len());
            path.set_child(&run_directory, get_directory_key(owner_index))
                .push_name(derive_key(derive_key(run_key, owner_index as u64), file_index as u64));
            let expected = Expected::File { inode: Some(inodes[file_index]), link_count: 1 };
            process.issue(Operation::Stat(&path), expected).await?;
        }
    }
}

pub(crate) struct Readdir {
    files_per_process: u64,
    directories: Published<(PathBuffer, ListingDigest)>,
}

impl Readdir {
    pub(crate) fn new(process_count: usize, files_per_process: u64) -> Self {
        Self { files_per_process, directories: Published::new(process_count) }
    }
}

impl Workload for Readdir {
    async fn run_process(&self, process: &mut Process) -> Result<(), PlanError> {
        let key = process.key;
        let directory = make_run_directory(process).await?.join_name(key);
        let request = Operation::Mkdir(&directory[..], Layout::ParentDefault(1));
        process.issue(request, Expected::Success).await?;
        let mut digest = ListingDigest::default();
        let add_entry = |path: &PathBuffer, inode| digest.add_entry(path.get_name(), inode);
        create_files(process, &directory, key, self.files_per_process, add_entry).await?;
        self.directories.publish_value(process, (directory, digest));

        process.start_load().await?;
        loop {
            let (_, (directory, digest)) = self.directories.choose_remote_value(process);
            process.issue(Operation::Readdir(directory), Expected::Listing(*digest)).await?;
        }
    }
}
