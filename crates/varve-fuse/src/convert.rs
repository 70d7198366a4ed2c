//! Conversions between the kernel's types and Varve's.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo, SetAttr, TimeOrNow};
use varve_client::ExtentKind;
use varve_proto::{
    AttributeChanges, Attributes, DATA_BLOCK_BYTES, Errno, FileKind, InodeId, Name, NewFile, Node,
    TimeChange, Timestamp,
};

/// `st_blksize` of a regular file, from which programs size their buffers.
const FILE_BLOCK_BYTES: u32 = 1 << 20;
/// `st_blksize` of everything else. glibc allocates that much for each `opendir`.
const METADATA_BLOCK_BYTES: u32 = 32 << 10;
/// The unit of `st_blocks`.
const SECTOR_BYTES: u64 = 512;

/// Inode numbers are Varve's own, except that the kernel requires 1 for the root.
pub(crate) fn convert_inode(inode: InodeId) -> INodeNo {
    if inode == InodeId::ROOT { INodeNo::ROOT } else { INodeNo(inode.0) }
}

pub(crate) fn convert_name(name: &OsStr) -> Result<Name, Errno> {
    Name::new(name.as_bytes())
}

pub(crate) fn get_file_type(node: &Node) -> FileType {
    match node {
        Node::Directory(_) => FileType::Directory,
        Node::File(file) => match file.kind {
            FileKind::Regular => FileType::RegularFile,
            FileKind::Symlink => FileType::Symlink,
            FileKind::Fifo => FileType::NamedPipe,
            FileKind::Socket => FileType::Socket,
            FileKind::CharacterDevice => FileType::CharDevice,
            FileKind::BlockDevice => FileType::BlockDevice,
        },
    }
}

/// Converts the arguments of `mknod`.
pub(crate) fn convert_new_file(file_type: FileType, device: u32) -> Result<NewFile, Errno> {
    match file_type {
        FileType::RegularFile => Ok(NewFile::Regular),
        FileType::NamedPipe => Ok(NewFile::Fifo),
        FileType::Socket => Ok(NewFile::Socket),
        FileType::CharDevice => Ok(NewFile::CharacterDevice { device }),
        FileType::BlockDevice => Ok(NewFile::BlockDevice { device }),
        FileType::Directory | FileType::Symlink => Err(Errno::EINVAL),
    }
}

pub(crate) fn convert_whence(whence: fuser::Whence) -> ExtentKind {
    if whence == fuser::Whence::Data { ExtentKind::Data } else { ExtentKind::Hole }
}

pub(crate) fn convert_attributes(attributes: &Attributes) -> FileAttr {
    let kind = get_file_type(&attributes.node);
    let is_regular = kind == FileType::RegularFile;
    FileAttr {
        ino: convert_inode(attributes.node.get_inode()),
        size: attributes.size,
        blocks: match attributes.hole_bytes {
            _ if !is_regular => 0,
            0 => attributes.size.div_ceil(SECTOR_BYTES),
            bytes => {
                attributes.size.next_multiple_of(DATA_BLOCK_BYTES).saturating_sub(bytes)
                    / SECTOR_BYTES
            }
        },
        atime: convert_timestamp(attributes.access_time),
        mtime: convert_timestamp(attributes.modify_time),
        ctime: convert_timestamp(attributes.change_time),
        crtime: UNIX_EPOCH,
        kind,
        perm: attributes.permissions.mode,
        nlink: attributes.link_count,
        uid: attributes.permissions.uid,
        gid: attributes.permissions.gid,
        rdev: attributes.device,
        blksize: if is_regular { FILE_BLOCK_BYTES } else { METADATA_BLOCK_BYTES },
        flags: 0,
    }
}

/// Converts everything but the size.
pub(crate) fn convert_changes(changes: &SetAttr) -> AttributeChanges {
    let convert_change = |time| match time {
        TimeOrNow::Now => TimeChange::Now,
        TimeOrNow::SpecificTime(time) => TimeChange::At(convert_system_time(time)),
    };
    AttributeChanges {
        mode: changes.mode.map(|mode| mode.bits()),
        uid: changes.uid,
        gid: changes.gid,
        access_time: changes.atime.map(convert_change),
        modify_time: changes.mtime.map(convert_change),
        default_stripe_count: None,
    }
}

fn convert_timestamp(Timestamp(nanoseconds): Timestamp) -> SystemTime {
    let distance = Duration::from_nanos(nanoseconds.unsigned_abs());
    if nanoseconds < 0 { UNIX_EPOCH - distance } else { UNIX_EPOCH + distance }
}

/// Clamps to the years 1677 to 2262, as Linux does for a time outside a file system's range.
pub(crate) fn convert_system_time(time: SystemTime) -> Timestamp {
    let count_nanoseconds = |span: Duration| i64::try_from(span.as_nanos()).unwrap_or(i64::MAX);
    Timestamp(match time.duration_since(UNIX_EPOCH) {
        Ok(span) => count_nanoseconds(span),
        Err(error) => -count_nanoseconds(error.duration()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamps_survive_a_round_trip_and_are_clamped() {
        for timestamp in [0, 1, -1, -1_500_000_000, i64::MAX, -i64::MAX].map(Timestamp) {
            assert_eq!(convert_system_time(convert_timestamp(timestamp)), timestamp);
        }
        let year_3000 = UNIX_EPOCH + Duration::from_secs(32_503_680_000);
        assert_eq!(convert_system_time(year_3000), Timestamp(i64::MAX));
    }
}
