//! Lets a check finish on a store with keys that cannot be read.

use std::collections::BTreeSet;
use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::{Mutex, MutexGuard};

use varve_host::scan_until_gap;
use varve_namespace::{ScanVisitor, StoreKey, StoreReader, insert_range};
use varve_proto::InodeId;

use crate::protocol::ScanResponse;

pub type KeyRange = Range<Vec<u8>>;

/// The ranges of one store that scans have skipped.
pub(crate) struct Gaps {
    /// Disjoint, and in order.
    ranges: Mutex<Vec<KeyRange>>,
    /// A bad block fails each scan of its range, but only the point reads that need it. A scan visits
    /// these keys of a gap.
    readable_keys: BTreeSet<Vec<u8>>,
}

impl Gaps {
    pub(crate) fn new() -> Self {
        let readable_keys = [StoreKey::Stripe(InodeId::ROOT).encode()].into();
        Self { ranges: Mutex::default(), readable_keys }
    }

    pub(crate) fn list_ranges(&self) -> Vec<KeyRange> {
        self.lock_ranges().clone()
    }

    fn lock_ranges(&self) -> MutexGuard<'_, Vec<KeyRange>> {
        self.ranges.lock().expect("a scanner ends with its panic")
    }

    pub(crate) fn probe_keys(
        &mut self,
        store: &dyn StoreReader,
        keys: Vec<Vec<u8>>,
    ) -> ScanResponse {
        let (mut unreadable_keys, mut has_new_keys) = (Vec::new(), false);
        for key in keys {
            match store.get_value(&key) {
                Ok(Some(_)) if self.lock_ranges().iter().any(|it| it.contains(&key)) => {
                    has_new_keys |= self.readable_keys.insert(key)
                }
                Ok(_) => {}
                Err(_) => unreadable_keys.push(key),
            }
        }
        ScanResponse::Probed { unreadable_keys, has_new_keys }
    }
}

/// Shows the keys that cannot be read as absent.
pub(crate) struct GapReader<'a> {
    pub(crate) store: &'a dyn StoreReader,
    pub(crate) gaps: &'a Gaps,
}

impl StoreReader for GapReader<'_> {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.store.get_value(key).unwrap_or_default())
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        let mut start = start.to_vec();
        while let Err(gap) = scan_until_gap(self.store, &start, end, visit) {
            start = gap.keys.end.into();
            let keys = gap.keys.start.into()..start.clone();
            insert_range(&mut self.gaps.lock_ranges(), keys.clone());
            for key in self.gaps.readable_keys.range(keys) {
                if self.get_value(key)?.is_some_and(|value| visit(key, &value).is_break()) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// Returns whether `store` can read a key in one of `ranges`.
pub fn has_readable_key(store: &dyn StoreReader, ranges: &[KeyRange]) -> io::Result<bool> {
    let reader = GapReader { store, gaps: &Gaps::new() };
    let mut is_found = false;
    for Range { start, end } in ranges {
        is_found |= reader.get_value(start)?.is_some();
        reader.scan_range(start, end, &mut |_, _| {
            is_found = true;
            ControlFlow::Break(())
        })?;
    }
    Ok(is_found)
}
