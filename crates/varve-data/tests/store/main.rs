//! The store without a network. Dropping a store and opening it again is a process restart.

mod damage;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use varve_data::{LocalDisk, format_data_server};
use varve_log::{DirectoryStorage, LogError, LogWriter};
use varve_net::{ClusterConfig, ServerEntry};
use varve_objects::{Scrubber, Session, Store, StoreSettings};
use varve_proto::codec::encode_value;
use varve_proto::{
    ClientId, DataEpoch, DataError, DataOutput, DataRequest, DataServerId, DataServerStatus,
    DiskVersion, InodeId, LogPosition, OBJECT_BUCKET_COUNT, ObjectId, ObjectRange, ObjectReference,
    Space, Truncation, WriteHeader, compute_payload_checksum,
};

const INODE: InodeId = InodeId(1 << 20);
const OBJECT_ID: ObjectId = ObjectId { inode: INODE, index: 0 };
const LARGE_BYTES: usize = 1 << 20;

struct Fixture {
    directory: TempDir,
    config: ClusterConfig,
    store: Store<LocalDisk>,
    session: Session,
}

fn create_write(object: ObjectReference, offset: u64, length: u32, data: &[u8]) -> DataRequest {
    let ranges = vec![ObjectRange { offset, length }];
    let checksum = compute_payload_checksum(&[data]);
    DataRequest::Write {
        object,
        header: WriteHeader {
            ranges,
            checksum,
            reserved: Space::ZERO,
            is_punch: false,
            is_overwrite: false,
        },
        shared: None,
        stamps_tag: None,
    }
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let entries = |address| vec![ServerEntry::new(address)];
        let config = ClusterConfig::new(entries("127.0.0.1:1"), entries("127.0.0.1:2"));
        format_data_server(&config, DataServerId(0), directory.path()).unwrap();
        Self::open_store(directory, config)
    }

    fn open_store(directory: TempDir, config: ClusterConfig) -> Self {
        let disk = LocalDisk::open_directory(config.cluster_id, DataServerId(0), directory.path())
            .unwrap();
        let store = Store::open_disk(disk, StoreSettings::default()).unwrap();
        let session = store.attach_client(ClientId(1), 1);
        Self { directory, config, store, session }
    }

    fn restart_store(self) -> Self {
        drop(self.store);
        Self::open_store(self.directory, self.config)
    }

    fn get_object_path(&self) -> PathBuf {
        let buckets = fs::read_dir(self.directory.path().join("objects")).unwrap();
        let mut paths = buckets.map(|bucket| bucket.unwrap().path().join(INODE.to_string()));
        paths.find(|path| path.exists()).unwrap()
    }

    fn get_object(&self, epoch: DataEpoch, truncations: &[(DataEpoch, u64)]) -> ObjectReference {
        let truncations =
            truncations.iter().map(|&(epoch, size)| Truncation { epoch, size }).collect();
        ObjectReference {
            id: OBJECT_ID,
            incarnation: None,
            is_joining: false,
            epoch,
            truncations,
            confirmed_epoch: DataEpoch(0),
            foreign_epochs: Vec::new(),
            committed_time: Default::default(),
            is_leased: false,
            version: None,
        }
    }

    fn send_request(
        &self,
        request: DataRequest,
        payload: &[u8],
    ) -> Result<(DataOutput, Bytes), DataError> {
        let payload = Bytes::copy_from_slice(payload);
        let response = self
            .store
            .execute_request(&self.session, &request, &payload, Duration::ZERO, &|_, _| {})
            .unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        self.store.call_when_durable(response.position, move || sender.send(()).unwrap());
        receiver.recv().unwrap();
        Ok((response.reply?, response.payload))
    }

    fn write_bytes(&self, object: ObjectReference, offset: u64, data: &[u8]) {
        self.send_request(create_write(object, offset, data.len() as u32, data), data).unwrap();
    }

    fn run_scrub(&self) -> DataServerStatus {
        let mut scrubber = Scrubber::new(0);
        scrubber.start_pass();
        while scrubber.run_step(&self.store).is_some() {}
        self.store.get_status(Duration::ZERO)
    }

    fn open_object_file(&self) -> fs::File {
        fs::File::options().write(true).open(self.get_object_path()).unwrap()
    }

    fn read_bytes(&self, object: ObjectReference) -> Result<Vec<u8>, DataError> {
        let range = ObjectRange { offset: 0, length: 2 * LARGE_BYTES as u32 };
        self.send_request(DataRequest::Read { object, range }, &[]).map(|(_, bytes)| bytes.into())
    }

    fn list_inodes(&self) -> Vec<InodeId> {
        let list_bucket = |bucket_index| {
            let request = DataRequest::List { bucket_index, after: None };
            match self.send_request(request, &[]) {
                Ok((DataOutput::Objects { objects, .. }, _)) => objects,
                reply => panic!("unexpected reply {reply:?}"),
            }
        };
        (0..OBJECT_BUCKET_COUNT).flat_map(list_bucket).map(|object| object.id.inode).collect()
    }
}

