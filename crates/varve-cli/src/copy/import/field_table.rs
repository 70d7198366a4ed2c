//! The fields of a backup's inodes, if its file system has no `trusted.` attributes. All calls block.
//!
//! `fields/ID/XX/INODE` is a symbolic link whose contents are the value that the attribute would have.
//! A key that is the copy's own inode number follows each rename and link. A copy of the backup has other
//! numbers, and so another `ID`.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use super::backup::{create_private_directory, permit_error};

const TABLES_NAME: &str = "fields";
const BUCKET_COUNT: u64 = 251;

pub(super) struct FieldTable {
    backup_path: PathBuf,
    /// Is set once `fields` exists.
    path: OnceLock<PathBuf>,
}

impl FieldTable {
    pub(super) fn open(backup_path: &Path) -> io::Result<Self> {
        let table = Self { backup_path: backup_path.into(), path: OnceLock::new() };
        permit_error(ErrorKind::NotFound, table.initialize_path())?;
        Ok(table)
    }

    fn initialize_path(&self) -> io::Result<()> {
        let tables_path = self.backup_path.join(TABLES_NAME);
        let id =
            format!("{}-{}", self.backup_path.metadata()?.ino(), tables_path.metadata()?.ino());
        self.path.get_or_init(|| tables_path.join(id));
        Ok(())
    }

    fn get_record_path(&self, inode: u64) -> Option<PathBuf> {
        Some(self.path.get()?.join(format!("{:02x}/{inode}", inode % BUCKET_COUNT)))
    }

    /// Returns the tables that were copied from another directory, whose inodes they describe.
    pub(super) fn list_foreign_tables(&self) -> io::Result<Vec<PathBuf>> {
        let Some(own_path) = self.path.get() else { return Ok(Vec::new()) };
        let paths = fs::read_dir(self.backup_path.join(TABLES_NAME))?.map(|it| Ok(it?.path()));
        paths.filter(|path| !path.as_ref().is_ok_and(|path| path == own_path)).collect()
    }

    pub(super) fn read_record(&self, inode: u64) -> io::Result<Option<Vec<u8>>> {
        let Some(path) = self.get_record_path(inode) else { return Ok(None) };
        let value = permit_error(ErrorKind::NotFound, fs::read_link(path))?;
        Ok(value.map(|value| value.into_os_string().into_vec()))
    }

    pub(super) fn remove_record(&self, inode: u64) -> io::Result<()> {
        let Some(path) = self.get_record_path(inode) else { return Ok(()) };
        permit_error(ErrorKind::NotFound, fs::remove_file(path)).map(drop)
    }

    /// Sets or removes the record of the inode at `path`. A deleted inode of that number may have left one.
    pub(super) fn write_record(&self, path: &Path, value: Option<&[u8]>) -> io::Result<()> {
        if self.path.get().is_none() {
            if value.is_none() {
                return Ok(());
            }
            create_private_directory(&self.backup_path.join(TABLES_NAME))?;
            self.initialize_path()?;
        }
        let inode = path.symlink_metadata()?.ino();
        match self.read_record(inode)? {
            old_value if old_value.as_deref() == value => return Ok(()),
            Some(_) => self.remove_record(inode)?,
            None => {}
        }
        let Some((value, record_path)) = value.zip(self.get_record_path(inode)) else {
            return Ok(());
        };
        let create_record = || symlink(OsStr::from_bytes(value), &record_path);
        if permit_error(ErrorKind::NotFound, create_record())?.is_none() {
            fs::create_dir_all(record_path.parent().expect("the path has a parent"))?;
            create_record()?;
        }
        Ok(())
    }

    /// Removes the name `path` of a file, and with the last one its record.
    pub(super) fn remove_file(&self, path: &Path) -> io::Result<()> {
        let metadata = path.symlink_metadata()?;
        if metadata.nlink() == 1 {
            self.remove_record(metadata.ino())?;
        }
        fs::remove_file(path)
    }
}
