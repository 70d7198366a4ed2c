//! The index: its stored rows, and the updates that no checkpoint has stored yet.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{ClientId, DataEpoch, DataError, InodeId, WriteId};

use crate::checksum::ChecksumPage;
use crate::disk::{Disk, IndexWrite, get_bucket_index};
use crate::record::{IndexUpdate, ObjectState, ObjectUpdate};

const SERVER_KEY: &[u8] = b"S";
const OBJECT_TABLE: u8 = b'O';
const PAGE_TABLE: u8 = b'P';
/// Keys name a data group, so that each group is one key range. A server has only its own.
const OWN_GROUP: u16 = 0;
/// The server remembers the write IDs of at least this many most recent clients.
const MIN_WRITER_COUNT: usize = 1 << 16;
/// Write IDs of one client from its `oldest_pending` on.
const MAX_PENDING_WRITE_COUNT: usize = 1 << 20;

fn encode_key(table: u8, bucket_index: u16, inode: InodeId) -> Vec<u8> {
    [&[table][..], &OWN_GROUP.to_be_bytes(), &bucket_index.to_be_bytes(), &inode.0.to_be_bytes()]
        .concat()
}

fn encode_object_key(inode: InodeId) -> Vec<u8> {
    encode_key(OBJECT_TABLE, get_bucket_index(inode), inode)
}

fn encode_page_key(inode: InodeId, page_index: u64) -> Vec<u8> {
    let mut key = encode_key(PAGE_TABLE, get_bucket_index(inode), inode);
    key.extend(page_index.to_be_bytes());
    key
}

fn get_next_key(mut key: Vec<u8>) -> Vec<u8> {
    key.push(0);
    key
}

fn read_row<T: DeserializeOwned>(disk: &impl Disk, key: &[u8]) -> io::Result<Option<T>> {
    let value = disk.read_index_row(key)?;
    value.map(|bytes| decode_value(&bytes).map_err(io::Error::other)).transpose()
}

/// Returns the row that completes a new index, whose journal starts at `position`.
pub fn create_initial_row(position: u64) -> IndexWrite {
    ServerState { position, ..ServerState::default() }.encode_row()
}

/// Returns the row for a durable object file of disk format 1.
pub fn create_legacy_row(inode: InodeId, epoch: DataEpoch, length: u64) -> IndexWrite {
    let state =
        ObjectState { epoch, legacy_size: length, is_name_durable: true, ..Default::default() };
    IndexWrite::Put { key: encode_object_key(inode), value: encode_value(&state) }
}

#[derive(Default, Serialize, Deserialize)]
struct Writer {
    last_position: u64,
    oldest_pending: u64,
    applied_sequences: BTreeSet<u64>,
}

/// What belongs to no single object, as of the journal position `position`.
#[derive(Default, Serialize, Deserialize)]
struct ServerState {
    position: u64,
    damaged_object_count: u64,
    writers: FxHashMap<ClientId, Writer>,
}

impl ServerState {
    fn read_from_disk(disk: &impl Disk) -> io::Result<Self> {
        read_row(disk, SERVER_KEY)?.ok_or_else(|| io::Error::other("the index has no checkpoint"))
    }

    fn encode_row(&self) -> IndexWrite {
        IndexWrite::Put { key: SERVER_KEY.into(), value: encode_value(self) }
    }

    fn apply_update(&mut self, position: u64, update: &IndexUpdate) {
        assert!(position > self.position, "update at {position} follows {}", self.position);
        self.position = position;
        let is_damaged = update.object.state.is_some_and(|state| state.damage.is_some());
        self.damaged_object_count += u64::from(is_damaged);
        self.damaged_object_count -= u64::from(update.was_damaged);
        let Some((holder, id)) = update.write_id else { return };
        let writer = self.writers.entry(holder).or_default();
        writer.last_position = position;
        writer.oldest_pending = writer.oldest_pending.max(id.oldest_pending);
        writer.applied_sequences.insert(id.sequence);
        writer.applied_sequences = writer.applied_sequences.split_off(&writer.oldest_pending);
        if self.writers.len() >= 2 * MIN_WRITER_COUNT {
            let mut positions: Vec<_> =
                self.writers.values().map(|writer| writer.last_position).collect();
            let median = *positions.select_nth_unstable(MIN_WRITER_COUNT).1;
            self.writers.retain(|_, writer| writer.last_position >= median);
        }
    }
}

/// The merged updates of each object, with the position of the last.
#[derive(Default)]
struct MergedUpdates(FxHashMap<InodeId, (u64, ObjectUpdate)>);

impl MergedUpdates {
    fn add_update(&mut self, position: u64, update: &IndexUpdate) {
        let (last_position, merged) = self.0.entry(update.inode).or_default();
        *last_position = position;
        merged.merge_update(&update.object);
    }
}

struct State {
    server: ServerState,
    /// Since the last checkpoint, in journal order, each with the end position of its record.
    updates: VecDeque<(u64, Arc<IndexUpdate>)>,
    merged_updates: MergedUpdates,
}

pub(crate) struct Index(Mutex<State>);

impl Index {
    /// Returns the index, and the journal position from which updates must be added again.
    pub(crate) fn open_checkpoint(disk: &impl Disk) -> io::Result<(Self, u64)> {
        let server = ServerState::read_from_disk(disk)?;
        let position = server.position;
        let state = State { server, updates: VecDeque::new(), merged_updates: Default::default() };
        Ok((Self(Mutex::new(state)), position))
    }

