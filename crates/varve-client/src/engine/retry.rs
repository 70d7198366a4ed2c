//! When a refused call is sent again.

use std::time::Duration;

use varve_proto::{MonotonicTime, ShardId, ShardSet};

use super::call::{Call, Refusals};
use super::links::Links;
use super::router::Router;

const RETRY_BACKOFF: Backoff =
    Backoff { minimum: Duration::from_millis(1), maximum: Duration::from_millis(200) };
/// Applies while the blocking shard is suspect. Its confirmation shortens the delay.
const BLOCKED_RETRY_BACKOFF: Backoff = Backoff { maximum: Duration::from_secs(1), ..RETRY_BACKOFF };
/// The refusal count from which the client watches the blocking shard itself.
const PROBE_REFUSAL_COUNT: u32 = 4;

/// The bounds of an exponential backoff.
pub(super) struct Backoff {
    pub(super) minimum: Duration,
    pub(super) maximum: Duration,
}

impl Backoff {
    /// Returns a random delay in the upper half of the sum of `server_delay` and `minimum`
    /// doubled `doubling_count` times.
    pub(super) fn draw_delay(
        &self,
        doubling_count: u32,
        server_delay: Duration,
        random: &mut fastrand::Rng,
    ) -> Duration {
        let backoff = self.maximum.min(self.minimum * (1 << doubling_count.min(16)));
        let nanoseconds = (backoff + server_delay).as_nanos() as u64;
        Duration::from_nanos(random.u64(nanoseconds / 2..=nanoseconds))
    }
}

/// Records a refusal of `call` that names `blocker`. Returns the time of the retry, or `None` if
/// the call has to fail.
pub(super) fn plan_retry(
    call: &mut Call,
    blocker: ShardId,
    links: &mut Links,
    random: &mut fastrand::Rng,
    now: MonotonicTime,
    router: &mut Router,
) -> Option<MonotonicTime> {
    let Refusals { first_time, count, .. } =
        call.refusals.unwrap_or(Refusals { first_time: now, count: 0, blocker });
    call.refusals = Some(Refusals { first_time, count: count.saturating_add(1), blocker });
    let timeout = links.get_options().unreachable_timeout;
    // After the first refusal, another of `call.shards` may still answer.
    let is_final = call.shards.len() == 1 || count > 0;
    if is_final && links.has_failed(blocker)
        || timeout.is_some_and(|timeout| now >= first_time + timeout)
    {
        return None;
    }
    if count >= PROBE_REFUSAL_COUNT && !ShardSet::from(blocker).is_empty() {
        let end_time = now + 2 * BLOCKED_RETRY_BACKOFF.maximum;
        let max_age = router.get_latency(blocker, now).get_probe_delay();
        links.get_or_create_link(blocker).watch_shard(max_age, end_time, now, router);
    }
    let backoff = if links.is_suspect(blocker) { BLOCKED_RETRY_BACKOFF } else { RETRY_BACKOFF };
    Some(now + backoff.draw_delay(count, find_server_delay(call, router, now), random))
}

/// Returns the new retry time of `call`, whose blocking shard has become responsive.
pub(super) fn shorten_backoff(
    call: &mut Call,
    router: &Router,
    random: &mut fastrand::Rng,
    now: MonotonicTime,
) -> MonotonicTime {
    if let Some(refusals) = &mut call.refusals {
        refusals.count = refusals.count.min(PROBE_REFUSAL_COUNT);
    }
    let server_delay = find_server_delay(call, router, now);
    call.retry_time.min(now + RETRY_BACKOFF.draw_delay(PROBE_REFUSAL_COUNT, server_delay, random))
}

/// The blocker's delays do not count: a retried mkdir may be placed on other shards.
fn find_server_delay(call: &Call, router: &Router, now: MonotonicTime) -> Duration {
    let get_delay = |shard| router.get_latency(shard, now).get_retry_delay();
    call.shards.iter().map(get_delay).min().unwrap_or_default()
}
