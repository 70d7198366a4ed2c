//! Calls by path. Paths are bytes, and start at the root of the file system.

use varve_proto::{
    AttributeChanges, Attributes, DirectoryHandle, Errno, FileHandle, FileKind, LayoutRequest,
    Name, NewFile, Node, Query, QueryOutput, XattrChange,
};

use crate::handle::{extract_bytes, extract_xattr_names};
use crate::path_change::Resolver;
use crate::walk::Walk;
use crate::{Changed, Client, Created, DirectoryReader, Error, PathChange, RelativePath, Symlinks};

impl Client {
    /// Returns the handle of what `path` names.
    pub async fn resolve_path(
        &self,
        path: impl AsRef<[u8]>,
        symlinks: Symlinks,
    ) -> Result<Node, Error> {
        Walk::new(self, path.as_ref(), None)?.resolve_node(symlinks).await
    }

    /// Returns the handle of the directory `path`, following symbolic links.
    pub async fn resolve_directory(
        &self,
        path: impl AsRef<[u8]>,
    ) -> Result<DirectoryHandle, Error> {
        match self.resolve_path(path, Symlinks::Follow).await? {
            Node::Directory(directory) => Ok(directory),
            Node::File(_) => Err(Errno::ENOTDIR.into()),
        }
    }

    /// Returns the parent and the last name of `path`, which need not exist. Fails with `EINVAL`
    /// for the root and for a path that ends in `.` or `..`.
    pub async fn resolve_parent(
        &self,
        path: impl AsRef<[u8]>,
    ) -> Result<(DirectoryHandle, Name), Error> {
        RelativePath::from_root(path.as_ref()).resolve_parent(self).await
    }

    pub async fn stat(&self, path: impl AsRef<[u8]>) -> Result<Attributes, Error> {
        Walk::new(self, path.as_ref(), None)?.read_attributes(Symlinks::Follow).await
    }

    /// Like [`Self::stat`], but does not follow a symbolic link in the last component.
    pub async fn lstat(&self, path: impl AsRef<[u8]>) -> Result<Attributes, Error> {
        Walk::new(self, path.as_ref(), None)?.read_attributes(Symlinks::NoFollow).await
    }

    /// Creates a regular file, exclusively. Only [`Self::with_umask`] sets a umask.
    pub async fn create(
        &self,
        path: impl AsRef<[u8]>,
        mode: u16,
    ) -> Result<Created<FileHandle>, Error> {
        self.mknod(path, NewFile::Regular, mode).await
    }

    /// Creates a file of any type, exclusively.
    pub async fn mknod(
        &self,
        path: impl AsRef<[u8]>,
        file: NewFile,
        mode: u16,
    ) -> Result<Created<FileHandle>, Error> {
        self.change_path(PathChange::Create { path: path.as_ref(), file, mode }).await?.into_file()
    }

    /// Creates the symbolic link `path`, with the contents `target`.
    pub async fn symlink(
        &self,
        target: impl AsRef<[u8]>,
        path: impl AsRef<[u8]>,
    ) -> Result<Created<FileHandle>, Error> {
        self.mknod(path, NewFile::Symlink { target: target.as_ref().into() }, 0o777).await
    }

    pub async fn mkdir(
        &self,
        path: impl AsRef<[u8]>,
        mode: u16,
        layout: LayoutRequest,
    ) -> Result<Created<DirectoryHandle>, Error> {
        let change = PathChange::Mkdir { path: path.as_ref(), mode, layout };
        self.change_path(change).await?.into_directory()
    }

    /// Like `mkdir -p`: `mode` and `layout` apply to the last directory if it is new. New ancestors
    /// get their parent's default layout, and `mode` plus write and search permission for the owner.
    pub async fn mkdir_all(
        &self,
        path: impl AsRef<[u8]>,
        mode: u16,
        layout: LayoutRequest,
    ) -> Result<DirectoryHandle, Error> {
        let path = path.as_ref();
        match self.ensure_directory(path, mode, layout).await {
            Err(Error::Errno(Errno::ENOENT)) => {}
            result => return result,
        }
        Walk::new(self, path, None)?.create_ancestors(mode | 0o300).await?;
        self.ensure_directory(path, mode, layout).await
    }

    /// Creates the hard link `target`. It does not follow `source` if that is a symbolic link.
    pub async fn link(
        &self,
        source: impl AsRef<[u8]>,
        target: impl AsRef<[u8]>,
    ) -> Result<Changed, Error> {
        self.change_path(PathChange::Link { source: source.as_ref(), target: target.as_ref() })
            .await
    }

    pub async fn unlink(&self, path: impl AsRef<[u8]>) -> Result<Changed, Error> {
        self.change_path(PathChange::Unlink { path: path.as_ref() }).await
    }

    pub async fn rmdir(&self, path: impl AsRef<[u8]>) -> Result<Changed, Error> {
        self.change_path(PathChange::Rmdir { path: path.as_ref() }).await
    }

    /// Moves `source` to `target` atomically, replacing a file or an empty directory there.
    pub async fn rename(
        &self,
        source: impl AsRef<[u8]>,
        target: impl AsRef<[u8]>,
    ) -> Result<Changed, Error> {
        let (source, target) = (source.as_ref(), target.as_ref());
        self.change_path(PathChange::Rename { source, target, no_replace: false }).await
    }

