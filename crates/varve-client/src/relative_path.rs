//! Paths that start at a directory's handle, for the commands and the Python package.

use varve_proto::{Attributes, Change, DirectoryHandle, Errno, Name, Node};

use crate::path_change::Resolver;
use crate::walk::{LastComponent, Walk};
use crate::{Client, Error, PathChange, Symlinks};

/// A path that continues from directories whose handles the caller has, wherever they are now.
#[doc(hidden)]
#[derive(Debug, Clone, Copy)]
pub struct RelativePath<'a> {
    /// `path` starts at the last, and `..` returns to the others. If there is one, an absolute
    /// symbolic link gives `EXDEV`. Otherwise `path` starts at the root.
    pub directories: &'a [DirectoryHandle],
    pub path: &'a [u8],
}

impl<'a> RelativePath<'a> {
    pub(crate) fn from_root(path: &'a [u8]) -> Self {
        Self { directories: &[], path }
    }

    #[inline]
    fn start_walk(self, client: &'a Client) -> Result<Walk<'a>, Errno> {
        Ok(Walk::new(client, self.path, None)?.with_start(self.directories))
    }

    /// See [`Client::resolve_path`].
    pub async fn resolve_node(self, client: &Client, symlinks: Symlinks) -> Result<Node, Error> {
        self.start_walk(client)?.resolve_node(symlinks).await
    }

    /// See [`Client::resolve_parent`].
    pub async fn resolve_parent(self, client: &Client) -> Result<(DirectoryHandle, Name), Error> {
        let mut walk = self.start_walk(client)?;
        match walk.resolve_parent().await? {
            LastComponent::Name(name) => Ok((walk.directory, name)),
            _ => Err(Errno::EINVAL.into()),
        }
    }

    /// See [`Client::stat`].
    pub async fn read_attributes(
        self,
        client: &Client,
        symlinks: Symlinks,
    ) -> Result<Attributes, Error> {
        self.start_walk(client)?.read_attributes(symlinks).await
    }

    /// Creates the missing directories before the last component, with `mode`.
    pub async fn create_ancestors(self, client: &Client, mode: u16) -> Result<(), Error> {
        self.start_walk(client)?.create_ancestors(mode).await
    }
}

impl Client {
    /// Like [`Self::resolve_change`]. `starts` has the [`RelativePath::directories`] of the change's
    /// source, and those of its target or only path.
    #[doc(hidden)]
    pub async fn resolve_relative_change(
        &self,
        change: PathChange<'_>,
        starts: [&[DirectoryHandle]; 2],
    ) -> Result<Change, Error> {
        Resolver::new(self).with_starts(&starts).resolve_change(&change).await
    }
}
