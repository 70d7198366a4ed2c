//! Random requests to one object, with crashes inside them, against a byte array.

use std::time::Duration;

use bytes::Bytes;
use varve_objects::{Scrubber, SimulatedDisk};
use varve_proto::{
    ClientId, DataEpoch, DataError, DataRequest, ObjectRange, ObjectReference, Space, Timestamp,
    Truncation, WriteHeader, WriteId, compute_payload_checksum,
};

use crate::support::{Server, create_reference};

const MAX_SIZE: usize = 40_000;

/// Returns a write of one or two ranges, and applies it to `contents`.
fn generate_write(
    random: &mut fastrand::Rng,
    object: &ObjectReference,
    id: Option<WriteId>,
    contents: &mut Vec<u8>,
) -> (DataRequest, Bytes) {
    let alignment = [1, 1, 4096][random.usize(..3)];
    let offset_count = 2 * random.usize(1..=2);
    let mut offsets = std::collections::BTreeSet::new();
    while offsets.len() < offset_count {
        offsets.insert(random.usize(..MAX_SIZE) / alignment * alignment);
    }
    let mut ranges = Vec::new();
    let mut payload = Vec::new();
    for &[start, end] in Vec::from_iter(offsets).as_chunks().0 {
        contents.resize(contents.len().max(end), 0);
        random.fill(&mut contents[start..end]);
        payload.extend_from_slice(&contents[start..end]);
        ranges.push(ObjectRange { offset: start as u64, length: (end - start) as u32 });
    }
    let checksum = compute_payload_checksum(&[&payload]);
    (
        DataRequest::Write {
            object: object.clone(),
            header: WriteHeader {
                ranges,
                checksum,
                reserved: Space::ZERO,
                is_punch: false,
                is_overwrite: false,
            },
            shared: id.map(|id| (id, Timestamp(1))),
            stamps_tag: None,
        },
        payload.into(),
    )
}

/// Turns a write into a punch of the same ranges, and applies that to `contents`.
fn convert_to_punch(
    (mut request, payload): (DataRequest, Bytes),
    contents: &mut [u8],
) -> (DataRequest, Bytes) {
    let DataRequest::Write { header, .. } = &mut request else { unreachable!() };
    let payload = vec![0; payload.len()];
    (header.is_punch, header.checksum) = (true, compute_payload_checksum(&[&payload]));
    header.ranges.iter().for_each(|it| contents[it.offset as usize..it.get_end() as usize].fill(0));
    (request, payload.into())
}

