//! Follows a path through the mounts of this machine and the directories of the cluster.

use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{bail, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use varve_client::{Client, Error, Symlinks};
use varve_proto::limits::MAX_SYMLINK_DEPTH;
use varve_proto::{
    DirectoryHandle, Errno, FileKind, MODE_STICKY, Name, Node, PathEntry, Permissions,
};

use super::Mount;
use crate::text::VarvePath;

/// Sticky, and writable by all.
const SHARED_DIRECTORY_BITS: u16 = MODE_STICKY | 0o002;

/// The setting `fs.protected_symlinks`.
pub(super) static ARE_SYMLINKS_PROTECTED: LazyLock<bool> = LazyLock::new(|| {
    std::fs::read("/proc/sys/fs/protected_symlinks").is_ok_and(|value| value.starts_with(b"1"))
});

/// One component of the local path that a walk has reached.
#[derive(Default)]
pub(super) struct Level {
    /// `None` outside the cluster.
    pub cluster_path: Option<VarvePath>,
    /// `None` if it is not known to be a directory of the cluster or the root of a mount.
    node: Option<Node>,
    pub is_read_only: bool,
    /// `None` outside the cluster.
    mount_id: Option<u64>,
}

pub(super) struct Walk<'a> {
    mounts: &'a [Mount],
    client: &'a Client,
    /// Without symbolic links.
    pub local_path: PathBuf,
    /// For `/` and each component of `local_path`.
    pub levels: Vec<Level>,
    pub has_entered_varve: bool,
    pub has_followed_absolute_link: bool,
    symlink_count: usize,
}

/// Appends the components of `path` to `stack`, so that the first is on top.
fn push_components(path: &[u8], stack: &mut Vec<Vec<u8>>) {
    let names = path.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty());
    stack.extend(names.map(Vec::from));
}

impl<'a> Walk<'a> {
    pub(super) fn from_local_root(client: &'a Client, mounts: &'a [Mount]) -> Self {
        Self {
            mounts,
            client,
            local_path: "/".into(),
            levels: vec![Level::default()],
            has_entered_varve: false,
            has_followed_absolute_link: false,
            symlink_count: 0,
        }
    }

    pub(super) fn from_cluster_root(client: &'a Client) -> Self {
        let (cluster_path, node) =
            (Some(VarvePath(b"/".into())), Some(Node::Directory(client.get_root())));
        Self {
            levels: vec![Level { cluster_path, node, ..Level::default() }],
            ..Self::from_local_root(client, &[])
        }
    }

    fn get_level(&self) -> &Level {
        self.levels.last().expect("the root's level is never removed")
    }

    pub(super) async fn follow_path(
        &mut self,
        path: &[u8],
        symlinks: Symlinks,
    ) -> anyhow::Result<()> {
        let mut names = Vec::new();
        push_components(path, &mut names);
        while let Some(name) = names.pop() {
            if name == b".." {
                self.check_directory().await?;
                self.leave_level();
            } else if name != b"." {
                let is_followed = !names.is_empty() || symlinks == Symlinks::Follow;
                let Some(target) = self.enter_level(&name, is_followed).await? else { continue };
                if names.is_empty() && *ARE_SYMLINKS_PROTECTED {
                    self.check_protected_link(&name).await?;
                }
                self.has_followed_absolute_link |= target.starts_with(b"/");
                self.symlink_count += 1;
                ensure!(self.symlink_count <= MAX_SYMLINK_DEPTH, Error::from(Errno::ELOOP));
                self.leave_level();
                while target.starts_with(b"/") && self.levels.len() > 1 {
                    self.leave_level();
                }
                push_components(&target, &mut names);
            }
        }
        Ok(())
    }

    /// Checks the link `name`, which is the current level.
    async fn check_protected_link(&self, name: &[u8]) -> anyhow::Result<()> {
        if let Some(parent @ Node::Directory(directory)) = self.levels[self.levels.len() - 2].node {
            let link =
                self.client.stat_at(directory, Name::new(name).map_err(Error::from)?).await?;
            return Ok(check_link_owner(
                self.client.get_permissions_of(parent).await?,
                link.permissions.uid,
            )?);
        }
        let parent = self.local_path.parent().unwrap_or(&self.local_path).metadata()?;
        let parent =
            Permissions { mode: parent.mode() as u16, uid: parent.uid(), gid: parent.gid() };
        Ok(check_link_owner(parent, self.local_path.symlink_metadata()?.uid())?)
    }

    fn leave_level(&mut self) {
        if self.local_path.pop() {
            self.levels.pop();
        }
    }

