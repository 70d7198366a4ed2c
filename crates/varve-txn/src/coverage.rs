//! Coverage marks: counters on rare branches, which let a test prove that it reached them.

use std::cell::RefCell;
use std::collections::BTreeMap;

thread_local! {
    static MARKS: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
}

/// Counts one visit of the branch `name` on this thread.
#[cold]
pub fn record_mark(name: &'static str) {
    MARKS.with_borrow_mut(|marks| *marks.entry(name).or_default() += 1);
}

/// Returns and resets this thread's counts.
pub fn take_marks() -> BTreeMap<&'static str, u64> {
    MARKS.take()
}
