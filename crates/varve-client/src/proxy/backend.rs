//! Runs a client's calls in a mount's process.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::BoxFuture;
use varve_proto::{
    Attributes, Change, ChangeReply, DataServerStatus, DirectoryHandle, Errno, FileHandle, InodeId,
    LastRead, ListingId, MonotonicTime, Name, Query, SnapshotEpoch,
};

use super::connection::ProxyConnection;
use super::connector::{get_descriptor_path, send_request};
use super::file::ProxiedFile;
use super::{ConnectionRequest, ProxyCall, ProxyOutput};
use crate::backend::{Backend, CallHandle};
use crate::engine::{CallRequest, CallResponse};
use crate::{Client, Error, File, MountConnector, OpenOptions, Request};

/// The connector opens the connections to snapshots.
pub(super) struct Proxied(pub(super) Arc<ProxyConnection>, pub(super) MountConnector);

impl Drop for Proxied {
    fn drop(&mut self) {
        self.0.close_connection();
    }
}

#[async_trait]
impl Backend for Proxied {
    fn is_proxied(&self) -> bool {
        true
    }

    fn start_call(
        &self,
        client: &Client,
        request: CallRequest,
        deadline: MonotonicTime,
    ) -> Result<CallHandle, Error> {
        let call = match request {
            CallRequest::Change { change, .. } => ProxyCall::Change(change),
            CallRequest::Query(Query::Lookup {
                parent,
                name,
                requests_lease: true,
                stats_file: false,
            }) if let Some(hint) = client.path_hint.as_deref()
                && client.get_active_version() >= 6 =>
            {
                ProxyCall::HintedLookup { parent, name, hint: hint.clone() }
            }
            CallRequest::Query(query) => ProxyCall::Query(query),
            CallRequest::Probe(shard) => ProxyCall::Probe(shard),
            CallRequest::Submit { change, id } => {
                ProxyCall::Submit(client.create_request(id, change))
            }
            // The mount hands out request IDs only within signed requests.
            CallRequest::Prepare(_) | CallRequest::Acknowledge { .. } => {
                return Err(Errno::EPERM.into());
            }
        };
        let (connection, client) = (self.0.clone(), client.clone());
        Ok(CallHandle::Future(Box::pin(async move {
            match connection.run_call_until(&client, call, deadline).await? {
                ProxyOutput::Changed { output, participant_count } => {
                    Ok(CallResponse::Changed(ChangeReply { result: Ok(output), participant_count }))
                }
                ProxyOutput::Query(output) => Ok(CallResponse::Output(output)),
                output => Err(Error::from_unexpected_reply(output)),
            }
        })))
    }

    /// A handle's proof shows the permissions of one time, so a snapshot has a connection of its own.
    fn open_snapshot(&self, client: &Client, snapshot: SnapshotEpoch) -> Result<Client, Error> {
        let result = self.1.connect_client(client.get_config().options.clone(), Some(snapshot));
        let reader = result.map_err(|error| Error::Rejected(error.to_string().into()))?;
        if reader.get_config().cluster_id != client.get_config().cluster_id {
            return Err(Error::Rejected("another cluster covers the mount".into()));
        }
        Ok(reader)
    }

    fn walk_directories<'a>(
        &'a self,
        client: &'a Client,
        directory: DirectoryHandle,
        names: &[Name],
        last: Option<&(Name, LastRead)>,
        deadline: MonotonicTime,
    ) -> Option<BoxFuture<'a, Result<Vec<DirectoryHandle>, Error>>> {
        if names.is_empty() {
            return None;
        }
        let names = names.to_vec();
        let call = match last.filter(|_| client.get_active_version() >= 6) {
            Some(last) => ProxyCall::HintedWalk { directory, names, last: last.clone() },
            None => ProxyCall::Walk { directory, names },
        };
        Some(Box::pin(async move {
            match self.0.run_call_until(client, call, deadline).await? {
                ProxyOutput::Directories(directories) => Ok(directories),
                output => Err(Error::from_unexpected_reply(output)),
            }
        }))
    }

    async fn resolve_open_directory(
        &self,
        client: &Client,
        directory: OwnedFd,
        inode: InodeId,
    ) -> Result<DirectoryHandle, Error> {
        let request = ConnectionRequest::create_directory_grant(self.0.token);
        send_request(&get_descriptor_path(&directory), &request).map_err(|_| Errno::EOPNOTSUPP)?;
        drop(directory);
        match self.0.run_call(client, ProxyCall::TakeDirectory(inode)).await? {
            ProxyOutput::Directories(directories) if directories.len() == 1 => Ok(directories[0]),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    fn close_listing(&self, _: &Client, listing: ListingId) {
        self.0.close_listing(listing);
    }

    async fn prepare_request(&self, client: &Client, change: Change) -> Result<Request, Error> {
        match self.0.run_call(client, ProxyCall::Prepare(change)).await? {
            ProxyOutput::Prepared(request) => Ok(request),
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    async fn acknowledge_request(&self, client: &Client, request: &Request) -> Result<(), Error> {
        self.0.run_call(client, ProxyCall::Acknowledge(request.clone())).await.map(drop)
    }

    async fn open_linked_file(
        &self,
        client: &Client,
        file: FileHandle,
        options: OpenOptions,
        _: Option<MonotonicTime>,
    ) -> Result<File, Error> {
        let create_call = |number| ProxyCall::Open { number, file, options };
        Ok(ProxiedFile::run_open(&self.0, client, create_call).await?.0)
    }

    async fn create_open_file(
        &self,
        client: &Client,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        options: OpenOptions,
    ) -> Result<(File, Attributes), Error> {
        let create_call = |number| ProxyCall::Create { number, parent, name, mode, options };
        match ProxiedFile::run_open(&self.0, client, create_call).await? {
            (file, Some(attributes)) => Ok((file, attributes)),
            (_, attributes) => Err(Error::from_unexpected_reply(attributes)),
        }
    }

    async fn truncate_file(
        &self,
        client: &Client,
        file: FileHandle,
        size: u64,
    ) -> Result<(), Error> {
        client.open_file(file, OpenOptions::WRITE).await?.truncate(size).await
    }

    async fn get_data_server_statuses(
        &self,
        client: &Client,
    ) -> Vec<Result<DataServerStatus, Error>> {
        match self.0.run_call(client, ProxyCall::GetDataServerStatuses).await {
            Ok(ProxyOutput::DataServerStatuses(statuses)) => statuses,
            Ok(output) => vec![Err(Error::from_unexpected_reply(output))],
            Err(error) => vec![Err(error)],
        }
    }

    async fn close(&self, client: &Client) {
        // As with credentials, only a file's own calls report a failed write.
        _ = self.0.run_call(&self.0.create_own_client(client), ProxyCall::SyncWrittenFiles).await;
        self.0.close_connection();
    }
}
