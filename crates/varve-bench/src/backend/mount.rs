//! Operations as blocking system calls on a mounted file system.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirEntryExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{CWD, RenameFlags, XattrFlags};
use rustix::io::Errno as SystemErrno;
use varve_proto::Errno;

use crate::names::generate_random_key;
use crate::operation::{Answer, Layout, Operation, Reply, Request};

const DEFAULT_STRIPE_COUNT_XATTR: &str = "user.varve.default_stripe_count";
const CROSS_SERVER_COUNT_XATTR: &str = "user.varve.cross_server_count";

/// A directory that stands for the root of the workload's paths.
#[derive(Debug, Clone)]
pub(crate) struct Mount {
    pub(crate) root: PathBuf,
    pub(super) device: u64,
}

impl Mount {
    pub(crate) fn execute_request(&self, request: Request<'_>) -> Answer {
        self.call_system(request).map_err(convert_error)
    }

    pub(crate) fn list_names(&self, path: &[u8]) -> Result<Vec<Vec<u8>>, Errno> {
        let entries = fs::read_dir(self.resolve_path(path)).map_err(convert_error)?;
        entries.map(|entry| Ok(entry.map_err(convert_error)?.file_name().into_vec())).collect()
    }

    pub(crate) fn set_default_stripe_count(&self, path: &[u8], count: i16) -> io::Result<()> {
        write_default_stripe_count(&self.resolve_path(path), count)
    }

    pub(super) fn read_cross_server_count(&self) -> anyhow::Result<u64> {
        let mut value = [0; 20];
        let length = rustix::fs::getxattr(&self.root, CROSS_SERVER_COUNT_XATTR, &mut value)
            .with_context(|| {
                format!("cannot read {CROSS_SERVER_COUNT_XATTR} of {:?}", self.root)
            })?;
        Ok(str::from_utf8(&value[..length])?.parse()?)
    }

    fn resolve_path(&self, path: &[u8]) -> PathBuf {
        self.root.join(OsStr::from_bytes(path.strip_prefix(b"/").unwrap_or(path)))
    }

    fn call_system(&self, request: Request<'_>) -> io::Result<Reply> {
        let mut reply = Reply::default();
        match request.map_paths(|path| self.resolve_path(path)) {
            Operation::Mkdir(path, Layout::ParentDefault(_)) => fs::create_dir(path)?,
            Operation::Mkdir(path, Layout::StripeCount(count)) => make_directory(&path, count)?,
            Operation::Mkdir(path, Layout::Server(_)) => make_directory(&path, 1)?,
            Operation::Create(path) => reply.inode = File::create_new(path)?.metadata()?.ino(),
            Operation::WriteFile(path, contents) => {
                let mut file = File::create_new(path)?;
                file.write_all(&contents.generate_bytes())?;
                reply.inode = file.metadata()?.ino();
            }
            Operation::ReadFile(path) => reply = Reply::from_contents(&fs::read(path)?),
            Operation::Link(source, target) => fs::hard_link(source, target)?,
            Operation::Rename(source, target) => fs::rename(source, target)?,
            Operation::Symlink(target, path) => std::os::unix::fs::symlink(target, path)?,
            Operation::Unlink(path) => fs::remove_file(path)?,
            Operation::Rmdir(path) => fs::remove_dir(path)?,
            Operation::Chmod(path, mode) => {
                fs::set_permissions(path, Permissions::from_mode(mode.into()))?;
            }
            Operation::Stat(path) => {
                let metadata = fs::symlink_metadata(path)?;
                reply.inode = metadata.ino();
                reply.is_directory = metadata.is_dir();
                reply.link_count = metadata.nlink() as u32;
                reply.size = metadata.size();
            }
            Operation::Readdir(path) => {
                for entry in fs::read_dir(path)? {
                    let entry = entry?;
                    reply.listing.add_entry(entry.file_name().as_bytes(), entry.ino());
                }
            }
        }
        Ok(reply)
    }
}

fn convert_error(error: io::Error) -> Errno {
    error.raw_os_error().and_then(|code| code.try_into().ok()).map_or(Errno::EIO, Errno)
}

/// `mkdir(2)` has no layout argument, and changing the parent's default would race with other
/// processes. So the directory is made in a private parent and then moved to `path`.
fn make_directory(path: &Path, stripe_count: i16) -> io::Result<()> {
    if path.exists() {
        return Err(Errno::EEXIST.into());
    }
    let parent = path.with_file_name(format!(".layout-{:x}", generate_random_key()));
    let directory = parent.join("directory");
    fs::create_dir(&parent)?;
    write_default_stripe_count(&parent, stripe_count)?;
    fs::create_dir(&directory)?;
    let result = rustix::fs::renameat_with(CWD, &directory, CWD, path, RenameFlags::NOREPLACE);
    fs::remove_dir_all(parent)?;
    match result {
        // The file system lacks `RENAME_NOREPLACE`, so it is not Varve and has no layouts.
        Err(SystemErrno::INVAL) => fs::create_dir(path),
        result => Ok(result?),
    }
}

fn write_default_stripe_count(path: &Path, count: i16) -> io::Result<()> {
    let value = count.to_string();
    let flags = XattrFlags::empty();
    match rustix::fs::setxattr(path, DEFAULT_STRIPE_COUNT_XATTR, value.as_bytes(), flags) {
        // Other file systems, which serve for comparison, need not have extended attributes.
        Err(SystemErrno::NOTSUP) => Ok(()),
        result => Ok(result?),
    }
}
