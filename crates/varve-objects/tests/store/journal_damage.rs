//! One changed bit in the journal of a killed server.

use bytes::Bytes;
use varve_objects::SimulatedDisk;
use varve_proto::{DataOutput, DataRequest, InodeId, ObjectRange, ObjectReference, Truncation};

use crate::support::{Server, create_reference};

const OBJECT_COUNT: u64 = 6;
const MAX_SIZE: usize = 20_000;

/// Applies a write or a confirmed truncation to the object, its reference and `contents`.
fn change_object(
    server: &Server,
    random: &mut fastrand::Rng,
    (object, contents): &mut (ObjectReference, Vec<u8>),
) {
    let offset = random.usize(..MAX_SIZE / 2);
    if random.u8(..5) == 0 {
        object.epoch = object.epoch.get_next();
        let truncations = vec![Truncation { epoch: object.epoch, size: offset as u64 }];
        server.read_object(&ObjectReference { truncations, ..object.clone() });
        object.confirmed_epoch = object.epoch;
        return contents.truncate(offset);
    }
    let end = offset + random.usize(1..MAX_SIZE / 2);
    contents.resize(contents.len().max(end), 0);
    random.fill(&mut contents[offset..end]);
    match server.write_bytes(object, offset as u64, &contents[offset..end]) {
        Ok(DataOutput::Written { status, .. }) => object.version = status.version,
        reply => panic!("unexpected reply {reply:?}"),
    }
}

/// Returns whether an object was lost.
fn run_seed(seed: u64, half_indexes: &[usize]) -> bool {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut server = Server::open_disk(SimulatedDisk::format_disk(seed));
    let mut objects = vec![(create_reference(), Vec::new()); OBJECT_COUNT as usize];
    (0..).zip(&mut objects).for_each(|(index, (object, _))| object.id.inode = InodeId(index));
    for step in 0..30 {
        let index = random.usize(..objects.len());
        change_object(&server, &mut random, &mut objects[index]);
        if step == seed % 40 {
            server.store.write_checkpoint();
        }
    }
    server.disk.damage_journal_halves(half_indexes);
    server.restart_server(random.bool());

    objects.retain(|(object, expected)| {
        let range = ObjectRange { offset: 0, length: MAX_SIZE as u32 };
        let request = DataRequest::Read { object: object.clone(), range };
        let (reply, bytes) = server.send_request(&request, &Bytes::new()).unwrap();
        let is_valid =
            reply.as_ref().map_or_else(|error| error.is_data_loss(), |_| bytes == *expected);
        assert!(is_valid, "seed {seed}: wrong result {reply:?} for {object:?}");
        reply.is_ok()
    });
    let lost_count = OBJECT_COUNT as usize - objects.len();
    assert!(lost_count <= 1, "seed {seed}: one record has cost {lost_count} objects");
    objects.iter_mut().for_each(|object| change_object(&server, &mut random, object));
    server.restart_server(true);
    for (object, expected) in objects {
        assert!(server.read_object(&object) == expected, "seed {seed}: {object:?} has changed");
    }
    lost_count > 0
}

#[test]
fn damaged_record_costs_only_its_object_and_gives_no_wrong_byte() {
    let loss_count = (0..400).filter(|seed| run_seed(*seed, &[0, 1])).count();
    assert!(loss_count > 50, "only {loss_count} seeds have damaged a record");
}

#[test]
fn damage_to_one_copy_of_a_record_loses_nothing() {
    for seed in 0..400 {
        assert!(!run_seed(seed, &[usize::from(seed % 4 == 0)]), "seed {seed} has lost an object");
    }
}
