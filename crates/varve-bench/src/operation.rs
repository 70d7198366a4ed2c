//! Operations by path, and their answers, independent of the backend that executes them.

use std::fmt;

use serde::{Deserialize, Serialize};
use varve_proto::{Errno, Node, ShardId, hash_name};

use crate::contents::{Contents, compute_checksum};
use crate::names::derive_key;

/// The layout of a new directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Layout {
    StripeCount(i16),
    /// A stripe count that is also the parent's default, so a mount needs only `mkdir(2)`.
    ParentDefault(i16),
    /// Single, on this server. A mount cannot choose the server.
    Server(ShardId),
}

impl Layout {
    pub(crate) const SINGLE: Self = Self::StripeCount(1);
    pub(crate) const STRIPED: Self = Self::StripeCount(-1);
}

/// One operation. `P` is the type of its paths.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Operation<P> {
    Mkdir(P, Layout),
    Create(P),
    Link(P, P),
    Rename(P, P),
    /// The target, then the path.
    Symlink(P, P),
    Unlink(P),
    Rmdir(P),
    Chmod(P, u16),
    Stat(P),
    Readdir(P),
    /// Creates, writes and closes a file.
    WriteFile(P, Contents),
    /// Opens a file, reads it to its end and closes it.
    ReadFile(P),
}

/// An operation on borrowed paths.
pub(crate) type Request<'a> = Operation<&'a [u8]>;

impl<P> Operation<P> {
    #[inline]
    pub(crate) fn get_kind(&self) -> OperationKind {
        match self {
            Self::Mkdir(..) => OperationKind::Mkdir,
            Self::Create(_) | Self::WriteFile(..) => OperationKind::Create,
            Self::Link(..) => OperationKind::Link,
            Self::Rename(..) => OperationKind::Rename,
            Self::Symlink(..) => OperationKind::Symlink,
            Self::Unlink(_) => OperationKind::Unlink,
            Self::Rmdir(_) => OperationKind::Rmdir,
            Self::Chmod(..) => OperationKind::Chmod,
            Self::Stat(_) => OperationKind::Stat,
            Self::Readdir(_) => OperationKind::Readdir,
            Self::ReadFile(_) => OperationKind::ReadFile,
        }
    }

    /// Converts the paths, in the order of the arguments.
    pub(crate) fn map_paths<'a, Q>(&'a self, mut convert: impl FnMut(&'a P) -> Q) -> Operation<Q> {
        match self {
            Self::Mkdir(path, layout) => Operation::Mkdir(convert(path), *layout),
            Self::Create(path) => Operation::Create(convert(path)),
            Self::Link(source, target) => Operation::Link(convert(source), convert(target)),
            Self::Rename(source, target) => Operation::Rename(convert(source), convert(target)),
            Self::Symlink(target, path) => Operation::Symlink(convert(target), convert(path)),
            Self::Unlink(path) => Operation::Unlink(convert(path)),
            Self::Rmdir(path) => Operation::Rmdir(convert(path)),
            Self::Chmod(path, mode) => Operation::Chmod(convert(path), *mode),
            Self::Stat(path) => Operation::Stat(convert(path)),
            Self::Readdir(path) => Operation::Readdir(convert(path)),
            Self::WriteFile(path, contents) => Operation::WriteFile(convert(path), *contents),
            Self::ReadFile(path) => Operation::ReadFile(convert(path)),
        }
    }
}

impl fmt::Display for Request<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = self.get_kind().get_name().to_owned();
        self.map_paths(|path| text += &format!(" \"{}\"", path.escape_ascii()));
        formatter.write_str(&text)
    }
}

/// A row of the report.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum OperationKind {
    Mkdir,
    Create,
    Link,
    Rename,
    RenameDirectory,
    Symlink,
    Unlink,
    Rmdir,
    Chmod,
    Stat,
    StatOldFile,
    Readdir,
    ReadFile,
}

