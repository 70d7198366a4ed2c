//! Checks data servers' objects against inodes, in both directions.
//!
//! Objects have no snapshot, so each suspicion is confirmed by a second read. That relies on two
//! orders: a layout or an epoch reaches the inode before the object, and reclamation marks the
//! inode before it deletes objects, and removes it afterwards.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::StreamExt;
use futures::future::try_join_all;
use varve_client::{Cause, Client};
use varve_maintenance::{CopyChecker, CopyReport, ObjectClient};
use varve_proto::{
    Change, CopyId, DataChange, DataEpoch, DataServerId, DataServerStatus, DataSettings, DataState,
    Errno, InodeId, OBJECT_BUCKET_COUNT, ObjectSummary, Sharing,
};
use varve_scan::{
    Fact, Fault, MAX_BATCH_LENGTH, ScanRequest, ScanResponse, StoredEntry, get_bucket,
};

use crate::ancestry::Ancestry;
use crate::cluster::{Cluster, ShardConnection};
use crate::driver::{Finding, FsckReport};
use crate::shards::Shards;
use crate::shards::{ScanConnection, create_response_error};

/// Queries in flight for one data server.
const QUERY_COUNT: usize = 1024;
const LOCATION_BUCKET_COUNT: u32 = 1 << 24;

/// Files of one shard whose copies are checked together.
const CONCURRENT_FILE_COUNT: usize = 32;

#[derive(Debug, Clone, Copy)]
pub struct DataCheckOptions {
    /// Delete the objects that no inode uses, and fence those that are ahead of their inode.
    pub deletes_orphans: bool,
    /// Make the files of each `Fault::DiscardedWrites` readable, with those writes.
    pub accepts_discarded_writes: bool,
    /// Read and compare the bytes of all copies, besides their stamps.
    pub compares_bytes: bool,
    pub max_fault_count: usize,
}

