//! Calls that a shard leaves unanswered while its server reports a valid leader lease.

use std::time::Duration;

use varve_client::proto::*;
use varve_client::{ClientOptions, Error};

use crate::harness::*;

fn create_harness(unreachable_timeout: Option<Duration>) -> Harness {
    Harness::with_options(ClientOptions {
        timeout: None,
        unreachable_timeout,
        ..Default::default()
    })
}

fn start_query(harness: &Harness) -> Task<'static, Result<QueryOutput, Error>> {
    let (client, node) = (harness.client.clone(), Node::Directory(create_directory(1, 2)));
    Task::start_task(async move { client.query(Query::GetPermissions { node }).await })
}

#[test]
fn lost_query_is_resent_after_a_timeout_that_grows_with_the_queue_delay() {
    for (queue_delay_milliseconds, timeout_milliseconds) in [(0, 15_000), (10_000, 55_000)] {
        let mut harness = create_harness(None);
        harness.queue_delay_milliseconds = queue_delay_milliseconds;
        let task = start_query(&harness);
        let request = harness.expect_query(2);
        for _ in 0..2 {
            harness.advance_milliseconds(timeout_milliseconds - 1);
            assert_eq!(harness.take_messages(2), []);
            harness.advance_milliseconds(1);
            assert_eq!(harness.expect_query(2), request);
        }
        harness.send_output(2, request.0, QueryOutput::Permissions(PUBLIC));
        assert_eq!(task.take_output().unwrap(), QueryOutput::Permissions(PUBLIC));
        harness.advance_milliseconds(5000);
        assert_eq!(harness.engine.get_next_deadline(), MonotonicTime::NEVER);
    }
}

#[test]
fn lost_session_request_is_resent() {
    let mut harness = create_harness(None);
    harness.unresponsive.insert(MetadataServerId(2));
    let task = harness.start_change(create_unlink(2));
    assert_eq!(harness.take_messages(2), [Received::Other(ClientMessage::OpenSession { tag: 0 })]);
    harness.unresponsive = MetadataServerSet::EMPTY;
    harness.advance_milliseconds(15_000);
    let (tag, _) = harness.expect_change(2);
    harness.send_done(2, tag);
    task.take_output().unwrap();
}

#[test]
fn queued_change_is_sent_after_a_lost_wake_up_of_the_sender() {
    let mut harness = create_harness(None);
    let _first_task = harness.start_change(create_unlink(2));
    let (tag, _) = harness.expect_change(2);
    harness.send_done(2, tag);
    // The driver no longer observes the flag that the engine's waker sets.
    harness.connections.get_mut(&2).unwrap().1 = Default::default();
    let task = harness.start_change(create_unlink(2));
    assert_eq!(harness.take_messages(2), []);
    harness.advance_milliseconds(20_000);
    let (tag, _) = harness.expect_change(2);
    harness.send_done(2, tag);
    task.take_output().unwrap();
}

#[test]
fn lost_change_is_resent_with_the_same_request_id() {
    let mut harness = create_harness(None);
    let _task = harness.start_change(create_unlink(2));
    let request = harness.expect_change(2);
    harness.advance_milliseconds(64_999);
    assert_eq!(harness.take_messages(2), []);
    harness.advance_milliseconds(1);
    assert_eq!(harness.expect_change(2), request);
}

#[test]
fn lost_query_still_fails_after_the_unreachable_timeout() {
    let mut harness = create_harness(Some(Duration::from_secs(30)));
    let task = start_query(&harness);
    harness.advance_milliseconds(35_100);
    let message = task.take_output().unwrap_err().to_string();
    assert_eq!(message, "not applied: metadata server 2 did not reply in time");
}
