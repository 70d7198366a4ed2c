//! Mounts of a cluster. The source of a mount is the path of its cluster file.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;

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
    let table = std::fs::read("/proc/self/mounts").context("cannot read /proc/self/mounts")?;
    Ok(table.split(|&byte| byte == b'\n').filter_map(parse_mount_line).collect())
}

fn parse_mount_line(line: &[u8]) -> Option<MountEntry> {
    let mut fields = line.split(|&byte| byte == b' ');
    let (config_path, mount_point) = (fields.next()?, fields.next()?);
    (fields.next()? == b"fuse.varve").then(|| MountEntry {
        config_path: unescape_field(config_path),
        mount_point: unescape_field(mount_point),
    })
}

/// The kernel writes separators and backslashes as a backslash and three octal digits.
fn unescape_field(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, remainder) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |value, digit| value << 3 | digit & 7));
        bytes.extend_from_slice(remainder);
    }
    OsString::from_vec(bytes).into()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mount_lines_are_filtered_and_unescaped() {
        assert_eq!(parse_mount_line(b"/dev/vda / ext4 rw 0 0"), None);
        let expected_entry =
            MountEntry { config_path: "/a b/cluster.toml".into(), mount_point: "/m\\1".into() };
        let line = br"/a\040b/cluster.toml /m\1341 fuse.varve rw 0 0";
        assert_eq!(parse_mount_line(line), Some(expected_entry));
    }
}
