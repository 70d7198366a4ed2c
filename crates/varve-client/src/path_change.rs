//! Turning a change by path into a change by handle.

use varve_proto::{
    AttributeChanges, Change, ChangeOutput, DirectoryHandle, Errno, LayoutKind, LayoutRequest,
    LinkSource, MonotonicTime, Name, NewFile, Node, RenameMode, XattrChange,
};

use crate::file::change_attributes;
use crate::walk::{LastComponent, Walk};
use crate::{Changed, Client, Error, Symlinks};

/// A [`Change`] whose operands are paths.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PathChange<'a> {
    /// Exclusive create, mknod and symlink.
    Create {
        path: &'a [u8],
        file: NewFile,
        mode: u16,
    },
    Mkdir {
        path: &'a [u8],
        mode: u16,
        layout: LayoutRequest,
    },
    /// Links to `source` itself if it is a symbolic link.
    Link {
        source: &'a [u8],
        target: &'a [u8],
    },
    Unlink {
        path: &'a [u8],
    },
    Rmdir {
        path: &'a [u8],
    },
    Rename {
        source: &'a [u8],
        target: &'a [u8],
        no_replace: bool,
    },
    Exchange {
        source: &'a [u8],
        target: &'a [u8],
    },
    SetAttributes {
        path: &'a [u8],
        symlinks: Symlinks,
        changes: AttributeChanges,
    },
    ChangeXattr {
        path: &'a [u8],
        symlinks: Symlinks,
        name: &'a [u8],
        change: XattrChange,
    },
}

/// Where the last component of a path is.
struct Location {
    parent: DirectoryHandle,
    last: LastComponent,
    has_trailing_slash: bool,
}

/// How a link finds the inode of its source.
#[derive(Default)]
enum SourceResolution {
    /// The result has a `LinkSource::File`.
    #[default]
    Lookup,
    /// The result may have a `LinkSource::Entry`, so the caller must handle `SourceFound`.
    Entry,
    /// A link with a `LinkSource::Entry` has returned it.
    Found(Node),
}

/// Selects one of the paths of a change. One with a single path has only a target.
#[derive(Clone, Copy)]
enum PathRole {
    Source,
    Target,
}

/// Resolves the paths of one operation under one deadline.
pub(crate) struct Resolver<'a> {
    client: &'a Client,
    deadline: Option<MonotonicTime>,
    /// Applies to the next resolution only.
    link_source: SourceResolution,
    /// The [`crate::RelativePath::directories`] of each [`PathRole`].
    starts: &'a [&'a [DirectoryHandle]; 2],
}

impl Client {
    /// Resolves the paths of `change` without applying it, as for [`Self::prepare_request`].
    pub async fn resolve_change(&self, change: PathChange<'_>) -> Result<Change, Error> {
        Resolver::new(self).resolve_change(&change).await
    }

    /// Resolves the paths of `change` and applies it. The timeout covers both steps.
    pub async fn change_path(&self, change: PathChange<'_>) -> Result<Changed, Error> {
        let mut resolver = Resolver { link_source: SourceResolution::Entry, ..Resolver::new(self) };
        let mut missing_node = None;
        let lock_loss_count = self.get_lock_loss_count();
        loop {
            let resolved = resolver.resolve_change(&change).await?;
            self.check_lock_loss(lock_loss_count)?;
            let node = match &resolved {
                Change::Link { source: LinkSource::File(file), .. } => Some(Node::File(*file)),
                Change::SetAttributes { node, .. } | Change::ChangeXattr { node, .. } => {
                    Some(*node)
                }
                _ => None,
            };
            if node.is_some() && node == missing_node {
                return Err(Errno::ENOENT.into());
            }
            let deadline = resolver.get_deadline();
            let result = match resolved {
                Change::SetAttributes { node, changes } => {
                    Box::pin(change_attributes(self, node, changes, deadline)).await
                }
                change => self.change_until(change, deadline).await,
            };
            match result {
                // A rename may have replaced the inode after the lookup, while the path existed.
                Err(Error::Errno(Errno::ENOENT)) if node.is_some() => missing_node = node,
                Ok(Changed { output: ChangeOutput::SourceFound { node }, .. }) => {
                    resolver.link_source = SourceResolution::Found(node)
                }
                result => return result,
            }
        }
    }
}

impl<'a> Resolver<'a> {
    pub(crate) fn new(client: &'a Client) -> Self {
        Self { client, deadline: None, link_source: SourceResolution::Lookup, starts: &[&[]; 2] }
    }