/// Returns how many requests a crash interrupted.
fn run_seed(seed: u64, has_punches: bool) -> u32 {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut server = Server::open_disk(SimulatedDisk::format_disk(seed));
    let mut object = create_reference();
    let mut expected = Vec::new();
    let mut applied_writes = Vec::<(DataRequest, Bytes)>::new();
    let mut crash_count = 0;
    for sequence in 0..60 {
        let mut previous = expected.clone();
        let id = Some(WriteId { slot: sequence as u32, sequence });
        let (request, payload) = match random.u32(..8) {
            0 if has_punches => convert_to_punch(
                generate_write(&mut random, &object, None, &mut expected),
                &mut expected,
            ),
            0 | 1 => generate_write(&mut random, &object, None, &mut expected),
            2 | 3 => generate_write(&mut random, &object, id, &mut expected),
            4 => {
                let size = random.usize(..MAX_SIZE).saturating_sub(MAX_SIZE / 8);
                expected.truncate(size);
                previous.truncate(size);
                object.epoch = object.epoch.get_next();
                object.truncations = vec![Truncation { epoch: object.epoch, size: size as u64 }];
                (
                    DataRequest::Read {
                        object: object.clone(),
                        range: ObjectRange { offset: 0, length: 0 },
                    },
                    Bytes::new(),
                )
            }
            5 => {
                // The second write and the read find the first still uncommitted.
                for _ in 0..2 {
                    let (request, payload) =
                        generate_write(&mut random, &object, None, &mut expected);
                    let response = server.store.execute_request(
                        &server.session,
                        &request,
                        &payload,
                        Duration::ZERO,
                        &|_, _| {},
                    );
                    response.unwrap().reply.unwrap();
                }
                assert!(server.read_object(&object) == expected, "seed {seed}: uncommitted writes");
                continue;
            }
            6 if !applied_writes.is_empty() => {
                let (mut request, payload) = random.choice(&applied_writes).cloned().unwrap();
                let original_request = request.clone();
                let DataRequest::Write { object: reference, .. } = &mut request else {
                    unreachable!()
                };
                if reference.epoch < object.epoch {
                    let (reply, _) = server.send_request(&original_request, &payload).unwrap();
                    let expected_error = DataError::StaleEpoch { current: object.epoch };
                    assert_eq!(reply.unwrap_err(), expected_error, "seed {seed}");
                }
                *reference = object.clone();
                (request, payload)
            }
            _ => {
                server.disk.schedule_crash(random.u64(..4));
                server.store.write_checkpoint();
                server.restart_server(random.bool());
                continue;
            }
        };
        let has_id = matches!(request, DataRequest::Write { shared: Some(_), .. });
        server.disk.schedule_crash(random.u64(..16));
        let result = server.send_request(&request, &payload);
        server.disk.clear_crash();
        if result.is_none() || random.bool() {
            server.restart_server(random.bool());
        }
        let actual = server.read_object(&object);
        if let Some((reply, _)) = result {
            reply.unwrap();
            assert!(actual == expected, "seed {seed}: wrong contents after {request:?}");
        } else if has_id {
            assert!(actual == expected || actual == previous, "seed {seed}: {request:?} is torn");
        } else {
            crash_count += 1;
            assert!(
                actual.len() == expected.len() || actual.len() == previous.len(),
                "seed {seed}"
            );
            previous.resize(expected.len(), 0);
            let is_valid =
                |index: usize| actual[index] == expected[index] || actual[index] == previous[index];
            assert!(
                (0..actual.len()).all(is_valid),
                "seed {seed}: foreign bytes after {request:?}"
            );
        }
        if has_id && actual == expected {
            applied_writes.push((request, payload));
        }
        if random.u32(..4) == 0 {
            let mut scrubber = Scrubber::new(random.u16(..));
            scrubber.start_pass();
            while scrubber.run_step(&server.store).is_some() {}
        }
        // What a read has returned must survive all later crashes.
        expected = actual;
    }
    assert_eq!(server.store.get_status(Duration::ZERO).damaged_object_count, 0, "seed {seed}");
    crash_count
}

#[test]
fn contents_match_a_byte_array_across_crashes_and_duplicates() {
    let crash_count: u32 = (0..1000).map(|seed| run_seed(seed, false)).sum();
    assert!(crash_count > 1000, "only {crash_count} requests were interrupted");
}

#[test]
fn punches_match_a_byte_array_across_crashes() {
    let crash_count: u32 = (0..1000).map(|seed| run_seed(seed, true)).sum();
    assert!(crash_count > 1000, "only {crash_count} requests were interrupted");
}

#[test]
fn requests_from_an_earlier_connection_or_epoch_change_nothing() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut server = Server::open_disk(SimulatedDisk::format_disk(1));
    let (request, payload) =
        generate_write(&mut random, &create_reference(), None, &mut Vec::new());
    let newer_session = server.store.attach_client(ClientId(1), 2);
    assert!(server.send_request(&request, &payload).is_none());
    server.session = newer_session;

    let fenced_object = ObjectReference { epoch: DataEpoch(1), ..create_reference() };
    assert_eq!(server.read_object(&fenced_object), b"");
    server.restart_server(true);
    assert_eq!(
        server.send_request(&request, &payload).unwrap().0,
        Err(DataError::StaleEpoch { current: DataEpoch(1) })
    );
    assert_eq!(server.read_object(&fenced_object), b"");
}
