//! Identifiers and counters of the data path. Each is encoded and printed as its integer.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Debug::fmt(&self.0, formatter)
            }
        }
    };
}

define_identifier! {
    /// The index of a data server in the cluster file.
    DataServerId(u16)
}

define_identifier! {
    /// A file's fencing token. A data server that has applied an epoch refuses earlier ones.
    DataEpoch(u64)
}

define_identifier! {
    /// Counts the changes of a file's epoch, sharing and barrier.
    FileGeneration(u64)
}

impl DataServerId {
    pub const fn to_index(self) -> usize {
        self.0 as usize
    }
}

impl DataEpoch {
    /// The distance between epochs. Each reduction of the file's size adds 1, so an object's epoch
    /// shows whether a discarded history has had one.
    pub const STEP: u64 = 1 << 12;

    /// Returns an epoch above all that a file can have reached before `time`.
    pub fn from_time(time: crate::Timestamp) -> Self {
        Self(time.0.max(0) as u64)
    }

    #[must_use]
    pub const fn get_next(self) -> Self {
        Self(self.0 + Self::STEP)
    }

    /// Returns the first epoch from `minimum` on that `self` reaches without a size reduction.
    #[must_use]
    pub const fn advance_to(self, minimum: Self) -> Self {
        Self(self.0 + minimum.0.saturating_sub(self.0).next_multiple_of(Self::STEP))
    }
}

impl FileGeneration {
    #[must_use]
    pub const fn get_next(self) -> Self {
        Self(self.0 + 1)
    }
}
