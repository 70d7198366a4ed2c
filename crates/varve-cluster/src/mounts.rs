//! Mounts of a cluster. The source of a mount is the path of its cluster file.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use varve_net::{MountTableEntry, read_mount_table};

use crate::LocalCluster;
use crate::local_cluster::run_command;

/// One Varve mount in the caller's mount namespace.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MountEntry {
    pub config_path: PathBuf,
    pub mount_point: PathBuf,
}

/// Returns the mounts of all clusters.
pub fn list_mounts() -> anyhow::Result<Vec<MountEntry>> {
    let convert_entry = |entry: MountTableEntry| {
        Some(MountEntry {
            config_path: entry.config_path.or(entry.snapshot_config_path)?,
            mount_point: entry.mount_point,
        })
    };
    Ok(read_mount_table()?.into_iter().filter_map(convert_entry).collect())
}

impl LocalCluster {
    /// Mounts the cluster on `mount_point`, unless it is mounted there. Creates the directory.
    pub fn mount_cluster(&self, mount_point: &Path) -> anyhow::Result<()> {
        if let Err(error) = std::fs::metadata(mount_point) {
            match error.kind() {
                // The mount of a daemon that was killed.
                std::io::ErrorKind::NotConnected => self.unmount_stale(mount_point)?,
                _ => std::fs::create_dir_all(mount_point)
                    .with_context(|| format!("cannot create {}", mount_point.display()))?,
            }
        }
        let mount_point = mount_point.canonicalize()?;
        if self.list_mount_points()?.contains(&mount_point) {
            return Ok(());
        }
        run_command(self.create_command().arg("mount").arg(&mount_point))
    }

    fn unmount_stale(&self, mount_point: &Path) -> anyhow::Result<()> {
        let mount_point = mount_point.canonicalize()?;
        if self.list_mount_points()?.contains(&mount_point) {
            unmount_path(&mount_point)?;
        }
        Ok(())
    }

    pub fn list_mount_points(&self) -> anyhow::Result<Vec<PathBuf>> {
        let is_own_mount = |mount: &MountEntry| {
            mount.config_path.canonicalize().is_ok_and(|path| path == self.get_config_path())
        };
        Ok(list_mounts()?.into_iter().filter(is_own_mount).map(|mount| mount.mount_point).collect())
    }

    pub fn unmount_all(&self) -> anyhow::Result<()> {
        self.list_mount_points()?.iter().rev().try_for_each(|path| unmount_path(path))
    }
}

/// Detaches the mount even if it is in use. The daemon exits when its last file is closed.
fn unmount_path(mount_point: &Path) -> anyhow::Result<()> {
    let is_root = rustix::process::geteuid().is_root();
    let (program, options) = if is_root { ("umount", "-lc") } else { ("fusermount3", "-uz") };
    run_command(Command::new(program).arg(options).arg(mount_point))
        .with_context(|| format!("cannot unmount {}", mount_point.display()))
}
