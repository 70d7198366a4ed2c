//! `climate`, the metadata life cycle of a climate job, and `job-start`, its first step as a burst.

use std::collections::VecDeque;

use varve_proto::Errno;

use super::SetUpClient;
use super::population::Population;
use super::projects::{Project, Projects, choose_result_count};
use crate::backend::Target;
use crate::clock::{Nanoseconds, SECOND, read_clock, to_nanoseconds};
use crate::contents::Contents;
use crate::load::{PlanError, Process, Workload};
use crate::names::{PathBuffer, derive_key};
use crate::operation::{Expected, Layout, ListingDigest, Operation, OperationKind, Request};

/// Archived runs that a process keeps.
const RETAINED_RUN_COUNT: usize = 2;
/// The changes of two average jobs.
const MAX_LEAD_IN_COUNT: u32 = 86;
/// From the timeout of a job's background operation to the purge of its run.
const PURGE_MARGIN: Nanoseconds = SECOND;
const RUN_LAYOUT: Layout = Layout::ParentDefault(-1);

/// The clients of a shared job: its writers, one reader and one that purges.
pub(crate) const SHARED_JOB_CLIENT_COUNT: usize = WRITER_COUNT + 2;
const WRITER_COUNT: usize = 4;

/// Selects the client of an operation in a shared job.
#[derive(Clone, Copy)]
enum Role {
    /// The writer of the result with this index. That of result 0 also makes and archives the run.
    Writer(usize),
    Reader,
    Purger,
}

pub(crate) struct Climate {
    projects: Projects,
    /// Of the busiest projects' directories.
    pub(crate) project_layout: Layout,
    pub(crate) max_set_up_result_count: usize,
    pub(crate) max_lead_in_count: u32,
    /// Runs the jobs before the lead-in.
    pub(crate) set_up_client: Option<SetUpClient>,
    pub(crate) has_shared_jobs: bool,
    /// Of each result, in bytes. With 0, results are neither written nor read.
    pub(crate) file_size: u32,
    reads_per_update: f64,
    old_reads_per_update: f64,
    populations: Vec<Population>,
}

impl Climate {
    /// `populations` must not be empty if `old_reads_per_update` is positive.
    pub(crate) fn new(
        reads_per_update: f64,
        old_reads_per_update: f64,
        populations: Vec<Population>,
    ) -> Self {
        Self {
            projects: Projects::default(),
            project_layout: Layout::STRIPED,
            max_set_up_result_count: usize::MAX,
            max_lead_in_count: MAX_LEAD_IN_COUNT,
            set_up_client: None,
            has_shared_jobs: false,
            file_size: 0,
            reads_per_update,
            old_reads_per_update,
            populations,
        }
    }
}

impl Workload for Climate {
    async fn run_process(&self, process: &mut Process) -> Result<(), PlanError> {
        self.projects.make_directories(process, self.project_layout).await?;
        if let Some(client) = &self.set_up_client {
            Box::pin(client.join_client(process, self.projects.get_least_used_directory())).await?;
        }
        let period = 1.0 + self.reads_per_update + self.old_reads_per_update;
        let mut runner = JobRunner {
            read_lead_in_count: process.random.u32(..(4.0 * period) as u32),
            climate: self,
            process,
            archived_runs: VecDeque::new(),
            abandoned_jobs: VecDeque::new(),
            paths: Default::default(),
            read_credit: 0.0,
            old_read_credit: 0.0,
        };
        for job_index in 0.. {
            // From here on every job purges, so the mix of operations is the steady one.
            if job_index == RETAINED_RUN_COUNT {
                if let Some(client) = &self.set_up_client {
                    Box::pin(client.leave_client(runner.process)).await;
                }
                let lead_in_count = runner.process.random.u32(..self.max_lead_in_count);
                runner.process.start_load_after(lead_in_count + runner.read_lead_in_count);
            }
            match runner.run_job(job_index as u64).await {
                Ok(()) => runner.process.count_job(),
                Err(PlanError::Detached) => {}
                Err(interruption) => return Err(interruption),
            }
        }
        Ok(())
    }
}

/// The names that one result has during its life.
#[derive(Clone, Copy)]
enum ResultName {
    Temporary,
    Final,
    Indexed,
}

/// Enough to recompute every name of a run.
#[derive(Clone, Copy)]
struct Run<'a> {
    project: &'a Project,
    key: u64,
    result_count: usize,
    is_archived: bool,
}

