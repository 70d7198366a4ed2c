//! Probes the peers in turn, and keeps the round trips until each peer has been told its own.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::{MetadataServerId, MetadataServerSet, MonotonicTime};

use super::{LatencyMessage, select_largest};
use crate::Settings;

const PROBES_PER_TICK: u32 = 10;
/// The count of slots over which the round trips to a peer are averaged.
const AVERAGED_SLOT_COUNT: f64 = 16.0;

/// In microseconds.
#[derive(Default)]
struct RoundTrips {
    /// The longest that the peer has not been told yet.
    unreported: Option<u32>,
    /// These two decay with each slot.
    sum: f64,
    count: f64,
}

pub(super) struct Prober {
    pub(super) probe_time: MonotonicTime,
    mean_interval: Duration,
    previous_peer: MetadataServerId,
    round_trips: BTreeMap<MetadataServerId, RoundTrips>,
    /// When this server was last late for a probe by `mean_interval` or more, and by how much.
    stall_end: MonotonicTime,
    stall_duration: Duration,
}

fn to_wrapped_micros(time: MonotonicTime) -> u32 {
    (time.0 / 1000) as u32
}

impl Prober {
    pub(super) fn new(server: MetadataServerId, now: MonotonicTime, settings: &Settings) -> Self {
        Self {
            probe_time: now,
            mean_interval: settings.tick_interval / PROBES_PER_TICK,
            previous_peer: server,
            round_trips: BTreeMap::new(),
            stall_end: now,
            stall_duration: Duration::ZERO,
        }
    }

    fn update_stall(&mut self, now: MonotonicTime) {
        if now - self.probe_time >= self.mean_interval {
            (self.stall_end, self.stall_duration) = (now, now - self.probe_time);
        }
    }

    /// Returns the probe for the next of `peers`.
    pub(super) fn create_probe(
        &mut self,
        peers: MetadataServerSet,
        now: MonotonicTime,
        random: &mut fastrand::Rng,
    ) -> Option<(MetadataServerId, LatencyMessage)> {
        self.update_stall(now);
        // At a fixed interval, all probes could miss a periodic stall.
        self.probe_time = now + self.mean_interval * random.u32(50..150) / 100;
        let peer = peers.iter().min_by_key(|peer| (*peer <= self.previous_peer, *peer))?;
        self.previous_peer = peer;
        let previous_round_trip =
            self.round_trips.get_mut(&peer).and_then(|it| it.unreported.take());
        Some((
            peer,
            LatencyMessage::Probe { send_time: to_wrapped_micros(now), previous_round_trip },
        ))
    }

    pub(super) fn record_response(
        &mut self,
        peer: MetadataServerId,
        send_time: u32,
        now: MonotonicTime,
    ) {
        let round_trip = to_wrapped_micros(now).wrapping_sub(send_time);
        let duration = Duration::from_micros(round_trip.into());
        self.update_stall(now);
        // The response has waited for this server, and says nothing about the peer.
        if now - self.stall_end < duration && self.stall_duration * 2 >= duration {
            return;
        }
        let round_trips = self.round_trips.entry(peer).or_default();
        round_trips.unreported = round_trips.unreported.max(Some(round_trip));
        round_trips.sum += f64::from(round_trip);
        round_trips.count += 1.0;
    }

    /// Returns at most `outlier_count` of `peers`, to which the round trips are longer than to the others.
    /// What those peers measure is due to themselves, or to that one link.
    pub(super) fn finish_slot(
        &mut self,
        peers: MetadataServerSet,
        outlier_count: usize,
    ) -> MetadataServerSet {
        self.round_trips.retain(|peer, _| peers.contains(*peer));
        let decay = 1.0 - 1.0 / AVERAGED_SLOT_COUNT;
        let means = Vec::from_iter(self.round_trips.iter_mut().map(|(peer, it)| {
            (it.sum, it.count) = (it.sum * decay, it.count * decay);
            (*peer, (it.sum / it.count) as u32)
        }));
        let reference = select_largest(means.iter().map(|(_, mean)| *mean), outlier_count + 1);
        let slow_peers =
            means.iter().filter(|(_, mean)| mean.saturating_sub(reference) > reference / 4);
        slow_peers.map(|(peer, _)| *peer).collect()
    }
}
