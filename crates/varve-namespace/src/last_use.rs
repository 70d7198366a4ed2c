//! When a file was last used and a directory last changed or renamed, and the preconditions of a purge.
//!
//! A recorded use is hidden from `stat` and from snapshots. So it revokes no lease, and creates no
//! history row.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use varve_proto::{Errno, FileHandle, FileKind, InodeId, Node, Timestamp, TransactionId};

use crate::cache::{InodeKey, StripeKey};
use crate::{
    Action, Inode, Namespace, ReadError, StoreKey, StoreReader, Stripe, create_decode_error,
    decode_stored_value,
};

/// A use is rounded up by this fraction of the file's age, so that the next ones need no record.
const ROUNDING_DIVISOR: i64 = 16;
const MAX_ROUNDING_NANOSECONDS: i64 = 3_600_000_000_000;

/// The change time and the link count that a purge has left.
pub type PurgedLink = (Timestamp, u32);

/// The last change of a stripe from which a purge has removed entries, apart from such removals.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeUse {
    time: Timestamp,
    /// The latest transaction of a purge.
    purge_id: TransactionId,
}

impl StripeUse {
    #[inline]
    pub(crate) fn record_change(&mut self, id: TransactionId, time: Timestamp) {
        if id != self.purge_id {
            self.time = self.time.max(time);
        }
    }
}

impl Stripe {
    fn get_last_use(&self) -> Timestamp {
        self.last_use.as_ref().map_or(self.times.change, |it| it.time)
    }
}

impl Inode {
    /// Returns an upper bound on the time of the last reported open, write or change.
    #[inline]
    pub fn get_last_use(&self) -> Timestamp {
        let last_change = self.times.modify.max(self.times.change);
        match self.extension.as_deref() {
            None => last_change,
            Some(it) if it.purged_link == Some((self.times.change, self.link_count)) => it.use_time,
            Some(extension) => last_change.max(extension.use_time),
        }
    }

    /// Returns whether a purge has removed the last link.
    #[inline]
    pub fn is_purged(&self) -> bool {
        self.link_count == 0
            && self.extension.as_ref().is_some_and(|it| matches!(it.purged_link, Some((_, 0))))
    }

    fn is_unused(&self, since: Timestamp) -> bool {
        self.kind == FileKind::Regular && self.link_count > 0 && self.get_last_use() < since
    }

    fn is_purgeable(&self, since: Timestamp) -> bool {
        self.is_unused(since) && self.check_mutable().is_ok()
    }
}

impl Namespace {
    /// Returns the time from which uses and renames are recorded. Formats 1 to 4 have neither.
    pub fn get_recording_start(&self) -> Timestamp {
        self.recording_start.unwrap_or(Timestamp(i64::MAX))
    }

    /// Returns whether each use from `since` on has a recorded time from `since` on.
    fn is_cutoff_proven(&self, since: Timestamp) -> bool {
        since > self.get_recording_start() && self.purge_marks.is_cutoff_valid(since)
    }

    /// Returns the action that records a use of `id` at `time`, if that is needed, or the key to load.
    #[inline]
    pub fn plan_use(&mut self, id: InodeId, time: Timestamp) -> Result<Option<Action>, StoreKey> {
        self.purge_marks.remove_mark(id);
        let inode = self.cache.get_value(InodeKey(id))?;
        Ok(inode.filter(|inode| inode.link_count > 0 && inode.get_last_use() < time).map(|inode| {
            let age = time.0.saturating_sub(inode.times.change.0);
            let rounding = (age / ROUNDING_DIVISOR).clamp(0, MAX_ROUNDING_NANOSECONDS);
            Action::RecordUse { id, time: time.add_nanoseconds(rounding) }
        }))
    }

    pub(crate) fn record_use(&mut self, id: InodeId, time: Timestamp) {
        if let Some(inode) = self.cache.get_unversioned_mut(InodeKey(id)) {
            let extension = inode.extension.get_or_insert_default();
            extension.use_time = extension.use_time.max(time);
        }
    }

    /// Precedes a `DropLink` at `time`, whose change time must not spare the file's other links.
    pub(crate) fn record_purged_link(&mut self, id: InodeId, time: Timestamp) {
        let Some(inode) = self.cache.get_unversioned_mut(InodeKey(id)) else { return };
        let (use_time, link_count) = (inode.get_last_use(), inode.link_count.saturating_sub(1));
        let purged_link = Some((inode.times.change.max(time), link_count));
        let extension = inode.extension.get_or_insert_default();
        (extension.use_time, extension.purged_link) = (use_time, purged_link);
        if link_count == 0 {
            self.purge_marks.remove_mark(id);
        }
    }

