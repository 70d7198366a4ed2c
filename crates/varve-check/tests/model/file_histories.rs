//! The byte-level checker accepts what the coherence promise allows, and nothing else.

use varve_check::coherence::FileOperation::{self, *};
use varve_check::coherence::{FileCall, check_file_history};
use varve_proto::{LockClass, LockMode, LockRequest};

const LOCK: LockRequest = LockRequest {
    class: LockClass::Range,
    owner: 1,
    pid: 1,
    start: 0,
    end: 9,
    mode: Some(LockMode::Exclusive),
};
const UNLOCK: LockRequest = LockRequest { mode: None, ..LOCK };

fn create_write(offset: u64, data: &str) -> FileOperation {
    Write { offset, data: data.into() }
}

fn create_append(offset: u64, data: &str) -> FileOperation {
    Append { offset: Some(offset), data: data.into() }
}

fn create_read(data: &str) -> FileOperation {
    Read { offset: 0, length: 100, data: data.into() }
}

/// Call `index` is successful, and lasts from `10 * index` to `10 * index + 5`.
fn create_history(operations: &[(usize, FileOperation)]) -> Vec<FileCall> {
    let calls = operations.iter().cloned().zip(0..).map(|((node, operation), index)| FileCall {
        node,
        handle: 0,
        start_time: 10 * index,
        end_time: 10 * index + 5,
        operation,
        is_successful: true,
    });
    calls.collect()
}

fn find_violation(calls: &[FileCall]) -> Option<usize> {
    check_file_history(calls).err().map(|violation| violation.call_index)
}

#[test]
fn sequential_calls_have_one_valid_result() {
    let check_last_call = |operation| {
        find_violation(&create_history(&[
            (0, create_write(0, "aaaa")),
            (1, Truncate { size: 2 }),
            (0, create_write(3, "b")),
            (1, create_append(4, "c")),
            (2, operation),
        ]))
    };
    assert_eq!(check_last_call(create_read("aa\0bc")), None);
    assert_eq!(check_last_call(GetSize { size: 5 }), None);
    for data in ["aaabc", "aa\0b", "aa\0bc\0", "\0\0\0bc", ""] {
        assert_eq!(check_last_call(create_read(data)), Some(4), "{data:?}");
    }
    for size in [4, 6] {
        assert_eq!(check_last_call(GetSize { size }), Some(4));
        assert_eq!(check_last_call(create_append(size, "d")), Some(4));
    }
}

#[test]
fn concurrent_writes_may_mix_but_keep_their_order() {
    let check_reads = |first, second| {
        let mut calls = create_history(&[
            (0, create_write(0, "aa")),
            (1, create_write(0, "bb")),
            (0, create_read(first)),
            (1, create_read(second)),
        ]);
        calls[0].end_time = calls[1].end_time;
        find_violation(&calls)
    };
    for data in ["aa", "bb", "ab"] {
        assert_eq!(check_reads(data, data), None);
    }
    assert_eq!(check_reads("aa", "bb"), Some(3));
}

#[test]
fn concurrent_appends_must_be_disjoint() {
    for (offset, expected) in [(0, Some(1)), (2, None)] {
        let mut calls =
            create_history(&[(0, create_append(0, "aa")), (1, create_append(offset, "bb"))]);
        calls[0].end_time = calls[1].end_time;
        assert_eq!(find_violation(&calls), expected);
    }
}

#[test]
fn failed_write_may_be_applied_late_but_replaces_no_later_one() {
    let mut calls = create_history(&[
        (0, create_write(0, "a")),
        (1, create_write(0, "b")),
        (1, create_read("b")),
        (1, create_read("a")),
    ]);
    assert_eq!(find_violation(&calls), Some(3));
    calls[0].is_successful = false;
    assert_eq!(find_violation(&calls), Some(3));
    calls[0].end_time = calls[1].start_time;
    assert_eq!(find_violation(&calls), None);
}

#[test]
fn only_unsynced_writes_of_an_unresponsive_node_may_be_lost() {
    let check_calls = |operations: &[_]| {
        find_violation(&create_history(&[&[(0, create_write(0, "a"))], operations].concat()))
    };
    assert_eq!(check_calls(&[(0, UnresponsivePeriod), (1, create_read(""))]), None);
    assert_eq!(check_calls(&[(1, create_read("")), (0, UnresponsivePeriod)]), Some(1));
    assert_eq!(check_calls(&[(2, UnresponsivePeriod), (1, create_read(""))]), Some(2));
    assert_eq!(check_calls(&[(0, Sync), (0, UnresponsivePeriod), (1, create_read(""))]), Some(3));
    assert_eq!(check_calls(&[(0, UnresponsivePeriod), (0, Sync), (1, create_read(""))]), Some(3));
    assert_eq!(check_calls(&[(0, UnresponsivePeriod), (1, GetSize { size: 0 }), (0, Sync)]), None);
}

#[test]
fn failed_sync_does_not_permit_the_loss_of_a_write() {
    let mut calls = create_history(&[(0, create_write(0, "a")), (0, Sync), (1, create_read(""))]);
    calls[1].is_successful = false;
    assert_eq!(find_violation(&calls), Some(2));
}

#[test]
fn locks_exclude_each_other_and_conflicts_need_a_holder() {
    let check_calls = |operations: &[_]| {
        find_violation(&create_history(&[&[(0, SetLock(LOCK))], operations].concat()))
    };
    assert_eq!(
        check_calls(&[(1, LockConflict(LOCK)), (0, SetLock(UNLOCK)), (1, SetLock(LOCK))]),
        None
    );
    assert_eq!(check_calls(&[(1, SetLock(LockRequest { start: 10, end: 19, ..LOCK }))]), None);
    assert_eq!(check_calls(&[(1, SetLock(LockRequest { start: 9, end: 19, ..LOCK }))]), Some(1));
    assert_eq!(check_calls(&[(0, SetLock(UNLOCK)), (1, LockConflict(LOCK))]), Some(2));
}

#[test]
fn write_in_flight_is_fenced_when_its_lock_is_taken() {
    for (data, expected) in [("b", None), ("a", Some(6))] {
        let mut calls = create_history(&[
            (0, SetLock(LOCK)),
            (0, create_write(0, "a")),
            (0, UnresponsivePeriod),
            (1, SetLock(LOCK)),
            (1, create_write(0, "b")),
            (1, Sync),
            (1, create_read(data)),
        ]);
        calls[1].is_successful = false;
        assert_eq!(find_violation(&calls), expected);
    }
}

#[test]
fn sync_must_not_confirm_a_write_after_an_eviction() {
    let calls = create_history(&[
        (0, SetLock(LOCK)),
        (0, UnresponsivePeriod),
        (1, SetLock(LOCK)),
        (0, create_write(0, "a")),
        (0, Sync),
    ]);
    assert_eq!(find_violation(&calls), Some(3));
}

#[test]
fn punch_zeroes_its_range_and_keeps_the_size() {
    let check_read = |data| {
        let punch = Punch { range: 2..8 };
        find_violation(&create_history(&[
            (0, create_write(0, "aaaa")),
            (1, punch),
            (2, create_read(data)),
        ]))
    };
    assert_eq!(check_read("aa\0\0"), None);
    for data in ["aaaa", "a\0\0\0", "aa", "aa\0\0\0\0\0\0"] {
        assert_eq!(check_read(data), Some(2), "{data:?}");
    }
}
