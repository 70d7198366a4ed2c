//! A server's recent delays, and the rules by which they make it an outlier.
//!
//! Delays are microseconds. Each rule compares a low quantile of the server's delays with a high one of
//! its peers', so that stalls which strike all servers at random accuse none.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_proto::{MetadataServerId, MetadataServerSet};

use super::{DelayKind, Outlier, ServerLoad, select_largest};

/// The latest slots form blocks, and a block's delay is the highest of its slots.
struct Rule {
    kind: DelayKind,
    slots_per_block: usize,
    block_count: usize,
    /// This many blocks must be late.
    late_count: usize,
    /// This block of the reference peer, counted from its slowest, determines what is late.
    peer_rank: usize,
    /// Added to twice the peer's delay.
    margin: u32,
    /// It also counts the slots with a standing queue.
    counts_queues: bool,
}

/// For 2.2 s of the last 3.
const FREQUENT: Rule = Rule {
    kind: DelayKind::RoundTrip,
    slots_per_block: 1,
    block_count: 15,
    late_count: 11,
    peer_rank: 3,
    margin: 4000,
    counts_queues: false,
};
/// In 7 of the last 16 s. A delay below the margin would not reach the p99.
const OCCASIONAL: Rule = Rule {
    slots_per_block: 5,
    block_count: 16,
    late_count: 7,
    peer_rank: 2,
    margin: 20_000,
    ..FREQUENT
};
/// A change pays a constant delay several times, so the margin is smaller.
const CONSTANT: Rule = Rule { kind: DelayKind::MedianRoundTrip, margin: 2000, ..FREQUENT };

const RULES: [Rule; 9] = [
    CONSTANT,
    // A burst of load can cause a queue, and the clients' pacing takes seconds to end it.
    Rule {
        kind: CONSTANT.kind,
        late_count: 9,
        margin: CONSTANT.margin,
        counts_queues: true,
        ..OCCASIONAL
    },
    FREQUENT,
    // In each of the last 4 s.
    Rule { block_count: 4, late_count: 4, peer_rank: 1, margin: 6000, ..OCCASIONAL },
    OCCASIONAL,
    Rule { kind: DelayKind::LogWrite, ..FREQUENT },
    Rule { kind: DelayKind::LogWrite, ..OCCASIONAL },
    Rule { kind: DelayKind::ShardThread, ..FREQUENT },
    Rule { kind: DelayKind::ShardThread, ..OCCASIONAL },
];
const MAX_SLOT_COUNT: usize = OCCASIONAL.slots_per_block * OCCASIONAL.block_count;

/// A slot has a standing queue if all its round trips exceed the reference peer's median by this much.
const MIN_QUEUE_DELAY: u32 = 10_000;
/// From this load ratio on, a standing queue may be the server's limit of capacity, and no defect.
const MIN_HOT_LOAD_RATIO: f64 = 1.1;
/// Delays have ended after a pause of this many mean intervals, or of this many slots.
const MAX_PAUSE_INTERVAL_COUNT: usize = 4;
const MAX_PAUSE_SLOT_COUNT: usize = 20;

/// What a server's peers compare themselves with.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    /// For each of `RULES`, the delay of the block at `Rule::peer_rank`.
    delays: [u32; RULES.len()],
    /// The longest iterations of its event loop, by the rule `FREQUENT`.
    iteration_cpu_time: u32,
}

impl Summary {
    /// Returns the summary whose values are those that `combine` makes of the values of `summaries`.
    pub(super) fn combine_values(summaries: &[Self], combine: impl Fn(Vec<u32>) -> u32) -> Self {
        let combine_value =
            |get_value: &dyn Fn(&Self) -> u32| combine(summaries.iter().map(get_value).collect());
        Self {
            delays: std::array::from_fn(|index| combine_value(&|it| it.delays[index])),
            iteration_cpu_time: combine_value(&|it| it.iteration_cpu_time),
        }
    }
}

/// Rounds up, so that only the absence of work gives zero.
fn to_micros(duration: Duration) -> u32 {
    duration.as_nanos().div_ceil(1000).try_into().unwrap_or(u32::MAX)
}

#[derive(Default)]
pub(super) struct Slot {
    /// With the peer that has measured it.
    pub(super) round_trips: Vec<(MetadataServerId, u32)>,
    pub(super) load: u64,
    pub(super) peer_load: u64,
    /// Added to both loads when round trips are compared.
    pub(super) base_load: u64,
    /// Its delays make no server an outlier.
    pub(super) is_exempt: bool,
    write_time: u32,
    thread_delay: u32,
    iteration_cpu_time: u32,
}

impl DelayKind {
    fn is_local(self) -> bool {
        matches!(self, Self::LogWrite | Self::ShardThread)
    }
}

impl Slot {
    pub(super) fn record_write(&mut self, write_time: Duration) {
        self.write_time = self.write_time.max(to_micros(write_time));
    }

    pub(super) fn record_load(&mut self, load: ServerLoad) {
        self.thread_delay = self.thread_delay.max(to_micros(load.thread_delay));
        self.iteration_cpu_time = self.iteration_cpu_time.max(to_micros(load.iteration_cpu_time));
    }

    fn get_delay(&self, kind: DelayKind, ignored_observers: MetadataServerSet) -> u32 {
        let samples = self.round_trips.iter().filter(|it| !ignored_observers.contains(it.0));
        let round_trips = samples.map(|(_, round_trip)| *round_trip);
        match kind {
            DelayKind::MedianRoundTrip => {
                select_largest(round_trips.clone(), round_trips.count() / 2 + 1)
            }
            DelayKind::RoundTrip => round_trips.max().unwrap_or(0),
            DelayKind::LogWrite => self.write_time,
            DelayKind::ShardThread => self.thread_delay,
        }
    }

