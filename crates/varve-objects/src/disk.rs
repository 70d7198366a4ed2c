//! The storage operations of a data server.

use std::io;
use std::ops::Range;

use varve_proto::{DiskId, DiskVersion, InodeId, OBJECT_BUCKET_COUNT, ObjectId, Space};

/// Returns a hash whose high bits depend on all of `inode`. Part of the disk format.
pub(crate) fn hash_inode(inode: InodeId) -> u16 {
    (inode.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16
}

pub fn get_bucket_index(inode: InodeId) -> u16 {
    hash_inode(inode) % OBJECT_BUCKET_COUNT
}

/// The free amounts exclude a reserve for the journal and the index.
#[derive(Debug, Clone, Copy, Default)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
    pub free_inode_count: u64,
    /// 0 if the file system has no limit.
    pub total_inode_count: u64,
}

impl DiskSpace {
    pub fn get_free_space(&self) -> Space {
        let object_count =
            if self.total_inode_count == 0 { u64::MAX } else { self.free_inode_count };
        Space { bytes: self.free_bytes, object_count }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct FileUsage {
    pub length: u64,
    pub allocated_bytes: u64,
    /// Another object has the same file.
    pub is_linked: bool,
}

/// A key and its value.
pub type IndexRow = (Vec<u8>, Vec<u8>);

#[derive(Debug, Clone)]
pub enum IndexWrite {
    Put { key: Vec<u8>, value: Vec<u8> },
    Delete(Vec<u8>),
    DeleteRange(Range<Vec<u8>>),
}

/// Object files, an ordered key-value store for the index, and the journal's directory.
pub trait Disk {
    type File;
    type JournalStorage: varve_log::Storage;

    fn get_id(&self) -> DiskId;
    fn get_space(&self) -> io::Result<DiskSpace>;
    /// Delays the retry of an operation that found the disk full. An error stops the server.
    fn wait_for_space(&self) -> io::Result<()>;
    fn get_journal_storage(&self) -> Self::JournalStorage;
    /// Durably records a start at `position` with a random incarnation. Returns all starts in order.
    fn append_incarnation(&self, position: u64) -> io::Result<Vec<DiskVersion>>;

    fn open_object(&self, id: ObjectId) -> io::Result<Option<Self::File>>;
    fn open_or_create_object(&self, id: ObjectId) -> io::Result<Self::File>;
    /// Succeeds if there is no such file.
    fn remove_object(&self, id: ObjectId) -> io::Result<()>;
    /// Gives `target` the file of `source`. Succeeds if `target` has a file.
    fn link_object(&self, source: ObjectId, target: ObjectId) -> io::Result<()>;
    /// Returns the files of `bucket_index`, in any order.
    fn list_objects(&self, bucket_index: u16) -> io::Result<Vec<ObjectId>>;

    fn get_length(&self, file: &Self::File) -> io::Result<u64>;
    fn get_usage(&self, file: &Self::File) -> io::Result<FileUsage>;
    /// The result is short only at the end of the file.
    fn read_range(&self, file: &Self::File, offset: u64, length: usize) -> io::Result<Vec<u8>>;
    /// Makes the next read of `offsets` come from the device, unless they await their write-back.
    fn drop_cached_range(&self, file: &Self::File, offsets: Range<u64>) -> io::Result<()>;
    fn write_range(&self, file: &Self::File, offset: u64, data: &[u8]) -> io::Result<()>;
    /// As `write_range`, for bytes that are synced next.
    fn stream_range(&self, file: &Self::File, offset: u64, data: &[u8]) -> io::Result<()>;
    /// A hint, which may extend the file with zeros.
    fn allocate_range(&self, file: &Self::File, offset: u64, length: u64);
    /// A hint that the bytes at `offsets` are unused. They may become zeros.
    fn discard_range(&self, file: &Self::File, offsets: Range<u64>);
    fn set_length(&self, file: &Self::File, length: u64) -> io::Result<()>;

    /// Makes the contents and the length of `file` durable.
    fn sync_object(&self, file: &Self::File) -> io::Result<()>;
    /// Makes the directory entry of the file of `id` durable.
    fn sync_object_name(&self, id: ObjectId) -> io::Result<()>;
    fn sync_all_objects(&self) -> io::Result<()>;

    fn read_index_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
    /// Returns the first `max_count` rows of `range`.
    fn list_index_rows(&self, range: Range<Vec<u8>>, max_count: usize)
    -> io::Result<Vec<IndexRow>>;
    fn find_last_index_key(&self, range: Range<Vec<u8>>) -> io::Result<Option<Vec<u8>>>;
    /// Applies `writes` atomically and durably. A deletion affects no `Put` that follows it. Only
    /// `StorageFull` permits a retry.
    fn write_index_rows(&self, writes: Vec<IndexWrite>) -> io::Result<()>;
}
