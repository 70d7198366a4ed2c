//! Checks data servers' objects against inodes, in both directions.
//!
//! Objects have no snapshot, so each suspicion is confirmed by a second read. That relies on two
//! orders: a layout or an epoch reaches the inode before the object, and reclamation marks the
//! inode before it deletes objects, and removes it afterwards.
//!
//! A recovered inode may list only copies that have since moved. An object that its inode does not list
//! is therefore deleted only after every byte of the file has been read from the listed copies.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use varve_client::{Cause, Client};
use varve_maintenance::{CopyChecker, CopyReport, ObjectClient, Readability};
use varve_proto::{
    Change, CopyId, DataChange, DataEpoch, DataServerId, DataServerStatus, DataSettings, DataState,
    Errno, FileState, InodeId, InodeRole, OBJECT_BUCKET_COUNT, ObjectSummary, ShardSet, Sharing,
    SnapshotEpoch,
};
use varve_scan::{Fault, MAX_BATCH_LENGTH};

use crate::cluster::{Cluster, ShardConnection};
use crate::driver::{Finding, FsckReport};
use crate::file_paths::locate_files;
use crate::shards::{Shards, read_files};
use crate::snapshots::{find_unlinked_epochs, list_snapshot_epochs};

/// Queries in flight for one data server.
const QUERY_COUNT: usize = 1024;

/// Files of one shard whose copies are checked together.
const CONCURRENT_FILE_COUNT: usize = 32;

#[derive(Debug, Clone, Copy)]
pub struct DataCheckOptions {
    /// Delete the objects that no inode uses, and fence those that are ahead of their inode.
    pub deletes_orphans: bool,
    /// List the deletions and truncations that `deletes_orphans` makes, even without that option.
    pub lists_repairs: bool,
    /// Make the files of each `Fault::DiscardedWrites` readable, with those writes.
    pub accepts_discarded_writes: bool,
    /// Read and compare the bytes of all copies, besides their stamps.
    pub compares_bytes: bool,
    pub max_fault_count: usize,
}

/// What a repair does with the bytes of an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ObjectActionKind {
    Delete,
    /// Only the repair can tell whether the object's file has other intact copies.
    DeleteIfRedundant,
    /// The bytes from `size` on are not part of the file.
    Truncate {
        size: u64,
    },
    /// The inode does not list the object, but lacks an intact copy.
    Keep,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ObjectAction {
    pub kind: ObjectActionKind,
    pub server: DataServerId,
    pub object: ObjectSummary,
}

/// Counts of [`Cluster::check_data`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct DataCounts {
    pub object_count: u64,
    pub deleted_count: u64,
    /// At most `max_fault_count` for each server.
    pub object_actions: Vec<ObjectAction>,
    /// Files that are readable, but lack an intact copy on a server that is up.
    pub degraded_file_count: u64,
    /// Files that could not be checked, and the error of a data server that they need.
    pub unchecked_file_count: u64,
    pub unchecked_cause: Option<varve_client::Error>,
    /// Excludes removed servers, which have nothing to check.
    pub down_servers: BTreeSet<DataServerId>,
}

struct Checker<'a> {
    client: &'a Client,
    shard_count: usize,
    gap_shards: ShardSet,
    statuses: &'a [Result<DataServerStatus, varve_client::Error>],
    down_servers: &'a BTreeSet<DataServerId>,
    snapshot_epochs: Vec<SnapshotEpoch>,
    options: DataCheckOptions,
}

/// What one part of the check found.
#[derive(Default)]
struct Results {
    counts: DataCounts,
    fault_count: u64,
    faults: Vec<Fault>,
}

