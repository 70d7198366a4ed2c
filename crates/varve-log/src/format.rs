//! Byte layout of the header file and of fragment headers. Integers are little-endian.
//!
//! The log consists of a `header` file, a `start` file and 8 MiB files named `segment-N`. Segments are
//! written in full when they are created, so an append changes no file system metadata and needs one
//! `pwrite` and one `fdatasync`. A background thread keeps a spare segment. The log grows to the most
//! that is needed at once. A metadata server removes the segments that it has not needed for a minute.
//!
//! A *physical position* counts payload bytes since the format. Everything that the shards append
//! during one fsync forms the next *batch*. A batch is stored as one *fragment* in each segment that it
//! touches. Each fragment starts on a new 4 KiB block, so a torn write cannot damage an earlier batch.
//! Segment numbers imply no order: fragments are ordered by position.
//!
//! Checksums are CRC-64/NVME.
//!
//! | Offset | Bytes | Field of `header` |
//! |---|---|---|
//! | 0 | 8 | `VARVELOG` |
//! | 8 | 4 | Format version, 1 |
//! | 12 | 8 | Log ID, random |
//! | 20 | 4 | Segment size |
//! | 24 | 4 | Block size |
//! | 28 | 8 | Checksum of the above |
//!
//! | Offset | Bytes | Field of a fragment |
//! |---|---|---|
//! | 0 | 4 | `VRVF` |
//! | 4 | 4 | Payload size. 0 marks unused space |
//! | 8 | 8 | Position of the payload |
//! | 16 | 8 | Position of the batch's start, up to which the log was durable when this was written |
//! | 24 | 8 | Position of the batch's end |
//! | 32 | 8 | Checksum of the payload |
//! | 40 | 8 | Checksum of the above, XOR the log ID |
//! | 48 | | Payload: entries, then zeros to the end of the block |

use crate::LogError;

/// Version of the layout in this module. The payload has its own version.
pub const LOG_VERSION: u32 = 1;

pub(crate) const FRAGMENT_HEADER_BYTES: usize = 48;
const LOG_MAGIC: &[u8; 8] = b"VARVELOG";
const FRAGMENT_MAGIC: &[u8; 4] = b"VRVF";

