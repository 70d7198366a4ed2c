//! Segments that hold their contents twice, for a log that has no replica.
//!
//! The *duplicate* is the second half of a file of twice the segment size, so one fsync covers both
//! halves. Readers use only the first half, which [`restore_duplicates`] repairs before.

use crate::format::FragmentHeader;
use crate::{LogError, LogHeader, Segment, Storage, read_log_header};

/// The contents of one half of a segment file.
struct SegmentHalf {
    offset: usize,
    /// With zeros for unreadable blocks.
    bytes: Vec<u8>,
    /// By the index of the block.
    read_errors: Vec<Option<LogError>>,
}

impl SegmentHalf {
    fn read_blocks<S: Storage>(
        header: &LogHeader,
        segment: &Segment<S>,
        offset: usize,
    ) -> Result<Self, LogError> {
        let mut bytes = vec![0; header.segment_bytes as usize];
        let is_readable = segment.read_at(offset, &mut bytes).is_ok();
        let mut read_errors = Vec::new();
        for (index, block) in bytes.chunks_mut(header.block_bytes as usize).enumerate() {
            let block_offset = offset + index * block.len();
            let result = if is_readable { Ok(()) } else { segment.read_at(block_offset, block) };
            read_errors.push(match result {
                Err(error) if error.is_unreadable_block() => {
                    block.fill(0);
                    Some(error)
                }
                result => result.map(|()| None)?,
            });
        }
        Ok(Self { offset, bytes, read_errors })
    }

    /// Returns the position, offset and bytes of each non-empty fragment with valid checksums.
    fn iterate_intact_fragments(
        &self,
        header: &LogHeader,
    ) -> impl Iterator<Item = (u64, usize, &[u8])> {
        (0..self.bytes.len()).step_by(header.block_bytes as usize).filter_map(|offset| {
            let bytes = &self.bytes[offset..];
            let fragment = FragmentHeader::decode_bytes(bytes, header.log_id)?;
            let size = header.get_padded_size(fragment.payload_bytes as usize);
            (fragment.payload_bytes > 0 && fragment.has_intact_payload(bytes))
                .then(|| (fragment.position, offset, &bytes[..size]))
        })
    }
}

/// Makes both halves of each segment hold every fragment that is intact in one of them. Segments
/// without a duplicate get one while that adds at most `max_growth_bytes`, and the disk has space.
pub fn restore_duplicates<S: Storage>(
    storage: &S,
    mut max_growth_bytes: u64,
) -> Result<(), LogError> {
    let header = read_log_header(storage)?;
    let segment_bytes = u64::from(header.segment_bytes);
    for mut segment in Segment::open_all(storage, true)? {
        segment.flush_cache()?;
        if segment.detect_duplicate(&header)? {
            merge_halves(&header, &segment)?;
        } else if segment.get_size()?.min(max_growth_bytes) >= segment_bytes {
            max_growth_bytes -= segment_bytes;
            let mut bytes = vec![0; header.segment_bytes as usize];
            segment.read_at(0, &mut bytes)?;
            match segment.write_at(bytes.len(), &bytes).and_then(|()| segment.flush_cache()) {
                Err(error) if error.is_out_of_space() => max_growth_bytes = 0,
                result => result?,
            }
        }
    }
    Ok(())
}

