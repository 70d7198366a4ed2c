//! Each check accepts a correct record, and rejects it after one change.

use std::time::Duration;

use varve_audit::checker::check_record;
use varve_audit::record::*;

const ROOT: u64 = 1;
const A: Location = Location { directory: ROOT, name: 'a' };
const B: Location = Location { directory: ROOT, name: 'b' };
const FILE: Target = Target { inode: 10, is_directory: false };
const ENOENT: Reply = Reply::Errno(libc::ENOENT);

fn list_violations(history: History) -> Vec<String> {
    let lines = [history, History::End].map(|it| serde_json::to_string(&it).unwrap()).join("\n");
    check_record(lines.as_bytes(), Duration::from_nanos(100)).unwrap().violations
}

/// Each doctor comes with text that its violation must contain.
type Doctor<'a, T> = (&'a str, fn(&mut T));

#[track_caller]
fn assert_doctors_are_caught<T: Clone>(correct: T, wrap: fn(T) -> History, doctors: &[Doctor<T>]) {
    assert_eq!(list_violations(wrap(correct.clone())), [""; 0]);
    for (index, (expected_text, doctor)) in doctors.iter().enumerate() {
        let mut doctored = correct.clone();
        doctor(&mut doctored);
        let violations = list_violations(wrap(doctored));
        let is_caught = violations.iter().any(|it| it.contains(expected_text));
        assert!(is_caught, "doctor {index}: expected {expected_text:?} in {violations:?}");
    }
}

fn create_interval(start: u64) -> Interval {
    Interval { start, end: start + 5 }
}

fn create_attempt(start: u64, reply: Reply) -> Attempt {
    Attempt { interval: create_interval(start), reply }
}

/// Call `i` starts at time `10 * i`.
fn create_sequence(calls: impl IntoIterator<Item = (Call, Reply)>) -> Vec<Operation> {
    let create_operation = |(index, (call, reply)): (u64, _)| {
        let attempts = vec![create_attempt(10 * index, reply)];
        Operation { is_system_call: false, call, attempts, acknowledgement: None }
    };
    (0..).zip(calls).map(create_operation).collect()
}

fn wrap_operations(operations: Vec<Operation>) -> History {
    History::Namespace(NamespaceHistory {
        root_inodes: vec![ROOT],
        operations,
        sole_names: [].into(),
    })
}

fn create_attributes(link_count: u64) -> Reply {
    Reply::Attributes { target: FILE, mode: INITIAL_MODE, link_count, size: 0 }
}

fn create_rename(source: Location, target: Location) -> Call {
    Call::Rename { source, target, no_replace: false }
}

#[test]
fn move_that_keeps_the_change_time_is_rejected() {
    let correct = [(1, A), (2, B)].map(|(change_time, location)| SoleName {
        inode: FILE.inode,
        change_time,
        location,
    });
    let wrap_names = |names: [SoleName; 2]| {
        let (root_inodes, operations) = (vec![ROOT], Vec::new());
        History::Namespace(NamespaceHistory { root_inodes, operations, sole_names: names.into() })
    };
    assert_doctors_are_caught(correct, wrap_names, &[("change time", |it| it[1].change_time = 1)]);
}

#[test]
fn wrong_links_from_an_entry_are_rejected() {
    let link = Call::LinkEntry { source: A, target: B };
    let correct = create_sequence([
        (link, ENOENT),
        (Call::Create(A), Reply::OutcomeUnknown),
        (link, Reply::Done),
        (Call::List(ROOT), Reply::Entries(vec![('a', FILE), ('b', FILE)])),
        (Call::Stat(B), create_attributes(2)),
        (link, Reply::Errno(libc::EEXIST)),
        (link, Reply::Found(FILE)),
    ]);
    const OTHER_FILE: Target = Target { inode: 11, ..FILE };
    let doctors: &[Doctor<Vec<Operation>>] = &[
        ("not linearizable", |it| it[0].attempts[0].reply = Reply::Done),
        ("not linearizable", |it| it[2].attempts[0].reply = Reply::Found(FILE)),
        ("not linearizable", |it| {
            it[3].attempts[0].reply = Reply::Entries(vec![('a', FILE), ('b', OTHER_FILE)]);
            it.truncate(4);
        }),
        ("not linearizable", |it| {
            it[1].call = Call::Mkdir(A);
            it.truncate(3);
        }),
        ("not linearizable", |it| it[4].attempts[0].reply = create_attributes(1)),
        ("not linearizable", |it| it[5].attempts[0].reply = ENOENT),
        ("not linearizable", |it| it[6].attempts[0].reply = Reply::Found(OTHER_FILE)),
    ];
    assert_doctors_are_caught(correct, wrap_operations, doctors);
}

