//! The store without a network. Dropping a store and opening it again is a process restart.

use std::fs;
use std::path::PathBuf;

use tempfile::TempDir;
use varve_data::{Store, UnsyncedFiles, format_data_server};
use varve_net::{ClusterConfig, ServerEntry};
use varve_proto::{
    DataError, DataOutput, DataRequest, DiskId, InodeId, OBJECT_SHARD_COUNT, ObjectRange,
    ObjectReference, Truncation,
};

const INODE: InodeId = InodeId(1 << 20);
const LARGE_BYTES: usize = 1 << 20;

struct Fixture {
    directory: TempDir,
    config: ClusterConfig,
    store: Store,
    unsynced_files: UnsyncedFiles,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let entries = |address| vec![ServerEntry::new(address)];
        let config = ClusterConfig::new(entries("127.0.0.1:1"), entries("127.0.0.1:2"));
        format_data_server(&config, 0, directory.path()).unwrap();
        Self::open_store(directory, config)
    }

    fn open_store(directory: TempDir, config: ClusterConfig) -> Self {
        let store = Store::open_directory(config.cluster_id, 0, directory.path()).unwrap();
        Self { directory, config, store, unsynced_files: UnsyncedFiles::default() }
    }

    fn restart_store(self) -> Self {
        drop(self.store);
        Self::open_store(self.directory, self.config)
    }

    fn get_object_path(&self) -> PathBuf {
        let shards = fs::read_dir(self.directory.path().join("objects")).unwrap();
        let mut paths = shards.map(|shard| shard.unwrap().path().join(INODE.to_string()));
        paths.find(|path| path.exists()).unwrap()
    }

    fn get_object(&self, epoch: u64, truncations: &[(u64, u64)]) -> ObjectReference {
        let truncations =
            truncations.iter().map(|&(epoch, size)| Truncation { epoch, size }).collect();
        ObjectReference {
            disk: self.store.get_status().disk,
            inode: INODE,
            epoch,
            truncations,
            confirmed_epoch: 0,
            version: None,
        }
    }

    fn send_request(&self, request: DataRequest, payload: &[u8]) -> Result<Vec<u8>, DataError> {
        let (reply, bytes) =
            self.store.execute_request(&request, payload, &self.unsynced_files).unwrap();
        if Store::is_commit_required(&request) {
            let (sender, receiver) = std::sync::mpsc::channel();
            self.store.call_when_durable(move || sender.send(()).unwrap());
            receiver.recv().unwrap();
        }
        reply.map(|_| bytes)
    }

    fn write_bytes(&self, object: ObjectReference, offset: u64, data: &[u8], sync: bool) {
        let ranges = vec![ObjectRange { offset, length: data.len() as u32 }];
        self.send_request(DataRequest::Write { object, ranges, sync }, data).unwrap();
    }

    fn read_bytes(&self, object: ObjectReference) -> Result<Vec<u8>, DataError> {
        let range = ObjectRange { offset: 0, length: 2 * LARGE_BYTES as u32 };
        self.send_request(DataRequest::Read { object, range }, &[])
    }

    fn list_inodes(&self) -> Vec<InodeId> {
        let list_shard = |shard| {
            let request = DataRequest::List { shard, after: None };
            match self.store.execute_request(&request, &[], &self.unsynced_files) {
                Some((Ok(DataOutput::Objects { objects, .. }), _)) => objects,
                reply => panic!("unexpected reply {reply:?}"),
            }
        };
        (0..OBJECT_SHARD_COUNT).flat_map(list_shard).map(|object| object.inode).collect()
    }
}

#[test]
fn journal_restores_small_writes_and_cuts_of_a_lost_object() {
    let fixture = Fixture::new();
    fixture.write_bytes(fixture.get_object(0, &[]), 2, b"abcdef", true);
    fixture.write_bytes(fixture.get_object(1, &[(1, 4)]), 6, b"x", true);
    fs::remove_file(fixture.get_object_path()).unwrap();
    let fixture = fixture.restart_store();
    assert_eq!(fixture.read_bytes(fixture.get_object(1, &[(1, 4)])).unwrap(), b"\0\0ab\0\0x");
    let stale_epoch = DataError::StaleEpoch { current: 1 };
    assert_eq!(fixture.read_bytes(fixture.get_object(0, &[])), Err(stale_epoch));
}

