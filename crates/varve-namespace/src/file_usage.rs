//! Which clients have recently used files that have a writer. It decides between an exclusive lease
//! and write-sharing, and affects only speed.

use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{ClientId, FileIntent, InodeId, MonotonicTime};

/// How long a use counts. A client that keeps using a write-shared file reports that more often.
const USAGE_TERM: Duration = Duration::from_secs(1);

struct Usage {
    last_client: ClientId,
    last_expiry: MonotonicTime,
    /// That of the latest use by a client other than `last_client`.
    other_expiry: MonotonicTime,
    write_expiry: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct FileUsage {
    files: FxHashMap<InodeId, Usage>,
    next_purge: MonotonicTime,
}

impl FileUsage {
    pub(crate) fn record_use(
        &mut self,
        inode: InodeId,
        client: ClientId,
        intent: FileIntent,
        now: MonotonicTime,
    ) {
        let expiry = now + USAGE_TERM;
        if now >= self.next_purge {
            self.next_purge = expiry;
            self.files.retain(|_, usage| now < usage.last_expiry);
        }
        let usage = self.files.entry(inode).or_insert(Usage {
            last_client: client,
            last_expiry: now,
            other_expiry: now,
            write_expiry: now,
        });
        if usage.last_client != client {
            usage.last_client = client;
            usage.other_expiry = usage.last_expiry;
        }
        usage.last_expiry = expiry;
        if intent == FileIntent::Write {
            usage.write_expiry = expiry;
        }
    }

    /// Returns whether a client other than `client` is using the file.
    pub(crate) fn is_contended(
        &self,
        inode: InodeId,
        client: ClientId,
        now: MonotonicTime,
    ) -> bool {
        self.files.get(&inode).is_some_and(|usage| {
            now < if usage.last_client == client { usage.other_expiry } else { usage.last_expiry }
        })
    }

    pub(crate) fn has_writer(&self, inode: InodeId, now: MonotonicTime) -> bool {
        self.files.get(&inode).is_some_and(|usage| now < usage.write_expiry)
    }
}
