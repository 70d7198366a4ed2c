//! What a scan learns about an inode, and the digests that compare it across shards.
//!
//! Every fact adds a number to the bucket of the inode that it is about. The numbers of a
//! consistent inode sum to zero over all shards, so only buckets with another sum need their facts.

use serde::{Deserialize, Serialize};
use varve_namespace::{ParentLink, ReservedFields, Xattrs};
use varve_proto::codec::append_encoded;
use varve_proto::{DirectoryHandle, FileHandle, InodeId, Name, Node, Permissions, ShardId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// An entry as one shard stores it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredEntry {
    pub shard: ShardId,
    pub directory: DirectoryHandle,
    pub name: Name,
    pub node: Node,
}

/// What all stripes of a directory must agree on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedAttributes {
    pub handle: DirectoryHandle,
    pub permissions: Permissions,
    pub default_stripe_count: i16,
    pub fields: Option<Box<ReservedFields>>,
    /// All of the root's. Another directory has only its data policy on each stripe, which needs
    /// `ScanRequest::ComparePolicies`.
    pub xattrs: Option<Xattrs>,
}

/// A stripe without its entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredStripe {
    pub shard: ShardId,
    pub attributes: SharedAttributes,
    pub position: Option<ParentLink>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    Entry(StoredEntry),
    File { file: FileHandle, link_count: u32 },
    Stripe(StoredStripe),
}

impl Fact {
    pub fn get_inode(&self) -> InodeId {
        match self {
            Self::Entry(entry) => entry.node.get_inode(),
            Self::File { file, .. } => file.inode,
            Self::Stripe(stripe) => stripe.attributes.handle.inode,
        }
    }

    pub fn get_bucket(&self, bucket_count: usize) -> usize {
        get_bucket(self.get_inode(), bucket_count)
    }

    /// `buffer` is scratch space.
    pub fn compute_digest(&self, buffer: &mut Vec<u8>) -> u64 {
        match self {
            Self::Entry(StoredEntry { shard, directory, name, node }) => {
                let reference = hash_reference(*node, directory.inode, buffer);
                if directory.inode != InodeId::ROOT {
                    return reference;
                }
                let copies = compare_copies(hash_value(&(name, node), buffer), directory, *shard);
                let is_owner_shard = *shard == directory.inode.get_owner_shard();
                copies.wrapping_add(if is_owner_shard { reference } else { 0 })
            }
            Self::File { file, link_count } => {
                let reference = hash_reference(Node::File(*file), file.inode, buffer);
                reference.wrapping_mul((*link_count).into()).wrapping_neg()
            }
            Self::Stripe(StoredStripe { shard, attributes, position }) => {
                let handle = &attributes.handle;
                let copies = compare_copies(hash_value(attributes, buffer), handle, *shard);
                if *shard != handle.inode.get_owner_shard() {
                    return copies;
                }
                // No directory has the number 0, so a missing position never matches.
                let parent = position.map_or(InodeId(0), |position| position.parent);
                copies.wrapping_sub(hash_reference(Node::Directory(*handle), parent, buffer))
            }
        }
    }
}

pub fn get_bucket(inode: InodeId, bucket_count: usize) -> usize {
    ((u128::from(xxh3_64(&inode.0.to_le_bytes())) * bucket_count as u128) >> 64) as usize
}

fn hash_value(value: &impl Serialize, buffer: &mut Vec<u8>) -> u64 {
    buffer.clear();
    append_encoded(value, buffer);
    xxh3_64(buffer)
}

/// A directory records its parent, and a file does not.
fn hash_reference(node: Node, parent: InodeId, buffer: &mut Vec<u8>) -> u64 {
    hash_value(&(node, node.is_directory().then_some(parent)), buffer)
}

/// Returns numbers that sum to zero if each shard of `directory` holds a value with this `hash`.
fn compare_copies(hash: u64, directory: &DirectoryHandle, shard: ShardId) -> u64 {
    let hash_copy = |shard: ShardId| xxh3_64_with_seed(&hash.to_le_bytes(), shard.0.into());
    if shard != directory.inode.get_owner_shard() {
        return hash_copy(shard);
    }
    let others = directory.shards - shard.into();
    others.iter().map(hash_copy).fold(0, u64::wrapping_sub)
}
