//! The directory of a backup. All calls block. Paths of entries are relative to `current`.
//!
//! | Entry | Contents |
//! |---|---|
//! | `current` | The copy |
//! | `removed/TIME` | What the run at that time took out of `current` |
//! | `index` | See [`Index`] |
//! | `fields` | See [`FieldTable`] |
//! | `staging` | Unfinished files, and the reserve |
//! | `staging/renamed` | Renamed entries between their two names, under their old paths |
//!
//! No call unlinks an entry of `current`, so an interruption leaves each earlier file a name.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use varve_log::server_directory::replace_file;
use varve_proto::InodeId;

use super::displaced_tree::DisplacedTree;
use super::index::Index;
use super::short_path::ShortPath;
use super::{STATE_NAME, State, create_private_directory, is_space_error, permit_error};
use crate::copy::import::field_table::FieldTable;

const RENAMED_PATH: &str = "staging/renamed";
/// The reserve has several files, because a target can also lack inodes.
const RESERVE_FILE_COUNT: u64 = 16;
const MAX_RESERVE_BYTES: u64 = 1 << 20;
/// The reserve takes at most this fraction of a small target.
const RESERVE_DIVISOR: u64 = 64;

pub(super) struct BackupDirectory {
    pub path: PathBuf,
    /// Holds the lock that excludes other runs.
    file: File,
    /// Precedes the times of this run's directories in `removed`.
    pub start_time: SystemTime,
    pub index: Index,
    pub field_table: Arc<FieldTable>,
    removed: DisplacedTree,
    pub renamed: DisplacedTree,
}

/// Returns the path in `removed` for the present time.
fn create_removed_path(path: &Path) -> PathBuf {
    path.join("removed").join(humantime::format_rfc3339_millis(SystemTime::now()).to_string())
}

/// Explains `EEXIST` for a name that no listing of its directory has had.
fn explain_conflict(error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::AlreadyExists => io::Error::other(
            "the target takes its name for that of another entry, as a case-insensitive file system does",
        ),
        _ => error,
    }
}

impl BackupDirectory {
    pub(super) fn open(path: &Path) -> Result<Self> {
        create_private_directory(path)?;
        let file = File::open(path)?;
        let entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
        let is_backup_entry =
            |entry: &fs::DirEntry| entry.file_name().as_bytes().starts_with(STATE_NAME.as_bytes());
        ensure!(
            entries.is_empty() || entries.iter().any(is_backup_entry),
            "it is neither empty nor a backup"
        );
        // Owners of copies could otherwise redirect this command with symbolic links.
        file.set_permissions(PermissionsExt::from_mode(0o700))?;
        // NFS locks only files that are open for writing.
        let file = File::create(path.join(format!("{STATE_NAME}.lock")))?;
        file.try_lock().context("another run may be using it")?;
        let field_table = Arc::new(FieldTable::open(path)?);
        let create_tree = |top| DisplacedTree::new(top, path.join("current"), field_table.clone());
        Ok(Self {
            path: path.into(),
            file,
            start_time: SystemTime::now() - Duration::from_millis(1),
            index: Index { path: path.join("index") },
            removed: create_tree(create_removed_path(path)),
            renamed: create_tree(path.join(RENAMED_PATH)),
            field_table,
        })
    }

    pub(super) fn create_subdirectories(&self) -> io::Result<()> {
        let names = ["current", "removed", "index", "staging"];
        names.iter().try_for_each(|name| create_private_directory(&self.path.join(name)))
    }

    /// Returns a time that differs in a copy of this directory, if the target records it.
    pub(super) fn read_birth_time(&self) -> io::Result<Option<SystemTime>> {
        Ok(self.file.metadata()?.created().ok())
    }

    /// Deletes the unfinished files and the reserve, and moves renamed entries to `removed`.
    pub(super) fn clear_staging(&self) -> io::Result<()> {
        let mut directories = Vec::new();
        for entry in fs::read_dir(self.path.join("staging"))? {
            let entry = entry?;
            match entry.file_type()?.is_dir() {
                true => directories.push(entry),
                false => self.field_table.remove_file(&entry.path())?,
            }
        }
        for entry in directories {
            if entry.path().ends_with(RENAMED_PATH) {
                fs::rename(entry.path(), create_removed_path(&self.path))?;
            } else {
                // Version 0.3.0 named a renamed directory after its inode.
                let move_directory = |path: &Path| fs::rename(entry.path(), path);
                self.removed.add_entry(entry.file_name().as_ref(), move_directory)?;
            }
        }
        Ok(())
    }

    /// Requires that all renamed entries have their new names.
    pub(super) fn finish_renames(&self) -> io::Result<()> {
        let path = self.path.join(RENAMED_PATH);
        if path.try_exists()? {
            self.clear_directory(&path, &[])?;
            self.remove_empty_directory(&path)?;
        }
        Ok(())
    }

