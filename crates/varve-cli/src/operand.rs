//! Paths on the command line, and the paths in the cluster that they name.
//!
//! A relative path, and one that leads into a mount of the cluster, means what it means to the
//! shell. Any other absolute path, and one with the prefix `varve:`, starts at the cluster's root.

mod cluster_path;
mod link_destination;
mod nested_mounts;
mod walk;

use std::ffi::{OsStr, OsString};
use std::fmt;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail, ensure};
use rustix::fs::{CWD, Mode, OFlags, open};
use serde::Serialize;
use varve_client::proxy::read_file_identity;
use varve_client::{Client, Error, Symlinks};
use varve_cluster::{MountTableEntry, read_visible_mounts};
use varve_proto::{Errno, FileKind, Node};

pub(crate) use self::cluster_path::ClusterPath;
pub(crate) use self::nested_mounts::NestedMounts;
pub(crate) use self::walk::list_entries_from_root;
use self::walk::{Level, MAX_ATTEMPT_COUNT, Walk};
use crate::client::find_client_error;
use crate::default_cluster::{find_containing_mount, is_same_cluster};
use crate::mount_identity::{Membership, classify_file, has_mounted_file, is_in_overlay};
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
        let mounts = read_visible_mounts()?;
        let is_mounted = match std::env::current_dir() {
            Ok(directory) => find_containing_mount(&mounts, &directory)
                .is_some_and(|mount| mount.config_path.is_some()),
            // It is removed. If it gives no answer either, `.` reports that.
            Err(_) => read_file_identity(CWD, Path::new("")).map_or(true, |status| {
                mounts.iter().any(|it| it.id == status.stx_mnt_id && it.config_path.is_some())
            }),
        };
        operands.push(OsString::from(if is_mounted { "." } else { "/" }).into());
    }
    Ok(())
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not in a mount of this cluster; a path from the cluster's root starts with '/'")]
pub(crate) struct OutsideCluster(pub PathBuf);

struct Mount {
    id: u64,
    mount_point: PathBuf,
    /// Whether the file system is any Varve cluster.
    is_varve: bool,
    /// The mounted directory of the file system.
    root: PathBuf,
    /// Whether its cluster file is this cluster's, which proves nothing about the mount itself.
    has_own_config: bool,
    /// What the mount has answered, once a path has entered it.
    membership: OnceLock<Membership>,
    is_read_only: bool,
}

impl Mount {
    /// Returns the mounted directory if this seems to be a mount of this cluster. It asks no mount.
    fn guess_cluster_root(&self) -> Option<&Path> {
        let is_own = self.membership.get().map_or(self.has_own_config, |it| *it == Membership::Own);
        is_own.then_some(&self.root)
    }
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
    mounts: Arc<[Mount]>,
    access: Access,
    /// It is not compared with the directory of its path, which in a snapshot may be another.
    is_working_directory_verified: bool,
}

pub(crate) struct ResolvedOperand {
    pub path: ClusterPath,
    /// Without symbolic links. `None` unless the operand leads through a mount.
    local_path: Option<PathBuf>,
    /// The mount table against which `local_path` was resolved.
    mounts: Arc<[Mount]>,
    pub nested_mounts: Option<Arc<NestedMounts>>,
    is_mount_point: bool,
    /// Whether the path leads through a mount, and through a symbolic link to a missing name.
    pub has_dangling_link: bool,
}

impl ResolvedOperand {
    fn from_cluster_path(text: &[u8]) -> Self {
        Self {
            path: VarvePath(text.into()).into(),
            local_path: None,
            mounts: Arc::default(),
            nested_mounts: None,
            is_mount_point: false,
            has_dangling_link: false,
        }
    }

