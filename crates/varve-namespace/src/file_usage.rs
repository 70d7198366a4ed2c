//! Which clients have recently used files that have a writer. It decides between an exclusive lease
//! and write-sharing, and affects only speed.

use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{ClientId, FileIntent, InodeId, MonotonicTime};

/// How long a use counts. A client that keeps using a write-shared file reports that more often.
const USAGE_TERM: Duration = Duration::from_secs(1);

/// The uses of one kind, until they cease to count.
#[derive(Clone, Copy)]
struct Uses {
    last_client: ClientId,
    last_expiry: MonotonicTime,
    /// That of the latest use by a client other than `last_client`.
    other_expiry: MonotonicTime,
}

impl Uses {
    fn record_use(&mut self, client: ClientId, expiry: MonotonicTime) {
        if self.last_client != client {
            (self.last_client, self.other_expiry) = (client, self.last_expiry);
        }
        self.last_expiry = expiry;
    }
}

struct Usage {
    all: Uses,
    writes: Uses,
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
            self.files.retain(|_, usage| now < usage.all.last_expiry);
        }
        let no_uses = Uses { last_client: client, last_expiry: now, other_expiry: now };
        let usage = self.files.entry(inode).or_insert(Usage { all: no_uses, writes: no_uses });
        usage.all.record_use(client, expiry);
        if intent.is_write() {
            usage.writes.record_use(client, expiry);
        }
        if intent == FileIntent::KeepAppending {
            usage.all = usage.writes;
        }
    }

    /// Returns whether a client other than `client` is using the file.
    pub(crate) fn is_contended(
        &self,
        inode: InodeId,
        client: ClientId,
        now: MonotonicTime,
    ) -> bool {
        self.files.get(&inode).is_some_and(|Usage { all, .. }| {
            now < if all.last_client == client { all.other_expiry } else { all.last_expiry }
        })
    }

    pub(crate) fn has_writer(&self, inode: InodeId, now: MonotonicTime) -> bool {
        self.files.get(&inode).is_some_and(|usage| now < usage.writes.last_expiry)
    }
}
