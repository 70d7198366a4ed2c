//! The cache: when an entry may be used, and when it is dropped.

use std::time::Duration;

use varve_client::engine::EngineConfig;
use varve_client::proto::*;
use varve_client::{ClientOptions, Error};

use crate::harness::*;

const SERVER: u8 = 2;

fn get_parent() -> DirectoryHandle {
    create_directory(1, SERVER)
}

fn start_lookup(harness: &Harness, name: &str) -> Task<'static, Result<Node, Error>> {
    let (client, name) = (harness.client.clone(), create_name(name));
    Task::start_task(async move { client.lookup_at(get_parent(), name).await })
}

fn send_grant(harness: &Harness, tag: u64, permissions: Permissions) {
    let node = Node::Directory(create_directory(2, 3));
    harness.send_output(SERVER, tag, QueryOutput::Entry { node, lease: Some(permissions) });
}

fn cache_entry(harness: &mut Harness, name: &str, permissions: Permissions) {
    let task = start_lookup(harness, name);
    let (tag, _) = harness.expect_query(SERVER);
    send_grant(harness, tag, permissions);
    task.take_output().unwrap();
}

fn is_cached(harness: &Harness, name: &str) -> bool {
    harness.client.find_cached_directory(get_parent(), &create_name(name)).is_some()
}

fn send_revocation(harness: &mut Harness, name: Option<&str>) {
    let name_hash = name.map(|name| create_name(name).get_hash());
    harness.send_reply(SERVER, &ServerMessage::Revoke { directory: get_parent().inode, name_hash });
    assert_eq!(harness.take_messages(SERVER), [Received::Other(ClientMessage::ConfirmRevocation)]);
}

#[test]
fn lease_in_use_is_renewed_before_it_ends_until_the_grant_expires() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    for _ in 0..600 {
        assert!(is_cached(&harness, "a"));
        harness.advance_milliseconds(100);
    }
    assert!(harness.renewal_count <= 80, "{}", harness.renewal_count);
    assert!(!is_cached(&harness, "a"));
}

#[test]
fn lease_counts_from_the_send_time_and_needs_no_tick_to_end() {
    let mut harness = Harness::new();
    harness.silent.insert(ServerId(SERVER));
    let _task = start_lookup(&harness, "a");
    let [
        Received::Other(ClientMessage::RenewLease { tag: renewal_tag }),
        Received::Query { tag, .. },
    ] = harness.take_messages(SERVER)[..]
    else {
        panic!()
    };
    send_grant(&harness, tag, PUBLIC);
    assert!(!is_cached(&harness, "a"));
    harness.skip_time(Duration::from_millis(999));
    harness.send_reply(SERVER, &ServerMessage::LeaseRenewed { tag: renewal_tag });
    assert!(is_cached(&harness, "a"));
    harness.skip_time(Duration::from_millis(1));
    assert!(!is_cached(&harness, "a"));
}

#[test]
fn renewal_makes_earlier_entries_usable_again() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    harness.advance_milliseconds(5000);
    assert_eq!((is_cached(&harness, "a"), harness.renewal_count), (false, 1));
    cache_entry(&mut harness, "b", PUBLIC);
    assert!(is_cached(&harness, "a"));
}

#[test]
fn revocation_drops_one_name_or_the_whole_directory() {
    let mut harness = Harness::new();
    ["a", "b"].into_iter().for_each(|name| cache_entry(&mut harness, name, PUBLIC));
    send_revocation(&mut harness, Some("a"));
    assert!(!is_cached(&harness, "a") && is_cached(&harness, "b"));
    send_revocation(&mut harness, None);
    assert!(!is_cached(&harness, "b"));
}

#[test]
fn revocation_voids_only_matching_grants_in_flight() {
    for (revoked_name, expected) in [(Some("a"), false), (None, false), (Some("b"), true)] {
        let mut harness = Harness::new();
        let task = start_lookup(&harness, "a");
        let (tag, _) = harness.expect_query(SERVER);
        send_revocation(&mut harness, revoked_name);
        send_grant(&harness, tag, PUBLIC);
        task.take_output().unwrap();
        assert_eq!(is_cached(&harness, "a"), expected);
    }
}

#[test]
fn each_transmission_of_a_change_releases_its_entry() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    let _change =
        harness.start_change(Change::Rmdir { parent: get_parent(), name: create_name("a") });
    let (change_tag, _) = harness.expect_change(SERVER);
    assert!(!is_cached(&harness, "a"));

    let _lookup = start_lookup(&harness, "a");
    let (tag, _) = harness.expect_query(SERVER);
    harness.send_unavailable(SERVER, change_tag, 3);
    harness.advance_milliseconds(2);
    harness.expect_change(SERVER);
    send_grant(&harness, tag, PUBLIC);
    assert!(!is_cached(&harness, "a"));
}

#[test]
fn entries_end_with_their_connection() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    harness.break_connection(SERVER);
    harness.advance_milliseconds(10);
    cache_entry(&mut harness, "b", PUBLIC);
    assert!(!is_cached(&harness, "a") && is_cached(&harness, "b"));
}

#[test]
fn cached_entry_requires_search_permission_also_for_squashed_root() {
    for root_squash in [false, true] {
        let mut harness =
            Harness::with_config(EngineConfig { root_squash, ..EngineConfig::new(4, 1) });
        let root = harness.client.clone();
        harness.client = root.with_credentials(Credentials::new(5, 5, Vec::new()));
        cache_entry(&mut harness, "a", Permissions { mode: 0o700, uid: 5, gid: 5 });
        start_lookup(&harness, "a").take_output().unwrap();
        harness.client = root.with_credentials(Credentials::new(6, 6, Vec::new()));
        assert_eq!(start_lookup(&harness, "a").take_output().unwrap_err(), Errno::EACCES);
        harness.client = root;
        assert_eq!(start_lookup(&harness, "a").take_output().is_err(), root_squash);
    }
}

#[test]
fn cache_is_bounded_and_keeps_an_entry_in_use() {
    let mut harness =
        Harness::with_options(ClientOptions { cache_capacity: 8, ..Default::default() });
    cache_entry(&mut harness, "hot", PUBLIC);
    for index in 0..100 {
        assert!(is_cached(&harness, "hot"));
        cache_entry(&mut harness, &index.to_string(), PUBLIC);
    }
    assert!((0..100).filter(|index| is_cached(&harness, &index.to_string())).count() < 8);
}

#[test]
fn disabled_cache_requests_no_lease() {
    let mut harness =
        Harness::with_options(ClientOptions { cache_capacity: 0, ..Default::default() });
    let _task = start_lookup(&harness, "a");
    assert!(matches!(harness.expect_query(SERVER).1, Query::Lookup { requests_lease: false, .. }));
}

#[test]
fn closed_client_uses_no_entry() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    let client = harness.client.clone();
    let _close = Task::start_task(client.close());
    assert!(!is_cached(&harness, "a"));
    assert_eq!(harness.take_messages(SERVER), [Received::Other(ClientMessage::ReleaseLeases)]);
}
