//! Per-key locks. A caller takes all its keys on a shard or none, so it never waits while it
//! holds one of them. Waiters are not granted anything: they are woken, oldest first, to try again.
//! A release wakes all *waiters*, but those in a key's *queue* only until one of them locks the key
//! exclusively, so its cost does not grow with the queue.

use std::collections::VecDeque;
use std::mem::discriminant;

use smallvec::SmallVec;
use varve_proto::{MonotonicTime, Timestamp, TransactionId};

use crate::{PrefetchStage, SlabMap};

/// A hash of what is locked. A collision only causes a needless wait.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct LockKey(pub u64);

/// The caller's name for a waiting task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WaiterId(pub u64);

#[derive(Debug, Clone, Copy)]
pub struct Waiter {
    pub id: WaiterId,
    /// As in [`LockHolder`].
    pub priority: Timestamp,
    /// Whether it joins the key's queue.
    pub is_queued: bool,
}

/// Of two modes that one transaction needs on a key, the greater one serves for both.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockMode {
    /// Checked but never held. Conflicts with `Exclusive` only.
    Read,
    /// For changes that commute with each other.
    Commute,
    /// For changes of a counter, which commute while it cannot reach a bound. Unlike `Commute`, it
    /// excludes readers. A locked key admits it if it then has at most `max_holder_count` holders.
    Escrow {
        max_holder_count: u32,
    },
    /// Keeps all changes out, for a reader of several shards.
    Shared,
    Exclusive,
}

/// The keys that one operation needs on one shard.
#[derive(Debug, Clone, Default)]
pub struct LockSet(SmallVec<[(LockKey, LockMode); 6]>);

impl LockSet {
    #[inline]
    pub fn insert(&mut self, key: LockKey, mode: LockMode) {
        match self.0.iter_mut().find(|(known_key, _)| *known_key == key) {
            Some((_, known_mode)) => *known_mode = mode.max(*known_mode),
            None => self.0.push((key, mode)),
        }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (LockKey, LockMode)> {
        self.0.iter().copied()
    }

    #[inline]
    fn iterate_held(&self) -> impl Iterator<Item = (LockKey, LockMode)> {
        self.iter().filter(|&(_, mode)| mode != LockMode::Read)
    }
}

impl<const N: usize> From<[(LockKey, LockMode); N]> for LockSet {
    #[inline]
    fn from(locks: [(LockKey, LockMode); N]) -> Self {
        Self(SmallVec::from_slice(&locks))
    }
}

#[derive(Debug, Clone, Copy)]
pub struct LockHolder {
    pub id: TransactionId,
    /// The time of the operation's first attempt. Lower is older.
    pub priority: Timestamp,
    pub since: MonotonicTime,
}

/// Why a request cannot proceed.
#[derive(Debug, Clone, Copy)]
pub struct Conflict {
    pub key: LockKey,
    pub requested_mode: LockMode,
    pub held_mode: LockMode,
    /// The holder that has held the key longest.
    pub first_holder: LockHolder,
    /// If only a reservation is in the way, its end.
    pub reserved_until: Option<MonotonicTime>,
}

struct Lock {
    mode: LockMode,
    first_holder: LockHolder,
    /// Separate, so that an uncontended lock fits in one cache line.
    contention: Option<Box<Contention>>,
}

#[derive(Default)]
struct Contention {
    /// In the order of acquisition. A busy directory has thousands, which leave near the front.
    later_holders: VecDeque<LockHolder>,
    waiters: VecDeque<Waiter>,
    /// In the order of their IDs, like `waiters`.
    queue: VecDeque<Waiter>,
    /// Until then no holder is added, so that a waiter for another mode is not starved.
    reserved_until: MonotonicTime,
}

impl Lock {
    #[inline]
    fn conflicts_with(&self, requested_mode: LockMode) -> bool {
        match (self.mode, requested_mode) {
            (LockMode::Escrow { .. }, LockMode::Escrow { max_holder_count }) => {
                self.count_holders() >= max_holder_count as usize
            }
            (LockMode::Escrow { .. } | LockMode::Exclusive, _) => true,
            _ => requested_mode != LockMode::Read && requested_mode != self.mode,
        }
    }

