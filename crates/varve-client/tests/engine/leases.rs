//! The cache: when an entry may be used, and when it is dropped.

use std::time::Duration;

use varve_client::engine::EngineConfig;
use varve_client::proto::*;
use varve_client::{ClientOptions, Error};

use crate::harness::*;

const SHARD: u8 = 2;

fn get_parent() -> DirectoryHandle {
    create_directory(1, SHARD)
}

fn start_lookup(harness: &Harness, name: &str) -> Task<'static, Result<Node, Error>> {
    let (client, name) = (harness.client.clone(), create_name(name));
    Task::start_task(async move { client.lookup_at(get_parent(), name).await })
}

/// Returns a grant of the directory `name`, numbered after all earlier grants and revocations.
fn create_grant(harness: &mut Harness, name: &str, permissions: Permissions) -> LeaseUpdate {
    let node = Node::Directory(create_directory(2, 3));
    let grants = create_entry_grants(get_parent(), create_name(name), node, permissions);
    harness.create_update(SHARD, grants)
}

fn answer_lookup(harness: &Harness, tag: u64, update: LeaseUpdate) {
    harness.send_reply(SHARD, &ShardMessage::Leased { tag: Some(tag), update });
    let node = Node::Directory(create_directory(2, 3));
    harness.send_output(SHARD, tag, QueryOutput::Entry { node, lease: None });
}

fn cache_entry(harness: &mut Harness, name: &str, permissions: Permissions) {
    let task = start_lookup(harness, name);
    let (tag, _) = harness.expect_query(SHARD);
    let update = create_grant(harness, name, permissions);
    answer_lookup(harness, tag, update);
    task.take_output().unwrap();
}

fn is_cached(harness: &Harness, name: &str) -> bool {
    harness.client.find_cached_directory(get_parent(), &create_name(name)).is_some()
}

fn send_revocation(harness: &mut Harness, key: LeaseKey) {
    let LeaseUpdate { attachment, sequence, .. } = harness.create_update(SHARD, Vec::new());
    let revocation = Revocation {
        incarnation: attachment.incarnation,
        sequence,
        keys: vec![key],
        needs_confirmation: true,
    };
    harness.send_reply(SHARD, &ShardMessage::Revoke(revocation));
    let confirmation = ClientMessage::ConfirmRevocation { sequence };
    assert_eq!(harness.take_messages(SHARD), [Received::Other(confirmation)]);
}

fn get_entry_key(name: &str) -> LeaseKey {
    LeaseKey::from_entry(get_parent().inode, &create_name(name))
}

/// Delivers `update` with the reply to a change that shard 1 coordinates.
fn relay_update(harness: &mut Harness, update: LeaseUpdate) {
    let change = harness.start_change(create_unlink(1));
    let (tag, _) = harness.expect_change(1);
    harness.send_reply(1, &ShardMessage::Leased { tag: Some(tag), update });
    harness.send_done(1, tag);
    change.take_output().unwrap();
}

#[test]
fn lease_in_use_is_renewed_before_it_ends() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    for _ in 0..5000 {
        assert!(is_cached(&harness, "a"));
        harness.advance_milliseconds(20);
    }
    assert!(harness.renewal_count <= 110, "{}", harness.renewal_count);
}

#[test]
fn lease_counts_from_the_send_time_and_needs_no_tick_to_end() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "other", PUBLIC);
    harness.advance_milliseconds(5000);
    let _task = start_lookup(&harness, "a");
    let (tag, _) = harness.expect_query(SHARD);
    harness.skip_time(Duration::from_millis(999));
    let update = create_grant(&mut harness, "a", PUBLIC);
    answer_lookup(&harness, tag, update);
    assert!(is_cached(&harness, "a"));
    harness.skip_time(Duration::from_millis(1));
    assert!(!is_cached(&harness, "a"));
}

#[test]
fn renewal_makes_earlier_entries_usable_again() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    harness.advance_milliseconds(5000);
    assert_eq!((is_cached(&harness, "a"), harness.renewal_count), (false, 0));
    cache_entry(&mut harness, "b", PUBLIC);
    assert!(is_cached(&harness, "a"));
}

#[test]
fn reads_under_a_lapsed_timer_share_one_renewal() {
    let mut harness = Harness::new();
    let names = ["a", "b", "c"];
    names.into_iter().for_each(|name| cache_entry(&mut harness, name, PUBLIC));
    harness.advance_milliseconds(5000);
    let mut tasks = names.map(|name| start_lookup(&harness, name));
    assert!(!tasks[0].is_finished());
    assert_eq!((harness.take_messages(SHARD), harness.renewal_count), (vec![], 1));
    assert!(tasks.into_iter().all(|task| task.take_output().is_ok()));
}

