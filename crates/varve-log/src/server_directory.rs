//! Formatting and locking the directories of metadata servers and data servers.
//! Each error names its path.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::StatVfs;

/// A killed server holds its lock until the kernel has torn the process down.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// A server's files reveal names and contents, regardless of their permissions in the namespace.
const PRIVATE_MODE: u32 = 0o700;

fn add_context(verb: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot {verb} {path:?}: {error}"))
}

/// Durably creates `path`, or checks that it is empty, and restricts it to its owner.
pub fn create_empty_directory(path: &Path) -> io::Result<()> {
    let result = DirBuilder::new().recursive(true).mode(PRIVATE_MODE).create(path);
    result.map_err(add_context("create", path))?;
    for entry in fs::read_dir(path).map_err(add_context("list", path))? {
        let name = entry.map_err(add_context("list", path))?.file_name();
        if name != "lost+found" {
            return Err(io::Error::other(format!("{path:?} is not empty: it contains {name:?}")));
        }
    }
    // An existing directory, such as the root of a volume, usually has mode 0755.
    fs::set_permissions(path, Permissions::from_mode(PRIVATE_MODE))
        .map_err(add_context("set mode 0700 on", path))?;
    sync_directory(path)?;
    sync_directory(&path.join(".."))
}

/// Like [`create_empty_directory`], and keeps `path` empty for the caller until the returned file is dropped.
pub fn lock_empty_directory(path: &Path) -> io::Result<File> {
    create_empty_directory(path)?;
    let lock = lock_directory(path)?;
    // The previous holder of the lock may have filled it.
    create_empty_directory(path)?;
    Ok(lock)
}

/// Durably creates the file `name`, which must not exist, in `directory`.
pub fn create_file(directory: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let path = directory.join(name);
    File::create_new(&path)
        .and_then(|mut file| file.write_all(contents).and_then(|()| file.sync_all()))
        .map_err(add_context("create", &path))?;
    sync_directory(directory)
}

/// Replaces the file `name` in `directory` atomically and durably.
pub fn replace_file(directory: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let path = directory.join(name);
    let temporary_path = path.with_added_extension("new");
    File::create(&temporary_path)
        .and_then(|mut file| file.write_all(contents).and_then(|()| file.sync_all()))
        .and_then(|()| fs::rename(&temporary_path, &path))
        .map_err(add_context("replace", &path))?;
    sync_directory(directory)
}

pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path).and_then(|file| file.sync_all()).map_err(add_context("fsync", path))
}

/// Returns the bytes that an unprivileged process can allocate on `volume`.
pub fn count_free_bytes(volume: &StatVfs) -> u64 {
    // While an allocation fails, XFS reports a negative count.
    if volume.f_bavail > volume.f_blocks {
        return 0;
    }
    volume.f_bavail.saturating_mul(volume.f_frsize)
}

/// Excludes other servers from `path` until the returned file is dropped.
pub fn lock_directory(path: &Path) -> io::Result<File> {
    let file = File::open(path).map_err(add_context("open", path))?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(2));
            }
            Err(TryLockError::WouldBlock) => {
                return Err(io::Error::other(format!("{path:?} is in use by another server")));
            }
            Err(TryLockError::Error(error)) => return Err(add_context("lock", path)(error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_that_is_filled_during_the_wait_for_its_lock_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let lock = lock_empty_directory(path).unwrap();
        fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        std::thread::scope(|scope| {
            let second_format = scope.spawn(|| lock_empty_directory(path));
            // It restores the mode after it has found the directory empty.
            while path.metadata().unwrap().permissions().mode() & 0o777 != PRIVATE_MODE {
                std::thread::yield_now();
            }
            create_file(path, "identity.toml", b"").unwrap();
            drop(lock);
            second_format.join().unwrap().unwrap_err();
        });
    }

    #[test]
    fn negative_count_of_free_blocks_means_a_full_volume() {
        let mut volume = rustix::fs::statvfs("/").unwrap();
        (volume.f_frsize, volume.f_blocks, volume.f_bavail) = (4096, 100, 3);
        assert_eq!(count_free_bytes(&volume), 3 * 4096);
        volume.f_bavail = (-32i64).cast_unsigned();
        assert_eq!(count_free_bytes(&volume), 0);
    }
}
