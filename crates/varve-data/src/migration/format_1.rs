//! Converts format 1 to format 2. It had no index: an object's size was its file's length,
//! and its epoch an extended attribute. Until the identity changes, format 1 stays valid.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Context;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use rustix::fs::XattrFlags;
use rustix::io::Errno;
use serde::Deserialize;
use varve_log::{DirectoryStorage, LogError, LogWriter};
use varve_objects::visit_records;
use varve_proto::{DataEpoch, InodeId, LogPosition, OBJECT_BUCKET_COUNT, ObjectId};

use super::format_2::{create_object_row, create_server_row};
use crate::directory::{Identity, JOURNAL_DIRECTORY_NAME};
use crate::index_store::IndexStore;
use crate::object_files::ObjectFiles;

const CHECKPOINT_FILE_NAME: &str = "checkpoint";
const EPOCH_XATTR_NAME: &str = "user.varve.epoch";
const BATCH_OBJECT_COUNT: usize = 1 << 16;

#[derive(Deserialize)]
enum Record {
    Write {
        inode: InodeId,
        offset: u64,
        data: Bytes,
    },
    Truncate {
        inode: InodeId,
        epoch: DataEpoch,
        size: u64,
    },
    Delete {
        inode: InodeId,
    },
    /// The object's file is durable with all records up to `position`.
    Synced {
        inode: InodeId,
        position: u64,
    },
}

pub(crate) fn convert_format_1(
    directory: &Path,
    identity: &mut Identity,
    files: &ObjectFiles,
) -> anyhow::Result<()> {
    tracing::info!("converting the disk from format 1, which reads every object");
    let position = replay_journal(directory, files)?;
    let index = &IndexStore::format_directory(directory)?;
    std::thread::scope(|scope| {
        let start_thread =
            |bucket_index| scope.spawn(move || index_bucket(files, bucket_index, index));
        let threads: Vec<_> = (0..OBJECT_BUCKET_COUNT).map(start_thread).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("the thread does not panic"))
    })?;
    index.write_rows(vec![create_server_row(position)], || false)?;
    identity.data_format_version = 2;
    identity.write_file(directory)?;
    Ok(fs::remove_file(directory.join(CHECKPOINT_FILE_NAME))?)
}

/// Makes the objects durable with all records. Returns the journal's end position.
fn replay_journal(directory: &Path, files: &ObjectFiles) -> anyhow::Result<u64> {
    let checkpoint_path = directory.join(CHECKPOINT_FILE_NAME);
    let checkpoint_file = File::open(&checkpoint_path).context(CHECKPOINT_FILE_NAME)?;
    let bytes = fs::read(checkpoint_path)?;
    let start = (bytes.first_chunk().map(|bytes| u64::from_le_bytes(*bytes)))
        .filter(|position| bytes[8..] == (!position).to_le_bytes())
        .context("the checkpoint file is damaged")?;
    let storage = DirectoryStorage::new(directory.join(JOURNAL_DIRECTORY_NAME));
    let writer = LogWriter::open(storage.clone(), LogPosition(start), |_| Ok::<_, LogError>(()))?;
    let mut obsolete_positions = FxHashMap::<InodeId, u64>::default();
    visit_records(&storage, 0, start, |record, end_position| {
        let (inode, position) = match record {
            Record::Synced { inode, position } => (inode, position),
            Record::Delete { inode } => (inode, end_position),
            _ => return Ok(()),
        };
        let obsolete_position = obsolete_positions.entry(inode).or_default();
        *obsolete_position = position.max(*obsolete_position);
        Ok(())
    })?;
    visit_records(&storage, 0, start, |record, end_position| {
        let is_current = |inode| obsolete_positions.get(&inode) < Some(&end_position);
        match record {
            Record::Write { inode, offset, data } if is_current(inode) => files
                .open_or_create_object(ObjectId { inode, index: 0 })?
                .write_all_at(&data, offset),
            Record::Truncate { inode, epoch, size } if is_current(inode) => {
                let file = files.open_or_create_object(ObjectId { inode, index: 0 })?;
                file.set_len(file.metadata()?.len().min(size))?;
                Ok(rustix::fs::fsetxattr(
                    file,
                    EPOCH_XATTR_NAME,
                    &epoch.0.to_le_bytes(),
                    XattrFlags::empty(),
                )?)
            }
            Record::Delete { inode } => files.remove_object(ObjectId { inode, index: 0 }),
            _ => Ok(()),
        }
    })?;
    rustix::fs::syncfs(checkpoint_file)?;
    Ok(writer.get_position().0)
}

fn index_bucket(files: &ObjectFiles, bucket_index: u16, index: &IndexStore) -> io::Result<()> {
    let create_row = |&id: &ObjectId| {
        let file = files.open_object(id)?.ok_or(io::ErrorKind::NotFound)?;
        let mut epoch = [0; 8];
        match rustix::fs::fgetxattr(&file, EPOCH_XATTR_NAME, &mut epoch) {
            Ok(_) | Err(Errno::NODATA) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(create_object_row(
            id.inode,
            DataEpoch(u64::from_le_bytes(epoch)),
            file.metadata()?.len(),
        ))
    };
    for ids in files.list_objects(bucket_index)?.chunks(BATCH_OBJECT_COUNT) {
        index.write_rows(ids.iter().map(create_row).collect::<io::Result<_>>()?, || false)?;
    }
    Ok(())
}
