//! Checks the snapshots of the file system: all in one pass, and then each that has a fault by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Result;
use varve_proto::{
    CATALOG_SHARD, DirectoryHandle, FileState, InodeId, InodeRole, ShardSet, SnapshotEpoch,
    SnapshotName,
};
use varve_scan::{Fault, ScanRequest, ScanResponse, SnapshotScanRequest};

use crate::driver::check_namespace;
use crate::file_paths::{get_file_inode, locate_files};
use crate::shards::{ScanConnection, Shards, create_response_error, read_files};
use crate::{Finding, FsckReport};

/// The faults that are listed for one snapshot.
const MAX_FAULT_COUNT: usize = 1000;

fn add_fault(report: &mut FsckReport, name: &SnapshotName, cause: String, path: Option<Vec<u8>>) {
    report.fault_count += 1;
    report
        .findings
        .push(Finding { fault: Fault::DamagedSnapshot { name: name.clone(), cause }, path });
}

async fn broadcast_request(
    connections: &mut [impl ScanConnection],
    request: SnapshotScanRequest,
) -> Result<Vec<ScanResponse>> {
    let request = ScanRequest::Snapshots(request);
    let responses = Shards(connections).send_requests(|_| [request.clone()]).await?;
    Ok(responses.into_iter().map(|(_, response)| response).collect())
}

/// Returns the complete snapshots of which every shard has its part, and reports the others.
async fn list_whole_snapshots(
    connections: &mut [impl ScanConnection],
    report: &mut FsckReport,
) -> Result<Vec<(SnapshotEpoch, SnapshotName)>> {
    let mut catalogs = Vec::new();
    for response in broadcast_request(connections, SnapshotScanRequest::ReadCatalog).await? {
        let ScanResponse::Catalog { snapshots, sealed_epochs } = response else {
            return Err(create_response_error());
        };
        catalogs.push((snapshots, sealed_epochs));
    }
    let mut whole_snapshots = Vec::new();
    for snapshot in &catalogs[CATALOG_SHARD.to_index()].0 {
        let Some(cut) = snapshot.cut else { continue };
        report.snapshot_count += 1;
        match catalogs.iter().take(cut.shard_count).position(|it| !it.1.contains(&cut.epoch)) {
            Some(shard) => {
                add_fault(report, &snapshot.name, format!("shard {shard} has lost its part"), None)
            }
            None => whole_snapshots.push((cut.epoch, snapshot.name.clone())),
        }
    }
    Ok(whole_snapshots)
}

pub(crate) async fn list_snapshot_epochs(
    connections: &mut [impl ScanConnection],
) -> Result<Vec<SnapshotEpoch>> {
    let snapshots = list_whole_snapshots(connections, &mut FsckReport::default()).await?;
    Ok(snapshots.into_iter().map(|(epoch, _)| epoch).collect())
}

/// Returns the epochs of the snapshots that may use the objects of an inode without links.
pub(crate) fn find_unlinked_epochs(state: &FileState) -> Range<SnapshotEpoch> {
    let data = state.data.as_ref().filter(|data| state.link_count == 0 && !data.is_reclaiming);
    let Some(data) = data else { return Range::default() };
    match data.get_role() {
        InodeRole::Retained(epochs) => epochs.clone(),
        InodeRole::UnfinishedClone => Range::default(),
        InodeRole::File => {
            let frozen = data.snapshots.frozen.as_ref().filter(|frozen| frozen.size > 0);
            frozen.map_or(data.snapshots.epoch, |it| it.first_epoch)..data.snapshots.unlink_epoch
        }
    }
}

/// Returns each use by snapshots of one of `inodes` that has no links: the file that the snapshots have,
/// their epochs, and that inode, which is the file itself or its clone.
async fn list_retained_uses(
    connections: &mut [impl ScanConnection],
    inodes: &BTreeSet<InodeId>,
) -> Result<Vec<(InodeId, Range<SnapshotEpoch>, InodeId)>> {
    let mut uses = Vec::new();
    for shard in ShardSet::from_iter(inodes.iter().map(|inode| inode.get_owner_shard())).iter() {
        let mut next_inode = Some(InodeId(0));
        while let Some(start) = next_inode {
            let page = read_files(&mut connections[shard.to_index()], start).await?;
            next_inode = page.next_inode;
            for (file, state) in page.files {
                uses.push((file, find_unlinked_epochs(&state), file));
                let frozen = state.data.and_then(|data| data.snapshots.frozen).unwrap_or_default();
                uses.extend(frozen.clones.into_iter().map(|it| (file, it.epochs, it.inode)));
            }
            uses.retain(|(.., inode)| inodes.contains(inode));
        }
    }
    Ok(uses)
}