impl OperationKind {
    pub(crate) const ALL: [Self; 13] = [
        Self::Mkdir,
        Self::Create,
        Self::Link,
        Self::Rename,
        Self::RenameDirectory,
        Self::Symlink,
        Self::Unlink,
        Self::Rmdir,
        Self::Chmod,
        Self::Stat,
        Self::StatOldFile,
        Self::Readdir,
        Self::ReadFile,
    ];

    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Mkdir => "mkdir",
            Self::Create => "create",
            Self::Link => "link",
            Self::Rename => "rename",
            Self::RenameDirectory => "rename_directory",
            Self::Symlink => "symlink",
            Self::Unlink => "unlink",
            Self::Rmdir => "rmdir",
            Self::Chmod => "chmod",
            Self::Stat => "stat",
            Self::StatOldFile => "stat_old_file",
            Self::Readdir => "readdir",
            Self::ReadFile => "read_file",
        }
    }

    #[inline]
    pub(crate) fn is_change(self) -> bool {
        !matches!(self, Self::Stat | Self::StatOldFile | Self::Readdir | Self::ReadFile)
    }
}

/// The count of a directory's entries and an order-independent checksum of names and inodes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ListingDigest {
    pub(crate) entry_count: u64,
    pub(crate) checksum: u64,
}

impl ListingDigest {
    #[inline]
    pub(crate) fn add_entry(&mut self, name: &[u8], inode: u64) {
        self.entry_count += 1;
        self.checksum = self.checksum.wrapping_add(derive_key(hash_name(name), inode));
    }
}

/// What a successful operation returned. Fields that it does not return are zero.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Reply {
    /// Of a change. A mount does not report it.
    pub(crate) participant_count: u8,
    /// From create, stat and (except on a mount) mkdir.
    pub(crate) inode: u64,
    /// From create, stat and mkdir, except on a mount.
    pub(crate) node: Option<Node>,
    pub(crate) is_directory: bool,
    pub(crate) link_count: u32,
    pub(crate) size: u64,
    pub(crate) listing: ListingDigest,
    /// Of the `size` bytes that were read from a file.
    pub(crate) checksum: u64,
}

impl Reply {
    pub(crate) fn from_contents(bytes: &[u8]) -> Self {
        Self { size: bytes.len() as u64, checksum: compute_checksum(bytes), ..Self::default() }
    }

    /// Returns the inode, if the backend reported it.
    pub(crate) fn get_inode(&self) -> Option<u64> {
        Some(self.inode).filter(|inode| *inode != 0)
    }
}

/// The final result of an operation.
pub(crate) type Answer = Result<Reply, Errno>;

/// The correct answer to an operation. `None` accepts any value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Expected {
    Any,
    Success,
    /// Success, or the errno that another operation may have caused.
    SuccessOr(Errno),
    Error(Errno),
    File {
        inode: Option<u64>,
        link_count: u32,
    },
    Directory {
        inode: Option<u64>,
    },
    LinkCount(u32),
    /// A directory whose size is this count of entries.
    Size(u64),
    MinimumSize(u64),
    EntryCount(u64),
    Listing(ListingDigest),
    Contents(Contents),
}

impl Expected {
    pub(crate) const ABSENT: Self = Self::Error(Errno::ENOENT);

    #[inline]
    pub(crate) fn is_satisfied_by(&self, answer: &Answer) -> bool {
        let is_same = |expected: Option<u64>, actual| expected.is_none_or(|inode| inode == actual);
        match (*self, answer) {
            (Self::Any, _) | (Self::Success | Self::SuccessOr(_), Ok(_)) => true,
            (Self::Error(expected) | Self::SuccessOr(expected), Err(errno)) => expected == *errno,
            (Self::Error(_), Ok(_)) | (_, Err(_)) => false,
            (Self::File { inode, link_count }, Ok(reply)) => {
                !reply.is_directory && is_same(inode, reply.inode) && reply.link_count == link_count
            }
            (Self::Directory { inode }, Ok(reply)) => {
                reply.is_directory && is_same(inode, reply.inode)
            }
            (Self::LinkCount(link_count), Ok(reply)) => reply.link_count == link_count,
            (Self::Size(size), Ok(reply)) => reply.is_directory && reply.size == size,
            (Self::MinimumSize(size), Ok(reply)) => reply.is_directory && reply.size >= size,
            (Self::EntryCount(count), Ok(reply)) => reply.listing.entry_count == count,
            (Self::Listing(digest), Ok(reply)) => reply.listing == digest,
            (Self::Contents(contents), Ok(reply)) => {
                *reply == Reply::from_contents(&contents.generate_bytes())
            }
        }
    }

