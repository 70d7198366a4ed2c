//! Which cluster a local file belongs to.
//!
//! The mount table has only the path of a mount's cluster file, which may be absent or another
//! cluster's by now, as in a container. So the mount itself is asked.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{getxattr, lgetxattr};
use rustix::io::Errno;
use varve_client::SOCKET_XATTR_NAME;
use varve_client::proxy::CLUSTER_XATTR_NAME;
use varve_cluster::{MountTableEntry, read_mount_table};
use varve_net::ClusterConfig;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Membership {
    Own,
    Other,
    /// The mount is of version 0.3.0, and is detached or has an unreadable cluster file.
    Unknown,
    /// Also for a snapshot's file, and for a path that leads to nothing.
    Unrelated,
}

impl Membership {
    pub(crate) fn may_be_own(self) -> bool {
        matches!(self, Self::Own | Self::Unknown)
    }
}

/// Returns `None` if the cluster file is unreadable.
pub(crate) fn read_configured_id(config_path: &Path) -> Option<u64> {
    Some(ClusterConfig::load_file(config_path).ok()?.cluster_id.0)
}

/// Returns `None` if the file system of `path` lacks the attribute `name`.
fn read_attribute(path: &Path, name: &str) -> io::Result<Option<String>> {
    let mut buffer = [0; 128];
    match getxattr(path, name, &mut buffer) {
        Ok(length) => Ok(Some(String::from_utf8_lossy(&buffer[..length]).into())),
        Err(errno @ (Errno::NOTCONN | Errno::CONNABORTED)) => Err(errno.into()),
        Err(_) => Ok(None),
    }
}

/// Returns the ID that the mount of `path` reports, which one of version 0.3.0 does not.
pub(crate) fn read_mounted_id(path: &Path) -> io::Result<Option<u64>> {
    Ok(read_attribute(path, CLUSTER_XATTR_NAME)?.and_then(|text| text.parse().ok()))
}

/// Returns whether the cluster file that `mount` names is now that of another cluster.
pub(crate) fn has_foreign_config(mount: &MountTableEntry) -> bool {
    let configured_id = mount.config_path.as_deref().and_then(read_configured_id);
    configured_id
        .is_some_and(|id| matches!(read_mounted_id(&mount.mount_point), Ok(Some(own)) if own != id))
}

/// Compares the cluster of `path` with that of `config_path` and `cluster_id`. An overlay passes the
/// question to the layer that has the file.
pub(crate) fn classify_file(
    path: &Path,
    (config_path, cluster_id): (&Path, u64),
) -> anyhow::Result<Membership> {
    let is_own = if let Some(id) = read_mounted_id(path)? {
        Some(id == cluster_id)
    } else if read_attribute(path, SOCKET_XATTR_NAME)?.is_some() {
        let device = path.metadata()?.dev();
        let mount = read_mount_table()?.into_iter().find(|mount| mount.device == device);
        let mounted_path = mount.and_then(|mount| mount.config_path);
        mounted_path.and_then(|it| crate::default_cluster::is_same_cluster(config_path, &it))
    } else {
        return Ok(Membership::Unrelated);
    };
    Ok(match is_own {
        Some(true) => Membership::Own,
        Some(false) => Membership::Other,
        None => Membership::Unknown,
    })
}

pub(crate) fn is_in_overlay(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|status| status.f_type == libc::OVERLAYFS_SUPER_MAGIC)
}

/// Returns whether the tree at `path`, in an overlay, shows a file for which `is_selected` holds.
/// It asks only for the files of Varve mounts.
pub(crate) fn has_mounted_file(
    path: &Path,
    is_selected: impl Fn(&Path) -> anyhow::Result<bool>,
) -> anyhow::Result<bool> {
    let mut paths = vec![path.to_owned()];
    while let Some(path) = paths.pop() {
        if lgetxattr(&path, SOCKET_XATTR_NAME, &mut [0; 128]).is_ok() && is_selected(&path)? {
            return Ok(true);
        } else if path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
            // The copy reports what is unreadable.
            paths.extend(path.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()));
        }
    }
    Ok(false)
}
