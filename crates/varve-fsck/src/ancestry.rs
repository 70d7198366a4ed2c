//! The ancestors of the directories that have faults. They give paths, and reveal cycles.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use varve_namespace::ParentLink;
use varve_proto::{DirectoryHandle, InodeId, Name};
use varve_scan::{Fault, RankBound, StoredEntry};

use crate::shards::ScanConnection;
use crate::shards::Shards;

#[derive(Default)]
pub(crate) struct Ancestry {
    /// From positions, and from entries where the position is lost.
    parents: BTreeMap<InodeId, InodeId>,
    positions: BTreeMap<InodeId, (DirectoryHandle, ParentLink)>,
    /// By the inode that they name.
    entries: BTreeMap<InodeId, StoredEntry>,
}

impl Ancestry {
    /// Reads the ancestors of the locations of `faults` and of the children in `violations`.
    pub(crate) async fn read_ancestors(
        shards: &mut Shards<'_, impl ScanConnection>,
        faults: &[Fault],
        violations: &[RankBound],
    ) -> Result<Self> {
        let mut ancestry = Self::default();
        let mut unread: Vec<_> = violations.iter().map(|violation| violation.child).collect();
        for fault in faults {
            match fault {
                Fault::OrphanFile { .. } => continue,
                Fault::MissingStripe { attributes, parent, .. } => {
                    ancestry.parents.insert(attributes.handle.inode, *parent);
                }
                Fault::DanglingEntry { entry } if entry.node.is_directory() => {
                    ancestry.parents.insert(entry.node.get_inode(), entry.directory.inode);
                }
                _ => {}
            }
            unread.extend(fault.get_location().map(|location| location.0));
        }
        let mut seen = BTreeSet::from([InodeId::ROOT]);
        while !unread.is_empty() {
            unread.retain(|directory| seen.insert(*directory));
            for (directory, (handle, position)) in shards.read_positions(&unread).await? {
                ancestry.parents.insert(directory, position.parent);
                ancestry.positions.insert(directory, (handle, position));
            }
            unread = unread.iter().filter_map(|it| ancestry.parents.get(it).copied()).collect();
        }
        ancestry.parents.remove(&InodeId::ROOT);
        let mut pairs: Vec<_> =
            ancestry.parents.iter().map(|(child, parent)| (*parent, *child)).collect();
        pairs.sort_unstable();
        let entries = shards.find_entries(&pairs).await?;
        ancestry.entries =
            entries.into_iter().map(|entry| (entry.node.get_inode(), entry)).collect();
        Ok(ancestry)
    }

    /// Returns `start` and its ancestors below the root, and the index where a cycle begins.
    fn list_chain(&self, start: InodeId) -> (Vec<InodeId>, Option<usize>) {
        let (mut chain, mut indexes) = (Vec::new(), BTreeMap::new());
        let mut next = Some(start);
        while let Some(directory) = next.filter(|directory| *directory != InodeId::ROOT) {
            if let Some(index) = indexes.insert(directory, chain.len()) {
                return (chain, Some(index));
            }
            chain.push(directory);
            next = self.parents.get(&directory).copied();
        }
        (chain, None)
    }

    /// Returns the cycles above the suspects, and the other rank violations.
    ///
    /// Ranks cannot increase all the way round a cycle, so one of its directories has an invalid
    /// rank or is the parent in one of the `violations`.
    pub(crate) fn explain_violations(
        &self,
        faults: &[Fault],
        violations: &[RankBound],
    ) -> Vec<Fault> {
        let (mut explanations, mut cycles) = (Vec::new(), BTreeSet::new());
        let invalid_ranks = faults.iter().filter_map(|fault| match fault {
            Fault::InvalidRank { directory, .. } => Some((directory.inode, None)),
            _ => None,
        });
        for (start, violation) in
            violations.iter().map(|it| (it.parent, Some(it))).chain(invalid_ranks)
        {
            match (self.list_chain(start), violation) {
                ((mut chain, Some(index)), _) => {
                    let mut cycle = chain.split_off(index);
                    let first_index = (0..cycle.len()).min_by_key(|index| cycle[*index]);
                    cycle.rotate_left(first_index.unwrap_or(0));
                    cycles.insert(cycle);
                }
                ((chain, None), Some(violation)) => {
                    let (directory, position) = self.positions[&violation.child];
                    let ancestors = chain
                        .iter()
                        .map_while(|it| Some((*it, self.positions.get(it)?.1)))
                        .collect();
                    explanations.push(Fault::RankOrder { directory, position, ancestors });
                }
                _ => {}
            }
        }
        // Without the entries, only the recorded parents are wrong, which the digests show.
        cycles.retain(|cycle| cycle.iter().all(|directory| self.entries.contains_key(directory)));
        explanations.extend(cycles.into_iter().map(|directories| Fault::Cycle {
            entry: self.entries[&directories[0]].clone(),
            directories,
        }));
        explanations
    }

    /// Returns the path of `inode`, or of `name` in it. A part that no entry names is `#INODE`, and
    /// the path is relative if it does not reach the root.
    pub(crate) fn build_path(&self, inode: InodeId, name: Option<&Name>) -> Vec<u8> {
        let (chain, _) = self.list_chain(inode);
        let top = chain.last().filter(|top| self.parents.get(top) != Some(&InodeId::ROOT));
        let mut parts: Vec<Vec<u8>> = if top.is_none() { vec![Vec::new()] } else { Vec::new() };
        parts.extend(chain.iter().rev().map(|inode| match self.entries.get(inode) {
            Some(entry) if top != Some(inode) => entry.name.as_bytes().to_vec(),
            _ => format!("#{inode}").into_bytes(),
        }));
        parts.extend(name.map(|name| name.as_bytes().to_vec()));
        if parts == [b""] { b"/".to_vec() } else { parts.join(&b'/') }
    }
}
