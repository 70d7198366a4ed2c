//! Path resolution, as in Linux: a sequence of lookups, each of them linearizable.

use std::borrow::Cow;
use std::ops::Range;

use smallvec::SmallVec;
use varve_proto::limits::{MAX_PATH_BYTES, MAX_SYMLINK_DEPTH};
use varve_proto::{
    ACCESS_EXECUTE, Attributes, CapabilitySet, ContentState, DirectoryHandle, Errno, FileHandle,
    FileKind, LastRead, LayoutRequest, MonotonicTime, Name, Node, PathHint, Query,
};

use crate::handle::{extract_attributes, extract_bytes};
use crate::proxy::MAX_WALK_NAME_COUNT;
use crate::{Client, Error};

/// Whether a symbolic link in the last component of a path is followed. Others always are.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Symlinks {
    Follow,
    NoFollow,
}

/// The last component of a path.
pub(crate) enum LastComponent {
    Name(Name),
    Dot,
    DotDot,
    /// The path has only slashes.
    Root,
}

/// A path in the course of resolution. A relative path starts at the root.
pub(crate) struct Walk<'a> {
    client: &'a Client,
    /// The caller's path, or a link's target followed by what remained of the path.
    path: Cow<'a, [u8]>,
    /// The next component of `path`. It is empty only if the path has none.
    component: Range<usize>,
    /// The directory that holds `component`.
    pub(crate) directory: DirectoryHandle,
    /// The directories that led to `directory`, without the root, for `..`.
    ancestors: SmallVec<[DirectoryHandle; 4]>,
    symlink_count: usize,
    /// Whether the walk has started at a handle of the caller.
    is_relative: bool,
    /// How many bytes at the end of `path` are the caller's, and not those of a link.
    caller_byte_count: usize,
    /// Shared by all calls of the operation. The first cache read sets it if it is unset.
    deadline: Option<MonotonicTime>,
    /// What the operation reads of the last component, if anything. It only selects the path hint.
    last_read: Option<LastRead>,
}

#[inline]
fn find_component(path: &[u8], offset: usize) -> Range<usize> {
    let start = offset + path[offset..].iter().take_while(|&&byte| byte == b'/').count();
    start..memchr::memchr(b'/', &path[start..]).map_or(path.len(), |length| start + length)
}

impl<'a> Walk<'a> {
    #[inline]
    pub(crate) fn new(
        client: &'a Client,
        path: &'a [u8],
        deadline: Option<MonotonicTime>,
    ) -> Result<Self, Errno> {
        match path.len() {
            0 => Err(Errno::ENOENT),
            1..=MAX_PATH_BYTES => Ok(Self {
                client,
                path: path.into(),
                component: find_component(path, 0),
                directory: client.get_root(),
                ancestors: SmallVec::new(),
                symlink_count: 0,
                is_relative: false,
                caller_byte_count: path.len(),
                deadline,
                last_read: None,
            }),
            _ => Err(Errno::ENAMETOOLONG),
        }
    }

    /// See [`crate::RelativePath::directories`].
    #[inline]
    pub(crate) fn with_start(mut self, directories: &[DirectoryHandle]) -> Self {
        directories.iter().for_each(|&directory| self.enter_directory(directory));
        self.is_relative = !directories.is_empty();
        self
    }

    #[inline]
    pub(crate) fn get_deadline(&mut self) -> MonotonicTime {
        *self.deadline.get_or_insert_with(|| self.client.compute_deadline())
    }

    /// At the last component, returns whether the path requires it to be a directory.
    #[inline]
    pub(crate) fn has_trailing_slash(&self) -> bool {
        self.component.end < self.path.len()
    }

    /// Resolves all components but the last, which it returns. `directory` is then its parent.
    #[inline]
    pub(crate) async fn resolve_parent(&mut self) -> Result<LastComponent, Error> {
        while !self.skip_cached_components()? {
            // Boxed to keep the future of a warm walk small.
            Box::pin(self.resolve_inner_component()).await?;
        }
        let last = self.parse_component()?;
        if matches!(last, LastComponent::Dot | LastComponent::DotDot) {
            Box::pin(self.check_search_permission()).await?;
        }
        Ok(last)
    }

    /// Creates the missing directories before the last component, in one pass over the path.
    pub(crate) async fn create_ancestors(&mut self, mode: u16) -> Result<(), Error> {
        let mut last_remaining_bytes = None;
        loop {
            match self.resolve_parent().await {
                Err(Error::Errno(Errno::ENOENT)) => {}
                result => return result.map(drop),
            }
            let remaining_bytes = self.path.len() - self.component.start;
            if remaining_bytes > self.caller_byte_count {
                // The caller's component is a dangling symbolic link.
                return Err(Errno::EEXIST.into());
            }
            let is_repeated =
                last_remaining_bytes.replace(remaining_bytes) == Some(remaining_bytes);
            let (LastComponent::Name(name), false) = (self.parse_component()?, is_repeated) else {
                return Err(Errno::ENOENT.into());
            };
            match self.client.mkdir_at(self.directory, name, mode, LayoutRequest::Default).await {
                Ok(_) | Err(Error::Errno(Errno::EEXIST)) => self.deadline = None,
                Err(error) => return Err(error),
            }
        }
    }

