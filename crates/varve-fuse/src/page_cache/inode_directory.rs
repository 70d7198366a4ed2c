//! A directory in the root that only the mount's own threads can look up. It has an entry for each
//! open file, through which the mount calls `statx`, whatever names the file has.

use std::ffi::OsStr;
use std::hash::{BuildHasher, RandomState};
use std::sync::OnceLock;
use std::time::UNIX_EPOCH;

use fuser::{FileAttr, FileType, INodeNo};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::Errno as SystemErrno;
use varve_proto::Errno;

use crate::mount_point::MountPoint;
use crate::own_thread::{is_own_thread, run_on_own_thread};

/// The lookup of a name with this suffix does not change the kernel's attributes.
const CACHED_SUFFIX: &str = ".cached";

pub(crate) struct InodeDirectory {
    /// Random, so that it hides no real entry.
    name: String,
    mount_point: OnceLock<MountPoint>,
}

/// The result of a lookup by the mount.
pub(crate) enum OwnEntry {
    Directory,
    File { number: INodeNo, is_discarded: bool },
}

impl InodeDirectory {
    pub(crate) const NUMBER: INodeNo = INodeNo(u64::MAX);

    pub(super) fn new() -> Self {
        let name = format!(".varve-inodes-{:016x}", RandomState::new().hash_one(()));
        Self { name, mount_point: OnceLock::new() }
    }

    pub(crate) fn attach_mount(&self, mount_point: MountPoint) {
        self.mount_point.get_or_init(|| mount_point);
    }

    /// Makes the kernel cache the directory, so that later lookups do not take the root's lock.
    pub(crate) fn cache_entry(&self) {
        let path = self.get_mount_point().path.join(&self.name);
        _ = run_on_own_thread(|_| rustix::fs::stat(&path).is_ok());
    }

    fn get_mount_point(&self) -> &MountPoint {
        self.mount_point.get().expect("`attach_mount` precedes the first request")
    }

    /// Only the mount's user may search the directory.
    pub(crate) fn get_attributes() -> FileAttr {
        FileAttr {
            ino: Self::NUMBER,
            size: 0,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::Directory,
            perm: 0o100,
            nlink: 2,
            uid: rustix::process::geteuid().as_raw(),
            gid: rustix::process::getegid().as_raw(),
            rdev: 0,
            blksize: 0,
            flags: 0,
        }
    }

    /// Returns `None` unless a thread of the mount looks up this directory or one of its entries.
    pub(crate) fn find_entry(
        &self,
        parent: INodeNo,
        name: &OsStr,
        thread_id: u32,
    ) -> Option<OwnEntry> {
        let entry = if parent == Self::NUMBER {
            let name = name.to_str()?;
            let number = INodeNo(name.trim_end_matches(CACHED_SUFFIX).parse().ok()?);
            OwnEntry::File { number, is_discarded: name.ends_with(CACHED_SUFFIX) }
        } else if parent == INodeNo::ROOT && name == self.name.as_str() {
            OwnEntry::Directory
        } else {
            return None;
        };
        is_own_thread(thread_id).then_some(entry)
    }

    /// Returns the kernel's size of the file `number`, or `None` if the mount has been detached.
    /// With `sends_request`, the kernel first asks for the attributes, as for any `stat`. If they
    /// change the size, it then waits for a running READ of the last page.
    pub(super) async fn read_size(
        &self,
        number: INodeNo,
        sends_request: bool,
    ) -> Result<Option<u64>, Errno> {
        let mount_point = self.get_mount_point().clone();
        let suffix = if sends_request { "" } else { CACHED_SUFFIX };
        let path = mount_point.path.join(&self.name).join(format!("{}{suffix}", number.0));
        let read_size = move |_| {
            if !mount_point.is_attached() {
                return Err(SystemErrno::NOENT);
            }
            let file = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            let read_status =
                |flags| rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH | flags, StatxFlags::SIZE);
            if sends_request {
                read_status(AtFlags::STATX_FORCE_SYNC)?;
            }
            Ok(read_status(AtFlags::STATX_DONT_SYNC)?.stx_size)
        };
        match tokio::task::spawn_blocking(move || run_on_own_thread(read_size)).await {
            Ok(Ok(Ok(size))) => Ok(Some(size)),
            Ok(Ok(Err(SystemErrno::NOENT | SystemErrno::ACCESS))) => Ok(None),
            _ => Err(Errno::EIO),
        }
    }
}
