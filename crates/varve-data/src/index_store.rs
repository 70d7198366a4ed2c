//! The index, stored twice: one bad bit in a table's footer or in the manifest makes a whole RocksDB
//! unreadable, and with it every object. A damaged copy is rebuilt while the server runs.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};
use rocksdb::Options;
use varve_log::server_directory::sync_directory;
use varve_objects::row::{FIRST_OBJECT_KEY, LOSS_KEY, OBJECT_KEY_BYTES};
use varve_objects::{IndexRow, IndexWrite};

use crate::index_copy::{IndexCopy, RowChanges, create_options, remove_directory};

const COPY_DIRECTORY_NAMES: [&str; 2] = ["index", "index-copy"];
const REBUILD_DIRECTORY_NAME: &str = "index-rebuild";
/// Counts the writes, and so reveals a copy that lacks some. It precedes all other keys.
const SEQUENCE_KEY: &[u8] = b"#";
/// Follows all keys.
const END_KEY: [u8; OBJECT_KEY_BYTES] = [u8::MAX; OBJECT_KEY_BYTES];
/// Rows that one step of a rebuild or verification reads.
const STEP_ROW_COUNT: usize = 4096;

struct Rebuild {
    copy: IndexCopy,
    /// `copy` has all rows below this key.
    next_key: Vec<u8>,
}

#[derive(Default)]
struct Writer {
    sequence: u64,
    rebuild: Option<Rebuild>,
}

pub(crate) struct IndexStore {
    /// The server's directory.
    directory: PathBuf,
    options: Options,
    /// Locked before `copies`.
    writer: Mutex<Writer>,
    /// A copy is absent if it cannot be opened, or lacks a write.
    copies: [RwLock<Option<IndexCopy>>; 2],
}

impl IndexStore {
    /// Creates an empty index, in place of any earlier one.
    pub(crate) fn format_directory(directory: &Path) -> io::Result<Self> {
        let options = create_options()?;
        for name in COPY_DIRECTORY_NAMES {
            IndexCopy::create_directory(&directory.join(name), &options)?;
        }
        sync_directory(directory)?;
        Self::open_directory(directory, false)
    }

    pub(crate) fn open_directory(directory: &Path, is_disk_full: bool) -> io::Result<Self> {
        let options = create_options()?;
        let open_copy = |name| {
            let copy = IndexCopy::open_directory(&directory.join(name), &options, is_disk_full)?;
            let sequence = copy.read_row(SEQUENCE_KEY)?.and_then(|value| value.try_into().ok());
            io::Result::Ok((copy, sequence.map_or(0, u64::from_le_bytes)))
        };
        let results = match COPY_DIRECTORY_NAMES.map(open_copy) {
            [Err(first), Err(second)] => {
                return Err(io::Error::other(format!("both copies fail: {first}; {second}")));
            }
            results => results,
        };
        let sequence = results.iter().flatten().map(|(_, sequence)| *sequence).fold(0, u64::max);
        let copies = results.map(|result| {
            let result = result
                .inspect_err(|error| tracing::warn!(%error, "cannot open a copy of the index"));
            RwLock::new(result.ok().filter(|entry| entry.1 == sequence).map(|(copy, _)| copy))
        });
        let writer = Mutex::new(Writer { sequence, rebuild: None });
        let store = Self { directory: directory.into(), options, writer, copies };
        // Rows can be dropped only now, while no change to their objects is in memory.
        while (0..2).all(|index| store.needs_rebuild(index)) && !is_disk_full {
            store.advance_rebuild(true)?;
        }
        Ok(store)
    }

    fn needs_rebuild(&self, copy_index: usize) -> bool {
        self.copies[copy_index].read().as_ref().is_none_or(IndexCopy::is_damaged)
    }

    /// Returns the first result of `read` that is no error. An intact copy is tried first.
    fn read_any_copy<T>(&self, mut read: impl FnMut(&IndexCopy) -> io::Result<T>) -> io::Result<T> {
        let first_index = usize::from(self.needs_rebuild(0));
        let mut last_error = None;
        for index in [first_index, 1 - first_index] {
            match self.copies[index].read().as_ref().map(&mut read) {
                Some(Ok(value)) => return Ok(value),
                Some(Err(error)) => last_error = Some(error),
                None => {}
            }
        }
        Err(last_error.unwrap_or_else(|| io::Error::other("no copy of the index is open")))
    }

