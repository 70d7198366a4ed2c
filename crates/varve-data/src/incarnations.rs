//! The file that lists the starts of the server on this disk.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use varve_log::server_directory::sync_directory;
use varve_proto::DiskVersion;

/// A record never crosses a sector boundary, so appending one cannot damage another.
const RECORD_BYTES: usize = 16;

/// Durably appends a start at `position` to the file at `path`. Returns all starts.
pub(crate) fn append_incarnation(path: &Path, position: u64) -> io::Result<Vec<DiskVersion>> {
    let is_missing = !path.try_exists()?;
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    if is_missing && let Some(directory) = path.parent() {
        tracing::error!(?path, "the records of earlier starts are missing");
        sync_directory(directory)?;
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let mut records = Vec::from_iter(bytes.chunks(RECORD_BYTES).map(decode_record));
    // Only the last record can be torn, and its incarnation has then served nothing.
    records.pop_if(|record| record.is_none());
    let offset = records.len() * RECORD_BYTES;
    let mut starts = Vec::<DiskVersion>::new();
    for (index, record) in records.into_iter().enumerate() {
        // The disk then vouches for no version of this incarnation or the one before, except for
        // each object's latest.
        let position = starts.last().map_or(0, |start| start.position);
        starts.push(record.unwrap_or_else(|| {
            tracing::error!(?path, index, "a record of an earlier start is damaged");
            DiskVersion { position, incarnation: 0 }
        }));
    }
    let start = DiskVersion { position, incarnation: fastrand::u32(..) };
    file.write_all_at(&encode_record(start), offset as u64)?;
    file.sync_data()?;
    starts.push(start);
    Ok(starts)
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