    /// Occupies some space until [`Self::clear_staging`]. After a transfer has filled the target, that
    /// space lets a run write its state and move entries to `removed`.
    pub(super) fn create_reserve(&self) -> Result<()> {
        let volume = rustix::fs::fstatvfs(&self.file)?;
        let byte_count = MAX_RESERVE_BYTES.min(volume.f_blocks / RESERVE_DIVISOR * volume.f_frsize);
        let mut bytes = vec![0; (byte_count / RESERVE_FILE_COUNT) as usize];
        let result = (0..RESERVE_FILE_COUNT).try_for_each(|index| {
            // The target may compress its files.
            fastrand::fill(&mut bytes);
            File::create(self.path.join(format!("staging/reserve-{index}")))?.write_all(&bytes)
        });
        match result.map_err(anyhow::Error::from) {
            Err(error) if is_space_error(&error) => Ok(()),
            result => result,
        }
    }

    pub(super) fn read_state(&self) -> Result<Option<State>> {
        let bytes = permit_error(ErrorKind::NotFound, fs::read(self.path.join(STATE_NAME)))?;
        bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose().context(STATE_NAME)
    }

    pub(super) fn write_state(&self, state: &State) -> Result<()> {
        Ok(replace_file(&self.path, STATE_NAME, &serde_json::to_vec_pretty(state)?)?)
    }

    pub(super) fn sync_changes(&self) -> Result<()> {
        let result = rustix::fs::syncfs(&self.file).map_err(io::Error::from);
        result.with_context(|| format!("cannot sync {:?}", self.path))
    }

    pub(super) fn open_current_path(&self, path: &Path) -> io::Result<ShortPath> {
        ShortPath::open_path(&self.path.join("current").join(path))
    }

    pub(super) fn get_staging_path(&self, inode: InodeId) -> PathBuf {
        self.path.join(format!("staging/{}", inode.0))
    }

    /// An interrupted run of version 0.3.0 has left renamed files only in the index. They get a name
    /// in `removed`.
    pub(super) fn invalidate_all_copies(&self) -> io::Result<()> {
        self.index.invalidate_all_copies(|path| {
            let name = path.file_name().expect("the path is that of an entry");
            self.removed
                .add_entry(name.as_ref(), |new_path| fs::hard_link(path, new_path))
                .map(drop)
        })
    }

    /// Makes `path` a name of the file `copy_path`. Returns false if that does not exist. Only with
    /// `has_old_version` does it replace an entry.
    pub(super) fn link_file(
        &self,
        copy_path: &Path,
        path: &Path,
        has_old_version: bool,
    ) -> io::Result<bool> {
        let Some(copy) = permit_error(ErrorKind::NotFound, copy_path.symlink_metadata())? else {
            return Ok(false);
        };
        let current_path = self.open_current_path(path)?;
        if has_old_version {
            match permit_error(ErrorKind::NotFound, current_path.symlink_metadata())? {
                Some(old) if old.ino() == copy.ino() => return Ok(true),
                Some(_) => self.discard_entry(path)?,
                None => {}
            }
        }
        fs::hard_link(copy_path, current_path).map(|()| true).map_err(explain_conflict)
    }

    pub(super) fn create_directory(&self, path: &Path) -> io::Result<()> {
        let result = DirBuilder::new().mode(0o700).create(self.open_current_path(path)?);
        result.map_err(explain_conflict)
    }

    /// Gives the entry `renamed_path` of [`Self::renamed`] the new name `path`.
    pub(super) fn attach_entry(&self, renamed_path: &Path, path: &Path) -> io::Result<()> {
        let current_path = self.open_current_path(path)?;
        if permit_error(ErrorKind::NotFound, current_path.symlink_metadata())?.is_some() {
            return Err(explain_conflict(ErrorKind::AlreadyExists.into()));
        }
        fs::rename(ShortPath::open_path(renamed_path)?, current_path)
    }

    /// Moves `path` to this run's part of `removed`.
    pub(super) fn discard_entry(&self, path: &Path) -> io::Result<()> {
        self.removed.move_entry(path).map(drop)
    }

    /// Returns the local inode of the copy of `inode`, if there is one and `path` does not lead to it.
    pub(super) fn find_unnamed_copy(&self, inode: InodeId, path: &Path) -> io::Result<Option<u64>> {
        let read_inode = |path: &Path| path.symlink_metadata().map(|metadata| metadata.ino());
        for copy_path in
            [self.index.get_verified_path(inode), self.index.get_unverified_path(inode)]
        {
            if let Some(copy_inode) = permit_error(ErrorKind::NotFound, read_inode(&copy_path))? {
                let named_inode = self.open_current_path(path).and_then(|path| read_inode(&path));
                return Ok((named_inode.ok() != Some(copy_inode)).then_some(copy_inode));
            }
        }
        Ok(None)
    }
}
