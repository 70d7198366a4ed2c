//! The log under crashes, damage and full disks.

use fastrand::Rng;
use varve_log::{
    DirectoryStorage, LogError, LogHeader, LogReader, LogWriter, SimulatedStorage, Storage,
    format_log,
};
use varve_proto::LogPosition;

const HEADER: LogHeader = LogHeader { log_id: 0x5eed, segment_bytes: 512, block_bytes: 64 };

fn create_storage() -> SimulatedStorage {
    let storage = SimulatedStorage::default();
    format_log(&storage, &HEADER, 2).unwrap();
    storage
}

/// Returns the writer and the replayed bytes.
fn open_log<S: Storage>(storage: &S, start: usize) -> Result<(LogWriter<S>, Vec<u8>), LogError> {
    let mut replayed = Vec::new();
    let log = LogWriter::open(storage.clone(), LogPosition(start as u64), |records| {
        replayed.extend_from_slice(records);
        Ok::<_, LogError>(())
    })?;
    Ok((log, replayed))
}

fn create_batch(random: &mut Rng, length: usize) -> Vec<u8> {
    let mut batch = vec![0; length];
    random.fill(&mut batch);
    batch
}

#[test]
fn every_batch_size_round_trips_from_every_block_offset() {
    let mut random = Rng::with_seed(1);
    for prefix_length in [0, 16, 17, 336, 400, 464] {
        for length in 1..1100 {
            let storage = create_storage();
            let (mut log, _) = open_log(&storage, 0).unwrap();
            let expected = create_batch(&mut random, prefix_length + length + 1);
            log.append_batch(&expected[..prefix_length]).unwrap();
            log.append_batch(&expected[prefix_length..prefix_length + length]).unwrap();
            let end = log.append_batch(&expected[prefix_length + length..]).unwrap();
            assert_eq!(end, LogPosition(expected.len() as u64));
            storage.cut_power(random.u64(..));
            assert_eq!(open_log(&storage, 0).unwrap().1, expected);
        }
    }
}

#[test]
fn replay_starts_at_every_position() {
    let storage = create_storage();
    let expected = create_batch(&mut Rng::with_seed(2), 3000);
    let (mut log, _) = open_log(&storage, 0).unwrap();
    for batch in expected.chunks(700) {
        log.append_batch(batch).unwrap();
    }
    for start in 0..=expected.len() {
        assert_eq!(open_log(&storage, start).unwrap().1, expected[start..], "start {start}");
    }
    assert!(matches!(open_log(&storage, 3001), Err(LogError::MissingPosition(3001))));
}

/// Crashes at random operations, also during recovery. Few lengths and two byte values make a
/// new batch likely to match the remains of a cut one.
fn run_crash_sequence(seed: u64) {
    let mut random = Rng::with_seed(seed);
    let storage = create_storage();
    let (mut acknowledged, mut unacknowledged) = (Vec::new(), Vec::new());
    let mut checkpoint = 0;
    for _ in 0..40 {
        storage.set_operation_budget(Some(random.u64(..50)));
        match open_log(&storage, checkpoint) {
            Err(error) => assert!(matches!(error, LogError::Io { .. }), "seed {seed}: {error}"),
            Ok((mut log, replayed)) => {
                if checkpoint + replayed.len() > acknowledged.len() {
                    acknowledged.extend_from_slice(&unacknowledged);
                }
                assert_eq!(replayed, acknowledged[checkpoint..], "seed {seed}");
                loop {
                    unacknowledged =
                        vec![random.u8(..2); [1, 16, 200, 464, 1200][random.usize(..5)]];
                    if random.u32(..30) == 0 {
                        storage.fail_next_sync();
                    }
                    if log.append_batch(&unacknowledged).is_err() {
                        break;
                    }
                    acknowledged.extend_from_slice(&unacknowledged);
                    if random.bool() {
                        let inside = random.usize(checkpoint..=acknowledged.len());
                        checkpoint = if random.bool() { inside } else { acknowledged.len() };
                        log.release_segments(LogPosition(checkpoint as u64));
                    }
                }
            }
        }
        if random.bool() {
            storage.cut_power(random.u64(..));
        }
    }
}

#[test]
fn crashes_keep_acknowledged_batches_and_revive_nothing() {
    (0..3000).for_each(run_crash_sequence);
}

