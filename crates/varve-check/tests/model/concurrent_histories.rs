//! Runs the workload on an in-memory namespace that delays and loses messages. Each operation takes
//! effect at one instant, so the histories are linearizable unless the test injects a fault.

use std::cell::RefCell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::task::{Context, Poll, Waker};

use fastrand::Rng;
use futures::FutureExt;
use futures::executor::block_on;
use varve_check::history::{History, Outcome, Recorder};
use varve_check::linearizability::{CheckError, CheckOptions, check_history};
use varve_check::model::Model;
use varve_check::workload::{GeneratorOptions, Namespace, Workload};
use varve_proto::{Change, ChangeOutput, Credentials, Errno, Name, Query, QueryOutput};

use crate::linux::LinuxDirectory;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Bug {
    /// Some queries return an earlier answer.
    StaleRead,
    /// A resubmitted request is executed again.
    NoReplyTable,
    /// Some applied changes are reported as not applied.
    FalseRefusal,
}

#[derive(Clone, Copy)]
struct Scenario {
    caller_count: usize,
    operation_count: usize,
    /// Probability of losing a request, and of losing a reply, in parts per thousand.
    loss_rate: u32,
    bug: Option<Bug>,
}

struct LossyNamespace {
    scenario: RefCell<Scenario>,
    random: RefCell<Rng>,
    linux: RefCell<LinuxDirectory>,
    replies: RefCell<Vec<Option<Result<ChangeOutput, Errno>>>>,
    old_answers: RefCell<HashMap<String, Result<QueryOutput, Errno>>>,
}

impl LossyNamespace {
    fn is_chosen(&self, parts_per_thousand: u32) -> bool {
        self.random.borrow_mut().u32(..1000) < parts_per_thousand
    }

    fn has_bug(&self, bug: Bug) -> bool {
        self.scenario.borrow().bug == Some(bug)
    }

