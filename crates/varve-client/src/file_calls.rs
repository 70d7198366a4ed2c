//! The calls of [`Client`] that concern file data.

use std::sync::Arc;

use varve_proto::{
    Attributes, DataServerStatus, DirectoryHandle, Errno, FileHandle, FileState, InodeId,
    MonotonicTime, Name, Node, Query, QueryOutput,
};

use crate::data_engine::DataEngine;
use crate::file::{self, DataService};
use crate::file::{Linkage, create_file};
use crate::handle::extract_attributes;
use crate::path_change::Resolver;
use crate::{
    ChangeListener, Client, Error, File, FileSubscription, OpenOptions, RelativePath, Symlinks,
};

/// Sums over the data servers that are connected.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DataSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

impl Client {
    /// Opens the regular file at `path`.
    pub async fn open(&self, path: impl AsRef<[u8]>, options: OpenOptions) -> Result<File, Error> {
        self.open_relative_path(RelativePath::from_root(path.as_ref()), options).await
    }

    #[doc(hidden)]
    pub async fn open_relative_path(
        &self,
        path: RelativePath<'_>,
        options: OpenOptions,
    ) -> Result<File, Error> {
        let mut removed_file = None;
        loop {
            let link_time = self.get_engine().get_time();
            let Node::File(file) = path.resolve_node(self, Symlinks::Follow).await? else {
                return Err(Errno::EISDIR.into());
            };
            // A writer must not get a replaced file while the path names another.
            let link_time = (!options.write && !options.truncate).then_some(link_time);
            match self.open_linked_file(file, options, link_time).await {
                // A rename may have replaced the file after the lookup, while the path existed.
                Err(error) if error == Errno::ENOENT && removed_file != Some(file) => {
                    removed_file = Some(file);
                }
                result => return result,
            }
        }
    }

    /// Creates the regular file at `path`, exclusively, and opens it for reading and writing.
    pub async fn create_and_open(&self, path: impl AsRef<[u8]>, mode: u16) -> Result<File, Error> {
        let (parent, name) = Resolver::new(self).resolve_new_file(path.as_ref(), true).await?;
        Ok(self.create_open_file(parent, name, mode, OpenOptions::READ_WRITE).await?.0)
    }

    /// Opens a regular file. A file without links gives `ENOENT`, unless this client has it open.
    pub async fn open_file(&self, file: FileHandle, options: OpenOptions) -> Result<File, Error> {
        self.open_linked_file(file, options, None).await
    }

    /// Like [`Self::open_file`]. If a lookup that started at `link_time` found the file, it can be
    /// opened for one open lease term from then, even if it has been removed or replaced since.
    pub async fn open_linked_file(
        &self,
        file: FileHandle,
        options: OpenOptions,
        link_time: Option<MonotonicTime>,
    ) -> Result<File, Error> {
        self.shared.backend.open_linked_file(self, file, options, link_time).await
    }

    /// Creates a regular file exclusively and opens it, in one round trip.
    pub async fn create_open_file(
        &self,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        options: OpenOptions,
    ) -> Result<(File, Attributes), Error> {
        self.shared.backend.create_open_file(self, parent, name, mode, options).await
    }

    /// Like `O_TMPFILE` in `parent`. With `is_linkable`, [`Self::link_at`] can give the file its first
    /// name while it is open. Gives `EINVAL` without `options.write`, and `EOPNOTSUPP` for a client of a
    /// mount or a snapshot.
    pub async fn create_temporary_file(
        &self,
        parent: DirectoryHandle,
        mode: u16,
        options: OpenOptions,
        is_linkable: bool,
    ) -> Result<(File, Attributes), Error> {
        if !options.write {
            return Err(Errno::EINVAL.into());
        }
        self.get_data_service().map_err(|_| Errno::EOPNOTSUPP)?;
        let linkage = Linkage::Temporary { is_linkable };
        let (file, attributes) = create_file(self, parent, linkage, mode, options).await?;
        Ok((File::new(file), attributes))
    }

    /// Sets the size of a regular file, which requires write permission.
    pub async fn truncate_file(&self, file: FileHandle, size: u64) -> Result<(), Error> {
        self.shared.backend.truncate_file(self, file, size).await
    }

    /// Makes this client a subscriber, as a mount is. From now on, each of its writes and truncations
    /// must be followed by [`Self::publish_change`]. Gives `EEXIST` if it has a listener.
    pub fn set_change_listener(&self, listener: ChangeListener) -> Result<(), Error> {
        let result = self.get_data_service()?.subscriptions.listener.set(listener);
        result.map_err(|_| varve_proto::Errno::EEXIST.into())
    }

    /// Makes other clients' writes and truncations of `inode` wait for the change listener, for up to
    /// the open lease term. That holds once the caller has read the file's attributes after this call.
    pub async fn subscribe_to_file(&self, inode: InodeId) -> Result<FileSubscription, Error> {
        self.get_data_service()?.subscribe_to_file(self, inode).await
    }

