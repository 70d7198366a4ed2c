//! The barriers of a trace, and the detection of those that can never complete.

use std::collections::BTreeMap;

/// One process's arrival at a barrier.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct Arrival {
    pub(super) barrier_index: u32,
    pub(super) required_count: u32,
}

/// A barrier that stays open once enough processes have arrived. `W` identifies a waiter.
pub(super) struct Barrier<W> {
    pub(super) arrived_count: u32,
    /// By the count that they require.
    waiters: BTreeMap<u32, Vec<W>>,
}

impl<W> Barrier<W> {
    pub(super) fn new() -> Self {
        Self { arrived_count: 0, waiters: BTreeMap::new() }
    }

    /// Returns the waiters that may continue, which can include `waiter`.
    pub(super) fn add_arrival(&mut self, required_count: u32, waiter: W) -> Vec<W> {
        self.arrived_count += 1;
        self.waiters.entry(required_count.max(self.arrived_count)).or_default().push(waiter);
        self.waiters.remove(&self.arrived_count).unwrap_or_default()
    }
}

/// A process that would wait forever.
pub(super) struct BlockedProcess {
    pub(super) process_index: usize,
    pub(super) line_number: u32,
    pub(super) arrival: Arrival,
    pub(super) arrived_count: u32,
}

/// Runs only the barriers, given as (line number, arrival) for each process, and returns the
/// blocked process with the lowest line number.
pub(super) fn find_blocked_process(
    arrivals: &[Vec<(u32, Arrival)>],
    barrier_count: usize,
) -> Option<BlockedProcess> {
    let mut barriers: Vec<Barrier<usize>> = (0..barrier_count).map(|_| Barrier::new()).collect();
    let mut passed_counts = vec![0; arrivals.len()];
    let mut runnable: Vec<usize> = (0..arrivals.len()).collect();
    while let Some(process_index) = runnable.pop() {
        if let Some((_, arrival)) = arrivals[process_index].get(passed_counts[process_index]) {
            let barrier = &mut barriers[arrival.barrier_index as usize];
            for released_index in barrier.add_arrival(arrival.required_count, process_index) {
                passed_counts[released_index] += 1;
                runnable.push(released_index);
            }
        }
    }
    let blocked_processes = (0..arrivals.len()).filter_map(|process_index| {
        let &(line_number, arrival) = arrivals[process_index].get(passed_counts[process_index])?;
        let arrived_count = barriers[arrival.barrier_index as usize].arrived_count;
        Some(BlockedProcess { process_index, line_number, arrival, arrived_count })
    });
    blocked_processes.min_by_key(|process| process.line_number)
}
