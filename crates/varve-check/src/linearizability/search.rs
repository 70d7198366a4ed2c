//! Best-first search for a valid order.
//!
//! In each state, the *due* operation is the unordered one that ended first; only operations that
//! overlap its end can precede it. Four reductions keep the search complete and small:
//!
//! - Operations that do not conflict with the due one, directly or transitively, are postponed.
//! - A read-only operation whose result matches is ordered at once, without alternatives.
//! - Of interchangeable changes, only the one that ends first is tried. Both have started, so
//!   swapping them in a valid order gives a valid order.
//! - A state is skipped if an equal one was reached with a subset of its unknown changes.

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_128;

use super::CheckError;
use super::description::describe_operation;
use super::frontier::Frontier;
use super::operation::Operation;
use crate::model::{InitialState, Model, Update};

/// Applying an unknown change lowers a state's priority as much as this many unordered operations:
/// a little if it makes the due operation valid, and more if it is only a guess.
const ENABLING_PENALTY: i64 = 8;
const GUESS_PENALTY: i64 = 100;
const EXPLANATION_OPERATION_COUNT: usize = 12;

pub(super) struct Summary {
    pub(super) state_count: usize,
    pub(super) applied_unknown_count: usize,
}

/// A node of the search tree: the parent's order, followed by `operation`.
struct State {
    parent: usize,
    depth: usize,
    operation: usize,
    /// The operation's updates, or their inverse while the state is on the current path.
    updates: Vec<Update>,
    /// Index of the due operation in `Search::by_end_time`.
    due_position: usize,
    /// Sum of the hashes of the ordered operations that have a result.
    known_digest: u128,
    applied_unknowns: Vec<usize>,
    /// Sum of the penalties of `applied_unknowns`.
    penalty: i64,
}

struct Search<'a> {
    operations: Vec<Operation<'a>>,
    /// Indexes of the operations that have a result.
    by_end_time: Vec<usize>,
    /// For each element of `by_end_time`, the operations that are running when it ends.
    overlapping: Vec<Vec<usize>>,
    states: Vec<State>,
    /// `model` and `is_ordered` reflect the path from the initial state to this one.
    current_state: usize,
    model: Model,
    is_ordered: Vec<bool>,
    frontier: Frontier,
    states_by_digest: FxHashMap<u128, Vec<usize>>,
}

/// `operations` must be sorted by start time.
pub(super) fn find_order(
    initial_state: &InitialState,
    operations: Vec<Operation<'_>>,
    max_state_count: usize,
) -> Result<Summary, CheckError> {
    let state_limit = max_state_count.saturating_add(operations.len());
    let mut search = Search::new(initial_state, operations);
    let mut furthest_state = 0;
    while let Some(index) = search.frontier.pop_state() {
        let state = &search.states[index];
        if state.due_position == search.by_end_time.len() {
            let applied_unknown_count = state.applied_unknowns.len();
            return Ok(Summary { state_count: search.states.len(), applied_unknown_count });
        }
        if state.due_position > search.states[furthest_state].due_position {
            furthest_state = index;
        }
        if search.states.len() > state_limit {
            return Err(CheckError::Inconclusive(search.explain_failure(furthest_state)));
        }
        search.move_to_state(index);
        for (operation, updates) in search.list_steps() {
            search.add_state(operation, updates);
        }
    }
    Err(CheckError::Violation(search.explain_failure(furthest_state)))
}

impl<'a> Search<'a> {
    fn new(initial_state: &InitialState, operations: Vec<Operation<'a>>) -> Self {
        let mut by_end_time: Vec<_> =
            (0..operations.len()).filter(|index| !operations[*index].is_unknown()).collect();
        by_end_time.sort_by_key(|index| operations[*index].end_time);
        let (mut running, mut started_count) = (Vec::new(), 0);
        let overlapping = (by_end_time.iter())
            .map(|due| {
                let end_time = operations[*due].end_time;
                while operations.get(started_count).is_some_and(|it| it.start_time <= end_time) {
                    running.push(started_count);
                    started_count += 1;
                }
                running.retain(|index| index != due);
                running.clone()
            })
            .collect();
        let root = State {
            parent: 0,
            depth: 0,
            operation: usize::MAX,
            updates: Vec::new(),
            due_position: 0,
            known_digest: 0,
            applied_unknowns: Vec::new(),
            penalty: 0,
        };
        let mut frontier = Frontier::default();
        frontier.push_state(0, 0, 0);
        Self {
            is_ordered: vec![false; operations.len()],
            operations,
            by_end_time,
            overlapping,
            states: vec![root],
            current_state: 0,
            model: Model::new(initial_state),
            frontier,
            states_by_digest: FxHashMap::default(),
        }
    }

    /// Applies the last step of the state `index`, or reverts it.
    fn toggle_step(&mut self, index: usize) {
        let state = &mut self.states[index];
        self.model.swap_updates(&mut state.updates);
        self.is_ordered[state.operation] ^= true;
    }

    fn move_to_state(&mut self, target: usize) {
        let (mut source, mut ancestor, mut path) = (self.current_state, target, Vec::new());
        while source != ancestor {
            if self.states[source].depth >= self.states[ancestor].depth {
                self.toggle_step(source);
                source = self.states[source].parent;
            } else {
                path.push(ancestor);
                ancestor = self.states[ancestor].parent;
            }
        }
        path.into_iter().rev().for_each(|index| self.toggle_step(index));
        self.current_state = target;
    }

