//! Finds the paths of the files whose contents have faults.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use varve_proto::InodeId;
use varve_scan::{Fact, Fault, ScanRequest, ScanResponse, StoredEntry, get_bucket};

use crate::ancestry::Ancestry;
use crate::driver::Finding;
use crate::shards::{ScanConnection, Shards, create_response_error};

const LOCATION_BUCKET_COUNT: u32 = 1 << 24;

/// Returns the inode of a fault of file contents.
pub(crate) fn get_file_inode(fault: &Fault) -> Option<InodeId> {
    match fault {
        Fault::LostData { inode, .. }
        | Fault::DiscardedWrites { inode, .. }
        | Fault::DifferentCopies { inode, .. } => Some(*inode),
        _ => None,
    }
}

/// Repeats each fault for every entry of its file, with that path.
pub(crate) async fn locate_files(
    mut servers: Shards<'_, impl ScanConnection>,
    faults: Vec<Fault>,
) -> Result<Vec<Finding>> {
    let inodes = BTreeSet::from_iter(faults.iter().filter_map(get_file_inode));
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
        let Some(names) = get_file_inode(&fault).and_then(|inode| entries.get(&inode)) else {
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
