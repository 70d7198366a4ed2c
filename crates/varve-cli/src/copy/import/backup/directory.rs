//! The directory of a backup. All calls block. Paths of entries are relative to `current`.
//!
//! | Entry | Contents |
//! |---|---|
//! | `current` | The copy |
//! | `removed/TIME` | What the run at that time took out of `current` |
//! | `index/XX/INODE` | One more link to the copy of each file, so that no new name needs a transfer |
//! | `staging` | Unfinished files, and renamed directories between their two names |

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;
use varve_client::{SnapshotChange, SnapshotChangeKind};
use varve_log::server_directory::replace_file;
use varve_proto::{DirectoryEntry, InodeId, Node};

use super::State;
use super::short_path::ShortPath;

const STATE_NAME: &str = "varve-backup.json";
/// A prime, because inode numbers differ mostly in their middle bits.
const INDEX_DIRECTORY_COUNT: u64 = 251;

pub(super) struct BackupDirectory {
    path: PathBuf,
    /// Holds the lock that excludes other runs.
    file: File,
    removed_path: PathBuf,
    conflict_count: AtomicU64,
}

/// Returns `None` for the error `kind`.
fn permit_error<T>(kind: ErrorKind, result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == kind { Ok(None) } else { Err(error) })
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    permit_error(ErrorKind::AlreadyExists, DirBuilder::new().mode(0o700).create(path)).map(drop)
}

fn list_paths(path: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect()
}

impl BackupDirectory {
    pub(super) fn open(path: &Path) -> Result<Self> {
        create_private_directory(path)?;
        let file = File::open(path)?;
        let is_backup_entry = |path: &PathBuf| {
            path.file_name().is_some_and(|it| it.as_bytes().starts_with(STATE_NAME.as_bytes()))
        };
        let entries = list_paths(path)?;
        ensure!(
            entries.is_empty() || entries.iter().any(is_backup_entry),
            "it is neither empty nor a backup"
        );
        // Owners of copies could otherwise redirect this command with symbolic links.
        file.set_permissions(PermissionsExt::from_mode(0o700))?;
        // NFS locks only files that are open for writing.
        let file = File::create(path.join(format!("{STATE_NAME}.lock")))?;
        file.try_lock().context("another run may be using it")?;
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        let removed_path = path.join("removed").join(time);
        Ok(Self { path: path.into(), file, removed_path, conflict_count: AtomicU64::new(0) })
    }

    pub(super) fn create_subdirectories(&self) -> io::Result<()> {
        let names = ["current", "removed", "index", "staging"];
        names.iter().try_for_each(|name| create_private_directory(&self.path.join(name)))?;
        // An interrupted run may have left the only copies of renamed directories.
        for path in list_paths(&self.path.join("staging"))? {
            match path.symlink_metadata()?.is_dir() {
                true => self.move_to_removed(&path, None)?,
                false => fs::remove_file(path)?,
            }
        }
        Ok(())
    }

    pub(super) fn read_state(&self) -> Result<Option<State>> {
        let bytes = permit_error(ErrorKind::NotFound, fs::read(self.path.join(STATE_NAME)))?;
        bytes.map(|bytes| serde_json::from_slice(&bytes)).transpose().context(STATE_NAME)
    }

    pub(super) fn write_state(&self, state: &State) -> Result<()> {
        Ok(replace_file(&self.path, STATE_NAME, &serde_json::to_vec_pretty(state)?)?)
    }

    pub(super) fn sync_changes(&self) -> Result<()> {
        rustix::fs::syncfs(&self.file).with_context(|| format!("cannot sync {:?}", self.path))
    }

    pub(super) fn open_current_path(&self, path: &Path) -> io::Result<ShortPath> {
        ShortPath::open_path(&self.path.join("current").join(path))
    }

    pub(super) fn get_staging_path(&self, inode: InodeId) -> PathBuf {
        self.path.join(format!("staging/{}", inode.0))
    }

    fn get_index_path(&self, inode: InodeId) -> PathBuf {
        self.path.join(format!("index/{:02x}/{}", inode.0 % INDEX_DIRECTORY_COUNT, inode.0))
    }

    pub(super) fn clear_index(&self) -> io::Result<()> {
        list_paths(&self.path.join("index"))?.iter().try_for_each(fs::remove_dir_all)
    }

    /// Their names in `current` keep the old versions.
    pub(super) fn invalidate_modified_files(&self, changes: &[SnapshotChange]) -> io::Result<()> {
        for change in changes.iter().filter(|it| it.kind == SnapshotChangeKind::Modified) {
            let path = self.get_index_path(change.node.get_inode());
            permit_error(ErrorKind::NotFound, fs::remove_file(path))?;
        }
        Ok(())
    }

    /// Gives the durable copy of `inode` in `staging` the name `path`. Unless it `is_equal` to its
    /// source, the index does not keep it, so that the next run tries again.
    pub(super) fn link_new_copy(
        &self,
        inode: InodeId,
        path: &Path,
        is_equal: bool,
    ) -> io::Result<()> {
        let (staging_path, index_path) = (self.get_staging_path(inode), self.get_index_path(inode));
        if !is_equal {
            permit_error(ErrorKind::NotFound, self.discard_entry(path))?;
            return fs::rename(staging_path, self.open_current_path(path)?);
        }
        if permit_error(ErrorKind::NotFound, fs::rename(&staging_path, &index_path))?.is_none() {
            create_private_directory(
                index_path.parent().expect("the path has several components"),
            )?;
            fs::rename(staging_path, index_path)?;
        }
        self.link_file(inode, path).map(drop)
    }

