//! Runs a client's calls on its own engines.

use std::future::poll_fn;

use async_trait::async_trait;
use varve_proto::{
    Attributes, Change, DataServerStatus, DirectoryHandle, FileHandle, ListingId, MonotonicTime,
    Name,
};

use super::{Backend, CallHandle};
use crate::engine::{CallRequest, CallResponse};
use crate::file;
use crate::file::Linkage;
use crate::{Client, Error, File, OpenOptions, Request};

pub(crate) struct InProcess;

#[async_trait]
impl Backend for InProcess {
    fn start_call(
        &self,
        client: &Client,
        request: CallRequest,
        deadline: MonotonicTime,
    ) -> Result<CallHandle, Error> {
        let index = client.get_engine().start_call(
            request,
            &client.credentials,
            client.call_label,
            client.path_hint.clone(),
            deadline,
        )?;
        Ok(CallHandle::Engine(index))
    }

    async fn resolve_open_directory(
        &self,
        client: &Client,
        _: std::os::fd::OwnedFd,
        inode: varve_proto::InodeId,
    ) -> Result<DirectoryHandle, Error> {
        Ok(client.locate_directory(inode).await?.0)
    }

    fn close_listing(&self, client: &Client, listing: ListingId) {
        client
            .get_engine()
            .send_message(listing.shard, &varve_proto::ClientMessage::CloseListing { listing });
    }

    async fn prepare_request(&self, client: &Client, change: Change) -> Result<Request, Error> {
        let call = CallRequest::Prepare(change.get_coordinator());
        let CallResponse::Prepared(id) =
            client.run_call(call, client.compute_deadline(), Ok).await?
        else {
            unreachable!("the engine checks reply types")
        };
        Ok(client.create_request(id, change))
    }

    async fn acknowledge_request(&self, client: &Client, request: &Request) -> Result<(), Error> {
        let call =
            CallRequest::Acknowledge { shard: request.change.get_coordinator(), id: request.id };
        client.run_call(call, client.compute_deadline(), |_| Ok(())).await
    }

    async fn open_linked_file(
        &self,
        client: &Client,
        file: FileHandle,
        options: OpenOptions,
        link_time: Option<MonotonicTime>,
    ) -> Result<File, Error> {
        file::open_file(client, file, options, link_time).await.map(File::new)
    }

    async fn create_open_file(
        &self,
        client: &Client,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        options: OpenOptions,
    ) -> Result<(File, Attributes), Error> {
        let (file, attributes) =
            file::create_file(client, parent, Linkage::Entry(name), mode, options).await?;
        Ok((File::new(file), attributes))
    }

    async fn truncate_file(
        &self,
        client: &Client,
        file: FileHandle,
        size: u64,
    ) -> Result<(), Error> {
        file::truncate_file(client, file, size).await
    }

    async fn get_data_server_statuses(
        &self,
        client: &Client,
    ) -> Vec<Result<DataServerStatus, Error>> {
        let Ok(service) = client.get_data_service() else { return Vec::new() };
        service.fetch_statuses().await
    }

    async fn close(&self, client: &Client) {
        if let Ok(service) = client.get_data_service() {
            service.flush_files(client).await;
        }
        client.get_engine().start_close();
        if let Ok(service) = client.get_data_service() {
            service.engine.release_grants().await;
            // Nothing renews their credentials from now on, which would block a rotation.
            service.engine.stop_connections("this client is closed");
        }
        poll_fn(|context| client.get_engine().poll_closed(context.waker())).await;
    }
}
