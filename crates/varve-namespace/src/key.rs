//! The keys in the store.
//!
//! | Key | Value |
//! |---|---|
//! | `e`, directory inode, name hash, name | An entry of a stripe with more than 32 entries |
//! | `g`, epoch, key | The index of the history, by the epoch that replaced a value |
//! | `h`, key, epoch | A value that snapshots hold, or a late record |
//! | `i`, inode | A file's attributes, and the directory and name hash of each of up to 16 entries that name it |
//! | `l`, inode, client, class, owner | One owner's `flock` or `fcntl` locks on a file. A server keeps them all in memory |
//! | `q`, inode | A file whose data awaits deletion or truncation |
//! | `s`, inode | The shard's stripe of a directory, with its entries if they are few |
//! | `u`, session | The session's stored replies |
//! | `z` | The checkpoint's log position, the unsettled transactions, the catalog of snapshots, and the key ranges of discarded sessions and locks |
//!
//! Numbers in keys are big-endian, and values use `postcard`. Values of formats 1 and 2 are read as
//! they are, and converted when they next change.

use varve_proto::{ClientId, EntryPosition, InodeId, LockClass, LockOwner, Name, SessionId};

pub(crate) const ENTRY_PREFIX: u8 = b'e';
/// The module `history` defines the keys with these two prefixes.
pub(crate) const HISTORY_INDEX_PREFIX: u8 = b'g';
pub(crate) const HISTORY_PREFIX: u8 = b'h';
pub(crate) const INODE_PREFIX: u8 = b'i';
const FILE_LOCK_PREFIX: u8 = b'l';
const QUEUE_PREFIX: u8 = b'q';
pub(crate) const STRIPE_PREFIX: u8 = b's';
const SESSION_PREFIX: u8 = b'u';
const SHARD_STATE_KEY: u8 = b'z';

/// Encoded keys sort as these values do.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StoreKey {
    /// An entry of a stripe that is not inline. The value is a `Node`.
    Entry(InodeId, Name),
    /// The value is an `Inode`.
    Inode(InodeId),
    /// The value is the owner's `FileLock`s on the file.
    FileLocks((InodeId, LockOwner)),
    /// A file that awaits background work. The value is a `QueueReason`.
    Queue(InodeId),
    /// The value is a `Stripe`.
    Stripe(InodeId),
    /// The value holds the session's stored replies.
    Session(SessionId),
    /// The rest of a checkpoint.
    ShardState,
}

impl StoreKey {
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(80);
        self.append_encoded(&mut output);
        output
    }

    pub fn append_encoded(&self, output: &mut Vec<u8>) {
        match self {
            Self::Entry(directory, name) => {
                append_entry_key(*directory, name.get_hash(), name.as_bytes(), output)
            }
            Self::Inode(inode) => append_inode_key(INODE_PREFIX, *inode, output),
            Self::FileLocks((inode, owner)) => {
                append_inode_key(FILE_LOCK_PREFIX, *inode, output);
                output.extend_from_slice(&owner.holder.0.to_be_bytes());
                output.push(owner.class as u8);
                output.extend_from_slice(&owner.number.to_be_bytes());
            }
            Self::Queue(inode) => append_inode_key(QUEUE_PREFIX, *inode, output),
            Self::Stripe(inode) => append_inode_key(STRIPE_PREFIX, *inode, output),
            Self::Session(session) => {
                output.push(SESSION_PREFIX);
                output.extend_from_slice(&session.0.to_be_bytes());
            }
            Self::ShardState => output.push(SHARD_STATE_KEY),
        }
    }

    /// Returns the ranges, in order, that hold the `Entry`, `Inode`, `Queue` and `Stripe` keys.
    pub fn list_namespace_ranges() -> [(Vec<u8>, Vec<u8>); 4] {
        [ENTRY_PREFIX, INODE_PREFIX, QUEUE_PREFIX, STRIPE_PREFIX].map(|it| (vec![it], vec![it + 1]))
    }

    pub fn get_history_range() -> (Vec<u8>, Vec<u8>) {
        (vec![HISTORY_INDEX_PREFIX], vec![HISTORY_PREFIX + 1])
    }

    pub fn get_file_lock_range() -> (Vec<u8>, Vec<u8>) {
        (vec![FILE_LOCK_PREFIX], vec![FILE_LOCK_PREFIX + 1])
    }

    /// Returns the range that holds the `Entry` keys of `directory`.
    pub fn get_entry_range(directory: InodeId) -> (Vec<u8>, Vec<u8>) {
        let (mut start, mut end) = (Vec::new(), Vec::new());
        append_entry_key(directory, 0, b"", &mut start);
        append_entry_key(directory, u64::MAX, b"", &mut end);
        (start, end)
    }

    /// Returns the range that holds the `Entry` keys at `position`.
    pub fn get_position_range(position: EntryPosition) -> (Vec<u8>, Vec<u8>) {
        let (mut start, mut end) = (Vec::new(), Vec::new());
        append_entry_key(position.directory, position.name_hash, b"", &mut start);
        append_entry_key(position.directory, position.name_hash.saturating_add(1), b"", &mut end);
        (start, end)
    }

    /// Returns `None` if `bytes` is not the encoding of a key.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if bytes == [SHARD_STATE_KEY] {
            return Some(Self::ShardState);
        }
        let (&prefix, bytes) = bytes.split_first()?;
        let (number, bytes) = bytes.split_first_chunk()?;
        let number = u64::from_be_bytes(*number);
        let inode = InodeId(number);
        match prefix {
            INODE_PREFIX if bytes.is_empty() => Some(Self::Inode(inode)),
            FILE_LOCK_PREFIX => Some(Self::FileLocks((inode, decode_lock_owner(bytes)?))),
            QUEUE_PREFIX if bytes.is_empty() => Some(Self::Queue(inode)),
            STRIPE_PREFIX if bytes.is_empty() => Some(Self::Stripe(inode)),
            SESSION_PREFIX if bytes.is_empty() => Some(Self::Session(SessionId(number))),
            ENTRY_PREFIX => {
                let (hash, name) = bytes.split_first_chunk()?;
                let name = Name::new(name).ok()?;
                (name.get_hash() == u64::from_be_bytes(*hash)).then_some(Self::Entry(inode, name))
            }
            _ => None,
        }
    }
}

fn decode_lock_owner(bytes: &[u8]) -> Option<LockOwner> {
    let (holder, bytes) = bytes.split_first_chunk()?;
    let (&class, number) = bytes.split_first()?;
    Some(LockOwner {
        holder: ClientId(u64::from_be_bytes(*holder)),
        class: *[LockClass::Flock, LockClass::Range].get(usize::from(class))?,
        number: u64::from_be_bytes(number.try_into().ok()?),
    })
}

fn append_inode_key(prefix: u8, inode: InodeId, output: &mut Vec<u8>) {
    output.push(prefix);
    output.extend_from_slice(&inode.0.to_be_bytes());
}

/// With an empty `name`, the result is a scan bound.
pub(crate) fn append_entry_key(directory: InodeId, hash: u64, name: &[u8], output: &mut Vec<u8>) {
    append_inode_key(ENTRY_PREFIX, directory, output);
    output.extend_from_slice(&hash.to_be_bytes());
    output.extend_from_slice(name);
}
