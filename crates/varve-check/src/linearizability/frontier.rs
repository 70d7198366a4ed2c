//! The states that the search has yet to expand, and the order in which it expands them.
//!
//! Priority favors progress. If a wrong choice causes a mismatch only many operations later, every
//! order of the concurrent changes in between outranks the alternative to that choice. So while the
//! search is stalled, every second state comes from a cyclic sweep over the preceding due
//! positions, which takes the best state of each. Every state is still returned exactly once.

use std::cmp::Reverse;
use std::collections::BTreeSet;

/// The sweep starts after this many expansions without a new maximum due position.
const STALL_EXPANSION_COUNT: usize = 1000;
/// The sweep covers this many due positions below the maximum, however long the history is.
const SWEEP_POSITION_COUNT: usize = 256;

/// Both sets hold the same states. Among equal priorities, the newest state comes first.
#[derive(Default)]
pub(super) struct Frontier {
    /// Priority, state index and due position.
    by_priority: BTreeSet<(i64, usize, usize)>,
    /// Due position, then priority and state index.
    by_position: BTreeSet<(usize, Reverse<(i64, usize)>)>,
    max_position: usize,
    stalled_expansion_count: usize,
    sweep_position: usize,
}

impl Frontier {
    pub(super) fn push_state(&mut self, index: usize, due_position: usize, priority: i64) {
        self.by_priority.insert((priority, index, due_position));
        self.by_position.insert((due_position, Reverse((priority, index))));
    }

    /// Returns the index of the next state to expand, or `None` if no state remains.
    pub(super) fn pop_state(&mut self) -> Option<usize> {
        self.stalled_expansion_count += 1;
        let is_sweeping = self.stalled_expansion_count > STALL_EXPANSION_COUNT
            && self.stalled_expansion_count.is_multiple_of(2);
        let swept_entry = if is_sweeping { self.advance_sweep() } else { None };
        let (priority, index, position) = swept_entry.or(self.by_priority.last().copied())?;
        self.by_priority.remove(&(priority, index, position));
        self.by_position.remove(&(position, Reverse((priority, index))));
        if position > self.max_position {
            (self.max_position, self.stalled_expansion_count) = (position, 0);
        }
        Some(index)
    }

    /// Returns the `by_priority` entry of the best state at the next due position that has one.
    fn advance_sweep(&mut self) -> Option<(i64, usize, usize)> {
        let first_position = self.max_position.saturating_sub(SWEEP_POSITION_COUNT);
        let find_best_state =
            |start| self.by_position.range((start, Reverse((i64::MAX, usize::MAX)))..).next();
        let &(position, Reverse((priority, index))) =
            find_best_state(self.sweep_position.max(first_position))
                .or_else(|| find_best_state(first_position))?;
        self.sweep_position = position + 1;
        Some((priority, index, position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_search_pops_every_state_exactly_once() {
        let state_count = 10 * STALL_EXPANSION_COUNT;
        let mut frontier = Frontier::default();
        for index in 0..state_count {
            let due_position = index % (2 * SWEEP_POSITION_COUNT);
            frontier.push_state(index, due_position, due_position as i64 - (index % 7) as i64);
        }
        let mut indexes: Vec<_> = std::iter::from_fn(|| frontier.pop_state()).collect();
        indexes.sort_unstable();
        assert_eq!(indexes, Vec::from_iter(0..state_count));
    }
}
