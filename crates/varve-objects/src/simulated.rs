//! An in-memory [`Disk`] with deterministic crashes and power loss, for tests and simulation.

mod sparse_file;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use varve_log::{LogHeader, SimulatedStorage, Storage, format_log};
use varve_proto::{DiskId, DiskVersion, ObjectId, Space};

use self::sparse_file::SparseFile;
use crate::checksum::{BLOCK_BYTES, get_block_range};
use crate::disk::{Disk, DiskSpace, FileUsage, IndexRow, IndexWrite, get_bucket_index};
use crate::read::copy_overlap;
use crate::row::CheckpointRow;

const TOTAL_BYTES: u64 = 1 << 40;
const JOURNAL_SEGMENT_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
struct ObjectFile {
    cached: SparseFile,
    durable: SparseFile,
    is_name_durable: bool,
    /// Objects with the same number have one file.
    link_number: Option<u64>,
}

impl ObjectFile {
    fn get_allocated_bytes(&self) -> u64 {
        self.cached.blocks.len() as u64 * BLOCK_BYTES
    }
}

#[derive(Clone)]
struct State {
    random: fastrand::Rng,
    files: BTreeMap<ObjectId, ObjectFile>,
    /// Files whose removal is not durable.
    removed_files: BTreeMap<ObjectId, ObjectFile>,
    index: BTreeMap<Vec<u8>, Vec<u8>>,
    starts: Vec<DiskVersion>,
    /// Count of changing operations that succeed before all of them fail.
    operation_budget: Option<u64>,
    has_crashed: bool,
    is_full: bool,
    is_nearly_full: bool,
    /// A limit on the space of all objects.
    capacity: Option<Space>,
    /// A replay may exceed `capacity`, which stands for its use of the reserve.
    is_replaying: bool,
}

/// Clones refer to the same disk. Dropping a store and opening another one models `kill -9`.
#[derive(Clone)]
pub struct SimulatedDisk {
    id: DiskId,
    journal: SimulatedStorage,
    state: Arc<Mutex<State>>,
}

impl SimulatedDisk {
    pub fn format_disk(seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let id = DiskId(random.u32(1..));
        let journal = SimulatedStorage::default();
        let header = LogHeader {
            log_id: seed,
            segment_bytes: JOURNAL_SEGMENT_BYTES as u32,
            block_bytes: 512,
        };
        format_log(&journal, &header, 2).expect("the storage is empty");
        let state = State {
            random,
            files: BTreeMap::new(),
            removed_files: BTreeMap::new(),
            index: BTreeMap::new(),
            starts: Vec::new(),
            operation_budget: None,
            has_crashed: false,
            is_full: false,
            is_nearly_full: false,
            capacity: None,
            is_replaying: false,
        };
        let disk = Self { id, journal, state: Arc::new(Mutex::new(state)) };
        disk.write_index_rows(vec![CheckpointRow::new(0, header).encode_row()])
            .expect("the disk has no fault");
        disk
    }

    /// Fails every changing operation after the next `operation_count` on either the journal or
    /// the rest of the disk, so that a crash can fall inside a request.
    pub fn schedule_crash(&self, operation_count: u64) {
        self.state.lock().operation_budget = Some(operation_count);
        self.journal.set_operation_budget(Some(operation_count));
    }

    pub fn is_crash_scheduled(&self) -> bool {
        self.state.lock().operation_budget.is_some()
    }

    /// Returns whether a scheduled crash has failed an operation outside the journal. Nothing that
    /// the store returns afterwards counts.
    pub fn has_crashed(&self) -> bool {
        self.state.lock().has_crashed
    }

    /// Prepares for the next process, and keeps the page cache.
    pub fn clear_crash(&self) {
        let mut state = self.state.lock();
        state.operation_budget = None;
        state.has_crashed = false;
        state.is_replaying = true;
        self.journal.set_operation_budget(None);
    }

    /// Loses or keeps each unsynced sector, length, creation and removal.
    pub fn cut_power(&self) {
        self.clear_crash();
        let State { random, files, removed_files, .. } = &mut *self.state.lock();
        self.journal.cut_power(random.u64(..));
        files.retain(|_, file| file.is_name_durable || random.bool());
        files.extend(std::mem::take(removed_files).into_iter().filter(|_| random.bool()));
        for file in files.values_mut() {
            file.durable.write_back_partially(&file.cached, random);
            file.cached = file.durable.clone();
            file.is_name_durable = true;
        }
    }