    fn add_holder(&mut self, mode: LockMode, holder: LockHolder) {
        assert!(
            discriminant(&mode) == discriminant(&self.mode) && mode != LockMode::Exclusive,
            "transaction {} acquires {mode:?}, but transaction {} holds {:?}",
            holder.id,
            self.first_holder.id,
            self.mode
        );
        self.contention.get_or_insert_default().later_holders.push_back(holder);
    }

    /// Returns whether `id` was the only holder.
    #[inline]
    fn remove_holder(&mut self, id: TransactionId) -> bool {
        let Some(contention) = &mut self.contention else {
            assert_eq!(self.first_holder.id, id, "a lock is released by its holder");
            return true;
        };
        let later_holders = &mut contention.later_holders;
        if self.first_holder.id != id {
            let index = later_holders.iter().position(|holder| holder.id == id);
            later_holders.remove(index.expect("a lock is released by one of its holders"));
            return false;
        }
        let Some(next_holder) = later_holders.pop_front() else { return true };
        self.first_holder = next_holder;
        false
    }

    fn count_holders(&self) -> usize {
        1 + self.contention.as_ref().map_or(0, |contention| contention.later_holders.len())
    }
}

#[derive(Default)]
pub struct LockTable {
    locks: SlabMap<LockKey, Lock>,
    /// The queues of the keys that were released since `pop_queued_waiter` returned `None`.
    released_queues: Vec<(LockKey, VecDeque<Waiter>)>,
}

impl LockTable {
    pub fn get_locked_key_count(&self) -> usize {
        self.locks.len()
    }

    #[inline]
    pub fn prefetch_lock(&self, key: LockKey, stage: PrefetchStage) {
        self.locks.prefetch_key(&key, stage);
    }

    #[inline]
    pub fn find_conflict(&self, locks: &LockSet, now: MonotonicTime) -> Option<Conflict> {
        locks.iter().find_map(|(key, requested_mode)| {
            let lock = self.locks.get(&key)?;
            let is_held = lock.conflicts_with(requested_mode);
            let reserved_until =
                lock.contention.as_ref().map(|contention| contention.reserved_until);
            let is_reserved = requested_mode != LockMode::Read && Some(now) < reserved_until;
            (is_held || is_reserved).then(|| Conflict {
                key,
                requested_mode,
                held_mode: lock.mode,
                first_holder: lock.first_holder,
                reserved_until: reserved_until.filter(|_| !is_held),
            })
        })
    }

    /// Returns the holder that has held `key` longest.
    pub fn get_first_holder(&self, key: LockKey) -> Option<LockHolder> {
        self.locks.get(&key).map(|lock| lock.first_holder)
    }

    /// The wait-die test: returns whether `priority` is older than that of every holder of `key`.
    pub fn is_older_than_holders(&self, key: LockKey, priority: Timestamp) -> bool {
        let is_older = |holder: &LockHolder| priority < holder.priority;
        self.locks.get(&key).is_none_or(|lock| {
            is_older(&lock.first_holder)
                && lock
                    .contention
                    .iter()
                    .flat_map(|contention| &contention.later_holders)
                    .all(is_older)
        })
    }

    /// Takes `locks`, for which `find_conflict` has found no conflict.
    #[inline]
    pub fn acquire_locks(&mut self, locks: &LockSet, holder: LockHolder) {
        for (key, mode) in locks.iterate_held() {
            if let Some(lock) = self.locks.get_mut(&key) {
                lock.add_holder(mode, holder);
            } else {
                self.locks.insert_new(key, Lock { mode, first_holder: holder, contention: None });
            }
        }
    }

    /// Releases `locks`. Adds the waiters of each key that became free to `woken`, with the first of
    /// its queue. After those have run, the caller continues with [`Self::pop_queued_waiter`].
    #[inline]
    pub fn release_locks(
        &mut self,
        locks: &LockSet,
        id: TransactionId,
        woken: &mut VecDeque<WaiterId>,
    ) {
        for (key, _) in locks.iterate_held() {
            let Some(lock) = self.locks.get_mut(&key) else {
                panic!("transaction {id} releases {key:?}, which is not locked");
            };
            if lock.remove_holder(id)
                && let Some(Lock { contention: Some(contention), .. }) = self.locks.remove(&key)
            {
                self.wake_waiters(key, *contention, woken);
            }
        }
    }