    /// Returns the target if `name` is a symbolic link and `is_followed`. A name that cannot be
    /// looked up stays in the path, so that the command creates it or reports the errno.
    async fn enter_level(
        &mut self,
        name: &[u8],
        is_followed: bool,
    ) -> anyhow::Result<Option<Vec<u8>>> {
        self.local_path.push(OsStr::from_bytes(name));
        if let Some(mount) = self.mounts.iter().rfind(|mount| mount.mount_point == self.local_path)
        {
            self.enter_mount(mount).await?;
            return Ok(None);
        }
        let parent = self.get_level().node.filter(|_| is_followed);
        let cluster_path = self.get_level().cluster_path.as_ref().map(|path| path.join_name(name));
        let mut level = Level { cluster_path, node: None, ..*self.get_level() };
        let mut target = None;
        if let Some(Node::Directory(parent)) = parent {
            match self.client.lookup_at(parent, Name::new(name).map_err(Error::from)?).await {
                Ok(node @ Node::Directory(_)) => level.node = Some(node),
                Ok(Node::File(link)) if link.kind == FileKind::Symlink => {
                    target = match self.client.readlink_of(link).await {
                        // It was replaced after the lookup, which is therefore repeated.
                        Err(Error::Errno(Errno::ENOENT)) => Some(name.into()),
                        result => Some(result?),
                    };
                }
                Ok(Node::File(_)) | Err(Error::Errno(_)) => {}
                Err(error) => bail!(error),
            }
        } else if is_followed && level.cluster_path.is_none() {
            target = self.local_path.read_link().ok().map(|path| path.into_os_string().into_vec());
        }
        self.levels.push(level);
        Ok(target)
    }

    async fn enter_mount(&mut self, mount: &Mount) -> anyhow::Result<()> {
        self.has_entered_varve |= mount.is_varve;
        let Some(root) = &mount.cluster_root else {
            self.levels.push(Level::default());
            return Ok(());
        };
        let path = VarvePath(root.as_os_str().as_bytes().into());
        let node = Some(self.client.resolve_path(&path, Symlinks::NoFollow).await?);
        self.levels.push(Level {
            cluster_path: Some(path),
            node,
            is_read_only: mount.is_read_only,
            mount_id: Some(mount.id),
        });
        self.check_same_directory(&mount.mount_point)
    }

    /// Fails as the kernel would at a `..` that follows a file or a missing name.
    async fn check_directory(&self) -> Result<(), Error> {
        if let Level { cluster_path: Some(path), node: None | Some(Node::File(_)), .. } =
            self.get_level()
        {
            self.client.resolve_directory(path).await?;
        }
        Ok(())
    }

    /// The kernel keeps the old path of a working directory or a bind mount that another node has
    /// moved or a mount has covered, and that path may now name another directory.
    pub(super) fn check_same_directory(&self, local_path: &Path) -> anyhow::Result<()> {
        let Level { node, mount_id: Some(mount_id), .. } = *self.get_level() else { return Ok(()) };
        let status =
            statx(CWD, local_path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::MNT_ID)?;
        let is_same = |node: Node| {
            node == Node::Directory(self.client.get_root()) || node.get_inode().0 == status.stx_ino
        };
        ensure!(
            status.stx_mnt_id == mount_id && node.is_some_and(is_same),
            "the directory {:?} has been moved, or cannot be reached by that path",
            self.local_path
        );
        Ok(())
    }
}

/// Returns the entries from the cluster's root to `directory`, without the links and `..` of its
/// `path`. Gives `ENOENT` if `path` no longer leads to it.
pub(crate) async fn list_entries_from_root(
    client: &Client,
    path: &VarvePath,
    directory: DirectoryHandle,
) -> anyhow::Result<Vec<PathEntry>> {
    let mut walk = Walk::from_cluster_root(client);
    walk.follow_path(&path.join_name(b".").0, Symlinks::Follow).await?;
    ensure!(walk.get_level().node == Some(Node::Directory(directory)), Error::from(Errno::ENOENT));
    let mut entries = Vec::new();
    for (level, name) in walk.levels.iter().zip(walk.local_path.iter().skip(1)) {
        let Some(Node::Directory(parent)) = level.node else {
            unreachable!("the ancestors of a level with a node are directories")
        };
        entries.push((parent, Name::new(name.as_bytes()).map_err(Error::from)?));
    }
    Ok(entries)
}

/// With `fs.protected_symlinks`, nobody follows a link that a third user has put into a shared directory.
fn check_link_owner(parent: Permissions, link_uid: u32) -> Result<(), Error> {
    let is_trusted = [parent.uid, rustix::process::geteuid().as_raw()].contains(&link_uid);
    let is_shared = parent.mode & SHARED_DIRECTORY_BITS == SHARED_DIRECTORY_BITS;
    if is_shared && !is_trusted { Err(Errno::EACCES.into()) } else { Ok(()) }
}
