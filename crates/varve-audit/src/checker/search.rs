//! P1 to P3: a search for a sequential order of the calls (Wing and Gong, with memoization).

use std::collections::HashSet;

use anyhow::{bail, ensure};

use super::model::{Model, State};
use crate::record::{Call, Interval, Reply, UNKNOWN_INODE};

const MAX_VISITED_COUNT: usize = 2_000_000;

#[derive(Debug)]
pub(super) struct Event {
    pub(super) interval: Interval,
    pub(super) call: Call,
    /// `None` if the call may take effect at any time after its start, or never.
    pub(super) reply: Option<Reply>,
}

impl Event {
    pub(super) fn get_created_inode(&self) -> Option<u64> {
        match self.reply {
            Some(Reply::Created(inode)) if inode != UNKNOWN_INODE => Some(inode),
            _ => None,
        }
    }

    pub(super) fn is_empty_listing(&self) -> bool {
        matches!(&self.reply, Some(Reply::Entries(entries)) if entries.is_empty())
    }

    pub(super) fn is_stale(&self) -> bool {
        self.reply == Some(Reply::Errno(libc::ESTALE))
    }

    /// A mount may give `ESTALE`, and change nothing, for a descriptor of a removed file or for a
    /// name that changes during the call.
    pub(super) fn may_be_stale(&self, events: &[Self]) -> bool {
        let Interval { start, end } = self.interval;
        let is_concurrent_change =
            |it: &Self| !it.is_read_only() && it.interval.start < end && start < it.interval.end;
        matches!(self.call, Call::Link { .. } | Call::Chmod { .. })
            || events.iter().any(is_concurrent_change)
    }

    fn is_read_only(&self) -> bool {
        !matches!(self.reply, None | Some(Reply::Done | Reply::Created(_)))
    }
}

/// The events that are not ordered yet: `skipped`, and all from `next_index` on.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Position {
    skipped: Vec<usize>,
    next_index: usize,
    state: State,
}

impl Position {
    /// Moves into `skipped` every event that may come next. Returns the event that must come before
    /// any other is admitted, or `None` if all answered events are ordered.
    fn admit_events(&mut self, events: &[Event]) -> Option<usize> {
        let get_end = |index: usize| events[index].interval.end;
        loop {
            let earliest = self.skipped.iter().copied().min_by_key(|&index| get_end(index));
            let deadline = earliest.map_or(u64::MAX, get_end);
            if events.get(self.next_index).is_none_or(|next| next.interval.start > deadline) {
                return earliest.filter(|_| deadline != u64::MAX);
            }
            self.skipped.push(self.next_index);
            self.next_index += 1;
        }
    }
}

pub(super) fn find_linearization(model: &Model, mut events: Vec<Event>) -> anyhow::Result<()> {
    events.sort_by_key(|event| event.interval.start);
    let (mut stack, mut visited) = (vec![Position::default()], HashSet::new());
    let mut furthest: Option<(&Event, State)> = None;
    while let Some(mut position) = stack.pop() {
        let Some(due_index) = position.admit_events(&events) else { return Ok(()) };
        if !visited.insert(position.clone()) {
            continue;
        }
        ensure!(visited.len() < MAX_VISITED_COUNT, "no linearization in {MAX_VISITED_COUNT} steps");
        let due_event = &events[due_index];
        if furthest.as_ref().is_none_or(|(event, _)| event.interval.end < due_event.interval.end) {
            furthest = Some((due_event, position.state.clone()));
        }
        let mut successors = Vec::new();
        for &index in &position.skipped {
            let event = &events[index];
            let Some(state) = model.apply_call(&position.state, event.call, event.reply.as_ref())
            else {
                continue;
            };
            // A read that fits now loses no order by going first.
            let is_dominant = event.is_read_only() && state == position.state;
            if is_dominant {
                successors.clear();
            }
            let skipped = position.skipped.iter().copied().filter(|it| *it != index).collect();
            let successor = Position { skipped, next_index: position.next_index, state };
            successors.push((event.interval.end, successor));
            if is_dominant {
                break;
            }
        }
        successors.sort_by_key(|(end, _)| std::cmp::Reverse(*end));
        stack.extend(successors.into_iter().map(|(_, successor)| successor));
    }
    bail!("P1-P3: not linearizable; no order explains {furthest:?}")
}
