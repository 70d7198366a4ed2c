//! Writing and rereading of the small files that configure a process.

use std::fs::{File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};
use varve_proto::ACCESS_ACL_XATTR;

use crate::get_parent_directory;

const MAX_XATTR_BYTES: usize = 64 << 10;
const READ_INTERVAL: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_millis(250);

/// Gives `file` the group, mode and ACL of the file at `path`, and its owner if the caller is root.
fn copy_permissions(path: &Path, previous: &Metadata, file: &File) -> io::Result<()> {
    let mode = previous.mode();
    let mut acl = Vec::with_capacity(MAX_XATTR_BYTES);
    let has_acl = match getxattr(path, ACCESS_ACL_XATTR, spare_capacity(&mut acl)) {
        Err(Errno::NODATA | Errno::OPNOTSUPP) => false,
        result => result.map(|_| true)?,
    };
    // Only root may give a file away. Any other user becomes its owner.
    let result = fchown(file, Some(previous.uid()), Some(previous.gid()))
        .or_else(|_| fchown(file, None, Some(previous.gid())));
    // Another group would gain or lose access.
    if let Err(error) = result
        && (has_acl || (mode >> 3) & 0o7 != mode & 0o7)
    {
        return Err(io::Error::other(format!("cannot keep its group {}: {error}", previous.gid())));
    }
    match has_acl {
        true => fsetxattr(file, ACCESS_ACL_XATTR, &acl, XattrFlags::empty())?,
        // It may have inherited one from its directory.
        false => match fremovexattr(file, ACCESS_ACL_XATTR) {
            Err(Errno::NODATA | Errno::OPNOTSUPP) => {}
            result => result?,
        },
    }
    file.set_permissions(PermissionsExt::from_mode(mode))
}

/// Replaces the file at `path` atomically and durably. It keeps its permissions, and a symbolic link
/// keeps its target. A new file gets `new_mode`.
pub(crate) fn replace_file(path: &Path, contents: &[u8], new_mode: u32) -> io::Result<()> {
    let path = path.canonicalize().unwrap_or_else(|_| path.into());
    let directory = get_parent_directory(&path)?;
    let mut file = tempfile::NamedTempFile::new_in(&directory)?;
    file.write_all(contents)?;
    match path.metadata() {
        Ok(previous) => copy_permissions(&path, &previous, file.as_file())?,
        Err(_) => file.as_file().set_permissions(PermissionsExt::from_mode(new_mode))?,
    }
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}

/// The time of a file's last read. It is locked during a read, so a file system that hangs occupies
/// one thread.
#[derive(Debug)]
pub(crate) struct ReadLimiter(Arc<Mutex<Instant>>);

impl ReadLimiter {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    /// Runs `read_file` on a blocking thread, unless one is running or has ended within a second.
    pub(crate) async fn run_if_due(&self, read_file: impl FnOnce() + Send + 'static) {
        let read_time = self.0.clone().try_lock_owned().ok();
        let Some(mut read_time) = read_time.filter(|it| it.elapsed() >= READ_INTERVAL) else {
            return;
        };
        let task = tokio::task::spawn_blocking(move || {
            read_file();
            *read_time = Instant::now();
        });
        // A slower read serves the next caller.
        let _ = timeout(READ_TIMEOUT, task).await;
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::setxattr;
    use varve_proto::{Acl, AclEntry, AclTag, DEFAULT_ACL_XATTR};

    use super::*;

    #[test]
    fn replaced_file_keeps_its_acl_and_inherits_none() {
        let entries = [
            (AclTag::Owner, 0o6),
            (AclTag::User(1001), 0o4),
            (AclTag::OwningGroup, 0),
            (AclTag::Mask, 0o4),
            (AclTag::Other, 0),
        ];
        let acl = Acl::new(&entries.map(|(tag, access)| AclEntry { tag, access })).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let [with_acl, without_acl] = ["with", "without"].map(|name| directory.path().join(name));
        let read_permissions = |path: &Path| {
            let mut bytes = Vec::with_capacity(MAX_XATTR_BYTES);
            let result = getxattr(path, ACCESS_ACL_XATTR, spare_capacity(&mut bytes));
            (path.metadata().unwrap().mode() & 0o777, result.map(|_| bytes))
        };
        for path in [&with_acl, &without_acl] {
            replace_file(path, b"old", 0o640).unwrap();
        }
        setxattr(&with_acl, ACCESS_ACL_XATTR, &acl.to_xattr(), XattrFlags::empty()).unwrap();
        replace_file(&with_acl, b"new", 0o600).unwrap();
        assert_eq!(read_permissions(&with_acl), (0o640, Ok(acl.to_xattr())));

        setxattr(directory.path(), DEFAULT_ACL_XATTR, &acl.to_xattr(), XattrFlags::empty())
            .unwrap();
        replace_file(&without_acl, b"new", 0o600).unwrap();
        assert_eq!(read_permissions(&without_acl), (0o640, Err(Errno::NODATA)));
    }
}
