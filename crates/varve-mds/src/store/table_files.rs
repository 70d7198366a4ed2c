//! Identifies, verifies and restores the table files that checkpoints have written.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rocksdb::{ErrorKind, IngestExternalFileOptions, IteratorMode};
use varve_log::server_directory::sync_directory;
use varve_namespace::StoreKey;

use super::database::RocksDb;
use super::manifest::find_session_number;
use super::{Store, convert_error};

/// The properties are within this many bytes of a table's end.
const TAIL_BYTES: u64 = 4096;
/// The end of `rocksdb.creating.session.identity`, whose start is prefix-compressed. Its value
/// follows, and is unique to the `SstFileWriter`. The binding cannot read a table's properties.
const SESSION_PROPERTY_SUFFIX: &[u8] = b"session.identity";
const SESSION_ID_BYTES: usize = 20;
/// A file ID is the end of the session ID: the lowest 62 bits of its lower word, in base 36.
const FILE_ID_BYTES: usize = 12;
/// The database ID in a table of an `SstFileWriter`. The outputs of compactions share a session ID.
const WRITER_NAME: &[u8] = b"SST Writer";
/// Holds the temporary database of [`Store::is_table_intact`].
const SCRATCH_DIRECTORY_NAME: &str = "table-check";

fn find_file_id(contents: &[u8]) -> Option<Bytes> {
    let mut windows = contents.windows(SESSION_PROPERTY_SUFFIX.len() + SESSION_ID_BYTES).rev();
    let session_id = windows.find_map(|it| it.strip_prefix(SESSION_PROPERTY_SUFFIX))?;
    Some(Bytes::copy_from_slice(&session_id[SESSION_ID_BYTES - FILE_ID_BYTES..]))
}

fn encode_file_id(session_number: u64) -> Bytes {
    const DIGITS: &[u8; 36] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
    let number = session_number & (u64::MAX >> 2);
    let encode_digit = |index| DIGITS[(number / 36u64.pow(index) % 36) as usize];
    (0..FILE_ID_BYTES as u32).rev().map(encode_digit).collect()
}

/// Returns up to `max_bytes` from `offset` on, and whether they are the file's last.
fn read_chunk(path: &Path, offset: u64, max_bytes: u64) -> io::Result<(Bytes, bool)> {
    let file = File::open(path)?;
    let remaining_bytes = file.metadata()?.len().saturating_sub(offset);
    let mut bytes = vec![0; remaining_bytes.min(max_bytes) as usize];
    file.read_exact_at(&mut bytes, offset)?;
    Ok((bytes.into(), remaining_bytes <= max_bytes))
}

/// A table that a checkpoint may have written.
struct CheckpointTable {
    path: PathBuf,
    /// From the manifest if the file is missing, or its end is unreadable.
    file_id: Bytes,
}

impl Store {
    fn iterate_checkpoint_tables(&self) -> impl Iterator<Item = CheckpointTable> {
        let state_key = StoreKey::ShardState.encode();
        let tables = self.database.rocksdb.live_files().into_iter().flatten();
        let tables = tables.filter(move |table| {
            table.column_family_name == self.family_name
                && table.end_key.as_ref() == Some(&state_key)
        });
        tables.filter_map(|table| {
            let path = self.database.rocksdb.path().join(table.name.trim_start_matches('/'));
            let offset = (table.size as u64).saturating_sub(TAIL_BYTES);
            let (tail, _) = read_chunk(&path, offset, TAIL_BYTES).unwrap_or_default();
            let is_ingested = tail.windows(WRITER_NAME.len()).any(|window| window == WRITER_NAME);
            let file_id = match find_file_id(&tail) {
                Some(file_id) => is_ingested.then_some(file_id)?,
                None => encode_file_id(find_session_number(self.database.rocksdb.path(), &table)?),
            };
            Some(CheckpointTable { path, file_id })
        })
    }

    fn find_table_path(&self, file_id: &Bytes) -> Option<PathBuf> {
        self.iterate_checkpoint_tables().find(|it| it.file_id == file_id).map(|table| table.path)
    }

