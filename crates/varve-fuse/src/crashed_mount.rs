//! What the replacement of a crashed mount must not change: the restrictions that others have put on it.
//!
//! The new mount and the removal of the old one propagate to other mount namespaces. There they would
//! also replace a copy that is read-only, or a mount that hides it, such as those of a systemd service.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::mount::{MountAttrFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags};
use rustix::thread::{LinkNameSpaceType, UnshareFlags};
use varve_net::{MountTableEntry, parse_mount_table, read_mount_table, select_visible_mounts};

/// The device of a directory, and its path from the root of that file system. It is the same in all
/// namespaces.
type Location = (u64, PathBuf);

fn find_location(mount: &MountTableEntry, table: &[MountTableEntry]) -> Option<Location> {
    let parent = table.iter().find(|it| it.id == mount.parent_id)?;
    let path = mount.mount_point.strip_prefix(&parent.mount_point).ok()?;
    Some((parent.device, parent.root.join(path)))
}

fn has_submounts(mount: &MountTableEntry, table: &[MountTableEntry]) -> bool {
    table.iter().any(|it| it.parent_id == mount.id)
}

pub(crate) struct CrashedMount {
    entry: MountTableEntry,
    location: Option<Location>,
}

impl CrashedMount {
    /// Fails if the mount at `path` contains others. A replacement would drop them, and expose the
    /// directories below them.
    pub(crate) fn find_replaceable(path: &Path) -> anyhow::Result<Self> {
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
        let id = rustix::fs::statx(CWD, path, flags, StatxFlags::MNT_ID)?.stx_mnt_id;
        let table = read_mount_table()?;
        let entry = table.iter().find(|it| it.id == id).context("it has been unmounted")?;
        ensure!(
            !has_submounts(entry, &table),
            "the crashed mount {path:?} contains other mounts: run `umount --lazy` on it, and mount all again"
        );
        Ok(Self { entry: entry.clone(), location: find_location(entry, &table) })
    }

    /// Returns the flags that restrict it, which a remount may have added.
    pub(crate) fn get_restrictions(&self) -> MountAttrFlags {
        let has_flag = |name| self.entry.flags.split(',').any(|flag| flag == name);
        let mut attributes = MountAttrFlags::empty();
        attributes.set(MountAttrFlags::MOUNT_ATTR_RDONLY, self.entry.is_read_only);
        attributes.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, has_flag("noexec"));
        attributes.set(MountAttrFlags::MOUNT_ATTR_NOSYMFOLLOW, has_flag("nosymfollow"));
        attributes
    }

    /// Keeps the replacement from each path, in any process's namespace, that shows something else than
    /// an exact copy of this mount. A copy with other flags thus stays disconnected.
    pub(crate) fn isolate_restricted_views(&self) -> anyhow::Result<()> {
        let isolate_all_views = || {
            // The other namespaces may lack it.
            let proc_directory = File::open("/proc")?;
            let namespaces = open_mount_namespaces()?;
            // SAFETY: the thread keeps the process's descriptor table.
            unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FS) }?;
            for namespace in namespaces {
                let kind = Some(LinkNameSpaceType::Mount);
                match rustix::thread::move_into_link_name_space(namespace.as_fd(), kind) {
                    // It belongs to a user namespace above this process's, to which nothing propagates.
                    Err(rustix::io::Errno::PERM) => continue,
                    result => result?,
                }
                let (flags, mut bytes) = (OFlags::RDONLY | OFlags::CLOEXEC, Vec::new());
                let path = "thread-self/mountinfo";
                File::from(rustix::fs::openat(&proc_directory, path, flags, Mode::empty())?)
                    .read_to_end(&mut bytes)?;
                self.isolate_views(&parse_mount_table(&bytes))?;
            }
            anyhow::Ok(())
        };
        std::thread::scope(|scope| {
            scope.spawn(isolate_all_views).join().expect("it does not panic")
        })
        .context("cannot keep the new mount from the restricted copies of the crashed one")
    }

    /// `table` is that of this thread's namespace.
    fn isolate_views(&self, table: &[MountTableEntry]) -> anyhow::Result<()> {
        let Self { entry, location } = self;
        for view in select_visible_mounts(table) {
            let is_copy = view.device == entry.device;
            let is_replaced = location.is_some() && find_location(&view, table) == *location;
            let is_exact = is_copy
                && (&view.root, &view.flags) == (&entry.root, &entry.flags)
                && !has_submounts(&view, table);
            if is_exact || !(is_copy || is_replaced) {
                continue;
            }
            let path = &view.mount_point;
            // It then neither receives a mount on its root, nor passes on the next one.
            match rustix::mount::mount_change(path, MountPropagationFlags::PRIVATE) {
                Ok(()) if is_replaced => {
                    cover_with_copy(path).with_context(|| format!("cannot cover {path:?}"))?;
                    tracing::warn!(
                        ?path,
                        "another mount namespace restricts the mount, and keeps its copy"
                    );
                }
                Ok(()) => {}
                // Any user can put a copy below a directory that root cannot search.
                Err(error) => tracing::warn!(?path, %error, "cannot reach a copy of the mount"),
            }
        }
        Ok(())
    }
}

/// An unmount that propagates to `path` then removes only the lower of the two.
fn cover_with_copy(path: &Path) -> rustix::io::Result<()> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_RECURSIVE;
    let copy = rustix::mount::open_tree(CWD, path, flags)?;
    rustix::mount::move_mount(copy, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)
}

/// Opens each mount namespace that a process is in.
fn open_mount_namespaces() -> io::Result<Vec<File>> {
    let (mut namespaces, mut inodes) = (Vec::new(), HashSet::new());
    for entry in std::fs::read_dir("/proc")? {
        // Not every entry is a process, and a process may have ended.
        if let Ok(namespace) = File::open(entry?.path().join("ns/mnt"))
            && inodes.insert(namespace.metadata()?.ino())
        {
            namespaces.push(namespace);
        }
    }
    Ok(namespaces)
}