#[test]
fn journal_restores_small_writes_and_cuts_of_a_lost_object() {
    let fixture = Fixture::new();
    fixture.write_bytes(fixture.get_object(DataEpoch(0), &[]), 2, b"abcdef");
    fixture.write_bytes(fixture.get_object(DataEpoch(1), &[(DataEpoch(1), 4)]), 6, b"x");
    fs::remove_file(fixture.get_object_path()).unwrap();
    let fixture = fixture.restart_store();
    assert_eq!(
        fixture.read_bytes(fixture.get_object(DataEpoch(1), &[(DataEpoch(1), 4)])).unwrap(),
        b"\0\0ab\0\0x"
    );
    let stale_epoch = DataError::StaleEpoch { current: DataEpoch(1) };
    assert_eq!(fixture.read_bytes(fixture.get_object(DataEpoch(0), &[])), Err(stale_epoch));
}

#[test]
fn replay_does_not_undo_a_later_large_write() {
    let fixture = Fixture::new();
    let object = fixture.get_object(DataEpoch(1), &[(DataEpoch(1), 2)]);
    fixture.write_bytes(fixture.get_object(DataEpoch(0), &[]), 0, b"small");
    fixture.write_bytes(object.clone(), 0, &vec![7; LARGE_BYTES]);
    fixture.write_bytes(object.clone(), 1, b"z");
    let fixture = fixture.restart_store();
    let mut expected = vec![7; LARGE_BYTES];
    expected[1] = b'z';
    assert!(fixture.read_bytes(object).unwrap() == expected);
}

#[test]
fn server_applies_only_the_cuts_that_it_missed() {
    let fixture = Fixture::new();
    fixture.write_bytes(fixture.get_object(DataEpoch(1), &[(DataEpoch(1), 1)]), 0, b"abcdef");
    let object = fixture
        .get_object(DataEpoch(3), &[(DataEpoch(1), 1), (DataEpoch(2), 3), (DataEpoch(3), 5)]);
    assert_eq!(fixture.read_bytes(object).unwrap(), b"abc");
}

#[test]
fn deleted_object_stays_deleted_after_replay() {
    let fixture = Fixture::new();
    fixture.write_bytes(fixture.get_object(DataEpoch(0), &[]), 0, b"abc");
    assert_eq!(fixture.list_inodes(), [INODE]);
    let path = fixture.get_object_path();
    fixture.send_request(DataRequest::Delete { objects: vec![OBJECT_ID] }, &[]).unwrap();
    fs::write(path, b"the unlink was lost").unwrap();
    assert_eq!(fixture.restart_store().list_inodes(), []);
}

#[test]
fn replaced_disk_refuses_only_the_objects_that_it_lost() {
    let fixture = Fixture::new();
    let unwritten = fixture.get_object(DataEpoch(0), &[]);
    assert_eq!(fixture.read_bytes(unwritten.clone()).unwrap(), b"");
    let version = Some(DiskVersion { position: 1, incarnation: 1 });
    let result = fixture.read_bytes(ObjectReference { version, ..unwritten.clone() });
    assert!(matches!(result, Err(DataError::OutdatedObject)), "{result:?}");
    let fixture = fixture.restart_store();
    assert_eq!(fixture.read_bytes(unwritten), Err(DataError::MissingObject));
    assert_eq!(fixture.run_scrub().damaged_object_count, 1);

    let emptied = ObjectReference { ..fixture.get_object(DataEpoch(1), &[(DataEpoch(1), 0)]) };
    fixture.write_bytes(emptied.clone(), 0, b"new");
    assert_eq!(fixture.read_bytes(emptied).unwrap(), b"new");
    assert_eq!(fixture.store.get_status(Duration::ZERO).damaged_object_count, 0);
}

