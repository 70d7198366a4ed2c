//! Request IDs, sessions and the classification of errors.

use std::time::Duration;

use varve_client::engine::EngineConfig;
use varve_client::proto::codec::{decode_value, encode_value};
use varve_client::proto::limits::{MAX_SLOT_COUNT, MAX_XATTR_VALUE_BYTES};
use varve_client::proto::*;
use varve_client::{Cause, Error, Request};

use crate::harness::*;

fn prepare_unlink(harness: &mut Harness) -> Request {
    let client = harness.client.clone();
    harness.run_with_shards(client.prepare_request(create_unlink(2)), |_| None).unwrap()
}

#[test]
fn change_carries_credentials_and_reuses_its_slot() {
    let mut harness = Harness::new();
    let credentials = Credentials::new(7, 8, vec![9]);
    harness.client = harness.client.with_credentials(credentials.clone());
    for sequence in 1..=3 {
        let task = harness.start_change(create_unlink(2));
        let [Received::Change { tag, id, body }] = &harness.take_messages(2)[..] else { panic!() };
        assert_eq!(*id, RequestId { session: SessionId(1), slot: 0, sequence });
        assert_eq!((&body.credentials, &body.change), (&credentials, &create_unlink(2)));
        harness.send_done(2, *tag);
        assert_eq!(task.take_output().unwrap().participant_count, 2);
    }
    assert_eq!(harness.connections.len(), 1);
}

#[test]
fn concurrent_calls_share_a_frame() {
    let mut harness = Harness::new();
    let _tasks: Vec<_> = (0..100).map(|_| harness.start_change(create_unlink(2))).collect();
    assert_eq!(harness.take_messages(2).len(), 100);
    // One frame opens the session.
    assert_eq!(harness.client.get_counters().sent_frame_count, 2);
}

#[test]
fn retries_keep_the_request_id() {
    let mut harness = Harness::new();
    let task = harness.start_change(create_unlink(2));
    let (tag, id) = harness.expect_change(2);
    harness.send_unavailable(2, tag, 3);
    assert_eq!(harness.take_messages(2), []);
    harness.advance_milliseconds(2);
    assert_eq!(harness.expect_change(2).1, id);
    harness.break_connection(2);
    harness.advance_milliseconds(10);
    let (tag, resent_id) = harness.expect_change(2);
    assert_eq!((resent_id, harness.session_count), (id, 1));
    harness.send_done(2, tag);
    task.take_output().unwrap();
}

#[test]
fn unsent_change_is_not_applied_and_is_never_sent_later() {
    let mut harness = Harness::new();
    harness.down.insert(MetadataServerId(2));
    let mut task = harness.start_change(create_unlink(2));
    harness.advance_milliseconds(29_990);
    assert!(!task.is_finished());
    harness.advance_milliseconds(20);
    assert!(task.is_finished());
    harness.down = MetadataServerSet::EMPTY;
    harness.advance_milliseconds(1000);
    assert_eq!(harness.take_messages(2), []);
    let cause = Cause::Unreachable("refused".into());
    assert_eq!(
        task.take_output(),
        Err(Error::NotApplied { server: MetadataServerId(2), shard: ShardId(2), cause })
    );
}

#[test]
fn refused_change_is_not_applied_unless_a_copy_was_lost() {
    for has_lost_copy in [false, true] {
        let mut harness = Harness::new();
        harness.client = harness.client.with_timeout(Duration::from_secs(1));
        let mut task = harness.start_change(create_unlink(2));
        if has_lost_copy {
            harness.expect_change(2);
            harness.break_connection(2);
        }
        while !task.is_finished() {
            for message in harness.take_messages(2) {
                let Received::Change { tag, .. } = message else { panic!() };
                harness.send_unavailable(2, tag, 3);
            }
            harness.skip_time(Duration::from_millis(20));
            harness.engine.handle_tick();
        }
        let (server, shard, cause) = (MetadataServerId(3), ShardId(3), Cause::Unavailable);
        let expected = match has_lost_copy {
            true => Error::OutcomeUnknown { server, shard, cause },
            false => Error::NotApplied { server, shard, cause },
        };
        assert_eq!(task.take_output(), Err(expected));
    }
}

#[test]
fn unanswered_change_has_an_unknown_outcome() {
    let mut harness = Harness::new();
    let task = harness.start_change(create_unlink(2));
    harness.advance_milliseconds(31_000);
    harness.expect_change(2);
    let expected = Error::OutcomeUnknown {
        server: MetadataServerId(2),
        shard: ShardId(2),
        cause: Cause::Timeout,
    };
    assert_eq!(task.take_output(), Err(expected));
}

