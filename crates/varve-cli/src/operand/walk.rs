//! Follows a path through the mounts of this machine and the directories of the cluster.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use rustix::fs::{CWD, Mode, OFlags, fstat, open, readlinkat};
use varve_client::proxy::read_file_identity;
use varve_client::{Client, Error, Symlinks};
use varve_proto::limits::MAX_SYMLINK_DEPTH;
use varve_proto::{
    DirectoryHandle, Errno, FileHandle, FileKind, Name, Node, PathEntry, Permissions,
};

use super::Mount;
use crate::text::VarvePath;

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
                let Some(target) = self.enter_level(&name, is_followed, names.is_empty()).await?
                else {
                    continue;
                };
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

    /// Returns the target of `link`, which is the entry `name` of `parent`.
    async fn read_cluster_link(
        &self,
        (parent, name): (DirectoryHandle, &[u8]),
        link: FileHandle,
        is_trailing: bool,
    ) -> Result<Vec<u8>, Error> {
        let read_target = async {
            if is_trailing {
                self.client.check_trailing_link(parent, link).await?;
            }
            self.client.readlink_of(link).await
        };
        match read_target.await {
            // It was replaced after the lookup, which is therefore repeated.
            Err(Error::Errno(Errno::ENOENT)) => Ok(name.into()),
            result => result,
        }
    }

    /// Returns the target of `local_path`, if that is a symbolic link. One descriptor gives its
    /// owner and its target, because another user may replace the name.
    fn read_local_link(&self, is_trailing: bool) -> anyhow::Result<Option<Vec<u8>>> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let Ok(link) = open(&self.local_path, flags, Mode::empty()) else { return Ok(None) };
        let Ok(target) = readlinkat(&link, "", Vec::new()) else { return Ok(None) };
        if is_trailing {
            let parent = self.local_path.parent().unwrap_or(&self.local_path).metadata()?;
            let parent =
                Permissions { mode: parent.mode() as u16, uid: parent.uid(), gid: parent.gid() };
            self.client.check_link_owner(parent, fstat(&link)?.st_uid).map_err(Error::from)?;
        }
        Ok(Some(target.into_bytes()))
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
        is_trailing: bool,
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
                    target = Some(self.read_cluster_link((parent, name), link, is_trailing).await?);
                }
                Ok(Node::File(_)) | Err(Error::Errno(_)) => {}
                Err(error) => bail!(error),
            }
        } else if is_followed && level.cluster_path.is_none() {
            target = self.read_local_link(is_trailing)?;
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
        let status = read_file_identity(CWD, local_path)?;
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
