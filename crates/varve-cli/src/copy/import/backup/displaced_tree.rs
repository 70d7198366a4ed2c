//! A directory that takes entries out of `current`, and keeps their paths. All calls block.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::local_inode::copy_attributes;
use super::short_path::ShortPath;
use super::{create_private_directory, permit_error};
use crate::copy::import::field_table::FieldTable;
use crate::copy::import::source::Source;

pub(super) struct DisplacedTree {
    /// It is created for the first entry.
    path: PathBuf,
    current_path: PathBuf,
    field_table: Arc<FieldTable>,
    /// Keeps other calls from moving an ancestor.
    lock: Mutex<()>,
}

impl DisplacedTree {
    pub(super) fn new(path: PathBuf, current_path: PathBuf, field_table: Arc<FieldTable>) -> Self {
        Self { path, current_path, field_table, lock: Mutex::new(()) }
    }

    /// Moves the entry `path` of `current` to that path in this tree, or in its subdirectory
    /// `.varve-N` if that is taken. Returns the new path.
    pub(super) fn move_entry(&self, path: &Path) -> io::Result<PathBuf> {
        let old_path = ShortPath::open_path(&self.current_path.join(path))?;
        self.add_entry(path, |new_path| fs::rename(&old_path, new_path))
    }

    /// Calls `create_entry` with a free name for `path`, and returns that name.
    pub(super) fn add_entry(
        &self,
        path: &Path,
        create_entry: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<PathBuf> {
        let _guard = self.lock.lock();

        let mut top = self.path.clone();
        while !self.create_parents(&top, path)? {
            // No entry of the source may have this name.
            top = self.path.join(format!(".varve-{}", fastrand::u64(..)));
        }
        let new_path = top.join(path);
        create_entry(&ShortPath::open_path(&new_path)?).map(|()| new_path)
    }

    /// Returns whether `path` is then a free name below `top`. It follows no symbolic link.
    fn create_parents(&self, top: &Path, path: &Path) -> io::Result<bool> {
        let mut new_path = ShortPath::open_path(top)?;
        let mut old_path = ShortPath::open_path(&self.current_path)?;
        for name in path {
            match permit_error(ErrorKind::NotFound, new_path.symlink_metadata())? {
                Some(metadata) if metadata.is_dir() => {}
                Some(_) => return Ok(false),
                None => {
                    // A restore of this tree gives the directory these attributes.
                    create_private_directory(&new_path)?;
                    let source = Source::read_local_blocking(old_path.to_owned(), None);
                    // The directory stays private if the target refuses them.
                    _ = source.and_then(|mut source| {
                        Source::get_unshared(&mut source).read_field_record(&self.field_table)?;
                        copy_attributes(&source, &new_path, &self.field_table)
                    });
                }
            }
            new_path.push_name(name)?;
            old_path.push_name(name)?;
        }
        Ok(permit_error(ErrorKind::NotFound, new_path.symlink_metadata())?.is_none())
    }
}
