//! One more link to the copy of each file, so that no new name needs a transfer. All calls block.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use varve_proto::InodeId;

use super::{create_private_directory, permit_error};

/// A prime, because inode numbers differ mostly in their middle bits.
const INDEX_DIRECTORY_COUNT: u64 = 251;
const UNVERIFIED_EXTENSION: &str = "unverified";

pub(super) struct Index {
    pub path: PathBuf,
}

impl Index {
    /// A copy at this path equals `inode` in the base snapshot.
    pub(super) fn get_verified_path(&self, inode: InodeId) -> PathBuf {
        self.path.join(format!("{:02x}/{}", inode.0 % INDEX_DIRECTORY_COUNT, inode.0))
    }

    /// A copy at this path is compared with `inode` before it is used.
    pub(super) fn get_unverified_path(&self, inode: InodeId) -> PathBuf {
        self.get_verified_path(inode).with_extension(UNVERIFIED_EXTENSION)
    }

    /// Makes the copy of `inode` unverified. Returns false if the index has no copy.
    pub(super) fn invalidate_copy(&self, inode: InodeId) -> io::Result<bool> {
        let new_path = self.get_unverified_path(inode);
        let result = fs::rename(self.get_verified_path(inode), &new_path);
        Ok(permit_error(ErrorKind::NotFound, result)?.is_some()
            || permit_error(ErrorKind::NotFound, new_path.symlink_metadata())?.is_some())
    }

    /// Makes all copies unverified. It first calls `save_unnamed_copy` for each that has no other name.
    pub(super) fn invalidate_all_copies(
        &self,
        save_unnamed_copy: impl Fn(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        self.visit_copies(|path| {
            if path.extension().is_some() {
                return Ok(());
            } else if path.symlink_metadata()?.nlink() == 1 {
                save_unnamed_copy(path)?;
            }
            fs::rename(path, path.with_extension(UNVERIFIED_EXTENSION))
        })
    }

    /// Moves the file `path` into the index, as the only copy of `inode`.
    pub(super) fn insert_copy(
        &self,
        inode: InodeId,
        path: &Path,
        is_verified: bool,
    ) -> io::Result<PathBuf> {
        let unverified_path = self.get_unverified_path(inode);
        if permit_error(ErrorKind::NotFound, fs::rename(path, &unverified_path))?.is_none() {
            create_private_directory(unverified_path.parent().expect("the path has a parent"))?;
            fs::rename(path, &unverified_path)?;
        }
        if !is_verified {
            return Ok(unverified_path);
        }
        let verified_path = self.get_verified_path(inode);
        fs::rename(unverified_path, &verified_path).map(|()| verified_path)
    }

    pub(super) fn visit_copies(&self, visit: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        for directory in fs::read_dir(&self.path)? {
            for entry in fs::read_dir(directory?.path())? {
                visit(&entry?.path())?;
            }
        }
        Ok(())
    }
}