#[test]
fn lost_and_partial_changes_are_rejected() {
    let correct = create_sequence([
        (Call::Create(A), Reply::Created(FILE.inode)),
        (create_rename(A, B), Reply::Done),
        (Call::List(ROOT), Reply::Entries(vec![('b', FILE)])),
        (Call::Stat(B), create_attributes(1)),
        (Call::Unlink(B), Reply::Done),
        (Call::GetAttributes(FILE.inode), ENOENT),
        (Call::Create(A), Reply::Created(11)),
    ]);
    let doctors: &[Doctor<Vec<Operation>>] = &[
        ("not linearizable", |it| it[2].attempts[0].reply = Reply::Entries(vec![('a', FILE)])),
        ("not linearizable", |it| it[2].attempts[0].reply = Reply::Entries(vec![])),
        ("not linearizable", |it| {
            it[2].attempts[0].reply = Reply::Entries(vec![('a', FILE), ('b', FILE)]);
        }),
        ("not linearizable", |it| it[3].attempts[0].reply = ENOENT),
        ("not linearizable", |it| it[3].attempts[0].reply = create_attributes(2)),
        ("not linearizable", |it| it[5].attempts[0].reply = create_attributes(1)),
        ("not linearizable", |it| it[1].attempts[0].reply = Reply::NotApplied),
        ("not linearizable", |it| it.push(it[1].clone())),
        ("created twice", |it| it[6].attempts[0].reply = Reply::Created(FILE.inode)),
        ("no concurrent change", |it| {
            it[3].is_system_call = true;
            it[3].attempts[0].reply = Reply::Errno(libc::ESTALE);
        }),
    ];
    assert_doctors_are_caught(correct, wrap_operations, doctors);
}

#[test]
fn unknown_outcome_takes_effect_at_most_once() {
    let correct = create_sequence([
        (Call::Create(A), Reply::OutcomeUnknown),
        (Call::Lookup(A), ENOENT),
        (Call::Lookup(A), Reply::Found(FILE)),
        (Call::Stat(A), create_attributes(1)),
        (Call::Unlink(A), Reply::Done),
        (Call::Lookup(A), ENOENT),
    ]);
    let doctors: &[Doctor<Vec<Operation>>] = &[
        ("not linearizable", |it| it[3].attempts[0].reply = ENOENT),
        ("not linearizable", |it| it[5].attempts[0].reply = Reply::Found(FILE)),
    ];
    assert_doctors_are_caught(correct, wrap_operations, doctors);
}

#[test]
fn concurrent_renames_that_close_a_cycle_are_rejected() {
    let mut correct = create_sequence([
        (Call::Mkdir(A), Reply::Created(20)),
        (Call::Mkdir(B), Reply::Created(21)),
        (create_rename(A, Location { directory: 21, name: 'a' }), Reply::Errno(libc::EINVAL)),
        (create_rename(B, Location { directory: 20, name: 'b' }), Reply::Done),
    ]);
    correct[2].attempts[0].interval.end = 40;
    let doctors: &[Doctor<Vec<Operation>>] = &[
        ("not linearizable", |it| it[2].attempts[0].reply = Reply::Done),
        ("not linearizable", |it| it[2].attempts[0].interval.end = 25),
    ];
    assert_doctors_are_caught(correct, wrap_operations, doctors);
}

#[test]
fn second_execution_of_a_request_is_rejected() {
    let mut correct = create_sequence([(Call::Create(A), Reply::OutcomeUnknown)]);
    let replies = [(10, Reply::Created(10)), (20, Reply::Created(10)), (40, Reply::Expired)];
    correct[0].attempts.extend(replies.map(|(start, reply)| create_attempt(start, reply)));
    correct[0].acknowledgement = Some(create_interval(30));
    let doctors: &[Doctor<Vec<Operation>>] = &[
        ("different results", |it| it[0].attempts[2].reply = Reply::Errno(libc::EEXIST)),
        ("expired before", |it| it[0].attempts[2].reply = Reply::Expired),
        ("answered again", |it| it[0].attempts[3].reply = Reply::Created(10)),
        ("was rejected", |it| it[0].attempts[0].reply = Reply::Rejected("altered".into())),
    ];
    assert_doctors_are_caught(correct, wrap_operations, doctors);
}

