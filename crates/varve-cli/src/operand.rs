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
use varve_cluster::{MountTableEntry, read_mount_table, read_visible_mounts};
use varve_proto::limits::MAX_SYMLINK_DEPTH;
use varve_proto::{DirectoryHandle, Errno, FileKind, Name, Node};

use crate::default_cluster::{find_containing_mount, is_same_cluster};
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
        let is_mounted = find_containing_mount(&read_visible_mounts()?, &directory)
            .is_some_and(|mount| mount.config_path.is_some());
        operands.push(OsString::from(if is_mounted { "." } else { "/" }).into());
    }
    Ok(())
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not in a mount of this cluster; a path from the cluster's root starts with '/'")]
pub(crate) struct OutsideCluster(pub PathBuf);

#[derive(Clone)]
struct Mount {
    id: u64,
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
#[derive(Clone)]
pub(crate) struct OperandResolver {
    config_path: PathBuf,
    mounts: Vec<Mount>,
    access: Access,
}

pub(crate) struct ResolvedOperand {
    pub path: VarvePath,
    /// Without symbolic links. `None` unless the operand leads through a mount.
    local_path: Option<PathBuf>,
    is_mount_point: bool,
}

impl ResolvedOperand {
    fn from_cluster_path(path: VarvePath) -> Self {
        Self { path, local_path: None, is_mount_point: false }
    }

    /// A mount point names its mount's root, and not that directory's entry in the cluster.
    pub(crate) fn get_entry_path(&self) -> VarvePath {
        if self.is_mount_point { self.path.join_name(b".") } else { self.path.clone() }
    }
}

/// One component of the local path that a walk has reached.
#[derive(Default)]
struct Level {
    /// `None` outside the cluster.
    cluster_path: Option<VarvePath>,
    /// `None` if it is not known to be a directory of the cluster.
    directory: Option<DirectoryHandle>,
    is_read_only: bool,
    /// `None` outside the cluster.
    mount_id: Option<u64>,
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
        let convert_entry = |entry: MountTableEntry| {
            let is_varve = entry.config_path.is_some();
            let is_own = entry
                .config_path
                .is_some_and(|path| is_same_cluster(config_path, &path) == Some(true));
            Mount {
                id: entry.id,
                mount_point: entry.mount_point,
                is_varve,
                cluster_root: is_own.then_some(entry.root),
                is_read_only: entry.is_read_only,
            }
        };
        let mounts = read_visible_mounts()?.into_iter().map(convert_entry).collect();
        Ok(Self { config_path: config_path.into(), mounts, access })
    }

    /// Returns false only if the FUSE file system `device` is known not to be this cluster.
    pub(crate) fn may_be_cluster_device(&self, device: u64) -> anyhow::Result<bool> {
        let mount = read_mount_table()?.into_iter().find(|mount| mount.device == device);
        let may_be_same = |path: PathBuf| is_same_cluster(&self.config_path, &path) != Some(false);
        Ok(mount.is_none_or(|mount| mount.config_path.is_some_and(may_be_same)))
    }

    /// Returns a resolver for the paths that a changing command only inspects.
    pub(crate) fn with_read_access(&self) -> Self {
        Self { access: Access::Read, ..self.clone() }
    }

    /// Returns the path of the inode that `operand` names. A trailing slash follows a link.
    pub(crate) async fn resolve_path(
        &self,
        client: &Client,
        operand: &Operand,
        symlinks: Symlinks,
    ) -> anyhow::Result<VarvePath> {
        Ok(self.resolve_inode(client, operand, symlinks).await?.path)
    }

    /// Like [`Self::resolve_path`].
    pub(crate) async fn resolve_inode(
        &self,
        client: &Client,
        operand: &Operand,
        symlinks: Symlinks,
    ) -> anyhow::Result<ResolvedOperand> {
        let symlinks = if operand.0.0.ends_with(b"/") { Symlinks::Follow } else { symlinks };
        self.resolve_operand(client, operand, symlinks).await
    }

    /// Returns the path of the entry that `operand` names, which is to be made, moved or removed.
    pub(crate) async fn resolve_entry(
        &self,
        client: &Client,
        operand: &Operand,
    ) -> anyhow::Result<VarvePath> {
        Ok(self.resolve_operand(client, operand, Symlinks::NoFollow).await?.get_entry_path())
    }