#[test]
fn read_under_a_lapsed_timer_is_sent_if_the_renewal_overtakes_a_revocation() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    harness.advance_milliseconds(5000);
    harness.last_revocation = 9;
    let mut task = start_lookup(&harness, "a");
    harness.expect_query(SHARD);
    assert!(!task.is_finished() && !is_cached(&harness, "a"));
}

#[test]
fn read_under_a_lapsed_timer_is_sent_if_its_entry_is_revoked_before_the_renewal() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    harness.advance_milliseconds(5000);
    harness.unresponsive.insert(MetadataServerId(SHARD));
    let mut task = start_lookup(&harness, "a");
    send_revocation(&mut harness, get_entry_key("a"));
    harness.answer_probe(SHARD, harness.unanswered_probes[&SHARD]);
    harness.expect_query(SHARD);
    assert!(!task.is_finished());
}

#[test]
fn revocation_drops_one_name_or_the_whole_directory() {
    let mut harness = Harness::new();
    ["a", "b"].into_iter().for_each(|name| cache_entry(&mut harness, name, PUBLIC));
    send_revocation(&mut harness, get_entry_key("a"));
    assert!(!is_cached(&harness, "a") && is_cached(&harness, "b"));
    send_revocation(&mut harness, LeaseKey::Inode(get_parent().inode));
    assert!(!is_cached(&harness, "b"));
}

#[test]
fn revocation_voids_only_matching_grants_in_flight() {
    let parent_key = LeaseKey::Inode(get_parent().inode);
    for (key, expected) in
        [(get_entry_key("a"), false), (parent_key, false), (get_entry_key("b"), true)]
    {
        let mut harness = Harness::new();
        let task = start_lookup(&harness, "a");
        let (tag, _) = harness.expect_query(SHARD);
        let update = create_grant(&mut harness, "a", PUBLIC);
        send_revocation(&mut harness, key);
        answer_lookup(&harness, tag, update);
        task.take_output().unwrap();
        assert_eq!(is_cached(&harness, "a"), expected);
    }
}

#[test]
fn change_releases_its_grant_which_an_older_one_does_not_revive() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "other", PUBLIC);
    let older_grant = create_grant(&mut harness, "a", PUBLIC);
    cache_entry(&mut harness, "a", PUBLIC);
    let change = harness.start_change(Change::create_rmdir(get_parent(), create_name("a")));
    let (tag, _) = harness.expect_change(SHARD);
    assert!(!is_cached(&harness, "a"));
    let released = harness.released_grants.iter().map(|grant| (grant.key, grant.sequence));
    assert_eq!(Vec::from_iter(released), [(get_entry_key("a"), older_grant.sequence + 1)]);

    harness.send_done(SHARD, tag);
    change.take_output().unwrap();
    relay_update(&mut harness, older_grant);
    assert!(!is_cached(&harness, "a"));
}

#[test]
fn relayed_renewal_counts_only_after_the_revocations_before_it() {
    let mut harness = Harness::new();
    ["a", "b"].into_iter().for_each(|name| cache_entry(&mut harness, name, PUBLIC));
    harness.advance_milliseconds(5000);
    let mut renewal = harness.create_update(SHARD, Vec::new());
    renewal.last_revocation = renewal.sequence + 1;
    relay_update(&mut harness, renewal.clone());
    assert!(!is_cached(&harness, "a"));
    send_revocation(&mut harness, get_entry_key("a"));
    relay_update(&mut harness, renewal);
    assert!(!is_cached(&harness, "a") && is_cached(&harness, "b"));
}

#[test]
fn relayed_grant_of_an_earlier_connection_or_incarnation_is_void() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "other", PUBLIC);
    let old_connection_grant = create_grant(&mut harness, "a", PUBLIC);
    harness.break_connection(SHARD);
    harness.advance_milliseconds(10);
    cache_entry(&mut harness, "other", PUBLIC);
    let grant = create_grant(&mut harness, "a", PUBLIC);
    let mut old_incarnation_grant = grant.clone();
    old_incarnation_grant.attachment.incarnation.0 -= 1;
    for (update, expected) in
        [(old_connection_grant, false), (old_incarnation_grant, false), (grant, true)]
    {
        relay_update(&mut harness, update);
        assert_eq!(is_cached(&harness, "a"), expected);
    }
}

