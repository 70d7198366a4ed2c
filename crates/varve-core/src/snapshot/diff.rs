//! One shard's part in the comparison of two snapshots. Each page takes bounded time.

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;

use serde::de::DeserializeOwned;
use varve_namespace::{
    Inode, StoreKey, StoreReader, Stripe, create_decode_error, decode_stored_value, scan_fallibly,
    scan_history_index,
};
use varve_proto::{
    ChangedEntry, DataState, DiffPage, DiffRequest, DiffTask, FileHandle, InodeId, ModifiedNode,
    Node, ShardId, Sharing, SnapshotEpoch,
};

use super::SnapshotView;

/// Index keys, or entries of one stripe, that a page compares. It also bounds the page's size.
const PAGE_KEY_COUNT: usize = 4096;
/// Entries that a page of `DiffTask::FindEntries` scans.
const SCAN_ENTRY_COUNT: usize = 1 << 17;

/// Encoded entry keys, in order, with their values.
type Entries = Vec<(Vec<u8>, Node)>;

pub(super) struct Comparison<'a> {
    pub(super) shard: ShardId,
    pub(super) old: Option<SnapshotView<'a>>,
    pub(super) new: SnapshotView<'a>,
}

fn decode_pair<T: DeserializeOwned>(key: &[u8], value: &[u8]) -> io::Result<T> {
    decode_stored_value(value).map_err(|error| create_decode_error(key, error))
}

fn read_stripe(view: &SnapshotView<'_>, directory: InodeId) -> io::Result<Option<Stripe>> {
    let key = StoreKey::Stripe(directory).encode();
    view.get_value(&key)?.map(|value| decode_pair(&key, &value)).transpose()
}

fn create_entry(key: &[u8], old: Option<Node>, new: Option<Node>) -> io::Result<ChangedEntry> {
    match StoreKey::decode(key) {
        Some(StoreKey::Entry(directory, name)) => Ok(ChangedEntry { directory, name, old, new }),
        _ => Err(create_decode_error(key, "not the key of an entry")),
    }
}

/// Returns up to `PAGE_KEY_COUNT + 1` entries of `directory`, with keys in `start..end`.
fn read_entries(
    view: &SnapshotView<'_>,
    directory: InodeId,
    (start, end): &(Vec<u8>, Vec<u8>),
) -> io::Result<Entries> {
    let Some(stripe) = read_stripe(view, directory)? else { return Ok(Entries::new()) };
    if let Some(entries) = stripe.inline_entries {
        let entries =
            entries.into_iter().map(|it| (StoreKey::Entry(directory, it.name).encode(), it.node));
        return Ok(entries.filter(|(key, _)| (start..end).contains(&key)).collect());
    }
    let mut entries = Entries::new();
    scan_fallibly(view, start, end, |key, value| {
        entries.push((key.into(), decode_pair(key, value)?));
        Ok(if entries.len() > PAGE_KEY_COUNT {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        })
    })?;
    Ok(entries)
}

/// Link counts and change times follow from the entries, and access times are no change.
fn is_file_modified(old: &Inode, new: &Inode) -> bool {
    let summarize_file = |inode: &Inode| {
        let extension = inode.extension.as_deref().cloned().unwrap_or_default();
        let reserved = extension.reserved.unwrap_or_default();
        let attributes = (inode.permissions, inode.size, inode.times.modify);
        let data = extension.data.unwrap_or_default();
        ((attributes, extension.xattrs, reserved, data.layout.policy.copy_count), data)
    };
    let [(old_attributes, old_data), (new_attributes, new_data)] = [old, new].map(summarize_file);
    old_attributes != new_attributes
        || new.size > 0 && may_contents_differ(&old_data, &new_data, new.size)
}

/// `old` and `new` are the states of a file of `size` at two cuts.
fn may_contents_differ(old: &DataState, new: &DataState, size: u64) -> bool {
    // The later snapshot also has what that writer stored after the cut, or never committed.
    if new.lease.sharing != Sharing::None {
        return true;
    }
    // Moving or rebuilding a copy changes the digest, but no write is made without a new generation.
    let get_write_version = |DataState { lease, contents, .. }: &DataState| {
        (lease.sharing, lease.generation, lease.committed_time, contents.revision)
    };
    get_write_version(old) != get_write_version(new)
        && old.compute_content_digest(size) != new.compute_content_digest(size)
}

/// A directory's modification time counts only if it was set explicitly.
fn is_directory_modified(old: &Stripe, new: &Stripe) -> bool {
    (old.permissions, old.default_stripe_count, &old.xattrs, &old.reserved)
        != (new.permissions, new.default_stripe_count, &new.xattrs, &new.reserved)
        || new.is_modify_time_explicit && old.times.modify != new.times.modify
}

