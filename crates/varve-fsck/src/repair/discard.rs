//! `--discard-unreadable`: removes the names of the files whose inodes no replica can read.
//!
//! It writes no unreadable key. One that becomes readable again is an orphan, which the next repair
//! recovers. It discards no directory, because a scan misses the intact entries within a gap.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use varve_namespace::StoreKey;
use varve_proto::{MetadataServerId, ShardId};
use varve_scan::{Fault, InspectionRequest, InspectionResponse, KeyRange, MAX_BATCH_LENGTH};

use super::{Repairer, plan_entry};
use crate::gaps::create_key_range;
use crate::outcomes::inspect_shard;

impl Repairer<'_> {
    /// Does one round of the work. Each of `faults` must be [`Fault::is_unreadable_name`].
    pub(super) async fn discard_names(&mut self, faults: &[&Fault]) -> Result<()> {
        let plan_removal = |fault: &&Fault| match fault {
            Fault::UnreadableFile { entry } => Some(plan_entry(entry, Some(entry.node), None)),
            _ => None,
        };
        let initial_count = self.applied_count;
        self.apply_plan(faults.iter().filter_map(plan_removal).collect()).await?;
        ensure!(self.applied_count > initial_count, "the shards refuse to discard {}", faults[0]);
        Ok(())
    }

    /// Fails unless all metadata servers answer, none can read a key of `faults`, and all are of files.
    pub(super) async fn confirm_loss(&self, faults: &[&Fault]) -> Result<()> {
        let mut ranges = BTreeMap::<ShardId, Vec<KeyRange>>::new();
        for fault in faults {
            let (shard, keys) = match fault {
                Fault::UnreadableFile { entry } => {
                    let inode = entry.node.get_inode();
                    (inode.get_owner_shard(), create_key_range(StoreKey::Inode(inode).encode()))
                }
                Fault::UnreadableDirectory { shard, keys, .. } => (*shard, keys.clone()),
                _ => continue,
            };
            ranges.entry(shard).or_default().push(keys);
        }
        let config = &self.cluster.config;
        let servers = (0..).map(MetadataServerId).zip(&config.metadata_servers);
        for (server, _) in servers.filter(|(_, entry)| !entry.is_removed) {
            for (&shard, ranges) in &ranges {
                for ranges in ranges.chunks(MAX_BATCH_LENGTH) {
                    let request = InspectionRequest::FindReadableKey(ranges.into());
                    let response =
                        inspect_shard(config, &[(shard, server)].into(), shard, request).await;
                    let response = response.map_err(|error| error.root_cause().to_string());
                    match response {
                        Ok(InspectionResponse::HasReadableKey(false)) => {}
                        Ok(_) => bail!(
                            "nothing is discarded, because metadata server {server} can read some of \
                             the keys of shard {shard}. Wait for their repair, or drain the shard's \
                             other servers and copy the files out"
                        ),
                        Err(cause) => bail!(
                            "nothing is discarded, because metadata server {server} may have the keys \
                             of shard {shard}. Start it, or remove it if it is lost: {cause}"
                        ),
                    }
                }
            }
        }
        if let Some(fault) =
            faults.iter().find(|it| matches!(it, Fault::UnreadableDirectory { .. }))
        {
            bail!(
                "nothing is discarded, because a directory may have intact entries that no scan can \
                 list. Copy its files out by their names: {fault}"
            );
        }
        Ok(())
    }
}
