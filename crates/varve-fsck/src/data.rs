//! Checks data servers' objects against inodes, in both directions.
//!
//! Objects have no snapshot, so each suspicion is confirmed by a second read. That relies on two
//! orders: a layout or an epoch reaches the inode before the object, and reclamation marks the
//! inode before it deletes objects, and removes it afterwards.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::try_join_all;
use varve_client::{Client, ObjectClient};
use varve_proto::{
    DataServerId, DataState, DiskVersion, Errno, InodeId, OBJECT_BUCKET_COUNT, ObjectId,
    ObjectSummary,
};
use varve_scan::{Fact, Fault, MAX_BATCH_LENGTH, ScanRequest, ScanResponse, get_bucket};

use crate::ancestry::Ancestry;
use crate::cluster::{Cluster, ShardConnection};
use crate::driver::{Finding, FsckReport};
use crate::shards::Shards;
use crate::shards::{ScanConnection, create_response_error};

/// Queries in flight for one data server.
const QUERY_COUNT: usize = 1024;
const LOCATION_BUCKET_COUNT: u32 = 1 << 24;

async fn read_data_state(client: &Client, inode: InodeId) -> Result<Option<DataState>> {
    match client.get_file_state(inode, 0).await {
        Err(error) if error == Errno::ENOENT || error == Errno::ESTALE => Ok(None),
        result => Ok(result?.data),
    }
}

/// Returns those of the written `objects` of which data server `server` has lost bytes.
pub(crate) async fn find_damaged_objects(
    client: &Client,
    server: DataServerId,
    objects: &[(ObjectId, Option<DiskVersion>)],
) -> Result<Vec<InodeId>> {
    let confirm_damage = async |inode| {
        let Some(data) = read_data_state(client, inode).await?.filter(|data| !data.is_reclaiming)
        else {
            return Ok(None);
        };
        let Some(index) = data.layout.stripes.iter().position(|stripe| stripe.has_server(server))
        else {
            return Ok(None);
        };
        let is_damaged = ObjectClient::new(client).is_object_damaged(inode, &data, index).await?
            && read_data_state(client, inode).await?.is_some_and(|data| !data.is_reclaiming);
        anyhow::Ok(is_damaged.then_some(inode))
    };
    let mut damaged_objects = Vec::new();
    for objects in objects.chunks(QUERY_COUNT) {
        let summaries = ObjectClient::new(client).inspect_objects(server, objects.into()).await?;
        let intact_objects: BTreeSet<_> =
            summaries.iter().filter(|object| !object.is_damaged).map(|object| object.id).collect();
        let suspects =
            objects.iter().filter(|(id, _)| !intact_objects.contains(id)).map(|(id, _)| id.inode);
        damaged_objects
            .extend(try_join_all(suspects.map(&confirm_damage)).await?.into_iter().flatten());
    }
    Ok(damaged_objects)
}

/// Counts of [`Cluster::check_data`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DataCounts {
    pub object_count: u64,
    pub deleted_count: u64,
}

struct Checker<'a> {
    client: &'a Client,
    metadata_server_count: usize,
    deletes_orphans: bool,
    max_fault_count: usize,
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
    /// [`Cluster::check_namespace`]. With `deletes_orphans`, deletes objects that no inode uses.
    pub async fn check_data(
        &mut self,
        client: &Client,
        report: &mut FsckReport,
        deletes_orphans: bool,
        max_fault_count: usize,
    ) -> Result<DataCounts> {
        let metadata_server_count = self.connections.len();
        let checker = &Checker { client, metadata_server_count, deletes_orphans, max_fault_count };
        let data_server_count = client.get_data_server_statuses().await.len() as u16;
        if data_server_count == 0 {
            return Ok(DataCounts::default());
        }
        let inode_checks = self.connections.iter_mut().map(|it| checker.check_inodes(it));
        let mut parts = try_join_all(inode_checks).await?;
        // The snapshots are used first, before a long listing lets their connections go idle.
        let faults = parts.iter_mut().flat_map(|part| std::mem::take(&mut part.faults));
        let faults: Vec<_> = faults.take(max_fault_count).collect();
        let object_count = faults.len();
        let findings = locate_files(Shards(&mut self.connections), faults).await?;
        report.fault_count += (findings.len() - object_count) as u64;
        report.findings.extend(findings.into_iter().take(max_fault_count));
        parts.extend(
            try_join_all((0..data_server_count).map(|it| checker.check_objects(DataServerId(it))))
                .await?,
        );

        let mut counts = DataCounts::default();
        for part in parts {
            counts.object_count += part.counts.object_count;
            counts.deleted_count += part.counts.deleted_count;
            report.fault_count += part.fault_count;
            let faults =
                part.faults.into_iter().take(max_fault_count.saturating_sub(report.findings.len()));
            report.findings.extend(faults.map(|fault| Finding { fault, path: None }));
        }
        Ok(counts)
    }
}

