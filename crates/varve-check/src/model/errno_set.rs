//! Sets of errnos.

use std::fmt;

use varve_proto::Errno;

/// The errnos that apply to one call. Any of them is a correct result.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ErrnoSet(u128);

impl ErrnoSet {
    pub fn contains(self, errno: Errno) -> bool {
        self.0 & Self::from(errno).0 != 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Errno> {
        (0..128).map(Errno).filter(move |errno| self.contains(*errno))
    }

    pub(super) fn insert_if(&mut self, condition: bool, errno: Errno) {
        if condition {
            self.0 |= Self::from(errno).0;
        }
    }

    /// Returns `value`, or inserts `ENOENT` if there is none.
    pub(super) fn require_present<T>(&mut self, value: Option<T>) -> Option<T> {
        self.insert_if(value.is_none(), Errno::ENOENT);
        value
    }

    pub(super) fn into_result(self) -> Result<(), Self> {
        if self.is_empty() { Ok(()) } else { Err(self) }
    }
}

impl From<Errno> for ErrnoSet {
    fn from(errno: Errno) -> Self {
        Self(1u128.checked_shl(errno.0.into()).unwrap_or(0))
    }
}

impl fmt::Display for ErrnoSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.iter().map(|errno| format!("{errno:?}")).collect();
        formatter.write_str(&names.join(" or "))
    }
}

impl fmt::Debug for ErrnoSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
