//! Key ranges of a store that cannot be read: behind a bad block, or because a copy lacks them.
//!
//! Copies merge only at one checkpoint. Keys are therefore lost if they are damaged on every replica
//! that can reach it. A replica cannot if it has missed more than the retained log, or if it must
//! replay records through its own bad block.
//!
//! - The calls that need such keys fail with `EIO`, never with `ENOENT`, and `varve fsck` lists
//!   them. Sessions and file locks among them count as expired, and stay so if they become readable
//!   again.
//! - After a start that could not read its file locks, a shard refuses new locks with `EIO` for one
//!   open lease term, and then on each file that another client has kept open since.
//! - If a replay needs a corrupt key, the replica writes a checkpoint without that key, and records it
//!   as a lost range. Each replica does so by itself, so one that can read the key keeps it.
//! - A new replica is copied without them, and records their range. If a server is unreachable and may
//!   have them, the copy first waits up to 10 minutes for it.
//! - While all members are damaged and a replica is absent, up to 8 MiB of the retained log also stay
//!   on disk, and survive a restart.
//! - A store that such a copy replaces stays on its disk. If the original becomes readable again,
//!   restart its server, and the other replicas copy the keys from it.

use std::cell::RefCell;
use std::io;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_core::{ScanVisitor, StoreReader};
use varve_proto::codec::decode_value;

/// Holds the store's [`LostRanges`], if it has any. It is above every key of the shard.
pub(crate) const LOST_RANGES_KEY: &[u8] = &[0xfe];
const PREFIX_BYTES: usize = size_of::<u128>();

/// The key ranges that no source could read when a store was copied, or its log was replayed, in order.
///
/// A key that is present in such a range was written later, and is valid. The absence of a key
/// proves nothing, so the driver passes every read through these methods.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRanges(Vec<Range<Bytes>>);

impl LostRanges {
    /// `raw_store` shows the stored keys without these checks.
    pub fn read_from_store(raw_store: &dyn StoreReader) -> io::Result<Self> {
        let Some(bytes) = raw_store.get_value(LOST_RANGES_KEY)? else { return Ok(Self::default()) };
        decode_value(&bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add_range(&mut self, range: Range<Bytes>) {
        varve_core::insert_range(&mut self.0, range);
    }

    /// Returns the first range that ends after `key`.
    pub(crate) fn find_next_range(&self, key: &[u8]) -> Option<&Range<Bytes>> {
        self.0.iter().find(|range| range.end > *key)
    }

    /// Fails if `key`, which the store lacks, may have been lost.
    pub fn check_absent_key(&self, key: &[u8]) -> io::Result<()> {
        match self.find_next_range(key) {
            Some(range) if range.start <= *key => Err(create_loss_error(range)),
            _ => Ok(()),
        }
    }

    /// Scans `raw_store`, and fails when the scan reaches a lost range.
    pub fn scan_range(
        &self,
        raw_store: &dyn StoreReader,
        start: &[u8],
        end: &[u8],
        visit: &mut ScanVisitor<'_>,
    ) -> io::Result<()> {
        let Some(range) = self.find_next_range(start).filter(|range| range.start < *end) else {
            return raw_store.scan_range(start, end, visit);
        };
        let mut flow = ControlFlow::Continue(());
        if range.start > *start {
            raw_store.scan_range(start, &range.start, &mut |key, value| {
                flow = visit(key, value);
                flow
            })?;
        }
        if flow.is_break() { Ok(()) } else { Err(create_loss_error(range)) }
    }
}

/// The error of a read in a lost range. Unlike other read errors, it shows no new damage.
#[derive(Debug, thiserror::Error)]
#[error(
    "the keys from \"{}\" to \"{}\" were damaged on every copy",
    .0.start.escape_ascii(), .0.end.escape_ascii()
)]
struct LostRangeError(Range<Bytes>);

fn create_loss_error(range: &Range<Bytes>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, LostRangeError(range.clone()))
}

/// Returns whether the `error` of a read shows damage, and not a known lost range.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    !error.get_ref().is_some_and(|cause| cause.is::<LostRangeError>())
}

/// Keys that a scan could not read. A bad block hides its range in all tables of the store.
pub struct Gap {
    pub keys: Range<Bytes>,
    pub cause: io::Error,
}