    /// Resolves the whole path.
    pub(crate) async fn resolve_node(&mut self, symlinks: Symlinks) -> Result<Node, Error> {
        self.last_read = Some(LastRead::Entry);
        let last = self.resolve_parent().await?;
        self.resolve_last(last, symlinks).await
    }

    /// Resolves the rest of the path, after `resolve_parent` has returned `last`.
    pub(crate) async fn resolve_last(
        &mut self,
        mut last: LastComponent,
        symlinks: Symlinks,
    ) -> Result<Node, Error> {
        loop {
            let name = match last {
                LastComponent::Name(name) => name,
                last => return Ok(Node::Directory(self.select_directory(&last))),
            };
            let node = self.client.fetch_entry(self.directory, name, self.get_deadline()).await?;
            match self.find_link_to_follow(node, symlinks)? {
                Some(link) => Box::pin(self.follow_symlink(link)).await?,
                None => return Ok(node),
            }
            last = self.resolve_parent().await?;
        }
    }

    /// Resolves the whole path, and reads the last entry and its inode in one call.
    pub(crate) async fn read_attributes(
        &mut self,
        symlinks: Symlinks,
    ) -> Result<Attributes, Error> {
        self.last_read = Some(LastRead::Attributes);
        loop {
            let query = match self.resolve_parent().await? {
                LastComponent::Name(name) => Query::Stat { parent: self.directory, name },
                last => {
                    Query::GetAttributes { node: Node::Directory(self.select_directory(&last)) }
                }
            };
            let attributes =
                extract_attributes(self.client.query_until(query, self.get_deadline()).await?)?;
            if let Some(link) = self.find_link_to_follow(attributes.node, symlinks)? {
                Box::pin(self.follow_symlink(link)).await?;
            } else if attributes.contents == ContentState::Provisional
                && let LastComponent::Name(name) = self.parse_component()?
            {
                let deadline = self.get_deadline();
                let completion =
                    self.client.complete_stat(self.directory, &name, attributes, deadline);
                if let Some(attributes) = Box::pin(completion).await? {
                    return Ok(attributes);
                }
            } else {
                return Ok(attributes);
            }
        }
    }

    /// Advances over cached directories. Returns whether `component` is the last one.
    #[inline]
    fn skip_cached_components(&mut self) -> Result<bool, Errno> {
        let client = self.client;
        client.get_engine().read_cache(|cache| {
            self.deadline.get_or_insert_with(|| client.compute_deadline_from(cache.get_time()));
            loop {
                let next = find_component(&self.path, self.component.end);
                if next.is_empty() {
                    return Ok(true);
                }
                let name = &self.path[self.component.clone()];
                let Some((Some(Node::Directory(found)), control)) =
                    cache.find_entry(&self.directory, name)
                else {
                    return Ok(false);
                };
                client.check_search_permission(&control)?;
                self.enter_directory(found);
                self.component = next;
            }
        })
    }

    /// Returns the next inner components, up to one that is no name. If the last component follows them
    /// and the operation reads it, also returns that.
    fn list_next_names(&self) -> (Vec<Name>, Option<(Name, LastRead)>) {
        let (mut names, mut component) = (Vec::new(), self.component.clone());
        while let Ok(name) = Name::new(&self.path[component.clone()]) {
            component = find_component(&self.path, component.end);
            if component.is_empty() {
                return (names, self.last_read.map(|last_read| (name, last_read)));
            } else if names.len() == MAX_WALK_NAME_COUNT {
                break;
            }
            names.push(name);
        }
        (names, None)
    }

    /// Lets the backend advance over several directories in one exchange. Returns whether
    /// it has advanced.
    async fn skip_components_in_backend(
        &mut self,
        names: &[Name],
        last: Option<&(Name, LastRead)>,
    ) -> Result<bool, Error> {
        let (client, deadline) = (self.client, self.get_deadline());
        let Some(walk) =
            client.shared.backend.walk_directories(client, self.directory, names, last, deadline)
        else {
            return Ok(false);
        };
        let directories = walk.await?;
        for &directory in &directories {
            self.enter_directory(directory);
            self.component = find_component(&self.path, self.component.end);
        }
        Ok(!directories.is_empty())
    }

