//! What RocksDB does with damaged table files.

use std::collections::BTreeMap;
use std::fs;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};

use varve_core::StoreReader;
use varve_host::scan_until_gap;

use super::Store;
use super::tests::{create_store, open_store};

type Pairs = BTreeMap<Vec<u8>, Vec<u8>>;

fn create_pairs(indexes: Range<u64>, version: u64) -> Pairs {
    let mut random = fastrand::Rng::with_seed(version);
    let create_key = |index: u64| {
        [&b"e"[..], &index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes(), b"a-long-name"]
            .concat()
    };
    indexes.map(|index| (create_key(index), (0..60).map(|_| random.u8(..)).collect())).collect()
}

fn write_pairs(store: &Store, pairs: &Pairs) {
    store.write_atomically(pairs.iter().map(|(key, value)| (&key[..], Some(&value[..])))).unwrap();
}

/// Creates a store whose newer table overwrites some keys of the older. Returns its contents and the
/// path of the newer table.
fn create_two_tables(directory: &Path) -> (Pairs, PathBuf) {
    let store = create_store(directory);
    let (mut pairs, newer_pairs) = (create_pairs(0..600, 1), create_pairs(300..700, 2));
    write_pairs(&store, &pairs);
    write_pairs(&store, &newer_pairs);
    pairs.extend(newer_pairs);
    let tables = store.database.rocksdb.live_files().unwrap();
    (pairs, directory.join(&tables.iter().map(|table| &table.name).max().unwrap()[1..]))
}

/// Reads from `stores` in turn. Returns the keys that some store could read.
fn merge_stores(stores: &[Store]) -> Pairs {
    let (mut pairs, mut start, mut gap_ends) = (Pairs::new(), Vec::new(), Vec::new());
    for store in stores.iter().cycle() {
        let result = scan_until_gap(store, &start, b"z", &mut |key, value| {
            assert_eq!(pairs.insert(key.into(), value.into()), None, "a key was visited twice");
            ControlFlow::Continue(())
        });
        let Err(gap) = result else { break };
        if gap.keys.start != start {
            gap_ends.clear();
        }
        gap_ends.push(gap.keys.end);
        start = gap.keys.start.into();
        if gap_ends.len() == stores.len() {
            start = gap_ends.drain(..).min().unwrap().into();
        }
    }
    pairs
}

#[test]
fn copies_merge_unless_their_bad_blocks_are_the_same() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let copies = directories.each_ref().map(|directory| create_two_tables(directory.path()));
    let tables = copies.each_ref().map(|(_, path)| fs::read(path).unwrap());
    let expected = &copies[0].0;
    // A block has about 4,000 bytes.
    for offsets in [[100, 6000], [10_000, 6000], [6000, 22_000], [10_000, 10_001]] {
        let stores = [0, 1].map(|index| {
            let mut table = tables[index].clone();
            table[offsets[index]] ^= 1;
            fs::write(&copies[index].1, table).unwrap();
            open_store(directories[index].path(), 1 << 20).unwrap()
        });
        let merged = merge_stores(&stores);
        assert!(merged.iter().all(|(key, value)| expected[key] == *value), "{offsets:?}");
        // A block has about 50 keys, and hides about 40 more in the older table.
        let expected_loss = if offsets == [10_000, 10_001] { 50..100 } else { 0..1 };
        assert!(
            expected_loss.contains(&(expected.len() - merged.len())),
            "{offsets:?}: {}",
            merged.len()
        );
    }
}

#[test]
fn damage_anywhere_in_a_table_permits_writes_and_shows_no_older_value() {
    let directory = tempfile::tempdir().unwrap();
    let size = fs::metadata(create_two_tables(directory.path()).1).unwrap().len() as usize;
    // The filter, the index, the properties and the footer follow the data.
    let flipped_offsets =
        (size - 1900..size).rev().step_by(150).chain([0]).map(|it| (size, Some(it)));
    for (length, offset) in flipped_offsets.chain([(0, None), (size / 2, None)]) {
        let directory = tempfile::tempdir().unwrap();
        let (expected, path) = create_two_tables(directory.path());
        let mut table = fs::read(&path).unwrap();
        table.truncate(length);
        offset.and_then(|offset| table.get_mut(offset)).into_iter().for_each(|byte| *byte ^= 1);
        fs::write(path, table).unwrap();
        let store = open_store(directory.path(), 1 << 20).unwrap();
        for (key, value) in &expected {
            assert!(
                store.get_value(key).ok().is_none_or(|it| it.as_ref() == Some(value)),
                "{offset:?}"
            );
        }
        store.write_to_memtable([(&b"z"[..], Some(&b"state"[..]))].into_iter()).unwrap();
        store.flush_memtable().unwrap();
        assert!(
            merge_stores(&[store]).iter().all(|(key, value)| expected[key] == *value),
            "{offset:?}"
        );
        let store = open_store(directory.path(), 1 << 20).unwrap();
        assert_eq!(store.get_value(b"z").unwrap().unwrap(), b"state");
    }
}

#[test]
fn uncached_read_finds_damage_in_blocks_that_are_cached() {
    let count_keys = |reader: &dyn StoreReader| {
        let mut key_count = 0;
        let result = reader.scan_range(b"", b"z", &mut |_, _| {
            key_count += 1;
            ControlFlow::Continue(())
        });
        result.map(|()| key_count)
    };
    for damages_footer in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (pairs, path) = create_two_tables(directory.path());
        let store = open_store(directory.path(), 64 << 20).unwrap();
        assert_eq!(count_keys(&store).unwrap(), pairs.len());
        assert_eq!(store.read_uncached(count_keys).unwrap(), pairs.len());
        let mut bytes = fs::read(&path).unwrap();
        let offset = if damages_footer { bytes.len() - 1 } else { 100 };
        bytes[offset] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert_eq!(count_keys(&store).unwrap(), pairs.len());
        assert!(store.read_uncached(count_keys).is_err(), "offset {offset}");
    }
}
