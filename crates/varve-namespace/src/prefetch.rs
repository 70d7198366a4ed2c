//! Predicts the keys that a request or an action touches, so that a shard can prefetch them.

use varve_proto::{Change, DirectoryHandle, InodeId, Name, Node, Query, ShardId};
use varve_txn::{PrefetchStage, prefetch_value};

use crate::cache::{EntryKey, InodeKey, StripeKey};
use crate::{Action, Namespace};

#[derive(Debug, Clone, Copy)]
pub enum PrefetchKey {
    Entry { directory: InodeId, name_hash: u64 },
    File(InodeId),
    Stripe(InodeId),
}

/// Collects the keys that are on one shard.
pub struct PrefetchKeys {
    shard: ShardId,
    keys: Vec<PrefetchKey>,
}

impl PrefetchKeys {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, keys: Vec::new() }
    }

    pub fn as_slice(&self) -> &[PrefetchKey] {
        &self.keys
    }

    pub fn clear(&mut self) {
        self.keys.clear();
    }

    #[inline]
    pub fn add_change(&mut self, change: &Change) {
        for (index, (parent, name)) in change.list_entries().enumerate() {
            // The first entry's shard is the coordinator.
            if index == 0 || parent.get_entry_shard(name) == self.shard {
                self.add_entry(parent, name);
            }
        }
        match change {
            Change::SetAttributes { node, .. } | Change::UpdateInode { node, .. } => {
                self.add_node(node)
            }
            Change::Data { inode, .. } => self.add_file(*inode),
            _ => {}
        }
    }

    #[inline]
    pub fn add_query(&mut self, query: &Query) {
        match query {
            Query::Lookup { parent, name, .. } | Query::Stat { parent, name } => {
                self.add_entry(parent, name)
            }
            Query::GetAttributes { node }
            | Query::GetPermissions { node }
            | Query::CheckAccess { node, .. } => self.add_node(node),
            _ => {}
        }
    }

    #[inline]
    pub fn add_action(&mut self, action: &Action) {
        match action {
            Action::SetEntry { directory, name, .. } => self.add_entry(directory, name),
            Action::AddLink { file } | Action::DropLink { file } => self.add_file(file.inode),
            Action::RaiseChangeTime { inode, is_directory: false } => self.add_file(*inode),
            Action::CreateDirectory(directory) => self.add_stripe(&directory.handle),
            Action::RemoveDirectory { directory } | Action::MoveDirectory { directory, .. } => {
                self.add_stripe(directory)
            }
            _ => {}
        }
    }

    #[inline]
    pub fn add_node(&mut self, node: &Node) {
        match node {
            Node::File(file) => self.add_file(file.inode),
            Node::Directory(directory) => self.add_stripe(directory),
        }
    }

    #[inline]
    fn add_file(&mut self, inode: InodeId) {
        self.keys.push(PrefetchKey::File(inode));
    }

    #[inline]
    pub fn add_stripe(&mut self, directory: &DirectoryHandle) {
        self.keys.push(PrefetchKey::Stripe(directory.inode));
    }

    #[inline]
    fn add_entry(&mut self, parent: &DirectoryHandle, name: &Name) {
        self.add_stripe(parent);
        self.keys.push(PrefetchKey::Entry { directory: parent.inode, name_hash: name.get_hash() });
    }
}

impl Namespace {
    #[inline]
    pub fn prefetch_key(&self, key: PrefetchKey, stage: PrefetchStage) {
        match key {
            PrefetchKey::Entry { directory, name_hash } => {
                self.cache.prefetch_key::<EntryKey<'_>>(&(directory, name_hash), stage);
            }
            PrefetchKey::File(inode) => {
                self.cache.prefetch_key::<InodeKey>(&inode, stage);
            }
            PrefetchKey::Stripe(inode) => match self.cache.prefetch_key::<StripeKey>(&inode, stage)
            {
                Some(stripe) if stage == PrefetchStage::Contents => prefetch_value(&**stripe),
                Some(stripe) => {
                    let entries = stripe.inline_entries.as_deref().unwrap_or_default();
                    prefetch_value(&entries[..entries.len().min(4)]);
                }
                None => {}
            },
        }
    }
}
