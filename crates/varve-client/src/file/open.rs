//! The calls of [`Client`] that concern file data.

use std::sync::Arc;

use varve_proto::{
    ACCESS_EXECUTE, ACCESS_READ, ACCESS_WRITE, Attributes, Change, ChangeOutput, DataChange,
    DataLayout, DataServerStatus, DataState, DirectoryHandle, Errno, FileHandle, FileKind,
    FileState, InodeId, MonotonicTime, Name, NewFile, Node, Query, QueryOutput,
};

use super::File;
use super::pool::Deadline;
use super::service::DataService;
use crate::{Client, Error, Symlinks};

/// How a file is opened.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct OpenOptions {
    pub read: bool,
    pub write: bool,
    /// Truncates the file to 0 bytes, which requires write permission.
    pub truncate: bool,
    /// Permits reads, but requires execute permission instead of read permission.
    pub execute: bool,
}

impl OpenOptions {
    pub const READ: Self = Self { read: true, write: false, truncate: false, execute: false };
    pub const WRITE: Self = Self { read: false, write: true, ..Self::READ };
    pub const READ_WRITE: Self = Self { write: true, ..Self::READ };

    fn get_access(self) -> u16 {
        let read_access =
            if self.execute { ACCESS_EXECUTE } else { ACCESS_READ * u16::from(self.read) };
        read_access | (ACCESS_WRITE * u16::from(self.write || self.truncate))
    }
}

/// Sums over the data servers that are connected.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DataSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

impl Client {
    /// Opens the regular file at `path`.
    pub async fn open(&self, path: impl AsRef<[u8]>, options: OpenOptions) -> Result<File, Error> {
        let mut removed_file = None;
        loop {
            let link_time = self.get_engine().get_time();
            let Node::File(file) = self.resolve_path(path.as_ref(), Symlinks::Follow).await? else {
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
        let (parent, name) = self.resolve_parent(path).await?;
        Ok(self.create_open_file(parent, name, mode, OpenOptions::READ_WRITE).await?.0)
    }

    /// Opens a regular file. Reads see every write that was synced before, on any client. A file
    /// without links gives `ENOENT`, unless this client has it open.
    pub async fn open_file(&self, file: FileHandle, options: OpenOptions) -> Result<File, Error> {
        self.open_linked_file(file, options, None).await
    }

    /// Like [`Self::open_file`]. If a lookup that started at `link_time` found the file, it can be
    /// opened for one hold term from then, even if it has been removed or replaced since.
    pub async fn open_linked_file(
        &self,
        file: FileHandle,
        options: OpenOptions,
        link_time: Option<MonotonicTime>,
    ) -> Result<File, Error> {
        if file.kind != FileKind::Regular {
            return Err(Errno::EINVAL.into());
        }
        let (service, inode) = (self.get_data_service()?, file.inode);
        let mut known_file = service.find_file(inode);
        if let Some(file) = &known_file {
            match file.ensure_open_lease(self).await {
                Err(error) if error == Errno::ESTALE => known_file = None,
                result => result?,
            }
        }
        let send_time = self.get_engine().get_time();
        let mut file_state = self.get_file_state(inode, options.get_access()).await?;
        if file_state.data.is_none() {
            let layout = service.pool.choose_layout().await.unwrap_or_default();
            self.change_file_data(inode, DataChange::Initialize { layout }).await?;
            file_state = self.get_file_state(inode, 0).await?;
        }
        let shared = match known_file {
            Some(file) => file,
            None if file_state.link_count == 0 => {
                let is_held = |&time: &_| self.get_engine().get_time() < time + service.hold_term;
                service.register_file(self, inode, link_time.filter(is_held).ok_or(Errno::ENOENT)?)
            }
            None => service.register_file(self, inode, send_time),
        };
        shared.merge_state(file_state, send_time);
        shared.state.lock().read_ahead.clear();
        let file = File::new(self.clone(), shared, options);
        if options.truncate {
            file.set_size(0).await?;
        }
        Ok(file)
    }

    /// Creates a regular file exclusively and opens it, in one round trip.
    pub async fn create_open_file(
        &self,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        options: OpenOptions,
    ) -> Result<(File, Attributes), Error> {
        let service = self.get_data_service()?;
        // Without a usable data server, the layout is left to the first flush.
        let layout: DataLayout = service.pool.choose_layout().await.unwrap_or_default();
        let send_time = self.get_engine().get_time();
        let new_file = NewFile::OpenRegular { layout: layout.clone() };
        let created = self.create_at(parent, name, new_file, mode).await?;
        let shared = service.register_file(self, created.handle.inode, send_time);
        let (time, data) = (created.time, Some(DataState { layout, ..DataState::default() }));
        let file_state =
            FileState { size: 0, link_count: 1, modify_time: time, change_time: time, data };
        shared.merge_state(file_state, send_time);
        let attributes = Attributes {
            node: Node::File(created.handle),
            permissions: created.permissions,
            link_count: 1,
            size: 0,
            device: 0,
            default_stripe_count: 0,
            access_time: time,
            modify_time: time,
            change_time: time,
            contents: Default::default(),
        };
        Ok((File::new(self.clone(), shared, options), attributes))
    }

    /// Sets the size of a regular file, which requires write permission.
    pub async fn truncate_file(&self, file: FileHandle, size: u64) -> Result<(), Error> {
        self.open_file(file, OpenOptions::WRITE).await?.truncate(size).await
    }

    /// Commits this client's buffered writes to `inode`, if there are any. Call it before setting
    /// the modification time, which a later commit would overwrite.
    pub async fn sync_file(&self, inode: InodeId) -> Result<(), Error> {
        match self.get_data_service()?.find_file(inode) {
            Some(file) => file.wait_for_flush(self).await,
            None => Ok(()),
        }
    }

    /// Adds the size and the times of this client's uncommitted writes to `attributes`.
    pub fn overlay_attributes(&self, attributes: &mut Attributes) {
        let service = self.get_data_service().ok();
        if let Some(file) =
            service.and_then(|service| service.find_file(attributes.node.get_inode()))
        {
            file.overlay_attributes(attributes);
        }
    }

    /// Returns each data server's status, in index order. It is current unless the server takes
    /// over 250 ms to answer.
    pub async fn get_data_server_statuses(&self) -> Vec<Result<DataServerStatus, Error>> {
        let Ok(service) = self.get_data_service() else { return Vec::new() };
        service.pool.fetch_statuses().await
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

    pub(super) async fn change_file_data(
        &self,
        inode: InodeId,
        change: DataChange,
    ) -> Result<ChangeOutput, Error> {
        Ok(self.change(Change::Data { inode, change }).await?.output)
    }

    pub(super) fn get_data_service(&self) -> Result<&Arc<DataService>, Error> {
        let message = "file data needs a client that a Connector created";
        self.shared.data_service.get().ok_or_else(|| Error::Rejected(message.into()))
    }

    pub(super) fn get_data_deadline(&self) -> Deadline {
        tokio::time::Instant::now().checked_add(self.get_timeout()?)
    }
}