#[test]
fn changed_byte_fails_reads_and_partial_overwrites_until_its_block_is_replaced() {
    let fixture = Fixture::new();
    let object = fixture.get_object(DataEpoch(0), &[]);
    fixture.write_bytes(object.clone(), 0, &vec![7; LARGE_BYTES]);
    fixture.open_object_file().write_all_at(&[6], 9000).unwrap();
    assert_eq!(fixture.run_scrub().damaged_object_count, 1);
    let expected_error = DataError::DamagedObject { offset: 8192 };
    assert_eq!(fixture.read_bytes(object.clone()).unwrap_err(), expected_error);
    let partial_write = create_write(object.clone(), 8200, 1, b"x");
    assert_eq!(fixture.send_request(partial_write, b"x").unwrap_err(), expected_error);
    let range = ObjectRange { offset: 0, length: 8192 };
    let intact_read = DataRequest::Read { object: object.clone(), range };
    assert!(fixture.send_request(intact_read, &[]).unwrap().1 == vec![7; 8192]);

    fixture.write_bytes(object.clone(), 8192, &[7; 4096]);
    assert!(fixture.read_bytes(object).unwrap() == vec![7; LARGE_BYTES]);
    assert_eq!(fixture.run_scrub().damaged_object_count, 0);
}

#[test]
fn later_write_does_not_hide_a_truncated_or_missing_file() {
    for is_removed in [false, true] {
        let fixture = Fixture::new();
        let object = fixture.get_object(DataEpoch(0), &[]);
        fixture.write_bytes(object.clone(), 0, &vec![7; LARGE_BYTES]);
        fixture.open_object_file().set_len(100).unwrap();
        if is_removed {
            fs::remove_file(fixture.get_object_path()).unwrap();
        }
        fixture.write_bytes(object.clone(), LARGE_BYTES as u64, b"appended");
        assert_eq!(fixture.read_bytes(object).unwrap_err(), DataError::DamagedObject { offset: 0 });
    }
}

#[test]
fn invalid_writes_are_refused() {
    let fixture = Fixture::new();
    for (offset, length, payload) in
        [(0, 4, b"abc"), (u64::MAX, 3, b"abc"), (0, u32::MAX, b"abc"), (0, 3, b"abd")]
    {
        let result = fixture.send_request(
            create_write(fixture.get_object(DataEpoch(0), &[]), offset, length, b"abc"),
            payload,
        );
        assert!(matches!(result, Err(DataError::Failed(_))), "{result:?}");
    }
    assert_eq!(fixture.list_inodes(), []);
}

#[test]
fn concurrent_writes_that_share_blocks_keep_all_bytes() {
    const THREAD_COUNT: usize = 8;
    for length in [1000, 300_001] {
        let fixture = Fixture::new();
        let expected = Vec::from_iter((0..2 * LARGE_BYTES).map(|offset| (offset % 251) as u8));
        let object = fixture.get_object(DataEpoch(0), &[]);
        let write_chunks = |first_index| {
            for (index, chunk) in
                expected.chunks(length).enumerate().skip(first_index).step_by(THREAD_COUNT)
            {
                fixture.write_bytes(object.clone(), (index * length) as u64, chunk);
            }
        };
        std::thread::scope(|scope| {
            for first_index in 0..THREAD_COUNT {
                scope.spawn(move || write_chunks(first_index));
            }
        });
        assert!(fixture.read_bytes(object.clone()).unwrap() == expected);
        assert!(fixture.restart_store().read_bytes(object).unwrap() == expected);
    }
}

