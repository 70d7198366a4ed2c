//! Paths on the command line, and the paths in the cluster that they name.
//!
//! A relative path, and one that leads into a mount of the cluster, means what it means to the
//! shell. Any other absolute path, and one with the prefix `varve:`, starts at the cluster's root.

use std::ffi::{OsStr, OsString};
use std::fmt;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::Serialize;
use varve_client::{Client, Error, Symlinks};
use varve_cluster::{MountTableEntry, read_mount_table};
use varve_net::ClusterConfig;
use varve_proto::limits::MAX_SYMLINK_DEPTH;
use varve_proto::{DirectoryHandle, Errno, FileKind, Name, Node};

use crate::text::VarvePath;

pub(crate) const CLUSTER_PREFIX: &[u8] = b"varve:";

/// A path as the user wrote it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct Operand(pub VarvePath);

impl Operand {
    /// Returns the last component.
    pub(crate) fn get_name(&self) -> &[u8] {
        match self.0.split_last() {
            (None, name) if !self.0.0.starts_with(b"/") => {
                name.strip_prefix(CLUSTER_PREFIX).unwrap_or(name)
            }
            (_, name) => name,
        }
    }
}

impl From<OsString> for Operand {
    fn from(text: OsString) -> Self {
        Self(VarvePath(text.into_vec()))
    }
}

impl fmt::Display for Operand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Without operands, adds `.` if the working directory is in a mount, and otherwise `/`.
pub(crate) fn apply_default_operand(operands: &mut Vec<Operand>) -> anyhow::Result<()> {
    if operands.is_empty() {
        let directory = std::env::current_dir().unwrap_or_default();
        let mounts = varve_cluster::list_mounts()?;
        let is_mounted = mounts.iter().any(|mount| directory.starts_with(&mount.mount_point));
        operands.push(OsString::from(if is_mounted { "." } else { "/" }).into());
    }
    Ok(())
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not in a mount of this cluster; a path from the cluster's root starts with '/'")]
pub(crate) struct OutsideCluster(pub PathBuf);

#[derive(Clone)]
struct Mount {
    mount_point: PathBuf,
    /// Whether the file system is any Varve cluster.
    is_varve: bool,
    /// The mounted directory, if the file system is this cluster.
    cluster_root: Option<PathBuf>,
    is_read_only: bool,
}

/// What a command does with its operands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Change,
}

/// Resolves operands against the mounts of this machine. It sends the lookups below a mount point
/// itself, so their errors and timeouts are those of the command.
pub(crate) struct OperandResolver {
    mounts: Vec<Mount>,
    access: Access,
}

/// One component of the local path that a walk has reached.
#[derive(Default)]
struct Level {
    /// `None` outside the cluster.
    cluster_path: Option<VarvePath>,
    /// `None` if it is not known to be a directory of the cluster.
    directory: Option<DirectoryHandle>,
    is_read_only: bool,
}

struct Walk<'a> {
    mounts: &'a [Mount],
    client: &'a Client,
    /// Without symbolic links.
    local_path: PathBuf,
    /// For `/` and each component of `local_path`.
    levels: Vec<Level>,
    has_entered_varve: bool,
    symlink_count: usize,
}

impl OperandResolver {
    pub(crate) fn new(config_path: &Path, access: Access) -> anyhow::Result<Self> {
        // A container may have a mount without its cluster file.
        let read_cluster_id = |path: &Path| Some(ClusterConfig::load_file(path).ok()?.cluster_id);
        let cluster_id = read_cluster_id(config_path);
        let convert_entry = |entry: MountTableEntry| {
            let is_varve = entry.config_path.is_some();
            let is_same_cluster = entry.config_path.is_some_and(|path| {
                path == config_path || cluster_id.is_some() && read_cluster_id(&path) == cluster_id
            });
            Mount {
                mount_point: entry.mount_point,
                is_varve,
                cluster_root: is_same_cluster.then_some(entry.root),
                is_read_only: entry.is_read_only,
            }
        };
        Ok(Self { mounts: read_mount_table()?.into_iter().map(convert_entry).collect(), access })
    }