/// CRC-64/NVME.
pub fn compute_checksum(bytes: &[u8]) -> u64 {
    crc_fast::crc64_nvme(bytes)
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn read_u64(bytes: &[u8], offset: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

/// Parameters that are fixed when a log is formatted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LogHeader {
    /// A random number that salts the checksums of fragment headers, so that neither another
    /// log's segments nor payload bytes that a client chose can pass as a fragment.
    pub log_id: u64,
    pub segment_bytes: u32,
    /// Every fragment starts on a new block, so a torn write cannot damage an earlier batch.
    /// It must be at least the unit in which the disk writes.
    pub block_bytes: u32,
}

impl LogHeader {
    pub(crate) fn validate_geometry(&self) -> Result<(), LogError> {
        let Self { segment_bytes, block_bytes, .. } = *self;
        let is_valid = block_bytes >= 64
            && block_bytes.is_power_of_two()
            && segment_bytes > 0
            && segment_bytes.is_multiple_of(block_bytes);
        if is_valid {
            Ok(())
        } else {
            Err(LogError::InvalidGeometry { segment_bytes, block_bytes })
        }
    }

    pub(crate) fn encode_bytes(&self) -> Vec<u8> {
        let mut bytes = LOG_MAGIC.to_vec();
        bytes.extend(LOG_VERSION.to_le_bytes());
        bytes.extend(self.log_id.to_le_bytes());
        bytes.extend(self.segment_bytes.to_le_bytes());
        bytes.extend(self.block_bytes.to_le_bytes());
        bytes.extend(compute_checksum(&bytes).to_le_bytes());
        bytes
    }

    pub(crate) fn decode_bytes(bytes: &[u8]) -> Result<Self, LogError> {
        let version = read_u32(bytes, 8).filter(|_| bytes.starts_with(LOG_MAGIC));
        let version = version.ok_or(LogError::DamagedHeader)?;
        if version != LOG_VERSION {
            return Err(LogError::UnknownVersion(version));
        }
        let decode_fields = || {
            Some(Self {
                log_id: read_u64(bytes, 12)?,
                segment_bytes: read_u32(bytes, 20)?,
                block_bytes: read_u32(bytes, 24)?,
            })
        };
        let header = decode_fields().filter(|header| header.encode_bytes() == bytes);
        let header = header.ok_or(LogError::DamagedHeader)?;
        header.validate_geometry()?;
        Ok(header)
    }

    /// Returns whether `bytes` are neither an intact header nor that of a later version.
    pub(crate) fn is_damaged(bytes: &[u8]) -> bool {
        match Self::decode_bytes(bytes) {
            // The checksum covers the version, so it shows whether only that field has changed.
            Err(LogError::UnknownVersion(_)) => {
                let restored = [&bytes[..8], &LOG_VERSION.to_le_bytes(), &bytes[12..]].concat();
                Self::decode_bytes(&restored).is_ok()
            }
            result => result.is_err(),
        }
    }

    /// Returns the bytes that a fragment with `payload_bytes` occupies in its segment.
    pub(crate) fn get_padded_size(&self, payload_bytes: usize) -> usize {
        (FRAGMENT_HEADER_BYTES + payload_bytes).next_multiple_of(self.block_bytes as usize)
    }

    /// Returns a block that holds a valid header of an empty fragment. It marks unused space.
    pub(crate) fn create_empty_block(&self) -> Vec<u8> {
        let mut block = FragmentHeader::default().encode_bytes(self.log_id).to_vec();
        block.resize(self.block_bytes as usize, 0);
        block
    }
}

/// Describes the part of one batch that lies in one segment. The payload follows it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct FragmentHeader {
    pub payload_bytes: u32,
    /// Position of the payload's first byte.
    pub position: u64,
    /// Position of the batch's first byte. The log was durable up to it when the batch was written.
    pub batch_start: u64,
    pub batch_end: u64,
    pub payload_checksum: u64,
}

impl FragmentHeader {
    pub(crate) fn get_end(&self) -> u64 {
        self.position + u64::from(self.payload_bytes)
    }

    /// `bytes` begin with this header.
    pub(crate) fn has_intact_payload(&self, bytes: &[u8]) -> bool {
        let payload = bytes[FRAGMENT_HEADER_BYTES..].get(..self.payload_bytes as usize);
        payload.map(compute_checksum) == Some(self.payload_checksum)
    }

    pub(crate) fn encode_bytes(&self, log_id: u64) -> [u8; FRAGMENT_HEADER_BYTES] {
        let mut bytes = [0; FRAGMENT_HEADER_BYTES];
        bytes[0..4].copy_from_slice(FRAGMENT_MAGIC);
        bytes[4..8].copy_from_slice(&self.payload_bytes.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.position.to_le_bytes());
        bytes[16..24].copy_from_slice(&self.batch_start.to_le_bytes());
        bytes[24..32].copy_from_slice(&self.batch_end.to_le_bytes());
        bytes[32..40].copy_from_slice(&self.payload_checksum.to_le_bytes());
        let checksum = compute_checksum(&bytes[..40]) ^ log_id;
        bytes[40..48].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Returns `None` unless `block` starts with an intact header of the log `log_id`.
    pub(crate) fn decode_bytes(block: &[u8], log_id: u64) -> Option<Self> {
        if !block.starts_with(FRAGMENT_MAGIC)
            || read_u64(block, 40)? != compute_checksum(&block[..40]) ^ log_id
        {
            return None;
        }
        Some(Self {
            payload_bytes: read_u32(block, 4)?,
            position: read_u64(block, 8)?,
            batch_start: read_u64(block, 16)?,
            batch_end: read_u64(block, 24)?,
            payload_checksum: read_u64(block, 32)?,
        })
    }
}
