//! Predicts which shards an operation needs, so that a fault run can tell the operations that
//! must wait for a faulty shard from those that must not.

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use varve_proto::{DirectoryHandle, InodeId, Name, Node, ShardSet};

use crate::operation::{Operation, Reply, Request};

/// All shards grow at about the same time, and every thread soon waits for one that is growing.
/// Small shards keep that from showing as a stall of the file system.
const SHARD_COUNT: usize = 1 << 16;

/// A parent and the hash of a name.
type EntryKey = (InodeId, u64);

/// The entries that the processes of this generator have made or seen.
pub(super) struct EntryTable {
    shards: Vec<RwLock<FxHashMap<EntryKey, Node>>>,
}

#[derive(Default)]
struct Resolution {
    /// The shards of the entries on the path.
    shards: ShardSet,
    /// Of the last component, if its parent exists.
    key: Option<EntryKey>,
    node: Option<Node>,
}

impl Resolution {
    /// Adds the shards that hold the inode: a file's owner shard, or each stripe of a directory.
    fn get_all_shards(&self) -> ShardSet {
        match self.node {
            Some(Node::Directory(directory)) => self.shards | directory.shards,
            _ => self.get_entry_and_owner_shards(),
        }
    }

    fn get_entry_and_owner_shards(&self) -> ShardSet {
        self.shards | self.node.map(|node| node.get_owner_shards()).unwrap_or_default()
    }
}

impl Default for EntryTable {
    fn default() -> Self {
        Self { shards: (0..SHARD_COUNT).map(|_| RwLock::default()).collect() }
    }
}

impl EntryTable {
    /// Returns the shards of the lookups and participants of `request`, without those that the
    /// file system selects for a new directory.
    pub(super) fn predict_shards(&self, request: Request<'_>) -> ShardSet {
        match request.map_paths(|path| self.resolve_path(path)) {
            Operation::Mkdir(path, _)
            | Operation::Create(path)
            | Operation::WriteFile(path, _)
            | Operation::Symlink(_, path) => path.shards,
            Operation::Link(source, target) => source.get_all_shards() | target.shards,
            Operation::Rename(source, target) if matches!(source.node, Some(Node::File(_))) => {
                source.shards | target.get_all_shards()
            }
            Operation::Rename(source, target) => {
                source.get_entry_and_owner_shards() | target.get_all_shards()
            }
            Operation::Unlink(path)
            | Operation::Rmdir(path)
            | Operation::Chmod(path, _)
            | Operation::Stat(path)
            | Operation::ReadFile(path)
            | Operation::Readdir(path) => path.get_all_shards(),
        }
    }

    /// Updates the table after `request` succeeded.
    pub(super) fn apply_reply(&self, request: Request<'_>, reply: &Reply) {
        match request.map_paths(|path| self.resolve_path(path)) {
            Operation::Mkdir(path, _)
            | Operation::Create(path)
            | Operation::WriteFile(path, _)
            | Operation::Symlink(_, path)
            | Operation::Stat(path) => self.set_entry(&path, reply.node),
            Operation::Link(source, target) => self.set_entry(&target, source.node),
            Operation::Rename(source, target) => {
                self.set_entry(&source, None);
                self.set_entry(&target, source.node);
            }
            Operation::Unlink(path) | Operation::Rmdir(path) => self.set_entry(&path, None),
            Operation::Chmod(..) | Operation::Readdir(_) | Operation::ReadFile(_) => {}
        }
    }

    fn get_shard(&self, key: EntryKey) -> &RwLock<FxHashMap<EntryKey, Node>> {
        &self.shards[key.1 as usize % SHARD_COUNT]
    }

    fn set_entry(&self, path: &Resolution, node: Option<Node>) {
        let Some(key) = path.key.filter(|_| path.node != node) else { return };
        match node {
            Some(node) => self.get_shard(key).write().insert(key, node),
            None => self.get_shard(key).write().remove(&key),
        };
    }

    fn resolve_path(&self, path: &[u8]) -> Resolution {
        // Either replica of the root answers, so the root depends on no particular shard.
        let root = DirectoryHandle::create_root(0);
        let mut resolution = Resolution { node: Some(Node::Directory(root)), ..Default::default() };
        for name in path.split(|&byte| byte == b'/').filter_map(|bytes| Name::new(bytes).ok()) {
            let Some(Node::Directory(parent)) = resolution.node else {
                return Resolution { shards: resolution.shards, key: None, node: None };
            };
            let key = (parent.inode, name.get_hash());
            resolution = Resolution {
                shards: resolution.shards | parent.get_entry_shards(&name),
                key: Some(key),
                node: self.get_shard(key).read().get(&key).copied(),
            };
        }
        resolution
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::{FileHandle, FileKind, ShardId};

    use super::*;
    use crate::operation::Layout;

    fn create_shards(indexes: &[u8]) -> ShardSet {
        indexes.iter().copied().map(ShardId).collect()
    }

    #[test]
    fn prediction_follows_renames_and_remote_inodes() {
        let table = EntryTable::default();
        let apply_request = |request, node| {
            table.apply_reply(request, &Reply { node, ..Reply::default() });
        };
        for (path, shard) in [(b"/a", 3), (b"/b", 5)] {
            let (inode, shards) = (InodeId(1024 + u64::from(shard)), create_shards(&[shard]));
            let node = Node::Directory(DirectoryHandle { inode, shards, initial_rank: 0 });
            apply_request(Operation::Mkdir(&path[..], Layout::SINGLE), Some(node));
        }
        let file = FileHandle { inode: InodeId(2048 + 3), kind: FileKind::Regular };
        apply_request(Operation::Create(b"/a/file"), Some(Node::File(file)));
        assert_eq!(table.predict_shards(Operation::Stat(b"/b/file")), create_shards(&[5]));
        apply_request(Operation::Rename(b"/a/file", b"/b/file"), None);
        assert_eq!(table.predict_shards(Operation::Stat(b"/b/file")), create_shards(&[3, 5]));
        apply_request(Operation::Unlink(b"/b/file"), None);
        assert_eq!(table.predict_shards(Operation::Stat(b"/b/file")), create_shards(&[5]));
    }
}
