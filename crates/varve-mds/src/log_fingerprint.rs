//! Detects that the update log's files are copies, such as a restored backup.
//!
//! A copied file has another inode or birth time. One that was restored in place with its
//! modification time has a later change time, which the server's own writes never cause.
//! Any other restore in place changes the identity file, which the server never writes.
//! A snapshot of the whole volume preserves all of these.
//!
//! The file of a running server ends with an additional byte, which a clean stop removes.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use varve_core::CopySource;
use varve_log::server_directory::replace_file;
use varve_proto::codec::{decode_next, encode_value};

use crate::directory::{IDENTITY_FILE_NAME, get_log_directory};

const FILE_NAME: &str = "log-fingerprint";

#[derive(Serialize, Deserialize)]
struct FileFingerprint {
    inode: u64,
    birth_time: Option<SystemTime>,
    /// `None` for a segment if it equals the modification time.
    change_time: Option<(i64, i64)>,
}

/// By the name of the file.
type LogFingerprint = BTreeMap<String, FileFingerprint>;

fn compute_fingerprint(directory: &Path) -> std::io::Result<LogFingerprint> {
    let mut fingerprint = LogFingerprint::new();
    for entry in directory.read_dir()?.chain(get_log_directory(directory).read_dir()?) {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_segment = name.starts_with(varve_log::SEGMENT_PREFIX);
        if is_segment || name == IDENTITY_FILE_NAME {
            let metadata = entry.metadata()?;
            let modification_time = (metadata.mtime(), metadata.mtime_nsec());
            let change_time = Some((metadata.ctime(), metadata.ctime_nsec()));
            let file = FileFingerprint {
                inode: metadata.ino(),
                birth_time: metadata.created().ok(),
                change_time: change_time.filter(|time| !is_segment || *time != modification_time),
            };
            fingerprint.insert(name, file);
        }
    }
    Ok(fingerprint)
}

/// Returns `None` unless the log of the server's `directory` was copied since [`record_fingerprint`].
pub(crate) fn detect_copied_log(directory: &Path) -> Result<Option<CopySource>> {
    let path = directory.join(FILE_NAME);
    let bytes = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.unwrap_or_default(),
    };
    let mut remainder = bytes.as_slice();
    let recorded: Option<LogFingerprint> = decode_next(&mut remainder).ok();
    let source = match recorded.is_some() && !remainder.is_empty() {
        true => CopySource::RunningServer,
        false => CopySource::StoppedServer,
    };
    let current = compute_fingerprint(directory).context("cannot stat the log's segments")?;
    let is_original = recorded.is_some_and(|recorded| {
        current.iter().all(|(name, file)| {
            let known = recorded.get(name);
            known.is_none_or(|it| (it.inode, it.birth_time) == (file.inode, file.birth_time))
                && [None, known.and_then(|it| it.change_time)].contains(&file.change_time)
        })
    });
    if !is_original {
        tracing::warn!(
            "the update log is a copy, so a shard without another replica waits until all shards \
             have checked it. If they cannot, and the copy is current, delete {path:?} and restart"
        );
    }
    Ok((!is_original).then_some(source))
}

/// Makes the present files the original ones. A full disk must not stop the server.
/// `source` is what a later copy of them will report.
pub(crate) fn record_fingerprint(directory: &Path, source: CopySource) {
    let result = compute_fingerprint(directory).and_then(|fingerprint| {
        let mut bytes = encode_value(&fingerprint);
        bytes.extend((source == CopySource::RunningServer).then_some(1));
        replace_file(directory, FILE_NAME, &bytes)
    });
    if let Err(error) = result {
        tracing::warn!(%error, "cannot record the fingerprint of the update log");
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;

    #[test]
    fn restored_segment_is_detected_and_written_one_is_not() {
        let replace_segment = |path: &Path| {
            fs::copy(path, path.with_extension("new")).unwrap();
            fs::rename(path.with_extension("new"), path).unwrap();
        };
        let restore_time = |path: &Path| {
            File::create(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        };
        let overwrite_file = |path: &Path| {
            let old_time = path.metadata().unwrap().modified().unwrap();
            // The file system's clock is coarse.
            while path.metadata().unwrap().modified().unwrap() == old_time {
                fs::write(path, "old").unwrap();
            }
        };
        let cases: [(fn(&Path), _); 4] =
            [(overwrite_file, 2), (replace_segment, 0), (restore_time, 0), (restore_time, 1)];
        for (restore_segment, index) in cases {
            let directory = tempfile::tempdir().unwrap();
            let (directory, log_directory) =
                (directory.path(), get_log_directory(directory.path()));
            let paths = ["log/segment-0", "log/segment-1", IDENTITY_FILE_NAME]
                .map(|name| directory.join(name));
            fs::create_dir(&log_directory).unwrap();
            [0, 2].into_iter().for_each(|index| fs::write(&paths[index], "old").unwrap());
            record_fingerprint(directory, CopySource::RunningServer);
            paths[..2].iter().for_each(|path| fs::write(path, "new").unwrap());
            assert_eq!(detect_copied_log(directory).unwrap(), None);
            restore_segment(&paths[index]);
            assert_eq!(detect_copied_log(directory).unwrap(), Some(CopySource::RunningServer));
            record_fingerprint(directory, CopySource::RunningServer);
            assert_eq!(detect_copied_log(directory).unwrap(), None);
        }
    }
}