#[test]
fn listing_of_two_instants_is_rejected() {
    let correct = ListingHistory {
        renames: vec![vec![create_interval(10)], vec![create_interval(20)]],
        listings: vec![(Interval { start: 0, end: 30 }, vec![(1, 0), (0, 1)])],
    };
    let doctors: &[Doctor<ListingHistory>] = &[
        ("no single instant", |it| it.listings[0].1 = vec![(0, 0), (1, 1)]),
        ("no single instant", |it| it.listings[0].0.start = 26),
        ("omits or repeats", |it| it.listings[0].1.push((0, 0))),
        ("omits or repeats", |it| it.listings[0].1.truncate(1)),
        ("never renamed", |it| it.listings[0].1[0].1 = 2),
    ];
    assert_doctors_are_caught(correct, History::Listing, doctors);
}

fn create_extent(write_id: u32, first_index: u32, cell_count: u32) -> Extent {
    Extent { write_id, first_index, cell_count }
}

/// Two confirmed writes and a failed one, of 4 cells each, and then a read.
fn create_shared_file(extents: &[Extent]) -> SharedFileHistory {
    let create_write = |write_id: u32| {
        let interval = create_interval(10 * u64::from(write_id));
        FileWrite { interval, write_id, cell_count: 4, is_confirmed: write_id < 3 }
    };
    let read = FileRead { interval: create_interval(40), extents: extents.to_vec() };
    SharedFileHistory { writes: (1..=3).map(create_write).collect(), reads: vec![read] }
}

#[test]
fn stale_and_misplaced_cells_are_rejected() {
    let correct = create_shared_file(&[create_extent(3, 0, 1), create_extent(2, 1, 3)]);
    let doctors: &[Doctor<SharedFileHistory>] = &[
        ("lacks cells", |it| it.reads[0].extents[1].write_id = 1),
        ("lacks cells", |it| it.reads[0].extents[1].cell_count = 2),
        ("nobody wrote", |it| it.reads[0].extents[1].write_id = 4),
        ("is at offset", |it| it.reads[0].extents[1].first_index = 0),
    ];
    assert_doctors_are_caught(correct, History::Regions, doctors);
}

#[test]
fn lost_repeated_and_reordered_appends_are_rejected() {
    let correct = create_shared_file(&[1, 2, 0].map(|write_id| create_extent(write_id, 0, 4)));
    let doctors: &[Doctor<SharedFileHistory>] = &[
        ("lacks the confirmed", |it| it.reads[0].extents[1].cell_count = 3),
        ("two ranges", |it| it.reads[0].extents[2].write_id = 2),
        ("follows a later", |it| it.reads[0].extents.swap(0, 1)),
        ("explains the holes", |it| {
            it.writes[2].is_confirmed = true;
            it.writes[2].interval.end = 50;
        }),
        ("explains the holes", |it| it.reads[0].extents[2].cell_count = 8),
    ];
    assert_doctors_are_caught(correct, History::Appends, doctors);
}

#[test]
fn truncated_cells_that_return_are_rejected() {
    let correct = EditHistory {
        edits: vec![
            Edit::Write { write_id: 1, offset: 0, cell_count: 8 },
            Edit::Truncate { size: 2 },
            Edit::Truncate { size: 6 },
            Edit::Write { write_id: 2, offset: 0, cell_count: 1 },
        ],
        confirmed_count: 3,
        reads: vec![(4, vec![create_extent(1, 0, 2), create_extent(0, 0, 4)])],
    };
    let doctors: &[Doctor<EditHistory>] = &[
        ("cell 2", |it| it.reads[0].1 = vec![create_extent(1, 0, 6)]),
        ("cell 6", |it| it.reads[0].1[1].cell_count = 5),
        ("cell 5", |it| it.reads[0].1[1].cell_count = 3),
        ("cell 0", |it| it.confirmed_count = 4),
    ];
    assert_doctors_are_caught(correct, History::Edits, doctors);
}

