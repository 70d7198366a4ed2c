//! Stamps, write IDs and the transfer of units between two stores.

use bytes::Bytes;
use varve_objects::SimulatedDisk;
use varve_proto::{
    DataEpoch, DataError, DataOutput, DataReply, DataRequest, ObjectReference, ObjectStatus,
    STRIPE_UNIT_BYTES, Space, StampChange, Timestamp, Truncation, UnitImage, UnitSummary, WriteId,
};

use crate::support::{Server, create_header, create_reference};

const UNIT: usize = STRIPE_UNIT_BYTES as usize;

fn start_servers(seed: u64) -> [Server; 2] {
    [0, 1].map(|index| Server::open_disk(SimulatedDisk::format_disk(2 * seed + index)))
}

fn get_stamps(reply: DataReply) -> Vec<StampChange> {
    let Ok(DataOutput::Written { stamps, .. }) = reply else { panic!("unexpected {reply:?}") };
    stamps
}

fn create_write(
    object: &ObjectReference,
    offset: u64,
    data: &[u8],
    id: Option<WriteId>,
) -> DataRequest {
    let shared = id.map(|id| (id, Timestamp(1)));
    DataRequest::Write {
        object: object.clone(),
        header: create_header(offset, data),
        shared,
        stamps_tag: None,
    }
}

/// Writes to `primary`, and returns the request for another copy.
fn write_primary(primary: &Server, write: DataRequest, data: &[u8]) -> DataRequest {
    let stamps = get_stamps(primary.execute_request(write.clone(), data));
    let DataRequest::Write { object, header, shared, .. } = write else { unreachable!() };
    let id = shared.map(|(id, _)| id);
    DataRequest::MirrorWrite {
        object,
        header,
        id,
        stamps,
        modify_time: Timestamp(1),
        payload_tag: None,
    }
}

fn write_both(
    [primary, secondary]: &[Server; 2],
    object: &ObjectReference,
    offset: u64,
    data: &[u8],
) {
    let request = write_primary(primary, create_write(object, offset, data, None), data);
    secondary.execute_request(request, data).unwrap();
}

fn read_unit(
    server: &Server,
    object: &ObjectReference,
    unit_index: u64,
) -> (ObjectStatus, UnitImage, Bytes) {
    let request = DataRequest::ReadUnit { object: object.clone(), unit_index };
    match server.send_request(&request, &Bytes::new()).unwrap() {
        (Ok(DataOutput::Unit { status, unit }), payload) => (status, unit, payload),
        (reply, _) => panic!("unexpected {reply:?}"),
    }
}

fn create_replacement(
    source: &Server,
    object: &ObjectReference,
    unit_index: u64,
) -> (DataRequest, Bytes) {
    let (source, unit, payload) = read_unit(source, object, unit_index);
    (
        DataRequest::ReplaceUnit { object: object.clone(), unit, source, reserved: Space::ZERO },
        payload,
    )
}

fn copy_unit(source: &Server, target: &Server, object: &ObjectReference, unit_index: u64) {
    let (request, payload) = create_replacement(source, object, unit_index);
    target.execute_request(request, &payload).unwrap();
}

fn list_units(server: &Server, object: &ObjectReference) -> Vec<UnitSummary> {
    let mut summaries = Vec::new();
    let mut first_unit_index = 0;
    while first_unit_index != u64::MAX {
        let request = DataRequest::ListUnits { object: object.clone(), first_unit_index };
        let reply = server.execute_request(request, &[]);
        let Ok(DataOutput::Units { units, end_unit_index, .. }) = reply else {
            panic!("{reply:?}")
        };
        summaries.extend(units);
        first_unit_index = end_unit_index;
    }
    summaries
}

/// Returns the count of units that differed.
fn repair_copy([primary, secondary]: &[Server; 2], object: &ObjectReference) -> usize {
    let expected = list_units(primary, object);
    let actual = list_units(secondary, &ObjectReference { is_joining: true, ..object.clone() });
    let units = expected.iter().chain(&actual);
    let differences = units.filter(|unit| expected.contains(unit) != actual.contains(unit));
    let indexes = std::collections::BTreeSet::from_iter(differences.map(|unit| unit.index));
    indexes.iter().for_each(|index| copy_unit(primary, secondary, object, *index));
    indexes.len()
}

