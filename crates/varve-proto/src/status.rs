//! What a metadata server reports about itself.

use serde::{Deserialize, Serialize};

use crate::{ClientId, DataRepairStatus, HistorySize, InodeId, ShardId};

/// Counts since the state machine started.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCounters {
    /// Changes that this shard coordinated and answered finally, errors included.
    pub change_count: u64,
    /// Those of them that succeeded with two or more participants.
    pub cross_server_change_count: u64,
    pub query_count: u64,
    /// All messages from clients, including renewals and confirmations.
    pub client_request_count: u64,
    /// Records that this shard prepared for other coordinators.
    pub prepare_count: u64,
    pub abort_count: u64,
    pub lock_wait_count: u64,
    pub store_read_count: u64,
    /// Store reads that met damage which no other replica could repair.
    pub damaged_read_count: u64,
    pub checkpoint_count: u64,
    pub revocation_count: u64,
    /// Frames that carried at least one prepare to a peer, and the prepares in them.
    pub update_request_count: u64,
    pub shipped_record_count: u64,
    /// Transactions that had no outcome after log replay.
    pub in_doubt_at_start_count: u64,
    /// Transactions whose recovery this shard started.
    pub recovery_count: u64,
    /// Requests that were refused because their queue was full.
    pub queue_refusal_count: u64,
    /// Messages to peers about the usage and the limits of quotas.
    pub quota_message_count: u64,
}

/// An unresponsive client that calls on other nodes wait for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitedClient {
    pub client: ClientId,
    /// Its host name and process ID. `None` if it has not connected since the shard's start.
    pub name: Option<String>,
    /// For how long calls have waited for it.
    pub wait_milliseconds: u64,
    /// Some of the files of those calls.
    pub inodes: Vec<InodeId>,
}

impl AwaitedClient {
    /// Adds the waits of `other` to `clients`, which has one element for each client.
    pub fn merge_into(clients: &mut Vec<Self>, other: &Self) {
        let Some(client) = clients.iter_mut().find(|it| it.client == other.client) else {
            return clients.push(other.clone());
        };
        client.name = client.name.take().or_else(|| other.name.clone());
        client.wait_milliseconds = client.wait_milliseconds.max(other.wait_milliseconds);
        client.inodes.extend(&other.inodes);
    }
}

/// State of one metadata server.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    // `varve status --json` shows these fields, summed over each server's shards.
    #[serde(rename = "server")]
    pub shard: ShardId,
    /// Metadata servers that this one knows of.
    #[serde(rename = "server_count")]
    pub shard_count: usize,
    /// The shard takes no new directory.
    pub is_closed: bool,
    pub uptime_milliseconds: u64,
    /// Inodes whose owner shard is this shard.
    pub file_count: u64,
    pub directory_count: u64,
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// Free space is below the reserve, so growth is refused.
    pub is_full: bool,
    /// Duration of the latest log write within 10 s, or of the current one if that is longer.
    pub log_latency_microseconds: u64,
    /// Client requests per second, over the last second.
    pub request_rate: u64,
    /// Requests that wait for admission.
    pub queued_request_count: u64,
    /// How long a client's only request waits for admission. Of several shards, the longest.
    pub queue_delay_microseconds: u64,
    /// The current limit on running changes.
    pub admission_limit: u64,
    /// The latest median time from a change's append to its commit. Of several shards, the longest.
    pub commit_latency_microseconds: u64,
    /// Prepared transactions without an outcome.
    pub undecided_count: u64,
    /// Those of them that are in recovery.
    pub in_doubt_count: u64,
    /// The peers whose answers the in-doubt transactions wait for.
    pub awaited_peers: Vec<ShardId>,
    /// Transactions that the shard cannot forget yet.
    pub unsettled_count: u64,
    pub locked_key_count: u64,
    pub unreachable_peers: Vec<ShardId>,
    pub awaited_clients: Vec<AwaitedClient>,
    pub session_count: u64,
    /// Entries, inodes and stripes on which clients hold leases.
    pub leased_key_count: u64,
    pub data_repair: DataRepairStatus,
    pub snapshot_history: HistorySize,
    pub counters: ShardCounters,
}

impl ShardStatus {
    /// Adds the counts of another shard of the same server.
    pub fn add_shard(&mut self, shard: &Self) {
        self.shard_count = self.shard_count.max(shard.shard_count);
        self.file_count += shard.file_count;
        self.directory_count += shard.directory_count;
        self.request_rate += shard.request_rate;
        self.queued_request_count += shard.queued_request_count;
        self.admission_limit += shard.admission_limit;
        self.queue_delay_microseconds =
            self.queue_delay_microseconds.max(shard.queue_delay_microseconds);
        self.commit_latency_microseconds =
            self.commit_latency_microseconds.max(shard.commit_latency_microseconds);
        self.undecided_count += shard.undecided_count;
        self.in_doubt_count += shard.in_doubt_count;
        self.unsettled_count += shard.unsettled_count;
        self.locked_key_count += shard.locked_key_count;
        self.leased_key_count += shard.leased_key_count;
        self.session_count += shard.session_count;
        self.snapshot_history.row_count += shard.snapshot_history.row_count;
        self.snapshot_history.byte_count += shard.snapshot_history.byte_count;
        self.log_latency_microseconds =
            self.log_latency_microseconds.max(shard.log_latency_microseconds);
        for (peers, others) in [
            (&mut self.awaited_peers, &shard.awaited_peers),
            (&mut self.unreachable_peers, &shard.unreachable_peers),
        ] {
            peers.extend(others);
            peers.sort_unstable();
            peers.dedup();
        }
        for client in &shard.awaited_clients {
            AwaitedClient::merge_into(&mut self.awaited_clients, client);
        }
        self.counters.add_counts(&shard.counters);
        self.data_repair.add_counts(&shard.data_repair);
    }
}

impl ShardCounters {
    pub fn add_counts(&mut self, other: &Self) {
        *self = Self {
            change_count: self.change_count + other.change_count,
            cross_server_change_count: self.cross_server_change_count
                + other.cross_server_change_count,
            query_count: self.query_count + other.query_count,
            client_request_count: self.client_request_count + other.client_request_count,
            prepare_count: self.prepare_count + other.prepare_count,
            abort_count: self.abort_count + other.abort_count,
            lock_wait_count: self.lock_wait_count + other.lock_wait_count,
            store_read_count: self.store_read_count + other.store_read_count,
            damaged_read_count: self.damaged_read_count + other.damaged_read_count,
            checkpoint_count: self.checkpoint_count + other.checkpoint_count,
            revocation_count: self.revocation_count + other.revocation_count,
            update_request_count: self.update_request_count + other.update_request_count,
            shipped_record_count: self.shipped_record_count + other.shipped_record_count,
            in_doubt_at_start_count: self.in_doubt_at_start_count + other.in_doubt_at_start_count,
            recovery_count: self.recovery_count + other.recovery_count,
            quota_message_count: self.quota_message_count + other.quota_message_count,
            queue_refusal_count: self.queue_refusal_count + other.queue_refusal_count,
        };
    }
}
