//! The inodes of snapshots that the kernel knows.

use std::sync::Arc;

use fuser::{FileAttr, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_proto::{
    Errno, InodeId, Node, SNAPSHOT_NUMBER_MASK, SNAPSHOT_NUMBER_PREFIX, SnapshotEpoch,
    is_snapshot_inode_number,
};

use super::View;

pub(super) const CATALOG_NUMBER: INodeNo = INodeNo(SNAPSHOT_NUMBER_PREFIX);

pub(super) fn is_snapshot_number(number: INodeNo) -> bool {
    is_snapshot_inode_number(number.0)
}

/// A number is the same after the kernel has forgotten its inode, so that programs find hard links.
/// The inodes of one snapshot have distinct numbers, and those of different snapshots almost always.
pub(super) fn compute_number(epoch: SnapshotEpoch, inode: InodeId) -> INodeNo {
    let offset = (u64::from(epoch.0) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 3;
    INodeNo(SNAPSHOT_NUMBER_PREFIX | (inode.0.wrapping_add(offset) & !SNAPSHOT_NUMBER_MASK))
}

#[derive(Clone)]
pub(super) struct SnapshotNode {
    pub(super) view: Arc<View>,
    pub(super) node: Node,
    pub(super) parent: INodeNo,
    pub(super) attributes: FileAttr,
}

/// Each with the kernel's count of lookups.
#[derive(Default)]
pub(super) struct NodeTable(pub(super) Mutex<FxHashMap<INodeNo, (SnapshotNode, u64)>>);

impl NodeTable {
    pub(super) fn insert_root(&self, mut root: SnapshotNode) {
        root.attributes.ino = INodeNo::ROOT;
        self.0.lock().insert(INodeNo::ROOT, (root, u64::MAX));
    }

    /// Counts a lookup of `node`, and returns its attributes with its number.
    pub(super) fn add_lookup(&self, mut node: SnapshotNode) -> FileAttr {
        let mut nodes = self.0.lock();
        let mut number = compute_number(node.view.epoch, node.node.get_inode());
        let is_other = |(known, _): &(SnapshotNode, u64)| {
            (known.view.epoch, known.node) != (node.view.epoch, node.node)
        };
        while number == CATALOG_NUMBER || nodes.get(&number).is_some_and(is_other) {
            number = INodeNo(SNAPSHOT_NUMBER_PREFIX | ((number.0 + 1) & !SNAPSHOT_NUMBER_MASK));
        }
        node.attributes.ino = number;
        let (node, lookup_count) = nodes.entry(number).or_insert((node, 0));
        *lookup_count += 1;
        node.attributes
    }

    pub(super) fn forget_lookups(&self, number: INodeNo, count: u64) {
        let mut nodes = self.0.lock();
        let Some((_, lookup_count)) = nodes.get_mut(&number) else { return };
        *lookup_count = lookup_count.saturating_sub(count);
        if *lookup_count == 0 {
            nodes.remove(&number);
        }
    }

    pub(super) fn get_node(&self, number: INodeNo) -> Result<SnapshotNode, Errno> {
        self.0.lock().get(&number).map(|(node, _)| node.clone()).ok_or(Errno::ESTALE)
    }
}
