//! Runs the workload through the client library.

use varve_client::{Changed, Client, Error, Request};
use varve_proto::{
    Change, Credentials, DirectoryHandle, Errno, LastRead, Listing, Name, Node, PathHint, Query,
    QueryOutput,
};

use super::Namespace;
use super::generator::create_name;
use crate::history::Outcome;
use crate::model::InitialState;

/// Reads what a [`crate::history::Recorder`] needs to know of the cluster.
pub async fn read_initial_state(client: &Client) -> Result<InitialState, Error> {
    let root = client.get_root();
    let root_permissions = client.get_permissions_of(Node::Directory(root)).await?;
    Ok(InitialState { root, root_permissions, shard_count: client.get_shard_count() })
}

fn convert_result(result: Result<Changed, Error>) -> Outcome {
    match result {
        Ok(changed) => Outcome::Replied(Ok(changed.output)),
        Err(Error::Errno(errno)) => Outcome::Replied(Err(errno)),
        Err(Error::NotApplied { .. }) => Outcome::NotApplied,
        Err(Error::OutcomeUnknown { .. } | Error::Expired { .. }) => Outcome::Unknown,
        // The workload's requests are valid, so this is a wrong answer. The model never allows EIO.
        Err(Error::Rejected(_) | Error::DataUnavailable { .. }) => {
            Outcome::Replied(Err(Errno::EIO))
        }
    }
}

/// Returns up to four of the names that the workload uses most. Later queries hit the resulting leases.
fn create_path_hint(client: &Client, parent: DirectoryHandle, name: &Name) -> PathHint {
    let seed = name.get_hash() ^ parent.inode.0 ^ client.get_counters().sent_request_count;
    let mut random = fastrand::Rng::with_seed(seed);
    let names = (0..random.usize(..5)).map(|_| create_name("n", random.usize(..3))).collect();
    let last_read =
        [LastRead::Entry, LastRead::Permissions, LastRead::Attributes, LastRead::AllAttributes]
            [random.usize(..4)];
    PathHint { names, last_read }
}

/// Returns `None` if the snapshot was lost between two pages.
async fn read_whole_answer(client: &Client, query: &Query) -> Result<Option<QueryOutput>, Error> {
    Ok(Some(match query.clone() {
        Query::Lookup { parent, name, requests_lease, .. } => {
            // Half of the names are looked up as a mount does it.
            let stats_file = (name.get_hash() ^ parent.inode.0).is_multiple_of(2);
            let client = client.with_path_hint(create_path_hint(client, parent, &name));
            match client.query(Query::Lookup { parent, name, requests_lease, stats_file }).await? {
                QueryOutput::Attributes(found) => {
                    QueryOutput::Entry { node: found.node, lease: None }
                }
                output => output,
            }
        }
        Query::OpenListing { directory } => {
            let reader = client.read_directory_of(directory).await?;
            let attributes = *reader.get_attributes();
            // `collect_entries` may restart in a newer snapshot than that of `attributes`.
            let entries = match futures::TryStreamExt::try_collect(reader).await {
                Err(Error::Errno(Errno::ESTALE)) => return Ok(None),
                result => result?,
            };
            QueryOutput::Listing(Box::new(Listing { attributes, entries, listings: Vec::new() }))
        }
        query => client.query(query).await?,
    }))
}

impl Namespace for Client {
    type Request = Request;

    async fn run_change(&self, caller: &Credentials, change: &Change) -> Outcome {
        convert_result(self.with_credentials(caller.clone()).change(change.clone()).await)
    }

    async fn prepare_request(&self, caller: &Credentials, change: &Change) -> Option<Request> {
        Client::prepare_request(&self.with_credentials(caller.clone()), change.clone()).await.ok()
    }

    async fn submit_request(&self, request: &Request) -> Outcome {
        convert_result(Client::submit_request(self, request).await)
    }

    async fn acknowledge_request(&self, request: &Request) {
        // A lost acknowledgement only keeps the stored reply for longer.
        _ = Client::acknowledge_request(self, request).await;
    }

    async fn run_query(
        &self,
        caller: &Credentials,
        query: &Query,
    ) -> Option<Result<QueryOutput, Errno>> {
        match read_whole_answer(&self.with_credentials(caller.clone()), query).await {
            Ok(output) => output.map(Ok),
            Err(Error::Errno(errno)) => Some(Err(errno)),
            Err(Error::Rejected(_)) => Some(Err(Errno::EIO)),
            Err(_) => None,
        }
    }
}