    /// Like [`Self::rename`], but fails with `EEXIST` if `target` exists.
    pub async fn rename_no_replace(
        &self,
        source: impl AsRef<[u8]>,
        target: impl AsRef<[u8]>,
    ) -> Result<Changed, Error> {
        let (source, target) = (source.as_ref(), target.as_ref());
        self.change_path(PathChange::Rename { source, target, no_replace: true }).await
    }

    /// Atomically swaps what two existing paths name, as `RENAME_EXCHANGE` does.
    pub async fn exchange(
        &self,
        source: impl AsRef<[u8]>,
        target: impl AsRef<[u8]>,
    ) -> Result<Changed, Error> {
        self.change_path(PathChange::Exchange { source: source.as_ref(), target: target.as_ref() })
            .await
    }

    pub async fn chmod(&self, path: impl AsRef<[u8]>, mode: u16) -> Result<Changed, Error> {
        let changes = AttributeChanges { mode: Some(mode), ..AttributeChanges::default() };
        self.set_attributes(path, changes).await
    }

    /// chmod, chown and utimens in one atomic change. Follows symbolic links.
    pub async fn set_attributes(
        &self,
        path: impl AsRef<[u8]>,
        changes: AttributeChanges,
    ) -> Result<Changed, Error> {
        let (path, symlinks) = (path.as_ref(), Symlinks::Follow);
        self.change_path(PathChange::SetAttributes { path, symlinks, changes }).await
    }

    /// Sets or removes the extended attribute `name`. Follows symbolic links.
    pub async fn change_xattr(
        &self,
        path: impl AsRef<[u8]>,
        name: impl AsRef<[u8]>,
        change: XattrChange,
    ) -> Result<Changed, Error> {
        let (path, name, symlinks) = (path.as_ref(), name.as_ref(), Symlinks::Follow);
        self.change_path(PathChange::ChangeXattr { path, symlinks, name, change }).await
    }

    pub async fn get_xattr(
        &self,
        path: impl AsRef<[u8]>,
        name: impl AsRef<[u8]>,
    ) -> Result<Vec<u8>, Error> {
        let name = name.as_ref();
        let create_query = |node| Ok(Query::GetXattr { node, name: name.into() });
        extract_bytes(self.query_path(path.as_ref(), Symlinks::Follow, create_query).await?)
    }

    /// Returns the names of the extended attributes, sorted.
    pub async fn list_xattrs(&self, path: impl AsRef<[u8]>) -> Result<Vec<Vec<u8>>, Error> {
        let create_query = |node| Ok(Query::ListXattrs { node });
        extract_xattr_names(self.query_path(path.as_ref(), Symlinks::Follow, create_query).await?)
    }

    pub async fn readlink(&self, path: impl AsRef<[u8]>) -> Result<Vec<u8>, Error> {
        let create_query = |node| match node {
            Node::File(file) if file.kind == FileKind::Symlink => Ok(Query::ReadLink { file }),
            _ => Err(Errno::EINVAL),
        };
        extract_bytes(self.query_path(path.as_ref(), Symlinks::NoFollow, create_query).await?)
    }

    /// Takes a snapshot of the directory `path`, and returns a reader of its entries.
    pub async fn read_directory(&self, path: impl AsRef<[u8]>) -> Result<DirectoryReader, Error> {
        let create_query = |node| match node {
            Node::Directory(directory) => Ok(Query::OpenListing { directory }),
            Node::File(_) => Err(Errno::ENOTDIR),
        };
        let output = self.query_path(path.as_ref(), Symlinks::Follow, create_query).await?;
        DirectoryReader::from_output(self, output)
    }

    async fn query_path(
        &self,
        path: &[u8],
        symlinks: Symlinks,
        create_query: impl Fn(Node) -> Result<Query, Errno>,
    ) -> Result<QueryOutput, Error> {
        let mut resolver = Resolver::new(self);
        let mut missing_node = None;
        loop {
            let node = resolver.resolve_node(path, symlinks).await?;
            if missing_node == Some(node) {
                return Err(Errno::ENOENT.into());
            }
            match self.query_until(create_query(node)?, resolver.get_deadline()).await {
                // A rename may have replaced the inode after the lookup, while the path existed.
                Err(Error::Errno(Errno::ENOENT)) => missing_node = Some(node),
                result => return result,
            }
        }
    }

    /// Looks first, so that an existing directory depends on no server that a mkdir would involve.
    async fn ensure_directory(
        &self,
        path: &[u8],
        mode: u16,
        layout: LayoutRequest,
    ) -> Result<DirectoryHandle, Error> {
        if let Some(directory) = self.find_directory(path).await? {
            return Ok(directory);
        }
        match self.mkdir(path, mode, layout).await {
            Err(Error::Errno(Errno::EEXIST)) => {
                self.find_directory(path).await?.ok_or(Errno::EEXIST.into())
            }
            result => Ok(result?.handle),
        }
    }

    async fn find_directory(&self, path: &[u8]) -> Result<Option<DirectoryHandle>, Error> {
        match self.resolve_path(path, Symlinks::Follow).await {
            Ok(Node::Directory(directory)) => Ok(Some(directory)),
            Ok(Node::File(_)) | Err(Error::Errno(Errno::ENOENT)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