    /// Waits until the other subscribers of `inode` have handled this client's earlier writes.
    pub async fn publish_change(&self, inode: InodeId) -> Result<(), Error> {
        self.get_data_service()?.publish_change(self, inode, file::ChangeKind::Contents).await
    }

    /// A subscriber calls this before each read of bytes that it keeps, and from then on its listener
    /// must not return [`crate::ChangeOutcome::SizeOnly`] while it has those bytes or is reading them.
    pub async fn watch_contents(&self, inode: InodeId) -> Result<(), Error> {
        self.get_data_service()?.watch_contents(self, inode).await
    }

    /// Gives `ETXTBSY` if this client has `inode` open for execution. It precedes an open for writing that
    /// a mount's kernel does not see.
    #[doc(hidden)]
    pub async fn check_own_executions(&self, inode: InodeId) -> Result<(), Error> {
        self.get_data_service()?.check_own_executions(inode).await
    }

    /// Commits this client's buffered writes to `inode`, if there are any.
    pub async fn sync_file(&self, inode: InodeId) -> Result<(), Error> {
        self.get_data_service()?.sync_file(self, inode).await
    }

    /// Commits this client's buffered writes to all files, also to those that are closed.
    pub async fn sync_all_files(&self) -> Result<(), Error> {
        self.get_data_service()?.sync_all_files(self).await
    }

    /// Makes [`Self::check_discarded_writes`] fail, for the writes that a crashed process may have lost.
    #[doc(hidden)]
    pub fn record_possible_loss(&self) -> Result<(), Error> {
        *self.get_data_service()?.unreported_loss.lock() = Some(varve_proto::Errno::EIO.into());
        Ok(())
    }

    /// Fails if buffered writes to any file were discarded since the last call with `clears_error`.
    pub fn check_discarded_writes(&self, clears_error: bool) -> Result<(), Error> {
        let mut loss = self.get_data_service()?.unreported_loss.lock();
        let error = if clears_error { loss.take() } else { loss.clone() };
        error.map_or(Ok(()), Err)
    }

    /// Adds the uncommitted writes of all clients to `attributes` that are
    /// [`varve_proto::ContentState::Provisional`]. Every stat call does this; [`Self::query`] does not.
    #[inline]
    pub async fn complete_attributes(&self, attributes: Attributes) -> Result<Attributes, Error> {
        if !file::may_lack_writes(self, &attributes) || self.get_data_service().is_err() {
            return Ok(attributes);
        }
        Box::pin(file::fetch_uncommitted_writes(self, attributes)).await
    }

    /// Like [`Self::get_attributes_of`], but returns [`varve_proto::ContentState::Provisional`] attributes instead of
    /// waiting for an unresponsive writer or a data server. Their size and times may lack writes.
    pub async fn try_get_attributes_of(&self, node: Node) -> Result<Attributes, Error> {
        let attributes = extract_attributes(self.query(Query::GetAttributes { node }).await?)?;
        Ok(file::try_complete_attributes(self, attributes).await)
    }

    /// Does what [`Self::complete_attributes`] does, if that needs no request because this client
    /// is the file's only writer.
    pub fn overlay_attributes(&self, attributes: &mut Attributes) {
        file::overlay_own_writes(self, attributes);
    }

    /// Returns each data server's status, in index order. It is current unless the server takes
    /// over 250 ms to answer.
    pub async fn get_data_server_statuses(&self) -> Vec<Result<DataServerStatus, Error>> {
        self.shared.backend.get_data_server_statuses(self).await
    }

    pub async fn get_data_space(&self) -> DataSpace {
        let statuses = self.get_data_server_statuses().await.into_iter().flatten();
        statuses.fold(DataSpace::default(), |sums, status| DataSpace {
            total_bytes: sums.total_bytes + status.total_bytes,
            free_bytes: sums.free_bytes + status.free_bytes,
        })
    }

    /// Returns a regular file's committed size and data state. Requires the `ACCESS_*` bits of
    /// `access`.
    pub async fn get_file_state(&self, inode: InodeId, access: u16) -> Result<FileState, Error> {
        match self.query(Query::GetFileState { inode, access }).await? {
            QueryOutput::FileState(state) => Ok(*state),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Enables the file calls of a client from [`Self::from_engine`].
    ///
    /// # Panics
    /// If the client has a data engine.
    pub fn attach_data_engine(&self, engine: Arc<DataEngine>) {
        DataService::attach_to_client(self, engine);
    }

    #[doc(hidden)]
    pub fn get_data_service(&self) -> Result<&Arc<DataService>, Error> {
        let message = "file data needs a client with a data engine";
        self.shared.data_service.get().ok_or_else(|| Error::Rejected(message.into()))
    }
}