impl Run<'_> {
    fn write_directory_path(&self, path: &mut PathBuffer) {
        let Project { scratch, archive, .. } = self.project;
        path.set_child(if self.is_archived { archive } else { scratch }, self.key);
    }

    #[inline]
    fn write_result_path(&self, path: &mut PathBuffer, result_index: usize, name: ResultName) {
        let key = derive_key(self.key, result_index as u64 * 3 + name as u64);
        if matches!(name, ResultName::Indexed) {
            path.set_child(&self.project.index, key);
        } else {
            self.write_directory_path(path);
            path.push_name(key);
        }
    }
}

/// How far a job has come, which determines the correct answer to each stat.
struct Job<'a> {
    run: Run<'a>,
    /// Of the results created so far.
    inodes: Vec<u64>,
    renamed_count: usize,
    linked_count: usize,
    /// The run being purged, and the count of its results that have lost both names.
    purged: Option<(Run<'a>, usize)>,
}

struct JobRunner<'a> {
    climate: &'a Climate,
    process: &'a mut Process,
    archived_runs: VecDeque<Run<'a>>,
    /// Jobs that have left an operation in the background, each with the time of its purge.
    abandoned_jobs: VecDeque<(Nanoseconds, Job<'a>)>,
    paths: [PathBuffer; 2],
    /// Set-up has reads only in its last operations, so that processes do not start the load by
    /// alternating between changes and reads in step.
    read_lead_in_count: u32,
    /// Reads that are due. The fractions carry over to the next change.
    read_credit: f64,
    old_read_credit: f64,
}

impl<'a> JobRunner<'a> {
    #[inline]
    fn select_role(&mut self, role: Role) {
        if self.climate.has_shared_jobs {
            self.process.select_client(match role {
                Role::Writer(result_index) => result_index % WRITER_COUNT,
                Role::Reader => WRITER_COUNT,
                Role::Purger => WRITER_COUNT + 1,
            });
        }
    }

    #[inline]
    fn get_contents(&self, job: &Job<'a>, result_index: usize) -> Option<Contents> {
        let size = self.climate.file_size;
        (size > 0).then(|| Contents { key: derive_key(job.run.key, result_index as u64), size })
    }

    async fn run_job(&mut self, job_index: u64) -> Result<(), PlanError> {
        while let Some((_, job)) =
            self.abandoned_jobs.pop_front_if(|(time, _)| *time <= read_clock())
        {
            // Boxed, because it is rare and would enlarge the future of every process.
            Box::pin(self.purge_abandoned_run(&job)).await?;
        }
        let is_set_up = job_index < RETAINED_RUN_COUNT as u64;
        let max_result_count =
            if is_set_up { self.climate.max_set_up_result_count } else { usize::MAX };
        let run = Run {
            project: self.climate.projects.choose_project(&mut self.process.random),
            key: derive_key(self.process.key, job_index),
            result_count: choose_result_count(&mut self.process.random).min(max_result_count),
            is_archived: false,
        };
        let inodes = Vec::with_capacity(run.result_count);
        let mut job = Job { run, inodes, renamed_count: 0, linked_count: 0, purged: None };

        run.write_directory_path(&mut self.paths[0]);
        self.select_role(Role::Writer(0));
        self.issue_change(|path, _| Operation::Mkdir(path, RUN_LAYOUT)).await?;
        let result = self.complete_job(&mut job).await;
        if result == Err(PlanError::Detached)
            && let Target::Cluster { timeout, .. } = self.process.get_plan().target
        {
            let purge_time = read_clock() + to_nanoseconds(timeout) + PURGE_MARGIN;
            self.abandoned_jobs.push_back((purge_time, job));
        }
        result
    }

    async fn complete_job(&mut self, job: &mut Job<'a>) -> Result<(), PlanError> {
        let digest = self.write_results(job).await?;
        self.archive_run(job).await?;
        self.link_results(job).await?;
        job.run.write_directory_path(&mut self.paths[0]);
        self.select_role(Role::Reader);
        self.process.issue(Operation::Readdir(&self.paths[0]), Expected::Listing(digest)).await?;

        if self.archived_runs.len() == RETAINED_RUN_COUNT
            && let Some(oldest_run) = self.archived_runs.pop_front()
        {
            self.purge_run(oldest_run, job).await?;
        }
        // Last, so that a run is never purged while a stat of it continues in the background.
        self.archived_runs.push_back(job.run);
        Ok(())
    }