/// Scans `start..end`. After an error, every key below the returned gap has been visited.
pub fn scan_until_gap(
    store: &dyn StoreReader,
    start: &[u8],
    end: &[u8],
    visit: &mut ScanVisitor<'_>,
) -> Result<(), Gap> {
    if start >= end {
        return Ok(());
    }
    let mut next_key = start.to_vec();
    let result = store.scan_range(start, end, &mut |key, value| {
        key.clone_into(&mut next_key);
        next_key.push(0);
        visit(key, value)
    });
    let Some(cause) = result.err().filter(|_| *next_key < *end) else { return Ok(()) };
    let gap_end = find_gap_end(store, &next_key, end);
    // A scan fails as soon as it has passed a table's last key before the bad block. The keys up to
    // the block itself matter to another copy whose bad block is the previous one.
    let is_unreadable = |prefix| {
        let bound = create_key(prefix, end);
        bound > next_key
            && store.scan_range(&next_key, &bound, &mut |_, _| ControlFlow::Continue(())).is_err()
    };
    let bound = bisect_prefixes(get_prefix(&next_key), get_prefix(&gap_end), is_unreadable);
    let bound = create_key(bound.saturating_sub(1), end);
    let mut flow = ControlFlow::Continue(());
    if bound > next_key {
        let result = store.scan_range(&next_key.clone(), &bound, &mut |key, value| {
            next_key = [key, &[0]].concat();
            flow = visit(key, value);
            flow
        });
        if result.is_ok() {
            next_key = bound;
        }
    }
    // These keys differ only in trailing zeros, and so have one prefix.
    while flow.is_continue()
        && next_key.len() <= PREFIX_BYTES
        && *next_key < *end
        && let Ok(value) = store.get_value(&next_key)
    {
        flow = value.map_or(flow, |value| visit(&next_key, &value));
        next_key.push(0);
    }
    if flow.is_break() || *next_key == *end {
        return Ok(());
    }
    Err(Gap { keys: next_key.into()..gap_end.into(), cause })
}

/// Returns a key above `gap_start` at which a scan can begin, or `end`.
fn find_gap_end(store: &dyn StoreReader, gap_start: &[u8], end: &[u8]) -> Vec<u8> {
    let is_readable = |prefix| {
        let key = create_key(prefix, end);
        key == end || store.scan_range(&key, end, &mut |_, _| ControlFlow::Break(())).is_ok()
    };
    let mut unreadable = get_prefix(gap_start);
    let mut readable = unreadable + 1;
    while !is_readable(readable) {
        let step = (readable - unreadable).saturating_mul(2);
        (unreadable, readable) = (readable, readable.saturating_add(step));
    }
    create_key(bisect_prefixes(unreadable, readable, is_readable), end)
}

/// A store does not tell the range of a bad block, so its bounds are searched among the numbers
/// that the first bytes of a key can form.
fn get_prefix(key: &[u8]) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)))
}

/// Returns the least key with `prefix`, but at most `end`.
fn create_key(prefix: u128, end: &[u8]) -> Vec<u8> {
    let key = &prefix.to_be_bytes()[..PREFIX_BYTES - prefix.trailing_zeros() as usize / 8];
    key.min(end).to_vec()
}

/// Returns the least prefix above `low` for which `condition` holds, as it does for `high`.
fn bisect_prefixes(mut low: u128, mut high: u128, condition: impl Fn(u128) -> bool) -> u128 {
    while high - low > 1 {
        let middle = low.midpoint(high);
        if condition(middle) { high = middle } else { low = middle }
    }
    high
}

/// The unreadable ranges that a replay may skip.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SkippedGaps {
    None,
    /// Only those whose keys this store never shows again.
    LostRanges,
    All,
}

/// Scans as if unreadable ranges of the store were empty.
pub(crate) struct GapSkippingReader<'a> {
    pub(crate) store: &'a dyn StoreReader,
    pub(crate) skipped_gaps: SkippedGaps,
    pub(crate) skipped_ranges: RefCell<Vec<Range<Bytes>>>,
}

impl StoreReader for GapSkippingReader<'_> {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.store.get_value(key)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        if self.skipped_gaps == SkippedGaps::None {
            return self.store.scan_range(start, end, visit);
        }
        let mut start = Bytes::copy_from_slice(start);
        while let Err(gap) = scan_until_gap(self.store, &start, end, visit) {
            if self.skipped_gaps == SkippedGaps::LostRanges && is_damage(&gap.cause) {
                return Err(gap.cause);
            }
            start = gap.keys.end.clone();
            self.skipped_ranges.borrow_mut().push(gap.keys);
        }
        Ok(())
    }
}
