//! The unresponsive nodes that calls wait for.

use varve_proto::{AwaitedClient, ShardStatus};

pub(super) fn merge_clients<'a>(
    shards: impl Iterator<Item = &'a ShardStatus>,
) -> Vec<AwaitedClient> {
    let mut clients = Vec::new();
    for client in shards.flat_map(|shard| &shard.awaited_clients) {
        AwaitedClient::merge_into(&mut clients, client);
    }
    clients
}

pub(super) fn describe_client(client: &AwaitedClient) -> String {
    let name = match &client.name {
        Some(name) => name.escape_debug().to_string(),
        None => format!("with client ID {}", client.client.0),
    };
    let inodes = Vec::from_iter(client.inodes.iter().map(|inode| inode.0.to_string())).join(", ");
    let seconds = client.wait_milliseconds / 1000;
    format!(
        "node {name} is unresponsive: calls on inodes {inodes} have waited {seconds} s for it; \
         if it runs, check its links and the free space for its writes"
    )
}