    /// Returns the digest of the run directory's final contents.
    async fn write_results(&mut self, job: &mut Job<'a>) -> Result<ListingDigest, PlanError> {
        let mut digest = ListingDigest::default();
        for index in 0..job.run.result_count {
            job.run.write_result_path(&mut self.paths[0], index, ResultName::Temporary);
            self.select_role(Role::Writer(index));
            let contents = self.get_contents(job, index);
            let inode = self
                .issue_change(|path, _| match contents {
                    Some(contents) => Operation::WriteFile(path, contents),
                    None => Operation::Create(path),
                })
                .await?;
            job.inodes.push(inode);
            self.issue_reads(job).await?;

            job.run.write_result_path(&mut self.paths[0], index, ResultName::Temporary);
            job.run.write_result_path(&mut self.paths[1], index, ResultName::Final);
            digest.add_entry(self.paths[1].get_name(), inode);
            self.select_role(Role::Writer(index));
            self.issue_change(|source, target| Operation::Rename(source, target)).await?;
            job.renamed_count += 1;
            self.issue_reads(job).await?;
        }
        Ok(digest)
    }

    async fn archive_run(&mut self, job: &mut Job<'a>) -> Result<(), PlanError> {
        job.run.write_directory_path(&mut self.paths[0]);
        Run { is_archived: true, ..job.run }.write_directory_path(&mut self.paths[1]);
        self.select_role(Role::Writer(0));
        let request = Operation::Rename(&self.paths[0][..], &self.paths[1][..]);
        self.process.issue_as(OperationKind::RenameDirectory, request, Expected::Success).await?;
        job.run.is_archived = true;
        self.add_read_credit();
        self.issue_reads(job).await
    }

    async fn link_results(&mut self, job: &mut Job<'a>) -> Result<(), PlanError> {
        for index in 0..job.run.result_count {
            job.run.write_result_path(&mut self.paths[0], index, ResultName::Final);
            job.run.write_result_path(&mut self.paths[1], index, ResultName::Indexed);
            self.select_role(Role::Writer(index));
            self.issue_change(|source, target| Operation::Link(source, target)).await?;
            job.linked_count += 1;
            if let Some(contents) = self.get_contents(job, index) {
                self.select_role(Role::Reader);
                let request = Operation::ReadFile(&self.paths[1][..]);
                self.process.issue(request, Expected::Contents(contents)).await?;
            }
            self.issue_reads(job).await?;
        }
        Ok(())
    }

    async fn purge_run(&mut self, run: Run<'a>, job: &mut Job<'a>) -> Result<(), PlanError> {
        for index in 0..run.result_count {
            for (name, purged_count) in
                [(ResultName::Indexed, index), (ResultName::Final, index + 1)]
            {
                run.write_result_path(&mut self.paths[0], index, name);
                self.select_role(Role::Purger);
                self.issue_change(|path, _| Operation::Unlink(path)).await?;
                job.purged = Some((run, purged_count));
                self.issue_reads(job).await?;
            }
        }
        run.write_directory_path(&mut self.paths[0]);
        self.select_role(Role::Purger);
        self.issue_change(|path, _| Operation::Rmdir(path)).await?;
        self.issue_reads(job).await
    }

    /// Removes what `job` is known to have made, so that the namespace does not grow while a server
    /// stays down. Its last operation may have been applied: a create, or a rename of a result or
    /// of the run.
    async fn purge_abandoned_run(&mut self, job: &Job<'a>) -> Result<(), PlanError> {
        let path = &mut self.paths[0];
        let is_writing = job.renamed_count < job.run.result_count;
        let is_archiving = !is_writing && !job.run.is_archived;
        let expect_removal = |may_have_moved| match may_have_moved {
            true => Expected::SuccessOr(Errno::ENOENT),
            false => Expected::Success,
        };
        for index in 0..job.inodes.len() {
            let is_renamed = index < job.renamed_count;
            let expected = expect_removal(is_archiving || !is_renamed);
            let name = if is_renamed { ResultName::Final } else { ResultName::Temporary };
            let link = (index < job.linked_count).then_some(ResultName::Indexed);
            for name in link.into_iter().chain([name]) {
                job.run.write_result_path(path, index, name);
                self.process.issue(Operation::Unlink(path), expected).await?;
            }
        }
        job.run.write_directory_path(path);
        let expected = match is_writing {
            true => Expected::SuccessOr(Errno::ENOTEMPTY),
            false => expect_removal(is_archiving),
        };
        self.process.issue(Operation::Rmdir(path), expected).await.map(drop)
    }

