//! The kinds of damage. Each holds what its repair needs.

use std::fmt;

use serde::{Deserialize, Serialize};
use varve_namespace::{ParentLink, StripeCounts, UsageRecord};
use varve_proto::{
    DataServerId, DirectoryHandle, FileHandle, InodeId, Name, ObjectSummary, QuotaId, QuotaUsage,
    ShardId,
};

use crate::fact::{SharedAttributes, StoredEntry};
use crate::gaps::KeyRange;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// A key or value that cannot be decoded, or that belongs on another shard.
    InvalidKey {
        shard: ShardId,
        key: Vec<u8>,
        cause: String,
    },
    /// An entry's key that no lookup reads, because its stripe is missing or inline.
    StrayEntry {
        shard: ShardId,
        directory: InodeId,
        name: Name,
    },
    WrongStripeCounts {
        shard: ShardId,
        directory: InodeId,
        version: u64,
        stored: StripeCounts,
        actual: StripeCounts,
    },
    /// `attributes` are those of a surviving stripe, and `parent` holds the directory's entry.
    MissingStripe {
        shard: ShardId,
        attributes: SharedAttributes,
        parent: InodeId,
    },
    StripesDiffer {
        shard: ShardId,
        expected: SharedAttributes,
    },
    /// One replica of the root lacks an entry that the other has. `entry.shard` is the former.
    RootCopiesDiffer {
        entry: StoredEntry,
    },
    DanglingEntry {
        entry: StoredEntry,
    },
    /// The name's hash selects another stripe.
    MisplacedEntry {
        entry: StoredEntry,
    },
    /// A second entry of one directory.
    DuplicateEntry {
        entry: StoredEntry,
    },
    WrongLinkCount {
        entry: StoredEntry,
        link_count: u32,
        entry_count: u32,
    },
    WrongParent {
        entry: StoredEntry,
        position: Option<ParentLink>,
    },
    OrphanFile {
        file: FileHandle,
        link_count: u32,
    },
    OrphanDirectory {
        directory: DirectoryHandle,
        position: Option<ParentLink>,
    },
    /// The rank is not above the directory's own bound, or is above its initial rank.
    InvalidRank {
        directory: DirectoryHandle,
        position: ParentLink,
    },
    /// `ancestors` is the parent, whose rank is above the bound in `position`, and then its ancestors.
    RankOrder {
        directory: DirectoryHandle,
        position: ParentLink,
        ancestors: Vec<(InodeId, ParentLink)>,
    },
    /// Each directory is in the next, and the last is in the first. `entry` names the first.
    Cycle {
        directories: Vec<InodeId>,
        entry: StoredEntry,
    },
    /// The queue of background work on file data does not match the inode.
    WrongQueueEntry {
        inode: InodeId,
    },
    /// A file's written objects on `servers` are gone, alone or with their disks. `entry` is one of
    /// its names.
    LostData {
        inode: InodeId,
        servers: Vec<DataServerId>,
        entry: Option<StoredEntry>,
    },
    /// A file's objects have overwrites that a recovery or a restore of its inode has discarded.
    DiscardedWrites {
        inode: InodeId,
        entry: Option<StoredEntry>,
    },
    /// Two in-sync copies of a stripe that must be equal are not.
    DifferentCopies {
        inode: InodeId,
        servers: [DataServerId; 2],
        entry: Option<StoredEntry>,
    },
    /// An object that no inode's layout includes.
    OrphanObject {
        server: DataServerId,
        object: ObjectSummary,
    },
    /// An object that is ahead of its inode, or lacks a cut that its data server confirmed.
    WrongObjectEpoch {
        server: DataServerId,
        object: ObjectSummary,
    },
    /// The usage counters of quotas differ from the sums over the shard's inodes.
    WrongUsage {
        shard: ShardId,
        correction: UsageRecord,
    },
    /// A snapshot never changes, so only its deletion ends the fault.
    DamagedSnapshot {
        name: varve_proto::SnapshotName,
        cause: String,
    },
    /// No scan can read this range. The faults below name what it affects.
    UnreadableKeys {
        shard: ShardId,
        keys: KeyRange,
    },
    UnreadableFile {
        entry: StoredEntry,
    },
    /// `keys` are a stripe, or some of its entries. `entry` is set if no stripe is readable.
    UnreadableDirectory {
        shard: ShardId,
        directory: DirectoryHandle,
        entry: Option<StoredEntry>,
        keys: KeyRange,
    },
}