    async fn resolve_inner_component(&mut self) -> Result<(), Error> {
        let (names, last) = self.list_next_names();
        if self.skip_components_in_backend(&names, last.as_ref()).await? {
            return Ok(());
        }
        match self.parse_component()? {
            LastComponent::Name(name) => {
                let client = self.client.with_path_hint(PathHint::from_names(&names[1..], last));
                match client.fetch_entry(self.directory, name, self.get_deadline()).await? {
                    Node::Directory(directory) => self.enter_directory(directory),
                    Node::File(link) if link.kind == FileKind::Symlink => {
                        return self.follow_symlink(link).await;
                    }
                    Node::File(_) => return Err(Errno::ENOTDIR.into()),
                }
            }
            LastComponent::DotDot => {
                self.check_search_permission().await?;
                self.directory = self.ancestors.pop().unwrap_or(self.client.get_root());
            }
            // The next component checks the search permission of the same directory.
            LastComponent::Dot | LastComponent::Root => {}
        }
        self.component = find_component(&self.path, self.component.end);
        Ok(())
    }

    #[inline]
    fn enter_directory(&mut self, directory: DirectoryHandle) {
        let parent = std::mem::replace(&mut self.directory, directory);
        if parent.inode != varve_proto::InodeId::ROOT {
            self.ancestors.push(parent);
        }
    }

    #[inline]
    fn parse_component(&self) -> Result<LastComponent, Errno> {
        Ok(match &self.path[self.component.clone()] {
            b"" => LastComponent::Root,
            b"." => LastComponent::Dot,
            b".." => LastComponent::DotDot,
            name => LastComponent::Name(Name::new(name)?),
        })
    }

    /// Returns the directory that a last component without a name denotes.
    fn select_directory(&self, last: &LastComponent) -> DirectoryHandle {
        match last {
            LastComponent::DotDot => {
                self.ancestors.last().copied().unwrap_or(self.client.get_root())
            }
            _ => self.directory,
        }
    }

    /// `.` and `..` involve no lookup, so no server checks this for them.
    async fn check_search_permission(&mut self) -> Result<(), Error> {
        if self
            .client
            .get_effective_credentials()
            .has_global_capability(CapabilitySet::DAC_OVERRIDE)
        {
            return Ok(());
        }
        let query =
            Query::CheckAccess { node: Node::Directory(self.directory), access: ACCESS_EXECUTE };
        self.client.query_until(query, self.get_deadline()).await.map(drop)
    }

    /// Returns the link to follow if the last component, which names `node`, does not end the walk.
    #[inline]
    fn find_link_to_follow(
        &self,
        node: Node,
        symlinks: Symlinks,
    ) -> Result<Option<FileHandle>, Errno> {
        let Node::File(file) = node else { return Ok(None) };
        match (file.kind, self.has_trailing_slash()) {
            (FileKind::Symlink, true) => Ok(Some(file)),
            (FileKind::Symlink, false) => Ok((symlinks == Symlinks::Follow).then_some(file)),
            (_, true) => Err(Errno::ENOTDIR),
            (_, false) => Ok(None),
        }
    }

    /// Replaces `component`, which names `link`, with the link's target.
    async fn follow_symlink(&mut self, link: FileHandle) -> Result<(), Error> {
        if self.symlink_count == MAX_SYMLINK_DEPTH {
            return Err(Errno::ELOOP.into());
        }
        let mut path = match self.read_link_target(link).await {
            // The link was removed or replaced after the lookup, so the component is read again.
            Err(Error::Errno(Errno::ENOENT)) => return self.check_link_is_gone(link).await,
            result => result?,
        };
        self.symlink_count += 1;
        match path.first() {
            None => return Err(Errno::ENOENT.into()),
            Some(b'/') if self.is_relative => return Err(Errno::EXDEV.into()),
            Some(b'/') => {
                (self.directory, self.ancestors) = (self.client.get_root(), SmallVec::new())
            }
            Some(_) => {}
        }
        self.caller_byte_count = self.caller_byte_count.min(self.path.len() - self.component.end);
        path.extend_from_slice(&self.path[self.component.end..]);
        self.component = find_component(&path, 0);
        self.path = path.into();
        Ok(())
    }

    async fn read_link_target(&mut self, link: FileHandle) -> Result<Vec<u8>, Error> {
        if find_component(&self.path, self.component.end).is_empty() {
            self.client.check_trailing_link(self.directory, link).await?;
        }
        let query = Query::ReadLink { file: link };
        extract_bytes(self.client.query_until(query, self.get_deadline()).await?)
    }

    /// Prevents an endless walk if an entry names a missing inode, as after the loss of a disk.
    async fn check_link_is_gone(&mut self, link: FileHandle) -> Result<(), Error> {
        let name = Name::new(&self.path[self.component.clone()])?;
        let node = self.client.fetch_entry(self.directory, name, self.get_deadline()).await?;
        if node == Node::File(link) { Err(Errno::ENOENT.into()) } else { Ok(()) }
    }
}