    /// Waits for a random delay with a long tail, and returns whether the message arrives.
    async fn send_message(&self) -> bool {
        let limit = if self.is_chosen(10) { 200 } else { 4 };
        let mut remaining_polls = self.random.borrow_mut().u32(..limit);
        poll_fn(|context| {
            context.waker().wake_by_ref();
            remaining_polls = remaining_polls.wrapping_sub(1);
            if remaining_polls == u32::MAX { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        !self.is_chosen(self.scenario.borrow().loss_rate)
    }
}

impl Namespace for LossyNamespace {
    type Request = (usize, Credentials, Change);

    async fn run_change(&self, caller: &Credentials, change: &Change) -> Outcome {
        self.submit_request(&self.prepare_request(caller, change).await.unwrap()).await
    }

    async fn prepare_request(
        &self,
        caller: &Credentials,
        change: &Change,
    ) -> Option<Self::Request> {
        let mut replies = self.replies.borrow_mut();
        replies.push(None);
        Some((replies.len() - 1, caller.clone(), change.clone()))
    }

    async fn submit_request(&self, (id, caller, change): &Self::Request) -> Outcome {
        if !self.send_message().await {
            return Outcome::Unknown;
        }
        let stored_reply = self.replies.borrow()[*id].filter(|_| !self.has_bug(Bug::NoReplyTable));
        let reply = stored_reply.or_else(|| self.linux.borrow_mut().run_change(caller, change));
        self.replies.borrow_mut()[*id] = reply;
        match (self.send_message().await, reply) {
            (false, _) => Outcome::Unknown,
            _ if self.has_bug(Bug::FalseRefusal) && self.is_chosen(50) => Outcome::NotApplied,
            (true, reply) => reply.map_or(Outcome::NotApplied, Outcome::Replied),
        }
    }

    async fn acknowledge_request(&self, _: &Self::Request) {}

    async fn run_query(
        &self,
        caller: &Credentials,
        query: &Query,
    ) -> Option<Result<QueryOutput, Errno>> {
        self.send_message().await;
        let mut answer = self.linux.borrow().run_query(caller, query);
        if self.has_bug(Bug::StaleRead) {
            let key = format!("{caller:?} {query:?}");
            let old_answer = self.old_answers.borrow_mut().insert(key, answer.clone());
            answer = old_answer.filter(|_| self.is_chosen(300)).unwrap_or(answer);
        }
        self.send_message().await.then_some(answer)
    }
}

fn record_history(seed: u64, scenario: Scenario, base_names: &[Option<&str>]) -> History {
    let healthy = Scenario { loss_rate: 0, bug: None, ..scenario };
    let namespace = LossyNamespace {
        scenario: RefCell::new(healthy),
        random: RefCell::new(Rng::with_seed(seed)),
        linux: RefCell::new(LinuxDirectory::new()),
        replies: RefCell::default(),
        old_answers: RefCell::default(),
    };
    let recorder = Recorder::new(namespace.linux.borrow().get_initial_state(), || 0);
    let large_name_count = if scenario.operation_count > 100 { 24 } else { 0 };
    let options = GeneratorOptions {
        large_name_count,
        has_conditional_changes: false,
        ..GeneratorOptions::default()
    };
    let create_workload = |name: &Option<&str>| {
        let name = name.map(|name| Name::new(name).unwrap());
        let (recorder, options) = (recorder.clone(), options.clone());
        block_on(Workload::create_directories(&namespace, recorder, name, options, seed)).unwrap()
    };
    let workloads: Vec<_> = base_names.iter().map(create_workload).collect();

    namespace.scenario.replace(scenario);
    let run_caller = async |index: usize| {
        for _ in 0..scenario.operation_count / scenario.caller_count {
            workloads[index % workloads.len()].run_operation(&namespace).await;
        }
    };
    let mut callers: Vec<_> =
        (0..scenario.caller_count).map(|it| run_caller(it).boxed_local()).collect();
    while !callers.is_empty() {
        let index = namespace.random.borrow_mut().usize(..callers.len());
        if callers[index].poll_unpin(&mut Context::from_waker(Waker::noop())).is_ready() {
            drop(callers.swap_remove(index));
        }
    }
    namespace.scenario.replace(healthy);
    for workload in &workloads {
        block_on(workload.finish_run(&namespace)).unwrap();
    }
    recorder.get_history()
}

const CONTENDED: Scenario =
    Scenario { caller_count: 16, operation_count: 3000, loss_rate: 10, bug: None };

#[test]
fn correct_histories_pass_with_unknown_outcomes() {
    let mut applied_unknown_count = 0;
    for seed in 0..40 {
        let history = record_history(seed, CONTENDED, &[None]);
        let report = check_history(&history, &CheckOptions::default());
        let report = report.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        applied_unknown_count += report.applied_unknown_count;
    }
    assert!(applied_unknown_count > 40);
}

#[test]
fn subtrees_are_checked_separately_after_a_round_trip_through_the_encoding() {
    let history = record_history(1, CONTENDED, &[Some("a"), Some("b"), Some("c")]);
    let bytes = varve_proto::codec::encode_value(&history);
    let history: History = varve_proto::codec::decode_value(&bytes).unwrap();
    assert_eq!(check_history(&history, &CheckOptions::default()).unwrap().partition_count, 3);
}

#[test]
fn each_injected_bug_is_a_violation() {
    for bug in [Bug::StaleRead, Bug::NoReplyTable, Bug::FalseRefusal] {
        for seed in 0..5 {
            let history = record_history(seed, Scenario { bug: Some(bug), ..CONTENDED }, &[None]);
            let result = check_history(&history, &CheckOptions::default());
            assert!(matches!(result, Err(CheckError::Violation(_))), "{bug:?} {seed}: {result:?}");
        }
    }
}

#[test]
fn an_exhausted_search_is_not_a_pass() {
    let options = CheckOptions { max_state_count: 0, ..CheckOptions::default() };
    let result = check_history(&record_history(1, CONTENDED, &[None]), &options);
    assert!(matches!(result, Err(CheckError::Inconclusive(_))), "{result:?}");
}

/// Tries every order of the operations at `remaining`, which index the changes and then the queries.
fn has_valid_order(history: &History, model: &Model, remaining: &[usize]) -> bool {
    let get_interval = |index: usize| match history.changes.get(index) {
        Some(record) => (record.submissions[0].start_time, record.submissions[0].end_time),
        None => {
            let record = &history.queries[index - history.changes.len()];
            (record.start_time, record.end_time)
        }
    };
    let Some(first_end_time) = remaining.iter().map(|index| get_interval(*index).1).min() else {
        return true;
    };
    remaining.iter().filter(|index| get_interval(**index).0 <= first_end_time).any(|&index| {
        let mut model = model.clone();
        let verdict = match history.changes.get(index) {
            Some(record) => match &record.submissions[0].outcome {
                Outcome::Replied(result) => {
                    model.apply_change(&record.credentials, &record.change, result)
                }
                _ => Ok(()),
            },
            None => {
                let record = &history.queries[index - history.changes.len()];
                model.check_query(&record.credentials, &record.query, &record.result)
            }
        };
        let others: Vec<_> = remaining.iter().copied().filter(|other| *other != index).collect();
        verdict.is_ok() && has_valid_order(history, &model, &others)
    })
}

#[test]
fn verdicts_equal_those_of_a_search_without_reductions() {
    let scenario = Scenario { caller_count: 4, operation_count: 16, loss_rate: 0, bug: None };
    let mut verdict_counts = [0; 2];
    for seed in 0..1000 {
        let mut history = record_history(seed, scenario, &[None]);
        history.queries.truncate(8);
        history.changes.retain(|record| {
            record.submissions.iter().all(|it| matches!(it.outcome, Outcome::Replied(_)))
        });
        // Shrinking an interval to one of its ends may exclude the instant of its effect.
        let mut random = Rng::with_seed(seed);
        for record in &mut history.changes {
            record.submissions.sort_by_key(|submission| submission.end_time);
            record.submissions.truncate(1);
            let submission = &mut record.submissions[0];
            match random.u32(..3) {
                0 => submission.start_time = submission.end_time,
                1 => submission.end_time = submission.start_time,
                _ => {}
            }
        }
        let all: Vec<_> = (0..history.changes.len() + history.queries.len()).collect();
        let expected = has_valid_order(&history, &Model::new(&history.initial_state), &all);
        let result = check_history(&history, &CheckOptions::default());
        assert_eq!(result.is_ok(), expected, "seed {seed}: {result:?}");
        verdict_counts[usize::from(expected)] += 1;
    }
    assert!(verdict_counts.iter().all(|count| *count >= 50), "{verdict_counts:?}");
}
