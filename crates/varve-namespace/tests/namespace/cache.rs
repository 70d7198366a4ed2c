//! The cache and the store together always show the latest value.

use std::collections::BTreeMap;

use varve_namespace::{Action, Namespace, StoreKey};
use varve_proto::{Change, DirectoryHandle, ListingCursor, Name, Node};

use crate::shard::{SHARD, Shard, create_name};

fn list_entries(shard: &mut Shard, directory: DirectoryHandle) -> BTreeMap<Name, Node> {
    let inline_entries =
        shard.read_value(|namespace| Ok(namespace.get_stripe(&directory)?.inline_entries.clone()));
    let entries = inline_entries.unwrap().unwrap_or_else(|| {
        let snapshot = shard.namespace.create_stripe_snapshot(directory.inode);
        let mut entries = Vec::new();
        let mut cursor = ListingCursor::AtHash(0);
        loop {
            let (page, is_last) = snapshot.read_page(&shard.store, &cursor, 7).unwrap();
            entries.extend(page);
            if is_last {
                return entries;
            }
            cursor = ListingCursor::After(entries.last().unwrap().name.clone());
        }
    });
    assert!(entries.is_sorted_by(|left, right| left.name < right.name));
    entries.into_iter().map(|entry| (entry.name, entry.node)).collect()
}

/// The directory grows beyond the inline limit and empties again, in turns.
#[test]
fn lookups_and_listings_match_a_map_across_checkpoints_evictions_and_late_reads() {
    for seed in 0..40 {
        let mut random = fastrand::Rng::with_seed(seed);
        let cache_bytes = [0, 4000, 1 << 20][seed as usize % 3];
        let mut shard = Shard::new();
        let parent = shard.create_directory(shard.root, "directory", 0);
        let mut expected = BTreeMap::new();
        let mut checkpoint = None;
        let mut late_reads = Vec::new();
        for step in 0..6000 {
            let name = create_name(random.u32(..60));
            let is_growing = step / 1000 % 2 == 0;
            match random.u32(..20) {
                0 => match checkpoint.take() {
                    Some(writes) => shard.finish_checkpoint(&writes),
                    None => checkpoint = Some(shard.start_checkpoint(cache_bytes)),
                },
                1 => assert_eq!(list_entries(&mut shard, parent), expected, "seed {seed}"),
                2..5 => {
                    // As on a shard, a read starts only after a cache miss.
                    if let Err(varve_namespace::ReadError::Miss(key)) =
                        shard.namespace.find_entry(&shard.caller, &parent, &name)
                    {
                        late_reads.push((
                            shard.store.load_value(&key),
                            shard.namespace.get_generation_number(),
                        ));
                    }
                }
                5 if !late_reads.is_empty() => {
                    let (value, generation_number) =
                        late_reads.swap_remove(random.usize(..late_reads.len()));
                    shard.namespace.insert_loaded(value, generation_number);
                }
                5..9 => assert_eq!(
                    shard.find_entry(parent, &name),
                    expected.get(&name).copied(),
                    "seed {seed}"
                ),
                _ if expected.remove(&name).is_some() => {
                    shard.run_change(Change::create_unlink(parent, name)).unwrap();
                }
                _ if is_growing => {
                    let file = shard.create_file(parent, &name);
                    expected.insert(name, Node::File(file));
                }
                _ => {}
            }
        }
        assert_eq!(shard.namespace.get_counts().file_count, expected.len() as u64);
    }
}

#[test]
fn file_that_is_removed_before_a_checkpoint_never_reaches_the_store() {
    let mut shard = Shard::new();
    let parent = shard.root;
    for index in 0..40 {
        shard.create_file(parent, index);
    }
    assert_eq!(shard.write_checkpoint(), 1 + 2 * 40);
    shard.create_file(parent, "temporary");
    shard.run_change(Change::create_unlink(parent, create_name("temporary"))).unwrap();
    assert_eq!(shard.write_checkpoint(), 1);
    assert_eq!(shard.write_checkpoint(), 0);
}

#[test]
fn removing_every_entry_leaves_only_the_stripe_in_the_store() {
    let mut shard = Shard::new();
    let parent = shard.root;
    for index in 0..100 {
        shard.create_file(parent, index);
    }
    for index in 0..100 {
        shard.write_checkpoint();
        shard.run_change(Change::create_unlink(parent, create_name(index))).unwrap();
    }
    shard.write_checkpoint();
    assert_eq!(
        Vec::from_iter(shard.store.0.into_keys()),
        [StoreKey::Stripe(parent.inode).encode()]
    );
}

#[test]
fn new_names_need_no_store_read_and_names_added_during_a_scan_are_found() {
    let mut shard = Shard::new();
    let parent = shard.root;
    let mut count_reads = |indexes: std::ops::Range<u32>| {
        shard.store_read_count = 0;
        for index in indexes {
            shard.create_file(parent, index);
        }
        shard.store_read_count
    };
    assert!(count_reads(0..300) < 10);
    // The first filter overflows.
    assert!(count_reads(300..5000) > 4000);
    shard.write_checkpoint();
    shard.create_file(parent, 5000);
    let scan = (0..1000).find_map(|_| shard.namespace.count_empty_read(parent.inode)).unwrap();
    let snapshot = shard.store.clone();
    shard.create_file(parent, 5001);
    shard.write_checkpoint();
    shard.write_checkpoint();
    shard.namespace.finish_filter_scan(Some(scan.build_filter(&snapshot).unwrap()));

    shard.store_read_count = 0;
    for index in 0..10_000 {
        assert_eq!(shard.find_entry(parent, &create_name(index)).is_some(), index <= 5001);
    }
    assert!((5002..5050).contains(&shard.store_read_count), "{}", shard.store_read_count);
}

#[test]
fn replay_loads_the_old_value_of_each_key_that_an_action_replaces() {
    let mut shard = Shard::new();
    let parent = shard.root;
    let directory = shard.create_directory(parent, "directory", 0);
    let files = Vec::from_iter((0..40).map(|index| shard.create_file(parent, index)));
    let (id, inode) = (files[1].inode, shard.namespace.get_inode(files[1]).unwrap().clone());
    shard.write_checkpoint();
    let removal = shard.plan_change(&Change::create_rmdir(parent, create_name("directory"))).steps;
    let entry_key = StoreKey::Entry(parent.inode, create_name("directory"));
    for (action, expected_keys) in [
        (&removal[0].action, vec![StoreKey::Stripe(parent.inode), entry_key]),
        (&removal[1].action, vec![StoreKey::Stripe(directory.inode)]),
        (&Action::PutInode { id, inode, is_new: false }, vec![StoreKey::Inode(id)]),
        (&Action::RemoveInode { id }, vec![StoreKey::Inode(id)]),
    ] {
        let mut namespace = Namespace::new(SHARD, Default::default());
        let mut keys = Vec::new();
        while let Err(key) = namespace.pin_modified_key(action) {
            namespace.insert_loaded(shard.store.load_value(&key), 0);
            keys.push(key);
        }
        assert_eq!(keys, expected_keys, "{action:?}");
    }
}
