//! For how long faults have kept each node from the metadata servers. The history excuses a node only
//! from the time at which that has lasted for the whole open lease term.

use std::time::Duration;

use super::history::History;
use crate::time::SimulatedTime;

/// Overlapping faults of one client.
struct Outage {
    fault_count: usize,
    start_time: SimulatedTime,
    /// From `History::start_unresponsive_period`, once the outage has lasted for the term.
    period_index: Option<usize>,
}

pub(super) struct Outages {
    /// By client.
    outages: Vec<Option<Outage>>,
    /// The dead nodes that the history does not excuse yet, each with the start of its outage.
    dead_nodes: Vec<(usize, SimulatedTime)>,
}

impl Outages {
    pub(super) fn new(client_count: usize) -> Self {
        Self { outages: (0..client_count).map(|_| None).collect(), dead_nodes: Vec::new() }
    }

    pub(super) fn record_fault(&mut self, client: usize, now: SimulatedTime) {
        let first_outage = Outage { fault_count: 0, start_time: now, period_index: None };
        self.outages[client].get_or_insert(first_outage).fault_count += 1;
    }

    pub(super) fn record_repair(&mut self, client: usize, history: &History) {
        let outage = self.outages[client].take_if(|outage| {
            outage.fault_count -= 1;
            outage.fault_count == 0
        });
        if let Some(index) = outage.and_then(|outage| outage.period_index) {
            history.end_unresponsive_period(index);
        }
    }

    /// The next node of `client` starts within the faults of `node`.
    pub(super) fn record_death(&mut self, client: usize, node: usize, now: SimulatedTime) {
        let start_time = self.outages[client].as_mut().map_or(now, |outage| {
            outage.period_index = None;
            std::mem::replace(&mut outage.start_time, now)
        });
        self.dead_nodes.push((node, start_time));
    }

    /// Excuses each node whose outage has lasted for `term`. `nodes` has each client's current one.
    pub(super) fn record_expiries(
        &mut self,
        nodes: &[usize],
        now: SimulatedTime,
        term: Duration,
        history: &History,
    ) {
        for (node, _) in self.dead_nodes.extract_if(.., |(_, start_time)| now >= *start_time + term)
        {
            history.start_unresponsive_period(node);
        }
        for (outage, &node) in self.outages.iter_mut().zip(nodes) {
            if let Some(outage) = outage.as_mut().filter(|it| now >= it.start_time + term) {
                outage.period_index.get_or_insert_with(|| history.start_unresponsive_period(node));
            }
        }
    }
}
