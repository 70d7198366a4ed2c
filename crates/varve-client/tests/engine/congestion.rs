//! The backoff of probes and retries while servers answer renewals slowly.

use varve_client::proto::*;

use crate::harness::*;

/// Lets `servers` answer their next probe after 300 ms.
fn answer_probes_slowly(harness: &mut Harness, servers: &[u8]) {
    harness.silent = servers.iter().copied().map(ServerId).collect();
    let mut probes = Vec::new();
    while probes.len() < servers.len() {
        harness.advance_milliseconds(10);
        for &server in servers {
            for message in harness.take_messages(server) {
                if let Received::Other(ClientMessage::RenewLease { tag }) = message {
                    probes.push((server, tag));
                }
            }
        }
    }
    harness.advance_milliseconds(300);
    harness.silent = ServerSet::EMPTY;
    for (server, tag) in probes {
        harness.send_reply(server, &ServerMessage::LeaseRenewed { tag });
    }
}

fn count_probes_in_two_seconds(harness: &mut Harness) -> u64 {
    let earlier_count = harness.renewal_count;
    harness.advance_milliseconds(2000);
    harness.renewal_count - earlier_count
}

#[test]
fn slow_round_trips_delay_probes_and_retries_until_they_end() {
    let mut harness = Harness::new();
    let _task = harness.start_change(create_unlink(2));
    let (tag, _) = harness.expect_change(2);
    assert_eq!(count_probes_in_two_seconds(&mut harness), 8);

    (0..6).for_each(|_| answer_probes_slowly(&mut harness, &[2]));
    harness.send_unavailable(2, tag, 3);
    harness.advance_milliseconds(900);
    assert_eq!(harness.take_messages(2), []);
    harness.advance_milliseconds(3200);
    harness.expect_change(2);

    harness.advance_milliseconds(12_000);
    assert_eq!(count_probes_in_two_seconds(&mut harness), 8);
}

#[test]
fn lasting_congestion_spaces_probes_by_seconds() {
    let mut harness = Harness::new();
    let _task = harness.start_change(create_unlink(2));
    harness.expect_change(2);
    (0..6).for_each(|_| answer_probes_slowly(&mut harness, &[2]));
    assert_eq!(count_probes_in_two_seconds(&mut harness), 0);
}

#[test]
fn one_pause_of_several_servers_delays_no_retry() {
    let mut harness = Harness::new();
    let _tasks = [1, 2, 3].map(|server| harness.start_change(create_unlink(server)));
    let [.., (tag, _)] = [1, 2, 3].map(|server| harness.expect_change(server));
    answer_probes_slowly(&mut harness, &[1, 2, 3]);
    harness.send_unavailable(3, tag, 2);
    harness.advance_milliseconds(1);
    harness.expect_change(3);
}
