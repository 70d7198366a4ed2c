//! The processes' operations. They follow the workloads of the same names in `varve bench`.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use varve_client::{Client, Error};
use varve_proto::{Errno, LayoutRequest};

const PROJECT_COUNT: usize = 1000;
const STRIPED_PROJECT_COUNT: usize = 32;
const RETAINED_RUN_COUNT: usize = 2;

#[derive(Debug, Clone, Copy)]
pub(crate) enum Workload {
    Climate,
    CreateShared,
    StripedMkdir,
    /// Each file is created in a single directory, and linked into one striped directory.
    Link,
}

impl Workload {
    pub(crate) fn parse_name(name: &str) -> Self {
        match name {
            "climate" => Self::Climate,
            "create-shared" => Self::CreateShared,
            "striped-mkdir" => Self::StripedMkdir,
            "link" => Self::Link,
            _ => panic!("WORKLOAD is {name:?}, not climate, create-shared, striped-mkdir or link"),
        }
    }
}

pub(crate) async fn create_projects(client: &Client) {
    for tree in ["/scratch", "/archive", "/index"] {
        client.mkdir(tree, 0o777, LayoutRequest::StripeCount(-1)).await.unwrap();
        let calls = (0..PROJECT_COUNT).map(|project| {
            let stripe_count = if project < STRIPED_PROJECT_COUNT { -1 } else { 1 };
            client.mkdir(
                format!("{tree}/{project}"),
                0o777,
                LayoutRequest::StripeCount(stripe_count),
            )
        });
        futures::future::try_join_all(calls).await.unwrap();
    }
}

struct ArchivedRun {
    project: usize,
    path: String,
    result_names: Vec<String>,
}

pub(crate) struct Process {
    client: Client,
    random: fastrand::Rng,
    change_counter: Rc<Cell<u64>>,
}

impl Process {
    pub(crate) fn new(client: Client, index: usize, change_counter: Rc<Cell<u64>>) -> Self {
        Self { client, random: fastrand::Rng::with_seed(index as u64), change_counter }
    }

    fn count_change<T>(&self, result: Result<T, Error>) {
        result.unwrap();
        self.change_counter.update(|count| count + 1);
    }

    fn generate_name(&mut self) -> String {
        let byte_count = self.random.usize(20..=56);
        let prefix: String = (0..12).map(|_| self.random.digit(36)).collect();
        format!("{prefix:_<byte_count$}")
    }

    pub(crate) async fn run_workload(mut self, workload: Workload) {
        let mut runs = VecDeque::new();
        let single_project = self.random.usize(STRIPED_PROJECT_COUNT..PROJECT_COUNT);
        loop {
            let name = self.generate_name();
            let shared_path = format!("/index/0/{name}");
            match workload {
                Workload::Climate => {
                    runs.push_back(self.run_job(&name).await);
                    if runs.len() > RETAINED_RUN_COUNT {
                        self.purge_run(runs.pop_front().unwrap()).await;
                    }
                }
                Workload::CreateShared => {
                    self.count_change(self.client.create(shared_path, 0o644).await)
                }
                Workload::StripedMkdir => {
                    let layout = LayoutRequest::StripeCount(-1);
                    self.count_change(self.client.mkdir(shared_path, 0o755, layout).await);
                }
                Workload::Link => {
                    let path = format!("/scratch/{single_project}/{name}");
                    self.count_change(self.client.create(&path, 0o644).await);
                    self.count_change(self.client.link(path, shared_path).await);
                }
            }
        }
    }

    async fn run_job(&mut self, run_name: &str) -> ArchivedRun {
        // Zipf's distribution with exponent 1, and Pareto's with a mean near 8.
        let project = (PROJECT_COUNT as f64).powf(self.random.f64()) as usize - 1;
        let result_count = (3.0 / (1.0 - self.random.f64()).powf(1.0 / 1.5)).min(1000.0) as usize;
        let result_names: Vec<_> = (0..result_count).map(|_| self.generate_name()).collect();
        let client = &self.client;

        let scratch_path = format!("/scratch/{project}/{run_name}");
        self.count_change(client.mkdir(&scratch_path, 0o755, LayoutRequest::StripeCount(-1)).await);
        for name in &result_names {
            let final_path = format!("{scratch_path}/{name}");
            let temporary_path = format!("{final_path}.tmp");
            self.count_change(client.create(&temporary_path, 0o644).await);
            self.count_change(client.rename(&temporary_path, &final_path).await);
            assert_eq!(client.stat(temporary_path).await, Err(Errno::ENOENT.into()));
            assert_eq!(client.stat(final_path).await.unwrap().link_count, 1);
        }
        let path = format!("/archive/{project}/{run_name}");
        self.count_change(client.rename(scratch_path, &path).await);
        for name in &result_names {
            let index_path = format!("/index/{project}/{name}");
            self.count_change(client.link(format!("{path}/{name}"), &index_path).await);
            assert_eq!(client.stat(index_path).await.unwrap().link_count, 2);
        }
        let reader = client.read_directory(&path).await.unwrap();
        assert_eq!(reader.collect_entries().await.unwrap().len(), result_count);
        ArchivedRun { project, path, result_names }
    }

    async fn purge_run(&self, ArchivedRun { project, path, result_names }: ArchivedRun) {
        for name in result_names {
            self.count_change(self.client.unlink(format!("/index/{project}/{name}")).await);
            self.count_change(self.client.unlink(format!("{path}/{name}")).await);
        }
        self.count_change(self.client.rmdir(path).await);
    }
}