    /// Updates must be added in journal order.
    pub(crate) fn add_update(&self, position: u64, update: IndexUpdate) {
        let mut state = self.0.lock();
        state.server.apply_update(position, &update);
        state.merged_updates.add_update(position, &update);
        state.updates.push_back((position, Arc::new(update)));
    }

    pub(crate) fn get_damaged_object_count(&self) -> u64 {
        self.0.lock().server.damaged_object_count
    }

    /// Returns the journal position at which the rows of `inode` are durable.
    pub(crate) fn get_object_position(&self, inode: InodeId) -> u64 {
        self.0.lock().merged_updates.0.get(&inode).map_or(0, |(position, _)| *position)
    }

    /// Returns whether the write `id` was applied or abandoned.
    pub(crate) fn is_duplicate(&self, holder: ClientId, id: WriteId) -> Result<bool, DataError> {
        let state = self.0.lock();
        let Some(writer) = state.server.writers.get(&holder) else { return Ok(false) };
        if id.sequence < writer.oldest_pending || writer.applied_sequences.contains(&id.sequence) {
            return Ok(true);
        }
        if writer.applied_sequences.len() >= MAX_PENDING_WRITE_COUNT
            && id.sequence > id.oldest_pending
            && id.oldest_pending <= writer.oldest_pending
        {
            let message = format!("{id:?} exceeds {MAX_PENDING_WRITE_COUNT} pending writes");
            return Err(DataError::Failed(message));
        }
        Ok(false)
    }

    pub(crate) fn read_state(
        &self,
        disk: &impl Disk,
        inode: InodeId,
    ) -> io::Result<Option<ObjectState>> {
        if let Some((_, update)) = self.0.lock().merged_updates.0.get(&inode) {
            return Ok(update.state);
        }
        read_row(disk, &encode_object_key(inode))
    }

    pub(crate) fn read_page(
        &self,
        disk: &impl Disk,
        inode: InodeId,
        page_index: u64,
    ) -> io::Result<ChecksumPage> {
        if let Some((_, update)) = self.0.lock().merged_updates.0.get(&inode) {
            if let Some(page) = update.pages.get(&page_index) {
                return Ok(page.clone());
            } else if update.first_removed_page.is_some_and(|first| first <= page_index) {
                return Ok(ChecksumPage::default());
            }
        }
        Ok(read_row(disk, &encode_page_key(inode, page_index))?.unwrap_or_default())
    }

    /// Returns the next `max_count` objects of `bucket_index`. Some may have been removed.
    pub(crate) fn list_inodes(
        &self,
        disk: &impl Disk,
        bucket_index: u16,
        after: Option<InodeId>,
        max_count: usize,
    ) -> io::Result<BTreeSet<InodeId>> {
        // Memory comes first, because a checkpoint moves rows from there to the disk.
        let is_listed =
            |inode: &InodeId| get_bucket_index(*inode) == bucket_index && Some(*inode) > after;
        let mut inodes: BTreeSet<_> =
            self.0.lock().merged_updates.0.keys().copied().filter(is_listed).collect();
        let get_key_after = |inode| get_next_key(encode_key(OBJECT_TABLE, bucket_index, inode));
        let start = after.map_or(encode_key(OBJECT_TABLE, bucket_index, InodeId(0)), get_key_after);
        for key in disk.list_index_keys(start..get_key_after(InodeId(u64::MAX)), max_count)? {
            inodes.extend(key.last_chunk().map(|bytes| InodeId(u64::from_be_bytes(*bytes))));
        }
        Ok(inodes.into_iter().take(max_count).collect())
    }

    /// Stores the updates up to `position`, all of which have been added. Calls must not overlap.
    pub(crate) fn write_checkpoint(&self, disk: &impl Disk, position: u64) -> io::Result<()> {
        let updates: Vec<_> =
            self.0.lock().updates.iter().take_while(|(end, _)| *end <= position).cloned().collect();
        let mut server = ServerState::read_from_disk(disk)?;
        let mut merged_updates = MergedUpdates::default();
        // A checkpoint that reported an error may have been stored.
        let stored_count = updates.partition_point(|(end, _)| *end <= server.position);
        for (position, update) in &updates[stored_count..] {
            server.apply_update(*position, update);
            merged_updates.add_update(*position, update);
        }
        assert_eq!(server.position, position, "the checkpoint must end at a record");
        let mut writes = vec![server.encode_row()];
        for (inode, (_, update)) in &merged_updates.0 {
            encode_rows(*inode, update, &mut writes);
        }
        disk.write_index_rows(writes)?;

        let mut state = self.0.lock();
        state.updates.drain(..updates.len());
        let mut remaining_updates = MergedUpdates::default();
        for (position, update) in &state.updates {
            remaining_updates.add_update(*position, update);
        }
        let stored_updates = std::mem::replace(&mut state.merged_updates, remaining_updates);
        // Freeing the updates is slow, so the lock goes first.
        drop(state);
        drop(stored_updates);
        Ok(())
    }
}

fn encode_rows(inode: InodeId, update: &ObjectUpdate, writes: &mut Vec<IndexWrite>) {
    let key = encode_object_key(inode);
    writes.push(match &update.state {
        Some(state) => IndexWrite::Put { key, value: encode_value(state) },
        None => IndexWrite::DeleteRange(key.clone()..get_next_key(key)),
    });
    if let Some(first) = update.first_removed_page {
        writes.push(IndexWrite::DeleteRange(
            encode_page_key(inode, first)..encode_page_key(inode, u64::MAX),
        ));
    }
    for (index, page) in &update.pages {
        writes.push(IndexWrite::Put {
            key: encode_page_key(inode, *index),
            value: encode_value(page),
        });
    }
}