/// Counts of [`Cluster::check_data`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct DataCounts {
    pub object_count: u64,
    pub deleted_count: u64,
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
    statuses: &'a [Result<DataServerStatus, varve_client::Error>],
    down_servers: &'a BTreeSet<DataServerId>,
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
        let checker = &Checker { client, shard_count, statuses, down_servers, options };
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

    /// A shard beyond `shard_count` may have been added since the check began.
    fn has_owner_shard(&self, inode: InodeId) -> bool {
        inode.get_owner_shard().to_index() < self.shard_count
    }

    /// Applies `change`, unless the file has changed since it was read.
    async fn repair_file(&self, inode: InodeId, change: DataChange) -> Result<()> {
        ignore_conflict(self.client.change(Change::Data { inode, change }).await.map(drop))
    }

    /// Returns the present data state of `inode` with its size, if it has one.
    async fn read_data_state(&self, inode: InodeId) -> Result<Option<(DataState, u64)>> {
        if !self.has_owner_shard(inode) {
            return Ok(None);
        }
        match self.client.get_file_state(inode, 0).await {
            Err(error) if error == Errno::ENOENT || error == Errno::ESTALE => Ok(None),
            result => Ok(result.map(|state| state.data.zip(Some(state.size)))?),
        }
    }

    async fn read_data_states(&self, inodes: &[InodeId]) -> Result<Vec<Option<(DataState, u64)>>> {
        let mut states = Vec::new();
        for inodes in inodes.chunks(QUERY_COUNT) {
            states.extend(try_join_all(inodes.iter().map(|it| self.read_data_state(*it))).await?);
        }
        Ok(states)
    }

    /// Finds the copies of one shard's files that are missing, damaged or different.
    async fn check_inodes(&self, connection: &mut ShardConnection) -> Result<Results> {
        let (mut results, mut next_inode) = (Results::default(), Some(InodeId(0)));
        while let Some(start) = next_inode {
            let ScanResponse::Files(page) =
                connection.send_request(ScanRequest::ReadFiles(start)).await?
            else {
                return Err(create_response_error());
            };
            next_inode = page.next_inode;
            let Self { client, down_servers, options, .. } = *self;
            let checker =
                CopyChecker { client, down_servers, compares_bytes: options.compares_bytes };
            let files = page.files.into_iter().filter(|(_, state)| !state.is_temporary());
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
                    )?;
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

    async fn check_listed_objects(
        &self,
        server: DataServerId,
        objects: &[ObjectSummary],
        results: &mut Results,
    ) -> Result<()> {
        let inodes = Vec::from_iter(objects.iter().map(|object| object.id.inode));
        let mut suspects = BTreeMap::new();
        for (object, state) in objects.iter().zip(self.read_data_states(&inodes).await?) {
            let copy = CopyId { server, object_index: object.id.index };
            let (state, size) = state.unzip();
            let suspicion = match state {
                None => Suspicion::NoInode,
                Some(data)
                    if object.epoch > data.fencing.epoch
                        || object.committed_time > data.lease.committed_time =>
                {
                    self.add_fault(results, Fault::WrongObjectEpoch { server, object: *object });
                    if self.options.deletes_orphans {
                        let epoch = object.epoch.max(data.fencing.epoch.get_next());
                        let change = DataChange::InvalidateObjects { epoch };
                        self.repair_file(object.id.inode, change).await?;
                        let objects = ObjectClient::new(self.client);
                        ignore_conflict(objects.apply_epoch(object.id.inode, copy).await)?;
                    }
                    continue;
                }
                Some(data) if size.is_some_and(|size| exceeds_size(object, copy, &data, size)) => {
                    if self.options.deletes_orphans {
                        let change = DataChange::TrimObjects { generation: data.lease.generation };
                        self.repair_file(object.id.inode, change).await?;
                    } else {
                        self.add_fault(
                            results,
                            Fault::WrongObjectEpoch { server, object: *object },
                        );
                    }
                    continue;
                }
                Some(data)
                    if data.is_reclaiming || data.removed_copies.iter().any(|it| it.id == copy) =>
                {
                    continue;
                }
                Some(data) if data.layout.find_copy(copy).is_none() => {
                    Suspicion::Unlisted(data.fencing.epoch)
                }
                // The check of its inode covers a mirrored file, and the repair worker replaces the copy.
                Some(data)
                    if object.epoch >= data.fencing.confirmed_epoch
                        || data.layout.is_mirrored() =>
                {
                    continue;
                }
                Some(data) => Suspicion::LacksEpoch(data.fencing.confirmed_epoch),
            };
            suspects.insert(object.id, suspicion);
        }
        if suspects.is_empty() {
            return Ok(());
        }
        let client = ObjectClient::new(self.client);
        let mut orphans = Vec::new();
        for object in
            client.inspect_objects(server, suspects.keys().map(|it| (*it, None)).collect()).await?
        {
            match suspects.get(&object.id).copied() {
                Some(Suspicion::LacksEpoch(epoch)) if object.epoch < epoch => {
                    self.add_fault(results, Fault::WrongObjectEpoch { server, object });
                }
                None | Some(Suspicion::LacksEpoch(_)) => {}
                // A deleted copy leaves its epoch, and one that has joined since has a later one.
                Some(Suspicion::Unlisted(epoch)) if object.size == 0 || object.epoch > epoch => {}
                Some(_)
                    if !self.options.deletes_orphans || !self.has_owner_shard(object.id.inode) =>
                {
                    self.add_fault(results, Fault::OrphanObject { server, object })
                }
                Some(Suspicion::NoInode) => orphans.push(object.id),
                Some(Suspicion::Unlisted(epoch)) => {
                    let incarnation = self.statuses[server.to_index()].clone()?.incarnation;
                    client.delete_copy((server, incarnation), object.id, epoch).await?;
                    results.counts.deleted_count += 1;
                }
            }
        }
        results.counts.deleted_count += orphans.len() as u64;
        Ok(client.delete_objects(server, orphans).await?)
    }
}