impl Comparison<'_> {
    pub(super) fn read_page(&self, request: &DiffRequest) -> io::Result<DiffPage> {
        let (mut page, cursor) = (DiffPage::default(), &request.cursor);
        match (&request.task, &self.old) {
            (DiffTask::ListChanges, None) => {}
            (DiffTask::ListChanges, Some(old)) => self.list_changes(old, cursor, &mut page)?,
            (DiffTask::CompareStripe(directory), _) => {
                self.compare_stripe(*directory, cursor, &mut page)?
            }
            (DiffTask::ReadEntries(position), _) => {
                let range = StoreKey::get_position_range(*position);
                for (key, node) in read_entries(&self.new, position.directory, &range)? {
                    page.entries.push(create_entry(&key, None, Some(node))?);
                }
            }
            (DiffTask::FindEntries { files, is_in_large_stripes }, _) => {
                self.find_entries(files, *is_in_large_stripes, cursor, &mut page)?
            }
        }
        Ok(page)
    }

    /// A key of `old` that has changed has a row that ends in between, or a late write.
    fn list_changes(
        &self,
        old: &SnapshotView<'_>,
        cursor: &[u8],
        page: &mut DiffPage,
    ) -> io::Result<()> {
        let late_keys =
            BTreeSet::from_iter(old.late_writes.keys().chain(self.new.late_writes.keys()));
        let (old_epoch, mut keys) = (old.reader.snapshot, Vec::new());
        let start = match cursor.split_first_chunk() {
            Some((end, key)) => (SnapshotEpoch(u32::from_be_bytes(*end)), key),
            None => {
                keys.extend(late_keys.iter().copied().cloned());
                (old_epoch.get_next(), &[][..])
            }
        };
        let mut row_count = 0;
        if start.0 <= self.new.reader.snapshot {
            scan_history_index(old.reader.store, start, self.new.reader.snapshot, |row| {
                if row_count == PAGE_KEY_COUNT {
                    page.next_cursor =
                        Some([&row.epochs.end.0.to_be_bytes()[..], &row.key].concat());
                    return ControlFlow::Break(());
                }
                row_count += 1;
                if row.epochs.start <= old_epoch && !late_keys.contains(&row.key) {
                    keys.push(row.key);
                }
                ControlFlow::Continue(())
            })?;
        }
        keys.iter().try_for_each(|key| self.compare_key(old, key, page))
    }

    /// Each change of an entry also changes its stripe.
    fn compare_key(
        &self,
        old: &SnapshotView<'_>,
        key: &[u8],
        page: &mut DiffPage,
    ) -> io::Result<()> {
        match StoreKey::decode(key) {
            Some(StoreKey::Inode(inode)) => {
                if let Some(new) = self.new.read_inode(inode)?
                    && old.read_inode(inode)?.is_some_and(|old| is_file_modified(&old, &new))
                {
                    let node = Node::File(FileHandle { inode, kind: new.kind });
                    let (name_count, positions) = (new.link_count, new.positions);
                    page.modified_nodes.push(ModifiedNode { node, name_count, positions });
                }
            }
            Some(StoreKey::Stripe(inode)) => {
                let is_owner_shard = inode.get_owner_shard() == self.shard;
                let Some(old) =
                    read_stripe(old, inode)?.filter(|_| is_owner_shard || inode != InodeId::ROOT)
                else {
                    return Ok(());
                };
                let new = read_stripe(&self.new, inode)?;
                if new.as_ref().is_none_or(|new| new.version != old.version) {
                    page.changed_directories.push(inode);
                }
                if is_owner_shard && new.is_some_and(|new| is_directory_modified(&old, &new)) {
                    page.modified_nodes.push(ModifiedNode::from_directory(old.handle));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn compare_stripe(
        &self,
        directory: InodeId,
        cursor: &[u8],
        page: &mut DiffPage,
    ) -> io::Result<()> {
        let (start, end) = StoreKey::get_entry_range(directory);
        let range = (cursor.clamp(&start, &end).to_vec(), end);
        let old = self.old.as_ref().map(|old| read_entries(old, directory, &range)).transpose()?;
        let (old, new) = (old.unwrap_or_default(), read_entries(&self.new, directory, &range)?);
        // Both lists are complete below this key.
        let ends = [&old, &new].into_iter().filter_map(|entries| entries.get(PAGE_KEY_COUNT));
        page.next_cursor = ends.map(|(key, _)| key.clone()).min();
        let (mut old, mut new) = (old.iter().peekable(), new.iter().peekable());
        while let Some(key) = [old.peek(), new.peek()].into_iter().flatten().map(|it| &it.0).min()
            && page.next_cursor.as_ref().is_none_or(|end| key < end)
        {
            let [old, new] = [&mut old, &mut new].map(|it| Some(it.next_if(|it| it.0 == *key)?.1));
            if old != new {
                page.entries.push(create_entry(key, old, new)?);
            }
        }
        Ok(())
    }

    fn find_entries(
        &self,
        files: &[InodeId],
        is_in_large_stripes: bool,
        cursor: &[u8],
        page: &mut DiffPage,
    ) -> io::Result<()> {
        let [entry_range, _, _, stripe_range] = StoreKey::list_namespace_ranges();
        let (start, end) = if is_in_large_stripes { entry_range } else { stripe_range };
        let is_match = |node: &Node| files.binary_search(&node.get_inode()).is_ok();
        let mut entry_count = 0;
        scan_fallibly(&self.new, cursor.clamp(&start, &end), &end, |key, value| {
            if entry_count >= SCAN_ENTRY_COUNT || page.entries.len() >= PAGE_KEY_COUNT {
                page.next_cursor = Some(key.into());
                return Ok(ControlFlow::Break(()));
            }
            entry_count += 1;
            if is_in_large_stripes {
                let node = Some(decode_pair(key, value)?).filter(is_match);
                page.entries
                    .extend(node.map(|node| create_entry(key, None, Some(node))).transpose()?);
            } else if let Stripe { handle, inline_entries: Some(entries), .. } =
                decode_pair(key, value)?
            {
                entry_count += entries.len();
                let matches = entries.into_iter().filter(|entry| is_match(&entry.node));
                let (directory, old) = (handle.inode, None);
                page.entries.extend(matches.map(|it| ChangedEntry {
                    directory,
                    name: it.name,
                    old,
                    new: Some(it.node),
                }));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        page.entries.retain(|it| {
            it.directory != InodeId::ROOT || self.shard == InodeId::ROOT.get_owner_shard()
        });
        Ok(())
    }
}
