//! The kernel's table of mounts.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

const TABLE_PATH: &str = "/proc/self/mountinfo";

/// One mount of any file system.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MountTableEntry {
    pub id: u64,
    pub parent_id: u64,
    /// The `st_dev` of its files.
    pub device: u64,
    /// `None` unless the file system is Varve.
    pub config_path: Option<PathBuf>,
    /// The same for the mount of a snapshot, whose paths are not those of the live namespace.
    pub snapshot_config_path: Option<PathBuf>,
    /// The mounted directory of the file system. It is `/` except in a bind mount.
    pub root: PathBuf,
    pub mount_point: PathBuf,
    /// The flags of this mount, such as `ro,nodev`. They omit those of its file system.
    pub flags: String,
    /// The mounts with which it exchanges mounts and unmounts.
    pub peer_group: Option<u64>,
    /// Those from which it only receives them.
    pub master_group: Option<u64>,
    pub is_read_only: bool,
    /// A lookup below it may mount another file system.
    pub is_automount: bool,
}

/// Returns the caller's mounts, also those that others cover.
pub fn read_mount_table() -> io::Result<Vec<MountTableEntry>> {
    let add_path =
        |error: io::Error| io::Error::other(format!("cannot read {TABLE_PATH}: {error}"));
    Ok(parse_mount_table(&std::fs::read(TABLE_PATH).map_err(add_path)?))
}

/// Parses the contents of a `mountinfo` file.
pub fn parse_mount_table(table: &[u8]) -> Vec<MountTableEntry> {
    table.split(|&byte| byte == b'\n').filter_map(parse_mount_line).collect()
}

/// Returns the caller's mounts that a path can reach.
pub fn read_visible_mounts() -> io::Result<Vec<MountTableEntry>> {
    Ok(select_visible_mounts(&read_mount_table()?))
}

/// Returns those of `mounts` that a path can reach.
pub fn select_visible_mounts(mounts: &[MountTableEntry]) -> Vec<MountTableEntry> {
    let by_id: HashMap<_, _> = mounts.iter().map(|mount| (mount.id, mount)).collect();
    let child_ids: HashMap<_, _> = (mounts.iter().filter(|mount| mount.id != mount.parent_id))
        .map(|mount| ((mount.parent_id, mount.mount_point.as_path()), mount.id))
        .collect();
    // Every path starts in the root's mount, even if another has been mounted on `/` since.
    let find_child_id = |id, path: &Path| path.parent().and(child_ids.get(&(id, path)).copied());
    let is_behind_sibling = |mount: &MountTableEntry| {
        let mut paths = mount.mount_point.ancestors();
        paths.any(|path| find_child_id(mount.parent_id, path).is_some_and(|id| id != mount.id))
    };
    let is_visible = |mount: &&MountTableEntry| {
        let ancestors = std::iter::successors(Some(*mount), |mount| {
            by_id.get(&mount.parent_id).copied().filter(|parent| parent.id != mount.id)
        });
        find_child_id(mount.id, mount.mount_point.as_path()).is_none()
            && !ancestors.take(mounts.len()).any(is_behind_sibling)
    };
    mounts.iter().filter(is_visible).cloned().collect()
}

/// The `procfs` crate rejects the whole table if any path in it is not UTF-8.
fn parse_mount_line(line: &[u8]) -> Option<MountTableEntry> {
    let mut fields = line.split(|&byte| byte == b' ');
    let mut read_text = || str::from_utf8(fields.next()?).ok();
    let (id, parent_id) = (read_text()?.parse().ok()?, read_text()?.parse().ok()?);
    let (major, minor) = read_text()?.split_once(':')?;
    let device = rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?);
    let root = unescape_field(fields.next()?);
    let mount_point = unescape_field(fields.next()?);
    let mount_options = fields.next()?;
    let tags = Vec::from_iter(fields.by_ref().take_while(|field| field != b"-"));
    let find_group = |prefix: &[u8]| {
        str::from_utf8(tags.iter().find_map(|tag| tag.strip_prefix(prefix))?).ok()?.parse().ok()
    };
    let file_system_type = fields.next()?;
    let (is_varve, is_automount) = (
        matches!(file_system_type, b"fuse.varve" | b"fuseblk.varve"),
        file_system_type == b"autofs",
    );
    let source = fields.next();
    let [config_path, snapshot_config_path] =
        [is_varve, file_system_type == b"fuse.varve-snapshot"]
            .map(|has_type| source.filter(|_| has_type).map(unescape_field));
    let is_read_only = [mount_options, fields.next()?].iter().any(|it| it.starts_with(b"ro"));
    Some(MountTableEntry {
        id,
        parent_id,
        device,
        config_path,
        snapshot_config_path,
        root,
        mount_point,
        flags: str::from_utf8(mount_options).ok()?.into(),
        peer_group: find_group(b"shared:"),
        master_group: find_group(b"master:"),
        is_read_only,
        is_automount,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn covered_mounts_are_not_visible() {
        let mounts = [
            (1, 0, "/"),
            (2, 1, "/a/b"),
            (3, 2, "/a/b/c"),
            (4, 1, "/a"),
            (5, 1, "/d"),
            (6, 5, "/d/e"),
            (7, 5, "/d"),
            (8, 7, "/d/f"),
        ]
        .map(|(id, parent_id, path)| format!("{id} {parent_id} 0:1 / {path} rw - tmpfs none rw"))
        .map(|line| parse_mount_line(line.as_bytes()).unwrap());
        let ids: Vec<_> = select_visible_mounts(&mounts).iter().map(|mount| mount.id).collect();
        assert_eq!(ids, [1, 4, 7, 8]);
    }

    #[test]
    fn mount_lines_are_filtered_and_unescaped() {
        let entry = parse_mount_line(b"20 1 8:0 / / rw - ext4 /dev/vda rw").unwrap();
        assert_eq!(entry.config_path, None);
        let expected_entry = MountTableEntry {
            id: 31,
            parent_id: 20,
            device: 40,
            config_path: Some("/a b/cluster.toml".into()),
            snapshot_config_path: None,
            root: "/project".into(),
            mount_point: "/m\\1".into(),
            flags: "ro,nodev".into(),
            peer_group: Some(7),
            master_group: None,
            is_read_only: true,
            is_automount: false,
        };
        let line =
            br"31 20 0:40 /project /m\1341 ro,nodev shared:7 - fuse.varve /a\040b/cluster.toml rw";
        assert_eq!(parse_mount_line(line), Some(expected_entry));
    }
}
