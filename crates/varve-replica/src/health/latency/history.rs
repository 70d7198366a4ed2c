//! A server's recent delays, and the rules by which they make it an outlier.
//!
//! Delays are microseconds. Each rule compares a low quantile of the server's delays with a high one of
//! its peers', so that stalls which strike all servers at random accuse none.

use std::collections::VecDeque;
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
    /// The sum of the late slots' delays, divided by the count of all slots, must reach this.
    min_mean_delay: u32,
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
    min_mean_delay: 0,
    counts_queues: false,
};
/// In 7 of the last 16 s. Stalls for less than 4% of the time, as a busy machine's scheduler causes
/// them, hardly reach the p99.
const OCCASIONAL: Rule = Rule {
    slots_per_block: 5,
    block_count: 16,
    late_count: 7,
    peer_rank: 2,
    min_mean_delay: 8000,
    ..FREQUENT
};

const RULES: [Rule; 9] = [
    Rule { kind: DelayKind::FastestRoundTrip, ..FREQUENT },
    // A burst of load can cause a queue, and the clients' pacing takes seconds to end it.
    Rule {
        kind: DelayKind::FastestRoundTrip,
        late_count: 9,
        min_mean_delay: 0,
        counts_queues: true,
        ..OCCASIONAL
    },
    FREQUENT,
    // In each of the last 4 s.
    Rule { block_count: 4, late_count: 4, peer_rank: 1, ..OCCASIONAL },
    OCCASIONAL,
    Rule { kind: DelayKind::LogWrite, ..FREQUENT },
    Rule { kind: DelayKind::LogWrite, ..OCCASIONAL },
    Rule { kind: DelayKind::ShardThread, ..FREQUENT },
    Rule { kind: DelayKind::ShardThread, ..OCCASIONAL },
];
/// Two indexes of `RULES`.
const FASTEST_INDEX: usize = 0;
const EVERY_SECOND_INDEX: usize = 3;
const MAX_SLOT_COUNT: usize = OCCASIONAL.slots_per_block * OCCASIONAL.block_count;

/// A delay is late from twice the reference peer's plus this margin on. For the slowest round trips, the
/// margin is at least half of that peer's slowest in 4 s, which shows how noisy all servers are.
const MARGIN: u32 = 2000;
/// A slot has a standing queue if all its round trips exceed the reference peer's fastest by this much.
const MIN_QUEUE_DELAY: u32 = 10_000;
/// From this load ratio on, a standing queue may be the server's limit of capacity, and no defect.
const MIN_HOT_LOAD_RATIO: f64 = 1.1;
/// Delays have ended after a pause of this many mean intervals, or of this many slots.
const MAX_PAUSE_INTERVAL_COUNT: usize = 4;
const MAX_PAUSE_SLOT_COUNT: usize = 20;

