//! Deletes old versions from a backup. All calls block.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

use super::directory::BackupDirectory;
use super::permit_error;
use super::short_path::ShortPath;

impl BackupDirectory {
    /// Returns the directories that have been in `removed` for `max_age`, with their times.
    pub(super) fn list_expired_trees(
        &self,
        max_age: Duration,
    ) -> io::Result<Vec<(SystemTime, PathBuf)>> {
        let mut trees = Vec::new();
        for entry in fs::read_dir(self.path.join("removed"))? {
            let entry = entry?;
            let time = entry.file_name().to_str().and_then(|it| humantime::parse_rfc3339(it).ok());
            let time = time.filter(|time| *time + max_age <= SystemTime::now());
            trees.extend(time.map(|time| (time, entry.path())));
        }
        Ok(trees)
    }

    /// Deletes `trees`, and then the files that only the index has. It spares the files with the sorted
    /// local `kept_inodes`. Returns whether it has deleted anything.
    pub(super) fn delete_expired_trees(
        &self,
        trees: &[(SystemTime, PathBuf)],
        kept_inodes: &[u64],
    ) -> Result<bool> {
        let mut has_deleted = false;
        for (_, path) in trees {
            let result = self.clear_directory(path, kept_inodes);
            has_deleted |= result.with_context(|| format!("cannot remove {path:?}"))?;
        }
        if !trees.is_empty() {
            self.index.visit_copies(|path| match path.symlink_metadata()? {
                copy if copy.nlink() > 1 || kept_inodes.binary_search(&copy.ino()).is_ok() => {
                    Ok(())
                }
                _ => self.field_table.remove_file(path),
            })?;
        }
        // After an interruption, these directories make the next run search the index.
        for (_, path) in trees {
            has_deleted |= self.remove_empty_directory(path)?;
        }
        Ok(has_deleted)
    }

    /// Returns false if it has entries.
    pub(super) fn remove_empty_directory(&self, path: &Path) -> io::Result<bool> {
        let inode = path.symlink_metadata()?.ino();
        match permit_error(ErrorKind::DirectoryNotEmpty, fs::remove_dir(path))? {
            Some(()) => self.field_table.remove_record(inode).map(|()| true),
            None => Ok(false),
        }
    }

    /// Deletes all below `top` but the files with the sorted `kept_inodes` and their ancestors. Returns
    /// whether it has deleted anything.
    pub(super) fn clear_directory(&self, top: &Path, kept_inodes: &[u64]) -> io::Result<bool> {
        // Each directory, and whether it has been listed.
        let (mut stack, mut has_deleted) = (vec![(top.to_owned(), false)], false);
        while let Some((path, is_listed)) = stack.pop() {
            let short_path = ShortPath::open_path(&path)?;
            if is_listed {
                has_deleted |= path != top && self.remove_empty_directory(&short_path)?;
                continue;
            }
            stack.push((path.clone(), true));
            for entry in fs::read_dir(&short_path)? {
                let entry = entry?;
                let (metadata, entry_path) = (entry.metadata()?, path.join(entry.file_name()));
                if metadata.is_dir() {
                    stack.push((entry_path, false));
                } else if kept_inodes.binary_search(&metadata.ino()).is_err() {
                    self.field_table.remove_file(&ShortPath::open_path(&entry_path)?)?;
                    has_deleted = true;
                }
            }
        }
        Ok(has_deleted)
    }
}
