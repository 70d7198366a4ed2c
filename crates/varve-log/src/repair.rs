//! Repairs that let a log with a damaged header file or unreadable blocks be opened.

use crate::error::IoContext;
use crate::reader::read_first_header;
use crate::segment::read_header_bytes;
use crate::{LogError, LogHeader, Segment, Storage, read_log_header, start, write_log_header};

/// More unreadable blocks indicate a failed device or path, after which the data may return.
const MAX_ERASED_BLOCK_COUNT: usize = 256;

/// Writes `expected` in place of a damaged, unreadable or missing header file, and returns whether it
/// did. A segment must confirm the log ID and the segment size, so no other log is ever adopted.
pub fn restore_log_header<S: Storage>(storage: &S, expected: &LogHeader) -> Result<bool, LogError> {
    let is_damaged = match read_header_bytes(storage) {
        Ok(bytes) => LogHeader::is_damaged(&bytes),
        Err(error) => matches!(error, LogError::Unformatted) || error.is_unreadable_block(),
    };
    let confirms_header = |segment: &Segment<S>| {
        matches!(read_first_header(expected, segment), Ok(Some(_)))
            && segment.get_size().is_ok_and(|size| size == u64::from(expected.segment_bytes))
    };
    let can_restore = is_damaged && Segment::open_all(storage, false)?.iter().any(confirms_header);
    if can_restore {
        write_log_header(storage, expected)?;
    }
    Ok(can_restore)
}

/// Overwrites each block of the segments and the start file whose read fails with `EIO`, and returns
/// their count. Replay then treats them like blocks with a wrong checksum, and their old contents
/// cannot return. The last batch may be lost without a visible gap, so the log must have replicas.
pub fn erase_unreadable_blocks<S: Storage>(storage: &S) -> Result<usize, LogError> {
    let header = read_log_header(storage)?;
    let mut block = vec![0; header.block_bytes as usize];
    let mut unreadable_blocks = Vec::new();
    let segment_names = Segment::open_all(storage, false)?.into_iter().map(|segment| segment.name);
    for name in segment_names.chain([start::FILE_NAME.into()]) {
        let file = storage.open_file(&name, false).add_context("open", &name)?;
        let block_count = storage.get_size(&file).add_context("stat", &name)? / block.len() as u64;
        for offset in (0..block_count).map(|index| index * u64::from(header.block_bytes)) {
            if let Err(error) =
                storage.read_at(&file, offset, &mut block).add_context("read", &name)
            {
                if !error.is_unreadable_block() || unreadable_blocks.len() == MAX_ERASED_BLOCK_COUNT
                {
                    return Err(error);
                }
                unreadable_blocks.push((name.clone(), offset));
            }
        }
    }
    block.fill(0);
    for (name, offset) in &unreadable_blocks {
        let file = storage.open_file(name, true).add_context("open", name)?;
        storage.write_at(&file, *offset, &block).add_context("write", name)?;
        storage.sync_file(&file).add_context("fsync", name)?;
    }
    Ok(unreadable_blocks.len())
}

#[cfg(test)]
mod tests {
    use varve_proto::LogPosition;

    use super::*;
    use crate::{LogStart, LogWriter, SimulatedStorage, format_log};

    const HEADER: LogHeader = LogHeader { log_id: 7, segment_bytes: 256, block_bytes: 64 };

    /// Returns the writer and the replayed bytes.
    fn open_log(
        storage: &SimulatedStorage,
    ) -> Result<(LogWriter<SimulatedStorage>, Vec<u8>), LogError> {
        let (range, mut replayed) =
            (LogStart::open(storage.clone())?.get_durable_range(), Vec::new());
        let log = LogWriter::open_with_gaps(storage.clone(), range, |batch| {
            replayed.extend_from_slice(batch.records);
            Ok::<_, LogError>(())
        })?;
        Ok((log, replayed))
    }

    /// The batches hold the bytes 0 to 5, each in its own block.
    fn create_log(segment_count: u32) -> SimulatedStorage {
        let storage = SimulatedStorage::default();
        format_log(&storage, &HEADER, segment_count).unwrap();
        LogStart::create_file(&storage, LogPosition(0)).unwrap();
        append_bytes(&mut open_log(&storage).unwrap().0, 0..6);
        storage
    }

    fn append_bytes(log: &mut LogWriter<SimulatedStorage>, bytes: std::ops::Range<u8>) {
        for byte in bytes {
            log.append_batch(&[byte]).unwrap();
        }
    }

    #[test]
    fn any_damage_to_the_header_is_repaired_without_loss() {
        let header_bytes = HEADER.encode_bytes().len();
        for index in 0..header_bytes + 3 {
            let storage = create_log(2);
            match index.checked_sub(header_bytes) {
                None => storage.damage_file("header", |bytes| bytes[index] ^= 2),
                Some(0) => storage.damage_file("header", Vec::clear),
                Some(1) => storage.remove_file("header"),
                Some(_) => storage.set_unreadable("header", 0),
            }
            .unwrap();
            assert!(open_log(&storage).is_err(), "index {index}");
            for other in
                [LogHeader { log_id: 8, ..HEADER }, LogHeader { segment_bytes: 64, ..HEADER }]
            {
                assert!(!restore_log_header(&storage, &other).unwrap(), "index {index}");
            }
            assert!(restore_log_header(&storage, &HEADER).unwrap(), "index {index}");
            assert_eq!(open_log(&storage).unwrap().1, [0, 1, 2, 3, 4, 5]);
        }
    }

