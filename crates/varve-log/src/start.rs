//! The `start` file: where replay begins, for a log whose owner stores that nowhere else.

use varve_proto::LogPosition;

use crate::error::IoContext;
use crate::format::compute_checksum;
use crate::{LogError, LogHeader, LogWriter, Storage, read_log_header};

pub(crate) const FILE_NAME: &str = "start";
const SLOT_BYTES: usize = 16;

/// Two blocks that are overwritten in turn. An update therefore needs no free space, and a torn
/// one leaves the previous position.
pub struct LogStart<S: Storage> {
    storage: S,
    header: LogHeader,
    file: S::File,
    position: LogPosition,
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
        let blocks = encode_block(&header, position).repeat(2);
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
            let position = LogPosition(u64::from_le_bytes(*bytes.first_chunk().expect("16 bytes")));
            if encode_block(&header, position).starts_with(&bytes) {
                latest = latest.max(Some((position, slot)));
            }
        }
        let (position, slot) = latest.ok_or(LogError::DamagedStart)?;
        Ok(Self { storage, header, file, position, next_slot: 1 - slot })
    }

    pub fn get_position(&self) -> LogPosition {
        self.position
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
        let block = encode_block(&self.header, position);
        let offset = self.next_slot * u64::from(self.header.block_bytes);
        self.storage.write_at(&self.file, offset, &block).add_context("write", FILE_NAME)?;
        self.storage.sync_file(&self.file).add_context("fsync", FILE_NAME)?;
        self.position = position;
        self.next_slot = 1 - self.next_slot;
        log.release_segments(position);
        Ok(())
    }
}

fn encode_block(header: &LogHeader, position: LogPosition) -> Vec<u8> {
    let mut block = position.0.to_le_bytes().to_vec();
    block.extend((compute_checksum(&block) ^ header.log_id).to_le_bytes());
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