    /// Returns a resolver for the paths that a changing command only inspects.
    pub(crate) fn with_read_access(&self) -> Self {
        Self { mounts: self.mounts.clone(), access: Access::Read }
    }

    /// Returns the path of the inode that `operand` names. A trailing slash follows a link.
    pub(crate) async fn resolve_path(
        &self,
        client: &Client,
        operand: &Operand,
        symlinks: Symlinks,
    ) -> anyhow::Result<VarvePath> {
        let symlinks = if operand.0.0.ends_with(b"/") { Symlinks::Follow } else { symlinks };
        Ok(self.resolve_operand(client, operand, symlinks).await?.0)
    }

    /// Returns the path of the entry that `operand` names, which is to be made, moved or removed.
    pub(crate) async fn resolve_entry(
        &self,
        client: &Client,
        operand: &Operand,
    ) -> anyhow::Result<VarvePath> {
        Ok(self.resolve_operand(client, operand, Symlinks::NoFollow).await?.0)
    }

    /// Returns the entries of `operand` and of each parent that it names, below any mount point.
    pub(crate) async fn resolve_entry_and_parents(
        &self,
        client: &Client,
        operand: &Operand,
    ) -> anyhow::Result<Vec<VarvePath>> {
        let (path, is_mounted) = self.resolve_operand(client, operand, Symlinks::NoFollow).await?;
        let mut paths = vec![path];
        for parent in std::iter::successors(operand.0.split_last().0, |path| path.split_last().0) {
            match self.resolve_operand(client, &Operand(parent), Symlinks::NoFollow).await? {
                (path, is_parent_mounted) if is_parent_mounted == is_mounted && path.0 != b"/" => {
                    paths.push(path);
                }
                _ => break,
            }
        }
        Ok(paths)
    }

    /// Returns the path in the cluster of `local_path`, if that is in one of its mounts.
    pub(crate) async fn find_mounted_path(
        &self,
        client: &Client,
        local_path: &Path,
    ) -> anyhow::Result<Option<VarvePath>> {
        let Ok(real_path) = local_path.canonicalize() else { return Ok(None) };
        match self
            .with_read_access()
            .resolve_operand(client, &real_path.into_os_string().into(), Symlinks::NoFollow)
            .await
        {
            Err(error) if error.is::<OutsideCluster>() => Ok(None),
            result => result.map(|(path, is_mounted)| is_mounted.then_some(path)),
        }
    }

    /// Also returns whether `operand` leads through a mount.
    async fn resolve_operand(
        &self,
        client: &Client,
        operand: &Operand,
        symlinks: Symlinks,
    ) -> anyhow::Result<(VarvePath, bool)> {
        let text = match operand.0.0.strip_prefix(CLUSTER_PREFIX) {
            Some([]) => return Ok((VarvePath(b"/".into()), false)),
            Some(text @ [b'/', ..]) => return Ok((VarvePath(text.into()), false)),
            text => text.unwrap_or(&operand.0.0),
        };
        let is_absolute = text.starts_with(b"/");
        if text.is_empty() || is_absolute && !self.mounts.iter().any(|mount| mount.is_varve) {
            return Ok((self.accept_bare_path(client, text).await?, false));
        }
        let mut walk = Walk {
            mounts: &self.mounts,
            client,
            local_path: "/".into(),
            levels: vec![Level::default()],
            has_entered_varve: false,
            symlink_count: 0,
        };
        if !is_absolute {
            let directory = std::env::current_dir().context("the working directory has no path")?;
            walk.follow_path(directory.as_os_str().as_bytes(), Symlinks::Follow).await?;
            walk.check_same_directory(Path::new("."))?;
        }
        walk.follow_path(text, symlinks).await?;
        let Some(Level { cluster_path: Some(path), is_read_only, .. }) = walk.levels.pop() else {
            ensure!(is_absolute && !walk.has_entered_varve, OutsideCluster(walk.local_path));
            return Ok((self.accept_bare_path(client, text).await?, false));
        };
        ensure!(!is_read_only || self.access == Access::Read, Error::from(Errno::EROFS));
        // These endings require a directory, and `.` and `..` name no entry.
        let path = match VarvePath(text.into()).split_last().1 {
            b"." | b".." => path.join_name(b"."),
            _ if text.ends_with(b"/") => path.join_name(b""),
            _ => path,
        };
        Ok((path, true))
    }