    /// Makes `path` a name of the copy of `inode`. Returns false if the index has none.
    pub(super) fn link_file(&self, inode: InodeId, path: &Path) -> io::Result<bool> {
        let (index_path, current_path) =
            (self.get_index_path(inode), self.open_current_path(path)?);
        let Some(copy) = permit_error(ErrorKind::NotFound, index_path.symlink_metadata())? else {
            return Ok(false);
        };
        match permit_error(ErrorKind::NotFound, current_path.symlink_metadata())? {
            Some(old) if old.ino() == copy.ino() => return Ok(true),
            Some(_) => self.discard_entry(path)?,
            None => {}
        }
        fs::hard_link(index_path, current_path).map(|()| true)
    }

    pub(super) fn create_directory(&self, path: &Path) -> io::Result<()> {
        DirBuilder::new().mode(0o700).create(self.open_current_path(path)?)
    }

    /// Gives the directory `inode` in `staging` the name `path`.
    pub(super) fn attach_directory(&self, inode: InodeId, path: &Path) -> io::Result<()> {
        fs::rename(self.get_staging_path(inode), self.open_current_path(path)?)
    }

    /// Gives the directory `path` the subdirectories among `entries`, and no name that they lack.
    pub(super) fn prepare_directory(
        &self,
        path: &Path,
        entries: &[DirectoryEntry],
    ) -> io::Result<()> {
        let mut missing_entries = FxHashMap::from_iter(
            entries
                .iter()
                .map(|it| (OsStr::from_bytes(it.name.as_bytes()), it.node.is_directory())),
        );
        for entry in fs::read_dir(self.open_current_path(path)?)?.collect::<io::Result<Vec<_>>>()? {
            let name = entry.file_name();
            if missing_entries.get(&*name) == Some(&entry.file_type()?.is_dir()) {
                missing_entries.remove(&*name);
            } else {
                self.discard_entry(&path.join(name))?;
            }
        }
        missing_entries.retain(|_, is_directory| *is_directory);
        missing_entries.keys().try_for_each(|name| self.create_directory(&path.join(name)))
    }

    /// Frees the name `path` of `node`, which `will_return` under another name or not.
    pub(super) fn detach_entry(
        &self,
        path: &Path,
        node: Node,
        will_return: bool,
    ) -> io::Result<()> {
        let current_path = self.open_current_path(path)?;
        match (node, will_return) {
            (Node::Directory(_), true) => {
                fs::rename(current_path, self.get_staging_path(node.get_inode()))
            }
            (Node::Directory(_), false) => {
                fs::remove_dir(current_path).or_else(|_| self.discard_entry(path))
            }
            (Node::File(file), true)
                if self.get_index_path(file.inode).symlink_metadata().is_ok() =>
            {
                fs::remove_file(current_path)
            }
            (Node::File(_), _) => self.discard_entry(path),
        }
    }

    fn discard_entry(&self, path: &Path) -> io::Result<()> {
        self.move_to_removed(&self.open_current_path(path)?, Some(path))
    }

    /// Moves `old_path` to `path` in this run's part of `removed`, or to a numbered name there.
    fn move_to_removed(&self, old_path: &Path, path: Option<&Path>) -> io::Result<()> {
        let create_parents = |path: &Path| {
            let mut new_path = self.removed_path.clone();
            for name in path {
                create_private_directory(&new_path).ok()?;
                // A removed symbolic link may have this name.
                new_path.symlink_metadata().ok().filter(|it| it.is_dir())?;
                new_path.push(name);
            }
            new_path
                .symlink_metadata()
                .is_err_and(|it| it.kind() == ErrorKind::NotFound)
                .then_some(new_path)
        };
        let new_path = path.and_then(create_parents).or_else(|| {
            let number = self.conflict_count.fetch_add(1, Ordering::Relaxed);
            create_parents(Path::new(&format!(".varve-{number}")))
        });
        let error = || io::Error::other(format!("cannot create a name in {:?}", self.removed_path));
        fs::rename(old_path, new_path.ok_or_else(error)?)
    }

    /// Deletes what has been in `removed` for `max_age`, and then the files that only the index has.
    pub(super) fn expire_removed_files(&self, max_age: Duration) -> Result<()> {
        let mut paths = list_paths(&self.path.join("removed"))?;
        paths.retain(|path| {
            let time = path.file_name().and_then(|it| humantime::parse_rfc3339(it.to_str()?).ok());
            time.is_some_and(|time| time + max_age <= SystemTime::now())
        });
        for path in &paths {
            fs::remove_dir_all(path).with_context(|| format!("cannot remove {path:?}"))?;
        }
        if paths.is_empty() {
            return Ok(());
        }
        for directory in list_paths(&self.path.join("index"))? {
            for path in list_paths(&directory)? {
                if path.symlink_metadata()?.nlink() == 1 {
                    fs::remove_file(path)?;
                }
            }
        }
        Ok(())
    }
}
