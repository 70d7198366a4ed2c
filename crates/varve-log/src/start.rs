//! The `start` file: where replay begins and how far it must reach, for a log whose owner stores
//! that nowhere else.
//!
//! It has two blocks, which are overwritten in turn. Each holds a start position and an end position,
//! with their checksums, and replay begins at the higher start.

use std::ops::Range;

use varve_proto::LogPosition;

use crate::error::IoContext;
use crate::format::compute_checksum;
use crate::{LogError, LogHeader, LogWriter, Storage, read_log_header};

pub(crate) const FILE_NAME: &str = "start";
/// A position and its checksum.
const FIELD_BYTES: usize = 16;
const SLOT_BYTES: usize = 2 * FIELD_BYTES;

/// Two blocks that are overwritten in turn. An update therefore needs no free space, and a torn
/// one leaves the previous position.
pub struct LogStart<S: Storage> {
    storage: S,
    header: LogHeader,
    file: S::File,
    position: LogPosition,
    /// The log is known to have been durable up to this position.
    durable_position: LogPosition,
    next_slot: u64,
}

impl<S: Storage> LogStart<S> {
    /// Creates the file with `position`, in place of any that an interrupted call has left.
    pub fn create_file(storage: &S, position: LogPosition) -> Result<(), LogError> {
        let header = read_log_header(storage)?;
        if storage.list_files().add_context("list", ".")?.iter().any(|name| name == FILE_NAME) {
            storage.remove_file(FILE_NAME).add_context("remove", FILE_NAME)?;
        }
        let file = storage.create_file(FILE_NAME).add_context("create", FILE_NAME)?;
        let blocks = encode_block(&header, [position; 2]).repeat(2);
        storage.write_at(&file, 0, &blocks).add_context("write", FILE_NAME)?;
        storage.sync_file(&file).add_context("fsync", FILE_NAME)?;
        storage.sync_directory().add_context("fsync", ".")
    }

    /// Reads the position, and ensures that it is durable.
    pub fn open(storage: S) -> Result<Self, LogError> {
        let header = read_log_header(&storage)?;
        let file = storage.open_file(FILE_NAME, true).add_context("open", FILE_NAME)?;
        storage.sync_file(&file).add_context("fsync", FILE_NAME)?;
        storage.drop_cache(&file).add_context("drop the cache of", FILE_NAME)?;
        let mut latest = None;
        let file_bytes = storage.get_size(&file).add_context("stat", FILE_NAME)?;
        for slot in 0..2 {
            let mut bytes = [0; SLOT_BYTES];
            let offset = slot * u64::from(header.block_bytes);
            if offset + SLOT_BYTES as u64 > file_bytes {
                break;
            }
            storage.read_at(&file, offset, &mut bytes).add_context("read", FILE_NAME)?;
            if let Some(position) = decode_field(&header, &bytes) {
                // Disk versions 2 and 3 lack the second field.
                let durable_position = decode_field(&header, &bytes[FIELD_BYTES..]);
                latest = latest.max(Some((position, durable_position.unwrap_or(position), slot)));
            }
        }
        let (position, durable_position, slot) = latest.ok_or(LogError::DamagedStart)?;
        Ok(Self { storage, header, file, position, durable_position, next_slot: 1 - slot })
    }

    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    /// Returns the positions that a replay must find.
    pub fn get_durable_range(&self) -> Range<LogPosition> {
        self.position..self.durable_position
    }

    /// Stores the end of `log`, so that a replay reports damage to its last batches, which would
    /// otherwise look like a torn write. Costs an fsync.
    pub fn record_end(&mut self, log: &LogWriter<S>) -> Result<(), LogError> {
        self.write_slot(self.position, log.get_position())
    }

    /// Lets `log` reuse its segments below `position`. Costs an fsync only if there is one.
    pub fn trim_prefix(
        &mut self,
        log: &mut LogWriter<S>,
        position: LogPosition,
    ) -> Result<(), LogError> {
        if log.has_segment_below(position) { self.advance_position(log, position) } else { Ok(()) }
    }

    /// Like [`Self::trim_prefix`], but always makes replay begin at `position` or later.
    pub fn advance_position(
        &mut self,
        log: &mut LogWriter<S>,
        position: LogPosition,
    ) -> Result<(), LogError> {
        if position <= self.position {
            return Ok(());
        }
        self.write_slot(position, self.durable_position)?;
        log.release_segments(position);
        Ok(())
    }

    fn write_slot(
        &mut self,
        position: LogPosition,
        durable_position: LogPosition,
    ) -> Result<(), LogError> {
        let block = encode_block(&self.header, [position, durable_position]);
        let offset = self.next_slot * u64::from(self.header.block_bytes);
        self.storage.write_at(&self.file, offset, &block).add_context("write", FILE_NAME)?;
        self.storage.sync_file(&self.file).add_context("fsync", FILE_NAME)?;
        (self.position, self.durable_position) = (position, durable_position);
        self.next_slot = 1 - self.next_slot;
        Ok(())
    }
}

fn encode_field(header: &LogHeader, position: LogPosition) -> Vec<u8> {
    let bytes = position.0.to_le_bytes();
    [bytes, (compute_checksum(&bytes) ^ header.log_id).to_le_bytes()].concat()
}

fn decode_field(header: &LogHeader, bytes: &[u8]) -> Option<LogPosition> {
    let position = LogPosition(u64::from_le_bytes(*bytes.first_chunk()?));
    bytes.starts_with(&encode_field(header, position)).then_some(position)
}

fn encode_block(header: &LogHeader, positions: [LogPosition; 2]) -> Vec<u8> {
    let mut block = positions.map(|position| encode_field(header, position)).concat();
    block.resize(header.block_bytes as usize, 0);
    block
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SimulatedStorage, format_log};

    #[test]
    fn interrupted_trim_leaves_a_position_from_which_the_log_replays() {
        let mut starts = std::collections::BTreeSet::new();
        for seed in 0..60 {
            let storage = SimulatedStorage::default();
            let header = LogHeader { log_id: 7, segment_bytes: 128, block_bytes: 64 };
            format_log(&storage, &header, 1).unwrap();
            LogStart::create_file(&storage, LogPosition(0)).unwrap();
            let open_log =
                |start| LogWriter::open(storage.clone(), start, |_| Ok::<_, LogError>(()));
            let mut log = open_log(LogPosition(0)).unwrap();
            let mut start = LogStart::open(storage.clone()).unwrap();
            for _ in 0..10 {
                log.append_batch(&[1; 10]).unwrap();
            }
            start.trim_prefix(&mut log, LogPosition(50)).unwrap();
            log.append_batch(&[1; 10]).unwrap();
            storage.set_operation_budget(Some(seed % 3));
            let _ = start.trim_prefix(&mut log, LogPosition(90));
            storage.cut_power(seed);
            storage.set_operation_budget(None);
            let position = LogStart::open(storage.clone()).unwrap().get_position();
            assert_eq!(open_log(position).unwrap().get_position(), LogPosition(110));
            starts.insert(position.0);
        }
        assert_eq!(Vec::from_iter(starts), [50, 90]);
    }
}
