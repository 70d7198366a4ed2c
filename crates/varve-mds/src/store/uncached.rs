//! Reads a store through a second, read-only instance of its database.
//!
//! RocksDB has no read option that bypasses cached blocks, indexes and footers, which would hide
//! damage that their files have received since.

use std::fs::File;
use std::io;

use rocksdb::{DEFAULT_COLUMN_FAMILY_NAME, Options, ReadOptions};
use rustix::fs::{Advice, fadvise};
use varve_core::{ScanVisitor, StoreReader};

use super::database::RocksDb;
use super::snapshot::scan_family;
use super::{Store, convert_error};

/// With a limit, RocksDB opens only the tables that a read needs.
const MAX_OPEN_FILE_COUNT: i32 = 32;

struct UncachedReader<'a> {
    rocksdb: &'a RocksDb,
    family: std::sync::Arc<rocksdb::BoundColumnFamily<'a>>,
}

impl StoreReader for UncachedReader<'_> {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.rocksdb.get_cf(&self.family, key).map_err(convert_error)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor) -> io::Result<()> {
        scan_family(self.rocksdb, &self.family, ReadOptions::default(), start..end, visit)
    }
}

impl Store {
    /// Makes later reads of the table files come from the disk.
    pub(super) fn drop_page_cache(&self) -> io::Result<()> {
        let rocksdb = &self.database.rocksdb;
        let tables = rocksdb.live_files().map_err(convert_error)?;
        for table in tables.iter().filter(|table| table.column_family_name == self.family_name) {
            // A compaction may have deleted it. Otherwise the read reports the error.
            if let Ok(file) = File::open(rocksdb.path().join(table.name.trim_start_matches('/'))) {
                fadvise(file, 0, None, Advice::DontNeed)?;
            }
        }
        Ok(())
    }

    /// Calls `read` with a reader of the table files, which ignores the lost ranges.
    pub(super) fn read_uncached<T>(
        &self,
        read: impl FnOnce(&dyn StoreReader) -> io::Result<T>,
    ) -> io::Result<T> {
        let primary = &self.database.rocksdb;
        let mut options = Options::default();
        options.set_paranoid_checks(false);
        options.set_skip_stats_update_on_db_open(true);
        options.set_max_open_files(MAX_OPEN_FILE_COUNT);
        let mut names = vec![DEFAULT_COLUMN_FAMILY_NAME, &self.family_name];
        names.dedup();
        // A table that a compaction deletes during the read would count as damaged.
        self.database.run_without_deletions(|| {
            let rocksdb = RocksDb::open_cf_for_read_only(&options, primary.path(), names, false)
                .map_err(convert_error)?;
            let family = rocksdb.cf_handle(&self.family_name).expect("the family was opened");
            read(&UncachedReader { rocksdb: &rocksdb, family })
        })
    }
}