    /// Takes an absolute path outside the mounts for one in the cluster, unless the user may mean
    /// a local file. The root always exists in both places.
    async fn accept_bare_path(&self, client: &Client, text: &[u8]) -> anyhow::Result<VarvePath> {
        let (path, local_path) = (VarvePath(text.into()), Path::new(OsStr::from_bytes(text)));
        if self.access == Access::Read
            || local_path == Path::new("/")
            || local_path.symlink_metadata().is_err()
        {
            return Ok(path);
        }
        match client.resolve_path(&path, Symlinks::NoFollow).await {
            Ok(_) => bail!(
                "'{path}' exists both on this machine and in the cluster; write 'varve:{path}' \
                 to change the one in the cluster"
            ),
            Err(Error::Errno(_)) => Ok(path),
            Err(error) => Err(error.into()),
        }
    }
}

/// Appends the components of `path` to `stack`, so that the first is on top.
fn push_components(path: &[u8], stack: &mut Vec<Vec<u8>>) {
    let names = path.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty());
    stack.extend(names.map(Vec::from));
}

impl Walk<'_> {
    fn get_level(&self) -> &Level {
        self.levels.last().expect("the root's level is never removed")
    }

    async fn follow_path(&mut self, path: &[u8], symlinks: Symlinks) -> anyhow::Result<()> {
        let mut names = Vec::new();
        push_components(path, &mut names);
        while let Some(name) = names.pop() {
            if name == b".." {
                self.check_directory().await?;
                self.leave_level();
            } else if name != b"." {
                let is_followed = !names.is_empty() || symlinks == Symlinks::Follow;
                let Some(target) = self.enter_level(&name, is_followed).await? else { continue };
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
        let parent = self.get_level().directory.filter(|_| is_followed);
        let cluster_path = self.get_level().cluster_path.as_ref().map(|path| path.join_name(name));
        let mut level = Level { cluster_path, directory: None, ..*self.get_level() };
        let mut target = None;
        if let Some(parent) = parent {
            match self.client.lookup_at(parent, Name::new(name).map_err(Error::from)?).await {
                Ok(Node::Directory(directory)) => level.directory = Some(directory),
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
        let directory = Some(self.client.resolve_directory(&path).await?);
        self.levels.push(Level {
            cluster_path: Some(path),
            directory,
            is_read_only: mount.is_read_only,
        });
        self.check_same_directory(&mount.mount_point)
    }

    /// Fails as the kernel would at a `..` that follows a file or a missing name.
    async fn check_directory(&self) -> Result<(), Error> {
        if let Level { cluster_path: Some(path), directory: None, .. } = self.get_level() {
            self.client.resolve_directory(path).await?;
        }
        Ok(())
    }

    /// The kernel keeps the old path of a working directory or a bind mount that another node has
    /// moved, and that path may now name another directory.
    fn check_same_directory(&self, local_path: &Path) -> anyhow::Result<()> {
        let Level { cluster_path, directory, .. } = self.get_level();
        if cluster_path.is_none() || *directory == Some(self.client.get_root()) {
            return Ok(());
        }
        let inode = statx(CWD, local_path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?.stx_ino;
        ensure!(
            directory.is_some_and(|directory| directory.inode.0 == inode),
            "the directory {:?} has been moved, or cannot be reached by that path",
            self.local_path
        );
        Ok(())
    }
}