#[test]
fn stripe_keeps_only_the_entries_of_its_own_version() {
    let directory = get_parent();
    let entry =
        DirectoryEntry { name: create_name("a"), node: Node::Directory(create_directory(2, 3)) };
    let grant_stripe = |harness: &mut Harness, base_version, version| {
        let attributes = Attributes { size: 1, ..create_attributes(Node::Directory(directory)) };
        let header = StripeHeader {
            attributes,
            is_modify_time_explicit: false,
            version,
            time_offsets: Default::default(),
        };
        let grant = Grant::Stripe { header, base_version, entries: Vec::new() };
        let update = harness.create_update(SHARD, vec![grant]);
        relay_update(harness, update);
        is_cached(harness, "a")
    };
    let read_page = |harness: &mut Harness, version| {
        let listing = ListingId { directory, shard: ShardId(SHARD), version };
        let client = harness.client.clone();
        let query =
            Query::ReadListing { allows_newer: false, listing, cursor: ListingCursor::AtHash(0) };
        let _task = Task::start_task(async move { client.query(query).await });
        let (tag, _) = harness.expect_query(SHARD);
        harness.send_output(
            SHARD,
            tag,
            QueryOutput::Page { entries: vec![entry.clone()], is_last: true },
        );
        is_cached(harness, "a")
    };
    let mut harness = Harness::new();
    cache_entry(&mut harness, "other", PUBLIC);
    assert!(!grant_stripe(&mut harness, 5, 5));
    assert_eq!(harness.client.find_cached_entry(directory, &create_name("absent")), None);
    assert!(!read_page(&mut harness, 4));
    assert!(read_page(&mut harness, 5));
    assert_eq!(
        harness.client.find_cached_entry(directory, &create_name("absent")),
        Some((None, AccessControl { permissions: PUBLIC, acl: None }))
    );
    assert!(grant_stripe(&mut harness, 5, 6));
    assert!(!grant_stripe(&mut harness, 7, 8));
}

#[test]
fn entries_end_with_their_connection() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    harness.break_connection(SHARD);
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
    harness.expect_query(SHARD);
    assert_eq!(harness.lease_request_count, 0);
}

#[test]
fn closed_client_uses_no_entry() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "a", PUBLIC);
    let client = harness.client.clone();
    let _close = Task::start_task(client.close());
    assert!(!is_cached(&harness, "a"));
    assert_eq!(harness.take_messages(SHARD), [Received::Other(ClientMessage::ReleaseLeases)]);
}

#[test]
fn new_channel_requests_the_recently_used_keys_once_and_does_not_read_them() {
    let mut harness = Harness::new();
    cache_entry(&mut harness, "idle", PUBLIC);
    harness.advance_milliseconds(21_000);
    cache_entry(&mut harness, "recent", PUBLIC);
    cache_entry(&mut harness, "file", PUBLIC);
    harness.break_connection(SHARD);
    let _unlink = harness.start_change(create_unlink(SHARD));
    harness.advance_milliseconds(10);
    harness.expect_change(SHARD);
    cache_entry(&mut harness, "new", PUBLIC);

    let directory = get_parent().inode;
    let entry = LeaseTarget::Entry { directory, name: create_name("recent") };
    assert_eq!(harness.restore_requests, [[LeaseTarget::Directory(directory), entry]]);
    assert!(!is_cached(&harness, "recent"));
}

#[test]
fn merged_attributes_end_with_the_lease_of_any_stripe() {
    let shards = [1, SHARD].into_iter().map(ShardId).collect();
    let directory = DirectoryHandle { shards, ..create_directory(7, SHARD) };
    let grant_stripe = |harness: &mut Harness, shard, size| {
        let attributes = Attributes { size, ..create_attributes(Node::Directory(directory)) };
        let (is_modify_time_explicit, time_offsets) = Default::default();
        let header = StripeHeader { attributes, is_modify_time_explicit, version: 1, time_offsets };
        let grant = Grant::Stripe { header, base_version: 1, entries: Vec::new() };
        let update = harness.create_update(shard, vec![grant]);
        relay_update(harness, update);
    };
    type Event<'a> = &'a dyn Fn(&mut Harness);
    let events: [(Event, _); 6] = [
        (&|harness| harness.skip_time(Duration::from_millis(499)), Some(3)),
        (&|harness| harness.skip_time(Duration::from_millis(500)), None),
        (&|harness| grant_stripe(harness, SHARD, 5), Some(7)),
        (&|harness| send_revocation(harness, LeaseKey::Stripe(directory.inode)), None),
        (&|harness| harness.break_connection(SHARD), None),
        (
            &|harness| {
                let _change =
                    harness.start_change(Change::create_unlink(directory, create_name("a")));
                harness.expect_change(directory.get_entry_shard(&create_name("a")).0);
                assert_eq!(harness.client.peek_cached_attributes(directory), None);
            },
            None,
        ),
    ];
    for (index, (apply_event, expected_size)) in events.into_iter().enumerate() {
        let mut harness = Harness::new();
        harness.client.attach_stripes(directory);
        harness.run_driver();
        grant_stripe(&mut harness, SHARD, 1);
        harness.skip_time(Duration::from_millis(500));
        grant_stripe(&mut harness, 1, 2);
        let find_size =
            |harness: &Harness| Some(harness.client.peek_cached_attributes(directory)?.size);
        assert_eq!(find_size(&harness), Some(3));
        apply_event(&mut harness);
        assert_eq!(find_size(&harness), expected_size, "event {index}");
    }
}
