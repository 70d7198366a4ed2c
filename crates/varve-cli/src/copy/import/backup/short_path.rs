//! Local paths of any length, for system calls that take at most `PATH_MAX` bytes.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use varve_proto::limits::MAX_PATH_BYTES;

use crate::copy::local_file::get_descriptor_path;

/// A path within `PATH_MAX`, which may start at the descriptor of an ancestor.
#[derive(Default)]
pub(super) struct ShortPath {
    path: PathBuf,
    _ancestor: Option<File>,
}

impl ShortPath {
    pub(super) fn open_path(path: &Path) -> io::Result<Self> {
        let mut result = Self::default();
        for name in path {
            if result.path.as_os_str().len() + 1 + name.len() > MAX_PATH_BYTES {
                let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                let ancestor = rustix::fs::open(&result.path, flags, Mode::empty())?.into();
                result = Self { path: get_descriptor_path(&ancestor), _ancestor: Some(ancestor) };
            }
            result.path.push(name);
        }
        Ok(result)
    }
}

impl Deref for ShortPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

impl AsRef<Path> for ShortPath {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}
