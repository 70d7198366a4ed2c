//! A random contended workload that records its history.
//!
//! It uses no runtime and no clock, so the simulator and real clusters run the same code. Create a
//! [`Workload`], call [`Workload::run_operation`] from many tasks, and after the faults have ended
//! call [`Workload::finish_run`].

mod client;
mod generator;

use std::collections::BTreeSet;
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;
use varve_proto::{
    Change, ChangeOutput, Credentials, DirectoryHandle, Errno, FileKind, LayoutRequest, Name,
    NewFile, Node, Query, QueryOutput,
};

use crate::history::{ChangeIndex, Outcome, Recorder};
pub use client::read_initial_state;
use generator::create_name;
pub use generator::{Call, Generator, GeneratorOptions};

/// Share of changes that are sent as saved requests, which any client may submit again.
const SAVED_REQUEST_PERCENT: u32 = 30;
/// Share of operations that submit a saved request again, if there is one.
const RESUBMISSION_PERCENT: u32 = 30;

/// One client of the system under test. [`varve_client::Client`] implements it.
#[expect(async_fn_in_trait, reason = "the simulator's futures need not be Send")]
pub trait Namespace {
    /// A change with its request ID.
    type Request;

    async fn run_change(&self, caller: &Credentials, change: &Change) -> Outcome;
    /// Returns `None` if no ID is available now.
    async fn prepare_request(&self, caller: &Credentials, change: &Change)
    -> Option<Self::Request>;
    async fn submit_request(&self, request: &Self::Request) -> Outcome;
    async fn acknowledge_request(&self, request: &Self::Request);
    /// Returns `None` if there is no answer. A listing must hold the entries of all its pages.
    async fn run_query(
        &self,
        caller: &Credentials,
        query: &Query,
    ) -> Option<Result<QueryOutput, Errno>>;
}

/// A step that needs a healthy cluster failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{call} returned {result}")]
pub struct WorkloadError {
    call: String,
    result: String,
    /// The step was refused with `ENOSPC`.
    pub is_disk_full: bool,
}

struct SavedRequest<R> {
    index: ChangeIndex,
    change: Change,
    request: R,
}

struct SharedState<R> {
    generator: Generator,
    random: Rng,
    saved_requests: Vec<Arc<SavedRequest<R>>>,
}

/// The state that a group of contending callers shares. For more load, run several workloads with
/// different base directories: the checker searches each by itself.
pub struct Workload<N: Namespace> {
    recorder: Recorder,
    base: DirectoryHandle,
    state: Mutex<SharedState<N::Request>>,
}

impl<N: Namespace> Workload<N> {
    /// Creates the directory `base_name` in the root, or works in the root itself, which must then
    /// be empty and used by nothing else. Run it before any fault.
    pub async fn create_directories(
        namespace: &N,
        recorder: Recorder,
        base_name: Option<Name>,
        options: GeneratorOptions,
        seed: u64,
    ) -> Result<Self, WorkloadError> {
        let initial_state = recorder.get_initial_state();
        let setup = Setup { namespace, recorder: &recorder };
        let mut base = initial_state.root;
        if let Some(name) = base_name {
            base = setup.create_directory(base, name, -1).await?;
        }
        let mut large_directory = None;
        if options.large_name_count > 0 {
            let stripe_count = initial_state.shard_count.min(2) as i16;
            let parent =
                setup.create_directory(base, create_name("large", 0), stripe_count).await?;
            // Two thirds full, so that the stripes cross the size at which listings are paged.
            for index in 0..options.large_name_count * 2 / 3 {
                let (name, file) = (create_name("w", index), NewFile::Regular);
                setup.create_node(Change::Create { parent, name, file, mode: 0o644 }).await?;
            }
            large_directory = Some(parent);
        }
        let mut random = Rng::with_seed(seed);
        let shard_count = initial_state.shard_count;
        let generator = Generator::new(random.u64(..), options, shard_count, base, large_directory);
        let state = Mutex::new(SharedState { generator, random, saved_requests: Vec::new() });
        Ok(Self { recorder, base, state })
    }

    fn is_chosen(&self, percent: u32) -> bool {
        self.state.lock().random.u32(..100) < percent
    }

    /// Runs and records one random operation, and returns whether it got a final result. The future
    /// may be dropped at any point, as when a client dies.
    pub async fn run_operation(&self, namespace: &N) -> bool {
        if self.is_chosen(RESUBMISSION_PERCENT)
            && let Some(saved) = self.choose_saved_request()
        {
            return self.resubmit_request(namespace, &saved).await;
        }
        let (caller, call) = self.state.lock().generator.generate_call();
        let change = match call {
            Call::Query(query) => return self.run_query(namespace, &caller, query).await.is_some(),
            Call::Change(change) => change,
        };
        if !self.is_chosen(SAVED_REQUEST_PERCENT) {
            let submission =
                self.recorder.start_submission(self.recorder.add_change(&caller, &change));
            let outcome = namespace.run_change(&caller, &change).await;
            self.recorder.finish_submission(submission, outcome);
            return self.observe_outcome(&change, outcome);
        }
        let Some(request) = namespace.prepare_request(&caller, &change).await else { return false };
        let index = self.recorder.add_change(&caller, &change);
        let saved = Arc::new(SavedRequest { index, change, request });
        // Published first, so that other callers race with the first submission.
        self.state.lock().saved_requests.push(saved.clone());
        let outcome = self.submit_request(namespace, &saved).await;
        self.observe_outcome(&saved.change, outcome)
    }

