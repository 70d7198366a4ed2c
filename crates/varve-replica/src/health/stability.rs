//! Exponential backoff for a peer that fails repeatedly.
//!
//! Each failure of a member pauses its groups, so a flapping server is better left without any.

use std::time::Duration;

use varve_proto::MonotonicTime;

use crate::Settings;

/// In units of `Settings::stabilization_delay`: the backoff after the second failure, and its limit.
const MIN_BACKOFF_FACTOR: u32 = 2;
const MAX_BACKOFF_FACTOR: u32 = 100;
/// In the same units: earlier failures are forgotten after the peer has been stable for this long.
const RESET_FACTOR: u32 = 20;

/// A period in which the peer is unreachable or impaired.
#[derive(Clone, Copy)]
struct Outage {
    start_time: MonotonicTime,
    /// The peer has announced its stop, so no group has waited for it.
    is_planned: bool,
}

/// What this server has observed of one peer. It outlasts the peer's restarts.
#[derive(Default)]
pub(super) struct Stability {
    /// The end of the backoff after the latest outage. `None` until the peer is first usable.
    stable_time: Option<MonotonicTime>,
    outage: Option<Outage>,
    /// `None` without a recent failure, and zero after the first.
    backoff: Option<Duration>,
}

impl Stability {
    /// After a recent failure, a peer that returns is unstable until its backoff has been determined.
    pub(super) fn is_stable(&self, now: MonotonicTime) -> bool {
        self.backoff.is_none() || (self.outage.is_none() && self.stable_time <= Some(now))
    }

    pub(super) fn record_outage(&mut self, is_planned: bool, now: MonotonicTime) {
        self.outage.get_or_insert(Outage { start_time: now, is_planned });
    }

    /// Records that the peer is usable. Returns the backoff if this has raised it.
    pub(super) fn record_availability(
        &mut self,
        observation_start: MonotonicTime,
        now: MonotonicTime,
        settings: &Settings,
    ) -> Option<Duration> {
        let outage = self.outage.take();
        let stable_time = *self.stable_time.get_or_insert(now);
        // If this server was paused or cut off meanwhile, the outage may have been its own.
        let outage = outage.filter(|it| !it.is_planned && observation_start < it.start_time)?;
        let unit = settings.stabilization_delay;
        let previous = self.backoff;
        let backoff = match previous {
            // The peer had not been given any group again.
            Some(backoff) if outage.start_time < stable_time => backoff,
            Some(backoff) if outage.start_time - stable_time < unit * RESET_FACTOR => {
                (backoff * 2).clamp(unit * MIN_BACKOFF_FACTOR, unit * MAX_BACKOFF_FACTOR)
            }
            None if stable_time == now => return None,
            _ => Duration::ZERO,
        };
        self.backoff = Some(backoff);
        self.stable_time = Some(now + backoff);
        (backoff > previous.unwrap_or_default()).then_some(backoff)
    }
}
