//! Reads of whole directories: a stripe's attributes, and pages of a large stripe.

use std::io;
use std::ops::ControlFlow;
use std::sync::{Mutex, OnceLock};

use varve_proto::{Attributes, DirectoryEntry, InodeId, ListingCursor, Name, Node};

use crate::key::append_entry_key;
use crate::{StoreKey, StoreReader, Stripe, create_decode_error, decode_stored_value};

impl Stripe {
    /// Returns the attributes of the directory as if this were its only stripe.
    pub fn get_attributes(&self) -> Attributes {
        Attributes {
            node: Node::Directory(self.handle),
            permissions: self.permissions,
            hole_bytes: 0,
            has_acl: self.get_acls().access.is_some(),
            link_count: self.subdirectory_count.saturating_add(2),
            size: self.entry_count,
            device: 0,
            default_stripe_count: self.default_stripe_count,
            access_time: self.times.access,
            modify_time: self.times.modify.add_nanoseconds(self.time_offsets.modify.into()),
            change_time: self.times.change.add_nanoseconds(self.time_offsets.change.into()),
            contents: Default::default(),
        }
    }
}

type Overlay = Vec<(Name, Option<Node>)>;

/// With a store snapshot, the entries of a stripe that is not inline, at one instant.
#[derive(Debug)]
pub struct StripeSnapshot {
    directory: InodeId,
    overlay_count: usize,
    /// The changes that the store may lack, oldest first. The first reader thread sorts them.
    unsorted_overlay: Mutex<Overlay>,
    overlay: OnceLock<Overlay>,
}

impl StripeSnapshot {
    /// Returns the entries that a store holds by itself.
    pub fn from_store(directory: InodeId) -> Self {
        Self::new(directory, Vec::new())
    }

    pub(crate) fn new(directory: InodeId, overlay: Overlay) -> Self {
        Self {
            directory,
            overlay_count: overlay.len(),
            unsorted_overlay: overlay.into(),
            overlay: OnceLock::new(),
        }
    }

    /// Returns the count of entries that the snapshot holds in memory.
    pub fn get_overlay_count(&self) -> usize {
        self.overlay_count
    }

    fn get_overlay(&self) -> &Overlay {
        self.overlay.get_or_init(|| {
            let mut overlay =
                std::mem::take(&mut *self.unsorted_overlay.lock().expect("no holder panics"));
            overlay.reverse();
            overlay.sort_by(|left, right| left.0.cmp(&right.0));
            overlay.dedup_by(|older, newer| older.0 == newer.0);
            overlay
        })
    }

    /// Returns up to `limit` entries from `cursor`, and whether they are the last.
    pub fn read_page(
        &self,
        store: &dyn StoreReader,
        cursor: &ListingCursor,
        limit: usize,
    ) -> io::Result<(Vec<DirectoryEntry>, bool)> {
        let (mut start, mut end) = (Vec::new(), Vec::new());
        let overlay = self.get_overlay();
        let overlay_start = match cursor {
            ListingCursor::AtHash(hash) => {
                append_entry_key(self.directory, *hash, b"", &mut start);
                overlay.partition_point(|(name, _)| name.get_hash() < *hash)
            }
            ListingCursor::After(last_name) => {
                append_entry_key(
                    self.directory,
                    last_name.get_hash(),
                    last_name.as_bytes(),
                    &mut start,
                );
                start.push(0);
                overlay.partition_point(|(name, _)| name <= last_name)
            }
        };
        append_entry_key(self.directory, u64::MAX, b"", &mut end);

        let to_entry = |(name, node): &(Name, Option<Node>)| {
            node.map(|node| DirectoryEntry { name: name.clone(), node })
        };
        let mut overlay = overlay[overlay_start..].iter().peekable();
        let mut entries = Vec::new();
        let mut result = Ok(());
        store.scan_range(&start, &end, &mut |key, value| {
            let stored = match decode_entry(key, value) {
                Ok(entry) => entry,
                Err(error) => {
                    result = Err(error);
                    return ControlFlow::Break(());
                }
            };
            while entries.len() <= limit
                && let Some(change) = overlay.next_if(|(name, _)| *name < stored.name)
            {
                entries.extend(to_entry(change));
            }
            match overlay.next_if(|(name, _)| *name == stored.name) {
                Some(change) => entries.extend(to_entry(change)),
                None => entries.push(stored),
            }
            if entries.len() > limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        result?;
        let missing_count = (limit + 1).saturating_sub(entries.len());
        entries.extend(overlay.filter_map(to_entry).take(missing_count));
        let is_last = entries.len() <= limit;
        entries.truncate(limit);
        Ok((entries, is_last))
    }
}

fn decode_entry(key: &[u8], value: &[u8]) -> io::Result<DirectoryEntry> {
    let Some(StoreKey::Entry(_, name)) = StoreKey::decode(key) else {
        return Err(create_decode_error(key, "not the key of an entry"));
    };
    Ok(DirectoryEntry {
        name,
        node: decode_stored_value(value).map_err(|error| create_decode_error(key, error))?,
    })
}