    #[cold]
    pub(crate) fn describe_mismatch(&self, request: Request<'_>, answer: &Answer) -> String {
        let describe_inode = |inode: Option<u64>| {
            inode.map(|inode| format!(" with inode {inode}")).unwrap_or_default()
        };
        let describe_listing = |digest: ListingDigest| {
            format!("{} entries with checksum {:x}", digest.entry_count, digest.checksum)
        };
        let describe_contents =
            |reply: &Reply| format!("{} bytes with checksum {:x}", reply.size, reply.checksum);
        let expected = match *self {
            Self::Any | Self::Success => "success".to_owned(),
            Self::SuccessOr(errno) => format!("success or {errno:?}"),
            Self::Error(errno) => format!("{errno:?}"),
            Self::File { inode, link_count } => {
                format!("a file{}, link count {link_count}", describe_inode(inode))
            }
            Self::Directory { inode } => format!("a directory{}", describe_inode(inode)),
            Self::LinkCount(link_count) => format!("link count {link_count}"),
            Self::Size(size) => format!("a directory of size {size}"),
            Self::MinimumSize(size) => format!("a directory of size {size} or more"),
            Self::EntryCount(entry_count) => format!("{entry_count} entries"),
            Self::Listing(digest) => describe_listing(digest),
            Self::Contents(contents) => {
                describe_contents(&Reply::from_contents(&contents.generate_bytes()))
            }
        };
        let actual = match (request, answer) {
            (_, Err(errno)) => errno.to_string(),
            (Operation::Stat(_), Ok(Reply { is_directory, inode, link_count, size, .. })) => {
                let kind = if *is_directory { "directory" } else { "file" };
                format!("a {kind} with inode {inode}, link count {link_count}, size {size}")
            }
            (Operation::Readdir(_), Ok(reply)) => describe_listing(reply.listing),
            (Operation::ReadFile(_), Ok(reply)) => describe_contents(reply),
            (_, Ok(_)) => "success".to_owned(),
        };
        format!("{request}: expected {expected}, got {actual}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrong_attributes_are_mismatches() {
        let expected = Expected::File { inode: Some(7), link_count: 2 };
        let reply = Reply { inode: 7, link_count: 2, ..Reply::default() };
        assert!(expected.is_satisfied_by(&Ok(reply)));
        for answer in [
            Ok(Reply { inode: 8, ..reply }),
            Ok(Reply { link_count: 1, ..reply }),
            Ok(Reply { is_directory: true, ..reply }),
            Err(Errno::ENOENT),
        ] {
            assert!(!expected.is_satisfied_by(&answer), "{answer:?}");
        }
        assert!(!Expected::ABSENT.is_satisfied_by(&Ok(reply)));
        assert!(!Expected::ABSENT.is_satisfied_by(&Err(Errno::EIO)));
    }

    #[test]
    fn wrong_contents_are_mismatches() {
        let contents = Contents { key: 7, size: 5000 };
        let is_accepted = |bytes: &[u8]| {
            Expected::Contents(contents).is_satisfied_by(&Ok(Reply::from_contents(bytes)))
        };
        let mut bytes = contents.generate_bytes();
        assert!(is_accepted(&bytes));
        assert!(!is_accepted(&bytes[..4999]));
        assert!(!is_accepted(&Contents { key: 8, ..contents }.generate_bytes()));
        bytes[4999] ^= 1;
        assert!(!is_accepted(&bytes));
    }

    #[test]
    fn listing_digest_depends_on_names_and_inodes_but_not_on_order() {
        let compute_digest = |entries: [(&str, u64); 2]| {
            let mut digest = ListingDigest::default();
            entries.iter().for_each(|(name, inode)| digest.add_entry(name.as_bytes(), *inode));
            digest
        };
        let digest = compute_digest([("a", 1), ("b", 2)]);
        assert_eq!(digest, compute_digest([("b", 2), ("a", 1)]));
        assert_ne!(digest, compute_digest([("a", 2), ("b", 1)]));
        assert_ne!(digest, compute_digest([("a", 1), ("c", 2)]));
    }
}
