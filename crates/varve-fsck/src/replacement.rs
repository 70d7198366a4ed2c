//! Prepares the surviving shards for a new disk in place of a lost one.
//!
//! An empty disk must never answer for a transaction of the lost one: it would report "never
//! prepared" and abort what may have committed. The survivors therefore decide all of those first.
//!
//! 1. Each survivor logs the identity of the new disk. From then on the old disk is refused, even if it
//!    reappears.
//! 2. The survivors decide every transaction that involves the lost server. One that all of them
//!    prepared, and that may have been acknowledged, commits.
//! 3. The new disk's sequence numbers start 2^42 above the highest that any survivor has seen. Inode
//!    and session numbers are therefore not reused: old handles give `ENOENT`, and old requests are
//!    expired. A server can be replaced about 240 times.
//! 4. For server 0 or 1, the new disk gets a copy of the root from the other.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use varve_core::{LostPeerStatus, Replacement, RootCopy};
use varve_net::{ClusterConfig, ClusterId};
use varve_proto::{Name, ShardId, ShardSet};
use varve_scan::{MaintenanceRequest, MaintenanceResponse, ScanRequest, ScanResponse};

use crate::cluster::Cluster;
use crate::shards::{ScanConnection, create_response_error};

/// An inode number has room for 50 bits of sequence number.
const MAX_FIRST_SEQUENCE: u64 = (1 << 50) - 16 * Replacement::SEQUENCE_GAP;
/// The copies of other lost shards may have seen this many more sequence numbers than the survivors.
const SEQUENCE_MARGIN: u64 = 1 << 36;
/// Covers the recovery of the transactions that a shard's restart has left in doubt.
const DECISION_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Cluster {
    /// Combines what the survivors know of `peer`.
    async fn get_lost_peer_status(&mut self, peer: ShardId) -> Result<LostPeerStatus> {
        let mut total = LostPeerStatus::default();
        for response in
            self.broadcast_request(MaintenanceRequest::GetLostPeerStatus { peer }).await?
        {
            let MaintenanceResponse::LostPeer(status) = response else {
                bail!("unexpected response {response:?}");
            };
            total.is_connected |= status.is_connected;
            total.undecided_count += status.undecided_count;
            total.sequence_bound = total.sequence_bound.max(status.sequence_bound);
        }
        Ok(total)
    }

    /// Fails if one of the `lost` shards serves.
    async fn count_undecided(&mut self, lost: ShardSet) -> Result<u64> {
        let mut undecided_count = 0;
        for peer in lost.iter() {
            let status = self.get_lost_peer_status(peer).await?;
            ensure!(
                !status.is_connected,
                "the leader of shard {peer} is running, so its disk is not lost"
            );
            undecided_count += status.undecided_count;
        }
        Ok(undecided_count)
    }

    /// Returns the count of undecided transactions with the `lost` shards, once it is 0 or after `timeout`.
    async fn wait_for_decisions(&mut self, lost: ShardSet, timeout: Duration) -> Result<u64> {
        let deadline = Instant::now() + timeout;
        loop {
            let undecided_count = self.count_undecided(lost).await?;
            if undecided_count == 0 || Instant::now() >= deadline {
                return Ok(undecided_count);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Makes the survivors refuse all disks of the `lost` shards, and decide their transactions without them.
    /// Returns the incarnation that a new disk must have.
    async fn fence_shards(&mut self, lost: ShardSet, timeout: Duration) -> Result<u64> {
        self.count_undecided(lost).await?;
        let replacement =
            Replacement { incarnation: ClusterId::generate_random().0, first_sequence: 0 };
        for peer in lost.iter() {
            self.broadcast_request(MaintenanceRequest::FencePeer { peer, replacement }).await?;
        }
        for peer in lost.iter() {
            self.broadcast_request(MaintenanceRequest::SettleWithoutPeer { peer }).await?;
        }
        let undecided_count = self.wait_for_decisions(lost, timeout).await?;
        ensure!(
            undecided_count == 0,
            "{undecided_count} transactions with the shards {lost:?} have no outcome yet: check that the other shards reach each other, and run the command again"
        );
        Ok(replacement.incarnation)
    }

    async fn choose_first_sequence(&mut self, shard: ShardId) -> Result<u64> {
        let sequence_bound = self.get_lost_peer_status(shard).await?.sequence_bound;
        let first_sequence = sequence_bound + Replacement::SEQUENCE_GAP + SEQUENCE_MARGIN;
        ensure!(first_sequence <= MAX_FIRST_SEQUENCE, "shard {shard} has no inode numbers left");
        Ok(first_sequence)
    }

    /// Reads the surviving replica of the root, which cannot change while the other is down.
    async fn copy_root(mut self) -> Result<Option<RootCopy>> {
        self.connections.retain(|connection| self.root.shards.contains(connection.shard));
        self.request_snapshots().await?;
        let Some(connection) = self.connections.first_mut() else { return Ok(None) };
        let mut entries = Vec::<(Name, _)>::new();
        loop {
            let after = entries.last().map(|(name, _)| name.clone());
            match connection.send_request(ScanRequest::ReadRoot { after }).await? {
                ScanResponse::Root(Some(page)) if !page.entries.is_empty() => {
                    entries.extend(page.entries)
                }
                ScanResponse::Root(page) => {
                    return Ok(page.map(|page| RootCopy { entries, ..*page }));
                }
                _ => return Err(create_response_error()),
            }
        }
    }
}

/// Declares the disk of `shard` lost, and returns the identity to format its replacement with,
/// and the root if `shard` holds one replica of it and the other survives.
/// All shards other than `shard` and `also_lost` must be running. It is safe to repeat.
pub async fn retire_disk(
    config: &ClusterConfig,
    shard: ShardId,
    also_lost: ShardSet,
    timeout: Duration,
) -> Result<(Replacement, Option<RootCopy>)> {
    let (lost, all) = (also_lost | shard.into(), ShardSet::from_count(config.get_shard_count()));
    ensure!(
        all.contains(shard) && all.contains_all(lost),
        "the cluster file lists metadata servers {all:?} only"
    );
    ensure!(
        lost != all,
        "no metadata server survives, so there is nothing to repair: create a new cluster"
    );
    let mut cluster = Cluster::connect_shards(config, lost, timeout).await?;
    let replacement = loop {
        match settle_lost_shard(&mut cluster, shard, lost, timeout).await {
            Ok(replacement) => break replacement,
            Err(error) => cluster.reconnect_after_failover(error).await?,
        }
    };
    let has_root = config.get_root().shards.contains(shard);
    Ok((replacement, if has_root { cluster.copy_root().await? } else { None }))
}

/// Makes the survivors decide and forget the transactions of `shard`, which is one of the `lost`.
async fn settle_lost_shard(
    cluster: &mut Cluster,
    shard: ShardId,
    lost: ShardSet,
    timeout: Duration,
) -> Result<Replacement> {
    let incarnation = cluster.fence_shards(lost, timeout).await?;
    let replacement =
        Replacement { incarnation, first_sequence: cluster.choose_first_sequence(shard).await? };
    cluster
        .broadcast_request(MaintenanceRequest::ForgetPeerTransactions { peer: shard, replacement })
        .await?;
    Ok(replacement)
}

/// Precedes the rollback of the `lost` shards, and returns the first sequence number of each. By that
/// number, a shard knows to ignore what the survivors remember of it.
///
/// The survivors get time to decide the transactions that need no lost shard. Nothing is changed.
pub async fn settle_without_shards(
    config: &ClusterConfig,
    lost: ShardSet,
    timeout: Duration,
) -> Result<BTreeMap<ShardId, u64>> {
    let settle_transactions = async |cluster: &mut Cluster| {
        cluster.wait_for_decisions(lost, DECISION_TIMEOUT).await?;
        let mut first_sequences = BTreeMap::new();
        for shard in lost.iter() {
            first_sequences.insert(shard, cluster.choose_first_sequence(shard).await?);
        }
        anyhow::Ok(first_sequences)
    };
    let mut cluster = Cluster::connect_shards(config, lost, timeout).await?;
    loop {
        match settle_transactions(&mut cluster).await {
            Ok(first_sequences) => return Ok(first_sequences),
            Err(error) => cluster.reconnect_after_failover(error).await?,
        }
    }
}
