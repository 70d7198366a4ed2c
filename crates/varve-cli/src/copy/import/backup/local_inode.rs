//! Creates the local copy of an inode of a snapshot.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::buffer::spare_capacity;
use rustix::fs::{
    AtFlags, CWD, FileType, Mode, Timespec, Timestamps, XattrFlags, chmod, llistxattr,
    lremovexattr, lsetxattr, mknodat, symlink, utimensat,
};
use tokio::task::spawn_blocking;
use varve_proto::{NewFile, Timestamp};

use crate::copy::import::contents::Chunks;
use crate::copy::import::source::Source;
use crate::copy::local_file::{MAX_XATTR_BYTES, is_placement_xattr};

fn convert_time(time: Timestamp) -> Timespec {
    Timespec { tv_sec: time.0.div_euclid(1_000_000_000), tv_nsec: time.0.rem_euclid(1_000_000_000) }
}

/// Gives `path` the attributes of `source`. It blocks.
pub(super) fn copy_attributes(source: &Source, path: &Path) -> Result<()> {
    // This clears set-ID bits and capabilities, so it comes first.
    lchown(path, Some(source.permissions.uid), Some(source.permissions.gid))
        .context("cannot set the owner")?;
    let mut names = Vec::with_capacity(MAX_XATTR_BYTES);
    // A new copy may have inherited an access control list.
    if llistxattr(path, spare_capacity(&mut names)).is_ok() {
        let prefixes = [&b"user."[..], b"trusted.", b"system.posix_acl_"];
        for name in names.split(|byte| *byte == 0).filter(|name| !is_placement_xattr(name)) {
            if prefixes.iter().any(|prefix| name.starts_with(prefix)) {
                lremovexattr(path, name)?;
            }
        }
    }
    if !source.is_symlink() {
        chmod(path, Mode::from_raw_mode(source.get_permissions_without_acl().mode.into()))?;
    }
    let times = Timestamps {
        last_access: convert_time(source.access_time),
        last_modification: convert_time(source.modify_time),
    };
    utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?;
    source.xattrs.iter().try_for_each(|(name, value)| {
        lsetxattr(path, &name[..], value, XattrFlags::empty())
            .with_context(|| format!("cannot set the attribute {}", name.escape_ascii()))
    })
}

fn create_special_file(special_file: &NewFile, path: &Path) -> rustix::io::Result<()> {
    let (file_type, device) = match *special_file {
        NewFile::Symlink { ref target } => return symlink(&target[..], path),
        NewFile::Fifo => (FileType::Fifo, 0),
        NewFile::Socket => (FileType::Socket, 0),
        NewFile::CharacterDevice { device } => (FileType::CharacterDevice, device),
        NewFile::BlockDevice { device } => (FileType::BlockDevice, device),
        _ => return Err(rustix::io::Errno::INVAL),
    };
    mknodat(CWD, path, file_type, Mode::empty(), device.into())
}

/// Creates `path` as a durable copy of `source`. The inner error is for attributes that it lacks.
pub(super) async fn create_copy(source: Arc<Source>, path: PathBuf) -> Result<Result<()>> {
    if let Some(special_file) = source.special_file.clone() {
        let create_copy = move || {
            create_special_file(&special_file, &path)?;
            Ok(copy_attributes(&source, &path))
        };
        return spawn_blocking(create_copy).await?;
    }
    let (mut chunks, new_path) = (Chunks::open(&source).await?, path.clone());
    let create_file =
        move || File::options().write(true).create_new(true).mode(0o600).open(new_path);
    let mut file = spawn_blocking(create_file).await??;
    while let Some((offset, bytes)) = chunks.read_next().await? {
        file = spawn_blocking(move || file.write_all_at(&bytes, offset).map(|()| file)).await??;
    }
    let finish_copy = move || {
        if fs::metadata(&path)?.len() < source.size {
            file.set_len(source.size)?;
        }
        let result = copy_attributes(&source, &path);
        file.sync_all()?;
        Ok(result)
    };
    spawn_blocking(finish_copy).await?
}
