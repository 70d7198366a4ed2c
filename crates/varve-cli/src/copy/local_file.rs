//! Reads the files of a local tree. All functions block.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::buffer::spare_capacity;
use rustix::fs::{FileType, SeekFrom, lgetxattr, llistxattr, seek};
use rustix::io::Errno;
use varve_proto::{NewFile, STRIPE_UNIT_BYTES};

/// Linux's limit on a value, and on the list of names.
const MAX_XATTR_BYTES: usize = 64 << 10;
/// Attributes that describe the source file system's own placement of a file.
const PLACEMENT_XATTR_PREFIXES: [&[u8]; 7] = [
    b"lustre.",
    b"trusted.link",
    b"trusted.lma",
    b"trusted.lmv",
    b"trusted.lov",
    b"trusted.som",
    b"user.varve.",
];

pub(super) type Xattrs = Vec<(Vec<u8>, Vec<u8>)>;

pub(super) fn is_placement_xattr(name: &[u8]) -> bool {
    PLACEMENT_XATTR_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

/// Also describes each attribute that cannot be read.
pub(super) fn read_xattrs(path: &Path) -> io::Result<(Xattrs, Vec<String>)> {
    let mut names = Vec::with_capacity(MAX_XATTR_BYTES);
    match llistxattr(path, spare_capacity(&mut names)) {
        Err(Errno::OPNOTSUPP) => return Ok(Default::default()),
        result => result?,
    };
    let (mut xattrs, mut failures) = (Xattrs::new(), Vec::new());
    let names = names.split(|&byte| byte == 0);
    for name in names.filter(|name| !name.is_empty() && !is_placement_xattr(name)) {
        let mut value = Vec::with_capacity(MAX_XATTR_BYTES);
        match lgetxattr(path, name, spare_capacity(&mut value)) {
            Ok(_) => xattrs.push((name.into(), value.as_slice().into())),
            // Without its access control list, a file's mode may grant too much.
            Err(errno) if name.starts_with(b"system.") => return Err(errno.into()),
            Err(errno) => failures.push(format!("the attribute {}: {errno}", name.escape_ascii())),
        }
    }
    Ok((xattrs, failures))
}

/// Describes a file that is neither regular nor a directory.
pub(super) fn read_special_file(path: &Path, metadata: &Metadata) -> io::Result<NewFile> {
    let get_device = || u32::try_from(metadata.rdev()).map_err(io::Error::other);
    Ok(match FileType::from_raw_mode(metadata.mode()) {
        FileType::Symlink => {
            NewFile::Symlink { target: fs::read_link(path)?.into_os_string().into_vec() }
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
    pub(super) fn open(path: &Path, size: u64) -> io::Result<Self> {
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        Ok(Self {
            file: File::options().read(true).custom_flags(flags).open(path)?,
            size,
            offset: 0,
        })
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
