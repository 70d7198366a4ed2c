use std::collections::BTreeSet;

use varve_proto::MetadataServerId;

use super::*;
use crate::SocketId;

const STEP: Duration = Duration::from_micros(100);
const STEPS_PER_SECOND: u32 = 10_000;
const PEER: Endpoint = Endpoint::Peer(MetadataServerId(1), PeerTraffic::Commit);
const CONTROL: Endpoint = Endpoint::Peer(MetadataServerId(1), PeerTraffic::Control);
const REQUESTING_CLIENT: Endpoint = Endpoint::Client(SocketId(0));
const WAITING_CLIENT: Endpoint = Endpoint::Client(SocketId(1));
const UNLOADED: LoadSample = LoadSample { round_trip: Duration::ZERO, utilization: 0.0 };

/// A server that has a new frame for every endpoint in every step.
struct Sender {
    pacer: Pacer,
    now: MonotonicTime,
    drained_endpoints: Vec<Endpoint>,
}

impl Sender {
    fn start(client_count: u64, sample: LoadSample, server_count: usize) -> Self {
        let now = MonotonicTime(0);
        let clients = (0..client_count).map(|index| Endpoint::Client(SocketId(index)));
        let drained_endpoints = clients.chain([PEER, CONTROL]).collect();
        let mut sender = Self { pacer: Pacer::new(1, now), now, drained_endpoints };
        (0..20).for_each(|_| sender.pacer.report_load(sample, server_count));
        sender.measure_rate(PEER);
        sender
    }

    /// Returns the packets per second to `endpoint`.
    fn measure_rate(&mut self, endpoint: Endpoint) -> u32 {
        let mut packet_count = 0;
        for _ in 0..STEPS_PER_SECOND {
            self.now = self.now + STEP;
            self.pacer.record_request(REQUESTING_CLIENT);
            let ready = std::mem::take(&mut self.drained_endpoints).into_iter();
            self.drained_endpoints.extend(self.pacer.take_due_endpoints(ready, self.now));
            assert!(self.pacer.get_next_deadline() > self.now);
            packet_count += u32::from(self.drained_endpoints.contains(&endpoint));
        }
        packet_count
    }
}

#[test]
fn few_endpoints_are_not_paced_at_any_rate() {
    let mut sender = Sender::start(2, UNLOADED, 16);
    let rates = [PEER, REQUESTING_CLIENT, WAITING_CLIENT].map(|it| sender.measure_rate(it));
    assert_eq!(rates, [STEPS_PER_SECOND; 3]);
}

#[test]
fn each_class_of_endpoint_has_its_interval_under_load() {
    let mut sender = Sender::start(100, UNLOADED, 16);
    let rates = [CONTROL, PEER, REQUESTING_CLIENT].map(|it| sender.measure_rate(it));
    assert_eq!(rates, [STEPS_PER_SECOND, 1000, 1000]);
    assert!((333..=334).contains(&sender.measure_rate(WAITING_CLIENT)));
}

#[test]
fn interval_grows_with_the_server_count_and_the_round_trip() {
    let rates = [32, 64].map(|count| Sender::start(100, UNLOADED, count).measure_rate(PEER));
    assert_eq!(rates, [500, 250]);
    let rates = [1, 4, 40].map(|milliseconds| {
        let sample = LoadSample { round_trip: Duration::from_millis(milliseconds), ..UNLOADED };
        Sender::start(100, sample, 16).measure_rate(PEER)
    });
    assert_eq!(rates, [1000, 500, 250]);
}

#[test]
fn saturation_stretches_the_interval_only_beyond_16_servers() {
    let sample = LoadSample { utilization: 1.0, ..UNLOADED };
    let rates = [16, 32].map(|count| Sender::start(100, sample, count).measure_rate(PEER));
    assert_eq!(rates, [1000, 125]);
}

#[test]
fn disabling_releases_all_connected_endpoints() {
    let Sender { mut pacer, now, drained_endpoints } = Sender::start(100, UNLOADED, 16);
    let due = Vec::from_iter(pacer.take_due_endpoints(drained_endpoints.into_iter(), now));
    assert_eq!(due, [CONTROL]);
    assert!(pacer.get_next_deadline() <= now + BASE_INTERVAL);
    pacer.remove_endpoint(PEER);
    pacer.disable_pacing();
    let due = BTreeSet::from_iter(pacer.take_due_endpoints(std::iter::empty(), now));
    assert_eq!(due, (0..100).map(|index| Endpoint::Client(SocketId(index))).collect());
    assert_eq!(pacer.get_next_deadline(), MonotonicTime::NEVER);
}