    pub(crate) fn with_starts(self, starts: &'a [&'a [DirectoryHandle]; 2]) -> Self {
        Self { starts, ..self }
    }

    #[inline]
    fn start_walk<'b>(&self, path: &'b [u8], role: PathRole) -> Result<Walk<'b>, Errno>
    where
        'a: 'b,
    {
        Ok(Walk::new(self.client, path, self.deadline)?.with_start(self.starts[role as usize]))
    }

    #[inline]
    pub(crate) fn get_deadline(&mut self) -> MonotonicTime {
        *self.deadline.get_or_insert_with(|| self.client.compute_deadline())
    }

    pub(crate) async fn resolve_node(
        &mut self,
        path: &[u8],
        symlinks: Symlinks,
    ) -> Result<Node, Error> {
        self.finish_walk(self.start_walk(path, PathRole::Target)?, symlinks).await
    }

    async fn finish_walk(&mut self, mut walk: Walk<'_>, symlinks: Symlinks) -> Result<Node, Error> {
        let node = walk.resolve_node(symlinks).await?;
        self.deadline = Some(walk.get_deadline());
        Ok(node)
    }

    #[inline]
    async fn resolve_location(&mut self, path: &[u8], role: PathRole) -> Result<Location, Error> {
        let mut walk = self.start_walk(path, role)?;
        let last = walk.resolve_parent().await?;
        self.deadline = Some(walk.get_deadline());
        Ok(Location { parent: walk.directory, last, has_trailing_slash: walk.has_trailing_slash() })
    }

    pub(crate) async fn resolve_change(
        &mut self,
        change: &PathChange<'_>,
    ) -> Result<Change, Error> {
        Ok(match *change {
            PathChange::Create { path, ref file, mode } => {
                let (parent, name) = self.resolve_new_file(path, *file == NewFile::Regular).await?;
                Change::Create { parent, name, file: file.clone(), mode }
            }
            PathChange::Mkdir { path, mode, layout } => {
                let Location { parent, last, .. } =
                    self.resolve_location(path, PathRole::Target).await?;
                let LastComponent::Name(name) = last else { return Err(Errno::EEXIST.into()) };
                Change::Mkdir { parent, name, mode, layout }
            }
            PathChange::Link { source, target } => self.resolve_link(source, target).await?,
            PathChange::Unlink { path } => {
                let Location { parent, last, has_trailing_slash } =
                    self.resolve_location(path, PathRole::Target).await?;
                let LastComponent::Name(name) = last else { return Err(Errno::EISDIR.into()) };
                if has_trailing_slash {
                    self.require_directory(parent, name).await?;
                    return Err(Errno::EISDIR.into());
                }
                Change::create_unlink(parent, name)
            }
            PathChange::Rmdir { path } => {
                let Location { parent, last, .. } =
                    self.resolve_location(path, PathRole::Target).await?;
                match last {
                    LastComponent::Name(name) => Change::create_rmdir(parent, name),
                    LastComponent::Dot => return Err(Errno::EINVAL.into()),
                    LastComponent::DotDot => return Err(Errno::ENOTEMPTY.into()),
                    LastComponent::Root => return Err(Errno::EBUSY.into()),
                }
            }
            PathChange::Rename { source, target, no_replace } => {
                self.resolve_rename(source, target, no_replace).await?
            }
            PathChange::Exchange { source, target } => {
                self.resolve_exchange(source, target).await?
            }
            PathChange::SetAttributes { path, symlinks, changes } => {
                Change::SetAttributes { node: self.resolve_node(path, symlinks).await?, changes }
            }
            PathChange::ChangeXattr { path, symlinks, name, ref change } => {
                let node = self.resolve_node(path, symlinks).await?;
                Change::ChangeXattr { node, name: name.into(), change: change.clone() }
            }
        })
    }

    #[inline]
    pub(crate) async fn resolve_new_file(
        &mut self,
        path: &[u8],
        is_open_call: bool,
    ) -> Result<(DirectoryHandle, Name), Error> {
        let Location { parent, last, has_trailing_slash } =
            self.resolve_location(path, PathRole::Target).await?;
        match last {
            LastComponent::Name(name) if !has_trailing_slash => Ok((parent, name)),
            LastComponent::Name(_) if is_open_call => Err(Errno::EISDIR.into()),
            LastComponent::Name(name) => {
                Err(self.select_creation_error(parent, name, Errno::ENOENT).await)
            }
            _ => Err(Errno::EEXIST.into()),
        }
    }

    async fn resolve_link(&mut self, source: &[u8], target: &[u8]) -> Result<Change, Error> {
        let node = match std::mem::take(&mut self.link_source) {
            SourceResolution::Found(node) => node,
            SourceResolution::Lookup => {
                self.finish_walk(self.start_walk(source, PathRole::Source)?, Symlinks::NoFollow)
                    .await?
            }
            SourceResolution::Entry => {
                let mut walk = self.start_walk(source, PathRole::Source)?;
                let last = walk.resolve_parent().await?;
                self.deadline = Some(walk.get_deadline());
                // In a striped directory, a rename usually moves the entry off the file's owner shard, and
                // `SourceFound` costs a log write. A lookup in the root needs only one replica.
                if let LastComponent::Name(name) = &last
                    && !walk.has_trailing_slash()
                    && walk.directory.get_layout_kind() == LayoutKind::Single
                    && self.client.find_cached_entry(walk.directory, name).is_none()
                {
                    return self.resolve_entry_link(walk.directory, name.clone(), target).await;
                }
                walk.resolve_last(last, Symlinks::NoFollow).await?
            }
        };
        let (parent, name) = self.resolve_new_file(target, false).await?;
        let Node::File(file) = node else {
            return Err(self.select_creation_error(parent, name, Errno::EPERM).await);
        };
        Ok(Change::create_link(LinkSource::File(file), parent, name))
    }

    async fn resolve_entry_link(
        &mut self,
        source_parent: DirectoryHandle,
        source_name: Name,
        target: &[u8],
    ) -> Result<Change, Error> {
        match self.resolve_new_file(target, false).await {
            Ok((target_parent, target_name)) => Ok(Change::create_link(
                LinkSource::Entry(source_parent, source_name),
                target_parent,
                target_name,
            )),
            Err(Error::Errno(errno)) => {
                // As in Linux, an error of the source takes precedence.
                self.client.fetch_entry(source_parent, source_name, self.get_deadline()).await?;
                Err(errno.into())
            }
            Err(error) => Err(error),
        }
    }

    async fn resolve_rename(
        &mut self,
        source: &[u8],
        target: &[u8],
        no_replace: bool,
    ) -> Result<Change, Error> {
        let source = self.resolve_location(source, PathRole::Source).await?;
        let target = self.resolve_location(target, PathRole::Target).await?;
        let LastComponent::Name(source_name) = source.last else { return Err(Errno::EBUSY.into()) };
        let LastComponent::Name(target_name) = target.last else {
            return Err(if no_replace { Errno::EEXIST } else { Errno::EBUSY }.into());
        };
        let (source_parent, target_parent) = (source.parent, target.parent);
        if source.has_trailing_slash || target.has_trailing_slash {
            self.require_directory(source_parent, source_name.clone()).await?;
        }
        Ok(Change::create_rename(
            (source_parent, source_name),
            (target_parent, target_name),
            RenameMode::from_no_replace(no_replace),
        ))
    }

    async fn resolve_exchange(&mut self, source: &[u8], target: &[u8]) -> Result<Change, Error> {
        let source = self.resolve_location(source, PathRole::Source).await?;
        let target = self.resolve_location(target, PathRole::Target).await?;
        let LastComponent::Name(source_name) = source.last else { return Err(Errno::EBUSY.into()) };
        let LastComponent::Name(target_name) = target.last else { return Err(Errno::EBUSY.into()) };
        if source.has_trailing_slash {
            self.require_directory(source.parent, source_name.clone()).await?;
        }
        if target.has_trailing_slash {
            self.require_directory(target.parent, target_name.clone()).await?;
        }
        let (source, target) = ((source.parent, source_name), (target.parent, target_name));
        Ok(Change::create_rename(source, target, RenameMode::Exchange))
    }

    async fn require_directory(
        &mut self,
        parent: DirectoryHandle,
        name: Name,
    ) -> Result<(), Error> {
        match self.client.fetch_entry(parent, name, self.get_deadline()).await? {
            Node::Directory(_) => Ok(()),
            Node::File(_) => Err(Errno::ENOTDIR.into()),
        }
    }

    /// For a creation that cannot succeed: an existing name takes precedence over `errno`.
    async fn select_creation_error(
        &mut self,
        parent: DirectoryHandle,
        name: Name,
        errno: Errno,
    ) -> Error {
        match self.client.fetch_entry(parent, name, self.get_deadline()).await {
            Ok(_) => Errno::EEXIST.into(),
            Err(Error::Errno(Errno::ENOENT)) => errno.into(),
            Err(error) => error,
        }
    }
}
