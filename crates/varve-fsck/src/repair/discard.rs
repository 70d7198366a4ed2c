//! `--discard-unreadable`: removes the names of the files and directories that no replica can read.
//!
//! It writes no unreadable key. One that becomes readable again is an orphan, which the next repair
//! recovers. A directory's readable entries first move to a new directory in `/lost+found`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use varve_namespace::{Action, Repair, StoreKey, StripeCounts};
use varve_proto::{
    DirectoryHandle, Errno, InodeId, LayoutRequest, MetadataServerId, Node, ShardId, ShardSet,
};
use varve_scan::{
    Fault, InspectionRequest, InspectionResponse, KeyRange, MAX_BATCH_LENGTH, ScanRequest,
    ScanResponse, SharedAttributes, StoredEntry,
};

use super::{
    Repairer, create_orphan_name, get_entry_key, plan_attributes, plan_entry, plan_repair,
};
use crate::gaps::create_key_range;
use crate::outcomes::inspect_shard;
use crate::shards::{ScanConnection, Shards, create_response_error};

fn plan_removal(entry: &StoredEntry) -> (ShardId, Action) {
    plan_entry(entry, Some(entry.node), None)
}

impl Repairer<'_> {
    /// Does one round of the work. Each of `faults` must be [`Fault::is_unreadable_name`].
    pub(super) async fn discard_names(&mut self, faults: &[&Fault]) -> Result<()> {
        let (mut file_entries, mut directories) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for fault in faults {
            match fault {
                Fault::UnreadableFile { entry } => file_entries.push(entry),
                Fault::UnreadableDirectory { directory, entry, .. } => {
                    directories.entry(*directory).or_default().extend(entry)
                }
                _ => {}
            }
        }
        let initial_count = self.applied_count;
        self.apply_plan(file_entries.iter().copied().map(plan_removal).collect()).await?;
        let removed_entries = file_entries.into_iter().map(get_entry_key);
        let removed_inodes = BTreeSet::from_iter(removed_entries.map(|(.., inode)| inode));
        for (directory, entries) in directories {
            let (has_moved_entries, versions) =
                self.move_entries(directory, &removed_inodes).await?;
            // The moves have changed the versions, so the next round goes on.
            if !has_moved_entries {
                self.remove_stripes(directory, versions).await?;
                self.apply_plan(entries.into_iter().map(plan_removal).collect()).await?;
            }
        }
        ensure!(self.applied_count > initial_count, "the shards refuse to discard {}", faults[0]);
        Ok(())
    }

    /// Fails unless all metadata servers answer, and none can read a key of `faults`.
    pub(super) async fn confirm_loss(&self, faults: &[&Fault]) -> Result<()> {
        let mut ranges = BTreeMap::<ShardId, Vec<KeyRange>>::new();
        for fault in faults {
            let (shard, keys) = match fault {
                Fault::UnreadableFile { entry } => {
                    let inode = entry.node.get_inode();
                    (inode.get_owner_shard(), create_key_range(StoreKey::Inode(inode).encode()))
                }
                Fault::UnreadableDirectory { directory, .. }
                    if directory.inode == InodeId::ROOT =>
                {
                    bail!("the root directory cannot be discarded: {fault}")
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
        Ok(())
    }

    /// Gives the readable entries of `directory` their names in its replacement. Returns whether a
    /// readable stripe had any, and the version of each such stripe.
    async fn move_entries(
        &mut self,
        directory: DirectoryHandle,
        removed_inodes: &BTreeSet<InodeId>,
    ) -> Result<(bool, Vec<(ShardId, u64)>)> {
        let target = self.open_replacement(directory).await?;
        let (mut has_moved_entries, mut versions) = (false, Vec::new());
        for shard in directory.shards.iter() {
            let mut after = None;
            loop {
                let request = ScanRequest::ReadEntries { directory: directory.inode, after };
                let ScanResponse::EntryPage { version, entries } =
                    self.cluster.connections[shard.to_index()].send_request(request).await?
                else {
                    return Err(create_response_error());
                };
                let Some((last_name, _)) = entries.last() else {
                    versions.extend(version.map(|version| (shard, version)));
                    break;
                };
                after = Some(last_name.clone());
                has_moved_entries |= version.is_some();
                let entries =
                    entries.into_iter().filter(|it| !removed_inodes.contains(&it.1.get_inode()));
                let entries =
                    entries.map(|(name, node)| StoredEntry { shard, directory, name, node });
                let entries = Vec::from_iter(entries);
                self.copy_entries(&entries, target).await?;
                if version.is_some() {
                    self.apply_plan(entries.iter().map(plan_removal).collect()).await?;
                }
            }
        }
        Ok((has_moved_entries, versions))
    }

    /// An entry that `target` already has is from an interrupted run.
    async fn copy_entries(
        &mut self,
        entries: &[StoredEntry],
        target: DirectoryHandle,
    ) -> Result<()> {
        let plan_insertion = |entry: &StoredEntry| {
            let shard = target.get_entry_shard(&entry.name);
            plan_entry(
                &StoredEntry { shard, directory: target, ..entry.clone() },
                None,
                Some(entry.node),
            )
        };
        let flags = self.apply_plan(entries.iter().map(plan_insertion).collect()).await?;
        for (entry, _) in entries.iter().zip(flags).filter(|(_, is_applied)| !is_applied) {
            let node = self.client.lookup_at(target, entry.name.clone()).await;
            ensure!(
                node.ok() == Some(entry.node),
                "cannot add {:?} to directory {}",
                entry.name,
                target.inode
            );
        }
        Ok(())
    }

    /// Returns `/lost+found/#INODE`. A new one is on the shards that have no gap, if there are any.
    async fn open_replacement(&mut self, directory: DirectoryHandle) -> Result<DirectoryHandle> {
        let (parent, name) =
            (self.open_lost_and_found().await?, create_orphan_name(directory.inode));
        let intact_shards =
            ShardSet::from_count(self.cluster.connections.len()) - self.cluster.gap_shards;
        let layout = match intact_shards.is_empty() {
            true => LayoutRequest::Default,
            false => {
                LayoutRequest::Servers(intact_shards.iter().take(directory.shards.len()).collect())
            }
        };
        let handle = match self.client.mkdir_at(parent, name.clone(), 0o700, layout).await {
            Err(error) if error == Errno::EEXIST => {
                match self.client.lookup_at(parent, name).await? {
                    Node::Directory(handle) if handle != directory => return Ok(handle),
                    _ => bail!("rename /lost+found/#{}, and run the repair again", directory.inode),
                }
            }
            result => result.context("cannot create a directory in /lost+found")?.handle,
        };
        let select_stripe =
            |shard| Vec::from_iter(directory.shards.contains(shard).then_some(directory.inode));
        let stripes = Shards(&mut self.cluster.connections).read_stripes(select_stripe).await?;
        if let Some(stripe) = stripes.into_iter().next() {
            let attributes = SharedAttributes { handle, ..stripe.attributes };
            let plan = handle.shards.iter().flat_map(|shard| plan_attributes(shard, &attributes));
            self.apply_plan(plan.collect()).await?;
        }
        Ok(handle)
    }

    /// A stripe that has changed since its version stays.
    async fn remove_stripes(
        &mut self,
        directory: DirectoryHandle,
        versions: Vec<(ShardId, u64)>,
    ) -> Result<()> {
        let plan_reset = |&(shard, version): &(ShardId, u64)| {
            let counts = StripeCounts::default();
            plan_repair(shard, Repair::SetCounts { directory: directory.inode, version, counts })
        };
        if self.apply_plan(versions.iter().map(plan_reset).collect()).await?.iter().all(|it| *it) {
            let plan = versions.iter().map(|it| (it.0, Action::RemoveDirectory { directory }));
            self.apply_plan(plan.collect()).await?;
        }
        Ok(())
    }
}