    fn observe_outcome(&self, change: &Change, outcome: Outcome) -> bool {
        let Outcome::Replied(result) = outcome else { return false };
        self.state.lock().generator.observe_change(change, &result);
        true
    }

    fn choose_saved_request(&self) -> Option<Arc<SavedRequest<N::Request>>> {
        let state = &mut *self.state.lock();
        state.random.choice(&state.saved_requests).cloned()
    }

    async fn submit_request(&self, namespace: &N, saved: &SavedRequest<N::Request>) -> Outcome {
        let submission = self.recorder.start_submission(saved.index);
        let outcome = namespace.submit_request(&saved.request).await;
        self.recorder.finish_submission(submission, outcome);
        outcome
    }

    /// After a final reply, the request is acknowledged and forgotten.
    async fn resubmit_request(&self, namespace: &N, saved: &SavedRequest<N::Request>) -> bool {
        let outcome = self.submit_request(namespace, saved).await;
        let is_final = matches!(outcome, Outcome::Replied(_));
        // Some requests are abandoned, which shows whether `NotApplied` was true.
        if is_final || self.is_chosen(20) && outcome == Outcome::NotApplied {
            self.state.lock().saved_requests.retain(|other| other.index != saved.index);
        }
        if is_final {
            namespace.acknowledge_request(&saved.request).await;
        }
        is_final
    }

    async fn run_query(
        &self,
        namespace: &N,
        caller: &Credentials,
        query: Query,
    ) -> Option<Result<QueryOutput, Errno>> {
        let start_time = self.recorder.start_query();
        let result = namespace.run_query(caller, &query).await?;
        self.recorder.finish_query(start_time, caller, query.clone(), result.clone());
        self.state.lock().generator.observe_query(&query, &result);
        Some(result)
    }

    /// Submits the remaining saved requests again, then records a read of every entry, inode and
    /// extended attribute. Run it when the cluster is healthy; it may be repeated after a failure.
    pub async fn finish_run(&self, namespace: &N) -> Result<(), WorkloadError> {
        let saved_requests = self.state.lock().saved_requests.clone();
        for saved in saved_requests {
            self.resubmit_request(namespace, &saved).await;
        }
        let mut unread = vec![Node::Directory(self.base)];
        let mut seen = BTreeSet::from([self.base.inode]);
        while let Some(node) = unread.pop() {
            let query = match node {
                Node::Directory(directory) => Query::OpenListing { directory },
                Node::File(file) if file.kind == FileKind::Symlink => Query::ReadLink { file },
                Node::File(_) => Query::GetPermissions { node },
            };
            if let Ok(QueryOutput::Listing(listing)) = self.require_answer(namespace, query).await?
            {
                let children = listing.entries.iter().map(|entry| entry.node);
                unread.extend(children.filter(|child| seen.insert(child.get_inode())));
            }
            _ = self.require_answer(namespace, Query::GetAttributes { node }).await?;
            let names = self.require_answer(namespace, Query::ListXattrs { node }).await?;
            let Ok(QueryOutput::Bytes(names)) = names else { continue };
            for name in names.split(|byte| *byte == 0).filter(|name| !name.is_empty()) {
                _ = self
                    .require_answer(namespace, Query::GetXattr { node, name: name.into() })
                    .await?;
            }
        }
        Ok(())
    }

    /// An errno is an answer; the checker judges it.
    async fn require_answer(
        &self,
        namespace: &N,
        query: Query,
    ) -> Result<Result<QueryOutput, Errno>, WorkloadError> {
        let answer = self.run_query(namespace, &Credentials::default(), query.clone()).await;
        answer.ok_or_else(|| WorkloadError {
            call: format!("{query:?}"),
            result: "no answer".into(),
            is_disk_full: false,
        })
    }
}

struct Setup<'a, N> {
    namespace: &'a N,
    recorder: &'a Recorder,
}

impl<N: Namespace> Setup<'_, N> {
    async fn create_node(&self, change: Change) -> Result<Node, WorkloadError> {
        let caller = Credentials::default();
        let submission = self.recorder.start_submission(self.recorder.add_change(&caller, &change));
        let outcome = self.namespace.run_change(&caller, &change).await;
        self.recorder.finish_submission(submission, outcome);
        match outcome {
            Outcome::Replied(Ok(ChangeOutput::Created { node, .. })) => Ok(node),
            _ => Err(WorkloadError {
                call: format!("{change:?}"),
                result: format!("{outcome:?}"),
                is_disk_full: matches!(outcome, Outcome::Replied(Err(Errno::ENOSPC))),
            }),
        }
    }

    async fn create_directory(
        &self,
        parent: DirectoryHandle,
        name: Name,
        stripe_count: i16,
    ) -> Result<DirectoryHandle, WorkloadError> {
        let layout = LayoutRequest::StripeCount(stripe_count);
        match self.create_node(Change::Mkdir { parent, name, mode: 0o777, layout }).await? {
            Node::Directory(directory) => Ok(directory),
            node => Err(WorkloadError {
                call: "mkdir".into(),
                result: format!("{node:?}"),
                is_disk_full: false,
            }),
        }
    }
}