    fn wake_waiters(
        &mut self,
        key: LockKey,
        contention: Contention,
        woken: &mut VecDeque<WaiterId>,
    ) {
        let Contention { mut waiters, mut queue, .. } = contention;
        if let Some(earlier_queue) = self.get_released_queue(key) {
            earlier_queue.append(&mut queue);
        } else if let Some(&first) = queue.front() {
            waiters.push_back(first);
            self.released_queues.push((key, queue));
        }
        // Otherwise younger changes could keep the key from a transaction that they wait for elsewhere.
        waiters.make_contiguous().sort_by_key(|waiter| waiter.priority);
        woken.extend(waiters.iter().map(|waiter| waiter.id));
    }

    fn get_released_queue(&mut self, key: LockKey) -> Option<&mut VecDeque<Waiter>> {
        self.released_queues.iter_mut().find(|(other, _)| *other == key).map(|(_, queue)| queue)
    }

    /// Returns the first of the queue of `key`, which has just been released.
    pub fn get_next_waiter(&mut self, key: LockKey) -> Option<WaiterId> {
        self.get_released_queue(key)?.front().map(|waiter| waiter.id)
    }

    /// Returns the next queued waiter for a released key that nobody has locked exclusively again.
    #[inline]
    pub fn pop_queued_waiter(&mut self) -> Option<WaiterId> {
        while let Some((key, queue)) = self.released_queues.last_mut() {
            match self.locks.get_mut(key) {
                Some(lock) if lock.mode == LockMode::Exclusive => {
                    let later_queue = &mut lock.contention.get_or_insert_default().queue;
                    queue.append(later_queue);
                    std::mem::swap(queue, later_queue);
                }
                _ if queue.is_empty() => {}
                _ => return queue.pop_front().map(|waiter| waiter.id),
            }
            self.released_queues.pop();
        }
        None
    }

    /// Adds `waiter` to the waiters or the queue of the locked `key`, and keeps new holders out
    /// until `reserved_until`.
    pub fn add_waiter(&mut self, key: LockKey, waiter: Waiter, reserved_until: MonotonicTime) {
        let lock = self.locks.get_mut(&key).expect("only a locked key has waiters");
        let contention = lock.contention.get_or_insert_default();
        if waiter.is_queued {
            contention.queue.push_back(waiter);
        } else {
            contention.waiters.push_back(waiter);
        }
        contention.reserved_until = contention.reserved_until.max(reserved_until);
    }

    /// Keeps new holders of the locked `key` out until `reserved_until`.
    pub fn reserve_key(&mut self, key: LockKey, reserved_until: MonotonicTime) {
        let lock = self.locks.get_mut(&key).expect("only a locked key is reserved");
        let contention = lock.contention.get_or_insert_default();
        contention.reserved_until = contention.reserved_until.max(reserved_until);
    }

