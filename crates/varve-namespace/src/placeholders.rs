//! Lets a replay pass the records that change a corrupt key.
//!
//! The replay gets a placeholder to which every action applies. All that it derives from a placeholder
//! is then removed from its checkpoint and counts as lost. The shard's counts and usage may be off.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::ops::{ControlFlow, Range};

use varve_proto::codec::encode_value;
use varve_proto::{
    DirectoryHandle, FileHandle, FileKind, InodeId, Node, Permissions, ShardId, Timestamp,
};

use crate::key::HISTORY_PREFIX;
use crate::{Inode, ParentLink, ScanVisitor, StoreKey, StoreReader, Stripe, Times, Writes};

/// No log takes a count from here to 0 or to its limit.
const PLACEHOLDER_COUNT: u32 = 1 << 30;

pub struct PlaceholderReader<'a> {
    store: &'a dyn StoreReader,
    shard: ShardId,
    replaced_keys: RefCell<BTreeSet<StoreKey>>,
}

impl<'a> PlaceholderReader<'a> {
    pub fn new(store: &'a dyn StoreReader, shard: ShardId) -> Self {
        Self { store, shard, replaced_keys: RefCell::default() }
    }

    fn encode_placeholder(&self, key: &StoreKey) -> Option<Vec<u8>> {
        let (permissions, time) = (Permissions { mode: 0, uid: 0, gid: 0 }, Timestamp::default());
        Some(match *key {
            StoreKey::Entry(inode, _) => {
                encode_value(&Node::File(FileHandle { inode, kind: FileKind::Regular }))
            }
            StoreKey::Inode(_) => encode_value(&Inode {
                link_count: PLACEHOLDER_COUNT,
                kind: FileKind::Regular,
                permissions,
                size: 0,
                times: Times::new(time),
                positions: Default::default(),
                extension: None,
            }),
            StoreKey::Stripe(inode) => {
                let handle = DirectoryHandle { inode, shards: self.shard.into(), initial_rank: 0 };
                encode_value(&Stripe {
                    entry_count: PLACEHOLDER_COUNT.into(),
                    subdirectory_count: PLACEHOLDER_COUNT,
                    inline_entries: None,
                    position: Some(ParentLink::with_highest_bound(InodeId::ROOT, 0, 0)),
                    ..Stripe::new(handle, permissions, time)
                })
            }
            _ => return None,
        })
    }

    /// Removes the effects of the placeholders from the replay's `writes`. Returns the ranges in which
    /// the absence of a key then proves nothing.
    pub fn remove_placeholders(self, writes: &mut Writes) -> Vec<Range<Vec<u8>>> {
        let mut lost_ranges = Vec::new();
        for key in self.replaced_keys.take() {
            let bytes = key.encode();
            let [row_start, row_end] =
                [0, 1].map(|end| [&[HISTORY_PREFIX], &bytes[..], &[end]].concat());
            if writes.extract_if(row_start.clone()..row_end.clone(), |_, _| true).count() > 0 {
                lost_ranges.push(row_start..row_end);
            }
            match key {
                // A change of an entry replaces all of its value.
                StoreKey::Entry(..) => continue,
                // The stripe may have been inline, and have moved its entries to keys since.
                StoreKey::Stripe(directory) if !self.has_entry_key(directory) => {
                    let (start, end) = StoreKey::get_entry_range(directory);
                    lost_ranges.push(start..end);
                }
                _ => {}
            }
            lost_ranges.push(bytes.clone()..[&bytes[..], &[0]].concat());
            writes.insert(bytes, None);
        }
        lost_ranges
    }

    fn has_entry_key(&self, directory: InodeId) -> bool {
        let ((start, end), mut has_key) = (StoreKey::get_entry_range(directory), false);
        // After an error, the directory's entries count as lost.
        _ = self.store.scan_range(&start, &end, &mut |_, _| {
            has_key = true;
            ControlFlow::Break(())
        });
        has_key
    }
}

impl StoreReader for PlaceholderReader<'_> {
    /// Any other error than `InvalidData` may be transient, and is returned.
    fn get_value(&self, bytes: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let result = self.store.get_value(bytes);
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
            && let Some(key) = StoreKey::decode(bytes)
            && let Some(value) = self.encode_placeholder(&key)
        {
            self.replaced_keys.borrow_mut().insert(key);
            return Ok(Some(value));
        }
        result
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        self.store.scan_range(start, end, visit)
    }
}
