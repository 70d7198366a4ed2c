//! The storage operations on a directory of a local file system.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use rustix::fs::{Advice, Dev, FallocateFlags, OFlags};
use varve_log::DirectoryStorage;
use varve_log::server_directory::count_free_bytes;
use varve_log::server_directory::lock_directory;
use varve_net::{ClusterId, PAYLOAD_ALIGNMENT};
use varve_objects::{Disk, DiskSpace, FileUsage, IndexRow, IndexWrite};
use varve_proto::{DataServerId, DiskId, DiskVersion, ObjectId};

use crate::directory::{
    FORMAT_VERSION, INCARNATIONS_FILE_NAME, Identity, JOURNAL_DIRECTORY_NAME,
    OBJECTS_DIRECTORY_NAME,
};
use crate::disk_counters::DiskCounters;
use crate::incarnations::append_incarnation;
use crate::index_store::IndexStore;
use crate::migration::{convert_format_1, convert_format_2};
use crate::object_files::ObjectFiles;

/// Shorter ranges go through the page cache, so that the `fsync` writes them concurrently.
const MIN_DIRECT_BYTES: usize = 256 << 10;
/// The kernel drops only folios that lie wholly within a range.
const MAX_FOLIO_BYTES: u64 = 2 << 20;
const MAX_RESERVED_BYTES: u64 = 512 << 20;
const MAX_RESERVED_INODE_COUNT: u64 = 1024;
const FULL_DISK_RETRY_DELAY: Duration = Duration::from_millis(200);
const PROBE_FILE_NAME: &str = "probe";

/// A formatted directory, locked against other processes.
pub struct LocalDisk {
    id: DiskId,
    path: PathBuf,
    files: ObjectFiles,
    index: IndexStore,
    /// Holds the lock. Open since the start, so `syncfs` reports every write-back error since then.
    directory: File,
    device: Dev,
    object_write_count: AtomicU64,
}

impl LocalDisk {
    /// Converts a directory of an earlier format.
    pub fn open_directory(
        cluster_id: ClusterId,
        server: DataServerId,
        path: &Path,
    ) -> anyhow::Result<Self> {
        // The first read explains a missing directory. Only the second is stable.
        Identity::read_file(cluster_id, server, path)?;
        let directory = lock_directory(path)?;
        let mut identity = Identity::read_file(cluster_id, server, path)?;
        let files = ObjectFiles::open_directory(path.join(OBJECTS_DIRECTORY_NAME))?;
        if identity.data_format_version == 1 {
            convert_format_1(path, &mut identity, &files).context("cannot convert format 1")?;
        }
        let index = IndexStore::open_directory(path, is_full(&directory))
            .context("cannot open the index")?;
        let disk = Self {
            id: DiskId(identity.disk),
            path: path.into(),
            files,
            index,
            device: directory.metadata()?.dev(),
            directory,
            object_write_count: AtomicU64::new(0),
        };
        if identity.data_format_version == 2 {
            convert_format_2(&disk).context("cannot convert format 2")?;
        }
        if identity.data_format_version < FORMAT_VERSION {
            identity.data_format_version = FORMAT_VERSION;
            identity.write_file(path)?;
        }
        Ok(disk)
    }

    /// Takes one step towards two intact copies of the index. Returns false if there are two, or
    /// if the disk is full.
    pub fn advance_index_rebuild(&self) -> io::Result<bool> {
        if is_full(&self.directory) { Ok(false) } else { self.index.advance_rebuild(false) }
    }

    /// Reads some rows from the key `start` on in both copies of the index. Returns the next key.
    pub fn verify_index_rows(&self, start: &[u8]) -> Option<Vec<u8>> {
        self.index.verify_rows(start)
    }

    /// Makes one small write durable.
    pub(crate) fn write_probe(&self) -> io::Result<()> {
        let path = self.path.join(PROBE_FILE_NAME);
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(&[1], 0)?;
        file.sync_data()
    }

    pub(crate) fn read_counters(&self) -> DiskCounters {
        DiskCounters::read_for_device(self.device, self.object_write_count.load(Relaxed))
    }
}

/// The reserve lets the journal and the index grow for truncations and deletions.
fn measure_space(directory: &File) -> io::Result<DiskSpace> {
    let status = rustix::fs::fstatvfs(directory)?;
    let total_bytes = status.f_blocks * status.f_frsize;
    let reserved_bytes = (total_bytes / 16).min(MAX_RESERVED_BYTES);
    let reserved_inode_count = (status.f_files / 16).min(MAX_RESERVED_INODE_COUNT);
    Ok(DiskSpace {
        free_bytes: count_free_bytes(&status).saturating_sub(reserved_bytes),
        total_bytes,
        free_inode_count: status.f_favail.saturating_sub(reserved_inode_count),
        total_inode_count: status.f_files,
    })
}

fn is_full(directory: &File) -> bool {
    let free = measure_space(directory).map(|space| space.get_free_space());
    free.is_ok_and(|free| free.bytes == 0 || free.object_count == 0)
}

