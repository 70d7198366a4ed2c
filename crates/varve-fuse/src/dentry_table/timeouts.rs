//! Which dentries have an [`EntryTimeout`], and at which positions the kernel may use them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use varve_proto::Name;

use super::{DentryIndex, DentryState, DentryTable, get_index};
use crate::entry_timeout::EntryTimeout;
use crate::inode_table::DentryKey;

/// A directory gets timeouts from this many lookups on, each within the interval of the one before.
const MIN_LOOKUP_COUNT: u8 = 3;
const MAX_LOOKUP_INTERVAL: Duration = Duration::from_millis(50);
/// `tar` and `cp` change a new directory's mode when they have filled it, and would then wait.
const NEW_DIRECTORY_DELAY: Duration = Duration::from_secs(1);
/// Each permission check verifies all cached entries of its directory, and all its ancestors.
const MAX_POSITION_COUNT: usize = 8;
const MAX_DEPTH: usize = 24;

#[derive(Default)]
pub(super) struct TimeoutState {
    lookup_count: u8,
    /// It is in the future for a new directory.
    lookup_time: Option<Instant>,
    timeout: Option<Arc<EntryTimeout>>,
    /// The dentry has moved during that timeout, which its earlier positions therefore wait for.
    has_moved: bool,
    /// The kernel has sent a request for the directory, so it has accepted a reply with its number.
    is_instantiated: bool,
    /// The positions at which it has had a timeout.
    cached_indexes: Vec<DentryIndex>,
}

/// A name in a directory, at which the kernel may use the dentry of `number` without a LOOKUP.
#[derive(Clone)]
pub(crate) struct CachedPosition {
    pub(crate) name: Name,
    pub(crate) number: INodeNo,
    pub(crate) timeout: Arc<EntryTimeout>,
    /// That of the reply to a local rename or removal, which ends the position.
    pub(crate) removal: Option<Arc<EntryTimeout>>,
}

impl CachedPosition {
    fn is_usable(&self) -> bool {
        self.timeout.is_running() && self.removal.as_ref().is_none_or(|it| it.is_running())
    }
}

impl PartialEq for CachedPosition {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.timeout, &other.timeout) && self.name == other.name
    }
}

impl DentryTable {
    pub(crate) fn record_creation(&mut self, number: INodeNo) {
        if let Some(dentry) = self.dentries.get_mut(&number) {
            dentry.timeouts.lookup_time = Some(Instant::now() + NEW_DIRECTORY_DELAY);
        }
    }

    /// Counts a lookup of `number`, and returns whether a timeout is worth its cost.
    pub(crate) fn count_revalidation(&mut self, number: INodeNo) -> bool {
        let Some(dentry) = self.dentries.get_mut(&number) else { return false };
        let (state, now) = (&mut dentry.timeouts, Instant::now());
        if state.lookup_time > Some(now) {
            return false;
        }
        let previous_time = state.lookup_time.replace(now);
        let is_recent = previous_time.is_some_and(|time| now < time + MAX_LOOKUP_INTERVAL);
        state.lookup_count = if is_recent { state.lookup_count.saturating_add(1) } else { 1 };
        let (is_frequent, parent) = (state.lookup_count >= MIN_LOOKUP_COUNT, dentry.key.parent);
        is_frequent
            && self.list_cached_positions(parent).is_none_or(|positions| {
                positions.len() < MAX_POSITION_COUNT
                    || positions.iter().any(|it| it.number == number)
            })
            && self.list_ancestors(number).nth(MAX_DEPTH).is_none()
    }

    /// Records that the reply to `thread_id` may give `number` a timeout at `key`, if it is attached there.
    pub(crate) fn start_timeout(
        &mut self,
        number: INodeNo,
        key: &DentryKey,
        thread_id: u32,
    ) -> Option<CachedPosition> {
        let dentry = self.dentries.get_mut(&number).filter(|it| {
            it.timeouts.is_instantiated
                && it.key == *key
                && it.state == DentryState::Attached
                && it.pending_threads.is_empty()
        })?;
        let state = &mut dentry.timeouts;
        let timeout = match state.timeout.clone().filter(|it| it.is_running()) {
            Some(timeout) => {
                (!state.has_moved && timeout.add_reply(thread_id)).then_some(timeout)?
            }
            None => EntryTimeout::new(thread_id),
        };
        (state.timeout, state.has_moved) = (Some(timeout.clone()), false);
        Some(self.add_position(number, timeout))
    }

