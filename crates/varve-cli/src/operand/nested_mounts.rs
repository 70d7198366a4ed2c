//! Finds the entries of a tree that other mounts cover.
//!
//! After another node has moved a directory, the mount table has the old paths of the mounts below
//! it until the kernel looks up its new name. A walk sends its own lookups. So before it changes a
//! directory, it makes the kernel look up that directory and its subdirectories, and reads the table again.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Mode, OFlags, openat};
use rustix::process::{Gid, Uid, getegid, geteuid};
use rustix::thread::{set_thread_res_gid, set_thread_res_uid};
use varve_client::Error;
use varve_client::proxy::read_file_identity;
use varve_proto::{Credentials, DirectoryHandle, Errno, InodeId, Name, PathEntry};

use super::{Access, OperandResolver};

/// So many names of the maximum length fit into `PATH_MAX`.
const NAMES_PER_LOOKUP: usize = 15;

/// Exists for an operand in a Varve mount that has other mounts inside it.
pub(crate) struct NestedMounts {
    /// Has the mount table against which the operand was resolved.
    pub(super) resolver: OperandResolver,
    /// The operand, as the kernel has resolved it.
    pub(super) descriptor: rustix::io::Result<OwnedFd>,
    pub(super) local_path: PathBuf,
    pub(super) cluster_path: PathBuf,
}

fn open_path(directory: &OwnedFd, path: &[u8]) -> rustix::io::Result<OwnedFd> {
    openat(directory, path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())
}

/// Like [`open_path`], for one name. If root squash refuses the search, this thread acts as the owner and
/// group of `directory`.
fn open_name(directory: &OwnedFd, name: &[u8]) -> rustix::io::Result<OwnedFd> {
    match open_path(directory, name) {
        Err(rustix::io::Errno::ACCESS) if geteuid().is_root() => {}
        result => return result,
    }
    let (status, own_gid) = (rustix::fs::fstat(directory)?, getegid());
    let uid = if status.st_uid == 0 { Credentials::NOBODY.uid } else { status.st_uid };
    set_thread_res_gid(None, Gid::from_raw(status.st_gid), None)?;
    let result = set_thread_res_uid(None, Uid::from_raw(uid), None)
        .and_then(|()| open_path(directory, name));
    set_thread_res_uid(None, Uid::ROOT, None).expect("the saved user ID is 0");
    set_thread_res_gid(None, own_gid, None).expect("root may set any group ID");
    result
}

impl NestedMounts {
    /// Returns the names in `directory` that are mount points. `path` leads to it from the cluster's
    /// root, through the operand. Gives `ENOENT` if it no longer does.
    pub(crate) async fn list_covered_names(
        self: &Arc<Self>,
        directory: DirectoryHandle,
        path: Vec<PathEntry>,
        subdirectories: Vec<Name>,
    ) -> Result<Vec<Name>, Error> {
        let mounts = self.clone();
        let list_names = move || {
            let operand_depth = mounts.cluster_path.iter().count() - 1;
            let names = Vec::from_iter(path.iter().skip(operand_depth).map(|it| it.1.as_bytes()));
            let resolver = match mounts.resolver.access {
                Access::Read => mounts.resolver.clone(),
                Access::Change => match mounts.refresh_table(directory, &names, &subdirectories) {
                    // With `--admin`, the walk enters directories that not even their owners can search.
                    Err(error) if error.raw_os_error() == Some(libc::EACCES) => {
                        OperandResolver::new(&mounts.resolver.config_path, Access::Change)?
                    }
                    result => result?,
                },
            };
            let suffix = PathBuf::from_iter(names.into_iter().map(OsStr::from_bytes));
            let (local_path, cluster_path) =
                (mounts.local_path.join(&suffix), mounts.cluster_path.join(&suffix));
            let paths =
                resolver.iterate_covered_paths(&resolver.mounts, &local_path, &cluster_path);
            let names = paths.filter_map(|path| Name::new(path.as_os_str().as_bytes()).ok());
            io::Result::Ok(Vec::from_iter(names))
        };
        let result = tokio::task::spawn_blocking(list_names).await.expect("it does not panic");
        result.map_err(|error| match error.raw_os_error() {
            Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP) => Errno::ENOENT.into(),
            _ => Errno::EIO.into(),
        })
    }

    /// `names` lead from the operand to `directory`.
    fn refresh_table(
        &self,
        directory: DirectoryHandle,
        names: &[&[u8]],
        subdirectories: &[Name],
    ) -> io::Result<OperandResolver> {
        let operand = self.descriptor.as_ref().map_err(|errno| *errno)?;
        let mut descriptor = operand.try_clone()?;
        for names in names.chunks(NAMES_PER_LOOKUP) {
            descriptor = match open_path(&descriptor, &names.join(&b'/')) {
                Err(rustix::io::Errno::ACCESS) => {
                    names.iter().try_fold(descriptor, |parent, name| open_name(&parent, name))
                }
                result => result,
            }?;
        }
        for name in subdirectories {
            match open_name(&descriptor, name.as_bytes()) {
                Ok(_) | Err(rustix::io::Errno::NOENT) => {}
                Err(errno) => return Err(errno.into()),
            }
        }
        let resolver = OperandResolver::new(&self.resolver.config_path, self.resolver.access)?;
        let inode = InodeId(read_file_identity(&descriptor, Path::new(""))?.stx_ino);
        let operand_path = std::fs::read_link(format!("/proc/self/fd/{}", operand.as_raw_fd()))?;
        if inode != directory.inode && directory.inode != InodeId::ROOT
            || operand_path != self.local_path
        {
            return Err(rustix::io::Errno::NOENT.into());
        }
        Ok(resolver)
    }
}