#[test]
fn punch_that_keeps_cells_or_changes_the_size_is_rejected() {
    let correct = EditHistory {
        edits: vec![
            Edit::Write { write_id: 1, offset: 0, cell_count: 8 },
            Edit::Punch { offset: 2, cell_count: 10 },
        ],
        confirmed_count: 2,
        reads: vec![(2, vec![create_extent(1, 0, 2), create_extent(0, 0, 6)])],
    };
    let doctors: &[Doctor<EditHistory>] = &[
        ("cell 2", |it| it.reads[0].1 = vec![create_extent(1, 0, 8)]),
        ("cell 0", |it| it.reads[0].1 = vec![create_extent(0, 0, 8)]),
        ("cell 8", |it| it.reads[0].1[1].cell_count = 10),
    ];
    assert_doctors_are_caught(correct, History::Edits, doctors);
}

#[test]
fn two_lock_holders_and_lost_updates_are_rejected() {
    let create_section = |write_id: u32| CriticalSection {
        interval: create_interval(10 * u64::from(write_id)),
        read_id: Some(write_id - 1),
        write_id,
        is_confirmed: true,
    };
    let doctors: &[Doctor<Vec<CriticalSection>>] = &[
        ("two holders", |it| it[0].interval.end = 21),
        ("none of the expected", |it| it[2].read_id = Some(1)),
    ];
    assert_doctors_are_caught((1..=3).map(create_section).collect(), History::Locks, doctors);
}

#[test]
fn slow_and_failed_isolated_calls_are_rejected() {
    let call =
        IsolatedCall { interval: create_interval(0), description: "stat".into(), error: None };
    let doctors: &[Doctor<Vec<IsolatedCall>>] = &[
        ("P5", |it| it[0].interval.end = 101),
        ("P5", |it| it[0].error = Some("not applied".into())),
    ];
    assert_doctors_are_caught(vec![call], History::Isolation, doctors);
}

#[test]
fn incomplete_record_is_refused() {
    let error = check_record(&b"{\"Locks\":[]}\n"[..], Duration::ZERO).unwrap_err();
    assert!(error.to_string().contains("incomplete"), "{error}");
}

#[test]
fn stale_parent_and_dead_directory_of_a_mount_are_rejected() {
    const OUTER: Target = Target { inode: 20, is_directory: true };
    const INNER: u64 = 21;
    let mut correct = create_sequence([
        (Call::Mkdir(A), Reply::Created(OUTER.inode)),
        (Call::Mkdir(B), Reply::Created(INNER)),
        (create_rename(B, Location { directory: OUTER.inode, ..B }), Reply::Done),
        (Call::FindParent(INNER), Reply::Found(OUTER)),
        (Call::Rmdir(Location { directory: OUTER.inode, ..B }), Reply::Done),
        (Call::List(INNER), Reply::Entries(vec![])),
    ]);
    correct.iter_mut().for_each(|operation| operation.is_system_call = true);
    let doctors: &[Doctor<Vec<Operation>>] = &[
        ("not linearizable", |it| {
            it[3].attempts[0].reply = Reply::Found(Target { inode: ROOT, ..OUTER })
        }),
        ("not linearizable", |it| it[5].call = Call::List(ROOT)),
    ];
    assert_doctors_are_caught(correct, wrap_operations, doctors);
}

#[test]
fn failed_call_under_single_faults_is_rejected() {
    let doctors: &[Doctor<Vec<String>>] = &[("P7", |it| it.push("EIO".into()))];
    assert_doctors_are_caught(Vec::new(), History::FailedCalls, doctors);
}

#[test]
fn quota_counters_that_differ_from_the_files_are_rejected() {
    let usage = Usage { bytes: 8000, inode_count: 3 };
    let correct = QuotaHistory { refusal_count: 1, walked_usage: usage, reported_usage: usage };
    let doctors: &[Doctor<QuotaHistory>] = &[
        ("quota", |it| it.reported_usage.bytes += 1),
        ("quota", |it| it.reported_usage.inode_count -= 1),
    ];
    assert_doctors_are_caught(correct, History::Quota, doctors);
}
