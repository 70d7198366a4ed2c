//! Runs a client's reads at a snapshot. A shard answers from its own keys, so this combines them.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use varve_proto::codec::encode_value;
use varve_proto::{
    DataServerStatus, DirectoryHandle, Errno, FileHandle, InodeId, Listing, ListingId,
    MonotonicTime, Node, Query, QueryOutput, ShardSet, SnapshotEpoch, merge_stripes,
};

use super::file::SnapshotFile;
use crate::backend::{Backend, CallHandle};
use crate::client::Shared;
use crate::engine::{CallRequest, CallResponse, Engine};
use crate::{Client, Error, File, OpenOptions};

struct SnapshotBackend {
    live: Arc<Shared>,
    snapshot: SnapshotEpoch,
}

pub(crate) fn create_snapshot_client(live: &Client, snapshot: SnapshotEpoch) -> Client {
    let mut config = live.get_config().clone();
    config.options.cache_capacity = 0;
    (config.shard_count, config.root_squash) = (live.get_shard_count(), live.has_root_squash());
    // The engine has no driver, and its cache is empty. So no read can see the live namespace.
    let live_engine = live.shared.engine.clone();
    let engine = Engine::new(config, move || live_engine.get_time());
    Client::from_backend(engine, SnapshotBackend { live: live.shared.clone(), snapshot })
}

/// One call at a snapshot.
struct SnapshotCall {
    live: Client,
    snapshot: SnapshotEpoch,
    deadline: MonotonicTime,
}

impl SnapshotCall {
    /// Any of `shards` can answer `query`, unless it has lost its part of the snapshot.
    async fn send_query(&self, shards: ShardSet, query: &Query) -> Result<QueryOutput, Error> {
        let mut result = self.query_shards(shards, query).await;
        for shard in shards.iter().filter(|_| shards.len() > 1) {
            if result.as_ref().is_err_and(|error| *error == Errno::EIO) {
                result = self.query_shards(shard.into(), query).await;
            }
        }
        result
    }

    async fn query_shards(&self, shards: ShardSet, query: &Query) -> Result<QueryOutput, Error> {
        let query =
            Query::AtSnapshot { snapshot: self.snapshot, shards, query: encode_value(query) };
        self.live
            .run_call(CallRequest::Query(query), self.deadline, CallResponse::into_output)
            .await
    }

    async fn run_query(&self, query: &Query) -> Result<QueryOutput, Error> {
        let node = match *query {
            Query::OpenListing { directory } => {
                return Ok(QueryOutput::Listing(self.read_stripes(directory, query).await?.into()));
            }
            Query::GetAttributes { node } => return self.read_attributes(node).await,
            _ => match (self.send_query(query.get_shards(), query).await?, query) {
                (QueryOutput::Entry { node, .. }, Query::Stat { .. })
                | (
                    QueryOutput::Entry { node: node @ Node::File(_), .. },
                    Query::Lookup { stats_file: true, .. },
                ) => node,
                (output, _) => return Ok(output),
            },
        };
        // Every entry has its inode, so a missing one is damage.
        let result = self.read_attributes(node).await;
        result.map_err(|error| if error == Errno::ENOENT { Errno::EIO.into() } else { error })
    }

    async fn read_attributes(&self, node: Node) -> Result<QueryOutput, Error> {
        let query = Query::GetAttributes { node };
        match node {
            Node::File(_) => self.send_query(query.get_shards(), &query).await,
            Node::Directory(directory) => {
                Ok(QueryOutput::Attributes(self.read_stripes(directory, &query).await?.attributes))
            }
        }
    }

    /// Sends `query` to each stripe of `directory`, or to either replica of the root.
    async fn read_stripes(
        &self,
        directory: DirectoryHandle,
        query: &Query,
    ) -> Result<Listing, Error> {
        let targets = match directory.inode {
            InodeId::ROOT => vec![directory.shards],
            _ => directory.shards.iter().map(ShardSet::from).collect(),
        };
        let outputs =
            try_join_all(targets.into_iter().map(|it| self.send_query(it, query))).await?;
        let (mut headers, mut entries, mut listings) = (Vec::new(), Vec::new(), Vec::new());
        for output in outputs {
            let QueryOutput::SnapshotStripe(stripe) = output else {
                return Err(Error::from_unexpected_reply(output));
            };
            headers.push(stripe.header);
            match stripe.entries {
                Some(small_entries) => entries.extend(small_entries),
                None => listings.push(ListingId { directory, shard: stripe.shard, version: 0 }),
            }
        }
        if headers.is_empty() {
            return Err(Errno::EINVAL.into());
        }
        entries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(Listing { attributes: merge_stripes(&headers), entries, listings })
    }
}

impl SnapshotBackend {
    /// Returns a handle of the live namespace with the credentials and the timeout of `client`.
    fn get_live_client(&self, client: &Client) -> Client {
        Client { shared: self.live.clone(), ..client.clone() }
    }
}

#[async_trait]
impl Backend for SnapshotBackend {
    fn start_call(
        &self,
        client: &Client,
        request: CallRequest,
        deadline: MonotonicTime,
    ) -> Result<CallHandle, Error> {
        let live = self.get_live_client(client);
        Ok(CallHandle::Future(match request {
            CallRequest::Probe(_)
            | CallRequest::Query(
                Query::GetStatus { .. } | Query::GetPreferredLeaders { .. } | Query::Catalog(_),
            ) => Box::pin(live.start_call(self.live.engine.clone(), request, deadline)?),
            CallRequest::Query(query) => {
                let mut call = SnapshotCall { live, snapshot: self.snapshot, deadline };
                Box::pin(async move {
                    // A reader requests a page ahead, but it is sent only now that it is needed.
                    if let Query::ReadListing { .. } = query {
                        call.deadline = call.live.compute_deadline();
                    }
                    call.run_query(&query).await.map(CallResponse::Output)
                })
            }
            _ => return Err(Errno::EROFS.into()),
        }))
    }

    fn open_snapshot(&self, client: &Client, snapshot: SnapshotEpoch) -> Result<Client, Error> {
        self.get_live_client(client).at_snapshot(snapshot)
    }

    async fn open_linked_file(
        &self,
        client: &Client,
        file: FileHandle,
        options: OpenOptions,
        _: Option<MonotonicTime>,
    ) -> Result<File, Error> {
        if options.write || options.truncate {
            return Err(Errno::EROFS.into());
        }
        SnapshotFile::open_file(
            client,
            (self.get_live_client(client), self.snapshot),
            file,
            options,
        )
        .await
        .map(File::new)
    }

    async fn get_data_server_statuses(
        &self,
        client: &Client,
    ) -> Vec<Result<DataServerStatus, Error>> {
        self.get_live_client(client).get_data_server_statuses().await
    }
}