    /// Reads `contents` through a temporary database, because the binding cannot verify one file.
    /// Calls on one database must not overlap.
    fn is_table_intact(&self, contents: &[u8]) -> io::Result<bool> {
        let directory = self.database.rocksdb.path().join(SCRATCH_DIRECTORY_NAME);
        if directory.try_exists()? {
            fs::remove_dir_all(&directory)?;
        }
        let database = RocksDb::open_default(&directory).map_err(convert_error)?;
        let path = directory.join("candidate");
        fs::write(&path, contents)?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        let result = database.ingest_external_file_opts(&options, vec![path]).and_then(|()| {
            database.iterator(IteratorMode::Start).try_for_each(|pair| pair.map(drop))
        });
        drop(database);
        fs::remove_dir_all(&directory)?;
        match result {
            Err(error) if error.kind() == ErrorKind::IOError => Err(convert_error(error)),
            result => Ok(result.is_ok()),
        }
    }

    /// Returns the file IDs of the checkpoints' tables that are damaged or unreadable.
    pub(super) fn find_damaged_tables(&self) -> io::Result<Vec<Bytes>> {
        // A table that a compaction deletes meanwhile would count as missing.
        self.database.run_without_deletions(|| {
            let mut file_ids = Vec::new();
            for table in self.iterate_checkpoint_tables() {
                if !fs::read(&table.path).map_or(Ok(false), |it| self.is_table_intact(&it))? {
                    file_ids.push(table.file_id);
                }
            }
            Ok(file_ids)
        })
    }

    /// Returns `None` if this store has no such table, or cannot read the chunk.
    pub(super) fn read_table_chunk(
        &self,
        file_id: &Bytes,
        offset: usize,
        max_bytes: usize,
    ) -> Option<(Bytes, bool)> {
        read_chunk(&self.find_table_path(file_id)?, offset as u64, max_bytes as u64).ok()
    }

