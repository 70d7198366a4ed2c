//! Runs the calls of one connection on the mount's client.

use std::time::Duration;

use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::sync::SemaphorePermit;
use varve_client::proxy::{ProxyCall, ProxyOutput, ProxyReply};
use varve_client::{Cause, Client, Error, OpenOptions, Request};
use varve_proto::{
    ACCESS_EXECUTE, DataState, DirectoryHandle, Errno, LastRead, ListingId, Name, Node, PathHint,
    Query, QueryOutput, ShardSet,
};

use crate::ProxyServer;
use crate::authority::HandleAuthority;
use crate::directory_grants::DirectoryGrants;
use crate::file_table::FileTable;
use crate::scope::Scope;
use crate::user_limits::UserLimits;

pub(crate) struct Executor<'a> {
    /// Acts as the connection's user.
    client: Client,
    server: &'a ProxyServer,
    scope: Scope,
    grants: &'a DirectoryGrants,
    pub(crate) files: FileTable<'a>,
    limits: &'a UserLimits,
    pub(crate) handle_authority: HandleAuthority,
    /// Readers share a snapshot, so a connection may release only what it has opened.
    snapshots: Mutex<Vec<(ListingId, SemaphorePermit<'a>)>>,
}

impl<'a> Executor<'a> {
    pub(crate) fn new(
        client: Client,
        server: &'a ProxyServer,
        scope: Scope,
        grants: &'a DirectoryGrants,
        limits: &'a UserLimits,
    ) -> Self {
        let handle_authority = HandleAuthority::new(client.get_root());
        Self {
            client,
            server,
            scope,
            grants,
            files: FileTable::new(&limits.file_permits, &server.write_listener),
            limits,
            handle_authority,
            snapshots: Mutex::default(),
        }
    }

    pub(crate) async fn answer_call(
        &self,
        tag: u64,
        call: ProxyCall,
        timeout: Option<Duration>,
        umask: u16,
    ) -> ProxyReply {
        let client = self.client.with_timeout(timeout).with_umask(umask);
        let mut proofs = Vec::new();
        let result = async {
            let grants_handles = has_search_permission(&client, &call).await?;
            let run_call = |call| self.run_call(&client, call);
            let output = match self.scope.uses_ancestor(&call) {
                true => Box::pin(self.scope.run_ancestor_call(call, run_call)).await?,
                false => run_call(call).await?,
            };
            if grants_handles {
                let nodes = output.list_nodes();
                proofs.extend(nodes.iter().map(|node| self.handle_authority.create_proof(node)));
            }
            Ok(output)
        };
        let result = result.await.map_err(|error| match error {
            // The client may have wire version 5, which lacks this cause.
            Error::OutcomeUnknown { server, shard, cause: cause @ Cause::PartlyApplied(_) } => {
                Error::OutcomeUnknown {
                    server,
                    shard,
                    cause: Cause::Unreachable(cause.to_string().into()),
                }
            }
            error => error,
        });
        ProxyReply { tag, result: Some(result), proofs }
    }

