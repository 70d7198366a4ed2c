//! The calls of [`Client`] that concern file data.

use std::sync::Arc;

use varve_proto::{
    ACCESS_EXECUTE, ACCESS_READ, ACCESS_WRITE, Attributes, Change, ChangeOutput, ContentState,
    DataChange, DataServerStatus, DirectoryHandle, Errno, FileGeneration, FileHandle, FileKind,
    FileState, InodeId, MonotonicTime, Name, NewFile, Node, Query, QueryOutput,
};

use super::open_file::OpenFile;
use super::placement::{choose_layout, fetch_statuses};
use super::service::DataService;
use super::state::MappingClaim;
use crate::file_route::FileRoute;
use crate::local::{LocalCall, LocalFile, LocalOutput};
use crate::{Client, DirectFile, Error, File, Symlinks};

/// How a file is opened.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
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

    /// Opens a regular file. A file without links gives `ENOENT`, unless this client has it open.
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
        if self.is_local() {
            return Ok(File(FileRoute::Local(
                Box::pin(LocalFile::open_file(self, file, options)).await?,
            )));
        }
        let shared = self.open_inode(file, options.get_access(), link_time).await?;
        let file = DirectFile::new(self.clone(), shared, options);
        if options.truncate {
            Box::pin(file.shared.truncate_file(self, 0)).await?;
        }
        Ok(File(FileRoute::Direct(file)))
    }

    async fn open_inode(
        &self,
        file: FileHandle,
        access: u16,
        link_time: Option<MonotonicTime>,
    ) -> Result<Arc<OpenFile>, Error> {
        if file.kind != FileKind::Regular {
            return Err(Errno::EINVAL.into());
        }
        let service = self.get_data_service()?;
        let inode = file.inode;
        let mut known_file = service.find_file(inode);
        if let Some(file) = &known_file {
            match file.ensure_open_lease(self).await {
                Err(error) if error == Errno::ESTALE => known_file = None,
                result => result?,
            }
        }
        let send_time = self.get_engine().get_time();
        let mut file_state = self.get_file_state(inode, access).await?;
        if file_state.data.is_none() {
            let layout = choose_layout(&service.engine).await.unwrap_or_default();
            self.change_file_data(inode, DataChange::Initialize { layout }).await?;
            file_state = self.get_file_state(inode, 0).await?;
        }
        let link_time = if known_file.is_none() && file_state.link_count == 0 {
            let is_recent = |&time: &_| self.get_engine().get_time() < time + service.hold_term;
            link_time.filter(is_recent).ok_or(Errno::ENOENT)?
        } else {
            send_time
        };
        Ok(service.register_file(self, inode, (file_state, send_time), link_time))
    }

    /// Creates a regular file exclusively and opens it, in one round trip.
    pub async fn create_open_file(
        &self,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        options: OpenOptions,
    ) -> Result<(File, Attributes), Error> {
        if self.is_local() {
            let (file, attributes) =
                Box::pin(LocalFile::create_file(self, parent, name, mode, options)).await?;
            return Ok((File(FileRoute::Local(file)), attributes));
        }
        let service = self.get_data_service()?;
        // Without a usable data server, the layout is left to the first flush.
        let layout = choose_layout(&service.engine).await.unwrap_or_default();
        let send_time = self.get_engine().get_time();
        let home = parent.get_entry_shard(&name);
        let _pending = service.pending_creates.start_create(home, service.allocate_sequence());
        let new_file = match options.write {
            true => {
                NewFile::LeasedRegular { layout, holder: service.holder, is_mappable: options.read }
            }
            false => NewFile::OpenRegular { layout },
        };
        let data = new_file.create_data_state(Default::default()).expect("the file is regular");
        let created = self.create_at(parent, name, new_file, mode).await?;
        let time = created.time;
        let contents = ContentState::Stable(data.generation);
        let data = Some(data);
        let file_state =
            FileState { size: 0, link_count: 1, modify_time: time, change_time: time, data };
        let inode = created.handle.inode;
        let shared = service.register_file(self, inode, (file_state, send_time), send_time);
        let file = DirectFile::new(self.clone(), shared, options);
        if options.write {
            // Another task of this client may already have opened the file and replaced the lease.
            let _order = file.shared.lease_order.write().await;
            let mut state = file.shared.state.lock();
            if state.lease.is_none() && state.expiration_count == 0 {
                state.accept_lease(FileGeneration(0));
            }
            if options.read && state.mapping == MappingClaim::Absent {
                state.mapping = MappingClaim::Held;
            }
        }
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
            contents,
        };
        Ok((File(FileRoute::Direct(file)), attributes))
    }

    /// Sets the size of a regular file, which requires write permission.
    pub async fn truncate_file(&self, file: FileHandle, size: u64) -> Result<(), Error> {
        if self.is_local() {
            let file = self.open_file(file, OpenOptions::WRITE).await?;
            return file.truncate(size).await;
        }
        self.open_inode(file, ACCESS_WRITE, None).await?.truncate_file(self, size).await
    }

    /// Commits this client's buffered writes to `inode`, if there are any.
    pub async fn sync_file(&self, inode: InodeId) -> Result<(), Error> {
        match self.get_data_service()?.find_file(inode) {
            Some(file) => file.wait_for_flush(self).await,
            None => Ok(()),
        }
    }

    /// Returns each data server's status, in index order. It is current unless the server takes
    /// over 250 ms to answer.
    pub async fn get_data_server_statuses(&self) -> Vec<Result<DataServerStatus, Error>> {
        if self.is_local() {
            return match self
                .run_local_call(LocalCall::GetDataServerStatuses, self.compute_deadline())
                .await
            {
                Ok(LocalOutput::DataServerStatuses(statuses)) => statuses,
                Ok(output) => vec![Err(Error::from_unexpected_reply(output))],
                Err(error) => vec![Err(error)],
            };
        }
        let Ok(service) = self.get_data_service() else { return Vec::new() };
        fetch_statuses(&service.engine).await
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
        let message = "file data needs a client with a data engine";
        self.shared.data_service.get().ok_or_else(|| Error::Rejected(message.into()))
    }
}