    /// Fails if this path from the cluster's root leads to nothing through an absolute symbolic
    /// link. On a mount that link may well name a directory, so it must not be replaced.
    pub(crate) async fn check_dangling_link(&self, client: &Client) -> anyhow::Result<()> {
        if self.local_path.is_some() {
            return Ok(());
        }
        let is_link = match self.path.resolve_node(client, Symlinks::NoFollow).await {
            Err(Error::Errno(_)) => false,
            result => matches!(result?, Node::File(file) if file.kind == FileKind::Symlink),
        };
        let mut walk = Walk::from_cluster_root(client);
        if is_link {
            walk.follow_path(&self.path.text.0, Symlinks::Follow).await?;
        }
        ensure!(
            walk.absolute_link_path.is_none(),
            "'{}' is an absolute symbolic link that leads to nothing from the cluster's root; use its path in a mount, or -T to replace it",
            self.path
        );
        Ok(())
    }

    pub(crate) fn is_mounted(&self) -> bool {
        self.local_path.is_some()
    }

    /// A mount point names its mount's root, and not that directory's entry in the cluster.
    pub(crate) fn get_entry_path(&self) -> ClusterPath {
        if self.is_mount_point { self.path.join_name(b".") } else { self.path.clone() }
    }
}

impl OperandResolver {
    pub(crate) fn new(config_path: &Path, access: Access) -> std::io::Result<Self> {
        let convert_entry = |entry: MountTableEntry| {
            let is_varve = entry.config_path.is_some();
            let is_own = entry
                .config_path
                .is_some_and(|path| is_same_cluster(config_path, &path) == Some(true));
            Mount {
                id: entry.id,
                mount_point: entry.mount_point,
                is_varve,
                root: entry.root,
                has_own_config: is_own,
                membership: OnceLock::new(),
                is_read_only: entry.is_read_only,
            }
        };
        let mounts = read_visible_mounts()?.into_iter().map(convert_entry).collect();
        Ok(Self {
            config_path: config_path.into(),
            mounts,
            access,
            is_working_directory_verified: false,
        })
    }

    /// Asks the file system of `local_path` whether it is a mount of the cluster of `client`.
    pub(crate) fn classify_file(
        &self,
        client: &Client,
        local_path: &Path,
    ) -> anyhow::Result<Membership> {
        classify_file(local_path, (&self.config_path, client.get_config().cluster_id))
    }

    fn classify_mount(&self, client: &Client, mount: &Mount) -> anyhow::Result<Membership> {
        if !mount.is_varve {
            return Ok(Membership::Unrelated);
        } else if let Some(membership) = mount.membership.get() {
            return Ok(*membership);
        }
        let membership = self.classify_file(client, &mount.mount_point)?;
        Ok(*mount.membership.get_or_init(|| membership))
    }

    /// Returns the mounts at and below `local_path`. A link is copied, and not followed.
    fn iterate_inner_mounts(&self, local_path: &Path) -> impl Iterator<Item = &Mount> {
        let real_path = local_path.canonicalize().ok().filter(|_| !local_path.is_symlink());
        let is_inner = move |mount: &&Mount| {
            real_path.as_ref().is_some_and(|path| mount.mount_point.starts_with(path))
        };
        self.mounts.iter().filter(is_inner)
    }

