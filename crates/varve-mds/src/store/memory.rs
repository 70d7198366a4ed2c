//! Keeps the block cache free of the table files that compaction has replaced.

use rocksdb::properties::BLOCK_CACHE_USAGE;

use super::Database;

impl Database {
    /// Returns the bytes of the blocks, indexes and filters in the block cache.
    pub(crate) fn get_cache_bytes(&self) -> u64 {
        self.rocksdb.property_int_value(BLOCK_CACHE_USAGE).ok().flatten().unwrap_or(0)
    }

    /// If a point read spans the end of a compaction, RocksDB keeps that compaction's input files,
    /// and their cached blocks, until the next one. Enabling deletions is its only way to search
    /// for them earlier.
    pub(crate) fn delete_obsolete_files(&self) -> Result<(), rocksdb::Error> {
        self.rocksdb.disable_file_deletions()?;
        self.rocksdb.enable_file_deletions()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::time::{Duration, Instant};

    use crate::store::{Store, tests};

    const KEY_COUNT: u32 = 10_000;
    const VALUE: [u8; 200] = [1; 200];
    /// A tenth of the values' bytes.
    const RESIDUAL_CACHE_BYTES: u64 = 200_000;

    fn open_store(directory: &std::path::Path) -> (Store, Vec<[u8; 4]>) {
        drop(tests::create_store(directory));
        let keys = (0..KEY_COUNT).map(u32::to_be_bytes).collect();
        (tests::open_store(directory, 64 << 20).unwrap(), keys)
    }

    fn write_keys(store: &Store, keys: &[[u8; 4]]) {
        store.write_atomically(keys.iter().map(|key| (&key[..], Some(&VALUE[..])))).unwrap();
    }

    fn read_keys(store: &Store, keys: &[[u8; 4]]) {
        drop(store.get_values(keys.iter().map(|key| &key[..])));
    }

    fn compact_store(store: &Store) {
        store.database.rocksdb.compact_range(None::<&[u8]>, None::<&[u8]>);
    }

    /// RocksDB erases blocks on its own threads.
    fn wait_until_uncached(store: &Store) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while let byte_count @ RESIDUAL_CACHE_BYTES.. = store.database.get_cache_bytes() {
            assert!(Instant::now() < deadline, "the cache still holds {byte_count} bytes");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    #[test]
    fn deleted_table_leaves_the_cache_although_its_first_blocks_were_never_read() {
        let directory = tempfile::tempdir().unwrap();
        let (store, keys) = open_store(directory.path());
        write_keys(&store, &keys);
        read_keys(&store, &keys[keys.len() / 2..]);
        assert!(store.database.get_cache_bytes() > RESIDUAL_CACHE_BYTES);
        write_keys(&store, &keys);
        compact_store(&store);
        wait_until_uncached(&store);
    }

    #[test]
    fn table_that_a_read_used_at_the_end_of_its_compaction_leaves_the_cache() {
        let directory = tempfile::tempdir().unwrap();
        let (store, keys) = open_store(directory.path());
        // Long reads, so that one is in progress at the end of most compactions.
        let repeated_keys = vec![keys[0]; 100_000];
        for _ in 0..5 {
            write_keys(&store, &keys);
            read_keys(&store, &keys);
            assert!(store.database.get_cache_bytes() > RESIDUAL_CACHE_BYTES);
            write_keys(&store, &keys);
            let is_compacted = AtomicBool::new(false);
            std::thread::scope(|scope| {
                for _ in 0..4 {
                    scope.spawn(|| {
                        while !is_compacted.load(Relaxed) {
                            read_keys(&store, &repeated_keys);
                        }
                    });
                }
                std::thread::sleep(Duration::from_millis(100));
                compact_store(&store);
                is_compacted.store(true, Relaxed);
            });
            store.database.delete_obsolete_files().unwrap();
            wait_until_uncached(&store);
        }
    }
}