#[test]
fn dropped_change_keeps_its_slot_and_tag_until_it_is_answered() {
    let mut harness = Harness::new();
    let dropped = harness.start_change(create_unlink(2));
    let (dropped_tag, dropped_id) = harness.expect_change(2);
    drop(dropped);
    let mut second = harness.start_change(create_unlink(2));
    assert_ne!(harness.expect_change(2).1.slot, dropped_id.slot);
    harness.send_done(2, dropped_tag);
    assert!(!second.is_finished());
    let _third = harness.start_change(create_unlink(2));
    assert_eq!(harness.expect_change(2).1, RequestId { sequence: 2, ..dropped_id });
}

#[test]
fn expired_session_is_replaced_only_if_no_copy_was_lost() {
    let mut harness = Harness::new();
    let task = harness.start_change(create_unlink(2));
    let (tag, _) = harness.expect_change(2);
    harness.send_reply(2, &ShardMessage::Refused { tag, refusal: Refusal::Expired });
    harness.advance_milliseconds(2);
    assert_eq!(harness.expect_change(2).1.session, SessionId(2));

    harness.break_connection(2);
    harness.advance_milliseconds(10);
    let (tag, _) = harness.expect_change(2);
    harness.send_reply(2, &ShardMessage::Refused { tag, refusal: Refusal::Expired });
    assert_eq!(
        task.take_output(),
        Err(Error::Expired { server: MetadataServerId(2), shard: ShardId(2) })
    );
}

#[test]
fn full_session_does_not_block_further_changes() {
    let mut harness = Harness::new();
    let _tasks: Vec<_> =
        (0..=MAX_SLOT_COUNT).map(|_| harness.start_change(create_unlink(2))).collect();
    let messages = harness.take_messages(2);
    assert_eq!(messages.len(), MAX_SLOT_COUNT as usize + 1);
    let Some(Received::Change { id, .. }) = messages.last() else { panic!() };
    assert_eq!(*id, RequestId { session: SessionId(2), slot: 0, sequence: 1 });
}

#[test]
fn prepared_request_keeps_its_slot_until_it_is_acknowledged() {
    let mut harness = Harness::new();
    let client = harness.client.clone();
    let request = prepare_unlink(&mut harness);
    let task = Task::start_task(client.submit_request(&request));
    let (tag, id) = harness.expect_change(2);
    harness.send_done(2, tag);
    task.take_output().unwrap();

    let _other = harness.start_change(create_unlink(2));
    assert_ne!(harness.expect_change(2).1.slot, id.slot);
    let task = Task::start_task(client.acknowledge_request(&request));
    let messages = harness.take_messages(2);
    let [Received::Other(ClientMessage::Acknowledge { tag, id: acknowledged_id })] = messages[..]
    else {
        panic!("expected one acknowledgement: {messages:?}")
    };
    assert_eq!(acknowledged_id, id);
    harness.send_reply(2, &varve_proto::ShardMessage::Acknowledged { tag });
    task.take_output().unwrap();
    let _next = harness.start_change(create_unlink(2));
    assert_eq!(harness.expect_change(2).1, RequestId { sequence: 2, ..id });
}

#[test]
fn request_is_submitted_by_another_client_of_the_same_cluster_only() {
    let bytes = encode_value(&prepare_unlink(&mut Harness::new()));
    let request: Request = decode_value(&bytes).unwrap();
    let mut harness = Harness::new();
    let client = harness.client.clone();
    let _task = Task::start_task(client.submit_request(&request));
    assert_eq!((harness.expect_change(2).1, harness.session_count), (request.id, 0));

    let other = Harness::with_config(EngineConfig { cluster_id: 5, ..EngineConfig::new(4, 1) });
    let result = Task::start_task(other.client.submit_request(&request)).take_output();
    assert!(matches!(result, Err(Error::Rejected(_))));
}

#[test]
fn unsent_submission_has_an_unknown_outcome() {
    let request = prepare_unlink(&mut Harness::new());
    let mut harness = Harness::new();
    harness.down.insert(MetadataServerId(2));
    let client = harness.client.clone();
    let task = Task::start_task(client.submit_request(&request));
    harness.advance_milliseconds(31_000);
    assert!(matches!(task.take_output(), Err(Error::OutcomeUnknown { .. })));
}

#[test]
fn request_is_not_prepared_in_a_session_that_may_have_expired() {
    let mut harness = Harness::new();
    let first = prepare_unlink(&mut harness);
    harness.advance_milliseconds(3_000_000);
    assert_ne!(prepare_unlink(&mut harness).id.session, first.id.session);
}

