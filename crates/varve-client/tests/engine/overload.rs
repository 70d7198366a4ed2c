//! What a client sends while its requests are queued or its network is congested.

use std::time::Duration;

use varve_client::ClientOptions;
use varve_client::engine::EngineConfig;
use varve_client::proto::*;

use crate::harness::*;

/// Lets `server` answer each of its next `count` probes after 500 ms.
fn answer_probes_slowly(harness: &mut Harness, server: u8, count: usize) {
    harness.unresponsive.insert(MetadataServerId(server));
    for _ in 0..count {
        let probe = loop {
            harness.advance_milliseconds(1);
            if let Some(probe) = harness.unanswered_probes.remove(&server) {
                break probe;
            }
        };
        harness.advance_milliseconds(500);
        harness.answer_probe(server, probe);
    }
    harness.unresponsive.remove(MetadataServerId(server));
}

fn count_probes_in_two_seconds(harness: &mut Harness) -> u64 {
    let earlier_count = harness.renewal_count;
    harness.advance_milliseconds(2000);
    harness.renewal_count - earlier_count
}

#[test]
fn calls_to_all_shards_of_a_busy_server_are_paced_together() {
    let first_leaders = [MetadataServerId(0); SHARD_COUNT].into();
    let mut harness =
        Harness::with_config(EngineConfig { first_leaders, ..EngineConfig::new(SHARD_COUNT, 1) });
    let mut tasks = Vec::new();
    let mut count_sent_calls = |harness: &mut Harness, shards: &[u8]| {
        tasks.extend(shards.iter().map(|&shard| harness.start_change(create_unlink(shard))));
        [0, 1, 2, 3].map(|shard| harness.take_messages(shard).len())
    };
    assert_eq!(count_sent_calls(&mut harness, &[0, 1, 2, 3].repeat(2)), [2; 4]);
    assert_eq!(count_sent_calls(&mut harness, &[0, 1, 2]), [0; 4]);
    assert_eq!(count_sent_calls(&mut harness, &[3]), [1; 4]);

    assert_eq!(count_sent_calls(&mut harness, &[1, 2]), [0; 4]);
    harness.advance_milliseconds(2);
    assert_eq!(count_sent_calls(&mut harness, &[]), [0, 1, 1, 0]);
}

#[test]
fn queued_calls_on_all_shards_of_a_server_share_its_probes_and_are_not_resent() {
    let first_leaders = [MetadataServerId(0); SHARD_COUNT].into();
    let mut harness =
        Harness::with_config(EngineConfig { first_leaders, ..EngineConfig::new(SHARD_COUNT, 1) });
    let _tasks = [0, 1, 2, 3].map(|shard| {
        let task = harness.start_change(create_unlink(shard));
        harness.expect_change(shard);
        harness.advance_milliseconds(30);
        task
    });
    assert_eq!(count_probes_in_two_seconds(&mut harness), 8);
    harness.queue_delay_milliseconds = 250;
    assert_eq!(count_probes_in_two_seconds(&mut harness), 4);
    harness.queue_delay_milliseconds = 20_000;
    harness.advance_milliseconds(20_000);
    assert_eq!(count_probes_in_two_seconds(&mut harness), 2);
    let counters = harness.client.get_counters();
    assert_eq!((counters.sent_request_count, counters.connect_attempt_count), (4, 1));
    assert_eq!(harness.client.get_unreachable_shards(), ShardSet::EMPTY);
}

#[test]
fn full_queue_delays_the_retry_and_fails_no_call() {
    let unreachable_timeout = Some(Duration::from_secs(1));
    let mut harness =
        Harness::with_options(ClientOptions { unreachable_timeout, ..Default::default() });
    let task = harness.start_change(create_unlink(2));
    let (tag, id) = harness.expect_change(2);
    for _ in 0..20 {
        let refusal = Refusal::QueueFull { retry_delay_milliseconds: 400 };
        harness.send_reply(2, &ShardMessage::Refused { tag, refusal });
        harness.advance_milliseconds(399);
        assert_eq!(harness.take_messages(2), []);
        harness.advance_milliseconds(201);
        assert_eq!(harness.expect_change(2), (tag, id));
    }
    harness.send_done(2, tag);
    task.take_output().unwrap();
}

#[test]
fn slow_round_trips_space_probes_until_fast_ones_follow() {
    let mut harness = Harness::new();
    let _task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    assert_eq!(count_probes_in_two_seconds(&mut harness), 8);
    answer_probes_slowly(&mut harness, 2, 8);
    let earlier_count = harness.renewal_count;
    harness.advance_milliseconds(999);
    assert_eq!(harness.renewal_count, earlier_count);
    harness.advance_milliseconds(8000);
    assert_eq!(count_probes_in_two_seconds(&mut harness), 8);
}

/// Returns after how many milliseconds a new change is sent to shard 2.
fn measure_send_delay(harness: &mut Harness) -> u64 {
    let _task = harness.start_change(create_unlink(2));
    let delay = (0..3000).find(|_| {
        let is_sent = !harness.take_messages(2).is_empty();
        harness.advance_milliseconds(u64::from(!is_sent));
        is_sent
    });
    delay.expect("the change is sent within 3 s")
}