/// What a server's peers compare themselves with.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    /// For each of `RULES`, the delay of the block at `Rule::peer_rank`. It is zero if fewer than
    /// `Rule::late_count` blocks had such work.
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
            // The median would also count a busy machine's scheduler, which is left to the next kind.
            DelayKind::FastestRoundTrip => {
                select_largest(round_trips.clone(), round_trips.count() * 9 / 10 + 1)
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
        let queue_round_trip = reference.delays[FASTEST_INDEX].saturating_add(MIN_QUEUE_DELAY);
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

    pub(super) fn measure_delays(&self, ignored_observers: MetadataServerSet) -> Delays<'_> {
        let delays = RULES.each_ref().map(|rule| {
            let slots = self.0.iter().take(rule.slots_per_block * rule.block_count);
            slots.map(|slot| slot.get_delay(rule.kind, ignored_observers)).collect()
        });
        Delays { slots: &self.0, delays }
    }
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
        let delay_sum: u64 = late_ages.iter().map(|&age| u64::from(slot_delays[age])).sum();
        let slot_count = (self.slots_per_block * self.block_count) as u64;
        delay_sum / slot_count >= u64::from(self.min_mean_delay)
            && latest_age <= max_pause.min(MAX_PAUSE_SLOT_COUNT)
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
                let (rule, delays) = (&RULES[index], &self.delays[index]);
                match rule.select_block(delays, rule.late_count) {
                    0 => 0,
                    _ => rule.select_block(delays, rule.peer_rank),
                }
            }),
            iteration_cpu_time: select_largest(
                slots.map(|it| it.iteration_cpu_time),
                FREQUENT.peer_rank,
            ),
        }
    }

    /// A server that `is_evacuated` has a lower limit and no discount, so that it stays an outlier until
    /// its delays have ended.
    pub(super) fn find_outlier(&self, reference: &Summary, is_evacuated: bool) -> Option<Outlier> {
        let rules = RULES.iter().zip(&self.delays).zip(reference.delays);
        // Peers that have not done such work allow no comparison.
        rules.filter(|(_, peer_delay)| *peer_delay > 0).find_map(|((rule, delays), peer_delay)| {
            let margin = match rule.kind {
                DelayKind::RoundTrip => MARGIN.max(reference.delays[EVERY_SECOND_INDEX] / 2),
                _ => MARGIN,
            };
            let excess = peer_delay.saturating_add(margin) / if is_evacuated { 2 } else { 1 };
            let counted_delays =
                self.slots.iter().zip(delays).map(|(slot, &delay)| match is_evacuated {
                    true => delay,
                    false => slot.discount_delay(delay, rule, reference),
                });
            let is_outlier =
                rule.is_met(&Vec::from_iter(counted_delays), peer_delay.saturating_add(excess));
            let [delay, peer_delay] = [rule.select_block(delays, rule.late_count / 2), peer_delay]
                .map(|it| Duration::from_micros(it.into()));
            is_outlier.then_some(Outlier { kind: rule.kind, delay, peer_delay })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER_LOAD: u64 = 10_000;
    const STALL: [u32; 2] = [500, 30_000];
    const QUEUE: [u32; 2] = [100_000, 150_000];

    /// Returns the kind of outlier after 16 s of equal slots, beside peers whose delays are 1 ms.
    fn find_kind(round_trips: [u32; 2], update_slot: fn(&mut Slot)) -> Option<DelayKind> {
        let mut history = History::default();
        for _ in 0..MAX_SLOT_COUNT {
            let round_trips = round_trips.map(|it| (MetadataServerId(1), it)).into();
            let mut slot =
                Slot { round_trips, load: PEER_LOAD, peer_load: PEER_LOAD, ..Slot::default() };
            update_slot(&mut slot);
            history.push_slot(slot);
        }
        let reference = Summary { delays: [1000; RULES.len()], iteration_cpu_time: 1000 };
        let outlier =
            history.measure_delays(MetadataServerSet::EMPTY).find_outlier(&reference, false);
        outlier.map(|outlier| outlier.kind)
    }

    #[test]
    fn queue_counts_only_without_more_load_than_the_peers_have() {
        assert_eq!(find_kind(QUEUE, |_| {}), Some(DelayKind::FastestRoundTrip));
        assert_eq!(find_kind(QUEUE, |slot| slot.load = PEER_LOAD * 6 / 5), None);
    }

    #[test]
    fn stalls_count_unless_load_or_cpu_time_or_a_copy_explains_them() {
        assert_eq!(find_kind(STALL, |slot| slot.load *= 2), Some(DelayKind::RoundTrip));
        assert_eq!(find_kind(STALL, |slot| slot.load *= 10), None);
        assert_eq!(find_kind(STALL, |slot| slot.iteration_cpu_time = 20_000), None);
        assert_eq!(find_kind(STALL, |slot| slot.is_exempt = true), None);
    }

    #[test]
    fn raised_median_beside_fast_round_trips_counts_only_by_the_tail() {
        let add_round_trips =
            |slot: &mut Slot| slot.round_trips.extend([(MetadataServerId(1), 9000); 4]);
        assert_eq!(find_kind([500; 2], add_round_trips), Some(DelayKind::RoundTrip));
    }

    #[test]
    fn stalls_of_a_shard_thread_count() {
        assert_eq!(
            find_kind([500; 2], |slot| slot.thread_delay = 30_000),
            Some(DelayKind::ShardThread)
        );
    }
}
