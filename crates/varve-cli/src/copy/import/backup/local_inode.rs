//! Creates the local copy of an inode of a snapshot, and compares it with that inode.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use rustix::fs::{
    AtFlags, CWD, FileType, Mode, Timespec, Timestamps, XattrFlags, chmod, lremovexattr, lsetxattr,
    mknodat, symlink, utimensat,
};
use varve_proto::{NewFile, Permissions, Timestamp, is_acl_xattr};

use super::transfer::spawn_blocking;
use crate::client::find_client_error;
use crate::copy::import::contents::{Chunks, has_equal_bytes};
use crate::copy::import::field_table::FieldTable;
use crate::copy::import::source::Source;
use crate::text::format_time;

/// The prefixes of the attributes that a security module of the target may give to each inode.
const LABEL_PREFIXES: [&[u8]; 4] =
    [b"security.selinux", b"security.SMACK64", b"security.ima", b"security.evm"];

/// An error names an attribute that a copy lacks.
pub(super) type AttributeResult = Result<()>;

fn is_label(name: &[u8]) -> bool {
    LABEL_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

fn convert_time(time: Timestamp) -> Timespec {
    Timespec { tv_sec: time.0.div_euclid(1_000_000_000), tv_nsec: time.0.rem_euclid(1_000_000_000) }
}

fn set_times(source: &Source, path: &Path) -> io::Result<()> {
    let times = Timestamps {
        last_access: convert_time(source.access_time),
        last_modification: convert_time(source.modify_time),
    };
    Ok(utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}

/// Fails with the first attribute in which `copy` differs from `source`.
fn compare_attributes(source: &Source, copy: &Source) -> AttributeResult {
    let (expected, actual) = (source.permissions, copy.permissions);
    let format_permissions =
        |Permissions { mode, uid, gid }| format!("owner {uid}:{gid} and mode {mode:o}");
    if (expected.uid, expected.gid) != (actual.uid, actual.gid)
        || expected.mode != actual.mode && !source.is_symlink()
    {
        let [expected, actual] = [expected, actual].map(format_permissions);
        bail!("the target has stored {expected} as {actual}");
    } else if source.modify_time != copy.modify_time {
        let [expected, actual] = [source, copy].map(|it| {
            format!(
                "{} and {} ns",
                format_time(it.modify_time),
                convert_time(it.modify_time).tv_nsec
            )
        });
        bail!("the target has stored the modification time {expected} as {actual}");
    }
    if let Some((name, _)) = source.xattrs.iter().find(|xattr| !copy.xattrs.contains(xattr)) {
        bail!("the target has not stored the attribute {}", name.escape_ascii());
    }
    match copy.xattrs.iter().find(|it| !source.xattrs.contains(it) && !is_label(&it.0)) {
        Some((name, _)) => bail!("the target keeps the attribute {}", name.escape_ascii()),
        None => Ok(()),
    }
}

/// Sets all of them that it can, and then returns the first error.
fn set_permissions_and_xattrs(source: &Source, path: &Path) -> AttributeResult {
    // This clears set-ID bits and capabilities, so it comes first.
    lchown(path, Some(source.permissions.uid), Some(source.permissions.gid))
        .context("cannot set the owner")?;
    // A new copy may have inherited an access control list.
    for (name, _) in &Source::read_local_blocking(path.into(), None)?.xattrs {
        let is_kept = |(source_name, _): &(Vec<u8>, _)| source_name == name && is_label(name);
        if source.is_directory && !source.xattrs.iter().any(is_kept) || !is_label(name) {
            // The comparison reports an attribute that stays.
            _ = lremovexattr(path, &name[..]);
        }
    }
    if !source.is_symlink() {
        chmod(path, Mode::from_raw_mode(source.get_permissions_without_acl().mode.into()))
            .context("cannot set the mode")?;
    }
    // The target may have space for only some.
    let mut xattrs = Vec::from_iter(&source.xattrs);
    xattrs.sort_by_key(|(name, value)| (!is_acl_xattr(name), value.len(), name));
    let results = Vec::from_iter(xattrs.into_iter().map(|(name, value)| {
        lsetxattr(path, &name[..], value, XattrFlags::empty()).with_context(|| {
            format!(
                "the target refuses the attribute {} of {} bytes",
                name.escape_ascii(),
                value.len()
            )
        })
    }));
    results.into_iter().collect()
}

fn write_fields(source: &Source, path: &Path, table: &FieldTable) -> AttributeResult {
    source.fields.unwrap_or_default().write_local(source.nested_fields.as_deref(), path, table)
}

/// Gives `path` the attributes of `source`, and reads them back, because a file system may round a time
/// or ignore an owner without an error. It blocks.
pub(super) fn copy_attributes(source: &Source, path: &Path, table: &FieldTable) -> AttributeResult {
    let result = set_permissions_and_xattrs(source, path).and(write_fields(source, path, table));
    set_times(source, path).context("cannot set the times")?;
    result?;
    compare_attributes(source, &*Source::read_local_blocking(path.into(), None)?)?;
    if source.is_symlink() {
        // Reading it has changed its access time.
        set_times(source, path)?;
    }
    Ok(())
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

/// Creates `path` with the type of `source`. Returns a regular file, which is empty.
fn create_inode(source: &Source, path: &Path) -> io::Result<Option<File>> {
    match &source.special_file {
        Some(special_file) => Ok(create_special_file(special_file, path).map(|()| None)?),
        None => File::options().write(true).create_new(true).mode(0o600).open(path).map(Some),
    }
}

/// Creates `path` as a durable copy of `source`.
pub(super) async fn create_copy(
    source: Arc<Source>,
    path: PathBuf,
    table: Arc<FieldTable>,
) -> Result<AttributeResult> {
    let (new_source, new_path) = (source.clone(), path.clone());
    let Some(mut file) = spawn_blocking(move || create_inode(&new_source, &new_path)).await??
    else {
        return Ok(spawn_blocking(move || copy_attributes(&source, &path, &table)).await?);
    };
    let mut chunks = Chunks::open(&source).await?;
    while let Some((offset, bytes)) = chunks.read_next().await? {
        file = spawn_blocking(move || file.write_all_at(&bytes, offset).map(|()| file)).await??;
    }
    let finish_copy = move || {
        if fs::metadata(&path)?.len() < source.size {
            file.set_len(source.size)?;
        }
        let result = copy_attributes(&source, &path, &table);
        file.sync_all()?;
        Ok(result)
    };
    spawn_blocking(finish_copy).await?
}

/// Returns what [`create_copy`] would, if the file `path` is what that would create apart from its
/// fields, which it updates. It may create and remove `trial_path`.
pub(super) async fn verify_copy(
    source: &Arc<Source>,
    path: PathBuf,
    trial_path: PathBuf,
    table: Arc<FieldTable>,
) -> Result<Option<AttributeResult>> {
    let copy_path = path.clone();
    let Ok(copy) = spawn_blocking(|| Source::read_local_blocking(copy_path, None)).await? else {
        return Ok(None);
    };
    if copy.special_file != source.special_file
        || copy.special_file.is_none() && copy.size != source.size
    {
        return Ok(None);
    }
    let mut result = compare_attributes(source, &copy);
    if result.is_err() {
        // The target may be unable to store an attribute.
        let (source, copy, table) = (source.clone(), copy.clone(), table.clone());
        let try_attributes = move || {
            create_inode(&source, &trial_path)?;
            let result = copy_attributes(&source, &trial_path, &table);
            let trial = Source::read_local_blocking(trial_path.clone(), None);
            table.remove_file(&trial_path)?;
            anyhow::Ok(compare_attributes(&*trial?, &copy).is_ok().then_some(result))
        };
        let Some(trial_result) = spawn_blocking(try_attributes).await?? else { return Ok(None) };
        result = trial_result;
    }
    if source.special_file.is_none() {
        let compare_bytes =
            async { has_equal_bytes(&mut Chunks::open(&copy).await?, source).await };
        match compare_bytes.await {
            Ok(true) => {}
            Err(error) if find_client_error(&error).is_some() => return Err(error),
            // An error of the target means that the copy is damaged.
            _ => return Ok(None),
        }
    }
    // The comparison has changed the access time.
    let source = source.clone();
    let finish_copy =
        move || set_times(&source, &path).map(|()| write_fields(&source, &path, &table));
    Ok(Some(result.and(spawn_blocking(finish_copy).await??)))
}
