//! Counts which variants a run has sent and which have succeeded, so that a test fails if its input
//! no longer passes the first checks.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::rc::Rc;

/// For each variant's name, the count of its successes.
#[derive(Clone, Default)]
pub(super) struct Outcomes(Rc<RefCell<BTreeMap<String, u64>>>);

impl Outcomes {
    /// Records that `variant` is sent. The returned function records whether it has succeeded.
    pub(super) fn start_request<T: Debug>(&self, variant: &T) -> impl FnOnce(bool) + use<T> {
        let name: String =
            format!("{variant:?}").chars().take_while(char::is_ascii_alphabetic).collect();
        let name = format!("{}::{name}", std::any::type_name::<T>().rsplit("::").next().unwrap());
        self.0.borrow_mut().entry(name.clone()).or_default();
        let counts = self.0.clone();
        move |is_success| *counts.borrow_mut().get_mut(&name).unwrap() += u64::from(is_success)
    }

    /// Panics unless `min_percent` of the sent variants have succeeded at least once.
    pub(super) fn check_successes(&self, min_percent: usize) {
        let counts = self.0.borrow();
        println!("successes: {counts:?}");
        let success_count = counts.values().filter(|count| **count > 0).count();
        assert!(success_count * 100 >= counts.len() * min_percent, "too few variants succeeded");
    }
}