/// Returns whether `object`, which is `copy`, has bytes beyond `size` that no write can still commit
/// and no truncation will discard. `data` must have been read after `object`.
fn exceeds_size(object: &ObjectSummary, copy: CopyId, data: &DataState, size: u64) -> bool {
    data.layout.find_copy(copy).is_some_and(|(stripe_index, copy)| {
        let is_primary = copy == data.layout.stripes[stripe_index].get_primary();
        data.lease.sharing == Sharing::None
            && !data.is_reclaiming
            && !object.is_damaged
            && (is_primary || !(copy.is_joining || data.may_differ))
            && data.fencing.truncations.iter().all(|truncation| truncation.epoch <= object.epoch)
            && data.layout.get_file_size(stripe_index, object.size) > data.get_object_end(size)
    })
}

/// Why an object is read again.
#[derive(Clone, Copy)]
enum Suspicion {
    NoInode,
    /// Its inode does not list it in this epoch.
    Unlisted(DataEpoch),
    /// Its server has confirmed this epoch.
    LacksEpoch(DataEpoch),
}

/// Repeats each fault for every entry of its file, with that path.
async fn locate_files(
    mut servers: Shards<'_, ShardConnection>,
    faults: Vec<Fault>,
) -> Result<Vec<Finding>> {
    let get_inode = |fault: &Fault| match fault {
        Fault::LostData { inode, .. }
        | Fault::DiscardedWrites { inode, .. }
        | Fault::DifferentCopies { inode, .. } => Some(*inode),
        _ => None,
    };
    let inodes = BTreeSet::from_iter(faults.iter().filter_map(get_inode));
    if inodes.is_empty() {
        return Ok(Vec::new());
    }
    let bucket_count = LOCATION_BUCKET_COUNT;
    let buckets =
        BTreeSet::from_iter(inodes.iter().map(|it| get_bucket(*it, bucket_count as usize) as u32));
    let request =
        ScanRequest::StartPass { bucket_count, selected_buckets: Some(Vec::from_iter(buckets)) };
    servers.send_requests(|_| [request.clone()]).await?;
    let mut entries = BTreeMap::<_, BTreeMap<_, _>>::new();
    let mut finished = BTreeSet::new();
    while finished.len() < servers.0.len() {
        let create_request =
            |server| (!finished.contains(&server)).then_some(ScanRequest::ContinuePass);
        for (server, response) in servers.send_requests(create_request).await? {
            let ScanResponse::Step(step) = response else { return Err(create_response_error()) };
            finished.extend(step.digests.map(|_| server));
            for fact in step.facts {
                if let Fact::Entry(entry) = fact
                    && inodes.contains(&entry.node.get_inode())
                {
                    let names = entries.entry(entry.node.get_inode()).or_default();
                    names.insert((entry.directory.inode, entry.name.clone()), entry);
                }
            }
        }
    }
    let repeat_fault = |fault: Fault| {
        let Some(names) = get_inode(&fault).and_then(|inode| entries.get(&inode)) else {
            return vec![fault];
        };
        let add_entry = |name: &StoredEntry| {
            let mut fault = fault.clone();
            if let Fault::LostData { entry, .. }
            | Fault::DiscardedWrites { entry, .. }
            | Fault::DifferentCopies { entry, .. } = &mut fault
            {
                *entry = Some(name.clone());
            }
            fault
        };
        names.values().map(add_entry).collect()
    };
    let faults: Vec<_> = faults.into_iter().flat_map(repeat_fault).collect();
    let ancestry = Ancestry::read_ancestors(&mut servers, &faults, &[]).await?;
    let create_finding = |fault: Fault| Finding {
        path: fault.get_location().map(|(inode, name)| ancestry.build_path(inode, name)),
        fault,
    };
    Ok(faults.into_iter().map(create_finding).collect())
}