    pub fn remove_waiter(&mut self, key: LockKey, waiter: WaiterId) {
        let remove_from = |queue: &mut VecDeque<Waiter>| {
            queue.binary_search_by_key(&waiter, |other| other.id).map(|index| queue.remove(index))
        };
        _ = self.get_released_queue(key).map(remove_from);
        if let Some(Lock { contention: Some(contention), .. }) = self.locks.get_mut(&key)
            && remove_from(&mut contention.queue).is_err()
        {
            _ = remove_from(&mut contention.waiters);
        }
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::ShardId;

    use super::*;

    const KEY: LockKey = LockKey(7);

    fn create_holder(sequence: u64) -> LockHolder {
        let id = TransactionId { coordinator: ShardId(0), sequence };
        LockHolder { id, priority: Timestamp(sequence as i64), since: MonotonicTime(0) }
    }

    fn create_waiter(id: u64, is_queued: bool) -> Waiter {
        Waiter { id: WaiterId(id), priority: Timestamp(id as i64), is_queued }
    }

    fn is_blocked(table: &LockTable, mode: LockMode, now: u64) -> bool {
        table.find_conflict(&[(KEY, mode)].into(), MonotonicTime(now)).is_some()
    }

    #[test]
    fn holders_keep_their_order_when_others_leave() {
        let (mut table, mut woken) = (LockTable::default(), VecDeque::new());
        let locks = LockSet::from([(KEY, LockMode::Commute)]);
        for sequence in [4, 3, 2, 1] {
            table.acquire_locks(&locks, create_holder(sequence));
        }
        assert!(!table.is_older_than_holders(KEY, Timestamp(1)));
        for (released, expected_first) in [(3, Some(4)), (4, Some(2)), (1, Some(2)), (2, None)] {
            table.release_locks(&locks, create_holder(released).id, &mut woken);
            assert_eq!(table.get_first_holder(KEY).map(|first| first.id.sequence), expected_first);
        }
    }

    #[test]
    fn commuting_holders_share_a_key_until_a_waiter_reserves_it() {
        let (mut table, mut woken) = (LockTable::default(), VecDeque::new());
        let locks = LockSet::from([(KEY, LockMode::Commute)]);
        table.acquire_locks(&locks, create_holder(1));
        assert!(!is_blocked(&table, LockMode::Commute, 0));
        table.acquire_locks(&locks, create_holder(2));
        assert!(
            is_blocked(&table, LockMode::Exclusive, 0) && is_blocked(&table, LockMode::Shared, 0)
        );

        table.add_waiter(KEY, create_waiter(9, false), MonotonicTime(10));
        assert!(is_blocked(&table, LockMode::Commute, 9));
        assert!(
            !is_blocked(&table, LockMode::Commute, 10) && !is_blocked(&table, LockMode::Read, 9)
        );

        table.release_locks(&locks, create_holder(1).id, &mut woken);
        assert!(woken.is_empty());
        table.release_locks(&locks, create_holder(2).id, &mut woken);
        assert_eq!(woken, [WaiterId(9)]);
        assert_eq!(table.get_locked_key_count(), 0);
    }

    #[test]
    fn queue_advances_until_the_key_is_locked_again() {
        let (mut table, mut woken) = (LockTable::default(), VecDeque::new());
        let locks = LockSet::from([(KEY, LockMode::Exclusive)]);
        table.acquire_locks(&locks, create_holder(1));
        for (id, is_queued) in [(1, false), (2, true), (3, true), (4, false), (5, true)] {
            table.add_waiter(KEY, create_waiter(id, is_queued), MonotonicTime(0));
        }
        table.release_locks(&locks, create_holder(1).id, &mut woken);
        assert_eq!(woken, [1, 2, 4].map(WaiterId));
        woken.drain(..).for_each(|waiter| table.remove_waiter(KEY, waiter));
        assert_eq!(table.pop_queued_waiter(), Some(WaiterId(3)));

        table.acquire_locks(&locks, create_holder(2));
        table.add_waiter(KEY, create_waiter(6, true), MonotonicTime(0));
        assert_eq!(table.pop_queued_waiter(), None);
        table.release_locks(&locks, create_holder(2).id, &mut woken);
        let queue = Vec::from_iter(std::iter::from_fn(|| table.pop_queued_waiter()));
        assert_eq!(queue, [5, 6].map(WaiterId));
    }

    #[test]
    fn escrow_admits_holders_up_to_the_requested_count_and_no_other_mode() {
        let mut table = LockTable::default();
        let create_mode = |max_holder_count| LockMode::Escrow { max_holder_count };
        assert!(!is_blocked(&table, create_mode(0), 0));
        for sequence in 1..=2 {
            assert!(!is_blocked(&table, create_mode(2), 0));
            table.acquire_locks(&[(KEY, create_mode(2))].into(), create_holder(sequence));
        }
        assert!(!is_blocked(&table, create_mode(3), 0));
        for mode in [
            create_mode(2),
            LockMode::Read,
            LockMode::Commute,
            LockMode::Shared,
            LockMode::Exclusive,
        ] {
            assert!(is_blocked(&table, mode, 0), "{mode:?}");
        }
    }
}