    /// If `contents` are an intact copy of one of this store's tables, overwrites that file and
    /// returns its path.
    pub(super) fn restore_table(&self, contents: &[u8]) -> io::Result<Option<PathBuf>> {
        let Some(file_id) = find_file_id(contents) else { return Ok(None) };
        self.database.run_without_deletions(|| {
            match self.find_table_path(&file_id) {
                Some(path) if self.is_table_intact(contents)? => {
                    // In place, because RocksDB keeps the file open. Only damaged bytes change, so
                    // neither a concurrent read nor a crash sees further damage.
                    let file =
                        File::options().write(true).create(true).truncate(false).open(&path)?;
                    file.write_all_at(contents, 0)?;
                    file.sync_data()?;
                    sync_directory(self.database.rocksdb.path())?;
                    Ok(Some(path))
                }
                _ => Ok(None),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use varve_core::StoreReader;

    use super::super::tests::{create_store, open_store};
    use super::*;

    /// Writes a checkpoint in which all values are `version`, and returns its table.
    fn write_checkpoint(store: &Store, version: u8) -> Vec<u8> {
        let keys = (0..600u32).map(|index| index.to_be_bytes().to_vec());
        let keys = Vec::from_iter(keys.chain([StoreKey::ShardState.encode()]));
        let value = [version];
        store.stage_writes(keys.iter().map(|key| (&key[..], Some(&value[..])))).unwrap();
        let table = fs::read(store.get_staging_path()).unwrap();
        store.ingest_staged_writes().unwrap();
        table
    }

    #[test]
    fn table_is_restored_only_from_an_intact_copy_of_the_same_file() {
        // The offsets count from the end, and hit the footer, the properties and a data block.
        for distance in [1, 300, 3000] {
            let directory = tempfile::tempdir().unwrap();
            let store = create_store(directory.path());
            // A compaction rewrites the first table at once.
            let [_, older, expected] = [0, 1, 2].map(|version| write_checkpoint(&store, version));
            let file_id = find_file_id(&expected).unwrap();
            let path = store.find_table_path(&file_id).unwrap();
            assert!(store.find_damaged_tables().unwrap().is_empty());
            drop(store);
            let flip_bit = |offset: usize| {
                [&expected[..offset], &[expected[offset] ^ 1], &expected[offset + 1..]].concat()
            };
            fs::write(&path, flip_bit(expected.len() - distance)).unwrap();

            let store = open_store(directory.path(), 1 << 20).unwrap();
            assert_eq!(store.restore_table(&flip_bit(0)).unwrap(), None);
            assert_ne!(store.restore_table(&older).unwrap().unwrap(), path);
            assert_eq!(store.find_damaged_tables().unwrap(), [file_id], "distance {distance}");
            assert_eq!(store.restore_table(&expected).unwrap(), Some(path));
            for index in 0..600u32 {
                assert_eq!(store.get_value(&index.to_be_bytes()).unwrap(), Some(vec![2]));
            }
            store.compact_tables().unwrap();
            assert_eq!(store.iterate_checkpoint_tables().count(), 0);
        }
    }

    #[test]
    fn missing_or_truncated_table_is_restored_from_another_replica() {
        for is_missing in [false, true] {
            let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let [source, store] = directories.each_ref().map(|it| create_store(it.path()));
            let tables = [0, 1].map(|version| write_checkpoint(&source, version));
            for table in &tables {
                store.stage_table(table).and_then(|()| store.ingest_staged_writes()).unwrap();
            }
            let path = store.find_table_path(&find_file_id(&tables[1]).unwrap()).unwrap();
            drop(store);
            if is_missing { fs::remove_file(&path) } else { fs::write(&path, b"") }.unwrap();
            let store = open_store(directories[1].path(), 1 << 20).unwrap();
            let [id] = store.find_damaged_tables().unwrap().try_into().unwrap();
            let (contents, _) = source.read_table_chunk(&id, 0, usize::MAX).unwrap();
            assert_eq!(store.restore_table(&contents).unwrap(), Some(path));
            assert_eq!(store.get_value(&0u32.to_be_bytes()).unwrap(), Some(vec![1]));
        }
    }

    #[test]
    fn truncated_tables_of_equal_size_get_their_own_contents() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, store] = directories.each_ref().map(|it| create_store(it.path()));
        let tables = [0, 100, 101, 102].map(|version| write_checkpoint(&source, version));
        assert!(tables[1..].iter().all(|table| table.len() == tables[1].len()));
        for table in &tables[..3] {
            store.stage_table(table).and_then(|()| store.ingest_staged_writes()).unwrap();
        }
        let paths =
            [1, 2].map(|it| store.find_table_path(&find_file_id(&tables[it]).unwrap()).unwrap());
        drop(store);
        paths.iter().for_each(|path| fs::write(path, b"").unwrap());
        let store = open_store(directories[1].path(), 1 << 20).unwrap();
        assert_eq!(store.restore_table(&tables[3]).unwrap(), None);
        for id in store.find_damaged_tables().unwrap().iter().rev() {
            let (contents, _) = source.read_table_chunk(id, 0, usize::MAX).unwrap();
            store.restore_table(&contents).unwrap();
        }
        assert!(paths.map(|path| fs::read(path).unwrap()) == tables[1..3]);
        assert_eq!(store.get_value(&0u32.to_be_bytes()).unwrap(), Some(vec![101]));
    }

    #[test]
    fn wrongly_guessed_table_is_not_read() {
        for is_reopened in [false, true] {
            let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let [other, mut store] = directories.each_ref().map(|it| create_store(it.path()));
            let [_, table] = [0, 1].map(|version| write_checkpoint(&store, version));
            let path = store.find_table_path(&find_file_id(&table).unwrap()).unwrap();
            fs::write(path, write_checkpoint(&other, 2)).unwrap();
            if is_reopened {
                drop(store);
                store = open_store(directories[1].path(), 1 << 20).unwrap();
            }
            for index in 0..600u32 {
                assert_ne!(store.get_value(&index.to_be_bytes()).ok(), Some(Some(vec![2])));
            }
        }
    }
}