    /// Returns the part of `delay` that would not follow the shards to another server.
    fn discount_delay(&self, delay: u32, rule: &Rule, reference: &Summary) -> u32 {
        let base_load = if rule.kind.is_local() { 1 } else { self.base_load + 1 };
        let load_ratio = (self.load + base_load) as f64 / (self.peer_load + base_load) as f64;
        let queue_round_trip = reference.delays[0].saturating_add(MIN_QUEUE_DELAY);
        let has_queue = self.round_trips.iter().all(|it| it.1 >= queue_round_trip);
        if self.is_exempt || has_queue && (!rule.counts_queues || load_ratio >= MIN_HOT_LOAD_RATIO)
        {
            return 0;
        }
        // A message may wait for one iteration, and leave at the end of the next.
        let cpu_time = self.iteration_cpu_time.saturating_sub(reference.iteration_cpu_time);
        let unexplained_delay = delay.saturating_sub(cpu_time.saturating_mul(2));
        (f64::from(unexplained_delay) / load_ratio.max(1.0)) as u32
    }
}

/// The latest slot comes first.
#[derive(Default)]
pub(super) struct History(VecDeque<Slot>);

impl History {
    pub(super) fn push_slot(&mut self, slot: Slot) {
        self.0.truncate(MAX_SLOT_COUNT - 1);
        self.0.push_front(slot);
    }

    /// Leaves out the `outlier_count` peers with the longest round trips, whose own fault that may be.
    pub(super) fn measure_delays(&self, outlier_count: usize) -> Delays<'_> {
        let delays = RULES.each_ref().map(|rule| {
            let slots = self.0.iter().take(rule.slots_per_block * rule.block_count);
            let ignored_observers = match rule.kind.is_local() {
                true => MetadataServerSet::EMPTY,
                false => find_slowest_observers(slots.clone(), outlier_count),
            };
            slots.map(|slot| slot.get_delay(rule.kind, ignored_observers)).collect()
        });
        Delays { slots: &self.0, delays }
    }
}

fn find_slowest_observers<'a>(
    slots: impl Iterator<Item = &'a Slot>,
    count: usize,
) -> MetadataServerSet {
    let mut sums = BTreeMap::<_, (u64, u64)>::new();
    for &(observer, round_trip) in slots.flat_map(|slot| &slot.round_trips) {
        let (sum, sample_count) = sums.entry(observer).or_default();
        (*sum, *sample_count) = (*sum + u64::from(round_trip), *sample_count + 1);
    }
    let mut observers = Vec::from_iter(sums);
    observers.sort_by_key(|(_, (sum, sample_count))| Reverse(sum / sample_count));
    observers.into_iter().take(count).map(|(observer, _)| observer).collect()
}

impl Rule {
    fn select_block(&self, slot_delays: &[u32], rank: usize) -> u32 {
        let blocks = slot_delays.chunks(self.slots_per_block);
        select_largest(blocks.filter_map(|block| block.iter().copied().max()), rank)
    }

    /// Returns whether enough blocks have reached `limit`, and such delays have not ended.
    fn is_met(&self, slot_delays: &[u32], limit: u32) -> bool {
        let late_ages =
            Vec::from_iter((0..slot_delays.len()).filter(|&it| slot_delays[it] >= limit));
        let [latest_age, .., earliest_age] = late_ages[..] else { return false };
        let max_pause =
            (earliest_age - latest_age) * MAX_PAUSE_INTERVAL_COUNT / (late_ages.len() - 1);
        latest_age <= max_pause.min(MAX_PAUSE_SLOT_COUNT)
            && self.select_block(slot_delays, self.late_count) >= limit
    }
}

pub(super) struct Delays<'a> {
    slots: &'a VecDeque<Slot>,
    /// By rule, and then by slot.
    delays: [Vec<u32>; RULES.len()],
}

impl Delays<'_> {
    pub(super) fn summarize_delays(&self) -> Summary {
        let slots = self.slots.iter().take(FREQUENT.block_count);
        Summary {
            delays: std::array::from_fn(|index| {
                RULES[index].select_block(&self.delays[index], RULES[index].peer_rank)
            }),
            iteration_cpu_time: select_largest(
                slots.map(|it| it.iteration_cpu_time),
                FREQUENT.peer_rank,
            ),
        }
    }

    /// A server that `was_outlier` has a lower limit and no discount, so that it stays one until its
    /// delays have ended.
    pub(super) fn find_outlier(&self, reference: &Summary, was_outlier: bool) -> Option<Outlier> {
        let rules = RULES.iter().zip(&self.delays).zip(reference.delays);
        // Peers that have not done such work allow no comparison.
        rules.filter(|(_, peer_delay)| *peer_delay > 0).find_map(|((rule, delays), peer_delay)| {
            let excess = peer_delay.saturating_add(rule.margin);
            let is_outlier = if was_outlier {
                rule.is_met(delays, peer_delay.saturating_add(excess / 2))
            } else {
                let slots = self.slots.iter().zip(delays);
                let delays =
                    slots.map(|(slot, delay)| slot.discount_delay(*delay, rule, reference));
                rule.is_met(&Vec::from_iter(delays), peer_delay.saturating_add(excess))
            };
            let [delay, peer_delay] = [rule.select_block(delays, rule.late_count / 2), peer_delay]
                .map(|it| Duration::from_micros(it.into()));
            is_outlier.then_some(Outlier { kind: rule.kind, delay, peer_delay })
        })
    }
}