impl Fault {
    /// Returns a stable identifier for scripts.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::InvalidKey { .. } => "invalid_key",
            Self::StrayEntry { .. } => "stray_entry",
            Self::WrongStripeCounts { .. } => "wrong_stripe_counts",
            Self::MissingStripe { .. } => "missing_stripe",
            Self::StripesDiffer { .. } => "stripes_differ",
            Self::RootCopiesDiffer { .. } => "root_copies_differ",
            Self::DanglingEntry { .. } => "dangling_entry",
            Self::MisplacedEntry { .. } => "misplaced_entry",
            Self::DuplicateEntry { .. } => "duplicate_entry",
            Self::WrongLinkCount { .. } => "wrong_link_count",
            Self::WrongParent { .. } => "wrong_parent",
            Self::OrphanFile { .. } | Self::OrphanDirectory { .. } => "orphan",
            Self::InvalidRank { .. } | Self::RankOrder { .. } => "wrong_rank",
            Self::Cycle { .. } => "cycle",
            Self::LostData { .. } => "lost_data",
            Self::DiscardedWrites { .. } => "discarded_writes",
            Self::DifferentCopies { .. } => "different_copies",
            Self::OrphanObject { .. } => "orphan_object",
            Self::WrongObjectEpoch { .. } => "wrong_object_epoch",
            Self::WrongUsage { .. } => "wrong_usage",
            Self::DamagedSnapshot { .. } => "damaged_snapshot",
            Self::WrongQueueEntry { .. } => "wrong_queue_entry",
            Self::UnreadableKeys { .. } => "unreadable_keys",
            Self::UnreadableFile { .. } => "unreadable_file",
            Self::UnreadableDirectory { .. } => "unreadable_directory",
        }
    }

    pub fn is_unreadable_name(&self) -> bool {
        matches!(self, Self::UnreadableFile { .. } | Self::UnreadableDirectory { .. })
    }

    /// Returns the inode that the fault is at, or a directory and the name in it.
    pub fn get_location(&self) -> Option<(InodeId, Option<&Name>)> {
        Some(match self {
            Self::InvalidKey { .. }
            | Self::UnreadableKeys { .. }
            | Self::WrongUsage { .. }
            | Self::WrongQueueEntry { .. }
            | Self::LostData { entry: None, .. }
            | Self::DiscardedWrites { entry: None, .. }
            | Self::DifferentCopies { entry: None, .. }
            | Self::DamagedSnapshot { .. }
            | Self::OrphanObject { .. }
            | Self::WrongObjectEpoch { .. } => return None,
            Self::StrayEntry { directory, name, .. } => (*directory, Some(name)),
            Self::WrongStripeCounts { directory, .. } => (*directory, None),
            Self::MissingStripe { attributes, .. }
            | Self::StripesDiffer { expected: attributes, .. } => (attributes.handle.inode, None),
            Self::RootCopiesDiffer { entry }
            | Self::DanglingEntry { entry }
            | Self::UnreadableFile { entry }
            | Self::UnreadableDirectory { entry: Some(entry), .. }
            | Self::MisplacedEntry { entry }
            | Self::DuplicateEntry { entry }
            | Self::WrongLinkCount { entry, .. }
            | Self::LostData { entry: Some(entry), .. }
            | Self::DiscardedWrites { entry: Some(entry), .. }
            | Self::DifferentCopies { entry: Some(entry), .. }
            | Self::WrongParent { entry, .. } => (entry.directory.inode, Some(&entry.name)),
            Self::OrphanFile { file, .. } => (file.inode, None),
            Self::OrphanDirectory { directory, .. }
            | Self::UnreadableDirectory { directory, entry: None, .. }
            | Self::InvalidRank { directory, .. }
            | Self::RankOrder { directory, .. } => (directory.inode, None),
            Self::Cycle { directories, .. } => (*directories.first()?, None),
        })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&match self {
            Self::InvalidKey { shard, key, cause } => {
                format!("key \"{}\" on shard {shard}: {cause}", key.escape_ascii())
            }
            Self::UnreadableKeys { shard, keys } => format!(
                "shard {shard} cannot scan the keys from \"{}\" to \"{}\"",
                keys.start.escape_ascii(), keys.end.escape_ascii(),
            ),
            Self::UnreadableFile { entry } => {
                let inode = entry.node.get_inode();
                format!("shard {} cannot read inode {inode}", inode.get_owner_shard())
            }
            Self::UnreadableDirectory { shard, directory, .. } => {
                format!("shard {shard} cannot read all of directory {}", directory.inode)
            }
            Self::StrayEntry { shard, .. } => format!("no stripe on shard {shard} holds the entry"),
            Self::WrongStripeCounts { shard, stored, actual, .. } => format!(
                "the stripe on shard {shard} counts {} entries and {} subdirectories, but has {} and {}",
                stored.entry_count, stored.subdirectory_count, actual.entry_count, actual.subdirectory_count,
            ),
            Self::MissingStripe { shard, .. } => format!("shard {shard} lacks its stripe"),
            Self::StripesDiffer { shard, .. } => {
                format!("the attributes of the stripe on shard {shard} differ from the others")
            }
            Self::RootCopiesDiffer { entry } => {
                format!("the root copy on shard {} lacks the entry", entry.shard)
            }
            Self::DanglingEntry { entry } => {
                let inode = entry.node.get_inode();
                format!("inode {inode} is not on shard {}", inode.get_owner_shard())
            }
            Self::MisplacedEntry { entry } => format!(
                "the entry is on shard {} instead of shard {}",
                entry.shard,
                entry.directory.get_entry_shard(&entry.name),
            ),
            Self::DuplicateEntry { entry } => {
                format!("directory {} has another entry", entry.node.get_inode())
            }
            Self::WrongLinkCount { entry, link_count, entry_count } => format!(
                "inode {} has link count {link_count} and {entry_count} entries",
                entry.node.get_inode(),
            ),
            Self::WrongParent { entry, position } => format!(
                "the recorded parent is {} instead of {}",
                position.map_or("missing".into(), |position| position.parent.to_string()),
                entry.directory.inode,
            ),
            Self::OrphanFile { file, .. } => format!("no entry names file {}", file.inode),
            Self::OrphanDirectory { directory, .. } => {
                format!("no entry names directory {}", directory.inode)
            }
            Self::InvalidRank { directory, position } => format!(
                "rank {} is not above the parent rank bound {}, or is above the initial rank {}",
                position.rank, position.parent_rank_bound, directory.initial_rank,
            ),
            Self::RankOrder { position, .. } => {
                format!("the parent's rank is above the bound {}", position.parent_rank_bound)
            }
            Self::WrongUsage { shard, correction } => {
                let describe_entry = |(id, usage): &(QuotaId, QuotaUsage)| {
                    format!("{id} by {} bytes and {} inodes", usage.bytes, usage.inode_count)
                };
                let examples = Vec::from_iter(correction.entries.iter().take(3).map(describe_entry));
                let (count, examples) = (correction.entries.len(), examples.join(", "));
                format!("the inodes on shard {shard} differ from {count} usage counters: {examples}")
            }
            Self::WrongQueueEntry { inode } => {
                format!("the reclaim queue does not match inode {inode}")
            }
            Self::DifferentCopies { inode, servers: [first, second], .. } => {
                format!("the copies of inode {inode} on data servers {first} and {second} differ")
            }
            Self::DiscardedWrites { inode, .. } => format!(
                "the contents of inode {inode} were written after the state to which it was recovered"
            ),
            Self::LostData { inode, servers, .. } => match &servers[..] {
                [server] => format!("data server {server} lacks the bytes of inode {inode}"),
                servers => {
                    let indexes: Vec<_> = servers.iter().map(DataServerId::to_string).collect();
                    format!("data servers {} lack the bytes of inode {inode}", indexes.join(", "))
                }
            },
            Self::OrphanObject { server, object } => format!(
                "no inode uses object {} of {} bytes on data server {}",
                object.id, object.size, server,
            ),
            Self::WrongObjectEpoch { server, object } => format!(
                "object {} on data server {} has data epoch {}, which its inode excludes",
                object.id, server, object.epoch,
            ),
            Self::DamagedSnapshot { name, cause } => format!("in snapshot \"{name}\", {cause}"),
            Self::Cycle { directories, .. } => {
                let numbers: Vec<_> = directories.iter().map(InodeId::to_string).collect();
                format!("directories {} contain each other", numbers.join(", "))
            }
        })
    }
}