#[test]
fn replay_does_not_undo_a_later_large_write() {
    let fixture = Fixture::new();
    let object = fixture.get_object(1, &[(1, 2)]);
    fixture.write_bytes(fixture.get_object(0, &[]), 0, b"small", true);
    fixture.write_bytes(object.clone(), 0, &vec![7; LARGE_BYTES], false);
    fixture.write_bytes(object.clone(), 0, b"", true);
    fixture.write_bytes(object.clone(), 1, b"z", true);
    let fixture = fixture.restart_store();
    let mut expected = vec![7; LARGE_BYTES];
    expected[1] = b'z';
    assert!(fixture.read_bytes(object).unwrap() == expected);
}

#[test]
fn server_applies_only_the_cuts_that_it_missed() {
    let fixture = Fixture::new();
    fixture.write_bytes(fixture.get_object(1, &[(1, 1)]), 0, b"abcdef", true);
    let object = fixture.get_object(3, &[(1, 1), (2, 3), (3, 5)]);
    assert_eq!(fixture.read_bytes(object).unwrap(), b"abc");
}

#[test]
fn deleted_object_stays_deleted_after_replay() {
    let fixture = Fixture::new();
    fixture.write_bytes(fixture.get_object(0, &[]), 0, b"abc", true);
    assert_eq!(fixture.list_inodes(), [INODE]);
    let (path, disk) = (fixture.get_object_path(), fixture.store.get_status().disk);
    fixture.send_request(DataRequest::Delete { disk, inodes: vec![INODE] }, &[]).unwrap();
    fs::write(path, b"the unlink was lost").unwrap();
    assert_eq!(fixture.restart_store().list_inodes(), []);
}

#[test]
fn request_for_another_disk_is_refused() {
    let fixture = Fixture::new();
    let object = ObjectReference { disk: DiskId(0), ..fixture.get_object(0, &[]) };
    assert!(matches!(fixture.read_bytes(object), Err(DataError::WrongDisk { .. })));
}

#[test]
fn invalid_ranges_are_refused() {
    let fixture = Fixture::new();
    for (offset, length) in [(0, 4), (u64::MAX, 3), (0, u32::MAX)] {
        let (object, ranges) = (fixture.get_object(0, &[]), vec![ObjectRange { offset, length }]);
        let result =
            fixture.send_request(DataRequest::Write { object, ranges, sync: true }, b"abc");
        assert!(matches!(result, Err(DataError::Failed(_))), "{result:?}");
    }
    assert_eq!(fixture.list_inodes(), []);
}

#[test]
fn checkpoints_release_the_journal_under_concurrent_writes() {
    const THREAD_COUNT: u64 = 8;
    let fixture = Fixture::new();
    let get_object = |fixture: &Fixture, index| ObjectReference {
        inode: InodeId(index),
        ..fixture.get_object(0, &[])
    };
    std::thread::scope(|scope| {
        scope.spawn(|| fixture.store.run_checkpoints().unwrap());
        std::thread::scope(|scope| {
            for index in 0..THREAD_COUNT {
                let (fixture, object) = (&fixture, get_object(&fixture, index));
                scope.spawn(move || {
                    for value in 0..=150 {
                        fixture.write_bytes(object.clone(), 0, &vec![value; 256 << 10], true);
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
        format!("{:#}", Store::open_directory(config.cluster_id, server, path).err().unwrap())
    };
    assert!(get_error(0).contains("in use by another server"));
    drop(store);
    assert!(get_error(1).contains("belongs to data server 0"));
    let error = format_data_server(&config, 0, path).unwrap_err();
    assert!(format!("{error:#}").contains("not empty"));
    fs::remove_dir(path.join("objects/05")).unwrap();
    assert!(get_error(0).contains("objects/05"));
    fs::write(path.join("identity.toml"), "data_format_version = 99").unwrap();
    assert!(get_error(0).contains("format version 99"));
    fs::remove_file(path.join("identity.toml")).unwrap();
    assert!(get_error(0).contains("not formatted"));
}
