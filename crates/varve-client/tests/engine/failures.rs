//! Dead, unresponsive and misbehaving shards.

use std::time::Duration;

use proptest::prelude::*;
use varve_client::engine::{Disconnection, DriverEvent};
use varve_client::proto::*;
use varve_client::{ClientOptions, Error};

use crate::harness::*;

fn create_mount_harness() -> Harness {
    let unreachable_timeout = Some(Duration::from_secs(10));
    Harness::with_options(ClientOptions {
        timeout: None,
        unreachable_timeout,
        ..Default::default()
    })
}

fn start_root_read(harness: &Harness) -> Task<'static, Result<Permissions, Error>> {
    let client = harness.client.clone();
    Task::start_task(
        async move { client.get_permissions_of(Node::Directory(client.get_root())).await },
    )
}

#[test]
fn idle_client_has_no_timer_and_does_not_reconnect() {
    let mut harness = Harness::new();
    let task = harness.start_change(create_unlink(2));
    let (tag, _) = harness.expect_change(2);
    harness.send_done(2, tag);
    task.take_output().unwrap();
    harness.break_connection(2);
    harness.advance_milliseconds(31_000);
    assert_eq!(harness.engine.get_next_deadline(), MonotonicTime::NEVER);
    assert_eq!(harness.client.get_counters().connect_attempt_count, 1);
}

#[test]
fn restarted_shard_gets_the_call_within_200_milliseconds() {
    let mut harness = Harness::new();
    harness.down.insert(MetadataServerId(2));
    let _task = harness.start_change(create_unlink(2));
    harness.advance_milliseconds(20_000);
    assert_eq!(harness.client.get_unreachable_shards(), harness.down.to_unreplicated_shards());
    assert!(harness.client.get_counters().connect_attempt_count < 210);
    harness.down = MetadataServerSet::EMPTY;
    harness.advance_milliseconds(200);
    harness.expect_change(2);
    assert_eq!(harness.client.get_unreachable_shards(), ShardSet::EMPTY);
}

#[test]
fn unresponsive_connection_is_replaced_but_a_slow_call_is_not() {
    let mut harness = Harness::new();
    let _task = harness.start_change(create_unlink(2));
    let (_, id) = harness.expect_change(2);
    harness.advance_milliseconds(10_000);
    assert_eq!(harness.connections[&2].0.number, 1);

    harness.unresponsive.insert(MetadataServerId(2));
    harness.advance_milliseconds(3600);
    assert_ne!(harness.connections[&2].0.number, 1);
    assert_eq!(harness.channels[&2].1, 2);
    let is_resent =
        |message: &_| matches!(message, Received::Change { id: resent, .. } if *resent == id);
    assert!(harness.take_messages(2).iter().any(is_resent));
}

#[test]
fn slow_handshake_with_a_live_machine_is_not_repeated() {
    let mut harness = create_mount_harness();
    let task = harness.start_change(create_unlink(2));
    let Some(DriverEvent::Connect(id)) = harness.engine.pop_event() else { panic!() };
    harness.engine.handle_accepted(id);
    harness.advance_milliseconds(30_000);
    assert!(!harness.connections.contains_key(&2), "the engine started another attempt");
    let message = task.take_output().unwrap_err().to_string();
    assert_eq!(message, "not applied: metadata server 2 is unreachable: no reply within 3s");

    harness.handle_event(DriverEvent::Connect(id));
    harness.run_driver();
    let _task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
}

#[test]
fn pause_of_the_client_does_not_count_as_a_shard_failure() {
    let mut harness = create_mount_harness();
    let mut task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    harness.skip_time(Duration::from_secs(100));
    harness.engine.handle_tick();
    harness.engine.handle_tick();
    assert!(!task.is_finished());
    assert_eq!(harness.engine.pop_event(), None);
}

#[test]
fn root_read_is_hedged_and_then_prefers_the_replica_that_answered() {
    let mut harness = Harness::new();
    let task = start_root_read(&harness);
    harness.run_driver();
    let first = *harness.connections.keys().next().unwrap();
    let (late_tag, _) = harness.expect_query(first);
    assert_eq!(harness.take_messages(1 - first), []);
    harness.advance_milliseconds(25);
    let (tag, _) = harness.expect_query(1 - first);
    harness.send_output(1 - first, tag, QueryOutput::Permissions(PUBLIC));
    assert_eq!(task.take_output(), Ok(PUBLIC));

    let mut next = start_root_read(&harness);
    harness.expect_query(1 - first);
    harness.send_output(first, late_tag, QueryOutput::Permissions(PUBLIC));
    assert!(!next.is_finished());
}

#[test]
fn root_read_avoids_either_dead_replica_without_delay() {
    for dead in [0, 1] {
        let mut harness = Harness::new();
        harness.down.insert(MetadataServerId(dead));
        let task = start_root_read(&harness);
        let (tag, _) = harness.expect_query(1 - dead);
        harness.send_output(1 - dead, tag, QueryOutput::Permissions(PUBLIC));
        assert_eq!(task.take_output(), Ok(PUBLIC));
    }
}

