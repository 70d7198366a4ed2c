//! The starts of the server on this disk, from which it recognizes an old copy of the disk.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::ensure;
use rustc_hash::FxHashMap;
use varve_proto::DiskVersion;

/// A record never crosses a sector boundary, so appending one cannot damage another.
const RECORD_BYTES: usize = 16;

pub(crate) struct Incarnations {
    pub current: u32,
    /// The journal position at which each earlier incarnation ended.
    end_positions: FxHashMap<u32, u64>,
}

impl Incarnations {
    /// Durably appends a new incarnation, which starts at `position`, to the file at `path`.
    pub(crate) fn begin_incarnation(path: &Path, position: u64) -> anyhow::Result<Self> {
        let (mut file, mut bytes) =
            (File::options().read(true).write(true).open(path)?, Vec::new());
        file.read_to_end(&mut bytes)?;
        let mut starts: Vec<_> = bytes.chunks(RECORD_BYTES).map_while(decode_record).collect();
        let offset = starts.len() * RECORD_BYTES;
        // Only the last record can be torn, and its incarnation has then served nothing.
        ensure!(bytes.len() <= offset + RECORD_BYTES, "{path:?} is damaged at offset {offset}");
        let start = DiskVersion { position, incarnation: fastrand::u32(..) };
        file.write_all_at(&encode_record(start), offset as u64)?;
        file.sync_data()?;
        starts.push(start);
        let end_positions = starts.windows(2).map(|pair| (pair[0].incarnation, pair[1].position));
        Ok(Self { current: start.incarnation, end_positions: end_positions.collect() })
    }

    /// Returns whether the disk has the writes that were acknowledged with `version`.
    pub(crate) fn contains_version(&self, version: DiskVersion) -> bool {
        version.incarnation == self.current
            || self
                .end_positions
                .get(&version.incarnation)
                .is_some_and(|end| version.position <= *end)
    }
}

/// The position, the incarnation, and the complement of their XOR, which detects damage.
pub(crate) fn encode_record(DiskVersion { position, incarnation }: DiskVersion) -> Vec<u8> {
    let check = !(position as u32 ^ (position >> 32) as u32 ^ incarnation);
    [&position.to_le_bytes()[..], &incarnation.to_le_bytes(), &check.to_le_bytes()].concat()
}

fn decode_record(bytes: &[u8]) -> Option<DiskVersion> {
    let (position, remainder) = bytes.split_first_chunk()?;
    let incarnation = u32::from_le_bytes(*remainder.first_chunk()?);
    Some(DiskVersion { position: u64::from_le_bytes(*position), incarnation })
        .filter(|start| encode_record(*start) == bytes)
}
