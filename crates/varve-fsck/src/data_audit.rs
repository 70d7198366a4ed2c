//! Notices a data server that starts on an empty or old disk. Only inodes show what such a disk
//! lacks, so each metadata server compares a sample of its own with it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;
use varve_client::Client;
use varve_namespace::StoreReader;
use varve_proto::{DataServerId, InodeId};
use varve_scan::read_written_objects;

use crate::data::find_damaged_objects;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between audits doubles up to this. The early ones find the files that no checkpoint
/// had stored yet, and the later ones further lost files once those of a sample are removed.
const MAX_AUDIT_INTERVAL: Duration = Duration::from_secs(3600);
const PAGE_INODE_COUNT: usize = 256;

struct Schedule {
    incarnation: u32,
    next_time: Instant,
    interval: Duration,
}

/// Audits each data server after each of its starts, forever. The data server records the damage
/// that this finds, and reports it in its status.
pub async fn audit_data_servers(client: &Client, store: &(dyn StoreReader + Sync)) -> Infallible {
    let mut schedules = BTreeMap::<DataServerId, Schedule>::new();
    loop {
        let mut due_servers = BTreeSet::new();
        for (server, status) in (0..).map(DataServerId).zip(client.get_data_server_statuses().await)
        {
            let Ok(status) = status else { continue };
            let now = Instant::now();
            let interval = match schedules.get(&server) {
                Some(last) if last.incarnation != status.incarnation => POLL_INTERVAL,
                Some(last) if now < last.next_time => continue,
                Some(last) => MAX_AUDIT_INTERVAL.min(last.interval * 2),
                None => POLL_INTERVAL,
            };
            schedules.insert(
                server,
                Schedule { incarnation: status.incarnation, next_time: now + interval, interval },
            );
            due_servers.insert(server);
        }
        if !due_servers.is_empty() && audit_sample(client, store, &due_servers).await.is_err() {
            schedules.retain(|server, _| !due_servers.contains(server));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The sample is the pages that a binary search for the last inode reads: the oldest files, the
/// newest, and some of each age between.
async fn audit_sample(
    client: &Client,
    store: &(dyn StoreReader + Sync),
    servers: &BTreeSet<DataServerId>,
) -> Result<()> {
    let mut unread_inodes = 0..u64::MAX;
    let mut start = 0;
    while !unread_inodes.is_empty() {
        let page = read_written_objects(store, InodeId(start), PAGE_INODE_COUNT)?;
        for (server, objects) in page.group_by_server() {
            if servers.contains(&server) {
                find_damaged_objects(client, server, &objects).await?;
            }
        }
        match page.next_inode {
            Some(next_inode) => unread_inodes.start = next_inode.0,
            None => unread_inodes.end = start,
        }
        start = unread_inodes.start.midpoint(unread_inodes.end);
    }
    Ok(())
}