#[test]
fn calls_fail_at_once_after_the_unreachable_timeout_until_the_shard_returns() {
    let mut harness = create_mount_harness();
    let mut sent = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    harness.down.insert(MetadataServerId(2));
    harness.break_connection(2);
    harness.advance_milliseconds(9000);
    let unsent = harness.start_change(create_unlink(2));
    assert!(!sent.is_finished());
    harness.advance_milliseconds(1100);
    assert_eq!(sent.take_output().unwrap_err().to_errno(), Errno::EIO);
    assert_eq!(unsent.take_output().unwrap_err().to_errno(), Errno::EAGAIN);
    harness.advance_milliseconds(60_000);
    let error = harness.start_change(create_unlink(2)).take_output().unwrap_err();
    assert_eq!(error.to_errno(), Errno::EAGAIN);

    let blocked = harness.start_change(create_unlink(3));
    let (tag, _) = harness.expect_change(3);
    harness.send_unavailable(3, tag, 2);
    assert_eq!(blocked.take_output().unwrap_err().get_shard(), Some(ShardId(2)));

    harness.down = MetadataServerSet::EMPTY;
    harness.advance_milliseconds(200);
    let _task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
}

#[test]
fn call_that_a_responsive_shard_never_answers_fails_after_the_unreachable_timeout() {
    let mut harness = create_mount_harness();
    let mut task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    harness.advance_milliseconds(14_900);
    assert!(!task.is_finished());
    harness.advance_milliseconds(200);
    assert!(matches!(task.take_output(), Err(Error::OutcomeUnknown { shard: ShardId(2), .. })));
}

#[test]
fn pause_of_the_client_is_not_taken_for_a_missing_reply() {
    let mut harness = create_mount_harness();
    let task = harness.start_change(create_unlink(2));
    let (tag, _) = harness.expect_change(2);
    harness.skip_time(Duration::from_secs(60));
    harness.engine.handle_tick();
    harness.send_done(2, tag);
    assert!(task.take_output().is_ok());
}

#[test]
fn blocked_call_retries_slowly_until_its_blocker_returns() {
    let mut harness = Harness::new();
    harness.down.insert(MetadataServerId(3));
    let _task = harness.start_change(create_unlink(2));
    let mut refusal_count = 0;
    while refusal_count < 20 {
        harness.advance_milliseconds(1);
        for message in harness.take_messages(2) {
            let Received::Change { tag, .. } = message else { panic!() };
            harness.send_unavailable(2, tag, 3);
            refusal_count += 1;
        }
    }
    harness.advance_milliseconds(220);
    assert_eq!(harness.take_messages(2), []);
    harness.down = MetadataServerSet::EMPTY;
    harness.advance_milliseconds(220);
    harness.expect_change(2);
}

#[test]
fn misconfiguration_fails_the_call_at_once_with_the_cause() {
    let harness = Harness::new();
    let task = harness.start_change(create_unlink(2));
    let Some(DriverEvent::Connect(id)) = harness.engine.pop_event() else { panic!() };
    harness.engine.handle_disconnected(id, Disconnection::Rejected("wrong cluster".into()));
    let error = task.take_output().unwrap_err();
    assert_eq!(error.to_string(), "cannot connect to metadata server 2: wrong cluster");
    assert!(!error.is_retryable());
}

#[test]
fn statfs_leaves_out_a_dead_shard_without_waiting() {
    let mut harness = Harness::new();
    harness.down.insert(MetadataServerId(1));
    let client = harness.client.clone();
    let statistics = harness.run_with_shards(client.statfs(), |message| {
        let Received::Query { tag, .. } = message else { panic!() };
        let status = Box::new(ShardStatus { file_count: 5, ..ShardStatus::default() });
        Some(ShardMessage::Answered { tag, result: Ok(QueryOutput::Status(status)) })
    });
    let statistics = statistics.unwrap();
    assert_eq!(
        (statistics.file_count, statistics.unreachable_shards),
        (15, harness.down.to_unreplicated_shards())
    );
}

#[test]
fn close_does_not_wait_long_for_an_unresponsive_shard() {
    let mut harness = Harness::new();
    let _task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    harness.unresponsive.insert(MetadataServerId(2));
    let client = harness.client.clone();
    let close = Task::start_task(client.close());
    harness.advance_milliseconds(500);
    close.take_output();
}

proptest! {
    #[test]
    fn invalid_frame_ends_the_connection_and_the_call_is_resent(frame in prop::collection::vec(0..8u8, 1..24)) {
        let mut harness = Harness::new();
        let mut task = harness.start_change(create_unlink(2));
        let (_, id) = harness.expect_change(2);
        let header = ChannelHeader { kind: SectionKind::Data, shard: ShardId(2), channel: 1 };
        let frame = header.encode_section(&frame);
        if harness.engine.handle_frame(harness.connections[&2].0, &frame).is_err() && !task.is_finished() {
            harness.advance_milliseconds(10);
            let (_, resent_id) = harness.expect_change(2);
            prop_assert_eq!(harness.connections[&2].0.number, 2);
            // The valid prefix of the frame may have reported that the session expired.
            prop_assert!(resent_id == id || harness.session_count == 2);
        }
    }
}
