//! Tells the owner shards which files this client has used, so that a purge spares them.
//!
//! An open may need no request, so the reports follow in batches, and no call waits for them. While a
//! file stays open, its shard takes each renewal of the open lease for a use.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_proto::{InodeId, MAX_RENEWAL_INODE_COUNT, MonotonicTime, Query, ShardId};

use super::DataService;
use crate::{Client, Error};

/// A node that crashes loses the uses of this last period. It equals the delay of buffered writes.
pub(super) const REPORT_PERIOD: Duration = Duration::from_secs(1);
/// How often an open file is reported while servers may be of 0.3.0, which count no renewals.
pub(super) const OPEN_FILE_REPORT_PERIOD: Duration = Duration::from_secs(3600);

/// The time of each file's last use, by owner shard, until that shard has confirmed its report.
#[derive(Default)]
pub(super) struct UnreportedUses(Mutex<BTreeMap<ShardId, FxHashMap<InodeId, MonotonicTime>>>);

impl UnreportedUses {
    pub(super) fn list_shards(&self) -> Vec<ShardId> {
        self.0.lock().keys().copied().collect()
    }

    pub(super) fn list_inodes(&self) -> Vec<InodeId> {
        self.0.lock().values().flat_map(|uses| uses.keys().copied()).collect()
    }

    fn list_uses(&self, shard: ShardId) -> Vec<(InodeId, MonotonicTime)> {
        self.0.lock().get(&shard).into_iter().flatten().map(|(id, time)| (*id, *time)).collect()
    }

    fn remove_uses(&self, shard: ShardId, reported_uses: &[(InodeId, MonotonicTime)]) {
        let mut shards = self.0.lock();
        let Some(uses) = shards.get_mut(&shard) else { return };
        for (inode, time) in reported_uses {
            if uses.get(inode) == Some(time) {
                uses.remove(inode);
            }
        }
        if uses.is_empty() {
            shards.remove(&shard);
        }
    }
}

impl DataService {
    pub(super) fn record_use(&self, inode: InodeId) {
        let time = self.engine.get_time();
        let mut shards = self.unreported_uses.0.lock();
        shards.entry(inode.get_owner_shard()).or_default().insert(inode, time);
    }

    pub(super) fn record_open_files(&self, is_selected: impl Fn(ShardId) -> bool) {
        let inodes = self.list_open_inodes().into_iter();
        inodes.filter(|it| is_selected(it.get_owner_shard())).for_each(|it| self.record_use(it));
    }

    /// With `tag`, it answers that `Notice::ReportUses`.
    pub(super) async fn report_uses(&self, client: &Client, shard: ShardId, tag: Option<u64>) {
        let all_uses = self.unreported_uses.list_uses(shard);
        let mut remainder = &all_uses[..];
        loop {
            let batch = remainder.split_off(..remainder.len().min(MAX_RENEWAL_INODE_COUNT));
            let (batch, now) = (batch.expect("the length is in range"), self.engine.get_time());
            let convert_time = |time| u32::try_from((now - time).as_millis()).unwrap_or(u32::MAX);
            let uses = batch.iter().map(|&(inode, time)| (inode, convert_time(time))).collect();
            let tag = tag.filter(|_| remainder.is_empty());
            match client.query(Query::ReportUses { shard, holder: self.holder, uses, tag }).await {
                // A shard that cannot read one inode has recorded the others.
                Ok(_) | Err(Error::Errno(_)) => self.unreported_uses.remove_uses(shard, batch),
                Err(_) => return,
            }
            if remainder.is_empty() {
                return;
            }
        }
    }

    /// Precedes the close of the client, which an unresponsive shard must not delay for long.
    pub(super) async fn report_last_uses(&self, client: &Client) {
        let client = client.with_timeout(self.lease_term / 2);
        let shards = self.unreported_uses.list_shards();
        join_all(shards.into_iter().map(|shard| self.report_uses(&client, shard, None))).await;
    }
}
