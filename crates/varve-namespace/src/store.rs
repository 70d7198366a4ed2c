//! The interface to the ordered byte store under the cache.

use std::io;
use std::ops::ControlFlow;

use serde::Serialize;
use varve_proto::codec::{append_encoded, decode_value};
use varve_proto::{FilePage, InlineContents, InodeId, QueueReason};

use crate::{Inode, StoreKey, decode_stored_value};

/// Receives a key and its value.
pub type ScanVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;
/// Receives the index of a key, and its value.
pub type ValueVisitor<'a> = dyn FnMut(usize, &[u8]) -> io::Result<()> + 'a;

/// An ordered byte store, or a snapshot of one.
pub trait StoreReader {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    /// Visits the keys in `start..end` in order, with their values.
    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()>;

    /// Visits those of the sorted `keys` that are present.
    fn visit_values(&self, keys: &[&[u8]], visit: &mut ValueVisitor<'_>) -> io::Result<()> {
        keys.iter().enumerate().try_for_each(|(index, key)| {
            self.get_value(key)?.map_or(Ok(()), |value| visit(index, &value))
        })
    }
}

/// Writes to apply atomically, with sorted and unique keys.
#[derive(Debug, Clone, Default)]
pub struct WriteBatch {
    bytes: Vec<u8>,
    /// For each write, the end of its key and of its value in `bytes`. No value is empty, so an
    /// empty one stands for a deletion.
    ends: Vec<(usize, usize)>,
}

impl WriteBatch {
    /// Adds a write whose `key` is greater than all earlier ones. `None` deletes.
    pub fn push_write<T: Serialize>(&mut self, key: &StoreKey, value: Option<&T>) {
        key.append_encoded(&mut self.bytes);
        let key_end = self.bytes.len();
        if let Some(value) = value {
            append_encoded(value, &mut self.bytes);
        }
        self.ends.push((key_end, self.bytes.len()));
    }

    /// Like [`Self::push_write`], for an encoded key and value.
    pub(crate) fn push_encoded(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.bytes.extend_from_slice(key);
        let key_end = self.bytes.len();
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.ends.push((key_end, self.bytes.len()));
    }

    pub fn from_map(writes: &crate::Writes) -> Self {
        let mut batch = Self::default();
        writes.iter().for_each(|(key, value)| batch.push_encoded(key, value.as_deref()));
        batch
    }

    pub fn to_map(&self) -> crate::Writes {
        self.iter().map(|(key, value)| (key.into(), value.map(Vec::from))).collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let mut start = 0;
        self.ends.iter().map(move |&(key_end, value_end)| {
            let key = &self.bytes[std::mem::replace(&mut start, value_end)..key_end];
            (key, (value_end > key_end).then(|| &self.bytes[key_end..value_end]))
        })
    }
}

/// Adds `keys` to `ranges`, which are and stay disjoint and in order.
pub fn insert_range<K: Ord>(ranges: &mut Vec<std::ops::Range<K>>, mut keys: std::ops::Range<K>) {
    let first = ranges.partition_point(|other| other.end < keys.start);
    let end = ranges.partition_point(|other| other.start <= keys.end);
    for other in ranges.drain(first..end) {
        keys = keys.start.min(other.start)..keys.end.max(other.end);
    }
    ranges.insert(first, keys);
}

/// Returns the error for a stored key or value that cannot be decoded.
pub fn create_decode_error(key: &[u8], cause: impl std::fmt::Display) -> io::Error {
    let message = format!("the store is damaged at key \"{}\": {cause}", key.escape_ascii());
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Returns up to `max_entry_count` entries after `after` of the queue of background work, as of
/// the last checkpoint.
pub fn scan_queue(
    store: &dyn StoreReader,
    after: Option<InodeId>,
    max_entry_count: usize,
) -> io::Result<Vec<(InodeId, QueueReason)>> {
    let start = StoreKey::Queue(InodeId(after.map_or(0, |inode| inode.0 + 1))).encode();
    let (mut entries, mut result) = (Vec::new(), Ok(()));
    store.scan_range(&start, &StoreKey::Queue(InodeId(u64::MAX)).encode(), &mut |key, value| {
        match (StoreKey::decode(key), decode_value(value)) {
            (Some(StoreKey::Queue(inode)), Ok(reason)) => entries.push((inode, reason)),
            _ => result = Err(create_decode_error(key, "not a queue entry")),
        }
        if entries.len() < max_entry_count {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    })?;
    result.map(|()| entries)
}

/// Reads up to `max_inode_count` inodes from `start` on, as of the last checkpoint. It skips values
/// that cannot be decoded, which fsck reports. It omits inline contents, to bound the page's size.
pub fn scan_files(
    store: &dyn StoreReader,
    start: InodeId,
    max_inode_count: usize,
) -> io::Result<FilePage> {
    let (mut page, mut inode_count) = (FilePage::default(), 0);
    let [start, end] = [start, InodeId(u64::MAX)].map(|inode| StoreKey::Inode(inode).encode());
    store.scan_range(&start, &end, &mut |key, value| {
        let Some(StoreKey::Inode(id)) = StoreKey::decode(key) else {
            return ControlFlow::Continue(());
        };
        inode_count += 1;
        if inode_count > max_inode_count {
            page.next_inode = Some(id);
            return ControlFlow::Break(());
        }
        let inode =
            decode_stored_value::<Inode>(value).ok().filter(|inode| inode.get_data().is_some());
        if let Some(mut state) = inode.map(|inode| inode.get_file_state()) {
            state.data.iter_mut().for_each(|data| data.contents = InlineContents::default());
            page.files.push((id, state));
        }
        ControlFlow::Continue(())
    })?;
    Ok(page)
}