    /// Issues a change on `self.paths` that must succeed, and returns the inode that it made.
    #[inline]
    async fn issue_change(
        &mut self,
        create_request: impl for<'p> FnOnce(&'p [u8], &'p [u8]) -> Request<'p>,
    ) -> Result<u64, PlanError> {
        let request = create_request(&self.paths[0], &self.paths[1]);
        let inode = self.process.issue(request, Expected::Success).await?.inode;
        self.add_read_credit();
        Ok(inode)
    }

    #[inline]
    fn add_read_credit(&mut self) {
        if self.process.is_load_within(self.read_lead_in_count) {
            self.read_credit += self.climate.reads_per_update;
            self.old_read_credit += self.climate.old_reads_per_update;
        }
    }

    async fn issue_reads(&mut self, job: &Job<'a>) -> Result<(), PlanError> {
        self.select_role(Role::Reader);
        while self.read_credit >= 1.0 {
            self.read_credit -= 1.0;
            let expected = if self.process.random.u8(..4) == 0 {
                self.choose_absent_name(job)
            } else {
                self.choose_existing_name(job)
            };
            self.process.issue(Operation::Stat(&self.paths[0]), expected).await?;
        }
        while self.old_read_credit >= 1.0 {
            self.old_read_credit -= 1.0;
            let (populations, random) = (&self.climate.populations, &mut self.process.random);
            populations[random.usize(..populations.len())].choose_file(random, &mut self.paths[0]);
            let request = Operation::Stat(&self.paths[0][..]);
            let expected = Expected::File { inode: None, link_count: 1 };
            self.process.issue_as(OperationKind::StatOldFile, request, expected).await?;
        }
        Ok(())
    }

    /// Writes one of the current names of a result to `self.paths[0]`.
    fn choose_existing_name(&mut self, job: &Job<'a>) -> Expected {
        let index = self.process.random.usize(..job.inodes.len());
        let is_linked = index < job.linked_count;
        let name = if index >= job.renamed_count {
            ResultName::Temporary
        } else if is_linked && self.process.random.bool() {
            ResultName::Indexed
        } else {
            ResultName::Final
        };
        job.run.write_result_path(&mut self.paths[0], index, name);
        Expected::File { inode: Some(job.inodes[index]), link_count: 1 + u32::from(is_linked) }
    }

    /// Writes a name that a result has lost or does not have yet to `self.paths[0]`.
    fn choose_absent_name(&mut self, job: &Job<'a>) -> Expected {
        let random = &mut self.process.random;
        let index = random.usize(..job.inodes.len());
        let (run, index, name) = match (random.u8(..4), job.purged) {
            (0, Some((run, count @ 1..))) => (run, random.usize(..count), ResultName::Final),
            (1, Some((run, count @ 1..))) => (run, random.usize(..count), ResultName::Indexed),
            (0 | 1, _) if index >= job.linked_count => (job.run, index, ResultName::Indexed),
            // A client that kept the run directory's old entry would find this path.
            (2, _) if job.run.is_archived => {
                (Run { is_archived: false, ..job.run }, index, ResultName::Final)
            }
            _ if index < job.renamed_count => (job.run, index, ResultName::Temporary),
            _ => (job.run, index, ResultName::Final),
        };
        run.write_result_path(&mut self.paths[0], index, name);
        Expected::ABSENT
    }
}

/// All processes make a run directory at the same instant.
#[derive(Default)]
pub(crate) struct JobStart {
    projects: Projects,
}

impl Workload for JobStart {
    async fn run_process(&self, process: &mut Process) -> Result<(), PlanError> {
        self.projects.make_directories(process, Layout::STRIPED).await?;
        let path = self.projects.choose_project(&mut process.random).scratch.join_name(process.key);
        process.start_load().await?;
        process.count_job();
        let reply = process.issue(Operation::Mkdir(&path, RUN_LAYOUT), Expected::Success).await?;
        process.finish_load(Ok(())).await?;
        let expected = Expected::Directory { inode: reply.get_inode() };
        process.issue(Operation::Stat(&path), expected).await?;
        process.issue(Operation::Rmdir(&path), Expected::Success).await.map(drop)
    }
}
