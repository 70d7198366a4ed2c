//! Every kind of request to a data server, with extreme values.

use std::time::Duration;

use bytes::Bytes;
use varve_objects::{Scrubber, SimulatedDisk, Store, StoreSettings};
use varve_proto::{
    ClientId, DataEpoch, DataOutput, DataRequest, InodeId, MAX_DATA_PAYLOAD_BYTES, MAX_FILE_BYTES,
    ObjectId, ObjectRange, ObjectReference, STRIPE_UNIT_BYTES, Space, UnitImage, WriteHeader,
    compute_payload_checksum,
};

use super::generator::Generator;
use super::list_seeds;
use super::outcomes::Outcomes;

const SETTINGS: StoreSettings = StoreSettings {
    max_journaled_write_bytes: 4096,
    checkpoint_bytes: 32 << 10,
    open_lease_term: Duration::from_secs(3),
    max_reorder_delay: Duration::ZERO,
};

fn create_generator(seed: u64) -> Generator {
    let mut generator = Generator::new(seed);
    for offset in [0, 4096, STRIPE_UNIT_BYTES - 100, MAX_FILE_BYTES - 4096] {
        for length in [1, 4096] {
            let range = ObjectRange { offset, length };
            generator.add_known_value(range);
            generator.add_known_value(vec![range]);
        }
        generator.add_known_value(offset);
        generator.add_known_value(offset / STRIPE_UNIT_BYTES);
    }
    generator.add_known_value(Space::ZERO);
    generator
}

/// Adds references to four objects in `epoch`.
fn add_objects(generator: &mut Generator, first_inode: u64, epoch: DataEpoch) {
    generator.add_known_value(epoch);
    for inode in (first_inode..first_inode + 4).map(InodeId) {
        let id = ObjectId { inode, index: 1 };
        let object = ObjectReference {
            id,
            incarnation: None,
            is_joining: false,
            epoch,
            truncations: Vec::new(),
            confirmed_epoch: DataEpoch(0),
            version: None,
            foreign_epochs: Vec::new(),
            committed_time: Default::default(),
            is_leased: false,
        };
        generator.add_known_value(id);
        generator.add_known_value(Box::new(object.clone()));
        generator.add_known_value(object);
    }
    generator.add_known_value(None::<u32>);
}

/// Returns a payload that matches the ranges of `request`, and gives `request` its checksum.
fn complete_request(request: &mut DataRequest) -> Bytes {
    let (DataRequest::Write { header: WriteHeader { ranges, checksum, .. }, .. }
    | DataRequest::FencedWrite { header: WriteHeader { ranges, checksum, .. }, .. }
    | DataRequest::MirrorWrite { header: WriteHeader { ranges, checksum, .. }, .. }
    | DataRequest::ReplaceUnit { unit: UnitImage { ranges, checksum, .. }, .. }
    | DataRequest::RestoreUnit { unit: UnitImage { ranges, checksum, .. }, .. }
    | DataRequest::RestoreFromStaleUnit { unit: UnitImage { ranges, checksum, .. }, .. }) = request
    else {
        return Bytes::new();
    };
    let length: usize = ranges.iter().map(|range| range.length as usize).sum();
    let payload = vec![7; if length <= MAX_DATA_PAYLOAD_BYTES { length } else { 1 }];
    *checksum = compute_payload_checksum(&[&payload]);
    payload.into()
}

#[test]
fn extreme_requests_to_a_data_server_cause_no_panic_and_no_damage() {
    let outcomes = Outcomes::default();
    for seed in list_seeds(4) {
        let (disk, mut base_generator) = (SimulatedDisk::format_disk(seed), create_generator(seed));
        for round in 0..20 {
            let store = Store::open_disk(disk.clone(), SETTINGS).unwrap();
            let session = store.attach_client(ClientId(1), 1);
            let mut generator = base_generator.fork_generator();
            add_objects(&mut generator, round, DataEpoch(round * DataEpoch::STEP));
            for step in 0..200 {
                let mut request: DataRequest = generator.generate_value();
                if generator.random.u8(..4) == 0 {
                    request = generator.mutate_value(&request);
                }
                // The driver answers it without the store.
                if matches!(request, DataRequest::ExchangeSettings(_)) {
                    continue;
                }
                let (record_result, payload) =
                    (outcomes.start_request(&request), complete_request(&mut request));
                let Some(payload) = session.resolve_payload(step, &request, payload) else {
                    continue;
                };
                let uptime = Duration::from_millis(step * 50);
                let response =
                    store.execute_request(&session, &request, &payload, uptime, &|_, _| {});
                let response = response.unwrap_or_else(|| panic!("{request:?} has no response"));
                store.call_when_durable(response.position, || {});
                assert!(!store.is_stopped(), "{request:?} stopped the server");
                record_result(response.reply.is_ok());
                match response.reply {
                    Ok(DataOutput::Unit { unit, status }) => {
                        generator.add_known_value(unit);
                        generator.add_known_value(status);
                    }
                    Ok(DataOutput::Written { stamps, .. }) => generator.add_known_value(stamps),
                    _ => {}
                }
            }
            let mut scrubber = Scrubber::new(0);
            scrubber.start_pass();
            while scrubber.run_step(&store).is_some() {}
            drop(store);
            if generator.random.bool() {
                disk.cut_power();
            }
        }
    }
    outcomes.check_successes(80);
}