    /// While the disk is full, writes that allocate fail. Some reports of its space are outdated.
    pub fn set_full(&self, is_full: bool) {
        self.state.lock().is_full = is_full;
        self.journal.set_full(is_full);
    }

    /// Changes only the space that the disk reports.
    pub fn set_nearly_full(&self, is_nearly_full: bool) {
        self.state.lock().is_nearly_full = is_nearly_full;
    }

    /// Limits the objects to their present space and `free`, or removes the limit.
    pub fn set_free_space(&self, free: Option<Space>) {
        let mut state = self.state.lock();
        state.capacity = free.map(|free| state.get_used_space() + free);
    }

    /// Returns an independent snapshot with the same page cache. `seed` gives it new incarnations.
    pub fn copy_disk(&self, seed: u64) -> Self {
        let state = State { random: fastrand::Rng::with_seed(seed), ..self.state.lock().clone() };
        Self { id: self.id, journal: self.journal.copy_disk(), state: Arc::new(Mutex::new(state)) }
    }

    /// Changes one bit of the file of `id`. Returns its offset, unless the file has no block.
    pub fn corrupt_block(&self, id: ObjectId) -> Option<u64> {
        let State { random, files, .. } = &mut *self.state.lock();
        let ObjectFile { cached, durable, .. } = files.get_mut(&id)?;
        let block = *random.choice(cached.blocks.keys())?;
        let byte_index = random.u64(..BLOCK_BYTES.min(cached.length - block * BLOCK_BYTES));
        let bit = 1 << random.u8(..8);
        for file in
            [cached, durable].into_iter().filter(|it| it.length > block * BLOCK_BYTES + byte_index)
        {
            file.allocate_block(block)[byte_index as usize] ^= bit;
        }
        Some(block * BLOCK_BYTES + byte_index)
    }

    /// Changes one bit in a nonzero byte of one of the journal's files, and in its duplicate.
    pub fn damage_journal(&self) {
        self.damage_journal_halves(&[0, 1]);
    }

    /// Like [`Self::damage_journal`], but only in the halves of a segment with `half_indexes`.
    pub fn damage_journal_halves(&self, half_indexes: &[usize]) {
        let random = &mut self.state.lock().random;
        let names = self.journal.list_files().expect("the journal has no fault");
        let change_bit = |bytes: &mut Vec<u8>, random: &mut fastrand::Rng| {
            let offsets = (0..bytes.len().min(JOURNAL_SEGMENT_BYTES)).filter(|&it| bytes[it] != 0);
            let Some(offset) = random.choice(Vec::from_iter(offsets)) else { return };
            let bit = 1 << random.u8(..8);
            for half_index in half_indexes {
                if let Some(byte) = bytes.get_mut(half_index * JOURNAL_SEGMENT_BYTES + offset) {
                    *byte ^= bit;
                }
            }
        };
        let name = random.choice(names).expect("the journal has files");
        self.journal
            .damage_file(&name, |bytes| change_bit(bytes, random))
            .expect("the file exists");
    }

    pub fn get_used_space(&self) -> Space {
        self.state.lock().get_used_space()
    }

    pub fn list_files(&self) -> BTreeSet<ObjectId> {
        self.state.lock().files.keys().copied().collect()
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state.lock();
        match &mut state.operation_budget {
            Some(0) => {
                state.has_crashed = true;
                self.journal.set_operation_budget(Some(0));
                return Err(io::Error::other("simulated crash"));
            }
            Some(budget) => *budget -= 1,
            None => {}
        }
        Ok(state)
    }
}

impl State {
    fn get_used_space(&self) -> Space {
        let mut numbers = BTreeSet::new();
        let files =
            self.files.values().filter(|it| it.link_number.is_none_or(|it| numbers.insert(it)));
        let get_space =
            |file: &ObjectFile| Space { bytes: file.get_allocated_bytes(), object_count: 1 };
        files.map(get_space).fold(Space::ZERO, |sum, space| sum + space)
    }

