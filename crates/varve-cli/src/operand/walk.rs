//! Follows a path through the mounts of this machine and the directories of the cluster.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use rustix::fs::{CWD, Mode, OFlags, fstat, open, readlinkat};
use varve_client::proxy::read_file_identity;
use varve_client::{Client, Error, Symlinks};
use varve_proto::limits::MAX_SYMLINK_DEPTH;
use varve_proto::{
    DirectoryHandle, Errno, FileHandle, FileKind, InodeId, LastRead, MAX_HINT_NAME_COUNT, Name,
    Node, PathEntry, PathHint, Permissions,
};

use super::{Access, ClusterPath, Mount, OperandResolver};
use crate::client::find_client_error;
use crate::file::ignore_unresolvable;
use crate::mount_identity::Membership;
use crate::text::VarvePath;

/// Each attempt to resolve a path fails only if a directory has been moved again.
pub(super) const MAX_ATTEMPT_COUNT: usize = 8;

/// One component of the local path that a walk has reached.
#[derive(Default)]
pub(super) struct Level {
    /// `None` outside the cluster.
    pub cluster_path: Option<ClusterPath>,
    pub is_read_only: bool,
    /// `None` outside the cluster.
    mount_id: Option<u64>,
}

impl Level {
    /// Returns `None` outside the cluster, and for a name that is missing or was not looked up.
    pub(super) fn get_node(&self) -> Option<Node> {
        self.get_lookup_result()?.ok()
    }

    fn get_lookup_result(&self) -> Option<Result<Node, Errno>> {
        self.cluster_path.as_ref()?.get_resolved_node()
    }
}

pub(super) struct Walk<'a> {
    /// `None` for a walk from the cluster's root, which enters no mount.
    resolver: Option<&'a OperandResolver>,
    client: &'a Client,
    /// Without symbolic links.
    pub local_path: PathBuf,
    /// For `/` and each component of `local_path`.
    pub levels: Vec<Level>,
    pub has_entered_varve: bool,
    /// The first absolute target of a symbolic link, followed by what remained of the path.
    pub absolute_link_path: Option<VarvePath>,
    /// Whether a name in the target of a symbolic link was missing.
    pub has_dangling_link: bool,
    symlink_count: usize,
}

/// Appends the components of `path` to `stack`, so that the first is on top.
fn push_components(path: &[u8], stack: &mut Vec<Vec<u8>>) {
    let names = path.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty());
    stack.extend(names.map(Vec::from));
}

impl<'a> Walk<'a> {
    pub(super) fn from_local_root(client: &'a Client, resolver: &'a OperandResolver) -> Self {
        Self {
            resolver: Some(resolver),
            levels: vec![Level::default()],
            ..Self::from_cluster_root(client)
        }
    }

    pub(super) fn from_cluster_root(client: &'a Client) -> Self {
        let cluster_path = Some(ClusterPath::create_root(client));
        Self {
            resolver: None,
            client,
            local_path: "/".into(),
            levels: vec![Level { cluster_path, ..Level::default() }],
            has_entered_varve: false,
            absolute_link_path: None,
            has_dangling_link: false,
            symlink_count: 0,
        }
    }