    fn add_position(&mut self, number: INodeNo, timeout: Arc<EntryTimeout>) -> CachedPosition {
        let dentry = self.dentries.get_mut(&number).expect("the directory is cached");
        let index = get_index(&dentry.key);
        self.cached_numbers.insert(index, (number, Instant::now()));
        let indexes = &mut dentry.timeouts.cached_indexes;
        indexes.extend((!indexes.contains(&index)).then_some(index));
        let position =
            CachedPosition { name: dentry.key.name.clone(), number, timeout, removal: None };
        let positions = self.cached_positions.entry(dentry.key.parent).or_default();
        positions.retain(|it| *it != position);
        positions.push(position.clone());
        position
    }

    /// The kernel moves a dentry with its timeout. Call this when `number` has its new key.
    pub(super) fn move_timeout(&mut self, number: INodeNo) {
        if let Some(timeout) = self.find_timeout(number) {
            self.dentries.get_mut(&number).expect("it has a timeout").timeouts.has_moved = true;
            self.add_position(number, timeout);
        }
    }

    pub(crate) fn find_timeout(&self, number: INodeNo) -> Option<Arc<EntryTimeout>> {
        self.find_dentry(number)?.timeouts.timeout.clone().filter(|it| it.is_running())
    }

    pub(crate) fn has_had_timeout(&self, number: INodeNo) -> bool {
        self.find_dentry(number).is_some_and(|it| !it.timeouts.cached_indexes.is_empty())
    }

    /// Returns the directory that has last got a timeout at `key`, or moved there with one, and when.
    pub(crate) fn find_cached_number(&self, key: &DentryKey) -> Option<(INodeNo, Instant)> {
        self.cached_numbers.get(&get_index(key)).copied()
    }

    pub(super) fn forget_timeouts(&mut self, number: INodeNo, state: TimeoutState) {
        self.cached_positions.remove(&number);
        for index in state.cached_indexes {
            if self.cached_numbers.get(&index).is_some_and(|it| it.0 == number) {
                self.cached_numbers.remove(&index);
            }
        }
    }

    /// Notes a GETATTR of `number`, and returns its [`Self::list_cached_positions`].
    pub(crate) fn begin_guard(&mut self, number: INodeNo) -> Option<Vec<CachedPosition>> {
        if let Some(dentry) = self.dentries.get_mut(&number) {
            dentry.timeouts.is_instantiated = true;
        }
        self.list_cached_positions(number).map(<[_]>::to_vec)
    }

    /// Notes a reply to `thread_id` that removes the dentry at `key`, or moves it away. The result
    /// must be confirmed at that thread's next request.
    pub(crate) fn end_position(
        &mut self,
        key: &DentryKey,
        thread_id: u32,
    ) -> Option<Arc<EntryTimeout>> {
        let positions = self.cached_positions.get_mut(&key.parent)?;
        let mut removal = None;
        for position in
            positions.iter_mut().filter(|it| it.name == key.name && it.removal.is_none())
        {
            position.removal =
                Some(removal.get_or_insert_with(|| EntryTimeout::for_reply(thread_id)).clone());
        }
        removal
    }

    /// Returns the current state of `position` in `parent`, unless it has ended.
    pub(crate) fn find_position(
        &mut self,
        parent: INodeNo,
        position: &CachedPosition,
    ) -> Option<CachedPosition> {
        self.list_cached_positions(parent)?.iter().find(|it| *it == position).cloned()
    }

    /// Returns `None` if no entry of `parent` has ever had a timeout.
    fn list_cached_positions(&mut self, parent: INodeNo) -> Option<&[CachedPosition]> {
        let positions = self.cached_positions.get_mut(&parent)?;
        positions.retain(|it| it.is_usable() && self.dentries.contains_key(&it.number));
        Some(positions)
    }
}
