//! Damage to the index, and to the server's other files.

use std::path::Path;

use super::*;

const OBJECT_COUNT: u64 = 1000;
const INDEX_NAMES: [&str; 2] = ["index", "index-copy"];

/// Returns a store whose objects are all in a checkpoint, and their references.
fn create_objects() -> (Fixture, Vec<ObjectReference>) {
    let fixture = Fixture::new();
    let create_object = |index: u64| {
        let id = ObjectId { inode: InodeId(index), index: 1 };
        let object = ObjectReference { id, ..fixture.get_object(DataEpoch(0), &[]) };
        let data = Bytes::from(index.to_le_bytes().to_vec());
        let request = create_write(object.clone(), 0, 8, &data);
        let response = fixture.store.execute_request(
            &fixture.session,
            &request,
            &data,
            Duration::ZERO,
            &|_, _| {},
        );
        let Ok(DataOutput::Written { status, .. }) = response.unwrap().reply else {
            panic!("{index}")
        };
        ObjectReference { version: status.version, ..object }
    };
    let objects = Vec::from_iter((0..OBJECT_COUNT).map(create_object));
    assert_eq!(count_lost_objects(&fixture, &objects), 0);
    fixture.store.write_checkpoint();
    (fixture.restart_store(), objects)
}

fn count_lost_objects(fixture: &Fixture, objects: &[ObjectReference]) -> usize {
    let is_lost = |object: &&ObjectReference| {
        let result = fixture.read_bytes((*object).clone());
        result.map(|bytes| assert_eq!(bytes, object.id.inode.0.to_le_bytes())).is_err()
    };
    objects.iter().filter(is_lost).count()
}

fn restart_with_damage(fixture: Fixture, damage: impl FnOnce(&Path)) -> Fixture {
    drop(fixture.store);
    damage(fixture.directory.path());
    Fixture::open_store(fixture.directory, fixture.config)
}

/// Applies `change` to the largest file in `directory` whose name contains `pattern`.
fn change_file(directory: &Path, pattern: &str, change: fn(&mut Vec<u8>)) {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.file_name().to_str().unwrap().contains(pattern));
    let path = entries.max_by_key(|entry| entry.metadata().unwrap().len()).unwrap().path();
    let mut bytes = fs::read(&path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn flip_bit(bytes: &mut [u8], percentile: usize) {
    bytes[(bytes.len() - 1) * percentile / 100] ^= 1;
}

/// Does the work of the server's background thread.
fn repair_index(fixture: &Fixture) -> std::io::Result<()> {
    let disk = fixture.store.get_disk();
    std::iter::successors(Some(Vec::new()), |key| disk.verify_index_rows(key)).for_each(drop);
    while disk.advance_index_rebuild()? {}
    Ok(())
}

#[test]
fn any_damage_to_one_copy_of_the_index_loses_nothing_and_is_repaired() {
    type Change = fn(&mut Vec<u8>);
    let changes: [(&str, Change); 6] = [
        (".sst", |bytes| flip_bit(bytes, 50)),
        (".sst", |bytes| flip_bit(bytes, 100)),
        (".sst", |bytes| bytes.truncate(1000)),
        ("MANIFEST", |bytes| flip_bit(bytes, 50)),
        ("MANIFEST", |bytes| bytes.truncate(bytes.len() - 1)),
        ("CURRENT", Vec::clear),
    ];
    let (mut fixture, objects) = create_objects();
    let counter = fixture.get_object(DataEpoch(0), &[]);
    for (value, (pattern, change)) in (0..).zip(changes) {
        for name in INDEX_NAMES {
            let expected = [value, name.len() as u8];
            fixture.write_bytes(counter.clone(), 0, &expected);
            fixture.store.write_checkpoint();
            fixture =
                restart_with_damage(fixture, |path| change_file(&path.join(name), pattern, change));
            assert_eq!(count_lost_objects(&fixture, &objects), 0, "{name}/{pattern}");
            assert_eq!(fixture.read_bytes(counter.clone()).unwrap(), expected);
            repair_index(&fixture).unwrap();
        }
    }
}

#[test]
fn copies_of_the_index_with_different_bad_blocks_make_a_whole_one() {
    let (fixture, objects) = create_objects();
    let fixture = restart_with_damage(fixture, |path| {
        change_file(&path.join(INDEX_NAMES[0]), ".sst", |bytes| flip_bit(bytes, 30));
        change_file(&path.join(INDEX_NAMES[1]), ".sst", |bytes| flip_bit(bytes, 60));
    });
    assert_eq!(count_lost_objects(&fixture, &objects), 0);
    repair_index(&fixture).unwrap();
    let fixture =
        restart_with_damage(fixture, |path| fs::remove_dir_all(path.join(INDEX_NAMES[0])).unwrap());
    assert_eq!(count_lost_objects(&fixture, &objects), 0);
}

#[test]
fn block_that_is_bad_in_both_copies_costs_only_its_objects() {
    let (fixture, objects) = create_objects();
    let fixture = restart_with_damage(fixture, |path| {
        for name in INDEX_NAMES {
            change_file(&path.join(name), ".sst", |bytes| flip_bit(bytes, 50));
        }
    });
    let lost_count = count_lost_objects(&fixture, &objects);
    assert!((1..100).contains(&lost_count), "{lost_count} objects are unreadable");
    repair_index(&fixture).unwrap_err();

    let fixture = fixture.restart_store();
    repair_index(&fixture).unwrap();
    assert!((lost_count..=lost_count + 1).contains(&count_lost_objects(&fixture, &objects)));
    assert!(fixture.run_scrub().has_lost_records);
    let objects = objects.iter().map(|object| object.id).collect();
    fixture.send_request(DataRequest::Delete { objects }, &[]).unwrap();
    assert_eq!(fixture.list_inodes(), []);
}

#[test]
fn damage_to_the_journal_or_the_incarnations_after_a_checkpoint_loses_nothing() {
    let (mut fixture, objects) = create_objects();
    let damages: [fn(&Path); 4] = [
        |path| change_file(path, "incarnations", |bytes| flip_bit(bytes, 50)),
        |path| change_file(&path.join("journal"), "header", |bytes| flip_bit(bytes, 50)),
        |path| change_file(&path.join("journal"), "segment-000000", |bytes| bytes.fill(1)),
        |path| change_file(&path.join("journal"), "segment-000001", Vec::clear),
    ];
    let counter = fixture.get_object(DataEpoch(0), &[]);
    for (value, damage) in (0..).zip(damages) {
        fixture = restart_with_damage(fixture, damage);
        assert_eq!(count_lost_objects(&fixture, &objects), 0);
        fixture.write_bytes(counter.clone(), 0, &[value]);
        fixture = fixture.restart_store();
        assert_eq!(fixture.read_bytes(counter.clone()).unwrap(), [value]);
        fixture.store.write_checkpoint();
    }
}
