//! Object files: `SHARD/INODE`, with a data epoch above 0 in an extended attribute.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{AtFlags, FallocateFlags, Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use varve_net::PAYLOAD_ALIGNMENT;
use varve_proto::{InodeId, OBJECT_SHARD_COUNT, ObjectSummary};

const EPOCH_XATTR_NAME: &str = "user.varve.epoch";
/// Shorter ranges wait in the page cache, where their neighbours may join them.
const MIN_STREAMED_BYTES: usize = 256 << 10;
/// Objects in one reply.
pub(crate) const LISTING_PAGE_COUNT: usize = 100_000;

/// Returns a hash whose high bits depend on all of `inode`. Part of the disk format.
pub(crate) fn hash_inode(inode: InodeId) -> usize {
    (inode.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as usize
}

pub(crate) struct Objects {
    directory: PathBuf,
    shards: Vec<File>,
}

impl Objects {
    pub(crate) fn format_directory(directory: &Path) -> anyhow::Result<()> {
        let parent = File::open(directory)?;
        write_epoch(&parent, 0).context("its file system must support user extended attributes")?;
        let paths: Vec<_> = (0..OBJECT_SHARD_COUNT).map(|i| get_shard_path(directory, i)).collect();
        paths.iter().try_for_each(fs::create_dir)?;
        paths.iter().try_for_each(|path| File::open(path)?.sync_all())?;
        Ok(parent.sync_all()?)
    }

    /// Fails if a shard is missing, because its objects would read as holes.
    pub(crate) fn open_directory(directory: PathBuf) -> anyhow::Result<Self> {
        let open_shard = |shard| {
            let path = get_shard_path(&directory, shard);
            File::open(&path).with_context(|| format!("cannot open {path:?}"))
        };
        let shards = (0..OBJECT_SHARD_COUNT).map(open_shard).collect::<Result<_, _>>()?;
        Ok(Self { directory, shards })
    }

    pub(crate) fn get_shard(&self, inode: InodeId) -> &File {
        &self.shards[get_shard_index(inode)]
    }

    pub(crate) fn open_object(&self, inode: InodeId) -> io::Result<Option<File>> {
        match self.open_with_flags(inode, OFlags::empty()) {
            Err(Errno::NOENT) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    pub(crate) fn open_or_create_object(&self, inode: InodeId) -> io::Result<File> {
        Ok(self.open_with_flags(inode, OFlags::CREATE)?)
    }

    fn open_with_flags(&self, inode: InodeId, flags: OFlags) -> Result<File, Errno> {
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        let mode = Mode::from_raw_mode(0o600);
        rustix::fs::openat(self.get_shard(inode), inode.to_string(), flags, mode).map(File::from)
    }

    pub(crate) fn remove_object(&self, inode: InodeId) -> io::Result<()> {
        match rustix::fs::unlinkat(self.get_shard(inode), inode.to_string(), AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    pub(crate) fn inspect_object(&self, inode: InodeId) -> io::Result<Option<ObjectSummary>> {
        let Some(file) = self.open_object(inode)? else { return Ok(None) };
        Ok(Some(ObjectSummary { inode, epoch: read_epoch(&file)?, size: file.metadata()?.len() }))
    }

    /// Returns the next objects of `shard` after `after`. The result is empty only at the end.
    pub(crate) fn list_objects(
        &self,
        shard: u16,
        after: Option<InodeId>,
    ) -> io::Result<Vec<ObjectSummary>> {
        let mut inodes = Vec::new();
        for entry in fs::read_dir(get_shard_path(&self.directory, shard))? {
            let inode = entry?.file_name().to_str().and_then(|name| name.parse().ok()).map(InodeId);
            inodes
                .extend(inode.filter(|&inode| {
                    Some(inode) > after && get_shard_index(inode) == shard.into()
                }));
        }
        inodes.sort_unstable();
        let summaries =
            inodes.into_iter().filter_map(|inode| self.inspect_object(inode).transpose());
        summaries.take(LISTING_PAGE_COUNT).collect()
    }
}

fn get_shard_index(inode: InodeId) -> usize {
    hash_inode(inode) % usize::from(OBJECT_SHARD_COUNT)
}

fn get_shard_path(directory: &Path, shard: u16) -> PathBuf {
    directory.join(format!("{shard:02}"))
}

pub(crate) fn read_epoch(file: &File) -> io::Result<u64> {
    let mut bytes = [0; 8];
    match rustix::fs::fgetxattr(file, EPOCH_XATTR_NAME, &mut bytes) {
        Ok(_) | Err(Errno::NODATA) => Ok(u64::from_le_bytes(bytes)),
        Err(error) => Err(error.into()),
    }
}

fn write_epoch(file: &File, epoch: u64) -> io::Result<()> {
    Ok(rustix::fs::fsetxattr(file, EPOCH_XATTR_NAME, &epoch.to_le_bytes(), XattrFlags::empty())?)
}

/// Shrinks `file` to at most `size` bytes, and moves it to `epoch`.
pub(crate) fn apply_truncation(file: &File, epoch: u64, size: u64) -> io::Result<()> {
    if file.metadata()?.len() > size {
        file.set_len(size)?;
    }
    write_epoch(file, epoch)
}

/// Reads up to `length` bytes into memory that is not zeroed first.
pub(crate) fn read_range(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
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

/// Allocates a range, which reads as zeros until it is written. Direct writes to allocated blocks
/// share the inode's lock; others hold it exclusively.
pub(crate) fn allocate_range(file: &File, offset: u64, length: u64) {
    // A failure only makes the writes slower, or fails them too.
    let _ = rustix::fs::fallocate(file, FallocateFlags::empty(), offset, length);
}

/// Writes `data` and starts it towards the disk, so that the later `fsync` has little to wait for.
pub(crate) fn write_range(file: &File, offset: u64, data: &[u8]) -> io::Result<()> {
    if data.len() < MIN_STREAMED_BYTES {
        return file.write_all_at(data, offset);
    }
    let is_aligned =
        (offset as usize | data.len() | data.as_ptr().addr()).is_multiple_of(PAYLOAD_ALIGNMENT);
    if is_aligned && rustix::fs::fcntl_setfl(file, OFlags::DIRECT).is_ok() {
        let result = file.write_all_at(data, offset);
        rustix::fs::fcntl_setfl(file, OFlags::empty())?;
        return result;
    }
    file.write_all_at(data, offset)?;
    // SAFETY: the call takes no pointers. Without its wait flags it consumes no write-back error,
    // so the `fsync` reports any.
    unsafe {
        let flags = libc::SYNC_FILE_RANGE_WRITE;
        libc::sync_file_range(file.as_raw_fd(), offset as i64, data.len() as i64, flags);
    }
    Ok(())
}