impl Disk for LocalDisk {
    type File = File;
    type JournalStorage = DirectoryStorage;

    fn get_id(&self) -> DiskId {
        self.id
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        measure_space(&self.directory)
    }

    fn wait_for_space(&self) -> io::Result<()> {
        std::thread::sleep(FULL_DISK_RETRY_DELAY);
        Ok(())
    }

    fn get_journal_storage(&self) -> DirectoryStorage {
        DirectoryStorage::new(self.path.join(JOURNAL_DIRECTORY_NAME))
    }

    fn append_incarnation(&self, position: u64) -> io::Result<Vec<DiskVersion>> {
        append_incarnation(&self.path.join(INCARNATIONS_FILE_NAME), position)
    }

    fn open_object(&self, id: ObjectId) -> io::Result<Option<File>> {
        self.files.open_object(id)
    }

    fn open_or_create_object(&self, id: ObjectId) -> io::Result<File> {
        self.files.open_or_create_object(id)
    }

    fn remove_object(&self, id: ObjectId) -> io::Result<()> {
        self.files.remove_object(id)
    }

    fn link_object(&self, source: ObjectId, target: ObjectId) -> io::Result<()> {
        self.files.link_object(source, target)
    }

    fn list_objects(&self, bucket_index: u16) -> io::Result<Vec<ObjectId>> {
        self.files.list_objects(bucket_index)
    }

    fn get_length(&self, file: &File) -> io::Result<u64> {
        Ok(file.metadata()?.len())
    }

    fn get_usage(&self, file: &File) -> io::Result<FileUsage> {
        let metadata = file.metadata()?;
        Ok(FileUsage {
            length: metadata.len(),
            allocated_bytes: metadata.blocks() * 512,
            is_linked: metadata.nlink() > 1,
        })
    }

    /// Reads into memory that is not zeroed first.
    fn read_range(&self, file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let position = offset + bytes.len() as u64;
            if rustix::io::pread(file, rustix::buffer::spare_capacity(&mut bytes), position)? == 0 {
                break;
            }
        }
        bytes.truncate(length);
        Ok(bytes)
    }

    fn drop_cached_range(&self, file: &File, offsets: Range<u64>) -> io::Result<()> {
        let start = offsets.start - offsets.start % MAX_FOLIO_BYTES;
        let length = offsets.end.next_multiple_of(MAX_FOLIO_BYTES) - start;
        Ok(rustix::fs::fadvise(file, start, length.try_into().ok(), Advice::DontNeed)?)
    }

    fn write_range(&self, file: &File, offset: u64, data: &[u8]) -> io::Result<()> {
        file.write_all_at(data, offset)
    }

    fn stream_range(&self, file: &File, offset: u64, data: &[u8]) -> io::Result<()> {
        let is_aligned =
            (offset as usize | data.len() | data.as_ptr().addr()).is_multiple_of(PAYLOAD_ALIGNMENT);
        if is_aligned
            && data.len() >= MIN_DIRECT_BYTES
            && rustix::fs::fcntl_setfl(file, OFlags::DIRECT).is_ok()
        {
            let result = file.write_all_at(data, offset);
            self.object_write_count.fetch_add(1, Relaxed);
            rustix::fs::fcntl_setfl(file, OFlags::empty())?;
            return result;
        }
        file.write_all_at(data, offset)
    }

    /// Direct writes to allocated blocks share the inode's lock; others hold it exclusively.
    fn allocate_range(&self, file: &File, offset: u64, length: u64) {
        // A failure only makes the writes slower, or fails them too.
        let _ = rustix::fs::fallocate(file, FallocateFlags::empty(), offset, length);
    }

    fn discard_range(&self, file: &File, offsets: Range<u64>) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        // After a failure, the space returns with the next truncation or the deletion.
        let _ = rustix::fs::fallocate(file, flags, offsets.start, offsets.end - offsets.start);
    }

    fn set_length(&self, file: &File, length: u64) -> io::Result<()> {
        file.set_len(length)
    }

    fn sync_object(&self, file: &File) -> io::Result<()> {
        file.sync_data()?;
        self.object_write_count.fetch_add(1, Relaxed);
        Ok(())
    }

    fn sync_object_name(&self, id: ObjectId) -> io::Result<()> {
        self.files.get_bucket_directory(id).sync_all()
    }

    fn sync_all_objects(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.directory)?)
    }

    fn read_index_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.index.read_row(key)
    }

    fn list_index_rows(
        &self,
        range: Range<Vec<u8>>,
        max_count: usize,
    ) -> io::Result<Vec<IndexRow>> {
        self.index.list_rows(range, max_count)
    }

    fn find_last_index_key(&self, range: Range<Vec<u8>>) -> io::Result<Option<Vec<u8>>> {
        self.index.find_last_key(range)
    }

    fn write_index_rows(&self, writes: Vec<IndexWrite>) -> io::Result<()> {
        // A deletion may free space between the failure and its classification.
        let was_full = is_full(&self.directory);
        self.index.write_rows(writes, || was_full || is_full(&self.directory))
    }
}
