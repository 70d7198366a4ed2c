//! The attributes of one entry.

use pyo3::prelude::*;
use rustix::fs::FileType;
use varve_client::Error;
use varve_proto::{Errno, FileKind, Node, SNAPSHOT_DIRECTORY_NAME};

use crate::failure::Failure;
use crate::location::{Location, convert_inode};

/// Each field has the value that `os.stat` gives.
#[pyclass(frozen, get_all, module = "varve._native")]
pub(crate) struct FileStatus {
    st_mode: u32,
    st_ino: u64,
    st_dev: u64,
    st_nlink: u32,
    st_uid: u32,
    st_gid: u32,
    st_size: u64,
    st_atime_ns: i64,
    st_mtime_ns: i64,
    st_ctime_ns: i64,
}

fn get_file_type(node: Node) -> FileType {
    let Node::File(file) = node else { return FileType::Directory };
    match file.kind {
        FileKind::Regular => FileType::RegularFile,
        FileKind::Symlink => FileType::Symlink,
        FileKind::Fifo => FileType::Fifo,
        FileKind::Socket => FileType::Socket,
        FileKind::CharacterDevice => FileType::CharacterDevice,
        FileKind::BlockDevice => FileType::BlockDevice,
    }
}

/// Returns `None` unless `location` is a plain name in the live namespace.
pub(crate) async fn stat_location(location: &Location<'_>) -> Result<Option<FileStatus>, Failure> {
    let directory = match location.get_directory() {
        Err(failure) if failure.is_temporary() => return Err(failure),
        result => result.ok(),
    };
    let (Some(directory), Some(name)) = (directory, location.get_plain_name()) else {
        return Ok(None);
    };
    let is_snapshot_directory = name.as_bytes() == SNAPSHOT_DIRECTORY_NAME.as_bytes();
    let attributes = match directory.mount.client.stat_at(directory.handle, name).await {
        Err(Error::Errno(Errno::ENOENT)) if is_snapshot_directory => return Ok(None),
        result => result?,
    };
    Ok(Some(FileStatus {
        st_mode: get_file_type(attributes.node).as_raw_mode()
            | u32::from(attributes.permissions.mode),
        st_ino: convert_inode(attributes.node.get_inode()),
        st_dev: directory.mount.device,
        st_nlink: attributes.link_count,
        st_uid: attributes.permissions.uid,
        st_gid: attributes.permissions.gid,
        st_size: attributes.size,
        st_atime_ns: attributes.access_time.0,
        st_mtime_ns: attributes.modify_time.0,
        st_ctime_ns: attributes.change_time.0,
    }))
}
