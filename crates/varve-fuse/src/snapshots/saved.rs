//! The inodes of snapshots that the kernel has, across a restart.

use fuser::INodeNo;
use serde::{Deserialize, Serialize};
use varve_client::Error;
use varve_client::handover::Obstacle;
use varve_proto::{Node, SnapshotEpoch};

use super::SnapshotTrees;
use super::node_table::SnapshotNode;
use crate::restart::saved_mount::SavedAttributes;

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedNode {
    number: INodeNo,
    epoch: SnapshotEpoch,
    node: Node,
    parent: INodeNo,
    attributes: SavedAttributes,
    lookup_count: u64,
}

impl SnapshotTrees {
    /// No request may run.
    pub(crate) fn save_nodes(&self) -> Result<Vec<SavedNode>, Obstacle> {
        let nodes = self.nodes.0.lock();
        if !self.files.list_numbers().is_empty()
            || !self.catalog_listings.list_numbers().is_empty()
            || nodes.values().any(|(node, _)| node.view.directories.has_handle())
        {
            return Err("a file or directory in .snapshots is open");
        }
        let save_node = |(&number, (node, lookup_count)): (_, &(SnapshotNode, u64))| SavedNode {
            number,
            epoch: node.view.epoch,
            node: node.node,
            parent: node.parent,
            attributes: node.attributes.into(),
            lookup_count: *lookup_count,
        };
        Ok(nodes.iter().map(save_node).collect())
    }

    pub(crate) fn restore_nodes(&self, saved_nodes: Vec<SavedNode>) -> Result<(), Error> {
        for SavedNode { number, epoch, node, parent, attributes, lookup_count } in saved_nodes {
            let (view, attributes) = (self.get_view(epoch)?, attributes.into());
            let node = SnapshotNode { view, node, parent, attributes };
            self.nodes.0.lock().insert(number, (node, lookup_count));
        }
        Ok(())
    }
}