    /// Returns whether an overlay may show files of this cluster in the tree at `local_path`.
    /// Their paths in the cluster are unknown.
    pub(crate) fn is_overlay_of_cluster(
        &self,
        client: &Client,
        local_path: &Path,
    ) -> anyhow::Result<bool> {
        let may_be_own = |path: &Path| Ok(self.classify_file(client, path)?.may_be_own());
        let mounts = self.iterate_inner_mounts(local_path).filter(|mount| !mount.is_varve);
        for path in mounts.map(|mount| mount.mount_point.as_path()).chain([local_path]) {
            if is_in_overlay(path) && has_mounted_file(path, may_be_own)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns a resolver for the paths that a changing command only inspects.
    pub(crate) fn with_read_access(&self) -> Self {
        Self { access: Access::Read, ..self.clone() }
    }

    /// Returns a resolver for the paths of a snapshot. `client` reads the live namespace.
    pub(crate) async fn create_snapshot_resolver(&self, client: &Client) -> Self {
        let resolver = self.with_read_access();
        let is_working_directory_verified =
            Walk::from_working_directory(client, &resolver).await.is_ok();
        Self { is_working_directory_verified, ..resolver }
    }

    /// Returns the path of the inode that `operand` names. A trailing slash follows a link.
    pub(crate) async fn resolve_path(
        &self,
        client: &Client,
        operand: &Operand,
        symlinks: Symlinks,
    ) -> anyhow::Result<ClusterPath> {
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

    /// Returns the inode that `operand` leads to.
    pub(crate) async fn resolve_node(
        &self,
        client: &Client,
        operand: &Operand,
    ) -> anyhow::Result<Node> {
        let path = self.resolve_path(client, operand, Symlinks::Follow).await?;
        Ok(path.resolve_node(client, Symlinks::Follow).await?)
    }

    /// Returns the path of the entry that `operand` names, which is to be made, moved or removed.
    pub(crate) async fn resolve_entry(
        &self,
        client: &Client,
        operand: &Operand,
    ) -> anyhow::Result<ClusterPath> {
        Ok(self.resolve_operand(client, operand, Symlinks::NoFollow).await?.get_entry_path())
    }

    /// Returns the entries of `operand` and of each parent that it names, below any mount point.
    pub(crate) async fn resolve_entry_and_parents(
        &self,
        client: &Client,
        operand: &Operand,
    ) -> anyhow::Result<Vec<ClusterPath>> {
        let entry = self.resolve_operand(client, operand, Symlinks::NoFollow).await?;
        let mut paths = vec![entry.get_entry_path()];
        for parent in std::iter::successors(operand.0.split_last().0, |path| path.split_last().0) {
            let parent = self.resolve_operand(client, &Operand(parent), Symlinks::NoFollow).await?;
            if parent.is_mount_point
                || parent.local_path.is_some() != entry.local_path.is_some()
                || parent.path.text.0 == b"/"
            {
                break;
            }
            paths.push(parent.path);
        }
        Ok(paths)
    }

    /// Returns the relative paths of those of `mounts` that are below `local_path`, which shows
    /// `cluster_path`, unless they show the same directory and permit the access.
    fn iterate_covered_paths<'a>(
        &self,
        mounts: &'a [Mount],
        local_path: &Path,
        cluster_path: &Path,
    ) -> impl Iterator<Item = &'a Path> {
        mounts.iter().filter_map(move |mount| {
            let suffix = mount.mount_point.strip_prefix(local_path).ok()?;
            let is_equivalent = mount.guess_cluster_root() == Some(&cluster_path.join(suffix))
                && (!mount.is_read_only || self.access == Access::Read);
            (!is_equivalent && !suffix.as_os_str().is_empty()).then_some(suffix)
        })
    }

    /// Returns the paths in the cluster that [`Self::iterate_covered_paths`] finds below `operand`.
    pub(crate) fn list_inner_mount_points(&self, operand: &ResolvedOperand) -> Vec<ClusterPath> {
        let Some(local_path) = &operand.local_path else { return Vec::new() };
        let cluster_path = Path::new(OsStr::from_bytes(&operand.path.text.0));
        let suffixes = self.iterate_covered_paths(&operand.mounts, local_path, cluster_path);
        suffixes.map(|suffix| operand.path.join_name(suffix.as_os_str().as_bytes())).collect()
    }

    /// Returns the paths of `cluster_path` in the mounts that show it.
    pub(crate) fn list_local_paths(&self, cluster_path: &VarvePath) -> Vec<Vec<u8>> {
        let convert_mount = |mount: &Mount| {
            let path = Path::new(OsStr::from_bytes(&cluster_path.0));
            let suffix = path.strip_prefix(mount.guess_cluster_root()?).ok()?;
            Some(mount.mount_point.join(suffix).into_os_string().into_vec())
        };
        self.mounts.iter().filter_map(convert_mount).collect()
    }

    /// Returns the paths in the cluster of `local_path`, if that is in one of its mounts, and of the
    /// mounts below it. Fails if it may be in the cluster, but the mount table does not show where.
    pub(crate) async fn list_mounted_paths(
        &self,
        client: &Client,
        local_path: &Path,
    ) -> anyhow::Result<Vec<ClusterPath>> {
        let resolver = self.with_read_access();
        let locate_path = async |path: &Path| {
            let text = path.as_os_str().as_bytes();
            let resolved = resolver.resolve_shell_path(client, text, Symlinks::Follow).await?;
            ensure!(resolved.is_mounted(), OutsideCluster(path.into()));
            Ok(resolved.path)
        };
        let context = || format!("cannot tell whether {local_path:?} overlaps the target");
        let mut paths = Vec::new();
        for mount in self.iterate_inner_mounts(local_path) {
            if !self.classify_mount(client, mount)?.may_be_own() {
                continue;
            }
            paths.push(match mount.root.parent() {
                None => VarvePath(b"/".into()).into(),
                // The table keeps the old `root` of a directory that another node has moved.
                Some(_) => locate_path(&mount.mount_point).await.with_context(context)?,
            });
        }
        if self.classify_file(client, local_path)?.may_be_own() && !is_in_overlay(local_path) {
            paths.push(locate_path(local_path).await.with_context(context)?);
        }
        Ok(paths)
    }

    pub(crate) async fn resolve_operand(
        &self,
        client: &Client,
        operand: &Operand,
        symlinks: Symlinks,
    ) -> anyhow::Result<ResolvedOperand> {
        let Some(text) = operand.0.0.strip_prefix(CLUSTER_PREFIX) else {
            return self.resolve_shell_path(client, &operand.0.0, symlinks).await;
        };
        // A shell pattern such as `*` or `*/` gives these forms if a file has such a name.
        if !text.starts_with(b"/") || text == b"/" && self.access == Access::Change {
            ensure!(
                !self.is_existing_shell_path(client, &operand.0.0).await?,
                "the working directory has an entry '{operand}'; write './{operand}' for that entry, or a full path"
            );
        }
        if !text.is_empty() && !text.starts_with(b"/") {
            return self.resolve_shell_path(client, text, symlinks).await;
        }
        Ok(ResolvedOperand::from_cluster_path(if text.is_empty() { b"/" } else { text }))
    }

    async fn is_existing_shell_path(&self, client: &Client, text: &[u8]) -> anyhow::Result<bool> {
        let resolve_node = async {
            let resolved = self
                .with_read_access()
                .resolve_shell_path(client, text, Symlinks::NoFollow)
                .await?;
            anyhow::Ok(resolved.path.resolve_node(client, Symlinks::NoFollow).await?)
        };
        match resolve_node.await {
            Err(error) if find_client_error(&error).is_some_and(Error::is_retryable) => Err(error),
            result => Ok(result.is_ok()),
        }
    }

    /// Returns the IDs and paths of the mounts inside the Varve mounts that contain `local_path`.
    fn list_nested_mounts(&self, local_path: &Path) -> Vec<(u64, &Path)> {
        let is_outer = |it: &&Mount| it.is_varve && local_path.starts_with(&it.mount_point);
        let outer_mounts = Vec::from_iter(self.mounts.iter().filter(is_outer));
        let is_nested = |mount: &&Mount| {
            let mut others = outer_mounts.iter().filter(|outer| outer.id != mount.id);
            others.any(|outer| mount.mount_point.starts_with(&outer.mount_point))
        };
        self.mounts.iter().filter(is_nested).map(|it| (it.id, it.mount_point.as_path())).collect()
    }

    /// After another node has moved a directory, the mount table has the old paths of the mounts
    /// below it until the kernel looks up its new name. So if such mounts can exist, this makes the
    /// kernel resolve `text` too, and repeats the resolution if that has changed the table.
    async fn resolve_shell_path(
        &self,
        client: &Client,
        text: &[u8],
        symlinks: Symlinks,
    ) -> anyhow::Result<ResolvedOperand> {
        let mut flags = OFlags::PATH | OFlags::CLOEXEC;
        flags.set(OFlags::NOFOLLOW, symlinks == Symlinks::NoFollow);
        let mut resolver = self.clone();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let resolved = resolver.resolve_with_mount_table(client, text, symlinks).await?;
            let Some(local_path) = &resolved.local_path else { return Ok(resolved) };
            let nested_mounts = resolver.list_nested_mounts(local_path);
            if nested_mounts.is_empty() {
                return Ok(resolved);
            }
            let descriptor = open(text, flags, Mode::empty());
            let current_resolver = Self::new(&self.config_path, self.access)?;
            if current_resolver.list_nested_mounts(local_path) == nested_mounts {
                let local_path = local_path.clone();
                let cluster_path = Path::new(OsStr::from_bytes(&resolved.path.text.0)).into();
                let mounts = NestedMounts { resolver, descriptor, local_path, cluster_path };
                return Ok(ResolvedOperand { nested_mounts: Some(mounts.into()), ..resolved });
            }
            resolver = Self { mounts: current_resolver.mounts, ..resolver };
        }
        bail!(Error::from(Errno::ESTALE))
    }

