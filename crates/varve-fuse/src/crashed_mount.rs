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

/// Returns the mount that `mount` is attached to, and where.
fn find_parent<'a>(
    mount: &MountTableEntry,
    table: &'a [MountTableEntry],
) -> Option<(&'a MountTableEntry, Location)> {
    let parent = table.iter().find(|it| it.id == mount.parent_id)?;
    let path = mount.mount_point.strip_prefix(&parent.mount_point).ok()?;
    Some((parent, (parent.device, parent.root.join(path))))
}

fn has_submounts(mount: &MountTableEntry, table: &[MountTableEntry]) -> bool {
    table.iter().any(|it| it.parent_id == mount.id)
}

/// Where the replacement is attached, which decides the mounts that it propagates to.
#[derive(Clone, Copy)]
pub(crate) enum Placement {
    Beneath,
    OnTop,
}

pub(crate) struct CrashedMount {
    entry: MountTableEntry,
    /// With the peer group of its parent. `None` if that mount propagates nothing.
    shared_location: Option<(u64, Location)>,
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
        let shared_location = find_parent(entry, &table)
            .and_then(|(parent, location)| Some((parent.peer_group?, location)));
        Ok(Self { entry: entry.clone(), shared_location })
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
    pub(crate) fn isolate_restricted_views(&self, placement: Placement) -> anyhow::Result<()> {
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
                self.isolate_views(&parse_mount_table(&bytes), placement)?;
            }
            anyhow::Ok(())
        };
        std::thread::scope(|scope| {
            scope.spawn(isolate_all_views).join().expect("it does not panic")
        })
        .context("cannot keep the new mount from the restricted copies of the crashed one")
    }

    /// Returns whether the unmount of this mount may propagate to `view`.
    fn is_unmounted_with(&self, view: &MountTableEntry, table: &[MountTableEntry]) -> bool {
        let Some((peer_group, location)) = &self.shared_location else { return false };
        find_parent(view, table).is_some_and(|(parent, view_location)| {
            // A master may itself be a slave of `peer_group`.
            let is_receiver =
                parent.peer_group == Some(*peer_group) || parent.master_group.is_some();
            is_receiver && view_location == *location
        })
    }

    /// `table` is that of this thread's namespace.
    fn isolate_views(&self, table: &[MountTableEntry], placement: Placement) -> anyhow::Result<()> {
        let entry = &self.entry;
        for view in select_visible_mounts(table) {
            let is_copy = view.device == entry.device;
            let is_exact = is_copy
                && (&view.root, &view.flags) == (&entry.root, &entry.flags)
                && !has_submounts(&view, table);
            // The walk to any other mount might wait for an unrelated file system.
            let is_affected = match placement {
                Placement::Beneath => self.is_unmounted_with(&view, table),
                Placement::OnTop => is_copy && view.root == entry.root,
            };
            if is_exact || !is_affected {
                continue;
            }
            let path = &view.mount_point;
            // It then neither receives a mount on its root, nor passes on the next one.
            match (rustix::mount::mount_change(path, MountPropagationFlags::PRIVATE), placement) {
                (Ok(()), Placement::Beneath) => {
                    cover_with_copy(path).with_context(|| format!("cannot cover {path:?}"))?;
                    tracing::warn!(
                        ?path,
                        "another mount namespace restricts the mount, and keeps its copy"
                    );
                }
                (Ok(()), Placement::OnTop) => {}
                // Any user can put a copy below a directory that root cannot search.
                (Err(error), _) => {
                    tracing::warn!(?path, %error, "cannot reach a copy of the mount")
                }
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