impl Checker<'_> {
    fn add_fault(&self, results: &mut Results, fault: Fault) {
        results.fault_count += 1;
        if results.faults.len() < self.max_fault_count {
            results.faults.push(fault);
        }
    }

    /// Returns the present data state of `inode`, if it has one.
    async fn read_data_state(&self, inode: InodeId) -> Result<Option<DataState>> {
        if inode.get_home().to_index() >= self.metadata_server_count {
            return Ok(None);
        }
        read_data_state(self.client, inode).await
    }

    async fn read_data_states(&self, inodes: &[InodeId]) -> Result<Vec<Option<DataState>>> {
        let mut states = Vec::new();
        for inodes in inodes.chunks(QUERY_COUNT) {
            states.extend(try_join_all(inodes.iter().map(|it| self.read_data_state(*it))).await?);
        }
        Ok(states)
    }

    /// Finds the written objects of one metadata server's inodes that are missing or damaged.
    async fn check_inodes(&self, connection: &mut ShardConnection) -> Result<Results> {
        let (mut results, mut next_inode) = (Results::default(), Some(InodeId(0)));
        while let Some(start) = next_inode {
            let ScanResponse::WrittenObjects(page) =
                connection.send_request(ScanRequest::ReadWrittenObjects(start)).await?
            else {
                return Err(create_response_error());
            };
            next_inode = page.next_inode;
            for (server, objects) in page.group_by_server() {
                for inode in find_damaged_objects(self.client, server, &objects).await? {
                    self.add_fault(&mut results, Fault::LostData { inode, server, entry: None });
                }
            }
        }
        Ok(results)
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
            match state.filter(|data| data.layout.stripes.iter().any(|own| own.has_server(server)))
            {
                Some(data) if object.epoch > data.epoch => {
                    self.add_fault(results, Fault::WrongObjectEpoch { server, object: *object });
                }
                Some(data) if object.epoch >= data.confirmed_epoch || data.is_reclaiming => {}
                state => drop(suspects.insert(object.id, state)),
            }
        }
        if suspects.is_empty() {
            return Ok(());
        }
        let mut orphans = Vec::new();
        for object in ObjectClient::new(self.client)
            .inspect_objects(server, suspects.keys().map(|it| (*it, None)).collect())
            .await?
        {
            match suspects.get(&object.id) {
                Some(None) if self.deletes_orphans => orphans.push(object.id),
                Some(None) => self.add_fault(results, Fault::OrphanObject { server, object }),
                Some(Some(data)) if object.epoch < data.confirmed_epoch => {
                    self.add_fault(results, Fault::WrongObjectEpoch { server, object });
                }
                _ => {}
            }
        }
        results.counts.deleted_count += orphans.len() as u64;
        Ok(ObjectClient::new(self.client).delete_objects(server, orphans).await?)
    }
}

/// Repeats each `LostData` for every entry of its file, with that path.
async fn locate_files(
    mut servers: Shards<'_, ShardConnection>,
    faults: Vec<Fault>,
) -> Result<Vec<Finding>> {
    let get_inode = |fault: &Fault| match fault {
        Fault::LostData { inode, .. } => Some(*inode),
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
    let repeat_fault = |fault: Fault| match fault {
        Fault::LostData { inode, server, .. } if entries.contains_key(&inode) => {
            let entries = entries[&inode].values().cloned().map(Some);
            entries.map(|entry| Fault::LostData { inode, server, entry }).collect()
        }
        fault => vec![fault],
    };
    let faults: Vec<_> = faults.into_iter().flat_map(repeat_fault).collect();
    let ancestry = Ancestry::read_ancestors(&mut servers, &faults, &[]).await?;
    let create_finding = |fault: Fault| Finding {
        path: fault.get_location().map(|(inode, name)| ancestry.build_path(inode, name)),
        fault,
    };
    Ok(faults.into_iter().map(create_finding).collect())
}
