//! A path in the cluster, with the handles that its resolution has found.

use std::fmt;

use varve_client::{Client, Error, File, OpenOptions, PathChange, RelativePath, Symlinks};
use varve_proto::{
    Attributes, Change, DirectoryHandle, Errno, Name, NewFile, Node, SNAPSHOT_DIRECTORY_NAME,
};

use crate::text::VarvePath;

/// Its calls look no resolved component up again, because another directory may have that name by then.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct ClusterPath {
    /// From the cluster's root, as it was during the resolution.
    pub text: VarvePath,
    /// The root, and the directories of the first components. Empty if none is resolved.
    directories: Vec<DirectoryHandle>,
    /// The result of the last component's lookup, unless that is a directory or there was none.
    last_lookup: Option<Result<Node, Errno>>,
}

impl From<VarvePath> for ClusterPath {
    fn from(text: VarvePath) -> Self {
        Self { text, directories: Vec::new(), last_lookup: None }
    }
}

impl fmt::Display for ClusterPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(formatter)
    }
}

impl ClusterPath {
    pub(crate) fn create_root(client: &Client) -> Self {
        Self { directories: vec![client.get_root()], ..VarvePath(b"/".into()).into() }
    }

    pub(crate) fn join_name(&self, name: &[u8]) -> Self {
        Self { directories: self.directories.clone(), ..self.text.join_name(name).into() }
    }

    /// Records the result of the last component's lookup. All others are resolved.
    pub(super) fn record_lookup(&mut self, result: Result<Node, Errno>) {
        match result {
            Ok(Node::Directory(directory)) => self.directories.push(directory),
            result => self.last_lookup = Some(result),
        }
    }

    /// Returns whether the path is below the directory of snapshots, which only mounts show.
    pub(super) fn is_in_snapshot(&self) -> bool {
        let mut names = self.text.iterate_names();
        self.directories.len() == 1
            && names.next() == Some(SNAPSHOT_DIRECTORY_NAME.as_bytes())
            && names.next().is_some()
    }

    /// Returns `None` if the parent is the root.
    pub(crate) fn get_parent(&self) -> Option<Self> {
        let text = self.text.split_last().0?;
        let directories = self.directories.iter().take(text.iterate_names().count() + 1);
        Some(Self { directories: directories.copied().collect(), ..text.into() })
    }

    /// Returns the path of what a symbolic link at this path with `target` names.
    pub(crate) fn resolve_link_target(&self, target: &[u8]) -> Self {
        match self.get_parent() {
            Some(parent) if !target.starts_with(b"/") => parent.join_name(target),
            _ => VarvePath(target.into()).into(),
        }
    }

    /// Returns the resolved directories, and the rest of the path.
    pub(crate) fn get_relative_path(&self) -> RelativePath<'_> {
        let resolved_count = self.directories.len();
        let path = self.text.0.splitn(resolved_count + 1, |&byte| byte == b'/').nth(resolved_count);
        let path = path.filter(|path| !path.is_empty() || resolved_count == 0).unwrap_or(b".");
        RelativePath { directories: &self.directories, path }
    }

    /// Returns the result for the whole path, if it is resolved.
    pub(crate) fn get_resolved_node(&self) -> Option<Result<Node, Errno>> {
        let directory = self.directories.get(self.text.iterate_names().count());
        directory.map(|&directory| Ok(Node::Directory(directory))).or(self.last_lookup)
    }

    pub(crate) async fn resolve_node(
        &self,
        client: &Client,
        symlinks: Symlinks,
    ) -> Result<Node, Error> {
        match self.get_resolved_node() {
            Some(result) => Ok(result?),
            None => self.get_relative_path().resolve_node(client, symlinks).await,
        }
    }

    pub(crate) async fn resolve_directory(
        &self,
        client: &Client,
    ) -> Result<DirectoryHandle, Error> {
        match self.resolve_node(client, Symlinks::Follow).await? {
            Node::Directory(directory) => Ok(directory),
            Node::File(_) => Err(Errno::ENOTDIR.into()),
        }
    }

    /// See [`Client::resolve_parent`].
    pub(crate) async fn resolve_parent(
        &self,
        client: &Client,
    ) -> Result<(DirectoryHandle, Name), Error> {
        match (&self.directories[..], self.get_resolved_node()) {
            (&[.., parent, _], Some(Ok(Node::Directory(_)))) => {
                Ok((parent, Name::new(self.text.split_last().1)?))
            }
            _ => self.get_relative_path().resolve_parent(client).await,
        }
    }

    pub(crate) async fn read_attributes(
        &self,
        client: &Client,
        symlinks: Symlinks,
    ) -> Result<Attributes, Error> {
        match self.get_resolved_node() {
            Some(Ok(node @ Node::Directory(_))) => client.get_attributes_of(node).await,
            _ => self.get_relative_path().read_attributes(client, symlinks).await,
        }
    }

    pub(crate) async fn open_file(
        &self,
        client: &Client,
        options: OpenOptions,
    ) -> Result<File, Error> {
        client.open_relative_path(self.get_relative_path(), options).await
    }

    /// See [`Client::create_and_open`].
    pub(crate) async fn create_and_open(&self, client: &Client, mode: u16) -> Result<File, Error> {
        let create = |path| PathChange::Create { path, file: NewFile::Regular, mode };
        let Change::Create { parent, name, .. } = self.resolve_change(client, create).await? else {
            unreachable!("resolution keeps the kind of a change")
        };
        Ok(client.create_open_file(parent, name, mode, OpenOptions::READ_WRITE).await?.0)
    }

    /// Resolves the change that `create_change` returns for this path.
    pub(crate) async fn resolve_change<'a>(
        &'a self,
        client: &Client,
        create_change: impl FnOnce(&'a [u8]) -> PathChange<'a>,
    ) -> Result<Change, Error> {
        self.resolve_change_to(client, self, |_, path| create_change(path)).await
    }

    /// Resolves the change that `create_change` returns for this path and `target`.
    pub(crate) async fn resolve_change_to<'a>(
        &'a self,
        client: &Client,
        target: &'a Self,
        create_change: impl FnOnce(&'a [u8], &'a [u8]) -> PathChange<'a>,
    ) -> Result<Change, Error> {
        let [source, target] = [self, target].map(Self::get_relative_path);
        let change = create_change(source.path, target.path);
        client.resolve_relative_change(change, [source.directories, target.directories]).await
    }
}