    /// Returns the entries of `operand` and of each parent that it names, below any mount point.
    pub(crate) async fn resolve_entry_and_parents(
        &self,
        client: &Client,
        operand: &Operand,
    ) -> anyhow::Result<Vec<VarvePath>> {
        let entry = self.resolve_operand(client, operand, Symlinks::NoFollow).await?;
        let mut paths = vec![entry.get_entry_path()];
        for parent in std::iter::successors(operand.0.split_last().0, |path| path.split_last().0) {
            let parent = self.resolve_operand(client, &Operand(parent), Symlinks::NoFollow).await?;
            if parent.is_mount_point
                || parent.local_path.is_some() != entry.local_path.is_some()
                || parent.path.0 == b"/"
            {
                break;
            }
            paths.push(parent.path);
        }
        Ok(paths)
    }

    /// Returns the paths in the cluster of the mount points below `operand`, unless their mounts
    /// show the same directory and permit the access.
    pub(crate) fn list_inner_mount_points(&self, operand: &ResolvedOperand) -> Vec<VarvePath> {
        let convert_mount = |mount: &Mount| {
            let suffix = mount.mount_point.strip_prefix(operand.local_path.as_ref()?).ok()?;
            let path = operand.path.join_name(suffix.as_os_str().as_bytes());
            let is_equivalent = mount.cluster_root.as_deref()
                == Some(Path::new(OsStr::from_bytes(&path.0)))
                && (!mount.is_read_only || self.access == Access::Read);
            (!is_equivalent && !suffix.as_os_str().is_empty()).then_some(path)
        };
        self.mounts.iter().filter_map(convert_mount).collect()
    }

    /// Returns the paths in the cluster of `local_path`, if that is in one of its mounts, and of the
    /// mounts below it.
    pub(crate) async fn list_mounted_paths(
        &self,
        client: &Client,
        local_path: &Path,
    ) -> anyhow::Result<Vec<VarvePath>> {
        let Ok(real_path) = local_path.canonicalize() else { return Ok(Vec::new()) };
        // A link is copied, and not followed.
        let has_subtree = !local_path.is_symlink();
        let inner_mounts = self
            .mounts
            .iter()
            .filter(|mount| has_subtree && mount.mount_point.starts_with(&real_path));
        let roots = inner_mounts.filter_map(|mount| mount.cluster_root.as_ref());
        let mut paths: Vec<_> =
            roots.map(|root| VarvePath(root.as_os_str().as_bytes().into())).collect();
        let operand = real_path.into_os_string().into();
        match self.with_read_access().resolve_operand(client, &operand, Symlinks::NoFollow).await {
            Err(error) if error.is::<OutsideCluster>() => {}
            result => paths.extend(result.map(|it| it.local_path.and(Some(it.path)))?),
        }
        Ok(paths)
    }

    pub(crate) async fn resolve_operand(
        &self,
        client: &Client,
        operand: &Operand,
        symlinks: Symlinks,
    ) -> anyhow::Result<ResolvedOperand> {
        let text = match operand.0.0.strip_prefix(CLUSTER_PREFIX) {
            Some([]) => return Ok(ResolvedOperand::from_cluster_path(VarvePath(b"/".into()))),
            Some(text @ [b'/', ..]) => {
                return Ok(ResolvedOperand::from_cluster_path(VarvePath(text.into())));
            }
            text => text.unwrap_or(&operand.0.0),
        };
        let is_absolute = text.starts_with(b"/");
        if text.is_empty() || is_absolute && !self.mounts.iter().any(|mount| mount.is_varve) {
            return self
                .accept_bare_path(client, text)
                .await
                .map(ResolvedOperand::from_cluster_path);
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
            return self
                .accept_bare_path(client, text)
                .await
                .map(ResolvedOperand::from_cluster_path);
        };
        ensure!(!is_read_only || self.access == Access::Read, Error::from(Errno::EROFS));
        // These endings require a directory, and `.` and `..` name no entry.
        let path = match VarvePath(text.into()).split_last().1 {
            b"." | b".." => path.join_name(b"."),
            _ if text.ends_with(b"/") => path.join_name(b""),
            _ => path,
        };
        let is_mount_point = self.mounts.iter().any(|mount| mount.mount_point == walk.local_path);
        Ok(ResolvedOperand { path, local_path: Some(walk.local_path), is_mount_point })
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
            mount_id: Some(mount.id),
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
    /// moved or a mount has covered, and that path may now name another directory.
    fn check_same_directory(&self, local_path: &Path) -> anyhow::Result<()> {
        let Level { directory, mount_id: Some(mount_id), .. } = *self.get_level() else {
            return Ok(());
        };
        let status =
            statx(CWD, local_path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::MNT_ID)?;
        let is_same = |directory: DirectoryHandle| {
            directory == self.client.get_root() || directory.inode.0 == status.stx_ino
        };
        ensure!(
            status.stx_mnt_id == mount_id && directory.is_some_and(is_same),
            "the directory {:?} has been moved, or cannot be reached by that path",
            self.local_path
        );
        Ok(())
    }
}