    /// See [`Action::RecordPurge`].
    pub(crate) fn record_purge(&mut self, directory: InodeId, purge_id: TransactionId) {
        let stripe = Arc::make_mut(self.cache.get_value_mut(StripeKey(directory)));
        stripe.last_use = Some(StripeUse { time: stripe.get_last_use(), purge_id }.into());
    }

    /// See [`Action::RequireUnchanged`].
    pub fn validate_unchanged(
        &mut self,
        directory: InodeId,
        since: Timestamp,
    ) -> Result<(), ReadError> {
        let stripe = self.cache.get_value(StripeKey(directory))?.ok_or(Errno::ENOENT)?;
        if stripe.get_last_use() < since && self.is_cutoff_proven(since) {
            Ok(())
        } else {
            Err(Errno::ESTALE.into())
        }
    }

    /// See [`Action::RequireUnused`].
    pub(crate) fn validate_unused(
        &mut self,
        file: FileHandle,
        since: Timestamp,
    ) -> Result<(), ReadError> {
        if !self.get_inode(file)?.is_unused(since)
            || self.has_live_writer(file)?
            || !self.is_cutoff_proven(since)
        {
            Err(Errno::ESTALE.into())
        } else if self.purge_marks.is_confirmed(file.inode) {
            Ok(())
        } else {
            Err(Errno::EBUSY.into())
        }
    }

    /// See [`Action::RequireUnmoved`].
    pub(crate) fn validate_unmoved(
        &mut self,
        directories: &[InodeId],
        since: Timestamp,
    ) -> Result<(), ReadError> {
        let (shard, is_proven) = (self.shard, self.is_cutoff_proven(since));
        for &directory in directories.iter().filter(|it| it.get_owner_shard() == shard) {
            let stripe = self.cache.get_value(StripeKey(directory))?.ok_or(Errno::ENOENT)?;
            if since <= stripe.move_time || !is_proven {
                return Err(Errno::ESTALE.into());
            }
        }
        Ok(())
    }

    /// Starts to answer `PurgeQuery::SelectUnused`, with the values that the store may lack.
    pub fn start_selection(&self, nodes: &[Node], since: Timestamp) -> UnusedSelection {
        let mut selection =
            UnusedSelection { since, flags: vec![false; nodes.len()], reads: Vec::new() };
        if !self.is_cutoff_proven(since) {
            return selection;
        }
        for (index, node) in nodes.iter().enumerate() {
            let id = node.get_inode();
            let flag = match node {
                Node::File(_) => (self.cache.find_unwritten_value(InodeKey(id)))
                    .map(|inode| inode.is_some_and(|it| it.is_purgeable(since))),
                Node::Directory(_) => (self.cache.find_unwritten_value(StripeKey(id)))
                    .map(|stripe| stripe.is_some_and(|it| it.move_time < since)),
            };
            match flag {
                Some(flag) => selection.flags[index] = flag,
                None => selection.reads.push((node.is_directory(), id, index)),
            }
        }
        selection
    }
}

/// The part of a `PurgeQuery::SelectUnused` that reads the store, and so bypasses the shard's cache.
pub struct UnusedSelection {
    since: Timestamp,
    flags: Vec<bool>,
    /// Whether the node is a directory, its inode, and its index in `flags`. They sort as their keys.
    reads: Vec<(bool, InodeId, usize)>,
}

impl UnusedSelection {
    pub fn finish_selection(self, store: &dyn StoreReader) -> io::Result<Vec<bool>> {
        let Self { since, mut flags, mut reads } = self;
        reads.sort_unstable();
        let mut key_bytes = Vec::new();
        for &(is_directory, id, _) in &reads {
            let key = if is_directory { StoreKey::Stripe(id) } else { StoreKey::Inode(id) };
            key.append_encoded(&mut key_bytes);
        }
        let keys = Vec::from_iter(key_bytes.chunks(1 + size_of::<InodeId>()));
        store.visit_values(&keys, &mut |key_index, value| {
            let (is_directory, _, index) = reads[key_index];
            let flag = match is_directory {
                true => decode_stored_value::<Stripe>(value).map(|it| it.move_time < since),
                false => decode_stored_value::<Inode>(value).map(|it| it.is_purgeable(since)),
            };
            flags[index] = flag.map_err(|error| create_decode_error(keys[key_index], error))?;
            Ok(())
        })?;
        Ok(flags)
    }
}