    async fn run_call(&self, client: &Client, call: ProxyCall) -> Result<ProxyOutput, Error> {
        if call.is_change() && !self.grants.is_connection_writable {
            return Err(match call {
                // A submission through another mount may have been applied.
                ProxyCall::Submit(_) => {
                    client.convert_late_error(call.get_shard(), Errno::EROFS.into())
                }
                _ => Errno::EROFS.into(),
            });
        }
        let ProxyServer { connector, request_authority, .. } = self.server;
        let credentials = client.get_credentials();
        let timeout = client.get_timeout();
        let verify_request = |request: &Request| {
            let request = request_authority.verify_request(request);
            request.filter(|request| request.credentials.uid == credentials.uid).ok_or(Errno::EPERM)
        };
        Ok(match call {
            ProxyCall::Change(change) => {
                if let Some((node, _)) = change.get_attribute_changes() {
                    // A later commit of the mount's writes would overwrite the time or the mode.
                    self.files.write_back_pages(node.get_inode()).await?;
                    Box::pin(client.sync_file(node.get_inode())).await?;
                }
                let changed = client.change(change.clone()).await?;
                client.run_change_listener(&change).await;
                changed.into()
            }
            ProxyCall::Probe(shard)
            | ProxyCall::Query(
                Query::GetStatus { shard }
                | Query::Quota { shard, .. }
                | Query::Purge { shard, .. }
                | Query::ScanUsage { shard, .. },
            ) if shard.to_index() >= client.get_shard_count() => {
                return Err(Errno::EINVAL.into());
            }
            ProxyCall::Query(Query::Stat { parent, name }) => {
                ProxyOutput::Query(QueryOutput::Attributes(client.stat_at(parent, name).await?))
            }
            ProxyCall::Query(mut query) => {
                // The caller's set could be empty, or name shards that do not exist.
                if let Query::GetPreferredLeaders { shards } = &mut query {
                    *shards = ShardSet::from_count(client.get_shard_count());
                }
                let mut output = client.query(query).await?;
                match &mut output {
                    QueryOutput::Attributes(attributes) => {
                        *attributes = client.complete_attributes(*attributes).await?;
                    }
                    // The rest of the data state includes the contents of an inline file.
                    QueryOutput::FileState(state) => {
                        let keep_layout = |data: DataState| DataState {
                            layout: data.layout,
                            ..Default::default()
                        };
                        state.data = state.data.take().map(keep_layout);
                    }
                    QueryOutput::Listing(listing) => self.register_snapshots(&listing.listings),
                    _ => {}
                }
                ProxyOutput::Query(output)
            }
            ProxyCall::Probe(shard) => {
                ProxyOutput::Query(QueryOutput::Status(client.probe_shard(shard).await?.into()))
            }
            ProxyCall::Walk { directory, names } => {
                ProxyOutput::Directories(walk_directories(client, directory, &names, None).await?)
            }
            ProxyCall::HintedWalk { directory, names, last } => ProxyOutput::Directories(
                walk_directories(client, directory, &names, Some(last)).await?,
            ),
            ProxyCall::HintedLookup { parent, name, hint } => {
                let node = client.with_path_hint(hint).lookup_at(parent, name).await?;
                ProxyOutput::Query(QueryOutput::Entry { node, lease: None })
            }
            ProxyCall::TakeDirectory(inode) => {
                ProxyOutput::Directories(vec![self.grants.take_grant(inode)?])
            }
            ProxyCall::Open { number, file, mut options } => {
                if options.execute {
                    // Only the kernel may read a file for a user who can only execute it.
                    client.get_file_state(file.inode, ACCESS_EXECUTE).await?;
                    options = OpenOptions { read: true, execute: false, ..options };
                }
                if options.write || options.truncate {
                    client.check_own_executions(file.inode).await?;
                }
                let write_guard =
                    self.files.begin_write(client, file.inode, options.truncate).await?;
                let open = async {
                    let file = client.open_file(file, options).await?;
                    write_guard.await.map(|()| (file, None))
                };
                Box::pin(self.files.insert_file(number, open)).await?
            }
            ProxyCall::Create { number, parent, name, mode, options } => {
                let open = client.create_open_file(parent, name, mode, options);
                let open = open.map_ok(|(file, attributes)| (file, Some(attributes)));
                Box::pin(self.files.insert_file(number, open)).await?
            }
            ProxyCall::File { number, call } => {
                Box::pin(self.files.run_call(client, number, call)).await?
            }
            ProxyCall::GetDataServerStatuses => {
                ProxyOutput::DataServerStatuses(Box::pin(client.get_data_server_statuses()).await)
            }
            ProxyCall::SyncWrittenFiles => {
                Box::pin(self.files.sync_written_files(client)).await?;
                ProxyOutput::Synced
            }
            ProxyCall::Prepare(change) => {
                let request =
                    self.limits.prepare_request(connector, credentials.clone(), timeout, change);
                ProxyOutput::Prepared(Box::pin(request).await?)
            }
            ProxyCall::Submit(request) => {
                let request = verify_request(&request)?;
                let changed = Box::pin(client.submit_request(&request)).await?;
                client.run_change_listener(&request.change).await;
                changed.into()
            }
            ProxyCall::Acknowledge(request) => {
                let request = verify_request(&request)?;
                Box::pin(self.limits.acknowledge_request(connector, timeout, &request)).await?;
                ProxyOutput::Acknowledged
            }
        })
    }

    fn register_snapshots(&self, listings: &[ListingId]) {
        for &listing in listings {
            match self.limits.snapshot_permits.try_acquire() {
                Ok(permit) => self.snapshots.lock().push((listing, permit)),
                Err(_) => self.client.close_listing(listing),
            }
        }
    }

    pub(crate) fn close_listing(&self, listing: ListingId) {
        let mut snapshots = self.snapshots.lock();
        if snapshots.extract_if(.., |(open, _)| *open == listing).next().is_some() {
            self.client.close_listing(listing);
        }
    }
}

impl Drop for Executor<'_> {
    fn drop(&mut self) {
        for (listing, _) in self.snapshots.get_mut().drain(..) {
            self.client.close_listing(listing);
        }
    }
}

/// Listing a directory needs only read permission, but using its entries needs search permission.
async fn has_search_permission(client: &Client, call: &ProxyCall) -> Result<bool, Error> {
    let directory = match call {
        ProxyCall::Query(Query::OpenListing { directory }) => *directory,
        ProxyCall::Query(Query::ReadListing { listing, .. }) => listing.directory,
        _ => return Ok(true),
    };
    match client.check_access_of(Node::Directory(directory), ACCESS_EXECUTE).await {
        // A snapshot outlives its directory.
        Err(Error::Errno(Errno::EACCES | Errno::ENOENT)) => Ok(false),
        result => result.map(|()| true),
    }
}

/// Only the first lookup may wait, because the call counts against that shard's limit.
async fn walk_directories(
    client: &Client,
    mut parent: DirectoryHandle,
    names: &[Name],
    mut last: Option<(Name, LastRead)>,
) -> Result<Vec<DirectoryHandle>, Error> {
    let mut directories = Vec::with_capacity(names.len());
    for name in names {
        let node = if let Some((directory, control)) = client.find_cached_directory(parent, name) {
            client.check_search_permission(&control)?;
            Node::Directory(directory)
        } else if directories.is_empty() {
            let hint = PathHint::from_names(&names[1..], last.take());
            client.with_path_hint(hint).lookup_at(parent, name.clone()).await?
        } else {
            break;
        };
        let Node::Directory(directory) = node else { break };
        directories.push(directory);
        parent = directory;
    }
    Ok(directories)
}