impl Cluster {
    /// Adds the faults of file data to `report`, which must be from the latest
    /// [`Cluster::check_namespace`].
    pub async fn check_data(
        &mut self,
        client: &Client,
        report: &mut FsckReport,
        options: DataCheckOptions,
    ) -> Result<DataCounts> {
        let max_fault_count = options.max_fault_count;
        let statuses = (0..).map(DataServerId).zip(client.get_data_server_statuses().await);
        let statuses = &Vec::from_iter(statuses.map(|(server, it)| check_usable(server, it?)));
        if statuses.is_empty() {
            return Ok(DataCounts::default());
        }
        let servers = (0..statuses.len() as u16).map(DataServerId);
        let (up_servers, down_servers) = &servers.partition(|it| statuses[it.to_index()].is_ok());
        let shard_count = self.connections.len();
        let snapshot_epochs = list_snapshot_epochs(&mut self.connections).await?;
        let gap_shards = self.gap_shards;
        let checker = &Checker {
            client,
            shard_count,
            gap_shards,
            statuses,
            down_servers,
            snapshot_epochs,
            options,
        };
        let inode_checks = self.connections.iter_mut().map(|it| checker.check_inodes(it));
        let mut parts = try_join_all(inode_checks).await?;
        // The snapshots are used first, before a long listing lets their connections go idle.
        let faults = parts.iter_mut().flat_map(|part| std::mem::take(&mut part.faults));
        let faults: Vec<_> = faults.take(max_fault_count).collect();
        let object_count = faults.len();
        let findings = locate_files(Shards(&mut self.connections), faults).await?;
        report.fault_count += (findings.len() - object_count) as u64;
        report.findings.extend(findings.into_iter().take(max_fault_count));
        parts.extend(try_join_all(up_servers.iter().map(|it| checker.check_objects(*it))).await?);
        // The objects of shards that were added meanwhile only appear to be orphans.
        self.confirm_shard_count().await?;

        let mut counts = DataCounts { down_servers: down_servers.clone(), ..DataCounts::default() };
        if !down_servers.is_empty() {
            let settings =
                ObjectClient::new(client).exchange_settings(&DataSettings::default()).await?;
            counts.down_servers.retain(|&server| !settings.is_removed(server));
        }
        for part in parts {
            counts.object_count += part.counts.object_count;
            counts.deleted_count += part.counts.deleted_count;
            counts.object_actions.extend(part.counts.object_actions);
            counts.degraded_file_count += part.counts.degraded_file_count;
            counts.unchecked_file_count += part.counts.unchecked_file_count;
            counts.unchecked_cause = counts.unchecked_cause.or(part.counts.unchecked_cause);
            report.fault_count += part.fault_count;
            let faults =
                part.faults.into_iter().take(max_fault_count.saturating_sub(report.findings.len()));
            report.findings.extend(faults.map(|fault| Finding { fault, path: None }));
        }
        Ok(counts)
    }
}

/// Ignores the failure of a repair whose file has changed since it was read.
fn ignore_conflict(result: Result<(), varve_client::Error>) -> Result<()> {
    match result {
        Err(error) if error != Errno::ENOENT && error != Errno::ESTALE => Err(error.into()),
        _ => Ok(()),
    }
}

/// A stalled server would answer no request, and a removed one keeps objects that no inode uses.
fn check_usable(
    server: DataServerId,
    status: DataServerStatus,
) -> Result<DataServerStatus, varve_client::Error> {
    let reason = match status {
        DataServerStatus { is_stalled: true, .. } => "its disk is stalled",
        DataServerStatus { is_removed: true, .. } => "it was removed",
        _ => return Ok(status),
    };
    Err(varve_client::Error::DataUnavailable { server, cause: Cause::Unreachable(reason.into()) })
}