/// Returns a harness whose server 2 has just reported a link delay of 220 ms.
fn create_congested_harness() -> Harness {
    let mut harness = Harness::new();
    harness.link_delay_milliseconds = 220;
    let task = harness.start_change(create_unlink(2));
    let (tag, _) = harness.expect_change(2);
    let send_nanoseconds = harness.engine.get_time().0;
    harness.answer_probe(
        2,
        RenewalRequest { send_nanoseconds, is_probe: false, unreachable_server: None },
    );
    harness.send_done(2, tag);
    task.take_output().unwrap();
    harness
}

#[test]
fn slow_round_trips_delay_no_request() {
    let mut harness = Harness::new();
    let task = harness.start_change(create_unlink(2));
    let (tag, _) = harness.expect_change(2);
    harness.advance_milliseconds(300);
    answer_probes_slowly(&mut harness, 2, 8);
    harness.send_done(2, tag);
    task.take_output().unwrap();
    for _ in 0..3 {
        assert_eq!(measure_send_delay(&mut harness), 0);
    }
}

#[test]
fn reported_link_delay_spaces_requests() {
    assert_eq!(measure_send_delay(&mut create_congested_harness()), 1200);
}

#[test]
fn fast_relayed_renewal_shortens_the_spacing() {
    let mut harness = create_congested_harness();
    let send_nanoseconds = harness.engine.get_time().0;
    harness.advance_milliseconds(70);
    let timer = TimerRenewal {
        attachment: harness.get_attachment(2),
        last_revocation: 0,
        term_milliseconds: 1000,
    };
    let renewal = RelayedRenewal { send_nanoseconds, timers: vec![(ShardId(2), timer)] };
    let header = ChannelHeader::from_kind(SectionKind::Relay);
    harness.send_section(2, header, &codec::encode_value(&renewal));
    assert_eq!(measure_send_delay(&mut harness), 300 - 70);
}

#[test]
fn congestion_delays_only_retries_to_its_server() {
    let mut harness = Harness::new();
    let _tasks = [1, 2, 3].map(|shard| harness.start_change(create_unlink(shard)));
    let tags = [1, 2, 3].map(|shard| harness.expect_change(shard).0);
    answer_probes_slowly(&mut harness, 2, 8);
    harness.send_unavailable(1, tags[0], 2);
    harness.send_unavailable(2, tags[1], 0);
    harness.send_unavailable(3, tags[2], 0);
    harness.advance_milliseconds(1);
    harness.expect_change(1);
    harness.expect_change(3);
    harness.break_connection(3);
    harness.advance_milliseconds(5);
    harness.expect_change(3);

    harness.advance_milliseconds(220);
    assert_eq!(harness.take_messages(2), []);
    harness.advance_milliseconds(280);
    harness.expect_change(2);
}

#[test]
fn one_slow_round_trip_delays_no_retry() {
    let mut harness = Harness::new();
    let _task = harness.start_change(create_unlink(2));
    let (tag, _) = harness.expect_change(2);
    answer_probes_slowly(&mut harness, 2, 1);
    harness.send_unavailable(2, tag, 3);
    harness.advance_milliseconds(1);
    harness.expect_change(2);
}

#[test]
fn congested_connection_is_replaced_later() {
    let mut harness = Harness::new();
    let _task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    answer_probes_slowly(&mut harness, 2, 8);
    harness.unresponsive.insert(MetadataServerId(2));
    harness.advance_milliseconds(5500);
    assert_eq!(harness.channels[&2].1, 1);
    harness.advance_milliseconds(600);
    assert_eq!(harness.channels[&2].1, 2);
}

#[test]
fn congestion_does_not_change_the_unreachable_timeout() {
    let unreachable_timeout = Some(Duration::from_secs(4));
    let mut harness =
        Harness::with_options(ClientOptions { unreachable_timeout, ..Default::default() });
    let mut task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    answer_probes_slowly(&mut harness, 2, 4);
    harness.unresponsive.insert(MetadataServerId(2));
    harness.advance_milliseconds(3950);
    assert!(!task.is_finished());
    harness.advance_milliseconds(100);
    assert!(task.take_output().is_err());
}

#[test]
fn reset_of_a_congested_connection_ends_the_delay() {
    let mut harness = Harness::new();
    let _task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    answer_probes_slowly(&mut harness, 2, 5);
    harness.break_connection(2);
    harness.advance_milliseconds(5);
    harness.expect_change(2);
}

#[test]
fn probe_interval_is_proportional_to_the_lease_term() {
    let probe_counts = [500, 1000, 4000].map(|milliseconds| {
        let lease_term = Duration::from_millis(milliseconds);
        let mut harness =
            Harness::with_config(EngineConfig { lease_term, ..EngineConfig::new(SHARD_COUNT, 1) });
        let _task = harness.start_change(create_unlink(2));
        harness.expect_change(2);
        count_probes_in_two_seconds(&mut harness)
    });
    assert_eq!(probe_counts, [16, 8, 2]);
}