    #[test]
    fn intact_header_and_header_of_a_later_version_are_not_replaced() {
        let storage = create_log(2);
        assert!(!restore_log_header(&storage, &HEADER).unwrap());
        storage.damage_file("header", |bytes| *bytes = b"VARVELOG\x02\0\0\0fields".into()).unwrap();
        assert!(!restore_log_header(&storage, &HEADER).unwrap());
    }

    #[test]
    fn unreadable_block_loses_only_its_own_batch() {
        for block_index in 0..10u8 {
            let storage = create_log(2);
            let name = ["segment-000000", "segment-000001", "start"][usize::from(block_index / 4)];
            storage.set_unreadable(name, usize::from(block_index % 4) * 64).unwrap();
            assert!(open_log(&storage).is_err_and(|error| error.is_unreadable_block()));
            assert_eq!(erase_unreadable_blocks(&storage).unwrap(), 1);
            append_bytes(&mut open_log(&storage).unwrap().0, 20..21);
            let expected = Vec::from_iter((0..6).filter(|&byte| byte != block_index).chain([20]));
            assert_eq!(open_log(&storage).unwrap().1, expected);
        }
    }

    #[test]
    fn nothing_is_erased_on_a_device_with_too_many_read_errors() {
        let storage = create_log(MAX_ERASED_BLOCK_COUNT as u32 + 1);
        for number in 0..=MAX_ERASED_BLOCK_COUNT {
            storage.set_unreadable(&format!("segment-{number:06}"), 0).unwrap();
        }
        // A write would now fail with another error.
        storage.set_operation_budget(Some(0));
        assert!(erase_unreadable_blocks(&storage).unwrap_err().is_unreadable_block());
    }

    #[test]
    fn replay_from_the_older_start_block_does_not_release_a_reused_segment() {
        let storage = create_log(2);
        let (mut log, _) = open_log(&storage).unwrap();
        LogStart::open(storage.clone()).unwrap().trim_prefix(&mut log, LogPosition(5)).unwrap();
        append_bytes(&mut log, 6..9);
        storage.damage_file("start", |bytes| bytes[0] ^= 1).unwrap();
        let (mut log, replayed) = open_log(&storage).unwrap();
        assert_eq!(replayed, Vec::from_iter(1..9));
        LogStart::open(storage.clone()).unwrap().trim_prefix(&mut log, LogPosition(5)).unwrap();
        append_bytes(&mut log, 9..10);
        assert!(open_log(&storage).unwrap().1.ends_with(&[5, 6, 7, 8, 9]));
    }

    #[test]
    fn batch_without_its_first_fragment_is_not_replayed() {
        for later_count in [0, 1] {
            let storage = create_log(2);
            let (mut log, _) = open_log(&storage).unwrap();
            log.append_batch(&[9; 100]).unwrap();
            append_bytes(&mut log, 10..10 + later_count);
            storage.damage_file("segment-000001", |bytes| bytes[64..].fill(0)).unwrap();
            let mut expected = Vec::from_iter((0..5).chain(10..10 + later_count));
            let (mut log, replayed) = open_log(&storage).unwrap();
            assert_eq!(replayed, expected);
            append_bytes(&mut log, 20..22);
            expected.extend(20..22);
            assert_eq!(open_log(&storage).unwrap().1, expected);
        }
    }

    #[test]
    fn log_without_its_segments_continues_after_a_gap() {
        let storage = create_log(2);
        let (mut log, _) = open_log(&storage).unwrap();
        LogStart::open(storage.clone()).unwrap().trim_prefix(&mut log, LogPosition(5)).unwrap();
        storage.remove_file("segment-000001").unwrap();
        let (mut log, replayed) = open_log(&storage).unwrap();
        assert!(replayed.is_empty() && log.get_position() > LogPosition(6));
        append_bytes(&mut log, 20..22);
        assert_eq!(open_log(&storage).unwrap().1, [20, 21]);
    }

    #[test]
    fn erased_batches_below_the_recorded_end_leave_a_gap() {
        let storage = create_log(2);
        let (log, _) = open_log(&storage).unwrap();
        LogStart::open(storage.clone()).unwrap().record_end(&log).unwrap();
        storage.damage_file("segment-000001", |bytes| bytes.fill(0)).unwrap();
        let (mut log, replayed) = open_log(&storage).unwrap();
        assert_eq!((replayed, log.get_position()), (vec![0, 1, 2, 3], LogPosition(6)));
        append_bytes(&mut log, 20..22);
        assert_eq!(open_log(&storage).unwrap().1, [0, 1, 2, 3, 20, 21]);
    }

    #[test]
    fn truncated_start_file_is_read_from_its_first_block() {
        let storage = create_log(2);
        storage.damage_file("start", |bytes| bytes.truncate(64)).unwrap();
        assert_eq!(open_log(&storage).unwrap().1, [0, 1, 2, 3, 4, 5]);
    }
}
