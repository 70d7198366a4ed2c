//! Ends the calls that would otherwise spread one shard's outage to the others.
//!
//! A mount waits for unreachable servers. But the kernel holds a directory's lock during a change in
//! it, and one lock per mount during a rename between directories. Such a call times out while that
//! lock also guards shards that serve. See journal/mount-waiting.md.

mod nested_waits;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use varve_client::Client;
use varve_proto::ShardSet;

use self::nested_waits::{NestedWait, RecentThreads};

/// How long one shard must have been unreachable, and another serving. The second condition keeps
/// the start of a whole cluster from failing calls.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// The first check comes early, because each call in the queue of a kernel lock waits this long.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Applies while the client suspects no shard. A change may wait for one that it has never used.
const UNSUSPECTING_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// The results of consecutive probes of all shards.
#[derive(Default)]
struct ProbeHistory {
    /// For each shard, whether it answers, and since when that has not changed.
    states: Vec<(bool, Instant)>,
    latest_time: Option<Instant>,
    is_probing: bool,
    /// Empty unless a shard has exceeded the timeout.
    nested_waits: Vec<NestedWait>,
    /// One of `nested_waits` has lasted since the previous probe, so any lock may guard any shard.
    has_lasting_wait: bool,
}

impl ProbeHistory {
    fn is_younger_than(&self, age: Duration, now: Instant) -> bool {
        self.latest_time.is_some_and(|time| now < time + age)
    }

    fn record_probe(&mut self, answers: impl Iterator<Item = bool>, now: Instant) {
        if !self.is_younger_than(OUTAGE_TIMEOUT, now) {
            self.states.clear();
        }
        let update_state = |(index, is_serving)| {
            let old_state = self.states.get(index).copied();
            old_state
                .filter(|&(was_serving, _)| was_serving == is_serving)
                .unwrap_or((is_serving, now))
        };
        self.states = answers.enumerate().map(update_state).collect();
        self.latest_time = Some(now);
    }

    /// Returns the shards for which `is_serving` has held for `OUTAGE_TIMEOUT`.
    fn list_stable_shards(&self, is_serving: bool, now: Instant) -> ShardSet {
        let latest_time = self.latest_time.filter(|_| self.is_younger_than(OUTAGE_TIMEOUT, now));
        let shards = ShardSet::from_count(self.states.len()).iter().zip(&self.states);
        let is_stable = |&(state, start_time): &(bool, Instant)| {
            state == is_serving && Some(start_time + OUTAGE_TIMEOUT) <= latest_time
        };
        shards.filter(|(_, state)| is_stable(state)).map(|(shard, _)| shard).collect()
    }
}

pub(crate) struct OutageMonitor {
    client: Client,
    history: Mutex<ProbeHistory>,
    recent_threads: RecentThreads,
}

impl OutageMonitor {
    pub(crate) fn new(client: Client) -> Arc<Self> {
        Arc::new(Self { client, history: Mutex::default(), recent_threads: RecentThreads::new() })
    }

    /// Call this for each GETATTR, with which every path walk starts.
    pub(crate) fn record_thread(&self, thread_id: u32) {
        self.recent_threads.record_thread(thread_id);
    }

    /// Fails the client's calls with `call_label` if they wait for an unreachable shard, while one of
    /// `get_guarded_shards` serves. That returns `None` without a lock. Run it for as long as the request.
    pub(crate) async fn watch_request(
        self: &Arc<Self>,
        call_label: u32,
        get_guarded_shards: impl Fn() -> Option<ShardSet>,
    ) -> Infallible {
        let start_time = Instant::now();
        loop {
            tokio::time::sleep(start_time.elapsed().clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL))
                .await;
            let suspect_shards = self.client.get_unreachable_shards();
            if !suspect_shards.is_empty() {
                self.start_probe(PROBE_INTERVAL);
            } else if start_time.elapsed() >= UNSUSPECTING_PROBE_INTERVAL {
                self.start_probe(UNSUSPECTING_PROBE_INTERVAL);
            }
            let [failed_shards, serving_shards] = [false, true].map(|is_serving| {
                self.history.lock().list_stable_shards(is_serving, Instant::now())
            });
            // Probes run only while requests wait, so they miss a shard's service between two outages.
            let confirmed_shards = self.client.get_confirmed_shards(OUTAGE_TIMEOUT);
            let failed_shards = (failed_shards & suspect_shards) - confirmed_shards;
            let serving_shards = serving_shards - suspect_shards;
            if !failed_shards.is_empty()
                && !serving_shards.is_empty()
                && let Some(guarded_shards) = get_guarded_shards()
                && (!(serving_shards & guarded_shards).is_empty()
                    || self.history.lock().has_lasting_wait)
            {
                self.client.fail_blocked_calls(call_label, failed_shards);
            }
        }
    }

    /// Probes all shards, unless a probe is running or has ended within `interval`.
    fn start_probe(self: &Arc<Self>, interval: Duration) {
        let mut history = self.history.lock();
        if history.is_probing || history.is_younger_than(interval, Instant::now()) {
            return;
        }
        history.is_probing = true;
        tokio::spawn(self.clone().run_probe());
    }

    async fn run_probe(self: Arc<Self>) {
        let has_failure = !self.history.lock().list_stable_shards(false, Instant::now()).is_empty();
        let results = self.client.get_cluster_status().await;
        let mut nested_waits = Vec::new();
        if has_failure {
            let monitor = self.clone();
            let scan =
                tokio::task::spawn_blocking(move || monitor.recent_threads.list_nested_waits());
            nested_waits = scan.await.unwrap_or_default();
        }
        let mut history = self.history.lock();
        history.record_probe(results.iter().map(Result::is_ok), Instant::now());
        history.has_lasting_wait = nested_waits.iter().any(|it| history.nested_waits.contains(it));
        history.nested_waits = nested_waits;
        history.is_probing = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_is_stable_after_the_timeout_without_a_change_or_a_gap() {
        let start_time = Instant::now();
        let get_time = |second| start_time + Duration::from_secs(second);
        let mut history = ProbeHistory::default();
        let mut run_probe = |second| {
            history.record_probe([true, second >= 5, false].into_iter(), get_time(second));
            [true, false].map(|state| history.list_stable_shards(state, get_time(second)).len())
        };
        let counts = [0, 5, 9, 10, 15, 26].map(&mut run_probe);
        assert_eq!(counts, [[0, 0], [0, 0], [0, 0], [1, 1], [2, 1], [0, 0]]);
    }
}
