//! Local paths of any length, for system calls that take at most `PATH_MAX` bytes.

use std::ffi::OsStr;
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
        path.iter().try_for_each(|name| result.push_name(name)).map(|()| result)
    }

    pub(super) fn push_name(&mut self, name: &OsStr) -> io::Result<()> {
        if self.path.as_os_str().len() + 1 + name.len() > MAX_PATH_BYTES {
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let ancestor = rustix::fs::open(&self.path, flags, Mode::empty())?.into();
            *self = Self { path: get_descriptor_path(&ancestor), _ancestor: Some(ancestor) };
        }
        self.path.push(name);
        Ok(())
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