/// Returns a store converted from a killed format 1 server, whose object is only in its journal.
fn convert_format_1() -> Fixture {
    let Fixture { directory, config, store, .. } = Fixture::new();
    drop(store);
    let path = directory.path();
    let identity = fs::read_to_string(path.join("identity.toml")).unwrap();
    fs::write(path.join("identity.toml"), identity.replace("version = 5", "version = 1")).unwrap();
    fs::write(path.join("checkpoint"), [[0; 8], [255; 8]].concat()).unwrap();
    let storage = DirectoryStorage::new(path.join("journal"));
    let mut journal = LogWriter::open(storage, LogPosition(0), |_| Ok::<_, LogError>(())).unwrap();
    let write_record = encode_value(&(0u8, INODE, 0u64, vec![7u8; 20_000]));
    let truncation_record = encode_value(&(1u8, INODE, 3u64, 10_000u64));
    journal.append_batch(&[write_record, truncation_record].concat()).unwrap();
    Fixture::open_store(directory, config).restart_store()
}

#[test]
fn object_of_format_1_keeps_its_epoch_and_gains_checksums() {
    let fixture = convert_format_1();
    assert_eq!(
        fixture.read_bytes(fixture.get_object(DataEpoch(2), &[])),
        Err(DataError::StaleEpoch { current: DataEpoch(3) })
    );
    let object = fixture.get_object(DataEpoch(3), &[]);
    fixture.write_bytes(object.clone(), 10_001, b"x");
    assert!(fixture.read_bytes(object.clone()).unwrap() == [&[7; 10_000][..], b"\0x"].concat());
    assert_eq!(fixture.run_scrub().damaged_object_count, 0);
    fixture.open_object_file().write_all_at(&[6], 5000).unwrap();
    let result = fixture.restart_store().read_bytes(object);
    assert_eq!(result.unwrap_err(), DataError::DamagedObject { offset: 4096 });
}

#[test]
fn later_write_does_not_hide_a_truncated_file_of_format_1() {
    let fixture = convert_format_1();
    let object = fixture.get_object(DataEpoch(3), &[]);
    fixture.open_object_file().set_len(9999).unwrap();
    fixture.write_bytes(object.clone(), 50_000, b"x");
    assert_eq!(fixture.read_bytes(object).unwrap_err(), DataError::DamagedObject { offset: 8192 });
}

#[test]
fn checkpoints_release_the_journal_under_concurrent_writes() {
    const THREAD_COUNT: u64 = 8;
    let fixture = Fixture::new();
    let get_object = |fixture: &Fixture, index| ObjectReference {
        id: ObjectId { inode: InodeId(index), index: 1 },
        ..fixture.get_object(DataEpoch(0), &[])
    };
    std::thread::scope(|scope| {
        scope.spawn(|| fixture.store.run_checkpoints().unwrap());
        std::thread::scope(|scope| {
            for index in 0..THREAD_COUNT {
                let (fixture, object) = (&fixture, get_object(&fixture, index));
                scope.spawn(move || {
                    for value in 0..=150 {
                        fixture.write_bytes(object.clone(), 0, &vec![value; 256 << 10]);
                    }
                });
            }
        });
        fixture.store.stop_checkpoints();
    });
    let fixture = fixture.restart_store();
    for index in 0..THREAD_COUNT {
        assert!(fixture.read_bytes(get_object(&fixture, index)).unwrap() == vec![150; 256 << 10]);
    }
    // The writes total 302 MiB, which is 76 segments.
    assert!(fs::read_dir(fixture.directory.path().join("journal")).unwrap().count() < 72);
}

#[test]
fn unusable_directories_are_refused_with_the_cause() {
    let Fixture { directory, config, store, .. } = Fixture::new();
    let path = directory.path();
    let get_error = |server| {
        format!("{:#}", LocalDisk::open_directory(config.cluster_id, server, path).err().unwrap())
    };
    assert!(get_error(DataServerId(0)).contains("in use by another server"));
    drop(store);
    assert!(get_error(DataServerId(1)).contains("belongs to data server 0"));
    let error = format_data_server(&config, DataServerId(0), path).unwrap_err();
    assert!(format!("{error:#}").contains("not empty"));
    fs::remove_dir(path.join("objects/05")).unwrap();
    assert!(get_error(DataServerId(0)).contains("objects/05"));
    fs::write(path.join("identity.toml"), "data_format_version = 99").unwrap();
    assert!(get_error(DataServerId(0)).contains("format version 99"));
    fs::remove_file(path.join("identity.toml")).unwrap();
    assert!(get_error(DataServerId(0)).contains("not formatted"));
    assert!(get_error(DataServerId(0)).contains("Check that the server's volume is mounted"));
}
