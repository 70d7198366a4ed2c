//! The processes of an overload run. They follow `varve bench climate --reads-per-update 5`, and
//! check every answer.

use std::cell::RefCell;
use std::rc::Rc;

use fastrand::Rng;
use futures::future::try_join_all;
use varve_client::{Client, Error};
use varve_proto::{Errno, LayoutRequest};

use super::generator::Generator;
use crate::time::SimulatedTime;

const PROJECT_COUNT: usize = 1000;
const STRIPED_PROJECT_COUNT: usize = 32;
const READS_PER_CHANGE: usize = 5;
const CHANGES_PER_AVERAGE_JOB: u32 = 43;
const STRIPED: LayoutRequest = LayoutRequest::StripeCount(-1);

pub(super) async fn create_projects(client: Client) -> Result<(), Error> {
    for parent in ["/scratch", "/archive", "/index"] {
        client.mkdir(parent, 0o777, STRIPED).await?;
        let calls = (0..PROJECT_COUNT).map(|project| {
            let layout = if project < STRIPED_PROJECT_COUNT {
                STRIPED
            } else {
                LayoutRequest::StripeCount(1)
            };
            client.mkdir(format!("{parent}/{project}"), 0o777, layout)
        });
        try_join_all(calls).await?;
    }
    Ok(())
}

/// Makes cross-server changes in the busiest directory, without a pause.
pub(super) async fn flood_cluster(client: Client, process_index: usize) -> Result<(), Error> {
    let [source, target] =
        ["source", "target"].map(|name| format!("/index/0/{name}-{process_index}"));
    loop {
        client.create(&source, 0o644).await?;
        client.rename(&source, &target).await?;
        client.unlink(&target).await?;
    }
}

/// The directory of a job, and the names of its results.
struct Run {
    path: String,
    index_path: String,
    names: Vec<String>,
    linked_count: usize,
}

pub(super) struct Process {
    client: Client,
    client_index: usize,
    generator: Rc<RefCell<Generator>>,
    random: Rng,
    /// The changes that remain of the set-up, which is not paced and has no reads.
    set_up_change_count: u32,
}

impl Process {
    pub(super) fn new(
        client: Client,
        client_index: usize,
        generator: Rc<RefCell<Generator>>,
        mut random: Rng,
    ) -> Self {
        let set_up_change_count = random.u32(CHANGES_PER_AVERAGE_JOB..2 * CHANGES_PER_AVERAGE_JOB);
        Self { client, client_index, generator, random, set_up_change_count }
    }

    pub(super) async fn run_jobs(mut self) {
        let mut archived_run = None;
        loop {
            match self.run_job(archived_run.take()).await {
                Ok(run) => archived_run = Some(run),
                Err(error) if error.is_retryable() => {
                    self.generator.borrow_mut().calls.errors.push(error)
                }
                Err(error) => panic!("a job of client {} got {error}", self.client_index),
            }
        }
    }

    fn generate_name(&mut self) -> String {
        let prefix: String = (0..12).map(|_| self.random.digit(36)).collect();
        format!("{prefix:_<0$}", self.random.usize(20..=56))
    }

