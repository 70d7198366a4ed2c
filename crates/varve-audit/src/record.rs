//! The record: one JSON line per history. Histories share no file or name, so each is checked alone.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The inode of a file whose creator did not learn it.
pub const UNKNOWN_INODE: u64 = 0;
/// The mode of new files and directories, which no usual umask changes.
pub const INITIAL_MODE: u16 = 0o700;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum History {
    Namespace(NamespaceHistory),
    Listing(ListingHistory),
    Regions(SharedFileHistory),
    Appends(SharedFileHistory),
    Edits(EditHistory),
    Locks(Vec<CriticalSection>),
    Isolation(Vec<IsolatedCall>),
    Quota(QuotaHistory),
    /// How many reads of the namespace histories a library client answered from its cache.
    CachedReadCount(usize),
    /// The calls that failed, in a run whose faults may fail none.
    FailedCalls(Vec<String>),
    /// The last line of a complete record.
    End,
}

/// Nanoseconds on the recorder's monotonic clock.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Interval {
    pub start: u64,
    pub end: u64,
}

/// Concurrent calls on a few names, followed by a read of the whole tree after the load.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NamespaceHistory {
    /// Directories that are empty at first, and that no call moves or removes.
    pub root_inodes: Vec<u64>,
    pub operations: Vec<Operation>,
    pub sole_names: BTreeSet<SoleName>,
}

/// From a library's stat of the only name of an inode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SoleName {
    pub inode: u64,
    pub change_time: i64,
    pub location: Location,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Operation {
    pub is_system_call: bool,
    pub call: Call,
    /// Submissions under one request ID.
    pub attempts: Vec<Attempt>,
    /// The explicit acknowledgement of the request ID.
    pub acknowledgement: Option<Interval>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Attempt {
    pub interval: Interval,
    pub reply: Reply,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub directory: u64,
    pub name: char,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Target {
    pub inode: u64,
    pub is_directory: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    Create(Location),
    Mkdir(Location),
    Link {
        inode: u64,
        location: Location,
    },
    /// Links the file at `source`, or changes nothing and replies `Found` with the source.
    LinkEntry {
        source: Location,
        target: Location,
    },
    Unlink(Location),
    Rmdir(Location),
    Rename {
        source: Location,
        target: Location,
        no_replace: bool,
    },
    /// A `chmod`, or an access control list that implies the mode.
    Chmod {
        inode: u64,
        mode: u16,
    },
    Lookup(Location),
    Stat(Location),
    GetAttributes(u64),
    List(u64),
    /// Resolves `..` in a directory other than a root.
    FindParent(u64),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Created(u64),
    Found(Target),
    Attributes {
        target: Target,
        mode: u16,
        link_count: u64,
        size: u64,
    },
    Entries(Vec<(char, Target)>),
    /// The checker's view of a mount's empty listing: the C library takes `ENOENT` for its end.
    EmptyOrRemoved,
    Errno(i32),
    NotApplied,
    OutcomeUnknown,
    Expired,
    Rejected(String),
}

impl Reply {
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::NotApplied | Self::OutcomeUnknown | Self::Expired)
    }
}

/// A large striped directory whose files are renamed while others list it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ListingHistory {
    /// For each file, its renames. Rename `i` takes it from generation `i` to `i + 1`.
    pub renames: Vec<Vec<Interval>>,
    /// Each listing's (file index, generation) pairs.
    pub listings: Vec<(Interval, Vec<(usize, usize)>)>,
}

/// Consecutive 8-byte cells that one write produced. A cell holds its write's ID and its index in
/// that write. IDs are unique and increase with time; ID 0 is a hole.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub write_id: u32,
    pub first_index: u32,
    pub cell_count: u32,
}

/// A write from its open to its `fsync` or `close`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FileWrite {
    pub interval: Interval,
    pub write_id: u32,
    pub cell_count: u32,
    pub is_confirmed: bool,
}

/// A successful read, from its open on.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FileRead {
    pub interval: Interval,
    pub extents: Vec<Extent>,
}

/// Overwrites of one region of a shared file, or appends to one file.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SharedFileHistory {
    pub writes: Vec<FileWrite>,
    pub reads: Vec<FileRead>,
}

/// Offsets and sizes are in cells.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Edit {
    Write { write_id: u32, offset: u32, cell_count: u32 },
    Truncate { size: u32 },
    Punch { offset: u32, cell_count: u32 },
}

/// Writes, truncations and punches of one file, by one node after another.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct EditHistory {
    pub edits: Vec<Edit>,
    /// The edits from this index on were in a call that failed.
    pub confirmed_count: usize,
    /// The count of edits before each read, and the contents.
    pub reads: Vec<(usize, Vec<Extent>)>,
}

/// A read and an overwrite of one cell under an exclusive lock.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CriticalSection {
    /// From the grant to the start of the unlock.
    pub interval: Interval,
    pub read_id: Option<u32>,
    pub write_id: u32,
    /// Whether the write and the unlock succeeded.
    pub is_confirmed: bool,
}

/// A call that needs only servers that no fault touches.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct IsolatedCall {
    pub interval: Interval,
    pub description: String,
    pub error: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub bytes: i64,
    pub inode_count: i64,
}

/// A project after a load at its limits. Its files have an [`EditHistory`] each.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct QuotaHistory {
    /// The calls that gave `EDQUOT`.
    pub refusal_count: usize,
    /// From a `stat` of each name.
    pub walked_usage: Usage,
    pub reported_usage: Usage,
}