    async fn resolve_with_mount_table(
        &self,
        client: &Client,
        text: &[u8],
        symlinks: Symlinks,
    ) -> anyhow::Result<ResolvedOperand> {
        let is_absolute = text.starts_with(b"/");
        if text.is_empty() || is_absolute && !self.mounts.iter().any(|mount| mount.is_varve) {
            self.check_bare_path(client, text).await?;
            return Ok(ResolvedOperand::from_cluster_path(text));
        }
        let mut walk = match is_absolute {
            true => Walk::from_local_root(client, self),
            false => Walk::from_working_directory(client, self).await?,
        };
        walk.follow_path(text, symlinks).await?;
        let Some(Level { cluster_path: Some(path), is_read_only, .. }) = walk.levels.pop() else {
            ensure!(is_absolute && !walk.has_entered_varve, OutsideCluster(walk.local_path));
            self.check_bare_path(client, text).await?;
            return Ok(ResolvedOperand::from_cluster_path(text));
        };
        ensure!(!path.is_in_snapshot(), OutsideCluster(walk.local_path));
        ensure!(!is_read_only || self.access == Access::Read, Error::from(Errno::EROFS));
        // These endings require a directory, and `.` and `..` name no entry.
        let path = match VarvePath(text.into()).split_last().1 {
            b"." | b".." => path.join_name(b"."),
            _ if text.ends_with(b"/") => path.join_name(b""),
            _ => path,
        };
        let is_mount_point = self.mounts.iter().any(|mount| mount.mount_point == walk.local_path);
        Ok(ResolvedOperand {
            path,
            local_path: Some(walk.local_path),
            mounts: self.mounts.clone(),
            nested_mounts: None,
            is_mount_point,
            has_dangling_link: walk.has_dangling_link,
        })
    }

    /// An absolute path outside the mounts is one in the cluster. This fails if the user may mean
    /// a local file. The root always exists in both places.
    async fn check_bare_path(&self, client: &Client, text: &[u8]) -> anyhow::Result<()> {
        let (path, local_path) = (VarvePath(text.into()), Path::new(OsStr::from_bytes(text)));
        if self.access == Access::Read
            || local_path == Path::new("/")
            || local_path.symlink_metadata().is_err()
        {
            return Ok(());
        }
        match client.resolve_path(&path, Symlinks::NoFollow).await {
            Ok(_) => bail!(
                "'{path}' exists both on this machine and in the cluster; write 'varve:{path}' \
                 to change the one in the cluster"
            ),
            Err(Error::Errno(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}
