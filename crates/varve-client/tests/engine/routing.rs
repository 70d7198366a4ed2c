//! Finding the leaders of a replicated cluster.

use varve_client::engine::{Disconnection, DriverEvent, EngineConfig};
use varve_client::proto::*;

use crate::harness::*;

fn create_replicated_harness() -> Harness {
    Harness::with_config(EngineConfig { is_replicated: true, ..EngineConfig::new(SHARD_COUNT, 1) })
}

#[test]
fn call_reaches_the_successor_of_a_dead_unresponsive_or_deposed_leader_within_100_milliseconds() {
    let faults: [fn(&mut Harness); 3] = [
        |harness| {
            harness.down.insert(MetadataServerId(2));
            harness.break_connection(2);
        },
        |harness| harness.unresponsive.insert(MetadataServerId(2)),
        |harness| harness.unserved_shards.insert(ShardId(2)),
    ];
    for inject_fault in faults {
        let mut harness = create_replicated_harness();
        harness.queue_delay_milliseconds = 10_000;
        let _task = harness.start_change(create_unlink(2));
        let (_, id) = harness.expect_change(2);
        harness.advance_milliseconds(250);
        inject_fault(&mut harness);
        harness.advance_milliseconds(1100);
        assert_eq!(harness.take_messages(2), []);
        harness.move_shard(2, 3);
        harness.advance_milliseconds(100);
        assert_eq!((harness.expect_change(2).1, harness.channels[&2].0), (id, 3));
    }
}

#[test]
fn leader_that_another_server_names_gets_the_call_without_a_timeout_or_a_probe() {
    let mut harness = create_replicated_harness();
    let _tasks = [2, 3].map(|shard| harness.start_change(create_unlink(shard)));
    let (_, id) = harness.expect_change(2);
    harness.move_shard(2, 3);
    harness.send_map(3, SHARD_COUNT);
    assert_eq!((harness.expect_change(2).1, harness.channels[&2].0), (id, 3));
    harness.advance_milliseconds(200);
    assert_eq!(harness.renewal_count, 0);
}

#[test]
fn channel_that_a_resent_call_opens_survives_a_later_change_of_the_same_map() {
    for seed in 0..8 {
        let config = EngineConfig { is_replicated: true, ..EngineConfig::new(SHARD_COUNT, seed) };
        let mut harness = Harness::with_config(config);
        let shards = [ShardId(1), ShardId(2)].into_iter().collect();
        let node = Node::Directory(DirectoryHandle { shards, ..create_directory(1, 1) });
        let client = harness.client.clone();
        let _query =
            Task::start_task(async move { client.query(Query::GetPermissions { node }).await });
        let _change = harness.start_change(create_unlink(3));
        let idle_shard = if harness.take_messages(1).is_empty() { 1 } else { 2 };
        harness.move_shard(1, 3);
        harness.move_shard(2, 3);
        harness.send_map(3, SHARD_COUNT);
        harness.expect_query(idle_shard);
        assert_eq!(harness.channels[&idle_shard], (3, 1), "seed {seed}");
    }
}

#[test]
fn waiting_client_probes_once_in_two_seconds_while_another_server_reports_its_map() {
    let mut harness = create_replicated_harness();
    let _tasks = [2, 3].map(|shard| harness.start_change(create_unlink(shard)));
    for _ in 0..50 {
        harness.advance_milliseconds(100);
        let send_nanoseconds = harness.engine.get_time().0;
        harness.answer_probe(
            3,
            RenewalRequest { send_nanoseconds, is_probe: false, unreachable_server: None },
        );
    }
    assert_eq!(harness.client.get_counters().probe_count, 2);
}

#[test]
fn idle_client_keeps_one_connection_and_so_learns_of_added_servers() {
    let mut harness = create_replicated_harness();
    let _task = harness.start_change(create_unlink(2));
    let (tag, _) = harness.expect_change(2);
    harness.send_done(2, tag);
    harness.down = MetadataServerSet::from_count(3);
    harness.break_connection(2);
    harness.advance_milliseconds(60_000);
    assert_eq!(Vec::from_iter(harness.connections.keys()), [&3]);
    harness.send_map(3, 6);
    assert_eq!(harness.engine.pop_event(), Some(DriverEvent::FindAddress(MetadataServerId(5))));

    let earlier_count = harness.client.get_counters().connect_attempt_count;
    harness.down = MetadataServerSet::from_count(6);
    harness.break_connection(3);
    harness.advance_milliseconds(60_000);
    assert_eq!(harness.client.get_counters().connect_attempt_count, earlier_count + 5);
    assert_eq!(harness.engine.get_next_deadline(), MonotonicTime::NEVER);
}