    /// Returns the due operation, then the unordered ones that conflict with it transitively.
    fn list_candidates(&self) -> Vec<usize> {
        let position = self.states[self.current_state].due_position;
        let pair_with_footprint =
            |index: usize| (index, self.operations[index].get_footprint(&self.model));
        let unordered = self.overlapping[position].iter().filter(|it| !self.is_ordered[**it]);
        let mut others: Vec<_> = unordered.copied().map(pair_with_footprint).collect();
        let mut unvisited = vec![pair_with_footprint(self.by_end_time[position])];
        let mut candidates = Vec::new();
        while let Some((index, footprint)) = unvisited.pop() {
            candidates.push(index);
            unvisited.extend(others.extract_if(.., |(_, other)| footprint.conflicts_with(other)));
        }
        candidates
    }

    /// Returns the operations to try next in the current state, each with its updates.
    fn list_steps(&self) -> Vec<(usize, Vec<Update>)> {
        let judge_operation = |index: usize| self.operations[index].judge_call(&self.model).ok();
        let due = self.by_end_time[self.states[self.current_state].due_position];
        if self.operations[due].is_read_only()
            && judge_operation(due).is_some_and(|updates| updates.is_empty())
        {
            return vec![(due, Vec::new())];
        }
        let mut steps = Vec::new();
        let candidates = self.list_candidates();
        let get_rank = |index: usize| (self.operations[index].end_time, index);
        for &index in &candidates {
            let has_earlier_equivalent = candidates.iter().any(|&other| {
                get_rank(other) < get_rank(index)
                    && self.operations[other].is_interchangeable_with(&self.operations[index])
            });
            if has_earlier_equivalent {
                continue;
            }
            let Some(updates) = judge_operation(index) else { continue };
            if self.operations[index].is_read_only() && updates.is_empty() {
                return vec![(index, updates)];
            }
            steps.push((index, updates));
        }
        steps.reverse();
        steps
    }

    fn add_state(&mut self, operation: usize, updates: Vec<Update>) {
        let parent = &self.states[self.current_state];
        let mut state = State {
            parent: self.current_state,
            depth: parent.depth + 1,
            operation,
            updates,
            applied_unknowns: parent.applied_unknowns.clone(),
            ..*parent
        };
        if self.operations[operation].is_unknown() {
            state.applied_unknowns.push(operation);
        } else {
            state.known_digest =
                state.known_digest.wrapping_add(xxh3_128(&operation.to_le_bytes()));
        }
        let is_ordered = |index: &usize| *index == operation || self.is_ordered[*index];
        while self.by_end_time.get(state.due_position).is_some_and(is_ordered) {
            state.due_position += 1;
        }

        let due = &self.operations[self.by_end_time[parent.due_position]];
        let is_unknown = self.operations[operation].is_unknown();
        let was_blocked = is_unknown && due.judge_call(&self.model).is_err();
        self.model.swap_updates(&mut state.updates);
        let digest = self.model.get_digest().wrapping_add(state.known_digest);
        if is_unknown {
            let is_enabling = was_blocked && due.judge_call(&self.model).is_ok();
            state.penalty += if is_enabling { ENABLING_PENALTY } else { GUESS_PENALTY };
        }
        self.model.swap_updates(&mut state.updates);
        let equal_states = self.states_by_digest.entry(digest).or_default();
        let is_dominated = equal_states.iter().any(|other| {
            let other_unknowns = &self.states[*other].applied_unknowns;
            other_unknowns.iter().all(|index| state.applied_unknowns.contains(index))
        });
        if is_dominated {
            return;
        }
        equal_states.push(self.states.len());

        // Each change that is ordered before it is due is a guess, and lowers the priority.
        let early_change_count = (self.overlapping.get(state.due_position).into_iter().flatten())
            .filter(|index| is_ordered(index) && !self.operations[**index].is_read_only())
            .count();
        let penalty = early_change_count as i64 + state.penalty;
        let priority = state.due_position as i64 - penalty;
        self.frontier.push_state(self.states.len(), state.due_position, priority);
        self.states.push(state);
    }

    /// Describes the due operation of the state `index` and the operations that affect it.
    fn explain_failure(&mut self, index: usize) -> String {
        self.move_to_state(index);
        let candidates = self.list_candidates();
        let due = &self.operations[candidates[0]];
        let mut text = format!(
            "no order includes this operation, number {} of {} by end time:\n  {}\n",
            self.states[index].due_position + 1,
            self.by_end_time.len(),
            describe_operation(due),
        );
        if let Err(expectation) = due.judge_call(&self.model) {
            text +=
                &format!("after the longest valid order, the model expects {}\n", expectation());
        }
        let footprint = due.get_footprint(&self.model);
        let path = std::iter::successors(Some(index), |index| Some(self.states[*index].parent));
        let mut earlier: Vec<_> = (path.take_while(|index| *index != 0))
            .map(|index| self.states[index].operation)
            .filter(|index| {
                let operation = &self.operations[*index];
                !operation.is_read_only()
                    && operation.get_footprint(&self.model).conflicts_with(&footprint)
            })
            .take(EXPLANATION_OPERATION_COUNT)
            .collect();
        earlier.reverse();
        for (heading, indexes) in
            [("last related changes in that order", &earlier[..]), ("concurrent", &candidates[1..])]
        {
            if !indexes.is_empty() {
                text += &format!("{heading}:\n");
            }
            for index in indexes.iter().take(EXPLANATION_OPERATION_COUNT) {
                text += &format!("  {}\n", describe_operation(&self.operations[*index]));
            }
        }
        text
    }
}
