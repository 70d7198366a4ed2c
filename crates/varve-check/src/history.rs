//! A record of what clients sent and received.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use varve_proto::{Change, ChangeOutput, Credentials, Errno, Query, QueryOutput};

use crate::model::InitialState;

/// What one submission of a change returned.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The final result. Every submission of the request that gets one must get the same.
    Replied(Result<ChangeOutput, Errno>),
    /// At some instant of this submission, the request had not been applied.
    NotApplied,
    /// The request may be applied once, at any later time. Also for expired requests, and for
    /// submissions whose caller was cancelled.
    Unknown,
}

/// One submission of a change. Times are those of the recorder's clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub start_time: u64,
    pub end_time: u64,
    pub outcome: Outcome,
}

/// One request ID and all its submissions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeRecord {
    pub credentials: Credentials,
    pub change: Change,
    pub submissions: Vec<Submission>,
}

/// One answered query. A lookup from the client's cache is a `Lookup` like any other. A whole
/// readdir is one `OpenListing` whose `Listing::entries` holds the entries of all its pages.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRecord {
    pub credentials: Credentials,
    pub query: Query,
    pub start_time: u64,
    pub end_time: u64,
    pub result: Result<QueryOutput, Errno>,
}

/// All operations on a part of a namespace. Every handle that an operation uses, other than the
/// root's, must come from an earlier result in the history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub initial_state: InitialState,
    pub changes: Vec<ChangeRecord>,
    pub queries: Vec<QueryRecord>,
}

impl History {
    pub fn new(initial_state: InitialState) -> Self {
        Self { initial_state, changes: Vec::new(), queries: Vec::new() }
    }
}

/// Identifies a request in a [`Recorder`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ChangeIndex(usize);

/// Identifies a running submission in a [`Recorder`].
#[derive(Debug)]
pub struct SubmissionIndex(usize, usize);

struct RecorderState {
    history: History,
    clock: Box<dyn FnMut() -> u64 + Send>,
    last_time: u64,
}

impl RecorderState {
    fn read_clock(&mut self) -> u64 {
        self.last_time = (self.clock)().max(self.last_time + 1);
        self.last_time
    }
}

/// Builds a [`History`]. Clones share it.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<RecorderState>>);

impl Recorder {
    /// The recorder makes the readings of `clock` strictly increasing, so a constant clock is
    /// sufficient unless the history is merged with another.
    pub fn new(initial_state: InitialState, clock: impl FnMut() -> u64 + Send + 'static) -> Self {
        let history = History::new(initial_state);
        Self(Arc::new(Mutex::new(RecorderState { history, clock: Box::new(clock), last_time: 0 })))
    }

    pub fn get_initial_state(&self) -> InitialState {
        self.0.lock().history.initial_state
    }

    /// Registers a request, once for all its submissions.
    pub fn add_change(&self, credentials: &Credentials, change: &Change) -> ChangeIndex {
        let (credentials, change) = (credentials.clone(), change.clone());
        let changes = &mut self.0.lock().history.changes;
        changes.push(ChangeRecord { credentials, change, submissions: Vec::new() });
        ChangeIndex(changes.len() - 1)
    }

    /// Call before sending. The outcome is `Unknown` until [`Self::finish_submission`].
    pub fn start_submission(&self, change: ChangeIndex) -> SubmissionIndex {
        let mut state = self.0.lock();
        let start_time = state.read_clock();
        let submissions = &mut state.history.changes[change.0].submissions;
        submissions.push(Submission { start_time, end_time: u64::MAX, outcome: Outcome::Unknown });
        SubmissionIndex(change.0, submissions.len() - 1)
    }

    pub fn finish_submission(&self, index: SubmissionIndex, outcome: Outcome) {
        let mut state = self.0.lock();
        let end_time = state.read_clock();
        let submission = &mut state.history.changes[index.0].submissions[index.1];
        *submission = Submission { end_time, outcome, ..*submission };
    }

    /// Call before sending a query. Returns the `start_time` for [`Self::finish_query`].
    pub fn start_query(&self) -> u64 {
        self.0.lock().read_clock()
    }

    /// Records an answered query. Queries without an answer need no record.
    pub fn finish_query(
        &self,
        start_time: u64,
        credentials: &Credentials,
        query: Query,
        result: Result<QueryOutput, Errno>,
    ) {
        self.add_query(start_time..self.start_query(), credentials, query, result);
    }

    /// Records a result that was true at an instant within `times`, which are from [`Self::start_query`].
    pub fn add_query(
        &self,
        times: std::ops::Range<u64>,
        credentials: &Credentials,
        query: Query,
        result: Result<QueryOutput, Errno>,
    ) {
        let (credentials, start_time, end_time) = (credentials.clone(), times.start, times.end);
        let record = QueryRecord { credentials, query, start_time, end_time, result };
        self.0.lock().history.queries.push(record);
    }

    /// Returns a copy of everything recorded so far.
    pub fn get_history(&self) -> History {
        self.0.lock().history.clone()
    }
}
