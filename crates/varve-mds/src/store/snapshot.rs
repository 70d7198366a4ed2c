//! Snapshots of a store, and reads that ignore its lost ranges.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rocksdb::{AsColumnFamilyRef, ReadOptions, SnapshotWithThreadMode};
use varve_core::{ScanVisitor, StoreReader, ValueVisitor};

use super::database::RocksDb;
use super::{Store, convert_error};

type DatabaseSnapshot<'a> = SnapshotWithThreadMode<'a, RocksDb>;

/// Shows the keys that are stored, whether or not they are in a lost range.
pub(super) struct RawReader<'a> {
    store: &'a Store,
    snapshot: Option<&'a Snapshot>,
}

impl<'a> RawReader<'a> {
    pub(super) fn new(store: &'a Store) -> Self {
        Self { store, snapshot: None }
    }

    fn create_read_options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        if let Some(snapshot) = self.snapshot {
            options.set_snapshot(snapshot.cell.borrow_dependent());
            options.fill_cache(snapshot.fills_cache);
        }
        options
    }
}

impl StoreReader for RawReader<'_> {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let (family, options) = (self.store.get_family()?, self.create_read_options());
        self.store.database.rocksdb.get_cf_opt(&family, key, &options).map_err(convert_error)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor) -> io::Result<()> {
        let (family, options) = (self.store.get_family()?, self.create_read_options());
        scan_family(&self.store.database.rocksdb, &family, options, start..end, visit)
    }
}

pub(super) fn scan_family(
    rocksdb: &RocksDb,
    family: &impl AsColumnFamilyRef,
    mut options: ReadOptions,
    Range { start, end }: Range<&[u8]>,
    visit: &mut ScanVisitor,
) -> io::Result<()> {
    // The bound keeps the iterator out of the tombstones that follow the range.
    options.set_iterate_upper_bound(end);
    let mut iterator = rocksdb.raw_iterator_cf_opt(family, options);
    iterator.seek(start);
    while iterator.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
        iterator.next();
    }
    iterator.status().map_err(convert_error)
}

self_cell::self_cell!(
    struct StoreSnapshot {
        owner: Arc<Store>,
        #[covariant]
        dependent: DatabaseSnapshot,
    }
);

/// The contents of a store at one instant.
pub(crate) struct Snapshot {
    cell: StoreSnapshot,
    fills_cache: bool,
}

impl Snapshot {
    pub(crate) fn new(store: Arc<Store>) -> Self {
        let cell = StoreSnapshot::new(store, |store| store.database.rocksdb.snapshot());
        Self { cell, fills_cache: true }
    }

    /// For a scan of the whole store, which would evict the blocks that clients use.
    pub(crate) fn without_caching(self) -> Self {
        Self { fills_cache: false, ..self }
    }

    pub(super) fn get_store(&self) -> &Store {
        self.cell.borrow_owner()
    }

    pub(super) fn get_raw_reader(&self) -> RawReader<'_> {
        RawReader { store: self.get_store(), snapshot: Some(self) }
    }
}

impl StoreReader for Snapshot {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.get_store().check_value(key, self.get_raw_reader().get_value(key)?)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor) -> io::Result<()> {
        self.get_store().get_lost_ranges()?.scan_range(&self.get_raw_reader(), start, end, visit)
    }

    fn visit_values(&self, keys: &[&[u8]], visit: &mut ValueVisitor) -> io::Result<()> {
        let (store, options) = (self.get_store(), self.get_raw_reader().create_read_options());
        let family = store.get_family()?;
        let values = store.database.rocksdb.batched_multi_get_cf_opt(&family, keys, true, &options);
        values.into_iter().enumerate().try_for_each(|(index, value)| {
            let value = store.check_value(keys[index], value.map_err(convert_error)?)?;
            value.map_or(Ok(()), |value| visit(index, &value))
        })
    }
}
