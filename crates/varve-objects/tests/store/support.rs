//! A store on a simulated disk.

use std::time::Duration;

use bytes::Bytes;
use varve_objects::{Response, Scrubber, Session, SimulatedDisk, Store, StoreSettings};
use varve_proto::{
    ClientId, DataEpoch, DataOutput, DataReply, DataRequest, DataServerStatus, InodeId,
    MAX_DATA_PAYLOAD_BYTES, ObjectId, ObjectRange, ObjectReference, Space, WriteHeader,
    compute_payload_checksum,
};

const SETTINGS: StoreSettings = StoreSettings {
    max_journaled_write_bytes: 4096,
    checkpoint_bytes: 32 << 10,
    open_lease_term: Duration::ZERO,
    max_reorder_delay: Duration::ZERO,
};

pub(crate) struct Server {
    pub disk: SimulatedDisk,
    pub store: Store<SimulatedDisk>,
    pub session: Session,
}

impl Server {
    pub(crate) fn open_disk(disk: SimulatedDisk) -> Self {
        let store = Store::open_disk(disk.clone(), SETTINGS).unwrap();
        Self { session: store.attach_client(ClientId(1), 1), disk, store }
    }

    pub(crate) fn restart_server(&mut self, loses_power: bool) {
        self.disk.clear_crash();
        if loses_power {
            self.disk.cut_power();
        }
        *self = Self::open_disk(self.disk.clone());
    }

    pub(crate) fn execute_without_commit(
        &self,
        request: &DataRequest,
        payload: &Bytes,
    ) -> Option<Response> {
        self.store.execute_request(&self.session, request, payload, Duration::ZERO, &|_, _| {})
    }

    /// Returns `None` if the server crashed before its reply.
    pub(crate) fn send_request(
        &self,
        request: &DataRequest,
        payload: &Bytes,
    ) -> Option<(DataReply, Bytes)> {
        let response = self.execute_without_commit(request, payload)?;
        self.store.call_when_durable(response.position, || {});
        let is_answered = self.store.is_durable(response.position) && !self.disk.has_crashed();
        is_answered.then_some((response.reply, response.payload))
    }

    pub(crate) fn execute_request(&self, request: DataRequest, payload: &[u8]) -> DataReply {
        self.send_request(&request, &Bytes::copy_from_slice(payload)).unwrap().0
    }

    pub(crate) fn write_bytes(
        &self,
        object: &ObjectReference,
        offset: u64,
        data: &[u8],
    ) -> DataReply {
        let header = create_header(offset, data);
        self.execute_request(
            DataRequest::Write { object: object.clone(), header, shared: None, stamps_tag: None },
            data,
        )
    }

    pub(crate) fn run_scrub(&self) -> DataServerStatus {
        let mut scrubber = Scrubber::new(0);
        scrubber.start_pass();
        while scrubber.run_step(&self.store).is_some() {}
        self.store.get_status(Duration::ZERO)
    }

    pub(crate) fn read_object(&self, object: &ObjectReference) -> Vec<u8> {
        let range = ObjectRange { offset: 0, length: MAX_DATA_PAYLOAD_BYTES as u32 };
        let request = DataRequest::Read { object: object.clone(), range };
        match self.send_request(&request, &Bytes::new()).unwrap() {
            (Ok(DataOutput::Data { status, .. }), bytes) if status.size == bytes.len() as u64 => {
                bytes.into()
            }
            (reply, bytes) => panic!("unexpected reply {reply:?} with {} bytes", bytes.len()),
        }
    }
}

pub(crate) fn create_reference() -> ObjectReference {
    ObjectReference {
        id: ObjectId { inode: InodeId(7), index: 1 },
        incarnation: None,
        is_joining: false,
        epoch: DataEpoch(0),
        truncations: Vec::new(),
        confirmed_epoch: DataEpoch(0),
        foreign_epochs: Vec::new(),
        committed_time: Default::default(),
        is_leased: false,
        version: None,
    }
}

pub(crate) fn create_header(offset: u64, data: &[u8]) -> WriteHeader {
    let ranges = vec![ObjectRange { offset, length: data.len() as u32 }];
    WriteHeader {
        ranges,
        checksum: compute_payload_checksum(&[data]),
        reserved: Space::ZERO,
        is_punch: false,
        is_overwrite: false,
    }
}
