//! Prepares the surviving servers for a new disk in place of a lost one.
//!
//! An empty disk must never answer for a transaction of the lost one: it would report "never
//! prepared" and abort what may have committed. The survivors therefore decide all of those first.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use varve_core::{LostPeerStatus, Replacement, RootCopy};
use varve_net::{ClusterConfig, ClusterId};
use varve_proto::{Name, ServerId, ServerSet};
use varve_scan::{MaintenanceRequest, MaintenanceResponse, ScanRequest, ScanResponse};

use crate::cluster::Cluster;
use crate::servers::{ScanConnection, create_response_error};

/// Survivors have no record of one-server transactions. This many take a year at 125,000 per second.
const SEQUENCE_GAP: u64 = 1 << 42;
/// An inode number has room for 50 bits of sequence number.
const MAX_FIRST_SEQUENCE: u64 = (1 << 50) - 16 * SEQUENCE_GAP;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Cluster {
    /// Combines what the survivors know of `peer`.
    async fn get_lost_peer_status(&mut self, peer: ServerId) -> Result<LostPeerStatus> {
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

    /// Reads the surviving replica of the root, which cannot change while the other is down.
    async fn copy_root(mut self) -> Result<Option<RootCopy>> {
        self.connections.retain(|connection| self.root.servers.contains(connection.server));
        self.take_snapshots().await?;
        let Some(connection) = self.connections.first_mut() else { return Ok(None) };
        let mut entries = Vec::<(Name, _)>::new();
        loop {
            let after = entries.last().map(|(name, _)| name.clone());
            match connection.send_request(ScanRequest::ReadRoot { after }).await? {
                ScanResponse::Root(Some(page)) if !page.entries.is_empty() => {
                    entries.extend(page.entries)
                }
                ScanResponse::Root(page) => {
                    return Ok(page.map(|page| RootCopy { entries, ..page }));
                }
                _ => return Err(create_response_error()),
            }
        }
    }
}

/// Declares the disk of `server` lost, and returns the identity to format its replacement with,
/// and the root if `server` holds one replica of it and the other survives.
/// All servers other than `server` and `also_lost` must be running. It is safe to repeat.
pub async fn retire_disk(
    config: &ClusterConfig,
    server: ServerId,
    also_lost: ServerSet,
    timeout: Duration,
) -> Result<(Replacement, Option<RootCopy>)> {
    let (lost, all) = (also_lost | server.into(), ServerSet::from_count(config.get_shard_count()));
    ensure!(
        all.contains(server) && all.contains_all(lost),
        "the cluster file lists metadata servers {all:?} only"
    );
    ensure!(
        lost != all,
        "no metadata server survives, so there is nothing to repair: create a new cluster"
    );
    let mut cluster = Cluster::connect_servers(config, lost, timeout).await?;
    for peer in lost.iter() {
        let is_connected = cluster.get_lost_peer_status(peer).await?.is_connected;
        ensure!(!is_connected, "metadata server {peer} is running, so its disk is not lost");
    }
    let mut replacement =
        Replacement { incarnation: ClusterId::generate_random().0, first_sequence: 0 };
    for peer in lost.iter() {
        cluster.broadcast_request(MaintenanceRequest::FencePeer { peer, replacement }).await?;
    }
    for peer in lost.iter() {
        cluster.broadcast_request(MaintenanceRequest::SettleWithoutPeer { peer }).await?;
    }
    let deadline = Instant::now() + timeout;
    loop {
        let status = cluster.get_lost_peer_status(server).await?;
        if status.undecided_count == 0 {
            replacement.first_sequence = status.sequence_bound + SEQUENCE_GAP;
            break;
        }
        ensure!(
            Instant::now() < deadline,
            "{} transactions with server {server} have no outcome yet: check that the other servers reach each other, and run the command again",
            status.undecided_count
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    ensure!(
        replacement.first_sequence <= MAX_FIRST_SEQUENCE,
        "server {server} has no inode numbers left"
    );
    cluster
        .broadcast_request(MaintenanceRequest::ForgetPeerTransactions { peer: server, replacement })
        .await?;
    let has_root = config.get_root().servers.contains(server);
    Ok((replacement, if has_root { cluster.copy_root().await? } else { None }))
}