fn merge_halves<S: Storage>(header: &LogHeader, segment: &Segment<S>) -> Result<(), LogError> {
    let mut first = SegmentHalf::read_blocks(header, segment, 0)?;
    let second = SegmentHalf::read_blocks(header, segment, header.segment_bytes as usize)?;
    for (error, other_error) in first.read_errors.iter_mut().zip(&second.read_errors) {
        // The block may become readable again, so it must not be overwritten.
        if let Some(error) = error.take_if(|_| other_error.is_some()) {
            return Err(error);
        }
    }
    let mut merged = first.bytes.clone();
    let halves = [first, second];
    let mut fragments =
        Vec::from_iter(halves.iter().flat_map(|half| half.iterate_intact_fragments(header)));
    // Of two fragments that overlap, the lower one is from an earlier use of the segment.
    fragments.sort_by_key(|&(position, ..)| position);
    for (_, offset, bytes) in fragments {
        merged[offset..][..bytes.len()].copy_from_slice(bytes);
    }
    for half in &halves {
        let mut is_changed = false;
        for (index, block) in merged.chunks(header.block_bytes as usize).enumerate() {
            let offset = index * block.len();
            if half.read_errors[index].is_some() || !half.bytes[offset..].starts_with(block) {
                segment.write_at(half.offset + offset, block)?;
                is_changed = true;
            }
        }
        // A power loss may then tear only one half.
        if is_changed {
            segment.flush_cache()?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use varve_proto::LogPosition;

    use super::*;
    use crate::{LogWriter, SimulatedStorage, format_log};

    const HEADER: LogHeader = LogHeader { log_id: 7, segment_bytes: 256, block_bytes: 64 };

    /// Returns the writer and the bytes from `start` on.
    fn open_log(
        storage: &SimulatedStorage,
        start: usize,
    ) -> Result<(LogWriter<SimulatedStorage>, Vec<u8>), LogError> {
        restore_duplicates(storage, u64::MAX)?;
        let mut replayed = Vec::new();
        let log = LogWriter::open(storage.clone(), LogPosition(start as u64), |records| {
            replayed.extend_from_slice(records);
            Ok::<_, LogError>(())
        })?;
        Ok((log.with_duplicates(), replayed))
    }

    /// Two segments hold the bytes 0 to 7, each in its own block.
    fn create_log() -> SimulatedStorage {
        let storage = SimulatedStorage::default();
        format_log(&storage, &HEADER, 1).unwrap();
        let (mut log, _) = open_log(&storage, 0).unwrap();
        for byte in 0..8 {
            log.append_batch(&[byte]).unwrap();
        }
        storage
    }

    #[test]
    fn successive_bad_blocks_lose_nothing() {
        let storage = create_log();
        for name in ["segment-000000", "segment-000001"] {
            for offset in (0..512).step_by(64) {
                storage.set_unreadable(name, offset).unwrap();
                assert_eq!(open_log(&storage, 0).unwrap().1, Vec::from_iter(0..8));
                storage.damage_file(name, |bytes| bytes[offset..][..64].fill(0)).unwrap();
                assert_eq!(open_log(&storage, 0).unwrap().1, Vec::from_iter(0..8));
            }
        }
    }

    #[test]
    fn block_that_is_unreadable_in_both_halves_is_not_overwritten() {
        let storage = create_log();
        for offset in [64, 256 + 64] {
            storage.set_unreadable("segment-000001", offset).unwrap();
        }
        for _ in 0..2 {
            assert!(restore_duplicates(&storage, 0).unwrap_err().is_unreadable_block());
        }
    }

    #[test]
    fn log_without_duplicates_opens_on_a_full_disk() {
        let storage = SimulatedStorage::default();
        format_log(&storage, &HEADER, 1).unwrap();
        storage.set_full(true);
        open_log(&storage, 0).unwrap().0.append_batch(&[1]).unwrap();
        assert_eq!(open_log(&storage, 0).unwrap().1, [1]);
    }

    #[test]
    fn crashes_during_appends_and_repairs_keep_all_durable_batches() {
        for seed in 0..1000 {
            let mut random = fastrand::Rng::with_seed(seed);
            let storage = create_log();
            let (mut expected, mut start) = (Vec::from_iter(0..8), 0);
            let mut interrupted_batch = Vec::new();
            for _ in 0..30 {
                let (mut log, replayed) = open_log(&storage, start).unwrap();
                if start + replayed.len() > expected.len() {
                    expected.append(&mut interrupted_batch);
                }
                assert_eq!(replayed, expected[start..], "seed {seed}");
                start = expected.len();
                log.release_segments(LogPosition(start as u64));
                storage.set_operation_budget(Some(random.u64(..30)));
                loop {
                    interrupted_batch = vec![random.u8(..2); [5, 16, 100, 300][random.usize(..4)]];
                    if log.append_batch(&interrupted_batch).is_err() {
                        break;
                    }
                    expected.extend(&interrupted_batch);
                }
                if random.bool() {
                    storage.cut_power(random.u64(..));
                }
                storage.set_operation_budget(Some(random.u64(..30)));
                let _ = open_log(&storage, start);
                storage.cut_power(random.u64(..));
            }
        }
    }
}
