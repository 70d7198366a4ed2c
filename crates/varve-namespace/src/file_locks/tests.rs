use varve_proto::{ClientId, FileLock, InodeId, LockClass, LockMode, LockRequest};

use super::FileLockTable;

const INODE: InodeId = InodeId(1 << 20);

fn generate_request(random: &mut fastrand::Rng) -> LockRequest {
    let start = random.u64(..200);
    LockRequest {
        class: random.choice([LockClass::Flock, LockClass::Range]).unwrap(),
        owner: random.u64(..3),
        pid: random.u32(..2),
        start,
        end: match random.u32(..8) {
            0 => u64::MAX,
            bit_count => start + random.u64(..1 << bit_count),
        },
        mode: random.choice([None, Some(LockMode::Shared), Some(LockMode::Exclusive)]).unwrap(),
    }
}

fn sort_locks(locks: impl Iterator<Item = FileLock>) -> Vec<FileLock> {
    let mut locks: Vec<_> = locks.collect();
    locks.sort_by_key(|lock| (lock.get_owner(), lock.start));
    locks
}

#[test]
fn table_finds_the_same_conflicts_as_a_scan_of_all_locks() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut table = FileLockTable::default();
    let mut all_locks: Vec<FileLock> = Vec::new();
    let mut conflict_count = 0;
    for _ in 0..20_000 {
        let holder = ClientId(random.u64(..3));
        let request = generate_request(&mut random);
        let expected = sort_locks(
            all_locks.iter().copied().filter(|lock| lock.is_conflicting(holder, &request)),
        );
        assert_eq!(sort_locks(table.iterate_conflicts(INODE, holder, request)), expected);
        if expected.is_empty() {
            all_locks = request.apply_to_locks(holder, &all_locks).unwrap();
            let locks = table.compute_locks(INODE, holder, &request).unwrap();
            table.replace_locks(INODE, request.get_owner(holder), locks, Default::default());
        } else {
            conflict_count += 1;
        }
    }
    assert!((2_000..12_000).contains(&conflict_count), "{conflict_count} conflicts");
}
