//! The backoff of probes and retries while shards answer renewals slowly.

use std::time::Duration;
use varve_proto::{ConnectionGeneration, ShardId};

use varve_client::ClientOptions;
use varve_client::proto::*;

use crate::harness::*;

/// Lets `shard` answer each of its next `count` probes after 300 ms.
fn answer_probes_slowly(harness: &mut Harness, shard: u8, count: usize) {
    harness.silent.insert(ShardId(shard));
    for _ in 0..count {
        let tag = loop {
            harness.advance_milliseconds(10);
            if let [Received::Other(ClientMessage::RenewLease { tag })] =
                harness.take_messages(shard)[..]
            {
                break tag;
            }
        };
        harness.advance_milliseconds(300);
        harness.send_reply(shard, &ShardMessage::LeaseRenewed { tag });
    }
    harness.silent.remove(ShardId(shard));
}

fn count_probes_in_two_seconds(harness: &mut Harness) -> u64 {
    let earlier_count = harness.renewal_count;
    harness.advance_milliseconds(2000);
    harness.renewal_count - earlier_count
}

#[test]
fn slow_round_trips_space_probes_until_fast_ones_follow() {
    let mut harness = Harness::new();
    let _task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    assert_eq!(count_probes_in_two_seconds(&mut harness), 8);
    answer_probes_slowly(&mut harness, 2, 5);
    assert_eq!(count_probes_in_two_seconds(&mut harness), 0);
    harness.advance_milliseconds(8000);
    assert_eq!(count_probes_in_two_seconds(&mut harness), 8);
}

#[test]
fn congestion_delays_only_retries_to_its_shard() {
    let mut harness = Harness::new();
    let _tasks = [1, 2, 3].map(|shard| harness.start_change(create_unlink(shard)));
    let tags = [1, 2, 3].map(|shard| harness.expect_change(shard).0);
    answer_probes_slowly(&mut harness, 2, 5);
    harness.send_unavailable(1, tags[0], 2);
    harness.send_unavailable(2, tags[1], 0);
    harness.send_unavailable(3, tags[2], 0);
    harness.advance_milliseconds(1);
    harness.expect_change(1);
    harness.expect_change(3);
    harness.break_connection(3);
    harness.advance_milliseconds(5);
    harness.expect_change(3);

    harness.advance_milliseconds(1900);
    assert_eq!(harness.take_messages(2), []);
    harness.advance_milliseconds(2100);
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
    answer_probes_slowly(&mut harness, 2, 5);
    harness.silent.insert(ShardId(2));
    harness.advance_milliseconds(15_000);
    assert_eq!(harness.connections[&2].0.generation, ConnectionGeneration(1));
    harness.advance_milliseconds(3000);
    assert_eq!(harness.connections[&2].0.generation, ConnectionGeneration(2));
}

#[test]
fn congestion_does_not_change_the_unreachable_timeout() {
    let unreachable_timeout = Some(Duration::from_secs(4));
    let mut harness =
        Harness::with_options(ClientOptions { unreachable_timeout, ..Default::default() });
    let mut task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    answer_probes_slowly(&mut harness, 2, 4);
    harness.silent.insert(ShardId(2));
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
fn repeated_refusals_measure_the_round_trip_to_the_coordinator() {
    let mut harness = Harness::new();
    let _task = harness.start_change(create_unlink(2));
    let renewal_counts = [(); 3].map(|()| {
        let (tag, _) = harness.expect_change(2);
        harness.send_unavailable(2, tag, 3);
        let earlier_count = harness.renewal_count;
        harness.advance_milliseconds(4);
        harness.renewal_count - earlier_count
    });
    assert_eq!(renewal_counts, [0, 1, 1]);
}