    async fn run_job(&mut self, old_run: Option<Run>) -> Result<Run, Error> {
        let client = &self.client.clone();
        // Zipf's distribution with exponent 1, and Pareto's with a mean near 8.
        let project = (PROJECT_COUNT as f64).powf(self.random.f64()) as usize - 1;
        let result_count = (3.0 / (1.0 - self.random.f64()).powf(1.0 / 1.5)).min(1000.0) as usize;
        let run_name = self.generate_name();
        let mut run = Run {
            path: format!("/scratch/{project}/{run_name}"),
            index_path: format!("/index/{project}"),
            names: Vec::new(),
            linked_count: 0,
        };
        self.run_change(async || {
            Ok(client.mkdir(&run.path, 0o755, STRIPED).await?.participant_count)
        })
        .await?;
        for _ in 0..result_count {
            let name = self.generate_name();
            let [temporary_path, path] =
                [".tmp", ""].map(|suffix| format!("{}/{name}{suffix}", run.path));
            self.run_change(async || {
                Ok(client.create(&temporary_path, 0o644).await?.participant_count)
            })
            .await?;
            self.check_paths(|_| (temporary_path.clone(), Ok(1))).await?;
            self.run_change(async || {
                Ok(client.rename(&temporary_path, &path).await?.participant_count)
            })
            .await?;
            run.names.push(name);
            self.check_results(&run).await?;
        }
        let archived_path = format!("/archive/{project}/{run_name}");
        self.run_change(async || {
            Ok(client.rename(&run.path, &archived_path).await?.participant_count)
        })
        .await?;
        run.path = archived_path;
        for name in run.names.clone() {
            let [source, target] =
                [&run.path, &run.index_path].map(|parent| format!("{parent}/{name}"));
            self.run_change(async || Ok(client.link(source, target).await?.participant_count))
                .await?;
            run.linked_count += 1;
            self.check_results(&run).await?;
        }
        let list_run = async || client.read_directory(&run.path).await?.collect_entries().await;
        assert_eq!(self.run_call(false, list_run).await.0?.len(), result_count, "{}", run.path);
        if let Some(old_run) = old_run {
            self.purge_run(&old_run, &run).await?;
        }
        Ok(run)
    }

    async fn purge_run(&mut self, old_run: &Run, current_run: &Run) -> Result<(), Error> {
        let client = &self.client.clone();
        for name in &old_run.names {
            for parent in [&old_run.index_path, &old_run.path] {
                self.run_change(async || {
                    Ok(client.unlink(format!("{parent}/{name}")).await?.participant_count)
                })
                .await?;
                self.check_results(current_run).await?;
            }
        }
        self.run_change(async || Ok(client.rmdir(&old_run.path).await?.participant_count)).await
    }

    /// Also returns the start time of a call after the set-up.
    async fn run_call<T>(
        &self,
        is_change: bool,
        call: impl AsyncFnOnce() -> T,
    ) -> (T, Option<SimulatedTime>) {
        if self.set_up_change_count > 0 {
            return (call().await, None);
        }
        Generator::wait_for_call_slot(&self.generator, self.client_index, is_change).await;
        let start_time = self.generator.borrow().now;
        let output = call().await;
        self.generator.borrow_mut().record_call(start_time);
        (output, Some(start_time))
    }

    /// `change` returns its participant count.
    async fn run_change(
        &mut self,
        change: impl AsyncFnOnce() -> Result<u8, Error>,
    ) -> Result<(), Error> {
        let (result, start_time) = self.run_call(true, change).await;
        let participant_count = result?;
        match start_time {
            Some(time) => self.generator.borrow_mut().record_change(time, participant_count > 1),
            None => self.set_up_change_count -= 1,
        }
        Ok(())
    }

    async fn check_results(&mut self, run: &Run) -> Result<(), Error> {
        self.check_paths(|random| {
            let index = random.usize(..run.names.len());
            let (name, is_linked) = (&run.names[index], index < run.linked_count);
            let parent = if is_linked && random.bool() { &run.index_path } else { &run.path };
            match random.u8(..4) {
                0 => (format!("{}/{name}.tmp", run.path), Err(Errno::ENOENT.into())),
                _ => (format!("{parent}/{name}"), Ok(1 + u32::from(is_linked))),
            }
        })
        .await
    }

    /// `choose_path` returns a path and its expected link count.
    async fn check_paths(
        &mut self,
        choose_path: impl Fn(&mut Rng) -> (String, Result<u32, Error>),
    ) -> Result<(), Error> {
        for _ in 0..if self.set_up_change_count > 0 { 0 } else { READS_PER_CHANGE } {
            let (path, expected) = choose_path(&mut self.random);
            match self.run_call(false, async || self.client.stat(&path).await).await.0 {
                Err(error) if error.is_retryable() => return Err(error),
                result => assert_eq!(result.map(|it| it.link_count), expected, "{path}"),
            }
        }
        Ok(())
    }
}