impl Checker<'_> {
    fn add_fault(&self, results: &mut Results, fault: Fault) {
        results.fault_count += 1;
        if results.faults.len() < self.options.max_fault_count {
            results.faults.push(fault);
        }
    }

    fn add_action(
        &self,
        results: &mut Results,
        kind: ObjectActionKind,
        (server, object): (DataServerId, ObjectSummary),
    ) {
        let actions = &mut results.counts.object_actions;
        if (self.options.lists_repairs || kind == ObjectActionKind::Keep)
            && actions.len() < self.options.max_fault_count
        {
            actions.push(ObjectAction { kind, server, object });
        }
    }

    /// A shard beyond `shard_count` may have been added since the check began.
    fn has_owner_shard(&self, inode: InodeId) -> bool {
        inode.get_owner_shard().to_index() < self.shard_count
    }

    /// Applies `change`, unless the file has changed since it was read.
    async fn repair_file(&self, inode: InodeId, change: DataChange) -> Result<()> {
        ignore_conflict(self.client.change(Change::Data { inode, change }).await.map(drop))
    }

    /// Returns the present state of `inode`, if it is a regular file.
    async fn read_file_state(
        &self,
        inode: InodeId,
    ) -> Result<Option<FileState>, varve_client::Error> {
        if !self.has_owner_shard(inode) {
            return Ok(None);
        }
        match self.client.get_file_state(inode, 0).await {
            Err(error) if error == Errno::ENOENT || error == Errno::ESTALE => Ok(None),
            result => result.map(Some),
        }
    }

    /// Omits the objects whose inode is unreadable: nothing shows whether they are in use.
    async fn read_file_states(
        &self,
        objects: &[ObjectSummary],
    ) -> Result<Vec<(ObjectSummary, Option<FileState>)>> {
        let read_state = async |object: &ObjectSummary| {
            let has_gap = self.gap_shards.contains(object.id.inode.get_owner_shard());
            match self.read_file_state(object.id.inode).await {
                Err(error) if has_gap && error == Errno::EIO => Ok(None),
                result => result.map(|state| Some((*object, state))),
            }
        };
        let mut states = Vec::new();
        for objects in objects.chunks(QUERY_COUNT) {
            states
                .extend(try_join_all(objects.iter().map(read_state)).await?.into_iter().flatten());
        }
        Ok(states)
    }

    /// Finds the copies of one shard's files that are missing, damaged or different.
    async fn check_inodes(&self, connection: &mut ShardConnection) -> Result<Results> {
        let (mut results, mut next_inode) = (Results::default(), Some(InodeId(0)));
        while let Some(start) = next_inode {
            let page = read_files(connection, start).await?;
            next_inode = page.next_inode;
            let Self { client, down_servers, options, .. } = *self;
            let checker =
                CopyChecker { client, down_servers, compares_bytes: options.compares_bytes };
            let is_in_snapshot = |state: &FileState| {
                let epochs = find_unlinked_epochs(state);
                self.snapshot_epochs.iter().any(|epoch| epochs.contains(epoch))
            };
            let files = page.files.into_iter();
            let files = files.filter(|(_, state)| !state.is_temporary() || is_in_snapshot(state));
            let checks = files.map(|(inode, state)| async move {
                (inode, checker.check_file(inode, state.data.unwrap_or_default()).await)
            });
            let mut reports = futures::stream::iter(checks).buffered(CONCURRENT_FILE_COUNT);
            while let Some((inode, report)) = reports.next().await {
                let report = report?;
                if options.accepts_discarded_writes && !report.discarded_copies.is_empty() {
                    let objects = ObjectClient::new(client);
                    ignore_conflict(
                        objects.accept_discarded_writes(inode, &report.discarded_copies).await,
                    )
                    .with_context(|| {
                        format!("cannot accept the discarded writes of inode {inode}")
                    })?;
                }
                self.add_copy_report(&mut results, inode, report);
            }
        }
        Ok(results)
    }

    fn add_copy_report(&self, results: &mut Results, inode: InodeId, report: CopyReport) {
        if let Some(server) = report.awaited_servers.first() {
            results.counts.unchecked_file_count += 1;
            results.counts.unchecked_cause = self.statuses[server.to_index()].clone().err();
        } else if report.is_degraded && !report.is_unreadable() {
            results.counts.degraded_file_count += 1;
        }
        if !report.discarded_copies.is_empty() {
            self.add_fault(results, Fault::DiscardedWrites { inode, entry: None });
        }
        if !report.losing_servers.is_empty() {
            let servers = Vec::from_iter(report.losing_servers);
            self.add_fault(results, Fault::LostData { inode, servers, entry: None });
        }
        for servers in report.differing_servers {
            self.add_fault(results, Fault::DifferentCopies { inode, servers, entry: None });
        }
    }

    /// Finds the objects of one data server that disagree with their inodes.
    async fn check_objects(&self, server: DataServerId) -> Result<Results> {
        let mut results = Results::default();
        for bucket_index in 0..OBJECT_BUCKET_COUNT {
            let mut after = None;
            loop {
                let objects = ObjectClient::new(self.client)
                    .list_objects(server, bucket_index, after)
                    .await?;
                let Some(last) = objects.last() else { break };
                after = Some(last.id);
                results.counts.object_count += objects.len() as u64;
                for objects in objects.chunks(MAX_BATCH_LENGTH) {
                    self.check_listed_objects(server, objects, &mut results).await?;
                }
            }
        }
        Ok(results)
    }

    /// Reports or repairs an `object` that is ahead of its file, which has `data` and `size`. Returns
    /// whether it is.
    async fn check_excess(
        &self,
        (server, object): (DataServerId, ObjectSummary),
        (data, size): (&DataState, u64),
        results: &mut Results,
    ) -> Result<bool> {
        let (inode, copy) = (object.id.inode, CopyId { server, object_index: object.id.index });
        // Such an object refuses the epoch of each repair, and the check of its inode reports the loss.
        let is_fenced = object.is_damaged && object.epoch < data.fencing.epoch;
        let has_later_epoch = object.epoch > data.fencing.epoch
            || object.committed_time > data.lease.committed_time && !is_fenced;
        if !has_later_epoch && !exceeds_size(&object, copy, data, size) {
            return Ok(false);
        } else if has_later_epoch || !self.options.deletes_orphans {
            self.add_fault(results, Fault::WrongObjectEpoch { server, object });
        }
        if let Some((stripe_index, _)) = data.layout.find_copy(copy) {
            let size = match data.copy_versions.get_version(copy) {
                None if has_later_epoch => 0,
                _ => data.layout.get_object_size(stripe_index, data.get_object_end(size)),
            };
            if size < object.size {
                self.add_action(results, ObjectActionKind::Truncate { size }, (server, object));
            }
        }
        if self.options.deletes_orphans && has_later_epoch {
            let epoch = object.epoch.max(data.fencing.epoch.get_next());
            self.repair_file(inode, DataChange::InvalidateObjects { epoch }).await?;
            ignore_conflict(ObjectClient::new(self.client).apply_epoch(inode, copy).await)?;
        } else if self.options.deletes_orphans {
            let change = DataChange::TrimObjects { generation: data.lease.generation };
            self.repair_file(inode, change).await?;
        }
        Ok(true)
    }

    /// `state` was read after `object`.
    async fn check_object(
        &self,
        (server, object): (DataServerId, ObjectSummary),
        state: Option<FileState>,
        results: &mut Results,
    ) -> Result<Option<Suspicion>> {
        let Some(FileState { data, size, .. }) = state else { return Ok(Some(Suspicion::NoInode)) };
        let Some(data) = data else { return Ok(Some(Suspicion::Unlisted(object.epoch, None))) };
        let copy = CopyId { server, object_index: object.id.index };
        // The reclaim worker deletes an abandoned clone, whose objects may have any size.
        if data.is_reclaiming || *data.get_role() == InodeRole::UnfinishedClone {
            return Ok(None);
        }
        let is_ahead = self.check_excess((server, object), (&data, size), results).await?;
        Ok(if data.removed_copies.iter().any(|it| it.id == copy) {
            None
        } else if data.layout.find_copy(copy).is_none() {
            // The repair deletes an object with a later epoch in its next check.
            let epoch = data.fencing.epoch.max(object.epoch);
            (!is_ahead || !self.options.deletes_orphans)
                .then(|| Suspicion::Unlisted(epoch, Some(Box::new(data))))
        } else {
            // The check of its inode covers a mirrored file, and the repair worker replaces the copy.
            (!is_ahead && object.epoch < data.fencing.confirmed_epoch && !data.layout.is_mirrored())
                .then_some(Suspicion::LacksEpoch(data.fencing.confirmed_epoch))
        })
    }

    async fn check_listed_objects(
        &self,
        server: DataServerId,
        objects: &[ObjectSummary],
        results: &mut Results,
    ) -> Result<()> {
        let mut suspects = BTreeMap::new();
        for (object, state) in self.read_file_states(objects).await? {
            let suspicion = self.check_object((server, object), state, results).await?;
            suspects.extend(suspicion.map(|suspicion| (object.id, suspicion)));
        }
        if suspects.is_empty() {
            return Ok(());
        }
        let client = ObjectClient::new(self.client);
        let (mut orphans, mut unlisted_objects) = (Vec::new(), Vec::new());
        for object in
            client.inspect_objects(server, suspects.keys().map(|it| (*it, None)).collect()).await?
        {
            match suspects.remove(&object.id) {
                Some(Suspicion::LacksEpoch(epoch)) if object.epoch < epoch => {
                    self.add_fault(results, Fault::WrongObjectEpoch { server, object });
                }
                None | Some(Suspicion::LacksEpoch(_)) => {}
                // A deleted copy leaves its epoch, and one that has joined since has a later one.
                Some(Suspicion::Unlisted(epoch, _)) if object.size == 0 || object.epoch > epoch => {
                }
                Some(Suspicion::Unlisted(epoch, data)) => {
                    unlisted_objects.push((object, epoch, data))
                }
                Some(Suspicion::NoInode) => {
                    let is_deletable = self.has_owner_shard(object.id.inode);
                    if is_deletable {
                        self.add_action(results, ObjectActionKind::Delete, (server, object));
                    }
                    match is_deletable && self.options.deletes_orphans {
                        true => orphans.push(object.id),
                        false => self.add_fault(results, Fault::OrphanObject { server, object }),
                    }
                }
            }
        }
        results.counts.deleted_count += orphans.len() as u64;
        client.delete_objects(server, orphans).await?;
        let removals = unlisted_objects.into_iter().map(|(object, epoch, data)| async move {
            let kind =
                self.remove_unlisted_object((server, object), epoch, data.as_deref()).await?;
            anyhow::Ok((object, kind))
        });
        let mut removals = futures::stream::iter(removals).buffered(CONCURRENT_FILE_COUNT);
        while let Some((object, kind)) = removals.try_next().await? {
            let Some(kind) = kind else { continue };
            match (kind, self.options.deletes_orphans) {
                (ObjectActionKind::Keep, _) => {}
                (ObjectActionKind::Delete, true) => results.counts.deleted_count += 1,
                _ => self.add_fault(results, Fault::OrphanObject { server, object }),
            }
            if kind != ObjectActionKind::DeleteIfRedundant || !self.options.deletes_orphans {
                self.add_action(results, kind, (server, object));
            }
        }
        Ok(())
    }

    /// Decides about an `object` that its inode, with `data`, does not list in `epoch`. A repair deletes it
    /// if the result is `Delete`. Returns `None` if it has become a copy again.
    async fn remove_unlisted_object(
        &self,
        (server, object): (DataServerId, ObjectSummary),
        epoch: DataEpoch,
        data: Option<&DataState>,
    ) -> Result<Option<ObjectActionKind>> {
        let Self { client, down_servers, options, .. } = *self;
        if let Some(data) = data {
            let checker =
                CopyChecker { client, down_servers, compares_bytes: options.lists_repairs };
            match checker.check_readability(object.id.inode, data).await? {
                Readability::Readable => {}
                Readability::Unreadable => return Ok(Some(ObjectActionKind::Keep)),
                Readability::Unknown => return Ok(Some(ObjectActionKind::DeleteIfRedundant)),
            }
        }
        if options.deletes_orphans {
            let incarnation = self.statuses[server.to_index()].clone()?.incarnation;
            match ObjectClient::new(client)
                .delete_copy((server, incarnation), object.id, epoch)
                .await
            {
                Err(error) if error == Errno::ESTALE => return Ok(None),
                result => result?,
            }
        }
        Ok(Some(ObjectActionKind::Delete))
    }
}

/// Returns whether `object`, which is `copy`, has bytes beyond `size` that no write can still commit
/// and no truncation will discard. `data` must have been read after `object`.
fn exceeds_size(object: &ObjectSummary, copy: CopyId, data: &DataState, size: u64) -> bool {
    data.layout.find_copy(copy).is_some_and(|(stripe_index, copy)| {
        let is_primary = copy == data.layout.stripes[stripe_index].get_primary();
        data.lease.sharing == Sharing::None
            && !object.is_damaged
            && (is_primary || !(copy.is_joining || data.may_differ))
            && data.fencing.truncations.iter().all(|truncation| truncation.epoch <= object.epoch)
            && data.layout.get_file_size(stripe_index, object.size) > data.get_object_end(size)
    })
}

/// Why an object is read again.
enum Suspicion {
    NoInode,
    /// Its inode, which has this data state, does not list it up to this epoch.
    Unlisted(DataEpoch, Option<Box<DataState>>),
    /// Its server has confirmed this epoch.
    LacksEpoch(DataEpoch),
}
