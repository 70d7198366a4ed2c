//! An in-memory [`Disk`] with deterministic crashes and power loss, for tests and simulation.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use varve_log::{LogHeader, SimulatedStorage, format_log};
use varve_proto::{DiskId, DiskVersion, ObjectId};

use crate::checksum::{BLOCK_BYTES, get_block_range};
use crate::disk::{Disk, DiskSpace, IndexRow, IndexWrite, get_bucket_index};
use crate::read::copy_overlap;
use crate::row::CheckpointRow;

/// The unit in which unsynced writes survive or not.
const SECTOR_BYTES: usize = 512;
const TOTAL_BYTES: u64 = 1 << 40;

#[derive(Clone, Default)]
struct SparseFile {
    length: u64,
    /// The bytes from `length` on are zeros.
    blocks: BTreeMap<u64, Arc<Vec<u8>>>,
}

impl SparseFile {
    fn allocate_block(&mut self, block: u64) -> &mut Vec<u8> {
        Arc::make_mut(
            self.blocks.entry(block).or_insert_with(|| vec![0; BLOCK_BYTES as usize].into()),
        )
    }

    fn set_length(&mut self, length: u64) {
        self.length = length;
        self.blocks.split_off(&length.div_ceil(BLOCK_BYTES));
        if let Some(block) = self.blocks.get_mut(&(length / BLOCK_BYTES)) {
            Arc::make_mut(block)[(length % BLOCK_BYTES) as usize..].fill(0);
        }
    }

    /// Takes a random subset of the sectors of `cached`, and perhaps its length.
    fn write_back_partially(&mut self, cached: &Self, random: &mut fastrand::Rng) {
        let survival_percent = [0, 50, 100][random.usize(..3)];
        for (block, contents) in &cached.blocks {
            let sectors = self.allocate_block(*block).chunks_mut(SECTOR_BYTES);
            for (target, source) in sectors.zip(contents.chunks(SECTOR_BYTES)) {
                if random.u32(..100) < survival_percent {
                    target.copy_from_slice(source);
                }
            }
        }
        self.set_length(if random.bool() { cached.length } else { self.length });
    }
}

#[derive(Default)]
struct ObjectFile {
    cached: SparseFile,
    durable: SparseFile,
    is_name_durable: bool,
}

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
        let header = LogHeader { log_id: seed, segment_bytes: 64 << 10, block_bytes: 512 };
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
        let incarnation = state.random.u32(..);
        state.starts.push(DiskVersion { position, incarnation });
        Ok(state.starts.clone())
    }

    fn open_object(&self, id: ObjectId) -> io::Result<Option<ObjectId>> {
        Ok(self.state.lock().files.contains_key(&id).then_some(id))
    }

    fn open_or_create_object(&self, id: ObjectId) -> io::Result<ObjectId> {
        self.start_operation()?.files.entry(id).or_default();
        Ok(id)
    }

    fn remove_object(&self, id: ObjectId) -> io::Result<()> {
        let mut state = self.start_operation()?;
        if let Some(file) = state.files.remove(&id) {
            state.removed_files.insert(id, file);
        }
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
            let is_full = state.is_full;
            let file = &mut state.get_file(file)?.cached;
            if is_full && !file.blocks.contains_key(&block) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            copy_overlap(data, offset, file.allocate_block(block), block * BLOCK_BYTES);
            file.length = file.length.max(end.min((block + 1) * BLOCK_BYTES));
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

    fn discard_range(&self, file: &ObjectId, offsets: Range<u64>) {
        if let Ok(file) = self.state.lock().get_file(file) {
            let blocks = offsets.start.div_ceil(BLOCK_BYTES)..offsets.end / BLOCK_BYTES;
            file.cached.blocks.retain(|block, _| !blocks.contains(block));
        }
    }

    fn set_length(&self, file: &ObjectId, length: u64) -> io::Result<()> {
        self.start_operation()?.get_file(file)?.cached.set_length(length);
        Ok(())
    }

    fn sync_object(&self, file: &ObjectId) -> io::Result<()> {
        let mut state = self.start_operation()?;
        let file = state.get_file(file)?;
        file.durable = file.cached.clone();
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
