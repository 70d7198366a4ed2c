//! What runs a client's calls, below path resolution: this process, or a mount's process.

mod in_process;

use std::pin::Pin;

use async_trait::async_trait;
use futures::future::BoxFuture;
use varve_proto::{
    Attributes, Change, DataServerStatus, DirectoryHandle, Errno, FileHandle, LastRead, ListingId,
    MonotonicTime, Name, SnapshotEpoch,
};

pub(crate) use self::in_process::InProcess;
use crate::engine::{CallRequest, CallResponse};
use crate::{Client, Error, File, OpenOptions, Request};

pub(crate) type CallFuture =
    Pin<Box<dyn Future<Output = Result<CallResponse, Error>> + Send + Sync>>;

/// Where the result of a started call will be.
pub(crate) enum CallHandle {
    /// In the client's engine, at this index. Such a call needs no allocation.
    Engine(usize),
    Future(CallFuture),
}

/// In each method, `client` has this backend, and supplies the credentials and the timeout. Methods
/// without a comment implement the method of [`Client`] with that name. The defaults are those of a
/// read-only backend that keeps no state.
#[async_trait]
pub(crate) trait Backend: Send + Sync {
    /// Returns whether a mount's process runs the calls.
    fn is_proxied(&self) -> bool {
        false
    }

    /// Starts a change or a query.
    fn start_call(
        &self,
        client: &Client,
        request: CallRequest,
        deadline: MonotonicTime,
    ) -> Result<CallHandle, Error>;

    /// Implements [`Client::at_snapshot`], which sets the result's credentials and timeout.
    fn open_snapshot(&self, client: &Client, snapshot: SnapshotEpoch) -> Result<Client, Error> {
        Ok(crate::snapshot::create_snapshot_client(client, snapshot))
    }

    /// Looks up a prefix of `names`, each in the directory before it. Returns `None` if that would
    /// save nothing over single lookups. `last` only extends their path hint.
    fn walk_directories<'a>(
        &'a self,
        _client: &'a Client,
        _directory: DirectoryHandle,
        _names: &[Name],
        _last: Option<&(Name, LastRead)>,
        _deadline: MonotonicTime,
    ) -> Option<BoxFuture<'a, Result<Vec<DirectoryHandle>, Error>>> {
        None
    }

    async fn resolve_open_directory(
        &self,
        _: &Client,
        _: std::os::fd::OwnedFd,
        _: varve_proto::InodeId,
    ) -> Result<DirectoryHandle, Error> {
        Err(Errno::EOPNOTSUPP.into())
    }

    /// Releases the snapshot of a listing, without waiting.
    fn close_listing(&self, _: &Client, _: ListingId) {}

    async fn prepare_request(&self, _: &Client, _: Change) -> Result<Request, Error> {
        Err(Errno::EROFS.into())
    }

    async fn acknowledge_request(&self, _: &Client, _: &Request) -> Result<(), Error> {
        Err(Errno::EROFS.into())
    }

    async fn open_linked_file(
        &self,
        client: &Client,
        file: FileHandle,
        options: OpenOptions,
        link_time: Option<MonotonicTime>,
    ) -> Result<File, Error>;

    async fn create_open_file(
        &self,
        _client: &Client,
        _parent: DirectoryHandle,
        _name: Name,
        _mode: u16,
        _options: OpenOptions,
    ) -> Result<(File, Attributes), Error> {
        Err(Errno::EROFS.into())
    }

    async fn truncate_file(&self, _: &Client, _: FileHandle, _size: u64) -> Result<(), Error> {
        Err(Errno::EROFS.into())
    }

    async fn get_data_server_statuses(
        &self,
        client: &Client,
    ) -> Vec<Result<DataServerStatus, Error>>;

    async fn close(&self, _: &Client) {}
}