/// Reports the snapshots and paths of the damaged contents in `report` that no live entry names.
async fn locate_damaged_contents(
    connections: &mut [impl ScanConnection],
    snapshots: &[(SnapshotEpoch, SnapshotName)],
    report: &mut FsckReport,
) -> Result<()> {
    let faults = report.findings.iter().filter(|it| it.path.is_none()).map(|it| &it.fault);
    let causes =
        BTreeMap::from_iter(faults.filter_map(|it| Some((get_file_inode(it)?, it.to_string()))));
    let uses = list_retained_uses(connections, &causes.keys().copied().collect()).await?;
    for (epoch, name) in snapshots {
        let uses = uses.iter().filter(|(_, epochs, _)| epochs.contains(epoch));
        let causes = BTreeMap::from_iter(uses.map(|(file, _, inode)| (*file, &causes[inode])));
        if causes.is_empty() {
            continue;
        }
        broadcast_request(connections, SnapshotScanRequest::Select(Some(*epoch))).await?;
        let create_fault = |&inode| Fault::LostData { inode, servers: Vec::new(), entry: None };
        let faults = causes.keys().map(create_fault).collect();
        for Finding { fault, path } in locate_files(Shards(connections), faults).await? {
            if let Some(inode) = get_file_inode(&fault).filter(|_| path.is_some()) {
                add_fault(report, name, causes[&inode].clone(), path);
            }
        }
    }
    Ok(())
}

/// Adds the faults of the snapshots to `report`. The stores behind `connections` form a consistent cut.
pub(crate) async fn check_snapshots(
    connections: &mut [impl ScanConnection],
    root: DirectoryHandle,
    report: &mut FsckReport,
) -> Result<()> {
    let snapshots = list_whole_snapshots(connections, report).await?;
    let Some((_, newest_name)) = snapshots.last() else { return Ok(()) };
    let epochs = snapshots.iter().map(|(epoch, _)| *epoch).collect();
    broadcast_request(connections, SnapshotScanRequest::StartPass { root, snapshots: epochs })
        .await?;
    let (mut running, mut sums) =
        (ShardSet::from_count(connections.len()), vec![0u64; snapshots.len()]);
    while !running.is_empty() {
        let request = ScanRequest::Snapshots(SnapshotScanRequest::ContinuePass);
        let create_request = |shard| running.contains(shard).then(|| request.clone());
        for (shard, response) in Shards(connections).send_requests(create_request).await? {
            let ScanResponse::History(result) = response else { continue };
            running.remove(shard);
            sums.iter_mut().zip(result.digests).for_each(|(sum, it)| *sum = sum.wrapping_add(it));
            for (epoch, inode) in result.missing_contents {
                let found = snapshots.iter().find(|it| it.0 == epoch);
                let (_, name) = found.ok_or_else(create_response_error)?;
                add_fault(report, name, format!("the contents of inode {inode} are missing"), None);
            }
            if !result.is_index_complete {
                let cause = format!(
                    "or in an earlier one, the history of shard {shard} differs from its index"
                );
                add_fault(report, newest_name, cause, None);
            }
        }
    }
    locate_damaged_contents(connections, &snapshots, report).await?;
    for ((epoch, name), _) in snapshots.iter().zip(sums).filter(|(_, sum)| *sum != 0) {
        broadcast_request(connections, SnapshotScanRequest::Select(Some(*epoch))).await?;
        let mut findings =
            check_namespace(connections, root, MAX_FAULT_COUNT, &mut |_| {}).await?.findings;
        // A snapshot has no queue and no usage, and a cut may separate the steps that lower a rank.
        findings.retain(|it| {
            !matches!(
                it.fault,
                Fault::WrongQueueEntry { .. }
                    | Fault::WrongUsage { .. }
                    | Fault::RankOrder { .. }
                    | Fault::UnreadableKeys { .. }
            )
        });
        if findings.is_empty() {
            add_fault(report, name, "the entries and the inodes differ".into(), None);
        }
        for Finding { fault, path } in findings {
            add_fault(report, name, fault.to_string(), path);
        }
    }
    broadcast_request(connections, SnapshotScanRequest::Select(None)).await.map(drop)
}