    pub(super) async fn from_working_directory(
        client: &'a Client,
        resolver: &'a OperandResolver,
    ) -> anyhow::Result<Self> {
        let mut attempt_count = 1;
        loop {
            let mut walk = Self::from_local_root(client, resolver);
            match walk.follow_working_directory().await {
                Err(error)
                    if attempt_count < MAX_ATTEMPT_COUNT && find_client_error(&error).is_none() =>
                {
                    // This makes the mount correct the path of a directory that was moved elsewhere.
                    _ = open(".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
                    attempt_count += 1;
                }
                result => return result.map(|()| walk),
            }
        }
    }

    async fn follow_working_directory(&mut self) -> anyhow::Result<()> {
        let directory = std::env::current_dir().context("the working directory has no path")?;
        self.follow_path(directory.as_os_str().as_bytes(), Symlinks::Follow).await?;
        ignore_unresolvable(self.pass_unsearchable_ancestor().await)?;
        match self.resolver.is_some_and(|resolver| resolver.is_working_directory_verified) {
            true => Ok(()),
            false => self.check_same_directory(Path::new(".")),
        }
    }

    /// If an ancestor has refused a lookup on the way to the working directory, this reaches that
    /// ancestor's child from below, as the kernel does.
    async fn pass_unsearchable_ancestor(&mut self) -> anyhow::Result<()> {
        let is_refused = |level: &Level| level.get_lookup_result() == Some(Err(Errno::EACCES));
        let Some(index) = self.levels.iter().position(is_refused) else { return Ok(()) };
        let path = self.local_path.clone();
        let names = Vec::from_iter(path.iter().skip(index).map(OsStr::as_bytes));
        let child_path = format!(".{}", "/..".repeat(names.len() - 1));
        let Ok(child) = open(child_path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) else {
            return Ok(());
        };
        let inode = InodeId(read_file_identity(&child, Path::new(""))?.stx_ino);
        let directory = self.client.resolve_open_directory(child, inode).await?;
        names.iter().for_each(|_| self.leave_level());
        self.enter_resolved_directory(names[0], directory);
        self.follow_path(&names[1..].join(&b'/'), Symlinks::Follow).await
    }

    pub(super) fn get_level(&self) -> &Level {
        self.levels.last().expect("the root's level is never removed")
    }

    pub(super) async fn follow_path(
        &mut self,
        path: &[u8],
        symlinks: Symlinks,
    ) -> anyhow::Result<()> {
        let mut names = Vec::new();
        push_components(path, &mut names);
        let mut operand_name_count = names.len();
        while let Some(name) = names.pop() {
            let is_from_link = names.len() >= operand_name_count;
            operand_name_count = operand_name_count.min(names.len());
            if name == b".." {
                self.check_directory().await?;
                self.leave_level();
            } else if name != b"." {
                let is_followed = !names.is_empty() || symlinks == Symlinks::Follow;
                let Some(target) = self.enter_level(&name, is_followed, &names).await? else {
                    self.has_dangling_link |= is_from_link
                        && self.get_level().get_lookup_result() == Some(Err(Errno::ENOENT));
                    continue;
                };
                if target.starts_with(b"/") && self.absolute_link_path.is_none() {
                    let path = VarvePath(target.clone());
                    self.absolute_link_path =
                        Some(names.iter().rfold(path, |path, name| path.join_name(name)));
                }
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
        remaining_names: &[Vec<u8>],
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let is_trailing = remaining_names.is_empty();
        self.local_path.push(OsStr::from_bytes(name));
        if let Some(resolver) = self.resolver
            && let Some(mount) =
                resolver.mounts.iter().rfind(|it| it.mount_point == self.local_path)
        {
            self.enter_mount(mount, resolver.classify_mount(self.client, mount)?).await?;
            return Ok(None);
        }
        let parent = self.get_level().get_node().filter(|_| is_followed);
        let cluster_path = self.get_level().cluster_path.as_ref().map(|path| path.join_name(name));
        let mut level = Level { cluster_path, ..*self.get_level() };
        let mut target = None;
        if let (Some(Node::Directory(parent)), Some(path)) = (parent, &mut level.cluster_path) {
            let client = self.client.with_path_hint(self.create_path_hint(remaining_names));
            match client.lookup_at(parent, Name::new(name).map_err(Error::from)?).await {
                Ok(Node::File(link)) if link.kind == FileKind::Symlink => {
                    target = Some(self.read_cluster_link((parent, name), link, is_trailing).await?);
                }
                Ok(node) => path.record_lookup(Ok(node)),
                Err(Error::Errno(errno)) => path.record_lookup(Err(errno)),
                Err(error) => bail!(error),
            }
        } else if is_followed && level.cluster_path.is_none() {
            target = self.read_local_link(is_trailing)?;
        }
        self.levels.push(level);
        Ok(target)
    }

    /// The first of the remaining names is on top of `stack`. A change sends the last without a lookup.
    fn create_path_hint(&self, stack: &[Vec<u8>]) -> PathHint {
        let is_change = self.resolver.is_some_and(|resolver| resolver.access == Access::Change);
        let names = stack.iter().skip(is_change.into()).rev().take(MAX_HINT_NAME_COUNT);
        let names = Vec::from_iter(names.map_while(|name| Name::new(name).ok()));
        let last_read =
            if names.len() == stack.len() { LastRead::Attributes } else { LastRead::Entry };
        PathHint { names, last_read }
    }

    fn enter_resolved_directory(&mut self, name: &[u8], directory: DirectoryHandle) {
        let mut cluster_path = self.get_level().cluster_path.as_ref().map(|it| it.join_name(name));
        cluster_path.iter_mut().for_each(|it| it.record_lookup(Ok(Node::Directory(directory))));
        self.local_path.push(OsStr::from_bytes(name));
        self.levels.push(Level { cluster_path, ..*self.get_level() });
    }

    async fn enter_mount(&mut self, mount: &Mount, membership: Membership) -> anyhow::Result<()> {
        self.has_entered_varve |= mount.is_varve;
        if membership != Membership::Own {
            self.levels.push(Level::default());
            return Ok(());
        }
        let mut path = ClusterPath::create_root(self.client);
        for name in mount.root.iter().skip(1) {
            path.resolve_directory(self.client).await?;
            path = path.join_name(name.as_bytes());
            path.record_lookup(Ok(path.resolve_node(self.client, Symlinks::NoFollow).await?));
        }
        self.levels.push(Level {
            cluster_path: Some(path),
            is_read_only: mount.is_read_only,
            mount_id: Some(mount.id),
        });
        self.check_same_directory(&mount.mount_point)
    }

    /// Fails as the kernel would at a `..` that follows a file, a missing name or an unsearchable directory.
    async fn check_directory(&self) -> Result<(), Error> {
        if let Some(path) = &self.get_level().cluster_path {
            path.resolve_directory(self.client).await?;
            path.join_name(b"..").resolve_directory(self.client).await?;
        }
        Ok(())
    }

    /// The kernel keeps the old path of a working directory or a bind mount that another node has
    /// moved or a mount has covered, and that path may now name another directory.
    fn check_same_directory(&self, local_path: &Path) -> anyhow::Result<()> {
        let Some(mount_id) = self.get_level().mount_id else { return Ok(()) };
        let status = read_file_identity(CWD, local_path)?;
        let is_same = |node: Node| {
            node == Node::Directory(self.client.get_root()) || node.get_inode().0 == status.stx_ino
        };
        ensure!(
            status.stx_mnt_id == mount_id && self.get_level().get_node().is_some_and(is_same),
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
    path: &ClusterPath,
    directory: DirectoryHandle,
) -> anyhow::Result<Vec<PathEntry>> {
    let (mut walk, relative_path) = (Walk::from_cluster_root(client), path.get_relative_path());
    for (name, &directory) in
        path.text.iterate_names().zip(relative_path.directories.iter().skip(1))
    {
        walk.enter_resolved_directory(name, directory);
    }
    walk.follow_path(relative_path.path, Symlinks::Follow).await?;
    let path =
        walk.levels.pop().and_then(|level| level.cluster_path).expect("it is in the cluster");
    ensure!(
        path.get_resolved_node() == Some(Ok(Node::Directory(directory))),
        Error::from(Errno::ENOENT)
    );
    let entries = path.get_relative_path().directories.iter().zip(path.text.iterate_names());
    entries.map(|(&parent, name)| Ok((parent, Name::new(name).map_err(Error::from)?))).collect()
}
