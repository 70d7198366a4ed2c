//! Turns the faults that unreadable keys cause into faults that name those keys.
//!
//! A scanner that skips gaps shows their keys as absent. Each key that a fault then misses is read by
//! itself. If that succeeds, the check is repeated with the key.

use std::collections::BTreeSet;

use anyhow::Result;
use varve_namespace::StoreKey;
use varve_proto::{InodeId, Node, ShardId, ShardSet};
use varve_scan::{Fault, KeyRange, MAX_BATCH_LENGTH, ScanRequest, ScanResponse};

use crate::shards::{ScanConnection, Shards, create_response_error};

type ShardKey = (ShardId, Vec<u8>);

#[derive(Default)]
pub(crate) struct Gaps {
    ranges: Vec<(ShardId, KeyRange)>,
    unreadable_keys: BTreeSet<ShardKey>,
}

pub(crate) fn create_key_range(key: Vec<u8>) -> KeyRange {
    let end = [&key[..], &[0]].concat();
    key..end
}

/// Returns the keys whose presence might remove `fault`.
fn list_missed_keys(fault: &Fault) -> Vec<ShardKey> {
    let locate_inode = |inode: InodeId| (inode.get_owner_shard(), StoreKey::Inode(inode));
    let keys = match *fault {
        Fault::DanglingEntry { ref entry } => match entry.node {
            Node::File(file) => vec![locate_inode(file.inode)],
            Node::Directory(handle) => {
                handle.shards.iter().map(|shard| (shard, StoreKey::Stripe(handle.inode))).collect()
            }
        },
        Fault::MissingStripe { shard, ref attributes, .. } => {
            vec![(shard, StoreKey::Stripe(attributes.handle.inode))]
        }
        Fault::StrayEntry { shard, directory, .. } => vec![(shard, StoreKey::Stripe(directory))],
        Fault::OrphanDirectory { position: Some(position), .. } => {
            vec![(position.parent.get_owner_shard(), StoreKey::Stripe(position.parent))]
        }
        Fault::RootCopiesDiffer { ref entry } => vec![
            (entry.shard, StoreKey::Stripe(InodeId::ROOT)),
            (entry.shard, StoreKey::Entry(InodeId::ROOT, entry.name.clone())),
        ],
        Fault::WrongQueueEntry { inode } => {
            vec![locate_inode(inode), (inode.get_owner_shard(), StoreKey::Queue(inode))]
        }
        _ => Vec::new(),
    };
    keys.into_iter().map(|(shard, key)| (shard, key.encode())).collect()
}

impl Gaps {
    /// Returns `None` if the scanners now show further keys, so that `faults` are outdated.
    pub(crate) async fn probe_keys(
        shards: &mut Shards<'_, impl ScanConnection>,
        faults: &[Fault],
    ) -> Result<Option<Self>> {
        let is_skipping = |shard: &ShardId| shards.0[shard.to_index()].is_skipping_gaps();
        let skipping_shards =
            ShardSet::from_iter(ShardSet::from_count(shards.0.len()).iter().filter(is_skipping));
        let missed_keys = faults.iter().flat_map(list_missed_keys);
        let missed_keys =
            BTreeSet::from_iter(missed_keys.filter(|it| skipping_shards.contains(it.0)));
        let create_requests = |shard| {
            let keys = missed_keys.iter().filter(|it| it.0 == shard).map(|it| it.1.clone());
            let keys = Vec::from_iter(keys);
            let probes = keys.chunks(MAX_BATCH_LENGTH).map(|it| ScanRequest::ProbeKeys(it.into()));
            Vec::from_iter(
                probes.chain(skipping_shards.contains(shard).then_some(ScanRequest::ListGaps)),
            )
        };
        let (mut gaps, mut is_outdated) = (Self::default(), false);
        for (shard, response) in shards.send_requests(create_requests).await? {
            match response {
                ScanResponse::Probed { unreadable_keys, has_new_keys } => {
                    gaps.unreadable_keys.extend(unreadable_keys.into_iter().map(|it| (shard, it)));
                    is_outdated |= has_new_keys;
                }
                ScanResponse::Gaps(ranges) => {
                    gaps.ranges.extend(ranges.into_iter().map(|it| (shard, it)))
                }
                _ => return Err(create_response_error()),
            }
        }
        Ok((!is_outdated).then_some(gaps))
    }

    pub(crate) fn replace_faults(self, faults: Vec<Fault>) -> Vec<Fault> {
        let mut faults = Vec::from_iter(faults.into_iter().flat_map(|it| self.replace_fault(it)));
        let incomplete_stripes =
            BTreeSet::from_iter(faults.iter().filter_map(|fault| match fault {
                Fault::UnreadableDirectory { shard, directory, .. } => {
                    Some((*shard, directory.inode))
                }
                _ => None,
            }));
        let has_unreadable_names = faults.iter().any(Fault::is_unreadable_name);
        faults.retain(|fault| match *fault {
            Fault::WrongStripeCounts { shard, directory, .. } => {
                !incomplete_stripes.contains(&(shard, directory))
            }
            Fault::WrongUsage { .. } => !has_unreadable_names,
            _ => true,
        });
        faults.extend(
            self.ranges.into_iter().map(|(shard, keys)| Fault::UnreadableKeys { shard, keys }),
        );
        faults
    }

    fn replace_fault(&self, fault: Fault) -> Vec<Fault> {
        let mut keys = list_missed_keys(&fault);
        keys.retain(|key| self.unreadable_keys.contains(key));
        let (directory, entry) = match fault {
            _ if keys.is_empty() => return vec![fault],
            Fault::OrphanDirectory { .. } => return vec![fault],
            Fault::DanglingEntry { entry } => match entry.node {
                Node::File(_) => return vec![Fault::UnreadableFile { entry }],
                Node::Directory(directory) => (directory, Some(entry)),
            },
            Fault::MissingStripe { attributes, .. } => (attributes.handle, None),
            _ => return Vec::new(),
        };
        let create_fault = |(shard, key)| {
            let (entry, keys) = (entry.clone(), create_key_range(key));
            Fault::UnreadableDirectory { shard, directory, entry, keys }
        };
        keys.into_iter().map(create_fault).collect()
    }
}
