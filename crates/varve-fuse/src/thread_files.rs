//! The files in `/proc/TID` that most system calls make the mount read. They stay open, because an open
//! and a close cost about as much as a read.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;

use rustc_hash::FxHashMap;
use rustix::process::{Resource, getrlimit};

/// For each thread of the mount.
const MAX_OPEN_FILE_COUNT: u64 = 256;
/// Each thread keeps at most `RLIMIT_NOFILE` divided by this.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 32;

thread_local! {
    static OPEN_FILES: RefCell<FxHashMap<(u32, ThreadFile), File>> = RefCell::default();
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum ThreadFile {
    Stack,
    Status,
}

impl ThreadFile {
    /// Reads the start of this file of `thread_id` into `buffer`. The kernel generates it anew each time.
    pub(crate) fn read_start(self, thread_id: u32, buffer: &mut [u8]) -> std::io::Result<usize> {
        OPEN_FILES.with_borrow_mut(|files| {
            let key = (thread_id, self);
            // A file belongs to one thread, not to its ID, so it fails after that thread's exit.
            if let Some(Ok(byte_count)) = files.get(&key).map(|file| file.read_at(buffer, 0)) {
                return Ok(byte_count);
            }
            let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
            if files.len() as u64
                >= MAX_OPEN_FILE_COUNT.min(descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR)
            {
                files.clear();
            }
            let file_name = match self {
                Self::Stack => "stack",
                Self::Status => "status",
            };
            let file = File::open(format!("/proc/{thread_id}/{file_name}"))?;
            files.entry(key).insert_entry(file).get().read_at(buffer, 0)
        })
    }
}
