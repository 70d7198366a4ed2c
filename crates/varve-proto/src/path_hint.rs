//! The rest of a path, which a lookup carries so that one request brings the leases of the whole walk.

use serde::{Deserialize, Serialize};

use crate::Name;

/// Bound on the `names` of a [`PathHint`], and so on the shards that one lookup visits.
pub const MAX_HINT_NAME_COUNT: usize = 16;

/// What the client expects to read after a lookup that finds a directory. It selects grants, and never
/// changes a result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathHint {
    /// Each is in the directory that the name before it denotes.
    pub names: Vec<Name>,
    pub last_read: LastRead,
}

/// What the client reads of the last name of a [`PathHint`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LastRead {
    Entry,
    /// The entry, and a directory's permissions or another inode's attributes, as a mount does.
    Permissions,
    /// The entry and the inode's attributes.
    Attributes,
    /// The same, also for each directory before it, as a mount that cannot read kernel stacks does.
    AllAttributes,
}

impl PathHint {
    /// Returns the hint for `directory_names`, followed by the path's `last` name if the client reads that.
    pub fn from_names(directory_names: &[Name], last: Option<(Name, LastRead)>) -> Self {
        let (last_name, last_read) = last.unzip();
        Self {
            names: directory_names.iter().cloned().chain(last_name).collect(),
            last_read: last_read.unwrap_or(LastRead::Entry),
        }
    }
}