    pub(crate) fn read_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.read_any_copy(|copy| copy.read_row(key))
    }

    pub(crate) fn find_last_key(&self, range: Range<Vec<u8>>) -> io::Result<Option<Vec<u8>>> {
        self.read_any_copy(|copy| copy.find_last_key(range.clone()))
    }

    pub(crate) fn list_rows(
        &self,
        range: Range<Vec<u8>>,
        max_count: usize,
    ) -> io::Result<Vec<IndexRow>> {
        let (rows, result) = self.list_readable_rows(range, max_count);
        result.map(|()| rows)
    }

    /// Continues in the other copy after each bad block. An error follows the returned rows.
    fn list_readable_rows(
        &self,
        range: Range<Vec<u8>>,
        max_count: usize,
    ) -> (Vec<IndexRow>, io::Result<()>) {
        let mut rows = Vec::<IndexRow>::new();
        loop {
            let previous_count = rows.len();
            let result = self.read_any_copy(|copy| {
                let start = get_key_after(&rows).unwrap_or_else(|| range.start.clone());
                copy.append_rows(start..range.end.clone(), max_count, &mut rows)
            });
            if result.is_ok() || rows.len() == previous_count {
                return (rows, result);
            }
        }
    }

    /// See [`varve_objects::Disk::write_index_rows`]. A retry includes the changes of all failed
    /// calls. A copy that fails for another reason than space is given up, if the other succeeds.
    pub(crate) fn write_rows(
        &self,
        writes: Vec<IndexWrite>,
        is_disk_full: impl Fn() -> bool,
    ) -> io::Result<()> {
        let mut writer = self.writer.lock();
        writer.sequence += 1;
        let mut changes = self.resolve_writes(writes);
        changes.values.insert(SEQUENCE_KEY.into(), Some(writer.sequence.to_le_bytes().into()));
        writer.rebuild.take_if(|rebuild| rebuild.copy.write_rows(&changes).is_err());
        let mut errors = Vec::new();
        let indexes = Vec::from_iter((0..2).filter(|index| self.copies[*index].read().is_some()));
        for &index in &indexes {
            match self.write_copy(index, &changes, &is_disk_full) {
                Err(error) if is_disk_full() => {
                    return Err(io::Error::new(io::ErrorKind::StorageFull, error));
                }
                Err(error) => errors.push((index, error)),
                Ok(()) => {}
            }
        }
        if errors.len() == indexes.len() {
            return Err(io::Error::other(format!("no copy of the index is writable: {errors:?}")));
        }
        for (index, error) in errors {
            tracing::error!(%error, "cannot write a copy of the index");
            *self.copies[index].write() = None;
        }
        Ok(())
    }

    fn resolve_writes(&self, writes: Vec<IndexWrite>) -> RowChanges {
        let mut changes = RowChanges::default();
        for write in writes {
            match write {
                IndexWrite::Put { key, value } => changes.values.extend([(key, Some(value))]),
                IndexWrite::Delete(key) => changes.values.extend([(key, None)]),
                IndexWrite::DeleteRange(range) => {
                    changes.values.range_mut(range.clone()).for_each(|(_, value)| *value = None);
                    // Many range tombstones would slow every read.
                    match self.list_rows(range.clone(), STEP_ROW_COUNT) {
                        Ok(rows) if rows.len() < STEP_ROW_COUNT => {
                            changes.values.extend(rows.into_iter().map(|(key, _)| (key, None)));
                        }
                        _ => changes.deleted_ranges.push(range),
                    }
                }
            }
        }
        changes
    }

    fn write_copy(
        &self,
        index: usize,
        changes: &RowChanges,
        is_disk_full: impl Fn() -> bool,
    ) -> io::Result<()> {
        let write_durably = || {
            let copy = self.copies[index].read();
            let copy = copy.as_ref().expect("only the writer closes a copy");
            copy.write_rows(changes).and_then(|()| copy.flush_rows())
        };
        // The error may remain from a compaction, or from a time when the disk was full.
        write_durably().or_else(|_| {
            self.reopen_copy(index, is_disk_full())?;
            write_durably()
        })
    }

    fn reopen_copy(&self, index: usize, is_disk_full: bool) -> io::Result<()> {
        let directory = self.directory.join(COPY_DIRECTORY_NAMES[index]);
        let mut copy = self.copies[index].write();
        *copy = None;
        *copy = Some(IndexCopy::open_directory(&directory, &self.options, is_disk_full)?);
        Ok(())
    }

    /// Takes one step towards two intact copies. Returns false if there are two. With
    /// `may_drop_rows`, the objects that neither copy can read completely are left out.
    pub(crate) fn advance_rebuild(&self, may_drop_rows: bool) -> io::Result<bool> {
        let mut writer = self.writer.lock();
        let Some(index) = (0..2).find(|index| self.needs_rebuild(*index)) else { return Ok(false) };
        let staging_directory = self.directory.join(REBUILD_DIRECTORY_NAME);
        let Rebuild { copy, next_key } = match writer.rebuild.take() {
            Some(rebuild) => rebuild,
            None => Rebuild {
                copy: IndexCopy::create_directory(&staging_directory, &self.options)?,
                next_key: Vec::new(),
            },
        };
        let (rows, result) =
            self.list_readable_rows(next_key.clone()..END_KEY.into(), STEP_ROW_COUNT);
        let is_complete = result.is_ok() && rows.len() < STEP_ROW_COUNT;
        let mut next_key = get_key_after(&rows).unwrap_or(next_key);
        let values = rows.into_iter().map(|(key, value)| (key, Some(value))).collect();
        copy.write_rows(&RowChanges { values, ..RowChanges::default() })?;
        match result {
            Err(error)
                if may_drop_rows
                    && self.list_rows(Vec::new()..FIRST_OBJECT_KEY.into(), usize::MAX).is_ok() =>
            {
                let lost_keys = self.find_unreadable_keys(&next_key.max(FIRST_OBJECT_KEY.into()));
                tracing::error!(%error, "both copies of the index have lost the same objects");
                next_key = lost_keys.end.clone();
                copy.write_rows(&RowChanges {
                    deleted_ranges: vec![lost_keys],
                    values: [(LOSS_KEY.into(), Some(Vec::new()))].into(),
                })?;
            }
            result => result?,
        }
        if !is_complete && next_key != END_KEY {
            writer.rebuild = Some(Rebuild { copy, next_key });
            return Ok(true);
        }
        copy.flush_rows()?;
        drop(copy);
        // The copy that the reads have used must outlast the renaming.
        let index = (0..2).find(|index| self.copies[*index].read().is_none()).unwrap_or(index);
        self.replace_copy(index, &staging_directory)?;
        if may_drop_rows {
            // It has parts of the dropped objects.
            *self.copies[1 - index].write() = None;
            remove_directory(&self.directory.join(COPY_DIRECTORY_NAMES[1 - index]))?;
        }
        Ok(true)
    }

    fn replace_copy(&self, index: usize, staging_directory: &Path) -> io::Result<()> {
        let directory = self.directory.join(COPY_DIRECTORY_NAMES[index]);
        *self.copies[index].write() = None;
        remove_directory(&directory)?;
        std::fs::rename(staging_directory, &directory)?;
        sync_directory(&self.directory)?;
        tracing::info!(?directory, "rebuilt a copy of the index");
        self.reopen_copy(index, false)
    }

    /// Returns the keys from the object of the unreadable `key` up to the next readable object.
    fn find_unreadable_keys(&self, key: &[u8]) -> Range<Vec<u8>> {
        let decode_prefix = |key: &[u8]| {
            let bytes = key.iter().copied().chain(std::iter::repeat(0)).take(OBJECT_KEY_BYTES);
            bytes.fold(0, |prefix, byte| prefix << 8 | u128::from(byte))
        };
        let encode_prefix =
            |prefix: u128| prefix.to_be_bytes()[size_of::<u128>() - OBJECT_KEY_BYTES..].to_vec();
        let (start, end) = (decode_prefix(key), decode_prefix(&END_KEY));
        let is_readable = |prefix| {
            prefix >= end || self.list_rows(encode_prefix(prefix)..END_KEY.into(), 1).is_ok()
        };
        let exponent = (0..).find(|exponent| is_readable(start + (1 << exponent)));
        let mut last_unreadable = start;
        for exponent in (0..exponent.expect("the end is readable")).rev() {
            if !is_readable(last_unreadable + (1 << exponent)) {
                last_unreadable += 1 << exponent;
            }
        }
        encode_prefix(start)..encode_prefix(last_unreadable + 1)
    }

    /// Reads the next rows from `start` on in both copies, so that damage is found while the other
    /// is intact. Returns where to continue.
    pub(crate) fn verify_rows(&self, start: &[u8]) -> Option<Vec<u8>> {
        let verify_copy = |copy: &RwLock<Option<IndexCopy>>| {
            let mut rows = Vec::new();
            copy.read()
                .as_ref()?
                .append_rows(start.into()..END_KEY.into(), STEP_ROW_COUNT, &mut rows)
                .ok()?;
            get_key_after(&rows)
        };
        self.copies.iter().filter_map(verify_copy).min()
    }
}

/// Returns the lowest key that follows all of the sorted `rows`.
fn get_key_after(rows: &[IndexRow]) -> Option<Vec<u8>> {
    rows.last().map(|(key, _)| [&key[..], &[0]].concat())
}