    /// Repeats a change of the file of `id` under its other names.
    fn update_links(&mut self, id: &ObjectId) {
        let Some(file) = self.files.get(id).filter(|it| it.link_number.is_some()).cloned() else {
            return;
        };
        for other in self.files.values_mut().filter(|it| it.link_number == file.link_number) {
            (other.cached, other.durable) = (file.cached.clone(), file.durable.clone());
        }
    }

    fn check_capacity(&self, cost: Space) -> io::Result<()> {
        match self.capacity.filter(|_| !self.is_replaying) {
            Some(capacity) if !cost.fits_in(capacity - self.get_used_space()) => {
                Err(io::ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }

    fn get_file(&mut self, id: &ObjectId) -> io::Result<&mut ObjectFile> {
        self.files.get_mut(id).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl Disk for SimulatedDisk {
    type File = ObjectId;
    type JournalStorage = SimulatedStorage;

    fn get_id(&self) -> DiskId {
        self.id
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        let mut state = self.state.lock();
        if let Some(capacity) = state.capacity {
            let free = capacity - state.get_used_space();
            return Ok(DiskSpace {
                free_bytes: free.bytes,
                total_bytes: capacity.bytes,
                free_inode_count: free.object_count,
                total_inode_count: capacity.object_count.max(1),
            });
        }
        let free_bytes = if state.is_full && state.random.bool() {
            0
        } else if state.is_nearly_full {
            TOTAL_BYTES / 100
        } else {
            TOTAL_BYTES
        };
        Ok(DiskSpace { free_bytes, total_bytes: TOTAL_BYTES, ..DiskSpace::default() })
    }

    fn wait_for_space(&self) -> io::Result<()> {
        Err(io::Error::other("simulated time cannot pass inside a request"))
    }

    fn get_journal_storage(&self) -> SimulatedStorage {
        self.journal.clone()
    }

    fn append_incarnation(&self, position: u64) -> io::Result<Vec<DiskVersion>> {
        let mut state = self.start_operation()?;
        state.is_replaying = false;
        let incarnation = state.random.u32(..);
        state.starts.push(DiskVersion { position, incarnation });
        Ok(state.starts.clone())
    }

    fn open_object(&self, id: ObjectId) -> io::Result<Option<ObjectId>> {
        Ok(self.state.lock().files.contains_key(&id).then_some(id))
    }

    fn open_or_create_object(&self, id: ObjectId) -> io::Result<ObjectId> {
        let mut state = self.start_operation()?;
        if !state.files.contains_key(&id) {
            state.check_capacity(Space { bytes: 0, object_count: 1 })?;
            state.files.insert(id, ObjectFile::default());
        }
        Ok(id)
    }

    fn remove_object(&self, id: ObjectId) -> io::Result<()> {
        let mut state = self.start_operation()?;
        if let Some(file) = state.files.remove(&id) {
            state.removed_files.insert(id, file);
        }
        Ok(())
    }

    fn link_object(&self, source: ObjectId, target: ObjectId) -> io::Result<()> {
        let mut state = self.start_operation()?;
        let number = state.random.u64(..);
        let file = state.get_file(&source)?;
        file.link_number.get_or_insert(number);
        let link = ObjectFile { is_name_durable: false, ..file.clone() };
        state.files.entry(target).or_insert(link);
        Ok(())
    }

    fn list_objects(&self, bucket_index: u16) -> io::Result<Vec<ObjectId>> {
        Ok(self
            .list_files()
            .into_iter()
            .filter(|id| get_bucket_index(id.inode) == bucket_index)
            .collect())
    }

    fn get_length(&self, file: &ObjectId) -> io::Result<u64> {
        Ok(self.state.lock().get_file(file)?.cached.length)
    }

    fn get_usage(&self, file: &ObjectId) -> io::Result<FileUsage> {
        let state = self.state.lock();
        let file = state.files.get(file).ok_or(io::ErrorKind::NotFound)?;
        let is_link = |other: &&ObjectFile| other.link_number == file.link_number;
        Ok(FileUsage {
            length: file.cached.length,
            allocated_bytes: file.get_allocated_bytes(),
            is_linked: file.link_number.is_some()
                && state.files.values().filter(is_link).count() > 1,
        })
    }

    fn read_range(&self, file: &ObjectId, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut state = self.state.lock();
        let file = &state.get_file(file)?.cached;
        let end = file.length.clamp(offset, offset + length as u64);
        let mut bytes = vec![0; (end - offset) as usize];
        for (block, contents) in file.blocks.range(get_block_range(offset..end)) {
            copy_overlap(contents, block * BLOCK_BYTES, &mut bytes, offset);
        }
        Ok(bytes)
    }

    fn write_range(&self, file: &ObjectId, offset: u64, data: &[u8]) -> io::Result<()> {
        let end = offset + data.len() as u64;
        for block in get_block_range(offset..end) {
            let mut state = self.start_operation()?;
            if !state.get_file(file)?.cached.blocks.contains_key(&block) {
                state.check_capacity(Space { bytes: BLOCK_BYTES, object_count: 0 })?;
                if state.is_full {
                    return Err(io::ErrorKind::StorageFull.into());
                }
            }
            let cached = &mut state.get_file(file)?.cached;
            copy_overlap(data, offset, cached.allocate_block(block), block * BLOCK_BYTES);
            cached.length = cached.length.max(end.min((block + 1) * BLOCK_BYTES));
            state.update_links(file);
        }
        Ok(())
    }

    fn stream_range(&self, file: &ObjectId, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_range(file, offset, data)
    }

    fn allocate_range(&self, file: &ObjectId, offset: u64, length: u64) {
        if let Ok(file) = self.state.lock().get_file(file) {
            file.cached.length = file.cached.length.max(offset + length);
        }
    }

    /// Simulated damage changes the cached blocks too.
    fn drop_cached_range(&self, _: &ObjectId, _: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    fn discard_range(&self, file: &ObjectId, offsets: Range<u64>) {
        let mut state = self.state.lock();
        if let Ok(file) = state.get_file(file) {
            let blocks = offsets.start.div_ceil(BLOCK_BYTES)..offsets.end / BLOCK_BYTES;
            file.cached.blocks.retain(|block, _| !blocks.contains(block));
        }
        state.update_links(file);
    }

    fn set_length(&self, file: &ObjectId, length: u64) -> io::Result<()> {
        let mut state = self.start_operation()?;
        state.get_file(file)?.cached.set_length(length);
        state.update_links(file);
        Ok(())
    }

    fn sync_object(&self, id: &ObjectId) -> io::Result<()> {
        let mut state = self.start_operation()?;
        let file = state.get_file(id)?;
        file.durable = file.cached.clone();
        state.update_links(id);
        Ok(())
    }

    fn sync_object_name(&self, id: ObjectId) -> io::Result<()> {
        let mut state = self.start_operation()?;
        state.removed_files.remove(&id);
        state.get_file(&id)?.is_name_durable = true;
        Ok(())
    }

    fn sync_all_objects(&self) -> io::Result<()> {
        let mut state = self.start_operation()?;
        state.removed_files.clear();
        for file in state.files.values_mut() {
            file.durable = file.cached.clone();
            file.is_name_durable = true;
        }
        Ok(())
    }

    fn read_index_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.state.lock().index.get(key).cloned())
    }

    fn list_index_rows(
        &self,
        range: Range<Vec<u8>>,
        max_count: usize,
    ) -> io::Result<Vec<IndexRow>> {
        let state = self.state.lock();
        let rows = state.index.range(range).take(max_count);
        Ok(rows.map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    fn find_last_index_key(&self, range: Range<Vec<u8>>) -> io::Result<Option<Vec<u8>>> {
        Ok(self.state.lock().index.range(range).next_back().map(|(key, _)| key.clone()))
    }

    fn write_index_rows(&self, writes: Vec<IndexWrite>) -> io::Result<()> {
        let mut state = self.start_operation()?;
        if state.is_full && state.random.bool() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        for write in writes {
            match write {
                IndexWrite::Put { key, value } => {
                    state.index.insert(key, value);
                }
                IndexWrite::Delete(key) => {
                    state.index.remove(&key);
                }
                IndexWrite::DeleteRange(range) => state.index.retain(|key, _| !range.contains(key)),
            }
        }
        Ok(())
    }
}
