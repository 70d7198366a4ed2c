//! Reads the files of a local tree. All functions block.
//!
//! A user may replace any component of a path at any time. So each open by path is followed by a
//! check that it has reached the inode that was found before, and all else uses the descriptor.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::buffer::spare_capacity;
use rustix::fs::{
    CWD, FileType, Mode, OFlags, SeekFrom, getxattr, listxattr, openat, readlinkat, seek,
};
use rustix::io::Errno;
use varve_proto::{COPY_COUNT_XATTR, NewFile, STRIPE_COUNT_XATTR, STRIPE_UNIT_BYTES};

use crate::repair_marker::REPAIR_MARKER_XATTR;

/// Linux's limit on a value, and on the list of names.
pub(super) const MAX_XATTR_BYTES: usize = 64 << 10;
/// Attributes that describe the source file system's own placement of a file, an import or a repair.
const PLACEMENT_XATTR_NAMES: [&[u8]; 10] = [
    b"trusted.link",
    b"trusted.lma",
    b"trusted.lmv",
    b"trusted.lov",
    b"trusted.som",
    ADMINISTRATOR_MARKER_XATTR,
    USER_MARKER_XATTR,
    REPAIR_MARKER_XATTR,
    COPY_COUNT_XATTR,
    STRIPE_COUNT_XATTR,
];
const LUSTRE_XATTR_PREFIX: &[u8] = b"lustre.";
pub(super) const ADMINISTRATOR_MARKER_XATTR: &[u8] = b"trusted.varve.import_source";
pub(super) const USER_MARKER_XATTR: &[u8] = b"user.varve.import_source";

pub(super) type Xattrs = Vec<(Vec<u8>, Vec<u8>)>;

pub(super) fn is_placement_xattr(name: &[u8]) -> bool {
    PLACEMENT_XATTR_NAMES.contains(&name) || name.starts_with(LUSTRE_XATTR_PREFIX)
}

/// Distinguishes an inode from all others, also from a later one with its number.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct InodeIdentity {
    device: u64,
    inode: u64,
    file_type: u32,
    uid: u32,
    birth_time: Option<SystemTime>,
}

impl InodeIdentity {
    pub(super) fn get_inode(&self) -> u64 {
        self.inode
    }
}

impl From<&Metadata> for InodeIdentity {
    fn from(metadata: &Metadata) -> Self {
        Self {
            device: metadata.dev(),
            inode: metadata.ino(),
            file_type: metadata.mode() & libc::S_IFMT,
            uid: metadata.uid(),
            birth_time: metadata.created().ok(),
        }
    }
}

/// Returns an `O_PATH` descriptor of `path` itself, even if that is a symbolic link.
fn open_path_at(directory: impl AsFd, path: &Path) -> io::Result<File> {
    let open_path = |flags| {
        openat(
            &directory,
            path,
            flags | OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC,
            Mode::empty(),
        )
    };
    // Only this flag triggers an automount.
    match open_path(OFlags::DIRECTORY) {
        Err(Errno::NOTDIR) => Ok(open_path(OFlags::empty())?.into()),
        result => Ok(result?.into()),
    }
}

/// Returns an `O_PATH` descriptor of the inode `identity`, if `path` still leads to it.
pub(super) fn open_known_path(path: &Path, identity: InodeIdentity) -> io::Result<File> {
    let file = open_path_at(CWD, path)?;
    if InodeIdentity::from(&file.metadata()?) != identity {
        return Err(io::Error::other(format!("{path:?} changed while it was read")));
    }
    Ok(file)
}

/// Returns an `O_PATH` descriptor of `path`, in the directory `parent` unless it is an operand.
pub(super) fn open_entry(path: &Path, parent: Option<(&Path, InodeIdentity)>) -> io::Result<File> {
    match parent.zip(path.file_name()) {
        Some(((parent_path, identity), name)) => {
            open_path_at(open_known_path(parent_path, identity)?, Path::new(name))
        }
        None => open_path_at(CWD, path),
    }
}

/// Returns a path that leads to `file` while it is open, for the calls that refuse `O_PATH`.
pub(super) fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// Also describes each attribute that cannot be read.
pub(super) fn read_xattrs(file: &File) -> io::Result<(Xattrs, Vec<String>)> {
    let path = &get_descriptor_path(file);
    let mut names = Vec::with_capacity(MAX_XATTR_BYTES);
    match listxattr(path, spare_capacity(&mut names)) {
        Err(Errno::OPNOTSUPP) => return Ok(Default::default()),
        result => result?,
    };
    let (mut xattrs, mut failures) = (Xattrs::new(), Vec::new());
    let names = names.split(|&byte| byte == 0);
    for name in names.filter(|name| !name.is_empty() && !is_placement_xattr(name)) {
        let mut value = Vec::with_capacity(MAX_XATTR_BYTES);
        match getxattr(path, name, spare_capacity(&mut value)) {
            Ok(_) => xattrs.push((name.into(), value.as_slice().into())),
            // Without its access control list, a file's mode may grant too much.
            Err(errno) if name.starts_with(b"system.") => return Err(errno.into()),
            Err(errno) => failures.push(format!("the attribute {}: {errno}", name.escape_ascii())),
        }
    }
    Ok((xattrs, failures))
}

/// Describes a file that is neither regular nor a directory.
pub(super) fn read_special_file(file: &File, metadata: &Metadata) -> io::Result<NewFile> {
    let get_device = || u32::try_from(metadata.rdev()).map_err(io::Error::other);
    Ok(match FileType::from_raw_mode(metadata.mode()) {
        FileType::Symlink => {
            NewFile::Symlink { target: readlinkat(file, "", Vec::new())?.into_bytes() }
        }
        FileType::Fifo => NewFile::Fifo,
        FileType::Socket => NewFile::Socket,
        FileType::CharacterDevice => NewFile::CharacterDevice { device: get_device()? },
        FileType::BlockDevice => NewFile::BlockDevice { device: get_device()? },
        file_type => return Err(io::Error::other(format!("unsupported file type {file_type:?}"))),
    })
}

/// Reads a regular file without its holes.
pub(super) struct ChunkReader {
    file: File,
    size: u64,
    offset: u64,
}

pub(super) struct Chunk {
    pub offset: u64,
    pub bytes: Vec<u8>,
    /// `None` at the end of the file.
    pub reader: Option<ChunkReader>,
}

impl ChunkReader {
    pub(super) fn open(path: &Path, identity: InodeIdentity, size: u64) -> io::Result<Self> {
        let file = File::open(get_descriptor_path(&open_known_path(path, identity)?))?;
        Ok(Self { file, size, offset: 0 })
    }

    /// Returns `None` if only a hole remains.
    pub(super) fn read_chunk(mut self) -> io::Result<Option<Chunk>> {
        let offset = match seek(&self.file, SeekFrom::Data(self.offset)) {
            Err(Errno::NXIO) => return Ok(None),
            offset => offset?.min(self.size),
        };
        if offset == self.size {
            return Ok(None);
        }
        let limit = self.size.min((offset + 1).next_multiple_of(STRIPE_UNIT_BYTES));
        self.offset = seek(&self.file, SeekFrom::Hole(offset))?.min(limit);
        let mut bytes = vec![0; (self.offset - offset) as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(Some(Chunk { offset, bytes, reader: (self.offset < self.size).then_some(self) }))
    }
}
