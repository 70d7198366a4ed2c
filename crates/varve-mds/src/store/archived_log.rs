//! The files with the log that only absent replicas need.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use varve_log::compute_checksum;
use varve_proto::codec::{decode_value, encode_value};
use varve_replica::{Batch, SegmentId};

use super::remove_file_if_present;

/// Each file holds one segment, followed by its checksum. None is synced.
pub(super) struct ArchivedLog {
    directory: PathBuf,
}

impl ArchivedLog {
    /// Deletes the segments from before the restart.
    pub(super) fn open(store_directory: &Path) -> io::Result<Self> {
        let directory = store_directory.join("archived-log");
        if directory.try_exists()? {
            fs::remove_dir_all(&directory)?;
        }
        Ok(Self { directory })
    }

    pub(super) fn get_path(&self, SegmentId { group, number }: SegmentId) -> PathBuf {
        self.directory.join(format!("shard-{group}-{number}"))
    }

    pub(super) fn write_segment(&self, id: SegmentId, batches: &[Batch]) -> io::Result<()> {
        let mut contents = encode_value(&batches);
        contents.extend(compute_checksum(&contents).to_le_bytes());
        fs::create_dir_all(&self.directory)?;
        fs::write(self.get_path(id), contents)
    }

    pub(super) fn read_segment(&self, id: SegmentId) -> io::Result<Vec<Batch>> {
        let contents = fs::read(self.get_path(id))?;
        let (bytes, _) = (contents.split_last_chunk())
            .filter(|(bytes, checksum)| compute_checksum(bytes).to_le_bytes() == **checksum)
            .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "its checksum is wrong"))?;
        decode_value(bytes).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }

    pub(super) fn delete_segment(&self, id: SegmentId) -> io::Result<()> {
        remove_file_if_present(&self.get_path(id))
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::{LeaderEpoch, LogPosition};
    use varve_replica::GroupId;

    use super::*;

    #[test]
    fn damaged_segment_is_unreadable_and_a_restart_deletes_it() {
        let directory = tempfile::tempdir().unwrap();
        let log = ArchivedLog::open(directory.path()).unwrap();
        let id = SegmentId { group: GroupId(3), number: 1 };
        let batches =
            [Batch { epoch: LeaderEpoch(2), position: LogPosition(9), bytes: "abc".into() }];
        log.write_segment(id, &batches).unwrap();
        assert_eq!(log.read_segment(id).unwrap(), batches);
        let mut contents = fs::read(log.get_path(id)).unwrap();
        contents[5] ^= 1;
        fs::write(log.get_path(id), contents).unwrap();
        assert_eq!(log.read_segment(id).unwrap_err().kind(), ErrorKind::InvalidData);
        ArchivedLog::open(directory.path()).unwrap();
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