#[test]
fn equal_stamps_mean_equal_bytes_and_sizes_after_crashes_and_missed_truncations() {
    let mut difference_count = 0;
    for seed in 0..60 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut servers = start_servers(seed);
        let mut object = create_reference();
        for step in 1..=40 {
            let offset =
                (random.u64(..3) * UNIT as u64 + random.u64(..30_000)).saturating_sub(20_000);
            let data = Bytes::from(vec![step; random.usize(1..20_000)]);
            let server = &mut servers[random.usize(..2)];
            match random.u8(..6) {
                0 => {
                    server.disk.schedule_crash(random.u64(..8));
                    server.send_request(&create_write(&object, offset, &data, None), &data);
                    server.restart_server(random.bool());
                    object.epoch = object.epoch.get_next();
                }
                1 => {
                    object.epoch = object.epoch.get_next();
                    let truncations = vec![Truncation { epoch: object.epoch, size: offset }];
                    list_units(server, &ObjectReference { truncations, ..object.clone() });
                }
                2 => server.store.write_checkpoint(),
                _ => write_both(&servers, &object, offset, &data),
            }
            if step % 10 == 0 {
                object.epoch = object.epoch.get_next();
                difference_count += repair_copy(&servers, &object);
                let [expected, actual] = servers.each_ref().map(|it| it.read_object(&object));
                assert!(actual == expected, "seed {seed}: the copies differ after step {step}");
            }
        }
    }
    assert!(difference_count > 200, "only {difference_count} units differed");
}

#[test]
fn replacement_is_atomic_and_carries_exactly_the_write_ids_of_its_source() {
    let object = create_reference();
    let contents = [vec![1; 9000], vec![2; 30_000]];
    let writes = [0, 1].map(|slot| {
        create_write(&object, 0, &contents[slot as usize], Some(WriteId { slot, sequence: 1 }))
    });
    let mut outcomes = [0, 0];
    for seed in 0..40 {
        let mut servers = start_servers(seed);
        for index in 0..2 {
            servers[index].execute_request(writes[index].clone(), &contents[index]).unwrap();
        }
        let object = ObjectReference { epoch: DataEpoch(1), ..object.clone() };
        let (request, payload) = create_replacement(&servers[0], &object, 0);
        servers[1].disk.schedule_crash(seed % 8);
        servers[1].send_request(&request, &payload);
        servers[1].restart_server(true);
        servers[1].store.write_checkpoint();
        servers[1].restart_server(true);
        let (_, unit, bytes) = read_unit(&servers[1], &object, 0);
        let [(_, WriteId { slot, .. })] = unit.write_ids[..] else { panic!("{unit:?}") };
        assert!(bytes == contents[slot as usize], "seed {seed}: the bytes contradict {unit:?}");
        outcomes[slot as usize] += 1;
    }
    assert!(!outcomes.contains(&0), "{outcomes:?}");
}

#[test]
fn late_mirror_write_or_replacement_does_not_undo_a_later_write() {
    let [primary, secondary] = start_servers(0);
    let object = create_reference();
    let first_write = write_primary(&primary, create_write(&object, 0, b"aa", None), b"aa");
    let (replacement, payload) = create_replacement(&primary, &object, 0);
    let second_write = write_primary(&primary, create_write(&object, 1, b"b", None), b"b");
    secondary.execute_request(second_write, b"b").unwrap();
    assert_eq!(secondary.read_object(&object), b"");
    copy_unit(&primary, &secondary, &object, 0);
    secondary.execute_request(first_write, b"aa").unwrap();
    secondary.execute_request(replacement, &payload).unwrap();
    assert_eq!(secondary.read_object(&object), b"ab");
}

#[test]
fn copies_with_different_bad_blocks_restore_each_other() {
    let servers = start_servers(0);
    let object = create_reference();
    let expected = Vec::from_iter((0..UNIT - 1).map(|offset| offset as u8));
    write_both(&servers, &object, 0, &expected);
    let offsets = servers.each_ref().map(|server| server.disk.corrupt_block(object.id).unwrap());
    assert_ne!(offsets[0] / 4096, offsets[1] / 4096);
    for (target, source) in [(&servers[0], &servers[1]), (&servers[1], &servers[0])] {
        assert_eq!(target.run_scrub().damaged_object_count, 1);
        let reply = target.execute_request(DataRequest::ListDamaged { after: None }, &[]);
        let Ok(DataOutput::Objects { objects, .. }) = reply else { panic!("{reply:?}") };
        assert_eq!(Vec::from_iter(objects.iter().map(|summary| summary.id)), [object.id]);
        assert!(list_units(target, &object)[0].has_bad_blocks);

        let (_, unit, payload) = read_unit(source, &object, 0);
        let mut other_version = unit.clone();
        other_version.stamp.counter += 1;
        let restore_unit = |unit| {
            target.execute_request(
                DataRequest::RestoreUnit { object: object.clone(), unit },
                &payload,
            )
        };
        assert!(matches!(restore_unit(other_version), Err(DataError::DamagedObject { .. })));
        assert_eq!(restore_unit(unit), Ok(DataOutput::Done));
        assert!(target.read_object(&object) == expected);
        assert_eq!(target.run_scrub().damaged_object_count, 0);
    }
}