#[test]
fn damage_is_an_error_unless_it_affects_only_the_last_batch() {
    let (mut error_count, mut cut_count) = (0, 0);
    for seed in 0..5000 {
        let mut random = Rng::with_seed(seed);
        let storage = create_storage();
        let (mut log, _) = open_log(&storage, 0).unwrap();
        let (mut written, mut last_start, mut checkpoint) = (Vec::new(), 0, 0);
        for index in 0..20 {
            // Longer than one damaged range, so that one range cannot hide two batch headers.
            let length = random.usize(100..700);
            let batch = create_batch(&mut random, length);
            last_start = written.len();
            written.extend_from_slice(&batch);
            log.append_batch(&batch).unwrap();
            if index == 10 {
                checkpoint = random.usize(..=written.len());
                log.release_segments(LogPosition(checkpoint as u64));
            }
        }
        let names = storage.list_files().unwrap();
        let damage = |bytes: &mut Vec<u8>| {
            let start = random.usize(..bytes.len());
            match random.u32(..3) {
                0 => bytes[start] ^= 1 << random.u32(..8),
                1 => bytes[start..][..(512 - start).min(16)].fill(0),
                _ => random.fill(&mut bytes[start..][..(512 - start).min(16)]),
            }
        };
        storage.damage_file(&names[1 + seed as usize % (names.len() - 1)], damage).unwrap();
        match open_log(&storage, checkpoint) {
            Ok((_, replayed)) if replayed == written[checkpoint..] => {}
            Ok((_, replayed)) => {
                assert_eq!(replayed, written[checkpoint..last_start], "seed {seed}");
                cut_count += 1;
            }
            Err(LogError::Damaged { .. } | LogError::MissingPosition(_)) => error_count += 1,
            Err(error) => panic!("seed {seed}: {error}"),
        }
    }
    assert!(error_count > 1000 && cut_count > 50, "{error_count} errors, {cut_count} cuts");
}

#[test]
fn truncated_or_missing_segment_below_the_durable_position_is_an_error() {
    let storage = create_storage();
    let (mut log, _) = open_log(&storage, 0).unwrap();
    for _ in 0..5 {
        log.append_batch(&[7; 464]).unwrap();
    }
    for length in [0, 20, 48, 511] {
        let copy = storage.copy_disk();
        copy.damage_file("segment-000001", |bytes| bytes.truncate(length)).unwrap();
        let error = open_log(&copy, 0).err().unwrap();
        assert!(matches!(error, LogError::Damaged { readable_position: 464, .. }), "{error}");
    }
    storage.remove_file("segment-000001").unwrap();
    assert!(matches!(open_log(&storage, 0), Err(LogError::Damaged { .. })));
}

#[test]
fn batch_left_in_the_page_cache_is_durable_after_replay() {
    for seed in 0..20 {
        let storage = create_storage();
        let (mut log, _) = open_log(&storage, 0).unwrap();
        storage.set_operation_budget(Some(1));
        log.append_batch(b"unsynced").unwrap_err();
        storage.set_operation_budget(None);
        assert_eq!(open_log(&storage, 0).unwrap().1, b"unsynced");
        storage.cut_power(seed);
        assert_eq!(open_log(&storage, 0).unwrap().1, b"unsynced");
    }
}

#[test]
fn failed_fsync_is_permanent_and_its_batch_is_not_replayed_from_the_cache() {
    let storage = create_storage();
    let (mut log, _) = open_log(&storage, 0).unwrap();
    log.append_batch(b"durable").unwrap();
    storage.fail_next_sync();
    assert!(matches!(log.append_batch(b"lost"), Err(LogError::Io { action: "fsync", .. })));
    assert!(matches!(log.append_batch(b"later"), Err(LogError::Poisoned)));
    assert_eq!(log.get_position(), LogPosition(7));
    assert_eq!(open_log(&storage, 0).unwrap().1, b"durable");
}

#[test]
fn full_disk_proceeds_in_existing_segments() {
    let storage = create_storage();
    let (mut log, _) = open_log(&storage, 0).unwrap();
    storage.set_full(true);
    for _ in 0..100 {
        let end = log.append_batch(&[1; 300]).unwrap();
        log.release_segments(end);
    }
    assert!(matches!(log.append_batch(&[2; 2000]), Err(LogError::Full)));
    assert_eq!(storage.list_files().unwrap().len(), 3);
    storage.set_full(false);
    log.append_batch(&[3; 2000]).unwrap();
    assert_eq!(open_log(&storage, 30_000).unwrap().1, [3; 2000]);
}

