//! Clones of an object, with crashes inside each request.

use bytes::Bytes;
use varve_objects::SimulatedDisk;
use varve_proto::{
    CloneMethod, DataError, DataOutput, DataReply, DataRequest, InodeId, ObjectId, ObjectRange,
    ObjectReference, STRIPE_UNIT_BYTES, Space, Truncation,
};

use crate::support::{Server, create_reference};

const SIZE: u64 = 2 * STRIPE_UNIT_BYTES + 5000;

fn create_target() -> ObjectReference {
    ObjectReference { id: ObjectId { inode: InodeId(8), index: 1 }, ..create_reference() }
}

/// Returns a server whose object has a hole, an overwrite in its journal, and a partial last block.
fn start_server(seed: u64) -> (Server, Vec<u8>) {
    let (server, source) =
        (Server::open_disk(SimulatedDisk::format_disk(seed)), create_reference());
    for (offset, length) in [(0, 20_000), (SIZE - 9000, 9000), (100, 50)] {
        server.write_bytes(&source, offset, &vec![length as u8; length]).unwrap();
    }
    let contents = server.read_object(&source);
    (server, contents)
}

/// Returns `None` if the server crashed before its reply.
fn send_clone(server: &Server, method: CloneMethod) -> Option<DataReply> {
    let (source, target) = (create_reference(), create_target().into());
    let request = DataRequest::Clone { source, target, offsets: 0..SIZE, method };
    Some(server.send_request(&request, &Bytes::new())?.0)
}

fn create_truncated_source() -> ObjectReference {
    let epoch = create_reference().epoch.get_next();
    ObjectReference {
        epoch,
        truncations: vec![Truncation { epoch, size: 0 }],
        ..create_reference()
    }
}

#[test]
fn clone_keeps_its_bytes_after_a_crash_at_any_step_and_a_rewrite_of_its_source() {
    for method in [CloneMethod::Copy, CloneMethod::Link] {
        let mut crash_count = 0;
        for seed in 0..120 {
            let (mut server, contents) = start_server(seed);
            server.disk.schedule_crash(seed / 4);
            let mut is_cloned = send_clone(&server, method).is_some();
            let source = create_truncated_source();
            if is_cloned {
                let range = ObjectRange { offset: 0, length: 0 };
                server.send_request(
                    &DataRequest::Read { object: source.clone(), range },
                    &Bytes::new(),
                );
            }
            crash_count += u32::from(!is_cloned);
            server.restart_server(seed % 2 == 0);
            is_cloned = is_cloned || send_clone(&server, method).unwrap().is_ok();
            assert!(is_cloned, "{method:?}, seed {seed}");
            let new_contents = vec![9; [100, 30_000][seed as usize / 2 % 2]];
            server.write_bytes(&source, 0, &new_contents).unwrap();
            server.restart_server(true);
            assert!(server.read_object(&create_target()) == contents, "{method:?}, seed {seed}");
            assert!(server.read_object(&source) == new_contents, "{method:?}, seed {seed}");
            assert_eq!(server.run_scrub().damaged_object_count, 0);
        }
        assert!((1..120).contains(&crash_count), "{method:?}: {crash_count} crashes");
    }
}

#[test]
fn replay_of_a_second_truncation_spares_the_linked_clone() {
    for seed in 0..20 {
        let (mut server, contents) = start_server(seed);
        server.store.write_checkpoint();
        send_clone(&server, CloneMethod::Link).unwrap().unwrap();
        let mut source = create_truncated_source();
        server.write_bytes(&source, 0, b"new").unwrap();
        source.epoch = source.epoch.get_next();
        source.truncations = vec![Truncation { epoch: source.epoch, size: 0 }];
        assert!(server.read_object(&source).is_empty());
        server.restart_server(true);
        assert!(server.read_object(&create_target()) == contents, "seed {seed}");
    }
}

#[test]
fn joining_copy_that_missed_the_truncation_does_not_write_to_its_clone() {
    let (server, contents) = start_server(1);
    send_clone(&server, CloneMethod::Link).unwrap().unwrap();
    let source =
        ObjectReference { is_joining: true, truncations: Vec::new(), ..create_truncated_source() };
    server.write_bytes(&source, 0, &[9; 30_000]).unwrap();
    assert!(server.read_object(&create_target()) == contents);
}

#[test]
fn only_a_copy_needs_space_and_takes_none_if_it_does_not_fit() {
    let (server, _) = start_server(1);
    server.disk.set_free_space(Some(Space { bytes: 16 << 10, object_count: 10 }));
    assert_eq!(send_clone(&server, CloneMethod::Copy), Some(Err(DataError::NoSpace)));
    assert_eq!(server.disk.list_files().len(), 1);
    let reply = send_clone(&server, CloneMethod::Link).unwrap();
    assert!(matches!(reply, Ok(DataOutput::Cloned { end_offset: SIZE, .. })), "{reply:?}");
}

#[test]
fn bad_block_stays_bad_in_a_copy() {
    let (server, _) = start_server(1);
    let offset = server.disk.corrupt_block(create_reference().id).unwrap();
    send_clone(&server, CloneMethod::Copy).unwrap().unwrap();
    let request =
        DataRequest::Read { object: create_target(), range: ObjectRange { offset, length: 1 } };
    let reply = server.execute_request(request, &[]);
    assert!(matches!(reply, Err(DataError::DamagedObject { .. })), "{reply:?}");
}

#[test]
fn linked_clone_that_a_write_has_abandoned_is_not_damaged() {
    let (mut server, _) = start_server(1);
    send_clone(&server, CloneMethod::Link).unwrap().unwrap();
    server.write_bytes(&create_reference(), 0, &[9; 30_000]).unwrap();
    server.restart_server(true);
    assert_eq!(server.run_scrub().damaged_object_count, 0);
    // The clone then has the file's only name.
    assert!(server.read_object(&create_truncated_source()).is_empty());
    assert_eq!(server.run_scrub().damaged_object_count, 0);
}

#[test]
fn scrub_finds_a_bad_block_of_an_adopted_linked_clone() {
    let (server, contents) = start_server(1);
    send_clone(&server, CloneMethod::Link).unwrap().unwrap();
    assert!(server.read_object(&create_truncated_source()).is_empty());
    let clone = ObjectReference { epoch: create_target().epoch.get_next(), ..create_target() };
    assert!(server.read_object(&clone) == contents);
    server.disk.corrupt_block(clone.id).unwrap();
    assert_eq!(server.run_scrub().damaged_object_count, 1);
}