#[test]
fn deleted_copy_refuses_earlier_epochs_until_its_incarnation_ends() {
    let [mut server, _] = start_servers(0);
    let incarnation = Some(server.run_scrub().incarnation);
    let create_object =
        |epoch| ObjectReference { epoch: DataEpoch(epoch), incarnation, ..create_reference() };
    let delete_copy = |server: &Server, epoch| {
        server.execute_request(DataRequest::DeleteCopy { object: create_object(epoch) }, &[])
    };
    server.write_bytes(&create_object(2), 0, b"data").unwrap();
    assert_eq!(delete_copy(&server, 1), Err(DataError::StaleEpoch { current: DataEpoch(2) }));
    assert_eq!(delete_copy(&server, 3), Ok(DataOutput::Done));
    let expected_error = DataError::StaleEpoch { current: DataEpoch(3) };
    assert_eq!(server.write_bytes(&create_object(2), 0, b"late"), Err(expected_error));

    server.restart_server(true);
    let expected_reply =
        Err(DataError::WrongIncarnation { current: server.run_scrub().incarnation });
    assert_eq!(server.write_bytes(&create_object(2), 0, b"late"), expected_reply);
    assert_eq!(delete_copy(&server, 3), expected_reply);
    assert!(server.disk.list_files().is_empty());
}

#[test]
fn listing_merges_stored_and_recent_units_over_several_pages() {
    let [server, _] = start_servers(0);
    let object = create_reference();
    for remainder in [0, 1] {
        for index in (0..3300).filter(|index| index % 3 == remainder) {
            server.write_bytes(&object, index * STRIPE_UNIT_BYTES, b"x").unwrap();
        }
    }
    let indexes = Vec::from_iter(list_units(&server, &object).iter().map(|unit| unit.index));
    assert_eq!(indexes, Vec::from_iter((0..3300).filter(|index| index % 3 < 2)));
}

/// The replay recreates a removed file with only the bytes of the records after the checkpoint.
#[test]
fn interrupted_deletion_of_a_copy_keeps_all_of_its_bytes_or_no_stamp() {
    let mut outcome_counts = [0, 0];
    for seed in 0..64 {
        let [mut server, _] = start_servers(seed);
        let object = create_reference();
        server.write_bytes(&object, 0, &[1; 8192]).unwrap();
        server.store.write_checkpoint();
        server.write_bytes(&object, 8192, &[1; 100]).unwrap();
        let object = ObjectReference { epoch: DataEpoch(1), is_joining: true, ..object };
        let deletion = DataRequest::DeleteCopy { object: object.clone() };
        server.disk.schedule_crash(seed % 8);
        server.execute_without_commit(&deletion, &Bytes::new());
        server.restart_server(seed >= 8);

        let object = ObjectReference { epoch: DataEpoch(2), ..object };
        let unit_count = list_units(&server, &object).len();
        assert!(server.read_object(&object) == vec![1; 8292 * unit_count], "seed {seed}");
        outcome_counts[unit_count] += 1;
    }
    assert!(!outcome_counts.contains(&0), "{outcome_counts:?}");
}

#[test]
fn repair_replaces_a_unit_whose_overwrite_was_torn() {
    let mut torn_count = 0;
    for seed in 0..48 {
        let mut servers = start_servers(seed);
        let object = create_reference();
        write_both(&servers, &object, 0, &[1; 40_960]);
        let data = Bytes::from(vec![2; 40_960]);
        servers[0].disk.schedule_crash(seed % 16);
        servers[0].send_request(&create_write(&object, 0, &data, None), &data);
        servers[0].restart_server(seed >= 16);

        let object = ObjectReference { epoch: DataEpoch(1), ..object };
        repair_copy(&servers, &object);
        let [expected, actual] = servers.each_ref().map(|it| it.read_object(&object));
        assert!(actual == expected, "seed {seed}: the copies differ");
        torn_count += usize::from(expected.contains(&1) && expected.contains(&2));
    }
    assert!(torn_count > 0, "no overwrite was torn");
}

/// The client removes a copy that rejects this request.
#[test]
fn space_check_accepts_a_write_of_several_units() {
    let [server, _] = start_servers(1);
    let header = create_header(0, &vec![1; 2 * UNIT]);
    let request = DataRequest::CheckSpace { object: create_reference(), header };
    assert_eq!(server.execute_request(request, &[]), Ok(DataOutput::Done));
}

#[test]
fn copy_that_has_missed_a_punch_frees_its_blocks_with_the_transfer() {
    let (servers, object) = (start_servers(1), create_reference());
    write_both(&servers, &object, 0, &vec![1; UNIT]);
    let zeros = vec![0; UNIT / 2];
    let mut punch = create_write(&object, 4096, &zeros, None);
    let DataRequest::Write { header, .. } = &mut punch else { unreachable!() };
    header.is_punch = true;
    let [primary, secondary] = &servers;
    primary.execute_request(punch, &zeros).unwrap();
    copy_unit(primary, secondary, &object, 0);
    assert!(secondary.read_object(&object) == primary.read_object(&object));
    assert_eq!(servers.map(|server| server.disk.get_used_space().bytes), [UNIT as u64 / 2; 2]);
}