#[test]
fn segments_of_another_log_are_ignored() {
    let (storage, foreign) = (create_storage(), SimulatedStorage::default());
    format_log(&foreign, &LogHeader { log_id: 1, ..HEADER }, 2).unwrap();
    open_log(&foreign, 0).unwrap().0.append_batch(b"foreign").unwrap();
    let mut image = Vec::new();
    foreign.damage_file("segment-000000", |bytes| image.clone_from(bytes)).unwrap();
    storage.damage_file("segment-000000", |bytes| *bytes = image).unwrap();
    assert_eq!(open_log(&storage, 0).unwrap().1, b"");
}

#[test]
fn invalid_directories_are_refused() {
    let empty = SimulatedStorage::default();
    assert!(matches!(open_log(&empty, 0), Err(LogError::Unformatted)));
    let geometry = LogHeader { segment_bytes: 100, ..HEADER };
    assert!(matches!(format_log(&empty, &geometry, 1), Err(LogError::InvalidGeometry { .. })));
    let storage = create_storage();
    assert!(matches!(format_log(&storage, &HEADER, 1), Err(LogError::NotEmpty)));
    storage.damage_file("header", |bytes| bytes[13] ^= 1).unwrap();
    assert!(matches!(open_log(&storage, 0), Err(LogError::DamagedHeader)));
    storage.damage_file("header", |bytes| bytes[8] = 9).unwrap();
    assert!(matches!(open_log(&storage, 0), Err(LogError::UnknownVersion(9))));
}

#[test]
fn real_directory_recycles_segments_and_reader_starts_at_the_oldest_batch() {
    let directory = tempfile::tempdir().unwrap();
    let storage = DirectoryStorage::new(directory.path());
    format_log(&storage, &LogHeader { log_id: 3, segment_bytes: 16384, block_bytes: 4096 }, 4)
        .unwrap();
    let written = create_batch(&mut Rng::with_seed(3), 300_000);
    let (mut log, _) = open_log(&storage, 0).unwrap();
    for batch in written.chunks(10_000) {
        let checkpoint = log.get_position();
        log.append_batch(batch).unwrap();
        log.release_segments(checkpoint);
    }
    assert_eq!(log.get_allocated_bytes(), 4 * 16384);

    let mut reader = LogReader::open_oldest(&storage).unwrap();
    let mut batch_count = 0;
    while let Some(batch) = reader.read_batch().unwrap() {
        assert_eq!(batch.records, &written[batch.position.0 as usize..][..10_000]);
        batch_count += 1;
    }
    assert_eq!((batch_count, reader.get_position()), (5, LogPosition(300_000)));
    assert_eq!(open_log(&storage, 295_000).unwrap().1, written[295_000..]);
}

#[test]
fn log_shrinks_to_its_recent_need_and_replays_after_a_power_loss() {
    for seed in 0..20 {
        let storage = create_storage();
        let mut random = Rng::with_seed(seed);
        let (mut log, _) = open_log(&storage, 0).unwrap();
        let mut expected = Vec::new();
        let mut run_interval = |log: &mut LogWriter<SimulatedStorage>, byte_count| {
            let (start, batch) = (log.get_position(), create_batch(&mut random, byte_count));
            log.release_segments(start);
            log.append_batch(&batch).unwrap();
            expected.extend(batch);
            log.take_surplus_segments(2).into_iter().for_each(|it| it.remove_file().unwrap());
            start.0 as usize
        };
        run_interval(&mut log, 40 * 512);
        let peak_bytes = log.get_allocated_bytes();
        for _ in 0..3 {
            run_interval(&mut log, 39 * 512);
            assert!(log.get_allocated_bytes() >= peak_bytes, "a needed segment was removed");
        }
        let start = (0..3).map(|_| run_interval(&mut log, 600)).max().unwrap();
        assert!(log.get_allocated_bytes() <= 8 * 512, "{} bytes", log.get_allocated_bytes());
        let names = storage.list_files().unwrap();
        assert_eq!(names.len() as u64, 1 + log.get_allocated_bytes() / 512);
        assert!(names.contains(&"segment-000000".to_owned()));
        storage.cut_power(seed);
        assert_eq!(open_log(&storage, start).unwrap().1, expected[start..]);
    }
}