#[test]
fn close_keeps_sessions_with_prepared_requests() {
    let mut harness = Harness::new();
    prepare_unlink(&mut harness);
    let pending = harness.start_change(create_unlink(3));
    harness.expect_change(3);
    let client = harness.client.clone();
    let close = Task::start_task(client.close());
    assert_eq!(harness.take_messages(2), [Received::Other(ClientMessage::ReleaseLeases)]);
    let expected =
        [ClientMessage::CloseSession { session: SessionId(2) }, ClientMessage::ReleaseLeases];
    assert_eq!(harness.take_messages(3), expected.map(Received::Other));
    close.take_output();
    let (server, shard, cause) = (MetadataServerId(3), ShardId(3), Cause::Closed);
    assert_eq!(
        pending.take_output(),
        Err(Error::OutcomeUnknown { server, shard, cause: cause.clone() })
    );
    let late = harness.start_change(create_unlink(3));
    assert_eq!(late.take_output(), Err(Error::NotApplied { server, shard, cause }));
}

#[test]
fn oversized_arguments_are_refused_without_a_message() {
    let harness = Harness::new();
    let node = Node::Directory(create_directory(1, 2));
    let change = XattrChange::Set(vec![0; MAX_XATTR_VALUE_BYTES + 1]);
    let task = Task::start_task(harness.client.change_xattr_of(node, b"user.a", change));
    assert_eq!(task.take_output().unwrap_err(), Errno::E2BIG);
    let task = Task::start_task(harness.client.get_server_status(ShardId(200)));
    assert_eq!(task.take_output().unwrap_err(), Errno::EINVAL);
    assert_eq!(harness.engine.pop_event(), None);
}

#[test]
fn calls_to_a_busy_shard_wait_for_a_fuller_frame_or_replies_or_the_maximum_delay() {
    let mut harness = Harness::new();
    let mut tasks = Vec::new();
    let mut start_changes = |harness: &mut Harness, count| {
        tasks.extend((0..count).map(|_| harness.start_change(create_unlink(2))));
        harness.take_messages(2)
    };
    let mut sent = start_changes(&mut harness, 8);
    assert_eq!(start_changes(&mut harness, 3), []);
    sent.extend(start_changes(&mut harness, 1));
    assert_eq!(sent.len(), 12);

    assert_eq!(start_changes(&mut harness, 1), []);
    harness.advance_milliseconds(2);
    harness.expect_change(2);

    assert_eq!(start_changes(&mut harness, 1), []);
    for message in sent {
        let Received::Change { tag, .. } = message else { panic!() };
        harness.send_done(2, tag);
    }
    harness.expect_change(2);
}

#[test]
fn replies_that_waited_for_a_slow_peer_do_not_lengthen_the_frame_delay() {
    let mut harness = Harness::new();
    let _tasks: Vec<_> = (0..40).map(|_| harness.start_change(create_unlink(2))).collect();
    let sent = harness.take_messages(2);
    harness.advance_milliseconds(200);
    for message in &sent[..20] {
        let Received::Change { tag, .. } = message else { panic!() };
        harness.send_done(2, *tag);
    }
    let _first = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    let _second = harness.start_change(create_unlink(2));
    assert_eq!(harness.take_messages(2), []);
    harness.advance_milliseconds(2);
    harness.expect_change(2);
}

#[test]
fn session_in_which_a_prepared_request_has_expired_is_replaced() {
    let mut harness = Harness::new();
    let prepare_request = |harness: &mut Harness| {
        let client = harness.client.clone();
        let mut task =
            Task::start_task(async move { client.prepare_request(create_unlink(2)).await });
        harness.run_driver();
        assert!(task.is_finished());
        task.take_output().unwrap()
    };
    let (request, client) = (prepare_request(&mut harness), harness.client.clone());
    let task = Task::start_task(async move { client.submit_request(&request).await });
    let (tag, id) = harness.expect_change(2);
    harness.send_reply(2, &ShardMessage::Refused { tag, refusal: Refusal::Expired });
    assert!(matches!(task.take_output(), Err(Error::Expired { .. })));

    let (request, client) = (prepare_request(&mut harness), harness.client.clone());
    let _task = Task::start_task(async move { client.submit_request(&request).await });
    assert_ne!(harness.expect_change(2).1.session, id.session);
}

#[test]
fn renewal_of_holds_overtakes_queued_changes() {
    let mut harness = Harness::new();
    let _first = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    let _queued = [0; 3].map(|_| harness.start_change(create_unlink(2)));
    let client = harness.client.clone();
    let query =
        Query::RenewOpenLeases { shard: ShardId(2), holder: ClientId(1), inodes: Vec::new() };
    let _renewal = Task::start_task(async move { client.query(query).await });
    harness.advance_milliseconds(50);
    let messages = harness.take_messages(2);
    assert!(matches!(messages[..], [Received::Query { .. }, _, _, _]), "{messages:?}");
}