#[test]
fn other_cluster_at_the_address_of_a_former_leader_fails_no_call() {
    let mut harness = create_replicated_harness();
    harness.move_shard(2, 3);
    let _task = harness.start_change(create_unlink(2));
    let Some(DriverEvent::Connect(id)) = harness.engine.pop_event() else { panic!() };
    harness.engine.handle_disconnected(id, Disconnection::Rejected("wrong cluster".into()));
    harness.expect_change(2);
}

#[test]
fn rejection_by_all_servers_fails_the_call_at_once() {
    let harness = create_replicated_harness();
    let task = harness.start_change(create_unlink(2));
    while let Some(DriverEvent::Connect(id)) = harness.engine.pop_event() {
        harness.engine.handle_disconnected(id, Disconnection::Rejected("wrong cluster".into()));
    }
    let message = task.take_output().unwrap_err().to_string();
    assert_eq!(message, "cannot connect to metadata server 2: wrong cluster");
}

#[test]
fn errors_name_the_server_that_leads_the_blocking_shard() {
    let mut harness = create_replicated_harness();
    harness.move_shard(2, 3);
    let task = harness.start_change(create_unlink(2));
    harness.advance_milliseconds(30_100);
    let error = task.take_output().unwrap_err();
    assert_eq!(
        (error.get_server(), error.get_shard()),
        (Some(MetadataServerId(3)), Some(ShardId(2)))
    );
    assert_eq!(error.to_string(), "outcome unknown: metadata server 3 did not reply in time");
}

#[test]
fn only_labeled_calls_that_wait_for_a_failed_shard_are_failed() {
    let mut harness = Harness::new();
    harness.down.insert(MetadataServerId(3));
    let mut unlabeled = harness.start_change(create_unlink(3));
    harness.client = harness.client.with_call_label(7).with_credentials(Credentials::default());
    let mut tasks = [1, 2, 3].map(|shard| harness.start_change(create_unlink(shard)));
    let (tag, _) = harness.expect_change(2);
    harness.send_unavailable(2, tag, 3);
    harness.client.fail_blocked_calls(7, ShardId(3).into());
    assert_eq!(tasks.each_mut().map(Task::is_finished), [false, true, true]);
    harness.advance_milliseconds(5000);
    harness.client.fail_blocked_calls(7, ShardId(3).into());
    assert!(tasks[0].is_finished() && !unlabeled.is_finished());
}

#[test]
fn client_connects_only_to_the_next_leaders_of_shards_that_it_uses() {
    let mut harness = create_replicated_harness();
    let task = harness.start_change(create_unlink(2));
    let (tag, _) = harness.expect_change(2);
    harness.send_done(2, tag);
    task.take_output().unwrap();
    harness.next_leaders =
        vec![(ShardId(2), MetadataServerId(3)), (ShardId(1), MetadataServerId(0))];
    harness.send_map(2, SHARD_COUNT);
    harness.advance_milliseconds(2000);
    assert_eq!(Vec::from_iter(harness.connections.keys().copied()), [2, 3]);
    assert_eq!(harness.channels[&2].0, 2);
}

#[test]
fn connection_to_a_former_leader_that_has_lost_power_ends() {
    let mut harness = create_replicated_harness();
    for shard in [2, 3] {
        let task = harness.start_change(create_unlink(shard));
        let (tag, _) = harness.expect_change(shard);
        harness.send_done(shard, tag);
        task.take_output().unwrap();
    }
    harness.unresponsive.insert(MetadataServerId(2));
    harness.advance_milliseconds(600);
    harness.move_shard(2, 3);
    harness.send_map(3, SHARD_COUNT);
    harness.advance_milliseconds(10_000);
    assert_eq!(Vec::from_iter(harness.connections.keys().copied()), [3]);
}

#[test]
fn attempt_to_open_a_channel_is_repeated_if_a_working_server_ignores_it() {
    let mut harness = create_replicated_harness();
    harness.ignored_open_count = 1;
    let _task = harness.start_change(create_unlink(2));
    harness.advance_milliseconds(5000);
    harness.expect_change(2);
}
